//! The one rule by which clients and relays coalesce requests (journal/pacing.md).
//!
//! A sender with nothing in flight sends at once. Each unanswered send doubles the time until the next one, and each
//! completion halves it again. So a small client never waits, and a busy one settles at five to ten sends in flight.

use std::time::Duration;

/// The spacing with one send in flight.
const SPACING_MIN: Duration = Duration::from_micros(20);
/// The spacing is then about 5 ms.
const DOUBLING_COUNT_MAX: usize = 8;

/// Returns the shortest time between two sends while `in_flight_count` earlier ones are unanswered.
pub fn compute_spacing(in_flight_count: usize) -> Duration {
    match in_flight_count.checked_sub(1) {
        Some(doubling_count) => SPACING_MIN * (1 << doubling_count.min(DOUBLING_COUNT_MAX)),
        None => Duration::ZERO,
    }
}

/// An envelope with this many requests is worth its signature, so congestion does not delay it.
const CONGESTION_REQUEST_COUNT_MAX: usize = 4;
/// Each notice of congestion doubles a client's spacing, to at least this.
const CONGESTION_SPACING_MIN: Duration = Duration::from_micros(500);
const CONGESTION_SPACING_MAX: Duration = Duration::from_millis(10);
/// Each send lowers it by this fraction.
const CONGESTION_DECAY_DIVISOR: u32 = 128;
/// A client that has had no notice for this long has no such spacing.
const CONGESTION_TIMEOUT: Duration = Duration::from_secs(1);

/// The spacing that the primary has asked a client for.
#[derive(Default)]
pub(crate) struct CongestionSpacing {
    spacing: Duration,
    expires_at: Duration,
}

impl CongestionSpacing {
    pub fn add_notice(&mut self, now: Duration) {
        self.spacing = (2 * self.spacing).clamp(CONGESTION_SPACING_MIN, CONGESTION_SPACING_MAX);
        self.expires_at = now + CONGESTION_TIMEOUT;
    }

    pub fn note_send(&mut self, now: Duration) {
        self.spacing -= if now < self.expires_at {
            self.spacing / CONGESTION_DECAY_DIVISOR
        } else {
            self.spacing
        };
    }

    /// Returns the spacing before an envelope of `request_count` requests.
    pub fn get_spacing(&self, request_count: usize) -> Duration {
        if request_count < CONGESTION_REQUEST_COUNT_MAX {
            self.spacing
        } else {
            Duration::ZERO
        }
    }
}
