//! The replicated state of the venue, apart from orders. Every change returns its inverse, for the undo log.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use kestrel_protocol::cluster::REPLICA_COUNT_MAX;
use kestrel_protocol::codec::{self, DecodeError};
use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion, SessionId, Timestamp};
use serde::{Deserialize, Serialize};

use super::bands::BandHistory;
use super::expiries::ExpiryCutoff;
use super::skip_index::SkipIndex;
use super::symbol_sets::{SymbolSet, SymbolSets};
use super::trading_dates::PastDates;
use crate::store::Owner;
use crate::{
    CancelReason, ClientRules, KillSwitch, MarketRules, MarketStatus, Price, Symbol, SymbolRules,
};

/// One session, or all sessions of a client.
pub type Scope = (ClientId, Option<SessionId>);

/// Returns the scopes that contain `owner`.
pub fn list_scopes(owner: Owner) -> [Scope; 2] {
    [(owner.client, None), (owner.client, Some(owner.session))]
}

/// What `MarketOperation::BeginLeaseEnding` has made of a lease.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseEnding {
    KeepsOrders,
    CancelsOrders,
}

/// What restricts the orders of one [`Scope`].
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Control {
    pub firm: ReplicaId,
    pub kill_switch: KillSwitch,
    /// The value of [`Clock::elapsed_us`] at which the lease lapses.
    pub lease_deadline_us: Option<u64>,
    /// Set while the scope's orders await removal.
    pub removal: Option<CancelReason>,
    /// It is set only together with `lease_deadline_us`. Snapshots hold it apart, from rules version 4 on.
    #[serde(skip)]
    pub lease_ending: Option<LeaseEnding>,
}

impl Control {
    pub fn is_unused(&self) -> bool {
        self.lease_deadline_us.is_none() && !self.is_blocking()
    }

    fn is_blocking(&self) -> bool {
        self.kill_switch != KillSwitch::Released
            || self.removal.is_some()
            || self.lease_ending == Some(LeaseEnding::CancelsOrders)
    }

