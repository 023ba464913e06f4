//! The book as a state machine: decoding, authority and dispatch, and the administrative operations.

use kestrel_memory::Slot;
use kestrel_protocol::codec::{self, DecodeError};
use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion, SessionId};
use kestrel_protocol::quota::{BookUsage, QuotaHolder, Quotas};
use kestrel_protocol::state_machine::{
    Audience, Authority, BatchContext, Context, EventSink, FindFirm, Mode, StateMachine, UndoMark,
    WorkClass,
};

use crate::encoding::{decode_operation, encode_event, encode_order_result, encode_update};
use crate::market::SymbolSet;
use crate::prefetch::{Chains, PreparedOperation};
use crate::roles::Access;
use crate::store::{Owner, Store};
use crate::tagged::TaggedCall;
use crate::undo::UndoLog;
use crate::{
    BookConfiguration, Event, EventKind, ExtendedOperation, MarketOperation, Operation,
    OperationResult, OrderResult, OrderUpdate, RejectReason, Request, Symbol, TradeId, snapshot,
};

/// The order books of all symbols.
pub struct Book {
    pub(crate) configuration: BookConfiguration,
    pub(crate) store: Store,
    pub(crate) undo_log: UndoLog,
    /// The work units that the latest operation has cost.
    pub(crate) work_units: u64,
    chains: Chains,
    /// Reused by each [`Call`].
    event_buffer: Vec<u8>,
}

/// The context and the event sink of the operation that is executing.
pub(crate) struct Call<'a, Sink> {
    pub context: &'a Context,
    pub sink: &'a mut Sink,
    event_buffer: Vec<u8>,
    /// Set while a tagged operation executes.
    pub tagged: Option<Box<TaggedCall>>,
    /// The fills of the operation so far.
    pub fill_count: u32,
    /// The sum of price times quantity over those fills.
    pub fill_notional: u128,
    /// Set if the incoming order could still reach an order that awaits removal.
    pub may_reach_backlog: bool,
    /// Set if orders that await removal still count toward a full limit of the incoming order.
    pub has_counted_backlog: bool,
}

impl<Sink: EventSink> Call<'_, Sink> {
    /// Returns the reason to report for a request that was refused with `reason`.
    #[cold]
    pub fn explain_refusal(&self, reason: RejectReason) -> RejectReason {
        if self.has_counted_backlog && reason.is_capacity_limit() {
            return RejectReason::RemovalInProgress;
        }
        reason
    }

    #[inline]
    pub fn get_owner(&self) -> Owner {
        Owner {
            client: self.context.client,
            session: self.context.session,
        }
    }

    /// Returns the id of the latest fill.
    #[inline(always)]
    pub fn get_trade_id(&self) -> TradeId {
        TradeId {
            position: self.context.position,
            index: self.fill_count,
        }
    }

    /// Calls `build_event` only if the sink is enabled.
    #[inline(always)]
    pub fn emit_event(&mut self, audience: Audience, build_event: impl FnOnce() -> EventKind) {
        if Sink::IS_ENABLED {
            self.event_buffer.clear();
            encode_event(
                &Event {
                    position: self.context.position,
                    kind: build_event(),
                },
                &mut self.event_buffer,
            );
            self.sink.emit_event(audience, &self.event_buffer);
        }
    }

    pub fn emit_update(&mut self, client: ClientId, update: &OrderUpdate) {
        if Sink::IS_ENABLED {
            self.event_buffer.clear();
            encode_update(self.context.position, update, &mut self.event_buffer);
            self.sink
                .emit_event(Audience::Client(client), &self.event_buffer);
        }
    }
}

/// Returns whether `operation` is a client's new order, cancel or replace.
#[inline(always)]
fn is_order_request(context: &Context, operation: &Operation) -> bool {
    context.authority == Authority::Client
        && matches!(
            operation,
            Operation::New(_) | Operation::Cancel { .. } | Operation::Replace(_)
        )
}

