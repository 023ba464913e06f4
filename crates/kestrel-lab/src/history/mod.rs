//! Histories: what a client sent and what it received, one row per request.
//!
//! A history is a CSV file or, if its name ends in `.khist`, a compact binary file. The CSV form cannot tell a refused
//! request from an unanswered one, so the refused rows are repeated in a second file, `NAME.refused`.

mod compact;
mod csv_format;
#[cfg(test)]
mod tests;
mod writer;

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};

pub use self::writer::{HistoryRecorder, HistoryWriter};

/// The file name extension that selects the compact format.
pub const COMPACT_EXTENSION: &str = "khist";

/// One request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub session: u32,
    pub client_order_id: u64,
    /// The scheduled send time. It increases strictly within a session, in the order of submission.
    pub sent_ns: u64,
    pub status: Status,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    /// The request may have executed.
    Unanswered,
    /// The client was told that the request will never execute.
    Refused,
    Completed(Completion),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Completion {
    pub completed_ns: u64,
    pub is_fast: bool,
    pub position: u64,
    pub is_accepted: bool,
    pub filled_quantity: u64,
    pub open_quantity: u64,
}

/// Passes each row of the history at `path` to `handle_row`. The content, not the name, determines the format.
pub fn read_history(
    path: &Path,
    mut handle_row: impl FnMut(Row) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut read_file = || {
        let mut input = BufReader::with_capacity(1 << 20, File::open(path)?);
        if input.fill_buf()?.starts_with(compact::MAGIC) {
            return compact::read_rows(&mut input, &mut handle_row);
        }
        csv_format::read_rows(input, &get_refused_path(path), &mut handle_row)
    };
    read_file().with_context(|| format!("cannot read history {}", path.display()))
}

fn get_refused_path(history_path: &Path) -> PathBuf {
    history_path.with_added_extension("refused")
}
