//! The [`crate::MarketOperation`]s that only read.

use std::collections::BTreeSet;
use std::ops::Bound;

use kestrel_protocol::ids::{ClientId, RulesVersion, SessionId};
use kestrel_protocol::state_machine::Context;

use super::SymbolSet;
use crate::book::Book;
use crate::store::Owner;
use crate::work::RESULT_ENTRY_WORK_UNITS;
use crate::{
    ClientInfo, MarketInfo, OperationResult, SESSION_PAGE_SIZE, SYMBOL_PAGE_SIZE, SessionInfo,
    Symbol, SymbolInfo,
};

impl Book {
    pub(super) fn read_market(&mut self) -> OperationResult {
        let market = &self.store.market;
        self.work_units += market.rules.holidays.len() as u64;
        OperationResult::Market(Box::new(MarketInfo {
            status: market.status,
            rules: market.rules.clone(),
        }))
    }

    pub(super) fn list_symbols(&mut self, start: Option<Symbol>) -> OperationResult {
        let market = &self.store.market;
        let start = start.map_or(Bound::Unbounded, Bound::Included);
        let sets = [
            &self.store.listed_symbols,
            self.get_symbol_set(SymbolSet::Resumed),
        ];
        let names = sets.map(|set| {
            set.range((start, Bound::Unbounded))
                .take(SYMBOL_PAGE_SIZE + 1)
        });
        let mut names = BTreeSet::from_iter(names.into_iter().flatten().copied()).into_iter();
        let page = names.by_ref().take(SYMBOL_PAGE_SIZE).map(|symbol| {
            let state = market.get_symbol(symbol);
            let listing = self.store.find_listing(symbol);
            SymbolInfo {
                symbol,
                is_halted: listing.is_some_and(|slot| self.store.listings[slot].is_halted),
                rules: state.rules.unwrap_or(market.rules.symbols),
                has_own_rules: state.rules.is_some(),
                reference_price: state.reference_price,
            }
        });
        let symbols = Vec::from_iter(page);
        let next = names.next();

        self.work_units += RESULT_ENTRY_WORK_UNITS * symbols.len() as u64;
        OperationResult::Symbols { symbols, next }
    }

    pub(super) fn read_client(&self, context: &Context) -> OperationResult {
        let market = &self.store.market;
        let client = context.client;
        let account = self.store.accounts.find_account(client);
        let is_drop_copy = market.drop_copies.contains(&(context.firm, client));
        OperationResult::Client(Box::new(ClientInfo {
            limits: self.get_limits(account),
            rules: market.get_client_rules(client),
            order_count: account.order_count
                - self.store.ended_totals.get_client_order_count(client),
            kill_switch: market.get_control((client, None)).kill_switch,
            is_drop_copy,
            has_other_copy_gateway: is_drop_copy
                && context.rules_version >= RulesVersion::V4
                && self.has_other_copy_gateway(context.firm, client),
        }))
    }

    pub(super) fn list_sessions(&mut self, client: ClientId, start: SessionId) -> OperationResult {
        let market = &self.store.market;
        let scopes = (client, Some(start))..=(client, Some(SessionId(u32::MAX)));
        let controlled_ids = market
            .controls
            .range(scopes)
            .filter_map(|(scope, _)| scope.1);
        let trading_ids = self
            .store
            .accounts
            .find_account(client)
            .sessions
            .range(start..);
        let mut ids = BTreeSet::from_iter(controlled_ids.take(SESSION_PAGE_SIZE + 1));
        ids.extend(trading_ids.take(SESSION_PAGE_SIZE + 1));

        let page = ids.iter().take(SESSION_PAGE_SIZE).map(|&session| {
            let control = market.get_control((client, Some(session)));
            let owner = Owner { client, session };
            SessionInfo {
                session,
                order_count: self.store.count_session_orders(owner, None) as u32
                    - self.store.count_ended_orders(owner),
                kill_switch: control.kill_switch,
                has_lease: control.is_armed(),
            }
        });
        let sessions = Vec::from_iter(page);

        self.work_units += RESULT_ENTRY_WORK_UNITS * sessions.len() as u64;
        let next = ids.into_iter().nth(SESSION_PAGE_SIZE);
        OperationResult::Sessions { sessions, next }
    }
}
