//! Results and events with decrypted labels, in the form in which they pass from the cluster thread to the main one.
//!
//! A decoded value owns up to two allocations. Reading and freeing those on another core costs more than a second
//! decoding (journal/gateway-threads.md).

use kestrel_book::{Event, EventKind, OperationResult};
use kestrel_client::Cursor;
use kestrel_protocol::codec;
use kestrel_protocol::ids::Position;
use smallvec::SmallVec;

use crate::compact_codec;
use crate::reports::update_key::UpdateKey;

/// The result of an order or a cancel with usual labels fits without an allocation.
const INLINE_RESULT_BYTES: usize = 160;

/// The result of a request that consumed a position.
#[derive(Clone, Debug)]
pub struct Answer {
    pub position: Position,
    pub result: OperationResult,
}

#[derive(Clone, Debug)]
pub struct EncodedAnswer {
    pub(crate) is_tagged: bool,
    position: Position,
    result: SmallVec<[u8; INLINE_RESULT_BYTES]>,
}

impl EncodedAnswer {
    pub fn from_answer(answer: &Answer) -> Self {
        let mut bytes = Vec::with_capacity(INLINE_RESULT_BYTES);
        compact_codec::encode_into(&answer.result, &mut bytes);
        Self {
            is_tagged: matches!(answer.result, OperationResult::Tagged(_)),
            position: answer.position,
            result: SmallVec::from_slice(&bytes),
        }
    }

    pub fn decode_answer(&self) -> Answer {
        Answer {
            position: self.position,
            result: codec::decode(&self.result).expect("from_answer encoded it"),
        }
    }
}

/// `bytes` must come from [`EncodedEvents::iter_encodings`].
pub fn decode_event(bytes: &[u8]) -> Event {
    codec::decode(bytes).expect("EncodedEvents encoded it")
}

/// Consecutive events of a stream.
#[derive(Clone, Debug, Default)]
pub struct EncodedEvents {
    bytes: Vec<u8>,
    /// The cursor of each event, its length in `bytes`, and its key.
    entries: Vec<(Cursor, usize, Option<UpdateKey>)>,
    markers: Vec<u64>,
}

impl EncodedEvents {
    pub fn get_event_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns the value of each `EventKind::Marker`.
    pub fn get_markers(&self) -> &[u64] {
        &self.markers
    }

    pub fn append_events(&mut self, later: &Self) {
        self.bytes.extend_from_slice(&later.bytes);
        self.entries.extend_from_slice(&later.entries);
        self.markers.extend_from_slice(&later.markers);
    }

    pub fn iter_encodings(&self) -> impl Iterator<Item = (Cursor, &[u8])> {
        let mut end = 0;
        self.entries.iter().map(move |&(cursor, length, _)| {
            end += length;
            (cursor, &self.bytes[end - length..end])
        })
    }

    pub(crate) fn iter_update_keys(&self) -> impl Iterator<Item = Option<UpdateKey>> {
        self.entries.iter().map(|&(_, _, key)| key)
    }

    pub fn iter_events(&self) -> impl Iterator<Item = (Cursor, Event)> {
        self.iter_encodings()
            .map(|(cursor, bytes)| (cursor, decode_event(bytes)))
    }
}

impl FromIterator<(Cursor, Event)> for EncodedEvents {
    fn from_iter<I: IntoIterator<Item = (Cursor, Event)>>(events: I) -> Self {
        let (mut bytes, mut markers) = (Vec::new(), Vec::new());
        let entries = events.into_iter().map(|(cursor, event)| {
            if let EventKind::Marker(value) = event.kind {
                markers.push(value);
            }
            let start = bytes.len();
            compact_codec::encode_into(&event, &mut bytes);
            (cursor, bytes.len() - start, UpdateKey::from_event(&event))
        });
        Self {
            entries: entries.collect(),
            bytes,
            markers,
        }
    }
}
