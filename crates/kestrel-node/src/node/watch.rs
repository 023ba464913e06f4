//! Detecting a primary that censors or delays a client (rules F2 and F3).
//!
//! A client sends some envelopes to the backups too. A backup forwards one that it does not see ordered, and times
//! the primary from then on, so that a client that withholds an envelope cannot make a correct primary look slow.
//! However loaded it is, a correct primary then puts that envelope, or `PROMOTED_BYTES` of its process's earlier ones,
//! ahead of its queue. Replays do not count (rule F7). If the envelope is still missing after 1.25
//! censorship timeouts, the backup forwards it again, and the primary must order it within half of one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::Rejection;
use super::evidence::{DelayEvidence, StallEvidence};
use super::forward::{ExclusionReason, ForwardedEnvelope, Lateness, Phase};
use super::ordered::{OrderedEnvelope, OrderedEnvelopes};
use super::outbox::{Outbox, Target};
use super::queue::{PROMOTED_BYTES, SENDER_PROMOTED_BYTES_MAX};
use super::quota::QuotaAuditor;
use crate::admission::AdmittedSubmission;
use crate::effect::{Event, Suspicion};
use kestrel_protocol::batch::Batch;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::envelope::Submission;
use kestrel_protocol::ids::{ClientId, Sequence, View};
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::token_bucket::{TokenBucket, compute_byte_cost};

/// A backup's forwards are charged by the bytes that they move ahead, and at least `FORWARD_COST_MIN` each. Without a
/// limit, the copies from many clients that are slowed by overload would add to that overload.
pub(super) const FORWARD_BYTES_PER_SECOND: u64 = 1 << 20;
pub(super) const FORWARD_COST_MIN: Duration = Duration::from_millis(2);
pub(super) const FORWARD_BURST: Duration = Duration::from_millis(40);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A longer interval between two polls shows a stall of this replica, and counts as only this much.
pub(super) const OBSERVED_INTERVAL_MAX: Duration = Duration::from_millis(3);
/// Forwards that may be in [`Phase::Initial`] at once.
const FORWARDED_COUNT_MAX: usize = 4;
/// Watches that may wait for their turn, per firm and per client. A client with delay evidence is exempt from the first.
const FIRM_WATCH_COUNT_MAX: usize = 32;
const CLIENT_WATCH_COUNT_MAX: usize = 2;

/// The conditions that apply to every watch in one poll.
pub(super) struct WatchConditions {
    pub view: View,
    /// The latest batch that the watches have been compared with.
    pub checked_sequence: Sequence,
    pub exclusion_reason: Option<ExclusionReason>,
    pub forward_delay: Duration,
    pub lateness_limit: Duration,
    pub censorship_timeout: Duration,
    pub evidence_duration: Duration,
}

struct Waiting {
    admitted: AdmittedSubmission,
    received_at: Duration,
}

pub(super) struct Watcher {
    cluster: Arc<Cluster>,
    directory: ClientDirectory,
    /// Indexed by firm, oldest first. The firms take turns.
    waiting: Vec<VecDeque<Waiting>>,
    next_firm_index: usize,
    /// Each has been charged its size, so `budget` bounds those that have left [`Phase::Initial`].
    forwarded: Vec<ForwardedEnvelope>,
    evidence: BTreeMap<ClientId, DelayEvidence>,
    stalls: StallEvidence,
    budget: TokenBucket,
    poll_at: Option<Duration>,
    polled_at: Duration,
    /// The wait after which a forwarded envelope is late, as the latest poll has computed it.
    lateness_limit: Duration,
}

