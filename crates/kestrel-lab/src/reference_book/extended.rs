//! The operations of rules version 2. The updates of tagged orders are derived from the events of the basic operations.

use foldhash::HashMap;
use kestrel_book::work::RESULT_ENTRY_WORK_UNITS;
use kestrel_book::{
    Annotation, CancelCause, CancelReason, ClientOrderId, ClientTag, CopiedOrder,
    DROP_COPY_NOTES_MAX, EventKind, ExtendedOperation, LISTED_ANNOTATION_BYTES,
    LISTED_EXPIRY_BYTES, LISTED_ORDER_BYTES, Lease, Liquidity, ListedOrder, NOTES_PER_FIRM_MAX,
    Operation, OperationResult, OrderChange, OrderResult, OrderState, OrderUpdate, PAGE_BYTES_MAX,
    PAGE_STARTS_MAX, Quantity, RESULT_UPDATES_MAX, RejectReason, TAGGED_ORDERS_PER_FIRM_MAX,
    TaggedOperation, TaggedOrder, TaggedResult, TimeInForce,
};
use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion, SessionId, Timestamp};
use kestrel_protocol::quota::QuotaHolder;
use kestrel_protocol::state_machine::{Audience, Authority, Context};

use super::session_names::SessionNames;
use super::venue::Expiry;
use super::{EventHandler, Order, OrderKey, ReferenceBook, require};

#[derive(Clone, Default)]
pub(super) struct Extension {
    /// The resting orders that have a tag.
    orders: HashMap<OrderKey, (ReplicaId, TaggedOrder)>,
    order_counts: HashMap<ReplicaId, u32>,
    leases: HashMap<ClientId, Lease>,
    notes: HashMap<ReplicaId, HashMap<(ClientId, SessionId), ClientTag>>,
    session_names: HashMap<ReplicaId, SessionNames>,
    tag_bytes: HashMap<ReplicaId, HashMap<ClientId, u64>>,
}

impl Extension {
    pub fn has_orders(&self) -> bool {
        !self.orders.is_empty()
    }

    pub fn has_order(&self, key: OrderKey) -> bool {
        self.orders.contains_key(&key)
    }

    pub fn find_note(
        &self,
        firm: ReplicaId,
        client: ClientId,
        session: SessionId,
    ) -> Option<&ClientTag> {
        self.notes.get(&firm)?.get(&(client, session))
    }

    pub fn get_tag_bytes(&self, holder: QuotaHolder) -> u64 {
        let (QuotaHolder::Firm(firm) | QuotaHolder::Client(firm, _)) = holder;
        let Some(clients) = self.tag_bytes.get(&firm) else {
            return 0;
        };
        match holder {
            QuotaHolder::Firm(_) => clients.values().sum(),
            QuotaHolder::Client(_, client) => clients.get(&client).copied().unwrap_or(0),
        }
    }

    fn get_tag_bytes_mut(&mut self, firm: ReplicaId, client: ClientId) -> &mut u64 {
        let clients = self.tag_bytes.entry(firm).or_default();
        clients.entry(client).or_default()
    }

    /// An empty `note` removes the session's note.
    fn set_note(&mut self, firm: ReplicaId, key: (ClientId, SessionId), note: ClientTag) {
        let length = note.as_bytes().len() as u64;
        let notes = self.notes.entry(firm).or_default();
        let previous = notes.remove(&key).unwrap_or_default();
        notes.extend((length > 0).then_some((key, note)));

        let tag_bytes = self.get_tag_bytes_mut(firm, key.0);
        *tag_bytes = *tag_bytes + length - previous.as_bytes().len() as u64;
    }

    pub fn has_lease(&self, client: ClientId) -> bool {
        self.leases.get(&client).is_some_and(|lease| lease.term > 0)
    }

    pub fn remove_client(&mut self, firm: ReplicaId, client: ClientId) {
        self.leases.remove(&client);
        self.session_names
            .entry(firm)
            .or_default()
            .release_client(client);
        let notes = self.notes.entry(firm).or_default();
        for key in Vec::from_iter(notes.keys().copied().filter(|key| key.0 == client)) {
            self.set_note(firm, key, ClientTag::default());
        }
    }

    fn find_order(&self, key: OrderKey) -> Option<TaggedOrder> {
        self.orders.get(&key).map(|(_, order)| order.clone())
    }

