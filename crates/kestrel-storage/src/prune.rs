//! Removes the archived history up to the stable checkpoint. The replica may be running.

use kestrel_protocol::ids::Sequence;
use serde::Serialize;

use crate::checkpoint::file::format_checkpoint_path;
use crate::disk::OpenMode;
use crate::error::Result;
use crate::store::{
    ARCHIVE_DIRECTORY, CHECKPOINT_DIRECTORY, Store, TEMPORARY_EXTENSION, retry_after_races,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct PruneReport {
    /// The checkpoint that the archive keeps. Later exports begin after it.
    pub base_sequence: Sequence,
    pub removed_file_count: usize,
    pub removed_bytes: u64,
}

impl Store {
    /// Keeps the stable checkpoint as the archive's base, and removes the archive files that it covers. It changes
    /// nothing and returns `None` if there is no stable checkpoint at or before `through`.
    pub fn prune(&self, through: Sequence) -> Result<Option<PruneReport>> {
        let Some(base_sequence) = retry_after_races(|| self.keep_base(through))? else {
            return Ok(None);
        };
        let mut report = PruneReport {
            base_sequence,
            removed_file_count: 0,
            removed_bytes: 0,
        };
        for range in self
            .list_sealed_ranges()?
            .into_iter()
            .filter(|range| range.last <= base_sequence)
        {
            let path = range.format_sealed_path();
            report.removed_bytes += self.open_file(&path, OpenMode::Read)?.get_length()?;
            report.removed_file_count += 1;
            self.remove_file_gradually(&path)?;
        }
        for sequence in self
            .list_checkpoints(ARCHIVE_DIRECTORY)?
            .into_iter()
            .filter(|it| *it < base_sequence)
        {
            self.remove_file_gradually(&format_checkpoint_path(ARCHIVE_DIRECTORY, sequence))?;
        }
        self.remove_other_proofs(
            ARCHIVE_DIRECTORY,
            self.list_checkpoints(ARCHIVE_DIRECTORY)?.pop(),
        )?;
        self.sync_directory(ARCHIVE_DIRECTORY)?;
        Ok(Some(report))
    }

    /// Links the stable checkpoint into the archive durably, and returns its sequence.
    fn keep_base(&self, through: Sequence) -> Result<Option<Sequence>> {
        let Some(sequence) = self.find_stable_sequence()?.filter(|it| *it <= through) else {
            return Ok(None);
        };
        let manifest = self
            .read_checkpoint(CHECKPOINT_DIRECTORY, sequence)?
            .manifest;
        self.remove_temporary_files(ARCHIVE_DIRECTORY)?;
        self.write_proof(
            ARCHIVE_DIRECTORY,
            &self.read_proof(CHECKPOINT_DIRECTORY, &manifest)?,
        )?;
        let source = format_checkpoint_path(CHECKPOINT_DIRECTORY, sequence);
        let target = format_checkpoint_path(ARCHIVE_DIRECTORY, sequence);
        let temporary_path = format!("{target}.{TEMPORARY_EXTENSION}");
        self.check_io(
            "link",
            &source,
            self.disk.link_file(&source, &temporary_path),
        )?;
        self.rename_durably(&temporary_path, &target)?;
        // A rename between two links of one file leaves both.
        self.remove_file(&temporary_path)?;
        Ok(Some(sequence))
    }
}
