//! Write-ahead logs: numbered segment files that hold a chain of frames, each one group of records.
//!
//! `format`, `appender`, `pool` and `scan` treat a frame's payload as bytes. `writer` and `records` make the replica's
//! log of them, and [`crate::RecordLog`] a log of arbitrary records.

pub(crate) mod appender;
pub(crate) mod format;
pub(crate) mod pool;
pub(crate) mod records;
pub(crate) mod scan;
pub(crate) mod writer;