    fn insert_order(&mut self, key: OrderKey, firm: ReplicaId, order: TaggedOrder) {
        *self.order_counts.entry(firm).or_default() += 1;
        *self.get_tag_bytes_mut(firm, key.client) += order.annotation.tag.as_bytes().len() as u64;
        self.orders.insert(key, (firm, order));
    }

    fn remove_order(&mut self, key: OrderKey) -> Option<(ReplicaId, TaggedOrder)> {
        let (firm, order) = self.orders.remove(&key)?;
        *self.order_counts.entry(firm).or_default() -= 1;
        *self.get_tag_bytes_mut(firm, key.client) -= order.annotation.tag.as_bytes().len() as u64;
        Some((firm, order))
    }

    /// Emits the update of a removed order, if it had a tag.
    pub fn report_removal(
        &mut self,
        timestamp: Timestamp,
        key: OrderKey,
        reason: CancelReason,
        emit: &mut impl EventHandler,
    ) {
        if let Some((_, order)) = self.remove_order(key) {
            let cause = CancelCause::Unsolicited(reason);
            let update = OrderUpdate {
                timestamp,
                session: key.session,
                change: OrderChange::Canceled { order, cause },
            };
            emit(
                Audience::Client(key.client),
                EventKind::OrderUpdate(Box::new(update)),
            );
        }
    }

    pub fn check_capacity(&self, firm: ReplicaId) -> Result<(), RejectReason> {
        let order_count = self.order_counts.get(&firm).copied().unwrap_or(0);
        require(
            order_count < TAGGED_ORDERS_PER_FIRM_MAX,
            RejectReason::TaggedOrderLimit,
        )
    }
}

impl Order {
    fn to_state(self) -> OrderState {
        OrderState {
            client_order_id: self.key.id,
            symbol: self.symbol,
            side: self.side,
            price: Some(self.price),
            time_in_force: match self.expiry {
                None => TimeInForce::Gtc,
                Some(Expiry::Day(_) | Expiry::ClosedDay(_)) => TimeInForce::Day,
                Some(Expiry::Date(date)) => TimeInForce::Gtd(date),
                Some(Expiry::Time(time)) => TimeInForce::Gtt(time),
            },
            is_short_sale: self.is_short_sale,
            is_post_only: self.is_post_only,
            open_quantity: Quantity(self.open_quantity),
            cumulative_quantity: Quantity(self.cumulative_quantity),
        }
    }
}

/// Emits the events of one operation, with the updates between them.
struct Emitter<'a, E> {
    context: &'a Context,
    emit: &'a mut E,
    /// The outcome of a tagged entry or replace, until it is emitted before the first other update.
    acceptance: Option<OrderChange>,
    own_updates: Vec<OrderUpdate>,
}

impl<'a, E: EventHandler> Emitter<'a, E> {
    fn new(context: &'a Context, emit: &'a mut E) -> Self {
        Self {
            context,
            emit,
            acceptance: None,
            own_updates: Vec::new(),
        }
    }

    /// `other` is the changed order, unless that is the order of the tagged request.
    fn emit_change(&mut self, other: Option<OrderKey>, change: OrderChange) {
        self.emit_acceptance();
        let key = other.unwrap_or(OrderKey::new(self.context, ClientOrderId(0)));
        let update = OrderUpdate {
            timestamp: self.context.timestamp,
            session: key.session,
            change,
        };
        if other.is_none() {
            self.own_updates.push(update.clone());
        }
        let event = EventKind::OrderUpdate(Box::new(update));
        (self.emit)(Audience::Client(key.client), event);
    }

    fn emit_acceptance(&mut self) {
        if let Some(change) = self.acceptance.take() {
            self.emit_change(None, change);
        }
    }

