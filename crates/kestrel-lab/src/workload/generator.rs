//! Generates the order flow of one client key, from a seed.
//!
//! The flow is open loop, so the generator never learns which orders were filled. It keeps the book at its preloaded
//! size by giving each order its role at entry. Counted in ticks from a symbol's mid price:
//!
//! | Ticks | Orders | Leave by |
//! |---|---|---|
//! | 1 | touch orders | takers, whose total quantity is slightly larger |
//! | 2 to 4 | sweep orders, in symbol 0 | sweeps |
//! | 5 and beyond | tracked orders; the deep queues are at 5 in symbol 0 | a cancel, after any number of replaces |

use std::ops::RangeInclusive;
use std::sync::Arc;

use kestrel_book::{
    ClientOrderId, NewOrder, Operation, Price, Quantity, Replacement, Side, Symbol, TimeInForce,
};
use kestrel_protocol::quota::UNLIMITED;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Exp1, WeightedAliasIndex};

use super::arrivals::{Arrival, Arrivals};
use super::flood::{CostlyFlood, FloodKey, SESSION_COUNT_MAX};
use super::profile::Profile;
use super::tracked::{Lifetime, TrackedOrder, TrackedOrders};
use super::{RequestSource, ScheduledRequest, Workload};

/// 0.01, in price units.
const TICK: u64 = 100;
const TOUCH_TICKS: u16 = 1;
const SWEEP_TICKS: RangeInclusive<u16> = 2..=4;
const DEEP_QUEUE_TICKS: u16 = 5;
const TRACKED_TICKS_MAX: u16 = 200;
const EXPIRING_LIFETIME_NS: RangeInclusive<u64> = 1_000_000_000..=5_000_000_000;
const LOT_SIZE: u64 = 100;
const MAKER_LOTS: RangeInclusive<u16> = 1..=10;
/// Two takers (mean 3 lots) per touch order (mean 5.5 lots) keep the queues at the best price short but rarely empty.
const TAKER_LOTS: RangeInclusive<u16> = 1..=5;
/// A sweep asks for this multiple of the mean quantity that accumulates between two sweeps.
const SWEEP_QUANTITY_FACTOR: f64 = 1.5;
/// Per client key. With 16 keys, 32 sessions are busy.
const BUSY_SESSION_COUNT: usize = 2;
/// Each opening of a session raises its epoch, and so selects an id range that no earlier run has used.
const IDS_PER_EPOCH: u64 = 10_000_000_000;

/// What the generators of all client keys have in common.
#[derive(Clone)]
pub struct GeneratorOptions {
    profile: Profile,
    seed: u64,
    client_count: u32,
    session_count: u32,
    resting_order_count: u64,
    duration_ns: u64,
    symbols: Arc<[Symbol]>,
    symbol_popularity: Arc<WeightedAliasIndex<f32>>,
}

impl GeneratorOptions {
    /// Uses `listed_symbols` unless it is empty. `session_count` and `resting_order_count` are totals over all keys.
    pub fn new(
        workload: Workload,
        seed: u64,
        (client_count, session_count): (u32, u32),
        resting_order_count: u64,
        duration_ns: u64,
        listed_symbols: &[Symbol],
    ) -> Self {
        let profile = workload.get_profile();
        let create_symbol = |index| {
            format!("S{index:04}")
                .parse()
                .expect("the name has five ASCII characters")
        };
        let symbols: Arc<[Symbol]> = match listed_symbols {
            [] => (0..profile.symbol_count).map(create_symbol).collect(),
            listed => listed[..listed.len().min(profile.symbol_count)].into(),
        };
        let weights = profile.list_symbol_weights(symbols.len());
        let symbol_popularity =
            Arc::new(WeightedAliasIndex::new(weights).expect("the weights are positive"));
        Self {
            profile,
            seed,
            client_count,
            session_count,
            resting_order_count,
            duration_ns,
            symbols,
            symbol_popularity,
        }
    }

    /// Returns the number of sessions of the client key with `client_index`.
    pub fn count_sessions(&self, client_index: u32) -> u32 {
        self.session_count
            .saturating_sub(client_index)
            .div_ceil(self.client_count)
    }
}

