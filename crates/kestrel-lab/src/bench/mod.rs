//! The load generator. Each thread drives a fixed set of client keys through [`kestrel_client::Driver`].

mod arguments;
mod measurement;
mod merge;
mod output;
mod report;
mod stages;
mod worker;

use std::fs::File;
use std::io::BufReader;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use kestrel_client::{Driver, Endpoints};
use kestrel_config::{ClusterConfig, ClusterDirectory};
use kestrel_protocol::client::Tuning;
use kestrel_replica::CpuLayout;

pub(crate) use self::arguments::parse_positive;
pub use self::arguments::{BenchArguments, RunArguments};
pub(crate) use self::measurement::{LatencyHistogram, Measurement};
pub use self::merge::{MergeArguments, run_merge};
pub use self::output::OutputArguments;
pub(crate) use self::output::ReportOutput;
pub use self::report::{Percentiles, Report, Timeline};
pub use self::stages::{Breakdown, StageReport};
use self::worker::Worker;
use crate::history::HistoryWriter;
use crate::progress::Progress;
use crate::workload::{Generator, GeneratorOptions, RequestSource, Workload, read_trace};

/// Time from the end of the preload to the first scheduled send, in which every thread learns the start time.
pub(crate) const START_DELAY_NS: u64 = 20_000_000;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);

/// Unix time that never steps: one reading of the wall clock, advanced by the monotonic clock.
#[derive(Clone, Copy)]
pub struct Clock {
    origin: Instant,
    origin_unix_ns: u64,
}

impl Default for Clock {
    fn default() -> Self {
        let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self {
            origin: Instant::now(),
            origin_unix_ns: since_epoch.as_nanos() as u64,
        }
    }
}

impl Clock {
    pub fn get_unix_ns(&self) -> u64 {
        self.convert_instant(Instant::now())
    }

    pub fn get_elapsed(&self) -> Duration {
        self.origin.elapsed()
    }

    pub fn convert_unix_ns(&self, unix_ns: u64) -> Instant {
        self.origin + Duration::from_nanos(unix_ns.saturating_sub(self.origin_unix_ns))
    }

    pub fn convert_instant(&self, instant: Instant) -> u64 {
        self.origin_unix_ns + (instant - self.origin).as_nanos() as u64
    }
}

/// Lets another thread follow and stop one run.
#[derive(Default)]
pub struct Control {
    pub clock: Clock,
    /// The Unix time of the start of the timed load. It is set when the preload is done.
    pub start_ns: OnceLock<u64>,
    /// When set, the run ends at once. Its report and history are still written.
    pub is_stopped: Arc<AtomicBool>,
    /// When set, no request is scheduled after this Unix time, and the run ends once the earlier ones have finished.
    pub end_ns: OnceLock<u64>,
    /// Timed requests so far.
    pub completed_count: AtomicU64,
    sent_count: AtomicU64,
    preloaded_count: AtomicU64,
    opened_count: AtomicU64,
    ready_thread_count: AtomicUsize,
    pub(crate) has_failed: AtomicBool,
    last_completion_ns: AtomicU64,
}

impl Control {
    /// Returns a control that SIGINT and SIGTERM stop.
    pub(crate) fn register_signals() -> std::io::Result<Self> {
        Ok(Self {
            is_stopped: crate::interrupt::register_signals()?,
            ..Self::default()
        })
    }

    pub fn should_stop(&self) -> bool {
        self.is_stopped.load(Relaxed) || self.has_failed.load(Relaxed)
    }

    /// Notes a completion at `now_ns`, and returns the microseconds since the previous one in any thread.
    pub(crate) fn measure_gap(&self, now_ns: u64) -> u64 {
        match self.last_completion_ns.fetch_max(now_ns, Relaxed) {
            0 => 0,
            previous_ns => now_ns.saturating_sub(previous_ns) / 1000,
        }
    }
}

/// Calls `measure` and publishes its report, also after a failure.
pub(crate) fn run_and_publish(
    arguments: &RunArguments,
    measure: impl FnOnce(&Control) -> anyhow::Result<RunOutcome>,
) -> anyhow::Result<()> {
    let control = Control::register_signals()?;
    let output = ReportOutput::open(&arguments.output)?;
    let outcome = measure(&control)?;
    output.publish_report(&outcome.report, arguments.quiet)?;
    outcome.result?;
    ensure!(!control.is_stopped.load(Relaxed), "the run was interrupted");
    Ok(())
}

/// A run that has begun has a report, even if it then failed.
pub(crate) struct RunOutcome {
    pub report: Report,
    pub result: anyhow::Result<()>,
}

