//! Compares an exported CSV file with the rows that a verified log produces.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use csv::{ByteRecord, Reader, ReaderBuilder, Trim};
use kestrel_book::Price;

const BUFFER_BYTES: usize = 1 << 20;

/// A column of the export.
struct Column {
    name: &'static str,
    /// Its index in the export's own header.
    expected_index: usize,
    /// Its index in the file, which may have been rearranged.
    actual_index: usize,
}

pub struct CsvComparison {
    path: PathBuf,
    /// `position` is first, so that a removed row is reported as such.
    columns: Vec<Column>,
    reader: Reader<File>,
    actual: ByteRecord,
    pub row_count: u64,
}

impl Column {
    /// A spreadsheet removes the trailing zeros of a price.
    fn is_equal(&self, [actual, expected]: [&[u8]; 2]) -> bool {
        let parse_price = |field| str::from_utf8(field).ok()?.parse::<Price>().ok();
        actual == expected
            || (self.name == "price"
                && parse_price(actual).is_some_and(|it| Some(it) == parse_price(expected)))
    }
}

impl CsvComparison {
    /// Opens `path`, whose first line must name the columns of `header`, in any order, and no others.
    pub fn open(path: &Path, header: &'static str) -> anyhow::Result<Self> {
        let describe_read = || format!("cannot read {}", path.display());
        let reader = ReaderBuilder::new()
            .flexible(true)
            .trim(Trim::Headers)
            .buffer_capacity(BUFFER_BYTES)
            .from_path(path);
        let mut reader = reader.with_context(describe_read)?;
        let titles = reader.byte_headers().with_context(describe_read)?;
        let find_column = |(expected_index, name): (usize, &'static str)| {
            let actual_index = titles
                .iter()
                .position(|title| title.eq_ignore_ascii_case(name.as_bytes()));
            let describe = || {
                format!(
                    "the first line of {} has no comma-separated column {name}",
                    path.display()
                )
            };
            Ok(Column {
                name,
                expected_index,
                actual_index: actual_index.with_context(describe)?,
            })
        };
        let mut columns = header
            .trim_end()
            .split(',')
            .enumerate()
            .map(find_column)
            .collect::<anyhow::Result<Vec<_>>>()?;
        columns.sort_by_key(|column| column.name != "position");
        ensure!(
            titles.len() == columns.len(),
            "{} has an added or repeated column, which the log cannot confirm",
            path.display()
        );
        Ok(Self {
            path: path.to_owned(),
            columns,
            reader,
            actual: ByteRecord::new(),
            row_count: 0,
        })
    }

    /// Reads the next row that has any content.
    fn read_row(&mut self) -> anyhow::Result<bool> {
        while self
            .reader
            .read_byte_record(&mut self.actual)
            .with_context(|| format!("cannot read {}", self.path.display()))?
        {
            if !self.actual.as_slice().trim_ascii().is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Checks that the file's next rows are those of the CSV text `expected_rows`.
    pub fn compare_rows(&mut self, expected_rows: &[u8]) -> anyhow::Result<()> {
        let mut expected_reader = ReaderBuilder::new()
            .has_headers(false)
            .from_reader(expected_rows);
        let mut expected = ByteRecord::new();
        while expected_reader.read_byte_record(&mut expected)? {
            let difference = if self.read_row()? {
                self.find_difference(&expected)
            } else {
                Some("is missing".to_owned())
            };
            if let Some(difference) = difference {
                let position = String::from_utf8_lossy(&expected[self.columns[0].expected_index]);
                bail!(
                    "verification fails at position {position}: {} {difference}",
                    self.describe_line()
                );
            }
            self.row_count += 1;
        }
        Ok(())
    }

    fn find_difference(&self, expected: &ByteRecord) -> Option<String> {
        if self.actual.len() != expected.len() {
            return Some(format!(
                "has {} fields; expected {}",
                self.actual.len(),
                expected.len()
            ));
        }
        let get_fields = |column: &Column| {
            [
                &self.actual[column.actual_index],
                &expected[column.expected_index],
            ]
        };
        let column = self
            .columns
            .iter()
            .find(|column| !column.is_equal(get_fields(column)))?;
        let [actual, expected] = get_fields(column).map(String::from_utf8_lossy);
        Some(format!(
            "has {} {actual:?}, and the log gives {expected:?}",
            column.name
        ))
    }

    /// Names the current row. Blank lines are not counted.
    fn describe_line(&self) -> String {
        format!("line {} of {}", self.row_count + 2, self.path.display())
    }

    /// Checks that the file has no further rows.
    pub fn check_end(&mut self) -> anyhow::Result<()> {
        ensure!(
            !self.read_row()?,
            "verification fails: {} is not in the log",
            self.describe_line()
        );
        Ok(())
    }
}
