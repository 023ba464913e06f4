//! The file format of the signed log and of equivocation evidence.
//!
//! A file is [`MAGIC`], a little-endian `u16` version and the cluster id, followed by entries. Each is a little-endian
//! `u32` length and an encoded [`Entry`]. The signatures inside are the only protection against alteration.

use std::io::{self, BufReader, Read};
use std::path::Path;
use std::sync::Arc;

use kestrel_protocol::batch::{Batch, HistoryPoint};
use kestrel_protocol::checkpoint::{CheckpointProof, Manifest};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec::{self, DecodeError};
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::membership::ConfigurationProof;
use kestrel_protocol::message::consensus::{CommitProof, Equivocation};
use serde::{Deserialize, Serialize};

use crate::error::{AuditError, Result};
use crate::input_file::InputFile;
use crate::output_file::OutputFile;
use crate::pipeline::ITEM_BYTES;

const MAGIC: &[u8; 14] = b"kestrel audit\n";
/// Twice the largest checkpoint chunk, which is the largest entry.
const ENTRY_BYTES_MAX: u32 = 8 << 20;
const BUFFER_BYTES: usize = 256 << 10;

/// A file has the lowest version that can express it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FormatVersion {
    Initial = 1,
    /// A log with an [`Entry::Continuation`].
    Continued = 2,
    /// A file with an [`Entry::Configuration`].
    Reconfigured = 3,
    /// A log with an [`Entry::Start`].
    Stateless = 4,
}

/// The order of the variants is part of the format.
#[derive(Serialize, Deserialize)]
pub(crate) enum Entry {
    /// Begins a log that does not start at genesis. The chunks of its snapshot follow. A valid log has the proof.
    Checkpoint(Manifest, Option<CheckpointProof>),
    Chunk(#[serde(with = "serde_bytes")] Vec<u8>),
    Batch(Arc<Batch>),
    /// Proves the batches since the previous proof.
    Proof(CommitProof),
    Equivocation(Box<Equivocation>),
    /// Distinguishes a complete file from an accidentally truncated one.
    End,
    /// The end of the previous export, after which the rows of this one begin. It precedes the batches.
    Continuation(HistoryPoint),
    /// One link of the chain of configurations. The whole chain precedes the other entries.
    Configuration(Box<ConfigurationProof>),
    /// Replaces a checkpoint that was damaged. The state must then come from the earlier logs.
    Start(HistoryPoint),
}

/// Returns whether the regular file at `path` is a complete evidence file of `cluster`, and `is_accepted` holds for each
/// of its proofs.
pub(crate) fn is_evidence_file(
    path: &Path,
    cluster: &Cluster,
    is_accepted: impl Fn(&Equivocation) -> bool,
) -> bool {
    EntryReader::open("evidence", path, cluster).is_ok_and(|mut reader| {
        loop {
            match reader.read_entry() {
                Ok(Entry::Configuration(_)) => {}
                Ok(Entry::Equivocation(equivocation)) if is_accepted(&equivocation) => {}
                entry => break matches!(entry, Ok(Entry::End)),
            }
        }
    })
}

/// Returns whether the regular file at `path` may be a signed log, also a damaged one or one of another cluster.
pub(crate) fn is_signed_log(path: &Path, cluster: &Cluster) -> bool {
    let mut magic = [0; MAGIC.len()];
    let may_have_magic =
        match std::fs::File::open(path).and_then(|mut file| file.read_exact(&mut magic)) {
            Ok(()) => magic == *MAGIC,
            Err(error) => error.kind() != std::io::ErrorKind::UnexpectedEof,
        };
    may_have_magic && !is_evidence_file(path, cluster, |_| true)
}

pub(crate) struct EntryWriter {
    file: OutputFile,
    buffer: Vec<u8>,
}

impl EntryWriter {
    /// Writes the header and the known configurations. `version` is the one that the other entries need.
    pub fn create(path: &Path, cluster: &Cluster, mut version: FormatVersion) -> Result<Self> {
        if cluster.get_configuration_number() > 0 {
            version = version.max(FormatVersion::Reconfigured);
        }
        let mut file = OutputFile::create(path)?;
        file.write_bytes(MAGIC)?;
        file.write_bytes(&(version as u16).to_le_bytes())?;
        file.write_bytes(&cluster.id.0)?;

        let mut writer = Self {
            file,
            buffer: Vec::new(),
        };
        for proof in cluster.iter_configurations_after(0) {
            writer.write_entry(&Entry::Configuration(Box::new(proof)))?;
        }
        Ok(writer)
    }

    pub fn write_entry(&mut self, entry: &Entry) -> Result<()> {
        self.buffer.clear();
        codec::encode_into(entry, &mut self.buffer);
        self.file
            .write_bytes(&(self.buffer.len() as u32).to_le_bytes())?;
        self.file.write_bytes(&self.buffer)
    }

