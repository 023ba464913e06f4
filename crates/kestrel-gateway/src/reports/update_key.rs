//! Which order and which request an update concerns.

use kestrel_book::{
    CancelCause, ClientOrderId, ClientTag, Event, EventKind, Operation, OrderChange, OrderUpdate,
};
use kestrel_client::SessionId;
use kestrel_protocol::ids::{Position, Timestamp};

use super::fix_tag::FixTag;

/// What identifies an update that a result has brought. The stream can skip an update by it, without decoding.
#[derive(Clone, Copy, Debug)]
pub struct UpdateKey {
    pub session: SessionId,
    pub position: Position,
    pub subject_id: Option<ClientOrderId>,
    pub timestamp: Timestamp,
}

impl UpdateKey {
    pub fn from_update(position: Position, update: &OrderUpdate) -> Self {
        Self {
            session: update.session,
            position,
            subject_id: get_change_subject(&update.change),
            timestamp: update.timestamp,
        }
    }

    /// Returns `None` unless `event` is an update with the gateway's tags.
    pub fn from_event(event: &Event) -> Option<Self> {
        match &event.kind {
            EventKind::OrderUpdate(update) if has_fix_tags(&update.change) => {
                Some(Self::from_update(event.position, update))
            }
            _ => None,
        }
    }
}

/// Returns the order that `operation` enters, cancels or replaces.
pub fn get_subject_id(operation: &Operation) -> Option<ClientOrderId> {
    operation
        .get_target_id()
        .or(operation.get_client_order_id())
}

/// Returns the order that `change` concerns, or `None` for the outcome of a mass cancel.
pub fn get_change_subject(change: &OrderChange) -> Option<ClientOrderId> {
    match change {
        OrderChange::Rejected { operation, .. } => get_subject_id(operation),
        _ => change.get_order().map(|order| order.state.client_order_id),
    }
}

/// Returns the tag of the request whose outcome `change` is.
pub fn get_request_tag(change: &OrderChange) -> Option<&ClientTag> {
    match change {
        OrderChange::Entered(order) | OrderChange::Replaced { order, .. } => {
            Some(&order.annotation.tag)
        }
        OrderChange::Canceled {
            cause: CancelCause::TaggedRequest(tag),
            ..
        }
        | OrderChange::Rejected { tag, .. }
        | OrderChange::MassCanceled { tag, .. } => Some(tag),
        _ => None,
    }
}

/// Returns whether all tags of `change` are the gateway's. Another program with the key may use the session too.
pub fn has_fix_tags(change: &OrderChange) -> bool {
    let order_tag = change.get_order().map(|order| &order.annotation.tag);
    let mut tags = order_tag.into_iter().chain(get_request_tag(change));
    tags.all(|tag| FixTag::parse(tag).is_some())
}
