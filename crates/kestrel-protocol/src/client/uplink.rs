//! Limits the bytes in flight to what the client's uplink carries.
//!
//! An envelope that arrives after its view is dropped, and each new view sends everything again. So a queue that is longer
//! than a primary's term would never drain. The window therefore grows only to what has completed within one second
//! more than the shortest latency.

use std::time::Duration;

/// An envelope that takes longer may have waited behind the client's own. It is an eighth of the default term.
const QUEUEING_DELAY_MAX: Duration = Duration::from_secs(1);
/// The shortest latency counts up to this, because the first one may include an outage.
const BASE_LATENCY_MAX: Duration = Duration::from_secs(2);
const DECREASE_DIVISOR: usize = 8;
const WINDOW_BYTES_MIN: usize = 4096;
/// It takes under a second at 200 kbit/s.
const INITIAL_WINDOW_BYTES: usize = 16 << 10;

pub(super) struct UplinkWindow {
    bytes: usize,
    bytes_max: usize,
    /// The start of the current period of [`Self::get_latency_max`], and the bytes that have completed in it without delay.
    period: (Duration, usize),
    /// Since the last loss, a large envelope has completed at the rate of [`Self::get_fast_bytes`].
    is_fast: bool,
    /// The shortest latency so far.
    base_latency: Option<Duration>,
}

impl UplinkWindow {
    pub fn new(bytes_max: usize) -> Self {
        Self {
            bytes: INITIAL_WINDOW_BYTES,
            period: (Duration::ZERO, 0),
            is_fast: false,
            base_latency: None,
            bytes_max,
        }
    }

    pub fn get_bytes(&self) -> usize {
        self.bytes
    }

    /// Returns the latency above which an envelope may have waited behind the client's own.
    fn get_latency_max(&self) -> Duration {
        QUEUEING_DELAY_MAX + self.base_latency.unwrap_or_default()
    }

    /// Returns the bytes per [`QUEUEING_DELAY_MAX`] above which the uplink has room for copies.
    fn get_fast_bytes(&self) -> usize {
        self.bytes_max / DECREASE_DIVISOR
    }

    /// Returns the size below which an envelope may be copied to the backups. A backlog makes larger envelopes.
    pub fn get_copy_limit(&self) -> usize {
        if self.is_fast || self.bytes > self.get_fast_bytes() {
            usize::MAX
        } else {
            WINDOW_BYTES_MIN
        }
    }

    /// Handles the loss of `lost_bytes` in flight, the oldest of which were sent `age` ago.
    pub fn record_loss(&mut self, lost_bytes: usize, age: Duration) {
        if age > self.get_latency_max() {
            self.bytes = WINDOW_BYTES_MIN.max(self.bytes.min(lost_bytes) / DECREASE_DIVISOR);
            self.period.1 = 0;
            self.is_fast = false;
        }
    }

    pub fn record_completion(&mut self, now: Duration, envelope_bytes: usize, latency: Duration) {
        self.base_latency = Some(latency.min(self.base_latency.unwrap_or(BASE_LATENCY_MAX)));
        if now > self.period.0 + self.get_latency_max() {
            self.period = (now, 0);
        }
        let is_fast =
            QUEUEING_DELAY_MAX * envelope_bytes as u32 > latency * self.get_fast_bytes() as u32;
        self.is_fast |= is_fast && envelope_bytes >= WINDOW_BYTES_MIN;
        if latency <= self.get_latency_max() {
            self.period.1 += envelope_bytes;
            self.bytes = self.bytes.max(WINDOW_BYTES_MIN + self.period.1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the window after ten round trips of `latency`, which follow one of `first_latency`.
    fn run_round_trips(first_latency: Duration, latency: Duration) -> usize {
        let mut window = UplinkWindow::new(1 << 20);
        window.record_completion(first_latency, 100, first_latency);
        for index in 1..=10 {
            let now = first_latency + latency * index;
            window.record_completion(now, window.get_bytes(), latency);
        }
        window.get_bytes()
    }

    #[test]
    fn window_grows_over_a_long_round_trip_but_not_behind_a_queue() {
        let latency = Duration::from_millis(1100);
        assert!(run_round_trips(latency, latency) > 8 * INITIAL_WINDOW_BYTES);
        assert_eq!(
            run_round_trips(Duration::from_millis(2), latency),
            INITIAL_WINDOW_BYTES
        );
    }
}
