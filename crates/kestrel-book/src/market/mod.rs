//! The trading day and the protections. `journal/trading-day.md` gives the reasons for the design.

mod administration;
mod bands;
mod batch;
mod capacity;
mod drop_copy;
mod ended;
mod expiries;
mod makers;
mod operation;
mod protection;
mod queries;
mod reachable;
mod removal;
mod rule_changes;
mod rules;
mod skip_index;
mod state;
mod symbol_sets;
mod trading_dates;

pub use self::symbol_sets::{REMEMBERED_SYMBOLS_MAX, SymbolSet};
pub(crate) use bands::is_significant_fill;
pub use bands::{
    BAND_INTERVAL_US, BLOCKAGE_LIFETIME_US, BLOCKED_DURATION_MAX_US, REFERENCE_NOTIONAL_MIN,
    REFERENCE_QUANTITY_MIN,
};
pub use batch::{CLOCK_STEP_GRACE_US, OUTAGE_GAP_US, compute_lease_timeout_min_us};
pub(crate) use ended::{EndedTotals, Ending};
pub(crate) use expiries::{Expiries, Expiry, ExpiryListKey};
pub use operation::{
    CONTROLS_PER_FIRM_MAX, ClientInfo, DROP_COPIES_PER_FIRM_MAX, KillSwitch, LEASE_TIMEOUT_MAX_US,
    MarketInfo, MarketOperation, MarketStatus, SESSION_PAGE_SIZE, SYMBOL_PAGE_SIZE, SessionInfo,
    SymbolInfo,
};
pub use reachable::REACHABLE_SCAN_ORDERS_MAX;
pub use removal::compute_removal_budget;
pub use rule_changes::RuleChange;
pub use rules::{ClientRules, MarketRules, SymbolRules};
pub(crate) use state::{Market, MarketChange, list_scopes};
pub use trading_dates::PastPeriod;
