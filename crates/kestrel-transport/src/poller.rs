//! A `mio` poll whose deadline has microsecond precision. `epoll_wait` alone rounds a timeout up to a millisecond.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use mio::{Events, Poll, Registry, Token};

use crate::timer::Timer;

/// A longer wait uses the timeout of `epoll_wait`, which needs no system call of its own.
const PRECISE_WAIT_MAX: Duration = Duration::from_millis(4);

pub struct Poller {
    poll: Poll,
    timer: Timer,
    /// When the timer expires or last expired.
    armed_deadline: Option<Instant>,
}

impl Poller {
    /// Creates a poller whose timer uses `timer_token`. The caller ignores the events of that token.
    pub fn new(timer_token: Token) -> io::Result<Self> {
        let poll = Poll::new()?;
        let timer = Timer::new(poll.registry(), timer_token)?;
        Ok(Self {
            poll,
            timer,
            armed_deadline: None,
        })
    }

    pub fn get_registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Waits for events or until `deadline`. It may return earlier with no event.
    pub fn wait(&mut self, events: &mut Events, deadline: Instant) -> io::Result<()> {
        let now = Instant::now();
        let mut timeout = deadline.saturating_duration_since(now);
        if timeout > PRECISE_WAIT_MAX {
            timeout -= PRECISE_WAIT_MAX / 2;
        } else if !timeout.is_zero() {
            if self
                .armed_deadline
                .is_none_or(|armed| armed <= now || armed > deadline)
            {
                self.timer.set_deadline(deadline);
                self.armed_deadline = Some(deadline);
            }
            // The timer ends the wait first, so the kernel need not program a second one.
            timeout = PRECISE_WAIT_MAX * 2;
        }
        match self.poll.poll(events, Some(timeout)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => Ok(()),
            result => result,
        }
    }
}
