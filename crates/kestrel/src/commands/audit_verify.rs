//! `kestrel audit verify`: checks logs, CSV exports, receipts and evidence with `cluster.toml` alone.

use std::path::{Path, PathBuf};

use anyhow::bail;
use kestrel_audit::{
    LogInputs, LogReport, Notice, OperationEvidence, ReceiptOutcome, ReceiptReport, format_time,
    is_proof_confirmed, read_receipt, verify_evidence, verify_logs,
};
use kestrel_book::{ExtendedOperation, Request};
use kestrel_config::{ClusterConfig, ClusterDirectory};
use kestrel_protocol::admin::{AdminOperation, AdminResult};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::ids::RulesVersion;

use super::audit_resources::{ResourceArguments, measure_files, update_progress};
use super::audit_rows::{CSV_ARGUMENT_IDS, FilterArguments};
use crate::describe::{describe_operation, describe_result, describe_tagged_operation};
use crate::output::format_count;

#[derive(clap::Args)]
pub struct ClusterArguments {
    /// The path of cluster.toml
    #[arg(long, value_name = "FILE", required_unless_present = "directory")]
    cluster: Option<PathBuf>,
    /// A directory that holds cluster.toml, in place of --cluster
    #[arg(long = "dir", value_name = "D", env = "KESTREL_DIR")]
    directory: Option<PathBuf>,
}

impl ClusterArguments {
    fn get_cluster_path(&self) -> PathBuf {
        match (&self.cluster, &self.directory) {
            (Some(path), _) => path.clone(),
            (None, Some(root)) => ClusterDirectory::new(root).get_cluster_path(),
            (None, None) => unreachable!("one of the two arguments is required"),
        }
    }

    pub fn load_config(&self) -> anyhow::Result<ClusterConfig> {
        Ok(ClusterConfig::load(&self.get_cluster_path())?)
    }

    /// Returns the directory that holds cluster.toml, and perhaps the firm's replica.
    fn get_directory(&self) -> ClusterDirectory {
        ClusterDirectory::new(self.get_cluster_path().with_file_name("."))
    }
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("csv").args(CSV_ARGUMENT_IDS).multiple(true))]
#[command(group = clap::ArgGroup::new("inputs").args(["log", "receipt", "evidence"]).multiple(true).required(true))]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Signed logs from `kestrel audit export --log`, in any order; they may overlap
    #[arg(long, value_name = "F", num_args = 1..)]
    log: Vec<PathBuf>,
    /// An orders file that must hold exactly the requests of the logs, or one such file per log
    #[arg(long, value_name = "F", num_args = 1.., requires = "log")]
    orders: Vec<PathBuf>,
    /// A trades file that must hold exactly the trades of the logs, or one such file per log
    #[arg(long, value_name = "F", num_args = 1.., requires = "log")]
    trades: Vec<PathBuf>,
    /// A cancellations file that must hold exactly those of the logs, or one such file per log
    #[arg(long, value_name = "F", num_args = 1.., requires = "log")]
    cancellations: Vec<PathBuf>,
    /// A positions file that must hold exactly the sums of the logs' trades
    #[arg(long, value_name = "F", requires = "log")]
    positions: Option<PathBuf>,
    #[command(flatten)]
    filter: FilterArguments,
    /// Continue the verification that this file records, if it exists, and then record this one in it
    #[arg(long, value_name = "F", requires = "log")]
    state: Option<PathBuf>,
    /// Receipts from `kestrel order --receipt`; with --log, each must also agree with the logs
    #[arg(long, value_name = "F", num_args = 1..)]
    receipt: Vec<PathBuf>,
    /// Evidence from `kestrel audit export --evidence`
    #[arg(long, value_name = "F", num_args = 1..)]
    evidence: Vec<PathBuf>,
    #[command(flatten)]
    resources: ResourceArguments,
}

/// Every check has passed, and the history holds invalid envelopes. It has an exit status of its own.
#[derive(Debug, thiserror::Error)]
#[error("the history holds {}; everything else is valid", format_count(*.0, "invalid envelope"))]
pub struct InvalidEnvelopes(pub u64);

