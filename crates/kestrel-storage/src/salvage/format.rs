//! Salvage files. A file is a series of items, each a header and a zstd-compressed value, and then the replica's
//! signature of all headers. Nothing in an item is trusted: the signature only names the firm that claims it.

use std::sync::Arc;

use kestrel_protocol::batch::{Batch, HistoryPoint};
use kestrel_protocol::checkpoint::{CheckpointProof, Manifest};
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{Digest, Domain, Signer};
use kestrel_protocol::ids::{ReplicaId, Sequence, Timestamp};
use kestrel_protocol::membership::{
    CONFIGURATION_NUMBER_MAX, CONFIGURATION_PROOF_BYTES_MAX, ConfigurationProof,
};
use kestrel_protocol::message::consensus::{
    Certificate, CommitProof, Timeout, TimeoutCertificate, Vote,
};
use kestrel_protocol::signed::{Signable, Signed};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::archive::file::{COMPRESSION_LEVEL, decompress_frame};
use crate::container::{Checksum, HEADER_BYTES_MAX, Stored, compute_checksum};
use crate::disk::OpenMode;
use crate::error::{Result, StorageError};
use crate::store::{File, Store, TEMPORARY_EXTENSION};

pub(super) const SALVAGE_SUFFIX: &str = ".salvage";
/// A history item ends once it holds this many bytes.
pub(super) const ITEM_BYTES_TARGET: usize = 1 << 20;
/// Items per file. It bounds the index at 200 MB, and allows an archive of 2 TB.
const ITEM_COUNT_MAX: usize = 1 << 22;
/// The longest chain of configurations, and as much again for the manifests.
const SUMMARY_BYTES_MAX: usize =
    2 * CONFIGURATION_NUMBER_MAX as usize * CONFIGURATION_PROOF_BYTES_MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum ItemKey {
    /// A [`HistoryItem`] that holds nothing before `first_sequence`.
    History {
        first_sequence: Sequence,
    },
    /// The bytes that a checkpoint file holds for one chunk. They may be damaged, or continue past the snapshot.
    Chunk {
        sequence: Sequence,
        index: u32,
    },
    Summary,
    /// Ends the items. The signature follows.
    End,
    /// Bytes that failed a checksum. They hold the whole of any batch that begins in their first `ITEM_BYTES_TARGET`.
    Fragment,
    /// Says that the replica, or its backup, has pruned to the checkpoint at `sequence`. It has no value.
    ArchiveBase {
        sequence: Sequence,
    },
    /// A [`Confirmation`]. Such a file holds nothing else.
    Confirmation,
    /// Says that a damaged archive file has held the final batch at `sequence`. It has no value.
    DamagedArchiveEnd {
        sequence: Sequence,
    },
}

