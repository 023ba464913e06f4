//! Appends frames to the segments of a log. The only I/O is the write and the sync of a frame.

use std::ops::RangeInclusive;
use std::sync::Arc;

use kestrel_protocol::ids::Sequence;

use super::format::{ChainEnd, FRAME_HEADER_BYTES, FrameHeader, format_segment_path};
use super::pool::{ClosedSegment, Segment, SegmentPool, SegmentQueues};
use super::scan::{LogSummary, ScannedSegment};
use crate::directory::DataDirectory;
use crate::disk::OpenMode;
use crate::error::{Result, StorageError};

/// The log moves to the next segment when less than this fraction of the current one is left. A frame that does not
/// fit extends the file, which makes that one sync slower.
const RESERVE_DIVISOR: u64 = 16;

/// The end of a log. After a crash the log holds a prefix of the written frames that includes every synced one.
pub(crate) struct FrameAppender {
    queues: Arc<SegmentQueues>,
    segment: Segment,
    /// Position of the next frame in `segment`.
    position: u64,
    /// Earlier segments, which stay here until the first frame of the next segment is durable.
    closing: Vec<(Segment, ChainEnd)>,
    /// The next frame. It is empty until [`Self::begin_frame`].
    frame: Vec<u8>,
    sequence_max: Sequence,
    end: ChainEnd,
    synced_offset: u64,
    incarnation: u64,
    /// Whether a frame follows the last payload that says that the payload was synced.
    is_marked: bool,
    has_failed: bool,
}

impl FrameAppender {
    /// Begins a log in `directory`, which holds no segment.
    pub fn create(
        directory: &DataDirectory,
        queues: &Arc<SegmentQueues>,
    ) -> Result<(Self, SegmentPool)> {
        let mut pool = SegmentPool::open(directory, queues.clone(), None)?;
        pool.ensure_spare()?;
        let segment = queues.take_spare().expect("a segment was just prepared");

        let position = segment.header.get_first_position();
        let appender = Self::new(directory, queues, segment, position, ChainEnd::default());
        Ok((appender, pool))
    }

    /// Continues the durable log that `summary` describes.
    pub fn resume(
        directory: &DataDirectory,
        queues: &Arc<SegmentQueues>,
        summary: &LogSummary,
    ) -> Result<(Self, SegmentPool)> {
        let open_segment = |&ScannedSegment { header, length, .. }| -> Result<Segment> {
            let path = format_segment_path(header.number);
            Ok(Segment {
                header,
                length,
                file: directory.open_file(&path, OpenMode::Write)?,
            })
        };

        for spare in &summary.spare {
            queues.push_spare(open_segment(spare)?);
        }
        for segment in &summary.used[..summary.used.len() - 1] {
            queues.push_closed(ClosedSegment {
                number: segment.header.number,
                length: segment.length,
                sequence_max: segment.end.sequence_max,
            });
        }

        let last = summary.get_last_used();
        let last_number = summary.spare.last().unwrap_or(last).header.number;
        let pool = SegmentPool::open(directory, queues.clone(), Some(last_number))?;
        let appender = Self::new(
            directory,
            queues,
            open_segment(last)?,
            last.position,
            last.end,
        );
        Ok((appender, pool))
    }

    fn new(
        directory: &DataDirectory,
        queues: &Arc<SegmentQueues>,
        segment: Segment,
        position: u64,
        end: ChainEnd,
    ) -> Self {
        let hash = blake3::keyed_hash(&directory.options.seed, b"incarnation");
        let incarnation = *hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
        Self {
            queues: queues.clone(),
            segment,
            position,
            closing: Vec::new(),
            frame: Vec::new(),
            sequence_max: end.sequence_max,
            end,
            synced_offset: end.offset,
            incarnation: u64::from_le_bytes(incarnation),
            is_marked: false,
            has_failed: false,
        }
    }

    pub fn get_sequence_max(&self) -> Sequence {
        self.sequence_max
    }

