//! Reads the final history of a running or stopped replica, without a lock and without writing.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use kestrel_protocol::batch::{Batch, FinalRun, HistoryPoint};
use kestrel_protocol::checkpoint::CheckpointProof;
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::message::consensus::CommitProof;
use kestrel_protocol::record::Record;

use crate::archive::file::{SequenceRange, decode_run, trim_run};
use crate::archive::index::ArchiveIndex;
use crate::archive::repair::{IntactBlock, REPAIR_ADVICE};
use crate::checkpoint::file::Checkpoint;
use crate::disk::OpenMode;
use crate::error::{Result, StorageError, ignore_damage};
use crate::log::format::{SEGMENT_EXTENSION, format_segment_path};
use crate::prune::PIN_DIRECTORY;
use crate::store::{
    ARCHIVE_DIRECTORY, CHECKPOINT_DIRECTORY, LOG_DIRECTORY, Store, retry_after_races,
};

/// The newest log segments, which are read first. They usually hold every batch that the archive lacks.
const RECENT_SEGMENT_COUNT: usize = 4;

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
    /// The first sequence of the next run, or `None` after an error.
    next_sequence: Option<Sequence>,
    /// The end of the runs that the iterator has yielded.
    point: HistoryPoint,
    /// Whether each archive file leaves the page cache after it has been read.
    evicts_files: bool,
    current_file: Option<Arc<LoadedFile>>,
}

/// An archive file in memory.
struct LoadedFile {
    path: String,
    /// The path, as an error names it.
    description: String,
    contents: Vec<u8>,
    blocks: Vec<IntactBlock>,
}

/// A run whose decoding, which is most of the cost of reading it, another thread can do.
pub struct EncodedRun {
    first_sequence: Sequence,
    source: RunSource,
}

enum RunSource {
    Archive {
        file: Arc<LoadedFile>,
        range: SequenceRange,
        payload: Range<usize>,
    },
    Log(FinalRun),
}

impl EncodedRun {
    fn get_last_sequence(&self) -> Sequence {
        match &self.source {
            RunSource::Archive { range, .. } => range.last,
            RunSource::Log(run) => run.get_last_sequence(),
        }
    }

    /// Returns a run whose batches form a chain. The caller must check that it extends the previous run.
    pub fn decode(self) -> Result<FinalRun> {
        let run = match self.source {
            RunSource::Archive {
                file,
                range,
                payload,
            } => decode_run(&file.contents[payload], range).map_err(|detail| {
                StorageError::Damaged {
                    path: file.description.clone(),
                    detail,
                }
            })?,
            RunSource::Log(run) => run,
        };
        Ok(trim_run(run, self.first_sequence))
    }
}

/// The final runs of the log after some sequence.
struct LogTail {
    runs: Vec<FinalRun>,
    last_sequence: Sequence,
    /// The highest sequence in the segments before those that were read.
    skipped_sequence_max: Sequence,
}

/// Assembles the runs after one sequence from log records.
struct RunCollector {
    final_sequence: Sequence,
    batches: HashMap<HistoryPoint, Arc<Batch>>,
    /// The sequences of `batches`.
    sequences: HashSet<Sequence>,
    runs: Vec<FinalRun>,
}

impl RunCollector {
    fn apply_record(&mut self, record: Record) {
        match record {
            Record::Batch(batch) if batch.get_sequence() > self.final_sequence => {
                self.sequences.insert(batch.get_sequence());
                self.batches.insert(batch.get_point(), batch);
            }
            Record::Committed(proof) => self.apply_proof(proof),
            _ => {}
        }
    }

    fn apply_proof(&mut self, proof: CommitProof) {
        // After a gap, each proof would otherwise walk back to that gap.
        if !self.sequences.contains(&self.final_sequence.next()) {
            return;
        }
        let mut point = proof.body.0.point;
        let mut batches = Vec::new();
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
        self.open_verifiable_reader(Some(Sequence(0)))
    }

    /// Like [`Self::read_final_runs`], but the reader begins at the newest pinned checkpoint at or before `through`, if
    /// there is one. It evicts the files that it has read from the page cache, which they would otherwise fill.
    pub fn read_from_pin(&self, through: Sequence) -> Result<FinalReader> {
        let mut reader = self.open_verifiable_reader(Some(through))?;
        reader.evicts_files = true;
        Ok(reader)
    }