impl Book {
    /// Returns `None` before the first batch of rules version 2.
    pub fn get_market_status(&self) -> Option<crate::MarketStatus> {
        Some(self.store.market.status).filter(|status| *status != crate::MarketStatus::INITIAL)
    }

    fn from_store(configuration: BookConfiguration, store: Store, mode: Mode) -> Self {
        Self {
            configuration,
            store,
            undo_log: UndoLog::new(mode),
            work_units: 0,
            chains: Chains::default(),
            event_buffer: Vec::new(),
        }
    }

    /// Returns the number of resting orders.
    pub fn get_order_count(&self) -> usize {
        self.store.orders.get_count()
    }

    /// Returns the number of symbols that the book keeps a record of.
    pub fn get_symbol_count(&self) -> usize {
        self.store.listings.get_count()
    }

    /// Returns the number of clients that the book keeps a record of.
    pub fn get_account_count(&self) -> usize {
        self.store.accounts.clients.get_count()
    }

    /// Executes a decoded operation.
    #[inline(never)]
    pub fn apply(
        &mut self,
        context: &Context,
        operation: &Operation,
        sink: &mut impl EventSink,
    ) -> OperationResult {
        let result = if is_order_request(context, operation) {
            (self.apply_order_request(context, operation, sink)).map(OperationResult::Accepted)
        } else {
            self.run_call(context, sink, |book, call| book.dispatch(call, operation))
        };
        result.unwrap_or_else(OperationResult::Rejected)
    }

    /// Executes an operation for which [`is_order_request`] holds. Unlike an [`OperationResult`], its result stays in
    /// registers, so that encoding it does not wait for the operation's stores.
    #[inline(always)]
    fn apply_order_request<Sink: EventSink>(
        &mut self,
        context: &Context,
        operation: &Operation,
        sink: &mut Sink,
    ) -> Result<OrderResult, RejectReason> {
        self.run_call(
            context,
            sink,
            #[inline(always)]
            |book, call| {
                if book.store.market.may_have_backlog {
                    book.remove_reachable_backlog(call, operation);
                }
                if book.has_drop_copies::<Sink>() {
                    book.copy_target(call, operation);
                }
                let result = match operation {
                    _ if let Err(reason) = book.check_role(context, operation) => Err(reason),
                    Operation::New(order) => book.enter_order(call, order),
                    Operation::Cancel {
                        original_client_order_id,
                        ..
                    } => book.cancel_order(call, *original_client_order_id),
                    Operation::Replace(replacement) => book.replace_order(call, replacement, None),
                    _ => unreachable!("is_order_request holds for operation"),
                };
                let result = result.map_err(|reason| call.explain_refusal(reason));
                if book.has_drop_copies::<Sink>() {
                    book.copy_request(call, operation, None, result);
                }
                result
            },
        )
    }

    /// Executes a decoded operation of rules version 2.
    pub fn apply_extended(
        &mut self,
        context: &Context,
        operation: &ExtendedOperation,
        sink: &mut impl EventSink,
    ) -> OperationResult {
        self.run_call(context, sink, |book, call| {
            book.dispatch_extended(call, operation)
        })
        .unwrap_or_else(OperationResult::Rejected)
    }

    #[inline(always)]
    fn run_call<Sink: EventSink, T>(
        &mut self,
        context: &Context,
        sink: &mut Sink,
        execute: impl FnOnce(&mut Self, &mut Call<Sink>) -> T,
    ) -> T {
        if context.rules_version > self.store.rules_version {
            self.adopt_rules(context.rules_version);
        }

        self.work_units = 0;
        let mut call = Call {
            context,
            sink,
            event_buffer: std::mem::take(&mut self.event_buffer),
            tagged: None,
            fill_count: 0,
            fill_notional: 0,
            may_reach_backlog: false,
            has_counted_backlog: false,
        };
        let result = execute(self, &mut call);
        if !self.store.endings.is_empty() {
            self.hide_ended_orders(&mut call);
        }
        self.event_buffer = call.event_buffer;
        // A tagged operation has taken its own state. Forgetting `None` saves the call of the destructor.
        debug_assert!(call.tagged.is_none());
        std::mem::forget(call.tagged);

        if !self.store.emptied_listings.is_empty() {
            self.free_listings();
        }
        result
    }

