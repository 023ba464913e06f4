//! Removes the orders that have expired, or that a lease, a kill switch, a revocation or a suspension has ended.
//!
//! Each batch removes a bounded number. The rest are the backlog, which never trades (`makers.rs`, journal/removal.md).

use kestrel_memory::Slot;
use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion};
use kestrel_protocol::state_machine::EventSink;

use super::MarketChange;
use super::state::{Control, Scope, list_scopes};
use crate::CancelReason;
use crate::book::{Book, Call};
use crate::store::{LEVEL_LIST, OrderFlags, Owner, SESSION_LIST, Store};

/// One removal for this much batch time, which takes about a twentieth of the executor's time.
const REMOVAL_INTERVAL_US: u64 = 4;
const BATCH_REMOVALS_MIN: u64 = 64;
/// The requests of a batch wait for its removals, so it is no more than one mass cancel removes.
const BATCH_REMOVALS_MAX: u64 = 1024;
const V2_BATCH_REMOVALS_MAX: u64 = 16_384;

/// Returns the number of removals that a batch allows if it is `step_us` later than its parent.
pub fn compute_removal_budget(step_us: u64, rules_version: RulesVersion) -> usize {
    let count_max = if rules_version >= RulesVersion::V3 {
        BATCH_REMOVALS_MAX
    } else {
        V2_BATCH_REMOVALS_MAX
    };
    (step_us / REMOVAL_INTERVAL_US).clamp(BATCH_REMOVALS_MIN, count_max) as usize
}

impl Store {
    /// Returns why the order at `slot` awaits removal, if it does.
    pub(super) fn find_removal_reason(&self, slot: Slot) -> Option<CancelReason> {
        let market = &self.market;
        let scopes = list_scopes(self.orders[slot].owner);
        let reason = scopes.iter().find_map(|scope| market.removals.get(scope));
        let is_expired = || (self.find_expiry(slot)).is_some_and(|expiry| expiry.is_due(market));
        (reason.copied()).or_else(|| is_expired().then_some(CancelReason::Expired))
    }

    /// Like [`Self::find_removal_reason`], but `None` under the rules before version 4, which mark no order.
    pub(crate) fn find_marked_reason(&self, slot: Slot) -> Option<CancelReason> {
        let is_marked = self.orders[slot].flags.contains(OrderFlags::IS_ENDED);
        is_marked.then(|| self.find_removal_reason(slot))?
    }
}

impl Book {
    pub(crate) fn has_backlog(&self) -> bool {
        let market = &self.store.market;
        !market.removals.is_empty() || self.store.expiries.find_due_order(market).is_some()
    }

    /// Adds all orders of `client` to the backlog.
    pub(crate) fn schedule_client_removal(&mut self, firm: ReplicaId, client: ClientId) {
        let scope = (client, None);
        if self.find_first_order(scope).is_some() {
            let mut control = self.store.market.get_control(scope);
            control.removal.get_or_insert(CancelReason::Firm);
            self.change_market(MarketChange::Control(scope, Control { firm, ..control }));
            self.store.market.may_have_backlog = true;
        }
    }

    /// Removes up to `budget` orders: those of each scope that awaits removal, and then the expired ones.
    /// A scope without orders counts as one.
    pub(super) fn remove_backlog(&mut self, call: &mut Call<impl EventSink>, mut budget: usize) {
        while budget > 0
            && let Some((&scope, _)) = self.store.market.removals.first_key_value()
        {
            budget -= self.remove_scope_orders(call, scope, budget).max(1);
        }

        for _ in 0..budget {
            let Some(slot) = self.store.expiries.find_due_order(&self.store.market) else {
                break;
            };
            self.remove_unsolicited(call, slot, CancelReason::Expired);
        }
    }

    /// Removes up to `budget` orders of `scope`, if it awaits removal, and returns their number.
    pub(super) fn remove_scope_orders(
        &mut self,
        call: &mut Call<impl EventSink>,
        scope: Scope,
        budget: usize,
    ) -> usize {
        let mut control = self.store.market.get_control(scope);
        let Some(reason) = control.removal else {
            return 0;
        };

        let mut removed_count = 0;
        while let Some(slot) = self.find_first_order(scope) {
            if removed_count == budget {
                self.store.market.may_have_backlog = true;
                return removed_count;
            }
            let next_slot = self.store.orders[slot].links[SESSION_LIST].next;
            self.store.prefetch_removal(next_slot);
            self.remove_unsolicited(call, slot, reason);
            removed_count += 1;
        }

        control.removal = None;
        self.change_market(MarketChange::Control(scope, control));
        removed_count
    }

    /// Returns the oldest order of the lowest session of the scope.
    pub(crate) fn find_first_order(&self, (client, session): Scope) -> Option<Slot> {
        let find_lowest = || {
            self.store
                .accounts
                .find_account(client)
                .sessions
                .first()
                .copied()
        };
        let session = session.or_else(find_lowest)?;
        let slot = self.store.find_session(Owner { client, session })?;
        Some(self.store.sessions[slot].orders.first)
    }

    pub(crate) fn remove_unsolicited(
        &mut self,
        call: &mut Call<impl EventSink>,
        slot: Slot,
        reason: CancelReason,
    ) {
        let level = self.store.orders[slot].containers[LEVEL_LIST];
        self.cancel_unsolicited(call, slot, reason);
        self.emit_depth(call, level);
    }
}
