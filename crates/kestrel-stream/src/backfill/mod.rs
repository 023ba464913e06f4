//! Fills the gaps of the history from other replicas, after a state transfer or damage.
//!
//! It works from the newest missing event backwards, so it can stop where the file is full. One peer sends a block's
//! records, and `f` others must send their digest. The public state is not fetched, because it is barely retained.

mod answer;
mod peers;
mod verification;

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::{Digest, Domain};
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::stream::Cursor;
use serde::{Deserialize, Serialize};

pub(crate) use self::answer::answer_request;
use self::peers::{Fetch, Peers};
use crate::history::History;
use crate::index::BlockId;
use crate::partition::PUBLIC_STATE_PARTITION;
use crate::state::{Phase, Shared};

/// Delay of the next pass while peers that have not answered may hold a gap's events. It doubles with each such pass.
const RETRY_INTERVAL_MIN: Duration = Duration::from_millis(50);
const RETRY_INTERVAL_MAX: Duration = Duration::from_secs(2);
/// Longest pause after a block.
const PAUSE_MAX: Duration = Duration::from_millis(50);
/// Delay of the next pass over gaps that the peers lack too. They may be filling theirs.
const RECHECK_INTERVAL: Duration = Duration::from_secs(60);
/// Interval at which the thread checks whether the recorder is between two batches.
const BATCH_END_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Skips in a row after which the next one trusts no single peer, so that a liar cannot make each skip tiny.
const EXACT_SKIP_COUNT_MAX: usize = 8;

#[derive(Serialize, Deserialize)]
pub(crate) struct BackfillRequest {
    partition_index: usize,
    range: Range<Cursor>,
    /// Asks for the digest of all of `range`, and not for the records of its last block.
    is_confirmation: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum BackfillAnswer {
    /// The records from `start` to the end of the range.
    Records {
        start: Cursor,
        records: Bytes,
    },
    Digest(Digest),
    /// The peer lacks events of the range. It holds those just before `held_end`.
    Missing {
        held_end: Cursor,
    },
}

fn compute_records_digest(records: &[u8]) -> Digest {
    Digest::from_parts(Domain::StreamEvents, &[records])
}

#[derive(Default)]
struct Pass {
    block_count: usize,
    /// A gap remains that `f + 1` peers may hold, or a write has failed.
    is_incomplete: bool,
}

pub(crate) struct Backfill<'a, Exchange> {
    shared: &'a Shared,
    peers: Peers<'a, Exchange>,
    /// The next periodic verification continues after this block.
    last_sampled_block: Option<BlockId>,
}

impl<'a, Exchange: FnMut(ReplicaId, &[u8]) -> Option<Vec<u8>>> Backfill<'a, Exchange> {
    pub fn new(
        shared: &'a Shared,
        cluster: &'a Cluster,
        id: ReplicaId,
        exchange: Exchange,
    ) -> Self {
        Self {
            shared,
            peers: Peers::new(cluster, id, exchange),
            last_sampled_block: None,
        }
    }

    /// Returns `None` when the service stops, as the methods that it calls do.
    pub fn run_loop(mut self) -> Option<()> {
        let mut interval = Duration::ZERO;
        let mut is_verified = false;
        let mut is_durable = true;
        loop {
            // While writes fail, a further failure does not shorten the interval.
            let deadline = Instant::now() + interval;
            self.wait_until(Some(deadline), |history| {
                is_durable && history.needs_backfill()
            })?;
            let has_file_failure = self.update_history(|history| {
                history.has_new_gap = false;
                std::mem::take(&mut history.has_file_failure)
            })?;
            if has_file_failure || !is_durable {
                is_verified = false;
                is_durable = self.write_index()?;
            }

            let mut pass = Pass::default();
            if is_durable {
                self.peers.start_pass();
                self.verify_files(!std::mem::replace(&mut is_verified, true), &mut pass)?;
                self.fill_gaps(&mut pass)?;
            }
            if pass.block_count > 0 {
                is_durable = self.write_index()?;
                tracing::info!(
                    block_count = pass.block_count,
                    is_complete = !pass.is_incomplete,
                    "fetched events from peers"
                );
            }

            pass.is_incomplete |= !is_durable;
            let has_unreadable_blocks = self.update_history(|history| {
                self.set_backfilled(!pass.is_incomplete && !history.needs_backfill());
                !history.unreadable_blocks.is_empty()
            })?;
            interval = match interval {
                _ if !pass.is_incomplete && !has_unreadable_blocks => RECHECK_INTERVAL,
                RECHECK_INTERVAL => RETRY_INTERVAL_MIN,
                _ => (2 * interval).clamp(RETRY_INTERVAL_MIN, RETRY_INTERVAL_MAX),
            };
        }
    }

