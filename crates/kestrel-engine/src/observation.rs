//! Execution for a replay that needs each outcome, but no reply.

use super::{Engine, Execution, RequestOutcome};
use kestrel_protocol::batch::Batch;
use kestrel_protocol::state_machine::{EventSink, StateMachine};

impl<S: StateMachine> Engine<S> {
    /// Like [`Self::execute`], but it computes the replies and the results digest only if `needs_replies`. With one
    /// request per client, hashing the replies costs half as much as the execution.
    ///
    /// It also returns the encoded outcomes, one per request in the batch's order. That is cheaper than an `observer`.
    ///
    /// # Panics
    /// If `batch.parent` is not [`Self::get_point`].
    pub fn replay_batch(
        &mut self,
        batch: &Batch,
        events: &mut impl EventSink,
        needs_replies: bool,
        observer: Option<impl FnMut(&RequestOutcome<'_>)>,
    ) -> (Execution, &[u8]) {
        let execution = self.execute_batch(batch, events, needs_replies, observer);
        (execution, self.reply_writer.get_bytes_from(0))
    }
}
