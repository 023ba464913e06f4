//! Plain rules for the firms' operations, as far as they decide which requests execute and what the book holds.

use kestrel_book::Operation;
use kestrel_protocol::admin::{
    AdminOperation, CLOSED_SESSIONS_MAX, QuorumChange, SignatureEvidence,
};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{Domain, PublicKey, SignatureCheck};
use kestrel_protocol::ids::{ClientId, RulesVersion, Sequence};
use kestrel_protocol::quota::{QuotaHolder, Resource, UNLIMITED};
use kestrel_protocol::session_key::SessionKey;
use kestrel_protocol::state_machine::{Authority, Context};

use super::approvals::Subject;
use super::registry::{BookChange, Client, Registry};

impl Registry {
    /// Applies the operation of `sender` in the batch at `sequence`, and returns the operation of the book that it
    /// triggers, if any.
    pub fn administer<'a>(
        &mut self,
        cluster: &Cluster,
        sequence: Sequence,
        sender: &Context,
        operation: AdminOperation<'a>,
    ) -> Option<(Context, &'a [u8])> {
        let firm = sender.firm;
        if sender.client != ClientId::from_firm(firm)
            || operation.get_first_rules_version() > sender.rules_version
        {
            return None;
        }
        let is_own_client = |id| {
            id != sender.client
                && self
                    .clients
                    .get(&id)
                    .is_some_and(|client| client.firm == firm)
        };

        match operation {
            AdminOperation::RegisterClient { client, key } => {
                self.register_client(sender, client, key)
            }
            AdminOperation::RevokeClient { client } if is_own_client(client) => {
                self.get_client(client).is_revoked = true;
                if sender.rules_version > RulesVersion::INITIAL {
                    self.book_changes
                        .push(BookChange::ReleaseClient(firm, client));
                }
            }
            AdminOperation::RevokeClientAndCancelOrders { client } if is_own_client(client) => {
                self.get_client(client).is_revoked = true;
                self.book_changes = vec![
                    BookChange::ReleaseClient(firm, client),
                    BookChange::CancelAllOrders(client),
                ];
            }
            AdminOperation::ExecuteForClient {
                client,
                session,
                operation,
            } if is_own_client(client)
                || (client == sender.client && sender.rules_version >= RulesVersion::V4) =>
            {
                let authority = Authority::Firm(firm);
                return Some((
                    Context {
                        client,
                        session,
                        authority,
                        ..*sender
                    },
                    operation,
                ));
            }
            AdminOperation::ExecuteForClient {
                client,
                session,
                operation,
            } => {
                let firm = self
                    .clients
                    .get(&client)
                    .filter(|client| client.is_revoked)?
                    .firm;
                let is_allowed = self.is_firm_suspended(firm)
                    && operation == codec::encode(&Operation::CancelClientOrders);
                let context = Context {
                    client,
                    firm,
                    session,
                    authority: Authority::Firm(firm),
                    ..*sender
                };
                return is_allowed.then_some((context, operation));
            }
            AdminOperation::Approve { round, operation } => {
                let is_quorum = self.approvals.add_approval(
                    sender,
                    round,
                    Subject::Operation(operation.to_vec()),
                    None,
                );
                return is_quorum.then_some((
                    Context {
                        authority: Authority::Quorum,
                        ..*sender
                    },
                    operation,
                ));
            }
            AdminOperation::Withdraw { operation } => self
                .approvals
                .remove_approval(firm, &Subject::Operation(operation.to_vec())),
            AdminOperation::ApproveChange {
                round,
                change,
                evidence,
            } => {
                let is_valid = self.is_change_valid(cluster, sequence, change, evidence)
                    && (sender.rules_version < RulesVersion::V4
                        || !self.is_unsafe_change(cluster, change));
                let sufficient_firms = (is_valid && sender.rules_version >= RulesVersion::V4)
                    .then(|| self.list_sufficient_firms(cluster, change))
                    .flatten();
                if is_valid
                    && self.approvals.add_approval(
                        sender,
                        round,
                        Subject::from_change(change),
                        sufficient_firms.as_deref(),
                    )
                {
                    self.apply_change(sequence, sender.rules_version, change);
                }
            }
            AdminOperation::WithdrawChange(change) => self
                .approvals
                .remove_approval(firm, &Subject::from_change(change)),
            AdminOperation::SetClientQuota {
                client,
                resource,
                value,
            } if is_own_client(client) => {
                let firm_quota = self.firms[firm.to_index()].quotas[resource];
                if resource.applies_to_clients()
                    && resource.check_quota(value).is_ok()
                    && (value == UNLIMITED || value <= firm_quota)
                {
                    let quotas = &mut self.get_client(client).quotas;
                    quotas[resource] = value;
                    let holder = QuotaHolder::Client(firm, client);
                    let change = BookChange::SetQuotas(holder, *quotas);
                    self.book_changes.push(change);
                }
            }
            AdminOperation::CloseSessions {
                client,
                first,
                last,
            } if is_own_client(client) => {
                let is_everything = (first.0, last.0) == (0, u32::MAX);
                self.close_sessions(client, |key| {
                    is_everything || (SessionKey::from(first)..=last.into()).contains(&key)
                });
            }
            _ => {}
        }
        None
    }

    fn register_client(&mut self, sender: &Context, id: ClientId, key: PublicKey) {
        let is_in_range =
            |id: ClientId| id.0 / ClientId::RANGE_SIZE == sender.client.0 / ClientId::RANGE_SIZE;
        let mut registered_count = 0;
        let mut active_count = 0;
        let mut is_key_known = false;
        for (id, client) in &self.clients {
            if client.firm == sender.firm && *id != sender.client {
                registered_count += u32::from(is_in_range(*id));
                active_count += u64::from(!client.is_revoked);
                is_key_known |=
                    client.key.signing == key.signing || client.key.exchange == key.exchange;
            }
        }

        let quota = self.firms[sender.firm.to_index()].quotas[Resource::Clients];
        let is_refused = sender.rules_version > RulesVersion::INITIAL
            && (active_count >= quota || key.has_small_order())
            || sender.rules_version >= RulesVersion::V4 && is_key_known;
        if is_in_range(id) && registered_count < self.limits.clients_per_firm_max && !is_refused {
            self.clients
                .entry(id)
                .or_insert(Client::new(sender.firm, key));
        }
    }

    fn close_sessions(&mut self, client: ClientId, is_selected: impl Fn(SessionKey) -> bool) {
        let mut ids = Vec::from_iter(self.clients[&client].sessions.keys().copied());
        ids.retain(|id| is_selected(*id));
        ids.sort_unstable();
        for id in ids.into_iter().take(CLOSED_SESSIONS_MAX) {
            self.close_session(client, id);
        }
    }

    fn is_change_valid(
        &self,
        cluster: &Cluster,
        sequence: Sequence,
        change: QuorumChange,
        evidence: Option<SignatureEvidence>,
    ) -> bool {
        match change {
            QuorumChange::SetQuota {
                firm,
                resource,
                value,
            } => {
                let firm = self.firms.get(firm.to_index());
                resource.check_quota(value).is_ok()
                    && firm.is_some_and(|firm| firm.quotas[resource] != value)
            }
            QuorumChange::SetMember { firm, member_entry } => {
                self.is_member_entry_valid(firm, &member_entry)
            }
            QuorumChange::SetLimits(changes) => self.are_limits_valid(&changes),
            QuorumChange::SuspendFirm(firm) => self.can_suspend_firm(firm),
            QuorumChange::Reinstate(client) => self
                .clients
                .get(&client)
                .is_some_and(|client| client.is_suspended),
            QuorumChange::Suspend(client) => {
                let Some((client, evidence)) = self.clients.get(&client).zip(evidence) else {
                    return false;
                };
                let check = SignatureCheck {
                    key: &client.key,
                    digest: cluster
                        .compute_signing_digest(Domain::Envelope, &evidence.envelope_digest.0),
                    signature: &evidence.signature,
                };
                !client.is_suspended
                    && (client.reinstated_sequence.next()..sequence).contains(&evidence.sequence)
                    && !cluster.verifier.verify_all(&[check])
            }
        }
    }

    fn apply_change(
        &mut self,
        sequence: Sequence,
        rules_version: RulesVersion,
        change: QuorumChange,
    ) {
        match change {
            QuorumChange::SetQuota {
                firm,
                resource,
                value,
            } => {
                let quotas = &mut self.firms[firm.to_index()].quotas;
                quotas[resource] = value;
                self.book_changes
                    .push(BookChange::SetQuotas(QuotaHolder::Firm(firm), *quotas));
            }
            QuorumChange::SetMember { firm, member_entry } => {
                self.set_member_entry(firm, member_entry, rules_version)
            }
            QuorumChange::SetLimits(changes) => self.set_limits(&changes),
            QuorumChange::SuspendFirm(firm) => self.suspend_firm(firm, rules_version),
            QuorumChange::Suspend(client) => self.get_client(client).is_suspended = true,
            QuorumChange::Reinstate(client) => {
                if rules_version >= RulesVersion::V4 {
                    self.close_revoked_sessions(client);
                }
                let floor = self.epoch_floor;
                let client = self.get_client(client);
                client.is_suspended = false;
                client.reinstated_sequence = sequence;
                for session in client.sessions.values_mut() {
                    session.epoch = session.get_current_epoch(floor).next();
                }
            }
        }
    }
}
