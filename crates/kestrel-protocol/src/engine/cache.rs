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

    /// Reads the bytes that [`CachedOutcome::fill`] wrote.
    pub fn from_bytes(bytes: &'a [u8]) -> Self {
        match bytes {
            [] => Self::Void,
            [FINGERPRINT_TAG, rest @ ..] if let Ok(rest) = rest.try_into() => {
                Self::Fingerprint(u64::from_le_bytes(rest))
            }
            _ => Self::Content(bytes),
        }
    }
}

/// A [`CachedOutcome`] that owns no allocation.
#[derive(Clone, Copy)]
pub(super) struct InlineOutcome {
    outcome_length: u8,
    length: u8,
    bytes: [u8; INLINE_BYTES_MAX],
}

/// An encoded outcome that the client has not acknowledged, followed by its encoded [`RequestIdentity`].
pub(super) enum CachedOutcome {
    Inline(InlineOutcome),
    Heap {
        outcome_length: u32,
        bytes: Box<[u8]>,
    },
}

impl CachedOutcome {
    pub const EMPTY: Self = Self::Inline(InlineOutcome {
        outcome_length: 0,
        length: 0,
        bytes: [0; _],
    });

    /// Fills an entry that is [`Self::EMPTY`]. It writes in place, because moving an entry whose parts have just been
    /// written stalls the processor. For the same reason it returns [`Self::get_lengths`].
    #[inline(always)]
    pub fn fill(&mut self, outcome: &[u8], identity: RequestIdentity<'_>) -> (usize, usize) {
        let mut fingerprint_bytes = [FINGERPRINT_TAG; 9];
        let identity = match identity {
            RequestIdentity::Void => &[],
            RequestIdentity::Fingerprint(fingerprint) => {
                fingerprint_bytes[1..].copy_from_slice(&fingerprint.to_le_bytes());
                &fingerprint_bytes[..]
            }
            RequestIdentity::Content(content) => content,
        };

        let length = outcome.len() + identity.len();
        if let Self::Inline(inline) = self
            && length <= INLINE_BYTES_MAX
        {
            inline.outcome_length = outcome.len() as u8;
            inline.length = length as u8;
            inline.bytes[..outcome.len()].copy_from_slice(outcome);
            inline.bytes[outcome.len()..length].copy_from_slice(identity);
        } else {
            *self = Self::Heap {
                outcome_length: outcome.len() as u32,
                bytes: [outcome, identity].concat().into(),
            };
        }
        (outcome.len(), length)
    }

    /// Returns the length of the outcome, and that of the outcome with the identity.
    #[inline(always)]
    pub fn get_lengths(&self) -> (usize, usize) {
        match self {
            Self::Inline(inline) => (inline.outcome_length.into(), inline.length.into()),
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
            Self::Inline(inline) => &inline.bytes,
            Self::Heap { bytes, .. } => bytes,
        };
        bytes[..length].split_at(outcome_length)
    }
}

const _: () = assert!(size_of::<CachedOutcome>() == 64);
