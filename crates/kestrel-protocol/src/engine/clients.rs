//! The client registry.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

use super::configuration::Configuration;
use super::sessions::CachedOutcome;
use crate::cluster::{Cluster, Limits};
use crate::crypto::PublicKey;
use crate::ids::{ClientId, ReplicaId};
use crate::quota::UNLIMITED;

/// Mean size of a client's cached outcomes at `results_per_client_max`. With the count limit alone, one client could
/// fill 256 MiB with unacknowledged 1 KiB results.
const CACHED_OUTCOME_MEAN_BYTES: u64 = 64;
/// Added to the byte limit, so that a small `results_per_client_max` is reached before it.
const CACHED_BYTES_MIN: u64 = 64 << 10;

/// Index of a client in order of registration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ClientIndex(pub u32);

/// The part of a client's state that snapshots store. The rest is derived from the sessions.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Registration {
    pub id: ClientId,
    pub firm: ReplicaId,
    pub key: PublicKey,
    pub is_revoked: bool,
}

/// What the code outside the engine needs in order to authenticate and admit a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClientProfile {
    pub id: ClientId,
    pub firm: ReplicaId,
    pub key: PublicKey,
    pub status: ClientStatus,
    /// The client's quota, which is at most its firm's. `None` is unlimited.
    pub log_bytes_per_second: Option<u64>,
    /// The quota that all clients of `firm` share, the firm's own key included. `None` is unlimited.
    pub firm_log_bytes_per_second: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientStatus {
    Active,
    /// Its firm has revoked the key. It can still read the cached outcomes of its earlier requests.
    Revoked,
    /// Like `Revoked`, until a quorum of firms reinstates it. It had an invalid signature in a final batch.
    Suspended,
}

pub(super) struct Client {
    pub registration: Registration,
    pub session_count: u32,
    cached_count: u64,
    cached_bytes: u64,
}

impl Client {
    pub fn to_profile(&self, configuration: &Configuration) -> ClientProfile {
        let Registration {
            id,
            firm,
            key,
            is_revoked,
        } = self.registration;
        let firm_quota = configuration.get_quotas(firm).log_bytes_per_second;
        let to_option = |quota| (quota != UNLIMITED).then_some(quota);
        ClientProfile {
            id,
            firm,
            key,
            status: if is_revoked {
                ClientStatus::Revoked
            } else {
                ClientStatus::Active
            },
            log_bytes_per_second: to_option(firm_quota),
            firm_log_bytes_per_second: to_option(firm_quota),
        }
    }

    pub fn add_cached(&mut self, outcome: &CachedOutcome) {
        self.cached_count += 1;
        self.cached_bytes += outcome.get_bytes().len() as u64;
    }

    pub fn remove_cached(&mut self, outcome: &CachedOutcome) {
        self.cached_count -= 1;
        self.cached_bytes -= outcome.get_bytes().len() as u64;
    }

    pub fn is_cache_full(&self, limits: &Limits) -> bool {
        let count_max = u64::from(limits.results_per_client_max);
        self.cached_count >= count_max
            || self.cached_bytes >= count_max * CACHED_OUTCOME_MEAN_BYTES + CACHED_BYTES_MIN
    }
}

#[derive(Default)]
pub(super) struct ClientRegistry {
    clients: Vec<Client>,
    indexes: BTreeMap<ClientId, ClientIndex>,
}

impl ClientRegistry {
    pub fn from_genesis(cluster: &Cluster) -> Self {
        let mut registry = Self::default();
        for (firm, member) in cluster.iter_replicas().zip(&cluster.genesis.members) {
            let id = ClientId::from_firm(firm);
            registry.push_client(Registration {
                id,
                firm,
                key: member.firm_key,
                is_revoked: false,
            });
        }
        for client in &cluster.genesis.clients {
            registry.push_client(Registration {
                id: client.id,
                firm: client.firm,
                key: client.key,
                is_revoked: false,
            });
        }
        registry
    }

    pub fn find_index(&self, client: ClientId) -> Option<ClientIndex> {
        self.indexes.get(&client).copied()
    }

    pub fn get_count(&self) -> usize {
        self.clients.len()
    }

    /// Returns the number of clients that `firm` has registered in its id range.
    pub fn count_registered(&self, firm: ReplicaId) -> usize {
        self.indexes
            .range(ClientId::from_firm(firm).next()..ClientId::from_firm(firm.next()))
            .count()
    }

    pub fn iter_clients(&self) -> impl Iterator<Item = &Client> {
        self.clients.iter()
    }

    /// Adds a client whose id is not registered.
    pub fn push_client(&mut self, registration: Registration) -> ClientIndex {
        let index = ClientIndex(self.clients.len() as u32);
        self.indexes.insert(registration.id, index);
        self.clients.push(Client {
            registration,
            session_count: 0,
            cached_count: 0,
            cached_bytes: 0,
        });
        index
    }

    /// Reverts the latest [`Self::push_client`].
    pub fn pop_client(&mut self) {
        let client = self
            .clients
            .pop()
            .expect("each undo entry matches one registration");
        self.indexes.remove(&client.registration.id);
    }
}

impl Index<ClientIndex> for ClientRegistry {
    type Output = Client;

    fn index(&self, index: ClientIndex) -> &Client {
        &self.clients[index.0 as usize]
    }
}

impl IndexMut<ClientIndex> for ClientRegistry {
    fn index_mut(&mut self, index: ClientIndex) -> &mut Client {
        &mut self.clients[index.0 as usize]
    }
}
