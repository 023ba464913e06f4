//! Rebuilds the state that a replica starts from, out of a checkpoint and the log records after it.

use std::sync::Arc;

use crate::batch_tree::BatchTree;
use crate::recent_runs::RecentRuns;
use kestrel_engine::Engine;
use kestrel_protocol::batch::FinalRun;
use kestrel_protocol::checkpoint::{Manifest, StableCheckpoint};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{ReplicaId, Sequence, View};
use kestrel_protocol::message::consensus::CommitProof;
use kestrel_protocol::record::{DurableState, Record};
use kestrel_protocol::state_machine::{NoEvents, StateMachine};

/// What a data directory holds. Only batches with a commit proof have executed.
pub struct RecoveredState<S> {
    /// The speculative engine, at the final history.
    pub engine: Engine<S>,
    pub durable: DurableState,
    pub batches: BatchTree,
    pub recent_runs: RecentRuns,
    /// The newest stored checkpoint, from which `engine` was restored.
    pub stored_checkpoint: Option<Manifest>,
    pub stable_checkpoint: Option<Arc<StableCheckpoint>>,
    /// The sequence at which the results differ from those that a quorum signed. The replica must stop.
    pub diverged_sequence: Option<Sequence>,
    /// The operator has accepted that the replica has forgotten messages of the views through this one.
    pub waived_view: Option<View>,
    /// The peers whose salvage files stood for their disks in that recovery. The start waits for their answers (rule R1).
    pub awaited_peers: Vec<ReplicaId>,
}

impl<S: StateMachine> RecoveredState<S> {
    /// Begins with a speculative `engine` that holds `stored_checkpoint`, or the genesis state. The state is fenced
    /// unless a record says otherwise.
    pub fn new(
        cluster: &Cluster,
        engine: Engine<S>,
        stored_checkpoint: Option<Manifest>,
        stable_checkpoint: Option<Arc<StableCheckpoint>>,
    ) -> Self {
        Self {
            durable: DurableState::new(cluster, true),
            batches: BatchTree::new(engine.get_point().sequence),
            recent_runs: RecentRuns::new(cluster.get_limits()),
            engine,
            stored_checkpoint,
            stable_checkpoint,
            diverged_sequence: None,
            waived_view: None,
            awaited_peers: Vec::new(),
        }
    }

    pub fn get_final_sequence(&self) -> Sequence {
        self.engine.get_point().sequence
    }

    /// Applies the next record of the log. Returns the batches that it makes final.
    pub fn apply_record(&mut self, record: Record) -> Option<Arc<FinalRun>> {
        self.durable.apply(&record);
        match record {
            Record::Batch(batch) => {
                self.batches.insert(Arc::clone(&batch));
                self.batches.mark_stored(&batch);
                None
            }
            Record::Committed(proof) if self.diverged_sequence.is_none() => {
                self.execute_final_run(proof)
            }
            _ => None,
        }
    }

    fn execute_final_run(&mut self, proof: CommitProof) -> Option<Arc<FinalRun>> {
        let statement = proof.body.0;
        // There is no path if the checkpoint covers the proof, or if a transferred checkpoint was not stored.
        let batches = self
            .batches
            .find_path(self.engine.get_point(), statement.point)
            .ok()?;

        let executions = batches
            .iter()
            .map(|batch| self.engine.execute(batch, &mut NoEvents));
        let last_execution = executions.reduce(|_, next| next)?;
        if last_execution.results_digest != statement.results_digest {
            self.diverged_sequence = Some(statement.point.sequence);
            return None;
        }

        self.engine.commit(statement.point.sequence);
        self.batches.drop_through(statement.point.sequence);
        let run = Arc::new(FinalRun { batches, proof });
        self.recent_runs.push_run(Arc::clone(&run));
        Some(run)
    }
}
