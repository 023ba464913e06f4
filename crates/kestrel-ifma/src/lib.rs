//! Verifies eight Ed25519 signatures at a time.
//!
//! `.cargo/rustc` compiles this crate and `ed25519-simd` for AVX-512 IFMA, and no other crate. So the caller detects the
//! processor, and nothing here is generic or inlined into it. A build without `.cargo/config.toml` gets an empty crate.

#![cfg(kestrel_ifma)]

use std::cell::RefCell;

use ed25519_simd::{DalekVerifier, VerifyInput};

/// Signatures per call of the library, which shares one inversion among this many.
pub const CHUNK_SIZE_MAX: usize = 64;

thread_local! {
    static VERIFIER: RefCell<DalekVerifier> = RefCell::default();
}

/// A key, a signature and the signed message.
pub type Check<'a> = (&'a [u8; 32], &'a [u8; 64], &'a [u8; 32]);

/// Returns whether each of up to [`CHUNK_SIZE_MAX`] signatures satisfies the strict rule: canonical encodings, no point of
/// small order, and the equation without the cofactor.
///
/// # Safety
/// The processor must have the listed target features.
#[inline(never)]
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512ifma")]
pub fn verify_strictly<'a>(checks: &[Check<'a>]) -> bool {
    let create_input = |(key, signature, message): &Check<'a>| VerifyInput {
        public_key: **key,
        signature: **signature,
        message: *message,
    };
    let inputs: Vec<_> = checks.iter().map(create_input).collect();

    let verdicts = &mut [false; CHUNK_SIZE_MAX][..inputs.len()];
    VERIFIER.with_borrow_mut(|verifier| verifier.verify_batch(&inputs, verdicts));
    verdicts.iter().all(|is_valid| *is_valid)
}
