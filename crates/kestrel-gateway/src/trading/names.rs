//! What a request's ClOrdID names on the current day, and whether a resend may be entered.

use kestrel_book::TimeInForce;
use kestrel_protocol::ids::Timestamp;

use super::orders::{NameUse, RetiredName, Retirement, SessionOrders};
use super::requests::{NEW_ORDER, Request};
use super::terms::parse_order;
use crate::message::Message;
use crate::reports::order_entry::{OrderEntry, OrderStatus};
use crate::tag;

/// Returns whether the TransactTime or the OrigSendingTime of the resend `message` precedes `start_time`.
fn is_original_before(message: &Message<'_>, start_time: Timestamp) -> bool {
    [tag::TRANSACT_TIME, tag::ORIG_SENDING_TIME]
        .into_iter()
        .any(|tag| message.get_time(tag).is_some_and(|time| time < start_time))
}

impl SessionOrders<'_> {
    /// Returns what `name` names, unless a new request may take it because its use has ended on an earlier day.
    pub(super) fn find_current_name(&self, name: &[u8], request: &Request<'_>) -> Option<NameUse> {
        self.find_name(name).filter(|name_use| match name_use {
            NameUse::Retired(name) => !self.is_reusable(name, request),
            _ => true,
        })
    }

    /// Returns whether the original of a resend, whose ClOrdID is free, has neither executed nor been refused.
    pub(super) fn is_provably_new(&self, request: &Request<'_>) -> bool {
        let counters = &self.store.counters;
        let is_first_delivery = self.is_first_delivery(request.message);
        match self.find_name(request.get_value(tag::CL_ORD_ID)) {
            Some(NameUse::Retired(name)) if name.retirement == Retirement::Refused => false,
            // A retransmission cannot repeat a use that precedes the sequence of its original.
            Some(NameUse::Retired(name)) => {
                is_first_delivery && name.reset_count != counters.decisions.reset_count
                    || self.is_first_use_of_day(&name, request)
            }
            _ => {
                is_first_delivery
                    || !counters.has_incomplete_history
                        && !is_original_before(request.message, counters.history_start_time)
            }
        }
    }

    /// Returns whether a ClOrdID without a stored order may name an order of this day that has executed.
    pub(super) fn may_name_unknown_order(
        &self,
        name_use: Option<&NameUse>,
        request: &Request<'_>,
    ) -> bool {
        match name_use {
            // Its request was abandoned, or its order is no longer remembered.
            Some(name_use) => name_use.get_order_id().is_some(),
            None => self.store.counters.missed_report_time >= Some(self.get_day_start(request)),
        }
    }

    /// A retransmission within the current sequence is delivered only if its original was not.
    fn is_first_delivery(&self, message: &Message<'_>) -> bool {
        let start_time = self.store.counters.sequence_start_time;
        !message.is_flag_set(tag::POSS_RESEND)
            && start_time.is_some()
            && message.get_time(tag::ORIG_SENDING_TIME) >= start_time
    }

    /// Returns whether `request` is an order of the current day, and the state would know a use that follows `name`.
    ///
    /// An engine may renew all times of a resend, so the terms must differ from those of the earlier order too.
    fn is_first_use_of_day(&self, name: &RetiredName, request: &Request<'_>) -> bool {
        let message = request.message;
        let day_start = self.get_day_start(request);
        let Some(entry) = self.find_named_order(name) else {
            return false;
        };
        let earlier = entry.order.state;
        let has_other_terms = parse_order(message, earlier.client_order_id).is_ok_and(|order| {
            // A replace has changed the quantity and the price that a superseded ClOrdID had.
            let earlier_quantity = earlier.open_quantity.0 + earlier.cumulative_quantity.0;
            (order.symbol, order.side) != (earlier.symbol, earlier.side)
                || name.retirement == Retirement::Closed
                    && (order.quantity.0, order.price) != (earlier_quantity, earlier.price)
        });

        request.get_type() == NEW_ORDER
            && has_other_terms
            && name.use_time >= self.store.counters.history_start_time
            && !is_original_before(message, day_start)
    }

    fn find_named_order(&self, name: &RetiredName) -> Option<OrderEntry> {
        self.find_order(name.order_id?)
    }

    fn is_reusable(&self, name: &RetiredName, request: &Request<'_>) -> bool {
        // The event of an expiry at the close can follow the next opening.
        let has_expired_at_close = |entry: OrderEntry| {
            name.retirement == Retirement::Closed
                && entry.status == OrderStatus::Expired
                && !matches!(entry.order.state.time_in_force, TimeInForce::Gtt(_))
        };
        name.use_time < self.get_day_start(request)
            || request.venue_day.is_open(request.now)
                && self
                    .find_named_order(name)
                    .is_some_and(has_expired_at_close)
    }

    /// Returns the time before which finished ClOrdIDs may be used again.
    fn get_day_start(&self, request: &Request<'_>) -> Timestamp {
        let Request { venue_day, now, .. } = *request;
        let opening_time = venue_day.find_passed_opening(now);
        // It is in the future after a step back of the clock.
        let reset_time = Some(self.store.counters.decisions.day_reset_time);
        opening_time
            .unwrap_or(venue_day.opening_time)
            .max(reset_time.filter(|time| *time <= now).unwrap_or_default())
    }
}
