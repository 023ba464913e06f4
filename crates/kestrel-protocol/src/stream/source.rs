//! What one replica has stated about a stream, from the subscriber's cursor on, and when to send it a request.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::window::Window;
use super::{
    Cursor, Detail, HistoryStart, Page, Segment, StreamRequest, StreamResponse, Topic, WINDOW_BYTES,
};
use crate::ids::Timestamp;

/// Pages beyond this cost are dropped. A correct replica exceeds one window by less than a page, except after a restart.
pub(super) const BUFFERED_BYTES_MAX: usize = 2 * WINDOW_BYTES;
/// Time between renewals of a subscription. The answers are the only messages of an idle stream.
pub(super) const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// Time until a request is repeated. It doubles with each unanswered one, up to [`RENEWAL_INTERVAL`].
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// After this many unanswered requests, a replica is silent. Its refusals no longer count, because they may be outdated.
const STALE_REQUEST_COUNT: u32 = 4;
/// After this many, it has dropped the subscription. A new one begins at the current cursor once it answers.
const EXPIRED_REQUEST_COUNT: u32 = 10;

/// This many requests take about five seconds.
const OTHER_HISTORY_COUNT_MIN: u32 = 10;

/// The timestamp of the last batch before `end`.
#[derive(Clone, Copy)]
pub(super) struct Progress {
    pub end: Cursor,
    pub timestamp: Timestamp,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Refusal {
    TooManySubscriptions,
    Revoked,
}

struct BufferedSegment {
    segment: Segment,
    cost: usize,
    /// The progress in the latest page that has arrived before the next segment.
    progress: Option<Progress>,
}

#[derive(Default)]
pub(super) struct Source {
    /// `None` for a standby, which has no subscription.
    detail: Option<Detail>,
    /// The replica's answer to `GetRange`.
    pub range: Option<Range<Cursor>>,
    /// The recoveries that the latest response has named.
    pub history_starts: Vec<HistoryStart>,
    /// The consecutive responses about a history other than the subscriber's.
    pub other_history_count: u32,
    gap: Option<Range<Cursor>>,
    /// The refusal in the latest answer.
    refusal: Option<Refusal>,
    /// The segments that end after the subscriber's cursor.
    segments: VecDeque<BufferedSegment>,
    buffered_bytes: usize,
    pub window: Window,
    /// The pages cover the stream without a gap from the subscriber's cursor to here.
    end: Cursor,
    /// The latest progress before the first of `segments`.
    progress: Option<Progress>,
    /// The latest page reached the end of the replica's events.
    is_current: bool,
    attempt: u32,
    /// The cursor of the first request of `attempt`.
    attempt_start: Option<Cursor>,
    /// The replica's position is not the one that the subscriber needs, so the next request begins a new attempt.
    needs_restart: bool,
    request_number: u64,
    /// `None` if a request is due at once.
    request_time: Option<Duration>,
    unanswered_count: u32,
    /// The request that ends the subscription of a standby is due.
    needs_unsubscribe: bool,
    /// Pages of an ended subscription may be in transit until the replica answers the `Drain` that follows it. No new
    /// subscription begins before that, so a slow link holds at most one window of each replica.
    is_draining: bool,
    /// The number of the latest `Subscribe`.
    subscribe_number: u64,
    /// The replica has a new key, which has had no request yet. So a response can only be a queued one of the evicted key.
    is_replaced: bool,
}

impl Source {
    pub fn new() -> Self {
        Self {
            detail: Some(Detail::Events),
            ..Self::default()
        }
    }

    /// Discards everything that the replica's evicted key has stated.
    pub fn replace_key(&mut self) {
        *self = Self {
            detail: self.detail,
            request_number: self.request_number,
            is_replaced: true,
            ..Self::default()
        };
    }

    /// Discards what the replica has stated about an earlier history.
    pub fn discard_pages(&mut self) {
        let detail = self.detail;
        self.set_detail(None);
        self.set_detail(detail);
    }

    pub fn get_detail(&self) -> Option<Detail> {
        self.detail
    }

