//! The relay: an untrusted tier between many clients and the replicas.
//!
//! It holds one link to each replica and one to each client. On the way in, it merges all its clients' frames into
//! one packet per replica and interval. On the way out, it collects a client's replies until they complete a request,
//! and sends one result with the replicas' MACs. The client checks all of it, so a relay can delay or drop, and cannot
//! forge or complete. It can read what it forwards, so it proves to each client that the client's firm has certified it.

#![forbid(unsafe_code)]

mod answers;
mod bundle;
mod clients;
mod collector;
mod downstream;
mod metrics;
mod relay;
mod requests;
mod upstream;
mod writer;

pub use collector::ReplyCollector;
pub use metrics::RelayMetrics;
pub use relay::{Relay, RelayOptions, RelayStatistics};