    /// Like [`Self::read_final_runs`], but it does not read the archive's base, which may be damaged. The reader has
    /// no `base`, and begins after [`FinalReader::get_point`].
    pub fn read_runs_without_base(&self) -> Result<FinalReader> {
        self.open_verifiable_reader(None)
    }

    /// Returns the final history that ends at `sequence`, if that batch is held and final, or the next one is archived.
    pub fn find_final_point(&self, sequence: Sequence) -> Result<Option<HistoryPoint>> {
        if sequence == Sequence(0) {
            return Ok(Some(self.cluster.get_genesis_point()));
        }
        retry_after_races(|| {
            if self.find_base_sequence()? == Some(sequence) {
                return Ok(Some(self.read_base_point()?).filter(|point| point.sequence == sequence));
            }
            Ok(match self.find_final_run(sequence)? {
                Some(run) => Some(run.batches[0].get_point()),
                None => self
                    .find_archived_run(sequence.next())?
                    .map(|run| run.batches[0].parent),
            })
        })
    }

    /// Returns the run that begins with `sequence`, from the archive or the log.
    pub(crate) fn find_final_run(&self, sequence: Sequence) -> Result<Option<FinalRun>> {
        if let Some(run) = self.find_archived_run(sequence)? {
            return Ok(Some(run));
        }
        let tail = self.read_log_tail(Sequence(sequence.0.saturating_sub(1)))?;
        match tail.runs.into_iter().next() {
            // The log can drop the batch only after the archive has stored it, so the archive is read a second time.
            None => self.find_archived_run(sequence),
            run => Ok(run),
        }
    }

    /// Returns the commit proof of the last final batch in the archive or the log.
    pub(crate) fn find_last_proof(&self) -> Result<Option<CommitProof>> {
        let ranges = ArchiveIndex::load_all(self)?.merge_ranges([]);
        let archived_sequence = ranges.last().map_or(Sequence(0), |range| range.last);
        let run = match self.read_log_tail(archived_sequence)?.runs.pop() {
            None => self.find_archived_run(archived_sequence)?,
            run => run,
        };
        Ok(run.map(|run| run.proof))
    }

    /// Returns the commit proof of the last readable batch that a start would replay after `sequence`.
    pub(crate) fn find_replayed_proof(
        &self,
        mut sequence: Sequence,
    ) -> Result<Option<CommitProof>> {
        let mut index = ArchiveIndex::load_all(self)?;
        let mut proof = None;
        loop {
            let entry = index.find_entry(sequence.next());
            let archived = entry.map(|entry| index.read_run(self, entry, sequence.next()));
            let run = match ignore_damage(archived.transpose())?.flatten() {
                None => ignore_damage(self.read_log_tail(sequence))?
                    .and_then(|mut tail| tail.runs.pop()),
                run => run,
            };
            let Some(run) = run else {
                return Ok(proof);
            };
            sequence = run.get_last_sequence();
            proof = Some(run.proof);
        }
    }

    /// Returns the run that begins with `sequence`.
    fn find_archived_run(&self, sequence: Sequence) -> Result<Option<FinalRun>> {
        let mut index = ArchiveIndex::load_all(self)?;
        let entry = index.find_entry(sequence);
        entry
            .map(|entry| index.read_run(self, entry, sequence))
            .transpose()
    }

    /// The configurations are read after the end of the history is known, so that they cover all its proofs.
    fn open_verifiable_reader(&self, pin_through: Option<Sequence>) -> Result<FinalReader> {
        let reader = self.open_reader(pin_through)?;
        self.load_configurations()?;
        Ok(reader)
    }

    fn open_reader(&self, pin_through: Option<Sequence>) -> Result<FinalReader> {
        if self.list_names(LOG_DIRECTORY)?.is_empty() {
            return Err(self.report_unusable("", "it holds no log"));
        }
        retry_after_races(|| self.create_reader(pin_through)).map_err(|error| match error {
            StorageError::Damaged { path, detail }
                if path == self.disk.describe_path(ARCHIVE_DIRECTORY) =>
            {
                StorageError::Unusable { path, detail }
            }
            error => error,
        })
    }