/// The flow of one client key. It depends only on the options, the key's index and the sessions' epochs.
pub struct Generator {
    options: GeneratorOptions,
    client_index: u32,
    random: SmallRng,
    /// Indexed by session number divided by the client count.
    epochs: Vec<u32>,
    request_count: u64,
    preload_count: u64,
    /// The probability that a preloaded order is a sweep order.
    preload_sweep_share: f64,
    arrivals: Arrivals,
    tracked: TrackedOrders,
    costly_flood: Option<CostlyFlood>,
}

impl Generator {
    /// `rate` is this key's own, in requests per second. The key must have a session.
    pub fn new(options: &GeneratorOptions, client_index: u32, rate: f64) -> Self {
        let GeneratorOptions {
            profile,
            resting_order_count,
            ..
        } = *options;
        let active_client_count = u64::from(options.client_count.min(options.session_count));
        let preload_count = resting_order_count
            .saturating_sub(client_index.into())
            .div_ceil(active_client_count);
        let sweep_share = 2.0 * profile.sweep_fill_count / resting_order_count as f64;
        let session_count = options.count_sessions(client_index);
        let flood_kind = profile.costly_flood.filter(|_| client_index == 0);
        let flood_key = FloodKey {
            index: 0,
            total_rate: rate,
            fills_per_order: UNLIMITED,
        };
        Self {
            options: options.clone(),
            client_index,
            random: SmallRng::seed_from_u64(
                options.seed ^ u64::from(client_index).rotate_right(24),
            ),
            epochs: vec![0; session_count as usize],
            request_count: 0,
            preload_count,
            preload_sweep_share: sweep_share.min(profile.sweep_order_share),
            arrivals: Arrivals::new(&profile, rate),
            tracked: TrackedOrders::new(preload_count as usize),
            costly_flood: flood_kind.map(|kind| CostlyFlood::new(kind, session_count, flood_key)),
        }
    }

    /// Returns the flow of one of several flooding keys, at its own `rate`. Each uses the session ids of key 0. Only a
    /// key with a `client_index` among the options' keys has a part of the preload.
    pub fn create_flood(
        options: &GeneratorOptions,
        client_index: u32,
        rate: f64,
        key: FloodKey,
    ) -> Self {
        let mut options = options.clone();
        options.seed ^= u64::from(client_index).rotate_right(24);
        if client_index >= options.client_count {
            options.resting_order_count = 0;
            options.session_count = SESSION_COUNT_MAX as u32 * options.client_count;
        }

        let create_flood = |kind| CostlyFlood::new(kind, options.count_sessions(0), key);
        Self {
            costly_flood: options.profile.costly_flood.map(create_flood),
            ..Self::new(&options, 0, rate)
        }
    }

    fn allocate_id(&mut self, session_index: u32) -> ClientOrderId {
        self.request_count += 1;
        ClientOrderId(
            u64::from(self.epochs[session_index as usize]).wrapping_mul(IDS_PER_EPOCH)
                + self.request_count,
        )
    }

    fn draw_tracked_ticks(&mut self) -> u16 {
        let distance: f64 = Exp1.sample(&mut self.random);
        DEEP_QUEUE_TICKS
            + ((distance * self.options.profile.distance_mean_ticks) as u16)
                .min(TRACKED_TICKS_MAX - DEEP_QUEUE_TICKS)
    }

