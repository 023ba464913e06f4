//! The requests of `SessionSpace::Read` and `SessionSpace::Continuation`, which change no session.
//!
//! Each transmission executes, also one that a faulty primary replays. That is harmless for a read. A continuation only
//! cancels, and only until its session's next request or its next opening.

use super::capacity::RequestDecision;
use super::clients::ClientIndex;
use super::execution::{BatchExecution, Step};

use kestrel_protocol::ids::RequestNumber;
use kestrel_protocol::request::{Action, OPERATION_BYTES_MAX, Outcome, Request, SessionError};
use kestrel_protocol::session_key::SessionSpace;
use kestrel_protocol::state_machine::{EventSink, StateMachine};

impl<'a, S: StateMachine, E: EventSink> BatchExecution<'a, S, E> {
    /// Writes one outcome, or returns the reason for a refusal. An opening, an acknowledgement or a closing has no effect,
    /// and gets the outcome of an empty session.
    #[inline(never)]
    pub(super) fn dispatch_stateless(
        &mut self,
        step: &Step<'a>,
        client: ClientIndex,
    ) -> Result<(), SessionError> {
        let request = &step.request;
        self.check_client_is_active(client)?;
        let outcome = match request.action {
            Action::Open { .. } => Outcome::Opened {
                acknowledged_through: RequestNumber(0),
                next_number: RequestNumber(1),
            },
            Action::Acknowledge => Outcome::Acknowledged,
            Action::Close => Outcome::Closed,
            Action::Execute(operation) if operation.len() <= OPERATION_BYTES_MAX => {
                self.check_space(request)?;
                self.check_continuation(client, request)?;
                self.execute_stateless(step, client);
                return Ok(());
            }
            _ => return Err(SessionError::Malformed),
        };
        self.replies.write_outcome(&outcome);
        Ok(())
    }

    /// Fails if the space of `request` does not take its operation.
    #[inline(always)]
    pub(super) fn check_space(&self, request: &Request<'_>) -> Result<(), SessionError> {
        let rules_version = self.state.configuration.rules_version;
        let is_allowed = match (request.session.space, request.action) {
            (SessionSpace::Application, _) => true,
            (SessionSpace::Read, Action::Execute(operation)) => {
                S::is_read(operation, rules_version)
            }
            (_, Action::Execute(operation)) => S::is_cancellation(operation, rules_version),
            (_, action) => action == Action::Void,
        };
        is_allowed.then_some(()).ok_or(SessionError::Malformed)
    }

    fn check_continuation(
        &self,
        client: ClientIndex,
        request: &Request<'_>,
    ) -> Result<(), SessionError> {
        if request.session.space != SessionSpace::Continuation {
            return Ok(());
        }
        let key = request.session.id.into();
        let index = self.state.sessions.find_index(client, key);
        let index =
            index.ok_or_else(|| self.explain_missing_session(client, key, request.epoch))?;
        let session = &self.state.sessions[index];
        if request.epoch != session.epoch {
            Err(SessionError::WrongEpoch {
                current: session.epoch,
            })
        } else if request.number < session.get_next_number() {
            Err(SessionError::OperationMismatch)
        } else if request.number > session.get_next_number() {
            Err(SessionError::HistoryLost)
        } else {
            Ok(())
        }
    }

    fn execute_stateless(&mut self, step: &Step<'a>, client: ClientIndex) {
        let decision = if self.replies.has_budget() {
            self.admit_work(client, &step.request)
        } else {
            RequestDecision::Defer
        };
        self.apply_decision(step, client, decision);
    }
}
