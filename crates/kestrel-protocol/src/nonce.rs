//! The nonces of envelopes, by which a replica tells a client's new envelopes from replays (rule F7).
//!
//! From the highest bit down, a nonce holds the client's view, a random series and a counter. The client signs it, so
//! nobody else can make an old envelope look new. A replay is still valid, and only has a lower priority.

use std::collections::hash_map::Entry;
use std::ops::RangeInclusive;

use foldhash::HashMap;

use crate::cluster::REPLICA_COUNT_MAX;
use crate::envelope::EnvelopeHeader;
use crate::ids::{ClientId, View};

const COUNTER_BITS: u32 = 20;
/// Keeps apart the processes that share a key. The remaining 24 bits of the view repeat after four years of rotation.
const SERIES_BITS: u32 = 20;
/// The low bits of a series, which a process keeps for its lifetime.
const PROCESS_MASK: u64 = (u64::BITS as u64 - 1) << COUNTER_BITS;
const VIEW_SHIFT: u32 = SERIES_BITS + COUNTER_BITS;
/// Ranges of nonces that a filter holds for one client. Past half of this, it closes the gap before a nonce instead
/// of adding a range. Past all of it, the envelopes of further series count as new each time.
const RANGE_COUNT_MAX: usize = 256;

/// Returns by how many views `nonce` is ahead of `view`, modulo the range of its view bits.
fn compute_view_distance(nonce: u64, view: View) -> u64 {
    nonce.wrapping_sub(view.0 << VIEW_SHIFT) >> VIEW_SHIFT
}

/// Returns whether one process has drawn `nonce` after `earlier_nonce`, in one view.
pub fn is_successor(nonce: u64, earlier_nonce: u64) -> bool {
    nonce >> COUNTER_BITS == earlier_nonce >> COUNTER_BITS && nonce > earlier_nonce
}

/// Some of the processes that share a key, as a filter of their nonces. One process in 64 is a false positive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProcessSet(u64);

impl ProcessSet {
    pub const ALL: Self = Self(u64::MAX);

    /// Returns the set of the process that has drawn `nonce`.
    pub fn from_nonce(nonce: u64) -> Self {
        Self(1 << ((nonce & PROCESS_MASK) >> COUNTER_BITS))
    }

    pub fn insert_nonce(&mut self, nonce: u64) {
        self.0 |= Self::from_nonce(nonce).0;
    }

    pub fn intersects(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }
}

/// Numbers the envelopes of one client process.
#[derive(Default)]
pub struct NonceGenerator {
    next_nonce: u64,
    /// The bits of `PROCESS_MASK` in the first nonce.
    process_bits: Option<u64>,
}

impl NonceGenerator {
    /// Returns the next nonce for `view`. It takes the series from `random` if the view is new or the counter has wrapped.
    pub fn generate_nonce(&mut self, view: View, random: u64) -> u64 {
        let mut nonce = self.next_nonce;
        if compute_view_distance(nonce, view) != 0 || nonce.trailing_zeros() >= COUNTER_BITS {
            nonce = view.0 << VIEW_SHIFT | (random >> (u64::BITS - SERIES_BITS)) << COUNTER_BITS;
            nonce = nonce & !PROCESS_MASK | *self.process_bits.get_or_insert(nonce & PROCESS_MASK);
        }
        self.next_nonce = nonce.wrapping_add(1);
        nonce
    }
}

/// The nonces of one client, as disjoint ranges. A new nonce usually extends `highest`, and needs no other memory.
struct NonceRanges {
    highest: RangeInclusive<u64>,
    /// In increasing order.
    lower: Vec<RangeInclusive<u64>>,
}

impl NonceRanges {
    fn contains(&self, nonce: u64) -> bool {
        if nonce >= *self.highest.start() {
            return nonce <= *self.highest.end();
        }
        let index = self.lower.partition_point(|range| *range.end() < nonce);
        self.lower
            .get(index)
            .is_some_and(|range| range.contains(&nonce))
    }

