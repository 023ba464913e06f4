//! `kestrel-lab bench-engine`: the cost of execution alone, with the real book.

mod batches;
mod full_quotas;
pub mod memory;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use kestrel_book::Book;
use kestrel_engine::{Engine, ExecutionPipeline, PIPELINED_BYTES_MIN, RegularBatches};
use kestrel_protocol::batch::Batch;
use kestrel_protocol::cluster::{Cluster, Limits};
use kestrel_protocol::ids::{RequestNumber, Sequence, SessionId};
use kestrel_protocol::quota::{Quotas, ReachedLimit};
use kestrel_protocol::request::Outcome;
use kestrel_protocol::state_machine::{EventSink, Mode, NoEvents};
use kestrel_storage::RealDisk;
use kestrel_stream::{StreamOptions, StreamService};

pub use self::batches::{BatchSource, create_cluster};
use self::batches::{CLIENT_COUNT, create_cluster_with_quotas};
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
    /// Requests per batch
    #[arg(long, default_value_t = 512, value_parser = clap::value_parser!(u32).range(1..=16_384))]
    batch_requests: u32,
    /// Client keys. Each has at most one envelope per batch
    #[arg(long, default_value_t = CLIENT_COUNT, value_parser = clap::value_parser!(u32).range(1..=1000))]
    clients: u32,
    /// Add a separate acknowledgement for each session that has become idle. These do not count as requests
    #[arg(long)]
    acknowledgements: bool,
    /// Execute large batches on two threads, as a replica with eight CPUs does. The flood workloads ignore it
    #[arg(long)]
    pipeline: bool,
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
    commit_earlier_batch(engine, batch);
    is_checkpoint
}

fn commit_earlier_batch(engine: &mut Engine<Book>, batch: &Batch) {
    let sequence = batch.get_sequence().0.saturating_sub(COMMIT_LAG_BATCHES);
    engine.commit(Sequence(sequence));
}

/// Executes `batch` like [`execute_and_commit`]. Returns the session and the number of each request that was throttled
/// or followed a throttled one, and adds those and the refused ones to `unexecuted_count`.
fn execute_flood_batch(
    engine: &mut Engine<Book>,
    batch: &Batch,
    events: &mut impl EventSink,
    unexecuted_count: &mut u64,
) -> Vec<(SessionId, RequestNumber)> {
    let mut throttled_requests = Vec::new();
    engine.execute_with_outcomes(batch, events, |observed| match observed.outcome {
        Outcome::Throttled | Outcome::OutOfOrder { .. } => {
            throttled_requests.push((observed.request.session.id, observed.request.number));
        }
        Outcome::OverLimit(ReachedLimit::WorkShare(_)) => *unexecuted_count += 1,
        _ => {}
    });
    commit_earlier_batch(engine, batch);
    *unexecuted_count += throttled_requests.len() as u64;
    throttled_requests
}

/// What `--pipeline` adds to the timed engine.
struct Stages {
    pipeline: ExecutionPipeline<Book>,
    /// An untimed speculative engine, from which a final one learns the regular batches.
    predecessor: Option<(Engine<Book>, ExecutionPipeline<Book>)>,
}

fn start_stages(
    engine: &Engine<Book>,
    mode: Mode,
    cluster: &Arc<Cluster>,
) -> anyhow::Result<Stages> {
    let regular_batches = RegularBatches::default();
    let start_pipeline =
        || ExecutionPipeline::start("sessions", regular_batches.clone(), PIPELINED_BYTES_MIN);

    let mut predecessor = None;
    if mode == Mode::Final {
        let mut snapshot = Vec::new();
        engine.write_snapshot(&mut snapshot);
        let engine = Engine::restore(cluster.clone(), &snapshot, Mode::Speculative)?;
        predecessor = Some((engine, start_pipeline()?));
    }
    Ok(Stages {
        pipeline: start_pipeline()?,
        predecessor,
    })
}

