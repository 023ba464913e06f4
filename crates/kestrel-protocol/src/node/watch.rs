//! Detecting a primary that censors or delays a client (rules F2 and F3).
//!
//! A client sends some envelopes to the backups too. A backup forwards one that it does not see ordered, and times
//! the primary from then on, so that a client that withholds an envelope cannot make a correct primary look slow.
//! However loaded it is, a correct primary's next batch then holds that envelope, or `PROMOTED_BYTES` of its client's
//! earlier ones.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::Rejection;
use super::evidence::DelayEvidence;
use super::ordered::OrderedEnvelopes;
use super::outbox::{Outbox, Target};
use super::queue::PROMOTED_BYTES;
use crate::admission::AdmittedSubmission;
use crate::batch::Batch;
use crate::cluster::Cluster;
use crate::directory::ClientDirectory;
use crate::effect::{Event, Suspicion};
use crate::envelope::Submission;
use crate::ids::{ClientId, ReplicaId, Sequence};
use crate::message::peer::PeerMessage;
use crate::token_bucket::{TokenBucket, compute_byte_cost};

/// A backup's forwards are charged by the bytes that they move ahead, and at least `FORWARD_COST_MIN` each. Without a
/// limit, the copies from many clients that are slowed by overload would add to that overload.
pub(super) const FORWARD_BYTES_PER_SECOND: u64 = 1 << 20;
pub(super) const FORWARD_COST_MIN: Duration = Duration::from_millis(2);
pub(super) const FORWARD_BURST: Duration = Duration::from_millis(40);
/// Forwards that may be unanswered at once.
const FORWARDED_COUNT_MAX: usize = 4;
/// Watches that may wait for their turn, per firm and per client. A client with delay evidence is exempt from the first.
const FIRM_WATCH_COUNT_MAX: usize = 32;
const CLIENT_WATCH_COUNT_MAX: usize = 2;

/// The conditions that apply to every watch in one poll.
pub(super) struct WatchConditions {
    pub primary: ReplicaId,
    /// The latest batch that the watches have been compared with.
    pub checked_sequence: Sequence,
    /// False while this replica cannot tell what the primary has ordered, for example in a view change.
    pub can_time_primary: bool,
    pub forward_delay: Duration,
    pub lateness_limit: Duration,
    pub censorship_timeout: Duration,
    pub evidence_duration: Duration,
}

struct Waiting {
    submission: Submission,
    received_at: Duration,
}

struct Forwarded {
    submission: Submission,
    sent_at: Duration,
    is_repeated: bool,
    is_late: bool,
    /// The size of the client's envelopes that have been ordered since.
    ordered_bytes: usize,
}

pub(super) struct Watcher {
    cluster: Arc<Cluster>,
    directory: ClientDirectory,
    /// Indexed by firm, oldest first. The firms take turns.
    waiting: Vec<VecDeque<Waiting>>,
    next_firm_index: usize,
    forwarded: Vec<Forwarded>,
    evidence: BTreeMap<ClientId, DelayEvidence>,
    budget: TokenBucket,
    poll_at: Option<Duration>,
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
            budget: TokenBucket::default(),
            poll_at: None,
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
        let client_count = waiting
            .iter()
            .filter(|watch| watch.submission.envelope.get_client() == client)
            .count();
        let has_evidence = self.evidence.contains_key(&client);
        let firm_count_max = if has_evidence {
            2 * FIRM_WATCH_COUNT_MAX
        } else {
            FIRM_WATCH_COUNT_MAX
        };
        if client_count >= CLIENT_WATCH_COUNT_MAX || waiting.len() >= firm_count_max {
            return Err(Rejection::QueueFull);
        }

