//! The settings of the venue, of a symbol and of a client.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Date, HOLIDAYS_MAX, Price, Schedule, SelfTradePrevention, Side};

const BASIS_POINTS_PER_UNIT: u128 = 10_000;

/// The rules that a quorum of firms sets. The default is always open and restricts nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MarketRules {
    /// Dates without a trading day.
    pub holidays: BTreeSet<Date>,
    pub schedule: Schedule,
    /// The rules of a symbol without its own.
    pub symbols: SymbolRules,
    /// The rules of a client until its firm sets others.
    pub clients: ClientRules,
}

impl MarketRules {
    /// Returns the problem of invalid rules.
    pub fn validate(&self) -> Result<(), &'static str> {
        if self.holidays.len() > HOLIDAYS_MAX {
            return Err("there are more than 256 holidays");
        }
        self.schedule.validate()?;
        self.symbols.validate()
    }
}

/// The prices that a symbol accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SymbolRules {
    /// A limit price must be a multiple of it.
    pub tick_size: Price,
    /// How far above the reference price an order may buy, and how far below it sell. 0 is no band.
    pub band_basis_points: u32,
}

impl Default for SymbolRules {
    fn default() -> Self {
        Self {
            tick_size: Price(1),
            band_basis_points: 0,
        }
    }
}

impl SymbolRules {
    /// A tick of 0.01 and a band of 10%, which `kestrel cluster assemble` writes.
    pub const STANDARD: Self = Self {
        tick_size: Price(Price::SCALE / 100),
        band_basis_points: 1000,
    };

    /// Returns the problem of invalid rules.
    pub fn validate(&self) -> Result<(), &'static str> {
        if self.tick_size.0 == 0 {
            return Err("tick_size must be above 0");
        }
        Ok(())
    }

    /// Returns the worst price at which `side` may trade, or `None` without a band.
    pub fn compute_band_limit(&self, reference_price: Price, side: Side) -> Option<Price> {
        let width = self.compute_band_width(reference_price)?;
        Some(Price(match side {
            Side::Buy => reference_price.0.saturating_add(width),
            Side::Sell => reference_price.0.saturating_sub(width),
        }))
    }

    /// Returns whether `price` is at most `band_count` bands worse for `side` than `centre`.
    pub(crate) fn is_within_bands(
        &self,
        centre: Price,
        band_count: u64,
        side: Side,
        price: Price,
    ) -> bool {
        let distance = match side {
            Side::Buy => price.0.saturating_sub(centre.0),
            Side::Sell => centre.0.saturating_sub(price.0),
        };
        (self.compute_band_width(centre))
            .is_none_or(|width| distance <= width.saturating_mul(band_count))
    }

    /// A band is at least one tick wide, so that a low price can still move.
    fn compute_band_width(&self, centre: Price) -> Option<u64> {
        if self.band_basis_points == 0 {
            return None;
        }

        let width = u128::from(centre.0) * u128::from(self.band_basis_points);
        let width = u64::try_from(width / BASIS_POINTS_PER_UNIT).unwrap_or(u64::MAX);
        Some(width.max(self.tick_size.0))
    }
}

/// The protections of one client's orders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientRules {
    /// The largest price times quantity of one order. `None` is unlimited.
    pub order_notional_max: Option<Price>,
    /// It applies to each resting order that an incoming order's own mode does not cover.
    pub self_trade_prevention: SelfTradePrevention,
}

impl Default for ClientRules {
    fn default() -> Self {
        Self {
            order_notional_max: None,
            self_trade_prevention: SelfTradePrevention::Off,
        }
    }
}

impl ClientRules {
    /// 10 million an order and no trade within a firm, which `kestrel cluster assemble` writes.
    pub const STANDARD: Self = Self {
        order_notional_max: Some(Price(10_000_000 * Price::SCALE)),
        self_trade_prevention: SelfTradePrevention::CancelIncomingFirm,
    };
}
