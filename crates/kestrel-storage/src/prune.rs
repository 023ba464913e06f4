//! Removes the archived history up to a stable checkpoint. The replica may be running.
//!
//! The replica keeps only its newest stable checkpoint, which is usually later than the end of the last export. So an
//! export first *pins* the stable checkpoint with a link in [`PIN_DIRECTORY`]. A later prune makes that checkpoint the
//! archive's base. The replica itself never reads a pin.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use kestrel_protocol::ids::Sequence;
use serde::Serialize;

use crate::archive::file::SequenceRange;
use crate::archive::index::ArchiveIndex;
use crate::checkpoint::file::{PROOF_EXTENSION, format_checkpoint_path, format_proof_path};
use crate::disk::OpenMode;
use crate::error::{Result, StorageError};
use crate::store::{
    ARCHIVE_DIRECTORY, CHECKPOINT_DIRECTORY, RETIRED_EXTENSION, Store, TEMPORARY_EXTENSION,
    format_path, retry_after_races,
};

/// Holds `S.checkpoint` and `S.proof` for each pin.
pub(crate) const PIN_DIRECTORY: &str = "pinned";
/// A gradual removal frees about 40 MB/s. With one signature per request, 150,000 requests/s add 13 MB/s.
const REMOVAL_THREAD_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct PruneReport {
    /// The checkpoint that the archive keeps. Later exports begin after it.
    pub base_sequence: Sequence,
    pub removed_file_count: usize,
    pub removed_bytes: u64,
}

impl Store {
    /// Keeps the stable checkpoint for a later [`Self::prune`], and returns its sequence. Call it before reading the
    /// history that is to be pruned.
    ///
    /// Of the earlier pins, only the newest at or before `exported_through` remains, and the oldest after the archive's
    /// last gap, without which the batches up to the next one could not be exported.
    pub fn pin_checkpoint(&self, exported_through: Sequence) -> Result<Option<Sequence>> {
        let pinned = retry_after_races(|| {
            let Some(sequence) = self.find_stable_sequence()? else {
                return Ok(None);
            };
            self.create_directories(&[PIN_DIRECTORY])?;
            self.link_checkpoint(CHECKPOINT_DIRECTORY, PIN_DIRECTORY, sequence)?;
            Ok(Some(sequence))
        })?;

        let exported = self.find_pin(exported_through)?;
        let last_gap = retry_after_races(|| ArchiveIndex::load_all(self))?
            .find_gaps([], Sequence(0))
            .pop();
        let pins = self.list_checkpoints(PIN_DIRECTORY)?;
        let after_gap = last_gap.and_then(|gap| pins.into_iter().find(|pin| *pin >= gap.last));
        self.remove_checkpoints(PIN_DIRECTORY, |sequence| {
            ![pinned, exported, after_gap].contains(&Some(sequence))
        })?;
        Ok(pinned)
    }

    /// Makes the newest stable or pinned checkpoint at or before `through` the archive's base, and removes the archive
    /// files that it covers. It changes nothing and returns `None` if there is no such checkpoint.
    pub fn prune(&self, through: Sequence) -> Result<Option<PruneReport>> {
        let mut file_lengths = BTreeMap::new();
        let Some(base_sequence) =
            retry_after_races(|| self.advance_base(through, &mut file_lengths))?
        else {
            return Ok(None);
        };
        let report = PruneReport {
            base_sequence,
            removed_file_count: file_lengths.len(),
            removed_bytes: file_lengths.values().sum(),
        };
        let paths = Vec::from_iter(file_lengths.keys().map(SequenceRange::format_sealed_path));
        self.remove_files(&paths)?;
        self.remove_checkpoints(ARCHIVE_DIRECTORY, |sequence| sequence < base_sequence)?;
        self.sync_directory(ARCHIVE_DIRECTORY)?;
        // While the pin exists, a prune that was interrupted can be repeated.
        self.remove_checkpoints(PIN_DIRECTORY, |sequence| sequence <= base_sequence)?;
        Ok(Some(report))
    }

    /// Returns the checkpoint that the last prune kept.
    pub fn find_base_sequence(&self) -> Result<Option<Sequence>> {
        Ok(self.list_checkpoints(ARCHIVE_DIRECTORY)?.pop())
    }

    /// Reads the checkpoint that the last prune kept, and its proof. An error of damage names the remedy.
    pub fn check_base(&self) -> Result<()> {
        let result = retry_after_races(|| match self.find_base_sequence()? {
            Some(sequence) => self
                .read_proven_checkpoint(ARCHIVE_DIRECTORY, sequence)
                .map(drop),
            None => Ok(()),
        });
        result.map_err(|mut error| {
            if let StorageError::Damaged { detail, .. } = &mut error {
                detail.push_str(
                    ". To replace it, run `kestrel audit export --new --log FILE` without CSV files, and then \
                     `kestrel audit prune`",
                );
            }
            error
        })
    }

