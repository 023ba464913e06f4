//! The floor's two messages. A frame is a header and its requests. Each frame gets one reply from each replica, in the
//! order of its source's frames, so a reply needs no sequence number and holds only stage durations.

use std::io;
use std::time::Duration;

use kestrel_protocol::trace::{Stage, Trace};

use super::arguments::Replies;

const REQUEST_BYTES: usize = 64;
pub const FRAME_REQUESTS_MAX: u32 = 4096;
const HEADER_BYTES: usize = 32;
/// The stages that a reply carries. The client measures the others.
const REPLY_STAGES: [Stage; 5] = [
    Stage::RelayForward,
    Stage::BatchWait,
    Stage::Network,
    Stage::SyncWait,
    Stage::Sync,
];
pub const REPLY_BYTES: usize = 4 * REPLY_STAGES.len();

/// The options of a run that the servers apply. Every frame carries them, so that servers need no restart between runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Settings {
    pub replies: Replies,
    pub relay_interval_us: u32,
    pub batch_interval_us: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Header {
    /// The random id of the client or relay that gets the replies.
    pub source: u64,
    /// 0 in a greeting, which binds its connection to `source` and is answered at once.
    pub request_count: u32,
    /// The time that the primary held the frame.
    pub batch_wait_us: u32,
    pub settings: Settings,
}

fn read_word(bytes: &[u8], index: usize) -> u32 {
    u32::from_le_bytes(bytes.as_chunks().0[index])
}

impl Header {
    pub fn count_frame_bytes(&self) -> usize {
        HEADER_BYTES + self.request_count as usize * REQUEST_BYTES
    }

    /// Appends the header, and zeros for its requests.
    pub fn encode_frame(&self, output: &mut Vec<u8>) {
        let end = output.len() + self.count_frame_bytes();
        let words = [
            self.source as u32,
            (self.source >> 32) as u32,
            self.request_count,
            self.batch_wait_us,
            u32::from(self.settings.replies == Replies::Quorum),
            self.settings.relay_interval_us,
            self.settings.batch_interval_us,
        ];
        output.extend(words.map(u32::to_le_bytes).as_flattened());
        output.resize(end, 0);
    }

    /// Returns the header of the first frame of `input`, if that frame is complete.
    pub fn decode_frame(input: &[u8]) -> io::Result<Option<Self>> {
        if input.len() < HEADER_BYTES {
            return Ok(None);
        }
        let [
            source_low,
            source_high,
            request_count,
            batch_wait_us,
            is_quorum,
            relay_interval_us,
            batch_interval_us,
        ] = std::array::from_fn(|index| read_word(input, index));
        if request_count > FRAME_REQUESTS_MAX {
            return Err(io::Error::other(format!(
                "a frame has {request_count} requests; the limit is {FRAME_REQUESTS_MAX}"
            )));
        }

        let header = Self {
            source: u64::from(source_high) << 32 | u64::from(source_low),
            request_count,
            batch_wait_us,
            settings: Settings {
                replies: if is_quorum == 0 {
                    Replies::All
                } else {
                    Replies::Quorum
                },
                relay_interval_us,
                batch_interval_us,
            },
        };
        Ok((input.len() >= header.count_frame_bytes()).then_some(header))
    }
}

pub fn encode_reply(trace: &Trace, output: &mut Vec<u8>) {
    for stage in REPLY_STAGES {
        output.extend((trace.get_duration(stage).as_micros() as u32).to_le_bytes());
    }
}

pub fn decode_reply(reply: &[u8; REPLY_BYTES]) -> Trace {
    let mut trace = Trace::new(0);
    for (index, stage) in REPLY_STAGES.into_iter().enumerate() {
        trace.set_duration(stage, Duration::from_micros(read_word(reply, index).into()));
    }
    trace
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frame_is_decoded_only_when_complete_and_within_the_limit() {
        let header = Header {
            source: u64::MAX - 1,
            request_count: 3,
            batch_wait_us: 4,
            settings: Settings {
                replies: Replies::Quorum,
                relay_interval_us: 5,
                batch_interval_us: 6,
            },
        };
        let mut bytes = Vec::new();
        header.encode_frame(&mut bytes);
        assert_eq!(Header::decode_frame(&bytes).unwrap(), Some(header));
        for length in 0..bytes.len() {
            assert_eq!(Header::decode_frame(&bytes[..length]).unwrap(), None);
        }
        assert!(Header::decode_frame(&[0xff; HEADER_BYTES]).is_err());
    }
}
