//! All file I/O of a running replica except the log's appends. None of it is on the path of a request.

use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::batch::{FinalRun, is_within_run_limits};
use kestrel_protocol::checkpoint::{Manifest, StableCheckpoint};
use kestrel_protocol::ids::{ReplicaId, Sequence};
use kestrel_protocol::message::peer::{HISTORY_BYTES_TARGET, History, PeerMessage, Progress};

use crate::archive::backfill::Backfill;
use crate::archive::file::SequenceRange;
use crate::archive::writer::{Archive, Source};
use crate::checkpoint::file::Checkpoint;
use crate::checkpoint::server::ChunkServer;
use crate::checkpoint::writer::CheckpointWriter;
use crate::error::Result;
use crate::log::pool::SegmentPool;
use crate::peer_queue::PeerRequest;
use crate::prune::PIN_DIRECTORY;
use crate::shared::{Shared, WriteTask};
use crate::store::{ARCHIVE_DIRECTORY, CHECKPOINT_DIRECTORY, Store};

/// Short enough that seven replicas at the highest rate write less than `free_bytes_min` between two checks.
const SPACE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const SPACE_WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// Interval between two warnings about failed reads on behalf of peers, who can repeat their requests at will.
const READ_WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Pause between two blocks of a scrub, which gives about 2 MB/s, and between two scrubs.
const SCRUB_BLOCK_INTERVAL: Duration = Duration::from_millis(250);
const SCRUB_PASS_INTERVAL: Duration = Duration::from_secs(3600);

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
    /// Whether a peer may hold some of them, or the state after them.
    pub is_fetching_archive: bool,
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
    chunk_server: ChunkServer,
    base_server: ChunkServer,
    warnings: Vec<String>,
    /// The archive is durable through the newest durable checkpoint, so the log is released through it.
    checkpoint_sequence: Sequence,
    /// A start could replay the archive through this sequence, so the log is released through it too.
    archived_sequence: Sequence,
    free_bytes: u64,
    next_slice_at: Option<Duration>,
    next_space_check_at: Duration,
    next_space_warning_at: Duration,
    next_read_warning_at: Duration,
    next_scrub_at: Duration,
    scrub_sequence: Sequence,
    next_base_scrub_at: Duration,
    base_chunk_index: u32,
}

impl Background {
    pub(crate) fn new(
        store: &Store,
        shared: Arc<Shared>,
        pool: SegmentPool,
        archive: Archive,
        checkpoint_sequence: Sequence,
        warnings: Vec<String>,
    ) -> Self {
        Self {
            store: store.clone(),
            shared,
            pool,
            checkpoints: CheckpointWriter::new(store),
            archive,
            backfill: Backfill::new(store),
            chunk_server: ChunkServer::new(&[CHECKPOINT_DIRECTORY]),
            base_server: ChunkServer::new(&[PIN_DIRECTORY, ARCHIVE_DIRECTORY]),
            warnings,
            checkpoint_sequence,
            archived_sequence: Sequence(0),
            free_bytes: u64::MAX,
            next_slice_at: None,
            next_space_check_at: Duration::ZERO,
            next_space_warning_at: Duration::ZERO,
            next_read_warning_at: Duration::ZERO,
            next_scrub_at: store.options.scrub_delay,
            scrub_sequence: Sequence(0),
            next_base_scrub_at: store.options.scrub_delay,
            base_chunk_index: 0,
        }
    }

    /// Does a bounded amount of the work that is due at the monotonic time `now`. An error must stop the replica.
    pub fn poll(&mut self, now: Duration) -> Result<Vec<Output>> {
        let mut outputs = Vec::new();
        self.chunk_server.close_idle_files(now);
        self.check_space(now, &mut outputs)?;

        // A request is taken together with the writes that precede it, so that its answer includes their runs.
        self.shared.get_signal().clear();
        let mut queues = self.shared.lock();
        let write_tasks = std::mem::take(&mut queues.write_tasks);
        let peer_request = queues.peers.take_request(now);
        let backfill_answer = queues.peers.backfill_answer.take();
        drop(queues);

        for task in write_tasks {
            self.run_write_task(task)?;
        }
        if let Some((peer, request)) = peer_request {
            outputs.push(Output::Send(peer, self.answer_request(now, peer, request)));
        }
        if self.next_slice_at.is_none_or(|deadline| deadline <= now) {
            let interval = self.write_slices(&mut outputs)?;
            self.next_slice_at = interval.map(|interval| now + interval);
        }

        self.scrub_archive(now);
        self.scrub_base(now);
        if let Some((request, answer)) = backfill_answer {
            self.backfill
                .handle_answer(now, request, answer, &mut self.archive)?;
        }
        if let Some(request) = self.backfill.poll(now, &mut self.archive)? {
            self.shared.lock().peers.expected_answer = Some(request);
            outputs.push(Output::Send(request.peer, request.to_message()));
        }

        self.warnings.append(&mut self.archive.warnings);
        outputs.extend(self.warnings.drain(..).map(Output::Warning));
        Ok(outputs)
    }

