//! The orders that await removal, and the requests that meet them, as `docs/trading-day.md` defines them.

use kestrel_book::{CancelReason, MASS_CANCEL_ORDERS_MAX, Operation, REACHABLE_SCAN_ORDERS_MAX};
use kestrel_protocol::ids::{ClientId, RulesVersion};
use kestrel_protocol::state_machine::{Authority, Context};

use super::venue::Scope;
use super::{EventHandler, Level, Order, OrderKey, ReferenceBook, get_level_rank};

pub(super) enum BacklogEntry {
    Scope(Scope),
    ExpiredOrder(OrderKey),
}

impl ReferenceBook {
    /// Makes all orders of `client` await removal.
    pub fn cancel_all_orders(&mut self, client: ClientId) {
        self.end_client_orders(client, &mut |_, _| {});
    }

    /// Like [`Self::cancel_all_orders`], and emits the depth updates.
    pub fn end_client_orders(&mut self, client: ClientId, emit: &mut impl EventHandler) {
        if self
            .accounts
            .get(&client)
            .is_some_and(|account| account.order_count > 0)
        {
            self.venue
                .removals
                .entry((client, None))
                .or_insert(CancelReason::Firm);
            self.hide_ended_orders(emit);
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
        self.venue.has_counted_backlog = false;
        if let (Operation::Cancel { .. }, Authority::Client) = (operation, context.authority)
            && let Some(id) = operation.get_target_id()
        {
            self.remove_if_hidden(OrderKey::new(context, id), emit);
        }
        let is_order = matches!(operation, Operation::New(_) | Operation::Replace(_));
        if !is_order || context.authority != Authority::Client || !self.venue.has_backlog() {
            return;
        }

        if self.must_remove_own_backlog(context) {
            for scope in [None, Some(context.session)].map(|session| (context.client, session)) {
                if self.venue.removals.contains_key(&scope) {
                    let count = self.remove_scope_orders(scope, MASS_CANCEL_ORDERS_MAX, emit);
                    self.work_units += 2 * count as u64;
                }
            }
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

        self.remove_counted_backlog(context, operation, emit);
        let Some(taker) = self.find_taker(context, operation) else {
            return;
        };
        if self.rules_version >= RulesVersion::V3 {
            self.advance_queue_starts(&taker);
        } else {
            self.remove_under_v2_rules(context, &taker, emit);
        }
    }

    fn remove_counted_backlog(
        &mut self,
        context: &Context,
        operation: &Operation,
        emit: &mut impl EventHandler,
    ) {
        let mut step_count = 0;
        while let Some(entry) = self.find_counted_backlog(context, operation) {
            match entry {
                _ if step_count == MASS_CANCEL_ORDERS_MAX => {
                    self.venue.has_counted_backlog = true;
                    break;
                }
                BacklogEntry::Scope(scope) => _ = self.remove_scope_orders(scope, 1, emit),
                BacklogEntry::ExpiredOrder(key) => {
                    self.remove_unsolicited(context.timestamp, key, CancelReason::Expired, emit)
                }
            }
            step_count += 1;
            self.free_symbols();
        }
        self.work_units += 2 * step_count as u64;
    }

    /// Returns the first part of the backlog of the client, of its firm or of the book, if that one is at a limit.
    pub(super) fn find_counted_backlog(
        &self,
        context: &Context,
        operation: &Operation,
    ) -> Option<BacklogEntry> {
        let is_immediate = matches!(operation, Operation::New(order) if order.price.is_none() || !order.time_in_force.is_resting());
        let venue = &self.venue;
        if is_immediate || context.rules_version < RulesVersion::V4 || !venue.has_backlog() {
            return None;
        }

        let find_entry = |is_selected: &dyn Fn(Option<ClientId>) -> bool| {
            let scope = venue
                .removals
                .keys()
                .find(|scope| is_selected(Some(scope.0)));
            scope.copied().map(BacklogEntry::Scope).or_else(|| {
                let mut orders = venue.expiring_orders.iter();
                let (_, key) = orders.find(|((expiry, (client, _)), _)| {
                    venue.is_expired(*expiry) && is_selected(*client)
                })?;
                Some(BacklogEntry::ExpiredOrder(*key))
            })
        };
        let selectors: [&dyn Fn(Option<ClientId>) -> bool; 3] = [
            &|client| client == Some(context.client),
            &|client| client.is_some_and(|client| venue.firms[&client] == context.firm),
            &|_| true,
        ];
        let mut full_holders = self.list_full_holders(context);
        full_holders[2] |= matches!(operation, Operation::New(order) if self.is_blocked_by_unused_symbols(order.symbol));
        let holders = full_holders.into_iter().zip(selectors);
        holders
            .filter(|(is_full, _)| *is_full)
            .find_map(|(_, selector)| find_entry(selector))
    }

    pub(super) fn must_remove_own_backlog(&self, context: &Context) -> bool {
        let scopes = [None, Some(context.session)].map(|session| (context.client, session));
        self.rules_version >= RulesVersion::V3
            && (scopes.iter()).any(|scope| self.venue.removals.contains_key(scope))
            && !(scopes.iter()).any(|scope| self.venue.kill_switches.contains_key(scope))
    }

    /// Returns whether incoming orders ignore some resting ones.
    pub(super) fn is_skipping_orders(&self) -> bool {
        self.rules_version >= RulesVersion::V3 && self.venue.has_backlog()
    }

    /// Iterates over the orders of `level` that an incoming order meets.
    pub(super) fn iter_queue(&self, level: &Level) -> impl Iterator<Item = Order> {
        (level.queue.range(level.live_priority_min..))
            .map(|(_, key)| self.find_order(*key).expect("a queued order is resting"))
            .filter(|order| {
                self.rules_version < RulesVersion::V3
                    || self.venue.find_removal_reason(order).is_none()
            })
    }

    /// Raises `live_priority_min` of the levels up to the first maker of `taker`. It only saves time.
    fn advance_queue_starts(&mut self, taker: &Order) {
        let maker = self.find_maker(taker);
        let Some(market) = self.markets.get_mut(&taker.symbol) else {
            return;
        };
        let side = taker.side.get_opposite();
        let last_rank = get_level_rank(side, maker.unwrap_or(*taker).price.0);
        for (rank, level) in market.sides[side as usize].range_mut(..=last_rank) {
            level.live_priority_min = match maker {
                Some(maker) if *rank == last_rank => maker.priority_number,
                _ => self.last_number,
            };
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
