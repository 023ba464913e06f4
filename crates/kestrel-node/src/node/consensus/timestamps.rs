//! Which timestamp a primary gives a batch, and which a backup accepts (rule F4).
//!
//! Time normally never goes back. After a quorum of clocks has run ahead and been corrected, it steps back once.
//! With `skew` for `clock_skew_max_us`, and the parent's timestamp `lead` ahead of a replica's clock:
//!
//! | `lead` | The primary | A backup accepts |
//! |---|---|---|
//! | Up to `skew` | repeats the timestamp | a repetition |
//! | Up to `1.5 * skew` | repeats the timestamp | a repetition or a step back |
//! | Up to `2 * skew` | steps back | a repetition or a step back |
//! | More | steps back | a step back |
//!
//! The overlap lets replicas whose clocks differ by up to half of `skew` agree at each boundary.
//!
//! A start history can hold a batch that only `f + 1` replicas have voted for (rule V3), so their clocks alone must not
//! move time far. A timestamp therefore stays near the time of the voter's certificate, and a longer step needs two
//! certified clock checks in a row. One would not do, because its votes can come from clocks that are wrong at
//! different times. A replica that has refused a check votes for no other in the view.
//!
//! Within those steps, and for a cluster's first timestamp, the heartbeats stand in for the votes: no replica proposes
//! or votes for a timestamp that fewer than a quorum of clocks accept.

use std::time::Duration;

use kestrel_protocol::batch::{BatchContent, BatchKind};
use kestrel_protocol::cluster::REPLICA_COUNT_MAX;
use kestrel_protocol::ids::{ReplicaId, Timestamp};

/// The lower bound of the step that needs no clock check. It exceeds the interval between an idle cluster's batches.
const UNCHECKED_STEP_MIN_US: u64 = 2_000_000;

/// The time that a batch's voters have compared with their clocks.
#[derive(Clone, Copy)]
pub(super) struct CheckedTime {
    pub time: Timestamp,
    needs_second_check: bool,
}

impl CheckedTime {
    pub fn from_timestamp(time: Timestamp) -> Self {
        Self {
            time,
            needs_second_check: false,
        }
    }

    pub fn from_batch(batch: &BatchContent) -> Self {
        match batch.kind {
            BatchKind::ClockCheck { time, is_second } => Self {
                time,
                needs_second_check: !is_second,
            },
            _ => Self::from_timestamp(batch.timestamp),
        }
    }
}

/// Each peer's clock in its latest heartbeat, and the monotonic time at which that arrived.
#[derive(Default)]
pub(super) struct PeerClocks([Option<(Timestamp, Duration)>; REPLICA_COUNT_MAX]);

impl PeerClocks {
    pub fn note_reading(&mut self, peer: ReplicaId, clock: Timestamp, now: Duration) {
        self.0[peer.to_index()] = Some((clock, now));
    }

    /// Iterates over the clocks at `now`. A delayed heartbeat only lowers an estimate.
    pub fn iter_estimates(&self, now: Duration) -> impl Iterator<Item = Timestamp> {
        self.0.iter().flatten().map(move |&(clock, read_at)| {
            Timestamp((clock.0).saturating_add(now.saturating_sub(read_at).as_micros() as u64))
        })
    }
}

/// The readings from which a batch's timestamp is chosen or checked.
#[derive(Clone, Copy)]
pub(super) struct TimestampRule {
    pub parent: Timestamp,
    /// The checked time of the replica's highest certified batch. It is 0 until the first batch with a time is certified.
    pub certified: CheckedTime,
    pub clock: Timestamp,
    pub skew_max_us: u64,
}

impl TimestampRule {
    fn get_parent_lead_us(&self) -> u64 {
        self.parent.0.saturating_sub(self.clock.0)
    }

    pub fn choose_timestamp(&self) -> Timestamp {
        if self.get_parent_lead_us() > self.skew_max_us.saturating_add(self.skew_max_us / 2) {
            self.clock
        } else {
            self.clock.max(self.parent)
        }
    }

    /// Twice `skew_max_us` covers the round trip of a clock check on every network on which a proposal arrives in time.
    pub fn is_near_certificate(&self, time: Timestamp) -> bool {
        let step_max_us = UNCHECKED_STEP_MIN_US.max(self.skew_max_us.saturating_mul(2));
        let certified = self.certified.time;
        certified == Timestamp(0) || time.0.abs_diff(certified.0) <= step_max_us
    }

    /// Returns whether no batch may have `timestamp` before a further clock check is certified.
    pub fn needs_clock_check(&self, timestamp: Timestamp) -> bool {
        self.certified.needs_second_check || !self.is_near_certificate(timestamp)
    }

    /// Returns whether a backup may vote for a batch with `timestamp`. A refused batch can still be adopted with a
    /// certificate.
    pub fn is_acceptable(&self, timestamp: Timestamp, is_empty: bool) -> bool {
        let is_near_clock = timestamp.0.abs_diff(self.clock.0) <= self.skew_max_us;
        if timestamp < self.parent {
            is_near_clock && self.get_parent_lead_us() > self.skew_max_us
        } else if timestamp > self.parent {
            is_near_clock
        } else if timestamp > self.clock {
            self.get_parent_lead_us() <= self.skew_max_us.saturating_mul(2)
        } else {
            // A stale timestamp would let a request execute after its expiry.
            is_near_clock || is_empty
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SKEW_US: u64 = 100;

    fn create_rule(parent: u64, clock: u64) -> TimestampRule {
        TimestampRule {
            parent: Timestamp(parent),
            certified: CheckedTime::from_timestamp(Timestamp(parent)),
            clock: Timestamp(clock),
            skew_max_us: SKEW_US,
        }
    }

    #[test]
    fn backup_within_half_the_skew_accepts_every_choice_of_the_primary() {
        for parent in 500..1500 {
            let timestamp = create_rule(parent, 1000).choose_timestamp();
            for clock in 1000 - SKEW_US / 2..=1000 + SKEW_US / 2 {
                assert!(
                    create_rule(parent, clock).is_acceptable(timestamp, false),
                    "parent {parent}, clock {clock}"
                );
            }
        }
    }

    #[test]
    fn step_back_needs_a_parent_that_is_over_the_skew_ahead() {
        assert!(!create_rule(1000 + SKEW_US, 1000).is_acceptable(Timestamp(1000), false));
        assert!(create_rule(1001 + SKEW_US, 1000).is_acceptable(Timestamp(1000), false));
        assert!(!create_rule(1001 + SKEW_US, 1000).is_acceptable(Timestamp(999 - SKEW_US), false));
    }

    #[test]
    fn only_an_empty_batch_repeats_a_stale_timestamp() {
        assert!(create_rule(500, 1000).is_acceptable(Timestamp(500), true));
        assert!(!create_rule(500, 1000).is_acceptable(Timestamp(500), false));
        assert!(!create_rule(5000, 1000).is_acceptable(Timestamp(5000), true));
    }
}
