//! The flow control of one source of a stream (`journal/bug-stream-floods-slow-link.md`).
//!
//! Replies share the links with pages. The window of each source is what that source has delivered in about
//! [`QUEUE_DURATION`], so all windows together drain in that time at any bandwidth, and with any number of streams. While
//! the round trip is shorter than that, a full window about doubles with each one.

use std::collections::VecDeque;
use std::time::Duration;

use super::{Cursor, WINDOW_BYTES};

const QUEUE_DURATION: Duration = Duration::from_secs(1);
/// The smallest window of a source that catches up. A replica exceeds a window by less than one page.
const WINDOW_BYTES_MIN: usize = 4 << 10;
/// The smallest window of a source that has caught up, so that a burst of about 60 batches needs no round trip.
const CURRENT_WINDOW_BYTES_MIN: usize = 16 << 10;
/// A correct replica's window holds half as many pages. Further ones are merged with the last.
const PAGE_COUNT_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Window {
    /// The end and the cost of each received page that the subscriber's cursor has not passed.
    pages: VecDeque<(Cursor, usize)>,
    /// The cost of the pages that the next request acknowledges.
    consumed_bytes: usize,
    /// The acknowledged cost, which decays with the time constant [`QUEUE_DURATION`].
    recent_bytes: usize,
    /// The window in the latest request.
    bytes: usize,
    acknowledgement_time: Duration,
    /// When the latest page since then has arrived. Only the application has delayed it from there on.
    arrival_time: Option<Duration>,
}

impl Window {
    pub fn add_page(&mut self, end: Cursor, cost: usize, arrival_time: Option<Duration>) {
        if cost == 0 {
            return;
        }
        self.arrival_time = arrival_time;
        let is_full = self.pages.len() >= PAGE_COUNT_MAX;
        match self.pages.back_mut() {
            Some(last) if is_full => *last = (end, cost.saturating_add(last.1)),
            _ => self.pages.push_back((end, cost)),
        }
    }

    pub fn consume_pages(&mut self, cursor: Cursor) {
        while let Some((_, cost)) = self.pages.pop_front_if(|(end, _)| *end <= cursor) {
            self.consumed_bytes = self.consumed_bytes.saturating_add(cost);
        }
    }

    pub fn get_recent_bytes(&self) -> usize {
        self.recent_bytes
    }

    /// Credits the source with `bytes` that the link has recently delivered from a source that it replaces.
    pub fn raise_recent_bytes(&mut self, bytes: usize) {
        self.recent_bytes = self.recent_bytes.max(bytes);
    }

    /// Consumed pages are acknowledged at a quarter of the window, so that it never empties. A source that has caught
    /// up gets its larger window at once.
    pub fn is_acknowledgement_due(&self, is_current: bool) -> bool {
        self.consumed_bytes > self.bytes / 4 || is_current && self.bytes < CURRENT_WINDOW_BYTES_MIN
    }

    /// Returns the window for a request that is sent at `now`.
    pub fn acknowledge_pages(&mut self, is_current: bool, now: Duration) -> u32 {
        let start_time = std::mem::replace(&mut self.acknowledgement_time, now);
        let end_time = self.arrival_time.take().unwrap_or(now);
        let elapsed = end_time.saturating_sub(start_time);
        let total_bytes = self
            .recent_bytes
            .saturating_add(std::mem::take(&mut self.consumed_bytes));
        let recent_bytes = total_bytes as u128 * QUEUE_DURATION.as_micros()
            / (QUEUE_DURATION + elapsed).as_micros();
        self.recent_bytes = recent_bytes.min(WINDOW_BYTES as u128) as usize;
        self.bytes = self.recent_bytes.max(if is_current {
            CURRENT_WINDOW_BYTES_MIN
        } else {
            WINDOW_BYTES_MIN
        });
        self.bytes as u32
    }
}
