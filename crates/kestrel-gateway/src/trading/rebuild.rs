//! What a session does when its state is lost, or when the cluster no longer serves some of its events.

use std::collections::BTreeSet;

use kestrel_book::{ClientOrderId, ListedOrder, Operation, TaggedOrder};
use kestrel_client::Cursor;
use kestrel_protocol::ids::{Position, Timestamp};
use kestrel_protocol::stream::HistoryId;

use super::channel::Channel;
use super::orders::{NameHash, PendingRequest, Retirement, SessionOrders};

use crate::application::BusinessRejection;

use crate::reports::fix_tag::FixTag;
use crate::reports::format::{EXECUTION_REPORT, ExecutionId, ExecutionReport, code};
use crate::reports::order_entry::{OrderEntry, OrderStatus};
use crate::reports::update_key::get_subject_id;
use crate::store::{SessionStore, Table, UseTime};
use crate::tag;

pub const MISSED_EVENTS_HEADLINE: &str = "Execution reports may be missing";
const MISSED_EVENTS_TEXT: &str = "The gateway could not read some of the session's events. The \
    status of each open order follows. Reconcile the fills with the venue's trade record.";
const LOST_HISTORY_HEADLINE: &str = "Reported orders and fills may have been lost";
const LOST_HISTORY_TEXT: &str = "The venue has lost the end of its history. The status of each \
    open order follows, and replaces earlier reports. Reconcile the fills with the venue's trade \
    record.";
const SALVAGE_TEXT: &str = "The venue may have lost the end of its history. If another gateway has \
    served this session, its reports may be void. The status of each open order follows. Reconcile \
    the fills with the venue's trade record.";
const VANISHED_TEXT: &str =
    "The order is not in the gateway's book, and fills of it may be missing";

impl SessionStore {
    /// Records that an earlier state directory has served the session.
    pub(crate) fn declare_state_lost(&mut self) {
        tracing::warn!(session = %self.id, "rebuilding the session from the cluster; its trader must reset the sequence numbers");
        self.declare_notices_unknown();
        let counters = &mut self.counters;
        counters.needs_reset = true;
        counters.missed_report_time = counters.missed_report_time.max(counters.key_change_time);
        counters.has_incomplete_history = true;
        counters.resend_end_index = u64::MAX;
    }

    /// Records that the state may lack uses of ClOrdIDs up to `time`. The recovery's end lowers a later `time` to its own.
    pub(crate) fn declare_history_incomplete(&mut self, time: Timestamp) {
        self.counters.has_incomplete_history = true;
        self.counters.history_start_time = self.counters.history_start_time.max(time);
    }

    /// Records that the state may lack the uses of ClOrdIDs up to `use_time`, although their reports are not missing.
    pub(crate) fn declare_uses_forgotten(&mut self, use_time: UseTime) {
        self.counters.has_incomplete_history = true;
        let forgotten_use = self.counters.forgotten_use.get_or_insert(use_time);
        forgotten_use.time = forgotten_use.time.max(use_time.time);
        forgotten_use.position = forgotten_use.position.max(use_time.position);
    }

    /// Records that the events continue at `cursor`. Returns whether that may omit an event that the state lacks.
    pub(crate) fn truncate_replay(&mut self, cursor: Cursor) -> bool {
        let counters = &mut self.counters;
        let is_truncated = (counters.has_logged_on || counters.needs_reset)
            && counters.applied_cursor < cursor
            && counters.first_cursor < Some(cursor);
        counters.is_replay_truncated |= is_truncated;
        is_truncated
    }

    /// Handles an event at `use_time`, which follows all that [`Self::truncate_replay`] has omitted.
    pub(crate) fn end_truncated_replay(&mut self, use_time: UseTime) {
        if std::mem::take(&mut self.counters.is_replay_truncated) {
            self.declare_uses_forgotten(use_time);
        }
    }

    /// Handles the marker at `position`, which follows all updates so far. A loss of history can have moved it back.
    pub(crate) fn record_marker(&mut self, position: Position, now: Timestamp) {
        self.end_truncated_replay(UseTime {
            time: now,
            position,
        });
        let counters = &mut self.counters;
        let end_position = position.next();
        counters.end_position = end_position;
        counters.trader_start_position = counters.trader_start_position.min(end_position);
        counters.day_start_position = counters.day_start_position.min(Some(end_position));
        counters.recorded_position = counters.recorded_position.min(Some(end_position));
        counters.mass_cancel_end_position = counters.mass_cancel_end_position.min(end_position);
        counters.history_start_time = counters.history_start_time.min(now);
    }

