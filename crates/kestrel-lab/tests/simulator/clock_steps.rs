//! Batch time follows a step of the clocks only if a quorum of them has made it (rule F4).

use kestrel_book::{
    ClientOrderId, NewOrder, Operation, OperationResult, Price, Quantity, Side, TimeInForce,
};
use kestrel_lab::simulator::check::history::FinalOutcome;
use kestrel_lab::simulator::{Configuration, Endpoint, MessageKind, Payload, Verdict, World};
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::codec;
use kestrel_protocol::ids::Timestamp;
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::status::ReplicaState;

use crate::support::*;

const SECOND_US: i64 = 1_000_000;
const DAY_US: i64 = 86_400 * SECOND_US;
const ORDER_ID: ClientOrderId = ClientOrderId(1);

fn execute_operation(world: &mut World, operation: Operation) -> OperationResult {
    let request = world.submit_operation(0, codec::encode(&operation));
    match world.wait_for_completion(request).unwrap().outcome {
        FinalOutcome::Executed { result, .. } => codec::decode(&result).unwrap(),
        outcome => panic!("expected an executed request, got {outcome:?}"),
    }
}

fn start_with_day_order(seed: u64) -> World {
    let configuration = Configuration {
        seed,
        limits: Limits::default(),
        ..Configuration::new(7)
    };
    let mut world = World::start(configuration).unwrap();
    let symbol = "CLOCK".parse().unwrap();
    let order = NewOrder {
        time_in_force: TimeInForce::Day,
        ..NewOrder::new(ORDER_ID, symbol, Side::Buy, Some(Price(100)), Quantity(10))
    };
    assert!(execute_operation(&mut world, Operation::New(order)).is_accepted());
    world.run_for(to_duration(10)).unwrap();
    world
}

fn is_order_resting(world: &mut World) -> bool {
    execute_operation(world, Operation::GetOrder(ORDER_ID)).is_accepted()
}

/// Offsets the clocks of `nodes` for `duration_ms`, while client 1 has a request pending.
fn step_clocks(world: &mut World, nodes: &[usize], offset_us: i64, duration_ms: u64) {
    for &node in nodes {
        world.set_clock_offset(node, offset_us);
    }
    world.submit_operation(1, codec::encode(&Operation::GetOrder(ORDER_ID)));
    world.run_for(to_duration(duration_ms)).unwrap();
    for &node in nodes {
        world.set_clock_offset(node, 0);
    }
}

/// Makes every heartbeat show a clock that is wrong by `offset_us`, until the interceptor is replaced. Only the clock
/// checks can then refuse that time.
fn offset_heartbeat_clocks(world: &mut World, offset_us: i64) {
    let true_time = world.get_wall_time();
    world.set_interceptor(move |packet| {
        if let Payload::Peer(PeerMessage::Heartbeat(heartbeat)) = &mut packet.payload
            && heartbeat.wall_time.0.abs_diff(true_time.0) < offset_us.unsigned_abs() / 2
        {
            heartbeat.wall_time.0 = heartbeat.wall_time.0.saturating_add_signed(offset_us);
        }
        Verdict::Deliver
    });
    world.run_for(to_duration(25)).unwrap();
}

/// Asserts that the day order rests, and that no request has executed at a wrong time.
fn assert_step_had_no_effect(world: &mut World, label: &str) {
    assert!(is_order_resting(world), "{label}: the order has expired");
    let now = world.get_wall_time();
    for request in world.replay_history() {
        let error_us = request.timestamp.0.abs_diff(now.0);
        assert!(
            error_us < 10 * SECOND_US as u64,
            "{label}: a request's timestamp is wrong by {error_us} us"
        );
    }
}

#[test]
fn three_wrong_clocks_do_not_move_batch_time() {
    for offset_us in [DAY_US, -DAY_US, 30 * SECOND_US, -30 * SECOND_US] {
        for seed in 0..40 {
            let mut world = start_with_day_order(seed);
            let nodes = [0, 1, 2].map(|distance| get_backup(&world, distance));
            step_clocks(&mut world, &nodes, offset_us, 100);
            assert_step_had_no_effect(&mut world, &format!("offset {offset_us} us, seed {seed}"));
        }
    }
}

