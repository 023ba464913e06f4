//! The log thread: one write and one sync for each of the node's requests, and then the replies.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use kestrel_node::effect::SyncRequest;
use kestrel_protocol::record::Record;
use kestrel_storage::Log;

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

pub struct LogThread {
    pub writes: Arc<WorkQueue<LogWrite>>,
    pub node: Arc<NodeRunner>,
    pub machine_faults: Arc<MachineFaults>,
    pub metrics: Arc<Metrics>,
    pub shutdown: Arc<Shutdown>,
}

impl LogThread {
    /// Runs until the replica stops. After a failed sync nothing that waits for it is ever released.
    pub fn run(self, mut log: Log) -> Result<(), ServerError> {
        let mut idle_at = Some(Instant::now() + IDLE_DELAY);
        while !self.shutdown.is_requested() {
            let Some(LogWrite { records, request }) = self.writes.wait_for_item(idle_at) else {
                log.mark_synced()?;
                idle_at = None;
                continue;
            };

            let started_at = Instant::now();
            for record in &records {
                log.append(record);
            }
            self.wait_for_injected_delay(started_at);
            let synced = request.sync_log(&mut log)?;
            let finished_at = Instant::now();
            self.node.run_node(ClientWrites::InlineIfIdle, |access| {
                access.get_node().handle_synced(synced)
            });

            self.metrics.record_sync(&records, finished_at - started_at);
            idle_at = Some(finished_at + IDLE_DELAY);
        }

        for record in self.node.take_unsynced_records() {
            log.append(&record);
        }
        Ok(log.mark_synced()?)
    }

    fn wait_for_injected_delay(&self, started_at: Instant) {
        while let delay_us @ 1.. = self.machine_faults.sync_delay_us.load(Ordering::Relaxed)
            && started_at.elapsed() < Duration::from_micros(delay_us)
            && !self.shutdown.wait_for_request_within(DELAY_POLL_INTERVAL)
        {}
    }
}
