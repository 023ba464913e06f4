//! `kestrel-lab simulate`: runs a range of seeds on several threads.

use std::cell::Cell;
use std::num::{NonZeroU64, NonZeroUsize};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use indicatif::{ProgressBar, ProgressStyle};

use super::coverage::Coverage;
use super::seeded_run::{RunReport, run_seed};

/// One in this many seeds runs twice, and must give the same trace digest.
const REPETITION_PERIOD: u64 = 64;

thread_local! {
    /// The seed and the replica count of this thread's run. A release build aborts on a panic, after the hook names them.
    static CURRENT_RUN: Cell<Option<(u64, usize)>> = const { Cell::new(None) };
}

#[derive(clap::Args)]
pub struct Arguments {
    /// The first seed.
    #[arg(long)]
    seed: u64,
    /// Number of consecutive seeds.
    #[arg(long = "seeds", value_name = "COUNT", default_value = "1")]
    seed_count: NonZeroU64,
    /// Number of replicas [default: 4 for an even seed, 7 for an odd one]
    #[arg(long = "replicas", value_name = "COUNT", value_parser = PossibleValuesParser::new(["4", "7", "10"]).try_map(|text| text.parse::<usize>()))]
    replica_count: Option<usize>,
    /// Number of threads [default: one per core]
    #[arg(long = "threads", value_name = "COUNT")]
    thread_count: Option<NonZeroUsize>,
    /// Stop after this many failed seeds.
    #[arg(long = "max-failures", value_name = "COUNT", default_value = "20")]
    failure_count_max: NonZeroU64,
    /// Let the firms replace one to three replicas during each run.
    #[arg(long = "replace-members")]
    replaces_members: bool,
    /// Collect each client's replies as a relay does
    #[arg(long = "relays")]
    has_relays: bool,
    /// Print how many runs reached each path.
    #[arg(long = "coverage")]
    prints_coverage: bool,
    /// Print every packet, record, event and fault of one seed.
    #[arg(long = "trace", conflicts_with = "seed_count")]
    is_traced: bool,
}

#[derive(Default)]
struct Totals {
    run_count: u64,
    failure_count: u64,
    request_count: usize,
    simulated_time: Duration,
    /// The wrapping sum of the runs' digests, which does not depend on their order.
    trace_digest: u64,
    coverage: Coverage,
}

/// Returns the replica count that `seed` runs with by default.
pub fn choose_replica_count(seed: u64) -> usize {
    if seed.is_multiple_of(2) { 4 } else { 7 }
}

/// Returns the run's report, and a description of its failure.
fn run_one_seed(seed: u64, arguments: &Arguments) -> (RunReport, Option<String>) {
    let replica_count = arguments
        .replica_count
        .unwrap_or(choose_replica_count(seed));
    CURRENT_RUN.set(Some((seed, replica_count)));
    let report = run_seed(seed, replica_count, |configuration| {
        configuration.draws_replacements = arguments.replaces_members;
        configuration.has_relays = arguments.has_relays;
        configuration.is_traced = arguments.is_traced;
    });
    let repeat_run = || {
        run_seed(seed, replica_count, |configuration| {
            configuration.draws_replacements = arguments.replaces_members;
            configuration.has_relays = arguments.has_relays;
        })
    };
    let option = if arguments.replaces_members {
        " --replace-members"
    } else {
        ""
    };
    let is_repeated = (seed / 2).is_multiple_of(REPETITION_PERIOD);
    let failure = match &report.result {
        Err(violation) => Some(violation.to_string()),
        Ok(()) if is_repeated && repeat_run() != report => {
            Some("a second run of the seed has a different trace".to_owned())
        }
        Ok(()) => None,
    };
    (
        report,
        failure.map(|failure| {
            format!("FAILED --seed {seed} --replicas {replica_count}{option}: {failure}")
        }),
    )
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        if let Some((seed, replica_count)) = CURRENT_RUN.get() {
            eprintln!("panic in --seed {seed} --replicas {replica_count}");
        }
        default_hook(information);
    }));
    let (seed_count, started_at) = (arguments.seed_count.get(), Instant::now());
    let thread_count = arguments
        .thread_count
        .map_or_else(std::thread::available_parallelism, Ok)?
        .get();
    let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} seeds, {eta} left")?;
    let progress = ProgressBar::new(seed_count).with_style(style);
    let (next_offset, is_stopped, mut totals) =
        (AtomicU64::new(0), AtomicBool::new(false), Totals::default());
    std::thread::scope(|scope| {
        let (sender, receiver) = mpsc::sync_channel(thread_count);
        for sender in std::iter::repeat_n(sender, thread_count.min(seed_count as usize)) {
            let (arguments, next_offset, is_stopped) = (&arguments, &next_offset, &is_stopped);
            let offsets = std::iter::repeat_with(|| next_offset.fetch_add(1, Ordering::Relaxed));
            let mut offsets = offsets.take_while(move |offset| {
                *offset < seed_count && !is_stopped.load(Ordering::Relaxed)
            });
            scope.spawn(move || {
                offsets.all(|offset| {
                    sender
                        .send(run_one_seed(arguments.seed.wrapping_add(offset), arguments))
                        .is_ok()
                })
            });
        }
        for (report, failure) in receiver {
            totals.add_report(&report);
            progress.inc(1);
            if let Some(failure) = failure {
                progress.suspend(|| println!("{failure}"));
                totals.failure_count += 1;
                is_stopped.store(
                    totals.failure_count >= arguments.failure_count_max.get(),
                    Ordering::Relaxed,
                );
            }
        }
    });
    progress.finish_and_clear();
    totals.print_summary(arguments.prints_coverage, started_at.elapsed());
    let Totals {
        failure_count,
        run_count,
        ..
    } = totals;
    ensure!(
        failure_count == 0,
        "{failure_count} of {run_count} seeds failed; add --trace to one to see its events"
    );
    Ok(())
}

impl Totals {
    fn add_report(&mut self, report: &RunReport) {
        self.run_count += 1;
        self.request_count += report.completed_request_count;
        self.simulated_time += report.simulated_time;
        self.trace_digest = self.trace_digest.wrapping_add(report.trace_digest);
        self.coverage.add_run(&report.coverage);
    }

    fn print_summary(&self, prints_coverage: bool, elapsed: Duration) {
        for (counter, run_count) in self.coverage.iter_counts().filter(|_| prints_coverage) {
            println!("{run_count:>9}  {counter:?}");
        }
        println!(
            "{} seeds, {} failed, {} requests completed, {:.1} s simulated in {:.1} s, trace digest {:016x}",
            self.run_count,
            self.failure_count,
            self.request_count,
            self.simulated_time.as_secs_f64(),
            elapsed.as_secs_f64(),
            self.trace_digest
        );
    }
}
