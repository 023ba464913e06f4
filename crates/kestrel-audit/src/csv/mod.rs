//! The CSV files: orders, trades, cancellations and positions.

mod columns;
mod comparison;
mod field_comparison;
mod fields;
mod format;
mod line_endings;
mod positions;
mod sink;

pub(crate) use columns::{TABLE_COUNT, Table};
pub(crate) use comparison::CsvComparison;
pub(crate) use format::{CsvText, RowSelection};
pub(crate) use positions::LabelShare;
pub use sink::CsvTargets;
pub(crate) use sink::{CsvWriter, RowCollector, RowSink};
