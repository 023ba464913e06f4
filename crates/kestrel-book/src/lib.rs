//! The deterministic matching engine and the types that clients exchange with it.
//!
//! Operations, results, events and the configuration use [`kestrel_protocol::codec`]. `docs/trading.md` has the
//! matching rules.

#![deny(clippy::float_arithmetic, clippy::iter_over_hash_type)]

mod book;
mod configuration;
mod csv_field;
mod encoding;
mod event;
mod matching;
mod operation;
mod prefetch;
mod queries;
mod result;
mod snapshot;
mod spans;
mod store;
mod undo;
mod values;

pub use book::Book;
pub use configuration::{BookConfiguration, ClientLimits};
pub use event::{
    CancelReason, Cancellation, DepthUpdate, Event, EventKind, Execution, Liquidity, Trade,
};
pub use operation::{
    DEPTH_PAGE_LEVELS, FOK_SCAN_ORDERS_MAX, MASS_CANCEL_ORDERS_MAX, NewOrder, ORDER_PAGE_SIZE,
    Operation, Replacement,
};
pub use prefetch::PreparedOperation;
pub use result::{Depth, DepthLevel, OperationResult, OrderResult, RejectReason, RestingOrder};
pub use values::{
    ClientOrderId, ParseError, Price, Quantity, SelfTradePrevention, Side, Symbol, TimeInForce,
};
