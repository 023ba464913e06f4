//! The final history, and the branch after it that the executor has been given.

use std::collections::VecDeque;
use std::sync::Arc;

use super::timestamps::CheckedTime;
use crate::batch_tree::{BatchTree, PathError};
use crate::effect::{Effect, LedgerTask};
use crate::executor::ExecutionTask;
use crate::node::mempool::Task;
use crate::node::outbox::Outbox;
use crate::recent_runs::RecentRuns;
use kestrel_engine::ConfigurationState;
use kestrel_protocol::admin::{ClientProfile, ClientStatus};
use kestrel_protocol::batch::{Batch, FinalRun, HistoryPoint};
use kestrel_protocol::checkpoint::StableCheckpoint;
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::{ClientId, Sequence, Timestamp};
use kestrel_protocol::message::consensus::CommitProof;

pub(super) struct BatchResult {
    pub results_digest: Digest,
    pub changed_clients: Vec<ClientProfile>,
    pub changed_configuration: Option<ConfigurationState>,
}

struct IssuedBatch {
    batch: Arc<Batch>,
    result: Option<BatchResult>,
    /// The results digest that a quorum has signed, if a commit proof ends at this batch.
    proven_digest: Option<Digest>,
}

/// A batch that is both final and executed.
pub(super) struct SettledBatch {
    pub sequence: Sequence,
    pub changed_clients: Vec<ClientProfile>,
    pub changed_configuration: Option<ConfigurationState>,
    /// Its results differ from those that a quorum has signed.
    pub has_diverged: bool,
}

pub(in crate::node) struct Chain {
    pub(super) tree: BatchTree,
    final_point: HistoryPoint,
    /// `None` while the executor installs a checkpoint.
    final_timestamp: Option<Timestamp>,
    /// The checked time of the last final batch, or its timestamp if only a checkpoint is known.
    final_checked_time: CheckedTime,
    /// Consecutive batches that are not final, or whose result has not arrived.
    issued: VecDeque<IssuedBatch>,
    speculative_bytes: usize,
    /// The size of each batch that the executor has not answered, in order, and their sum.
    outstanding_sizes: VecDeque<usize>,
    outstanding_bytes: usize,
    recent_runs: RecentRuns,
    /// The issued batches up to this one can no longer be reverted.
    complete_sequence: Sequence,
    /// The ledger has been given the batches up to this one, or up to the final one.
    submitted_sequence: Sequence,
}

impl Chain {
    pub(super) fn new(
        final_point: HistoryPoint,
        final_timestamp: Timestamp,
        tree: BatchTree,
        recent_runs: RecentRuns,
    ) -> Self {
        Self {
            tree,
            final_point,
            final_timestamp: Some(final_timestamp),
            final_checked_time: CheckedTime::from_timestamp(final_timestamp),
            issued: VecDeque::new(),
            speculative_bytes: 0,
            outstanding_sizes: VecDeque::new(),
            outstanding_bytes: 0,
            complete_sequence: Sequence(0),
            submitted_sequence: Sequence(0),
            recent_runs,
        }
    }

    pub fn get_tree(&self) -> &BatchTree {
        &self.tree
    }

    pub fn get_recent_runs(&self) -> &RecentRuns {
        &self.recent_runs
    }

    pub fn get_final_point(&self) -> HistoryPoint {
        self.final_point
    }

    /// Returns the history that the engine holds once it has run its tasks.
    pub fn get_issued_point(&self) -> HistoryPoint {
        self.issued
            .back()
            .map_or(self.final_point, |issued| issued.batch.get_point())
    }

    /// Returns the size of the issued batches that are not final.
    pub fn get_speculative_bytes(&self) -> usize {
        self.speculative_bytes
    }

    pub fn get_unexecuted_bytes(&self) -> usize {
        self.outstanding_bytes
    }

    pub fn get_unexecuted_count(&self) -> usize {
        self.outstanding_sizes.len()
    }

    pub fn is_installing(&self) -> bool {
        self.final_timestamp.is_none()
    }

    /// Returns the batches after the final history that lead to `target`, oldest first.
    pub fn find_path(&self, target: HistoryPoint) -> Result<Vec<Arc<Batch>>, PathError> {
        self.tree.find_path(self.final_point, target)
    }

    /// Returns the timestamp of the last batch of `point`, which is the final history or in the tree.
    pub(super) fn get_timestamp(&self, point: &HistoryPoint) -> Timestamp {
        let timestamp = self.tree.get_batch(point).map(|batch| batch.timestamp);
        timestamp
            .or(self.final_timestamp)
            .expect("a node that installs a checkpoint is congested")
    }

