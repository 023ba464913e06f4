//! Compares the rows of a verification with the CSV files of an export.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;
use std::path::{Path, PathBuf};

use super::LogInputs;
use crate::csv::{CsvComparison, LabelShare, RowSink, TABLE_COUNT, Table};
use crate::error::{AuditError, Result};
use crate::rows::LabelKeys;

struct CsvFile {
    path: PathBuf,
    table: Table,
    has_trading_date: bool,
    /// A regular file holds no buffer or descriptor until its turn. A pipe cannot be opened twice.
    comparison: Option<Box<CsvComparison>>,
}

impl CsvFile {
    /// Checks the header, so that a wrong argument fails before any long work.
    fn open(path: &Path, table: Table) -> Result<Self> {
        let comparison = Box::new(CsvComparison::open(path, table)?);
        Ok(Self {
            path: path.to_owned(),
            table,
            has_trading_date: comparison.has_column("trading_date"),
            comparison: (!path.is_file()).then_some(comparison),
        })
    }

    fn open_comparison(&mut self) -> Result<&mut CsvComparison> {
        let comparison = match self.comparison.take() {
            Some(comparison) => comparison,
            None => Box::new(CsvComparison::open(&self.path, self.table)?),
        };
        Ok(self.comparison.insert(comparison))
    }
}

pub(super) struct CsvFiles<'a> {
    /// The unfinished files of each [`Table`], by the index of the last log whose rows they hold. `None` stands for a
    /// file that is compared with its own log alone.
    tables: [BTreeMap<usize, Option<CsvFile>>; TABLE_COUNT],
    /// Each finished file adds its count.
    unchecked_label_row_count: &'a Cell<u64>,
}

impl<'a> CsvFiles<'a> {
    /// Skips the files that belong to only one log, if its index is in `skipped_indexes`.
    pub fn open(
        inputs: &LogInputs,
        skipped_indexes: &BTreeSet<usize>,
        unchecked_label_row_count: &'a Cell<u64>,
    ) -> Result<Self> {
        let log_count = inputs.logs.len();
        let open_series = |paths: &[PathBuf], table: Table| {
            if let [path] = paths {
                return Ok([(usize::MAX, Some(CsvFile::open(path, table)?))].into());
            }
            if !paths.is_empty() && paths.len() != log_count {
                return Err(AuditError::Refused(format!(
                    "there are {} {}s; expected one, or one for each of the {log_count} logs",
                    paths.len(),
                    table.get_kind()
                )));
            }
            let files = paths.iter().enumerate().map(|(index, path)| {
                let file = (!skipped_indexes.contains(&index)).then(|| CsvFile::open(path, table));
                Ok((index, file.transpose()?))
            });
            files.collect()
        };
        let tables = [
            open_series(&inputs.orders, Table::Orders)?,
            open_series(&inputs.trades, Table::Trades)?,
            open_series(&inputs.cancellations, Table::Cancellations)?,
            open_series(inputs.positions.as_slice(), Table::Positions)?,
        ];
        Ok(Self {
            tables,
            unchecked_label_row_count,
        })
    }

    /// Checks the end of each file of `table` whose key is in `indexes`, and closes it.
    fn close_files(&mut self, table: Table, indexes: impl RangeBounds<usize>) -> Result<()> {
        let files = self.tables[table as usize].extract_if(indexes, |_, _| true);
        for mut file in files.filter_map(|(_, file)| file) {
            let comparison = file.open_comparison()?;
            comparison.check_end()?;
            self.unchecked_label_row_count
                .update(|count| count + comparison.unchecked_label_row_count);
        }
        Ok(())
    }

    /// Returns the first unfinished file of `table`, unless that is skipped.
    fn open_current_file(&mut self, table: Table) -> Result<Option<&mut CsvComparison>> {
        let file = self.tables[table as usize].values_mut().next();
        file.and_then(Option::as_mut)
            .map(CsvFile::open_comparison)
            .transpose()
    }
}

impl RowSink for CsvFiles<'_> {
    const CAN_HOLD_SERIES: bool = true;

    fn list_tables(&self) -> [bool; TABLE_COUNT] {
        self.tables.each_ref().map(|files| !files.is_empty())
    }

    fn has_undated_cancellations(&self, file_index: usize) -> bool {
        let mut files = self.tables[Table::Cancellations as usize].range(file_index..);
        matches!(files.next(), Some((_, Some(file))) if !file.has_trading_date)
    }

    fn accept_positions(&mut self, text: &[u8], label_shares: Vec<LabelShare>) -> Result<()> {
        let file = self.open_current_file(Table::Positions)?;
        file.map_or(Ok(()), |file| file.compare_positions(text, &label_shares))
    }

    fn accept_rows(
        &mut self,
        table: Table,
        file_index: usize,
        text: &[u8],
        row_count: u64,
        label_keys: &[LabelKeys],
    ) -> Result<()> {
        self.close_files(table, ..file_index)?;
        let file = self.open_current_file(table)?;
        file.map_or(Ok(()), |file| {
            file.compare_rows(text, row_count, label_keys, file_index)
        })
    }

    fn finish_files(mut self) -> Result<()> {
        (Table::ALL.into_iter()).try_for_each(|table| self.close_files(table, ..))
    }
}
