//! Times gaps, backlogs and recoveries from a report's timeline, whose entries are 1 ms wide.

use super::cases::LATENCY_MAX_MS;
use crate::bench::Timeline;

/// A backlog has ended once the requests of this many milliseconds in a row all complete in time.
const QUIET_DURATION_MS: usize = 50;
/// The window over which a completed rate is taken, and the share of the offered rate that counts as full.
const RATE_WINDOW_MS: usize = 100;
const FULL_RATE_SHARE: f64 = 0.95;

/// A trace covers these times relative to the fault.
pub const TRACE_START_MS: i64 = -100;
pub const TRACE_INTERVAL_MS: usize = 10;
const TRACE_LENGTH: usize = 60;

/// Returns the end of the longest run of milliseconds without a completion that ends after `start_ms`.
pub fn find_gap_end(timeline: &Timeline, start_ms: usize) -> usize {
    let active: Vec<usize> = (0..timeline.completed.len())
        .filter(|time| timeline.completed[*time] > 0)
        .collect();
    let gaps = active.windows(2).filter(|pair| pair[1] > start_ms);
    gaps.rev()
        .max_by_key(|pair| pair[1] - pair[0])
        .map_or(start_ms, |pair| pair[1])
}

/// Returns the milliseconds from `start_ms` until every request has completed that was sent before latency became
/// normal again. If it never does, that includes the last request.
pub fn measure_drain_time(timeline: &Timeline, start_ms: usize) -> f64 {
    let latencies_ms: Vec<f64> = timeline
        .latency_max_us
        .iter()
        .map(|value| *value as f64 / 1000.0)
        .collect();
    let is_quiet = |window: &[f64]| {
        window
            .iter()
            .all(|latency_ms| *latency_ms <= LATENCY_MAX_MS)
    };
    let quiet_offset = latencies_ms
        .windows(QUIET_DURATION_MS)
        .skip(start_ms)
        .position(is_quiet);
    let quiet_ms = quiet_offset.map_or(latencies_ms.len(), |offset| start_ms + offset);
    let completion_times =
        (1..=quiet_ms).map(|sent_by_ms| sent_by_ms as f64 + latencies_ms[sent_by_ms - 1]);
    completion_times.fold(start_ms as f64, f64::max) - start_ms as f64
}

/// Returns the milliseconds from `start_ms` to the end of the first window that completes the offered `rate`.
pub fn measure_recovery_time(timeline: &Timeline, start_ms: usize, rate: f64) -> f64 {
    let expected_count = FULL_RATE_SHARE * rate * RATE_WINDOW_MS as f64 / 1000.0;
    let mut windows = timeline.completed.windows(RATE_WINDOW_MS).skip(start_ms);
    let offset = windows.position(|window| window.iter().sum::<u64>() as f64 >= expected_count);
    offset.map_or(f64::INFINITY, |offset| (offset + RATE_WINDOW_MS) as f64)
}

/// Returns the highest latency, in milliseconds, of each interval around `fault_ms`.
pub fn extract_trace(timeline: &Timeline, fault_ms: usize) -> Vec<f64> {
    let latencies = timeline
        .latency_max_us
        .get(fault_ms.saturating_add_signed(TRACE_START_MS as isize)..);
    let intervals = latencies
        .unwrap_or_default()
        .chunks(TRACE_INTERVAL_MS)
        .take(TRACE_LENGTH);
    intervals
        .map(|interval| interval.iter().copied().max().unwrap_or(0) as f64 / 1000.0)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One request per millisecond. Service stops from 200 to 300 ms, and then completes two per millisecond.
    fn create_outage() -> Timeline {
        let mut timeline = Timeline {
            interval_ms: 1,
            completed: vec![0; 1002],
            latency_max_us: Vec::new(),
        };
        for sent_ms in 0..1000 {
            let completed_ms = if sent_ms < 200 {
                sent_ms + 1
            } else {
                (sent_ms + 1).max(200 + sent_ms / 2)
            };
            timeline.completed[completed_ms] += 1;
            timeline
                .latency_max_us
                .push((completed_ms - sent_ms) as u64 * 1000);
        }
        timeline
    }

    #[test]
    fn outage_has_its_gap_drain_time_and_recovery_time() {
        let timeline = create_outage();
        assert_eq!(find_gap_end(&timeline, 190), 300);
        // The request sent at 378 ms is the last that takes over 10 ms.
        assert_eq!(measure_drain_time(&timeline, 300), 90.0);
        assert_eq!(measure_recovery_time(&timeline, 200, 1000.0), 148.0);
        assert_eq!(extract_trace(&timeline, 200)[9..12], [1.0, 100.0, 95.0]);
    }

    #[test]
    fn backlog_or_low_rate_that_never_ends_is_not_reported_as_short() {
        let timeline = Timeline {
            interval_ms: 1,
            completed: vec![1; 1000],
            latency_max_us: vec![20_000; 1000],
        };
        assert_eq!(measure_drain_time(&timeline, 300), 720.0);
        assert_eq!(measure_recovery_time(&timeline, 0, 2000.0), f64::INFINITY);
    }
}
