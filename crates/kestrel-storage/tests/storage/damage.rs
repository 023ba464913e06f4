//! A lost or damaged log fences the replica durably, and the damaged files are kept.

use std::sync::Arc;

use kestrel_lab::simulator::disk::{DiskFailure, SimulatedDisk};
use kestrel_protocol::ids::ReplicaId;
use kestrel_storage::{Disk, StorageError, StorageOptions, Store};

use crate::fixture::{
    CLUSTER, Node, check_final_runs, copy_disk, create_cluster, create_filled_disk, create_options,
    create_store, create_store_with_options, list_paths,
};

const LAST_SEQUENCE: u64 = 60;

#[test]
fn empty_directory_starts_fenced_and_stays_fenced() {
    let disk = SimulatedDisk::new(0);
    let node = Node::open(create_store(&disk, 0)).unwrap();
    assert!(node.is_fenced());
    assert_eq!(
        node.opened.report.fence_reason.as_deref(),
        Some("the data directory holds no log")
    );
    disk.lose_power();
    assert!(Node::open(create_store(&disk, 1)).unwrap().is_fenced());
}

#[test]
fn flipped_bit_fences_or_changes_nothing() {
    let original = create_filled_disk(LAST_SEQUENCE);
    for (path, contents) in original.read_files() {
        let (mut fenced_count, mut unreadable_count, mut moved_count) = (0, 0, 0);
        for bit_index in (0..8 * contents.len()).step_by(211) {
            let disk = copy_disk(&original, 0);
            disk.flip_bit(&path, bit_index).unwrap();
            let flipped = disk
                .read_files()
                .into_iter()
                .find(|(other, _)| *other == path)
                .unwrap()
                .1;
            let is_predicted = create_store(&disk, 2).inspect().unwrap().is_fenced;
            let node = Node::open(create_store(&disk, 2)).unwrap();
            assert_eq!(node.is_fenced(), is_predicted, "{path}, bit {bit_index}");
            let is_moved = disk
                .read_files()
                .contains(&(format!("{path}.damaged-1"), flipped));
            moved_count += usize::from(is_moved);
            if node.is_fenced() {
                fenced_count += 1;
                assert!(is_moved, "{path} was not kept");
                continue;
            }
            assert_eq!(
                (node.get_voted_sequence(), node.get_final_sequence()),
                (LAST_SEQUENCE, LAST_SEQUENCE)
            );
            match check_final_runs(&node.store) {
                Ok(range) => assert_eq!(range, (0, LAST_SEQUENCE)),
                Err(_) => unreadable_count += 1,
            }
        }
        match path.split_once('/').unwrap().0 {
            "archive" => assert!(
                fenced_count == 0 && unreadable_count + moved_count > 0,
                "{path}"
            ),
            _ if path.ends_with(".free") => {
                assert_eq!((fenced_count, unreadable_count), (0, 0), "{path}")
            }
            "checkpoints" => {
                assert_eq!((fenced_count, unreadable_count), (0, 0), "{path}");
                assert_eq!(moved_count, (8 * contents.len()).div_ceil(211), "{path}");
            }
            _ => assert!(unreadable_count == 0 && fenced_count > 0, "{path}"),
        }
    }
}

#[test]
fn missing_segment_fences_unless_it_holds_no_needed_record() {
    let original = create_filled_disk(LAST_SEQUENCE + 6);
    let paths = list_paths(&original, ".wal");
    assert!(paths.len() >= 3);
    for (index, path) in paths.iter().enumerate() {
        let disk = copy_disk(&original, 0);
        disk.remove_file(path).unwrap();
        let node = Node::open(create_store(&disk, 2)).unwrap();
        // The archive holds the batches of the first segment, and the last segment is a spare one.
        assert_eq!(
            node.is_fenced(),
            index > 0 && index < paths.len() - 1,
            "{path}"
        );
        assert!(node.is_fenced() || node.get_voted_sequence() == LAST_SEQUENCE + 6);
        assert_eq!(node.get_final_sequence(), LAST_SEQUENCE + 6);
    }
}

#[test]
fn crash_at_every_operation_of_a_fenced_recovery_stays_fenced() {
    let original = create_filled_disk(LAST_SEQUENCE + 9);
    for path in list_paths(&original, ".wal") {
        for success_count in 0.. {
            let disk = copy_disk(&original, success_count);
            disk.flip_bit(&path, 100).unwrap();
            disk.schedule_failure(DiskFailure::Halt, success_count);
            let is_finished = Node::open(create_store(&disk, 2)).is_ok();
            disk.cancel_failure();
            if success_count % 3 == 0 {
                disk.kill_process()
            } else {
                disk.lose_power()
            }
            assert!(
                Node::open(create_store(&disk, 3)).unwrap().is_fenced(),
                "{path}, operation {success_count}"
            );
            disk.lose_power();
            assert!(Node::open(create_store(&disk, 4)).unwrap().is_fenced());
            if is_finished {
                break;
            }
        }
    }
}

#[test]
fn directory_of_another_replica_or_cluster_is_refused_unchanged() {
    let disk = create_filled_disk(LAST_SEQUENCE);
    let files = disk.read_files();
    for (cluster, replica, expected) in [
        (CLUSTER.clone(), 1, "belongs to replica 0"),
        (create_cluster("other"), 0, "does not belong to cluster"),
    ] {
        let store = Store::new(
            Arc::new(disk.clone()),
            cluster,
            ReplicaId(replica),
            create_options(2),
        );
        let error = Node::open(store).err().unwrap();
        assert!(
            matches!(error, StorageError::Unusable { .. }) && error.to_string().contains(expected),
            "{error}"
        );
        assert!(disk.read_files() == files);
    }
    assert!(
        create_store(&disk, 2)
            .initialize()
            .unwrap_err()
            .to_string()
            .contains("already holds")
    );
}

#[test]
fn parallel_recovery_equals_sequential_recovery_whichever_segment_is_damaged() {
    let recover = |disk: SimulatedDisk, is_recovery_parallel| {
        let options = StorageOptions {
            is_recovery_parallel,
            ..create_options(2)
        };
        let mut node = Node::open(create_store_with_options(&disk, options)).unwrap();
        node.poll_until_idle();
        let (state, mut paths) = (&node.opened.state, list_paths(&disk, ""));
        paths.sort();
        let sequences = (
            node.get_final_sequence(),
            state.get_final_sequence(),
            node.opened.background.get_status().checkpoint_sequence,
        );
        (node.is_fenced(), sequences, state.durable.clone(), paths)
    };
    let mut fenced_count = 0;
    for last_sequence in LAST_SEQUENCE..LAST_SEQUENCE + 16 {
        let original = create_filled_disk(last_sequence);
        for path in list_paths(&original, ".wal")
            .into_iter()
            .map(Some)
            .chain([None])
        {
            let [sequential, parallel] = [false, true].map(|is_parallel| {
                let disk = copy_disk(&original, 0);
                path.iter()
                    .for_each(|path| disk.flip_bit(path, 8 * 4200).unwrap());
                recover(disk, is_parallel)
            });
            assert_eq!(
                sequential, parallel,
                "{path:?} after sequence {last_sequence}"
            );
            fenced_count += usize::from(parallel.0);
        }
    }
    assert!(fenced_count > 0);
}
