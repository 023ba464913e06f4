//! Wrong clocks, and primaries that misuse timestamps.

use kestrel_lab::simulator::{CheckResult, Counter, Crash, MessageKind, Verdict, World};
use kestrel_protocol::client::RequestOptions;
use kestrel_protocol::ids::{SessionId, Timestamp};

use crate::support::*;

const DAY_US: i64 = 24 * 3600 * 1_000_000;

fn complete_with_expiry(world: &mut World, expiry: Timestamp) -> CheckResult {
    let options = RequestOptions {
        expiry: Some(expiry),
        ..RequestOptions::default()
    };
    let request = world.submit_in_session(0, SessionId(0), options).unwrap();
    world.wait_for_completion(request).map(|_| ())
}

fn check_time_returns(world: &mut World, wrong_clock_count: usize, offset_us: i64) -> CheckResult {
    (0..wrong_clock_count).for_each(|node| world.set_clock_offset(node, offset_us));
    run_load(world, to_duration(4000))?;
    let wrong_timestamp = world.replay_history().last().unwrap().timestamp;
    assert!(wrong_timestamp.0 > world.get_wall_time().0 + offset_us as u64 / 2);

    (0..wrong_clock_count).for_each(|node| world.set_clock_offset(node, 0));
    world.run_for(to_duration(1500))?;
    let expired_count = world.get_count(Counter::CompletedAsExpired);
    complete_with_expiry(world, Timestamp(world.get_wall_time().0 + 5_000_000))?;

    assert_eq!(world.get_count(Counter::CompletedAsExpired), expired_count);
    assert!(world.replay_history().last().unwrap().timestamp <= world.get_wall_time());
    Ok(())
}

#[test]
fn time_returns_after_every_clock_has_run_a_day_ahead() {
    run_scenario(|world| check_time_returns(world, world.get_node_count(), DAY_US));
}

#[test]
fn time_returns_after_a_quorum_of_clocks_has_run_a_minute_ahead() {
    run_scenario(|world| {
        check_time_returns(world, world.get_cluster().get_quorum_size(), 60_000_000)
    });
}

#[test]
fn primary_with_a_slow_clock_cannot_step_time_back() {
    run_scenario(|world| {
        run_load(world, to_duration(50))?;
        world.set_clock_offset(world.get_primary(), -DAY_US);
        assert!(run_load(world, to_duration(3000))? > 1000);
        assert!(
            world
                .replay_history()
                .is_sorted_by_key(|request| request.timestamp)
        );
        Ok(())
    });
}

/// The first primary after the outage has a slow clock, and so would repeat the last timestamp or go back.
#[test]
fn request_does_not_execute_a_minute_after_its_expiry() {
    for offset_us in [-60_500_000, -120_000_000] {
        run_scenario(|world| {
            let next_primary = get_backup(world, 1);
            crash_all_nodes(world)?;
            let expiry = Some(Timestamp(world.get_wall_time().0 + 1_000_000));
            let options = RequestOptions {
                expiry,
                ..RequestOptions::default()
            };
            let request = world.submit_in_session(0, SessionId(0), options).unwrap();

            world.run_for(to_duration(60_000))?;
            world.set_clock_offset(next_primary, offset_us);
            world.start_all_nodes()?;
            world.wait_for_completion(request)?;
            assert_eq!(world.get_count(Counter::CompletedAsExpired), 1);
            Ok(())
        });
    }
}

#[test]
fn lying_primary_cannot_step_time_back_within_the_skew() {
    run_scenario(|world| {
        complete_requests(world, 1)?;
        world.run_for(to_duration(5))?;
        world.mark_faulty(world.get_primary());
        let timestamp = world.replay_history()[0].timestamp;
        let backups = list_backups(world);

        let content = create_next_batch(world, Timestamp(timestamp.0 - 1));
        let parent = content.parent;
        inject_proposal(world, &backups, content);
        world.run_for(to_duration(20))?;
        for node in backups {
            assert_eq!(world.get_synced_state(node).tip, parent);
        }
        Ok(())
    });
}

#[test]
fn lying_primary_cannot_order_a_request_under_a_stale_timestamp() {
    run_scenario(|world| {
        complete_requests(world, 1)?;
        world.mark_faulty(world.get_primary());
        world.set_interceptor(|packet| match packet.payload.get_kind() {
            MessageKind::Submission => Verdict::Hold,
            _ => Verdict::Deliver,
        });
        world.submit_request(0);
        world.run_for(to_duration(5))?;
        for node in 0..world.get_node_count() {
            world.set_clock_offset(node, 60_000_000);
        }

        let timestamp = world.replay_history()[0].timestamp;
        let mut content = create_next_batch(world, timestamp);
        let parent = content.parent;
        content
            .envelopes
            .extend(get_envelope(&world.get_held_packets()[0]).cloned());
        inject_proposal(world, &list_backups(world), content);
        world.run_for(to_duration(20))?;
        assert_eq!(world.get_synced_state(get_backup(world, 1)).tip, parent);
        Ok(())
    });
}

/// Batches without a quorum become final after the outage, and their time would count against the sessions' leases.
#[test]
fn batch_time_stops_without_a_quorum_even_under_a_long_progress_timeout() {
    run_configured_scenario(
        |configuration| {
            configuration.timing.progress_timeout = to_duration(7000);
            // An acknowledgement would add a batch.
            configuration.tuning.acknowledgement_delay = to_duration(600_000);
        },
        |world| {
            complete_requests(world, 1)?;
            let primary = world.get_primary();
            let initial_sequence = get_running_status(world, primary).executed_sequence;
            for distance in 1..=world.get_cluster().get_fault_limit() + 1 {
                world.crash_node(get_backup(world, distance), Crash::PowerLoss)?;
            }

            // The second idle batch is the last one that the primary may propose.
            world.run_for(to_duration(2010))?;
            let expected_sequence = get_running_status(world, primary).executed_sequence;
            world.run_for(to_duration(3990))?;
            let sequence = get_running_status(world, primary).executed_sequence;
            assert_eq!(sequence, expected_sequence);
            assert!(
                sequence.0 - initial_sequence.0 <= 2,
                "{initial_sequence} to {sequence}"
            );
            Ok(())
        },
    );
}
