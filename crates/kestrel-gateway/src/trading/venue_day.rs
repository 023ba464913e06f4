//! The venue's trading day, which decides when a ClOrdID may be used again, and how long an order may be pending.

use kestrel_book::{Date, MarketInfo, MarketStatus, Operation, TimeInForce, TradingDay};
use kestrel_protocol::ids::Timestamp;

use super::orders::PendingRequest;
use crate::store::SessionStore;

/// How far before the next opening a closed venue's latest trading day is searched: 31 days.
const SEARCHED_PERIOD_US: u64 = 31 * 86_400_000_000;
/// An order that arrives this long before the opening, by the gateway's clock, may still be meant for that day.
const OPENING_TOLERANCE_US: u64 = 120_000_000;

/// The venue's latest trading day that has opened. The cluster's status lags by a second, or by an outage, so the
/// clock decides when the next day begins.
#[derive(Clone, Copy, Default)]
pub struct VenueDay {
    /// The status from which the other fields were computed.
    status: Option<MarketStatus>,
    /// The date and the opening of that day, by the current schedule.
    opened_day: Option<(Date, Timestamp)>,
    /// The latest date on which the book has been open, and its opening by the schedule of that time.
    pub first_opening: Option<(Date, Timestamp)>,
    /// The date and the opening of the day after `opened_day`.
    next_day: Option<(Date, Timestamp)>,
    /// The close of the day before that of `status`.
    previous_close: Timestamp,
    /// The close of the day before `opened_day`.
    pub close_before_opening: Timestamp,
    /// The day after that of `status`.
    following_day: Option<TradingDay>,
}

impl VenueDay {
    pub fn is_known(&self) -> bool {
        self.status.is_some()
    }

    pub fn set_market(&mut self, MarketInfo { status, rules }: &MarketInfo) {
        if self.status.replace(*status) == Some(*status) || *status == MarketStatus::INITIAL {
            return;
        }

        let find_day = |time| rules.schedule.find_trading_day(&rules.holidays, time);
        let mut day = find_day(Timestamp(
            status.opens_at.0.saturating_sub(SEARCHED_PERIOD_US),
        ));
        while day.closes_at < status.closes_at {
            self.opened_day = Some((day.date, day.opens_at));
            self.close_before_opening = std::mem::replace(&mut self.previous_close, day.closes_at);
            day = find_day(day.closes_at);
        }

        let following_day = *self.following_day.insert(find_day(status.closes_at));
        self.next_day = Some((status.trading_date, status.opens_at));
        if status.is_open {
            self.close_before_opening = self.previous_close;
            self.opened_day = self
                .next_day
                .replace((following_day.date, following_day.opens_at));
        }
    }

    /// Sets `opening` to that of the latest trading date that has opened at `now`, unless it has that date already.
    pub fn update_opening(&self, opening: &mut Option<(Date, Timestamp)>, now: Timestamp) {
        let latest = self.find_passed_opening(now).or(self.opened_day);
        if let Some((first_date, first_time)) = self.first_opening
            && opening.is_none_or(|(date, time)| {
                date < first_date || date == first_date && first_time < time
            })
        {
            *opening = self.first_opening;
        }
        let is_current = opening
            .zip(latest)
            .is_some_and(|((date, time), (latest_date, _))| {
                // A new holiday moves the latest date back, and so does a step back of the clocks.
                date == latest_date || date > latest_date && time <= now
            });
        if !is_current {
            *opening = latest;
        }
    }

    /// Makes `request` expire at the end of its day, if it is an order for one day.
    pub fn limit_expiry(
        &self,
        request: &mut PendingRequest,
        now: Timestamp,
        original_time: Option<Timestamp>,
    ) {
        if let Operation::New(order) = request.operation
            && (order.price.is_none()
                || matches!(
                    order.time_in_force,
                    TimeInForce::Day | TimeInForce::Ioc | TimeInForce::Fok
                ))
        {
            let deadline = self.find_order_deadline(now, original_time);
            request.expiry = request.expiry.into_iter().chain(deadline).min();
        }
    }

    /// Applies [`Self::limit_expiry`] to the requests that an earlier release has left pending in `store`.
    pub fn limit_undated_requests(&self, store: &mut SessionStore, now: Timestamp) {
        if let Some(time) = store.counters.undated_request_time.take() {
            for (key, mut request) in Vec::from_iter(store.iter_rows(..)) {
                self.limit_expiry(&mut request, now, Some(time));
                store.put_row(key, &request);
            }
        }
    }

    /// Returns the last instant at which an order for one day may execute, if it is received at `now`. A resend has an
    /// `original_time`.
    fn find_order_deadline(
        &self,
        now: Timestamp,
        original_time: Option<Timestamp>,
    ) -> Option<Timestamp> {
        let (status, following_day) = self.status.zip(self.following_day)?;
        let time = original_time.map_or(now, |time| time.min(now));
        let hours = [
            (status.opens_at, status.closes_at),
            (following_day.opens_at, following_day.closes_at),
        ];
        let tolerance_end = Timestamp(now.0 + OPENING_TOLERANCE_US);
        let end_time = match hours.into_iter().find(|(_, closes_at)| time < *closes_at) {
            _ if original_time.is_some_and(|time| time < self.previous_close) => {
                self.previous_close
            }
            Some((opens_at, _)) if tolerance_end < opens_at => opens_at,
            Some((_, closes_at)) => closes_at,
            None => tolerance_end,
        };
        Some(Timestamp(end_time.0 - 1))
    }

    /// Returns the trading date at `now`, or the next one while the venue is closed.
    pub fn get_trading_date(&self, now: Timestamp) -> Option<Date> {
        match (self.status?, self.next_day) {
            (status, Some((next_date, _))) if now >= status.closes_at => Some(next_date),
            (status, _) => Some(status.trading_date),
        }
    }

    /// Returns the next opening if `now` has passed it.
    fn find_passed_opening(&self, now: Timestamp) -> Option<(Date, Timestamp)> {
        self.next_day.filter(|(_, time)| *time <= now)
    }

    pub fn is_open(&self, now: Timestamp) -> bool {
        self.status.is_some_and(|status| status.is_open) || self.find_passed_opening(now).is_some()
    }
}
