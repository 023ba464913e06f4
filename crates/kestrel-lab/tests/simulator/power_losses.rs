//! Power losses of random subsets of the replicas, beside slow syncs and `f` liars.

use clap::ValueEnum;
use kestrel_lab::byzantine::Misbehaviour;
use kestrel_lab::simulator::{CheckResult, Configuration, Counter, Crash, World};
use rand::rngs::SmallRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::support::*;

const SEED_COUNT: u64 = 12;
const ROUND_COUNT: usize = 25;

fn choose_value<T: Copy>(random: &mut SmallRng, choices: &[T]) -> T {
    *choices.choose(random).unwrap()
}

fn create_world(random: &mut SmallRng) -> World {
    use Misbehaviour::{DoubleVote, Equivocation, FalseReport};
    let mut configuration = Configuration::generate(random.r#gen(), 7, random);
    configuration.sync_delay = to_duration(choose_value(random, &[1, 4, 10]));
    let mut world = World::new(configuration);
    for node in (0..7).choose_multiple(random, 2) {
        let mut misbehaviours = vec![
            choose_value(random, Misbehaviour::value_variants()),
            choose_value(random, &[DoubleVote, Equivocation, FalseReport]),
        ];
        misbehaviours.sort();
        misbehaviours.dedup();
        world.make_node_lie(node, &misbehaviours);
    }
    world.set_load(Some(to_duration(10)));
    world
}

/// Cuts the power right after a completion, when the fewest replicas have stored that request.
fn run_until_power_loss(world: &mut World, random: &mut SmallRng) -> CheckResult {
    world.start_all_nodes()?;
    for node in 0..world.get_node_count() {
        world.set_extra_sync_delay(node, to_duration(choose_value(random, &[0, 0, 0, 5, 25])));
    }
    let previous_count = count_completions(world);
    let timeout = to_duration(choose_value(random, &[3, 20, 300, 300]));
    world.run_until(timeout, |world| count_completions(world) > previous_count)?;

    let probability = choose_value(random, &[0.2, 0.5, 1.0]);
    (0..world.get_node_count())
        .filter(|_| random.gen_bool(probability))
        .try_for_each(|node| world.crash_node(node, Crash::PowerLoss))
}

#[test]
fn repeated_power_losses_lose_nothing() {
    let (mut completion_count, mut unsynced_count) = (0, 0);
    for seed in 0..SEED_COUNT {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut world = create_world(&mut random);
        let result =
            (0..ROUND_COUNT).try_for_each(|_| run_until_power_loss(&mut world, &mut random));
        completion_count += count_completions(&world) as u64;
        unsynced_count += world.get_count(Counter::CrashWithUnsyncedRecords);
        if let Err(violation) = result.and_then(|()| world.heal_and_check()) {
            panic!("seed {seed}: {violation}");
        }
    }
    assert!(completion_count.min(unsynced_count) > 10 * SEED_COUNT);
}
