//! The primary's queue: first in, first out for each client, with an equal share of bytes between firms, and between the
//! clients of a firm. A client whose requests the engine throttles is paused, and so is a firm that floods, except for their
//! forwarded envelopes.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use foldhash::HashMap;

use super::flood_limit::{FloodLimit, OrderedBytes};
use super::ordered::OrderedEnvelopes;
use super::pacing::{BACKLOG_BATCH_BYTES_MAX, BATCH_BYTES_TARGET};
use crate::admission::{AdmittedSubmission, LogAccount};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::envelope::{ENVELOPE_BYTES_MAX, Envelope};
use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::message::relay::PerReplica;
use kestrel_protocol::nonce::is_successor;

/// Bytes that a firm or a client may take per turn.
const QUANTUM_BYTES: isize = 4096;
/// Bytes that one client may have queued: 25 ms of the highest rate.
pub(super) const CLIENT_BYTES_MAX: usize = 2 << 20;
/// Bytes that one firm may have queued. Up to twice this, a client with nothing queued is still admitted.
const FIRM_BYTES_MAX: usize = 4 << 20;
/// A forward moves at least this much of its client's queue ahead, or everything up to the forwarded envelope.
pub(super) const PROMOTED_BYTES: usize = ENVELOPE_BYTES_MAX;

/// Bytes that one backup's forwards may have in the queue: twice what a correct backup's unanswered ones move ahead.
pub(super) const SENDER_PROMOTED_BYTES_MAX: usize = 16 * PROMOTED_BYTES;
/// Batches in a row that forwarded envelopes may fill. The next one is for the fair queue.
const PROMOTED_BATCH_COUNT_MAX: u32 = 2;

#[derive(Default)]
struct ClientQueue {
    submissions: VecDeque<AdmittedSubmission>,
    queued_bytes: usize,
    /// What is left of the current turn. A large envelope leaves a debt, which later turns repay.
    credit_bytes: isize,
    is_in_round: bool,
    paused_until: Option<Duration>,
}

impl ClientQueue {
    fn is_ready(&self) -> bool {
        !self.submissions.is_empty() && self.paused_until.is_none()
    }
}

#[derive(Default)]
struct FirmQueue {
    /// The clients that may have envelopes queued, next first.
    round: VecDeque<ClientId>,
    queued_bytes: usize,
    /// The part of `queued_bytes` in the queues of paused clients.
    paused_bytes: usize,
    credit_bytes: isize,
}

pub(super) struct FairQueue {
    /// The whole queue in order of arrival, for as long as the next batch can take all of it. Otherwise it is empty.
    arrivals: Vec<AdmittedSubmission>,
    /// Forwarded envelopes, which precede all others (rule F2), each with the backup that has sent it.
    promoted: VecDeque<(ReplicaId, AdmittedSubmission)>,
    /// Indexed by replica id: the size of that backup's entries in `promoted`.
    promoted_bytes: Vec<usize>,
    /// The latest batches in a row that have not emptied `promoted`.
    promoted_batch_count: u32,
    clients: HashMap<ClientId, ClientQueue>,
    firms: Vec<FirmQueue>,
    /// The index of the firm whose turn it is.
    firm_index: usize,
    queued_bytes: usize,
    /// The paused clients, by the end of their pause.
    pauses: BTreeSet<(Duration, ClientId)>,
    flood_limit: FloodLimit,
    /// The firm that `flood_limit` has paused, and the end of its pause.
    firm_pause: Option<(ReplicaId, Duration)>,
}

/// The envelopes that have been taken for one batch.
struct BatchDraft {
    submissions: Vec<AdmittedSubmission>,
    free_bytes: usize,
}

impl BatchDraft {
    /// Moves the first envelope of `queue` into the batch if it fits, and returns its size.
    fn take_first(&mut self, queue: &mut VecDeque<AdmittedSubmission>) -> Option<usize> {
        let submission = queue.pop_front_if(|first| first.get_size() <= self.free_bytes)?;
        let size = submission.get_size();
        self.free_bytes -= size;
        self.submissions.push(submission);
        Some(size)
    }
}

