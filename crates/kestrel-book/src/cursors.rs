//! The cursors of the paged operations, from rules version 4 on.
//!
//! A client order id can pass to another order between two pages. A cursor is issued once, stays with its order through
//! replaces, and ends with it. Only an order at which a page has ended has one, so no order has more than one.

use std::collections::BTreeMap;

use kestrel_memory::{NO_SLOT, Slot};
use kestrel_protocol::codec::{self, DecodeError};
use kestrel_protocol::ids::RulesVersion;

use crate::book::Book;
use crate::store::{OrderFlags, Owner, Store};
use crate::{ClientOrderId, RejectReason};

/// The first order of a page. Pass a result's `next` as the following request's `start`, and do not interpret it.
/// Under the rules before version 4, it was the order's id.
pub type OrderCursor = ClientOrderId;

/// The cursors count up from this value. It is far from round numbers, because a `start` that has not been issued is still
/// read as a client order id, so that a mass cancel continues across an upgrade.
pub const FIRST_CURSOR: OrderCursor = ClientOrderId(0xb504_f333_f9de_6484);

#[derive(Default)]
pub struct Cursors {
    pub issued_count: u64,
    by_slot: BTreeMap<Slot, OrderCursor>,
    slots: BTreeMap<OrderCursor, Slot>,
}

impl Store {
    #[inline(always)]
    pub fn find_cursor(&self, slot: Slot) -> Option<OrderCursor> {
        let has_cursor = self.orders[slot].flags.contains(OrderFlags::HAS_CURSOR);
        has_cursor.then(|| self.cursors.by_slot[&slot])
    }

    /// Sets or removes the cursor of the resting order at `slot`, and returns the previous one.
    pub fn set_cursor(&mut self, slot: Slot, cursor: Option<OrderCursor>) -> Option<OrderCursor> {
        self.save_images(|_| [slot]);
        self.orders[slot]
            .flags
            .set(OrderFlags::HAS_CURSOR, cursor.is_some());
        let Cursors { by_slot, slots, .. } = &mut self.cursors;
        let previous = by_slot.remove(&slot);
        if let Some(previous) = previous {
            slots.remove(&previous);
        }
        if let Some(cursor) = cursor {
            by_slot.insert(slot, cursor);
            slots.insert(cursor, slot);
        }
        previous
    }

    pub fn read_cursors(&mut self, input: &mut &[u8]) -> Result<(), DecodeError> {
        self.cursors.issued_count = codec::decode_prefix(input)?;
        for (slot, cursor) in codec::decode_prefix::<Vec<(Slot, OrderCursor)>>(input)? {
            let is_resting = self
                .orders
                .get(slot)
                .is_some_and(|order| order.open_quantity > 0);
            if !is_resting || self.cursors.slots.contains_key(&cursor) {
                return Err(DecodeError::Invalid(
                    "a cursor is repeated, or has a free or unknown slot",
                ));
            }
            self.set_cursor(slot, Some(cursor));
        }
        Ok(())
    }
}

impl Book {
    /// Returns the slot of `start` or of the session's oldest order, and [`NO_SLOT`] for a session without orders.
    pub(crate) fn find_list_start(
        &self,
        owner: Owner,
        start: Option<OrderCursor>,
    ) -> Result<Slot, RejectReason> {
        let store = &self.store;
        let Some(start) = start else {
            let session = store.find_session(owner);
            return Ok(session.map_or(NO_SLOT, |slot| store.sessions[slot].orders.first));
        };
        let slot = if start.0.wrapping_sub(FIRST_CURSOR.0) < store.cursors.issued_count {
            let slot = store.cursors.slots.get(&start).copied();
            slot.filter(|slot| store.orders[*slot].owner == owner)
        } else {
            store.find_order(owner, start)
        };
        slot.ok_or(RejectReason::UnknownOrder)
    }

    /// Returns the cursor of the order at `slot`, or `None` for [`NO_SLOT`].
    pub(crate) fn issue_cursor(&mut self, slot: Slot) -> Option<OrderCursor> {
        let order = self.store.orders.get(slot)?;
        if self.store.rules_version < RulesVersion::V4 {
            return Some(order.client_order_id);
        }
        if self.store.find_cursor(slot).is_none() {
            let index = self.allocate_cursor_index();
            self.set_cursor(
                slot,
                Some(ClientOrderId(FIRST_CURSOR.0.wrapping_add(index))),
            );
        }
        self.store.find_cursor(slot)
    }
}
