//! The deterministic simulator. It runs the production replica, client, engine, book and storage on one thread, with
//! a simulated network, disks and clocks.
//!
//! [`run_seed`] draws a configuration and faults from a seed. A scripted scenario drives a [`World`] itself. The
//! checkers in [`check`] observe both. `docs/testing.md` describes the faults and the properties.

pub mod check;
mod client;
pub mod command;
mod configuration;
mod context;
mod coverage;
pub mod disk;
mod driver;
mod effects;
mod faults;
mod healing;
mod lying_client;
mod members;
mod network;
mod node;
mod process;
mod script;
mod seeded_run;
pub mod signature;
mod streams;
mod tasks;
mod trace;
mod workload;
mod world;

pub use check::{CheckResult, Property, Violation};
pub use client::RequestIndex;
pub use configuration::{Configuration, DriverDefect};
pub use context::{create_client_key, create_replica_key};
pub use coverage::{Counter, Coverage};
pub use faults::Fault;
pub use lying_client::ClientMisbehaviour;
pub use network::{Endpoint, LinkFaults, MessageKind, Packet, Payload};
pub use node::Crash;
pub use script::Verdict;
pub use seeded_run::{RunReport, run_seed};
pub use world::World;
