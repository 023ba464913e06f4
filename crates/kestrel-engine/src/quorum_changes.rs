//! The changes of the engine's own state that need the approval of a quorum of firms.

use super::clients::ClientIndex;
use super::execution::BatchExecution;
use super::{AdminError, AdminOperation, AdminResult, QuorumChange, SignatureEvidence};
use kestrel_protocol::crypto::{Domain, SignatureCheck};
use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion};
use kestrel_protocol::quota::Resource;
use kestrel_protocol::state_machine::{EventSink, StateMachine};

impl<S: StateMachine, E: EventSink> BatchExecution<'_, S, E> {
    /// Refuses an approval of a change that is in effect, because it would count toward a later repetition.
    pub(super) fn approve_change(
        &mut self,
        firm: ReplicaId,
        round: u64,
        change: QuorumChange,
        evidence: Option<SignatureEvidence>,
    ) -> Result<AdminResult, AdminError> {
        self.check_change(change, evidence)?;
        let withdrawal = AdminOperation::WithdrawChange(change);
        if let Some(pending) =
            self.count_approval(firm, round, change.compute_digest(), withdrawal)?
        {
            return Ok(pending);
        }

        match change {
            QuorumChange::SetQuota {
                firm,
                resource,
                value,
            } => self.set_firm_quota(firm, resource, value),
            QuorumChange::Suspend(client) => {
                let index = self.find_client(client)?;
                self.update_client(index, |state| state.is_suspended = true);
                self.publish_client(index);
            }
            QuorumChange::Reinstate(client) => {
                let index = self.find_client(client)?;
                let sequence = self.state.counters.point.sequence;
                self.update_client(index, |state| {
                    state.is_suspended = false;
                    state.reinstated_sequence = sequence;
                });
                self.advance_all_epochs(index);
                self.publish_client(index);
                if let Some(firm) = self.find_key_firm(client)
                    && self.state.configuration.rules_version >= RulesVersion::V4
                {
                    self.close_revoked_sessions(firm);
                }
            }
            QuorumChange::SetMember { firm, member_entry } => {
                self.replace_member_entry(firm, member_entry)
            }
            QuorumChange::SetLimits(changes) => self.change_limits(&changes)?,
            QuorumChange::SuspendFirm(firm) => self.suspend_firm(firm),
        }
        Ok(AdminResult::Applied)
    }

    pub(super) fn find_client(&self, client: ClientId) -> Result<ClientIndex, AdminError> {
        self.state
            .clients
            .find_index(client)
            .ok_or(AdminError::UnknownClient)
    }

    /// Returns the firm whose own key is `client`.
    fn find_key_firm(&self, client: ClientId) -> Option<ReplicaId> {
        let mut firms = self.cluster.iter_replicas();
        firms.find(|firm| ClientId::from_firm(*firm) == client)
    }

    fn check_change(
        &self,
        change: QuorumChange,
        evidence: Option<SignatureEvidence>,
    ) -> Result<(), AdminError> {
        let is_in_effect = match change {
            QuorumChange::SetQuota {
                firm,
                resource,
                value,
            } => {
                resource.check_quota(value)?;
                let firm = self.state.configuration.firms.get(firm.to_index());
                firm.ok_or(AdminError::UnknownFirm)?.quotas[resource] == value
            }
            QuorumChange::Suspend(client) => {
                self.state.clients[self.find_client(client)?]
                    .state
                    .is_suspended
            }
            QuorumChange::Reinstate(client) => {
                !self.state.clients[self.find_client(client)?]
                    .state
                    .is_suspended
            }
            QuorumChange::SetMember { firm, member_entry } => self
                .state
                .configuration
                .check_member_entry(firm, &member_entry)?,
            QuorumChange::SetLimits(changes) => {
                self.state.configuration.check_limit_changes(&changes)?
            }
            QuorumChange::SuspendFirm(firm) => self.check_firm_suspension(firm)?,
        };
        let configuration = &self.state.configuration;
        match change {
            _ if is_in_effect => Err(AdminError::AlreadyInEffect),
            QuorumChange::Suspend(client) => {
                self.check_evidence(client, evidence.ok_or(AdminError::InvalidEvidence)?)?;
                self.find_key_firm(client)
                    .map_or(Ok(()), |firm| self.check_remaining_quorum(firm))
            }
            QuorumChange::SuspendFirm(firm) => self.check_remaining_quorum(firm),
            // Rule M1: this suspension refuses the envelopes of the firm's evicted key.
            QuorumChange::Reinstate(client)
                if configuration.joining_firm.map(ClientId::from_firm) == Some(client)
                    && configuration.rules_version >= RulesVersion::V4 =>
            {
                Err(AdminError::ConfigurationPending(configuration.number))
            }
            _ => Ok(()),
        }
    }

    fn check_evidence(
        &self,
        client: ClientId,
        evidence: SignatureEvidence,
    ) -> Result<(), AdminError> {
        let client = &self.state.clients[self.find_client(client)?];
        let check = SignatureCheck {
            key: &client.registration.key,
            digest: self
                .cluster
                .compute_signing_digest(Domain::Envelope, &evidence.envelope_digest.0),
            signature: &evidence.signature,
        };
        if evidence.sequence >= self.state.counters.point.sequence
            || self.cluster.verifier.verify_all(&[check])
        {
            return Err(AdminError::InvalidEvidence);
        }
        let reinstated_sequence = client.state.reinstated_sequence;
        if evidence.sequence <= reinstated_sequence {
            return Err(AdminError::StaleEvidence {
                reinstated_sequence,
            });
        }
        Ok(())
    }

    fn set_firm_quota(&mut self, firm: ReplicaId, resource: Resource, value: u64) {
        self.update_configuration(|configuration| {
            configuration.firms[firm.to_index()].quotas[resource] = value
        });
        if resource == Resource::LogBytesPerSecond {
            let clients = self
                .state
                .clients
                .iter_clients()
                .filter(|client| client.registration.firm == firm);
            self.changed_clients
                .extend(clients.map(|client| client.to_profile(&self.state.configuration)));
        }
    }
}
