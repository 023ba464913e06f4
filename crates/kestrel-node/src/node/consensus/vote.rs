//! Checking a batch, storing and executing it, and voting for it (rules O3 and O6).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::signing::UnsignedStatement;
use super::timestamps::TimestampRule;
use super::{Consensus, Notice};
use crate::batch_tree::PathError;
use crate::effect::Suspicion;
use crate::node::outbox::{Outbox, Target};
use kestrel_protocol::batch::{Batch, BatchKind, HistoryPoint};
use kestrel_protocol::ids::{ReplicaId, Timestamp};
use kestrel_protocol::message::client::ReplyHeader;
use kestrel_protocol::message::consensus::{Stored, Vote};
use kestrel_protocol::message::peer::{INVALID_MAC_CLIENT_COUNT_MAX, PeerMessage};
use kestrel_protocol::record::Record;

#[derive(PartialEq, Eq)]
enum Verdict {
    Valid,
    /// The timestamp is too far from the clocks or this replica's certificate, or a client's registration may still be
    /// executing. The batch is checked again, and can be adopted with a certificate.
    Undecided,
    Invalid,
}

impl Consensus {
    /// Returns whether the voted chain may grow by a batch of `batch_bytes` (rule O6).
    pub(super) fn can_extend_chain(&self, batch_bytes: usize) -> bool {
        let limits = self.identity.cluster.get_limits();
        let base = self
            .get_final_sequence()
            .min(self.get_certified().point.sequence);
        let speculative_bytes = self.chain.get_speculative_bytes();
        self.is_voting()
            && self.is_active()
            && self.chain.get_issued_point() == self.get_tip()
            && self.get_tip().sequence.0 - base.0 < limits.speculation_window
            && (speculative_bytes == 0
                || speculative_bytes + batch_bytes <= limits.speculation_bytes_max)
    }

    /// Rule O3: a vote leaves before it is durable, so in its start view a process votes only for certified batches.
    /// So does one that has halted the view (rule O7).
    pub fn can_vote_on_proposals(&self) -> bool {
        self.can_extend_chain(0) && !self.current.is_halted && !self.is_in_start_view()
    }

    /// Returns whether the window has capacity for a proposal of `batch_bytes`.
    pub fn can_vote_on_batch(&self, batch_bytes: usize) -> bool {
        self.can_vote_on_proposals() && self.can_extend_chain(batch_bytes)
    }

    /// Returns the history of the first header past the voted chain.
    pub fn find_next_header(&self) -> Option<HistoryPoint> {
        let mut later_proposals = self
            .current
            .proposals
            .range(self.get_tip().sequence.next()..);
        later_proposals
            .next()
            .map(|(_, received)| received.header.body.compute_point())
    }

    /// Extends the voted chain toward the pending certificate, and then along the primary's proposals.
    pub(super) fn vote_on_held_batches(&mut self, outbox: &mut Outbox) {
        self.vote_on_certified_batches(outbox);

        while self.can_vote_on_proposals()
            && let Some(ordered) = self.find_next_header()
        {
            let path = match self.chain.tree.find_path(self.get_tip(), ordered) {
                Ok(path) => path,
                Err(PathError::Missing(_)) => return,
                Err(PathError::Conflicting) => {
                    return self.halt_view(Suspicion::InvalidProposal, outbox);
                }
            };
            if !self.verify_header(ordered.sequence) {
                return self.halt_view(Suspicion::InvalidProposal, outbox);
            }
            for batch in path {
                if !self.can_extend_chain(batch.get_size()) || self.is_congested(outbox) {
                    return;
                }
                match self.check_proposal(&batch, outbox) {
                    Verdict::Valid => self.cast_vote(batch, outbox),
                    Verdict::Undecided => return,
                    Verdict::Invalid => return self.halt_view(Suspicion::InvalidProposal, outbox),
                }
            }
        }
    }

    /// Voting for certified batches, rather than adopting them, gives their clients this replica's replies.
    pub(super) fn vote_on_certified_batches(&mut self, outbox: &mut Outbox) {
        let Some(certificate) = &self.current.pending_certificate else {
            return;
        };
        let path = self
            .chain
            .tree
            .find_path(self.get_tip(), certificate.body.0.point);
        for batch in path.unwrap_or_default() {
            if !self.can_extend_chain(batch.get_size()) {
                return;
            }
            self.cast_vote(batch, outbox);
        }
    }

    pub(super) fn create_timestamp_rule(
        &self,
        parent: &HistoryPoint,
        outbox: &Outbox,
    ) -> TimestampRule {
        TimestampRule {
            parent: self.chain.get_timestamp(parent),
            certified: self.chain.get_checked_time(&self.get_certified().point),
            clock: outbox.now.wall,
            skew_max_us: self.identity.cluster.get_limits().clock_skew_max_us,
        }
    }

    pub fn note_peer_clock(&mut self, peer: ReplicaId, clock: Timestamp, now: Duration) {
        self.peer_clocks.note_reading(peer, clock, now);
    }

    /// Rule F4: returns whether a batch may have `timestamp` by a quorum of clocks, this replica's included.
    pub(super) fn is_time_confirmed(
        &self,
        rule: TimestampRule,
        timestamp: Timestamp,
        is_empty: bool,
        outbox: &Outbox,
    ) -> bool {
        let accepts =
            |&clock: &Timestamp| TimestampRule { clock, ..rule }.is_acceptable(timestamp, is_empty);
        let peer_clocks = self.peer_clocks.iter_estimates(outbox.now.monotonic);
        !rule.needs_clock_check(timestamp)
            && accepts(&rule.clock)
            && 1 + peer_clocks.filter(accepts).count() >= self.identity.cluster.get_quorum_size()
    }

