//! The batches that are not final. They form a tree, because a view change stores its history beside the old one.

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_protocol::batch::{Batch, HistoryPoint};
use kestrel_protocol::ids::Sequence;

/// Why the tree has no path to a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathError {
    /// The batch that ends this history is not held.
    Missing(HistoryPoint),
    /// The history does not extend the base.
    Conflicting,
}

/// In increasing order of retention.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum EntryState {
    Proposed,
    /// Fetched for a history that this replica needs (rule O8).
    Fetched,
    /// In the log.
    Stored,
}

struct Entry {
    batch: Arc<Batch>,
    state: EntryState,
}

/// Holds every stored batch above the final sequence, and so every confirmed history (rule V4).
pub struct BatchTree {
    entries: BTreeMap<HistoryPoint, Entry>,
    final_sequence: Sequence,
    unstored_bytes: usize,
}

impl BatchTree {
    pub fn new(final_sequence: Sequence) -> Self {
        Self {
            entries: BTreeMap::new(),
            final_sequence,
            unstored_bytes: 0,
        }
    }

    /// Returns the size of the batches that are not in the log.
    pub fn get_unstored_bytes(&self) -> usize {
        self.unstored_bytes
    }

    pub fn get_batch(&self, point: &HistoryPoint) -> Option<&Arc<Batch>> {
        self.entries.get(point).map(|entry| &entry.batch)
    }

    /// Returns whether the last batch of `point` is held, or no longer needed. Earlier ones may be missing.
    pub fn contains(&self, point: &HistoryPoint) -> bool {
        point.sequence <= self.final_sequence || self.entries.contains_key(point)
    }

    /// Adds a batch that is not in the log yet.
    pub fn insert(&mut self, batch: Arc<Batch>) {
        if !self.contains(&batch.get_point()) {
            self.unstored_bytes += batch.get_size();
            self.entries.insert(
                batch.get_point(),
                Entry {
                    batch,
                    state: EntryState::Proposed,
                },
            );
        }
    }

    /// Adds a batch that [`Self::drop_proposed`] keeps.
    pub fn insert_fetched(&mut self, batch: Arc<Batch>) {
        let point = batch.get_point();
        self.insert(batch);
        if let Some(entry) = self.entries.get_mut(&point) {
            entry.state = entry.state.max(EntryState::Fetched);
        }
    }

    /// Notes that the held `batch` is in the log. Returns false if it already was, or is not held.
    pub fn mark_stored(&mut self, batch: &Batch) -> bool {
        match self.entries.get_mut(&batch.get_point()) {
            Some(entry) if entry.state != EntryState::Stored => {
                entry.state = EntryState::Stored;
                self.unstored_bytes -= batch.get_size();
                true
            }
            _ => false,
        }
    }

    pub fn drop_unstored(&mut self) {
        self.drop_below(EntryState::Stored);
    }

    pub fn drop_proposed(&mut self) {
        self.drop_below(EntryState::Fetched);
    }

    fn drop_below(&mut self, state: EntryState) {
        for (_, entry) in self.entries.extract_if(.., |_, entry| entry.state < state) {
            self.unstored_bytes -= entry.batch.get_size();
        }
    }

    /// Drops the batches up to `final_sequence`, on every branch.
    pub fn drop_through(&mut self, final_sequence: Sequence) {
        self.final_sequence = final_sequence;
        while let Some(first) = self.entries.first_entry()
            && first.key().sequence <= final_sequence
        {
            let entry = first.remove();
            if entry.state != EntryState::Stored {
                self.unstored_bytes -= entry.batch.get_size();
            }
        }
    }

    /// Returns the batches after `base` that lead to `target`, oldest first.
    pub fn find_path(
        &self,
        base: HistoryPoint,
        target: HistoryPoint,
    ) -> Result<Vec<Arc<Batch>>, PathError> {
        let mut path = Vec::new();
        let mut point = target;
        while point.sequence > base.sequence {
            let batch = self.get_batch(&point).ok_or(PathError::Missing(point))?;
            point = batch.parent;
            path.push(Arc::clone(batch));
        }

        path.reverse();
        if point == base {
            Ok(path)
        } else {
            Err(PathError::Conflicting)
        }
    }
}
