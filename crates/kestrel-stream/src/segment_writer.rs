//! Groups the events of one audience into segments.

use std::mem;

use bytes::Bytes;
use kestrel_protocol::stream::{Cursor, Segment, SegmentContent};

#[derive(Default)]
pub(crate) struct SegmentWriter {
    /// Encoded `PageEvent`s.
    events: Vec<u8>,
    /// The cursor and the offset in `events` of each segment's first event.
    starts: Vec<(Cursor, usize)>,
}

impl SegmentWriter {
    pub fn get_length(&self) -> usize {
        self.events.len()
    }

    pub fn get_first_cursor(&self) -> Option<Cursor> {
        self.starts.first().map(|(cursor, _)| *cursor)
    }

    /// Returns whether the event at `cursor` would begin a new segment.
    #[inline]
    pub fn is_segment_start(&self, cursor: Cursor) -> bool {
        self.starts
            .last()
            .is_none_or(|(first, _)| first.get_segment_end() <= cursor)
    }

    #[inline]
    pub fn add_event(&mut self, cursor: Cursor, encoded: &[u8]) {
        if self.is_segment_start(cursor) {
            self.starts.push((cursor, self.events.len()));
        }
        self.events.extend_from_slice(encoded);
    }

    /// Removes and returns the segments that are complete, given that every event before `end` has been added.
    pub fn take_segments(&mut self, end: Cursor) -> Vec<Segment> {
        let incomplete = self
            .starts
            .pop_if(|(first, _)| first.get_segment_end() > end);
        let complete_length = incomplete.map_or(self.events.len(), |(_, offset)| offset);
        let events = Bytes::copy_from_slice(&self.events[..complete_length]);
        self.events.drain(..complete_length);

        let starts = mem::replace(
            &mut self.starts,
            Vec::from_iter(incomplete.map(|(first, _)| (first, 0))),
        );
        let end_offsets = starts
            .iter()
            .skip(1)
            .map(|(_, offset)| *offset)
            .chain([complete_length]);
        let create_segment = |(&(first, offset), end_offset): (&(Cursor, usize), usize)| Segment {
            first,
            content: SegmentContent::Events(events.slice(offset..end_offset)),
        };
        starts.iter().zip(end_offsets).map(create_segment).collect()
    }
}
