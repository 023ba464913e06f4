//! Archive files. A file is a series of blocks, each a header, one zstd-compressed [`FinalRun`] and a parity stripe.

use std::io::{self, Read};

use kestrel_protocol::batch::FinalRun;
use kestrel_protocol::codec;
use kestrel_protocol::ids::Sequence;
use serde::{Deserialize, Serialize};

use crate::container::{Checksum, HEADER_BYTES_MAX, Stored, compute_checksum, decode_added_flag};
use crate::disk::OpenMode;
use crate::error::Result;
use crate::parity::Stripes;
use crate::store::{ARCHIVE_DIRECTORY, File, Store, format_path};

/// Extension of a file that is still being written. Its name holds only the first sequence.
pub(crate) const OPEN_EXTENSION: &str = "open";
const SEALED_SUFFIX: &str = ".runs";
/// zstd's fastest level with entropy coding. Most of the gain on order flow comes from that stage.
pub(crate) const COMPRESSION_LEVEL: i32 = 1;
/// Upper bound of a decompressed block. Earlier releases, and a salvage that has lost proofs, exceed `RUN_BYTES_MAX`.
const DECODED_BLOCK_BYTES_MAX: usize = 1 << 30;

/// The sequences from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SequenceRange {
    pub first: Sequence,
    pub last: Sequence,
}

impl SequenceRange {
    pub(crate) fn from_run(run: &FinalRun) -> Self {
        let last = run.get_last_sequence();
        Self {
            first: run
                .batches
                .first()
                .map_or(last, |batch| batch.get_sequence()),
            last,
        }
    }

    pub(crate) fn from_sealed_name(name: &str) -> Option<Self> {
        let (first, last) = name.strip_suffix(SEALED_SUFFIX)?.split_once('-')?;
        Some(Self {
            first: Sequence(first.parse().ok()?),
            last: Sequence(last.parse().ok()?),
        })
    }

    pub fn contains(&self, sequence: Sequence) -> bool {
        (self.first..=self.last).contains(&sequence)
    }

    pub(crate) fn format_sealed_path(&self) -> String {
        format!(
            "{ARCHIVE_DIRECTORY}/{:012}-{:012}{SEALED_SUFFIX}",
            self.first.0, self.last.0
        )
    }
}

pub(crate) fn format_open_path(first: Sequence) -> String {
    format_path(ARCHIVE_DIRECTORY, first.0, OPEN_EXTENSION)
}

/// Removes the batches before `first`. The commit proof covers what remains.
pub(crate) fn trim_run(mut run: FinalRun, first: Sequence) -> FinalRun {
    run.batches.drain(
        ..run
            .batches
            .partition_point(|batch| batch.get_sequence() < first),
    );
    run
}

/// Appends to `output` at most `length_max` bytes of the zstd frame at the front of `input`. After an error it holds
/// those before it.
pub(crate) fn decompress_frame(
    input: &[u8],
    length_max: usize,
    output: &mut Vec<u8>,
) -> io::Result<usize> {
    let decoder = zstd::Decoder::with_buffer(input)?.single_frame();
    decoder.take(length_max as u64).read_to_end(output)
}

