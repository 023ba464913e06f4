//! The client library of Kestrel.
//!
//! [`Client`] is the async interface: it owns one background thread, and gives each request a future. [`Driver`] is
//! the bulk interface: the caller's thread does the I/O for any number of clients, and receives completions through a
//! callback. `docs/client.md` describes both, and `examples/trade.rs` is a complete program.

#![warn(missing_docs)]

/// Compiles the program on the manual's page. Its other blocks are fragments, marked `ignore`.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/client.md")]
struct ManualPage;

mod background;
mod barrier;
mod client;
mod connection;
mod decryption;
mod depth;
mod dial_limiter;
mod driver;
mod endpoints;
mod error;
mod failover;
mod label_index;
mod labels;
mod lease;
mod mass_cancel;
mod mismatch;
mod opening;
mod operation;
mod paging;
mod protected_orders;
mod response;
mod results;
mod route;
mod session;
mod shared_links;
mod status;
mod stream;
mod subscriptions;
mod tasks;

pub use client::{Client, Options};
pub use depth::{DepthError, DepthFeed};
pub use driver::{Driver, Waker};
pub use endpoints::Endpoints;
pub use error::{Error, NotSent, Rejection, UnknownCause};
pub use kestrel_labels::LabelCipher;
pub use kestrel_protocol::client::{
    Acknowledgement, Command, Completion, Event, Path, Receipt, RequestOptions, Statistics,
    SubmitError, Tuning,
};
pub use kestrel_protocol::ids::{ClientId, RequestNumber, SessionId};
pub use kestrel_protocol::message::client::Overload;
pub use kestrel_protocol::quota::ReachedLimit;
pub use kestrel_protocol::request::SessionError;
pub use kestrel_protocol::stream::{Cursor, Start, StreamError, StreamEvent, Topic, Update};
pub use lease::{LeaseLoss, SessionLease};
pub use operation::{Operation, RawOperation};
pub use response::Response;
pub use session::{Pending, Session};
pub use status::query_status;
pub use stream::EventStream;
pub use subscriptions::{SubscriptionHandle, Subscriptions};
