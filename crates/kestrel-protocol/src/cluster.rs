//! The membership and the limits that all replicas and clients share.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::batch::HistoryPoint;
use crate::codec;
use crate::crypto::{Digest, Domain, MacKey, PublicKey, Verifier};
use crate::ids::{ClientId, ReplicaId, Sequence, View};
use crate::membership::ConfigurationChain;
use crate::quota::{InvalidQuota, Quotas};

/// Largest supported replica count (`f = 10`).
pub const REPLICA_COUNT_MAX: usize = 31;
/// The [`Genesis::name`] that `kestrel cluster init` writes.
pub const DEVELOPMENT_NAME: &str = "development";

/// Limits that affect which batches are valid and what they execute to. They are part of the cluster id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Batches that a replica may vote for past its highest commit proof and certificate.
    pub speculation_window: u64,
    /// Bytes of batches that a replica may vote for past its highest commit proof.
    pub speculation_bytes_max: usize,
    /// Bytes of envelopes in one batch.
    pub batch_bytes_max: usize,
    /// Largest accepted distance between a batch timestamp and a backup's clock.
    pub clock_skew_max_us: u64,
    /// A checkpoint is due when batch timestamps have advanced this far and a request has executed.
    pub checkpoint_interval_us: u64,
    /// A checkpoint is also due after this many bytes of batches.
    pub checkpoint_log_bytes: u64,
    /// Size of the checkpoint chunks that are verified one by one.
    pub checkpoint_chunk_bytes: usize,
    /// Unacknowledged results per session, and so requests in flight per session.
    pub session_window: u32,
    /// Unacknowledged results per client.
    pub results_per_client_max: u32,
    pub sessions_per_client_max: u32,
    /// Clients that one firm may register, revoked ones included.
    pub clients_per_firm_max: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            speculation_window: 256,
            speculation_bytes_max: 16 << 20,
            batch_bytes_max: 256 << 10,
            clock_skew_max_us: 2_000_000,
            checkpoint_interval_us: 25_000_000,
            checkpoint_log_bytes: 768 << 20,
            checkpoint_chunk_bytes: 1 << 20,
            session_window: 4096,
            results_per_client_max: 1 << 18,
            sessions_per_client_max: 1 << 19,
            clients_per_firm_max: 1024,
        }
    }
}

impl Limits {
    /// Returns the limits that a new cluster is created with. [`Self::default`] holds the values of settings that a
    /// file omits, which cannot change, because the cluster id hashes them.
    pub fn create_recommended() -> Self {
        Self {
            // A restart replays the log since the last checkpoint.
            checkpoint_interval_us: 15_000_000,
            ..Self::default()
        }
    }
}

/// The public keys of one firm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Signs the replica's protocol messages.
    pub replica_key: PublicKey,
    /// Signs the firm's administrative requests, as the client [`ClientId::from_firm`].
    pub firm_key: PublicKey,
}

/// A client that is registered in the genesis state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenesisClient {
    pub id: ClientId,
    pub firm: ReplicaId,
    pub key: PublicKey,
}

/// Everything that defines a cluster. Network addresses are not part of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Genesis {
    pub name: String,
    pub members: Vec<Member>,
    pub clients: Vec<GenesisClient>,
    pub limits: Limits,
    /// The argument of [`crate::state_machine::StateMachine::create`].
    pub application: Vec<u8>,
    /// The initial quotas of each firm. `None` adds no byte to the encoding that the cluster id hashes, and is unlimited
    /// until rules version 3 applies [`Quotas::get_upgrade_defaults`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub quotas: Option<Quotas>,
}

impl ClientId {
    /// Size of each id range. Range 0 holds the genesis clients, and range `N + 1` belongs to firm `N`.
    pub const RANGE_SIZE: u32 = 1_000_000;

    /// Returns the id under which `firm` sends administrative requests: the first id of its range.
    pub const fn from_firm(firm: ReplicaId) -> Self {
        Self((firm.0 as u32 + 1).saturating_mul(Self::RANGE_SIZE))
    }
}

/// A [`Genesis`] that cannot define a cluster.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("replica count {0} is not 3f + 1 with f from 1 to 10")]
    ReplicaCount(usize),
    #[error("replica {0} has the same key as an earlier replica")]
    DuplicateKey(usize),
    #[error("client {0} is repeated, names an unknown firm, or has an id above 999999")]
    Client(ClientId),
    #[error("limit {name} is {value}; expected {} to {}", range.start(), range.end())]
    Limit {
        name: &'static str,
        value: usize,
        range: RangeInclusive<usize>,
    },
    #[error(transparent)]
    Quota(#[from] InvalidQuota),
}

/// A validated [`Genesis`] with its id, its signature scheme and the later configurations that this process knows.
pub struct Cluster {
    pub id: Digest,
    pub genesis: Genesis,
    pub verifier: Arc<dyn Verifier>,
    pub(crate) chain: ConfigurationChain,
}

