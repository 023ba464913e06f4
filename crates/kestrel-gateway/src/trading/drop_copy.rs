//! Turns the copies of a firm's requests, fills and cancellations into the ExecutionReports of a drop copy session.
//!
//! The book precedes each change of a resting order with that order, so a report depends on no earlier request. A taker's
//! fills precede the copy of their request, and are held until it arrives. The session also keeps the firm's resting
//! orders, because the book has no OrderID and no notional for an untagged one from before rules version 4, and rules
//! version 2 copied no orders.

use kestrel_book::{
    Annotation, CancelCause, ClientOrderId, ClientTag, CopiedChange, CopiedOrder, DropCopy, Event,
    EventKind, Execution, Liquidity, NewOrder, Operation, OrderChange, OrderResult, OrderState,
    Price, Quantity, Side, Symbol, TaggedOrder,
};
use kestrel_client::{ClientId, Cursor, SessionId};
use kestrel_protocol::codec;
use kestrel_protocol::ids::{Position, Timestamp};
use serde::{Deserialize, Serialize};

use super::rebuild::MISSED_EVENTS_HEADLINE;
use super::updates::derive_change;
use crate::reports::fix_tag::{FixTag, build_plain_tag};
use crate::reports::format::{
    ABSENT_ORDER_ID, EXECUTION_REPORT, ExecutionId, UNKNOWN_NOTIONAL, format_order_change,
};
use crate::reports::order_entry::describe_new_order;
use crate::store::queue::{Content, QueuedMessage};
use crate::store::{Row, SessionStore, Table};
use crate::tag;

const COPIES_BEGIN_TEXT: &str = "The gateway's key has only now become a drop copy. Reconcile the \
    earlier fills with the venue's trade record.";
const COPIES_END_TEXT: &str = "The gateway's key is no longer a drop copy, so no copies follow.";

/// Names an order in the firm.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct OrderAddress {
    client: ClientId,
    session: SessionId,
    id: ClientOrderId,
}

impl OrderAddress {
    /// Of two orders with one key, the earlier one counts as not seen.
    fn compute_key(&self) -> u64 {
        let hash = blake3::hash(&codec::encode(self));
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

#[derive(Serialize, Deserialize)]
struct StoredOrder {
    address: OrderAddress,
    order: TaggedOrder,
}

impl Row for StoredOrder {
    const TABLE: Table = Table::CopiedOrders;
}

/// Keyed by the order of arrival.
#[derive(Serialize, Deserialize)]
struct HeldExecution(Execution);

impl Row for HeldExecution {
    const TABLE: Table = Table::HeldExecutions;
}

/// Returns a tag with the ClOrdID and Account of `tag`. Without them, the client order id is the ClOrdID.
fn convert_tag(tag: Option<&ClientTag>, id: ClientOrderId) -> ClientTag {
    match tag.and_then(FixTag::parse) {
        Some(tag) => build_plain_tag(tag.get_name(), tag.get_account()),
        None => build_plain_tag(id.to_string().as_bytes(), b""),
    }
}

/// Returns an order that the session has not seen enter, and for which the book has no annotation.
fn annotate_unseen_order(state: OrderState) -> TaggedOrder {
    let has_fills = state.cumulative_quantity.0 > 0;
    let annotation = Annotation {
        order_id: ABSENT_ORDER_ID,
        notional: if has_fills { UNKNOWN_NOTIONAL } else { 0 },
        tag: convert_tag(None, state.client_order_id),
    };
    TaggedOrder { state, annotation }
}

/// Returns an order that is known only from a fill or cancellation under rules version 2.
fn describe_unseen_order(
    (id, symbol, side): (ClientOrderId, Symbol, Side),
    price: Price,
    open_quantity: Quantity,
    cumulative_quantity: Quantity,
) -> TaggedOrder {
    let order = NewOrder::new(id, symbol, side, Some(price), open_quantity);
    annotate_unseen_order(OrderState {
        cumulative_quantity,
        ..OrderState::from_new_order(&order)
    })
}

/// The application of one event to a drop copy session.
struct CopyCall<'a> {
    store: &'a mut SessionStore,
    cursor: Cursor,
    position: Position,
    client: ClientId,
    session: SessionId,
    time: Timestamp,
    is_reported: bool,
}

impl SessionStore {
    /// Applies the event at `cursor` to a drop copy session, if it is a copy.
    pub(crate) fn apply_copy(&mut self, cursor: Cursor, event: &Event) {
        match &event.kind {
            _ if cursor < self.counters.applied_cursor => {}
            EventKind::CopiedOrder(copy) => self.store_copied_order(copy),
            EventKind::DropCopy(copy) => self.apply_copied_change(cursor, event.position, copy),
            // The previous key still had copies when those of this one began.
            EventKind::DropCopyStatus {
                is_enabled: true,
                other_copies,
            } if self
                .counters
                .predecessor
                .is_some_and(|client| other_copies.contains(&client)) => {}
            EventKind::DropCopyStatus { is_enabled, .. } => {
                let text = if *is_enabled {
                    COPIES_BEGIN_TEXT
                } else {
                    COPIES_END_TEXT
                };
                if cursor >= self.counters.reported_cursor {
                    self.queue_news(Some(cursor), MISSED_EVENTS_HEADLINE, text);
                }
                // An id of these orders can be used again while no copies arrive.
                self.remove_rows_before(Table::CopiedOrders, u64::MAX);
            }
            _ => {}
        }
    }