    /// Emits the `events` of a basic operation, and applies them to `taker` and to the tagged orders that rest.
    fn emit_events(
        &mut self,
        extension: &mut Extension,
        mut taker: Option<&mut TaggedOrder>,
        events: Vec<(Audience, EventKind)>,
    ) {
        let mut maker_fill = None;
        let mut events = events.into_iter().peekable();
        while let Some((audience, event)) = events.next() {
            (self.emit)(audience, event.clone());
            while let Some((reader, copy)) =
                events.next_if(|next| matches!(next.1, EventKind::DropCopy(_)))
            {
                (self.emit)(reader, copy);
            }

            let create_key = |session, id| match audience {
                Audience::Client(client) => OrderKey {
                    client,
                    session,
                    id,
                },
                _ => unreachable!("executions and cancellations are private"),
            };

            match event {
                EventKind::Execution(fill) if fill.liquidity == Liquidity::Maker => {
                    maker_fill = Some((create_key(fill.session, fill.client_order_id), fill));
                }
                EventKind::Trade(_) => {
                    let (key, fill) = maker_fill.take().expect("the execution precedes the trade");
                    if let Some(taker) = &mut taker {
                        self.emit_change(None, apply_fill(taker, &fill, Liquidity::Taker));
                    }
                    if let Some((firm, mut maker)) = extension.remove_order(key) {
                        let change = apply_fill(&mut maker, &fill, Liquidity::Maker);
                        self.emit_change(Some(key), change);
                        if fill.leaves_quantity.0 > 0 {
                            extension.insert_order(key, firm, maker);
                        }
                    }
                }
                EventKind::Cancellation(cancellation) => {
                    let key = create_key(cancellation.session, cancellation.client_order_id);
                    if let Some((_, order)) = extension.remove_order(key) {
                        let cause = CancelCause::Unsolicited(cancellation.reason);
                        self.emit_change(Some(key), OrderChange::Canceled { order, cause });
                    }
                }
                _ => {}
            }
        }
    }
}

fn apply_fill(
    order: &mut TaggedOrder,
    fill: &kestrel_book::Execution,
    liquidity: Liquidity,
) -> OrderChange {
    order.state.open_quantity.0 -= fill.quantity.0;
    order.state.cumulative_quantity.0 += fill.quantity.0;
    let notional = u128::from(fill.price.0) * u128::from(fill.quantity.0);
    order.annotation.notional = order.annotation.notional.saturating_add(notional);
    OrderChange::Filled {
        order: order.clone(),
        price: fill.price,
        quantity: fill.quantity,
        trade_id: fill.trade_id,
        liquidity,
    }
}

impl ReferenceBook {
    /// Sends `order`, as it is before a change, to the drop copy clients of its firm.
    pub(super) fn copy_order(&self, order: Order, emit: &mut impl EventHandler) {
        let OrderKey {
            client, session, ..
        } = order.key;
        for &(firm, reader) in &self.venue.drop_copies {
            if self.rules_version >= RulesVersion::V3 && firm == self.venue.firms[&client] {
                let tagged = self.extension.find_order(order.key);
                let summary = (self.rules_version >= RulesVersion::V4).then_some(order.summary);
                let order = ListedOrder {
                    state: order.to_state(),
                    annotation: tagged.map(|tagged| tagged.annotation),
                };
                let copy = CopiedOrder {
                    client,
                    session,
                    order,
                    summary,
                };
                emit(
                    Audience::Client(reader),
                    EventKind::CopiedOrder(copy.into()),
                );
            }
        }
    }

    pub(super) fn copy_target(
        &self,
        context: &Context,
        operation: &Operation,
        emit: &mut impl EventHandler,
    ) {
        if !self.venue.drop_copies.is_empty()
            && context.authority == Authority::Client
            && let Some(id) = operation.get_target_id()
            && let Some(order) = self.find_order(OrderKey::new(context, id))
        {
            self.copy_order(order, emit);
        }
    }

    fn collect_events(
        &mut self,
        context: &Context,
        operation: &Operation,
        tagged_post_only: Option<bool>,
    ) -> (OperationResult, Vec<(Audience, EventKind)>) {
        let mut events = Vec::new();
        let mut collect_event = |audience, event| events.push((audience, event));
        let result = self.execute_basic(context, operation, tagged_post_only, &mut collect_event);
        (result, events)
    }

    /// Executes an operation without a tag in a book that has tagged orders.
    pub(super) fn execute_with_updates(
        &mut self,
        context: &Context,
        operation: &Operation,
        emit: &mut impl EventHandler,
    ) -> OperationResult {
        let (result, events) = self.collect_events(context, operation, None);
        let mut emitter = Emitter::new(context, emit);
        if let Operation::Cancel {
            original_client_order_id,
            ..
        } = *operation
            && result.is_accepted()
            && let key = OrderKey::new(context, original_client_order_id)
            && let Some((_, order)) = self.extension.remove_order(key)
        {
            let cause = CancelCause::UntaggedRequest;
            emitter.emit_change(Some(key), OrderChange::Canceled { order, cause });
        }
        emitter.emit_events(&mut self.extension, None, events);
        result
    }

    pub fn execute_extended(
        &mut self,
        context: &Context,
        operation: &ExtendedOperation,
        emit: &mut impl EventHandler,
    ) -> OperationResult {
        self.begin_operation(context);
        let result = self.dispatch_extended(context, operation, emit);
        self.hide_ended_orders(emit);
        self.free_symbols();
        result.unwrap_or_else(OperationResult::Rejected)
    }

