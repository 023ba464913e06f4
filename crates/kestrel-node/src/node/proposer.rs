//! The primary's side of ordering: admitting envelopes to its queue, and closing batches.

use std::time::Duration;

use super::Rejection;
use super::mac_reports::MacReports;
use super::ordered::OrderedEnvelopes;
use super::outbox::Outbox;
use super::queue::{FairQueue, PROMOTED_BYTES};
use super::quota::LogQuotas;
use super::watch::{FORWARD_BURST, FORWARD_BYTES_PER_SECOND, FORWARD_COST_MIN};
use crate::admission::{AdmittedSubmission, LogAccount};
use crate::effect::Event;
use foldhash::HashMap;
use kestrel_protocol::client::ReplicaSet;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::envelope::{Envelope, Submission};
use kestrel_protocol::ids::{ClientId, ReplicaId, Sequence, View};
use kestrel_protocol::message::client::{Overload, ToClient};
use kestrel_protocol::token_bucket::{TokenBucket, compute_byte_cost};

/// The primary accepts this multiple of the burst that a correct backup allows itself. That covers the forwards which
/// the backup has yet to charge, and those that the network delivers together.
const FORWARD_BURST_FACTOR: u32 = 8;
/// A client is paused for the time that each of its throttled envelopes takes at this rate.
const THROTTLED_BYTES_PER_SECOND: u64 = 2 << 20;

/// The state of one term as primary.
pub(super) struct Proposer {
    /// The latest view that the queued envelopes are meant for.
    view: View,
    queue: FairQueue,
    quotas: LogQuotas,
    mac_reports: MacReports,
    /// Indexed by replica id.
    forward_budgets: Vec<TokenBucket>,
    /// When backlog first answered a forward of each envelope. The budgets allow about 32 entries per second and backup.
    deferral_times: HashMap<Digest, Duration>,
    /// A registered client's replays are refused while its entry has a debt.
    replay_pauses: HashMap<ClientId, TokenBucket>,
}

