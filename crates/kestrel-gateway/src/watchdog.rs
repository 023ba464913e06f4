//! Notices that the main thread hangs in a write to `state_directory`, as on a frozen file system.
//!
//! That thread can then send no Logout, so the network thread closes the connections, and the traders fail over.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::watch;

use crate::gateway::SYNC_TIMEOUT;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Watchdog {
    /// Increases at the start and at the end of each guarded call, so it is odd during one.
    transition_count: AtomicU64,
    is_stalled: watch::Sender<bool>,
}

impl Watchdog {
    /// Runs `call`, which may write to the disk.
    pub fn guard_call<T>(&self, call: impl FnOnce() -> T) -> T {
        self.transition_count.fetch_add(1, Ordering::Relaxed);
        let result = call();
        self.transition_count.fetch_add(1, Ordering::Relaxed);
        result
    }

    /// Never returns. It counts its own checks, so that a pause of the whole process is no stall.
    pub async fn check_calls(&self) {
        let (mut previous_count, mut call_duration) = (0, Duration::ZERO);
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let count = self.transition_count.load(Ordering::Relaxed);
            call_duration += CHECK_INTERVAL;
            if std::mem::replace(&mut previous_count, count) != count || count.is_multiple_of(2) {
                call_duration = Duration::ZERO;
            }

            let is_stalled = call_duration >= SYNC_TIMEOUT;
            if is_stalled != self.is_stalled() && !self.is_stalled.send_replace(is_stalled) {
                tracing::error!(timeout = ?SYNC_TIMEOUT, "a write to state_directory hangs; closing the traders' connections, and leaving the lease to a standby");
            }
        }
    }

    pub fn is_stalled(&self) -> bool {
        *self.is_stalled.borrow()
    }

    pub async fn wait_for_stall(&self) {
        _ = self
            .is_stalled
            .subscribe()
            .wait_for(|is_stalled| *is_stalled)
            .await;
    }
}