    fn dispatch_extended(
        &mut self,
        context: &Context,
        operation: &ExtendedOperation,
        emit: &mut impl EventHandler,
    ) -> Result<OperationResult, RejectReason> {
        let is_allowed = match operation {
            ExtendedOperation::Market(_) => true,
            ExtendedOperation::Mark(_)
            | ExtendedOperation::ListPage { .. }
            | ExtendedOperation::ListPageStarts { .. } => context.authority != Authority::Quorum,
            _ => context.authority == Authority::Client,
        };
        require(is_allowed, RejectReason::NotAuthorized)?;
        let role_check = self.check_extended_role(context, operation);
        let lease = self.extension.leases.entry(context.client).or_default();
        require(
            operation.get_term().is_none_or(|term| term == lease.term),
            RejectReason::StaleLease,
        )?;
        role_check?;

        let notes = self.extension.notes.entry(context.firm).or_default();
        match operation.clone() {
            ExtendedOperation::Tagged(request) => {
                return Ok(self.execute_tagged(context, &request, emit));
            }
            ExtendedOperation::AttachTag {
                client_order_id,
                cumulative_quantity,
                annotation,
                ..
            } => {
                let key = OrderKey::new(context, client_order_id);
                self.remove_if_hidden(key, emit);
                let order = self.attach_tag(context, key, cumulative_quantity, annotation)?;
                Emitter::new(context, emit).emit_change(Some(key), OrderChange::Attached(order));
            }
            ExtendedOperation::ListPage { session, start } => {
                self.remove_hidden_orders(context.client, session, emit)?;
                let (orders, next) = self.read_page(context, session, start)?;
                self.work_units += RESULT_ENTRY_WORK_UNITS * orders.len() as u64;
                let next = self.issue_cursor(next);
                return Ok(OperationResult::Page { orders, next });
            }
            ExtendedOperation::FindSessionName(name) => {
                let names = self.extension.session_names.entry(context.firm);
                return Ok(names.or_default().find_name(name));
            }
            ExtendedOperation::ListNamedSessions { start } => {
                let names = self.extension.session_names.entry(context.firm);
                return Ok(names.or_default().list_sessions(context.client, start));
            }
            ExtendedOperation::GetFirstOpening => {
                return Ok(OperationResult::FirstOpening(
                    self.venue.find_first_opening(),
                ));
            }
            ExtendedOperation::RecordRejection(reason) => {
                return Ok(OperationResult::RecordedRejection(reason));
            }
            ExtendedOperation::FindOrder {
                session,
                client_order_id,
            } => {
                let key = OrderKey {
                    session,
                    ..OrderKey::new(context, client_order_id)
                };
                self.remove_if_hidden(key, emit);
                let order = ListedOrder {
                    state: self
                        .find_order(key)
                        .ok_or(RejectReason::UnknownOrder)?
                        .to_state(),
                    annotation: self
                        .extension
                        .find_order(key)
                        .map(|tagged| tagged.annotation),
                };
                return Ok(OperationResult::Page {
                    orders: vec![order],
                    next: None,
                });
            }
            ExtendedOperation::ListPageStarts { session, start } => {
                self.remove_hidden_orders(context.client, session, emit)?;
                return self.read_page_starts(context, session, start);
            }
            ExtendedOperation::TransferOrder {
                previous_client,
                client_order_id,
            } => self.transfer_order(context, previous_client, client_order_id)?,
            ExtendedOperation::GetLease => return Ok(OperationResult::Lease(lease.clone().into())),
            ExtendedOperation::AcquireLease {
                term,
                renewal_count,
                note,
            } => {
                require(
                    renewal_count == lease.renewal_count,
                    RejectReason::StaleLease,
                )?;
                *lease = Lease {
                    term: term + 1,
                    renewal_count: 0,
                    note,
                };
                return Ok(OperationResult::Lease(lease.clone().into()));
            }
            ExtendedOperation::RenewLease { note, .. } => {
                lease.renewal_count += 1;
                lease.note = note;
            }
            ExtendedOperation::GetNote(session) => {
                let note = notes.get(&(context.client, session));
                return Ok(OperationResult::Note(note.cloned().unwrap_or_default()));
            }
            ExtendedOperation::SetNote { session, note, .. } => {
                let key = (context.client, session);
                let previous = notes.get(&key).cloned();
                let is_full_drop_copy = context.rules_version >= RulesVersion::V4
                    && self
                        .venue
                        .drop_copies
                        .contains(&(context.firm, context.client))
                    && notes.keys().filter(|other| other.0 == key.0).count() >= DROP_COPY_NOTES_MAX;
                let has_capacity = previous.is_some()
                    || (notes.len() < NOTES_PER_FIRM_MAX as usize && !is_full_drop_copy);
                if context.rules_version < RulesVersion::V4 {
                    self.check_tag_quotas(context, &previous.unwrap_or_default(), &note)?;
                }
                require(
                    has_capacity || note == ClientTag::default(),
                    RejectReason::NoteLimit,
                )?;
                self.extension.set_note(context.firm, key, note);
            }
            ExtendedOperation::SetSessionName { session, name, .. } => {
                let names = self.extension.session_names.entry(context.firm);
                return names.or_default().set_name(context, session, name);
            }
            ExtendedOperation::Market(operation) => {
                return self.execute_market_operation(context, &operation, emit);
            }
            ExtendedOperation::Mark(value) => {
                emit(Audience::Client(context.client), EventKind::Marker(value));
            }
        }
        Ok(OperationResult::Applied)
    }

