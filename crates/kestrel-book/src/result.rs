//! The results of operations.

use kestrel_protocol::ids::{Position, SessionId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{
    ClientInfo, ClientOrderId, ClientTag, Date, Lease, ListedOrder, MarketInfo, NameClaim,
    OrderCursor, Price, Quantity, SessionInfo, Side, Symbol, SymbolInfo, TaggedResult,
};

/// The result of one [`crate::Operation`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperationResult {
    /// A new order, cancel or replace was accepted.
    Accepted(OrderResult),
    /// The operation changed nothing.
    Rejected(RejectReason),
    /// `next` is the first order that was not examined, or `None` at the end.
    MassCanceled {
        canceled_count: u32,
        next: Option<OrderCursor>,
    },
    Order(RestingOrder),
    /// `next` is the first order of the next page, or `None` at the end.
    Orders {
        orders: Vec<RestingOrder>,
        next: Option<OrderCursor>,
    },
    Depth(Box<Depth>),
    /// A change of limits, a symbol's state, a rule, a lease, a note or a tag took effect.
    Applied,
    /// A tagged operation was accepted, or was rejected for another reason than its authority or its term.
    Tagged(Box<TaggedResult>),
    /// `next` is the first order of the next page, or `None` at the end.
    Page {
        orders: Vec<ListedOrder>,
        next: Option<OrderCursor>,
    },
    PageStarts(Vec<OrderCursor>),
    Lease(Box<Lease>),
    Note(ClientTag),
    Market(Box<MarketInfo>),
    /// `next` is the first symbol of the next page, or `None` at the end.
    Symbols {
        symbols: Vec<SymbolInfo>,
        next: Option<Symbol>,
    },
    Client(Box<ClientInfo>),
    /// `next` is the first session of the next page, or `None` at the end.
    Sessions {
        sessions: Vec<SessionInfo>,
        next: Option<SessionId>,
    },
    /// `RenewSessionLease` found the lease still armed. Before rules version 3, that result was `Applied` too.
    SessionLeaseExtended,
    /// The holder of the name after `SetSessionName`, which may be another client.
    NameClaim(Box<NameClaim>),
    /// The argument of `RecordRejection`.
    RecordedRejection(ClientTag),
    /// The result of `FindSessionName`.
    FoundNameClaim(Option<Box<NameClaim>>),
    /// `next` is the first session of the next page, or `None` at the end.
    NamedSessions {
        sessions: Vec<SessionId>,
        next: Option<SessionId>,
    },
    /// It is `None` if the venue has not been open under rules version 4.
    FirstOpening(Option<(Date, Timestamp)>),
}

impl OperationResult {
    pub fn is_accepted(&self) -> bool {
        self.get_reject_reason().is_none()
    }

    pub fn get_reject_reason(&self) -> Option<RejectReason> {
        match self {
            Self::Rejected(reason) => Some(*reason),
            Self::Tagged(result) => result.outcome.err(),
            _ => None,
        }
    }

    /// Returns the quantities of an accepted order, cancel or replace, and zeros for any other result.
    pub fn get_quantities(&self) -> OrderResult {
        match self {
            Self::Accepted(quantities) => *quantities,
            Self::Tagged(result) => result.outcome.unwrap_or_default(),
            _ => OrderResult::default(),
        }
    }
}

/// The quantities of an accepted order, cancel or replace. The single fills are events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderResult {
    /// What this request traded.
    pub filled_quantity: Quantity,
    /// What this request left resting.
    pub open_quantity: Quantity,
    /// What a cancel removed, or the remainder that an order or replace discarded.
    pub canceled_quantity: Quantity,
    /// What the order has traded since its entry, through replaces and including `filled_quantity`.
    pub cumulative_quantity: Quantity,
}

