//! The deterministic matching engine and the types that clients exchange with it.
//!
//! Operations, results, events and the configuration use [`kestrel_protocol::codec`]. `docs/trading.md` has the
//! matching rules.

#![deny(clippy::float_arithmetic, clippy::iter_over_hash_type)]

mod accounts;
mod annotations;
mod book;
mod calendar;
mod cancels;
mod configuration;
mod csv_field;
mod cursors;
mod depth_lister;
mod encoding;
mod event;
mod fill_or_kill;
mod firm_counts;
mod labels;
mod leases;
mod listing;
mod market;
mod matching;
mod operation;
mod prefetch;
mod queries;
mod quotas;
mod replaces;
mod request;
mod result;
mod roles;
mod session_names;
mod snapshot;
mod snapshot_scan;
mod spans;
mod store;
mod summaries;
mod tag;
mod tagged;
mod time_in_force;
mod transfers;
mod undo;
mod update;
mod values;
pub mod work;

pub use book::Book;
pub use calendar::{
    Date, HOLIDAYS_MAX, Schedule, TIME_ZONE_BYTES_MAX, TimeOfDay, TradingDay, Weekday,
    check_offset_sign, format_timestamp, parse_timestamp,
};
pub use configuration::{BookConfiguration, ClientLimits};
pub use csv_field::escape_formula;
pub use cursors::{FIRST_CURSOR, OrderCursor};
pub use depth_lister::DepthLister;
pub use event::{
    CancelReason, Cancellation, CopiedChange, CopiedOrder, DepthUpdate, DropCopy, Event, EventKind,
    Execution, Liquidity, Trade, TradeId,
};
pub use labels::{LabelError, OrderLabels};
pub use listing::{
    LISTED_ANNOTATION_BYTES, LISTED_EXPIRY_BYTES, LISTED_ORDER_BYTES, ListedOrder, OrderLister,
    PAGE_BYTES_MAX, PAGE_STARTS_MAX, UnexpectedResult,
};
pub use market::{
    BAND_INTERVAL_US, BLOCKAGE_LIFETIME_US, BLOCKED_DURATION_MAX_US, CLOCK_STEP_GRACE_US,
    CONTROLS_PER_FIRM_MAX, ClientInfo, ClientRules, DROP_COPIES_PER_FIRM_MAX, KillSwitch,
    LEASE_TIMEOUT_MAX_US, MarketInfo, MarketOperation, MarketRules, MarketStatus, OUTAGE_GAP_US,
    PastPeriod, REACHABLE_SCAN_ORDERS_MAX, REFERENCE_NOTIONAL_MIN, REFERENCE_QUANTITY_MIN,
    REMEMBERED_SYMBOLS_MAX, RuleChange, SESSION_PAGE_SIZE, SYMBOL_PAGE_SIZE, SessionInfo,
    SymbolInfo, SymbolRules, compute_lease_timeout_min_us, compute_removal_budget,
};
pub use operation::{
    DEPTH_PAGE_LEVELS, FOK_SCAN_ORDERS_MAX, MASS_CANCEL_ORDERS_MAX, NewOrder, ORDER_PAGE_SIZE,
    Operation, Replacement,
};
pub use prefetch::PreparedOperation;
pub use request::{
    DROP_COPY_NOTES_MAX, ExtendedOperation, Lease, NOTES_PER_FIRM_MAX, Request,
    TAGGED_ORDERS_PER_FIRM_MAX, TaggedOperation,
};
pub use result::{Depth, DepthLevel, OperationResult, OrderResult, RejectReason, RestingOrder};
pub use session_names::{NameClaim, SESSION_NAMES_PER_FIRM_MAX, SessionName};
pub use summaries::OrderSummary;
pub use tag::{ClientTag, TagTooLong};
pub use time_in_force::TimeInForce;
pub use transfers::{create_transfer_note, parse_transfer_note};
pub use update::{
    Annotation, CancelCause, OrderChange, OrderState, OrderUpdate, RESULT_UPDATES_MAX, TaggedOrder,
    TaggedResult,
};
pub use values::{ClientOrderId, ParseError, Price, Quantity, SelfTradePrevention, Side, Symbol};