/// The primary and its successor use the wrong replica's time, and the successor ignores two correct reports.
#[test]
fn two_byzantine_replicas_and_one_wrong_clock_do_not_move_batch_time() {
    for offset_us in [-DAY_US, DAY_US] {
        let mut world = start_with_day_order(0);
        let impaired_node = get_backup(&world, 4);
        world.set_clock_offset(impaired_node, offset_us);
        world
            .wait_until("the replica reports its wrong clock", |world| {
                get_running_status(world, impaired_node).state == ReplicaState::Impaired
            })
            .unwrap();
        assert!(is_order_resting(&mut world));
        world.run_for(to_duration(50)).unwrap();

        let faulty_nodes = [world.get_primary(), get_backup(&world, 1)];
        for node in faulty_nodes {
            world.mark_faulty(node);
        }
        let ignored_sources = [2, 3].map(|distance| Endpoint::Node(get_backup(&world, distance)));
        drop_packets(&mut world, move |packet| {
            packet.payload.get_kind() == MessageKind::ViewChange
                && ignored_sources.contains(&packet.source)
        });

        step_clocks(&mut world, &faulty_nodes, offset_us, 10);
        assert_step_had_no_effect(&mut world, &format!("offset {offset_us} us"));
    }
}

#[test]
fn batch_time_follows_a_quorum_of_clocks_without_a_view_change() {
    let mut world = start_with_day_order(0);
    let primary = world.get_primary();
    for distance in 0..5 {
        world.set_clock_offset(get_backup(&world, distance), DAY_US);
    }

    assert!(!is_order_resting(&mut world));
    assert_eq!(world.get_primary(), primary);
}

#[test]
fn backup_with_a_wrong_clock_votes_for_a_clock_check_but_not_for_its_step() {
    for has_wrong_heartbeats in [false, true] {
        let mut world = start_with_day_order(0);
        let backup = get_backup(&world, 1);
        world.mark_faulty(world.get_primary());
        if has_wrong_heartbeats {
            offset_heartbeat_clocks(&mut world, DAY_US);
        }
        world.set_clock_offset(backup, DAY_US);
        let wrong_time = Timestamp(world.get_wall_time().0 + DAY_US as u64);

        let timestamp = world.replay_history()[0].timestamp;
        let mut clock_check = create_next_batch(&world, timestamp);
        clock_check.kind = BatchKind::ClockCheck {
            time: wrong_time,
            is_second: false,
        };
        let mut step = create_next_batch(&world, wrong_time);
        let check_point = inject_proposal(&mut world, &[backup], clock_check);
        step.parent = check_point;
        inject_proposal(&mut world, &[backup], step);

        world.run_for(to_duration(20)).unwrap();
        assert_eq!(world.get_synced_state(backup).tip, check_point);
    }
}

#[test]
fn wrong_clocks_do_not_move_batch_time_across_a_power_loss() {
    for offset_us in [DAY_US, -DAY_US] {
        for (distances, crash_ms) in [([0, 1, 2], 30), ([0, 3, 6], 1), ([1, 2, 3], 400)] {
            let mut world = start_with_day_order(crash_ms);
            let nodes = distances.map(|distance| get_backup(&world, distance));
            step_clocks(&mut world, &nodes, offset_us, crash_ms);
            crash_all_nodes(&mut world).unwrap();
            for node in nodes {
                world.set_clock_offset(node, offset_us);
            }
            world.start_all_nodes().unwrap();
            step_clocks(&mut world, &nodes, offset_us, 1000);
            let label = format!("offset {offset_us} us, {distances:?}, crash at {crash_ms} ms");
            assert_step_had_no_effect(&mut world, &label);
            world.heal_and_check().unwrap();
        }
    }
}

fn list_nodes(world: &World, distances: &[usize]) -> Vec<usize> {
    let get_node = |distance: &usize| get_backup(world, *distance);
    distances.iter().map(get_node).collect()
}

/// Up to seven clocks are wrong at some time, but never a quorum at once.
#[test]
fn successive_groups_of_wrong_clocks_do_not_move_batch_time() {
    let schedules: [&[&[usize]]; 5] = [
        &[&[0, 1, 2], &[0, 2, 3]],
        &[&[0, 1, 2], &[0, 1, 2, 3]],
        &[&[0, 1, 2], &[0, 3, 4]],
        &[&[0, 1, 2], &[0, 3, 4], &[0, 5, 6]],
        &[&[0, 1, 2], &[0, 3, 4], &[0, 1, 2], &[0, 3, 4]],
    ];
    for has_wrong_heartbeats in [false, true] {
        for duration_ms in [100, 3, 20, 50, 150, 600] {
            for schedule in schedules {
                let mut world = start_with_day_order(duration_ms);
                let groups = Vec::from_iter(schedule.iter().map(|group| list_nodes(&world, group)));
                if has_wrong_heartbeats {
                    offset_heartbeat_clocks(&mut world, DAY_US);
                }
                for nodes in &groups {
                    step_clocks(&mut world, nodes, DAY_US, duration_ms);
                }
                world.set_interceptor(|_| Verdict::Deliver);
                assert_step_had_no_effect(&mut world, &format!("{groups:?} for {duration_ms} ms"));
            }
        }
    }
}

