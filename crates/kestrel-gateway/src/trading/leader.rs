//! The gateway during one term of the lease: it renews the lease, recovers its sessions, and trades.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_book::{Event, EventKind, ExtendedOperation, OperationResult, RejectReason};
use kestrel_client::{Cursor, SessionId, Start};
use kestrel_protocol::request::SessionError;

use super::channel::{Channel, RecoveryContext, decode_session_note, get_marker_session};
use super::control::ControlSession;
use super::election::{CONTROL_SESSION, LeaseNote, Term};
use super::updates::get_event_session;
use crate::link::{Answer, ClusterLink, LinkEvent};
use crate::store::Header;
use crate::{GatewayError, SessionConfig, Store};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// Orders of all sessions that are in the client library at once. Their results fit the replicas' cache of one client.
const IN_FLIGHT_REQUESTS_MAX: usize = 32_768;
/// A gateway without state replays one to two times this many events for their ClOrdIDs, which takes a few seconds.
const HISTORY_EVENT_COUNT: usize = 500_000;

/// The start of the recent events.
struct HistoryWindow {
    cursor: Option<Cursor>,
    /// It becomes `cursor` after [`HISTORY_EVENT_COUNT`] further events.
    next_cursor: Option<Cursor>,
    event_count: usize,
}

impl HistoryWindow {
    fn record_events(&mut self, event_count: usize, end_cursor: Cursor) {
        self.cursor.get_or_insert(end_cursor);
        self.event_count += event_count;
        if self.event_count >= HISTORY_EVENT_COUNT {
            self.cursor = self.next_cursor.replace(end_cursor).or(self.cursor);
            self.event_count = 0;
        }
    }
}

