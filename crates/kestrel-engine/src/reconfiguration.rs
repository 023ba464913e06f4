//! Changes of members and of limits, each of which begins a new configuration (rule M1).

use super::configuration::Configuration;
use super::execution::BatchExecution;
use super::undo::Change;
use super::{AdminError, AdminOperation, LimitChanges, QuorumChange};
use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion, View};
use kestrel_protocol::membership::{CONFIGURATION_NUMBER_MAX, MemberEntry};
use kestrel_protocol::state_machine::{EventSink, StateMachine};

impl Configuration {
    /// Allows one change at a time, so that the members of a started configuration differ from the next in one entry.
    fn check_changeable(&self) -> Result<(), AdminError> {
        if self.started_number < self.number {
            Err(AdminError::ConfigurationPending(self.number))
        } else if self.number == CONFIGURATION_NUMBER_MAX {
            Err(AdminError::TooManyConfigurations)
        } else {
            Ok(())
        }
    }

    /// Returns whether `firm` already has `member_entry`, or why it cannot get it.
    pub(super) fn check_member_entry(
        &self,
        firm: ReplicaId,
        member_entry: &MemberEntry,
    ) -> Result<bool, AdminError> {
        let current = self.firms.get(firm.to_index());
        if current.ok_or(AdminError::UnknownFirm)?.member_entry == *member_entry {
            return Ok(true);
        }
        self.check_changeable()?;

        let keys = [
            member_entry.member.replica_key,
            member_entry.member.firm_key,
        ];
        if keys.iter().any(|key| key.has_small_order()) {
            return Err(AdminError::WeakKey);
        }
        for (other, entry) in (0..).map(ReplicaId).zip(&self.firms) {
            let member = &entry.member_entry.member;
            if other != firm
                && (keys.contains(&member.replica_key) || keys.contains(&member.firm_key))
            {
                return Err(AdminError::KeyInUse(other));
            }
        }
        Ok(false)
    }

    /// Returns whether `changes` are in effect, or why they cannot be applied.
    pub(super) fn check_limit_changes(&self, changes: &LimitChanges) -> Result<bool, AdminError> {
        if changes.apply_to(&self.limits)? == self.limits {
            return Ok(true);
        }
        self.check_changeable().map(|()| false)
    }
}

impl<S: StateMachine, E: EventSink> BatchExecution<'_, S, E> {
    /// Gives `firm` a checked `member_entry`. Replicas authenticate by their final state, so the previous firm key can still
    /// get an envelope ordered. The firm's requests are therefore refused until the new configuration has started.
    pub(super) fn replace_member_entry(&mut self, firm: ReplicaId, member_entry: MemberEntry) {
        let previous = self.state.configuration.firms[firm.to_index()].member_entry;
        let has_new_firm_key = previous.member.firm_key != member_entry.member.firm_key;
        if has_new_firm_key && self.state.configuration.rules_version >= RulesVersion::V4 {
            self.release_firm_key(firm);
        }
        self.update_configuration(|configuration| {
            configuration.number += 1;
            configuration.firms[firm.to_index()].member_entry = member_entry;
            configuration.joining_firm = has_new_firm_key.then_some(firm);
        });
        if !has_new_firm_key {
            return;
        }

        let index = self.get_firm_index(firm);
        self.state.clients[index].registration.key = member_entry.member.firm_key;
        let previous_key = Box::new(previous.member.firm_key);
        self.undo
            .record_change(Change::ClientKeyReplaced(index, previous_key));
        self.update_client(index, |state| state.is_suspended = true);
        self.state.approvals.remove_firm(firm, self.undo);
        self.publish_client(index);
    }

    /// Keeps the next key of `firm` from inheriting the state of the current one, or the approvals about it.
    fn release_firm_key(&mut self, firm: ReplicaId) {
        if self.is_firm_suspended(firm) {
            self.close_revoked_sessions(firm);
        }
        self.clear_book_state(self.get_firm_index(firm));
        let is_stale = |pending: AdminOperation<'_>| match pending {
            AdminOperation::WithdrawChange(change) => change.changes_firm_status(firm),
            _ => false,
        };
        self.state
            .approvals
            .remove_stale_operations(is_stale, self.undo);
    }

    /// Discards the pending approvals about each member whose keys are not those of the genesis. The rules before version 4
    /// kept them through a replacement, and did not record which came first.
    pub(super) fn discard_earlier_member_approvals(&mut self) {
        for (firm, initial) in self
            .cluster
            .iter_replicas()
            .zip(&self.cluster.genesis.members)
        {
            if self.state.configuration.firms[firm.to_index()]
                .member_entry
                .member
                != *initial
            {
                let is_stale = |pending: AdminOperation<'_>| match pending {
                    AdminOperation::WithdrawChange(change) => change.concerns_member(firm),
                    _ => false,
                };
                self.state
                    .approvals
                    .remove_stale_operations(is_stale, self.undo);
            }
        }
    }

    /// Discards the pending approvals of market rules, quotas and limits. The rules before version 4 kept them when a quorum
    /// changed the same setting.
    pub(super) fn discard_earlier_setting_approvals(&mut self) {
        let is_stale = |pending: AdminOperation<'_>| match pending {
            AdminOperation::WithdrawChange(
                QuorumChange::SetQuota { .. } | QuorumChange::SetLimits(_),
            ) => true,
            AdminOperation::Withdraw { operation } => {
                S::supersedes(operation, operation, RulesVersion::V4)
            }
            _ => false,
        };
        self.state
            .approvals
            .remove_stale_operations(is_stale, self.undo);
    }

    pub(super) fn change_limits(&mut self, changes: &LimitChanges) -> Result<(), AdminError> {
        let limits = changes.apply_to(&self.state.configuration.limits)?;
        self.update_configuration(|configuration| {
            configuration.number += 1;
            configuration.limits = limits;
        });
        Ok(())
    }

    /// Handles the empty batch that starts `view`. Returns whether it starts a configuration.
    #[cold]
    pub(super) fn start_view(&mut self, view: View) -> bool {
        let configuration = &self.state.configuration;
        if configuration.started_number == configuration.number
            || view.get_configuration_number() < configuration.number
        {
            return false;
        }

        if let Some(firm) = configuration.joining_firm {
            let index = self.get_firm_index(firm);
            self.close_all_sessions(index);
            self.update_client(index, |state| state.is_suspended = false);
            if self.state.configuration.rules_version >= RulesVersion::V3 {
                self.discard_signature_evidence(firm);
            }
            self.publish_client(index);
        }
        self.update_configuration(|configuration| {
            configuration.started_number = configuration.number;
            configuration.joining_firm = None;
        });
        true
    }

    /// Keeps the envelopes of `firm`'s previous key, and the approvals that rest on them, from suspending its new key.
    fn discard_signature_evidence(&mut self, firm: ReplicaId) {
        let sequence = self.state.counters.point.sequence;
        self.update_client(self.get_firm_index(firm), |state| {
            state.reinstated_sequence = sequence
        });
        let suspension = QuorumChange::Suspend(ClientId::from_firm(firm)).compute_digest();
        self.state.approvals.remove_operation(suspension, self.undo);
    }

    pub(super) fn get_firm_index(&self, firm: ReplicaId) -> super::ClientIndex {
        let index = self.state.clients.find_index(ClientId::from_firm(firm));
        index.expect("the genesis registers each firm's key")
    }
}
