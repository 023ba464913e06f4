//! Notices that the main thread hangs in a write to `state_directory`, as on a frozen file system.
//!
//! The network thread then sends the Logouts that the main thread has prepared, and closes the connections.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::watch;

use crate::ConnectionId;
use crate::gateway::SYNC_TIMEOUT;
use crate::link::read_wall_clock;
use crate::network::WeakWriter;
use crate::session::PreparedLogout;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
struct State {
    /// Increases at the start and at the end of each guarded call, so it is odd during one.
    transition_count: u64,
    prepared_logouts: BTreeMap<ConnectionId, (PreparedLogout, WeakWriter)>,
    sent_logouts: Vec<(ConnectionId, PreparedLogout)>,
}

#[derive(Default)]
pub struct Watchdog {
    state: Mutex<State>,
    is_stalled: watch::Sender<bool>,
}

impl Watchdog {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    /// Runs `call`, which may write to the disk. Also returns the Logouts that have been sent during it.
    pub fn guard_call<T>(
        &self,
        call: impl FnOnce() -> T,
    ) -> (T, Vec<(ConnectionId, PreparedLogout)>) {
        self.lock_state().transition_count += 1;
        let result = call();
        let mut state = self.lock_state();
        state.transition_count += 1;
        (result, std::mem::take(&mut state.sent_logouts))
    }

    /// Replaces what connection `id` gets at a stall.
    pub fn set_logout(&self, id: ConnectionId, logout: Option<(PreparedLogout, WeakWriter)>) {
        let logouts = &mut self.lock_state().prepared_logouts;
        match logout {
            Some(logout) => logouts.insert(id, logout),
            None => logouts.remove(&id),
        };
    }

    /// Never returns. It counts its own checks, so that a pause of the whole process is no stall.
    pub async fn check_calls(&self) {
        let (mut previous_count, mut call_duration) = (0, Duration::ZERO);
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let mut state = self.lock_state();
            let count = state.transition_count;
            call_duration += CHECK_INTERVAL;
            if std::mem::replace(&mut previous_count, count) != count || count.is_multiple_of(2) {
                call_duration = Duration::ZERO;
            }

            let is_stalled = call_duration >= SYNC_TIMEOUT;
            if is_stalled != self.is_stalled() && !self.is_stalled.send_replace(is_stalled) {
                tracing::error!(timeout = ?SYNC_TIMEOUT, "a write to state_directory hangs; logging the traders out, and leaving the lease to a standby");
                for (id, (logout, writer)) in std::mem::take(&mut state.prepared_logouts) {
                    writer.queue_output(logout.format_message(read_wall_clock()));
                    state.sent_logouts.push((id, logout));
                }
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
