//! The archive of a running replica: appends final runs and backfilled ones, and reads runs for peers.

use std::collections::BTreeSet;
use std::sync::Arc;

use kestrel_protocol::batch::{FinalRun, HistoryPoint, is_within_run_limits};
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::message::peer::HISTORY_BYTES_TARGET;

use super::file::{BlockEncoder, SequenceRange, format_open_path, trim_run};
use super::index::{ArchiveIndex, IndexEntry};
use super::repair::REPAIR_ADVICE;
use crate::disk::OpenMode;
use crate::error::{Result, StorageError};
use crate::store::{ARCHIVE_DIRECTORY, CHECKPOINT_DIRECTORY, File, Store};

/// Reads of one block, with a repair or a new listing of the files between them.
const READ_ATTEMPT_COUNT_MAX: usize = 4;

/// The origin of a run. Each origin writes its own files.
#[derive(Clone, Copy)]
pub(crate) enum Source {
    Ledger,
    Backfill,
}

struct OpenFile {
    file: File,
    range: SequenceRange,
    length: u64,
    is_name_durable: bool,
}

/// Consecutive runs on their way into one file.
#[derive(Default)]
struct Stream {
    open_file: Option<OpenFile>,
    /// The runs of the next block, merged under the last commit proof.
    pending_run: Option<FinalRun>,
    pending_bytes: usize,
    /// The end of the last appended run.
    last_point: Option<HistoryPoint>,
}

impl Stream {
    fn iter_ranges(&self) -> impl Iterator<Item = SequenceRange> {
        self.open_file
            .iter()
            .map(|file| file.range)
            .chain(self.pending_run.iter().map(SequenceRange::from_run))
    }
}

pub(crate) struct Archive {
    store: Store,
    /// Holds the sealed files only.
    index: ArchiveIndex,
    streams: [Stream; 2],
    encoder: BlockEncoder,
    /// The highest sequence that the ledger has reached. Whatever is missing up to it is a gap.
    final_sequence: Sequence,
    /// The files whose split has been attempted. A peer that repeats its request causes no second copy.
    repaired_paths: BTreeSet<String>,
    pub warnings: Vec<String>,
}

impl Archive {
    /// Seals the intact part of the files that the last process left open. The engines start at `checkpoint`, and the
    /// log has dropped the batches through `dropped_sequence`.
    pub fn open(store: &Store, checkpoint: Sequence, dropped_sequence: Sequence) -> Result<Self> {
        store.seal_open_archive_files(checkpoint.max(dropped_sequence))?;
        Ok(Self {
            store: store.clone(),
            index: ArchiveIndex::load_sealed(store)?,
            streams: Default::default(),
            encoder: BlockEncoder::new(),
            final_sequence: checkpoint,
            repaired_paths: BTreeSet::new(),
            warnings: Vec::new(),
        })
    }

    /// Lists the sealed files again, which a prune in another process may have removed.
    pub fn reload_index(&mut self) -> Result<()> {
        self.index = ArchiveIndex::load_sealed(&self.store)?;
        Ok(())
    }

    pub fn advance_final_sequence(&mut self, sequence: Sequence) {
        self.final_sequence = self.final_sequence.max(sequence);
    }

    /// Returns the end of the batches after `checkpoint` that the sealed files and the ledger's runs hold without a gap.
    pub fn find_contiguous_sequence(&self, checkpoint: Sequence) -> Sequence {
        let ranges = self
            .index
            .merge_ranges(self.streams[Source::Ledger as usize].iter_ranges());
        let range = ranges
            .into_iter()
            .find(|range| range.contains(checkpoint.next()));
        range.map_or(checkpoint, |range| range.last)
    }

    /// Returns the final sequences that are neither held nor pruned.
    pub fn find_gaps(&self) -> Vec<SequenceRange> {
        let end = SequenceRange {
            first: self.final_sequence.next(),
            last: Sequence(u64::MAX),
        };
        let open_ranges = self.streams.iter().flat_map(Stream::iter_ranges);
        self.index
            .find_gaps(open_ranges.chain([end]), self.final_sequence)
    }

    /// Returns the first sequence that has not been pruned.
    pub fn get_first_sequence(&self) -> Sequence {
        self.index.get_first_sequence()
    }

