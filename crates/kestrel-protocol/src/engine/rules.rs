//! The session rules: which outcome one request gets.
//!
//! Every change is conditional on a counter that the change advances: the epoch, the next request number or
//! `acknowledged_through`. A replayed request therefore changes nothing.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::AdminResult;
use super::clients::ClientIndex;
use super::execution::{Executor, Step};
use super::sessions::{CachedOutcome, Session, SessionIndex};
use super::undo::Change;
use crate::codec;
use crate::ids::{Epoch, RequestNumber};
use crate::request::{Action, OPERATION_BYTES_MAX, Outcome, Request, SessionError};
use crate::state_machine::{EventSink, StateMachine};

/// Fingerprint of a voided request number. It matches every action.
const VOID_FINGERPRINT: u64 = 0;

/// Identifies the operation of `action`. The hash is not cryptographic: a client that constructs a collision only
/// receives the cached outcome of its own earlier request.
#[inline]
fn compute_fingerprint(action: Action<'_>) -> Result<u64, SessionError> {
    let (operation, seed) = match action {
        Action::Execute(operation) => (operation, 0),
        Action::Administer(operation) => (operation, 1),
        Action::Void | Action::Acknowledge | Action::Open { .. } => return Ok(VOID_FINGERPRINT),
    };
    if operation.len() > OPERATION_BYTES_MAX {
        return Err(SessionError::Malformed);
    }
    Ok(xxh3_64_with_seed(operation, seed) | 1)
}

impl<'a, S: StateMachine, E: EventSink> Executor<'a, S, E> {
    /// Executes one request, and writes exactly one outcome.
    #[inline]
    pub(super) fn execute_request(&mut self, step: &Step<'a>) {
        if let Err(error) = self.dispatch_request(step) {
            self.replies.write_outcome(&Outcome::Refused(error));
        }
    }

    /// Writes one outcome, or returns the reason for a refusal.
    #[inline]
    fn dispatch_request(&mut self, step: &Step<'a>) -> Result<(), SessionError> {
        let request = &step.request;
        let client = step
            .client
            .or_else(|| self.state.clients.find_index(step.client_id));
        let client = client.ok_or(SessionError::UnknownClient)?;
        let session = self
            .state
            .sessions
            .confirm_hint(step.session, client, request.session);
        if let Action::Open { nonce } = request.action {
            let index = self.open_session(client, session, request, nonce)?;
            let session = &self.state.sessions[index];
            let (acknowledged_through, next_number) = (
                session.get_acknowledged_through(),
                session.get_next_number(),
            );
            self.replies.write_outcome(&Outcome::Opened {
                acknowledged_through,
                next_number,
            });
            return Ok(());
        }
        let session = session.ok_or(SessionError::WrongEpoch { current: Epoch(0) })?;
        let current = self.state.sessions[session].epoch;
        if request.epoch != current {
            return Err(SessionError::WrongEpoch { current });
        }
        self.acknowledge_outcomes(client, session, request.acknowledged_through);
        if request.action == Action::Acknowledge {
            self.replies.write_outcome(&Outcome::Acknowledged);
            return Ok(());
        }
        let fingerprint = compute_fingerprint(request.action)?;
        let next_number = self.state.sessions[session].get_next_number();
        if request.number < next_number {
            return self.write_cached_outcome(session, request.number, fingerprint);
        }
        // Revocation comes after the cache, so that `Revoked` always means that the request did not execute.
        if self.state.clients[client].registration.is_revoked {
            return Err(SessionError::Revoked);
        }
        if request.number > next_number {
            self.replies
                .write_outcome(&Outcome::AheadOfTurn { next_number });
        } else if self.is_at_limit(client, session) {
            self.replies.write_outcome(&Outcome::RetryLater);
        } else {
            self.consume_number(step, client, session, fingerprint);
        }
        Ok(())
    }

