//! Fetching one stable checkpoint from several peers, one verified chunk at a time (rule K3).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::Rejection;
use super::outbox::{Outbox, Target};
use super::peers::Peers;
use crate::effect::Event;
use kestrel_protocol::checkpoint::{StableCheckpoint, compute_chunk_digest};
use kestrel_protocol::ids::{ReplicaId, Sequence};
use kestrel_protocol::message::peer::PeerMessage;

/// A peer's timeout doubles with each request that expires, at most this often. On a slow link each further request
/// would otherwise add a duplicate chunk to the backlog.
pub(super) const DOUBLING_COUNT_MAX: u32 = 5;

#[derive(Clone, Copy, Default)]
struct Source {
    requested_index: Option<u32>,
    /// When the request expires or, without one, when the peer may be asked again.
    ready_at: Duration,
    timeout: Duration,
    /// `timeout` after the peer's latest valid chunk.
    serving_until: Duration,
    /// It has answered its latest request without the chunk, or not within the longest timeout.
    has_failed: bool,
}

pub(super) struct Download {
    checkpoint: Arc<StableCheckpoint>,
    chunk_bytes: usize,
    snapshot: Vec<u8>,
    missing_indexes: BTreeSet<u32>,
    sources: BTreeMap<ReplicaId, Source>,
    /// When the download began, or last gained a chunk.
    progress_at: Duration,
}

impl Download {
    /// Begins to fetch the verified `checkpoint`.
    pub fn new(checkpoint: Arc<StableCheckpoint>, chunk_bytes: usize, outbox: &mut Outbox) -> Self {
        let manifest = &checkpoint.manifest;
        outbox.report_event(Event::StateTransferStarted(manifest.point.sequence));
        Self {
            chunk_bytes,
            snapshot: vec![0; manifest.snapshot_bytes as usize],
            missing_indexes: (0..manifest.chunk_digests.len() as u32).collect(),
            sources: BTreeMap::new(),
            progress_at: outbox.now.monotonic,
            checkpoint,
        }
    }

    pub fn get_sequence(&self) -> Sequence {
        self.checkpoint.manifest.point.sequence
    }

    pub fn get_progress_time(&self) -> Duration {
        self.progress_at
    }

    /// Returns whether a peer has sent a chunk within its timeout.
    pub fn is_progressing(&self, now: Duration) -> bool {
        self.sources
            .values()
            .any(|source| now < source.serving_until)
    }

    /// Counts the connected peers that serve the checkpoint, or whose answer may still be on its way.
    pub fn count_sources(&self, now: Duration) -> usize {
        let is_source = |source: &&Source| !source.has_failed || now < source.serving_until;
        self.sources.values().filter(is_source).count()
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
        let timeout_max = chunk_timeout * (1 << DOUBLING_COUNT_MAX);
        self.sources
            .retain(|id, _| peers.get_peer(*id).is_connected);
        for (id, peer) in peers.iter_others().filter(|(_, peer)| peer.is_connected) {
            let mut source = self.sources.get(&id).copied().unwrap_or_default();
            if now >= source.ready_at
                && let Some(index) = self.choose_index()
            {
                let has_expired = source.requested_index.is_some();
                if has_expired {
                    source.timeout *= 2;
                    source.has_failed |= source.timeout > timeout_max;
                }
                source.timeout = source.timeout.clamp(chunk_timeout, timeout_max);
                source.ready_at = now + source.timeout;
                // A chunk that is still on its way holds back its sender's heartbeats.
                if has_expired && !peer.is_reachable(now, chunk_timeout / 2) {
                    self.sources.insert(id, source);
                    continue;
                }
                source.requested_index = Some(index);
                self.sources.insert(id, source);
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

    /// Stores a valid chunk. After any other answer, `sender` is asked again after `retry_interval`.
    pub fn handle_chunk(
        &mut self,
        sender: ReplicaId,
        index: u32,
        data: &[u8],
        now: Duration,
        retry_interval: Duration,
    ) -> Result<(), Rejection> {
        let source = self
            .sources
            .get_mut(&sender)
            .ok_or(Rejection::Unsolicited)?;
        source
            .requested_index
            .take()
            .ok_or(Rejection::Unsolicited)?;

        let expected_digest = self.checkpoint.manifest.chunk_digests.get(index as usize);
        source.has_failed = expected_digest != Some(&compute_chunk_digest(data));
        if source.has_failed {
            source.ready_at = now + retry_interval;
            return if data.is_empty() {
                Ok(())
            } else {
                Err(Rejection::Malformed("a chunk does not match its manifest"))
            };
        }

        source.ready_at = now;
        source.serving_until = now + source.timeout;
        if self.missing_indexes.remove(&index) {
            self.progress_at = now;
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
