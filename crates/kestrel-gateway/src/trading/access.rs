//! Whether the cluster answers the gateway. Both a candidate and the holder of the lease ask it every second.

use std::time::Duration;

use kestrel_protocol::request::SessionError;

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
    /// The cluster refuses the gateway's own session.
    Refused(SessionError),
}

pub struct AccessMonitor {
    answer_time: Duration,
    refusal: Option<SessionError>,
}

impl AccessMonitor {
    pub fn new(now: Duration) -> Self {
        Self {
            answer_time: now,
            refusal: None,
        }
    }

    pub fn record_event(&mut self, event: &LinkEvent, now: Duration) {
        match *event {
            LinkEvent::Events { .. }
            | LinkEvent::Gap { .. }
            | LinkEvent::PublicStreamStarted
            | LinkEvent::SymbolStatus { .. } => return,
            LinkEvent::Opened { session, .. } if RESERVED_SESSIONS.contains(&session.0) => {
                self.refusal = None
            }
            LinkEvent::Failed { session, error } if RESERVED_SESSIONS.contains(&session.0) => {
                self.refusal = is_lasting_refusal(error).then_some(error);
            }
            _ => {}
        }
        self.answer_time = now;
    }

    pub fn get_access(&self, now: Duration) -> Access {
        match self.refusal {
            Some(error) => Access::Refused(error),
            None if now >= self.answer_time + OUTAGE_TIMEOUT => Access::Unanswered,
            None => Access::Available,
        }
    }
}
