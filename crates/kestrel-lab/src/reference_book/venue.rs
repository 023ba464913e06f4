//! The trading day and the protections, as `docs/trading.md` defines them. It shares the calendar with the book.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use foldhash::HashMap;
use kestrel_book::{
    CLOCK_STEP_GRACE_US, CancelReason, ClientRules, CopiedChange, Date, DropCopy, EventKind,
    KillSwitch, MarketRules, MarketStatus, NewOrder, OUTAGE_GAP_US, Operation, OperationResult,
    Price, RejectReason, SelfTradePrevention, Side, Symbol, SymbolRules, TaggedOperation,
    TimeInForce, compute_lease_timeout_min_us, compute_removal_budget,
};
use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion, SessionId, Timestamp};
use kestrel_protocol::state_machine::{Audience, Authority, BatchContext, Context};

use super::bands::Reference;
use super::{EventHandler, Order, OrderKey, ReferenceBook, emit_cancellation, require};

/// One session, or a whole client.
pub(super) type Scope = (ClientId, Option<SessionId>);

/// The variants are in the order in which their orders are removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Expiry {
    Time(Timestamp),
    Date(Date),
    Day(Date),
    ClosedDay(Date),
}

pub(super) const EXPIRY_STARTS: [Expiry; 4] = [
    Expiry::Time(Timestamp(0)),
    Expiry::Date(Date(0)),
    Expiry::Day(Date(0)),
    Expiry::ClosedDay(Date(0)),
];

/// The order's client, from rules version 4 on, and the number at which the order got its expiry or lost its priority.
pub(super) type ExpiryRank = (Option<ClientId>, u64);

pub(super) fn create_expiry_rank(
    rules_version: RulesVersion,
    client: ClientId,
    number: u64,
) -> ExpiryRank {
    (
        (rules_version >= RulesVersion::V4).then_some(client),
        number,
    )
}

#[derive(Clone)]
pub(super) struct Venue {
    pub rules: MarketRules,
    pub status: MarketStatus,
    /// The result of `GetFirstOpening` before the latest update of `status` under rules version 4.
    previous_first_opening: Option<(Date, Timestamp)>,
    pub now: Timestamp,
    pub lease_time_us: u64,
    pub lease_timeout_min_us: u64,
    grace_end_us: u64,
    pub symbol_rules: HashMap<Symbol, SymbolRules>,
    pub references: HashMap<Symbol, Reference>,
    pub client_rules: HashMap<ClientId, ClientRules>,
    pub drop_copies: BTreeSet<(ReplicaId, ClientId)>,
    pub firms: HashMap<ClientId, ReplicaId>,
    pub lease_deadlines: BTreeMap<Scope, u64>,
    /// The `cancels_orders` of the leases whose ending has begun.
    pub lease_endings: BTreeMap<Scope, bool>,
    pub kill_switches: BTreeMap<Scope, KillSwitch>,
    pub removals: BTreeMap<Scope, CancelReason>,
    /// Those of `removals` whose orders are hidden.
    pub hidden_scopes: BTreeSet<Scope>,
    /// The expiries and ranks of the orders that are hidden because they have expired.
    pub hidden_expiries: BTreeSet<(Expiry, ExpiryRank)>,
    pub expiring_orders: BTreeMap<(Expiry, ExpiryRank), OrderKey>,
    /// Set if the current request has not examined all orders that it could reach.
    pub is_scan_incomplete: bool,
    /// Set if orders that await removal still count toward a full limit of the current request.
    pub has_counted_backlog: bool,
    /// The latest batch time, while an order that it has expired still rests.
    expired_time: Timestamp,
    /// The latest trading date, while an order of an earlier date still rests.
    expired_date: Date,
    /// Set from rules version 3 on.
    has_irreversible_expiry: bool,
}