impl FairQueue {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            arrivals: Vec::new(),
            promoted: VecDeque::new(),
            promoted_bytes: vec![0; cluster.get_replica_count()],
            promoted_batch_count: 0,
            clients: HashMap::default(),
            firms: cluster
                .iter_replicas()
                .map(|_| FirmQueue::default())
                .collect(),
            firm_index: 0,
            queued_bytes: 0,
            pauses: BTreeSet::new(),
            flood_limit: FloodLimit::default(),
            firm_pause: None,
        }
    }

    /// Returns the size of the envelopes that the next batches can take.
    pub fn get_queued_bytes(&self) -> usize {
        if !self.has_pause() {
            return self.queued_bytes;
        }
        let paused_bytes = self.firms.iter().enumerate().map(|(index, firm)| {
            if self.is_firm_paused(index) {
                firm.queued_bytes
            } else {
                firm.paused_bytes
            }
        });
        self.queued_bytes - paused_bytes.sum::<usize>()
    }

    fn has_pause(&self) -> bool {
        !self.pauses.is_empty() || self.firm_pause.is_some()
    }

    /// Returns the size limit of the next batch: the largest of which more than `fault_limit` firms can fill their share.
    pub fn compute_batch_bytes_max(&self, fault_limit: usize) -> usize {
        if self.get_queued_bytes() <= BATCH_BYTES_TARGET {
            return BATCH_BYTES_TARGET;
        }
        let mut backlogs: PerReplica<usize> =
            self.firms.iter().map(|firm| firm.queued_bytes).collect();
        backlogs.sort_unstable_by(|left, right| right.cmp(left));
        (backlogs[fault_limit] * backlogs.len()).clamp(BATCH_BYTES_TARGET, BACKLOG_BATCH_BYTES_MAX)
    }

    /// Returns the size of the backlog of `client`.
    pub fn get_client_bytes(&self, client: ClientId) -> usize {
        if self.queued_bytes == 0 {
            return 0;
        }
        self.clients
            .get(&client)
            .map_or(0, |queue| queue.queued_bytes)
    }

    /// Takes nothing from the queue of `client` for `duration`, after any earlier pause.
    pub fn pause_client(&mut self, client: ClientId, duration: Duration, now: Duration) {
        self.distribute_arrivals();
        let queue = self.clients.entry(client).or_default();
        if let Some(deadline) = queue.paused_until {
            self.pauses.remove(&(deadline, client));
        } else if let Some(first) = queue.submissions.front() {
            self.firms[first.account.firm.to_index()].paused_bytes += queue.queued_bytes;
        }

        let deadline = queue.paused_until.unwrap_or(now) + duration;
        queue.paused_until = Some(deadline);
        self.pauses.insert((deadline, client));
    }

    /// Accounts for `batch`, which has just been taken, and pauses a firm that floods.
    pub fn limit_flood(&mut self, batch: &[AdmittedSubmission], now: Duration) {
        let envelopes = batch.iter().map(|admitted| OrderedBytes {
            firm: admitted.account.firm,
            byte_count: admitted.get_size(),
            queued_bytes: self.firms[admitted.account.firm.to_index()].queued_bytes,
        });
        if let Some((firm, duration)) = self.flood_limit.charge_batch(envelopes, now) {
            let earlier_pause = self
                .firm_pause
                .filter(|(paused_firm, _)| *paused_firm == firm);
            let start = earlier_pause.map_or(now, |(_, deadline)| deadline);
            self.firm_pause = Some((firm, start + duration));
        }
    }

    fn is_firm_paused(&self, firm_index: usize) -> bool {
        (self.firm_pause).is_some_and(|(firm, _)| firm.to_index() == firm_index)
    }

    pub fn get_resume_deadline(&self) -> Option<Duration> {
        let client_deadline = self.pauses.first().map(|(deadline, _)| *deadline);
        let firm_deadline = self.firm_pause.map(|(_, deadline)| deadline);
        client_deadline.into_iter().chain(firm_deadline).min()
    }

    /// Ends the pauses that are over at `now`.
    pub fn resume_clients(&mut self, now: Duration) {
        self.firm_pause.take_if(|(_, deadline)| *deadline <= now);
        while let Some(&(deadline, client)) = self.pauses.first()
            && deadline <= now
        {
            self.pauses.pop_first();
            let queue = self.clients.entry(client).or_default();
            queue.paused_until = None;
            let Some(first) = queue.submissions.front() else {
                continue;
            };
            let firm = &mut self.firms[first.account.firm.to_index()];
            firm.paused_bytes -= queue.queued_bytes;
            if !std::mem::replace(&mut queue.is_in_round, true) {
                firm.round.push_back(client);
            }
        }
    }

    /// Replays may fill only half of each limit, and leave the rest to new envelopes (rule F7).
    pub fn has_capacity(&self, client: ClientId, account: &LogAccount) -> bool {
        let weight = 1 + usize::from(account.is_replay);
        let firm_bytes = weight * self.firms[account.firm.to_index()].queued_bytes;
        // The common case needs no lookup.
        if firm_bytes < CLIENT_BYTES_MAX {
            return true;
        }
        match weight * self.get_client_bytes(client) {
            0 => firm_bytes < 2 * FIRM_BYTES_MAX,
            client_bytes => client_bytes < CLIENT_BYTES_MAX && firm_bytes < FIRM_BYTES_MAX,
        }
    }

    pub fn push(&mut self, submission: AdmittedSubmission) {
        let has_no_backlog =
            !self.arrivals.is_empty() || (self.queued_bytes == 0 && !self.has_pause());
        self.queued_bytes += submission.get_size();
        self.arrivals.push(submission);
        if !has_no_backlog || self.queued_bytes > BATCH_BYTES_TARGET {
            self.distribute_arrivals();
        }
    }

    /// Moves `arrivals` to their clients' queues.
    fn distribute_arrivals(&mut self) {
        let mut arrivals = std::mem::take(&mut self.arrivals);
        arrivals
            .drain(..)
            .for_each(|submission| self.push_to_client(submission));
        self.arrivals = arrivals;
    }

    fn push_to_client(&mut self, submission: AdmittedSubmission) {
        let size = submission.get_size();
        let client = submission.get_client();
        let firm = &mut self.firms[submission.account.firm.to_index()];
        let queue = self.clients.entry(client).or_default();
        if queue.paused_until.is_some() {
            firm.paused_bytes += size;
        } else if !std::mem::replace(&mut queue.is_in_round, true) {
            firm.round.push_back(client);
        }

        queue.submissions.push_back(submission);
        queue.queued_bytes += size;
        firm.queued_bytes += size;
    }

    pub fn can_promote(&self, sender: ReplicaId) -> bool {
        self.promoted_bytes[sender.to_index()] < SENDER_PROMOTED_BYTES_MAX
    }

    /// Puts an envelope that is in no client's queue ahead of all of them.
    pub fn push_promoted(&mut self, sender: ReplicaId, submission: AdmittedSubmission) {
        self.distribute_arrivals();
        self.queued_bytes += submission.get_size();
        self.promoted_bytes[sender.to_index()] += submission.get_size();
        self.promoted.push_back((sender, submission));
    }

    /// Moves the envelopes of `forwarded`'s process ahead up to it, but stops after [`PROMOTED_BYTES`] unless it
    /// `is_overdue`. It moves only what the backups count as an answer, and drops the replays in between. Returns the
    /// size of what it has moved, or `None` if `forwarded` is not queued.
    pub fn promote(
        &mut self,
        sender: ReplicaId,
        forwarded: &Envelope,
        is_overdue: bool,
        ordered: &OrderedEnvelopes,
    ) -> Option<usize> {
        self.distribute_arrivals();
        let (client, digest) = (forwarded.get_client(), forwarded.get_digest());
        let has_digest =
            |submission: &AdmittedSubmission| submission.submission.envelope.get_digest() == digest;
        if self
            .promoted
            .iter()
            .any(|(_, submission)| has_digest(submission))
        {
            return Some(0);
        }
        let queue = self.clients.get_mut(&client)?;
        let last_index = queue.submissions.iter().position(has_digest)?;

        let get_nonce =
            |admitted: &AdmittedSubmission| admitted.submission.envelope.get_header().nonce;
        let mut promoted_nonces: BTreeSet<u64> = (self.promoted.iter())
            .filter(|(_, submission)| submission.get_client() == client)
            .map(|(_, submission)| get_nonce(submission))
            .collect();
        let is_predecessor = |admitted: &AdmittedSubmission| {
            is_successor(forwarded.get_header().nonce, get_nonce(admitted))
        };
        // An overdue envelope overtakes predecessors that are paused, or that would delay the sender's other forwards.
        let mut is_reordered = is_overdue && {
            let predecessors = queue
                .submissions
                .range(..last_index)
                .filter(|queued| is_predecessor(queued));
            let byte_count: usize = predecessors.map(AdmittedSubmission::get_size).sum();
            queue.paused_until.is_some()
                || self.promoted_bytes[sender.to_index()] + byte_count
                    > SENDER_PROMOTED_BYTES_MAX / 2
        };

        let (mut promoted_bytes, mut removed_bytes) = (0, 0);
        let mut skipped = Vec::new();
        for index in 0..=last_index {
            let submission = queue.submissions.pop_front().expect("forwarded is queued");
            let nonce = get_nonce(&submission);
            // A full `ReplayFilter` takes a nonce for a replay once one of its successors has been ordered.
            is_reordered |= is_predecessor(&submission)
                && (promoted_nonces.range(nonce..).next())
                    .is_some_and(|next| is_successor(*next, nonce));
            if index < last_index && (is_reordered || !is_predecessor(&submission)) {
                skipped.push(submission);
                continue;
            }

            removed_bytes += submission.get_size();
            let firm = &mut self.firms[submission.account.firm.to_index()];
            firm.queued_bytes -= submission.get_size();
            if queue.paused_until.is_some() {
                firm.paused_bytes -= submission.get_size();
            }
            if index == last_index
                || (!ordered.is_replay(&submission.submission.envelope)
                    && promoted_nonces.insert(nonce))
            {
                promoted_bytes += submission.get_size();
                self.promoted.push_back((sender, submission));
            }
            if promoted_bytes >= PROMOTED_BYTES && !is_overdue {
                break;
            }
        }
        for submission in skipped.into_iter().rev() {
            queue.submissions.push_front(submission);
        }
        queue.queued_bytes -= removed_bytes;
        self.queued_bytes -= removed_bytes - promoted_bytes;
        self.promoted_bytes[sender.to_index()] += promoted_bytes;
        Some(promoted_bytes)
    }

    /// Removes up to `bytes_max` of envelopes, which is at least `ENVELOPE_BYTES_MAX`, by surplus round robin.
    pub fn take_batch(&mut self, bytes_max: usize) -> Vec<AdmittedSubmission> {
        if !self.arrivals.is_empty() && self.queued_bytes <= bytes_max {
            self.queued_bytes = 0;
            let next_arrivals = Vec::with_capacity(2 * self.arrivals.len());
            return std::mem::replace(&mut self.arrivals, next_arrivals);
        }
        self.distribute_arrivals();

        let mut draft = BatchDraft {
            submissions: Vec::new(),
            free_bytes: bytes_max,
        };
        if self.promoted_batch_count == PROMOTED_BATCH_COUNT_MAX {
            self.promoted_batch_count = 0;
            // A client's later envelopes must not overtake its promoted ones, which they could turn into replays.
            for index in 0..self.promoted.len() {
                let client = self.promoted[index].1.get_client();
                self.pause_client(client, Duration::ZERO, Duration::ZERO);
            }
            self.take_fair_shares(&mut draft);
            self.resume_clients(Duration::ZERO);
        }

        while let Some((sender, submission)) = self
            .promoted
            .pop_front_if(|(_, first)| first.get_size() <= draft.free_bytes)
        {
            self.promoted_bytes[sender.to_index()] -= submission.get_size();
            draft.free_bytes -= submission.get_size();
            draft.submissions.push(submission);
        }
        if self.promoted.is_empty() {
            self.promoted_batch_count = 0;
            self.take_fair_shares(&mut draft);
        } else {
            self.promoted_batch_count += 1;
        }

        self.queued_bytes -= bytes_max - draft.free_bytes;
        draft.submissions
    }

    fn take_fair_shares(&mut self, draft: &mut BatchDraft) {
        while (self.firms.iter().enumerate())
            .any(|(index, firm)| !firm.round.is_empty() && !self.is_firm_paused(index))
            && (self.is_firm_paused(self.firm_index) || self.take_firm_turn(draft).is_some())
        {
            self.firm_index = (self.firm_index + 1) % self.firms.len();
        }
    }

    /// Takes what the next firm has credit for. Returns `None` if the batch is full, and the turn then continues in
    /// the next batch.
    fn take_firm_turn(&mut self, draft: &mut BatchDraft) -> Option<()> {
        let firm = &mut self.firms[self.firm_index];
        if firm.credit_bytes <= 0 {
            firm.credit_bytes += QUANTUM_BYTES;
        }

        while firm.credit_bytes > 0
            && let Some(client) = firm.round.front()
        {
            let queue = self
                .clients
                .get_mut(client)
                .expect("each client in a round has a queue");
            if queue.credit_bytes <= 0 {
                queue.credit_bytes += QUANTUM_BYTES;
            }
            while queue.credit_bytes > 0 && firm.credit_bytes > 0 && queue.is_ready() {
                let size = draft.take_first(&mut queue.submissions)?;
                queue.credit_bytes -= size as isize;
                queue.queued_bytes -= size;
                firm.credit_bytes -= size as isize;
                firm.queued_bytes -= size;
            }

            if !queue.is_ready() {
                queue.credit_bytes = queue.credit_bytes.min(0);
                queue.is_in_round = false;
                firm.round.pop_front();
            } else if queue.credit_bytes <= 0 {
                firm.round.rotate_left(1);
            }
        }
        firm.credit_bytes = firm.credit_bytes.min(0);
        Some(())
    }
}
