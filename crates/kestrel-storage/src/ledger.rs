//! Applies final batches to the second engine and takes its snapshots. [`crate::Background`] does the I/O.

use std::sync::Arc;

use kestrel_engine::{Engine, ExecutionPipeline};
use kestrel_node::effect::LedgerTask;
use kestrel_protocol::batch::{Batch, BatchKind, FinalRun, RecoveryPoint};
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::state_machine::{EventSink, StateMachine};
use kestrel_protocol::stream::list_history_starts;

use crate::archive::file::{SequenceRange, trim_run};
use crate::checkpoint::writer::Snapshot;
use crate::error::Result;
use crate::peer_queue::PeerRequest;
use crate::replay::Origin;
use crate::shared::{Shared, WriteTask};
use crate::store::Store;

/// Snapshots in memory at which the ledger reports congestion: one being written and one waiting.
const SNAPSHOT_COUNT_MAX: usize = 2;
/// Records of a snapshot that one step writes, in about 0.1 ms. A batch that arrives meanwhile waits for it.
const STEP_RECORD_COUNT: u32 = 4096;
/// A snapshot uses only idle time until batches of this size have followed it, about a second at the reference load. So
/// it delays no event unless the ledger has too little idle time (journal/fill-latency.md).
const IDLE_SNAPSHOT_BATCH_BYTES: usize = 8 << 20;

pub struct Ledger<S: StateMachine> {
    store: Store,
    shared: Arc<Shared>,
    engine: Engine<S>,
    /// Without it, every batch executes on the calling thread.
    pub pipeline: Option<ExecutionPipeline<S>>,
    /// The last final batch. The engine can be past it, on batches that will be final.
    final_sequence: Sequence,
    /// The complete snapshots of batches that are not yet archived.
    snapshots: Vec<Snapshot>,
    /// A later snapshot, which the engine is still writing.
    partial_snapshot: Option<Snapshot>,
    /// The size of the batches that have executed since the latest snapshot began.
    bytes_since_snapshot: usize,
    /// The last recovery that the event sink knows.
    reported_recovery: Option<RecoveryPoint>,
}

impl<S: StateMachine> Ledger<S> {
    pub(crate) fn new(store: &Store, shared: Arc<Shared>, engine: Engine<S>) -> Self {
        Self {
            store: store.clone(),
            shared,
            final_sequence: engine.get_point().sequence,
            engine,
            pipeline: None,
            snapshots: Vec::new(),
            partial_snapshot: None,
            bytes_since_snapshot: 0,
            reported_recovery: None,
        }
    }

    pub fn get_engine(&self) -> &Engine<S> {
        &self.engine
    }

    /// Returns whether the background work has fallen behind. The caller should hold further tasks back meanwhile.
    pub fn is_congested(&self) -> bool {
        let queues = self.shared.lock();
        queues.queued_bytes > self.store.options.queued_bytes_max
            || queues.snapshot_count >= SNAPSHOT_COUNT_MAX
    }

    /// Runs `task`, and completes the snapshot that it begins. `events` receives the events of the batches that it executes.
    pub fn run_task(&mut self, task: LedgerTask, events: &mut impl EventSink) -> Result<()> {
        self.start_task(task, events)?;
        self.write_records(u32::MAX);
        self.queue_final_snapshots();
        Ok(())
    }

    /// Does one step of the partial snapshot, and returns whether further steps remain.
    pub fn advance_snapshot(&mut self) -> bool {
        self.write_records(STEP_RECORD_COUNT);
        self.queue_final_snapshots();
        self.partial_snapshot.is_some()
    }

    /// Like [`Self::run_task`], but it leaves a snapshot to [`Self::advance_snapshot`], so that later events do not wait.
    pub fn start_task(&mut self, task: LedgerTask, events: &mut impl EventSink) -> Result<()> {
        match task {
            LedgerTask::Finalize(run) => self.finalize_run(run, events),
            LedgerTask::ApplyComplete(batch) => self.execute_batch(&batch, events),
            LedgerTask::MarkStable(stable) => self.push_write_task(WriteTask::MarkStable(stable)),
            LedgerTask::Install {
                checkpoint,
                snapshot,
            } => {
                let point = checkpoint.manifest.point;
                if point.sequence > self.final_sequence {
                    self.final_sequence = point.sequence;
                    self.snapshots.clear();
                    self.partial_snapshot = None;
                    // `snapshot` becomes the next buffer.
                    let previous_buffer = std::mem::take(&mut self.shared.lock().snapshot_buffer);
                    drop(previous_buffer);
                    self.engine.replace_state(&snapshot)?;
                    self.engine.report_revocations(events);
                    self.push_snapshot(Snapshot {
                        point,
                        bytes: snapshot,
                        stable: Some(checkpoint),
                    });
                }
            }
            LedgerTask::SendHistory {
                peer,
                first_sequence,
                progress,
            } => {
                let request = PeerRequest::History {
                    first_sequence,
                    progress,
                };
                self.shared
                    .update(|queues| queues.peers.push_request(peer, request));
            }
            LedgerTask::HandleMessage { peer, message } => {
                self.shared
                    .update(|queues| queues.peers.push_message(peer, *message));
            }
            LedgerTask::StoreEvidence(evidence) => {
                self.push_write_task(WriteTask::StoreEvidence(evidence))
            }
        }
        Ok(())
    }