    fn check_proposal(&mut self, batch: &Batch, outbox: &mut Outbox) -> Verdict {
        let rule = self.create_timestamp_rule(&batch.parent, outbox);
        let is_empty = batch.envelopes.is_empty();
        let is_time_valid = match batch.kind {
            BatchKind::PROPOSED => self.is_time_confirmed(rule, batch.timestamp, is_empty, outbox),
            BatchKind::ClockCheck { time, is_second }
                if is_empty && batch.timestamp == rule.parent =>
            {
                self.current.has_refused_clock_check |= !rule.is_acceptable(time, true);
                !self.current.has_refused_clock_check
                    && (!is_second || rule.is_near_certificate(time))
            }
            _ => return Verdict::Invalid,
        };
        if !is_time_valid {
            return Verdict::Undecided;
        }
        self.authenticate_envelopes(batch, outbox)
    }

    /// Rules A2 and M7: each envelope needs a valid MAC for this replica or, failing that, a valid signature.
    fn authenticate_envelopes(&self, batch: &Batch, outbox: &mut Outbox) -> Verdict {
        let received = self.current.proposals.get(&batch.get_sequence());
        if received.is_some_and(|received| {
            received.has_valid_macs && received.header.body.batch_digest == batch.get_digest()
        }) {
            return Verdict::Valid;
        }
        let macs = received.map_or(&[][..], |received| &received.macs);
        let entries = self.directory.read_entries();
        let cluster = &self.identity.cluster;

        let get_key = |profile| cluster.get_client_key(profile, self.get_view());
        let mut unauthenticated = Vec::new();
        let mut invalid_mac_counts = BTreeMap::<_, u16>::new();
        for (index, envelope) in batch.envelopes.iter().enumerate() {
            let entry = entries.get(&envelope.get_client());
            if entry.zip(macs.get(index)).is_some_and(|(entry, mac)| {
                entry.is_mac_valid(envelope, mac, self.get_view(), cluster)
            }) {
                continue;
            }

            if entry.is_some() && !macs.is_empty() {
                *invalid_mac_counts.entry(envelope.get_client()).or_default() += 1;
            }
            let profile = entry.map(|entry| &entry.profile);
            match profile.or_else(|| self.chain.find_unsettled_client(envelope.get_client())) {
                Some(profile) => unauthenticated.push((envelope, get_key(profile))),
                None if self.chain.get_unexecuted_count() > 0 => return Verdict::Undecided,
                None => return Verdict::Invalid,
            }
        }

        if !invalid_mac_counts.is_empty() {
            let counts = invalid_mac_counts
                .into_iter()
                .take(INVALID_MAC_CLIENT_COUNT_MAX);
            outbox.send(
                Target::One(self.get_primary()),
                PeerMessage::InvalidMacs(counts.collect()),
            );
        }
        let checks: Vec<_> = (unauthenticated.iter())
            .map(|(envelope, key)| envelope.get_signature_check(cluster, key))
            .collect();
        if checks.is_empty() || cluster.verifier.verify_all(&checks) {
            Verdict::Valid
        } else {
            Verdict::Invalid
        }
    }

    pub(super) fn cast_vote(&mut self, batch: Arc<Batch>, outbox: &mut Outbox) {
        self.current.unsigned_votes.push(batch.get_point());
        self.record_vote(batch, outbox);
    }

    /// Writes and executes `batch`. The replies leave once the write is durable, and the vote may leave before.
    pub(super) fn record_vote(&mut self, batch: Arc<Batch>, outbox: &mut Outbox) {
        let header = ReplyHeader {
            view: self.get_view(),
            point: batch.get_point(),
        };
        self.store_batch(&batch, outbox);
        self.log.append(
            Record::Voted {
                batch_digest: batch.get_digest(),
            },
            outbox,
        );

        let received = self.current.proposals.get_mut(&batch.get_sequence());
        let traces = received.map(|received| std::mem::take(&mut received.traces));
        self.replies.push_vote(
            header,
            self.log.get_promise_position(),
            traces.unwrap_or_default(),
            outbox.now.monotonic,
        );
        self.issue_batch(batch, outbox);
        self.notices.push_back(Notice::Voted);
    }

    pub(super) fn sign_votes(&mut self, outbox: &mut Outbox) {
        let view = self.get_view();
        for point in std::mem::take(&mut self.current.unsigned_votes) {
            let vote = UnsignedStatement::Vote(Vote::new(view, point));
            self.send_statement(vote, self.current.position, Target::All, outbox);
        }

        if let Some((point, position, target)) = self.current.unsigned_notice.take() {
            let stored = UnsignedStatement::Stored(Stored { view, point });
            self.send_statement(stored, position, target, outbox);
        }
    }

    /// Appends a held batch to the log, unless it is there.
    pub(super) fn store_batch(&mut self, batch: &Arc<Batch>, outbox: &mut Outbox) {
        if self.chain.tree.mark_stored(batch) {
            self.log.append(Record::Batch(Arc::clone(batch)), outbox);
        }
    }

    pub(super) fn issue_batch(&mut self, batch: Arc<Batch>, outbox: &mut Outbox) {
        self.notices.push_back(Notice::Ordered(Arc::clone(&batch)));
        self.chain.issue_batch(batch, outbox);
    }

    /// Sends `message` once the current view is durable.
    pub(super) fn send_in_view(
        &mut self,
        target: Target,
        message: PeerMessage,
        outbox: &mut Outbox,
    ) {
        self.log
            .send_after(self.current.position, target, message, outbox);
    }
}