    fn find_copied_order(&self, address: OrderAddress) -> Option<TaggedOrder> {
        let row = self.find_row::<StoredOrder>(address.compute_key())?;
        (row.address == address).then_some(row.order)
    }

    fn store_copied_order(&mut self, copy: &CopiedOrder) {
        let state = copy.order.state;
        let address = OrderAddress {
            client: copy.client,
            session: copy.session,
            id: state.client_order_id,
        };
        let annotation = match &copy.order.annotation {
            Some(annotation) => Some(Annotation {
                tag: convert_tag(Some(&annotation.tag), address.id),
                ..*annotation
            }),
            None => self
                .find_copied_order(address)
                .filter(|order| order.state.cumulative_quantity == state.cumulative_quantity)
                .map(|order| order.annotation),
        };
        let mut order = match annotation {
            Some(annotation) => TaggedOrder { state, annotation },
            None => annotate_unseen_order(state),
        };
        if let (None, Some(summary)) = (&copy.order.annotation, copy.summary) {
            let annotation = &mut order.annotation;
            annotation.order_id = summary.order_id.unwrap_or(annotation.order_id);
            annotation.notional = summary.notional.unwrap_or(annotation.notional);
        }
        self.put_row(address.compute_key(), &StoredOrder { address, order });
    }

    fn apply_copied_change(&mut self, cursor: Cursor, position: Position, copy: &DropCopy) {
        let (session, time) = match &copy.change {
            CopiedChange::Request {
                session, timestamp, ..
            } => (*session, *timestamp),
            CopiedChange::Execution(fill) => (fill.session, fill.timestamp),
            CopiedChange::Cancellation(removal) => (removal.session, removal.timestamp),
        };
        let mut call = CopyCall {
            is_reported: cursor >= self.counters.reported_cursor,
            store: self,
            cursor,
            position,
            client: copy.client,
            session,
            time,
        };
        call.apply_change(&copy.change);
    }
}

impl CopyCall<'_> {
    fn apply_change(&mut self, change: &CopiedChange) {
        match *change {
            CopiedChange::Execution(fill) if fill.liquidity == Liquidity::Taker => {
                let key = self.store.count_rows(Table::HeldExecutions) as u64;
                self.store.put_row(key, &HeldExecution(fill));
            }
            CopiedChange::Execution(fill) => {
                let order = self.take_order(fill.client_order_id);
                let order = self.report_fill(order, fill);
                self.store_order(order);
            }
            CopiedChange::Cancellation(removal) => {
                let order = self.take_order(removal.client_order_id).unwrap_or_else(|| {
                    let identity = (removal.client_order_id, removal.symbol, removal.side);
                    describe_unseen_order(
                        identity,
                        removal.price,
                        removal.canceled_quantity,
                        removal.cumulative_quantity,
                    )
                });
                let cause = CancelCause::Unsolicited(removal.reason);
                self.queue_report(
                    &OrderChange::Canceled { order, cause },
                    ExecutionId::CopiedChange(self.cursor),
                );
            }
            CopiedChange::Request {
                operation,
                ref tag,
                outcome: Ok(result),
                replaces_as_post_only,
                ..
            } => {
                let change =
                    self.describe_acceptance(operation, tag.as_ref(), replaces_as_post_only);
                self.apply_request(operation, change, result);
            }
            CopiedChange::Request { .. } => {}
        }
    }

