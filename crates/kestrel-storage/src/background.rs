//! All file I/O of a running replica except the log's appends. None of it is on the path of a request.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::checkpoint::Manifest;
use kestrel_protocol::ids::{ReplicaId, Sequence};
use kestrel_protocol::message::peer::{History, PeerMessage};

use crate::archive::backfill::Backfill;
use crate::archive::writer::{Archive, Source};
use crate::checkpoint::file::format_checkpoint_path;
use crate::checkpoint::writer::CheckpointWriter;
use crate::error::Result;
use crate::log::pool::SegmentPool;
use crate::shared::{PeerTask, Shared, WriteTask};
use crate::store::{CHECKPOINT_DIRECTORY, File, Store};

/// Short enough that seven replicas at the highest rate write less than `free_bytes_min` between two checks.
const SPACE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const SPACE_WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// A checkpoint stays open for this long after a peer's last chunk request. It is many chunk timeouts.
const TRANSFER_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// The checkpoint that one peer is fetching. The open file outlives its removal, so a transfer that takes longer than
/// the checkpoint interval still ends.
struct ServedCheckpoint {
    file: File,
    manifest: Manifest,
    requested_at: Duration,
}

/// A result of [`Background::poll`].
#[derive(Debug)]
pub enum Output {
    Send(ReplicaId, PeerMessage),
    /// A checkpoint, taken or installed, is durable. Pass it to `Replica::handle_checkpoint_stored`.
    CheckpointStored(Manifest),
    /// Something that the operator should know, such as a disk that is nearly full.
    Warning(String),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StorageStatus {
    pub free_bytes: u64,
    pub is_space_low: bool,
    /// The sequence of the newest durable checkpoint.
    pub checkpoint_sequence: Sequence,
    /// Final batches that the archive lacks and has not pruned.
    pub missing_batch_count: u64,
}

/// Writes the archive and the checkpoints, answers peers, fills archive gaps, prepares and retires log segments, and
/// watches the free space.
pub struct Background {
    store: Store,
    shared: Arc<Shared>,
    pool: SegmentPool,
    checkpoints: CheckpointWriter,
    archive: Archive,
    backfill: Backfill,
    served_checkpoints: BTreeMap<ReplicaId, ServedCheckpoint>,
    /// The archive is durable through the newest durable checkpoint, so the log is released through it.
    checkpoint_sequence: Sequence,
    free_bytes: u64,
    next_slice_at: Option<Duration>,
    next_space_check_at: Duration,
    next_space_warning_at: Duration,
}

impl Background {
    pub(crate) fn new(
        store: &Store,
        shared: Arc<Shared>,
        pool: SegmentPool,
        archive: Archive,
        checkpoint_sequence: Sequence,
    ) -> Self {
        Self {
            store: store.clone(),
            shared,
            pool,
            checkpoints: CheckpointWriter::new(store),
            archive,
            backfill: Backfill::new(store),
            served_checkpoints: BTreeMap::new(),
            checkpoint_sequence,
            free_bytes: u64::MAX,
            next_slice_at: None,
            next_space_check_at: Duration::ZERO,
            next_space_warning_at: Duration::ZERO,
        }
    }

    /// Does a bounded amount of the work that is due at the monotonic time `now`. An error must stop the replica.
    pub fn poll(&mut self, now: Duration) -> Result<Vec<Output>> {
        let mut outputs = Vec::new();
        self.served_checkpoints
            .retain(|_, served| now < served.requested_at + TRANSFER_IDLE_TIMEOUT);
        self.check_space(now, &mut outputs)?;
        // A peer task is taken together with the writes that precede it, so that its answer includes their runs.
        self.shared.get_signal().clear();
        let (write_tasks, peer_task) = {
            let mut queues = self.shared.lock();
            if queues.peer_tasks.len() > 1 {
                self.shared.get_signal().raise();
            }
            (
                std::mem::take(&mut queues.write_tasks),
                queues.peer_tasks.pop_front(),
            )
        };
        write_tasks
            .into_iter()
            .try_for_each(|task| self.run_write_task(task))?;
        if let Some((peer, task)) = peer_task {
            let answer = self.run_peer_task(now, peer, task)?;
            outputs.extend(answer.map(|message| Output::Send(peer, message)));
        }
        if self.next_slice_at.is_none_or(|deadline| deadline <= now) {
            let interval = self.write_slices(&mut outputs)?;
            self.next_slice_at = interval.map(|interval| now + interval);
        }
        let request = self.backfill.poll(now, &mut self.archive)?;
        outputs.extend(request.map(|(peer, message)| Output::Send(peer, message)));
        outputs.extend(self.archive.warnings.drain(..).map(Output::Warning));
        Ok(outputs)
    }

