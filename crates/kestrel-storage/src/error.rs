//! Storage failures. Each stops a replica, except damage that recovery handles by fencing.

use std::io;

use kestrel_protocol::codec::DecodeError;

pub(crate) type Result<T> = std::result::Result<T, StorageError>;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("cannot {action} {path}: {cause}")]
    Io {
        action: &'static str,
        path: String,
        cause: io::Error,
    },
    #[error("data directory {path} is locked by another process")]
    Locked { path: String },
    #[error("{path} is damaged: {detail}")]
    Damaged { path: String, detail: String },
    /// An intact file of another cluster, replica or format version, or a directory that does not suit the operation.
    #[error("cannot use {path}: {detail}")]
    Unusable { path: String, detail: String },
    #[error(
        "the disk of {path} has {free_bytes} bytes free, below the minimum of {free_bytes_min}"
    )]
    DiskFull {
        path: String,
        free_bytes: u64,
        free_bytes_min: u64,
    },
    #[error("the log refuses writes because an earlier write or sync failed")]
    LogFailed,
    #[error("cannot restore the engine: {0}")]
    Snapshot(#[from] DecodeError),
}

impl StorageError {
    pub(crate) fn is_not_found(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if cause.kind() == io::ErrorKind::NotFound)
    }

    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Damaged { .. })
    }
}
