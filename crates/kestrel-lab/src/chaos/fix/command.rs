//! `kestrel-lab fix`: the FIX traders of `chaos` and their check, for a gateway and replicas on other machines.

use std::fs;
use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use kestrel_config::ClusterDirectory;
use kestrel_protocol::codec;
use kestrel_protocol::ids::ClientId;

use super::{Record, Trader, check_record, iter_sessions, write_gateway_config};
use crate::bench::Clock;
use crate::chaos::load::{join_tasks, read_client_log, write_history};
use crate::verify::Verifier;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Writes a gateway.toml with the four sessions of `fix record`.
    Configure(GatewayArguments),
    /// Trades through a gateway, reconnecting as needed, and stores each request and report.
    Record(RecordArguments),
    /// Checks a record against the replicas' final order, and converts it to a history for `verify`.
    Check {
        #[command(flatten)]
        gateway: GatewayArguments,
        #[arg(long, value_name = "FILE")]
        record: PathBuf,
        /// The history to write
        #[arg(long, value_name = "FILE")]
        history: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct GatewayArguments {
    /// The cluster directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The gateway's client id
    #[arg(long)]
    client: u32,
}

#[derive(clap::Args)]
pub struct RecordArguments {
    #[arg(long, value_name = "HOST:PORT")]
    gateway: String,
    /// Requests per second of all sessions together
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    rate: u32,
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    /// How long to receive reports after the last request. Other clients must stop trading before its end
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u64).range(..=86_400))]
    drain_seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The record to write
    #[arg(long, value_name = "FILE")]
    record: PathBuf,
}

pub fn run(command: &Command) -> anyhow::Result<()> {
    match command {
        Command::Configure(gateway) => {
            write_gateway_config(&gateway.directory, ClientId(gateway.client), true)
                .with_context(|| format!("cannot write to {}", gateway.directory.display()))
        }
        Command::Record(arguments) => record_sessions(arguments),
        Command::Check {
            gateway,
            record,
            history,
        } => check_sessions(gateway, record, history),
    }
}

fn record_sessions(arguments: &RecordArguments) -> anyhow::Result<()> {
    let address = (arguments.gateway.to_socket_addrs().ok())
        .and_then(|mut addresses| addresses.next())
        .with_context(|| format!("cannot resolve --gateway {}", arguments.gateway))?;
    let (traders, clock) = (
        Vec::from_iter(iter_sessions().map(Trader::new)),
        Clock::default(),
    );
    let interval_ns = 1_000_000_000 * traders.len() / arguments.rate as usize;
    let start_ns = clock.get_unix_ns();
    let deadline =
        Instant::now() + Duration::from_secs(arguments.seconds + arguments.drain_seconds);
    thread::scope(|scope| {
        let tasks = Vec::from_iter(traders.iter().map(|trader| {
            trader.allow_resends();
            let schedule =
                (start_ns..start_ns + arguments.seconds * 1_000_000_000).step_by(interval_ns);
            scope.spawn(move || trader.run_session(address, clock, arguments.seed, schedule))
        }));
        while Instant::now() < deadline && !tasks.iter().any(|task| task.is_finished()) {
            thread::sleep(POLL_INTERVAL);
        }
        for trader in &traders {
            trader.is_stopped.store(true, Relaxed);
        }
        join_tasks(tasks)
    })?;

    let take_record = |trader: Trader| trader.record.into_inner().expect("no thread panics");
    let records = Vec::from_iter(traders.into_iter().map(take_record));
    fs::write(&arguments.record, codec::encode(&records))
        .with_context(|| format!("cannot write {}", arguments.record.display()))
}

fn check_sessions(
    gateway: &GatewayArguments,
    record_path: &Path,
    history: &Path,
) -> anyhow::Result<()> {
    let read_records = || anyhow::Ok(codec::decode::<Vec<Record>>(&fs::read(record_path)?)?);
    let records =
        read_records().with_context(|| format!("cannot read {}", record_path.display()))?;
    let directory = ClusterDirectory::new(&gateway.directory);
    let mut verifier = Verifier::new(&directory)?;
    verifier.start_client_log(vec![ClientId(gateway.client)]);
    let log = read_client_log(&mut verifier, &directory)?;

    let mut rows = Vec::new();
    for record in &records {
        println!("session {}: {}", record.session, record.summarize_counts());
        rows.extend(check_record(record, &log).context("the record differs from the final order")?);
    }
    ensure!(!rows.is_empty(), "no request of the record executed");
    write_history(history, &rows)?;
    println!(
        "PASSED: {} requests executed once, with exactly their reports",
        rows.len()
    );
    Ok(())
}
