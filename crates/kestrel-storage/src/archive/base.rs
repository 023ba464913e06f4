//! Offers and fetches the checkpoint from which a pruned archive continues. Without it, the batches after it give no rows.

use std::sync::Arc;

use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::checkpoint::{
    CheckpointProof, Manifest, StableCheckpoint, compute_chunk_digest,
};
use kestrel_protocol::ids::{ReplicaId, Sequence};

use super::backfill::{BackfillRequest, BackfillSubject};
use crate::checkpoint::file::{CHECKPOINT_EXTENSION, format_checkpoint_path};
use crate::disk::OpenMode;
use crate::error::Result;
use crate::prune::PIN_DIRECTORY;
use crate::store::{ARCHIVE_DIRECTORY, File, Store, TEMPORARY_EXTENSION};

fn format_temporary_path(directory: &str) -> String {
    format!("{directory}/fetched.{CHECKPOINT_EXTENSION}.{TEMPORARY_EXTENSION}")
}

impl Store {
    /// Returns the archive's base if it covers `missing_sequence`, or else a pin from there through `pin_sequence_max`.
    pub(crate) fn find_base_offer(
        &self,
        missing_sequence: Sequence,
        pin_sequence_max: Sequence,
    ) -> Result<Option<StableCheckpoint>> {
        for (directory, sequence_max) in [
            (ARCHIVE_DIRECTORY, Sequence(u64::MAX)),
            (PIN_DIRECTORY, pin_sequence_max),
        ] {
            let mut sequences = self.list_checkpoints(directory)?.into_iter();
            if let Some(sequence) =
                sequences.rfind(|sequence| (missing_sequence..=sequence_max).contains(sequence))
            {
                let (_, manifest) = self.open_checkpoint(directory, sequence)?;
                let proof = self.read_proof(directory, &manifest)?;
                return Ok(Some(StableCheckpoint { manifest, proof }));
            }
        }
        Ok(None)
    }

    /// Reads the chunk at `index` of the base at `sequence`, with its manifest and proof. Returns whether it exists.
    pub(crate) fn check_base_chunk(&self, sequence: Sequence, index: u32) -> Result<bool> {
        let (file, manifest) = self.open_checkpoint(ARCHIVE_DIRECTORY, sequence)?;
        self.read_proof(ARCHIVE_DIRECTORY, &manifest)?;
        Ok(!self.read_chunk(&file, &manifest, index)?.is_empty())
    }

    /// Returns an offer that says only that the archive begins after `point`. Nobody fetches it, because it has no proof.
    pub(crate) fn create_empty_offer(point: HistoryPoint) -> StableCheckpoint {
        let manifest = Manifest::new(point, &[], 1);
        let proof = CheckpointProof {
            body: manifest.to_vote(),
            signatures: Vec::new(),
        };
        StableCheckpoint { manifest, proof }
    }

    /// Records that the archive begins after `sequence`, of which no peer has a credible state. Like a damaged base, the
    /// empty file permits a signed log and a prune, which replaces it.
    pub(crate) fn write_empty_base(&self, sequence: Sequence) -> Result<()> {
        self.open_file(
            &format_checkpoint_path(ARCHIVE_DIRECTORY, sequence),
            OpenMode::Create,
        )?
        .sync()?;
        self.sync_directory(ARCHIVE_DIRECTORY)
    }
}

/// Writes a proven checkpoint, in order, into the archive or among the pins.
pub(crate) struct BaseWriter {
    checkpoint: Arc<StableCheckpoint>,
    directory: &'static str,
    file: File,
    written_bytes: u64,
    next_index: u32,
}

impl BaseWriter {
    pub fn create(
        store: &Store,
        directory: &'static str,
        checkpoint: Arc<StableCheckpoint>,
    ) -> Result<Self> {
        store.create_directories(&[directory])?;
        Ok(Self {
            checkpoint,
            directory,
            file: store.open_file(&format_temporary_path(directory), OpenMode::Create)?,
            written_bytes: 0,
            next_index: 0,
        })
    }

    /// Returns the request to `peer` for the next chunk, unless all are written.
    pub fn create_request(&self, peer: ReplicaId) -> Option<BackfillRequest> {
        let manifest = &self.checkpoint.manifest;
        manifest.chunk_digests.get(self.next_index as usize)?;
        let subject = BackfillSubject::BaseChunk {
            sequence: manifest.point.sequence,
            index: self.next_index,
        };
        Some(BackfillRequest { peer, subject })
    }

    /// Writes `data` and returns true, if it is the next chunk.
    pub fn append_chunk(&mut self, data: &[u8]) -> Result<bool> {
        let digests = &self.checkpoint.manifest.chunk_digests;
        if digests.get(self.next_index as usize) != Some(&compute_chunk_digest(data)) {
            return Ok(false);
        }
        self.file.write_at(self.written_bytes, data)?;
        self.written_bytes += data.len() as u64;
        self.next_index += 1;
        Ok(true)
    }

    /// Makes the checkpoint durable under its name. All chunks must be written.
    pub fn finish_file(mut self, store: &Store) -> Result<()> {
        let StableCheckpoint { manifest, proof } = &*self.checkpoint;
        let mut trailer = store.encode_container(manifest);
        trailer.extend(manifest.snapshot_bytes.to_le_bytes());
        self.file.write_at(self.written_bytes, &trailer)?;
        self.file.sync()?;
        store.write_proof(self.directory, proof)?;
        let path = format_checkpoint_path(self.directory, manifest.point.sequence);
        store.rename_durably(&format_temporary_path(self.directory), &path)
    }
}
