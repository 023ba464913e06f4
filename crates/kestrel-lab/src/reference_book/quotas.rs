//! The quotas of rules version 2, and the removal of unused state.

use std::hash::Hash;

use foldhash::HashMap;
use kestrel_book::{ClientTag, Price, RejectReason, Side, Symbol};
use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion};
use kestrel_protocol::quota::{BookUsage, QuotaHolder, Quotas};
use kestrel_protocol::state_machine::Context;

use super::{Order, ReferenceBook, require};

/// The resting orders of one firm.
#[derive(Clone, Default)]
pub(super) struct Holdings {
    order_count: u64,
    levels: HashMap<(Symbol, Side, Price), u32>,
    symbols: HashMap<Symbol, u32>,
    sides: HashMap<(Symbol, Side), u32>,
}

fn decrement_count<Key: Eq + Hash>(counts: &mut HashMap<Key, u32>, key: Key) {
    let count = counts.get_mut(&key).expect("the order was counted");
    *count -= 1;
    if *count == 0 {
        counts.remove(&key);
    }
}

impl Holdings {
    pub fn add_order(&mut self, order: &Order) {
        self.order_count += 1;
        *self.levels.entry(order.get_level()).or_default() += 1;
        *self.symbols.entry(order.symbol).or_default() += 1;
        *self.sides.entry((order.symbol, order.side)).or_default() += 1;
    }

    pub fn remove_order(&mut self, order: &Order) {
        self.order_count -= 1;
        decrement_count(&mut self.levels, order.get_level());
        decrement_count(&mut self.symbols, order.symbol);
        decrement_count(&mut self.sides, (order.symbol, order.side));
    }

    pub fn has_side(&self, symbol: Symbol, side: Side) -> bool {
        self.sides.contains_key(&(symbol, side))
    }
}

impl Order {
    fn get_level(&self) -> (Symbol, Side, Price) {
        (self.symbol, self.side, self.price)
    }
}

impl ReferenceBook {
    pub fn set_quotas(&mut self, holder: QuotaHolder, quotas: Quotas) {
        match holder {
            QuotaHolder::Firm(firm) => self.firm_quotas.insert(firm, quotas),
            QuotaHolder::Client(_, client) => self.client_quotas.insert(client, quotas),
        };
    }

    pub fn get_usage(&self, holder: QuotaHolder) -> BookUsage {
        let mut usage = BookUsage {
            tag_bytes: self.extension.get_tag_bytes(holder),
            ..BookUsage::default()
        };
        match holder {
            QuotaHolder::Firm(firm) if let Some(holdings) = self.holdings.get(&firm) => {
                usage.resting_orders = holdings.order_count;
                usage.price_levels = holdings.levels.len() as u64;
                usage.symbols = holdings.symbols.len() as u64;
            }
            QuotaHolder::Client(_, client) if let Some(account) = self.accounts.get(&client) => {
                usage.resting_orders = account.order_count.into();
            }
            _ => {}
        }
        usage
    }

    /// Removes the limits, the lease and the notes of a revoked client.
    pub fn release_client(&mut self, firm: ReplicaId, client: ClientId) {
        if self.venue.drop_copies.contains(&(firm, client)) && self.extension.has_lease(client) {
            self.former_copy_firms
                .iter_mut()
                .for_each(|firms| _ = firms.insert(firm));
        }
        self.accounts.entry(client).or_default().limits = None;
        self.extension.remove_client(firm, client);
        self.venue.client_rules.remove(&client);
        self.venue.drop_copies.remove(&(firm, client));
        self.venue
            .kill_switches
            .retain(|scope, _| scope.0 != client);
    }

    pub fn get_symbol_count(&self) -> usize {
        self.markets.len()
    }

    /// Returns the quotas of the client of `context`, and those of its firm.
    fn get_quotas(&self, context: &Context) -> [&Quotas; 2] {
        let quotas = [
            self.client_quotas.get(&context.client),
            self.firm_quotas.get(&context.firm),
        ];
        quotas.map(|quotas| {
            let quotas = quotas.filter(|_| context.rules_version > RulesVersion::INITIAL);
            quotas.unwrap_or(&Quotas::UNLIMITED)
        })
    }

    /// Returns whether the client, its firm and the book are at a limit that can refuse an order.
    pub(super) fn list_full_holders(&self, context: &Context) -> [bool; 3] {
        let &Context { firm, client, .. } = context;
        let [client_quotas, firm_quotas] = self.get_quotas(context);
        let client_usage = self.get_usage(QuotaHolder::Client(firm, client));
        let firm_usage = self.get_usage(QuotaHolder::Firm(firm));
        let is_full = |usage: BookUsage, quotas: &Quotas| {
            usage.resting_orders >= quotas.resting_orders
                || usage.tag_bytes + ClientTag::BYTES_MAX as u64 > quotas.tag_bytes
        };
        [
            is_full(client_usage, client_quotas)
                || client_usage.resting_orders >= self.get_limits(client).open_orders_max.into(),
            is_full(firm_usage, firm_quotas)
                || firm_usage.price_levels >= firm_quotas.price_levels
                || firm_usage.symbols >= firm_quotas.symbols
                || self.extension.check_capacity(firm).is_err(),
            self.order_count >= self.configuration.orders_max,
        ]
    }

