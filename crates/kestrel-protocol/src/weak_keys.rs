//! Public keys that authenticate anyone.

use curve25519_dalek::MontgomeryPoint;
use curve25519_dalek::edwards::CompressedEdwardsY;

use crate::crypto::PublicKey;

impl PublicKey {
    /// Returns whether either half has a small order. Anyone can sign for such an Ed25519 key, which ZIP 215 accepts.
    /// Every secret that is shared with such an X25519 key is zero, which Noise does not check.
    pub fn has_small_order(&self) -> bool {
        const COFACTOR_BITS: [bool; 4] = [true, false, false, false];
        let signing_point = CompressedEdwardsY(self.signing).decompress();
        let exchange_product =
            MontgomeryPoint(self.exchange).mul_bits_be(COFACTOR_BITS.into_iter());
        signing_point.is_some_and(|point| point.is_small_order()) || exchange_product.0 == [0; 32]
    }

    /// Returns whether its owner, and nobody else, can use the key.
    pub fn is_usable(&self) -> bool {
        CompressedEdwardsY(self.signing).decompress().is_some() && !self.has_small_order()
    }
}
