//! The scheduled send times of one client key.

use rand::Rng;
use rand_distr::Exp1;

use super::profile::{BURST_DURATION_NS, Bursts, Profile};

pub(super) struct Arrivals {
    bursts: Bursts,
    is_poisson: bool,
    mean_gap_ns: f64,
    /// The time that the latest request would have without bursts.
    base_time_ns: f64,
}

pub(super) struct Arrival {
    pub time_ns: u64,
    pub is_in_burst: bool,
}

impl Arrivals {
    /// `rate` is in requests per second.
    pub fn new(profile: &Profile, rate: f64) -> Self {
        let bursts = profile.bursts;
        let base_rate = if bursts.has_only_cancels {
            rate * bursts.period_ns as f64 / bursts.get_base_period_ns()
        } else {
            rate
        };
        Self {
            bursts,
            is_poisson: profile.is_poisson,
            mean_gap_ns: 1e9 / base_rate,
            base_time_ns: 0.0,
        }
    }

    /// A burst compresses a span of base time by its factor.
    pub fn draw_arrival(&mut self, random: &mut impl Rng) -> Arrival {
        let gap = if self.is_poisson {
            random.sample(Exp1)
        } else {
            1.0
        };
        self.base_time_ns += gap * self.mean_gap_ns;

        let base_period_ns = self.bursts.get_base_period_ns();
        let period_count = (self.base_time_ns / base_period_ns).floor();
        let period_start_ns = period_count * self.bursts.period_ns as f64;
        let offset_ns = self.base_time_ns - period_count * base_period_ns;
        let burst_start_ns = (self.bursts.period_ns - BURST_DURATION_NS) as f64;
        let burst_offset_ns = (offset_ns - burst_start_ns).max(0.0) / self.bursts.factor;
        Arrival {
            time_ns: (period_start_ns + offset_ns.min(burst_start_ns) + burst_offset_ns) as u64,
            is_in_burst: offset_ns > burst_start_ns,
        }
    }
}
