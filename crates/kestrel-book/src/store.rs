//! The records of the book and the primitives that keep their links, totals and indexes consistent.
//!
//! Each order is in two doubly linked lists: the queue of its price level, and the list of its session. Levels and
//! sessions exist only while they have orders. Nothing here checks trading rules or writes the undo log.

mod records;

use std::cell::Cell;
use std::collections::BTreeSet;

use kestrel_memory::{Forest, NO_SLOT, SegmentedArray, Slab, Slot, SlotIndex};
use kestrel_protocol::ids::RulesVersion;

use self::records::NO_ENDS;
pub use self::records::{
    Ends, LEVEL_LIST, Level, LevelKey, Links, Listing, Order, OrderFlags, Owner, SESSION_LIST,
    Session,
};
use crate::accounts::Accounts;
use crate::annotations::Annotations;
use crate::cursors::Cursors;
use crate::firm_counts::{Container, FirmCounts, FirmIndex, OverflowCounts};
use crate::leases::Leases;
use crate::market::{EndedTotals, Ending, Expiries, Market};
use crate::prefetch::SlotHints;
use crate::session_names::SessionNames;
use crate::snapshot_scan::SnapshotScan;
use crate::spans::Spans;
use crate::summaries::Summaries;
use crate::{Annotation, ClientOrderId, MarketRules, Price, Side, Symbol};

/// Maps prices to numbers that ascend from the best price of `side` to the worst.
#[inline]
pub fn compute_rank(side: Side, price: Price) -> u64 {
    match side {
        Side::Buy => !price.0,
        Side::Sell => price.0,
    }
}

#[derive(Default)]
pub struct Store {
    /// The highest version under which an operation has executed, or 0.
    pub rules_version: RulesVersion,
    pub orders: Slab<Order>,
    pub order_index: SlotIndex,
    pub levels: Slab<Level>,
    pub level_index: SlotIndex,
    pub sessions: Slab<Session>,
    pub session_index: SlotIndex,
    pub listings: Slab<Listing>,
    pub listing_index: SlotIndex,
    /// The listed symbols, for reads in order.
    pub listed_symbols: BTreeSet<Symbol>,
    /// The nodes of all [`Listing::ladders`].
    pub ladder_nodes: Forest,
    /// Listings that may have become unused during the current operation.
    pub emptied_listings: Vec<Slot>,
    pub accounts: Accounts,
    overflow_counts: OverflowCounts,
    pub spans: Spans,
    pub annotations: Annotations,
    pub summaries: Summaries,
    pub cursors: Cursors,
    pub leases: Leases,
    pub session_names: SessionNames,
    pub expiries: Expiries,
    pub market: Market,
    pub ended_totals: EndedTotals,
    /// Empty between calls.
    pub endings: Vec<Ending>,
    /// Those of the latest prepared operation.
    pub slot_hints: Cell<SlotHints>,
    /// Set while a snapshot is written in steps.
    pub snapshot_scan: Option<Box<SnapshotScan>>,
}

impl Store {
    pub fn new(rules: MarketRules) -> Self {
        Self {
            market: rules.into(),
            ..Self::default()
        }
    }

    #[inline(always)]
    pub fn has_initial_rules(&self) -> bool {
        self.rules_version <= RulesVersion::INITIAL
    }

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

    #[inline(always)]
    pub fn find_level(&self, key: LevelKey) -> Option<Slot> {
        let hint = self.slot_hints.get().level;
        if (self.levels.get(hint))
            .is_some_and(|level| level.get_key() == key && level.order_count > 0)
        {
            return Some(hint);
        }
        self.level_index.find(self.hash_level(key), |slot| {
            self.levels[slot].get_key() == key
        })
    }

    #[inline(always)]
    pub fn find_session(&self, owner: Owner) -> Option<Slot> {
        let hint = self.slot_hints.get().session;
        if (self.sessions.get(hint))
            .is_some_and(|session| session.owner == owner && session.orders.first != NO_SLOT)
        {
            return Some(hint);
        }
        self.session_index.find(self.hash_session(owner), |slot| {
            self.sessions[slot].owner == owner
        })
    }

    #[inline(always)]
    pub fn find_listing(&self, symbol: Symbol) -> Option<Slot> {
        let hint = self.slot_hints.get().listing;
        if (self.listings.get(hint))
            .is_some_and(|listing| listing.symbol == symbol && listing.is_listed)
        {
            return Some(hint);
        }
        self.listing_index.find(self.hash_listing(symbol), |slot| {
            self.listings[slot].symbol == symbol
        })
    }

    pub fn add_listing(&mut self, symbol: Symbol) -> Slot {
        let slot = self.listings.insert(Listing {
            best_ranks: [u64::MAX; 2],
            best_levels: [NO_SLOT; 2],
            symbol,
            firm_level_counts: Default::default(),
            is_halted: false,
            is_listed: true,
            ladders: Default::default(),
        });
        self.listing_index.insert(self.hash_listing(symbol), slot);
        self.listed_symbols.insert(symbol);
        slot
    }

