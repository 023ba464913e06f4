//! The orders that await removal, and the requests that meet them, as `docs/trading-day.md` defines them.

use kestrel_book::{
    CancelReason, FOK_SCAN_ORDERS_MAX, Operation, REACHABLE_SCAN_ORDERS_MAX,
    SMALL_REMOVAL_ORDERS_MAX, TimeInForce,
};
use kestrel_protocol::ids::{ClientId, RulesVersion};
use kestrel_protocol::state_machine::{Authority, Context};

use super::{EventHandler, Order, OrderKey, ReferenceBook};

impl ReferenceBook {
    /// Makes all orders of `client` await removal.
    pub fn cancel_all_orders(&mut self, client: ClientId) {
        if self
            .accounts
            .get(&client)
            .is_some_and(|account| account.order_count > 0)
        {
            self.venue
                .removals
                .entry((client, None))
                .or_insert(CancelReason::Firm);
        }
    }

    /// Removes the orders of the backlog that a client's `operation` names or could reach.
    pub(super) fn remove_reachable_backlog(
        &mut self,
        context: &Context,
        operation: &Operation,
        emit: &mut impl EventHandler,
    ) {
        self.venue.is_scan_incomplete = false;
        let is_order = matches!(operation, Operation::New(_) | Operation::Replace(_));
        if !is_order || context.authority != Authority::Client || !self.venue.has_backlog() {
            return;
        }

        if self.rules_version >= RulesVersion::V3 {
            self.remove_session_backlog(context, emit);
        }
        let ids = operation
            .get_target_id()
            .into_iter()
            .chain(operation.get_client_order_id());
        for key in ids.map(|id| OrderKey::new(context, id)) {
            let order = self.find_order(key);
            if let Some(reason) = order.and_then(|order| self.venue.find_removal_reason(&order)) {
                self.remove_unsolicited(context.timestamp, key, reason, emit);
            }
        }

        let Some(taker) = self.find_taker(context, operation) else {
            return;
        };
        if self.rules_version >= RulesVersion::V3 {
            self.remove_within_allowance(context, operation, &taker, emit);
        } else {
            self.remove_under_v2_rules(context, &taker, emit);
        }
    }

    fn remove_session_backlog(&mut self, context: &Context, emit: &mut impl EventHandler) {
        let scope = (context.client, Some(context.session));
        let session = self.find_session(context.client, context.session);
        let order_count = session.map_or(0, |session| session.orders.len());
        if self.venue.removals.contains_key(&scope) && self.can_remove(order_count) {
            self.remove_scope_orders(scope, order_count, emit);
            self.add_removal_debt(order_count);
        }
    }

    fn can_remove(&self, order_count: usize) -> bool {
        let debt = self.venue.removal_debt + order_count;
        debt <= REACHABLE_SCAN_ORDERS_MAX || order_count <= SMALL_REMOVAL_ORDERS_MAX
    }

    /// Each removal beyond the limit of the debt costs the request two work units.
    fn add_removal_debt(&mut self, order_count: usize) {
        let debt = self.venue.removal_debt + order_count;
        self.venue.removal_debt = debt.min(REACHABLE_SCAN_ORDERS_MAX);
        self.work_units += 2 * (debt - self.venue.removal_debt) as u64;
    }

    /// Returns the number of makers that `taker` may pass before its result is known.
    fn count_passable_makers(
        &self,
        context: &Context,
        operation: &Operation,
        taker: &Order,
    ) -> u64 {
        let mut count = self.get_fill_limit(context);
        if let Operation::New(new) = operation {
            let is_fok = new.time_in_force == TimeInForce::Fok;
            if is_fok && taker.has_prevention() {
                count = count.min(FOK_SCAN_ORDERS_MAX as u64);
            }
            if new.is_post_only || (is_fok && !self.is_covered(taker)) {
                count = 0;
            }
        }
        count
    }

    fn remove_within_allowance(
        &mut self,
        context: &Context,
        operation: &Operation,
        taker: &Order,
        emit: &mut impl EventHandler,
    ) {
        let is_symbol_halted = self
            .markets
            .get(&taker.symbol)
            .is_some_and(|market| market.is_halted);
        if is_symbol_halted || self.venue.status.is_halted || !self.venue.status.is_open {
            return;
        }

        let passable_count = self.count_passable_makers(context, operation, taker);
        let mut removals = Vec::new();
        let mut live_count = 0;
        let mut quantity = 0;
        let mut is_stopped = false;
        for maker in self
            .iter_crossed_levels(taker)
            .flat_map(|level| self.iter_queue(level))
        {
            if is_stopped
                || live_count > passable_count
                || quantity >= u128::from(taker.open_quantity)
            {
                break;
            } else if let Some(reason) = self.venue.find_removal_reason(&maker) {
                removals.push((maker.key, reason));
                is_stopped = !self.can_remove(removals.len());
            } else {
                live_count += 1;
                quantity += u128::from(maker.open_quantity) * u128::from(!taker.avoids(&maker));
                is_stopped = taker.is_stopped_by(&maker);
            }
        }

        let examined_count = live_count + removals.len() as u64;
        if !self.can_remove(removals.len()) {
            self.venue.is_scan_incomplete = true;
            removals.truncate(REACHABLE_SCAN_ORDERS_MAX.saturating_sub(self.venue.removal_debt));
        }
        self.work_units += examined_count - removals.len() as u64;
        self.add_removal_debt(removals.len());
        for (key, reason) in removals {
            self.remove_unsolicited(context.timestamp, key, reason, emit);
        }
    }

    fn remove_under_v2_rules(
        &mut self,
        context: &Context,
        taker: &Order,
        emit: &mut impl EventHandler,
    ) {
        let makers = self
            .iter_crossed_levels(taker)
            .flat_map(|level| self.iter_queue(level));
        let makers = Vec::from_iter(makers.take(REACHABLE_SCAN_ORDERS_MAX + 1));
        let mut quantity = 0;
        for (index, maker) in makers.iter().enumerate() {
            if quantity >= u128::from(taker.open_quantity) {
                break;
            } else if index == REACHABLE_SCAN_ORDERS_MAX {
                self.venue.is_scan_incomplete = true;
            } else if let Some(reason) = self.venue.find_removal_reason(maker) {
                self.remove_unsolicited(context.timestamp, maker.key, reason, emit);
            } else {
                self.work_units += 1;
                quantity += u128::from(maker.open_quantity) * u128::from(!taker.avoids(maker));
            }
        }
    }
}
