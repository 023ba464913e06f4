//! Hashes and writes snapshots slice by slice, over the file of a checkpoint that is no longer needed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::checkpoint::{Manifest, StableCheckpoint, compute_chunk_digest};
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::Sequence;

use super::file::{Checkpoint, format_checkpoint_path};
use crate::disk::OpenMode;
use crate::error::Result;
use crate::store::{
    ARCHIVE_DIRECTORY, CHECKPOINT_DIRECTORY, File, RETIRED_EXTENSION, Store, TEMPORARY_EXTENSION,
    format_path,
};

/// Checkpoints that are kept beside the stable one. With two, a proof that arrives late still finds its checkpoint.
const UNSTABLE_COUNT_MAX: usize = 2;

/// An engine snapshot that waits to be written.
pub(crate) struct Snapshot {
    pub point: HistoryPoint,
    pub bytes: Vec<u8>,
    /// Set if state transfer fetched the snapshot.
    pub stable: Option<Arc<StableCheckpoint>>,
}

/// How much of the first snapshot has been written.
struct Progress {
    file: File,
    written_bytes: usize,
    chunk_digests: Vec<Digest>,
}

pub(crate) struct CheckpointWriter {
    store: Store,
    snapshots: VecDeque<Snapshot>,
    progress: Option<Progress>,
}

impl CheckpointWriter {
    pub fn new(store: &Store) -> Self {
        Self {
            store: store.clone(),
            snapshots: VecDeque::new(),
            progress: None,
        }
    }

    pub fn push_snapshot(&mut self, snapshot: Snapshot) {
        self.snapshots.push_back(snapshot);
    }

    /// Returns the pause before the next slice, or `None` if nothing is to be written. The pause is short enough for
    /// the snapshot to be written in half a checkpoint interval.
    pub fn get_slice_interval(&self) -> Option<Duration> {
        let slice_count = self.snapshots.front()?.bytes.len() / self.store.options.slice_bytes + 1;
        let interval_us =
            self.store.cluster.get_limits().checkpoint_interval_us / 2 / slice_count as u64;
        let interval = self
            .store
            .options
            .slice_interval
            .min(Duration::from_micros(interval_us));
        Some(if self.snapshots.len() > 1 {
            Duration::ZERO
        } else {
            interval
        })
    }

    /// Hashes and writes one slice. Returns the checkpoint if that made it durable. A checkpoint for which
    /// `is_served` holds is open for a peer, and is not overwritten.
    pub fn write_slice(
        &mut self,
        is_served: impl Fn(Sequence) -> bool,
    ) -> Result<Option<Checkpoint>> {
        let (store, Some(snapshot)) = (&self.store, self.snapshots.front()) else {
            return Ok(None);
        };
        let temporary_path = format_path(
            CHECKPOINT_DIRECTORY,
            snapshot.point.sequence.0,
            TEMPORARY_EXTENSION,
        );
        let mut progress = match self.progress.take() {
            Some(progress) => progress,
            None => {
                let file = self.open_target(&temporary_path, is_served)?;
                Progress {
                    file,
                    written_bytes: 0,
                    chunk_digests: Vec::new(),
                }
            }
        };
        let (start, length) = (progress.written_bytes, snapshot.bytes.len());
        let end = length.min(start + store.options.slice_bytes);
        progress
            .file
            .write_at(start as u64, &snapshot.bytes[start..end])?;
        progress.written_bytes = end;
        let chunk_bytes = store.cluster.get_limits().checkpoint_chunk_bytes;
        let begun_chunks = snapshot
            .bytes
            .chunks(chunk_bytes)
            .take(end.div_ceil(chunk_bytes));
        let hashed_count = progress.chunk_digests.len();
        progress
            .chunk_digests
            .extend(begun_chunks.skip(hashed_count).map(compute_chunk_digest));
        if end < length {
            self.progress = Some(progress);
            return Ok(None);
        }

        let Progress {
            mut file,
            chunk_digests,
            ..
        } = progress;
        let manifest = Manifest {
            point: snapshot.point,
            snapshot_bytes: length as u64,
            chunk_digests,
        };
        let trailer = store.encode_container(&manifest);
        file.write_at(manifest.snapshot_bytes, &trailer)?;
        let footer_offset = (manifest.snapshot_bytes + trailer.len() as u64)
            .max(file.get_length()?.saturating_sub(8));
        file.write_at(footer_offset, &manifest.snapshot_bytes.to_le_bytes())?;
        file.sync()?;
        if let Some(stable) = &snapshot.stable {
            self.store
                .write_proof(CHECKPOINT_DIRECTORY, &stable.proof)?;
        }
        store.rename_durably(
            &temporary_path,
            &format_checkpoint_path(CHECKPOINT_DIRECTORY, manifest.point.sequence),
        )?;
        if snapshot.stable.is_some() {
            self.replace_archive_base(manifest.point.sequence)?;
        }
        self.retire_obsolete_files()?;
        let snapshot = self.snapshots.pop_front().map(|snapshot| snapshot.bytes);
        Ok(snapshot.map(|snapshot| Checkpoint { manifest, snapshot }))
    }

