//! Handles the replicas' messages and link changes.

use std::time::Duration;

use super::flight::EnvelopeIndex;
use super::table::Evidence;
use super::{Client, ClientEnvironment, Event, InvalidMac, Path};
use crate::codec;
use crate::crypto::{Digest, Mac};
use crate::envelope::ENVELOPE_BYTES_MAX;
use crate::ids::{ReplicaId, View};
use crate::message::client::{ReplyBody, ToClient};
use crate::message::consensus::Statement;
use crate::request::Outcome;

/// First pause after "retry later", unless the latency is longer.
const PAUSE_MIN: Duration = Duration::from_millis(1);
/// After a slow envelope, this many `slow_latency_min` pass before sampling returns to its normal rate.
const SUSPICIOUS_INTERVAL_COUNT: u32 = 5;

impl Client {
    /// Handles a message that claims to come from `replica`.
    pub fn handle_message(
        &mut self,
        now: Duration,
        replica: ReplicaId,
        message: ToClient,
        mac: Mac,
        environment: &mut dyn ClientEnvironment,
    ) -> Result<(), InvalidMac> {
        if matches!(&message, ToClient::Reply { body, .. } if !self.flight.is_answered_by(body)) {
            return Ok(());
        }
        if self
            .mac_keys
            .get(replica.to_index())
            .is_none_or(|key| message.compute_mac(key) != mac)
        {
            return Err(InvalidMac(replica));
        }
        self.sessions.now = now;
        match message {
            ToClient::Reply { vote, body } if vote.signer == replica => {
                let deadline = now + self.latency.get_certificate_delay(&self.tuning);
                self.replies.add_reply(&self.cluster, &vote, body, deadline);
                self.complete_replies(now, environment);
            }
            ToClient::LocalCommit(rank) => {
                self.replies.add_local_commit(replica, rank);
                self.complete_replies(now, environment);
            }
            ToClient::ReceiptPart {
                local_commit,
                reply_digests,
            } if local_commit.signer == replica && self.flight.needs_receipt_parts() => {
                let statement = local_commit.body.0;
                self.receipt_parts
                    .insert(&self.cluster, local_commit, reply_digests);
                self.replies.add_local_commit(replica, statement.get_rank());
                self.complete_replies(now, environment);
                for index in self.flight.list_awaiting_receipt(&statement) {
                    self.complete_with_receipt(now, index, environment);
                }
            }
            ToClient::View(view) => self.handle_announcement(replica, view),
            ToClient::RetryLater { envelope_digest } => {
                self.handle_retry_later(now, replica, &envelope_digest)
            }
            ToClient::Stream(payload) => {
                environment.handle_event(Event::Stream { replica, payload })
            }
            ToClient::Reply { .. } | ToClient::ReceiptPart { .. } => {}
        }
        Ok(())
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
            self.restart_transmission();
            (self.probe_deadline, self.unanswered_probe_count) = (None, 0);
        }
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

    /// The primary's word is not evidence: it does not restart the probe timer, so it cannot hide censorship.
    fn handle_retry_later(&mut self, now: Duration, replica: ReplicaId, digest: &Digest) {
        if let Some(index) = self.flight.find_index(digest)
            && self.flight.is_live(index)
            && self.get_primary() == Some(replica)
        {
            self.pause_transmission(now);
            self.presume_lost(index, false);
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
        let mut highest_view = None;
        while let Some((group, path)) = self.replies.take_complete(&self.cluster) {
            self.complete_reply(now, &group.statement, &group.body, path, environment);
            highest_view = Some(group.statement.view);
        }
        if highest_view.is_some() {
            self.advance_view(highest_view);
            self.replies
                .retain_groups(|group| self.flight.is_answered_by(&group.body));
        }
    }

    fn complete_reply(
        &mut self,
        now: Duration,
        statement: &Statement,
        body: &ReplyBody,
        path: Path,
        environment: &mut dyn ClientEnvironment,
    ) {
        for (digest, outcomes) in body.iter_envelopes() {
            let Some(index) = self.flight.find_index(&digest) else {
                continue;
            };
            let sent = self
                .flight
                .get_mut(index)
                .expect("every index has an envelope");
            if sent.submission.envelope.get_header().needs_receipt {
                sent.reply = Some(Box::new((*statement, body.clone(), path)));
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
        let Some((statement, body, path)) = sent.reply.as_deref().cloned() else {
            return;
        };
        let envelope = &sent.submission.envelope;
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
        let Some(sent) = self.flight.remove(index) else {
            return;
        };
        let mut must_pause = false;
        for entry in &sent.entries {
            match codec::decode_prefix(&mut outcomes) {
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
            self.record_latency(now, now.saturating_sub(sent.sent_at));
            self.uses_backups =
                !self.is_primary_connected() && (self.uses_backups || index == self.latest_probe);
        }
        self.statistics.completed_envelope_count += 1;
        self.highest_completed = self.highest_completed.max(index);
        self.probe_deadline = None;
        self.unanswered_probe_count = 0;
        self.flight.discard_superseded(index, usize::MAX);
    }

    fn record_latency(&mut self, now: Duration, sample: Duration) {
        self.latency.record_sample(now, sample);
        if sample > self.latency.get_slow_threshold(&self.tuning) {
            self.suspicious_until = now + self.tuning.slow_latency_min * SUSPICIOUS_INTERVAL_COUNT;
        }
    }
}
