//! A batch that is damaged at different offsets on the correct disks must survive two liars.

use std::sync::Arc;

use kestrel_book::Book;
use kestrel_lab::simulator::create_replica_key;
use kestrel_lab::simulator::disk::SimulatedDisk;
use kestrel_protocol::batch::Batch;
use kestrel_protocol::codec;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::record::Record;
use kestrel_protocol::state_machine::NoEvents;
use kestrel_storage::{PossibleLoss, Store};
use rand::rngs::StdRng;
use rand::seq::index;
use rand::{Rng, SeedableRng};

use super::venue::{REPLICA_COUNT, Venue};
use crate::fixture::create_options;

const LIAR_COUNT: usize = 2;

/// Writes a salvage file with `copy_count` distinct damaged copies of `batch`, which share one wrong byte.
fn write_false_file(venue: &Venue, node: usize, batch: &Arc<Batch>, copy_count: usize) {
    let (id, disk) = (ReplicaId(node as u16), SimulatedDisk::new(0));
    let cluster = venue.world.get_cluster().clone();
    let store = Store::new(Arc::new(disk.clone()), cluster, id, create_options(0));
    let mut log = store.open::<Book>(&mut NoEvents).unwrap().log;
    for _ in 0..copy_count {
        log.append(&Record::Batch(Arc::clone(batch)));
        log.mark_synced().unwrap();
    }
    drop(log);

    let encoded = codec::encode(batch);
    for (path, contents) in disk.read_files() {
        let starts = (0..contents.len()).filter(|start| contents[*start..].starts_with(&encoded));
        for (index, start) in starts.enumerate() {
            let end = start + encoded.len();
            for offset in [end - 30, end - 31 - node * copy_count - index] {
                disk.flip_bit(&path, 8 * offset).unwrap();
            }
        }
    }

    let target = Arc::new(venue.salvage_disk.clone());
    let now = venue.world.get_wall_time();
    store
        .write_salvage_file(target, &[], &create_replica_key(id), now)
        .unwrap();
}

/// Damages one final batch at another offset on each of five correct disks, and returns the losses of a recovery.
fn list_losses(false_copy_count: usize) -> Vec<PossibleLoss> {
    let mut venue = Venue::create_idle(2);
    let batches = venue.read_final_batches(0);
    let batch = batches
        .iter()
        .rfind(|batch| !batch.envelopes.is_empty())
        .unwrap();
    let batch_bytes = codec::encode(batch).len();
    for node in LIAR_COUNT..REPLICA_COUNT {
        assert!(venue.damage_logged_batch(node, batch, batch_bytes - 1 - 3 * node) > 0);
        venue.write_salvage_file(node);
    }
    for node in 0..LIAR_COUNT {
        write_false_file(&venue, node, batch, false_copy_count);
    }
    venue.plan_recovery(LIAR_COUNT).unwrap().report.losses
}

#[test]
fn damaged_batch_is_restored_while_two_liars_withhold_it() {
    assert_eq!(list_losses(0), []);
}

#[test]
fn damaged_batch_is_restored_while_two_liars_add_four_copies_each() {
    assert_eq!(list_losses(4), []);
}

#[test]
fn batch_is_restored_from_three_copies_that_need_not_decode() {
    const SPAN_COUNT: usize = 6;
    let mut venue = Venue::create_idle(2);
    let batches = venue.read_final_batches(0);
    let encoded = codec::encode(
        batches
            .iter()
            .rfind(|batch| !batch.envelopes.is_empty())
            .unwrap(),
    );
    let span_bytes = encoded.len() / SPAN_COUNT;
    (3..REPLICA_COUNT).for_each(|node| venue.remove_files(node, "log/"));
    let images = [0, 1, 2].map(|node| venue.get_disk(node).copy_image());

    let mut random = StdRng::seed_from_u64(0);
    for _ in 0..40 {
        let mut offsets = Vec::new();
        for (node, span) in index::sample(&mut random, SPAN_COUNT, 3)
            .into_iter()
            .enumerate()
        {
            let disk = venue.get_disk(node);
            disk.restore_image(images[node].clone());
            let offset = span * span_bytes + random.gen_range(0..span_bytes - 3);
            offsets.push(offset);
            for (path, contents) in venue.read_files(node, "log/") {
                for start in
                    (0..contents.len()).filter(|start| contents[*start..].starts_with(&encoded))
                {
                    (0..4).for_each(|index| {
                        disk.flip_bit(&path, 8 * (start + offset + index) + 7)
                            .unwrap()
                    });
                }
            }
            venue.write_salvage_file(node);
        }
        assert_eq!(
            venue.plan_recovery(0).unwrap().report.losses,
            [],
            "offsets {offsets:?}"
        );
    }
}

#[test]
fn manifest_is_restored_from_copies_that_are_damaged_at_different_offsets() {
    let mut venue = Venue::create_idle(2);
    let expected = venue.create_store(0).inspect().unwrap().stable_sequence;
    for node in 0..REPLICA_COUNT {
        for (path, contents) in venue.read_files(node, "checkpoints/") {
            if let Some(start) = contents.windows(8).position(|window| window == b"KSTLCHKP") {
                venue.world.flip_bit(node, &path, 8 * (start + 50 + node));
            }
        }
    }
    venue.write_salvage_files();
    assert_eq!(
        Some(venue.plan_recovery(0).unwrap().report.checkpoint_sequence),
        expected
    );
}
