//! Appends groups of records. The only I/O is the write and the sync of a frame.

use std::sync::Arc;

use kestrel_protocol::codec;
use kestrel_protocol::ids::{Sequence, WritePosition};
use kestrel_protocol::record::{DurableState, Record};

use super::format::{ChainEnd, FRAME_HEADER_BYTES, FrameHeader, get_retention_sequence};
use super::pool::{ClosedSegment, Segment};
use crate::error::{Result, StorageError};
use crate::shared::Shared;

/// The log moves to the next segment when less than this fraction of the current one is left. A frame that does not
/// fit extends the file, which makes that one sync slower.
const RESERVE_DIVISOR: u64 = 16;

/// The write-ahead log of a running replica. After a crash it holds a prefix of the appended records that includes
/// every synced one.
pub struct Log {
    shared: Arc<Shared>,
    segment: Segment,
    /// Position of the next frame in `segment`.
    position: u64,
    /// Earlier segments, which stay here until the state record that replaces them is durable.
    closing: Vec<(Segment, ChainEnd)>,
    /// The next frame. It is empty until the first record is appended.
    frame: Vec<u8>,
    state: DurableState,
    sequence_max: Sequence,
    end: ChainEnd,
    synced_offset: u64,
    incarnation: u64,
    appended: WritePosition,
    /// Whether a frame follows the last record that says that the record was synced.
    is_marked: bool,
    has_failed: bool,
}

impl Log {
    /// Continues a log that is durable through `end`, at `position` of `segment`.
    pub(crate) fn new(
        shared: Arc<Shared>,
        segment: Segment,
        (position, end): (u64, ChainEnd),
        state: DurableState,
        incarnation: u64,
    ) -> Self {
        Self {
            shared,
            segment,
            position,
            closing: Vec::new(),
            frame: Vec::new(),
            state,
            sequence_max: end.sequence_max,
            end,
            synced_offset: end.offset,
            incarnation,
            appended: WritePosition(0),
            is_marked: false,
            has_failed: false,
        }
    }

    /// Returns the state after the appended records.
    pub fn get_state(&self) -> &DurableState {
        &self.state
    }

    /// Adds `record` to the next group, in memory.
    pub fn append(&mut self, record: &Record) {
        self.append_uncounted(record);
        self.appended = self.appended.next();
    }

    /// Appends a record that does not advance the write position, because the replica did not append it.
    pub(crate) fn append_uncounted(&mut self, record: &Record) {
        self.begin_frame();
        codec::encode_into(record, &mut self.frame);
        self.state.apply(record);
        self.sequence_max = self.sequence_max.max(get_retention_sequence(record));
        self.is_marked = false;
    }

    fn begin_frame(&mut self) {
        if !self.frame.is_empty() {
            return;
        }
        self.frame.resize(FRAME_HEADER_BYTES, 0);
        let is_full = self.position + self.segment.length / RESERVE_DIVISOR >= self.segment.length;
        // Without a spare segment, the current one grows. The log never waits for a segment to be prepared.
        if is_full
            && let Some(spare) = self
                .shared
                .update(|queues| queues.spare_segments.pop_front())
        {
            self.position = spare.header.get_first_position();
            self.closing
                .push((std::mem::replace(&mut self.segment, spare), self.end));
        }
        if self.position == self.segment.header.get_first_position() {
            codec::encode_into(
                &Record::State(Box::new(self.state.clone())),
                &mut self.frame,
            );
        }
    }

    /// Writes the appended records as one frame, without a sync.
    pub fn write(&mut self) -> Result<()> {
        self.run_unless_failed(|log| {
            if log.frame.is_empty() {
                return Ok(());
            }
            let header = FrameHeader {
                previous: log.end,
                synced_offset: log.synced_offset,
                incarnation: log.incarnation,
                sequence_max: log.sequence_max,
            };
            log.end = log
                .segment
                .header
                .finish_frame(&header, log.position, &mut log.frame);
            log.segment.file.write_at(log.position, &log.frame)?;
            log.position += log.frame.len() as u64;
            log.segment.length = log.segment.length.max(log.position);
            log.frame.clear();
            Ok(())
        })
    }

    /// Writes and syncs all appended records, and returns their count.
    pub fn sync(&mut self) -> Result<WritePosition> {
        self.write()?;
        if self.synced_offset < self.end.offset {
            self.run_unless_failed(Self::sync_segments)?;
        }
        Ok(self.appended)
    }

    fn sync_segments(&mut self) -> Result<()> {
        for (segment, _) in self
            .closing
            .iter_mut()
            .filter(|(_, end)| end.offset > self.synced_offset)
        {
            segment.file.sync()?;
        }
        self.segment.file.sync()?;
        self.synced_offset = self.end.offset;
        for (Segment { header, length, .. }, end) in self.closing.drain(..) {
            let closed = ClosedSegment {
                number: header.number,
                length,
                sequence_max: end.sequence_max,
            };
            self.shared
                .update(|queues| queues.closed_segments.push_back(closed));
        }
        Ok(())
    }

    /// Syncs, then appends a frame without records, unless the log ends with one. Damage to the last record can be
    /// told from a torn write only after this. Call it when the log becomes idle, and at shutdown.
    pub fn mark_synced(&mut self) -> Result<()> {
        self.sync()?;
        if !self.is_marked {
            self.begin_frame();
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