    /// Without `pin_through`, it reads no checkpoint.
    fn create_reader(&self, pin_through: Option<Sequence>) -> Result<FinalReader> {
        let (base, base_proof) = pin_through
            .map_or(Ok(None), |through| self.read_start(through))?
            .unzip();
        let start = match &base {
            Some(base) => base.manifest.point,
            None if pin_through.is_some() => self.cluster.get_genesis_point(),
            None => self.read_base_point()?,
        };

        let index = ArchiveIndex::load_all(self)?;
        let archived_sequence = Sequence(index.find_missing_sequence(start.sequence.next()).0 - 1);
        let known_sequences = index.entries.iter().map(|entry| entry.range.last);
        let known_sequence = known_sequences
            .chain(self.list_checkpoints(CHECKPOINT_DIRECTORY)?)
            .max()
            .unwrap_or_default();

        let tail = self.read_log_tail(archived_sequence)?;
        if tail.last_sequence < known_sequence.max(tail.skipped_sequence_max) {
            return Err(self.report_gap(tail.last_sequence.next()));
        }
        Ok(FinalReader {
            base,
            base_proof,
            last_sequence: tail.last_sequence,
            store: self.clone(),
            index,
            archived_sequence,
            log_runs: tail.runs.into_iter(),
            next_sequence: Some(start.sequence.next()),
            point: start,
            evicts_files: false,
            current_file: None,
        })
    }

    /// Reads the newest pinned checkpoint at or before `pin_through` if it is intact, or else the archive's base.
    fn read_start(&self, pin_through: Sequence) -> Result<Option<(Checkpoint, CheckpointProof)>> {
        if let Some(pinned) = self.find_pin(pin_through)? {
            match self.read_proven_checkpoint(PIN_DIRECTORY, pinned) {
                Err(error) if error.is_damage() => {}
                result => return result.map(Some),
            }
        }
        let read_base = |sequence| self.read_proven_checkpoint(ARCHIVE_DIRECTORY, sequence);
        self.find_base_sequence()?.map(read_base).transpose()
    }

    /// Returns the history after which the archive begins. A damaged manifest is replaced by the next batch.
    fn read_base_point(&self) -> Result<HistoryPoint> {
        let Some(sequence) = self.find_base_sequence()? else {
            return Ok(self.cluster.get_genesis_point());
        };
        match self.open_checkpoint(ARCHIVE_DIRECTORY, sequence) {
            Err(error) if error.is_damage() => {
                let run = self.find_final_run(sequence.next())?;
                run.map(|run| run.batches[0].parent).ok_or(error)
            }
            result => Ok(result?.1.point),
        }
    }

    /// Returns the final runs after `sequence` that the log holds.
    fn read_log_tail(&self, sequence: Sequence) -> Result<LogTail> {
        let numbers = self.list_numbers(LOG_DIRECTORY, SEGMENT_EXTENSION)?;
        if let Some(index) = numbers.len().checked_sub(RECENT_SEGMENT_COUNT)
            && let Ok(tail) = self.collect_runs(numbers[index], sequence)
            && tail.skipped_sequence_max <= sequence
        {
            return Ok(tail);
        }
        self.collect_runs(0, sequence)
    }

    /// Returns the final runs after `sequence` in the segments from `first_number`.
    fn collect_runs(&self, first_number: u64, sequence: Sequence) -> Result<LogTail> {
        let mut collector = RunCollector {
            final_sequence: sequence,
            batches: HashMap::new(),
            sequences: HashSet::new(),
            runs: Vec::new(),
        };
        let summary = self.scan_log(first_number, |segment| {
            let frames = segment
                .frames
                .into_iter()
                .filter(|frame| frame.header.sequence_max > sequence);
            self.visit_records(segment.number, frames, |record| {
                collector.apply_record(record)
            })
        })?;

        // Each direct write of the replica would first have to invalidate the cached pages.
        for segment in summary.spare.iter().chain([summary.get_last_used()]) {
            self.evict_file(&format_segment_path(segment.header.number));
        }
        Ok(LogTail {
            runs: collector.runs,
            last_sequence: collector.final_sequence,
            skipped_sequence_max: summary.dropped_sequence_max,
        })
    }