    /// Draws an order of a popular symbol at `ticks`.
    fn draw_order(&mut self, ticks: u16, lots: RangeInclusive<u16>) -> TrackedOrder {
        let is_busy = self
            .random
            .gen_bool(self.options.profile.busy_session_share);
        let candidate_count = if is_busy {
            self.epochs.len().min(BUSY_SESSION_COUNT)
        } else {
            self.epochs.len()
        };
        let session_index = self.random.gen_range(0..candidate_count as u32);
        TrackedOrder {
            id: self.allocate_id(session_index),
            session_index,
            symbol_index: self.options.symbol_popularity.sample(&mut self.random) as u16,
            side: if self.random.r#gen() {
                Side::Buy
            } else {
                Side::Sell
            },
            ticks,
            lots: self.random.gen_range(lots),
        }
    }

    fn to_new_order(&self, order: &TrackedOrder) -> NewOrder {
        let symbol = self.options.symbols[usize::from(order.symbol_index)];
        NewOrder::new(
            order.id,
            symbol,
            order.side,
            Some(order.get_price()),
            order.get_quantity(),
        )
    }

    fn to_request(&self, session_index: u32, operation: Operation) -> ScheduledRequest {
        let session = session_index * self.options.client_count + self.client_index;
        ScheduledRequest {
            time_ns: 0,
            session,
            operation,
        }
    }

    fn create_maker(&self, order: &TrackedOrder) -> ScheduledRequest {
        self.to_request(
            order.session_index,
            Operation::New(self.to_new_order(order)),
        )
    }

    fn draw_lifetime(&mut self, time_ns: u64) -> Lifetime {
        let profile = &self.options.profile;
        let draw: f64 = self.random.r#gen();
        if draw < profile.quick_cancel_share {
            Lifetime::Short
        } else if draw < profile.quick_cancel_share + profile.expiring_share {
            Lifetime::Until(time_ns + self.random.gen_range(EXPIRING_LIFETIME_NS))
        } else {
            Lifetime::Long
        }
    }

    fn create_tracked_order(&mut self, lifetime: Lifetime) -> ScheduledRequest {
        let ticks = self.draw_tracked_ticks();
        let mut order = self.draw_order(ticks, MAKER_LOTS);
        if self.random.gen_bool(self.options.profile.deep_queue_share) {
            (order.symbol_index, order.ticks) = (0, DEEP_QUEUE_TICKS);
        }
        self.tracked.insert_order(order, lifetime);
        self.create_maker(&order)
    }

    fn create_touch_order(&mut self) -> ScheduledRequest {
        let order = self.draw_order(TOUCH_TICKS, MAKER_LOTS);
        self.create_maker(&order)
    }

    fn create_sweep_order(&mut self) -> ScheduledRequest {
        let ticks = self.random.gen_range(SWEEP_TICKS);
        let order = TrackedOrder {
            symbol_index: 0,
            ..self.draw_order(ticks, 1..=1)
        };
        self.create_maker(&order)
    }

    /// Returns an `ioc` order that crosses the orders on the side and up to the price of `target`.
    fn to_taker(&self, target: &TrackedOrder) -> NewOrder {
        NewOrder {
            side: target.side.get_opposite(),
            time_in_force: TimeInForce::Ioc,
            ..self.to_new_order(target)
        }
    }

    fn create_taker(&mut self) -> ScheduledRequest {
        let target = self.draw_order(TOUCH_TICKS, TAKER_LOTS);
        let mut taker = self.to_taker(&target);
        match self.random.gen_range(0..20) {
            0 => taker.price = None,
            1 => taker.time_in_force = TimeInForce::Fok,
            _ => {}
        }
        self.to_request(target.session_index, Operation::New(taker))
    }

    fn create_sweep(&mut self) -> ScheduledRequest {
        let lots = (self.options.profile.sweep_fill_count * SWEEP_QUANTITY_FACTOR) as u16;
        let target = TrackedOrder {
            symbol_index: 0,
            ..self.draw_order(*SWEEP_TICKS.end(), lots..=lots)
        };
        self.to_request(target.session_index, Operation::New(self.to_taker(&target)))
    }

    fn create_cancel(&mut self, time_ns: u64) -> Option<ScheduledRequest> {
        let order = self.tracked.take_order(time_ns, &mut self.random)?;
        let client_order_id = self.allocate_id(order.session_index);
        Some(self.to_request(
            order.session_index,
            Operation::Cancel {
                client_order_id,
                original_client_order_id: order.id,
            },
        ))
    }

    /// Changes the quantity and, in half of the cases, the price. An order in a deep queue stays there.
    fn create_replace(&mut self) -> Option<ScheduledRequest> {
        let index = self.tracked.draw_long_lived_index(&mut self.random)?;
        let original = *self.tracked.get_long_lived(index);
        let is_in_deep_queue = (original.symbol_index, original.ticks) == (0, DEEP_QUEUE_TICKS);
        let ticks = if is_in_deep_queue || self.random.r#gen() {
            original.ticks
        } else {
            self.draw_tracked_ticks()
        };
        let id = self.allocate_id(original.session_index);
        let order = TrackedOrder {
            id,
            ticks,
            lots: self.random.gen_range(MAKER_LOTS),
            ..original
        };
        *self.tracked.get_long_lived(index) = order;
        let replacement = Replacement {
            client_order_id: id,
            original_client_order_id: original.id,
            price: order.get_price(),
            quantity: order.get_quantity(),
            includes_fills: false,
        };
        Some(self.to_request(order.session_index, Operation::Replace(replacement)))
    }

    /// Returns `None` unless this key sends a costly flood.
    fn create_flood_request(&mut self) -> Option<ScheduledRequest> {
        let session_index = self.costly_flood.as_ref()?.get_session_index();
        let id = self.allocate_id(session_index);
        let operation = self.costly_flood.as_mut()?.create_operation(id);
        Some(self.to_request(session_index, operation))
    }

    /// A cancel or replace without a target becomes a new order.
    fn create_flow_request(&mut self, arrival: &Arrival) -> ScheduledRequest {
        let profile = self.options.profile;
        let is_cancel_burst = arrival.is_in_burst && profile.bursts.has_only_cancels;
        let mut draw: f64 = self.random.r#gen();
        let mut is_drawn = |share: f64| {
            draw -= share;
            draw < 0.0
        };
        let request = if is_cancel_burst || is_drawn(profile.get_cancel_share()) {
            self.create_cancel(arrival.time_ns)
        } else if is_drawn(profile.replace_share) {
            self.create_replace()
        } else if is_drawn(profile.taker_share) {
            Some(self.create_taker())
        } else if is_drawn(profile.touch_share) {
            Some(self.create_touch_order())
        } else if is_drawn(profile.sweep_order_share / profile.sweep_fill_count) {
            Some(self.create_sweep())
        } else if is_drawn(profile.sweep_order_share) {
            Some(self.create_sweep_order())
        } else {
            None
        };
        request.unwrap_or_else(|| {
            let lifetime = self.draw_lifetime(arrival.time_ns);
            self.create_tracked_order(lifetime)
        })
    }
}

