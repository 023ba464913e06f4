//! Describes and verifies a data directory without changing it.

use kestrel_protocol::ids::{ReplicaId, Sequence, View};
use serde::Serialize;

use crate::archive::file::SequenceRange;
use crate::archive::index::ArchiveIndex;
use crate::disk::OpenMode;
use crate::error::Result;
use crate::prune::PIN_DIRECTORY;
use crate::store::{
    ARCHIVE_DIRECTORY, CHECKPOINT_DIRECTORY, DAMAGED_INFIX, DIRECTORIES, LOG_DIRECTORY, Store,
    retry_after_races,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Inspection {
    pub replica: ReplicaId,
    /// Whether the next start is fenced, as far as the files show.
    pub is_fenced: bool,
    pub view: View,
    pub certified_sequence: Sequence,
    pub voted_sequence: Sequence,
    pub checkpoint_sequences: Vec<Sequence>,
    pub stable_sequence: Option<Sequence>,
    /// The checkpoint that the last prune kept.
    pub base_sequence: Option<Sequence>,
    pub archived_ranges: Vec<SequenceRange>,
    pub evidence_count: usize,
    pub log_bytes: u64,
    pub checkpoint_bytes: u64,
    pub archive_bytes: u64,
    /// Files that an earlier start moved aside.
    pub moved_files: Vec<String>,
    /// Damage in the log, the checkpoints, the pins and the evidence. [`Store::check_archive`] reads the archive.
    pub problems: Vec<String>,
}

impl Inspection {
    /// Returns the value, or `None` after listing the damage.
    fn record_damage<T>(&mut self, result: Result<T>) -> Result<Option<T>> {
        match result {
            Err(error) if error.is_damage() => self.problems.push(error.to_string()),
            result => return result.map(Some),
        }
        Ok(None)
    }
}

impl Store {
    pub fn inspect(&self) -> Result<Inspection> {
        self.check_io("list", "", self.disk.list_directory(""))?;
        retry_after_races(|| {
            let mut inspection = Inspection {
                replica: self.replica,
                ..Inspection::default()
            };
            self.inspect_recovery(&mut inspection)?;
            inspection.record_damage(self.check_base())?;
            inspection.record_damage(self.check_configurations())?;
            for sequence in self.list_checkpoints(PIN_DIRECTORY)? {
                inspection.record_damage(self.read_proven_checkpoint(PIN_DIRECTORY, sequence))?;
            }
            let index = ArchiveIndex::load_all(self)?;
            (inspection.base_sequence, inspection.archived_ranges) =
                (index.base, index.merge_ranges([]));
            inspection.evidence_count = inspection
                .record_damage(self.read_evidence())?
                .map_or(0, |evidence| evidence.len());
            inspection.log_bytes = self.measure_directory(LOG_DIRECTORY)?;
            inspection.checkpoint_bytes = self.measure_directory(CHECKPOINT_DIRECTORY)?;
            inspection.archive_bytes = self.measure_directory(ARCHIVE_DIRECTORY)?;
            for directory in DIRECTORIES {
                let names = self
                    .list_names(directory)?
                    .into_iter()
                    .filter(|name| name.contains(DAMAGED_INFIX));
                inspection
                    .moved_files
                    .extend(names.map(|name| format!("{directory}/{name}")));
            }
            Ok(inspection)
        })
    }

    /// Inspects the files that recovery reads.
    fn inspect_recovery(&self, inspection: &mut Inspection) -> Result<()> {
        inspection.stable_sequence = self.find_stable_sequence()?;
        for sequence in self.list_checkpoints(CHECKPOINT_DIRECTORY)? {
            if let Some(checkpoint) =
                inspection.record_damage(self.read_checkpoint(CHECKPOINT_DIRECTORY, sequence))?
            {
                inspection.checkpoint_sequences.push(sequence);
                if inspection.stable_sequence == Some(sequence) {
                    inspection.record_damage(
                        self.read_proof(CHECKPOINT_DIRECTORY, &checkpoint.manifest),
                    )?;
                }
            }
        }
        let log = inspection.record_damage(retry_after_races(|| {
            let summary = self.verify_log()?;
            Ok((self.read_state(&summary)?, summary.dropped_sequence_max))
        }))?;
        let (state, dropped_sequence) = log.unzip();
        inspection.record_damage(retry_after_races(|| {
            self.check_continuity(dropped_sequence.unwrap_or_default())
        }))?;
        inspection.is_fenced = state.is_none() || self.has_fence_marker()?;
        if let Some(state) = state {
            inspection.is_fenced |= state.is_fenced;
            inspection.view = state.get_view();
            inspection.certified_sequence = state.get_certified().point.sequence;
            inspection.voted_sequence = state.tip.sequence;
        }
        Ok(())
    }

    /// Checks that the newest checkpoint and the archive hold the batches that the log has dropped.
    fn check_continuity(&self, dropped_sequence: Sequence) -> Result<()> {
        let index = ArchiveIndex::load_all(self)?;
        let checkpoint_sequence = self
            .list_checkpoints(CHECKPOINT_DIRECTORY)?
            .pop()
            .max(index.base);
        let missing_sequence =
            index.find_missing_sequence(checkpoint_sequence.unwrap_or_default().next());
        if missing_sequence <= dropped_sequence {
            let detail = format!(
                "no checkpoint, archive file or log segment holds batch {missing_sequence}"
            );
            return Err(self.report_damage("", detail));
        }
        Ok(())
    }

    fn measure_directory(&self, directory: &str) -> Result<u64> {
        let get_length = |name| {
            self.open_file(&format!("{directory}/{name}"), OpenMode::Read)?
                .get_length()
        };
        self.list_names(directory)?.iter().map(get_length).sum()
    }
}
