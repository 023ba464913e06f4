//! Brings a locked data directory into a consistent state, and fences it if it has lost votes (rule R2).
//!
//! Only the log holds votes. The fence marker is durable before a damaged segment is moved, and is removed only once the
//! new log holds a fence record. A crash at any point therefore leads to a fenced start.

use std::sync::Arc;

use kestrel_config::is_development_cluster;
use kestrel_protocol::checkpoint::StableCheckpoint;
use kestrel_protocol::ids::{ReplicaId, Sequence, View};
use kestrel_protocol::record::{DurableState, Record};
use serde::{Deserialize, Serialize};

use crate::checkpoint::file::{
    CHECKPOINT_EXTENSION, Checkpoint, format_checkpoint_path, format_proof_path,
};
use crate::container::Stored;
use crate::error::Result;
use crate::log::appender::FrameAppender;
use crate::log::format::{SEGMENT_EXTENSION, format_segment_path};
use crate::log::pool::SegmentPool;
use crate::log::scan::LogSummary;
use crate::log::writer::Log;
use crate::options::VOLATILE_DISK_VARIABLE;
use crate::shared::Shared;
use crate::store::{
    ARCHIVE_DIRECTORY, CHECKPOINT_DIRECTORY, DIRECTORIES, EVIDENCE_DIRECTORY, LOG_DIRECTORY,
    RETIRED_EXTENSION, Store, format_path,
};

pub(crate) const FENCE_MARKER: &str = "fence";
/// While one of these exists, the directory holds only what an unfinished `init` or restore has written.
const INIT_MARKER: &str = "initializing";
pub(crate) const RESTORE_MARKER: &str = "restoring";
const WAIVER_PATH: &str = "waiver";

/// What the operator has accepted with `data recover`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Waiver {
    /// The replica may have forgotten messages of the views through this one.
    pub view: View,
    /// The peers whose salvage files were used. A start in `view` waits for their answers.
    pub awaited_peers: Vec<ReplicaId>,
}

impl Stored for Waiver {
    const MAGIC: &'static [u8; 8] = b"KSTLWAIV";
}

/// The files from which the engines can be restored, the preferred one last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CheckpointKind {
    ArchiveBase,
    Retired,
    Current,
}

/// One recovery of a data directory, which stays locked while `shared` exists.
pub(crate) struct Recovery<'a> {
    store: &'a Store,
    pub shared: Arc<Shared>,
    /// The first reason to fence that was found.
    pub fence_reason: Option<String>,
    /// The damage that costs no vote.
    pub warnings: Vec<String>,
}

pub(crate) struct RecoveredLog {
    pub log: Log,
    pub pool: SegmentPool,
    pub summary: LogSummary,
}

impl<'a> Recovery<'a> {
    pub fn begin(store: &'a Store, shared: Arc<Shared>) -> Result<Self> {
        for marker in [INIT_MARKER, RESTORE_MARKER] {
            if store.has_marker(marker)? {
                store.remove_marker(marker)?;
            }
        }
        Self::begin_filling(store, shared)
    }

