//! The work units of the operations, and their classification before they execute (`docs/trading.md`).

use kestrel_protocol::state_machine::{Context, FREE_WORK_UNITS, STALL_WORK_UNITS, WorkClass};

use crate::book::Book;
use crate::matching::Reach;
use crate::quotas::to_firm_index;
use crate::store::{LEVEL_LIST, Order, Owner};
use crate::{
    ExtendedOperation, NewOrder, Operation, Quantity, Replacement, Request, SelfTradePrevention,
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

/// What the number of an incoming order's makers depends on.
#[derive(Clone, Copy)]
pub(crate) struct Demand {
    owner: Owner,
    quantity: u64,
    /// Whether orders of `owner` are removed without filling it.
    cancels_resting: bool,
    reach: Reach,
}

impl Demand {
    pub fn new(taker: &Order, reach: Reach) -> Self {
        Self {
            owner: taker.owner,
            quantity: taker.open_quantity,
            cancels_resting: taker.self_trade_prevention == SelfTradePrevention::CancelResting,
            reach,
        }
    }
}

impl Book {
    pub(crate) fn classify_request(&self, context: &Context, bytes: &[u8]) -> WorkClass {
        let operation = match Request::decode(bytes, context.rules_version) {
            Some(Request::Extended(extended))
                if let ExtendedOperation::ListPage { .. }
                | ExtendedOperation::ListPageStarts { .. } = *extended =>
            {
                return WorkClass::Costly;
            }
            request => request.and_then(|request| request.get_operation()),
        };

        let owner = Owner {
            client: context.client,
            session: context.session,
        };
        let demand = match operation {
            Some(Operation::New(order)) => self.find_entry_demand(owner, &order),
            Some(Operation::Replace(replacement)) => self.find_replace_demand(owner, &replacement),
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

        match demand.filter(|demand| !self.is_ordinary(*demand)) {
            None => WorkClass::Ordinary,
            Some(demand) if self.bound_makers(demand) <= STALL_WORK_UNITS => WorkClass::Costly,
            Some(_) => WorkClass::Stalling,
        }
    }

    fn find_entry_demand(&self, owner: Owner, order: &NewOrder) -> Option<Demand> {
        let listing = self.store.find_listing(order.symbol)?;
        let taker = Order {
            owner,
            open_quantity: order.quantity.0,
            self_trade_prevention: order.self_trade_prevention,
            ..Order::UNLINKED
        };
        let reach = Reach::new(listing, order.side, order.price);
        Some(Demand::new(&taker, reach))
    }

    fn find_replace_demand(&self, owner: Owner, replacement: &Replacement) -> Option<Demand> {
        let original_id = replacement.original_client_order_id;
        let mut taker = self.store.orders[self.store.find_order(owner, original_id)?];
        let cumulative_quantity = Quantity(taker.cumulative_quantity);
        taker.open_quantity = replacement.compute_open_quantity(cumulative_quantity).0;

        let level = &self.store.levels[taker.containers[LEVEL_LIST]];
        let reach = Reach::new(level.listing, level.side, Some(replacement.price));
        Some(Demand::new(&taker, reach))
    }

    /// Returns whether `demand` reaches at most [`ORDINARY_ORDER_COUNT`] orders.
    pub(crate) fn is_ordinary(&self, demand: Demand) -> bool {
        let mut makers = (self.iter_levels(demand.reach))
            .flat_map(|(_, level)| self.store.iter_list(LEVEL_LIST, level.queue.first));
        let mut missing_quantity = demand.quantity;
        for maker in makers.by_ref().take(ORDINARY_ORDER_COUNT) {
            if !demand.cancels_resting || maker.owner != demand.owner {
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
        let quantity = if demand.cancels_resting {
            u64::MAX
        } else {
            demand.quantity
        };

        let mut order_count = 0;
        let mut total_quantity = 0;
        for (index, (_, level)) in self.iter_levels(demand.reach).enumerate() {
            if index == CLASSIFIED_LEVEL_COUNT {
                return quantity;
            }
            order_count += u64::from(level.order_count);
            total_quantity += level.quantity;
            if !demand.cancels_resting && total_quantity >= quantity.into() {
                break;
            }
        }
        order_count.min(quantity)
    }
}
