//! New orders and replaces: validation in the order of [`RejectReason`], then matching by price and time.

use kestrel_book::{
    CancelReason, ClientLimits, EventKind, Execution, FOK_SCAN_ORDERS_MAX, Liquidity, NewOrder,
    OperationResult, OrderResult, Price, Quantity, RejectReason, Replacement, SelfTradePrevention,
    Side, TimeInForce, Trade, TradeId,
};
use kestrel_protocol::ids::{ClientId, RulesVersion};
use kestrel_protocol::state_machine::{Audience, Context};

use super::venue::{Venue, create_expiry_rank};
use super::{
    EventHandler, Level, Order, OrderKey, ReferenceBook, emit_cancellation, get_level_rank, require,
};

impl Order {
    /// Returns its own mode if that covers `maker`, and otherwise its client's if that does.
    fn find_prevention(&self, maker: &Self) -> Option<SelfTradePrevention> {
        let modes = [self.self_trade_prevention, self.client_prevention];
        modes.into_iter().find(|mode| match mode {
            SelfTradePrevention::Off => false,
            SelfTradePrevention::CancelIncoming | SelfTradePrevention::CancelResting => {
                self.key.has_same_session(&maker.key)
            }
            SelfTradePrevention::CancelIncomingFirm | SelfTradePrevention::CancelRestingFirm => {
                self.firm == maker.firm
            }
        })
    }

    pub(super) fn avoids(&self, maker: &Self) -> bool {
        self.find_prevention(maker).is_some()
    }

    pub(super) fn is_stopped_by(&self, maker: &Self) -> bool {
        self.find_prevention(maker)
            .is_some_and(|mode| !mode.cancels_resting())
    }

    pub(super) fn has_prevention(&self) -> bool {
        self.avoids(self)
    }

    pub(super) fn may_cancel_resting(&self) -> bool {
        self.self_trade_prevention.cancels_resting() || self.client_prevention.cancels_resting()
    }

    pub(super) fn from_new_order(
        context: &Context,
        venue: &Venue,
        new: &NewOrder,
        number: u64,
    ) -> Self {
        Self {
            key: OrderKey::new(context, new.client_order_id),
            firm: context.firm,
            symbol: new.symbol,
            side: new.side,
            price: new.price.unwrap_or(if new.side == Side::Buy {
                Price::MAX
            } else {
                Price(0)
            }),
            open_quantity: new.quantity.0,
            cumulative_quantity: 0,
            summary: kestrel_book::OrderSummary {
                order_id: (context.rules_version >= RulesVersion::V4).then_some(context.position.0),
                notional: Some(0),
            },
            is_post_only: new.is_post_only,
            is_short_sale: new.is_short_sale,
            expiry: venue.to_expiry(new.time_in_force),
            self_trade_prevention: match new.self_trade_prevention {
                SelfTradePrevention::Off if context.rules_version < RulesVersion::V3 => {
                    venue.get_client_rules(context.client).self_trade_prevention
                }
                mode => mode,
            },
            client_prevention: venue.get_client_prevention(context),
            is_hidden: false,
            entry_number: number,
            priority_number: number,
            expiry_rank: create_expiry_rank(context.rules_version, context.client, number),
        }
    }
}

