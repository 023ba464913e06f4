//! Tests of seven stream services on real files with the production subscriber.

mod agreement;
mod backfill;
mod delivery;
mod file_faults;
mod fixture;
mod flow_control;
mod limits;
mod retention;
mod selection;
