//! Wakes the thread that does background I/O.

use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;

/// A flag that one thread waits for. It is raised after work has been queued, and cleared before work is taken.
#[derive(Default)]
pub(crate) struct Signal {
    is_raised: Mutex<bool>,
    condition: Condvar,
}

impl Signal {
    fn lock(&self) -> MutexGuard<'_, bool> {
        self.is_raised.lock().expect("no holder of the lock panics")
    }

    pub fn raise(&self) {
        let was_raised = std::mem::replace(&mut *self.lock(), true);
        if !was_raised {
            self.condition.notify_one();
        }
    }

    pub fn clear(&self) {
        *self.lock() = false;
    }

    pub fn is_raised(&self) -> bool {
        *self.lock()
    }

    /// Blocks until the flag is raised, for at most `timeout`.
    pub fn wait(&self, timeout: Duration) {
        let guard = self.lock();
        drop(
            self.condition
                .wait_timeout_while(guard, timeout, |is_raised| !*is_raised),
        );
    }
}
