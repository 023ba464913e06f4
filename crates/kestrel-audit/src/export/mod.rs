//! Exports and prunes the record of one replica on this machine.

mod marker;
mod prune;
mod targets;
mod writer;

use std::io::ErrorKind;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use kestrel_config::ClusterDirectory;
use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{ReplicaId, Sequence, Timestamp};
use kestrel_storage::{Disk, FinalReader, RealDisk, StorageError, StorageOptions, Store};

use self::marker::{ExportState, ExportedRange, Marker};
pub use self::prune::PruneScope;
pub use self::targets::ExportTargets;
use self::targets::check_signed_streams;
pub(crate) use self::targets::{check_targets, has_content};
use self::writer::HistoryWriter;
use crate::coverage::Coverage;
use crate::error::{AuditError, Result};
use crate::filter::RowFilter;
use crate::notice::Notice;
use crate::output_file::{SyncedFile, resolve_standard_output, resolve_target};
use crate::rows::RowCounts;
use crate::signed_file::{Entry, EntryWriter, FormatVersion};

/// A request completes before its batch is final on disk, on a slow disk by many seconds.
const FINALITY_TIMEOUT: Duration = Duration::from_secs(20);
/// A replica that has just rejoined may still be filling a gap in its archive, which is an error.
const READ_ERROR_TIMEOUT: Duration = Duration::from_secs(2);
const FINALITY_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The arguments of [`ReplicaRecord::export_history`].
#[derive(Clone, Debug, Default)]
pub struct ExportOptions {
    /// The files to write.
    pub targets: ExportTargets,
    /// The rows of the CSV files.
    pub filter: RowFilter,
    /// Export only the batches after the last signed log, instead of all that the replica holds.
    pub is_incremental: bool,
    /// Replace existing files even if they may be the only copy of earlier history.
    pub can_overwrite: bool,
    /// Fail unless this batch is final on disk within 20 s.
    pub awaited_sequence: Option<Sequence>,
    /// The current time, by default the system's. If the selected period has ended by then, the history must reach its end.
    pub now: Option<Timestamp>,
    /// Threads that format rows. The default is one per CPU.
    pub thread_count: Option<NonZeroUsize>,
}

/// What an export has written.
#[derive(Debug, Default)]
#[non_exhaustive]
pub struct ExportReport {
    /// The rows cover the batches after this one. The signed log may also repeat some before it.
    pub after_sequence: Sequence,
    /// The last batch.
    pub last_sequence: Sequence,
    /// The rows. They are 0 without a CSV file, because the batches are then not replayed.
    pub counts: RowCounts,
    /// The proofs in the evidence file.
    pub equivocation_count: usize,
    /// What keeps a prune or an incremental export from relying on this export, and gaps in the series.
    pub warnings: Vec<String>,
}

/// The stored history of one replica, which may be running.
///
/// ```no_run
/// use kestrel_audit::{ExportOptions, ExportTargets, PruneScope, ReplicaRecord};
/// use kestrel_config::ClusterDirectory;
/// use kestrel_protocol::ids::ReplicaId;
///
/// let directory = ClusterDirectory::new("/var/lib/kestrel");
/// let record = ReplicaRecord::new(&directory, directory.load_config()?.cluster, ReplicaId(0));
/// let options = ExportOptions {
///     targets: ExportTargets {
///         log: Some("2027-01-07.log".into()),
///         ..ExportTargets::default()
///     },
///     is_incremental: true,
///     ..ExportOptions::default()
/// };
/// record.export_history(&options, |_| {})?;
/// record.prune_history(&PruneScope::Exported)?;
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct ReplicaRecord {
    cluster: Arc<Cluster>,
    store: Store,
    data_directory: PathBuf,
    marker_path: PathBuf,
}

/// Calls `open_reader` until its reader reaches `awaited_sequence`, for at most [`FINALITY_TIMEOUT`].
fn wait_for_reader(
    awaited_sequence: Option<Sequence>,
    open_reader: impl Fn() -> std::result::Result<FinalReader, StorageError>,
) -> Result<FinalReader> {
    let start_time = Instant::now();
    loop {
        match (open_reader(), awaited_sequence) {
            (Ok(reader), Some(sequence)) if reader.last_sequence < sequence => {
                if start_time.elapsed() >= FINALITY_TIMEOUT {
                    return Err(AuditError::Refused(format!(
                        "requests may have completed through batch {sequence}, and after {FINALITY_TIMEOUT:?} the \
                         replica's disk has the final history only through batch {}; export again, or from another replica",
                        reader.last_sequence
                    )));
                }
            }
            (Err(_), Some(_)) if start_time.elapsed() < READ_ERROR_TIMEOUT => {}
            (result, _) => return Ok(result?),
        }
        thread::sleep(FINALITY_POLL_INTERVAL);
    }
}

