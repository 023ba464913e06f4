//! Executes a firm's [`AdminOperation`]s.

use super::clients::{ClientIndex, Registration};
use super::execution::BatchExecution;
use super::undo::Change;
use super::{AdminError, AdminOperation, AdminResult};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{Digest, Domain, PublicKey};
use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion, SessionId};
use kestrel_protocol::quota::{QuotaHolder, ReachedLimit, Resource, UNLIMITED};
use kestrel_protocol::state_machine::{Authority, EventSink, StateMachine};

fn compute_operation_digest(operation: &[u8]) -> Digest {
    Digest::from_parts(Domain::Approval, &[operation])
}

impl<'a, S: StateMachine, E: EventSink> BatchExecution<'a, S, E> {
    /// Executes the encoded [`AdminOperation`] that `sender` sent in `session`.
    #[cold]
    pub(super) fn administer(
        &mut self,
        sender: ClientIndex,
        session: SessionId,
        encoded: &'a [u8],
    ) -> Result<AdminResult, AdminError> {
        let registration = self.state.clients[sender].registration;
        if !registration.is_firm_key() {
            return Err(AdminError::NotFirm);
        }
        let rules_version = self.state.configuration.rules_version;
        let operation = codec::decode::<AdminOperation<'_>>(encoded).ok();
        let operation =
            operation.filter(|operation| operation.get_first_rules_version() <= rules_version);

        let firm = registration.firm;
        match operation.ok_or(AdminError::Malformed)? {
            AdminOperation::RegisterClient { client, key } => {
                self.register_client(firm, client, key)
            }
            AdminOperation::RevokeClient { client } => {
                self.revoke_client(self.find_own_client(firm, client)?);
                Ok(AdminResult::Revoked)
            }
            AdminOperation::RevokeClientAndCancelOrders { client } => {
                let index = self.find_own_client(firm, client)?;
                self.revoke_key(index);
                self.clear_book_state(index);
                let usage = self
                    .state
                    .state_machine
                    .get_usage(QuotaHolder::Client(firm, client));
                Ok(AdminResult::OrdersCanceled {
                    count: usage.resting_orders,
                })
            }
            AdminOperation::ExecuteForClient {
                client,
                session,
                operation,
            } => {
                let client = match self.find_suspended_client(client, operation) {
                    Some(client) => client,
                    None if client == registration.id && rules_version >= RulesVersion::V4 => {
                        sender
                    }
                    None => self.find_own_client(firm, client)?,
                };
                let authority = Authority::Firm(self.state.clients[client].registration.firm);
                Ok(self.apply_operation(client, session, authority, operation))
            }
            AdminOperation::Approve { round, operation } => {
                let pending = self.count_approval(
                    firm,
                    round,
                    compute_operation_digest(operation),
                    AdminOperation::Withdraw { operation },
                )?;
                Ok(pending.unwrap_or_else(|| {
                    self.apply_operation(sender, session, Authority::Quorum, operation)
                }))
            }
            AdminOperation::Withdraw { operation } => {
                self.withdraw_approval(firm, compute_operation_digest(operation))
            }
            AdminOperation::GetApprovals { operation } => {
                Ok(self.get_approvals(compute_operation_digest(operation)))
            }
            AdminOperation::ApproveChange {
                round,
                change,
                evidence,
            } => self.approve_change(firm, round, change, evidence),
            AdminOperation::WithdrawChange(change) => {
                self.withdraw_approval(firm, change.compute_digest())
            }
            AdminOperation::GetChangeApprovals(change) => {
                Ok(self.get_approvals(change.compute_digest()))
            }
            AdminOperation::SetClientQuota {
                client,
                resource,
                value,
            } => self.set_client_quota(firm, client, resource, value),
            AdminOperation::SetSuccessor { client, successor } => {
                self.set_successor(firm, client, successor)
            }
            AdminOperation::GetClientKey(client) => {
                let client = &self.state.clients[self.find_client(client)?];
                Ok(AdminResult::ClientKey(client.registration.key))
            }
            AdminOperation::ListClients { start } => Ok(self.state.list_clients(firm, start)),
            AdminOperation::ListSessions { client, start } => Ok(self
                .state
                .list_sessions(self.find_own_client(firm, client)?, start)),
            AdminOperation::ListApprovals { start } => Ok(self.state.list_approvals(start)),
            AdminOperation::ListSuspendedClients { firm, start } => {
                self.list_suspended_clients(firm, start)
            }
            AdminOperation::GetQuotas(client) => self.get_quotas(firm, client),
            AdminOperation::CloseSessions {
                client,
                first,
                last,
            } => {
                let count = self.close_sessions(self.find_own_client(firm, client)?, first..=last);
                Ok(AdminResult::SessionsClosed { count })
            }
        }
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
        let clients = &self.state.clients;
        let configuration = &self.state.configuration;
        let first = ClientId::from_firm(firm).next();
        let last = ClientId(ClientId::from_firm(firm.next()).0 - 1);
        if !(first..=last).contains(&id) {
            return Err(AdminError::OutOfRange { first, last });
        }
        if clients.find_index(id).is_some() {
            return Err(AdminError::AlreadyRegistered);
        }
        if clients.iter_registered(firm).count()
            >= configuration.limits.clients_per_firm_max as usize
        {
            return Err(AdminError::TooManyClients);
        }
        if !configuration.has_initial_rules() {
            let quota = configuration.get_quotas(firm).clients;
            if clients.get_firm_usage(firm).clients >= quota {
                return Err(AdminError::OverQuota(ReachedLimit::FirmQuota(
                    Resource::Clients,
                    quota,
                )));
            }
            if key.has_small_order() {
                return Err(AdminError::WeakKey);
            }
        }
        // Another firm's clients do not count, because a primary could register a pending key first.
        if configuration.rules_version >= RulesVersion::V4 {
            for client in clients.iter_own_clients(firm, ClientId(0)) {
                let holder = &client.registration;
                if holder.key.signing == key.signing || holder.key.exchange == key.exchange {
                    return Err(AdminError::KeyAlreadyRegistered(holder.id));
                }
            }
        }

        let index = self
            .state
            .clients
            .push_client(Registration::new(id, firm, key));
        self.undo.record_change(Change::ClientRegistered);
        self.publish_client(index);
        Ok(AdminResult::Registered)
    }

