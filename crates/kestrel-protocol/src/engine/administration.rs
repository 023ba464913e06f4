//! The operations that a firm sends as `Action::Administer`, under the client id [`ClientId::from_firm`].

use serde::{Deserialize, Serialize};

use super::approvals::APPROVALS_PER_FIRM_MAX;
use super::clients::{ClientIndex, Registration};
use super::execution::Executor;
use super::undo::Change;
use crate::codec;
use crate::crypto::{Digest, Domain, PublicKey};
use crate::ids::{ClientId, ReplicaId, SessionId};
use crate::state_machine::{Authority, EventSink, StateMachine};

/// Encode it with [`codec::encode`]. The encoding must fit `OPERATION_BYTES_MAX`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminOperation<'a> {
    /// Registers `client`, an unused id in the firm's range. Its key never changes.
    RegisterClient { client: ClientId, key: PublicKey },
    /// Permanently refuses the new requests of one of the firm's clients. Its cached outcomes stay readable.
    RevokeClient { client: ClientId },
    /// Executes `operation` for one of the firm's clients, revoked or not, under [`Authority::Firm`].
    ExecuteForClient {
        client: ClientId,
        session: SessionId,
        #[serde(with = "serde_bytes")]
        operation: &'a [u8],
    },
    /// Approves `operation`. The approval that completes a quorum executes it under [`Authority::Quorum`].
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
}

/// The content of `Outcome::Administered`. Decode it with [`codec::decode`].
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
}

fn compute_operation_digest(operation: &[u8]) -> Digest {
    Digest::from_parts(Domain::Approval, &[operation])
}

impl<'a, S: StateMachine, E: EventSink> Executor<'a, S, E> {
    /// Executes the encoded [`AdminOperation`] that `sender` sent in `session`.
    #[cold]
    pub(super) fn administer(
        &mut self,
        sender: ClientIndex,
        session: SessionId,
        encoded: &'a [u8],
    ) -> Result<AdminResult, AdminError> {
        let Registration { id, firm, .. } = self.state.clients[sender].registration;
        if id != ClientId::from_firm(firm) {
            return Err(AdminError::NotFirm);
        }
        match codec::decode(encoded).map_err(|_| AdminError::Malformed)? {
            AdminOperation::RegisterClient { client, key } => {
                self.register_client(firm, client, key)
            }
            AdminOperation::RevokeClient { client } => {
                let index = self.find_own_client(firm, client)?;
                if !std::mem::replace(&mut self.state.clients[index].registration.is_revoked, true)
                {
                    self.undo.record_change(Change::ClientRevoked(index));
                    self.publish_client(index);
                }
                Ok(AdminResult::Revoked)
            }
            AdminOperation::ExecuteForClient {
                client,
                session,
                operation,
            } => {
                let index = self.find_own_client(firm, client)?;
                self.apply_operation(index, session, Authority::Firm(firm), operation);
                Ok(AdminResult::Executed {
                    result: self.result.clone(),
                })
            }
            AdminOperation::Approve { round, operation } => {
                self.approve_operation(sender, session, round, operation)
            }
            AdminOperation::Withdraw { operation } => {
                let existed = self.state.approvals.remove_approval(
                    firm,
                    compute_operation_digest(operation),
                    self.undo,
                );
                if existed {
                    Ok(AdminResult::Withdrawn)
                } else {
                    Err(AdminError::NotApproved)
                }
            }
            AdminOperation::GetApprovals { operation } => {
                let digest = compute_operation_digest(operation);
                let firms = self
                    .state
                    .approvals
                    .list_firms(&digest, self.state.counters.timestamp);
                Ok(AdminResult::Pending {
                    round: self.state.approvals.get_round(&digest),
                    firms,
                })
            }
        }
    }

    fn publish_client(&mut self, index: ClientIndex) {
        let profile = self.state.clients[index].to_profile(&self.state.configuration);
        self.changed_clients.push(profile);
    }

    fn find_own_client(
        &self,
        firm: ReplicaId,
        client: ClientId,
    ) -> Result<ClientIndex, AdminError> {
        let clients = &self.state.clients;
        let index = clients
            .find_index(client)
            .filter(|_| client != ClientId::from_firm(firm));
        index
            .filter(|index| clients[*index].registration.firm == firm)
            .ok_or(AdminError::NotOwnClient)
    }

    fn register_client(
        &mut self,
        firm: ReplicaId,
        id: ClientId,
        key: PublicKey,
    ) -> Result<AdminResult, AdminError> {
        let (first, last) = (
            ClientId::from_firm(firm).next(),
            ClientId(ClientId::from_firm(firm.next()).0 - 1),
        );
        if !(first..=last).contains(&id) {
            return Err(AdminError::OutOfRange { first, last });
        }
        if self.state.clients.find_index(id).is_some() {
            return Err(AdminError::AlreadyRegistered);
        }
        if self.state.clients.count_registered(firm)
            >= self.state.configuration.limits.clients_per_firm_max as usize
        {
            return Err(AdminError::TooManyClients);
        }
        let registration = Registration {
            id,
            firm,
            key,
            is_revoked: false,
        };
        let index = self.state.clients.push_client(registration);
        self.undo.record_change(Change::ClientRegistered);
        self.publish_client(index);
        Ok(AdminResult::Registered)
    }

    fn approve_operation(
        &mut self,
        sender: ClientIndex,
        session: SessionId,
        round: u64,
        operation: &'a [u8],
    ) -> Result<AdminResult, AdminError> {
        let firm = self.state.clients[sender].registration.firm;
        let (digest, now) = (
            compute_operation_digest(operation),
            self.state.counters.timestamp,
        );
        let approvals = &mut self.state.approvals;
        let current = approvals.get_round(&digest);
        if round != current {
            return Err(AdminError::WrongRound { current });
        }
        if !approvals.add_approval(firm, digest, now, self.undo) {
            return Err(AdminError::TooManyApprovals);
        }
        let firms = approvals.list_firms(&digest, now);
        if firms.len() < self.cluster.get_quorum_size() {
            return Ok(AdminResult::Pending { round, firms });
        }
        approvals.end_round(digest, self.undo);
        self.apply_operation(sender, session, Authority::Quorum, operation);
        Ok(AdminResult::Executed {
            result: self.result.clone(),
        })
    }
}