    /// Records that requests may have been refused up to `time` without a record. Neither a pending request nor a
    /// retransmission may execute, because either can be one of them.
    pub(crate) fn declare_refusals_lost(&mut self, time: Timestamp) {
        self.counters.has_lost_refusals = true;
        self.counters.sequence_start_time = None;
        self.counters.recorded_position = None;
        self.counters.decisions.record_refusal(time);
        self.declare_history_incomplete(time);
    }

    /// Records that the cluster no longer has some events that have been reported.
    pub(crate) fn declare_history_lost(&mut self) {
        self.declare_events_missed();
        self.remove_rows_before(Table::CopyBacklog, u64::MAX);
        let counters = &mut self.counters;
        counters.has_lost_history = counters.has_missed_events;
        counters.applied_cursor = Cursor::default();
        counters.reported_cursor = Cursor::default();
    }

    /// Handles a marker of the history `id`. If a salvage has begun that history, a session that is rebuilt from the
    /// cluster cannot know whether its previous gateway has reported a lost event.
    pub(crate) fn record_history(&mut self, id: HistoryId) {
        let counters = &mut self.counters;
        if counters.history_id.unwrap_or(HistoryId::INITIAL) != id
            && counters.needs_listing
            && (counters.has_logged_on || counters.needs_reset)
        {
            counters.history_id = Some(id);
            counters.has_lost_history = true;
            self.declare_events_missed();
        }
    }

    /// Records that events of the session have been skipped.
    pub(crate) fn declare_events_missed(&mut self) {
        let counters = &mut self.counters;
        counters.needs_listing = true;
        // A drop copy has reports before its first Logon.
        if counters.has_logged_on
            || counters.needs_reset
            || counters.is_drop_copy && counters.is_tracked
        {
            tracing::error!(session = %self.id, "events of the session are not available; reconcile its fills with `kestrel audit export`");
            counters.has_missed_events = true;
            counters.sequence_start_time = None;
            counters.recorded_position = None;
            counters.resend_end_index = u64::MAX;
            self.declare_history_incomplete(Timestamp(u64::MAX));
        }
        for table in [
            Table::EarlyUpdates,
            Table::CopiedOrders,
            Table::HeldExecutions,
        ] {
            self.remove_rows_before(table, u64::MAX);
        }
    }
}

impl Channel {
    /// Tells a logged-on trader of a salvage that may have lost all that another gateway has reported to it.
    ///
    /// Neither the cluster nor this state has a trace of that gateway. But the trader has begun a sequence there, so this
    /// state has not served its current one.
    pub fn announce_salvage(&mut self, store: &mut SessionStore, now: Timestamp) {
        if !self.is_ready() || !store.is_logged_on {
            return;
        }
        let counters = &mut store.counters;
        let reset_count = counters.decisions.reset_count;
        let is_new_sequence = counters.served_reset_count.replace(reset_count) != Some(reset_count);
        if counters.history_id.unwrap_or(HistoryId::INITIAL) == self.history_id {
            return;
        }
        counters.history_id = Some(self.history_id);
        if is_new_sequence {
            let salvage_time = Timestamp(u64::from(self.history_id.0.get()) * 1_000_000);
            counters.missed_report_time = counters.missed_report_time.max(Some(salvage_time));
            store.queue_news(None, LOST_HISTORY_HEADLINE, SALVAGE_TEXT);
            store.counters.irreplaceable_end_index = store.counters.next_message_index;

            let mut orders = self.get_orders(store);
            for id in orders.index.list_open_ids() {
                let entry = orders
                    .find_order(id)
                    .expect("the index lists stored orders");
                orders.queue_status(&entry, now);
            }
        }
    }
}

