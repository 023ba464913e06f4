//! The failures that stop the gateway.

use std::io;
use std::path::{Path, PathBuf};

use kestrel_client::{SessionId, StreamError};
use kestrel_config::ConfigError;
use kestrel_protocol::request::SessionError;

#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("{}: {problem}", path.display())]
    Invalid { path: PathBuf, problem: String },
    #[error("cannot {action}: {error}")]
    Io { action: String, error: io::Error },
    #[error("cluster session {session} failed: {error}")]
    Session {
        session: SessionId,
        error: SessionError,
    },
    #[error(
        "cluster session {0} has requests that state_directory does not know: it is old, or the session is shared"
    )]
    ForeignRequests(SessionId),
    #[error("the execution stream failed: {0}")]
    Stream(#[from] StreamError),
}

impl GatewayError {
    pub(crate) fn from_problem(path: &Path, problem: impl ToString) -> Self {
        Self::Invalid {
            path: path.to_owned(),
            problem: problem.to_string(),
        }
    }

    /// Returns a function for `map_err`.
    pub(crate) fn from_action(action: impl ToString) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::Io {
            action: action.to_string(),
            error,
        }
    }
}
