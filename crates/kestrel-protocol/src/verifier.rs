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
    use aws_lc_rs::digest::{SHA512, digest};
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::{EdwardsPoint, Scalar};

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

    /// Returns a signature whose key and commitment have the torsion components with the given indexes. It is valid
    /// under ZIP 215, and satisfies the equation without the cofactor only if the components cancel.
    fn create_mixed_order(key_torsion: usize, commitment_torsion: usize) -> (PublicKey, Signature) {
        let seed = [(8 * key_torsion + commitment_torsion) as u8 + 1; 64];
        let secret = Scalar::from_bytes_mod_order_wide(&seed);
        let nonce = secret * secret;
        let key = (EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[key_torsion]).compress();
        let commitment =
            (EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[commitment_torsion]).compress();

        let hash = digest(&SHA512, &[commitment.0, key.0, DIGEST.0].concat());
        let challenge = Scalar::from_bytes_mod_order_wide(hash.as_ref().try_into().unwrap());
        let response = nonce + challenge * secret;
        let signature = [commitment.0, response.to_bytes()].concat();
        let public_key = PublicKey {
            signing: key.0,
            exchange: [0; 32],
        };
        (public_key, Signature(signature.try_into().unwrap()))
    }

    /// Adds the little-endian `addend` and `carry` to the signature's scalar, without a reduction.
    fn add_to_scalar(signature: &mut Signature, addend: Scalar, mut carry: u16) {
        for (byte, added) in signature.0[32..].iter_mut().zip(addend.to_bytes()) {
            carry += u16::from(*byte) + u16::from(added);
            *byte = carry as u8;
            carry >>= 8;
        }
    }

    /// Asserts the verdict on `signed` alone, and at every lane of a batch, in each implementation.
    fn assert_verdict(signed: &(PublicKey, Signature), is_valid: bool) {
        let valid = create_signed(1);
        let batches = (0..9).map(|index| {
            let mut checks = vec![create_check(&valid); 9];
            checks[index] = create_check(signed);
            checks
        });

        for checks in batches.chain([vec![create_check(signed)]]) {
            assert_eq!(Ed25519Verifier.verify_all(&checks), is_valid, "{signed:?}");
            assert_eq!(verify_with_cofactor(&checks), is_valid, "{signed:?}");
            assert!(is_valid || !verify_without_cofactor(&checks), "{signed:?}");
            #[cfg(kestrel_ifma)]
            assert!(is_valid || !ifma::is_available() || !ifma::verify_strictly(&checks));
        }
    }

    #[test]
    fn every_implementation_gives_the_same_verdict_on_points_of_mixed_order() {
        for index in 0..64 {
            let signed = create_mixed_order(index / 8, index % 8);
            assert_verdict(&signed, true);

            let mut unreduced = signed;
            add_to_scalar(&mut unreduced.1, -Scalar::ONE, 1);
            assert_verdict(&unreduced, false);

            let mut negated_commitment = signed;
            negated_commitment.1.0[31] ^= 0x80;
            assert_verdict(&negated_commitment, false);
        }
    }

    #[test]
    fn point_outside_the_curve_fails_in_every_implementation() {
        let mut outside = [0; 32];
        outside[0] = 2;
        assert!(decompress_key(&outside).is_none());

        // A vector lane that takes the identity for an invalid point would accept these.
        let mut identity = [0; 32];
        identity[0] = 1;
        for (key, commitment) in [(outside, identity), (identity, outside), (outside, outside)] {
            let mut signed = (create_signed(1).0, Signature([0; 64]));
            signed.0.signing = key;
            signed.1.0[..32].copy_from_slice(&commitment);
            assert_verdict(&signed, false);
        }
    }

    #[test]
    fn errors_of_two_signatures_do_not_cancel_in_a_batch() {
        let signed = [Scalar::ONE, -Scalar::ONE].map(|error| {
            let (key, mut signature) = create_signed(1);
            let response = Scalar::from_bytes_mod_order(signature.0[32..].try_into().unwrap());
            signature.0[32..].copy_from_slice((response + error).as_bytes());
            (key, signature)
        });
        let checks: Vec<_> = signed.iter().map(create_check).collect();

        assert!(!Ed25519Verifier.verify_all(&checks));
        assert!(!verify_without_cofactor(&checks));
    }
}
