//! The one rule by which clients and relays coalesce requests (journal/pacing.md).

use std::time::Duration;

#[macro_export]
macro_rules! k {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::OnceLock<u64> = std::sync::OnceLock::new();
        *VALUE.get_or_init(|| std::env::var($name).map_or($default, |text| text.parse().unwrap()))
    }};
}

/// Returns the shortest time between two sends while `in_flight_count` earlier ones are unanswered.
pub fn compute_spacing(in_flight_count: usize, base_us: u64, percent: u64) -> Duration {
    if in_flight_count == 0 {
        return Duration::ZERO;
    }
    let mut nanoseconds = base_us * 1000;
    for _ in 0..in_flight_count.min(24) {
        nanoseconds = nanoseconds * percent / 100;
    }
    Duration::from_nanos(nanoseconds)
}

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

    pub fn get_spacing(&self) -> Duration {
        self.spacing
    }
}
