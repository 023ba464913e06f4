//! Keeps a [`Store`] in the storage crate's log. Syncs and the release of segments are tasks for other threads.
//!
//! When the log has grown to a multiple of the state, a sweep logs every row again, a slice per round. Once that is
//! durable, the records before the sweep are released. No copy of the state is ever made.

use std::sync::Arc;

use kestrel_protocol::crypto::Digest;
use kestrel_storage::{
    Compactor, Disk, RecordLog, StorageError, StorageOptions, SyncReceipt, SyncTask,
};

use crate::store::{Store, SweepPosition};

/// A sweep begins when the log has this many times the bytes of the state. Sweeps then add half to the writes.
const SWEEP_RATIO: usize = 3;

#[derive(Clone)]
pub struct JournalOptions {
    pub storage: StorageOptions,
    /// No sweep begins while the log is shorter.
    pub log_bytes_min: usize,
    /// Rows that a sweep adds to a record, in addition to half as many bytes as the previous record had changes.
    pub sweep_slice_bytes: usize,
}

impl Default for JournalOptions {
    fn default() -> Self {
        Self {
            storage: StorageOptions {
                fills_segments: false,
                ..StorageOptions::default()
            },
            log_bytes_min: 4 << 20,
            sweep_slice_bytes: 4 << 10,
        }
    }
}

#[derive(Clone, Copy)]
enum Sweep {
    Idle,
    /// `released_count` records precede the sweep.
    Running {
        released_count: u64,
        position: SweepPosition,
    },
    /// Record `last_number` ends the sweep, and is not durable yet.
    Logged {
        released_count: u64,
        last_number: u64,
    },
}

pub struct Journal {
    log: RecordLog,
    options: JournalOptions,
    /// Since the latest sweep began, with an estimate of the frames' padding.
    log_bytes: usize,
    /// The log's length at which the size of the state is compared with it next.
    next_check_bytes: usize,
    /// The bytes of the previous record, without those of the sweep.
    change_bytes: usize,
    sweep: Sweep,
    written_count: u64,
    synced_count: u64,
    /// The records that the running sync covers.
    syncing_count: Option<u64>,
}

pub struct OpenedJournal {
    pub journal: Journal,
    pub store: Store,
    /// Pass it the value of [`Journal::take_released_count`], with an empty snapshot.
    pub compactor: Compactor,
}

impl Journal {
    /// Locks `disk` and recovers its state. A damaged log is moved aside, because the cluster can replace it.
    pub fn open(
        disk: Arc<dyn Disk>,
        cluster_id: Digest,
        options: JournalOptions,
    ) -> Result<OpenedJournal, StorageError> {
        let opened = match RecordLog::open(disk.clone(), cluster_id, options.storage.clone()) {
            Err(error) if error.is_damage() => {
                tracing::error!(%error, "the state is damaged; rebuilding it from the cluster");
                RecordLog::recreate(disk.clone(), cluster_id, options.storage.clone())?
            }
            result => result?,
        };

        let mut store = Store::default();
        let mut log_bytes = 0;
        for record in opened.records {
            log_bytes += record.len().max(options.storage.block_bytes as usize);
            store
                .apply_record(&record)
                .map_err(|error| StorageError::Unusable {
                    path: disk.describe_path(""),
                    detail: error.to_string(),
                })?;
        }

        let record_count = opened.log.get_record_count();
        let journal = Self {
            log: opened.log,
            next_check_bytes: options.log_bytes_min,
            options,
            log_bytes,
            change_bytes: 0,
            sweep: Sweep::Idle,
            written_count: record_count,
            synced_count: record_count,
            syncing_count: None,
        };
        Ok(OpenedJournal {
            journal,
            store,
            compactor: opened.compactor,
        })
    }

    /// Returns the number of the last appended record.
    pub fn get_record_count(&self) -> u64 {
        self.log.get_record_count()
    }

    pub fn get_synced_count(&self) -> u64 {
        self.synced_count
    }

    pub fn is_sweeping(&self) -> bool {
        matches!(self.sweep, Sweep::Running { .. })
    }

    /// Appends the changes of `store` and the next slice of a sweep as one record, in memory.
    pub fn append_changes(&mut self, store: &mut Store) {
        self.begin_sweep_if_due(store);

        let mut swept_bytes = 0;
        if let Sweep::Running {
            released_count,
            position,
        } = self.sweep
        {
            let initial_budget =
                self.options.sweep_slice_bytes + self.change_bytes / (SWEEP_RATIO - 1);
            let mut byte_budget = initial_budget;
            self.sweep = match store.sweep_rows(position, &mut byte_budget) {
                Some(position) => Sweep::Running {
                    released_count,
                    position,
                },
                None => Sweep::Logged {
                    released_count,
                    last_number: self.get_record_count() + 1,
                },
            };
            swept_bytes = initial_budget - byte_budget;
        }

        if let Some(record) = store.take_record() {
            self.log.append(&record);
            self.log_bytes += record.len();
            self.change_bytes = record.len().saturating_sub(swept_bytes);
        }
    }

    fn begin_sweep_if_due(&mut self, store: &Store) {
        if !matches!(self.sweep, Sweep::Idle) || self.log_bytes < self.next_check_bytes {
            return;
        }

        self.next_check_bytes = self.log_bytes + self.options.log_bytes_min;
        if self.log_bytes >= SWEEP_RATIO * store.count_row_bytes() {
            self.log_bytes = 0;
            self.next_check_bytes = self.options.log_bytes_min;
            self.sweep = Sweep::Running {
                released_count: self.get_record_count(),
                position: SweepPosition::default(),
            };
        }
    }

    /// Writes the appended records to the page cache. They then survive the process, but not a power loss.
    pub fn write_records(&mut self) -> Result<(), StorageError> {
        if self.written_count < self.get_record_count() {
            self.written_count = self.get_record_count();
            self.log_bytes += self.options.storage.block_bytes as usize / 2;
            self.log.write()?;
        }
        Ok(())
    }

    /// Returns a task that makes all appended records durable, unless they are durable or a sync is running.
    pub fn begin_sync(&mut self) -> Result<Option<SyncTask>, StorageError> {
        if self.syncing_count.is_some() || self.synced_count == self.get_record_count() {
            return Ok(None);
        }

        self.write_records()?;
        self.syncing_count = Some(self.written_count);
        self.log.begin_sync().map(Some)
    }

    pub fn finish_sync(&mut self, receipt: SyncReceipt) -> Result<(), StorageError> {
        self.log.finish_sync(receipt)?;
        self.synced_count = self.syncing_count.take().expect("begin_sync gave the task");
        Ok(())
    }

    /// Makes all appended records durable, on this thread. No sync may be running.
    pub fn sync_records(&mut self) -> Result<(), StorageError> {
        assert!(self.syncing_count.is_none(), "a sync is running");
        self.log.mark_synced()?;
        self.written_count = self.get_record_count();
        self.synced_count = self.written_count;
        Ok(())
    }

    /// Returns the count of the records that are no longer needed, once for each sweep that has become durable.
    pub fn take_released_count(&mut self) -> Option<u64> {
        match self.sweep {
            Sweep::Logged {
                released_count,
                last_number,
            } if last_number <= self.synced_count => {
                self.sweep = Sweep::Idle;
                Some(released_count)
            }
            _ => None,
        }
    }
}
