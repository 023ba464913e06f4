//! Plain rules for the firms' operations, as far as they decide which requests execute and what the book holds.

use foldhash::HashMap;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::engine::{APPROVAL_LIFETIME_US, APPROVALS_PER_FIRM_MAX, AdminOperation};
use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::state_machine::{Authority, Context};

pub(super) struct Registration {
    pub firm: ReplicaId,
    pub is_revoked: bool,
}

#[derive(Default)]
struct Firm {
    registered_count: u32,
    /// The expiry of each pending approval.
    approvals: HashMap<Vec<u8>, u64>,
}

pub(super) struct Registry {
    clients: HashMap<ClientId, Registration>,
    firms: Vec<Firm>,
    rounds: HashMap<Vec<u8>, u64>,
    quorum_size: usize,
    clients_per_firm_max: u32,
}

impl Registry {
    pub fn new(cluster: &Cluster) -> Self {
        let firms = cluster
            .iter_replicas()
            .map(|firm| (ClientId::from_firm(firm), firm));
        let clients = cluster
            .genesis
            .clients
            .iter()
            .map(|client| (client.id, client.firm))
            .chain(firms);
        Self {
            clients: clients
                .map(|(id, firm)| {
                    (
                        id,
                        Registration {
                            firm,
                            is_revoked: false,
                        },
                    )
                })
                .collect(),
            firms: cluster.iter_replicas().map(|_| Firm::default()).collect(),
            rounds: HashMap::default(),
            quorum_size: cluster.get_quorum_size(),
            clients_per_firm_max: cluster.get_limits().clients_per_firm_max,
        }
    }

    pub fn find_client(&self, client: ClientId) -> Option<&Registration> {
        self.clients.get(&client)
    }

    /// Applies the operation of `sender`, and returns the operation of the book that it triggers, if any.
    pub fn administer<'a>(
        &mut self,
        sender: &Context,
        operation: AdminOperation<'a>,
    ) -> Option<(Context, &'a [u8])> {
        let firm = Some(self.clients[&sender.client].firm)
            .filter(|firm| ClientId::from_firm(*firm) == sender.client)?;
        let is_own_client = |client| {
            client != sender.client && self.find_client(client).is_some_and(|it| it.firm == firm)
        };
        match operation {
            AdminOperation::RegisterClient { client, .. } => {
                let registered_count = &mut self.firms[firm.to_index()].registered_count;
                let is_in_range =
                    client.0 / ClientId::RANGE_SIZE == sender.client.0 / ClientId::RANGE_SIZE;
                if is_in_range
                    && !self.clients.contains_key(&client)
                    && *registered_count < self.clients_per_firm_max
                {
                    *registered_count += 1;
                    self.clients.insert(
                        client,
                        Registration {
                            firm,
                            is_revoked: false,
                        },
                    );
                }
            }
            AdminOperation::RevokeClient { client } if is_own_client(client) => {
                self.clients.insert(
                    client,
                    Registration {
                        firm,
                        is_revoked: true,
                    },
                );
            }
            AdminOperation::ExecuteForClient {
                client,
                session,
                operation,
            } if is_own_client(client) => {
                return Some((
                    Context {
                        client,
                        session,
                        authority: Authority::Firm(firm),
                        ..*sender
                    },
                    operation,
                ));
            }
            AdminOperation::Approve { round, operation } => {
                let is_quorum = self.add_approval(firm, round, operation, sender.timestamp.0);
                return is_quorum.then_some((
                    Context {
                        authority: Authority::Quorum,
                        ..*sender
                    },
                    operation,
                ));
            }
            AdminOperation::Withdraw { operation } => {
                self.firms[firm.to_index()].approvals.remove(operation);
            }
            _ => {}
        }
        None
    }

    /// Returns whether the approval completes a quorum.
    fn add_approval(&mut self, firm: ReplicaId, round: u64, operation: &[u8], now_us: u64) -> bool {
        self.firms
            .iter_mut()
            .for_each(|firm| firm.approvals.retain(|_, expiry_us| now_us <= *expiry_us));
        let approvals = &mut self.firms[firm.to_index()].approvals;
        let has_capacity =
            approvals.len() < APPROVALS_PER_FIRM_MAX || approvals.contains_key(operation);
        if round != self.rounds.get(operation).copied().unwrap_or(0) || !has_capacity {
            return false;
        }
        approvals.insert(
            operation.to_vec(),
            now_us.saturating_add(APPROVAL_LIFETIME_US),
        );
        if self
            .firms
            .iter()
            .filter(|firm| firm.approvals.contains_key(operation))
            .count()
            < self.quorum_size
        {
            return false;
        }
        for firm in &mut self.firms {
            firm.approvals.remove(operation);
        }
        self.rounds.insert(operation.to_vec(), round + 1);
        true
    }
}
