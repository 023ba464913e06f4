//! The gateway during one term of the lease: it renews the lease, recovers its sessions, and trades.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_book::{Event, EventKind, ExtendedOperation, OperationResult, RejectReason};
use kestrel_client::{Cursor, SessionId};
use kestrel_protocol::quota::ReachedLimit;
use kestrel_protocol::request::SessionError;

use super::channel::{Channel, RecoveryContext, decode_session_note, get_marker_session};
use super::control::ControlSession;
use super::election::{CONTROL_SESSION, LeaseNote, Term};
use super::stream::{EventStream, HistoryLost};
use super::updates::get_event_session;
use crate::application::BusinessRejection;
use crate::link::{Answer, ClusterLink, LinkEvent};
use crate::store::{Header, Table};
use crate::{GatewayError, SessionConfig, Store};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// Orders of all sessions that are in the client library at once. Their results fit the replicas' cache of one client.
const IN_FLIGHT_REQUESTS_MAX: usize = 32_768;

pub struct Leader {
    pub term: u64,
    control: ControlSession,
    channels: BTreeMap<SessionId, Channel>,
    /// The channels that are not ready, or that may have requests to submit.
    active_channels: BTreeSet<SessionId>,
    /// The event stream starts when these notes have been read, because they may move its start back.
    unread_note_count: usize,
    stream: EventStream,
    marker_count: u32,
    in_flight_count: usize,
    /// `None` while a renewal is unanswered.
    renewal_time: Option<Duration>,
}

impl Leader {
    /// `marker_seed` must be random, so that no marker of an earlier process passes as one of this term.
    pub fn new(
        term: &Term,
        configs: &[SessionConfig],
        marker_seed: u32,
        store: &mut Store,
        link: &impl ClusterLink,
    ) -> Self {
        let mut leader = Self {
            term: term.number,
            control: ControlSession::default(),
            channels: BTreeMap::new(),
            active_channels: BTreeSet::new(),
            unread_note_count: 0,
            stream: EventStream::new(term.history_cursor, link.get_time()),
            marker_count: marker_seed,
            in_flight_count: 0,
            renewal_time: Some(Duration::ZERO),
        };
        leader.set_sessions(configs, store);
        leader
    }

    /// Gives each stored or configured session a channel with its settings.
    pub fn set_sessions(&mut self, configs: &[SessionConfig], store: &mut Store) {
        let mut configs: BTreeMap<_, _> =
            configs.iter().map(|config| (config.id, config)).collect();
        let mut ids = BTreeSet::from_iter(store.list_sessions());
        ids.extend(configs.keys());

        for id in ids {
            let config = configs.remove(&id).cloned();
            self.active_channels.insert(id);
            if let Some(channel) = self.channels.get_mut(&id) {
                channel.config = config;
                continue;
            }

            let session = store.change_session(id);
            self.channels.insert(id, Channel::new(config, session));
            if !session.counters.is_tracked {
                session.counters.needs_listing = true;
                self.unread_note_count += 1;
                self.control.queue_operation(ExtendedOperation::GetNote(id));
                if self.stream.accepts_events() {
                    self.stream.request_check();
                }
            }
        }
    }

    pub fn has_verified_session(&self) -> bool {
        self.channels.values().any(|channel| channel.is_verified)
    }

    pub fn find_channel(&self, id: SessionId) -> Option<&Channel> {
        self.channels.get(&id)
    }

    /// Returns the channel, and has the next [`Self::send_requests`] visit it.
    pub fn change_channel(&mut self, id: SessionId) -> Option<&mut Channel> {
        let channel = self.channels.get_mut(&id)?;
        self.active_channels.insert(id);
        Some(channel)
    }

    /// Stops the event stream until [`Self::check_history`].
    pub fn pause_events(&mut self) {
        self.stream.pause_events();
    }

    /// Compares what has been reported with the cluster's history.
    pub fn check_history(&mut self) {
        self.stream.request_check();
        for (&id, channel) in &mut self.channels {
            if channel.refusal.is_none() {
                channel.restart_recovery();
                self.active_channels.insert(id);
            }
        }
    }

    /// Returns whether the event stream may advance.
    pub fn reads_events(&self) -> bool {
        let mut channels = self.active_channels.iter().map(|id| &self.channels[id]);
        self.stream.accepts_events() && !channels.any(Channel::is_listing)
    }

