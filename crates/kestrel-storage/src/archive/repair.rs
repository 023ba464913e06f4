//! Separates the intact blocks of an archive file from its damaged ones.
//!
//! The name of a sealed file states the batches that it holds. A repair therefore copies each series of intact blocks to
//! a file of its own, which leaves a gap for exactly the damaged blocks.

use std::ops::Range;

use kestrel_protocol::batch::FinalRun;
use kestrel_protocol::ids::Sequence;

use super::file::{BlockHeader, OPEN_EXTENSION, SequenceRange, decode_run, format_open_path};
use crate::container::compute_checksum;
use crate::disk::OpenMode;
use crate::error::Result;
use crate::log::format::{SEGMENT_EXTENSION, SegmentHeader, format_segment_path};
use crate::parity::Stripes;
use crate::store::{ARCHIVE_DIRECTORY, LOG_DIRECTORY, Store, format_path};

/// Every block begins at a multiple of this size.
pub(crate) const BLOCK_ALIGNMENT_MIN: usize = 512;
pub(crate) const REPAIR_ADVICE: &str = "stop the replica, run `kestrel data repair` and start it";
/// Extension of a copy that is not complete yet. It is not `tmp`, because a concurrent prune removes those files.
const COPY_EXTENSION: &str = "copy";

/// A block that matches its checksums. The byte ranges are within its file.
pub(crate) struct IntactBlock {
    pub range: SequenceRange,
    /// The header, the payload and the padding.
    pub bytes: Range<usize>,
    pub payload: Range<usize>,
}

/// Consecutive intact blocks.
struct BlockSeries {
    range: SequenceRange,
    bytes: Range<usize>,
}

fn join_blocks(blocks: impl IntoIterator<Item = IntactBlock>) -> Vec<BlockSeries> {
    let mut series: Vec<BlockSeries> = Vec::new();
    for IntactBlock { range, bytes, .. } in blocks {
        match series.last_mut() {
            Some(last)
                if last.bytes.end == bytes.start && last.range.last.next() == range.first =>
            {
                last.range.last = range.last;
                last.bytes.end = bytes.end;
            }
            _ => series.push(BlockSeries { range, bytes }),
        }
    }
    series
}

impl Store {
    /// Returns the intact blocks among the `contents` of an archive file, including those after a damaged one.
    pub(crate) fn find_intact_blocks(&self, contents: &[u8]) -> Vec<IntactBlock> {
        let mut blocks = Vec::new();
        let mut offset = 0;
        while let Some(block) = self.parse_block(contents, offset) {
            offset = block.bytes.end;
            blocks.push(block);
        }
        blocks.extend(self.find_proven_blocks(contents, offset).into_iter().rev());
        blocks
    }