/// A closed pipe never ends the checks early, and never hides their exit status.
pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let config = arguments.cluster.load_config()?;
    let cluster = config.cluster.clone();
    let receipts = arguments
        .receipt
        .iter()
        .map(|path| read_receipt(&cluster, path));
    let mut receipts = receipts.collect::<Result<Vec<_>, _>>()?;
    let mut evidence_lines = Vec::new();
    for path in &arguments.evidence {
        evidence_lines.extend(describe_evidence(&cluster, path)?);
    }
    let has_logs = !arguments.log.is_empty();
    if !has_logs {
        // Any of the files may have shown that a receipt's signers were evicted.
        let directory = arguments.cluster.get_directory();
        for receipt in &receipts {
            if let Err(error) = receipt.check_signers(&cluster)
                && !is_proof_confirmed(&cluster, &directory, &receipt.proof)
            {
                bail!(error);
            }
        }
    }
    let report = has_logs
        .then(|| check_logs(&config, &arguments, &mut receipts))
        .transpose()?;

    let mut lines = vec![format!("Cluster {}", cluster.id)];
    lines.extend(receipts.iter().map(describe_receipt));
    lines.extend(evidence_lines);
    lines.extend(
        report
            .iter()
            .flat_map(|report| describe_logs(report, &arguments)),
    );
    let print_result = print_line!("{}", lines.join("\n"));
    match report {
        Some(report) if report.invalid_envelope_count > 0 => {
            bail!(InvalidEnvelopes(report.invalid_envelope_count))
        }
        _ => print_result,
    }
}

/// Prints clock steps and invalid envelopes as they are found, since their number has no limit.
fn check_logs(
    config: &ClusterConfig,
    arguments: &Arguments,
    receipts: &mut [ReceiptReport],
) -> anyhow::Result<LogReport> {
    let inputs = LogInputs {
        logs: arguments.log.clone(),
        orders: arguments.orders.clone(),
        trades: arguments.trades.clone(),
        cancellations: arguments.cancellations.clone(),
        positions: arguments.positions.clone(),
        filter: arguments.filter.to_filter(config)?,
        state: arguments.state.clone(),
        directory: Some(arguments.cluster.get_directory()),
        now: None,
        thread_count: arguments.resources.thread_count,
    };
    arguments
        .resources
        .prepare_process(measure_files(&inputs.logs));

    let mut progress_bar = None;
    let report = verify_logs(&config.cluster, &inputs, receipts, |notice| match notice {
        Notice::Progress(progress) => update_progress(&mut progress_bar, "verifying", progress),
        Notice::ClockStep(step) => _ = print_line!("{step}"),
        Notice::InvalidEnvelope(envelope) => _ = print_line!("{envelope}"),
    })?;
    Ok(report)
}

fn describe_logs(report: &LogReport, arguments: &Arguments) -> Vec<String> {
    let mut lines = vec![format!(
        "The log is valid from batch {} (position {}) through batch {} (next position {}).",
        report.start.sequence, report.start.position, report.end.sequence, report.next_position
    )];
    if !report.start.is_genesis() {
        lines.push(
            "  It omits the earlier batches, and begins from a checkpoint that a quorum signed."
                .to_owned(),
        );
    }
    if report.new_start != report.start {
        lines.push(format!(
            "  The state file covered the batches before {}, with {}.",
            report.new_start.sequence,
            format_count(report.earlier_invalid_envelope_count, "invalid envelope")
        ));
    }

    let counts = [
        format_count(report.counts.request_count, "request"),
        format_count(report.counts.trade_count, "trade"),
        format_count(report.envelope_count, "client signature"),
        format_count(report.proof_count, "commit proof"),
    ];
    lines.push(format!("  {}", counts.join(", ")));
    lines.push(format!("  history digest {}", report.end.digest));
    lines.push(format!(
        "  It ends at {}, and does not show that no later batch exists.",
        format_time(report.end_timestamp)
    ));

    let tables = [
        (
            "orders",
            arguments.orders.len(),
            report.counts.request_count,
        ),
        ("trades", arguments.trades.len(), report.counts.trade_count),
        (
            "cancellations",
            arguments.cancellations.len(),
            report.counts.cancellation_count,
        ),
        (
            "positions",
            arguments.positions.iter().len(),
            report.counts.position_count,
        ),
    ];
    for (name, file_count, row_count) in tables {
        let rows = format_count(row_count, "row");
        match file_count {
            0 => {}
            1 => lines.push(format!("The {name} file matches the log: {rows}.")),
            _ => lines.push(format!("The {name} files match the logs: {rows}.")),
        }
    }
    if let Some(problem) = &report.coverage_problem {
        lines.push(format!(
            "The CSV files are NOT shown to cover their period: {problem}."
        ));
    }
    if report.overlapping_export_count > 0 {
        lines.push(format!(
            "The CSV files of {} overlap earlier ones, so join them on position. Each row is counted once.",
            format_count(report.overlapping_export_count, "log")
        ));
    }
    if report.unchecked_label_row_count > 0 {
        lines.push(format!(
            "The labels of {} were not compared, because the exporter or this directory lacks their keys.",
            format_count(report.unchecked_label_row_count, "row")
        ));
    }
    if report.row_start != report.start {
        let start = report.row_start;
        lines.push(format!(
            "Requests and trades are covered from batch {} (position {}).",
            start.sequence, start.position
        ));
    }
    lines
}

