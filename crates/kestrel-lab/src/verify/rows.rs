//! Loads histories, and yields their completed rows in order of position through a temporary file.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use kestrel_protocol::codec;
use serde::{Deserialize, Serialize};

use super::block_file::{Block, BlockFile, map_in_parallel};
use crate::history::{Completion, Row, Status, read_history};
use crate::progress::Progress;

/// A bucket holds 2^18 positions, which are sorted in 17 MiB.
const BUCKET_BITS: u32 = 18;
/// Encoded rows that wait in memory, over all buckets, before they are written to the temporary file.
const BUFFERED_BYTES_MAX: usize = 32 << 20;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct CompletedRow {
    pub file_index: u32,
    pub session: u32,
    pub client_order_id: u64,
    pub sent_ns: u64,
    pub completion: Completion,
}

/// The order of the fields is the sort key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct IncompleteRow {
    pub session: u32,
    pub client_order_id: u64,
    pub file_index: u32,
    pub is_refused: bool,
    pub sent_ns: u64,
}

pub(super) struct HistoryFile {
    pub path: PathBuf,
    /// From the lowest to the highest position of a completed row.
    pub positions: Option<RangeInclusive<u64>>,
}

pub(super) struct Histories {
    pub files: Vec<HistoryFile>,
    pub completed: SortedRows,
    pub completed_count: u64,
    /// Sorted.
    pub incomplete: Vec<IncompleteRow>,
}

impl Histories {
    /// Reads several files at a time.
    pub fn load(paths: &[PathBuf], progress: &mut Progress) -> anyhow::Result<Self> {
        let (mut files, mut incomplete, mut sorter, mut completed_count) =
            (Vec::new(), Vec::new(), Sorter::default(), 0);
        let indexed_paths = (0..).zip(paths.iter().cloned()).collect();
        for loaded in map_in_parallel(indexed_paths, |(index, path)| load_file(index, &path)) {
            let loaded = loaded?;
            files.push(loaded.file);
            incomplete.extend(loaded.incomplete);
            sorter.merge_sorter(loaded.sorter)?;
            completed_count += loaded.completed_count;
            progress.update_state(format!(
                "reading the histories: {completed_count} completed requests"
            ));
        }
        incomplete.sort_unstable();
        Ok(Self {
            files,
            completed: sorter.into_sorted_rows(),
            completed_count,
            incomplete,
        })
    }
}

struct LoadedFile {
    file: HistoryFile,
    sorter: Sorter,
    completed_count: u64,
    incomplete: Vec<IncompleteRow>,
}

fn load_file(file_index: u32, path: &Path) -> anyhow::Result<LoadedFile> {
    let (mut incomplete, mut sorter, mut completed_count) = (Vec::new(), Sorter::default(), 0);
    let (mut position_min, mut position_max) = (u64::MAX, 0);
    read_history(path, |row| {
        let Row {
            session,
            client_order_id,
            sent_ns,
            status,
        } = row;
        let Status::Completed(completion) = status else {
            let is_refused = status == Status::Refused;
            incomplete.push(IncompleteRow {
                session,
                client_order_id,
                file_index,
                is_refused,
                sent_ns,
            });
            return Ok(());
        };
        position_min = position_min.min(completion.position);
        position_max = position_max.max(completion.position);
        completed_count += 1;
        sorter.add_row(&CompletedRow {
            file_index,
            session,
            client_order_id,
            sent_ns,
            completion,
        })
    })?;
    let positions = Some(position_min..=position_max).filter(|positions| !positions.is_empty());
    Ok(LoadedFile {
        file: HistoryFile {
            path: path.to_owned(),
            positions,
        },
        sorter,
        completed_count,
        incomplete,
    })
}

#[derive(Default)]
struct Bucket {
    blocks: Vec<Block>,
    buffer: Vec<u8>,
}

/// An external bucket sort by position.
#[derive(Default)]
struct Sorter {
    buckets: BTreeMap<u64, Bucket>,
    buffered_bytes: usize,
    file: BlockFile,
}

