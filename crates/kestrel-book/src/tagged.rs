//! Executes tagged operations on top of the basic ones, and emits the [`OrderUpdate`]s of tagged orders.

use kestrel_memory::Slot;
use kestrel_protocol::state_machine::{Context, EventSink};

use crate::book::{Book, Call};
use crate::quotas::to_firm_index;
use crate::store::{Order, Owner};
use crate::{
    Annotation, CancelCause, ClientOrderId, ClientTag, Liquidity, NewOrder, Operation,
    OperationResult, OrderChange, OrderResult, OrderState, OrderUpdate, Price, Quantity,
    RESULT_UPDATES_MAX, RejectReason, Replacement, TAGGED_ORDERS_PER_FIRM_MAX, TaggedOperation,
    TaggedOrder, TaggedResult,
};

/// The progress of the tagged operation that is executing.
#[derive(Default)]
pub(crate) struct TaggedCall {
    /// The incoming order of an entry or replace.
    taker: Option<TaggedOrder>,
    /// The outcome of that request. It is emitted once the request has passed its checks, before any other update.
    acceptance: Option<OrderChange>,
    result_updates: Vec<OrderUpdate>,
}

impl<Sink: EventSink> Call<'_, Sink> {
    fn get_tagged_call(&mut self) -> &mut TaggedCall {
        let tagged = self.tagged.as_deref_mut();
        tagged.expect("a tagged operation is executing")
    }

    fn emit_acceptance(&mut self) {
        let tagged = self.tagged.as_deref_mut();
        if let Some(change) = tagged.and_then(|tagged| tagged.acceptance.take()) {
            self.emit_own_change(change);
        }
    }

    /// Emits a change of an order other than that of the executing tagged operation.
    fn emit_change(&mut self, owner: Owner, change: OrderChange) {
        self.emit_acceptance();
        let update = OrderUpdate {
            timestamp: self.context.timestamp,
            session: owner.session,
            change,
        };
        self.emit_update(owner.client, &update);
    }

    /// Emits a change of the executing tagged operation, and copies it to the result.
    fn emit_own_change(&mut self, change: OrderChange) {
        self.emit_acceptance();
        let update = OrderUpdate {
            timestamp: self.context.timestamp,
            session: self.context.session,
            change,
        };
        self.emit_update(self.context.client, &update);

        let result_updates = &mut self.get_tagged_call().result_updates;
        if result_updates.len() < RESULT_UPDATES_MAX {
            result_updates.push(update);
        }
    }
}

fn add_fill(order: &mut TaggedOrder, price: Price, quantity: Quantity) {
    order.state.open_quantity.0 -= quantity.0;
    order.state.cumulative_quantity.0 += quantity.0;

    // Only a notional that `AttachTag` supplied can saturate.
    let notional = &mut order.annotation.notional;
    *notional = notional.saturating_add(price.compute_notional(quantity));
}

impl Book {
    pub(crate) fn execute_tagged<Sink: EventSink>(
        &mut self,
        call: &mut Call<Sink>,
        request: &TaggedOperation,
    ) -> OperationResult {
        if self.store.market.may_have_backlog {
            self.remove_reachable_backlog(call, &request.operation);
        }

        if self.has_drop_copies::<Sink>() {
            self.copy_target(call, &request.operation);
        }

        call.tagged = Some(Box::default());
        let outcome = match request.operation {
            _ if let Err(reason) = self.check_role(call.context, &request.operation) => Err(reason),
            Operation::New(order) => self.enter_tagged_order(call, &order, request),
            Operation::Replace(replacement) => {
                self.replace_tagged_order(call, &replacement, request)
            }
            Operation::Cancel {
                original_client_order_id,
                ..
            } => self.cancel_tagged_order(call, original_client_order_id, request),
            _ => self.mass_cancel_with_tag(call, request),
        };
        let outcome = outcome.map_err(|reason| call.explain_refusal(reason));

        if let Err(reason) = outcome {
            let target_id = request.operation.get_target_id();
            let target = target_id.and_then(|id| self.find_tagged_order(call.get_owner(), id).ok());
            call.get_tagged_call().acceptance = None;
            call.emit_own_change(OrderChange::Rejected {
                operation: request.operation,
                tag: request.tag.clone(),
                reason,
                target,
            });
        }

        if self.has_drop_copies::<Sink>() {
            self.copy_request(call, &request.operation, Some(request), outcome);
        }

        let updates = std::mem::take(&mut call.get_tagged_call().result_updates);
        call.tagged = None;
        OperationResult::Tagged(Box::new(TaggedResult { outcome, updates }))
    }

    fn describe_tagged_order(&self, slot: Slot) -> Option<TaggedOrder> {
        let annotation = self.store.annotations.find_annotation(slot)?;
        let state = self.describe_state(slot);
        Some(TaggedOrder { state, annotation })
    }

