//! The view change (rules V1 to V4). `certify` holds its last step, the switch to the start history.

use std::sync::Arc;
use std::time::Duration;

use super::selection::{select_certificate, select_start_base};
use super::{Consensus, EndedView, Notice, ViewState};
use crate::effect::{Event, Suspicion};
use crate::node::Rejection;
use crate::node::outbox::{Outbox, Target};
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind, HistoryPoint};
use kestrel_protocol::crypto::SignatureCheck;
use kestrel_protocol::ids::{ReplicaId, View};
use kestrel_protocol::message::consensus::{
    Certificate, NewView, Timeout, TimeoutCertificate, ViewChange, Vote,
};
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::record::Record;
use kestrel_protocol::signed::{Signable, Signed};

impl Consensus {
    /// Times the current view out. The replica keeps working in it until a quorum has done the same (rule V1).
    pub fn suspect_view(&mut self, reason: Suspicion, outbox: &mut Outbox) {
        if self.current.suspicion.is_none() && self.is_voting() {
            self.current.suspicion = Some(reason);
            self.current.suspected_at = outbox.now.monotonic;
            outbox.report_event(Event::Suspected {
                view: self.get_view(),
                reason,
            });
            self.send_timeout(outbox);
        }
    }

    /// Sends this replica's timeout, if it suspects the view.
    pub fn send_timeout(&mut self, outbox: &mut Outbox) {
        if self.current.suspicion.is_some() && self.is_voting() {
            let timeout = self.identity.sign(Timeout(self.get_view()));
            let previous = self.get_durable_state().timeout_certificate.clone();
            self.send_in_view(
                Target::All,
                PeerMessage::Timeout { timeout, previous },
                outbox,
            );
        }
    }

    /// Counts a timeout whose signer the link has authenticated.
    pub fn handle_timeout(
        &mut self,
        timeout: Signed<Timeout>,
        outbox: &mut Outbox,
    ) -> Result<(), Rejection> {
        self.check_view(timeout.body.0)?;
        let cluster = Arc::clone(&self.identity.cluster);
        let now = outbox.now.monotonic;
        if let Some((_, received_at)) = self.current.timeouts.get_mut(&timeout.signer) {
            *received_at = now;
        } else {
            if timeout.signer != self.identity.id && !timeout.is_valid(&cluster) {
                return Err(Rejection::InvalidSignature);
            }
            self.current.timeouts.insert(timeout.signer, (timeout, now));
        }

        if timeout.signer == self.get_primary() {
            self.suspect_view(Suspicion::Rotation, outbox);
        } else if self.current.timeouts.len() > cluster.get_fault_limit() {
            self.suspect_view(Suspicion::Joined, outbox);
        }

        if self.current.timeouts.len() == cluster.get_quorum_size() {
            let timeouts = self.current.timeouts.values();
            let signatures = timeouts
                .map(|(timeout, _)| (timeout.signer, timeout.signature))
                .collect();
            self.enter_view(
                TimeoutCertificate {
                    body: timeout.body,
                    signatures,
                },
                outbox,
            );
        }
        Ok(())
    }

    /// Rule V1: while at most `f` backups have timed the view out, their timeouts last only for `lifetime` after they
    /// stop repeating them. A backup stops after `lifetime` if a disturbance of the network can explain its suspicion.
    /// Unrelated disturbances would otherwise add up over a term.
    pub fn expire_timeouts(
        &mut self,
        lifetime: Duration,
        is_primary_available: bool,
        now: Duration,
    ) {
        let primary = self.get_primary();
        let current = &mut self.current;
        if current.timeouts.len() > self.identity.cluster.get_fault_limit()
            || current.timeouts.contains_key(&primary)
        {
            return;
        }
        current
            .timeouts
            .retain(|_, (_, received_at)| now < *received_at + lifetime);
        if is_primary_available && !current.is_halted && now >= current.suspected_at + lifetime {
            current
                .suspicion
                .take_if(|reason| matches!(reason, Suspicion::Unreachable | Suspicion::Delay));
        }
    }

    pub fn handle_timeout_certificate(
        &mut self,
        certificate: TimeoutCertificate,
        outbox: &mut Outbox,
    ) -> Result<(), Rejection> {
        if certificate.body.0 >= self.get_view() {
            self.check_configuration(certificate.get_next_view())?;
            if !certificate.is_proven(&self.identity.cluster) {
                return Err(Rejection::InvalidSignature);
            }
            self.enter_view(certificate, outbox);
        }
        Ok(())
    }

