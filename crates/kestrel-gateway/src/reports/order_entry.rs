//! An order as the trader knows it.

use kestrel_book::{Annotation, ClientTag, NewOrder, OrderState, TaggedOrder};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OrderStatus {
    Open,
    Filled,
    Canceled,
    Rejected,
    /// It has left the book during events that the cluster no longer serves.
    Vanished,
    Expired,
}

/// An order as it has been reported. Keyed by its client order id.
#[derive(Clone, Serialize, Deserialize)]
pub struct OrderEntry {
    pub order: TaggedOrder,
    pub status: OrderStatus,
    /// The order is from release 0.1.0, and the book does not have its tag yet.
    pub is_untagged: bool,
}

impl OrderEntry {
    /// Returns the entry of an order that rests, or that has no open quantity left.
    pub fn from_order(order: TaggedOrder) -> Self {
        let status = OrderStatus::from_quantities(&order);
        Self {
            order,
            status,
            is_untagged: false,
        }
    }

    pub fn is_open(&self) -> bool {
        self.status == OrderStatus::Open
    }
}

/// Returns a new order before it trades.
pub fn describe_new_order(order: &NewOrder, tag: &ClientTag, order_id: u64) -> TaggedOrder {
    TaggedOrder {
        state: OrderState::from_new_order(order),
        annotation: Annotation {
            order_id,
            notional: 0,
            tag: tag.clone(),
        },
    }
}
