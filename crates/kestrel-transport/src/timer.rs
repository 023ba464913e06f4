//! A timer with microsecond precision that ends the wait of a `mio` poll.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

/// A delay of zero would disarm the timer.
const DELAY_MIN: Duration = Duration::from_nanos(1);

pub struct Timer(OwnedFd);

impl Timer {
    /// Creates a timer whose expirations are events of `token`. The caller need not handle them.
    pub fn new(registry: &Registry, token: Token) -> io::Result<Self> {
        let descriptor = rustix::time::timerfd_create(
            TimerfdClockId::Monotonic,
            TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC,
        )?;
        registry.register(
            &mut SourceFd(&descriptor.as_raw_fd()),
            token,
            Interest::READABLE,
        )?;
        Ok(Self(descriptor))
    }

    /// Replaces the earlier deadline, from any thread. That also clears the expirations, so they are never read.
    pub fn set_deadline(&self, deadline: Instant) {
        let delay = deadline
            .saturating_duration_since(Instant::now())
            .max(DELAY_MIN);
        let it_value = Timespec::try_from(delay).expect("the delay to an instant fits a timespec");
        let setting = Itimerspec {
            it_interval: Timespec::default(),
            it_value,
        };
        rustix::time::timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting)
            .expect("an open timer accepts a valid setting");
    }
}
