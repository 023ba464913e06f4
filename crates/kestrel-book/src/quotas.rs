//! Checks the quotas of a client and of its firm, and frees unused state. Rules version 1 does neither.
//!
//! Only a request that would add to a resource is refused, so state above a quota stays and can be canceled.

use kestrel_memory::Slot;
use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion, SessionId};
use kestrel_protocol::quota::{BookUsage, QuotaHolder, Quotas, UNLIMITED};
use kestrel_protocol::state_machine::Context;

use crate::accounts::Account;
use crate::book::Book;
use crate::firm_counts::FirmIndex;
use crate::market::{MarketChange, SymbolSet};
use crate::matching::require;
use crate::store::{LEVEL_LIST, LevelKey, Order};
use crate::{ClientTag, RejectReason};

#[inline(always)]
pub(crate) fn to_firm_index(firm: ReplicaId) -> FirmIndex {
    firm.0 as FirmIndex
}

impl Book {
    pub(crate) fn store_quotas(&mut self, holder: QuotaHolder, quotas: &Quotas) {
        let accounts = &mut self.store.accounts;
        match holder {
            QuotaHolder::Firm(firm) => accounts.get_firm_mut(to_firm_index(firm)).quotas = *quotas,
            QuotaHolder::Client(_, client) => {
                let quotas = (*quotas != Quotas::UNLIMITED).then(|| Box::new(*quotas));
                accounts.update_account(client, |account| account.quotas = quotas);
            }
        }
    }

    pub(crate) fn read_usage(&self, holder: QuotaHolder) -> BookUsage {
        let accounts = &self.store.accounts;
        match holder {
            QuotaHolder::Firm(firm) => accounts.get_firm(to_firm_index(firm)).usage,
            QuotaHolder::Client(_, client) => {
                let account = accounts.find_account(client);
                BookUsage {
                    resting_orders: account.order_count.into(),
                    tag_bytes: account.tag_bytes,
                    ..BookUsage::default()
                }
            }
        }
    }

    /// Checks a new order of `account` that may rest at `key`.
    #[inline(always)]
    pub(crate) fn check_order_quotas(
        &self,
        firm: FirmIndex,
        account: &Account,
        key: LevelKey,
    ) -> Result<(), RejectReason> {
        if self.store.has_initial_rules() {
            return Ok(());
        }

        let firm_account = self.store.accounts.get_firm(firm);
        let (usage, quotas) = (&firm_account.usage, &firm_account.quotas);
        require(
            u64::from(account.order_count) < account.get_quotas().resting_orders,
            RejectReason::ClientOrderQuota,
        )?;
        require(
            usage.resting_orders < quotas.resting_orders,
            RejectReason::FirmOrderQuota,
        )?;
        require(
            usage.price_levels < quotas.price_levels || self.holds_level(firm, key),
            RejectReason::FirmLevelQuota,
        )?;
        require(
            usage.symbols < quotas.symbols || self.holds_symbol(firm, key),
            RejectReason::FirmSymbolQuota,
        )
    }

    /// Checks a replace that moves `original` to `key`. Leaving a level makes room for another.
    #[inline(always)]
    pub(crate) fn check_move_quota(
        &self,
        original: &Order,
        key: LevelKey,
    ) -> Result<(), RejectReason> {
        let firm_account = self.store.accounts.get_firm(original.firm);
        require(
            firm_account.usage.price_levels < firm_account.quotas.price_levels
                || self.store.has_initial_rules()
                || self.holds_level(original.firm, key)
                || self
                    .store
                    .is_only_order(original.containers[LEVEL_LIST], original.firm),
            RejectReason::FirmLevelQuota,
        )
    }

    #[cold]
    fn holds_level(&self, firm: FirmIndex, key: LevelKey) -> bool {
        let level = self.store.find_level(key);
        level.is_some_and(|level| self.store.holds_level(level, firm))
    }

    #[cold]
    fn holds_symbol(&self, firm: FirmIndex, key: LevelKey) -> bool {
        let listing = self.store.find_listing(key.symbol);
        listing.is_some_and(|listing| self.store.holds_symbol(listing, firm))
    }

    /// Checks a request that stores `tag` instead of `previous_length` bytes.
    pub(crate) fn check_tag_quotas(
        &self,
        context: &Context,
        previous_length: usize,
        tag: &ClientTag,
    ) -> Result<(), RejectReason> {
        let added_bytes = tag.as_bytes().len().saturating_sub(previous_length) as u64;
        if added_bytes == 0 {
            return Ok(());
        }

        let account = self.store.accounts.find_account(context.client);
        let firm = self.store.accounts.get_firm(to_firm_index(context.firm));
        require(
            account.tag_bytes + added_bytes <= account.get_quotas().tag_bytes,
            RejectReason::ClientTagQuota,
        )?;
        require(
            firm.usage.tag_bytes + added_bytes <= firm.quotas.tag_bytes,
            RejectReason::FirmTagQuota,
        )
    }

    /// Returns the number of resting orders that one order of `client` may trade with or cancel.
    pub(crate) fn get_fill_limit(&self, firm: FirmIndex, client: ClientId) -> u64 {
        if self.store.has_initial_rules() {
            return UNLIMITED;
        }
        let account = self.store.accounts.find_account(client);
        let firm_quotas = &self.store.accounts.get_firm(firm).quotas;
        firm_quotas
            .fills_per_order
            .min(account.get_quotas().fills_per_order)
    }

    /// Switches to `rules_version`, and frees the listings that the earlier rules have kept.
    #[cold]
    pub(crate) fn adopt_rules(&mut self, rules_version: RulesVersion) {
        let may_have_had_copies = !self.store.has_initial_rules();
        self.set_rules_version(rules_version);
        if rules_version >= RulesVersion::V4 {
            if may_have_had_copies {
                self.change_market(MarketChange::FormerCopyFirms(u32::MAX));
            }
            self.split_shared_expiry_lists();
            self.store.note_backlog();
        }
        let listing_count = self.store.listings.get_length() as Slot;
        self.store.emptied_listings.extend(0..listing_count);
        self.free_listings();
    }

    /// Removes those of `emptied_listings` that no result depends on.
    #[cold]
    pub(crate) fn free_listings(&mut self) {
        let may_free = self.configuration.accepts_any_symbol && !self.store.has_initial_rules();
        while let Some(slot) = self.store.emptied_listings.pop() {
            if may_free
                && self.store.listings[slot].is_unused()
                && self.release_symbol(self.store.listings[slot].symbol)
            {
                self.remember_symbol(SymbolSet::Released, self.store.listings[slot].symbol);
                self.remove_listing(slot);
            }
        }
    }

    /// Removes the limits, the lease and the notes of a revoked client, and releases its session names. Its orders stay.
    pub(crate) fn free_client(&mut self, firm: ReplicaId, client: ClientId) {
        self.record_copy_end(firm, client);
        self.set_limits(client, None);
        self.set_lease(client, None);
        self.release_session_names(firm, client, None);
        self.release_client_controls(firm, client);

        let keys = (firm, client, SessionId(0))..=(firm, client, SessionId(u32::MAX));
        while let Some((&key, _)) = self.store.leases.notes.range(keys.clone()).next() {
            self.set_note(key, None);
        }
    }
}
