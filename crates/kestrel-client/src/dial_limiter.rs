//! Limits the handshakes that the keys of one driver start when they fail over together.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use kestrel_protocol::ids::ReplicaId;

/// Handshakes that one round starts. The first then finish before the last begin, so none times out because of the
/// others. A lower limit makes the last keys wait for the traffic of the first (journal/relay-failover.md).
const HANDSHAKES_PER_ROUND_MAX: usize = 1024;
/// All keys may dial a relay for this long after it has finished a handshake. Otherwise one key per interval may.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// The firm of the dialing key, and the index among that firm's relays.
pub type RelayId = (Option<ReplicaId>, usize);

struct RelayState {
    next_probe_time: Instant,
    responsive_until: Instant,
}

#[derive(Default)]
pub struct DialLimiter {
    relays: HashMap<RelayId, RelayState>,
    /// The handshakes of the current round.
    handshake_count: usize,
    has_relay_recovered: bool,
}

impl DialLimiter {
    pub fn begin_round(&mut self) {
        self.handshake_count = 0;
    }

    /// Returns whether a result of [`Self::get_dial_time`] has become earlier since the previous call.
    pub fn take_recovery_flag(&mut self) -> bool {
        std::mem::take(&mut self.has_relay_recovered)
    }

    /// Returns when `relay` may be dialed. `None` stands for direct links.
    pub fn get_dial_time(&self, relay: Option<RelayId>, now: Instant) -> Instant {
        let state = relay.and_then(|relay| self.relays.get(&relay));
        let state = state.filter(|state| state.responsive_until <= now);
        state.map_or(now, |state| state.next_probe_time)
    }

    /// Returns whether `link_count` handshakes may start now, and counts them if so.
    pub fn admit_dial(&mut self, relay: Option<RelayId>, link_count: usize, now: Instant) -> bool {
        if self.handshake_count >= HANDSHAKES_PER_ROUND_MAX || self.get_dial_time(relay, now) > now
        {
            return false;
        }
        self.handshake_count += link_count;
        if let Some(relay) = relay {
            let state = self.relays.entry(relay).or_insert(RelayState {
                next_probe_time: now,
                responsive_until: now,
            });
            state.next_probe_time = now + PROBE_INTERVAL;
        }
        true
    }

    pub fn record_handshake(&mut self, relay: RelayId, now: Instant) {
        if let Some(state) = self.relays.get_mut(&relay) {
            self.has_relay_recovered |= state.responsive_until <= now;
            state.responsive_until = now + PROBE_INTERVAL;
        }
    }
}