    /// Opens a retired file under `path` if nothing else uses it, and otherwise a new file.
    fn open_target(&self, path: &str, is_served: impl Fn(Sequence) -> bool) -> Result<File> {
        let store = &self.store;
        for sequence in store.list_numbers(CHECKPOINT_DIRECTORY, RETIRED_EXTENSION)? {
            let retired_path = format_path(CHECKPOINT_DIRECTORY, sequence, RETIRED_EXTENSION);
            let link_count = store
                .open_file(&retired_path, OpenMode::Read)?
                .handle
                .get_link_count();
            // A file that a peer is fetching is kept for a later checkpoint, because freeing it would delay the log.
            if is_served(Sequence(sequence)) {
                continue;
            }
            // A second link is the archive's base. A prune cannot add one now, because it links the former name.
            if store.check_io("read", &retired_path, link_count)? == 1 {
                store.rename_durably(&retired_path, path)?;
                return store.open_file(path, OpenMode::Write);
            }
            store.remove_file(&retired_path)?;
        }
        store.open_file(path, OpenMode::Create)
    }

    /// Stores the proof of a checkpoint, if that checkpoint is stored.
    pub fn mark_stable(&mut self, stable: &StableCheckpoint) -> Result<()> {
        self.reinstate_retired_file(&stable.manifest)?;
        match self
            .store
            .open_checkpoint(CHECKPOINT_DIRECTORY, stable.manifest.point.sequence)
        {
            Ok((_, manifest)) if manifest == stable.manifest => {
                self.store
                    .write_proof(CHECKPOINT_DIRECTORY, &stable.proof)?;
                self.replace_archive_base(manifest.point.sequence)?;
                self.retire_obsolete_files()
            }
            Err(error) if !error.is_not_found() && !error.is_damage() => Err(error),
            _ => Ok(()),
        }
    }

    /// Newer checkpoints can have retired the one with `manifest` while its proof was queued.
    fn reinstate_retired_file(&self, manifest: &Manifest) -> Result<()> {
        let (store, sequence) = (&self.store, manifest.point.sequence);
        let path = format_path(CHECKPOINT_DIRECTORY, sequence.0, RETIRED_EXTENSION);
        if store
            .open_checkpoint_file(&path, sequence)
            .is_ok_and(|(_, stored)| stored == *manifest)
            && store.find_stable_sequence()? < Some(sequence)
            && !store
                .list_checkpoints(CHECKPOINT_DIRECTORY)?
                .contains(&sequence)
        {
            store.rename_durably(
                &path,
                &format_checkpoint_path(CHECKPOINT_DIRECTORY, sequence),
            )?;
        }
        Ok(())
    }

    /// A checkpoint that becomes stable after it was pruned to has been rebuilt, so the base is a link to the damaged file.
    fn replace_archive_base(&self, sequence: Sequence) -> Result<()> {
        if self.store.find_base_sequence()? != Some(sequence) {
            return Ok(());
        }
        match self
            .store
            .link_checkpoint(CHECKPOINT_DIRECTORY, ARCHIVE_DIRECTORY, sequence)
        {
            // A concurrent prune has removed the temporary link, and makes its own.
            Err(error) if error.is_not_found() => Ok(()),
            result => result,
        }
    }

    fn retire_obsolete_files(&self) -> Result<()> {
        let stable = self.store.find_stable_sequence()?;
        let sequences = self.store.list_checkpoints(CHECKPOINT_DIRECTORY)?;
        for (newer_count, &sequence) in sequences.iter().rev().enumerate() {
            if Some(sequence) < stable
                || (Some(sequence) > stable && newer_count >= UNSTABLE_COUNT_MAX)
            {
                let retired_path = format_path(CHECKPOINT_DIRECTORY, sequence.0, RETIRED_EXTENSION);
                self.store.rename_durably(
                    &format_checkpoint_path(CHECKPOINT_DIRECTORY, sequence),
                    &retired_path,
                )?;
            }
        }
        self.store.remove_other_proofs(CHECKPOINT_DIRECTORY, stable)
    }
}
