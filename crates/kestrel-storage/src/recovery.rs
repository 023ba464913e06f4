//! Brings a locked data directory into a consistent state, and fences it if it has lost anything (rule R2).
//!
//! The fence marker is durable before any damaged file is moved, and is removed only once the log holds a fence record.
//! A crash at any point therefore leads to a fenced start.

use std::sync::Arc;

use kestrel_protocol::checkpoint::StableCheckpoint;
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::record::{DurableState, Record};

use crate::checkpoint::file::{Checkpoint, format_checkpoint_path, format_proof_path};
use crate::error::Result;
use crate::log::appender::FrameAppender;
use crate::log::format::{SEGMENT_EXTENSION, format_segment_path};
use crate::log::pool::SegmentPool;
use crate::log::scan::{LogSummary, SegmentFrames};
use crate::log::writer::Log;
use crate::shared::Shared;
use crate::store::{CHECKPOINT_DIRECTORY, DIRECTORIES, EVIDENCE_DIRECTORY, LOG_DIRECTORY, Store};

pub(crate) const FENCE_MARKER: &str = "fence";

/// One recovery of a data directory, which stays locked while `shared` exists.
pub(crate) struct Recovery<'a> {
    store: &'a Store,
    pub shared: Arc<Shared>,
    /// The first reason to fence that was found.
    pub fence_reason: Option<String>,
}

pub(crate) struct RecoveredLog {
    pub log: Log,
    pub pool: SegmentPool,
    /// The first segment that holds anything after the checkpoint.
    pub replay_number: u64,
}

impl<'a> Recovery<'a> {
    pub fn begin(store: &'a Store, shared: Arc<Shared>) -> Result<Self> {
        store.check_free_bytes()?;
        store.create_directories(&DIRECTORIES)?;
        store.remove_temporary_files(CHECKPOINT_DIRECTORY)?;
        store.remove_temporary_files(EVIDENCE_DIRECTORY)?;
        let fence_reason = store
            .has_fence_marker()?
            .then(|| "a recovery or a restore was interrupted".to_owned());
        Ok(Self {
            store,
            shared,
            fence_reason,
        })
    }

    /// Writes the fence marker, and then moves `paths` aside.
    fn fence(
        &mut self,
        reason: impl ToString,
        paths: impl IntoIterator<Item = String>,
    ) -> Result<()> {
        if self.fence_reason.is_none() {
            self.store.write_fence_marker()?;
            self.fence_reason = Some(reason.to_string());
        }
        paths
            .into_iter()
            .try_for_each(|path| self.store.move_aside(&path))
    }

    /// Returns the value that was read from `path`, or `None` after moving the file aside if it is damaged.
    fn check_damage<T>(&mut self, path: String, result: Result<T>) -> Result<Option<T>> {
        match result {
            Err(error) if error.is_damage() => self.fence(error, [path]).map(|()| None),
            result => result.map(Some),
        }
    }

    /// Returns the newest intact checkpoint.
    pub fn recover_checkpoint(&mut self) -> Result<Option<Checkpoint>> {
        for sequence in self
            .store
            .list_checkpoints(CHECKPOINT_DIRECTORY)?
            .into_iter()
            .rev()
        {
            let result = self.store.read_checkpoint(CHECKPOINT_DIRECTORY, sequence);
            let checkpoint = self.check_damage(
                format_checkpoint_path(CHECKPOINT_DIRECTORY, sequence),
                result,
            )?;
            if checkpoint.is_some() {
                return Ok(checkpoint);
            }
        }
        Ok(None)
    }

    /// Returns the stable checkpoint. Its chunks are verified when a peer asks for them.
    pub fn recover_stable_checkpoint(&mut self) -> Result<Option<Arc<StableCheckpoint>>> {
        let Some(sequence) = self.store.find_stable_sequence()? else {
            return Ok(None);
        };
        let result = self.store.open_checkpoint(CHECKPOINT_DIRECTORY, sequence);
        let Some((_, manifest)) = self.check_damage(
            format_checkpoint_path(CHECKPOINT_DIRECTORY, sequence),
            result,
        )?
        else {
            return Ok(None);
        };
        let result = self.store.read_proof(CHECKPOINT_DIRECTORY, &manifest);
        let proof = self.check_damage(format_proof_path(CHECKPOINT_DIRECTORY, sequence), result)?;
        Ok(proof.map(|proof| Arc::new(StableCheckpoint { manifest, proof })))
    }

    /// Returns the log, which continues the checkpoint at `checkpoint`, with any fence recorded in it.
    pub fn recover_log(&mut self, checkpoint: Sequence) -> Result<RecoveredLog> {
        self.store.sync_segments()?;
        self.resume_log(self.store.verify_log(checkpoint), checkpoint)
    }

