//! The records of the book and the primitives that keep their links, totals and indexes consistent.
//!
//! Each order is in two doubly linked lists: the queue of its price level, and the list of its session. Levels and
//! sessions exist only while they have orders. Nothing here checks trading rules or writes the undo log.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_memory::{NO_SLOT, SegmentedArray, Slab, Slot, SlotIndex};
use kestrel_protocol::ids::{ClientId, SessionId};

use crate::annotations::{Annotations, FirmAnnotation};
use crate::leases::Leases;
use crate::spans::Spans;
use crate::{ClientLimits, ClientOrderId, DepthLevel, Price, SelfTradePrevention, Side, Symbol};

/// Maps prices to numbers that ascend from the best price of `side` to the worst.
#[inline]
pub fn compute_rank(side: Side, price: Price) -> u64 {
    match side {
        Side::Buy => !price.0,
        Side::Sell => price.0,
    }
}

/// A session, named across clients.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Owner {
    pub client: ClientId,
    pub session: SessionId,
}

impl Owner {
    #[inline]
    pub fn to_word(self) -> u64 {
        u64::from(self.client.0) << 32 | u64::from(self.session.0)
    }
}

/// The neighbours of an order in one list.
#[derive(Clone, Copy)]
pub struct Links {
    pub previous: Slot,
    pub next: Slot,
}

/// The first and last order of one list.
#[derive(Clone, Copy)]
pub struct Ends {
    pub first: Slot,
    pub last: Slot,
}

const NO_ENDS: Ends = Ends {
    first: NO_SLOT,
    last: NO_SLOT,
};

/// Selects the queue of an order's level in [`Order::links`] and [`Order::containers`].
pub const LEVEL_LIST: usize = 0;
/// Selects the list of an order's session.
pub const SESSION_LIST: usize = 1;

/// A resting order, in one cache line.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct Order {
    pub client_order_id: ClientOrderId,
    /// 0 marks a free slot.
    pub open_quantity: u64,
    pub cumulative_quantity: u64,
    pub owner: Owner,
    pub links: [Links; 2],
    /// The slots of its level and its session.
    pub containers: [Slot; 2],
    /// The hash of `owner` and `client_order_id`.
    pub hash: u32,
    pub is_post_only: bool,
    pub self_trade_prevention: SelfTradePrevention,
    /// Whether [`Store::annotations`] has an entry for its slot.
    pub has_tag: bool,
}

const _: () = assert!(size_of::<Order>() == 64);

impl Order {
    /// An order without quantity that is in no list.
    pub const UNLINKED: Self = Self {
        client_order_id: ClientOrderId(0),
        open_quantity: 0,
        cumulative_quantity: 0,
        owner: Owner {
            client: ClientId(0),
            session: SessionId(0),
        },
        links: [Links {
            previous: NO_SLOT,
            next: NO_SLOT,
        }; 2],
        containers: [NO_SLOT; 2],
        hash: 0,
        is_post_only: false,
        self_trade_prevention: SelfTradePrevention::Off,
        has_tag: false,
    };
}

/// Identifies a price level.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct LevelKey {
    pub symbol: Symbol,
    pub price: Price,
    pub side: Side,
}

#[repr(align(64))]
pub struct Level {
    pub quantity: u128,
    pub key: LevelKey,
    pub listing: Slot,
    pub order_count: u32,
    pub queue: Ends,
}

impl Level {
    pub fn get_totals(&self) -> DepthLevel {
        DepthLevel {
            price: self.key.price,
            quantity: self.quantity,
            order_count: self.order_count,
        }
    }
}

#[repr(align(32))]
pub struct Session {
    pub owner: Owner,
    pub account: Slot,
    pub orders: Ends,
}

const NO_BEST: (u64, Slot) = (u64::MAX, NO_SLOT);

