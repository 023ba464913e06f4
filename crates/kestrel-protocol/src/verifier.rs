//! Ed25519 verification under ZIP 215, which gives single and batched verification one rule.
//!
//! `ed25519-zebra` implements that rule. The equation without the cofactor implies it, and has faster implementations:
//! `kestrel-ifma` on processors with AVX-512 IFMA, and `ed25519-dalek`, which takes decompressed keys. So one of those
//! runs first, and only what it refuses needs the slower verdict (journal/signature-verification.md).

use std::cell::RefCell;

use ed25519_dalek::{Verifier as _, VerifyingKey};
use ed25519_zebra::{VerificationKey, VerificationKeyBytes, batch};
use foldhash::HashMap;

use crate::crypto::{SignatureCheck, Verifier};

/// Decompressed keys per thread, about 2 MiB. A full cache is emptied.
const CACHED_KEY_COUNT_MAX: usize = 8192;

thread_local! {
    static DECOMPRESSED_KEYS: RefCell<HashMap<[u8; 32], VerifyingKey>> = RefCell::default();
}

pub struct Ed25519Verifier;

impl Verifier for Ed25519Verifier {
    fn verify_all(&self, checks: &[SignatureCheck<'_>]) -> bool {
        // A single signature would pay for eight.
        #[cfg(kestrel_ifma)]
        if checks.len() > 1 && ifma::is_available() {
            let mut chunks = checks.chunks(kestrel_ifma::CHUNK_SIZE_MAX);
            return chunks.all(|chunk| ifma::verify_strictly(chunk) || verify_with_cofactor(chunk));
        }
        verify_without_cofactor(checks) || verify_with_cofactor(checks)
    }
}

#[cfg(kestrel_ifma)]
mod ifma {
    use super::SignatureCheck;

    pub fn is_available() -> bool {
        is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512ifma")
    }

    pub fn verify_strictly(checks: &[SignatureCheck<'_>]) -> bool {
        let checks = checks
            .iter()
            .map(|check| (&check.key.signing, &check.signature.0, &check.digest.0));
        let checks: Vec<_> = checks.collect();

        assert!(is_available(), "the caller has checked is_available");
        // SAFETY: the processor has the target features of the function.
        unsafe { kestrel_ifma::verify_strictly(&checks) }
    }
}

fn decompress_key(bytes: &[u8; 32]) -> Option<VerifyingKey> {
    DECOMPRESSED_KEYS.with_borrow_mut(|keys| {
        if let Some(key) = keys.get(bytes) {
            return Some(*key);
        }

        let key = VerifyingKey::from_bytes(bytes).ok()?;
        if keys.len() >= CACHED_KEY_COUNT_MAX {
            keys.clear();
        }
        keys.insert(*bytes, key);
        Some(key)
    })
}

fn verify_without_cofactor(checks: &[SignatureCheck<'_>]) -> bool {
    let keys: Option<Vec<_>> = checks
        .iter()
        .map(|check| decompress_key(&check.key.signing))
        .collect();
    let Some(keys) = keys else { return false };
    let messages: Vec<&[u8]> = checks.iter().map(|check| &check.digest.0[..]).collect();
    let signatures: Vec<_> = checks
        .iter()
        .map(|check| check.signature.0.into())
        .collect();

    match &keys[..] {
        [key] => key.verify(messages[0], &signatures[0]).is_ok(),
        _ => ed25519_dalek::verify_batch(&messages, &signatures, &keys).is_ok(),
    }
}

fn verify_with_cofactor(checks: &[SignatureCheck<'_>]) -> bool {
    if let [check] = checks {
        return VerificationKey::try_from(check.key.signing)
            .and_then(|key| key.verify(&check.signature.0.into(), &check.digest.0))
            .is_ok();
    }

    let mut verifier = batch::Verifier::new();
    for check in checks {
        verifier.queue((
            VerificationKeyBytes::from(check.key.signing),
            check.signature.0.into(),
            &check.digest.0,
        ));
    }
    verifier.verify(rand_zebra::rng()).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::{Digest, PublicKey, SecretKey, Signature, Signer};

    const DIGEST: Digest = Digest([7; 32]);

    /// Encodings of points of order 1, 2, 4 and 8, and two that are not canonical.
    const SMALL_ORDER_POINTS: [&str; 6] = [
        "0100000000000000000000000000000000000000000000000000000000000000",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "0000000000000000000000000000000000000000000000000000000000000000",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
        "0100000000000000000000000000000000000000000000000000000000000080",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    ];

    fn create_check<'a>((key, signature): &'a (PublicKey, Signature)) -> SignatureCheck<'a> {
        SignatureCheck {
            key,
            digest: DIGEST,
            signature,
        }
    }

    fn create_signed(seed: u8) -> (PublicKey, Signature) {
        let key = SecretKey::from_seed(&[seed; 32]);
        (key.get_public_key(), key.sign(&DIGEST))
    }

    #[test]
    fn any_flipped_bit_fails_alone_and_in_a_batch() {
        let valid = create_signed(1);
        assert!(
            Ed25519Verifier.verify_all(&[create_check(&valid), create_check(&create_signed(2))])
        );
        for bit_index in 0..512 {
            let mut invalid = create_signed(2);
            invalid.1.0[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(!Ed25519Verifier.verify_all(&[create_check(&invalid)]));
            assert!(!Ed25519Verifier.verify_all(&[create_check(&valid), create_check(&invalid)]));
        }
    }

    #[test]
    fn signatures_that_need_the_cofactor_pass_alone_and_in_a_batch() {
        let valid = create_signed(1);

        for key_text in SMALL_ORDER_POINTS {
            for commitment_text in SMALL_ORDER_POINTS {
                let mut signed = (valid.0, Signature([0; 64]));
                hex::decode_to_slice(key_text, &mut signed.0.signing).unwrap();
                hex::decode_to_slice(commitment_text, &mut signed.1.0[..32]).unwrap();

                assert!(Ed25519Verifier.verify_all(&[create_check(&signed)]));
                assert!(Ed25519Verifier.verify_all(&[create_check(&valid), create_check(&signed)]));
            }
        }
    }

    #[test]
    fn invalid_signature_is_found_at_every_index() {
        let signed: Vec<_> = (0..140).map(create_signed).collect();
        let mut checks: Vec<_> = signed.iter().map(create_check).collect();
        assert!(Ed25519Verifier.verify_all(&checks));
        assert!(verify_without_cofactor(&checks));
        #[cfg(kestrel_ifma)]
        assert!(!ifma::is_available() || ifma::verify_strictly(&checks[..43]));

        for index in 0..checks.len() {
            checks[index].digest = Digest([8; 32]);
            assert!(!Ed25519Verifier.verify_all(&checks), "index {index}");
            assert!(!verify_without_cofactor(&checks[index / 8 * 8..=index]));
            checks[index].digest = DIGEST;
        }
    }
}
