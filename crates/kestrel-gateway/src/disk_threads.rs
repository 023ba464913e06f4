//! The threads that do the journal's slow I/O: one syncs, and one recycles segments.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant};

use kestrel_storage::{Compactor, StorageError, SyncReceipt, SyncTask};

use crate::metrics::{Metrics, Stage};

/// How often spare segments are prepared. One lasts about a second at 50,000 requests/s.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(50);
/// The pause after each background write, which leaves the disk to the syncs.
const SLICE_INTERVAL: Duration = Duration::from_millis(2);

/// The threads end when this is dropped. At most one task of each kind is queued.
pub struct DiskThreads {
    sync_tasks: Sender<SyncTask>,
    released_counts: Sender<u64>,
    /// The receipt of each sync, and a failure of the compactor.
    results: Receiver<Result<SyncReceipt, StorageError>>,
}

impl DiskThreads {
    /// `wake` is called after each sync.
    pub fn spawn(
        compactor: Compactor,
        metrics: Arc<Metrics>,
        wake: Box<dyn Fn() + Send + Sync>,
    ) -> io::Result<Self> {
        let (sync_tasks, queued_tasks) = mpsc::channel::<SyncTask>();
        let (released_counts, queued_counts) = mpsc::channel();
        let (sync_results, results) = mpsc::channel();
        let compactor_results = sync_results.clone();

        thread::Builder::new()
            .name("gateway-sync".into())
            .spawn(move || {
                for task in queued_tasks {
                    let start_time = Instant::now();
                    _ = sync_results.send(Ok(task.run()));
                    metrics.record_stage(Stage::Sync, start_time.elapsed());
                    wake();
                }
            })?;
        thread::Builder::new()
            .name("gateway-compactor".into())
            .spawn(move || {
                if let Err(error) = run_compactor(compactor, &queued_counts) {
                    _ = compactor_results.send(Err(error));
                }
            })?;

        Ok(Self {
            sync_tasks,
            released_counts,
            results,
        })
    }

    pub fn start_sync(&self, task: SyncTask) {
        _ = self.sync_tasks.send(task);
    }

    pub fn release_records(&self, record_count: u64) {
        _ = self.released_counts.send(record_count);
    }

    pub fn take_receipt(&self) -> Result<Option<SyncReceipt>, StorageError> {
        self.results.try_recv().ok().transpose()
    }
}

fn run_compactor(mut compactor: Compactor, counts: &Receiver<u64>) -> Result<(), StorageError> {
    let pause = || thread::sleep(SLICE_INTERVAL);
    loop {
        match counts.recv_timeout(MAINTENANCE_INTERVAL) {
            Ok(record_count) => compactor.write_snapshot(record_count, &[], pause)?,
            Err(RecvTimeoutError::Timeout) => compactor.maintain_segments(pause)?,
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
    }
}
