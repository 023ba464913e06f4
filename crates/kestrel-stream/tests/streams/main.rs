//! Tests of seven stream services on real files with the production subscriber.

mod agreement;
mod backfill;
mod delivery;
mod fixture;
mod limits;
mod retention;
