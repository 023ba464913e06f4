//! Converts one session of release 0.1.0, in which a replace gave the order a new id in the book.

use std::collections::VecDeque;

use kestrel_book::{
    Annotation, CancelCause, CancelReason, ClientOrderId, ClientTag, Event, EventKind, Operation,
    OperationResult, OrderChange, OrderResult, OrderState, OrderUpdate, Quantity, RejectReason,
    Replacement, Side, TaggedOrder, TimeInForce,
};
use kestrel_client::RequestNumber;
use kestrel_protocol::ids::{Position, Timestamp};

use super::files::{Order, Outgoing, Session, Status};
use crate::blocking::OpenedSession;
use crate::encoded::Answer;
use crate::reports::fix_tag::{FixTag, build_plain_tag};
use crate::reports::format::{CancelRejection, ORDER_CANCEL_REJECT};
use crate::reports::order_entry::{OrderEntry, OrderStatus};
use crate::store::SessionStore;
use crate::store::queue::{Content, QueuedMessage, SentRun};
use crate::trading::{
    NameHash, OrderIndex, PendingRequest, Retirement, SessionOrders, derive_change,
};

/// The release forgot finished ClOrdIDs beyond this count.
const CLOSED_ORDERS_MAX: usize = 250_000;

impl Order {
    fn build_tag(&self) -> ClientTag {
        build_plain_tag(&self.name, &self.account)
    }

    /// Returns the tag of a mass cancel, with its count so far.
    fn build_mass_cancel_tag(&self) -> ClientTag {
        let tag = build_plain_tag(&self.name, b"");
        FixTag::from_tag(&tag).replace_canceled_count(self.cumulative_quantity.0)
    }

    /// Returns `None` for a mass cancel.
    fn to_tagged_order(&self, id: u64) -> Option<TaggedOrder> {
        let time_in_force = match self.status {
            Status::Pending(Operation::New(order)) => order.time_in_force,
            Status::Discarding(_) => TimeInForce::Ioc,
            _ => TimeInForce::Gtc,
        };
        let state = OrderState {
            client_order_id: ClientOrderId(id),
            symbol: str::from_utf8(&self.symbol).ok()?.parse().ok()?,
            side: if self.side == b'1' {
                Side::Buy
            } else {
                Side::Sell
            },
            price: self.price,
            time_in_force,
            is_post_only: self.is_post_only,
            is_short_sale: false,
            open_quantity: Quantity(self.quantity.0.saturating_sub(self.cumulative_quantity.0)),
            cumulative_quantity: self.cumulative_quantity,
        };
        let annotation = Annotation {
            order_id: self.order_id,
            notional: self.notional,
            tag: self.build_tag(),
        };
        (self.order_id != 0).then_some(TaggedOrder { state, annotation })
    }

    /// Returns `None` unless this is the current entry of an answered order.
    fn to_entry(&self, id: u64) -> Option<OrderEntry> {
        let status = match self.status {
            Status::Working | Status::Discarding(_) => OrderStatus::Open,
            Status::Filled => OrderStatus::Filled,
            Status::Canceled => OrderStatus::Canceled,
            Status::Rejected => OrderStatus::Rejected,
            Status::Pending(_) | Status::Superseded(_) => return None,
        };
        Some(OrderEntry {
            order: self.to_tagged_order(id)?,
            status,
            is_untagged: status == OrderStatus::Open,
        })
    }
}

pub struct SessionUpgrade<'a> {
    session: Session,
    store: &'a mut SessionStore,
    /// The position and the time of the update that is being reported.
    position: Position,
    timestamp: Timestamp,
}

impl<'a> SessionUpgrade<'a> {
    pub fn new(session: Session, store: &'a mut SessionStore) -> Self {
        Self {
            session,
            store,
            position: Position(0),
            timestamp: Timestamp(0),
        }
    }

