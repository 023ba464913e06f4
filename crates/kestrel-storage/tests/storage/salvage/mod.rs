//! Recovery from the salvage files of seven simulated replicas. The simulator's checkers then judge the restarted cluster.

mod damage;
mod liars;
mod losses;
mod venue;