/// Why an operation was refused. If several reasons apply, the result is the first in this list, except
/// where a variant says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum RejectReason {
    #[error("the operation is malformed")]
    Malformed,
    #[error("the operation needs another authority")]
    NotAuthorized,
    #[error("no order with this client order id is resting in the session")]
    UnknownOrder,
    #[error("the price must be above 0")]
    InvalidPrice,
    #[error("the open quantity must be above 0, and the total quantity below 2^64")]
    InvalidQuantity,
    #[error("a post-only order needs a price and a time in force that rests")]
    InvalidPostOnly,
    #[error("an order with this client order id is resting in the session")]
    DuplicateClientOrderId,
    #[error("the symbol is not listed")]
    UnknownSymbol,
    #[error("the symbol is halted")]
    SymbolHalted,
    #[error("the open quantity exceeds the client's order_quantity_max")]
    OrderQuantityLimit,
    /// This and the next two reasons apply to every new `gtc` limit order, even one that would trade in full.
    #[error("the client has reached open_orders_max")]
    OpenOrderLimit,
    #[error("the book has reached orders_max")]
    BookFull,
    #[error("the book has reached symbols_max")]
    TooManySymbols,
    #[error("the post-only order would trade")]
    WouldTrade,
    /// It applies only if the resting quantity within the order's price, own orders included, covers the order.
    #[error(
        "the fok order with self-trade prevention would examine more than {} orders",
        crate::FOK_SCAN_ORDERS_MAX
    )]
    FokScanLimit,
    /// It is checked after `NotAuthorized`.
    #[error("the client's lease has changed")]
    StaleLease,
    /// It is checked after `StaleLease`, for `AttachTag` and every tagged `gtc` limit order.
    #[error(
        "the firm has {} resting orders with a tag",
        crate::TAGGED_ORDERS_PER_FIRM_MAX
    )]
    TaggedOrderLimit,
    /// It is checked after `UnknownOrder`. A cancel without a tag may name any order.
    #[error("the order has a tag and the request expects none, or the reverse")]
    TagMismatch,
    #[error(
        "the firm has {} notes, or the drop copy client has {}",
        crate::NOTES_PER_FIRM_MAX,
        crate::DROP_COPY_NOTES_MAX
    )]
    NoteLimit,
    /// This and the next three reasons are checked after `TooManySymbols`, for every new `gtc` limit order.
    #[error("the client has reached its quota resting_orders, which its firm sets")]
    ClientOrderQuota,
    #[error("the firm has reached its quota resting_orders, which a quorum of firms sets")]
    FirmOrderQuota,
    /// It also applies to a replace that would add to the firm's levels.
    #[error("the firm has reached its quota price_levels, which a quorum of firms sets")]
    FirmLevelQuota,
    #[error("the firm has reached its quota symbols, which a quorum of firms sets")]
    FirmSymbolQuota,
    /// This and the next reason are checked after `TaggedOrderLimit`, for a replace after `TagMismatch`, and before
    /// `NoteLimit`. They apply to a request that would store more bytes.
    #[error("the client would exceed its quota tag_bytes, which its firm sets")]
    ClientTagQuota,
    #[error("the firm would exceed its quota tag_bytes, which a quorum of firms sets")]
    FirmTagQuota,
    /// It applies under the same condition as `FokScanLimit`.
    #[error("the fok order would reach more orders than the quota fills_per_order allows")]
    FillQuota,
    /// This and the next nine reasons are checked after `OrderQuantityLimit`.
    #[error("a short sale must be a sell order")]
    InvalidShortSale,
    #[error("the order's expiry date or time has passed")]
    InvalidExpiry,
    /// From rules version 4 on, it is checked like `FirmKey`.
    #[error("the client is a read-only drop copy")]
    ReadOnly,
    #[error("the kill switch of the session or of its client is engaged")]
    KillSwitch,
    #[error("the venue is closed")]
    MarketClosed,
    #[error("the venue is halted")]
    MarketHalted,
    /// The session's own orders await removal or, under rules version 2, too many of those that the order could reach.
    /// From rules version 4 on, it also replaces the reason of a limit while orders that await removal count toward that, and
    /// refuses a page of orders while the session has more of them than one request removes.
    #[error("expired or canceled orders are still being removed; send the request again")]
    RemovalInProgress,
    #[error("the price is not a multiple of the symbol's tick size")]
    TickSize,
    #[error("the price is outside the symbol's band around its reference price")]
    PriceBand,
    #[error("price times quantity exceeds the client's order_notional_max")]
    NotionalLimit,
    #[error(
        "the firm has {} sessions with a lease or a kill switch",
        crate::CONTROLS_PER_FIRM_MAX
    )]
    ControlLimit,
    #[error("the firm has {} drop copy clients", crate::DROP_COPIES_PER_FIRM_MAX)]
    DropCopyLimit,
    #[error(
        "the schedule or the tick size is invalid, or there are over {} holidays",
        crate::HOLIDAYS_MAX
    )]
    InvalidRules,
    /// It is checked after `TickSize`.
    #[error("the symbol has a band and no reference price yet, so it accepts only limit orders")]
    NoReferencePrice,
    #[error("the firm holds {} session names", crate::SESSION_NAMES_PER_FIRM_MAX)]
    SessionNameLimit,
    /// It is checked after `StaleLease`, and before the reasons that depend on the operation's fields.
    #[error("a firm's own key cannot trade; use the key of a registered client")]
    FirmKey,
    /// It applies to an order with `needs_lease`, and is checked after `InvalidExpiry`.
    #[error("the session's lease for cancel on disconnect has lapsed or ended")]
    LeaseLapsed,
}

impl RejectReason {
    /// Returns whether it names a limit or a quota toward which resting orders count.
    pub fn is_capacity_limit(self) -> bool {
        matches!(
            self,
            Self::OpenOrderLimit
                | Self::BookFull
                | Self::TaggedOrderLimit
                | Self::ClientOrderQuota
                | Self::FirmOrderQuota
                | Self::FirmLevelQuota
                | Self::FirmSymbolQuota
                | Self::ClientTagQuota
                | Self::FirmTagQuota
        )
    }
}

/// An order in the book.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestingOrder {
    pub client_order_id: ClientOrderId,
    pub symbol: Symbol,
    pub side: Side,
    pub price: Price,
    pub open_quantity: Quantity,
    pub cumulative_quantity: Quantity,
}

/// One page of a symbol's price levels, best first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Depth {
    /// The position of the read. Apply the depth updates with a higher position to keep the page current.
    pub position: Position,
    pub is_halted: bool,
    pub bids: Vec<DepthLevel>,
    pub asks: Vec<DepthLevel>,
    pub has_more_bids: bool,
    pub has_more_asks: bool,
}

/// The resting orders at one price.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepthLevel {
    pub price: Price,
    /// The sum of the open quantities, which can exceed [`Quantity::MAX`].
    pub quantity: u128,
    pub order_count: u32,
}
