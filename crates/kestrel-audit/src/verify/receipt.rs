//! Verifies a receipt by itself, and states what it proves.

use std::io::Read;
use std::path::{Path, PathBuf};

use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::client::{Receipt, ReceiptError};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, Position, RequestNumber, SessionId};
use kestrel_protocol::message::client::FROM_REPLICA_BYTES_MAX;
use kestrel_protocol::message::consensus::CommitProof;
use kestrel_protocol::request::{Action, Outcome};

use crate::error::{AuditError, Result};
use crate::input_file::InputFile;

pub(super) const RECEIPT_KIND: &str = "receipt";

/// What became of a request number, as a quorum has signed it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReceiptOutcome {
    /// An operation of the book executed.
    Executed {
        /// Its index in the total order.
        position: Position,
        /// An encoded [`kestrel_book::OperationResult`].
        result: Vec<u8>,
    },
    /// An administrative operation executed, with this encoded [`kestrel_protocol::admin::AdminResult`].
    Administered(Vec<u8>),
    /// The request consumed its number without executing, because it had expired, was withdrawn or was over a limit.
    /// The text shows which.
    NotExecuted(String),
    /// The receipt holds another outcome, such as a refusal, which this text shows. It concerns one transmission only:
    /// another transmission of the request may have executed.
    Inconclusive(String),
}

/// How far the operation that gave the outcome is known. Each holds the encoded operation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OperationEvidence {
    /// The receipt proves it by itself.
    Proven(Vec<u8>),
    /// The logs show it.
    Logged(Vec<u8>),
    /// The client only claims it, in a receipt of format version 1. Under the rules of version 1, a client could obtain
    /// the outcome of one of its operations for another. Only the logs can confirm it.
    Claimed(Vec<u8>),
    /// Nothing executed, or the cluster returned a cached outcome without tying it to an operation, as for a `Void`.
    Absent,
}

/// What a valid receipt proves.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReceiptReport {
    /// The receipt's file.
    pub path: PathBuf,
    /// The client of the request.
    pub client: ClientId,
    /// Its session.
    pub session: SessionId,
    /// Its number in that session.
    pub number: RequestNumber,
    /// The final batch that returned the outcome. For a retry or a `Void`, the request executed in an earlier one.
    pub point: HistoryPoint,
    /// The commit proof of that batch.
    pub proof: CommitProof,
    /// The outcome of `number`.
    pub outcome: ReceiptOutcome,
    /// The operation that gave `outcome`.
    pub operation: OperationEvidence,
}

impl ReceiptReport {
    /// Fails if `cluster` has evicted a signer, because the receipt can then be of an abandoned history.
    pub fn check_signers(&self, cluster: &Cluster) -> Result<()> {
        if self.proof.has_only_current_signers(cluster) {
            return Ok(());
        }
        Err(AuditError::from_invalid_file(
            RECEIPT_KIND,
            &self.path,
            ReceiptError::EvictedSigners,
        ))
    }
}

/// Verifies the receipt at `path` with the public keys alone. [`crate::verify_logs`] can compare it with the history.
///
/// ```
/// use kestrel_audit::{LogInputs, OperationEvidence, verify_logs, verify_receipt};
/// use kestrel_config::ClusterConfig;
///
/// # std::env::set_current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released-samples"))?;
/// let cluster = ClusterConfig::load("cluster.toml".as_ref())?.cluster;
/// let mut receipts = [verify_receipt(&cluster, "sell.receipt".as_ref())?];
/// // This receipt is from a batch under the rules of version 1.
/// assert!(matches!(receipts[0].operation, OperationEvidence::Claimed(_)));
///
/// let inputs = LogInputs {
///     logs: vec!["day.log".into()],
///     ..LogInputs::default()
/// };
/// verify_logs(&cluster, &inputs, &mut receipts, |_| {})?;
/// assert!(matches!(receipts[0].operation, OperationEvidence::Logged(_)));
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub fn verify_receipt(cluster: &Cluster, path: &Path) -> Result<ReceiptReport> {
    let report = read_receipt(cluster, path)?;
    report.check_signers(cluster).map(|()| report)
}

/// Like [`verify_receipt`], but it accepts signers that have been evicted since. The report proves nothing until
/// [`crate::verify_logs`] or [`ReceiptReport::check_signers`] has confirmed it.
pub fn read_receipt(cluster: &Cluster, path: &Path) -> Result<ReceiptReport> {
    let mut bytes = Vec::new();
    InputFile::open(path)?
        .take(FROM_REPLICA_BYTES_MAX as u64)
        .read_to_end(&mut bytes)
        .map_err(AuditError::wrap_io("read", path))?;
    let refuse = |error| AuditError::from_invalid_file(RECEIPT_KIND, path, error);
    let receipt = Receipt::decode(&bytes).map_err(refuse)?;
    let verified = receipt.verify_links(cluster).map_err(refuse)?;

    let final_outcome = match verified.outcome {
        Outcome::Unbound(encoded) => {
            codec::decode(encoded).map_err(|error| refuse(error.into()))?
        }
        outcome => outcome,
    };
    let outcome = match final_outcome {
        Outcome::Executed { position, result } => ReceiptOutcome::Executed {
            position,
            result: result.to_vec(),
        },
        Outcome::Administered(result) => ReceiptOutcome::Administered(result.to_vec()),
        other if other.is_final() => ReceiptOutcome::NotExecuted(format!("{other:?}")),
        other => ReceiptOutcome::Inconclusive(format!("{other:?}")),
    };
    let operation = match (verified.request.action, verified.outcome) {
        (Action::Execute(operation), Outcome::Executed { .. })
        | (Action::Administer(operation), Outcome::Administered(_)) => {
            if verified.is_operation_proven {
                OperationEvidence::Proven(operation.to_vec())
            } else {
                OperationEvidence::Claimed(operation.to_vec())
            }
        }
        _ => OperationEvidence::Absent,
    };
    Ok(ReceiptReport {
        path: path.to_owned(),
        client: verified.client,
        session: verified.request.session.id,
        number: verified.request.number,
        point: verified.statement.point,
        proof: receipt.proof.clone(),
        outcome,
        operation,
    })
}
