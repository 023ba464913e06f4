//! Both implementations give the verdicts of `ed25519-zebra`, which were also those of releases 0.1.0 and 0.2.0.

use std::collections::BTreeSet;

use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_zebra::VerificationKey;

use super::*;
use crate::crypto::{Digest, PublicKey, SecretKey, Signature, Signer};

const DIGEST: Digest = Digest([7; 32]);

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

#[track_caller]
fn assert_group_verdict(checks: &[SignatureCheck<'_>], is_valid: bool) {
    let portable_verdict =
        create_equations(checks).is_some_and(|equations| check_equations_portably(&equations));
    assert_eq!(portable_verdict, is_valid);
    assert_eq!(Ed25519Verifier.verify_all(checks), is_valid);
}

fn compute_reference_verdict((key, signature): &(PublicKey, Signature)) -> bool {
    VerificationKey::try_from(key.signing)
        .is_ok_and(|key| key.verify(&signature.0.into(), &DIGEST.0).is_ok())
}

/// Asserts the verdict on `signed` alone, and in groups of each lane layout.
#[track_caller]
fn assert_verdict(signed: &(PublicKey, Signature), is_valid: bool) {
    assert_eq!(compute_reference_verdict(signed), is_valid, "{signed:?}");

    let valid = create_signed(1);
    for (index, group_size) in [(0, 1), (1, 2), (2, 4), (5, 8)] {
        let mut checks = vec![create_check(&valid); group_size];
        checks[index] = create_check(signed);
        assert_group_verdict(&checks, is_valid);
    }
}

fn assemble_signed(
    key: [u8; 32],
    commitment: [u8; 32],
    response: Scalar,
) -> (PublicKey, Signature) {
    let public_key = PublicKey {
        signing: key,
        exchange: [0; 32],
    };
    let signature = [commitment, response.to_bytes()].concat();
    (public_key, Signature(signature.try_into().unwrap()))
}

/// Signs with a key and a commitment, each an encoding with the logarithm of its component of prime order.
fn sign_with_points(
    (key, secret): ([u8; 32], Scalar),
    (commitment, nonce): ([u8; 32], Scalar),
) -> (PublicKey, Signature) {
    let hash = digest(&SHA512, &[commitment, key, DIGEST.0].concat());
    let challenge = Scalar::from_bytes_mod_order_wide(hash.as_ref().try_into().unwrap());
    assemble_signed(key, commitment, nonce + challenge * secret)
}

fn create_mixed_order_point(seed: u8, torsion_index: u8) -> ([u8; 32], Scalar) {
    let logarithm = Scalar::from_bytes_mod_order_wide(&[seed; 64]);
    let point = EdwardsPoint::mul_base(&logarithm) + EIGHT_TORSION[usize::from(torsion_index)];
    (point.compress().0, logarithm)
}

/// Iterates over the encodings whose `y` is below 19 or at least `p - 19`, with both signs. They include all encodings
/// that are not canonical.
fn iter_boundary_encodings() -> impl Iterator<Item = [u8; 32]> {
    let patterns = (0..19)
        .map(|low| (low, 0))
        .chain((0xda..=0xff).map(|low| (low, 0xff)));
    patterns.flat_map(|(low, fill)| {
        [0, 0x80].map(|sign| {
            let mut encoding = [fill; 32];
            (encoding[0], encoding[31]) = (low, fill & 0x7f | sign);
            encoding
        })
    })
}

fn list_small_order_encodings() -> BTreeSet<[u8; 32]> {
    let encodings: BTreeSet<_> = iter_boundary_encodings()
        .filter(|encoding| decompress_key(encoding).is_some_and(|point| point.is_small_order()))
        .chain(EIGHT_TORSION.map(|point| point.compress().0))
        .collect();
    assert_eq!(encodings.len(), 14);
    encodings
}

#[test]
fn any_flipped_bit_fails_alone_and_in_a_batch() {
    let valid = create_signed(2);
    assert_verdict(&valid, true);
    for bit_index in 0..512 {
        let mut invalid = valid;
        invalid.1.0[bit_index / 8] ^= 1 << (bit_index % 8);
        assert_verdict(&invalid, false);
    }
}

/// The 196 test vectors of ZIP 215.
#[test]
fn signatures_that_need_the_cofactor_pass_alone_and_in_a_batch() {
    let encodings = list_small_order_encodings();
    for &key in &encodings {
        for &commitment in &encodings {
            assert_verdict(&assemble_signed(key, commitment, Scalar::ZERO), true);
            assert_verdict(&assemble_signed(key, commitment, Scalar::ONE), false);
        }
    }
}

/// With the test of mixed orders below, these are the kinds of case in `ed25519-speccheck`.
#[test]
fn point_of_small_order_is_hashed_as_it_was_encoded() {
    let mixed = create_mixed_order_point(1, 3);
    for encoding in list_small_order_encodings() {
        assert_verdict(&sign_with_points((encoding, Scalar::ZERO), mixed), true);
        assert_verdict(&sign_with_points(mixed, (encoding, Scalar::ZERO)), true);

        let canonical = decompress_key(&encoding).unwrap().compress().0;
        let mut signed = sign_with_points(mixed, (canonical, Scalar::ZERO));
        signed.1.0[..32].copy_from_slice(&encoding);
        assert_verdict(&signed, encoding == canonical);
    }
}

#[test]
fn every_encoding_that_is_not_canonical_has_the_verdict_of_the_reference() {
    let identity = EIGHT_TORSION[0].compress().0;
    for encoding in iter_boundary_encodings() {
        for (key, commitment) in [(encoding, identity), (identity, encoding)] {
            let signed = assemble_signed(key, commitment, Scalar::ZERO);
            assert_verdict(&signed, compute_reference_verdict(&signed));
        }
    }
}

#[test]
fn responses_with_extreme_digits_pass() {
    let identity = EIGHT_TORSION[0].compress().0;
    let repeat_byte = |byte| {
        let mut bytes = [byte; 32];
        bytes[31] &= 0x0f;
        Scalar::from_bytes_mod_order(bytes)
    };
    for response in [0, 1, 0x7f, 0x80, 0x81, 0xff]
        .map(repeat_byte)
        .into_iter()
        .chain([-Scalar::ONE])
    {
        let commitment = EdwardsPoint::mul_base(&response).compress().0;
        assert_verdict(&assemble_signed(identity, commitment, response), true);
    }
}

#[test]
fn invalid_signature_is_found_at_every_index() {
    let signed: Vec<_> = (0..140).map(create_signed).collect();
    for group_size in (0..=17).chain([signed.len()]) {
        let mut checks: Vec<_> = signed[..group_size].iter().map(create_check).collect();
        assert_group_verdict(&checks, true);
        for index in 0..group_size {
            checks[index].digest = Digest([8; 32]);
            assert_group_verdict(&checks, false);
            checks[index].digest = DIGEST;
        }
    }
}

/// Adds the little-endian `addend` and `carry` to the signature's scalar, without a reduction.
fn add_to_scalar(signature: &mut Signature, addend: Scalar, mut carry: u16) {
    for (byte, added) in signature.0[32..].iter_mut().zip(addend.to_bytes()) {
        carry += u16::from(*byte) + u16::from(added);
        *byte = carry as u8;
        carry >>= 8;
    }
}

#[test]
fn every_implementation_gives_the_same_verdict_on_points_of_mixed_order() {
    for index in 0..64 {
        let signed = sign_with_points(
            create_mixed_order_point(index + 1, index / 8),
            create_mixed_order_point(index + 100, index % 8),
        );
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

    assert_group_verdict(&checks, false);
}