    fn set_backfilled(&self, is_backfilled: bool) {
        self.shared
            .is_backfilled
            .store(is_backfilled, Ordering::Relaxed);
    }

    fn update_history<T>(&self, update: impl FnOnce(&mut History) -> T) -> Option<T> {
        Some(update(&mut self.shared.phase.lock().get_state()?.history))
    }

    /// Waits until the service is running, and then until `is_done` or `deadline`.
    fn wait_until(
        &self,
        deadline: Option<Instant>,
        mut is_done: impl FnMut(&mut History) -> bool,
    ) -> Option<()> {
        let mut phase = self.shared.phase.lock();
        self.shared
            .history_changed
            .wait_while(&mut phase, |phase| matches!(phase, Phase::Starting));

        let is_waiting = |phase: &mut Phase| {
            phase
                .get_state()
                .is_some_and(|state| !is_done(&mut state.history))
        };
        match deadline {
            Some(deadline) => {
                _ = self
                    .shared
                    .history_changed
                    .wait_while_until(&mut phase, is_waiting, deadline)
            }
            None => self
                .shared
                .history_changed
                .wait_while(&mut phase, is_waiting),
        }
        phase.get_state().map(drop)
    }

    fn fill_gaps(&mut self, pass: &mut Pass) -> Option<()> {
        // The firms' partitions come last in the index, and matter most.
        let partition_count = self.update_history(|history| history.get_partitions().len())?;
        for partition_index in (0..partition_count)
            .rev()
            .filter(|index| *index != PUBLIC_STATE_PARTITION)
        {
            self.fill_partition(partition_index, pass)?;
        }
        Some(())
    }

    fn fill_partition(&mut self, partition_index: usize, pass: &mut Pass) -> Option<()> {
        let mut end = self.update_history(|history| history.get_end())?;
        let mut skip_count = 0;

        while let Some(gap) = self.update_history(|history| {
            history.get_partitions()[partition_index].find_gap_before(end)
        })? {
            let start_time = Instant::now();
            match self
                .peers
                .fetch_block(partition_index, &gap, skip_count < EXACT_SKIP_COUNT_MAX)
            {
                Fetch::Confirmed { start, records } => {
                    let (start, records) =
                        self.extend_block(partition_index, gap.start..start, records)?;
                    self.update_history(|history| {
                        history.insert_block(partition_index, start..gap.end, records)
                    })?;
                    pass.block_count += 1;
                    skip_count = 0;
                    end = start;

                    // The backfill takes at most half of the disk's time, and never fills the file thread's queue.
                    self.wait_until(None, |history| !history.has_queued_writes())?;
                    thread::sleep(start_time.elapsed().min(PAUSE_MAX));
                }
                Fetch::Unconfirmed {
                    next_end,
                    may_be_held,
                } => {
                    pass.is_incomplete |= may_be_held;
                    skip_count += 1;
                    end = next_end.max(gap.start);
                }
            }
        }
        Some(())
    }

    /// Prepends records from the end of `gap` until the block is half full, and returns its start. Each block takes a
    /// whole extent, so otherwise a peer could fill the file by sending one event at a time.
    fn extend_block(
        &mut self,
        partition_index: usize,
        mut gap: Range<Cursor>,
        records: Bytes,
    ) -> Option<(Cursor, Bytes)> {
        let mut length = records.len();
        let mut parts = vec![records];

        while !gap.is_empty()
            && length < self.update_history(|history| history.get_block_bytes())? / 2
            && let Fetch::Confirmed { start, records } =
                self.peers.fetch_block(partition_index, &gap, true)
        {
            gap.end = start;
            length += records.len();
            parts.push(records);
        }

        parts.reverse();
        Some((gap.end, parts.concat().into()))
    }

    /// Makes the fetched blocks durable, which otherwise only the next checkpoint would. Returns whether it succeeded.
    fn write_index(&self) -> Option<bool> {
        loop {
            match self.update_history(|history| {
                (history.get_end().index == 0).then(|| history.write_index())
            })? {
                Some(write) => return Some(write.wait_for_completion()),
                None => thread::sleep(BATCH_END_POLL_INTERVAL),
            }
        }
    }
}
