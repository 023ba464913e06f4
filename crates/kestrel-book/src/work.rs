//! The work units of the operations, and their classification before they execute (`docs/trading.md`).

use kestrel_protocol::ids::{ReplicaId, RulesVersion};
use kestrel_protocol::state_machine::{Context, FREE_WORK_UNITS, STALL_WORK_UNITS, WorkClass};

use crate::book::Book;
use crate::matching::{Prevention, Reach};
use crate::quotas::to_firm_index;
use crate::store::{LEVEL_LIST, Order, Owner};
use crate::{
    ExtendedOperation, MarketOperation, NewOrder, Operation, Quantity, Replacement, Request,
    TimeInForce,
};

/// An incoming order or a mass cancel that reaches at most this many orders is ordinary. Each counts at most twice.
pub const ORDINARY_ORDER_COUNT: usize = FREE_WORK_UNITS as usize / 2;
/// Levels that a classification reads. An order that may reach more is taken to fill a resting order per unit.
pub const CLASSIFIED_LEVEL_COUNT: usize = 32;
/// The units of each order or level in a result, which is also cached, hashed and sent.
pub const RESULT_ENTRY_WORK_UNITS: u64 = 2;

/// Returns the units of a `fok` order's sums over a side with `level_count` levels.
pub fn compute_sum_work_units(level_count: usize) -> u64 {
    (level_count.min(128) / 8 + level_count / 256) as u64
}

fn is_fill_or_kill(operation: &Operation) -> bool {
    matches!(operation, Operation::New(order) if order.time_in_force == TimeInForce::Fok)
}

/// What the number of an incoming order's makers depends on.
#[derive(Clone, Copy)]
pub(crate) struct Demand {
    pub prevention: Prevention,
    pub quantity: u64,
    pub reach: Reach,
}

impl Book {
    pub(crate) fn create_demand(&self, taker: &Order, reach: Reach) -> Demand {
        Demand {
            prevention: self.get_prevention(taker),
            quantity: taker.open_quantity,
            reach,
        }
    }

    pub(crate) fn classify_request(&self, context: &Context, bytes: &[u8]) -> WorkClass {
        let operation = match &Request::decode(bytes, context.rules_version) {
            Some(Request::Extended(extended))
                if let ExtendedOperation::ListPage { .. }
                | ExtendedOperation::ListPageStarts { .. } = **extended =>
            {
                return WorkClass::Costly;
            }
            Some(Request::Extended(extended))
                if let ExtendedOperation::Market(operation) = &**extended =>
            {
                return self.classify_market_operation(context, operation);
            }
            request => request.as_ref().and_then(Request::get_operation),
        };
        self.classify_operation(context, operation)
    }

    /// Returns false only if `order` is ordinary.
    #[inline(always)]
    pub(crate) fn may_cross(&self, order: &NewOrder) -> bool {
        if self.store.market.may_have_backlog {
            return true;
        }
        let listing = self.store.find_listing(order.symbol);
        let reach = listing.map(|listing| Reach::new(listing, order.side, order.price));
        reach.is_some_and(|reach| self.get_best_level(reach).is_some())
    }

    pub(crate) fn classify_operation(
        &self,
        context: &Context,
        operation: Option<Operation>,
    ) -> WorkClass {
        let owner = Owner {
            client: context.client,
            session: context.session,
        };
        let demand = match operation {
            Some(operation @ (Operation::New(_) | Operation::Replace(_))) => {
                self.find_demand(context, &operation)
            }
            Some(Operation::ListOrders { .. } | Operation::GetDepth { .. }) => {
                return WorkClass::Costly;
            }
            Some(Operation::MassCancel { symbol, side, .. })
                if self.may_match(owner, to_firm_index(context.firm), symbol, side)
                    && self.store.count_session_orders(owner, None) > ORDINARY_ORDER_COUNT =>
            {
                return WorkClass::Costly;
            }
            _ => None,
        };

        let has_backlog = self.store.market.may_have_backlog && self.has_backlog();
        if has_backlog && self.store.rules_version < RulesVersion::V3 {
            // The scan of the backlog bounds the makers.
            return match demand.and_then(|demand| self.get_best_level(demand.reach)) {
                Some(_) => WorkClass::Costly,
                None => WorkClass::Ordinary,
            };
        }

        let Some(operation @ (Operation::New(_) | Operation::Replace(_))) = operation else {
            return WorkClass::Ordinary;
        };
        let is_ordinary = |demand: Demand| {
            self.is_ordinary(demand)
                || self.is_stopped_within(&operation, demand, ORDINARY_ORDER_COUNT)
        };
        match demand.filter(|demand| !is_ordinary(*demand)) {
            None if has_backlog
                && (self.must_remove_own_backlog(owner)
                    || self.find_counted_backlog(context, &operation).is_some()) =>
            {
                WorkClass::Costly
            }
            None => WorkClass::Ordinary,
            Some(demand) if self.bound_makers(demand) <= STALL_WORK_UNITS => WorkClass::Costly,
            Some(_) => WorkClass::Stalling,
        }
    }

