//! Decides whether late envelopes show a slow primary, or only stalls of a machine or a link (rule F3).
//!
//! One stall makes every envelope late that is forwarded during it. So a late envelope counts only if it was forwarded
//! after the previous late one had been answered.

use std::time::Duration;

const LATE_WEIGHT: u32 = 2;
const PUNCTUAL_WEIGHT: u32 = 1;
/// Four independent late envelopes, and one more for every two punctual ones between them.
const CONCLUSIVE_SCORE: u32 = 4 * LATE_WEIGHT;
/// Evidence expires after this multiple of `delay_evidence_duration` without a late envelope.
const EXPIRY_FACTOR: u32 = 2;
/// Stalls are successive if at most this fraction of `delay_evidence_duration` separates them.
const STALL_INTERVAL_DIVISOR: u32 = 4;
const CONCLUSIVE_STALL_COUNT: u32 = 10;

/// The envelopes of one client that other batches have overtaken.
#[derive(Default)]
pub(super) struct DelayEvidence {
    score: u32,
    first_late_at: Duration,
    /// When the latest counted envelope was found late or, once it has been, answered.
    last_late_at: Duration,
    is_answered: bool,
}

impl DelayEvidence {
    pub fn note_late(&mut self, forwarded_at: Duration, now: Duration) {
        if self.score == 0 {
            self.first_late_at = forwarded_at;
        }
        if self.score == 0 || (self.is_answered && forwarded_at >= self.last_late_at) {
            self.score += LATE_WEIGHT;
            self.is_answered = false;
            self.last_late_at = now;
        }
    }

    pub fn note_answer(&mut self, was_late: bool, now: Duration) {
        if !was_late {
            self.score = self.score.saturating_sub(PUNCTUAL_WEIGHT);
        } else if !std::mem::replace(&mut self.is_answered, true) {
            self.last_late_at = now;
        }
    }

    pub fn is_conclusive(&self, now: Duration, evidence_duration: Duration) -> bool {
        self.score >= CONCLUSIVE_SCORE && now - self.first_late_at >= evidence_duration
    }

    pub fn has_expired(&self, now: Duration, evidence_duration: Duration) -> bool {
        self.score == 0 || now - self.last_late_at > EXPIRY_FACTOR * evidence_duration
    }
}

/// The successive intervals in which the primary has left any client's envelope late, and has proposed nothing else.
#[derive(Default)]
pub(super) struct StallEvidence {
    stall_count: u32,
    first_start: Duration,
    last_end: Duration,
}

impl StallEvidence {
    pub fn note_stall(&mut self, start: Duration, end: Duration, evidence_duration: Duration) {
        if self.stall_count == 0
            || start > self.last_end + evidence_duration / STALL_INTERVAL_DIVISOR
        {
            self.stall_count = 1;
            self.first_start = start;
        } else if start >= self.last_end {
            self.stall_count += 1;
        }
        self.last_end = end;
    }

    pub fn is_conclusive(&self, evidence_duration: Duration) -> bool {
        self.stall_count >= CONCLUSIVE_STALL_COUNT
            && self.last_end - self.first_start >= evidence_duration
    }
}
