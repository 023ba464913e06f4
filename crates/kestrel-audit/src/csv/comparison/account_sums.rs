//! Compares a positions file that may have been written with other label keys than the verification has.
//!
//! The fills whose accounts one side cannot decrypt are merged there into one row per trading day, firm and symbol. The file
//! is accepted if missing keys can explain each difference.

use std::collections::BTreeMap;

use csv::ByteRecord;

use super::{CsvComparison, create_expected_reader};
use crate::csv::field_comparison::is_equivalent;
use crate::csv::fields::ENCRYPTED_LABEL;
use crate::csv::positions::{LabelShare, POSITION_COUNT_MAX};
use crate::error::Result;
use crate::rows::LabelKeys;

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

/// One account's amounts in one symbol.
#[derive(Default)]
struct AccountAmounts {
    expected: Amounts,
    actual: Amounts,
    label_share: LabelShare,
}

fn is_at_most(left: Amounts, right: Amounts) -> bool {
    left.iter().zip(right).all(|(left, right)| *left <= right)
}

impl AccountAmounts {
    /// With `has_unknown_fills`, the account may have fills that the verification cannot decrypt.
    fn is_possible(&self, has_unknown_fills: bool, has_merged_row: bool) -> bool {
        let plain = self.label_share.plain.to_amounts();
        let amounts_min = if has_merged_row { plain } else { self.expected };
        let is_within_fills = match self.label_share.keys {
            LabelKeys::Several => is_at_most(self.actual, self.expected),
            _ => [plain, self.expected].contains(&self.actual),
        };
        is_at_most(amounts_min, self.actual) && (has_unknown_fills || is_within_fills)
    }
}

/// The rows of one trading day and firm, by symbol and account.
struct GroupAmounts<'a>(BTreeMap<&'a [u8], BTreeMap<Vec<u8>, AccountAmounts>>);

impl<'a> GroupAmounts<'a> {
    fn from_rows(rows: &'a [(ByteRecord, LabelShare)]) -> Option<Self> {
        let mut symbols = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (row, label_share) in rows {
            let amounts = AccountAmounts {
                expected: parse_amounts(|index| &row[index])?,
                actual: Amounts::default(),
                label_share: *label_share,
            };
            let accounts = symbols.entry(&row[SYMBOL_INDEX]).or_default();
            accounts.insert(row[ACCOUNT_INDEX].to_vec(), amounts);
        }
        Some(Self(symbols))
    }

    /// Returns `None` for a row that no export writes, such as an empty or repeated one.
    fn add_actual_row<'b>(mut self, get_field: impl Fn(usize) -> &'b [u8]) -> Option<Self> {
        let accounts = self.0.get_mut(get_field(SYMBOL_INDEX))?;
        let account = accounts
            .entry(get_field(ACCOUNT_INDEX).to_vec())
            .or_default();
        let amounts @ [bought, sold, ..] = parse_amounts(get_field)?;
        let is_new = std::mem::replace(&mut account.actual, amounts) == Amounts::default();
        (is_new && (bought > 0 || sold > 0)).then_some(self)
    }

    fn is_explained_by_missing_keys(&self) -> bool {
        self.0.values().all(|accounts| {
            let has_equal_sums = (0..Amounts::default().len()).all(|index| {
                let mut differences = accounts
                    .values()
                    .map(|account| account.actual[index] - account.expected[index]);
                differences.try_fold(0, i128::checked_add) == Some(0)
            });
            let merged = accounts.get(ENCRYPTED_LABEL.as_bytes());
            let has_unknown_fills = merged.is_some_and(|row| row.expected != Amounts::default());
            let has_merged_row = merged.is_some_and(|row| row.actual != Amounts::default());
            has_equal_sums
                && accounts.iter().all(|(name, account)| {
                    name == ENCRYPTED_LABEL.as_bytes()
                        || account.is_possible(has_unknown_fills, has_merged_row)
                })
        })
    }
}

impl CsvComparison {
    /// Checks that the file has the rows of `expected_text`. `label_shares` has an entry for each.
    pub fn compare_positions(
        &mut self,
        expected_text: &[u8],
        label_shares: &[LabelShare],
    ) -> Result<()> {
        if self.is_exact && self.match_bytes(expected_text, label_shares.len() as u64)? {
            return Ok(());
        }

        let rows = create_expected_reader(expected_text).into_byte_records();
        let mut rows = rows
            .map(|row| row.expect("this program wrote the text"))
            .zip(label_shares.iter().copied())
            .peekable();

        let mut has_row = self.read_row()?;
        while let Some(first) = rows.next() {
            let mut group = vec![first];
            while let Some(row) = rows
                .next_if(|(row, _)| (0..ACCOUNT_INDEX).all(|index| row[index] == group[0].0[index]))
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
    fn compare_group(
        &mut self,
        group: &[(ByteRecord, LabelShare)],
        mut has_row: bool,
    ) -> Result<bool> {
        let is_encrypted = |account: &[u8]| account == ENCRYPTED_LABEL.as_bytes();
        let mut has_merged_row = group
            .iter()
            .any(|(row, _)| is_encrypted(&row[ACCOUNT_INDEX]));
        let mut amounts = GroupAmounts::from_rows(group);
        let mut expected_rows = group.iter().map(|(row, _)| row);
        let mut first_error = None;
        let initial_row_count = self.row_count;

        while has_row && self.is_in_group(&group[0].0) {
            has_merged_row |= is_encrypted(self.get_actual_field(ACCOUNT_INDEX));
            amounts = amounts
                .filter(|_| self.row_count < POSITION_COUNT_MAX as u64)
                .and_then(|amounts| amounts.add_actual_row(|index| self.get_actual_field(index)));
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
            if !(has_merged_row
                && amounts.is_some_and(|amounts| amounts.is_explained_by_missing_keys()))
            {
                return Err(error);
            }
            self.unchecked_label_row_count += self.row_count - initial_row_count;
        }
        Ok(has_row)
    }
}
