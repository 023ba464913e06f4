//! Lists a session's orders with many pages in flight.
//!
//! A page names the first order of the next one, so pages alone would take one round trip each. `ListPageStarts` reads
//! the starts of many pages at once.

use kestrel_memory::Slot;
use kestrel_protocol::ids::SessionId;
use kestrel_protocol::request::RESULT_BYTES_MAX;
use serde::{Deserialize, Serialize};

use crate::book::Book;
use crate::store::{OrderFlags, Owner, SESSION_LIST};
use crate::work::RESULT_ENTRY_WORK_UNITS;
use crate::{
    Annotation, ClientOrderId, ExtendedOperation, OperationResult, OrderCursor, OrderState,
    RejectReason,
};

/// Cursors in the result of `ListPageStarts`, about as many as fit. Their pages hold at most 1,900 orders.
pub const PAGE_STARTS_MAX: usize = 100;
// The variant and the count take one byte each, and a cursor up to ten.
const _: () = assert!(2 + 10 * PAGE_STARTS_MAX <= RESULT_BYTES_MAX);
/// What a listed order counts against [`PAGE_BYTES_MAX`]: its longest encoding. Page boundaries therefore do not move
/// when an order trades.
pub const LISTED_ORDER_BYTES: usize = 53;
/// What an expiry adds to that.
pub const LISTED_EXPIRY_BYTES: usize = 10;
/// What an annotation adds to that, in addition to the length of its tag.
pub const LISTED_ANNOTATION_BYTES: usize = 31;
/// The result's variant, its order count and `next` take up to 13 bytes, and the result of a firm's read 3 more.
pub const PAGE_BYTES_MAX: usize = RESULT_BYTES_MAX - 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedOrder {
    pub state: OrderState,
    /// `None` for an order without a tag.
    pub annotation: Option<Annotation>,
}

impl Book {
    /// Passes each order of the page that begins at `slot` to `visit_order`, and returns the slot after them.
    fn walk_page(&self, mut slot: Slot, mut visit_order: impl FnMut(Slot)) -> Slot {
        let mut page_bytes = 0;
        while let Some(order) = self.store.orders.get(slot) {
            page_bytes += LISTED_ORDER_BYTES;
            if order.flags.contains(OrderFlags::HAS_EXPIRY) {
                page_bytes += LISTED_EXPIRY_BYTES;
            }
            if order.has_tag {
                let tag_length = self.store.annotations.find_tag_length(slot);
                page_bytes += LISTED_ANNOTATION_BYTES + tag_length.unwrap_or(0);
            }
            if page_bytes > PAGE_BYTES_MAX {
                break;
            }

            visit_order(slot);
            slot = order.links[SESSION_LIST].next;
        }
        slot
    }

    pub(crate) fn describe_listed_order(&self, slot: Slot) -> ListedOrder {
        ListedOrder {
            state: self.describe_state(slot),
            annotation: self.store.annotations.find_annotation(slot),
        }
    }

    pub(crate) fn find_listed_order(
        &self,
        owner: Owner,
        id: ClientOrderId,
    ) -> Result<OperationResult, RejectReason> {
        let slot = self.store.find_order(owner, id);
        let order = self.describe_listed_order(slot.ok_or(RejectReason::UnknownOrder)?);
        Ok(OperationResult::Page {
            orders: vec![order],
            next: None,
        })
    }

    pub(crate) fn read_page(
        &mut self,
        owner: Owner,
        start: Option<OrderCursor>,
    ) -> Result<OperationResult, RejectReason> {
        let mut orders = Vec::new();
        let next_slot = self.walk_page(self.find_list_start(owner, start)?, |slot| {
            orders.push(self.describe_listed_order(slot));
        });

        self.work_units += RESULT_ENTRY_WORK_UNITS * orders.len() as u64;
        let next = self.issue_cursor(next_slot);
        Ok(OperationResult::Page { orders, next })
    }

