//! Power loss, damage, full disks and failing syncs.

use kestrel_lab::simulator::{CheckResult, Configuration, Counter, Crash, World};
use kestrel_protocol::status::ReplicaState;

use crate::support::*;

/// Disk operations that the sweep covers. They include segment switches, renames and several checkpoints.
const SWEPT_OPERATION_COUNT: u64 = 200;

fn is_fenced(world: &World, node: usize) -> bool {
    get_running_status(world, node).state == ReplicaState::Fenced
}

fn run_power_loss(success_count: u64) -> Result<World, kestrel_lab::simulator::Violation> {
    let mut configuration = Configuration::new(4);
    (
        configuration.seed,
        configuration.limits.checkpoint_log_bytes,
    ) = (success_count, 1500);
    let mut world = World::start(configuration)?;
    (0..4).for_each(|node| world.schedule_crash(node, Crash::PowerLoss, success_count));
    world.set_load(LOAD_INTERVAL);
    world.wait_until("a node loses power", |world| {
        (0..4).any(|node| !world.is_running(node))
    })?;
    crash_all_nodes(&mut world)?;
    world.heal_and_check()?;
    Ok(world)
}

/// This includes each step of storing a checkpoint, its proof and the renames that publish them.
#[test]
fn power_loss_at_every_disk_operation_loses_nothing_and_fences_nobody() {
    for success_count in 0..SWEPT_OPERATION_COUNT {
        let world = run_power_loss(success_count)
            .unwrap_or_else(|error| panic!("operation {success_count}: {error}"));
        assert_eq!(world.get_count(Counter::Rejoined), 0);
        if success_count == SWEPT_OPERATION_COUNT - 1 {
            assert!(
                world.get_count(Counter::CheckpointStable) >= 8,
                "the sweep covers two checkpoints at each node"
            );
        }
    }
}

#[test]
fn power_loss_at_every_operation_of_recovery_loses_nothing() {
    run_scenario(|world| {
        let node = get_backup(world, 1);
        for success_count in 0.. {
            run_load(world, to_duration(20))?;
            world.crash_node(node, Crash::Kill)?;
            world.schedule_crash(node, Crash::PowerLoss, success_count);
            world.start_node(node)?;
            if world.is_running(node) {
                break;
            }
            world.start_node(node)?;
            wait_for_catch_up(world, node)?;
        }
        assert!(world.get_count(Counter::CrashInRecovery) > 2);
        Ok(())
    });
}

/// The ledgers lag by different amounts, and the checkers require identical checkpoints.
#[test]
fn background_snapshots_stay_aligned_with_their_sequence() {
    run_configured_scenario(
        |configuration| configuration.ledger_delay = to_duration(40),
        |world| {
            for _ in 0..3 {
                run_load(world, to_duration(300))?;
                crash_all_nodes(world)?;
                world.start_all_nodes()?;
            }
            assert!(world.get_count(Counter::CheckpointStable) > 3 * world.get_node_count() as u64);
            Ok(())
        },
    );
}

fn restart_with_flipped_log_bit(world: &mut World, node: usize) -> CheckResult {
    world.crash_node(node, Crash::Kill)?;
    let files = world.get_disk(node).read_files();
    let (path, contents) = files
        .iter()
        .find(|(path, _)| path.ends_with(".wal"))
        .expect("the log has a segment");
    // One of the first frames, which later frames prove to have been synced.
    let mut block_offsets = (3 * 512..contents.len()).step_by(512);
    let offset = block_offsets.find(|offset| contents[*offset..].starts_with(b"KSTLFRAM"));
    world.flip_bit(node, path, 8 * (offset.expect("the log has frames") + 40));
    world.start_node(node)
}

#[test]
fn flipped_bit_in_the_middle_of_the_log_fences_and_a_torn_tail_does_not() {
    run_scenario(|world| {
        complete_requests(world, 3)?;
        let (damaged, torn) = (get_backup(world, 1), get_backup(world, 2));
        world.schedule_crash(torn, Crash::PowerLoss, 0);
        complete_requests(world, 1)?;
        assert!(!world.is_running(torn));
        world.start_node(torn)?;
        assert!(!is_fenced(world, torn));
        restart_with_flipped_log_bit(world, damaged)?;
        assert!(is_fenced(world, damaged));
        wait_for_catch_up(world, damaged)
    });
}

fn check_stop_on_disk_error(inject_error: impl Fn(&mut World, usize)) {
    run_scenario(|world| {
        let node = world.get_primary();
        inject_error(world, node);
        world.set_load(LOAD_INTERVAL);
        world.wait_until("the node stops", |world| !world.is_running(node))?;
        assert_eq!(world.get_count(Counter::StoppedOnDiskError), 1);
        assert!(run_load(world, to_duration(200))? > 50);
        world.repair_disk(node);
        world.start_node(node)?;
        wait_for_catch_up(world, node)?;
        crash_all_nodes(world)
    });
}

#[test]
fn full_disk_stops_the_replica_and_keeps_its_data() {
    check_stop_on_disk_error(|world, node| world.fill_disk(node, 100));
}

#[test]
fn failed_fsync_stops_the_replica_and_keeps_its_promises() {
    check_stop_on_disk_error(|world, node| world.schedule_sync_error(node, 5));
}

#[test]
fn old_disk_is_detected_and_fenced() {
    run_scenario(|world| {
        let node = get_backup(world, 1);
        let image = world.get_disk(node).copy_image();
        complete_requests(world, 3)?;
        world.roll_back_disk(node, image)?;
        world.start_node(node)?;
        world.wait_until("the node is fenced", |world| is_fenced(world, node))?;
        wait_for_catch_up(world, node)?;
        assert_eq!(world.get_count(Counter::OldDiskUndetected), 0);
        Ok(())
    });
}

#[test]
fn every_disk_is_replaced_in_turn_under_load() {
    run_scenario(|world| {
        world.set_load(Some(to_duration(10)));
        for node in 0..world.get_node_count() {
            world.wipe_disk(node)?;
            world.start_node(node)?;
            wait_for_catch_up(world, node)?;
            world.run_for(to_duration(20))?;
        }
        assert_eq!(
            world.get_count(Counter::Rejoined),
            world.get_node_count() as u64
        );
        Ok(())
    });
}

#[test]
fn more_than_f_lost_disks_stall_the_cluster_without_a_wrong_answer() {
    run_scenario(|world| {
        complete_requests(world, 3)?;
        (0..=world.get_cluster().get_fault_limit()).try_for_each(|node| world.wipe_disk(node))?;
        world.start_all_nodes()?;
        assert_eq!(run_load(world, to_duration(1000))?, 0);
        assert!(is_fenced(world, 0));
        Ok(())
    });
}
