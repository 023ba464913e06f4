//! Detecting a primary that censors or delays a client (rules F2 and F3).
//!
//! A client sends some envelopes to the backups too. A backup forwards one that it does not see ordered, and times
//! the primary from then on, so that a client that withholds an envelope cannot make a correct primary look slow.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::queue::CLIENT_SHARE_BYTES;
use super::{Rejection, Replica, send_now};
use crate::batch::Batch;
use crate::crypto::Digest;
use crate::envelope::Submission;
use crate::environment::{Environment, Event, Recipient, Suspicion};
use crate::ids::ClientId;
use crate::message::peer::PeerMessage;
use crate::state_machine::StateMachine;

/// Ordered envelopes remembered per client. The primary consults only a quarter of them, so it never drops as a
/// duplicate an envelope that a backup has forgotten.
const REMEMBERED_ENVELOPE_COUNT: usize = 1024;
const CLIENT_WATCH_COUNT_MAX: usize = 8;
const WATCHED_CLIENT_COUNT_MAX: usize = 256;
/// A client's delay evidence needs this many late envelopes, and is discarded after this many punctual ones in a row.
const LATE_COUNT_MIN: u32 = 4;
const PUNCTUAL_COUNT_MAX: u32 = 20;
/// Interval between two verifications of one client's certificates.
const CERTIFICATE_INTERVAL: Duration = Duration::from_micros(500);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Each forward costs the consensus thread a signature verification, here and at the primary. Without a limit, the
/// copies from many clients that are slowed by overload add to that overload (journal/network.md).
const FORWARDS_PER_POLL_MAX: u32 = 2;

/// How much the log has grown in this view.
#[derive(Clone, Copy, Default)]
struct LogVolume {
    batch_count: usize,
    byte_count: usize,
}

struct Forwarded {
    sent_at: Duration,
    is_repeated: bool,
    is_counted_late: bool,
    log_volume: LogVolume,
    client_bytes: usize,
}

struct Watch {
    submission: Submission,
    received_at: Duration,
    forwarded: Option<Forwarded>,
}

#[derive(Default)]
struct ClientRecord {
    /// Prefixes of the digests of the latest ordered envelopes.
    ordered: VecDeque<u64>,
    ordered_bytes: usize,
    watches: Vec<Watch>,
    first_late_at: Duration,
    late_count: u32,
    punctual_count: u32,
    certificate_allowed_at: Duration,
}

impl ClientRecord {
    fn note_punctual(&mut self) {
        self.punctual_count += 1;
        if self.punctual_count >= PUNCTUAL_COUNT_MAX {
            (self.late_count, self.punctual_count) = (0, 0);
        }
    }
}

#[derive(Default)]
pub(super) struct Watcher {
    clients: BTreeMap<ClientId, ClientRecord>,
    watched_clients: BTreeSet<ClientId>,
    log_volume: LogVolume,
    poll_at: Duration,
    /// Forwards that the current poll may still make.
    forward_budget: u32,
    /// The client of the latest forward. It is polled last, so that the clients use the budget in turn.
    last_forwarded_client: Option<ClientId>,
}

