//! The options of `kestrel-lab bench`.

use std::path::PathBuf;

use clap::Parser;
use kestrel_config::Address;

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
    /// Requests per second of client key 0 in the workload "flood"
    #[arg(long, default_value_t = 2_000_000.0, value_parser = parse_positive)]
    pub flood_rate: f64,
    /// Write the report of the timed requests as JSON [default: print it on standard output]
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Write one row per request: CSV, or the compact format if the name ends in .khist
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Give up on the unfinished requests after this many seconds without a completion
    #[arg(long, default_value_t = 20.0, value_name = "SECONDS", value_parser = parse_positive)]
    pub timeout: f64,
    /// Use only the first N client keys of cluster.toml
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub clients: Option<u32>,
    /// Load threads [default: a quarter of the cores, and at most one per client key]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1024))]
    pub threads: Option<u32>,
    /// Shortest sleep of a load thread. A request that becomes due during it waits, and the wait counts as latency
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u64).range(..=1_000_000))]
    pub send_interval_us: u64,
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
    /// Start the timed load at this Unix time. If the preload ends later, the delay counts as latency
    #[arg(long, value_name = "UNIX_SECONDS", value_parser = parse_non_negative)]
    pub start_at: Option<f64>,
    /// Connect through these relays instead of those in cluster.toml
    #[arg(long, value_name = "ADDRESS,...", value_delimiter = ',')]
    pub relays: Vec<Address>,
    /// Connect to the replicas, even if cluster.toml lists relays
    #[arg(long, conflicts_with = "relays")]
    pub direct: bool,
    /// Reach the replicas at these addresses, in order of id, instead of those in cluster.toml
    #[arg(long, value_name = "ADDRESS,...", value_delimiter = ',')]
    pub replica_addresses: Vec<Address>,
    /// Print no progress
    #[arg(long)]
    pub quiet: bool,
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