    /// Executes bytes that are no basic operation.
    #[cold]
    fn execute_extended(
        &mut self,
        context: &Context,
        bytes: &[u8],
        sink: &mut impl EventSink,
    ) -> OperationResult {
        match Request::decode(bytes, context.rules_version) {
            Some(Request::Extended(operation)) => self.apply_extended(context, &operation, sink),
            _ => {
                self.work_units = 0;
                OperationResult::Rejected(RejectReason::Malformed)
            }
        }
    }

    fn dispatch_extended(
        &mut self,
        call: &mut Call<impl EventSink>,
        operation: &ExtendedOperation,
    ) -> Result<OperationResult, RejectReason> {
        let context = call.context;
        let client = context.client;
        match (context.authority, operation) {
            (Authority::Client, _) | (_, ExtendedOperation::Market(_)) => {}
            (
                Authority::Firm(_),
                ExtendedOperation::Mark(_)
                | ExtendedOperation::ListPage { .. }
                | ExtendedOperation::ListPageStarts { .. },
            ) => {}
            _ => return Err(RejectReason::NotAuthorized),
        }
        let current_term = self.store.leases.get_term(client);
        if operation
            .get_term()
            .is_some_and(|term| term != current_term)
        {
            return Err(RejectReason::StaleLease);
        }

        match operation {
            // It checks the role itself, because its refusal has an event.
            ExtendedOperation::Tagged(request) => Ok(self.execute_tagged(call, request)),
            _ if let Err(reason) = self.check_role(context, operation) => Err(reason),
            ExtendedOperation::AttachTag {
                client_order_id,
                cumulative_quantity,
                annotation,
                ..
            } => {
                self.remove_if_marked(call, call.get_owner(), *client_order_id);
                self.attach_tag(call, *client_order_id, *cumulative_quantity, annotation)
            }
            &ExtendedOperation::ListPage { session, start } => {
                self.remove_session_backlog(call, Owner { client, session })?;
                self.read_page(Owner { client, session }, start)
            }
            &ExtendedOperation::ListPageStarts { session, start } => {
                self.remove_session_backlog(call, Owner { client, session })?;
                self.read_page_starts(Owner { client, session }, start)
            }
            ExtendedOperation::RecordRejection(reason) => {
                Ok(OperationResult::RecordedRejection(reason.clone()))
            }
            &ExtendedOperation::FindOrder {
                session,
                client_order_id,
            } => {
                self.remove_if_marked(call, Owner { client, session }, client_order_id);
                self.find_listed_order(Owner { client, session }, client_order_id)
            }
            &ExtendedOperation::TransferOrder {
                previous_client,
                client_order_id,
            } => self.transfer_order(context, previous_client, client_order_id),
            &ExtendedOperation::FindSessionName(name) => Ok(self.find_session_name(context, name)),
            &ExtendedOperation::ListNamedSessions { start } => {
                Ok(self.list_named_sessions(context, start))
            }
            ExtendedOperation::GetFirstOpening => {
                Ok(OperationResult::FirstOpening(self.find_first_opening()))
            }
            ExtendedOperation::GetLease => {
                Ok(OperationResult::Lease(self.get_lease(client).into()))
            }
            ExtendedOperation::AcquireLease {
                renewal_count,
                note,
                ..
            } => self.acquire_lease(client, *renewal_count, note),
            ExtendedOperation::RenewLease { note, .. } => Ok(self.renew_lease(client, note)),
            ExtendedOperation::GetNote(session) => Ok(self.read_note(context, *session)),
            ExtendedOperation::SetNote { session, note, .. } => {
                self.write_note(context, *session, note)
            }
            &ExtendedOperation::SetSessionName { session, name, .. } => {
                self.set_session_name(context, session, name)
            }
            ExtendedOperation::Market(operation) => self.execute_market_operation(call, operation),
            ExtendedOperation::Mark(value) => {
                call.emit_event(Audience::Client(client), || EventKind::Marker(*value));
                Ok(OperationResult::Applied)
            }
        }
    }

