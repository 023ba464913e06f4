//! The local timers. They affect progress only, never safety.

use std::time::Duration;

use super::peers::Peers;

/// A chunk may take this many fetch timeouts.
const CHUNK_TIMEOUT_FACTOR: u32 = 10;

/// Limits marked "plus round trips" grow with the measured round trip to a quorum, so they need no tuning.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    pub heartbeat_interval: Duration,
    /// How long a replica waits without progress before it repeats its latest messages.
    pub retransmit_interval: Duration,
    /// A peer that has sent nothing for this long, plus round trips, counts as down.
    pub silence_timeout: Duration,
    /// The shortest silence after which a primary is timed out while a client waits.
    pub primary_silence_timeout_min: Duration,
    /// Initial time, plus round trips, in which a view must finalize its pending batches. It doubles (rule V1).
    pub progress_timeout: Duration,
    /// The primary resigns after this long. The backups allow an eighth more (rule F1).
    pub rotation_interval: Duration,
    /// An idle primary proposes an empty batch this often, so that event streams advance.
    pub idle_batch_interval: Duration,
    /// How long a starting replica waits for all peers before it settles for `2f` (rule R1).
    pub startup_timeout: Duration,
    /// Longest time between two batches while envelopes are queued, however slow the disks or the network are.
    pub batch_interval_max: Duration,
    /// How long, plus a round trip, a batch may be missing before it is fetched.
    pub fetch_delay: Duration,
    /// How long, plus round trips, a peer has to answer a fetch. A chunk has ten times as long.
    pub fetch_timeout: Duration,
    /// How long, plus a round trip, a backup holds a watched envelope before it forwards it (rule F2).
    pub forward_delay: Duration,
    /// A forwarded envelope, or a peer's vote, is late after this long plus round trips.
    pub lateness_limit: Duration,
    /// How long one client's envelopes must keep being late before the primary is suspected (rule F3).
    pub delay_evidence_duration: Duration,
    /// Mean interval between the extra view changes that one fenced replica may ask for (rule R3).
    pub rejoin_interval: Duration,
    /// How long a sender is ignored after an invalid signature.
    pub mute_duration: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(20),
            retransmit_interval: Duration::from_millis(40),
            silence_timeout: Duration::from_millis(80),
            primary_silence_timeout_min: Duration::from_millis(41),
            progress_timeout: Duration::from_millis(200),
            rotation_interval: Duration::from_secs(8),
            idle_batch_interval: Duration::from_secs(1),
            startup_timeout: Duration::from_millis(500),
            batch_interval_max: Duration::from_millis(2),
            fetch_delay: Duration::from_millis(2),
            fetch_timeout: Duration::from_millis(25),
            forward_delay: Duration::from_millis(3),
            lateness_limit: Duration::from_millis(8),
            delay_evidence_duration: Duration::from_millis(300),
            rejoin_interval: Duration::from_secs(20),
            mute_duration: Duration::from_secs(1),
        }
    }
}

impl Timing {
    pub(super) fn get_fetch_timeout(&self, peers: &Peers) -> Duration {
        self.fetch_timeout + 4 * peers.get_round_trip()
    }

    pub(super) fn get_chunk_timeout(&self, peers: &Peers) -> Duration {
        CHUNK_TIMEOUT_FACTOR * self.get_fetch_timeout(peers)
    }
}
