//! The name of a session within its client: an id in one of several spaces.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ids::{RulesVersion, SessionId};
use crate::varint::Reader;

/// A key is a varint of at most this length, as a [`SessionId`] is. So every input that the earlier rules decode keeps
/// its meaning, and the others name a space that those rules lack.
const ENCODED_BYTES_MAX: usize = 5;

/// Applications may use every [`SessionId`], so the client library's own requests have other spaces.
///
/// In each space, the state machine sees the key's id as `Context::session`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum SessionSpace {
    Application,
    /// The session that renews the lease of the application's session with the same id. It takes only cancellations.
    Lease,
    /// It takes only reads, and has no state: each transmission executes, and no outcome is cached.
    Read,
    /// Like `Read`, for cancellations in the application's session with the same id. A request must name that session's
    /// epoch and next request number, which it does not consume. So a replay can affect no later order.
    Continuation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionKey {
    pub space: SessionSpace,
    pub id: SessionId,
}

impl SessionSpace {
    pub const fn to_key(self, id: SessionId) -> SessionKey {
        SessionKey { space: self, id }
    }

    /// Returns the first rules that have this space. Under earlier ones its request is malformed, and ends its envelope.
    #[inline(always)]
    pub fn get_first_rules_version(self) -> RulesVersion {
        match self {
            Self::Application => RulesVersion::INITIAL,
            _ => RulesVersion::V4,
        }
    }

    /// Returns whether the replicas store the sessions of this space.
    #[inline(always)]
    pub fn has_state(self) -> bool {
        matches!(self, Self::Application | Self::Lease)
    }
}

impl SessionKey {
    #[inline(always)]
    pub fn to_bits(self) -> u64 {
        (self.space as u64) << u32::BITS | u64::from(self.id.0)
    }

    /// Reads the encoding at the front of `reader`.
    #[inline(always)]
    pub fn read_from(reader: &mut Reader<'_>) -> Option<Self> {
        let bits = reader.read_varint::<{ 7 * ENCODED_BYTES_MAX as u32 }>()?;
        let space = match bits >> u32::BITS {
            0 => SessionSpace::Application,
            1 => SessionSpace::Lease,
            2 => SessionSpace::Read,
            3 => SessionSpace::Continuation,
            _ => return None,
        };
        Some(space.to_key(SessionId(bits as u32)))
    }
}

impl From<SessionId> for SessionKey {
    fn from(id: SessionId) -> Self {
        SessionSpace::Application.to_key(id)
    }
}

impl Serialize for SessionKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u64(self.to_bits())
    }
}

struct KeyVisitor;

impl<'de> Visitor<'de> for KeyVisitor {
    type Value = SessionKey;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the varint of a session key")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<SessionKey, A::Error> {
        let mut bytes = [0; ENCODED_BYTES_MAX];
        for length in 1..=ENCODED_BYTES_MAX {
            let Some(byte) = input.next_element()? else {
                break;
            };
            bytes[length - 1] = byte;
            if let Some(key) = SessionKey::read_from(&mut Reader(&bytes[..length])) {
                return Ok(key);
            }
        }
        Err(A::Error::custom("invalid session key"))
    }
}

/// It reads single bytes, because the codec's `u64` also accepts encodings over five bytes.
impl<'de> Deserialize<'de> for SessionKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(ENCODED_BYTES_MAX, KeyVisitor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn application_keys_decode_from_exactly_the_encodings_of_ids() {
        for length in 0..8 {
            for (filler, last) in [0x80, 0xff]
                .into_iter()
                .flat_map(|filler| (0..=255).map(move |last| (filler, last)))
            {
                let input = [vec![filler; length], vec![last]].concat();
                let key = codec::decode::<SessionKey>(&input).ok();

                assert_eq!(
                    key.filter(|key| key.space == SessionSpace::Application),
                    codec::decode::<SessionId>(&input)
                        .ok()
                        .map(SessionKey::from),
                    "{input:x?}"
                );
                if let Some(key) = key {
                    assert_eq!(codec::decode(&codec::encode(&key)), Ok(key));
                }
            }
        }
    }
}
