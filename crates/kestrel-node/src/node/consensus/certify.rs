//! Certificates: assembling them, accepting them, and answering with local commits (rules O4 and V5).

use super::signing::UnsignedStatement;
use super::{Consensus, Notice};
use crate::batch_tree::PathError;
use crate::effect::{Effect, Event, Suspicion};
use crate::node::Rejection;
use crate::node::outbox::{Outbox, Target};
use crate::quorum_check::QuorumCheck;
use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::client::ReplicaSet;
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::message::consensus::{Certificate, LocalCommit, Statement, Vote};
use kestrel_protocol::record::Record;
use kestrel_protocol::signed::Signed;

/// The replicas' certificates can be at different sequences. So each also sends a local commit for every covered
/// multiple of this, where a quorum of them is certain to match.
const COMMON_SEQUENCE_INTERVAL: usize = 4;

impl Consensus {
    /// Counts a vote whose signer the link has authenticated.
    pub fn handle_vote(&mut self, vote: Signed<Vote>) -> Result<(), Rejection> {
        let statement = vote.body.0;
        self.check_view(statement.view)?;
        self.current
            .votes
            .insert(&self.identity.cluster, statement.point.sequence, vote);
        Ok(())
    }

    /// Verifies a certificate that a peer has assembled, and keeps it until its history is held.
    pub(super) fn handle_certificate(&mut self, certificate: Certificate) -> Result<(), Rejection> {
        if self.is_certificate_useful(&certificate.body.0) {
            if !certificate.is_valid(&self.identity.cluster) {
                return Err(Rejection::InvalidSignature);
            }
            self.current.pending_certificate = Some(certificate);
        }
        Ok(())
    }

    fn is_certificate_useful(&self, statement: &Statement) -> bool {
        let pending = self.current.pending_certificate.as_ref();
        let highest = pending.map_or(self.get_certified(), |certificate| certificate.body.0);
        // A fenced replica promises nothing. It also takes an older view's certificate, for an operator's recovery.
        let is_view_allowed = statement.view == self.get_view()
            || (self.is_fenced() && statement.view < self.get_view());
        is_view_allowed && statement.get_rank() > highest.get_rank()
    }

    /// Returns whether a quorum has voted for a batch that this replica lacks.
    pub fn has_unheld_quorum(&self) -> bool {
        let candidate = self.current.votes.get_highest_candidate();
        candidate.is_some_and(|vote| !self.chain.tree.contains(&vote.0.point))
    }

    /// Returns whether a quorum has voted past this replica's chain.
    pub fn is_behind_quorum(&self) -> bool {
        let candidate = self.current.votes.get_highest_candidate();
        self.current.pending_certificate.is_some()
            || candidate.is_some_and(|vote| vote.0.point.sequence > self.get_tip().sequence)
    }

    /// Accepts the highest certificate whose history is held. Returns whether there was one.
    pub(super) fn advance_certificate(&mut self, outbox: &mut Outbox) -> bool {
        let is_active = self.is_active();
        let is_usable = |vote: &Vote| !is_active || self.chain.tree.contains(&vote.0.point);
        let votes = &mut self.current.votes;
        if let Some(quorum) =
            votes.begin_verification(&self.identity.cluster, self.identity.id, is_usable)
        {
            outbox
                .effects
                .push(Effect::VerifyQuorum(QuorumCheck::Votes(quorum)));
        }
        if let Some(assembled) = votes.take_verified()
            && self.is_certificate_useful(&assembled.body.0)
        {
            self.current.pending_certificate = Some(assembled);
            self.vote_on_certified_batches(outbox);
        }

        let Some(certificate) = self.current.pending_certificate.take() else {
            return false;
        };
        match self.adopt_certified_history(&certificate.body.0, outbox) {
            Ok(true) => {
                self.accept_certificate(certificate, outbox);
                return true;
            }
            Ok(false) => {}
            Err(PathError::Missing(_)) => self.current.pending_certificate = Some(certificate),
            Err(PathError::Conflicting) => self.halt_view(Suspicion::Equivocation, outbox),
        }
        false
    }

