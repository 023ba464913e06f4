//! The session rules: which outcome one request gets.
//!
//! Every change of a session is conditional on a counter that the change advances: the epoch, the next request number
//! or `acknowledged_through`. A replayed request therefore changes no session.

use super::cache::RequestIdentity;
use super::capacity::RequestDecision;
use super::clients::ClientIndex;
use super::encoding::ACKNOWLEDGED_TAG;
use super::execution::{BatchExecution, Step};
use super::sessions::SessionIndex;
use super::{AdminOperation, AdminResult};

use kestrel_protocol::codec;
use kestrel_protocol::ids::RequestNumber;
use kestrel_protocol::request::{Action, OPERATION_BYTES_MAX, Outcome, SessionError};
use kestrel_protocol::state_machine::{EventSink, StateMachine};

impl<'a, S: StateMachine, E: EventSink> BatchExecution<'a, S, E> {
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
        if !request.session.space.has_state() {
            return self.dispatch_stateless(step, client);
        }
        let session = self
            .state
            .sessions
            .confirm_hint(step.session, client, request.session);
        if let Action::Open { nonce } = request.action {
            let index = self.open_session(client, session, request, nonce)?;
            let session = &self.state.sessions[index];
            let (epoch, next_number) = (session.epoch, session.get_next_number());
            self.replies.write_outcome(&if epoch == request.epoch {
                Outcome::Opened {
                    acknowledged_through: session.get_acknowledged_through(),
                    next_number,
                }
            } else {
                Outcome::Created { epoch, next_number }
            });
            return Ok(());
        }

        let session = session
            .ok_or_else(|| self.explain_missing_session(client, request.session, request.epoch))?;
        let current = self.state.sessions[session].epoch;
        if request.epoch != current {
            return Err(SessionError::WrongEpoch { current });
        }

