//! Execution for a replay that needs each outcome, but no reply.

use super::{Engine, Execution, RequestOutcome};
use crate::batch::Batch;
use crate::state_machine::{EventSink, StateMachine};

impl<S: StateMachine> Engine<S> {
    /// Like [`Self::execute_with_outcomes`], but it computes the replies and the results digest only if
    /// `needs_replies`. With one request per client, hashing the replies costs half as much as the execution.
    ///
    /// # Panics
    /// If `batch.parent` is not [`Self::get_point`].
    pub fn execute_observed(
        &mut self,
        batch: &Batch,
        events: &mut impl EventSink,
        needs_replies: bool,
        observer: impl FnMut(&RequestOutcome<'_>),
    ) -> Execution {
        self.execute_batch(batch, events, needs_replies, Some(observer))
    }
}
