//! The tree of batches that are not final, the branch that the engine has executed, and the latest final runs.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crate::batch::{Batch, FinalRun, HistoryPoint};
use crate::cluster::Limits;
use crate::crypto::{Digest, PublicKey};
use crate::engine::{ClientReply, Engine};
use crate::ids::{ClientId, Sequence, Timestamp};
use crate::message::consensus::CommitProof;
use crate::state_machine::{NoEvents, StateMachine};

/// Final runs kept in memory for lagging peers, in speculation windows. Older ones come from the archive.
const RECENT_RUN_WINDOWS: usize = 16;
const RECENT_BYTES_WINDOWS: usize = 2;

/// Why the tree has no path to a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PathError {
    /// The batch that ends this history is not held.
    Missing(HistoryPoint),
    /// The history does not extend the base.
    Conflicting,
}

struct Node {
    batch: Arc<Batch>,
    is_stored: bool,
}

struct ExecutedBatch {
    batch: Arc<Batch>,
    results_digest: Digest,
    registered: Vec<(ClientId, PublicKey)>,
}

pub(super) struct Chain<S: StateMachine> {
    engine: Engine<S>,
    limits: Limits,
    /// Holds every stored batch above the final sequence, and so every confirmed history (rule V4).
    nodes: BTreeMap<HistoryPoint, Node>,
    unstored_bytes: usize,
    /// The batches after the final history that the engine has executed.
    executed: VecDeque<ExecutedBatch>,
    executed_bytes: usize,
    final_point: HistoryPoint,
    final_timestamp: Timestamp,
    recent_runs: VecDeque<Arc<FinalRun>>,
    recent_bytes: usize,
}

impl<S: StateMachine> Chain<S> {
    /// Creates a chain whose final history is the one that `engine` holds.
    pub fn new(engine: Engine<S>, limits: &Limits) -> Self {
        Self {
            final_point: engine.get_point(),
            final_timestamp: engine.get_timestamp(),
            engine,
            limits: *limits,
            nodes: BTreeMap::new(),
            unstored_bytes: 0,
            executed: VecDeque::new(),
            executed_bytes: 0,
            recent_runs: VecDeque::new(),
            recent_bytes: 0,
        }
    }

    /// Replaces the engine with one restored from a later checkpoint, and keeps the batches after it.
    pub fn install(&mut self, engine: Engine<S>) {
        let previous = std::mem::replace(self, Self::new(engine, &self.limits));
        (self.nodes, self.unstored_bytes) = (previous.nodes, previous.unstored_bytes);
        self.drop_final_nodes();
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
        self.unstored_bytes
    }

    pub fn get_recent_runs(&self) -> &VecDeque<Arc<FinalRun>> {
        &self.recent_runs
    }

    pub fn get_batch(&self, point: &HistoryPoint) -> Option<&Arc<Batch>> {
        self.nodes.get(point).map(|node| &node.batch)
    }

    /// Returns whether the last batch of `point` is held, or no longer needed. Earlier ones may be missing.
    pub fn holds(&self, point: &HistoryPoint) -> bool {
        point.sequence <= self.final_point.sequence || self.nodes.contains_key(point)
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

    /// Adds a batch that is not in the log yet.
    pub fn insert(&mut self, batch: Arc<Batch>) {
        if !self.holds(&batch.get_point()) {
            self.unstored_bytes += batch.get_size();
            self.nodes.insert(
                batch.get_point(),
                Node {
                    batch,
                    is_stored: false,
                },
            );
        }
    }

    /// Notes that the held `batch` is in the log. Returns false if it already was, or is not held.
    pub fn mark_stored(&mut self, batch: &Batch) -> bool {
        let Some(node) = self
            .nodes
            .get_mut(&batch.get_point())
            .filter(|node| !node.is_stored)
        else {
            return false;
        };
        node.is_stored = true;
        self.unstored_bytes -= batch.get_size();
        true
    }

    pub fn drop_unstored(&mut self) {
        self.nodes.retain(|_, node| node.is_stored);
        self.unstored_bytes = 0;
    }

    /// Returns the batches after `base` that lead to `target`, oldest first.
    pub fn find_path(
        &self,
        base: HistoryPoint,
        target: HistoryPoint,
    ) -> Result<Vec<Arc<Batch>>, PathError> {
        let mut path = Vec::new();
        let mut point = target;
        while point.sequence > base.sequence {
            let batch = self.get_batch(&point).ok_or(PathError::Missing(point))?;
            point = batch.parent;
            path.push(Arc::clone(batch));
        }
        path.reverse();
        if point == base {
            Ok(path)
        } else {
            Err(PathError::Conflicting)
        }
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
            registered: execution.registered,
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
    pub fn finalize(&mut self, proof: CommitProof) -> (Arc<FinalRun>, Vec<(ClientId, PublicKey)>) {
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
        self.drop_final_nodes();
        self.remember_run(Arc::clone(&run));
        (run, registered)
    }

    fn drop_final_nodes(&mut self) {
        let final_sequence = self.final_point.sequence;
        while let Some(entry) = self
            .nodes
            .first_entry()
            .filter(|entry| entry.key().sequence <= final_sequence)
        {
            let node = entry.remove();
            if !node.is_stored {
                self.unstored_bytes -= node.batch.get_size();
            }
        }
    }

    fn remember_run(&mut self, run: Arc<FinalRun>) {
        let run_count_max = RECENT_RUN_WINDOWS * self.limits.speculation_window as usize;
        let bytes_max = RECENT_BYTES_WINDOWS * self.limits.speculation_bytes_max;
        while (self.recent_runs.len() >= run_count_max || self.recent_bytes > bytes_max)
            && let Some(oldest) = self.recent_runs.pop_front()
        {
            self.recent_bytes -= oldest.get_size();
        }
        self.recent_bytes += run.get_size();
        self.recent_runs.push_back(run);
    }
}
