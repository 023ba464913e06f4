//! The binary encoding of messages, records and signed statements.

use serde::{Deserialize, Serialize};

/// Version of the wire format. Links refuse a peer with another version.
pub const WIRE_VERSION: u16 = 3;

/// Bytes that are not a valid encoding of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("{0} trailing bytes after the encoded value")]
    TrailingBytes(usize),
    #[error("invalid content: {0}")]
    Invalid(&'static str),
}

/// Appends the encoding of `value` to `output`.
#[inline]
pub fn encode_into<T: Serialize + ?Sized>(value: &T, output: &mut Vec<u8>) {
    postcard::to_io(value, output).expect("encoding into a Vec cannot fail");
}

/// Returns the encoding of `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut output = Vec::with_capacity(128);
    encode_into(value, &mut output);
    output
}

/// Decodes one value from the front of `input` and advances `input` past it.
#[inline]
pub fn decode_prefix<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Result<T, DecodeError> {
    let (value, remainder) = postcard::take_from_bytes(input)?;
    *input = remainder;
    Ok(value)
}

/// Decodes a value that occupies all of `input`. Allocation is proportional to the length of `input`.
#[inline]
pub fn decode<'a, T: Deserialize<'a>>(mut input: &'a [u8]) -> Result<T, DecodeError> {
    let value = decode_prefix(&mut input)?;
    if input.is_empty() {
        Ok(value)
    } else {
        Err(DecodeError::TrailingBytes(input.len()))
    }
}
