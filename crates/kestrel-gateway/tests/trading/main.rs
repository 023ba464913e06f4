//! The whole gateway on a simulated disk and clock, with the real book behind a simulated cluster.

mod cluster;
mod copy_fidelity;
mod day;
mod drop_copy;
mod failover;
mod faults;
mod fields;
mod history;
mod incomplete_history;
mod logons;
mod matrices;
mod ownership;
mod pending_requests;
mod protections;
mod recovery;
mod refusals;
mod resends;
mod revocation;
mod simulation;
mod trader;
mod unrecorded;
mod unusual_input;
mod venue_reports;
mod world;
