//! Writes the runs of a [`FinalReader`] to the files of an export.
//!
//! A few threads decode the runs, one copies them to the signed log, one replays them, several format the rows, and the
//! calling thread writes those.

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::Arc;
use std::thread;

use kestrel_protocol::batch::{Batch, FinalRun, HistoryPoint};
use kestrel_protocol::checkpoint::CheckpointProof;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::Sequence;
use kestrel_storage::{Checkpoint, EncodedRun, FinalReader, StorageError};

use super::ExportTargets;
use crate::coverage::Coverage;
use crate::csv::{CsvText, CsvWriter, RowCollector, RowSelection, RowSink};
use crate::error::{AuditError, Result};
use crate::filter::RowFilter;
use crate::notice::{Notice, Progress};
use crate::output_file::SyncedFile;
use crate::pipeline::{
    DECODER_COUNT_MAX, count_threads, spawn_parallel_stage, spawn_stage, split_batches,
};
use crate::recording::Recording;
use crate::replay::Replayer;
use crate::rows::{RowCounts, RowDecoder};
use crate::signed_file::{Entry, EntryWriter, FormatVersion};

/// Writes a signed log, and checks each of its proofs, so that a prune never relies on a log that cannot be verified.
struct LogWriter {
    cluster: Arc<Cluster>,
    entries: EntryWriter,
}

impl LogWriter {
    fn create(
        path: &Path,
        cluster: &Arc<Cluster>,
        reader: &FinalReader,
        continuation: Option<HistoryPoint>,
    ) -> Result<Self> {
        let lacks_state =
            reader.base.is_none() && reader.get_point() != cluster.get_genesis_point();
        let version = match continuation {
            _ if lacks_state => FormatVersion::Stateless,
            Some(_) => FormatVersion::Continued,
            None => FormatVersion::Initial,
        };
        let mut writer = Self {
            cluster: cluster.clone(),
            entries: EntryWriter::create(path, cluster, version)?,
        };
        if let Some((checkpoint, proof)) = reader.base.as_ref().zip(reader.base_proof.as_ref()) {
            writer.write_checkpoint(checkpoint, proof)?;
        }
        if lacks_state {
            writer
                .entries
                .write_entry(&Entry::Start(reader.get_point()))?;
        }
        if let Some(point) = continuation {
            writer.entries.write_entry(&Entry::Continuation(point))?;
        }
        Ok(writer)
    }

    fn write_checkpoint(&mut self, checkpoint: &Checkpoint, proof: &CheckpointProof) -> Result<()> {
        if proof.find_configuration(&self.cluster).is_none() {
            return Err(report_invalid_proof("checkpoint", proof.body.point));
        }
        let entry = Entry::Checkpoint(checkpoint.manifest.clone(), Some(proof.clone()));
        self.entries.write_entry(&entry)?;
        let mut chunks = checkpoint
            .snapshot
            .chunks(self.cluster.get_limits().checkpoint_chunk_bytes);
        chunks.try_for_each(|chunk| self.entries.write_entry(&Entry::Chunk(chunk.to_vec())))
    }

    fn write_run(&mut self, run: &FinalRun) -> Result<()> {
        if !run.is_valid(&self.cluster) {
            return Err(report_invalid_proof("commit", run.proof.body.0.point));
        }
        for batch in &run.batches {
            self.entries.write_entry(&Entry::Batch(batch.clone()))?;
        }
        self.entries.write_entry(&Entry::Proof(run.proof.clone()))
    }
}

fn report_invalid_proof(kind: &str, point: HistoryPoint) -> AuditError {
    AuditError::Refused(format!(
        "the stored {kind} proof of batch {} is invalid, so the log would not verify; export from another replica",
        point.sequence
    ))
}

/// Replays the first of `batches`, until the recording is full. Returns the sequence of the last one, and what they did.
/// Without a `replayer`, it takes all, and the recording is empty.
fn replay_batches(
    batches: &mut VecDeque<Arc<Batch>>,
    replayer: Option<&mut Replayer>,
    decoder: &RowDecoder,
) -> (Sequence, Recording) {
    let Some(replayer) = replayer else {
        let last = batches.drain(..).next_back().expect("an item has a batch");
        return (last.get_sequence(), Recording::default());
    };
    while !replayer.is_recording_full()
        && let Some(batch) = batches.pop_front()
    {
        replayer.replay_batch(batch, false, None);
    }
    (
        replayer.engine.get_point().sequence,
        replayer.take_recording(decoder),
    )
}

