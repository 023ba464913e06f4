//! The ledger thread: applies final batches to the second engine.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use kestrel_node::effect::LedgerTask;
use kestrel_protocol::state_machine::StateMachine;
use kestrel_storage::Ledger;
use kestrel_stream::EventRecorder;

use crate::error::ServerError;
use crate::metrics::Metrics;
use crate::sampler::EnvelopeSample;
use crate::shutdown::Shutdown;
use crate::work_queue::WorkQueue;

/// Interval at which the thread checks whether the archive has capacity again.
const CONGESTION_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub struct QueuedTask {
    task: LedgerTask,
    queued_at: Instant,
}

impl From<LedgerTask> for QueuedTask {
    fn from(task: LedgerTask) -> Self {
        let queued_at = Instant::now();
        Self { task, queued_at }
    }
}

#[derive(Default)]
pub struct LedgerQueue {
    /// The node bounds their size.
    pub tasks: WorkQueue<QueuedTask>,
    finished_bytes: AtomicU64,
}

impl LedgerQueue {
    /// Returns the total size of the tasks that have finished.
    pub fn get_finished_bytes(&self) -> u64 {
        self.finished_bytes.load(Ordering::Relaxed)
    }
}

pub struct LedgerThread {
    pub queue: Arc<LedgerQueue>,
    pub sample: Arc<EnvelopeSample>,
    pub metrics: Arc<Metrics>,
    pub shutdown: Arc<Shutdown>,
}

impl LedgerThread {
    /// Runs until the replica stops. Tasks that are still queued then are repeated by the next recovery.
    pub fn run<S: StateMachine>(
        self,
        mut ledger: Ledger<S>,
        mut events: EventRecorder,
    ) -> Result<(), ServerError> {
        while let Some(QueuedTask { task, queued_at }) = self.queue.tasks.wait_for_item(None) {
            while ledger.is_congested() {
                if self.shutdown.is_requested() {
                    return Ok(());
                }
                thread::sleep(CONGESTION_POLL_INTERVAL);
            }

            let size = task.get_size();
            let started_at = Instant::now();
            match &task {
                LedgerTask::Finalize(run) => {
                    self.sample.offer_run(run);
                    events.trace_batches(&run.batches, queued_at);
                }
                LedgerTask::ApplyComplete(batch) => {
                    events.trace_batches(std::slice::from_ref(batch), queued_at)
                }
                LedgerTask::StoreEvidence(_) => _ = self.metrics.equivocations.inc(),
                _ => {}
            }
            events.set_backlog(!self.queue.tasks.is_empty());
            ledger.start_task(task, &mut events)?;
            self.metrics
                .ledger_task_seconds
                .observe(started_at.elapsed().as_secs_f64());
            self.queue
                .finished_bytes
                .fetch_add(size as u64, Ordering::Relaxed);

            while self.queue.tasks.is_empty() && ledger.advance_snapshot() {}
        }
        Ok(())
    }
}