    fn attach_tag(
        &mut self,
        context: &Context,
        key: OrderKey,
        covered_quantity: Quantity,
        mut annotation: Annotation,
    ) -> Result<TaggedOrder, RejectReason> {
        self.extension.check_capacity(context.firm)?;
        self.check_tag_quotas(context, &ClientTag::default(), &annotation.tag)?;
        let order = self.find_order(key).ok_or(RejectReason::UnknownOrder)?;
        require(!self.extension.has_order(key), RejectReason::TagMismatch)?;
        require(
            covered_quantity.0 <= order.cumulative_quantity,
            RejectReason::InvalidQuantity,
        )?;

        let later_quantity = u128::from(order.cumulative_quantity - covered_quantity.0);
        let later_notional = later_quantity * u128::from(order.price.0);
        annotation.notional = annotation.notional.saturating_add(later_notional);
        let state = order.to_state();
        let order = TaggedOrder { state, annotation };
        self.extension
            .insert_order(key, context.firm, order.clone());
        Ok(order)
    }

    fn execute_tagged(
        &mut self,
        context: &Context,
        request: &TaggedOperation,
        emit: &mut impl EventHandler,
    ) -> OperationResult {
        self.remove_reachable_backlog(context, &request.operation, emit);
        self.copy_target(context, &request.operation, emit);
        let mut emitter = Emitter::new(context, emit);
        let outcome = self.apply_tagged(context, request, &mut emitter);
        let outcome = outcome.map_err(|reason| self.venue.explain_refusal(reason));
        if let Err(reason) = outcome {
            let target_id = request.operation.get_target_id();
            let target =
                target_id.and_then(|id| self.extension.find_order(OrderKey::new(context, id)));
            let change = OrderChange::Rejected {
                operation: request.operation,
                tag: request.tag.clone(),
                reason,
                target,
            };
            emitter.emit_change(None, change);
        }

        let mut updates = emitter.own_updates;
        updates.truncate(RESULT_UPDATES_MAX);
        let result = OperationResult::Tagged(Box::new(TaggedResult { outcome, updates }));
        (self.venue).copy_request(context, request.operation, Some(request), &result, emit);
        result
    }

