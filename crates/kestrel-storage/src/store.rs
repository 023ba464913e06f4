//! One replica's data directory and its layout.

use std::ops::Deref;
use std::sync::Arc;

use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::ReplicaId;

use crate::directory::DataDirectory;
pub(crate) use crate::directory::{
    DAMAGED_INFIX, File, LOG_DIRECTORY, RETIRED_EXTENSION, TEMPORARY_EXTENSION, format_path,
};
use crate::disk::Disk;
use crate::error::Result;
use crate::options::StorageOptions;

pub(crate) const CHECKPOINT_DIRECTORY: &str = "checkpoints";
pub(crate) const ARCHIVE_DIRECTORY: &str = "archive";
pub(crate) const EVIDENCE_DIRECTORY: &str = "evidence";
pub(crate) const DIRECTORIES: [&str; 4] = [
    LOG_DIRECTORY,
    CHECKPOINT_DIRECTORY,
    ARCHIVE_DIRECTORY,
    EVIDENCE_DIRECTORY,
];
/// Attempts of an operation that a running replica can disturb by renaming or removing a file.
const ATTEMPT_COUNT_MAX: usize = 4;

/// The data directory of one replica. Creating the value accesses nothing.
#[derive(Clone)]
pub struct Store {
    directory: DataDirectory,
    pub(crate) cluster: Arc<Cluster>,
}

impl Deref for Store {
    type Target = DataDirectory;

    fn deref(&self) -> &DataDirectory {
        &self.directory
    }
}

impl Store {
    pub fn new(
        disk: Arc<dyn Disk>,
        cluster: Arc<Cluster>,
        replica: ReplicaId,
        options: StorageOptions,
    ) -> Self {
        let directory = DataDirectory {
            disk,
            cluster_id: cluster.id,
            replica,
            options,
        };
        Self { directory, cluster }
    }

    /// Returns the store of the same replica on `disk`.
    pub(crate) fn with_disk(&self, disk: Arc<dyn Disk>) -> Self {
        Self::new(
            disk,
            self.cluster.clone(),
            self.replica,
            self.options.clone(),
        )
    }
}

/// Repeats `operation` while it finds a missing or inconsistent file, which a running replica can cause.
pub(crate) fn retry_after_races<T>(mut operation: impl FnMut() -> Result<T>) -> Result<T> {
    for _ in 1..ATTEMPT_COUNT_MAX {
        match operation() {
            Err(error) if error.is_not_found() || error.is_damage() => {}
            result => return result,
        }
    }
    operation()
}
