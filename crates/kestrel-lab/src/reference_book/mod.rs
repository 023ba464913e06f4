//! A plain order book that serves as the oracle for `kestrel-book`.
//!
//! It shares only the public types with that crate, and follows their documentation. It uses standard maps and has no
//! undo log: clone it to keep an earlier state.

mod backlog;
mod bands;
mod extended;
mod hidden;
mod matching;
mod queries;
mod quotas;
mod roles;
mod session_names;
#[cfg(test)]
mod tests;
mod transfers;
mod venue;
mod venue_operations;
mod work;

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use kestrel_book::work::RESULT_ENTRY_WORK_UNITS;
use kestrel_book::{
    BookConfiguration, CancelReason, Cancellation, ClientLimits, ClientOrderId, DepthLevel,
    DepthUpdate, EventKind, MASS_CANCEL_ORDERS_MAX, Operation, OperationResult, OrderCursor,
    OrderResult, Price, Quantity, REMEMBERED_SYMBOLS_MAX, RejectReason, Request,
    SelfTradePrevention, Side, Symbol,
};

use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion, SessionId, Timestamp};
use kestrel_protocol::quota::Quotas;
use kestrel_protocol::state_machine::{Audience, Authority, Context};

use self::extended::Extension;
use self::quotas::Holdings;
use self::venue::{Expiry, ExpiryRank, Venue};

/// Receives each event of an operation with its audience. The event's position is that of the operation.
pub trait EventHandler: FnMut(Audience, EventKind) {}

impl<F: FnMut(Audience, EventKind)> EventHandler for F {}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct OrderKey {
    client: ClientId,
    session: SessionId,
    id: ClientOrderId,
}

impl OrderKey {
    fn new(context: &Context, id: ClientOrderId) -> Self {
        Self {
            client: context.client,
            session: context.session,
            id,
        }
    }

    fn has_same_session(&self, other: &Self) -> bool {
        (self.client, self.session) == (other.client, other.session)
    }
}

#[derive(Clone, Copy, Debug)]
struct Order {
    key: OrderKey,
    firm: ReplicaId,
    symbol: Symbol,
    side: Side,
    price: Price,
    open_quantity: u64,
    cumulative_quantity: u64,
    summary: kestrel_book::OrderSummary,
    is_post_only: bool,
    is_short_sale: bool,
    expiry: Option<Expiry>,
    self_trade_prevention: SelfTradePrevention,
    /// The rule of its client when it last arrived as a taker.
    client_prevention: SelfTradePrevention,
    /// Orders the session's list. A replace keeps it.
    entry_number: u64,
    /// Orders the queue of a price level.
    priority_number: u64,
    /// Orders the removal of the orders with one expiry.
    expiry_rank: ExpiryRank,
    /// Set from rules version 4 on, while it awaits removal.
    is_hidden: bool,
}

#[derive(Clone, Default)]
struct Level {
    queue: BTreeMap<u64, OrderKey>,
    /// Every order of `queue` with a lower priority number awaits removal.
    live_priority_min: u64,
    quantity: u128,
    hidden_quantity: u128,
    hidden_count: u32,
}

impl Level {
    fn to_depth_level(&self, price: Price) -> DepthLevel {
        DepthLevel {
            price,
            quantity: self.quantity - self.hidden_quantity,
            order_count: self.queue.len() as u32 - self.hidden_count,
        }
    }
}

#[derive(Clone, Default)]
struct Market {
    is_halted: bool,
    /// The bids and the asks, each keyed by [`get_level_rank`].
    sides: [BTreeMap<u64, Level>; 2],
    /// The open quantity and the number of orders of each side.
    totals: [(u128, u64); 2],
}

/// Maps a price to a key that ascends from the best price of `side`. The function is its own inverse.
fn get_level_rank(side: Side, price: u64) -> u64 {
    if side == Side::Buy {
        u64::MAX - price
    } else {
        price
    }
}

#[derive(Clone, Default)]
struct Session {
    orders: HashMap<ClientOrderId, Order>,
    ids_by_entry: BTreeMap<u64, ClientOrderId>,
    /// Indexed by [`Side`].
    order_counts: [u32; 2],
    hidden_count: u32,
}

#[derive(Clone, Default)]
struct Account {
    limits: Option<ClientLimits>,
    order_count: u32,
    sessions: HashMap<SessionId, Session>,
}

