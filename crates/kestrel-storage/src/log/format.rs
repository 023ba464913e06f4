//! The layout of segments and frames.
//!
//! A segment is a [`SegmentHeader`] followed by frames. Each begins at a block boundary, so no write touches a block
//! that holds synced data. Frame checksums are keyed with the segment's secret. Neither the remains of a recycled
//! segment nor client bytes inside a payload can therefore pass as a frame. A parity stripe follows each frame.

use kestrel_protocol::ids::{ReplicaId, Sequence};

use serde::{Deserialize, Serialize};

use crate::container::{Checksum, HEADER_BYTES_MAX, Stored, decode_added_flag, truncate_hash};
use crate::directory::{LOG_DIRECTORY, SECTOR_BYTES, format_path};
use crate::parity::Stripes;

pub(crate) const SEGMENT_EXTENSION: &str = "wal";
const FRAME_MAGIC: &[u8; 8] = b"KSTLFRAM";
/// The magic, six `u64` fields, and the checksums of the previous header, the payload and this header.
pub(crate) const FRAME_HEADER_BYTES: usize = 8 + 6 * 8 + 3 * 16;

pub(crate) fn format_segment_path(number: u64) -> String {
    format_path(LOG_DIRECTORY, number, SEGMENT_EXTENSION)
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SegmentHeader {
    pub replica: ReplicaId,
    pub number: u64,
    pub block_bytes: u64,
    pub checksum_key: [u8; 32],
    #[serde(deserialize_with = "decode_added_flag")]
    pub has_parity: bool,
}

impl Stored for SegmentHeader {
    const MAGIC: &'static [u8; 8] = b"KSTLSEGM";
}

/// The end of a chain of frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ChainEnd {
    /// Bytes of frames since the log was created, without padding.
    pub offset: u64,
    /// The header checksum of the last frame.
    pub checksum: Checksum,
    /// The highest sequence that any frame so far needs: of a batch or commit proof, or the number of a record.
    pub sequence_max: Sequence,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct FrameHeader {
    pub previous: ChainEnd,
    /// The log was durable through this offset when the frame was written.
    pub synced_offset: u64,
    /// Differs between processes, so that a frame never continues one that replaced its predecessor.
    pub incarnation: u64,
    pub sequence_max: Sequence,
}

/// A frame whose header is intact.
pub(crate) struct Frame<'a> {
    pub header: FrameHeader,
    pub end: ChainEnd,
    /// The encoded records.
    pub payload: &'a [u8],
    payload_checksum: Checksum,
}

impl SegmentHeader {
    /// Returns the position of the first frame.
    pub fn get_first_position(&self) -> u64 {
        HEADER_BYTES_MAX.next_multiple_of(self.block_bytes)
    }

    /// Returns the bytes that a frame occupies with its parity and its padding.
    pub fn compute_frame_bytes(&self, payload_bytes: usize) -> u64 {
        let frame_bytes = if self.has_parity {
            compute_stripes(payload_bytes).get_total_bytes()
        } else {
            FRAME_HEADER_BYTES + payload_bytes
        };
        (frame_bytes as u64).next_multiple_of(self.block_bytes)
    }

    fn compute_checksum(&self, data: &[u8], position: u64) -> Checksum {
        truncate_hash(
            blake3::Hasher::new_keyed(&self.checksum_key)
                .update(data)
                .update(&position.to_le_bytes())
                .finalize(),
        )
    }

    /// Fills in the header at the front of `frame`, whose payload follows it, and pads the frame.
    pub fn finish_frame(
        &self,
        header: &FrameHeader,
        position: u64,
        frame: &mut Vec<u8>,
    ) -> ChainEnd {
        let (header_bytes, payload) = frame.split_at_mut(FRAME_HEADER_BYTES);
        let payload_bytes = payload.len();
        let fields = [
            payload_bytes as u64,
            header.previous.offset,
            header.previous.sequence_max.0,
            header.synced_offset,
            header.incarnation,
            header.sequence_max.0,
        ];
        header_bytes[..8].copy_from_slice(FRAME_MAGIC);
        header_bytes[8..56].copy_from_slice(fields.map(u64::to_le_bytes).as_flattened());
        header_bytes[56..72].copy_from_slice(&header.previous.checksum);
        header_bytes[72..88].copy_from_slice(&self.compute_checksum(payload, position));
        let checksum = self.compute_checksum(&header_bytes[..88], position);
        header_bytes[88..].copy_from_slice(&checksum);
        let offset = header.previous.offset + frame.len() as u64;
        if self.has_parity {
            compute_stripes(payload_bytes).append_parity(frame);
        }
        frame.resize(self.compute_frame_bytes(payload_bytes) as usize, 0);
        ChainEnd {
            offset,
            checksum,
            sequence_max: header.sequence_max,
        }
    }

