//! Ed25519 verification under ZIP 215, which gives single and batched verification one rule.
//!
//! `kestrel-ifma` checks the equations on processors with AVX-512 IFMA, and `curve25519-dalek` on the others. The tests
//! compare both with `ed25519-zebra`, the rule's reference implementation (journal/signature-verification.md).

use std::cell::RefCell;

use aws_lc_rs::digest::{SHA512, digest};
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use foldhash::HashMap;
use kestrel_ifma::Equation;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::crypto::{SignatureCheck, Verifier};

/// Decompressed keys per thread, about 2 MiB. A full cache is emptied.
const CACHED_KEY_COUNT_MAX: usize = 8192;

thread_local! {
    static DECOMPRESSED_KEYS: RefCell<HashMap<[u8; 32], EdwardsPoint>> = RefCell::default();
}

pub struct Ed25519Verifier;

impl Verifier for Ed25519Verifier {
    fn verify_all(&self, checks: &[SignatureCheck<'_>]) -> bool {
        create_equations(checks).is_some_and(|equations| {
            kestrel_ifma::check_equations(&equations)
                .unwrap_or_else(|| check_equations_portably(&equations))
        })
    }
}

/// Returns `None` if the scalar of any signature is not canonical.
fn create_equations(checks: &[SignatureCheck<'_>]) -> Option<Vec<Equation>> {
    let create_equation = |check: &SignatureCheck<'_>| {
        let key = check.key.signing;
        let commitment = *check.signature.0.first_chunk()?;
        let response =
            Scalar::from_canonical_bytes(*check.signature.0.last_chunk()?).into_option()?;
        let hash = digest(&SHA512, [commitment, key, check.digest.0].as_flattened());
        let challenge = Scalar::from_bytes_mod_order_wide(hash.as_ref().first_chunk()?);
        Some(Equation {
            key,
            commitment,
            response: response.to_bytes(),
            challenge: challenge.to_bytes(),
        })
    };
    checks.iter().map(create_equation).collect()
}

fn check_equations_portably(equations: &[Equation]) -> bool {
    let residual = match equations {
        [equation] => compute_residual(equation),
        _ => combine_residuals(equations),
    };
    residual.is_some_and(|point| point.is_small_order())
}

/// Returns `commitment + [challenge]key - [response]B`, or `None` if a point is not on the curve.
fn compute_residual(equation: &Equation) -> Option<EdwardsPoint> {
    let product = EdwardsPoint::vartime_double_scalar_mul_basepoint(
        &Scalar::from_bytes_mod_order(equation.challenge),
        &decompress_key(&equation.key)?,
        &-Scalar::from_bytes_mod_order(equation.response),
    );
    Some(product + CompressedEdwardsY(equation.commitment).decompress()?)
}

/// Returns the sum of each [`compute_residual`] times a random weight. Unless all residuals have small orders, the sum
/// has one with a probability of at most 2^-128.
fn combine_residuals(equations: &[Equation]) -> Option<EdwardsPoint> {
    let mut scalars = vec![Scalar::ZERO];
    let mut points = vec![ED25519_BASEPOINT_POINT];
    let mut random = StdRng::from_entropy();
    for equation in equations {
        let weight = Scalar::from(random.r#gen::<u128>());
        scalars[0] -= weight * Scalar::from_bytes_mod_order(equation.response);
        scalars.extend([
            weight,
            weight * Scalar::from_bytes_mod_order(equation.challenge),
        ]);
        points.extend([
            CompressedEdwardsY(equation.commitment).decompress()?,
            decompress_key(&equation.key)?,
        ]);
    }
    Some(EdwardsPoint::vartime_multiscalar_mul(scalars, points))
}

fn decompress_key(bytes: &[u8; 32]) -> Option<EdwardsPoint> {
    DECOMPRESSED_KEYS.with_borrow_mut(|keys| {
        if let Some(key) = keys.get(bytes) {
            return Some(*key);
        }

        let key = CompressedEdwardsY(*bytes).decompress()?;
        if keys.len() >= CACHED_KEY_COUNT_MAX {
            keys.clear();
        }
        keys.insert(*bytes, key);
        Some(key)
    })
}

#[cfg(test)]
mod tests;
