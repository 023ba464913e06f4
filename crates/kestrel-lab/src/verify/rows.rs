//! Loads histories, and yields their completed rows in order of position through a temporary file.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver};
use std::thread;

use anyhow::Context;
use kestrel_protocol::codec;
use serde::{Deserialize, Serialize};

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
    pub fn load(paths: &[PathBuf], progress: &mut Progress) -> anyhow::Result<Self> {
        let (mut files, mut incomplete, mut sorter, mut completed_count) =
            (Vec::new(), Vec::new(), Sorter::default(), 0);
        for (file_index, path) in (0..).zip(paths) {
            let (mut position_min, mut position_max) = (u64::MAX, 0);
            read_history(
                path,
                |Row {
                     session,
                     client_order_id,
                     sent_ns,
                     status,
                 }| {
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
                    (position_min, position_max) = (
                        position_min.min(completion.position),
                        position_max.max(completion.position),
                    );
                    completed_count += 1;
                    if completed_count % (1 << 16) == 0 {
                        progress.update_state(format!(
                            "reading the histories: {completed_count} completed requests"
                        ));
                    }
                    sorter.add_row(&CompletedRow {
                        file_index,
                        session,
                        client_order_id,
                        sent_ns,
                        completion,
                    })
                },
            )?;
            let positions =
                Some(position_min..=position_max).filter(|positions| !positions.is_empty());
            files.push(HistoryFile {
                path: path.clone(),
                positions,
            });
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

#[derive(Default)]
struct Bucket {
    /// The offset and length of each piece in the temporary file.
    extents: Vec<(u64, usize)>,
    buffer: Vec<u8>,
}

/// An external bucket sort by position.
#[derive(Default)]
struct Sorter {
    buckets: BTreeMap<u64, Bucket>,
    buffered_bytes: usize,
    file: Option<File>,
    file_length: u64,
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
        if self.buffered_bytes >= BUFFERED_BYTES_MAX {
            self.spill_buffers().context(
                "cannot write a temporary file; set TMPDIR to a directory with free space",
            )?;
        }
        Ok(())
    }

    fn spill_buffers(&mut self) -> std::io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            absent => absent.insert(tempfile::tempfile()?),
        };
        for bucket in self
            .buckets
            .values_mut()
            .filter(|bucket| !bucket.buffer.is_empty())
        {
            let buffer = std::mem::take(&mut bucket.buffer);
            file.write_all(&buffer)?;
            bucket.extents.push((self.file_length, buffer.len()));
            self.file_length += buffer.len() as u64;
        }
        self.buffered_bytes = 0;
        Ok(())
    }

    fn into_sorted_rows(self) -> SortedRows {
        let (sender, receiver) = mpsc::sync_channel(1);
        thread::spawn(move || {
            self.buckets
                .into_values()
                .try_for_each(|bucket| sender.send(sort_bucket(bucket, self.file.as_ref())).ok())
        });
        SortedRows {
            receiver,
            bucket: Vec::new(),
            error: None,
        }
    }
}

/// Returns the rows in descending order of position.
fn sort_bucket(bucket: Bucket, file: Option<&File>) -> anyhow::Result<Vec<CompletedRow>> {
    let mut bytes = bucket.buffer;
    for (offset, length) in bucket.extents {
        let start = bytes.len();
        bytes.resize(start + length, 0);
        file.expect("an extent was written")
            .read_exact_at(&mut bytes[start..], offset)?;
    }
    let (mut remainder, mut rows) = (&bytes[..], Vec::<CompletedRow>::new());
    while !remainder.is_empty() {
        rows.push(codec::decode_prefix(&mut remainder)?);
    }
    rows.sort_unstable_by_key(|row| std::cmp::Reverse(row.completion.position));
    Ok(rows)
}

/// The completed rows in ascending order of position. Another thread sorts the next bucket.
pub(super) struct SortedRows {
    receiver: Receiver<anyhow::Result<Vec<CompletedRow>>>,
    bucket: Vec<CompletedRow>,
    /// Set if a bucket could not be read.
    pub error: Option<anyhow::Error>,
}

impl SortedRows {
    pub fn peek_row(&mut self) -> Option<&CompletedRow> {
        while self.bucket.is_empty() {
            match self.receiver.recv().ok()? {
                Ok(bucket) => self.bucket = bucket,
                Err(error) => self.error = Some(error.context("cannot read a temporary file")),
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