    /// Returns the checked time of the last batch of `point`, which is the final history or in the tree.
    pub(super) fn get_checked_time(&self, point: &HistoryPoint) -> CheckedTime {
        let batch = self.tree.get_batch(point);
        batch.map_or(self.final_checked_time, |batch| {
            CheckedTime::from_batch(batch)
        })
    }

    fn find_index(&self, sequence: Sequence) -> Option<usize> {
        let first_sequence = self.issued.front()?.batch.get_sequence();
        let index = usize::try_from(sequence.0.checked_sub(first_sequence.0)?).ok()?;
        (index < self.issued.len()).then_some(index)
    }

    fn find_issued(&self, point: &HistoryPoint) -> Option<&IssuedBatch> {
        let issued = &self.issued[self.find_index(point.sequence)?];
        (issued.batch.get_point() == *point).then_some(issued)
    }

    /// Returns the issued history of length `sequence`, unless that is settled.
    pub(super) fn find_issued_point(&self, sequence: Sequence) -> Option<HistoryPoint> {
        Some(self.issued[self.find_index(sequence)?].batch.get_point())
    }

    pub(super) fn is_issued(&self, point: &HistoryPoint) -> bool {
        self.find_issued(point).is_some()
    }

    /// Returns the results digest of the last batch of `point`, if that has executed or ends the final history.
    pub(super) fn get_results_digest(&self, point: &HistoryPoint) -> Option<Digest> {
        if let Some(issued) = self.find_issued(point) {
            return issued.result.as_ref().map(|result| result.results_digest);
        }
        let proven = self.recent_runs.get_latest()?.proof.body.0;
        (proven.point == *point).then_some(proven.results_digest)
    }

    /// Returns a client that an executed batch has registered, and that may not be in the directory yet.
    pub(super) fn find_unsettled_client(&self, client: ClientId) -> Option<&ClientProfile> {
        let results = self
            .issued
            .iter()
            .filter_map(|issued| issued.result.as_ref());
        results
            .flat_map(|result| &result.changed_clients)
            .find(|profile| profile.id == client)
    }

    /// Returns the highest configuration that an unsettled batch has approved, or 0. Returns `None` until the batches
    /// through `sequence` have executed.
    pub(super) fn find_approved_number(&self, sequence: Sequence) -> Option<u64> {
        let is_executed = |issued: &IssuedBatch| {
            issued.result.is_some() || issued.batch.get_sequence() > sequence
        };
        if self.is_installing()
            || self.get_issued_point().sequence < sequence
            || !self.issued.iter().all(is_executed)
        {
            return None;
        }

        let results = self
            .issued
            .iter()
            .filter_map(|issued| issued.result.as_ref());
        let configurations = results.filter_map(|result| result.changed_configuration.as_ref());
        let numbers = configurations.map(|configuration| configuration.membership.number);
        Some(numbers.max().unwrap_or_default())
    }

    /// Gives the executor `batch`, whose parent is the issued history.
    pub(super) fn issue_batch(&mut self, batch: Arc<Batch>, outbox: &mut Outbox) {
        assert_eq!(
            batch.parent,
            self.get_issued_point(),
            "a batch executes on its parent history"
        );
        self.speculative_bytes += batch.get_size();
        self.outstanding_sizes.push_back(batch.get_size());
        self.outstanding_bytes += batch.get_size();

        self.issued.push_back(IssuedBatch {
            batch: Arc::clone(&batch),
            result: None,
            proven_digest: None,
        });
        let task = ExecutionTask::ExecuteBatch {
            batch,
            final_sequence: self.final_point.sequence,
        };
        outbox.effects.push(Effect::Execute(task));
    }

    /// Stores the result of the oldest outstanding batch, unless that has been rolled back.
    pub(super) fn store_result(&mut self, point: &HistoryPoint, result: BatchResult) {
        self.outstanding_bytes -= self
            .outstanding_sizes
            .pop_front()
            .expect("each result answers one task");
        if let Some(index) = self
            .find_index(point.sequence)
            .filter(|_| self.is_issued(point))
        {
            self.issued[index].result = Some(result);
        }
    }

