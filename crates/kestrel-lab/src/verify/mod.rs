//! Checks histories against the final order that the replicas have stored.
//!
//! The checker shares no execution code with the replicas. It replays the final batches through its own session rules
//! and the reference book, and compares each execution with the row that claims its position.

mod administration;
mod approvals;
mod block_file;
#[cfg(test)]
mod book_rules_tests;
mod checker;
mod final_order;
mod incremental;
mod members;
mod partitions;
mod registry;
mod rows;
#[cfg(test)]
mod rules_tests;
mod sessions;
#[cfg(test)]
mod tests;
mod verdict;
mod work;

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use clap::Parser;
use kestrel_config::ClusterDirectory;

use self::checker::Checker;
use self::final_order::FinalOrder;
pub(crate) use self::final_order::open_store;
use self::incremental::Spool;
use self::partitions::{NotSeparable, PARTITION_COUNT_MAX, PartitionedBook};
use self::rows::Histories;

pub use self::sessions::{ClientLog, Execution};
use self::sessions::{ReferenceEngine, SessionRules};
pub use self::verdict::{Verdict, Violation};
use crate::progress::Progress;

const RESCAN_INTERVAL: Duration = Duration::from_millis(200);
/// Executions between two updates of the progress line.
const PROGRESS_INTERVAL: u64 = 1 << 16;

/// Checks histories against the replicas' final order, with an independent reference book.
///
/// It checks each result and position, real-time order, session order, at-most-once execution, that no completed
/// request is missing and that no refused one executed. The replicas may be running or stopped; one of them must hold
/// the order from its start.
#[derive(Clone, Debug, Parser)]
pub struct VerifyArguments {
    /// The cluster directory, with cluster.toml and the replicas' data
    #[arg(long = "dir", value_name = "DIRECTORY")]
    pub directory: PathBuf,
    /// Histories that `bench` wrote, from one run or several
    #[arg(long = "history", value_name = "FILE", required = true, num_args = 1..)]
    pub histories: Vec<PathBuf>,
    /// Largest difference between the clocks of two histories. Within one history the check is exact
    #[arg(long, default_value_t = 0)]
    pub clock_error_us: u64,
    /// How long to wait for completed requests to become final
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(..=86_400))]
    pub wait_seconds: u64,
    /// Print the verdict as JSON
    #[arg(long)]
    pub json: bool,
    /// Print no progress
    #[arg(long)]
    pub quiet: bool,
}

impl VerifyArguments {
    /// Returns the defaults for `histories` of the cluster in `directory`.
    pub fn new(directory: impl Into<PathBuf>, histories: Vec<PathBuf>) -> Self {
        Self {
            directory: directory.into(),
            histories,
            ..Self::parse_from(["verify", "--dir", ".", "--history", "."])
        }
    }
}

/// Runs the command. It fails if there is a violation.
pub fn run(arguments: &VerifyArguments) -> anyhow::Result<()> {
    let verdict = verify_histories(arguments)?;
    let row_count = verdict.completed_count + verdict.refused_count + verdict.unanswered_count;
    ensure!(
        row_count > 0,
        "the histories hold no request, so nothing was checked; has `bench` finished?"
    );
    if arguments.json {
        println!("{}", serde_json::to_string(&verdict)?)
    } else {
        println!("{verdict}")
    }
    ensure!(
        verdict.is_valid(),
        "verification failed: {}",
        verdict.summarize_violations()
    );
    Ok(())
}

/// Returns an error only if the check could not be made. See [`Verdict::is_valid`].
///
/// It replays the symbols in parallel, and starts again with one book if they turn out to depend on each other.
pub fn verify_histories(arguments: &VerifyArguments) -> anyhow::Result<Verdict> {
    let directory = ClusterDirectory::new(&arguments.directory);
    let config = directory.load_config()?;
    let partition_count = thread::available_parallelism()
        .map_or(1, usize::from)
        .min(PARTITION_COUNT_MAX);
    let (mut rules, mut book) = (
        SessionRules::new(&config.cluster),
        PartitionedBook::new(&config.cluster, &config.book, partition_count),
    );
    let result = check_final_order(
        FinalOrder::new(&directory, &config.cluster),
        arguments,
        move |order, handle| {
            book.replay_batches(order, &mut rules, handle)
                .map(|()| book.count_orders())
        },
    );
    match result {
        Err(error) if error.is::<NotSeparable>() => {
            Verifier::new(&directory)?.check_histories(arguments)
        }
        result => result,
    }
}

/// One verification. Its replay may begin before the histories exist: see [`Self::replay_ahead`].
pub struct Verifier {
    order: FinalOrder,
    engine: ReferenceEngine,
    /// The executions that were replayed ahead.
    spool: Spool,
}

impl Verifier {
    pub fn new(directory: &ClusterDirectory) -> anyhow::Result<Self> {
        let config = directory.load_config()?;
        let order = FinalOrder::new(directory, &config.cluster);
        Ok(Self {
            order,
            engine: ReferenceEngine::new(&config.cluster, config.book),
            spool: Spool::default(),
        })
    }

    pub fn check_histories(self, arguments: &VerifyArguments) -> anyhow::Result<Verdict> {
        let Self {
            order,
            mut engine,
            mut spool,
        } = self;
        check_final_order(order, arguments, |order, mut handle_execution| {
            std::mem::take(&mut spool).read_executions(&mut handle_execution)?;
            order.replay_batches(|batch| engine.execute_batch(batch, &mut handle_execution))?;
            Ok(engine.get_book().get_order_count())
        })
    }
}

/// `replay` passes on the executions of the batches that it has not replayed yet, and returns the resting orders.
fn check_final_order(
    mut order: FinalOrder,
    arguments: &VerifyArguments,
    mut replay: impl FnMut(&mut FinalOrder, &mut dyn FnMut(&Execution)) -> anyhow::Result<u32>,
) -> anyhow::Result<Verdict> {
    let mut progress = Progress::new(arguments.quiet);
    let histories = thread::scope(|scope| {
        scope.spawn(|| order.scan_replicas());
        Histories::load(&arguments.histories, &mut progress)
    })?;
    let mut checker = Checker::new(histories, arguments.clock_error_us.saturating_mul(1000));
    let mut deadline = None;
    let resting_order_count = loop {
        let order_count = replay(&mut order, &mut |execution| {
            checker.check_execution(execution);
            if execution.position.is_multiple_of(PROGRESS_INTERVAL) {
                progress.update_state(checker.describe_progress());
            }
        })?;
        let deadline = *deadline
            .get_or_insert_with(|| Instant::now() + Duration::from_secs(arguments.wait_seconds));
        if !checker.has_unchecked_rows() || Instant::now() >= deadline {
            break order_count;
        }
        thread::sleep(RESCAN_INTERVAL);
        order.scan_replicas();
    };
    let mut verdict = Verdict {
        resting_order_count,
        ..checker.finish()?
    };
    order.complete_verdict(&mut verdict)?;
    Ok(verdict)
}
