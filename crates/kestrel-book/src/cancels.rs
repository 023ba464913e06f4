//! Cancels of one order, of a session's orders and of a client's orders.

use kestrel_memory::Slot;
use kestrel_protocol::ids::RulesVersion;
use kestrel_protocol::state_machine::EventSink;

use crate::book::{Book, Call};
use crate::firm_counts::FirmIndex;
use crate::matching::{require, summarize_order};
use crate::quotas::to_firm_index;
use crate::store::{LEVEL_LIST, Owner, SESSION_LIST};
use crate::{
    CancelCause, CancelReason, Cancellation, ClientOrderId, EventKind, MASS_CANCEL_ORDERS_MAX,
    OperationResult, OrderCursor, OrderResult, Quantity, RejectReason, Side, Symbol,
};

impl Book {
    #[inline(always)]
    pub(crate) fn cancel_order(
        &mut self,
        call: &mut Call<impl EventSink>,
        client_order_id: ClientOrderId,
    ) -> Result<OrderResult, RejectReason> {
        let slot = self
            .store
            .find_order(call.get_owner(), client_order_id)
            .ok_or(RejectReason::UnknownOrder)?;
        let order = self.store.orders[slot];
        if order.has_tag && call.tagged.is_none() {
            self.report_cancellation(call, slot, CancelCause::UntaggedRequest);
        }

        self.remove_order(slot);
        self.emit_depth(call, order.containers[LEVEL_LIST]);
        Ok(summarize_order(
            &order,
            order.open_quantity,
            order.cumulative_quantity,
            false,
        ))
    }

    /// Returns false if a mass cancel need not examine the orders of `owner`, neither for a match nor for a misspelling.
    pub(crate) fn may_match(
        &self,
        owner: Owner,
        firm: FirmIndex,
        symbol: Option<Symbol>,
        side: Option<Side>,
    ) -> bool {
        self.may_hold_match(owner, firm, symbol, side)
            || symbol.is_some_and(|symbol| self.is_new_symbol(symbol))
    }

    /// Returns false if the counts of the session or of its firm show that no order of `owner` matches.
    fn may_hold_match(
        &self,
        owner: Owner,
        firm: FirmIndex,
        symbol: Option<Symbol>,
        side: Option<Side>,
    ) -> bool {
        let listing = symbol.map(|symbol| self.store.find_listing(symbol));
        let may_match_side = |candidate: Side| {
            let is_held = |slot| self.store.holds_side(slot, candidate, firm);
            side.is_none_or(|side| side == candidate)
                && listing.is_none_or(|slot| slot.is_some_and(is_held))
                && self.store.count_session_orders(owner, Some(candidate)) > 0
        };
        Side::ALL.into_iter().any(may_match_side)
    }

    /// Refuses a mistyped `symbol`, whose mass cancel would succeed and leave the intended orders of `owner`. In a book that
    /// accepts any symbol, that is the wrong letter case of an upper-case one, or a new one that resembles one of `owner`.
    fn check_canceled_symbol(&mut self, owner: Owner, symbol: Symbol) -> Result<(), RejectReason> {
        require(
            self.resolve_symbol(symbol)?.is_some()
                || self.store.find_listing(symbol.to_uppercase()).is_none(),
            RejectReason::UnknownSymbol,
        )?;
        if !self.is_new_symbol(symbol) {
            return Ok(());
        }

        let mut slot = self.find_list_start(owner, None)?;
        let mut remaining_count = MASS_CANCEL_ORDERS_MAX;
        while let Some(order) = self.store.orders.get(slot) {
            require(remaining_count > 0, RejectReason::UnknownSymbol)?;
            remaining_count -= 1;
            self.work_units += 1;
            let level = &self.store.levels[order.containers[LEVEL_LIST]];
            require(
                !symbol.is_similar_to(level.symbol),
                RejectReason::UnknownSymbol,
            )?;
            slot = order.links[SESSION_LIST].next;
        }
        Ok(())
    }

