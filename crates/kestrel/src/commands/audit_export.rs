//! `kestrel audit export`: the final history of one replica, as CSV or as a signed log.
//!
//! Three threads form a pipeline: one reads runs and copies them to the signed log, one replays them, and one formats
//! and writes the rows.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use kestrel_book::Book;
use kestrel_protocol::batch::FinalRun;
use kestrel_protocol::engine::Engine;
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::state_machine::Mode;
use kestrel_storage::FinalReader;

use crate::arguments::{DataArguments, LocalReplica};
use crate::audit::QUEUE_LENGTH;
use crate::audit::csv_format::{ORDERS_HEADER, OrderFormatter, TRADES_HEADER, format_trades};
use crate::audit::marker::{ExportedRange, record_exported_range};
use crate::audit::output_file::{OutputFile, resolve_target};
use crate::audit::rows::Recording;
use crate::audit::signed_file::{Entry, EntryWriter};
use crate::cluster_status::{ClusterStatus, STATUS_TIMEOUT};
use crate::output::{OutputClosed, Progress, format_count};

/// A request completes on the fast path some milliseconds before its batch is final on disk.
const FINALITY_TIMEOUT: Duration = Duration::from_secs(2);
const FINALITY_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    data: DataArguments,
    #[command(flatten)]
    targets: Targets,
    /// Replace existing files even after a prune, when they may hold the only copy of earlier history
    #[arg(long)]
    overwrite: bool,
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
    /// Write the signed log, for `kestrel audit verify`
    #[arg(long, value_name = "F")]
    log: Option<PathBuf>,
    /// Write the replica's evidence of equivocation, for `kestrel audit verify`
    #[arg(long, value_name = "F")]
    evidence: Option<PathBuf>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let (replica, targets) = (arguments.data.load()?, &arguments.targets);
    let history_paths: Vec<_> = [&targets.orders, &targets.trades, &targets.log]
        .into_iter()
        .flatten()
        .collect();
    let paths: Vec<_> = history_paths
        .iter()
        .copied()
        .chain(&targets.evidence)
        .collect();
    check_targets(&replica, &paths)?;
    let export = || {
        targets
            .evidence
            .iter()
            .try_for_each(|path| export_evidence(&replica, path))?;
        if history_paths.is_empty() {
            return Ok(());
        }
        let reader = open_reader(&replica)?;
        let has_content =
            |path: &&&PathBuf| path.metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
        if let (Some(base), Some(path), false) = (
            &reader.base,
            history_paths.iter().find(has_content),
            arguments.overwrite,
        ) {
            let (path, sequence) = (path.display(), base.manifest.point.sequence);
            bail!(
                "{path} exists, and may hold the pruned batches up to {sequence}; use another name or --overwrite"
            );
        }
        export_history(&replica, reader, targets)
    };
    match export() {
        Err(error) if error.is::<OutputClosed>() && paths.len() > 1 => {
            bail!("a pipe was closed, so the export is incomplete")
        }
        result => result,
    }
}

/// Fails if two of `paths` name one file, or if one would replace a key, a configuration or the replica's data.
fn check_targets(replica: &LocalReplica, paths: &[&PathBuf]) -> anyhow::Result<()> {
    let data_directory = replica
        .directory
        .get_data_directory(replica.id)
        .canonicalize();
    let mut targets = BTreeSet::new();
    for path in paths {
        let target =
            resolve_target(path).with_context(|| format!("cannot create {}", path.display()))?;
        let target = target.unwrap_or_else(|| path.to_path_buf());
        let is_protected = target
            .extension()
            .is_some_and(|extension| extension == "key" || extension == "toml")
            || data_directory
                .as_ref()
                .is_ok_and(|directory| target.starts_with(directory));
        ensure!(
            !is_protected,
            "{} names a key, a configuration or the replica's data; use another path",
            path.display()
        );
        ensure!(
            targets.insert(target),
            "--orders, --trades, --log and --evidence must name different files"
        );
    }
    Ok(())
}

fn export_evidence(replica: &LocalReplica, path: &Path) -> anyhow::Result<()> {
    let evidence = replica.store.read_evidence()?;
    let mut writer = EntryWriter::new(OutputFile::create(path)?, &replica.config.cluster)?;
    evidence.iter().try_for_each(|equivocation| {
        writer.write_entry(&Entry::Equivocation(Box::new(*equivocation)))
    })?;
    writer.close()?.finish()?;
    print_notice!(
        "Exported the evidence of {}.",
        format_count(evidence.len() as u64, "equivocation")
    );
    Ok(())
}

/// Returns a reader that, for a running replica, includes every batch that it had executed at the call.
fn open_reader(replica: &LocalReplica) -> anyhow::Result<FinalReader> {
    let is_running = replica.directory.get_pid_path(replica.id).exists();
    let status = is_running
        .then(|| ClusterStatus::query_replicas(&replica.config, STATUS_TIMEOUT))
        .filter(|it| it.has_quorum());
    let executed_sequence = status.and_then(|it| {
        Some(
            it.replicas[replica.id.to_index()]
                .as_ref()
                .ok()?
                .executed_sequence,
        )
    });
    let deadline = Instant::now() + FINALITY_TIMEOUT;
    loop {
        // A replica that has just rejoined may still be filling a gap in its archive, which is an error.
        let reader = replica.store.read_final_runs();
        let includes = |sequence| {
            reader
                .as_ref()
                .is_ok_and(|reader| sequence <= reader.last_sequence)
        };
        if executed_sequence.is_none_or(includes) || Instant::now() >= deadline {
            return Ok(reader?);
        }
        thread::sleep(FINALITY_POLL_INTERVAL);
    }
}

