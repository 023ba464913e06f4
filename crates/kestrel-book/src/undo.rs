//! The undo log, and the changes that write it. Operations change the store only through these methods.

use std::collections::VecDeque;

use kestrel_memory::{NO_SLOT, Slot, UndoQueue};
use kestrel_protocol::ids::{ClientId, RulesVersion};
use kestrel_protocol::state_machine::{Mode, UndoMark};

use crate::book::Book;
use crate::firm_counts::FirmIndex;
use crate::leases::NoteKey;
use crate::market::{Expiry, ExpiryListKey, MarketChange};
use crate::session_names::{NameClaim, NameKey};
use crate::store::{LEVEL_LIST, LevelKey, Links, Order, OrderFlags, Owner, Store};
use crate::summaries::SummaryRecord;
use crate::{
    Annotation, ClientLimits, ClientOrderId, ClientTag, Lease, OrderCursor, OrderSummary,
    SelfTradePrevention, Symbol,
};

/// The inverse of one change.
enum UndoEntry {
    RemoveOrder(Slot),
    InsertOrder {
        key: LevelKey,
        owner: Owner,
        client_order_id: ClientOrderId,
        open_quantity: u64,
        cumulative_quantity: u64,
        successors: [Slot; 2],
        flags: OrderFlags,
        self_trade_prevention: SelfTradePrevention,
        firm: FirmIndex,
    },
    UpdateOrder {
        slot: Slot,
        client_order_id: ClientOrderId,
        open_quantity: u64,
        cumulative_quantity: u64,
    },
    RemoveListing(Slot),
    AddListing(Symbol),
    SetRulesVersion(RulesVersion),
    SetHalted(Slot, bool),
    SetLimits(ClientId, Option<ClientLimits>),
    SetFlags(Slot, OrderFlags),
    LinkExpiry {
        slot: Slot,
        key: ExpiryListKey,
        next: Slot,
    },
    UnlinkExpiry(Slot),
    SetCursor(Slot, Option<OrderCursor>),
    FreeCursorIndex,
    SetSummary(Slot, SummaryRecord),
    /// Stands for the last [`OwningEntry`].
    Owning,
}

/// The inverse of a change that can own heap memory. These have their own queue, so that discarding an [`UndoEntry`]
/// runs no destructor.
enum OwningEntry {
    Annotation(Slot, Option<Annotation>),
    Lease(ClientId, Option<Lease>),
    Note(NoteKey, Option<ClientTag>),
    NameClaim(NameKey, Option<NameClaim>),
    Market(MarketChange),
    EndedMarks(Vec<Slot>),
}

impl OwningEntry {
    fn apply(self, store: &mut Store) {
        match self {
            Self::Annotation(slot, annotation) => drop(store.set_annotation(slot, annotation)),
            Self::Lease(client, lease) => drop(store.leases.set_lease(client, lease)),
            Self::Note(key, note) => drop(store.set_note(key, note)),
            Self::NameClaim(key, claim) => _ = store.session_names.set_claim(key, claim),
            Self::Market(change) => drop(store.market.apply_change(change)),
            Self::EndedMarks(slots) => {
                (slots.into_iter()).for_each(|slot| store.set_ended_mark(slot, false));
            }
        }
    }
}

impl UndoEntry {
    fn apply(self, store: &mut Store, owning_entries: &mut VecDeque<(u64, OwningEntry)>) {
        match self {
            Self::RemoveOrder(slot) => store.remove_order(slot),
            Self::InsertOrder {
                key,
                owner,
                client_order_id,
                open_quantity,
                cumulative_quantity,
                successors,
                flags,
                self_trade_prevention,
                firm,
            } => {
                let order = Order {
                    client_order_id,
                    open_quantity,
                    cumulative_quantity,
                    owner,
                    links: successors.map(|next| Links {
                        previous: next,
                        next,
                    }),
                    flags,
                    self_trade_prevention,
                    firm,
                    ..Order::UNLINKED
                };
                store.insert_order(order, key);
            }
            Self::UpdateOrder {
                slot,
                client_order_id,
                open_quantity,
                cumulative_quantity,
            } => {
                store.update_order(slot, client_order_id, open_quantity, cumulative_quantity);
            }
            Self::RemoveListing(slot) => store.remove_listing(slot),
            Self::AddListing(symbol) => drop(store.add_listing(symbol)),
            Self::SetRulesVersion(version) => store.rules_version = version,
            Self::SetHalted(listing, is_halted) => store.listings[listing].is_halted = is_halted,
            Self::SetLimits(client, limits) => {
                store
                    .accounts
                    .update_account(client, |account| account.limits = limits);
            }
            Self::SetFlags(slot, flags) => store.orders[slot].flags = flags,
            Self::LinkExpiry { slot, key, next } => store.link_expiry(slot, key, next),
            Self::UnlinkExpiry(slot) => drop(store.unlink_expiry(slot)),
            Self::SetCursor(slot, cursor) => drop(store.set_cursor(slot, cursor)),
            Self::SetSummary(slot, record) => _ = store.set_summary(slot, record),
            Self::FreeCursorIndex => store.cursors.issued_count -= 1,
            Self::Owning => {
                let (_, entry) = owning_entries
                    .pop_back()
                    .expect("record_owning pushed both");
                entry.apply(store);
            }
        }
    }
}

