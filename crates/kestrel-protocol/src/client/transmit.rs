//! Decides what to send and when: coalescing, watched copies, loss detection and probes.
//!
//! Retries are budgeted by probing. When nothing has completed for a timeout, the client stops sending and repeats one
//! request with backoff. Everything else is sent again only on evidence of loss: a new view, a new link to the
//! primary, "retry later", or the completion of a later envelope.

use std::time::Duration;

use rand::Rng;

use super::flight::{EnvelopeIndex, SentEnvelope};
use super::session::Entry;
use super::table::Draft;
use super::{Client, ClientEnvironment, ReplicaSet};
use crate::envelope::{Envelope, EnvelopeHeader, Submission};
use crate::message::client::{SubmitHints, ToReplica};
use crate::spacing::compute_spacing;

/// Commands that are sent without further coalescing. They reduce a signature's cost to 50 ns per request.
const COALESCED_COUNT_MAX: usize = 512;
/// Initial capacity of an envelope's body, per request.
const REQUEST_BYTES_TYPICAL: usize = 64;
/// A client that has sent fewer envelopes than this since its last copy waits [`SPARSE_COPY_FACTOR`] times as long for
/// the next. Otherwise a slow cluster would get a copy of nearly every envelope of its small clients.
const ENVELOPES_PER_COPY_MIN: u64 = 8;
const SPARSE_COPY_FACTOR: u32 = 5;

impl Client {
    /// Sends what is due.
    pub fn poll(&mut self, now: Duration, environment: &mut dyn ClientEnvironment) {
        self.sessions.now = now;
        while let Some((index, _)) = self
            .get_overtaken()
            .filter(|(_, deadline)| *deadline <= now)
        {
            self.presume_lost(index, true);
        }
        let acknowledgement_deadline = self.get_acknowledgement_deadline();
        if self.sessions.is_near_cap()
            || acknowledgement_deadline.is_some_and(|deadline| deadline <= now)
        {
            self.sessions.flush_acknowledgements(None);
        }
        self.sessions.release_capped();
        if self
            .get_send_deadline()
            .is_some_and(|deadline| deadline <= now)
        {
            self.send_requests(now, environment);
        }
        if let Some((index, _)) = self
            .get_copy_candidate()
            .filter(|(_, deadline)| *deadline <= now)
        {
            self.copy_to_backups(now, index, environment);
        }
        match self.probe_deadline {
            _ if !self.has_work() => (self.probe_deadline, self.unanswered_probe_count) = (None, 0),
            Some(deadline) if deadline <= now => self.send_probe(now, environment),
            Some(_) => {}
            None => self.schedule_probe(now),
        }
    }