    /// Returns this replica's history at `sequence`, if an archived batch or a checkpoint names it.
    pub fn find_point(&mut self, sequence: Sequence) -> Option<HistoryPoint> {
        if sequence == Sequence(0) {
            return Some(self.store.cluster.get_genesis_point());
        }
        if let Ok(Some(run)) = self.read_run(sequence) {
            return Some(run.batches[0].get_point());
        }
        if let Ok(Some(run)) = self.read_run(sequence.next()) {
            return Some(run.batches[0].parent);
        }
        [CHECKPOINT_DIRECTORY, ARCHIVE_DIRECTORY]
            .into_iter()
            .find_map(|directory| self.store.open_checkpoint(directory, sequence).ok())
            .map(|(_, manifest)| manifest.point)
    }

    pub fn append_run(&mut self, source: Source, run: &FinalRun) -> Result<()> {
        let (range, size) = (SequenceRange::from_run(run), run.get_size());
        let stream = &self.streams[source as usize];
        let is_consecutive = stream.last_point == run.batches.first().map(|batch| batch.parent);
        let is_full = stream
            .open_file
            .as_ref()
            .is_some_and(|file| file.length >= self.store.options.archive_file_bytes);
        if !is_consecutive || is_full {
            self.seal_file(source)?;
        } else if stream.pending_bytes + size > self.store.options.archive_block_bytes {
            self.write_block(source)?;
        }
        let stream = &mut self.streams[source as usize];
        stream.pending_bytes += size;
        stream.last_point = Some(run.proof.body.0.point);
        match &mut stream.pending_run {
            Some(pending_run) => {
                pending_run.batches.extend_from_slice(&run.batches);
                pending_run.proof.clone_from(&run.proof);
            }
            None => stream.pending_run = Some(run.clone()),
        }
        if let Source::Ledger = source {
            self.advance_final_sequence(range.last);
        }
        Ok(())
    }

    fn write_block(&mut self, source: Source) -> Result<()> {
        let stream = &mut self.streams[source as usize];
        let Some(run) = stream.pending_run.take() else {
            return Ok(());
        };
        stream.pending_bytes = 0;
        let range = SequenceRange::from_run(&run);
        let open_file = match &mut stream.open_file {
            Some(open_file) => open_file,
            None => {
                let file = self
                    .store
                    .open_file(&format_open_path(range.first), OpenMode::Create)?;
                stream.open_file.insert(OpenFile {
                    file,
                    range,
                    length: 0,
                    is_name_durable: false,
                })
            }
        };
        let block = self.encoder.encode_block(&self.store, &run);
        open_file.file.write_at(open_file.length, &block)?;
        open_file.length += block.len() as u64;
        open_file.range.last = range.last;
        Ok(())
    }

    /// Makes every run from `source` durable.
    pub fn sync_runs(&mut self, source: Source) -> Result<()> {
        self.write_block(source)?;
        let Some(open_file) = &mut self.streams[source as usize].open_file else {
            return Ok(());
        };
        open_file.file.sync()?;
        if !open_file.is_name_durable {
            self.store.sync_directory(ARCHIVE_DIRECTORY)?;
            open_file.is_name_durable = true;
        }
        Ok(())
    }

    /// Makes every run from `source` durable, and ends the file.
    pub fn seal_file(&mut self, source: Source) -> Result<()> {
        self.write_block(source)?;
        if let Some(OpenFile {
            mut file, range, ..
        }) = self.streams[source as usize].open_file.take()
        {
            file.sync()?;
            self.store
                .rename_durably(&format_open_path(range.first), &range.format_sealed_path())?;
            self.reload_index()?;
        }
        Ok(())
    }

    /// Returns consecutive runs from `sequence`, of about [`HISTORY_BYTES_TARGET`] bytes if there are that many. They
    /// end before a run that exceeds one answer, which the peer gets in parts from another replica.
    pub fn read_runs(&mut self, mut sequence: Sequence) -> Result<Vec<Arc<FinalRun>>> {
        let (mut runs, mut size) = (Vec::new(), 0);
        while size < HISTORY_BYTES_TARGET
            && let Some(run) = self.read_run(sequence)?
            && is_within_run_limits(&run.batches)
        {
            size += run.get_size();
            sequence = run.get_last_sequence().next();
            runs.push(Arc::new(run));
        }
        Ok(runs)
    }

