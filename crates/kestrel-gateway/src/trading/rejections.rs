//! Answers pending requests that the book has not executed, and announces kill switches.

use kestrel_book::{ClientOrderId, Operation};
use kestrel_client::Cursor;
use kestrel_protocol::ids::{Position, Timestamp};

use super::orders::{NameHash, PendingRequest, Retirement, SessionOrders};
use super::requests::{CANCEL, MASS_CANCEL, NEW_ORDER, REPLACE};
use crate::application::BusinessRejection;
use crate::reports::fix_tag::FixTag;
use crate::reports::format::{
    ABSENT_ORDER_ID, CancelRejection, EXECUTION_REPORT, ExecutionId, ExecutionReport, NO_ORDER_ID,
    ORDER_CANCEL_REJECT, code,
};
use crate::reports::order_entry::{OrderEntry, OrderStatus, describe_new_order};
use crate::reports::refusal::Refusal;
use crate::reports::update_key::get_subject_id;
use crate::store::{SessionStore, Table};

impl SessionStore {
    /// Tells the trader of the kill switch event at `cursor`.
    pub(super) fn announce_kill_switch(
        &mut self,
        cursor: Cursor,
        is_whole_client: bool,
        is_engaged: bool,
    ) {
        if cursor
            < self
                .counters
                .applied_cursor
                .max(self.counters.reported_cursor)
            || self.find_backlog_cursor().is_some()
        {
            return;
        }
        let scope = if is_whole_client {
            "all sessions of the gateway"
        } else {
            "this session"
        };
        let (headline, consequence) = if is_engaged {
            (
                "Kill switch engaged",
                "Orders are canceled, and new ones rejected",
            )
        } else {
            ("Kill switch released", "It no longer rejects orders")
        };
        self.queue_news(
            Some(cursor),
            headline,
            &format!("The switch applies to {scope}. {consequence}."),
        );
    }
}

impl SessionOrders<'_> {
    /// Removes the pending request `key`, which the gateway answers itself.
    pub(super) fn take_request(&mut self, key: u64) -> Option<PendingRequest> {
        let request = self.store.find_row::<PendingRequest>(key)?;
        self.remove_request(&request.tag, get_subject_id(&request.operation));
        // The rejection of a cancel or replace that follows the order needs its ClOrdID.
        if let Operation::New(order) = &request.operation {
            let entry = OrderEntry {
                status: OrderStatus::Rejected,
                ..OrderEntry::from_order(describe_new_order(order, &request.tag, ABSENT_ORDER_ID))
            };
            self.store.put_row(order.client_order_id.0, &entry);
        }
        Some(request)
    }

    /// Answers the pending request `key`, which the cluster has refused without executing it, or its next page.
    pub fn reject_unexecuted_request(&mut self, key: u64, mut rejection: BusinessRejection) {
        if Some(key) == self.index.required_mass_cancel_key {
            return;
        }
        let Some(request) = self.take_request(key) else {
            return;
        };
        let hash = NameHash::from_tag(&request.tag);
        if matches!(request.operation, Operation::MassCancel { .. }) {
            self.record_mass_cancel_end();
        }
        if request.has_canceled_orders() {
            self.retire_name(hash, Retirement::Answered, None);
            rejection = BusinessRejection::InterruptedMassCancel;
        } else {
            self.record_refusal(hash, get_subject_id(&request.operation));
        }
        self.reject_request(&request, rejection);
    }

    /// Answers all pending requests but that with `kept_key`. None of them may be in flight.
    pub fn reject_pending_requests(&mut self, rejection: BusinessRejection, kept_key: Option<u64>) {
        let rows = self.store.iter_encoded_rows(Table::Requests, ..);
        let keys = rows
            .map(|(key, _)| key)
            .filter(|key| Some(*key) != kept_key);
        for key in Vec::from_iter(keys) {
            self.reject_unexecuted_request(key, rejection);
        }
    }

    /// Records that the request with the ClOrdID `hash` is refused for a temporary cause, so that no resend executes.
    pub(super) fn record_refusal(&mut self, hash: NameHash, subject_id: Option<ClientOrderId>) {
        self.retire_name(hash, Retirement::Refused, subject_id);
        let counters = &mut self.store.counters;
        counters.decisions.record_refusal(counters.activity_time);
    }

    /// Answers the pending order or replace `key`, which has not executed, and must no longer.
    pub fn reject_stale_request(
        &mut self,
        key: u64,
        refusal: Refusal,
        term_position: Position,
        now: Timestamp,
    ) {
        let Some(request) = self.take_request(key) else {
            return;
        };
        let subject_id = get_subject_id(&request.operation);
        self.record_refusal(NameHash::from_tag(&request.tag), subject_id);
        let tag = FixTag::from_tag(&request.tag);

        if let Operation::New(order) = &request.operation {
            let order = describe_new_order(order, &request.tag, ABSENT_ORDER_ID);
            let report = ExecutionReport {
                execution_type: code::REJECTED,
                execution_id: ExecutionId::Local {
                    term_position,
                    session: self.store.id.0,
                    number: key,
                },
                ..ExecutionReport::from_order(&order, OrderStatus::Rejected, now)
            };
            let fields = refusal.add_fields(report.format_fields(tag.format_route()));
            return self.store.queue_fields(EXECUTION_REPORT, fields);
        }

        let rejection = CancelRejection {
            route: tag.format_route(),
            name: tag.get_name(),
            original_name: NO_ORDER_ID.as_bytes(),
            is_replace: true,
            refusal,
            target: subject_id.and_then(|id| self.find_order(id)),
            is_target_pending: false,
        };
        self.store
            .queue_fields(ORDER_CANCEL_REJECT, rejection.format_fields(now));
    }

    pub(super) fn reject_request(
        &mut self,
        request: &PendingRequest,
        rejection: BusinessRejection,
    ) {
        let tag = FixTag::from_tag(&request.tag);
        let message_type = match request.operation {
            Operation::New(_) => NEW_ORDER,
            Operation::Cancel { .. } => CANCEL,
            Operation::Replace(_) => REPLACE,
            _ => MASS_CANCEL,
        };
        rejection.queue_reject(
            self.store,
            tag.format_route(),
            &[message_type],
            tag.get_name(),
        );
    }
}
