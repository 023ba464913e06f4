//! Receipts: proof of one request's outcome that anyone can check with the cluster's public keys.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::cluster::Cluster;
use crate::codec::{self, DecodeError};
use crate::crypto::Digest;
use crate::envelope::Envelope;
use crate::ids::ClientId;
use crate::message::client::ReplyBody;
use crate::message::consensus::{CommitProof, LocalCommit, Statement, compute_results_digest};
use crate::request::{Outcome, Request};
use crate::signed::Signed;

/// Starts every encoded receipt. The last byte is the format version.
const RECEIPT_PREFIX: &[u8; 8] = b"KSTRCPT\x01";
/// Parts kept per replica: one for each batch of the largest speculation window.
const PARTS_PER_REPLICA_MAX: usize = 512;

/// Links a request to a commit proof: envelope digest, reply body, results digest, local commits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// Holds the request and no other.
    pub envelope: Envelope,
    /// The outcomes of all of the client's envelopes in the batch.
    pub body: ReplyBody,
    pub reply_digests: Vec<(ClientId, Digest)>,
    pub proof: CommitProof,
}

/// What a valid receipt proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifiedReceipt<'a> {
    pub client: ClientId,
    pub request: Request<'a>,
    pub outcome: Outcome<'a>,
    /// The final batch that returned the outcome. For a retry, the request executed in an earlier one.
    pub statement: Statement,
    pub is_operation_proven: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReceiptError {
    #[error("the data is not a receipt of format version 1")]
    UnknownFormat,
    #[error("the receipt is damaged: {0}")]
    Decode(#[from] DecodeError),
    #[error("the commit proof lacks valid signatures of a quorum of this cluster")]
    InvalidProof,
    #[error("the reply is not among the results that the commit proof covers")]
    ReplyNotCovered,
    #[error("the reply holds no outcome for the receipt's request")]
    RequestNotCovered,
}

impl Receipt {
    pub fn encode(&self) -> Vec<u8> {
        let mut output = RECEIPT_PREFIX.to_vec();
        codec::encode_into(self, &mut output);
        output
    }

    pub fn decode(input: &[u8]) -> Result<Self, ReceiptError> {
        Ok(codec::decode(
            input
                .strip_prefix(RECEIPT_PREFIX)
                .ok_or(ReceiptError::UnknownFormat)?,
        )?)
    }

    /// Checks every link from the request to the quorum's signatures. The quorum attests that the client sent the
    /// envelope, so the client's key is not needed and the envelope's own signature is not checked.
    pub fn verify(&self, cluster: &Cluster) -> Result<VerifiedReceipt<'_>, ReceiptError> {
        if !self.proof.is_valid(cluster) {
            return Err(ReceiptError::InvalidProof);
        }
        let (client, statement) = (self.envelope.get_client(), self.proof.body.0);
        if compute_results_digest(&self.reply_digests) != statement.results_digest
            || !self
                .reply_digests
                .contains(&(client, self.body.compute_digest()))
        {
            return Err(ReceiptError::ReplyNotCovered);
        }
        let entry = self
            .body
            .iter_envelopes()
            .find(|(digest, _)| *digest == self.envelope.get_digest());
        let ((_, mut outcomes), request) = entry
            .zip(self.envelope.iter_requests().next())
            .ok_or(ReceiptError::RequestNotCovered)?;
        Ok(VerifiedReceipt {
            client,
            request,
            outcome: codec::decode_prefix(&mut outcomes)?,
            statement,
            is_operation_proven: false,
        })
    }
}

/// The recent signed local commits of each replica, with the reply digests behind them.
pub(super) struct ReceiptParts(Vec<VecDeque<Part>>);

struct Part {
    local_commit: Signed<LocalCommit>,
    reply_digests: Vec<(ClientId, Digest)>,
}

impl ReceiptParts {
    pub fn new(cluster: &Cluster) -> Self {
        Self(cluster.iter_replicas().map(|_| VecDeque::new()).collect())
    }

    /// Keeps the part if it is valid.
    pub fn insert(
        &mut self,
        cluster: &Cluster,
        local_commit: Signed<LocalCommit>,
        digests: Vec<(ClientId, Digest)>,
    ) {
        let client_count_max =
            cluster.get_limits().batch_bytes_max / crate::envelope::ENVELOPE_OVERHEAD_BYTES;
        if digests.len() > client_count_max
            || compute_results_digest(&digests) != local_commit.body.0.results_digest
            || !local_commit.is_valid(cluster)
        {
            return;
        }
        let parts = &mut self.0[local_commit.signer.to_index()];
        if parts.len() == PARTS_PER_REPLICA_MAX {
            parts.pop_front();
        }
        parts.push_back(Part {
            local_commit,
            reply_digests: digests,
        });
    }

    /// Returns the receipt once a quorum has sent parts for `statement`.
    pub fn assemble_receipt(
        &self,
        cluster: &Cluster,
        statement: &Statement,
        envelope: &Envelope,
        body: &ReplyBody,
    ) -> Option<Receipt> {
        let matching = self.0.iter().filter_map(|parts| {
            parts
                .iter()
                .rfind(|it| it.local_commit.body.0 == *statement)
        });
        let parts: Vec<_> = matching.take(cluster.get_quorum_size()).collect();
        (parts.len() == cluster.get_quorum_size()).then(|| Receipt {
            envelope: envelope.clone(),
            body: body.clone(),
            reply_digests: parts[0].reply_digests.clone(),
            proof: CommitProof {
                body: LocalCommit(*statement),
                signatures: parts
                    .iter()
                    .map(|part| (part.local_commit.signer, part.local_commit.signature))
                    .collect(),
            },
        })
    }

    pub fn clear(&mut self) {
        self.0.iter_mut().for_each(VecDeque::clear);
    }
}