/// Its length is bounded by the speculation window.
pub struct UndoLog {
    mode: Mode,
    entries: UndoQueue<UndoEntry>,
    /// Each with the mark of its [`UndoEntry::Owning`].
    owning_entries: VecDeque<(u64, OwningEntry)>,
}

impl UndoLog {
    pub fn new(mode: Mode) -> Self {
        Self {
            mode,
            entries: UndoQueue::default(),
            owning_entries: VecDeque::new(),
        }
    }

    #[inline(always)]
    fn record(&mut self, entry: UndoEntry) {
        if self.mode == Mode::Speculative {
            self.entries.push(entry);
        }
    }

    fn record_owning(&mut self, entry: OwningEntry) {
        if self.mode == Mode::Speculative {
            self.owning_entries
                .push_back((self.entries.get_mark(), entry));
            self.entries.push(UndoEntry::Owning);
        }
    }

    pub fn record_ended_marks(&mut self, slots: Vec<Slot>) {
        self.record_owning(OwningEntry::EndedMarks(slots));
    }

    pub fn get_mark(&self) -> UndoMark {
        UndoMark(self.entries.get_mark())
    }

    pub fn roll_back(&mut self, mark: UndoMark, store: &mut Store) {
        while let Some(entry) = self.entries.pop_after(mark.0) {
            store.market.skip_index.clear();
            entry.apply(store, &mut self.owning_entries);
        }
        store.emptied_listings.clear();
        store.market.may_have_backlog = true;
    }

    pub fn discard(&mut self, mark: UndoMark) {
        self.entries.discard_before(mark.0);

        let discarded_count = self
            .owning_entries
            .partition_point(|(entry_mark, _)| *entry_mark < mark.0);
        self.owning_entries.drain(..discarded_count);
    }
}

impl Book {
    #[inline]
    pub(crate) fn insert_order(&mut self, order: Order, key: LevelKey) -> Slot {
        let slot = self.store.insert_order(order, key);
        self.undo_log.record(UndoEntry::RemoveOrder(slot));
        slot
    }

    #[inline]
    pub(crate) fn remove_order(&mut self, slot: Slot) {
        if self.store.orders[slot].has_tag {
            self.set_annotation(slot, None);
        }
        if self.store.orders[slot]
            .flags
            .contains(OrderFlags::HAS_EXPIRY)
        {
            self.unlink_expiry(slot);
        }
        if self.store.find_cursor(slot).is_some() {
            self.set_cursor(slot, None);
        }

        let order = &self.store.orders[slot];
        self.undo_log.record(UndoEntry::InsertOrder {
            key: self.store.levels[order.containers[LEVEL_LIST]].get_key(),
            owner: order.owner,
            client_order_id: order.client_order_id,
            open_quantity: order.open_quantity,
            cumulative_quantity: order.cumulative_quantity,
            successors: order.links.map(|links| links.next),
            flags: order.flags,
            self_trade_prevention: order.self_trade_prevention,
            firm: order.firm,
        });
        self.store.remove_order(slot);
    }

    #[inline]
    pub(crate) fn update_order(
        &mut self,
        slot: Slot,
        id: ClientOrderId,
        open: u64,
        cumulative: u64,
    ) {
        let Order {
            client_order_id,
            open_quantity,
            cumulative_quantity,
            ..
        } = self.store.orders[slot];
        self.undo_log.record(UndoEntry::UpdateOrder {
            slot,
            client_order_id,
            open_quantity,
            cumulative_quantity,
        });
        self.store.update_order(slot, id, open, cumulative);
    }