    pub fn send_requests(
        &mut self,
        store: &mut Store,
        durable_header: &Header,
        link: &mut impl ClusterLink,
    ) {
        let now = link.get_time();
        let is_renewal_due = self.renewal_time.is_some_and(|time| now >= time);
        if is_renewal_due {
            self.renew_lease(&mut store.header, durable_header);
            self.stream.renew_anchor_if_due(&mut self.control, now);
        }
        if self.stream.needs_subscription() && self.unread_note_count == 0 {
            self.marker_count = self.marker_count.wrapping_add(1);
            self.stream
                .subscribe_to_events(store, link, &mut self.control, self.marker_count);
        }

        if self.unread_note_count == 0
            && let Some(cursor) = self.stream.get_cursor()
        {
            let mut recovery = RecoveryContext {
                control: &mut self.control,
                term: self.term,
                cursor,
                marker_count: &mut self.marker_count,
            };
            if is_renewal_due {
                for (&id, channel) in &mut self.channels {
                    channel.write_note_if_due(store.change_session(id), &mut recovery, now);
                }
            }

            self.active_channels.retain(|&id| {
                let channel = self.channels.get_mut(&id).expect("the channel exists");
                let session = store.change_session(id);
                channel.limit_unsent_reports(session);

                let request_count_max = IN_FLIGHT_REQUESTS_MAX - self.in_flight_count;
                self.in_flight_count -= channel.in_flight_keys.len();
                let is_limited =
                    channel.submit_requests(session, link, self.term, request_count_max);
                self.in_flight_count += channel.in_flight_keys.len();

                channel.advance_recovery(session, link, &mut recovery);
                is_limited || !channel.is_ready() || channel.refusal.is_some()
            });
        }
        self.control.send_requests(link, self.term);
    }

    /// Publishes only a durable lineage, so that the note is never ahead of what a power loss leaves.
    fn renew_lease(&mut self, header: &mut Header, durable_header: &Header) {
        let note = LeaseNote {
            lineage: durable_header.lineage,
            history_cursor: self.stream.get_history_cursor(),
        };
        self.control.queue_operation(ExtendedOperation::RenewLease {
            term: self.term,
            note: note.to_tag(),
        });
        self.renewal_time = None;
        header.lineage.revision += 1;
    }

    pub fn handle_event(
        &mut self,
        event: LinkEvent,
        store: &mut Store,
        link: &impl ClusterLink,
    ) -> Result<(), GatewayError> {
        let now = link.get_time();
        match event {
            LinkEvent::Opened {
                session: CONTROL_SESSION,
                ..
            } => self.control.opener.handle_opened(now),
            LinkEvent::Opened {
                session,
                next_number,
            } => {
                if let Some(channel) = self.change_channel(session) {
                    channel.handle_opened(next_number.0 > 1, now);
                }
            }
            LinkEvent::Failed { session, error } => self.handle_failure(session, error, link)?,
            LinkEvent::Completed {
                session,
                token,
                answer,
            } if token == self.term => {
                if answer.result == OperationResult::Rejected(RejectReason::StaleLease) {
                    return Err(GatewayError::StaleState);
                } else if session == CONTROL_SESSION {
                    if !self.control.skip_obsolete_outcome() {
                        self.handle_control_result(answer.result, store, link);
                    }
                } else {
                    self.handle_order_result(session, answer, store);
                }
            }
            LinkEvent::Refused {
                session,
                token,
                limit,
            } if token == self.term => {
                tracing::warn!(%session, %limit, "the cluster has refused a request");
                match session {
                    CONTROL_SESSION => self.control.handle_refusal(now),
                    _ => self.handle_order_refusal(session, limit, store),
                }
            }
            LinkEvent::Events { .. } | LinkEvent::Gap { .. } if !self.stream.accepts_events() => {}
            LinkEvent::Events { events, cursor } => {
                if self
                    .handle_stream_events(events, cursor, store, link)
                    .is_err()
                {
                    self.handle_history_loss(store);
                }
            }
            LinkEvent::Gap { resume } => self.handle_gap(resume, store),
            LinkEvent::Completed { .. }
            | LinkEvent::Refused { .. }
            | LinkEvent::Recovered { .. } => {}
        }
        Ok(())
    }

    fn handle_failure(
        &mut self,
        session: SessionId,
        error: SessionError,
        link: &impl ClusterLink,
    ) -> Result<(), GatewayError> {
        GatewayError::check_key(error)?;
        if session == CONTROL_SESSION {
            self.control.handle_failure(link.get_time());
        } else if let Some(channel) = self.change_channel(session) {
            tracing::warn!(%session, %error, "a cluster session failed; reopening it");
            self.in_flight_count -= channel.handle_failure(error, link);
        }

        // The lost requests may have had no event, or may have been reconciled already.
        if error == SessionError::HistoryLost {
            self.check_history();
        }
        Ok(())
    }

