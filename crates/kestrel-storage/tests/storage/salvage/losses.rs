//! What no disk holds is named, and the cluster restarts from the history before it.

use std::sync::Arc;
use std::time::Duration;

use kestrel_book::Book;
use kestrel_lab::simulator::Crash;
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind};
use kestrel_protocol::ids::{ReplicaId, RulesVersion, Sequence};
use kestrel_protocol::state_machine::NoEvents;
use kestrel_storage::{Disk, PossibleLoss};

use super::venue::{REPLICA_COUNT, Venue};

/// Returns the final batches, of which the one at the returned index is damaged alike on all disks.
fn destroy_final_batch(venue: &mut Venue) -> (Vec<Arc<Batch>>, usize) {
    let batches = venue.read_final_batches(0);
    let index = batches.len() - 2;
    for node in 0..REPLICA_COUNT {
        assert!(venue.damage_logged_batch(node, &batches[index], 20) > 0);
    }
    (batches, index)
}

fn check_restart_at(venue: &Venue, node: usize, recovered: &[Arc<Batch>]) {
    let last = recovered.last().unwrap();
    let recovery_batch = BatchContent {
        parent: last.get_point(),
        timestamp: last.timestamp,
        kind: BatchKind::Recovery(RulesVersion::CURRENT),
        envelopes: Vec::new(),
    };
    let expected = [recovered, &[Arc::new(recovery_batch.into())]].concat();
    let opened = venue
        .create_store(node)
        .open::<Book>(&mut NoEvents)
        .unwrap();
    assert!(!opened.state.durable.is_fenced);
    assert_eq!(
        opened.state.durable.tip,
        expected.last().unwrap().get_point()
    );
    let unexecuted = opened
        .state
        .batches
        .find_path(opened.state.engine.get_point(), opened.state.durable.tip);
    drop(opened);
    assert_eq!(
        [venue.read_final_batches(node), unexecuted.unwrap()].concat(),
        expected
    );
}

#[test]
fn final_batch_that_no_disk_holds_is_named_and_not_found_again() {
    let mut venue = Venue::create_idle(1);
    let (batches, index) = destroy_final_batch(&mut venue);
    let expected = PossibleLoss::FinalBatches {
        first: batches[index].get_sequence(),
        last: batches.last().unwrap().get_sequence(),
    };
    for report in venue.recover_all_nodes() {
        assert_eq!(report.losses.first(), Some(&expected));
    }
    for node in 0..REPLICA_COUNT {
        check_restart_at(&venue, node, &batches[..index]);
    }
    assert_eq!(venue.recover_all_nodes()[0].losses, []);
}

#[test]
fn crash_at_every_operation_of_a_lossy_recovery_can_be_repeated() {
    let mut venue = Venue::create_idle(1);
    let (batches, index) = destroy_final_batch(&mut venue);
    venue.write_salvage_files();
    let image = venue.get_disk(0).copy_image();
    for success_count in 0.. {
        let is_finished = venue.interrupt_recovery(&image, success_count);

        if venue.create_store(0).inspect().unwrap().is_fenced {
            venue.recover_nodes([0]);
        }
        check_restart_at(&venue, 0, &batches[..index]);
        if is_finished {
            return assert!(success_count > 30);
        }
    }
}

#[test]
fn lost_state_is_named_instead_of_a_silent_empty_book() {
    let mut venue = Venue::create_idle(2);
    let last = venue.read_final_batches(0).last().unwrap().get_sequence();
    for node in 0..REPLICA_COUNT {
        venue.remove_files(node, "checkpoints/");
        venue.remove_files(node, "archive/");
    }
    let reports = venue.recover_all_nodes();
    let first = Sequence(1);
    assert_eq!(
        reports[0].losses.first(),
        Some(&PossibleLoss::FinalBatches { first, last })
    );

    let opened = venue.create_store(0).open::<Book>(&mut NoEvents).unwrap();
    let tip = opened
        .state
        .batches
        .get_batch(&opened.state.durable.tip)
        .unwrap();
    assert_eq!(
        (tip.parent.sequence, tip.kind),
        (Sequence(0), BatchKind::Recovery(RulesVersion::CURRENT))
    );
    assert_eq!(venue.read_final_batches(0), []);
}

#[test]
fn missing_damaged_and_outdated_files_are_named() {
    let mut venue = Venue::create_idle(3);
    venue.write_salvage_file(3);
    venue.world.start_all_nodes().unwrap();
    let skew_max_us = venue.world.get_cluster().get_limits().clock_skew_max_us;
    venue
        .world
        .run_for(Duration::from_micros(2 * skew_max_us))
        .unwrap();
    let request = venue.world.submit_request(0);
    venue.world.wait_for_completion(request).unwrap();
    venue.world.run_for(Duration::from_millis(300)).unwrap();
    venue.cut_power();

    [1, 2, 4, 5, 6]
        .into_iter()
        .for_each(|node| venue.write_salvage_file(node));
    venue.salvage_disk.remove_file("replica-1.salvage").unwrap();
    venue
        .salvage_disk
        .flip_bit("replica-2.salvage", 8 * 300)
        .unwrap();
    venue
        .salvage_disk
        .truncate_file("replica-4.salvage", 2000)
        .unwrap();

    let report = venue.plan_recovery(0).unwrap().report;
    assert_eq!(report.missing_replicas, [1, 2, 3, 4].map(ReplicaId));
    assert_eq!(report.file_problems.len(), 3, "{report:?}");
}

#[test]
fn lifted_fence_stays_lifted_although_a_peer_remembers_a_lost_vote() {
    let mut venue = Venue::start(1);
    let primary = venue.world.get_primary();
    let [erased_nodes, stopped_nodes] = [[1, 2, 3], [4, 5, 6]]
        .map(|offsets| offsets.map(|offset| (primary + offset) % REPLICA_COUNT));
    for node in stopped_nodes {
        venue.world.crash_node(node, Crash::PowerLoss).unwrap();
    }
    let request = venue.world.submit_request(0);
    venue.world.run_for(Duration::from_millis(100)).unwrap();
    for node in erased_nodes {
        venue.world.wipe_disk(node).unwrap();
    }
    venue.world.start_all_nodes().unwrap();
    venue.world.run_for(Duration::from_secs(3)).unwrap();

    venue
        .world
        .crash_node(erased_nodes[0], Crash::Kill)
        .unwrap();
    assert!(venue.create_store(erased_nodes[0]).lift_fence().unwrap());
    venue.declare_damage(erased_nodes[0]);
    venue.world.start_node(erased_nodes[0]).unwrap();
    venue.world.wait_for_completion(request).unwrap();
}

#[test]
#[should_panic(expected = "known issue: a final batch is lost")]
fn known_issue_batch_that_every_disk_has_lost_alike_is_not_recovered() {
    let mut venue = Venue::create_idle(1);
    let (batches, _) = destroy_final_batch(&mut venue);
    let recovered = venue.recover_all_nodes()[0].tip;
    assert_eq!(
        recovered,
        batches.last().unwrap().get_point(),
        "known issue: a final batch is lost"
    );
}
