//! When a batch closes, and when the log syncs (rule C3, journal/pacing.md).
//!
//! Under load a replica syncs once per batch. Where the replicas are close, each batch waits for the previous one to be
//! stored, and its sync also covers that one's certificate. Where they are far apart, batches are *pipelined*: they close
//! at a fixed interval, and each certificate's sync also covers the batches that have arrived. No client has a say.

use std::time::Duration;

use super::Timing;
use super::consensus::PendingWrites;
use super::detector::Observation;
use super::peers::Peers;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::message::consensus::Rank;

/// A batch closes at this size without waiting. It executes in about the time of a sync, so that a client with a backlog
/// does not lengthen the other clients' batches.
pub(super) const BATCH_BYTES_TARGET: usize = 64 << 10;
/// A batch grows up to this size while more than `f` firms have a backlog, which saves work per batch.
pub(super) const BACKLOG_BATCH_BYTES_MAX: usize = 256 << 10;
/// Batches that the primary's executor may have outstanding when the next one closes. Any further backlog stays in
/// the queue, where it is shared fairly.
pub(super) const UNEXECUTED_COUNT_MAX: usize = 1;
/// A record that nothing waits for is synced after this long.
const BACKGROUND_SYNC_DELAY: Duration = Duration::from_millis(50);
/// While the state machine has pending work, an idle primary proposes an empty batch this often.
const PENDING_WORK_BATCH_INTERVAL: Duration = Duration::from_millis(10);

/// A batch follows a pause if the previous one came this many `batch_interval_max` earlier. Nothing of it is deferred.
const PAUSE_INTERVAL_COUNT: u32 = 4;
/// A batch that follows the previous one by this many syncs, and by `batch_interval_max`, leaves the disk time for a sync
/// of its certificate alone. A backup that stores batches and answers no client then cannot make the commit path wait.
const IDLE_SYNC_COUNT: u32 = 3;
/// From this round trip on, a quorum's notices would not reach the primary before the next batch is due anyway.
const PIPELINED_ROUND_TRIP_MIN: Duration = Duration::from_micros(1500);
/// Batches by which a punctual replica's notices can trail the certificate. They travel with its later votes.
const NOTICE_LAG_MAX: u64 = 3;
/// A record waits at most this many `batch_interval_max` to share the sync of another.
const SHARED_SYNC_INTERVAL_COUNT: u32 = 2;

pub(super) struct Pacer {
    timing: Timing,
    quorum_size: usize,
    replica_count: usize,
    has_pending_work: bool,
    voted_at: Duration,
    is_after_pause: bool,
    is_disk_idle: bool,
}

impl Pacer {
    pub fn new(timing: Timing, cluster: &Cluster) -> Self {
        Self {
            timing,
            quorum_size: cluster.get_quorum_size(),
            replica_count: cluster.get_replica_count(),
            has_pending_work: false,
            voted_at: Duration::ZERO,
            is_after_pause: true,
            is_disk_idle: true,
        }
    }

    pub fn set_pending_work(&mut self, has_pending_work: bool) {
        self.has_pending_work = has_pending_work;
    }

    /// Returns until when this replica's notices may wait to share the packets of its next vote. That time has passed
    /// for the first batch after a pause.
    pub fn note_vote(&mut self, now: Duration, sync_duration: Duration) -> Duration {
        let pause_start = self.voted_at + PAUSE_INTERVAL_COUNT * self.timing.batch_interval_max;
        let idle_interval = self
            .timing
            .batch_interval_max
            .max(IDLE_SYNC_COUNT * sync_duration);
        self.is_disk_idle = now >= self.voted_at + idle_interval;
        self.voted_at = now;
        self.is_after_pause = now >= pause_start;
        pause_start
    }

    pub fn is_pipelined(&self, peers: &Peers) -> bool {
        !self.is_after_pause && peers.get_round_trip() >= PIPELINED_ROUND_TRIP_MIN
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
            // Without a quorum, frequent empty batches would fill the speculation window.
            let interval = if self.has_pending_work
                && consensus.get_certified().point == consensus.get_tip()
            {
                PENDING_WORK_BATCH_INTERVAL
            } else {
                self.timing.idle_batch_interval
            };
            return Some(self.voted_at + interval);
        }
        if consensus.get_chain().get_unexecuted_count() > UNEXECUTED_COUNT_MAX {
            return None;
        }

        let tip = Rank {
            view: consensus.get_view(),
            sequence: consensus.get_tip().sequence,
        };
        let is_due = queued_bytes >= BATCH_BYTES_TARGET
            || self.voted_at <= consensus.get_view_start()
            || peers.find_stored_rank(self.quorum_size) >= tip;
        Some(if is_due {
            self.voted_at
        } else {
            self.voted_at + self.timing.batch_interval_max
        })
    }

    /// Returns when to sync `pending`, if it holds a record.
    pub fn get_sync_deadline(
        &self,
        pending: &PendingWrites,
        observation: Observation<'_>,
    ) -> Option<Duration> {
        let record_since = pending.record_since?;
        if pending.has_urgent_record {
            return Some(record_since);
        }

        let is_pipelined = self.is_pipelined(observation.peers);
        let is_certificate_awaited = is_pipelined
            || self.is_after_pause
            || self.is_disk_idle
            || self.is_any_replica_behind(observation);
        let get_deadline = |since: Option<Duration>, is_awaited: bool| {
            since.map(|since| {
                if is_awaited {
                    since
                } else {
                    since + self.timing.batch_interval_max * SHARED_SYNC_INTERVAL_COUNT
                }
            })
        };
        let deadlines = [
            get_deadline(pending.vote_since, !is_pipelined),
            get_deadline(pending.certificate_since, is_certificate_awaited),
        ];
        Some(
            deadlines
                .into_iter()
                .flatten()
                .fold(record_since + BACKGROUND_SYNC_DELAY, Duration::min),
        )
    }

    /// Returns whether some replica has not stored batches well before the certified one, which rules out the fast path.
    fn is_any_replica_behind(&self, observation: Observation<'_>) -> bool {
        let mut rank = observation.peers.find_stored_rank(self.replica_count);
        rank.sequence.0 = rank.sequence.0.saturating_add(NOTICE_LAG_MAX);
        rank < observation.consensus.get_certified().get_rank()
    }
}
