//! Slows a saturated primary while a replica catches up (rule R4).
//!
//! That replica executes no faster than the others, so it would never reach a cluster that runs at its highest rate.

use std::time::Duration;

use super::detector::Observation;
use kestrel_protocol::cluster::REPLICA_COUNT_MAX;
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::token_bucket::TokenBucket;

/// In each period, the primary measures its highest rate for `MEASUREMENT_DURATION`, and then keeps to two thirds of it.
const PERIOD: Duration = Duration::from_secs(1);
const MEASUREMENT_DURATION: Duration = Duration::from_millis(200);
/// A peer whose final history has not grown for this long is not catching up.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(3);
/// One peer gets headroom in one period of eight, after about a minute in a row. That bounds the harm of a liar.
/// A liar can ask the current primary alone, so each primary grants its own share of both.
const PERIOD_COST: Duration = PERIOD.saturating_mul(8);
const PERIOD_BURST: Duration = PERIOD_COST.saturating_mul(60);

#[derive(Clone, Copy, Default)]
struct PeerProgress {
    final_sequence: Sequence,
    /// `PROGRESS_TIMEOUT` after `final_sequence` last grew.
    deadline: Duration,
    budget: TokenBucket,
}

/// Consecutive batches that have each left envelopes in the queue.
#[derive(Clone, Copy)]
struct SaturatedRun {
    start: Duration,
    duration: Duration,
    interval_count: u32,
}

#[derive(Default)]
pub(super) struct Headroom {
    peers: [PeerProgress; REPLICA_COUNT_MAX],
    period_start: Duration,
    /// This replica's final sequence at `period_start`.
    period_sequence: Sequence,
    is_peer_catching_up: bool,
    measured_run: Option<SaturatedRun>,
    next_batch_at: Duration,
}

impl Headroom {
    /// Begins the next period if it is due. Backups call it too, so that a new primary knows who is catching up.
    pub fn poll_period(&mut self, observation: Observation<'_>) {
        let Observation {
            now,
            consensus,
            peers,
        } = observation;
        if now < self.period_start + PERIOD {
            return;
        }

        let primary_count = 1 + peers
            .iter_others()
            .filter(|(_, peer)| peer.is_connected && peer.heartbeat.is_voting)
            .count();
        let cost = if consensus.is_primary() {
            PERIOD_COST * primary_count as u32
        } else {
            Duration::ZERO
        };
        self.is_peer_catching_up = false;
        for (id, peer) in peers.iter_others() {
            let heartbeat = &peer.heartbeat;
            let progress = &mut self.peers[id.to_index()];
            if std::mem::replace(&mut progress.final_sequence, heartbeat.final_sequence)
                < heartbeat.final_sequence
            {
                progress.deadline = now + PROGRESS_TIMEOUT;
            }
            self.is_peer_catching_up |= !heartbeat.is_voting
                && (heartbeat.final_sequence < self.period_sequence
                    || heartbeat.rejoin_view.is_some())
                && now < progress.deadline
                && progress.budget.try_charge(now, cost, PERIOD_BURST);
        }
        self.period_start = now;
        self.period_sequence = consensus.get_final_sequence();
        self.measured_run = None;
    }

    /// Returns the earliest time at which the next batch may close.
    pub fn get_next_batch_time(&self) -> Duration {
        self.next_batch_at
    }

    /// Notes that a batch has closed. The next is held for less than `lateness_limit`, so that no backup sees a stall.
    pub fn note_batch(&mut self, has_backlog: bool, lateness_limit: Duration, now: Duration) {
        if !self.is_peer_catching_up {
            return;
        }
        if now < self.period_start + MEASUREMENT_DURATION {
            let start = self.measured_run.map_or(now, |run| run.start);
            self.measured_run = has_backlog.then(|| SaturatedRun {
                start,
                duration: now - start,
                interval_count: self.measured_run.map_or(0, |run| run.interval_count + 1),
            });
        } else if let Some(run) = self.measured_run
            && has_backlog
            && run.duration >= MEASUREMENT_DURATION / 2
        {
            let interval = run.duration / run.interval_count * 3 / 2;
            self.next_batch_at = now + interval.min(lateness_limit * 3 / 4);
        }
    }
}
