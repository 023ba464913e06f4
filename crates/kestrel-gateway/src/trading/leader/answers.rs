//! Handles the cluster's results and events for the holder of the lease.

use std::time::Duration;

use kestrel_book::{
    EventKind, ExtendedOperation, MarketOperation, NameClaim, OperationResult, RejectReason,
    SessionName,
};
use kestrel_client::{Cursor, SessionId};
use kestrel_protocol::ids::{Position, Timestamp};
use kestrel_protocol::quota::ReachedLimit;
use kestrel_protocol::request::SessionError;

use super::predecessor::find_replay_start;
use super::{Leader, RENEWAL_INTERVAL};
use crate::encoded::Answer;
use crate::encoded::decode_event;
use crate::link::{ClusterLink, LinkEvent};
use crate::store::Table;
use crate::trading::channel::Channel;
use crate::trading::control::get_marker_session;
use crate::trading::election::{CONTROL_SESSION, is_marker_of_later_term};
use crate::trading::note::SessionNote;
use crate::trading::stream::HistoryLost;
use crate::trading::updates::get_event_session;
use crate::trading::venue::Venue;
use crate::{EncodedEvents, GatewayError, Store};

impl Leader {
    pub fn handle_event(
        &mut self,
        event: LinkEvent,
        store: &mut Store,
        link: &impl ClusterLink,
        venue: &mut Venue,
    ) -> Result<(), GatewayError> {
        let now = link.get_time();
        match event {
            LinkEvent::Opened {
                session: CONTROL_SESSION,
                epoch,
                ..
            } => self.control.handle_opened(epoch, now),
            LinkEvent::Opened {
                session,
                next_number,
                ..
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
                self.handle_answer(session, answer.decode_answer(), store, link, venue)?;
            }
            LinkEvent::Refused {
                session,
                token,
                limit,
            } if token == self.term => self.handle_refusal(session, limit, store, now),
            LinkEvent::Expired { session, token } if token == self.term => {
                let term_position = self.term_position;
                let channel = &self.channels[&session];
                let refusal =
                    channel.describe_expiry(channel.in_flight_keys[0].unwrap_or_default());
                if let Some((channel, key)) = self.take_unexecuted_request(session) {
                    let mut orders = channel.get_orders(store.change_session(session));
                    orders.reject_stale_request(key, refusal, term_position, link.get_wall_time());
                }
            }
            LinkEvent::PublicStreamStarted => {
                venue.handle_stream_start();
                self.symbol_listing_count += 1;
                self.queue_market_operation(MarketOperation::ListSymbols { start: None });
            }
            LinkEvent::SymbolStatus { symbol, is_halted } => {
                venue.handle_symbol_event(symbol, is_halted)
            }
            LinkEvent::Events { events, cursor } if self.reads_predecessor() => {
                self.apply_predecessor_events(&events, cursor, store)
            }
            LinkEvent::PredecessorRefused {
                client,
                lacks_label_key,
            } => {
                tracing::error!(%client, lacks_label_key, "cannot rebuild the ClOrdIDs and unconfirmed reports of the replaced key; that needs `kestrel firm revoke --successor` and its label key");
                self.predecessor_replay = None;
            }
            LinkEvent::Events { .. } | LinkEvent::Gap { .. } if !self.stream.accepts_events() => {}
            LinkEvent::Events { events, .. } if self.has_later_term(&events) => {
                return Err(GatewayError::StaleState);
            }
            LinkEvent::Events { events, cursor } => {
                if self
                    .handle_stream_events(&events, cursor, store, link)
                    .is_err()
                {
                    self.handle_history_loss(store);
                }
            }
            LinkEvent::Gap { resume } => self.handle_gap(resume, store),
            LinkEvent::Completed { .. }
            | LinkEvent::Refused { .. }
            | LinkEvent::Expired { .. }
            | LinkEvent::Recovered { .. } => {}
        }
        Ok(())
    }

    fn has_later_term(&self, events: &EncodedEvents) -> bool {
        let mut markers = events.get_markers().iter();
        markers.any(|&value| is_marker_of_later_term(value, self.term))
    }

