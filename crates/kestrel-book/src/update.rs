//! The life of a tagged order, as self-contained events. A reader needs no earlier event to interpret one.

use kestrel_protocol::ids::{SessionId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{
    CancelReason, ClientOrderId, ClientTag, Liquidity, Operation, OrderResult, Price, Quantity,
    RejectReason, Side, Symbol, TimeInForce, TradeId,
};

/// Updates in a [`TaggedResult`]. Two of the largest fit `RESULT_BYTES_MAX`.
pub const RESULT_UPDATES_MAX: usize = 2;

/// The terms and quantities of an order. Its total quantity is the sum of the two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderState {
    pub client_order_id: ClientOrderId,
    pub symbol: Symbol,
    pub side: Side,
    /// `None` for a market order.
    pub price: Option<Price>,
    pub time_in_force: TimeInForce,
    pub is_post_only: bool,
    pub is_short_sale: bool,
    pub open_quantity: Quantity,
    pub cumulative_quantity: Quantity,
}

/// What the book stores for a tagged order in addition to its [`OrderState`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Annotation {
    /// The position of the order's entry, which is unique in the cluster, or the value that `AttachTag` gave.
    pub order_id: u64,
    /// The sum of price times quantity over the fills, in units of 0.0001.
    pub notional: u128,
    /// The tag of the request that entered the order, or of its latest replace.
    pub tag: ClientTag,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaggedOrder {
    pub state: OrderState,
    pub annotation: Annotation,
}

/// One change of a tagged order, or the outcome of a tagged request that changed none.
///
/// The outcome of a request precedes the updates that it causes, except that of a mass cancel, which follows them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderUpdate {
    pub timestamp: Timestamp,
    pub session: SessionId,
    pub change: OrderChange,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OrderChange {
    /// The order before it trades.
    Entered(TaggedOrder),
    /// `order` has the new terms, before it trades. Its open quantity is 0 if the fills cover the new total.
    Replaced {
        order: TaggedOrder,
        previous_tag: ClientTag,
    },
    /// `order` includes the fill.
    Filled {
        order: TaggedOrder,
        price: Price,
        quantity: Quantity,
        liquidity: Liquidity,
        /// The book always sets it. An update that is derived from an execution of rules version 1 has none.
        trade_id: Option<TradeId>,
    },
    /// The open quantity of `order` is what was canceled.
    Canceled {
        order: TaggedOrder,
        cause: CancelCause,
    },
    /// The order after `AttachTag`.
    Attached(TaggedOrder),
    /// `target` is the resting, tagged order that a cancel or replace named.
    Rejected {
        operation: Operation,
        tag: ClientTag,
        reason: RejectReason,
        target: Option<TaggedOrder>,
    },
    /// One page of a mass cancel. `next` is as in [`crate::OperationResult::MassCanceled`].
    MassCanceled {
        operation: Operation,
        tag: ClientTag,
        canceled_count: u32,
        next: Option<ClientOrderId>,
    },
}

impl OrderChange {
    /// Returns the order that has changed, or the target of a rejected request.
    pub fn get_order(&self) -> Option<&TaggedOrder> {
        match self {
            Self::Entered(order)
            | Self::Attached(order)
            | Self::Replaced { order, .. }
            | Self::Filled { order, .. }
            | Self::Canceled { order, .. } => Some(order),
            Self::Rejected { target, .. } => target.as_ref(),
            Self::MassCanceled { .. } => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CancelCause {
    /// A cancel with this tag named the order.
    TaggedRequest(ClientTag),
    /// A cancel without a tag named the order.
    UntaggedRequest,
    /// The incoming order's time in force or self-trade prevention discarded its remainder.
    Remainder,
    Unsolicited(CancelReason),
}

/// The result of a [`crate::TaggedOperation`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaggedResult {
    /// The quantities are 0 for a mass cancel.
    pub outcome: Result<OrderResult, RejectReason>,
    /// The request's outcome and the next updates of its own order, up to [`RESULT_UPDATES_MAX`]. They are also events,
    /// but a result arrives sooner.
    pub updates: Vec<OrderUpdate>,
}