    /// Like [`Self::read_runs`]. If `sequence` is in a gap, it returns the run after the gap, so that a peer with a larger
    /// gap can fill the rest of it.
    pub fn read_runs_for_backfill(&mut self, sequence: Sequence) -> Result<Vec<Arc<FinalRun>>> {
        let runs = self.read_runs(sequence)?;
        match self
            .find_gaps()
            .into_iter()
            .find(|gap| gap.contains(sequence))
        {
            Some(gap) => Ok(self
                .read_run(gap.last.next())?
                .map(Arc::new)
                .into_iter()
                .collect()),
            None => Ok(runs),
        }
    }

    /// Returns the run from `sequence` to the end of its block. A damaged block becomes a gap for the backfill.
    pub fn read_run(&mut self, sequence: Sequence) -> Result<Option<FinalRun>> {
        let mut pending_runs = self
            .streams
            .iter()
            .filter_map(|stream| stream.pending_run.as_ref());
        if let Some(run) = pending_runs.find(|run| SequenceRange::from_run(run).contains(sequence))
        {
            return Ok(Some(trim_run(run.clone(), sequence)));
        }

        for _ in 0..READ_ATTEMPT_COUNT_MAX {
            let Some(entry) = self.find_entry(sequence) else {
                break;
            };
            match self.index.read_run(&self.store, entry, sequence) {
                Ok(run) => return Ok(Some(run)),
                // Another process has pruned the file.
                Err(error) if error.is_not_found() => {}
                Err(error) if error.is_damage() => self.repair_file(entry, error)?,
                Err(error) => return Err(error),
            }
            self.reload_index()?;
        }
        Ok(None)
    }

    /// Reads the first sealed block that reaches `sequence`, and makes it a gap if it is damaged. Returns where to
    /// continue, or `None` at the end of the archive.
    pub fn scrub_block(&mut self, sequence: Sequence) -> Option<Sequence> {
        let entry = *self
            .index
            .entries
            .iter()
            .find(|entry| entry.range.last >= sequence)?;
        let result = match self
            .index
            .read_run(&self.store, entry, sequence.max(entry.range.first))
        {
            Ok(run) => return Some(run.get_last_sequence().next()),
            // A read error may pass, and the file may be the only copy, so only wrong contents change it.
            Err(error)
                if error.is_damage()
                    && matches!(
                        self.store.read_readable_bytes(&entry.format_path()),
                        Ok((_, true))
                    ) =>
            {
                self.repair_file(entry, error)
                    .and_then(|()| self.reload_index())
            }
            Err(error) if error.is_not_found() => Ok(()),
            Err(error) => Err(error),
        };
        if let Err(error) = result {
            self.warnings.push(format!("{error}; {REPAIR_ADVICE}"));
        }
        Some(entry.range.last.next())
    }

    fn find_entry(&self, sequence: Sequence) -> Option<IndexEntry> {
        let mut open_ranges = self
            .streams
            .iter()
            .filter_map(|stream| Some(stream.open_file.as_ref()?.range));
        let open_entry = open_ranges
            .find(|range| range.contains(sequence))
            .map(|range| IndexEntry {
                range,
                is_sealed: false,
            });
        open_entry.or_else(|| self.index.find_entry(sequence))
    }

    /// Splits the file of `entry`, whose read has failed with `error`, unless that was tried before.
    fn repair_file(&mut self, entry: IndexEntry, error: StorageError) -> Result<()> {
        let path = entry.format_path();
        if !self.repaired_paths.insert(path.clone()) {
            return Err(error);
        }
        self.store.split_archive_file(&path, Sequence(u64::MAX))?;

        if !entry.is_sealed {
            for stream in &mut self.streams {
                stream
                    .open_file
                    .take_if(|open_file| open_file.range == entry.range);
            }
        }
        self.warnings.push(format!(
            "{error}; its intact blocks were copied, and the others will be fetched from peers"
        ));
        Ok(())
    }
}