    /// Returns when [`Self::poll`] must be called next, if no input arrives before.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        let deadlines = [
            self.get_overtaken().map(|(_, deadline)| deadline),
            self.get_acknowledgement_deadline(),
            self.get_send_deadline(),
            self.get_copy_candidate().map(|(_, deadline)| deadline),
            self.probe_deadline,
        ];
        deadlines.into_iter().flatten().min()
    }

    fn get_acknowledgement_deadline(&self) -> Option<Duration> {
        Some(self.sessions.get_oldest_acknowledgement()? + self.tuning.acknowledgement_delay)
    }

    pub(super) fn is_primary_connected(&self) -> bool {
        self.get_primary()
            .is_some_and(|primary| self.connected.contains(primary))
    }

    /// Returns the oldest live envelope if a later one has completed, and when it counts as lost.
    fn get_overtaken(&self) -> Option<(EnvelopeIndex, Duration)> {
        let (index, sent) = self
            .flight
            .get_oldest_live()
            .filter(|(index, _)| *index < self.highest_completed)?;
        Some((index, sent.sent_at + self.latency.get_timeout(&self.tuning)))
    }

    fn can_send(&self) -> bool {
        self.sessions.has_queued_sessions()
            && self.unanswered_probe_count == 0
            && self.flight.get_live_bytes() < self.window_bytes.min(self.uplink.get_bytes())
            && (self.uses_backups || self.is_primary_connected())
    }

    fn get_send_deadline(&self) -> Option<Duration> {
        self.can_send().then(|| {
            if self.coalesced_count >= COALESCED_COUNT_MAX {
                return self.paused_until;
            }
            let interval = compute_spacing(self.flight.get_live_count())
                .max(self.congestion.get_spacing(self.coalesced_count))
                .min(self.tuning.coalescing_max);
            self.paused_until.max(self.last_sent_at + interval)
        })
    }

    fn create_draft(&self, request_count: usize) -> Draft {
        Draft {
            index: self.statistics.envelope_count + 1,
            body_bytes_max: self.uplink.get_bytes(),
            watched_bytes_max: self.get_copy_limit() / self.cluster.get_replica_count(),
            body: Vec::with_capacity(request_count * REQUEST_BYTES_TYPICAL),
            entries: Vec::with_capacity(request_count),
            ..Draft::default()
        }
    }

    fn send_requests(&mut self, now: Duration, environment: &mut dyn ClientEnvironment) {
        if let Some(cutoff) = now.checked_sub(self.tuning.acknowledgement_delay / 2) {
            self.sessions.flush_acknowledgements(Some(cutoff));
        }
        while self.can_send() {
            let mut draft = self.create_draft(self.coalesced_count.clamp(1, COALESCED_COUNT_MAX));
            self.sessions.fill_envelope(&mut draft);
            draft.needs_watch |=
                self.uses_backups || self.random.gen_ratio(1, self.tuning.watch_one_in.max(1));
            self.send_envelope(now, draft, environment);
            self.sessions.release_capped();
        }
        (self.last_sent_at, self.coalesced_count) = (now, 0);
        self.congestion.note_send(now);
    }

    fn send_envelope(
        &mut self,
        now: Duration,
        draft: Draft,
        environment: &mut dyn ClientEnvironment,
    ) {
        if draft.entries.is_empty() {
            return;
        }
        if std::mem::take(&mut self.has_slow_sample) {
            self.suspicious_until = self.suspicious_until.max(now + Duration::from_nanos(1));
        }
        let view = self.view.unwrap_or_default();
        let header = EnvelopeHeader {
            client: self.id,
            nonce: self.nonces.generate_nonce(view, self.random.r#gen()),
            needs_receipt: draft.needs_receipt,
        };
        let envelope = Envelope::sign(header, draft.body.into(), &self.cluster, self.key.as_ref());
        let macs = self
            .mac_keys
            .iter()
            .map(|key| envelope.compute_mac(key))
            .collect();
        let submission = Submission::new(envelope, macs);
        let recipients = match self.get_primary() {
            Some(primary) if !draft.needs_watch => ReplicaSet::from_replica(primary),
            _ => ReplicaSet::from_count(self.cluster.get_replica_count()),
        };
        let message = ToReplica::Submit {
            view,
            hints: SubmitHints {
                is_traced: self.should_trace_envelope(),
                is_copied: false,
            },
            submission,
        };
        environment.send_to_replicas(recipients, &message);
        if draft.needs_watch
            && self
                .flight
                .iter_live_after(self.latest_copy.0)
                .next()
                .is_none()
        {
            self.latest_copy = (draft.index, now);
        }
        self.statistics.envelope_count += 1;
        self.statistics.watched_count += u64::from(draft.needs_watch);
        self.statistics.transmission_count += count_numbered(&draft.entries);
        if let ToReplica::Submit { submission, .. } = message {
            self.flight.insert(
                draft.index,
                SentEnvelope {
                    submission,
                    entries: draft.entries,
                    sent_at: now,
                    reply: None,
                    trace: None,
                },
            );
        }
    }

    /// Returns the oldest live envelope that was not yet copied, and when to copy it: once it is slow, or at once if
    /// a recent one was slow. The primary cannot tell which envelopes the backups time it on.
    fn get_copy_candidate(&self) -> Option<(EnvelopeIndex, Duration)> {
        let (copied_index, copied_at) = self.latest_copy;
        let get_earliest_time = |index: EnvelopeIndex| {
            let factor = if index < copied_index + ENVELOPES_PER_COPY_MIN {
                SPARSE_COPY_FACTOR
            } else {
                1
            };
            copied_at + self.tuning.slow_latency_min * factor
        };
        // Under a steady delay the oldest envelope is about to be ordered, so the backups would find it punctual.
        let is_recent = |index, sent: &SentEnvelope| {
            sent.sent_at + self.tuning.slow_latency_min / 2 >= get_earliest_time(index)
        };
        let mut live = self
            .flight
            .iter_live_after(copied_index)
            .filter(|_| self.unanswered_probe_count == 0)
            .filter(|(_, sent)| sent.submission.envelope.get_size() < self.get_copy_limit());
        let (index, sent) = live.find(|(index, sent)| {
            sent.sent_at >= self.suspicious_until || is_recent(*index, sent)
        })?;
        let is_suspicious = sent.sent_at < self.suspicious_until;
        let delay = if is_suspicious {
            Duration::ZERO
        } else {
            self.latency.get_slow_threshold(&self.tuning)
        };
        Some((index, (sent.sent_at + delay).max(get_earliest_time(index))))
    }

    fn copy_to_backups(
        &mut self,
        now: Duration,
        index: EnvelopeIndex,
        environment: &mut dyn ClientEnvironment,
    ) {
        self.latest_copy = (index, now);
        let (Some(view), Some(sent)) = (self.view, self.flight.get_mut(index)) else {
            return;
        };
        let mut backups = ReplicaSet::from_count(self.cluster.get_replica_count());
        backups.remove(self.cluster.get_primary(view));
        self.statistics.watched_count += 1;
        self.statistics.transmission_count += count_numbered(&sent.entries);
        environment.send_to_replicas(
            backups,
            &ToReplica::Submit {
                view,
                hints: SubmitHints::default(),
                submission: sent.submission.clone(),
            },
        );
    }

    fn schedule_probe(&mut self, now: Duration) {
        let timeout = self.latency.get_timeout(&self.tuning);
        let backoff = timeout * (1 << self.unanswered_probe_count.min(10));
        self.probe_deadline =
            Some(now + self.add_jitter(backoff.min(self.tuning.probe_interval_max.max(timeout))));
    }

    /// Sends one request to every replica, and so to the primary of whichever view they are in.
    fn send_probe(&mut self, now: Duration, environment: &mut dyn ClientEnvironment) {
        let mut draft = Draft {
            needs_watch: true,
            ..self.create_draft(1)
        };
        let oldest_entry = self
            .flight
            .get_oldest_live()
            .map(|(_, sent)| sent.entries[0]);
        self.sessions.fill_probe(oldest_entry, &mut draft);
        let previous_probe = std::mem::replace(&mut self.latest_probe, draft.index);
        self.send_envelope(now, draft, environment);
        self.presume_lost(previous_probe, true);
        self.statistics.probe_count += 1;
        self.unanswered_probe_count = self.unanswered_probe_count.saturating_add(1);
        self.schedule_probe(now);
    }
}

fn count_numbered(entries: &[Entry]) -> u64 {
    entries
        .iter()
        .filter(|entry| entry.number != Entry::CONTROL)
        .count() as u64
}
