//! Exports, verification and pruning, on histories that the tests order and sign themselves.

mod clock_steps;
mod coverage;
mod csv_files;
mod damaged_checkpoints;
mod envelopes;
mod evicted_keys;
mod evidence;
mod fixture;
mod label_keys;
mod prune;
mod receipts;
mod reconciliation;
mod series;
mod trading_dates;
