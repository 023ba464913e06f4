//! Checkpoint files, and the proofs that make them stable.

pub(crate) mod file;
pub(crate) mod server;
pub(crate) mod writer;
