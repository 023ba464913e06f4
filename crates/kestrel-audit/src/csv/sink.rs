//! The last stage of the rows, which writes them or compares them with files.

use std::path::{Path, PathBuf};

use super::columns::{TABLE_COUNT, Table};
use super::format::CsvText;
use super::positions::{LabelShare, Positions};
use crate::error::Result;
use crate::output_file::{OutputFile, SyncedFile};
use crate::rows::{LabelKeys, RowCounts};

/// The CSV files to write. `-` is standard output.
#[derive(Clone, Debug, Default)]
pub struct CsvTargets {
    /// The executed requests.
    pub orders: Option<PathBuf>,
    /// The trades.
    pub trades: Option<PathBuf>,
    /// The resting orders that expired, or that anything else but a cancel removed.
    pub cancellations: Option<PathBuf>,
    /// The sums of the trades, by trading date, firm, account and symbol.
    pub positions: Option<PathBuf>,
}

impl CsvTargets {
    fn list_paths(&self) -> [Option<&Path>; TABLE_COUNT] {
        [
            &self.orders,
            &self.trades,
            &self.cancellations,
            &self.positions,
        ]
        .map(Option::as_deref)
    }

    /// Iterates over the targets that are set.
    pub fn iter_paths(&self) -> impl Iterator<Item = &Path> {
        self.list_paths().into_iter().flatten()
    }
}

pub(crate) trait RowSink {
    /// Whether it can have one file for each log.
    const CAN_HOLD_SERIES: bool = false;

    /// Returns whether it has a file for each [`Table`].
    fn list_tables(&self) -> [bool; TABLE_COUNT];

    /// Returns whether the cancellations of the log with `file_index` are those of release 0.2.0, which have no trading date.
    fn has_undated_cancellations(&self, _file_index: usize) -> bool {
        false
    }

    /// Takes all rows of the positions. `label_shares` has an entry for each.
    fn accept_positions(&mut self, text: &[u8], label_shares: Vec<LabelShare>) -> Result<()> {
        self.accept_rows(Table::Positions, 0, text, label_shares.len() as u64, &[])
    }

    /// Takes the next `row_count` rows of `table`, which come from the log with `file_index`.
    fn accept_rows(
        &mut self,
        table: Table,
        file_index: usize,
        text: &[u8],
        row_count: u64,
        label_keys: &[LabelKeys],
    ) -> Result<()>;

    fn finish_files(self) -> Result<()>;
}

/// Files that have no name until they are finished. It is indexed by [`Table`].
pub(crate) struct CsvWriter([Option<OutputFile>; TABLE_COUNT]);

impl CsvWriter {
    pub fn create(targets: &CsvTargets) -> Result<Self> {
        let mut files = [const { None }; TABLE_COUNT];
        for (table, path) in Table::ALL.into_iter().zip(targets.list_paths()) {
            if let Some(path) = path {
                let file = files[table as usize].insert(OutputFile::create(path)?);
                file.write_bytes(table.format_header().as_bytes())?;
            }
        }
        Ok(Self(files))
    }

    pub fn sync_files(self) -> Result<Vec<SyncedFile>> {
        let files = self.0.into_iter().flatten();
        files.map(OutputFile::sync_content).collect()
    }
}

impl RowSink for CsvWriter {
    fn list_tables(&self) -> [bool; TABLE_COUNT] {
        self.0.each_ref().map(Option::is_some)
    }

    fn accept_rows(
        &mut self,
        table: Table,
        _: usize,
        text: &[u8],
        _: u64,
        _label_keys: &[LabelKeys],
    ) -> Result<()> {
        let file = self.0[table as usize].as_mut();
        file.map_or(Ok(()), |file| file.write_bytes(text))
    }

    fn finish_files(self) -> Result<()> {
        let mut published_paths = Vec::new();
        for file in self.sync_files()? {
            let target = file.find_target().map(|(path, _)| path.to_owned());
            if let Err(error) = file.publish_content() {
                published_paths
                    .iter()
                    .for_each(|path| _ = std::fs::remove_file(path));
                return Err(error);
            }
            published_paths.extend(target);
        }
        Ok(())
    }
}

/// Passes rows to `sink` in order, counts them, and sums the positions until the end.
pub(crate) struct RowCollector<S> {
    pub sink: S,
    pub counts: RowCounts,
    pub positions: Positions,
}

impl<S: RowSink> RowCollector<S> {
    pub fn new(sink: S) -> Self {
        Self {
            sink,
            counts: RowCounts::default(),
            positions: Positions::default(),
        }
    }

    pub fn add_text(&mut self, file_index: usize, text: CsvText) -> Result<()> {
        let counts = text.counts;
        self.counts += counts;
        for (table, rows, row_count) in [
            (Table::Orders, text.orders, counts.request_count),
            (Table::Trades, text.trades, counts.trade_count),
            (
                Table::Cancellations,
                text.cancellations,
                counts.cancellation_count,
            ),
        ] {
            let label_keys = &text.label_keys[table as usize];
            self.sink
                .accept_rows(table, file_index, &rows, row_count, label_keys)?;
        }
        self.positions.add_positions(text.positions)
    }

    /// Passes the positions on, and returns the sink for the caller to finish.
    pub fn finish_rows(mut self) -> Result<(RowCounts, S)> {
        let (text, label_shares) = self.positions.format_rows();
        self.counts.position_count = label_shares.len() as u64;
        self.sink.accept_positions(&text, label_shares)?;
        Ok((self.counts, self.sink))
    }

    pub fn finish_files(self) -> Result<RowCounts> {
        let (counts, sink) = self.finish_rows()?;
        sink.finish_files().map(|()| counts)
    }
}