/// The reference implementation of every [`Operation`].
#[derive(Clone)]
pub struct ReferenceBook {
    configuration: BookConfiguration,
    markets: HashMap<Symbol, Market>,
    accounts: HashMap<ClientId, Account>,
    order_count: u32,
    last_number: u64,
    /// The entry number of the order of each issued cursor, and the inverse.
    cursor_entries: HashMap<OrderCursor, u64>,
    cursors: HashMap<u64, OrderCursor>,
    extension: Extension,
    rules_version: RulesVersion,
    holdings: HashMap<ReplicaId, Holdings>,
    firm_quotas: HashMap<ReplicaId, Quotas>,
    client_quotas: HashMap<ClientId, Quotas>,
    /// The symbols that the current operation may have left unused.
    changed_symbols: Vec<Symbol>,
    /// The symbols that have been removed from `markets`, and those whose halt has ended, from rules version 4 on.
    released_symbols: BTreeSet<Symbol>,
    resumed_symbols: BTreeSet<Symbol>,
    /// The firms with a drop copy gateway whose copies have ended. `None` if earlier rules may have had one in any firm.
    former_copy_firms: Option<BTreeSet<ReplicaId>>,
    work_units: u64,
    venue: Venue,
}

impl ReferenceBook {
    pub fn new(configuration: BookConfiguration) -> Self {
        let markets = configuration
            .symbols
            .iter()
            .map(|symbol| (*symbol, Market::default()))
            .collect();
        Self {
            venue: Venue::new(configuration.market.clone().unwrap_or_default()),
            configuration,
            markets,
            accounts: HashMap::default(),
            order_count: 0,
            last_number: 0,
            cursor_entries: HashMap::default(),
            cursors: HashMap::default(),
            extension: Extension::default(),
            rules_version: RulesVersion::INITIAL,
            holdings: HashMap::default(),
            firm_quotas: HashMap::default(),
            client_quotas: HashMap::default(),
            changed_symbols: Vec::new(),
            released_symbols: BTreeSet::new(),
            resumed_symbols: BTreeSet::new(),
            former_copy_firms: Some(BTreeSet::new()),
            work_units: 0,
        }
    }

    /// Returns the number of resting orders.
    pub fn get_order_count(&self) -> u32 {
        self.order_count
    }

    /// Executes any bytes. Those that encode no operation are rejected as malformed.
    pub fn execute_encoded(
        &mut self,
        context: &Context,
        bytes: &[u8],
        emit: &mut impl EventHandler,
    ) -> OperationResult {
        match Request::decode(bytes, context.rules_version) {
            Some(Request::Basic(operation)) => self.execute(context, &operation, emit),
            Some(Request::Extended(operation)) => self.execute_extended(context, &operation, emit),
            None => {
                self.work_units = 0;
                OperationResult::Rejected(RejectReason::Malformed)
            }
        }
    }

    pub fn execute(
        &mut self,
        context: &Context,
        operation: &Operation,
        emit: &mut impl EventHandler,
    ) -> OperationResult {
        self.begin_operation(context);
        self.remove_reachable_backlog(context, operation, emit);
        self.copy_target(context, operation, emit);
        let result = if self.extension.has_orders() {
            self.execute_with_updates(context, operation, emit)
        } else {
            self.execute_basic(context, operation, None, emit)
        };
        self.venue
            .copy_request(context, *operation, None, &result, emit);
        self.hide_ended_orders(emit);
        self.free_symbols();
        result
    }

