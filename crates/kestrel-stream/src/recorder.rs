//! The event sink of the final engine.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::Instant;

use kestrel_protocol::batch::Batch;
use kestrel_protocol::ids::{ClientId, Sequence, Timestamp};
use kestrel_protocol::state_machine::{Audience, EventSink, PendingWrite};
use kestrel_protocol::stream::{Cursor, HistoryStart, PAGE_BYTES, SEGMENT_EVENT_COUNT};

use crate::batch_times::BatchTimes;
use crate::history::IndexWrite;
use crate::state::{Phase, Shared, State};

/// A feed is sent during a batch only from this size on, because the writes delay the batch's remaining events.
const UNSENT_BYTES_MAX: usize = 8 * PAGE_BYTES;

pub(crate) type OpenState = Box<dyn FnOnce() -> State + Send>;

/// Stores the events of final batches, and sends each client's own events from the calling thread. Batches that it has
/// recorded before a restart are skipped, and batches that it never sees become a gap.
///
/// The end of a checkpoint's batch blocks until the events so far are durable, because a restart from that checkpoint
/// does not compute them again. Dropping the recorder stops the service and waits for its threads.
pub struct EventRecorder {
    shared: Arc<Shared>,
    /// Runs at the first batch.
    open_state: Option<OpenState>,
    /// The start of the batch after the last recorded one.
    next_batch_start: Cursor,
    /// The current batch was recorded before a restart.
    is_replaying: bool,
    /// Private events wait for [`Self::set_backlog`], or for the next flush of the public feeds.
    has_backlog: bool,
    /// The audience and the length of each event of the current segment. The state is locked only to add a whole one.
    events: Vec<(Audience, usize)>,
    payloads: Vec<u8>,
    /// The revocations that the subscriptions learn before the next events.
    revoked_clients: Vec<ClientId>,
    /// The latest argument of [`Self::note_history_starts`].
    history_starts: Option<Vec<HistoryStart>>,
    /// The sequence, the timestamp and the queueing time of each batch of [`Self::trace_batches`].
    traced_batches: Vec<(Sequence, Timestamp, Instant)>,
    batch_times: Option<BatchTimes>,
    /// The write that the latest checkpoint has begun.
    index_write: Option<IndexWrite>,
    pub(crate) threads: Vec<JoinHandle<()>>,
}

impl Drop for EventRecorder {
    fn drop(&mut self) {
        // The file thread ends when the sender of its jobs is dropped, which one of these holds.
        self.open_state = None;
        *self.shared.phase.lock() = Phase::Stopped;
        self.shared.history_changed.notify_all();
        self.shared.inbox.wake_service();

        for thread in self.threads.drain(..) {
            // A thread that panicked has already reported it.
            let _ = thread.join();
        }
    }
}

impl EventRecorder {
    pub(crate) fn new(shared: Arc<Shared>, open_state: OpenState) -> Self {
        Self {
            shared,
            open_state: Some(open_state),
            next_batch_start: Cursor::default(),
            is_replaying: false,
            has_backlog: false,
            events: Vec::new(),
            payloads: Vec::new(),
            revoked_clients: Vec::new(),
            history_starts: Some(Vec::new()),
            traced_batches: Vec::new(),
            batch_times: None,
            index_write: None,
            threads: Vec::new(),
        }
    }

    /// While `has_backlog`, the private events of consecutive batches share a page. A write per batch and client would
    /// keep a recorder that has fallen behind from catching up. Call it only between batches.
    pub fn set_backlog(&mut self, has_backlog: bool) {
        let had_backlog = std::mem::replace(&mut self.has_backlog, has_backlog);
        if had_backlog && !has_backlog && self.open_state.is_none() {
            self.update_state(State::flush_private_feeds);
        }
    }

    /// Adds traces to the pages of `batches`, which execute next and were queued for the final engine at `queued_at`.
    pub fn trace_batches(&mut self, batches: &[Arc<Batch>], queued_at: Instant) {
        let describe_batch =
            |batch: &Arc<Batch>| (batch.get_sequence(), batch.timestamp, queued_at);
        self.traced_batches.clear();
        self.traced_batches
            .extend(batches.iter().map(describe_batch));
    }

