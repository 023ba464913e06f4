//! Compares a positions file that may have been written with other label keys than the verification has.
//!
//! The rows of the accounts that one side cannot decrypt are merged there. For a trading day and firm with such a row,
//! only the sums by symbol can be compared.

use std::collections::BTreeMap;

use csv::ByteRecord;

use super::{CsvComparison, create_expected_reader};
use crate::csv::field_comparison::is_equivalent;
use crate::csv::fields::ENCRYPTED_LABEL;
use crate::error::Result;

/// Indexes in `POSITION_COLUMNS`. The trading date and the firm precede the account, and the amounts follow the symbol.
const ACCOUNT_INDEX: usize = 2;
const SYMBOL_INDEX: usize = 3;
const FRACTION_DIGIT_COUNT: usize = 4;

/// The bought and sold quantities and values, in units of 0.0001.
type Amounts = [i128; 4];

fn parse_amount(field: &[u8]) -> Option<i128> {
    let text = str::from_utf8(field).ok()?.trim();
    let (whole, fraction) = text.split_once(['.', ',']).unwrap_or((text, ""));
    let may_have_thousands_separator = text.contains(',') && fraction.len() == 3;
    if fraction.len() > FRACTION_DIGIT_COUNT || may_have_thousands_separator {
        return None;
    }
    format!("{whole}{fraction:0<FRACTION_DIGIT_COUNT$}")
        .parse()
        .ok()
}

/// Returns `None` unless the amounts are possible, and agree with the net quantity.
fn parse_amounts<'a>(get_field: impl Fn(usize) -> &'a [u8]) -> Option<Amounts> {
    let [bought, sold, net, bought_value, sold_value] =
        std::array::from_fn(|index| parse_amount(get_field(SYMBOL_INDEX + 1 + index)));
    let amounts = [bought?, sold?, bought_value?, sold_value?];
    (amounts.iter().all(|amount| *amount >= 0) && net? == bought? - sold?).then_some(amounts)
}

/// By symbol, the amounts of the log that no row of the file has covered yet.
struct Remainders<'a>(BTreeMap<&'a [u8], Amounts>);

impl<'a> Remainders<'a> {
    fn from_rows(rows: &'a [ByteRecord]) -> Option<Self> {
        let mut sums = BTreeMap::<_, Amounts>::new();
        for row in rows {
            let sums = sums.entry(&row[SYMBOL_INDEX]).or_default();
            for (sum, amount) in sums.iter_mut().zip(parse_amounts(|index| &row[index])?) {
                *sum = sum.checked_add(amount)?;
            }
        }
        Some(Self(sums))
    }

    fn subtract_row<'b>(mut self, get_field: impl Fn(usize) -> &'b [u8]) -> Option<Self> {
        let sums = self.0.get_mut(get_field(SYMBOL_INDEX))?;
        for (sum, amount) in sums.iter_mut().zip(parse_amounts(get_field)?) {
            *sum = sum.checked_sub(amount)?;
        }
        Some(self)
    }

    fn is_zero(&self) -> bool {
        self.0.values().all(|sums| *sums == Amounts::default())
    }
}

impl CsvComparison {
    pub(super) fn compare_positions(&mut self, expected_text: &[u8]) -> Result<()> {
        let rows = create_expected_reader(expected_text).into_byte_records();
        let mut rows = rows
            .map(|row| row.expect("this program wrote the text"))
            .peekable();

        let mut has_row = self.read_row()?;
        while let Some(first) = rows.next() {
            let mut group = vec![first];
            while let Some(row) =
                rows.next_if(|row| (0..ACCOUNT_INDEX).all(|index| row[index] == group[0][index]))
            {
                group.push(row);
            }
            has_row = self.compare_group(&group, has_row)?;
        }

        if has_row {
            return Err(self.report_mismatch(None, "is not in the log".to_owned()));
        }
        Ok(())
    }

    fn get_actual_field(&self, expected_index: usize) -> &[u8] {
        self.actual
            .get(self.columns[expected_index].actual_index)
            .unwrap_or_default()
    }

    fn is_in_group(&self, expected: &ByteRecord) -> bool {
        (0..ACCOUNT_INDEX).all(|index| {
            is_equivalent(
                &self.columns[index].column,
                self.get_actual_field(index),
                &expected[index],
            )
        })
    }

    /// Consumes the rows of one trading date and firm. `has_row` and the result say whether `actual` is unconsumed.
    fn compare_group(&mut self, group: &[ByteRecord], mut has_row: bool) -> Result<bool> {
        let is_encrypted = |account: &[u8]| account == ENCRYPTED_LABEL.as_bytes();
        let mut has_merged_row = group.iter().any(|row| is_encrypted(&row[ACCOUNT_INDEX]));
        let mut remainders = Remainders::from_rows(group);
        let mut expected_rows = group.iter();
        let mut first_error = None;
        let initial_row_count = self.row_count;

        while has_row && self.is_in_group(&group[0]) {
            has_merged_row |= is_encrypted(self.get_actual_field(ACCOUNT_INDEX));
            remainders =
                remainders.and_then(|sums| sums.subtract_row(|index| self.get_actual_field(index)));
            first_error = first_error.or_else(|| {
                let difference = match expected_rows.next() {
                    Some(expected) => self.find_difference(expected)?,
                    None => "is not in the log".to_owned(),
                };
                Some(self.report_mismatch(None, difference))
            });
            self.row_count += 1;
            has_row = self.read_row()?;
        }

        let first_error = first_error.or_else(|| {
            let difference = self
                .find_difference(expected_rows.next()?)
                .filter(|_| has_row);
            Some(self.report_mismatch(None, difference.unwrap_or_else(|| "is missing".to_owned())))
        });
        if let Some(error) = first_error {
            if !(has_merged_row && remainders.is_some_and(|sums| sums.is_zero())) {
                return Err(error);
            }
            self.unchecked_label_row_count += self.row_count - initial_row_count;
        }
        Ok(has_row)
    }
}
