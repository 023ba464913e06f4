//! Messages between clients and replicas. They carry their own authentication, so a relay may forward them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::consensus::{Certificate, LocalCommit, Rank, Vote};
use crate::codec;
use crate::crypto::{Digest, Domain, Mac, MacKey};
use crate::envelope::Submission;
use crate::ids::{ClientId, View};
use crate::signed::Signed;
use crate::status::ReplicaStatus;

/// Largest encoded [`ToReplica`].
pub const TO_REPLICA_BYTES_MAX: usize = 40 << 10;
/// Largest encoded [`FromReplica`].
pub const FROM_REPLICA_BYTES_MAX: usize = 48 << 20;

/// A frame from a client or a relay. The link authenticates only the replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToReplica {
    /// Asks for `client`'s messages on this link, and permits its submissions. See [`compute_attach_mac`].
    Attach {
        client: ClientId,
        mac: Mac,
    },
    Detach {
        client: ClientId,
    },
    /// An envelope for the primary of `view`. Any other replica that receives it watches the primary order it (rule F2).
    Submit {
        view: View,
        submission: Submission,
    },
    /// The client's commit step (rule C3).
    Certificate {
        client: ClientId,
        certificate: Certificate,
    },
    /// An encoded request to the event streams, with a MAC of domain `FromClient`.
    Stream {
        client: ClientId,
        request: Bytes,
        mac: Mac,
    },
    StatusRequest,
}

/// Proves possession of a client's key on the link with `link_id`, the hash of its handshake.
pub fn compute_attach_mac(key: &MacKey, link_id: &[u8; 32]) -> Mac {
    key.compute_mac(Domain::Attach, &[link_id])
}

/// A frame from a replica.
#[expect(
    clippy::large_enum_variant,
    reason = "nearly every frame is the large variant"
)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromReplica {
    /// `mac` is [`ToClient::compute_mac`].
    Message {
        client: ClientId,
        message: ToClient,
        mac: Mac,
    },
    /// The client id is not registered in the replica's final state, or the MAC does not match its key.
    AttachRefused {
        client: ClientId,
    },
    Status(Box<ReplicaStatus>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToClient {
    /// The outcomes of all of the client's envelopes in the batch that `vote` names.
    Reply { vote: Signed<Vote>, body: ReplyBody },
    /// The replica has issued a local commit of this view and sequence.
    LocalCommit(Rank),
    /// Sent for a batch that holds an envelope with `needs_receipt`.
    ReceiptPart {
        local_commit: Signed<LocalCommit>,
        reply_digests: Vec<(ClientId, Digest)>,
    },
    /// The replica is in this view. It also confirms an attach.
    View(View),
    /// The primary did not queue the envelope with this digest, because the client's queue is full.
    RetryLater { envelope_digest: Digest },
    /// An encoded message of the event streams.
    Stream(Bytes),
}

impl ToClient {
    pub fn compute_mac(&self, key: &MacKey) -> Mac {
        match self {
            Self::Reply { vote, body } => key.compute_mac(
                Domain::ReplyBody,
                &[&codec::encode(vote), &body.compute_digest().0],
            ),
            _ => key.compute_mac(Domain::ToClient, &[&codec::encode(self)]),
        }
    }
}

/// For each envelope in batch order: its digest, the byte length of its outcomes as a little-endian `u32`, and one
/// encoded [`crate::request::Outcome`] per request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplyBody(pub Bytes);

impl ReplyBody {
    pub fn compute_digest(&self) -> Digest {
        Digest::from_parts(Domain::ReplyBody, &[&self.0])
    }

    /// Iterates over each envelope's digest and encoded outcomes, up to the first malformed entry.
    pub fn iter_envelopes(&self) -> impl Iterator<Item = (Digest, &[u8])> {
        let mut remainder = &self.0[..];
        std::iter::from_fn(move || {
            let (digest, rest) = remainder.split_first_chunk()?;
            let (length, rest) = rest.split_first_chunk()?;
            let (outcomes, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            remainder = rest;
            Some((Digest(*digest), outcomes))
        })
    }
}