impl RunOutcome {
    pub fn from_threads(
        arguments: &RunArguments,
        start_ns: u64,
        threads: Vec<(Measurement, anyhow::Result<()>)>,
    ) -> Self {
        let (measurements, results): (Vec<_>, Vec<_>) = threads.into_iter().unzip();
        Self {
            report: Report::from_threads(arguments, start_ns, measurements),
            result: results.into_iter().collect(),
        }
    }

    pub fn into_report(self) -> anyhow::Result<Report> {
        self.result.map(|()| self.report)
    }
}

/// Runs the command.
pub fn run(arguments: &BenchArguments) -> anyhow::Result<()> {
    run_and_publish(&arguments.run, |control| measure_load(arguments, control))
}

/// Makes one run and returns its report. It writes the history also after a failure of the cluster.
pub fn run_bench(arguments: &BenchArguments, control: &Control) -> anyhow::Result<Report> {
    measure_load(arguments, control)?.into_report()
}

fn measure_load<'a>(
    arguments: &'a BenchArguments,
    control: &'a Control,
) -> anyhow::Result<RunOutcome> {
    let mut progress = Progress::new(arguments.run.quiet);
    let directory = ClusterDirectory::new(&arguments.directory);
    let config = directory.load_config()?;
    let sources = create_sources(arguments, &config)?;
    let session_count = sources
        .iter()
        .map(|(_, source)| source.list_sessions().len())
        .sum();
    let preload_count = sources
        .iter()
        .map(|(_, source)| source.count_preload())
        .sum();
    let mut workers = create_workers(arguments, &directory, &config, sources, control)?;
    let history = arguments
        .history
        .as_deref()
        .map(HistoryWriter::create)
        .transpose()?;
    if let Some(history) = &history {
        workers
            .iter_mut()
            .for_each(|worker| worker.set_history(history));
    }

    let mut layout = CpuLayout::detect(config.cluster.get_replica_count(), None)?;
    let outcomes: Vec<(Measurement, anyhow::Result<()>)> = thread::scope(|scope| {
        let spawn_worker = |worker: Worker<'a>| {
            let placement = layout.place_client();
            let run_worker = move || {
                placement.apply();
                worker.run()
            };
            thread::Builder::new()
                .name("load".into())
                .spawn_scoped(scope, run_worker)
                .expect("cannot start a load thread")
        };
        let threads: Vec<_> = workers.into_iter().map(spawn_worker).collect();
        while !threads.iter().all(|thread| thread.is_finished()) {
            if control.start_ns.get().is_none()
                && control.ready_thread_count.load(Relaxed) == threads.len()
            {
                start_timed_load(arguments, control, &progress);
            }
            progress.update_state(describe_progress(control, session_count, preload_count));
            thread::sleep(PROGRESS_INTERVAL);
        }
        threads
            .into_iter()
            .map(|thread| thread.join().expect("a load thread panicked"))
            .collect()
    });

    let start_ns = control.start_ns.get().copied().unwrap_or(0);
    let mut outcome = RunOutcome::from_threads(&arguments.run, start_ns, outcomes);
    progress.update_state("writing the history".into());
    if let Some(history) = history {
        outcome.result = history.finish().and(outcome.result);
    }
    Ok(outcome)
}

fn start_timed_load(arguments: &BenchArguments, control: &Control, progress: &Progress) {
    let now_ns = control.clock.get_unix_ns();
    let start_ns = arguments
        .run
        .get_start_ns()
        .unwrap_or(now_ns + START_DELAY_NS);
    if start_ns < now_ns {
        let delay = Duration::from_nanos(now_ns - start_ns);
        progress.print_line(&format!(
            "warning: the preload ended {delay:.1?} after --start-at"
        ));
    }
    while !control.should_stop() && control.clock.get_unix_ns() + 2 * START_DELAY_NS < start_ns {
        thread::sleep(PROGRESS_INTERVAL);
    }
    control.start_ns.get_or_init(|| start_ns);
    progress.print_line(&format!(
        "measuring, after {} preloaded requests",
        control.preloaded_count.load(Relaxed)
    ));
}

fn describe_progress(control: &Control, session_count: usize, preload_count: u64) -> String {
    let [opened, preloaded, sent, completed] = [
        &control.opened_count,
        &control.preloaded_count,
        &control.sent_count,
        &control.completed_count,
    ]
    .map(|count| count.load(Relaxed));
    match control.start_ns.get() {
        None => format!(
            "preparing: {opened} of {session_count} sessions, {preloaded} of {preload_count} orders"
        ),
        Some(start_ns) => {
            let seconds = control.clock.get_unix_ns().saturating_sub(*start_ns) / 1_000_000_000;
            format!("at {seconds} s: {sent} sent, {completed} completed")
        }
    }
}

/// The index of a client key in `cluster.toml`, and its requests.
type IndexedSource = (u32, Box<dyn RequestSource>);