/// A listed symbol. The fields before `ladders` are all that most orders read, and share the first cache line.
#[repr(C, align(128))]
pub struct Listing {
    pub symbol: Symbol,
    pub is_halted: bool,
    /// For each [`Side`], the first entry of its ladder, or [`NO_BEST`].
    best: [(u64, Slot); 2],
    /// For each [`Side`], the level slots by rank. They are used only when a level is created or removed, and by reads.
    pub ladders: [BTreeMap<u64, Slot>; 2],
}

impl Listing {
    /// Returns the best level of `side` if its rank is at most `limit_rank`.
    #[inline(always)]
    pub fn get_best_within(&self, side: Side, limit_rank: u64) -> Option<Slot> {
        let (rank, slot) = self.best[side as usize];
        (rank <= limit_rank && slot != NO_SLOT).then_some(slot)
    }
}

/// The state of one client. It is created on first use and never removed.
pub struct Account {
    pub client: ClientId,
    pub order_count: u32,
    /// `None` until the firm sets limits.
    pub limits: Option<ClientLimits>,
    /// The sessions that have orders.
    pub sessions: BTreeSet<SessionId>,
}

#[derive(Default)]
pub struct Store {
    pub orders: Slab<Order>,
    pub order_index: SlotIndex,
    pub levels: Slab<Level>,
    pub level_index: SlotIndex,
    pub sessions: Slab<Session>,
    pub session_index: SlotIndex,
    pub listings: SegmentedArray<Listing>,
    pub listing_index: SlotIndex,
    pub accounts: Vec<Account>,
    pub account_index: SlotIndex,
    /// The account that was used last. The requests of an envelope share it.
    recent_account: Slot,
    pub spans: Spans,
    pub annotations: Annotations,
    pub leases: Leases,
}

impl Store {
    #[inline(always)]
    pub fn hash_order(&self, owner: Owner, client_order_id: ClientOrderId) -> u32 {
        self.order_index
            .compute_hash(client_order_id.0, owner.to_word())
    }

    #[inline]
    pub fn hash_level(&self, key: LevelKey) -> u32 {
        // The high bit of an ASCII symbol is free for the side.
        self.level_index.compute_hash(
            key.price.0,
            u64::from_le_bytes(key.symbol.to_bytes()) | (key.side as u64) << 63,
        )
    }

    #[inline]
    pub fn hash_session(&self, owner: Owner) -> u32 {
        self.session_index.compute_hash(owner.to_word(), 0)
    }

    #[inline]
    pub fn hash_listing(&self, symbol: Symbol) -> u32 {
        self.listing_index
            .compute_hash(u64::from_le_bytes(symbol.to_bytes()), 0)
    }

    #[inline(always)]
    pub fn find_order(&self, owner: Owner, client_order_id: ClientOrderId) -> Option<Slot> {
        self.order_index
            .find(self.hash_order(owner, client_order_id), |slot| {
                let order = &self.orders[slot];
                order.client_order_id == client_order_id && order.owner == owner
            })
    }

    #[inline]
    pub fn find_level(&self, key: LevelKey) -> Option<Slot> {
        self.level_index
            .find(self.hash_level(key), |slot| self.levels[slot].key == key)
    }

    #[inline]
    pub fn find_session(&self, owner: Owner) -> Option<Slot> {
        self.session_index.find(self.hash_session(owner), |slot| {
            self.sessions[slot].owner == owner
        })
    }

    #[inline]
    pub fn find_listing(&self, symbol: Symbol) -> Option<Slot> {
        self.listing_index.find(self.hash_listing(symbol), |slot| {
            self.listings[slot].symbol == symbol
        })
    }

    #[inline(always)]
    pub fn find_or_add_account(&mut self, client: ClientId) -> Slot {
        if self
            .accounts
            .get(self.recent_account as usize)
            .is_none_or(|account| account.client != client)
        {
            self.recent_account = self.look_up_or_add_account(client);
        }
        self.recent_account
    }