    /// Returns the frame at `position` of the segment's `contents` if its header is intact. The payload is unverified.
    pub fn parse_frame<'a>(&self, contents: &'a [u8], position: u64) -> Option<Frame<'a>> {
        self.parse_first_frame(contents.get(position as usize..)?, position)
    }

    /// Like [`Self::parse_frame`], for `input` that begins at `position`.
    fn parse_first_frame<'a>(&self, input: &'a [u8], position: u64) -> Option<Frame<'a>> {
        let (bytes, remainder) = input.split_first_chunk::<FRAME_HEADER_BYTES>()?;
        let get_checksum = |offset: usize| {
            *bytes[offset..]
                .first_chunk()
                .expect("the header holds the checksum")
        };
        if !bytes.starts_with(FRAME_MAGIC)
            || self.compute_checksum(&bytes[..88], position) != get_checksum(88)
        {
            return None;
        }
        let [
            payload_bytes,
            offset,
            previous_sequence_max,
            synced_offset,
            incarnation,
            sequence_max,
        ] = std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[1 + index]));
        let previous = ChainEnd {
            offset,
            checksum: get_checksum(56),
            sequence_max: Sequence(previous_sequence_max),
        };
        let sequence_max = Sequence(sequence_max);
        let end_offset = offset
            .checked_add(payload_bytes)?
            .checked_add(FRAME_HEADER_BYTES as u64)?;
        Some(Frame {
            header: FrameHeader {
                previous,
                synced_offset,
                incarnation,
                sequence_max,
            },
            end: ChainEnd {
                offset: end_offset,
                checksum: get_checksum(88),
                sequence_max,
            },
            payload: remainder.get(..payload_bytes as usize).unwrap_or(remainder),
            payload_checksum: get_checksum(72),
        })
    }

    /// Returns the frame at `position` if it is intact and, unless it is the log's first, follows `previous`.
    pub fn verify_frame<'a>(
        &self,
        contents: &'a [u8],
        position: u64,
        previous: Option<ChainEnd>,
    ) -> Option<Frame<'a>> {
        self.parse_frame(contents, position)
            .filter(|frame| self.is_intact(frame, position, previous))
    }

    fn is_intact(&self, frame: &Frame<'_>, position: u64, previous: Option<ChainEnd>) -> bool {
        previous.is_none_or(|previous| previous == frame.header.previous)
            && self.compute_checksum(frame.payload, position) == frame.payload_checksum
    }

    /// Returns the padded bytes of the frame that follows `previous` at `position`, if its parity restores it. `input`
    /// begins at `position`.
    pub fn restore_frame(
        &self,
        input: &[u8],
        position: u64,
        previous: ChainEnd,
    ) -> Option<Vec<u8>> {
        let parse_header = |bytes: &[u8]| {
            let frame = self.parse_first_frame(bytes, position)?;
            let frame_bytes = frame.end.offset - frame.header.previous.offset;
            (self.has_parity && frame_bytes <= input.len() as u64)
                .then(|| compute_stripes(frame_bytes as usize - FRAME_HEADER_BYTES))
        };
        let stripes = Stripes::find_in_input(input, SECTOR_BYTES, parse_header)?;
        let mut frame = stripes.restore_data(input, |bytes| {
            self.parse_first_frame(bytes, position)
                .is_some_and(|frame| self.is_intact(&frame, position, Some(previous)))
        })?;
        frame.resize(frame.len().next_multiple_of(self.block_bytes as usize), 0);
        Some(frame)
    }
}

pub(crate) fn compute_stripes(payload_bytes: usize) -> Stripes {
    Stripes::from_length(FRAME_HEADER_BYTES + payload_bytes, SECTOR_BYTES)
}

/// Returns the payload and the unpadded length of what claims to be a frame at the front of `input`. Nothing is verified.
pub(crate) fn split_unverified_frame(input: &[u8]) -> Option<(&[u8], usize)> {
    let payload_bytes = u64::from_le_bytes(*input.strip_prefix(FRAME_MAGIC)?.first_chunk()?);
    let frame_bytes = FRAME_HEADER_BYTES.checked_add(payload_bytes.try_into().ok()?)?;
    Some((input.get(FRAME_HEADER_BYTES..frame_bytes)?, frame_bytes))
}
