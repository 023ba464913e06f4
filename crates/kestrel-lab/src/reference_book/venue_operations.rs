//! The [`MarketOperation`]s.

use std::collections::BTreeSet;

use kestrel_book::work::RESULT_ENTRY_WORK_UNITS;
use kestrel_book::{
    CONTROLS_PER_FIRM_MAX, CancelReason, ClientInfo, DROP_COPIES_PER_FIRM_MAX, EventKind,
    KillSwitch, LEASE_TIMEOUT_MAX_US, MASS_CANCEL_ORDERS_MAX, MarketInfo, MarketOperation,
    OperationResult, RejectReason, SESSION_PAGE_SIZE, SYMBOL_PAGE_SIZE, SessionInfo, Symbol,
    SymbolInfo,
};
use kestrel_protocol::ids::{ClientId, RulesVersion, SessionId};
use kestrel_protocol::state_machine::{Audience, Authority, Context, WorkClass};

use super::venue::{Scope, Venue};
use super::{EventHandler, ReferenceBook, require};

const DAY_US: u64 = 86_400_000_000;

impl Venue {
    fn is_armed(&self, scope: Scope) -> bool {
        self.lease_deadlines.contains_key(&scope) && !self.lease_endings.contains_key(&scope)
    }

    fn iter_scopes(&self) -> impl Iterator<Item = &Scope> {
        (self.lease_deadlines.keys())
            .chain(self.kill_switches.keys())
            .chain(self.removals.keys())
    }

    fn check_control_capacity(&self, scope: Scope) -> Result<(), RejectReason> {
        if scope.1.is_none() || self.iter_scopes().count() < CONTROLS_PER_FIRM_MAX as usize {
            return Ok(());
        }
        let scopes = self
            .iter_scopes()
            .filter(|other| self.firms[&other.0] == self.firms[&scope.0]);
        let scopes = BTreeSet::from_iter(scopes);
        require(
            scopes.len() < CONTROLS_PER_FIRM_MAX as usize || scopes.contains(&scope),
            RejectReason::ControlLimit,
        )
    }

    fn get_kill_switch(&self, scope: Scope) -> KillSwitch {
        self.kill_switches.get(&scope).copied().unwrap_or_default()
    }
}

impl ReferenceBook {
    pub(super) fn classify_market_operation(
        &self,
        context: &Context,
        operation: &MarketOperation,
    ) -> WorkClass {
        let is_ordinary = match *operation {
            MarketOperation::EndSessionLease {
                session,
                cancels_orders: true,
            }
            | MarketOperation::BeginLeaseEnding {
                session,
                cancels_orders: true,
            } => (self.find_session(context.client, session))
                .is_none_or(|session| session.orders.is_empty()),
            MarketOperation::EndSessionLease { .. }
            | MarketOperation::RenewSessionLease { .. }
            | MarketOperation::ExtendSessionLease { .. }
            | MarketOperation::ArmSessionLease { .. }
            | MarketOperation::BeginLeaseEnding { .. }
            | MarketOperation::GetClient => true,
            _ => false,
        };
        if is_ordinary {
            WorkClass::Ordinary
        } else {
            WorkClass::Costly
        }
    }

