//! Receipts: proof of one request's outcome that anyone can check with the cluster's public keys.
//!
//! Under the rules of version 1, a client could obtain the cached outcome of one operation for another. A receipt
//! therefore proves its operation only if it also proves that its batch had later rules, which a commit proof does not
//! show. In a receipt of format version 2, the request is followed by the *rules probe*: a request that changes
//! nothing, and that the rules of version 1 cannot decode. Only later rules give it an outcome.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::cluster::Cluster;
use crate::codec::{self, DecodeError};
use crate::crypto::Digest;
use crate::envelope::Envelope;
use crate::ids::{ClientId, Epoch, RequestNumber, SessionId};
use crate::membership::{ChainError, ConfigurationProof};
use crate::message::client::{ReplyBody, ReplyHeader};
use crate::message::consensus::{CommitProof, LocalCommit, Statement, compute_results_digest};
use crate::request::{Action, Outcome, Request};
use crate::session_key::SessionSpace;
use crate::signed::Signed;

/// Starts every encoded receipt. A byte with the format version follows.
const RECEIPT_MAGIC: &[u8; 7] = b"KSTRCPT";
const VERSION_WITHOUT_PROBE: u8 = 1;
const VERSION_WITH_PROBE: u8 = 2;
/// No session has epoch 0, so this is always refused.
const RULES_PROBE: Request<'_> = Request {
    session: SessionSpace::Application.to_key(SessionId(0)),
    epoch: Epoch(0),
    number: RequestNumber(0),
    acknowledged_through: RequestNumber(0),
    expiry: None,
    action: Action::Close,
};
/// Parts kept per replica: one for each batch of the largest speculation window.
const PARTS_PER_REPLICA_MAX: usize = 512;
/// Reply digests kept per replica, in 9 MiB. Beyond either limit its oldest parts are dropped.
const DIGESTS_PER_REPLICA_MAX: usize = 1 << 18;

/// Links a request to a commit proof: envelope digest, reply body, results digest, local commits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// Holds the request and, in format version 2, the rules probe.
    pub envelope: Envelope,
    /// The outcomes of all of the client's envelopes in the batch.
    pub body: ReplyBody,
    pub reply_digests: Vec<(ClientId, Digest)>,
    pub proof: CommitProof,
    /// The chain from configuration 1 to that of `proof`. In the encoding each follows the other fields.
    #[serde(skip)]
    pub configurations: Vec<ConfigurationProof>,
}

/// What a valid receipt proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifiedReceipt<'a> {
    pub client: ClientId,
    /// Its session and number gave `outcome`. Its operation did so only if `is_operation_proven`.
    pub request: Request<'a>,
    /// Unless it [is final](Outcome::is_final), it concerns one transmission, and another may have executed.
    pub outcome: Outcome<'a>,
    /// The final batch that returned the outcome. For a retry, the request executed in an earlier one.
    pub statement: Statement,
    /// Whether the operation of `request` is the one that executed and gave `outcome`. It is false for a receipt of
    /// format version 1, whose operation only the signed log can confirm.
    pub is_operation_proven: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReceiptError {
    #[error("the data is not a receipt of format version 1 or 2")]
    UnknownFormat,
    #[error("the receipt is damaged: {0}")]
    Decode(#[from] DecodeError),
    #[error("the commit proof lacks valid signatures of a quorum of this cluster")]
    InvalidProof,
    #[error(
        "a signer of the commit proof has been evicted since, so only the signed log can confirm the receipt"
    )]
    EvictedSigners,
    #[error(transparent)]
    InvalidChain(#[from] ChainError),
    #[error("the reply is not among the results that the commit proof covers")]
    ReplyNotCovered,
    #[error("the reply holds no outcome for the receipt's request")]
    RequestNotCovered,
    #[error(
        "the receipt has format version 2, but does not prove that its batch had rules after version 1"
    )]
    RulesNotProven,
}

impl Receipt {
    /// Appends the rules probe to `body`, the one request of an envelope that asks for a receipt. The client ignores
    /// the probe's outcome.
    pub fn append_rules_probe(body: &mut Vec<u8>) {
        codec::encode_into(&RULES_PROBE, body);
    }

    /// Returns whether the envelope is exactly one canonically encoded request and the rules probe.
    fn has_rules_probe(&self) -> bool {
        self.envelope.iter_requests().next().is_some_and(|request| {
            let mut expected_body = codec::encode(&request);
            Self::append_rules_probe(&mut expected_body);
            *self.envelope.get_body() == expected_body
        })
    }

