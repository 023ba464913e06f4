//! Handles the replicas' messages and link changes.

use std::sync::Arc;
use std::time::Duration;

use super::flight::EnvelopeIndex;
use super::table::Evidence;
use super::{Client, ClientEnvironment, Event, InvalidMac, Path};
use crate::codec;
use crate::crypto::{Digest, Mac};
use crate::envelope::ENVELOPE_BYTES_MAX;
use crate::ids::{ReplicaId, View};
use crate::message::client::{
    Overload, ReceiptPart, ReplyBody, ReplyHeader, ToClient, compute_reply_digest,
};
use crate::request::Outcome;

/// First pause after "retry later", unless the latency is longer.
const PAUSE_MIN: Duration = Duration::from_millis(1);
/// This many unanswered probes show an outage, after which the window is this fraction of its maximum.
const OUTAGE_PROBE_COUNT_MIN: u32 = 3;
const RESTART_WINDOW_DIVISOR: usize = 8;
/// After a slow envelope, this many `slow_latency_min` pass before sampling returns to its normal rate.
const SUSPICIOUS_INTERVAL_COUNT: u32 = 5;

impl Client {
    /// Handles one reply with the MACs of the replicas that are claimed to have sent it. It counts those that are valid.
    pub fn handle_reply(
        &mut self,
        now: Duration,
        header: ReplyHeader,
        body: &[u8],
        macs: &[(ReplicaId, Mac)],
        environment: &mut dyn ClientEnvironment,
    ) -> Result<(), InvalidMac> {
        if !self.flight.is_answered_by(body) {
            return Ok(());
        }

        let body_digest = compute_reply_digest(body);
        let mut result = Ok(());
        for &(replica, mac) in macs {
            let key = self.mac_keys.get(replica.to_index());
            if key.is_some_and(|key| header.compute_mac(&body_digest, key) == mac) {
                self.replies.add_reply(replica, header, body, ());
            } else {
                result = Err(InvalidMac(replica));
            }
        }
        self.complete_replies(now, environment);
        result
    }

    /// Handles a message that claims to come from `replica`.
    pub fn handle_message(
        &mut self,
        now: Duration,
        replica: ReplicaId,
        message: ToClient,
        mac: Mac,
        environment: &mut dyn ClientEnvironment,
    ) -> Result<(), InvalidMac> {
        if let ToClient::Reply(reply) = &message {
            return self.handle_reply(
                now,
                reply.header,
                &reply.body.0,
                &[(replica, mac)],
                environment,
            );
        }
        let key = self.mac_keys.get(replica.to_index());
        if key.is_none_or(|key| message.compute_mac(key) != mac) {
            return Err(InvalidMac(replica));
        }

        self.sessions.now = now;
        match message {
            ToClient::LocalCommit(rank) => {
                self.replies.add_local_commit(replica, rank, ());
                self.complete_replies(now, environment);
            }
            ToClient::ReceiptPart(part) => {
                self.handle_receipt_part(now, replica, Arc::unwrap_or_clone(part), environment)
            }
            ToClient::View(view) => self.handle_announcement(replica, view),
            ToClient::RetryLater {
                envelope_digest,
                cause,
            } => self.handle_retry_later(now, replica, &envelope_digest, cause),
            // Another thread has extended the chain, and the subscribers may have discarded this key's claims already.
            ToClient::Stream(_)
                if self.cluster.get_configuration_number() > self.membership.number
                    && self
                        .cluster
                        .is_replaced_after(replica, self.membership.number) => {}
            ToClient::Congested => {
                if self.get_primary() == Some(replica) {
                    self.congestion.add_notice(now);
                }
            }
            ToClient::Stream(payload) => {
                environment.handle_event(Event::Stream { replica, payload })
            }
            ToClient::Reply(_) => unreachable!("a reply has been handled above"),
        }
        Ok(())
    }

    fn handle_receipt_part(
        &mut self,
        now: Duration,
        replica: ReplicaId,
        part: ReceiptPart,
        environment: &mut dyn ClientEnvironment,
    ) {
        if part.local_commit.signer != replica || !self.flight.needs_receipt_parts() {
            return;
        }

        let statement = part.local_commit.body.0;
        self.receipt_parts
            .insert(&self.cluster, part.local_commit, part.reply_digests);
        let header = ReplyHeader {
            view: statement.view,
            point: statement.point,
        };
        for index in self.flight.list_awaiting_receipt(&header) {
            self.complete_with_receipt(now, index, environment);
        }
    }

    /// Sends everything unfinished again, because replies to it have been lost.
    pub fn handle_reply_loss(&mut self) {
        self.restart_transmission();
    }

