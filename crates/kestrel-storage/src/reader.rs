//! Reads the final history of a running or stopped replica, without a lock and without writing.

use std::collections::HashMap;
use std::sync::Arc;

use kestrel_protocol::batch::{Batch, FinalRun, HistoryPoint};
use kestrel_protocol::checkpoint::CheckpointProof;
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::message::consensus::CommitProof;
use kestrel_protocol::record::Record;

use crate::archive::file::trim_run;
use crate::archive::index::ArchiveIndex;
use crate::checkpoint::file::Checkpoint;
use crate::error::{Result, StorageError};
use crate::store::{
    ARCHIVE_DIRECTORY, CHECKPOINT_DIRECTORY, LOG_DIRECTORY, Store, retry_after_races,
};

/// Yields the runs that were final when it was created: the archive's, then the log's. It checks the checksums and
/// the hash chain, but not the signatures of the commit proofs. It ends after an error.
pub struct FinalReader {
    /// The state before the first run if the archive was pruned. Otherwise the first run follows the genesis state.
    pub base: Option<Checkpoint>,
    /// The signatures that made `base` stable.
    pub base_proof: Option<CheckpointProof>,
    /// The sequence of the last batch that the reader yields, or of `base` if it yields none.
    pub last_sequence: Sequence,
    store: Store,
    index: ArchiveIndex,
    archived_sequence: Sequence,
    log_runs: std::vec::IntoIter<FinalRun>,
    /// The end of the runs so far, or `None` after an error.
    point: Option<HistoryPoint>,
}

/// Assembles the runs after one sequence from log records.
struct RunCollector {
    final_sequence: Sequence,
    batches: HashMap<HistoryPoint, Arc<Batch>>,
    runs: Vec<FinalRun>,
}

impl RunCollector {
    fn apply_record(&mut self, record: Record) {
        match record {
            Record::Batch(batch) if batch.get_sequence() > self.final_sequence => {
                self.batches.insert(batch.get_point(), batch);
            }
            Record::Committed(proof) => self.apply_proof(proof),
            _ => {}
        }
    }

    fn apply_proof(&mut self, proof: CommitProof) {
        let (mut point, mut batches) = (proof.body.0.point, Vec::new());
        while point.sequence > self.final_sequence {
            let Some(batch) = self.batches.get(&point) else {
                return;
            };
            point = batch.parent;
            batches.push(batch.clone());
        }
        if !batches.is_empty() {
            batches.reverse();
            self.final_sequence = proof.body.0.point.sequence;
            self.runs.push(FinalRun { batches, proof });
        }
    }
}

impl Store {
    /// Returns a reader of all final runs. It fails if the archive has a gap that the backfill has not filled yet.
    pub fn read_final_runs(&self) -> Result<FinalReader> {
        if self.list_names(LOG_DIRECTORY)?.is_empty() {
            return Err(self.report_unusable("", "it holds no log"));
        }
        retry_after_races(|| self.create_reader()).map_err(|error| match error {
            StorageError::Damaged { path, detail }
                if path == self.disk.describe_path(ARCHIVE_DIRECTORY) =>
            {
                StorageError::Unusable { path, detail }
            }
            error => error,
        })
    }

    fn create_reader(&self) -> Result<FinalReader> {
        let index = ArchiveIndex::load_all(self)?;
        let base = index
            .base
            .map(|sequence| self.read_checkpoint(ARCHIVE_DIRECTORY, sequence))
            .transpose()?;
        let base_proof = base
            .as_ref()
            .map(|base| self.read_proof(ARCHIVE_DIRECTORY, &base.manifest))
            .transpose()?;
        let archived_sequence =
            Sequence(index.find_missing_sequence(index.get_first_sequence()).0 - 1);
        let known_sequences = index.entries.iter().map(|entry| entry.range.last);
        let known_sequence = known_sequences
            .chain(self.list_checkpoints(CHECKPOINT_DIRECTORY)?)
            .max();

        let mut collector = RunCollector {
            final_sequence: archived_sequence,
            batches: HashMap::new(),
            runs: Vec::new(),
        };
        let summary = self.scan_log(0, |segment| {
            let frames = segment
                .frames
                .into_iter()
                .filter(|frame| frame.header.sequence_max > archived_sequence);
            self.visit_records(segment.number, frames, |record| {
                collector.apply_record(record)
            })
        })?;
        let last_sequence = collector.final_sequence;
        if last_sequence
            < known_sequence
                .unwrap_or_default()
                .max(summary.dropped_sequence_max)
        {
            return Err(self.report_gap(last_sequence.next()));
        }
        let point = Some(
            base.as_ref()
                .map_or(self.cluster.get_genesis_point(), |base| base.manifest.point),
        );
        let log_runs = collector.runs.into_iter();
        Ok(FinalReader {
            base,
            base_proof,
            last_sequence,
            store: self.clone(),
            index,
            archived_sequence,
            log_runs,
            point,
        })
    }

    fn report_gap(&self, sequence: Sequence) -> StorageError {
        let detail = format!(
            "it lacks the batches from sequence {sequence}; wait until the running replica has fetched them from its \
             peers, read another replica, or prune to start from the stable checkpoint"
        );
        self.report_damage(ARCHIVE_DIRECTORY, detail)
    }
}

impl FinalReader {
    fn read_archived_run(&mut self, sequence: Sequence) -> Result<FinalRun> {
        let mut is_index_current = true;
        retry_after_races(|| {
            // The replica has sealed the file, or another process has pruned it.
            if !std::mem::take(&mut is_index_current) {
                self.index = ArchiveIndex::load_all(&self.store)?;
            }
            let entry = self
                .index
                .find_entry(sequence)
                .ok_or_else(|| self.store.report_gap(sequence))?;
            self.index.read_run(&self.store, entry, sequence)
        })
    }

    fn read_next_run(&mut self, point: HistoryPoint) -> Result<FinalRun> {
        let sequence = point.sequence.next();
        let run = if sequence <= self.archived_sequence {
            self.read_archived_run(sequence)?
        } else {
            let run = self
                .log_runs
                .find(|run| run.get_last_sequence() >= sequence);
            trim_run(run.expect("the log's runs end at last_sequence"), sequence)
        };
        if run
            .batches
            .first()
            .is_none_or(|batch| batch.parent != point)
        {
            return Err(self.store.report_damage(
                "",
                format!("the hash chain breaks before sequence {sequence}"),
            ));
        }
        Ok(run)
    }
}

impl Iterator for FinalReader {
    type Item = Result<FinalRun>;

    fn next(&mut self) -> Option<Self::Item> {
        let point = self
            .point
            .take()
            .filter(|point| point.sequence < self.last_sequence)?;
        Some(
            self.read_next_run(point)
                .inspect(|run| self.point = Some(run.proof.body.0.point)),
        )
    }
}
