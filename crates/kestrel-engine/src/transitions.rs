//! What a batch changes before its requests execute: the rules version, and the effects of a timestamp that steps back.

use super::configuration::Configuration;
use super::execution::BatchExecution;
use super::undo::Change;
use super::work::BatchWork;
use kestrel_protocol::batch::{Batch, BatchKind};
use kestrel_protocol::ids::{RulesVersion, Timestamp};
use kestrel_protocol::quota::{QuotaHolder, Quotas, Resource, UNLIMITED};
use kestrel_protocol::state_machine::{EventSink, StateMachine};

impl<S: StateMachine, E: EventSink> BatchExecution<'_, S, E> {
    /// Advances the counters to `batch`, and returns whether a checkpoint is due after it.
    pub(super) fn begin_batch(&mut self, batch: &Batch) -> bool {
        if let Some(version) = batch.kind.get_rules_version()
            && version > self.state.configuration.rules_version
        {
            if self.state.configuration.has_initial_rules() {
                self.revoke_weak_keys();
            }
            if self.state.configuration.rules_version < RulesVersion::V3
                && version >= RulesVersion::V3
                && self.cluster.genesis.quotas.is_none()
            {
                self.set_default_quotas(version);
            }
            if self.state.configuration.rules_version < RulesVersion::V4
                && version >= RulesVersion::V4
            {
                self.complete_earlier_suspensions();
                self.discard_earlier_member_approvals();
                self.discard_earlier_setting_approvals();
            }
            self.update_configuration(|configuration| configuration.rules_version = version);
        }

        if batch.timestamp < self.state.counters.timestamp
            && !self.state.configuration.has_initial_rules()
        {
            self.step_time_back(batch.timestamp);
        }

        self.track_recovery(batch);
        let has_adopted =
            matches!(batch.kind, BatchKind::ViewStart(view) if self.adopt_membership(view));

        // Rule M5: a replica that has passed this batch accepts only checkpoints that the new members have signed.
        let starts_configuration =
            matches!(batch.kind, BatchKind::ViewStart(view) if self.start_view(view));

        let state = &mut *self.state;
        self.work = BatchWork::new(state, batch);
        state.counters.advance(
            batch,
            &state.configuration.limits,
            starts_configuration || has_adopted,
        )
    }

    pub(super) fn update_configuration(&mut self, update: impl FnOnce(&mut Configuration)) {
        let previous = Box::new(self.state.configuration.clone());
        self.undo.record_change(Change::Configuration(previous));
        update(&mut self.state.configuration);
        self.state.apply_firm_quotas();
    }

    /// Replaces each unlimited quota with its default, or with a quarter more than the firm's usage if that is higher.
    fn set_default_quotas(&mut self, version: RulesVersion) {
        let defaults = Quotas::get_upgrade_defaults(&self.cluster.genesis);
        for firm in self.cluster.iter_replicas() {
            let usage = *self.state.clients.get_firm_usage(firm);
            let book_usage = self.state.state_machine.get_usage(QuotaHolder::Firm(firm));
            let book_usage = book_usage.add_upgrade_reserve(version);
            self.update_configuration(|configuration| {
                let quotas = &mut configuration.firms[firm.to_index()].quotas;
                for resource in Resource::ALL {
                    if quotas[resource] == UNLIMITED
                        && let Some(amount) = usage
                            .get_amount(resource)
                            .or(book_usage.get_amount(resource))
                    {
                        quotas[resource] = defaults[resource].max(amount + amount / 4);
                    }
                }
            });
        }
    }

    /// The initial rules let a firm register a key for which anyone can sign.
    fn revoke_weak_keys(&mut self) {
        let clients = &self.state.clients;
        let registered = self
            .cluster
            .iter_replicas()
            .flat_map(|firm| clients.iter_registered(firm));
        let weak_clients = Vec::from_iter(
            registered.filter(|index| clients[*index].registration.key.has_small_order()),
        );
        for index in weak_clients {
            self.revoke_client(index);
        }
    }

    /// Moves every deadline that was computed from the wrong timestamps to where `timestamp` would put it.
    #[cold]
    fn step_time_back(&mut self, timestamp: Timestamp) {
        let counters = &mut self.state.counters;
        counters.checkpoint_timestamp = counters.checkpoint_timestamp.min(timestamp);
        self.state
            .approvals
            .step_time_back(counters.timestamp, timestamp, self.undo);
        self.reset_work_shares();
    }
}
