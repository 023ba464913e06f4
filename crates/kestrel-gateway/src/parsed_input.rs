//! One read of a connection, with its valid messages parsed in advance by the network thread.
//!
//! A message's frame, fields and validity depend only on the bytes from its start. So the acceptor may use an entry
//! wherever its own framing arrives at one. It parses the others itself: invalid ones, and those that span two reads.

use std::ops::Range;

use crate::message::{Frame, Message, find_frame};
use crate::tag::Tag;
use crate::validation::validate_message;

struct ValidMessage {
    byte_range: Range<usize>,
    field_range: Range<usize>,
}

#[derive(Default)]
pub struct ParsedInput {
    bytes: Vec<u8>,
    messages: Vec<ValidMessage>,
    /// Each tag, with the offset of its value in the message and its length.
    fields: Vec<(Tag, u16, u16)>,
}

impl ParsedInput {
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let mut input = Self {
            bytes: bytes.to_vec(),
            ..Self::default()
        };
        let mut offset = 0;
        loop {
            offset += match find_frame(&bytes[offset..]) {
                Frame::Incomplete | Frame::Oversized(_) => return input,
                Frame::Garbled(length) => length,
                Frame::Complete(length) => {
                    if let Some(message) = Message::parse(&bytes[offset..offset + length])
                        && validate_message(&message, false).is_ok()
                    {
                        input.add_message(offset, &message);
                    }
                    length
                }
            };
        }
    }

    fn add_message(&mut self, offset: usize, message: &Message<'_>) {
        let first_index = self.fields.len();
        self.fields
            .extend(message.fields.iter().map(|&(tag, value)| {
                let value_offset = value.as_ptr().addr() - message.bytes.as_ptr().addr();
                (tag, value_offset as u16, value.len() as u16)
            }));
        self.messages.push(ValidMessage {
            byte_range: offset..offset + message.bytes.len(),
            field_range: first_index..self.fields.len(),
        });
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns a function that finds the valid message at an offset of the read. The offsets of its calls must ascend.
    pub(crate) fn create_finder<'a>(&'a self) -> impl FnMut(usize) -> Option<Message<'a>> {
        let mut entries = self.messages.iter().peekable();
        move |offset| {
            while entries
                .next_if(|entry| entry.byte_range.start < offset)
                .is_some()
            {}
            let entry = entries.next_if(|entry| entry.byte_range.start == offset)?;
            let bytes = &self.bytes[entry.byte_range.clone()];
            let fields = self.fields[entry.field_range.clone()].iter();
            let fields = fields
                .map(|&(tag, offset, length)| (tag, &bytes[offset.into()..][..length.into()]));
            Some(Message::from_fields(bytes, fields.collect(), true))
        }
    }
}