    #[cold]
    pub(crate) fn set_annotation(&mut self, slot: Slot, annotation: Option<Annotation>) {
        let previous = self.store.set_annotation(slot, annotation);
        self.undo_log
            .record_owning(OwningEntry::Annotation(slot, previous));
    }

    /// `summary` is `None` under the rules that have none.
    #[inline]
    pub(crate) fn set_summary(&mut self, slot: Slot, summary: Option<OrderSummary>) {
        if let Some(summary) = summary {
            let previous = self.store.set_summary(slot, summary.into());
            self.undo_log.record(UndoEntry::SetSummary(slot, previous));
        }
    }

    pub(crate) fn set_post_only(&mut self, slot: Slot, is_post_only: bool) {
        self.store.save_images(|_| [slot]);
        let flags = &mut self.store.orders[slot].flags;
        self.undo_log.record(UndoEntry::SetFlags(slot, *flags));
        flags.set(OrderFlags::POST_ONLY, is_post_only);
    }

    #[inline(never)]
    pub(crate) fn link_expiry(&mut self, slot: Slot, expiry: Expiry) {
        let client = self.store.orders[slot].owner.client;
        let client = (self.store.rules_version >= RulesVersion::V4).then_some(client);
        self.store.link_expiry(slot, (expiry, client), NO_SLOT);
        self.undo_log.record(UndoEntry::UnlinkExpiry(slot));
    }

    #[inline(never)]
    pub(crate) fn unlink_expiry(&mut self, slot: Slot) {
        let (key, next) = self.store.unlink_expiry(slot);
        self.undo_log
            .record(UndoEntry::LinkExpiry { slot, key, next });
    }

    #[cold]
    pub(crate) fn set_cursor(&mut self, slot: Slot, cursor: Option<OrderCursor>) {
        let previous = self.store.set_cursor(slot, cursor);
        self.undo_log.record(UndoEntry::SetCursor(slot, previous));
    }

    pub(crate) fn allocate_cursor_index(&mut self) -> u64 {
        let index = self.store.cursors.issued_count;
        self.store.cursors.issued_count = index.saturating_add(1);
        self.undo_log.record(UndoEntry::FreeCursorIndex);
        index
    }

    pub(crate) fn change_market(&mut self, change: MarketChange) {
        self.store.note_endings(&change);
        let inverse = self.store.market.apply_change(change);
        self.undo_log.record_owning(OwningEntry::Market(inverse));
    }

    pub(crate) fn set_lease(&mut self, client: ClientId, lease: Option<Lease>) {
        let previous = self.store.leases.set_lease(client, lease);
        self.undo_log
            .record_owning(OwningEntry::Lease(client, previous));
    }

    pub(crate) fn set_note(&mut self, key: NoteKey, note: Option<ClientTag>) {
        let previous = self.store.set_note(key, note);
        self.undo_log
            .record_owning(OwningEntry::Note(key, previous));
    }

    pub(crate) fn set_name_claim(&mut self, key: NameKey, claim: Option<NameClaim>) {
        let previous = self.store.session_names.set_claim(key, claim);
        self.undo_log
            .record_owning(OwningEntry::NameClaim(key, previous));
    }

    pub(crate) fn add_listing(&mut self, symbol: Symbol) -> Slot {
        let slot = self.store.add_listing(symbol);
        self.undo_log.record(UndoEntry::RemoveListing(slot));
        slot
    }

    pub(crate) fn remove_listing(&mut self, slot: Slot) {
        let symbol = self.store.listings[slot].symbol;
        self.store.remove_listing(slot);
        self.undo_log.record(UndoEntry::AddListing(symbol));
    }

    pub(crate) fn set_rules_version(&mut self, version: RulesVersion) {
        let previous = std::mem::replace(&mut self.store.rules_version, version);
        self.undo_log.record(UndoEntry::SetRulesVersion(previous));
    }

    pub(crate) fn set_halted(&mut self, listing: Slot, is_halted: bool) {
        let previous = std::mem::replace(&mut self.store.listings[listing].is_halted, is_halted);
        self.undo_log
            .record(UndoEntry::SetHalted(listing, previous));
    }

    pub(crate) fn set_limits(&mut self, client: ClientId, limits: Option<ClientLimits>) {
        let previous = self.store.accounts.find_account(client).limits;
        self.store
            .accounts
            .update_account(client, |account| account.limits = limits);
        self.undo_log.record(UndoEntry::SetLimits(client, previous));
    }
}