impl ReferenceBook {
    pub(super) fn enter_order(
        &mut self,
        context: &Context,
        new: &NewOrder,
        emit: &mut impl EventHandler,
    ) -> Result<OperationResult, RejectReason> {
        let may_rest = new.price.is_some() && new.time_in_force.is_resting();
        require(new.price != Some(Price(0)), RejectReason::InvalidPrice)?;
        require(new.quantity.0 > 0, RejectReason::InvalidQuantity)?;
        require(may_rest || !new.is_post_only, RejectReason::InvalidPostOnly)?;
        let number = self.allocate_number();
        let mut order = Order::from_new_order(context, &self.venue, new, number);
        self.check_unused_id(order.key)?;
        self.check_admission(&order)?;
        self.check_attributes(new, &order)?;
        self.check_trading_is_allowed(context)?;
        order.price = self.check_prices(&order, new.price.is_none())?;
        if may_rest {
            let order_count = self
                .accounts
                .get(&context.client)
                .map_or(0, |account| account.order_count);
            require(
                order_count < self.get_limits(context.client).open_orders_max,
                RejectReason::OpenOrderLimit,
            )?;
            require(
                self.order_count < self.configuration.orders_max,
                RejectReason::BookFull,
            )?;
            self.check_symbol_capacity(order.symbol)?;
            self.check_order_quotas(context, &order)?;
        }
        self.check_post_only(&order)?;
        let check_units = match new.time_in_force {
            TimeInForce::Fok => self.count_check_units(context, &order),
            _ => 0,
        };
        self.work_units += check_units;
        if new.time_in_force == TimeInForce::Fok && !self.can_fill_completely(context, &order)? {
            return Ok(OperationResult::Accepted(OrderResult {
                canceled_quantity: new.quantity,
                ..Default::default()
            }));
        }
        if context.rules_version >= RulesVersion::V4 {
            self.work_units -= check_units;
        }
        Ok(self.match_order(context, order, may_rest, emit))
    }

    pub(super) fn replace_order(
        &mut self,
        context: &Context,
        replacement: &Replacement,
        tagged_post_only: Option<bool>,
        emit: &mut impl EventHandler,
    ) -> Result<OperationResult, RejectReason> {
        let original_key = OrderKey::new(context, replacement.original_client_order_id);
        let original = self
            .find_order(original_key)
            .ok_or(RejectReason::UnknownOrder)?;
        let is_tagged = tagged_post_only.is_some();
        require(
            is_tagged || !self.extension.has_order(original_key),
            RejectReason::TagMismatch,
        )?;
        require(replacement.price.0 > 0, RejectReason::InvalidPrice)?;
        let included_quantity = if replacement.includes_fills {
            original.cumulative_quantity
        } else {
            0
        };
        let open_quantity = replacement.quantity.0.saturating_sub(included_quantity);
        let has_valid_total = open_quantity
            .checked_add(original.cumulative_quantity)
            .is_some();
        let is_removal = open_quantity == 0
            && replacement.includes_fills
            && (replacement.quantity.0 > 0 || context.rules_version >= RulesVersion::V4)
            && context.rules_version > RulesVersion::INITIAL;
        require(
            (open_quantity > 0 || is_removal) && has_valid_total,
            RejectReason::InvalidQuantity,
        )?;
        let key = OrderKey::new(context, replacement.client_order_id);
        let mut order = Order {
            key,
            price: replacement.price,
            open_quantity,
            is_post_only: tagged_post_only.unwrap_or(original.is_post_only),
            client_prevention: self.venue.get_client_prevention(context),
            ..original
        };
        if !is_tagged || key != original_key {
            self.check_unused_id(key)?;
        }
        self.check_admission(&order)?;
        self.check_trading_is_allowed(context)?;
        if is_removal {
            return self.cancel_order(context, original_key.id, emit);
        }
        let loses_priority =
            order.price != original.price || order.open_quantity > original.open_quantity;
        if loses_priority {
            self.check_prices(&order, false)?;
        }
        self.check_move_quota(context, &original, &order)?;
        self.check_post_only(&order)?;

        self.remove_order(original_key);
        if loses_priority {
            self.emit_depth(&original, emit);
            order.priority_number = self.allocate_number();
            order.expiry_rank =
                create_expiry_rank(context.rules_version, context.client, order.priority_number);
        }
        Ok(self.match_order(context, order, true, emit))
    }

    pub(super) fn get_limits(&self, client: ClientId) -> ClientLimits {
        self.accounts
            .get(&client)
            .and_then(|account| account.limits)
            .unwrap_or(self.configuration.default_limits)
    }

    fn check_unused_id(&self, key: OrderKey) -> Result<(), RejectReason> {
        require(
            self.find_order(key).is_none(),
            RejectReason::DuplicateClientOrderId,
        )
    }

