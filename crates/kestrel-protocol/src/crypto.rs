//! Digests, message authentication codes and signatures.

use std::fmt;
use std::hash::Hasher as _;
use std::sync::OnceLock;

use aws_lc_rs::agreement::{self, UnparsedPublicKey, X25519};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use rand::Rng;
use rand::distributions::{Distribution, Standard};
use rand::rngs::OsRng;
use serde::{Deserialize, Serialize};
use siphasher::sip128::{Hasher128 as _, SipHasher24};

use crate::codec;
pub use crate::verifier::Ed25519Verifier;

/// Returns a value from the operating system's generator, whose state no forked process shares.
pub fn generate_random<T>() -> T
where
    Standard: Distribution<T>,
{
    OsRng.r#gen()
}

/// Separates the inputs of each hash, MAC and signature by message type. The values are part of the formats.
#[derive(Clone, Copy, Debug)]
#[repr(u8)]
pub enum Domain {
    Cluster = 1,
    Envelope = 2,
    Batch = 3,
    History = 4,
    ReplyBody = 5,
    Results = 6,
    ProposalHeader = 7,
    Vote = 8,
    LocalCommit = 9,
    Timeout = 10,
    ViewChange = 11,
    Checkpoint = 12,
    Manifest = 13,
    Chunk = 14,
    Attach = 15,
    ToClient = 16,
    FromClient = 17,
    MacKey = 18,
    Stored = 19,
    Membership = 20,
    ConfigurationVote = 21,
    LinkKey = 22,
    Approval = 32,
    QuorumChange = 33,
    StreamEvents = 48,
    Salvage = 64,
}

/// A BLAKE3 digest.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "serde_bytes")] pub [u8; 32]);

impl Digest {
    /// Hashes the concatenation of `parts`. At most one part may have a variable length.
    pub fn from_parts(domain: Domain, parts: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new();
        for part in parts {
            hasher.update(part);
        }
        // The domain comes last, so that a long first part stays aligned with BLAKE3's SIMD chunks.
        Self(hasher.update(&[domain as u8]).finalize().into())
    }

    /// Equals [`Self::from_parts`] of the bytes from `start` on. It needs no hasher state, which matters for a short input.
    pub fn from_buffer(domain: Domain, buffer: &mut Vec<u8>, start: usize) -> Self {
        buffer.push(domain as u8);
        let digest = Self(blake3::hash(&buffer[start..]).into());
        buffer.pop();
        digest
    }

    /// Hashes the encoding of `value`.
    pub fn from_value<T: Serialize + ?Sized>(domain: Domain, value: &T) -> Self {
        Self::from_parts(domain, &[&codec::encode(value)])
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..4]))
    }
}

/// A tag of SipHash-2-4 with 128 bits of output, which is several times as fast as BLAKE3 on the short inputs of a request.
/// Comparison takes constant time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Mac(#[serde(with = "serde_bytes")] pub [u8; 16]);

impl PartialEq for Mac {
    fn eq(&self, other: &Self) -> bool {
        verify_slices_are_equal(&self.0, &other.0).is_ok()
    }
}

impl Eq for Mac {}

/// The symmetric key that one client shares with one replica.
#[derive(Clone)]
pub struct MacKey([u8; 16]);

impl MacKey {
    /// Derives the key from a shared secret and a `context` that names the cluster, the client and the replica.
    pub fn derive(shared_secret: &[u8; 32], context: &[u8]) -> Self {
        let digest = Digest::from_parts(Domain::MacKey, &[shared_secret, context]);
        Self(*digest.0.first_chunk().expect("a digest has 32 bytes"))
    }

    /// Authenticates the concatenation of `parts`. At most one part may have a variable length.
    pub fn compute_mac(&self, domain: Domain, parts: &[&[u8]]) -> Mac {
        let mut hasher = SipHasher24::new_with_key(&self.0);
        for part in parts {
            hasher.write(part);
        }
        hasher.write(&[domain as u8]);
        Mac(hasher.finish128().as_bytes())
    }
}

/// An Ed25519 signature.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "serde_bytes")] pub [u8; 64]);

impl fmt::Debug for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..4]))
    }
}

/// The public half of an identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PublicKey {
    /// Ed25519 verification key.
    pub signing: [u8; 32],
    /// X25519 key, for MAC keys only. Links use a [`LinkKey`].
    pub exchange: [u8; 32],
}