    fn find_tagged_order(
        &self,
        owner: Owner,
        id: ClientOrderId,
    ) -> Result<TaggedOrder, RejectReason> {
        let slot = self.store.find_order(owner, id);
        self.describe_tagged_order(slot.ok_or(RejectReason::UnknownOrder)?)
            .ok_or(RejectReason::TagMismatch)
    }

    fn check_tag_capacity(&self, context: &Context, tag: &ClientTag) -> Result<(), RejectReason> {
        let firm = self.store.accounts.get_firm(to_firm_index(context.firm));
        if firm.tagged_order_count >= TAGGED_ORDERS_PER_FIRM_MAX {
            return Err(RejectReason::TaggedOrderLimit);
        }
        self.check_tag_quotas(context, 0, tag)
    }

    fn enter_tagged_order(
        &mut self,
        call: &mut Call<impl EventSink>,
        order: &NewOrder,
        request: &TaggedOperation,
    ) -> Result<OrderResult, RejectReason> {
        if order.price.is_some() && order.time_in_force.is_resting() {
            self.check_tag_capacity(call.context, &request.tag)?;
        }

        let taker = TaggedOrder {
            state: OrderState::from_new_order(order),
            annotation: Annotation {
                order_id: call.context.position.0,
                notional: 0,
                tag: request.tag.clone(),
            },
        };
        let tagged = call.get_tagged_call();
        tagged.acceptance = Some(OrderChange::Entered(taker.clone()));
        tagged.taker = Some(taker);

        let quantities = self.enter_order(call, order)?;
        self.finish_taker(call, &quantities);
        Ok(quantities)
    }

    fn replace_tagged_order(
        &mut self,
        call: &mut Call<impl EventSink>,
        replacement: &Replacement,
        request: &TaggedOperation,
    ) -> Result<OrderResult, RejectReason> {
        let original_id = replacement.original_client_order_id;
        let mut taker = self.find_tagged_order(call.get_owner(), original_id)?;
        let previous_tag = std::mem::replace(&mut taker.annotation.tag, request.tag.clone());
        self.check_tag_quotas(call.context, previous_tag.as_bytes().len(), &request.tag)?;
        taker.state = OrderState {
            client_order_id: replacement.client_order_id,
            price: Some(replacement.price),
            is_post_only: request.replaces_as_post_only,
            open_quantity: replacement.compute_open_quantity(taker.state.cumulative_quantity),
            ..taker.state
        };

        let tagged = call.get_tagged_call();
        tagged.acceptance = Some(OrderChange::Replaced {
            order: taker.clone(),
            previous_tag,
        });
        tagged.taker = Some(taker);

        let is_post_only = Some(request.replaces_as_post_only);
        let quantities = self.replace_order(call, replacement, is_post_only)?;
        self.finish_taker(call, &quantities);
        Ok(quantities)
    }

    /// Stores the annotation of an incoming order that rests, or reports its discarded remainder.
    fn finish_taker(&mut self, call: &mut Call<impl EventSink>, quantities: &OrderResult) {
        call.emit_acceptance();
        let taker = call.get_tagged_call().taker.take();
        let order = taker.expect("the entry or replace has set the taker");

        if quantities.open_quantity.0 > 0 {
            let slot = self
                .store
                .find_order(call.get_owner(), order.state.client_order_id)
                .expect("an order with an open quantity rests");
            self.set_annotation(slot, Some(order.annotation));
        } else if order.state.open_quantity.0 > 0 {
            let cause = CancelCause::Remainder;
            call.emit_own_change(OrderChange::Canceled { order, cause });
        }
    }

    fn cancel_tagged_order(
        &mut self,
        call: &mut Call<impl EventSink>,
        id: ClientOrderId,
        request: &TaggedOperation,
    ) -> Result<OrderResult, RejectReason> {
        let order = self.find_tagged_order(call.get_owner(), id)?;
        let quantities = self.cancel_order(call, id)?;

        let cause = CancelCause::TaggedRequest(request.tag.clone());
        call.emit_own_change(OrderChange::Canceled { order, cause });
        Ok(quantities)
    }

    fn mass_cancel_with_tag(
        &mut self,
        call: &mut Call<impl EventSink>,
        request: &TaggedOperation,
    ) -> Result<OrderResult, RejectReason> {
        let Operation::MassCancel {
            symbol,
            side,
            start,
        } = request.operation
        else {
            return Err(RejectReason::Malformed);
        };

        let (canceled_count, next) = self.cancel_session_orders(call, symbol, side, start)?;
        call.emit_own_change(OrderChange::MassCanceled {
            operation: request.operation,
            tag: request.tag.clone(),
            canceled_count,
            next,
        });
        Ok(OrderResult::default())
    }

