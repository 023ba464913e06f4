//! Backup, restore and the operator's override of the fence.

use std::collections::BTreeSet;
use std::sync::Arc;

use kestrel_protocol::ids::Sequence;
use kestrel_protocol::message::consensus::CommitProof;
use kestrel_protocol::record::Record;

use crate::archive::file::OPEN_EXTENSION;
use crate::disk::{COPY_BYTES, Disk, OpenMode};
use crate::error::{Result, ignore_damage};
use crate::log::format::format_segment_path;
use crate::recovery::{RESTORE_MARKER, Recovery, Waiver};
use crate::shared::Shared;
use crate::store::{
    ARCHIVE_DIRECTORY, CHECKPOINT_DIRECTORY, DAMAGED_INFIX, DIRECTORIES, EVIDENCE_DIRECTORY,
    LOG_DIRECTORY, RETIRED_EXTENSION, Store, TEMPORARY_EXTENSION, retry_after_races,
};

/// Listings of one directory in a backup. Only a prune or a repair during the copy needs a further one.
const COPY_PASS_COUNT_MAX: usize = 16;

impl Store {
    /// Copies the data of a running or stopped replica into the empty directory `target`, and verifies its log and
    /// newest checkpoint. The copy is itself a fenced data directory, so it is safe however it is restored.
    ///
    /// Returns the damage outside the archive's blocks that the copy shares with the replica. Any other is an error.
    pub fn back_up(&self, target: Arc<dyn Disk>) -> Result<Vec<String>> {
        self.check_complete()?;
        let target = self.with_disk(target);
        let shared = Shared::new(target.lock()?);
        target.check_empty()?;
        self.copy_fenced(&target, shared)?;

        let problems = target.inspect()?.problems;
        if !problems.is_empty() && problems.len() > self.inspect()?.problems.len() {
            let detail = format!(
                "the replica is not, so repeat the backup: {}",
                problems.join("; ")
            );
            return Err(target.report_damage("", detail));
        }
        Ok(problems)
    }

    /// Copies `backup` into this data directory, which must be empty or missing. The replica starts fenced.
    pub fn restore(&self, backup: Arc<dyn Disk>) -> Result<()> {
        let backup = self.with_disk(backup);
        backup.check_complete()?;
        backup.load_configurations()?;
        if !backup.is_history_proven()? {
            return Err(backup.report_unusable(
                "",
                "its history ends with a proof that evicted keys can have forged, or with no readable proof; start \
                 the replica without data, and it fetches the history from its peers",
            ));
        }
        let shared = Shared::new(self.lock()?);
        self.fill_empty_directory(RESTORE_MARKER, || {
            backup.copy_fenced(self, Arc::clone(&shared))
        })
    }

    /// Rule M5: returns whether a readable proof with a correct signer covers what a start would restore.
    fn is_history_proven(&self) -> Result<bool> {
        let cluster = &self.cluster;
        if !cluster
            .iter_replicas()
            .any(|id| cluster.is_replaced_after(id, 0))
        {
            return Ok(true);
        }

        let mut start_sequence = Sequence(0);
        // `None` if the checkpoint has no readable proof.
        let mut is_start_proven = Some(true);
        for (sequence, _, path) in self.list_start_checkpoints()?.into_iter().rev() {
            if let Some(checkpoint) = ignore_damage(self.read_checkpoint_file(&path, sequence))? {
                start_sequence = sequence;
                is_start_proven = [CHECKPOINT_DIRECTORY, ARCHIVE_DIRECTORY]
                    .into_iter()
                    .find_map(|directory| self.read_proof(directory, &checkpoint.manifest).ok())
                    .map(|proof| proof.has_correct_signer(cluster));
                break;
            }
        }

        let is_credible =
            |proof: CommitProof| proof.is_valid(cluster) && proof.has_correct_signer(cluster);
        let is_end_proven = self.find_replayed_proof(start_sequence)?.map(is_credible);
        let last_proof = ignore_damage(self.find_last_proof())?.flatten();
        Ok(is_start_proven != Some(false)
            && is_end_proven.or(is_start_proven) == Some(true)
            && last_proof.is_none_or(is_credible))
    }

    /// Lifts the fence of a stopped replica, and returns whether it was fenced. The replica may then contradict votes
    /// that it has lost, so it counts against `f` like a liar.
    pub fn lift_fence(&self) -> Result<bool> {
        let mut log = Recovery::begin(self, Shared::new(self.lock()?))?
            .recover_log()?
            .log;
        let was_fenced = log.get_state().is_fenced;
        self.write_waiver(&Waiver {
            view: log.get_state().get_view(),
            awaited_peers: Vec::new(),
        })?;
        log.append_uncounted(&Record::Fenced(false));
        log.mark_synced()?;
        Ok(was_fenced)
    }