    /// Records the buffered events, calls `update`, and sends the messages that are then due.
    fn update_state<T>(&mut self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut phase = self.shared.phase.lock();
        let state = phase.get_state().expect("begin_batch has opened the state");

        state
            .subscriptions
            .revoked_clients
            .extend(self.revoked_clients.drain(..));
        state.subscriptions.feeds.batch_times = self.batch_times;
        let mut remainder = &self.payloads[..];
        for (audience, length) in self.events.drain(..) {
            let payload = remainder
                .split_off(..length)
                .expect("each event has its payload");
            let feeds = &mut state.subscriptions.feeds;
            state
                .history
                .record_event(audience, payload, |cursor, encoded| {
                    feeds.add_event(audience, cursor, encoded)
                });
        }
        self.payloads.clear();

        let result = update(state);
        state.subscriptions.send_messages();

        let needs_public_flush =
            state.subscriptions.feeds.has_pending_audiences() && !state.is_public_flush_scheduled;
        state.is_public_flush_scheduled |= needs_public_flush;
        if needs_public_flush || state.subscriptions.has_runnable_scans() {
            drop(phase);
            self.shared.inbox.wake_service();
        }
        result
    }
}

impl EventSink for EventRecorder {
    fn begin_batch(&mut self, sequence: Sequence) {
        if let Some(open_state) = self.open_state.take() {
            let mut state = open_state();
            state.subscriptions.history_starts = self.history_starts.clone();
            self.next_batch_start = state.history.get_end();
            *self.shared.phase.lock() = Phase::Running(Box::new(state));
            self.shared.history_changed.notify_all();
        }

        let index =
            (self.traced_batches).binary_search_by_key(&sequence, |(sequence, ..)| *sequence);
        self.batch_times = index.ok().map(|index| {
            let (_, timestamp, queued_at) = self.traced_batches[index];
            BatchTimes::new(timestamp, queued_at)
        });

        let start = Cursor::from_sequence(sequence);
        self.is_replaying = start < self.next_batch_start;
        if start > self.next_batch_start {
            let shared = Arc::clone(&self.shared);
            self.update_state(|state| {
                state.subscriptions.close_feeds(&state.history);
                state.history.skip_to(start);
                shared.is_backfilled.store(false, Ordering::Relaxed);
            });
            shared.history_changed.notify_all();
        }
        self.next_batch_start = self
            .next_batch_start
            .max(Cursor::from_sequence(sequence.next()));
    }

    #[inline]
    fn emit_event(&mut self, audience: Audience, event: &[u8]) {
        if self.is_replaying {
            return;
        }
        self.events.push((audience, event.len()));
        self.payloads.extend_from_slice(event);

        // One order can sweep millions of others, so a batch's events have no useful bound.
        if self.events.len() == SEGMENT_EVENT_COUNT as usize {
            self.update_state(|state| state.flush_long_feeds(UNSENT_BYTES_MAX));
        }
    }

    fn end_batch(&mut self, timestamp: Timestamp, is_checkpoint: bool) {
        if !self.is_replaying {
            let has_backlog = self.has_backlog;
            self.update_state(|state| {
                state.history.end_batch(timestamp);
                if has_backlog {
                    state.flush_long_feeds(PAGE_BYTES);
                } else {
                    state.flush_private_feeds();
                }
            });
        }

        if is_checkpoint && !self.is_replaying {
            self.index_write = Some(self.update_state(|state| state.history.write_index()));
        }
    }

    fn note_revocation(&mut self, client: ClientId) {
        self.revoked_clients.push(client);
    }

    fn note_history_starts(&mut self, starts: Option<&[HistoryStart]>) {
        self.history_starts = starts.map(<[_]>::to_vec);
        if let Some(state) = self.shared.phase.lock().get_state() {
            state.subscriptions.history_starts = self.history_starts.clone();
        }
    }

    fn take_pending_write(&mut self) -> Option<PendingWrite> {
        let write = self.index_write.take()?;
        Some(Box::new(move || _ = write.wait_for_completion()))
    }
}