    /// Returns the monotonic time at which [`Self::poll`] has work. The log and the ledger can move it forward.
    pub fn get_next_deadline(&self) -> Duration {
        if self.shared.get_signal().is_raised() {
            return Duration::ZERO;
        }
        self.next_space_check_at
            .min(self.backfill.get_deadline())
            .min(self.next_slice_at.unwrap_or(Duration::MAX))
    }

    /// Blocks until [`Self::poll`] has work, for at most 250 ms. `now` is the current monotonic time.
    pub fn wait(&self, now: Duration) {
        self.shared
            .get_signal()
            .wait(self.get_next_deadline().saturating_sub(now));
    }

    /// Makes every queued run durable. An unfinished checkpoint is left to the next start, which takes it again.
    pub fn flush(&mut self) -> Result<()> {
        let write_tasks = std::mem::take(&mut self.shared.lock().write_tasks);
        write_tasks
            .into_iter()
            .try_for_each(|task| self.run_write_task(task))?;
        self.archive.seal_file(Source::Backfill)?;
        self.archive.seal_file(Source::Ledger)
    }

    pub fn get_status(&self) -> StorageStatus {
        StorageStatus {
            free_bytes: self.free_bytes,
            is_space_low: self.free_bytes < self.store.options.free_bytes_warning,
            checkpoint_sequence: self.checkpoint_sequence,
            missing_batch_count: self
                .archive
                .find_gaps()
                .iter()
                .map(|gap| gap.last.0 - gap.first.0 + 1)
                .sum(),
        }
    }

    fn check_space(&mut self, now: Duration, outputs: &mut Vec<Output>) -> Result<()> {
        if now < self.next_space_check_at {
            return Ok(());
        }
        self.next_space_check_at = now + SPACE_CHECK_INTERVAL;
        self.free_bytes = self.store.check_free_bytes()?;
        if self.free_bytes < self.store.options.free_bytes_warning
            && now >= self.next_space_warning_at
        {
            self.next_space_warning_at = now + SPACE_WARNING_INTERVAL;
            outputs.push(Output::Warning(format!(
                "the disk of {} has {} bytes free, and the replica stops below {}; export and prune the archive",
                self.store.disk.describe_path(""),
                self.free_bytes,
                self.store.options.free_bytes_min
            )));
        }
        Ok(())
    }

    fn run_write_task(&mut self, task: WriteTask) -> Result<()> {
        match task {
            WriteTask::Archive {
                run,
                has_checkpoint,
            } => {
                // The file ends before the checkpoint, so that a prune at that checkpoint can remove it.
                if has_checkpoint {
                    self.archive.seal_file(Source::Ledger)?;
                }
                self.archive.append_run(Source::Ledger, &run)?;
                self.shared.lock().queued_bytes -= run.get_size();
                Ok(())
            }
            WriteTask::Checkpoint(snapshot) => {
                // Recovery does not repeat the runs before a checkpoint, so they must be durable first.
                self.archive.sync_runs(Source::Ledger)?;
                self.archive.advance_final_sequence(snapshot.point.sequence);
                if snapshot.stable.is_some() {
                    self.backfill.reset_deadline();
                }
                self.checkpoints.push_snapshot(snapshot);
                Ok(())
            }
            WriteTask::MarkStable(stable) => self.checkpoints.mark_stable(&stable),
            WriteTask::StoreEvidence(evidence) => self.store.write_evidence(&evidence),
        }
    }

