//! Whether the clients can be expected to complete on the fast path (rule C3). It steers pacing only.
//!
//! The primary decides, because every notice of a durable vote and every envelope reaches it at once. Its proposals
//! carry the decision, so that all replicas change together.

use std::time::Duration;

use super::detector::Observation;
use super::pacing::{SmoothedDuration, UNEXECUTED_COUNT_MAX};
use crate::message::consensus::Rank;

/// A replica's lag counts as at most this multiple of the commit path's cost. So one stall does not end the fast path,
/// and a few in a row do.
const LAG_FACTOR_MAX: u32 = 8;
/// The fast path ends when the smoothed lag exceeds this multiple of the commit path's cost, and resumes below that cost.
const LAG_FACTOR_LIMIT: u32 = 2;
/// A client's report counts only after the fast path has been expected for this long, because an earlier one can
/// result from the pacing itself.
const REPORT_DELAY: Duration = Duration::from_millis(100);
/// The first report of a view counts only for this long, because a burst that one replica executes late causes one too.
const FIRST_REPORT_DURATION: Duration = Duration::from_millis(250);

/// The state of one view.
#[derive(Default)]
pub(super) struct FastPathMonitor {
    /// From a quorum's notices for a batch to the last replica's.
    lag: SmoothedDuration,
    /// The batch that is being timed, and since when.
    timed_batch: Option<(Rank, Duration)>,
    is_lagging: bool,
    /// When the fast path was last not expected, or the executor had a backlog.
    excluded_at: Duration,
    /// Some replica answers its peers, but not its clients.
    has_client_report: bool,
    /// When the current or the last report stops counting.
    report_end: Option<Duration>,
    is_denied_by_primary: bool,
}

impl FastPathMonitor {
    pub fn new(now: Duration) -> Self {
        Self {
            excluded_at: now,
            ..Self::default()
        }
    }

    pub fn is_expected(&self) -> bool {
        !self.is_lagging && !self.has_client_report && !self.is_denied_by_primary
    }

    pub fn note_proposal(&mut self, expects_fast_path: bool) {
        self.is_denied_by_primary = !expects_fast_path;
    }

    /// Notes that a client keeps completing on the commit path.
    pub fn note_client_report(&mut self, now: Duration) {
        if !self.has_client_report && now >= self.excluded_at + REPORT_DELAY {
            self.has_client_report = true;
            self.report_end = Some(
                self.report_end
                    .map_or(now + FIRST_REPORT_DURATION, |_| Duration::MAX),
            );
        }
    }

    /// Times the slowest replica, at the primary. `commit_cost` is what the commit path adds to a quorum's replies.
    pub fn poll(
        &mut self,
        observation: Observation<'_>,
        replica_count: usize,
        commit_cost: Duration,
    ) {
        let Observation {
            now,
            peers,
            consensus,
        } = observation;
        let slowest_rank = peers.find_stored_rank(replica_count);
        let lag_max = LAG_FACTOR_MAX * commit_cost;
        let is_finished =
            |(rank, since): &mut (Rank, Duration)| slowest_rank >= *rank || now - *since >= lag_max;
        if let Some((_, since)) = self.timed_batch.take_if(is_finished) {
            self.lag.add_sample((now - since).min(lag_max));
            let factor = if self.is_lagging { 1 } else { LAG_FACTOR_LIMIT };
            self.is_lagging = self.lag.get() > factor * commit_cost;
        }

        let quorum_rank = peers.find_quorum_stored_rank();
        if quorum_rank > slowest_rank {
            self.timed_batch.get_or_insert((quorum_rank, now));
        }
        self.has_client_report &= Some(now) < self.report_end;
        // While execution limits the rate, the replicas answer far apart, so a report says nothing about later batches.
        let is_saturated = consensus.get_chain().get_unexecuted_count() > UNEXECUTED_COUNT_MAX;
        if self.is_lagging || self.has_client_report || is_saturated {
            self.excluded_at = now;
        }
    }
}