    /// A change to or from a standby discards the pages. An active source never goes from digests to events.
    pub fn set_detail(&mut self, detail: Option<Detail>) {
        if detail.is_some() != self.detail.is_some() {
            *self = Self {
                attempt: self.attempt.saturating_add(1),
                request_number: self.request_number,

                is_replaced: self.is_replaced,
                needs_unsubscribe: detail.is_none() || self.needs_unsubscribe,
                is_draining: detail.is_none() || self.is_draining,
                subscribe_number: self.subscribe_number,
                ..Self::default()
            };
        }
        if detail != self.detail {
            self.detail = detail;
            self.expedite_request();
        }
    }

    pub fn get_head(&self) -> Option<&Segment> {
        self.segments.front().map(|buffered| &buffered.segment)
    }

    /// Returns the cursor of the last buffered segment.
    pub fn get_last_claim(&self) -> Option<Cursor> {
        self.segments.back().map(|buffered| buffered.segment.first)
    }

    pub fn get_end(&self) -> Cursor {
        self.end
    }

    /// Returns the cursor up to which the replica states that there is no event.
    pub fn get_empty_end(&self) -> Cursor {
        self.get_head().map_or(self.end, |segment| segment.first)
    }

    pub fn get_progress(&self) -> Option<Progress> {
        self.progress
    }

    pub fn is_current(&self) -> bool {
        self.is_current
    }

    /// Returns the end of the gap at `cursor`, if the replica has recently reported one.
    pub fn get_gap_end(&self, cursor: Cursor) -> Option<Cursor> {
        let gap = self.gap.as_ref().filter(|gap| gap.contains(&cursor))?;
        (!self.is_silent()).then_some(gap.end)
    }

    /// Returns whether the replica has named only other histories for longer than it could lag.
    pub fn has_other_history(&self) -> bool {
        self.other_history_count.min(self.unanswered_count) >= OTHER_HISTORY_COUNT_MIN
    }

    pub fn is_silent(&self) -> bool {
        self.unanswered_count >= STALE_REQUEST_COUNT
    }

    pub fn get_refusal(&self) -> Option<Refusal> {
        self.refusal.filter(|_| !self.is_silent())
    }

    pub fn is_refusing(&self, cursor: Cursor) -> bool {
        self.get_refusal().is_some() || self.get_gap_end(cursor).is_some()
    }

    /// Returns whether the replica has sent a page since it was last a standby, and still answers without a refusal.
    pub fn is_serving(&self, cursor: Cursor) -> bool {
        self.end >= Cursor::GENESIS && !self.is_silent() && !self.is_refusing(cursor)
    }

    /// `cursor` is the subscriber's, once its start is known.
    pub fn handle_response(
        &mut self,
        response: StreamResponse,
        cursor: Option<Cursor>,
        arrival_time: Option<Duration>,
    ) {
        match (response, cursor) {
            _ if self.is_replaced => return,
            (StreamResponse::Drained { number }, _)
                if self.is_draining && number > self.subscribe_number =>
            {
                self.is_draining = false;
                if self.detail.is_some() {
                    self.expedite_request();
                }
            }
            _ if self.detail.is_none() => return,
            (StreamResponse::Revoked, _) => self.refusal = Some(Refusal::Revoked),
            (StreamResponse::Range { first, end }, None) => {
                self.range = Some(first..end);
                self.refusal = None;
            }
            (StreamResponse::Page(page), Some(cursor)) if page.attempt == self.attempt => {
                self.add_page(page, cursor, arrival_time)
            }
            (StreamResponse::Gap { start, end }, Some(cursor)) => {
                self.needs_restart |= start > self.end.max(cursor);
                self.gap = Some(start..end);
                self.skip_to(cursor);
            }
            (StreamResponse::TooManySubscriptions, _) => {
                self.refusal = Some(Refusal::TooManySubscriptions)
            }
            _ => return,
        }
        self.unanswered_count = 0;
    }