    /// Returns the monotonic time at which [`Self::poll`] has work. The log and the ledger can move it forward.
    pub fn get_next_deadline(&self) -> Duration {
        if self.shared.get_signal().is_raised() {
            return Duration::ZERO;
        }
        let optional_deadlines = [
            self.next_slice_at,
            self.shared.lock().peers.get_ready_time(),
        ];
        let deadline = self.next_space_check_at.min(self.backfill.get_deadline());
        optional_deadlines
            .into_iter()
            .flatten()
            .fold(deadline, Duration::min)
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
        let gaps = self.archive.find_gaps();
        StorageStatus {
            free_bytes: self.free_bytes,
            is_space_low: self.free_bytes < self.store.options.free_bytes_warning,
            checkpoint_sequence: self.checkpoint_sequence,
            is_fetching_archive: self.backfill.is_fetching(&gaps),
            missing_batch_count: gaps.iter().map(|gap| gap.last.0 - gap.first.0 + 1).sum(),
        }
    }

    /// It needs no deadline of its own, because the check of the free space is as frequent.
    fn scrub_archive(&mut self, now: Duration) {
        if now >= self.next_scrub_at {
            let next_sequence = self.archive.scrub_block(self.scrub_sequence);
            self.scrub_sequence = next_sequence.unwrap_or_default();
            self.next_scrub_at =
                now + next_sequence.map_or(SCRUB_PASS_INTERVAL, |_| SCRUB_BLOCK_INTERVAL);
        }
    }