    /// Returns why the primary last refused an envelope, if none has completed since.
    pub fn get_overload(&self) -> Option<Overload> {
        self.overload
    }

    /// Reports that the link to `replica` is lost, or that it is established and the `Attach` has been sent.
    pub fn handle_link_change(&mut self, now: Duration, replica: ReplicaId, is_connected: bool) {
        if is_connected == self.connected.contains(replica) {
            return;
        }
        if is_connected {
            self.connected.insert(replica);
        } else {
            self.connected.remove(replica);
        }
        if is_connected && self.get_primary() == Some(replica) {
            // A new link is no evidence of a quorum, so a client that is probing only probes sooner.
            self.restart_transmission();
            self.probe_deadline = (self.unanswered_probe_count > 0).then_some(now);
        }
    }

    fn handle_announcement(&mut self, replica: ReplicaId, view: View) {
        let announced = &mut self.announced_views[replica.to_index()];
        *announced = (*announced).max(Some(view));
        let mut views = self.announced_views.clone();
        views.sort_unstable_by(|left, right| right.cmp(left));
        self.advance_view(views[self.cluster.get_fault_limit()]);
    }

    /// Follows a view that a correct replica has reached. The old primary has dropped its queue.
    fn advance_view(&mut self, view: Option<View>) {
        if view > self.view {
            self.view = view;
            self.window_bytes = self.tuning.in_flight_bytes_max;
            if let Some((_, oldest)) = self.flight.get_oldest_live() {
                let age = self.sessions.now.saturating_sub(oldest.sent_at);
                self.uplink.record_loss(self.flight.get_live_bytes(), age);
            }
            self.restart_transmission();
            self.stop_probing();
        }
    }

    /// After an outage the window starts small. Otherwise all clients would send their backlogs at once, and the
    /// replicas would hold a result for each of those requests.
    fn stop_probing(&mut self) {
        if self.unanswered_probe_count >= OUTAGE_PROBE_COUNT_MIN {
            let restart_bytes = self
                .tuning
                .in_flight_bytes_max
                .div_ceil(RESTART_WINDOW_DIVISOR);
            self.window_bytes = self.window_bytes.min(restart_bytes);
        }
        (self.probe_deadline, self.unanswered_probe_count) = (None, 0);
    }

    /// Schedules everything unfinished for retransmission, in order.
    fn restart_transmission(&mut self) {
        while let Some((index, _)) = self.flight.get_oldest_live() {
            self.presume_lost(index, false);
        }
        self.uses_backups = false;
        self.paused_until = Duration::ZERO;
    }

    pub(super) fn presume_lost(&mut self, index: EnvelopeIndex, needs_watch: bool) {
        for entry in self.flight.supersede(index) {
            self.sessions.handle_loss(*entry, index, needs_watch);
        }
        self.flight.discard_superseded(
            0,
            2 * self.tuning.in_flight_bytes_max.max(ENVELOPE_BYTES_MAX),
        );
    }

    /// A refusal leaves `probe_deadline` as it is, and the backups watch the resent requests, so that a primary cannot
    /// hide censorship behind refusals.
    fn handle_retry_later(
        &mut self,
        now: Duration,
        replica: ReplicaId,
        digest: &Digest,
        cause: Overload,
    ) {
        if let Some(index) = self.flight.find_index(digest)
            && self.flight.is_live(index)
            && self.get_primary() == Some(replica)
        {
            self.overload = Some(cause);
            self.pause_transmission(now);
            self.presume_lost(index, true);
        }
    }

    /// Halves the window and backs off exponentially, once for all the answers that arrive during one pause.
    fn pause_transmission(&mut self, now: Duration) {
        self.statistics.retry_later_count += 1;
        if now >= self.paused_until {
            self.window_bytes = (self.window_bytes.min(self.flight.get_live_bytes()) / 2).max(1);
            let pause =
                self.latency.get_smoothed().max(PAUSE_MIN) * (1 << self.pause_count.min(10));
            self.paused_until = now + self.add_jitter(pause.min(self.tuning.probe_interval_max));
            self.pause_count += 1;
        }
    }

    fn complete_replies(&mut self, now: Duration, environment: &mut dyn ClientEnvironment) {
        self.sessions.now = now;
        let mut highest_view = None;
        while let Some((group, path)) = self.replies.take_complete(&self.cluster) {
            self.complete_reply(now, &group.header, &group.body, path, environment);

            highest_view = Some(group.header.view);
        }
        if highest_view.is_some() {
            self.advance_view(highest_view);
            self.replies
                .retain_groups(|group| self.flight.is_answered_by(&group.body.0));
        }
    }

