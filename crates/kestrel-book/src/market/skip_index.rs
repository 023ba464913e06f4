//! Finds the live makers behind the orders that await removal, here called *ended* (journal/removal.md).
//!
//! A search records the runs of ended orders and the ranges of ended levels that it has passed, so that each is read once
//! however many incoming orders follow. Like the spans, the index is not replicated state and never changes a result. It
//! exists only during a backlog, with at most one bit per order slot and two entries per [`RUN_LENGTH_MIN`] ended orders.

use std::cell::RefCell;
use std::collections::BTreeMap;

use foldhash::HashMap;
use kestrel_memory::{NO_SLOT, Slot};

use crate::matching::Reach;
use crate::spans::LadderId;
use crate::store::{LEVEL_LIST, Links, Store};

/// A search reads fewer ended orders or levels than this again, instead of recording them. No work unit counts
/// those reads, so it must be small.
const RUN_LENGTH_MIN: usize = 4;
/// The most queues whose cache misses a search overlaps.
const READ_AHEAD_LEVEL_COUNT_MAX: usize = 64;
/// After this many ended orders, a search reads the rest of their queue from many sampled orders at once.
const SERIAL_READ_COUNT_MAX: usize = 512;
/// One order slot in this many is sampled. It is prime, so that orders entered in turn are sampled in every queue.
const SAMPLE_INTERVAL: usize = 251;

/// A search adds entries, so the tables are in a cell.
#[derive(Default)]
pub struct SkipIndex(RefCell<Option<Box<Tables>>>);

#[derive(Default)]
struct Tables {
    /// Bit `slot` is set once that order has been found ended. It is set for every order of a recorded run.
    ended_bits: Vec<u64>,
    /// Maps the first order of each recorded [`Run`] to its last. Runs do not overlap.
    last_slots: HashMap<Slot, Slot>,
    /// The inverse of `last_slots`.
    first_slots: HashMap<Slot, Slot>,
    /// Maps the exclusive end of each range of ranks without a live order to its start. Ranges do not overlap.
    range_starts: BTreeMap<(LadderId, u64), u64>,
    /// Sampled order slots by their level's slot. They are only hints.
    samples: HashMap<Slot, Vec<Slot>>,
    /// The value of `read_count` from which `samples` may be taken again.
    next_sample_read_count: u64,
    /// The orders and levels that searches have read.
    read_count: u64,
}

/// Consecutive ended orders of one queue.
struct Run {
    first: Slot,
    last: Slot,
    length: usize,
    /// The order after `last`.
    next: Slot,
}

impl Run {
    fn new(first: Slot) -> Self {
        Self {
            first,
            last: NO_SLOT,
            length: 0,
            next: first,
        }
    }
}

impl Tables {
    fn is_marked(&self, slot: Slot) -> bool {
        let word = self.ended_bits.get(slot as usize / 64);
        word.is_some_and(|word| word >> (slot % 64) & 1 == 1)
    }

    fn record_run(&mut self, run: &Run) {
        if run.length >= RUN_LENGTH_MIN {
            self.link_ends(run.first, run.last);
        }
    }

    fn link_ends(&mut self, first: Slot, last: Slot) {
        self.last_slots.insert(first, last);
        self.first_slots.insert(last, first);
    }

    /// Removes the run that begins at `first`, and returns its last order.
    fn take_run(&mut self, first: Slot) -> Option<Slot> {
        if !self.is_marked(first) {
            return None;
        }
        let last = self.last_slots.remove(&first)?;
        self.first_slots.remove(&last);
        Some(last)
    }

    /// Returns the start and the end of the first range that ends after `rank`.
    fn find_range(&self, ladder: LadderId, rank: u64) -> Option<(u64, u64)> {
        let ends = (ladder, rank.checked_add(1)?)..=(ladder, u64::MAX);
        let (&(_, end), &start) = self.range_starts.range(ends).next()?;
        Some((start, end))
    }

    fn record_range(&mut self, ladder: LadderId, start: u64, end: u64) {
        (self.range_starts).extend((start < end).then_some(((ladder, end), start)));
    }