    fn check_admission(&self, order: &Order) -> Result<(), RejectReason> {
        require(
            !self
                .find_market(order.symbol)?
                .is_some_and(|market| market.is_halted),
            RejectReason::SymbolHalted,
        )?;
        let quantity_max = self.get_limits(order.key.client).order_quantity_max;
        require(
            order.open_quantity <= quantity_max.0,
            RejectReason::OrderQuantityLimit,
        )
    }

    fn check_post_only(&self, order: &Order) -> Result<(), RejectReason> {
        require(
            !order.is_post_only || self.find_maker(order).is_none(),
            RejectReason::WouldTrade,
        )
    }

    /// Iterates over the opposite levels within the price of `taker`, best first.
    pub(super) fn iter_crossed_levels(&self, taker: &Order) -> impl Iterator<Item = &Level> {
        let side = taker.side.get_opposite();
        let rank_max = get_level_rank(side, taker.price.0);
        let levels = self
            .markets
            .get(&taker.symbol)
            .into_iter()
            .flat_map(move |market| &market.sides[side as usize]);
        levels
            .take_while(move |(rank, _)| **rank <= rank_max)
            .map(|(_, level)| level)
    }

    pub(super) fn find_maker(&self, taker: &Order) -> Option<Order> {
        self.iter_makers(taker).next()
    }

    pub(super) fn iter_makers(&self, taker: &Order) -> impl Iterator<Item = Order> {
        (self.iter_crossed_levels(taker)).flat_map(|level| self.iter_queue(level))
    }

    /// Returns whether the orders within the price of `taker`, its own included, hold its quantity.
    pub(super) fn is_covered(&self, taker: &Order) -> bool {
        let is_enough = |quantity, _| quantity >= u128::from(taker.open_quantity);
        is_enough(self.sum_crossed_levels(taker, is_enough).0, 0)
    }

    /// Returns the quantity and the number of the orders within the price of `taker`. It may stop once they are enough.
    pub(super) fn sum_crossed_levels(
        &self,
        taker: &Order,
        is_enough: impl Fn(u128, u64) -> bool,
    ) -> (u128, u64) {
        let side = taker.side.get_opposite();
        if let Some(market) = self.markets.get(&taker.symbol)
            && market.sides[side as usize].keys().next_back()
                <= Some(&get_level_rank(side, taker.price.0))
        {
            return market.totals[side as usize];
        }

        let (mut quantity, mut order_count) = (0, 0);
        for level in self.iter_crossed_levels(taker) {
            quantity += level.quantity;
            order_count += level.queue.len() as u64;
            if is_enough(quantity, order_count) {
                break;
            }
        }
        (quantity, order_count)
    }

    fn can_fill_completely(&self, context: &Context, taker: &Order) -> Result<bool, RejectReason> {
        if !self.is_covered(taker) && !self.is_stopped_early(context, taker) {
            return Ok(false);
        }

        let has_prevention = taker.has_prevention();
        let mut unfilled_quantity = taker.open_quantity;
        // With more orders, the scan may end in a refusal, so it cannot stop early.
        let count_max = self.get_fill_limit(context).min(FOK_SCAN_ORDERS_MAX as u64);
        let (mut possible_quantity, order_count) =
            self.sum_crossed_levels(taker, |_, count| count > count_max);
        for (index, maker) in self.iter_makers(taker).enumerate() {
            require(
                !has_prevention || index < FOK_SCAN_ORDERS_MAX,
                RejectReason::FokScanLimit,
            )?;
            require(
                (index as u64) < self.get_fill_limit(context),
                RejectReason::FillQuota,
            )?;
            if !taker.avoids(&maker) {
                unfilled_quantity = unfilled_quantity.saturating_sub(maker.open_quantity);
                if unfilled_quantity == 0 {
                    return Ok(true);
                }
            } else {
                possible_quantity = possible_quantity.saturating_sub(maker.open_quantity.into());
                let is_unfillable =
                    order_count <= count_max && possible_quantity < taker.open_quantity.into();
                if is_unfillable || taker.is_stopped_by(&maker) {
                    break;
                }
            }
        }
        Ok(false)
    }

