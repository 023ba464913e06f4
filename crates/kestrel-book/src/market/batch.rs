//! What the passage of batch time does: it opens and closes the venue, lapses leases and removes orders.

use kestrel_protocol::ids::{RulesVersion, Timestamp};
use kestrel_protocol::state_machine::{Audience, EventSink};

use super::state::Clock;
use super::state::LeaseEnding;
use super::{MarketChange, compute_removal_budget};
use crate::book::{Book, Call};
use crate::{CancelReason, EventKind, MarketStatus};

/// A healthy cluster orders a batch every second. A longer step of batch time is an outage or a step of the clocks.
pub const OUTAGE_GAP_US: u64 = 1_500_000;
/// Covers a renewal interval of 1 s, a censoring primary's replacement, and a view change.
const LEASE_MARGIN_US: u64 = 3_000_000;
/// The longest grace period after a step that a permitted difference between two primaries' clocks can cause. Such steps recur
/// with the rotation, so it is shorter than a term. It equals the default minimum timeout.
pub const CLOCK_STEP_GRACE_US: u64 = 7_000_000;

/// Returns the shortest lease. One primary can move batch time from `-clock_skew_max_us` to `+clock_skew_max_us`.
pub fn compute_lease_timeout_min_us(clock_skew_max_us: u64) -> u64 {
    (clock_skew_max_us.saturating_mul(2)).saturating_add(LEASE_MARGIN_US)
}

impl Book {
    pub(crate) fn advance_time(&mut self, call: &mut Call<impl EventSink>, clock_skew_max_us: u64) {
        let timestamp = call.context.timestamp;
        let previous = self.store.market.clock;
        let step_us = timestamp.0.checked_sub(previous.timestamp.0);
        let mut clock = Clock {
            timestamp,
            lease_timeout_min_us: compute_lease_timeout_min_us(clock_skew_max_us),
            ..previous
        };
        match step_us {
            Some(step_us @ ..=OUTAGE_GAP_US) => {
                clock.elapsed_us = clock.elapsed_us.saturating_add(step_us);
            }
            Some(step_us)
                if step_us - OUTAGE_GAP_US <= clock_skew_max_us.saturating_mul(2)
                    && self.store.rules_version >= RulesVersion::V4 =>
            {
                let grace_us = clock.lease_timeout_min_us.min(CLOCK_STEP_GRACE_US);
                clock.grace_end_us = clock
                    .grace_end_us
                    .max(clock.elapsed_us.saturating_add(grace_us));
            }
            _ => clock.grace_end_us = clock.elapsed_us.saturating_add(clock.lease_timeout_min_us),
        }
        self.change_market(MarketChange::Clock(clock));

        let status = self.store.market.status;
        let phase_end = if status.is_open {
            status.closes_at
        } else {
            status.opens_at
        };
        if step_us.is_none() || timestamp >= phase_end {
            self.update_status_after(call, status.is_halted, previous.timestamp);
        }

        let budget = compute_removal_budget(step_us.unwrap_or(0), self.store.rules_version);
        // An overdue lease must not leave its orders trading. `CONTROLS_PER_FIRM_MAX` bounds the lapses.
        let is_lapse_limited = self.store.rules_version < RulesVersion::V4;
        self.lapse_leases(if is_lapse_limited { budget } else { usize::MAX });
        self.remove_backlog(call, budget);
        self.update_expiry_cutoff();
        self.store.market.may_have_backlog = self.has_backlog();
        if !self.store.market.may_have_backlog {
            self.store.market.skip_index.clear();
        }
    }

    /// Computes the phase from the schedule, and announces it if it has changed.
    pub(super) fn update_status(&mut self, call: &mut Call<impl EventSink>, is_halted: bool) {
        self.update_status_after(call, is_halted, self.store.market.clock.timestamp);
    }

    /// Like [`Self::update_status`], for a previous phase that has lasted through `last_timestamp`.
    fn update_status_after(
        &mut self,
        call: &mut Call<impl EventSink>,
        is_halted: bool,
        last_timestamp: Timestamp,
    ) {
        let market = &self.store.market;
        let now = market.clock.timestamp;
        let day = (market.rules.schedule).find_trading_day(&market.rules.holidays, now);
        let status = MarketStatus {
            is_open: day.opens_at <= now,
            is_halted,
            trading_date: day.date,
            opens_at: day.opens_at,
            closes_at: day.closes_at,
        };

        let previous = market.status;
        if status != previous && previous != MarketStatus::INITIAL {
            call.emit_event(Audience::Public, || EventKind::MarketStatus(status));
        }
        self.update_past_dates(last_timestamp, status);
        self.change_market(MarketChange::Status(status));
        self.update_expiry_cutoff();
        self.store.market.may_have_backlog = true;
    }

    /// Lapses up to `budget` leases, the most overdue first.
    fn lapse_leases(&mut self, mut budget: usize) {
        let clock = self.store.market.clock;
        while budget > 0
            && clock.elapsed_us >= clock.grace_end_us
            && let Some(&(deadline_us, scope)) = self.store.market.lease_deadlines.first()
            && deadline_us <= clock.elapsed_us
        {
            budget -= 1;
            let mut control = self.store.market.get_control(scope);
            control.lease_deadline_us = None;
            if control.lease_ending.take() != Some(LeaseEnding::KeepsOrders) {
                control.removal.get_or_insert(CancelReason::Disconnect);
            }
            self.change_market(MarketChange::Control(scope, control));
        }
    }
}