impl ReplicaRecord {
    /// Names the record of `replica` in `directory`, without accessing it.
    pub fn new(directory: &ClusterDirectory, cluster: Arc<Cluster>, replica: ReplicaId) -> Self {
        let data_directory = directory.get_data_directory(replica);
        let disk = Arc::new(RealDisk::new(&data_directory));
        Self {
            store: Store::new(disk, cluster.clone(), replica, StorageOptions::default()),
            cluster,
            data_directory,
            marker_path: directory
                .get_replica_directory(replica)
                .join("exported.toml"),
        }
    }

    /// Writes the final history to `options.targets`. Each file appears complete and synced, or not at all.
    ///
    /// After a signed log is durable, it records that a prune may remove those batches.
    pub fn export_history(
        &self,
        options: &ExportOptions,
        observer: impl FnMut(Notice),
    ) -> Result<ExportReport> {
        let targets = &options.targets;
        let mut report = ExportReport::default();
        check_targets(targets.iter_paths(), Some(&self.data_directory))?;
        check_signed_streams(targets)?;
        if !options.can_overwrite {
            self.check_signed_targets(targets)?;
        }
        if let Some(path) = &targets.evidence {
            report.equivocation_count = self.export_evidence(path)?;
        }
        if targets.iter_history_paths().next().is_some() {
            self.export_batches(options, &mut report, observer)?;
        }
        Ok(report)
    }

    fn export_evidence(&self, path: &Path) -> Result<usize> {
        let evidence = self.store.read_evidence()?;
        let mut writer = EntryWriter::create(path, &self.cluster, FormatVersion::Initial)?;
        for equivocation in &evidence {
            writer.write_entry(&Entry::Equivocation(Box::new(*equivocation)))?;
        }
        writer.close()?.finish()?;
        Ok(evidence.len())
    }

    fn export_batches(
        &self,
        options: &ExportOptions,
        report: &mut ExportReport,
        observer: impl FnMut(Notice),
    ) -> Result<()> {
        // A log in a pipe is never recorded, so a slow reader of it blocks no other export.
        let may_record = (options.targets.log.as_deref()).is_some_and(|path| {
            let metadata = resolve_standard_output(path).metadata().ok();
            metadata.is_none_or(|metadata| metadata.is_file())
        });
        let _lock = may_record.then(|| self.lock_marker()).transpose()?;
        let previous = self.find_previous_export(options.is_incremental, report)?;
        if options.is_incremental {
            self.check_unrecorded_files(&options.targets)?;
        }
        let exported_sequence = previous.map_or(Sequence(0), |range| range.end.sequence);
        // The pin precedes the reader, so that the log reaches the pinned checkpoint.
        if options.targets.log.is_some()
            && let Err(error) = self.store.pin_checkpoint(exported_sequence)
        {
            let warning = format!("a prune may find no checkpoint within this export: {error}");
            report.warnings.push(warning);
        }

        let continued = previous.filter(|_| options.is_incremental);
        let continuation = continued.map(|range| range.end);
        let mut reader = self.open_reader(continuation, options, report)?;
        let base_sequence = reader.get_point().sequence;
        report.after_sequence = continuation.map_or(base_sequence, |point| point.sequence);
        report.last_sequence = reader.last_sequence;
        if !(base_sequence..=report.last_sequence).contains(&report.after_sequence) {
            let reason = "the replica's history changed during the export; export again";
            return Err(AuditError::Refused(reason.to_owned()));
        }
        if !options.can_overwrite {
            self.check_replacements(
                &options.targets,
                report.after_sequence,
                report.last_sequence,
            )?;
        }

        let mut writer =
            HistoryWriter::create(&self.cluster, &options.targets, &mut reader, continuation)?;
        writer.write_runs(reader, &options.filter, options.thread_count, observer)?;
        let end = writer.point;
        let (counts, csv_files, log) = writer.sync_files(&Coverage {
            filter: &options.filter,
            is_incremental: continuation.is_some(),
            now: options.now,
        })?;
        report.counts = counts;
        let Some(log) = log else {
            return csv_files
                .into_iter()
                .try_for_each(SyncedFile::publish_content);
        };

        let joined =
            previous.filter(|range| (base_sequence..=end.sequence).contains(&range.end.sequence));
        let after_sequence = joined.map_or(base_sequence, |range| {
            range.after_sequence.min(base_sequence)
        });
        self.finish_log(
            log,
            csv_files,
            ExportedRange {
                after_sequence,
                end,
            },
            report,
        )
    }