    fn dispatch(
        &mut self,
        call: &mut Call<impl EventSink>,
        operation: &Operation,
    ) -> Result<OperationResult, RejectReason> {
        self.check_role(call.context, operation)?;
        let owner = call.get_owner();
        match (call.context.authority, operation) {
            (
                Authority::Client,
                &Operation::MassCancel {
                    symbol,
                    side,
                    start,
                },
            ) => {
                let (canceled_count, next) =
                    self.cancel_session_orders(call, symbol, side, start)?;
                Ok(OperationResult::MassCanceled {
                    canceled_count,
                    next,
                })
            }
            (Authority::Client, &Operation::GetOrder(client_order_id)) => {
                self.remove_if_marked(call, owner, client_order_id);
                self.read_order(owner, client_order_id)
            }
            (Authority::Client, &Operation::ListOrders { start }) => {
                self.remove_session_backlog(call, owner)?;
                self.list_orders(owner, start)
            }
            (
                Authority::Client,
                &Operation::GetDepth {
                    symbol,
                    bids_below,
                    asks_above,
                },
            ) => self.read_depth(call.context.position, symbol, [bids_below, asks_above]),
            (Authority::Firm(_), &Operation::SetClientLimits(limits)) => {
                self.set_limits(owner.client, Some(limits));
                Ok(OperationResult::Applied)
            }
            (Authority::Firm(_), Operation::CancelClientOrders) => {
                Ok(self.cancel_client_orders(call))
            }
            (Authority::Quorum, &Operation::ListSymbol(symbol)) => {
                self.set_symbol_status(call, symbol, self.store.find_listing(symbol), None)
            }
            (
                Authority::Quorum,
                &(Operation::HaltSymbol(symbol) | Operation::ResumeSymbol(symbol)),
            ) => {
                let is_halted = matches!(operation, Operation::HaltSymbol(_));
                self.set_symbol_status(call, symbol, self.resolve_symbol(symbol)?, Some(is_halted))
            }
            _ => Err(RejectReason::NotAuthorized),
        }
    }

    /// Returns the listing of `symbol`, or `None` for an unlisted symbol that the configuration accepts.
    #[inline]
    pub(crate) fn resolve_symbol(&self, symbol: Symbol) -> Result<Option<Slot>, RejectReason> {
        match self.store.find_listing(symbol) {
            None if !self.configuration.accepts_any_symbol => Err(RejectReason::UnknownSymbol),
            listing => Ok(listing),
        }
    }

    #[inline]
    pub(crate) fn check_symbol_capacity(&self, listing: Option<Slot>) -> Result<(), RejectReason> {
        if listing.is_some() || !self.is_symbol_limit_reached() {
            Ok(())
        } else if self.may_free_symbols_by_removal() {
            Err(RejectReason::RemovalInProgress)
        } else {
            Err(RejectReason::TooManySymbols)
        }
    }

    #[inline]
    pub(crate) fn is_symbol_limit_reached(&self) -> bool {
        self.store.listings.get_count() >= self.configuration.symbols_max as usize
    }

    fn set_symbol_status(
        &mut self,
        call: &mut Call<impl EventSink>,
        symbol: Symbol,
        listing: Option<Slot>,
        is_halted: Option<bool>,
    ) -> Result<OperationResult, RejectReason> {
        self.check_symbol_capacity(listing)?;
        let listing = listing.unwrap_or_else(|| self.add_listing(symbol));
        let is_halted = is_halted.unwrap_or(self.store.listings[listing].is_halted);
        if self.store.listings[listing].is_halted && !is_halted {
            self.remember_symbol(SymbolSet::Resumed, symbol);
        }
        self.set_halted(listing, is_halted);
        self.store.emptied_listings.push(listing);
        call.emit_event(Audience::Public, || EventKind::SymbolStatus {
            symbol,
            is_halted,
        });
        Ok(OperationResult::Applied)
    }
}

