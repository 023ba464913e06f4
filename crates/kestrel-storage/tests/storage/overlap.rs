//! Frames that are in flight together persist in any order. Only their contiguous prefix counts as synced.

use kestrel_lab::simulator::disk::{DiskFailure, SimulatedDisk};
use kestrel_node::effect::DurableLog;
use kestrel_protocol::ids::WritePosition;
use kestrel_protocol::record::Record;
use kestrel_storage::{FrameWrite, Log, StorageError};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixture::{Node, create_run, create_store, list_paths};

/// Records per frame of [`begin_vote`].
const RECORD_COUNT: u64 = 2;

/// Begins the write of the next batch and its vote.
fn begin_vote(log: &mut Log) -> FrameWrite {
    let sequence = log.get_state().tip.sequence.0 + 1;
    let batch = create_run(sequence, sequence).batches.remove(0);
    let batch_digest = batch.get_digest();
    log.append(&Record::Batch(batch));
    log.append(&Record::Voted { batch_digest });
    log.begin_write().unwrap()
}

fn complete_write(log: &mut Log, write: FrameWrite) -> Result<(), StorageError> {
    log.finish_write(write.write_frame().sync_frame())
}

#[test]
fn durable_frame_counts_as_synced_only_after_its_predecessor() {
    let mut log = Node::create(&SimulatedDisk::new(0)).opened.log;
    let [first, second] = [(); 2].map(|()| begin_vote(&mut log));
    complete_write(&mut log, second).unwrap();
    assert_eq!(log.get_synced_position(), WritePosition(0));
    complete_write(&mut log, first).unwrap();
    assert_eq!(log.get_synced_position(), WritePosition(2 * RECORD_COUNT));
}

#[test]
fn failed_sync_fails_the_other_write_in_flight() {
    let disk = SimulatedDisk::new(0);
    let mut log = Node::create(&disk).opened.log;
    let [first, second] = [(); 2].map(|()| begin_vote(&mut log).write_frame());
    disk.schedule_failure(DiskFailure::SyncError, 0);
    assert!(log.finish_write(second.sync_frame()).is_err());
    let result = log.finish_write(first.sync_frame());
    assert!(matches!(result, Err(StorageError::LogFailed)));
    assert!(matches!(log.begin_write(), Err(StorageError::LogFailed)));
    assert!(matches!(log.mark_synced(), Err(StorageError::LogFailed)));
    assert_eq!(log.get_synced_position(), WritePosition(0));
}

#[test]
fn hole_is_damage_only_below_the_prefix_that_a_later_frame_records() {
    for is_overlapping in [true, false] {
        let disk = SimulatedDisk::new(0);
        let mut log = Node::create(&disk).opened.log;
        let initial_files = disk.read_files();
        let first = begin_vote(&mut log);
        let second = is_overlapping.then(|| begin_vote(&mut log));
        complete_write(&mut log, first).unwrap();

        let mut files = initial_files.into_iter().zip(disk.read_files());
        let ((path, before), (_, after)) = files.find(|(before, after)| before != after).unwrap();
        let frame_offset = (0..).find(|index| before[*index] != after[*index]).unwrap();
        let second = second.unwrap_or_else(|| begin_vote(&mut log));
        complete_write(&mut log, second).unwrap();
        disk.lose_power();
        disk.flip_bit(&path, 8 * frame_offset).unwrap();

        let node = Node::open(create_store(&disk, 2)).unwrap();
        assert_eq!(node.is_fenced(), !is_overlapping);
        assert_eq!(node.get_voted_sequence(), 0);
    }
}

/// Begins, writes and syncs up to four frames at a time in random order. Returns the sequence of the last synced vote,
/// and whether a later frame is durable.
fn write_in_random_order(log: &mut Log, random: &mut StdRng) -> (u64, bool) {
    let initial_sequence = log.get_state().tip.sequence.0;
    let (mut begun, mut written, mut durable_count) = (Vec::new(), Vec::new(), 0);
    for _ in 0..random.gen_range(0..150) {
        match random.gen_range(0..3) {
            0 if begun.len() + written.len() < 4 => begun.push(begin_vote(log)),
            1 if !begun.is_empty() => {
                let write = begun.swap_remove(random.gen_range(0..begun.len()));
                written.push(write.write_frame());
            }
            2 if !written.is_empty() => {
                let frame = written.swap_remove(random.gen_range(0..written.len()));
                log.finish_write(frame.sync_frame()).unwrap();
                durable_count += 1;
            }
            _ => {}
        }
    }
    let synced_count = log.get_synced_position().0 / RECORD_COUNT;
    (
        initial_sequence + synced_count,
        durable_count > synced_count,
    )
}

#[test]
fn power_loss_during_overlapping_writes_keeps_the_synced_prefix_and_never_fences() {
    let (mut hole_count, mut segment_count_max) = (0, 0);
    for seed in 0..40 {
        let (disk, mut random) = (SimulatedDisk::new(seed), StdRng::seed_from_u64(seed));
        let mut node = Node::create(&disk);
        for _ in 0..10 {
            node.poll_until_idle();
            let (synced_sequence, has_hole) =
                write_in_random_order(&mut node.opened.log, &mut random);
            disk.lose_power();
            node = Node::open(create_store(&disk, random.r#gen())).unwrap();
            assert!(!node.is_fenced(), "seed {seed}");
            assert!(node.get_voted_sequence() >= synced_sequence, "seed {seed}");
            hole_count += usize::from(has_hole);
        }
        segment_count_max = segment_count_max.max(list_paths(&disk, ".wal").len());
    }
    assert!(
        hole_count > 50 && segment_count_max > 4,
        "{hole_count} holes, {segment_count_max} segments"
    );
}
