//! Finds archived runs by sequence.

use kestrel_protocol::batch::FinalRun;
use kestrel_protocol::ids::Sequence;

use super::file::{ArchiveFile, OPEN_EXTENSION, SequenceRange, format_open_path};
use crate::error::Result;
use crate::store::{ARCHIVE_DIRECTORY, Store};

#[derive(Clone, Copy)]
pub(crate) struct IndexEntry {
    pub range: SequenceRange,
    pub is_sealed: bool,
}

impl IndexEntry {
    pub fn format_path(&self) -> String {
        if self.is_sealed {
            self.range.format_sealed_path()
        } else {
            format_open_path(self.range.first)
        }
    }
}

/// The archive's files at one time.
pub(crate) struct ArchiveIndex {
    pub entries: Vec<IndexEntry>,
    /// The checkpoint that the last prune kept. Nothing up to it is needed or backfilled.
    pub base: Option<Sequence>,
    /// The file that was read last, with its path.
    cached_file: Option<(String, ArchiveFile)>,
}

impl ArchiveIndex {
    /// Lists the sealed files.
    pub fn load_sealed(store: &Store) -> Result<Self> {
        let entries = store
            .list_sealed_ranges()?
            .into_iter()
            .map(|range| IndexEntry {
                range,
                is_sealed: true,
            });
        Ok(Self {
            entries: entries.collect(),
            base: store.list_checkpoints(ARCHIVE_DIRECTORY)?.pop(),
            cached_file: None,
        })
    }

    /// Lists the sealed files and the intact part of each open one.
    pub fn load_all(store: &Store) -> Result<Self> {
        let open_numbers = store.list_numbers(ARCHIVE_DIRECTORY, OPEN_EXTENSION)?;
        let mut index = Self::load_sealed(store)?;
        for first in open_numbers.into_iter().map(Sequence) {
            let file = ArchiveFile::open(store, &format_open_path(first), first)?;
            index
                .entries
                .extend(file.find_intact_range(store)?.map(|range| IndexEntry {
                    range,
                    is_sealed: false,
                }));
        }
        Ok(index)
    }

    /// Returns the first sequence that has not been pruned.
    pub fn get_first_sequence(&self) -> Sequence {
        self.base.unwrap_or_default().next()
    }

    /// Returns the ranges of the files and `extra_ranges`, sorted, with adjacent and overlapping ones merged.
    pub fn merge_ranges(
        &self,
        extra_ranges: impl IntoIterator<Item = SequenceRange>,
    ) -> Vec<SequenceRange> {
        let mut ranges: Vec<_> = self
            .entries
            .iter()
            .map(|entry| entry.range)
            .chain(extra_ranges)
            .collect();
        ranges.sort_unstable();
        ranges.dedup_by(|next, merged| {
            let is_connected = next.first <= merged.last.next();
            if is_connected {
                merged.last = merged.last.max(next.last);
            }
            is_connected
        });
        ranges
    }

    /// Returns the unpruned sequences that neither a file nor `extra_ranges` hold, before the last held one or through
    /// `final_sequence`.
    pub fn find_gaps(
        &self,
        extra_ranges: impl IntoIterator<Item = SequenceRange>,
        final_sequence: Sequence,
    ) -> Vec<SequenceRange> {
        let (mut first, mut gaps) = (self.get_first_sequence(), Vec::new());
        for range in self.merge_ranges(extra_ranges) {
            if first < range.first {
                let last = Sequence(range.first.0 - 1);
                gaps.push(SequenceRange { first, last });
            }
            first = first.max(range.last.next());
        }
        if first <= final_sequence {
            gaps.push(SequenceRange {
                first,
                last: final_sequence,
            });
        }
        gaps
    }

    /// Returns the lowest sequence from `first` that no file holds.
    pub fn find_missing_sequence(&self, first: Sequence) -> Sequence {
        self.merge_ranges([])
            .iter()
            .find(|range| range.contains(first))
            .map_or(first, |range| range.last.next())
    }

    pub fn find_entry(&self, sequence: Sequence) -> Option<IndexEntry> {
        self.entries
            .iter()
            .rfind(|entry| entry.range.contains(sequence))
            .copied()
    }

    /// Returns the run from `sequence`, which `entry` holds, to the end of its block.
    pub fn read_run(
        &mut self,
        store: &Store,
        entry: IndexEntry,
        sequence: Sequence,
    ) -> Result<FinalRun> {
        let path = entry.format_path();
        let mut file = match self.cached_file.take() {
            Some((cached_path, file)) if cached_path == path => file,
            _ => ArchiveFile::open(store, &path, entry.range.first)?,
        };
        let run = file.read_run(store, sequence)?;
        self.cached_file = Some((path, file));
        Ok(run)
    }
}
