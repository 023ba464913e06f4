//! Cached sums over runs of price levels, so that repeated fill-or-kill checks do not walk every level.
//!
//! A check that walks [`SPAN_LEVELS`] levels records their sum, and later changes to those levels adjust it. Symbols
//! without such checks have no spans and pay nothing. Spans are not replicated state: they never change an answer.

use std::cell::RefCell;
use std::collections::BTreeMap;

use kestrel_memory::Slot;

use crate::Side;
use crate::store::Level;

/// Near the square root of a large level count, which balances the two walks of a check.
const SPAN_LEVELS: usize = 64;

/// Identifies one side of one symbol.
pub type LadderId = (Slot, Side);

/// Sums over levels, or a change of such sums in two's complement.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub quantity: u128,
    pub order_count: u64,
}

impl Totals {
    pub fn from_level(level: &Level) -> Self {
        Self {
            quantity: level.quantity,
            order_count: level.order_count.into(),
        }
    }

    fn add_totals(&mut self, other: Self) {
        self.quantity = self.quantity.wrapping_add(other.quantity);
        self.order_count = self.order_count.wrapping_add(other.order_count);
    }

    fn to_negative(self) -> Self {
        Self {
            quantity: self.quantity.wrapping_neg(),
            order_count: self.order_count.wrapping_neg(),
        }
    }
}

#[derive(Default)]
struct SpanTable {
    /// Keyed by each span's last rank. A span starts after the previous one of its ladder.
    spans: BTreeMap<(LadderId, u64), Totals>,
    /// Indexed by listing: whether it has had a span. It ends after the last such listing.
    has_spans: Vec<bool>,
}

impl SpanTable {
    #[cold]
    fn add_change(&mut self, ladder: LadderId, rank: u64, change: Totals) {
        let mut later_spans = self.spans.range_mut((ladder, rank)..=(ladder, u64::MAX));
        if let Some((&key, totals)) = later_spans.next() {
            totals.add_totals(change);
            if totals.order_count == 0 {
                self.spans.remove(&key);
            }
        }
    }

    fn split_span(&mut self, ladder: LadderId, last_rank: u64, totals: Totals) {
        self.add_change(ladder, last_rank, totals.to_negative());
        self.spans.insert((ladder, last_rank), totals);

        let listing = ladder.0 as usize;
        self.has_spans
            .resize(self.has_spans.len().max(listing + 1), false);
        self.has_spans[listing] = true;
    }
}

/// A read adds spans, so the table is in a cell.
#[derive(Default)]
pub struct Spans(RefCell<SpanTable>);

impl Spans {
    /// Records a change of the quantity and of the order count at `rank`.
    #[inline(always)]
    pub fn add_change(&mut self, ladder: LadderId, rank: u64, quantity: i128, order_count: i64) {
        let table = self.0.get_mut();
        if table.has_spans.get(ladder.0 as usize) == Some(&true) {
            let change = Totals {
                quantity: quantity.cast_unsigned(),
                order_count: order_count.cast_unsigned(),
            };
            table.add_change(ladder, rank, change);
        }
    }

    /// Returns the totals of the levels through `limit_rank`, or of the first of them once those are enough.
    ///
    /// `iter_levels` yields the rank and the totals of each level from a rank through `limit_rank`.
    pub fn sum_levels<Levels: Iterator<Item = (u64, Totals)>>(
        &self,
        ladder: LadderId,
        limit_rank: u64,
        is_enough: impl Fn(Totals) -> bool,
        iter_levels: impl FnOnce(u64) -> Levels,
    ) -> Totals {
        let mut table = self.0.borrow_mut();
        let mut totals = Totals::default();
        let mut start_rank = 0;
        for (&(_, last_rank), span) in table.spans.range((ladder, 0)..(ladder, limit_rank)) {
            totals.add_totals(*span);
            start_rank = last_rank + 1;
            if is_enough(totals) {
                return totals;
            }
        }

        let mut span = Totals::default();
        for (level_count, (rank, level)) in (1..).zip(iter_levels(start_rank)) {
            totals.add_totals(level);
            span.add_totals(level);
            if is_enough(totals) {
                break;
            }
            if level_count % SPAN_LEVELS == 0 {
                table.split_span(ladder, rank, std::mem::take(&mut span));
            }
        }
        totals
    }
}
