//! The tree of batches that are not final, the branch that the engine has executed, and the latest final runs.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::batch::{Batch, FinalRun, HistoryPoint};
use crate::batch_tree::BatchTree;
pub(super) use crate::batch_tree::PathError;
use crate::cluster::Limits;
use crate::crypto::Digest;
use crate::engine::{ClientProfile, ClientReply, Engine};
use crate::ids::{Sequence, Timestamp};
use crate::message::consensus::CommitProof;
use crate::recent_runs::RecentRuns;
use crate::state_machine::{NoEvents, StateMachine};

struct ExecutedBatch {
    batch: Arc<Batch>,
    results_digest: Digest,
    registered: Vec<ClientProfile>,
}

pub(super) struct Chain<S: StateMachine> {
    engine: Engine<S>,
    limits: Limits,
    tree: BatchTree,
    /// The batches after the final history that the engine has executed.
    executed: VecDeque<ExecutedBatch>,
    executed_bytes: usize,
    final_point: HistoryPoint,
    final_timestamp: Timestamp,
    recent_runs: RecentRuns,
}

impl<S: StateMachine> Chain<S> {
    /// Creates a chain whose final history is the one that `engine` holds.
    pub fn new(
        engine: Engine<S>,
        tree: BatchTree,
        recent_runs: RecentRuns,
        limits: &Limits,
    ) -> Self {
        Self {
            final_point: engine.get_point(),
            final_timestamp: engine.get_timestamp(),
            engine,
            limits: *limits,
            tree,
            executed: VecDeque::new(),
            executed_bytes: 0,
            recent_runs,
        }
    }

    /// Replaces the engine with one restored from a later checkpoint, and keeps the batches after it.
    pub fn install(&mut self, engine: Engine<S>) {
        let mut tree = std::mem::replace(&mut self.tree, BatchTree::new(Sequence(0)));
        tree.drop_through(engine.get_point().sequence);
        *self = Self::new(engine, tree, RecentRuns::new(&self.limits), &self.limits);
    }

    pub fn get_engine(&self) -> &Engine<S> {
        &self.engine
    }

    pub fn get_final_point(&self) -> HistoryPoint {
        self.final_point
    }

    pub fn get_executed_point(&self) -> HistoryPoint {
        self.engine.get_point()
    }

    /// Returns the size of the executed batches that are not final.
    pub fn get_executed_bytes(&self) -> usize {
        self.executed_bytes
    }

    pub fn get_unstored_bytes(&self) -> usize {
        self.tree.get_unstored_bytes()
    }

    pub fn get_recent_runs(&self) -> &RecentRuns {
        &self.recent_runs
    }

    pub fn get_batch(&self, point: &HistoryPoint) -> Option<&Arc<Batch>> {
        self.tree.get_batch(point)
    }

    /// Returns whether the last batch of `point` is held, or no longer needed. Earlier ones may be missing.
    pub fn holds(&self, point: &HistoryPoint) -> bool {
        self.tree.contains(point)
    }

    /// Returns the timestamp of the last batch of `point`, which is the final history or in the tree.
    pub fn get_timestamp(&self, point: &HistoryPoint) -> Timestamp {
        self.get_batch(point)
            .map_or(self.final_timestamp, |batch| batch.timestamp)
    }

    /// Returns the results digest of the last batch of `point`, if that is executed and not final.
    pub fn get_results_digest(&self, point: &HistoryPoint) -> Option<Digest> {
        let index = point
            .sequence
            .0
            .checked_sub(self.final_point.sequence.next().0)?;
        let executed = self.executed.get(usize::try_from(index).ok()?)?;
        (executed.batch.get_point() == *point).then_some(executed.results_digest)
    }

    pub fn insert(&mut self, batch: Arc<Batch>) {
        self.tree.insert(batch);
    }

    pub fn mark_stored(&mut self, batch: &Batch) -> bool {
        self.tree.mark_stored(batch)
    }

    pub fn drop_unstored(&mut self) {
        self.tree.drop_unstored();
    }

    pub fn find_path(
        &self,
        base: HistoryPoint,
        target: HistoryPoint,
    ) -> Result<Vec<Arc<Batch>>, PathError> {
        self.tree.find_path(base, target)
    }

    /// Executes `batch`, whose parent is the executed history. Returns the replies and the results digest.
    pub fn execute(&mut self, batch: Arc<Batch>) -> (Vec<ClientReply>, Digest) {
        assert_eq!(
            batch.parent,
            self.get_executed_point(),
            "a batch executes on its parent history"
        );
        let execution = self.engine.execute(&batch, &mut NoEvents);
        self.executed_bytes += batch.get_size();
        let results_digest = execution.results_digest;
        self.executed.push_back(ExecutedBatch {
            batch,
            results_digest,
            registered: execution.changed_clients,
        });
        (execution.replies, results_digest)
    }

    /// Returns how many batches of `path`, which begins after the final history, are executed.
    pub fn count_executed(&self, path: &[Arc<Batch>]) -> usize {
        let pairs = self.executed.iter().zip(path);
        pairs
            .take_while(|(executed, batch)| executed.batch.get_point() == batch.get_point())
            .count()
    }

    /// Reverts all but the first `kept_count` speculative batches. Returns how many it reverted.
    pub fn roll_back(&mut self, kept_count: usize) -> usize {
        let reverted_count = self.executed.len() - kept_count;
        if reverted_count > 0 {
            self.engine
                .roll_back(Sequence(self.final_point.sequence.0 + kept_count as u64));
            self.executed_bytes -= self
                .executed
                .drain(kept_count..)
                .map(|it| it.batch.get_size())
                .sum::<usize>();
        }
        reverted_count
    }

    /// Makes the executed history that `proof` names final. Returns its run and the clients that it registered.
    pub fn finalize(&mut self, proof: CommitProof) -> (Arc<FinalRun>, Vec<ClientProfile>) {
        let point = proof.body.0.point;
        let (mut batches, mut registered) = (Vec::new(), Vec::new());
        for executed in self
            .executed
            .drain(..(point.sequence.0 - self.final_point.sequence.0) as usize)
        {
            self.executed_bytes -= executed.batch.get_size();
            self.final_timestamp = executed.batch.timestamp;
            batches.push(executed.batch);
            registered.extend(executed.registered);
        }
        let run = Arc::new(FinalRun { batches, proof });
        assert!(run.is_chained(), "only an executed history becomes final");
        self.final_point = point;
        self.engine.commit(point.sequence);
        self.tree.drop_through(point.sequence);
        self.recent_runs.push_run(Arc::clone(&run));
        (run, registered)
    }
}
