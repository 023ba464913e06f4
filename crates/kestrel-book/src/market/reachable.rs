//! Removes the orders of the backlog that an incoming order could reach, so that the matching loop never meets one.
//!
//! These removals are taken from the budgets of the next batches, as `Store::removal_debt`. Requests therefore decide
//! which orders are removed first. Past the limit of that debt, a request may remove a few as its own work
//! (journal/removal.md).

use kestrel_memory::{NO_SLOT, Slot};
use kestrel_protocol::ids::RulesVersion;
use kestrel_protocol::state_machine::EventSink;

use super::state::list_scopes;
use crate::book::{Book, Call};
use crate::matching::Reach;
use crate::store::LEVEL_LIST;
use crate::work::Demand;
use crate::{CancelReason, FOK_SCAN_ORDERS_MAX, Operation, TimeInForce};

/// The debt up to which a request may remove any number of orders. Under rules version 2, which has no debt, it is the
/// number of resting orders that each incoming order examines.
pub const REACHABLE_SCAN_ORDERS_MAX: usize = 4096;
/// A request that needs at most this many removals makes them at any debt, so that no other request can get it refused.
pub const SMALL_REMOVAL_ORDERS_MAX: usize = 64;

#[derive(Default)]
struct ReachableScan {
    removals: Vec<(Slot, CancelReason)>,
    examined_count: usize,
    is_complete: bool,
}

impl Book {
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

        let has_debt_rules = self.store.rules_version >= RulesVersion::V3;
        if has_debt_rules {
            self.remove_session_backlog(call);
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
        let scan = if has_debt_rules {
            self.scan_within_allowance(operation, demand)
        } else {
            self.scan_under_v2_rules(demand)
        };
        if has_debt_rules {
            self.charge_removals(scan.removals.len());
        }

        self.work_units += (scan.examined_count - scan.removals.len()) as u64;
        call.may_reach_backlog = !scan.is_complete;
        for (slot, reason) in scan.removals {
            self.remove_unsolicited(call, slot, reason);
        }
    }

    /// Returns the number of orders that a request may remove if it needs no more.
    fn get_removal_allowance(&self) -> usize {
        SMALL_REMOVAL_ORDERS_MAX.max(self.get_removal_credit())
    }

    /// Returns the number of removals that the next batches can still be charged for.
    fn get_removal_credit(&self) -> usize {
        REACHABLE_SCAN_ORDERS_MAX.saturating_sub(self.store.removal_debt)
    }

    /// Charges the next batches for `removal_count` up to the credit, and the request for the rest, like a mass cancel.
    fn charge_removals(&mut self, removal_count: usize) {
        let borrowed_count = removal_count.min(self.get_removal_credit());
        if borrowed_count > 0 {
            self.set_removal_debt(self.store.removal_debt + borrowed_count);
        }
        self.work_units += 2 * (removal_count - borrowed_count) as u64;
    }

    /// Completes the removal of the calling session's orders, which would otherwise wait for that of a larger scope.
    fn remove_session_backlog(&mut self, call: &mut Call<impl EventSink>) {
        let owner = call.get_owner();
        let scope = (owner.client, Some(owner.session));
        if self.store.market.removals.contains_key(&scope)
            && let order_count = self.store.count_session_orders(owner, None)
            && order_count <= self.get_removal_allowance()
        {
            self.remove_scope_orders(call, scope, order_count);
            self.charge_removals(order_count);
        }
    }

    fn iter_maker_slots(&self, reach: Reach) -> impl Iterator<Item = Slot> {
        self.iter_levels(reach).flat_map(|(_, level)| {
            std::iter::successors(Some(level.queue.first), |&slot| {
                Some(self.store.orders[slot].links[LEVEL_LIST].next).filter(|next| *next != NO_SLOT)
            })
        })
    }

    /// Returns the number of makers outside the backlog that decide the result of `operation`, at most.
    fn bound_deciding_makers(&self, operation: &Operation, demand: Demand) -> u64 {
        let fill_limit =
            self.get_fill_limit(demand.prevention.firm, demand.prevention.owner.client);
        let has_prevention = demand.prevention.is_enabled();
        let is_fok =
            matches!(operation, Operation::New(order) if order.time_in_force == TimeInForce::Fok);
        match operation {
            Operation::New(order) if order.is_post_only => 1,
            _ if is_fok && !self.is_covered(demand) => 1,
            _ if is_fok && has_prevention => fill_limit.min(FOK_SCAN_ORDERS_MAX as u64) + 1,
            _ => fill_limit + 1,
        }
    }

    /// Examines the makers, best first, until those outside the backlog decide the result of `operation`.
    fn scan_within_allowance(&self, operation: &Operation, demand: Demand) -> ReachableScan {
        let mut scan = ReachableScan::default();
        let status = self.store.market.status;
        // Each of these rejections precedes `RemovalInProgress`.
        if !status.is_open
            || status.is_halted
            || self.store.listings[demand.reach.listing].is_halted
        {
            return scan;
        }

        let allowance = self.get_removal_allowance();
        let mut remaining_maker_count = self.bound_deciding_makers(operation, demand);
        let mut missing_quantity = demand.quantity;
        for slot in self.iter_maker_slots(demand.reach) {
            if missing_quantity == 0 || remaining_maker_count == 0 {
                break;
            }
            scan.examined_count += 1;

            if let Some(reason) = self.find_removal_reason(slot) {
                if scan.removals.len() == allowance {
                    scan.removals.truncate(self.get_removal_credit());
                    return scan;
                }
                scan.removals.push((slot, reason));
                continue;
            }

            remaining_maker_count -= 1;
            let maker = &self.store.orders[slot];
            if !demand.prevention.applies_to(maker) {
                missing_quantity = missing_quantity.saturating_sub(maker.open_quantity);
            } else if demand.prevention.stops_at(maker) {
                break;
            }
        }
        scan.is_complete = true;
        scan
    }

    /// Examines the makers, best first, until those that may trade cover `demand`.
    fn scan_under_v2_rules(&self, demand: Demand) -> ReachableScan {
        let mut scan = ReachableScan::default();
        let mut missing_quantity = demand.quantity;
        for slot in self.iter_maker_slots(demand.reach) {
            if missing_quantity == 0 {
                break;
            }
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
        }
        scan.is_complete = true;
        scan
    }
}
