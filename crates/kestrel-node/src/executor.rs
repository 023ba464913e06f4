//! Runs the speculative engine for a [`crate::node::Node`], so that execution can overlap ordering and the sync.

use std::sync::Arc;

use kestrel_engine::{ClientReply, ConfigurationState, Engine, Execution, ExecutionPipeline};
use kestrel_protocol::batch::{Batch, HistoryPoint};
use kestrel_protocol::checkpoint::StableCheckpoint;
use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::identity::Identity;
use kestrel_protocol::ids::{Sequence, Timestamp};
use kestrel_protocol::state_machine::{NoEvents, StateMachine};

/// A smaller reply is not charged (rule F5), which keeps the common case free of work per client.
const CHARGED_REPLY_BYTES_MIN: usize = 1 << 10;

#[derive(Debug)]
pub enum ExecutionTask {
    /// Executes `batch`, whose parent is the executed history. The batches up to `final_sequence` are never reverted.
    ExecuteBatch {
        batch: Arc<Batch>,
        final_sequence: Sequence,
    },
    /// Reverts the batches after this sequence.
    RollBack(Sequence),
    /// Replaces the state with that of a fetched checkpoint.
    InstallCheckpoint {
        checkpoint: Arc<StableCheckpoint>,
        snapshot: Vec<u8>,
    },
}

#[derive(Debug)]
pub enum ExecutionResult {
    ExecutedBatch {
        point: HistoryPoint,
        execution: Execution,
        /// Those of `execution.replies` that count against the log quotas.
        charged_replies: Vec<ClientReply>,
    },
    /// `timestamp` is that of the checkpoint's last batch, or `None` if the snapshot is not valid.
    InstalledCheckpoint {
        checkpoint: Arc<StableCheckpoint>,
        snapshot: Vec<u8>,
        timestamp: Option<Timestamp>,
        configuration: ConfigurationState,
    },
}

pub struct Executor<S> {
    identity: Identity,
    directory: ClientDirectory,
    engine: Engine<S>,
    /// Without it, every batch executes on the calling thread.
    pub pipeline: Option<ExecutionPipeline<S>>,
}

impl<S: StateMachine> Executor<S> {
    /// Takes an engine that holds a final history, and publishes its clients.
    pub(crate) fn new(identity: Identity, directory: ClientDirectory, engine: Engine<S>) -> Self {
        directory.publish_clients(&identity, engine.iter_clients());
        Self {
            identity,
            directory,
            engine,
            pipeline: None,
        }
    }

    pub fn run_task(&mut self, task: ExecutionTask) -> Option<ExecutionResult> {
        match task {
            ExecutionTask::ExecuteBatch {
                batch,
                final_sequence,
            } => {
                self.engine.commit(final_sequence);
                let execution = match &mut self.pipeline {
                    Some(pipeline) => {
                        pipeline.execute_batch(&mut self.engine, &batch, &mut NoEvents)
                    }
                    None => self.engine.execute(&batch, &mut NoEvents),
                };
                let is_charged =
                    |reply: &&ClientReply| reply.body.0.len() >= CHARGED_REPLY_BYTES_MIN;
                Some(ExecutionResult::ExecutedBatch {
                    charged_replies: execution
                        .replies
                        .iter()
                        .filter(is_charged)
                        .cloned()
                        .collect(),
                    point: batch.get_point(),
                    execution,
                })
            }
            ExecutionTask::RollBack(sequence) => {
                self.engine.roll_back(sequence);
                None
            }
            ExecutionTask::InstallCheckpoint {
                checkpoint,
                snapshot,
            } => {
                let timestamp = self.install_snapshot(checkpoint.manifest.point, &snapshot);
                Some(ExecutionResult::InstalledCheckpoint {
                    checkpoint,
                    snapshot,
                    timestamp,
                    configuration: self.engine.get_configuration().to_state(),
                })
            }
        }
    }

    fn install_snapshot(&mut self, point: HistoryPoint, snapshot: &[u8]) -> Option<Timestamp> {
        self.engine.replace_state(snapshot).ok()?;
        if self.engine.get_point() != point {
            return None;
        }

        self.directory
            .publish_clients(&self.identity, self.engine.iter_clients());
        Some(self.engine.get_timestamp())
    }
}
