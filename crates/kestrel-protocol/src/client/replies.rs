//! Matches the replicas' replies, one batch at a time, and decides when they complete.
//!
//! Correct replicas that vote for one statement send a client identical bodies. So replies match when their statements
//! and bodies are equal, and no single outcome is decoded before the whole reply has completed.

use std::time::Duration;

use super::{Path, ReplicaSet};
use crate::cluster::Cluster;
use crate::crypto::Signature;
use crate::ids::ReplicaId;
use crate::message::client::ReplyBody;
use crate::message::consensus::{Certificate, Rank, Statement, Vote};
use crate::signed::{Signed, verify_signatures};

/// Bytes of incomplete replies kept per replica. The latest reply is kept whatever its size.
const REPLY_BYTES_PER_REPLICA_MAX: usize = 16 << 20;

/// Matching replies.
pub struct ReplyGroup {
    pub statement: Statement,
    pub body: ReplyBody,
    /// One per replica. They are verified only to build a certificate.
    signatures: Vec<(ReplicaId, Signature)>,
    /// The voters that have also sent a local commit that covers the statement.
    committed: ReplicaSet,
    /// When to send a certificate, if a quorum has voted and none was attempted since the last vote.
    certificate_deadline: Option<Duration>,
}

impl ReplyGroup {
    fn has_voter(&self, replica: ReplicaId) -> bool {
        self.signatures.iter().any(|(voter, _)| *voter == replica)
    }

    /// Applies the two completion rules. A certificate alone completes nothing.
    fn get_path(&self, cluster: &Cluster) -> Option<Path> {
        if self.signatures.len() == cluster.get_replica_count() {
            return Some(Path::Fast);
        }
        (self.committed.get_count() >= cluster.get_quorum_size()).then_some(Path::Commit)
    }

    /// Builds a certificate from the valid signatures. A matching reply may carry an invalid one.
    fn build_certificate(&self, cluster: &Cluster) -> Option<Certificate> {
        let (body, quorum_size) = (Vote(self.statement), cluster.get_quorum_size());
        let mut signatures = self.signatures.get(..quorum_size)?.to_vec();
        if !verify_signatures(cluster, &body, &signatures) {
            let valid = self
                .signatures
                .iter()
                .copied()
                .filter(|it| verify_signatures(cluster, &body, &[*it]));
            signatures = valid.take(quorum_size).collect();
        }
        signatures.sort_unstable_by_key(|(voter, _)| *voter);
        (signatures.len() == quorum_size).then_some(Certificate { body, signatures })
    }
}

#[derive(Clone, Copy, Default)]
struct Sender {
    local_commit: Option<Rank>,
    reply_count: usize,
    reply_bytes: usize,
}

fn covers(local_commit: Rank, statement: &Statement) -> bool {
    local_commit.view == statement.view && local_commit.sequence >= statement.point.sequence
}

/// The replies that have not completed. Each replica has its own memory budget, so a liar evicts only its own.
pub struct Replies {
    /// In order of first arrival.
    groups: Vec<ReplyGroup>,
    senders: Vec<Sender>,
    replies_per_replica_max: usize,
}

impl Replies {
    pub fn new(cluster: &Cluster, replies_per_replica_max: usize) -> Self {
        Self {
            groups: Vec::new(),
            senders: vec![Sender::default(); cluster.get_replica_count()],
            replies_per_replica_max,
        }
    }

    /// Adds the authenticated reply of `vote.signer`. If it makes a quorum, a certificate is due at `deadline`.
    pub fn add_reply(
        &mut self,
        cluster: &Cluster,
        vote: &Signed<Vote>,
        body: ReplyBody,
        deadline: Duration,
    ) {
        let (replica, statement) = (vote.signer, vote.body.0);
        let is_match = |group: &ReplyGroup| group.statement == statement && group.body == body;
        if self
            .groups
            .iter()
            .any(|group| group.has_voter(replica) && is_match(group))
        {
            return;
        }
        self.evict_replies(replica, body.0.len());
        let sender = &mut self.senders[replica.to_index()];
        sender.reply_count += 1;
        sender.reply_bytes += body.0.len();
        let index = self
            .groups
            .iter()
            .position(is_match)
            .unwrap_or(self.groups.len());
        if index == self.groups.len() {
            let signatures = Vec::with_capacity(cluster.get_replica_count());
            let committed = ReplicaSet::default();
            self.groups.push(ReplyGroup {
                statement,
                body,
                signatures,
                committed,
                certificate_deadline: None,
            });
        }
        let group = &mut self.groups[index];
        group.signatures.push((replica, vote.signature));
        if sender
            .local_commit
            .is_some_and(|local_commit| covers(local_commit, &statement))
        {
            group.committed.insert(replica);
        }
        if group.signatures.len() >= cluster.get_quorum_size() {
            group.certificate_deadline.get_or_insert(deadline);
        }
    }

