//! State transfer: choosing which of the offered checkpoints to download (rule K3).
//!
//! A proof does not show that any correct replica still holds its checkpoint. Only `f + 1` peers that serve it do.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::Rejection;
use super::consensus::Consensus;
use super::download::{DOUBLING_COUNT_MAX, Download};
use super::outbox::Outbox;
use super::peers::Peers;
use kestrel_protocol::checkpoint::StableCheckpoint;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{ReplicaId, Sequence};

/// A peer's offer of a checkpoint that a quorum has signed.
pub(super) struct Offer {
    sender: ReplicaId,
    checkpoint: Arc<StableCheckpoint>,
}

impl Offer {
    pub fn verify(
        sender: ReplicaId,
        checkpoint: Arc<StableCheckpoint>,
        cluster: &Cluster,
        consensus: &Consensus,
    ) -> Result<Self, Rejection> {
        let number = checkpoint.proof.find_configuration(cluster);
        if checkpoint.manifest.to_vote() != checkpoint.proof.body
            || number.is_none_or(|number| consensus.is_proof_superseded(&checkpoint.proof, number))
        {
            return Err(Rejection::InvalidSignature);
        }
        Ok(Self { sender, checkpoint })
    }

    fn get_sequence(&self) -> Sequence {
        self.checkpoint.manifest.point.sequence
    }
}

pub(super) struct Transfer {
    pub download: Download,
    chunk_bytes: usize,
    fault_limit: usize,
    /// The peer whose offer `download` follows.
    offerer: ReplicaId,
    /// Each peer's latest offer that has not been followed.
    offers: BTreeMap<ReplicaId, Offer>,
    /// The newest checkpoint that has been tried.
    highest_sequence: Sequence,
    /// Downloads that were abandoned for lack of progress. Each beyond `f` doubles the time that the next one gets.
    stall_count: u32,
    started_at: Duration,
}

impl Transfer {
    pub fn new(offer: Offer, cluster: &Cluster, outbox: &mut Outbox) -> Self {
        let chunk_bytes = cluster.get_limits().checkpoint_chunk_bytes;
        Self {
            highest_sequence: offer.get_sequence(),
            download: Download::new(offer.checkpoint, chunk_bytes, outbox),
            chunk_bytes,
            fault_limit: cluster.get_fault_limit(),
            offerer: offer.sender,
            offers: BTreeMap::new(),
            stall_count: 0,
            started_at: outbox.now.monotonic,
        }
    }

    /// Returns whether `f + 1` peers serve the download. It is then never replaced, because starting again at each
    /// checkpoint might never end.
    fn is_served(&self, now: Duration) -> bool {
        self.download.count_sources(now) > self.fault_limit
    }

    /// Returns whether the log is to be fetched too, because no correct peer may hold any offered checkpoint.
    pub fn needs_log(&self, now: Duration, chunk_timeout: Duration) -> bool {
        !self.is_served(now)
            && now >= self.started_at + chunk_timeout * (self.fault_limit as u32 + 1)
    }

    /// Follows an offer that is newer than all that were tried, unless the download progresses. Liars can serve one
    /// slowly, so that does not count once `f + 1` peers have offered newer ones.
    pub fn handle_offer(&mut self, offer: Offer, outbox: &mut Outbox) {
        let now = outbox.now.monotonic;
        let (sender, sequence) = (offer.sender, offer.get_sequence());
        self.offers.insert(sender, offer);

        let is_newer = |offer: &&Offer| offer.get_sequence() > self.download.get_sequence();
        let is_obsolete = self.offers.values().filter(is_newer).count() > self.fault_limit;
        if sequence > self.highest_sequence
            && !self.is_served(now)
            && (is_obsolete || !self.download.is_progressing(now))
        {
            self.follow_offer(sender, outbox);
        }
    }

    /// Requests chunks. A stalled download gives way to the next peer's offer, in turn, so that no liar chooses it.
    pub fn poll(
        &mut self,
        peers: &Peers,
        final_sequence: Sequence,
        chunk_timeout: Duration,
        outbox: &mut Outbox,
    ) {
        let now = outbox.now.monotonic;
        self.download.request_chunks(peers, chunk_timeout, outbox);

        let doubling_count = self.stall_count.saturating_sub(self.fault_limit as u32);
        let stall_timeout = chunk_timeout * (1 << doubling_count.min(DOUBLING_COUNT_MAX));
        if self.is_served(now) || now < self.download.get_progress_time() + stall_timeout {
            return;
        }
        let alternatives = self.offers.values().filter(|offer| {
            offer.get_sequence() > final_sequence
                && offer.get_sequence() != self.download.get_sequence()
        });
        let senders = alternatives.map(|offer| offer.sender);
        if let Some(sender) = senders.min_by_key(|sender| (*sender <= self.offerer, *sender)) {
            self.stall_count = self.stall_count.saturating_add(1);
            self.follow_offer(sender, outbox);
        }
    }

    fn follow_offer(&mut self, sender: ReplicaId, outbox: &mut Outbox) {
        let offer = self
            .offers
            .remove(&sender)
            .expect("the sender has made an offer");
        self.highest_sequence = self.highest_sequence.max(offer.get_sequence());
        self.offerer = sender;
        self.download = Download::new(offer.checkpoint, self.chunk_bytes, outbox);
    }
}
