//! `kestrel audit verify`: checks logs, CSV exports, receipts and evidence with `cluster.toml` alone.

use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;

use anyhow::{Context, bail, ensure};
use kestrel_config::{ClusterConfig, ClusterDirectory};
use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::client::Receipt;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::message::client::FROM_REPLICA_BYTES_MAX;
use kestrel_protocol::request::{Action, Outcome};

use crate::audit::QUEUE_LENGTH;
use crate::audit::comparison::CsvComparison;
use crate::audit::csv_format::{ORDERS_HEADER, OrderFormatter, TRADES_HEADER, format_trades};
use crate::audit::signed_file::{Entry, EntryReader};
use crate::audit::verifier::{LogVerifier, ReplayedRun};
use crate::describe::{describe_operation, describe_result};
use crate::output::{Progress, format_count};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("inputs").args(["log", "receipt", "evidence"]).multiple(true).required(true))]
pub struct Arguments {
    /// The path of cluster.toml
    #[arg(long, value_name = "FILE", required_unless_present = "directory")]
    cluster: Option<PathBuf>,
    /// A directory that holds cluster.toml, in place of --cluster
    #[arg(long = "dir", value_name = "D", env = "KESTREL_DIR")]
    directory: Option<PathBuf>,
    /// Signed logs from `kestrel audit export --log`, oldest first; they may overlap
    #[arg(long, value_name = "F", num_args = 1..)]
    log: Vec<PathBuf>,
    /// An orders file that must hold exactly the requests of the logs
    #[arg(long, value_name = "F", requires = "log")]
    orders: Option<PathBuf>,
    /// A trades file that must hold exactly the trades of the logs
    #[arg(long, value_name = "F", requires = "log")]
    trades: Option<PathBuf>,
    /// Receipts from `kestrel order --receipt`; with --log, their batches must also be in the logs
    #[arg(long, value_name = "F", num_args = 1..)]
    receipt: Vec<PathBuf>,
    /// Evidence from `kestrel audit export --evidence`
    #[arg(long, value_name = "F", num_args = 1..)]
    evidence: Vec<PathBuf>,
}

/// It prints only after every check has passed, so that a closed pipe cannot hide a failure.
pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let directory_path = arguments
        .directory
        .as_ref()
        .map(|root| ClusterDirectory::new(root).get_cluster_path());
    let path = arguments
        .cluster
        .clone()
        .or(directory_path)
        .expect("one of the two arguments is required");
    let cluster = ClusterConfig::load(&path)?.cluster;
    let mut report = vec![format!("Cluster {}", cluster.id)];
    let mut verifier = LogVerifier::new(cluster.clone())?;

    let mut receipt_points = Vec::new();
    for path in &arguments.receipt {
        let (point, summary) = verify_receipt(&cluster, path)
            .with_context(|| format!("receipt {}", path.display()))?;
        report.push(format!("Receipt {} is valid: {summary}", path.display()));
        verifier.recorded_digests.insert(point.sequence, None);
        receipt_points.push((path.display(), point));
    }
    for path in &arguments.evidence {
        verify_evidence(&cluster, path, &mut report)
            .with_context(|| format!("evidence {}", path.display()))?;
    }
    if !arguments.log.is_empty() {
        verify_logs(&cluster, &mut verifier, &arguments, &mut report)?;
        for (path, HistoryPoint { sequence, digest }) in receipt_points {
            let actual = verifier.recorded_digests[&sequence];
            ensure!(
                actual.is_some(),
                "receipt {path} proves batch {sequence}, which the log lacks"
            );
            ensure!(
                actual == Some(digest),
                "receipt {path} and the log prove different histories at batch {sequence}"
            );
        }
    }
    print_line!("{}", report.join("\n"))
}

