//! The ledger thread: applies final batches to the second engine.

use std::mem;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use kestrel_protocol::environment::LedgerTask;
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::state_machine::{EventSink, StateMachine};
use kestrel_storage::Ledger;
use parking_lot::{Condvar, Mutex};

use crate::error::ServerError;
use crate::shared::Shared;

/// Queued bytes at which the replica stops adding batches. It covers a snapshot of a large book at the highest rate.
const QUEUED_BYTES_MAX: usize = 128 << 20;
/// Queued bytes past which a task that only answers a peer is dropped.
const OPTIONAL_BYTES_MAX: usize = QUEUED_BYTES_MAX / 2;
/// What each task counts as, besides the data that it holds.
const TASK_OVERHEAD_BYTES: usize = 512;
/// Interval at which the thread checks whether the archive has room again.
const CONGESTION_POLL_INTERVAL: Duration = Duration::from_millis(2);

fn get_task_size(task: &LedgerTask) -> usize {
    let data_bytes = match task {
        LedgerTask::Finalize(run) => run.get_size(),
        LedgerTask::HandleMessage { message, .. } => match &**message {
            PeerMessage::Backfill { runs, .. } => runs.iter().map(|run| run.get_size()).sum(),
            _ => 0,
        },
        _ => 0,
    };
    TASK_OVERHEAD_BYTES + data_bytes
}

#[derive(Default)]
pub struct LedgerQueue {
    tasks: Mutex<Vec<LedgerTask>>,
    condition: Condvar,
    queued_bytes: AtomicUsize,
}

impl LedgerQueue {
    pub fn send(&self, task: LedgerTask) {
        let is_optional = matches!(
            task,
            LedgerTask::SendHistory { .. } | LedgerTask::HandleMessage { .. }
        );
        let size = get_task_size(&task);
        if is_optional && self.get_queued_bytes() + size > OPTIONAL_BYTES_MAX {
            return;
        }
        self.queued_bytes.fetch_add(size, Ordering::Relaxed);
        self.tasks.lock().push(task);
        self.condition.notify_one();
    }

    pub fn wake(&self) {
        let _tasks = self.tasks.lock();
        self.condition.notify_one();
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queued_bytes.load(Ordering::Relaxed)
    }

    pub fn is_congested(&self) -> bool {
        self.get_queued_bytes() >= QUEUED_BYTES_MAX
    }
}

/// Runs until the replica stops. Tasks that are still queued then are repeated by the next recovery.
pub fn run<S: StateMachine>(
    shared: &Shared,
    mut ledger: Ledger<S>,
    mut events: impl EventSink,
) -> Result<(), ServerError> {
    let queue = &shared.ledger;
    while !shared.is_stopping() {
        let mut queued = queue.tasks.lock();
        queue.condition.wait_while(&mut queued, |queued| {
            queued.is_empty() && !shared.is_stopping()
        });
        let tasks = mem::take(&mut *queued);
        drop(queued);
        for task in tasks {
            while ledger.is_congested() && !shared.is_stopping() {
                thread::sleep(CONGESTION_POLL_INTERVAL);
            }
            if shared.is_stopping() {
                break;
            }
            let (size, started_at) = (get_task_size(&task), Instant::now());
            if matches!(task, LedgerTask::StoreEvidence(_)) {
                shared.metrics.equivocations.inc();
            }
            ledger.run_task(task, &mut events)?;
            shared
                .metrics
                .ledger_task_seconds
                .observe(started_at.elapsed().as_secs_f64());
            queue.queued_bytes.fetch_sub(size, Ordering::Relaxed);
        }
    }
    Ok(())
}
