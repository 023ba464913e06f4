//! Applies the book's updates to a session's orders, and queues their reports.
//!
//! The event stream has every update, in order, so it alone decides what the trader is told. A result only brings its
//! request's updates sooner. It is used if the order's earlier updates have been reported, and is dropped otherwise.

use kestrel_book::{
    CancelCause, ClientOrderId, ClientTag, Event, EventKind, Operation, OrderChange, OrderUpdate,
    Quantity, RejectReason, TaggedOrder,
};
use kestrel_client::{Cursor, SessionId};
use kestrel_protocol::ids::{Position, Timestamp};
use serde::{Deserialize, Serialize};

use super::orders::{NameHash, Retirement, SessionOrders};
use crate::reports::fix_tag::{FixTag, try_build_plain_tag};
use crate::reports::format::{CancelRejection, ORDER_CANCEL_REJECT};
use crate::reports::order_entry::{OrderEntry, OrderStatus, describe_new_order};
use crate::reports::update_key::{UpdateKey, get_change_subject, get_request_tag, has_fix_tags};
use crate::store::queue::{Content, QueuedMessage};
use crate::store::{Row, Table, UseTime};

/// Updates that a result has brought and the stream has not. Beyond it, results wait for the stream.
const EARLY_UPDATES_MAX: usize = 1 << 20;

/// The updates that the stream must skip, because a result has brought them. Keyed by their position.
#[derive(Serialize, Deserialize)]
struct EarlyUpdates {
    subject_id: Option<ClientOrderId>,
    /// It tells them from the updates that a recovered history has at the same position.
    timestamp: Timestamp,
    update_count: usize,
}

impl Row for EarlyUpdates {
    const TABLE: Table = Table::EarlyUpdates;
}

/// Returns the session whose orders `event` concerns.
pub fn get_event_session(event: &Event) -> Option<SessionId> {
    match &event.kind {
        EventKind::OrderUpdate(update) => Some(update.session),
        EventKind::Execution(execution) => Some(execution.session),
        EventKind::Cancellation(cancellation) => Some(cancellation.session),
        _ => None,
    }
}