    /// Does one step of each paced job. Returns the pause before the next, or `None` if no job remains.
    fn write_slices(&mut self, outputs: &mut Vec<Output>) -> Result<Option<Duration>> {
        let is_served = |sequence| {
            self.served_checkpoints
                .values()
                .any(|it| it.manifest.point.sequence == sequence)
        };
        let stored = self.checkpoints.write_slice(is_served)?;
        if let Some(manifest) = stored {
            self.shared.lock().snapshot_count -= 1;
            self.checkpoint_sequence = manifest.point.sequence;
            outputs.push(Output::CheckpointStored(manifest));
        }
        let has_retired = self.pool.retire_segment(self.checkpoint_sequence)?;
        if self.pool.needs_spare() {
            self.pool.prepare_slice()?;
        }
        if self.pool.get_spare_bytes() == 0 {
            return Ok(Some(Duration::ZERO));
        }
        let pool_interval =
            (has_retired || self.pool.needs_spare()).then_some(self.store.options.slice_interval);
        Ok(self.checkpoints.get_slice_interval().or(pool_interval))
    }

    /// Returns the answer to `peer`.
    fn run_peer_task(
        &mut self,
        now: Duration,
        peer: ReplicaId,
        task: PeerTask,
    ) -> Result<Option<PeerMessage>> {
        let message = match task {
            PeerTask::SendHistory {
                first_sequence,
                progress,
            } => {
                let runs = self.archive.read_runs(first_sequence)?;
                let history = History {
                    progress: *progress,
                    runs,
                    batches: Vec::new(),
                };
                return Ok(Some(PeerMessage::History(Box::new(history))));
            }
            PeerTask::HandleMessage(message) => *message,
        };
        Ok(match message {
            PeerMessage::ChunkRequest { sequence, index } => Some(PeerMessage::Chunk {
                sequence,
                index,
                data: self.read_chunk(now, peer, sequence, index)?.into(),
            }),
            PeerMessage::BackfillRequest { first_sequence } => Some(PeerMessage::Backfill {
                first_sequence,
                runs: self.archive.read_runs(first_sequence)?,
            }),
            PeerMessage::Backfill {
                first_sequence,
                runs,
            } => {
                self.backfill.handle_answer(
                    now,
                    (peer, first_sequence),
                    runs,
                    &mut self.archive,
                )?;
                None
            }
            _ => None,
        })
    }

    /// Returns a chunk, or no bytes if it is not held intact.
    fn read_chunk(
        &mut self,
        now: Duration,
        peer: ReplicaId,
        sequence: Sequence,
        index: u32,
    ) -> Result<Vec<u8>> {
        let opened = match self.served_checkpoints.remove(&peer) {
            Some(served) if served.manifest.point.sequence == sequence => {
                Ok((served.file, served.manifest))
            }
            _ => self.store.open_checkpoint(CHECKPOINT_DIRECTORY, sequence),
        };
        let result = opened.and_then(|(file, manifest)| {
            let chunk = self.store.read_chunk(&file, &manifest, index)?;
            self.served_checkpoints.insert(
                peer,
                ServedCheckpoint {
                    file,
                    manifest,
                    requested_at: now,
                },
            );
            Ok(chunk)
        });
        match result {
            Err(error) if error.is_not_found() => Ok(Vec::new()),
            Err(error) if error.is_damage() => {
                self.archive
                    .warnings
                    .push(format!("{error}; it was moved aside"));
                match self
                    .store
                    .move_aside(&format_checkpoint_path(CHECKPOINT_DIRECTORY, sequence))
                {
                    Err(error) if !error.is_not_found() => Err(error),
                    _ => Ok(Vec::new()),
                }
            }
            result => result,
        }
    }
}
