//! Session requests and their outcomes.

use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, Position, RequestNumber, RulesVersion, Timestamp};
use crate::quota::ReachedLimit;
use crate::session_key::SessionKey;

/// Largest operation. A longer one is refused with [`SessionError::Malformed`].
pub const OPERATION_BYTES_MAX: usize = 256;
/// Largest result that a state machine may return.
pub const RESULT_BYTES_MAX: usize = 1024;

/// One request of a session. An envelope's body is a concatenation of encoded requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request<'a> {
    pub session: SessionKey,
    pub epoch: Epoch,
    pub number: RequestNumber,
    /// The client no longer needs the results up to this number.
    pub acknowledged_through: RequestNumber,
    /// The request does not execute in a batch with a later timestamp.
    pub expiry: Option<Timestamp>,
    #[serde(borrow)]
    pub action: Action<'a>,
}

impl Request<'_> {
    /// Returns the first rules that have this request. Under earlier ones it is malformed, and ends its envelope.
    pub fn get_first_rules_version(&self) -> RulesVersion {
        (self.action.get_first_rules_version()).max(self.session.space.get_first_rules_version())
    }

    #[inline(always)]
    pub fn has_expired(&self, batch_timestamp: Timestamp) -> bool {
        self.expiry.is_some_and(|expiry| batch_timestamp > expiry)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action<'a> {
    /// Executes an operation of the state machine.
    Execute(#[serde(with = "serde_bytes")] &'a [u8]),
    /// Consumes `number` if it has not executed, and otherwise returns its cached outcome.
    Void,
    /// Only applies `acknowledged_through`. It ignores `number` and is exempt from caps.
    Acknowledge,
    /// Opens the session under `epoch`, which must be the successor of the current epoch. For a new session that is
    /// the highest epoch of the client's closed sessions, so 0 at first. If only sessions with other keys have raised
    /// that since, the outcome is `Created`.
    /// A repetition with the same `nonce` succeeds again. It ignores `number` and `acknowledged_through`.
    Open { nonce: u64 },
    /// Executes an encoded administrative operation of a firm.
    Administer(#[serde(with = "serde_bytes")] &'a [u8]),
    /// Removes the session and its cached outcomes. It ignores `number` and is exempt from caps.
    Close,
}

impl Action<'_> {
    /// Returns the first rules that have this action. Under earlier ones it is malformed, and ends its envelope.
    pub fn get_first_rules_version(&self) -> RulesVersion {
        match self {
            Self::Close => RulesVersion::V2,
            _ => RulesVersion::INITIAL,
        }
    }
}

/// What executing one request produced. The order of the variants is part of the stored formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome<'a> {
    Executed {
        position: Position,
        #[serde(with = "serde_bytes")]
        result: &'a [u8],
    },
    /// The encoded result of an administrative operation.
    Administered(#[serde(with = "serde_bytes")] &'a [u8]),
    Expired,
    Voided,
    Acknowledged,
    /// The results after `acknowledged_through` and before `next_number` are cached. `Void` returns each.
    Opened {
        acknowledged_through: RequestNumber,
        next_number: RequestNumber,
    },
    /// Not executed, because the session's next request is `next_number`. It may execute later.
    OutOfOrder {
        next_number: RequestNumber,
    },
    /// Not executed, because too many results are unacknowledged. It may execute later.
    RetryLater,
    /// This transmission did not execute, for a reason that a retry does not remove.
    Refused(SessionError),
    /// The encoded cached outcome of the request number, which is not known to belong to this request's operation.
    /// It answers a `Void`, and a retry of a request that executed under the initial rules. It makes no receipt.
    Unbound(#[serde(with = "serde_bytes")] &'a [u8]),
    /// Not executed, and final: the client or its firm has stayed at a limit on unacknowledged results or on work.
    OverLimit(ReachedLimit),
    Closed,
    /// Not executed, because the client has used its share of execution. It may execute later.
    Throttled,
    /// Like `Opened`, for a new session that has a later epoch than its `Open` has named.
    Created {
        epoch: Epoch,
        next_number: RequestNumber,
    },
}

impl Outcome<'_> {
    /// Returns whether the outcome consumes its request number, and is cached.
    pub fn is_final(&self) -> bool {
        matches!(
            self,
            Self::Executed { .. }
                | Self::Administered(_)
                | Self::Expired
                | Self::Voided
                | Self::OverLimit(_)
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum SessionError {
    #[error(
        "the session is at epoch {current}: another process has opened it, or the client was reinstated"
    )]
    WrongEpoch { current: Epoch },
    #[error("the request's result was acknowledged and is no longer cached")]
    AlreadyAcknowledged,
    #[error("the request number was used for a different operation")]
    OperationMismatch,
    #[error("the client has reached sessions_per_client_max")]
    TooManySessions,
    #[error("the client id is not registered")]
    UnknownClient,
    #[error("the client's key is revoked")]
    Revoked,
    #[error("the request is malformed or its operation exceeds {OPERATION_BYTES_MAX} bytes")]
    Malformed,
    #[error("the session is closed")]
    Closed,
    #[error("a quorum of firms has suspended the client")]
    Suspended,
    #[error("{0}; close unused sessions")]
    OverQuota(ReachedLimit),
    /// The session is from before a recovery, does not exist, and is not known to be closed. The client also concludes this itself,
    /// from an epoch or a next request number that has gone back.
    #[error(
        "the cluster has lost completed requests of the session, as `kestrel data recover` can; resume it and reconcile its orders"
    )]
    HistoryLost,
}