impl SessionOrders<'_> {
    /// Stores the gateway's orders that the book holds, and returns their ids.
    pub fn apply_listing(&mut self, orders: Vec<ListedOrder>) -> BTreeSet<ClientOrderId> {
        let mut listed_ids = BTreeSet::new();
        let mut foreign_count = 0;
        for ListedOrder { state, annotation } in orders {
            match annotation {
                // The events of an untagged order are relative, so it stays as it is until it gets its tag.
                _ if self.index.untagged_ids.contains(&state.client_order_id) => {}
                Some(annotation) if FixTag::parse(&annotation.tag).is_some() => {
                    self.put_order(&OrderEntry::from_order(TaggedOrder { state, annotation }));
                }
                _ => {
                    foreign_count += 1;
                    continue;
                }
            }
            listed_ids.insert(state.client_order_id);
        }

        if foreign_count > 0 {
            tracing::warn!(session = %self.store.id, foreign_count, "orders without a ClOrdID rest in the session, and get no reports");
        }
        listed_ids
    }

    /// Closes the open orders that the listing lacks, once the events up to it have been applied. After skipped events
    /// it also tells the trader which orders are open, and which requests have no known outcome.
    pub fn reconcile_orders(
        &mut self,
        listed_ids: &BTreeSet<ClientOrderId>,
        marker_position: Position,
        now: Timestamp,
    ) {
        let has_missed_events = std::mem::take(&mut self.store.counters.has_missed_events);
        if has_missed_events {
            let (headline, text) = if std::mem::take(&mut self.store.counters.has_lost_history) {
                (LOST_HISTORY_HEADLINE, LOST_HISTORY_TEXT)
            } else {
                (MISSED_EVENTS_HEADLINE, MISSED_EVENTS_TEXT)
            };
            self.store.queue_news(None, headline, text);
            self.store.counters.missed_report_time = Some(now);
            self.store.counters.irreplaceable_end_index = self.store.counters.next_message_index;

            let requests: Vec<_> = self.store.iter_rows::<PendingRequest>(..).collect();
            for (key, request) in requests {
                if Some(key) != self.index.required_mass_cancel_key {
                    self.abandon_request(&request);
                }
            }
        }

        for id in self.index.list_open_ids() {
            let is_listed = listed_ids.contains(&id);
            if !is_listed || has_missed_events {
                let entry = self.find_order(id).expect("the index lists stored orders");
                if is_listed {
                    self.queue_status(&entry, now);
                } else {
                    self.close_vanished_order(entry, marker_position, now);
                }
            }
        }
    }

    /// Queues a report of the order's state that no request has asked for.
    pub fn queue_status(&mut self, entry: &OrderEntry, now: Timestamp) {
        let report = ExecutionReport::from_order(&entry.order, entry.status, now);
        self.queue_report(&report, None);
    }

    /// Closes an order that the listing before the marker at `position` lacks.
    fn close_vanished_order(&mut self, mut entry: OrderEntry, position: Position, now: Timestamp) {
        entry.status = OrderStatus::Vanished;
        self.put_order(&entry);
        let order_id = entry.order.annotation.order_id;
        let report = ExecutionReport {
            execution_type: code::DONE_FOR_DAY,
            execution_id: ExecutionId::Disappearance { order_id, position },
            ..ExecutionReport::from_order(&entry.order, entry.status, now)
        };
        self.queue_report(&report, Some(VANISHED_TEXT));
    }

    fn queue_report(&mut self, report: &ExecutionReport<'_>, text: Option<&str>) {
        let route = FixTag::from_tag(&report.order.annotation.tag).format_route();
        let fields = report.format_fields(route).add_optional(tag::TEXT, text);
        self.store.queue_fields(EXECUTION_REPORT, fields);
    }

    /// Gives up a request that may have executed.
    pub fn abandon_request(&mut self, request: &PendingRequest) {
        let subject_id = get_subject_id(&request.operation);
        self.remove_request(&request.tag, subject_id);
        if matches!(request.operation, Operation::MassCancel { .. }) {
            self.record_mass_cancel_end();
        }
        let tag = FixTag::from_tag(&request.tag);
        let name_use = self.find_name(tag.get_name());
        let name_use = name_use.filter(|name_use| !name_use.is_retired_as(Retirement::Refused));
        if subject_id.is_some()
            && name_use.and_then(|name_use| name_use.get_order_id()) == subject_id
        {
            // The listing has shown an order with this ClOrdID, so the request was accepted.
            return;
        }

        self.retire_name(
            NameHash::from_tag(&request.tag),
            Retirement::Answered,
            subject_id,
        );
        self.reject_request(request, BusinessRejection::UnknownOutcome);
    }
}
