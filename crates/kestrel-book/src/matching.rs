//! New orders and matching. Each trading operation makes all its checks, in the order of [`RejectReason`], before its
//! first change.

use kestrel_memory::Slot;
use kestrel_protocol::ids::RulesVersion;
use kestrel_protocol::state_machine::{Audience, EventSink};

use crate::accounts::Account;
use crate::book::{Book, Call};
use crate::firm_counts::FirmIndex;
use crate::market::{Expiry, is_significant_fill};
use crate::quotas::to_firm_index;
use crate::store::{LEVEL_LIST, LevelKey, Order, OrderFlags, Owner, compute_rank};
use crate::{
    CancelReason, ClientLimits, DepthUpdate, EventKind, Execution, Liquidity, NewOrder,
    OrderResult, OrderSummary, Price, Quantity, RejectReason, SelfTradePrevention, Side,
    TimeInForce, Trade,
};

#[inline(always)]
pub(crate) fn require(condition: bool, reason: RejectReason) -> Result<(), RejectReason> {
    if condition { Ok(()) } else { Err(reason) }
}

/// The resting orders that an incoming order may trade with.
#[derive(Clone, Copy)]
pub(crate) struct Reach {
    pub listing: Slot,
    pub maker_side: Side,
    pub limit_rank: u64,
}

impl Reach {
    /// `price` is `None` for a market order.
    #[inline(always)]
    pub fn new(listing: Slot, taker_side: Side, price: Option<Price>) -> Self {
        let maker_side = taker_side.get_opposite();
        Self {
            listing,
            maker_side,
            limit_rank: price.map_or(u64::MAX, |price| compute_rank(maker_side, price)),
        }
    }
}

/// Selects the resting orders that an incoming order must not trade with.
#[derive(Clone, Copy)]
pub(crate) struct Prevention {
    /// The order's own mode, and its client's rule. The first that covers a maker decides.
    pub modes: [SelfTradePrevention; 2],
    pub owner: Owner,
    pub firm: FirmIndex,
}

impl Prevention {
    pub fn is_enabled(self) -> bool {
        self.modes != [SelfTradePrevention::Off; 2]
    }

    pub fn may_cancel_resting(self) -> bool {
        self.modes.iter().any(|mode| mode.cancels_resting())
    }

    /// Returns the mode that prevents a trade with `maker`.
    #[inline(always)]
    fn find_mode(self, maker: &Order) -> Option<SelfTradePrevention> {
        if maker.firm != self.firm {
            return None;
        }
        self.modes.into_iter().find(|&mode| {
            mode.covers_firm() || (mode != SelfTradePrevention::Off && maker.owner == self.owner)
        })
    }

    #[inline(always)]
    pub fn applies_to(self, maker: &Order) -> bool {
        self.find_mode(maker).is_some()
    }

    /// Returns whether the remainder of the incoming order is discarded at `maker`.
    #[inline(always)]
    pub fn stops_at(self, maker: &Order) -> bool {
        self.find_mode(maker)
            .is_some_and(|mode| !mode.cancels_resting())
    }
}

