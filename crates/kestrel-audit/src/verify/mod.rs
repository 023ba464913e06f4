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

mod envelopes;
mod evidence;
mod log_files;
mod receipt;
mod receipt_search;
mod results;
mod series;
mod state;

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;

use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{Position, Sequence, Timestamp};
use serde::{Deserialize, Serialize};

pub use self::envelopes::{EnvelopeFault, InvalidEnvelope};
pub use self::evidence::verify_evidence;
use self::log_files::LogFiles;
pub use self::receipt::{OperationEvidence, ReceiptOutcome, ReceiptReport, verify_receipt};
use self::receipt_search::ReceiptSearch;
use self::results::{Replayed, ResultChecker};
use self::series::LogSeries;
use self::state::{StateHeader, read_state, write_state};
use crate::csv::{CsvComparison, CsvText, Table, TableSelection};
use crate::error::{AuditError, Result};
use crate::notice::{Notice, Progress};
use crate::output_file::OutputFile;
use crate::pipeline::{count_threads, spawn_parallel_stage, spawn_stage};
use crate::replay::Replayer;
use crate::rows::RowCounts;

/// The files of one call of [`verify_logs`].
#[derive(Clone, Debug, Default)]
pub struct LogInputs {
    /// Signed logs, oldest first. They may overlap, and must leave no gap.
    pub logs: Vec<PathBuf>,
    /// No file, one with the requests of all logs, or one per log with the requests that this log adds.
    pub orders: Vec<PathBuf>,
    /// The same for the trades.
    pub trades: Vec<PathBuf>,
    /// A file that records what has been verified. If it exists, the logs must continue it, and only their later
    /// batches are replayed. It is created or replaced after a success.
    pub state: Option<PathBuf>,
    /// Threads that check signatures and format rows. The default is one per CPU.
    pub thread_count: Option<NonZeroUsize>,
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
    fn from_replayed(cluster: &Cluster, selection: TableSelection, replayed: Replayed) -> Self {
        let batches = &replayed.batches;
        Self {
            file_index: replayed.file_index,
            read_bytes: replayed.read_bytes,
            envelope_count: batches
                .iter()
                .map(|entry| entry.batch.envelopes.len() as u64)
                .sum(),
            invalid_envelopes: envelopes::find_invalid_envelopes(
                cluster,
                &replayed.registry,
                batches,
            ),
            text: CsvText::from_recording(replayed.recording, selection),
        }
    }
}

/// The CSV files of one table: none, one for all logs, or one per log.
struct CsvSeries(Vec<CsvComparison>);

impl CsvSeries {
    fn open(paths: &[PathBuf], table: Table, log_count: usize) -> Result<Self> {
        if paths.len() > 1 && paths.len() != log_count {
            return Err(AuditError::Refused(format!(
                "there are {} {}s; expected one, or one for each of the {log_count} logs",
                paths.len(),
                table.get_kind()
            )));
        }
        let files = paths.iter().map(|path| CsvComparison::open(path, table));
        files.collect::<Result<_>>().map(Self)
    }

    fn compare_rows(
        &mut self,
        file_index: usize,
        expected_text: &[u8],
        row_count: u64,
    ) -> Result<()> {
        let index = if self.0.len() == 1 { 0 } else { file_index };
        let file = self.0.get_mut(index);
        file.map_or(Ok(()), |file| file.compare_rows(expected_text, row_count))
    }

    fn check_ends(&mut self) -> Result<()> {
        self.0.iter_mut().try_for_each(CsvComparison::check_end)
    }
}

/// The last stage.
struct RowChecker {
    orders: CsvSeries,
    trades: CsvSeries,
    total_bytes: u64,
    counts: RowCounts,
    envelope_count: u64,
    invalid_envelope_count: u64,
}

impl RowChecker {
    fn open(inputs: &LogInputs, total_bytes: u64) -> Result<Self> {
        Ok(Self {
            orders: CsvSeries::open(&inputs.orders, Table::Orders, inputs.logs.len())?,
            trades: CsvSeries::open(&inputs.trades, Table::Trades, inputs.logs.len())?,
            total_bytes,
            counts: RowCounts::default(),
            envelope_count: 0,
            invalid_envelope_count: 0,
        })
    }

    fn handle_checked(
        &mut self,
        checked: Checked,
        observer: &mut impl FnMut(Notice),
    ) -> Result<()> {
        let text = checked.text;
        self.counts += text.counts;
        self.envelope_count += checked.envelope_count;
        self.invalid_envelope_count += checked.invalid_envelopes.len() as u64;

        let steps = text.clock_steps.into_iter().map(Notice::ClockStep);
        let envelopes = checked
            .invalid_envelopes
            .into_iter()
            .map(Notice::InvalidEnvelope);
        let progress = Notice::Progress(Progress {
            completed: checked.read_bytes,
            total: self.total_bytes,
            request_count: self.counts.request_count,
        });
        steps.chain(envelopes).chain([progress]).for_each(observer);

        self.orders
            .compare_rows(checked.file_index, &text.orders, text.counts.request_count)?;
        self.trades
            .compare_rows(checked.file_index, &text.trades, text.counts.trade_count)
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
    let files = LogFiles::open(cluster, &inputs.logs)?;
    let headers: VecDeque<_> = files.iter_headers().collect();
    let mut rows = RowChecker::open(inputs, headers.iter().map(|header| header.file_bytes).sum())?;
    let search = ReceiptSearch::new(receipts);
    let mut results = ResultChecker::new(cluster, replayer, search, inputs.orders.len() > 1);
    let selection = TableSelection {
        has_orders: !inputs.orders.is_empty(),
        has_trades: !inputs.trades.is_empty(),
    };

    thread::scope(|scope| {
        let thread_count = count_threads(inputs.thread_count);
        let entries = files.spawn_decoders(scope, thread_count);
        let proven = spawn_stage(
            scope,
            "audit-chain",
            LogSeries::new(cluster, headers, entries, covered),
        );
        let replayed =
            proven.filter_map(|item| item.and_then(|item| results.handle_item(item)).transpose());
        let replayed = spawn_stage(scope, "audit-replay", replayed);
        let check = |replayed: Result<_>| {
            replayed.map(|replayed| Checked::from_replayed(cluster, selection, replayed))
        };
        spawn_parallel_stage(scope, "audit-check", thread_count, replayed, check)
            .try_for_each(|checked| rows.handle_checked(checked?, &mut observer))
    })?;
    rows.orders.check_ends()?;
    rows.trades.check_ends()?;
    for receipt in receipts {
        results.receipts.compare_receipt(receipt, results.start)?;
    }

    let report = create_report(earlier, &results, &rows);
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

fn create_report(
    earlier: Option<StateHeader>,
    results: &ResultChecker,
    rows: &RowChecker,
) -> LogReport {
    let engine = &results.replayer.engine;
    LogReport {
        start: earlier.map_or(results.start, |header| header.start),
        new_start: results.start,
        row_start: results.row_start,
        end: engine.get_point(),
        next_position: engine.get_next_position(),
        end_timestamp: engine.get_timestamp(),
        counts: rows.counts,
        envelope_count: rows.envelope_count,
        proof_count: results.proof_count,
        invalid_envelope_count: rows.invalid_envelope_count,
        earlier_invalid_envelope_count: earlier.map_or(0, |header| header.invalid_envelope_count),
    }
}