    pub(super) fn execute_market_operation(
        &mut self,
        context: &Context,
        operation: &MarketOperation,
        emit: &mut impl EventHandler,
    ) -> Result<OperationResult, RejectReason> {
        let client = context.client;
        let venue = &mut self.venue;
        match (context.authority, operation) {
            (Authority::Quorum, _) => self.change_rules(context, operation, emit)?,
            (Authority::Client, &MarketOperation::ArmSessionLease { session, .. })
                if venue.is_armed((client, Some(session))) =>
            {
                return Ok(OperationResult::SessionLeaseExtended);
            }
            (Authority::Client, &MarketOperation::ExtendSessionLease { session, .. })
                if !venue.lease_deadlines.contains_key(&(client, Some(session))) =>
            {
                return Err(RejectReason::LeaseLapsed);
            }
            (
                Authority::Client,
                &MarketOperation::RenewSessionLease {
                    session,
                    timeout_us,
                }
                | &MarketOperation::ExtendSessionLease {
                    session,
                    timeout_us,
                }
                | &MarketOperation::ArmSessionLease {
                    session,
                    timeout_us,
                },
            ) => {
                venue.check_control_capacity((client, Some(session)))?;
                let deadline_us = venue.lease_time_us.saturating_add(
                    timeout_us
                        .min(LEASE_TIMEOUT_MAX_US)
                        .max(venue.lease_timeout_min_us),
                );
                let scope = (client, Some(session));
                let was_armed = venue.is_armed(scope);
                venue.lease_deadlines.insert(scope, deadline_us);
                if !matches!(operation, MarketOperation::ExtendSessionLease { .. }) {
                    venue.lease_endings.remove(&scope);
                }
                if was_armed && context.rules_version >= RulesVersion::V3 {
                    return Ok(OperationResult::SessionLeaseExtended);
                }
            }
            (
                Authority::Client,
                &MarketOperation::EndSessionLease {
                    session,
                    cancels_orders,
                },
            ) => {
                if cancels_orders {
                    venue.check_control_capacity((client, Some(session)))?;
                    self.begin_removal((client, Some(session)), CancelReason::Disconnect, emit);
                }
                self.venue.lease_deadlines.remove(&(client, Some(session)));
                self.venue.lease_endings.remove(&(client, Some(session)));
            }
            (
                Authority::Client,
                &MarketOperation::BeginLeaseEnding {
                    session,
                    cancels_orders,
                },
            ) => {
                let scope = (client, Some(session));
                if cancels_orders {
                    venue.check_control_capacity(scope)?;
                    let deadline_us = venue
                        .lease_time_us
                        .saturating_add(venue.lease_timeout_min_us);
                    venue.lease_deadlines.entry(scope).or_insert(deadline_us);
                    venue.lease_endings.insert(scope, true);
                    self.begin_removal(scope, CancelReason::Disconnect, emit);
                } else if venue.is_armed(scope) {
                    venue.lease_endings.insert(scope, false);
                }
            }
            (
                _,
                &MarketOperation::SetKillSwitch {
                    session,
                    is_engaged,
                },
            ) => {
                self.set_kill_switch(context, session, is_engaged, emit)?;
            }
            (Authority::Firm(_), &MarketOperation::SetClientRules(rules)) => {
                venue.client_rules.remove(&client);
                venue
                    .client_rules
                    .extend(rules.map(|rules| (client, rules)));
            }
            (Authority::Firm(_), &MarketOperation::SetDropCopy(is_enabled)) => {
                let firm = context.firm;
                let was_enabled = venue.drop_copies.remove(&(firm, client));
                if is_enabled {
                    let count = venue.drop_copies.iter().filter(|key| key.0 == firm).count();
                    require(
                        count < DROP_COPIES_PER_FIRM_MAX,
                        RejectReason::DropCopyLimit,
                    )?;
                    venue.drop_copies.insert((firm, client));
                }
                if was_enabled && !is_enabled && self.extension.has_lease(client) {
                    self.former_copy_firms
                        .iter_mut()
                        .for_each(|firms| _ = firms.insert(firm));
                }
                if was_enabled != is_enabled && context.rules_version >= RulesVersion::V4 {
                    let others = venue
                        .drop_copies
                        .iter()
                        .filter(|key| key.0 == firm && key.1 != client);
                    emit(
                        Audience::Client(client),
                        EventKind::DropCopyStatus {
                            is_enabled,
                            other_copies: others.map(|key| key.1).collect(),
                        },
                    );
                }
            }
            _ => return self.read_venue(context, operation),
        }
        Ok(OperationResult::Applied)
    }

