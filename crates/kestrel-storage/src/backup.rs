//! Backup, restore and the operator's override of the fence.

use std::collections::BTreeSet;
use std::sync::Arc;

use kestrel_protocol::record::Record;

use crate::disk::{COPY_BYTES, Disk, OpenMode};
use crate::error::Result;
use crate::log::format::format_segment_path;
use crate::recovery::Recovery;
use crate::shared::Shared;
use crate::store::{
    ARCHIVE_DIRECTORY, CHECKPOINT_DIRECTORY, DAMAGED_INFIX, DIRECTORIES, EVIDENCE_DIRECTORY,
    LOG_DIRECTORY, RETIRED_EXTENSION, Store, TEMPORARY_EXTENSION, retry_after_races,
};

impl Store {
    /// Copies the data of a running or stopped replica into the empty directory `target`, and verifies its log and
    /// newest checkpoint. The copy is itself a fenced data directory, so it is safe however it is restored.
    pub fn back_up(&self, target: Arc<dyn Disk>) -> Result<()> {
        self.copy_fenced(&self.with_disk(target))
    }

    /// Copies `backup` into this data directory, which must be empty or missing. The replica starts fenced.
    pub fn restore(&self, backup: Arc<dyn Disk>) -> Result<()> {
        let backup = self.with_disk(backup);
        backup.load_configurations()?;
        match backup.has_superseded_proof() {
            Ok(true) => Err(backup.report_unusable(
                "",
                "its history ends with a proof that evicted keys can have forged; start the replica without data, \
                 and it fetches the history from its peers",
            )),
            // The copy decides which damage is acceptable.
            Err(error) if !error.is_damage() => Err(error),
            _ => backup.copy_fenced(self),
        }
    }

    /// Rule M5: returns whether the stable checkpoint or the last final batch lacks a correct signer.
    fn has_superseded_proof(&self) -> Result<bool> {
        let cluster = &self.cluster;
        if cluster.get_configuration_number() == 0 {
            return Ok(false);
        }
        if let Some(sequence) = self.find_stable_sequence()? {
            let (_, manifest) = self.open_checkpoint(CHECKPOINT_DIRECTORY, sequence)?;
            if !self
                .read_proof(CHECKPOINT_DIRECTORY, &manifest)?
                .has_correct_signer(cluster)
            {
                return Ok(true);
            }
        }
        let proof = self.find_last_proof()?;
        Ok(proof
            .is_some_and(|proof| !proof.is_valid(cluster) || !proof.has_correct_signer(cluster)))
    }

    /// Lifts the fence of a stopped replica, and returns whether it was fenced. The replica may then contradict votes
    /// that it has lost, so it counts against `f` like a liar.
    pub fn lift_fence(&self) -> Result<bool> {
        let mut log = Recovery::begin(self, Shared::new(self.lock()?))?
            .recover_log()?
            .log;
        let was_fenced = log.get_state().is_fenced;
        log.append_uncounted(&Record::Fenced(false));
        log.mark_synced()?;
        Ok(was_fenced)
    }

    fn copy_fenced(&self, target: &Self) -> Result<()> {
        if self.has_fence_marker()? || self.list_names(LOG_DIRECTORY)?.is_empty() {
            return Err(self.report_unusable("", "it is not a complete backup or data directory"));
        }
        let shared = Shared::new(target.lock()?);
        target.check_empty()?;
        target.write_fence_marker()?;
        target.create_directories(&DIRECTORIES)?;
        // In this order, the archive reaches both the checkpoint and what the log has dropped.
        self.copy_log(target)?;
        for directory in [CHECKPOINT_DIRECTORY, ARCHIVE_DIRECTORY, EVIDENCE_DIRECTORY] {
            self.copy_directory(target, directory)?;
        }
        let mut recovery = Recovery::begin(target, shared)?;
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

    /// Copies the files of `directory`, and lists it again if a running replica renames or removes one.
    fn copy_directory(&self, target: &Self, directory: &str) -> Result<()> {
        let mut copied_names = BTreeSet::new();
        // A listing can miss a file that is being renamed, so there are at least two.
        let mut remaining_pass_count = 2;
        while remaining_pass_count > 0 {
            remaining_pass_count -= 1;
            for name in self.list_names(directory)? {
                let is_unused =
                    name.ends_with(TEMPORARY_EXTENSION) || name.ends_with(RETIRED_EXTENSION);
                let path = format!("{directory}/{name}");
                if is_unused || name.contains(DAMAGED_INFIX) || !copied_names.insert(name) {
                    continue;
                }
                match self.copy_file(target, &path) {
                    Err(error) if error.is_not_found() => {
                        target.remove_file(&path)?;
                        remaining_pass_count = 1;
                    }
                    result => result?,
                }
            }
        }
        Ok(())
    }

    /// Copies one file. It fails as missing if the file was renamed meanwhile, because it may have been overwritten.
    fn copy_file(&self, target: &Self, path: &str) -> Result<()> {
        let source = self.open_file(path, OpenMode::Read)?;
        let mut copy = target.open_file(path, OpenMode::Create)?;
        // An unreadable sector becomes a damaged block or chunk of the copy.
        for offset in (0..source.get_length()?).step_by(COPY_BYTES) {
            let (data, _) = source.read_readable_range(offset, COPY_BYTES as u64)?;
            copy.write_at(offset, &data)?;
        }
        copy.sync()?;
        self.open_file(path, OpenMode::Read).map(drop)
    }
}
