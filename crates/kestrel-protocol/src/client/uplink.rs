//! Limits the bytes in flight to what the client's uplink carries.
//!
//! An envelope that arrives after its view is dropped, and each new view sends everything again. So a queue that is longer
//! than a primary's term would never drain.

use std::time::Duration;

/// An envelope that takes longer may have waited behind the client's own. It is an eighth of the default term.
const QUEUEING_DELAY_MAX: Duration = Duration::from_secs(1);
const DECREASE_DIVISOR: usize = 8;
const WINDOW_BYTES_MIN: usize = 4096;

pub(super) struct UplinkWindow {
    bytes: usize,
    bytes_max: usize,
}

impl UplinkWindow {
    pub fn new(bytes_max: usize) -> Self {
        Self {
            bytes: usize::MAX,
            bytes_max,
        }
    }

    pub fn get_bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_congested(&self) -> bool {
        self.bytes <= self.bytes_max / DECREASE_DIVISOR
    }

    /// Handles the loss of `lost_bytes` in flight, the oldest of which were sent `age` ago.
    pub fn record_loss(&mut self, lost_bytes: usize, age: Duration) {
        if age > QUEUEING_DELAY_MAX {
            self.bytes = WINDOW_BYTES_MIN.max(self.bytes.min(lost_bytes) / DECREASE_DIVISOR);
        }
    }

    pub fn record_completion(&mut self, envelope_bytes: usize, latency: Duration) {
        if latency <= QUEUEING_DELAY_MAX {
            self.bytes = self.bytes.saturating_add(envelope_bytes);
        }
    }
}