    #[cold]
    fn split_range(&mut self, ladder: LadderId, rank: u64) {
        if let Some((start, end)) = self.find_range(ladder, rank)
            && start <= rank
        {
            self.range_starts.remove(&(ladder, end));
            self.record_range(ladder, start, rank);
            self.record_range(ladder, rank + 1, end);
        }
    }

    #[cold]
    fn remove_order(&mut self, slot: Slot, links: Links) {
        if !self.is_marked(slot) {
            return;
        }
        if let Some(last) = self.take_run(slot).filter(|last| *last != slot) {
            self.link_ends(links.next, last);
        } else if let Some(first) = self.first_slots.remove(&slot) {
            self.link_ends(first, links.previous);
        }
        self.ended_bits[slot as usize / 64] &= !(1 << (slot % 64));
    }
}

impl SkipIndex {
    #[inline(always)]
    pub fn note_insertion(&mut self, locate_level: impl FnOnce() -> (LadderId, u64)) {
        if let Some(tables) = self.0.get_mut() {
            let (ladder, rank) = locate_level();
            tables.split_range(ladder, rank);
        }
    }

    /// `links` are those of the order in its queue.
    #[inline(always)]
    pub fn note_removal(&mut self, slot: Slot, links: Links) {
        if let Some(tables) = self.0.get_mut() {
            tables.remove_order(slot, links);
        }
    }

    /// It must be called whenever an ended order may become live, which only a rollback causes.
    pub fn clear(&mut self) {
        *self.0.get_mut() = None;
    }

    pub fn get_read_count(&self) -> u64 {
        (self.0.borrow().as_ref()).map_or(0, |tables| tables.read_count)
    }
}

impl Store {
    /// Returns the first level in `reach` that has a live order and a rank of at least `start_rank`.
    #[inline(never)]
    pub fn find_live_level(&self, reach: Reach, start_rank: u64) -> Option<Slot> {
        self.run_search(|search| search.find_live_level(reach, start_rank))
    }

    /// Returns the first live order of a queue from `start` on, or [`NO_SLOT`]. `start` is the first order of the queue,
    /// or follows a live one.
    #[inline(never)]
    pub fn find_live_order(&self, start: Slot) -> Slot {
        self.run_search(|search| search.find_live_order(start))
    }

    fn run_search<T>(&self, run: impl FnOnce(&mut Search<'_>) -> T) -> T {
        let mut tables = self.market.skip_index.0.borrow_mut();
        let tables = tables.get_or_insert_default();
        let word_count = self.orders.get_length().div_ceil(64);
        if tables.ended_bits.len() < word_count {
            tables.ended_bits.resize(word_count, 0);
        }
        run(&mut Search {
            store: self,
            tables,
        })
    }
}

struct Search<'a> {
    store: &'a Store,
    tables: &'a mut Tables,
}

