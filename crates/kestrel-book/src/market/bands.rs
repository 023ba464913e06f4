//! Price bands: where a band is centred, and how trades move its reference price (`journal/price-bands.md`).

use kestrel_memory::Slot;
use kestrel_protocol::ids::{RulesVersion, Timestamp};
use serde::{Deserialize, Serialize};

use super::MarketChange;
use super::protection::Terms;
use super::state::SymbolState;
use crate::book::Book;
use crate::firm_counts::FirmIndex;
use crate::matching::{Reach, require};
use crate::store::Order;
use crate::{Price, Quantity, RejectReason, Side, Symbol, SymbolRules};

/// A fill with a lower quantity leaves the reference price as it is. A high price alone gives any fill a high notional.
pub const REFERENCE_QUANTITY_MIN: Quantity = Quantity(10);
/// A fill with a lower price times quantity leaves the reference price as it is.
pub const REFERENCE_NOTIONAL_MIN: Price = Price(1000 * Price::SCALE);
/// In this time a reference price moves by at most one band, and the band of a blocked side widens by one.
pub const BAND_INTERVAL_US: u64 = 30 * 1_000_000;
/// A side that has been blocked this long may trade at any distance from the reference price.
pub const BLOCKED_DURATION_MAX_US: u64 = 8 * BAND_INTERVAL_US;
/// An older refusal does not widen the band, so that two unrelated erroneous orders do not open it.
pub const BLOCKAGE_LIFETIME_US: u64 = 3600 * 1_000_000;

#[inline(always)]
pub(crate) fn is_significant_fill(price: Price, quantity: Quantity) -> bool {
    quantity >= REFERENCE_QUANTITY_MIN
        && price.compute_notional(quantity) >= REFERENCE_NOTIONAL_MIN.0.into()
}

/// The range of the reference prices that trades have replaced in one aligned interval of [`BAND_INTERVAL_US`].
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct ReplacedPrices {
    lowest: Price,
    highest: Price,
    last_replaced_at: Timestamp,
}

/// What rules version 3 keeps beside a symbol's reference price.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BandHistory {
    /// Indexed by the parity of the interval.
    replaced_prices: [Option<ReplacedPrices>; 2],
    /// For each side, when the band first refused a limit order whose best counterparty was outside the band.
    blocked_since: [Option<Timestamp>; 2],
    /// Whether the reference price is removed with the symbol's last order, in a book that accepts any symbol.
    pub is_disposable: bool,
}

impl BandHistory {
    fn compute_blocked_duration_us(&self, side: Side, now: Timestamp) -> Option<u64> {
        let duration_us = now.0.checked_sub(self.blocked_since[side as usize]?.0)?;
        (duration_us < BLOCKAGE_LIFETIME_US).then_some(duration_us)
    }

    /// Returns the price nearest to `target` that is within one band of `current` and of each recent reference price.
    fn limit_move(
        &self,
        rules: SymbolRules,
        current: Price,
        target: Price,
        now: Timestamp,
    ) -> Price {
        let (mut lowest, mut highest) = (current, current);
        for range in self.replaced_prices.iter().flatten() {
            if now.0.abs_diff(range.last_replaced_at.0) < BAND_INTERVAL_US {
                lowest = lowest.min(range.lowest);
                highest = highest.max(range.highest);
            }
        }

        let compute_limit = |price, side| rules.compute_band_limit(price, side).unwrap_or(target);
        target.clamp(
            compute_limit(highest, Side::Sell).min(current),
            compute_limit(lowest, Side::Buy).max(current),
        )
    }

    fn add_replaced_price(&mut self, price: Price, now: Timestamp) {
        let interval = now.0 / BAND_INTERVAL_US;
        let entry = &mut self.replaced_prices[(interval % 2) as usize];
        let range = entry.filter(|range| range.last_replaced_at.0 / BAND_INTERVAL_US == interval);
        *entry = Some(ReplacedPrices {
            lowest: range.map_or(price, |range| range.lowest.min(price)),
            highest: range.map_or(price, |range| range.highest.max(price)),
            last_replaced_at: now,
        });
    }

    /// Returns the reference price after a significant fill at `price` of an incoming order of `side`.
    fn follow_trade(
        &mut self,
        rules: SymbolRules,
        current: Price,
        (side, price): (Side, Price),
        now: Timestamp,
    ) -> Price {
        if self.compute_blocked_duration_us(side, now) >= Some(BLOCKED_DURATION_MAX_US)
            && !rules.is_within_bands(current, 1, side, price)
        {
            (self.replaced_prices, self.blocked_since) = Default::default();
            return price;
        }

        let moved = self.limit_move(rules, current, price, now);
        if moved != current {
            self.add_replaced_price(current, now);
        }
        if (Side::ALL.iter()).all(|&side| rules.is_within_bands(moved, 1, side, price)) {
            self.blocked_since = Default::default();
        }
        moved
    }
}

