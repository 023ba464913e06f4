//! The files under `streams/`.
//!
//! `blocks` holds all blocks, in extents of equal size that are used again. No file is ever removed or shortened,
//! because freeing disk blocks delays the log's syncs (`journal/event-streams.md`). `manifest-0` and `manifest-1` are
//! overwritten alternately, with the blocks' extents and the index as of the latest checkpoint. Replay of the log
//! produces the later events again. An extent is overwritten only after a manifest without it is durable.
//!
//! Each block and manifest is a record: a length, a checksum and zstd-compressed content. The checksum is seeded with
//! the format version, the cluster id, the extent size and the block's number.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io;
use std::sync::Arc;

use kestrel_protocol::codec;
use kestrel_protocol::crypto::Digest;
use kestrel_storage::{Disk, DiskFile, OpenMode};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::partition::BlockNumber;

const FORMAT_VERSION: u16 = 2;
/// The subdirectory of a data directory that holds the event files.
pub const DIRECTORY: &str = "streams";
const BLOCKS_PATH: &str = "streams/blocks";
const MANIFEST_PATHS: [&str; 2] = ["streams/manifest-0", "streams/manifest-1"];
/// The fastest regular level.
const COMPRESSION_LEVEL: i32 = 1;
/// No manifest of a correct replica comes near this size.
const MANIFEST_BYTES_MAX: u64 = 256 << 20;
/// When one extent in this many is released, a manifest is written to free them, and the file does not grow.
const RELEASED_SHARE_DIVISOR: u64 = 16;
/// Compressed blocks whose write has failed stay in memory up to this size. Further ones are fetched from the peers.
const UNWRITTEN_BYTES_MAX: usize = 64 << 20;

type ExtentIndex = u32;

/// Returns whether a read has failed because of the file's content, so that no retry can succeed.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof
    )
}

#[derive(Default, Serialize, Deserialize)]
struct Manifest {
    extents: BTreeMap<BlockNumber, Vec<ExtentIndex>>,
    #[serde(with = "serde_bytes")]
    index: Vec<u8>,
}

pub(crate) struct BlockStore {
    disk: Arc<dyn Disk>,
    cluster_id: Digest,
    extent_bytes: usize,
    /// `blocks`, once it has been opened.
    file: Option<Box<dyn DiskFile>>,
    manifest: Manifest,
    /// The number of manifests that have been written.
    generation: u64,
    extent_count: ExtentIndex,
    free_extents: BTreeSet<ExtentIndex>,
    /// The extents of removed blocks that the durable manifest may still name.
    released_extents: Vec<ExtentIndex>,
    /// The records of the blocks whose write has failed. Each [`Self::write_index`] writes them again.
    unwritten_records: BTreeMap<BlockNumber, Vec<u8>>,
    /// A file has been created since the latest sync of its directories.
    has_unsynced_names: bool,
}

impl BlockStore {
    /// Accesses no file.
    pub fn new(disk: Arc<dyn Disk>, cluster_id: Digest, extent_bytes: usize) -> Self {
        Self {
            disk,
            cluster_id,
            extent_bytes,
            file: None,
            manifest: Manifest::default(),
            generation: 0,
            extent_count: 0,
            free_extents: BTreeSet::new(),
            released_extents: Vec::new(),
            unwritten_records: BTreeMap::new(),
            has_unsynced_names: false,
        }
    }

