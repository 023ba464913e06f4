//! `kestrel audit export`: the final history of one replica, as CSV or as a signed log.

use std::path::PathBuf;

use anyhow::bail;
use kestrel_audit::{ExportOptions, ExportReport, ExportTargets, Notice, ReplicaRecord};
use kestrel_protocol::ids::Sequence;

use super::audit_resources::{ResourceArguments, measure_directory, update_progress};
use crate::arguments::{DataArguments, LocalReplica};
use crate::cluster_status::{ClusterStatus, STATUS_TIMEOUT};
use crate::output::{OutputClosed, format_count};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    data: DataArguments,
    #[command(flatten)]
    targets: Targets,
    /// Export only the batches after the last --log export of this replica
    #[arg(long = "new")]
    is_incremental: bool,
    /// Replace existing files even after a prune or with --new, when they may hold the only copy of earlier history
    #[arg(long = "overwrite")]
    can_overwrite: bool,
    #[command(flatten)]
    resources: ResourceArguments,
}

#[derive(clap::Args)]
#[group(required = true)]
struct Targets {
    /// Write the executed requests as CSV, in final order; - is standard output
    #[arg(long, value_name = "F")]
    orders: Option<PathBuf>,
    /// Write the trades as CSV
    #[arg(long, value_name = "F")]
    trades: Option<PathBuf>,
    /// Write the signed log, for `kestrel audit verify`; only this export permits a prune
    #[arg(long, value_name = "F")]
    log: Option<PathBuf>,
    /// Write the replica's evidence of equivocation, for `kestrel audit verify`
    #[arg(long, value_name = "F")]
    evidence: Option<PathBuf>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let replica = arguments.data.load()?;
    let Targets {
        orders,
        trades,
        log,
        evidence,
    } = arguments.targets;
    let has_history = orders.is_some() || trades.is_some() || log.is_some();
    let options = ExportOptions {
        targets: ExportTargets {
            orders,
            trades,
            log,
            evidence,
        },
        is_incremental: arguments.is_incremental,
        can_overwrite: arguments.can_overwrite,
        awaited_sequence: has_history
            .then(|| query_executed_sequence(&replica))
            .flatten(),
        thread_count: arguments.resources.thread_count,
    };
    let archive_directory = replica
        .directory
        .get_data_directory(replica.id)
        .join("archive");
    arguments
        .resources
        .prepare_process(measure_directory(&archive_directory));

    let record = ReplicaRecord::new(&replica.directory, replica.config.cluster, replica.id);
    let mut progress_bar = None;
    let result = record.export_history(&options, |notice| match notice {
        Notice::Progress(progress) => update_progress(&mut progress_bar, "exporting", progress),
        Notice::ClockStep(step) => print_notice!("{step}"),
        Notice::InvalidEnvelope(envelope) => print_notice!("{envelope}"),
    });
    drop(progress_bar);

    match result {
        Ok(report) => print_report(&options.targets, &report),
        Err(error) if !error.is_broken_pipe() => bail!(error),
        Err(_) if options.targets.iter_paths().count() > 1 => {
            bail!("a pipe was closed, so the export is incomplete")
        }
        Err(_) => bail!(OutputClosed),
    }
    Ok(())
}

/// Returns the last batch that a running replica has executed, if a quorum is active and so will make it final.
fn query_executed_sequence(replica: &LocalReplica) -> Option<Sequence> {
    if !replica.directory.get_pid_path(replica.id).exists() {
        return None;
    }
    let status = ClusterStatus::query_replicas(&replica.config, STATUS_TIMEOUT);
    let own_status = status.replicas[replica.id.to_index()].as_ref().ok()?;
    status.has_quorum().then_some(own_status.executed_sequence)
}

fn print_report(targets: &ExportTargets, report: &ExportReport) {
    for warning in &report.warnings {
        print_notice!("warning: {warning}");
    }
    if targets.evidence.is_some() {
        let equivocations = format_count(report.equivocation_count as u64, "equivocation");
        print_notice!("Exported the evidence of {equivocations}.");
    }

    let batches = format_count(report.last_sequence.0 - report.after_sequence.0, "batch");
    let range = format!("{batches} through sequence {}", report.last_sequence);
    if targets.orders.is_some() || targets.trades.is_some() {
        let requests = format_count(report.counts.request_count, "request");
        let trades = format_count(report.counts.trade_count, "trade");
        print_notice!("Exported {range}: {requests} and {trades}.");
    } else if targets.log.is_some() {
        print_notice!("Exported {range}.");
    }
    if report.after_sequence > Sequence(0) {
        print_notice!(
            "The batches up to {} belong to earlier exports.",
            report.after_sequence
        );
    }
}
