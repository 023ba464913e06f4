//! The client's part of stage tracing (see [`crate::trace`]).

use std::time::Duration;

use rand::Rng;

use super::Client;
use super::flight::SentEnvelope;
use crate::trace::{Stage, Trace};

/// Finished traces that wait for the caller. Further ones are dropped.
const FINISHED_COUNT_MAX: usize = 4096;

/// The stages of one completed request, from the time at which its envelope was sent.
#[derive(Clone, Debug)]
pub struct RequestTrace {
    /// The token of the request's command.
    pub token: u64,
    /// The stages add up to the time from `sent_at` to the completion. `Stage::ClientQueue` is left to the caller.
    pub trace: Trace,
    pub sent_at: Duration,
}

#[derive(Default)]
pub(super) struct Tracer {
    /// One envelope in this many is traced, or none if it is 0.
    one_in: u32,
    finished: Vec<RequestTrace>,
}

impl Client {
    /// Traces one envelope in `one_in` from now on, or none if it is 0.
    pub fn set_trace_rate(&mut self, one_in: u32) {
        self.tracer.one_in = one_in;
    }

    pub fn drain_traces(&mut self) -> impl Iterator<Item = RequestTrace> {
        self.tracer.finished.drain(..)
    }

    /// Handles the stages that precede a replica's or a relay's next messages.
    pub fn handle_trace(&mut self, trace: Box<Trace>) {
        if self.tracer.one_in > 0
            && let Some(sent) = self.flight.find_by_nonce(trace.nonce)
        {
            sent.trace = Some(trace);
        }
    }

    pub(super) fn should_trace_envelope(&mut self) -> bool {
        self.tracer.one_in > 0 && self.random.gen_ratio(1, self.tracer.one_in)
    }

    /// Finishes the trace of an envelope whose reply has completed, before its requests are delivered.
    pub(super) fn finish_trace(&mut self, sent: &mut SentEnvelope, now: Duration) {
        let Some(mut trace) = sent.trace.take() else {
            return;
        };
        // A relay has already attributed the time between itself and the replicas.
        let is_relayed = !trace.get_duration(Stage::Network).is_zero();
        let network_stage = if is_relayed {
            Stage::RelayNetwork
        } else {
            Stage::Network
        };
        trace.set_remainder(network_stage, now.saturating_sub(sent.sent_at));

        let free_count = FINISHED_COUNT_MAX.saturating_sub(self.tracer.finished.len());
        for entry in sent.entries.iter().take(free_count) {
            if let Some(token) = self.sessions.find_token(*entry) {
                self.tracer.finished.push(RequestTrace {
                    token,
                    trace: (*trace).clone(),
                    sent_at: sent.sent_at,
                });
            }
        }
    }
}
