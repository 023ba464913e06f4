//! Checkpoints: snapshots of final state, divided into chunks that can be verified one by one.

use serde::{Deserialize, Serialize};

use crate::batch::HistoryPoint;
use crate::crypto::{Digest, Domain};
use crate::signed::{Quorum, Signable};

/// Describes the engine snapshot after the history `point`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub point: HistoryPoint,
    pub snapshot_bytes: u64,
    pub chunk_digests: Vec<Digest>,
}

impl Manifest {
    pub fn new(point: HistoryPoint, snapshot: &[u8], chunk_bytes: usize) -> Self {
        let chunk_digests = snapshot
            .chunks(chunk_bytes)
            .map(compute_chunk_digest)
            .collect();
        Self {
            point,
            snapshot_bytes: snapshot.len() as u64,
            chunk_digests,
        }
    }

    pub fn to_vote(&self) -> CheckpointVote {
        CheckpointVote {
            point: self.point,
            manifest_digest: Digest::from_value(Domain::Manifest, self),
        }
    }
}

pub fn compute_chunk_digest(chunk: &[u8]) -> Digest {
    Digest::from_parts(Domain::Chunk, &[chunk])
}

/// States that the signer has stored this checkpoint durably.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointVote {
    pub point: HistoryPoint,
    pub manifest_digest: Digest,
}

impl Signable for CheckpointVote {
    const DOMAIN: Domain = Domain::Checkpoint;
}

/// Makes a checkpoint stable (rule K2).
pub type CheckpointProof = Quorum<CheckpointVote>;

/// What a lagging replica needs to fetch a stable checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StableCheckpoint {
    pub manifest: Manifest,
    pub proof: CheckpointProof,
}
