//! The CSV form of a history.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;

use anyhow::Context;

use super::{Completion, Row, Status};
use crate::table::TableReader;

const COLUMN_NAMES: [&str; 9] = [
    "session",
    "client_order_id",
    "sent_ns",
    "completed_ns",
    "path",
    "position",
    "status",
    "filled_quantity",
    "open_quantity",
];
const SESSION: usize = 0;
const CLIENT_ORDER_ID: usize = 1;
const SENT_NS: usize = 2;
const COMPLETED_NS: usize = 3;
const PATH: usize = 4;
const POSITION: usize = 5;
const STATUS: usize = 6;
const FILLED_QUANTITY: usize = 7;
const OPEN_QUANTITY: usize = 8;

/// Indexed by `is_fast`.
const PATH_NAMES: [&str; 2] = ["commit", "fast"];
/// Indexed by `is_accepted`.
const STATUS_NAMES: [&str; 2] = ["rejected", "accepted"];

pub fn write_header(output: &mut impl Write) -> io::Result<()> {
    writeln!(output, "{}", COLUMN_NAMES.join(","))
}

/// No field needs quoting: each is a number or a keyword.
pub fn write_row(row: &Row, output: &mut impl Write) -> io::Result<()> {
    let mut digits = itoa::Buffer::new();
    let mut write_field = |text: &str, terminator: &[u8; 1]| {
        output.write_all(text.as_bytes())?;
        output.write_all(terminator)
    };
    for number in [row.session.into(), row.client_order_id, row.sent_ns] {
        write_field(digits.format(number), b",")?;
    }
    let Status::Completed(completion) = row.status else {
        return write_field(",,,,,", b"\n");
    };
    write_field(digits.format(completion.completed_ns), b",")?;
    write_field(PATH_NAMES[usize::from(completion.is_fast)], b",")?;
    write_field(digits.format(completion.position), b",")?;
    write_field(STATUS_NAMES[usize::from(completion.is_accepted)], b",")?;
    write_field(digits.format(completion.filled_quantity), b",")?;
    write_field(digits.format(completion.open_quantity), b"\n")
}

/// Reads `input`. The file at `refused_path`, if it exists, repeats the refused rows in the same order.
pub fn read_rows(
    input: impl BufRead,
    refused_path: &Path,
    handle_row: &mut impl FnMut(Row) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let describe_refused = || format!("cannot read {}", refused_path.display());
    let mut refused_table = match File::open(refused_path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        file => Some(
            open_table(BufReader::new(file.with_context(describe_refused)?))
                .with_context(describe_refused)?,
        ),
    };
    let mut read_refused = || {
        refused_table
            .as_mut()
            .map_or(Ok(None), read_row)
            .with_context(describe_refused)
    };
    let mut next_refused = read_refused()?;
    let mut table = open_table(input)?;
    while let Some(mut row) = read_row(&mut table)? {
        if next_refused == Some(row) {
            row.status = Status::Refused;
            next_refused = read_refused()?;
        }
        handle_row(row)?;
    }
    Ok(())
}

fn open_table<R: BufRead>(input: R) -> anyhow::Result<TableReader<R>> {
    TableReader::new(input, &COLUMN_NAMES, COLUMN_NAMES.len())
}

fn read_row(table: &mut TableReader<impl BufRead>) -> anyhow::Result<Option<Row>> {
    if !table.read_row()? {
        return Ok(None);
    }
    let status = if (COMPLETED_NS..=OPEN_QUANTITY).all(|column| table.get_field(column).is_empty())
    {
        Status::Unanswered
    } else {
        Status::Completed(Completion {
            completed_ns: table.parse_required(COMPLETED_NS)?,
            is_fast: table.parse_keyword(PATH, &PATH_NAMES)? == 1,
            position: table.parse_required(POSITION)?,
            is_accepted: table.parse_keyword(STATUS, &STATUS_NAMES)? == 1,
            filled_quantity: table.parse_required(FILLED_QUANTITY)?,
            open_quantity: table.parse_required(OPEN_QUANTITY)?,
        })
    };
    let (session, client_order_id) = (
        table.parse_required(SESSION)?,
        table.parse_required(CLIENT_ORDER_ID)?,
    );
    Ok(Some(Row {
        session,
        client_order_id,
        sent_ns: table.parse_required(SENT_NS)?,
        status,
    }))
}