impl Venue {
    pub fn new(rules: MarketRules) -> Self {
        Self {
            rules,
            status: MarketStatus::INITIAL,
            previous_first_opening: None,
            now: Timestamp(0),
            lease_time_us: 0,
            lease_timeout_min_us: 0,
            grace_end_us: 0,
            symbol_rules: HashMap::default(),
            references: HashMap::default(),
            client_rules: HashMap::default(),
            drop_copies: BTreeSet::new(),
            firms: HashMap::default(),
            lease_deadlines: BTreeMap::new(),
            lease_endings: BTreeMap::new(),
            kill_switches: BTreeMap::new(),
            removals: BTreeMap::new(),
            hidden_scopes: BTreeSet::new(),
            hidden_expiries: BTreeSet::new(),
            expiring_orders: BTreeMap::new(),
            is_scan_incomplete: false,
            has_counted_backlog: false,
            expired_time: Timestamp(0),
            expired_date: Date(0),
            has_irreversible_expiry: false,
        }
    }

    pub fn get_symbol_rules(&self, symbol: Symbol) -> SymbolRules {
        *self
            .symbol_rules
            .get(&symbol)
            .unwrap_or(&self.rules.symbols)
    }

    pub fn get_client_rules(&self, client: ClientId) -> ClientRules {
        *self
            .client_rules
            .get(&client)
            .unwrap_or(&self.rules.clients)
    }

    pub fn to_expiry(&self, time_in_force: TimeInForce) -> Option<Expiry> {
        match time_in_force {
            TimeInForce::Gtt(time) => Some(Expiry::Time(time)),
            TimeInForce::Gtd(date) => Some(Expiry::Date(date)),
            TimeInForce::Day => Some(Expiry::Day(self.status.trading_date)),
            _ => None,
        }
    }

    pub fn is_expired(&self, expiry: Expiry) -> bool {
        match expiry {
            Expiry::Time(time) => self.now.max(self.expired_time) >= time,
            Expiry::Date(date) | Expiry::Day(date) => {
                self.status.trading_date.max(self.expired_date) > date
            }
            Expiry::ClosedDay(_) => true,
        }
    }

    fn find_expired_order(&self) -> Option<OrderKey> {
        let mut firsts = EXPIRY_STARTS
            .into_iter()
            .filter_map(|start| self.expiring_orders.range((start, (None, 0))..).next());
        firsts
            .find(|((expiry, _), _)| self.is_expired(*expiry))
            .map(|(_, key)| *key)
    }

    /// Keeps the expired orders expired, if batch time or the trading date steps back before their removal.
    fn retain_expiries(&mut self) {
        let has_expired = |start: Expiry| {
            let first = self.expiring_orders.range((start, (None, 0))..).next();
            self.has_irreversible_expiry
                && first.is_some_and(|((expiry, _), _)| {
                    discriminant(expiry) == discriminant(&start) && self.is_expired(*expiry)
                })
        };
        let time = has_expired(Expiry::Time(Timestamp(0))).then(|| self.now.max(self.expired_time));
        let date = (has_expired(Expiry::Date(Date(0))) || has_expired(Expiry::Day(Date(0))))
            .then(|| self.status.trading_date.max(self.expired_date));
        (self.expired_time, self.expired_date) =
            (time.unwrap_or_default(), date.unwrap_or_default());
    }

    pub fn explain_refusal(&self, reason: RejectReason) -> RejectReason {
        match reason {
            _ if self.has_counted_backlog && reason.is_capacity_limit() => {
                RejectReason::RemovalInProgress
            }
            _ => reason,
        }
    }

    pub fn has_backlog(&self) -> bool {
        !self.removals.is_empty() || self.find_expired_order().is_some()
    }

    pub fn find_removal_reason(&self, order: &Order) -> Option<CancelReason> {
        let is_expired = order.expiry.is_some_and(|expiry| self.is_expired(expiry));
        (self.removals.get(&(order.key.client, None)))
            .or(self
                .removals
                .get(&(order.key.client, Some(order.key.session))))
            .copied()
            .or(is_expired.then_some(CancelReason::Expired))
    }