    fn handle_answer(
        &mut self,
        session: SessionId,
        answer: Answer,
        store: &mut Store,
        link: &impl ClusterLink,
        venue: &mut Venue,
    ) -> Result<(), GatewayError> {
        if answer.result == OperationResult::Rejected(RejectReason::StaleLease) {
            return Err(GatewayError::StaleState);
        } else if session != CONTROL_SESSION {
            self.handle_order_result(session, answer, store);
        } else if !self.control.skip_obsolete_outcome() {
            self.handle_control_result(answer.result, store, link, venue);
        }
        Ok(())
    }

    fn handle_refusal(
        &mut self,
        session: SessionId,
        limit: ReachedLimit,
        store: &mut Store,
        now: Duration,
    ) {
        tracing::warn!(%session, %limit, "the cluster has refused a request");
        if session == CONTROL_SESSION {
            self.control.handle_refusal(now);
        } else if let Some((channel, key)) = self.take_unexecuted_request(session) {
            channel.handle_refusal(store.change_session(session), key, limit);
        }
    }

    fn handle_failure(
        &mut self,
        session: SessionId,
        error: SessionError,
        link: &impl ClusterLink,
    ) -> Result<(), GatewayError> {
        GatewayError::check_key(error)?;
        if session == CONTROL_SESSION {
            self.control.handle_failure(error, link.get_time());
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
        venue: &mut Venue,
    ) {
        match (self.control.take_completed(), result) {
            (
                ExtendedOperation::Market(MarketOperation::ExtendSessionLease { session, .. }),
                OperationResult::Rejected(_),
            ) => {
                let channel = self
                    .change_channel(session)
                    .expect("it has sent the request");
                channel.handle_lease_lapse();
            }
            (ExtendedOperation::Market(_), result) => {
                self.handle_market_result(result, store, venue)
            }
            (ExtendedOperation::Mark(value), _) => {
                let check = self
                    .stream
                    .check_marker_result(value, link.get_reply_cursor());
                check.unwrap_or_else(|HistoryLost| self.handle_history_loss(store));
            }
            (ExtendedOperation::RenewLease { .. }, _) => {
                self.confirmed_time = self.renewal_send_time;
                self.renewal_time = Some(link.get_time() + RENEWAL_INTERVAL);
            }
            (ExtendedOperation::GetNote(id), OperationResult::Note(note)) => {
                self.handle_note(
                    id,
                    SessionNote::from_tag(&note),
                    store,
                    link.get_wall_time(),
                );
                self.unread_note_count -= 1;
            }
            (_, OperationResult::NamedSessions { sessions, next }) => {
                self.handle_named_sessions(&sessions, next, store)
            }
            (_, OperationResult::FoundNameClaim(claim)) => {
                self.handle_name_lookup(claim.as_deref(), store)
            }
            (_, OperationResult::FirstOpening(opening)) => self.venue_day.first_opening = opening,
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
            (ExtendedOperation::SetSessionName { session, name, .. }, result) => {
                self.handle_name_result(session, name, &result, store, link.get_wall_time());
            }
            (ExtendedOperation::SetNote { session, .. }, result) => {
                // Only a session's first note can exceed the firm's limit. Its trader must still be able to cancel orders.
                if let OperationResult::Rejected(reason) = result {
                    tracing::error!(%session, %reason, "cannot store the session's note in the cluster; only state_directory has its sequence numbers");
                }
                let channel = self
                    .change_channel(session)
                    .expect("it has sent the request");
                channel
                    .note_writer
                    .finish_write(store.change_session(session));
            }
            _ => {}
        }
    }

    fn handle_name_result(
        &mut self,
        id: SessionId,
        name: Option<SessionName>,
        result: &OperationResult,
        store: &mut Store,
        now: Timestamp,
    ) {
        let client = store.header.client.expect("the state holds the lease");
        let may_follow_unnamed_gateway = self.may_follow_unnamed_gateway;
        let channel = self.change_channel(id).expect("it has sent the request");
        if let Some(claim) = channel.ownership.handle_result(name, result, client, id) {
            let session = store.change_session(id);
            channel.assign_trader(session, claim, may_follow_unnamed_gateway, now);
        }
    }

    /// A session that is in neither the state nor the configuration counts as removed, and so releases its name after
    /// its last order.
    fn handle_named_sessions(
        &mut self,
        ids: &[SessionId],
        next: Option<SessionId>,
        store: &mut Store,
    ) {
        for &id in ids {
            if !self.channels.contains_key(&id) {
                self.add_channel(store.change_session(id));
                self.active_channels.insert(id);
            }
        }
        match next {
            Some(start) => self
                .control
                .queue_operation(ExtendedOperation::ListNamedSessions { start }),
            None => self.unread_note_count -= 1,
        }
    }

    fn handle_name_lookup(&mut self, claim: Option<&NameClaim>, store: &mut Store) {
        let trader_hash = self.lookup_trader_hashes.pop_front().flatten();
        let Some(claim) = claim else {
            return;
        };
        let sessions = store.iter_sessions();
        let sessions = sessions.filter(|session| session.is_identified_by(claim));
        for id in Vec::from_iter(sessions.map(|session| session.id)) {
            store.change_session(id).set_trader_hash(trader_hash);
        }
    }

    fn handle_note(
        &mut self,
        id: SessionId,
        note: Option<SessionNote>,
        store: &mut Store,
        now: Timestamp,
    ) {
        if note.is_none() && self.has_other_copy_gateway {
            self.continue_other_copies(id, store);
        }

        let is_moved = store.header.is_moved;
        let session = store.change_session(id);
        if note.is_some_and(|note| note.is_drop_copy)
            && self.channels[&id].config.is_none()
            && !std::mem::replace(&mut session.counters.is_drop_copy, true)
        {
            self.drop_copy_ids.push(id);
        }

        // A state that has just moved has no note under this key yet, or that of a standby which has started before it.
        let note = note.filter(|note| !(is_moved && note.is_unused));
        if note.is_some() || !is_moved {
            session.apply_note(note.as_ref(), self.control.epoch, now);
        }

        if let Some(note) = note
            && (is_moved || !session.counters.is_tracked)
        {
            session.declare_state_lost();
            session.counters.needs_listing = true;
            session.counters.has_missed_events |= note.has_irreplaceable_messages;
            if is_moved {
                session.declare_refusals_lost(now);
            }
            // The writer of the note may have begun after the copies with which a moved state continues, and cannot have
            // reported an untagged order.
            if !(is_moved
                && (session.counters.is_drop_copy || session.counters.has_untagged_orders))
            {
                session.counters.reported_cursor = note.cursor;
            }
            session.counters.predecessor = session.counters.predecessor.or(note.predecessor);
            if let Some(client) = note.predecessor
                && !is_moved
                && !session.counters.is_drop_copy
                && let Some(start) = find_replay_start(&note, session)
            {
                self.stream.request_check();
                self.request_predecessor_replay(client, id, start);
            }
            self.stream.request_rebuild(note.cursor);
        }
    }

    /// A new drop copy session may continue one of another key, whose state is lost. If it also begins this key's gateway,
    /// it gets all copies that the replicas retain.
    fn continue_other_copies(&mut self, id: SessionId, store: &mut Store) {
        let is_new_gateway = store
            .iter_sessions()
            .all(|session| !session.counters.is_tracked);
        let counters = &mut store.change_session(id).counters;
        if counters.is_drop_copy && !counters.is_tracked {
            counters.has_missed_events = true;
            counters.resend_end_index = u64::MAX;
            if is_new_gateway {
                self.stream.request_rebuild(Cursor::GENESIS);
            }
        }
    }

    fn handle_market_result(&mut self, result: OperationResult, store: &Store, venue: &mut Venue) {
        match result {
            OperationResult::Market(market) => {
                self.venue_day.set_market(&market);
                venue.set_market(market.status);
            }
            OperationResult::Symbols { symbols, next } => {
                venue.handle_symbol_page(&symbols);
                if next.is_some() {
                    self.queue_market_operation(MarketOperation::ListSymbols { start: next });
                } else {
                    self.symbol_listing_count -= 1;
                    if self.symbol_listing_count == 0 {
                        venue.resume_unlisted_symbols(store);
                    }
                }
            }
            OperationResult::Client(client) if !client.is_drop_copy => {
                tracing::error!(
                    "a session has drop_copy = true, and gets no reports until `kestrel firm drop-copy` names the gateway's client"
                );
            }
            OperationResult::Client(client) => {
                self.has_other_copy_gateway = client.has_other_copy_gateway
            }
            OperationResult::Sessions { sessions, next } => {
                for info in sessions.iter().filter(|info| info.has_lease) {
                    self.leased_ids.insert(info.session);
                    if let Some(channel) = self.channels.get_mut(&info.session) {
                        channel.disconnect.may_have_lease = true;
                    }
                }
                match next {
                    Some(start) => {
                        self.queue_market_operation(MarketOperation::ListSessions { start })
                    }
                    None => self.is_listing_leases = false,
                }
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
            OperationResult::Rejected(
                reason @ (RejectReason::ControlLimit | RejectReason::ReadOnly),
            ) => {
                tracing::error!(%session, %reason, "cannot arm or end cancel on disconnect");
            }
            _ => {}
        }
    }

    /// Returns the key of the session's oldest request in flight. The request is not sent again, because it would then
    /// follow later requests, such as its own cancel.
    fn take_unexecuted_request(&mut self, session: SessionId) -> Option<(&mut Channel, u64)> {
        self.in_flight_count -= 1;
        let channel = self
            .change_channel(session)
            .expect("it has sent the request");
        let key = channel.in_flight_keys.pop_front().flatten()?;
        Some((channel, key))
    }

    fn handle_stream_events(
        &mut self,
        events: &EncodedEvents,
        end_cursor: Cursor,
        store: &mut Store,
        link: &impl ClusterLink,
    ) -> Result<(), HistoryLost> {
        self.stream
            .record_events(events, end_cursor, &mut store.header, link.get_time())?;
        for ((cursor, bytes), key) in events.iter_encodings().zip(events.iter_update_keys()) {
            if let Some(key) = key
                && let Some(channel) = self.channels.get_mut(&key.session)
                && channel
                    .get_orders(store.change_session(key.session))
                    .skip_known_event(cursor, key)
            {
                continue;
            }

            let event = decode_event(bytes);
            match event.kind {
                EventKind::Marker(value) => {
                    self.handle_marker(value, event.position, store, link)?
                }
                EventKind::DropCopy(_)
                | EventKind::CopiedOrder(_)
                | EventKind::DropCopyStatus { .. } => self.distribute_copy(cursor, &event, store),
                EventKind::KillSwitch {
                    session,
                    is_engaged,
                } => {
                    for &id in self
                        .channels
                        .keys()
                        .filter(|id| session.is_none_or(|other| other == **id))
                    {
                        store.change_session(id).announce_kill_switch(
                            cursor,
                            session.is_none(),
                            is_engaged,
                        );
                    }
                }
                _ => {
                    if let Some(id) = get_event_session(&event)
                        && let Some(channel) = self.change_channel(id)
                    {
                        channel
                            .get_orders(store.change_session(id))
                            .apply_event(cursor, event);
                    }
                }
            }
        }
        Ok(())
    }

    fn handle_marker(
        &mut self,
        value: u64,
        position: Position,
        store: &mut Store,
        link: &impl ClusterLink,
    ) -> Result<(), HistoryLost> {
        let (id, venue_day) = (get_marker_session(value), self.venue_day);
        let history_id = self.stream.get_cursor().and_then(|cursor| cursor.history.0);
        let term_position = self.term_position;
        let channel = self.change_channel(id);
        if let Some(channel) = channel.filter(|channel| channel.awaits_marker(value)) {
            let session = store.change_session(id);
            // The marker follows the events of all results.
            if session.count_rows(Table::EarlyUpdates) > 0 {
                return Err(HistoryLost);
            }
            if let Some(history_id) = history_id {
                channel.history_id = history_id;
                session.record_history(history_id);
            }
            venue_day.limit_undated_requests(session, link.get_wall_time());
            channel.finish_recovery(session, position, term_position, link.get_wall_time());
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
            if session.get_cursor(cursor) < resume {
                session.declare_events_missed();
                channel.is_verified = false;
            } else if session.truncate_replay(resume) {
                // The gap may hold its last page.
                channel
                    .get_orders(session)
                    .end_mass_cancel_before(Position(u64::MAX));
            }
            // The gap may hold the channel's marker, or the events that close a listed order.
            channel.restart_recovery();
            self.active_channels.insert(id);
        }
        self.stream.skip_events(resume, &mut store.header);
    }
}