    /// Removes a listing without levels.
    pub fn remove_listing(&mut self, slot: Slot) {
        let listing = &mut self.listings[slot];
        listing.is_listed = false;

        let symbol = listing.symbol;
        self.listings.release(slot);
        self.listing_index.remove(self.hash_listing(symbol), slot);
        self.listed_symbols.remove(&symbol);
    }

    /// Adds an empty level of a listed symbol.
    pub fn add_level(&mut self, key: LevelKey) -> Slot {
        let listing = self
            .find_listing(key.symbol)
            .expect("the level's symbol is listed");
        let slot = self.levels.insert(Level {
            quantity: 0,
            symbol: key.symbol,
            price: key.price,
            side: key.side,
            listing,
            order_count: 0,
            queue: NO_ENDS,
            firm_order_counts: FirmCounts::default(),
        });
        self.level_index.insert(self.hash_level(key), slot);

        let listing = &mut self.listings[listing];
        let side = key.side as usize;
        let rank = compute_rank(key.side, key.price);
        self.ladder_nodes
            .insert_entry(&mut listing.ladders[side], rank, slot);
        if rank <= listing.best_ranks[side] {
            listing.best_ranks[side] = rank;
            listing.best_levels[side] = slot;
        }
        slot
    }

    fn remove_level(&mut self, slot: Slot) {
        let key = self.levels[slot].get_key();
        let listing_slot = self.levels[slot].listing;
        self.levels.release(slot);
        self.level_index.remove(self.hash_level(key), slot);

        let listing = &mut self.listings[listing_slot];
        let side = key.side as usize;
        let ladder = &mut listing.ladders[side];
        self.ladder_nodes
            .remove_entry(ladder, compute_rank(key.side, key.price));
        if listing.best_levels[side] == slot {
            let best = self.ladder_nodes.iter_entries(ladder, 0).next();
            listing.best_ranks[side] = best.map_or(u64::MAX, |(rank, _)| rank);
            listing.best_levels[side] = best.map_or(NO_SLOT, |(_, slot)| slot);
            if !listing.has_levels() {
                self.emptied_listings.push(listing_slot);
            }
        }
    }

    /// Iterates over the rank and the slot of each level of one side, from `first_rank` on.
    pub fn iter_ladder(
        &self,
        listing: Slot,
        side: Side,
        first_rank: u64,
    ) -> impl Iterator<Item = (u64, Slot)> {
        let ladder = &self.listings[listing].ladders[side as usize];
        self.ladder_nodes.iter_entries(ladder, first_rank)
    }

    pub fn holds_level(&self, level: Slot, firm: FirmIndex) -> bool {
        let counts = &self.levels[level].firm_order_counts;
        counts.has_firm((Container::Level(level), firm), &self.overflow_counts)
    }

    /// Returns whether `firm` has exactly one order at `level`.
    pub fn is_only_order(&self, level: Slot, firm: FirmIndex) -> bool {
        let counts = &self.levels[level].firm_order_counts;
        counts.get_count((Container::Level(level), firm), &self.overflow_counts) == 1
    }

    #[inline(always)]
    pub fn holds_side(&self, listing: Slot, side: Side, firm: FirmIndex) -> bool {
        let counts = &self.listings[listing].firm_level_counts[side as usize];
        let key = (Container::Ladder(listing, side), firm);
        counts.has_firm(key, &self.overflow_counts)
    }

    pub fn holds_symbol(&self, listing: Slot, firm: FirmIndex) -> bool {
        (Side::ALL.into_iter()).any(|side| self.holds_side(listing, side, firm))
    }

    /// Adds an order of `firm` at `slot` to the level's count and to the firm's usage.
    #[inline(always)]
    pub fn count_order(&mut self, slot: Slot, firm: FirmIndex) {
        let level = &mut self.levels[slot];
        level.order_count += 1;
        self.accounts.get_firm_mut(firm).usage.resting_orders += 1;
        let overflow = &mut self.overflow_counts;
        let key = (Container::Level(slot), firm);
        if !level.firm_order_counts.increment_count(key, overflow) {
            return;
        }

        let Level { listing, side, .. } = *level;
        let counts = &mut self.listings[listing].firm_level_counts[side as usize];
        let is_new_symbol = counts
            .increment_count((Container::Ladder(listing, side), firm), overflow)
            && !self.holds_side(listing, side.get_opposite(), firm);
        let usage = &mut self.accounts.get_firm_mut(firm).usage;
        usage.price_levels += 1;
        usage.symbols += u64::from(is_new_symbol);
    }