    pub fn update_status(
        &mut self,
        is_halted: bool,
        rules_version: RulesVersion,
        emit: &mut impl EventHandler,
    ) {
        let day = (self.rules.schedule).find_trading_day(&self.rules.holidays, self.now);
        let status = MarketStatus {
            is_open: self.now >= day.opens_at,
            is_halted,
            trading_date: day.date,
            opens_at: day.opens_at,
            closes_at: day.closes_at,
        };
        if rules_version >= RulesVersion::V4 {
            self.previous_first_opening = self.find_first_opening();
        }
        let previous = std::mem::replace(&mut self.status, status);
        self.retain_expiries();
        if ![status, MarketStatus::INITIAL].contains(&previous) {
            emit(Audience::Public, EventKind::MarketStatus(status));
        }
    }

    pub fn find_first_opening(&self) -> Option<(Date, Timestamp)> {
        let status = self.status;
        match self.previous_first_opening {
            opening if !status.is_open || status == MarketStatus::INITIAL => opening,
            Some((date, time)) if date == status.trading_date => Some((date, time)),
            _ => Some((status.trading_date, status.opens_at)),
        }
    }

    pub fn get_client_prevention(&self, context: &Context) -> SelfTradePrevention {
        if context.rules_version < RulesVersion::V3 {
            return SelfTradePrevention::Off;
        }
        self.get_client_rules(context.client).self_trade_prevention
    }

    /// Emits `event`, and the drop copies of an execution or a cancellation.
    pub fn emit_with_copies(
        &self,
        client: ClientId,
        event: EventKind,
        emit: &mut impl EventHandler,
    ) {
        let change = match event {
            EventKind::Execution(execution) => CopiedChange::Execution(execution),
            EventKind::Cancellation(cancellation) => CopiedChange::Cancellation(cancellation),
            _ => unreachable!("no other event is copied"),
        };
        emit(Audience::Client(client), event);
        self.emit_copies(client, &change, emit);
    }

    fn emit_copies(&self, client: ClientId, change: &CopiedChange, emit: &mut impl EventHandler) {
        for &(firm, reader) in &self.drop_copies {
            if firm == self.firms[&client] {
                let change = change.clone();
                let copy = Box::new(DropCopy { client, change });
                emit(Audience::Client(reader), EventKind::DropCopy(copy));
            }
        }
    }

    pub fn copy_request(
        &self,
        context: &Context,
        operation: Operation,
        tagged_request: Option<&TaggedOperation>,
        result: &OperationResult,
        emit: &mut impl EventHandler,
    ) {
        if context.authority == Authority::Client && operation.get_client_order_id().is_some() {
            let change = CopiedChange::Request {
                timestamp: context.timestamp,
                session: context.session,
                operation,
                tag: tagged_request.map(|request| request.tag.clone()),
                replaces_as_post_only: match (operation, tagged_request) {
                    (Operation::Replace(_), Some(request))
                        if context.rules_version >= RulesVersion::V3 =>
                    {
                        Some(request.replaces_as_post_only)
                    }
                    _ => None,
                },
                outcome: result
                    .get_reject_reason()
                    .map_or(Ok(result.get_quantities()), Err),
            };
            self.emit_copies(context.client, &change, emit);
        }
    }
}

