//! The cluster session of one FIX session: its recovery, and the submission of its requests.
//!
//! Requests of earlier processes and of a failed session may have executed. Once none of them can execute any more, the
//! channel sends a marker through the event stream. Whatever is still pending when the marker arrives has not executed,
//! and is sent again.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use kestrel_book::{
    ClientOrderId, ClientTag, ExtendedOperation, Operation, OperationResult, OrderLabels,
    OrderLister, TaggedOperation,
};
use kestrel_client::{Command, Cursor, RequestOptions};
use kestrel_protocol::ids::{Position, Timestamp};
use kestrel_protocol::quota::ReachedLimit;
use kestrel_protocol::request::SessionError;
use kestrel_protocol::stream::HistoryId;

use super::control::{ControlSession, RecoveryContext, SessionOpener, is_lasting_refusal};
use super::disconnect::DisconnectState;
use super::note::NoteWriter;
use super::orders::{OrderIndex, PendingRequest, SessionOrders};
use super::ownership::Ownership;
use crate::SessionConfig;
use crate::application::BusinessRejection;
use crate::link::ClusterLink;
use crate::reports::fix_tag::FixTag;
use crate::reports::order_entry::OrderEntry;
use crate::reports::refusal::{OrderRejectCode, Refusal};
use crate::store::{SessionStore, Table};

/// Requests per session that are in the client library at once. The others wait in the store. It covers a latency of
/// 100 ms at 150,000 requests/s, so that a session catches up after a stall.
const IN_FLIGHT_REQUESTS_MAX: usize = 16_384;

enum Phase {
    /// Waits until the cluster session is open and has no request in flight.
    Fencing,
    /// The event stream is paused meanwhile, so no page overwrites a later state of an order.
    Listing {
        lister: OrderLister,
        results: Vec<OperationResult>,
        request_count: usize,
    },
    /// Waits for the marker with this value.
    Marking(u64),
    /// A suspended key can send no marker. Waits for the event stream to reach this cursor, which follows the refusal.
    Draining(Cursor),
    Ready,
}

/// What a session submits next.
#[derive(Clone, Default)]
struct SubmitPosition {
    /// The untagged orders from this id on have not been sent their tag.
    untagged_id: ClientOrderId,
    /// The requests through this key have been submitted.
    last_key: Option<u64>,
    /// The orders and replaces before this key that were not submitted have been rejected.
    rejected_end_key: u64,
    /// Those before this key that were in flight have been voided.
    voided_end_key: u64,
    /// The key of the request that has led to this position.
    submitted_key: Option<u64>,
    /// The submitted page of a mass cancel. Later requests must not overtake its further pages.
    running_page: Option<(u64, Operation, ClientTag)>,
    /// The cluster has refused `running_page`, which is still pending.
    is_page_refused: bool,
    /// Whether the latest operation on the lease has armed it.
    is_armed: Option<bool>,
}

impl SubmitPosition {
    fn get_start_bound(&self) -> Bound<u64> {
        self.last_key.map_or(Bound::Unbounded, Bound::Excluded)
    }
}

pub struct Channel {
    /// `None` for a stored session that the configuration no longer has. Its reports wait for its return.
    pub config: Option<SessionConfig>,
    pub ownership: Ownership,
    pub index: OrderIndex,
    pub opener: SessionOpener,
    phase: Phase,
    /// Why the cluster refuses to open the session. Until it opens, requests are rejected.
    pub refusal: Option<SessionError>,
    /// The stored state is current, so the trader can be served, even while the cluster session is reopened.
    pub is_verified: bool,
    /// The cluster session had requests before it was opened.
    pub was_used: bool,
    /// The key of each request in flight, oldest first. An `AttachTag` has none.
    pub in_flight_keys: VecDeque<Option<u64>>,
    submit_position: SubmitPosition,
    /// The orders of the listing, from its end until the marker.
    listed_ids: Option<BTreeSet<ClientOrderId>>,
    pub note_writer: NoteWriter,
    is_overflowed: bool,
    pub disconnect: DisconnectState,
    /// The cluster's history at the latest marker.
    pub history_id: HistoryId,
}