impl ItemKey {
    /// Returns the upper bound of an item's value, compressed or not.
    fn get_bytes_max(self, limits: &Limits) -> usize {
        match self {
            Self::Summary => SUMMARY_BYTES_MAX,
            _ => {
                2 * (ITEM_BYTES_TARGET + limits.batch_bytes_max.max(limits.checkpoint_chunk_bytes))
            }
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct HistoryItem {
    /// Batches that passed the checksum of the replica's own log or archive.
    pub intact_batches: Vec<Arc<Batch>>,
    /// Batches that were decoded from other bytes. A correct replica may never have stored them.
    pub carved_batches: Vec<Arc<Batch>>,
    pub commit_proofs: Vec<CommitProof>,
    pub certificates: Vec<Certificate>,
}

/// One replica's share of a certificate and of a timeout certificate that no disk holds any longer.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Endorsement {
    pub vote: Signed<Vote>,
    pub timeout: Signed<Timeout>,
}

/// The history that a replica has computed from its disk, read afresh, and from the files with these digests.
#[derive(Serialize, Deserialize)]
pub(super) struct Confirmation {
    pub tip: HistoryPoint,
    pub file_digests: Vec<Digest>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Summary {
    pub created_at: Timestamp,
    /// Whether the replica's log is intact and unfenced.
    pub has_votes: bool,
    /// The timeout certificate of the highest view that was found.
    pub timeout_certificate: Option<TimeoutCertificate>,
    /// The chain that the replica knows, from configuration 1.
    pub configurations: Vec<ConfigurationProof>,
    pub manifests: Vec<Manifest>,
    pub checkpoint_proofs: Vec<CheckpointProof>,
    /// A file with an endorsement holds nothing else.
    pub endorsement: Option<Endorsement>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct ItemHeader {
    key: ItemKey,
    compressed_bytes: u32,
    checksum: Checksum,
}

impl Stored for ItemHeader {
    const MAGIC: &'static [u8; 8] = b"KSTLSALV";
}

/// The hash of all item headers of a file.
#[derive(Serialize, Deserialize)]
struct FileDigest(Digest);

impl Signable for FileDigest {
    const DOMAIN: Domain = Domain::Salvage;
}

impl Stored for Signed<FileDigest> {
    const MAGIC: &'static [u8; 8] = b"KSTLSIGN";
}

pub(super) struct SalvageWriter<'a> {
    /// The directory that receives the file.
    directory: &'a Store,
    name: String,
    file: File,
    length: u64,
    hasher: blake3::Hasher,
}

fn format_temporary_name(name: &str) -> String {
    format!("{name}.{TEMPORARY_EXTENSION}")
}

impl<'a> SalvageWriter<'a> {
    pub fn create(directory: &'a Store, name: &str) -> Result<Self> {
        // An existing file would keep its mode.
        directory.remove_file(&format_temporary_name(name))?;
        Ok(Self {
            directory,
            name: name.to_owned(),
            file: directory.open_file(&format_temporary_name(name), OpenMode::Create)?,
            length: 0,
            hasher: blake3::Hasher::new(),
        })
    }

    pub fn write_item(&mut self, key: ItemKey, value: &(impl Serialize + ?Sized)) -> Result<()> {
        let encoded = codec::encode(value);
        let compressed = zstd::bulk::compress(&encoded, COMPRESSION_LEVEL)
            .expect("the output has the worst-case size");
        let bytes_max = key.get_bytes_max(self.directory.cluster.get_limits());
        if encoded.len().max(compressed.len()) > bytes_max {
            let detail = format!("its item {key:?} would exceed {bytes_max} bytes");
            return Err(self.directory.report_unusable(&self.name, detail));
        }
        let header = ItemHeader {
            key,
            compressed_bytes: compressed.len() as u32,
            checksum: compute_checksum(&compressed),
        };
        self.hasher.update(&codec::encode(&header));
        self.append_bytes(&[self.directory.encode_container(&header), compressed].concat())
    }

    fn append_bytes(&mut self, data: &[u8]) -> Result<()> {
        self.file.write_at(self.length, data)?;
        self.length += data.len() as u64;
        Ok(())
    }

    /// Signs the file, and gives it its name.
    pub fn finish(mut self, summary: &Summary, key: &dyn Signer) -> Result<()> {
        self.write_item(ItemKey::Summary, summary)?;
        self.write_item(ItemKey::End, &())?;

        let directory = self.directory;
        let digest = FileDigest(Digest(self.hasher.finalize().into()));
        let signed = Signed::sign(digest, &directory.cluster, directory.replica, key);
        self.append_bytes(&directory.encode_container(&signed))?;
        self.file.sync()?;
        directory.rename_durably(&format_temporary_name(&self.name), &self.name)
    }
}

/// The location of one item.
#[derive(Clone, Copy)]
pub(super) struct ItemEntry {
    header: ItemHeader,
    offset: u64,
}

impl ItemEntry {
    pub fn get_key(&self) -> ItemKey {
        self.header.key
    }
}

/// A salvage file whose signature is valid.
pub(super) struct SalvageFile {
    pub replica: ReplicaId,
    pub digest: Digest,
    pub summary: Summary,
    /// Sorted by key.
    pub entries: Vec<ItemEntry>,
    /// Why the rest of the file is ignored.
    pub failure: Option<StorageError>,
    file: File,
    limits: Limits,
}

impl SalvageFile {
    /// Opens a file that a member of the latest known configuration has signed.
    pub fn open(directory: &Store, name: &str) -> Result<Self> {
        let (salvage_file, signed) = Self::open_unverified(directory, name)?;
        if signed.is_valid(&directory.cluster) {
            return Ok(salvage_file);
        }
        let detail = format!("replica {} has not signed it", signed.signer);
        Err(salvage_file.file.report_damage(detail))
    }

    /// Returns the replica that a file names, and its chain of configurations. Neither is verified.
    pub fn read_chain(
        directory: &Store,
        name: &str,
    ) -> Result<(ReplicaId, Vec<ConfigurationProof>)> {
        let (file, _) = Self::open_unverified(directory, name)?;
        Ok((file.replica, file.summary.configurations))
    }

    fn open_unverified(directory: &Store, name: &str) -> Result<(Self, Signed<FileDigest>)> {
        let file = directory.open_file(name, OpenMode::Read)?;
        let mut entries = Vec::new();
        let mut hasher = blake3::Hasher::new();
        let mut next_offset = 0;
        while entries
            .last()
            .is_none_or(|last: &ItemEntry| last.header.key != ItemKey::End)
        {
            if entries.len() == ITEM_COUNT_MAX {
                return Err(file.report_damage(format!("it has over {ITEM_COUNT_MAX} items")));
            }
            let (header, offset) =
                directory.read_container::<ItemHeader>(&file, next_offset, HEADER_BYTES_MAX)?;
            hasher.update(&codec::encode(&header));
            entries.push(ItemEntry { header, offset });
            next_offset = offset + u64::from(header.compressed_bytes);
        }
        entries.sort_by_key(ItemEntry::get_key);

        let (signed, _) =
            directory.read_container::<Signed<FileDigest>>(&file, next_offset, HEADER_BYTES_MAX)?;
        if signed.body.0.0 != *hasher.finalize().as_bytes() {
            return Err(file.report_damage(format!("replica {} has not signed it", signed.signer)));
        }

        let mut salvage_file = Self {
            replica: signed.signer,
            digest: signed.body.0,
            summary: Summary::default(),
            entries,
            failure: None,
            file,
            limits: *directory.cluster.get_limits(),
        };
        let summary_entry = salvage_file.find_entries(ItemKey::Summary).first().copied();
        let summary_entry =
            summary_entry.ok_or_else(|| salvage_file.file.report_damage("it has no summary"))?;
        salvage_file.summary = salvage_file.decode_item(summary_entry)?;
        Ok((salvage_file, signed))
    }

    /// Returns whether the file holds a disk's contents, and not an endorsement or a confirmation.
    pub fn is_export(&self) -> bool {
        self.summary.endorsement.is_none() && self.find_entries(ItemKey::Confirmation).is_empty()
    }

    pub fn read_confirmation(&self) -> Option<Confirmation> {
        let entry = self.find_entries(ItemKey::Confirmation).first()?;
        self.decode_item(*entry).ok()
    }

    pub fn get_description(&self) -> &str {
        self.file.get_description()
    }

    pub fn find_entries(&self, key: ItemKey) -> &[ItemEntry] {
        let start = self.entries.partition_point(|entry| entry.header.key < key);
        let end = self
            .entries
            .partition_point(|entry| entry.header.key <= key);
        &self.entries[start..end]
    }

    /// Returns an item, or `None` if the file has failed.
    pub fn read_item<T: DeserializeOwned>(&mut self, entry: ItemEntry) -> Option<T> {
        if self.failure.is_some() {
            return None;
        }
        self.decode_item(entry)
            .map_err(|error| self.failure = Some(error))
            .ok()
    }

    /// Ignores the rest of the file, because it holds something that a correct replica does not write.
    pub fn reject(&mut self, detail: &str) {
        self.failure
            .get_or_insert_with(|| self.file.report_damage(detail));
    }

    pub fn decode_item<T: DeserializeOwned>(
        &self,
        ItemEntry { header, offset }: ItemEntry,
    ) -> Result<T> {
        let report_damage = |detail: &dyn std::fmt::Display| {
            self.file
                .report_damage(format!("the item at offset {offset} is invalid: {detail}"))
        };
        let bytes_max = header.key.get_bytes_max(&self.limits);
        let compressed_bytes = u64::from(header.compressed_bytes).min(bytes_max as u64);
        let compressed = self.file.read_range(offset, compressed_bytes)?;
        if compute_checksum(&compressed) != header.checksum {
            return Err(report_damage(&"it fails its checksum"));
        }

        let mut encoded = Vec::new();
        decompress_frame(&compressed, bytes_max, &mut encoded)
            .map_err(|error| report_damage(&error))?;
        codec::decode(&encoded).map_err(|error| report_damage(&error))
    }
}

/// Returns the history items of `files` in order, each with its first sequence and the index of its file.
pub(super) fn list_history_entries(files: &[SalvageFile]) -> Vec<(Sequence, usize, ItemEntry)> {
    let mut entries = Vec::new();
    for (file_index, file) in files.iter().enumerate() {
        for entry in &file.entries {
            if let ItemKey::History { first_sequence } = entry.get_key() {
                entries.push((first_sequence, file_index, *entry));
            }
        }
    }
    entries.sort_by_key(|(first_sequence, ..)| *first_sequence);
    entries
}

/// The replicas whose salvage files hold something.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Holders(u32);

impl Holders {
    pub fn insert(&mut self, replica: ReplicaId) {
        self.0 |= 1 << replica.0;
    }

    pub fn extend(&mut self, other: Self) {
        self.0 |= other.0;
    }

    pub fn contains(self, replica: ReplicaId) -> bool {
        self.0
            .checked_shr(replica.0.into())
            .is_some_and(|bits| bits & 1 == 1)
    }

    pub fn get_count(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn to_ids(self) -> Vec<ReplicaId> {
        (0..u32::BITS as u16)
            .map(ReplicaId)
            .filter(|id| self.contains(*id))
            .collect()
    }
}

/// Decides whether a claim without a quorum's signatures is true.
#[derive(Clone, Copy)]
pub(super) struct Trust {
    pub fault_limit: usize,
    /// A replica that the operators assume to be correct.
    pub trusted_replica: Option<ReplicaId>,
}

impl Trust {
    /// Returns whether `holders` include a correct replica.
    pub fn is_vouched(self, holders: Holders) -> bool {
        holders.get_count() > self.fault_limit
            || self.trusted_replica.is_some_and(|id| holders.contains(id))
    }
}
