//! The queues between the log, the ledger and the background work, which may each run on its own thread.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use kestrel_protocol::batch::FinalRun;
use kestrel_protocol::checkpoint::StableCheckpoint;
use kestrel_protocol::ids::{ReplicaId, Sequence};
use kestrel_protocol::message::consensus::Equivocation;
use kestrel_protocol::message::peer::{PeerMessage, Progress};

use crate::checkpoint::writer::Snapshot;
use crate::disk::DiskLock;
use crate::log::pool::{ClosedSegment, Segment};

/// A write that the ledger requests. These run in order and are never dropped.
pub(crate) enum WriteTask {
    Archive {
        run: Arc<FinalRun>,
        has_checkpoint: bool,
    },
    Checkpoint(Snapshot),
    MarkStable(Arc<StableCheckpoint>),
    StoreEvidence(Box<Equivocation>),
}

/// Work on behalf of a peer. It may be dropped.
pub(crate) enum PeerTask {
    SendHistory {
        first_sequence: Sequence,
        progress: Box<Progress>,
    },
    HandleMessage(Box<PeerMessage>),
}

#[derive(Default)]
pub(crate) struct Queues {
    pub spare_segments: VecDeque<Segment>,
    pub closed_segments: VecDeque<ClosedSegment>,
    pub write_tasks: VecDeque<WriteTask>,
    pub peer_tasks: VecDeque<(ReplicaId, PeerTask)>,
    /// Bytes of the runs in `write_tasks`.
    pub queued_bytes: usize,
    /// Snapshots that are in memory and not yet durable.
    pub snapshot_count: usize,
    /// Whether there is work that arrived after the last poll began.
    pub is_signalled: bool,
}

pub(crate) struct Shared {
    queues: Mutex<Queues>,
    signal: Condvar,
    /// The data directory stays locked while any of the three parts exists.
    _lock: Arc<DiskLock>,
}

impl Shared {
    pub fn new(lock: Arc<DiskLock>) -> Arc<Self> {
        Arc::new(Self {
            queues: Mutex::default(),
            signal: Condvar::new(),
            _lock: lock,
        })
    }

    /// Locks the queues. No holder does I/O.
    pub fn lock(&self) -> MutexGuard<'_, Queues> {
        self.queues.lock().expect("no holder of the lock panics")
    }

    /// Changes the queues and wakes the background thread.
    pub fn update<T>(&self, change: impl FnOnce(&mut Queues) -> T) -> T {
        let mut queues = self.lock();
        let result = change(&mut queues);
        queues.is_signalled = true;
        drop(queues);
        self.signal.notify_one();
        result
    }

    /// Drops what a discarded ledger has queued.
    pub fn discard_write_tasks(&self) {
        let mut queues = self.lock();
        (
            queues.write_tasks,
            queues.queued_bytes,
            queues.snapshot_count,
        ) = Default::default();
    }

    pub fn wait_for_signal(&self, timeout: Duration) {
        drop(
            self.signal
                .wait_timeout_while(self.lock(), timeout, |queues| !queues.is_signalled),
        );
    }
}
