//! The undo log, and the changes that write it. Operations change the store only through these methods.

use kestrel_memory::{Slot, UndoQueue};
use kestrel_protocol::state_machine::{Mode, UndoMark};

use crate::book::Book;
use crate::store::{LEVEL_LIST, LevelKey, Links, Order, Owner, Store};
use crate::{ClientLimits, ClientOrderId, SelfTradePrevention, Symbol};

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
        is_post_only: bool,
        self_trade_prevention: SelfTradePrevention,
    },
    UpdateOrder {
        slot: Slot,
        client_order_id: ClientOrderId,
        open_quantity: u64,
        cumulative_quantity: u64,
    },
    RemoveListing,
    SetHalted(Slot, bool),
    SetLimits(Slot, Option<ClientLimits>),
}

impl UndoEntry {
    fn apply(self, store: &mut Store) {
        match self {
            Self::RemoveOrder(slot) => store.remove_order(slot),
            Self::InsertOrder {
                key,
                owner,
                client_order_id,
                open_quantity,
                cumulative_quantity,
                successors,
                is_post_only,
                self_trade_prevention,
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
                    is_post_only,
                    self_trade_prevention,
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
            Self::RemoveListing => store.remove_last_listing(),
            Self::SetHalted(listing, is_halted) => store.listings[listing].is_halted = is_halted,
            Self::SetLimits(account, limits) => store.accounts[account as usize].limits = limits,
        }
    }
}

/// Its length is bounded by the speculation window.
pub struct UndoLog {
    mode: Mode,
    entries: UndoQueue<UndoEntry>,
}

impl UndoLog {
    pub fn new(mode: Mode) -> Self {
        Self {
            mode,
            entries: UndoQueue::default(),
        }
    }

    #[inline(always)]
    fn record(&mut self, entry: UndoEntry) {
        if self.mode == Mode::Speculative {
            self.entries.push(entry);
        }
    }

    pub fn get_mark(&self) -> UndoMark {
        UndoMark(self.entries.get_mark())
    }

    pub fn roll_back(&mut self, mark: UndoMark, store: &mut Store) {
        while let Some(entry) = self.entries.pop_after(mark.0) {
            entry.apply(store);
        }
    }

    pub fn discard(&mut self, mark: UndoMark) {
        self.entries.discard_before(mark.0);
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
        let order = &self.store.orders[slot];
        self.undo_log.record(UndoEntry::InsertOrder {
            key: self.store.levels[order.containers[LEVEL_LIST]].key,
            owner: order.owner,
            client_order_id: order.client_order_id,
            open_quantity: order.open_quantity,
            cumulative_quantity: order.cumulative_quantity,
            successors: order.links.map(|links| links.next),
            is_post_only: order.is_post_only,
            self_trade_prevention: order.self_trade_prevention,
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

    pub(crate) fn add_listing(&mut self, symbol: Symbol) -> Slot {
        self.undo_log.record(UndoEntry::RemoveListing);
        self.store.add_listing(symbol)
    }

    pub(crate) fn set_halted(&mut self, listing: Slot, is_halted: bool) {
        let previous = std::mem::replace(&mut self.store.listings[listing].is_halted, is_halted);
        self.undo_log
            .record(UndoEntry::SetHalted(listing, previous));
    }

    pub(crate) fn set_limits(&mut self, account: Slot, limits: ClientLimits) {
        let previous = self.store.accounts[account as usize].limits.replace(limits);
        self.undo_log
            .record(UndoEntry::SetLimits(account, previous));
    }
}
