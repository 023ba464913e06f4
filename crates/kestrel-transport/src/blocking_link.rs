//! A link for a thread that waits for each answer.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use kestrel_protocol::crypto::Digest;
use mio::{Events, Poll, Token};

use crate::dialer::{DialEvent, Dialer};
use crate::error::LinkError;
use crate::handshake::Target;
use crate::link::Link;
use crate::remote_address::RemoteAddress;

const TOKEN: Token = Token(0);
const EVENT_COUNT_MAX: usize = 8;

/// After any error, it must be dropped.
pub struct BlockingLink {
    link: Link,
    poll: Poll,
    events: Events,
}

impl BlockingLink {
    /// Makes one attempt on each address of the remote end.
    pub fn connect(
        address: RemoteAddress,
        target: Target,
        cluster_id: Digest,
        deadline: Instant,
    ) -> Result<Self, LinkError> {
        let mut poll = Poll::new()?;
        let mut events = Events::with_capacity(EVENT_COUNT_MAX);
        let mut dialer = Dialer::new(address, target, cluster_id, TOKEN);

        loop {
            if let Some(DialEvent::Failed(error)) = dialer.poll(poll.registry(), Instant::now()) {
                return Err(error);
            }
            if let Some(link) = dialer.take_link() {
                return Ok(Self { link, poll, events });
            }

            let dialer_timeout = dialer
                .get_deadline()
                .unwrap_or(deadline)
                .saturating_duration_since(Instant::now());
            let timeout = get_timeout(deadline)
                .inspect_err(|_| dialer.get_address().refresh(Instant::now()))?;
            wait_for_events(&mut poll, &mut events, dialer_timeout.min(timeout))?;
            events.iter().for_each(|event| dialer.handle_event(event));
        }
    }

    /// Takes a link that a listener returned.
    pub fn from_accepted(mut link: Link) -> io::Result<Self> {
        let poll = Poll::new()?;
        link.register(poll.registry(), TOKEN)?;
        Ok(Self {
            link,
            poll,
            events: Events::with_capacity(EVENT_COUNT_MAX),
        })
    }

    /// [`Self::receive_frame`] sends it.
    /// See [`Link::get_id`].
    pub fn get_id(&self) -> &[u8; 32] {
        self.link.get_id()
    }

    pub fn queue_frame(&mut self, frame: &[u8]) -> Result<(), LinkError> {
        self.link.queue_frame(frame)
    }

    /// Sends everything that is queued, and then waits for the next frame.
    pub fn receive_frame(&mut self, deadline: Instant) -> Result<Vec<u8>, LinkError> {
        loop {
            self.link.flush()?;
            if self.link.get_unsent_bytes() == 0
                && let Some(frame) = self.link.receive_frame()?
            {
                return Ok(frame.to_vec());
            }

            wait_for_events(&mut self.poll, &mut self.events, get_timeout(deadline)?)?;
            self.events
                .iter()
                .for_each(|event| self.link.handle_event(event));
        }
    }
}

fn get_timeout(deadline: Instant) -> io::Result<Duration> {
    deadline
        .checked_duration_since(Instant::now())
        .ok_or_else(|| ErrorKind::TimedOut.into())
}

fn wait_for_events(poll: &mut Poll, events: &mut Events, timeout: Duration) -> io::Result<()> {
    match poll.poll(events, Some(timeout)) {
        Err(error) if error.kind() == ErrorKind::Interrupted => Ok(()),
        result => result,
    }
}
