//! The client registry, and what each client and each firm holds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};

use foldhash::HashMap;
use kestrel_memory::prefetch_value;
use serde::{Deserialize, Serialize};

use super::cache::CachedOutcome;
use super::closings::RecentClosings;
use super::configuration::Configuration;
use super::work::ClientWork;
use kestrel_protocol::admin::{ClientProfile, ClientStatus};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::PublicKey;
use kestrel_protocol::ids::{
    ClientId, Epoch, ReplicaId, RequestNumber, Sequence, SessionId, Timestamp,
};
use kestrel_protocol::quota::{QuotaHolder, Quotas, UNLIMITED, Usage};
use kestrel_protocol::session_key::{SessionKey, SessionSpace};

/// Index of a client in order of registration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ClientIndex(pub u32);

/// The part of a client's state that snapshots of every version store.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Registration {
    pub id: ClientId,
    pub firm: ReplicaId,
    pub key: PublicKey,
    pub is_revoked: bool,
}

impl Registration {
    pub fn new(id: ClientId, firm: ReplicaId, key: PublicKey) -> Self {
        Self {
            id,
            firm,
            key,
            is_revoked: false,
        }
    }

    pub fn to_holder(self) -> QuotaHolder {
        QuotaHolder::Client(self.firm, self.id)
    }

    pub fn is_firm_key(&self) -> bool {
        self.id == ClientId::from_firm(self.firm)
    }
}

/// The part of a client's state that the initial rules leave at its default.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ClientState {
    /// The share that its firm has given it.
    pub quotas: Quotas,
    pub is_suspended: bool,
    /// The batch of the latest reinstatement. An invalid signature up to it no longer suspends the client.
    pub reinstated_sequence: Sequence,
    /// The highest epoch of its closed sessions. A new session begins above it, so no earlier request matches it.
    pub closed_epoch: Epoch,
    /// The highest request number of its closed sessions. A new session begins above it, so no number is used twice.
    pub closed_number: RequestNumber,
    /// When a full cache first deferred one of its requests, unless one has found room since.
    pub blocked_since: Option<Timestamp>,
    pub work: ClientWork,
    /// See [`ClientProfile::successor`]. Snapshots store it after the other fields, from rules version 3 on.
    #[serde(skip)]
    pub successor: Option<ClientId>,
}

impl Default for ClientState {
    fn default() -> Self {
        Self {
            quotas: Quotas::UNLIMITED,
            is_suspended: false,
            reinstated_sequence: Sequence(0),
            closed_epoch: Epoch(0),
            closed_number: RequestNumber(0),
            blocked_since: None,
            work: ClientWork::default(),
            successor: None,
        }
    }
}

/// Snapshots store `registration`, `state` and `closings`. The rest is derived from the sessions.
pub(super) struct Client {
    pub registration: Registration,
    pub state: ClientState,
    pub closings: RecentClosings,
    pub usage: Usage,
    /// The part of `usage.cached_result_bytes` that is outcomes.
    pub cached_outcome_bytes: u64,
    pub session_ids: BTreeSet<SessionId>,
    /// The ids of its sessions in `SessionSpace::Lease`.
    lease_session_ids: BTreeSet<SessionId>,
}

impl Client {
    pub fn iter_session_keys(&self) -> impl Iterator<Item = SessionKey> {
        let lease_ids = self.lease_session_ids.iter();
        (self.session_ids.iter().map(|id| SessionKey::from(*id)))
            .chain(lease_ids.map(|id| SessionSpace::Lease.to_key(*id)))
    }

    #[inline(always)]
    pub fn get_status(&self) -> ClientStatus {
        if self.registration.is_revoked {
            ClientStatus::Revoked
        } else if self.state.is_suspended {
            ClientStatus::Suspended
        } else {
            ClientStatus::Active
        }
    }

    pub fn to_profile(&self, configuration: &Configuration) -> ClientProfile {
        let Registration { id, firm, key, .. } = self.registration;
        let firm_quota = configuration.get_quotas(firm).log_bytes_per_second;
        let to_option = |quota| (quota != UNLIMITED).then_some(quota);
        ClientProfile {
            id,
            firm,
            key,
            status: self.get_status(),
            successor: self.state.successor,
            log_bytes_per_second: to_option(self.state.quotas.log_bytes_per_second.min(firm_quota)),
            firm_log_bytes_per_second: to_option(firm_quota),
        }
    }
}

pub(super) struct ClientRegistry {
    clients: Vec<Client>,
    indexes: BTreeMap<ClientId, ClientIndex>,
    /// A hashed copy of the ordered index. Each envelope needs a lookup, and a tree misses the cache at every level.
    hashed_indexes: HashMap<ClientId, ClientIndex>,
    /// For each firm, the sum of its clients' usage.
    firm_usages: Vec<Usage>,
    /// Indexed by firm.
    lease_session_counts: Vec<u64>,
}

impl ClientRegistry {
    pub fn new(firm_count: usize) -> Self {
        Self {
            clients: Vec::new(),
            indexes: BTreeMap::new(),
            hashed_indexes: HashMap::default(),
            firm_usages: vec![Usage::default(); firm_count],
            lease_session_counts: vec![0; firm_count],
        }
    }

    pub fn from_genesis(cluster: &Cluster) -> Self {
        let mut registry = Self::new(cluster.get_replica_count());
        for (firm, member) in cluster.iter_replicas().zip(&cluster.genesis.members) {
            registry.push_client(Registration::new(
                ClientId::from_firm(firm),
                firm,
                member.firm_key,
            ));
        }
        for client in &cluster.genesis.clients {
            registry.push_client(Registration::new(client.id, client.firm, client.key));
        }
        registry
    }

