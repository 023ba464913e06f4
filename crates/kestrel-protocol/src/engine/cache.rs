//! One entry of a reply cache: an outcome, and what identifies the request that produced it.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::request::Action;

/// Longest entry that needs no allocation. It makes a [`CachedOutcome`] 64 bytes.
const INLINE_BYTES_MAX: usize = 61;
/// Precedes a stored fingerprint. A request's content begins with the tag of its expiry, which is 0 or 1.
const FINGERPRINT_TAG: u8 = 0xff;
/// The fingerprint of a voided request number in a version 1 snapshot.
const VOID_FINGERPRINT: u64 = 0;

/// Identifies the request that has consumed a request number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RequestIdentity<'a> {
    /// A `Void`. Its outcome is true of every operation.
    Void,
    /// All that the initial rules keep. A client can construct two operations with one fingerprint, so it shows only
    /// that two operations differ.
    Fingerprint(u64),
    /// The encoded expiry and action.
    Content(&'a [u8]),
}

impl<'a> RequestIdentity<'a> {
    /// Returns the identity of `action` under the initial rules.
    pub fn compute_fingerprint(action: Action<'_>) -> Self {
        let (operation, seed) = match action {
            Action::Execute(operation) => (operation, 0),
            Action::Administer(operation) => (operation, 1),
            _ => return Self::Void,
        };
        Self::Fingerprint(xxh3_64_with_seed(operation, seed) | 1)
    }

    pub fn from_fingerprint(fingerprint: u64) -> Self {
        match fingerprint {
            VOID_FINGERPRINT => Self::Void,
            _ => Self::Fingerprint(fingerprint),
        }
    }

    /// Returns the field of a version 1 snapshot.
    pub fn to_fingerprint(self) -> u64 {
        match self {
            Self::Void => VOID_FINGERPRINT,
            Self::Fingerprint(fingerprint) => fingerprint,
            Self::Content(_) => unreachable!("the initial rules store no content"),
        }
    }

    /// Reads the bytes that [`Self::append_to`] wrote.
    pub fn from_bytes(bytes: &'a [u8]) -> Self {
        match bytes {
            [] => Self::Void,
            [FINGERPRINT_TAG, rest @ ..] if let Ok(rest) = rest.try_into() => {
                Self::Fingerprint(u64::from_le_bytes(rest))
            }
            _ => Self::Content(bytes),
        }
    }

    #[inline(always)]
    fn append_to(self, output: &mut Vec<u8>) {
        match self {
            Self::Void => {}
            Self::Fingerprint(fingerprint) => {
                output.push(FINGERPRINT_TAG);
                output.extend_from_slice(&fingerprint.to_le_bytes());
            }
            Self::Content(content) => output.extend_from_slice(content),
        }
    }
}

/// An encoded outcome that the client has not acknowledged, followed by its encoded [`RequestIdentity`].
pub(super) enum CachedOutcome {
    Inline {
        outcome_length: u8,
        length: u8,
        bytes: [u8; INLINE_BYTES_MAX],
    },
    Heap {
        outcome_length: u32,
        bytes: Box<[u8]>,
    },
}

impl CachedOutcome {
    /// Copies the outcome `buffer[offset..]`. It extends `buffer` for a moment, so that the copy has a fixed length.
    #[inline(always)]
    pub fn copy_suffix(identity: RequestIdentity<'_>, buffer: &mut Vec<u8>, offset: usize) -> Self {
        let outcome_length = buffer.len() - offset;
        identity.append_to(buffer);
        let length = buffer.len() - offset;

        let entry = if length > INLINE_BYTES_MAX {
            Self::Heap {
                outcome_length: outcome_length as u32,
                bytes: buffer[offset..].into(),
            }
        } else {
            buffer.extend_from_slice(&[0; INLINE_BYTES_MAX]);
            Self::Inline {
                outcome_length: outcome_length as u8,
                length: length as u8,
                bytes: *buffer[offset..]
                    .first_chunk()
                    .expect("the buffer is padded"),
            }
        };
        buffer.truncate(offset + outcome_length);
        entry
    }

    /// Returns the length of the outcome, and that of the outcome with the identity.
    #[inline(always)]
    pub fn get_lengths(&self) -> (usize, usize) {
        match self {
            Self::Inline {
                outcome_length,
                length,
                ..
            } => ((*outcome_length).into(), (*length).into()),
            Self::Heap {
                outcome_length,
                bytes,
            } => (*outcome_length as usize, bytes.len()),
        }
    }

    /// Returns the encoded outcome and the encoded identity.
    pub fn get_parts(&self) -> (&[u8], &[u8]) {
        let (outcome_length, length) = self.get_lengths();
        let bytes: &[u8] = match self {
            Self::Inline { bytes, .. } => bytes,
            Self::Heap { bytes, .. } => bytes,
        };
        bytes[..length].split_at(outcome_length)
    }
}

const _: () = assert!(size_of::<CachedOutcome>() == 64);
