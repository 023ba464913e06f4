//! The inputs and outputs of the client state machine.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Receipt;
use crate::ids::{Epoch, ReplicaId, RequestNumber, SessionId, Timestamp};
use crate::message::client::ToReplica;
use crate::request::{OPERATION_BYTES_MAX, Outcome, SessionError};
use crate::session_key::SessionSpace;

/// A set of replicas, as one bit per id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSet(u32);

impl FromIterator<ReplicaId> for ReplicaSet {
    fn from_iter<I: IntoIterator<Item = ReplicaId>>(replicas: I) -> Self {
        let mut set = Self::default();
        replicas.into_iter().for_each(|replica| set.insert(replica));
        set
    }
}

impl ReplicaSet {
    /// Returns the set of the ids below `replica_count`, which is at most `REPLICA_COUNT_MAX`.
    pub const fn from_count(replica_count: usize) -> Self {
        Self((1 << replica_count) - 1)
    }

    pub const fn from_replica(replica: ReplicaId) -> Self {
        Self(1 << replica.0)
    }

    pub const fn contains(self, replica: ReplicaId) -> bool {
        self.0 & (1 << replica.0) != 0
    }

    pub const fn insert(&mut self, replica: ReplicaId) {
        self.0 |= 1 << replica.0;
    }

    pub const fn remove(&mut self, replica: ReplicaId) {
        self.0 &= !(1 << replica.0);
    }

    #[must_use]
    pub const fn subtract(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub const fn get_count(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn iter(self) -> impl Iterator<Item = ReplicaId> {
        (0..(u32::BITS - self.0.leading_zeros()) as u16)
            .map(ReplicaId)
            .filter(move |replica| self.contains(*replica))
    }
}

/// When a session lets the replicas discard a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Acknowledgement {
    /// Once the application has received it.
    OnDelivery,
    /// Once the application has acknowledged it, for example after storing it durably.
    Explicit,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RequestOptions {
    /// The request completes as `Outcome::Expired` in a batch with a later timestamp.
    pub expiry: Option<Timestamp>,
    /// The request completes only together with a [`Receipt`].
    pub needs_receipt: bool,
    /// The operation is an administrative one, and the client is a firm.
    pub is_administrative: bool,
}

/// An operation to submit.
#[derive(Clone, Copy, Debug)]
pub struct Command<'a> {
    pub operation: &'a [u8],
    /// Any value. It is returned with the completion.
    pub token: u64,
    pub options: RequestOptions,
}

/// Why a command was not accepted. It was never sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    #[error("session {0} is not open")]
    SessionNotOpen(SessionId),
    #[error("the client already has {0} unfinished requests (backlog_max)")]
    BacklogFull(usize),
    #[error("the operation has {0} bytes, and the limit is {OPERATION_BYTES_MAX}")]
    OperationTooLong(usize),
}

/// A message that its replica did not authenticate for this client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the message's MAC does not match the key shared with replica {0}")]
pub struct InvalidMac(pub ReplicaId);

/// The evidence on which a request completed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    /// Matching replies from all replicas.
    Fast,
    /// Matching replies and local commits from a quorum.
    Commit,
}

/// The final outcome of a submitted request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Completion<'a> {
    pub session: SessionId,
    pub number: RequestNumber,
    pub token: u64,
    /// `Executed`, `Administered`, `Expired`, `Voided` or `OverLimit`.
    pub outcome: Outcome<'a>,
    pub path: Path,
    pub receipt: Option<Box<Receipt>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event<'a> {
    /// A result that an earlier process did not acknowledge. These precede `Opened`, in number order.
    Recovered {
        session: SessionId,
        number: RequestNumber,
        outcome: Outcome<'a>,
    },
    /// The session accepts commands. No request from `next_number` on was executed for an earlier process.
    Opened {
        session: SessionId,
        epoch: Epoch,
        next_number: RequestNumber,
    },
    /// Completions of one session are delivered in number order.
    Completed(Completion<'a>),
    /// The session has failed before this request completed. If `was_sent`, the request may have executed.
    Abandoned {
        session: SessionId,
        number: RequestNumber,
        token: u64,
        was_sent: bool,
    },
    /// The session has ended, with `SessionError::Closed` if it was closed. This follows its `Abandoned` events.
    SessionFailed {
        session: SessionId,
        error: SessionError,
    },
    /// An authenticated message of the event streams.
    Stream { replica: ReplicaId, payload: Bytes },
}

/// The effects of the client state machine.
pub trait ClientEnvironment {
    /// Sends `message` to each of `recipients`. It may be dropped.
    fn send_to_replicas(&mut self, recipients: ReplicaSet, message: &ToReplica);
    fn handle_event(&mut self, event: Event<'_>);

    /// Receives the events of the sessions of every `space`. Only a caller that opens the other spaces implements it.
    #[inline]
    fn handle_session_event(&mut self, space: SessionSpace, event: Event<'_>) {
        if space == SessionSpace::Application {
            self.handle_event(event);
        }
    }
}

/// Counters since the client was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Accepted commands.
    pub request_count: u64,
    /// Times that a numbered request was sent, first transmissions, probes and watched copies included.
    pub transmission_count: u64,
    pub envelope_count: u64,
    /// Envelopes that were also sent to the backups.
    pub watched_count: u64,
    /// Envelopes that were sent because nothing had completed for a timeout.
    pub probe_count: u64,
    /// Envelopes that completed, on either path.
    pub completed_envelope_count: u64,
    /// "Retry later" answers, from the primary or through the log.
    pub retry_later_count: u64,
}
