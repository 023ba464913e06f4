//! A firm's budget, shared fairly among its keys. Every limit on what clients cost a replica is one of these.
//!
//! Each cost is a duration: the amount divided by the firm's rate. A key that has used much is refused once its firm's debt
//! reaches the burst, and one that has used nothing only at twice the burst. A firm at its limit therefore settles at the
//! debt at which its busiest keys get equal shares, and its quiet keys are not refused.

use std::time::Duration;

use kestrel_protocol::token_bucket::PriorityBucket;

/// A key whose recent usage is the burst divided by this is refused at 1.5 times the burst.
const QUIET_USAGE_DIVISOR: u128 = 1000;

/// What one key has recently been charged. It halves once per burst.
#[derive(Clone, Copy, Debug, Default)]
pub struct KeyUsage {
    usage: Duration,
    halves_at: Duration,
}

/// The budget of one firm, with a burst of `BURST_MS` milliseconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct FirmAccount<const BURST_MS: u64> {
    bucket: PriorityBucket,
}

impl<const BURST_MS: u64> FirmAccount<BURST_MS> {
    pub const BURST: Duration = Duration::from_millis(BURST_MS);

    /// Returns whether `key` may incur `cost` at `now`.
    #[inline]
    pub fn has_credit(&self, key: &KeyUsage, cost: Duration, now: Duration) -> bool {
        let Some(excess) = self.bucket.get_debt(now, false).checked_sub(Self::BURST) else {
            return true;
        };
        let usage = Self::decay_usage(key, now).usage.saturating_add(cost);
        let burst_ns = Self::BURST.as_nanos();
        excess.as_nanos()
            < burst_ns * burst_ns / (burst_ns + QUIET_USAGE_DIVISOR * usage.as_nanos())
    }

    /// Charges `cost` to the firm and to `key`, whether or not they have credit.
    #[inline]
    pub fn charge(&mut self, key: &mut KeyUsage, cost: Duration, now: Duration) {
        self.bucket.charge(now, cost, false);
        *key = Self::decay_usage(key, now);
        key.usage = key.usage.saturating_add(cost);
    }

    /// Charges `cost` if `key` has credit, and returns whether it did.
    #[inline]
    pub fn try_charge(&mut self, key: &mut KeyUsage, cost: Duration, now: Duration) -> bool {
        let has_credit = self.has_credit(key, cost, now);
        if has_credit {
            self.charge(key, cost, now);
        }
        has_credit
    }

    /// Rule F7: replays get only the part of the budget that the keys leave.
    pub fn has_replay_credit(&self, now: Duration) -> bool {
        self.bucket.get_debt(now, true) < Self::BURST
    }

    pub fn charge_replay(&mut self, cost: Duration, now: Duration) {
        self.bucket.charge(now, cost, true);
    }

    #[inline]
    fn decay_usage(key: &KeyUsage, now: Duration) -> KeyUsage {
        let Some(overdue) = now.checked_sub(key.halves_at) else {
            return *key;
        };
        let halving_count = 1 + overdue.as_millis() as u64 / BURST_MS;
        KeyUsage {
            usage: key.usage / (1 << halving_count.min(31)),
            halves_at: now + Self::BURST,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_micros(100);
    const STEP_COUNT: u32 = 200_000;

    #[test]
    fn busy_keys_share_the_rate_and_a_quiet_key_is_never_refused() {
        for (key_count, cost) in [(1, 4 * STEP), (16, 40 * STEP), (1000, 3 * STEP)] {
            let mut account = FirmAccount::<1000>::default();
            let mut busy_keys = vec![(KeyUsage::default(), Duration::ZERO); key_count];
            let mut quiet_key = KeyUsage::default();
            for step in 0..STEP_COUNT {
                let (key, total) = &mut busy_keys[step as usize % key_count];
                if account.try_charge(key, cost, step * STEP) {
                    *total += cost;
                }
                assert!(
                    step % 2000 != 0 || account.try_charge(&mut quiet_key, STEP / 5, step * STEP)
                );
            }

            let total: Duration = busy_keys.iter().map(|(_, total)| total).sum();
            assert!(
                (20..=22).contains(&total.as_secs()),
                "{key_count} keys: {total:?}"
            );
            let share = total / key_count as u32;
            assert!(
                busy_keys.iter().all(|(_, total)| *total > share / 2),
                "{key_count} keys"
            );
        }
    }
}
