//! The events that operations emit.
//!
//! Each fill emits the taker's execution, the maker's execution and the trade, in that order. A depth update follows
//! when an order has finished with a level. A replace first updates the level that it leaves. Each order of a mass
//! cancel emits its cancellation and then a depth update. The updates of tagged orders follow the trade or the
//! cancellation that they describe.

use kestrel_protocol::ids::{Position, SessionId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{ClientOrderId, DepthLevel, OrderUpdate, Price, Quantity, Side, Symbol};

/// One effect of the operation at `position`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub position: Position,
    pub kind: EventKind,
}

impl Event {
    /// An upper bound of the length of an encoded event other than an `OrderUpdate`.
    pub const ENCODED_BYTES_MAX: usize = 96;

    /// Returns `None` for an `OrderUpdate` and a `Marker`, which only the sender of tagged operations needs.
    pub fn get_symbol(&self) -> Option<Symbol> {
        match self.kind {
            EventKind::Execution(execution) => Some(execution.symbol),
            EventKind::Cancellation(cancellation) => Some(cancellation.symbol),
            EventKind::Trade(trade) => Some(trade.symbol),
            EventKind::Depth(update) => Some(update.symbol),
            EventKind::SymbolStatus { symbol, .. } => Some(symbol),
            EventKind::OrderUpdate(_) | EventKind::Marker(_) => None,
        }
    }
}

/// `Trade`, `Depth` and `SymbolStatus` are public. The others go to the client that owns the order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    Execution(Execution),
    Cancellation(Cancellation),
    Trade(Trade),
    Depth(DepthUpdate),
    /// Every accepted listing, halt and resumption emits it.
    SymbolStatus {
        symbol: Symbol,
        is_halted: bool,
    },
    /// Only tagged orders and operations have these, in addition to their executions and cancellations.
    OrderUpdate(Box<OrderUpdate>),
    /// The value of an `ExtendedOperation::Mark`. Its sender has then received the events of all earlier requests.
    Marker(u64),
}

/// One order's part in a trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Execution {
    pub timestamp: Timestamp,
    pub session: SessionId,
    pub client_order_id: ClientOrderId,
    pub symbol: Symbol,
    pub side: Side,
    pub liquidity: Liquidity,
    pub price: Price,
    pub quantity: Quantity,
    /// The order's unfilled quantity after this fill, before any remainder is discarded.
    pub leaves_quantity: Quantity,
    /// What the order has traded since its entry, through replaces and including this fill.
    pub cumulative_quantity: Quantity,
}

/// The role of an order in a trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Liquidity {
    /// The incoming order.
    Taker,
    /// The resting order.
    Maker,
}

/// A resting order was canceled by a request that did not name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cancellation {
    pub timestamp: Timestamp,
    pub session: SessionId,
    pub client_order_id: ClientOrderId,
    pub symbol: Symbol,
    pub side: Side,
    pub price: Price,
    pub canceled_quantity: Quantity,
    pub cumulative_quantity: Quantity,
    pub reason: CancelReason,
}

/// The cause of a [`Cancellation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CancelReason {
    MassCancel,
    SelfTradePrevention,
    /// [`crate::Operation::CancelClientOrders`].
    Firm,
}

/// The public record of a fill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trade {
    pub timestamp: Timestamp,
    pub symbol: Symbol,
    pub taker_side: Side,
    pub price: Price,
    pub quantity: Quantity,
}

/// The new totals of one price level. They are 0 when the level has become empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepthUpdate {
    pub symbol: Symbol,
    pub side: Side,
    pub level: DepthLevel,
}
