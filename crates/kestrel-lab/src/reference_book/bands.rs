//! Reference prices and blocked sides, as `docs/trading-day.md` defines them.

use std::collections::BTreeMap;

use kestrel_book::{
    BAND_INTERVAL_US, BLOCKAGE_LIFETIME_US, BLOCKED_DURATION_MAX_US, Price, REFERENCE_NOTIONAL_MIN,
    REFERENCE_QUANTITY_MIN, RejectReason, Side, SymbolRules,
};
use kestrel_protocol::ids::{ReplicaId, RulesVersion};

use super::{Order, ReferenceBook, require};

#[derive(Clone, Default)]
pub(super) struct Reference {
    pub price: Price,
    pub is_disposable: bool,
    /// The earlier prices of the last two intervals, each with the time of its replacement.
    earlier_prices: Vec<(u64, Price)>,
    blocked_since_us: BTreeMap<Side, u64>,
}

impl From<Price> for Reference {
    fn from(price: Price) -> Self {
        Self {
            price,
            ..Self::default()
        }
    }
}

impl Reference {
    fn find_blocked_duration_us(&self, side: Side, now_us: u64) -> Option<u64> {
        let duration_us = now_us.checked_sub(*self.blocked_since_us.get(&side)?);
        duration_us.filter(|duration_us| *duration_us < BLOCKAGE_LIFETIME_US)
    }

    fn move_toward(&mut self, rules: SymbolRules, target: Price, now_us: u64) {
        let direction = if target > self.price {
            Side::Buy
        } else {
            Side::Sell
        };
        let mut price = clamp_price(rules, self.price, 1, direction, target);
        for &(replaced_us, earlier) in &self.earlier_prices {
            if replaced_us.abs_diff(now_us) < BAND_INTERVAL_US {
                price = clamp_price(rules, earlier, 1, direction, price);
            }
        }
        if price == self.price || (price > self.price) != (direction == Side::Buy) {
            return;
        }

        // An interval keeps its extremes until its last replacement is old, and displaces the one of its parity.
        let interval = now_us / BAND_INTERVAL_US;
        let mut prices = vec![self.price];
        self.earlier_prices.retain(|&(replaced_us, earlier)| {
            prices.extend((replaced_us / BAND_INTERVAL_US == interval).then_some(earlier));
            replaced_us / BAND_INTERVAL_US % 2 != interval % 2
        });
        prices.sort();
        let extremes = [prices[0], prices[prices.len() - 1]];
        self.earlier_prices
            .extend(extremes.map(|extreme| (now_us, extreme)));
        self.price = price;
    }
}

/// Returns `price`, or the limit of `band_count` bands around `centre` if `side` may not trade at `price`.
pub(super) fn clamp_price(
    rules: SymbolRules,
    centre: Price,
    band_count: u64,
    side: Side,
    price: Price,
) -> Price {
    let [centre, unclamped] = [centre, price].map(|price| i128::from(price.0));
    let width =
        (centre * i128::from(rules.band_basis_points) / 10_000).max(rules.tick_size.0.into());
    let distance = width * i128::from(band_count);
    match side {
        _ if rules.band_basis_points == 0 => price,
        Side::Buy => Price(unclamped.min(centre + distance) as u64),
        Side::Sell => Price(unclamped.max(centre - distance) as u64),
    }
}

impl ReferenceBook {
    /// Returns the worst price at which the band lets `order` trade.
    pub(super) fn check_band(
        &mut self,
        order: &Order,
        is_market: bool,
    ) -> Result<Price, RejectReason> {
        let rules = self.venue.get_symbol_rules(order.symbol);
        let (side, now_us) = (order.side, self.venue.now.0);
        let is_within =
            |centre, count, price| clamp_price(rules, centre, count, side, price) == price;
        let first_price = self.find_maker(order).map(|maker| maker.price);
        let meets_own_firm = self
            .find_maker(order)
            .is_some_and(|maker| maker.firm == order.firm);
        let reference = self.venue.references.get_mut(&order.symbol);
        let mut centre = reference
            .as_ref()
            .map(|reference| reference.price)
            .or(first_price);

        if self.rules_version >= RulesVersion::V3 && rules.band_basis_points > 0 {
            require(
                !is_market || reference.is_some(),
                RejectReason::NoReferencePrice,
            )?;
            if let Some((reference, first_price)) = reference.zip(first_price)
                && !is_market
                && !is_within(reference.price, 1, first_price)
            {
                let duration_us = reference
                    .find_blocked_duration_us(side, now_us)
                    .unwrap_or(0);
                if !meets_own_firm || self.rules_version < RulesVersion::V4 {
                    reference
                        .blocked_since_us
                        .insert(side, now_us - duration_us);
                }
                if duration_us >= BLOCKED_DURATION_MAX_US
                    || is_within(
                        reference.price,
                        duration_us / BAND_INTERVAL_US + 1,
                        if self.rules_version >= RulesVersion::V4 {
                            order.price
                        } else {
                            first_price
                        },
                    )
                {
                    centre = Some(first_price);
                }
            }
        }

        let Some(centre) = centre else {
            return Ok(order.price);
        };
        let checked_price = if is_market {
            first_price
        } else {
            Some(order.price)
        };
        require(
            checked_price.is_none_or(|price| is_within(centre, 1, price)),
            RejectReason::PriceBand,
        )?;
        Ok(clamp_price(rules, centre, 1, side, order.price))
    }

    /// Updates the reference price from the price, the quantity and the maker's firm of each fill of `taker`.
    pub(super) fn record_fills(&mut self, taker: &Order, fills: &[(Price, u64, ReplicaId)]) {
        let follows_every_fill = self.rules_version < RulesVersion::V3;
        let Some(&(price, ..)) = fills.iter().rfind(|&&(price, quantity, firm)| {
            if firm == taker.firm && self.rules_version >= RulesVersion::V4 {
                return false;
            }
            let notional = price.0.saturating_mul(quantity);
            follows_every_fill
                || (quantity >= REFERENCE_QUANTITY_MIN.0 && notional >= REFERENCE_NOTIONAL_MIN.0)
        }) else {
            return;
        };

        let venue = &mut self.venue;
        let rules = venue.get_symbol_rules(taker.symbol);
        if follows_every_fill {
            venue.references.remove(&taker.symbol);
        }
        let Some(reference) = venue.references.get_mut(&taker.symbol) else {
            if rules.band_basis_points > 0 {
                let ruled_symbols = venue.symbol_rules.keys();
                let others = ruled_symbols.filter(|symbol| !venue.references.contains_key(symbol));
                let count_max = self.configuration.symbols_max as usize / 2;
                let reference = Reference {
                    is_disposable: !follows_every_fill
                        && venue.references.len() + others.count() >= count_max,
                    ..price.into()
                };
                venue.references.insert(taker.symbol, reference);
            }
            return;
        };

        let is_within = |centre, side| clamp_price(rules, centre, 1, side, price) == price;
        let blocked_duration_us = reference.find_blocked_duration_us(taker.side, venue.now.0);
        if blocked_duration_us >= Some(BLOCKED_DURATION_MAX_US)
            && !is_within(reference.price, taker.side)
        {
            reference.price = price;
            reference.earlier_prices.clear();
        }
        reference.move_toward(rules, price, venue.now.0);
        if is_within(reference.price, Side::Buy) && is_within(reference.price, Side::Sell) {
            reference.blocked_since_us.clear();
        }
    }
}