impl Book {
    #[inline(always)]
    pub(crate) fn enter_order(
        &mut self,
        call: &mut Call<impl EventSink>,
        request: &NewOrder,
    ) -> Result<OrderResult, RejectReason> {
        let NewOrder {
            client_order_id,
            symbol,
            side,
            price,
            quantity,
            is_post_only,
            is_short_sale,
            time_in_force,
            ..
        } = *request;
        let owner = call.get_owner();
        let resting_price = price.filter(|_| time_in_force.is_resting());
        require(
            price.is_none_or(|price| price.0 > 0),
            RejectReason::InvalidPrice,
        )?;
        require(quantity.0 > 0, RejectReason::InvalidQuantity)?;
        require(
            !is_post_only || resting_price.is_some(),
            RejectReason::InvalidPostOnly,
        )?;
        require(
            self.store.find_order(owner, client_order_id).is_none(),
            RejectReason::DuplicateClientOrderId,
        )?;
        let listing = self.resolve_symbol(symbol)?;
        require(
            listing.is_none_or(|listing| !self.store.listings[listing].is_halted),
            RejectReason::SymbolHalted,
        )?;
        let firm = to_firm_index(call.context.firm);
        let account = self.store.accounts.find_account(owner.client);
        let limits = self.get_limits(account);
        require(
            quantity <= limits.order_quantity_max,
            RejectReason::OrderQuantityLimit,
        )?;
        let needs_checks = self.store.market.needs_checks
            | call.may_reach_backlog
            | is_short_sale
            | request.needs_lease
            | time_in_force.has_expiry();
        let (limit_price, self_trade_prevention) = if needs_checks {
            match self.check_entry_rules(call, request, listing) {
                Ok(entry) => entry,
                Err(reason) => {
                    self.record_refusal(reason, firm, listing, side, price);
                    return Err(reason);
                }
            }
        } else {
            (price, request.self_trade_prevention)
        };
        if let Some(price) = resting_price {
            require(
                account.order_count < limits.open_orders_max,
                RejectReason::OpenOrderLimit,
            )?;
            require(
                self.get_order_count() < self.configuration.orders_max as usize,
                RejectReason::BookFull,
            )?;
            self.check_symbol_capacity(listing)?;
            self.check_order_quotas(
                firm,
                account,
                LevelKey {
                    symbol,
                    price,
                    side,
                },
            )?;
        }

        let open_quantity = quantity.0;
        let mut order = Order {
            client_order_id,
            open_quantity,
            owner,
            flags: OrderFlags::new(is_post_only, is_short_sale),
            self_trade_prevention,
            firm,
            ..Order::UNLINKED
        };
        let reach = listing.map(|listing| Reach::new(listing, side, limit_price));
        if let Some(reach) = reach.filter(|&reach| self.get_best_level(reach).is_some()) {
            require(!is_post_only, RejectReason::WouldTrade)?;
            if request.time_in_force == TimeInForce::Fok {
                self.match_completely(call, &mut order, reach)?;
            } else {
                self.match_order(call, &mut order, reach);
            }
        }
        let resting_price = resting_price.filter(|_| order.open_quantity > 0);
        if let Some(price) = resting_price {
            if listing.is_none() {
                self.add_listing(symbol);
            }
            let slot = self.rest_order(
                call,
                order,
                LevelKey {
                    symbol,
                    price,
                    side,
                },
            );
            let summary = self.store.has_summaries().then_some(OrderSummary {
                order_id: Some(call.context.position.0),
                notional: Some(call.fill_notional),
            });
            self.set_summary(slot, summary);
            if time_in_force.has_expiry() {
                self.link_new_order(slot, time_in_force);
            }
        }
        Ok(summarize_order(
            &order,
            quantity.0,
            0,
            resting_price.is_some(),
        ))
    }

    #[inline(never)]
    fn link_new_order(&mut self, slot: Slot, time_in_force: TimeInForce) {
        let expiry = Expiry::from_time_in_force(time_in_force, &self.store.market);
        self.link_expiry(slot, expiry.expect("the time in force has an expiry"));
    }

    #[inline(always)]
    pub(crate) fn get_limits(&self, account: &Account) -> ClientLimits {
        account.limits.unwrap_or(self.configuration.default_limits)
    }

    /// Trades `taker` against the orders in `reach`. Its open quantity becomes what may still rest.
    pub(crate) fn match_order(
        &mut self,
        call: &mut Call<impl EventSink>,
        taker: &mut Order,
        reach: Reach,
    ) {
        if self.get_best_level(reach).is_none() {
            return;
        }

        let mut remaining_fill_count = self.get_fill_limit(taker.firm, taker.owner.client);
        let prevention = self.get_prevention(taker);
        let follows_every_fill = self.store.rules_version < RulesVersion::V3;
        let mut last_price = None;
        while taker.open_quantity > 0
            && let Some(level) = self.get_best_level(reach)
        {
            let initial_quantity = self.store.levels[level].quantity;
            while taker.open_quantity > 0
                && let slot = self.find_maker(self.store.levels[level].queue.first)
                && let Some(maker) = self.store.orders.get(slot)
            {
                if maker.open_quantity < taker.open_quantity {
                    self.store.prefetch_removal(maker.links[LEVEL_LIST].next);
                }
                let is_prevented = prevention.applies_to(maker);
                if (is_prevented && prevention.stops_at(maker)) || remaining_fill_count == 0 {
                    taker.open_quantity = 0;
                    break;
                }

                remaining_fill_count -= 1;
                self.work_units += 1;
                if is_prevented {
                    self.cancel_unsolicited(call, slot, CancelReason::SelfTradePrevention);
                } else {
                    let price = self.store.levels[level].price;
                    let quantity = Quantity(taker.open_quantity.min(maker.open_quantity));
                    if self.store.market.needs_checks
                        && (follows_every_fill || is_significant_fill(price, quantity))
                        && self.may_move_band(taker.firm, maker)
                    {
                        last_price = Some(price);
                    }
                    self.fill_order(call, taker, slot);
                }
            }
            if self.store.levels[level].quantity != initial_quantity {
                self.emit_depth(call, level);
            }
        }

        if let Some(price) = last_price {
            let symbol = self.store.listings[reach.listing].symbol;
            self.record_trade_price(symbol, reach.maker_side.get_opposite(), price);
        }
    }

