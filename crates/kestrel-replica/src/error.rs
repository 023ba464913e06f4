//! The reasons for which a replica does not start, or stops by itself.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use kestrel_config::ConfigError;
use kestrel_protocol::ids::Sequence;
use kestrel_storage::StorageError;

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("cannot listen on {address}: {cause}")]
    Listen {
        address: SocketAddr,
        cause: io::Error,
    },
    #[error("cannot write {}: {cause}", path.display())]
    PidFile { path: PathBuf, cause: io::Error },
    #[error(
        "this replica's results or state differ from a quorum's at sequence {0}; check its version and hardware"
    )]
    Diverged(Sequence),
    #[error(
        "this replica's key has been evicted: configuration {0} gives its replica id to another key"
    )]
    Evicted(u64),
    #[error("thread {0} panicked")]
    Panicked(String),
    #[error("a system call failed: {0}")]
    System(#[from] io::Error),
}