    #[inline]
    pub fn find_index(&self, client: ClientId) -> Option<ClientIndex> {
        self.hashed_indexes.get(&client).copied()
    }

    #[inline(always)]
    pub fn prefetch_client(&self, index: ClientIndex) {
        prefetch_value(&self[index]);
    }

    pub fn get_count(&self) -> usize {
        self.clients.len()
    }

    /// Iterates over the clients that `firm` has registered in its id range.
    pub fn iter_registered(&self, firm: ReplicaId) -> impl Iterator<Item = ClientIndex> {
        let ids = ClientId::from_firm(firm).next()..ClientId::from_firm(firm.next());
        self.indexes.range(ids).map(|(_, index)| *index)
    }

    /// Iterates over the genesis and registered clients of `firm` by id, from `start` on.
    pub fn iter_own_clients(
        &self,
        firm: ReplicaId,
        start: ClientId,
    ) -> impl Iterator<Item = &Client> {
        let ranges = [
            ClientId(0)..ClientId(ClientId::RANGE_SIZE),
            ClientId::from_firm(firm).next()..ClientId::from_firm(firm.next()),
        ];
        let entries = ranges
            .into_iter()
            .flat_map(move |ids| self.indexes.range(start.clamp(ids.start, ids.end)..ids.end));
        entries
            .map(|(_, index)| &self[*index])
            .filter(move |client| client.registration.firm == firm)
    }

    pub fn iter_clients(&self) -> impl Iterator<Item = &Client> {
        self.clients.iter()
    }

    #[inline(always)]
    pub fn get_firm_usage(&self, firm: ReplicaId) -> &Usage {
        &self.firm_usages[firm.to_index()]
    }

    /// Adds a client whose id is not registered.
    pub fn push_client(&mut self, registration: Registration) -> ClientIndex {
        let index = ClientIndex(self.clients.len() as u32);
        self.indexes.insert(registration.id, index);
        self.hashed_indexes.insert(registration.id, index);
        self.clients.push(Client {
            registration,
            state: ClientState::default(),
            usage: Usage::default(),
            cached_outcome_bytes: 0,
            session_ids: BTreeSet::new(),
            lease_session_ids: BTreeSet::new(),
            closings: RecentClosings::default(),
        });
        self.set_revoked(index, registration.is_revoked);
        index
    }

    /// Reverts the latest [`Self::push_client`].
    pub fn pop_client(&mut self) {
        let client = self
            .clients
            .pop()
            .expect("each undo entry matches one registration");
        self.indexes.remove(&client.registration.id);
        self.hashed_indexes.remove(&client.registration.id);
        self.firm_usages[client.registration.firm.to_index()].clients -= client.usage.clients;
    }

    pub fn set_revoked(&mut self, index: ClientIndex, is_revoked: bool) {
        let client = &mut self[index];
        client.registration.is_revoked = is_revoked;
        let previous_count = client.usage.clients;
        let count = u64::from(!is_revoked && !client.registration.is_firm_key());
        self.update_usage(index, |usage| {
            usage.clients = usage.clients + count - previous_count
        });
    }

    pub fn get_lease_session_count(&self, firm: ReplicaId) -> u64 {
        self.lease_session_counts[firm.to_index()]
    }

    pub fn add_session(&mut self, index: ClientIndex, key: SessionKey) {
        let client = &mut self.clients[index.0 as usize];
        if key.space == SessionSpace::Lease {
            client.lease_session_ids.insert(key.id);
            self.lease_session_counts[client.registration.firm.to_index()] += 1;
        } else {
            client.session_ids.insert(key.id);
            self.update_usage(index, |usage| usage.sessions += 1);
        }
    }

    pub fn remove_session(&mut self, index: ClientIndex, key: SessionKey) {
        let client = &mut self.clients[index.0 as usize];
        if key.space == SessionSpace::Lease {
            client.lease_session_ids.remove(&key.id);
            self.lease_session_counts[client.registration.firm.to_index()] -= 1;
        } else {
            client.session_ids.remove(&key.id);
            self.update_usage(index, |usage| usage.sessions -= 1);
        }
    }

    #[inline(always)]
    pub fn add_cached(&mut self, index: ClientIndex, outcome: CachedOutcome) {
        let (outcome_length, length) = outcome.get_lengths();
        self[index].cached_outcome_bytes += outcome_length as u64;
        self.update_usage(index, |usage| {
            usage.cached_results += 1;
            usage.cached_result_bytes += length as u64;
        });
    }

    #[inline(always)]
    pub fn remove_cached(&mut self, index: ClientIndex, outcome: CachedOutcome) {
        let (outcome_length, length) = outcome.get_lengths();
        self[index].cached_outcome_bytes -= outcome_length as u64;
        self.update_usage(index, |usage| {
            usage.cached_results -= 1;
            usage.cached_result_bytes -= length as u64;
        });
    }

    /// Applies `update` to the usage of a client and to that of its firm.
    #[inline(always)]
    fn update_usage(&mut self, index: ClientIndex, update: impl Fn(&mut Usage)) {
        let client = &mut self.clients[index.0 as usize];
        update(&mut client.usage);
        update(&mut self.firm_usages[client.registration.firm.to_index()]);
    }
}

impl Index<ClientIndex> for ClientRegistry {
    type Output = Client;

    #[inline(always)]
    fn index(&self, index: ClientIndex) -> &Client {
        &self.clients[index.0 as usize]
    }
}

impl IndexMut<ClientIndex> for ClientRegistry {
    #[inline(always)]
    fn index_mut(&mut self, index: ClientIndex) -> &mut Client {
        &mut self.clients[index.0 as usize]
    }
}
