//! Prepares, retires and recycles log segments, away from the log's sync path.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use kestrel_protocol::ids::Sequence;

use super::format::{SegmentHeader, format_segment_path};
use crate::directory::{
    DataDirectory, File, LOG_DIRECTORY, RETIRED_EXTENSION, TEMPORARY_EXTENSION, format_path,
};
use crate::disk::{DiskLock, OpenMode};
use crate::error::Result;
use crate::options::StorageOptions;
use crate::signal::Signal;

/// A segment whose name, header and blocks are durable.
pub(crate) struct Segment {
    pub header: SegmentHeader,
    pub file: File,
    pub length: u64,
}

/// A segment after which a later one holds a durable frame.
#[derive(Clone, Copy)]
pub(crate) struct ClosedSegment {
    pub number: u64,
    pub length: u64,
    pub sequence_max: Sequence,
}

#[derive(Default)]
struct Segments {
    spare: VecDeque<Segment>,
    closed: VecDeque<ClosedSegment>,
}

/// The segments on their way between a log and its [`SegmentPool`], which may be on different threads.
pub(crate) struct SegmentQueues {
    segments: Mutex<Segments>,
    /// Raised when the pool, or other background work of its thread, has something to do.
    pub signal: Signal,
    /// The data directory stays locked while the log or the pool exists.
    _lock: Arc<DiskLock>,
}

impl SegmentQueues {
    pub fn new(lock: Arc<DiskLock>) -> Arc<Self> {
        Arc::new(Self {
            segments: Mutex::default(),
            signal: Signal::default(),
            _lock: lock,
        })
    }

    /// Locks the queues. No holder does I/O.
    fn lock(&self) -> MutexGuard<'_, Segments> {
        self.segments.lock().expect("no holder of the lock panics")
    }

    pub fn push_spare(&self, segment: Segment) {
        self.lock().spare.push_back(segment);
    }

    pub fn take_spare(&self) -> Option<Segment> {
        let segment = self.lock().spare.pop_front();
        self.signal.raise();
        segment
    }

    pub fn push_closed(&self, segment: ClosedSegment) {
        self.lock().closed.push_back(segment);
        self.signal.raise();
    }
}

/// A file that is being filled with zeros, so that a sync of the log changes no metadata.
struct Preparation {
    path: String,
    file: File,
    length: u64,
    filled_bytes: u64,
}

pub(crate) struct SegmentPool {
    directory: DataDirectory,
    queues: Arc<SegmentQueues>,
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
    pub fn open(
        directory: &DataDirectory,
        queues: Arc<SegmentQueues>,
        last_number: Option<u64>,
    ) -> Result<Self> {
        directory.remove_temporary_files(LOG_DIRECTORY)?;
        let mut retired = Vec::new();
        for number in directory.list_numbers(LOG_DIRECTORY, RETIRED_EXTENSION)? {
            retired.push((
                number,
                directory
                    .open_file(&format_retired_path(number), OpenMode::Read)?
                    .get_length()?,
            ));
        }
        let last_number = last_number
            .or(retired.last().map(|(number, _)| *number))
            .unwrap_or(0);
        Ok(Self {
            directory: directory.clone(),
            queues,
            next_number: last_number + 1,
            retired,
            preparation: None,
        })
    }

    fn get_retired_bytes(&self) -> u64 {
        self.retired.iter().map(|(_, length)| length).sum()
    }

    fn get_closed_bytes(&self) -> u64 {
        self.queues
            .lock()
            .closed
            .iter()
            .map(|segment| segment.length)
            .sum()
    }

    /// Returns the bytes of closed and retired segments, which measure how much the log needs between releases.
    fn get_demand_bytes(&self) -> u64 {
        self.get_retired_bytes() + self.get_closed_bytes()
    }

    /// Returns the sequence that releases the oldest segment, if the later closed ones hold `retained_log_bytes`.
    pub fn find_surplus_sequence(&self) -> Option<Sequence> {
        let oldest = *self.queues.lock().closed.front()?;
        let later_bytes = self.get_closed_bytes() - oldest.length;
        (later_bytes >= self.directory.options.retained_log_bytes).then_some(oldest.sequence_max)
    }

    pub fn get_spare_bytes(&self) -> u64 {
        self.queues
            .lock()
            .spare
            .iter()
            .map(|segment| segment.length)
            .sum()
    }

    pub fn needs_spare(&self) -> bool {
        let options = &self.directory.options;
        self.get_spare_bytes()
            < self
                .get_demand_bytes()
                .clamp(1, 2 * options.segment_bytes_max)
    }

    /// Retires the oldest segment if it holds nothing after `released`, and returns whether it did.
    pub fn retire_segment(&mut self, released: Sequence) -> Result<bool> {
        let Some(closed) = self
            .queues
            .lock()
            .closed
            .pop_front_if(|segment| segment.sequence_max <= released)
        else {
            return Ok(false);
        };
        // Each rename is synced before the next, so that a power loss cannot leave a gap in the numbers.
        let path = format_retired_path(closed.number);
        self.directory
            .rename_durably(&format_segment_path(closed.number), &path)?;
        if self.get_retired_bytes() + closed.length <= self.directory.options.recycled_bytes_max {
            self.retired.push((closed.number, closed.length));
        } else {
            self.directory.remove_file(&path)?;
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
                .min(self.directory.options.slice_bytes as u64);
            preparation
                .file
                .write_at(preparation.filled_bytes, &vec![0; length as usize])?;
            preparation.filled_bytes += length;
            self.preparation = Some(preparation);
            return Ok(());
        }
        let segment = self.finish_preparation(preparation)?;
        self.queues.push_spare(segment);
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
                // A short segment from the start of a busy log would otherwise be recycled for ever.
                let target_bytes = length.max(self.get_closed_bytes() / 2);
                (
                    format_retired_path(number),
                    OpenMode::Write,
                    length,
                    target_bytes,
                )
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
            fills_segments,
            ..
        } = self.directory.options;
        let length = (target_bytes - target_bytes % segment_bytes_min)
            .clamp(segment_bytes_min, segment_bytes_max)
            .next_multiple_of(block_bytes);
        // Writing the last block gives a sparse file its length.
        let skipped_bytes = if fills_segments {
            0
        } else {
            length - block_bytes
        };
        let file = self.directory.open_file(&path, mode)?;
        Ok(Preparation {
            path,
            file,
            length,
            filled_bytes: filled_bytes.max(skipped_bytes),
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
        let (directory, number) = (&self.directory, self.next_number);
        let checksum_key =
            blake3::keyed_hash(&directory.options.seed, &number.to_le_bytes()).into();
        let header = SegmentHeader {
            replica: directory.replica,
            number,
            block_bytes: directory.options.block_bytes,
            checksum_key,
            has_parity: true,
        };
        let mut header_block = directory.encode_container(&header);
        header_block.resize(header.get_first_position() as usize, 0);
        file.write_at(0, &header_block)?;
        file.sync()?;
        let segment_path = format_segment_path(number);
        directory.rename_durably(&path, &segment_path)?;
        self.next_number += 1;
        Ok(Segment {
            header,
            file: directory.open_file(&segment_path, OpenMode::Write)?,
            length,
        })
    }
}
