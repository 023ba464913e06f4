//! The Kestrel protocol without I/O, clocks, threads or an order book.
//!
//! The server and the simulator drive the same state machines. Time is an argument, and every effect goes
//! through a trait or a return value. Comments cite the numbered rules of `docs/protocol.md`.

#![deny(clippy::float_arithmetic, clippy::iter_over_hash_type)]

pub mod batch;
pub mod batch_tree;
pub mod checkpoint;
pub mod client;
pub mod cluster;
pub mod codec;
pub mod crypto;
pub mod directory;
pub mod engine;
pub mod envelope;
pub mod environment;
pub mod gate;
pub mod ids;
pub mod message;
pub mod quota;
pub mod recent_runs;
pub mod record;
pub mod replay;
pub mod replica;
pub mod request;
pub mod signed;
pub mod state_machine;
pub mod status;
pub mod stream;
pub mod varint;
mod weak_keys;