    fn get_format_version(&self) -> u8 {
        if self.has_rules_probe() {
            VERSION_WITH_PROBE
        } else {
            VERSION_WITHOUT_PROBE
        }
    }
    pub fn encode(&self) -> Vec<u8> {
        let mut output = RECEIPT_MAGIC.to_vec();
        output.push(self.get_format_version());
        codec::encode_into(self, &mut output);
        for configuration in &self.configurations {
            codec::encode_into(configuration, &mut output);
        }
        output
    }

    pub fn decode(input: &[u8]) -> Result<Self, ReceiptError> {
        let Some(
            [
                version @ (VERSION_WITHOUT_PROBE | VERSION_WITH_PROBE),
                content @ ..,
            ],
        ) = input.strip_prefix(RECEIPT_MAGIC)
        else {
            return Err(ReceiptError::UnknownFormat);
        };
        let mut remainder = content;
        let mut receipt: Self = codec::decode_prefix(&mut remainder)?;
        for _ in 0..receipt.proof.body.0.view.get_configuration_number() {
            receipt
                .configurations
                .push(codec::decode_prefix(&mut remainder)?);
        }
        codec::decode::<()>(remainder)?;

        if *version == VERSION_WITH_PROBE && !receipt.has_rules_probe() {
            return Err(ReceiptError::RulesNotProven);
        }
        Ok(receipt)
    }

    /// Checks every link from the request to the quorum's signatures. The quorum attests that the client sent the
    /// envelope, so the client's key is not needed and the envelope's own signature is not checked. The receipt's
    /// configurations are verified and added to the chain of `cluster`.
    pub fn verify(&self, cluster: &Cluster) -> Result<VerifiedReceipt<'_>, ReceiptError> {
        let verified = self.verify_links(cluster)?;
        (self.proof.has_only_current_signers(cluster))
            .then_some(verified)
            .ok_or(ReceiptError::EvictedSigners)
    }

    /// Like [`Self::verify`], but evicted keys count. The caller must confirm the statement against the history.
    pub fn verify_links(&self, cluster: &Cluster) -> Result<VerifiedReceipt<'_>, ReceiptError> {
        for configuration in &self.configurations {
            cluster.add_configuration(configuration)?;
        }
        if !self.proof.is_valid(cluster) {
            return Err(ReceiptError::InvalidProof);
        }
        let client = self.envelope.get_client();
        let statement = self.proof.body.0;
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
            // The numbers of another space would pass for those of the application's session.
            .filter(|(_, request)| request.session.space == SessionSpace::Application)
            .ok_or(ReceiptError::RequestNotCovered)?;
        let outcome = codec::decode_prefix(&mut outcomes)?;

        let has_probe = self.has_rules_probe();
        if has_probe && outcomes.is_empty() {
            return Err(ReceiptError::RulesNotProven);
        }
        Ok(VerifiedReceipt {
            client,
            request,
            outcome,
            statement,
            // These rules answer `Outcome::Unbound` where they cannot tell that the operations are equal.
            is_operation_proven: has_probe
                && matches!(outcome, Outcome::Executed { .. } | Outcome::Administered(_)),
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
        let counts = parts.iter().map(|part| part.reply_digests.len());
        let mut digest_count = counts.sum::<usize>() + digests.len();
        while (parts.len() == PARTS_PER_REPLICA_MAX || digest_count > DIGESTS_PER_REPLICA_MAX)
            && let Some(oldest) = parts.pop_front()
        {
            digest_count -= oldest.reply_digests.len();
        }
        parts.push_back(Part {
            local_commit,
            reply_digests: digests,
        });
    }

    /// Returns the statement about the batch of `header` that a quorum has signed.
    pub fn find_statement(&self, cluster: &Cluster, header: &ReplyHeader) -> Option<Statement> {
        let find_latest = |parts: &VecDeque<Part>| {
            let mut statements = parts.iter().map(|part| part.local_commit.body.0);
            statements
                .rfind(|statement| statement.view == header.view && statement.point == header.point)
        };
        let statements: Vec<_> = self.0.iter().filter_map(find_latest).collect();
        let count_signers = |statement: &Statement| {
            statements
                .iter()
                .filter(|other| *other == statement)
                .count()
        };
        statements
            .iter()
            .copied()
            .find(|statement| count_signers(statement) >= cluster.get_quorum_size())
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
                .rfind(|entry| entry.local_commit.body.0 == *statement)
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
            configurations: cluster
                .iter_configurations_after(0)
                .take(statement.view.get_configuration_number() as usize)
                .collect(),
        })
    }

    pub fn clear(&mut self) {
        self.0.iter_mut().for_each(VecDeque::clear);
    }
}