    fn complete_reply(
        &mut self,
        now: Duration,
        header: &ReplyHeader,
        body: &ReplyBody,
        path: Path,
        environment: &mut dyn ClientEnvironment,
    ) {
        let number = header.view.get_configuration_number();
        self.reply_configuration_number = self.reply_configuration_number.max(number);
        for (digest, outcomes) in body.iter_envelopes() {
            let Some(index) = self.flight.find_index(&digest) else {
                continue;
            };
            let sent = self
                .flight
                .get_mut(index)
                .expect("every index has an envelope");
            self.reply_sequence = self.reply_sequence.max(Some(header.point.sequence));
            if sent.submission.envelope.get_header().needs_receipt {
                sent.reply = Some(Box::new((*header, body.clone(), path)));
                self.complete_with_receipt(now, index, environment);
            } else {
                self.complete_envelope(
                    now,
                    outcomes,
                    Evidence {
                        envelope: index,
                        path,
                        receipt: None,
                    },
                    environment,
                );
            }
        }
    }

    fn complete_with_receipt(
        &mut self,
        now: Duration,
        index: EnvelopeIndex,
        environment: &mut dyn ClientEnvironment,
    ) {
        let Some(sent) = self.flight.get_mut(index) else {
            return;
        };
        let Some((header, body, path)) = sent.reply.as_deref().cloned() else {
            return;
        };
        let envelope = &sent.submission.envelope;
        let Some(statement) = self.receipt_parts.find_statement(&self.cluster, &header) else {
            return;
        };
        let Some(receipt) =
            self.receipt_parts
                .assemble_receipt(&self.cluster, &statement, envelope, &body)
        else {
            return;
        };
        if let Some((_, outcomes)) = body
            .iter_envelopes()
            .find(|(digest, _)| *digest == envelope.get_digest())
        {
            let evidence = Evidence {
                envelope: index,
                path,
                receipt: Some(Box::new(receipt)),
            };
            self.complete_envelope(now, outcomes, evidence, environment);
        }
        if !self.flight.needs_receipt_parts() {
            self.receipt_parts.clear();
        }
    }

    fn complete_envelope(
        &mut self,
        now: Duration,
        mut outcomes: &[u8],
        mut evidence: Evidence,
        environment: &mut dyn ClientEnvironment,
    ) {
        let index = evidence.envelope;
        let was_live = self.flight.is_live(index);
        let Some(mut sent) = self.flight.remove(index) else {
            return;
        };
        self.finish_trace(&mut sent, now);
        let mut must_pause = false;
        for entry in &sent.entries {
            match codec::decode_prefix(&mut outcomes) {
                // A session waits for the chain of configurations, so that its labels are for the current firm key.
                Ok(Outcome::Opened { .. } | Outcome::Created { .. })
                    if self.reply_configuration_number
                        > self.cluster.get_configuration_number() =>
                {
                    must_pause = true;
                    self.sessions.handle_loss(*entry, index, false);
                }
                Ok(outcome) => {
                    must_pause |= matches!(outcome, Outcome::RetryLater);
                    self.sessions
                        .handle_outcome(*entry, outcome, &mut evidence, environment);
                }
                // Only more than `f` liars can complete a malformed reply.
                Err(_) => self.sessions.handle_loss(*entry, index, true),
            }
        }
        if must_pause {
            self.pause_transmission(now);
        } else {
            self.pause_count = 0;
            let increase = sent.submission.envelope.get_size() / 4;
            self.window_bytes = (self.window_bytes + increase).min(self.tuning.in_flight_bytes_max);
        }
        if was_live {
            let size = sent.submission.envelope.get_size();
            self.uplink
                .record_completion(now, size, now.saturating_sub(sent.sent_at));
            self.record_latency(now, now.saturating_sub(sent.sent_at));
            self.uses_backups =
                !self.is_primary_connected() && (self.uses_backups || index == self.latest_probe);
        }
        self.overload = None;
        self.statistics.completed_envelope_count += 1;
        self.highest_completed = self.highest_completed.max(index);
        self.stop_probing();
        self.flight.discard_superseded(index, usize::MAX);
    }

    fn record_latency(&mut self, now: Duration, sample: Duration) {
        self.latency.record_sample(now, sample);
        if sample > self.latency.get_slow_threshold(&self.tuning) {
            self.suspicious_until = now + self.tuning.slow_latency_min * SUSPICIOUS_INTERVAL_COUNT;
            self.has_slow_sample = true;
        }
    }
}
