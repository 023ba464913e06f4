//! A queue into a thread that waits in `mio::Poll`.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{io, mem};

use mio::{Events, Poll, Token, Waker};
use parking_lot::Mutex;

/// The token of a mailbox's wake-ups. Sockets use higher ones.
pub const WAKE_TOKEN: Token = Token(0);

/// The senders bound what they queue, each by the limit that suits its items.
pub struct Mailbox<T> {
    items: Mutex<Vec<T>>,
    waker: Waker,
    /// False while the receiver is running, or a wake-up is under way. Senders then save the system call.
    is_waiting: AtomicBool,
    /// Set by each wake-up, so that one that comes while the receiver is running cancels its next wait.
    is_notified: AtomicBool,
}

impl<T> Mailbox<T> {
    pub fn new(poll: &Poll) -> io::Result<Self> {
        let (items, is_waiting, is_notified) = Default::default();
        Ok(Self {
            items,
            waker: Waker::new(poll.registry(), WAKE_TOKEN)?,
            is_waiting,
            is_notified,
        })
    }

    pub fn send(&self, item: T) {
        self.send_all([item]);
    }

    pub fn send_all(&self, items: impl IntoIterator<Item = T>) {
        self.items.lock().extend(items);
        self.wake();
    }

    pub fn wake(&self) {
        self.is_notified.store(true, Ordering::SeqCst);
        if self.is_waiting.swap(false, Ordering::SeqCst) {
            self.waker.wake().expect("an open eventfd accepts a write");
        }
    }

    /// Waits for socket events, a wake-up or `deadline`. The receiver checks its inputs after each call.
    pub fn wait(
        &self,
        poll: &mut Poll,
        events: &mut Events,
        deadline: Option<Instant>,
    ) -> io::Result<()> {
        let mut timeout =
            deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
        self.is_waiting
            .store(timeout != Some(Duration::ZERO), Ordering::SeqCst);
        if self.is_notified.load(Ordering::SeqCst) {
            timeout = Some(Duration::ZERO);
        }
        let result = poll.poll(events, timeout);
        self.is_waiting.store(false, Ordering::SeqCst);
        self.is_notified.swap(false, Ordering::SeqCst);
        result.or_else(|error| {
            if error.kind() == io::ErrorKind::Interrupted {
                Ok(())
            } else {
                Err(error)
            }
        })
    }

    pub fn take_all(&self) -> Vec<T> {
        mem::take(&mut self.items.lock())
    }
}
