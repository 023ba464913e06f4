//! The session table and the reply caches. Its layout is explained in `journal/session-table.md`.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use kestrel_memory::{NO_SLOT, SegmentedArray, Slot, SlotIndex, prefetch_line};

use super::cache::{CachedOutcome, OutcomePool};
use super::clients::ClientIndex;
use kestrel_protocol::ids::{Epoch, RequestNumber, SessionId};
use kestrel_protocol::session_key::{SessionKey, SessionSpace};

/// Entries that fit in a [`Session`] itself. Most sessions have no more in flight.
const INLINE_ENTRY_COUNT: usize = 3;
/// The first capacity of a ring buffer. One that has not grown is freed when it is empty.
const RING_CAPACITY_MIN: usize = 8;
/// Unused entries (2 MiB) that all ring buffers together may keep. Below this limit, bursts of busy sessions cause no
/// allocation.
const SPARE_CAPACITY_MAX: usize = 1 << 18;

/// Marks a session of `SessionSpace::Lease` in its count of cached outcomes, because its cache line has no other room.
const LEASE_BIT: u32 = 1 << 31;

/// Index of a session in the table. It changes when another session is closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SessionIndex(Slot);

/// The hash of a session's key, and after [`SessionTable::prefetch_session`] the slot that most likely holds it.
#[derive(Clone, Copy)]
pub(super) struct SessionHint(u32);

impl SessionHint {
    pub const NONE: Self = Self(NO_SLOT);
}

/// One session, in one cache line.
#[repr(align(64))]
pub(super) struct Session {
    pub client: ClientIndex,
    id: SessionId,
    pub epoch: Epoch,
    /// Nonce of the `Open` that set `epoch`.
    pub nonce: u64,
    acknowledged_through: RequestNumber,
    /// The outcomes of the requests after `acknowledged_through`.
    cache: ReplyCache,
    /// It includes [`LEASE_BIT`].
    cached_count: u32,
}

const _: () = assert!(size_of::<Session>() == 64);

/// Oldest first.
enum ReplyCache {
    Inline([CachedOutcome; INLINE_ENTRY_COUNT]),
    Ring(VecDeque<CachedOutcome>),
}

impl ReplyCache {
    const EMPTY: Self = Self::Inline([CachedOutcome::NONE; _]);

    fn get_ring_capacity(&self) -> usize {
        match self {
            Self::Inline(_) => 0,
            Self::Ring(ring) => ring.capacity(),
        }
    }
}

impl Session {
    pub fn new(
        client: ClientIndex,
        key: SessionKey,
        epoch: Epoch,
        nonce: u64,
        acknowledged: RequestNumber,
    ) -> Self {
        Self {
            client,
            id: key.id,
            epoch,
            nonce,
            acknowledged_through: acknowledged,
            cache: ReplyCache::EMPTY,
            cached_count: u32::from(key.space == SessionSpace::Lease) * LEASE_BIT,
        }
    }

    #[inline(always)]
    pub fn get_key(&self) -> SessionKey {
        match self.cached_count & LEASE_BIT {
            0 => self.id.into(),
            _ => SessionSpace::Lease.to_key(self.id),
        }
    }

    pub fn get_acknowledged_through(&self) -> RequestNumber {
        self.acknowledged_through
    }

    pub fn get_next_number(&self) -> RequestNumber {
        RequestNumber(self.acknowledged_through.0 + self.get_cached_count() as u64 + 1)
    }

    pub fn get_cached_count(&self) -> usize {
        (self.cached_count & !LEASE_BIT) as usize
    }

    /// `offset` must be below [`Self::get_cached_count`].
    pub fn get_cached(&self, offset: usize) -> CachedOutcome {
        match &self.cache {
            ReplyCache::Inline(entries) => entries[..self.get_cached_count()][offset],
            ReplyCache::Ring(ring) => ring[offset],
        }
    }

    /// Moves the entries to a ring buffer of `capacity`, or inline if they fit. Returns the ring buffer's capacity.
    #[inline(never)]
    fn resize_cache(&mut self, capacity: usize) -> usize {
        let entries = (0..self.get_cached_count()).map(|offset| self.get_cached(offset));
        self.cache = if entries.len() < INLINE_ENTRY_COUNT {
            let mut inline = [CachedOutcome::NONE; _];
            (inline.iter_mut().zip(entries)).for_each(|(element, entry)| *element = entry);
            ReplyCache::Inline(inline)
        } else {
            let mut ring = VecDeque::with_capacity(capacity);
            ring.extend(entries);
            ReplyCache::Ring(ring)
        };
        self.cache.get_ring_capacity()
    }
}

