//! The resting orders that a generator will cancel, by lifetime.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use kestrel_book::{ClientOrderId, Side};
use rand::Rng;
use slab::Slab;

/// Covers the random walk of the number of long-lived orders, so that no timed request waits for a reallocation.
const CAPACITY_MARGIN: usize = 1 << 16;

#[derive(Clone, Copy)]
pub(super) struct TrackedOrder {
    pub id: ClientOrderId,
    pub session_index: u32,
    pub symbol_index: u16,
    pub side: Side,
    pub ticks: u16,
    pub lots: u16,
}

#[derive(Clone, Copy)]
pub(super) enum Lifetime {
    /// Until the next cancel.
    Short,
    /// Until the first cancel after this time that no short-lived order takes.
    Until(u64),
    /// Until a cancel that no other order takes selects it at random. Only such orders are replaced.
    Long,
}

pub(super) struct TrackedOrders {
    short_lived: VecDeque<TrackedOrder>,
    expiring: Slab<TrackedOrder>,
    /// The time and the key of each order in `expiring`.
    expiry_times: BinaryHeap<Reverse<(u64, usize)>>,
    long_lived: Vec<TrackedOrder>,
}

impl TrackedOrders {
    pub fn new(preload_count: usize) -> Self {
        Self {
            short_lived: VecDeque::new(),
            expiring: Slab::new(),
            expiry_times: BinaryHeap::new(),
            long_lived: Vec::with_capacity(preload_count + CAPACITY_MARGIN),
        }
    }

    pub fn insert_order(&mut self, order: TrackedOrder, lifetime: Lifetime) {
        match lifetime {
            Lifetime::Short => self.short_lived.push_back(order),
            Lifetime::Until(time_ns) => {
                let key = self.expiring.insert(order);
                self.expiry_times.push(Reverse((time_ns, key)));
            }
            Lifetime::Long => self.long_lived.push(order),
        }
    }

    /// Removes the order that a cancel at `time_ns` names.
    pub fn take_order(&mut self, time_ns: u64, random: &mut impl Rng) -> Option<TrackedOrder> {
        if let Some(order) = self.short_lived.pop_front() {
            return Some(order);
        }
        if let Some(&Reverse((expiry_ns, key))) = self.expiry_times.peek()
            && expiry_ns <= time_ns
        {
            self.expiry_times.pop();
            return Some(self.expiring.remove(key));
        }
        let index = self.draw_long_lived_index(random)?;
        Some(self.long_lived.swap_remove(index))
    }

    pub fn draw_long_lived_index(&self, random: &mut impl Rng) -> Option<usize> {
        (!self.long_lived.is_empty()).then(|| random.gen_range(0..self.long_lived.len()))
    }

    pub fn get_long_lived(&mut self, index: usize) -> &mut TrackedOrder {
        &mut self.long_lived[index]
    }
}
