//! Replaces, which keep an order's priority, move it or remove it.

use kestrel_memory::{NO_SLOT, Slot};
use kestrel_protocol::ids::RulesVersion;
use kestrel_protocol::state_machine::{Audience, EventSink};

use crate::book::{Book, Call};
use crate::matching::{Reach, require, summarize_order};
use crate::store::{LEVEL_LIST, LevelKey, Order, OrderFlags, SESSION_LIST};
use crate::{DepthUpdate, EventKind, OrderResult, Price, Quantity, RejectReason, Replacement};

impl Book {
    /// `tagged_post_only` is set for a tagged replace, and gives the order's new attribute.
    #[inline(always)]
    pub(crate) fn replace_order(
        &mut self,
        call: &mut Call<impl EventSink>,
        request: &Replacement,
        tagged_post_only: Option<bool>,
    ) -> Result<OrderResult, RejectReason> {
        let slot = self
            .store
            .find_order(call.get_owner(), request.original_client_order_id)
            .ok_or(RejectReason::UnknownOrder)?;
        let original = self.store.orders[slot];
        let level = original.containers[LEVEL_LIST];
        let cumulative_quantity = original.cumulative_quantity;
        let Quantity(open_quantity) = request.compute_open_quantity(Quantity(cumulative_quantity));
        require(
            original.has_tag == tagged_post_only.is_some(),
            RejectReason::TagMismatch,
        )?;
        self.check_replacement(call, request, &original, open_quantity)?;

        if open_quantity == 0 {
            self.remove_order(slot);
            self.emit_depth(call, level);
            return Ok(summarize_order(
                &original,
                original.open_quantity,
                cumulative_quantity,
                false,
            ));
        }

        let mut order = Order {
            client_order_id: request.client_order_id,
            open_quantity,

            has_tag: false,
            ..original
        };
        if let Some(is_post_only) = tagged_post_only {
            order.flags.set(OrderFlags::POST_ONLY, is_post_only);
        }

        let keeps_priority = request.price == self.store.levels[level].price
            && open_quantity <= original.open_quantity;
        if keeps_priority {
            let id = request.client_order_id;
            self.update_order(slot, id, open_quantity, cumulative_quantity);
            if let Some(is_post_only) = tagged_post_only {
                self.set_post_only(slot, is_post_only);
            }
            self.emit_depth(call, level);
        } else {
            self.move_order(call, slot, &mut order, request.price)?;
        }

        let is_resting = order.open_quantity > 0;
        Ok(summarize_order(
            &order,
            open_quantity,
            cumulative_quantity,
            is_resting,
        ))
    }

    #[inline(always)]
    fn check_replacement(
        &mut self,
        call: &Call<impl EventSink>,
        request: &Replacement,
        original: &Order,
        open_quantity: u64,
    ) -> Result<(), RejectReason> {
        let [level, session] = original.containers;
        require(request.price.0 > 0, RejectReason::InvalidPrice)?;

        let may_remove = match call.context.rules_version {
            version if version >= RulesVersion::V4 => request.includes_fills,
            version => request.quantity.0 > 0 && version != RulesVersion::INITIAL,
        };
        require(
            (open_quantity > 0 || may_remove)
                && open_quantity <= u64::MAX - original.cumulative_quantity,
            RejectReason::InvalidQuantity,
        )?;

        let id = request.client_order_id;
        let keeps_id = original.has_tag && id == original.client_order_id;
        require(
            keeps_id || self.store.find_order(original.owner, id).is_none(),
            RejectReason::DuplicateClientOrderId,
        )?;

        let listing = self.store.levels[level].listing;
        require(
            !self.store.listings[listing].is_halted,
            RejectReason::SymbolHalted,
        )?;

        let account = &self.store.accounts.clients[self.store.sessions[session].account];
        let limits = self.get_limits(account);
        require(
            open_quantity <= limits.order_quantity_max.0,
            RejectReason::OrderQuantityLimit,
        )?;

        if self.store.market.needs_checks || call.may_reach_backlog {
            let side = self.store.levels[level].side;
            self.check_replace_rules(call, original, request.price, open_quantity)
                .inspect_err(|&reason| {
                    self.record_refusal(
                        reason,
                        original.firm,
                        Some(listing),
                        side,
                        Some(request.price),
                    )
                })?;
        }
        Ok(())
    }

    /// Trades `order`, and rests its remainder at `price` instead of the order at `slot`.
    #[inline(always)]
    fn move_order(
        &mut self,
        call: &mut Call<impl EventSink>,
        slot: Slot,
        order: &mut Order,
        price: Price,
    ) -> Result<(), RejectReason> {
        let level = order.containers[LEVEL_LIST];
        let key = self.store.levels[level].get_key();
        let listing = self.store.levels[level].listing;
        let reach = Reach::new(listing, key.side, Some(price));
        self.check_move_quota(order, LevelKey { price, ..key })?;
        require(
            !order.flags.contains(OrderFlags::POST_ONLY) || self.get_best_level(reach).is_none(),
            RejectReason::WouldTrade,
        )?;

        call.emit_event(Audience::PublicState, || {
            let mut totals = self.store.get_live_totals(level);
            totals.quantity -= u128::from(self.store.orders[slot].open_quantity);
            totals.order_count -= 1;
            EventKind::Depth(DepthUpdate {
                symbol: key.symbol,
                side: key.side,
                level: totals,
            })
        });

        // The original leaves after matching, which may remove its successor in the session's list.
        self.match_order(call, order, reach);
        order.links[LEVEL_LIST].next = NO_SLOT;
        order.links[SESSION_LIST] = self.store.orders[slot].links[SESSION_LIST];
        let expiry = self.store.find_expiry(slot);
        let cursor = self.store.find_cursor(slot);
        let summary = self.store.find_summary(slot);
        self.remove_order(slot);
        if order.open_quantity > 0 {
            order.flags.set(OrderFlags::HAS_EXPIRY, false);
            order.flags.set(OrderFlags::HAS_CURSOR, false);
            let slot = self.rest_order(call, *order, LevelKey { price, ..key });
            let notional = call.fill_notional;
            self.set_summary(slot, summary.map(|summary| summary.add_notional(notional)));
            if let Some(expiry) = expiry {
                self.link_expiry(slot, expiry);
            }
            if cursor.is_some() {
                self.set_cursor(slot, cursor);
            }
        }
        Ok(())
    }
}