    /// Reverts [`Self::count_order`].
    #[inline(always)]
    fn uncount_order(&mut self, slot: Slot, firm: FirmIndex) {
        let level = &mut self.levels[slot];
        level.order_count -= 1;
        self.accounts.get_firm_mut(firm).usage.resting_orders -= 1;
        let overflow = &mut self.overflow_counts;
        let key = (Container::Level(slot), firm);
        if !level.firm_order_counts.decrement_count(key, overflow) {
            return;
        }

        let Level { listing, side, .. } = *level;
        let counts = &mut self.listings[listing].firm_level_counts[side as usize];
        let has_left_symbol = counts
            .decrement_count((Container::Ladder(listing, side), firm), overflow)
            && !self.holds_side(listing, side.get_opposite(), firm);
        let usage = &mut self.accounts.get_firm_mut(firm).usage;
        usage.price_levels -= 1;
        usage.symbols -= u64::from(has_left_symbol);
    }

    /// Returns the number of the session's orders on `side`, or on both sides.
    pub fn count_session_orders(&self, owner: Owner, side: Option<Side>) -> usize {
        let session = self.find_session(owner);
        let counts = session.map_or([0; 2], |slot| self.sessions[slot].order_counts);
        side.map_or(counts[0] + counts[1], |side| counts[side as usize]) as usize
    }

    /// Adds a session without orders.
    pub fn add_session(&mut self, owner: Owner) -> Slot {
        let account = self.accounts.update_account(owner.client, |account| {
            account.sessions.insert(owner.session);
        });
        let slot = self.sessions.insert(Session {
            owner,
            account,
            orders: NO_ENDS,
            order_counts: [0; 2],
        });
        self.session_index.insert(self.hash_session(owner), slot);
        slot
    }

    fn remove_session(&mut self, slot: Slot) {
        let owner = self.sessions[slot].owner;
        self.sessions.release(slot);
        self.session_index.remove(self.hash_session(owner), slot);
        self.accounts.update_account(owner.client, |account| {
            account.sessions.remove(&owner.session);
        });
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
        // Only a rollback inserts before the end of a list, and a book that can roll back writes no snapshot.
        self.save_images(|store| {
            [
                store.orders.get_next_slot(),
                store.levels[level].queue.last,
                store.sessions[session].orders.last,
            ]
        });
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
        self.market.skip_index.note_insertion(|| {
            let ladder = (self.levels[level].listing, key.side);
            (ladder, compute_rank(key.side, key.price))
        });
        if order.flags.contains(OrderFlags::IS_ENDED) {
            self.ended_totals.count_order(&order, true);
        }
        self.count_order(level, order.firm);
        self.sessions[session].order_counts[key.side as usize] += 1;
        self.accounts.clients[self.sessions[session].account].order_count += 1;
        self.add_level_quantity(level, order.open_quantity.into(), 1);
        slot
    }

    /// Removes an order. Its level's record stays readable until the next insertion, even if it has become empty.
    #[inline]
    pub fn remove_order(&mut self, slot: Slot) {
        let order = self.orders[slot];
        let [level, session] = order.containers;
        self.save_images(|_| {
            let [queue, list] = order.links;
            [slot, queue.previous, queue.next, list.previous, list.next]
        });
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
        (self.market.skip_index).note_removal(slot, order.links[LEVEL_LIST]);
        if order.flags.contains(OrderFlags::IS_ENDED) {
            self.ended_totals.count_order(&order, false);
        }
        self.uncount_order(level, order.firm);
        self.sessions[session].order_counts[self.levels[level].side as usize] -= 1;
        self.accounts.clients[self.sessions[session].account].order_count -= 1;
        self.add_level_quantity(level, -i128::from(order.open_quantity), -1);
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
        self.save_images(|_| [slot]);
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
        self.add_level_quantity(previous.containers[LEVEL_LIST], change, 0);
    }

    /// Sets or removes the annotation of the resting order at `slot`, and returns the previous one.
    pub fn set_annotation(
        &mut self,
        slot: Slot,
        annotation: Option<Annotation>,
    ) -> Option<Annotation> {
        self.save_images(|_| [slot]);
        let previous = self.annotations.remove_annotation(slot);
        let order = &mut self.orders[slot];
        order.has_tag = annotation.is_some();

        let count = &mut self.accounts.get_firm_mut(order.firm).tagged_order_count;
        *count = *count + u32::from(annotation.is_some()) - u32::from(previous.is_some());
        let [previous_length, length] = [&previous, &annotation].map(|annotation| {
            let annotation = annotation.as_ref();
            annotation.map_or(0, |annotation| annotation.tag.as_bytes().len())
        });
        self.accounts
            .resize_tag((order.firm, order.owner.client), previous_length, length);

        if let Some(annotation) = annotation {
            self.annotations.insert_annotation(slot, annotation);
        }
        previous
    }

    /// `order_count_change` has been applied to the level, and is for its span.
    #[inline(always)]
    fn add_level_quantity(&mut self, slot: Slot, change: i128, order_count_change: i64) {
        let level = &mut self.levels[slot];
        level.quantity = level
            .quantity
            .checked_add_signed(change)
            .expect("a level holds the quantity of its orders");
        let Level { side, price, .. } = *level;
        self.spans.add_change(
            (level.listing, side),
            compute_rank(side, price),
            change,
            order_count_change,
        );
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