impl Channel {
    pub fn new(store: &SessionStore) -> Self {
        Self {
            config: None,
            ownership: Ownership::default(),
            index: OrderIndex::build(store),
            opener: SessionOpener::new(store.id),
            phase: Phase::Fencing,
            refusal: None,
            is_verified: false,
            was_used: false,
            in_flight_keys: VecDeque::new(),
            submit_position: SubmitPosition::default(),
            listed_ids: None,
            note_writer: NoteWriter::default(),
            is_overflowed: false,
            disconnect: DisconnectState::default(),
            history_id: HistoryId::INITIAL,
        }
    }

    pub fn get_orders<'a>(&'a mut self, store: &'a mut SessionStore) -> SessionOrders<'a> {
        let index = &mut self.index;
        SessionOrders { store, index }
    }

    /// Has the lease armed again before the next request, if the trader is still connected.
    pub fn handle_lease_lapse(&mut self) {
        self.submit_position.is_armed.take_if(|is_armed| *is_armed);
    }

    /// Handles the refusal of request `key` at a limit.
    pub fn handle_refusal(&mut self, store: &mut SessionStore, key: u64, limit: ReachedLimit) {
        self.submit_position.is_page_refused |= Some(key) == self.index.required_mass_cancel_key;
        self.get_orders(store)
            .reject_unexecuted_request(key, BusinessRejection::OverLimit(limit));
    }

    /// Has a refused mass cancel of the gateway itself submitted again. Returns whether there is one.
    pub fn repeat_refused_page(&mut self) -> bool {
        let position = &mut self.submit_position;
        let is_refused = std::mem::take(&mut position.is_page_refused);
        position.running_page.take_if(|_| is_refused).is_some()
    }

    pub fn is_listing(&self) -> bool {
        matches!(self.phase, Phase::Listing { .. })
    }

    pub fn is_ready(&self) -> bool {
        matches!(self.phase, Phase::Ready)
    }

    pub fn awaits_marker(&self, value: u64) -> bool {
        matches!(self.phase, Phase::Marking(expected) if expected == value)
    }

    /// Starts the recovery again. A running listing stays valid, because it depends on no session or event.
    pub fn restart_recovery(&mut self) {
        if !self.is_listing() {
            self.phase = Phase::Fencing;
            self.listed_ids = None;
        }
    }

    pub fn handle_opened(&mut self, was_used: bool, now: Duration) {
        self.opener.handle_opened(now);
        self.was_used = was_used;
        if self.refusal.take().is_some() {
            self.restart_recovery();
        }
    }

    /// Returns the count of the requests that were in flight.
    pub fn handle_failure(&mut self, error: SessionError, link: &impl ClusterLink) -> usize {
        self.opener.handle_failure(link.get_time());
        let previous_refusal = self.refusal;
        self.refusal = is_lasting_refusal(error).then_some(error);
        if previous_refusal != Some(error) || matches!(self.phase, Phase::Fencing) {
            self.restart_recovery();
            if error == SessionError::Suspended && self.is_verified {
                self.phase = Phase::Draining(link.get_reply_cursor());
            }
        }
        std::mem::take(&mut self.in_flight_keys).len()
    }

    /// A removed session is opened only if it has something to send, because another program may have it now.
    fn needs_session(&self, store: &SessionStore) -> bool {
        self.config.is_some()
            || store.count_rows(Table::Requests) > 0
            || !self.index.untagged_ids.is_empty()
    }

    /// Opens the cluster session if necessary. Returns whether no earlier request of it can still execute.
    fn fence_session(&mut self, store: &SessionStore, link: &mut impl ClusterLink) -> bool {
        if !self.needs_session(store) {
            return true;
        }
        self.opener.open_if_due(link);
        // A quota refuses only a session that does not exist.
        let is_absent = self
            .refusal
            .is_some_and(|error| error != SessionError::Suspended);
        (self.opener.is_open() || is_absent) && self.in_flight_keys.is_empty()
    }

