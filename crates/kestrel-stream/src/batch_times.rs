//! The times from which the trace of a page is computed.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use kestrel_protocol::ids::Timestamp;
use kestrel_protocol::stream::PageTrace;

#[derive(Clone, Copy)]
pub(crate) struct BatchTimes {
    timestamp: Timestamp,
    /// From `timestamp` until `queued_at`, by this replica's wall clock.
    completion_duration: Duration,
    queued_at: Instant,
    started_at: Instant,
}

impl BatchTimes {
    /// Describes the batch with `timestamp`, which was queued for the ledger at `queued_at` and starts to execute now.
    pub fn new(timestamp: Timestamp, queued_at: Instant) -> Self {
        let started_at = Instant::now();
        let wall_time = SystemTime::now().duration_since(UNIX_EPOCH);
        let age =
            (wall_time.unwrap_or_default()).saturating_sub(Duration::from_micros(timestamp.0));
        Self {
            timestamp,
            completion_duration: age.saturating_sub(started_at - queued_at),
            queued_at,
            started_at,
        }
    }

    /// Returns the trace of a page that is created now.
    pub fn create_trace(self) -> PageTrace {
        let to_micros = |duration: Duration| duration.as_micros().try_into().unwrap_or(u32::MAX);
        PageTrace {
            batch_timestamp: self.timestamp,
            completion_us: to_micros(self.completion_duration),
            ledger_wait_us: to_micros(self.started_at - self.queued_at),
            execution_us: to_micros(self.started_at.elapsed()),
        }
    }
}
