//! Opens and closes sessions.
//!
//! The epoch that an `Open` must exceed never decreases for one session id: it is the session's own while the session
//! exists, and otherwise the highest of the client's closed sessions. A replayed request of a closed session therefore
//! matches no later session, although only the latest closed sessions are kept.

use std::ops::RangeInclusive;

use super::clients::ClientIndex;
use super::closings::Closing;
use super::execution::BatchExecution;
use super::sessions::{Session, SessionIndex};
use super::undo::Change;
use kestrel_protocol::admin::{CLOSED_SESSIONS_MAX, ClientStatus};
use kestrel_protocol::ids::{Epoch, RequestNumber, RulesVersion, SessionId};
use kestrel_protocol::request::{Request, SessionError};
use kestrel_protocol::session_key::SessionKey;
use kestrel_protocol::state_machine::{EventSink, StateMachine};

const ALL_SESSION_IDS: RangeInclusive<SessionId> = SessionId(0)..=SessionId(u32::MAX);

impl<S: StateMachine, E: EventSink> BatchExecution<'_, S, E> {
    #[inline(always)]
    pub(super) fn check_client_is_active(&self, client: ClientIndex) -> Result<(), SessionError> {
        match self.state.clients[client].get_status() {
            ClientStatus::Active => Ok(()),
            ClientStatus::Revoked => Err(SessionError::Revoked),
            ClientStatus::Suspended => Err(SessionError::Suspended),
        }
    }

    pub(super) fn open_session(
        &mut self,
        client: ClientIndex,
        existing: Option<SessionIndex>,
        request: &Request<'_>,
        nonce: u64,
    ) -> Result<SessionIndex, SessionError> {
        self.check_client_is_active(client)?;
        let Some(index) = existing else {
            return self.create_session(client, request, nonce);
        };

        let session = &self.state.sessions[index];
        let current = self.state.configuration.skip_lost_epochs(session.epoch);
        if current.0.checked_add(1) == Some(request.epoch.0) {
            self.advance_epoch(index, nonce);
        } else if (session.epoch, session.nonce) != (request.epoch, nonce) {
            return Err(SessionError::WrongEpoch { current });
        }
        Ok(index)
    }

    fn create_session(
        &mut self,
        client: ClientIndex,
        request: &Request<'_>,
        nonce: u64,
    ) -> Result<SessionIndex, SessionError> {
        let owner = &self.state.clients[client];
        let floor = self.state.configuration.get_epoch_floor();
        let current = owner.state.closed_epoch.max(floor);
        // The sender has learned an earlier value of `current`, which only sessions with other keys have raised since.
        let is_overtaken = || {
            let bound = owner.closings.get_epoch_bound(request.session);
            let is_unused =
                bound.is_some_and(|bound| request.epoch > bound.max(floor).max(Epoch(1)));
            is_unused && request.epoch <= current
        };
        // A session that began below `current` could later reach the epoch of a delayed `Open`.
        let epoch = current.0.checked_add(1).map(Epoch);
        let epoch = epoch.filter(|epoch| *epoch == request.epoch || is_overtaken());
        let epoch = epoch.ok_or(SessionError::WrongEpoch { current })?;
        self.state.check_session_capacity(client, request.session)?;

        let closed_number = owner.state.closed_number;
        let session = Session::new(client, request.session, epoch, nonce, closed_number);
        self.undo.record_change(Change::SessionCreated);
        Ok(self.state.push_session(session))
    }

    /// The epoch of the session must be below `u32::MAX`.
    fn advance_epoch(&mut self, index: SessionIndex, nonce: u64) {
        let session = &mut self.state.sessions[index];
        self.undo.record_change(Change::SessionReopened {
            session: index,
            previous_epoch: session.epoch,
            previous_nonce: session.nonce,
        });
        session.epoch.0 = self.state.configuration.skip_lost_epochs(session.epoch).0 + 1;
        session.nonce = nonce;
    }

    /// Shuts out every request that `client` has signed for its existing sessions. Their cached outcomes stay.
    pub(super) fn advance_all_epochs(&mut self, client: ClientIndex) {
        for key in Vec::from_iter(self.state.clients[client].iter_session_keys()) {
            let index = self.state.sessions.get_index(client, key);
            let Session { epoch, nonce, .. } = self.state.sessions[index];
            if epoch.0 < u32::MAX {
                self.advance_epoch(index, nonce);
            }
        }
    }

    /// Returns the refusal of a request whose session does not exist.
    #[cold]
    pub(super) fn explain_missing_session(
        &self,
        client: ClientIndex,
        key: SessionKey,
        epoch: Epoch,
    ) -> SessionError {
        let client = &self.state.clients[client];
        let epoch_floor = self.state.configuration.get_epoch_floor();
        let current = client.state.closed_epoch.max(epoch_floor);
        let recovered = &self.state.configuration.recovered_sessions;
        if !(Epoch(1)..=current).contains(&epoch) {
            SessionError::WrongEpoch { current }
        } else if client.registration.is_revoked {
            SessionError::Revoked
        } else if epoch <= epoch_floor
            && !recovered.has_opened(client.registration.id, key, epoch)
            && !client.closings.contains_session(key, epoch)
        {
            SessionError::HistoryLost
        } else {
            SessionError::Closed
        }
    }

    /// Removes the session with its cached outcomes. It changes the index of another session.
    pub(super) fn close_session(&mut self, index: SessionIndex) {
        let session = &self.state.sessions[index];
        let Session { client, epoch, .. } = *session;
        let last_number = RequestNumber(session.get_next_number().0 - 1);
        let closing = Closing {
            key: session.get_key(),
            epoch,
            earlier_epoch: self.state.clients[client].state.closed_epoch,
        };
        if self.state.configuration.rules_version >= RulesVersion::V4 {
            let evicted = self.state.clients[client].closings.push_closing(closing);
            self.undo
                .record_change(Change::ClosingRecorded(client, evicted.map(Box::new)));
        }
        self.acknowledge_outcomes(client, index, last_number);
        let epoch = self.state.configuration.skip_lost_epochs(epoch);
        self.update_client(client, |state| {
            state.closed_epoch = state.closed_epoch.max(epoch);
            state.closed_number = state.closed_number.max(last_number);
        });

        self.state.sessions.swap_with_last(index);
        let session = Box::new(self.state.pop_session());
        self.undo
            .record_change(Change::SessionClosed(index, session));
    }

    pub(super) fn close_all_sessions(&mut self, client: ClientIndex) {
        while self.close_sessions(client, ALL_SESSION_IDS) > 0 {}
    }

    /// Closes up to [`CLOSED_SESSIONS_MAX`] sessions of `client` with the lowest of `ids`, and returns their number.
    /// Only the range of all ids includes the sessions that renew leases, because closing one lets its lease lapse.
    pub(super) fn close_sessions(
        &mut self,
        client: ClientIndex,
        ids: RangeInclusive<SessionId>,
    ) -> u32 {
        let owner = &self.state.clients[client];
        let keys = if ids == ALL_SESSION_IDS {
            Vec::from_iter(owner.iter_session_keys().take(CLOSED_SESSIONS_MAX))
        } else {
            let existing_ids = owner.session_ids.range(ids.start()..);
            let closed_ids = existing_ids.take_while(|id| *id <= ids.end());
            Vec::from_iter(closed_ids.take(CLOSED_SESSIONS_MAX).map(|id| (*id).into()))
        };
        for key in &keys {
            self.close_session(self.state.sessions.get_index(client, *key));
        }
        keys.len() as u32
    }
}
