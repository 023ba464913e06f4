//! The view change (rules V1 to V4). `certify` holds its last step, the switch to the start history.

use std::sync::Arc;

use super::chain::PathError;
use super::selection::{select_certificate, select_start_base};
use super::{Rejection, Replica, ViewState, send_now};
use crate::batch::{Batch, BatchContent, BatchKind};
use crate::crypto::SignatureCheck;
use crate::environment::{Environment, Event, Recipient, Suspicion, Urgency};
use crate::ids::{ReplicaId, View};
use crate::message::consensus::{
    Certificate, NewView, Statement, Timeout, TimeoutCertificate, ViewChange, Vote,
    compute_results_digest,
};
use crate::message::peer::PeerMessage;
use crate::record::Record;
use crate::signed::{Signable, Signed};
use crate::state_machine::StateMachine;

impl<S: StateMachine> Replica<S> {
    /// Times the current view out. The replica keeps working in it until a quorum has done the same (rule V1).
    pub(super) fn suspect_view(&mut self, reason: Suspicion, environment: &mut dyn Environment) {
        if self.current.suspicion.is_none() && self.is_voting() {
            self.current.suspicion = Some(reason);
            environment.report_event(Event::Suspected {
                view: self.get_view(),
                reason,
            });
            self.send_timeout(environment);
        }
    }

    pub(super) fn send_timeout(&mut self, environment: &mut dyn Environment) {
        let timeout = self.sign(Timeout(self.get_view()));
        let message = PeerMessage::Timeout {
            timeout,
            previous: self.durable.timeout_certificate.clone(),
        };
        environment.send_to_replicas(Recipient::All, self.gate_on_view(message));
    }

    pub(super) fn handle_timeout(
        &mut self,
        sender: ReplicaId,
        timeout: Signed<Timeout>,
        previous: Option<TimeoutCertificate>,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        if timeout.signer != sender {
            return Err(Rejection::WrongSender);
        }
        if let Some(certificate) = previous {
            self.handle_timeout_certificate(certificate, environment)?;
        }
        self.check_view(timeout.body.0)?;
        if !self.current.timeouts.contains_key(&sender) {
            if sender != self.id && !timeout.is_valid(&self.cluster) {
                return Err(Rejection::InvalidSignature);
            }
            self.current.timeouts.insert(sender, timeout);
        }
        if sender == self.get_primary() {
            self.suspect_view(Suspicion::Rotation, environment);
        } else if self.current.timeouts.len() > self.cluster.get_fault_limit() {
            self.suspect_view(Suspicion::Joined, environment);
        }
        if self.current.timeouts.len() == self.cluster.get_quorum_size() {
            let signatures = self
                .current
                .timeouts
                .values()
                .map(|it| (it.signer, it.signature))
                .collect();
            self.enter_view(
                TimeoutCertificate {
                    body: timeout.body,
                    signatures,
                },
                environment,
            );
        }
        Ok(())
    }

    pub(super) fn handle_timeout_certificate(
        &mut self,
        certificate: TimeoutCertificate,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        if certificate.body.0 >= self.get_view() {
            if !certificate.is_valid(&self.cluster) {
                return Err(Rejection::InvalidSignature);
            }
            self.enter_view(certificate, environment);
        }
        Ok(())
    }

    /// Rule V2: a timeout certificate is the only way into a view.
    fn enter_view(&mut self, certificate: TimeoutCertificate, environment: &mut dyn Environment) {
        self.note_view_end();
        self.append_record(
            Record::View(certificate.clone()),
            Urgency::Immediate,
            environment,
        );
        let (entered_at, position) = (self.now.monotonic, self.appended_position);
        self.current = ViewState {
            entered_at,
            position,
            may_propose: true,
            ..ViewState::default()
        };
        self.chain.drop_unstored();
        self.watcher.reset_view();
        if !self.is_primary() && self.queue.view <= self.get_view() {
            self.queue.clear();
        }
        environment.report_event(Event::EnteredView(self.get_view()));
        send_now(
            Recipient::Others,
            PeerMessage::TimeoutCertificate(certificate),
            environment,
        );
        self.send_view_change(environment);
        if self.should_skip_view() {
            self.suspect_view(Suspicion::Skipped, environment);
        } else {
            self.announce_view(environment);
        }
    }