    pub(crate) fn attach_tag(
        &mut self,
        call: &mut Call<impl EventSink>,
        id: ClientOrderId,
        covered_quantity: Quantity,
        annotation: &Annotation,
    ) -> Result<OperationResult, RejectReason> {
        self.check_tag_capacity(call.context, &annotation.tag)?;
        let slot = self.store.find_order(call.get_owner(), id);
        let slot = slot.ok_or(RejectReason::UnknownOrder)?;
        if self.store.orders[slot].has_tag {
            return Err(RejectReason::TagMismatch);
        }

        let state = self.describe_state(slot);
        let later_quantity = state.cumulative_quantity.0.checked_sub(covered_quantity.0);
        let later_quantity = Quantity(later_quantity.ok_or(RejectReason::InvalidQuantity)?);
        let price = state.price.expect("a resting order has a price");
        let mut annotation = annotation.clone();
        annotation.notional = annotation
            .notional
            .saturating_add(price.compute_notional(later_quantity));

        self.set_annotation(slot, Some(annotation.clone()));
        let order = TaggedOrder { state, annotation };
        call.emit_change(call.get_owner(), OrderChange::Attached(order));
        Ok(OperationResult::Applied)
    }

    /// Reports a fill to each side that has a tag. The order at `maker_slot` does not include the fill yet.
    #[cold]
    pub(crate) fn report_fill(
        &mut self,
        call: &mut Call<impl EventSink>,
        maker_slot: Slot,
        price: Price,
        quantity: Quantity,
    ) {
        let trade_id = Some(call.get_trade_id());
        let create_change = |order, liquidity| OrderChange::Filled {
            trade_id,
            order,
            price,
            quantity,
            liquidity,
        };

        let tagged = call.tagged.as_deref_mut();
        if let Some(taker) = tagged.and_then(|tagged| tagged.taker.as_mut()) {
            add_fill(taker, price, quantity);
            let change = create_change(taker.clone(), Liquidity::Taker);
            call.emit_own_change(change);
        }

        if let Some(annotation) = self.store.annotations.find_annotation(maker_slot) {
            let record = self.store.orders[maker_slot];
            let state = self.describe_state(maker_slot);
            let mut maker = TaggedOrder { state, annotation };
            add_fill(&mut maker, price, quantity);
            self.set_annotation(maker_slot, Some(maker.annotation.clone()));
            call.emit_change(record.owner, create_change(maker, Liquidity::Maker));
        }
    }

    /// Reports the cancellation of the tagged order at `slot`, which still rests.
    #[cold]
    pub(crate) fn report_cancellation(
        &self,
        call: &mut Call<impl EventSink>,
        slot: Slot,
        cause: CancelCause,
    ) {
        let Order { owner, .. } = self.store.orders[slot];
        let order = self.describe_tagged_order(slot);
        let order = order.expect("an order with has_tag has an annotation");
        call.emit_change(owner, OrderChange::Canceled { order, cause });
    }
}

impl OrderState {
    /// Returns the state of `order` before it trades.
    pub fn from_new_order(order: &NewOrder) -> Self {
        Self {
            client_order_id: order.client_order_id,
            symbol: order.symbol,
            side: order.side,
            price: order.price,
            time_in_force: order.time_in_force,
            is_post_only: order.is_post_only,
            is_short_sale: order.is_short_sale,
            open_quantity: order.quantity,
            cumulative_quantity: Quantity(0),
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::ids::{
        ClientId, Position, ReplicaId, RulesVersion, SessionId, Timestamp,
    };
    use kestrel_protocol::state_machine::{Authority, Mode, NoEvents, StateMachine};

    use super::*;
    use crate::{BookConfiguration, ExtendedOperation, Side};

    fn enter_order(book: &mut Book, firm: u16, id: u64) -> Option<RejectReason> {
        let context = Context {
            client: ClientId(firm.into()),
            firm: ReplicaId(firm),
            session: SessionId(0),
            authority: Authority::Client,
            position: Position(id),
            timestamp: Timestamp(0),
            rules_version: RulesVersion::CURRENT,
        };
        let symbol = "A".parse().unwrap();
        let order = NewOrder::new(
            ClientOrderId(id),
            symbol,
            Side::Buy,
            Some(Price(1)),
            Quantity(1),
        );
        let operation = ExtendedOperation::Tagged(TaggedOperation {
            term: 0,
            operation: Operation::New(order),
            replaces_as_post_only: false,
            tag: ClientTag::default(),
        });
        book.apply_extended(&context, &operation, &mut NoEvents)
            .get_reject_reason()
    }

    #[test]
    fn tagged_orders_are_limited_per_firm() {
        let configuration = BookConfiguration::default().encode();
        let mut book = Book::create(&configuration, Mode::Speculative).unwrap();
        book.store.accounts.get_firm_mut(0).tagged_order_count = TAGGED_ORDERS_PER_FIRM_MAX - 1;
        let mark = book.get_undo_mark();

        assert_eq!(enter_order(&mut book, 0, 1), None);
        assert_eq!(
            enter_order(&mut book, 0, 2),
            Some(RejectReason::TaggedOrderLimit)
        );
        assert_eq!(enter_order(&mut book, 1, 2), None);

        book.roll_back(mark);
        assert_eq!(enter_order(&mut book, 0, 2), None);
    }
}
