//! State transfer: fetching a stable checkpoint from several peers, one verified chunk at a time (rule K3).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::Rejection;
use super::consensus::Consensus;
use super::outbox::{Outbox, Target};
use super::peers::Peers;
use kestrel_protocol::checkpoint::{StableCheckpoint, compute_chunk_digest};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{ReplicaId, Sequence};
use kestrel_protocol::message::peer::PeerMessage;

#[derive(Clone, Copy, Default)]
struct Source {
    requested_index: Option<u32>,
    /// When the request expires or, without one, when the peer may be asked again.
    ready_at: Duration,
    /// The peer has answered its latest request with the chunk.
    is_serving: bool,
    has_answered: bool,
}

pub(super) struct Transfer {
    checkpoint: Arc<StableCheckpoint>,
    chunk_bytes: usize,
    snapshot: Vec<u8>,
    missing_indexes: BTreeSet<u32>,
    sources: BTreeMap<ReplicaId, Source>,
    started_at: Duration,
}

impl Transfer {
    /// Begins to fetch `checkpoint`, if a quorum has signed it.
    pub fn new(
        checkpoint: Arc<StableCheckpoint>,
        cluster: &Cluster,
        consensus: &Consensus,
        now: Duration,
    ) -> Result<Self, Rejection> {
        let manifest = &checkpoint.manifest;
        let number = checkpoint.proof.find_configuration(cluster);
        if manifest.to_vote() != checkpoint.proof.body
            || number.is_none_or(|number| consensus.is_proof_superseded(&checkpoint.proof, number))
        {
            return Err(Rejection::InvalidSignature);
        }

        Ok(Self {
            chunk_bytes: cluster.get_limits().checkpoint_chunk_bytes,
            snapshot: vec![0; manifest.snapshot_bytes as usize],
            missing_indexes: (0..manifest.chunk_digests.len() as u32).collect(),
            sources: BTreeMap::new(),
            started_at: now,
            checkpoint,
        })
    }

    pub fn get_sequence(&self) -> Sequence {
        self.checkpoint.manifest.point.sequence
    }

    /// Returns whether an offer of the checkpoint at `sequence` replaces this transfer.
    ///
    /// Only a newer one does, so a liar's obsolete offers cost one retry each. It does so unless `f + 1` peers, and so
    /// a correct one, still serve this one: starting again at each checkpoint might never end.
    pub fn is_replaced_by(
        &self,
        sequence: Sequence,
        now: Duration,
        chunk_timeout: Duration,
        cluster: &Cluster,
    ) -> bool {
        let sources = self.sources.values();
        let is_undecided =
            |source: &Source| !source.has_answered && now < self.started_at + chunk_timeout;
        let source_count = sources
            .filter(|source| source.is_serving || is_undecided(source))
            .count();
        sequence > self.get_sequence() && source_count <= cluster.get_fault_limit()
    }

    /// Prefers a chunk that no peer has been asked for. The last ones are asked of several, so that a silent peer
    /// does not delay the end.
    fn choose_index(&self) -> Option<u32> {
        let is_requested = |index: u32| {
            self.sources
                .values()
                .any(|source| source.requested_index == Some(index))
        };
        let unrequested = self
            .missing_indexes
            .iter()
            .find(|index| !is_requested(**index));
        unrequested.or(self.missing_indexes.first()).copied()
    }

    pub fn request_chunks(&mut self, peers: &Peers, chunk_timeout: Duration, outbox: &mut Outbox) {
        let now = outbox.now.monotonic;
        for (id, _) in peers.iter_others().filter(|(_, peer)| peer.is_connected) {
            let source = self.sources.get(&id).copied().unwrap_or_default();
            if now >= source.ready_at
                && let Some(index) = self.choose_index()
            {
                let is_serving = source.is_serving && source.requested_index.is_none();
                self.sources.insert(
                    id,
                    Source {
                        requested_index: Some(index),
                        ready_at: now + chunk_timeout,
                        is_serving,
                        ..source
                    },
                );
                outbox.send(
                    Target::One(id),
                    PeerMessage::ChunkRequest {
                        sequence: self.get_sequence(),
                        index,
                    },
                );
            }
        }
    }

    /// Stores a valid chunk. After any other answer, `sender` is asked again at `retry_at`.
    pub fn handle_chunk(
        &mut self,
        sender: ReplicaId,
        index: u32,
        data: &[u8],
        retry_at: Duration,
    ) -> Result<(), Rejection> {
        let source = self
            .sources
            .get_mut(&sender)
            .ok_or(Rejection::Unsolicited)?;
        source
            .requested_index
            .take()
            .ok_or(Rejection::Unsolicited)?;
        source.has_answered = true;

        let expected_digest = self.checkpoint.manifest.chunk_digests.get(index as usize);
        source.is_serving = expected_digest == Some(&compute_chunk_digest(data));
        if !source.is_serving {
            source.ready_at = retry_at;
            return if data.is_empty() {
                Ok(())
            } else {
                Err(Rejection::Malformed("a chunk does not match its manifest"))
            };
        }

        source.ready_at = Duration::ZERO;
        if self.missing_indexes.remove(&index) {
            let offset = index as usize * self.chunk_bytes;
            let range = self.snapshot.get_mut(offset..offset + data.len());
            range
                .ok_or(Rejection::Malformed("a chunk lies outside its snapshot"))?
                .copy_from_slice(data);
        }
        Ok(())
    }

    pub fn is_complete(&self) -> bool {
        self.missing_indexes.is_empty()
    }

    pub fn into_parts(self) -> (Arc<StableCheckpoint>, Vec<u8>) {
        (self.checkpoint, self.snapshot)
    }

    pub fn describe_wait(&self) -> String {
        format!(
            "{} of {} chunks of the checkpoint at sequence {}",
            self.missing_indexes.len(),
            self.checkpoint.manifest.chunk_digests.len(),
            self.get_sequence()
        )
    }
}
