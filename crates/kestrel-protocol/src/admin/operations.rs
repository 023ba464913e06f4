//! The operations that a firm sends as `Action::Administer`, under the client id [`ClientId::from_firm`].

use serde::{Deserialize, Serialize};

use super::APPROVALS_PER_FIRM_MAX;
use super::{ListedApproval, ListedClient, ListedSession, QuorumChange, SignatureEvidence};
use crate::crypto::{Digest, PublicKey};
use crate::ids::{ClientId, ReplicaId, RulesVersion, Sequence, SessionId};
use crate::membership::CONFIGURATION_NUMBER_MAX;
use crate::quota::{BookUsage, InvalidQuota, Quotas, ReachedLimit, Resource, Usage};

/// Encode it with [`crate::codec::encode`]. The encoding must fit `OPERATION_BYTES_MAX`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminOperation<'a> {
    /// Registers `client`, an unused id in the firm's range. Its key never changes.
    RegisterClient {
        client: ClientId,
        key: PublicKey,
    },
    /// Permanently refuses the new requests of one of the firm's clients. Its cached outcomes stay readable, and its
    /// orders keep trading.
    RevokeClient {
        client: ClientId,
    },
    /// Executes `operation` for one of the firm's clients, whatever its status, under `Authority::Firm`. Any firm
    /// may cancel all orders of a revoked client of a suspended firm. From rules version 4 on, `client` may also be the firm's
    /// own key, which could enter orders under earlier rules.
    ExecuteForClient {
        client: ClientId,
        session: SessionId,
        #[serde(with = "serde_bytes")]
        operation: &'a [u8],
    },
    /// Approves `operation`. The approval that completes a quorum executes it under `Authority::Quorum`.
    ///
    /// `round` is the number of times that these bytes have executed, so 0 at first. It keeps an approval that
    /// arrives after the quorum from counting toward a later execution.
    Approve {
        round: u64,
        #[serde(with = "serde_bytes")]
        operation: &'a [u8],
    },
    /// Withdraws the firm's pending approval of `operation`.
    Withdraw {
        #[serde(with = "serde_bytes")]
        operation: &'a [u8],
    },
    /// Returns [`AdminResult::Pending`] for `operation`, and changes nothing.
    GetApprovals {
        #[serde(with = "serde_bytes")]
        operation: &'a [u8],
    },
    /// Like `Approve`, for a change of the engine's state. Only `QuorumChange::Suspend` needs `evidence`.
    ApproveChange {
        round: u64,
        change: QuorumChange,
        evidence: Option<SignatureEvidence>,
    },
    WithdrawChange(QuorumChange),
    GetChangeApprovals(QuorumChange),
    /// Limits one of the firm's clients to a part of the firm's quota. [`crate::quota::UNLIMITED`] lets it use all.
    SetClientQuota {
        client: ClientId,
        resource: Resource,
        value: u64,
    },
    /// Returns [`AdminResult::Quotas`] for one of the firm's clients, or for the firm.
    GetQuotas(Option<ClientId>),
    /// Closes up to [`super::CLOSED_SESSIONS_MAX`] sessions of one of the firm's clients, with ids from `first` to `last`.
    CloseSessions {
        client: ClientId,
        first: SessionId,
        last: SessionId,
    },
    /// Returns [`AdminResult::ClientKey`] for a client of any firm.
    GetClientKey(ClientId),
    /// Returns one page of the firm's clients, from `start` on.
    ListClients {
        start: ClientId,
    },
    /// Returns one page of the sessions of one of the firm's clients, from `start` on.
    ListSessions {
        client: ClientId,
        start: SessionId,
    },
    /// Returns one page of the pending approvals of all firms. The first page starts at the default digest.
    ListApprovals {
        start: Digest,
    },
    /// Like `ListClients`, for any firm that is suspended.
    ListSuspendedClients {
        firm: ReplicaId,
        start: ClientId,
    },
    /// Like `RevokeClient`, and atomically cancels all orders of `client`. Returns [`AdminResult::OrdersCanceled`].
    RevokeClientAndCancelOrders {
        client: ClientId,
    },
    /// Lets `successor` read the retained events of `client` once that is revoked, as `Topic::Predecessor`. Both are the
    /// firm's clients. It replaces an earlier successor.
    SetSuccessor {
        client: ClientId,
        successor: ClientId,
    },
}

