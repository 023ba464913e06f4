//! The envelopes that have recently been ordered in the current view.
//!
//! Every envelope is inserted and few are looked up. So the digests are appended to a ring, and linked into hash chains
//! whose heads fit the processor's cache. Nothing is ever removed (journal/mempool.md).

use std::hash::BuildHasher;

use foldhash::fast::RandomState;

use kestrel_protocol::batch::{Batch, BatchKind};
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::envelope::Envelope;
use kestrel_protocol::ids::{Sequence, View};
use kestrel_protocol::nonce::ReplayFilter;

/// This many envelopes are remembered. Forgetting one costs a forward and a repeated envelope.
const RING_LENGTH: usize = 1 << 15;
const CHAIN_COUNT: usize = 1 << 12;

/// One time that an envelope has been ordered.
#[derive(Clone, Copy)]
struct Occurrence {
    digest: Digest,
    sequence: Sequence,
    is_replay: bool,
    /// The number of the previous occurrence in its chain.
    previous_number: usize,
}

/// An envelope of an ordered batch.
#[derive(Clone, Copy)]
pub(super) struct OrderedEnvelope<'a> {
    pub envelope: &'a Envelope,
    pub is_replay: bool,
}

pub(super) struct OrderedEnvelopes {
    /// Occurrences are numbered from 1, and number `n` has index `(n - 1) % RING_LENGTH`.
    ring: Vec<Occurrence>,
    /// The number of the latest occurrence in each chain, or 0.
    chain_heads: Vec<usize>,
    hasher: RandomState,
    /// How many envelopes have been inserted: in total, before the view, and before the latest batch.
    total_count: usize,
    view_start_count: usize,
    batch_start_count: usize,
    /// It depends only on the batches since the start of the view, so the primary and the backups agree on it.
    nonces: ReplayFilter,
}

impl Default for OrderedEnvelopes {
    fn default() -> Self {
        Self {
            ring: Vec::new(),
            chain_heads: vec![0; CHAIN_COUNT],
            hasher: RandomState::default(),
            total_count: 0,
            view_start_count: 0,
            batch_start_count: 0,
            nonces: ReplayFilter::default(),
        }
    }
}

impl OrderedEnvelopes {
    /// Inserts and classifies the envelopes of `batch`.
    pub fn insert_batch<'a>(&mut self, batch: &'a Batch) -> Vec<OrderedEnvelope<'a>> {
        if let BatchKind::ViewStart(view) = batch.kind {
            self.nonces.begin_view(view);
        }
        self.batch_start_count = self.total_count;

        let sequence = batch.get_sequence();
        let insert_envelope = |envelope: &'a Envelope| {
            let is_replay = !self.nonces.insert(envelope.get_header());
            self.insert_digest(envelope.get_digest(), sequence, is_replay);
            OrderedEnvelope {
                envelope,
                is_replay,
            }
        };
        batch.envelopes.iter().map(insert_envelope).collect()
    }

    fn compute_chain_index(&self, digest: &Digest) -> usize {
        self.hasher.hash_one(digest) as usize % CHAIN_COUNT
    }

    fn insert_digest(&mut self, digest: Digest, sequence: Sequence, is_replay: bool) {
        let ring_index = self.total_count % RING_LENGTH;
        self.total_count += 1;
        let chain_index = self.compute_chain_index(&digest);
        let previous_number =
            std::mem::replace(&mut self.chain_heads[chain_index], self.total_count);
        let occurrence = Occurrence {
            digest,
            sequence,
            is_replay,
            previous_number,
        };
        match self.ring.get_mut(ring_index) {
            Some(oldest) => *oldest = occurrence,
            None => self.ring.push(occurrence),
        }
    }

    /// Returns the latest occurrence of `digest` in this view whose number exceeds `skipped_count`.
    fn find_occurrence(&self, digest: &Digest, skipped_count: usize) -> Option<&Occurrence> {
        let overwritten_count = self.total_count.saturating_sub(RING_LENGTH);
        let skipped_count = skipped_count
            .max(self.view_start_count)
            .max(overwritten_count);
        let mut number = self.chain_heads[self.compute_chain_index(digest)];
        while number > skipped_count {
            let occurrence = &self.ring[(number - 1) % RING_LENGTH];
            if occurrence.digest == *digest {
                return Some(occurrence);
            }
            number = occurrence.previous_number;
        }
        None
    }

    pub fn is_in_latest_batch(&self, digest: &Digest) -> bool {
        self.find_occurrence(digest, self.batch_start_count)
            .is_some()
    }

    /// Returns the latest batch that holds the envelope with `digest`.
    pub fn find_sequence(&self, digest: &Digest) -> Option<Sequence> {
        Some(self.find_occurrence(digest, 0)?.sequence)
    }

    /// Returns whether the envelope with `digest` was a replay when it was last ordered.
    pub fn was_replay(&self, digest: &Digest) -> bool {
        self.find_occurrence(digest, 0)
            .is_some_and(|occurrence| occurrence.is_replay)
    }

    /// Returns whether `envelope` would be a replay in the next batch.
    pub fn is_replay(&self, envelope: &Envelope) -> bool {
        self.nonces.is_replay(envelope.get_header())
    }

    pub fn begin_view(&mut self, view: View) {
        self.nonces.begin_view(view);
        self.view_start_count = self.total_count;
    }
}
