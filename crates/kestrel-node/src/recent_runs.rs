//! The latest final runs, which a replica keeps in memory for lagging peers.

use std::collections::VecDeque;
use std::sync::Arc;

use kestrel_protocol::batch::FinalRun;
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::ids::Sequence;

/// Batches that are kept, in multiples of `speculation_window`. Older ones come from the archive.
const BATCH_WINDOW_COUNT: usize = 16;
/// Bytes that are kept, in multiples of `speculation_bytes_max`.
const BYTE_WINDOW_COUNT: usize = 2;

/// Consecutive final runs, oldest first.
pub struct RecentRuns {
    runs: VecDeque<Arc<FinalRun>>,
    batch_count: usize,
    byte_count: usize,
    batch_count_max: usize,
    byte_count_max: usize,
}

impl RecentRuns {
    pub fn new(limits: &Limits) -> Self {
        Self {
            runs: VecDeque::new(),
            batch_count: 0,
            byte_count: 0,
            batch_count_max: BATCH_WINDOW_COUNT * limits.speculation_window as usize,
            byte_count_max: BYTE_WINDOW_COUNT * limits.speculation_bytes_max,
        }
    }

    /// Appends the successor of the latest run, and returns the oldest runs that exceed a limit.
    pub fn push_run(&mut self, run: Arc<FinalRun>) -> Vec<Arc<FinalRun>> {
        let mut evicted_runs = Vec::new();
        while (self.batch_count >= self.batch_count_max || self.byte_count > self.byte_count_max)
            && let Some(oldest) = self.runs.pop_front()
        {
            self.batch_count -= oldest.batches.len();
            self.byte_count -= oldest.get_size();
            evicted_runs.push(oldest);
        }

        self.batch_count += run.batches.len();
        self.byte_count += run.get_size();
        self.runs.push_back(run);
        evicted_runs
    }

    pub fn get_latest(&self) -> Option<&Arc<FinalRun>> {
        self.runs.back()
    }

    /// Returns the sequence of the oldest batch.
    pub fn get_first_sequence(&self) -> Option<Sequence> {
        self.runs.front().map(|run| run.batches[0].get_sequence())
    }

    /// Iterates over the runs that hold a batch after `sequence`.
    pub fn iter_after(&self, sequence: Sequence) -> impl Iterator<Item = &Arc<FinalRun>> {
        let index = self
            .runs
            .partition_point(|run| run.get_last_sequence() <= sequence);
        self.runs.range(index..)
    }
}
