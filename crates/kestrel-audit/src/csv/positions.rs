//! Sums the trades of each trading day by firm, account and symbol.

use std::collections::BTreeMap;

use kestrel_book::{Date, Price, Side, Symbol};
use kestrel_protocol::ids::ReplicaId;

use super::fields::{Displayed, Field, Label, read_labels, write_row};
use crate::error::{AuditError, Result};
use crate::filter::RowFilter;
use crate::rows::{LabelKeys, TradeRow};

/// The rows are held in memory until the end, at about 400 bytes each.
pub(super) const POSITION_COUNT_MAX: usize = 8_000_000;

/// The order of the fields is that of the rows.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    trading_date: Date,
    firm: ReplicaId,
    account: Label<Box<[u8]>>,
    symbol: Symbol,
}

/// The fills of one side.
#[derive(Clone, Copy, Default)]
struct Total {
    quantity: i128,
    /// The sum of price times quantity, in units of 0.0001. It saturates.
    value: u128,
}

impl Total {
    fn add_total(&mut self, other: Self) {
        self.quantity += other.quantity;
        self.value = self.value.saturating_add(other.value);
    }

    /// Returns `None` if the sum has saturated.
    fn format_value(self) -> Option<Displayed<String>> {
        let whole = self.value / u128::from(Price::SCALE);
        let fraction = self.value % u128::from(Price::SCALE);
        (self.value < u128::MAX).then(|| Displayed(format!("{whole}.{fraction:04}")))
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    bought: Total,
    sold: Total,
}

impl Totals {
    fn add_totals(&mut self, other: Self) {
        self.bought.add_total(other.bought);
        self.sold.add_total(other.sold);
    }

    /// Returns the bought and sold quantities and values, in units of 0.0001.
    pub fn to_amounts(self) -> [i128; 4] {
        let sides = [self.bought, self.sold];
        let [bought, sold] = sides.map(|side| side.quantity.saturating_mul(Price::SCALE.into()));
        let [bought_value, sold_value] =
            sides.map(|side| side.value.try_into().unwrap_or(i128::MAX));
        [bought, sold, bought_value, sold_value]
    }
}

/// How one row can look for an exporter that lacks label keys.
#[derive(Clone, Copy, Default)]
pub(crate) struct LabelShare {
    /// The fills whose labels are not encrypted.
    pub(super) plain: Totals,
    /// The keys of the other fills.
    pub(super) keys: LabelKeys,
}

#[derive(Default)]
struct Row {
    totals: Totals,
    label_share: LabelShare,
}

impl Row {
    fn add_row(&mut self, other: Self) {
        self.totals.add_totals(other.totals);
        self.label_share.plain.add_totals(other.label_share.plain);
        self.label_share.keys.add_keys(other.label_share.keys);
    }
}

#[derive(Default)]
pub(crate) struct Positions(BTreeMap<Key, Row>);

impl Positions {
    /// Adds each side of `trade` that `filter` includes.
    pub fn add_trade(&mut self, trade: &TradeRow, filter: &RowFilter) {
        for side in [&trade.taker, &trade.maker] {
            if !filter.includes_firm(side.party.firm) {
                continue;
            }

            let fill = &side.execution;
            let (_, account) = read_labels(&side.party.tag);
            let key = Key {
                trading_date: trade.trading_date,
                firm: side.party.firm,
                account,
                symbol: fill.symbol,
            };
            let mut totals = Totals::default();
            let total = match fill.side {
                Side::Buy => &mut totals.bought,
                Side::Sell => &mut totals.sold,
            };
            total.add_total(Total {
                quantity: fill.quantity.0.into(),
                value: fill.price.compute_notional(fill.quantity),
            });
            let keys = side.party.label_keys;
            let plain = if keys == LabelKeys::None {
                totals
            } else {
                Totals::default()
            };
            let label_share = LabelShare { plain, keys };
            self.0.entry(key).or_default().add_row(Row {
                totals,
                label_share,
            });
        }
    }

    pub fn add_positions(&mut self, other: Self) -> Result<()> {
        for (key, added) in other.0 {
            self.0.entry(key).or_default().add_row(added);
        }
        if self.0.len() > POSITION_COUNT_MAX {
            return Err(AuditError::Refused(format!(
                "there are more than {POSITION_COUNT_MAX} positions; select one firm or one trading date"
            )));
        }
        Ok(())
    }

    pub fn list_dates(&self) -> Vec<Date> {
        let mut dates = Vec::from_iter(self.0.keys().map(|key| key.trading_date));
        dates.dedup();
        dates
    }

    /// Returns the lines, whose fields follow `POSITION_COLUMNS`, and the [`LabelShare`] of each.
    pub fn format_rows(self) -> (Vec<u8>, Vec<LabelShare>) {
        let mut label_shares = Vec::new();
        let mut text = Vec::new();
        for (key, row) in self.0 {
            let Totals { bought, sold } = row.totals;
            label_shares.push(row.label_share);
            write_row!(&mut text;
                Displayed(key.trading_date),
                u32::from(key.firm.0),
                key.account,
                key.symbol,
                Displayed(bought.quantity),
                Displayed(sold.quantity),
                Displayed(bought.quantity - sold.quantity),
                bought.format_value(),
                sold.format_value(),
            );
        }
        (text, label_shares)
    }
}