/// Backups 3 and 4 are paused while the first group is wrong, so they first read the clock check with wrong clocks.
#[test]
fn delayed_group_of_wrong_clocks_does_not_move_batch_time() {
    for has_wrong_heartbeats in [false, true] {
        for offset_us in [DAY_US, -DAY_US] {
            for seed in 0..8 {
                let mut world = start_with_day_order(seed);
                let groups = [[0, 1, 2], [0, 3, 4]].map(|group| list_nodes(&world, &group));
                if has_wrong_heartbeats {
                    offset_heartbeat_clocks(&mut world, offset_us);
                }
                for &node in &groups[1][1..] {
                    world.pause_node(node);
                }
                step_clocks(&mut world, &groups[0], offset_us, 20);
                for &node in &groups[1][1..] {
                    world.set_clock_offset(node, offset_us);
                    world.resume_node(node).unwrap();
                }
                step_clocks(&mut world, &groups[1], offset_us, 100);
                world.set_interceptor(|_| Verdict::Deliver);
                assert_step_had_no_effect(
                    &mut world,
                    &format!("offset {offset_us} us, seed {seed}"),
                );
            }
        }
    }
}

/// Lets the next primary see the reports of `nodes`, and of only two other replicas.
fn favor_reports(world: &mut World, nodes: &[usize]) {
    let others = (0..world.get_node_count())
        .rev()
        .filter(|node| !nodes.contains(node));
    let ignored_sources = Vec::from_iter(others.take(2).map(Endpoint::Node));
    drop_packets(world, move |packet| {
        packet.payload.get_kind() == MessageKind::ViewChange
            && ignored_sources.contains(&packet.source)
    });
}

/// Returns whether every request has executed at a time that the skew permits.
fn are_timestamps_within_skew(world: &mut World, start_time: Timestamp) -> bool {
    let skew_max_us = world.get_cluster().get_limits().clock_skew_max_us;
    let range_us = start_time.0 - skew_max_us..=world.get_wall_time().0 + skew_max_us;
    (world.replay_history().iter()).all(|request| range_us.contains(&request.timestamp.0))
}

#[test]
fn clocks_that_are_seconds_ahead_need_a_quorum_to_move_batch_time() {
    for (count, offset_ms) in [(3, 3500), (3, 2600), (4, 3500)] {
        for duration_ms in [100, 400] {
            let mut world = start_with_day_order(0);
            let start_time = world.get_wall_time();
            let nodes = list_nodes(&world, &Vec::from_iter(0..count));
            favor_reports(&mut world, &nodes);
            step_clocks(&mut world, &nodes, offset_ms * 1000, duration_ms);
            assert!(is_order_resting(&mut world));
            assert!(
                are_timestamps_within_skew(&mut world, start_time),
                "{count} clocks, {offset_ms} ms ahead for {duration_ms} ms"
            );
        }
    }
}

#[test]
fn three_wrong_clocks_do_not_choose_the_first_timestamp() {
    for offset_us in [DAY_US, -DAY_US] {
        let mut world = World::new(Configuration::new(7));
        let nodes = [0, 1, 2];
        favor_reports(&mut world, &nodes);
        for node in nodes {
            world.set_clock_offset(node, offset_us);
        }
        world.start_all_nodes().unwrap();
        world.run_for(to_duration(1200)).unwrap();
        for node in nodes {
            world.set_clock_offset(node, 0);
        }
        world
            .wait_until("the sessions are open", World::are_sessions_open)
            .unwrap();
        let now = world.get_wall_time();
        for timestamp in world.list_timestamps() {
            assert!(
                timestamp == Timestamp(0) || timestamp.0.abs_diff(now.0) < 60 * SECOND_US as u64,
                "offset {offset_us} us: {timestamp:?} at {now:?}"
            );
        }
    }
}

#[test]
#[should_panic(expected = "known issue: five wrong clocks have expired a day order")]
fn known_issue_quorum_of_wrong_clocks_expires_day_orders() {
    let mut world = start_with_day_order(0);
    let nodes = list_nodes(&world, &[0, 1, 2, 3, 4]);
    step_clocks(&mut world, &nodes, DAY_US, 300);
    assert!(
        is_order_resting(&mut world),
        "known issue: five wrong clocks have expired a day order"
    );
}