impl StateMachine for Book {
    type Prepared = PreparedOperation;

    fn supersedes(executed: &[u8], pending: &[u8], rules_version: RulesVersion) -> bool {
        let decode_operation = |bytes| match Request::decode(bytes, rules_version)? {
            Request::Extended(ref extended)
                if let ExtendedOperation::Market(operation) = &**extended =>
            {
                Some(operation.clone())
            }
            _ => None,
        };
        let operations = decode_operation(executed).zip(decode_operation(pending));
        operations.is_some_and(|(executed, pending)| executed.supersedes(&pending))
    }

    fn is_cancellation(operation: &[u8], rules_version: RulesVersion) -> bool {
        let request = Request::decode(operation, rules_version);
        let is_protection = matches!(&request, Some(Request::Extended(extended)) if matches!(
                   **extended,
                   ExtendedOperation::Market(
                       MarketOperation::RenewSessionLease { .. }
                           | MarketOperation::ArmSessionLease { .. }
        | MarketOperation::BeginLeaseEnding { .. }
                           | MarketOperation::ExtendSessionLease { .. }
                           | MarketOperation::EndSessionLease { .. }
                           | MarketOperation::SetKillSwitch { is_engaged: true, .. }
                   )
               ));
        matches!(
            request.and_then(|request| request.get_operation()),
            Some(Operation::Cancel { .. } | Operation::MassCancel { .. })
        ) || is_protection
    }

    fn is_read(operation: &[u8], rules_version: RulesVersion) -> bool {
        let access = Request::decode(operation, rules_version).map(|request| match request {
            Request::Basic(operation) => Access::from(&operation),
            Request::Extended(operation) => Access::from(&*operation),
        });
        matches!(access, Some(Access::Read))
    }

    fn create(configuration: &[u8], mode: Mode) -> Result<Self, DecodeError> {
        let mut configuration = BookConfiguration::decode(configuration)?;
        let mut store = Store::new(configuration.market.clone().unwrap_or_default());
        for symbol in std::mem::take(&mut configuration.symbols) {
            if store.find_listing(symbol).is_none() {
                store.add_listing(symbol);
            }
        }
        Ok(Self::from_store(configuration, store, mode))
    }

    fn begin_batch(&mut self, batch: &BatchContext, events: &mut impl EventSink) {
        // No part of the step reads the client, the firm or the session.
        let context = Context {
            client: ClientId(0),
            firm: ReplicaId(0),
            session: SessionId(0),
            authority: Authority::Quorum,
            position: batch.position,
            timestamp: batch.timestamp,
            rules_version: batch.rules_version,
        };
        self.run_call(&context, events, |book, call| {
            book.advance_time(call, batch.clock_skew_max_us);
        });
    }

    fn execute(
        &mut self,
        context: &Context,
        operation: &[u8],
        result: &mut Vec<u8>,
        events: &mut impl EventSink,
    ) {
        let mut prepared = PreparedOperation::default();
        Self::prepare(context.client, context.session, operation, &mut prepared);
        self.execute_prepared(context, operation, &prepared, result, events);
    }

    #[inline]
    fn prepare(
        client: ClientId,
        session: SessionId,
        operation: &[u8],
        prepared: &mut PreparedOperation,
    ) {
        prepared.owner = Owner { client, session };
        decode_operation(operation, &mut prepared.operation);
    }

    fn prefetch(&mut self, operations: &[PreparedOperation]) {
        self.store.prefetch_operations(operations, &mut self.chains);
    }