    /// Like [`Self::begin`], for the command that fills an empty directory.
    pub fn begin_filling(store: &'a Store, shared: Arc<Shared>) -> Result<Self> {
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
            warnings: Vec::new(),
        })
    }

    /// Makes the fence durable. [`Self::recover_log`] records it in the log.
    pub fn set_fence(&mut self, reason: impl ToString) -> Result<()> {
        if self.fence_reason.is_none() {
            self.store.write_fence_marker()?;
            self.fence_reason = Some(reason.to_string());
        }
        Ok(())
    }

    /// Returns the value that was read from `path`, or `None` after moving the file aside if it is damaged.
    fn check_damage<T>(&mut self, path: String, result: Result<T>) -> Result<Option<T>> {
        match result {
            Err(error) if error.is_damage() => {
                self.store.move_aside(&path)?;
                self.warnings.push(format!("{error}; it was moved aside"));
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Returns the newest intact checkpoint: a current one, a retired one, or the base of the archive.
    pub fn recover_checkpoint(&mut self) -> Result<Option<Checkpoint>> {
        let store = self.store;
        for (sequence, kind, path) in store.list_start_checkpoints()?.into_iter().rev() {
            let checkpoint = match store.read_checkpoint_file(&path, sequence) {
                // The name of the archive's base also records the prune, so that file stays.
                Err(error) if error.is_damage() && kind != CheckpointKind::Current => None,
                result => self.check_damage(path.clone(), result)?,
            };
            if checkpoint.is_some() {
                if kind == CheckpointKind::Retired {
                    store.rename_durably(
                        &path,
                        &format_checkpoint_path(CHECKPOINT_DIRECTORY, sequence),
                    )?;
                }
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

    /// Returns the log, with any fence recorded in it. A damaged log is moved aside and replaced by a fenced one.
    pub fn recover_log(&mut self) -> Result<RecoveredLog> {
        let store = self.store;
        let summary = match store.recover_segments() {
            Ok(summary) => summary,
            Err(error) if error.is_damage() => {
                let is_missing = store
                    .list_numbers(LOG_DIRECTORY, SEGMENT_EXTENSION)?
                    .is_empty();
                let reason = if is_missing {
                    "the data directory holds no log".to_owned()
                } else {
                    error.to_string()
                };
                return self.replace_log(reason);
            }
            Err(error) => return Err(error),
        };

        let (appender, pool) = FrameAppender::resume(store, &self.shared.segments, &summary)?;
        let mut log = Log::new(appender, store.read_state(&summary)?, store)?;
        self.finish_log(&mut log)?;
        Ok(RecoveredLog { log, pool, summary })
    }

    /// Sets the fence, moves the segments aside and returns a new log.
    pub fn replace_log(&mut self, reason: impl ToString) -> Result<RecoveredLog> {
        self.set_fence(reason)?;
        // After a crash, the later segments alone would pass for a log whose earlier batches are archived.
        let numbers = self.store.list_numbers(LOG_DIRECTORY, SEGMENT_EXTENSION)?;
        for number in numbers.into_iter().rev() {
            self.store.move_aside(&format_segment_path(number))?;
        }
        // A retired segment may have unreadable sectors too, and holds batches that a salvage can use.
        for number in self.store.list_numbers(LOG_DIRECTORY, RETIRED_EXTENSION)? {
            self.store
                .move_aside(&format_path(LOG_DIRECTORY, number, RETIRED_EXTENSION))?;
        }
        self.create_log()
    }

    fn create_log(&self) -> Result<RecoveredLog> {
        let (appender, pool) = FrameAppender::create(self.store, &self.shared.segments)?;
        let is_fenced = self.fence_reason.is_some();
        let mut log = Log::new(
            appender,
            DurableState::new(&self.store.cluster, is_fenced),
            self.store,
        )?;
        log.append_uncounted(&Record::Fenced(is_fenced));
        self.finish_log(&mut log)?;

        let summary = self.store.verify_log()?;
        Ok(RecoveredLog { log, pool, summary })
    }

    /// Moves the fence from its marker into `log`. The new frame also ends the chain of any torn frames beyond it.
    fn finish_log(&self, log: &mut Log) -> Result<()> {
        if self.fence_reason.is_none() {
            return log.mark_synced();
        }
        log.append_uncounted(&Record::Fenced(true));
        log.mark_synced()?;
        self.store.remove_marker(FENCE_MARKER)
    }
}

impl Store {
    /// Writes the genesis record into an empty or missing data directory. No other new directory starts unfenced.
    pub fn initialize(&self) -> Result<()> {
        let shared = Shared::new(self.lock()?);
        self.check_durability()?;
        self.fill_empty_directory(INIT_MARKER, || {
            Recovery::begin_filling(self, Arc::clone(&shared))?
                .create_log()
                .map(drop)
        })
    }

    /// Calls `fill` on this locked directory, which must be empty but for the files of an interrupted call with `marker`.
    pub(crate) fn fill_empty_directory(
        &self,
        marker: &str,
        fill: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        if self.has_marker(marker)? {
            for directory in DIRECTORIES {
                for name in self.list_names(directory)? {
                    self.remove_file(&format!("{directory}/{name}"))?;
                }
            }
        }
        self.check_empty()?;
        self.write_marker(marker)?;
        fill()?;
        self.remove_marker(marker)
    }

    /// Refuses a data directory that a power loss would empty, or returns a warning if the cluster may use one.
    pub(crate) fn check_durability(&self) -> Result<Option<String>> {
        const PROBLEM: &str = "it is on tmpfs or ramfs, so a power loss or a reboot loses every vote and completed request";
        if !self.check_io("read the file system type of", "", self.disk.is_volatile())? {
            return Ok(None);
        }
        if self.options.allows_volatile_disk || is_development_cluster(&self.cluster) {
            return Ok(Some(format!(
                "{} is not durable: {PROBLEM}",
                self.disk.describe_path("")
            )));
        }
        let detail = format!(
            "{PROBLEM}; use a directory on a disk, or set {VOLATILE_DISK_VARIABLE}=1 for a trial"
        );
        Err(self.report_unusable("", detail))
    }

    /// Returns the files from which a start can restore the engines, the preferred one last.
    pub(crate) fn list_start_checkpoints(&self) -> Result<Vec<(Sequence, CheckpointKind, String)>> {
        let mut candidates = Vec::new();
        for (kind, directory, extension) in [
            (
                CheckpointKind::Current,
                CHECKPOINT_DIRECTORY,
                CHECKPOINT_EXTENSION,
            ),
            (
                CheckpointKind::Retired,
                CHECKPOINT_DIRECTORY,
                RETIRED_EXTENSION,
            ),
            (
                CheckpointKind::ArchiveBase,
                ARCHIVE_DIRECTORY,
                CHECKPOINT_EXTENSION,
            ),
        ] {
            for number in self.list_numbers(directory, extension)? {
                candidates.push((
                    Sequence(number),
                    kind,
                    format_path(directory, number, extension),
                ));
            }
        }
        candidates.sort_unstable();
        Ok(candidates)
    }

    /// It must precede the lifting of the fence.
    pub(crate) fn write_waiver(&self, waiver: &Waiver) -> Result<()> {
        self.write_atomically(WAIVER_PATH, &self.encode_container(waiver))
    }

    pub(crate) fn read_waiver(&self) -> Result<Option<Waiver>> {
        match self.read_container_file(WAIVER_PATH) {
            Ok(waiver) => Ok(Some(waiver)),
            Err(error) if error.is_not_found() || error.is_damage() => Ok(None),
            Err(error) => Err(error),
        }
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

    /// Verifies every frame.
    pub(crate) fn verify_log(&self) -> Result<LogSummary> {
        self.scan_log(0, |_| Ok(()))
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
