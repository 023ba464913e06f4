//! The envelopes that have recently been ordered in the current view.

use foldhash::HashMap;

use kestrel_protocol::batch::{Batch, BatchKind};
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::envelope::Envelope;
use kestrel_protocol::ids::{Sequence, View};
use kestrel_protocol::nonce::ReplayFilter;

/// From one to two times this many envelopes are remembered. Forgetting one costs a forward and a repeated envelope.
const GENERATION_SIZE: usize = 28_000;

/// The latest time that an envelope has been ordered.
#[derive(Clone, Copy)]
struct Occurrence {
    sequence: Sequence,
    is_replay: bool,
}

/// An envelope of an ordered batch.
#[derive(Clone, Copy)]
pub(super) struct OrderedEnvelope<'a> {
    pub envelope: &'a Envelope,
    pub is_replay: bool,
}

#[derive(Default)]
pub(super) struct OrderedEnvelopes {
    current: HashMap<Digest, Occurrence>,
    previous: HashMap<Digest, Occurrence>,
    /// It depends only on the batches since the start of the view, so the primary and the backups agree on it.
    nonces: ReplayFilter,
}

impl OrderedEnvelopes {
    pub fn new(view: View) -> Self {
        let mut ordered = Self::default();
        ordered.begin_view(view);
        ordered
    }

    /// Inserts and classifies the envelopes of `batch`.
    pub fn insert_batch<'a>(&mut self, batch: &'a Batch) -> Vec<OrderedEnvelope<'a>> {
        if let BatchKind::ViewStart(view) = batch.kind {
            self.nonces.begin_view(view);
        }
        if self.current.len() + batch.envelopes.len() > GENERATION_SIZE {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
        }

        let sequence = batch.get_sequence();
        let insert_envelope = |envelope: &'a Envelope| {
            let is_replay = !self.nonces.insert(envelope.get_header());
            self.current.insert(
                envelope.get_digest(),
                Occurrence {
                    sequence,
                    is_replay,
                },
            );
            OrderedEnvelope {
                envelope,
                is_replay,
            }
        };
        batch.envelopes.iter().map(insert_envelope).collect()
    }

    fn find_occurrence(&self, digest: &Digest) -> Option<&Occurrence> {
        self.current
            .get(digest)
            .or_else(|| self.previous.get(digest))
    }

    /// Returns the latest batch that holds the envelope with `digest`.
    pub fn find_sequence(&self, digest: &Digest) -> Option<Sequence> {
        Some(self.find_occurrence(digest)?.sequence)
    }

    /// Returns whether the envelope with `digest` was a replay when it was last ordered.
    pub fn was_replay(&self, digest: &Digest) -> bool {
        self.find_occurrence(digest)
            .is_some_and(|occurrence| occurrence.is_replay)
    }

    /// Returns whether `envelope` would be a replay in the next batch.
    pub fn is_replay(&self, envelope: &Envelope) -> bool {
        self.nonces.is_replay(envelope.get_header())
    }

    pub fn begin_view(&mut self, view: View) {
        self.nonces.begin_view(view);
        self.current.clear();
        self.previous.clear();
    }
}
