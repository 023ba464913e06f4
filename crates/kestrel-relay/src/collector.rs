//! Collects one client's replies until they complete. It has no I/O, and the simulator runs it too.

use kestrel_protocol::client::{Path, ReplicaSet, Replies, ReplyGroup, ReplyLimits};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::Mac;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::message::client::ReplyHeader;
use kestrel_protocol::message::consensus::Rank;

/// The count is twice the largest speculation window. The relay also limits each replica's total over all clients.
const REPLY_LIMITS: ReplyLimits = ReplyLimits {
    reply_count_max: 1024,
    reply_bytes_max: 8 << 20,
};
/// What each incomplete reply counts as toward that total, besides its body.
pub const REPLY_OVERHEAD_BYTES: usize = 512;
pub struct ReplyCollector {
    replies: Replies<Mac>,
    completed_rank: Rank,
    /// Replicas whose messages the client could not authenticate.
    distrusted: ReplicaSet,
}

impl ReplyCollector {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            replies: Replies::new(cluster, REPLY_LIMITS),
            completed_rank: Rank::default(),
            distrusted: ReplicaSet::default(),
        }
    }

    pub fn add_reply(&mut self, replica: ReplicaId, header: ReplyHeader, body: &[u8], mac: Mac) {
        let is_needed = header.get_rank() > self.completed_rank || self.replies.has_group(&header);
        if is_needed && !self.distrusted.contains(replica) {
            self.replies.add_reply(replica, header, body, mac);
        }
    }

    pub fn add_local_commit(&mut self, replica: ReplicaId, rank: Rank, mac: Mac) {
        if !self.replies.is_empty() && !self.distrusted.contains(replica) {
            self.replies.add_local_commit(replica, rank, mac);
        }
    }

    pub fn has_incomplete_replies(&self) -> bool {
        !self.replies.is_empty()
    }

    /// Returns what the incomplete replies of `replica` count as.
    pub fn get_held_bytes(&self, replica: ReplicaId) -> usize {
        self.replies.get_reply_bytes(replica)
            + REPLY_OVERHEAD_BYTES * self.replies.get_reply_count(replica)
    }

    pub fn drop_replies(&mut self, replica: ReplicaId) {
        while self.replies.evict_oldest(replica) {}
    }

    /// Forgets what the previous holder of `replica` has sent.
    pub fn forget_replica(&mut self, replica: ReplicaId) {
        self.replies.remove_sender(replica);
        self.distrusted.remove(replica);
    }

    pub fn distrust_replica(&mut self, replica: ReplicaId) {
        self.distrusted.insert(replica);
        self.drop_replies(replica);
    }

    /// Removes a reply that the client's own rules complete, and returns it with only the MACs that the client needs.
    /// The relay cannot check MACs, so this only predicts the completion.
    pub fn take_complete_reply(&mut self, cluster: &Cluster) -> Option<ReplyGroup<Mac>> {
        let (mut group, path) = self.replies.take_complete(cluster)?;
        let header = group.header;
        self.completed_rank = self.completed_rank.max(header.get_rank());
        match path {
            Path::Fast => group.local_commits.clear(),
            Path::Commit => group.replies.retain(|(replica, _)| {
                let mut local_commits = group.local_commits.iter();
                local_commits.any(|(committer, ..)| committer == replica)
            }),
        }

        // A quorum has answered this batch, so other replies to it and those of earlier views never complete.
        self.replies.retain_groups(|other| {
            other.header.view >= header.view && other.header.get_rank() != header.get_rank()
        });
        Some(group)
    }
}
