//! The three ways in which a request can fail.

use std::time::Duration;

use kestrel_book::{LabelError, RejectReason};
use kestrel_protocol::client::{Acknowledgement, SubmitError};
use kestrel_protocol::codec::DecodeError;
use kestrel_protocol::ids::{RequestNumber, SessionId};
use kestrel_protocol::message::client::Overload;
use kestrel_protocol::quota::ReachedLimit;
use kestrel_protocol::request::SessionError;

use crate::LeaseLoss;

/// Why a request has no result. The variant says whether it is safe to submit it again.
///
/// ```
/// use kestrel_client::{Error, NotSent};
///
/// fn may_have_executed(error: &Error) -> bool {
///     matches!(error, Error::OutcomeUnknown { .. })
/// }
/// assert!(!may_have_executed(&NotSent::Closed.into()));
/// ```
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
        /// The request, for [`crate::Session::void`] or a comparison with recovered results. It is 0 for an opening.
        number: RequestNumber,
        /// It says whether the client still retries the request.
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

/// Why a request never left the process.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotSent {
    /// The backlog is full, or the operation is too long.
    #[error(transparent)]
    Submit(#[from] SubmitError),
    /// The labels in the operation's tag cannot be encrypted.
    #[error(transparent)]
    Labels(#[from] LabelError),
    /// No replica was reachable. The client has stopped opening the session.
    #[error(
        "the session did not open within {timeout:?}; {attached_count} of {replica_count} replicas are connected"
    )]
    OpenTimeout {
        /// The time that the call has waited.
        timeout: Duration,
        /// The replicas that have accepted the client's key.
        attached_count: usize,
        /// The size of the cluster.
        replica_count: usize,
    },
    /// The client has the session open already, in this other mode.
    #[error("this client already has the session open with acknowledgement {0:?}")]
    AcknowledgementMismatch(Acknowledgement),
    /// The session did not open, and a replica or relay has another wire version, cluster id or key.
    #[error("{0}")]
    Mismatch(String),
    /// The session has ended.
    #[error(transparent)]
    SessionFailed(SessionError),
    /// The oldest result waits for [`crate::Session::take_unclaimed`].
    #[error(
        "the unclaimed result of request {0} fills the session's window; call Session::take_unclaimed"
    )]
    UnclaimedResult(RequestNumber),
    /// The results wait for [`crate::Session::acknowledge`].
    #[error("the session holds session_window ({0}) received results; call Session::acknowledge")]
    UnacknowledgedResults(u32),
    /// The session refuses new orders and replaces until its [`crate::SessionLease`] is replaced, ended or dropped.
    #[error(
        "cancel on disconnect of session {0} is lost: {1}; reconcile its orders, and arm it again"
    )]
    LeaseLost(SessionId, LeaseLoss),
    /// The operation would register a key that is not safe.
    #[error("the public key has a small order, so anyone could sign for it")]
    WeakKey,
    /// [`crate::Client::close`] has been called.
    #[error("the client is closed")]
    Closed,
}

/// Why a request had no effect.
///
/// The cluster stores its encoding for `RecordRejection`, so new variants go last.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize,
)]
pub enum Rejection {
    /// The book refused the operation.
    #[error(transparent)]
    Book(RejectReason),
    /// Batch time had passed [`crate::RequestOptions::expiry`].
    #[error("the request expired before it was ordered")]
    Expired,
    /// [`crate::Session::void`] came first.
    #[error("the request was voided before it executed")]
    Voided,
    /// The client or its firm has stayed at a limit on unacknowledged results or on work.
    #[error(transparent)]
    OverLimit(ReachedLimit),
    /// The session could not be opened.
    #[error(transparent)]
    Session(SessionError),
    /// See [`crate::Session::submit_labeled`].
    #[error("an order with this cl_ord_id is resting in the session")]
    DuplicateClOrdId,
    /// The `cl_ord_id` of a replace does not fit in a tag together with the account of its order.
    #[error(transparent)]
    Labels(LabelError),
}

/// Why the outcome of a request is unknown.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnknownCause {
    /// The client keeps retrying the request.
    #[error("no completion within {0:?}")]
    Timeout(Duration),
    /// A timeout while the primary refuses this client's envelopes. The client keeps retrying the request.
    #[error("no completion within {timeout:?}: {cause}")]
    Overload {
        /// The time that the call has waited.
        timeout: Duration,
        /// The limit that the primary has named.
        cause: Overload,
    },
    /// Too few replicas answered. The client has stopped opening the session, but what it has sent may still shut out
    /// the process that had the session then.
    #[error("the session did not open within {timeout:?}: {detail}")]
    OpenTimeout {
        /// The time that the call has waited.
        timeout: Duration,
        /// A mismatch, the limit that the primary has named, or the number of connected replicas.
        detail: String,
    },
    /// A mass cancel has canceled some of its orders, and cannot continue.
    #[error("the mass cancel stopped after {canceled_count} orders: {error}")]
    PartialMassCancel {
        /// The orders that are known to be canceled.
        canceled_count: u64,
        /// The error of its next request.
        error: Box<Error>,
    },
    /// The session ended after the request was sent. Resuming it returns the result, unless it was closed.
    #[error(transparent)]
    SessionFailed(SessionError),
    /// [`crate::Client::close`] was called after the request was sent.
    #[error("the client was closed; resuming the session returns the result")]
    Closed,
    /// The request has executed.
    #[error("its result is not of the expected type: {0}")]
    UnexpectedResult(DecodeError),
}
