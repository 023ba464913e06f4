//! Keeps the orders that await removal from filling a limit or a quota, from rules version 4 on.

use kestrel_memory::Slot;
use kestrel_protocol::ids::{ClientId, RulesVersion};
use kestrel_protocol::state_machine::{Context, EventSink};

use super::state::Scope;
use crate::book::{Book, Call};
use crate::quotas::to_firm_index;
use crate::{
    CancelReason, ClientTag, MASS_CANCEL_ORDERS_MAX, Operation, TAGGED_ORDERS_PER_FIRM_MAX,
};

pub(crate) enum BacklogEntry {
    Scope(Scope),
    ExpiredOrder(Slot),
}

fn lacks_tag_capacity(tag_bytes: u64, quota: u64) -> bool {
    tag_bytes + ClientTag::BYTES_MAX as u64 > quota
}

impl Book {
    /// Removes ended orders until no limit that they count toward is full, and at most as many as a mass cancel.
    pub(super) fn remove_counted_backlog(
        &mut self,
        call: &mut Call<impl EventSink>,
        operation: &Operation,
    ) {
        for _ in 0..MASS_CANCEL_ORDERS_MAX {
            match self.find_counted_backlog(call.context, operation) {
                Some(BacklogEntry::Scope(scope)) => _ = self.remove_scope_orders(call, scope, 1),
                Some(BacklogEntry::ExpiredOrder(slot)) => {
                    self.remove_unsolicited(call, slot, CancelReason::Expired)
                }
                None => return,
            }
            self.work_units += 2;
            self.free_listings();
        }
        call.has_counted_backlog = self.find_counted_backlog(call.context, operation).is_some();
    }

    /// Returns a part of the backlog that counts toward a full limit, if `operation` may rest.
    pub(crate) fn find_counted_backlog(
        &self,
        context: &Context,
        operation: &Operation,
    ) -> Option<BacklogEntry> {
        let may_rest = match operation {
            Operation::New(order) => order.price.is_some() && order.time_in_force.is_resting(),
            operation => matches!(operation, Operation::Replace(_)),
        };
        if !may_rest || context.rules_version < RulesVersion::V4 {
            return None;
        }
        self.find_client_backlog(context.client)
            .or_else(|| self.find_firm_backlog(context))
            .or_else(|| self.find_book_backlog(operation))
    }

    fn find_client_backlog(&self, client: ClientId) -> Option<BacklogEntry> {
        let account = self.store.accounts.find_account(client);
        let quotas = account.get_quotas();
        let is_full = account.order_count >= self.get_limits(account).open_orders_max
            || u64::from(account.order_count) >= quotas.resting_orders
            || lacks_tag_capacity(account.tag_bytes, quotas.tag_bytes);
        if !is_full {
            return None;
        }

        let market = &self.store.market;
        match market.removals.range((client, None)..).next() {
            Some((&scope, _)) if scope.0 == client => Some(BacklogEntry::Scope(scope)),
            _ => self
                .store
                .expiries
                .find_due_client_order(market, client)
                .map(BacklogEntry::ExpiredOrder),
        }
    }

    fn find_firm_backlog(&self, &Context { firm, .. }: &Context) -> Option<BacklogEntry> {
        let account = self.store.accounts.get_firm(to_firm_index(firm));
        let (usage, quotas) = (&account.usage, &account.quotas);
        let is_full = usage.resting_orders >= quotas.resting_orders
            || usage.price_levels >= quotas.price_levels
            || usage.symbols >= quotas.symbols
            || account.tagged_order_count >= TAGGED_ORDERS_PER_FIRM_MAX
            || lacks_tag_capacity(usage.tag_bytes, quotas.tag_bytes);
        if !is_full {
            return None;
        }

        let market = &self.store.market;
        match market
            .firm_removals
            .range((firm, (ClientId(0), None))..)
            .next()
        {
            Some(&(owner, scope)) if owner == firm => Some(BacklogEntry::Scope(scope)),
            _ => self
                .store
                .expiries
                .find_due_firm_order(market, to_firm_index(firm))
                .map(BacklogEntry::ExpiredOrder),
        }
    }

    /// Returns whether a symbol may be listed only because of orders that await removal.
    #[cold]
    pub(crate) fn may_free_symbols_by_removal(&self) -> bool {
        self.store.rules_version >= RulesVersion::V4
            && self.configuration.accepts_any_symbol
            && self.has_backlog()
    }

    fn find_book_backlog(&self, operation: &Operation) -> Option<BacklogEntry> {
        let needs_symbol = self.is_symbol_limit_reached()
            && self.may_free_symbols_by_removal()
            && matches!(operation, Operation::New(order) if self.store.find_listing(order.symbol).is_none());
        if !needs_symbol && self.get_order_count() < self.configuration.orders_max as usize {
            return None;
        }

        let market = &self.store.market;
        match market.removals.first_key_value() {
            Some((&scope, _)) => Some(BacklogEntry::Scope(scope)),
            None => self
                .store
                .expiries
                .find_due_order(market)
                .map(BacklogEntry::ExpiredOrder),
        }
    }
}
