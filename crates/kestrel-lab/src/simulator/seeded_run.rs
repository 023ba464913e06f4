//! One random run: a configuration, liars and faults drawn from a seed, and then the healed phase.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use clap::ValueEnum;
use kestrel_protocol::ids::ReplicaId;
use rand::rngs::SmallRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::check::{CheckResult, Property, Violation};
use super::configuration::{Configuration, choose_value};
use super::coverage::{Counter, Coverage};
use super::faults::FaultInjector;
use super::lying_client::ClientMisbehaviour;
use super::network::Endpoint;
use super::world::World;
use crate::byzantine::Misbehaviour;

/// Simulated milliseconds of faults. Many short runs reach more states than few long ones.
const FAULT_PHASE_MILLISECONDS: [u64; 4] = [300, 600, 1000, 2000];
/// Requests that the load aims to submit in the fault phase.
const REQUEST_COUNTS: [u32; 4] = [5, 40, 80, 200];
/// Stages of the fault phase. Each assigns every endpoint to one twin anew.
const STAGE_COUNT: u32 = 3;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunReport {
    pub result: CheckResult,
    /// Equal for two runs of one seed.
    pub trace_digest: u64,
    pub simulated_time: Duration,
    pub completed_request_count: usize,
    pub coverage: Coverage,
}

/// Runs `seed` with `replica_count` replicas. `adjust` may change the configuration that the seed has drawn.
pub fn run_seed(
    seed: u64,
    replica_count: usize,
    adjust: impl FnOnce(&mut Configuration),
) -> RunReport {
    let mut random =
        SmallRng::seed_from_u64(seed.wrapping_mul(32).wrapping_add(replica_count as u64));
    let mut configuration = Configuration::generate(random.r#gen(), replica_count, &mut random);
    let faulty_count = if random.gen_ratio(2, 5) {
        0
    } else {
        random.gen_range(1..=(replica_count - 1) / 3)
    };
    let faulty_nodes = (0..replica_count).choose_multiple(&mut random, faulty_count);
    let (twins, liars): (Vec<_>, Vec<_>) = faulty_nodes
        .into_iter()
        .partition(|_| random.gen_ratio(1, 5));
    configuration.twins = twins
        .into_iter()
        .map(|node| ReplicaId(node as u16))
        .collect();
    adjust(&mut configuration);
    if configuration.draws_replacements {
        draw_replacements(&mut configuration, &liars, &mut random);
    }
    let mut world = World::new(configuration);
    world
        .context
        .write_trace(format_args!("{:?}", world.context.configuration));
    let result = catch_unwind(AssertUnwindSafe(|| run_phases(&mut world, &liars, random)))
        .unwrap_or_else(|panic| {
            let text = panic
                .downcast_ref::<String>()
                .map(String::as_str)
                .or(panic.downcast_ref::<&str>().copied());
            Err(Violation {
                property: Property::NoCrash,
                message: format!("panic: {}", text.unwrap_or_default()),
            })
        });
    RunReport {
        result,
        trace_digest: world.compute_trace_digest(),
        simulated_time: world.get_time(),
        completed_request_count: world
            .context
            .history
            .requests
            .iter()
            .filter(|command| command.completion.is_some())
            .count(),
        coverage: world.context.coverage,
    }
}

/// Most changes evict a faulty replica, if there is one.
fn draw_replacements(configuration: &mut Configuration, liars: &[usize], random: &mut SmallRng) {
    let twins = configuration.twins.iter().map(|twin| twin.to_index());
    let mut faulty_nodes = Vec::from_iter(twins.chain(liars.iter().copied()));
    for _ in 0..random.gen_range(1..=STAGE_COUNT) {
        let faulty_node = random.gen_ratio(3, 4).then(|| faulty_nodes.pop()).flatten();
        let node = faulty_node.unwrap_or_else(|| random.gen_range(0..configuration.replica_count));
        configuration.replacements.push(ReplicaId(node as u16));
    }
}

fn run_phases(world: &mut World, liars: &[usize], mut random: SmallRng) -> CheckResult {
    let mut attack_random = SmallRng::seed_from_u64(!world.context.configuration.seed);
    for node in liars {
        let misbehaviour_count = random.gen_range(1..=3);
        let misbehaviours =
            Misbehaviour::value_variants().choose_multiple(&mut random, misbehaviour_count);
        let attacks = Misbehaviour::PROGRESS_ATTACKS
            .into_iter()
            .filter(|_| attack_random.gen_ratio(1, 5));
        world.make_node_lie(
            *node,
            &Vec::from_iter(misbehaviours.copied().chain(attacks)),
        );
    }
    if world.context.configuration.client_count > 1 && random.gen_ratio(1, 3) {
        world.make_client_lie(
            1,
            choose_value(&mut random, ClientMisbehaviour::value_variants()),
        );
    }
    let skew_us = choose_value(&mut random, &[1, 1000, 20_000]);
    for node in &mut world.nodes {
        node.machine.clock_offset_us = random.gen_range(-skew_us..skew_us);
        node.machine.clock_rate_percent = choose_value(&mut random, &[100, 100, 100, 90, 110]);
    }
    let duration = Duration::from_millis(choose_value(&mut random, &FAULT_PHASE_MILLISECONDS));
    world.set_load(Some(duration / choose_value(&mut random, &REQUEST_COUNTS)));
    world.start_all_nodes()?;
    world.start_subscribers();
    let mut injector = FaultInjector::new(SmallRng::seed_from_u64(random.r#gen()));
    for stage in 0..STAGE_COUNT {
        separate_twins(world, &mut random);
        if (stage as usize) < world.context.configuration.replacements.len() {
            world.approve_replacement();
        }
        injector.run_faults(world, duration / STAGE_COUNT)?;
    }
    let has_lost_disk = world
        .nodes
        .iter()
        .any(|node| node.machine.is_wiped || node.machine.is_disk_damaged);
    let machines = world.nodes.iter().map(|node| &node.machine);
    let lost_count = machines
        .filter(|machine| {
            machine.is_wiped || machine.is_disk_damaged || machine.is_faulty(&world.context)
        })
        .count();
    if (has_lost_disk && lost_count > world.context.cluster.get_fault_limit())
        || random.gen_ratio(1, 3)
    {
        liars.iter().for_each(|node| world.stop_lying(*node));
    } else if !liars.is_empty() {
        world
            .context
            .coverage
            .increment(Counter::HealedWithByzantine);
    }
    world.heal_and_check()?;
    world.check_streams()
}

/// Lets each endpoint reach only one node of each pair of twins.
fn separate_twins(world: &mut World, random: &mut SmallRng) {
    for (twin_index, twin) in world
        .context
        .configuration
        .twins
        .clone()
        .into_iter()
        .enumerate()
    {
        world.context.coverage.increment(Counter::Twins);
        let hosts = [
            twin.to_index(),
            world.context.configuration.replica_count + twin_index,
        ]
        .map(Endpoint::Node);
        for other in world.list_endpoints() {
            let is_first_severed: bool = random.r#gen();
            world.get_link_faults(hosts[0], other).is_severed = is_first_severed;
            world.get_link_faults(hosts[1], other).is_severed = !is_first_severed;
        }
    }
}
