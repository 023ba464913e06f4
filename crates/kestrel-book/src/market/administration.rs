//! Executes the [`MarketOperation`]s that change rules and controls.

use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion, SessionId};
use kestrel_protocol::state_machine::{Audience, Authority, Context, EventSink};

use super::MarketChange;
use super::bands::BandHistory;
use super::state::{Control, LeaseEnding, SymbolState};
use crate::book::{Book, Call};
use crate::matching::require;
use crate::{
    CONTROLS_PER_FIRM_MAX, CancelReason, DROP_COPIES_PER_FIRM_MAX, EventKind, KillSwitch,
    LEASE_TIMEOUT_MAX_US, MASS_CANCEL_ORDERS_MAX, MarketOperation, MarketRules, OperationResult,
    RejectReason, Symbol,
};

/// A holiday this many days before the batch's date in UTC has passed in every time zone.
const HOLIDAY_RETENTION_DAYS: u64 = 7;
const DAY_US: u64 = 24 * 3600 * 1_000_000;

impl Book {
    pub(crate) fn execute_market_operation(
        &mut self,
        call: &mut Call<impl EventSink>,
        operation: &MarketOperation,
    ) -> Result<OperationResult, RejectReason> {
        let context = call.context;
        require(
            operation.is_allowed(context.authority),
            RejectReason::NotAuthorized,
        )?;
        match *operation {
            MarketOperation::GetMarket => return Ok(self.read_market()),
            MarketOperation::ListSymbols { start } => return Ok(self.list_symbols(start)),
            MarketOperation::GetClient => return Ok(self.read_client(context)),
            MarketOperation::ListSessions { start } => {
                return Ok(self.list_sessions(context.client, start));
            }
            MarketOperation::ArmSessionLease { session, .. }
                if (self
                    .store
                    .market
                    .get_control((context.client, Some(session))))
                .is_armed() =>
            {
                return Ok(OperationResult::SessionLeaseExtended);
            }
            MarketOperation::RenewSessionLease {
                session,
                timeout_us,
            }
            | MarketOperation::ArmSessionLease {
                session,
                timeout_us,
            } => return self.renew_session_lease(call, session, timeout_us, None),
            MarketOperation::ExtendSessionLease {
                session,
                timeout_us,
            } => {
                self.check_session_lease(context.client, session)?;
                let control = self
                    .store
                    .market
                    .get_control((context.client, Some(session)));
                return self.renew_session_lease(call, session, timeout_us, control.lease_ending);
            }
            MarketOperation::EndSessionLease {
                session,
                cancels_orders,
            } => {
                self.end_session_lease(call, session, cancels_orders)?;
            }
            MarketOperation::BeginLeaseEnding {
                session,
                cancels_orders,
            } => self.begin_lease_ending(call, session, cancels_orders)?,
            MarketOperation::SetKillSwitch {
                session,
                is_engaged,
            } => {
                self.set_kill_switch(call, session, is_engaged)?;
            }
            MarketOperation::SetClientRules(rules) => {
                self.change_market(MarketChange::ClientRules(context.client, rules));
            }
            MarketOperation::SetDropCopy(is_enabled) => self.set_drop_copy(call, is_enabled)?,
            _ => self.execute_quorum_operation(call, operation)?,
        }
        Ok(OperationResult::Applied)
    }

