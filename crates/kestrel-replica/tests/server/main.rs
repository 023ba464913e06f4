//! Replicas in one process, over real sockets and files.

mod alerts;
mod client_links;
mod durability;
mod fixture;
mod health;
mod lifecycle;
mod peer_links;
mod references;
