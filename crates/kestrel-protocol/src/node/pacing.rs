//! When a batch closes and when the log syncs (journal/pacing.md).
//!
//! Both follow from durations that the node measures, so that the same defaults suit a shared disk and a network.

use std::time::Duration;

use super::Timing;
use super::consensus::{PendingWrites, SyncTimes};
use super::detector::Observation;
use crate::message::consensus::Rank;

/// A batch closes at this size without waiting. It executes in about the time of a sync, so that a client with a backlog
/// does not lengthen the other clients' batches.
pub(super) const BATCH_BYTES_TARGET: usize = 64 << 10;
/// Batches that the primary's executor may have outstanding when the next one closes. Any further backlog stays in
/// the queue, where it is shared fairly.
pub(super) const UNEXECUTED_COUNT_MAX: usize = 1;
/// A record that nothing waits for is synced after this long.
const BACKGROUND_SYNC_DELAY: Duration = Duration::from_millis(50);

pub fn knob(name: &str, default: u32) -> u32 {
    std::env::var(name)
        .ok()
        .and_then(|text| text.parse().ok())
        .unwrap_or(default)
}

/// An exponentially weighted mean that one outlier moves only a little.
#[derive(Clone, Copy, Default)]
struct SmoothedDuration(Duration);

impl SmoothedDuration {
    fn add_sample(&mut self, sample: Duration) {
        let sample = if self.0.is_zero() {
            sample
        } else {
            sample.min(4 * self.0)
        };
        self.0 = if self.0.is_zero() {
            sample
        } else {
            (15 * self.0 + sample) / 16
        };
    }
}

pub(super) struct Pacer {
    timing: Timing,
    stored_count: usize,
    wait_percent: u32,
    interval_percent: u32,
    interval_min: Duration,
    commit_percent: u32,
    sync_duration: SmoothedDuration,
    /// From this replica's vote to the certificate.
    certificate_delay: SmoothedDuration,
    vote_interval: SmoothedDuration,
    voted_at: Duration,
    /// The vote whose certificate is being timed.
    timed_vote: Option<(Rank, Duration)>,
}

impl Pacer {
    pub fn new(timing: Timing, quorum_size: usize) -> Self {
        Self {
            timing: Timing {
                batch_interval_max: Duration::from_micros(
                    knob("K_MAX", timing.batch_interval_max.as_micros() as u32).into(),
                ),
                ..timing
            },
            stored_count: knob("K_STORED", quorum_size as u32) as usize,
            wait_percent: knob("K_WAIT", 100),
            interval_percent: knob("K_INTERVAL", 10000),
            interval_min: Duration::from_micros(knob("K_MIN", 0).into()),
            commit_percent: knob("K_COMMIT", 100),
            sync_duration: SmoothedDuration::default(),
            certificate_delay: SmoothedDuration::default(),
            vote_interval: SmoothedDuration::default(),
            voted_at: Duration::ZERO,
            timed_vote: None,
        }
    }

    pub fn note_sync(&mut self, times: SyncTimes) {
        self.sync_duration
            .add_sample(times.finished_at - times.requested_at);
    }

    pub fn note_vote(&mut self, rank: Rank, now: Duration) {
        let interval = now - std::mem::replace(&mut self.voted_at, now);
        self.vote_interval
            .add_sample(interval.min(4 * self.timing.batch_interval_max));
        if self
            .timed_vote
            .is_none_or(|(timed, _)| timed.view < rank.view)
        {
            self.timed_vote = Some((rank, now));
        }
    }

    pub fn note_certificate(&mut self, rank: Rank, now: Duration) {
        if let Some((timed, voted_at)) = self.timed_vote.take_if(|(timed, _)| *timed <= rank)
            && timed.view == rank.view
        {
            self.certificate_delay.add_sample(now - voted_at);
        }
    }

    /// Returns when the next batch is expected at the latest, or `None` unless batches follow each other closely.
    pub fn predict_next_vote(&self) -> Option<Duration> {
        let interval = self.vote_interval.0;
        (interval < self.timing.batch_interval_max * 3 / 2).then_some(self.voted_at + 2 * interval)
    }

    /// Returns when the primary closes the next batch, or `None` while it waits for its executor.
    pub fn get_batch_deadline(
        &self,
        queued_bytes: usize,
        observation: Observation<'_>,
    ) -> Option<Duration> {
        let Observation {
            consensus, peers, ..
        } = observation;
        if queued_bytes == 0 {
            return Some(self.voted_at + self.timing.idle_batch_interval);
        }
        if consensus.get_chain().get_unexecuted_count() > UNEXECUTED_COUNT_MAX {
            return None;
        }

        let tip = Rank {
            view: consensus.get_view(),
            sequence: consensus.get_tip().sequence,
        };
        if queued_bytes >= BATCH_BYTES_TARGET || self.voted_at <= consensus.get_view_start() {
            return Some(self.voted_at);
        }
        if peers.count_stored(tip) >= self.stored_count {
            return Some(self.voted_at + self.interval_min);
        }
        let interval = (self.sync_duration.0 * self.interval_percent / 100).max(self.interval_min);
        Some(self.voted_at + interval.min(self.timing.batch_interval_max))
    }

    /// Returns when to sync `pending`, if it holds a record.
    pub fn get_sync_deadline(
        &self,
        pending: &PendingWrites,
        is_tip_certified: bool,
    ) -> Option<Duration> {
        let record_since = pending.record_since?;
        if pending.has_urgent_record {
            return Some(record_since);
        }

        match (pending.vote_since, pending.certificate_since) {
            (Some(vote_since), _) if is_tip_certified => Some(vote_since),
            (Some(vote_since), _) => {
                let is_certificate_quick =
                    self.certificate_delay.0 < self.sync_duration.0 * self.wait_percent / 100;
                Some(
                    vote_since
                        + if is_certificate_quick {
                            2 * self.certificate_delay.0
                        } else {
                            Duration::ZERO
                        },
                )
            }
            (None, Some(certificate_since)) => {
                let next_vote = self.predict_next_vote().filter(|_| self.commit_percent > 0);
                Some(next_vote.map_or(certificate_since, |next_vote| {
                    next_vote
                        .min(certificate_since + self.sync_duration.0 * self.commit_percent / 100)
                }))
            }
            (None, None) => Some(record_since + BACKGROUND_SYNC_DELAY),
        }
    }
}