impl Proposer {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            view: View(0),
            queue: FairQueue::new(cluster),
            quotas: LogQuotas::new(cluster),
            mac_reports: MacReports::default(),
            deferral_times: HashMap::default(),
            replay_pauses: HashMap::default(),
            forward_budgets: vec![TokenBucket::default(); cluster.get_replica_count()],
        }
    }

    pub fn get_view(&self) -> View {
        self.view
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queue.get_queued_bytes()
    }

    pub fn compute_batch_bytes_max(&self, fault_limit: usize) -> usize {
        self.queue.compute_batch_bytes_max(fault_limit)
    }

    /// Queues a verified envelope for `view`, or tells its client why not.
    pub fn enqueue_submission(
        &mut self,
        submission: AdmittedSubmission,
        view: View,
        outbox: &mut Outbox,
    ) -> Result<(), Rejection> {
        let now = outbox.now.monotonic;
        let client = submission.get_client();
        self.view = self.view.max(view);

        let is_paused_replay = submission.account.is_replay
            && (self.replay_pauses.get(&client))
                .is_some_and(|pause| !pause.get_debt(now).is_zero());
        let cause = if is_paused_replay || !self.queue.has_capacity(client, &submission.account) {
            Overload::QueueFull
        } else if !self.quotas.has_credit(&submission, now) {
            Overload::LogQuota
        } else {
            self.quotas
                .charge(client, &submission.account, submission.get_size(), now);
            self.queue.push(submission);
            return Ok(());
        };

        let envelope_digest = submission.submission.envelope.get_digest();
        outbox.report_event(Event::RefusedEnvelope);
        outbox.send_to_client(
            client,
            ToClient::RetryLater {
                envelope_digest,
                cause,
            },
        );
        Err(cause.into())
    }

    pub fn charge_reply(
        &mut self,
        client: ClientId,
        account: &LogAccount,
        reply_bytes: usize,
        now: Duration,
    ) {
        self.quotas.charge_reply(client, account, reply_bytes, now);
    }

    /// Rule A2: charges the clients whose envelopes have made the backups verify signatures.
    pub fn handle_invalid_macs(
        &mut self,
        sender: ReplicaId,
        envelope_counts: &[(ClientId, u16)],
        unavailable: ReplicaSet,
        cluster: &Cluster,
        directory: &ClientDirectory,
        now: Duration,
    ) {
        for &(client, envelope_count) in envelope_counts {
            if let Some(entry) = directory.get_entry(client) {
                let count = self.mac_reports.add_report(
                    sender,
                    client,
                    envelope_count,
                    unavailable,
                    cluster,
                );
                let account = LogAccount::from_profile(&entry.profile, false);
                self.quotas
                    .charge_invalid_macs(client, &account, count, now);
            }
        }
    }

    /// Rule F6: pauses the clients of [`kestrel_engine::Execution::throttled_envelopes`]. A forward overrides the pause,
    /// so the backups need not know of it. Others can send a client's replays, so those pause only its replays (rule F7).
    pub fn pause_clients(
        &mut self,
        throttled_envelopes: &[Envelope],
        ordered: &OrderedEnvelopes,
        now: Duration,
    ) {
        for envelope in throttled_envelopes {
            let client = envelope.get_client();
            let duration = compute_byte_cost(envelope.get_size(), THROTTLED_BYTES_PER_SECOND);
            if ordered.was_replay(&envelope.get_digest()) {
                self.replay_pauses
                    .entry(client)
                    .or_default()
                    .charge(now, duration);
            } else {
                self.queue.pause_client(client, duration, now);
            }
        }
    }

    pub fn get_resume_deadline(&self) -> Option<Duration> {
        self.queue.get_resume_deadline()
    }

    pub fn resume_clients(&mut self, now: Duration) {
        self.queue.resume_clients(now);
    }

    /// Rule F2: puts a forwarded envelope into the next batch, at the expense of the backup that has sent it.
    pub fn handle_forward(
        &mut self,
        forward: Forward,
        view: View,
        cluster: &Cluster,
        directory: &ClientDirectory,
        ordered: &OrderedEnvelopes,
        now: Duration,
    ) -> Result<(), Rejection> {
        let Forward {
            sender,
            mut submission,
            checked_sequence,
            deferral_timeout,
        } = forward;
        let client = submission.envelope.get_client();
        let digest = submission.envelope.get_digest();
        if ordered
            .find_sequence(&digest)
            .is_some_and(|sequence| sequence > checked_sequence)
        {
            return Ok(());
        }

        let budget = &mut self.forward_budgets[sender.to_index()];
        if budget.get_debt(now) >= FORWARD_BURST_FACTOR * FORWARD_BURST
            || !self.queue.can_promote(sender)
        {
            return Err(Rejection::RateLimited);
        }
        let is_overdue = (self.deferral_times.get(&digest))
            .is_some_and(|deferred_at| now >= *deferred_at + deferral_timeout);
        let promoted_bytes = self
            .queue
            .promote(sender, &submission.envelope, is_overdue, ordered);
        match promoted_bytes {
            // The first forward has paid for this one.
            Some(1..) if is_overdue => {
                self.deferral_times.remove(&digest);
                return Ok(());
            }
            Some(PROMOTED_BYTES..) => _ = self.deferral_times.entry(digest).or_insert(now),
            _ => {}
        }
        // A correct backup charges itself at least this once it sees the answer, and so is never refused.
        let byte_count = promoted_bytes
            .unwrap_or(submission.envelope.get_size())
            .min(PROMOTED_BYTES);
        budget.charge(
            now,
            compute_byte_cost(byte_count, FORWARD_BYTES_PER_SECOND).max(FORWARD_COST_MIN),
        );
        if promoted_bytes.is_some() {
            return Ok(());
        }

        submission.check_format(cluster)?;
        let profile = directory
            .get_entry(client)
            .ok_or(Rejection::UnknownClient(client))?
            .profile;
        Submission::verify_all(
            cluster,
            &mut [(&mut submission, cluster.get_client_key(&profile, view))],
        );
        // The backup has not verified the signature either, so it is not held against it.
        if !submission.is_verified() {
            return Err(Rejection::Malformed(
                "a forwarded envelope has an invalid signature",
            ));
        }
        self.mac_reports.exempt_envelope(client);
        self.queue.push_promoted(
            sender,
            AdmittedSubmission {
                view: self.view,
                account: LogAccount::from_profile(
                    &profile,
                    ordered.is_replay(&submission.envelope),
                ),
                submission,
                is_copied: false,
                trace: None,
            },
        );
        Ok(())
    }

    /// Removes up to `bytes_max` of the queued envelopes.
    pub fn take_batch(&mut self, bytes_max: usize, now: Duration) -> Vec<AdmittedSubmission> {
        if bytes_max == 0 {
            return Vec::new();
        }
        let submissions = self.queue.take_batch(bytes_max);
        self.queue.limit_flood(&submissions, now);
        submissions
    }
}

/// A watched envelope that `sender` has not seen in the batches up to `checked_sequence`.
pub(super) struct Forward {
    pub sender: ReplicaId,
    pub submission: Submission,
    pub checked_sequence: Sequence,
    /// For how long after its first forward backlog may answer for the envelope.
    pub deferral_timeout: Duration,
}
