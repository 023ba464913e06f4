//! Pinned checkpoints, which let a prune follow an export of any duration.

use kestrel_lab::simulator::disk::{DiskFailure, SimulatedDisk};
use kestrel_protocol::ids::Sequence;
use kestrel_storage::Disk;

use crate::fixture::{Node, Promises, check_final_runs, create_store, get_point};

const EXPORTED_SEQUENCE: u64 = 60;
const LAST_SEQUENCE: u64 = 150;

fn append_through(node: &mut Node, last: u64) {
    node.append_through(last, &mut Promises::default()).unwrap();
    node.poll_until_idle();
}

/// Returns a node that has stored several checkpoints since the pin, and the sequence of the pin.
fn create_pinned_node(disk: &SimulatedDisk) -> (Node, Sequence) {
    let mut node = Node::create(disk);
    assert_eq!(node.store.pin_checkpoint(Sequence(0)).unwrap(), None);
    append_through(&mut node, EXPORTED_SEQUENCE);
    let pinned = node.store.pin_checkpoint(Sequence(0)).unwrap().unwrap();
    append_through(&mut node, LAST_SEQUENCE);
    assert!(node.stable.as_ref().unwrap().manifest.point.sequence.0 > EXPORTED_SEQUENCE);
    (node, pinned)
}

#[test]
fn prune_reaches_the_pin_after_newer_checkpoints_have_become_stable() {
    let disk = SimulatedDisk::new(0);
    let (node, pinned) = create_pinned_node(&disk);
    assert_eq!(node.store.prune(Sequence(pinned.0 - 1)).unwrap(), None);

    let report = node.store.prune(Sequence(EXPORTED_SEQUENCE)).unwrap();
    assert!(report.is_some_and(|report| report.removed_file_count > 0));
    assert_eq!(
        check_final_runs(&node.store).unwrap(),
        (pinned.0, LAST_SEQUENCE)
    );
    assert_eq!(disk.list_directory("pinned").unwrap(), [""; 0]);
}

#[test]
fn abandoned_exports_keep_the_exported_pin_and_only_one_other() {
    let disk = SimulatedDisk::new(0);
    let (mut node, pinned) = create_pinned_node(&disk);
    for last in [LAST_SEQUENCE + 60, LAST_SEQUENCE + 120, LAST_SEQUENCE + 180] {
        append_through(&mut node, last);
        let exported_through = Sequence(EXPORTED_SEQUENCE);
        node.store.pin_checkpoint(exported_through).unwrap();
        assert_eq!(disk.list_directory("pinned").unwrap().len(), 4);
    }

    let mut reader = node.store.read_from_pin(pinned).unwrap();
    assert_eq!(reader.base.take().unwrap().manifest.point.sequence, pinned);
    let first_run = reader.next().unwrap().unwrap();
    assert_eq!(first_run.batches[0].parent, get_point(pinned.0));
}

#[test]
fn pin_that_the_stored_history_does_not_contain_is_ignored() {
    let disk = SimulatedDisk::new(0);
    let (node, pinned) = create_pinned_node(&disk);
    for name in disk.list_directory("archive").unwrap() {
        disk.remove_file(&format!("archive/{name}")).unwrap();
    }
    assert_eq!(node.store.find_final_point(pinned).unwrap(), None);
    assert_eq!(node.store.prune(Sequence(EXPORTED_SEQUENCE)).unwrap(), None);
}

#[test]
fn final_point_is_found_in_the_archive_and_in_the_log() {
    let (node, pinned) = create_pinned_node(&SimulatedDisk::new(0));
    node.store.prune(Sequence(EXPORTED_SEQUENCE)).unwrap();
    let find_point = |sequence| node.store.find_final_point(Sequence(sequence)).unwrap();
    for sequence in pinned.0..=LAST_SEQUENCE {
        assert_eq!(find_point(sequence), Some(get_point(sequence)));
    }
    assert_eq!([find_point(1), find_point(LAST_SEQUENCE + 1)], [None; 2]);
}

#[test]
fn power_loss_at_every_operation_of_a_pin_and_a_prune_removes_only_exported_batches() {
    let source = SimulatedDisk::new(0);
    let (node, pinned) = create_pinned_node(&source);
    node.shut_down();
    let exported_through = Sequence(EXPORTED_SEQUENCE);

    for success_count in 0.. {
        let disk = SimulatedDisk::new(success_count);
        disk.restore_image(source.copy_image());
        disk.schedule_failure(DiskFailure::Halt, success_count);
        let store = create_store(&disk, 2);
        let is_finished =
            store.pin_checkpoint(exported_through).is_ok() && store.prune(exported_through).is_ok();
        disk.cancel_failure();
        disk.lose_power();

        let store = create_store(&disk, 3);
        let (base, last) = check_final_runs(&store).unwrap();
        assert!([0, pinned.0].contains(&base) && last == LAST_SEQUENCE);
        store.prune(exported_through).unwrap();
        assert_eq!(check_final_runs(&store).unwrap(), (pinned.0, LAST_SEQUENCE));
        if is_finished {
            return;
        }
    }
}

#[test]
fn prune_frees_a_completely_full_disk() {
    let disk = SimulatedDisk::new(0);
    let (node, pinned) = create_pinned_node(&disk);
    node.shut_down();
    let capacity_bytes = disk.get_used_bytes();
    disk.set_capacity(capacity_bytes);

    let store = create_store(&disk, 2);
    store.prune(Sequence(EXPORTED_SEQUENCE)).unwrap().unwrap();
    assert!(disk.get_used_bytes() < capacity_bytes);
    assert_eq!(check_final_runs(&store).unwrap(), (pinned.0, LAST_SEQUENCE));
}

#[test]
fn inspection_and_repair_report_a_damaged_base() {
    let disk = SimulatedDisk::new(0);
    let (node, pinned) = create_pinned_node(&disk);
    node.store.prune(pinned).unwrap();
    node.shut_down();
    disk.flip_bit(&format!("archive/{:012}.checkpoint", pinned.0), 8)
        .unwrap();

    let store = create_store(&disk, 2);
    assert!(
        store
            .inspect()
            .unwrap()
            .problems
            .concat()
            .contains("audit prune")
    );
    assert!(
        store
            .repair_archive()
            .unwrap_err()
            .to_string()
            .contains("audit prune")
    );
}
