//! The work units of the operations and their classes, as `docs/trading.md` defines them.

use kestrel_book::work::{CLASSIFIED_LEVEL_COUNT, ORDINARY_ORDER_COUNT, compute_sum_work_units};
use kestrel_book::{
    ExtendedOperation, FOK_SCAN_ORDERS_MAX, Operation, Request, Side, Symbol, TimeInForce,
};
use kestrel_protocol::ids::RulesVersion;
use kestrel_protocol::quota::UNLIMITED;
use kestrel_protocol::state_machine::{Context, STALL_WORK_UNITS, WorkClass};

use super::bands::clamp_price;
use super::{Order, OrderKey, ReferenceBook};

fn is_fill_or_kill(operation: &Operation) -> bool {
    matches!(operation, Operation::New(order) if order.time_in_force == TimeInForce::Fok)
}

impl ReferenceBook {
    /// Returns the work units of the operation that has executed last.
    pub fn get_work_units(&self) -> u64 {
        self.work_units
    }

    pub fn classify_work(&self, context: &Context, request: &Request) -> WorkClass {
        if let Request::Extended(extended) = request
            && let ExtendedOperation::Market(operation) = &**extended
        {
            return self.classify_market_operation(context, operation);
        }

        let is_listing = matches!(request, Request::Extended(extended) if matches!(
            **extended,
            ExtendedOperation::ListPage { .. } | ExtendedOperation::ListPageStarts { .. }
        ));
        let is_costly = match request.get_operation() {
            Some(operation @ (Operation::New(_) | Operation::Replace(_))) => {
                let taker = self.find_taker(context, &operation);
                if self.venue.has_backlog() && self.rules_version < RulesVersion::V3 {
                    taker.is_some_and(|taker| self.find_maker(&taker).is_some())
                } else {
                    let taker = taker.filter(|taker| {
                        !self.is_stopped_within(context, &operation, *taker, ORDINARY_ORDER_COUNT)
                    });
                    match taker.map(|taker| self.classify_taker(&taker)) {
                        None | Some(WorkClass::Ordinary) => {
                            self.must_remove_own_backlog(context)
                                || self.find_counted_backlog(context, &operation).is_some()
                        }
                        Some(class) => return class,
                    }
                }
            }
            Some(Operation::MassCancel { symbol, side, .. }) => {
                let session = self.find_session(context.client, context.session);
                session.is_some_and(|session| session.orders.len() > ORDINARY_ORDER_COUNT)
                    && (self.may_match(context, symbol, side)
                        || symbol.is_some_and(|symbol| self.is_new_symbol(symbol)))
            }
            Some(Operation::ListOrders { .. } | Operation::GetDepth { .. }) => true,
            _ => is_listing,
        };

        if is_costly {
            WorkClass::Costly
        } else {
            WorkClass::Ordinary
        }
    }

    /// Returns whether `request` reaches more than [`STALL_WORK_UNITS`] makers.
    pub fn confirm_stall(&self, context: &Context, request: &Request) -> bool {
        let Some(operation) = request.get_operation() else {
            return false;
        };
        let Some(taker) = self.find_taker(context, &operation) else {
            return false;
        };
        let (_, order_count) = self.sum_crossed_levels(&taker, |_, count| count > STALL_WORK_UNITS);
        if order_count <= STALL_WORK_UNITS
            || (is_fill_or_kill(&operation) && !self.is_covered(&taker))
            || self.is_stopped_within(context, &operation, taker, STALL_WORK_UNITS as usize)
        {
            return false;
        }

        let mut missing_quantity = taker.open_quantity;
        let mut reached_makers = self.iter_makers(&taker).take_while(|maker| {
            let is_reached = missing_quantity > 0;
            if taker.is_stopped_by(maker) || !taker.avoids(maker) {
                missing_quantity = missing_quantity.saturating_sub(maker.open_quantity);
            }
            is_reached
        });
        reached_makers.nth(STALL_WORK_UNITS as usize).is_some()
    }

    /// Returns whether post-only, the band, self-trade prevention or `fills_per_order` limits `taker` to `count` makers.
    fn is_stopped_within(
        &self,
        context: &Context,
        operation: &Operation,
        mut taker: Order,
        count: usize,
    ) -> bool {
        if context.rules_version < RulesVersion::V4 {
            return false;
        }
        if let Operation::New(order) = operation {
            if order.is_post_only {
                return true;
            }
            if let (None, Some(reference)) = (order.price, self.venue.references.get(&order.symbol))
            {
                let rules = self.venue.get_symbol_rules(order.symbol);
                taker.price = clamp_price(rules, reference.price, 1, order.side, taker.price);
            }
        }
        self.has_makers_at_most(context, &taker, count)
    }

    /// Returns whether the check of the `fok` order `taker` goes without the sums over its reach.
    pub(super) fn is_stopped_early(&self, context: &Context, taker: &Order) -> bool {
        context.rules_version >= RulesVersion::V4
            && self.classify_taker(taker) != WorkClass::Ordinary
            && self.has_makers_at_most(context, taker, ORDINARY_ORDER_COUNT)
    }

    fn has_makers_at_most(&self, context: &Context, taker: &Order, count: usize) -> bool {
        let makers = Vec::from_iter(self.iter_makers(taker).take(count + 1));
        makers.len() <= count
            || self.get_fill_limit(context) <= count as u64
            || makers.iter().any(|maker| taker.is_stopped_by(maker))
    }