impl Sorter {
    fn add_row(&mut self, row: &CompletedRow) -> anyhow::Result<()> {
        let buffer = &mut self
            .buckets
            .entry(row.completion.position >> BUCKET_BITS)
            .or_default()
            .buffer;
        let initial_length = buffer.len();
        codec::encode_into(row, buffer);
        self.buffered_bytes += buffer.len() - initial_length;
        self.limit_buffers()
    }

    fn merge_sorter(&mut self, other: Self) -> anyhow::Result<()> {
        for (key, Bucket { blocks, buffer }) in other.buckets {
            let bucket = self.buckets.entry(key).or_default();
            bucket.blocks.extend(blocks);
            bucket.buffer.extend(buffer);
        }
        self.buffered_bytes += other.buffered_bytes;
        self.limit_buffers()
    }

    fn limit_buffers(&mut self) -> anyhow::Result<()> {
        if self.buffered_bytes >= BUFFERED_BYTES_MAX {
            self.spill_buffers()?;
        }
        Ok(())
    }

    fn spill_buffers(&mut self) -> anyhow::Result<()> {
        for bucket in self
            .buckets
            .values_mut()
            .filter(|bucket| !bucket.buffer.is_empty())
        {
            bucket
                .blocks
                .push(self.file.write_block(&std::mem::take(&mut bucket.buffer))?);
        }
        self.buffered_bytes = 0;
        Ok(())
    }

    fn into_sorted_rows(self) -> SortedRows {
        SortedRows {
            buckets: Box::new(map_in_parallel(
                self.buckets.into_values().collect(),
                sort_bucket,
            )),
            bucket: Vec::new(),
            error: None,
        }
    }
}

/// Returns the rows in descending order of position.
fn sort_bucket(bucket: Bucket) -> anyhow::Result<Vec<CompletedRow>> {
    let mut rows = Block::InMemory(bucket.buffer).decode_values::<CompletedRow>()?;
    for block in bucket.blocks {
        rows.append(&mut block.decode_values()?);
    }
    rows.sort_unstable_by_key(|row| std::cmp::Reverse(row.completion.position));
    Ok(rows)
}

/// The completed rows in ascending order of position. Other threads sort the next buckets.
pub(super) struct SortedRows {
    buckets: Box<dyn Iterator<Item = anyhow::Result<Vec<CompletedRow>>>>,
    bucket: Vec<CompletedRow>,
    /// Set if a bucket could not be read.
    pub error: Option<anyhow::Error>,
}

impl SortedRows {
    pub fn peek_row(&mut self) -> Option<&CompletedRow> {
        while self.bucket.is_empty() {
            match self.buckets.next()? {
                Ok(bucket) => self.bucket = bucket,
                Err(error) => self.error = Some(error),
            }
        }
        self.bucket.last()
    }

    /// Removes the next row if its position is at most `position`.
    pub fn take_row(&mut self, position: u64) -> Option<CompletedRow> {
        self.peek_row()
            .filter(|row| row.completion.position <= position)?;
        self.bucket.pop()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spilled_rows_come_back_in_order_of_position() {
        let mut sorter = Sorter::default();
        let mut positions: Vec<u64> = (0..5000u64)
            .map(|index| index * 7919 % 5003 * 400)
            .collect();
        for (index, &position) in positions.iter().enumerate() {
            let completion = Completion {
                completed_ns: 0,
                is_fast: true,
                position,
                is_accepted: true,
                filled_quantity: 0,
                open_quantity: 0,
            };
            sorter
                .add_row(&CompletedRow {
                    file_index: 0,
                    session: 0,
                    client_order_id: 0,
                    sent_ns: 0,
                    completion,
                })
                .unwrap();
            if index % 1500 == 1 {
                sorter.spill_buffers().unwrap();
            }
        }
        let mut rows = sorter.into_sorted_rows();
        positions.sort_unstable();
        assert!(
            std::iter::from_fn(|| rows.take_row(u64::MAX))
                .map(|row| row.completion.position)
                .eq(positions)
        );
    }
}
