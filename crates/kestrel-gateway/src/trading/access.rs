//! Whether the cluster answers the gateway. Both a candidate and the holder of the lease ask it every second.

use std::time::Duration;

use kestrel_protocol::request::SessionError;
use kestrel_protocol::stream::Cursor;

use super::control::is_lasting_refusal;
use crate::config::RESERVED_SESSIONS;
use crate::link::LinkEvent;

/// Three intervals of the lease's renewal.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Access {
    #[default]
    Available,
    /// The cluster has no quorum, or the gateway cannot reach it.
    Unanswered,
    /// The cluster answers requests, but the stream of their events does not advance.
    StreamStalled,
    /// The cluster refuses the gateway's own session.
    Refused(SessionError),
}

pub struct AccessMonitor {
    answer_time: Duration,
    stream_cursor: Cursor,
    /// When the stream last advanced, or had no reason to.
    stream_time: Duration,
    refusal: Option<SessionError>,
}

impl AccessMonitor {
    pub fn new(now: Duration) -> Self {
        Self {
            answer_time: now,
            stream_cursor: Cursor::GENESIS,
            stream_time: now,
            refusal: None,
        }
    }

    pub fn record_event(&mut self, event: &LinkEvent, now: Duration) {
        match *event {
            LinkEvent::Events { cursor, .. } | LinkEvent::Gap { resume: cursor } => {
                if std::mem::replace(&mut self.stream_cursor, cursor) != cursor {
                    self.stream_time = now;
                }
                return;
            }
            LinkEvent::PublicStreamStarted | LinkEvent::SymbolStatus { .. } => return,
            LinkEvent::Opened { session, .. } if RESERVED_SESSIONS.contains(&session.0) => {
                self.refusal = None
            }
            LinkEvent::Failed { session, error } if RESERVED_SESSIONS.contains(&session.0) => {
                self.refusal = is_lasting_refusal(error).then_some(error);
            }
            _ => {}
        }
        self.record_answer(now);
    }

    /// Records an answer that does not show whether the cluster refuses the gateway.
    pub fn record_answer(&mut self, now: Duration) {
        self.answer_time = now;
    }

    /// Call it after each poll. `reply_cursor` follows the batches of the results so far.
    pub fn record_poll(&mut self, reads_events: bool, reply_cursor: Cursor, now: Duration) {
        if !reads_events || self.stream_cursor >= reply_cursor {
            self.stream_time = now;
        }
    }

    pub fn get_access(&self, now: Duration) -> Access {
        match self.refusal {
            Some(error) => Access::Refused(error),
            None if now >= self.answer_time + OUTAGE_TIMEOUT => Access::Unanswered,
            None if self.answer_time >= self.stream_time + OUTAGE_TIMEOUT => Access::StreamStalled,
            None => Access::Available,
        }
    }
}