    #[inline]
    fn execute_prepared(
        &mut self,
        context: &Context,
        bytes: &[u8],
        prepared: &PreparedOperation,
        result: &mut Vec<u8>,
        events: &mut impl EventSink,
    ) {
        let outcome = match &prepared.operation {
            Some(operation) if operation.get_first_rules_version() <= context.rules_version => {
                if is_order_request(context, operation) {
                    self.store.slot_hints.set(prepared.slot_hints.get());
                    let outcome = self.apply_order_request(context, operation, events);
                    return encode_order_result(outcome, result);
                }
                self.apply(context, operation, events)
            }
            _ => self.execute_extended(context, bytes, events),
        };
        codec::encode_into(&outcome, result);
    }

    fn classify_work(&self, context: &Context, operation: &[u8]) -> WorkClass {
        self.classify_request(context, operation)
    }

    #[inline(always)]
    fn classify_prepared(
        &self,
        context: &Context,
        bytes: &[u8],
        prepared: &PreparedOperation,
    ) -> WorkClass {
        self.store.slot_hints.set(prepared.slot_hints.get());
        match &prepared.operation {
            Some(Operation::Cancel { .. }) => WorkClass::Ordinary,
            Some(Operation::New(order)) if !self.may_cross(order) => WorkClass::Ordinary,
            Some(operation) if operation.get_first_rules_version() <= context.rules_version => {
                self.classify_operation(context, Some(*operation))
            }
            _ => self.classify_request(context, bytes),
        }
    }

    fn confirm_stall(&self, context: &Context, operation: &[u8]) -> bool {
        let request = Request::decode(operation, context.rules_version);
        let operation = request.and_then(|request| request.get_operation());
        operation.is_some_and(|operation| self.reaches_stall_limit(context, &operation))
    }

    #[inline(always)]
    fn get_work_units(&self) -> u64 {
        self.work_units
    }

    fn set_quotas(&mut self, holder: QuotaHolder, quotas: &Quotas) {
        self.store_quotas(holder, quotas);
    }

    fn get_usage(&self, holder: QuotaHolder) -> BookUsage {
        self.read_usage(holder)
    }

    fn is_client_cancellation(operation: &[u8]) -> bool {
        codec::decode(operation) == Ok(Operation::CancelClientOrders)
    }

    fn release_client(&mut self, firm: ReplicaId, client: ClientId) {
        self.free_client(firm, client);
    }

    fn cancel_all_orders(&mut self, context: &Context, events: &mut impl EventSink) {
        self.run_call(context, events, |book, _| {
            book.schedule_client_removal(context.firm, context.client);
        });
    }

    fn has_pending_work(&self) -> bool {
        self.store.market.may_have_backlog && self.has_backlog()
    }

    fn get_undo_mark(&self) -> UndoMark {
        self.undo_log.get_mark()
    }

    fn roll_back(&mut self, mark: UndoMark) {
        self.undo_log.roll_back(mark, &mut self.store);
    }

    fn discard_undo(&mut self, mark: UndoMark) {
        self.undo_log.discard(mark);
    }

    fn write_snapshot(&self, output: &mut Vec<u8>) {
        let mut scan = snapshot::begin_snapshot(&self.configuration, &self.store, output);
        self.store.advance_scan(&mut scan, u32::MAX, output);
    }

    fn begin_snapshot(&mut self, output: &mut Vec<u8>) {
        let scan = snapshot::begin_snapshot(&self.configuration, &self.store, output);
        self.store.snapshot_scan = Some(Box::new(scan));
    }

    fn continue_snapshot(&mut self, record_count_max: u32, output: &mut Vec<u8>) -> bool {
        self.store.continue_snapshot(record_count_max, output)
    }

    fn restore(snapshot: &[u8], mode: Mode, find_firm: &FindFirm<'_>) -> Result<Self, DecodeError> {
        let (configuration, store) = snapshot::read_snapshot(snapshot, find_firm)?;
        Ok(Self::from_store(configuration, store, mode))
    }
}
