//! The log of arbitrary records under crashes, damage and records that imitate frames.

use std::sync::Arc;

use kestrel_lab::simulator::disk::{DiskFailure, SimulatedDisk};
use kestrel_protocol::crypto::Digest;
use kestrel_storage::{Disk, OpenedRecordLog, RecordLog, StorageError};

use crate::fixture::{CLUSTER, create_options};

const RECORD_COUNT: u64 = 90;
const SNAPSHOT_INTERVAL: u64 = 25;

fn open_log(disk: &SimulatedDisk, seed: u64) -> Result<OpenedRecordLog, StorageError> {
    RecordLog::open(Arc::new(disk.clone()), CLUSTER.id, create_options(seed))
}

fn create_record(number: u64) -> Vec<u8> {
    vec![number as u8; (number * 37 % 900) as usize]
}

fn create_snapshot(record_count: u64) -> Vec<u8> {
    record_count.to_le_bytes().repeat(300)
}

/// Checks that the snapshot and the records are those that were written, and returns the count that they cover.
fn check_contents(opened: &OpenedRecordLog) -> u64 {
    let mut record_count = 0;
    if let Some(snapshot) = &opened.snapshot {
        record_count = u64::from_le_bytes(*snapshot.first_chunk().unwrap());
        assert_eq!(*snapshot, create_snapshot(record_count));
    }
    for record in &opened.records {
        record_count += 1;
        assert_eq!(*record, create_record(record_count));
    }
    assert_eq!(opened.log.get_record_count(), record_count);
    record_count
}

/// Recovers the log, checks that it holds `durable_count` records or more, and appends through `last_number`.
fn resume_workload(
    disk: &SimulatedDisk,
    seed: u64,
    last_number: u64,
    durable_count: &mut u64,
) -> Result<(), StorageError> {
    let mut opened = open_log(disk, seed)?;
    let recovered_count = check_contents(&opened);
    assert!(recovered_count >= *durable_count);
    *durable_count = recovered_count;

    for number in recovered_count + 1..=last_number {
        assert_eq!(opened.log.append(&create_record(number)), number);
        if number % 2 == 0 {
            opened.log.write()?;
        }
        if number % 7 == 0 {
            opened.log.sync()?;
            *durable_count = number;
        }
        if number % SNAPSHOT_INTERVAL == 0 {
            opened
                .compactor
                .write_snapshot(number, &create_snapshot(number), || {})?;
            *durable_count = number;
        }
        opened.compactor.maintain_segments(|| {})?;
    }
    opened.log.mark_synced()?;
    *durable_count = last_number.max(recovered_count);
    Ok(())
}

fn create_filled_disk() -> SimulatedDisk {
    let disk = SimulatedDisk::new(0);
    resume_workload(&disk, 1, RECORD_COUNT, &mut 0).unwrap();
    disk
}

#[test]
fn failure_at_every_operation_keeps_synced_records() {
    let crashes = [
        (
            DiskFailure::Halt,
            SimulatedDisk::lose_power as fn(&SimulatedDisk),
        ),
        (DiskFailure::Halt, SimulatedDisk::kill_process),
        (DiskFailure::SyncError, SimulatedDisk::kill_process),
    ];
    for (failure, crash) in crashes {
        for success_count in 0.. {
            let disk = SimulatedDisk::new(success_count);
            let mut durable_count = 0;
            disk.schedule_failure(failure, success_count);
            if resume_workload(&disk, 1, RECORD_COUNT, &mut durable_count).is_ok() {
                assert!(success_count > 100);
                break;
            }

            crash(&disk);
            for (seed, last_number) in [(2, 0), (3, RECORD_COUNT), (4, 0)] {
                resume_workload(&disk, seed, last_number, &mut durable_count).unwrap();
                disk.lose_power();
            }
            assert_eq!(durable_count, RECORD_COUNT);
        }
    }
}

#[test]
fn flipped_bit_is_reported_or_harmless() {
    let disk = create_filled_disk();
    let image = disk.copy_image();
    let mut damage_count = 0;
    for (path, contents) in disk.read_files() {
        for bit_index in (0..contents.len() * 8).step_by(499) {
            disk.restore_image(image.clone());
            disk.flip_bit(&path, bit_index).unwrap();
            match open_log(&disk, 2) {
                Ok(opened) => assert_eq!(check_contents(&opened), RECORD_COUNT),
                Err(StorageError::Damaged { .. }) => damage_count += 1,
                Err(error) => panic!("{path}, bit {bit_index}: {error}"),
            }
        }
    }
    assert!(damage_count > 100, "{damage_count}");
}

#[test]
fn missing_snapshot_is_damage_and_recreation_keeps_the_files() {
    let disk = create_filled_disk();
    disk.remove_file("log/000000000075.snapshot").unwrap();
    let file_count = disk.read_files().len();
    assert!(open_log(&disk, 2).err().unwrap().is_damage());

    let opened =
        RecordLog::recreate(Arc::new(disk.clone()), CLUSTER.id, create_options(3)).unwrap();
    assert!(opened.is_new);
    drop(opened);
    let files = disk.read_files();
    let moved_files = files.iter().filter(|(path, _)| path.contains(".damaged-"));
    assert_eq!(moved_files.count(), file_count);

    let opened = open_log(&disk, 4).unwrap();
    assert!(!opened.is_new);
    assert_eq!(check_contents(&opened), 0);
}

#[test]
fn records_that_imitate_frames_stay_data() {
    let files = create_filled_disk().read_files();
    let mut blocks = files.iter().flat_map(|(_, contents)| contents.chunks(512));
    let frame_header = blocks
        .rfind(|block| block.starts_with(b"KSTLFRAM"))
        .unwrap();
    // The odd length puts a copy at every alignment.
    let imitation = frame_header[..105].repeat(512);

    for seed in 0..20 {
        let disk = SimulatedDisk::new(seed);
        let mut opened = open_log(&disk, 10).unwrap();
        opened.log.append(&imitation);
        opened.log.sync().unwrap();
        opened.log.append(&imitation);
        opened.log.write().unwrap();
        for seed in 11..14 {
            disk.lose_power();
            let records = open_log(&disk, seed).unwrap().records;
            assert!(!records.is_empty() && records.iter().all(|record| *record == imitation));
        }
    }
}

#[test]
fn snapshots_bound_the_disk_use() {
    let disk = create_filled_disk();
    resume_workload(&disk, 2, 500, &mut 0).unwrap();
    let early_bytes = disk.get_used_bytes();
    resume_workload(&disk, 3, 5000, &mut 0).unwrap();
    assert!(disk.get_used_bytes() < early_bytes * 3 / 2);
}

#[test]
fn log_of_another_cluster_or_process_is_refused() {
    let disk = create_filled_disk();
    let result = RecordLog::open(Arc::new(disk.clone()), Digest([1; 32]), create_options(2));
    assert!(matches!(result, Err(StorageError::Unusable { .. })));

    let _compactor = open_log(&disk, 3).unwrap().compactor;
    assert!(matches!(
        open_log(&disk, 4),
        Err(StorageError::Locked { .. })
    ));
}