    /// Cancels the orders that match `symbol` and `side`, from `start` on in the list of the calling session. Returns
    /// their count, and the first order that it did not examine.
    pub(crate) fn cancel_session_orders(
        &mut self,
        call: &mut Call<impl EventSink>,
        symbol: Option<Symbol>,
        side: Option<Side>,
        start: Option<OrderCursor>,
    ) -> Result<(u32, Option<OrderCursor>), RejectReason> {
        if let (Some(symbol), None) = (symbol, start)
            && call.context.rules_version >= RulesVersion::V3
        {
            self.check_canceled_symbol(call.get_owner(), symbol)?;
        }
        let mut slot = self.find_list_start(call.get_owner(), start)?;
        let firm = to_firm_index(call.context.firm);
        if !self.store.has_initial_rules()
            && !self.may_hold_match(call.get_owner(), firm, symbol, side)
        {
            return Ok((0, None));
        }

        let mut canceled_count = 0;
        for _ in 0..MASS_CANCEL_ORDERS_MAX {
            let Some(order) = self.store.orders.get(slot) else {
                break;
            };
            let next_slot = order.links[SESSION_LIST].next;
            let level = order.containers[LEVEL_LIST];
            self.store.prefetch_removal(next_slot);
            self.work_units += 1;

            let key = self.store.levels[level].get_key();
            if symbol.is_none_or(|symbol| symbol == key.symbol)
                && side.is_none_or(|side| side == key.side)
            {
                canceled_count += self.cancel_in_bulk(call, slot, CancelReason::MassCancel);
            }
            slot = next_slot;
        }

        Ok((canceled_count, self.issue_cursor(slot)))
    }

    pub(crate) fn cancel_client_orders(
        &mut self,
        call: &mut Call<impl EventSink>,
    ) -> OperationResult {
        let client = call.context.client;
        let (mut canceled_count, mut removed_count) = (0, 0);
        while let Some(slot) = self.find_first_order((client, None)) {
            if removed_count == MASS_CANCEL_ORDERS_MAX {
                return OperationResult::MassCanceled {
                    canceled_count,
                    next: Some(self.store.orders[slot].client_order_id),
                };
            }

            canceled_count += self.cancel_in_bulk(call, slot, CancelReason::Firm);
            removed_count += 1;
            self.work_units += 1;
        }
        OperationResult::MassCanceled {
            canceled_count,
            next: None,
        }
    }

    /// Removes the order at `slot`, and returns the number of canceled orders: 0 if it had ended for another reason before.
    fn cancel_in_bulk(
        &mut self,
        call: &mut Call<impl EventSink>,
        slot: Slot,
        reason: CancelReason,
    ) -> u32 {
        let earlier_reason = self.store.find_marked_reason(slot);
        self.remove_unsolicited(call, slot, earlier_reason.unwrap_or(reason));
        self.work_units += 1;
        u32::from(earlier_reason.is_none())
    }

    /// Removes an order that the request did not name, and tells its owner.
    pub(crate) fn cancel_unsolicited<Sink: EventSink>(
        &mut self,
        call: &mut Call<Sink>,
        slot: Slot,
        reason: CancelReason,
    ) {
        if reason == CancelReason::Expired {
            call.sink
                .record_expiry_date(|| self.compute_order_expiry_date(slot).0);
        }
        if self.has_drop_copies::<Sink>() {
            self.copy_order(call, slot);
        }
        let order = &self.store.orders[slot];
        let key = self.store.levels[order.containers[LEVEL_LIST]].get_key();
        let timestamp = call.context.timestamp;
        self.emit_order_event(call, order, || {
            EventKind::Cancellation(Cancellation {
                timestamp,
                session: order.owner.session,
                client_order_id: order.client_order_id,
                symbol: key.symbol,
                side: key.side,
                price: key.price,
                canceled_quantity: Quantity(order.open_quantity),
                cumulative_quantity: Quantity(order.cumulative_quantity),
                reason,
            })
        });

        if order.has_tag {
            self.report_cancellation(call, slot, CancelCause::Unsolicited(reason));
        }
        self.remove_order(slot);
    }
}