    /// Like [`Self::recover_log`], after the caller has synced the segments and obtained the `verdict` on them.
    pub fn resume_log(
        &mut self,
        verdict: Result<LogSummary>,
        checkpoint: Sequence,
    ) -> Result<RecoveredLog> {
        let store = self.store;
        let numbers = store.list_numbers(LOG_DIRECTORY, SEGMENT_EXTENSION)?;
        let mut recovered = match verdict {
            Ok(summary) => self.continue_log(&summary, checkpoint)?,
            Err(error) if error.is_damage() => {
                let reason = if numbers.is_empty() {
                    "the data directory holds no log".into()
                } else {
                    error.to_string()
                };
                self.fence(reason, numbers.into_iter().map(format_segment_path))?;
                self.create_log(true)?
            }
            Err(error) => return Err(error),
        };
        if self.fence_reason.is_some() {
            recovered.log.append_uncounted(&Record::Fenced(true));
        }
        // The new frame also ends the chain of whatever torn frames lie beyond it.
        recovered.log.mark_synced()?;
        if self.fence_reason.is_some() {
            store.remove_marker(FENCE_MARKER)?;
        }
        Ok(recovered)
    }

    fn continue_log(&self, summary: &LogSummary, checkpoint: Sequence) -> Result<RecoveredLog> {
        let (appender, pool) = FrameAppender::resume(self.store, &self.shared.segments, summary)?;
        let log = Log::new(appender, self.store.read_state(summary)?);
        let last = summary.get_last_used();
        let first_replayed = summary
            .used
            .iter()
            .find(|segment| segment.end.sequence_max > checkpoint);
        Ok(RecoveredLog {
            log,
            pool,
            replay_number: first_replayed.unwrap_or(last).header.number,
        })
    }

    fn create_log(&self, is_fenced: bool) -> Result<RecoveredLog> {
        let (appender, pool) = FrameAppender::create(self.store, &self.shared.segments)?;
        let replay_number = appender.get_segment_number();
        let mut log = Log::new(appender, DurableState::new(&self.store.cluster, is_fenced));
        log.append_uncounted(&Record::Fenced(is_fenced));
        Ok(RecoveredLog {
            log,
            pool,
            replay_number,
        })
    }

    /// Recovers the checkpoints and the log without starting the engines.
    pub fn recover_files(&mut self) -> Result<Log> {
        let checkpoint = self
            .recover_checkpoint()?
            .map(|checkpoint| checkpoint.manifest.point.sequence);
        self.recover_stable_checkpoint()?;
        Ok(self.recover_log(checkpoint.unwrap_or_default())?.log)
    }
}

impl Store {
    /// Writes the genesis record into an empty or missing data directory. No other new directory starts unfenced.
    pub fn initialize(&self) -> Result<()> {
        let shared = Shared::new(self.lock()?);
        self.check_empty()?;
        Recovery::begin(self, shared)?
            .create_log(false)?
            .log
            .mark_synced()
    }

    pub(crate) fn check_empty(&self) -> Result<()> {
        for directory in DIRECTORIES {
            if !self.list_names(directory)?.is_empty() {
                return Err(self.report_unusable("", "it already holds a replica's data"));
            }
        }
        Ok(())
    }

    pub(crate) fn has_fence_marker(&self) -> Result<bool> {
        self.has_marker(FENCE_MARKER)
    }

    pub(crate) fn write_fence_marker(&self) -> Result<()> {
        self.write_marker(FENCE_MARKER)
    }

    /// Verifies every frame, and that the checkpoint at `checkpoint` covers the segments that were dropped.
    pub(crate) fn verify_log(&self, checkpoint: Sequence) -> Result<LogSummary> {
        self.verify_and_visit_log(checkpoint, |_| Ok(()))
    }

    /// Like [`Self::verify_log`]. `visit` receives the intact frames of each segment before the verdict is known.
    pub(crate) fn verify_and_visit_log(
        &self,
        checkpoint: Sequence,
        visit: impl FnMut(SegmentFrames<'_>) -> Result<()>,
    ) -> Result<LogSummary> {
        let summary = self.scan_log(0, visit)?;
        let dropped = summary.dropped_sequence_max;
        if dropped > checkpoint {
            let detail = format!(
                "it begins after sequence {dropped}, but the newest checkpoint is at {checkpoint}"
            );
            return Err(self.report_damage(LOG_DIRECTORY, detail));
        }
        Ok(summary)
    }

    /// Folds the last segment, which begins with the state before it.
    pub(crate) fn read_state(&self, summary: &LogSummary) -> Result<DurableState> {
        let mut state = DurableState::new(&self.cluster, true);
        self.scan_records(summary.get_last_used().header.number, |record| {
            state.apply(&record)
        })?;
        Ok(state)
    }
}