    /// Iterates over the intact blocks that decode to a chain of batches, with their runs.
    pub(crate) fn iter_decoded_blocks<'a>(
        &self,
        contents: &'a [u8],
    ) -> impl DoubleEndedIterator<Item = (IntactBlock, FinalRun)> + use<'a> {
        self.find_intact_blocks(contents)
            .into_iter()
            .filter_map(|block| {
                let run = decode_run(&contents[block.payload.clone()], block.range).ok()?;
                Some((block, run))
            })
    }

    fn find_decodable_blocks(&self, contents: &[u8]) -> Vec<IntactBlock> {
        self.iter_decoded_blocks(contents)
            .map(|(block, _)| block)
            .collect()
    }

    /// Fails if a log segment or an archive file is of another cluster or format version. Their blocks would otherwise
    /// pass for damaged.
    pub(crate) fn check_file_headers(&self) -> Result<()> {
        for number in self.list_numbers(LOG_DIRECTORY, SEGMENT_EXTENSION)? {
            self.check_first_header::<SegmentHeader>(&format_segment_path(number))?;
        }
        for number in self.list_numbers(ARCHIVE_DIRECTORY, OPEN_EXTENSION)? {
            self.check_first_header::<BlockHeader>(&format_open_path(Sequence(number)))?;
        }
        for range in self.list_sealed_ranges()? {
            self.check_first_header::<BlockHeader>(&range.format_sealed_path())?;
        }
        Ok(())
    }

    /// Returns the blocks from `offset` that are proven to be final, the last one first. The checksums have no key, so
    /// client bytes within a damaged block can imitate a block, also with a proof of evicted keys.
    fn find_proven_blocks(&self, contents: &[u8], mut offset: usize) -> Vec<IntactBlock> {
        let mut candidates = Vec::new();
        while offset < contents.len() {
            if let Some(block) = self.parse_block(contents, offset)
                && let Ok(run) = decode_run(&contents[block.payload.clone()], block.range)
                && run.proof.is_valid(&self.cluster)
            {
                offset = block.bytes.end;
                candidates.push((block, run.batches[0].parent, run.proof));
            } else {
                offset += BLOCK_ALIGNMENT_MIN;
            }
        }

        let mut blocks = Vec::new();
        let mut proven_parent = None;
        for (block, parent, proof) in candidates.into_iter().rev() {
            if proven_parent == Some(proof.body.0.point) || proof.has_correct_signer(&self.cluster)
            {
                proven_parent = Some(parent);
                blocks.push(block);
            }
        }
        blocks
    }

    fn parse_block_header(&self, input: &[u8]) -> Option<(BlockHeader, usize)> {
        let parsed = self.parse_container::<BlockHeader>(input).ok();
        parsed.filter(|(header, _)| header.alignment > 0)
    }

    /// Returns the runs of the blocks in `contents` that their parity restores. `contents` begins at a block boundary.
    pub(crate) fn restore_runs(&self, contents: &[u8]) -> Vec<FinalRun> {
        let parse_header = |input: &[u8]| {
            let (header, header_bytes) = self.parse_block_header(input)?;
            (header.has_parity).then(|| header.compute_stripes(header_bytes))
        };
        let sector_bytes = self.options.block_bytes as usize;
        let (mut runs, mut offset, mut is_boundary) = (Vec::new(), 0, true);
        while let Some(input) = contents.get(offset..).filter(|input| !input.is_empty()) {
            let stripes = if is_boundary {
                Stripes::find_in_input(input, sector_bytes, parse_header)
            } else {
                parse_header(input)
            };
            runs.extend(stripes.and_then(|stripes| {
                let restored =
                    stripes.restore_data(input, |bytes| self.parse_block(bytes, 0).is_some())?;
                let block = self.parse_block(&restored, 0)?;
                decode_run(&restored[block.payload], block.range).ok()
            }));
            is_boundary = stripes.is_some();
            offset += stripes.map_or(BLOCK_ALIGNMENT_MIN, Stripes::get_total_bytes);
        }
        runs
    }

    fn parse_block(&self, contents: &[u8], offset: usize) -> Option<IntactBlock> {
        let (header, header_bytes) = self.parse_block_header(&contents[offset..])?;
        let payload_start = offset + header_bytes;
        let payload = payload_start..payload_start + header.compressed_bytes as usize;
        let end = offset + header.compute_block_bytes(header_bytes);

        let is_intact = header.range.first <= header.range.last
            && compute_checksum(contents.get(payload.clone())?) == header.checksum;
        is_intact.then(|| IntactBlock {
            range: header.range,
            bytes: offset..end.min(contents.len()),
            payload,
        })
    }

    /// Seals the intact blocks of the files that the last process left open. They were synced through `synced_sequence`.
    /// A bad block after it is a torn write, and the log holds the batches from there.
    pub(crate) fn seal_open_archive_files(&self, synced_sequence: Sequence) -> Result<()> {
        for number in self.list_numbers(ARCHIVE_DIRECTORY, COPY_EXTENSION)? {
            self.remove_file(&format_path(ARCHIVE_DIRECTORY, number, COPY_EXTENSION))?;
        }

        for number in self.list_numbers(ARCHIVE_DIRECTORY, OPEN_EXTENSION)? {
            let first = Sequence(number);
            let path = format_open_path(first);
            match self.sync_before_reading(&path) {
                Err(error) if !error.is_damage() => return Err(error),
                _ => {}
            }
            self.check_first_header::<BlockHeader>(&path)?;
            let (contents, is_readable) = self.read_readable_bytes(&path)?;
            if !is_readable {
                self.split_archive_file(&path, Sequence(u64::MAX))?;
                continue;
            }

            let mut series = join_blocks(self.find_intact_blocks(&contents))
                .into_iter()
                .peekable();
            let prefix =
                series.next_if(|series| series.bytes.start == 0 && series.range.first == first);
            let missing_sequence = prefix
                .as_ref()
                .map_or(first, |prefix| prefix.range.last.next());
            let is_torn = missing_sequence > synced_sequence;
            for later in series.filter(|_| !is_torn) {
                let copy_path = self.write_copy(&contents, &later)?;
                self.rename_durably(&copy_path, &later.range.format_sealed_path())?;
            }
            match prefix {
                Some(prefix) => self.rename_durably(&path, &prefix.range.format_sealed_path())?,
                None if is_torn => self.remove_file(&path)?,
                None => self.move_aside(&path)?,
            }
        }
        Ok(())
    }

    /// Copies the intact blocks of the archive file at `path` that end at or before `through` to sealed files, and
    /// moves the file aside. A crash leaves each of those blocks in a sealed file or in the moved one.
    pub(crate) fn split_archive_file(&self, path: &str, through: Sequence) -> Result<()> {
        self.check_first_header::<BlockHeader>(path)?;
        let (contents, _) = self.read_readable_bytes(path)?;
        let mut blocks = self.find_decodable_blocks(&contents);
        blocks.retain(|block| block.range.last <= through);

        // The copy has the name of the original if a read failed outside the blocks, or failed only once.
        let mut replacement_path = None;
        for series in join_blocks(blocks) {
            let copy_path = self.write_copy(&contents, &series)?;
            let sealed_path = series.range.format_sealed_path();
            if sealed_path == path {
                replacement_path = Some(copy_path);
            } else {
                self.rename_durably(&copy_path, &sealed_path)?;
            }
        }

        self.move_aside(path)?;
        replacement_path.map_or(Ok(()), |copy_path| self.rename_durably(&copy_path, path))
    }

    fn write_copy(&self, contents: &[u8], series: &BlockSeries) -> Result<String> {
        let path = format_path(ARCHIVE_DIRECTORY, series.range.first.0, COPY_EXTENSION);
        let mut file = self.open_file(&path, OpenMode::Create)?;
        let mut offset = 0;
        for slice in contents[series.bytes.clone()].chunks(self.options.slice_bytes) {
            file.write_at(offset, slice)?;
            offset += slice.len() as u64;
        }
        file.sync()?;
        Ok(path)
    }

    /// Checks the sealed files that reach `first`, and splits each that is damaged. Returns their paths.
    pub(crate) fn split_damaged_archive_files(&self, first: Sequence) -> Result<Vec<String>> {
        let mut damaged_paths = Vec::new();
        for range in self.list_sealed_ranges()? {
            if range.last < first {
                continue;
            }
            let path = range.format_sealed_path();
            let (contents, is_readable) = self.read_readable_bytes(&path)?;
            let series = join_blocks(self.find_decodable_blocks(&contents));
            let is_complete = series
                .first()
                .is_some_and(|series| series.bytes.start == 0 && series.range == range);
            if !is_readable || !is_complete {
                self.split_archive_file(&path, Sequence(u64::MAX))?;
                damaged_paths.push(self.disk.describe_path(&path));
            }
        }
        Ok(damaged_paths)
    }

    /// Checks every block in the archive of a stopped replica, and drops the damaged ones, which the replica fetches
    /// again after its start. Returns the paths of the files that held them. It then fails if the base is damaged,
    /// because the peers may lack that.
    pub fn repair_archive(&self) -> Result<Vec<String>> {
        self.check_io("list", "", self.disk.list_directory(""))?;
        let _lock = self.lock()?;
        self.check_file_headers()?;
        self.load_configurations()?;
        let damaged_paths = self.split_damaged_archive_files(Sequence(0))?;
        self.check_base().map(|()| damaged_paths)
    }
}
