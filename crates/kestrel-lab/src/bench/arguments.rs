//! The options of `kestrel-lab bench`, and those that `floor` shares.

use std::path::PathBuf;
use std::thread;

use anyhow::ensure;
use clap::Parser;
use kestrel_config::Address;

use super::OutputArguments;
use crate::workload::Workload;

/// Offers open-loop load, timed from each request's scheduled send.
///
/// Session N belongs to client key N mod the number of keys. A later run resumes the sessions, and generated load picks
/// unused client order ids. Refused and unanswered requests count as misses in the report; the exit code is non-zero
/// only if the run could not be made.
#[derive(Clone, Debug, Parser)]
pub struct BenchArguments {
    /// The cluster directory, with cluster.toml and the client keys
    #[arg(long = "dir", value_name = "DIRECTORY")]
    pub directory: PathBuf,
    /// Send this order flow CSV instead of generated load
    #[arg(long, value_name = "FILE",
          conflicts_with_all = ["workload", "rate", "seconds", "sessions", "resting_orders", "seed", "flood_rate"])]
    pub trace: Option<PathBuf>,
    /// The generated flow
    #[arg(long, value_enum, default_value_t)]
    pub workload: Workload,
    /// Requests per second [default: 150000, or 100 for the workload "single"]
    #[arg(long, value_parser = parse_positive)]
    pub rate: Option<f64>,
    /// Duration of the timed load
    #[arg(long, default_value_t = 10.0, value_parser = parse_non_negative)]
    pub seconds: f64,
    /// Number of sessions [default: 40000, or 1 for the workload "single"]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=100_000_000))]
    pub sessions: Option<u32>,
    /// Orders to add to the book before the timed load
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=1 << 30))]
    pub resting_orders: u64,
    /// Selects the generated flow
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Requests per second of all keys of firm 0 together in the flood workloads, those beyond --clients included
    #[arg(long, default_value_t = 2_000_000.0, value_parser = parse_positive)]
    pub flood_rate: f64,
    /// Write one row per request: CSV, or the compact format if the name ends in .khist
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Use only the first N client keys of cluster.toml
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub clients: Option<u32>,
    /// Every load key follows its executions, and the last N keys of cluster.toml follow trades and depth [N: 7]
    #[arg(long, value_name = "N", num_args = 0..=1, default_missing_value = "7")]
    pub subscribers: Option<u32>,
    /// Shortest sleep of a load thread. A request that becomes due during it waits, and the wait counts as latency
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u64).range(..=1_000_000))]
    pub send_interval_us: u64,
    /// Connect through these relays instead of those in cluster.toml
    #[arg(long, value_name = "ADDRESS,...", value_delimiter = ',')]
    pub relays: Vec<Address>,
    /// Connect to the replicas, even if cluster.toml lists relays
    #[arg(long, conflicts_with = "relays")]
    pub direct: bool,
    /// Reach the replicas at these addresses, in order of id, instead of those in cluster.toml
    #[arg(long, value_name = "ADDRESS,...", value_delimiter = ',')]
    pub replica_addresses: Vec<Address>,
    #[command(flatten)]
    pub run: RunArguments,
}

/// The options that `bench` and `floor` share.
#[derive(Clone, Debug, Parser)]
#[command(about = None, long_about = None)]
pub struct RunArguments {
    #[command(flatten)]
    pub output: OutputArguments,
    /// Give up on the unfinished requests after this many seconds without a completion
    #[arg(long, default_value_t = 20.0, value_name = "SECONDS", value_parser = parse_positive)]
    pub timeout: f64,
    /// Load threads [default: a quarter of the cores, and at most one per client key]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1024))]
    pub threads: Option<u32>,
    /// Trace one envelope in this many, for the report's breakdown by stage. 0 turns tracing off
    #[arg(long, default_value_t = 64, value_name = "N")]
    pub trace_one_in: u32,
    /// Width of one entry of the report's timeline
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..=3_600_000))]
    pub timeline_ms: u64,
    /// This process drives the client keys whose index is this value mod --shard-count
    #[arg(long, default_value_t = 0, requires = "shard_count")]
    pub shard_index: u32,
    /// Number of processes that share the load. Give all of them the same totals and the same seed
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub shard_count: u32,
    /// Start the timed load at this Unix time. If the preparation ends later, the delay counts as latency
    #[arg(long, value_name = "UNIX_SECONDS", value_parser = parse_non_negative)]
    pub start_at: Option<f64>,
    /// Print no progress, and no stages unless --floor is given
    #[arg(long)]
    pub quiet: bool,
}

impl Default for RunArguments {
    fn default() -> Self {
        Self::parse_from(["run"])
    }
}

impl RunArguments {
    pub(crate) fn get_start_ns(&self) -> Option<u64> {
        self.start_at.map(|seconds| (seconds * 1e6) as u64 * 1000)
    }

    pub(crate) fn get_thread_count(&self) -> usize {
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        self.threads
            .map_or(core_count.div_ceil(4), |count| count as usize)
    }

    /// Returns the indexes of this shard's keys, among `client_count` keys.
    pub(crate) fn list_shard_clients(&self, client_count: u32) -> anyhow::Result<Vec<u32>> {
        let Self {
            shard_index,
            shard_count,
            ..
        } = *self;
        ensure!(
            shard_index < shard_count,
            "--shard-index {shard_index} must be below --shard-count {shard_count}"
        );
        ensure!(
            shard_count <= client_count,
            "--shard-count {shard_count} exceeds the {client_count} client keys"
        );
        Ok((shard_index..client_count)
            .step_by(shard_count as usize)
            .collect())
    }
}

impl BenchArguments {
    /// Returns the defaults for the cluster in `directory`.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self {
            directory: directory.into(),
            ..Self::parse_from(["bench", "--dir", "."])
        }
    }

    pub fn get_rate(&self) -> f64 {
        self.rate.unwrap_or(if self.workload == Workload::Single {
            100.0
        } else {
            150_000.0
        })
    }

    pub fn get_session_count(&self) -> u32 {
        self.sessions
            .unwrap_or(if self.workload == Workload::Single {
                1
            } else {
                40_000
            })
    }
}

/// The limit keeps seconds representable in nanoseconds, and admits Unix times.
fn parse_non_negative(text: &str) -> Result<f64, String> {
    text.parse()
        .ok()
        .filter(|value| (0.0..=9e9).contains(value))
        .ok_or("expected a number from 0 to 9e9".into())
}

pub(crate) fn parse_positive(text: &str) -> Result<f64, String> {
    parse_non_negative(text)
        .ok()
        .filter(|value| *value > 0.0)
        .ok_or("expected a number above 0, up to 9e9".into())
}
