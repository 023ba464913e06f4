//! Recovers a data directory. The server and the simulator both start through [`Store::open`].

use std::sync::{Arc, mpsc};
use std::thread;

use kestrel_protocol::checkpoint::StableCheckpoint;
use kestrel_protocol::engine::Engine;
use kestrel_protocol::environment::LedgerTask;
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::replay::RecoveredState;
use kestrel_protocol::state_machine::{EventSink, Mode, StateMachine};

use crate::archive::writer::Archive;
use crate::background::Background;
use crate::checkpoint::file::Checkpoint;
use crate::error::Result;
use crate::ledger::Ledger;
use crate::log::scan::LogSummary;
use crate::log::writer::Log;
use crate::recovery::{RecoveredLog, Recovery};
use crate::shared::Shared;
use crate::store::Store;

/// Decoded segments that wait for the replay. The scan runs this far ahead while the engines are restored.
const REPLAY_SEGMENT_COUNT_MAX: usize = 8;
/// Ledger tasks that wait during a parallel replay: a few seconds of log at the reference load.
const REPLAY_TASK_COUNT_MAX: usize = 4096;

/// A recovered state with its storage. The data directory stays locked until the three storage parts are dropped.
pub struct Opened<S: StateMachine> {
    pub state: RecoveredState<S>,
    pub log: Log,
    pub ledger: Ledger<S>,
    pub background: Background,
    pub report: RecoveryReport,
}

#[derive(Clone, Debug, Default)]
pub struct RecoveryReport {
    /// Why this start set the fence. It is `None` if there is none, or if an earlier process set it.
    pub fence_reason: Option<String>,
    pub checkpoint_sequence: Sequence,
    pub record_count: u64,
}