    fn apply_request(
        &mut self,
        operation: Operation,
        change: Option<OrderChange>,
        result: OrderResult,
    ) {
        if let Some(change) = &change {
            self.queue_report(change, ExecutionId::Outcome(self.position));
        }
        if matches!(operation, Operation::Cancel { .. }) {
            return;
        }

        let mut order = change.and_then(|change| change.get_order().cloned());
        let fills: Vec<_> = self.store.iter_rows::<HeldExecution>(..).collect();
        self.store
            .remove_rows_before(Table::HeldExecutions, u64::MAX);
        for (_, HeldExecution(fill)) in fills {
            order = Some(self.report_fill(order, fill));
        }

        match order {
            Some(order) if result.open_quantity.0 == 0 && order.state.open_quantity.0 > 0 => {
                let cause = CancelCause::Remainder;
                self.queue_report(
                    &OrderChange::Canceled { order, cause },
                    ExecutionId::CopiedChange(self.cursor),
                );
            }
            Some(order) => self.store_order(order),
            None => {}
        }
    }

    /// Returns `None` for the cancel or replace of an unseen order under rules version 2.
    fn describe_acceptance(
        &mut self,
        operation: Operation,
        tag: Option<&ClientTag>,
        replaces_as_post_only: Option<bool>,
    ) -> Option<OrderChange> {
        let is_tagged = tag.is_some();
        let tag = convert_tag(tag, operation.get_client_order_id()?);
        if let Operation::New(order) = &operation {
            return Some(OrderChange::Entered(describe_new_order(
                order,
                &tag,
                self.position.0,
            )));
        }

        let mut order = self.take_order(operation.get_target_id()?)?;
        let Operation::Replace(replacement) = operation else {
            let has_cl_ord_id =
                order.annotation.tag != convert_tag(None, order.state.client_order_id);
            let cause = if has_cl_ord_id && !is_tagged {
                CancelCause::UntaggedRequest
            } else {
                CancelCause::TaggedRequest(tag)
            };
            return Some(OrderChange::Canceled { order, cause });
        };
        let earlier_quantity = if replacement.includes_fills {
            order.state.cumulative_quantity.0
        } else {
            0
        };
        order.state.client_order_id = replacement.client_order_id;
        order.state.price = Some(replacement.price);
        order.state.is_post_only = replaces_as_post_only.unwrap_or(order.state.is_post_only);
        order.state.open_quantity.0 = replacement.quantity.0.saturating_sub(earlier_quantity);

        let previous_tag = std::mem::replace(&mut order.annotation.tag, tag);
        Some(OrderChange::Replaced {
            order,
            previous_tag,
        })
    }

    /// Returns the order after `fill`.
    fn report_fill(&mut self, order: Option<TaggedOrder>, fill: Execution) -> TaggedOrder {
        let mut order = order.unwrap_or_else(|| {
            let identity = (fill.client_order_id, fill.symbol, fill.side);
            let earlier_quantity = Quantity(fill.cumulative_quantity.0 - fill.quantity.0);
            describe_unseen_order(identity, fill.price, fill.leaves_quantity, earlier_quantity)
        });
        order.state.is_short_sale = fill.is_short_sale;

        let change =
            derive_change(order, &EventKind::Execution(fill)).expect("a fill changes its order");
        let trade_id = fill
            .trade_id
            .expect("the rules that copy a fill give it an id");
        self.queue_report(&change, ExecutionId::CopiedFill(trade_id, fill.liquidity));
        change.get_order().expect("a fill has an order").clone()
    }

    fn get_address(&self, id: ClientOrderId) -> OrderAddress {
        OrderAddress {
            client: self.client,
            session: self.session,
            id,
        }
    }

    fn take_order(&mut self, id: ClientOrderId) -> Option<TaggedOrder> {
        let address = self.get_address(id);
        let order = self.store.find_copied_order(address)?;
        self.store
            .remove_row(Table::CopiedOrders, address.compute_key());
        Some(order)
    }

    /// Keeps `order` if it rests.
    fn store_order(&mut self, order: TaggedOrder) {
        if order.state.open_quantity.0 > 0 {
            let address = self.get_address(order.state.client_order_id);
            self.store
                .put_row(address.compute_key(), &StoredOrder { address, order });
        }
    }

    fn queue_report(&mut self, change: &OrderChange, execution_id: ExecutionId) {
        if !self.is_reported {
            return;
        }
        let id = change
            .get_order()
            .expect("the change has an order")
            .state
            .client_order_id;
        let fields = format_order_change(self.position, change, self.time, Some(execution_id))
            .add_value(
                tag::SECONDARY_ORDER_ID,
                format_args!("{}-{}-{id}", self.client, self.session),
            )
            .add_value(tag::COPY_MSG_INDICATOR, 'Y');
        self.store.queue_message(&QueuedMessage {
            cursor: Some(self.cursor),
            content: Content::from_fields(EXECUTION_REPORT, fields),
        });
    }
}