/// Checks that `run` extends `point`, advances that, and copies the run to `log`. Returns the items of the pipeline.
fn copy_run(
    run: FinalRun,
    point: &mut HistoryPoint,
    log: Option<&mut LogWriter>,
) -> Result<Vec<Vec<Arc<Batch>>>> {
    if run
        .batches
        .first()
        .is_none_or(|batch| batch.parent != *point)
    {
        return Err(AuditError::Refused(format!(
            "the stored hash chain breaks after batch {}; export from another replica",
            point.sequence
        )));
    }
    log.map_or(Ok(()), |log| log.write_run(&run))?;
    *point = run.proof.body.0.point;
    Ok(split_batches(run.batches))
}

/// The files of one export, before they have their names.
pub(super) struct HistoryWriter {
    cluster: Arc<Cluster>,
    rows: RowCollector<CsvWriter>,
    log: Option<LogWriter>,
    /// `None` without a CSV file.
    replayer: Option<Replayer>,
    /// The end of the runs so far.
    pub point: HistoryPoint,
}

impl HistoryWriter {
    /// Creates the files, and takes the checkpoint of `reader`. The rows begin after `continuation`, if it is given.
    pub fn create(
        cluster: &Arc<Cluster>,
        targets: &ExportTargets,
        reader: &mut FinalReader,
        continuation: Option<HistoryPoint>,
    ) -> Result<Self> {
        let rows = RowCollector::new(CsvWriter::create(&targets.csv)?);
        let create_log = |path| LogWriter::create(path, cluster, reader, continuation);
        let log = targets.log.as_deref().map(create_log).transpose()?;

        let base = reader.base.take();
        let snapshot = base.as_ref().map(|base| &base.snapshot[..]);
        let has_rows = targets.csv.iter_paths().next().is_some();
        let mut replayer = has_rows
            .then(|| Replayer::create(cluster, snapshot))
            .transpose()?;
        if let Some((replayer, point)) = replayer.as_mut().zip(continuation) {
            replayer.rows_after = point.sequence;
        }
        Ok(Self {
            cluster: cluster.clone(),
            rows,
            log,
            replayer,
            point: reader.get_point(),
        })
    }

    pub fn write_runs(
        &mut self,
        mut reader: FinalReader,
        filter: &RowFilter,
        thread_count: Option<NonZeroUsize>,
        mut observer: impl FnMut(Notice),
    ) -> Result<()> {
        let start_sequence = self.point.sequence;
        let total = reader.last_sequence.0 - start_sequence.0;
        let decoder = &RowDecoder::new(&self.cluster, filter);
        let selection = RowSelection {
            decoder,
            has_table: self.rows.sink.list_tables(),
            has_undated_cancellations: false,
        };
        let thread_count = count_threads(thread_count);

        let encoded_runs = std::iter::from_fn(move || reader.read_encoded_run());
        let decode = |run: std::result::Result<EncodedRun, StorageError>| Ok(run?.decode()?);
        let copy = |run: Result<FinalRun>| match run
            .and_then(|run| copy_run(run, &mut self.point, self.log.as_mut()))
        {
            Ok(items) => items.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        };
        let replayer = &mut self.replayer;
        let format = move |replayed: Result<_>| {
            replayed.map(|(sequence, recording)| {
                (sequence, CsvText::from_recording(recording, selection))
            })
        };

        thread::scope(|scope| {
            let decoder_count = thread_count.min(DECODER_COUNT_MAX);
            let runs =
                spawn_parallel_stage(scope, "audit-decode", decoder_count, encoded_runs, decode);
            let mut items = spawn_stage(scope, "audit-log", runs.flat_map(copy));
            let mut batches = VecDeque::new();
            let replayed = std::iter::from_fn(move || {
                if batches.is_empty() {
                    match items.next()? {
                        Ok(item) => batches = item.into(),
                        Err(error) => return Some(Err(error)),
                    }
                }
                Some(Ok(replay_batches(&mut batches, replayer.as_mut(), decoder)))
            });
            let replayed = spawn_stage(scope, "audit-replay", replayed);
            for item in spawn_parallel_stage(scope, "audit-format", thread_count, replayed, format)
            {
                let (sequence, text) = item?;
                for step in &text.clock_steps {
                    observer(Notice::ClockStep(*step));
                }
                self.rows.add_text(0, text)?;
                observer(Notice::Progress(Progress {
                    completed: sequence.0 - start_sequence.0,
                    total,
                    request_count: self.rows.counts.request_count,
                }));
            }
            Ok(())
        })
    }

    /// Syncs all files, and returns the CSV files and the signed log for the caller to publish.
    pub fn sync_files(
        self,
        coverage: &Coverage<'_>,
    ) -> Result<(RowCounts, Vec<SyncedFile>, Option<SyncedFile>)> {
        if let Some(replayer) = &self.replayer {
            coverage.check_rows(replayer, &self.rows)?;
        }
        let (counts, csv_writer) = self.rows.finish_rows()?;
        let csv_files = csv_writer.sync_files()?;
        let log = self.log.map(|log| log.entries.close()?.sync_content());
        Ok((counts, csv_files, log.transpose()?))
    }
}
