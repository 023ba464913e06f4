//! Reads a symbol's depth with many pages in flight.
//!
//! A page begins at any price, so the unread prices are split into ranges that are read side by side.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::store::compute_rank;
use crate::{Depth, DepthLevel, Operation, OperationResult, Price, Side, Symbol, UnexpectedResult};

/// Ranges per side, and so requests per round.
const RANGES_MAX: usize = 128;
/// A range is split this many times as far beyond its start as that is from the best price, or else in its middle.
const SPLIT_DISTANCE_FACTOR: u64 = 8;

/// The unread ranks above `start`, through `end`.
#[derive(Clone, Copy)]
struct RankRange {
    /// `None` begins at the best price.
    start: Option<u64>,
    end: u64,
    /// The distance between the first and the last price of the latest page.
    page_width: u64,
}

struct SideLister {
    side: Side,
    /// Keyed by rank.
    levels: BTreeMap<u64, DepthLevel>,
    ranges: Vec<RankRange>,
    /// The highest rank that a page has shown to be followed by another level.
    continued_rank: Option<u64>,
}

impl SideLister {
    fn new(side: Side) -> Self {
        Self {
            side,
            levels: BTreeMap::new(),
            ranges: vec![RankRange {
                start: None,
                end: u64::MAX,
                page_width: 0,
            }],
            continued_rank: None,
        }
    }

    /// Returns the price beyond which the request with `index` reads. Without a range, no level is beyond it.
    fn get_start_price(&self, index: usize) -> Option<Price> {
        let rank = self
            .ranges
            .get(index)
            .map_or(Some(u64::MAX), |range| range.start)?;
        // `compute_rank` is its own inverse.
        Some(Price(compute_rank(self.side, Price(rank))))
    }

    /// Takes the levels of each range's page, and whether more follow them.
    fn handle_pages<'a>(
        &mut self,
        pages: impl Iterator<Item = (&'a [DepthLevel], bool)>,
        level_count_max: usize,
    ) {
        let side = self.side;
        for (range, (levels, has_more)) in std::mem::take(&mut self.ranges).into_iter().zip(pages) {
            self.levels.extend(
                levels
                    .iter()
                    .map(|level| (compute_rank(side, level.price), *level)),
            );
            let start = levels
                .last()
                .filter(|_| has_more)
                .map(|level| compute_rank(side, level.price));
            self.continued_rank = self.continued_rank.max(start);
            if start.is_some_and(|rank| rank < range.end) {
                let page_width = levels[0].price.0.abs_diff(levels[levels.len() - 1].price.0);
                self.ranges.push(RankRange {
                    start,
                    page_width,
                    ..range
                });
            }
        }

        self.split_ranges();
        if self.levels.len() >= level_count_max {
            let last_rank = self
                .levels
                .keys()
                .take(level_count_max)
                .next_back()
                .copied();
            self.ranges.retain(|range| range.start < last_rank);
        }
    }

    /// Splits each range once, the widest first. Each has just had a full page, so at most half of all pages are wasted.
    fn split_ranges(&mut self) {
        let best_rank = self.levels.keys().next().copied().unwrap_or(0);
        self.ranges
            .sort_by_key(|range| Reverse(range.end - range.start.unwrap_or(0)));
        for index in 0..self.ranges.len().min(RANGES_MAX - self.ranges.len()) {
            let range = self.ranges[index];
            let start = range.start.unwrap_or(best_rank);
            let distance = (start - best_rank).saturating_mul(SPLIT_DISTANCE_FACTOR);
            let middle = start + distance.min((range.end - start) / 2);
            if middle - start > range.page_width {
                self.ranges[index].end = middle;
                self.ranges.push(RankRange {
                    start: Some(middle),
                    ..range
                });
            }
        }
    }

    /// Returns the best `level_count_max` levels, and whether there are more.
    fn list_levels(&self, level_count_max: usize) -> (Vec<DepthLevel>, bool) {
        let levels = Vec::from_iter(self.levels.values().take(level_count_max).copied());
        let last_rank = levels
            .last()
            .map(|level| compute_rank(self.side, level.price));
        let is_continued = levels.len() == level_count_max && self.continued_rank >= last_rank;
        (levels, self.levels.len() > level_count_max || is_continued)
    }
}

/// The client side of a read of many levels, without I/O. Submit all of [`Self::list_operations`], pass their results to
/// [`Self::handle_results`], and repeat until that returns the depth.
///
/// It returns each level that exists throughout, as of one of the pages. The depth's position is that of the first.
pub struct DepthLister {
    symbol: Symbol,
    level_count_max: usize,
    bids: SideLister,
    asks: SideLister,
    first_page: Option<Depth>,
}

impl DepthLister {
    /// Reads the best `level_count_max` levels of each side.
    pub fn new(symbol: Symbol, level_count_max: usize) -> Self {
        Self {
            symbol,
            level_count_max,
            bids: SideLister::new(Side::Buy),
            asks: SideLister::new(Side::Sell),
            first_page: None,
        }
    }

    /// Returns the pages of this round.
    pub fn list_operations(&self) -> Vec<Operation> {
        let create_operation = |index| Operation::GetDepth {
            symbol: self.symbol,
            bids_below: self.bids.get_start_price(index),
            asks_above: self.asks.get_start_price(index),
        };
        (0..self.count_operations()).map(create_operation).collect()
    }

    fn count_operations(&self) -> usize {
        self.bids.ranges.len().max(self.asks.ranges.len())
    }

    /// Takes the results of [`Self::list_operations`], in order. Returns the depth once it is complete.
    pub fn handle_results(
        &mut self,
        results: Vec<OperationResult>,
    ) -> Result<Option<Depth>, UnexpectedResult> {
        let pages = results.into_iter().map(|result| match result {
            OperationResult::Depth(page) => Ok(*page),
            result => Err(UnexpectedResult(result)),
        });
        let pages = pages.collect::<Result<Vec<_>, _>>()?;
        let bid_pages = pages
            .iter()
            .map(|page| (&page.bids[..], page.has_more_bids));
        let ask_pages = pages
            .iter()
            .map(|page| (&page.asks[..], page.has_more_asks));
        self.bids.handle_pages(bid_pages, self.level_count_max);
        self.asks.handle_pages(ask_pages, self.level_count_max);
        self.first_page = self.first_page.take().or(pages.into_iter().next());
        if self.count_operations() > 0 {
            return Ok(None);
        }

        let (bids, has_more_bids) = self.bids.list_levels(self.level_count_max);
        let (asks, has_more_asks) = self.asks.list_levels(self.level_count_max);
        Ok(self.first_page.take().map(|first_page| Depth {
            bids,
            asks,
            has_more_bids,
            has_more_asks,
            ..first_page
        }))
    }
}
