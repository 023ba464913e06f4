//! Reads CSV files whose columns are found by header name.

use std::io::{BufRead, Take};
use std::str::FromStr;

use anyhow::{Context, anyhow, bail, ensure};

const SEPARATORS: &[u8] = b",;\t|";
/// Bytes of a field or header that an error message quotes.
const QUOTED_BYTES_MAX: usize = 200;

/// Bytes that are read for one row, with the empty lines before it.
const ROW_BYTES_MAX: u64 = 1 << 20;

/// A cursor over the non-blank rows of a CSV file. Columns are addressed by their index in the list of names.
pub struct TableReader<R> {
    reader: csv::Reader<Take<R>>,
    record: csv::ByteRecord,
    names: &'static [&'static str],
    field_indexes: Vec<Option<usize>>,
    header_length: usize,
}

impl<R: BufRead> TableReader<R> {
    /// Reads the header, which must hold each of the first `required_count` of `names`, in any letter case.
    pub fn new(
        mut input: R,
        names: &'static [&'static str],
        required_count: usize,
    ) -> anyhow::Result<Self> {
        let separator = input
            .fill_buf()?
            .iter()
            .copied()
            .find(|byte| SEPARATORS.contains(byte))
            .unwrap_or(b',');
        let reader = csv::ReaderBuilder::new()
            .has_headers(false)
            .flexible(true)
            .delimiter(separator)
            .from_reader(input.take(0));
        let record = csv::ByteRecord::new();
        let mut table = Self {
            reader,
            record,
            names,
            field_indexes: Vec::new(),
            header_length: usize::MAX,
        };
        ensure!(
            table.read_row()?,
            "the file is empty; expected a header with the columns {}",
            names.join(",")
        );
        table.header_length = table.record.len();
        let header: Vec<String> = table.record.iter().map(normalize_name).collect();
        for (index, name) in names.iter().enumerate() {
            let field_index = header.iter().position(|field| field == name);
            if field_index.is_none() && index < required_count {
                let found = quote_text(header.join(",").as_bytes());
                bail!("the first row must be a UTF-8 header with the column {name}; found {found}");
            }
            ensure!(
                field_index == header.iter().rposition(|field| field == name),
                "the header repeats column {name}"
            );
            table.field_indexes.push(field_index);
        }
        Ok(table)
    }

    /// Advances to the next row that is not blank. Returns false at the end of the file.
    pub fn read_row(&mut self) -> anyhow::Result<bool> {
        while self.read_record()? {
            let is_filled = |field: &[u8]| !field.trim_ascii().is_empty();
            if self.record.len() > self.header_length
                && self.record.iter().skip(self.header_length).any(is_filled)
            {
                let (line, field_count) = (self.get_line(), self.record.len());
                bail!(
                    "line {line} has {field_count} fields, and the header has {}",
                    self.header_length
                );
            }
            if self.record.iter().any(is_filled) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn read_record(&mut self) -> anyhow::Result<bool> {
        self.reader.get_mut().set_limit(ROW_BYTES_MAX);
        let has_record = self.reader.read_byte_record(&mut self.record)?;
        ensure!(
            self.reader.get_ref().limit() > 0,
            "line {} is longer than {ROW_BYTES_MAX} bytes",
            self.get_line()
        );
        Ok(has_record)
    }

    pub fn get_line(&self) -> u64 {
        self.record.position().map_or(0, csv::Position::line)
    }

    /// Returns the trimmed field of `column`, which is empty if the column or the field is absent.
    pub fn get_field(&self, column: usize) -> &[u8] {
        self.field_indexes[column]
            .and_then(|index| self.record.get(index))
            .unwrap_or_default()
            .trim_ascii()
    }

    /// Returns `None` for an empty field.
    pub fn parse_optional<T: FromStr<Err: std::fmt::Display>>(
        &self,
        column: usize,
    ) -> anyhow::Result<Option<T>> {
        let field = self.get_field(column);
        if field.is_empty() {
            return Ok(None);
        }
        let text = str::from_utf8(field)
            .map_err(|_| self.describe_error(column, "the text is not UTF-8"))?;
        text.parse()
            .map(Some)
            .map_err(|cause| self.describe_error(column, cause))
    }

    pub fn parse_required<T: FromStr<Err: std::fmt::Display>>(
        &self,
        column: usize,
    ) -> anyhow::Result<T> {
        self.parse_optional(column)?.with_context(|| {
            format!(
                "line {}: {} is missing",
                self.get_line(),
                self.names[column]
            )
        })
    }

    /// Returns the index in `keywords` of the field, ignoring letter case.
    pub fn parse_keyword(&self, column: usize, keywords: &[&str]) -> anyhow::Result<usize> {
        let field = self.get_field(column);
        let index = keywords
            .iter()
            .position(|keyword| field.eq_ignore_ascii_case(keyword.as_bytes()));
        index.ok_or_else(|| {
            self.describe_error(column, format_args!("expected {}", keywords.join(" or ")))
        })
    }

    /// Returns an error that names the line, the column and the value.
    pub fn describe_error(&self, column: usize, cause: impl std::fmt::Display) -> anyhow::Error {
        anyhow!(
            "line {}, column {}, value {}: {cause}",
            self.get_line(),
            self.names[column],
            quote_text(self.get_field(column))
        )
    }
}

fn normalize_name(field: &[u8]) -> String {
    String::from_utf8_lossy(field)
        .trim()
        .to_ascii_lowercase()
        .replace([' ', '-'], "_")
}

fn quote_text(text: &[u8]) -> String {
    format!(
        "{:?}",
        String::from_utf8_lossy(&text[..text.len().min(QUOTED_BYTES_MAX)])
    )
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn long_row_is_refused_and_many_short_rows_are_not() {
        let rows = format!("name\n{}", "value\n".repeat(400_000));
        let input = rows.as_bytes().chain(std::io::repeat(b'x').take(8 << 20));
        let mut table = TableReader::new(std::io::BufReader::new(input), &["name"], 1).unwrap();
        assert!((0..400_000).all(|_| table.read_row().unwrap()));
        assert!(
            table
                .read_row()
                .unwrap_err()
                .to_string()
                .contains("line 400002 is longer")
        );
    }
}
