//! The archive releases the log between checkpoints.

use std::time::Duration;

use kestrel_lab::simulator::{Configuration, Counter, Crash, World};
use kestrel_storage::StorageOptions;

/// The open segment, the retained one, one that awaits the archive, and a spare for each of those two.
const SEGMENT_COUNT_MAX: usize = 5;
const REPLICA_COUNT: usize = 4;
const LOAD_INTERVAL: Duration = Duration::from_millis(2);

fn start_load_without_checkpoints(seed: u64) -> World {
    let mut configuration = Configuration::new(REPLICA_COUNT);
    configuration.seed = seed;
    configuration.limits.checkpoint_log_bytes = 768 << 20;
    configuration.limits.checkpoint_interval_us = 25_000_000;
    let mut world = World::start(configuration).unwrap();
    world.set_load(Some(LOAD_INTERVAL));
    world
}

fn list_segment_sizes(world: &World) -> Vec<usize> {
    let files = world.get_disk(0).read_files();
    let log_files = files.iter().filter(|(path, _)| path.starts_with("log/"));
    log_files.map(|(_, contents)| contents.len()).collect()
}

/// The load fills about 60 segments per second.
#[test]
fn log_stops_growing_without_a_checkpoint() {
    let segment_bytes = StorageOptions::create_small([0; 32]).segment_bytes_min as usize;
    let mut world = start_load_without_checkpoints(0);
    let mut log_sizes = Vec::<usize>::new();
    for _ in 0..200 {
        world.run_for(Duration::from_millis(50)).unwrap();
        let sizes = list_segment_sizes(&world);
        log_sizes.push(sizes.iter().sum());
        assert!(sizes.len() <= SEGMENT_COUNT_MAX, "{sizes:?}");
        assert!(
            sizes.iter().all(|size| *size < segment_bytes * 5 / 4),
            "{sizes:?}"
        );
    }
    let (bytes_after_2_s, bytes_after_10_s) = (log_sizes[39], log_sizes[199]);
    assert!(bytes_after_10_s < bytes_after_2_s * 5 / 4, "{log_sizes:?}");
    assert_eq!(world.get_count(Counter::CheckpointStable), 0);
}

#[test]
fn power_loss_of_all_replicas_loses_no_batch_that_the_log_has_released() {
    for seed in 0..20 {
        let mut world = start_load_without_checkpoints(seed);
        world
            .run_for(Duration::from_millis(300 + 7 * seed))
            .unwrap();
        for node in 0..REPLICA_COUNT {
            world.crash_node(node, Crash::PowerLoss).unwrap();
        }
        let files = world.get_disk(0).read_files();
        assert!(files.iter().all(|(path, _)| path != "log/000000000003.wal"));

        world.heal_and_check().unwrap();
        let request = world.submit_request(0);
        world.wait_for_completion(request).unwrap();
    }
}
