//! With the production limits and timers, a correct primary is not suspected, and an unfair one is replaced in a second.

use std::time::Duration;

use kestrel_lab::byzantine::Misbehaviour;
use kestrel_lab::simulator::check::history::FinalOutcome;
use kestrel_lab::simulator::{
    CheckResult, ClientMisbehaviour, Configuration, Counter, Endpoint, Verdict, Violation, World,
};
use kestrel_protocol::cluster::Limits;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::support::*;

/// Most of one term.
const OBSERVATION_DURATION: Duration = to_duration(5000);
const REPLACEMENT_TIME_MAX: Duration = to_duration(1000);
/// With [`DENSE_LOAD_INTERVAL`], each sends about 14 requests/s.
const LARGE_CLIENT_COUNT: usize = 200;
const DENSE_LOAD_INTERVAL: Option<Duration> = Some(Duration::from_micros(500));

fn use_production_limits(configuration: &mut Configuration, client_count: usize) {
    configuration.limits = Limits::default();
    configuration.client_count = client_count;
}

/// Runs `disturb` under a dense load. Requires that no replica times the view out, and that the load is served.
fn check_no_suspicion(
    adjust: impl Fn(&mut Configuration),
    disturb: impl Fn(&mut World) -> CheckResult,
) {
    run_configured_scenario(adjust, |world| {
        let suspicions = list_suspicions(world);
        world.set_load(DENSE_LOAD_INTERVAL);
        disturb(world)?;

        assert_eq!(list_suspicions(world), suspicions);
        assert!(
            count_completions(world) > 500,
            "{}",
            count_completions(world)
        );
        Ok(())
    });
}

#[test]
fn lossy_network_does_not_make_a_correct_primary_suspect() {
    check_no_suspicion(
        |configuration| use_production_limits(configuration, 16),
        |world| {
            for source in world.list_endpoints() {
                for target in world.list_endpoints() {
                    world.get_link_faults(source, target).loss_probability = 0.001;
                }
            }
            world.run_for(OBSERVATION_DURATION)
        },
    );
}

#[test]
fn slow_syncs_do_not_make_a_correct_primary_suspect() {
    check_no_suspicion(
        |configuration| use_production_limits(configuration, 16),
        |world| {
            for node in 0..world.get_node_count() {
                world.set_extra_sync_delay(node, to_duration(10));
            }
            world.run_for(OBSERVATION_DURATION)?;
            assert!(count_completions(world) > 10_000);
            Ok(())
        },
    );
}

/// One machine after another stalls for 10 to 40 ms, about 20 times per second.
fn run_with_stalls(world: &mut World) -> CheckResult {
    let mut random = SmallRng::seed_from_u64(1);
    let end = world.get_time() + OBSERVATION_DURATION;
    while world.get_time() < end {
        let node = random.gen_range(0..world.get_node_count());
        world.pause_node(node);
        world.run_for(to_duration(random.gen_range(10..=40)))?;
        world.resume_node(node)?;
        world.run_for(to_duration(random.gen_range(1..=50)))?;
    }
    assert!(world.get_count(Counter::ForwardedEnvelope) > 0);
    Ok(())
}

#[test]
fn stalls_of_single_machines_do_not_make_a_correct_primary_suspect() {
    check_no_suspicion(
        |configuration| use_production_limits(configuration, 16),
        run_with_stalls,
    );
}

#[test]
fn hundreds_of_small_clients_do_not_make_a_correct_primary_suspect() {
    check_no_suspicion(
        |configuration| use_production_limits(configuration, LARGE_CLIENT_COUNT),
        run_with_stalls,
    );
}

/// The executors finish about half of the offered load.
#[test]
fn overload_does_not_make_a_correct_primary_suspect() {
    check_no_suspicion(
        |configuration| {
            use_production_limits(configuration, LARGE_CLIENT_COUNT);
            configuration.execution_delay_per_kib = to_duration(3);
        },
        |world| {
            world.set_load(Some(Duration::from_micros(100)));
            world.run_for(OBSERVATION_DURATION)?;
            assert!(world.get_count(Counter::ForwardedEnvelope) > 0);
            Ok(())
        },
    );
}

/// A full batch executes in 64 ms. The flood reaches the primary directly, or only as the backups' forwards.
#[test]
fn flood_of_costly_requests_does_not_make_a_correct_primary_suspect() {
    for is_forwarded in [false, true] {
        check_no_suspicion(
            |configuration| {
                use_production_limits(configuration, 16);
                configuration.execution_delay_per_kib = to_duration(1);
            },
            |world| {
                world.make_client_lie(1, ClientMisbehaviour::Flood);
                let primary = Endpoint::Node(world.get_primary());
                let backups = list_backups(world);
                let mut flood_count = 0;
                world.set_interceptor(move |packet| {
                    if is_forwarded
                        && packet.source == Endpoint::Client(1)
                        && packet.target == primary
                        && get_envelope(packet).is_some_and(|envelope| envelope.get_size() > 10_000)
                    {
                        flood_count += 1;
                        packet.target = Endpoint::Node(backups[flood_count % backups.len()]);
                    }
                    Verdict::Deliver
                });
                world.run_for(OBSERVATION_DURATION)
            },
        );
    }
}

