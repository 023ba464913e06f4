//! Loads the records of a group of operations before they execute (journal/book-memory-layout.md).
//!
//! An operation follows a chain of dependent loads: index bucket, record, neighbours. Each pass advances the chains of
//! one kind of operation by one load. The passes are short loops, because a prefetch that misses the TLB overlaps only
//! with those among the next few hundred instructions. A wrong guess only wastes a load.

use std::cell::Cell;

use kestrel_memory::{Descent, NO_SLOT, Slot, prefetch_line};

use crate::store::{LEVEL_LIST, LevelKey, Order, Owner, SESSION_LIST, Store, compute_rank};
use crate::{Operation, Price, Side};

/// A decoded operation.
#[derive(Default)]
pub struct PreparedOperation {
    pub(crate) owner: Owner,
    /// `None` if the operation is malformed.
    pub(crate) operation: Option<Operation>,
    pub(crate) slot_hints: Cell<SlotHints>,
}

/// The slots that the prefetch has found for a new order. A lookup checks the hinted record before it reads an index, so
/// any value is correct.
#[derive(Clone, Copy, Default)]
pub struct SlotHints {
    pub level: Slot,
    pub session: Slot,
    pub listing: Slot,
}

/// The state of one chain. Each field holds a hash, until a pass replaces it with the slot that most likely has the key.
#[derive(Clone, Copy)]
struct EntryChain {
    operation_index: u32,
    order: u32,
    level: u32,
    session: u32,
    listing: u32,
    maker_side: Side,
    limit_rank: u64,
    may_rest: bool,
}

/// A level that will probably be created or removed.
#[derive(Clone, Copy)]
struct LevelChange {
    listing: Slot,
    side: Side,
    rank: u64,
}

#[derive(Clone, Copy)]
struct ReplaceChain {
    /// The index of the original order in [`Chains::removals`].
    removal_index: usize,
    order: u32,
    session: u32,
    level: u32,
    /// The level of the original order.
    original: Slot,
    price: Price,
}

/// The chains of one group. The buffers are reused.
#[derive(Default)]
pub struct Chains {
    entries: Vec<EntryChain>,
    /// The orders that cancels and replaces name.
    removals: Vec<u32>,
    replacements: Vec<ReplaceChain>,
    /// The best level that each crossing order reaches, and then that level's first order.
    makers: Vec<Slot>,
    level_changes: Vec<LevelChange>,
    descents: Vec<Descent>,
}

impl Store {
    pub fn prefetch_operations(&self, operations: &[PreparedOperation], chains: &mut Chains) {
        self.start_chains(operations, chains);
        self.prefetch_buckets(chains);
        for run in operations.chunk_by(|left, right| left.owner.client == right.owner.client) {
            self.accounts.prefetch_account(run[0].owner.client);
        }
        self.prefetch_records(chains);
        for chain in &chains.entries {
            let EntryChain {
                level,
                session,
                listing,
                ..
            } = *chain;
            let slot_hints = &operations[chain.operation_index as usize].slot_hints;
            slot_hints.set(SlotHints {
                level,
                session,
                listing,
            });
        }
        self.prefetch_linked_records(chains);
        self.prefetch_emptied_levels(chains);
        self.prefetch_new_levels_and_makers(chains);
        self.prefetch_ladders(chains);

        // After a burst of cancels, the free records have left the cache.
        self.orders.prefetch_free_elements(chains.entries.len());
        self.levels
            .prefetch_free_elements(chains.level_changes.len());
    }

    fn start_chains(&self, operations: &[PreparedOperation], chains: &mut Chains) {
        chains.entries.clear();
        chains.removals.clear();
        chains.replacements.clear();
        chains.makers.clear();
        chains.level_changes.clear();
        for (
            operation_index,
            &PreparedOperation {
                owner,
                ref operation,
                ..
            },
        ) in (0..).zip(operations)
        {
            match operation {
                Some(Operation::New(order)) => {
                    let (symbol, side, maker_side) =
                        (order.symbol, order.side, order.side.get_opposite());
                    chains.entries.push(EntryChain {
                        operation_index,
                        order: self.hash_order(owner, order.client_order_id),
                        level: self.hash_level(LevelKey {
                            symbol,
                            price: order.price.unwrap_or_default(),
                            side,
                        }),
                        session: self.hash_session(owner),
                        listing: self.hash_listing(symbol),
                        maker_side,
                        limit_rank: order
                            .price
                            .map_or(u64::MAX, |price| compute_rank(maker_side, price)),
                        may_rest: order.price.is_some(),
                    });
                }
                Some(Operation::Cancel {
                    original_client_order_id,
                    ..
                }) => {
                    chains
                        .removals
                        .push(self.hash_order(owner, *original_client_order_id));
                }
                Some(Operation::Replace(replacement)) => {
                    chains.replacements.push(ReplaceChain {
                        removal_index: chains.removals.len(),
                        order: self.hash_order(owner, replacement.client_order_id),
                        session: self.hash_session(owner),
                        level: 0,
                        original: NO_SLOT,
                        price: replacement.price,
                    });
                    chains
                        .removals
                        .push(self.hash_order(owner, replacement.original_client_order_id));
                }
                _ => {}
            }
        }
    }

    fn prefetch_buckets(&self, chains: &Chains) {
        chains
            .removals
            .iter()
            .for_each(|&hash| self.order_index.prefetch(hash));
        for chain in &chains.entries {
            self.order_index.prefetch(chain.order);
            self.level_index.prefetch(chain.level);
            self.session_index.prefetch(chain.session);
            self.listing_index.prefetch(chain.listing);
        }
        for chain in &chains.replacements {
            self.order_index.prefetch(chain.order);
            self.session_index.prefetch(chain.session);
        }
    }

