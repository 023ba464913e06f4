//! Copies a firm's requests, fills and cancellations to its drop copy clients.

use kestrel_memory::Slot;
use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion};
use kestrel_protocol::state_machine::{Audience, Authority, EventSink};

use super::MarketChange;
use crate::book::{Book, Call};
use crate::store::Order;
use crate::{
    CopiedChange, CopiedOrder, DropCopy, EventKind, Operation, OrderResult, RejectReason,
    TaggedOperation,
};

impl Book {
    /// Emits an execution or a cancellation to the owner of `order`, and copies it.
    #[inline(always)]
    pub(crate) fn emit_order_event<Sink: EventSink>(
        &self,
        call: &mut Call<Sink>,
        order: &Order,
        build_event: impl Fn() -> EventKind,
    ) {
        call.emit_event(Audience::Client(order.owner.client), &build_event);
        if self.has_drop_copies::<Sink>() {
            let firm = ReplicaId(order.firm.into());
            self.emit_copies(call, firm, order.owner.client, || match build_event() {
                EventKind::Execution(execution) => CopiedChange::Execution(execution),
                EventKind::Cancellation(cancellation) => CopiedChange::Cancellation(cancellation),
                _ => unreachable!("the callers build no other event"),
            });
        }
    }

    #[inline(always)]
    pub(crate) fn has_drop_copies<Sink: EventSink>(&self) -> bool {
        Sink::IS_ENABLED && !self.store.market.drop_copies.is_empty()
    }

    /// See [`crate::ClientInfo::has_other_copy_gateway`].
    pub(super) fn has_other_copy_gateway(&self, firm: ReplicaId, client: ClientId) -> bool {
        let market = &self.store.market;
        let mut others = market
            .iter_drop_copies(firm)
            .filter(|other| *other != client);
        market.former_copy_firms & 1 << firm.0 != 0
            || others.any(|other| self.store.leases.get_term(other) > 0)
    }

    /// Must precede the end of the copies of `client`, and the removal of its lease.
    pub(crate) fn record_copy_end(&mut self, firm: ReplicaId, client: ClientId) {
        let market = &self.store.market;
        if self.store.rules_version >= RulesVersion::V4
            && market.drop_copies.contains(&(firm, client))
            && self.store.leases.get_term(client) > 0
        {
            let firms = market.former_copy_firms | 1 << firm.0;
            self.change_market(MarketChange::FormerCopyFirms(firms));
        }
    }

    /// Copies the order at `slot`, before it changes.
    #[cold]
    pub(crate) fn copy_order(&self, call: &mut Call<impl EventSink>, slot: Slot) {
        if call.context.rules_version < RulesVersion::V3 {
            return;
        }
        let Order { owner, firm, .. } = self.store.orders[slot];
        for reader in self.store.market.iter_drop_copies(ReplicaId(firm.into())) {
            call.emit_event(Audience::Client(reader), || {
                EventKind::CopiedOrder(Box::new(CopiedOrder {
                    client: owner.client,
                    session: owner.session,
                    order: self.describe_listed_order(slot),
                    summary: self.store.find_summary(slot),
                }))
            });
        }
    }

    /// Copies the resting order that `operation` names, before `operation` executes.
    #[cold]
    pub(crate) fn copy_target(&self, call: &mut Call<impl EventSink>, operation: &Operation) {
        if call.context.authority == Authority::Client
            && let Some(id) = operation.get_target_id()
            && let Some(slot) = self.store.find_order(call.get_owner(), id)
        {
            self.copy_order(call, slot);
        }
    }

    /// Copies a client's new order, cancel or replace, and no other operation.
    pub(crate) fn copy_request(
        &self,
        call: &mut Call<impl EventSink>,
        operation: &Operation,
        tagged_request: Option<&TaggedOperation>,
        outcome: Result<OrderResult, RejectReason>,
    ) {
        let context = call.context;
        if context.authority == Authority::Client && operation.get_client_order_id().is_some() {
            let tagged_replace = tagged_request.filter(|_| {
                matches!(operation, Operation::Replace(_))
                    && context.rules_version >= RulesVersion::V3
            });
            self.emit_copies(call, context.firm, context.client, || {
                CopiedChange::Request {
                    timestamp: context.timestamp,
                    session: context.session,
                    operation: *operation,
                    tag: tagged_request.map(|request| request.tag.clone()),
                    outcome,
                    replaces_as_post_only: tagged_replace
                        .map(|request| request.replaces_as_post_only),
                }
            });
        }
    }

    #[cold]
    fn emit_copies(
        &self,
        call: &mut Call<impl EventSink>,
        firm: ReplicaId,
        client: ClientId,
        build_change: impl Fn() -> CopiedChange,
    ) {
        for reader in self.store.market.iter_drop_copies(firm) {
            call.emit_event(Audience::Client(reader), || {
                let change = build_change();
                EventKind::DropCopy(Box::new(DropCopy { client, change }))
            });
        }
    }
}
