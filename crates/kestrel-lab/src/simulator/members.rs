//! Changes of members: the firms' approvals, which keys each endpoint accepts, and the fetching of configurations.
//!
//! Each process has its own chain of configurations. `Context::cluster` holds the longest one.

use std::sync::Arc;

use kestrel_protocol::admin::{AdminOperation, QuorumChange};
use kestrel_protocol::client::RequestOptions;
use kestrel_protocol::cluster::{Cluster, Member};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Signer;
use kestrel_protocol::ids::{ClientId, ReplicaId, SessionId};
use kestrel_protocol::membership::{MemberAddresses, MemberEntry};

use super::check::{CheckResult, require};
use super::context::{Context, create_client_key};
use super::network::Endpoint;
use super::node::{Crash, Machine};
use super::signature::SimulatedKey;
use super::world::World;

/// Returns the key with which `replica` joins in configuration `number`.
pub(super) fn create_member_key(replica: ReplicaId, number: u64) -> SimulatedKey {
    SimulatedKey::new(1 << 40 | number << 16 | u64::from(replica.0))
}

/// Returns `cluster` as a new process reads it from `cluster.toml`.
pub(super) fn copy_genesis(cluster: &Cluster) -> Arc<Cluster> {
    let copy = Cluster::new(cluster.genesis.clone(), Arc::clone(&cluster.verifier));
    Arc::new(copy.expect("the genesis is valid"))
}

/// Extends the chain of `target` through configuration `number_max`, and requires that the two chains agree.
pub(super) fn copy_chain(source: &Cluster, target: &Cluster, number_max: u64) -> CheckResult {
    let proofs = source.iter_configurations_after(0);
    for proof in proofs.take(number_max as usize) {
        let result = target.add_configuration(&proof);
        require!(result.is_ok(), Agreement, "{result:?}");
    }
    Ok(())
}

impl Context {
    /// Returns the operation of a firm: the approval of the first released replacement that has not happened yet.
    pub fn create_firm_operation(&self) -> Vec<u8> {
        let number = self.cluster.get_configuration_number();
        if number >= self.released_replacement_count {
            return codec::encode(&AdminOperation::GetQuotas(None));
        }

        let firm = self.configuration.replacements[number as usize];
        let member_entry = MemberEntry {
            member: Member {
                replica_key: create_member_key(firm, number + 1).get_public_key(),
                firm_key: create_client_key(ClientId::from_firm(firm)).get_public_key(),
            },
            addresses: MemberAddresses::new(),
        };
        codec::encode(&AdminOperation::ApproveChange {
            round: 0,
            change: QuorumChange::SetMember { firm, member_entry },
            evidence: None,
        })
    }
}

impl Machine {
    pub fn create_key(&self) -> SimulatedKey {
        create_member_key(self.id, self.joining_number)
    }

    /// Returns whether the latest configuration that `cluster` knows gives this machine's key its replica id.
    pub fn is_member_of(&self, cluster: &Cluster) -> bool {
        cluster.get_replica_key(self.id) == Some(self.create_key().get_public_key())
    }

    /// Returns whether this is a faulty replica that the next change evicts. It then ignores that change, and goes
    /// on voting in its configuration with whoever has not learned of the change.
    pub fn ignores_configurations(&self, context: &Context) -> bool {
        let known_number = self.cluster.get_configuration_number() as usize;
        context.configuration.replacements.get(known_number) == Some(&self.id)
            && self.is_faulty(context)
    }
}

impl World {
    /// Lets the firms approve the next of `Configuration::replacements`, now and with each of their later requests.
    pub fn approve_replacement(&mut self) {
        self.context.released_replacement_count += 1;
        let firm_count = self.context.cluster.get_quorum_size();
        for client in self.clients.len() - firm_count..self.clients.len() {
            self.submit_in_session(client, SessionId(0), RequestOptions::default());
        }
    }

    /// Returns the node that joins in configuration `number`, which is above 0.
    pub fn get_joining_node(&self, number: u64) -> usize {
        self.nodes.len() - self.context.configuration.replacements.len() + number as usize - 1
    }

    /// Returns the latest configuration that `endpoint` knows.
    pub fn get_known_configuration(&self, endpoint: Endpoint) -> u64 {
        self.get_endpoint_cluster(endpoint)
            .get_configuration_number()
    }

    fn get_endpoint_cluster(&self, endpoint: Endpoint) -> &Arc<Cluster> {
        match endpoint {
            Endpoint::Node(index) => &self.nodes[index].machine.cluster,
            Endpoint::Client(index) => &self.clients[index].cluster,
        }
    }

    /// Returns whether the handshake between node `index` and `other` succeeds.
    pub(super) fn are_keys_accepted(&self, index: usize, other: Endpoint) -> bool {
        if self.context.configuration.replacements.is_empty() {
            return true;
        }
        let machine = &self.nodes[index].machine;
        let is_other_accepted = match other {
            Endpoint::Node(peer) => self.nodes[peer].machine.is_member_of(&machine.cluster),
            Endpoint::Client(_) => true,
        };
        is_other_accepted && machine.is_member_of(self.get_endpoint_cluster(other))
    }

    /// Does what the processes do outside the node: an evicted replica stops, a new member starts, and an endpoint
    /// that has cause fetches configurations.
    pub(super) fn update_members(&mut self) -> CheckResult {
        if self.context.configuration.replacements.is_empty() {
            return Ok(());
        }

        for node in 0..self.nodes.len() {
            let machine = &self.nodes[node].machine;
            copy_chain(&machine.cluster, &self.context.cluster, u64::MAX)?;
            if self.is_running(node) && !machine.is_member_of(&machine.cluster) {
                self.crash_node(node, Crash::Kill)?;
            } else if machine.process_number == 0 && machine.joining_number > 0 {
                self.start_node(node)?;
            }
        }

        for endpoint in self.list_endpoints() {
            if self.needs_configurations(endpoint) {
                self.fetch_configurations(endpoint)?;
            }
        }
        Ok(())
    }

    fn needs_configurations(&mut self, endpoint: Endpoint) -> bool {
        let sources = (0..self.nodes.len()).map(Endpoint::Node);
        let link_count = sources
            .filter(|source| self.network.get_link(*source, endpoint).is_connected)
            .count();
        let quorum_size = self.context.cluster.get_quorum_size();
        match endpoint {
            Endpoint::Node(index) => {
                self.is_running(index)
                    && link_count + 1 < quorum_size
                    && !self.nodes[index]
                        .machine
                        .ignores_configurations(&self.context)
            }
            Endpoint::Client(index) => {
                link_count < quorum_size || self.clients[index].client.is_configuration_outdated()
            }
        }
    }

    fn fetch_configurations(&mut self, endpoint: Endpoint) -> CheckResult {
        for node in 0..self.nodes.len() {
            let source = Endpoint::Node(node);
            let is_reachable = [(source, endpoint), (endpoint, source)]
                .iter()
                .all(|(from, to)| {
                    let faults = self.network.get_link(*from, *to).faults;
                    !faults.is_blocked && !faults.is_severed
                });
            if is_reachable && self.is_running(node) {
                let target = self.get_endpoint_cluster(endpoint);
                copy_chain(self.get_endpoint_cluster(source), target, u64::MAX)?;
            }
        }

        if let Endpoint::Client(index) = endpoint {
            self.clients[index].client.update_configuration();
        }
        Ok(())
    }
}