    /// Removes a file from the page cache. A failure costs only memory.
    fn evict_file(&self, path: &str) {
        if let Ok(mut file) = self.open_file(path, OpenMode::Read) {
            _ = file.handle.drop_cache();
        }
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
    /// Returns the end of the runs that the iterator has yielded, or the history before the first.
    pub fn get_point(&self) -> HistoryPoint {
        self.point
    }

    /// Returns the next run without decoding it. Do not mix it with calls of [`Iterator::next`].
    pub fn read_encoded_run(&mut self) -> Option<Result<EncodedRun>> {
        let first_sequence = self
            .next_sequence
            .take()
            .filter(|sequence| *sequence <= self.last_sequence)?;
        let source = if first_sequence <= self.archived_sequence {
            self.read_archived_run(first_sequence)
        } else {
            let run = self
                .log_runs
                .find(|run| run.get_last_sequence() >= first_sequence);
            Ok(RunSource::Log(
                run.expect("the log's runs end at last_sequence"),
            ))
        };
        let run = source.map(|source| EncodedRun {
            first_sequence,
            source,
        });
        Some(run.inspect(|run| self.next_sequence = Some(run.get_last_sequence().next())))
    }

    fn read_archived_run(&mut self, sequence: Sequence) -> Result<RunSource> {
        let mut is_index_current = true;
        retry_after_races(|| {
            // The replica has sealed or repaired the file, or another process has pruned it.
            if !std::mem::take(&mut is_index_current) {
                self.index = ArchiveIndex::load_all(&self.store)?;
                self.current_file = None;
            }
            let entry = self.index.find_entry(sequence);
            if entry.is_none() && sequence < self.index.get_first_sequence() {
                let detail = format!(
                    "a prune has removed batch {sequence} during the read; repeat the command"
                );
                return Err(self.store.report_unusable(ARCHIVE_DIRECTORY, detail));
            }
            let path = entry
                .ok_or_else(|| self.store.report_gap(sequence))?
                .format_path();
            let file = self.load_file(&path)?;

            let Some(block) = file
                .blocks
                .iter()
                .find(|block| block.range.contains(sequence))
            else {
                let detail = format!(
                    "the block with sequence {sequence} is missing or fails its checksum; {REPAIR_ADVICE}"
                );
                return Err(self.store.report_damage(&path, detail));
            };
            Ok(RunSource::Archive {
                range: block.range,
                payload: block.payload.clone(),
                file: file.clone(),
            })
        })
    }

    fn load_file(&mut self, path: &str) -> Result<Arc<LoadedFile>> {
        self.current_file.take_if(|file| file.path != path);
        if let Some(file) = &self.current_file {
            return Ok(file.clone());
        }

        let file = self.store.open_file(path, OpenMode::Read)?;
        let contents = file.read_range(0, u64::MAX)?;
        if self.evicts_files {
            self.store.evict_file(path);
        }
        let loaded = Arc::new(LoadedFile {
            path: path.to_owned(),
            description: file.get_description().to_owned(),
            blocks: self.store.find_intact_blocks(&contents),
            contents,
        });
        Ok(self.current_file.insert(loaded).clone())
    }

    fn check_link(&mut self, run: FinalRun) -> Result<FinalRun> {
        if run
            .batches
            .first()
            .is_none_or(|batch| batch.parent != self.point)
        {
            let detail = format!(
                "the hash chain breaks after sequence {}",
                self.point.sequence
            );
            return Err(self.store.report_damage("", detail));
        }
        self.point = run.proof.body.0.point;
        Ok(run)
    }
}

impl Iterator for FinalReader {
    type Item = Result<FinalRun>;

    fn next(&mut self) -> Option<Self::Item> {
        let run = self.read_encoded_run()?.and_then(EncodedRun::decode);
        let result = run.and_then(|run| self.check_link(run));
        Some(result.inspect_err(|_| self.next_sequence = None))
    }
}