    /// Begins the listing or the wait for a marker, if the session is fenced.
    pub fn advance_recovery(
        &mut self,
        store: &mut SessionStore,
        link: &mut impl ClusterLink,
        recovery: &mut RecoveryContext<'_>,
    ) {
        if self.refusal.is_some() {
            self.opener.open_if_due(link);
        }
        if matches!(self.phase, Phase::Draining(cursor) if recovery.cursor >= cursor) {
            self.resume_requests(store);
        }
        if !matches!(self.phase, Phase::Fencing)
            || self.ownership.lacks_name()
            || !self.fence_session(store, link)
        {
            return;
        }

        if !std::mem::replace(&mut store.counters.is_tracked, true) && !store.counters.needs_reset {
            if self.was_used {
                store.declare_state_lost();
                store.counters.is_replay_truncated = true;
            } else {
                store.counters.first_cursor = Some(recovery.cursor);
            }
        }
        if store.counters.needs_listing && self.listed_ids.is_none() {
            self.request_pages(OrderLister::new(store.id), recovery.control);
        } else {
            self.note_writer
                .write_note_if_due(store, recovery, false, link.get_time());
            let value = recovery.send_marker(store.id);
            self.phase = Phase::Marking(value);
        }
    }

    fn request_pages(&mut self, lister: OrderLister, control: &mut ControlSession) {
        let operations = lister.list_operations();
        self.phase = Phase::Listing {
            lister,
            results: Vec::new(),
            request_count: operations.len(),
        };
        for operation in operations {
            control.queue_operation(operation);
        }
    }

    pub fn handle_listing_result(
        &mut self,
        store: &mut SessionStore,
        result: OperationResult,
        control: &mut ControlSession,
    ) {
        let Phase::Listing {
            results,
            request_count,
            ..
        } = &mut self.phase
        else {
            unreachable!("only a listing requests pages, and nothing interrupts it");
        };
        results.push(result);
        if results.len() < *request_count {
            return;
        }

        if let Phase::Listing {
            mut lister,
            results,
            ..
        } = std::mem::replace(&mut self.phase, Phase::Fencing)
        {
            match lister
                .handle_results(results)
                .expect("the book answers a listing with pages")
            {
                None => self.request_pages(lister, control),
                Some(orders) => {
                    self.listed_ids = Some(self.get_orders(store).apply_listing(orders));
                }
            }
        }
    }

    /// Ends the recovery at its marker, which has `position`.
    pub fn finish_recovery(
        &mut self,
        store: &mut SessionStore,
        position: Position,
        term_position: Position,
        now: Timestamp,
    ) {
        store.end_possible_resends();
        store.counters.needs_listing = false;
        let answered_position = store.counters.mass_cancel_end_position;
        self.get_orders(store)
            .end_mass_cancel_before(answered_position);
        store.record_marker(position, now);
        self.get_orders(store).advance_ids(position);

        if let Some(listed_ids) = self.listed_ids.take() {
            self.get_orders(store)
                .reconcile_orders(&listed_ids, position, now);
        }
        if std::mem::take(&mut store.counters.has_lost_refusals) {
            let running_key = store
                .counters
                .running_mass_cancel
                .map(|running| running.request_key);
            // Another gateway may have executed one of them among the events that the rebuild has omitted.
            if store.counters.forgotten_use.is_some() {
                for (key, request) in Vec::from_iter(store.iter_rows::<PendingRequest>(..)) {
                    if ![running_key, self.index.required_mass_cancel_key].contains(&Some(key)) {
                        self.get_orders(store).abandon_request(&request);
                    }
                }
            }
            self.get_orders(store)
                .reject_pending_requests(BusinessRejection::MaybeRefused, running_key);
        }
        if !self.is_verified && (self.config.is_none() || self.is_owned_by_other_trader(store)) {
            self.reject_orders_of_removed_trader(store, term_position, now);
        }

        tracing::info!(session = %store.id, "opened a cluster session");
        self.is_verified = true;
        self.resume_requests(store);
    }

    /// Rejects the pending orders and replaces. Before release 0.4.0, only the session's configuration showed whether
    /// `cancel_on_disconnect` forbids their entry.
    fn reject_orders_of_removed_trader(
        &mut self,
        store: &mut SessionStore,
        term_position: Position,
        now: Timestamp,
    ) {
        for (key, request) in Vec::from_iter(store.iter_rows::<PendingRequest>(..)) {
            if request.may_trade() {
                let text = "the request was still pending when the session was removed";
                let refusal = Refusal::new(OrderRejectCode::ExchangeOption, text);
                self.get_orders(store)
                    .reject_stale_request(key, refusal, term_position, now);
            }
        }
    }

