//! Prepares, retires and recycles log segments, away from the log's sync path.

use std::sync::Arc;

use kestrel_protocol::ids::Sequence;

use super::format::{SegmentHeader, format_segment_path};
use crate::disk::OpenMode;
use crate::error::Result;
use crate::options::StorageOptions;
use crate::shared::Shared;
use crate::store::{
    File, LOG_DIRECTORY, RETIRED_EXTENSION, Store, TEMPORARY_EXTENSION, format_path,
};

/// A segment whose name, header and blocks are durable.
pub(crate) struct Segment {
    pub header: SegmentHeader,
    pub file: File,
    pub length: u64,
}

/// A segment that a later one's durable state record has superseded.
#[derive(Clone, Copy)]
pub(crate) struct ClosedSegment {
    pub number: u64,
    pub length: u64,
    pub sequence_max: Sequence,
}

/// A file that is being filled with zeros, so that a sync of the log changes no metadata.
struct Preparation {
    path: String,
    file: File,
    length: u64,
    filled_bytes: u64,
}

pub(crate) struct SegmentPool {
    store: Store,
    shared: Arc<Shared>,
    next_number: u64,
    /// The number and the length of each retired segment.
    retired: Vec<(u64, u64)>,
    preparation: Option<Preparation>,
}

fn format_retired_path(number: u64) -> String {
    format_path(LOG_DIRECTORY, number, RETIRED_EXTENSION)
}

impl SegmentPool {
    /// Creates the pool of a log whose highest segment has `last_number`, or of a new log.
    pub fn open(store: &Store, shared: Arc<Shared>, last_number: Option<u64>) -> Result<Self> {
        store.remove_temporary_files(LOG_DIRECTORY)?;
        let mut retired = Vec::new();
        for number in store.list_numbers(LOG_DIRECTORY, RETIRED_EXTENSION)? {
            retired.push((
                number,
                store
                    .open_file(&format_retired_path(number), OpenMode::Read)?
                    .get_length()?,
            ));
        }
        let last_number = last_number
            .or(retired.last().map(|(number, _)| *number))
            .unwrap_or(0);
        Ok(Self {
            store: store.clone(),
            shared,
            next_number: last_number + 1,
            retired,
            preparation: None,
        })
    }

    fn get_retired_bytes(&self) -> u64 {
        self.retired.iter().map(|(_, length)| length).sum()
    }

    /// Returns the bytes of closed and retired segments, which measure how much the log needs between checkpoints.
    fn get_demand_bytes(&self) -> u64 {
        self.get_retired_bytes()
            + self
                .shared
                .lock()
                .closed_segments
                .iter()
                .map(|it| it.length)
                .sum::<u64>()
    }

    pub fn get_spare_bytes(&self) -> u64 {
        self.shared
            .lock()
            .spare_segments
            .iter()
            .map(|segment| segment.length)
            .sum()
    }

    pub fn needs_spare(&self) -> bool {
        let options = &self.store.options;
        self.get_spare_bytes()
            < self
                .get_demand_bytes()
                .clamp(1, 2 * options.segment_bytes_max)
    }

    /// Retires the oldest segment if a checkpoint at `released` covers it, and returns whether it did.
    pub fn retire_segment(&mut self, released: Sequence) -> Result<bool> {
        let Some(closed) = self
            .shared
            .lock()
            .closed_segments
            .pop_front_if(|it| it.sequence_max <= released)
        else {
            return Ok(false);
        };
        // Each rename is synced before the next, so that a power loss cannot leave a gap in the numbers.
        let path = format_retired_path(closed.number);
        self.store
            .rename_durably(&format_segment_path(closed.number), &path)?;
        if self.get_retired_bytes() + closed.length <= self.store.options.recycled_bytes_max {
            self.retired.push((closed.number, closed.length));
        } else {
            self.store.remove_file(&path)?;
        }
        Ok(true)
    }

    /// Does one write toward the next spare segment.
    pub fn prepare_slice(&mut self) -> Result<()> {
        let mut preparation = match self.preparation.take() {
            Some(preparation) => preparation,
            None => self.begin_preparation()?,
        };
        if preparation.filled_bytes < preparation.length {
            let length = (preparation.length - preparation.filled_bytes)
                .min(self.store.options.slice_bytes as u64);
            preparation
                .file
                .write_at(preparation.filled_bytes, &vec![0; length as usize])?;
            preparation.filled_bytes += length;
            self.preparation = Some(preparation);
            return Ok(());
        }
        let segment = self.finish_preparation(preparation)?;
        self.shared.lock().spare_segments.push_back(segment);
        Ok(())
    }

    /// Prepares segments without pauses until one is spare.
    pub fn ensure_spare(&mut self) -> Result<()> {
        while self.get_spare_bytes() == 0 {
            self.prepare_slice()?;
        }
        Ok(())
    }

    fn begin_preparation(&mut self) -> Result<Preparation> {
        let (path, mode, filled_bytes, target_bytes) = match self.retired.pop() {
            Some((number, length)) => {
                (format_retired_path(number), OpenMode::Write, length, length)
            }
            None => {
                let path = format_path(LOG_DIRECTORY, self.next_number, TEMPORARY_EXTENSION);
                (path, OpenMode::Create, 0, self.get_demand_bytes() / 2)
            }
        };
        // Rounding down leaves out what a frame has added to a recycled segment, which would grow with each use.
        let StorageOptions {
            segment_bytes_min,
            segment_bytes_max,
            block_bytes,
            ..
        } = self.store.options;
        let length = (target_bytes - target_bytes % segment_bytes_min)
            .clamp(segment_bytes_min, segment_bytes_max);
        let file = self.store.open_file(&path, mode)?;
        Ok(Preparation {
            path,
            file,
            length: length.next_multiple_of(block_bytes),
            filled_bytes,
        })
    }

    fn finish_preparation(
        &mut self,
        Preparation {
            path,
            mut file,
            length,
            ..
        }: Preparation,
    ) -> Result<Segment> {
        let (store, number) = (&self.store, self.next_number);
        let checksum_key = blake3::keyed_hash(&store.options.seed, &number.to_le_bytes()).into();
        let header = SegmentHeader {
            replica: store.replica,
            number,
            block_bytes: store.options.block_bytes,
            checksum_key,
        };
        let mut header_block = store.encode_container(&header);
        header_block.resize(header.get_first_position() as usize, 0);
        file.write_at(0, &header_block)?;
        file.sync()?;
        let segment_path = format_segment_path(number);
        store.rename_durably(&path, &segment_path)?;
        self.next_number += 1;
        Ok(Segment {
            header,
            file: store.open_file(&segment_path, OpenMode::Write)?,
            length,
        })
    }
}