        self.acknowledge_outcomes(client, session, request.acknowledged_through);
        match request.action {
            Action::Acknowledge => self.replies.get_output().push(ACKNOWLEDGED_TAG),
            Action::Close => {
                self.close_session(session);
                self.replies.write_outcome(&Outcome::Closed);
            }
            _ => return self.dispatch_numbered(step, client, session),
        }
        Ok(())
    }

    #[inline]
    fn dispatch_numbered(
        &mut self,
        step: &Step<'a>,
        client: ClientIndex,
        session: SessionIndex,
    ) -> Result<(), SessionError> {
        let request = &step.request;
        let identity = self.identify_request(step)?;
        self.check_space(request)?;
        let next_number = self.state.sessions[session].get_next_number();
        if request.number < next_number {
            return self.write_cached_outcome(session, step, identity);
        }

        // The status comes after the cache, so that a revoked client still learns what has executed.
        self.check_client_is_active(client)?;
        if request.number > next_number {
            self.replies
                .write_outcome(&Outcome::OutOfOrder { next_number });
            return Ok(());
        }

        let offset = self.replies.get_offset();
        let decision = self.admit_request(client, session, request);
        if !self.apply_decision(step, client, decision) {
            return Ok(());
        }

        // An administrative operation can close other sessions, which moves this one in the table.
        let session = match request.action {
            Action::Administer(_) => self.state.sessions.get_index(client, request.session),
            _ => session,
        };
        let outcome = self.replies.get_bytes_from(offset);
        let entry = self
            .state
            .sessions
            .outcomes
            .store_outcome(outcome, identity);
        self.state.sessions.push_newest(session, entry);
        self.state.clients.add_cached(client, entry);
        self.undo.record_caching(session);
        Ok(())
    }

    /// Writes the outcome of `decision`, and returns whether it is final.
    #[inline(always)]
    pub(super) fn apply_decision(
        &mut self,
        step: &Step<'a>,
        client: ClientIndex,
        decision: RequestDecision,
    ) -> bool {
        match decision {
            RequestDecision::Execute => self.perform_action(step, client),
            RequestDecision::Refuse(limit) => {
                self.replies.write_outcome(&Outcome::OverLimit(limit))
            }
            RequestDecision::Defer => self.replies.write_outcome(&Outcome::RetryLater),
            RequestDecision::Throttle => self.throttle_request(step),
        }
        matches!(
            decision,
            RequestDecision::Execute | RequestDecision::Refuse(_)
        )
    }

    #[inline(always)]
    fn identify_request(&self, step: &Step<'a>) -> Result<RequestIdentity<'a>, SessionError> {
        let (Action::Execute(operation) | Action::Administer(operation)) = step.request.action
        else {
            return Ok(RequestIdentity::Void);
        };
        if operation.len() > OPERATION_BYTES_MAX {
            Err(SessionError::Malformed)
        } else if self.state.configuration.has_initial_rules() {
            Ok(RequestIdentity::compute_fingerprint(step.request.action))
        } else {
            Ok(RequestIdentity::Content(step.content))
        }
    }

    /// Releases the cached outcomes through `number`. A `number` that has not executed is ignored: the client cannot
    /// have seen its outcome, so it says nothing about the earlier ones.
    #[inline(always)]
    pub(super) fn acknowledge_outcomes(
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
            self.state.clients.remove_cached(client, outcome);
            self.undo.record_release(index, outcome);
        }
    }

    /// Answers a request whose number has been consumed. A receipt pairs a request with its outcome, so the plain
    /// outcome goes only to a request of which it is true.
    fn write_cached_outcome(
        &mut self,
        index: SessionIndex,
        step: &Step<'a>,
        identity: RequestIdentity<'_>,
    ) -> Result<(), SessionError> {
        let session = &self.state.sessions[index];
        let offset = step
            .request
            .number
            .0
            .checked_sub(session.get_acknowledged_through().0 + 1);
        let offset = offset.ok_or(SessionError::AlreadyAcknowledged)?;
        let entry = session.get_cached(offset as usize);
        let (outcome, original) = self.state.sessions.outcomes.get_parts(entry);
        let original = RequestIdentity::from_bytes(original);

        let is_bound = match (original, identity) {
            (RequestIdentity::Void, _) => true,
            _ if original == identity => true,
            (_, RequestIdentity::Void) => self.state.configuration.has_initial_rules(),
            _ if original == RequestIdentity::compute_fingerprint(step.request.action) => false,
            _ => return Err(SessionError::OperationMismatch),
        };
        let firm = self.state.clients[session.client].registration.firm;
        let has_initial_rules = self.state.configuration.has_initial_rules();
        if has_initial_rules && !self.replies.has_budget() {
            self.replies.write_outcome(&Outcome::RetryLater);
        } else if !has_initial_rules && !self.replies.try_charge_repetition(firm, outcome.len()) {
            self.throttle_request(step);
        } else if is_bound {
            self.replies.write_encoded(outcome);
        } else {
            self.replies.write_outcome(&Outcome::Unbound(outcome));
        }
        Ok(())
    }

    /// Executes the session's next request, and writes its outcome.
    #[inline(always)]
    fn perform_action(&mut self, step: &Step<'a>, client: ClientIndex) {
        let request = &step.request;
        let is_expired = request.has_expired(self.state.counters.timestamp);
        match request.action {
            Action::Execute(_) | Action::Administer(_) if is_expired => {
                self.replies.write_outcome(&Outcome::Expired)
            }
            Action::Execute(operation) => self.execute_operation(step, client, operation),
            Action::Administer(operation) => {
                self.admin_work_units = AdminOperation::compute_work_units(operation);
                let result = self
                    .administer(client, request.session.id, operation)
                    .unwrap_or_else(AdminResult::Refused);
                self.replies
                    .write_outcome(&Outcome::Administered(&codec::encode(&result)));
                self.charge_work(client, self.admin_work_units);
            }
            Action::Void => self.replies.write_outcome(&Outcome::Voided),
            Action::Acknowledge | Action::Open { .. } | Action::Close => {
                unreachable!("these actions consume no request number")
            }
        }
    }
}
