//! `kestrel-lab chaos`: seeded faults on real processes under load, with a verified record of every client.

pub mod cluster;
mod fault;
pub mod filter;
pub mod fix;
mod injector;
mod load;
mod lying_client;
mod monitor;
mod operator;
mod plan;
mod python;
pub mod service;
mod upgrade;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};
use std::{env, fmt, thread};

use anyhow::{Context, ensure};
use kestrel_config::{ClusterDirectory, DevelopmentOptions, find_free_ports};
use kestrel_protocol::ids::ClientId;

use self::cluster::LocalCluster;
pub use self::fault::Fault;
pub use self::injector::Coverage;
use self::injector::Injector;
use self::load::{CLIENT_COUNT, Load, StopGuard, join_tasks};
use self::plan::Planner;
use self::python::PYTHON_CLIENT;
use self::service::Service;
use self::upgrade::Release;
use crate::bench::Report;
use crate::verify::{Verdict, Verifier, VerifyArguments};

const GATEWAY_CLIENT: ClientId = ClientId(CLIENT_COUNT);
/// A connection to it comes from 127.0.0.1. So clients and relays treat the replicas as remote, and send copies (rule O11).
const REPLICA_HOST: &str = "127.0.0.2";

#[derive(Clone, Debug, clap::Parser)]
pub struct Arguments {
    /// Selects the faults and the load
    #[arg(long)]
    pub seed: u64,
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(6..=86_400))]
    pub seconds: u64,
    /// Requests per second through the client library
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(2..=100_000_000))]
    pub sessions: u32,
    #[arg(long, default_value_t = 50_000)]
    pub resting_orders: u64,
    /// Send half of that load through a relay, which is killed too
    #[arg(long)]
    pub relay: bool,
    /// Further requests per second through a FIX gateway, which is killed too
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=10_000))]
    pub fix_rate: u32,
    /// An interpreter that has the package `kestrel`. It runs one more trader, which is killed too
    #[arg(long, value_name = "PROGRAM")]
    pub python: Option<PathBuf>,
    /// Requests per second of that trader
    #[arg(long, default_value_t = 200, requires = "python", value_parser = clap::value_parser!(u32).range(1..=2000))]
    pub python_rate: u32,
    /// The path of this build's `kestrel` binary. It enables changes of members and limits, and damage on many disks
    #[arg(long, value_name = "PROGRAM")]
    pub kestrel: Option<PathBuf>,
    /// A directory with `kestrel` and `kestrel-lab` of an earlier release. They create the cluster, trade, and are killed
    #[arg(long, value_name = "DIRECTORY")]
    pub upgrade_from: Option<PathBuf>,
    /// The faults to draw from, besides the liars [default: all]
    #[arg(long, value_name = "FAULT,...", value_delimiter = ',')]
    pub faults: Vec<Fault>,
    /// Most faults in one round, besides the liars
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..))]
    pub overlap: u8,
    /// Longest time without a fault before a round
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(..=3600))]
    pub healthy_seconds: u64,
    /// Number of replicas, 3f + 1
    #[arg(long, default_value_t = 7, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(4..=31))]
    pub replicas: usize,
    /// Seconds between checkpoints. The default makes state transfer common
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..=3600))]
    pub checkpoint_seconds: u64,
    /// Replay the final order during the load, and prune the archives behind the replay. Long runs need it
    #[arg(long)]
    pub prune: bool,
    /// Seconds between two lines with each replica's memory and disk use
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    pub usage_seconds: u64,
    /// The port of replica 0. The other replicas, the relay, the gateway and the metrics ports follow it [default: free ports]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=65_000))]
    pub base_port: Option<u16>,
    /// Where to create the cluster's directory. It is kept after a failure
    #[arg(long, default_value_os_t = env::temp_dir())]
    pub work_directory: PathBuf,
}

/// The results of a run that passed.
#[derive(Default)]
pub struct Outcome {
    /// Of the direct load and then, with a relay, of the relayed one.
    pub reports: Vec<Report>,
    pub relayed_frame_count: u64,
    pub fix_request_count: usize,
    pub trader_summaries: Vec<String>,
    pub prune_count: usize,
    /// Proposals that the backups have rebuilt from references.
    pub assembled_proposal_count: u64,
    pub coverage: Coverage,
    pub verdict: Verdict,
    /// From the last answer until the replay that runs during the load had caught up.
    pub replay_time: Duration,
    /// From the last answer to the verdict.
    pub verification_time: Duration,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let outcome = run_chaos(&env::current_exe()?, arguments)?;
    println!("{outcome}, seed {}", arguments.seed);
    Ok(())
}

