//! The envelopes that have recently been ordered in the current view.

use foldhash::HashMap;

use crate::batch::Batch;
use crate::crypto::Digest;
use crate::ids::Sequence;

/// From one to two times this many envelopes are remembered. Forgetting one costs a forward and a repeated envelope.
const GENERATION_SIZE: usize = 28_000;

#[derive(Default)]
pub(super) struct OrderedEnvelopes {
    current: HashMap<Digest, Sequence>,
    previous: HashMap<Digest, Sequence>,
}

impl OrderedEnvelopes {
    pub fn insert_batch(&mut self, batch: &Batch) {
        if self.current.len() + batch.envelopes.len() > GENERATION_SIZE {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
        }

        let digests = batch.envelopes.iter().map(|envelope| envelope.get_digest());
        self.current
            .extend(digests.map(|digest| (digest, batch.get_sequence())));
    }

    /// Returns the latest batch that holds the envelope with `digest`.
    pub fn find_sequence(&self, digest: &Digest) -> Option<Sequence> {
        self.current
            .get(digest)
            .or_else(|| self.previous.get(digest))
            .copied()
    }

    pub fn clear(&mut self) {
        self.current.clear();
        self.previous.clear();
    }
}
