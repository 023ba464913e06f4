//! How often the replicas certify and finalize (rule C3, journal/commit-path.md).
//!
//! Each certificate and each commit proof costs a verification of `2f` signatures. While every replica votes in time,
//! clients complete on the fast path and need neither, so both are made at common sequences only.

use std::time::Duration;

use super::Replica;
use crate::environment::Urgency;
use crate::ids::Sequence;
use crate::message::consensus::{Rank, Vote};
use crate::state_machine::StateMachine;

const COMMON_SEQUENCE_INTERVAL: u64 = 4;

/// Returns whether every replica sends a local commit for `sequence`.
pub(super) fn is_common_sequence(sequence: Sequence) -> bool {
    sequence.0.is_multiple_of(COMMON_SEQUENCE_INTERVAL)
}

#[derive(Default)]
pub(super) struct Pacing {
    /// When a quorum of votes that is not at a common sequence is certified anyway.
    pub certificate_due_at: Option<Duration>,
    /// A client's certificate shows that some replica votes and does not answer.
    pub eager_until: Duration,
    /// When this replica cast its last two votes, older first.
    pub voted_at: [Duration; 2],
}

impl<S: StateMachine> Replica<S> {
    /// Returns whether every peer has voted for the batch before `sequence`, and has been punctual of late.
    fn is_fast_path_working(&self, sequence: Sequence) -> bool {
        let previous = Rank {
            view: self.get_view(),
            sequence: Sequence(sequence.0.saturating_sub(1)),
        };
        self.now.monotonic >= self.current.pacing.eager_until
            && self.peers.iter_others().all(|(id, peer)| {
                peer.latest
                    .vote
                    .is_some_and(|vote| vote.body.0.get_rank() >= previous)
                    && !self.peers.is_slow(id)
            })
    }

    /// Returns whether clients can be expected to complete on the fast path, so that none waits for [`Self::poll`].
    pub fn is_on_fast_path(&self) -> bool {
        let previous = Sequence(self.durable.tip.sequence.0.saturating_sub(1));
        self.can_vote(0) && self.current.suspicion.is_none() && self.is_fast_path_working(previous)
    }

    /// Returns whether a certificate may wait for the next common sequence.
    pub(super) fn can_postpone_certificate(&mut self) -> bool {
        let now = self.now.monotonic;
        let candidate = self
            .current
            .votes
            .get_highest_candidate()
            .map(|vote| vote.0.point.sequence);
        let due_at = self
            .current
            .pacing
            .certificate_due_at
            .unwrap_or(now + self.timing.background_delay);
        let can_postpone = now < due_at
            && self.can_vote(0)
            && candidate.is_some_and(|it| self.is_fast_path_working(it));
        self.current.pacing.certificate_due_at = can_postpone.then_some(due_at);
        can_postpone
    }

    /// While batches follow each other closely, a certificate shares the next batch's sync instead of delaying it.
    pub(super) fn choose_certificate_urgency(&self) -> Urgency {
        let is_busy =
            self.now.monotonic - self.current.pacing.voted_at[0] < 2 * self.timing.background_delay;
        if self.is_active() && is_busy && self.can_vote(0) {
            Urgency::Deferred
        } else {
            Urgency::Immediate
        }
    }

    /// Returns whether a quorum has voted for the latest batch. The signatures need not be verified.
    pub fn is_tip_endorsed(&self) -> bool {
        let is_for_tip = |vote: &Vote| vote.0.point == self.durable.tip;
        is_for_tip(&self.durable.report.certificate.body)
            || self
                .current
                .votes
                .get_highest_candidate()
                .is_some_and(is_for_tip)
    }
}