    /// No pending request has executed, so each is sent again, or rejected if the session is refused.
    fn resume_requests(&mut self, store: &mut SessionStore) {
        self.phase = Phase::Ready;
        self.submit_position = SubmitPosition::default();
        if let Some(error) = self.refusal {
            self.get_orders(store)
                .reject_pending_requests(BusinessRejection::SessionRefused(error), None);
        }
    }

    /// Rejects the orders and replaces that wait in the store ahead of a mass cancel of the gateway itself. If they were
    /// submitted, they could trade before it, however much later that is.
    pub fn reject_canceled_requests(
        &mut self,
        store: &mut SessionStore,
        term_position: Position,
        link: &impl ClusterLink,
    ) {
        let end_key = self.index.own_mass_cancel_key;
        if !self.is_ready()
            || std::mem::replace(&mut self.submit_position.rejected_end_key, end_key) == end_key
        {
            return;
        }
        let range = (
            self.submit_position.get_start_bound(),
            Bound::Excluded(end_key),
        );
        for (key, request) in Vec::from_iter(store.iter_rows::<PendingRequest>(range)) {
            if request.may_trade() {
                let refusal = self.describe_expiry(key);
                self.get_orders(store).reject_stale_request(
                    key,
                    refusal,
                    term_position,
                    link.get_wall_time(),
                );
            }
        }
    }

    /// Voids the orders and replaces in flight that [`Self::reject_canceled_requests`] cannot reject. Without that, the
    /// client library would send them again when an outage ends.
    pub fn void_canceled_requests(&mut self, store: &SessionStore, link: &mut impl ClusterLink) {
        let end_key = self.index.own_mass_cancel_key;
        if std::mem::replace(&mut self.submit_position.voided_end_key, end_key) == end_key {
            return;
        }
        for (later_count, key) in (0..).zip(self.in_flight_keys.iter().rev()) {
            if let Some(key) = key.filter(|key| *key < end_key)
                && store
                    .find_row::<PendingRequest>(key)
                    .is_some_and(|request| request.may_trade())
            {
                link.void_request(store.id, later_count);
            }
        }
    }

    /// Returns the refusal of request `key`, which has expired, or which a mass cancel of the gateway itself follows.
    pub fn describe_expiry(&self, key: u64) -> Refusal {
        if key < self.index.own_mass_cancel_key {
            let text =
                "the request was still pending when the gateway canceled the session's orders";
            return Refusal::new(OrderRejectCode::ExchangeOption, text);
        }
        match self
            .config
            .as_ref()
            .and_then(|config| config.order_age_max_ms)
        {
            Some(_) => Refusal::new(
                OrderRejectCode::Stale,
                "the request is older than order_age_max_ms, or its trading day has ended",
            ),
            None => Refusal::new(
                OrderRejectCode::TooLateToEnter,
                "the order's trading day has ended",
            ),
        }
    }

    /// Submits up to `request_count_max` requests. Returns whether it has stopped at a limit that other sessions share.
    pub fn submit_requests(
        &mut self,
        store: &mut SessionStore,
        link: &mut impl ClusterLink,
        term: u64,
        request_count_max: usize,
    ) -> bool {
        if self.refusal.is_some() {
            return false;
        }
        if self.is_ready() && !self.opener.is_open() && self.needs_session(store) {
            self.phase = Phase::Fencing;
        }

        let in_flight_count_max = self.in_flight_keys.len() + request_count_max;
        while self.is_ready()
            && self.in_flight_keys.len() < IN_FLIGHT_REQUESTS_MAX
            && let Some((operation, expiry, next_position)) = self.find_next_operation(store, term)
        {
            // Release 0.2.0 accepted longer labels.
            if let (ExtendedOperation::Tagged(tagged), Some(key)) =
                (&operation, next_position.submitted_key)
                && tagged.tag.as_bytes().len() > OrderLabels::BYTES_MAX
            {
                self.get_orders(store)
                    .reject_unexecuted_request(key, BusinessRejection::LabelsTooLong);
                continue;
            }
            let command = Command {
                operation: &operation.encode(),
                token: term,
                options: RequestOptions {
                    expiry,
                    ..RequestOptions::default()
                },
            };
            if self.in_flight_keys.len() == in_flight_count_max
                || !link.submit_command(store.id, command)
            {
                return true;
            }
            self.in_flight_keys.push_back(next_position.submitted_key);
            self.submit_position = next_position;
        }
        false
    }

