//! The bounded input of the service thread.

use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;

use kestrel_protocol::ids::ClientId;
use kestrel_protocol::stream::{StreamRequest, SubscriptionId};

use crate::LinkId;
use crate::files::FileResult;

/// Without subscribers, the service thread wakes only for this many bytes of entries.
pub(crate) const WAKEUP_BYTES: usize = 256 << 10;
/// The recorder blocks at this many bytes of entries, so that a stalled disk slows the ledger and loses no event.
const ENTRY_BYTES_MAX: usize = 16 << 20;
/// Further requests are dropped. Subscribers repeat theirs.
const REQUEST_COUNT_MAX: usize = 8192;

#[derive(Default)]
pub(crate) struct Input {
    /// Encoded [`crate::recorder::Entry`] values.
    pub entries: Vec<u8>,
    pub requests: Vec<(ClientId, LinkId, SubscriptionId, StreamRequest)>,
    pub file_results: Vec<FileResult>,
}

#[derive(Default)]
struct State {
    input: Input,
    /// The input must be handled without delay.
    is_urgent: bool,
    /// Whether any entry is urgent.
    needs_entries: bool,
    is_service_waiting: bool,
    is_recorder_waiting: bool,
    is_stopped: bool,
}

#[derive(Default)]
pub(crate) struct Inbox {
    state: Mutex<State>,
    input_added: Condvar,
    input_taken: Condvar,
}

impl Inbox {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state
            .lock()
            .expect("no holder of the inbox lock panics")
    }

    fn wake_service(&self, mut state: MutexGuard<'_, State>) {
        state.is_urgent = true;
        if std::mem::take(&mut state.is_service_waiting) {
            drop(state);
            self.input_added.notify_one();
        }
    }

    pub fn add_entries(&self, entries: &[u8], is_urgent: bool) {
        let mut state = self.lock_state();
        while state.input.entries.len() >= ENTRY_BYTES_MAX {
            state.is_recorder_waiting = true;
            state = self
                .input_taken
                .wait(state)
                .expect("no holder of the inbox lock panics");
        }
        state.input.entries.extend_from_slice(entries);
        if is_urgent || state.needs_entries || state.input.entries.len() >= WAKEUP_BYTES {
            self.wake_service(state);
        }
    }

    pub fn add_request(
        &self,
        client: ClientId,
        link: LinkId,
        id: SubscriptionId,
        request: StreamRequest,
    ) {
        let mut state = self.lock_state();
        if state.input.requests.len() < REQUEST_COUNT_MAX {
            state.input.requests.push((client, link, id, request));
            self.wake_service(state);
        }
    }

    pub fn add_file_result(&self, result: FileResult) {
        let mut state = self.lock_state();
        state.input.file_results.push(result);
        self.wake_service(state);
    }

    pub fn stop_service(&self) {
        let mut state = self.lock_state();
        state.is_stopped = true;
        self.wake_service(state);
    }

    /// Waits up to `timeout` for urgent input, and exchanges the input for the empty `input`. Returns false once the
    /// service has been stopped.
    pub fn take_input(&self, input: &mut Input, needs_entries: bool, timeout: Duration) -> bool {
        let mut state = self.lock_state();
        state.needs_entries = needs_entries;
        let has_needed_entries = needs_entries && !state.input.entries.is_empty();
        if !state.is_urgent && !has_needed_entries && !timeout.is_zero() {
            state.is_service_waiting = true;
            state = self
                .input_added
                .wait_timeout(state, timeout)
                .expect("no holder of the inbox lock panics")
                .0;
        }
        (state.is_urgent, state.is_service_waiting) = (false, false);
        std::mem::swap(&mut state.input, input);
        if std::mem::take(&mut state.is_recorder_waiting) {
            self.input_taken.notify_all();
        }
        !state.is_stopped
    }
}
