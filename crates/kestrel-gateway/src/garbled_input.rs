//! Skips a connection's garbled and oversized messages.
//!
//! A data field may hold any bytes, including whole messages. So the search for the next message must not enter one.

use crate::message::{CHECKSUM_START, DELIMITER, find_length_tag};
use crate::tag::Tag;

#[derive(Debug, thiserror::Error)]
#[error("A garbled message may have a data field, so the start of the next message is unknown")]
pub struct FramingLost;

#[derive(Default)]
pub struct GarbledInput {
    /// The bytes that remain of an oversized message before its checksum field.
    remaining_bytes: Option<usize>,
    /// The value of the digits that follow the latest skipped delimiter, while nothing else does.
    partial_tag: Option<Tag>,
}

impl GarbledInput {
    pub fn begin_oversized_message(&mut self, byte_count: usize) {
        self.remaining_bytes = Some(byte_count);
    }

    /// Advances `offset` over the rest of an oversized message in `input`. Returns false if that needs further input.
    pub fn skip_oversized_message(
        &mut self,
        input: &[u8],
        offset: &mut usize,
    ) -> Result<bool, FramingLost> {
        let Some(remaining_bytes) = &mut self.remaining_bytes else {
            return Ok(true);
        };
        let byte_count = (input.len() - *offset).min(*remaining_bytes);
        *remaining_bytes -= byte_count;
        *offset += byte_count;
        match input[*offset..].get(..CHECKSUM_START.len()) {
            None => Ok(false),
            Some(CHECKSUM_START) => {
                self.remaining_bytes = None;
                Ok(true)
            }
            Some(_) => Err(FramingLost),
        }
    }

    /// Fails if a data field begins in the garbled `bytes`.
    pub fn skip_bytes(&mut self, bytes: &[u8]) -> Result<(), FramingLost> {
        for &byte in bytes {
            self.partial_tag = match (byte, self.partial_tag) {
                (DELIMITER, _) => Some(0),
                (b'0'..=b'9', Some(tag)) => {
                    Some(tag.saturating_mul(10).saturating_add((byte - b'0').into()))
                }
                (b'=', Some(tag)) if find_length_tag(tag).is_some() => return Err(FramingLost),
                _ => None,
            };
        }
        Ok(())
    }
}