    fn execute_quorum_operation(
        &mut self,
        call: &mut Call<impl EventSink>,
        operation: &MarketOperation,
    ) -> Result<(), RejectReason> {
        let mut rules = self.store.market.rules.clone();
        let mut is_halted = self.store.market.status.is_halted;
        match *operation {
            MarketOperation::ChangeRules(ref change) => {
                let own_rules = change
                    .get_symbol()
                    .and_then(|symbol| self.store.market.get_symbol(symbol).rules);
                return self
                    .execute_quorum_operation(call, &change.to_operation(&rules, own_rules));
            }
            MarketOperation::SetSchedule(ref schedule) => rules.schedule = schedule.clone(),
            MarketOperation::SetHoliday { date, is_holiday } => {
                let today = call.context.timestamp.0 / DAY_US;
                rules.holidays.retain(|other| {
                    *other != date && u64::from(other.0) + HOLIDAY_RETENTION_DAYS >= today
                });
                rules.holidays.extend(is_holiday.then_some(date));
            }
            MarketOperation::SetMarketHalt(value) => is_halted = value,
            MarketOperation::SetDefaultSymbolRules(symbols) => rules.symbols = symbols,
            MarketOperation::SetDefaultClientRules(clients) => rules.clients = clients,
            MarketOperation::SetSymbolRules { symbol, rules } => {
                let is_valid = rules.is_none_or(|rules| rules.validate().is_ok());
                require(is_valid, RejectReason::InvalidRules)?;
                return self.update_symbol(symbol, |state| state.rules = rules);
            }
            MarketOperation::SetReferencePrice { symbol, price } => {
                require(price.0 > 0, RejectReason::InvalidPrice)?;
                self.update_symbol(symbol, |state| state.reference_price = Some(price))?;
                self.change_market(MarketChange::BandHistory(symbol, BandHistory::default()));
                return Ok(());
            }
            _ => return Err(RejectReason::NotAuthorized),
        }

        require(rules.validate().is_ok(), RejectReason::InvalidRules)?;
        self.change_market(MarketChange::Rules(Box::new(rules)));
        self.update_status(call, is_halted);
        Ok(())
    }

    fn update_symbol(
        &mut self,
        symbol: Symbol,
        update: impl FnOnce(&mut SymbolState),
    ) -> Result<(), RejectReason> {
        let listing = self.resolve_symbol(symbol)?;
        self.check_symbol_capacity(listing)?;
        let listing = listing.unwrap_or_else(|| self.add_listing(symbol));
        self.store.emptied_listings.push(listing);

        let mut state = self.store.market.get_symbol(symbol);
        update(&mut state);
        self.change_market(MarketChange::Symbol(symbol, state));
        Ok(())
    }

    pub(super) fn check_session_lease(
        &self,
        client: ClientId,
        session: SessionId,
    ) -> Result<(), RejectReason> {
        let control = self.store.market.get_control((client, Some(session)));
        require(
            control.lease_deadline_us.is_some(),
            RejectReason::LeaseLapsed,
        )
    }

    fn renew_session_lease(
        &mut self,
        call: &mut Call<impl EventSink>,
        session: SessionId,
        timeout_us: u64,
        lease_ending: Option<LeaseEnding>,
    ) -> Result<OperationResult, RejectReason> {
        let clock = self.store.market.clock;
        let timeout_us = timeout_us
            .min(LEASE_TIMEOUT_MAX_US)
            .max(clock.lease_timeout_min_us);
        let previous = self
            .store
            .market
            .get_control((call.context.client, Some(session)));
        let control = Control {
            lease_deadline_us: Some(clock.elapsed_us.saturating_add(timeout_us)),
            lease_ending,
            ..previous
        };
        self.store_control(call.context, Some(session), control)?;

        if previous.is_armed() && call.context.rules_version >= RulesVersion::V3 {
            return Ok(OperationResult::SessionLeaseExtended);
        }
        Ok(OperationResult::Applied)
    }

    fn end_session_lease(
        &mut self,
        call: &mut Call<impl EventSink>,
        session: SessionId,
        cancels_orders: bool,
    ) -> Result<(), RejectReason> {
        let mut control = self
            .store
            .market
            .get_control((call.context.client, Some(session)));
        control.lease_deadline_us = None;
        control.lease_ending = None;
        if cancels_orders {
            control.removal.get_or_insert(CancelReason::Disconnect);
        }
        self.store_control(call.context, Some(session), control)?;
        if cancels_orders {
            self.begin_removal(call, Some(session));
        }
        Ok(())
    }

    fn begin_lease_ending(
        &mut self,
        call: &mut Call<impl EventSink>,
        session: SessionId,
        cancels_orders: bool,
    ) -> Result<(), RejectReason> {
        let market = &self.store.market;
        let mut control = market.get_control((call.context.client, Some(session)));
        if cancels_orders {
            let deadline_us =
                (market.clock.elapsed_us).saturating_add(market.clock.lease_timeout_min_us);
            control.lease_deadline_us.get_or_insert(deadline_us);
            control.lease_ending = Some(LeaseEnding::CancelsOrders);
            control.removal.get_or_insert(CancelReason::Disconnect);
        } else if control.is_armed() {
            control.lease_ending = Some(LeaseEnding::KeepsOrders);
        }
        self.store_control(call.context, Some(session), control)?;
        if cancels_orders {
            self.begin_removal(call, Some(session));
        }
        Ok(())
    }