impl Watcher {
    pub fn new(cluster: Arc<Cluster>, directory: ClientDirectory) -> Self {
        Self {
            waiting: cluster.iter_replicas().map(|_| VecDeque::new()).collect(),
            cluster,
            directory,
            next_firm_index: 0,
            forwarded: Vec::new(),
            evidence: BTreeMap::new(),
            stalls: StallEvidence::default(),
            budget: TokenBucket::default(),
            poll_at: None,
            polled_at: Duration::ZERO,
            lateness_limit: Duration::MAX,
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.poll_at
    }

    pub fn watch_envelope(
        &mut self,
        admitted: AdmittedSubmission,
        ordered: &OrderedEnvelopes,
        forward_at: Duration,
        now: Duration,
    ) -> Result<(), Rejection> {
        let client = admitted.get_client();
        if ordered
            .find_sequence(&admitted.submission.envelope.get_digest())
            .is_some()
        {
            return Ok(());
        }

        let waiting = &mut self.waiting[admitted.account.firm.to_index()];
        // A replay takes no capacity from new envelopes.
        let competitors = waiting
            .iter()
            .filter(|watch| admitted.account.is_replay || !watch.admitted.account.is_replay);
        let firm_count = competitors.clone().count();
        let client_count = competitors
            .filter(|watch| watch.admitted.get_client() == client)
            .count();
        let has_evidence = self.evidence.contains_key(&client);
        let firm_count_max = if has_evidence {
            2 * FIRM_WATCH_COUNT_MAX
        } else {
            FIRM_WATCH_COUNT_MAX
        };
        if client_count >= CLIENT_WATCH_COUNT_MAX || firm_count >= firm_count_max {
            return Err(Rejection::QueueFull);
        }

        waiting.push_back(Waiting {
            admitted,
            received_at: now,
        });
        self.poll_at = Some(
            self.poll_at
                .map_or(forward_at, |poll_at| poll_at.min(forward_at)),
        );
        Ok(())
    }

    /// Ends the watches that `batch` answers. `ordered` includes it, and has classified its `envelopes`.
    pub fn note_ordered_batch(
        &mut self,
        batch: &Batch,
        envelopes: &[OrderedEnvelope<'_>],
        ordered: &OrderedEnvelopes,
    ) {
        if self.poll_at.is_none() {
            return;
        }
        for waiting in &mut self.waiting {
            waiting.retain(|watch| {
                !ordered.is_in_latest_batch(&watch.admitted.submission.envelope.get_digest())
            });
        }

        self.poll_at = self.poll_at.filter(|_| self.is_watching());
        for watch in &mut self.forwarded {
            let digest = watch.admitted.submission.envelope.get_digest();
            watch.is_ordered |= ordered.is_in_latest_batch(&digest);
        }

        // One batch in three can be reserved for the fair queue.
        let promoted_bytes_max = 2 * self.cluster.get_replica_count() * SENDER_PROMOTED_BYTES_MAX;
        for watch in self.forwarded.iter_mut().filter(|watch| !watch.is_answered) {
            watch.note_batch(
                envelopes,
                batch.get_size(),
                self.lateness_limit,
                promoted_bytes_max,
            );
        }
    }

    /// Forwards and times the watched envelopes. Returns the reason to time the view out, if there is one.
    pub fn poll(
        &mut self,
        conditions: &WatchConditions,
        quota_auditor: &QuotaAuditor,
        outbox: &mut Outbox,
    ) -> Option<Suspicion> {
        let now = outbox.now.monotonic;
        let interval = now - std::mem::replace(&mut self.polled_at, now);
        self.lateness_limit = conditions.lateness_limit;
        self.evidence
            .retain(|_, evidence| !evidence.has_expired(now, conditions.evidence_duration));

        let mut suspicion = None;
        let mut forwarded = std::mem::take(&mut self.forwarded);
        forwarded.retain_mut(|watch| {
            if !watch.is_answered {
                watch.add_wait(
                    interval.min(OBSERVED_INTERVAL_MAX),
                    conditions.exclusion_reason,
                );
            }
            if watch.phase == Phase::Initial {
                self.poll_forwarded(watch, conditions, &mut suspicion, outbox)
            } else {
                self.poll_deferred(watch, conditions, &mut suspicion, outbox)
            }
        });
        self.forwarded = forwarded;
        self.forward_due_envelopes(conditions, quota_auditor, outbox);

        self.poll_at = self.is_watching().then_some(now + POLL_INTERVAL);
        suspicion
    }

    fn is_watching(&self) -> bool {
        !self.forwarded.is_empty() || self.waiting.iter().any(|waiting| !waiting.is_empty())
    }

    fn forward_due_envelopes(
        &mut self,
        conditions: &WatchConditions,
        quota_auditor: &QuotaAuditor,
        outbox: &mut Outbox,
    ) {
        let now = outbox.now.monotonic;
        for _ in 0..self.waiting.len() {
            let is_initial = |watch: &&ForwardedEnvelope| watch.phase == Phase::Initial;
            if self.forwarded.iter().filter(is_initial).count() >= FORWARDED_COUNT_MAX
                || self.budget.get_debt(now) >= FORWARD_BURST
            {
                return;
            }
            let waiting = &mut self.waiting[self.next_firm_index];
            self.next_firm_index = (self.next_firm_index + 1) % self.cluster.get_replica_count();

            // A client with delay evidence goes first, so that its evidence completes or expires soon.
            let due_count = waiting
                .partition_point(|watch| now >= watch.received_at + conditions.forward_delay);
            let has_evidence =
                |watch: &Waiting| self.evidence.contains_key(&watch.admitted.get_client());
            let index = waiting
                .range(..due_count)
                .position(has_evidence)
                .or((due_count > 0).then_some(0));
            let Some(Waiting { admitted, .. }) = index.and_then(|index| waiting.remove(index))
            else {
                continue;
            };

            if !quota_auditor.has_credit(&admitted, outbox.now.wall) {
                continue;
            }

            self.charge_forward(&admitted, now);
            self.send_forward(&admitted.submission, conditions, outbox);
            self.forwarded.push(ForwardedEnvelope::new(admitted, now));
        }
    }

    fn charge_forward(&mut self, admitted: &AdmittedSubmission, now: Duration) {
        let cost = compute_byte_cost(admitted.get_size(), FORWARD_BYTES_PER_SECOND);
        self.budget.charge(now, cost.max(FORWARD_COST_MIN));
    }

    fn send_forward(
        &self,
        submission: &Submission,
        conditions: &WatchConditions,
        outbox: &mut Outbox,
    ) {
        let forward = PeerMessage::Forward {
            submission: Box::new(submission.clone()),
            checked_sequence: conditions.checked_sequence,
        };
        outbox.send(
            Target::One(self.cluster.get_primary(conditions.view)),
            forward,
        );
        outbox.report_event(Event::ForwardedEnvelope);
    }

    /// Returns whether the watch goes on.
    fn poll_forwarded(
        &mut self,
        watch: &mut ForwardedEnvelope,
        conditions: &WatchConditions,
        suspicion: &mut Option<Suspicion>,
        outbox: &mut Outbox,
    ) -> bool {
        let now = outbox.now.monotonic;
        let client = watch.admitted.submission.envelope.get_client();
        if watch.lateness.is_none()
            && let Some(lateness) = watch.find_lateness(conditions.lateness_limit)
        {
            // Only an envelope that the primary had to order is evidence. Most never get here, and need no verification.
            if !self.verify_submission(&mut watch.admitted.submission, conditions.view) {
                return false;
            }
            watch.lateness = Some(lateness);
            if self.add_evidence(watch, conditions.evidence_duration, now) {
                *suspicion = Some(Suspicion::Delay);
            }
        }

        if watch.is_answered {
            let cost = compute_byte_cost(
                watch.client_bytes.min(2 * PROMOTED_BYTES),
                FORWARD_BYTES_PER_SECOND,
            );
            // An overtaken envelope has not been moved ahead. A charge for it would let the primary slow its own detection.
            if watch.lateness != Some(Lateness::Selective) {
                self.budget
                    .charge(now, cost.saturating_sub(FORWARD_COST_MIN));
            }
            if watch.lateness != Some(Lateness::Stall)
                && let Some(evidence) = self.evidence.get_mut(&client)
            {
                evidence.note_answer(watch.lateness.is_some(), now);
            }
            watch.defer_answer();
            return !watch.is_ordered;
        }

        if watch.is_censored(conditions.censorship_timeout, conditions.exclusion_reason) {
            if self.verify_submission(&mut watch.admitted.submission, conditions.view) {
                *suspicion = Some(Suspicion::Censorship);
            }
            return false;
        }
        // The first forward can have met a broken link.
        if now - watch.sent_at >= conditions.censorship_timeout / 2
            && !std::mem::replace(&mut watch.is_repeated, true)
        {
            self.charge_forward(&watch.admitted, now);
            self.send_forward(&watch.admitted.submission, conditions, outbox);
        }
        true
    }

    /// Returns whether the watch of an envelope that backlog has answered goes on.
    fn poll_deferred(
        &self,
        watch: &mut ForwardedEnvelope,
        conditions: &WatchConditions,
        suspicion: &mut Option<Suspicion>,
        outbox: &mut Outbox,
    ) -> bool {
        let timeout = match watch.phase {
            Phase::Overdue => conditions.censorship_timeout / 2,
            _ => conditions.censorship_timeout * 5 / 4,
        };
        if watch.is_ordered || !watch.is_censored(timeout, conditions.exclusion_reason) {
            return !watch.is_ordered;
        }
        if !self.verify_submission(&mut watch.admitted.submission, conditions.view) {
            return false;
        }
        if watch.phase == Phase::Overdue {
            *suspicion = Some(Suspicion::Censorship);
            return false;
        }

        // The charge for the backlog covers this forward.
        watch.mark_overdue(outbox.now.monotonic);
        self.send_forward(&watch.admitted.submission, conditions, outbox);
        true
    }

    /// Enters a late envelope, and returns whether the evidence is conclusive.
    fn add_evidence(
        &mut self,
        watch: &ForwardedEnvelope,
        evidence_duration: Duration,
        now: Duration,
    ) -> bool {
        if watch.lateness == Some(Lateness::Stall) {
            self.stalls
                .note_stall(watch.sent_at, now, evidence_duration);
            return self.stalls.is_conclusive(evidence_duration);
        }

        let evidence = self
            .evidence
            .entry(watch.admitted.submission.envelope.get_client())
            .or_default();
        evidence.note_late(watch.sent_at, now);
        evidence.is_conclusive(now, evidence_duration)
    }

    fn verify_submission(&self, submission: &mut Submission, view: View) -> bool {
        if !submission.is_verified()
            && let Some(entry) = self.directory.get_entry(submission.envelope.get_client())
        {
            let key = self.cluster.get_client_key(&entry.profile, view);
            Submission::verify_all(&self.cluster, &mut [(submission, key)]);
        }
        submission.is_verified()
    }
}