    /// Tells the clients to resend to the new primary, which queues their envelopes during the view change.
    pub(super) fn announce_view(&mut self, environment: &mut dyn Environment) {
        if self.is_voting() && !std::mem::replace(&mut self.current.is_announced, true) {
            environment.announce_view(self.get_view());
        }
    }

    pub(super) fn send_view_change(&mut self, environment: &mut dyn Environment) {
        if self.is_voting() && !self.is_active() {
            let view_change = self.sign(ViewChange {
                view: self.get_view(),
                report: self.durable.report.clone(),
            });
            let message = self.gate_on_promises(PeerMessage::ViewChange(Box::new(view_change)));
            environment.send_to_replicas(Recipient::Replica(self.get_primary()), message);
        }
    }

    /// Collects reports at the new primary, and sends `NewView` once it has a quorum (rule V3).
    pub(super) fn handle_view_change(
        &mut self,
        sender: ReplicaId,
        view_change: Signed<ViewChange>,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        if view_change.signer != sender {
            return Err(Rejection::WrongSender);
        }
        if !self.is_report_well_formed(&view_change.body, view_change.body.view) {
            return Err(Rejection::Malformed);
        }
        self.check_view_is_near(view_change.body.view)?;
        self.peers.note_view_change(&view_change);
        self.check_view(view_change.body.view)?;
        if !self.is_primary() || !self.current.may_propose || !self.is_voting() {
            return Err(Rejection::WrongSender);
        }
        if self.current.new_view.is_some() || self.current.view_changes.contains_key(&sender) {
            return Ok(());
        }
        if sender != self.id
            && !(view_change.is_valid(&self.cluster)
                && self.is_certificate_valid(&view_change.body.report.certificate))
        {
            return Err(Rejection::InvalidSignature);
        }
        self.current.view_changes.insert(sender, view_change);
        if self.current.view_changes.len() == self.cluster.get_quorum_size()
            && let Some(timeout_certificate) = self.durable.timeout_certificate.clone()
        {
            let view_changes = std::mem::take(&mut self.current.view_changes)
                .into_values()
                .collect();
            let new_view = Arc::new(NewView {
                timeout_certificate,
                view_changes,
            });
            environment.send_to_replicas(
                Recipient::Others,
                self.gate_on_view(PeerMessage::NewView(Arc::clone(&new_view))),
            );
            self.begin_start_history(&new_view, environment);
            self.current.new_view = Some(new_view);
        }
        Ok(())
    }

    pub(super) fn handle_new_view(
        &mut self,
        sender: ReplicaId,
        new_view: &NewView,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        let view = new_view.timeout_certificate.body.0.next();
        if sender != self.cluster.get_primary(view) {
            return Err(Rejection::WrongSender);
        }
        self.handle_timeout_certificate(new_view.timeout_certificate.clone(), environment)?;
        self.check_view(view)?;
        if self.is_active() || self.current.start_base.is_some() {
            return Ok(());
        }
        if let Err(rejection) = self.verify_new_view(new_view, view) {
            self.suspect_view(Suspicion::InvalidProposal, environment);
            return Err(rejection);
        }
        self.begin_start_history(new_view, environment);
        Ok(())
    }