    pub(super) fn revoke_key(&mut self, index: ClientIndex) {
        if !self.state.clients[index].registration.is_revoked {
            self.state.clients.set_revoked(index, true);
            self.events
                .note_revocation(self.state.clients[index].registration.id);
            self.undo.record_change(Change::ClientRevoked(index));
            self.state.apply_client_quotas(index);
            self.publish_client(index);
        }
    }

    pub(super) fn revoke_client(&mut self, index: ClientIndex) {
        self.revoke_key(index);
        if !self.state.configuration.has_initial_rules() {
            let registration = self.state.clients[index].registration;
            let state_machine = &mut self.state.state_machine;
            state_machine.release_client(registration.firm, registration.id);
        }
    }

    /// Ends the orders of a key that has lost its authority, and frees all else that it holds in the state machine.
    pub(super) fn clear_book_state(&mut self, index: ClientIndex) {
        let Registration { firm, id, .. } = self.state.clients[index].registration;
        self.state.state_machine.release_client(firm, id);
        self.cancel_all_orders(index);
    }

    pub(super) fn cancel_all_orders(&mut self, index: ClientIndex) {
        let context = self.create_context(index, SessionId(0), Authority::Quorum);
        (self.state.state_machine).cancel_all_orders(&context, self.events);
    }

    fn set_successor(
        &mut self,
        firm: ReplicaId,
        client: ClientId,
        successor: ClientId,
    ) -> Result<AdminResult, AdminError> {
        let index = self.find_own_client(firm, client)?;
        self.find_own_client(firm, successor)?;
        self.update_client(index, |state| state.successor = Some(successor));
        self.publish_client(index);
        Ok(AdminResult::Applied)
    }