pub struct Leader {
    pub term: u64,
    control: ControlSession,
    channels: BTreeMap<SessionId, Channel>,
    /// The channels that are not ready, or that may have requests to submit.
    active_channels: BTreeSet<SessionId>,
    /// The event stream starts when these notes have been read, because they may move its start back.
    unread_note_count: usize,
    /// The earliest cursor in those notes.
    note_cursor: Option<Cursor>,
    /// That of the event stream, once it has started.
    cursor: Option<Cursor>,
    history: HistoryWindow,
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
        link: &mut impl ClusterLink,
    ) -> Self {
        let mut configs: BTreeMap<_, _> =
            configs.iter().map(|config| (config.id, config)).collect();
        let mut ids = BTreeSet::from_iter(store.list_sessions());
        ids.extend(configs.keys());

        let mut leader = Self {
            term: term.number,
            control: ControlSession::default(),
            channels: BTreeMap::new(),
            active_channels: ids.clone(),
            unread_note_count: 0,
            note_cursor: None,
            cursor: None,
            history: HistoryWindow {
                cursor: term.history_cursor,
                next_cursor: None,
                event_count: 0,
            },
            marker_count: marker_seed,
            in_flight_count: 0,
            renewal_time: Some(Duration::ZERO),
        };
        for id in ids {
            let session = store.change_session(id);
            let channel = Channel::new(configs.remove(&id).cloned(), session);
            leader.channels.insert(id, channel);
            if !session.counters.is_tracked {
                session.counters.needs_listing = true;
                leader.unread_note_count += 1;
                leader
                    .control
                    .queue_operation(ExtendedOperation::GetNote(id));
            }
        }

        if leader.unread_note_count == 0 {
            leader.start_stream(store, link);
        }
        leader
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

    /// Subscribes at the stored cursor, or earlier if a session is rebuilt.
    fn start_stream(&mut self, store: &mut Store, link: &mut impl ClusterLink) {
        let stored_cursor = store.header.cursor;
        if self.note_cursor.is_some() {
            for id in store.list_sessions() {
                let counters = &mut store.change_session(id).counters;
                if counters.is_tracked {
                    counters.applied_cursor = counters
                        .applied_cursor
                        .max(stored_cursor.unwrap_or_default());
                }
            }
            let cursors = [stored_cursor, self.note_cursor, self.history.cursor];
            store.header.cursor = cursors.into_iter().flatten().min();
        }
        link.set_subscription(Some(store.header.cursor.map_or(Start::Latest, Start::At)));
    }

    /// Returns whether the event stream may advance.
    pub fn reads_events(&self) -> bool {
        let mut channels = self.active_channels.iter().map(|id| &self.channels[id]);
        !channels.any(Channel::is_listing)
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
        }

        if let Some(cursor) = self.cursor {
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
                is_limited || !channel.is_ready()
            });
        }
        self.control.send_requests(link, self.term);
    }

    /// Publishes only a durable lineage, so that the note is never ahead of what a power loss leaves.
    fn renew_lease(&mut self, header: &mut Header, durable_header: &Header) {
        let note = LeaseNote {
            lineage: durable_header.lineage,
            history_cursor: self.history.cursor,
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
        link: &mut impl ClusterLink,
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
                    channel.opener.handle_opened(now);
                    channel.was_used = next_number.0 > 1;
                }
            }
            LinkEvent::Failed { session, error } => self.handle_failure(session, error, now)?,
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
                    _ => self.handle_order_refusal(session, store),
                }
            }
            LinkEvent::Events { events, cursor } => {
                self.history.record_events(events.len(), cursor);
                for (event_cursor, event) in events {
                    self.handle_stream_event(event_cursor, event, store, link);
                }
                self.cursor = Some(cursor);
                store.header.cursor = Some(cursor);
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
        now: Duration,
    ) -> Result<(), GatewayError> {
        GatewayError::check_key(error)?;
        if session == CONTROL_SESSION {
            self.control.handle_failure(now);
        } else if let Some(channel) = self.change_channel(session) {
            tracing::warn!(%session, %error, "a cluster session failed; reopening it");
            channel.opener.handle_failure(now);
            channel.restart_recovery();
            let abandoned_count = std::mem::take(&mut channel.in_flight_keys).len();
            self.in_flight_count -= abandoned_count;
        }
        Ok(())
    }

    fn handle_control_result(
        &mut self,
        result: OperationResult,
        store: &mut Store,
        link: &mut impl ClusterLink,
    ) {
        match (self.control.take_completed(), result) {
            (ExtendedOperation::RenewLease { .. }, _) => {
                self.renewal_time = Some(link.get_time() + RENEWAL_INTERVAL);
            }
            (ExtendedOperation::GetNote(id), OperationResult::Note(note)) => {
                if let Some(cursor) = decode_session_note(&note) {
                    let session = store.change_session(id);
                    session.declare_state_lost();
                    session.counters.reported_cursor = cursor;
                    self.note_cursor =
                        Some(self.note_cursor.map_or(cursor, |other| other.min(cursor)));
                }
                self.unread_note_count -= 1;
                if self.unread_note_count == 0 {
                    self.start_stream(store, link);
                }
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
        let cursor = self
            .cursor
            .expect("orders are sent after the stream has started");
        self.in_flight_count -= 1;
        let channel = self
            .change_channel(session)
            .expect("it has sent the request");
        channel.in_flight_keys.pop_front();

        match answer.result {
            OperationResult::Tagged(result) => {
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
    fn handle_order_refusal(&mut self, session: SessionId, store: &mut Store) {
        self.in_flight_count -= 1;
        let channel = self
            .change_channel(session)
            .expect("it has sent the request");
        if let Some(key) = channel.in_flight_keys.pop_front().flatten() {
            let mut orders = channel.get_orders(store.change_session(session));
            orders.reject_unexecuted_request(key);
        }
    }

    fn handle_stream_event(
        &mut self,
        cursor: Cursor,
        event: Event,
        store: &mut Store,
        link: &impl ClusterLink,
    ) {
        if let EventKind::Marker(value) = event.kind {
            let id = get_marker_session(value);
            if let Some(channel) = self
                .change_channel(id)
                .filter(|channel| channel.awaits_marker(value))
            {
                channel.finish_recovery(
                    store.change_session(id),
                    event.position,
                    link.get_wall_time(),
                );
            }
        } else if let Some(id) = get_event_session(&event)
            && let Some(channel) = self.change_channel(id)
        {
            channel
                .get_orders(store.change_session(id))
                .apply_event(cursor, event);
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
        self.cursor = Some(resume);
        store.header.cursor = Some(resume);
    }
}
