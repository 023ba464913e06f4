//! Pages, and the segments of events on which replicas are compared.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Cursor;
use crate::crypto::{Digest, Domain};
use crate::ids::Timestamp;
use crate::varint::write_varint;

/// Each batch's events, of any audience, are divided into segments of this many.
pub const SEGMENT_EVENT_COUNT: u32 = 256;
/// A segment up to this size is sent whole even in place of a digest, which would save less than it costs to compute.
const INLINE_BYTES_MAX: usize = 128;
/// Each segment counts at least this much against the window, which bounds the number of segments.
const SEGMENT_COST_BYTES_MIN: usize = 64;
/// Each page with events counts at least this much against the window, which bounds the number of pages.
const PAGE_COST_BYTES_MIN: usize = 256;

impl Cursor {
    /// Returns the cursor after the segment that holds the event at this one.
    pub fn get_segment_end(self) -> Self {
        let index = self.index | (SEGMENT_EVENT_COUNT - 1);
        Self { index, ..self }.next()
    }
}

/// All of a topic's events from `start` to before `end`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// The `attempt` of the request that began this sequence of pages.
    pub attempt: u32,
    pub start: Cursor,
    pub end: Cursor,
    /// The timestamp of the replica's latest final batch if the page reaches its end, and otherwise 0.
    pub timestamp: Timestamp,
    /// In order. A segment without an event of the topic is omitted.
    pub segments: Vec<Segment>,
    /// Describes the batch of the first segment. It is `None` if the page has no events, or stored ones.
    pub trace: Option<PageTrace>,
}

/// Where the time went between the close of a batch and a page of its events. It decides nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageTrace {
    pub batch_timestamp: Timestamp,
    /// From `batch_timestamp` until the replica knew that the batch cannot be reverted, by the replica's wall clock.
    pub completion_us: u32,
    /// From then until the final engine began the batch.
    pub ledger_wait_us: u32,
    /// From then until the page was created.
    pub execution_us: u32,
}

impl Page {
    /// Returns the bytes that the page counts against [`super::WINDOW_BYTES`].
    pub fn get_cost(&self) -> usize {
        match self.segments.iter().map(Segment::get_cost).sum() {
            0 => 0,
            cost => PAGE_COST_BYTES_MIN.max(cost),
        }
    }
}

/// A topic's events from `first` to [`Cursor::get_segment_end`]. Pages end anywhere between segments, and a segment is
/// the same at every replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// The cursor before the first event.
    pub first: Cursor,
    pub content: SegmentContent,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SegmentContent {
    /// A concatenation of encoded [`PageEvent`]s, in order.
    Events(Bytes),
    /// Stands for events of `length` bytes.
    Digest { digest: Digest, length: u32 },
}

impl Segment {
    /// A digest costs as much as its events, so that a replica that sends digests runs no further ahead.
    pub fn get_cost(&self) -> usize {
        let length = match &self.content {
            SegmentContent::Events(events) => events.len(),
            SegmentContent::Digest { length, .. } => *length as usize,
        };
        length.max(SEGMENT_COST_BYTES_MIN)
    }

    /// Returns the form in which [`super::Detail::Digests`] sends the segment.
    pub fn summarize(&self) -> Self {
        let content = match &self.content {
            SegmentContent::Events(events) if events.len() > INLINE_BYTES_MAX => {
                SegmentContent::Digest {
                    digest: Digest::from_parts(Domain::StreamEvents, &[events]),
                    length: u32::try_from(events.len()).unwrap_or(u32::MAX),
                }
            }
            content => content.clone(),
        };
        Self {
            first: self.first,
            content,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageEvent<'a> {
    pub cursor: Cursor,
    #[serde(with = "serde_bytes")]
    pub payload: &'a [u8],
}

impl PageEvent<'_> {
    /// Equals [`crate::codec::encode_into`], without its call for each field.
    #[inline]
    pub fn encode_into(&self, output: &mut Vec<u8>) {
        write_varint(self.cursor.sequence.0, output);
        write_varint(self.cursor.index.into(), output);
        write_varint(self.payload.len() as u64, output);
        output.extend_from_slice(self.payload);
    }
}
