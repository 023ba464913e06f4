//! Finds the orders' tags in results and events. No match has a wildcard, so that a new variant cannot be overlooked.

use kestrel_book::{
    CancelCause, ClientTag, CopiedChange, EventKind, ListedOrder, OperationResult, OrderChange,
};

/// Calls `visit` with each tag of `event`.
pub fn visit_event_tags(event: &mut EventKind, visit: &mut impl FnMut(&mut ClientTag)) {
    match event {
        EventKind::OrderUpdate(update) => visit_change_tags(&mut update.change, visit),
        EventKind::DropCopy(copy) => match &mut copy.change {
            CopiedChange::Request { tag, .. } => tag.iter_mut().for_each(visit),
            CopiedChange::Execution(_) | CopiedChange::Cancellation(_) => {}
        },
        EventKind::CopiedOrder(copy) => visit_listed_tag(&mut copy.order, visit),
        EventKind::Execution(_)
        | EventKind::Cancellation(_)
        | EventKind::Trade(_)
        | EventKind::Depth(_)
        | EventKind::SymbolStatus { .. }
        | EventKind::Marker(_)
        | EventKind::DropCopyStatus { .. }
        | EventKind::MarketStatus(_)
        | EventKind::KillSwitch { .. } => {}
    }
}

/// Calls `visit` with each tag of `result`.
pub fn visit_result_tags(result: &mut OperationResult, visit: &mut impl FnMut(&mut ClientTag)) {
    match result {
        OperationResult::Tagged(tagged) => {
            for update in &mut tagged.updates {
                visit_change_tags(&mut update.change, visit);
            }
        }
        OperationResult::Page { orders, .. } => {
            for order in orders {
                visit_listed_tag(order, visit);
            }
        }
        OperationResult::Accepted(_)
        | OperationResult::Rejected(_)
        | OperationResult::MassCanceled { .. }
        | OperationResult::Order(_)
        | OperationResult::Orders { .. }
        | OperationResult::Depth(_)
        | OperationResult::Applied
        | OperationResult::SessionLeaseExtended
        | OperationResult::RecordedRejection(_)
        | OperationResult::PageStarts(_)
        | OperationResult::Lease(_)
        | OperationResult::NameClaim(_)
        | OperationResult::FoundNameClaim(_)
        | OperationResult::NamedSessions { .. }
        | OperationResult::FirstOpening(_)
        | OperationResult::Note(_)
        | OperationResult::Market(_)
        | OperationResult::Symbols { .. }
        | OperationResult::Client(_)
        | OperationResult::Sessions { .. } => {}
    }
}

fn visit_listed_tag(order: &mut ListedOrder, visit: &mut impl FnMut(&mut ClientTag)) {
    if let Some(annotation) = &mut order.annotation {
        visit(&mut annotation.tag);
    }
}

fn visit_change_tags(change: &mut OrderChange, visit: &mut impl FnMut(&mut ClientTag)) {
    let (order, other_tag) = match change {
        OrderChange::Entered(order)
        | OrderChange::Attached(order)
        | OrderChange::Filled { order, .. } => (Some(order), None),
        OrderChange::Replaced {
            order,
            previous_tag,
        } => (Some(order), Some(previous_tag)),
        OrderChange::Canceled { order, cause } => match cause {
            CancelCause::TaggedRequest(tag) => (Some(order), Some(tag)),
            CancelCause::UntaggedRequest | CancelCause::Remainder | CancelCause::Unsolicited(_) => {
                (Some(order), None)
            }
        },
        OrderChange::Rejected { tag, target, .. } => (target.as_mut(), Some(tag)),
        OrderChange::MassCanceled { tag, .. } => (None, Some(tag)),
    };
    let order_tag = order.map(|order| &mut order.annotation.tag);
    order_tag.into_iter().chain(other_tag).for_each(visit);
}