impl SessionOrders<'_> {
    /// Reports the `updates` of the result at `position`, unless the stream has brought them or must bring them.
    pub fn apply_result(
        &mut self,
        position: Position,
        updates: Vec<OrderUpdate>,
        stream_cursor: Cursor,
    ) {
        let Some(outcome) = updates.first().map(|update| &update.change) else {
            return;
        };
        let request_hash = get_request_tag(outcome).map(NameHash::from_tag);
        let Some(key) = request_hash.and_then(|hash| self.find_request_key(hash)) else {
            return;
        };

        let subject_id = get_change_subject(outcome);
        let follows_deferred =
            subject_id.is_some_and(|id| self.index.deferred_requests.contains_key(&id));
        if follows_deferred
            || self.index.stream_position >= Some(position)
            || self.store.find_row::<EarlyUpdates>(position.0).is_some()
            || !self.is_next_change(outcome)
            || self.store.count_rows(Table::EarlyUpdates) >= EARLY_UPDATES_MAX
        {
            let deferred_request = subject_id.map(|id| (id, key));
            return self.index.deferred_requests.extend(deferred_request);
        }

        let early_updates = EarlyUpdates {
            subject_id,
            timestamp: updates[0].timestamp,
            update_count: updates.len(),
        };
        self.store.put_row(position.0, &early_updates);
        let cursor = self.store.get_cursor(stream_cursor);
        for update in updates {
            self.apply_update(position, update, Some(cursor));
        }
    }

    /// Returns whether every earlier update of the order of `outcome` has been applied.
    fn is_next_change(&self, outcome: &OrderChange) -> bool {
        let is_current = |order: &TaggedOrder, tag: &ClientTag| {
            self.find_order(order.state.client_order_id)
                .is_some_and(|entry| {
                    entry.is_open()
                        && entry.order.annotation.tag == *tag
                        && entry.order.state.cumulative_quantity == order.state.cumulative_quantity
                })
        };

        match outcome {
            OrderChange::Replaced {
                order,
                previous_tag,
            } => is_current(order, previous_tag),
            OrderChange::Canceled { order, .. }
            | OrderChange::Rejected {
                target: Some(order),
                ..
            } => is_current(order, &order.annotation.tag),
            OrderChange::Rejected { operation, .. } => operation
                .get_target_id()
                .is_none_or(|id| self.find_order(id).is_some_and(|entry| !entry.is_open())),
            _ => true,
        }
    }

    /// Applies the event at `cursor`, which concerns this session.
    pub fn apply_event(&mut self, cursor: Cursor, event: Event) {
        if cursor < self.store.counters.applied_cursor {
            return;
        }

        self.index.stream_position = Some(event.position);
        let update = match event.kind {
            EventKind::OrderUpdate(update) if has_fix_tags(&update.change) => Some(*update),
            other => self.convert_untagged_event(&other),
        };
        if let Some(update) = update
            && !self.skip_early_update(UpdateKey::from_update(event.position, &update))
        {
            let is_reported = cursor >= self.store.counters.reported_cursor;
            self.apply_update(event.position, update, is_reported.then_some(cursor));
        }
    }

    /// Does the work of [`Self::apply_event`] and returns true, if a result has brought the update with `key`.
    pub fn skip_known_event(&mut self, cursor: Cursor, key: UpdateKey) -> bool {
        let is_known = cursor >= self.store.counters.applied_cursor && self.skip_early_update(key);
        if is_known {
            self.index.stream_position = Some(key.position);
        }
        is_known
    }

    fn skip_early_update(&mut self, key: UpdateKey) -> bool {
        let position = key.position;
        let early_updates = self.store.find_row::<EarlyUpdates>(position.0);
        let is_same = |early: &EarlyUpdates| {
            early.subject_id == key.subject_id && early.timestamp == key.timestamp
        };
        let Some(mut early_updates) = early_updates.filter(is_same) else {
            return false;
        };

        early_updates.update_count -= 1;
        match early_updates.update_count {
            0 => self.store.remove_row(Table::EarlyUpdates, position.0),
            _ => self.store.put_row(position.0, &early_updates),
        }
        true
    }

    /// Returns the update that the book would have emitted with `event`, had it known the order's tag.
    fn convert_untagged_event(&self, event: &EventKind) -> Option<OrderUpdate> {
        let (id, timestamp) = match event {
            EventKind::Execution(fill) => (fill.client_order_id, fill.timestamp),
            EventKind::Cancellation(removal) => (removal.client_order_id, removal.timestamp),
            _ => return None,
        };
        if !self.index.untagged_ids.contains(&id) {
            return None;
        }

        Some(OrderUpdate {
            timestamp,
            session: self.store.id,
            change: derive_change(self.find_order(id)?.order, event)?,
        })
    }

    /// Applies `update`. With a `report_cursor`, at or before its event, it also queues the report.
    pub fn apply_update(
        &mut self,
        position: Position,
        update: OrderUpdate,
        report_cursor: Option<Cursor>,
    ) {
        self.begin_update(position, &update);
        let change = &update.change;
        let is_confirmed = report_cursor.is_none();
        let content = match change {
            OrderChange::Attached(order) => return self.apply_attachment(order, update.timestamp),
            OrderChange::MassCanceled {
                operation,
                tag,
                canceled_count,
                next: next @ Some(_),
            } => {
                return self.continue_mass_cancel(
                    *operation,
                    tag,
                    *canceled_count,
                    *next,
                    is_confirmed,
                );
            }
            // The order at `start` has left the book, so the scan starts again.
            OrderChange::Rejected {
                operation: operation @ Operation::MassCancel { .. },
                tag,
                reason: RejectReason::UnknownOrder,
                ..
            } => {
                return self.continue_mass_cancel(*operation, tag, 0, None, is_confirmed);
            }
            OrderChange::Rejected {
                operation,
                tag,
                reason,
                target,
            } if operation.get_target_id().is_some() => {
                let rejection = self.describe_rejection(operation, tag, *reason, target.clone());
                let fields = rejection.format_fields(update.timestamp);
                Some(Content::from_fields(ORDER_CANCEL_REJECT, fields))
            }
            // No FIX request has such an operation.
            OrderChange::Rejected { operation, .. }
                if !matches!(operation, Operation::New(_) | Operation::MassCancel { .. }) =>
            {
                return;
            }
            _ => None,
        };

        let subject_id = get_change_subject(change);
        let request_tag = get_request_tag(change);
        if let Some(tag) = request_tag {
            self.remove_request(tag, subject_id);
        }
        match (self.describe_entry(position, change), request_tag) {
            (Some(entry), _) => {
                self.put_order(&entry);
                if let OrderChange::Canceled {
                    cause: CancelCause::TaggedRequest(tag),
                    ..
                } = change
                    && let hash = NameHash::from_tag(tag)
                    && hash != NameHash::from_tag(&entry.order.annotation.tag)
                {
                    self.retire_name(hash, Retirement::Answered, subject_id);
                }
            }
            (None, Some(tag)) => {
                self.retire_name(NameHash::from_tag(tag), Retirement::Answered, subject_id);
            }
            (None, None) => {}
        }

        if report_cursor.is_some() {
            self.store.queue_message(&QueuedMessage {
                cursor: report_cursor,
                content: content.unwrap_or_else(|| Content::Update(position, update.into())),
            });
        }
    }

    /// Advances the session's counters to the `update` at `position`.
    fn begin_update(&mut self, position: Position, update: &OrderUpdate) {
        let time = update.timestamp;
        self.store.end_truncated_replay(UseTime { time, position });
        let counters = &mut self.store.counters;
        counters.activity_time = time;
        // An expiry or a firm's cancellation has the position of the request that follows it.
        let is_unsolicited = matches!(
            update.change,
            OrderChange::Canceled {
                cause: CancelCause::Unsolicited(_),
                ..
            }
        );
        counters.activity_position = Position(position.0.saturating_sub(is_unsolicited.into()));
        counters.end_position = counters.end_position.max(counters.activity_position.next());
        if let Some(running) = counters.running_mass_cancel
            && let Some(tag) = get_request_tag(&update.change)
            && self.find_request_key(NameHash::from_tag(tag)) != Some(running.request_key)
        {
            self.end_mass_cancel_before(position);
        }
    }

    /// Returns the order's entry after `change`, or `None` if `change` concerns no order or leaves it as it is.
    fn describe_entry(&self, position: Position, change: &OrderChange) -> Option<OrderEntry> {
        let mut entry = match change {
            OrderChange::Rejected {
                operation: Operation::New(order),
                tag,
                ..
            } => OrderEntry {
                status: OrderStatus::Rejected,
                ..OrderEntry::from_order(describe_new_order(order, tag, position.0))
            },
            OrderChange::Rejected { .. } => return None,
            _ => OrderEntry::from_order(change.get_order()?.clone()),
        };

        match change {
            OrderChange::Filled { order, .. } => {
                entry.is_untagged = self
                    .index
                    .untagged_ids
                    .contains(&order.state.client_order_id);
            }
            OrderChange::Canceled { order, cause } => {
                entry.status = OrderStatus::from_cause(cause);
                if let CancelCause::TaggedRequest(tag) = cause {
                    let account = FixTag::from_tag(&order.annotation.tag).get_account();
                    let name = FixTag::from_tag(tag).get_name();
                    // The Account of another program's order may leave no room for `name`.
                    if let Ok(tag) = try_build_plain_tag(name, account) {
                        entry.order.annotation.tag = tag;
                    }
                }
            }
            _ => {}
        }
        Some(entry)
    }

    /// A result may have brought a later state of the order, and has then cleared `is_untagged`.
    fn apply_attachment(&mut self, order: &TaggedOrder, time: Timestamp) {
        let id = order.state.client_order_id;
        if !self.index.untagged_ids.contains(&id) {
            return;
        }

        let entry = OrderEntry::from_order(order.clone());
        let reported_quantity = self
            .find_order(id)
            .map(|entry| entry.order.state.cumulative_quantity);
        self.put_order(&entry);
        if reported_quantity != Some(order.state.cumulative_quantity) {
            self.queue_status(&entry, time);
        }
    }

    fn describe_rejection<'a>(
        &self,
        operation: &Operation,
        tag: &'a ClientTag,
        reason: RejectReason,
        resting_target: Option<TaggedOrder>,
    ) -> CancelRejection<'a> {
        let stored_target = || self.find_order(operation.get_target_id()?);
        let target = resting_target
            .map(OrderEntry::from_order)
            .or_else(stored_target);
        let is_replace = matches!(operation, Operation::Replace(_));
        CancelRejection::from_book(FixTag::from_tag(tag), is_replace, reason, target)
    }
}

/// Returns the change that the execution or cancellation `event` makes to `order`.
pub fn derive_change(mut order: TaggedOrder, event: &EventKind) -> Option<OrderChange> {
    match *event {
        EventKind::Execution(fill) => {
            // Fills whose events were skipped happened at the order's own price.
            let earlier_quantity = fill.cumulative_quantity.0 - fill.quantity.0;
            let skipped_quantity =
                earlier_quantity.saturating_sub(order.state.cumulative_quantity.0);
            let price = order.state.price.unwrap_or_default();
            order.annotation.notional = (order.annotation.notional)
                .saturating_add(price.compute_notional(Quantity(skipped_quantity)))
                .saturating_add(fill.price.compute_notional(fill.quantity));

            order.state.open_quantity = fill.leaves_quantity;
            order.state.cumulative_quantity = fill.cumulative_quantity;
            Some(OrderChange::Filled {
                order,
                price: fill.price,
                quantity: fill.quantity,
                liquidity: fill.liquidity,
                trade_id: fill.trade_id,
            })
        }
        EventKind::Cancellation(cancellation) => Some(OrderChange::Canceled {
            order,
            cause: CancelCause::Unsolicited(cancellation.reason),
        }),
        _ => None,
    }
}
