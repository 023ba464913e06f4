//! The operators' checks and copies read all that is stored, and change nothing that they cannot read.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use kestrel_lab::simulator::disk::SimulatedDisk;
use kestrel_lab::simulator::signature::SimulatedKey;
use kestrel_node::effect::LedgerTask;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ReplicaId, Sequence, Timestamp};
use kestrel_protocol::message::peer::{PEER_MESSAGE_BYTES_MAX, PeerMessage};
use kestrel_storage::{ArchiveCheck, Disk, DiskFile, DiskLock, OpenMode, Store};

use crate::fixture::{
    Node, Promises, check_final_runs, copy_disk, create_cluster, create_filled_disk,
    create_forked_run, create_options, create_run, create_store, get_point, list_paths,
};
use crate::peers::{LAST_SEQUENCE, create_source, request_answer};

#[test]
fn block_that_exceeds_a_peer_message_is_read_and_not_served() {
    const BODY_BYTES: usize = 30_000;
    let batch_count = (PEER_MESSAGE_BYTES_MAX / BODY_BYTES + 1) as u64;
    let run = create_forked_run(get_point(0), batch_count, BODY_BYTES);
    let mut node = Node::create(&SimulatedDisk::new(0));
    node.run_task(LedgerTask::Finalize(Arc::new(run.clone())));
    node.opened.background.flush().unwrap();

    assert!(
        node.store
            .read_final_runs()
            .unwrap()
            .map(Result::unwrap)
            .eq([run])
    );
    let first_sequence = Sequence(1);
    let answer = request_answer(&mut node, PeerMessage::BackfillRequest { first_sequence });
    assert!(matches!(answer, PeerMessage::Backfill { runs, .. } if runs.is_empty()));
}

#[test]
fn repair_and_salvage_refuse_the_files_of_another_cluster() {
    let disk = create_filled_disk(LAST_SEQUENCE);
    let store = Store::new(
        Arc::new(disk.clone()),
        create_cluster("edited"),
        ReplicaId(0),
        create_options(2),
    );
    for removed_suffix in ["none", ".wal", ".checkpoint"] {
        for path in list_paths(&disk, removed_suffix) {
            disk.remove_file(&path).unwrap();
        }
        let expected_files = disk.read_files();
        let target = Arc::new(SimulatedDisk::new(1));
        let salvage = store.write_salvage_file(target, &[], &SimulatedKey::new(0), Timestamp(1));
        for error in [store.repair_archive().unwrap_err(), salvage.unwrap_err()] {
            assert!(
                error.to_string().contains("does not belong to cluster"),
                "{error}"
            );
        }
        assert!(disk.read_files() == expected_files);
    }
}

#[test]
fn archive_check_names_the_damaged_files_on_both_sides_of_a_gap() {
    let (disk, node) = create_source();
    assert_eq!(
        node.store.check_archive(|_, _| ()).unwrap(),
        ArchiveCheck::default()
    );
    let paths = list_paths(&disk, ".runs");
    let open_path = &list_paths(&disk, ".open")[0];
    disk.flip_bit(&paths[0], 8 * 200).unwrap();
    disk.remove_file(&paths[1]).unwrap();
    disk.fail_reads(open_path, 0..1).unwrap();

    let check = node.store.check_archive(|_, _| ()).unwrap();
    assert_eq!(
        (check.problems.len(), check.gaps.len()),
        (2, 2),
        "{check:?}"
    );
    assert!(check.problems[0].contains(&paths[0]) && check.problems[1].contains(open_path));
}

#[test]
fn prune_during_a_read_is_not_reported_as_damage() {
    let store = create_store(&create_filled_disk(LAST_SEQUENCE), 2);
    let mut reader = store.read_final_runs().unwrap();
    let check =
        store.check_archive(|_, _| assert!(store.prune(Sequence(u64::MAX)).unwrap().is_some()));
    assert_eq!(check.unwrap(), ArchiveCheck::default());
    let error = reader.next().unwrap().unwrap_err();
    assert!(!error.is_damage(), "{error}");
}

/// A backup target that calls `handle_creation` with the path of each new file.
struct ObservedDisk<F> {
    disk: SimulatedDisk,
    handle_creation: F,
}