    /// Returns the next operation to submit, its expiry, and the position after it.
    fn find_next_operation(
        &self,
        store: &SessionStore,
        term: u64,
    ) -> Option<(ExtendedOperation, Option<Timestamp>, SubmitPosition)> {
        let mut position = self.submit_position.clone();
        if let Some(operation) = self.find_lease_operation(store, position.is_armed) {
            position.is_armed = Some(self.disconnect.is_required);
            position.submitted_key = None;
            return Some((ExtendedOperation::Market(operation), None, position));
        }
        if let Some(&id) = self.index.untagged_ids.range(position.untagged_id..).next() {
            position.untagged_id = ClientOrderId(id.0 + 1);
            position.submitted_key = None;
            let order = store.find_row::<OrderEntry>(id.0)?.order;
            let attachment = ExtendedOperation::AttachTag {
                term,
                client_order_id: id,
                cumulative_quantity: order.state.cumulative_quantity,
                annotation: order.annotation,
            };
            return Some((attachment, None, position));
        }

        let (key, mut request) = store
            .iter_rows::<PendingRequest>((position.get_start_bound(), Bound::Unbounded))
            .next()?;
        let is_mass_cancel = matches!(request.operation, Operation::MassCancel { .. });
        let page = is_mass_cancel.then(|| (key, request.operation, request.tag.clone()));
        if is_mass_cancel && page == position.running_page {
            return None;
        }
        position.running_page = page;
        position.submitted_key = Some(key);
        if !is_mass_cancel {
            position.last_key = Some(key);
        }
        if let Operation::Replace(replacement) = request.operation
            && let tag = FixTag::from_tag(&request.tag)
            && tag.get_account().is_empty()
        {
            let order_tag =
                self.find_settled_tag(store, replacement.original_client_order_id, key)?;
            request.tag = tag.add_account(FixTag::from_tag(&order_tag).get_account());
        }

        let operation = ExtendedOperation::Tagged(TaggedOperation {
            term,
            operation: request.operation,
            replaces_as_post_only: request.replaces_as_post_only,
            tag: request.tag,
        });
        Some((operation, request.expiry, position))
    }

    /// Returns a tag with the Account that order `id` has when request `key` executes, or `None` while that depends on
    /// the outcome of an earlier replace.
    fn find_settled_tag(
        &self,
        store: &SessionStore,
        id: ClientOrderId,
        key: u64,
    ) -> Option<ClientTag> {
        if self.index.iter_account_lengths(id, key).next().is_some() {
            return None;
        }
        let stored_tag = store
            .find_row::<OrderEntry>(id.0)
            .map(|entry| entry.order.annotation.tag);
        let find_pending_tag = || Some(store.find_row::<PendingRequest>(id.0)?.tag);
        Some(stored_tag.or_else(find_pending_tag).unwrap_or_default())
    }

    /// See [`NoteWriter::write_note_if_due`]. The recovery writes the first note.
    pub fn write_note_if_due(
        &mut self,
        store: &mut SessionStore,
        recovery: &mut RecoveryContext<'_>,
        updates_cursor: bool,
        now: Duration,
    ) {
        store.counters.has_untagged_orders = !self.index.untagged_ids.is_empty();
        if self.note_writer.has_written_note() {
            let updates_cursor = updates_cursor && self.is_verified;
            self.note_writer
                .write_note_if_due(store, recovery, updates_cursor, now);
        }
    }

    pub fn get_unsent_reports_max(&self) -> u64 {
        let limit = self.config.as_ref().map(|config| config.unsent_reports_max);
        limit
            .unwrap_or(SessionConfig::DEFAULT_UNSENT_REPORTS_MAX)
            .get() as u64
    }

    /// Other clients decide how many fills a resting order gets, so only its cancellation bounds the unsent reports.
    pub fn limit_unsent_reports(&mut self, store: &mut SessionStore) {
        let unsent_count = store.count_new_messages();
        let is_overflowed = self.is_verified
            && !store.counters.is_drop_copy
            && unsent_count >= self.get_unsent_reports_max();

        if !std::mem::replace(&mut self.is_overflowed, is_overflowed) && is_overflowed {
            tracing::warn!(session = %store.id, unsent_count, "too many reports are unread");
            self.get_orders(store).cancel_all_orders("UNREAD-REPORTS");
        }
    }
}
