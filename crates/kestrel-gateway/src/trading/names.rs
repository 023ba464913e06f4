//! What a request's ClOrdID names on the current day, and whether a resend may be entered.
//!
//! The state calls a resend new, or an order unknown, only if it provably has every use that could contradict that.

use kestrel_book::TimeInForce;
use kestrel_protocol::ids::{Position, Timestamp};

use super::orders::{NameUse, RetiredName, Retirement, SessionOrders};
use super::requests::{NEW_ORDER, Request};
use super::terms::parse_order;
use crate::message::Message;
use crate::reports::order_entry::{OrderEntry, OrderStatus};
use crate::store::UseTime;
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

    /// Returns whether `request` may be about an order that has executed, although neither `name` nor its OrderID
    /// names a stored order on this day.
    pub(super) fn may_name_unknown_order(&self, name: &[u8], request: &Request<'_>) -> bool {
        let counters = &self.store.counters;
        let may_be_earlier_use = match self.find_name(name) {
            Some(NameUse::Retired(name)) if name.retirement == Retirement::Refused => false,
            Some(NameUse::Retired(name)) if self.is_reusable(&name, request) => {
                // The day may have opened earlier, under a schedule that no gateway has seen.
                let closed_hours = request.venue_day.close_before_opening..self.get_opening_time();
                self.find_named_order(&name).is_some_and(|entry| {
                    entry.is_open()
                        || entry.order.state.cumulative_quantity.0 > 0
                            && entry.status != OrderStatus::Expired
                            && closed_hours.contains(&name.get_use_time().time)
                })
            }
            // Its request was abandoned, or its order is no longer remembered.
            Some(name_use) => return name_use.get_order_id().is_some(),
            None => false,
        };
        let is_any_use_missing =
            counters.missed_report_time.is_some() || counters.forgotten_use.is_some();

        may_be_earlier_use
            || is_any_use_missing && request.message.get_number(tag::ORDER_ID).is_some()
            || counters.missed_report_time >= Some(self.get_day_start(request))
            || counters
                .forgotten_use
                .is_some_and(|use_time| !self.is_earlier_day(use_time, request))
    }

    /// Returns whether `message` is a retransmission within the current sequence, and the state would know the outcome
    /// of an earlier delivery of its MsgSeqNum.
    fn is_first_delivery(&self, message: &Message<'_>) -> bool {
        let counters = &self.store.counters;
        let is_number_new =
            message.get_number(tag::MSG_SEQ_NUM) >= Some(counters.redelivery_end_number);
        !message.is_flag_set(tag::POSS_RESEND)
            && counters.sequence_start_time.is_some()
            && message.get_time(tag::ORIG_SENDING_TIME) >= counters.sequence_start_time
            && (is_number_new || counters.recorded_position > self.get_forgotten_position())
    }

    fn get_forgotten_position(&self) -> Option<Position> {
        Some(self.store.counters.forgotten_use?.position)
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

        let counters = &self.store.counters;
        let complete_time = counters
            .history_start_time
            .max(counters.missed_report_time.unwrap_or_default());
        request.get_type() == NEW_ORDER
            && has_other_terms
            && complete_time <= name.get_use_time().time.min(day_start)
            && self.get_forgotten_position() <= Some(name.get_use_time().position)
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
        self.is_earlier_day(name.get_use_time(), request)
            || request.venue_day.is_open(request.now)
                && self
                    .find_named_order(name)
                    .is_some_and(has_expired_at_close)
    }

    /// Returns whether `use_time` precedes the venue's opening, or the reset that began the session's day.
    fn is_earlier_day(&self, use_time: UseTime, request: &Request<'_>) -> bool {
        match self.store.counters.day_start_position {
            Some(position) => {
                use_time.position < position || use_time.time < self.get_opening_time()
            }
            None => use_time.time < self.get_day_start(request),
        }
    }

    fn get_opening_time(&self) -> Timestamp {
        self.store
            .counters
            .venue_opening
            .map_or(Timestamp(0), |(_, time)| time)
    }

    /// Returns the start of the session's day, for a comparison with the gateway's or the trader's clock.
    fn get_day_start(&self, request: &Request<'_>) -> Timestamp {
        // It is in the future after a step back of the clock.
        let reset_time = Some(self.store.counters.decisions.day_reset_time);
        let reset_time = reset_time.filter(|time| *time <= request.now);
        self.get_opening_time().max(reset_time.unwrap_or_default())
    }
}
