//! Opaque client data that the book stores and returns.

use std::fmt;

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// A tag of up to this length needs no allocation.
const INLINE_BYTES: usize = 24;

/// Up to [`Self::BYTES_MAX`] bytes that the book never interprets.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct ClientTag(SmallVec<[u8; INLINE_BYTES]>);

/// The length of a rejected tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the tag has {0} bytes, and the limit is {max}", max = ClientTag::BYTES_MAX)]
pub struct TagTooLong(pub usize);

impl ClientTag {
    /// With a tag of this length, every operation fits `OPERATION_BYTES_MAX`.
    pub const BYTES_MAX: usize = 176;

    pub fn new(bytes: &[u8]) -> Result<Self, TagTooLong> {
        if bytes.len() > Self::BYTES_MAX {
            return Err(TagTooLong(bytes.len()));
        }
        Ok(Self(SmallVec::from_slice(bytes)))
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for ClientTag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "\"{}\"", self.0.escape_ascii())
    }
}

impl Serialize for ClientTag {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(&self.0.escape_ascii())
        } else {
            serializer.serialize_bytes(&self.0)
        }
    }
}

impl<'de> Deserialize<'de> for ClientTag {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::new(<&[u8]>::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}
