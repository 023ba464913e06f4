//! One subscription: its position, the pages that the subscriber has not acknowledged, and the scan of stored events.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use kestrel_protocol::ids::Timestamp;
use kestrel_protocol::state_machine::Audience;
use kestrel_protocol::stream::{
    Cursor, Detail, PAGE_BYTES, Page, PageTrace, Segment, StreamResponse,
};

use crate::LinkId;
use crate::history::{History, Lookup};
use crate::partition::RecordReader;
use crate::segment_writer::SegmentWriter;

/// Least time between two pages of a scan that only report progress.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// A subscription ends when it has not been renewed for this long. Subscribers renew once a second.
const LEASE_DURATION: Duration = Duration::from_secs(5);

/// What the latest `StreamRequest::Subscribe` has asked for, and where it came from.
#[derive(Clone, Copy)]
pub(crate) struct Lease {
    pub number: u64,
    pub attempt: u32,
    pub detail: Detail,
    pub window_bytes: usize,
    pub link: LinkId,
    pub renewal_time: Instant,
}

/// What a scan needs in order to continue.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ScanState {
    Runnable,
    AwaitingRead,
    /// The window is full, or the next events are missing.
    AwaitingRenewal,
    /// The scan has reached the end of the history.
    Finished,
}

/// It holds at most one segment, so a slow subscriber costs little more than the pages in its link's buffers.
pub(crate) struct Subscription {
    pub audience: Audience,
    pub lease: Lease,
    /// The end of the last page.
    sent: Cursor,
    /// `incomplete_segment` holds the events from `sent` to before this cursor.
    scanned: Cursor,
    incomplete_segment: SegmentWriter,
    /// The start of a block, and an offset in it that no record from `scanned` on precedes.
    scan_hint: (Cursor, usize),
    /// The end and the cost of each unacknowledged page.
    unacknowledged: VecDeque<(Cursor, usize)>,
    unacknowledged_bytes: usize,
    /// When the scan last answered, or `None` if it has not answered the latest request.
    response_time: Option<Instant>,
}

impl Subscription {
    pub fn new(audience: Audience, cursor: Cursor, lease: Lease) -> Self {
        Self {
            audience,
            lease,
            sent: cursor,
            scanned: cursor,
            incomplete_segment: SegmentWriter::default(),
            scan_hint: (Cursor::default(), 0),
            unacknowledged: VecDeque::new(),
            unacknowledged_bytes: 0,
            response_time: None,
        }
    }

    /// Handles a further request of the same attempt, which acknowledges the pages before `cursor`.
    pub fn renew_lease(&mut self, cursor: Cursor, lease: Lease) {
        while let Some((_, cost)) = self.unacknowledged.pop_front_if(|(end, _)| *end <= cursor) {
            self.unacknowledged_bytes -= cost;
        }
        self.lease = lease;
        self.response_time = None;
    }

    /// Makes the scan skip what the subscriber has received from other replicas.
    pub fn skip_to(&mut self, cursor: Cursor) {
        if cursor >= self.scanned {
            self.incomplete_segment = SegmentWriter::default();
            self.sent = cursor;
            self.scanned = cursor;
        }
    }

    /// Prepares a scan, given that there is no event from the end of the last page to before `cursor`.
    pub fn resume_scan(&mut self, cursor: Cursor) {
        self.scanned = self.sent.max(cursor);
    }

    pub fn get_sent_end(&self) -> Cursor {
        self.sent
    }

    pub fn is_expired(&self, now: Instant) -> bool {
        now > self.lease.renewal_time + LEASE_DURATION
    }

    pub fn has_window(&self) -> bool {
        self.unacknowledged_bytes < self.lease.window_bytes
    }

    /// Returns the next page. `segments` are all that precede `end`, in the form that the lease asks for.
    pub fn create_page(
        &mut self,
        history: &History,
        end: Cursor,
        segments: Vec<Segment>,
        trace: Option<PageTrace>,
    ) -> StreamResponse {
        let end = self.sent.max(end);
        let page = Page {
            attempt: self.lease.attempt,
            start: self.sent,
            end,
            timestamp: if end == history.get_end() {
                history.get_timestamp()
            } else {
                Timestamp(0)
            },
            segments,
            trace,
        };

        self.sent = page.end;
        if let cost @ 1.. = page.get_cost() {
            self.unacknowledged.push_back((page.end, cost));
            self.unacknowledged_bytes += cost;
        }
        StreamResponse::Page(page)
    }

    /// Scans up to one block or one page, and returns the response that is due.
    pub fn advance_scan(
        &mut self,
        history: &mut History,
        now: Instant,
    ) -> (ScanState, Option<StreamResponse>) {
        let partition_index = history.partition_map.find_partition_index(self.audience);
        let state = if self.scanned >= history.get_end() {
            ScanState::Finished
        } else if !self.has_window() {
            ScanState::AwaitingRenewal
        } else {
            match history.look_up_records(partition_index, self.scanned) {
                Lookup::Records {
                    start,
                    end,
                    records,
                } => {
                    self.scan_block(start, end, records);
                    if self.scanned < history.get_end() {
                        ScanState::Runnable
                    } else {
                        ScanState::Finished
                    }
                }
                Lookup::Pending => ScanState::AwaitingRead,
                Lookup::Gap { end } if self.sent == self.get_complete_end() => {
                    return (
                        ScanState::AwaitingRenewal,
                        Some(StreamResponse::Gap {
                            start: self.sent,
                            end,
                        }),
                    );
                }
                // The range before the gap is reported first.
                Lookup::Gap { .. } => {
                    self.response_time = None;
                    ScanState::Runnable
                }
            }
        };

        let mut segments = self.incomplete_segment.take_segments(self.scanned);
        let is_due = self
            .response_time
            .is_none_or(|time| now >= time + PROGRESS_INTERVAL);
        if segments.is_empty() && !is_due && state != ScanState::Finished {
            return (state, None);
        }

        if self.lease.detail == Detail::Digests {
            segments = segments.iter().map(Segment::summarize).collect();
        }
        self.response_time = Some(now);
        (
            state,
            Some(self.create_page(history, self.get_complete_end(), segments, None)),
        )
    }

    /// Returns the end of the scanned range, without a segment that continues in the next block.
    fn get_complete_end(&self) -> Cursor {
        self.incomplete_segment
            .get_first_cursor()
            .unwrap_or(self.scanned)
    }

    /// Collects this subscription's events in the block from `start` to `end`, up to [`PAGE_BYTES`] or the window.
    fn scan_block(&mut self, start: Cursor, end: Cursor, records: &[u8]) {
        let mut offset = if self.scan_hint.0 == start {
            self.scan_hint.1
        } else {
            0
        };
        let first = std::mem::replace(&mut self.scanned, end);
        let page_bytes = PAGE_BYTES.min(self.lease.window_bytes);

        for record in RecordReader(records.get(offset..).unwrap_or_default()) {
            if record.audience == self.audience && record.cursor >= first {
                let writer = &mut self.incomplete_segment;
                if writer.get_length() >= page_bytes && writer.is_segment_start(record.cursor) {
                    self.scanned = record.cursor;
                    break;
                }
                writer.add_event(record.cursor, record.encoded_event);
            }
            offset += record.encoded.len();
        }
        self.scan_hint = (start, offset);
    }
}