impl AdminOperation<'_> {
    /// Returns the first rules that have this operation. Under earlier ones it is malformed.
    pub fn get_first_rules_version(&self) -> RulesVersion {
        match self {
            Self::RegisterClient { .. }
            | Self::RevokeClient { .. }
            | Self::ExecuteForClient { .. }
            | Self::Approve { .. }
            | Self::Withdraw { .. }
            | Self::GetApprovals { .. } => RulesVersion::INITIAL,
            Self::RevokeClientAndCancelOrders { .. } | Self::SetSuccessor { .. } => {
                RulesVersion::V3
            }
            _ => RulesVersion::V2,
        }
    }

    /// Returns the work units of the encoded operation, without those of the state machine.
    pub fn compute_work_units(encoded: &[u8]) -> u64 {
        const BASE_UNITS: u64 = 32;
        const CURVE_OPERATION_UNITS: u64 = 512;
        match crate::codec::decode(encoded) {
            Ok(
                AdminOperation::RegisterClient { .. }
                | AdminOperation::ApproveChange {
                    evidence: Some(_), ..
                }
                | AdminOperation::ApproveChange {
                    change: QuorumChange::SetMember { .. },
                    ..
                },
            ) => CURVE_OPERATION_UNITS,
            Ok(AdminOperation::CloseSessions { .. }) => 2 * super::CLOSED_SESSIONS_MAX as u64,
            Ok(
                AdminOperation::ListClients { .. }
                | AdminOperation::ListSuspendedClients { .. }
                | AdminOperation::ListSessions { .. }
                | AdminOperation::ListApprovals { .. },
            ) => 4 * BASE_UNITS,
            _ => BASE_UNITS,
        }
    }
}

/// The content of `Outcome::Administered`. Decode it with [`crate::codec::decode`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminResult {
    Registered,
    Revoked,
    /// The state machine executed the operation, and returned `result`.
    Executed {
        #[serde(with = "serde_bytes")]
        result: Vec<u8>,
    },
    /// `firms` have approved the operation in its current `round`, and are fewer than a quorum.
    Pending {
        round: u64,
        firms: Vec<ReplicaId>,
    },
    Withdrawn,
    /// Nothing changed.
    Refused(AdminError),
    /// The quota or the change is now in effect.
    Applied,
    Quotas {
        quotas: Quotas,
        usage: Usage,
        book_usage: BookUsage,
    },
    SessionsClosed {
        count: u32,
    },
    ClientKey(PublicKey),
    /// In this and the next two, `next` is the start of the next page, or `None` at the end.
    Clients {
        clients: Vec<ListedClient>,
        next: Option<ClientId>,
    },
    Sessions {
        sessions: Vec<ListedSession>,
        next: Option<SessionId>,
    },
    Approvals {
        approvals: Vec<ListedApproval>,
        next: Option<Digest>,
    },
    OrdersCanceled {
        count: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AdminError {
    #[error("the administrative operation is malformed")]
    Malformed,
    #[error("only a firm's key may send administrative operations")]
    NotFirm,
    #[error("the client id is outside the firm's range, {first} to {last}")]
    OutOfRange { first: ClientId, last: ClientId },
    #[error("the client id is already registered")]
    AlreadyRegistered,
    #[error("the firm has reached clients_per_firm_max")]
    TooManyClients,
    #[error("the client id is not one of the firm's clients")]
    NotOwnClient,
    #[error(
        "the operation has executed {current} times, so a new approval must name round {current}"
    )]
    WrongRound { current: u64 },
    #[error("the firm has {APPROVALS_PER_FIRM_MAX} pending approvals")]
    TooManyApprovals,
    #[error("the firm has no pending approval of the operation")]
    NotApproved,
    #[error("the public key has a small order, so anyone could sign for it")]
    WeakKey,
    #[error(transparent)]
    OverQuota(ReachedLimit),
    #[error(transparent)]
    InvalidQuota(#[from] InvalidQuota),
    #[error("a client's quota cannot exceed its firm's, which is {firm_quota}")]
    AboveFirmQuota { firm_quota: u64 },
    #[error("quota {0} applies to firms only")]
    NotClientQuota(Resource),
    #[error("the change is already in effect")]
    AlreadyInEffect,
    #[error("the client id is not registered")]
    UnknownClient,
    #[error("the firm id is not in the cluster")]
    UnknownFirm,
    #[error(
        "a suspension needs an envelope of the client with an invalid signature, in an earlier batch"
    )]
    InvalidEvidence,
    #[error("the client was reinstated at sequence {reinstated_sequence}, after that envelope")]
    StaleEvidence { reinstated_sequence: Sequence },
    #[error("configuration {0} is approved and has not started yet")]
    ConfigurationPending(u64),
    #[error("the cluster has reached configuration {CONFIGURATION_NUMBER_MAX}, the last one")]
    TooManyConfigurations,
    #[error("one of the keys belongs to firm {0}")]
    KeyInUse(ReplicaId),
    #[error(
        "a limit is out of its range, or session_window or results_per_client_max would decrease"
    )]
    InvalidLimits,
    #[error("the firm is not suspended")]
    FirmNotSuspended,
    #[error(
        "the suspension would leave fewer than 2f + 1 firm keys, and no change could be approved again; reinstate or replace a suspended firm first"
    )]
    TooFewFirms,
    #[error("the key has been registered for client {0}; generate a new one")]
    KeyAlreadyRegistered(ClientId),
}
