//! Valid requests that are costly to execute. Each key has a symbol of its own, which no other flow trades, and begins
//! with the orders that make its requests costly.

use kestrel_book::{
    ClientOrderId, FOK_SCAN_ORDERS_MAX, MASS_CANCEL_ORDERS_MAX, NewOrder, Operation, Price,
    Quantity, SelfTradePrevention, Side, Symbol, TimeInForce,
};

/// The flood takes turns among this many sessions, if the key has them.
pub(super) const SESSION_COUNT_MAX: u64 = 8;
/// A sweep fills the orders that the flood offers in this time.
const SWEEP_PERIOD_SECONDS: f64 = 0.25;
/// Just below the limit, past which the book would refuse a `fok` order.
const FOK_ORDER_COUNT: u64 = FOK_SCAN_ORDERS_MAX as u64 - 96;
const FOK_LEVEL_COUNT: u64 = 1000;
/// More than a page for each session, and for each side of the depth.
const QUERY_ORDER_COUNT: u64 = 256;
/// Prices and queried quantities are near this value, so that results have almost their largest encoded size.
const LARGE_VALUE: u64 = 1 << 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FloodKind {
    /// Each examines a full page of the session's orders, and cancels none.
    MassCancels,
    /// Each walks the whole side, and falls short by its own session's orders, which it may not trade with.
    Fok,
    /// One queue at one price is built, and then filled by one order.
    Sweeps,
    /// Full pages of the depth and of the session's orders.
    Queries,
}

/// One of the keys that flood together.
#[derive(Clone, Copy)]
pub struct FloodKey {
    /// Its index among them.
    pub index: u32,
    /// The requests per second of all of them.
    pub total_rate: f64,
    /// The quota of their firm.
    pub fills_per_order: u64,
}

pub(super) struct CostlyFlood {
    kind: FloodKind,
    symbol: Symbol,
    session_count: u64,
    /// The resting orders that precede the costly requests, or each sweep.
    order_count: u64,
    /// Of `order_count`, those that have been sent.
    resting_count: u64,
    request_count: u64,
}

impl CostlyFlood {
    pub fn new(kind: FloodKind, key_session_count: u32, key: FloodKey) -> Self {
        let sweep_order_count = (key.total_rate * SWEEP_PERIOD_SECONDS).ceil() as u64;
        let session_count = SESSION_COUNT_MAX.min(key_session_count.into());
        let (prefix, order_count) = match kind {
            FloodKind::MassCancels => ("M", session_count * MASS_CANCEL_ORDERS_MAX as u64),
            FloodKind::Fok => ("F", FOK_ORDER_COUNT),
            FloodKind::Sweeps => ("S", sweep_order_count.min(key.fills_per_order)),
            FloodKind::Queries => ("Q", QUERY_ORDER_COUNT),
        };
        Self {
            kind,
            symbol: format!("F.{prefix}{}", key.index)
                .parse()
                .expect("key.index has at most five digits"),
            session_count,
            order_count,
            resting_count: 0,
            request_count: 0,
        }
    }

    /// Returns the index, among the key's sessions, of the session of the next operation.
    pub fn get_session_index(&self) -> u32 {
        (self.request_count % self.session_count) as u32
    }

    pub fn create_operation(&mut self, id: ClientOrderId) -> Operation {
        self.request_count += 1;
        if self.resting_count < self.order_count {
            self.resting_count += 1;
            return Operation::New(self.create_resting_order(id));
        }

        let symbol = self.symbol;
        let create_taker =
            |quantity| NewOrder::new(id, symbol, Side::Buy, None, Quantity(quantity));
        match self.kind {
            FloodKind::MassCancels => Operation::MassCancel {
                symbol: Some(symbol),
                side: Some(Side::Buy),
                start: None,
            },
            FloodKind::Fok => Operation::New(NewOrder {
                time_in_force: TimeInForce::Fok,
                self_trade_prevention: SelfTradePrevention::CancelResting,
                // It is one more than the other sessions hold, so the check ends only at the last own order.
                ..create_taker(self.order_count - self.order_count / self.session_count + 1)
            }),
            FloodKind::Sweeps => {
                self.resting_count = 0;
                // The excess takes the orders of other sessions that an earlier sweep overtook.
                Operation::New(create_taker(2 * self.order_count))
            }
            FloodKind::Queries if (self.request_count / self.session_count).is_multiple_of(2) => {
                Operation::ListOrders { start: None }
            }
            FloodKind::Queries => Operation::GetDepth {
                symbol,
                bids_below: None,
                asks_above: None,
            },
        }
    }

    /// Makes up for an operation that the client refused, so that each sweep finds a full queue and each queue is swept.
    pub fn handle_refusal(&mut self, operation: &Operation) {
        match operation {
            Operation::New(order) if order.price.is_some() => self.resting_count -= 1,
            _ => self.resting_count = self.order_count,
        }
    }

    fn create_resting_order(&self, id: ClientOrderId) -> NewOrder {
        let number = self.resting_count;
        let (side, price, quantity) = match self.kind {
            FloodKind::MassCancels | FloodKind::Sweeps => (Side::Sell, LARGE_VALUE, 1),
            FloodKind::Fok => (Side::Sell, LARGE_VALUE + number % FOK_LEVEL_COUNT, 1),
            FloodKind::Queries if number.is_multiple_of(2) => {
                (Side::Buy, LARGE_VALUE - number, LARGE_VALUE)
            }
            FloodKind::Queries => (Side::Sell, LARGE_VALUE + number, LARGE_VALUE),
        };
        NewOrder::new(
            id,
            self.symbol,
            side,
            Some(Price(price)),
            Quantity(quantity),
        )
    }
}