/// Makes one run, with `program` as the `kestrel-lab` binary.
pub fn run_chaos(program: &Path, arguments: &Arguments) -> anyhow::Result<Outcome> {
    let replica_count = arguments.replicas;
    let base_port = arguments
        .base_port
        .map_or_else(|| find_free_ports(2 * replica_count as u16 + 2), Ok)?;
    let client_count = PYTHON_CLIENT.0 + 1;
    let mut options = DevelopmentOptions {
        replica_count,
        client_count,
        base_port,
        hosts: vec![REPLICA_HOST.into()],
        metrics_base_port: Some(base_port + replica_count as u16 + 2),
        ..DevelopmentOptions::default()
    };
    options.limits.checkpoint_interval_us = arguments.checkpoint_seconds * 1_000_000;
    let write_files = |root: &Path| match &arguments.upgrade_from {
        Some(directory) => Release(directory).create_cluster(root, &options),
        None => cluster::write_cluster_files(root, &options),
    };
    let mut cluster = LocalCluster::create(
        program,
        &arguments.work_directory,
        (0..replica_count).collect(),
        write_files,
    )?;
    let addresses = [0, 1].map(|offset| {
        (
            Ipv4Addr::LOCALHOST,
            base_port + replica_count as u16 + offset,
        )
            .into()
    });
    run_on_cluster(program, arguments, &mut cluster, addresses).with_context(|| {
        cluster.keep_directory();
        format!(
            "seed {} failed; its logs and histories are in {}",
            arguments.seed,
            cluster.get_path().display()
        )
    })
}

fn run_on_cluster(
    program: &Path,
    arguments: &Arguments,
    cluster: &mut LocalCluster,
    [relay_address, gateway_address]: [SocketAddr; 2],
) -> anyhow::Result<Outcome> {
    let directory = &ClusterDirectory::new(cluster.get_path());
    let root = directory.get_root();
    let start_service = |is_used: bool, name, address| {
        is_used.then(|| Service::start(program, name, root, address))
    };
    let (mut relay, mut gateway) = (None, None);
    let (load, disk_lock) = (&Load::new(arguments, root, relay_address), &Mutex::new(()));
    let mut verifier = Verifier::new(directory)?;
    verifier.start_client_log(vec![GATEWAY_CLIENT, PYTHON_CLIENT]);
    let (mut outcome, mut load_end) = (Outcome::default(), Instant::now());
    thread::scope(|scope| {
        let stop_guard = StopGuard(load);
        let mut traders = Vec::new();
        if let Some(release) = arguments.upgrade_from.as_deref().map(Release) {
            // The same FIX sessions continue through the upgrade, with their sequence numbers and resting orders.
            fix::write_gateway_config(root, GATEWAY_CLIENT, false)?;
            traders = load.start_fix_traders(scope, gateway_address);
            release.run_until_killed(arguments, cluster, gateway_address)?;
        }
        cluster.heal()?;
        cluster.wait_until_active()?;
        fix::write_gateway_config(root, GATEWAY_CLIENT, true)?;
        relay = start_service(arguments.relay, "relay", relay_address).transpose()?;
        gateway = start_service(arguments.fix_rate > 0, "gateway", gateway_address).transpose()?;
        let benches = load.start_benches(scope);
        if traders.is_empty() {
            traders = load.start_fix_traders(scope, gateway_address);
        }
        traders.extend(load.start_python_trader(scope));
        let result =
            run_with_monitors(arguments, directory, &mut verifier, load, disk_lock, || {
                let (relay, gateway, coverage) =
                    (relay.as_mut(), gateway.as_mut(), Coverage::default());
                let injector = Injector {
                    cluster,
                    relay,
                    gateway,
                    load,
                    disk_lock,
                    start: Instant::now(),
                    coverage,
                };
                let coverage = injector
                    .inject_faults(Planner::new(arguments))
                    .inspect_err(|_| load.stop_clients());
                outcome.reports = join_tasks(benches)?;
                (outcome.coverage, load_end) = (coverage?, Instant::now());
                Ok(())
            });
        let result = result.and_then(|counts| Ok((counts, load.check_traders(&mut verifier)?)));
        drop(stop_guard);
        (
            (outcome.prune_count, outcome.assembled_proposal_count),
            outcome.fix_request_count,
        ) = join_tasks(traders).and(result)?;
        anyhow::Ok(())
    })?;
    cluster.check_processes()?;
    relay
        .iter_mut()
        .chain(&mut gateway)
        .try_for_each(Service::kill_process)?;
    outcome.relayed_frame_count = relay
        .as_ref()
        .map_or(Ok(0), Service::count_relayed_frames)?;
    verify_outcome(load, root, verifier, load_end, outcome)
}