impl Cluster {
    pub fn new(genesis: Genesis, verifier: Arc<dyn Verifier>) -> Result<Self, GenesisError> {
        let members = &genesis.members;
        if !(4..=REPLICA_COUNT_MAX).contains(&members.len()) || members.len() % 3 != 1 {
            return Err(GenesisError::ReplicaCount(members.len()));
        }
        for (index, member) in members.iter().enumerate() {
            if members[..index]
                .iter()
                .any(|other| other.replica_key == member.replica_key)
            {
                return Err(GenesisError::DuplicateKey(index));
            }
        }
        let mut client_ids = std::collections::BTreeSet::new();
        for client in &genesis.clients {
            let is_in_range =
                client.id.0 < ClientId::RANGE_SIZE && client.firm.to_index() < members.len();
            if !is_in_range || !client_ids.insert(client.id) {
                return Err(GenesisError::Client(client.id));
            }
        }
        check_limits(&genesis.limits)?;
        genesis.quotas.as_ref().map_or(Ok(()), Quotas::validate)?;
        Ok(Self {
            id: Digest::from_value(Domain::Cluster, &genesis),
            chain: ConfigurationChain::new(&genesis),
            genesis,
            verifier,
        })
    }

    /// Returns the firm that owns `client`, or would own it once it is registered.
    pub fn find_firm(&self, client: ClientId) -> Option<ReplicaId> {
        let Some(index) = (client.0 / ClientId::RANGE_SIZE).checked_sub(1) else {
            let entry = self.genesis.clients.iter().find(|entry| entry.id == client);
            return entry.map(|entry| entry.firm);
        };
        self.iter_replicas().nth(index as usize)
    }

    /// Returns the limits of the genesis. [`crate::admin::LimitChanges`] lists those that a configuration can change.
    pub fn get_limits(&self) -> &Limits {
        &self.genesis.limits
    }

    /// Returns `n`.
    pub fn get_replica_count(&self) -> usize {
        self.genesis.members.len()
    }

    /// Returns `f`, the number of replicas that may lie.
    pub fn get_fault_limit(&self) -> usize {
        (self.get_replica_count() - 1) / 3
    }

    /// Returns `2f + 1`.
    pub fn get_quorum_size(&self) -> usize {
        2 * self.get_fault_limit() + 1
    }

    pub fn iter_replicas(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        (0..self.get_replica_count() as u16).map(ReplicaId)
    }

    pub fn get_primary(&self, view: View) -> ReplicaId {
        ReplicaId((view.0 % self.get_replica_count() as u64) as u16)
    }

    /// Returns the empty history, whose digest is the cluster id.
    pub fn get_genesis_point(&self) -> HistoryPoint {
        HistoryPoint {
            sequence: Sequence(0),
            digest: self.id,
        }
    }

    /// Returns the digest that a signature of `domain` over `content` signs in this cluster.
    pub fn compute_signing_digest(&self, domain: Domain, content: &[u8]) -> Digest {
        Digest::from_parts(domain, &[&self.id.0, content])
    }

    /// Returns the MAC key of `client` and `replica`, from the secret that their keys share.
    pub fn derive_mac_key(
        &self,
        shared_secret: &[u8; 32],
        client: ClientId,
        replica: ReplicaId,
    ) -> MacKey {
        MacKey::derive(shared_secret, &codec::encode(&(self.id, client, replica)))
    }
}

pub fn check_limits(limits: &Limits) -> Result<(), GenesisError> {
    const COUNT_MAX: usize = u32::MAX as usize;
    let session_window = limits.session_window as usize;
    let checks = [
        (
            "speculation_window",
            limits.speculation_window as usize,
            2..=512,
        ),
        (
            "batch_bytes_max",
            limits.batch_bytes_max,
            crate::envelope::ENVELOPE_BYTES_MAX..=1 << 20,
        ),
        (
            "speculation_bytes_max",
            limits.speculation_bytes_max,
            limits.batch_bytes_max..=16 << 20,
        ),
        (
            "checkpoint_chunk_bytes",
            limits.checkpoint_chunk_bytes,
            16..=4 << 20,
        ),
        ("session_window", session_window, 1..=COUNT_MAX),
        (
            "results_per_client_max",
            limits.results_per_client_max as usize,
            session_window..=COUNT_MAX,
        ),
        (
            "sessions_per_client_max",
            limits.sessions_per_client_max as usize,
            1..=COUNT_MAX,
        ),
        (
            "clients_per_firm_max",
            limits.clients_per_firm_max as usize,
            0..=ClientId::RANGE_SIZE as usize - 1,
        ),
    ];
    let violation = checks
        .into_iter()
        .find(|(_, value, range)| !range.contains(value));
    violation.map_or(Ok(()), |(name, value, range)| {
        Err(GenesisError::Limit { name, value, range })
    })
}