    fn apply_tagged(
        &mut self,
        context: &Context,
        request: &TaggedOperation,
        emitter: &mut Emitter<impl EventHandler>,
    ) -> Result<OrderResult, RejectReason> {
        let TaggedOperation { operation, tag, .. } = request.clone();
        self.check_basic_role(context, &operation)?;
        let target_id = operation.get_target_id();
        let target_key = target_id.map(|id| OrderKey::new(context, id));
        if let Some(key) = target_key.filter(|key| self.find_order(*key).is_some()) {
            require(self.extension.has_order(key), RejectReason::TagMismatch)?;
        }
        if let Operation::New(order) = operation
            && order.price.is_some()
            && order.time_in_force.is_resting()
        {
            self.extension.check_capacity(context.firm)?;
            self.check_tag_quotas(context, &ClientTag::default(), &tag)?;
        }
        if let Operation::Replace(_) = operation
            && let Some(target) = target_key.and_then(|key| self.extension.find_order(key))
        {
            self.check_tag_quotas(context, &target.annotation.tag, &tag)?;
        }

        let tagged_post_only = Some(request.replaces_as_post_only);
        let (result, events) = self.collect_events(context, &operation, tagged_post_only);
        result.get_reject_reason().map_or(Ok(()), Err)?;
        let target = target_key.and_then(|key| self.extension.remove_order(key));
        let target = target.map(|(_, order)| order);
        emitter.acceptance = describe_acceptance(context, request, target.clone());
        let acceptance = emitter.acceptance.as_ref();
        let mut taker = acceptance.and_then(OrderChange::get_order).cloned();
        emitter.emit_events(&mut self.extension, taker.as_mut(), events);
        emitter.emit_acceptance();

        let quantities = result.get_quantities();
        match (taker, target, result) {
            (Some(order), ..) if quantities.open_quantity.0 > 0 => {
                let key = OrderKey::new(context, order.state.client_order_id);
                self.extension.insert_order(key, context.firm, order);
            }
            (Some(order), ..) if order.state.open_quantity.0 > 0 => {
                let cause = CancelCause::Remainder;
                emitter.emit_change(None, OrderChange::Canceled { order, cause });
            }
            (None, Some(order), _) => {
                let cause = CancelCause::TaggedRequest(tag);
                emitter.emit_change(None, OrderChange::Canceled { order, cause });
            }
            (
                ..,
                OperationResult::MassCanceled {
                    canceled_count,
                    next,
                },
            ) => {
                let change = OrderChange::MassCanceled {
                    operation,
                    tag,
                    canceled_count,
                    next,
                };
                emitter.emit_change(None, change);
            }
            _ => {}
        }
        Ok(quantities)
    }

    fn read_page(
        &self,
        context: &Context,
        session: SessionId,
        start: Option<ClientOrderId>,
    ) -> Result<(Vec<ListedOrder>, Option<Order>), RejectReason> {
        let context = Context {
            session,
            ..*context
        };
        let (orders, next) = self.get_page(&context, start, PAGE_BYTES_MAX / LISTED_ORDER_BYTES)?;

        let mut page = Vec::new();
        let mut page_bytes = 0;
        for order in orders {
            let tagged = self.extension.find_order(order.key);
            let annotation = tagged.map(|tagged| tagged.annotation);
            page_bytes += LISTED_ORDER_BYTES + order.expiry.map_or(0, |_| LISTED_EXPIRY_BYTES);
            if let Some(annotation) = &annotation {
                page_bytes += LISTED_ANNOTATION_BYTES + annotation.tag.as_bytes().len();
            }
            if page_bytes > PAGE_BYTES_MAX {
                return Ok((page, Some(order)));
            }
            let state = order.to_state();
            page.push(ListedOrder { state, annotation });
        }
        Ok((page, next))
    }

    fn read_page_starts(
        &mut self,
        context: &Context,
        session: SessionId,
        mut start: Option<ClientOrderId>,
    ) -> Result<OperationResult, RejectReason> {
        let mut starts = Vec::new();
        while starts.len() < PAGE_STARTS_MAX {
            let (orders, next) = self.read_page(context, session, start)?;
            self.work_units += orders.len() as u64;
            let Some(next) = self.issue_cursor(next) else {
                break;
            };
            starts.push(next);
            start = Some(next);
        }
        Ok(OperationResult::PageStarts(starts))
    }
}

/// Returns the first update of an accepted entry, or of an accepted replace of `target`.
fn describe_acceptance(
    context: &Context,
    request: &TaggedOperation,
    target: Option<TaggedOrder>,
) -> Option<OrderChange> {
    match request.operation {
        Operation::New(order) => Some(OrderChange::Entered(TaggedOrder {
            state: OrderState::from_new_order(&order),
            annotation: Annotation {
                order_id: context.position.0,
                notional: 0,
                tag: request.tag.clone(),
            },
        })),
        Operation::Replace(replacement) => {
            let mut order = target?;
            let state = &mut order.state;
            let included_quantity =
                state.cumulative_quantity.0 * u64::from(replacement.includes_fills);
            state.client_order_id = replacement.client_order_id;
            state.price = Some(replacement.price);
            state.is_post_only = request.replaces_as_post_only;
            state.open_quantity.0 = replacement.quantity.0.saturating_sub(included_quantity);

            let previous_tag = std::mem::replace(&mut order.annotation.tag, request.tag.clone());
            Some(OrderChange::Replaced {
                order,
                previous_tag,
            })
        }
        _ => None,
    }
}
