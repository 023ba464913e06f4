//! The errors of this crate. Each message names the file, the cause and, where there is one, the remedy.

use std::io;
use std::path::{Path, PathBuf};

/// An error of another crate.
pub type BoxedError = Box<dyn std::error::Error + Send + Sync>;

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot {action} {}: {cause}", path.display())]
    Io {
        action: &'static str,
        path: PathBuf,
        cause: io::Error,
    },
    #[error("{} does not exist; check --dir, or create a cluster with `kestrel cluster init`", .0.display())]
    MissingCluster(PathBuf),
    #[error("{} already exists and is not overwritten; remove it or choose another path", .0.display())]
    AlreadyExists(PathBuf),
    #[error("{} is invalid: {reason}", path.display())]
    Invalid { path: PathBuf, reason: String },
    #[error("private key {0} has mode {mode:04o}, which lets other users access it; run `chmod 600 {0}`", path.display())]
    KeyPermissions { path: PathBuf, mode: u32 },
    #[error("private key {} does not match the public key of {identity} in cluster.toml or its latest known configuration. If a change of members has added this key, copy configurations/ from any member to the directory of cluster.toml", path.display())]
    KeyMismatch { path: PathBuf, identity: String },
    #[error("{} has no relay key for port {port}; generate one with `kestrel keys relay` where the firm's key is, and copy it there or name it with --key", directory.display())]
    MissingRelayKey { directory: PathBuf, port: u16 },
    #[error("{} has several relay keys for port {port}; name this relay's with --key", directory.display())]
    AmbiguousRelayKey { directory: PathBuf, port: u16 },
    #[error("replica id {id} is out of range: the cluster has replicas 0 to {}", replica_count - 1)]
    UnknownReplica { id: u16, replica_count: usize },
    #[error("{0}")]
    InvalidOption(String),
    #[error("cannot initialize {}: {cause}", path.display())]
    Initialize { path: PathBuf, cause: BoxedError },
}

impl ConfigError {
    /// Returns a function that wraps the I/O error of performing `action` on `path`.
    pub(crate) fn wrap_io(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| match cause.kind() {
            io::ErrorKind::AlreadyExists => Self::AlreadyExists(path.to_owned()),
            _ => Self::Io {
                action,
                path: path.to_owned(),
                cause,
            },
        }
    }

    pub(crate) fn from_reason(path: &Path, reason: impl ToString) -> Self {
        Self::Invalid {
            path: path.to_owned(),
            reason: reason.to_string().trim_end().to_owned(),
        }
    }
}
