//! The primary's queue: first in, first out for each client, and an equal share of bytes between clients.

use std::collections::{BTreeMap, VecDeque};

use crate::crypto::Digest;
use crate::envelope::Submission;
use crate::ids::{ClientId, View};

/// Bytes that a client may take per round.
const QUANTUM_BYTES: usize = 4096;
/// Bytes of one backlogged client per batch while another client is light. They execute within the time of a sync, so
/// a flood does not lengthen the light client's batches (journal/batch-closing.md).
pub(super) const CLIENT_SHARE_BYTES: usize = 4 * QUANTUM_BYTES;
/// Batches for which a client counts as light after its queue has emptied within its share.
const LIGHT_BATCH_COUNT: u32 = 1024;
/// Full batches that one client may have queued.
const CLIENT_BATCH_COUNT_MAX: usize = 8;
/// Full batches in the whole queue. Past this, only a client with nothing queued is admitted.
const TOTAL_BATCH_COUNT_MAX: usize = 128;

#[derive(Default)]
struct ClientQueue {
    submissions: VecDeque<Submission>,
    queued_bytes: usize,
    credit_bytes: usize,
}

pub(super) struct FairQueue {
    /// The latest view that the queued envelopes are meant for.
    pub view: View,
    batch_bytes_max: usize,
    clients: BTreeMap<ClientId, ClientQueue>,
    /// The clients that have envelopes queued, next first.
    round: VecDeque<ClientId>,
    queued_bytes: usize,
    /// The latest light client, and for how many more batches it counts as light.
    light_client: Option<(ClientId, u32)>,
}

impl FairQueue {
    pub fn new(batch_bytes_max: usize) -> Self {
        let (clients, round) = Default::default();
        Self {
            view: View(0),
            batch_bytes_max,
            clients,
            round,
            queued_bytes: 0,
            light_client: None,
        }
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub fn has_room(&self, client: ClientId) -> bool {
        let client_bytes = self
            .clients
            .get(&client)
            .map_or(0, |queue| queue.queued_bytes);
        client_bytes == 0
            || (client_bytes < CLIENT_BATCH_COUNT_MAX * self.batch_bytes_max
                && self.queued_bytes < TOTAL_BATCH_COUNT_MAX * self.batch_bytes_max)
    }

    pub fn contains(&self, client: ClientId, digest: Digest) -> bool {
        let has_digest = |queue: &ClientQueue| {
            queue
                .submissions
                .iter()
                .any(|it| it.envelope.get_digest() == digest)
        };
        self.clients.get(&client).is_some_and(has_digest)
    }

    pub fn push(&mut self, submission: Submission) {
        let (client, size) = (
            submission.envelope.get_client(),
            submission.envelope.get_size(),
        );
        let queue = self.clients.entry(client).or_default();
        if queue.submissions.is_empty() {
            self.round.push_back(client);
        }
        queue.submissions.push_back(submission);
        queue.queued_bytes += size;
        self.queued_bytes += size;
    }

    fn is_share_enforced(&self) -> bool {
        self.light_client
            .is_some_and(|(light, _)| self.round.iter().any(|client| *client != light))
    }

    /// Returns whether waiting cannot make the next batch larger.
    pub fn has_full_batch(&self) -> bool {
        let shares = self
            .round
            .iter()
            .map(|client| self.clients[client].queued_bytes.min(CLIENT_SHARE_BYTES));
        self.queued_bytes >= self.batch_bytes_max
            && (!self.is_share_enforced() || shares.sum::<usize>() >= self.batch_bytes_max)
    }

    /// Removes up to one batch of envelopes, by deficit round robin.
    pub fn take_batch(&mut self) -> Vec<Submission> {
        self.light_client = self
            .light_client
            .and_then(|(client, count)| Some((client, count.checked_sub(1)?)));
        let (mut taken, mut room_bytes) = (Vec::new(), self.batch_bytes_max);
        for round_index in 0.. {
            let is_within_share = round_index < CLIENT_SHARE_BYTES / QUANTUM_BYTES;
            if self.round.is_empty()
                || (!is_within_share && !taken.is_empty() && self.is_share_enforced())
            {
                break;
            }
            for _ in 0..self.round.len() {
                if !self.take_turn(&mut taken, &mut room_bytes, is_within_share) {
                    return taken;
                }
            }
        }
        taken
    }

    /// Takes what the next client has credit for. Returns false if the batch has no room for it.
    fn take_turn(
        &mut self,
        taken: &mut Vec<Submission>,
        room_bytes: &mut usize,
        is_within_share: bool,
    ) -> bool {
        let client = self.round[0];
        let queue = self
            .clients
            .get_mut(&client)
            .expect("each client in the round has a queue");
        while let Some(size) = queue
            .submissions
            .front()
            .map(|next| next.envelope.get_size())
            && size <= queue.credit_bytes
        {
            if size > *room_bytes {
                return false;
            }
            taken.extend(queue.submissions.pop_front());
            queue.credit_bytes -= size;
            queue.queued_bytes -= size;
            self.queued_bytes -= size;
            *room_bytes -= size;
        }
        if queue.submissions.is_empty() {
            queue.credit_bytes = QUANTUM_BYTES;
            self.round.pop_front();
            if is_within_share {
                self.light_client = Some((client, LIGHT_BATCH_COUNT));
            }
        } else {
            queue.credit_bytes += QUANTUM_BYTES;
            self.round.rotate_left(1);
        }
        true
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.batch_bytes_max);
    }
}
