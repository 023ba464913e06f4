//! The events that operations emit.
//!
//! Each fill emits the taker's execution, the maker's execution and the trade, in that order. A depth update follows
//! when an order has finished with a level. A replace first updates the level that it leaves. Each order of a mass
//! cancel emits its cancellation and then a depth update. The updates of tagged orders follow the trade or the
//! cancellation that they describe.

use std::fmt;

use kestrel_protocol::ids::{ClientId, Position, SessionId, Timestamp};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    ClientOrderId, ClientTag, DepthLevel, ListedOrder, MarketStatus, Operation, OrderResult,
    OrderUpdate, Price, Quantity, RejectReason, Side, Symbol,
};

/// One effect of the operation at `position`. An effect of batch time, or of a firm's operation, has the next position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub position: Position,
    pub kind: EventKind,
}

impl Event {
    /// An upper bound of the length of an encoded event other than an `OrderUpdate`, a `DropCopy` or a `CopiedOrder`.
    pub const ENCODED_BYTES_MAX: usize = 112;

    /// Returns `None` for an `OrderUpdate`, and for an event that names no symbol.
    pub fn get_symbol(&self) -> Option<Symbol> {
        match self.kind {
            EventKind::Execution(execution) => Some(execution.symbol),
            EventKind::Cancellation(cancellation) => Some(cancellation.symbol),
            EventKind::Trade(trade) => Some(trade.symbol),
            EventKind::Depth(update) => Some(update.symbol),
            EventKind::SymbolStatus { symbol, .. } => Some(symbol),
            EventKind::DropCopy(ref copy) => match copy.change {
                CopiedChange::Request {
                    operation: Operation::New(order),
                    ..
                } => Some(order.symbol),
                CopiedChange::Request { .. } => None,
                CopiedChange::Execution(execution) => Some(execution.symbol),
                CopiedChange::Cancellation(cancellation) => Some(cancellation.symbol),
            },
            EventKind::CopiedOrder(ref copy) => Some(copy.order.state.symbol),
            EventKind::OrderUpdate(_)
            | EventKind::Marker(_)
            | EventKind::MarketStatus(_)
            | EventKind::DropCopyStatus { .. }
            | EventKind::KillSwitch { .. } => None,
        }
    }
}

/// `Trade`, `Depth`, `SymbolStatus` and `MarketStatus` are public. The others go to one client.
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
    /// The venue has opened, closed, halted or resumed, or has a new trading day.
    MarketStatus(MarketStatus),
    /// `session` is `None` for the switch of the whole client.
    KillSwitch {
        session: Option<SessionId>,
        is_engaged: bool,
    },
    DropCopy(Box<DropCopy>),
    CopiedOrder(Box<CopiedOrder>),
    /// The client has become a drop copy, or has stopped being one. It needs rules version 4.
    DropCopyStatus {
        is_enabled: bool,
        /// The firm's other drop copies at that time.
        other_copies: Vec<ClientId>,
    },
}

/// Names a trade on both executions and in the public feed: the taker's position, and the number of its fill from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TradeId {
    pub position: Position,
    pub index: u32,
}

/// The letter keeps a spreadsheet from reading it as a date.
impl fmt::Display for TradeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "T{}-{}", self.position, self.index)
    }
}

impl Serialize for TradeId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            (self.position, self.index).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for TradeId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (position, index) = if deserializer.is_human_readable() {
            let parse_parts = |(position, index): (&str, &str)| {
                Some((position.parse().ok()?, index.parse().ok()?))
            };
            let text = String::deserialize(deserializer)?;
            let parts = text.strip_prefix('T').and_then(|rest| rest.split_once('-'));
            parts
                .and_then(parse_parts)
                .ok_or_else(|| D::Error::custom("invalid trade id"))?
        } else {
            Deserialize::deserialize(deserializer)?
        };
        Ok(Self {
            position: Position(position),
            index,
        })
    }
}

/// Reads a field that later rules append to an event. An event of earlier rules ends before it, so a type with such a
/// field must be the last part of a binary encoding.
pub(crate) fn read_appended_field<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

/// What a drop copy client learns of one of its firm's clients.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DropCopy {
    pub client: ClientId,
    pub change: CopiedChange,
}

/// A resting order of a drop copy client's firm, just before it fills, is canceled, or is named by a cancel or replace.
/// With it, the [`DropCopy`] of that change needs no earlier event. Rules version 3 emits it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopiedOrder {
    pub client: ClientId,
    pub session: SessionId,
    pub order: ListedOrder,
    /// Set from rules version 4 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "read_appended_field")]
    pub summary: Option<crate::OrderSummary>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CopiedChange {
    /// A new order, cancel or replace. It follows the executions that it caused, which have the same position.
    Request {
        timestamp: Timestamp,
        session: SessionId,
        operation: Operation,
        tag: Option<ClientTag>,
        outcome: Result<OrderResult, RejectReason>,
        /// Set for a tagged replace, from rules version 3 on.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[serde(deserialize_with = "read_appended_field")]
        replaces_as_post_only: Option<bool>,
    },
    Execution(Execution),
    Cancellation(Cancellation),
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
    /// `None` under rules version 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "read_appended_field")]
    pub trade_id: Option<TradeId>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    #[serde(deserialize_with = "read_appended_field")]
    pub is_short_sale: bool,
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
    /// [`crate::Operation::CancelClientOrders`], the revocation of its client, or the suspension of its firm.
    Firm,
    /// Its time in force has ended.
    Expired,
    /// The lease of its session has lapsed, or was ended with `cancels_orders`.
    Disconnect,
    KillSwitch,
}

/// The public record of a fill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trade {
    pub timestamp: Timestamp,
    pub symbol: Symbol,
    pub taker_side: Side,
    pub price: Price,
    pub quantity: Quantity,
    /// `None` under rules version 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "read_appended_field")]
    pub trade_id: Option<TradeId>,
}

/// The new totals of one price level. They are 0 when the level has become empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepthUpdate {
    pub symbol: Symbol,
    pub side: Side,
    pub level: DepthLevel,
}