    /// Reads the next chunk of the archive's base. If it is damaged, the backfill asks the peers for that checkpoint.
    fn scrub_base(&mut self, now: Duration) {
        if now < self.next_base_scrub_at {
            return;
        }
        let index = std::mem::take(&mut self.base_chunk_index);
        self.next_base_scrub_at = now + SCRUB_PASS_INTERVAL;
        let Ok(Some(sequence)) = self.store.find_base_sequence() else {
            return;
        };
        match self.store.check_base_chunk(sequence, index) {
            Ok(true) => {
                self.base_chunk_index = index + 1;
                self.next_base_scrub_at = now + SCRUB_BLOCK_INTERVAL;
            }
            Err(error) if error.is_damage() => {
                self.warnings.push(format!(
                    "{error}; it is fetched if a peer has that checkpoint, and otherwise the next prune replaces it"
                ));
                self.backfill.request_base(sequence);
            }
            _ => {}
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
            WriteTask::AwaitEvents(wait_for_write) => {
                wait_for_write();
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
        let is_served = |sequence| self.chunk_server.is_served(sequence);
        let stored = self.checkpoints.write_slice(is_served)?;
        if let Some(Checkpoint { manifest, snapshot }) = stored {
            let mut queues = self.shared.lock();
            queues.snapshot_count -= 1;
            let previous_buffer = std::mem::replace(&mut queues.snapshot_buffer, snapshot);
            drop((queues, previous_buffer));
            self.checkpoint_sequence = manifest.point.sequence;
            outputs.push(Output::CheckpointStored(manifest));
        }
        self.release_archived_segment()?;
        let has_retired = self
            .pool
            .retire_segment(self.checkpoint_sequence.max(self.archived_sequence))?;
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

    /// Syncs the archive if that releases the oldest segment, and the log would still hold `retained_log_bytes`.
    fn release_archived_segment(&mut self) -> Result<()> {
        let Some(sequence) = self.pool.find_surplus_sequence() else {
            return Ok(());
        };
        if sequence > self.checkpoint_sequence.max(self.archived_sequence) {
            let contiguous_sequence = self
                .archive
                .find_contiguous_sequence(self.checkpoint_sequence);
            if contiguous_sequence >= sequence {
                self.archive.sync_runs(Source::Ledger)?;
                self.archived_sequence = sequence;
            }
        }
        Ok(())
    }

    /// Returns the answer to `request`, and charges `peer` for it. A failed read gives an empty answer.
    fn answer_request(
        &mut self,
        now: Duration,
        peer: ReplicaId,
        request: PeerRequest,
    ) -> PeerMessage {
        let measure_runs = |runs: &[Arc<FinalRun>]| runs.iter().map(|run| run.get_size()).sum();
        let (answer, byte_count) = match request {
            PeerRequest::History {
                first_sequence,
                progress,
            } => {
                let result = self.archive.read_runs(first_sequence);
                let runs = self.report_read_failure(now, result);
                let byte_count = runs.as_deref().map_or(HISTORY_BYTES_TARGET, measure_runs);
                (
                    self.create_history_answer(first_sequence, progress, runs.unwrap_or_default()),
                    byte_count,
                )
            }
            PeerRequest::Backfill { first_sequence } => {
                let result = self.archive.read_runs_for_backfill(first_sequence);
                let runs = self.report_read_failure(now, result);
                let byte_count = runs.as_deref().map_or(HISTORY_BYTES_TARGET, measure_runs);
                let answer = self.create_backfill_answer(first_sequence, runs.unwrap_or_default());
                // An answer for a pruned batch reads up to one block.
                (
                    answer,
                    byte_count.max(self.store.options.archive_block_bytes),
                )
            }
            PeerRequest::Chunk { sequence, index } | PeerRequest::BaseChunk { sequence, index } => {
                let is_base = matches!(request, PeerRequest::BaseChunk { .. });
                let server = if is_base {
                    &mut self.base_server
                } else {
                    &mut self.chunk_server
                };
                let result = server.read_chunk(&self.store, now, peer, sequence, index);
                let data = self.report_read_failure(now, result);
                let chunk_bytes = self.store.cluster.get_limits().checkpoint_chunk_bytes;
                let byte_count = data.as_ref().map_or(chunk_bytes, Vec::len);
                let data = data.unwrap_or_default().into();
                let answer = if is_base {
                    PeerMessage::BaseChunk {
                        sequence,
                        index,
                        data,
                    }
                } else {
                    PeerMessage::Chunk {
                        sequence,
                        index,
                        data,
                    }
                };
                (answer, byte_count)
            }
        };

        let cost_us = byte_count as u64 * 1_000_000 / self.store.options.peer_bytes_per_second;
        self.shared
            .lock()
            .peers
            .charge_peer(now, peer, Duration::from_micros(cost_us));
        answer
    }

    /// Returns `runs`. Without any, it offers the stored stable checkpoint if the node offers a later one that is deleted.
    fn create_history_answer(
        &self,
        first_sequence: Sequence,
        progress: Box<Progress>,
        runs: Vec<Arc<FinalRun>>,
    ) -> PeerMessage {
        if runs.is_empty()
            && let Some(offered) = &progress.checkpoint_proof
            && let Ok(Some(sequence)) = self.store.find_stable_sequence()
            && (first_sequence..offered.body.point.sequence).contains(&sequence)
            && let Ok((_, manifest)) = self.store.open_checkpoint(CHECKPOINT_DIRECTORY, sequence)
            && let Ok(proof) = self.store.read_proof(CHECKPOINT_DIRECTORY, &manifest)
        {
            let checkpoint = Arc::new(StableCheckpoint { manifest, proof });
            return PeerMessage::CheckpointOffer {
                checkpoint,
                progress,
            };
        }
        PeerMessage::History(Box::new(History {
            progress: *progress,
            runs,
            batches: Vec::new(),
        }))
    }

    /// Returns `runs` or, if they lack `first_sequence`, an offer of the checkpoint from which the archive continues.
    fn create_backfill_answer(
        &mut self,
        first_sequence: Sequence,
        mut runs: Vec<Arc<FinalRun>>,
    ) -> PeerMessage {
        let range = runs.first().map(|run| SequenceRange::from_run(run));
        // The file with the last batch of the base may remain, and a peer with a damaged base asks for that batch.
        let is_base = first_sequence.next() == self.archive.get_first_sequence();
        if is_base || range.is_none_or(|range| range.first > first_sequence) {
            let pin_sequence_max = range.map_or(Sequence(0), |range| range.last);
            let offer = self
                .store
                .find_base_offer(first_sequence, pin_sequence_max)
                .ok()
                .flatten();
            let base_sequence = Sequence(self.archive.get_first_sequence().0 - 1);
            let offer = offer.or_else(|| {
                let base = Some(base_sequence).filter(|base| first_sequence <= *base)?;
                self.archive.find_point(base).map(Store::create_empty_offer)
            });
            if let Some(offer) = offer {
                return PeerMessage::BaseOffer {
                    first_sequence,
                    checkpoint: Arc::new(offer),
                };
            }
        }
        runs.retain(|run| is_within_run_limits(&run.batches));
        PeerMessage::Backfill {
            first_sequence,
            runs,
        }
    }

    /// Returns the data that was read, which is empty if its file is missing, or `None` after a warning.
    fn report_read_failure<T>(&mut self, now: Duration, result: Result<Vec<T>>) -> Option<Vec<T>> {
        match result {
            Ok(data) => return Some(data),
            Err(error) if error.is_not_found() => return Some(Vec::new()),
            Err(error) if now >= self.next_read_warning_at => {
                self.next_read_warning_at = now + READ_WARNING_INTERVAL;
                self.warnings.push(format!(
                    "{error}; a peer's request was answered without that data"
                ));
            }
            Err(_) => {}
        }
        None
    }
}