    /// Begins the next frame unless it has begun. Returns whether this call has begun the first frame of a segment.
    pub fn begin_frame(&mut self) -> bool {
        if !self.frame.is_empty() {
            return false;
        }
        self.frame.resize(FRAME_HEADER_BYTES, 0);

        // Without a spare segment, the current one grows. The log never waits for a segment to be prepared.
        let is_full = self.position + self.segment.length / RESERVE_DIVISOR >= self.segment.length;
        if is_full && let Some(spare) = self.queues.take_spare() {
            self.position = spare.header.get_first_position();
            let previous = std::mem::replace(&mut self.segment, spare);
            self.closing.push((previous, self.end));
        }
        self.position == self.segment.header.get_first_position()
    }

    /// Returns the buffer of the frame that has begun, for bytes that are needed until `sequence` is released.
    pub fn extend_payload(&mut self, sequence: Sequence) -> &mut Vec<u8> {
        assert!(!self.frame.is_empty(), "begin_frame precedes the payload");
        self.sequence_max = self.sequence_max.max(sequence);
        self.is_marked = false;
        &mut self.frame
    }

    /// Writes the frame that has begun, without a sync.
    pub fn write(&mut self) -> Result<()> {
        self.run_unless_failed(Self::write_frame)
    }

    fn write_frame(&mut self) -> Result<()> {
        if self.frame.is_empty() {
            return Ok(());
        }
        let header = FrameHeader {
            previous: self.end,
            synced_offset: self.synced_offset,
            incarnation: self.incarnation,
            sequence_max: self.sequence_max,
        };
        let segment = &mut self.segment;
        self.end = segment
            .header
            .finish_frame(&header, self.position, &mut self.frame);
        segment.file.write_at(self.position, &self.frame)?;

        self.position += self.frame.len() as u64;
        segment.length = segment.length.max(self.position);
        self.frame.clear();
        Ok(())
    }

    /// Writes the frame that has begun, and makes all frames durable.
    pub fn sync(&mut self) -> Result<()> {
        self.write()?;
        if self.synced_offset < self.end.offset {
            self.run_unless_failed(Self::sync_segments)?;
        }
        Ok(())
    }

    fn sync_segments(&mut self) -> Result<()> {
        for (segment, end) in &mut self.closing {
            if end.offset > self.synced_offset {
                segment.file.sync()?;
            }
        }
        self.segment.file.sync()?;
        self.set_synced_offset(self.end.offset);
        Ok(())
    }

    /// Returns the segments that another handle must sync, and the offset through which the log is then durable.
    pub fn describe_unsynced(&self) -> (RangeInclusive<u64>, u64) {
        let mut closing = self.closing.iter();
        let first_unsynced = closing.find(|(_, end)| end.offset > self.synced_offset);
        let first_segment = first_unsynced.map_or(&self.segment, |(segment, _)| segment);
        (
            first_segment.header.number..=self.segment.header.number,
            self.end.offset,
        )
    }

    /// Takes the outcome of a sync by another handle: the offset from [`Self::describe_unsynced`], or the failure.
    pub fn finish_sync(&mut self, result: Result<u64>) -> Result<()> {
        self.run_unless_failed(|appender| result.map(|offset| appender.set_synced_offset(offset)))
    }

    fn set_synced_offset(&mut self, offset: u64) {
        self.synced_offset = self.synced_offset.max(offset);
        let is_closed = |(_, end): &mut (Segment, ChainEnd)| end.offset < self.synced_offset;
        for (segment, end) in self.closing.extract_if(.., is_closed) {
            self.queues.push_closed(ClosedSegment {
                number: segment.header.number,
                length: segment.length,
                sequence_max: end.sequence_max,
            });
        }
    }

    /// Syncs, and then writes and syncs one more frame unless the log ends with such a mark. Damage to the last payload
    /// can be told from a torn write only after this. `begin_frame` must call [`Self::begin_frame`].
    pub fn mark_synced(&mut self, begin_frame: impl FnOnce(&mut Self)) -> Result<()> {
        self.sync()?;
        if !self.is_marked {
            begin_frame(self);
            self.sync()?;
            self.is_marked = true;
        }
        Ok(())
    }

    /// A sync that follows a failed one can succeed although data was lost, so the first failure is permanent.
    fn run_unless_failed(&mut self, operation: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        if self.has_failed {
            return Err(StorageError::LogFailed);
        }
        operation(self).inspect_err(|_| self.has_failed = true)
    }
}