    /// Emits no order update. `tagged_post_only` is set for a tagged operation, and applies to a replace.
    fn execute_basic(
        &mut self,
        context: &Context,
        operation: &Operation,
        tagged_post_only: Option<bool>,
        emit: &mut impl EventHandler,
    ) -> OperationResult {
        let is_authorized = match operation {
            Operation::SetClientLimits(_) | Operation::CancelClientOrders => {
                matches!(context.authority, Authority::Firm(_))
            }
            Operation::ListSymbol(_) | Operation::HaltSymbol(_) | Operation::ResumeSymbol(_) => {
                context.authority == Authority::Quorum
            }
            _ => context.authority == Authority::Client,
        };
        let result = match *operation {
            _ if let Err(reason) = self.check_basic_role(context, operation) => Err(reason),
            _ if !is_authorized => Err(RejectReason::NotAuthorized),
            Operation::New(order) => self.enter_order(context, &order, emit),
            Operation::Cancel {
                original_client_order_id: id,
                ..
            } => self.cancel_order(context, id, emit),
            Operation::Replace(replacement) => {
                self.replace_order(context, &replacement, tagged_post_only, emit)
            }
            Operation::MassCancel {
                symbol,
                side,
                start,
            } => self.cancel_matching(context, symbol, side, start, emit),
            Operation::GetOrder(id) => {
                self.remove_if_hidden(OrderKey::new(context, id), emit);
                self.read_order(context, id)
            }
            Operation::ListOrders { start } => self
                .remove_hidden_orders(context.client, context.session, emit)
                .and_then(|()| self.list_orders(context, start)),
            Operation::GetDepth {
                symbol,
                bids_below,
                asks_above,
            } => self.read_depth(context, symbol, bids_below, asks_above),
            Operation::SetClientLimits(limits) => {
                self.accounts.entry(context.client).or_default().limits = Some(limits);
                Ok(OperationResult::Applied)
            }
            Operation::CancelClientOrders => Ok(self.cancel_client_orders(context, emit)),
            Operation::ListSymbol(symbol) => self.update_symbol(symbol, None, emit),
            Operation::HaltSymbol(symbol) => self.update_symbol(symbol, Some(true), emit),
            Operation::ResumeSymbol(symbol) => self.update_symbol(symbol, Some(false), emit),
        };
        let result = result.map_err(|reason| self.venue.explain_refusal(reason));
        let result = result.unwrap_or_else(OperationResult::Rejected);
        let entry_count = match &result {
            OperationResult::Orders { orders, .. } => orders.len(),
            OperationResult::Depth(depth) => depth.bids.len() + depth.asks.len(),
            _ => 0,
        };
        self.work_units += RESULT_ENTRY_WORK_UNITS * entry_count as u64;
        result
    }

    fn cancel_order(
        &mut self,
        context: &Context,
        id: ClientOrderId,
        emit: &mut impl EventHandler,
    ) -> Result<OperationResult, RejectReason> {
        let order = self
            .remove_order(OrderKey::new(context, id))
            .ok_or(RejectReason::UnknownOrder)?;
        self.emit_depth(&order, emit);
        Ok(OperationResult::Accepted(OrderResult {
            canceled_quantity: Quantity(order.open_quantity),
            cumulative_quantity: Quantity(order.cumulative_quantity),
            ..OrderResult::default()
        }))
    }

    fn cancel_matching(
        &mut self,
        context: &Context,
        symbol: Option<Symbol>,
        side: Option<Side>,
        start: Option<ClientOrderId>,
        emit: &mut impl EventHandler,
    ) -> Result<OperationResult, RejectReason> {
        if context.rules_version >= RulesVersion::V3
            && start.is_none()
            && let Some(symbol) = symbol
            && self.find_market(symbol)?.is_none()
            && let Ok(upper_case) = symbol.as_str().to_uppercase().parse::<Symbol>()
        {
            require(
                !self.markets.contains_key(&upper_case),
                RejectReason::UnknownSymbol,
            )?;
            if self.is_new_symbol(symbol) {
                let (orders, next) = self.get_page(context, None, MASS_CANCEL_ORDERS_MAX)?;
                let index = orders
                    .iter()
                    .position(|order| order.symbol.is_similar_to(symbol));
                self.work_units += index.map_or(orders.len(), |index| index + 1) as u64;
                require(
                    index.is_none() && next.is_none(),
                    RejectReason::UnknownSymbol,
                )?;
            }
        }
        let (mut orders, next) = self.get_page(context, start, MASS_CANCEL_ORDERS_MAX)?;
        if context.rules_version > RulesVersion::INITIAL && !self.may_match(context, symbol, side) {
            return Ok(self.cancel_orders(context, &[], None, CancelReason::MassCancel, emit));
        }

        self.work_units += orders.len() as u64;
        orders.retain(|order| {
            symbol.is_none_or(|selected| selected == order.symbol)
                && side.is_none_or(|selected| selected == order.side)
        });
        let next = self.issue_cursor(next);
        Ok(self.cancel_orders(context, &orders, next, CancelReason::MassCancel, emit))
    }