    /// A lease is renewed even by a client that has used up its share of work.
    fn classify_market_operation(
        &self,
        context: &Context,
        operation: &MarketOperation,
    ) -> WorkClass {
        match *operation {
            MarketOperation::RenewSessionLease { .. }
            | MarketOperation::ExtendSessionLease { .. }
            | MarketOperation::ArmSessionLease { .. }
            | MarketOperation::GetClient => WorkClass::Ordinary,
            MarketOperation::EndSessionLease {
                session,
                cancels_orders,
            }
            | MarketOperation::BeginLeaseEnding {
                session,
                cancels_orders,
            } if !cancels_orders
                || self
                    .find_first_order((context.client, Some(session)))
                    .is_none() =>
            {
                WorkClass::Ordinary
            }
            _ => WorkClass::Costly,
        }
    }

    /// Returns `None` unless `operation` is a new order in a listed symbol, or a replace of a resting order.
    pub(crate) fn find_demand(&self, context: &Context, operation: &Operation) -> Option<Demand> {
        let owner = Owner {
            client: context.client,
            session: context.session,
        };
        match operation {
            Operation::New(order) => self.find_entry_demand(owner, context.firm, order),
            Operation::Replace(replacement) => self.find_replace_demand(owner, replacement),
            _ => None,
        }
    }

    fn find_entry_demand(&self, owner: Owner, firm: ReplicaId, order: &NewOrder) -> Option<Demand> {
        let listing = self.store.find_listing(order.symbol)?;
        let taker = Order {
            owner,
            open_quantity: order.quantity.0,
            self_trade_prevention: self.resolve_prevention(owner.client, order),
            firm: to_firm_index(firm),
            ..Order::UNLINKED
        };
        let reach = Reach::new(listing, order.side, order.price);
        Some(self.create_demand(&taker, reach))
    }

    fn find_replace_demand(&self, owner: Owner, replacement: &Replacement) -> Option<Demand> {
        let original_id = replacement.original_client_order_id;
        let mut taker = self.store.orders[self.store.find_order(owner, original_id)?];
        let cumulative_quantity = Quantity(taker.cumulative_quantity);
        taker.open_quantity = replacement.compute_open_quantity(cumulative_quantity).0;

        let level = &self.store.levels[taker.containers[LEVEL_LIST]];
        let reach = Reach::new(level.listing, level.side, Some(replacement.price));
        Some(self.create_demand(&taker, reach))
    }

    pub(crate) fn reaches_stall_limit(&self, context: &Context, operation: &Operation) -> bool {
        self.find_demand(context, operation).is_some_and(|demand| {
            (!is_fill_or_kill(operation) || self.is_covered(demand))
                && !self.reaches_at_most(demand, STALL_WORK_UNITS as usize)
                && !self.is_stopped_within(operation, demand, STALL_WORK_UNITS as usize)
        })
    }

    /// Returns whether a rule ends the matching of `operation` after at most `maker_count_max` makers, whatever its quantity.
    fn is_stopped_within(
        &self,
        operation: &Operation,
        demand: Demand,
        maker_count_max: usize,
    ) -> bool {
        if self.store.rules_version < RulesVersion::V4 {
            return false;
        }
        let mut reach = demand.reach;
        match operation {
            Operation::New(order) if order.is_post_only => return true,
            Operation::New(order) if order.price.is_none() => {
                let (rules, reference_price) = self.store.market.get_band(order.symbol);
                let limit =
                    reference_price.and_then(|price| rules.compute_band_limit(price, order.side));
                reach = Reach::new(reach.listing, order.side, limit);
            }
            _ => {}
        }
        self.has_makers_at_most(Demand { reach, ..demand }, maker_count_max)
    }

    /// Returns whether the reach, self-trade prevention or `fills_per_order` leaves at most `maker_count_max` makers.
    pub(crate) fn has_makers_at_most(&self, demand: Demand, maker_count_max: usize) -> bool {
        let prevention = demand.prevention;
        let mut makers = self
            .iter_makers(demand.reach)
            .take_while(|(_, maker)| !prevention.stops_at(maker));
        self.get_fill_limit(prevention.firm, prevention.owner.client) <= maker_count_max as u64
            || makers.nth(maker_count_max).is_none()
    }

    pub(crate) fn is_ordinary(&self, demand: Demand) -> bool {
        self.reaches_at_most(demand, ORDINARY_ORDER_COUNT)
    }

    fn reaches_at_most(&self, demand: Demand, maker_count_max: usize) -> bool {
        // The ladder is not in the cache.
        if self.get_best_level(demand.reach).is_none() {
            return true;
        }

        let mut makers = self.iter_makers(demand.reach);
        let mut missing_quantity = demand.quantity;
        for (_, maker) in makers.by_ref().take(maker_count_max) {
            if !demand.prevention.applies_to(maker) || demand.prevention.stops_at(maker) {
                missing_quantity = missing_quantity.saturating_sub(maker.open_quantity);
            }
            if missing_quantity == 0 {
                return true;
            }
        }
        makers.next().is_none()
    }

    /// Returns an upper bound of the number of orders that `demand` reaches.
    fn bound_makers(&self, demand: Demand) -> u64 {
        let cancels_resting = demand.prevention.may_cancel_resting();
        let quantity = if cancels_resting {
            u64::MAX
        } else {
            demand.quantity
        };

        if self.is_skipping_orders() {
            return quantity;
        }

        let mut order_count = 0;
        let mut total_quantity = 0;
        for (index, (_, level)) in self.iter_levels(demand.reach).enumerate() {
            if index == CLASSIFIED_LEVEL_COUNT {
                return quantity;
            }
            order_count += u64::from(level.order_count);
            total_quantity += level.quantity;
            if !cancels_resting && total_quantity >= quantity.into() {
                break;
            }
        }
        order_count.min(quantity)
    }
}