    fn finalize_run(&mut self, run: Arc<FinalRun>, events: &mut impl EventSink) {
        let first_sequence = self.final_sequence.next();
        self.execute_run(&run, events);
        let sequences = first_sequence..=self.final_sequence;
        let mut snapshots = self.snapshots.iter().chain(&self.partial_snapshot);
        let has_checkpoint = snapshots.any(|snapshot| sequences.contains(&snapshot.point.sequence));
        self.archive_run(run, first_sequence, has_checkpoint);
        self.queue_final_snapshots();
    }

    /// Executes a run at the start. Nothing is written meanwhile, so only the newest snapshot is kept.
    pub(crate) fn replay_run(
        &mut self,
        run: Arc<FinalRun>,
        origin: Origin,
        events: &mut impl EventSink,
    ) {
        let first_sequence = self.final_sequence.next();
        self.execute_run(&run, events);
        self.write_records(u32::MAX);
        let snapshot = self.take_final_snapshots().pop();
        if origin == Origin::Log {
            self.archive_run(run, first_sequence, snapshot.is_some());
        }
        if let Some(snapshot) = snapshot {
            self.shared.discard_snapshots();
            self.push_snapshot(snapshot);
        }
    }

    /// Executes the batches of `run` that are new.
    fn execute_run(&mut self, run: &FinalRun, events: &mut impl EventSink) {
        for batch in &run.batches {
            self.execute_batch(batch, events);
        }

        self.final_sequence = self.final_sequence.max(run.get_last_sequence());
    }

    fn queue_final_snapshots(&mut self) {
        for snapshot in self.take_final_snapshots() {
            self.push_snapshot(snapshot);
        }
    }

    fn take_final_snapshots(&mut self) -> Vec<Snapshot> {
        let is_final = |snapshot: &mut Snapshot| snapshot.point.sequence <= self.final_sequence;
        self.snapshots.extract_if(.., is_final).collect()
    }

    /// Executes `batch` unless the engine is past it.
    fn execute_batch(&mut self, batch: &Arc<Batch>, events: &mut impl EventSink) {
        if batch.get_sequence() <= self.engine.get_point().sequence {
            return;
        }
        self.report_recoveries(events);
        if let BatchKind::Recovery(_) = batch.kind {
            events.note_history_starts(None);
        }
        let execution = match &mut self.pipeline {
            Some(pipeline) => pipeline.execute_batch(&mut self.engine, batch, events),
            None => self.engine.execute(batch, events),
        };
        self.report_recoveries(events);
        // Batches cost more during a snapshot, so a ledger that is never idle writes one record per byte of them.
        self.bytes_since_snapshot += batch.get_size();
        if self.bytes_since_snapshot > IDLE_SNAPSHOT_BATCH_BYTES {
            self.write_records(batch.get_size() as u32);
        }

        if execution.is_checkpoint {
            self.write_records(u32::MAX);
            if let Some(write) = events.take_pending_write() {
                self.push_write_task(WriteTask::AwaitEvents(write));
            }

            let mut bytes = std::mem::take(&mut self.shared.lock().snapshot_buffer);
            bytes.clear();
            self.engine.begin_snapshot(&mut bytes);
            self.bytes_since_snapshot = 0;
            self.partial_snapshot = Some(Snapshot {
                point: batch.get_point(),
                bytes,
                stable: None,
            });
        }
    }

    fn report_recoveries(&mut self, events: &mut impl EventSink) {
        let recoveries = &self.engine.get_configuration().recoveries;
        if recoveries.last() != self.reported_recovery.as_ref() {
            self.reported_recovery = recoveries.last().copied();
            events.note_history_starts(list_history_starts(recoveries).as_deref());
        }
    }

    /// Continues the partial snapshot, if there is one.
    fn write_records(&mut self, record_count_max: u32) {
        let complete = self.partial_snapshot.take_if(|snapshot| {
            self.engine
                .continue_snapshot(record_count_max, &mut snapshot.bytes)
        });
        self.snapshots.extend(complete);
    }

    /// Queues the batches of `run` from `first_sequence` for the archive.
    fn archive_run(&self, mut run: Arc<FinalRun>, first_sequence: Sequence, has_checkpoint: bool) {
        let range = SequenceRange::from_run(&run);
        if range.last < first_sequence {
            return;
        }
        if range.first < first_sequence {
            run = Arc::new(trim_run(Arc::unwrap_or_clone(run), first_sequence));
        }
        let mut queues = self.shared.lock();
        queues.queued_bytes += run.get_size();
        queues.write_tasks.push_back(WriteTask::Archive {
            run,
            has_checkpoint,
        });
        // The background thread is woken once per block, not once per run.
        if queues.queued_bytes >= self.store.options.archive_block_bytes {
            drop(queues);
            self.shared.get_signal().raise();
        }
    }

    fn push_snapshot(&self, snapshot: Snapshot) {
        self.shared.lock().snapshot_count += 1;
        self.push_write_task(WriteTask::Checkpoint(snapshot));
    }

    fn push_write_task(&self, task: WriteTask) {
        self.shared
            .update(|queues| queues.write_tasks.push_back(task));
    }
}
