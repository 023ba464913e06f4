//! The queues between the log, the ledger and the background work, which may each run on its own thread.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use kestrel_protocol::batch::FinalRun;
use kestrel_protocol::checkpoint::StableCheckpoint;
use kestrel_protocol::state_machine::PendingWrite;

use kestrel_protocol::message::consensus::Equivocation;

use crate::checkpoint::writer::Snapshot;
use crate::disk::DiskLock;
use crate::log::pool::SegmentQueues;
use crate::peer_queue::PeerQueue;
use crate::signal::Signal;

/// A write that the ledger requests. These run in order and are never dropped.
pub(crate) enum WriteTask {
    Archive {
        run: Arc<FinalRun>,
        has_checkpoint: bool,
    },
    /// The events before a checkpoint must be durable before it, because recovery does not repeat them.
    AwaitEvents(PendingWrite),
    Checkpoint(Snapshot),
    MarkStable(Arc<StableCheckpoint>),
    StoreEvidence(Box<Equivocation>),
}

#[derive(Default)]
pub(crate) struct Queues {
    pub write_tasks: VecDeque<WriteTask>,
    pub peers: PeerQueue,
    /// Bytes of the runs in `write_tasks`.
    pub queued_bytes: usize,
    /// Snapshots that are in memory and not yet durable.
    pub snapshot_count: usize,
    /// The buffer of the last snapshot that was written or read. The page faults of a new one would double the ledger's pause.
    pub snapshot_buffer: Vec<u8>,
}

pub(crate) struct Shared {
    queues: Mutex<Queues>,
    /// It also holds the lock of the data directory, and the signal that wakes the background thread.
    pub segments: Arc<SegmentQueues>,
}

impl Shared {
    pub fn new(lock: Arc<DiskLock>) -> Arc<Self> {
        Arc::new(Self {
            queues: Mutex::default(),
            segments: SegmentQueues::new(lock),
        })
    }

    pub fn get_signal(&self) -> &Signal {
        &self.segments.signal
    }

    /// Locks the queues. No holder does I/O.
    pub fn lock(&self) -> MutexGuard<'_, Queues> {
        self.queues.lock().expect("no holder of the lock panics")
    }

    /// Changes the queues and wakes the background thread.
    pub fn update<T>(&self, change: impl FnOnce(&mut Queues) -> T) -> T {
        let result = change(&mut self.lock());
        self.get_signal().raise();
        result
    }

    /// Drops every queued snapshot, because a newer one follows.
    pub fn discard_snapshots(&self) {
        let mut queues = self.lock();
        queues
            .write_tasks
            .retain(|task| !matches!(task, WriteTask::Checkpoint(_)));
        queues.snapshot_count = 0;
    }
}
