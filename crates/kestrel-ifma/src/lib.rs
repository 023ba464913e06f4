//! Checks the Ed25519 equations of eight signatures at a time, with AVX-512 IFMA.
//!
//! The instructions are enabled per function and detected at run time, so every build has them. All inputs are public,
//! so nothing takes constant time. The caller computes the hashes and reduces the scalars, and its tests compare the
//! verdicts with `ed25519-zebra`. See journal/signature-verification.md.

#[cfg(target_arch = "x86_64")]
mod vector;

/// The equation `[8][response]B = [8]commitment + [8][challenge]key` of one signature, under ZIP 215.
#[derive(Clone, Copy, Debug)]
pub struct Equation {
    /// A compressed point, which need not be canonical.
    pub key: [u8; 32],
    /// A compressed point, which need not be canonical.
    pub commitment: [u8; 32],
    /// A little-endian scalar below the order of the base point `B`.
    pub response: [u8; 32],
    /// A little-endian scalar below the order of `B`.
    pub challenge: [u8; 32],
}

/// Returns whether all points are on the curve and all equations hold, or `None` if the processor lacks AVX-512 IFMA.
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub fn check_equations(equations: &[Equation]) -> Option<bool> {
    #[cfg(target_arch = "x86_64")]
    if vector::is_supported() {
        // SAFETY: the processor has the function's target features.
        return Some(unsafe { vector::check_equations(equations) });
    }
    None
}