#[derive(Default)]
pub(super) struct SessionTable {
    sessions: SegmentedArray<Session>,
    index: SlotIndex,
    pub outcomes: OutcomePool,
    /// Sums over all reply caches. They decide only when memory is returned, and are not replicated state.
    cache_capacity: usize,
    cache_length: usize,
}

impl SessionTable {
    pub fn get_count(&self) -> usize {
        self.sessions.get_length()
    }

    /// Iterates in an order that depends only on the executed history.
    pub fn iter_sessions(&self) -> impl Iterator<Item = &Session> {
        self.sessions.iter()
    }

    #[inline(always)]
    fn compute_hash(&self, client: ClientIndex, key: SessionKey) -> u32 {
        self.index.compute_hash(client.0.into(), key.to_bits())
    }

    #[inline(always)]
    fn holds_session(&self, slot: Slot, client: ClientIndex, key: SessionKey) -> bool {
        self.sessions
            .get(slot)
            .is_some_and(|session| session.client == client && session.get_key() == key)
    }

    pub fn find_index(&self, client: ClientIndex, key: SessionKey) -> Option<SessionIndex> {
        self.index
            .find(self.compute_hash(client, key), |slot| {
                self.holds_session(slot, client, key)
            })
            .map(SessionIndex)
    }

    /// Returns the index of a session that exists.
    pub fn get_index(&self, client: ClientIndex, key: SessionKey) -> SessionIndex {
        self.find_index(client, key)
            .expect("the client lists only existing sessions")
    }

    /// Equals [`Self::find_index`] for any `hint`.
    #[inline(always)]
    pub fn confirm_hint(
        &self,
        hint: SessionHint,
        client: ClientIndex,
        key: SessionKey,
    ) -> Option<SessionIndex> {
        if self.holds_session(hint.0, client, key) {
            Some(SessionIndex(hint.0))
        } else {
            self.find_index(client, key)
        }
    }

    #[inline(always)]
    pub fn prefetch_bucket(&self, client: ClientIndex, key: SessionKey) -> SessionHint {
        let hash = self.compute_hash(client, key);
        self.index.prefetch(hash);
        SessionHint(hash)
    }

    #[inline(always)]
    pub fn prefetch_session(&self, hint: &mut SessionHint) {
        hint.0 = self.index.guess_slot(hint.0);
        self.sessions.prefetch(hint.0);
    }

    /// Prefetches both ends of the session's ring buffer, if it has one.
    #[inline(always)]
    pub fn prefetch_cache(&self, hint: SessionHint) {
        if let Some(ReplyCache::Ring(ring)) =
            self.sessions.get(hint.0).map(|session| &session.cache)
        {
            let (front, back) = ring.as_slices();
            let last_part = if back.is_empty() { front } else { back };
            prefetch_line(front.as_ptr());
            prefetch_line(last_part.as_ptr_range().end);
        }
    }

    /// Prefetches the oldest cached outcome of the session at `index` of [`Self::iter_sessions`], if there is one.
    pub fn prefetch_outcomes(&self, index: usize) {
        if let Some(session) = self.sessions.get(index as Slot)
            && session.get_cached_count() > 0
        {
            self.outcomes.prefetch_entry(session.get_cached(0));
        }
    }

    /// Adds a session that does not exist.
    pub fn push_session(&mut self, session: Session) -> SessionIndex {
        let slot = self.get_count() as Slot;
        self.index
            .insert(self.compute_hash(session.client, session.get_key()), slot);
        self.sessions.push(session);
        SessionIndex(slot)
    }

    /// Removes the last session, which has no cached outcomes.
    pub fn pop_session(&mut self) -> Session {
        let mut session = self
            .sessions
            .pop()
            .expect("the caller knows that a session exists");
        self.index.remove(
            self.compute_hash(session.client, session.get_key()),
            self.get_count() as Slot,
        );
        self.cache_capacity -=
            std::mem::replace(&mut session.cache, ReplyCache::EMPTY).get_ring_capacity();
        session
    }

