//! The session table and the reply caches. Its layout is explained in `journal/session-table.md`.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use kestrel_memory::{NO_SLOT, SegmentedArray, Slot, SlotIndex, prefetch_line};

use super::cache::CachedOutcome;
use super::clients::ClientIndex;
use crate::ids::{Epoch, RequestNumber, SessionId};

/// Entries by which a busy session prefetches ahead in its reply cache.
const PREFETCH_DISTANCE: usize = 4;
/// Capacity that a reply cache always keeps.
const RETAINED_CAPACITY: usize = 4;
/// Unused entries (16 MiB) that all reply caches together may keep beyond [`RETAINED_CAPACITY`]. Below this limit,
/// bursts of busy sessions cause no allocation.
const SPARE_CAPACITY_MAX: usize = 1 << 18;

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
    pub id: SessionId,
    pub epoch: Epoch,
    /// Nonce of the `Open` that set `epoch`.
    pub nonce: u64,
    acknowledged_through: RequestNumber,
    /// The outcomes of the requests after `acknowledged_through`.
    cache: VecDeque<CachedOutcome>,
}

impl Session {
    pub fn new(
        client: ClientIndex,
        id: SessionId,
        epoch: Epoch,
        nonce: u64,
        acknowledged: RequestNumber,
    ) -> Self {
        Self {
            client,
            id,
            epoch,
            nonce,
            acknowledged_through: acknowledged,
            cache: VecDeque::new(),
        }
    }

    pub fn get_acknowledged_through(&self) -> RequestNumber {
        self.acknowledged_through
    }

    pub fn get_next_number(&self) -> RequestNumber {
        RequestNumber(self.acknowledged_through.0 + self.cache.len() as u64 + 1)
    }

    pub fn get_cache(&self) -> &VecDeque<CachedOutcome> {
        &self.cache
    }
}

#[derive(Default)]
pub(super) struct SessionTable {
    sessions: SegmentedArray<Session>,
    index: SlotIndex,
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
    fn compute_hash(&self, client: ClientIndex, id: SessionId) -> u32 {
        self.index.compute_hash(client.0.into(), id.0.into())
    }

    #[inline(always)]
    fn holds_session(&self, slot: Slot, client: ClientIndex, id: SessionId) -> bool {
        self.sessions
            .get(slot)
            .is_some_and(|session| session.client == client && session.id == id)
    }

    pub fn find_index(&self, client: ClientIndex, id: SessionId) -> Option<SessionIndex> {
        self.index
            .find(self.compute_hash(client, id), |slot| {
                self.holds_session(slot, client, id)
            })
            .map(SessionIndex)
    }

    /// Returns the index of a session that exists.
    pub fn get_index(&self, client: ClientIndex, id: SessionId) -> SessionIndex {
        self.find_index(client, id)
            .expect("the client lists only existing sessions")
    }

    /// Equals [`Self::find_index`] for any `hint`.
    #[inline(always)]
    pub fn confirm_hint(
        &self,
        hint: SessionHint,
        client: ClientIndex,
        id: SessionId,
    ) -> Option<SessionIndex> {
        if self.holds_session(hint.0, client, id) {
            Some(SessionIndex(hint.0))
        } else {
            self.find_index(client, id)
        }
    }

    #[inline(always)]
    pub fn prefetch_bucket(&self, client: ClientIndex, id: SessionId) -> SessionHint {
        let hash = self.compute_hash(client, id);
        self.index.prefetch(hash);
        SessionHint(hash)
    }

    #[inline(always)]
    pub fn prefetch_session(&self, hint: &mut SessionHint) {
        hint.0 = self.index.guess_slot(hint.0);
        self.sessions.prefetch(hint.0);
    }

    /// Prefetches the oldest cached outcome and the next free entry, which the next request usually releases and writes.
    #[inline(always)]
    pub fn prefetch_cache(&self, hint: SessionHint) {
        if let Some(session) = self.sessions.get(hint.0) {
            // The free entry follows one of the ring buffer's two parts. An entry can span two cache lines.
            let (front, back) = session.cache.as_slices();
            for entry in [
                front.as_ptr(),
                front.as_ptr_range().end,
                back.as_ptr_range().end,
            ] {
                prefetch_line(entry);
                prefetch_line(entry.wrapping_add(1).wrapping_byte_sub(1));
            }
        }
    }

