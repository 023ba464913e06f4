//! The node's view of its write-ahead log: what it has promised, and the messages that wait for a sync.

use std::collections::VecDeque;
use std::time::Duration;

use crate::effect::{Effect, SyncRequest, SyncedPosition};
use crate::node::outbox::{Outbox, Target};
use kestrel_protocol::ids::WritePosition;
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::record::{DurableState, Record};

/// The records that no requested sync covers, by what waits for them. Each time is that of the oldest such record.
#[derive(Clone, Copy, Default)]
pub(in crate::node) struct PendingWrites {
    /// A step of a view change, or a change of the fence.
    pub has_urgent_record: bool,
    pub vote_since: Option<Duration>,
    pub certificate_since: Option<Duration>,
    /// Any record.
    pub record_since: Option<Duration>,
    batch_bytes: usize,
}

#[derive(Clone, Copy, Default)]
pub(in crate::node) struct SyncTimes {
    pub requested_at: Duration,
    pub finished_at: Duration,
}

struct RunningSync {
    requested_at: Duration,
    batch_bytes: usize,
}

struct HeldMessage {
    position: WritePosition,
    target: Target,
    message: PeerMessage,
}

pub(in crate::node) struct WriteLog {
    /// Includes the records that are appended and not yet synced.
    state: DurableState,
    appended_position: WritePosition,
    /// The latest write that a reply, a local commit or a report depends on.
    promise_position: WritePosition,
    synced_position: WritePosition,
    pending: PendingWrites,
    running: Option<RunningSync>,
    /// In order of position and, for one position, of insertion.
    held_messages: VecDeque<HeldMessage>,
}

impl WriteLog {
    pub(super) fn new(state: DurableState) -> Self {
        Self {
            state,
            appended_position: WritePosition(0),
            promise_position: WritePosition(0),
            synced_position: WritePosition(0),
            pending: PendingWrites::default(),
            running: None,
            held_messages: VecDeque::new(),
        }
    }

    pub fn get_state(&self) -> &DurableState {
        &self.state
    }

    pub fn get_promise_position(&self) -> WritePosition {
        self.promise_position
    }

    pub fn get_synced_position(&self) -> WritePosition {
        self.synced_position
    }

    /// Returns the records that wait for a sync, or `None` while one is running.
    pub fn get_pending_writes(&self) -> Option<&PendingWrites> {
        self.running.is_none().then_some(&self.pending)
    }

    /// Returns when the running sync was requested.
    pub fn get_sync_start(&self) -> Option<Duration> {
        self.running.as_ref().map(|sync| sync.requested_at)
    }

    pub fn get_unsynced_bytes(&self) -> usize {
        self.pending.batch_bytes + self.running.as_ref().map_or(0, |sync| sync.batch_bytes)
    }

    pub(super) fn append(&mut self, record: Record, outbox: &mut Outbox) {
        let now = outbox.now.monotonic;
        let previous_view = self.state.get_certified().view;
        self.state.apply(&record);
        self.appended_position = self.appended_position.next();
        if !matches!(record, Record::Batch(_) | Record::Committed(_)) {
            self.promise_position = self.appended_position;
        }

        self.pending.record_since.get_or_insert(now);
        match &record {
            Record::Batch(batch) => self.pending.batch_bytes += batch.get_size(),
            Record::Committed(_) => {}
            Record::Voted { .. } => _ = self.pending.vote_since.get_or_insert(now),
            Record::Certificate(_) if self.state.get_certified().view == previous_view => {
                self.pending.certificate_since.get_or_insert(now);
            }
            _ => self.pending.has_urgent_record = true,
        }
        outbox.effects.push(Effect::AppendRecord(record));
    }

    /// Sends `message` once the first `position` records are durable.
    pub(super) fn send_after(
        &mut self,
        position: WritePosition,
        target: Target,
        message: PeerMessage,
        outbox: &mut Outbox,
    ) {
        if position <= self.synced_position {
            return outbox.send(target, message);
        }

        let index = self
            .held_messages
            .partition_point(|held| held.position <= position);
        self.held_messages.insert(
            index,
            HeldMessage {
                position,
                target,
                message,
            },
        );
    }

    /// Sends `message` once everything that this replica has promised so far is durable.
    pub(super) fn send_after_promises(
        &mut self,
        target: Target,
        message: PeerMessage,
        outbox: &mut Outbox,
    ) {
        self.send_after(self.promise_position, target, message, outbox);
    }

    pub(super) fn request_sync(&mut self, outbox: &mut Outbox) {
        assert!(self.running.is_none(), "at most one sync is outstanding");
        let batch_bytes = std::mem::take(&mut self.pending).batch_bytes;
        self.running = Some(RunningSync {
            requested_at: outbox.now.monotonic,
            batch_bytes,
        });
        outbox
            .effects
            .push(Effect::SyncLog(SyncRequest(self.appended_position)));
    }

    pub(super) fn handle_synced(
        &mut self,
        synced: SyncedPosition,
        outbox: &mut Outbox,
    ) -> SyncTimes {
        let sync = self
            .running
            .take()
            .expect("each synced position answers one request");
        self.synced_position = synced.get_position();
        while let Some(held) = self
            .held_messages
            .pop_front_if(|held| held.position <= self.synced_position)
        {
            outbox.send(held.target, held.message);
        }

        SyncTimes {
            requested_at: sync.requested_at,
            finished_at: outbox.now.monotonic,
        }
    }
}
