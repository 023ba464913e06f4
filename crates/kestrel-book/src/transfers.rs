//! Moves an order between two clients of one firm, for a gateway of release 0.1.0 that gets its own key.

use kestrel_memory::NO_SLOT;
use kestrel_protocol::ids::ClientId;
use kestrel_protocol::state_machine::Context;

use crate::book::Book;
use crate::market::list_scopes;
use crate::matching::require;
use crate::store::{LEVEL_LIST, OrderFlags, Owner, SESSION_LIST};
use crate::{ClientOrderId, ClientTag, OperationResult, RejectReason};

const TRANSFER_NOTE_PREFIX: &str = "transfer to ";

/// Returns the note with which a session lets `new_client` send `TransferOrder` for its orders.
pub fn create_transfer_note(new_client: ClientId) -> ClientTag {
    ClientTag::new(format!("{TRANSFER_NOTE_PREFIX}{new_client}").as_bytes())
        .expect("the text is short")
}

/// Returns the `new_client` of a note from [`create_transfer_note`].
pub fn parse_transfer_note(note: &ClientTag) -> Option<ClientId> {
    let id = str::from_utf8(note.as_bytes())
        .ok()?
        .strip_prefix(TRANSFER_NOTE_PREFIX)?;
    id.parse().ok().map(ClientId)
}

impl Book {
    pub(crate) fn transfer_order(
        &mut self,
        context: &Context,
        previous_client: ClientId,
        id: ClientOrderId,
    ) -> Result<OperationResult, RejectReason> {
        let &Context {
            firm,
            client,
            session,
            ..
        } = context;
        let [previous_owner, owner] =
            [previous_client, client].map(|client| Owner { client, session });
        let note = self
            .store
            .leases
            .notes
            .get(&(firm, previous_client, session));
        require(
            note == Some(&create_transfer_note(client)),
            RejectReason::NotAuthorized,
        )?;

        let slot = self
            .store
            .find_order(previous_owner, id)
            .ok_or(RejectReason::UnknownOrder)?;
        let mut order = self.store.orders[slot];
        require(!order.has_tag, RejectReason::TagMismatch)?;
        require(
            !order.flags.contains(OrderFlags::HAS_EXPIRY),
            RejectReason::InvalidExpiry,
        )?;
        require(
            self.store.find_order(owner, id).is_none(),
            RejectReason::DuplicateClientOrderId,
        )?;

        let market = &self.store.market;
        require(
            !market.drop_copies.contains(&(firm, client)),
            RejectReason::ReadOnly,
        )?;
        let mut scopes = [previous_owner, owner].into_iter().flat_map(list_scopes);
        require(
            !scopes.any(|scope| market.blocked_scopes.contains(&scope)),
            RejectReason::KillSwitch,
        )?;

        let account = self.store.accounts.find_account(client);
        require(
            account.order_count < self.get_limits(account).open_orders_max,
            RejectReason::OpenOrderLimit,
        )?;
        require(
            u64::from(account.order_count) < account.get_quotas().resting_orders,
            RejectReason::ClientOrderQuota,
        )?;

        let key = self.store.levels[order.containers[LEVEL_LIST]].get_key();
        let summary = self.store.find_summary(slot);
        self.remove_order(slot);
        order.owner = owner;
        order.flags.set(OrderFlags::HAS_CURSOR, false);
        order.links[SESSION_LIST].next = NO_SLOT;
        let slot = self.insert_order(order, key);
        self.set_summary(slot, summary);
        Ok(OperationResult::Applied)
    }
}