    /// Makes sure that the certified history is stored and issued. Returns false if final state has passed it, in
    /// which case a higher certificate exists.
    ///
    /// Rule O7: if the voted chain conflicts with it, the replica leaves that chain, and votes on no further proposal.
    fn adopt_certified_history(
        &mut self,
        certified: &Statement,
        outbox: &mut Outbox,
    ) -> Result<bool, PathError> {
        let tip = self.get_tip();
        let is_same_view = certified.view == self.get_certified().view;
        if is_same_view && certified.point.sequence <= tip.sequence {
            if self.get_durable_state().has_voted_for(certified.point) {
                return Ok(true);
            }
            self.halt_view(Suspicion::Equivocation, outbox);
        }
        if certified.point.sequence < self.get_final_sequence() {
            return Ok(false);
        }

        let path = self.chain.find_path(certified.point)?;
        let is_tip_speculative = is_same_view && tip.sequence >= self.get_final_sequence();
        if is_tip_speculative && !path.iter().any(|batch| batch.parent == tip) {
            self.halt_view(Suspicion::Equivocation, outbox);
        }
        self.adopt_path(&path, certified.view, outbox);
        Ok(true)
    }

    fn accept_certificate(&mut self, certificate: Certificate, outbox: &mut Outbox) {
        let statement = certificate.body.0;
        let was_active = self.is_active();
        let previous_sequence = self.get_certified().point.sequence;
        self.log.append(Record::Certificate(certificate), outbox);
        if !self.is_active() {
            return;
        }

        let mut voters = ReplicaSet::default();
        for vote in self
            .current
            .votes
            .iter_matching(statement.point.sequence, Vote(statement))
        {
            voters.insert(vote.signer);
        }
        self.current.votes.discard_through(statement.point.sequence);
        self.notices
            .push_back(Notice::Certified { statement, voters });

        if self.is_voting() {
            let first_sequence = if was_active {
                previous_sequence.next()
            } else {
                statement.point.sequence
            };
            self.queue_local_commits(first_sequence, statement.point);
            self.replies
                .note_certificate(statement.get_rank(), self.log.get_promise_position());
        }
        if !was_active {
            self.current.activation_sequence = statement.point.sequence;
            self.current.activated_at = Some(outbox.now.monotonic);
            outbox.report_event(Event::Activated(statement.view));
            self.notices.push_back(Notice::Activated);
        }
    }

    /// Queues the local commits of `certified`, and of the common sequences from `first_sequence` before it.
    pub(super) fn queue_local_commits(
        &mut self,
        first_sequence: Sequence,
        certified: HistoryPoint,
    ) {
        let position = self.log.get_promise_position();
        if self.chain.is_issued(&certified) {
            let first_sequence = first_sequence.max(self.get_final_sequence().next());
            let first_common = first_sequence
                .0
                .next_multiple_of(COMMON_SEQUENCE_INTERVAL as u64);
            let sequences = (first_common..certified.sequence.0).step_by(COMMON_SEQUENCE_INTERVAL);
            let points =
                sequences.filter_map(|sequence| self.chain.find_issued_point(Sequence(sequence)));
            self.current
                .unsigned_commits
                .extend(points.map(|point| (point, position)));
        }
        self.current
            .unsigned_commits
            .push_back((certified, position));
    }

    /// Signs the queued local commits whose results have arrived. Each leaves once its certificate is durable.
    pub(super) fn sign_local_commits(&mut self, outbox: &mut Outbox) {
        while let Some(&(point, position)) = self.current.unsigned_commits.front() {
            if let Some(results_digest) = self.chain.get_results_digest(&point) {
                let statement = Statement {
                    view: self.get_view(),
                    point,
                    results_digest,
                };
                let local_commit = UnsignedStatement::LocalCommit(LocalCommit(statement));
                let target = Target::AllDeferred { prompt: None };
                self.send_statement(local_commit, position, target, outbox);
            } else if self.chain.is_issued(&point) {
                return;
            }
            self.current.unsigned_commits.pop_front();
        }
    }
}
