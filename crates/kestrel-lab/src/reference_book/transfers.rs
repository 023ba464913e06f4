//! The move of an order to another client of its firm.

use kestrel_book::{ClientOrderId, RejectReason, create_transfer_note};
use kestrel_protocol::ids::ClientId;
use kestrel_protocol::state_machine::Context;

use super::{Order, OrderKey, ReferenceBook, require};

impl ReferenceBook {
    pub(super) fn transfer_order(
        &mut self,
        context: &Context,
        previous_client: ClientId,
        id: ClientOrderId,
    ) -> Result<(), RejectReason> {
        let key = OrderKey::new(context, id);
        let previous_key = OrderKey {
            client: previous_client,
            ..key
        };
        let note = self
            .extension
            .find_note(context.firm, previous_client, key.session);
        require(
            note == Some(&create_transfer_note(key.client)),
            RejectReason::NotAuthorized,
        )?;

        let order = self
            .find_order(previous_key)
            .ok_or(RejectReason::UnknownOrder)?;
        let is_blocked = |client| {
            [(client, None), (client, Some(key.session))]
                .iter()
                .any(|scope| {
                    self.venue.kill_switches.contains_key(scope)
                        || self.venue.removals.contains_key(scope)
                        || self.venue.lease_endings.get(scope) == Some(&true)
                })
        };
        let account = self.accounts.get(&key.client);
        let order_count = account.map_or(0, |account| account.order_count);
        let limits = account
            .and_then(|account| account.limits)
            .unwrap_or(self.configuration.default_limits);
        let quotas = self.client_quotas.get(&key.client);

        for (is_refused, reason) in [
            (
                self.extension.has_order(previous_key),
                RejectReason::TagMismatch,
            ),
            (order.expiry.is_some(), RejectReason::InvalidExpiry),
            (
                self.find_order(key).is_some(),
                RejectReason::DuplicateClientOrderId,
            ),
            (
                self.venue.drop_copies.contains(&(context.firm, key.client)),
                RejectReason::ReadOnly,
            ),
            (
                is_blocked(previous_client) || is_blocked(key.client),
                RejectReason::KillSwitch,
            ),
            (
                order_count >= limits.open_orders_max,
                RejectReason::OpenOrderLimit,
            ),
            (
                quotas.is_some_and(|quotas| u64::from(order_count) >= quotas.resting_orders),
                RejectReason::ClientOrderQuota,
            ),
        ] {
            require(!is_refused, reason)?;
        }

        self.remove_order(previous_key);
        let entry_number = self.allocate_number();
        self.insert_order(Order {
            key,
            entry_number,
            ..order
        });
        Ok(())
    }
}
