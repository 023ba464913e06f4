//! The serde form of a [`Cursor`], which keeps its history.
//!
//! A cursor of the initial history has the fields `sequence` and `index`, as in every release. Any other has a third
//! field, `text`. A binary format may not store the number of fields, so there [`ESCAPE`] replaces the first two.

use std::fmt;

use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Cursor, HistoryId, HistoryTag};
use crate::ids::Sequence;

/// It precedes [`Cursor::GENESIS`], so no event has it.
const ESCAPE: Cursor = Cursor {
    sequence: Sequence(0),
    index: u32::MAX,
    history: HistoryTag(None),
};

#[derive(Deserialize)]
struct Fields {
    sequence: Sequence,
    index: u32,
    text: Option<String>,
}

impl Fields {
    fn into_cursor<E: Error>(self) -> Result<Cursor, E> {
        match self.text {
            Some(text) => text.parse().map_err(E::custom),
            None => Ok(Cursor {
                sequence: self.sequence,
                index: self.index,
                history: HistoryTag(Some(HistoryId::INITIAL)),
            }),
        }
    }
}

impl Serialize for Cursor {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let has_text = self.get_later_history().is_some() || *self == ESCAPE;
        let prefix = if has_text && !serializer.is_human_readable() {
            &ESCAPE
        } else {
            self
        };
        let mut fields = serializer.serialize_struct("Cursor", 2 + usize::from(has_text))?;
        fields.serialize_field("sequence", &prefix.sequence)?;
        fields.serialize_field("index", &prefix.index)?;
        if has_text {
            fields.serialize_field("text", &Some(self.to_string()))?;
        }
        fields.end()
    }
}

struct CursorVisitor {
    is_human_readable: bool,
}

impl<'de> Visitor<'de> for CursorVisitor {
    type Value = Cursor;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a cursor with a sequence and an index")
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'de>>(self, mut values: A) -> Result<Cursor, A::Error> {
        let create_error = |length| A::Error::invalid_length(length, &self);
        let sequence = values.next_element()?.ok_or_else(|| create_error(0))?;
        let index = values.next_element()?.ok_or_else(|| create_error(1))?;
        let is_escaped = (sequence, index) == (ESCAPE.sequence, ESCAPE.index);
        let text = if is_escaped || self.is_human_readable {
            values.next_element()?.flatten()
        } else {
            None
        };
        Fields {
            sequence,
            index,
            text,
        }
        .into_cursor()
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Cursor, A::Error> {
        Fields::deserialize(MapAccessDeserializer::new(map))?.into_cursor()
    }
}

impl<'de> Deserialize<'de> for Cursor {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let visitor = CursorVisitor {
            is_human_readable: deserializer.is_human_readable(),
        };
        deserializer.deserialize_struct("Cursor", &["sequence", "index", "text"], visitor)
    }
}