    /// Reverts the issued batches after `sequence`, which is not below the final one. Returns their count.
    pub(super) fn roll_back(&mut self, sequence: Sequence, outbox: &mut Outbox) -> usize {
        assert!(
            sequence >= self.final_point.sequence,
            "a final batch is never reverted"
        );
        let Some(index) = self.find_index(sequence.next()) else {
            return 0;
        };

        let reverted_count = self.issued.len() - index;
        let reverted = self.issued.drain(index..);
        self.speculative_bytes -= reverted
            .map(|issued| issued.batch.get_size())
            .sum::<usize>();
        outbox
            .effects
            .push(Effect::Execute(ExecutionTask::RollBack(sequence)));
        reverted_count
    }

    /// Makes the issued `batches` final. They lead from the final history to the one that `proof` names.
    pub(super) fn finalize(
        &mut self,
        batches: Vec<Arc<Batch>>,
        proof: CommitProof,
        outbox: &mut Outbox,
    ) -> Arc<FinalRun> {
        let statement = proof.body.0;
        assert!(
            self.is_issued(&statement.point),
            "only an issued history becomes final"
        );
        let index = self
            .find_index(statement.point.sequence)
            .expect("the history is issued");
        self.issued[index].proven_digest = Some(statement.results_digest);

        self.final_point = statement.point;
        self.final_timestamp = Some(self.issued[index].batch.timestamp);
        self.final_checked_time = CheckedTime::from_batch(&self.issued[index].batch);
        self.speculative_bytes -= batches.iter().map(|batch| batch.get_size()).sum::<usize>();
        self.tree.drop_through(statement.point.sequence);

        let run = Arc::new(FinalRun { batches, proof });
        let evicted_runs = self.recent_runs.push_run(Arc::clone(&run));
        outbox.submit_mempool_task(Task::FreeRuns(evicted_runs));
        run
    }

    /// Notes that the issued batches up to `sequence` can no longer be reverted (rule O10).
    pub(super) fn mark_complete(&mut self, sequence: Sequence) {
        self.complete_sequence = self.complete_sequence.max(sequence);
    }

    /// Gives the ledger the complete batches that it lacks, once they have executed. The directory shows a revocation
    /// only when it is final, so the events from a revocation's batch on wait for that.
    pub(super) fn submit_complete_batches(&mut self, outbox: &mut Outbox) {
        let is_revoked = |profile: &ClientProfile| profile.status == ClientStatus::Revoked;
        self.submitted_sequence = self.submitted_sequence.max(self.final_point.sequence);
        while self.submitted_sequence < self.complete_sequence
            && let Some(index) = self.find_index(self.submitted_sequence.next())
            && let Some(result) = &self.issued[index].result
            && !result.changed_clients.iter().any(is_revoked)
        {
            let batch = Arc::clone(&self.issued[index].batch);
            self.submitted_sequence = batch.get_sequence();
            outbox.submit_ledger_task(LedgerTask::ApplyComplete(batch));
        }
    }

    pub(super) fn take_settled_batch(&mut self) -> Option<SettledBatch> {
        let final_sequence = self.final_point.sequence;
        let is_settled = |issued: &mut IssuedBatch| {
            issued.result.is_some() && issued.batch.get_sequence() <= final_sequence
        };
        let issued = self.issued.pop_front_if(is_settled)?;
        let result = issued.result?;

        Some(SettledBatch {
            sequence: issued.batch.get_sequence(),
            has_diverged: issued
                .proven_digest
                .is_some_and(|digest| digest != result.results_digest),
            changed_clients: result.changed_clients,
            changed_configuration: result.changed_configuration,
        })
    }

    /// Makes `checkpoint` the final history, and keeps the batches after it.
    pub(super) fn begin_install(
        &mut self,
        checkpoint: Arc<StableCheckpoint>,
        snapshot: Vec<u8>,
        limits: &Limits,
        outbox: &mut Outbox,
    ) {
        self.final_point = checkpoint.manifest.point;
        self.final_timestamp = None;
        self.tree.drop_through(self.final_point.sequence);
        self.issued.clear();
        self.complete_sequence = Sequence(0);
        self.submitted_sequence = Sequence(0);
        self.speculative_bytes = 0;
        self.recent_runs = RecentRuns::new(limits);
        outbox
            .effects
            .push(Effect::Execute(ExecutionTask::InstallCheckpoint {
                checkpoint,
                snapshot,
            }));
    }

    pub(super) fn finish_install(&mut self, timestamp: Timestamp) {
        self.final_timestamp = Some(timestamp);
        self.final_checked_time = CheckedTime::from_timestamp(timestamp);
    }
}