    /// Returns false if `nonce` has been inserted before.
    fn insert(&mut self, nonce: u64) -> bool {
        let range_count = 1 + self.lower.len();
        let lower_index = (nonce < *self.highest.start())
            .then(|| self.lower.partition_point(|range| *range.start() <= nonce));
        let previous = match lower_index {
            Some(index) => self.lower[..index].last_mut(),
            None => Some(&mut self.highest),
        };
        if let Some(previous) = previous {
            let end = *previous.end();
            if nonce <= end {
                return false;
            }
            if nonce == end + 1 || (range_count >= RANGE_COUNT_MAX / 2 && is_successor(nonce, end))
            {
                *previous = *previous.start()..=nonce;
                return true;
            }
        }

        if range_count < RANGE_COUNT_MAX {
            match lower_index {
                Some(index) => self.lower.insert(index, nonce..=nonce),
                None => self
                    .lower
                    .push(std::mem::replace(&mut self.highest, nonce..=nonce)),
            }
        }
        true
    }
}

/// The nonces that have been seen in one view.
#[derive(Default)]
pub struct ReplayFilter {
    view: View,
    ranges: HashMap<ClientId, NonceRanges>,
}

impl ReplayFilter {
    pub fn begin_view(&mut self, view: View) {
        self.view = view;
        self.ranges.clear();
    }

    /// A client can learn of a view up to one cycle of primaries before a replica does.
    fn is_stale(&self, nonce: u64) -> bool {
        compute_view_distance(nonce, self.view) > REPLICA_COUNT_MAX as u64
    }

    /// Returns whether the nonce of `header` is of an earlier view, or has been inserted.
    pub fn is_replay(&self, header: &EnvelopeHeader) -> bool {
        let nonce = header.nonce;
        self.is_stale(nonce)
            || self
                .ranges
                .get(&header.client)
                .is_some_and(|ranges| ranges.contains(nonce))
    }

    /// Inserts the nonce of `header`. Returns false if it is a replay.
    pub fn insert(&mut self, header: &EnvelopeHeader) -> bool {
        let nonce = header.nonce;
        if self.is_stale(nonce) {
            return false;
        }

        match self.ranges.entry(header.client) {
            Entry::Occupied(entry) => entry.into_mut().insert(nonce),
            Entry::Vacant(entry) => {
                entry.insert(NonceRanges {
                    highest: nonce..=nonce,
                    lower: Vec::new(),
                });
                true
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VIEW: View = View::from_configuration(3);

    fn generate_headers(view: View, random: u64, count: usize) -> Vec<EnvelopeHeader> {
        let mut generator = NonceGenerator::default();
        let create_header = |_| EnvelopeHeader {
            client: ClientId(1),
            nonce: generator.generate_nonce(view, random),
            needs_receipt: false,
        };
        (0..count).map(create_header).collect()
    }

    fn create_filter() -> ReplayFilter {
        let mut filter = ReplayFilter::default();
        filter.begin_view(VIEW);
        filter
    }

    #[test]
    fn reordered_envelopes_of_two_processes_are_new_exactly_once() {
        let mut filter = create_filter();
        let headers = [0, u64::MAX]
            .map(|random| generate_headers(VIEW, random, 50))
            .concat();
        for index in 0..headers.len() {
            let header = &headers[index * 37 % headers.len()];
            assert!(!filter.is_replay(header) && filter.insert(header));
            assert!(filter.is_replay(header) && !filter.insert(header));
        }
    }

    #[test]
    fn process_is_recognized_in_later_views() {
        let mut generator = NonceGenerator::default();
        let first = generator.generate_nonce(VIEW, 0);
        let later = generator.generate_nonce(VIEW.next(), u64::MAX);
        let other = NonceGenerator::default().generate_nonce(VIEW, u64::MAX);
        let [first, later, other] = [first, later, other].map(ProcessSet::from_nonce);
        assert!(first == later && !first.intersects(other));
    }

    #[test]
    fn unseen_envelope_of_an_earlier_view_is_a_replay() {
        let mut filter = create_filter();
        assert!(!filter.insert(&generate_headers(View(VIEW.0 - 1), 0, 1)[0]));
        assert!(filter.insert(&generate_headers(VIEW.next(), 0, 1)[0]));
    }

    #[test]
    fn gaps_neither_grow_the_filter_nor_make_a_replay_new() {
        let mut filter = create_filter();
        let headers = [0, u64::MAX]
            .map(|random| generate_headers(VIEW, random, 10_000))
            .concat();
        assert!(
            headers
                .iter()
                .step_by(2)
                .all(|header| filter.insert(header))
        );
        assert!(
            headers
                .iter()
                .step_by(2)
                .all(|header| filter.is_replay(header))
        );
        assert!(filter.ranges[&ClientId(1)].lower.len() < RANGE_COUNT_MAX);
    }
}
