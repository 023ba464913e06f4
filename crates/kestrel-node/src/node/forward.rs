//! Times the primary on one forwarded envelope (rules F2 and F3).

use std::time::Duration;

use super::ordered::OrderedEnvelope;
use super::pacing::BATCH_BYTES_TARGET;
use super::queue::PROMOTED_BYTES;
use crate::admission::AdmittedSubmission;
use kestrel_protocol::envelope::ENVELOPE_BYTES_MAX;
use kestrel_protocol::nonce::is_successor;

/// After a stall, the primary can close one batch before it reads the forward.
const OVERTAKING_COUNT_MIN: u32 = 2;
/// An ordinary stall is shorter than this many lateness limits.
const STALL_LIMIT_FACTOR: u32 = 8;

/// Why the time since the previous poll may not be the primary's fault.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ExclusionReason {
    /// The primary cannot propose, or this replica takes no part in the view.
    Unobservable,
    /// This replica lacks batches that a quorum holds. The time counts toward censorship once it has them.
    BehindQuorum,
    /// This replica's speculation window is full. A lying primary can keep it so, so the time counts toward censorship.
    FullWindow,
    /// The executors are behind, so a correct primary closes no batch.
    Execution,
    /// Both of the above. The time counts toward censorship once batches have overtaken the envelope.
    ExecutionInFullWindow,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lateness {
    /// Other batches have overtaken the envelope, or it has waited longer than any ordinary stall lasts.
    Selective,
    /// It has been answered, and the primary has proposed nothing meanwhile.
    Stall,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    /// The envelope, or `PROMOTED_BYTES` of its process's earlier envelopes, answer the forward.
    Initial,
    /// Earlier envelopes of the client have answered the forward.
    Deferred,
    /// It has been forwarded a second time, and nothing else answers that.
    Overdue,
}

pub(super) struct ForwardedEnvelope {
    pub admitted: AdmittedSubmission,
    pub phase: Phase,
    pub sent_at: Duration,
    pub is_repeated: bool,
    /// Set once it has been entered as evidence.
    pub lateness: Option<Lateness>,
    /// The size of the envelopes that have been ordered since the forward and count toward its answer.
    pub client_bytes: usize,
    pub is_answered: bool,
    pub is_ordered: bool,
    observed_wait: Duration,
    /// The part of `observed_wait` with [`ExclusionReason::Execution`].
    execution_wait: Duration,
    /// The time with [`ExclusionReason::BehindQuorum`] or [`ExclusionReason::FullWindow`], which `observed_wait` excludes.
    lagging_wait: Duration,
    /// The time with [`ExclusionReason::ExecutionInFullWindow`], which `observed_wait` excludes.
    blocked_wait: Duration,
    /// The batches since `observed_wait` shows that the primary has the forward.
    later_batches: LaterBatches,
    /// The batches since `observed_wait` and `blocked_wait` together show that.
    blocked_later_batches: LaterBatches,
}

/// Batches that the primary has closed after it had the forward.
#[derive(Default)]
struct LaterBatches {
    byte_count: usize,
    /// How many of them should have held the envelope.
    overtaking_count: u32,
}

impl LaterBatches {
    fn add_batch(&mut self, batch_bytes: usize, promoted_bytes_max: usize) {
        self.byte_count += batch_bytes;
        let has_capacity = batch_bytes + ENVELOPE_BYTES_MAX <= BATCH_BYTES_TARGET;
        self.overtaking_count += u32::from(has_capacity || self.byte_count > promoted_bytes_max);
    }

    fn have_overtaken(&self) -> bool {
        self.overtaking_count >= OVERTAKING_COUNT_MIN
    }
}

