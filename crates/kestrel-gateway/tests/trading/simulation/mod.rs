//! A seeded minute around midnight: an active and a standby gateway, a drop copy and two traders, under random faults.
//!
//! `KESTREL_GATEWAY_SEEDS` and `KESTREL_GATEWAY_FIRST_SEED` select the runs.

mod check;
mod faults;
mod model_trader;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use kestrel_book::{MarketOperation, Side, parse_timestamp};
use kestrel_client::{ClientId, SessionId};
use kestrel_gateway::GatewayState;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::state_machine::Authority;
use rand::Rng;
use rand::seq::SliceRandom;

use self::faults::{Fault, HostFaults, KeyChange};
use self::model_trader::ModelTrader;
use crate::cluster::Pace;
use crate::incomplete_history::SHORT_HISTORY;
use crate::world::{ALPHA, BETA, World};

/// The index of the drop copy's host, and of its reader among the traders.
const COPY: usize = 2;
const COPY_CLIENT: ClientId = ClientId(100);
const FIRM: Authority = Authority::Firm(ReplicaId(0));
const TRADING_HOSTS: [usize; 2] = [0, 1];
/// A step lasts 20 ms, and midnight is in the middle of these steps.
const FAULT_STEP_COUNT: usize = 3000;
/// Within these steps after the last fault, every trader must be served again and have all its reports.
const HEALING_STEP_COUNT: usize = 1500;
const DEFAULT_SEED_COUNT: u64 = 24;

struct Simulation {
    world: World,
    step_index: usize,
    traders: [ModelTrader; 3],
    hosts: [HostFaults; 3],
    /// The cluster's pace outside an outage.
    pace: Pace,
    outage_end_step: usize,
    suspension_end_step: usize,
    key_change: Option<KeyChange>,
    /// Each run has a random subset, so that some runs repeat a few kinds often.
    enabled_faults: Vec<Fault>,
    /// The step and the host of each fault that has been injected.
    fault_log: Vec<(usize, usize, Fault)>,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut world = World::new(seed);
        world.get_cluster().now.wall = parse_timestamp("2027-01-15T23:59:30Z").unwrap();
        world.get_cluster().execute_operation(
            (COPY_CLIENT, SessionId(0)),
            FIRM,
            &MarketOperation::SetDropCopy(true).encode(),
        );
        world.add_host(COPY_CLIENT, "COPY").sessions[0].drop_copy = true;
        // A drop copy reports the events that follow its first start.
        world.start_gateway(COPY).unwrap();
        world.settle();

        let random = &mut world.random;
        let mut draw_percent = |values: [u32; 3]| *values.choose(random).unwrap();
        let pace = Pace {
            execution_percent: draw_percent([60, 90, 100]),
            result_percent: draw_percent([70, 90, 100]),
            event_percent: draw_percent([95, 98, 100]),
        };
        let sync_percent = draw_percent([10, 40, 100]);
        let age_max_ms = *[0, 100].choose(random).unwrap();
        for index in TRADING_HOSTS {
            world.hosts[index].config.sessions[BETA].order_age_max_ms = age_max_ms.try_into().ok();
        }
        let mut enabled_faults = Fault::ALL.to_vec();
        enabled_faults.retain(|_| world.random.gen_ratio(1, 2));

        Self {
            world,
            step_index: 0,
            traders: [ALPHA, BETA, COPY].map(ModelTrader::new),
            hosts: [(); 3].map(|()| HostFaults::new(sync_percent)),
            pace,
            outage_end_step: 0,
            suspension_end_step: 0,
            key_change: None,
            enabled_faults,
            fault_log: Vec::new(),
        }
    }

    /// Returns the hosts that a load balancer would find ready.
    fn list_active_hosts(&self) -> Vec<usize> {
        let is_active = |&index: &usize| {
            self.step_index >= self.hosts[index].resume_step
                && self.world.hosts[index].get_state() == Some(GatewayState::Active)
        };
        TRADING_HOSTS.into_iter().filter(is_active).collect()
    }

    fn run_step(&mut self, is_trading: bool) {
        self.step_hosts();
        let active_hosts = self.list_active_hosts();
        for trader in &mut self.traders {
            trader.maintain_connection(&mut self.world, &active_hosts);
        }
        if !is_trading {
            return;
        }

        for index in [ALPHA, BETA] {
            if self.world.random.gen_ratio(1, 5) {
                self.traders[index].send_request(&mut self.world);
            }
        }
        if self.world.random.gen_ratio(1, 8) {
            let side = *Side::ALL.choose(&mut self.world.random).unwrap();
            self.world.enter_other_order(side, 3, 10);
        }
    }

    fn run_steps(&mut self) {
        while self.step_index < FAULT_STEP_COUNT {
            if self.world.random.gen_ratio(1, 120) {
                self.inject_random_fault();
            }
            self.run_step(true);
        }
        while self.step_index < FAULT_STEP_COUNT + HEALING_STEP_COUNT {
            self.run_step(false);
        }
    }
}

fn read_variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

#[test]
fn simulated_failovers_execute_each_order_once_and_report_it_truly() {
    run_seeds(|_| {});
}

#[test]
fn simulated_failovers_with_a_short_history_and_cancel_on_disconnect_keep_the_promises() {
    run_seeds(|world| {
        for index in TRADING_HOSTS {
            let config = &mut world.hosts[index].config;
            config.history_limits = SHORT_HISTORY;
            config.sessions[BETA].cancel_on_disconnect = true;
        }
        world.traders[ALPHA].renews_original_time = true;
    });
}

fn run_seeds(configure: fn(&mut World)) {
    let first_seed = read_variable("KESTREL_GATEWAY_FIRST_SEED", 0);
    let seed_count = read_variable("KESTREL_GATEWAY_SEEDS", DEFAULT_SEED_COUNT);
    let mut failed_seeds = Vec::new();
    let mut fault_counts = BTreeMap::<Fault, usize>::new();
    let mut entry_count = 0;
    for seed in first_seed..first_seed + seed_count {
        let mut simulation = Simulation::new(seed);
        configure(&mut simulation.world);
        let result = catch_unwind(AssertUnwindSafe(|| {
            simulation.run_steps();
            simulation.check_promises().unwrap();
        }));
        if result.is_err() {
            let Simulation {
                step_index,
                fault_log,
                ..
            } = &simulation;
            eprintln!("seed {seed} failed in step {step_index} after {fault_log:?}");
            failed_seeds.push(seed);
        }
        for (_, _, fault) in simulation.fault_log {
            *fault_counts.entry(fault).or_default() += 1;
        }
        entry_count += simulation.world.count_entries() as u64;
    }

    println!("{entry_count} orders under {fault_counts:?}");
    assert!(failed_seeds.is_empty(), "seeds {failed_seeds:?} failed");
    if seed_count >= DEFAULT_SEED_COUNT {
        assert_eq!(fault_counts.len(), Fault::ALL.len());
        assert!(entry_count > 200 * seed_count);
    }
}