    pub(crate) fn read_page_starts(
        &mut self,
        owner: Owner,
        start: Option<OrderCursor>,
    ) -> Result<OperationResult, RejectReason> {
        let mut slot = self.find_list_start(owner, start)?;
        let mut order_count = 0;
        let starts = std::iter::from_fn(|| {
            slot = self.walk_page(slot, |_| order_count += 1);
            self.issue_cursor(slot)
        });
        let starts = starts.take(PAGE_STARTS_MAX).collect();

        self.work_units += order_count;
        Ok(OperationResult::PageStarts(starts))
    }
}

/// A result that no listing operation has.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a listing got the result {0:?}")]
pub struct UnexpectedResult(pub OperationResult);

/// The client side of a listing, without I/O. Submit all of [`Self::list_operations`] in one session, pass their results
/// to [`Self::handle_results`], and repeat until that returns the orders.
///
/// It lists exactly once each order that rests throughout, oldest first. Each is as of its own page.
pub struct OrderLister {
    session: SessionId,
    orders: Vec<ListedOrder>,
    /// The pages of the next round. The first follows `orders`, and the others are predictions.
    page_starts: Vec<Option<OrderCursor>>,
    /// The start of each page in `orders`, and the index of its first order.
    listed_pages: Vec<(Option<OrderCursor>, usize)>,
    /// The number of pages to read again if the next start has left the book. It doubles until a page succeeds.
    rewind_page_count: usize,
}

impl OrderLister {
    pub fn new(session: SessionId) -> Self {
        Self {
            session,
            orders: Vec::new(),
            page_starts: vec![None],
            listed_pages: Vec::new(),
            rewind_page_count: 1,
        }
    }

    /// Returns the pages of this round, and the request for the page starts of the next.
    pub fn list_operations(&self) -> Vec<ExtendedOperation> {
        let session = self.session;
        let mut operations: Vec<_> = self
            .page_starts
            .iter()
            .map(|&start| ExtendedOperation::ListPage { session, start })
            .collect();

        let start = self.page_starts.last().copied().flatten();
        operations.push(ExtendedOperation::ListPageStarts { session, start });
        operations
    }

    /// Takes the results of [`Self::list_operations`], in order. Returns all orders once the listing is complete.
    pub fn handle_results(
        &mut self,
        mut results: Vec<OperationResult>,
    ) -> Result<Option<Vec<ListedOrder>>, UnexpectedResult> {
        let predicted_starts = match results.pop() {
            Some(OperationResult::PageStarts(starts)) => starts,
            _ => Vec::new(),
        };

        let mut next_start = self.page_starts[0];
        for (&start, result) in self.page_starts.iter().zip(results) {
            if start != next_start {
                break;
            }
            match result {
                OperationResult::Page { orders, next } => {
                    self.listed_pages.push((start, self.orders.len()));
                    self.rewind_page_count = 1;
                    self.orders.extend(orders);
                    if next.is_none() {
                        return Ok(Some(std::mem::take(&mut self.orders)));
                    }
                    next_start = next;
                }
                OperationResult::Rejected(RejectReason::UnknownOrder) if start.is_some() => {
                    next_start = self.rewind_pages();
                    break;
                }
                OperationResult::Rejected(RejectReason::RemovalInProgress) => break,
                result => return Err(UnexpectedResult(result)),
            }
        }

        self.page_starts =
            if predicted_starts.first() == next_start.as_ref() && next_start.is_some() {
                predicted_starts.into_iter().map(Some).collect()
            } else {
                vec![next_start]
            };
        Ok(None)
    }

    /// Discards the latest pages, because the order after them has left the book. Returns the start of the first of them.
    fn rewind_pages(&mut self) -> Option<OrderCursor> {
        let page_count = self
            .listed_pages
            .len()
            .saturating_sub(self.rewind_page_count);
        self.rewind_page_count *= 2;
        let (start, order_count) = self.listed_pages.drain(page_count..).next()?;
        self.orders.truncate(order_count);
        start
    }
}