impl TrackedOrder {
    /// Mid prices lie between 20 and 500, and are the same for every seed, so that successive runs do not cross.
    fn get_price(&self) -> Price {
        let mid_price = (20 + u64::from(self.symbol_index) * 37 % 481) * Price::SCALE;
        let distance = u64::from(self.ticks) * TICK;
        Price(if self.side == Side::Buy {
            mid_price - distance
        } else {
            mid_price + distance
        })
    }

    fn get_quantity(&self) -> Quantity {
        Quantity(u64::from(self.lots) * LOT_SIZE)
    }
}

impl RequestSource for Generator {
    fn list_sessions(&self) -> Vec<u32> {
        (self.client_index..self.options.session_count)
            .step_by(self.options.client_count as usize)
            .collect()
    }

    fn set_epoch(&mut self, session: u32, epoch: u32) {
        self.epochs[(session / self.options.client_count) as usize] = epoch;
    }

    fn count_preload(&self) -> u64 {
        self.preload_count
    }

    fn take_preload(&mut self) -> Option<ScheduledRequest> {
        self.preload_count = self.preload_count.checked_sub(1)?;
        let draw: f64 = self.random.r#gen();
        Some(if draw < self.preload_sweep_share {
            self.create_sweep_order()
        } else if draw < self.preload_sweep_share + self.options.profile.touch_share {
            self.create_touch_order()
        } else {
            self.create_tracked_order(Lifetime::Long)
        })
    }

    fn take_timed(&mut self) -> Option<ScheduledRequest> {
        let arrival = self.arrivals.draw_arrival(&mut self.random);
        if arrival.time_ns >= self.options.duration_ns {
            return None;
        }
        let request = self.create_flood_request();
        Some(ScheduledRequest {
            time_ns: arrival.time_ns,
            ..request.unwrap_or_else(|| self.create_flow_request(&arrival))
        })
    }

    fn handle_refusal(&mut self, request: &ScheduledRequest) {
        if let Some(flood) = &mut self.costly_flood {
            flood.handle_refusal(&request.operation);
        }
    }
}