    /// Withdraws the oldest replies of `replica` until its budget has room for one of `size` bytes.
    fn evict_replies(&mut self, replica: ReplicaId, size: usize) {
        let sender = &mut self.senders[replica.to_index()];
        while sender.reply_count >= self.replies_per_replica_max
            || sender.reply_bytes + size > REPLY_BYTES_PER_REPLICA_MAX
        {
            let Some(index) = self
                .groups
                .iter()
                .position(|group| group.has_voter(replica))
            else {
                return;
            };
            let group = &mut self.groups[index];
            group.signatures.retain(|(voter, _)| *voter != replica);
            group.committed.remove(replica);
            sender.reply_count -= 1;
            sender.reply_bytes -= group.body.0.len();
            if group.signatures.is_empty() {
                self.groups.remove(index);
            }
        }
    }

    pub fn add_local_commit(&mut self, replica: ReplicaId, rank: Rank) {
        let highest = &mut self.senders[replica.to_index()].local_commit;
        *highest = (*highest).max(Some(rank));
        for group in &mut self.groups {
            if covers(rank, &group.statement) && group.has_voter(replica) {
                group.committed.insert(replica);
            }
        }
    }

    /// Removes and returns the complete group of the lowest rank.
    pub fn take_complete(&mut self, cluster: &Cluster) -> Option<(ReplyGroup, Path)> {
        let complete = self
            .groups
            .iter()
            .enumerate()
            .filter_map(|(index, it)| Some((index, it.get_path(cluster)?)));
        let (index, path) =
            complete.min_by_key(|(index, _)| self.groups[*index].statement.get_rank())?;
        let group = self.groups.remove(index);
        release_budget(&mut self.senders, &group);
        Some((group, path))
    }

    /// Discards the groups that `is_needed` rejects.
    pub fn retain_groups(&mut self, is_needed: impl Fn(&ReplyGroup) -> bool) {
        for group in self.groups.extract_if(.., |group| !is_needed(group)) {
            release_budget(&mut self.senders, &group);
        }
    }

    pub fn get_certificate_deadline(&self) -> Option<Duration> {
        self.groups
            .iter()
            .filter_map(|group| group.certificate_deadline)
            .min()
    }

    /// Once a group is overdue, returns the highest certificate that the replies yield, which covers the earlier
    /// groups of its view too, and the replicas whose local commit for it is missing.
    pub fn take_due_certificate(
        &mut self,
        cluster: &Cluster,
        now: Duration,
    ) -> Option<(Certificate, ReplicaSet)> {
        self.get_certificate_deadline()
            .filter(|deadline| *deadline <= now)?;
        let mut candidates: Vec<_> = self
            .groups
            .iter_mut()
            .filter(|it| it.certificate_deadline.is_some())
            .collect();
        candidates
            .iter_mut()
            .for_each(|group| group.certificate_deadline = None);
        candidates.sort_by_key(|group| group.statement.get_rank());
        let all = ReplicaSet::from_count(cluster.get_replica_count());
        candidates.iter().rev().find_map(|group| {
            Some((
                group.build_certificate(cluster)?,
                all.subtract(group.committed),
            ))
        })
    }
}

fn release_budget(senders: &mut [Sender], group: &ReplyGroup) {
    for (voter, _) in &group.signatures {
        senders[voter.to_index()].reply_count -= 1;
        senders[voter.to_index()].reply_bytes -= group.body.0.len();
    }
}
