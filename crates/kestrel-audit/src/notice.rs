//! What an export or a verification reports while it runs.

use std::fmt;
use std::time::{Duration, SystemTime};

use kestrel_protocol::ids::{Position, Sequence, Timestamp};

use crate::verify::InvalidEnvelope;

/// The start of the year 10000, which RFC 3339 cannot express.
const TIMESTAMP_LIMIT: Timestamp = Timestamp(253_402_300_800_000_000);

/// An event of an export or a verification. Notices arrive in the order of the history, on the calling thread.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// More of the history has been processed.
    Progress(Progress),
    /// A batch has an earlier timestamp than its parent.
    ClockStep(ClockStep),
    /// A final batch holds an invalid envelope. Only a verification reports it.
    InvalidEnvelope(InvalidEnvelope),
}

/// The work that is done: batches for an export, and bytes of logs for a verification.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// The units that are done.
    pub completed: u64,
    /// All units, or 0 if the input is a pipe.
    pub total: u64,
    /// The rows of the orders file so far.
    pub request_count: u64,
}

/// A step back of batch time, after clocks that ran ahead were corrected. Only positions give the order across it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockStep {
    /// The first batch with the corrected time.
    pub sequence: Sequence,
    /// The first position with the corrected time.
    pub position: Position,
    /// The timestamp of the batch's parent.
    pub previous: Timestamp,
    /// The timestamp of the batch.
    pub timestamp: Timestamp,
}

impl fmt::Display for ClockStep {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Time steps back at batch {} (position {}), from {} to {}: the timestamps before it were ahead.",
            self.sequence,
            self.position,
            format_time(self.previous),
            format_time(self.timestamp)
        )
    }
}

/// Returns `timestamp` in RFC 3339 with microseconds or, after the year 9999, as a number of microseconds.
///
/// ```
/// use kestrel_protocol::ids::Timestamp;
///
/// let text = kestrel_audit::format_time(Timestamp(1_799_363_747_142_632));
/// assert_eq!(text, "2027-01-07T23:15:47.142632Z");
/// ```
pub fn format_time(timestamp: Timestamp) -> String {
    if timestamp >= TIMESTAMP_LIMIT {
        return format!("{timestamp}us");
    }
    let time = SystemTime::UNIX_EPOCH + Duration::from_micros(timestamp.0);
    humantime::format_rfc3339_micros(time).to_string()
}
