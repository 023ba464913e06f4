//! The file format of the signed log and of equivocation evidence.
//!
//! A file is [`MAGIC`], a little-endian `u16` version and the cluster id, followed by entries. Each is a little-endian
//! `u32` length and an encoded [`Entry`]. The signatures inside are the only protection against alteration.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use kestrel_protocol::batch::Batch;
use kestrel_protocol::checkpoint::{CheckpointProof, Manifest};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::message::consensus::{CommitProof, Equivocation};
use serde::{Deserialize, Serialize};

use super::output_file::OutputFile;

const MAGIC: &[u8; 14] = b"kestrel audit\n";
const FORMAT_VERSION: u16 = 1;
/// Twice the largest checkpoint chunk, which is the largest entry.
const ENTRY_BYTES_MAX: u32 = 8 << 20;
const BUFFER_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub enum Entry {
    /// Begins a log that does not start at genesis. The chunks of its snapshot follow. Without a proof, only the
    /// earlier logs can vouch for this point of the history.
    Checkpoint(Manifest, Option<CheckpointProof>),
    Chunk(#[serde(with = "serde_bytes")] Vec<u8>),
    Batch(Arc<Batch>),
    /// Proves the batches since the previous proof.
    Proof(CommitProof),
    Equivocation(Box<Equivocation>),
    /// Distinguishes a complete file from a truncated one.
    End,
}

pub struct EntryWriter {
    file: OutputFile,
    buffer: Vec<u8>,
}

impl EntryWriter {
    pub fn new(mut file: OutputFile, cluster: &Cluster) -> anyhow::Result<Self> {
        file.write_bytes(&[&MAGIC[..], &FORMAT_VERSION.to_le_bytes(), &cluster.id.0].concat())?;
        Ok(Self {
            file,
            buffer: Vec::new(),
        })
    }

    pub fn write_entry(&mut self, entry: &Entry) -> anyhow::Result<()> {
        self.buffer.clear();
        codec::encode_into(entry, &mut self.buffer);
        self.file
            .write_bytes(&(self.buffer.len() as u32).to_le_bytes())?;
        self.file.write_bytes(&self.buffer)
    }

    /// Ends the entries, and returns the file for the caller to finish.
    pub fn close(mut self) -> anyhow::Result<OutputFile> {
        self.write_entry(&Entry::End)?;
        Ok(self.file)
    }
}

pub struct EntryReader {
    reader: BufReader<File>,
    buffer: Vec<u8>,
    /// Bytes that have been consumed.
    pub offset: u64,
    pub file_bytes: u64,
}

impl EntryReader {
    pub fn open(path: &Path, cluster: &Cluster) -> anyhow::Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        let file_bytes = file.metadata()?.len();
        let reader = BufReader::with_capacity(BUFFER_BYTES, file);
        let mut entries = Self {
            reader,
            buffer: Vec::new(),
            offset: 0,
            file_bytes,
        };
        entries
            .check_header(cluster)
            .with_context(|| format!("cannot verify {}", path.display()))?;
        Ok(entries)
    }

    fn check_header(&mut self, cluster: &Cluster) -> anyhow::Result<()> {
        let has_magic = self.read_array().is_ok_and(|magic| magic == *MAGIC);
        ensure!(
            has_magic,
            "it was not written by `kestrel audit export --log` or `--evidence`"
        );
        let version = u16::from_le_bytes(self.read_array()?);
        ensure!(
            version == FORMAT_VERSION,
            "it has format version {version}; this program reads {FORMAT_VERSION}"
        );
        let id = Digest(self.read_array()?);
        ensure!(
            id == cluster.id,
            "it belongs to cluster {id}, and cluster.toml defines cluster {}",
            cluster.id
        );
        Ok(())
    }

    fn read_array<const N: usize>(&mut self) -> anyhow::Result<[u8; N]> {
        self.fill_buffer(N)?;
        Ok(*self.buffer.first_chunk().expect("the buffer holds N bytes"))
    }

    fn fill_buffer(&mut self, length: usize) -> anyhow::Result<()> {
        self.buffer.resize(length, 0);
        match self.reader.read_exact(&mut self.buffer) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                bail!("the file ends before its end marker")
            }
            result => result?,
        }
        self.offset += length as u64;
        Ok(())
    }

    /// Returns the next entry, or `None` at the end marker.
    pub fn read_entry(&mut self) -> anyhow::Result<Option<Entry>> {
        let offset = self.offset;
        self.decode_entry()
            .with_context(|| format!("the entry at byte {offset} is unreadable"))
    }

    fn decode_entry(&mut self) -> anyhow::Result<Option<Entry>> {
        let length = u32::from_le_bytes(self.read_array()?);
        ensure!(
            length <= ENTRY_BYTES_MAX,
            "its length {length} exceeds {ENTRY_BYTES_MAX} bytes"
        );
        self.fill_buffer(length as usize)?;
        let entry = codec::decode(&self.buffer)?;
        if let Entry::End = entry {
            ensure!(
                self.reader.read(&mut [0])? == 0,
                "bytes follow the end marker"
            );
            return Ok(None);
        }
        Ok(Some(entry))
    }
}
