//! `kestrel status`: each replica's state, view, role and positions.

use std::io::IsTerminal;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use kestrel_config::ClusterConfig;
use kestrel_protocol::status::{ReplicaState, ReplicaStatus};
use serde_json::{Value, json};

use crate::arguments::{DirectoryArgument, parse_seconds};
use crate::cluster_status::{ClusterStatus, STATUS_TIMEOUT};
use crate::output::Alignment::{Left, Right};
use crate::output::{escape_control_characters, format_table};

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A scheduled rotation leaves every replica inactive for some milliseconds. The report outlasts it.
const VIEW_CHANGE_TIMEOUT: Duration = Duration::from_millis(500);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// Print one JSON object per report
    #[arg(long)]
    json: bool,
    /// Report every second until interrupted
    #[arg(long)]
    watch: bool,
    /// Wait up to this long for a successful exit before reporting
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, conflicts_with = "watch")]
    wait: Option<Duration>,
    /// Succeed only if every replica is active and holds its events and its archive
    #[arg(long, conflicts_with = "watch")]
    all: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let (_, config) = arguments.directory.load()?;
    let required_count = if arguments.all {
        config.replica_addresses.len()
    } else {
        config.cluster.get_quorum_size()
    };
    let is_met = |status: &ClusterStatus| {
        status.count_active() >= required_count
            && !(arguments.all && is_any_fetching_history(status))
    };
    loop {
        let status = wait_for_status(&config, is_met, arguments.wait.unwrap_or_default());
        let printed = if arguments.json {
            print_line!("{}", create_json(&config, &status))
        } else {
            let prefix = if arguments.watch && std::io::stdout().is_terminal() {
                CLEAR_SCREEN
            } else {
                ""
            };
            print_line!("{prefix}{}", format_report(&config, &status))
        };
        if !arguments.watch {
            let is_running = status.replicas.iter().any(Result::is_ok);
            ensure!(
                is_running,
                "no replica answers; start them with `kestrel cluster up` or `kestrel replica`"
            );
            ensure!(
                status.has_quorum(),
                "no quorum: {}",
                status.describe_quorum()
            );
            ensure!(
                status.count_active() >= required_count,
                "--all is not met: {}",
                status.describe_quorum()
            );
            ensure!(
                is_met(&status),
                "--all is not met: a replica is still fetching events or archived batches from its peers"
            );
            return printed;
        }
        printed?;
        thread::sleep(WATCH_INTERVAL);
    }
}

fn is_any_fetching_history(status: &ClusterStatus) -> bool {
    status
        .replicas
        .iter()
        .flatten()
        .any(|replica| replica.is_fetching_events || replica.is_fetching_archive)
}

/// Queries until the status satisfies `is_met` and no view change is under way, or until `timeout`.
fn wait_for_status(
    config: &ClusterConfig,
    is_met: impl Fn(&ClusterStatus) -> bool,
    timeout: Duration,
) -> ClusterStatus {
    let deadline = Instant::now() + timeout;
    let mut view_change_deadline = None;
    loop {
        let status = ClusterStatus::query_replicas(config, STATUS_TIMEOUT);
        let now = Instant::now();
        let is_changing_view = status
            .iter_replicas_in(ReplicaState::ChangingView)
            .next()
            .is_some()
            && now < *view_change_deadline.get_or_insert(now + VIEW_CHANGE_TIMEOUT);
        if !is_changing_view && (is_met(&status) || now >= deadline) {
            return status;
        }
        thread::sleep(RETRY_INTERVAL);
    }
}

fn get_role(index: usize, status: &ReplicaStatus) -> &'static str {
    match status.state {
        ReplicaState::Starting | ReplicaState::Fenced | ReplicaState::Impaired => "learner",
        _ if status.primary.to_index() == index => "primary",
        _ => "backup",
    }
}

fn create_json(config: &ClusterConfig, status: &ClusterStatus) -> Value {
    let replicas = status.replicas.iter().zip(&status.addresses).enumerate().map(|(id, (entry, address))| {
        let mut object = entry.as_ref().map_or_else(
            |error| json!({ "state": "unreachable", "role": null, "view": null, "error": error.to_string() }),
            |replica| json!(replica),
        );
        object["id"] = json!(id);
        object["address"] = json!(address);
        object["role"] = json!(entry.as_ref().ok().map(|replica| get_role(id, replica)));
        object
    });
    json!({
        "cluster_id": config.cluster.id.to_string(),
        "configuration_number": config.cluster.get_configuration_number(),
        "view": status.view,
        "primary": status.primary,
        "has_quorum": status.has_quorum(),
        "active_count": status.count_active(),
        "replicas": replicas.collect::<Vec<_>>(),
    })
}

fn format_report(config: &ClusterConfig, status: &ClusterStatus) -> String {
    let mut rows = Vec::new();
    for (id, (entry, address)) in status.replicas.iter().zip(&status.addresses).enumerate() {
        let mut row = vec![id.to_string(), address.to_string()];
        let note = match entry {
            Ok(replica) => {
                let state = json!(replica.state).as_str().unwrap_or_default().to_owned();
                row.extend([
                    state,
                    get_role(id, replica).to_owned(),
                    replica.view.to_string(),
                ]);
                let sequences = [
                    replica.executed_sequence,
                    replica.certified_sequence,
                    replica.final_sequence,
                    replica.stable_sequence,
                ];
                row.extend(sequences.map(|sequence| sequence.to_string()));
                replica
                    .waiting_for
                    .as_ref()
                    .map(|need| format!("waiting for {need}"))
                    .or_else(|| {
                        replica
                            .is_fetching_events
                            .then(|| "fetching events".to_owned())
                    })
                    .or_else(|| {
                        replica
                            .is_fetching_archive
                            .then(|| "fetching the archive".to_owned())
                    })
                    .unwrap_or_default()
            }
            Err(error) => {
                row.extend(["unreachable", "-", "-", "-", "-", "-", "-"].map(String::from));
                error.to_string()
            }
        };
        row.push(escape_control_characters(&note));
        rows.push(row);
    }
    let columns = [
        ("REPLICA", Right),
        ("ADDRESS", Left),
        ("STATE", Left),
        ("ROLE", Left),
        ("VIEW", Right),
        ("EXECUTED", Right),
        ("CERTIFIED", Right),
        ("FINAL", Right),
        ("STABLE", Right),
        ("", Left),
    ];
    let view = status
        .view
        .zip(status.primary)
        .map(|(view, primary)| format!(" View {view} has primary {primary}."));
    let configuration = match config.cluster.get_configuration_number() {
        0 => String::new(),
        number => format!(" The configuration is {number}."),
    };
    format!(
        "{}\n\n{}.{}{configuration}",
        format_table(&columns, &rows),
        status.describe_quorum(),
        view.unwrap_or_default()
    )
}