    #[inline]
    fn fill_order<Sink: EventSink>(
        &mut self,
        call: &mut Call<Sink>,
        taker: &mut Order,
        slot: Slot,
    ) {
        if self.has_drop_copies::<Sink>() {
            self.copy_order(call, slot);
        }
        let mut maker = self.store.orders[slot];
        let LevelKey {
            symbol,
            price,
            side: maker_side,
        } = self.store.levels[maker.containers[LEVEL_LIST]].get_key();
        let (timestamp, taker_side) = (call.context.timestamp, maker_side.get_opposite());
        let quantity = Quantity(taker.open_quantity.min(maker.open_quantity));
        let notional = price.compute_notional(quantity);
        call.fill_count += 1;
        call.fill_notional += notional;
        let has_trade_id = call.context.rules_version > RulesVersion::INITIAL;
        let trade_id = has_trade_id.then(|| call.get_trade_id());
        for (order, side, liquidity) in [
            (taker, taker_side, Liquidity::Taker),
            (&mut maker, maker_side, Liquidity::Maker),
        ] {
            // The sum of the two quantities stays constant, and entry and replace keep it within `u64`.
            order.open_quantity -= quantity.0;
            order.cumulative_quantity += quantity.0;
            self.emit_order_event(call, order, || {
                EventKind::Execution(Execution {
                    timestamp,
                    session: order.owner.session,
                    client_order_id: order.client_order_id,
                    symbol,
                    side,
                    liquidity,
                    price,
                    quantity,
                    leaves_quantity: Quantity(order.open_quantity),
                    cumulative_quantity: Quantity(order.cumulative_quantity),
                    trade_id,
                    is_short_sale: order.flags.contains(OrderFlags::SHORT_SALE),
                })
            });
        }
        call.emit_event(Audience::Public, || {
            EventKind::Trade(Trade {
                timestamp,
                symbol,
                taker_side,
                price,
                quantity,
                trade_id,
            })
        });
        if maker.has_tag || call.tagged.is_some() {
            self.report_fill(call, slot, price, quantity);
        }

        if maker.open_quantity == 0 {
            self.remove_order(slot);
        } else {
            let summary = self.store.find_summary(slot);
            self.set_summary(slot, summary.map(|summary| summary.add_notional(notional)));
            self.update_order(
                slot,
                maker.client_order_id,
                maker.open_quantity,
                maker.cumulative_quantity,
            );
        }
    }

    #[inline(always)]
    pub(crate) fn rest_order(
        &mut self,
        call: &mut Call<impl EventSink>,
        order: Order,
        key: LevelKey,
    ) -> Slot {
        let slot = self.insert_order(order, key);

        self.emit_depth(call, self.store.orders[slot].containers[LEVEL_LIST]);
        slot
    }

    #[inline(always)]
    pub(crate) fn emit_depth(&self, call: &mut Call<impl EventSink>, level: Slot) {
        call.emit_event(Audience::PublicState, || {
            let LevelKey { symbol, side, .. } = self.store.levels[level].get_key();
            EventKind::Depth(DepthUpdate {
                symbol,
                side,
                level: self.store.get_live_totals(level),
            })
        });
    }
}

/// Returns the result of a request that began with `initial_open` and `initial_cumulative` and ended with `order`.
#[inline]
pub(crate) fn summarize_order(
    order: &Order,
    initial_open: u64,
    initial_cumulative: u64,
    is_resting: bool,
) -> OrderResult {
    let filled_quantity = order.cumulative_quantity - initial_cumulative;
    let open_quantity = if is_resting { order.open_quantity } else { 0 };
    OrderResult {
        filled_quantity: Quantity(filled_quantity),
        open_quantity: Quantity(open_quantity),
        canceled_quantity: Quantity(initial_open - filled_quantity - open_quantity),
        cumulative_quantity: Quantity(order.cumulative_quantity),
    }
}
