//! The named workloads and their parameters.

use serde::{Deserialize, Serialize};

use super::flood::FloodKind;

/// In the workload `bursts`, a burst begins once per period.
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
    /// Every cancel and replace names a random order of the whole book, whose price levels are sparse
    OldCancels,
    /// One symbol has 60% of the requests
    HotSymbol,
    /// Four times a second, 20 ms hold only cancels, at three times the rate in between. --rate is the mean
    CancelBursts,
    /// 8,000 symbols, and over a third of the orders live for 1 to 5 seconds
    LongLived,
    /// The reference flow, while the keys of firm 0 offer --flood-rate
    Flood,
    /// As flood, with mass cancels that match nothing
    FloodMassCancels,
    /// As flood, with fok orders that examine 4,000 resting orders and cannot fill
    FloodFok,
    /// As flood, with orders that build one queue for a quarter of a second, and one that sweeps it
    FloodSweeps,
    /// As flood, with queries for full pages of depth and orders
    FloodQueries,
    /// One session with evenly spaced requests, so that one is in flight at a time
    Single,
}

/// The last [`BURST_DURATION_NS`] of each period.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bursts {
    pub period_ns: u64,
    /// The rate during a burst, relative to the base rate.
    pub factor: f64,
    /// New orders make up for them between the bursts. The generator's rate is then the mean, and not the base rate.
    pub has_only_cancels: bool,
}

impl Bursts {
    /// Returns the time that the requests of one period would take at the base rate.
    pub fn get_base_period_ns(&self) -> f64 {
        self.period_ns as f64 + BURST_DURATION_NS as f64 * (self.factor - 1.0)
    }

    /// Returns the cancels of a burst per request between two bursts.
    fn get_cancel_ratio(&self) -> f64 {
        if !self.has_only_cancels {
            return 0.0;
        }
        BURST_DURATION_NS as f64 * self.factor / (self.period_ns - BURST_DURATION_NS) as f64
    }
}

/// Shares are fractions of all timed requests, unless stated otherwise. New orders that are later canceled take the
/// same share as cancels, so the size of the book stays constant.
#[derive(Clone, Copy, Debug)]
pub(super) struct Profile {
    pub symbol_count: usize,
    pub zipf_exponent: f64,
    /// The probability of symbol 0, instead of the one that its rank gives it. Deep queues and sweeps add to it.
    pub hot_symbol_share: Option<f64>,
    /// Mean distance of an order that will be canceled, beyond the nearest price that such orders have.
    pub distance_mean_ticks: f64,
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
    /// Fraction of the canceled orders that are canceled after some seconds.
    pub expiring_share: f64,
    /// Fraction of the canceled orders that join the deep queues.
    pub deep_queue_share: f64,
    pub bursts: Bursts,
    pub is_poisson: bool,
    /// What client key 0 sends instead of this flow.
    pub costly_flood: Option<FloodKind>,
}

/// 45% resting new orders, 43% cancels, 10% replaces and 2% takers.
const REFERENCE: Profile = Profile {
    symbol_count: 5000,
    zipf_exponent: 1.0,
    hot_symbol_share: None,
    distance_mean_ticks: 12.0,
    busy_session_share: 0.6,
    replace_share: 0.10,
    taker_share: 0.02,
    touch_share: 0.01,
    sweep_order_share: 0.01,
    sweep_fill_count: 2000.0,
    quick_cancel_share: 0.5,
    expiring_share: 0.0,
    deep_queue_share: 0.1,
    bursts: Bursts {
        period_ns: BURST_PERIOD_NS,
        factor: 1.0,
        has_only_cancels: false,
    },
    is_poisson: true,
    costly_flood: None,
};

impl Workload {
    /// Returns whether client key 0 has a rate of its own.
    pub fn is_flood(self) -> bool {
        self == Self::Flood || self.is_costly_flood()
    }

    /// Returns whether client key 0 trades a symbol of its own.
    pub fn is_costly_flood(self) -> bool {
        self.get_profile().costly_flood.is_some()
    }

    pub(super) fn get_profile(self) -> Profile {
        let add_flood = |kind| Profile {
            costly_flood: Some(kind),
            ..REFERENCE
        };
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
                bursts: Bursts {
                    factor: 10.0,
                    ..REFERENCE.bursts
                },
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
            Self::OldCancels => Profile {
                distance_mean_ticks: 60.0,
                quick_cancel_share: 0.0,
                deep_queue_share: 0.0,
                ..REFERENCE
            },
            Self::HotSymbol => Profile {
                hot_symbol_share: Some(0.55),
                ..REFERENCE
            },
            Self::CancelBursts => Profile {
                quick_cancel_share: 0.3,
                bursts: Bursts {
                    period_ns: 250_000_000,
                    factor: 3.0,
                    has_only_cancels: true,
                },
                ..REFERENCE
            },
            Self::LongLived => Profile {
                symbol_count: 8000,
                expiring_share: 0.4,
                ..REFERENCE
            },
            Self::FloodMassCancels => add_flood(FloodKind::MassCancels),
            Self::FloodFok => add_flood(FloodKind::Fok),
            Self::FloodSweeps => add_flood(FloodKind::Sweeps),
            Self::FloodQueries => add_flood(FloodKind::Queries),
            Self::Single => Profile {
                is_poisson: false,
                ..REFERENCE
            },
        }
    }
}

impl Profile {
    /// Returns the share outside of bursts of cancels.
    pub fn get_cancel_share(&self) -> f64 {
        let other_share =
            self.replace_share + self.taker_share + self.touch_share + self.sweep_order_share;
        (1.0 - other_share - self.bursts.get_cancel_ratio()) / 2.0
    }

    /// Returns the popularity of each of `symbol_count` symbols.
    pub fn list_symbol_weights(&self, symbol_count: usize) -> Vec<f32> {
        let ranks = 1..=symbol_count;
        let mut weights =
            Vec::from_iter(ranks.map(|rank| (rank as f64).powf(-self.zipf_exponent) as f32));
        if let Some(share) = self.hot_symbol_share.filter(|_| symbol_count > 1) {
            weights[0] = weights[1..].iter().sum::<f32>() * (share / (1.0 - share)) as f32;
        }
        weights
    }
}
