//! The trading days of the past, as far as the trade record and `GetFirstOpening` need them.

use kestrel_memory::Slot;
use kestrel_protocol::ids::{RulesVersion, Timestamp};
use serde::{Deserialize, Serialize};

use super::expiries::Expiry;
use super::{Market, MarketChange};
use crate::{Book, Date, MarketStatus};

/// Beyond it, the two earliest periods are merged.
const PERIOD_COUNT_MAX: usize = 16;

/// Bounds the trading dates and the timestamps of some past batches. Both ranges are inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastPeriod {
    pub first_date: Date,
    pub last_date: Date,
    pub first_timestamp: Timestamp,
    pub last_timestamp: Timestamp,
    /// False only if none of those batches can have had a trade.
    pub was_open: bool,
}

impl PastPeriod {
    /// Returns the period of a history of which only the last `date` and `timestamp` are known.
    pub fn from_end(date: Date, timestamp: Timestamp) -> Self {
        Self {
            first_date: Date(0),
            last_date: date,
            first_timestamp: Timestamp(0),
            last_timestamp: timestamp,
            was_open: true,
        }
    }

    pub fn contains_date(&self, date: Date) -> bool {
        (self.first_date..=self.last_date).contains(&date)
    }

    fn merge_period(&mut self, other: Self) {
        self.first_date = self.first_date.min(other.first_date);
        self.last_date = self.last_date.max(other.last_date);
        self.first_timestamp = self.first_timestamp.min(other.first_timestamp);
        self.last_timestamp = self.last_timestamp.max(other.last_timestamp);
        self.was_open |= other.was_open;
    }
}

/// What the schedule and the clock cannot tell after a change of the schedule or a step back.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastDates {
    /// In the order of their dates.
    periods: Vec<PastPeriod>,
    /// The trading date before its latest advance.
    closed_date: Date,
    /// The latest trading date on which the venue has been open, and its `opens_at` when it opened.
    first_opening: Option<(Date, Timestamp)>,
}

impl PastDates {
    fn from_period(period: PastPeriod) -> Self {
        Self {
            periods: vec![period],
            closed_date: Date(0),
            first_opening: None,
        }
    }

    fn add_batch(&mut self, status: MarketStatus, timestamp: Timestamp) {
        let (periods, date) = (&mut self.periods, status.trading_date);
        if status.is_open && self.first_opening.is_none_or(|(other, _)| other != date) {
            self.first_opening = Some((date, status.opens_at));
        }
        let added = PastPeriod {
            first_date: date,
            last_date: date,
            first_timestamp: timestamp,
            last_timestamp: timestamp,
            was_open: status.is_open,
        };
        let index = periods.partition_point(|period| period.last_date < date);
        match periods.get_mut(index) {
            Some(period) if period.contains_date(date) => period.merge_period(added),
            _ => periods.insert(index, added),
        }
        if periods.len() > PERIOD_COUNT_MAX {
            let earliest = periods.remove(0);
            periods[0].merge_period(earliest);
        }
    }
}

impl Market {
    /// Returns `past_dates`, extended by the current phase through `timestamp`. It is `None` before the first trading day.
    fn extend_past_dates(&self, timestamp: Timestamp) -> Option<PastDates> {
        if self.status == MarketStatus::INITIAL {
            return None;
        }
        let mut dates = self.past_dates.clone().unwrap_or_else(|| {
            PastDates::from_period(PastPeriod::from_end(self.status.trading_date, timestamp))
        });
        dates.add_batch(self.status, timestamp);
        Some(dates)
    }

    /// Returns the trading day on which the due `expiry` has ended its orders.
    fn compute_expiry_date(&self, expiry: Expiry) -> Date {
        let (schedule, holidays) = (&self.rules.schedule, &self.rules.holidays);
        let closed_date = self.past_dates.as_ref().map(|dates| dates.closed_date);
        let has_traded = |date: &Date| {
            Some(*date) == closed_date
                || schedule.weekdays.contains(&date.get_weekday()) && !holidays.contains(date)
        };
        let date = match expiry {
            Expiry::Day(date) | Expiry::ClosedDay(date) => date,
            Expiry::Date(date) => (0..=date.0).map(Date).rfind(has_traded).unwrap_or(date),
            Expiry::Time(time) if time > self.status.opens_at => self.status.trading_date,
            Expiry::Time(time) => {
                let last_valid_time = Timestamp(time.0.saturating_sub(1));
                schedule.find_trading_day(holidays, last_valid_time).date
            }
        };
        date.min(self.status.trading_date)
    }
}

impl Book {
    /// Call it before the status changes to `next`. The current one has lasted through `last_timestamp`.
    pub(super) fn update_past_dates(&mut self, last_timestamp: Timestamp, next: MarketStatus) {
        if self.store.rules_version < RulesVersion::V4 {
            return;
        }
        let market = &self.store.market;
        let now = market.clock.timestamp;
        let mut dates = market.extend_past_dates(last_timestamp).unwrap_or_else(|| {
            PastDates::from_period(PastPeriod {
                was_open: next.is_open,
                ..PastPeriod::from_end(next.trading_date, now)
            })
        });
        dates.add_batch(next, now);
        if market.status != MarketStatus::INITIAL && next.trading_date > market.status.trading_date
        {
            dates.closed_date = market.status.trading_date;
        }
        self.change_market(MarketChange::PastDates(Some(dates)));
    }

    /// Returns periods that together contain every batch so far, or `None` before the first trading day. They do not
    /// show a step back of the clocks under the rules before version 4.
    pub fn list_past_periods(&self) -> Option<Vec<PastPeriod>> {
        let market = &self.store.market;
        Some(market.extend_past_dates(market.clock.timestamp)?.periods)
    }

    pub(crate) fn find_first_opening(&self) -> Option<(Date, Timestamp)> {
        let market = &self.store.market;
        market
            .extend_past_dates(market.clock.timestamp)?
            .first_opening
    }

    /// Returns the earliest trading day of which ended orders still await their expiry event.
    pub fn find_first_expiry_date(&self) -> Option<Date> {
        let market = &self.store.market;
        let due_lists = self.store.expiries.iter_due_lists(market);
        let dates = due_lists.map(|(expiry, _)| market.compute_expiry_date(*expiry));
        dates.min()
    }

    /// Returns the trading day on which the expired order at `slot` has ended.
    pub(crate) fn compute_order_expiry_date(&self, slot: Slot) -> Date {
        let expiry = self.store.find_expiry(slot);
        (self.store.market).compute_expiry_date(expiry.expect("an expired order has an expiry"))
    }
}