/// Adds the verdict on all histories to `outcome`, and fails unless the run has kept every promise.
fn verify_outcome(
    load: &Load<'_>,
    root: &Path,
    verifier: Verifier,
    load_end: Instant,
    mut outcome: Outcome,
) -> anyhow::Result<Outcome> {
    let (arguments, mut histories, mut expected_unanswered_count) =
        (load.arguments, load.list_histories(), 0);
    if arguments.upgrade_from.is_some() {
        let (history, unanswered_count) = upgrade::read_released_history(root)?;
        histories.push(history);
        expected_unanswered_count = unanswered_count;
    }
    outcome.trader_summaries = load.summarize_traders();
    let verify_arguments = VerifyArguments {
        quiet: true,
        ..VerifyArguments::new(root, histories)
    };
    outcome.replay_time = load_end.elapsed();
    outcome.verdict = verifier.check_histories(&verify_arguments)?;
    outcome.verification_time = load_end.elapsed();
    ensure!(
        outcome.verdict.is_valid(),
        "verification failed:\n{outcome}"
    );
    ensure!(
        outcome.verdict.unanswered_count == expected_unanswered_count,
        "requests were not answered after the faults ended:\n{outcome}"
    );
    ensure!(
        !arguments.relay || outcome.relayed_frame_count > 0,
        "no client used the relay"
    );
    Ok(outcome)
}

/// Calls `run_load` while other threads print the usage, read the metrics and prune. Returns the numbers of prunes
/// and of assembled proposals.
fn run_with_monitors(
    arguments: &Arguments,
    directory: &ClusterDirectory,
    verifier: &mut Verifier,
    load: &Load<'_>,
    disk_lock: &Mutex<()>,
    run_load: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<(usize, u64)> {
    let usage_interval = Duration::from_secs(arguments.usage_seconds);
    let prune_interval = Duration::from_secs(arguments.checkpoint_seconds) / 3;
    thread::scope(|scope| {
        let ((usage_sender, usage_stop), (prune_sender, prune_stop)) =
            (mpsc::channel(), mpsc::channel());
        let printer =
            scope.spawn(move || monitor::print_usage(directory, usage_interval, &usage_stop));
        let (metrics_sender, metrics_stop) = mpsc::channel();
        let counter =
            scope.spawn(move || monitor::count_assembled_proposals(directory, &metrics_stop));
        let prune = move || {
            let result = monitor::prune_archives(
                verifier,
                directory,
                disk_lock,
                prune_interval,
                &prune_stop,
            );
            result.inspect_err(|_| load.stop_clients())
        };
        let pruner = Vec::from_iter(arguments.prune.then(|| scope.spawn(prune)));
        let result = run_load();
        drop((usage_sender, prune_sender, metrics_sender));
        let prune_count = join_tasks(pruner)?.into_iter().sum();
        result.and(join_tasks(vec![printer]))?;
        Ok((prune_count, join_tasks(vec![counter])?.into_iter().sum()))
    })
}

impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, report) in ["direct", "through the relay"].iter().zip(&self.reports) {
            writeln!(
                formatter,
                "{name}:\n  {}",
                report.to_string().replace('\n', "\n  ")
            )?;
        }
        for summary in &self.trader_summaries {
            writeln!(formatter, "{summary}")?;
        }
        let Self {
            relayed_frame_count,
            fix_request_count,
            prune_count,
            assembled_proposal_count,
            coverage,
            verification_time,
            ..
        } = self;
        let Coverage {
            round_count,
            refusal_count,
            lying_primary_count,
            tolerated_count,
            damaged_file_count,
            salvage_durations,
            ..
        } = coverage;
        writeln!(
            formatter,
            "relay: {relayed_frame_count} frames to clients; FIX: {fix_request_count} requests; {prune_count} prunes\n\
             proposals assembled from references: {assembled_proposal_count}\n\
             rounds: {round_count}, {lying_primary_count} with a lying primary; faults: {:?}\n\
             {damaged_file_count} damaged files; salvages: {salvage_durations:.1?}\n\
             refused envelopes of the lying client: {refusal_count}\n\
             served during {tolerated_count} rounds, after at most {:.1?}; recovered after at most {:.1?}\n\
             after the load: replayed in {:.1?}, verified in {verification_time:.1?}",
            coverage.fault_counts,
            coverage.service_delay_max,
            coverage.recovery_delay_max,
            self.replay_time
        )?;
        self.verdict.fmt(formatter)
    }
}