impl ReferenceBook {
    /// Applies the passage of time before a batch of rules version 2.
    pub fn begin_batch(&mut self, batch: &BatchContext, emit: &mut impl EventHandler) {
        self.adopt_rules(batch.rules_version);
        let venue = &mut self.venue;
        let step_us = i128::from(batch.timestamp.0) - i128::from(venue.now.0);
        venue.now = batch.timestamp;
        venue.has_irreversible_expiry = self.rules_version >= RulesVersion::V3;
        venue.lease_timeout_min_us = compute_lease_timeout_min_us(batch.clock_skew_max_us);
        if (0..=OUTAGE_GAP_US.into()).contains(&step_us) {
            venue.lease_time_us += step_us as u64;
        } else if self.rules_version >= RulesVersion::V4
            && (0..=i128::from(OUTAGE_GAP_US) + 2 * i128::from(batch.clock_skew_max_us))
                .contains(&step_us)
        {
            let grace_us = CLOCK_STEP_GRACE_US.min(venue.lease_timeout_min_us);
            venue.grace_end_us = venue.grace_end_us.max(venue.lease_time_us + grace_us);
        } else {
            venue.grace_end_us = venue
                .lease_time_us
                .saturating_add(venue.lease_timeout_min_us);
        }

        let is_same_phase = step_us >= 0
            && venue.now < venue.status.closes_at
            && venue.status.is_open == (venue.now >= venue.status.opens_at);
        if !is_same_phase {
            venue.update_status(venue.status.is_halted, batch.rules_version, emit);
            self.move_day_orders_back();
        }

        let venue = &mut self.venue;
        let mut budget = compute_removal_budget(step_us.max(0) as u64, batch.rules_version);
        let leases = venue
            .lease_deadlines
            .iter()
            .map(|(scope, deadline_us)| (*deadline_us, *scope));
        let overdue = leases.filter(|lease| venue.lease_time_us >= venue.grace_end_us.max(lease.0));
        let mut overdue = Vec::from_iter(BTreeSet::from_iter(overdue));
        if self.rules_version < RulesVersion::V4 {
            overdue.truncate(budget);
        }
        for (_, scope) in overdue {
            venue.lease_deadlines.remove(&scope);
            if venue.lease_endings.remove(&scope) == Some(false) {
                continue;
            }
            venue
                .removals
                .entry(scope)
                .or_insert(CancelReason::Disconnect);
        }

        for scope in Vec::from_iter(venue.removals.keys().copied()) {
            if budget > 0 {
                budget -= self.remove_scope_orders(scope, budget, emit).max(1);
            }
        }
        while budget > 0
            && let Some(key) = self.venue.find_expired_order()
        {
            self.remove_unsolicited(batch.timestamp, key, CancelReason::Expired, emit);
            budget -= 1;
        }
        self.venue.retain_expiries();
        self.move_day_orders_back();
        self.hide_ended_orders(emit);
        self.free_symbols();
    }

    /// Gives the current trading date to the `day` orders of a later one, or expires all while the venue is closed.
    pub(super) fn move_day_orders_back(&mut self) {
        if self.rules_version < RulesVersion::V4 {
            return;
        }
        let status = self.venue.status;
        let day = Expiry::Day(status.trading_date.max(self.venue.expired_date));
        let (first_rank, current) = if status.is_open {
            ((Some(ClientId(u32::MAX)), u64::MAX), day)
        } else {
            ((None, 0), Expiry::ClosedDay(status.trading_date))
        };
        while let Some((_, &key)) = self
            .venue
            .expiring_orders
            .range((day, first_rank)..(Expiry::ClosedDay(Date(0)), (None, 0)))
            .next()
        {
            let mut order = self.remove_order(key).expect("the order rests");
            order.expiry = Some(current);
            order.expiry_rank = (Some(key.client), self.allocate_number());
            self.insert_order(order);
        }
    }

    /// Removes up to `budget` orders of a scope in `removals`, and returns their number.
    pub(super) fn remove_scope_orders(
        &mut self,
        scope: Scope,
        budget: usize,
        emit: &mut impl EventHandler,
    ) -> usize {
        let timestamp = self.venue.now;
        let sessions = self
            .accounts
            .get(&scope.0)
            .into_iter()
            .flat_map(|account| &account.sessions);
        let sessions =
            BTreeMap::from_iter(sessions.filter(|(id, _)| scope.1.is_none_or(|only| only == **id)));
        let orders = sessions.values().flat_map(|session| session.iter_orders(0));
        let orders = Vec::from_iter(orders.take(budget + 1));

        let reason = self.venue.removals[&scope];
        if orders.len() <= budget {
            self.venue.removals.remove(&scope);
            self.venue.hidden_scopes.remove(&scope);
        }
        for order in orders.iter().take(budget) {
            self.remove_unsolicited(timestamp, order.key, reason, emit);
        }
        orders.len().min(budget)
    }