fn join_thread<T>(handle: thread::ScopedJoinHandle<'_, T>) -> T {
    handle
        .join()
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// The state from which a replay starts.
struct ReplayBase {
    shared: Arc<Shared>,
    checkpoint: Option<Checkpoint>,
    stable: Option<Arc<StableCheckpoint>>,
}

impl ReplayBase {
    fn get_sequence(&self) -> Sequence {
        self.checkpoint
            .as_ref()
            .map_or(Sequence(0), |checkpoint| checkpoint.manifest.point.sequence)
    }
}

/// The parts that a replay advances.
struct Replay<S: StateMachine> {
    state: RecoveredState<S>,
    ledger: Ledger<S>,
    archive: Archive,
    report: RecoveryReport,
}

impl Store {
    /// Locks and recovers the data directory, restores both engines from the newest checkpoint and replays the log.
    /// `events` receives the events of the final batches after that checkpoint. If the log turns out to be damaged, it
    /// may have received those of the intact part, and the ledger repeats them later.
    ///
    /// The replica is fenced if the directory is empty or missing, or if synced data in it is damaged.
    pub fn open<S: StateMachine>(&self, events: &mut (impl EventSink + Send)) -> Result<Opened<S>> {
        let mut recovery = Recovery::begin(self, Shared::new(self.lock()?))?;
        let (checkpoint, stable) = (
            recovery.recover_checkpoint()?,
            recovery.recover_stable_checkpoint()?,
        );
        let base = ReplayBase {
            shared: recovery.shared.clone(),
            checkpoint,
            stable,
        };
        let checkpoint_sequence = base.get_sequence();
        self.sync_segments()?;
        let (verdict, early_replay) =
            if self.options.is_recovery_parallel && recovery.fence_reason.is_none() {
                self.replay_during_verification(&base, events)
                    .map(|(verdict, replay)| (verdict, Some(replay)))?
            } else {
                (self.verify_log(checkpoint_sequence), None)
            };
        let RecoveredLog {
            log,
            mut pool,
            replay_number,
        } = recovery.resume_log(verdict, checkpoint_sequence)?;
        pool.ensure_spare()?;
        // A fence has changed or replaced the log that the early replay read.
        let mut replay = match early_replay.filter(|_| recovery.fence_reason.is_none()) {
            Some(replay) => replay,
            None => {
                base.shared.discard_write_tasks();
                self.begin_replay(&base)?
            }
        };
        if replay.report.record_count == 0 {
            self.replay_sequentially(replay_number, &mut replay, events)?;
        }
        let Replay {
            state,
            ledger,
            archive,
            report,
        } = replay;
        let background = Background::new(self, base.shared, pool, archive, checkpoint_sequence);
        let report = RecoveryReport {
            fence_reason: recovery.fence_reason,
            checkpoint_sequence,
            ..report
        };
        Ok(Opened {
            state,
            log,
            ledger,
            background,
            report,
        })
    }

    /// Restores both engines and opens the archive.
    fn begin_replay<S: StateMachine>(&self, base: &ReplayBase) -> Result<Replay<S>> {
        let create_engine = |mode| match &base.checkpoint {
            Some(checkpoint) => {
                Engine::<S>::restore(self.cluster.clone(), &checkpoint.snapshot, mode)
            }
            None => Engine::create(self.cluster.clone(), mode),
        };
        let (modes, sequence) = ([Mode::Speculative, Mode::Final], base.get_sequence());
        let (archive, [speculative_engine, final_engine]) = if self.options.is_recovery_parallel {
            thread::scope(|scope| {
                let handles = modes.map(|mode| scope.spawn(move || create_engine(mode)));
                (Archive::open(self, sequence), handles.map(join_thread))
            })
        } else {
            (Archive::open(self, sequence), modes.map(create_engine))
        };
        let (archive, manifest) = (
            archive?,
            base.checkpoint
                .as_ref()
                .map(|checkpoint| checkpoint.manifest.clone()),
        );
        let unarchived_sequence = archive.find_missing_sequence(sequence.next());
        Ok(Replay {
            state: RecoveredState::new(
                &self.cluster,
                speculative_engine?,
                manifest,
                base.stable.clone(),
            ),
            ledger: Ledger::new(
                self,
                base.shared.clone(),
                final_engine?,
                unarchived_sequence,
            ),
            archive,
            report: RecoveryReport::default(),
        })
    }

    fn replay_sequentially<S: StateMachine>(
        &self,
        first_number: u64,
        Replay {
            state,
            ledger,
            report,
            ..
        }: &mut Replay<S>,
        events: &mut impl EventSink,
    ) -> Result<()> {
        let mut tasks = Vec::new();
        self.scan_records(first_number, |record| {
            report.record_count += 1;
            tasks.extend(state.apply_record(record).map(LedgerTask::Finalize));
        })?;
        tasks
            .into_iter()
            .try_for_each(|task| ledger.run_task(task, events))
    }

    /// Verifies the log on one thread, while two others run the engines on the segments that the checkpoint does not
    /// cover. Only intact frames are replayed, and only batches with a commit proof execute, so the events are final
    /// whatever the verdict.
    fn replay_during_verification<S: StateMachine>(
        &self,
        base: &ReplayBase,
        events: &mut (impl EventSink + Send),
    ) -> Result<(Result<LogSummary>, Replay<S>)> {
        // A send fails only if the receiver has stopped with an error, which is returned below.
        thread::scope(|scope| {
            let (segment_sender, segments) = mpsc::sync_channel(REPLAY_SEGMENT_COUNT_MAX);
            let verifier = scope.spawn(move || {
                self.verify_and_visit_log(base.get_sequence(), |segment| {
                    if segment
                        .frames
                        .last()
                        .is_some_and(|frame| frame.end.sequence_max > base.get_sequence())
                    {
                        let mut records = Vec::new();
                        self.visit_records(segment.number, segment.frames, |record| {
                            records.push(record)
                        })?;
                        drop(segment_sender.send(records));
                    }
                    Ok(())
                })
            });
            let Replay {
                mut state,
                mut ledger,
                archive,
                mut report,
            } = self.begin_replay::<S>(base)?;
            let (task_sender, tasks) = mpsc::sync_channel(REPLAY_TASK_COUNT_MAX);
            let executor = scope.spawn(|| {
                tasks
                    .into_iter()
                    .try_for_each(|task| ledger.run_task(task, events))
                    .map(|()| ledger)
            });
            for record in segments.into_iter().flatten() {
                report.record_count += 1;
                if let Some(run) = state.apply_record(record) {
                    drop(task_sender.send(LedgerTask::Finalize(run)));
                }
            }
            drop(task_sender);
            Ok((
                join_thread(verifier),
                Replay {
                    state,
                    ledger: join_thread(executor)?,
                    archive,
                    report,
                },
            ))
        })
    }
}