/// Makes the primary lie beside `client_count` clients, after `prepare`.
fn check_replacement(
    client_count: usize,
    misbehaviour: Misbehaviour,
    prepare: impl Fn(&mut World),
) {
    run_configured_scenario(
        |configuration| use_production_limits(configuration, client_count),
        |world| {
            world.set_load(DENSE_LOAD_INTERVAL);
            world.run_for(to_duration(300))?;
            let view = world.get_view();
            let start = world.get_time();
            world.make_node_lie(world.get_primary(), &[misbehaviour]);
            prepare(world);
            while world.get_view() == view {
                assert!(
                    world.get_time() - start < REPLACEMENT_TIME_MAX,
                    "{misbehaviour:?} is not detected"
                );

                world.run_for(to_duration(10))?;
            }
            Ok(())
        },
    );
}

#[test]
fn primary_that_censors_or_delays_one_client_one_session_or_cancels_is_replaced() {
    use Misbehaviour::*;
    for misbehaviour in [
        Censorship,
        SelectiveDelay,
        SessionCensorship,
        SessionDelay,
        CancelCensorship,
        CancelDelay,
    ] {
        check_replacement(8, misbehaviour, |_| {});
    }
}

#[test]
fn primary_that_censors_or_delays_a_sparse_client_among_hundreds_is_replaced() {
    for misbehaviour in [Misbehaviour::Censorship, Misbehaviour::SelectiveDelay] {
        check_replacement(LARGE_CLIENT_COUNT, misbehaviour, |_| {});
    }
}

#[test]
fn primary_cannot_suspend_the_watches_with_an_order_of_a_distant_sequence() {
    check_replacement(8, Misbehaviour::Censorship, |world| {
        let mut content = create_next_batch(world, world.get_wall_time());
        content.parent.sequence.0 = 1 << 40;
        inject_proposal(world, &list_backups(world), content);
    });
}

#[test]
fn primary_that_imitates_a_stall_of_30_ms_in_every_40_is_replaced() {
    run_configured_scenario(
        |configuration| use_production_limits(configuration, 8),
        |world| {
            let view = world.get_view();
            let primary = world.get_primary();
            world.set_load(DENSE_LOAD_INTERVAL);
            for _ in 0..25 {
                world.run_for(to_duration(10))?;
                world.pause_node(primary);
                world.run_for(to_duration(30))?;
                world.resume_node(primary)?;
            }
            assert!(world.get_view() > view);
            Ok(())
        },
    );
}

/// Pauses the primary for each of `durations_ms` in turn, and returns which of the pauses have ended its view.
fn run_primary_pauses(world: &mut World, durations_ms: &[u64]) -> Result<Vec<bool>, Violation> {
    world.set_load(DENSE_LOAD_INTERVAL);
    let run_pause = |duration_ms: &u64| {
        world.run_for(to_duration(200))?;
        let (primary, view) = (world.get_primary(), world.get_view());
        world.pause_node(primary);
        world.run_for(to_duration(*duration_ms))?;
        let is_replaced = world.get_view() > view;
        world.resume_node(primary)?;
        Ok(is_replaced)
    };
    durations_ms.iter().map(run_pause).collect()
}

#[test]
fn silent_primary_is_replaced_within_45_ms_unless_primaries_have_stalled_before() {
    for (durations_ms, expected) in [
        ([45, 70, 90], [true, false, true]),
        ([30, 55, 90], [false, false, true]),
    ] {
        run_configured_scenario(
            |configuration| use_production_limits(configuration, 16),
            |world| {
                assert_eq!(run_primary_pauses(world, &durations_ms)?, expected);
                Ok(())
            },
        );
    }
}

#[test]
#[should_panic(expected = "known issue: the primary reorders pending requests")]
fn known_issue_primary_orders_a_later_request_first() {
    run_scenario(|world| {
        let view = world.get_view();
        world.make_node_lie(world.get_primary(), &[Misbehaviour::SelectiveDelay]);
        let first = world.submit_request(0);
        world.run_for(to_duration(5))?;
        let mut positions = Vec::new();
        for request in [first, world.submit_request(1)] {
            match world.wait_for_completion(request)?.outcome {
                FinalOutcome::Executed { position, .. } => positions.push(position),
                outcome => panic!("{outcome:?} has no position"),
            }
        }
        assert_eq!(world.get_view(), view);
        assert!(
            positions.is_sorted(),
            "known issue: the primary reorders pending requests"
        );
        Ok(())
    });
}

#[test]
fn suspicions_of_single_backups_at_different_times_do_not_add_up() {
    run_scenario(|world| {
        let (primary, view) = (Endpoint::Node(world.get_primary()), world.get_view());
        for distance in 1..=world.get_cluster().get_fault_limit() + 1 {
            let backup = Endpoint::Node(get_backup(world, distance));
            world.get_link_faults(primary, backup).is_blocked = true;
            world.run_for(to_duration(150))?;
            world.heal_network();
            world.run_for(to_duration(2000))?;
        }
        assert_eq!(world.get_view(), view);
        Ok(())
    });
}

#[test]
#[should_panic(expected = "known issue: a stall of 45 ms has replaced a correct primary")]
fn known_issue_first_short_stall_replaces_a_correct_primary() {
    let mut configuration = Configuration::new(7);
    use_production_limits(&mut configuration, 16);
    let mut world = World::start(configuration).unwrap();
    let is_replaced = run_primary_pauses(&mut world, &[45]).unwrap()[0];
    assert!(
        !is_replaced,
        "known issue: a stall of 45 ms has replaced a correct primary"
    );
}