    /// Returns the incoming order of a new order, or of a replace whose target rests.
    pub(super) fn find_taker(&self, context: &Context, operation: &Operation) -> Option<Order> {
        match operation {
            Operation::New(order) => Some(Order::from_new_order(context, &self.venue, order, 0)),
            Operation::Replace(replacement) => {
                let mut order =
                    self.find_order(OrderKey::new(context, replacement.original_client_order_id))?;
                let included = order.cumulative_quantity * u64::from(replacement.includes_fills);
                order.open_quantity = replacement.quantity.0.saturating_sub(included);
                order.price = replacement.price;
                order.client_prevention = self.venue.get_client_prevention(context);
                Some(order)
            }
            _ => None,
        }
    }

    /// Returns whether the session has an order on a selected side, on which its firm has one in `symbol`.
    pub(super) fn may_match(
        &self,
        context: &Context,
        symbol: Option<Symbol>,
        side: Option<Side>,
    ) -> bool {
        let Some(session) = self.find_session(context.client, context.session) else {
            return false;
        };
        let holdings = &self.holdings[&context.firm];
        let sides = side.map_or(Side::ALL.to_vec(), |side| vec![side]);
        sides.into_iter().any(|side| {
            session.order_counts[side as usize] > 0
                && symbol.is_none_or(|symbol| holdings.has_side(symbol, side))
        })
    }

    fn classify_taker(&self, taker: &Order) -> WorkClass {
        let cancels_resting = taker.may_cancel_resting();
        let makers = Vec::from_iter(self.iter_makers(taker).take(ORDINARY_ORDER_COUNT + 1));
        let tradable = (makers.iter().take(ORDINARY_ORDER_COUNT))
            .filter(|maker| taker.is_stopped_by(maker) || !taker.avoids(maker));
        let quantity: u128 = tradable.map(|maker| u128::from(maker.open_quantity)).sum();
        if makers.len() <= ORDINARY_ORDER_COUNT || quantity >= taker.open_quantity.into() {
            return WorkClass::Ordinary;
        }

        let mut missing_quantity = u128::from(taker.open_quantity);
        let levels = self.iter_crossed_levels(taker).take_while(|level| {
            let is_reached = cancels_resting || missing_quantity > 0;
            missing_quantity = missing_quantity.saturating_sub(level.quantity);
            is_reached
        });
        let order_counts = levels.map(|level| level.queue.len() as u64);
        let order_counts = Vec::from_iter(order_counts.take(CLASSIFIED_LEVEL_COUNT + 1));
        let has_few_orders = !self.is_skipping_orders()
            && order_counts.len() <= CLASSIFIED_LEVEL_COUNT
            && order_counts.iter().sum::<u64>() <= STALL_WORK_UNITS;
        if has_few_orders || (!cancels_resting && taker.open_quantity <= STALL_WORK_UNITS) {
            WorkClass::Costly
        } else {
            WorkClass::Stalling
        }
    }

    /// Returns the units of the check whether the `fok` order `taker` can fill.
    pub(super) fn count_check_units(&self, context: &Context, taker: &Order) -> u64 {
        let mut units = 0;
        let is_stopped_early = self.is_stopped_early(context, taker);
        let is_scanned = is_stopped_early || self.is_covered(taker);
        if self.classify_taker(taker) != WorkClass::Ordinary && !is_stopped_early {
            let levels = &self.markets[&taker.symbol].sides[taker.side.get_opposite() as usize];
            units += compute_sum_work_units(levels.len());
        }

        let mut limit = self.get_fill_limit(context);
        if taker.has_prevention() {
            limit = limit.min(FOK_SCAN_ORDERS_MAX as u64);
        }
        if self.is_skipping_orders() && is_scanned {
            units += self.count_deciding_makers(taker, limit);
        } else if limit < UNLIMITED && is_scanned {
            units += self.count_scan_units(taker, limit);
        }
        units
    }

    /// Returns the number of makers, up to `limit`, after which `taker` is filled or stopped.
    fn count_deciding_makers(&self, taker: &Order, limit: u64) -> u64 {
        let mut missing_quantity = taker.open_quantity;
        let mut maker_count = 0;
        for maker in self.iter_makers(taker).take(limit as usize) {
            maker_count += 1;
            if !taker.avoids(&maker) {
                missing_quantity = missing_quantity.saturating_sub(maker.open_quantity);
            }
            if missing_quantity == 0 || taker.is_stopped_by(&maker) {
                break;
            }
        }
        maker_count
    }

    /// Each order counts until the result is known. A level without an order of the firm counts once, within `limit`.
    fn count_scan_units(&self, taker: &Order, limit: u64) -> u64 {
        let has_prevention = taker.has_prevention();
        let (mut possible_quantity, total_count) =
            self.sum_crossed_levels(taker, |_, count| count > limit);
        let required_quantity = u128::from(taker.open_quantity);

        let mut units = 0;
        let mut order_count = 0;
        let mut quantity = 0;
        for level in self.iter_crossed_levels(taker) {
            let has_own_firm = self.iter_queue(level).any(|order| order.firm == taker.firm);
            let is_skipped = !(has_prevention && has_own_firm)
                && order_count + level.queue.len() as u64 <= limit;
            units += u64::from(is_skipped);

            for maker in self.iter_queue(level) {
                if order_count == limit {
                    return units;
                }
                order_count += 1;
                units += u64::from(!is_skipped);

                if !taker.avoids(&maker) {
                    quantity += u128::from(maker.open_quantity);
                } else if taker.is_stopped_by(&maker) {
                    return units;
                } else {
                    possible_quantity -= u128::from(maker.open_quantity);
                }
                let is_unfillable = !is_skipped
                    && order_count > ORDINARY_ORDER_COUNT as u64
                    && total_count <= limit
                    && possible_quantity < required_quantity;
                if quantity >= required_quantity || is_unfillable {
                    return units;
                }
            }
        }
        units
    }
}
