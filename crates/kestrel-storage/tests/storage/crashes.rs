//! Crashes, failing syncs and full disks lose nothing that was synced, and never fence.

use kestrel_lab::simulator::disk::{DiskFailure, SimulatedDisk};
use kestrel_protocol::codec;
use kestrel_protocol::ids::WritePosition;
use kestrel_protocol::record::Record;
use kestrel_storage::{Disk, OpenMode, StorageError};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixture::{
    BATCH_COUNT, Node, Promises, check_final_runs, create_batch, create_store, get_point,
};

/// Enough for several checkpoints and for recycled segments.
const LAST_SEQUENCE: u64 = 72;

/// Opens the disk, checks the recovery and appends through `last`.
fn resume_workload(
    disk: &SimulatedDisk,
    seed: u64,
    last: u64,
    promises: &mut Promises,
) -> Result<(), StorageError> {
    let mut node = Node::open(create_store(disk, seed))?;
    node.check_recovery(promises);
    node.append_through(last, promises)
}

/// Makes each disk operation of the workload fail in turn, calls `crash`, and finishes the workload.
fn fail_each_operation(failure: DiskFailure, crash: impl Fn(&SimulatedDisk)) {
    for success_count in 0.. {
        let (disk, mut promises) = (SimulatedDisk::new(success_count), Promises::default());
        create_store(&disk, 0).initialize().unwrap();
        disk.schedule_failure(failure, success_count);
        if resume_workload(&disk, 1, LAST_SEQUENCE, &mut promises).is_ok() {
            let retired = |(path, _): &(String, _)| path == "log/000000000002.wal";
            assert!(
                success_count > 200
                    && promises.checkpoint > 50
                    && !disk.read_files().iter().any(retired)
            );
            return;
        }
        crash(&disk);
        // What the first recovery has shown must survive a power loss right after it.
        resume_workload(&disk, 2, 0, &mut promises).unwrap();
        disk.lose_power();
        resume_workload(&disk, 3, LAST_SEQUENCE + 3, &mut promises).unwrap();
        disk.lose_power();
        assert_eq!(
            check_final_runs(&create_store(&disk, 4)).unwrap(),
            (0, LAST_SEQUENCE + 3)
        );
    }
}

#[test]
fn power_loss_at_every_operation_keeps_synced_data() {
    fail_each_operation(DiskFailure::Halt, SimulatedDisk::lose_power);
}

#[test]
fn kill_at_every_operation_then_power_loss_keeps_recovered_data() {
    fail_each_operation(DiskFailure::Halt, SimulatedDisk::kill_process);
}

#[test]
fn error_at_every_sync_stops_the_replica_and_keeps_synced_data() {
    fail_each_operation(DiskFailure::SyncError, SimulatedDisk::kill_process);
}

#[test]
fn repeated_crashes_never_bring_back_an_unsynced_frame() {
    for seed in 0..60 {
        let (disk, mut promises) = (SimulatedDisk::new(seed), Promises::default());
        let mut random = StdRng::seed_from_u64(seed);
        create_store(&disk, 0).initialize().unwrap();
        let mut crash_count = 0;
        loop {
            let failure = if random.gen_bool(0.8) {
                DiskFailure::Halt
            } else {
                DiskFailure::SyncError
            };
            disk.schedule_failure(failure, random.gen_range(0..50));
            if resume_workload(&disk, random.r#gen(), LAST_SEQUENCE, &mut promises).is_ok() {
                break;
            }
            crash_count += 1;
            if random.gen_bool(0.7) {
                disk.lose_power()
            } else {
                disk.kill_process()
            }
        }
        assert!(crash_count > 3, "seed {seed} crashed {crash_count} times");
    }
}

#[test]
fn interrupted_initialization_starts_at_genesis_or_fenced() {
    for success_count in 0.. {
        let disk = SimulatedDisk::new(success_count);
        disk.schedule_failure(DiskFailure::Halt, success_count);
        let is_initialized = create_store(&disk, 0).initialize().is_ok();
        disk.cancel_failure();
        disk.lose_power();
        let node = Node::open(create_store(&disk, 1)).unwrap();
        assert_eq!(node.get_voted_sequence(), 0);
        assert!(success_count > 10 || node.is_fenced());
        if is_initialized {
            return assert!(!node.is_fenced());
        }
    }
}

#[test]
fn client_bytes_that_imitate_frames_do_not_turn_a_torn_tail_into_damage() {
    // A frame header of another log, which claims a high synced offset, at every alignment.
    let other_files = crate::fixture::create_filled_disk(LAST_SEQUENCE).read_files();
    let mut blocks = other_files
        .iter()
        .flat_map(|(_, contents)| contents.chunks(512));
    let imitation = blocks
        .rfind(|block| block.starts_with(b"KSTLFRAM"))
        .unwrap()[..105]
        .repeat(512);
    let mut torn_count = 0;
    for seed in 0..20 {
        let disk = SimulatedDisk::new(seed);
        create_store(&disk, 10).initialize().unwrap();
        let mut node = Node::open(create_store(&disk, 11)).unwrap();
        node.opened.log.append(&Record::Batch(create_batch(
            get_point(0),
            imitation.clone(),
        )));
        node.opened.log.write().unwrap();
        let written_files = disk.read_files();
        disk.lose_power();
        torn_count += usize::from(disk.read_files() != written_files);
        assert!(!Node::open(create_store(&disk, 12)).unwrap().is_fenced());
    }
    assert!(torn_count > 5);
}

