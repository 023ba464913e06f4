//! The compact format: a header, then blocks of delta-encoded, separately compressed columns.

use std::io::{BufRead, Read};

use anyhow::{Context, bail, ensure};
use kestrel_protocol::codec;

use super::{Completion, Row, Status};

pub const MAGIC: &[u8] = b"KHIST";
pub const VERSION: u8 = 1;
/// Rows per block: enough for the entropy coder, and 0.1 ms of encoding per 1,000 rows.
pub const BLOCK_ROWS_MAX: usize = 8192;
/// A varint takes at most 10 bytes.
const COLUMN_BYTES_MAX: usize = 10 * BLOCK_ROWS_MAX;
const COLUMN_COUNT: usize = 8;
/// The columns that are stored as differences from the previous value.
const DELTA_COLUMNS: [bool; COLUMN_COUNT] = [false, false, true, true, true, true, false, false];
/// A row without a completion has a value only in the first columns.
const REQUEST_COLUMN_COUNT: usize = 4;

const UNANSWERED: u64 = 0;
const REFUSED: u64 = 1;
const COMPLETED_BIT: u64 = 4;
const FAST_BIT: u64 = 2;
const ACCEPTED_BIT: u64 = 1;

fn count_columns(flags: u64) -> usize {
    if flags & COMPLETED_BIT == 0 {
        REQUEST_COLUMN_COUNT
    } else {
        COLUMN_COUNT
    }
}

fn to_values(row: &Row) -> [u64; COLUMN_COUNT] {
    let (session, id, sent) = (u64::from(row.session), row.client_order_id, row.sent_ns);
    match row.status {
        Status::Unanswered => [UNANSWERED, session, id, sent, 0, 0, 0, 0],
        Status::Refused => [REFUSED, session, id, sent, 0, 0, 0, 0],
        Status::Completed(it) => {
            let flags = COMPLETED_BIT
                + FAST_BIT * u64::from(it.is_fast)
                + ACCEPTED_BIT * u64::from(it.is_accepted);
            [
                flags,
                session,
                id,
                sent,
                it.completed_ns,
                it.position,
                it.filled_quantity,
                it.open_quantity,
            ]
        }
    }
}

fn from_values(values: [u64; COLUMN_COUNT]) -> anyhow::Result<Row> {
    let [
        flags,
        session,
        client_order_id,
        sent_ns,
        completed_ns,
        position,
        filled_quantity,
        open_quantity,
    ] = values;
    let (is_fast, is_accepted) = (flags & FAST_BIT != 0, flags & ACCEPTED_BIT != 0);
    let status = match flags {
        UNANSWERED => Status::Unanswered,
        REFUSED => Status::Refused,
        4..=7 => Status::Completed(Completion {
            completed_ns,
            is_fast,
            position,
            is_accepted,
            filled_quantity,
            open_quantity,
        }),
        _ => bail!("invalid row flags {flags}"),
    };
    Ok(Row {
        session: session.try_into()?,
        client_order_id,
        sent_ns,
        status,
    })
}

/// Appends one block of at most [`BLOCK_ROWS_MAX`] rows: its length, its checksum and its columns.
pub fn encode_block(rows: &[Row], output: &mut Vec<u8>) -> anyhow::Result<()> {
    let mut columns: [Vec<u8>; COLUMN_COUNT] = Default::default();
    let mut bases = [0u64; COLUMN_COUNT];
    for values in rows.iter().map(to_values) {
        for index in 0..count_columns(values[0]) {
            codec::encode_into(
                &(values[index].wrapping_sub(bases[index]) as i64),
                &mut columns[index],
            );
            bases[index] = if DELTA_COLUMNS[index] {
                values[index]
            } else {
                0
            };
        }
    }
    let mut payload = Vec::new();
    for column in &columns {
        codec::encode_into(
            serde_bytes::Bytes::new(&zstd::bulk::compress(column, 1)?),
            &mut payload,
        );
    }
    output.extend_from_slice(&(payload.len() as u32).to_le_bytes());
    output.extend_from_slice(&compute_checksum(&payload));
    output.extend_from_slice(&payload);
    Ok(())
}

fn compute_checksum(payload: &[u8]) -> [u8; 4] {
    *blake3::hash(payload)
        .as_bytes()
        .first_chunk()
        .expect("a hash has 32 bytes")
}

fn read_array<const N: usize>(input: &mut impl Read) -> anyhow::Result<[u8; N]> {
    let mut bytes = [0; N];
    input
        .read_exact(&mut bytes)
        .context("the file is truncated")?;
    Ok(bytes)
}

/// Reads a whole file, header included.
pub fn read_rows(
    input: &mut impl BufRead,
    handle_row: &mut impl FnMut(Row) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let [.., version] = read_array::<{ MAGIC.len() + 1 }>(input)?;
    ensure!(
        version == VERSION,
        "it has format version {version}, and this program reads version {VERSION}"
    );
    read_blocks(input, handle_row)
}

pub fn read_blocks(
    input: &mut impl BufRead,
    handle_row: &mut impl FnMut(Row) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    while !input.fill_buf()?.is_empty() {
        let length = u32::from_le_bytes(read_array(input)?);
        ensure!(
            length as usize <= 2 * COLUMN_COUNT * COLUMN_BYTES_MAX,
            "a block has the invalid length {length}"
        );
        let checksum = read_array(input)?;
        let mut payload = Vec::new();
        input.take(length.into()).read_to_end(&mut payload)?;
        ensure!(
            checksum == compute_checksum(&payload),
            "a block is truncated or damaged"
        );
        let mut columns = Vec::new();
        for compressed in codec::decode::<[&[u8]; COLUMN_COUNT]>(&payload)? {
            columns.push(zstd::bulk::decompress(compressed, COLUMN_BYTES_MAX)?);
        }
        let mut remainders: Vec<&[u8]> = columns.iter().map(Vec::as_slice).collect();
        let mut values = [0u64; COLUMN_COUNT];
        while !remainders[0].is_empty() {
            let mut index = 0;
            while index < count_columns(values[0]) {
                let base = if DELTA_COLUMNS[index] {
                    values[index]
                } else {
                    0
                };
                values[index] =
                    base.wrapping_add_signed(codec::decode_prefix(&mut remainders[index])?);
                index += 1;
            }
            handle_row(from_values(values)?)?;
        }
    }
    Ok(())
}
