//! Reads every block of the archive, file by file, without a lock and without writing.

use std::collections::BTreeSet;

use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::ids::Sequence;

use super::file::{BlockHeader, OPEN_EXTENSION, SequenceRange, format_open_path};
use super::index::ArchiveIndex;
use crate::error::{Result, ignore_damage};
use crate::store::{ARCHIVE_DIRECTORY, CHECKPOINT_DIRECTORY, Store, retry_after_races};

/// The second listing finds the files that a running replica has renamed during the first.
const LISTING_COUNT: usize = 2;

/// The result of [`Store::check_archive`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ArchiveCheck {
    /// One message for each damaged file.
    pub problems: Vec<String>,
    /// The final batches that are neither archived nor pruned.
    pub gaps: Vec<SequenceRange>,
}

struct FileChecker<'a> {
    store: &'a Store,
    /// A bad block of an open file after this sequence is a torn write.
    synced_sequence: Sequence,
    /// The end of the block that was read last.
    previous_point: HistoryPoint,
}

impl FileChecker<'_> {
    /// Checks the file that holds the batches from `first`, and through `last` if it is sealed.
    fn check_file(&mut self, path: &str, first: Sequence, last: Option<Sequence>) -> Result<()> {
        let store = self.store;
        let result = store.read_readable_bytes(path);
        // A prune shortens a file after it has removed the name, so this also tells that from damage.
        store.check_first_header::<BlockHeader>(path)?;
        let (contents, is_readable) = result?;
        if !is_readable {
            return Err(store.report_damage(path, "a part of it cannot be read"));
        }

        let (mut next_sequence, mut offset) = (first, 0);
        for (block, run) in store.iter_decoded_blocks(&contents) {
            if (block.range.first, block.bytes.start) != (next_sequence, offset) {
                break;
            }
            let parent = run.batches[0].parent;
            let previous = std::mem::replace(&mut self.previous_point, run.proof.body.0.point);
            if parent.sequence == previous.sequence && parent != previous {
                let detail = format!("the hash chain breaks after sequence {}", parent.sequence);
                return Err(store.report_damage(path, detail));
            }
            (next_sequence, offset) = (block.range.last.next(), block.bytes.end);
        }

        let is_complete = match last {
            Some(last) => next_sequence > last,
            None => {
                next_sequence > self.synced_sequence
                    || self.is_unfinished_block(&contents[offset..])
            }
        };
        if is_complete {
            return Ok(());
        }
        let detail = format!("the block with sequence {next_sequence} is missing or invalid");
        Err(store.report_damage(path, detail))
    }

    /// Returns whether `bytes` are empty, or a block that a write in progress has not completed.
    fn is_unfinished_block(&self, bytes: &[u8]) -> bool {
        match self.store.parse_container::<BlockHeader>(bytes) {
            Ok((header, length)) => length + header.compressed_bytes as usize > bytes.len(),
            Err(_) => bytes.is_empty(),
        }
    }
}

impl Store {
    /// Checks every archive file of a running or stopped replica. `report_progress` receives the checked and
    /// the total file count.
    pub fn check_archive(
        &self,
        mut report_progress: impl FnMut(usize, usize),
    ) -> Result<ArchiveCheck> {
        self.load_configurations()?;
        let checkpoint_sequence = self
            .list_checkpoints(CHECKPOINT_DIRECTORY)?
            .pop()
            .unwrap_or_default();
        let log = ignore_damage(retry_after_races(|| self.verify_log()))?;
        let dropped_sequence = log.map_or(Sequence(u64::MAX), |log| log.dropped_sequence_max);
        let mut checker = FileChecker {
            store: self,
            synced_sequence: checkpoint_sequence.max(dropped_sequence),
            previous_point: self.cluster.get_genesis_point(),
        };

        let mut problems = Vec::new();
        let mut checked_paths = BTreeSet::new();
        for _ in 0..LISTING_COUNT {
            let files = self.list_archive_files()?;
            let file_count = files.len();
            for (index, (first, last, path)) in files.into_iter().enumerate() {
                if !checked_paths.insert(path.clone()) {
                    continue;
                }
                report_progress(index, file_count);
                match checker.check_file(&path, first, last) {
                    Err(error) if error.is_damage() => problems.push(error.to_string()),
                    Err(error) if error.is_not_found() => {}
                    result => result?,
                }
            }
        }

        let mut gaps = Vec::new();
        for _ in 0..LISTING_COUNT {
            gaps = retry_after_races(|| ArchiveIndex::load_all(self))?
                .find_gaps([], checkpoint_sequence);
            if gaps.is_empty() {
                break;
            }
        }
        Ok(ArchiveCheck { problems, gaps })
    }

    /// Returns each file's first sequence, its last one if it is sealed, and its path, in order.
    fn list_archive_files(&self) -> Result<BTreeSet<(Sequence, Option<Sequence>, String)>> {
        let mut files = BTreeSet::new();
        for number in self.list_numbers(ARCHIVE_DIRECTORY, OPEN_EXTENSION)? {
            files.insert((Sequence(number), None, format_open_path(Sequence(number))));
        }
        for range in self.list_sealed_ranges()? {
            files.insert((range.first, Some(range.last), range.format_sealed_path()));
        }
        Ok(files)
    }
}
