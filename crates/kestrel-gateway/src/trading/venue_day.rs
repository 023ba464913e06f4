//! The venue's trading day, which decides when a ClOrdID may be used again.

use kestrel_book::{Date, MarketInfo, MarketStatus};
use kestrel_protocol::ids::Timestamp;

/// How far before the next opening a closed venue's latest trading day is searched: 31 days.
const SEARCHED_PERIOD_US: u64 = 31 * 86_400_000_000;

/// The venue's latest trading day that has opened. The cluster's status lags by a second, or by an outage, so the
/// clock decides when the next day begins.
#[derive(Clone, Copy, Default)]
pub struct VenueDay {
    /// The status from which the other fields were computed.
    status: Option<MarketStatus>,
    pub opening_time: Timestamp,
    /// The date and the opening of the day after it.
    next_day: Option<(Date, Timestamp)>,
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
        if status.is_open {
            self.opening_time = status.opens_at;
            let next_day = find_day(status.closes_at);
            self.next_day = Some((next_day.date, next_day.opens_at));
            return;
        }
        let mut day = find_day(Timestamp(
            status.opens_at.0.saturating_sub(SEARCHED_PERIOD_US),
        ));
        while day.closes_at < status.opens_at {
            self.opening_time = day.opens_at;
            day = find_day(day.closes_at);
        }
        self.next_day = Some((status.trading_date, status.opens_at));
    }

    /// Returns the trading date at `now`, or the next one while the venue is closed.
    pub fn get_trading_date(&self, now: Timestamp) -> Option<Date> {
        match (self.status?, self.next_day) {
            (status, Some((next_date, _))) if now >= status.closes_at => Some(next_date),
            (status, _) => Some(status.trading_date),
        }
    }

    /// Returns the next opening if `now` has passed it.
    pub fn find_passed_opening(&self, now: Timestamp) -> Option<Timestamp> {
        self.next_day
            .map(|(_, time)| time)
            .filter(|time| *time <= now)
    }

    pub fn is_open(&self, now: Timestamp) -> bool {
        self.status.is_some_and(|status| status.is_open) || self.find_passed_opening(now).is_some()
    }
}
