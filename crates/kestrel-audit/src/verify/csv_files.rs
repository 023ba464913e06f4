//! Compares the rows of a verification with the CSV files of an export.

use std::cell::Cell;
use std::path::PathBuf;

use super::LogInputs;
use crate::csv::{CsvComparison, LabelShare, RowSink, TABLE_COUNT, Table};
use crate::error::{AuditError, Result};

pub(super) struct CsvFiles<'a> {
    /// The files of each [`Table`]: none, one for all logs, or one per log.
    tables: [Vec<CsvComparison>; TABLE_COUNT],
    /// Receives the sum over all files at the end.
    unchecked_label_row_count: &'a Cell<u64>,
}

fn open_series(paths: &[PathBuf], table: Table, log_count: usize) -> Result<Vec<CsvComparison>> {
    if paths.len() > 1 && paths.len() != log_count {
        return Err(AuditError::Refused(format!(
            "there are {} {}s; expected one, or one for each of the {log_count} logs",
            paths.len(),
            table.get_kind()
        )));
    }
    let files = paths.iter().map(|path| CsvComparison::open(path, table));
    files.collect()
}

impl<'a> CsvFiles<'a> {
    pub fn open(inputs: &LogInputs, unchecked_label_row_count: &'a Cell<u64>) -> Result<Self> {
        let log_count = inputs.logs.len();
        let tables = [
            open_series(&inputs.orders, Table::Orders, log_count)?,
            open_series(&inputs.trades, Table::Trades, log_count)?,
            open_series(&inputs.cancellations, Table::Cancellations, log_count)?,
            open_series(inputs.positions.as_slice(), Table::Positions, log_count)?,
        ];
        Ok(Self {
            tables,
            unchecked_label_row_count,
        })
    }
}

impl RowSink for CsvFiles<'_> {
    const CAN_HOLD_SERIES: bool = true;

    fn list_tables(&self) -> [bool; TABLE_COUNT] {
        self.tables.each_ref().map(|files| !files.is_empty())
    }

    fn has_undated_cancellations(&self, file_index: usize) -> bool {
        let files = &self.tables[Table::Cancellations as usize];
        let file = files.get(file_index).or(files.first());
        file.is_some_and(|file| !file.has_column("trading_date"))
    }

    fn accept_positions(&mut self, text: &[u8], label_shares: Vec<LabelShare>) -> Result<()> {
        let file = self.tables[Table::Positions as usize].first_mut();
        file.map_or(Ok(()), |file| file.compare_positions(text, &label_shares))
    }

    fn accept_rows(
        &mut self,
        table: Table,
        file_index: usize,
        text: &[u8],
        row_count: u64,
    ) -> Result<()> {
        let files = &mut self.tables[table as usize];
        let index = if files.len() == 1 { 0 } else { file_index };
        let file = files.get_mut(index);
        file.map_or(Ok(()), |file| file.compare_rows(text, row_count))
    }

    fn finish_files(mut self) -> Result<()> {
        let counts = self
            .tables
            .iter()
            .flatten()
            .map(|file| file.unchecked_label_row_count);
        self.unchecked_label_row_count.set(counts.sum());

        let mut files = self.tables.iter_mut().flatten();
        files.try_for_each(CsvComparison::check_end)
    }
}
