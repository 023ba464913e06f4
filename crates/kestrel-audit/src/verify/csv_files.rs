//! Compares the rows of a verification with the CSV files of an export.

use std::path::PathBuf;

use super::LogInputs;
use crate::csv::{CsvComparison, RowSink, TABLE_COUNT, Table};
use crate::error::{AuditError, Result};

/// The files of each [`Table`]: none, one for all logs, or one per log.
pub(super) struct CsvFiles([Vec<CsvComparison>; TABLE_COUNT]);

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

impl CsvFiles {
    pub fn open(inputs: &LogInputs) -> Result<Self> {
        let log_count = inputs.logs.len();
        Ok(Self([
            open_series(&inputs.orders, Table::Orders, log_count)?,
            open_series(&inputs.trades, Table::Trades, log_count)?,
            open_series(&inputs.cancellations, Table::Cancellations, log_count)?,
            open_series(inputs.positions.as_slice(), Table::Positions, log_count)?,
        ]))
    }
}

impl RowSink for CsvFiles {
    fn list_tables(&self) -> [bool; TABLE_COUNT] {
        self.0.each_ref().map(|files| !files.is_empty())
    }

    fn has_undated_cancellations(&self) -> bool {
        let mut files = self.0[Table::Cancellations as usize].iter();
        files.any(|file| !file.has_column("trading_date"))
    }

    fn accept_rows(
        &mut self,
        table: Table,
        file_index: usize,
        text: &[u8],
        row_count: u64,
    ) -> Result<()> {
        let files = &mut self.0[table as usize];
        let index = if files.len() == 1 { 0 } else { file_index };
        let file = files.get_mut(index);
        file.map_or(Ok(()), |file| file.compare_rows(text, row_count))
    }

    fn finish_files(mut self) -> Result<()> {
        let mut files = self.0.iter_mut().flatten();
        files.try_for_each(CsvComparison::check_end)
    }
}
