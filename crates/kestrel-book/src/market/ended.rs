//! Keeps the orders that await removal out of the depth and the order counts, from rules version 4 on.
//!
//! The call that ends orders marks those that it has not removed, and publishes the new totals of their levels. Between
//! calls, an order therefore has [`OrderFlags::IS_ENDED`] if and only if it has a removal reason. Snapshots omit the marks.

use std::hash::Hash;

use foldhash::HashMap;
use kestrel_memory::{NO_SLOT, Slot};
use kestrel_protocol::ids::{ClientId, RulesVersion};
use kestrel_protocol::state_machine::{Audience, EventSink};

use super::MarketChange;
use super::expiries::{Expiry, VARIANT_STARTS};
use super::state::Scope;
use crate::book::{Book, Call};
use crate::store::{LEVEL_LIST, Order, OrderFlags, Owner, SESSION_LIST, Store};
use crate::{DepthLevel, DepthUpdate, EventKind};

/// Orders that the current call may have ended.
#[derive(Clone, Copy)]
pub enum Ending {
    Scope(Scope),
    /// The due orders of this expiry, and of the later ones of its variant.
    Expiries(Expiry),
}

#[derive(Clone, Copy, Default)]
struct Totals {
    quantity: u128,
    order_count: u32,
}

/// The totals of the marked orders. No entry is zero.
#[derive(Default)]
pub struct EndedTotals {
    levels: HashMap<Slot, Totals>,
    sessions: HashMap<Slot, Totals>,
    clients: HashMap<ClientId, Totals>,
}

fn update_totals<Key: Copy + Eq + Hash>(
    map: &mut HashMap<Key, Totals>,
    key: Key,
    order: &Order,
    is_added: bool,
) {
    let totals = map.entry(key).or_default();
    if is_added {
        totals.quantity += u128::from(order.open_quantity);
        totals.order_count += 1;
    } else {
        totals.quantity -= u128::from(order.open_quantity);
        totals.order_count -= 1;
    }
    if totals.order_count == 0 {
        map.remove(&key);
    }
}

impl EndedTotals {
    /// Adds or subtracts `order`.
    #[cold]
    pub fn count_order(&mut self, order: &Order, is_added: bool) {
        let [level, session] = order.containers;
        update_totals(&mut self.levels, level, order, is_added);
        update_totals(&mut self.sessions, session, order, is_added);
        update_totals(&mut self.clients, order.owner.client, order, is_added);
    }

    pub fn get_client_order_count(&self, client: ClientId) -> u32 {
        (self.clients.get(&client)).map_or(0, |totals| totals.order_count)
    }
}

impl Store {
    /// Returns the totals of the level at `slot` without its marked orders.
    #[inline(always)]
    pub fn get_live_totals(&self, slot: Slot) -> DepthLevel {
        let mut totals = self.levels[slot].get_totals();
        if let Some(ended) = self.ended_totals.levels.get(&slot) {
            totals.quantity -= ended.quantity;
            totals.order_count -= ended.order_count;
        }
        totals
    }

    pub fn count_ended_orders(&self, owner: Owner) -> u32 {
        let session = self.find_session(owner);
        let totals = session.and_then(|slot| self.ended_totals.sessions.get(&slot));
        totals.map_or(0, |totals| totals.order_count)
    }

    /// `is_ended` must differ from the order's mark.
    pub fn set_ended_mark(&mut self, slot: Slot, is_ended: bool) {
        self.orders[slot].flags.set(OrderFlags::IS_ENDED, is_ended);
        self.ended_totals.count_order(&self.orders[slot], is_ended);
    }

    /// Notes the orders that `change` may end. Call it before `change` is applied.
    pub fn note_endings(&mut self, change: &MarketChange) {
        if self.rules_version < RulesVersion::V4 {
            return;
        }
        match *change {
            MarketChange::Control(scope, control)
                if control.removal.is_some() && !self.market.removals.contains_key(&scope) =>
            {
                self.endings.push(Ending::Scope(scope));
            }
            MarketChange::Clock(_) | MarketChange::Status(_) => {
                let expiries = Expiry::list_first_live_values(&self.market);
                self.endings.extend(expiries.map(Ending::Expiries));
            }
            _ => {}
        }
    }

    /// Notes the whole backlog, none of which is marked after a restore or under earlier rules.
    pub fn note_backlog(&mut self) {
        if self.rules_version >= RulesVersion::V4 {
            let scopes = self.market.removals.keys().copied();
            self.endings.extend(scopes.map(Ending::Scope));
            self.endings.extend(VARIANT_STARTS.map(Ending::Expiries));
        }
    }

    /// Marks the orders of `endings`, and returns those that had no mark.
    pub fn mark_ended_orders(&mut self) -> Vec<Slot> {
        let mut marked_slots = Vec::new();
        while let Some(ending) = self.endings.pop() {
            let first_slots = match ending {
                Ending::Scope(scope) => self.list_session_heads(scope),
                Ending::Expiries(start) => self.expiries.list_due_heads(start, &self.market),
            };
            for mut slot in first_slots {
                while let Some(order) = self.orders.get(slot) {
                    let next_slot = match ending {
                        Ending::Scope(_) => order.links[SESSION_LIST].next,
                        Ending::Expiries(_) => {
                            (self.find_expiry_links(slot)).map_or(NO_SLOT, |links| links.next)
                        }
                    };
                    if !order.flags.contains(OrderFlags::IS_ENDED) {
                        self.set_ended_mark(slot, true);
                        marked_slots.push(slot);
                    }
                    slot = next_slot;
                }
            }
        }
        marked_slots
    }

    /// Returns the first order of each session of the scope, if that awaits removal.
    fn list_session_heads(&self, scope @ (client, session): Scope) -> Vec<Slot> {
        if !self.market.removals.contains_key(&scope) {
            return Vec::new();
        }
        let sessions = &self.accounts.find_account(client).sessions;
        let sessions = session.map_or(sessions.range(..), |id| sessions.range(id..=id));
        sessions
            .filter_map(|&session| self.find_session(Owner { client, session }))
            .map(|slot| self.sessions[slot].orders.first)
            .collect()
    }
}

impl Book {
    /// Marks the orders that `call` has ended, and emits one depth update for each of their levels.
    #[cold]
    pub(crate) fn hide_ended_orders<Sink: EventSink>(&mut self, call: &mut Call<Sink>) {
        let slots = self.store.mark_ended_orders();
        if slots.is_empty() {
            return;
        }

        if Sink::IS_ENABLED && Sink::NEEDS_ENDED_DEPTH {
            let store = &self.store;
            let levels = slots.iter();
            let mut levels =
                Vec::from_iter(levels.map(|&slot| store.orders[slot].containers[LEVEL_LIST]));
            levels.sort_unstable();
            levels.dedup();
            let mut updates = Vec::from_iter(levels.into_iter().map(|slot| DepthUpdate {
                symbol: store.levels[slot].symbol,
                side: store.levels[slot].side,
                level: store.get_live_totals(slot),
            }));
            updates.sort_unstable_by_key(|update| (update.symbol, update.side, update.level.price));
            for update in updates {
                call.emit_event(Audience::PublicState, || EventKind::Depth(update));
            }
        }
        self.undo_log.record_ended_marks(slots);
    }
}
