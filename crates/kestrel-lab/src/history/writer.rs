//! Collects rows from the load threads, and writes the file after the run.
//!
//! Rows wait in memory in the compact form, because writing them during the run would delay the syncs of replicas that
//! share the disk.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{self, JoinHandle};

use anyhow::Context;

use super::compact::{self, BLOCK_ROWS_MAX};
use super::{COMPACT_EXTENSION, Row, Status, csv_format, get_refused_path};

/// About 100 million rows. Past it, the rows are written during the run.
const RETAINED_BYTES_MAX: usize = 1 << 30;
/// Two seconds of rows at 2 million requests/s, in 256 MiB. A load thread blocks when the queue is full.
const QUEUED_BLOCKS_MAX: usize = 512;

/// Owns the history file.
pub struct HistoryWriter {
    sender: SyncSender<Vec<Row>>,
    thread: JoinHandle<anyhow::Result<()>>,
    path: PathBuf,
}

/// Buffers the rows of one client. Dropping it passes the remaining rows to the writer.
pub struct HistoryRecorder {
    sender: SyncSender<Vec<Row>>,
    rows: Vec<Row>,
}

impl HistoryWriter {
    /// Creates or truncates the file at `path`.
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let output = Output::create(path)
            .with_context(|| format!("cannot create history {}", path.display()))?;
        let (sender, receiver) = mpsc::sync_channel(QUEUED_BLOCKS_MAX);
        let thread = thread::Builder::new()
            .name("history".into())
            .spawn(move || collect_blocks(&receiver, output))?;
        Ok(Self {
            sender,
            thread,
            path: path.to_owned(),
        })
    }

    pub fn create_recorder(&self) -> HistoryRecorder {
        HistoryRecorder {
            sender: self.sender.clone(),
            rows: Vec::new(),
        }
    }

    /// Waits until every recorder has been dropped, and writes the file.
    pub fn finish(self) -> anyhow::Result<()> {
        drop(self.sender);
        let result = self
            .thread
            .join()
            .expect("the history thread does not panic");
        result.with_context(|| format!("cannot write history {}", self.path.display()))
    }
}

impl HistoryRecorder {
    pub fn record_row(&mut self, row: Row) {
        self.rows.push(row);
        if self.rows.len() == BLOCK_ROWS_MAX {
            self.send_rows(Vec::with_capacity(BLOCK_ROWS_MAX));
        }
    }

    fn send_rows(&mut self, replacement: Vec<Row>) {
        // Sending fails only after a write error, which `HistoryWriter::finish` reports.
        let _ = self
            .sender
            .send(std::mem::replace(&mut self.rows, replacement));
    }
}

impl Drop for HistoryRecorder {
    fn drop(&mut self) {
        if !self.rows.is_empty() {
            self.send_rows(Vec::new());
        }
    }
}

fn collect_blocks(receiver: &Receiver<Vec<Row>>, mut output: Output) -> anyhow::Result<()> {
    let mut retained = Vec::new();
    let mut total_bytes = 0;
    for rows in receiver {
        let mut block = Vec::new();
        compact::encode_block(&rows, &mut block)?;
        total_bytes += block.len();
        if total_bytes > RETAINED_BYTES_MAX {
            output.write_block(&block)?;
        } else {
            retained.push(block);
        }
    }
    retained
        .iter()
        .try_for_each(|block| output.write_block(block))?;
    output.file.flush()?;
    Ok(output.refused_file.as_mut().map_or(Ok(()), Write::flush)?)
}

struct Output {
    file: BufWriter<File>,
    is_compact: bool,
    refused_path: PathBuf,
    /// Created with the first refused row.
    refused_file: Option<BufWriter<File>>,
}

impl Output {
    fn create(path: &Path) -> io::Result<Self> {
        let is_compact = path
            .extension()
            .is_some_and(|extension| extension == COMPACT_EXTENSION);
        let mut file = BufWriter::with_capacity(1 << 20, File::create(path)?);
        if is_compact {
            file.write_all(&[compact::MAGIC, &[compact::VERSION]].concat())?;
        } else {
            csv_format::write_header(&mut file)?;
        }
        file.flush()?;
        let refused_path = get_refused_path(path);
        if refused_path.exists() {
            std::fs::remove_file(&refused_path)?;
        }
        Ok(Self {
            file,
            is_compact,
            refused_path,
            refused_file: None,
        })
    }

    fn write_block(&mut self, mut block: &[u8]) -> anyhow::Result<()> {
        if self.is_compact {
            return Ok(self.file.write_all(block)?);
        }
        compact::read_blocks(&mut block, &mut |row| {
            if row.status == Status::Refused {
                csv_format::write_row(&row, self.get_refused_file()?)?;
            }
            Ok(csv_format::write_row(&row, &mut self.file)?)
        })
    }

    fn get_refused_file(&mut self) -> io::Result<&mut BufWriter<File>> {
        if self.refused_file.is_none() {
            csv_format::write_header(
                self.refused_file
                    .insert(BufWriter::new(File::create(&self.refused_path)?)),
            )?;
        }
        Ok(self
            .refused_file
            .as_mut()
            .expect("the file was just created"))
    }
}
