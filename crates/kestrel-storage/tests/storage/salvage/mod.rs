//! Recovery from the salvage files of seven simulated replicas. The simulator's checkers then judge the restarted cluster.

mod carved_copies;
mod damage;
mod earlier_incidents;
mod evicted_keys;
mod liars;
mod losses;
mod venue;
