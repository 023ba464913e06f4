//! A shorter timeout for a silent primary, while a client waits and the primaries have been punctual (rule V1).

use std::time::Duration;

use super::watch::OBSERVED_INTERVAL_MAX;

/// The timeout is at least this many round trips, so it has no effect on a network on which a retransmission exceeds it.
const ROUND_TRIP_COUNT_MIN: u32 = 32;
/// A silence raises the timeout to twice its duration, for one to two of these periods.
const PERIOD: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct SilenceTimer {
    heard_at: Duration,
    polled_at: Duration,
    /// The time since `heard_at`, without the stalls of this replica.
    silence: Duration,
    /// Its value at the latest poll at which a client was waiting.
    awaited_silence: Duration,
    /// The longest `awaited_silence` that has ended in the previous and in the current period.
    longest_silences: [Duration; 2],
    period_start: Duration,
}

impl SilenceTimer {
    /// Takes the time of the primary's latest message.
    pub fn update_silence(&mut self, heard_at: Duration, is_client_waiting: bool, now: Duration) {
        if now >= self.period_start + PERIOD {
            self.longest_silences = [self.longest_silences[1], Duration::ZERO];
            self.period_start = now;
        }
        if std::mem::replace(&mut self.heard_at, heard_at) != heard_at {
            self.longest_silences[1] = self.longest_silences[1].max(self.awaited_silence);
            (self.silence, self.awaited_silence) = Default::default();
        }

        let start = std::mem::replace(&mut self.polled_at, now).max(heard_at);
        self.silence += (now - start).min(OBSERVED_INTERVAL_MAX);
        if is_client_waiting {
            self.awaited_silence = self.silence;
        }
    }

    pub fn has_expired(&self, timeout_min: Duration, round_trip: Duration) -> bool {
        let longest_silence = self.longest_silences[0].max(self.longest_silences[1]);
        let timeout = (2 * longest_silence).max(ROUND_TRIP_COUNT_MIN * round_trip);
        self.awaited_silence >= timeout.max(timeout_min)
    }
}
