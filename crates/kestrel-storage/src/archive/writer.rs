//! The archive of a running replica: appends final runs and backfilled ones, and reads runs for peers.

use std::sync::Arc;

use kestrel_protocol::batch::FinalRun;
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::message::peer::HISTORY_BYTES_TARGET;

use super::file::{
    ArchiveFile, BlockEncoder, OPEN_EXTENSION, SequenceRange, format_open_path, trim_run,
};
use super::index::{ArchiveIndex, IndexEntry};
use crate::disk::OpenMode;
use crate::error::Result;
use crate::store::{ARCHIVE_DIRECTORY, File, Store};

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
}

/// Consecutive runs on their way into one file.
#[derive(Default)]
struct Stream {
    open_file: Option<OpenFile>,
    /// The runs of the next block, merged under the last commit proof.
    pending_run: Option<FinalRun>,
    pending_bytes: usize,
}

impl Stream {
    fn iter_ranges(&self) -> impl Iterator<Item = SequenceRange> {
        self.open_file
            .iter()
            .map(|it| it.range)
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
    pub warnings: Vec<String>,
}

impl Archive {
    /// Seals the intact part of the files that the last process left open. The newest checkpoint is at `checkpoint`.
    pub fn open(store: &Store, checkpoint: Sequence) -> Result<Self> {
        for first in store
            .list_numbers(ARCHIVE_DIRECTORY, OPEN_EXTENSION)?
            .into_iter()
            .map(Sequence)
        {
            let path = format_open_path(first);
            store.sync_before_reading(&path)?;
            match ArchiveFile::open(store, &path, first)?.find_intact_range(store)? {
                Some(range) => store.rename_durably(&path, &range.format_sealed_path())?,
                // The log still holds the batches after the checkpoint.
                None if first > checkpoint => store.remove_file(&path)?,
                None => store.move_aside(&path)?,
            }
        }
        Ok(Self {
            store: store.clone(),
            index: ArchiveIndex::load_sealed(store)?,
            streams: Default::default(),
            encoder: BlockEncoder::new(),
            final_sequence: checkpoint,
            warnings: Vec::new(),
        })
    }

    /// Returns the lowest sequence from `first` that no sealed file holds.
    pub fn find_missing_sequence(&self, first: Sequence) -> Sequence {
        self.index.find_missing_sequence(first)
    }

    pub fn advance_final_sequence(&mut self, sequence: Sequence) {
        self.final_sequence = self.final_sequence.max(sequence);
    }

    /// Returns the final sequences that are neither held nor pruned.
    pub fn find_gaps(&self) -> Vec<SequenceRange> {
        let end = SequenceRange {
            first: self.final_sequence.next(),
            last: Sequence(u64::MAX),
        };
        let (mut first, mut gaps) = (self.index.get_first_sequence(), Vec::new());
        for range in self.index.merge_ranges(
            self.streams
                .iter()
                .flat_map(Stream::iter_ranges)
                .chain([end]),
        ) {
            if first < range.first {
                gaps.push(SequenceRange {
                    first,
                    last: Sequence(range.first.0 - 1),
                });
            }
            first = first.max(range.last.next());
        }
        gaps
    }

    pub fn append_run(&mut self, source: Source, run: &FinalRun) -> Result<()> {
        let (range, size) = (SequenceRange::from_run(run), run.get_size());
        let stream = &self.streams[source as usize];
        let is_consecutive = stream
            .iter_ranges()
            .last()
            .is_none_or(|held| held.last.next() == range.first);
        let is_full = stream
            .open_file
            .as_ref()
            .is_some_and(|it| it.length >= self.store.options.archive_file_bytes);
        if !is_consecutive || is_full {
            self.seal_file(source)?;
        } else if stream.pending_bytes + size > self.store.options.archive_block_bytes {
            self.write_block(source)?;
        }
        let stream = &mut self.streams[source as usize];
        stream.pending_bytes += size;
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
        self.store.sync_directory(ARCHIVE_DIRECTORY)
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
            self.index = ArchiveIndex::load_sealed(&self.store)?;
        }
        Ok(())
    }

    /// Returns consecutive runs from `sequence`, of about [`HISTORY_BYTES_TARGET`] bytes if there are that many.
    pub fn read_runs(&mut self, mut sequence: Sequence) -> Result<Vec<Arc<FinalRun>>> {
        let (mut runs, mut size) = (Vec::new(), 0);
        while size < HISTORY_BYTES_TARGET
            && let Some(run) = self.read_run(sequence)?
        {
            size += run.get_size();
            sequence = run.get_last_sequence().next();
            runs.push(Arc::new(run));
        }
        Ok(runs)
    }

    /// A damaged file is moved aside, which leaves a gap for the backfill.
    fn read_run(&mut self, sequence: Sequence) -> Result<Option<FinalRun>> {
        let mut pending_runs = self
            .streams
            .iter()
            .filter_map(|stream| stream.pending_run.as_ref());
        if let Some(run) = pending_runs.find(|run| SequenceRange::from_run(run).contains(sequence))
        {
            return Ok(Some(trim_run(run.clone(), sequence)));
        }
        let mut open_ranges = self
            .streams
            .iter()
            .filter_map(|stream| Some(stream.open_file.as_ref()?.range));
        let open_range = open_ranges.find(|range| range.contains(sequence));
        let open_entry = open_range.map(|range| IndexEntry {
            range,
            is_sealed: false,
        });
        let Some(entry) = open_entry.or_else(|| self.index.find_entry(sequence)) else {
            return Ok(None);
        };
        match self.index.read_run(&self.store, entry, sequence) {
            Ok(run) => return Ok(Some(run)),
            // Another process has pruned the file.
            Err(error) if error.is_not_found() => {}
            Err(error) if error.is_damage() => {
                self.warnings.push(format!(
                    "{error}; it was moved aside and will be fetched from peers"
                ));
                self.store.move_aside(&entry.format_path())?;
                for stream in &mut self.streams {
                    stream
                        .open_file
                        .take_if(|open_file| Some(open_file.range) == open_range);
                }
            }
            Err(error) => return Err(error),
        }
        self.index = ArchiveIndex::load_sealed(&self.store)?;
        Ok(None)
    }
}
