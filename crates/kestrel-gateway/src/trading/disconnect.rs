//! Cancel on disconnect.
//!
//! The end of a connection queues a mass cancel behind the trader's requests, so it also covers the pending ones and
//! none of the next connection. The session's lease in the book covers a gateway that dies.

use kestrel_book::{ExtendedOperation, MarketOperation};

use super::channel::Channel;
use super::control::ControlSession;
use crate::store::{SessionStore, Table};

/// The book raises it to its minimum.
const LEASE_TIMEOUT_US: u64 = 0;

impl Channel {
    fn is_cancel_configured(&self) -> bool {
        self.config
            .as_ref()
            .is_some_and(|config| config.cancel_on_disconnect)
    }

    /// Cancels the session's orders if a connection has ended since the previous call.
    pub fn cancel_if_disconnected(&mut self, store: &mut SessionStore) {
        let connection = Some((store.logon_count, store.is_logged_on));
        if !self.is_verified || self.disconnect.connection == connection {
            return;
        }

        let is_due = match std::mem::replace(&mut self.disconnect.connection, connection) {
            Some((_, was_logged_on)) => was_logged_on && self.disconnect.is_required,
            None => self.is_cancel_configured(),
        };
        self.disconnect.is_required = self.is_cancel_configured() && store.is_logged_on;
        if is_due && (self.index.has_open_orders() || store.count_rows(Table::Requests) > 0) {
            tracing::info!(session = %store.id, "canceling the orders of a disconnected session");
            self.get_orders(store).cancel_all_orders("DISCONNECT");
        }
    }

    /// Arms the lease at a logon and renews it if `is_renewal_due`. After the mass cancel it ends the lease.
    pub fn maintain_lease(
        &mut self,
        store: &SessionStore,
        control: &mut ControlSession,
        is_renewal_due: bool,
    ) {
        let state = &mut self.disconnect;
        let session = store.id;
        let operation = if state.is_required && (is_renewal_due || !state.has_lease) {
            MarketOperation::RenewSessionLease {
                session,
                timeout_us: LEASE_TIMEOUT_US,
            }
        } else if state.has_lease && !state.is_required && store.count_rows(Table::Requests) == 0 {
            // Orders remain if the cluster has refused the mass cancel.
            let cancels_orders = !store.is_logged_on && self.index.has_open_orders();
            MarketOperation::EndSessionLease {
                session,
                cancels_orders,
            }
        } else {
            return;
        };
        state.has_lease = state.is_required;
        control.queue_operation(ExtendedOperation::Market(operation));
    }
}