fn describe_evidence(cluster: &Cluster, path: &Path) -> anyhow::Result<Vec<String>> {
    let equivocations = verify_evidence(cluster, path)?;
    let lines = equivocations.iter().map(|(view, replica)| {
        format!("Replica {replica} equivocated: it signed two conflicting orders in view {view}.")
    });
    let total = format_count(equivocations.len() as u64, "equivocation");
    Ok(lines
        .chain([format!("Evidence {} proves {total}.", path.display())])
        .collect())
}

/// The first line holds only what is proven. An operation that the client merely claims appears below it.
fn describe_receipt(receipt: &ReceiptReport) -> String {
    let (proven, remark) = match &receipt.outcome {
        ReceiptOutcome::Executed { position, result } => {
            let result = codec::decode(result).map_or("gave an unknown result".into(), |result| {
                describe_result(&result)
            });
            let (operation, remark) =
                describe_operation_evidence(&receipt.operation, describe_request);
            (format!("position {position}, {operation} {result}"), remark)
        }
        ReceiptOutcome::Administered(result) => {
            let result = codec::decode::<AdminResult>(result)
                .map_or("an unknown result".into(), |result| format!("{result:?}"));
            let describe = |bytes: &[u8]| {
                codec::decode::<AdminOperation<'_>>(bytes)
                    .map_or("unknown operation".into(), |operation| {
                        format!("{operation:?}")
                    })
            };
            let (operation, remark) = describe_operation_evidence(&receipt.operation, describe);
            (format!("administration, {operation} gave {result}"), remark)
        }
        ReceiptOutcome::NotExecuted(outcome) => (
            outcome.clone(),
            "it did not execute, and never will.".to_owned(),
        ),
        ReceiptOutcome::Inconclusive(outcome) => (
            format!("one transmission gave {outcome}"),
            "it does not prove whether the request executed.".to_owned(),
        ),
    };
    format!(
        "Receipt {} is valid: client {}, session {}, {proven}\n  Request {}, in or before batch {}: {remark}",
        receipt.path.display(),
        receipt.client,
        receipt.session,
        receipt.number,
        receipt.point.sequence
    )
}

/// Returns the operation as far as it is proven, and a remark on that proof.
fn describe_operation_evidence(
    evidence: &OperationEvidence,
    describe: impl Fn(&[u8]) -> String,
) -> (String, String) {
    const UNPROVEN: &str = "an unproven operation";
    match evidence {
        OperationEvidence::Proven(operation) => (
            describe(operation),
            "the receipt proves the operation and its result.".to_owned(),
        ),
        OperationEvidence::Logged(operation) => (
            describe(operation),
            "the log confirms the operation and its result.".to_owned(),
        ),
        OperationEvidence::Claimed(operation) => {
            let remark = format!(
                "this version 1 receipt proves the result, but NOT the operation, which its client could replace. \
                 It claims {}; add --log to check that.",
                describe(operation)
            );
            (UNPROVEN.to_owned(), remark)
        }
        OperationEvidence::Absent => {
            let remark = "the receipt proves the result, and names no operation for it; the log of its execution does.";
            (UNPROVEN.to_owned(), remark.to_owned())
        }
    }
}

fn describe_request(bytes: &[u8]) -> String {
    match Request::decode(bytes, RulesVersion::CURRENT) {
        Some(Request::Basic(operation)) => describe_operation(&operation),
        Some(Request::Extended(ref extended))
            if let ExtendedOperation::Tagged(tagged) = &**extended =>
        {
            describe_tagged_operation(tagged)
        }
        Some(request) => format!("{request:?}"),
        None => "unknown operation".to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use kestrel_book::{
        ClientOrderId, ClientTag, NewOrder, Operation, Price, Quantity, Replacement, Side,
        TaggedOperation,
    };

    use super::*;

    #[test]
    fn requests_that_differ_in_one_flag_have_different_descriptions() {
        let (id, price, quantity) = (ClientOrderId(2), Price(100), Quantity(10));
        let mut requests = Vec::new();
        for is_set in [false, true] {
            let mut order = NewOrder::new(
                id,
                "ACME".parse().unwrap(),
                Side::Buy,
                Some(price),
                quantity,
            );
            order.needs_lease = is_set;
            let operation = Operation::Replace(Replacement {
                client_order_id: id,
                original_client_order_id: ClientOrderId(1),
                price,
                quantity,
                includes_fills: is_set,
            });
            requests.extend([Operation::New(order), operation].iter().map(codec::encode));
            requests.extend([false, true].map(|replaces_as_post_only| {
                let tagged = TaggedOperation {
                    term: 0,
                    operation,
                    replaces_as_post_only,
                    tag: ClientTag::default(),
                };
                ExtendedOperation::Tagged(tagged).encode()
            }));
        }
        let descriptions =
            BTreeSet::from_iter(requests.iter().map(|bytes| describe_request(bytes)));
        assert_eq!(descriptions.len(), requests.len(), "{descriptions:?}");
    }
}