impl<F: Fn(&str) + Send + Sync> Disk for ObservedDisk<F> {
    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        if mode == OpenMode::Create {
            (self.handle_creation)(path);
        }
        self.disk.open_file(path, mode)
    }

    fn lock(&self) -> io::Result<DiskLock> {
        self.disk.lock()
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.disk.create_directory(path)
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        self.disk.list_directory(path)
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        self.disk.sync_directory(path)
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.disk.rename_file(source, target)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.disk.remove_file(path)
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.disk.get_free_bytes()
    }
}

#[test]
fn backup_ends_although_each_copied_file_outlasts_a_checkpoint() {
    let (_, source) = create_source();
    let (store, disk) = (source.store.clone(), SimulatedDisk::new(1));
    let source = Mutex::new(source);
    let handle_creation = move |path: &str| {
        if !path.starts_with("log/") {
            let mut source = source.lock().unwrap();
            let last = source.get_voted_sequence() + 30;
            source
                .append_through(last, &mut Promises::default())
                .unwrap();
            source.poll_until_idle();
        }
    };
    store
        .back_up(Arc::new(ObservedDisk {
            disk: disk.clone(),
            handle_creation,
        }))
        .unwrap();
    let (base, last) = check_final_runs(&create_store(&disk, 2)).unwrap();
    assert!(base == 0 && last >= LAST_SEQUENCE, "{base} to {last}");
}

#[test]
fn salvage_refuses_a_backup_directory_without_replica_data() {
    let [disk, target, mount_point] = [0, 1, 2].map(SimulatedDisk::new);
    drop(mount_point.lock().unwrap());
    mount_point.create_directory("data").unwrap();
    let result = create_store(&disk, 0).write_salvage_file(
        Arc::new(target),
        &[Arc::new(mount_point)],
        &SimulatedKey::new(0),
        Timestamp(1),
    );
    assert!(result.unwrap_err().to_string().contains("not a backup"));
}

/// Returns a disk that has lost power after the sync of batch 2, the path of its segment, and the bytes of its last frame.
fn create_disk_with_unmarked_frame() -> (SimulatedDisk, String, Range<usize>) {
    let disk = SimulatedDisk::new(0);
    Node::create(&disk)
        .append_through(2, &mut Promises::default())
        .unwrap();
    disk.lose_power();
    let encoded = codec::encode(&create_run(2, 2).batches[0]);
    let (path, frame) = (disk.read_files().into_iter())
        .find_map(|(path, contents)| {
            let offset = memchr::memmem::find(&contents, &encoded)?;
            let start = memchr::memmem::rfind(&contents[..offset], b"KSTLFRAM")?;
            Some((path, start..offset + encoded.len()))
        })
        .unwrap();
    (disk, path, frame)
}

#[test]
fn damage_to_the_last_synced_frame_is_repaired() {
    let (source, path, frame) = create_disk_with_unmarked_frame();
    for offset in frame.step_by(7) {
        let disk = copy_disk(&source, 1);
        disk.flip_bit(&path, 8 * offset).unwrap();
        for seed in [2, 3] {
            let node = Node::open(create_store(&disk, seed)).unwrap();
            assert_eq!((node.is_fenced(), node.get_voted_sequence()), (false, 2));
        }
    }
}

#[test]
#[should_panic(expected = "known issue: a synced vote is dropped without a fence")]
fn known_issue_disk_that_has_lost_its_last_synced_write_is_not_fenced() {
    let (disk, path, frame) = create_disk_with_unmarked_frame();
    disk.truncate_file(&path, frame.start).unwrap();
    let node = Node::open(create_store(&disk, 2)).unwrap();
    assert!(
        node.is_fenced() || node.get_voted_sequence() == 2,
        "known issue: a synced vote is dropped without a fence"
    );
}

#[test]
fn backup_fails_if_only_its_copy_of_the_base_is_damaged() {
    let source = create_filled_disk(LAST_SEQUENCE);
    let store = create_store(&source, 2);
    store.prune(Sequence(u64::MAX)).unwrap();
    let base_path = list_paths(&source, ".checkpoint").remove(0);
    source.flip_bit(&base_path, 100).unwrap();
    let handle_creation = move |path: &str| {
        if path == base_path {
            source.flip_bit(path, 100).unwrap();
        }
    };
    let target = ObservedDisk {
        disk: SimulatedDisk::new(1),
        handle_creation,
    };
    assert!(
        store
            .back_up(Arc::new(target))
            .unwrap_err()
            .to_string()
            .contains("repeat the backup")
    );
}
