//! The orders file and the trades file.

mod columns;
mod comparison;
mod field_comparison;
mod format;

pub(crate) use columns::Table;
pub(crate) use comparison::CsvComparison;
pub(crate) use format::{CsvText, TableSelection};
