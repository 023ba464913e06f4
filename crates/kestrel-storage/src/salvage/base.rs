//! Selects and assembles the checkpoint from which a recovery starts.

use std::collections::BTreeMap;

use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::checkpoint::{CheckpointProof, Manifest, compute_chunk_digest};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::Sequence;
use serde_bytes::ByteBuf;

use super::copies::{COPY_COUNT_MAX, DamagedCopies};
use super::format::{Holders, ItemKey, SalvageFile, Trust};
use crate::checkpoint::file::Checkpoint;

#[derive(Default)]
pub(super) struct Base {
    /// `None` stands for the genesis state.
    pub checkpoint: Option<Checkpoint>,
    pub proof: Option<CheckpointProof>,
    /// The newest checkpoint that certainly existed, whether or not its chunks survive.
    pub newest_point: Option<HistoryPoint>,
    /// The newest checkpoint that too few replicas claim.
    pub unvouched: Option<(Sequence, Holders)>,
}

#[derive(Default)]
struct Candidate {
    manifest: Option<Manifest>,
    proof: Option<CheckpointProof>,
    holders: Holders,
}

/// Returns the checkpoints that `files` name, by history and manifest digest.
fn collect_candidates(
    cluster: &Cluster,
    files: &[SalvageFile],
) -> BTreeMap<(HistoryPoint, Digest), Candidate> {
    let mut candidates = BTreeMap::<_, Candidate>::new();
    for file in files {
        for manifest in &file.summary.manifests {
            let vote = manifest.to_vote();
            let candidate = candidates
                .entry((vote.point, vote.manifest_digest))
                .or_default();
            candidate.manifest.get_or_insert_with(|| manifest.clone());
            candidate.holders.insert(file.replica);
        }
        for proof in file
            .summary
            .checkpoint_proofs
            .iter()
            .filter(|proof| proof.has_correct_signer(cluster))
        {
            let key = (proof.body.point, proof.body.manifest_digest);
            candidates.entry(key).or_default().proof = Some(proof.clone());
        }
    }
    candidates
}

/// Returns the newest vouched checkpoint of which every chunk can be restored.
pub(super) fn select_base(cluster: &Cluster, files: &mut [SalvageFile], trust: Trust) -> Base {
    let mut base = Base::default();
    for ((point, _), candidate) in collect_candidates(cluster, files).into_iter().rev() {
        if candidate.proof.is_none() && !trust.is_vouched(candidate.holders) {
            base.unvouched
                .get_or_insert((point.sequence, candidate.holders));
            continue;
        }
        base.newest_point.get_or_insert(point);

        if let Some(manifest) = candidate.manifest
            && let Some(snapshot) = assemble_snapshot(cluster, files, &manifest)
        {
            base.checkpoint = Some(Checkpoint { manifest, snapshot });
            base.proof = candidate.proof;
            break;
        }
    }
    base
}

fn assemble_snapshot(
    cluster: &Cluster,
    files: &mut [SalvageFile],
    manifest: &Manifest,
) -> Option<Vec<u8>> {
    let chunk_bytes = cluster.get_limits().checkpoint_chunk_bytes as u64;
    let mut snapshot = Vec::new();
    for (index, digest) in (0..).zip(&manifest.chunk_digests) {
        let key = ItemKey::Chunk {
            sequence: manifest.point.sequence,
            index,
        };
        let length = (manifest.snapshot_bytes - snapshot.len() as u64).min(chunk_bytes);
        snapshot.extend(restore_chunk(files, key, length as usize, digest)?);
    }
    Some(snapshot)
}

/// Returns the first copy of a chunk that matches `digest`, or else a majority of the copies that does.
fn restore_chunk(
    files: &mut [SalvageFile],
    key: ItemKey,
    length: usize,
    digest: &Digest,
) -> Option<Vec<u8>> {
    let is_correct = |chunk: &Vec<u8>| compute_chunk_digest(chunk) == *digest;
    let mut copies = DamagedCopies::default();
    for file in files {
        let entries: Vec<_> = file
            .find_entries(key)
            .iter()
            .copied()
            .take(COPY_COUNT_MAX)
            .collect();
        for entry in entries {
            let Some(mut copy) = file.read_item(entry).map(ByteBuf::into_vec) else {
                continue;
            };
            copy.resize(length, 0);
            if is_correct(&copy) {
                return Some(copy);
            }
            copies.add_copy(file.replica, copy);
        }
    }
    copies.merge_copies(|merged| Some(merged).filter(is_correct))
}