    fn is_new_symbol(&self, symbol: Symbol) -> bool {
        self.rules_version >= RulesVersion::V4
            && self.released_symbols.len() < REMEMBERED_SYMBOLS_MAX
            && !self.released_symbols.contains(&symbol)
            && !self.markets.contains_key(&symbol)
    }

    fn cancel_client_orders(
        &mut self,
        context: &Context,
        emit: &mut impl EventHandler,
    ) -> OperationResult {
        let sessions: BTreeMap<_, _> = self
            .accounts
            .get(&context.client)
            .iter()
            .flat_map(|client| &client.sessions)
            .collect();
        let mut orders = sessions.values().flat_map(|session| session.iter_orders(0));
        let page: Vec<Order> = orders.by_ref().take(MASS_CANCEL_ORDERS_MAX).collect();
        let next = orders.next().map(|order| order.key.id);
        drop(orders);
        self.work_units += page.len() as u64;
        self.cancel_orders(context, &page, next, CancelReason::Firm, emit)
    }

    fn cancel_orders(
        &mut self,
        context: &Context,
        orders: &[Order],
        next: Option<ClientOrderId>,
        reason: CancelReason,
        emit: &mut impl EventHandler,
    ) -> OperationResult {
        self.work_units += orders.len() as u64;
        for order in orders {
            let earlier_reason = self.venue.find_removal_reason(order);
            let reason = earlier_reason.filter(|_| order.is_hidden).unwrap_or(reason);
            self.remove_order(order.key);
            self.copy_order(*order, emit);
            emit_cancellation(&self.venue, context.timestamp, order, reason, emit);
            self.emit_depth(order, emit);
        }
        OperationResult::MassCanceled {
            canceled_count: orders.iter().filter(|order| !order.is_hidden).count() as u32,
            next,
        }
    }

    /// Lists `symbol` if `is_halted` is `None`, and otherwise halts or resumes it.
    fn update_symbol(
        &mut self,
        symbol: Symbol,
        is_halted: Option<bool>,
        emit: &mut impl EventHandler,
    ) -> Result<OperationResult, RejectReason> {
        if is_halted.is_some() {
            self.find_market(symbol)?;
        }
        self.check_symbol_capacity(symbol)?;
        self.changed_symbols.push(symbol);
        let market = self.markets.entry(symbol).or_default();
        if market.is_halted
            && is_halted == Some(false)
            && self.rules_version >= RulesVersion::V4
            && self.resumed_symbols.len() < REMEMBERED_SYMBOLS_MAX
        {
            self.resumed_symbols.insert(symbol);
        }
        market.is_halted = is_halted.unwrap_or(market.is_halted);
        emit(
            Audience::Public,
            EventKind::SymbolStatus {
                symbol,
                is_halted: market.is_halted,
            },
        );
        Ok(OperationResult::Applied)
    }

    /// Returns `None` for a symbol that is accepted but not listed yet.
    fn find_market(&self, symbol: Symbol) -> Result<Option<&Market>, RejectReason> {
        let market = self.markets.get(&symbol);
        require(
            market.is_some() || self.configuration.accepts_any_symbol,
            RejectReason::UnknownSymbol,
        )?;
        Ok(market)
    }

    fn check_symbol_capacity(&self, symbol: Symbol) -> Result<(), RejectReason> {
        if self.is_blocked_by_unused_symbols(symbol) {
            return Err(RejectReason::RemovalInProgress);
        }
        require(
            self.has_symbol_capacity(symbol),
            RejectReason::TooManySymbols,
        )
    }

    fn has_symbol_capacity(&self, symbol: Symbol) -> bool {
        self.markets.len() < self.configuration.symbols_max as usize
            || self.markets.contains_key(&symbol)
    }

    /// Returns whether the removal of the backlog may make room for `symbol`.
    fn is_blocked_by_unused_symbols(&self, symbol: Symbol) -> bool {
        !self.has_symbol_capacity(symbol)
            && self.rules_version >= RulesVersion::V4
            && self.configuration.accepts_any_symbol
            && self.venue.has_backlog()
    }

    fn find_session(&self, client: ClientId, session: SessionId) -> Option<&Session> {
        self.accounts.get(&client)?.sessions.get(&session)
    }

    fn find_order(&self, key: OrderKey) -> Option<Order> {
        self.find_session(key.client, key.session)?
            .orders
            .get(&key.id)
            .copied()
    }