    fn look_up_or_add_account(&mut self, client: ClientId) -> Slot {
        let hash = self.account_index.compute_hash(client.0.into(), 0);
        self.account_index
            .find(hash, |slot| self.accounts[slot as usize].client == client)
            .unwrap_or_else(|| {
                let slot = self.accounts.len() as Slot;
                self.accounts.push(Account {
                    client,
                    order_count: 0,
                    limits: None,
                    sessions: BTreeSet::new(),
                });
                self.account_index.insert(hash, slot);
                slot
            })
    }

    pub fn add_listing(&mut self, symbol: Symbol) -> Slot {
        let slot = self.listings.get_length() as Slot;
        self.listings.push(Listing {
            symbol,
            is_halted: false,
            best: [NO_BEST; 2],
            ladders: Default::default(),
        });
        self.listing_index.insert(self.hash_listing(symbol), slot);
        slot
    }

    /// Reverts the latest [`Self::add_listing`].
    pub fn remove_last_listing(&mut self) {
        let listing = self.listings.pop().expect("a listing was added");
        self.listing_index.remove(
            self.hash_listing(listing.symbol),
            self.listings.get_length() as Slot,
        );
    }

    /// Adds an empty level of a listed symbol.
    pub fn add_level(&mut self, key: LevelKey) -> Slot {
        let listing = self
            .find_listing(key.symbol)
            .expect("the level's symbol is listed");
        let slot = self.levels.insert(Level {
            quantity: 0,
            key,
            listing,
            order_count: 0,
            queue: NO_ENDS,
        });
        self.level_index.insert(self.hash_level(key), slot);
        let (listing, side, rank) = (
            &mut self.listings[listing],
            key.side as usize,
            compute_rank(key.side, key.price),
        );
        listing.ladders[side].insert(rank, slot);
        listing.best[side] = listing.best[side].min((rank, slot));
        slot
    }

    fn remove_level(&mut self, slot: Slot) {
        let Level { key, listing, .. } = self.levels[slot];
        self.levels.release(slot);
        self.level_index.remove(self.hash_level(key), slot);
        let (listing, side) = (&mut self.listings[listing], key.side as usize);
        listing.ladders[side].remove(&compute_rank(key.side, key.price));
        if listing.best[side].1 == slot {
            listing.best[side] = listing.ladders[side]
                .first_key_value()
                .map_or(NO_BEST, |(&rank, &slot)| (rank, slot));
        }
    }

    /// Adds a session without orders.
    pub fn add_session(&mut self, owner: Owner) -> Slot {
        let account = self.find_or_add_account(owner.client);
        self.accounts[account as usize]
            .sessions
            .insert(owner.session);
        let slot = self.sessions.insert(Session {
            owner,
            account,
            orders: NO_ENDS,
        });
        self.session_index.insert(self.hash_session(owner), slot);
        slot
    }

    fn remove_session(&mut self, slot: Slot) {
        let Session { owner, account, .. } = self.sessions[slot];
        self.sessions.release(slot);
        self.session_index.remove(self.hash_session(owner), slot);
        self.accounts[account as usize]
            .sessions
            .remove(&owner.session);
    }

    /// Inserts `order` before the `next` of each of its links, or at the end of a list where that is [`NO_SLOT`].
    #[inline]
    pub fn insert_order(&mut self, mut order: Order, key: LevelKey) -> Slot {
        let level = self.find_level(key).unwrap_or_else(|| self.add_level(key));
        let session = self
            .find_session(order.owner)
            .unwrap_or_else(|| self.add_session(order.owner));
        order.containers = [level, session];
        order.hash = self.hash_order(order.owner, order.client_order_id);
        let slot = self.orders.insert(order);
        self.order_index.insert(order.hash, slot);
        link_order(
            &mut self.orders,
            LEVEL_LIST,
            &mut self.levels[level].queue,
            slot,
        );
        link_order(
            &mut self.orders,
            SESSION_LIST,
            &mut self.sessions[session].orders,
            slot,
        );
        self.levels[level].order_count += 1;
        self.accounts[self.sessions[session].account as usize].order_count += 1;
        self.add_level_quantity(level, order.open_quantity.into());
        slot
    }

