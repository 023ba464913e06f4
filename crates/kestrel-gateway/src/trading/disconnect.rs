//! Cancel on disconnect.
//!
//! The end of a connection queues a mass cancel behind the trader's requests, so it also covers the pending ones and
//! none of the next connection. The session's lease in the book covers a gateway that dies.
//!
//! The trader's own cluster session arms and ends the lease, so both keep their order with the trader's requests. The
//! control session only extends it, which has no effect after a lapse or an ending.

use kestrel_book::{ExtendedOperation, MarketOperation};
use kestrel_client::SessionId;

use super::channel::Channel;
use super::control::ControlSession;
use super::orders::PendingRequest;
use crate::store::{SessionStore, Table};

/// The book raises it to its minimum.
const LEASE_TIMEOUT_US: u64 = 0;

#[derive(Default)]
pub struct DisconnectState {
    /// The logon count and the logon state that have been acted on. Before that, orders may be from an earlier process.
    connection: Option<(u64, bool)>,
    /// The current connection has asked for the cancellation.
    pub is_required: bool,
    /// The latest connection has asked for it, and has ended.
    is_due: bool,
    /// This process or an earlier one has armed the lease.
    pub may_have_lease: bool,
}

impl Channel {
    /// Cancels the session's orders if a connection has ended since the previous call.
    pub fn cancel_if_disconnected(&mut self, store: &mut SessionStore) {
        let has_other_trader = self.is_owned_by_other_trader(store);
        let state = &mut self.disconnect;
        let connection = Some((store.logon_count, store.is_logged_on));
        // Another program may have a session that is not configured, so its first check waits for a configuration.
        let has_protected_requests = state.may_have_lease && store.count_rows(Table::Requests) > 0;
        let is_foreign =
            self.config.is_none() && state.connection.is_none() && !has_protected_requests;
        if !self.is_verified || is_foreign || state.connection == connection {
            return;
        }

        let is_configured = self
            .config
            .as_ref()
            .is_some_and(|config| config.cancel_on_disconnect && !has_other_trader);
        let is_due = match std::mem::replace(&mut state.connection, connection) {
            Some((logon_count, _)) => {
                let has_unseen_connection =
                    store.logon_count > logon_count + u64::from(store.is_logged_on);
                state.is_required || (is_configured && has_unseen_connection)
            }
            None => is_configured || state.may_have_lease,
        };
        state.is_required = is_configured && store.is_logged_on;
        state.is_due = is_due && !store.is_logged_on;
        state.may_have_lease |= state.is_required;
        if is_due && (self.index.has_open_orders() || store.count_rows(Table::Requests) > 0) {
            tracing::info!(session = %store.id, "canceling the orders of a disconnected session");
            self.get_orders(store).cancel_all_orders("DISCONNECT");
        }
    }

    /// Returns the arming or the ending that must precede the session's next request. `is_armed` tells which of them was
    /// submitted last, since the cluster session's latest recovery.
    pub fn find_lease_operation(
        &self,
        store: &SessionStore,
        is_armed: Option<bool>,
    ) -> Option<MarketOperation> {
        let (state, session) = (&self.disconnect, store.id);
        if !state.may_have_lease
            || state.connection.is_none()
            || is_armed == Some(state.is_required)
            || !self.opener.is_open()
        {
            return None;
        }
        if state.is_required {
            return Some(MarketOperation::RenewSessionLease {
                session,
                timeout_us: LEASE_TIMEOUT_US,
            });
        }

        let mass_cancel = store.find_row::<PendingRequest>(self.index.own_mass_cancel_key);
        // Orders remain if the cluster has refused the mass cancel.
        let cancels_orders = state.is_due && self.index.has_open_orders();
        mass_cancel
            .is_none()
            .then_some(MarketOperation::EndSessionLease {
                session,
                cancels_orders,
            })
    }

    pub fn extend_lease(&self, session: SessionId, control: &mut ControlSession) {
        if self.disconnect.is_required && !self.ownership.lacks_name() {
            let operation = MarketOperation::ExtendSessionLease {
                session,
                timeout_us: LEASE_TIMEOUT_US,
            };
            control.queue_operation(ExtendedOperation::Market(operation));
        }
    }
}
