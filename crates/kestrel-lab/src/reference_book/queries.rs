//! The operations that only read.

use kestrel_book::{
    ClientOrderId, DEPTH_PAGE_LEVELS, Depth, DepthLevel, FIRST_CURSOR, ORDER_PAGE_SIZE,
    OperationResult, OrderCursor, Price, Quantity, RejectReason, RestingOrder, Side, Symbol,
};
use kestrel_protocol::ids::RulesVersion;
use kestrel_protocol::state_machine::Context;

use super::{Market, Order, OrderKey, ReferenceBook, Session, get_level_rank};

impl Session {
    /// Iterates over the orders from `entry_number` on, oldest first.
    pub(super) fn iter_orders(&self, entry_number: u64) -> impl Iterator<Item = Order> {
        self.ids_by_entry
            .range(entry_number..)
            .map(|(_, id)| self.orders[id])
    }
}

impl Order {
    fn to_resting_order(self) -> RestingOrder {
        RestingOrder {
            client_order_id: self.key.id,
            symbol: self.symbol,
            side: self.side,
            price: self.price,
            open_quantity: Quantity(self.open_quantity),
            cumulative_quantity: Quantity(self.cumulative_quantity),
        }
    }
}

impl ReferenceBook {
    pub(super) fn issue_cursor(&mut self, order: Option<Order>) -> Option<OrderCursor> {
        let order = order?;
        if self.rules_version < RulesVersion::V4 {
            return Some(order.key.id);
        }
        let unused_cursor = ClientOrderId(FIRST_CURSOR.0 + self.cursors.len() as u64);
        let cursor = *self
            .cursors
            .entry(order.entry_number)
            .or_insert(unused_cursor);
        self.cursor_entries.insert(cursor, order.entry_number);
        Some(cursor)
    }

    /// Returns up to `page_size` of the session's orders from `start` on, and the next one.
    pub(super) fn get_page(
        &self,
        context: &Context,
        start: Option<ClientOrderId>,
        page_size: usize,
    ) -> Result<(Vec<Order>, Option<Order>), RejectReason> {
        let session = self.find_session(context.client, context.session);
        let entry_number = match start {
            Some(cursor) if let Some(number) = self.cursor_entries.get(&cursor) => {
                let id = session.and_then(|session| session.ids_by_entry.get(number));
                id.map(|_| *number).ok_or(RejectReason::UnknownOrder)?
            }
            Some(id) => {
                self.find_order(OrderKey::new(context, id))
                    .ok_or(RejectReason::UnknownOrder)?
                    .entry_number
            }
            None => 0,
        };
        let mut orders = session
            .into_iter()
            .flat_map(|session| session.iter_orders(entry_number));
        let page = orders.by_ref().take(page_size).collect();
        Ok((page, orders.next()))
    }

    pub(super) fn read_order(
        &self,
        context: &Context,
        id: ClientOrderId,
    ) -> Result<OperationResult, RejectReason> {
        let order = self
            .find_order(OrderKey::new(context, id))
            .ok_or(RejectReason::UnknownOrder)?;
        Ok(OperationResult::Order(order.to_resting_order()))
    }

    pub(super) fn list_orders(
        &mut self,
        context: &Context,
        start: Option<ClientOrderId>,
    ) -> Result<OperationResult, RejectReason> {
        let (orders, next) = self.get_page(context, start, ORDER_PAGE_SIZE)?;
        Ok(OperationResult::Orders {
            orders: orders.into_iter().map(Order::to_resting_order).collect(),
            next: self.issue_cursor(next),
        })
    }

    pub(super) fn read_depth(
        &self,
        context: &Context,
        symbol: Symbol,
        bids_below: Option<Price>,
        asks_above: Option<Price>,
    ) -> Result<OperationResult, RejectReason> {
        let empty_market = Market::default();
        let market = self.find_market(symbol)?.unwrap_or(&empty_market);
        let (bids, has_more_bids) = read_levels(market, Side::Buy, bids_below);
        let (asks, has_more_asks) = read_levels(market, Side::Sell, asks_above);
        let is_halted = market.is_halted;
        let depth = Depth {
            position: context.position,
            is_halted,
            bids,
            asks,
            has_more_bids,
            has_more_asks,
        };
        Ok(OperationResult::Depth(Box::new(depth)))
    }
}

/// Returns one page of the levels of `side` strictly beyond `bound`, and whether more follow.
fn read_levels(market: &Market, side: Side, bound: Option<Price>) -> (Vec<DepthLevel>, bool) {
    let first_rank = bound.map_or(0, |price| get_level_rank(side, price.0));
    let mut levels = market.sides[side as usize]
        .range(first_rank..)
        .map(|(rank, level)| level.to_depth_level(Price(get_level_rank(side, *rank))))
        .filter(|level| Some(level.price) != bound && level.order_count > 0);
    let page = levels.by_ref().take(DEPTH_PAGE_LEVELS).collect();
    (page, levels.next().is_some())
}