    fn verify_new_view(&self, new_view: &NewView, view: View) -> Result<(), Rejection> {
        let view_changes = &new_view.view_changes;
        if view_changes.len() != self.cluster.get_quorum_size()
            || !view_changes.is_sorted_by(|left, right| left.signer < right.signer)
            || !view_changes
                .iter()
                .all(|signed| self.is_report_well_formed(&signed.body, view))
        {
            return Err(Rejection::Malformed);
        }
        let mut checks = Vec::new();
        for signed in view_changes {
            let key = self
                .cluster
                .get_replica_key(signed.signer)
                .ok_or(Rejection::Malformed)?;
            let digest = signed.body.compute_signing_digest(&self.cluster);
            checks.push(SignatureCheck {
                key,
                digest,
                signature: &signed.signature,
            });
        }
        // A forged lower certificate gives its signer no more than an invented list of votes would.
        let reports: Vec<_> = view_changes
            .iter()
            .map(|signed| &signed.body.report)
            .collect();
        let highest = select_certificate(&reports);
        let is_highest_valid =
            highest.body.0 == *self.durable.get_certified() || self.is_certificate_valid(highest);
        if is_highest_valid && self.cluster.verifier.verify_all(&checks) {
            Ok(())
        } else {
            Err(Rejection::InvalidSignature)
        }
    }

    fn is_report_well_formed(&self, view_change: &ViewChange, view: View) -> bool {
        let report = &view_change.report;
        view_change.view == view
            && report.certificate.body.0.view < view
            && report.certificate.signatures.len() <= self.cluster.get_quorum_size()
            && report.batch_digests.len() as u64 <= self.cluster.get_limits().speculation_window
    }

    fn is_certificate_valid(&self, certificate: &Certificate) -> bool {
        *certificate == self.durable.report.certificate
            || *certificate == Certificate::from_genesis(&self.cluster)
            || certificate.is_valid(&self.cluster)
    }

    fn begin_start_history(&mut self, new_view: &NewView, environment: &mut dyn Environment) {
        let reports: Vec<_> = new_view
            .view_changes
            .iter()
            .map(|signed| &signed.body.report)
            .collect();
        self.current.start_base = Some(select_start_base(&reports, self.cluster.get_fault_limit()));
        self.confirm_start_history(environment);
    }

    /// Returns whether the start history is known and still needs this replica's confirm vote.
    pub(super) fn is_confirmation_pending(&self) -> bool {
        let has_confirmed = self
            .durable
            .confirmed
            .is_some_and(|confirmed| confirmed.view == self.get_view());
        self.current.start_base.is_some() && self.is_voting() && !self.is_active() && !has_confirmed
    }

    /// Rule V4: stores the start history beside the voted chain and votes for it, once per view. The report and the
    /// engine stay as they are, and no client is answered.
    pub(super) fn confirm_start_history(&mut self, environment: &mut dyn Environment) {
        let Some(base) = self
            .current
            .start_base
            .filter(|_| self.is_confirmation_pending())
        else {
            return;
        };
        let mut path = match self.chain.find_path(self.chain.get_final_point(), base) {
            Ok(path) => path,
            // On a conflict, final state is already past this view's start, and a certificate will follow.
            Err(PathError::Missing(_) | PathError::Conflicting) => return,
        };
        let (view, timestamp) = (self.get_view(), self.chain.get_timestamp(&base));
        let content = BatchContent {
            parent: base,
            timestamp,
            kind: BatchKind::ViewStart(view),
            envelopes: Vec::new(),
        };
        let last = Arc::new(Batch::from(content));
        let statement = Statement {
            view,
            point: last.get_point(),
            results_digest: compute_results_digest(&[]),
        };
        self.chain.insert(Arc::clone(&last));
        path.push(last);
        for batch in &path {
            self.store_batch(batch, environment);
        }
        self.append_record(
            Record::Confirmed(statement),
            Urgency::Immediate,
            environment,
        );
        let vote = PeerMessage::Vote(self.sign(Vote(statement)));
        environment.send_to_replicas(Recipient::All, self.gate_on_promises(vote));
    }

    pub(super) fn describe_view_wait(&self) -> Option<String> {
        let (view, quorum_size) = (self.get_view(), self.cluster.get_quorum_size());
        let available_count = 1 + self
            .peers
            .count_available(self.now.monotonic, self.get_silence_timeout());
        if available_count < quorum_size {
            Some(format!(
                "a quorum: {available_count} replicas are reachable and voting, {quorum_size} are needed"
            ))
        } else {
            (!self.is_active()).then(|| format!("a certificate of view {view}"))
        }
    }
}
