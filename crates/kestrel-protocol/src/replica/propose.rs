//! The primary's side of ordering: admitting envelopes and proposing batches (rule O2).

use std::sync::Arc;

use super::order::ReceivedOrder;
use super::{Rejection, Replica};
use crate::batch::{BATCH_OVERHEAD_BYTES, Batch, BatchContent, BatchKind};
use crate::envelope::Submission;
use crate::environment::{Environment, Event, Recipient};
use crate::gate::Gated;
use crate::ids::{Now, ReplicaId, View, WritePosition};
use crate::message::client::ToClient;
use crate::message::consensus::Order;
use crate::message::peer::PeerMessage;
use crate::state_machine::StateMachine;

impl<S: StateMachine> Replica<S> {
    /// Handles an envelope from an attached client that takes `view` for the current one.
    pub fn handle_submission(
        &mut self,
        now: Now,
        view: View,
        submission: Submission,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        self.now = now;
        if !submission.is_well_formed(&self.cluster) {
            return Err(Rejection::Malformed);
        }
        if !self.is_voting() {
            return Err(Rejection::Starting);
        }
        let is_addressed_as_primary = self.cluster.get_primary(view) == self.id;
        // The client can learn of a view before its primary does.
        let is_early = is_addressed_as_primary && view > self.get_view();
        if !self.is_primary() && !is_early {
            // The client resends an envelope of an ended view when it sees the announcements.
            return if is_addressed_as_primary {
                Err(Rejection::WrongView)
            } else {
                self.watch_envelope(submission)
            };
        }
        let (client, envelope_digest) = (
            submission.envelope.get_client(),
            submission.envelope.get_digest(),
        );
        let result = self.enqueue_submission(submission);
        if is_early {
            self.queue.view = self.queue.view.max(view);
        }
        if result == Err(Rejection::QueueFull) {
            environment.report_event(Event::RefusedEnvelope);
            let refusal = (client, ToClient::RetryLater { envelope_digest });
            environment.send_to_clients(Gated::new(WritePosition(0), vec![refusal]));
        }
        result
    }

    /// Handles a watched envelope that a backup has not seen ordered (rule F2).
    pub(super) fn handle_forward(
        &mut self,
        sender: ReplicaId,
        submission: Submission,
    ) -> Result<(), Rejection> {
        if !submission.is_well_formed(&self.cluster) {
            return Err(Rejection::Malformed);
        }
        if !self.is_primary() {
            return Err(Rejection::WrongSender);
        }
        let (client, digest) = (
            submission.envelope.get_client(),
            submission.envelope.get_digest(),
        );
        if self.watcher.was_just_ordered(client, digest) || self.queue.contains(client, digest) {
            return Ok(());
        }
        self.peers
            .charge(sender, self.now.monotonic, submission.envelope.get_size())?;
        self.enqueue_submission(submission)
    }

    fn enqueue_submission(&mut self, mut submission: Submission) -> Result<(), Rejection> {
        if !self.queue.has_room(submission.envelope.get_client()) {
            return Err(Rejection::QueueFull);
        }
        self.verify_submission(&mut submission)?;
        self.queue.push(submission);
        Ok(())
    }

    /// Rule A1: only a client with a final registration is ordered, so every backup knows its key.
    pub(super) fn verify_submission(&self, submission: &mut Submission) -> Result<(), Rejection> {
        if !submission.is_verified() {
            let keys = self
                .directory
                .get_entry(submission.envelope.get_client())
                .ok_or(Rejection::UnknownClient)?;
            Submission::verify_all(&self.cluster, &mut [(&mut *submission, keys.profile.key)]);
        }
        if submission.is_verified() {
            Ok(())
        } else {
            Err(Rejection::InvalidSignature)
        }
    }

    /// Returns the size of the envelopes that wait for a batch.
    pub fn get_queued_bytes(&self) -> usize {
        self.queue.get_queued_bytes()
    }

    pub fn has_full_batch(&self) -> bool {
        self.queue.has_full_batch()
    }

    /// Returns whether this replica is the primary, has something to propose and has room in the window.
    pub fn can_propose(&self, now: Now) -> bool {
        let batch_bytes = self
            .get_queued_bytes()
            .min(self.cluster.get_limits().batch_bytes_max);
        self.is_primary()
            && self.current.may_propose
            && self.current.suspicion.is_none()
            && (batch_bytes > 0
                || now.monotonic >= self.proposed_at + self.timing.idle_batch_interval)
            && self.can_vote(batch_bytes + BATCH_OVERHEAD_BYTES)
    }

    /// Closes a batch, sends it and votes for it. Returns false if there is nothing to do.
    pub fn propose(&mut self, now: Now, environment: &mut dyn Environment) -> bool {
        self.now = now;
        if !self.can_propose(now) || environment.is_congested() {
            return false;
        }
        self.proposed_at = now.monotonic;
        let (envelopes, macs): (Vec<_>, Vec<_>) = self
            .queue
            .take_batch()
            .into_iter()
            .map(|submission| (submission.envelope, submission.macs))
            .unzip();
        let parent = self.durable.tip;
        let timestamp = self.create_timestamp_rule(&parent).choose_timestamp();
        let batch = Arc::new(Batch::from(BatchContent {
            parent,
            timestamp,
            kind: BatchKind::PROPOSED,
            envelopes,
        }));
        // The primary's sync overlaps its sending.
        self.chain.insert(Arc::clone(&batch));
        self.record_vote(&batch, environment);
        let order = self.sign(Order {
            view: self.get_view(),
            parent,
            batch_digest: batch.get_digest(),
        });
        for backup in self
            .cluster
            .iter_replicas()
            .filter(|replica| *replica != self.id)
        {
            let macs = macs
                .iter()
                .map(|envelope_macs| envelope_macs[backup.to_index()])
                .collect();
            let request = PeerMessage::OrderRequest {
                order,
                batch: Arc::clone(&batch),
                macs,
            };
            environment.send_to_replicas(Recipient::Replica(backup), self.gate_on_view(request));
        }
        self.current.orders.insert(
            batch.get_sequence(),
            ReceivedOrder {
                order,
                macs: Vec::new(),
            },
        );
        self.execute_voted_batch(batch, environment);
        true
    }
}