impl ForwardedEnvelope {
    pub fn new(admitted: AdmittedSubmission, now: Duration) -> Self {
        Self {
            admitted,
            phase: Phase::Initial,
            sent_at: now,
            is_repeated: false,
            lateness: None,
            client_bytes: 0,
            is_answered: false,
            is_ordered: false,
            observed_wait: Duration::ZERO,
            execution_wait: Duration::ZERO,
            lagging_wait: Duration::ZERO,
            blocked_wait: Duration::ZERO,
            later_batches: LaterBatches::default(),
            blocked_later_batches: LaterBatches::default(),
        }
    }

    /// Continues the wait for the envelope itself.
    pub fn defer_answer(&mut self) {
        (self.phase, self.is_answered) = (Phase::Deferred, false);
    }

    /// Restarts the wait for the second forward.
    pub fn mark_overdue(&mut self, now: Duration) {
        *self = Self::new(self.admitted.clone(), now);
        self.phase = Phase::Overdue;
    }

    pub fn add_wait(&mut self, duration: Duration, exclusion_reason: Option<ExclusionReason>) {
        match exclusion_reason {
            None | Some(ExclusionReason::Execution) => self.observed_wait += duration,
            Some(ExclusionReason::BehindQuorum | ExclusionReason::FullWindow) => {
                self.lagging_wait += duration
            }
            Some(ExclusionReason::ExecutionInFullWindow) => self.blocked_wait += duration,
            Some(ExclusionReason::Unobservable) => {}
        }
        if exclusion_reason == Some(ExclusionReason::Execution) {
            self.execution_wait += duration;
        }
    }

    /// A correct primary can fill batches of up to `promoted_bytes_max` in total with earlier forwards.
    pub fn note_batch(
        &mut self,
        envelopes: &[OrderedEnvelope<'_>],
        batch_bytes: usize,
        lateness_limit: Duration,
        promoted_bytes_max: usize,
    ) {
        let forwarded = &self.admitted.submission.envelope;
        for &OrderedEnvelope {
            envelope,
            is_replay,
        } in envelopes
        {
            if envelope.get_client() != forwarded.get_client() {
                continue;
            }
            let is_forwarded = envelope.get_digest() == forwarded.get_digest();
            let is_backlog = !is_replay
                && self.phase == Phase::Initial
                && is_successor(forwarded.get_header().nonce, envelope.get_header().nonce);
            if is_forwarded || is_backlog {
                self.client_bytes += envelope.get_size();
                self.is_answered |= is_forwarded || self.client_bytes >= PROMOTED_BYTES;
            }
        }

        if !self.is_answered && self.observed_wait >= lateness_limit / 2 {
            self.later_batches
                .add_batch(batch_bytes, promoted_bytes_max);
        }
        if !self.is_answered && self.observed_wait + self.blocked_wait >= lateness_limit / 2 {
            self.blocked_later_batches
                .add_batch(batch_bytes, promoted_bytes_max);
        }
    }

    /// Returns the wait that counts against the primary.
    pub fn get_wait(&self) -> Duration {
        if self.later_batches.have_overtaken() {
            self.observed_wait
        } else {
            self.observed_wait - self.execution_wait
        }
    }

    /// Rule F2. `exclusion_reason` is the one that applies now.
    pub fn is_censored(
        &self,
        timeout: Duration,
        exclusion_reason: Option<ExclusionReason>,
    ) -> bool {
        let mut wait = self.get_wait() + self.lagging_wait;
        if self.blocked_later_batches.have_overtaken() {
            wait += self.blocked_wait;
        }
        exclusion_reason != Some(ExclusionReason::BehindQuorum) && wait >= timeout
    }

    /// Returns `None` if the envelope is punctual so far, or if the kind of its lateness is still open.
    pub fn find_lateness(&self, lateness_limit: Duration) -> Option<Lateness> {
        let wait = self.get_wait();
        if wait < lateness_limit {
            None
        } else if self.later_batches.have_overtaken() || wait >= STALL_LIMIT_FACTOR * lateness_limit
        {
            Some(Lateness::Selective)
        } else {
            self.is_answered.then_some(Lateness::Stall)
        }
    }
}