    /// `events` are those of the session after the stored cursor. `opened` is `None` for a revoked key, whose results are gone.
    pub fn convert_session(
        mut self,
        opened: Option<OpenedSession>,
        events: Vec<Event>,
        now: Timestamp,
    ) {
        self.convert_messages();

        let (mut answers, is_shared) = match opened {
            Some(opened) => self.list_unhandled_answers(opened),
            None => (VecDeque::new(), !self.session.pending_ids.is_empty()),
        };
        for event in events {
            let (id, timestamp, is_firm_cancel) = match &event.kind {
                EventKind::Execution(fill) => (fill.client_order_id, fill.timestamp, false),
                EventKind::Cancellation(removal) => {
                    let is_firm_cancel = removal.reason == CancelReason::Firm;
                    (removal.client_order_id, removal.timestamp, is_firm_cancel)
                }
                _ => continue,
            };
            self.timestamp = timestamp;

            // A firm's operation has the position of the request that follows it.
            let end_position = event.position.0 + u64::from(!is_firm_cancel);
            while let Some(answer) = answers.pop_front_if(|answer| answer.position.0 < end_position)
            {
                self.apply_answer(answer);
            }
            self.apply_event(id.0, &event);
        }

        self.timestamp = now;
        for answer in answers {
            self.apply_answer(answer);
        }
        self.convert_orders(is_shared);
    }

    fn queue_outgoing(&mut self, message: Outgoing) {
        self.store.queue_message(&QueuedMessage {
            cursor: None,
            content: Content::Fields(message.message_type, message.fields),
        });
    }

    /// The release asked for no confirmation, and counted a report as delivered once it was sent.
    fn convert_messages(&mut self) {
        for sent in std::mem::take(&mut self.session.sent) {
            let run = SentRun {
                first_index: self.store.counters.next_message_index,
                message_count: 1,
                time: sent.time,
                is_resend: false,
            };
            self.queue_outgoing(sent.message);
            self.store.add_sent_run(sent.number, &run);
        }
        for message in std::mem::take(&mut self.session.unsent) {
            self.queue_outgoing(message);
        }

        let counters = &mut self.store.counters;
        counters.first_unconfirmed_index = counters.first_unsent_index;
        counters.last_incoming = self.session.counters.last_incoming;
        counters.last_outgoing = self.session.counters.last_outgoing;
        counters.last_id = self.session.counters.last_id;
        counters.has_logged_on = counters.last_outgoing > 0;
        counters.is_tracked = true;
        // The release dropped the events of a session while its configuration lacked it.
        counters.needs_listing = true;
    }

    /// Returns the results of the pending requests that have executed, and whether the session has other requests.
    fn list_unhandled_answers(&self, mut opened: OpenedSession) -> (VecDeque<Answer>, bool) {
        let counters = &self.session.counters;
        if !counters.has_opened {
            return (VecDeque::new(), false);
        }

        let numbers = counters.last_completed + 1..opened.next_number.0;
        let answers: Option<VecDeque<_>> = numbers
            .map(|number| opened.recovered.remove(&RequestNumber(number)).flatten())
            .collect();
        let is_trading_result = |answer: &Answer| {
            use OperationResult::{Accepted, MassCanceled, Rejected};
            matches!(
                answer.result,
                Accepted(_) | Rejected(_) | MassCanceled { .. }
            )
        };
        match answers {
            Some(answers)
                if answers.len() <= self.session.pending_ids.len()
                    && answers.iter().all(is_trading_result) =>
            {
                (answers, false)
            }
            _ => (VecDeque::new(), true),
        }
    }

    fn report_change(&mut self, change: OrderChange) {
        let update = OrderUpdate {
            timestamp: self.timestamp,
            session: self.session.id,
            change,
        };
        self.store.queue_message(&QueuedMessage {
            cursor: None,
            content: Content::Update(self.position, update.into()),
        });
    }

    /// Returns the id of the entry that now describes the order of the entry with `id`.
    fn find_current_id(&self, id: u64) -> u64 {
        let find_successor = |id: &u64| match self.session.orders.get(id)?.status {
            Status::Superseded(successor) => Some(successor),
            _ => None,
        };
        let ids = std::iter::successors(Some(id), find_successor);
        ids.last().expect("the chain has its first id")
    }

