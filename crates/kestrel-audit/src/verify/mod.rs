//! Verification with the public keys alone.
//!
//! The logs pass through five stages, each on threads of its own:
//!
//! | Stage | Checks |
//! |---|---|
//! | [`log_files`], in parallel | The encoding |
//! | [`series`] | The hash chain and the commit proofs |
//! | [`results`] | The replayed results against the signed ones |
//! | [`envelopes`], in parallel | The clients' signatures. It also formats the rows |
//! | The calling thread | The CSV files |

mod csv_files;
mod envelopes;
mod evidence;
mod extract;
mod local_history;
mod log_files;
mod log_order;
mod receipt;
mod receipt_search;
mod results;
mod series;
mod state;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;

use kestrel_config::ClusterDirectory;
use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{Position, RulesVersion, Sequence, Timestamp};
use serde::{Deserialize, Serialize};

use self::csv_files::CsvFiles;
pub use self::envelopes::{EnvelopeFault, InvalidEnvelope};
pub use self::evidence::verify_evidence;
pub use self::extract::{ExtractOptions, extract_rows};
pub use self::local_history::is_proof_confirmed;
use self::log_files::LogFiles;
use self::log_order::{list_overlapping_exports, sort_logs};
pub use self::receipt::{
    OperationEvidence, ReceiptOutcome, ReceiptReport, read_receipt, verify_receipt,
};
use self::receipt_search::ReceiptSearch;
use self::results::{Replayed, ResultChecker};
use self::series::LogSeries;
use self::state::{StateHeader, read_state, write_state};
use crate::coverage::Coverage;
use crate::csv::{CsvText, RowCollector, RowSelection, RowSink};
use crate::error::Result;
use crate::filter::RowFilter;
use crate::notice::{Notice, Progress};
use crate::output_file::OutputFile;
use crate::pipeline::{count_threads, spawn_parallel_stage, spawn_stage};
use crate::replay::Replayer;
use crate::rows::{RowCounts, RowDecoder};

/// The files of one call of [`verify_logs`].
#[derive(Clone, Debug, Default)]
pub struct LogInputs {
    /// Signed logs, in any order. They may overlap, and must leave no gap.
    pub logs: Vec<PathBuf>,
    /// No file, one with the requests of all logs, or one per log as its export wrote it. With `state`, each holds only the
    /// requests that its log adds.
    pub orders: Vec<PathBuf>,
    /// CSV files of trades, which are compared like `orders`.
    pub trades: Vec<PathBuf>,
    /// CSV files of cancellations, which are compared like `orders`.
    pub cancellations: Vec<PathBuf>,
    /// The positions from the trades of all logs.
    pub positions: Option<PathBuf>,
    /// The filter with which the CSV files were written.
    pub filter: RowFilter,
    /// A file that records what has been verified. If it exists, the logs must continue it, and only their later
    /// batches are replayed. It is created or replaced after a success.
    pub state: Option<PathBuf>,
    /// A cluster directory whose replicas can confirm the end of the logs, if one of its signers has been evicted.
    pub directory: Option<ClusterDirectory>,
    /// The current time, by default the system's. If the selected period has ended by then, the logs must reach its end.
    pub now: Option<Timestamp>,
    /// Threads that check signatures and format rows. The default is one per CPU.
    pub thread_count: Option<NonZeroUsize>,
}

impl LogInputs {
    /// Returns whether the CSV files are those of incremental exports. `is_continued` says whether the first log is one.
    fn has_incremental_rows(&self, is_continued: bool) -> bool {
        let tables = [&self.orders, &self.trades, &self.cancellations];
        let has_file_per_log =
            (tables.iter()).all(|paths| [0, self.logs.len()].contains(&paths.len()));
        self.state.is_some() || has_file_per_log && (is_continued || self.logs.len() > 1)
    }
}

/// The first batch of a part of the history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryStart {
    /// Its sequence.
    pub sequence: Sequence,
    /// The first position that it can consume.
    pub position: Position,
}

impl HistoryStart {
    /// Returns whether no batch precedes it.
    pub fn is_genesis(&self) -> bool {
        self.sequence == Sequence(1)
    }
}

/// What valid logs hold. The counts cover this call only.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct LogReport {
    /// The start of the verified history, with what the state file covered. Unless it is the genesis, the state before
    /// it is known only from a checkpoint that a quorum signed.
    pub start: HistoryStart,
    /// The first batch that this call has verified.
    pub new_start: HistoryStart,
    /// The first batch whose rows were counted and compared. The exporter chooses it, like the end.
    pub row_start: HistoryStart,
    /// The end of the verified history. Later batches may exist.
    pub end: HistoryPoint,
    /// The number of positions through `end`.
    pub next_position: Position,
    /// The timestamp of the last batch.
    pub end_timestamp: Timestamp,
    /// The rows from `row_start`.
    pub counts: RowCounts,
    /// The envelopes that were checked.
    pub envelope_count: u64,
    /// The commit proofs whose results were compared.
    pub proof_count: u64,
    /// The number of [`Notice::InvalidEnvelope`].
    pub invalid_envelope_count: u64,
    /// The invalid envelopes that the earlier calls with the state file have reported.
    pub earlier_invalid_envelope_count: u64,
    /// The rows of the CSV files whose labels were not compared, because their writer or this call lacked a label key.
    pub unchecked_label_row_count: u64,
    /// The logs whose own CSV files begin before the end of an earlier log's. `counts` has each row once.
    pub overlapping_export_count: u64,
    /// What the CSV files may lack of their period. From release 0.4.0 on, such files are refused instead.
    pub coverage_problem: Option<String>,
}

