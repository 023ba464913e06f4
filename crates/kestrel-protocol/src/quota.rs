//! Bounds on what one firm, or one of its clients, makes every replica hold or store.

use std::fmt;
use std::ops::{Index, IndexMut};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::cluster::{DEVELOPMENT_NAME, Genesis};
use crate::envelope::ENVELOPE_BYTES_MAX;
use crate::ids::{ClientId, ReplicaId, RulesVersion};
use crate::state_machine::STALL_WORK_UNITS;

/// A quota that is never reached. It is the largest TOML integer.
pub const UNLIMITED: u64 = i64::MAX as u64;

/// What a quota bounds. The order of the variants is part of the stored formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resource {
    /// Clients that are not revoked, without the firm's own key. It applies to firms only.
    Clients,
    Sessions,
    /// Unacknowledged results.
    CachedResults,
    /// Bytes of those results and of their operations.
    CachedResultBytes,
    /// Bytes of envelopes that are ordered per second. The engine holds this quota, and the replica enforces it.
    LogBytesPerSecond,
    /// The state machine counts and enforces this and the following resources.
    RestingOrders,
    /// Price levels at which the firm has an order. It applies to firms only.
    PriceLevels,
    /// Symbols in which the firm has an order. It applies to firms only.
    Symbols,
    /// Bytes of the tags of resting orders, and of notes.
    TagBytes,
    /// Resting orders that one incoming order may trade with or cancel.
    FillsPerOrder,
}

impl Resource {
    pub const ALL: [Self; 10] = [
        Self::Clients,
        Self::Sessions,
        Self::CachedResults,
        Self::CachedResultBytes,
        Self::LogBytesPerSecond,
        Self::RestingOrders,
        Self::PriceLevels,
        Self::Symbols,
        Self::TagBytes,
        Self::FillsPerOrder,
    ];

    /// Returns whether a firm can set this quota for one client. A client's resting orders bound its levels and symbols.
    pub const fn applies_to_clients(self) -> bool {
        !matches!(self, Self::Clients | Self::PriceLevels | Self::Symbols)
    }

    /// Returns the name of the field of [`Quotas`], which is also the name in `cluster.toml`.
    pub const fn get_name(self) -> &'static str {
        match self {
            Self::Clients => "clients",
            Self::Sessions => "sessions",
            Self::CachedResults => "cached_results",
            Self::CachedResultBytes => "cached_result_bytes",
            Self::LogBytesPerSecond => "log_bytes_per_second",
            Self::RestingOrders => "resting_orders",
            Self::PriceLevels => "price_levels",
            Self::Symbols => "symbols",
            Self::TagBytes => "tag_bytes",
            Self::FillsPerOrder => "fills_per_order",
        }
    }

    /// Checks that `value` is a valid quota. Below one envelope per second, nobody could cancel or restore the quota.
    pub fn check_quota(self, value: u64) -> Result<(), InvalidQuota> {
        let minimum = match self {
            Self::LogBytesPerSecond => ENVELOPE_BYTES_MAX as u64,
            Self::FillsPerOrder => 1,
            _ => 0,
        };
        if (minimum..=UNLIMITED).contains(&value) {
            return Ok(());
        }
        Err(InvalidQuota {
            resource: self,
            value,
            minimum,
        })
    }
}

impl fmt::Display for Resource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.get_name())
    }
}

impl FromStr for Resource {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let resource = Self::ALL
            .into_iter()
            .find(|resource| resource.get_name() == name);
        resource.ok_or_else(|| {
            let names = Self::ALL.map(Self::get_name).join(", ");
            format!("unknown quota {name:?}; expected one of {names}")
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("quota {resource} is {value}; expected {minimum} to {UNLIMITED}")]
pub struct InvalidQuota {
    pub resource: Resource,
    pub value: u64,
    pub minimum: u64,
}

/// One quota for each [`Resource`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quotas {
    pub clients: u64,
    pub sessions: u64,
    pub cached_results: u64,
    pub cached_result_bytes: u64,
    pub log_bytes_per_second: u64,
    pub resting_orders: u64,
    pub price_levels: u64,
    pub symbols: u64,
    pub tag_bytes: u64,
    pub fills_per_order: u64,
}

impl Quotas {
    /// The quotas of a client whose firm has set none and, before rules version 3, of a firm whose genesis names none.
    pub const UNLIMITED: Self = Self {
        clients: UNLIMITED,
        sessions: UNLIMITED,
        cached_results: UNLIMITED,
        cached_result_bytes: UNLIMITED,
        log_bytes_per_second: UNLIMITED,
        resting_orders: UNLIMITED,
        price_levels: UNLIMITED,
        symbols: UNLIMITED,
        tag_bytes: UNLIMITED,
        fills_per_order: UNLIMITED,
    };

    /// The quotas of a firm at a venue. `cached_results` exceeds the default `results_per_client_max` with its reserve, so
    /// that one client cannot exhaust it.
    pub const STANDARD: Self = Self {
        clients: 1024,
        sessions: 100_000,
        cached_results: 400_000,
        cached_result_bytes: 48 << 20,
        log_bytes_per_second: 8 << 20,
        resting_orders: 1_000_000,
        price_levels: 500_000,
        symbols: 1 << 15,
        tag_bytes: 64 << 20,
        fills_per_order: 1 << 14,
    };

