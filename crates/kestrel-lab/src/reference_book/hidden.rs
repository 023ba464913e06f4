//! From rules version 4 on, no answer shows an order that awaits removal.

use std::collections::BTreeMap;
use std::ops::Bound;

use kestrel_book::{MASS_CANCEL_ORDERS_MAX, RejectReason};
use kestrel_protocol::ids::{ClientId, RulesVersion, SessionId};

use super::venue::EXPIRY_STARTS;
use super::{EventHandler, OrderKey, ReferenceBook};

impl ReferenceBook {
    /// Hides the orders that have ended since the previous call, and emits the totals of their levels.
    pub(super) fn hide_ended_orders(&mut self, emit: &mut impl EventHandler) {
        if self.rules_version < RulesVersion::V4 || !self.venue.has_backlog() {
            return;
        }

        let mut orders_by_level = BTreeMap::new();
        for key in self.list_newly_ended_orders() {
            let mut order = self.remove_order(key).expect("the order rests");
            if !std::mem::replace(&mut order.is_hidden, true) {
                orders_by_level.insert((order.symbol, order.side, order.price), order);
            }
            let expiry = order.expiry.filter(|expiry| self.venue.is_expired(*expiry));
            (self.venue.hidden_expiries).extend(expiry.map(|expiry| (expiry, order.expiry_rank)));
            self.insert_order(order);
        }
        for order in orders_by_level.values() {
            self.emit_depth(order, emit);
        }
    }

    /// It may also return hidden orders.
    fn list_newly_ended_orders(&mut self) -> Vec<OrderKey> {
        let venue = &mut self.venue;
        let mut keys = Vec::new();
        for (index, start) in EXPIRY_STARTS.into_iter().enumerate() {
            let first = (start, (None, 0));
            let next_start = EXPIRY_STARTS.get(index + 1);
            let end =
                next_start.map_or(Bound::Unbounded, |next| Bound::Excluded((*next, (None, 0))));
            // A close can add orders in front of the hidden ones of the last variant.
            let last_hidden = (venue.hidden_expiries.range((Bound::Included(first), end)))
                .next_back()
                .filter(|_| next_start.is_some());
            let first = last_hidden.map_or(Bound::Included(first), |last| Bound::Excluded(*last));
            let expired = venue
                .expiring_orders
                .range((first, end))
                .take_while(|((expiry, _), _)| venue.is_expired(*expiry));
            let expired = expired.filter(|(entry, _)| !venue.hidden_expiries.contains(entry));
            keys.extend(expired.map(|(_, key)| *key));
        }

        if venue.hidden_scopes.len() == venue.removals.len() {
            return keys;
        }
        for &(client, only) in venue.removals.keys() {
            if venue.hidden_scopes.insert((client, only))
                && let Some(account) = self.accounts.get(&client)
            {
                let sessions = account.sessions.iter();
                for (_, session) in sessions.filter(|(id, _)| only.is_none_or(|only| only == **id))
                {
                    keys.extend(session.iter_orders(0).map(|order| order.key));
                }
            }
        }
        keys
    }

    pub(super) fn remove_if_hidden(&mut self, key: OrderKey, emit: &mut impl EventHandler) {
        if let Some(order) = self.find_order(key).filter(|order| order.is_hidden) {
            let reason = self.venue.find_removal_reason(&order);
            let reason = reason.expect("a hidden order has ended");
            self.remove_unsolicited(self.venue.now, key, reason, emit);
        }
    }

    /// Removes the session's oldest order if that is hidden, or else an expired one of the client, until it hides none.
    pub(super) fn remove_hidden_orders(
        &mut self,
        client: ClientId,
        session: SessionId,
        emit: &mut impl EventHandler,
    ) -> Result<(), RejectReason> {
        for removed_count in 0.. {
            let session = self.find_session(client, session);
            let Some(session) = session.filter(|session| session.hidden_count > 0) else {
                break;
            };
            if removed_count == MASS_CANCEL_ORDERS_MAX {
                return Err(RejectReason::RemovalInProgress);
            }
            let oldest = session
                .iter_orders(0)
                .next()
                .filter(|order| order.is_hidden);
            let key = oldest.map(|order| order.key).or_else(|| {
                let mut entries = self.venue.hidden_expiries.iter();
                let entry = entries.find(|(_, (owner, _))| *owner == Some(client))?;
                Some(self.venue.expiring_orders[entry])
            });
            self.remove_if_hidden(key.expect("the session has a hidden order"), emit);
            self.work_units += 2;
        }
        Ok(())
    }
}
