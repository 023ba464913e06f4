//! What each client and each firm holds in the book, and their limits.

use std::cell::Cell;
use std::collections::BTreeSet;

use kestrel_memory::{NO_SLOT, Slab, Slot, SlotIndex};
use kestrel_protocol::cluster::REPLICA_COUNT_MAX;
use kestrel_protocol::ids::{ClientId, SessionId};
use kestrel_protocol::quota::{BookUsage, Quotas};

use crate::ClientLimits;
use crate::firm_counts::FirmIndex;

/// The state of one client. It exists only while it differs from a new one. An order reads only its first cache line.
#[repr(C, align(128))]
pub struct Account {
    /// `None` marks a free slot.
    pub client: Option<ClientId>,
    pub order_count: u32,
    pub tag_bytes: u64,
    /// `None` until the firm sets limits.
    pub limits: Option<ClientLimits>,
    /// `None` is unlimited.
    pub quotas: Option<Box<Quotas>>,
    /// The sessions that have orders.
    pub sessions: BTreeSet<SessionId>,
}

impl Account {
    const UNUSED: Self = Self {
        client: None,
        order_count: 0,
        tag_bytes: 0,
        limits: None,
        quotas: None,
        sessions: BTreeSet::new(),
    };

    #[inline(always)]
    pub fn get_quotas(&self) -> &Quotas {
        self.quotas.as_deref().unwrap_or(&Quotas::UNLIMITED)
    }

    fn is_unused(&self) -> bool {
        self.sessions.is_empty()
            && self.tag_bytes == 0
            && self.limits.is_none()
            && self.quotas.is_none()
    }
}

#[derive(Clone, Copy)]
pub struct FirmAccount {
    pub usage: BookUsage,
    pub quotas: Quotas,
    pub tagged_order_count: u32,
    pub note_count: u32,
}

/// Its slots are not replicated state.
pub struct Accounts {
    pub clients: Slab<Account>,
    index: SlotIndex,
    /// The slot that was found last. The requests of an envelope have one client.
    recent_slot: Cell<Slot>,
    firms: [FirmAccount; REPLICA_COUNT_MAX],
}

impl Default for Accounts {
    fn default() -> Self {
        let firm = FirmAccount {
            usage: BookUsage::default(),
            quotas: Quotas::UNLIMITED,
            tagged_order_count: 0,
            note_count: 0,
        };
        Self {
            clients: Slab::default(),
            index: SlotIndex::default(),
            recent_slot: Cell::new(NO_SLOT),
            firms: [firm; _],
        }
    }
}

impl Accounts {
    #[inline(always)]
    pub fn get_firm(&self, firm: FirmIndex) -> &FirmAccount {
        &self.firms[usize::from(firm)]
    }

    #[inline(always)]
    pub fn get_firm_mut(&mut self, firm: FirmIndex) -> &mut FirmAccount {
        &mut self.firms[usize::from(firm)]
    }

    #[inline(always)]
    fn hash_client(&self, client: ClientId) -> u32 {
        self.index.compute_hash(client.0.into(), 0)
    }

    /// Returns [`NO_SLOT`] for a client without an account.
    #[inline(always)]
    pub fn find_slot(&self, client: ClientId) -> Slot {
        let is_match = |slot| self.get_account(slot).client == Some(client);
        if !is_match(self.recent_slot.get()) {
            let slot = self.index.find(self.hash_client(client), is_match);
            self.recent_slot.set(slot.unwrap_or(NO_SLOT));
        }
        self.recent_slot.get()
    }

    #[inline(always)]
    pub fn prefetch_account(&self, client: ClientId) {
        self.clients
            .prefetch(self.index.guess_slot(self.hash_client(client)));
    }

    /// Returns a new client's account for [`NO_SLOT`].
    #[inline(always)]
    pub fn get_account(&self, slot: Slot) -> &Account {
        static UNUSED: Account = Account::UNUSED;
        self.clients.get(slot).unwrap_or(&UNUSED)
    }

    #[inline(always)]
    pub fn find_account(&self, client: ClientId) -> &Account {
        self.get_account(self.find_slot(client))
    }

    /// Applies `update` to the account of `client`, which it creates or frees as needed. Returns the account's slot.
    pub fn update_account(&mut self, client: ClientId, update: impl FnOnce(&mut Account)) -> Slot {
        let hash = self.hash_client(client);
        let mut slot = self.find_slot(client);
        if slot == NO_SLOT {
            slot = self.clients.insert(Account {
                client: Some(client),
                ..Account::UNUSED
            });
            self.index.insert(hash, slot);
        }

        update(&mut self.clients[slot]);
        if !self.clients[slot].is_unused() {
            return slot;
        }
        self.clients[slot] = Account::UNUSED;
        self.clients.release(slot);
        self.index.remove(hash, slot);
        NO_SLOT
    }

    /// Accounts for a tag or a note whose length changes from `previous_length` to `length`.
    pub fn resize_tag(
        &mut self,
        (firm, client): (FirmIndex, ClientId),
        previous_length: usize,
        length: usize,
    ) {
        let resize = |total: &mut u64| *total = *total + length as u64 - previous_length as u64;
        resize(&mut self.get_firm_mut(firm).usage.tag_bytes);
        self.update_account(client, |account| resize(&mut account.tag_bytes));
    }
}