    fn set_kill_switch(
        &mut self,
        context: &Context,
        session: Option<SessionId>,
        is_engaged: bool,
        emit: &mut impl EventHandler,
    ) -> Result<(), RejectReason> {
        let scope = (context.client, session);
        let is_firm = context.authority != Authority::Client;
        let was_set_by_firm = self.venue.get_kill_switch(scope) == KillSwitch::Firm;
        if is_engaged {
            self.venue.check_control_capacity(scope)?;
            let state = if is_firm || was_set_by_firm {
                KillSwitch::Firm
            } else {
                KillSwitch::Client
            };
            self.venue.kill_switches.insert(scope, state);
        } else {
            require(is_firm || !was_set_by_firm, RejectReason::NotAuthorized)?;
            self.venue.kill_switches.remove(&scope);
        }

        emit(
            Audience::Client(context.client),
            EventKind::KillSwitch {
                session,
                is_engaged,
            },
        );
        if is_engaged {
            self.begin_removal(scope, CancelReason::KillSwitch, emit);
        }
        Ok(())
    }

    fn begin_removal(&mut self, scope: Scope, reason: CancelReason, emit: &mut impl EventHandler) {
        self.venue.removals.entry(scope).or_insert(reason);
        let removed_count = self.remove_scope_orders(scope, MASS_CANCEL_ORDERS_MAX, emit);
        self.work_units += 2 * removed_count as u64;
    }

    fn change_rules(
        &mut self,
        context: &Context,
        operation: &MarketOperation,
        emit: &mut impl EventHandler,
    ) -> Result<(), RejectReason> {
        let mut rules = self.venue.rules.clone();
        let mut is_halted = self.venue.status.is_halted;
        match operation.clone() {
            MarketOperation::ChangeRules(change) => {
                let own_rules = change
                    .get_symbol()
                    .and_then(|symbol| self.venue.symbol_rules.get(&symbol).copied());
                return self.change_rules(context, &change.to_operation(&rules, own_rules), emit);
            }
            MarketOperation::SetSchedule(schedule) => rules.schedule = schedule,
            MarketOperation::SetHoliday { date, is_holiday } => {
                let oldest_day = (context.timestamp.0 / DAY_US).saturating_sub(7);
                rules
                    .holidays
                    .retain(|holiday| u64::from(holiday.0) >= oldest_day);
                rules.holidays.remove(&date);
                if is_holiday {
                    rules.holidays.insert(date);
                }
            }
            MarketOperation::SetMarketHalt(value) => is_halted = value,
            MarketOperation::SetDefaultSymbolRules(value) => rules.symbols = value,
            MarketOperation::SetDefaultClientRules(value) => rules.clients = value,
            MarketOperation::SetSymbolRules { symbol, rules } => {
                require(
                    rules.is_none_or(|rules| rules.tick_size.0 > 0),
                    RejectReason::InvalidRules,
                )?;
                self.admit_symbol(symbol)?;
                self.venue.symbol_rules.remove(&symbol);
                self.venue
                    .symbol_rules
                    .extend(rules.map(|rules| (symbol, rules)));
                return Ok(());
            }
            MarketOperation::SetReferencePrice { symbol, price } => {
                require(price.0 > 0, RejectReason::InvalidPrice)?;
                self.admit_symbol(symbol)?;
                self.venue.references.insert(symbol, price.into());
                return Ok(());
            }
            _ => return Err(RejectReason::NotAuthorized),
        }

        require(rules.validate().is_ok(), RejectReason::InvalidRules)?;
        self.venue.rules = rules;
        self.venue
            .update_status(is_halted, self.rules_version, emit);
        self.move_day_orders_back();
        Ok(())
    }

    fn admit_symbol(&mut self, symbol: Symbol) -> Result<(), RejectReason> {
        self.find_market(symbol)?;
        self.check_symbol_capacity(symbol)?;
        self.markets.entry(symbol).or_default();
        self.changed_symbols.push(symbol);
        Ok(())
    }

