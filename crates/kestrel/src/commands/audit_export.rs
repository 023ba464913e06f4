//! `kestrel audit export`: the final history of one replica, as CSV or as a signed log.

use std::fs::{File, TryLockError};
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{anyhow, bail};
use kestrel_audit::{
    AuditError, ExportOptions, ExportReport, ExportTargets, Notice, ReplicaRecord,
};
use kestrel_protocol::ids::Sequence;

use super::audit_resources::{ResourceArguments, measure_directory, update_progress};
use super::audit_rows::{
    CSV_ARGUMENT_IDS, CsvArguments, FilterArguments, describe_counts, warn_if_empty,
};
use crate::arguments::{DataArguments, LocalReplica};
use crate::cluster_status::{ClusterStatus, STATUS_TIMEOUT};
use crate::output::{OutputClosed, Progress, format_count};

/// How long a running replica may give no status while no quorum gives one.
const QUERY_TIMEOUT: Duration = Duration::from_secs(20);
const QUERY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("csv").args(CSV_ARGUMENT_IDS).multiple(true))]
#[command(group = clap::ArgGroup::new("targets").args(CSV_ARGUMENT_IDS).args(["log", "evidence"]).multiple(true).required(true))]
pub struct Arguments {
    #[command(flatten)]
    data: DataArguments,
    #[command(flatten)]
    csv: CsvArguments,
    /// Write the signed log, for `kestrel audit verify`; only this export permits a prune
    #[arg(long, value_name = "F")]
    log: Option<PathBuf>,
    /// Write the replica's evidence of equivocation, for `kestrel audit verify`
    #[arg(long, value_name = "F")]
    evidence: Option<PathBuf>,
    #[command(flatten)]
    filter: FilterArguments,
    /// Export only the batches after the last --log export of this replica
    #[arg(long = "new")]
    is_incremental: bool,
    /// Replace existing files even after a prune or with --new, when they may hold the only copy of earlier history
    #[arg(long = "overwrite")]
    can_overwrite: bool,
    #[command(flatten)]
    resources: ResourceArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let replica = arguments.data.load()?;
    let csv = arguments.csv.into_targets();
    let has_history = csv.iter_paths().next().is_some() || arguments.log.is_some();
    let options = ExportOptions {
        targets: ExportTargets {
            csv,
            log: arguments.log,
            evidence: arguments.evidence,
        },
        filter: arguments.filter.to_filter(&replica.config)?,
        is_incremental: arguments.is_incremental,
        can_overwrite: arguments.can_overwrite,
        awaited_sequence: has_history
            .then(|| query_executed_sequence(&replica))
            .transpose()?
            .flatten(),
        now: None,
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
    let result = record.export_history(&options, |notice| {
        print_export_notice(&mut progress_bar, notice);
    });
    drop(progress_bar);

    let target_count = options.targets.iter_paths().count();
    let report = result.map_err(|error| convert_export_error(error, target_count))?;
    warn_if_empty(&options.filter, report.counts);
    print_report(&options.targets, &report);
    Ok(())
}

/// Prints to standard error, because standard output may be a target.
pub fn print_export_notice(progress_bar: &mut Option<Progress>, notice: Notice) {
    match notice {
        Notice::Progress(progress) => update_progress(progress_bar, "exporting", progress),
        Notice::ClockStep(step) => print_notice!("{step}"),
        Notice::InvalidEnvelope(envelope) => print_notice!("{envelope}"),
    }
}

pub fn convert_export_error(error: AuditError, target_count: usize) -> anyhow::Error {
    if !error.is_broken_pipe() {
        anyhow!(error)
    } else if target_count > 1 {
        anyhow!("a pipe was closed, so the export is incomplete")
    } else {
        anyhow!(OutputClosed)
    }
}

/// Returns the last batch that can have completed and that a running replica will store.
fn query_executed_sequence(replica: &LocalReplica) -> anyhow::Result<Option<Sequence>> {
    let data_directory = replica.directory.get_data_directory(replica.id);
    // A replica locks its directory before it answers, and a killed one leaves its pid file.
    let is_running = || {
        File::open(&data_directory).is_ok_and(|directory| {
            matches!(directory.try_lock_shared(), Err(TryLockError::WouldBlock))
        })
    };
    let deadline = Instant::now() + QUERY_TIMEOUT;
    while is_running() {
        let status = ClusterStatus::query_replicas(&replica.config, STATUS_TIMEOUT);
        let own_status = status.replicas[replica.id.to_index()].as_ref();
        if status.has_quorum() {
            // No group of liars can raise the sequence that `f + 1` replicas have executed.
            let answers = status.replicas.iter().flatten();
            let mut sequences = Vec::from_iter(answers.map(|answer| answer.executed_sequence));
            sequences.sort_unstable();
            let fault_limit = replica.config.cluster.get_fault_limit();
            let cluster_sequence = sequences.into_iter().nth_back(fault_limit);
            return Ok(cluster_sequence.max(own_status.ok().map(|own| own.executed_sequence)));
        }
        match own_status {
            Ok(own_status) => return Ok(Some(own_status.final_sequence)),
            Err(error) if Instant::now() >= deadline => bail!(
                "replica {} is running, but neither it nor a quorum has answered for {QUERY_TIMEOUT:?} ({error}), so \
                 its disk may lack completed requests; export again, or stop it to export what it holds",
                replica.id
            ),
            Err(_) => thread::sleep(QUERY_INTERVAL),
        }
    }
    Ok(None)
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
    if targets.csv.iter_paths().next().is_some() {
        let counts = describe_counts(&targets.csv, report.counts);
        print_notice!("Exported {range}: {counts}.");
    } else if targets.log.is_some() {
        print_notice!("Exported {range}.");
    }
    if report.after_sequence > Sequence(0) {
        print_notice!(
            "The batches up to {} precede this export.",
            report.after_sequence
        );
    }
}
