//! The operations on the venue's rules and on a client's controls, and their results.

use kestrel_protocol::ids::{SessionId, Timestamp};
use kestrel_protocol::state_machine::Authority;
use serde::{Deserialize, Serialize};

use crate::{
    ClientLimits, ClientRules, Date, ExtendedOperation, MarketRules, Price, RuleChange, Schedule,
    Symbol, SymbolRules,
};

/// Sessions and clients of one firm that have a lease, an engaged kill switch or orders that await removal.
pub const CONTROLS_PER_FIRM_MAX: u32 = 65_536;
/// One hour. It keeps a revoked client from holding its firm's controls for ever.
pub const LEASE_TIMEOUT_MAX_US: u64 = 3600 * 1_000_000;
/// Drop copy clients of one firm. Each gets its own copy of the firm's events.
pub const DROP_COPIES_PER_FIRM_MAX: usize = 4;
/// Symbols in one page. A page of the largest values fits in `RESULT_BYTES_MAX`.
pub const SYMBOL_PAGE_SIZE: usize = 24;
/// Sessions in one page. A page of the largest values fits in `RESULT_BYTES_MAX`.
pub const SESSION_PAGE_SIZE: usize = 64;

/// The result is `Applied` unless the variant names another. The client is `Context::client`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MarketOperation {
    /// Returns [`MarketInfo`].
    GetMarket,
    /// Returns one page of the listed symbols in ascending order, from `start` on.
    ListSymbols {
        start: Option<Symbol>,
    },
    /// Returns [`ClientInfo`].
    GetClient,
    /// Returns one page of the client's sessions that have orders, a lease or a kill switch, from `start` on.
    ListSessions {
        start: SessionId,
    },
    /// Arms or renews cancel on disconnect. The book lowers `timeout_us` to [`LEASE_TIMEOUT_MAX_US`], and raises it to
    /// [`crate::compute_lease_timeout_min_us`].
    RenewSessionLease {
        session: SessionId,
        timeout_us: u64,
    },
    /// Disarms cancel on disconnect. `cancels_orders` cancels the session's orders, even if it had no lease.
    EndSessionLease {
        session: SessionId,
        cancels_orders: bool,
    },
    /// Cancels the orders of one session or of the client, and refuses new ones until it is released. Only the firm
    /// can release a switch that the firm has engaged.
    SetKillSwitch {
        session: Option<SessionId>,
        is_engaged: bool,
    },
    /// `Authority::Firm`. `None` restores the venue's default. Resting orders stay.
    SetClientRules(Option<ClientRules>),
    /// `Authority::Firm`: the client may enter no order, and receives a copy of the orders and fills of its firm.
    SetDropCopy(bool),
    /// This and the following variants through `ChangeRules` need `Authority::Quorum`.
    SetSchedule(Schedule),
    /// It also forgets the holidays that are more than a week old.
    SetHoliday {
        date: Date,
        is_holiday: bool,
    },
    /// Halts or resumes all symbols. It leaves the halts of single symbols as they are.
    SetMarketHalt(bool),
    SetDefaultSymbolRules(SymbolRules),
    SetDefaultClientRules(ClientRules),
    /// `None` restores the venue's default. Resting orders stay.
    SetSymbolRules {
        symbol: Symbol,
        rules: Option<SymbolRules>,
    },
    /// Moves the centre of the symbol's band. Trades move it on from there.
    SetReferencePrice {
        symbol: Symbol,
        price: Price,
    },
    /// Changes only the settings that it names. It needs rules version 4.
    ChangeRules(RuleChange),
    /// Like `RenewSessionLease`, but it is refused with `LeaseLapsed` unless the lease is armed. So a request that was delayed
    /// in the network cannot arm the lease of a process that has died. It needs rules version 4.
    ExtendSessionLease {
        session: SessionId,
        timeout_us: u64,
    },
    /// Like `RenewSessionLease`, but a lease that is armed keeps its deadline. It needs rules version 4.
    ArmSessionLease {
        session: SessionId,
        timeout_us: u64,
    },
    /// Has the effect of `EndSessionLease` also on the session's orders that are still in flight, until that operation, an
    /// arming or a lapse. With `cancels_orders` the book refuses every new order meanwhile. Without it, `needs_lease` refuses
    /// none, and the lapse cancels none. `ExtendSessionLease` delays that lapse. It needs rules version 4.
    BeginLeaseEnding {
        session: SessionId,
        cancels_orders: bool,
    },
}

impl MarketOperation {
    /// Returns the bytes to submit.
    pub fn encode(&self) -> Vec<u8> {
        ExtendedOperation::Market(self.clone()).encode()
    }

    pub(crate) fn is_allowed(&self, authority: Authority) -> bool {
        match self {
            Self::GetMarket
            | Self::ListSymbols { .. }
            | Self::GetClient
            | Self::ListSessions { .. }
            | Self::SetKillSwitch { .. } => authority != Authority::Quorum,
            Self::RenewSessionLease { .. }
            | Self::ExtendSessionLease { .. }
            | Self::ArmSessionLease { .. }
            | Self::BeginLeaseEnding { .. }
            | Self::EndSessionLease { .. } => authority == Authority::Client,
            Self::SetClientRules(_) | Self::SetDropCopy(_) => {
                matches!(authority, Authority::Firm(_))
            }
            _ => authority == Authority::Quorum,
        }
    }
}

/// The phase of the venue. It accepts orders while `is_open` and not `is_halted`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarketStatus {
    pub is_open: bool,
    pub is_halted: bool,
    /// The current trading day, or the next one while the venue is closed.
    pub trading_date: Date,
    pub opens_at: Timestamp,
    pub closes_at: Timestamp,
}

impl MarketStatus {
    /// The status before the first batch under rules version 2.
    pub const INITIAL: Self = Self {
        is_open: true,
        is_halted: false,
        trading_date: Date(0),
        opens_at: Timestamp(0),
        closes_at: Timestamp(0),
    };
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarketInfo {
    pub status: MarketStatus,
    pub rules: MarketRules,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SymbolInfo {
    pub symbol: Symbol,
    pub is_halted: bool,
    /// Its own, or the venue's default.
    pub rules: SymbolRules,
    pub has_own_rules: bool,
    /// The centre of its band.
    pub reference_price: Option<Price>,
}

/// Who has engaged a kill switch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KillSwitch {
    #[default]
    Released,
    Client,
    Firm,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientInfo {
    pub limits: ClientLimits,
    pub rules: ClientRules,
    pub order_count: u32,
    pub kill_switch: KillSwitch,
    pub is_drop_copy: bool,
    /// Whether a gateway may have served the firm's copies under another key, or before this key's current copies began.
    /// Only a drop copy client can have it set, from rules version 4 on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    #[serde(deserialize_with = "crate::event::read_appended_field")]
    pub has_other_copy_gateway: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionInfo {
    pub session: SessionId,
    pub order_count: u32,
    pub kill_switch: KillSwitch,
    pub has_lease: bool,
}
