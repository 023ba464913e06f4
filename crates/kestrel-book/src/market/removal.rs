//! Removes the orders that have expired, or whose lease or kill switch has ended them.
//!
//! Each batch removes a bounded number. The rest are the backlog: an incoming order first removes those of them that it
//! could reach, so the matching loop never meets one.

use kestrel_memory::{NO_SLOT, Slot};
use kestrel_protocol::state_machine::EventSink;

use super::MarketChange;
use super::state::{Scope, list_scopes};
use crate::book::{Book, Call};
use crate::store::{LEVEL_LIST, Owner};
use crate::work::Demand;
use crate::{CancelReason, Operation};

/// Resting orders that an incoming order examines while there is a backlog. If it needs more, it is refused.
pub const REACHABLE_SCAN_ORDERS_MAX: usize = 4096;
/// One removal for this much batch time, which takes about a twentieth of the executor's time.
const REMOVAL_INTERVAL_US: u64 = 4;
const BATCH_REMOVALS_MIN: u64 = 64;
/// About 3 ms. Only a batch after 65 ms without requests reaches it.
const BATCH_REMOVALS_MAX: u64 = 16_384;

/// Returns the number of orders that a batch removes if it is `step_us` later than its parent.
pub fn compute_removal_budget(step_us: u64) -> usize {
    (step_us / REMOVAL_INTERVAL_US).clamp(BATCH_REMOVALS_MIN, BATCH_REMOVALS_MAX) as usize
}

impl Book {
    pub(crate) fn has_backlog(&self) -> bool {
        let market = &self.store.market;
        !market.removals.is_empty() || self.store.expiries.find_due_order(market).is_some()
    }

    /// Removes up to `budget` orders: those of each scope that awaits removal, and then the expired ones. A scope
    /// without orders counts as one.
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

    /// Returns why the order at `slot` awaits removal, if it does.
    fn find_removal_reason(&self, slot: Slot) -> Option<CancelReason> {
        let market = &self.store.market;
        let scopes = list_scopes(self.store.orders[slot].owner);
        let reason = scopes.iter().find_map(|scope| market.removals.get(scope));
        let is_expired =
            || (self.store.find_expiry(slot)).is_some_and(|expiry| expiry.is_due(market));
        (reason.copied()).or_else(|| is_expired().then_some(CancelReason::Expired))
    }

    /// Removes the orders of the backlog that a new order or replace names or could trade with.
    #[cold]
    pub(crate) fn remove_reachable_backlog(
        &mut self,
        call: &mut Call<impl EventSink>,
        operation: &Operation,
    ) {
        if !matches!(operation, Operation::New(_) | Operation::Replace(_)) || !self.has_backlog() {
            return;
        }

        let named_ids = [operation.get_target_id(), operation.get_client_order_id()];
        for id in named_ids.into_iter().flatten() {
            if let Some(slot) = self.store.find_order(call.get_owner(), id)
                && let Some(reason) = self.find_removal_reason(slot)
            {
                self.remove_unsolicited(call, slot, reason);
            }
        }

        let Some(demand) = self.find_demand(call.context, operation) else {
            return;
        };
        let scan = self.scan_reachable_orders(demand);
        self.work_units += (scan.examined_count - scan.removals.len()) as u64;
        call.may_reach_backlog = !scan.is_complete;
        for (slot, reason) in scan.removals {
            self.remove_unsolicited(call, slot, reason);
        }
    }

    /// Examines the makers, best first, until those that may trade cover `demand`.
    fn scan_reachable_orders(&self, demand: Demand) -> ReachableScan {
        let mut scan = ReachableScan::default();
        let mut missing_quantity = demand.quantity;
        for (_, level) in self.iter_levels(demand.reach) {
            let mut slot = level.queue.first;
            while slot != NO_SLOT && missing_quantity > 0 {
                if scan.examined_count == REACHABLE_SCAN_ORDERS_MAX {
                    return scan;
                }
                scan.examined_count += 1;

                let maker = &self.store.orders[slot];
                match self.find_removal_reason(slot) {
                    Some(reason) => scan.removals.push((slot, reason)),
                    None if demand.prevention.applies_to(maker) => {}
                    None => missing_quantity = missing_quantity.saturating_sub(maker.open_quantity),
                }
                slot = maker.links[LEVEL_LIST].next;
            }
            if missing_quantity == 0 {
                break;
            }
        }
        scan.is_complete = true;
        scan
    }
}

#[derive(Default)]
struct ReachableScan {
    removals: Vec<(Slot, CancelReason)>,
    examined_count: usize,
    is_complete: bool,
}
