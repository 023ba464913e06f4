//! The log thread: one write and one sync for all the records that have accumulated, and then the replies.

use std::mem;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use kestrel_protocol::ids::WritePosition;
use kestrel_protocol::record::Record;
use kestrel_storage::Log;
use parking_lot::{Condvar, Mutex};

use crate::error::ServerError;
use crate::shared::Shared;

/// Bytes of unsynced batches at which the replica stops adding batches: about 30 ms of a fast disk.
const UNSYNCED_BYTES_MAX: usize = 16 << 20;
/// A record that nothing waits for is synced after this long, and an idle log is then marked as synced.
const IDLE_DELAY: Duration = Duration::from_millis(50);

#[derive(Default)]
struct Pending {
    records: Vec<Record>,
    is_sync_requested: bool,
}

#[derive(Default)]
pub struct LogQueue {
    pending: Mutex<Pending>,
    condition: Condvar,
    unsynced_bytes: AtomicUsize,
    synced_position: AtomicU64,
}

impl LogQueue {
    /// Queues `record` for the next sync, without starting one.
    pub fn append(&self, record: Record) {
        self.unsynced_bytes
            .fetch_add(get_batch_bytes(&record), Ordering::Relaxed);
        self.pending.lock().records.push(record);
    }

    /// Starts a sync of the queued records, as soon as the current one has finished.
    pub fn request_sync(&self) {
        self.pending.lock().is_sync_requested = true;
        self.condition.notify_one();
    }

    /// Makes an idle log thread send the durable messages. Returns false if the thread is busy.
    pub fn wake_if_idle(&self) -> bool {
        self.condition.notify_one()
    }

    pub fn get_synced_position(&self) -> WritePosition {
        WritePosition(self.synced_position.load(Ordering::SeqCst))
    }

    pub fn get_unsynced_bytes(&self) -> usize {
        self.unsynced_bytes.load(Ordering::Relaxed)
    }

    pub fn is_congested(&self) -> bool {
        self.get_unsynced_bytes() >= UNSYNCED_BYTES_MAX
    }

    /// Returns the records to sync, or `None` after [`Self::wake_if_idle`].
    fn wait_for_records(&self, deadline: Instant) -> Option<Vec<Record>> {
        let mut pending = self.pending.lock();
        let has_timed_out = !pending.is_sync_requested
            && self
                .condition
                .wait_until(&mut pending, deadline)
                .timed_out();
        (has_timed_out || pending.is_sync_requested).then(|| mem::take(&mut *pending).records)
    }
}

fn get_batch_bytes(record: &Record) -> usize {
    if let Record::Batch(batch) = record {
        batch.get_size()
    } else {
        0
    }
}

/// Runs until the replica stops. After a failed sync nothing that waits for it is ever released.
pub fn run(shared: &Shared, mut log: Log) -> Result<(), ServerError> {
    let mut idle_at = Instant::now() + IDLE_DELAY;
    loop {
        let is_stopping = shared.is_stopping();
        if let Some(records) =
            shared
                .log
                .wait_for_records(if is_stopping { Instant::now() } else { idle_at })
        {
            sync_records(shared, &mut log, &records)?;
            if is_stopping || (records.is_empty() && Instant::now() >= idle_at) {
                log.mark_synced()?;
            }
            idle_at = Instant::now() + IDLE_DELAY;
        }
        if is_stopping {
            return Ok(());
        }
        let synced = shared.log.get_synced_position();
        if shared.log.pending.lock().is_sync_requested {
            shared.clients.wake_senders(synced);
        } else {
            shared.clients.send_durable_messages(synced);
        }
    }
}

fn sync_records(shared: &Shared, log: &mut Log, records: &[Record]) -> Result<(), ServerError> {
    if records.is_empty() {
        return Ok(());
    }
    let started_at = Instant::now();
    records.iter().for_each(|record| log.append(record));
    let position = log.sync()?;
    shared
        .log
        .synced_position
        .store(position.0, Ordering::SeqCst);
    shared.consensus.handle_synced(position);
    shared
        .log
        .unsynced_bytes
        .fetch_sub(records.iter().map(get_batch_bytes).sum(), Ordering::Relaxed);
    shared
        .metrics
        .sync_seconds
        .observe(started_at.elapsed().as_secs_f64());
    Ok(())
}