/// The output of the parallel stage.
struct Checked {
    file_index: usize,
    read_bytes: u64,
    envelope_count: u64,
    invalid_envelopes: Vec<InvalidEnvelope>,
    text: CsvText,
}

impl Checked {
    fn from_replayed(selection: RowSelection<'_>, replayed: Replayed) -> Self {
        let batches = &replayed.recording.batches;
        Self {
            file_index: replayed.file_index,
            read_bytes: replayed.read_bytes,
            envelope_count: batches
                .iter()
                .map(|entry| entry.batch.envelopes.len() as u64)
                .sum(),
            invalid_envelopes: envelopes::find_invalid_envelopes(
                &selection.decoder.cluster,
                &replayed.registry,
                &replayed.recording,
            ),
            text: CsvText::from_recording(replayed.recording, selection),
        }
    }
}

/// The last stage.
struct RowChecker<S> {
    rows: RowCollector<S>,
    total_bytes: u64,
    envelope_count: u64,
    invalid_envelope_count: u64,
}

impl<S: RowSink> RowChecker<S> {
    fn handle_checked(
        &mut self,
        checked: Checked,
        observer: &mut impl FnMut(Notice),
    ) -> Result<()> {
        self.envelope_count += checked.envelope_count;
        self.invalid_envelope_count += checked.invalid_envelopes.len() as u64;
        for step in &checked.text.clock_steps {
            observer(Notice::ClockStep(*step));
        }
        for envelope in checked.invalid_envelopes {
            observer(Notice::InvalidEnvelope(envelope));
        }

        self.rows.add_text(checked.file_index, checked.text)?;
        observer(Notice::Progress(Progress {
            completed: checked.read_bytes,
            total: self.total_bytes,
            request_count: self.rows.counts.request_count,
        }));
        Ok(())
    }

    /// Completes the files, and returns the report.
    fn finish_report(
        self,
        earlier: Option<StateHeader>,
        results: &ResultChecker,
    ) -> Result<LogReport> {
        let engine = &results.replayer.engine;
        Ok(LogReport {
            start: earlier.map_or(results.start, |header| header.start),
            new_start: results.start,
            row_start: results.row_start,
            end: engine.get_point(),
            next_position: engine.get_next_position(),
            end_timestamp: engine.get_timestamp(),
            counts: self.rows.finish_files()?,
            envelope_count: self.envelope_count,
            proof_count: results.proof_count,
            invalid_envelope_count: self.invalid_envelope_count,
            unchecked_label_row_count: 0,
            overlapping_export_count: 0,
            coverage_problem: None,
            earlier_invalid_envelope_count: earlier
                .map_or(0, |header| header.invalid_envelope_count),
        })
    }
}