    fn apply_answer(&mut self, answer: Answer) {
        self.position = answer.position;
        let id = self.session.pending_ids[0];
        let mut order = self.session.orders[&id].clone();
        let Status::Pending(operation) = order.status else {
            unreachable!("pending_ids lists pending entries");
        };

        match (operation, answer.result.get_reject_reason()) {
            (Operation::MassCancel { .. }, _) => {
                self.apply_page(&mut order, operation, &answer.result)
            }
            (_, Some(reason)) => self.apply_rejection(&mut order, operation, reason),
            (_, None) => {
                self.apply_acceptance(id, &mut order, operation, answer.result.get_quantities())
            }
        }
        if !matches!(order.status, Status::Pending(_)) {
            self.session.pending_ids.pop_front();
        }
        self.store_order(id, order);
    }

    fn apply_page(
        &mut self,
        request: &mut Order,
        mut operation: Operation,
        result: &OperationResult,
    ) {
        let mut next_start = None;
        if let OperationResult::MassCanceled {
            canceled_count,
            next,
        } = *result
        {
            request.cumulative_quantity.0 += u64::from(canceled_count);
            if next.is_none() {
                request.status = Status::Canceled;
                return self.report_change(OrderChange::MassCanceled {
                    operation,
                    tag: request.build_mass_cancel_tag(),
                    canceled_count: 0,
                    next,
                });
            }
            next_start = next;
        }

        if let Operation::MassCancel { start, .. } = &mut operation {
            *start = next_start;
        }
        request.status = Status::Pending(operation);
    }

    fn apply_rejection(&mut self, request: &mut Order, operation: Operation, reason: RejectReason) {
        let tag = request.build_tag();
        let Some(target_id) = operation.get_target_id() else {
            request.status = Status::Rejected;
            let target = None;
            return self.report_change(OrderChange::Rejected {
                operation,
                tag,
                reason,
                target,
            });
        };

        request.status = Status::Superseded(target_id.0);
        let current_id = self.find_current_id(target_id.0);
        let target = self.session.orders.get(&current_id);
        let target = target.and_then(|order| order.to_entry(current_id));
        let is_replace = matches!(operation, Operation::Replace(_));
        let rejection =
            CancelRejection::from_book(FixTag::from_tag(&tag), is_replace, reason, target);
        let fields = rejection.format_fields(self.timestamp);
        self.store.queue_fields(ORDER_CANCEL_REJECT, fields);
    }

    fn apply_acceptance(
        &mut self,
        id: u64,
        request: &mut Order,
        operation: Operation,
        quantities: OrderResult,
    ) {
        let target = operation.get_target_id().and_then(|target_id| {
            let target = self.session.orders.get_mut(&target_id.0)?;
            let order = target.to_tagged_order(target_id.0);
            target.status = Status::Superseded(id);
            request.cumulative_quantity = target.cumulative_quantity;
            request.notional = target.notional;
            order
        });

        let order = request
            .to_tagged_order(id)
            .expect("the request is no mass cancel");
        request.status = match quantities.canceled_quantity.0 {
            0 => Status::Working,
            _ => Status::Discarding(quantities.cumulative_quantity),
        };
        let change = match (operation, target) {
            (Operation::Cancel { .. }, Some(target)) => {
                request.status = Status::Canceled;
                let cause = CancelCause::TaggedRequest(request.build_tag());
                OrderChange::Canceled {
                    order: target,
                    cause,
                }
            }
            (_, Some(target)) => {
                let previous_tag = target.annotation.tag;
                OrderChange::Replaced {
                    order,
                    previous_tag,
                }
            }
            (_, None) => OrderChange::Entered(order),
        };
        self.report_change(change);
    }

    fn apply_event(&mut self, id: u64, event: &Event) {
        self.position = event.position;
        let Some(mut order) = self.session.orders.get(&id).cloned() else {
            return;
        };
        let entry = order.to_entry(id).filter(OrderEntry::is_open);
        let Some(change) = entry.and_then(|entry| derive_change(entry.order, &event.kind)) else {
            return;
        };

        if let OrderChange::Filled { order: filled, .. } = &change {
            order.cumulative_quantity = filled.state.cumulative_quantity;
            order.notional = filled.annotation.notional;
            if filled.state.open_quantity.0 == 0 {
                order.status = Status::Filled;
            }
        } else {
            order.status = Status::Canceled;
        }
        self.report_change(change);
        self.store_order(id, order);
    }

