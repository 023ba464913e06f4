//! Suspending a firm without its consent, and canceling the orders of its clients.

use super::clients::ClientIndex;
use super::execution::BatchExecution;
use super::{AdminError, AdminOperation, AdminResult, QuorumChange};
use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion};
use kestrel_protocol::state_machine::{EventSink, StateMachine};

impl<S: StateMachine, E: EventSink> BatchExecution<'_, S, E> {
    /// Iterates over the clients of `firm` other than its own key, in order of registration.
    fn iter_firm_clients(&self, firm: ReplicaId) -> impl Iterator<Item = ClientIndex> {
        let clients = &self.state.clients;
        let indexes = (0..clients.get_count() as u32).map(ClientIndex);
        indexes.filter(move |index| {
            let registration = &clients[*index].registration;
            registration.firm == firm && !registration.is_firm_key()
        })
    }

    /// Returns whether a quorum has suspended the key of `firm`. A key that only waits for its configuration is not.
    pub(super) fn is_firm_suspended(&self, firm: ReplicaId) -> bool {
        let index = self.state.clients.find_index(ClientId::from_firm(firm));
        index.is_some_and(|index| self.state.clients[index].state.is_suspended)
            && self.state.configuration.joining_firm != Some(firm)
    }

    /// Returns whether the suspension of `firm` is in effect, or why it cannot be applied.
    pub(super) fn check_firm_suspension(&self, firm: ReplicaId) -> Result<bool, AdminError> {
        let configuration = &self.state.configuration;
        if firm.to_index() >= configuration.firms.len() {
            return Err(AdminError::UnknownFirm);
        }
        if configuration.joining_firm == Some(firm) {
            return Err(AdminError::ConfigurationPending(configuration.number));
        }

        let unrevoked_count = self.state.clients.get_firm_usage(firm).clients;
        Ok(self.is_firm_suspended(firm) && unrevoked_count == 0)
    }

    /// Refuses a suspension of the key of `firm` after which no quorum could approve a change, such as a reinstatement.
    pub(super) fn check_remaining_quorum(&self, firm: ReplicaId) -> Result<(), AdminError> {
        let other_firms = self.cluster.iter_replicas().filter(|other| *other != firm);
        let active_count = other_firms
            .filter(|other| !self.is_firm_suspended(*other))
            .count();
        if active_count < self.cluster.get_quorum_size()
            && self.state.configuration.rules_version >= RulesVersion::V4
        {
            return Err(AdminError::TooFewFirms);
        }
        Ok(())
    }

    /// Returns whether the change of `withdrawal` gives a suspended firm an active key, and `approving_firms` include every
    /// firm that has one. The rules before version 4 could leave only `2f` of those, which are no quorum but exceed the liars.
    pub(super) fn restores_quorum(
        &self,
        withdrawal: AdminOperation<'_>,
        approving_firms: &[ReplicaId],
    ) -> bool {
        let AdminOperation::WithdrawChange(change) = withdrawal else {
            return false;
        };
        let configuration = &self.state.configuration;
        let activates_key = |candidate: ReplicaId| match change {
            QuorumChange::Reinstate(client) => client == ClientId::from_firm(candidate),
            QuorumChange::SetMember { firm, member_entry } => {
                let current = configuration.firms[candidate.to_index()].member_entry;
                firm == candidate && member_entry.member.firm_key != current.member.firm_key
            }
            _ => false,
        };
        let (suspended_firms, active_firms): (Vec<_>, Vec<_>) =
            (self.cluster.iter_replicas()).partition(|firm| self.is_firm_suspended(*firm));
        configuration.rules_version >= RulesVersion::V4
            && suspended_firms.into_iter().any(activates_key)
            && active_firms.len() > self.cluster.get_fault_limit()
            && active_firms
                .iter()
                .all(|firm| approving_firms.contains(firm))
    }

    pub(super) fn suspend_firm(&mut self, firm: ReplicaId) {
        let index = self.get_firm_index(firm);
        self.update_client(index, |state| state.is_suspended = true);
        self.publish_client(index);
        self.state.approvals.remove_firm(firm, self.undo);

        let rules_version = self.state.configuration.rules_version;
        if rules_version >= RulesVersion::V4 {
            self.clear_book_state(index);
        }
        for client in Vec::from_iter(self.iter_firm_clients(firm)) {
            self.revoke_key(client);
            if rules_version >= RulesVersion::V4 {
                self.clear_book_state(client);
            } else if rules_version == RulesVersion::V3 {
                self.cancel_all_orders(client);
            }
        }
    }

    /// Closes the sessions of the revoked clients of `firm`, whose suspension ends, so that they use none of its quotas.
    /// Until then, those clients could read the outcomes of their last requests.
    pub(super) fn close_revoked_sessions(&mut self, firm: ReplicaId) {
        for client in Vec::from_iter(self.iter_firm_clients(firm)) {
            if self.state.clients[client].registration.is_revoked {
                self.close_all_sessions(client);
            }
        }
    }

    /// Frees what suspensions under the rules before version 4 have left in the state machine.
    pub(super) fn complete_earlier_suspensions(&mut self) {
        for index in (0..self.state.clients.get_count() as u32).map(ClientIndex) {
            let registration = self.state.clients[index].registration;
            if registration.is_revoked {
                self.state
                    .state_machine
                    .release_client(registration.firm, registration.id);
            } else if registration.is_firm_key()
                && self.check_firm_suspension(registration.firm) == Ok(true)
            {
                self.clear_book_state(index);
            }
        }
    }

    pub(super) fn list_suspended_clients(
        &self,
        firm: ReplicaId,
        start: ClientId,
    ) -> Result<AdminResult, AdminError> {
        if self.is_firm_suspended(firm) {
            Ok(self.state.list_clients(firm, start))
        } else {
            Err(AdminError::FirmNotSuspended)
        }
    }

    /// Returns `client` if any firm may execute `operation` for it.
    pub(super) fn find_suspended_client(
        &self,
        client: ClientId,
        operation: &[u8],
    ) -> Option<ClientIndex> {
        let index = self.state.clients.find_index(client)?;
        let registration = &self.state.clients[index].registration;
        let is_allowed = registration.is_revoked
            && self.is_firm_suspended(registration.firm)
            && S::is_client_cancellation(operation);
        is_allowed.then_some(index)
    }
}