    fn set_client_quota(
        &mut self,
        firm: ReplicaId,
        client: ClientId,
        resource: Resource,
        value: u64,
    ) -> Result<AdminResult, AdminError> {
        let index = self.find_own_client(firm, client)?;
        if !resource.applies_to_clients() {
            return Err(AdminError::NotClientQuota(resource));
        }
        resource.check_quota(value)?;
        let firm_quota = self.state.configuration.get_quotas(firm)[resource];
        if value > firm_quota && value != UNLIMITED {
            return Err(AdminError::AboveFirmQuota { firm_quota });
        }

        self.update_client(index, |state| state.quotas[resource] = value);
        self.state.apply_client_quotas(index);
        if resource == Resource::LogBytesPerSecond {
            self.publish_client(index);
        }
        Ok(AdminResult::Applied)
    }

    fn get_quotas(
        &self,
        firm: ReplicaId,
        client: Option<ClientId>,
    ) -> Result<AdminResult, AdminError> {
        let state_machine = &self.state.state_machine;
        let Some(client) = client else {
            return Ok(AdminResult::Quotas {
                quotas: *self.state.configuration.get_quotas(firm),
                usage: *self.state.clients.get_firm_usage(firm),
                book_usage: state_machine.get_usage(QuotaHolder::Firm(firm)),
            });
        };
        let client = &self.state.clients[self.find_own_client(firm, client)?];
        Ok(AdminResult::Quotas {
            quotas: client.state.quotas,
            usage: client.usage,
            book_usage: state_machine.get_usage(client.registration.to_holder()),
        })
    }

    /// Adds the approval of `firm`. Returns the pending approvals, or `None` if it has completed a quorum.
    pub(super) fn count_approval(
        &mut self,
        firm: ReplicaId,
        round: u64,
        digest: Digest,
        withdrawal: AdminOperation<'_>,
    ) -> Result<Option<AdminResult>, AdminError> {
        let now = self.state.counters.timestamp;
        let approvals = &mut self.state.approvals;
        let current = approvals.get_round(&digest);
        if round != current {
            return Err(AdminError::WrongRound { current });
        }
        if !approvals.add_approval(firm, digest, now, self.undo) {
            return Err(AdminError::TooManyApprovals);
        }

        if !self.state.configuration.has_initial_rules() {
            approvals.set_withdrawal(digest, Some(codec::encode(&withdrawal)), self.undo);
        }

        let firms = approvals.list_firms(&digest, now);
        if firms.len() < self.cluster.get_quorum_size() && !self.restores_quorum(withdrawal, &firms)
        {
            return Ok(Some(AdminResult::Pending { round, firms }));
        }
        let approvals = &mut self.state.approvals;
        approvals.end_round(digest, self.undo);

        let rules_version = self.state.configuration.rules_version;
        if rules_version >= RulesVersion::V4 {
            let is_superseded = |pending: AdminOperation<'_>| match (withdrawal, pending) {
                (
                    AdminOperation::WithdrawChange(change),
                    AdminOperation::WithdrawChange(pending),
                ) => change.supersedes(&pending),
                (
                    AdminOperation::Withdraw { operation },
                    AdminOperation::Withdraw { operation: pending },
                ) => S::supersedes(operation, pending, rules_version),
                _ => false,
            };
            approvals.remove_stale_operations(is_superseded, self.undo);
        }
        Ok(None)
    }

    fn withdraw_approval(
        &mut self,
        firm: ReplicaId,
        digest: Digest,
    ) -> Result<AdminResult, AdminError> {
        let existed = self
            .state
            .approvals
            .remove_approval(firm, digest, self.undo);
        existed
            .then_some(AdminResult::Withdrawn)
            .ok_or(AdminError::NotApproved)
    }

    fn get_approvals(&self, digest: Digest) -> AdminResult {
        let approvals = &self.state.approvals;
        AdminResult::Pending {
            round: approvals.get_round(&digest),
            firms: approvals.list_firms(&digest, self.state.counters.timestamp),
        }
    }
}