fn get_prefix(digest: Digest) -> u64 {
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

impl Watcher {
    pub fn reset_view(&mut self) {
        *self = Self::default();
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        (!self.watched_clients.is_empty()).then_some(self.poll_at)
    }

    /// Removes the watched clients, in the order of their turns to have an envelope forwarded.
    fn take_watched_clients(&mut self) -> Vec<ClientId> {
        let mut clients = Vec::from_iter(std::mem::take(&mut self.watched_clients));
        let served_count =
            clients.partition_point(|client| Some(*client) <= self.last_forwarded_client);
        clients.rotate_left(served_count);
        clients
    }

    pub fn was_just_ordered(&self, client: ClientId, digest: Digest) -> bool {
        let prefix = get_prefix(digest);
        let has_prefix = |record: &ClientRecord| {
            record
                .ordered
                .iter()
                .rev()
                .take(REMEMBERED_ENVELOPE_COUNT / 4)
                .any(|it| *it == prefix)
        };
        self.clients.get(&client).is_some_and(has_prefix)
    }

    pub fn admit_certificate(&mut self, client: ClientId, now: Duration) -> Result<(), Rejection> {
        if self
            .clients
            .get(&client)
            .is_some_and(|record| now < record.certificate_allowed_at)
        {
            return Err(Rejection::RateLimited);
        }
        self.mute_client(client, now + CERTIFICATE_INTERVAL);
        Ok(())
    }

    /// Verifies no certificate from `client` before `until`.
    pub fn mute_client(&mut self, client: ClientId, until: Duration) {
        self.clients
            .entry(client)
            .or_default()
            .certificate_allowed_at = until;
    }
}

/// The limits that apply to every watch in one poll.
struct WatchLimits {
    now: Duration,
    forward_delay: Duration,
    lateness_limit: Duration,
    censorship_timeout: Duration,
}

impl<S: StateMachine> Replica<S> {
    pub(super) fn watch_envelope(&mut self, submission: Submission) -> Result<(), Rejection> {
        let (client, digest) = (
            submission.envelope.get_client(),
            submission.envelope.get_digest(),
        );
        self.directory
            .get_entry(client)
            .ok_or(Rejection::UnknownClient)?;
        let Watcher {
            clients,
            watched_clients,
            ..
        } = &mut self.watcher;
        let record = clients.entry(client).or_default();
        if record.ordered.contains(&get_prefix(digest)) {
            return Ok(());
        }
        if record.watches.len() >= CLIENT_WATCH_COUNT_MAX
            || (record.watches.is_empty() && watched_clients.len() >= WATCHED_CLIENT_COUNT_MAX)
        {
            return Err(Rejection::QueueFull);
        }
        record.watches.push(Watch {
            submission,
            received_at: self.now.monotonic,
            forwarded: None,
        });
        watched_clients.insert(client);
        Ok(())
    }

    /// Ends the watches on the envelopes of `batch`, and counts it toward each client's share of the log.
    pub(super) fn note_ordered_batch(&mut self, batch: &Batch) {
        let watcher = &mut self.watcher;
        watcher.log_volume.batch_count += 1;
        watcher.log_volume.byte_count += batch.get_size();
        for envelope in &batch.envelopes {
            let record = watcher.clients.entry(envelope.get_client()).or_default();
            if record.ordered.len() == REMEMBERED_ENVELOPE_COUNT {
                record.ordered.pop_front();
            }
            record.ordered.push_back(get_prefix(envelope.get_digest()));
            record.ordered_bytes += envelope.get_size();
            while let Some(index) = record
                .watches
                .iter()
                .position(|it| it.submission.envelope.get_digest() == envelope.get_digest())
            {
                if !record
                    .watches
                    .remove(index)
                    .forwarded
                    .is_some_and(|forwarded| forwarded.is_counted_late)
                {
                    record.note_punctual();
                }
            }
        }
    }

    pub(super) fn poll_watches(&mut self, environment: &mut dyn Environment) {
        let now = self.now.monotonic;
        if self.watcher.watched_clients.is_empty() || now < self.watcher.poll_at {
            return;
        }
        self.watcher.forward_budget = FORWARDS_PER_POLL_MAX;
        // A replica that is changing views or catching up cannot tell what the primary has ordered.
        if !self.can_vote(0) || self.find_next_order().is_some() || self.current.suspicion.is_some()
        {
            self.watcher.poll_at = now + self.timing.forward_delay;
            return self.forward_unwatched(environment);
        }
        self.watcher.poll_at = now + POLL_INTERVAL;
        let round_trip = self.peers.get_round_trip();
        // Rule F3: more than `f` slow primaries in a row mean that the limit is too low for this cluster.
        let backoff = self
            .timers
            .delay_strike_count
            .saturating_sub(self.cluster.get_fault_limit() as u32);
        let limits = WatchLimits {
            now,
            forward_delay: self.timing.forward_delay + round_trip,
            lateness_limit: (self.timing.lateness_limit + 2 * round_trip) * (1 << backoff),
            censorship_timeout: 2 * self.get_progress_timeout(),
        };
        for client in self.watcher.take_watched_clients() {
            let mut record = self.watcher.clients.remove(&client).unwrap_or_default();
            let mut watches = std::mem::take(&mut record.watches);
            watches.retain_mut(|watch| self.poll_watch(watch, &mut record, &limits, environment));
            if !watches.is_empty() {
                self.watcher.watched_clients.insert(client);
            }
            self.watcher
                .clients
                .insert(client, ClientRecord { watches, ..record });
        }
    }

    /// Forwards the watched envelopes that the budget covers without timing the primary on them, and forgets all.
    fn forward_unwatched(&mut self, environment: &mut dyn Environment) {
        for client in self.watcher.take_watched_clients() {
            let watches = self
                .watcher
                .clients
                .get_mut(&client)
                .map(|record| std::mem::take(&mut record.watches));
            for mut watch in watches
                .into_iter()
                .flatten()
                .filter(|watch| watch.forwarded.is_none())
            {
                if self.watcher.forward_budget > 0 {
                    self.forward_envelope(&mut watch.submission, environment);
                }
            }
        }
    }

    /// Returns false if the signature is invalid.
    fn forward_envelope(
        &mut self,
        submission: &mut Submission,
        environment: &mut dyn Environment,
    ) -> bool {
        // A repeated forward is exempt: it needs no verification, and the first one was charged.
        if !submission.is_verified() {
            self.watcher.forward_budget -= 1;
            self.watcher.last_forwarded_client = Some(submission.envelope.get_client());
        }
        let is_valid = self.verify_submission(submission).is_ok();
        if is_valid {
            environment.report_event(Event::ForwardedEnvelope);
            send_now(
                Recipient::Replica(self.get_primary()),
                PeerMessage::Forward(submission.clone()),
                environment,
            );
        }
        is_valid
    }

    /// Returns whether the watch goes on.
    fn poll_watch(
        &mut self,
        watch: &mut Watch,
        record: &mut ClientRecord,
        limits: &WatchLimits,
        environment: &mut dyn Environment,
    ) -> bool {
        let Some(forwarded) = &mut watch.forwarded else {
            if limits.now < watch.received_at + limits.forward_delay
                || self.watcher.forward_budget == 0
            {
                return true;
            }
            watch.forwarded = Some(Forwarded {
                sent_at: limits.now,
                is_repeated: false,
                is_counted_late: false,
                log_volume: self.watcher.log_volume,
                client_bytes: record.ordered_bytes,
            });
            return self.forward_envelope(&mut watch.submission, environment);
        };
        let waited = limits.now - forwarded.sent_at;
        if waited < limits.lateness_limit {
            return true;
        }
        // Rule F3: large batches mean overload. It excuses a delay only while the client gets its share of the log,
        // or while the envelope can still be in the primary's pipeline. A client's own backlog excuses it too.
        let cluster_limits = self.cluster.get_limits();
        let batch_count = self.watcher.log_volume.batch_count - forwarded.log_volume.batch_count;
        let byte_count = self.watcher.log_volume.byte_count - forwarded.log_volume.byte_count;
        let client_bytes = record.ordered_bytes - forwarded.client_bytes;
        if batch_count > 0 && client_bytes / batch_count >= CLIENT_SHARE_BYTES / 2 {
            return false;
        }
        if batch_count > 0 && byte_count / batch_count >= cluster_limits.batch_bytes_max / 4 {
            let share_bytes = byte_count / (2 * self.watcher.clients.len() + 2);
            if client_bytes >= share_bytes {
                return false;
            }
            if byte_count <= cluster_limits.speculation_bytes_max
                && waited < limits.censorship_timeout
            {
                return true;
            }
        }
        if !std::mem::replace(&mut forwarded.is_counted_late, true) {
            if record.late_count == 0 {
                record.first_late_at = limits.now;
            }
            (record.late_count, record.punctual_count) = (record.late_count + 1, 0);
            if record.late_count >= LATE_COUNT_MIN
                && limits.now - record.first_late_at >= self.timing.delay_evidence_duration
            {
                self.suspect_view(Suspicion::Delay, environment);
            }
        }
        if waited >= limits.censorship_timeout {
            self.suspect_view(Suspicion::Censorship, environment);
            return false;
        }
        // The first forward can have met a full queue or a broken link.
        if waited >= limits.censorship_timeout / 2
            && !std::mem::replace(&mut forwarded.is_repeated, true)
        {
            self.forward_envelope(&mut watch.submission, environment);
        }
        true
    }
}
