//! A queue of undo entries in fixed-size chunks.
//!
//! A ring buffer would cycle through all the capacity of its largest burst, and so evict the state from the cache.
//! Chunks are reused last in, first out, and growth copies no entry.

use std::collections::VecDeque;

const CHUNK_LENGTH: usize = 128;
/// Empty chunks that are kept for reuse.
const SPARE_CHUNK_COUNT_MAX: usize = 64;

/// Entries are pushed and reverted at the back, and discarded at the front. Each has a mark: the number of entries
/// before it, discarded ones included.
pub struct UndoQueue<T> {
    full_chunks: VecDeque<Vec<T>>,
    last_chunk: Vec<T>,
    /// The mark of the first entry of `last_chunk`.
    last_chunk_mark: u64,
    discarded_mark: u64,
    spare_chunks: Vec<Vec<T>>,
}

impl<T> Default for UndoQueue<T> {
    fn default() -> Self {
        let (full_chunks, last_chunk, spare_chunks) = Default::default();
        Self {
            full_chunks,
            last_chunk,
            last_chunk_mark: 0,
            discarded_mark: 0,
            spare_chunks,
        }
    }
}

impl<T> UndoQueue<T> {
    /// Returns the mark of the next entry.
    pub fn get_mark(&self) -> u64 {
        self.last_chunk_mark + self.last_chunk.len() as u64
    }

    #[inline(always)]
    pub fn push(&mut self, entry: T) {
        if self.last_chunk.len() == CHUNK_LENGTH {
            self.begin_chunk();
        }
        self.last_chunk.push(entry);
    }

    #[cold]
    fn begin_chunk(&mut self) {
        let chunk = self
            .spare_chunks
            .pop()
            .unwrap_or_else(|| Vec::with_capacity(CHUNK_LENGTH));
        self.full_chunks
            .push_back(std::mem::replace(&mut self.last_chunk, chunk));
        self.last_chunk_mark += CHUNK_LENGTH as u64;
    }

    /// Removes the newest entry, unless it lies before `mark`.
    ///
    /// # Panics
    /// If the entry at `mark` has been discarded.
    pub fn pop_after(&mut self, mark: u64) -> Option<T> {
        assert!(
            mark >= self.discarded_mark,
            "the entry at undo mark {mark} has been discarded"
        );
        if self.get_mark() <= mark {
            return None;
        }
        if self.last_chunk.is_empty() {
            self.last_chunk = self
                .full_chunks
                .pop_back()
                .expect("a full chunk holds the previous entry");
            self.last_chunk_mark -= CHUNK_LENGTH as u64;
        }
        self.last_chunk.pop()
    }

    /// Discards the entries before `mark`. They are dropped together with their chunk.
    pub fn discard_before(&mut self, mark: u64) {
        self.discarded_mark = self.discarded_mark.max(mark);
        let kept_count = self
            .last_chunk_mark
            .saturating_sub(mark)
            .div_ceil(CHUNK_LENGTH as u64) as usize;
        for mut chunk in self
            .full_chunks
            .drain(..self.full_chunks.len().saturating_sub(kept_count))
        {
            if self.spare_chunks.len() < SPARE_CHUNK_COUNT_MAX {
                chunk.clear();
                self.spare_chunks.push(chunk);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_after_the_discarded_mark_are_reverted_newest_first() {
        let mut queue = UndoQueue::default();
        for (discarded_mark, end_mark) in [
            (0, 1),
            (1, 128),
            (128, 129),
            (130, 1000),
            (255, 256),
            (256, 9000),
        ] {
            (queue.get_mark()..end_mark).for_each(|mark| queue.push(mark));
            queue.discard_before(discarded_mark);
            assert!(
                queue.full_chunks.len() as u64
                    <= (end_mark - discarded_mark) / CHUNK_LENGTH as u64 + 1
            );
            assert!(
                std::iter::from_fn(|| queue.pop_after(discarded_mark))
                    .eq((discarded_mark..end_mark).rev())
            );
            assert_eq!(queue.get_mark(), discarded_mark);
        }
    }

    #[test]
    #[should_panic(expected = "has been discarded")]
    fn discarded_entry_cannot_be_reverted() {
        let mut queue = UndoQueue::default();
        queue.push(0);
        queue.discard_before(1);
        queue.pop_after(0);
    }
}