    fn allocate_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn insert_order(&mut self, order: Order) {
        if let Some(expiry) = order.expiry {
            self.venue
                .expiring_orders
                .insert((expiry, order.expiry_rank), order.key);
        }
        let market = self.markets.entry(order.symbol).or_default();
        let (quantity, order_count) = &mut market.totals[order.side as usize];
        *quantity += u128::from(order.open_quantity);
        *order_count += 1;
        let level = market.sides[order.side as usize]
            .entry(get_level_rank(order.side, order.price.0))
            .or_default();
        level.queue.insert(order.priority_number, order.key);
        level.quantity += u128::from(order.open_quantity);
        level.hidden_quantity += u128::from(order.open_quantity) * u128::from(order.is_hidden);
        level.hidden_count += u32::from(order.is_hidden);
        let account = self.accounts.entry(order.key.client).or_default();
        let session = account.sessions.entry(order.key.session).or_default();
        session.orders.insert(order.key.id, order);
        session
            .ids_by_entry
            .insert(order.entry_number, order.key.id);
        session.order_counts[order.side as usize] += 1;
        session.hidden_count += u32::from(order.is_hidden);
        account.order_count += 1;
        self.order_count += 1;
        self.holdings
            .entry(order.firm)
            .or_default()
            .add_order(&order);
    }

    fn remove_order(&mut self, key: OrderKey) -> Option<Order> {
        let account = self.accounts.get_mut(&key.client)?;
        let session = account.sessions.get_mut(&key.session)?;
        let order = session.orders.remove(&key.id)?;
        session.ids_by_entry.remove(&order.entry_number);
        if let Some(expiry) = order.expiry {
            self.venue
                .expiring_orders
                .remove(&(expiry, order.expiry_rank));
            (self.venue.hidden_expiries).remove(&(expiry, order.expiry_rank));
        }
        session.order_counts[order.side as usize] -= 1;
        session.hidden_count -= u32::from(order.is_hidden);
        account.order_count -= 1;
        self.order_count -= 1;
        self.holdings
            .entry(order.firm)
            .or_default()
            .remove_order(&order);
        let market = self
            .markets
            .get_mut(&order.symbol)
            .expect("a resting order has a market");
        let (quantity, order_count) = &mut market.totals[order.side as usize];
        *quantity -= u128::from(order.open_quantity);
        *order_count -= 1;
        let (levels, rank) = (
            &mut market.sides[order.side as usize],
            get_level_rank(order.side, order.price.0),
        );
        let level = levels.get_mut(&rank).expect("a resting order has a level");
        level.queue.remove(&order.priority_number);
        level.quantity -= u128::from(order.open_quantity);
        level.hidden_quantity -= u128::from(order.open_quantity) * u128::from(order.is_hidden);
        level.hidden_count -= u32::from(order.is_hidden);
        if level.queue.is_empty() {
            levels.remove(&rank);
        }
        if levels.is_empty() {
            self.changed_symbols.push(order.symbol);
        }
        Some(order)
    }

    /// Emits the current totals of the level at the price of `order`.
    fn emit_depth(&self, order: &Order, emit: &mut impl EventHandler) {
        let &Order {
            symbol,
            side,
            price,
            ..
        } = order;
        let level = self.markets[&symbol].sides[side as usize].get(&get_level_rank(side, price.0));
        let level = level.unwrap_or(&Level::default()).to_depth_level(price);
        emit(
            Audience::PublicState,
            EventKind::Depth(DepthUpdate {
                symbol,
                side,
                level,
            }),
        );
    }
}

fn require(condition: bool, reason: RejectReason) -> Result<(), RejectReason> {
    if condition { Ok(()) } else { Err(reason) }
}

fn emit_cancellation(
    venue: &Venue,
    timestamp: Timestamp,
    order: &Order,
    reason: CancelReason,
    emit: &mut impl EventHandler,
) {
    let cancellation = Cancellation {
        timestamp,
        session: order.key.session,
        client_order_id: order.key.id,
        symbol: order.symbol,
        side: order.side,
        price: order.price,
        canceled_quantity: Quantity(order.open_quantity),
        cumulative_quantity: Quantity(order.cumulative_quantity),
        reason,
    };
    venue.emit_with_copies(
        order.key.client,
        EventKind::Cancellation(cancellation),
        emit,
    );
}