impl Book {
    /// Checks an order that would first trade at `first_price`, and returns the limit of its band.
    pub(super) fn check_band(
        &self,
        terms: Terms,
        rules: SymbolRules,
        reference_price: Option<Price>,
        first_price: Option<Price>,
    ) -> Result<Option<Price>, RejectReason> {
        if rules.band_basis_points == 0 {
            return Ok(None);
        }
        require(
            terms.price.or(reference_price).is_some()
                || self.store.rules_version < RulesVersion::V3,
            RejectReason::NoReferencePrice,
        )?;

        let centre = match (reference_price, first_price) {
            (Some(reference_price), Some(first_price))
                if self.may_cross_gap(terms, rules, reference_price, first_price) =>
            {
                first_price
            }
            (Some(price), _) | (None, Some(price)) => price,
            (None, None) => return Ok(None),
        };
        let is_within_band = |price| rules.is_within_bands(centre, 1, terms.side, price);
        require(
            terms.price.or(first_price).is_none_or(is_within_band),
            RejectReason::PriceBand,
        )?;
        Ok(rules.compute_band_limit(centre, terms.side))
    }

    /// Returns whether `first_price` is outside the band, and the side has been blocked long enough to trade at the order's price.
    fn may_cross_gap(
        &self,
        terms: Terms,
        rules: SymbolRules,
        reference_price: Price,
        first_price: Price,
    ) -> bool {
        let is_within =
            |count, price| rules.is_within_bands(reference_price, count, terms.side, price);
        let checked_price = match terms.price {
            Some(_) if is_within(1, first_price) => return false,
            Some(limit_price) if self.store.rules_version >= RulesVersion::V4 => limit_price,
            Some(_) => first_price,
            None => return false,
        };

        let market = &self.store.market;
        (market.get_band_history(terms.symbol))
            .compute_blocked_duration_us(terms.side, market.clock.timestamp)
            .is_some_and(|duration_us| {
                duration_us >= BLOCKED_DURATION_MAX_US
                    || is_within(1 + duration_us / BAND_INTERVAL_US, checked_price)
            })
    }

    /// Returns whether an order of `firm` that meets `maker` is evidence of the market's price. One firm alone gives none.
    #[inline(always)]
    pub(crate) fn may_move_band(&self, firm: FirmIndex, maker: &Order) -> bool {
        maker.firm != firm || self.store.rules_version < RulesVersion::V4
    }

    /// Marks `side` as blocked if `reason` has kept a limit order at `price` from a best counterparty outside the band.
    #[cold]
    pub(crate) fn record_refusal(
        &mut self,
        reason: RejectReason,
        firm: FirmIndex,
        listing: Option<Slot>,
        side: Side,
        price: Option<Price>,
    ) {
        if reason == RejectReason::PriceBand
            && self.store.rules_version >= RulesVersion::V3
            && let Some(listing) = listing.filter(|_| price.is_some())
            && let Some(level) = self.get_best_level(Reach::new(listing, side, price))
            && let level = &self.store.levels[level]
            && self.may_move_band(firm, &self.store.orders[self.find_maker(level.queue.first)])
            && let first_price = level.price
            && let symbol = self.store.listings[listing].symbol
            && let market = &self.store.market
            && let (rules, Some(reference_price)) = market.get_band(symbol)
            && !rules.is_within_bands(reference_price, 1, side, first_price)
        {
            let now = market.clock.timestamp;
            let mut history = market.get_band_history(symbol);
            if history.compute_blocked_duration_us(side, now).is_none() {
                history.blocked_since[side as usize] = Some(now);
                self.change_market(MarketChange::BandHistory(symbol, history));
            }
        }
    }

    /// Moves the reference price of `symbol` toward `price`, at which an incoming order of `side` has traded.
    #[inline(never)]
    pub(crate) fn record_trade_price(&mut self, symbol: Symbol, side: Side, price: Price) {
        let market = &self.store.market;
        let (rules, previous_price) = market.get_band(symbol);
        let has_band = rules.band_basis_points > 0;
        let previous_history = market.get_band_history(symbol);

        let mut history = previous_history;
        let reference_price = match previous_price {
            _ if self.store.rules_version < RulesVersion::V3 => has_band.then_some(price),
            Some(current) => {
                Some(history.follow_trade(rules, current, (side, price), market.clock.timestamp))
            }
            None if has_band => {
                // Otherwise one trade in each of `symbols_max` symbols would keep all others from being listed.
                history.is_disposable =
                    market.get_symbol_count() >= self.configuration.symbols_max as usize / 2;
                Some(price)
            }
            None => None,
        };

        if reference_price != previous_price {
            let state = SymbolState {
                reference_price,
                ..market.get_symbol(symbol)
            };
            self.change_market(MarketChange::Symbol(symbol, state));
        }
        if history != previous_history {
            self.change_market(MarketChange::BandHistory(symbol, history));
        }
    }

    /// Returns whether a listing without orders may be removed, and then forgets its reference price.
    pub(crate) fn release_symbol(&mut self, symbol: Symbol) -> bool {
        let state = self.store.market.get_symbol(symbol);
        if state.rules.is_some() || state.reference_price.is_none() {
            return state.rules.is_none();
        }

        let is_disposable = self.store.rules_version < RulesVersion::V3
            || self.store.market.get_band_history(symbol).is_disposable;
        if is_disposable {
            self.change_market(MarketChange::Symbol(symbol, SymbolState::default()));
            self.change_market(MarketChange::BandHistory(symbol, BandHistory::default()));
        }
        is_disposable
    }
}