    fn handle_control_result(
        &mut self,
        result: OperationResult,
        store: &mut Store,
        link: &impl ClusterLink,
    ) {
        match (self.control.take_completed(), result) {
            (ExtendedOperation::Mark(value), _) => {
                let check = self
                    .stream
                    .check_marker_result(value, link.get_reply_cursor());
                check.unwrap_or_else(|HistoryLost| self.handle_history_loss(store));
            }
            (ExtendedOperation::RenewLease { .. }, _) => {
                self.renewal_time = Some(link.get_time() + RENEWAL_INTERVAL);
            }
            (ExtendedOperation::GetNote(id), OperationResult::Note(note)) => {
                if let Some(cursor) = decode_session_note(&note) {
                    let session = store.change_session(id);
                    session.declare_state_lost();
                    session.counters.reported_cursor = cursor;
                    self.stream.request_rebuild(cursor);
                }
                self.unread_note_count -= 1;
            }
            (
                ExtendedOperation::ListPage { session, .. }
                | ExtendedOperation::ListPageStarts { session, .. },
                result,
            ) => {
                let channel = self
                    .channels
                    .get_mut(&session)
                    .expect("it has sent the request");
                channel.handle_listing_result(
                    store.change_session(session),
                    result,
                    &mut self.control,
                );
            }
            (ExtendedOperation::SetNote { session, .. }, OperationResult::Rejected(reason)) => {
                tracing::error!(%session, %reason, "cannot store the session's cursor in the cluster");
            }
            _ => {}
        }
    }

    fn handle_order_result(&mut self, session: SessionId, answer: Answer, store: &mut Store) {
        let cursor = self.stream.get_cursor();
        self.in_flight_count -= 1;
        let channel = self
            .change_channel(session)
            .expect("it has sent the request");
        channel.in_flight_keys.pop_front();

        match answer.result {
            // Without a cursor the history is lost, and the listing shows the outcome.
            OperationResult::Tagged(result) if let Some(cursor) = cursor => {
                let mut orders = channel.get_orders(store.change_session(session));
                orders.apply_result(answer.position, result.updates, cursor);
            }
            OperationResult::Rejected(
                reason @ (RejectReason::TaggedOrderLimit
                | RejectReason::ClientTagQuota
                | RejectReason::FirmTagQuota),
            ) => {
                tracing::error!(%session, %reason, "cannot give an order of release 0.1.0 its tag");
            }
            _ => {}
        }
    }

    /// The request is not sent again, because it would then follow later requests, such as its own cancel.
    fn handle_order_refusal(&mut self, session: SessionId, limit: ReachedLimit, store: &mut Store) {
        self.in_flight_count -= 1;
        let channel = self
            .change_channel(session)
            .expect("it has sent the request");
        if let Some(key) = channel.in_flight_keys.pop_front().flatten() {
            let mut orders = channel.get_orders(store.change_session(session));
            orders.reject_unexecuted_request(key, BusinessRejection::OverLimit(limit));
        }
    }

    fn handle_stream_events(
        &mut self,
        events: Vec<(Cursor, Event)>,
        end_cursor: Cursor,
        store: &mut Store,
        link: &impl ClusterLink,
    ) -> Result<(), HistoryLost> {
        self.stream
            .record_events(&events, end_cursor, &mut store.header, link.get_time())?;
        for (cursor, event) in events {
            if let EventKind::Marker(value) = event.kind {
                let id = get_marker_session(value);
                let channel = self.change_channel(id);
                if let Some(channel) = channel.filter(|channel| channel.awaits_marker(value)) {
                    let session = store.change_session(id);
                    // The marker follows the events of all results.
                    if session.count_rows(Table::EarlyUpdates) > 0 {
                        return Err(HistoryLost);
                    }
                    channel.finish_recovery(session, event.position, link.get_wall_time());
                }
            } else if let Some(id) = get_event_session(&event)
                && let Some(channel) = self.change_channel(id)
            {
                channel
                    .get_orders(store.change_session(id))
                    .apply_event(cursor, event);
            }
        }
        Ok(())
    }

    fn handle_history_loss(&mut self, store: &mut Store) {
        tracing::error!("the cluster has lost reported events; reading the open orders again");
        self.stream.reset_cursors(&mut store.header);
        for (&id, channel) in &mut self.channels {
            store.change_session(id).declare_history_lost();
            channel.index.stream_position = None;
            channel.is_verified = false;
            channel.restart_recovery();
            self.active_channels.insert(id);
        }
    }

    fn handle_gap(&mut self, resume: Cursor, store: &mut Store) {
        let cursor = store.header.cursor.unwrap_or_default();
        for (&id, channel) in &mut self.channels {
            let session = store.change_session(id);
            if channel.get_orders(session).get_cursor(cursor) < resume {
                session.declare_events_missed();
                channel.is_verified = false;
            }
            // The gap may hold the channel's marker, or the events that close a listed order.
            channel.restart_recovery();
            self.active_channels.insert(id);
        }
        self.stream.skip_events(resume, &mut store.header);
    }
}
