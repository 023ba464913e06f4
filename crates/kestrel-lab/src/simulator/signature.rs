//! A signature scheme that costs one comparison. It is unforgeable only because no simulated liar holds another
//! party's [`SimulatedKey`].

use kestrel_protocol::crypto::{Digest, PublicKey, Signature, SignatureCheck, Signer, Verifier};

/// The key of one replica, firm or client.
pub struct SimulatedKey(PublicKey);

impl SimulatedKey {
    /// Returns a key that differs for each `index`.
    pub fn new(index: u64) -> Self {
        let mut bytes = [0x5a; 32];
        bytes[..8].copy_from_slice(&index.to_le_bytes());
        Self(PublicKey {
            signing: bytes,
            exchange: bytes,
        })
    }
}

fn compute_signature(key: &PublicKey, digest: &Digest) -> Signature {
    let mut bytes = [0; 64];
    bytes[..32].copy_from_slice(&digest.0);
    bytes[32..].copy_from_slice(&key.signing);
    Signature(bytes)
}

impl Signer for SimulatedKey {
    fn get_public_key(&self) -> PublicKey {
        self.0
    }

    fn sign(&self, digest: &Digest) -> Signature {
        compute_signature(&self.0, digest)
    }

    fn derive_shared_secret(&self, other: &PublicKey) -> Option<[u8; 32]> {
        Some(std::array::from_fn(|index| {
            self.0.exchange[index] ^ other.exchange[index]
        }))
    }
}

/// Verifies the signatures of [`SimulatedKey`]s.
pub struct SimulatedVerifier;

impl Verifier for SimulatedVerifier {
    fn verify_all(&self, checks: &[SignatureCheck<'_>]) -> bool {
        checks
            .iter()
            .all(|check| *check.signature == compute_signature(check.key, &check.digest))
    }
}
