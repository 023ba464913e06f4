//! When a replica may sign: after catching up, and while it is neither fenced nor diverged (rules R1 to R3).

use super::{Consensus, Participation};
use crate::effect::Event;
use crate::node::outbox::Outbox;
use kestrel_protocol::ids::{Sequence, View};
use kestrel_protocol::record::Record;

impl Consensus {
    /// Returns whether this replica may sign protocol messages.
    pub fn is_voting(&self) -> bool {
        self.is_caught_up() && !self.is_fenced()
    }

    pub fn is_caught_up(&self) -> bool {
        self.participation == Participation::CaughtUp
    }

    pub fn is_fenced(&self) -> bool {
        self.get_durable_state().is_fenced
    }

    /// Notes that the peers' startup answers have been applied. The view's timers run from now.
    pub fn note_startup(&mut self, outbox: &mut Outbox) {
        self.current.entered_at = outbox.now.monotonic;
        self.check_own_key(outbox);
    }

    /// Ends the catch-up once the final history has reached `sequence`, the highest that the startup answers proved.
    /// An eviction can void that proof (rule M5).
    pub(super) fn finish_catch_up(&mut self, sequence: Sequence, outbox: &mut Outbox) {
        if self.participation == Participation::Starting
            && self.get_final_sequence() >= sequence.min(self.get_proven_sequence())
        {
            self.participation = Participation::CaughtUp;
            outbox.report_event(Event::Started);
        }
    }

    /// Rule R2.
    pub(super) fn set_fence(&mut self, outbox: &mut Outbox) {
        self.log.append(Record::Fenced(true), outbox);
        self.replies = Default::default();
        self.current.unsigned_votes.clear();
        self.current.unsigned_notice = None;
        self.current.unsigned_commits.clear();
        outbox.report_event(Event::Fenced);
    }

    /// Rule R3: lifts the fence once this replica holds a certificate of `rejoin_view` or a later view.
    pub(super) fn lift_fence(&mut self, rejoin_view: View, outbox: &mut Outbox) {
        if self.is_fenced()
            && self.is_active()
            && self.get_view() >= rejoin_view
            && !self.may_have_left_configuration()
        {
            self.log.append(Record::Fenced(false), outbox);
            self.current.position = self.log.get_promise_position();
            outbox.report_event(Event::Rejoined(self.get_view()));
        }
    }

    /// Stops this replica, because its state at `sequence` differs from what a quorum has signed.
    pub fn report_divergence(&mut self, sequence: Sequence, outbox: &mut Outbox) {
        self.participation = Participation::Stopped;
        outbox.report_event(Event::Diverged(sequence));
    }
}
