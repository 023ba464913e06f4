//! Finds the tags of executions and cancellations. The book emits them in other events of the same request.

use kestrel_book::{
    CancelCause, ClientTag, CopiedChange, Event, EventKind, Liquidity, OrderChange,
};

/// Returns, for each of `events`, the tag of the order that it executes or cancels. `events` are those of whole batches.
pub fn find_tags(events: &[Event]) -> Vec<Option<ClientTag>> {
    let mut tags = vec![None; events.len()];
    apply_later_tags(events, &mut tags);
    apply_copied_orders(events, &mut tags);
    tags
}

/// An `OrderUpdate` follows the execution or cancellation that it describes, and a copied request its taker executions.
fn apply_later_tags(events: &[Event], tags: &mut [Option<ClientTag>]) {
    // Indexed by `Liquidity`.
    let mut fill_tags = [None; 2];
    let (mut cancellation_tag, mut request_tag) = (None, None);
    for (event, found_tag) in events.iter().zip(tags).rev() {
        match &event.kind {
            EventKind::OrderUpdate(update) => match &update.change {
                OrderChange::Filled {
                    order, liquidity, ..
                } => fill_tags[*liquidity as usize] = Some(&order.annotation.tag),
                OrderChange::Canceled {
                    order,
                    cause: CancelCause::Unsolicited(_),
                } => cancellation_tag = Some(&order.annotation.tag),
                _ => {}
            },
            EventKind::Execution(execution) => {
                *found_tag = fill_tags[execution.liquidity as usize].take().cloned()
            }
            EventKind::Cancellation(_) => *found_tag = cancellation_tag.take().cloned(),
            EventKind::DropCopy(copy) => match &copy.change {
                CopiedChange::Request { tag, .. } => request_tag = tag.as_ref(),
                CopiedChange::Execution(execution) if execution.liquidity == Liquidity::Taker => {
                    *found_tag = request_tag.cloned()
                }
                _ => {}
            },
            _ => {}
        }
    }
}

/// A `CopiedOrder` precedes the copy of a resting order's execution or cancellation.
fn apply_copied_orders(events: &[Event], tags: &mut [Option<ClientTag>]) {
    let mut resting_tag = None;
    for (event, found_tag) in events.iter().zip(tags) {
        match &event.kind {
            EventKind::CopiedOrder(copy) => {
                resting_tag = copy
                    .order
                    .annotation
                    .as_ref()
                    .map(|annotation| &annotation.tag)
            }
            EventKind::DropCopy(copy) => match &copy.change {
                CopiedChange::Execution(execution) if execution.liquidity == Liquidity::Taker => {}
                CopiedChange::Request { .. } => {}
                _ => *found_tag = resting_tag.take().cloned(),
            },
            _ => {}
        }
    }
}
