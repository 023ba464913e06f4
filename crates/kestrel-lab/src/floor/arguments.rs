//! The options of `kestrel-lab floor`.

use std::net::SocketAddr;
use std::path::PathBuf;

use clap::{Args, Parser, Subcommand, ValueEnum, value_parser};
use kestrel_config::Address;

use crate::bench::{RunArguments, parse_positive};

/// Measures the latency of the I/O that a request cannot avoid, without cryptography, protocol or book.
///
/// Clients send 64-byte requests over TCP to a primary, directly or through relays. The primary forwards them to the
/// backups. Each replica appends them to a prewritten file, group-commits with fdatasync, and replies. Without a
/// subcommand, seven replicas, the relays and the clients run in this process.
#[derive(Debug, Parser)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Arguments {
    #[command(subcommand)]
    pub role: Option<Role>,
    #[command(flatten)]
    pub log: LogArguments,
    /// Number of relays. With 0, the clients connect to the replicas
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=256))]
    pub relay_count: u32,
    /// Give each thread a CPU of its own while CPUs last, as a cluster on one large machine does
    #[arg(long)]
    pub pin_threads: bool,
    #[command(flatten)]
    pub load: LoadArguments,
}

#[derive(Debug, Subcommand)]
pub enum Role {
    /// Runs one replica, for any number of runs. Replica 0 is the primary
    Replica(ReplicaArguments),
    /// Runs one relay, for any number of runs
    Relay(RelayArguments),
    /// Makes one run, or one shard of it, against running replicas or relays
    Client(ClientArguments),
}

#[derive(Debug, Args)]
pub struct LogArguments {
    /// An existing directory on the disk to measure. The log files in it have no names, and vanish with the process
    #[arg(long = "dir", value_name = "DIRECTORY", default_value = ".")]
    pub directory: PathBuf,
    /// Size of each replica's prewritten log file, which it overwrites in a cycle
    #[arg(long, default_value_t = 64, value_parser = value_parser!(u32).range(1..=4096))]
    pub log_mib: u32,
}

#[derive(Debug, Args)]
pub struct ServerArguments {
    /// The addresses of all replicas, in order of id
    #[arg(
        long,
        value_name = "ADDRESS,...",
        value_delimiter = ',',
        required = true
    )]
    pub replica_addresses: Vec<Address>,
    /// End after this duration
    #[arg(long, value_parser = parse_positive)]
    pub seconds: f64,
}

#[derive(Debug, Args)]
pub struct ReplicaArguments {
    /// This replica's index in --replica-addresses
    #[arg(long)]
    pub id: usize,
    #[command(flatten)]
    pub server: ServerArguments,
    #[command(flatten)]
    pub log: LogArguments,
}

#[derive(Debug, Args)]
pub struct RelayArguments {
    /// The socket for the clients, such as 0.0.0.0:7500
    #[arg(long, value_name = "IP:PORT")]
    pub listen_address: SocketAddr,
    #[command(flatten)]
    pub server: ServerArguments,
}

#[derive(Debug, Args)]
pub struct ClientArguments {
    /// Connect to these replicas, in order of id
    #[arg(
        long,
        value_name = "ADDRESS,...",
        value_delimiter = ',',
        required_unless_present = "relays"
    )]
    pub replica_addresses: Vec<Address>,
    /// Connect through these relays instead. Client N uses relay N mod their number
    #[arg(
        long,
        value_name = "ADDRESS,...",
        value_delimiter = ',',
        conflicts_with = "replica_addresses"
    )]
    pub relays: Vec<Address>,
    #[command(flatten)]
    pub load: LoadArguments,
}

/// The replies that complete a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum Replies {
    /// The replies of all replicas, as on the fast path
    #[default]
    All,
    /// The first 2f + 1
    Quorum,
}

impl Replies {
    pub fn count_replies(self, replica_count: usize) -> usize {
        match self {
            Self::All => replica_count,
            Self::Quorum => replica_count - (replica_count - 1) / 3,
        }
    }
}

#[derive(Debug, Args)]
pub struct LoadArguments {
    /// Requests per second of all clients together, with Poisson arrivals
    #[arg(long, default_value_t = 150_000.0, value_parser = parse_positive)]
    pub rate: f64,
    /// Duration of the timed load
    #[arg(long, default_value_t = 10.0, value_parser = parse_positive)]
    pub seconds: f64,
    /// Duration of the untimed load before it
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u64).range(..=3_600_000))]
    pub warmup_ms: u64,
    /// Number of clients, each with its own connections
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=100_000))]
    pub clients: u32,
    /// The replies that complete a request
    #[arg(long, value_enum, default_value_t)]
    pub replies: Replies,
    /// Shortest time between two writes of one client
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u32).range(..=1_000_000))]
    pub send_interval_us: u32,
    /// Shortest time between two writes of one relay to the primary
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u32).range(..=1_000_000))]
    pub relay_interval_us: u32,
    /// Shortest time between two writes of the primary to a backup
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=1_000_000))]
    pub batch_interval_us: u32,
    #[command(flatten)]
    pub run: RunArguments,
}
