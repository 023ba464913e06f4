//! Sums the trades of each trading day by firm, account and symbol.

use std::collections::BTreeMap;

use kestrel_book::{Date, Price, Side, Symbol};
use kestrel_protocol::ids::ReplicaId;

use super::fields::{Displayed, Field, Label, read_labels, write_row};
use crate::error::{AuditError, Result};
use crate::filter::RowFilter;
use crate::rows::TradeRow;

/// The rows are held in memory until the end, at about 250 bytes each.
const POSITION_COUNT_MAX: usize = 8_000_000;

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

#[derive(Default)]
struct Totals {
    bought: Total,
    sold: Total,
}

#[derive(Default)]
pub(crate) struct Positions(BTreeMap<Key, Totals>);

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
            let totals = self.0.entry(key).or_default();
            let total = match fill.side {
                Side::Buy => &mut totals.bought,
                Side::Sell => &mut totals.sold,
            };
            total.add_total(Total {
                quantity: fill.quantity.0.into(),
                value: fill.price.compute_notional(fill.quantity),
            });
        }
    }

    pub fn add_positions(&mut self, other: Self) -> Result<()> {
        for (key, added) in other.0 {
            let totals = self.0.entry(key).or_default();
            totals.bought.add_total(added.bought);
            totals.sold.add_total(added.sold);
        }
        if self.0.len() > POSITION_COUNT_MAX {
            return Err(AuditError::Refused(format!(
                "there are more than {POSITION_COUNT_MAX} positions; select one firm or one trading date"
            )));
        }
        Ok(())
    }

    pub fn get_first_date(&self) -> Option<Date> {
        self.0.keys().next().map(|key| key.trading_date)
    }

    /// Returns the lines, whose fields follow `POSITION_COLUMNS`, and their count.
    pub fn format_rows(self) -> (Vec<u8>, u64) {
        let row_count = self.0.len() as u64;
        let mut text = Vec::new();
        for (key, Totals { bought, sold }) in self.0 {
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
        (text, row_count)
    }
}
