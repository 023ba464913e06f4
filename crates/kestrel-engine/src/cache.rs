//! The entries of the reply caches: each an outcome, and what identifies the request that produced it.

use kestrel_memory::{NO_SLOT, Slab, Slot};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use kestrel_protocol::request::Action;

/// An entry of up to this length needs no allocation.
const BLOCK_BYTES: usize = 64;
/// The longest outcome with its identity that a [`CachedOutcome`] can describe.
pub(super) const ENTRY_BYTES_MAX: usize = u16::MAX as usize;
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

    /// Reads the bytes that [`OutcomePool::store_outcome`] wrote.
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

/// Names an encoded outcome and its encoded [`RequestIdentity`] in an [`OutcomePool`]. It holds the lengths, so that an
/// acknowledgement does not read the bytes.
#[derive(Clone, Copy)]
pub(super) struct CachedOutcome {
    slot: Slot,
    outcome_length: u16,
    length: u16,
}

impl CachedOutcome {
    /// Fills unused elements of an array.
    pub const NONE: Self = Self {
        slot: NO_SLOT,
        outcome_length: 0,
        length: 0,
    };

    /// Returns the length of the outcome, and that of the outcome with the identity.
    #[inline(always)]
    pub fn get_lengths(self) -> (usize, usize) {
        (self.outcome_length.into(), self.length.into())
    }

    #[inline(always)]
    fn is_in_block(self) -> bool {
        usize::from(self.length) <= BLOCK_BYTES
    }
}

#[repr(align(64))]
struct Block([u8; BLOCK_BYTES]);

/// The bytes of all reply caches. Its slots are not replicated state.
#[derive(Default)]
pub(super) struct OutcomePool {
    blocks: Slab<Block>,
    long_entries: Slab<Box<[u8]>>,
}

impl OutcomePool {
    /// The two parts together must not exceed [`ENTRY_BYTES_MAX`].
    #[inline(always)]
    pub fn store_outcome(
        &mut self,
        outcome: &[u8],
        identity: RequestIdentity<'_>,
    ) -> CachedOutcome {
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
        let slot = if length <= BLOCK_BYTES {
            // It writes in place, because moving a block whose parts have just been written stalls the processor.
            let slot = self.blocks.insert(Block([0; _]));
            let Block(bytes) = &mut self.blocks[slot];
            bytes[..outcome.len()].copy_from_slice(outcome);
            bytes[outcome.len()..length].copy_from_slice(identity);
            slot
        } else {
            assert!(
                length <= ENTRY_BYTES_MAX,
                "a cache entry has {length} bytes"
            );
            self.long_entries
                .insert([outcome, identity].concat().into())
        };
        CachedOutcome {
            slot,
            outcome_length: outcome.len() as u16,
            length: length as u16,
        }
    }

    #[inline(always)]
    pub fn free_outcome(&mut self, entry: CachedOutcome) {
        if entry.is_in_block() {
            self.blocks.release(entry.slot);
        } else {
            self.long_entries[entry.slot] = Box::default();
            self.long_entries.release(entry.slot);
        }
    }

    /// Returns the encoded outcome and the encoded identity.
    pub fn get_parts(&self, entry: CachedOutcome) -> (&[u8], &[u8]) {
        let (outcome_length, length) = entry.get_lengths();
        let bytes: &[u8] = if entry.is_in_block() {
            &self.blocks[entry.slot].0
        } else {
            &self.long_entries[entry.slot]
        };
        bytes[..length].split_at(outcome_length)
    }

    pub fn prefetch_entry(&self, entry: CachedOutcome) {
        if entry.is_in_block() {
            self.blocks.prefetch(entry.slot);
        }
    }

    /// Starts loading the blocks that the next `count` outcomes will be stored in.
    #[inline(always)]
    pub fn prefetch_free_blocks(&self, count: usize) {
        self.blocks.prefetch_free_elements(count);
    }

    /// Returns the number of stored outcomes.
    pub fn get_count(&self) -> usize {
        self.blocks.get_count() + self.long_entries.get_count()
    }
}