    /// Rule V2: a timeout certificate is the only way into a view.
    pub(super) fn enter_view(&mut self, certificate: TimeoutCertificate, outbox: &mut Outbox) {
        let number = certificate.get_next_view().get_configuration_number();
        if number > self.get_view().get_configuration_number() {
            self.leave_configuration(number, outbox);
        }

        self.notices.push_back(Notice::ViewEnded(EndedView {
            view: self.get_view(),
            entered_at: self.current.entered_at,
            suspicion: self.current.suspicion,
            was_active: self.is_active(),
        }));

        self.replies.discard_unwritten();
        self.log.append(Record::View(certificate.clone()), outbox);
        self.current = ViewState {
            entered_at: outbox.now.monotonic,
            position: self.log.get_promise_position(),
            ..ViewState::default()
        };
        self.chain.tree.drop_proposed();

        outbox.report_event(Event::EnteredView(self.get_view()));
        outbox.send(Target::Others, PeerMessage::TimeoutCertificate(certificate));
        self.send_report(outbox);
    }

    fn send_report(&mut self, outbox: &mut Outbox) {
        if self.is_voting() && !self.is_active() {
            let report = self.get_durable_state().report.clone();
            let view_change = self.identity.sign(ViewChange {
                view: self.get_view(),
                report,
            });
            let message = PeerMessage::ViewChange(Box::new(view_change));
            self.log
                .send_after_promises(Target::One(self.get_primary()), message, outbox);
        }
    }

    /// Collects a report at the new primary. The link has authenticated its signer.
    pub fn handle_report(&mut self, view_change: Signed<ViewChange>) -> Result<(), Rejection> {
        self.check_view(view_change.body.view)?;
        if !self.is_primary() || self.is_in_start_view() || !self.is_voting() {
            return Err(Rejection::WrongSender);
        }
        if self.current.new_view.is_some() || self.current.reports.contains_key(&view_change.signer)
        {
            return Ok(());
        }

        let is_valid = view_change.signer == self.identity.id
            || (view_change.is_valid(&self.identity.cluster)
                && self.is_certificate_valid(&view_change.body.report.certificate));
        if !is_valid {
            return Err(Rejection::InvalidSignature);
        }
        self.current.reports.insert(view_change.signer, view_change);
        Ok(())
    }

    /// Returns the latest batch of `reporter`'s certificate that this replica, the primary, lacks.
    pub fn find_missing_report_point(&self, reporter: ReplicaId) -> Option<HistoryPoint> {
        let report = &self.current.reports.get(&reporter)?.body.report;
        self.find_missing_point(report.certificate.body.0.point)
    }

    /// Rule V3: sends `NewView` once the primary holds the certified histories of a quorum of reports.
    ///
    /// Votes leave before they are durable, so a liar can hold a certificate of batches that a power loss has erased
    /// everywhere. A start history with those batches could never be confirmed.
    pub(super) fn send_new_view(&mut self, outbox: &mut Outbox) {
        let quorum_size = self.identity.cluster.get_quorum_size();
        if self.current.reports.len() < quorum_size || !self.is_voting() {
            return;
        }
        let reports = self.current.reports.values();
        let usable =
            reports.filter(|report| self.find_missing_report_point(report.signer).is_none());
        let view_changes: Vec<_> = usable.take(quorum_size).cloned().collect();
        if view_changes.len() < quorum_size {
            return;
        }

        let timeout_certificate = self.get_durable_state().timeout_certificate.clone();
        let timeout_certificate = timeout_certificate.expect("a report names a view after view 0");
        let new_view = Arc::new(NewView {
            timeout_certificate,
            view_changes,
        });
        self.send_in_view(
            Target::Others,
            PeerMessage::NewView(Arc::clone(&new_view)),
            outbox,
        );
        self.select_start_history(&new_view);
        self.current.new_view = Some(new_view);
        self.current.reports.clear();
    }

    pub fn handle_new_view(
        &mut self,
        sender: ReplicaId,
        new_view: &NewView,
        outbox: &mut Outbox,
    ) -> Result<(), Rejection> {
        let view = new_view.timeout_certificate.body.0.next();
        if sender != self.identity.cluster.get_primary(view) {
            return Err(Rejection::WrongSender);
        }
        self.handle_timeout_certificate(new_view.timeout_certificate.clone(), outbox)?;
        self.check_view(view)?;
        if self.is_active() || self.current.start_base.is_some() {
            return Ok(());
        }

        if let Err(rejection) = self.verify_new_view(new_view, view) {
            self.suspect_view(Suspicion::InvalidProposal, outbox);
            return Err(rejection);
        }
        self.select_start_history(new_view);
        Ok(())
    }