    /// Returns what the earlier signed logs hold, if they end on the stored history.
    fn find_previous_export(
        &self,
        is_incremental: bool,
        report: &mut ExportReport,
    ) -> Result<Option<ExportedRange>> {
        let state = match self.read_export_state() {
            // A complete export replaces an unreadable marker.
            Err(_) if !is_incremental => ExportState::NotExported,
            result => result?,
        };
        if let ExportState::Ahead(sequence) = state
            && is_incremental
        {
            return Err(AuditError::Refused(format!(
                "the last signed log ends at batch {sequence}, which this replica does not hold yet; export again when it \
                 has caught up, or omit --new to begin a new series"
            )));
        }
        if let ExportState::Gap {
            last_exported,
            base,
            is_accepted,
        } = state
        {
            let gap = format!(
                "batches {} through {base} are neither in this replica's signed logs nor in its archive",
                last_exported.next()
            );
            if is_incremental && !is_accepted {
                return Err(AuditError::Refused(format!(
                    "{gap}; get their logs from another firm, and omit --new once to begin a new series"
                )));
            }
            report.warnings.push(gap);
        }
        if let ExportState::OtherHistory(sequence) = state
            && is_incremental
        {
            report.warnings.push(format!(
                "the last signed log ends at a batch {sequence} that this replica does not hold, so this export \
                 begins a new series"
            ));
        }
        Ok(state.get_range())
    }

    /// Fails if an interrupted export has left a CSV file that `targets` does not replace.
    fn check_unrecorded_files(&self, targets: &ExportTargets) -> Result<()> {
        let mut paths = self.list_unrecorded_files()?;
        for target in targets.csv.iter_paths().flat_map(resolve_target).flatten() {
            paths.retain(|path| *path != target);
        }
        if paths.is_empty() {
            return Ok(());
        }
        Err(AuditError::Refused(format!(
            "an interrupted export has left {paths:?}, whose rows this export would repeat; remove those files, and export again"
        )))
    }

    /// Returns a reader that begins at or before `continuation`, or with the oldest batch that the replica holds.
    fn open_reader(
        &self,
        continuation: Option<HistoryPoint>,
        options: &ExportOptions,
        report: &mut ExportReport,
    ) -> Result<FinalReader> {
        let pin_through = continuation.map_or(Sequence(0), |point| point.sequence);
        let result = wait_for_reader(options.awaited_sequence, || {
            self.store.read_from_pin(pin_through)
        });
        let base_error = result
            .as_ref()
            .err()
            .and_then(|_| self.store.check_base().err());
        match base_error.filter(StorageError::is_damage) {
            None => result,
            // The rows need the state, and the signed log does not.
            Some(error) if options.targets.csv.iter_paths().next().is_some() => Err(error.into()),
            Some(_) => {
                report.warnings.push(
                    "the archive's base is damaged, so this log verifies only together with the earlier ones; \
                     `kestrel audit prune` replaces the base".to_owned(),
                );
                wait_for_reader(options.awaited_sequence, || {
                    self.store.read_runs_without_base()
                })
            }
        }
    }

    /// Returns whether a power loss would erase the file at `path`, but not the archive.
    fn is_volatile(&self, path: &Path) -> bool {
        let is_in_memory = |path: &Path| RealDisk::new(path).is_volatile().unwrap_or(false);
        is_in_memory(resolve_standard_output(path)) && !is_in_memory(&self.data_directory)
    }

    /// Writes the marker, also on a full disk, which only a prune can free.
    fn record_export(&self, marker: &Marker) -> Result<()> {
        match self.write_marker(marker) {
            Err(AuditError::Io { cause, .. })
                if matches!(
                    cause.kind(),
                    ErrorKind::StorageFull | ErrorKind::QuotaExceeded
                ) =>
            {
                self.store.remove_unused_checkpoints()?;
                self.write_marker(marker)
            }
            result => result,
        }
    }

    /// Publishes `log` and `csv_files`, and records `range` if the log is as durable as the archive.
    fn finish_log(
        &self,
        log: SyncedFile,
        csv_files: Vec<SyncedFile>,
        range: ExportedRange,
        report: &mut ExportReport,
    ) -> Result<()> {
        let directory = log.find_target().and_then(|(path, _)| path.parent());
        let is_durable = log.is_durable && !self.is_volatile(directory.unwrap_or(log.get_path()));
        if is_durable && !csv_files.is_empty() {
            // If the marker cannot be written, its second write gives the warning.
            _ = self.record_export(&self.create_unfinished_marker(&csv_files));
        }
        log.publish_content()?;
        csv_files
            .into_iter()
            .try_for_each(SyncedFile::publish_content)?;

        let obstacle = if !is_durable {
            "the log is not a file of its own on a disk".to_owned()
        } else if let Err(error) = self.record_export(&self.create_marker(range)) {
            format!("{error}; pass the log to `kestrel audit prune --log`")
        } else {
            return Ok(());
        };
        let warning =
            format!("`kestrel audit prune` and --new will not know of this export: {obstacle}");
        report.warnings.push(warning);
        Ok(())
    }
}
