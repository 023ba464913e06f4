//! Certificates: assembling them, accepting them, and answering with local commits (rules O4 and V5).

use std::collections::BTreeSet;

use super::chain::PathError;
use super::pacing::is_common_sequence;
use super::{Rejection, Replica};
use crate::environment::{Environment, Event, Recipient, Suspicion};
use crate::ids::{ClientId, Now, ReplicaId};
use crate::message::client::ToClient;
use crate::message::consensus::{Certificate, LocalCommit, Statement, Vote};
use crate::message::peer::PeerMessage;
use crate::record::Record;
use crate::signed::Signed;
use crate::state_machine::StateMachine;

impl<S: StateMachine> Replica<S> {
    pub(super) fn handle_vote(
        &mut self,
        sender: ReplicaId,
        vote: Signed<Vote>,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        if vote.signer != sender {
            return Err(Rejection::WrongSender);
        }
        let statement = vote.body.0;
        self.check_view_is_near(statement.view)?;
        self.peers.note_vote(vote);
        self.check_view(statement.view)?;
        self.current
            .votes
            .insert(&self.cluster, statement.point.sequence, vote);
        self.compare_vote_with_order(sender, &statement, environment);
        Ok(())
    }

    /// Handles the client's commit step (rule C3).
    pub fn handle_client_certificate(
        &mut self,
        now: Now,
        client: ClientId,
        certificate: Certificate,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        self.now = now;
        if !self.is_voting() {
            return Err(Rejection::Starting);
        }
        let statement = certificate.body.0;
        self.check_view(statement.view)?;
        if self.is_certificate_useful(&statement) {
            self.watcher.admit_certificate(client, now.monotonic)?;
            let result = self.handle_certificate(certificate, environment);
            if result.is_err() {
                self.watcher
                    .mute_client(client, now.monotonic + self.timing.mute_duration);
                return result;
            }
            self.current.pacing.eager_until = now.monotonic + self.timing.progress_timeout;
            environment.report_event(Event::AcceptedClientCertificate);
            self.advance(environment);
        }
        let certified = self.durable.get_certified().get_rank();
        if self.is_voting() && certified >= statement.get_rank() {
            environment.send_to_clients(
                self.gate_on_promises(vec![(client, ToClient::LocalCommit(certified))]),
            );
        }
        Ok(())
    }

    /// Verifies a certificate that another party assembled, and keeps it until its history is held.
    pub(super) fn handle_certificate(
        &mut self,
        certificate: Certificate,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        if !self.is_certificate_useful(&certificate.body.0) {
            return Ok(());
        }
        if !certificate.is_valid(&self.cluster) {
            return Err(Rejection::InvalidSignature);
        }
        if certificate.has_signer(self.id) {
            self.check_own_vote(certificate.body.0.get_rank(), environment);
        }
        self.current.pending_certificate = Some(certificate);
        Ok(())
    }

    fn is_certificate_useful(&self, statement: &Statement) -> bool {
        let pending = self.current.pending_certificate.as_ref();
        let highest = pending.map_or(self.durable.get_certified(), |certificate| {
            &certificate.body.0
        });
        // A fenced replica promises nothing. It also takes an older view's certificate, for an operator's recovery.
        let is_view_allowed = statement.view == self.get_view()
            || (self.durable.is_fenced && statement.view < self.get_view());
        is_view_allowed && statement.get_rank() > highest.get_rank()
    }

    /// Accepts the highest certificate whose history is held. Returns whether there was one.
    pub(super) fn advance_certificate(&mut self, environment: &mut dyn Environment) -> bool {
        let can_postpone = self.can_postpone_certificate();
        if self.current.is_halted && self.is_active() {
            self.current.pending_certificate = None;
            return false;
        }
        let is_active = self.is_active();
        let is_usable = |vote: &Vote| {
            !is_active
                || (self.chain.holds(&vote.0.point)
                    && (!can_postpone || is_common_sequence(vote.0.point.sequence)))
        };
        if let Some(assembled) = self
            .current
            .votes
            .take_quorum(&self.cluster, self.id, is_usable)
            && self.is_certificate_useful(&assembled.body.0)
        {
            self.current.pending_certificate = Some(assembled);
        }
        let Some(certificate) = self.current.pending_certificate.take() else {
            return false;
        };
        match self.adopt_certified_history(&certificate.body.0, environment) {
            Ok(true) => {
                self.accept_certificate(certificate, environment);
                return true;
            }
            Ok(false) => {}
            Err(PathError::Missing(_)) => self.current.pending_certificate = Some(certificate),
            Err(PathError::Conflicting) => self.halt_view(Suspicion::Equivocation, environment),
        }
        false
    }

