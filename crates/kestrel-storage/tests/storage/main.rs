//! Storage under crashes, damage and lying peers, on the simulator's disk and on the real file system.

mod backfill;
mod checks;
mod crashes;
mod cursors;
mod damage;
mod evicted_keys;
mod fixture;
mod formats;
mod mutation;
mod operators;
mod peers;
mod pins;
mod real_disk;
mod record_log;
mod recycling;
mod repair;
mod salvage;
mod unanimous;