    fn open_session(
        &mut self,
        client: ClientIndex,
        existing: Option<SessionIndex>,
        request: &Request<'_>,
        nonce: u64,
    ) -> Result<SessionIndex, SessionError> {
        if self.state.clients[client].registration.is_revoked {
            return Err(SessionError::Revoked);
        }
        let Some(index) = existing else {
            if request.epoch != Epoch(1) {
                return Err(SessionError::WrongEpoch { current: Epoch(0) });
            }
            let session_count = &mut self.state.clients[client].session_count;
            if *session_count >= self.state.configuration.limits.sessions_per_client_max {
                return Err(SessionError::TooManySessions);
            }
            *session_count += 1;
            self.undo.record_change(Change::SessionCreated);
            let session = Session::new(
                client,
                request.session,
                request.epoch,
                nonce,
                RequestNumber(0),
            );
            return Ok(self.state.sessions.push_session(session));
        };
        let session = &mut self.state.sessions[index];
        if session.epoch.0.checked_add(1) == Some(request.epoch.0) {
            self.undo.record_change(Change::SessionReopened {
                session: index,
                previous_nonce: session.nonce,
            });
            (session.epoch, session.nonce) = (request.epoch, nonce);
        } else if (session.epoch, session.nonce) != (request.epoch, nonce) {
            return Err(SessionError::WrongEpoch {
                current: session.epoch,
            });
        }
        Ok(index)
    }

    /// Releases the cached outcomes through `number`. A `number` that has not executed is ignored: the client cannot
    /// have seen its outcome, so it says nothing about the earlier ones.
    #[inline]
    fn acknowledge_outcomes(
        &mut self,
        client: ClientIndex,
        index: SessionIndex,
        number: RequestNumber,
    ) {
        let session = &self.state.sessions[index];
        if number >= session.get_next_number() {
            return;
        }
        for _ in session.get_acknowledged_through().0..number.0 {
            let outcome = self.state.sessions.pop_oldest(index);
            self.state.clients[client].remove_cached(&outcome);
            self.undo.record_release(index, outcome);
        }
    }

    /// Answers a request whose `number` has been consumed.
    fn write_cached_outcome(
        &mut self,
        index: SessionIndex,
        number: RequestNumber,
        fingerprint: u64,
    ) -> Result<(), SessionError> {
        let session = &self.state.sessions[index];
        let offset = number
            .0
            .checked_sub(session.get_acknowledged_through().0 + 1);
        let cached =
            &session.get_cache()[offset.ok_or(SessionError::AlreadyAcknowledged)? as usize];
        if fingerprint != cached.fingerprint
            && ![fingerprint, cached.fingerprint].contains(&VOID_FINGERPRINT)
        {
            return Err(SessionError::OperationMismatch);
        }
        if self.replies.has_budget() {
            self.replies.write_encoded(cached.get_bytes());
        } else {
            self.replies.write_outcome(&Outcome::RetryLater);
        }
        Ok(())
    }

    #[inline]
    fn is_at_limit(&self, client: ClientIndex, session: SessionIndex) -> bool {
        let limits = &self.state.configuration.limits;
        self.state.sessions[session].get_cache().len() >= limits.session_window as usize
            || self.state.clients[client].is_cache_full(limits)
            || !self.replies.has_budget()
    }

    /// Executes the session's next request, and caches its outcome.
    #[inline]
    fn consume_number(
        &mut self,
        step: &Step<'a>,
        client: ClientIndex,
        session: SessionIndex,
        fingerprint: u64,
    ) {
        let request = &step.request;
        let offset = self.replies.get_offset();
        let is_expired = request
            .expiry
            .is_some_and(|expiry| self.state.counters.timestamp > expiry);
        match request.action {
            Action::Execute(_) | Action::Administer(_) if is_expired => {
                self.replies.write_outcome(&Outcome::Expired)
            }
            Action::Execute(operation) => self.execute_operation(step, client, operation),
            Action::Administer(operation) => {
                let result = self
                    .administer(client, request.session, operation)
                    .unwrap_or_else(AdminResult::Refused);
                self.replies
                    .write_outcome(&Outcome::Administered(&codec::encode(&result)));
            }
            Action::Void => self.replies.write_outcome(&Outcome::Voided),
            Action::Acknowledge | Action::Open { .. } => {
                unreachable!("these actions consume no request number")
            }
        }
        let outcome = CachedOutcome::copy_suffix(fingerprint, self.replies.get_output(), offset);
        self.state.clients[client].add_cached(&outcome);
        self.state.sessions.push_newest(session, outcome);
        self.undo.record_change(Change::Cached(session));
    }
}
