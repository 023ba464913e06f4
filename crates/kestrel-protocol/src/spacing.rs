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