    pub(super) fn get_fill_limit(&self, context: &Context) -> u64 {
        let [client, firm] = self.get_quotas(context);
        client.fills_per_order.min(firm.fills_per_order)
    }

    pub(super) fn check_order_quotas(
        &self,
        context: &Context,
        order: &Order,
    ) -> Result<(), RejectReason> {
        let [client_quotas, quotas] = self.get_quotas(context);
        let account = self.accounts.get(&context.client);
        let no_holdings = Holdings::default();
        let holdings = self.holdings.get(&context.firm).unwrap_or(&no_holdings);

        require(
            account.map_or(0, |account| account.order_count.into()) < client_quotas.resting_orders,
            RejectReason::ClientOrderQuota,
        )?;
        require(
            holdings.order_count < quotas.resting_orders,
            RejectReason::FirmOrderQuota,
        )?;
        require(
            (holdings.levels.len() as u64) < quotas.price_levels
                || holdings.levels.contains_key(&order.get_level()),
            RejectReason::FirmLevelQuota,
        )?;
        require(
            (holdings.symbols.len() as u64) < quotas.symbols
                || holdings.symbols.contains_key(&order.symbol),
            RejectReason::FirmSymbolQuota,
        )
    }

    pub(super) fn check_move_quota(
        &self,
        context: &Context,
        original: &Order,
        order: &Order,
    ) -> Result<(), RejectReason> {
        let [_, quotas] = self.get_quotas(context);
        let levels = &self.holdings[&context.firm].levels;
        require(
            (levels.len() as u64) < quotas.price_levels
                || levels.contains_key(&order.get_level())
                || levels[&original.get_level()] == 1,
            RejectReason::FirmLevelQuota,
        )
    }

    pub(super) fn check_tag_quotas(
        &self,
        context: &Context,
        previous: &ClientTag,
        tag: &ClientTag,
    ) -> Result<(), RejectReason> {
        let [previous_length, length] = [previous, tag].map(|tag| tag.as_bytes().len() as u64);
        let is_within = |holder, quotas: &Quotas| {
            length <= previous_length
                || self.extension.get_tag_bytes(holder) - previous_length + length
                    <= quotas.tag_bytes
        };

        let [client_quotas, firm_quotas] = self.get_quotas(context);
        require(
            is_within(
                QuotaHolder::Client(context.firm, context.client),
                client_quotas,
            ),
            RejectReason::ClientTagQuota,
        )?;
        require(
            is_within(QuotaHolder::Firm(context.firm), firm_quotas),
            RejectReason::FirmTagQuota,
        )
    }

    /// Notes the rules of the next operation. The first under version 2 frees every unused symbol.
    pub(super) fn begin_operation(&mut self, context: &Context) {
        self.work_units = 0;
        self.venue.firms.insert(context.client, context.firm);
        self.adopt_rules(context.rules_version);
    }

    pub(super) fn adopt_rules(&mut self, rules_version: RulesVersion) {
        if rules_version > self.rules_version {
            if self.rules_version > RulesVersion::INITIAL {
                self.former_copy_firms = None;
            }
            self.rules_version = rules_version;
            if rules_version >= RulesVersion::V4 {
                for key in Vec::from_iter(self.venue.expiring_orders.values().copied()) {
                    let mut order = self.remove_order(key).expect("the order rests");
                    order.expiry_rank.0 = Some(key.client);
                    self.insert_order(order);
                }
            }
            self.changed_symbols.extend(self.markets.keys());
            self.free_symbols();
        }
    }

    /// Removes those of `changed_symbols` that behave like a symbol that is not listed.
    pub(super) fn free_symbols(&mut self) {
        let may_free =
            self.configuration.accepts_any_symbol && self.rules_version > RulesVersion::INITIAL;
        for symbol in self.changed_symbols.drain(..).filter(|_| may_free) {
            if let Some(market) = self.markets.get(&symbol)
                && !market.is_halted
                && !self.venue.symbol_rules.contains_key(&symbol)
                && (self.rules_version < RulesVersion::V3
                    || self
                        .venue
                        .references
                        .get(&symbol)
                        .is_none_or(|reference| reference.is_disposable))
                && market.sides.iter().all(|levels| levels.is_empty())
            {
                self.markets.remove(&symbol);
                if self.rules_version >= RulesVersion::V4
                    && self.released_symbols.len() < kestrel_book::REMEMBERED_SYMBOLS_MAX
                {
                    self.released_symbols.insert(symbol);
                }
                self.venue.references.remove(&symbol);
            }
        }
    }
}
