//! Matches the replicas' replies, one batch at a time, and decides when they complete (rules C1 and C2).
//!
//! Correct replicas that vote for one history send a client identical bodies. So replies match when their headers
//! and bodies are equal, and no single outcome is decoded before the whole reply has completed.

use bytes::Bytes;

use super::{Path, ReplicaSet};
use crate::cluster::Cluster;
use crate::ids::ReplicaId;
use crate::message::client::{ReplyBody, ReplyHeader};
use crate::message::consensus::Rank;
use crate::message::relay::PerReplica;

/// Matching replies. `A` is what is kept of each message: its MAC in a relay, and nothing in a client.
pub struct ReplyGroup<A> {
    pub header: ReplyHeader,
    pub body: ReplyBody,
    pub replies: PerReplica<(ReplicaId, A)>,
    /// Local commits that cover the batch, from replicas that have replied.
    pub local_commits: PerReplica<(ReplicaId, Rank, A)>,
    senders: ReplicaSet,
    committers: ReplicaSet,
}

impl<A: Copy> ReplyGroup<A> {
    /// Applies the two completion rules.
    fn get_path(&self, cluster: &Cluster) -> Option<Path> {
        if self.senders.get_count() == cluster.get_replica_count() {
            return Some(Path::Fast);
        }
        (self.committers.get_count() >= cluster.get_quorum_size()).then_some(Path::Commit)
    }

    fn add_local_commit(&mut self, replica: ReplicaId, rank: Rank, attachment: A) {
        let is_covering =
            rank.view == self.header.view && rank.sequence >= self.header.point.sequence;
        if is_covering && self.senders.contains(replica) && !self.committers.contains(replica) {
            self.committers.insert(replica);
            self.local_commits.push((replica, rank, attachment));
        }
    }

    fn remove_sender(&mut self, replica: ReplicaId) {
        self.senders.remove(replica);
        self.committers.remove(replica);
        self.replies.retain(|(sender, _)| *sender != replica);
        self.local_commits.retain(|(sender, ..)| *sender != replica);
    }
}

#[derive(Clone, Copy)]
struct Sender<A> {
    local_commit: Option<(Rank, A)>,
    reply_count: usize,
    reply_bytes: usize,
}

/// How many incomplete replies are kept per replica. The latest reply is kept whatever its size.
#[derive(Clone, Copy)]
pub struct ReplyLimits {
    pub reply_count_max: usize,
    pub reply_bytes_max: usize,
}

/// The replies that have not completed. Each replica has its own memory budget, so a liar evicts only its own.
pub struct Replies<A> {
    /// In order of first arrival.
    groups: Vec<ReplyGroup<A>>,
    senders: Vec<Sender<A>>,
    limits: ReplyLimits,
}