    fn read_venue(
        &mut self,
        context: &Context,
        operation: &MarketOperation,
    ) -> Result<OperationResult, RejectReason> {
        let client = context.client;
        let venue = &self.venue;
        Ok(match *operation {
            MarketOperation::GetMarket => {
                self.work_units += venue.rules.holidays.len() as u64;
                OperationResult::Market(Box::new(MarketInfo {
                    status: venue.status,
                    rules: venue.rules.clone(),
                }))
            }
            MarketOperation::GetClient => OperationResult::Client(Box::new(ClientInfo {
                limits: self.get_limits(client),
                rules: venue.get_client_rules(client),
                order_count: self.accounts.get(&client).map_or(0, |account| {
                    let sessions = account.sessions.values();
                    account.order_count - sessions.map(|session| session.hidden_count).sum::<u32>()
                }),
                kill_switch: venue.get_kill_switch((client, None)),
                is_drop_copy: venue.drop_copies.contains(&(context.firm, client)),
                has_other_copy_gateway: self.has_other_copy_gateway(context),
            })),
            MarketOperation::ListSymbols { start } => self.list_symbols(start),
            MarketOperation::ListSessions { start } => self.list_sessions(client, start),
            _ => return Err(RejectReason::NotAuthorized),
        })
    }

    fn has_other_copy_gateway(&self, context: &Context) -> bool {
        let copies = &self.venue.drop_copies;
        let is_other_gateway = |&(firm, client): &(_, ClientId)| {
            firm == context.firm && client != context.client && self.extension.has_lease(client)
        };
        context.rules_version >= RulesVersion::V4
            && copies.contains(&(context.firm, context.client))
            && (copies.iter().any(is_other_gateway)
                || self
                    .former_copy_firms
                    .as_ref()
                    .is_none_or(|firms| firms.contains(&context.firm)))
    }

    fn list_symbols(&mut self, start: Option<Symbol>) -> OperationResult {
        let names = BTreeSet::from_iter(
            self.markets
                .keys()
                .chain(&self.resumed_symbols)
                .copied()
                .filter(|symbol| Some(*symbol) >= start),
        );
        let symbols = Vec::from_iter(names.iter().take(SYMBOL_PAGE_SIZE).map(|&symbol| {
            SymbolInfo {
                symbol,
                is_halted: self
                    .markets
                    .get(&symbol)
                    .is_some_and(|market| market.is_halted),
                rules: self.venue.get_symbol_rules(symbol),
                has_own_rules: self.venue.symbol_rules.contains_key(&symbol),
                reference_price: self
                    .venue
                    .references
                    .get(&symbol)
                    .map(|reference| reference.price),
            }
        }));

        self.work_units += RESULT_ENTRY_WORK_UNITS * symbols.len() as u64;
        let next = names.into_iter().nth(SYMBOL_PAGE_SIZE);
        OperationResult::Symbols { symbols, next }
    }

    fn list_sessions(&mut self, client: ClientId, start: SessionId) -> OperationResult {
        let count_orders = |id| {
            self.find_session(client, id)
                .map_or(0, |session| session.orders.len())
        };
        let known_ids = self
            .accounts
            .get(&client)
            .into_iter()
            .flat_map(|account| account.sessions.keys());
        let scopes = self.venue.iter_scopes().filter(|scope| scope.0 == client);
        let ids = (known_ids.copied().filter(|id| count_orders(*id) > 0))
            .chain(scopes.filter_map(|scope| scope.1));
        let ids = BTreeSet::from_iter(ids.filter(|id| *id >= start));
        let sessions = Vec::from_iter(ids.iter().take(SESSION_PAGE_SIZE).map(|&session| {
            SessionInfo {
                session,
                order_count: count_orders(session) as u32
                    - (self.find_session(client, session))
                        .map_or(0, |session| session.hidden_count),
                kill_switch: self.venue.get_kill_switch((client, Some(session))),
                has_lease: self.venue.is_armed((client, Some(session))),
            }
        }));

        self.work_units += RESULT_ENTRY_WORK_UNITS * sessions.len() as u64;
        let next = ids.into_iter().nth(SESSION_PAGE_SIZE);
        OperationResult::Sessions { sessions, next }
    }
}
