//! The checks of a new order or replace against the venue's phase, the client's controls and the symbol's prices.

use kestrel_memory::Slot;
use kestrel_protocol::ids::{ClientId, RulesVersion};
use kestrel_protocol::state_machine::EventSink;

use super::Expiry;
use super::state::LeaseEnding;
use super::state::list_scopes;
use crate::book::{Book, Call};
use crate::matching::{Prevention, Reach, require};
use crate::store::{LEVEL_LIST, Order};
use crate::{
    KillSwitch, NewOrder, Price, Quantity, RejectReason, SelfTradePrevention, Side, Symbol,
};

/// What the price checks read of an incoming order.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    pub symbol: Symbol,
    pub listing: Option<Slot>,
    pub side: Side,
    pub price: Option<Price>,
    pub quantity: Quantity,
}

impl Book {
    /// Returns the worst price at which the order may trade, and its self-trade prevention.
    #[inline(never)]
    pub(crate) fn check_entry_rules(
        &self,
        call: &Call<impl EventSink>,
        order: &NewOrder,
        listing: Option<Slot>,
    ) -> Result<(Option<Price>, SelfTradePrevention), RejectReason> {
        let market = &self.store.market;
        require(
            !order.is_short_sale || order.side == Side::Sell,
            RejectReason::InvalidShortSale,
        )?;
        let expiry = Expiry::from_time_in_force(order.time_in_force, market);
        require(
            expiry.is_none_or(|expiry| !expiry.is_due(market)),
            RejectReason::InvalidExpiry,
        )?;
        if order.needs_lease {
            self.check_session_lease(call.context.client, call.context.session)?;
        }
        let scope = (call.context.client, Some(call.context.session));
        require(
            !market.blocked_scopes.contains(&scope)
                || market.get_control(scope).lease_ending != Some(LeaseEnding::CancelsOrders),
            RejectReason::LeaseLapsed,
        )?;
        self.check_trading_is_allowed(call)?;

        let terms = Terms {
            symbol: order.symbol,
            listing,
            side: order.side,
            price: order.price,
            quantity: order.quantity,
        };
        let client = call.context.client;
        let limit_price = self.check_prices(client, terms)?;
        Ok((limit_price, self.resolve_prevention(client, order)))
    }

    /// Checks a replace of `original`. One that only lowers the quantity is exempt from the price checks.
    #[inline(never)]
    pub(crate) fn check_replace_rules(
        &self,
        call: &Call<impl EventSink>,
        original: &Order,
        price: Price,
        open_quantity: u64,
    ) -> Result<(), RejectReason> {
        self.check_trading_is_allowed(call)?;
        let level = &self.store.levels[original.containers[LEVEL_LIST]];
        if open_quantity == 0 || (price == level.price && open_quantity <= original.open_quantity) {
            return Ok(());
        }

        let terms = Terms {
            symbol: level.symbol,
            listing: Some(level.listing),
            side: level.side,
            price: Some(price),
            quantity: Quantity(open_quantity),
        };
        self.check_prices(call.context.client, terms).map(drop)
    }

    /// Returns what `taker` must not trade with. Its client's rule is read now, so it also binds an older order.
    #[inline(always)]
    pub(crate) fn get_prevention(&self, taker: &Order) -> Prevention {
        let market = &self.store.market;
        let client_mode = if market.needs_checks && self.store.rules_version >= RulesVersion::V3 {
            market
                .get_client_rules(taker.owner.client)
                .self_trade_prevention
        } else {
            SelfTradePrevention::Off
        };
        Prevention {
            modes: [taker.self_trade_prevention, client_mode],
            owner: taker.owner,
            firm: taker.firm,
        }
    }

    /// Returns the mode that is stored with `order`. Under rules version 2, its client's rule replaces `Off`.
    pub(crate) fn resolve_prevention(
        &self,
        client: ClientId,
        order: &NewOrder,
    ) -> SelfTradePrevention {
        let market = &self.store.market;
        match order.self_trade_prevention {
            SelfTradePrevention::Off if self.store.rules_version < RulesVersion::V3 => {
                market.get_client_rules(client).self_trade_prevention
            }
            mode => mode,
        }
    }

    fn check_trading_is_allowed(&self, call: &Call<impl EventSink>) -> Result<(), RejectReason> {
        let market = &self.store.market;
        let is_drop_copy = (market.drop_copies).contains(&(call.context.firm, call.context.client));
        require(!is_drop_copy, RejectReason::ReadOnly)?;

        let mut awaits_removal = call.may_reach_backlog;
        for scope in list_scopes(call.get_owner()) {
            if market.blocked_scopes.contains(&scope) {
                let is_released = market.get_control(scope).kill_switch == KillSwitch::Released;
                require(is_released, RejectReason::KillSwitch)?;
                awaits_removal = true;
            }
        }

        require(market.status.is_open, RejectReason::MarketClosed)?;
        require(!market.status.is_halted, RejectReason::MarketHalted)?;
        require(!awaits_removal, RejectReason::RemovalInProgress)
    }

    /// Returns the worst price at which the order may trade. The band and the notional limit give a market order one.
    fn check_prices(&self, client: ClientId, terms: Terms) -> Result<Option<Price>, RejectReason> {
        let market = &self.store.market;
        let (rules, reference_price) = market.get_band(terms.symbol);
        require(
            (terms.price).is_none_or(|price| price.0.is_multiple_of(rules.tick_size.0)),
            RejectReason::TickSize,
        )?;

        let first_price = (terms.listing)
            .and_then(|listing| self.find_first_price(listing, terms.side, terms.price));
        let band_limit = self.check_band(terms, rules, reference_price, first_price)?;

        let limit_price = terms.price.or(band_limit);
        let Some(notional_max) = market.get_client_rules(client).order_notional_max else {
            return Ok(limit_price);
        };
        let highest_price = terms.price.max(first_price).unwrap_or_default();
        require(
            highest_price.compute_notional(terms.quantity) <= notional_max.0.into(),
            RejectReason::NotionalLimit,
        )?;
        if terms.price.is_none() && terms.side == Side::Buy {
            let price_max = Price(notional_max.0 / terms.quantity.0);
            return Ok(Some(price_max.min(limit_price.unwrap_or(Price::MAX))));
        }
        Ok(limit_price)
    }

    /// Returns the first price at which an order of `side` with the limit `price` would trade.
    fn find_first_price(&self, listing: Slot, side: Side, price: Option<Price>) -> Option<Price> {
        let level = self.get_best_level(Reach::new(listing, side, price))?;
        Some(self.store.levels[level].price)
    }
}