/// Verifies that `inputs.logs` are one unbroken part of the final history, and that the CSV files and `receipts` agree
/// with it. It sets [`ReceiptReport::operation`] where the logs show the operation.
///
/// An invalid envelope is no error, because a quorum has made it part of the history. Each goes to `observer`, and the
/// report counts them. The memory needed is that of the order book, and a few MiB per thread.
///
/// ```
/// use kestrel_audit::{AuditError, LogInputs, verify_logs};
/// use kestrel_config::ClusterConfig;
///
/// # std::env::set_current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released-samples"))?;
/// # let directory = tempfile::tempdir()?;
/// # let edited_path = directory.path().join("edited.csv");
/// let cluster = ClusterConfig::load("cluster.toml".as_ref())?.cluster;
/// let trades = std::fs::read_to_string("trades.csv")?;
/// std::fs::write(&edited_path, trades.replace("10.2500", "10.2000"))?;
/// let inputs = LogInputs {
///     logs: vec!["day.log".into()],
///     trades: vec![edited_path],
///     ..LogInputs::default()
/// };
/// let result = verify_logs(&cluster, &inputs, &mut [], |_| {});
/// assert!(matches!(result, Err(AuditError::CsvMismatch { line: 3, .. })));
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub fn verify_logs(
    cluster: &Arc<Cluster>,
    inputs: &LogInputs,
    receipts: &mut [ReceiptReport],
    observer: impl FnMut(Notice),
) -> Result<LogReport> {
    let inputs = &sort_logs(cluster, inputs);
    let overlapping_exports = list_overlapping_exports(cluster, inputs);
    let skipped_indexes = overlapping_exports.keys().copied().collect();
    let unchecked_count = Cell::new(0);
    let open_sink = || CsvFiles::open(inputs, &skipped_indexes, &unchecked_count);
    let mut report = replay_logs(
        cluster,
        inputs,
        open_sink,
        ReplayPurpose::Verify,
        receipts,
        observer,
    )?;

    for export in overlapping_exports.values() {
        let open_sink = || CsvFiles::open(export, &BTreeSet::new(), &unchecked_count);
        replay_logs(
            cluster,
            export,
            open_sink,
            ReplayPurpose::CompareOverlap,
            &mut [],
            |_| {},
        )?;
    }
    report.overlapping_export_count = overlapping_exports.len() as u64;
    report.unchecked_label_row_count = unchecked_count.get();
    Ok(report)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReplayPurpose {
    Extract,
    Verify,
    /// Compares the CSV files of one log of a verified series, which has confirmed that log's end and the coverage.
    CompareOverlap,
}

/// Verifies the sorted `inputs.logs`, and passes their rows to the result of `open_sink`.
fn replay_logs<S: RowSink>(
    cluster: &Arc<Cluster>,
    inputs: &LogInputs,
    open_sink: impl FnOnce() -> Result<S>,
    purpose: ReplayPurpose,
    receipts: &mut [ReceiptReport],
    mut observer: impl FnMut(Notice),
) -> Result<LogReport> {
    let state_path = inputs.state.as_deref();
    let state = state_path
        .map(|path| read_state(cluster, path))
        .transpose()?;
    let state_file = state_path.map(OutputFile::create).transpose()?;
    let (earlier, replayer) = match state.flatten() {
        Some((header, replayer)) => (Some(header), replayer),
        None => (None, Replayer::create(cluster, None)?),
    };

    let covered = earlier.map(|_| replayer.engine.get_point());
    let (files, headers) = LogFiles::open(cluster, &inputs.logs)?;
    let mut rows = RowChecker {
        rows: RowCollector::new(open_sink()?),
        total_bytes: headers.iter().map(|header| header.file_bytes).sum(),
        envelope_count: 0,
        invalid_envelope_count: 0,
    };
    let decoder = RowDecoder::new(cluster, &inputs.filter);
    let mut results = ResultChecker::new(decoder, replayer, ReceiptSearch::new(receipts), inputs);
    let decoder = results.decoder.clone();
    let create_selection = |file_index| RowSelection {
        decoder: &decoder,
        has_table: rows.rows.sink.list_tables(),
        has_undated_cancellations: rows.rows.sink.has_undated_cancellations(file_index),
    };
    let selections = Vec::from_iter((0..inputs.logs.len()).map(create_selection));

    thread::scope(|scope| {
        let thread_count = count_threads(inputs.thread_count);
        let entries = files.spawn_decoders(scope, cluster, thread_count);
        let mut proven = spawn_stage(
            scope,
            "audit-chain",
            LogSeries::new(cluster, headers, entries, covered),
        );
        let results = &mut results;
        let replayed = std::iter::from_fn(move || results.replay_next(&mut proven).transpose());
        let replayed = spawn_stage(scope, "audit-replay", replayed);
        let check = |replayed: Result<Replayed>| {
            replayed
                .map(|replayed| Checked::from_replayed(selections[replayed.file_index], replayed))
        };
        spawn_parallel_stage(scope, "audit-check", thread_count, replayed, check)
            .try_for_each(|checked| rows.handle_checked(checked?, &mut observer))
    })?;
    if purpose != ReplayPurpose::CompareOverlap {
        results.check_end_proof(inputs.directory.as_ref())?;
    }
    results.check_start_proof()?;
    let coverage = Coverage {
        filter: &inputs.filter,
        is_incremental: S::CAN_HOLD_SERIES && inputs.has_incremental_rows(results.is_continued),
        now: inputs.now,
    };
    let rules_version = results.replayer.engine.get_configuration().rules_version;
    let coverage_problem = match (purpose, coverage.check_rows(&results.replayer, &rows.rows)) {
        (_, Ok(())) | (ReplayPurpose::CompareOverlap, _) => None,
        // Earlier releases wrote files of a part of a day, which must still verify.
        (ReplayPurpose::Verify, Err(error)) if rules_version < RulesVersion::V4 => {
            Some(error.to_string())
        }
        (_, Err(error)) => return Err(error),
    };
    let report = LogReport {
        coverage_problem,
        ..rows.finish_report(earlier, &results)?
    };
    for receipt in receipts {
        results.receipts.compare_receipt(receipt, results.start)?;
    }

    if let Some(file) = state_file {
        let header = StateHeader {
            start: report.start,
            invalid_envelope_count: report.earlier_invalid_envelope_count
                + report.invalid_envelope_count,
        };
        write_state(file, header, &results.replayer)?;
    }
    Ok(report)
}
