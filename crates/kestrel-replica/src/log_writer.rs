//! The log threads. Each takes one of the node's requests, writes and syncs it, and then sends the replies.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use kestrel_node::effect::{SyncRequest, SyncedPosition};
use kestrel_protocol::record::Record;
use kestrel_storage::{FrameWrite, Log, StorageError, SyncedFrame};
use parking_lot::Mutex;

use crate::error::ServerError;
use crate::filter::MachineFaults;
use crate::metrics::Metrics;
use crate::node_runner::{ClientWrites, NodeRunner};
use crate::shutdown::Shutdown;
use crate::work_queue::WorkQueue;

/// A log that has been idle for this long is marked as synced.
const IDLE_DELAY: Duration = Duration::from_millis(50);
const DELAY_POLL_INTERVAL: Duration = Duration::from_millis(1);

pub struct LogWrite {
    pub records: Vec<Record>,
    pub request: SyncRequest,
}

struct LogState {
    log: Log,
    /// The requests whose writes have begun and that the synced prefix does not cover, in order.
    running_requests: VecDeque<SyncRequest>,
    /// When the log is marked as synced. It is `None` while a write is in flight, and after the mark.
    idle_at: Option<Instant>,
}

pub struct SharedLog {
    state: Mutex<LogState>,
    /// The results that the node has not taken, in order. A holder of the node's lock must not wait for `state`, which
    /// is held during the sync of the idle mark.
    synced_positions: Mutex<Vec<SyncedPosition>>,
}

impl SharedLog {
    pub fn new(log: Log) -> Self {
        Self {
            state: Mutex::new(LogState {
                log,
                running_requests: VecDeque::new(),
                idle_at: Some(Instant::now() + IDLE_DELAY),
            }),
            synced_positions: Mutex::default(),
        }
    }

    /// Takes the next of `writes` under the lock of `state`, which keeps the records in order.
    fn begin_write(
        &self,
        writes: &WorkQueue<LogWrite>,
    ) -> Result<Option<(FrameWrite, Vec<Record>)>, ServerError> {
        let mut state = self.state.lock();
        let Some(LogWrite { records, request }) = writes.take_item() else {
            return Ok(None);
        };
        for record in &records {
            state.log.append(record);
        }
        state.running_requests.push_back(request);
        state.idle_at = None;
        Ok(Some((state.log.begin_write()?, records)))
    }

    /// Returns whether the synced prefix has grown.
    fn finish_write(&self, frame: SyncedFrame) -> Result<bool, ServerError> {
        let LogState {
            log,
            running_requests,
            idle_at,
        } = &mut *self.state.lock();
        log.finish_write(frame)?;

        let initial_count = running_requests.len();
        while let Some(request) = running_requests.pop_front_if(|request| request.is_synced(log)) {
            self.synced_positions.lock().push(request.confirm_sync(log));
        }
        *idle_at = running_requests
            .is_empty()
            .then(|| Instant::now() + IDLE_DELAY);
        Ok(running_requests.len() < initial_count)
    }

    fn mark_if_idle(&self) -> Result<(), ServerError> {
        let mut state = self.state.lock();
        if state
            .idle_at
            .take_if(|time| *time <= Instant::now())
            .is_some()
        {
            state.log.mark_synced()?;
        }
        Ok(())
    }
}

#[derive(Clone)]
pub struct LogThread {
    pub writes: Arc<WorkQueue<LogWrite>>,
    pub node: Arc<NodeRunner>,
    pub machine_faults: Arc<MachineFaults>,
    pub metrics: Arc<Metrics>,
    pub shutdown: Arc<Shutdown>,
}

impl LogThread {
    /// Runs until the replica stops. After a failed sync nothing that waits for it is ever released.
    pub fn run(self, log: Arc<SharedLog>) -> Result<(), ServerError> {
        let result = self.write_until_shutdown(&log).and_then(|()| {
            // Only the last thread to end gets the log.
            let Some(log) = Arc::into_inner(log) else {
                return Ok(());
            };
            let mut log = log.state.into_inner().log;
            for record in self.node.take_unsynced_records() {
                log.append(&record);
            }
            Ok(log.mark_synced()?)
        });
        match result {
            // The thread whose write has failed reports the cause.
            Err(ServerError::Storage(StorageError::LogFailed)) => Ok(()),
            result => result,
        }
    }

    fn write_until_shutdown(&self, log: &SharedLog) -> Result<(), ServerError> {
        while !self.shutdown.is_requested() {
            let idle_at = log.state.lock().idle_at;
            self.writes.wait_until_ready(idle_at);
            let started_at = Instant::now();
            let Some((write, records)) = log.begin_write(&self.writes)? else {
                log.mark_if_idle()?;
                continue;
            };

            self.wait_for_injected_delay(started_at);
            let frame = write.write_frame().sync_frame();
            let duration = started_at.elapsed();
            if log.finish_write(frame)? {
                self.node.run_node(ClientWrites::InlineIfIdle, |access| {
                    for synced in log.synced_positions.lock().drain(..) {
                        access.get_node().handle_synced(synced);
                    }
                });
            }
            self.metrics.record_sync(&records, duration);
        }
        Ok(())
    }

    fn wait_for_injected_delay(&self, started_at: Instant) {
        while let delay_us @ 1.. = self.machine_faults.sync_delay_us.load(Ordering::Relaxed)
            && started_at.elapsed() < Duration::from_micros(delay_us)
            && !self.shutdown.wait_for_request_within(DELAY_POLL_INTERVAL)
        {}
    }
}
