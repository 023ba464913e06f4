//! Writes a command's output, and tracks whether it has reached the user.
//!
//! A command that holds its key's lock must not wait for the reader of a pipe, which may be running another command of
//! that key. Output that would block therefore waits in memory until the lock is released.

use std::io::{self, Write};
use std::sync::{Mutex, MutexGuard};

#[derive(Clone, Copy)]
pub enum Destination {
    Output = libc::STDOUT_FILENO as isize,
    Notices = libc::STDERR_FILENO as isize,
}

struct State {
    is_key_locked: bool,
    deferred: Vec<(Destination, String)>,
    has_result: bool,
    has_failed: bool,
}

static STATE: Mutex<State> = Mutex::new(State {
    is_key_locked: false,
    deferred: Vec::new(),
    has_result: false,
    has_failed: false,
});

fn lock_state() -> MutexGuard<'static, State> {
    STATE.lock().expect("no holder of the lock panics")
}

impl Destination {
    fn is_full(self) -> bool {
        let mut descriptor = libc::pollfd {
            fd: self as libc::c_int,
            events: libc::POLLOUT,
            revents: 0,
        };
        // SAFETY: `descriptor` is one valid `pollfd`.
        unsafe { libc::poll(&raw mut descriptor, 1, 0) == 0 }
    }

    fn write_now(self, text: &str) -> io::Result<()> {
        match self {
            Self::Notices => io::stderr().write_all(text.as_bytes()),
            Self::Output => io::stdout().write_all(text.as_bytes()).or_else(|error| {
                match error.kind() {
                    // The command must still send its remaining requests.
                    io::ErrorKind::BrokenPipe if lock_state().is_key_locked => return Ok(()),
                    io::ErrorKind::BrokenPipe => {}
                    _ => record_failure(),
                }
                Err(error)
            }),
        }
    }

    /// It succeeds for text that only waits in memory. See [`has_deferred_text`].
    pub fn write_text(self, text: String) -> io::Result<()> {
        let mut state = lock_state();
        let may_block = || text.len() > libc::PIPE_BUF || self.is_full();
        if !state.deferred.is_empty() || state.is_key_locked && may_block() {
            state.deferred.push((self, text));
            return Ok(());
        }
        drop(state);
        self.write_now(&text)
    }
}

pub fn set_key_locked(is_key_locked: bool) {
    lock_state().is_key_locked = is_key_locked;
}

/// Returns whether text is unwritten, so that its result must not be acknowledged.
pub fn has_deferred_text() -> bool {
    !lock_state().deferred.is_empty()
}

/// Call it when the command has ended.
pub fn write_deferred_text() -> io::Result<()> {
    let deferred = std::mem::take(&mut lock_state().deferred);
    deferred
        .iter()
        .try_for_each(|(destination, text)| destination.write_now(text))
}

/// Records that a request has completed which may have changed the cluster's state.
pub fn record_result() {
    lock_state().has_result = true;
}

/// Records that a result or its receipt could not be written.
pub fn record_failure() {
    lock_state().has_failed = true;
}

/// Returns whether a request has completed, and the user may not have learned its result.
pub fn has_undelivered_result() -> bool {
    let state = lock_state();
    state.has_result && state.has_failed
}
