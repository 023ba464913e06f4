//! The resting orders that an incoming order may trade with. From rules version 3 on, they exclude the backlog.

use std::iter;

use kestrel_memory::{NO_SLOT, Slot};
use kestrel_protocol::ids::RulesVersion;

use crate::book::Book;
use crate::matching::Reach;
use crate::store::{LEVEL_LIST, Level, Order, compute_rank};

impl Book {
    /// Returns the number of orders and levels that searches for live makers have read during the current backlog.
    pub fn get_backlog_read_count(&self) -> u64 {
        self.store.market.skip_index.get_read_count()
    }

    /// It may be true without a backlog, so it must decide no result.
    #[inline(always)]
    fn may_skip_orders(&self) -> bool {
        self.store.market.may_have_backlog && self.store.rules_version >= RulesVersion::V3
    }

    /// Returns whether the totals of a level may include orders that are no makers.
    #[inline(always)]
    pub(crate) fn is_skipping_orders(&self) -> bool {
        self.may_skip_orders() && self.has_backlog()
    }

    /// Returns the best level in `reach` that has a maker.
    #[inline(always)]
    pub(crate) fn get_best_level(&self, reach: Reach) -> Option<Slot> {
        let listing = &self.store.listings[reach.listing];
        let level = listing.get_best_within(reach.maker_side, reach.limit_rank)?;
        if self.may_skip_orders() {
            return self.store.find_live_level(reach, 0);
        }
        Some(level)
    }

    /// Returns the first maker of a queue from `start` on, or [`NO_SLOT`]. `start` is the first order of the queue, or
    /// follows a maker.
    #[inline(always)]
    pub(crate) fn find_maker(&self, start: Slot) -> Slot {
        if self.may_skip_orders() {
            return self.store.find_live_order(start);
        }
        start
    }

    /// Iterates over the levels in `reach` that have a maker, best first.
    pub(crate) fn iter_levels(&self, reach: Reach) -> impl Iterator<Item = (Slot, &Level)> {
        self.iter_levels_from(reach, 0)
    }

    /// Like [`Self::iter_levels`], from `first_rank` on.
    pub(crate) fn iter_levels_from(
        &self,
        reach: Reach,
        first_rank: u64,
    ) -> impl Iterator<Item = (Slot, &Level)> {
        let mut levels = (self.store).iter_ladder(reach.listing, reach.maker_side, first_rank);
        let mut start_rank = Some(first_rank);
        let slots = iter::from_fn(move || {
            if !self.may_skip_orders() {
                let (rank, slot) = levels.next()?;
                return (rank <= reach.limit_rank).then_some(slot);
            }
            let slot = self.store.find_live_level(reach, start_rank?)?;
            let rank = compute_rank(reach.maker_side, self.store.levels[slot].price);
            start_rank = rank.checked_add(1);
            Some(slot)
        });
        slots.map(|slot| (slot, &self.store.levels[slot]))
    }

    pub(crate) fn iter_level_makers(&self, level: &Level) -> impl Iterator<Item = (Slot, &Order)> {
        let mut start = level.queue.first;
        iter::from_fn(move || {
            let slot = Some(self.find_maker(start)).filter(|slot| *slot != NO_SLOT)?;
            let maker = &self.store.orders[slot];
            start = maker.links[LEVEL_LIST].next;
            Some((slot, maker))
        })
    }

    pub(crate) fn iter_makers(&self, reach: Reach) -> impl Iterator<Item = (Slot, &Order)> {
        (self.iter_levels(reach)).flat_map(|(_, level)| self.iter_level_makers(level))
    }
}
