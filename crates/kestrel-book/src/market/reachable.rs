//! What a request removes from the backlog before it executes: the orders that it names, and those that keep its
//! own session from trading. Under rules version 2, whose matching skips nothing, it also removes those that it could reach.

use kestrel_protocol::ids::RulesVersion;
use kestrel_protocol::state_machine::EventSink;

use super::state::list_scopes;
use crate::book::{Book, Call};
use crate::matching::require;
use crate::store::Owner;
use crate::work::Demand;
use crate::{ClientOrderId, KillSwitch, MASS_CANCEL_ORDERS_MAX, Operation, RejectReason};

/// The number of resting orders that an incoming order examines under rules version 2.
pub const REACHABLE_SCAN_ORDERS_MAX: usize = 4096;

impl Book {
    #[cold]
    pub(crate) fn remove_reachable_backlog(
        &mut self,
        call: &mut Call<impl EventSink>,
        operation: &Operation,
    ) {
        if let Operation::Cancel {
            original_client_order_id,
            ..
        } = *operation
        {
            return self.remove_if_marked(call, call.get_owner(), original_client_order_id);
        }
        if !matches!(operation, Operation::New(_) | Operation::Replace(_)) || !self.has_backlog() {
            return;
        }

        let owner = call.get_owner();
        if self.must_remove_own_backlog(owner) {
            for (_, session) in list_scopes(owner) {
                self.begin_removal(call, session);
            }
        }

        let named_ids = [operation.get_target_id(), operation.get_client_order_id()];
        for id in named_ids.into_iter().flatten() {
            if let Some(slot) = self.store.find_order(owner, id)
                && let Some(reason) = self.store.find_removal_reason(slot)
            {
                self.remove_unsolicited(call, slot, reason);
            }
        }

        self.remove_counted_backlog(call, operation);
        if self.store.rules_version < RulesVersion::V3
            && let Some(demand) = self.find_demand(call.context, operation)
        {
            self.remove_reachable_makers(call, demand);
        }
    }

    /// Removes the order `id` if it is marked as ended, so that its event precedes an answer that does not know it.
    pub(crate) fn remove_if_marked(
        &mut self,
        call: &mut Call<impl EventSink>,
        owner: Owner,
        id: ClientOrderId,
    ) {
        if let Some(slot) = self.store.find_order(owner, id)
            && let Some(reason) = self.store.find_marked_reason(slot)
        {
            self.remove_unsolicited(call, slot, reason);
        }
    }

    /// Removes orders until `owner` has none that is marked as ended, and fails after as many as a mass cancel removes.
    pub(crate) fn remove_session_backlog(
        &mut self,
        call: &mut Call<impl EventSink>,
        owner: Owner,
    ) -> Result<(), RejectReason> {
        let mut removed_count = 0;
        while self.store.count_ended_orders(owner) > 0 {
            require(
                removed_count < MASS_CANCEL_ORDERS_MAX,
                RejectReason::RemovalInProgress,
            )?;
            let store = &self.store;
            let with_reason = |slot| Some((slot, store.find_marked_reason(slot)?));
            let first = self.find_first_order((owner.client, Some(owner.session)));
            let (slot, reason) = (first.and_then(with_reason))
                .or_else(|| {
                    with_reason(
                        store
                            .expiries
                            .find_due_client_order(&store.market, owner.client)?,
                    )
                })
                .expect("an ended order behind a live one has expired");
            self.remove_unsolicited(call, slot, reason);
            removed_count += 1;
            self.work_units += 2;
        }
        Ok(())
    }

    /// Returns whether only its own backlog keeps `owner` from trading. Its orders then remove that as a mass cancel
    /// does, instead of waiting behind the backlog of another client.
    pub(crate) fn must_remove_own_backlog(&self, owner: Owner) -> bool {
        let market = &self.store.market;
        let scopes = list_scopes(owner);
        self.store.rules_version >= RulesVersion::V3
            && (scopes.iter()).any(|scope| market.removals.contains_key(scope))
            && (scopes.iter())
                .all(|scope| market.get_control(*scope).kill_switch == KillSwitch::Released)
    }

    /// Examines the makers, best first, until those that may trade cover `demand`.
    fn remove_reachable_makers(&mut self, call: &mut Call<impl EventSink>, demand: Demand) {
        let mut removals = Vec::new();
        let mut live_count = 0;
        let mut missing_quantity = demand.quantity;
        for (examined_count, (slot, maker)) in self.iter_makers(demand.reach).enumerate() {
            if missing_quantity == 0 || examined_count == REACHABLE_SCAN_ORDERS_MAX {
                call.may_reach_backlog = missing_quantity > 0;
                break;
            }

            if let Some(reason) = self.store.find_removal_reason(slot) {
                removals.push((slot, reason));
                continue;
            }
            live_count += 1;
            if !demand.prevention.applies_to(maker) {
                missing_quantity = missing_quantity.saturating_sub(maker.open_quantity);
            }
        }

        self.work_units += live_count;
        for (slot, reason) in removals {
            self.remove_unsolicited(call, slot, reason);
        }
    }
}