fn verify_logs(
    cluster: &Cluster,
    verifier: &mut LogVerifier,
    arguments: &Arguments,
    report: &mut Vec<String>,
) -> anyhow::Result<()> {
    let mut orders = arguments
        .orders
        .as_ref()
        .map(|path| CsvComparison::open(path, ORDERS_HEADER))
        .transpose()?;
    let mut trades = arguments
        .trades
        .as_ref()
        .map(|path| CsvComparison::open(path, TRADES_HEADER))
        .transpose()?;
    let open_log = |path: &PathBuf| EntryReader::open(path, cluster);
    let readers = arguments
        .log
        .iter()
        .map(open_log)
        .collect::<Result<Vec<_>, _>>()?;
    let progress = Progress::new(
        "verifying",
        readers.iter().map(|reader| reader.file_bytes).sum(),
    );
    let (replayed_sender, replayed_receiver) = mpsc::sync_channel(QUEUE_LENGTH);
    let (verified_sender, verified_receiver) = mpsc::sync_channel(QUEUE_LENGTH);
    let (request_count, trade_count) = thread::scope(|scope| {
        let comparing = scope.spawn(|| {
            compare_rows(
                verified_receiver,
                orders.as_mut(),
                trades.as_mut(),
                progress,
            )
        });
        let checking =
            scope.spawn(|| check_signatures(cluster, replayed_receiver, verified_sender));
        let mut earlier_bytes = 0;
        let result = readers
            .into_iter()
            .zip(&arguments.log)
            .try_for_each(|(mut reader, path)| {
                let send_run =
                    |run, offset| Ok(replayed_sender.send((run, earlier_bytes + offset))?);
                verifier
                    .verify_file(&mut reader, send_run)
                    .with_context(|| format!("log {}", path.display()))?;
                earlier_bytes += reader.offset;
                anyhow::Ok(())
            });
        drop(replayed_sender);
        // A later stage works on earlier runs, so its failure is the first.
        let counts = comparing.join().expect("the comparison does not panic")?;
        checking
            .join()
            .expect("the signature check does not panic")?;
        result.map(|()| counts)
    })?;
    let (totals, point) = (&verifier.totals, verifier.get_point());
    report.push(format!(
        "The log is valid from batch {} (position {}) through batch {} (next position {}).",
        totals.first_sequence,
        totals.first_position,
        point.sequence,
        verifier.get_next_position()
    ));
    let counts = [
        (request_count, "request"),
        (trade_count, "trade"),
        (totals.signature_count, "client signature"),
        (totals.proof_count, "commit proof"),
    ];
    report.push(format!(
        "  {}",
        counts
            .map(|(count, noun)| format_count(count, noun))
            .join(", ")
    ));
    report.push(format!("  history digest {}", point.digest));
    for (file, name) in [(orders, "orders"), (trades, "trades")] {
        if let Some(mut file) = file {
            file.check_end()?;
            report.push(format!(
                "The {name} file matches the log: {}.",
                format_count(file.row_count, "row")
            ));
        }
    }
    Ok(())
}

/// Passes on each run whose client signatures are valid.
fn check_signatures(
    cluster: &Cluster,
    receiver: Receiver<(ReplayedRun, u64)>,
    sender: SyncSender<(ReplayedRun, u64)>,
) -> anyhow::Result<()> {
    receiver.into_iter().try_for_each(|(run, read_bytes)| {
        run.check_signatures(cluster)?;
        Ok(sender.send((run, read_bytes))?)
    })
}

/// Receives each verified run with the bytes read so far, and returns the numbers of requests and trades.
fn compare_rows(
    receiver: Receiver<(ReplayedRun, u64)>,
    mut orders: Option<&mut CsvComparison>,
    mut trades: Option<&mut CsvComparison>,
    mut progress: Progress,
) -> anyhow::Result<(u64, u64)> {
    let (mut formatter, mut text) = (OrderFormatter::default(), Vec::new());
    let (mut request_count, mut trade_count) = (0, 0);
    for (run, read_bytes) in receiver {
        let rows = run.recording.decode_rows();
        orders
            .iter_mut()
            .try_for_each(|file| file.compare_rows(formatter.format_orders(&rows, &mut text)))?;
        trades
            .iter_mut()
            .try_for_each(|file| file.compare_rows(format_trades(&rows, &mut text)))?;
        request_count += rows.orders.len() as u64;
        trade_count += rows.trades.len() as u64;
        progress.update(read_bytes, request_count);
    }
    Ok((request_count, trade_count))
}

/// Returns the history that the receipt proves, and a description of its request and outcome.
fn verify_receipt(cluster: &Cluster, path: &Path) -> anyhow::Result<(HistoryPoint, String)> {
    let mut bytes = Vec::new();
    std::fs::File::open(path)?
        .take(FROM_REPLICA_BYTES_MAX as u64)
        .read_to_end(&mut bytes)?;
    let receipt = Receipt::decode(&bytes)?;
    let verified = receipt.verify(cluster)?;
    let content = match (verified.request.action, verified.outcome) {
        (Action::Execute(operation), Outcome::Executed { position, result }) => {
            let operation = codec::decode(operation)
                .map_or("unknown operation".into(), |it| describe_operation(&it));
            format!(
                "position {position}, {operation} {}",
                describe_result(&codec::decode(result)?)
            )
        }
        (action, outcome) => format!("{action:?} gave {outcome:?}"),
    };
    let (client, session) = (verified.client, verified.request.session);
    Ok((
        verified.statement.point,
        format!("client {client}, session {session}, {content}"),
    ))
}

fn verify_evidence(cluster: &Cluster, path: &Path, report: &mut Vec<String>) -> anyhow::Result<()> {
    let mut reader = EntryReader::open(path, cluster)?;
    let mut count = 0;
    while let Some(entry) = reader.read_entry()? {
        count += 1;
        let Entry::Equivocation(equivocation) = entry else {
            bail!("entry {count} is not evidence; is it a --log?")
        };
        ensure!(
            equivocation.is_valid(cluster),
            "entry {count} is not two conflicting orders that one primary signed"
        );
        let (replica, view) = (equivocation.first.signer, equivocation.first.body.view);
        report.push(format!(
            "Replica {replica} equivocated: it signed two conflicting orders in view {view}."
        ));
    }
    report.push(format!(
        "Evidence {} proves {}.",
        path.display(),
        format_count(count, "equivocation")
    ));
    Ok(())
}
