//! Reads the log, and tells a torn tail from damage.
//!
//! The log ends at the first frame that is missing, fails its checksum or does not follow its predecessor. That is
//! damage if any intact frame header after it, in any segment, says that the log was synced past that offset.
//! Otherwise the frame may be torn or damaged, and a start restores it from its parity if it can.

use kestrel_protocol::ids::Sequence;

use super::format::{ChainEnd, Frame, SEGMENT_EXTENSION, SegmentHeader, format_segment_path};
use crate::container::HEADER_BYTES_MAX;
use crate::directory::{DataDirectory, LOG_DIRECTORY};
use crate::disk::OpenMode;
use crate::error::Result;

/// Largest accepted `block_bytes` of a segment header.
const BLOCK_BYTES_MAX: u64 = 1 << 20;

/// The frames of the log in one segment.
pub(crate) struct SegmentFrames<'a> {
    pub number: u64,
    /// The file up to the end of the last frame.
    pub contents: &'a [u8],
    pub frames: Vec<Frame<'a>>,
}

#[derive(Clone, Copy)]
pub(crate) struct ScannedSegment {
    pub header: SegmentHeader,
    pub length: u64,
    /// The position after the last frame.
    pub position: u64,
    pub end: ChainEnd,
}

pub(crate) struct LogSummary {
    /// The segments that hold frames. There is at least one.
    pub used: Vec<ScannedSegment>,
    /// The prepared segments after them.
    pub spare: Vec<ScannedSegment>,
    /// The highest sequence in the segments before the first that was read. A checkpoint must cover it.
    pub dropped_sequence_max: Sequence,
}

impl LogSummary {
    pub fn get_last_used(&self) -> &ScannedSegment {
        self.used.last().expect("a scan fails without a frame")
    }
}

impl DataDirectory {
    fn read_segment(&self, number: u64, contents: &mut Vec<u8>) -> Result<SegmentHeader> {
        let path = format_segment_path(number);
        let file = self.open_file(&path, OpenMode::Read)?;
        file.read_into(0, u64::MAX, contents)?;
        // The header is read last: if another process recycles the segment meanwhile, the number shows it.
        let (header, _) = self.read_container::<SegmentHeader>(&file, 0, HEADER_BYTES_MAX)?;
        if header.replica != self.replica {
            let detail = format!(
                "it belongs to replica {}, not to replica {}",
                header.replica, self.replica
            );
            return Err(self.report_unusable(&path, detail));
        }
        if header.number != number || !(1..=BLOCK_BYTES_MAX).contains(&header.block_bytes) {
            return Err(
                file.report_damage(format!("its header describes segment {}", header.number))
            );
        }
        Ok(header)
    }

    /// Calls `visit` for each segment from `first_number` that holds frames. A running replica may be appending; the
    /// scan then covers at least the frames that were written when it began.
    pub(crate) fn scan_log(
        &self,
        first_number: u64,
        mut visit: impl FnMut(SegmentFrames<'_>) -> Result<()>,
    ) -> Result<LogSummary> {
        let mut numbers = self.list_numbers(LOG_DIRECTORY, SEGMENT_EXTENSION)?;
        numbers.retain(|number| *number >= first_number);
        if let Some(pair) = numbers.windows(2).find(|pair| pair[0] + 1 != pair[1]) {
            return Err(
                self.report_damage(LOG_DIRECTORY, format!("segment {} is missing", pair[0] + 1))
            );
        }
        let mut summary = LogSummary {
            used: Vec::new(),
            spare: Vec::new(),
            dropped_sequence_max: Sequence(0),
        };
        let (mut contents, mut end, mut synced_offset) = (Vec::new(), None, 0);
        for number in numbers {
            let header = self.read_segment(number, &mut contents)?;
            let (mut position, mut frames) = (header.get_first_position(), Vec::new());
            while let Some(frame) = header
                .verify_frame(&contents, position, end)
                .filter(|_| summary.spare.is_empty())
            {
                if end.replace(frame.end).is_none() {
                    summary.dropped_sequence_max = frame.header.previous.sequence_max;
                }
                position += header.compute_frame_bytes(frame.payload.len());
                frames.push(frame);
            }
            let length = contents.len() as u64;
            let later_positions = (position..length).step_by(header.block_bytes as usize);
            let later_frames =
                later_positions.filter_map(|position| header.parse_frame(&contents, position));
            synced_offset = later_frames
                .map(|frame| frame.header.synced_offset)
                .fold(synced_offset, u64::max);
            let segment = ScannedSegment {
                header,
                length,
                position,
                end: end.unwrap_or_default(),
            };
            if frames.is_empty() {
                summary.spare.push(segment);
            } else {
                summary.used.push(segment);
                visit(SegmentFrames {
                    number,
                    contents: &contents[..position.min(length) as usize],
                    frames,
                })?;
            }
        }
        let Some(last) = summary.used.last() else {
            return Err(self.report_damage(LOG_DIRECTORY, "it holds no intact first frame"));
        };
        if synced_offset > last.end.offset && !self.has_log_grown(last, summary.spare.first())? {
            let detail = format!(
                "the log breaks off after file position {}, at log offset {}, but was synced through {synced_offset}",
                last.position, last.end.offset
            );
            return Err(self.report_damage(&format_segment_path(last.header.number), detail));
        }
        Ok(summary)
    }

    /// Returns whether a running replica has appended a frame since `last` was read.
    fn has_log_grown(&self, last: &ScannedSegment, next: Option<&ScannedSegment>) -> Result<bool> {
        let mut contents = Vec::new();
        for segment in std::iter::once(last).chain(next) {
            let header = self.read_segment(segment.header.number, &mut contents)?;
            if header
                .verify_frame(&contents, segment.position, Some(last.end))
                .is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Makes what reads of the log return durable, restores the frames at its end, and verifies every frame.
    pub(crate) fn recover_segments(&self) -> Result<LogSummary> {
        for number in self.list_numbers(LOG_DIRECTORY, SEGMENT_EXTENSION)? {
            self.sync_before_reading(&format_segment_path(number))?;
        }
        loop {
            let summary = self.scan_log(0, |_| Ok(()))?;
            if !self.restore_next_frame(&summary)? {
                return Ok(summary);
            }
        }
    }

    /// Rewrites the frame after the end of the log if its parity restores it, and returns whether it did. That is right
    /// for a damaged frame and for a torn one, so the two need not be told apart.
    fn restore_next_frame(&self, summary: &LogSummary) -> Result<bool> {
        let last = summary.get_last_used();
        for segment in std::iter::once(last).chain(summary.spare.first()) {
            let path = format_segment_path(segment.header.number);
            let mut file = self.open_file(&path, OpenMode::Write)?;
            let input = file.read_range(segment.position, u64::MAX)?;
            let header = &segment.header;
            if let Some(frame) = header.restore_frame(&input, segment.position, last.end) {
                if input.starts_with(&frame) {
                    return Err(file.report_damage("two reads of its last frame differ"));
                }
                file.write_at(segment.position, &frame)?;
                file.sync()?;
                return Ok(true);
            }
        }
        Ok(false)
    }
}
