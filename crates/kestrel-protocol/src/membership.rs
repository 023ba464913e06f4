//! The signed chain of configurations, by which the holder of any `cluster.toml` learns the current members (rule M2).

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, RwLock};

use arrayvec::ArrayString;
use serde::{Deserialize, Serialize};

use crate::cluster::{Cluster, Genesis, Limits, Member};
use crate::crypto::{Digest, Domain, PublicKey};
use crate::ids::{ReplicaId, View};
use crate::signed::{Quorum, Signable};

/// The highest configuration number. It bounds the chain, and keeps every view exact as a JSON number.
pub const CONFIGURATION_NUMBER_MAX: u64 = 4096;
/// What remains of `OPERATION_BYTES_MAX` in the approval of a member.
pub const MEMBER_ADDRESSES_BYTES_MAX: usize = 112;
/// Largest encoded [`ConfigurationProof`], with `REPLICA_COUNT_MAX` entries.
pub const CONFIGURATION_PROOF_BYTES_MAX: usize = 10 << 10;

/// `HOST:PORT` of a replica and then of each of its firm's relays, separated by commas.
pub type MemberAddresses = ArrayString<MEMBER_ADDRESSES_BYTES_MAX>;

/// The member that holds one replica id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberEntry {
    pub member: Member,
    /// Empty until a change names them, because the genesis holds no addresses. Those in `cluster.toml` then apply.
    pub addresses: MemberAddresses,
}

/// The part of a configuration that clients and replicas need without executing the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub number: u64,
    /// Indexed by [`ReplicaId`].
    pub entries: Vec<MemberEntry>,
    pub limits: Limits,
}

impl Membership {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let create_member_entry = |member: &Member| MemberEntry {
            member: *member,
            addresses: MemberAddresses::new(),
        };
        Self {
            number: 0,
            entries: genesis.members.iter().map(create_member_entry).collect(),
            limits: genesis.limits,
        }
    }

    pub fn get_replica_key(&self, replica: ReplicaId) -> Option<&PublicKey> {
        let member_entry = self.entries.get(replica.to_index())?;
        Some(&member_entry.member.replica_key)
    }

    pub fn to_vote(&self) -> ConfigurationVote {
        ConfigurationVote {
            number: self.number,
            membership_digest: Digest::from_value(Domain::Membership, self),
        }
    }
}

/// States that the signer, a member of configuration `number - 1`, holds the approval of configuration `number` in its
/// final state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigurationVote {
    pub number: u64,
    pub membership_digest: Digest,
}

impl Signable for ConfigurationVote {
    const DOMAIN: Domain = Domain::ConfigurationVote;

    fn get_view(&self) -> Option<View> {
        Some(View::from_configuration(self.number.saturating_sub(1)))
    }
}

/// One link of the chain: a configuration with the votes of a quorum of its predecessor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigurationProof {
    pub membership: Arc<Membership>,
    pub votes: Quorum<ConfigurationVote>,
}

impl ConfigurationProof {
    /// Returns whether a quorum of the known predecessor has signed the configuration.
    pub fn is_valid(&self, cluster: &Cluster) -> bool {
        self.membership.number <= CONFIGURATION_NUMBER_MAX
            && self.membership.entries.len() == cluster.get_replica_count()
            && self.votes.body == self.membership.to_vote()
            && self.votes.is_valid(cluster)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChainError {
    #[error("configuration {actual} does not follow the latest known one, which is {latest}")]
    Gap { actual: u64, latest: u64 },
    #[error("configuration {0} lacks valid signatures of a quorum of its predecessor")]
    InvalidProof(u64),
    #[error("configuration {0} differs from the known one of that number")]
    Conflict(u64),
}

/// The configurations that one process knows. It only grows, and all threads share it through the [`Cluster`].
pub(crate) struct ConfigurationChain {
    initial: Arc<Membership>,
    /// Configuration `N` is at index `N - 1`.
    proofs: RwLock<Vec<ConfigurationProof>>,
    /// The length of `proofs`, which can be read without the lock.
    latest_number: AtomicU64,
}

impl ConfigurationChain {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            initial: Arc::new(Membership::from_genesis(genesis)),
            proofs: RwLock::default(),
            latest_number: AtomicU64::new(0),
        }
    }
}

impl Cluster {
    /// Returns the number of the latest configuration that this process knows.
    pub fn get_configuration_number(&self) -> u64 {
        self.chain.latest_number.load(Ordering::Acquire)
    }

    /// Returns the members of configuration `number`, if that is known.
    pub fn get_membership(&self, number: u64) -> Option<Arc<Membership>> {
        let Some(index) = number.checked_sub(1) else {
            return Some(Arc::clone(&self.chain.initial));
        };
        let proofs = self.chain.proofs.read().expect("no holder panics");
        Some(Arc::clone(&proofs.get(index as usize)?.membership))
    }

    pub fn get_latest_membership(&self) -> Arc<Membership> {
        self.get_membership(self.get_configuration_number())
            .expect("the latest configuration is known")
    }

    /// Returns the key of `replica` in the latest known configuration.
    pub fn get_replica_key(&self, replica: ReplicaId) -> Option<PublicKey> {
        let membership = self.get_latest_membership();
        membership.get_replica_key(replica).copied()
    }

    /// Returns the proof of configuration `number`, if that is known. Configuration 0 has none.
    pub fn get_configuration_proof(&self, number: u64) -> Option<ConfigurationProof> {
        let proofs = self.chain.proofs.read().expect("no holder panics");
        proofs.get(number.checked_sub(1)? as usize).cloned()
    }

    /// Iterates over the known proofs of the configurations after `number`, in order.
    pub fn iter_configurations_after(
        &self,
        number: u64,
    ) -> impl Iterator<Item = ConfigurationProof> {
        (number.saturating_add(1)..=CONFIGURATION_NUMBER_MAX)
            .map_while(|number| self.get_configuration_proof(number))
    }

    /// Verifies `proof` and appends it to the chain. Returns false if the configuration was known.
    pub fn add_configuration(&self, proof: &ConfigurationProof) -> Result<bool, ChainError> {
        let number = proof.membership.number;
        let latest = self.get_configuration_number();
        if number > latest + 1 {
            return Err(ChainError::Gap {
                actual: number,
                latest,
            });
        }

        if number > latest {
            if !proof.is_valid(self) {
                return Err(ChainError::InvalidProof(number));
            }

            let mut proofs = self.chain.proofs.write().expect("no holder panics");
            // Another thread may have appended it meanwhile.
            if proofs.len() as u64 == latest {
                proofs.push(proof.clone());
                self.chain.latest_number.store(number, Ordering::Release);
                return Ok(true);
            }
        }

        if self.get_membership(number).as_ref() != Some(&proof.membership) {
            return Err(ChainError::Conflict(number));
        }
        // A file with this proof must also be valid for a party that does not know the configuration.
        if self.get_configuration_proof(number).as_ref() != Some(proof) && !proof.is_valid(self) {
            return Err(ChainError::InvalidProof(number));
        }
        Ok(false)
    }

    /// Returns whether the replica key of `replica` has changed in any known configuration after `number`.
    pub fn is_replaced_after(&self, replica: ReplicaId, number: u64) -> bool {
        let Some(earlier) = self.get_membership(number) else {
            return false;
        };
        self.iter_configurations_after(number).any(|proof| {
            proof.membership.get_replica_key(replica) != earlier.get_replica_key(replica)
        })
    }
}
