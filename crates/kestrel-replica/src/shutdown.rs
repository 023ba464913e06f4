//! The request to stop a replica's threads, and its cause.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

use crate::error::ServerError;

pub struct Shutdown {
    is_requested: AtomicBool,
    error: Mutex<Option<ServerError>>,
    condition: Condvar,
    wake_threads: Box<dyn Fn() + Send + Sync>,
}

impl Shutdown {
    /// `wake_threads` must end each thread's wait for its queue.
    pub fn new(wake_threads: impl Fn() + Send + Sync + 'static) -> Self {
        Self {
            is_requested: AtomicBool::new(false),
            error: Mutex::default(),
            condition: Condvar::new(),
            wake_threads: Box::new(wake_threads),
        }
    }

    pub fn is_requested(&self) -> bool {
        self.is_requested.load(Ordering::SeqCst)
    }

    /// Makes every thread return. The first error is kept.
    pub fn stop_threads(&self, result: Result<(), ServerError>) {
        let mut error = self.error.lock();
        *error = error.take().or(result.err());
        self.is_requested.store(true, Ordering::SeqCst);
        drop(error);
        self.condition.notify_all();
        (self.wake_threads)();
    }

    /// Returns whether [`Self::stop_threads`] has been called, after waiting up to `timeout` for that.
    pub fn wait_for_request_within(&self, timeout: Duration) -> bool {
        self.condition
            .wait_while_for(&mut self.error.lock(), |_| !self.is_requested(), timeout);
        self.is_requested()
    }

    /// Blocks until [`Self::stop_threads`] has been called.
    pub fn wait_for_request(&self) {
        self.condition
            .wait_while(&mut self.error.lock(), |_| !self.is_requested());
    }

    pub fn take_result(&self) -> Result<(), ServerError> {
        self.error.lock().take().map_or(Ok(()), Err)
    }
}