    /// Stores `order`, after it reports a discarded remainder whose fills are complete.
    fn store_order(&mut self, id: u64, mut order: Order) {
        if order.status == Status::Discarding(order.cumulative_quantity)
            && let Some(remainder) = order.to_tagged_order(id)
        {
            order.status = Status::Canceled;
            let cause = CancelCause::Remainder;
            self.report_change(OrderChange::Canceled {
                order: remainder,
                cause,
            });
        }
        self.session.orders.insert(id, order);
    }

    /// Returns the id in the book of the order that the entry with `id` names, once no replace changes ids any more.
    fn resolve_order_id(&self, id: u64) -> ClientOrderId {
        let id = self.find_current_id(id);
        match self.session.orders.get(&id).map(|order| order.status) {
            Some(Status::Pending(operation)) if let Some(target_id) = operation.get_target_id() => {
                self.resolve_order_id(target_id.0)
            }
            _ => ClientOrderId(id),
        }
    }

    fn convert_request(&self, request: &Order, operation: Operation) -> PendingRequest {
        let target_id = operation
            .get_target_id()
            .map(|id| self.resolve_order_id(id.0));
        let (operation, tag) = match (operation, target_id) {
            (Operation::MassCancel { .. }, _) => (operation, request.build_mass_cancel_tag()),
            (
                Operation::Cancel {
                    client_order_id, ..
                },
                Some(id),
            ) => {
                let cancel = Operation::Cancel {
                    client_order_id,
                    original_client_order_id: id,
                };
                (cancel, request.build_tag())
            }
            (Operation::Replace(replacement), Some(id)) => {
                let replacement = Replacement {
                    client_order_id: id,
                    original_client_order_id: id,
                    ..replacement
                };
                (Operation::Replace(replacement), request.build_tag())
            }
            _ => (operation, request.build_tag()),
        };
        PendingRequest {
            expiry: None,
            operation,
            replaces_as_post_only: request.is_post_only
                && matches!(operation, Operation::Replace(_)),
            tag,
        }
    }

    /// With `is_shared`, another program has used the session, so the pending requests have no known outcome.
    fn convert_orders(self, is_shared: bool) {
        let mut requests = Vec::new();
        let mut names = Vec::new();
        let mut entries = Vec::new();
        for (&id, order) in &self.session.orders {
            match (order.status, order.to_entry(id)) {
                (_, Some(entry)) => entries.push(entry),
                (Status::Pending(operation), _) => {
                    requests.push((id, self.convert_request(order, operation)))
                }
                (Status::Superseded(successor), _) => {
                    // A rejected request points back to its target, and a replaced order forward to its replacement.
                    let retirement = if successor > id {
                        Retirement::Superseded
                    } else {
                        Retirement::Answered
                    };
                    let order_id = Some(ClientOrderId(self.find_current_id(id)));
                    names.push((NameHash::from_name(&order.name), retirement, order_id));
                }
                _ => names.push((NameHash::from_name(&order.name), Retirement::Answered, None)),
            }
        }

        let closed_count = names.len() + entries.iter().filter(|entry| !entry.is_open()).count();
        self.store.counters.has_incomplete_history = is_shared || closed_count >= CLOSED_ORDERS_MAX;
        // The released state has no times, so its ClOrdIDs count as those of today.
        self.store.counters.activity_time = self.timestamp;
        self.store.counters.has_untagged_orders = entries.iter().any(OrderEntry::is_open);
        let mut orders = SessionOrders {
            store: self.store,
            index: &mut OrderIndex::default(),
        };
        for (hash, retirement, order_id) in names {
            orders.retire_name(hash, retirement, order_id);
        }
        for entry in &entries {
            orders.put_order(entry);
        }
        for (id, request) in requests {
            if is_shared {
                orders.abandon_request(&request);
            } else {
                orders.put_request(id, &request);
            }
        }
    }
}