#[test]
fn log_refuses_every_sync_after_a_failed_one() {
    let disk = SimulatedDisk::new(0);
    let mut log = Node::create(&disk).opened.log;
    log.append(&Record::Fenced(false));
    assert_eq!(log.sync().unwrap(), WritePosition(1));
    log.append(&Record::Fenced(true));
    disk.schedule_failure(DiskFailure::SyncError, 0);
    assert!(
        log.sync()
            .unwrap_err()
            .to_string()
            .starts_with("cannot sync log/")
    );
    assert!(matches!(log.sync(), Err(StorageError::LogFailed)));
}

#[test]
fn log_stays_bounded_and_a_sync_is_one_write_and_one_flush() {
    let disk = SimulatedDisk::new(0);
    let (mut node, mut log_sizes) = (Node::create(&disk), Vec::new());
    for last in 1..=BATCH_COUNT {
        node.append_through(last, &mut Promises::default()).unwrap();
        node.poll_until_idle();
        log_sizes.push(node.store.inspect().unwrap().log_bytes);
        let operation_count = disk.get_operation_count();
        node.opened.log.append(&Record::Fenced(false));
        node.opened.log.sync().unwrap();
        assert_eq!(disk.get_operation_count() - operation_count, 2);
    }
    let (early_sizes, late_sizes) = log_sizes.split_at(log_sizes.len() / 3);
    assert!(
        *late_sizes.iter().max().unwrap() < early_sizes.iter().max().unwrap() * 5 / 4,
        "{log_sizes:?}"
    );
    assert!(node.store.inspect().unwrap().checkpoint_sequences.len() <= 3);
}

#[test]
fn filling_disk_gives_a_warning_and_then_a_clean_stop() {
    let (disk, mut promises) = (SimulatedDisk::new(0), Promises::default());
    disk.set_capacity(250 << 10);
    let mut node = Node::create(&disk);
    let error = (1..=BATCH_COUNT).find_map(|last| {
        node.now += std::time::Duration::from_secs(1);
        node.append_through(last, &mut promises).err()
    });
    assert!(
        matches!(error, Some(StorageError::DiskFull { .. })),
        "{error:?}"
    );
    assert!(
        node.warnings[0].contains("bytes free") && node.opened.background.get_status().is_space_low
    );
    disk.kill_process();
    assert!(matches!(
        Node::open(create_store(&disk, 2)),
        Err(StorageError::DiskFull { .. })
    ));
    disk.set_capacity(1 << 30);
    resume_workload(&disk, 3, BATCH_COUNT, &mut promises).unwrap();
}

#[test]
fn disk_that_fills_between_two_checks_loses_nothing() {
    for free_bytes in (0..40_000).step_by(397) {
        let (disk, mut promises) = (SimulatedDisk::new(free_bytes), Promises::default());
        let mut node = Node::create(&disk);
        node.poll().unwrap();
        disk.set_capacity(disk.get_used_bytes() + free_bytes);
        let error = node
            .append_through(LAST_SEQUENCE, &mut promises)
            .unwrap_err();
        assert!(
            matches!(
                error,
                StorageError::Io {
                    action: "write",
                    ..
                }
            ),
            "{error}"
        );
        disk.kill_process();
        disk.set_capacity(1 << 30);
        resume_workload(&disk, 2, LAST_SEQUENCE, &mut promises).unwrap();
    }
}

#[test]
fn stale_frame_does_not_continue_a_log_that_has_reached_its_offset_again() {
    const BODY_BYTES: usize = 150;
    let (disk, path) = (SimulatedDisk::new(0), "log/000000000001.wal");
    let mut log = Node::create(&disk).opened.log;
    for record in [
        Record::Batch(create_batch(get_point(0), vec![0x77; BODY_BYTES])),
        Record::Fenced(false),
        Record::Fenced(true),
    ] {
        log.append(&record);
        log.write().unwrap();
    }
    // The first frame is torn in its data and in its parity, and the others reach the disk.
    let (_, contents) = disk
        .read_files()
        .into_iter()
        .find(|(other, _)| other == path)
        .unwrap();
    let body_offset = contents
        .windows(8)
        .position(|bytes| bytes == [0x77; 8])
        .unwrap();
    disk.open_file(path, OpenMode::Write)
        .unwrap()
        .write_at(body_offset as u64, &[0; 512])
        .unwrap();
    disk.kill_process();
    // Recovery's empty frame and this one take the blocks of the first two, and end at the same log offset.
    let mut log = Node::open(create_store(&disk, 2)).unwrap().opened.log;
    assert!(!log.get_state().is_fenced);
    log.append(&Record::Batch(create_batch(
        get_point(0),
        vec![0x77; BODY_BYTES + codec::encode(&Record::Fenced(false)).len()],
    )));
    log.sync().unwrap();
    disk.lose_power();
    assert!(!Node::open(create_store(&disk, 3)).unwrap().is_fenced());
}
