//! Finds the requests of receipts in the replayed history, and compares them.

use std::collections::BTreeMap;

use kestrel_engine::RequestOutcome;
use kestrel_protocol::batch::{Batch, HistoryPoint};
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::{ClientId, Position, RequestNumber, RulesVersion, Sequence, SessionId};
use kestrel_protocol::request::{Action, Outcome};
use kestrel_protocol::session_key::SessionSpace;

use super::HistoryStart;
use super::receipt::{OperationEvidence, RECEIPT_KIND, ReceiptOutcome, ReceiptReport};
use crate::error::{AuditError, Result};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RequestId {
    client: ClientId,
    session: SessionId,
    number: RequestNumber,
}

/// What identifies an execution. An administrative operation has no position.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ExecutionKey {
    Book(Position),
    Administration(RequestId),
}

struct LoggedExecution {
    request: RequestId,
    operation: Vec<u8>,
    result: Vec<u8>,
}

#[derive(Clone, Copy)]
struct LoggedBatch {
    point: HistoryPoint,
    results_digest: Digest,
    /// Whether its rules return a plain cached outcome only for the operation that gave it.
    binds_operations: bool,
}

/// Each value is `None` until the replay has reached it.
pub(super) struct ReceiptSearch {
    batches: BTreeMap<Sequence, Option<LoggedBatch>>,
    executions: BTreeMap<ExecutionKey, Option<LoggedExecution>>,
}

impl ReceiptReport {
    fn get_request_id(&self) -> RequestId {
        RequestId {
            client: self.client,
            session: self.session,
            number: self.number,
        }
    }

    /// Returns the key and the result of the execution that the receipt reports.
    fn get_execution(&self) -> Option<(ExecutionKey, &[u8])> {
        match &self.outcome {
            ReceiptOutcome::Executed { position, result } => {
                Some((ExecutionKey::Book(*position), result))
            }
            ReceiptOutcome::Administered(result) => {
                Some((ExecutionKey::Administration(self.get_request_id()), result))
            }
            _ => None,
        }
    }
}

impl ReceiptSearch {
    pub fn new(receipts: &[ReceiptReport]) -> Self {
        let executions = receipts.iter().filter_map(ReceiptReport::get_execution);
        Self {
            batches: receipts
                .iter()
                .map(|receipt| (receipt.point.sequence, None))
                .collect(),
            executions: executions.map(|(key, _)| (key, None)).collect(),
        }
    }

    pub fn has_receipt(&self, sequence: Sequence) -> bool {
        self.batches.contains_key(&sequence)
    }

    pub fn observe_batch(&mut self, batch: &Batch, results_digest: Digest) {
        if let Some(entry) = self.batches.get_mut(&batch.get_sequence()) {
            *entry = Some(LoggedBatch {
                point: batch.get_point(),
                results_digest,
                binds_operations: batch.kind.get_rules_version() > Some(RulesVersion::INITIAL),
            });
        }
    }

    /// Returns whether [`Self::observe_request`] has anything to find.
    pub fn needs_requests(&self) -> bool {
        !self.executions.is_empty()
    }

    pub fn observe_request(&mut self, observed: &RequestOutcome<'_>) {
        if observed.request.session.space != SessionSpace::Application {
            return;
        }
        let request = RequestId {
            client: observed.client,
            session: observed.request.session.id,
            number: observed.request.number,
        };
        let (key, operation, result) = match (observed.request.action, observed.outcome) {
            // Without `applied`, it is a retry, whose operation may differ from the one that executed.
            (Action::Execute(operation), Outcome::Executed { position, result })
                if observed.applied.is_some() =>
            {
                (ExecutionKey::Book(position), operation, result)
            }
            (Action::Administer(operation), Outcome::Administered(result)) => {
                (ExecutionKey::Administration(request), operation, result)
            }
            _ => return,
        };
        if let Some(entry @ None) = self.executions.get_mut(&key) {
            *entry = Some(LoggedExecution {
                request,
                operation: operation.to_vec(),
                result: result.to_vec(),
            });
        }
    }

    /// Compares `receipt` with the history that was replayed from `start`, and adds the operation that it shows.
    pub fn compare_receipt(&self, receipt: &mut ReceiptReport, start: HistoryStart) -> Result<()> {
        match self.find_operation(receipt, start) {
            Ok(Some(operation)) => receipt.operation = OperationEvidence::Logged(operation),
            Ok(None) => {}
            Err(reason) => {
                return Err(AuditError::from_invalid_file(
                    RECEIPT_KIND,
                    &receipt.path,
                    reason,
                ));
            }
        }
        Ok(())
    }

    /// Returns the operation that gave the receipt's outcome, if the history shows it, or why the receipt is refused.
    fn find_operation(
        &self,
        receipt: &ReceiptReport,
        start: HistoryStart,
    ) -> std::result::Result<Option<Vec<u8>>, String> {
        let sequence = receipt.point.sequence;
        let batch = self.batches[&sequence]
            .ok_or_else(|| format!("it proves batch {sequence}, which the log lacks"))?;
        if batch.point != receipt.point {
            return Err(format!(
                "it and the log prove different histories at batch {sequence}"
            ));
        }
        if batch.results_digest != receipt.proof.body.0.results_digest {
            return Err(format!(
                "it is forged: the log has other results in batch {sequence}"
            ));
        }
        let Some((key, result)) = receipt.get_execution() else {
            return Ok(None);
        };

        let (subject, is_execution_certain) = match key {
            ExecutionKey::Book(position) => (format!("position {position}"), true),
            // After a checkpoint, the first occurrence of the number could be a retry. Under later rules, it could be
            // from a session that was closed since.
            ExecutionKey::Administration(_) => (
                format!("request {}", receipt.number),
                start.is_genesis() && !batch.binds_operations,
            ),
        };
        let stated = match &receipt.operation {
            OperationEvidence::Proven(operation)
            | OperationEvidence::Logged(operation)
            | OperationEvidence::Claimed(operation) => Some(operation),
            OperationEvidence::Absent => None,
        };

        match self.executions[&key]
            .as_ref()
            .filter(|_| is_execution_certain)
        {
            None if stated.is_none() || batch.binds_operations => Ok(stated.cloned()),
            None => Err(format!(
                "its operation cannot be confirmed, because {subject} may precede the logs; add the earlier logs"
            )),
            Some(logged)
                if logged.request != receipt.get_request_id() || logged.result != result =>
            {
                Err(format!(
                    "the log has another request or result at {subject}"
                ))
            }
            Some(logged) if stated.is_some_and(|operation| *operation != logged.operation) => Err(
                format!("it is forged: the log has another operation at {subject}"),
            ),
            Some(logged) => Ok(Some(logged.operation.clone())),
        }
    }
}
