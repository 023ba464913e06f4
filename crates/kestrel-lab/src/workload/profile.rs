//! The named workloads and their parameters.

use serde::{Deserialize, Serialize};

/// A burst begins once per period.
pub const BURST_PERIOD_NS: u64 = 1_000_000_000;
pub const BURST_DURATION_NS: u64 = 20_000_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Workload {
    /// Zipf symbols, a few busy sessions, quick cancels, deep queues, sweeps and Poisson arrivals
    #[default]
    Reference,
    /// Every symbol and session is equally likely; no deep queue and no sweep
    Uniform,
    /// The reference flow, at 10 times the rate for the last 20 ms of every second
    Bursts,
    /// 90% of the orders rest at one price on each side of one symbol
    DeepQueue,
    /// 20% of the requests are orders that sweeps fill, about 5,000 at a time
    Sweeps,
    /// The reference flow, while client key 0 offers --flood-rate
    Flood,
    /// One session with evenly spaced requests, so that one is in flight at a time
    Single,
}

/// Shares are fractions of all timed requests, unless stated otherwise. New orders that are later canceled take the
/// same share as cancels, so the size of the book stays constant.
#[derive(Clone, Copy, Debug)]
pub(super) struct Profile {
    pub symbol_count: usize,
    pub zipf_exponent: f64,
    /// The busy sessions' share of the new orders.
    pub busy_session_share: f64,
    pub replace_share: f64,
    /// Market, `ioc` and `fok` orders.
    pub taker_share: f64,
    /// Orders at the best price, which stay until takers fill them.
    pub touch_share: f64,
    /// Orders that stay until a sweep fills them.
    pub sweep_order_share: f64,
    /// Mean number of orders that one sweep fills.
    pub sweep_fill_count: f64,
    /// Fraction of the canceled orders that are canceled at the next opportunity.
    pub quick_cancel_share: f64,
    /// Fraction of the canceled orders that join the deep queues.
    pub deep_queue_share: f64,
    /// The rate during a burst, relative to the base rate.
    pub burst_factor: f64,
    pub is_poisson: bool,
}

/// 45% resting new orders, 43% cancels, 10% replaces and 2% takers.
const REFERENCE: Profile = Profile {
    symbol_count: 5000,
    zipf_exponent: 1.0,
    busy_session_share: 0.6,
    replace_share: 0.10,
    taker_share: 0.02,
    touch_share: 0.01,
    sweep_order_share: 0.01,
    sweep_fill_count: 2000.0,
    quick_cancel_share: 0.5,
    deep_queue_share: 0.1,
    burst_factor: 1.0,
    is_poisson: true,
};

impl Workload {
    pub(super) fn get_profile(self) -> Profile {
        match self {
            Self::Reference | Self::Flood => REFERENCE,
            Self::Uniform => Profile {
                zipf_exponent: 0.0,
                busy_session_share: 0.0,
                sweep_order_share: 0.0,
                quick_cancel_share: 0.0,
                deep_queue_share: 0.0,
                ..REFERENCE
            },
            Self::Bursts => Profile {
                burst_factor: 10.0,
                ..REFERENCE
            },
            Self::DeepQueue => Profile {
                deep_queue_share: 0.9,
                quick_cancel_share: 0.1,
                ..REFERENCE
            },
            Self::Sweeps => Profile {
                sweep_order_share: 0.2,
                sweep_fill_count: 5000.0,
                ..REFERENCE
            },
            Self::Single => Profile {
                is_poisson: false,
                ..REFERENCE
            },
        }
    }
}

impl Profile {
    pub fn get_cancel_share(&self) -> f64 {
        (1.0 - self.replace_share - self.taker_share - self.touch_share - self.sweep_order_share)
            / 2.0
    }
}