    /// Ends the entries, and returns the file for the caller to finish.
    pub fn close(mut self) -> Result<OutputFile> {
        self.write_entry(&Entry::End)?;
        Ok(self.file)
    }
}

/// An entry that cannot be read.
#[derive(Debug, thiserror::Error)]
#[error("the entry at byte {offset} is unreadable: {cause}")]
pub(crate) struct EntryError {
    offset: u64,
    cause: EntryFault,
}

#[derive(Debug, thiserror::Error)]
enum EntryFault {
    #[error("the file ends before its end marker")]
    Truncated,
    #[error("its length {0} exceeds {ENTRY_BYTES_MAX} bytes")]
    TooLong(u32),
    #[error("it is empty")]
    Empty,
    #[error("bytes follow the end marker")]
    TrailingBytes,
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// An entry's encoding, and the file offset of its length.
pub(crate) struct EncodedEntry {
    pub offset: u64,
    bytes: std::result::Result<Vec<u8>, EntryFault>,
}

impl EncodedEntry {
    /// Returns the first entry of a file that cannot be opened.
    pub fn from_open_error(error: AuditError) -> Self {
        Self {
            offset: 0,
            bytes: Err(io::Error::other(error).into()),
        }
    }

    /// Returns [`Entry::End`] only for the last entry of a file.
    pub fn decode(self) -> std::result::Result<Entry, EntryError> {
        let entry = self.bytes.and_then(|bytes| match codec::decode(&bytes)? {
            Entry::End if !is_end_marker(&bytes) => Err(EntryFault::TrailingBytes),
            entry => Ok(entry),
        });
        let offset = self.offset;
        entry.map_err(|cause| EntryError { offset, cause })
    }
}

fn is_end_marker(bytes: &[u8]) -> bool {
    bytes.len() == 1 && matches!(codec::decode(bytes), Ok(Entry::End))
}

pub(crate) struct EntryReader {
    pub version: FormatVersion,
    /// Bytes that have been consumed.
    offset: u64,
    /// Whether the end marker or an error has been read.
    is_finished: bool,
    /// The length of the file, or 0 for a pipe.
    pub file_bytes: u64,
    reader: BufReader<InputFile>,
}

impl EntryReader {
    /// Opens `path` and checks its header. `kind` names the file's role in an error.
    pub fn open(kind: &'static str, path: &Path, cluster: &Cluster) -> Result<Self> {
        let file = InputFile::open(path)?;
        let mut reader = Self {
            version: FormatVersion::Initial,
            offset: 0,
            is_finished: false,
            file_bytes: file.get_length(),
            reader: BufReader::with_capacity(BUFFER_BYTES, file),
        };
        let refuse = |reason: String| AuditError::from_invalid_file(kind, path, reason);

        let (version, cluster_id) = match reader.read_header() {
            Ok(Some(header)) => header,
            Err(EntryFault::Io(cause)) => return Err(AuditError::wrap_io("read", path)(cause)),
            _ => {
                let reason = "it was not written by `kestrel audit export --log` or `--evidence`";
                return Err(refuse(reason.to_owned()));
            }
        };
        reader.version = [
            FormatVersion::Initial,
            FormatVersion::Continued,
            FormatVersion::Reconfigured,
            FormatVersion::Stateless,
        ]
        .into_iter()
        .find(|known| *known as u16 == version)
        .ok_or_else(|| {
            refuse(format!(
                "it has format version {version}; this program reads 1 to 4"
            ))
        })?;
        if cluster_id != cluster.id {
            return Err(refuse(format!(
                "it belongs to cluster {cluster_id}, and cluster.toml defines cluster {}",
                cluster.id
            )));
        }
        Ok(reader)
    }

    /// Returns the version and the cluster id, or `None` if the file begins with other bytes than [`MAGIC`].
    fn read_header(&mut self) -> std::result::Result<Option<(u16, Digest)>, EntryFault> {
        if self.read_array()? != *MAGIC {
            return Ok(None);
        }
        let version = u16::from_le_bytes(self.read_array()?);
        Ok(Some((version, Digest(self.read_array()?))))
    }

    fn read_array<const N: usize>(&mut self) -> std::result::Result<[u8; N], EntryFault> {
        let mut array = [0; N];
        self.fill_buffer(&mut array).map(|()| array)
    }

    fn fill_buffer(&mut self, buffer: &mut [u8]) -> std::result::Result<(), EntryFault> {
        match self.reader.read_exact(buffer) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                return Err(EntryFault::Truncated);
            }
            result => result?,
        }
        self.offset += buffer.len() as u64;
        Ok(())
    }

    pub fn read_entry(&mut self) -> std::result::Result<Entry, EntryError> {
        self.read_encoded_entry().decode()
    }

    /// Returns the entries of one item of a pipeline, or `None` after the end marker or an error.
    pub fn read_encoded_entries(&mut self) -> Option<Vec<EncodedEntry>> {
        let end_offset = self.offset + ITEM_BYTES as u64;
        let mut entries = Vec::new();
        while !self.is_finished && self.offset < end_offset {
            entries.push(self.read_encoded_entry());
        }
        (!entries.is_empty()).then_some(entries)
    }

    fn read_encoded_entry(&mut self) -> EncodedEntry {
        let offset = self.offset;
        let bytes = self.read_entry_bytes();
        self.is_finished = bytes.as_deref().map_or(true, is_end_marker);
        EncodedEntry { offset, bytes }
    }

    fn read_entry_bytes(&mut self) -> std::result::Result<Vec<u8>, EntryFault> {
        let length = u32::from_le_bytes(self.read_array()?);
        if length == 0 {
            return Err(EntryFault::Empty);
        }
        if length > ENTRY_BYTES_MAX {
            return Err(EntryFault::TooLong(length));
        }
        let mut bytes = vec![0; length as usize];
        self.fill_buffer(&mut bytes)?;

        if is_end_marker(&bytes) && self.reader.read(&mut [0])? > 0 {
            return Err(EntryFault::TrailingBytes);
        }
        Ok(bytes)
    }
}
