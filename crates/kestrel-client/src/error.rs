//! The three ways in which a request can fail.

use std::time::Duration;

use kestrel_book::RejectReason;
use kestrel_protocol::client::SubmitError;
use kestrel_protocol::codec::DecodeError;
use kestrel_protocol::ids::RequestNumber;
use kestrel_protocol::message::client::Overload;
use kestrel_protocol::quota::ReachedLimit;
use kestrel_protocol::request::SessionError;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The request never left this process. It is safe to submit it again.
    #[error("not sent: {0}")]
    NotSent(NotSent),
    /// The cluster's answer is final, and the request had no effect.
    #[error("rejected: {0}")]
    Rejected(Rejection),
    /// The request may have executed, or may still execute. Submitting it again could execute it twice.
    #[error("the outcome of request {number} is unknown: {cause}")]
    OutcomeUnknown {
        number: RequestNumber,
        cause: UnknownCause,
    },
}

// `#[from]` would also make the reason the error's source, and a report of the chain would print it twice.
impl From<NotSent> for Error {
    fn from(reason: NotSent) -> Self {
        Self::NotSent(reason)
    }
}

impl From<Rejection> for Error {
    fn from(reason: Rejection) -> Self {
        Self::Rejected(reason)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotSent {
    #[error(transparent)]
    Submit(#[from] SubmitError),
    #[error(
        "the session did not open within {timeout:?}; {attached_count} of {replica_count} replicas are connected"
    )]
    OpenTimeout {
        timeout: Duration,
        attached_count: usize,
        replica_count: usize,
    },
    /// The client keeps trying to open it.
    #[error("the session did not open within {timeout:?}: {cause}")]
    OpenOverload { timeout: Duration, cause: Overload },
    /// The session did not open, and a replica or relay has another wire version, cluster id or key.
    #[error("{0}")]
    Mismatch(String),
    #[error(transparent)]
    SessionFailed(SessionError),
    #[error(
        "the unclaimed result of request {0} fills the session's window; call Session::take_unclaimed"
    )]
    UnclaimedResult(RequestNumber),
    #[error("the session holds session_window ({0}) received results; call Session::acknowledge")]
    UnacknowledgedResults(u32),
    #[error("the public key has a small order, so anyone could sign for it")]
    WeakKey,
    #[error("the client is closed")]
    Closed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error(transparent)]
    Book(RejectReason),
    #[error("the request expired before it was ordered")]
    Expired,
    #[error("the request was voided before it executed")]
    Voided,
    #[error(transparent)]
    OverLimit(ReachedLimit),
    /// The session could not be opened.
    #[error(transparent)]
    Session(SessionError),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnknownCause {
    /// The client keeps retrying the request.
    #[error("no completion within {0:?}")]
    Timeout(Duration),
    /// A timeout while the primary refuses this client's envelopes. The client keeps retrying the request.
    #[error("no completion within {timeout:?}: {cause}")]
    Overload { timeout: Duration, cause: Overload },
    #[error(transparent)]
    SessionFailed(SessionError),
    #[error("the client was closed; resuming the session returns the result")]
    Closed,
    /// The request has executed.
    #[error("its result is not of the expected type: {0}")]
    UnexpectedResult(DecodeError),
}
