//! One subscription: a position in a partition, and the pages that the subscriber has not acknowledged.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use kestrel_protocol::codec;
use kestrel_protocol::ids::Timestamp;
use kestrel_protocol::state_machine::Audience;
use kestrel_protocol::stream::{Cursor, PAGE_BYTES, Page, PageEvent, StreamResponse, WINDOW_BYTES};

use crate::history::{History, Lookup};

/// Least time between pages that only report progress.
pub(crate) const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// A subscription ends when it has not been renewed for this long. Subscribers renew twice a second.
const LEASE_DURATION: Duration = Duration::from_secs(5);

/// It holds no events, so a slow subscriber costs only the pages in its link's buffers.
pub(crate) struct Subscription {
    audience: Audience,
    partition_index: usize,
    attempt: u32,
    /// The end of the last page.
    sent: Cursor,
    /// There is no event for `audience` from `sent` to before this cursor.
    scanned: Cursor,
    /// The start of a block, and an offset in it that no record from `scanned` on precedes.
    scan_hint: (Cursor, usize),
    /// The end and the cost of each unacknowledged page.
    unacknowledged: VecDeque<(Cursor, usize)>,
    unacknowledged_bytes: usize,
    renewal_time: Instant,
    /// `None` if the subscriber's latest request has not been answered.
    response_time: Option<Instant>,
}

impl Subscription {
    pub fn new(
        audience: Audience,
        partition_index: usize,
        cursor: Cursor,
        attempt: u32,
        now: Instant,
    ) -> Self {
        Self {
            audience,
            partition_index,
            attempt,
            sent: cursor,
            scanned: cursor,
            scan_hint: (Cursor::default(), 0),
            unacknowledged: VecDeque::new(),
            unacknowledged_bytes: 0,
            renewal_time: now,
            response_time: None,
        }
    }

    /// Handles a further `StreamRequest::Subscribe`.
    pub fn renew_lease(&mut self, cursor: Cursor, attempt: u32, now: Instant) {
        if attempt > self.attempt {
            *self = Self::new(self.audience, self.partition_index, cursor, attempt, now);
        }
        while let Some((_, cost)) = self.unacknowledged.pop_front_if(|(end, _)| *end <= cursor) {
            self.unacknowledged_bytes -= cost;
        }
        self.sent = self.sent.max(cursor);
        self.scanned = self.scanned.max(cursor);
        (self.renewal_time, self.response_time) = (now, None);
    }

    pub fn is_expired(&self, now: Instant) -> bool {
        now > self.renewal_time + LEASE_DURATION
    }

    /// Scans up to one block or one page. Returns the response that is due, and whether more can be scanned at once.
    pub fn poll_response(
        &mut self,
        history: &mut History,
        now: Instant,
    ) -> (Option<StreamResponse>, bool) {
        let mut events = Vec::new();
        let mut has_more = false;
        if self.scanned < history.get_end() && self.unacknowledged_bytes < WINDOW_BYTES {
            match history.look_up_records(self.partition_index, self.scanned) {
                Lookup::Records {
                    start,
                    end,
                    records,
                } => {
                    self.scan_block(start, end, records, &mut events);
                    has_more = self.scanned < history.get_end();
                }
                Lookup::Pending => {}
                Lookup::Gap { end } if self.sent == self.scanned => {
                    let is_due = self.response_time.is_none();
                    self.response_time.get_or_insert(now);
                    return (
                        is_due.then_some(StreamResponse::Gap {
                            start: self.sent,
                            end,
                        }),
                        false,
                    );
                }
                // The range before the gap is reported first.
                Lookup::Gap { .. } => self.response_time = None,
            }
        }
        let is_due = |time: Instant| self.sent < self.scanned && now >= time + PROGRESS_INTERVAL;
        if events.is_empty() && !self.response_time.is_none_or(is_due) {
            return (None, has_more);
        }
        let timestamp = if self.scanned >= history.get_end() {
            history.get_timestamp()
        } else {
            Timestamp(0)
        };
        let page = Page {
            start: self.sent,
            end: self.scanned,
            timestamp,
            events: events.into(),
        };
        if page.get_cost() > 0 {
            self.unacknowledged.push_back((page.end, page.get_cost()));
            self.unacknowledged_bytes += page.get_cost();
        }
        (self.sent, self.response_time) = (self.scanned, Some(now));
        (Some(StreamResponse::Page(page)), has_more)
    }

    /// Appends this subscription's events in the block from `start` to `end` to `events`, up to [`PAGE_BYTES`].
    fn scan_block(&mut self, start: Cursor, end: Cursor, records: &[u8], events: &mut Vec<u8>) {
        let mut remainder = &records[if self.scan_hint.0 == start {
            self.scan_hint.1
        } else {
            0
        }..];
        let first = std::mem::replace(&mut self.scanned, end);
        while let Ok(audience) = codec::decode_prefix::<Audience>(&mut remainder) {
            let encoded = remainder;
            let event: PageEvent<'_> =
                codec::decode_prefix(&mut remainder).expect("the history encoded the record");
            if audience == self.audience && event.cursor >= first {
                events.extend_from_slice(&encoded[..encoded.len() - remainder.len()]);
                if events.len() >= PAGE_BYTES {
                    self.scanned = event.cursor.next();
                    break;
                }
            }
        }
        self.scan_hint = (start, records.len() - remainder.len());
    }
}