    /// Frees space on the full disk of a stopped replica, by removing its incomplete and retired checkpoint files.
    pub fn remove_unused_checkpoints(&self) -> Result<()> {
        let _lock = self.lock()?;
        // A start needs a retired checkpoint if the stable one is damaged.
        if let Some(sequence) = self.find_stable_sequence()? {
            self.read_checkpoint(CHECKPOINT_DIRECTORY, sequence)?;
        }
        self.remove_temporary_files(CHECKPOINT_DIRECTORY)?;
        for number in self.list_numbers(CHECKPOINT_DIRECTORY, RETIRED_EXTENSION)? {
            self.remove_file(&format_path(
                CHECKPOINT_DIRECTORY,
                number,
                RETIRED_EXTENSION,
            ))?;
        }
        self.sync_directory(CHECKPOINT_DIRECTORY)
    }

    /// Returns the newest pin from the archive's base to `through` that lies on the stored history. One from before a
    /// recovery may not.
    pub(crate) fn find_pin(&self, through: Sequence) -> Result<Option<Sequence>> {
        let usable_range = self.find_base_sequence()?.unwrap_or_default()..=through;
        for sequence in self.list_checkpoints(PIN_DIRECTORY)?.into_iter().rev() {
            if !usable_range.contains(&sequence) {
                continue;
            }
            let manifest = match self.open_checkpoint(PIN_DIRECTORY, sequence) {
                Err(error) if error.is_damage() || error.is_not_found() => continue,
                result => result?.1,
            };
            if self.find_final_point(sequence)? == Some(manifest.point) {
                return Ok(Some(sequence));
            }
        }
        Ok(None)
    }

    /// Verifies the checkpoint that [`Self::prune`] selects, links it into the archive and returns its sequence.
    /// `file_lengths` receives the archive files that it covers.
    fn advance_base(
        &self,
        through: Sequence,
        file_lengths: &mut BTreeMap<SequenceRange, u64>,
    ) -> Result<Option<Sequence>> {
        let (directory, sequence) = match self.find_stable_sequence()? {
            Some(stable) if stable <= through => (CHECKPOINT_DIRECTORY, stable),
            _ => match self.find_pin(through)? {
                Some(pinned) => (PIN_DIRECTORY, pinned),
                None => return Ok(None),
            },
        };
        self.read_checkpoint(directory, sequence)?;
        for range in self.list_sealed_ranges()? {
            if range.last <= sequence {
                let file = self.open_file(&range.format_sealed_path(), OpenMode::Read)?;
                file_lengths.insert(range, file.get_length()?);
            }
        }

        // On a full disk, the oldest files make room for the base. The checkpoint's own batch stays, because a
        // repeated prune finds its pin by it.
        let mut removable_ranges = file_lengths.keys().filter(|range| range.last < sequence);
        while let Err(error) = self.link_checkpoint(directory, ARCHIVE_DIRECTORY, sequence) {
            match removable_ranges.next().filter(|_| error.is_out_of_space()) {
                Some(range) => self.remove_file(&range.format_sealed_path())?,
                None => return Err(error),
            }
            self.sync_directory(ARCHIVE_DIRECTORY)?;
        }
        Ok(Some(sequence))
    }

    /// Links a checkpoint durably into `target_directory`, after its proof.
    pub(crate) fn link_checkpoint(
        &self,
        source_directory: &str,
        target_directory: &str,
        sequence: Sequence,
    ) -> Result<()> {
        let (_, manifest) = self.open_checkpoint(source_directory, sequence)?;
        let proof = self.read_proof(source_directory, &manifest)?;
        self.remove_temporary_files(target_directory)?;
        self.write_proof(target_directory, &proof)?;

        let source = format_checkpoint_path(source_directory, sequence);
        let target = format_checkpoint_path(target_directory, sequence);
        let temporary_path = format!("{target}.{TEMPORARY_EXTENSION}");
        let link_result = self.disk.link_file(&source, &temporary_path);
        self.check_io("link", &source, link_result)?;
        self.rename_durably(&temporary_path, &target)?;
        // A rename between two links of one file leaves both.
        self.remove_file(&temporary_path)
    }

    /// Removes `paths` gradually, and [`REMOVAL_THREAD_COUNT`] at a time if the options permit threads.
    fn remove_files(&self, paths: &[String]) -> Result<()> {
        let next_index = AtomicUsize::new(0);
        let remove_next_files = || {
            std::iter::from_fn(|| paths.get(next_index.fetch_add(1, Ordering::Relaxed)))
                .try_for_each(|path| self.remove_file_gradually(path))
        };
        if !self.options.is_recovery_parallel {
            return remove_next_files();
        }
        thread::scope(|scope| {
            let threads = [(); REMOVAL_THREAD_COUNT].map(|()| scope.spawn(remove_next_files));
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().expect("a removal does not panic"))
        })
    }

    /// Removes the checkpoints in `directory` for which `is_obsolete` holds, and then their proofs.
    fn remove_checkpoints(
        &self,
        directory: &str,
        is_obsolete: impl Fn(Sequence) -> bool,
    ) -> Result<()> {
        for sequence in self.list_checkpoints(directory)? {
            if is_obsolete(sequence) {
                self.remove_file_gradually(&format_checkpoint_path(directory, sequence))?;
                self.sync_directory(directory)?;
            }
        }
        for sequence in self.list_numbers(directory, PROOF_EXTENSION)? {
            if is_obsolete(Sequence(sequence)) {
                self.remove_file(&format_proof_path(directory, Sequence(sequence)))?;
            }
        }
        Ok(())
    }
}
