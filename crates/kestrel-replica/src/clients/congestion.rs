//! Decides which clients to ask for fewer, larger envelopes.
//!
//! The signal is the share of the time in which this thread is busy, so a stall elsewhere slows no client.

use std::time::Duration;

use kestrel_protocol::client::ReplicaSet;
use kestrel_protocol::ids::ReplicaId;

const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(50);
/// The thread is congested while it is busy for more than this share of an interval.
const CONGESTED_PERCENT: u32 = 72;
/// A larger envelope holds enough requests already.
pub const SMALL_ENVELOPE_BYTES_MAX: usize = 512;
/// While the thread is congested, one envelope in this many of the busiest firms gets a notice.
const ENVELOPES_PER_NOTICE: u32 = 16;

pub struct CongestionMonitor {
    interval_start: Duration,
    busy_time: Duration,
    /// Indexed by firm: its envelopes in this interval.
    envelope_counts: Vec<u32>,
    /// If the previous interval was congested: the firms that sent at least about an equal share of its envelopes.
    notified_firms: ReplicaSet,
}

impl CongestionMonitor {
    pub fn new(firm_count: usize) -> Self {
        Self {
            interval_start: Duration::ZERO,
            busy_time: Duration::ZERO,
            envelope_counts: vec![0; firm_count],
            notified_firms: ReplicaSet::default(),
        }
    }

    /// Adds an iteration of the thread that has lasted from `started_at` until `now`.
    pub fn record_iteration(&mut self, started_at: Duration, now: Duration) {
        self.busy_time += now - started_at;
        let interval = now - self.interval_start;
        if interval < MEASUREMENT_INTERVAL {
            return;
        }

        let is_congested = 100 * self.busy_time > CONGESTED_PERCENT * interval;
        let count_min =
            self.envelope_counts.iter().sum::<u32>() / (self.envelope_counts.len() as u32 + 1);
        let firms = (0..).map(ReplicaId).zip(&self.envelope_counts);
        self.notified_firms = firms
            .filter(|(_, count)| is_congested && **count > count_min)
            .map(|(firm, _)| firm)
            .collect();
        self.envelope_counts.fill(0);
        self.busy_time = Duration::ZERO;
        self.interval_start = now;
    }

    /// Counts a small envelope of `firm`, and returns whether its client gets a notice.
    pub fn record_envelope(&mut self, firm: ReplicaId) -> bool {
        let count = &mut self.envelope_counts[firm.to_index()];
        *count += 1;
        self.notified_firms.contains(firm) && count.is_multiple_of(ENVELOPES_PER_NOTICE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs one second in which firm 0 sends 32 envelopes per millisecond and firm 1 two, and returns their notices.
    fn count_notices(busy_us_per_ms: u64) -> [usize; 2] {
        let mut monitor = CongestionMonitor::new(7);
        let mut notice_counts = [0; 2];
        for now in (0..1000).map(Duration::from_millis) {
            for firm in [0; 32].into_iter().chain([1; 2]) {
                notice_counts[usize::from(firm)] +=
                    usize::from(monitor.record_envelope(ReplicaId(firm)));
            }
            monitor.record_iteration(now, now + Duration::from_micros(busy_us_per_ms));
        }
        notice_counts
    }

    #[test]
    fn only_the_busiest_firms_of_a_congested_thread_get_notices() {
        assert_eq!(count_notices(400), [0, 0]);
        let [flooder_count, rival_count] = count_notices(950);
        assert!(flooder_count > 1800 && rival_count == 0);
    }
}