/// Returns the duration of each timed batch, and the number of requests that the shares of work kept from executing.
fn time_batches(
    arguments: &EngineBenchArguments,
    engine: &mut Engine<Book>,
    source: &mut BatchSource,
    mut stages: Option<Stages>,
    events: &mut impl EventSink,
) -> (Vec<Duration>, u64) {
    let request_count = arguments.batch_requests as usize;
    // The request numbers of a flood's batch depend on the outcomes of the previous one.
    let is_flood = arguments.workload.is_flood();
    let group_batch_count = if is_flood {
        1
    } else {
        GROUP_REQUEST_COUNT.div_ceil(request_count)
    };

    let mut durations = Vec::new();
    let mut unexecuted_count = 0;
    while durations.len() * request_count < arguments.requests as usize {
        let take_batch = |_| Arc::new(source.take_timed_batch(request_count, request_count as u64));
        for batch in Vec::from_iter((0..group_batch_count).map(take_batch)) {
            if let Some((engine, pipeline)) = stages
                .as_mut()
                .and_then(|stages| stages.predecessor.as_mut())
            {
                pipeline.execute_batch(engine, &batch, &mut NoEvents);
                commit_earlier_batch(engine, &batch);
            }

            std::thread::sleep(Duration::from_micros(arguments.sleep_us));
            let start_time = Instant::now();
            let throttled_requests = if is_flood {
                execute_flood_batch(engine, &batch, events, &mut unexecuted_count)
            } else if let Some(stages) = &mut stages {
                std::hint::black_box(stages.pipeline.execute_batch(engine, &batch, events));
                commit_earlier_batch(engine, &batch);
                Vec::new()
            } else {
                execute_and_commit(engine, &batch, events);
                Vec::new()
            };
            durations.push(start_time.elapsed());

            for (session, number) in throttled_requests {
                source.drop_request(session, number);
            }
        }
    }
    (durations, unexecuted_count)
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
    let cluster =
        create_cluster_with_quotas(Limits::default(), Quotas::DEVELOPMENT, arguments.clients);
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

    source.sends_acknowledgements = arguments.acknowledgements;
    let stages = arguments
        .pipeline
        .then(|| start_stages(&engine, mode, &cluster));
    let (mut durations, throttled_count) = time_batches(
        arguments,
        &mut engine,
        &mut source,
        stages.transpose()?,
        events,
    );
    let request_count = durations.len() as u64 * u64::from(arguments.batch_requests);
    let executed_count = engine.get_next_position().0;
    let expected_count = resting_orders + request_count - throttled_count;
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
        "throttled_count": throttled_count,
        "ns_per_request": durations.iter().sum::<Duration>().as_nanos() as u64 / request_count,
        "batch_us": {"p50": get_quantile_us(0.5), "p99": get_quantile_us(0.99), "max": get_quantile_us(1.0)},
        "snapshot": (arguments.role == Role::Final).then(|| measure_snapshot(&mut engine, cluster)).transpose()?,
    });
    println!("{report}");
    Ok(())
}

/// Times the writing of a snapshot and its restoration, and checks that the restored engine writes the same bytes.
fn measure_snapshot(
    engine: &mut Engine<Book>,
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

    restored_snapshot.clear();
    let start_time = Instant::now();
    engine.begin_snapshot(&mut restored_snapshot);
    let pause_us = start_time.elapsed().as_micros();

    let (write_ms, restore_ms) = (write_duration.as_millis(), restore_duration.as_millis());
    Ok(
        serde_json::json!({"bytes": snapshot.len(), "write_ms": write_ms, "pause_us": pause_us, "restore_ms": restore_ms}),
    )
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;

    #[test]
    fn every_flood_runs_although_the_engine_throttles_it() {
        let floods = Workload::value_variants().iter().copied();
        for workload in floods.filter(|workload| workload.is_flood()) {
            let arguments = EngineBenchArguments {
                role: Role::Speculative,
                workload,
                sessions: 256,
                resting_orders: 1000,
                requests: 100_000,
                batch_requests: 512,
                clients: CLIENT_COUNT,
                acknowledgements: false,
                pipeline: false,
                sleep_us: 0,
                seed: 1,
            };
            measure_engine(&arguments, &mut NoEvents).unwrap();
        }
    }
}
