//! The peers' claims that a history is final, where its commit proofs need an evicted key (rule M5).

use std::collections::BTreeMap;

use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::ids::{ReplicaId, Sequence};
use kestrel_protocol::message::consensus::CommitProof;

/// The runs in one answer to a fetch.
pub(super) struct FinalityClaim {
    /// The history of each batch, in order.
    pub points: Vec<HistoryPoint>,
    /// The verified proofs that do not show finality by themselves, in order.
    pub proofs: Vec<CommitProof>,
}

/// The latest claim of each current member.
#[derive(Default)]
pub(super) struct FinalityClaims(BTreeMap<ReplicaId, FinalityClaim>);

impl FinalityClaims {
    /// Returns whether `claim` reaches further than the previous one of `peer`.
    pub fn add_claim(&mut self, peer: ReplicaId, claim: FinalityClaim) -> bool {
        let get_end = |claim: &FinalityClaim| claim.points.last().map(|point| point.sequence);
        let end = get_end(&claim);
        self.0.insert(peer, claim).as_ref().and_then(get_end) < end
    }

    /// Returns the proofs whose history more than `fault_limit` peers hold as final, shortest first.
    pub fn list_confirmed_proofs(&self, fault_limit: usize) -> Vec<CommitProof> {
        let is_confirmed = |proof: &&CommitProof| {
            let has_point =
                |claim: &&FinalityClaim| claim.points.binary_search(&proof.body.0.point).is_ok();
            self.0.values().filter(has_point).count() > fault_limit
        };
        let proofs = self.0.values().flat_map(|claim| &claim.proofs);
        let mut confirmed: Vec<_> = proofs.filter(is_confirmed).cloned().collect();
        confirmed.sort_by_key(|proof| proof.body.0.point.sequence);
        confirmed
    }

    pub fn discard_through(&mut self, sequence: Sequence) {
        self.0.retain(|_, claim| {
            claim
                .points
                .last()
                .is_some_and(|end| end.sequence > sequence)
        });
    }
}