impl<A: Copy> Replies<A> {
    pub fn new(cluster: &Cluster, limits: ReplyLimits) -> Self {
        let sender = Sender {
            local_commit: None,
            reply_count: 0,
            reply_bytes: 0,
        };
        Self {
            groups: Vec::new(),
            senders: vec![sender; cluster.get_replica_count()],
            limits,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    pub fn has_group(&self, header: &ReplyHeader) -> bool {
        self.groups.iter().any(|group| group.header == *header)
    }

    pub fn get_reply_count(&self, replica: ReplicaId) -> usize {
        self.senders[replica.to_index()].reply_count
    }

    /// Returns the size of the replies that are kept for `replica`.
    pub fn get_reply_bytes(&self, replica: ReplicaId) -> usize {
        self.senders[replica.to_index()].reply_bytes
    }

    fn find_index(&self, header: &ReplyHeader, body: &[u8]) -> Option<usize> {
        self.groups
            .iter()
            .rposition(|group| group.header == *header && group.body.0 == body)
    }

    pub fn add_reply(
        &mut self,
        replica: ReplicaId,
        header: ReplyHeader,
        body: &[u8],
        attachment: A,
    ) {
        // A correct replica has one reply per batch. Further ones would each be compared with every later body.
        let is_repeated =
            |group: &ReplyGroup<A>| group.header == header && group.senders.contains(replica);
        if self.groups.iter().any(is_repeated) {
            return;
        }
        self.evict_replies(replica, body.len());

        let index = self.find_index(&header, body).unwrap_or_else(|| {
            self.groups.push(ReplyGroup {
                header,
                body: ReplyBody(Bytes::copy_from_slice(body)),
                replies: PerReplica::new(),
                local_commits: PerReplica::new(),
                senders: ReplicaSet::default(),
                committers: ReplicaSet::default(),
            });
            self.groups.len() - 1
        });
        let group = &mut self.groups[index];
        group.senders.insert(replica);
        group.replies.push((replica, attachment));

        let sender = &mut self.senders[replica.to_index()];
        sender.reply_count += 1;
        sender.reply_bytes += body.len();
        if let Some((rank, attachment)) = sender.local_commit {
            group.add_local_commit(replica, rank, attachment);
        }
    }

    /// Withdraws the oldest replies of `replica` until its budget admits one of `size` bytes.
    fn evict_replies(&mut self, replica: ReplicaId, size: usize) {
        loop {
            let sender = &self.senders[replica.to_index()];
            let has_capacity = sender.reply_count < self.limits.reply_count_max
                && sender.reply_bytes + size <= self.limits.reply_bytes_max;
            if has_capacity || !self.evict_oldest(replica) {
                return;
            }
        }
    }

    /// Withdraws every reply and local commit of `replica`.
    pub fn remove_sender(&mut self, replica: ReplicaId) {
        while self.evict_oldest(replica) {}
        self.senders[replica.to_index()].local_commit = None;
    }

    /// Withdraws the oldest reply of `replica`. Returns false if it has none.
    pub fn evict_oldest(&mut self, replica: ReplicaId) -> bool {
        let Some(index) = self
            .groups
            .iter()
            .position(|group| group.senders.contains(replica))
        else {
            return false;
        };
        let group = &mut self.groups[index];
        group.remove_sender(replica);

        let sender = &mut self.senders[replica.to_index()];
        sender.reply_count -= 1;
        sender.reply_bytes -= group.body.0.len();
        if group.replies.is_empty() {
            self.groups.remove(index);
        }
        true
    }

    pub fn add_local_commit(&mut self, replica: ReplicaId, rank: Rank, attachment: A) {
        let highest = &mut self.senders[replica.to_index()].local_commit;
        if highest.is_none_or(|(highest_rank, _)| highest_rank < rank) {
            *highest = Some((rank, attachment));
        }
        for group in &mut self.groups {
            group.add_local_commit(replica, rank, attachment);
        }
    }

    /// Removes and returns the complete group of the lowest rank.
    pub fn take_complete(&mut self, cluster: &Cluster) -> Option<(ReplyGroup<A>, Path)> {
        let groups = self.groups.iter().enumerate();
        let complete = groups.filter_map(|(index, group)| {
            Some((group.header.get_rank(), index, group.get_path(cluster)?))
        });
        let (_, index, path) = complete.min_by_key(|(rank, ..)| *rank)?;

        let group = self.groups.remove(index);
        release_budget(&mut self.senders, &group);
        Some((group, path))
    }

    /// Discards the groups that `is_needed` rejects.
    pub fn retain_groups(&mut self, is_needed: impl Fn(&ReplyGroup<A>) -> bool) {
        for group in self.groups.extract_if(.., |group| !is_needed(group)) {
            release_budget(&mut self.senders, &group);
        }
    }
}

fn release_budget<A>(senders: &mut [Sender<A>], group: &ReplyGroup<A>) {
    for (replica, _) in &group.replies {
        senders[replica.to_index()].reply_count -= 1;
        senders[replica.to_index()].reply_bytes -= group.body.0.len();
    }
}
