//! Cached sums over runs of price levels, so that repeated fill-or-kill checks do not walk every level.
//!
//! A check that walks [`SPAN_LEVELS`] levels records their sum, and later changes to those levels adjust it. Books
//! without such checks have no spans and pay nothing. Spans are not replicated state: they never change an answer.

use std::collections::BTreeMap;

use kestrel_memory::Slot;

use crate::Side;

/// Near the square root of the largest plausible level count, which balances the two walks of a check.
const SPAN_LEVELS: usize = 256;

/// Identifies one side of one symbol.
pub type LadderId = (Slot, Side);

/// The quantity of each span, keyed by its last rank. A span starts after the previous one of its ladder.
#[derive(Default)]
pub struct Spans(BTreeMap<(LadderId, u64), u128>);

impl Spans {
    /// Records that the quantity at `rank` has changed by `change`.
    #[inline]
    pub fn add_quantity(&mut self, ladder: LadderId, rank: u64, change: i128) {
        if self.0.is_empty() {
            return;
        }
        if let Some((&key, quantity)) = self.0.range_mut((ladder, rank)..=(ladder, u64::MAX)).next()
        {
            *quantity = quantity
                .checked_add_signed(change)
                .expect("a span holds the quantity of its levels");
            if *quantity == 0 {
                self.0.remove(&key);
            }
        }
    }

    /// Returns whether the levels through `limit_rank` hold `required_quantity`.
    ///
    /// `iter_levels` yields the rank and quantity of each level from a rank through `limit_rank`.
    pub fn has_quantity<Levels: Iterator<Item = (u64, u128)>>(
        &mut self,
        ladder: LadderId,
        limit_rank: u64,
        required_quantity: u128,
        iter_levels: impl FnOnce(u64) -> Levels,
    ) -> bool {
        let (mut total, mut start_rank) = (0, 0);
        for (&(_, last_rank), quantity) in self.0.range((ladder, 0)..(ladder, limit_rank)) {
            (total, start_rank) = (total + quantity, last_rank + 1);
            if total >= required_quantity {
                return true;
            }
        }
        let mut span_start_total = total;
        for (level_count, (rank, quantity)) in (1..).zip(iter_levels(start_rank)) {
            total += quantity;
            if total >= required_quantity {
                return true;
            }
            if level_count % SPAN_LEVELS == 0 {
                let span_quantity = total - std::mem::replace(&mut span_start_total, total);
                self.add_quantity(ladder, rank, -(span_quantity as i128));
                self.0.insert((ladder, rank), span_quantity);
            }
        }
        false
    }
}
