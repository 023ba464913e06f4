//! The trading days of the past, as far as the trade record needs them. No result depends on them.

use kestrel_memory::Slot;
use kestrel_protocol::ids::{RulesVersion, Timestamp};
use serde::{Deserialize, Serialize};

use super::expiries::Expiry;
use super::{Market, MarketChange};
use crate::{Book, Date, MarketStatus};

/// What the schedule cannot tell after it has changed.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastDates {
    /// No later trading day has been open.
    opened_date: Date,
    /// The trading date before its latest advance.
    closed_date: Date,
}

impl Market {
    /// Returns the trading day on which the due `expiry` has ended its orders.
    fn compute_expiry_date(&self, expiry: Expiry) -> Date {
        let (schedule, holidays) = (&self.rules.schedule, &self.rules.holidays);
        let closed_date = self.past_dates.map(|dates| dates.closed_date);
        let has_traded = |date: &Date| {
            Some(*date) == closed_date
                || schedule.weekdays.contains(&date.get_weekday()) && !holidays.contains(date)
        };
        let date = match expiry {
            Expiry::Day(date) => date,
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
    /// Call it after the status has changed from `previous`.
    pub(super) fn update_past_dates(&mut self, previous: MarketStatus) {
        if self.store.rules_version < RulesVersion::V4 {
            return;
        }
        let market = &self.store.market;
        let previous_date = if previous == MarketStatus::INITIAL {
            Date(0)
        } else {
            previous.trading_date
        };
        let mut dates = market.past_dates.unwrap_or(PastDates {
            opened_date: previous_date,
            closed_date: Date(0),
        });
        if market.status.is_open {
            dates.opened_date = dates.opened_date.max(market.status.trading_date);
        }
        if market.status.trading_date > previous_date {
            dates.closed_date = previous_date;
        }
        self.change_market(MarketChange::PastDates(Some(dates)));
    }

    /// Returns the latest trading day that can have been open so far, or `None` before the first trading day.
    pub fn find_opened_date_max(&self) -> Option<Date> {
        let status = self.get_market_status()?;
        let past_dates = self.store.market.past_dates;
        Some(past_dates.map_or(status.trading_date, |dates| dates.opened_date))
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