    /// Makes sure that the certified history is stored and executed. Returns false if final state has passed it, in
    /// which case a higher certificate exists.
    fn adopt_certified_history(
        &mut self,
        certified: &Statement,
        environment: &mut dyn Environment,
    ) -> Result<bool, PathError> {
        let (tip, final_point) = (self.durable.tip, self.chain.get_final_point());
        let is_same_view = certified.view == self.durable.get_certified().view;
        if is_same_view && certified.point.sequence <= tip.sequence {
            let is_on_chain = self
                .durable
                .report
                .iter_points()
                .any(|point| point == certified.point);
            return if is_on_chain {
                Ok(true)
            } else {
                Err(PathError::Conflicting)
            };
        }
        if certified.point.sequence < final_point.sequence {
            return Ok(false);
        }
        let path = self.chain.find_path(final_point, certified.point)?;
        if is_same_view
            && tip.sequence >= final_point.sequence
            && !path.iter().any(|batch| batch.parent == tip)
        {
            return Err(PathError::Conflicting);
        }
        self.execute_path(&path, environment);
        Ok(true)
    }

    fn accept_certificate(&mut self, certificate: Certificate, environment: &mut dyn Environment) {
        let statement = certificate.body.0;
        if !self.check_results(&statement, environment) {
            return;
        }
        let was_active = self.is_active();
        self.append_record(
            Record::Certificate(certificate),
            self.choose_certificate_urgency(),
            environment,
        );
        if !self.is_active() {
            return;
        }
        let voters = self
            .current
            .votes
            .iter_matching(statement.point.sequence, Vote(statement));
        self.peers.note_certificate(
            statement,
            voters.map(|vote| vote.signer),
            self.now.monotonic,
            &self.timing,
        );
        self.current.votes.discard_through(statement.point.sequence);
        if self.is_voting() {
            self.send_local_commits(statement, environment);
        }
        if !was_active {
            environment.report_event(Event::Activated(statement.view));
            self.announce_view(environment);
        }
    }

    /// Sends a local commit for each newly covered common sequence too, since the peers' certificates may be at other sequences.
    fn send_local_commits(&mut self, certified: Statement, environment: &mut dyn Environment) {
        let (mut clients, mut client_messages, mut local_commits) =
            (BTreeSet::new(), Vec::new(), Vec::new());
        let is_covered = |cast: &mut super::vote::CastVote| {
            cast.statement.point.sequence <= certified.point.sequence
        };
        while let Some(cast) = self.current.uncertified_votes.pop_front_if(is_covered) {
            clients.extend(cast.reply_digests.iter().map(|(client, _)| *client));
            if cast.receipt_clients.is_empty() && !is_common_sequence(cast.statement.point.sequence)
            {
                continue;
            }
            let local_commit = self.sign(LocalCommit(cast.statement));
            local_commits.push(local_commit);
            for client in cast.receipt_clients {
                let reply_digests = cast.reply_digests.clone();
                client_messages.push((
                    client,
                    ToClient::ReceiptPart {
                        local_commit,
                        reply_digests,
                    },
                ));
            }
        }
        if local_commits
            .last()
            .is_none_or(|last| last.body.0 != certified)
        {
            local_commits.push(self.sign(LocalCommit(certified)));
        }
        client_messages.extend(
            clients
                .into_iter()
                .map(|client| (client, ToClient::LocalCommit(certified.get_rank()))),
        );
        environment.send_to_clients(self.gate_on_promises(client_messages));
        for local_commit in local_commits {
            environment.send_to_replicas(
                Recipient::All,
                self.gate_on_promises(PeerMessage::LocalCommit(local_commit)),
            );
        }
    }
}
