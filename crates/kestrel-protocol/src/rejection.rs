//! Why input from a peer or a client was not used.

use crate::ids::{ClientId, View};
use crate::message::client::Overload;

/// The driver counts these. Some are normal, for example a vote that arrives after its view has ended.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    strum::EnumDiscriminants,
    strum::IntoStaticStr,
    thiserror::Error,
)]
#[strum(serialize_all = "snake_case")]
#[strum_discriminants(name(RejectionKind), derive(PartialOrd, Ord))]
pub enum Rejection {
    #[error("the replica is starting or fenced")]
    Starting,
    #[error("the message is of view {actual}, and the replica is in view {expected}")]
    WrongView { actual: View, expected: View },
    #[error("the sender or the receiver does not have the role that the message needs")]
    WrongSender,
    #[error("{0}")]
    Malformed(&'static str),
    #[error("a signature or a MAC is invalid")]
    InvalidSignature,
    #[error("client {0} is not registered in final state, or is not attached to the link")]
    UnknownClient(ClientId),
    #[error("the sender has exceeded its budget, or recently sent an invalid signature")]
    RateLimited,
    #[error("the queue is full")]
    QueueFull,
    #[error("the client or its firm has reached its quota log_bytes_per_second")]
    QuotaExceeded,
    #[error("the message answers no request of this replica")]
    Unsolicited,
}

impl From<Overload> for Rejection {
    fn from(cause: Overload) -> Self {
        match cause {
            Overload::QueueFull => Self::QueueFull,
            Overload::EnvelopeRate => Self::RateLimited,
            Overload::LogQuota => Self::QuotaExceeded,
        }
    }
}