/// Returns the sources of this shard's client keys that have a session.
fn create_sources(
    arguments: &BenchArguments,
    config: &ClusterConfig,
) -> anyhow::Result<Vec<IndexedSource>> {
    let listed_count = config.cluster.genesis.clients.len() as u32;
    let client_count = arguments.clients.unwrap_or(listed_count);
    ensure!(listed_count > 0, "cluster.toml lists no client keys");
    ensure!(
        client_count <= listed_count,
        "--clients is {client_count}, and cluster.toml lists {listed_count} keys"
    );
    let shard_clients = arguments.run.list_shard_clients(client_count)?;
    let is_in_shard = |client_index: u32| shard_clients.binary_search(&client_index).is_ok();

    if let Some(path) = &arguments.trace {
        let read_file = || {
            read_trace(
                BufReader::with_capacity(1 << 20, File::open(path)?),
                client_count,
            )
        };
        let traces =
            read_file().with_context(|| format!("cannot read trace {}", path.display()))?;
        let traces = (0..)
            .zip(traces)
            .filter(|(index, it)| is_in_shard(*index) && it.preload.len() + it.timed.len() > 0);
        return Ok(traces
            .map(|(index, trace)| (index, Box::new(trace) as _))
            .collect());
    }
    let (book, session_count) = (&config.book, arguments.get_session_count());
    ensure!(
        book.accepts_any_symbol || !book.symbols.is_empty(),
        "cluster.toml lists no symbols; use --trace"
    );
    let options = GeneratorOptions::new(
        arguments.workload,
        arguments.seed,
        (client_count, session_count),
        arguments.resting_orders,
        (arguments.seconds * 1e9) as u64,
        if book.accepts_any_symbol {
            &[]
        } else {
            &book.symbols
        },
    );
    let active_count = client_count.min(session_count);
    let create_source = |index| {
        let rate = if is_flooding(arguments, index) {
            arguments.flood_rate
        } else {
            arguments.get_rate() / f64::from(active_count)
        };
        (index, Box::new(Generator::new(&options, index, rate)) as _)
    };
    Ok((0..active_count)
        .filter(|index| is_in_shard(*index))
        .map(create_source)
        .collect())
}

fn is_flooding(arguments: &BenchArguments, client_index: u32) -> bool {
    arguments.workload == Workload::Flood && client_index == 0
}

/// Spreads the keys over the threads. A flooding key gets a thread of its own, so that it delays no other key here.
fn create_workers<'a>(
    arguments: &'a BenchArguments,
    directory: &ClusterDirectory,
    config: &ClusterConfig,
    sources: Vec<IndexedSource>,
    control: &'a Control,
) -> anyhow::Result<Vec<Worker<'a>>> {
    let thread_count = arguments.run.get_thread_count();
    let mut groups: Vec<Vec<IndexedSource>> = (0..=thread_count).map(|_| Vec::new()).collect();
    for (ordinal, source) in sources.into_iter().enumerate() {
        groups[if is_flooding(arguments, source.0) {
            thread_count
        } else {
            ordinal % thread_count
        }]
        .push(source);
    }
    let endpoints = create_endpoints(arguments, config)?;
    // A trace is in memory anyway, so its requests wait instead of being refused.
    let backlog_max = if arguments.trace.is_some() {
        u32::MAX as usize / 2
    } else {
        Tuning::default().backlog_max
    };
    let mut workers = Vec::new();
    for group in groups.into_iter().filter(|group| !group.is_empty()) {
        let mut driver = Driver::new(endpoints.clone())?;
        for (index, _) in &group {
            let id = config.cluster.genesis.clients[*index as usize].id;
            let key = Arc::new(directory.load_client_key(config, id)?);
            driver.add_client(
                id,
                key,
                Tuning {
                    backlog_max,
                    ..Tuning::default()
                },
            );
        }
        let is_flooding = is_flooding(arguments, group[0].0);
        workers.push(Worker::new(
            arguments,
            control,
            driver,
            group.into_iter().map(|it| it.1).collect(),
            is_flooding,
        ));
    }
    Ok(workers)
}

fn create_endpoints(
    arguments: &BenchArguments,
    config: &ClusterConfig,
) -> anyhow::Result<Endpoints> {
    let mut config = config.clone();
    if !arguments.replica_addresses.is_empty() {
        let (count, expected) = (
            arguments.replica_addresses.len(),
            config.replica_addresses.len(),
        );
        ensure!(
            count == expected,
            "--replica-addresses has {count} addresses; expected {expected}"
        );
        config
            .replica_addresses
            .clone_from(&arguments.replica_addresses);
    }
    if arguments.direct || !arguments.relays.is_empty() {
        config.relay_addresses.clone_from(&arguments.relays);
        config.firm_relay_addresses.clear();
    }
    Ok(Endpoints::from_config(&config))
}