    /// Makes the files of an earlier process durable, and later reads return what the disk holds. That process may have
    /// been killed before a sync, and a checkpoint that its manifest covers waits for no other write.
    pub fn sync_existing_files(&self) -> io::Result<()> {
        let mut has_files = false;
        for path in [BLOCKS_PATH].iter().chain(&MANIFEST_PATHS) {
            let mut file = match self.disk.open_file(path, OpenMode::Write) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                result => result?,
            };
            file.sync()?;
            file.drop_cache()?;
            has_files = true;
        }
        if has_files {
            self.sync_directories()?;
        }
        Ok(())
    }

    fn sync_directories(&self) -> io::Result<()> {
        self.disk.sync_directory(DIRECTORY)?;
        self.disk.sync_directory("")
    }

    /// Loads the newest intact manifest, and returns its index, which is empty if there is none.
    pub fn load_manifest(&mut self) -> &[u8] {
        let manifests = MANIFEST_PATHS
            .iter()
            .filter_map(|path| match self.read_manifest(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => None,
                result => self.log_failure(result),
            });
        (self.generation, self.manifest) = manifests
            .max_by_key(|(generation, _)| *generation)
            .unwrap_or_default();
        &self.manifest.index
    }

    /// Frees everything except `blocks`, and returns those of `blocks` that are not stored.
    pub fn reconcile_blocks(&mut self, blocks: BTreeSet<BlockNumber>) -> BTreeSet<BlockNumber> {
        self.manifest
            .extents
            .retain(|number, _| blocks.contains(number));
        let used_extents: BTreeSet<_> = self.manifest.extents.values().flatten().copied().collect();
        self.extent_count = used_extents.last().map_or(0, |last| last + 1);
        self.free_extents = (0..self.extent_count)
            .filter(|extent| !used_extents.contains(extent))
            .collect();
        blocks
            .into_iter()
            .filter(|number| !self.manifest.extents.contains_key(number))
            .collect()
    }

    /// Writes a block without a sync, and returns the bytes that it occupies.
    pub fn write_block(&mut self, number: BlockNumber, content: &[u8]) -> io::Result<u64> {
        let record = self.encode_record(Some(number), content)?;
        let file_bytes = record.len() as u64;
        let result = self.write_record(number, &record);
        if result.is_err()
            && self.unwritten_records.values().map(Vec::len).sum::<usize>() < UNWRITTEN_BYTES_MAX
        {
            self.unwritten_records.insert(number, record);
        }
        result.map(|()| file_bytes)
    }

    /// The manifest names the block only if its write succeeds.
    fn write_record(&mut self, number: BlockNumber, mut record: &[u8]) -> io::Result<()> {
        let extent_bytes = self.extent_bytes;
        let extents = self.allocate_extents(record.len() / extent_bytes)?;
        let result = extents
            .chunk_by(|left, right| left + 1 == *right)
            .try_for_each(|run| {
                let bytes = record
                    .split_off(..run.len() * extent_bytes)
                    .expect("the extents cover the record");
                self.get_file()?
                    .write_at(u64::from(run[0]) * extent_bytes as u64, bytes)
            });
        if result.is_ok() {
            self.manifest.extents.insert(number, extents);
        } else {
            self.free_extents.extend(extents);
        }
        result
    }

    fn retry_failed_writes(&mut self) -> io::Result<()> {
        while let Some((number, record)) = self.unwritten_records.pop_first() {
            if let Err(error) = self.write_record(number, &record) {
                self.unwritten_records.insert(number, record);
                return Err(error);
            }
        }
        Ok(())
    }

    pub fn read_block(&mut self, number: BlockNumber) -> io::Result<Vec<u8>> {
        let record = self.read_record(number)?;
        self.decode_record(Some(number), &record)
    }

    /// Like [`Self::read_block`], without the decompression.
    pub fn verify_block(&mut self, number: BlockNumber) -> io::Result<()> {
        let record = self.read_record(number)?;
        self.verify_record(Some(number), &record).map(drop)
    }

    fn read_record(&mut self, number: BlockNumber) -> io::Result<Vec<u8>> {
        if let Some(record) = self.unwritten_records.get(&number) {
            return Ok(record.clone());
        }
        let extent_bytes = self.extent_bytes;
        let extents = self.manifest.extents.get(&number).cloned().ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidData, "the block has not been written")
        })?;
        let mut record = vec![0; extents.len() * extent_bytes];
        for (extent, buffer) in extents.into_iter().zip(record.chunks_mut(extent_bytes)) {
            self.get_file()?
                .read_at(u64::from(extent) * extent_bytes as u64, buffer)?;
        }
        Ok(record)
    }

    pub fn remove_block(&mut self, number: BlockNumber) {
        self.unwritten_records.remove(&number);
        self.released_extents
            .extend(self.manifest.extents.remove(&number).into_iter().flatten());
    }

    /// Makes the blocks durable, and then `index`. If a block cannot be written, it stores the others and fails.
    pub fn write_index(&mut self, index: Vec<u8>) -> io::Result<()> {
        let result = self.retry_failed_writes();
        self.manifest.index = index;
        self.write_manifest().and(result)
    }

    pub fn log_failure<T>(&self, result: Result<T, impl Display>) -> Option<T> {
        let path = || self.disk.describe_path(DIRECTORY);
        result
            .inspect_err(
                |error| tracing::warn!(path = path(), %error, "an event file operation failed"),
            )
            .ok()
    }

    fn allocate_extents(&mut self, count: usize) -> io::Result<Vec<ExtentIndex>> {
        let has_released_share =
            self.released_extents.len() as u64 * RELEASED_SHARE_DIVISOR > self.extent_count.into();
        if self.free_extents.len() < count && has_released_share {
            self.write_manifest()?;
        }
        let mut extents: Vec<_> = std::iter::from_fn(|| self.free_extents.pop_first())
            .take(count)
            .collect();
        let end = self.extent_count + (count - extents.len()) as ExtentIndex;
        extents.extend(std::mem::replace(&mut self.extent_count, end)..end);
        Ok(extents)
    }

    fn write_manifest(&mut self) -> io::Result<()> {
        self.get_file()?.sync()?;
        // A verification after a failed sync must read what the disk holds.
        self.get_file()?.drop_cache()?;
        let record =
            self.encode_record(None, &codec::encode(&(self.generation + 1, &self.manifest)))?;
        let mut file = self.open_or_create_file(MANIFEST_PATHS[self.generation as usize % 2])?;
        file.write_at(0, &record)?;
        file.sync()?;
        if self.has_unsynced_names {
            self.sync_directories()?;
            self.has_unsynced_names = false;
        }
        self.generation += 1;
        self.free_extents.extend(self.released_extents.drain(..));
        Ok(())
    }

    fn read_manifest(&self, path: &str) -> io::Result<(u64, Manifest)> {
        let file = self.disk.open_file(path, OpenMode::Read)?;
        let mut record = vec![0; file.get_length()?.min(MANIFEST_BYTES_MAX) as usize];
        file.read_at(0, &mut record)?;
        codec::decode(&self.decode_record(None, &record)?).map_err(io::Error::other)
    }

    fn get_file(&mut self) -> io::Result<&mut Box<dyn DiskFile>> {
        let file = self
            .file
            .take()
            .map_or_else(|| self.open_or_create_file(BLOCKS_PATH), Ok)?;
        Ok(self.file.insert(file))
    }

    fn open_or_create_file(&mut self, path: &str) -> io::Result<Box<dyn DiskFile>> {
        match self.disk.open_file(path, OpenMode::Write) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.disk.create_directory(DIRECTORY)?;
                self.has_unsynced_names = true;
                self.disk.open_file(path, OpenMode::Create)
            }
            result => result,
        }
    }

    /// `number` is `None` for a manifest.
    fn compute_checksum(&self, number: Option<BlockNumber>, compressed: &[u8]) -> u64 {
        let context = codec::encode(&(FORMAT_VERSION, self.cluster_id, self.extent_bytes, number));
        xxh3_64_with_seed(compressed, xxh3_64(&context))
    }

    /// The record is padded to whole extents, so that its writes bypass the page cache.
    fn encode_record(&self, number: Option<BlockNumber>, content: &[u8]) -> io::Result<Vec<u8>> {
        let compressed = zstd::bulk::compress(content, COMPRESSION_LEVEL)?;
        let checksum = self.compute_checksum(number, &compressed);
        let mut record = codec::encode(&(checksum, serde_bytes::Bytes::new(&compressed)));
        record.resize(record.len().next_multiple_of(self.extent_bytes), 0);
        Ok(record)
    }

    fn decode_record(&self, number: Option<BlockNumber>, record: &[u8]) -> io::Result<Vec<u8>> {
        zstd::decode_all(self.verify_record(number, record)?)
    }

    /// Returns the compressed content of `record`.
    fn verify_record<'a>(
        &self,
        number: Option<BlockNumber>,
        mut record: &'a [u8],
    ) -> io::Result<&'a [u8]> {
        match codec::decode_prefix::<(u64, &[u8])>(&mut record) {
            Ok((checksum, compressed)) if checksum == self.compute_checksum(number, compressed) => {
                Ok(compressed)
            }
            _ => Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "checksum mismatch: the file is damaged, or has another version or cluster",
            )),
        }
    }
}
