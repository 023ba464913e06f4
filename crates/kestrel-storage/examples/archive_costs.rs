//! Times the archive's compression, a replay and a snapshot on the history of a stopped replica.
//!
//! `cargo run --release -p kestrel-storage --example archive_costs -- CLUSTER_DIRECTORY`

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use kestrel_book::Book;
use kestrel_config::ClusterDirectory;
use kestrel_engine::Engine;
use kestrel_protocol::batch::FinalRun;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::state_machine::{Mode, NoEvents};
use kestrel_storage::{RealDisk, StorageOptions, Store};

const COMPRESSION_LEVELS: [i32; 3] = [1, -1, -7];
const SNAPSHOT_COUNT: usize = 3;

fn main() -> Result<(), Box<dyn Error>> {
    let root = std::env::args()
        .nth(1)
        .ok_or("expected a cluster directory that has not been pruned")?;
    let directory = ClusterDirectory::new(root);
    let cluster = directory.load_config()?.cluster;
    let disk = Arc::new(RealDisk::new(directory.get_data_directory(ReplicaId(0))));
    let store = Store::new(
        disk,
        cluster.clone(),
        ReplicaId(0),
        StorageOptions::default(),
    );

    let runs: Vec<FinalRun> = store.read_final_runs()?.collect::<Result<_, _>>()?;
    let envelopes = runs
        .iter()
        .flat_map(|run| &run.batches)
        .flat_map(|batch| &batch.envelopes);
    let request_count = envelopes
        .map(|envelope| envelope.iter_requests().count())
        .sum::<usize>() as f64;
    println!("{request_count} requests");

    time_compression(&runs, request_count)?;
    time_replay(&cluster, &runs, Mode::Speculative, request_count)?;
    time_snapshots(&time_replay(&cluster, &runs, Mode::Final, request_count)?);
    Ok(())
}

fn time_compression(runs: &[FinalRun], request_count: f64) -> Result<(), Box<dyn Error>> {
    for level in COMPRESSION_LEVELS {
        let mut compressor = zstd::bulk::Compressor::new(level)?;
        let mut encoded = Vec::new();
        let mut encoded_bytes = 0;
        let mut compressed_bytes = 0;
        let start = Instant::now();
        for run in runs {
            encoded.clear();
            codec::encode_into(run, &mut encoded);
            let compressed = compressor.compress(&encoded)?;
            std::hint::black_box(blake3::hash(&compressed));
            encoded_bytes += encoded.len();
            compressed_bytes += compressed.len();
        }
        println!(
            "level {level}: {:.0} ns and {:.1} of {:.1} bytes per request",
            start.elapsed().as_nanos() as f64 / request_count,
            compressed_bytes as f64 / request_count,
            encoded_bytes as f64 / request_count
        );
    }
    Ok(())
}

fn time_replay(
    cluster: &Arc<Cluster>,
    runs: &[FinalRun],
    mode: Mode,
    request_count: f64,
) -> Result<Engine<Book>, Box<dyn Error>> {
    let mut engine = Engine::create(cluster.clone(), mode)?;
    let start = Instant::now();
    for run in runs {
        for batch in &run.batches {
            engine.execute(batch, &mut NoEvents);
        }
        if mode == Mode::Speculative {
            engine.commit(run.get_last_sequence());
        }
    }
    println!(
        "{mode:?} replay: {:.0} ns per request",
        start.elapsed().as_nanos() as f64 / request_count
    );
    Ok(engine)
}

fn time_snapshots(engine: &Engine<Book>) {
    let mut snapshot = Vec::new();
    engine.write_snapshot(&mut snapshot);
    for _ in 0..SNAPSHOT_COUNT {
        let start = Instant::now();
        engine.write_snapshot(&mut Vec::with_capacity(snapshot.capacity()));
        let new_buffer_time = start.elapsed();

        snapshot.clear();
        let start = Instant::now();
        engine.write_snapshot(&mut snapshot);
        println!(
            "snapshot of {} bytes: {new_buffer_time:.0?} in a new buffer, {:.0?} in a used one",
            snapshot.len(),
            start.elapsed()
        );
    }
}