    fn prefetch_records(&self, chains: &mut Chains) {
        chains
            .removals
            .iter_mut()
            .for_each(|order| *order = self.order_index.guess_slot(*order));
        for chain in &mut chains.entries {
            chain.level = self.level_index.guess_slot(chain.level);
            chain.session = self.session_index.guess_slot(chain.session);
            chain.listing = self.listing_index.guess_slot(chain.listing);
        }
        chains
            .removals
            .iter()
            .for_each(|&slot| self.orders.prefetch(slot));
        for chain in &chains.entries {
            self.order_index.prefetch_overflow(chain.order);
            self.levels.prefetch(chain.level);
            self.sessions.prefetch(chain.session);
            self.listings.prefetch(chain.listing);
        }
    }

    fn prefetch_linked_records(&self, chains: &mut Chains) {
        chains
            .removals
            .iter()
            .filter_map(|&slot| self.orders.get(slot))
            .for_each(|slot| self.prefetch_neighbours(slot));
        for chain in &chains.entries {
            self.prefetch_last_order(chain.level);
            self.orders.prefetch(
                self.sessions
                    .get(chain.session)
                    .map_or(NO_SLOT, |session| session.orders.last),
            );
            let listing = self.listings.get(chain.listing);
            if let Some(level) = listing
                .and_then(|listing| listing.get_best_within(chain.maker_side, chain.limit_rank))
            {
                self.levels.prefetch(level);
                chains.makers.push(level);
            } else if chain.level == NO_SLOT && chain.may_rest {
                let change = LevelChange {
                    listing: chain.listing,
                    side: chain.maker_side.get_opposite(),
                    rank: !chain.limit_rank,
                };
                self.prefetch_listing(change, &mut chains.level_changes);
            }
        }
    }

    /// Follows each order that is alone at its level to the level's bucket and to its listing.
    fn prefetch_emptied_levels(&self, chains: &mut Chains) {
        for order in chains
            .removals
            .iter()
            .filter_map(|&slot| self.orders.get(slot))
        {
            let level = &self.levels[order.containers[LEVEL_LIST]];
            self.listings.prefetch(level.listing);
            if level.order_count == 1 {
                self.level_index.prefetch(self.hash_level(level.get_key()));
                let change = LevelChange {
                    listing: level.listing,
                    side: level.side,
                    rank: compute_rank(level.side, level.price),
                };
                self.prefetch_listing(change, &mut chains.level_changes);
            }
        }
    }

    /// Starts loading the roots of the ladders that `change` needs, and queues it for [`Self::prefetch_ladders`].
    #[inline(always)]
    fn prefetch_listing(&self, change: LevelChange, level_changes: &mut Vec<LevelChange>) {
        if let Some(listing) = self.listings.get(change.listing) {
            prefetch_line(&raw const listing.ladders);
            level_changes.push(change);
        }
    }

    fn prefetch_ladders(&self, chains: &mut Chains) {
        let descents = chains.level_changes.iter().filter_map(|change| {
            let ladder = &self.listings[change.listing].ladders[change.side as usize];
            self.ladder_nodes.begin_descent(ladder, change.rank)
        });
        chains.descents.extend(descents);
        while !chains.descents.is_empty() {
            (chains.descents).retain_mut(|descent| self.ladder_nodes.advance_descent(descent));
        }
    }

    /// Follows each replace to the last order of its new level, and each crossing order to its first maker.
    fn prefetch_new_levels_and_makers(
        &self,
        Chains {
            removals,
            replacements,
            makers,
            level_changes,
            ..
        }: &mut Chains,
    ) {
        for chain in replacements.iter_mut() {
            self.order_index.prefetch_overflow(chain.order);
            let Some(order) = self.orders.get(removals[chain.removal_index]) else {
                continue;
            };
            let original = &self.levels[order.containers[LEVEL_LIST]];
            chain.level = self.hash_level(LevelKey {
                price: chain.price,
                ..original.get_key()
            });
            self.level_index.prefetch(chain.level);
            chain.original = order.containers[LEVEL_LIST];
        }
        for maker in makers.iter_mut() {
            *maker = self.levels[*maker].queue.first;
            self.orders.prefetch(*maker);
        }
        for chain in replacements.iter_mut() {
            chain.level = self.level_index.guess_slot(chain.level);
            self.levels.prefetch(chain.level);
            if chain.level == NO_SLOT
                && let Some(original) = self.levels.get(chain.original)
            {
                let change = LevelChange {
                    listing: original.listing,
                    side: original.side,
                    rank: compute_rank(original.side, chain.price),
                };
                self.prefetch_listing(change, level_changes);
            }
        }
        makers.iter().for_each(|&slot| self.prefetch_removal(slot));
        replacements
            .iter()
            .for_each(|chain| self.prefetch_last_order(chain.level));
    }

    #[inline(always)]
    fn prefetch_last_order(&self, level: Slot) {
        self.orders.prefetch(
            self.levels
                .get(level)
                .map_or(NO_SLOT, |level| level.queue.last),
        );
    }

    /// Starts loading the records that the removal of `order` changes.
    #[inline(always)]
    fn prefetch_neighbours(&self, order: &Order) {
        self.levels.prefetch(order.containers[LEVEL_LIST]);
        self.sessions.prefetch(order.containers[SESSION_LIST]);
        for links in order.links {
            self.orders.prefetch(links.previous);
            self.orders.prefetch(links.next);
        }
    }

    /// Starts loading what the removal of the order at `slot` needs, if there is such an order.
    #[inline]
    pub fn prefetch_removal(&self, slot: Slot) {
        if let Some(order) = self.orders.get(slot) {
            self.order_index.prefetch(order.hash);
            self.prefetch_neighbours(order);
        }
    }
}