    fn verify_new_view(&self, new_view: &NewView, view: View) -> Result<(), Rejection> {
        const NOT_A_QUORUM: Rejection =
            Rejection::Malformed("a new view lacks a quorum of distinct reports");
        let cluster = &self.identity.cluster;
        let view_changes = &new_view.view_changes;
        if view_changes.len() != cluster.get_quorum_size()
            || !view_changes.is_sorted_by(|left, right| left.signer < right.signer)
            || view_changes.iter().any(|signed| signed.body.view != view)
        {
            return Err(NOT_A_QUORUM);
        }

        let membership = cluster.get_membership(view.get_configuration_number());
        let membership = membership.ok_or(NOT_A_QUORUM)?;
        let mut checks = Vec::new();
        for signed in view_changes {
            self.check_report_limits(&signed.body)?;
            let key = membership
                .get_replica_key(signed.signer)
                .ok_or(NOT_A_QUORUM)?;
            let digest = signed.body.compute_signing_digest(cluster);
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
            highest.body.0 == self.get_certified() || self.is_certificate_valid(highest);
        if is_highest_valid && cluster.verifier.verify_all(&checks) {
            Ok(())
        } else {
            Err(Rejection::InvalidSignature)
        }
    }

    pub fn check_report_limits(&self, view_change: &ViewChange) -> Result<(), Rejection> {
        let cluster = &self.identity.cluster;
        let report = &view_change.report;
        let is_well_formed = report.certificate.body.0.view < view_change.view
            && report.certificate.signatures.len() <= cluster.get_quorum_size()
            // Rule R5: a recovery batch can follow a full window.
            && report.batch_digests.len() as u64 <= cluster.get_limits().speculation_window + 1;
        if is_well_formed {
            Ok(())
        } else {
            Err(Rejection::Malformed(
                "a report exceeds its view or the speculation window",
            ))
        }
    }

    fn is_certificate_valid(&self, certificate: &Certificate) -> bool {
        *certificate == self.get_durable_state().report.certificate
            || *certificate == Certificate::from_genesis(&self.identity.cluster)
            || certificate.is_valid(&self.identity.cluster)
    }

    fn select_start_history(&mut self, new_view: &NewView) {
        let reports: Vec<_> = new_view
            .view_changes
            .iter()
            .map(|signed| &signed.body.report)
            .collect();
        self.current.start_base = Some(select_start_base(
            &reports,
            self.identity.cluster.get_fault_limit(),
        ));
        self.latest_start_base = self.current.start_base;
    }

    /// Returns whether the start history is known and still needs this replica's confirm vote.
    pub(super) fn is_confirmation_pending(&self) -> bool {
        let confirmed_view = self
            .get_durable_state()
            .confirmed
            .map(|confirmed| confirmed.view);
        self.current.start_base.is_some()
            && self.is_voting()
            && !self.is_active()
            && confirmed_view != Some(self.get_view())
    }

    /// Rule V4: stores the start history beside the voted chain and votes for it, once per view. The report and the
    /// engine stay as they are, and no client is answered.
    pub(super) fn confirm_start_history(&mut self, outbox: &mut Outbox) {
        let Some(base) = self
            .current
            .start_base
            .filter(|_| self.is_confirmation_pending())
        else {
            return;
        };
        // On a conflict, final state is already past this view's start, and a certificate will follow.
        let Ok(mut path) = self.chain.find_path(base) else {
            return;
        };

        let last = Arc::new(Batch::from(BatchContent {
            parent: base,
            timestamp: self.chain.get_timestamp(&base),
            kind: BatchKind::ViewStart(self.get_view()),
            envelopes: Vec::new(),
        }));
        let vote = Vote::new(self.get_view(), last.get_point());
        self.chain.tree.insert(Arc::clone(&last));
        path.push(last);
        for batch in &path {
            self.store_batch(batch, outbox);
        }

        self.log.append(Record::Confirmed(vote.0), outbox);
        self.log.send_after_promises(
            Target::All,
            PeerMessage::Vote(self.identity.sign(vote)),
            outbox,
        );
    }

    /// Repeats the latest message of each kind. This replica receives them too, and so counts its stored vote again
    /// after a restart.
    pub fn retransmit_messages(&mut self, outbox: &mut Outbox) {
        if !self.is_voting() {
            return;
        }
        let view = self.get_view();
        let tip = self.get_tip();

        self.send_report(outbox);
        if let Some(new_view) = self.current.new_view.clone() {
            self.send_in_view(Target::Others, PeerMessage::NewView(new_view), outbox);
        }
        if let Some(held) = self
            .current
            .proposals
            .get(&tip.sequence)
            .filter(|_| self.is_primary())
        {
            self.send_in_view(
                Target::Others,
                PeerMessage::ProposalHeader(held.header),
                outbox,
            );
        }

        let confirmed = self
            .get_durable_state()
            .confirmed
            .filter(|confirmed| confirmed.view == view);
        let voted_point = if self.is_active() {
            // Rule R5: only a view change adopts a recovery batch. A vote for it could contradict a lost one.
            let batch = self.chain.tree.get_batch(&tip);
            let recovery = batch.filter(|batch| matches!(batch.kind, BatchKind::Recovery(_)));
            Some(recovery.map_or(tip, |batch| batch.parent))
        } else {
            confirmed.map(|confirmed| confirmed.point)
        };
        if let Some(point) = voted_point {
            let vote = self.identity.sign(Vote::new(view, point));
            self.log
                .send_after_promises(Target::All, PeerMessage::Vote(vote), outbox);
        }
        if self.is_active() && self.current.unsigned_commits.is_empty() {
            let certified = self.get_certified().point;
            self.queue_local_commits(certified.sequence, certified);
        }
    }
}