    pub(super) fn remove_unsolicited(
        &mut self,
        timestamp: Timestamp,
        key: OrderKey,
        reason: CancelReason,
        emit: &mut impl EventHandler,
    ) {
        let order = self.remove_order(key).expect("the order rests");
        self.copy_order(order, emit);
        let mut events = Vec::new();
        let mut collect_event = |audience, event| events.push((audience, event));
        emit_cancellation(&self.venue, timestamp, &order, reason, &mut collect_event);

        events
            .into_iter()
            .for_each(|(audience, event)| emit(audience, event));
        self.extension.report_removal(timestamp, key, reason, emit);
        self.emit_depth(&order, emit);
    }

    pub(super) fn check_attributes(
        &self,
        new: &NewOrder,
        order: &Order,
    ) -> Result<(), RejectReason> {
        require(
            !(new.is_short_sale && new.side == Side::Buy),
            RejectReason::InvalidShortSale,
        )?;
        let is_expired = order
            .expiry
            .is_some_and(|expiry| self.venue.is_expired(expiry));
        require(!is_expired, RejectReason::InvalidExpiry)?;
        let scope = (order.key.client, Some(order.key.session));
        require(
            (!new.needs_lease || self.venue.lease_deadlines.contains_key(&scope))
                && self.venue.lease_endings.get(&scope) != Some(&true),
            RejectReason::LeaseLapsed,
        )
    }

    pub(super) fn check_trading_is_allowed(&self, context: &Context) -> Result<(), RejectReason> {
        let venue = &self.venue;
        let scopes = [
            (context.client, None),
            (context.client, Some(context.session)),
        ];
        let is_killed = scopes
            .iter()
            .any(|scope| venue.kill_switches.contains_key(scope));
        let awaits_removal = scopes
            .iter()
            .any(|scope| venue.removals.contains_key(scope));

        require(
            !venue.drop_copies.contains(&(context.firm, context.client)),
            RejectReason::ReadOnly,
        )?;
        require(!is_killed, RejectReason::KillSwitch)?;
        require(venue.status.is_open, RejectReason::MarketClosed)?;
        require(!venue.status.is_halted, RejectReason::MarketHalted)?;
        require(
            !awaits_removal && !venue.is_scan_incomplete,
            RejectReason::RemovalInProgress,
        )
    }

    /// Checks the prices of `order`, and returns the worst one at which it may trade.
    pub(super) fn check_prices(
        &mut self,
        order: &Order,
        is_market: bool,
    ) -> Result<Price, RejectReason> {
        let rules = self.venue.get_symbol_rules(order.symbol);
        require(
            is_market || order.price.0.is_multiple_of(rules.tick_size.0),
            RejectReason::TickSize,
        )?;

        let first_price = self.find_maker(order).map(|maker| maker.price);
        let checked_price = if is_market {
            first_price
        } else {
            Some(order.price)
        };
        let mut worst_price = self.check_band(order, is_market)?;

        if let Some(notional_max) = self
            .venue
            .get_client_rules(order.key.client)
            .order_notional_max
        {
            let price_max = Price(notional_max.0 / order.open_quantity);
            let mut prices = checked_price.into_iter().chain(first_price);
            require(
                prices.all(|price| price <= price_max),
                RejectReason::NotionalLimit,
            )?;
            if order.side == Side::Buy {
                worst_price = worst_price.min(price_max);
            }
        }
        Ok(worst_price)
    }
}
