//! The archive: every final batch, compressed, in files that are named after the sequences that they hold.

mod answers;
pub(crate) mod backfill;
pub(crate) mod base;
pub(crate) mod check;
pub(crate) mod file;
pub(crate) mod index;
pub(crate) mod repair;
pub(crate) mod writer;
