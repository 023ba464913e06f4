//! The load generator. Each thread drives a fixed set of client keys through [`kestrel_client::Driver`].

mod arguments;
mod measurement;
mod merge;
mod output;
mod report;
mod setup;
mod stages;
mod streams;
mod tracker;
mod worker;

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant, SystemTime};

use anyhow::ensure;
use kestrel_replica::CpuLayout;

pub(crate) use self::arguments::parse_positive;
pub use self::arguments::{BenchArguments, RunArguments};
pub(crate) use self::measurement::{LatencyHistogram, Measurement};
pub use self::merge::{MergeArguments, run_merge};
pub use self::output::OutputArguments;
pub(crate) use self::output::ReportOutput;
pub use self::report::{Percentiles, Report, Timeline};
use self::setup::Setup;
pub use self::stages::{Breakdown, StageReport};
use self::streams::{ExpectedEvents, StreamLog, compare_events};
pub use self::streams::{StreamCounts, StreamReport};
use crate::history::HistoryWriter;
use crate::progress::Progress;

/// Time from the end of the preload to the first scheduled send, in which every thread learns the start time.
pub(crate) const START_DELAY_NS: u64 = 20_000_000;
/// Longest sleep of a thread. It bounds the reaction to the start time and to a stop.
const SLEEP_MAX: Duration = Duration::from_millis(5);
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
    /// The Unix time until which a planned outage excuses missing answers. The timeout runs from then.
    pub(crate) outage_end_ns: AtomicU64,
    /// Timed requests so far.
    pub completed_count: AtomicU64,
    sent_count: AtomicU64,
    preloaded_count: AtomicU64,
    opened_count: AtomicU64,
    ready_thread_count: AtomicUsize,
    /// The load threads that wait for no further answer.
    finished_thread_count: AtomicUsize,
    /// The Unix time by which all load threads had finished.
    finish_ns: OnceLock<u64>,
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

/// What one load or subscriber thread leaves, also after a failure.
struct ThreadOutcome {
    measurement: Measurement,
    expected_events: ExpectedEvents,
    streams: Vec<StreamLog>,
    result: anyhow::Result<()>,
}

fn measure_load(arguments: &BenchArguments, control: &Control) -> anyhow::Result<RunOutcome> {
    kestrel_transport::raise_descriptor_limit()?;
    let mut progress = Progress::new(arguments.run.quiet);
    let setup = Setup::new(arguments, control)?;
    let sources = setup.create_sources()?;
    let follows_all_makers = sources.len() == setup.listed_count as usize;
    let session_count = sources
        .iter()
        .map(|(_, source)| source.list_sessions().len())
        .sum();
    let preload_count = sources
        .iter()
        .map(|(_, source)| source.count_preload())
        .sum();
    let mut workers = setup.create_workers(sources)?;
    let market_subscribers = setup.create_market_subscribers()?;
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

    let mut layout = CpuLayout::detect(setup.config.cluster.get_replica_count(), None)?;
    let load_thread_count = workers.len();
    let outcomes = thread::scope(|scope| {
        let mut threads = Vec::new();
        for worker in workers {
            let placement = layout.place_client();
            threads.push(spawn_thread(scope, "load", move || {
                placement.apply();
                worker.run()
            }));
        }
        for subscribers in market_subscribers {
            threads.push(spawn_thread(scope, "subscribers", move || {
                subscribers.run(load_thread_count)
            }));
        }
        while !threads.iter().all(|thread| thread.is_finished()) {
            if control.start_ns.get().is_none()
                && control.ready_thread_count.load(Relaxed) == threads.len()
            {
                start_timed_load(arguments, control, &progress);
            }
            if control.start_ns.get().is_some()
                && control.finished_thread_count.load(Relaxed) == load_thread_count
            {
                control
                    .finish_ns
                    .get_or_init(|| control.clock.get_unix_ns());
            }
            progress.update_state(describe_progress(control, session_count, preload_count));
            thread::sleep(PROGRESS_INTERVAL);
        }
        threads.into_iter().map(join_thread).collect()
    });

    let mut outcome = combine_outcomes(arguments, control, outcomes, follows_all_makers);
    if let Some(history) = history {
        progress.update_state("writing the history".into());
        outcome.result = history.finish().and(outcome.result);
    }
    Ok(outcome)
}

pub(crate) fn spawn_thread<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    function: impl FnOnce() -> T + Send + 'scope,
) -> ScopedJoinHandle<'scope, T> {
    let builder = thread::Builder::new().name(name.into());
    builder
        .spawn_scoped(scope, function)
        .expect("cannot start a thread")
}

pub(crate) fn join_thread<T>(thread: ScopedJoinHandle<'_, T>) -> T {
    thread.join().expect("a thread panicked")
}

fn combine_outcomes(
    arguments: &BenchArguments,
    control: &Control,
    outcomes: Vec<ThreadOutcome>,
    follows_all_makers: bool,
) -> RunOutcome {
    let mut threads = Vec::new();
    let mut expected_events = Vec::new();
    let mut logs = Vec::new();
    for outcome in outcomes {
        threads.push((outcome.measurement, outcome.result));
        expected_events.push(outcome.expected_events);
        logs.extend(outcome.streams);
    }
    if arguments.subscribers.is_some() {
        let measurement = Measurement {
            streams: Some(compare_events(&expected_events, &logs, follows_all_makers)),
            ..Measurement::default()
        };
        threads.push((measurement, Ok(())));
    }
    let start_ns = control.start_ns.get().copied().unwrap_or(0);
    RunOutcome::from_threads(&arguments.run, start_ns, threads)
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
