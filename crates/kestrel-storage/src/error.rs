//! Storage failures. Each stops a replica, except damage and the failure of a read on behalf of a peer.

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
    /// Returns the error of a failed `open` or read. It is damage if the device or the file system has lost the data.
    pub(crate) fn from_failed_read(action: &'static str, path: String, cause: io::Error) -> Self {
        match cause.raw_os_error() {
            Some(libc::EIO | libc::EBADMSG | libc::EUCLEAN | libc::ENODATA) => Self::Damaged {
                path,
                detail: format!("cannot {action} it: {cause}"),
            },
            _ => Self::Io {
                action,
                path,
                cause,
            },
        }
    }

    pub(crate) fn is_out_of_space(&self) -> bool {
        let kinds = [io::ErrorKind::StorageFull, io::ErrorKind::QuotaExceeded];
        matches!(self, Self::Io { cause, .. } if kinds.contains(&cause.kind()))
    }

    pub(crate) fn is_not_found(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if cause.kind() == io::ErrorKind::NotFound)
    }

    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Damaged { .. })
    }
}

/// Returns `None` in place of an error of damage.
pub(crate) fn ignore_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_damage() => Ok(None),
        result => result.map(Some),
    }
}