    /// A firm's quotas in a development cluster, where one firm's keys may carry a whole benchmark. Seven firms'
    /// orders and symbols fit the book's default limits, so that no firm can fill the book for the others.
    pub const DEVELOPMENT: Self = Self {
        clients: 1 << 17,
        sessions: 1 << 21,
        cached_results: 1 << 23,
        cached_result_bytes: 1 << 30,
        log_bytes_per_second: 1 << 30,
        resting_orders: 7_000_000,
        price_levels: 7_000_000,
        symbols: 1 << 17,
        tag_bytes: 1 << 30,
        fills_per_order: UNLIMITED,
    };

    /// Returns the least quotas that rules version 3 gives the firms of a `genesis` without quotas: those of a new cluster
    /// of its kind. A development cluster has its name, or clients in its genesis. The two quotas that bound no memory stay
    /// unlimited, because the state does not record a firm's use of them.
    pub fn get_upgrade_defaults(genesis: &Genesis) -> Self {
        let quotas = if genesis.clients.is_empty() && genesis.name != DEVELOPMENT_NAME {
            Self::STANDARD
        } else {
            Self::DEVELOPMENT
        };
        Self {
            log_bytes_per_second: UNLIMITED,
            fills_per_order: UNLIMITED,
            ..quotas
        }
    }

    pub fn validate(&self) -> Result<(), InvalidQuota> {
        (Resource::ALL.into_iter()).try_for_each(|resource| resource.check_quota(self[resource]))
    }
}

impl Index<Resource> for Quotas {
    type Output = u64;

    #[inline(always)]
    fn index(&self, resource: Resource) -> &u64 {
        match resource {
            Resource::Clients => &self.clients,
            Resource::Sessions => &self.sessions,
            Resource::CachedResults => &self.cached_results,
            Resource::CachedResultBytes => &self.cached_result_bytes,
            Resource::LogBytesPerSecond => &self.log_bytes_per_second,
            Resource::RestingOrders => &self.resting_orders,
            Resource::PriceLevels => &self.price_levels,
            Resource::Symbols => &self.symbols,
            Resource::TagBytes => &self.tag_bytes,
            Resource::FillsPerOrder => &self.fills_per_order,
        }
    }
}

impl IndexMut<Resource> for Quotas {
    fn index_mut(&mut self, resource: Resource) -> &mut u64 {
        match resource {
            Resource::Clients => &mut self.clients,
            Resource::Sessions => &mut self.sessions,
            Resource::CachedResults => &mut self.cached_results,
            Resource::CachedResultBytes => &mut self.cached_result_bytes,
            Resource::LogBytesPerSecond => &mut self.log_bytes_per_second,
            Resource::RestingOrders => &mut self.resting_orders,
            Resource::PriceLevels => &mut self.price_levels,
            Resource::Symbols => &mut self.symbols,
            Resource::TagBytes => &mut self.tag_bytes,
            Resource::FillsPerOrder => &mut self.fills_per_order,
        }
    }
}

/// Whose quotas or usage are meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QuotaHolder {
    Firm(ReplicaId),
    Client(ReplicaId, ClientId),
}

/// What the state machine holds for a firm or a client. A client has 0 of a resource that applies to firms only.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookUsage {
    pub resting_orders: u64,
    pub price_levels: u64,
    pub symbols: u64,
    pub tag_bytes: u64,
}

impl BookUsage {
    /// The longest tag of the order book.
    const TAG_BYTES_MAX: u64 = 176;

    /// Returns the usage from which an upgrade to `version` derives default quotas. A gateway of release 0.1.0 gives its
    /// orders their tags only afterwards.
    pub fn add_upgrade_reserve(mut self, version: RulesVersion) -> Self {
        if version >= RulesVersion::V4 {
            self.tag_bytes += self.resting_orders * Self::TAG_BYTES_MAX;
        }
        self
    }

    /// Returns `None` for a resource that the state machine does not count.
    pub fn get_amount(&self, resource: Resource) -> Option<u64> {
        match resource {
            Resource::RestingOrders => Some(self.resting_orders),
            Resource::PriceLevels => Some(self.price_levels),
            Resource::Symbols => Some(self.symbols),
            Resource::TagBytes => Some(self.tag_bytes),
            _ => None,
        }
    }
}

/// What the engine holds for a firm or a client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub clients: u64,
    pub sessions: u64,
    pub cached_results: u64,
    pub cached_result_bytes: u64,
}

impl Usage {
    /// Returns `None` for a resource that the engine does not count.
    #[inline(always)]
    pub fn get_amount(&self, resource: Resource) -> Option<u64> {
        match resource {
            Resource::Clients => Some(self.clients),
            Resource::Sessions => Some(self.sessions),
            Resource::CachedResults => Some(self.cached_results),
            Resource::CachedResultBytes => Some(self.cached_result_bytes),
            _ => None,
        }
    }
}

/// The limit or quota that has blocked a request, with its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ReachedLimit {
    #[error(
        "the client has reached results_per_client_max ({0}); resume or close the sessions with unacknowledged results"
    )]
    ResultCount(u64),
    #[error(
        "the client has reached the {0} bytes that results_per_client_max allows; resume or close the sessions with unacknowledged results"
    )]
    ResultBytes(u64),
    #[error("the client has reached its quota {0} ({1}), which its firm sets")]
    ClientQuota(Resource, u64),
    #[error("the firm has reached its quota {0} ({1}), which a quorum of firms sets")]
    FirmQuota(Resource, u64),
    #[error(
        "the firm has exceeded its share of execution over 10 s with large sweeps; an order that could reach over {STALL_WORK_UNITS} orders is refused for another {0} ms"
    )]
    WorkShare(u64),
    #[error(
        "the firm has {0} sessions that renew leases, and closing all sessions of a client removes those of its dead processes"
    )]
    LeaseSessions(u64),
}