    fn set_kill_switch(
        &mut self,
        call: &mut Call<impl EventSink>,
        session: Option<SessionId>,
        is_engaged: bool,
    ) -> Result<(), RejectReason> {
        let context = call.context;
        let sender = match context.authority {
            Authority::Client => KillSwitch::Client,
            _ => KillSwitch::Firm,
        };
        let mut control = self.store.market.get_control((context.client, session));
        if is_engaged {
            control.kill_switch = control.kill_switch.max(sender);
            control.removal.get_or_insert(CancelReason::KillSwitch);
        } else {
            require(control.kill_switch <= sender, RejectReason::NotAuthorized)?;
            control.kill_switch = KillSwitch::Released;
        }

        self.store_control(context, session, control)?;
        call.emit_event(Audience::Client(context.client), || EventKind::KillSwitch {
            session,
            is_engaged,
        });
        if is_engaged {
            self.begin_removal(call, session);
        }
        Ok(())
    }

    /// The limit spares a whole client's control, so that leases cannot keep its kill switch from working.
    fn store_control(
        &mut self,
        context: &Context,
        session: Option<SessionId>,
        control: Control,
    ) -> Result<(), RejectReason> {
        let market = &self.store.market;
        let scope = (context.client, session);
        require(
            market.control_counts[context.firm.to_index()] < CONTROLS_PER_FIRM_MAX
                || session.is_none()
                || control.is_unused()
                || market.controls.contains_key(&scope),
            RejectReason::ControlLimit,
        )?;

        let firm = context.firm;
        self.change_market(MarketChange::Control(scope, Control { firm, ..control }));
        Ok(())
    }

    /// Removes as many orders as a mass cancel. The next batches remove the rest.
    pub(super) fn begin_removal(
        &mut self,
        call: &mut Call<impl EventSink>,
        session: Option<SessionId>,
    ) {
        let scope = (call.context.client, session);
        let removed_count = self.remove_scope_orders(call, scope, MASS_CANCEL_ORDERS_MAX);
        self.work_units += 2 * removed_count as u64;
    }

    fn set_drop_copy(
        &mut self,
        call: &mut Call<impl EventSink>,
        is_enabled: bool,
    ) -> Result<(), RejectReason> {
        let context = call.context;
        let drop_copies = self.store.market.iter_drop_copies(context.firm);
        let other_copies = Vec::from_iter(drop_copies.filter(|other| *other != context.client));
        require(
            other_copies.len() < DROP_COPIES_PER_FIRM_MAX || !is_enabled,
            RejectReason::DropCopyLimit,
        )?;
        let was_enabled = (self.store.market.drop_copies).contains(&(context.firm, context.client));
        if was_enabled != is_enabled && context.rules_version >= RulesVersion::V4 {
            call.emit_event(Audience::Client(context.client), || {
                EventKind::DropCopyStatus {
                    is_enabled,
                    other_copies,
                }
            });
        }
        if !is_enabled {
            self.record_copy_end(context.firm, context.client);
        }
        self.change_market(MarketChange::DropCopy(
            context.firm,
            context.client,
            is_enabled,
        ));
        Ok(())
    }

    /// Removes the rules, the drop copy and the kill switches of a revoked client. Its leases still lapse.
    pub(crate) fn release_client_controls(&mut self, firm: ReplicaId, client: ClientId) {
        self.change_market(MarketChange::ClientRules(client, None));
        self.change_market(MarketChange::DropCopy(firm, client, false));

        let scopes = (client, None)..=(client, Some(SessionId(u32::MAX)));
        for scope in Vec::from_iter(self.store.market.blocked_scopes.range(scopes).copied()) {
            let control = Control {
                kill_switch: KillSwitch::Released,
                ..self.store.market.get_control(scope)
            };
            self.change_market(MarketChange::Control(scope, control));
        }
    }
}

impl From<MarketRules> for super::Market {
    fn from(rules: MarketRules) -> Self {
        let mut market = Self::default();
        market.apply_change(MarketChange::Rules(Box::new(rules)));
        market
    }
}