    /// Adds a session that does not exist.
    pub fn push_session(&mut self, session: Session) -> SessionIndex {
        let slot = self.get_count() as Slot;
        self.index
            .insert(self.compute_hash(session.client, session.id), slot);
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
            self.compute_hash(session.client, session.id),
            self.get_count() as Slot,
        );
        self.cache_capacity -= std::mem::take(&mut session.cache).capacity();
        session
    }

    /// Exchanges the indexes of a session and of the last one, so that removals leave no holes.
    pub fn swap_with_last(&mut self, index: SessionIndex) {
        let last_slot = self.get_count() as Slot - 1;
        if index.0 == last_slot {
            return;
        }
        for (old_slot, new_slot) in [(index.0, last_slot), (last_slot, index.0)] {
            let Session { client, id, .. } = self.sessions[old_slot];
            let hash = self.compute_hash(client, id);
            self.index.remove(hash, old_slot);
            self.index.insert(hash, new_slot);
        }
        let last = self.sessions.pop().expect("the table is not empty");
        let session = std::mem::replace(&mut self[index], last);
        self.sessions.push(session);
    }

    /// Consumes the number of the session's next request, and returns the empty entry for its outcome.
    #[inline(always)]
    pub fn push_newest(&mut self, index: SessionIndex) -> &mut CachedOutcome {
        let cache = &mut self.reserve_entry(index).cache;
        let is_busy = cache.capacity() > PREFETCH_DISTANCE;
        let entry = cache.push_back_mut(CachedOutcome::EMPTY);
        if is_busy {
            prefetch_line(std::ptr::from_ref(entry).wrapping_add(PREFETCH_DISTANCE));
        }
        entry
    }

    /// Reverts [`Self::push_newest`].
    pub fn pop_newest(&mut self, index: SessionIndex) -> CachedOutcome {
        let outcome = self[index]
            .cache
            .pop_back()
            .expect("each undo entry matches one cached outcome");
        self.release_entry(index);
        outcome
    }

    /// Acknowledges the oldest cached outcome. The cache must not be empty.
    #[inline(always)]
    pub fn pop_oldest(&mut self, index: SessionIndex) -> CachedOutcome {
        let session = &mut self[index];
        session.acknowledged_through.0 += 1;
        if let Some(later) = session.cache.get(PREFETCH_DISTANCE) {
            prefetch_line(std::ptr::from_ref(later));
        }
        let outcome = session
            .cache
            .pop_front()
            .expect("only executed requests are acknowledged");
        self.release_entry(index);
        outcome
    }

    /// Reverts [`Self::pop_oldest`].
    pub fn push_oldest(&mut self, index: SessionIndex, outcome: CachedOutcome) {
        let session = self.reserve_entry(index);
        session.acknowledged_through.0 -= 1;
        session.cache.push_front(outcome);
    }

    /// Makes room for one entry. Capacity starts at 1, because most sessions have one request in flight.
    #[inline(always)]
    fn reserve_entry(&mut self, index: SessionIndex) -> &mut Session {
        self.cache_length += 1;
        let cache = &mut self[index].cache;
        let capacity = cache.capacity();
        if cache.len() == capacity {
            cache.reserve_exact(capacity.max(1));
            self.cache_capacity += cache.capacity() - capacity;
        }
        &mut self[index]
    }

    /// Accounts for a removed entry, and shrinks a sparse cache if the table holds too much unused capacity.
    #[inline(always)]
    fn release_entry(&mut self, index: SessionIndex) {
        self.cache_length -= 1;
        if self.cache_capacity
            <= 2 * self.cache_length + RETAINED_CAPACITY * self.get_count() + SPARE_CAPACITY_MAX
        {
            return;
        }
        let cache = &mut self[index].cache;
        let capacity = cache.capacity();
        if capacity > RETAINED_CAPACITY && cache.len() <= capacity / 4 {
            cache.shrink_to(RETAINED_CAPACITY.max(capacity / 2));
            self.cache_capacity -= capacity - cache.capacity();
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
