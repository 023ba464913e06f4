//! Writes CSV files from signed logs, which it verifies.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::Timestamp;

use super::{LogInputs, LogReport, ReplayPurpose, replay_logs, sort_logs};
use crate::csv::{CsvTargets, CsvWriter};
use crate::error::{AuditError, Result};
use crate::export::{check_targets, has_content};
use crate::filter::RowFilter;
use crate::notice::Notice;
use crate::signed_file::is_signed_log;

/// The arguments of [`extract_rows`].
#[derive(Clone, Debug, Default)]
pub struct ExtractOptions {
    /// Signed logs, in any order. They may overlap, and must leave no gap.
    pub logs: Vec<PathBuf>,
    /// The files to write.
    pub targets: CsvTargets,
    /// The rows of those files.
    pub filter: RowFilter,
    /// Replace existing files, except signed logs.
    pub can_overwrite: bool,
    /// The current time, by default the system's. If the selected period has ended by then, the logs must reach its end.
    pub now: Option<Timestamp>,
    /// Threads that check signatures and format rows. The default is one per CPU.
    pub thread_count: Option<NonZeroUsize>,
}

/// Verifies `options.logs` as [`crate::verify_logs`] does, and writes their rows. No file appears unless they are valid.
///
/// ```
/// use kestrel_audit::{CsvTargets, ExtractOptions, extract_rows};
/// use kestrel_config::ClusterConfig;
///
/// # std::env::set_current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released-samples"))?;
/// # let directory = tempfile::tempdir()?;
/// # let trades_path = directory.path().join("trades.csv");
/// let cluster = ClusterConfig::load("cluster.toml".as_ref())?.cluster;
/// let options = ExtractOptions {
///     logs: vec!["day.log".into()],
///     targets: CsvTargets {
///         trades: Some(trades_path.clone()),
///         ..CsvTargets::default()
///     },
///     ..ExtractOptions::default()
/// };
/// let report = extract_rows(&cluster, &options, |_| {})?;
/// let line_count = std::fs::read_to_string(trades_path)?.lines().count();
/// assert_eq!(line_count as u64, 1 + report.counts.trade_count);
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub fn extract_rows(
    cluster: &Arc<Cluster>,
    options: &ExtractOptions,
    observer: impl FnMut(Notice),
) -> Result<LogReport> {
    check_targets(options.targets.iter_paths(), None)?;
    for path in options
        .targets
        .iter_paths()
        .filter(|path| has_content(path))
    {
        let obstacle = if is_signed_log(path, cluster) {
            "is a signed log; use another name"
        } else if !options.can_overwrite {
            "exists; use another name or --overwrite"
        } else {
            continue;
        };
        return Err(AuditError::Refused(format!(
            "{} {obstacle}",
            path.display()
        )));
    }

    let inputs = LogInputs {
        logs: options.logs.clone(),
        filter: options.filter.clone(),
        thread_count: options.thread_count,
        now: options.now,
        ..LogInputs::default()
    };
    let open_sink = || CsvWriter::create(&options.targets);
    replay_logs(
        cluster,
        &sort_logs(cluster, &inputs),
        open_sink,
        ReplayPurpose::Extract,
        &mut [],
        observer,
    )
}