/// Decodes the `payload` of a block that holds `range`.
pub(crate) fn decode_run(
    payload: &[u8],
    range: SequenceRange,
) -> std::result::Result<FinalRun, String> {
    let mut encoded_run = Vec::with_capacity(3 * payload.len());
    decompress_frame(payload, DECODED_BLOCK_BYTES_MAX, &mut encoded_run)
        .map_err(|error| error.to_string())?;
    let run: FinalRun = codec::decode(&encoded_run).map_err(|error| error.to_string())?;

    if !run.is_chained() || SequenceRange::from_run(&run) != range {
        return Err(format!(
            "the batches from sequence {} form no chain",
            range.first
        ));
    }
    Ok(run)
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct BlockHeader {
    pub range: SequenceRange,
    pub compressed_bytes: u32,
    pub checksum: Checksum,
    /// Blocks begin at multiples of this size, so that no write touches a disk block that holds synced data.
    pub alignment: u32,
    #[serde(deserialize_with = "decode_added_flag")]
    pub has_parity: bool,
}

impl BlockHeader {
    /// `header_bytes` is the length of this header's container, here and below. `alignment` must not be 0.
    pub fn compute_stripes(&self, header_bytes: usize) -> Stripes {
        Stripes::from_length(
            header_bytes + self.compressed_bytes as usize,
            self.alignment as usize,
        )
    }

    /// Returns the length of the block with its padding and its parity.
    pub fn compute_block_bytes(&self, header_bytes: usize) -> usize {
        if self.has_parity {
            self.compute_stripes(header_bytes).get_total_bytes()
        } else {
            (header_bytes + self.compressed_bytes as usize)
                .next_multiple_of(self.alignment as usize)
        }
    }
}

impl Stored for BlockHeader {
    const MAGIC: &'static [u8; 8] = b"KSTLARCH";
}

/// Encodes blocks, reusing the compressor and the buffer.
pub(crate) struct BlockEncoder {
    compressor: zstd::bulk::Compressor<'static>,
    encoded_run: Vec<u8>,
}

impl BlockEncoder {
    pub fn new() -> Self {
        let compressor =
            zstd::bulk::Compressor::new(COMPRESSION_LEVEL).expect("the compression level is valid");
        Self {
            compressor,
            encoded_run: Vec::new(),
        }
    }

    pub fn encode_block(&mut self, store: &Store, run: &FinalRun) -> Vec<u8> {
        self.encoded_run.clear();
        codec::encode_into(run, &mut self.encoded_run);
        let compressed = self
            .compressor
            .compress(&self.encoded_run)
            .expect("the output has the worst-case size");
        let header = BlockHeader {
            range: SequenceRange::from_run(run),
            compressed_bytes: compressed.len() as u32,
            checksum: compute_checksum(&compressed),
            alignment: store.options.block_bytes as u32,
            has_parity: true,
        };
        let mut block = store.encode_container(&header);
        let stripes = header.compute_stripes(block.len());
        block.extend_from_slice(&compressed);
        stripes.append_parity(&mut block);
        block
    }
}

struct Block {
    header: BlockHeader,
    payload_offset: u64,
}

/// An archive file with the location of each block whose header has been read.
pub(crate) struct ArchiveFile {
    file: File,
    first: Sequence,
    blocks: Vec<Block>,
    next_offset: u64,
}

impl ArchiveFile {
    pub fn open(store: &Store, path: &str, first: Sequence) -> Result<Self> {
        Ok(Self {
            file: store.open_file(path, OpenMode::Read)?,
            first,
            blocks: Vec::new(),
            next_offset: 0,
        })
    }

    fn get_next_sequence(&self) -> Sequence {
        self.blocks
            .last()
            .map_or(self.first, |block| block.header.range.last.next())
    }

    fn read_next_header(&mut self, store: &Store) -> Result<()> {
        let (header, payload_offset) =
            store.read_container::<BlockHeader>(&self.file, self.next_offset, HEADER_BYTES_MAX)?;
        let SequenceRange { first, last } = header.range;
        if first != self.get_next_sequence() || last < first || header.alignment == 0 {
            return Err(self.file.report_damage(format!(
                "the block at offset {} is out of order",
                self.next_offset
            )));
        }
        let header_bytes = (payload_offset - self.next_offset) as usize;
        self.next_offset += header.compute_block_bytes(header_bytes) as u64;
        self.blocks.push(Block {
            header,
            payload_offset,
        });
        Ok(())
    }

    fn read_payload(&self, block: &Block) -> Result<Vec<u8>> {
        let payload = self
            .file
            .read_range(block.payload_offset, block.header.compressed_bytes.into())?;
        if compute_checksum(&payload) != block.header.checksum {
            let first = block.header.range.first;
            return Err(self.file.report_damage(format!(
                "the block from sequence {first} fails its checksum"
            )));
        }
        Ok(payload)
    }

    /// Returns the range of the blocks before the first that is missing or fails a checksum.
    pub fn find_intact_range(mut self, store: &Store) -> Result<Option<SequenceRange>> {
        let mut range = None;
        loop {
            let index = self.blocks.len();
            match self
                .read_next_header(store)
                .and_then(|()| self.read_payload(&self.blocks[index]))
            {
                Ok(_) => {
                    range = Some(SequenceRange {
                        first: self.first,
                        last: self.blocks[index].header.range.last,
                    })
                }
                Err(error) if error.is_damage() => return Ok(range),
                Err(error) => return Err(error),
            }
        }
    }

    /// Returns the run from `sequence`, which the file must hold, to the end of its block.
    pub fn read_run(&mut self, store: &Store, sequence: Sequence) -> Result<FinalRun> {
        while self
            .blocks
            .last()
            .is_none_or(|block| block.header.range.last < sequence)
        {
            self.read_next_header(store)?;
        }
        let block = &self.blocks[self
            .blocks
            .partition_point(|block| block.header.range.last < sequence)];
        let payload = self.read_payload(block)?;
        let run = decode_run(&payload, block.header.range)
            .map_err(|detail| self.file.report_damage(detail))?;
        Ok(trim_run(run, sequence))
    }
}

impl Store {
    /// Returns the sorted ranges of the sealed files. They can overlap where a gap was filled.
    pub(crate) fn list_sealed_ranges(&self) -> Result<Vec<SequenceRange>> {
        let mut ranges: Vec<_> = self
            .list_names(ARCHIVE_DIRECTORY)?
            .iter()
            .filter_map(|name| SequenceRange::from_sealed_name(name))
            .collect();
        ranges.sort_unstable();
        Ok(ranges)
    }
}
