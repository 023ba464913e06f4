//! The bytes for a connection. The last run of reports stays in its stored form, and the network thread formats it.

use kestrel_protocol::codec;

use crate::message::Header;
use crate::store::Coverage;
use crate::store::queue::{QueuedMessage, SentRun};

/// About how many bytes a report's FIX message has beyond its row.
const REPORT_OVERHEAD_BYTES: usize = 160;
/// A connection with more unsent output is closed.
pub const OUTPUT_BYTES_MAX: usize = 128 << 20;

/// Application messages that have their MsgSeqNums.
pub(super) struct UnformattedRun {
    pub run: SentRun,
    pub first_number: u64,
    pub sender: String,
    pub target: String,
    /// Each encoded [`QueuedMessage`] of the run.
    pub rows: Vec<u8>,
}

impl UnformattedRun {
    fn estimate_byte_count(&self) -> usize {
        self.rows.len() + self.run.message_count as usize * REPORT_OVERHEAD_BYTES
    }

    fn write_messages(&self, output: &mut Vec<u8>) {
        output.reserve(self.estimate_byte_count());
        let mut rows = &self.rows[..];
        let mut number = self.first_number;
        while !rows.is_empty() {
            let message: QueuedMessage =
                codec::decode_prefix(&mut rows).expect("the store encoded the row");
            let (message_type, fields) = message.content.format_message(self.run.is_resend);
            let header = Header {
                message_type,
                number,
                sender: &self.sender,
                target: &self.target,
                time: self.run.time,
                original_time: None,
            };
            header.write_message(&fields.0, output);
            number += 1;
        }
    }
}

#[derive(Default)]
pub struct OutputBuffer {
    bytes: Vec<u8>,
    /// The messages that follow `bytes` and are not formatted yet.
    unformatted_run: Option<UnformattedRun>,
}

impl OutputBuffer {
    pub fn is_empty(&self) -> bool {
        self.estimate_byte_count() == 0
    }

    /// Returns about the length of [`Self::into_bytes`], and at least the bytes that the buffer holds now.
    pub fn estimate_byte_count(&self) -> usize {
        let run = self.unformatted_run.as_ref();
        self.bytes.len() + run.map_or(0, UnformattedRun::estimate_byte_count)
    }

    pub fn into_bytes(mut self) -> Vec<u8> {
        std::mem::take(self.format_bytes())
    }

    /// Returns all messages so far, to append another one.
    pub(super) fn format_bytes(&mut self) -> &mut Vec<u8> {
        if let Some(run) = self.unformatted_run.take() {
            run.write_messages(&mut self.bytes);
        }
        &mut self.bytes
    }

    pub(super) fn append_run(&mut self, run: UnformattedRun) {
        self.format_bytes();
        self.unformatted_run = Some(run);
    }
}

/// The messages of one round.
#[derive(Default)]
pub struct Output {
    pub buffer: OutputBuffer,
    /// What the session's note must cover before they leave, if it does not yet.
    pub missing_coverage: Option<Coverage>,
    /// A power loss could contradict one of the messages, so all must wait until their record is durable.
    pub needs_sync: bool,
}
