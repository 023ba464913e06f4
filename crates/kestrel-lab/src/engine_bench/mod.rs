//! `kestrel-lab bench-engine`: the cost of execution alone, with the real book, on one thread.

mod batches;
mod full_quotas;
pub mod memory;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use kestrel_book::Book;
use kestrel_protocol::batch::Batch;
use kestrel_protocol::cluster::{Cluster, Limits};
use kestrel_protocol::engine::Engine;
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::state_machine::{EventSink, Mode, NoEvents};
use kestrel_storage::RealDisk;
use kestrel_stream::{StreamOptions, StreamService};

pub use self::batches::{BatchSource, create_cluster};
use crate::workload::Workload;

/// The speculative engine commits this many batches behind its tip.
const COMMIT_LAG_BATCHES: u64 = 4;
/// Batches are generated in groups of about this many requests, which stay in the cache as received batches do.
const GROUP_REQUEST_COUNT: usize = 4096;

/// Times one engine on generated batches, without network, authentication or log.
#[derive(Clone, Debug, clap::Args)]
pub struct EngineBenchArguments {
    #[arg(long, value_enum, default_value_t = Role::Speculative)]
    role: Role,
    #[arg(long, value_enum, default_value_t)]
    workload: Workload,
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u32).range(1..=2_000_000))]
    sessions: u32,
    #[arg(long, default_value_t = 2_000_000, value_parser = clap::value_parser!(u64).range(..=40_000_000))]
    resting_orders: u64,
    /// Timed requests
    #[arg(long, default_value_t = 10_000_000, value_parser = clap::value_parser!(u32).range(1..))]
    requests: u32,
    /// Requests per batch, which 16 client keys share
    #[arg(long, default_value_t = 512, value_parser = clap::value_parser!(u32).range(1..=4096))]
    batch_requests: u32,
    /// Sleep before each batch, in microseconds, as between the batches of a replica
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=1_000_000))]
    sleep_us: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Role {
    /// With the undo log and replies, as on the path of a request
    Speculative,
    /// Without undo log, replies or events
    Final,
    /// As final, with events recorded to files in a temporary directory, as in the ledger
    Ledger,
}

pub fn run_command(arguments: EngineBenchArguments) -> anyhow::Result<()> {
    kestrel_memory::start_prefault_thread()?;
    if arguments.role != Role::Ledger {
        return measure_engine(&arguments, &mut NoEvents);
    }
    let directory = tempfile::tempdir()?;
    let (disk, cluster) = (
        Arc::new(RealDisk::new(directory.path())),
        create_cluster(Limits::default()),
    );
    let (_, mut recorder) = StreamService::start(
        disk,
        &cluster,
        Default::default(),
        StreamOptions::default(),
        drop,
    )?;
    measure_engine(&arguments, &mut recorder)
}

/// Executes `batch`, and commits the batch `COMMIT_LAG_BATCHES` before it.
pub fn execute_and_commit(
    engine: &mut Engine<Book>,
    batch: &Batch,
    events: &mut impl EventSink,
) -> bool {
    let is_checkpoint = std::hint::black_box(engine.execute(batch, events)).is_checkpoint;
    engine.commit(Sequence(
        batch.get_sequence().0.saturating_sub(COMMIT_LAG_BATCHES),
    ));
    is_checkpoint
}

fn measure_engine(
    arguments: &EngineBenchArguments,
    events: &mut impl EventSink,
) -> anyhow::Result<()> {
    let EngineBenchArguments {
        workload,
        seed,
        sessions,
        resting_orders,
        ..
    } = *arguments;
    let cluster = create_cluster(Limits::default());
    let mode = if arguments.role == Role::Speculative {
        Mode::Speculative
    } else {
        Mode::Final
    };
    let mut engine = Engine::<Book>::create(cluster.clone(), mode)?;
    let mut source = BatchSource::new(&cluster, workload, seed, sessions, resting_orders);
    while let Some(batch) = source.take_setup_batch() {
        execute_and_commit(&mut engine, &batch, events);
    }
    let batch_request_count = arguments.batch_requests as usize;
    let mut durations = Vec::new();
    while durations.len() * batch_request_count < arguments.requests as usize {
        let take_batch =
            |_| source.take_timed_batch(batch_request_count, batch_request_count as u64);
        for batch in (0..GROUP_REQUEST_COUNT / batch_request_count)
            .map(take_batch)
            .collect::<Vec<_>>()
        {
            std::thread::sleep(Duration::from_micros(arguments.sleep_us));
            let start_time = Instant::now();
            execute_and_commit(&mut engine, &batch, events);
            durations.push(start_time.elapsed());
        }
    }
    let request_count = (durations.len() * batch_request_count) as u64;
    let (executed_count, expected_count) =
        (engine.get_next_position().0, resting_orders + request_count);
    ensure!(
        executed_count == expected_count,
        "{executed_count} of {expected_count} requests executed"
    );
    durations.sort_unstable();
    let get_quantile_us = |quantile: f64| {
        durations[((durations.len() - 1) as f64 * quantile) as usize].as_micros() as u64
    };
    let report = serde_json::json!({
        "request_count": request_count,
        "ns_per_request": durations.iter().sum::<Duration>().as_nanos() as u64 / request_count,
        "batch_us": {"p50": get_quantile_us(0.5), "p99": get_quantile_us(0.99), "max": get_quantile_us(1.0)},
        "snapshot": (arguments.role == Role::Final).then(|| measure_snapshot(&engine, cluster)).transpose()?,
    });
    println!("{report}");
    Ok(())
}

/// Times the writing of a snapshot and its restoration, and checks that the restored engine writes the same bytes.
fn measure_snapshot(
    engine: &Engine<Book>,
    cluster: Arc<Cluster>,
) -> anyhow::Result<serde_json::Value> {
    let (mut snapshot, mut restored_snapshot, start_time) =
        (Vec::new(), Vec::new(), Instant::now());
    engine.write_snapshot(&mut snapshot);
    let write_duration = start_time.elapsed();
    let restored = Engine::<Book>::restore(cluster, &snapshot, Mode::Final)?;
    let restore_duration = start_time.elapsed() - write_duration;
    restored.write_snapshot(&mut restored_snapshot);
    ensure!(
        restored_snapshot == snapshot,
        "the restored engine writes a different snapshot"
    );
    let (write_ms, restore_ms) = (write_duration.as_millis(), restore_duration.as_millis());
    Ok(serde_json::json!({"bytes": snapshot.len(), "write_ms": write_ms, "restore_ms": restore_ms}))
}
