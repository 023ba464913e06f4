//! The requests that `bench` sends: a generated flow or a trace.

mod arrivals;
mod flood;
mod generator;
mod profile;
#[cfg(test)]
mod tests;
mod trace;
mod tracked;

use kestrel_book::Operation;

pub use self::flood::FloodKey;
pub use self::generator::{Generator, GeneratorOptions};
pub use self::profile::{BURST_DURATION_NS, BURST_PERIOD_NS, Workload};
pub use self::trace::{Trace, read_trace};

/// A request of one session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScheduledRequest {
    /// Nanoseconds from the start of the timed load. It is 0 in the preload.
    pub time_ns: u64,
    pub session: u32,
    pub operation: Operation,
}

/// The requests of one client key.
pub trait RequestSource: Send {
    fn list_sessions(&self) -> Vec<u32>;

    /// Reports the epoch under which `session` was opened, before any request is taken.
    fn set_epoch(&mut self, _session: u32, _epoch: u32) {}

    /// Returns the number of preload requests that have not been taken.
    fn count_preload(&self) -> u64;

    /// Returns the next untimed request.
    fn take_preload(&mut self) -> Option<ScheduledRequest>;

    /// Returns the next timed request. Times never decrease.
    fn take_timed(&mut self) -> Option<ScheduledRequest>;

    /// Reports that the client refused `request`, which is the latest one taken.
    fn handle_refusal(&mut self, _request: &ScheduledRequest) {}
}