    pub fn is_armed(&self) -> bool {
        self.lease_deadline_us.is_some() && self.lease_ending.is_none()
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Clock {
    /// The timestamp of the current batch.
    pub timestamp: Timestamp,
    /// Batch time without its outages and steps.
    pub elapsed_us: u64,
    /// No lease lapses while `elapsed_us` is below it.
    pub grace_end_us: u64,
    pub lease_timeout_min_us: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SymbolState {
    pub rules: Option<SymbolRules>,
    pub reference_price: Option<Price>,
}

pub enum MarketChange {
    Rules(Box<MarketRules>),
    Status(MarketStatus),
    Clock(Clock),
    ExpiryCutoff(ExpiryCutoff),
    PastDates(Option<PastDates>),
    Symbol(Symbol, SymbolState),
    BandHistory(Symbol, BandHistory),
    ClientRules(ClientId, Option<ClientRules>),
    DropCopy(ReplicaId, ClientId, bool),
    FormerCopyFirms(u32),
    /// Adds a symbol to a set, or with `false` removes it.
    Membership(SymbolSet, Symbol, bool),
    Control(Scope, Control),
}

pub struct Market {
    /// False if no rule here can affect a `gtc`, `ioc` or `fok` order.
    pub needs_checks: bool,
    /// False if no order awaits removal. It may be true although none does.
    pub may_have_backlog: bool,
    pub skip_index: SkipIndex,
    pub rules: MarketRules,
    pub status: MarketStatus,
    pub clock: Clock,
    pub expiry_cutoff: ExpiryCutoff,
    /// `None` until the status is first computed under rules version 4.
    pub past_dates: Option<PastDates>,
    symbols: HashMap<Symbol, SymbolState>,
    /// Only a symbol with a reference price has an entry.
    band_histories: HashMap<Symbol, BandHistory>,
    client_rules: HashMap<ClientId, ClientRules>,
    pub drop_copies: BTreeSet<(ReplicaId, ClientId)>,
    /// One bit for each firm that may have had a drop copy gateway whose copies have ended.
    pub former_copy_firms: u32,
    pub symbol_sets: SymbolSets,
    pub controls: BTreeMap<Scope, Control>,

    // Indexes of `controls`.
    pub lease_deadlines: BTreeSet<(u64, Scope)>,
    pub removals: BTreeMap<Scope, CancelReason>,
    pub firm_removals: BTreeSet<(ReplicaId, Scope)>,
    pub blocked_scopes: BTreeSet<Scope>,
    pub control_counts: [u32; REPLICA_COUNT_MAX],
}

impl Default for Market {
    fn default() -> Self {
        Self {
            needs_checks: false,
            may_have_backlog: false,
            skip_index: SkipIndex::default(),
            rules: MarketRules::default(),
            status: MarketStatus::INITIAL,
            clock: Clock::default(),
            expiry_cutoff: ExpiryCutoff::default(),
            past_dates: None,
            symbols: HashMap::default(),
            band_histories: HashMap::default(),
            client_rules: HashMap::default(),
            drop_copies: BTreeSet::new(),
            former_copy_firms: 0,
            symbol_sets: SymbolSets::default(),
            controls: BTreeMap::new(),
            lease_deadlines: BTreeSet::new(),
            removals: BTreeMap::new(),
            firm_removals: BTreeSet::new(),
            blocked_scopes: BTreeSet::new(),
            control_counts: [0; _],
        }
    }
}

/// The encoded form of a [`Market`].
#[derive(Serialize, Deserialize)]
struct Image {
    rules: MarketRules,
    status: MarketStatus,
    clock: Clock,
    symbols: BTreeMap<Symbol, SymbolState>,
    client_rules: BTreeMap<ClientId, ClientRules>,
    drop_copies: BTreeSet<(ReplicaId, ClientId)>,
    controls: BTreeMap<Scope, Control>,
}

impl Market {
    pub fn get_symbol(&self, symbol: Symbol) -> SymbolState {
        self.symbols.get(&symbol).copied().unwrap_or_default()
    }

    /// Returns the number of symbols with their own rules or a reference price.
    pub fn get_symbol_count(&self) -> usize {
        self.symbols.len()
    }

    /// Returns the rules that apply to `symbol`, and its reference price.
    pub fn get_band(&self, symbol: Symbol) -> (SymbolRules, Option<Price>) {
        let state = self.get_symbol(symbol);
        (
            state.rules.unwrap_or(self.rules.symbols),
            state.reference_price,
        )
    }

    pub fn get_band_history(&self, symbol: Symbol) -> BandHistory {
        self.band_histories
            .get(&symbol)
            .copied()
            .unwrap_or_default()
    }

    pub fn get_client_rules(&self, client: ClientId) -> ClientRules {
        *self
            .client_rules
            .get(&client)
            .unwrap_or(&self.rules.clients)
    }

    pub fn get_control(&self, scope: Scope) -> Control {
        self.controls.get(&scope).copied().unwrap_or_default()
    }

    pub fn iter_drop_copies(&self, firm: ReplicaId) -> impl Iterator<Item = ClientId> {
        let keys = (firm, ClientId(0))..=(firm, ClientId(u32::MAX));
        self.drop_copies.range(keys).map(|&(_, client)| client)
    }

    /// Returns the change that reverts `change`.
    pub fn apply_change(&mut self, change: MarketChange) -> MarketChange {
        use std::mem::replace;

        let inverse = match change {
            MarketChange::Rules(rules) => {
                MarketChange::Rules(Box::new(replace(&mut self.rules, *rules)))
            }
            MarketChange::Status(status) => MarketChange::Status(replace(&mut self.status, status)),
            MarketChange::Clock(clock) => MarketChange::Clock(replace(&mut self.clock, clock)),
            MarketChange::ExpiryCutoff(cutoff) => {
                MarketChange::ExpiryCutoff(replace(&mut self.expiry_cutoff, cutoff))
            }
            MarketChange::PastDates(dates) => {
                MarketChange::PastDates(replace(&mut self.past_dates, dates))
            }
            MarketChange::Symbol(symbol, state) => {
                let previous = if state == SymbolState::default() {
                    self.symbols.remove(&symbol)
                } else {
                    self.symbols.insert(symbol, state)
                };
                MarketChange::Symbol(symbol, previous.unwrap_or_default())
            }
            MarketChange::BandHistory(symbol, history) => {
                let previous = if history == BandHistory::default() {
                    self.band_histories.remove(&symbol)
                } else {
                    self.band_histories.insert(symbol, history)
                };
                MarketChange::BandHistory(symbol, previous.unwrap_or_default())
            }
            MarketChange::ClientRules(client, rules) => {
                let previous = self.client_rules.remove(&client);
                self.client_rules.extend(rules.map(|rules| (client, rules)));
                MarketChange::ClientRules(client, previous)
            }
            MarketChange::DropCopy(firm, client, is_enabled) => {
                let was_enabled = self.drop_copies.remove(&(firm, client));
                self.drop_copies
                    .extend(is_enabled.then_some((firm, client)));
                MarketChange::DropCopy(firm, client, was_enabled)
            }
            MarketChange::FormerCopyFirms(firms) => {
                MarketChange::FormerCopyFirms(replace(&mut self.former_copy_firms, firms))
            }
            MarketChange::Membership(set, symbol, is_member) => {
                let symbols = &mut self.symbol_sets[set as usize];
                let was_member = symbols.remove(&symbol);
                symbols.extend(is_member.then_some(symbol));
                MarketChange::Membership(set, symbol, was_member)
            }
            MarketChange::Control(scope, control) => {
                MarketChange::Control(scope, self.replace_control(scope, control))
            }
        };

        self.needs_checks = !self.status.is_open
            || self.status.is_halted
            || self.rules.symbols != SymbolRules::default()
            || self.rules.clients != ClientRules::default()
            || !self.symbols.is_empty()
            || !self.client_rules.is_empty()
            || !self.drop_copies.is_empty()
            || !self.blocked_scopes.is_empty();
        inverse
    }

    fn replace_control(&mut self, scope: Scope, control: Control) -> Control {
        let previous = self.controls.remove(&scope);
        if let Some(previous) = previous {
            self.control_counts[previous.firm.to_index()] -= 1;
            self.removals.remove(&scope);
            self.firm_removals.remove(&(previous.firm, scope));
            self.blocked_scopes.remove(&scope);
            if let Some(deadline_us) = previous.lease_deadline_us {
                self.lease_deadlines.remove(&(deadline_us, scope));
            }
        }

        if !control.is_unused() {
            self.controls.insert(scope, control);
            self.control_counts[control.firm.to_index()] += 1;
            self.removals
                .extend(control.removal.map(|reason| (scope, reason)));
            self.firm_removals
                .extend(control.removal.map(|_| (control.firm, scope)));
            self.blocked_scopes
                .extend(control.is_blocking().then_some(scope));
            let deadline = control
                .lease_deadline_us
                .map(|deadline_us| (deadline_us, scope));
            self.lease_deadlines.extend(deadline);
        }
        previous.unwrap_or_default()
    }

    pub fn write_snapshot(&self, version: RulesVersion, output: &mut Vec<u8>) {
        // Collecting into ordered maps removes the hash order.
        let image = Image {
            rules: self.rules.clone(),
            status: self.status,
            clock: self.clock,
            symbols: BTreeMap::from_iter(self.symbols.clone()),
            client_rules: BTreeMap::from_iter(self.client_rules.clone()),
            drop_copies: self.drop_copies.clone(),
            controls: self.controls.clone(),
        };
        codec::encode_into(&image, output);
        if version >= RulesVersion::V3 {
            codec::encode_into(&BTreeMap::from_iter(&self.band_histories), output);
            let has_cutoff = self.expiry_cutoff != ExpiryCutoff::default();
            codec::encode_into(&has_cutoff.then_some(self.expiry_cutoff), output);
        }
        if version >= RulesVersion::V4 {
            codec::encode_into(&self.past_dates, output);
            codec::encode_into(&(self.former_copy_firms, &self.symbol_sets), output);
            let controls = self.controls.iter();
            let endings =
                controls.filter_map(|(scope, control)| Some((scope, control.lease_ending?)));
            codec::encode_into(&BTreeMap::from_iter(endings), output);
        }
    }

    pub fn read_snapshot(version: RulesVersion, input: &mut &[u8]) -> Result<Self, DecodeError> {
        let image: Image = codec::decode_prefix(input)?;
        image.rules.validate().map_err(DecodeError::Invalid)?;
        for rules in image.symbols.values().filter_map(|state| state.rules) {
            rules.validate().map_err(DecodeError::Invalid)?;
        }

        let mut market = Self {
            may_have_backlog: true,
            status: image.status,
            clock: image.clock,
            symbols: HashMap::from_iter(image.symbols),
            client_rules: HashMap::from_iter(image.client_rules),
            drop_copies: image.drop_copies,
            ..Self::default()
        };
        for (scope, control) in image.controls {
            if control.firm.to_index() >= REPLICA_COUNT_MAX {
                return Err(DecodeError::Invalid("a control's firm is out of range"));
            }
            market.replace_control(scope, control);
        }
        if version >= RulesVersion::V3 {
            let histories: BTreeMap<Symbol, BandHistory> = codec::decode_prefix(input)?;
            market.band_histories = HashMap::from_iter(histories);
            market.expiry_cutoff = codec::decode_prefix::<Option<_>>(input)?.unwrap_or_default();
        }
        if version >= RulesVersion::V4 {
            market.past_dates = codec::decode_prefix(input)?;
            (market.former_copy_firms, market.symbol_sets) = codec::decode_prefix(input)?;
            for (scope, ending) in codec::decode_prefix::<BTreeMap<Scope, LeaseEnding>>(input)? {
                let mut control = market.get_control(scope);
                control.lease_ending = control.lease_deadline_us.and(Some(ending));
                market.replace_control(scope, control);
            }
        }
        market.apply_change(MarketChange::Rules(Box::new(image.rules)));
        Ok(market)
    }
}
