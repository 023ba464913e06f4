//! Applies the outcomes of completed envelopes to their sessions.

use super::{Evidence, SessionTable};
use crate::client::session::{Entry, Phase};
use crate::client::{ClientEnvironment, Event};
use crate::codec;
use crate::request::{Outcome, SessionError};
use crate::session_key::SessionKey;

/// Epoch discovery takes two attempts. More mean that other processes are opening the same session, or that the client
/// closes hundreds of sessions per round trip.
const OPEN_ATTEMPTS_MAX: u8 = 8;

impl SessionTable {
    /// Applies the completed outcome of one transmission.
    pub fn handle_outcome(
        &mut self,
        entry: Entry,
        outcome: Outcome<'_>,
        evidence: &mut Evidence,
        environment: &mut dyn ClientEnvironment,
    ) {
        let index = entry.session_index;
        let session = &mut self.sessions[index as usize];
        if session.is_current(entry) && !matches!(outcome, Outcome::Refused(_)) {
            session.confirmed_envelope = session.confirmed_envelope.max(evidence.envelope);
        }
        let is_delivered = entry.number != Entry::CONTROL && entry.number < session.first_number;
        if !session.is_current(entry) || is_delivered {
            return;
        }

        match (outcome, session.phase) {
            _ if outcome.is_final() => self.complete_request(entry, outcome, evidence, environment),
            (Outcome::Unbound(outcome), _) => {
                self.handle_unbound_outcome(entry, outcome, evidence, environment)
            }
            (
                Outcome::Opened {
                    acknowledged_through,
                    next_number,
                },
                Phase::Opening { .. },
            ) => {
                session.start_recovery(acknowledged_through.0, next_number.0, environment);
                self.backlog += session.slots.len();
                self.cached_count += session.get_cached_count();
            }
            (Outcome::Created { epoch, next_number }, Phase::Opening { .. }) => {
                session.epoch = epoch;
                session.start_recovery(next_number.0.saturating_sub(1), next_number.0, environment);
            }
            (Outcome::OutOfOrder { next_number }, _) if next_number.0 < entry.first_number => {
                self.fail_session(index, SessionError::HistoryLost, environment);
            }
            // An earlier envelope was dropped or overtaken, which is what a censoring primary causes.
            (Outcome::OutOfOrder { next_number }, _) => {
                self.go_back(entry, evidence.envelope, next_number.0, true)
            }
            (Outcome::RetryLater, _) => {
                self.flush_acknowledgements(None);
                self.note_deferral();
                self.handle_loss(entry, evidence.envelope, false);
            }
            (Outcome::Throttled, _) => {
                session.note_throttled(entry.number);
                self.handle_loss(entry, evidence.envelope, false);
            }
            (Outcome::Closed, _) => self.fail_session(index, SessionError::Closed, environment),
            (Outcome::Refused(error), _) => self.handle_refusal(index, error, environment),
            _ => {}
        }
        self.schedule_session(index);
    }

    fn complete_request(
        &mut self,
        entry: Entry,
        outcome: Outcome<'_>,
        evidence: &mut Evidence,
        environment: &mut dyn ClientEnvironment,
    ) {
        let session = &mut self.sessions[entry.session_index as usize];
        let receipt = evidence.receipt.take();
        self.held_count -= session.get_held_count();
        self.backlog -=
            session.complete_request(entry.number, outcome, evidence.path, receipt, environment);
        self.held_count += session.get_held_count();
        if session.needs_control {
            self.schedule_uncapped(entry.session_index);
        }
    }

    /// A `Void` has found the request's number consumed. For a receipt, the operation is sent again: it cannot execute
    /// a second time, and its outcome is bound to it.
    fn handle_unbound_outcome(
        &mut self,
        entry: Entry,
        encoded: &[u8],
        evidence: &mut Evidence,
        environment: &mut dyn ClientEnvironment,
    ) {
        let session = &mut self.sessions[entry.session_index as usize];
        let Some(slot) = session
            .get_slot(entry.number)
            .filter(|slot| slot.early_result.is_none())
        else {
            return;
        };
        if slot.options.needs_receipt && evidence.receipt.take().is_none() {
            if std::mem::take(&mut slot.is_void) {
                session.rewind_to(entry.number);
                self.schedule_uncapped(entry.session_index);
            }
            return;
        }

        match codec::decode(encoded).ok().filter(Outcome::is_final) {
            Some(outcome) => self.complete_request(entry, outcome, evidence, environment),
            // Only more than `f` liars can complete a malformed reply.
            None => self.handle_loss(entry, evidence.envelope, true),
        }
    }

    fn handle_refusal(
        &mut self,
        index: u32,
        error: SessionError,
        environment: &mut dyn ClientEnvironment,
    ) {
        let session = &mut self.sessions[index as usize];
        match (error, session.phase) {
            (SessionError::WrongEpoch { current }, Phase::Opening { attempt_count })
                if attempt_count + 1 < OPEN_ATTEMPTS_MAX =>
            {
                session.request_open(current, attempt_count + 1);
            }
            // The request was sent after the `Open` of `session.epoch` had completed.
            (
                SessionError::WrongEpoch { current },
                Phase::Recovering | Phase::Open | Phase::Closing,
            ) if current < session.epoch => {
                self.fail_session(index, SessionError::HistoryLost, environment);
            }
            _ => self.fail_session(index, error, environment),
        }
    }

    fn fail_session(
        &mut self,
        index: u32,
        error: SessionError,
        environment: &mut dyn ClientEnvironment,
    ) {
        let session = &mut self.sessions[index as usize];
        self.backlog -= session.slots.len();
        self.cached_count -= session.get_cached_count();
        self.held_count -= session.get_held_count();
        self.indexes.remove(&session.key);
        self.free_indexes.push(index);

        session.abandon_requests(environment);
        environment.handle_session_event(
            session.key.space,
            Event::SessionFailed {
                session: session.key.id,
                error,
            },
        );
    }

    pub fn abandon_session(&mut self, key: SessionKey, environment: &mut dyn ClientEnvironment) {
        if let Some(&index) = self.indexes.get(&key) {
            self.fail_session(index, SessionError::Closed, environment);
        }
    }

    /// Fails every session whose `Open` is unanswered.
    pub fn fail_opening_sessions(
        &mut self,
        error: SessionError,
        environment: &mut dyn ClientEnvironment,
    ) {
        for index in 0..self.sessions.len() {
            if matches!(self.sessions[index].phase, Phase::Opening { .. }) {
                self.fail_session(index as u32, error, environment);
            }
        }
    }
}
