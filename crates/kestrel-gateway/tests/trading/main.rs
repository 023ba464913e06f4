//! The whole gateway on a simulated disk and clock, with the real book behind a simulated cluster.

mod cluster;
mod faults;
mod fields;
mod history;
mod matrices;
mod recovery;
mod refusals;
mod trader;
mod world;
