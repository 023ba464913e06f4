//! The real file system, with readers that run beside the replica.

use std::os::unix::fs::{MetadataExt, chown};
use std::sync::Arc;
use std::thread;

use kestrel_protocol::ids::{ReplicaId, Sequence};
use kestrel_storage::{Disk, OpenMode, RealDisk, StorageError, StorageOptions, Store};

use crate::fixture::{BATCH_COUNT, CLUSTER, Node, Promises, check_final_runs, create_store};

#[test]
fn second_opener_is_refused_until_every_part_is_dropped() {
    let directory = tempfile::tempdir().unwrap();
    let disk = RealDisk::new(directory.path().join("replica-0/data"));
    let log = Node::create(&disk).opened.log;
    let error = Node::open(create_store(&disk, 2)).err().unwrap();
    assert!(
        matches!(error, StorageError::Locked { .. })
            && error.to_string().contains("replica-0/data"),
        "{error}"
    );
    drop(log);
    assert!(!Node::open(create_store(&disk, 3)).unwrap().is_fenced());
}

#[test]
fn default_options_recover_in_parallel_and_need_little_space() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::new(directory.path()));
    let create_store = || {
        let options = StorageOptions {
            free_bytes_min: 0,
            ..StorageOptions::default()
        };
        Store::new(disk.clone(), CLUSTER.clone(), ReplicaId(0), options)
    };
    create_store().initialize().unwrap();
    let mut promises = Promises::default();
    for last in [10, 200, 200] {
        let mut node = Node::open(create_store()).unwrap();
        node.check_recovery(&mut promises);
        node.append_through(last, &mut promises).unwrap();
    }
    assert!(create_store().inspect().unwrap().log_bytes <= 6 << 20);
}

#[test]
fn export_prune_and_backup_work_beside_a_running_replica() {
    let directory = tempfile::tempdir().unwrap();
    let disk = RealDisk::new(directory.path().join("data"));
    let mut node = Node::create(&disk);
    let writer = thread::spawn(move || {
        node.append_through(BATCH_COUNT, &mut Promises::default())
            .unwrap()
    });
    let (store, mut previous_last) = (create_store(&disk, 2), 0);
    for index in 0.. {
        let is_finished = writer.is_finished();
        let (_, last) = check_final_runs(&store).unwrap();
        assert!(last >= previous_last);
        previous_last = last;
        if index % 4 == 0 {
            store.prune(Sequence(last)).unwrap();
        }
        let backup = RealDisk::new(directory.path().join(format!("backup-{index}")));
        store.back_up(Arc::new(backup.clone())).unwrap();
        assert!(check_final_runs(&create_store(&backup, 3)).unwrap().1 >= last);
        assert_eq!(store.inspect().unwrap().problems, Vec::<String>::new());
        if is_finished {
            break;
        }
    }
    writer.join().unwrap();
    assert_eq!(previous_last, BATCH_COUNT);
}

#[test]
fn checkpoints_reuse_files_but_not_the_base_of_the_archive() {
    let directory = tempfile::tempdir().unwrap();
    let mut node = Node::create(&RealDisk::new(directory.path()));
    node.append_through(60, &mut Promises::default()).unwrap();
    node.poll_until_idle();
    let base = node
        .store
        .prune(Sequence(60))
        .unwrap()
        .unwrap()
        .base_sequence;
    // A retired file that is longer than the next checkpoint.
    let retired_path = std::fs::read_dir(directory.path().join("checkpoints"))
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .find(|path| path.extension().unwrap() == "free");
    let retired_file = std::fs::File::options()
        .write(true)
        .open(retired_path.unwrap())
        .unwrap();
    retired_file.set_len(1 << 20).unwrap();
    for last in (75..=180).step_by(15) {
        node.append_through(last, &mut Promises::default()).unwrap();
        assert_eq!(node.store.inspect().unwrap().problems, Vec::<String>::new());
    }
    assert!(node.store.inspect().unwrap().checkpoint_bytes > 1 << 20);
    assert_eq!(check_final_runs(&node.store).unwrap(), (base.0, 180));
}

#[test]
fn files_that_root_creates_belong_to_the_owner_of_the_data_directory() {
    const OWNER: u32 = 65_534;
    let directory = tempfile::tempdir().unwrap();
    if directory.path().metadata().unwrap().uid() == 0 {
        chown(directory.path(), Some(OWNER), Some(OWNER)).unwrap();
    }
    let expected = directory.path().metadata().unwrap().uid();
    let disk = RealDisk::new(directory.path());
    disk.create_directory("pinned").unwrap();
    disk.open_file("pinned/proof", OpenMode::Create).unwrap();
    for path in ["pinned", "pinned/proof"] {
        assert_eq!(
            directory.path().join(path).metadata().unwrap().uid(),
            expected
        );
    }
}