fn export_history(
    replica: &LocalReplica,
    mut reader: FinalReader,
    targets: &Targets,
) -> anyhow::Result<()> {
    let cluster = &replica.config.cluster;
    let create_file = |path: &Option<PathBuf>| path.as_deref().map(OutputFile::create).transpose();
    let (mut orders, mut trades) = (create_file(&targets.orders)?, create_file(&targets.trades)?);
    let mut log = create_file(&targets.log)?
        .map(|file| EntryWriter::new(file, cluster))
        .transpose()?;

    let base = reader.base.take();
    let after_sequence = base
        .as_ref()
        .map_or(Sequence(0), |base| base.manifest.point.sequence);
    let range = ExportedRange {
        after_sequence,
        last_sequence: reader.last_sequence,
    };
    if let Some((log, base)) = log.as_mut().zip(base.as_ref()) {
        log.write_entry(&Entry::Checkpoint(
            base.manifest.clone(),
            reader.base_proof.take(),
        ))?;
        let mut chunks = base
            .snapshot
            .chunks(cluster.get_limits().checkpoint_chunk_bytes);
        chunks.try_for_each(|chunk| log.write_entry(&Entry::Chunk(chunk.to_vec())))?;
    }
    let engine = (orders.is_some() || trades.is_some()).then(|| match base {
        Some(base) => Engine::restore(cluster.clone(), &base.snapshot, Mode::Final),
        None => Engine::create(cluster.clone(), Mode::Final),
    });
    let engine = engine
        .transpose()
        .context("cannot restore the state before the first batch")?;
    let has_rows = engine.is_some();

    let (run_sender, run_receiver) = mpsc::sync_channel(QUEUE_LENGTH);
    let (recording_sender, recording_receiver) = mpsc::sync_channel(QUEUE_LENGTH);
    let (request_count, trade_count) = thread::scope(|scope| {
        let reading = scope.spawn(|| read_runs(reader, log.as_mut(), run_sender));
        scope.spawn(|| replay_runs(engine, run_receiver, recording_sender));
        let counts = write_rows(recording_receiver, range, orders.as_mut(), trades.as_mut());
        reading
            .join()
            .expect("the reader does not panic")
            .and(counts)
    })?;

    let log = log.map(EntryWriter::close).transpose()?;
    let is_recorded = [&orders, &log]
        .into_iter()
        .flatten()
        .any(OutputFile::is_durable);
    [orders, trades, log]
        .into_iter()
        .flatten()
        .try_for_each(OutputFile::finish)?;
    if is_recorded && let Err(error) = record_exported_range(replica, range) {
        print_notice!("warning: `kestrel audit prune` will not know of this export: {error:#}");
    }
    let content = format!(
        ": {} and {}",
        format_count(request_count, "request"),
        format_count(trade_count, "trade")
    );
    let (batches, last) = (
        format_count(range.last_sequence.0 - after_sequence.0, "batch"),
        range.last_sequence,
    );
    print_notice!(
        "Exported {batches} through sequence {last}{}.",
        if has_rows { &content } else { "" }
    );
    if after_sequence > Sequence(0) {
        print_notice!(
            "The batches up to {after_sequence} were pruned, and are in earlier exports."
        );
    }
    Ok(())
}

fn read_runs(
    reader: FinalReader,
    mut log: Option<&mut EntryWriter>,
    sender: SyncSender<FinalRun>,
) -> anyhow::Result<()> {
    for run in reader {
        let run = run?;
        if let Some(log) = &mut log {
            run.batches
                .iter()
                .try_for_each(|batch| log.write_entry(&Entry::Batch(batch.clone())))?;
            log.write_entry(&Entry::Proof(run.proof.clone()))?;
        }
        // The receiver is gone only after a write error, which the writing thread reports.
        if sender.send(run).is_err() {
            break;
        }
    }
    Ok(())
}

/// Sends each run's last sequence and recording. Without an `engine`, the recording is empty.
fn replay_runs(
    mut engine: Option<Engine<Book>>,
    receiver: Receiver<FinalRun>,
    sender: SyncSender<(Sequence, Recording)>,
) {
    for run in receiver {
        let mut recording = Recording::default();
        if let Some(engine) = &mut engine {
            for batch in &run.batches {
                recording.replay_batch(engine, batch, |_| {});
            }
        }
        if sender.send((run.get_last_sequence(), recording)).is_err() {
            break;
        }
    }
}

/// Returns the numbers of requests and trades.
fn write_rows(
    receiver: Receiver<(Sequence, Recording)>,
    range: ExportedRange,
    mut orders: Option<&mut OutputFile>,
    mut trades: Option<&mut OutputFile>,
) -> anyhow::Result<(u64, u64)> {
    orders
        .iter_mut()
        .try_for_each(|file| file.write_bytes(ORDERS_HEADER.as_bytes()))?;
    trades
        .iter_mut()
        .try_for_each(|file| file.write_bytes(TRADES_HEADER.as_bytes()))?;
    let mut progress = Progress::new("exporting", range.last_sequence.0 - range.after_sequence.0);
    let (mut formatter, mut text) = (OrderFormatter::default(), Vec::new());
    let (mut request_count, mut trade_count) = (0, 0);
    for (sequence, recording) in receiver {
        let rows = recording.decode_rows();
        if let Some(file) = &mut orders {
            file.write_bytes(formatter.format_orders(&rows, &mut text))?;
        }
        if let Some(file) = &mut trades {
            file.write_bytes(format_trades(&rows, &mut text))?;
        }
        request_count += rows.orders.len() as u64;
        trade_count += rows.trades.len() as u64;
        progress.update(sequence.0 - range.after_sequence.0, request_count);
    }
    Ok((request_count, trade_count))
}
