//! Collects the outcomes of a batch, bounds their size, and groups them by client.

use std::ops::Range;

use bytes::Bytes;

use super::ClientReply;
use kestrel_protocol::batch::Batch;
use kestrel_protocol::cluster::REPLICA_COUNT_MAX;
use kestrel_protocol::crypto::{Digest, Domain};
use kestrel_protocol::envelope::Envelope;
use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::message::client::ReplyBody;
use kestrel_protocol::nonce::ProcessSet;
use kestrel_protocol::request::Outcome;

/// Outcome bytes that a reply may hold per byte of its envelope. The largest result fits for the smallest envelope.
const OUTCOME_BYTES_PER_ENVELOPE_BYTE: usize = 16;
/// Further outcome bytes that the envelopes of one batch share.
const SHARED_OUTCOME_BYTES: usize = 4 << 20;
/// From rules version 2 on, the part of those that one firm may use for cached outcomes. New results are bounded by the
/// shares of work, so no firm can use up the shared bytes.
const FIRM_REPEATED_BYTES: usize = 64 << 10;
/// The envelope's digest and the length of its outcomes, in a [`ReplyBody`].
const ENTRY_HEADER_BYTES: usize = size_of::<Digest>() + size_of::<u32>();

/// The encoded outcomes of one batch, in request order.
///
/// A request that could return a result needs a positive budget. The other outcomes take at most three times the bytes
/// of their requests. So the replies to a batch of 1 MiB take less than 25 MiB, which is below `FROM_REPLICA_BYTES_MAX`.
#[derive(Default)]
pub(super) struct ReplyWriter {
    outcomes: Vec<u8>,
    /// For each envelope that has begun: its client, its index in the batch, and its range of `outcomes`.
    envelopes: Vec<(ClientId, usize, Range<usize>)>,
    /// The length of `outcomes` at which the current envelope's own budget ends.
    own_budget_end: usize,
    shared_budget: usize,
    /// Indexed by firm: the cached outcomes that it has received beyond its envelopes' own budgets.
    repeated_bytes: [usize; REPLICA_COUNT_MAX],
}

impl ReplyWriter {
    pub fn begin_batch(&mut self) {
        self.outcomes.clear();
        self.envelopes.clear();
        self.own_budget_end = 0;
        self.shared_budget = SHARED_OUTCOME_BYTES;
        self.repeated_bytes.fill(0);
    }

    /// Directs the following outcomes to the envelope with `envelope_index`.
    #[inline]
    pub fn select_envelope(&mut self, batch: &Batch, envelope_index: usize) {
        while self.envelopes.len() <= envelope_index {
            self.begin_envelope(&batch.envelopes[self.envelopes.len()]);
        }
    }

    fn begin_envelope(&mut self, envelope: &Envelope) {
        self.end_envelope();
        let offset = self.outcomes.len();
        self.shared_budget = self
            .shared_budget
            .saturating_sub(offset.saturating_sub(self.own_budget_end));
        self.own_budget_end = offset + OUTCOME_BYTES_PER_ENVELOPE_BYTE * envelope.get_size();
        self.envelopes
            .push((envelope.get_client(), self.envelopes.len(), offset..offset));
    }

    fn end_envelope(&mut self) {
        if let Some((_, _, range)) = self.envelopes.last_mut() {
            range.end = self.outcomes.len();
        }
    }

    /// Returns whether the current envelope may receive another result.
    #[inline]
    pub fn has_budget(&self) -> bool {
        self.outcomes.len() < self.own_budget_end + self.shared_budget
    }

    /// Returns whether the current envelope, which is of `firm`, may receive a cached outcome of `length` bytes.
    pub fn try_charge_repetition(&mut self, firm: ReplicaId, length: usize) -> bool {
        if self.outcomes.len() < self.own_budget_end {
            return true;
        }
        self.repeated_bytes[firm.to_index()] += length;
        self.repeated_bytes[firm.to_index()] <= FIRM_REPEATED_BYTES && self.has_budget()
    }

    /// Returns the offset of the next outcome.
    #[inline]
    pub fn get_offset(&self) -> usize {
        self.outcomes.len()
    }

    #[inline]
    pub fn get_bytes_from(&self, offset: usize) -> &[u8] {
        &self.outcomes[offset..]
    }

    /// Returns the buffer to which the next outcome is appended.
    #[inline]
    pub fn get_output(&mut self) -> &mut Vec<u8> {
        &mut self.outcomes
    }

    pub fn write_outcome(&mut self, outcome: &Outcome<'_>) {
        kestrel_protocol::codec::encode_into(outcome, &mut self.outcomes);
    }

    #[inline]
    pub fn write_encoded(&mut self, outcome: &[u8]) {
        self.outcomes.extend_from_slice(outcome);
    }

    /// Returns one reply for each client that has an envelope in `batch`, in increasing order of client id.
    pub fn build_replies(&mut self, batch: &Batch) -> Vec<ClientReply> {
        let Some(last_index) = batch.envelopes.len().checked_sub(1) else {
            return Vec::new();
        };
        self.select_envelope(batch, last_index);
        self.end_envelope();
        self.envelopes
            .sort_unstable_by_key(|(client, index, _)| u64::from(client.0) << 32 | *index as u64);

        // All bodies share one allocation. The last byte is for `Digest::from_buffer`.
        let mut bodies =
            Vec::with_capacity(self.outcomes.len() + ENTRY_HEADER_BYTES * self.envelopes.len() + 1);
        let mut replies = Vec::with_capacity(self.envelopes.len());
        let mut ranges = Vec::with_capacity(self.envelopes.len());
        for entries in self.envelopes.chunk_by(|left, right| left.0 == right.0) {
            let start = bodies.len();
            let mut needs_receipt = false;
            let mut processes = ProcessSet::default();
            for (_, index, range) in entries {
                let envelope = &batch.envelopes[*index];
                needs_receipt |= envelope.get_header().needs_receipt;
                processes.insert_nonce(envelope.get_header().nonce);
                bodies.extend_from_slice(&envelope.get_digest().0);
                bodies.extend_from_slice(&(range.len() as u32).to_le_bytes());
                bodies.extend_from_slice(&self.outcomes[range.clone()]);
            }

            ranges.push(start..bodies.len());
            replies.push(ClientReply {
                client: entries[0].0,
                digest: Digest::from_buffer(Domain::ReplyBody, &mut bodies, start),
                body: ReplyBody(Bytes::new()),
                needs_receipt,
                processes,
            });
        }

        let bodies = Bytes::from(bodies);
        for (reply, range) in replies.iter_mut().zip(ranges) {
            reply.body = ReplyBody(bodies.slice(range));
        }
        replies
    }
}
