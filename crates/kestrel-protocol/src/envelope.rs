//! Envelopes: requests of one client under one signature.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::cluster::Cluster;
use crate::codec;
use crate::crypto::{Digest, Domain, Mac, MacKey, PublicKey, Signature, SignatureCheck, Signer};
use crate::ids::ClientId;
use crate::request::Request;

/// Upper bound of the encoded size of an envelope without its body.
pub const ENVELOPE_OVERHEAD_BYTES: usize = 88;
/// Largest [`Envelope::get_size`].
pub const ENVELOPE_BYTES_MAX: usize = 32 << 10;

/// The signed fields of an envelope other than its requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnvelopeHeader {
    pub client: ClientId,
    /// Differs between transmissions, so that each has its own digest and its own reply.
    pub nonce: u64,
    /// The replicas also send the parts of a receipt.
    pub needs_receipt: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(EnvelopeHeader, Bytes, Signature)")]
pub struct Envelope {
    header: EnvelopeHeader,
    body: Bytes,
    signature: Signature,
    #[serde(skip)]
    digest: Digest,
}

impl From<(EnvelopeHeader, Bytes, Signature)> for Envelope {
    fn from((header, body, signature): (EnvelopeHeader, Bytes, Signature)) -> Self {
        let flags = [u8::from(header.needs_receipt)];
        let parts: [&[u8]; 4] = [
            &body,
            &header.client.0.to_le_bytes(),
            &header.nonce.to_le_bytes(),
            &flags,
        ];
        Self {
            digest: Digest::from_parts(Domain::Envelope, &parts),
            header,
            body,
            signature,
        }
    }
}

impl Envelope {
    /// Signs `body`, a concatenation of encoded [`Request`]s.
    pub fn sign(header: EnvelopeHeader, body: Bytes, cluster: &Cluster, key: &dyn Signer) -> Self {
        let mut envelope = Self::from((header, body, Signature([0; 64])));
        envelope.signature =
            key.sign(&cluster.compute_signing_digest(Domain::Envelope, &envelope.digest.0));
        envelope
    }

    pub fn get_header(&self) -> &EnvelopeHeader {
        &self.header
    }

    pub fn get_client(&self) -> ClientId {
        self.header.client
    }

    pub fn get_body(&self) -> &Bytes {
        &self.body
    }

    pub fn get_signature(&self) -> &Signature {
        &self.signature
    }

    /// Returns the digest of the header and the body. Replies are bound to it.
    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    /// Returns the size that counts against byte limits.
    pub fn get_size(&self) -> usize {
        self.body.len() + ENVELOPE_OVERHEAD_BYTES
    }

    /// Iterates over the requests, up to the first one that is malformed.
    pub fn iter_requests(&self) -> impl Iterator<Item = Request<'_>> {
        let mut remainder = &self.body[..];
        std::iter::from_fn(move || codec::decode_prefix(&mut remainder).ok())
    }

    /// Returns the MAC for one replica. It covers the signature, so that a primary cannot replace that.
    pub fn compute_mac(&self, key: &MacKey) -> Mac {
        key.compute_mac(Domain::Envelope, &[&self.digest.0, &self.signature.0])
    }

    pub fn get_signature_check<'a>(
        &'a self,
        cluster: &Cluster,
        key: &'a PublicKey,
    ) -> SignatureCheck<'a> {
        let digest = cluster.compute_signing_digest(Domain::Envelope, &self.digest.0);
        SignatureCheck {
            key,
            digest,
            signature: &self.signature,
        }
    }
}

/// An envelope on its way to the primary, with one MAC per replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    pub envelope: Envelope,
    pub macs: Vec<Mac>,
    #[serde(skip)]
    is_verified: bool,
}

impl Submission {
    pub fn new(envelope: Envelope, macs: Vec<Mac>) -> Self {
        Self {
            envelope,
            macs,
            is_verified: false,
        }
    }

    pub fn is_well_formed(&self, cluster: &Cluster) -> bool {
        self.envelope.get_size() <= ENVELOPE_BYTES_MAX
            && self.macs.len() == cluster.get_replica_count()
    }

    /// Returns whether this process has verified the signature.
    pub fn is_verified(&self) -> bool {
        self.is_verified
    }

    /// Verifies each submission against its client's key, as one batch unless a signature is invalid.
    /// [`Self::is_verified`] gives the verdicts.
    pub fn verify_all(cluster: &Cluster, submissions: &mut [(&mut Self, PublicKey)]) {
        let checks: Vec<_> = submissions
            .iter()
            .map(|(submission, key)| submission.envelope.get_signature_check(cluster, key))
            .collect();
        let are_all_valid = cluster.verifier.verify_all(&checks);
        let is_valid =
            |check| are_all_valid || (checks.len() > 1 && cluster.verifier.verify_all(&[check]));
        let verdicts: Vec<bool> = checks.iter().copied().map(is_valid).collect();
        for ((submission, _), is_valid) in submissions.iter_mut().zip(verdicts) {
            submission.is_verified = is_valid;
        }
    }
}
