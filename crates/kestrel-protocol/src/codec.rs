//! The binary encoding of messages, records and signed statements.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

/// Version of the wire format. Links refuse a peer with another version.
pub const WIRE_VERSION: u16 = 4;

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

/// Deserializes a `Vec`, and refuses a length over `COUNT_MAX` before it decodes an element.
pub(crate) fn deserialize_bounded<
    'de,
    D: Deserializer<'de>,
    T: Deserialize<'de>,
    const COUNT_MAX: usize,
>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    struct BoundedVisitor<T>(usize, PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for BoundedVisitor<T> {
        type Value = Vec<T>;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            write!(formatter, "a sequence of at most {} elements", self.0)
        }

        fn visit_seq<A: SeqAccess<'de>>(self, sequence: A) -> Result<Vec<T>, A::Error> {
            match sequence.size_hint().unwrap_or(usize::MAX) {
                count if count > self.0 => Err(A::Error::invalid_length(count, &self)),
                _ => Vec::deserialize(serde::de::value::SeqAccessDeserializer::new(sequence)),
            }
        }
    }

    deserializer.deserialize_seq(BoundedVisitor(COUNT_MAX, PhantomData))
}