    /// Trades `taker` against the book, and rests or discards its remainder.
    fn match_order(
        &mut self,
        context: &Context,
        mut taker: Order,
        mut may_rest: bool,
        emit: &mut impl EventHandler,
    ) -> OperationResult {
        let initial_quantity = taker.open_quantity;
        let mut previous_maker: Option<Order> = None;
        let mut maker_count = 0;
        let mut fills = Vec::new();
        while let Some(mut maker) = self.find_maker(&taker).filter(|_| taker.open_quantity > 0) {
            debug_assert_eq!(self.venue.find_removal_reason(&maker), None);
            maker_count += 1;
            if taker.is_stopped_by(&maker) || maker_count > self.get_fill_limit(context) {
                may_rest = false;
                break;
            }
            if let Some(previous) = previous_maker
                .replace(maker)
                .filter(|previous| previous.price != maker.price)
            {
                self.emit_depth(&previous, emit);
            }
            self.work_units += 1;
            self.remove_order(maker.key);
            self.copy_order(maker, emit);
            if taker.avoids(&maker) {
                emit_cancellation(
                    &self.venue,
                    context.timestamp,
                    &maker,
                    CancelReason::SelfTradePrevention,
                    emit,
                );
                continue;
            }
            fills.push((
                maker.price,
                maker.open_quantity.min(taker.open_quantity),
                maker.firm,
            ));
            fill_orders(
                context,
                &self.venue,
                fills.len() as u32,
                [&mut taker, &mut maker],
                emit,
            );
            if maker.open_quantity > 0 {
                self.insert_order(maker);
            }
        }
        self.record_fills(&taker, &fills);
        if let Some(previous) = previous_maker {
            self.emit_depth(&previous, emit);
        }
        let open_quantity = if may_rest { taker.open_quantity } else { 0 };
        if open_quantity > 0 {
            self.insert_order(taker);
            self.emit_depth(&taker, emit);
        }
        OperationResult::Accepted(OrderResult {
            filled_quantity: Quantity(initial_quantity - taker.open_quantity),
            open_quantity: Quantity(open_quantity),
            canceled_quantity: Quantity(taker.open_quantity - open_quantity),
            cumulative_quantity: Quantity(taker.cumulative_quantity),
        })
    }
}

/// Trades the smaller of the two open quantities at the price of `maker`.
fn fill_orders(
    context: &Context,
    venue: &Venue,
    index: u32,
    [taker, maker]: [&mut Order; 2],
    emit: &mut impl EventHandler,
) {
    let quantity = Quantity(taker.open_quantity.min(maker.open_quantity));
    let trade = Trade {
        timestamp: context.timestamp,
        symbol: taker.symbol,
        taker_side: taker.side,
        price: maker.price,
        quantity,
        trade_id: (context.rules_version > RulesVersion::INITIAL).then_some(TradeId {
            position: context.position,
            index,
        }),
    };
    for (order, liquidity) in [(taker, Liquidity::Taker), (maker, Liquidity::Maker)] {
        order.open_quantity -= quantity.0;
        order.cumulative_quantity += quantity.0;
        order.summary.notional = (order.summary.notional)
            .filter(|_| context.rules_version >= RulesVersion::V4)
            .map(|sum| sum + u128::from(trade.price.0) * u128::from(quantity.0));
        let execution = Execution {
            timestamp: trade.timestamp,
            session: order.key.session,
            client_order_id: order.key.id,
            symbol: trade.symbol,
            side: order.side,
            liquidity,
            price: trade.price,
            quantity,
            leaves_quantity: Quantity(order.open_quantity),
            cumulative_quantity: Quantity(order.cumulative_quantity),
            trade_id: trade.trade_id,
            is_short_sale: order.is_short_sale,
        };
        venue.emit_with_copies(order.key.client, EventKind::Execution(execution), emit);
    }
    emit(Audience::Public, EventKind::Trade(trade));
}
