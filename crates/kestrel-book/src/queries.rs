//! The paged reads.

use kestrel_memory::Slot;
use kestrel_protocol::ids::{Position, RulesVersion};

use crate::book::Book;
use crate::market::Expiry;
use crate::matching::Reach;
use crate::store::{LEVEL_LIST, LevelKey, Order, OrderFlags, Owner, SESSION_LIST, compute_rank};
use crate::work::RESULT_ENTRY_WORK_UNITS;
use crate::{
    ClientOrderId, DEPTH_PAGE_LEVELS, Depth, DepthLevel, ORDER_PAGE_SIZE, OperationResult,
    OrderCursor, OrderState, Price, Quantity, RejectReason, RestingOrder, Side, Symbol,
    TimeInForce,
};

impl Book {
    pub(crate) fn read_order(
        &self,
        owner: Owner,
        id: ClientOrderId,
    ) -> Result<OperationResult, RejectReason> {
        let slot = self
            .store
            .find_order(owner, id)
            .ok_or(RejectReason::UnknownOrder)?;
        Ok(OperationResult::Order(
            self.describe_order(&self.store.orders[slot]),
        ))
    }

    pub(crate) fn list_orders(
        &mut self,
        owner: Owner,
        start: Option<OrderCursor>,
    ) -> Result<OperationResult, RejectReason> {
        let mut slot = self.find_list_start(owner, start)?;
        let mut orders = Vec::new();
        for order in self
            .store
            .iter_list(SESSION_LIST, slot)
            .take(ORDER_PAGE_SIZE)
        {
            orders.push(self.describe_order(order));
            slot = order.links[SESSION_LIST].next;
        }
        let next = self.issue_cursor(slot);

        self.work_units += RESULT_ENTRY_WORK_UNITS * orders.len() as u64;
        Ok(OperationResult::Orders { orders, next })
    }

    /// `cursors` is indexed by [`Side`].
    pub(crate) fn read_depth(
        &mut self,
        position: Position,
        symbol: Symbol,
        cursors: [Option<Price>; 2],
    ) -> Result<OperationResult, RejectReason> {
        let listing = self.resolve_symbol(symbol)?;
        let read_side = |side: Side| -> (Vec<DepthLevel>, bool) {
            let cursor = cursors[side as usize];
            let first_rank =
                cursor.map_or(Some(0), |price| compute_rank(side, price).checked_add(1));
            let (Some(listing), Some(first_rank)) = (listing, first_rank) else {
                return (Vec::new(), false);
            };
            let count = DEPTH_PAGE_LEVELS + 1;
            let mut slots = if self.store.rules_version >= RulesVersion::V4 {
                let reach = Reach::new(listing, side.get_opposite(), None);
                let levels = self.iter_levels_from(reach, first_rank);
                Vec::from_iter(levels.take(count).map(|(slot, _)| slot))
            } else {
                let levels = self.store.iter_ladder(listing, side, first_rank);
                Vec::from_iter(levels.take(count).map(|(_, slot)| slot))
            };
            let has_more = slots.len() > DEPTH_PAGE_LEVELS;
            slots.truncate(DEPTH_PAGE_LEVELS);
            let page = slots.iter().map(|&slot| self.store.get_live_totals(slot));
            (page.collect(), has_more)
        };
        let ((bids, has_more_bids), (asks, has_more_asks)) =
            (read_side(Side::Buy), read_side(Side::Sell));
        let is_halted = listing.is_some_and(|slot| self.store.listings[slot].is_halted);
        self.work_units += RESULT_ENTRY_WORK_UNITS * (bids.len() + asks.len()) as u64;
        Ok(OperationResult::Depth(Box::new(Depth {
            position,
            is_halted,
            bids,
            asks,
            has_more_bids,
            has_more_asks,
        })))
    }

    pub(crate) fn describe_state(&self, slot: Slot) -> OrderState {
        let order = &self.store.orders[slot];
        let expiry = self.store.find_expiry(slot);
        let key = self.store.levels[order.containers[LEVEL_LIST]].get_key();
        OrderState {
            client_order_id: order.client_order_id,
            symbol: key.symbol,
            side: key.side,
            price: Some(key.price),
            time_in_force: expiry.map_or(TimeInForce::Gtc, Expiry::to_time_in_force),
            is_post_only: order.flags.contains(OrderFlags::POST_ONLY),
            is_short_sale: order.flags.contains(OrderFlags::SHORT_SALE),
            open_quantity: Quantity(order.open_quantity),
            cumulative_quantity: Quantity(order.cumulative_quantity),
        }
    }

    fn describe_order(&self, order: &Order) -> RestingOrder {
        let LevelKey {
            symbol,
            price,
            side,
        } = self.store.levels[order.containers[LEVEL_LIST]].get_key();
        RestingOrder {
            client_order_id: order.client_order_id,
            symbol,
            side,
            price,
            open_quantity: Quantity(order.open_quantity),
            cumulative_quantity: Quantity(order.cumulative_quantity),
        }
    }
}