        waiting.push_back(Waiting {
            submission: admitted.submission,
            received_at: now,
        });
        self.poll_at = Some(
            self.poll_at
                .map_or(forward_at, |poll_at| poll_at.min(forward_at)),
        );
        Ok(())
    }

    /// Ends the watches that `batch` answers. `ordered` includes it.
    pub fn note_ordered_batch(&mut self, batch: &Batch, ordered: &OrderedEnvelopes, now: Duration) {
        if self.poll_at.is_none() {
            return;
        }
        for waiting in &mut self.waiting {
            waiting.retain(|watch| {
                ordered
                    .find_sequence(&watch.submission.envelope.get_digest())
                    .is_none()
            });
        }

        self.forwarded.retain_mut(|watch| {
            let envelope = &watch.submission.envelope;
            let mut is_ordered = false;
            for other in batch
                .envelopes
                .iter()
                .filter(|other| other.get_client() == envelope.get_client())
            {
                watch.ordered_bytes += other.get_size();
                is_ordered |= other.get_digest() == envelope.get_digest();
            }
            if !is_ordered && watch.ordered_bytes < PROMOTED_BYTES {
                return true;
            }

            let cost = compute_byte_cost(
                watch.ordered_bytes.min(2 * PROMOTED_BYTES),
                FORWARD_BYTES_PER_SECOND,
            );
            self.budget
                .charge(now, cost.saturating_sub(FORWARD_COST_MIN));
            if let Some(evidence) = self.evidence.get_mut(&envelope.get_client()) {
                evidence.note_answer(watch.is_late, now);
            }
            false
        });

        if self.forwarded.is_empty() && self.waiting.iter().all(VecDeque::is_empty) {
            self.poll_at = None;
        }
    }

    /// Forwards and times the watched envelopes. Returns the reason to time the view out, if there is one.
    pub fn poll(&mut self, conditions: &WatchConditions, outbox: &mut Outbox) -> Option<Suspicion> {
        let now = outbox.now.monotonic;
        self.evidence
            .retain(|_, evidence| !evidence.has_expired(now, conditions.evidence_duration));
        self.forward_due_envelopes(conditions, outbox);

        let mut suspicion = None;
        let mut forwarded = std::mem::take(&mut self.forwarded);
        if conditions.can_time_primary {
            forwarded
                .retain_mut(|watch| self.poll_forwarded(watch, conditions, &mut suspicion, outbox));
            self.forwarded = forwarded;
        }

        let is_watching =
            !self.forwarded.is_empty() || self.waiting.iter().any(|waiting| !waiting.is_empty());
        self.poll_at = is_watching.then_some(now + FORWARD_COST_MIN / 2);
        suspicion
    }

    fn forward_due_envelopes(&mut self, conditions: &WatchConditions, outbox: &mut Outbox) {
        let now = outbox.now.monotonic;
        for _ in 0..self.waiting.len() {
            if self.forwarded.len() >= FORWARDED_COUNT_MAX
                || self.budget.get_debt(now) >= FORWARD_BURST
            {
                return;
            }
            let waiting = &mut self.waiting[self.next_firm_index];
            self.next_firm_index = (self.next_firm_index + 1) % self.cluster.get_replica_count();

            // A client with delay evidence goes first, so that its evidence completes or expires soon.
            let due_count = waiting
                .partition_point(|watch| now >= watch.received_at + conditions.forward_delay);
            let has_evidence = |watch: &Waiting| {
                self.evidence
                    .contains_key(&watch.submission.envelope.get_client())
            };
            let index = waiting
                .range(..due_count)
                .position(has_evidence)
                .or((due_count > 0).then_some(0));
            let Some(Waiting { submission, .. }) = index.and_then(|index| waiting.remove(index))
            else {
                continue;
            };

            self.send_forward(&submission, conditions, outbox);
            self.forwarded.push(Forwarded {
                submission,
                sent_at: now,
                is_repeated: false,
                is_late: false,
                ordered_bytes: 0,
            });
        }
    }

    fn send_forward(
        &mut self,
        submission: &Submission,
        conditions: &WatchConditions,
        outbox: &mut Outbox,
    ) {
        let cost = compute_byte_cost(submission.envelope.get_size(), FORWARD_BYTES_PER_SECOND);
        self.budget
            .charge(outbox.now.monotonic, cost.max(FORWARD_COST_MIN));

        let forward = PeerMessage::Forward {
            submission: submission.clone(),
            checked_sequence: conditions.checked_sequence,
        };
        outbox.send(Target::One(conditions.primary), forward);
        outbox.report_event(Event::ForwardedEnvelope);
    }

    /// Returns whether the watch goes on.
    fn poll_forwarded(
        &mut self,
        watch: &mut Forwarded,
        conditions: &WatchConditions,
        suspicion: &mut Option<Suspicion>,
        outbox: &mut Outbox,
    ) -> bool {
        let now = outbox.now.monotonic;
        let waited = now - watch.sent_at;
        if waited < conditions.lateness_limit {
            return true;
        }

        if !std::mem::replace(&mut watch.is_late, true) {
            // Only an envelope that the primary had to order is evidence. Most never get here, and need no verification.
            let client = watch.submission.envelope.get_client();
            let Some(entry) = self.directory.get_entry(client) else {
                return false;
            };
            Submission::verify_all(
                &self.cluster,
                &mut [(&mut watch.submission, entry.profile.key)],
            );
            if !watch.submission.is_verified() {
                return false;
            }

            let evidence = self.evidence.entry(client).or_default();
            evidence.note_late(watch.sent_at, now);
            if evidence.is_conclusive(now, conditions.evidence_duration) {
                *suspicion = Some(Suspicion::Delay);
            }
        }

        if waited >= conditions.censorship_timeout {
            *suspicion = Some(Suspicion::Censorship);
            return false;
        }
        // The first forward can have met a broken link.
        if waited >= conditions.censorship_timeout / 2
            && !std::mem::replace(&mut watch.is_repeated, true)
        {
            self.send_forward(&watch.submission, conditions, outbox);
        }
        true
    }
}
