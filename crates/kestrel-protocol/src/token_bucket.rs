//! A rate limit with a burst allowance.

use std::time::Duration;

/// A token bucket, kept as the time at which it is full again. Each use is charged as the time that refills it.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    full_at: Duration,
}

impl TokenBucket {
    /// Returns the time in which the bucket refills.
    pub fn get_debt(&self, now: Duration) -> Duration {
        self.full_at.saturating_sub(now)
    }

    pub fn charge(&mut self, now: Duration, cost: Duration) {
        self.full_at = self.full_at.max(now).saturating_add(cost);
    }

    /// Charges `cost` unless the debt has reached `burst`. Returns whether it did.
    pub fn try_charge(&mut self, now: Duration, cost: Duration, burst: Duration) -> bool {
        let has_credit = self.get_debt(now) < burst;
        if has_credit {
            self.charge(now, cost);
        }
        has_credit
    }
}

/// A rate limit of which replays get only what new envelopes leave (rule F7). Both together can exceed the rate by
/// two bursts.
#[derive(Clone, Copy, Debug, Default)]
pub struct PriorityBucket {
    total_use: TokenBucket,
    new_use: TokenBucket,
}

impl PriorityBucket {
    pub fn get_debt(&self, now: Duration, is_replay: bool) -> Duration {
        let bucket = if is_replay {
            self.total_use
        } else {
            self.new_use
        };
        bucket.get_debt(now)
    }

    pub fn charge(&mut self, now: Duration, cost: Duration, is_replay: bool) {
        self.total_use.charge(now, cost);
        if !is_replay {
            self.new_use.charge(now, cost);
        }
    }
}

/// Returns the time that `byte_count` bytes take at `bytes_per_second`.
pub fn compute_byte_cost(byte_count: usize, bytes_per_second: u64) -> Duration {
    Duration::from_nanos(
        (byte_count as u64).saturating_mul(1_000_000_000) / bytes_per_second.max(1),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_admits_a_burst_and_then_the_sustained_rate() {
        let mut bucket = TokenBucket::default();
        let mut count_admitted = |now| {
            let attempts = 0..10_000;
            attempts
                .filter(|_| {
                    bucket.try_charge(now, Duration::from_micros(50), Duration::from_millis(100))
                })
                .count()
        };
        assert_eq!(count_admitted(Duration::ZERO), 2000);
        assert_eq!(count_admitted(Duration::from_millis(10)), 200);
    }
}