    fn check_complete(&self) -> Result<()> {
        if self.has_fence_marker()?
            || self.has_marker(RESTORE_MARKER)?
            || self.list_names(LOG_DIRECTORY)?.is_empty()
        {
            return Err(self.report_unusable("", "it is not a complete backup or data directory"));
        }
        Ok(())
    }

    fn copy_fenced(&self, target: &Self, shared: Arc<Shared>) -> Result<()> {
        target.write_fence_marker()?;
        target.create_directories(&DIRECTORIES)?;
        // In this order, the archive reaches both the checkpoint and what the log has dropped.
        self.copy_log(target)?;
        for directory in [CHECKPOINT_DIRECTORY, ARCHIVE_DIRECTORY, EVIDENCE_DIRECTORY] {
            self.copy_directory(target, directory)?;
        }
        let mut recovery = Recovery::begin_filling(target, shared)?;
        let checkpoint_sequence = target.list_checkpoints(CHECKPOINT_DIRECTORY)?.pop();
        if let Some(sequence) = checkpoint_sequence {
            target.read_checkpoint(CHECKPOINT_DIRECTORY, sequence)?;
        }
        target.verify_log()?;
        recovery.recover_log().map(drop)
    }

    /// Copies the intact frames. A plain copy of a segment that is being written could hold a hole.
    fn copy_log(&self, target: &Self) -> Result<()> {
        // The log is read before anything is written, because a slow target would fall behind the recycling of segments.
        let segments = retry_after_races(|| {
            let mut segments = Vec::new();
            self.scan_log(0, |segment| {
                segments.push((segment.number, segment.contents.to_vec()));
                Ok(())
            })?;
            Ok(segments)
        })?;
        for (number, contents) in segments {
            target
                .open_file(&format_segment_path(number), OpenMode::Create)?
                .write_at(0, &contents)?;
        }
        Ok(())
    }

    /// Copies the files of `directory`, and lists it again if a prune or a repair removes one.
    fn copy_directory(&self, target: &Self, directory: &str) -> Result<()> {
        // A running replica renames these at each checkpoint, so they are read before a slow target gets any of them.
        let is_short_lived =
            |path: &str| directory == CHECKPOINT_DIRECTORY || path.ends_with(OPEN_EXTENSION);
        let mut copied_paths = BTreeSet::new();
        for _ in 0..COPY_PASS_COUNT_MAX {
            let (files, other_paths) = retry_after_races(|| {
                let (short_lived_paths, other_paths): (Vec<_>, Vec<_>) = self
                    .list_used_paths(directory)?
                    .into_iter()
                    .partition(|path| is_short_lived(path));
                let files = short_lived_paths
                    .into_iter()
                    .map(|path| Ok((self.read_unchanged_file(&path)?, path)));
                Ok((files.collect::<Result<Vec<_>>>()?, other_paths))
            })?;
            for (contents, path) in files {
                target.write_copied_file(&path, &contents)?;
            }

            let mut is_complete = true;
            for path in other_paths {
                if copied_paths.insert(path.clone()) {
                    match self.read_unchanged_file(&path) {
                        Err(error) if error.is_not_found() => is_complete = false,
                        result => target.write_copied_file(&path, &result?)?,
                    }
                }
            }
            if is_complete {
                return Ok(());
            }
        }
        let detail = format!(
            "files were removed during each of {COPY_PASS_COUNT_MAX} copies; pause the prunes"
        );
        Err(self.report_unusable(directory, detail))
    }

    fn list_used_paths(&self, directory: &str) -> Result<BTreeSet<String>> {
        let is_used = |name: &String| {
            !name.ends_with(TEMPORARY_EXTENSION)
                && !name.ends_with(RETIRED_EXTENSION)
                && !name.contains(DAMAGED_INFIX)
        };
        // One listing can miss a file that is being renamed.
        let names = [self.list_names(directory)?, self.list_names(directory)?];
        Ok(names
            .into_iter()
            .flatten()
            .filter(is_used)
            .map(|name| format!("{directory}/{name}"))
            .collect())
    }

    /// Reads one file. It fails as missing if the file was renamed meanwhile, because it may have been overwritten.
    fn read_unchanged_file(&self, path: &str) -> Result<Vec<u8>> {
        // An unreadable sector becomes a damaged block or chunk of the copy.
        let result = self
            .open_file(path, OpenMode::Read)?
            .read_readable_range(0, u64::MAX);
        self.open_file(path, OpenMode::Read)?;
        Ok(result?.0)
    }

    fn write_copied_file(&self, path: &str, contents: &[u8]) -> Result<()> {
        let mut copy = self.open_file(path, OpenMode::Create)?;
        for (offset, data) in (0..).step_by(COPY_BYTES).zip(contents.chunks(COPY_BYTES)) {
            copy.write_at(offset, data)?;
        }
        copy.sync()
    }
}
