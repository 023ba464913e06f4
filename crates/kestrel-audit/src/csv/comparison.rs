//! Compares a CSV file with the rows that a verified log produces.
//!
//! While the file has the exact bytes of an export, they are compared without parsing. From the first difference on,
//! it is parsed, because another program may have saved the same rows in another form.

mod account_sums;

use std::collections::HashMap;
use std::io::{self, Chain, Cursor, Read, Take};
use std::path::{Path, PathBuf};

use csv::{ByteRecord, Reader, ReaderBuilder};
use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};
use kestrel_protocol::ids::{ClientId, Position};

use super::columns::{Column, Content, Table};
use super::field_comparison::{describe_difference, is_equivalent, quote_text};
use super::fields::ENCRYPTED_LABEL;
use super::line_endings::LineFeedReader;
use crate::error::{AuditError, Result};
use crate::input_file::InputFile;
use crate::rows::LabelKeys;

const SEPARATORS: &[u8] = b",;\t|";
/// Bytes that are read for one row, with the blank lines before it.
const ROW_BYTES_MAX: u64 = 1 << 20;
const POSITION_COLUMN: &str = "position";

/// The bytes that an exact comparison has put back, and then the remainder of the file as UTF-8.
type Source = Chain<Cursor<Vec<u8>>, LineFeedReader<DecodeReaderBytes<InputFile, Vec<u8>>>>;

/// A column of the export that the file has.
struct FoundColumn {
    column: Column,
    /// Its index in the export's own header.
    expected_index: usize,
    /// Its index in the file, which may have been rearranged.
    actual_index: usize,
}

pub(crate) struct CsvComparison {
    table: Table,
    path: PathBuf,
    /// The buffer of `reader` is empty while `is_exact` is set.
    reader: Reader<Take<Source>>,
    /// Whether all bytes so far are those of an export.
    is_exact: bool,
    /// `position` is first, so that a removed row is reported as such.
    columns: Vec<FoundColumn>,
    actual: ByteRecord,
    /// The rows that have matched.
    row_count: u64,
    /// The lines that were compared without `reader`.
    exact_line_count: u64,
    /// The line on which the latest row begins, from 1. At the end of the file, it is the line after that.
    line: u64,
    /// The matched rows with a label that is encrypted either in the file or in the log's row.
    pub unchecked_label_row_count: u64,
    /// The index of the log of the latest rows. A file can join the exports of several, which had different keys.
    log_index: usize,
    /// Whether the rows of that log show that their exporter had the key of a client.
    has_client_keys: HashMap<ClientId, bool>,
}

fn create_expected_reader(expected_text: &[u8]) -> Reader<&[u8]> {
    ReaderBuilder::new()
        .has_headers(false)
        .from_reader(expected_text)
}

/// Replaces the content of `buffer` with the next `length` bytes of `input`, or with fewer if it ends.
fn read_bytes(input: &mut impl Read, length: usize, buffer: &mut Vec<u8>) -> io::Result<()> {
    buffer.clear();
    input.take(length as u64).read_to_end(buffer).map(drop)
}

fn is_blank(field: &[u8]) -> bool {
    field.trim_ascii().is_empty()
}

fn normalize_title(title: &[u8]) -> String {
    let title = String::from_utf8_lossy(title);
    title.trim().to_ascii_lowercase().replace([' ', '-'], "_")
}

/// Finds the columns of `table` in `header`, or returns why the header is unacceptable.
fn find_columns(
    table: Table,
    header: &ByteRecord,
) -> std::result::Result<Vec<FoundColumn>, String> {
    let titles: Vec<_> = header.iter().map(normalize_title).collect();
    let find_title = |name: &str| titles.iter().position(|title| title == name);

    let mut columns = Vec::new();
    for (expected_index, &column) in table.get_columns().iter().enumerate() {
        let is_optional = column.is_appended
            || matches!(column.content, Content::TextOf(_))
            || table
                .find_text_column(column.name)
                .and_then(find_title)
                .is_some();
        match find_title(column.name) {
            Some(actual_index) => columns.push(FoundColumn {
                column,
                expected_index,
                actual_index,
            }),
            None if is_optional => {}
            None => {
                let found = quote_text(titles.join(",").as_bytes());
                return Err(format!(
                    "the first row must be a header with the column {}; found {found}",
                    column.name
                ));
            }
        }
    }

    let is_added = |index: usize| columns.iter().all(|found| found.actual_index != index);
    if let Some(index) =
        (0..titles.len()).find(|&index| is_added(index) && !titles[index].is_empty())
    {
        let title = quote_text(&header[index]);
        return Err(format!(
            "it has the added or repeated column {title}, which the log cannot confirm"
        ));
    }
    columns.sort_by_key(|found| found.column.name != POSITION_COLUMN);
    Ok(columns)
}

