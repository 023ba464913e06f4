//! Reads checkpoints. A file holds the snapshot, its manifest in a container, and the snapshot's length as a `u64`.
//! That length ends the file, so a recycled file can have unused bytes before it.

use kestrel_protocol::checkpoint::{CheckpointProof, Manifest, compute_chunk_digest};
use kestrel_protocol::ids::Sequence;

use crate::container::{HEADER_BYTES_MAX, Stored};
use crate::disk::OpenMode;
use crate::error::Result;
use crate::store::{CHECKPOINT_DIRECTORY, File, Store, format_path};

pub(crate) const CHECKPOINT_EXTENSION: &str = "checkpoint";
pub(crate) const PROOF_EXTENSION: &str = "proof";
/// A digest and its length prefix.
const ENCODED_DIGEST_BYTES: u64 = 33;

impl Stored for Manifest {
    const MAGIC: &'static [u8; 8] = b"KSTLCHKP";
}

impl Stored for CheckpointProof {
    const MAGIC: &'static [u8; 8] = b"KSTLPROF";
}

/// An engine snapshot that matches its manifest.
pub struct Checkpoint {
    pub manifest: Manifest,
    pub snapshot: Vec<u8>,
}

/// Returns the path of the checkpoint at `sequence` in `directory`.
pub(crate) fn format_checkpoint_path(directory: &str, sequence: Sequence) -> String {
    format_path(directory, sequence.0, CHECKPOINT_EXTENSION)
}

pub(crate) fn format_proof_path(directory: &str, sequence: Sequence) -> String {
    format_path(directory, sequence.0, PROOF_EXTENSION)
}

impl Store {
    /// Returns the sequences of the checkpoints in `directory`, in increasing order.
    pub(crate) fn list_checkpoints(&self, directory: &str) -> Result<Vec<Sequence>> {
        Ok(self
            .list_numbers(directory, CHECKPOINT_EXTENSION)?
            .into_iter()
            .map(Sequence)
            .collect())
    }

    /// Returns the sequence of the newest checkpoint that has a proof.
    pub(crate) fn find_stable_sequence(&self) -> Result<Option<Sequence>> {
        let proofs = self.list_numbers(CHECKPOINT_DIRECTORY, PROOF_EXTENSION)?;
        Ok(self
            .list_checkpoints(CHECKPOINT_DIRECTORY)?
            .into_iter()
            .rfind(|sequence| proofs.contains(&sequence.0)))
    }

    /// Opens a checkpoint and reads its manifest.
    pub(crate) fn open_checkpoint(
        &self,
        directory: &str,
        sequence: Sequence,
    ) -> Result<(File, Manifest)> {
        self.open_checkpoint_file(&format_checkpoint_path(directory, sequence), sequence)
    }

    /// Like [`Self::open_checkpoint`], for a file with any name.
    pub(crate) fn open_checkpoint_file(
        &self,
        path: &str,
        sequence: Sequence,
    ) -> Result<(File, Manifest)> {
        let file = self.open_file(path, OpenMode::Read)?;
        if file.get_length()? == 0 {
            return Err(file.report_damage("it holds no state"));
        }
        let footer = file.read_range(file.get_length()?.saturating_sub(8), 8)?;
        let snapshot_bytes = u64::from_le_bytes(
            footer
                .try_into()
                .map_err(|_| file.report_damage("it is truncated"))?,
        );
        let chunk_count =
            snapshot_bytes.div_ceil(self.cluster.get_limits().checkpoint_chunk_bytes as u64);
        let manifest_bytes_max = chunk_count
            .saturating_mul(ENCODED_DIGEST_BYTES)
            .saturating_add(HEADER_BYTES_MAX);
        let (manifest, _) =
            self.read_container::<Manifest>(&file, snapshot_bytes, manifest_bytes_max)?;
        if manifest.point.sequence != sequence || manifest.snapshot_bytes != snapshot_bytes {
            return Err(file.report_damage("its manifest describes another checkpoint"));
        }
        Ok((file, manifest))
    }

    /// Reads and verifies a whole checkpoint.
    pub(crate) fn read_checkpoint(
        &self,
        directory: &str,
        sequence: Sequence,
    ) -> Result<Checkpoint> {
        let path = format_checkpoint_path(directory, sequence);
        self.read_checkpoint_file(&path, sequence).or_else(|error| {
            // A running replica may have recycled the file during the read. It is then missing, not damaged.
            self.open_file(&path, OpenMode::Read)?;
            Err(error)
        })
    }

    /// Reads and verifies a whole checkpoint and its proof.
    pub(crate) fn read_proven_checkpoint(
        &self,
        directory: &str,
        sequence: Sequence,
    ) -> Result<(Checkpoint, CheckpointProof)> {
        let checkpoint = self.read_checkpoint(directory, sequence)?;
        let proof = self.read_proof(directory, &checkpoint.manifest)?;
        Ok((checkpoint, proof))
    }

    /// Like [`Self::read_checkpoint`], for a file with any name.
    pub(crate) fn read_checkpoint_file(
        &self,
        path: &str,
        sequence: Sequence,
    ) -> Result<Checkpoint> {
        let (file, manifest) = self.open_checkpoint_file(path, sequence)?;
        let snapshot = file.read_range(0, manifest.snapshot_bytes)?;
        if Manifest::new(
            manifest.point,
            &snapshot,
            self.cluster.get_limits().checkpoint_chunk_bytes,
        ) != manifest
        {
            return Err(file.report_damage("the snapshot does not match its manifest"));
        }
        Ok(Checkpoint { manifest, snapshot })
    }

    /// Reads and verifies one chunk of an open checkpoint. It is empty if `index` is out of range.
    pub(crate) fn read_chunk(
        &self,
        file: &File,
        manifest: &Manifest,
        index: u32,
    ) -> Result<Vec<u8>> {
        let Some(digest) = manifest.chunk_digests.get(index as usize) else {
            return Ok(Vec::new());
        };
        let chunk_bytes = self.cluster.get_limits().checkpoint_chunk_bytes as u64;
        let offset = u64::from(index) * chunk_bytes;
        let chunk = file.read_range(
            offset,
            manifest
                .snapshot_bytes
                .saturating_sub(offset)
                .min(chunk_bytes),
        )?;
        if compute_chunk_digest(&chunk) != *digest {
            return Err(file.report_damage(format!("chunk {index} does not match its digest")));
        }
        Ok(chunk)
    }

    /// Reads the proof of the checkpoint with `manifest`.
    pub(crate) fn read_proof(
        &self,
        directory: &str,
        manifest: &Manifest,
    ) -> Result<CheckpointProof> {
        let path = format_proof_path(directory, manifest.point.sequence);
        let proof: CheckpointProof = self.read_container_file(&path)?;
        if proof.body != manifest.to_vote() {
            return Err(self.report_damage(&path, "it proves another manifest"));
        }
        Ok(proof)
    }

    pub(crate) fn write_proof(&self, directory: &str, proof: &CheckpointProof) -> Result<()> {
        self.write_atomically(
            &format_proof_path(directory, proof.body.point.sequence),
            &self.encode_container(proof),
        )
    }

    /// Removes the proofs in `directory` of checkpoints other than `kept`.
    pub(crate) fn remove_other_proofs(
        &self,
        directory: &str,
        kept: Option<Sequence>,
    ) -> Result<()> {
        let sequences = self
            .list_numbers(directory, PROOF_EXTENSION)?
            .into_iter()
            .map(Sequence);
        sequences
            .filter(|sequence| Some(*sequence) != kept)
            .try_for_each(|sequence| self.remove_file(&format_proof_path(directory, sequence)))
    }
}