impl Search<'_> {
    fn find_live_level(&mut self, reach: Reach, start_rank: u64) -> Option<Slot> {
        let ladder = (reach.listing, reach.maker_side);
        let initial_read_count = self.tables.read_count;
        let (mut start, mut end) = (start_rank, start_rank);
        let mut has_merged_range = false;
        let live_level = loop {
            let range = self.tables.find_range(ladder, end);
            let range = range.filter(|&(range_start, _)| range_start <= reach.limit_rank);
            let levels = self.store.iter_ladder(reach.listing, reach.maker_side, end);
            let levels = levels.take_while(|&(rank, _)| {
                range.map_or(rank <= reach.limit_rank, |(range_start, _)| {
                    rank < range_start
                })
            });
            let live_level = self.read_levels(levels, &mut end);
            let (None, Some((range_start, range_end))) = (live_level, range) else {
                break live_level;
            };

            self.tables.range_starts.remove(&(ladder, range_end));
            (start, end, has_merged_range) = (start.min(range_start), range_end, true);
        };

        if has_merged_range || self.tables.read_count - initial_read_count >= RUN_LENGTH_MIN as u64
        {
            self.tables.record_range(ladder, start, end);
        }
        live_level
    }

    /// Returns the first of `levels` with a live order, and moves `end_rank` past each earlier one.
    fn read_levels(
        &mut self,
        mut levels: impl Iterator<Item = (u64, Slot)>,
        end_rank: &mut u64,
    ) -> Option<Slot> {
        let store = self.store;
        let mut group = Vec::new();
        loop {
            let group_length = (2 * group.len()).clamp(1, READ_AHEAD_LEVEL_COUNT_MAX);
            group.clear();
            group.extend(levels.by_ref().take(group_length));
            if group.is_empty() {
                return None;
            }
            if group.len() > 1 {
                (group.iter()).for_each(|&(_, level)| store.levels.prefetch(level));
                self.read_ahead(
                    group
                        .iter()
                        .map(|&(_, level)| store.levels[level].queue.first),
                );
            }

            for &(rank, level) in &group {
                self.tables.read_count += 1;
                if self.find_live_order(store.levels[level].queue.first) != NO_SLOT {
                    return Some(level);
                }
                *end_rank = rank.saturating_add(1);
            }
        }
    }

    fn find_live_order(&mut self, start: Slot) -> Slot {
        let mut run = Run::new(start);
        let mut serial_read_count = 0;
        loop {
            if let Some(last) = self.tables.take_run(run.next) {
                run.last = last;
                run.length += RUN_LENGTH_MIN;
                run.next = self.store.orders[last].links[LEVEL_LIST].next;
            } else if self.extend_run(&mut run) {
                serial_read_count += 1;
                if serial_read_count % SERIAL_READ_COUNT_MAX == 0 {
                    self.read_from_samples(self.store.orders[start].containers[LEVEL_LIST]);
                }
            } else {
                self.tables.record_run(&run);
                return run.next;
            }
        }
    }

    /// Adds `run.next` to `run` and returns true, if that order has ended.
    fn extend_run(&mut self, run: &mut Run) -> bool {
        let slot = run.next;
        let order = self.store.orders.get(slot);
        let Some(order) = order.filter(|order| order.open_quantity > 0) else {
            return false;
        };
        self.tables.read_count += 1;
        if !self.tables.is_marked(slot) && self.store.find_removal_reason(slot).is_none() {
            return false;
        }

        self.tables.ended_bits[slot as usize / 64] |= 1 << (slot % 64);
        run.last = slot;
        run.length += 1;
        run.next = order.links[LEVEL_LIST].next;
        true
    }

    /// Follows the unread ended orders from each of `starts` in turn, so that their cache misses overlap.
    fn read_ahead(&mut self, starts: impl Iterator<Item = Slot>) {
        let mut runs = Vec::from_iter(starts.map(Run::new));
        while !runs.is_empty() {
            for run in &runs {
                self.store.orders.prefetch(run.next);
                self.store.expiries.prefetch_entry(run.next);
            }
            runs.retain_mut(|run| {
                let is_extended = !self.tables.is_marked(run.next) && self.extend_run(run);
                if !is_extended {
                    self.tables.record_run(run);
                }
                is_extended
            });
        }
    }

    fn read_from_samples(&mut self, level: Slot) {
        let (orders, tables) = (&self.store.orders, &mut *self.tables);
        if !tables.samples.contains_key(&level)
            && tables.read_count >= tables.next_sample_read_count
        {
            tables.next_sample_read_count =
                tables.read_count + (orders.get_length() / SAMPLE_INTERVAL) as u64;
            tables.samples.clear();
            for slot in (0..orders.get_length() as Slot).step_by(SAMPLE_INTERVAL) {
                orders.prefetch(slot + 16 * SAMPLE_INTERVAL as Slot);
                if !tables.is_marked(slot) && orders[slot].open_quantity > 0 {
                    let sampled_level = orders[slot].containers[LEVEL_LIST];
                    tables.samples.entry(sampled_level).or_default().push(slot);
                }
            }
        }

        let samples = tables.samples.remove(&level).unwrap_or_default();
        for starts in samples.chunks(4 * READ_AHEAD_LEVEL_COUNT_MAX) {
            self.read_ahead(starts.iter().copied());
        }
    }
}
