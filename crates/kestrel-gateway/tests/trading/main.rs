//! The whole gateway on a simulated disk and clock, with the real book behind a simulated cluster.

mod cluster;
mod faults;
mod fields;
mod matrices;
mod recovery;
mod trader;
mod world;