    /// Stores `page` if it extends the covered range. Its segments need no validation: only agreement is believed.
    fn add_page(&mut self, page: Page, cursor: Cursor, arrival_time: Option<Duration>) {
        let mut cost = page.get_cost();
        self.refusal = None;
        if page.start > self.end.max(cursor) || self.buffered_bytes + cost > BUFFERED_BYTES_MAX {
            self.needs_restart = true;
            return;
        }

        self.window.add_page(page.end, cost, arrival_time);
        // A restarted replica repeats segments. The first new one carries the cost of the whole page.
        for segment in page
            .segments
            .into_iter()
            .filter(|segment| segment.first >= self.end)
        {
            let cost = std::mem::take(&mut cost);
            self.buffered_bytes += cost;
            self.segments.push_back(BufferedSegment {
                segment,
                cost,
                progress: None,
            });
        }

        self.is_current = page.timestamp != Timestamp(0);
        if self.is_current && page.end >= self.end {
            let progress = Some(Progress {
                end: page.end,
                timestamp: page.timestamp,
            });
            match self.segments.back_mut() {
                Some(last) => last.progress = progress,
                None => self.progress = progress,
            }
        }

        self.end = self.end.max(page.end);
        self.gap.take_if(|gap| gap.start < page.end);
        self.skip_to(cursor);
    }

    /// Discards the segments that end at or before `cursor`.
    pub fn skip_to(&mut self, cursor: Cursor) {
        while let Some(buffered) = self
            .segments
            .pop_front_if(|buffered| buffered.segment.first.get_segment_end() <= cursor)
        {
            self.buffered_bytes -= buffered.cost;
            self.progress = buffered.progress.or(self.progress);
        }
        self.window.consume_pages(cursor);

        // The replica waits at the start of its gap until it is told that others have served it.
        self.needs_restart |= self.gap.take_if(|gap| gap.end <= cursor).is_some();
    }

    /// Makes the replica send from `cursor` on, without the pages before it.
    pub fn restart_at(&mut self, cursor: Cursor) {
        self.skip_to(cursor);
        self.needs_restart |= self.attempt_start.is_some() && self.end < cursor;
    }

    /// Returns the time at which the next request is due.
    pub fn get_deadline(&self) -> Duration {
        let Some(request_time) = self
            .request_time
            .filter(|_| !self.window.is_acknowledgement_due(self.is_current))
        else {
            return Duration::ZERO;
        };
        let interval = match self.unanswered_count.checked_sub(1) {
            _ if self.detail.is_none() => return Duration::MAX,
            Some(exponent) => RETRY_INTERVAL.saturating_mul(2u32.saturating_pow(exponent)),
            None if self.needs_restart => RETRY_INTERVAL,
            None => RENEWAL_INTERVAL,
        };
        request_time + interval.min(RENEWAL_INTERVAL)
    }

    /// Makes a request due at once.
    pub fn expedite_request(&mut self) {
        self.request_time = None;
    }

    /// Returns the request to send at `now`. `cursor` is the subscriber's, once its start is known.
    pub fn create_request(
        &mut self,
        topic: Topic,
        cursor: Option<Cursor>,
        now: Duration,
    ) -> StreamRequest {
        if self.unanswered_count == EXPIRED_REQUEST_COUNT && self.attempt_start.is_some() {
            (self.is_draining, self.needs_restart) = (true, true);
        }
        if std::mem::take(&mut self.needs_restart) {
            self.attempt_start = None;
            self.attempt = self.attempt.saturating_add(1);
        }
        self.is_replaced = false;
        self.request_number += 1;
        self.request_time = Some(now);
        self.unanswered_count = self.unanswered_count.saturating_add(1);
        let window_bytes = self.window.acknowledge_pages(self.is_current, now);

        match (cursor, self.detail) {
            _ if std::mem::take(&mut self.needs_unsubscribe) => {
                self.expedite_request();
                self.create_unsubscribe()
            }
            (Some(_), _) if self.is_draining => StreamRequest::Drain {
                number: self.request_number,
            },
            (None, _) | (_, None) => StreamRequest::GetRange(topic),
            (Some(cursor), Some(detail)) => {
                self.subscribe_number = self.request_number;
                StreamRequest::Subscribe {
                    number: self.request_number,
                    topic,
                    // Pages in transit stay unacknowledged, even if other replicas have delivered their events.
                    cursor: cursor.min(self.end.max(*self.attempt_start.get_or_insert(cursor))),
                    attempt: self.attempt,
                    detail,
                    window_bytes,
                }
            }
        }
    }

    pub fn create_unsubscribe(&self) -> StreamRequest {
        StreamRequest::Unsubscribe {
            number: self.request_number,
        }
    }
}
