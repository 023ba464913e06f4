//! Load, checkers and faults for Kestrel. None of this ships in the replica.

pub mod bench;
pub mod byzantine;
pub mod chaos;
pub mod engine_bench;
pub mod floor;
pub mod history;
mod interrupt;
pub mod model;
mod progress;
pub mod reference_book;
pub mod simulator;
mod table;
pub mod targets;
pub mod verify;
pub mod workload;
