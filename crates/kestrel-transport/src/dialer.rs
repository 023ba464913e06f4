//! Keeps one outgoing link alive: connects, runs the handshake, and retries with backoff.

use std::mem;
use std::time::{Duration, Instant};

use kestrel_protocol::crypto::Digest;
use mio::event::Event;

use mio::{Registry, Token};
use rand::Rng;

use crate::attempt::{Attempt, DialOptions};
use crate::error::LinkError;
use crate::handshake::Target;
use crate::link::Link;
use crate::remote_address::RemoteAddress;

/// Interval at which a dialer checks whether the first lookup of its host name has ended.
const LOOKUP_POLL_INTERVAL: Duration = Duration::from_millis(5);
const BACKOFF_MIN: Duration = Duration::from_millis(10);
/// Bounds the time for which a restarted replica waits for its peers and clients.
const BACKOFF_MAX: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub enum DialEvent {
    /// [`Dialer::get_link`] returns a new link.
    Connected,
    /// An attempt failed, and the next is scheduled.
    Failed(LinkError),
}

enum State {
    Waiting {
        retry_time: Option<Instant>,
    },
    Connecting(Box<Attempt>),
    Connected {
        link: Box<Link>,
        start_time: Instant,
    },
    Detached {
        start_time: Instant,
    },
}

pub struct Dialer {
    address: RemoteAddress,
    options: DialOptions,
    backoff: Duration,
    state: State,
}

impl Dialer {
    /// Creates a dialer whose sockets use `token`. The first [`Self::poll`] connects.
    pub fn new(
        address: impl Into<RemoteAddress>,
        target: Target,
        cluster_id: Digest,
        token: Token,
    ) -> Self {
        Self {
            address: address.into(),
            options: DialOptions {
                target,
                cluster_id,
                token,
            },
            backoff: BACKOFF_MIN,
            state: State::Waiting { retry_time: None },
        }
    }

    pub fn get_address(&self) -> &RemoteAddress {
        &self.address
    }

    /// Closes the link or abandons the attempt, and dials `target` at the next [`Self::poll`].
    pub fn set_target(&mut self, target: Target) {
        self.options.target = target;
        self.backoff = BACKOFF_MIN;
        self.state = State::Waiting { retry_time: None };
    }

    /// Returns the link, if it is established.
    pub fn get_link(&mut self) -> Option<&mut Link> {
        match &mut self.state {
            State::Connected { link, .. } => Some(link),
            _ => None,
        }
    }

    /// Removes the established link, still registered. No new attempt starts before [`Self::disconnect`].
    pub fn take_link(&mut self) -> Option<Link> {
        let State::Connected { start_time, .. } = self.state else {
            return None;
        };
        match mem::replace(&mut self.state, State::Detached { start_time }) {
            State::Connected { link, .. } => Some(*link),
            _ => None,
        }
    }

    pub fn is_connected(&self) -> bool {
        matches!(self.state, State::Connected { .. })
    }

    /// Returns when [`Self::poll`] must be called even without an event.
    pub fn get_deadline(&self) -> Option<Instant> {
        match &self.state {
            State::Waiting { retry_time } => Some(retry_time.unwrap_or_else(Instant::now)),
            State::Connecting(attempt) => Some(attempt.get_deadline()),
            State::Connected { .. } | State::Detached { .. } => None,
        }
    }

    /// Records the readiness in `event`, also for an established link. It does no I/O.
    pub fn handle_event(&mut self, event: &Event) {
        match &mut self.state {
            State::Waiting { .. } | State::Detached { .. } => {}
            State::Connecting(attempt) => attempt.handle_event(),
            State::Connected { link, .. } => link.handle_event(event),
        }
    }

    /// Starts or continues an attempt. It does nothing while the link is established. It logs each distinct failure.
    pub fn poll(&mut self, registry: &Registry, now: Instant) -> Option<DialEvent> {
        match self.advance(registry, now) {
            Ok(has_connected) => has_connected.then_some(DialEvent::Connected),
            Err(error) => {
                self.address.record_failure(&error);
                self.address.refresh(now);
                self.disconnect(now);
                Some(DialEvent::Failed(error))
            }
        }
    }

    /// Closes the link or abandons the attempt, and schedules the next attempt with jitter.
    pub fn disconnect(&mut self, now: Instant) {
        // A remote end that accepts links and closes them at once does not reset the backoff.
        if let State::Connected { start_time, .. } | State::Detached { start_time } = self.state
            && now > start_time + BACKOFF_MAX
        {
            self.backoff = BACKOFF_MIN;
        }
        let delay = self.backoff.mul_f64(rand::rngs::OsRng.gen_range(0.5..1.0));
        self.backoff = (2 * self.backoff).min(BACKOFF_MAX);
        self.state = State::Waiting {
            retry_time: Some(now + delay),
        };
    }

    fn advance(&mut self, registry: &Registry, now: Instant) -> Result<bool, LinkError> {
        if let State::Waiting { retry_time } = &mut self.state
            && retry_time.is_none_or(|time| time <= now)
        {
            match self.address.get_candidates() {
                Some(candidates) => {
                    self.state = State::Connecting(Box::new(Attempt::new(candidates?, now)))
                }
                None => {
                    self.address.refresh(now);
                    *retry_time = Some(now + LOOKUP_POLL_INTERVAL);
                }
            }
        }

        let State::Connecting(attempt) = &mut self.state else {
            return Ok(false);
        };
        let Some((candidate, link)) = attempt.advance(&self.options, registry, now)? else {
            return Ok(false);
        };

        self.address.record_success(candidate);
        self.state = State::Connected {
            link: Box::new(link),
            start_time: now,
        };
        Ok(true)
    }
}
