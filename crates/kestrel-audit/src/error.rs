//! Failures of an export, a verification or a prune.

use std::io;
use std::path::{Path, PathBuf};

use kestrel_config::ConfigError;
use kestrel_protocol::codec::DecodeError;
use kestrel_protocol::ids::{Position, Sequence};
use kestrel_storage::StorageError;

pub(crate) type Result<T> = std::result::Result<T, AuditError>;

/// Why an export, a verification or a prune has failed.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum AuditError {
    /// A file cannot be accessed.
    #[error("cannot {action} {}: {cause}", path.display())]
    Io {
        /// The verb of the operation, such as `read`.
        action: &'static str,
        /// The file.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// A file is not of the expected kind, or does not prove its content.
    #[error("{kind} {}: {reason}", path.display())]
    InvalidFile {
        /// The role of the file, such as `receipt`.
        kind: &'static str,
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// A signed log is not the cluster's final history.
    #[error(transparent)]
    Defect(#[from] Defect),
    /// A CSV file differs from the logs.
    #[error(
        "verification fails{}: line {line} of {} {difference}",
        position.map(|position| format!(" at position {position}")).unwrap_or_default(),
        path.display()
    )]
    CsvMismatch {
        /// The CSV file.
        path: PathBuf,
        /// The line of the first difference, from 1.
        line: u64,
        /// The position of the expected row, or `None` if the logs have no further row.
        position: Option<Position>,
        /// The column and both values, with the probable cause.
        difference: String,
    },
    /// The call changed nothing, because its arguments conflict or it could lose history.
    #[error("{0}")]
    Refused(String),
    /// The replica's data cannot be read or pruned.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// `exported.toml` cannot be read.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The genesis state or a checkpoint is not one that this program can execute.
    #[error("cannot restore the state before the first batch: {0}")]
    Snapshot(#[from] DecodeError),
}

/// The first point at which a signed log departs from the final history.
#[derive(Debug, thiserror::Error)]
#[error("log {}: verification fails at position {position} (batch {sequence}): {reason}", path.display())]
pub struct Defect {
    /// The log.
    pub path: PathBuf,
    /// The first position of the altered envelope or batch.
    pub position: Position,
    /// The batch.
    pub sequence: Sequence,
    /// The check that failed.
    pub reason: String,
}

impl AuditError {
    /// Returns whether the reader of an output pipe has exited.
    pub fn is_broken_pipe(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if cause.kind() == io::ErrorKind::BrokenPipe)
    }

    pub(crate) fn wrap_io(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Io {
            action,
            path: path.to_owned(),
            cause,
        }
    }

    pub(crate) fn from_invalid_file(
        kind: &'static str,
        path: &Path,
        reason: impl ToString,
    ) -> Self {
        Self::InvalidFile {
            kind,
            path: path.to_owned(),
            reason: reason.to_string(),
        }
    }
}
