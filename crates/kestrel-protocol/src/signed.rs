//! Statements signed by one replica or by a quorum.

use serde::{Deserialize, Serialize};

use crate::client::ReplicaSet;
use crate::cluster::Cluster;
use crate::codec;
use crate::crypto::{Digest, Domain, Signature, SignatureCheck, Signer};
use crate::ids::{ReplicaId, View};

/// A message type that replicas sign.
pub trait Signable: Serialize {
    const DOMAIN: Domain;

    /// Returns the view whose configuration signs the statement. Without one, the latest known configuration does.
    fn get_view(&self) -> Option<View> {
        None
    }

    fn compute_signing_digest(&self, cluster: &Cluster) -> Digest {
        cluster.compute_signing_digest(Self::DOMAIN, &codec::encode(self))
    }
}

/// A statement with one replica's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    pub body: T,
    pub signer: ReplicaId,
    pub signature: Signature,
}

impl<T: Signable> Signed<T> {
    pub fn sign(body: T, cluster: &Cluster, signer: ReplicaId, key: &dyn Signer) -> Self {
        let signature = key.sign(&body.compute_signing_digest(cluster));
        Self {
            body,
            signer,
            signature,
        }
    }

    pub fn is_valid(&self, cluster: &Cluster) -> bool {
        verify_signatures(cluster, &self.body, &[(self.signer, self.signature)])
    }
}

/// A statement with the signatures of exactly `2f + 1` replicas, in increasing order of replica id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quorum<T> {
    pub body: T,
    pub signatures: Vec<(ReplicaId, Signature)>,
}

impl<T: Signable> Quorum<T> {
    pub fn is_valid(&self, cluster: &Cluster) -> bool {
        self.is_valid_in(cluster, select_configuration(cluster, &self.body))
    }

    /// Returns whether a quorum of the members of configuration `number` has signed.
    pub(crate) fn is_valid_in(&self, cluster: &Cluster, number: u64) -> bool {
        self.signatures.len() == cluster.get_quorum_size()
            && self.signatures.is_sorted_by(|left, right| left.0 < right.0)
            && verify_signatures_in(cluster, number, &self.body, &self.signatures)
    }

    /// Returns the signers other than `trusted_signer` whose signatures are invalid.
    pub fn find_invalid_signers(&self, cluster: &Cluster, trusted_signer: ReplicaId) -> ReplicaSet {
        let mut signatures = self.signatures.clone();
        signatures.retain(|(signer, _)| *signer != trusted_signer);
        if verify_signatures(cluster, &self.body, &signatures) {
            return ReplicaSet::default();
        }
        signatures.retain(|entry| !verify_signatures(cluster, &self.body, &[*entry]));
        signatures.into_iter().map(|(signer, _)| signer).collect()
    }

    /// Returns how many signers of this verified quorum have the same key in the latest known configuration.
    pub fn count_current_signers(&self, cluster: &Cluster) -> usize {
        let latest = cluster.get_latest_membership();
        let number = match self.body.get_view() {
            Some(view) => Some(view.get_configuration_number()),
            None => self.find_configuration(cluster),
        };
        let Some(signing) = number.and_then(|number| cluster.get_membership(number)) else {
            return 0;
        };
        let signers = self.signatures.iter().map(|(signer, _)| *signer);
        signers
            .filter(|signer| signing.get_replica_key(*signer) == latest.get_replica_key(*signer))
            .count()
    }

    /// Rule M5: returns whether over `f` signers of this verified quorum are still members. Otherwise `f` faulty
    /// members and the holders of evicted keys can have forged it. One correct signer proves a checkpoint, but a commit
    /// proof needs [`Self::has_only_current_signers`].
    pub fn has_correct_signer(&self, cluster: &Cluster) -> bool {
        self.count_current_signers(cluster) > cluster.get_fault_limit()
    }

    /// Rule M5: returns whether every signer of this verified quorum is still a member. Only then does a commit proof
    /// show finality by itself, because a view change can abandon a history that `f` correct replicas have committed.
    pub fn has_only_current_signers(&self, cluster: &Cluster) -> bool {
        self.count_current_signers(cluster) == cluster.get_quorum_size()
    }

    /// Returns the latest known configuration of which the signers are a quorum, for a statement that names no view.
    pub fn find_configuration(&self, cluster: &Cluster) -> Option<u64> {
        (0..=cluster.get_configuration_number()).rfind(|number| self.is_valid_in(cluster, *number))
    }

    /// Returns the statement with the signature of `signer` alone, if the quorum includes it. Nothing is verified.
    pub fn extract_signed(&self, signer: ReplicaId) -> Option<Signed<T>>
    where
        T: Copy,
    {
        let &(_, signature) = self.signatures.iter().find(|(id, _)| *id == signer)?;
        Some(Signed {
            body: self.body,
            signer,
            signature,
        })
    }

    pub fn has_signer(&self, replica: ReplicaId) -> bool {
        self.signatures.iter().any(|(signer, _)| *signer == replica)
    }
}

fn select_configuration(cluster: &Cluster, body: &impl Signable) -> u64 {
    body.get_view().map_or(
        cluster.get_configuration_number(),
        View::get_configuration_number,
    )
}

/// Returns whether each of `signatures` is its replica's signature of `body`.
pub fn verify_signatures<T: Signable>(
    cluster: &Cluster,
    body: &T,
    signatures: &[(ReplicaId, Signature)],
) -> bool {
    verify_signatures_in(
        cluster,
        select_configuration(cluster, body),
        body,
        signatures,
    )
}

fn verify_signatures_in<T: Signable>(
    cluster: &Cluster,
    number: u64,
    body: &T,
    signatures: &[(ReplicaId, Signature)],
) -> bool {
    let Some(membership) = cluster.get_membership(number) else {
        return false;
    };
    let digest = body.compute_signing_digest(cluster);
    let checks: Option<Vec<_>> = signatures
        .iter()
        .map(|(signer, signature)| {
            Some(SignatureCheck {
                key: membership.get_replica_key(*signer)?,
                digest,
                signature,
            })
        })
        .collect();
    checks.is_some_and(|checks| cluster.verifier.verify_all(&checks))
}
