//! A replica's state machine, the [`node::Node`], without I/O, clocks or threads.
//!
//! The server and the simulator drive the same code. Time is an argument, and every effect is an [`effect::Effect`].
//! Comments cite the numbered rules of `docs/protocol.md`.

#![deny(clippy::float_arithmetic, clippy::iter_over_hash_type)]

pub mod account;
pub mod admission;
pub mod batch_tree;
pub mod effect;
pub mod executor;
pub mod node;
pub mod quorum_check;
pub mod recent_runs;
pub mod replay;
