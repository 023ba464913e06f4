//! Recovers a data directory. The server and the simulator both start through [`Store::open`].

use std::sync::Arc;
use std::thread;

use kestrel_engine::Engine;
use kestrel_node::replay::RecoveredState;
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::state_machine::{EventSink, Mode, StateMachine};

use crate::archive::writer::Archive;
use crate::background::Background;
use crate::checkpoint::file::Checkpoint;
use crate::error::Result;
use crate::ledger::Ledger;
use crate::log::writer::Log;
use crate::recovery::{RecoveredLog, Recovery};
use crate::replay::{Replay, join_thread};
use crate::shared::Shared;
use crate::store::{CHECKPOINT_DIRECTORY, Store};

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
    /// The checkpoint from which the engines were restored, or 0 for the genesis state.
    pub checkpoint_sequence: Sequence,
    /// The log records and the archived batches that were replayed.
    pub record_count: u64,
}

impl Store {
    /// Locks and recovers the data directory, restores both engines from the newest intact checkpoint, and replays the
    /// archive and the log. `events` receives the events of the final batches after that checkpoint.
    ///
    /// The replica is fenced if the directory holds no log, or if synced data in the log is damaged. Damage elsewhere
    /// costs no vote. It may leave the engines at an earlier batch than the votes, and [`Background::poll`] reports it.
    pub fn open<S: StateMachine>(&self, events: &mut (impl EventSink + Send)) -> Result<Opened<S>> {
        let shared = Shared::new(self.lock()?);
        let durability_warning = self.check_durability()?;
        let mut recovery = Recovery::begin(self, Arc::clone(&shared))?;
        self.remove_fork()?;
        let checkpoint = recovery.recover_checkpoint()?;
        let stable = recovery.recover_stable_checkpoint()?;
        let checkpoint_sequence = checkpoint
            .as_ref()
            .map_or(Sequence(0), |checkpoint| checkpoint.manifest.point.sequence);

        let (engines, files) =
            self.restore_engines::<S, _>(checkpoint.as_ref(), || -> Result<_> {
                let mut recovered_log = recovery.recover_log()?;
                recovered_log.pool.ensure_spare()?;
                // A fenced replica may have lost any part of its log.
                let dropped_sequence = if recovered_log.log.get_state().is_fenced {
                    Sequence(u64::MAX)
                } else {
                    recovered_log.summary.dropped_sequence_max
                };
                Ok((
                    recovered_log,
                    Archive::open(self, checkpoint_sequence, dropped_sequence)?,
                ))
            });
        let (RecoveredLog { log, pool, summary }, mut archive) = files?;
        let [speculative_engine, final_engine] = engines;

        // The base of the archive is no checkpoint that peers can fetch.
        let stored_sequences = self.list_checkpoints(CHECKPOINT_DIRECTORY)?;
        let (manifest, snapshot) = checkpoint
            .map(|checkpoint| (checkpoint.manifest, checkpoint.snapshot))
            .unzip();
        shared.lock().snapshot_buffer = snapshot.unwrap_or_default();
        let stored_manifest =
            manifest.filter(|manifest| stored_sequences.contains(&manifest.point.sequence));
        let mut replay = Replay {
            store: self,
            state: RecoveredState::new(&self.cluster, speculative_engine?, stored_manifest, stable),
            ledger: Ledger::new(self, Arc::clone(&shared), final_engine?),
            record_count: 0,
        };
        if let Some(waiver) = self.read_waiver()? {
            replay.state.waived_view = Some(waiver.view);
            if log.get_state().get_view() <= waiver.view {
                replay.state.awaited_peers = waiver.awaited_peers;
            }
        }
        replay.replay_files(&mut archive, &summary, events)?;

        let mut warnings = recovery.warnings;
        warnings.extend(durability_warning);
        let final_sequence = replay.state.get_final_sequence();
        if final_sequence < summary.dropped_sequence_max {
            warnings.push(format!(
                "{} lacks batch {}, which was final; the replica fetches its state from the peers, and if they lack it \
                 too, every firm must run `kestrel data salvage`",
                self.disk.describe_path(""),
                final_sequence.next()
            ));
        }

        Ok(Opened {
            background: Background::new(self, shared, pool, archive, checkpoint_sequence, warnings),
            report: RecoveryReport {
                fence_reason: recovery.fence_reason,
                checkpoint_sequence,
                record_count: replay.record_count,
            },
            state: replay.state,
            ledger: replay.ledger,
            log,
        })
    }

    /// Returns the engine at `checkpoint`, or at the genesis state.
    pub(crate) fn restore_engine<S: StateMachine>(
        &self,
        checkpoint: Option<&Checkpoint>,
        mode: Mode,
    ) -> Result<Engine<S>> {
        let cluster = Arc::clone(&self.cluster);
        Ok(match checkpoint {
            Some(checkpoint) => Engine::restore(cluster, &checkpoint.snapshot, mode)?,
            None => Engine::create(cluster, mode)?,
        })
    }

    /// Restores the speculative and the final engine, and calls `concurrent_work` meanwhile.
    fn restore_engines<S: StateMachine, T>(
        &self,
        checkpoint: Option<&Checkpoint>,
        concurrent_work: impl FnOnce() -> T,
    ) -> ([Result<Engine<S>>; 2], T) {
        let modes = [Mode::Speculative, Mode::Final];
        let restore = |mode| self.restore_engine(checkpoint, mode);
        if !self.options.is_recovery_parallel {
            return (modes.map(restore), concurrent_work());
        }
        thread::scope(|scope| {
            let handles = modes.map(|mode| scope.spawn(move || restore(mode)));
            let result = concurrent_work();
            (handles.map(join_thread), result)
        })
    }
}