    /// Removes an order. Its level's record stays readable until the next insertion, even if it has become empty.
    #[inline]
    pub fn remove_order(&mut self, slot: Slot) {
        let order = self.orders[slot];
        let [level, session] = order.containers;
        self.orders[slot].open_quantity = 0;
        self.orders.release(slot);
        self.order_index.remove(order.hash, slot);
        unlink_order(
            &mut self.orders,
            LEVEL_LIST,
            &mut self.levels[level].queue,
            order.links[LEVEL_LIST],
        );
        unlink_order(
            &mut self.orders,
            SESSION_LIST,
            &mut self.sessions[session].orders,
            order.links[SESSION_LIST],
        );
        self.levels[level].order_count -= 1;
        self.accounts[self.sessions[session].account as usize].order_count -= 1;
        self.add_level_quantity(level, -i128::from(order.open_quantity));
        if self.levels[level].order_count == 0 {
            self.remove_level(level);
        }
        if self.sessions[session].orders.first == NO_SLOT {
            self.remove_session(session);
        }
    }

    /// Changes an order without moving it in its lists. `open_quantity` must be above 0.
    #[inline]
    pub fn update_order(
        &mut self,
        slot: Slot,
        id: ClientOrderId,
        open_quantity: u64,
        cumulative_quantity: u64,
    ) {
        let previous = self.orders[slot];
        let mut hash = previous.hash;
        if id != previous.client_order_id {
            hash = self.hash_order(previous.owner, id);
            self.order_index.remove(previous.hash, slot);
            self.order_index.insert(hash, slot);
        }
        self.orders[slot] = Order {
            client_order_id: id,
            open_quantity,
            cumulative_quantity,
            hash,
            ..previous
        };
        let change = i128::from(open_quantity) - i128::from(previous.open_quantity);
        self.add_level_quantity(previous.containers[LEVEL_LIST], change);
    }

    /// Sets or removes the annotation of the resting order at `slot`, and returns the previous one.
    pub fn set_annotation(
        &mut self,
        slot: Slot,
        annotation: Option<FirmAnnotation>,
    ) -> Option<FirmAnnotation> {
        let previous = self.annotations.remove_annotation(slot);
        self.orders[slot].has_tag = annotation.is_some();
        if let Some(annotation) = annotation {
            self.annotations.insert_annotation(slot, annotation);
        }
        previous
    }

    #[inline(always)]
    fn add_level_quantity(&mut self, slot: Slot, change: i128) {
        let level = &mut self.levels[slot];
        level.quantity = level
            .quantity
            .checked_add_signed(change)
            .expect("a level holds the quantity of its orders");
        let LevelKey { side, price, .. } = level.key;
        self.spans
            .add_quantity((level.listing, side), compute_rank(side, price), change);
    }

    /// Iterates from `first` to the end of one of its lists.
    pub fn iter_list(&self, list: usize, first: Slot) -> impl Iterator<Item = &Order> {
        std::iter::successors(self.orders.get(first), move |order| {
            self.orders.get(order.links[list].next)
        })
    }
}

#[inline(always)]
fn link_order(orders: &mut SegmentedArray<Order>, list: usize, ends: &mut Ends, slot: Slot) {
    let next = orders[slot].links[list].next;
    let backward_link = orders
        .get_mut(next)
        .map_or(&mut ends.last, |order| &mut order.links[list].previous);
    let previous = std::mem::replace(backward_link, slot);
    *orders
        .get_mut(previous)
        .map_or(&mut ends.first, |order| &mut order.links[list].next) = slot;
    orders[slot].links[list].previous = previous;
}

#[inline(always)]
fn unlink_order(
    orders: &mut SegmentedArray<Order>,
    list: usize,
    ends: &mut Ends,
    Links { previous, next }: Links,
) {
    *orders
        .get_mut(previous)
        .map_or(&mut ends.first, |order| &mut order.links[list].next) = next;
    *orders
        .get_mut(next)
        .map_or(&mut ends.last, |order| &mut order.links[list].previous) = previous;
}
