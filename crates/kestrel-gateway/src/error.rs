//! The failures that stop the gateway.

use std::io;
use std::path::{Path, PathBuf};

use kestrel_book::RejectReason;
use kestrel_client::{ClientId, SessionId, StreamError};
use kestrel_config::ConfigError;
use kestrel_protocol::request::SessionError;
use kestrel_storage::StorageError;

#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Label(#[from] kestrel_book::LabelError),
    #[error("{}: {problem}", path.display())]
    Invalid { path: PathBuf, problem: String },
    #[error("cannot {action}: {error}")]
    Io { action: String, error: io::Error },
    #[error("cluster session {session} failed: {error}")]
    Session {
        session: SessionId,
        error: SessionError,
    },
    #[error("the cluster refuses the gateway's key: {0}")]
    Key(SessionError),
    #[error(
        "state_directory belongs to client {client}, whose key is needed to cancel and report its orders: {error}"
    )]
    OldKey { client: ClientId, error: Box<Self> },
    #[error(
        "state_directory is out of date, because another gateway has served client {0} since; replace the key in that gateway, or start this one with client = {0} and let it take over first"
    )]
    OldKeyInUse(ClientId),
    #[error(
        "the last fills of client {0} cannot be read without its label key; copy labels/client-{0}-*.key from the firm's directory"
    )]
    MissingLabelKey(ClientId),
    #[error(
        "state_directory belongs to client {old_client}, and only a successor can read the last fills of a revoked client; run `kestrel firm revoke {old_client} --successor {new_client}`"
    )]
    NotSuccessor {
        old_client: ClientId,
        new_client: ClientId,
    },
    #[error(
        "orders of the revoked client {0} still rest, and their fills could not be reported; run `kestrel firm cancel-orders {0}`"
    )]
    RevokedOrdersRest(ClientId),
    #[error(
        "cannot move an order of session {session} to client {new_client}, which must be of the same firm: {reason}"
    )]
    Transfer {
        session: SessionId,
        new_client: ClientId,
        reason: RejectReason,
    },
    #[error(
        "state_directory belongs to client {0}, and has none of the configured sessions; give this gateway its own state_directory, or keep the sessions while you replace the key"
    )]
    OtherGatewayState(ClientId),
    #[error(
        "state_directory belongs to client {old_client}, and its release has not recorded its traders, so no order is canceled; give this gateway its own state_directory, or to replace the key, first start it once with client = {old_client} or run `kestrel firm revoke {old_client} --successor {new_client}`"
    )]
    UnrecordedTraders {
        old_client: ClientId,
        new_client: ClientId,
    },
    #[error("client {0} is a drop copy, and cannot replace the key of a gateway that trades")]
    ReadOnlyReplacement(ClientId),
    #[error("a sync of state_directory has not returned")]
    DiskStalled,
    #[error(
        "the configuration has {session_count} sessions, and at most {sessions_max} can be logged on; the limit follows the descriptor limit, up to 8192"
    )]
    TooManySessions {
        session_count: usize,
        sessions_max: usize,
    },
    /// It does not stop the gateway, which discards its state and becomes a standby.
    #[error("another gateway has acquired the key's lease")]
    StaleState,
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("the execution stream failed: {0}")]
    Stream(#[from] StreamError),
}

impl GatewayError {
    /// Fails if a session's `error` concerns the key, and so every session.
    pub(crate) fn check_key(error: SessionError) -> Result<(), Self> {
        match error {
            SessionError::Revoked | SessionError::UnknownClient => Err(Self::Key(error)),
            _ => Ok(()),
        }
    }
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