    /// Exchanges the indexes of a session and of the last one, so that removals leave no holes.
    pub fn swap_with_last(&mut self, index: SessionIndex) {
        let last_slot = self.get_count() as Slot - 1;
        if index.0 == last_slot {
            return;
        }
        for (old_slot, new_slot) in [(index.0, last_slot), (last_slot, index.0)] {
            let session = &self.sessions[old_slot];
            let hash = self.compute_hash(session.client, session.get_key());
            self.index.remove(hash, old_slot);
            self.index.insert(hash, new_slot);
        }
        let last = self.sessions.pop().expect("the table is not empty");
        let session = std::mem::replace(&mut self[index], last);
        self.sessions.push(session);
    }

    /// Consumes the number of the session's next request, whose outcome is `entry`.
    #[inline(always)]
    pub fn push_newest(&mut self, index: SessionIndex, entry: CachedOutcome) {
        let session = self.reserve_entry(index);
        let count = session.get_cached_count();
        match &mut session.cache {
            ReplyCache::Inline(entries) => entries[count] = entry,
            ReplyCache::Ring(ring) => ring.push_back(entry),
        }
        session.cached_count += 1;
    }

    /// Reverts [`Self::push_newest`].
    pub fn pop_newest(&mut self, index: SessionIndex) -> CachedOutcome {
        let session = &mut self[index];
        let entry = session.get_cached(session.get_cached_count() - 1);
        if let ReplyCache::Ring(ring) = &mut session.cache {
            ring.pop_back();
        }
        self.release_entry(index);
        entry
    }

    /// Acknowledges the oldest cached outcome. The cache must not be empty.
    #[inline(always)]
    pub fn pop_oldest(&mut self, index: SessionIndex) -> CachedOutcome {
        let session = &mut self[index];
        session.acknowledged_through.0 += 1;
        let entry = match &mut session.cache {
            ReplyCache::Inline(entries) => {
                let oldest = entries[0];
                entries.copy_within(1.., 0);
                oldest
            }
            ReplyCache::Ring(ring) => ring
                .pop_front()
                .expect("only executed requests are acknowledged"),
        };
        self.release_entry(index);
        entry
    }

    /// Reverts [`Self::pop_oldest`].
    pub fn push_oldest(&mut self, index: SessionIndex, entry: CachedOutcome) {
        let session = self.reserve_entry(index);
        session.acknowledged_through.0 -= 1;
        match &mut session.cache {
            ReplyCache::Inline(entries) => {
                entries.rotate_right(1);
                entries[0] = entry;
            }
            ReplyCache::Ring(ring) => ring.push_front(entry),
        }
        session.cached_count += 1;
    }

    /// Ensures capacity for one more entry.
    #[inline(always)]
    fn reserve_entry(&mut self, index: SessionIndex) -> &mut Session {
        self.cache_length += 1;
        let session = &mut self.sessions[index.0];
        let capacity = session.cache.get_ring_capacity();
        if session.get_cached_count() == capacity.max(INLINE_ENTRY_COUNT) {
            self.cache_capacity +=
                session.resize_cache(RING_CAPACITY_MIN.max(2 * capacity)) - capacity;
        }
        session
    }

    /// Accounts for a removed entry, and shrinks a sparse cache if the table holds too much unused capacity.
    #[inline(always)]
    fn release_entry(&mut self, index: SessionIndex) {
        self.cache_length -= 1;
        let session = &mut self.sessions[index.0];
        session.cached_count -= 1;

        let capacity = session.cache.get_ring_capacity();
        let is_sparse = self.cache_capacity > 2 * self.cache_length + SPARE_CAPACITY_MAX;
        let count = session.get_cached_count();
        if (capacity == RING_CAPACITY_MIN && count == 0) || (is_sparse && count < capacity / 4) {
            self.cache_capacity -= capacity - session.resize_cache(capacity / 2);
        }
    }
}

impl Index<SessionIndex> for SessionTable {
    type Output = Session;

    #[inline(always)]
    fn index(&self, index: SessionIndex) -> &Session {
        &self.sessions[index.0]
    }
}

impl IndexMut<SessionIndex> for SessionTable {
    #[inline(always)]
    fn index_mut(&mut self, index: SessionIndex) -> &mut Session {
        &mut self.sessions[index.0]
    }
}
