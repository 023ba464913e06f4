//! What one replica has stated about a stream, from the subscriber's cursor on.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Buf;

use super::{Cursor, Page, PageEvent, StreamEvent, WINDOW_BYTES};
use crate::codec;
use crate::ids::Timestamp;

/// Pages beyond this cost are dropped. A correct replica exceeds one window by less than a page, except after a restart.
const BUFFERED_BYTES_MAX: usize = 2 * WINDOW_BYTES;
/// Consumed pages are acknowledged at this cost, so that the replica's window never empties.
const ACKNOWLEDGEMENT_BYTES: usize = WINDOW_BYTES / 4;
/// Time between renewals of a subscription. It also bounds the time to notice a lost page or a restarted replica.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
/// Time between requests while the replica has never answered, or a page is missing.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// Requests at [`RETRY_INTERVAL`] to a replica that has never answered.
const INITIAL_RETRY_COUNT: u32 = 20;

#[derive(Default)]
pub(super) struct Source {
    /// The replica's answer to `GetRange`.
    pub range: Option<Range<Cursor>>,
    /// The events that the replica has said it lacks.
    pub gap: Option<Range<Cursor>>,
    pub has_refused: bool,
    pub has_reported_revocation: bool,
    /// The first event at or after the subscriber's cursor. The later ones are in `pages`.
    head: Option<StreamEvent>,
    /// Each page's cost, and its events that have not been decoded.
    pages: VecDeque<(usize, bytes::Bytes)>,
    buffered_bytes: usize,
    consumed_bytes: usize,
    /// The pages cover the stream without a gap from the subscriber's cursor to here.
    end: Cursor,
    timestamp: Timestamp,
    attempt: u32,
    is_page_missing: bool,
    last_request_time: Option<Duration>,
    request_count: u32,
}

impl Source {
    pub fn get_head(&self) -> Option<&StreamEvent> {
        self.head.as_ref()
    }

    /// Returns the cursor up to which the replica states that there is no event.
    pub fn get_empty_end(&self) -> Cursor {
        self.head.as_ref().map_or(self.end, |event| event.cursor)
    }

    /// Returns a batch timestamp through which the replica states that the subscriber has every event.
    pub fn get_complete_timestamp(&self) -> Timestamp {
        if self.head.is_none() {
            self.timestamp
        } else {
            Timestamp(0)
        }
    }

    /// Stores `page` if it extends the covered range. Its events need no validation: only agreement is believed.
    pub fn add_page(&mut self, page: Page, cursor: Cursor) {
        self.has_refused = false;
        if page.start > self.end.max(cursor)
            || self.buffered_bytes + page.get_cost() > BUFFERED_BYTES_MAX
        {
            self.is_page_missing = true;
            return;
        }
        self.timestamp = self.timestamp.max(page.timestamp);
        self.buffered_bytes += page.get_cost();
        if !page.events.is_empty() {
            self.pages.push_back((page.get_cost(), page.events));
        }
        if page.end > self.end {
            self.end = page.end;
            self.is_page_missing = false;
        }
        self.skip_to(cursor);
    }

    /// Discards the events before `cursor`.
    pub fn skip_to(&mut self, cursor: Cursor) {
        if self
            .head
            .as_ref()
            .is_some_and(|event| event.cursor >= cursor)
        {
            return;
        }
        self.head = None;
        while let Some((cost, events)) = self.pages.front_mut() {
            let mut remainder = &events[..];
            let mut decoded =
                std::iter::from_fn(|| codec::decode_prefix::<PageEvent<'_>>(&mut remainder).ok());
            if let Some(event) = decoded.find(|event| event.cursor >= cursor) {
                self.head = Some(StreamEvent {
                    cursor: event.cursor,
                    payload: events.slice_ref(event.payload),
                });
                events.advance(events.len() - remainder.len());
                return;
            }
            self.buffered_bytes -= *cost;
            self.consumed_bytes += *cost;
            self.pages.pop_front();
        }
    }

    /// Returns the time at which the next request is due.
    pub fn get_deadline(&self) -> Duration {
        let is_starting = self.end == Cursor::default() && self.request_count < INITIAL_RETRY_COUNT;
        let interval = if self.is_page_missing || is_starting {
            RETRY_INTERVAL
        } else {
            RENEWAL_INTERVAL
        };
        match self.last_request_time {
            Some(time) if self.consumed_bytes < ACKNOWLEDGEMENT_BYTES => time + interval,
            _ => Duration::ZERO,
        }
    }

    /// Makes a request due at once.
    pub fn expedite_request(&mut self) {
        self.last_request_time = None;
        self.request_count = 0;
    }

    /// Records a request at `now`, and returns its attempt number.
    pub fn begin_request(&mut self, now: Duration) -> u32 {
        self.attempt = self
            .attempt
            .saturating_add(u32::from(std::mem::take(&mut self.is_page_missing)));
        self.last_request_time = Some(now);
        self.request_count = self.request_count.saturating_add(1);
        self.consumed_bytes = 0;
        self.attempt
    }
}
