//! Skips a connection's garbled and oversized messages.
//!
//! A data field may hold any bytes, including whole messages. So the search for the next message must not enter one.

use crate::message::{CHECKSUM_START, DELIMITER, find_length_tag};
use crate::tag::{self, Tag};

#[derive(Debug, thiserror::Error)]
#[error("A garbled message may have a data field, so the start of the next message is unknown")]
pub struct FramingLost;

struct OversizedMessage {
    /// The bytes that remain before its checksum field, by its BodyLength.
    remaining_bytes: usize,
    /// The bytes that remain of its current data field.
    data_bytes: u64,
}

#[derive(Default)]
pub struct GarbledInput {
    oversized_message: Option<OversizedMessage>,
    scanner: TagScanner,
}

impl GarbledInput {
    pub fn begin_oversized_message(&mut self, byte_count: usize) {
        self.oversized_message = Some(OversizedMessage {
            remaining_bytes: byte_count,
            data_bytes: 0,
        });
    }

    /// Advances `offset` over the rest of an oversized message in `input`. Returns false if that needs further input.
    /// Fails unless its first checksum field outside a data field is where its BodyLength says.
    pub fn skip_oversized_message(
        &mut self,
        input: &[u8],
        offset: &mut usize,
    ) -> Result<bool, FramingLost> {
        let Some(message) = &mut self.oversized_message else {
            return Ok(true);
        };
        for &byte in input[*offset..].iter().take(message.remaining_bytes) {
            message.remaining_bytes -= 1;
            *offset += 1;
            if message.data_bytes > 0 {
                message.data_bytes -= 1;
                continue;
            }
            match self.scanner.scan_byte(byte) {
                Some(tag::CHECK_SUM) => return Err(FramingLost),
                Some(tag) if find_length_tag(tag).is_some() => {
                    message.data_bytes = self.scanner.previous_value
                }
                _ => {}
            }
        }

        match input[*offset..].get(..CHECKSUM_START.len()) {
            None => Ok(false),
            Some(CHECKSUM_START) => {
                self.oversized_message = None;
                Ok(true)
            }
            Some(_) => Err(FramingLost),
        }
    }

    /// Fails if a data field begins in the garbled `bytes`.
    pub fn skip_bytes(&mut self, bytes: &[u8]) -> Result<(), FramingLost> {
        let mut tags = bytes
            .iter()
            .filter_map(|&byte| self.scanner.scan_byte(byte));
        tags.find_map(find_length_tag)
            .map_or(Ok(()), |_| Err(FramingLost))
    }
}

/// Finds the tags in input that is not kept.
#[derive(Default)]
struct TagScanner {
    /// The value of the digits since the latest other byte.
    number: u64,
    /// That byte was a delimiter.
    is_in_tag: bool,
    /// The number at the end of the previous field.
    previous_value: u64,
}

impl TagScanner {
    /// Returns the tag that `byte` ends.
    fn scan_byte(&mut self, byte: u8) -> Option<Tag> {
        if byte.is_ascii_digit() {
            self.number = self
                .number
                .saturating_mul(10)
                .saturating_add((byte - b'0').into());
            return None;
        }
        let number = std::mem::take(&mut self.number);
        let was_in_tag = std::mem::replace(&mut self.is_in_tag, byte == DELIMITER);
        if self.is_in_tag {
            self.previous_value = number;
        }
        Tag::try_from(number)
            .ok()
            .filter(|_| was_in_tag && byte == b'=')
    }
}
