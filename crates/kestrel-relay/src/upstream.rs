//! The link to one replica.

use std::time::{Duration, Instant};

use kestrel_protocol::message::client::{ReplyHeader, ToReplica};
use kestrel_transport::Dialer;

/// No request waits for an envelope that a backup only watches, so writes of those are this far apart.
const BACKGROUND_WRITE_INTERVAL: Duration = Duration::from_millis(4);

pub struct Upstream {
    pub dialer: Dialer,
    /// When the queued frames must be written.
    pub write_deadline: Option<Instant>,
    pub written_at: Instant,
    /// The header of the replies that follow.
    pub reply_header: Option<ReplyHeader>,
    /// What this replica's replies have counted as since the incomplete ones were last added up.
    pub uncounted_bytes: usize,
    /// The time at which its budget for large frames is full again.
    pub large_frame_deadline: Instant,
    /// The link is not read before this time.
    pub paused_until: Instant,
}

impl Upstream {
    pub fn new(dialer: Dialer, now: Instant) -> Self {
        Self {
            dialer,
            write_deadline: None,
            written_at: now,

            reply_header: None,
            uncounted_bytes: 0,
            large_frame_deadline: now,
            paused_until: now,
        }
    }

    pub fn disconnect(&mut self, now: Instant) {
        self.dialer.disconnect(now);
        self.write_deadline = None;

        self.reply_header = None;
    }

    pub fn schedule_write(&mut self, deadline: Instant) {
        self.write_deadline = Some(
            self.write_deadline
                .map_or(deadline, |earlier| earlier.min(deadline)),
        );
    }

    /// Makes the queued frames due at `now`, if there are any.
    pub fn expedite_write(&mut self, now: Instant) {
        self.write_deadline = self.write_deadline.map(|_| now);
    }

    /// Returns whether `message` has been queued. A link that is down or full drops it.
    pub fn queue_message(&mut self, message: &ToReplica) -> bool {
        let is_queued = self
            .dialer
            .get_link()
            .is_some_and(|link| link.queue_message(message).is_ok());
        if is_queued {
            self.schedule_write(self.written_at + BACKGROUND_WRITE_INTERVAL);
        }
        is_queued
    }
}