impl CsvComparison {
    /// Opens `path`, whose first row must name the columns of `table`, in any order, and no others.
    pub fn open(path: &Path, table: Table) -> Result<Self> {
        let file = DecodeReaderBytesBuilder::new()
            .utf8_passthru(true)
            .strip_bom(true)
            .build(InputFile::open(path)?);
        let mut file = LineFeedReader::new(file);
        let header = table.format_header();
        let mut prefix = Vec::new();
        read_bytes(&mut file, header.len(), &mut prefix)
            .map_err(AuditError::wrap_io("read", path))?;

        let separator = prefix
            .iter()
            .copied()
            .find(|byte| SEPARATORS.contains(byte));
        let is_exact = prefix == header.as_bytes();
        let unread = if is_exact { Vec::new() } else { prefix };
        let reader = ReaderBuilder::new()
            .has_headers(false)
            .flexible(true)
            .delimiter(separator.unwrap_or(b','))
            .from_reader(Cursor::new(unread).chain(file).take(0));
        let mut comparison = Self {
            table,
            path: path.to_owned(),
            reader,
            is_exact,
            columns: Vec::new(),
            actual: table
                .get_columns()
                .iter()
                .map(|column| column.name)
                .collect(),
            row_count: 0,
            exact_line_count: is_exact.into(),
            line: is_exact.into(),
            unchecked_label_row_count: 0,
            log_index: 0,
            has_client_keys: HashMap::new(),
        };

        if !is_exact && !comparison.read_row()? {
            return Err(comparison.report_invalid("it is empty; expected a header"));
        }
        let columns = find_columns(table, &comparison.actual);
        comparison.columns = columns.map_err(|reason| comparison.report_invalid(reason))?;
        Ok(comparison)
    }

    pub fn has_column(&self, name: &str) -> bool {
        self.columns.iter().any(|found| found.column.name == name)
    }

    /// Checks that the file's next rows are the `row_count` rows of `expected_text`.
    /// `label_keys` has an entry for each party of each row.
    pub fn compare_rows(
        &mut self,
        expected_text: &[u8],
        row_count: u64,
        label_keys: &[LabelKeys],
        log_index: usize,
    ) -> Result<()> {
        if std::mem::replace(&mut self.log_index, log_index) != log_index {
            self.has_client_keys.clear();
        }
        if self.is_exact && self.match_bytes(expected_text, row_count)? {
            for keys in label_keys {
                if let LabelKeys::One(client) = keys {
                    self.has_client_keys.insert(*client, true);
                }
            }
            return Ok(());
        }

        let party_count = 1 + usize::from(matches!(self.table, Table::Trades));
        let mut row_keys = label_keys.chunks(party_count);
        let mut expected_reader = create_expected_reader(expected_text);
        let mut expected = ByteRecord::new();
        while expected_reader
            .read_byte_record(&mut expected)
            .expect("this program wrote the text")
        {
            let difference = if self.read_row()? {
                self.skip_encrypted_labels(&mut expected, row_keys.next().unwrap_or_default())
                    .or_else(|| self.find_difference(&expected))
            } else {
                Some("is missing".to_owned())
            };
            if let Some(difference) = difference {
                let field = String::from_utf8_lossy(&expected[self.columns[0].expected_index]);
                return Err(self.report_mismatch(field.parse().ok().map(Position), difference));
            }
            self.row_count += 1;
        }
        Ok(())
    }

    /// Checks that the file has no further rows.
    pub fn check_end(&mut self) -> Result<()> {
        if self.read_row()? {
            return Err(self.report_mismatch(None, "is not in the log".to_owned()));
        }
        Ok(())
    }

    /// Consumes `expected` if the file continues with it. Otherwise it consumes nothing, and ends the exact comparison.
    fn match_bytes(&mut self, expected: &[u8], row_count: u64) -> Result<bool> {
        let (unread, file) = self.reader.get_mut().get_mut().get_mut();
        let buffer = unread.get_mut();
        read_bytes(file, expected.len(), buffer)
            .map_err(AuditError::wrap_io("read", &self.path))?;
        self.is_exact = buffer == expected;
        if self.is_exact {
            buffer.clear();
            self.row_count += row_count;
            self.exact_line_count += row_count;
            self.line = self.exact_line_count;
        }
        Ok(self.is_exact)
    }