/// The private half of an identity. The simulator substitutes a cheaper scheme.
pub trait Signer: Send + Sync {
    fn get_public_key(&self) -> PublicKey;
    fn sign(&self, digest: &Digest) -> Signature;
    /// Returns the Diffie-Hellman secret shared with `other`, or `None` if `other` has a low-order key.
    fn derive_shared_secret(&self, other: &PublicKey) -> Option<[u8; 32]>;
}

/// One signature to verify.
#[derive(Clone, Copy)]
pub struct SignatureCheck<'a> {
    pub key: &'a PublicKey,
    pub digest: Digest,
    pub signature: &'a Signature,
}

/// Verifies signatures. The simulator substitutes a cheaper scheme.
pub trait Verifier: Send + Sync {
    /// Returns whether every signature is valid. The verdict on a signature does not depend on the others.
    fn verify_all(&self, checks: &[SignatureCheck<'_>]) -> bool;
}

/// The X25519 key of a replica's or a relay's handshakes. Each handshake carries `certificate`, a signature by the
/// replica's key or by the key of the relay's firm, so no public file names the link key.
#[derive(Clone)]
pub struct LinkKey {
    pub secret: [u8; 32],
    pub certificate: Signature,
}

/// The scope of a replica's [`LinkKey`], which is valid at any address. That of a relay's is the relay's address.
pub const REPLICA_LINK_SCOPE: &str = "";

fn compute_link_digest(public_key: &[u8], scope: &str) -> Digest {
    Digest::from_parts(Domain::LinkKey, &[public_key, scope.as_bytes()])
}

impl PublicKey {
    /// Returns whether `certificate` is this key's signature of the X25519 key `link_key` and of `scope`.
    pub fn certifies_link_key(
        &self,
        link_key: &[u8],
        scope: &str,
        certificate: &Signature,
    ) -> bool {
        Ed25519Verifier.verify_all(&[SignatureCheck {
            key: self,
            digest: compute_link_digest(link_key, scope),
            signature: certificate,
        }])
    }
}

fn derive_exchange_key(secret: &[u8; 32]) -> (agreement::PrivateKey, [u8; 32]) {
    let key =
        agreement::PrivateKey::from_private_key(&X25519, secret).expect("the key has 32 bytes");
    let public_key = key
        .compute_public_key()
        .expect("every X25519 secret has a public key");
    let public_key = public_key
        .as_ref()
        .try_into()
        .expect("an X25519 key has 32 bytes");
    (key, public_key)
}

/// An Ed25519 key, an X25519 key for MACs and another for links, all derived from one seed.
pub struct SecretKey {
    signing: Ed25519KeyPair,
    exchange: agreement::PrivateKey,
    link_secret: [u8; 32],
    /// Derived at its first use, because only a replica needs a link key.
    link_key: OnceLock<LinkKey>,
    public_key: PublicKey,
}

impl SecretKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let signing_seed = blake3::derive_key("kestrel v1 signing key", seed);
        let exchange_secret = blake3::derive_key("kestrel v1 exchange key", seed);
        let signing =
            Ed25519KeyPair::from_seed_unchecked(&signing_seed).expect("the seed has 32 bytes");
        let (exchange, exchange_public) = derive_exchange_key(&exchange_secret);
        let public_key = PublicKey {
            signing: signing
                .public_key()
                .as_ref()
                .try_into()
                .expect("an Ed25519 key has 32 bytes"),
            exchange: exchange_public,
        };
        Self {
            signing,
            exchange,
            link_secret: blake3::derive_key("kestrel v1 link key", seed),
            link_key: OnceLock::new(),
            public_key,
        }
    }

    pub fn get_link_key(&self) -> &LinkKey {
        self.link_key
            .get_or_init(|| self.certify_link_key(self.link_secret, REPLICA_LINK_SCOPE))
    }

    /// Returns the link key with `secret`, certified by this key for `scope`.
    pub fn certify_link_key(&self, secret: [u8; 32], scope: &str) -> LinkKey {
        let (_, public_key) = derive_exchange_key(&secret);
        LinkKey {
            secret,
            certificate: self.sign(&compute_link_digest(&public_key, scope)),
        }
    }
}

impl Signer for SecretKey {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign(&self, digest: &Digest) -> Signature {
        Signature(
            self.signing
                .sign(&digest.0)
                .as_ref()
                .try_into()
                .expect("an Ed25519 signature has 64 bytes"),
        )
    }

    fn derive_shared_secret(&self, other: &PublicKey) -> Option<[u8; 32]> {
        let other = UnparsedPublicKey::new(&X25519, other.exchange);
        agreement::agree(&self.exchange, other, (), |secret| {
            secret.try_into().map_err(|_| ())
        })
        .ok()
    }
}