    /// Reads the next row that has any content into `actual`.
    fn read_row(&mut self) -> Result<bool> {
        loop {
            self.reader.get_mut().set_limit(ROW_BYTES_MAX);
            let result = self.reader.read_byte_record(&mut self.actual);
            let has_row =
                result.map_err(|error| AuditError::wrap_io("read", &self.path)(error.into()))?;
            if self.reader.get_ref().limit() == 0 {
                self.line = self.find_first_line();
                let difference = format!("is longer than {ROW_BYTES_MAX} bytes");
                return Err(self.report_mismatch(None, difference));
            }
            if !has_row {
                self.line += 1;
                return Ok(false);
            }
            if !is_blank(self.actual.as_slice()) {
                // The reader has also counted the line feed that ends the row, unless a quote is left open.
                self.line = (self.find_first_line() - 1).max(self.line + 1);
                return Ok(true);
            }
        }
    }

    /// Returns the reader's line in the file, less the line feeds within the fields of `actual`.
    fn find_first_line(&self) -> u64 {
        let line_feeds = self.actual.as_slice().iter().filter(|byte| **byte == b'\n');
        self.exact_line_count + self.reader.position().line() - line_feeds.count() as u64
    }

    /// Replaces the labels of each party in `expected` by those in `actual`, if exactly one of the two rows has them
    /// encrypted. Plain labels need no key. Returns a difference if the file shows only some labels of one key.
    fn skip_encrypted_labels(
        &mut self,
        expected: &mut ByteRecord,
        label_keys: &[LabelKeys],
    ) -> Option<String> {
        let mut is_unchecked = false;
        for id_column in &self.columns {
            let Some(prefix) = id_column.column.name.strip_suffix("cl_ord_id") else {
                continue;
            };
            let labels = self.columns.iter().filter(|found| {
                matches!(found.column.content, Content::Label)
                    && found.column.name.starts_with(prefix)
            });
            let get_actual =
                |found: &FoundColumn| self.actual.get(found.actual_index).unwrap_or_default();
            let is_encrypted = |field: &[u8]| field == ENCRYPTED_LABEL.as_bytes();
            let has_labels = labels
                .clone()
                .any(|found| !expected[found.expected_index].is_empty());
            let is_actual_encrypted = labels.clone().map(get_actual).all(is_encrypted);
            let keys = label_keys.get(usize::from(prefix == "maker_"));
            let has_key = !is_actual_encrypted;
            if let Some(&LabelKeys::One(client)) = keys
                && *self.has_client_keys.entry(client).or_insert(has_key) != has_key
            {
                return Some(format!(
                    "and an earlier row have labels of client {client}, of which only some are {ENCRYPTED_LABEL}"
                ));
            }
            if has_labels
                && keys != Some(&LabelKeys::None)
                && is_actual_encrypted != is_encrypted(&expected[id_column.expected_index])
            {
                let mut fields = Vec::from_iter(&*expected);
                labels.for_each(|found| fields[found.expected_index] = get_actual(found));
                *expected = fields.into();
                is_unchecked = true;
            }
        }
        self.unchecked_label_row_count += u64::from(is_unchecked);
        None
    }

    fn find_difference(&self, expected: &ByteRecord) -> Option<String> {
        let mut filled_count = 0;
        for found in &self.columns {
            // Some programs omit the empty fields at the end of a row.
            let actual = self.actual.get(found.actual_index).unwrap_or_default();
            let expected = &expected[found.expected_index];
            if !is_equivalent(&found.column, actual, expected) {
                return Some(describe_difference(
                    self.table,
                    &found.column,
                    actual,
                    expected,
                ));
            }
            filled_count += usize::from(!is_blank(actual));
        }

        let has_extra_field =
            self.actual.iter().filter(|field| !is_blank(field)).count() > filled_count;
        has_extra_field.then(|| "has a value outside the columns that the header names".to_owned())
    }

    fn report_invalid(&self, reason: impl ToString) -> AuditError {
        AuditError::from_invalid_file(self.table.get_kind(), &self.path, reason)
    }

    /// Reports the latest row.
    fn report_mismatch(&self, position: Option<Position>, difference: String) -> AuditError {
        AuditError::CsvMismatch {
            path: self.path.clone(),
            line: self.line,
            position,
            difference,
        }
    }
}
