//! Assembles quorums from the votes, or the local commits, of one view.
//!
//! The link has authenticated each sender, so signatures matter only to third parties. They are verified as one
//! batch, and only for a quorum that is taken.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_protocol::client::ReplicaSet;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{ReplicaId, Sequence};
use kestrel_protocol::signed::{Quorum, Signable, Signed};

/// Statements kept per signer, in speculation windows. The lowest is dropped for a new one.
const KEPT_WINDOWS: usize = 2;

pub(in crate::node) struct Collector<T> {
    statements: BTreeMap<ReplicaId, BTreeMap<Sequence, Signed<T>>>,
    /// Statements that a quorum has sent.
    candidates: BTreeMap<Sequence, T>,
    /// Signers that sent an invalid signature in this view.
    banned: BTreeSet<ReplicaId>,
    /// Statements up to this sequence are no longer needed.
    discarded_through: Sequence,
    /// A quorum from [`Self::begin_verification`] awaits its verdict.
    is_verifying: bool,
    verified: Option<Quorum<T>>,
}

impl<T> Default for Collector<T> {
    fn default() -> Self {
        Self {
            statements: BTreeMap::new(),
            candidates: BTreeMap::new(),
            banned: BTreeSet::new(),
            discarded_through: Sequence(0),
            is_verifying: false,
            verified: None,
        }
    }
}

impl<T: Signable + Copy + PartialEq> Collector<T> {
    pub fn insert(&mut self, cluster: &Cluster, sequence: Sequence, signed: Signed<T>) {
        if sequence <= self.discarded_through || self.banned.contains(&signed.signer) {
            return;
        }
        let capacity = KEPT_WINDOWS * cluster.get_limits().speculation_window as usize;
        insert_bounded(
            self.statements.entry(signed.signer).or_default(),
            sequence,
            signed,
            capacity,
        );
        if self.iter_matching(sequence, signed.body).count() >= cluster.get_quorum_size() {
            insert_bounded(&mut self.candidates, sequence, signed.body, capacity);
        }
    }

    /// Iterates over the senders of `body`, in order of replica id.
    pub fn iter_matching(&self, sequence: Sequence, body: T) -> impl Iterator<Item = &Signed<T>> {
        self.statements
            .values()
            .filter_map(move |sent| sent.get(&sequence).filter(|signed| signed.body == body))
    }

    /// Returns the highest statement that a quorum has sent. Its signatures are not verified.
    pub fn get_highest_candidate(&self) -> Option<&T> {
        self.candidates.values().next_back()
    }

    /// Returns the highest valid quorum whose statement satisfies `is_usable`, and forgets the lower ones.
    pub fn take_quorum(
        &mut self,
        cluster: &Cluster,
        own_id: ReplicaId,
        is_usable: impl Fn(&T) -> bool,
    ) -> Option<Quorum<T>> {
        while self.verified.is_none() {
            let quorum = self.begin_verification(cluster, own_id, &is_usable)?;
            let invalid_signers = quorum.find_invalid_signers(cluster, own_id);
            self.finish_verification(quorum, invalid_signers);
        }
        self.take_verified()
    }

    /// Returns the highest unverified quorum whose statement satisfies `is_usable`, unless another one is outstanding.
    pub fn begin_verification(
        &mut self,
        cluster: &Cluster,
        own_id: ReplicaId,
        is_usable: impl Fn(&T) -> bool,
    ) -> Option<Quorum<T>> {
        while !self.is_verifying && self.verified.is_none() {
            let mut candidates = self.candidates.iter().rev();
            let (&sequence, &body) = candidates.find(|(_, body)| is_usable(body))?;
            let mut signatures: Vec<_> = self
                .iter_matching(sequence, body)
                .map(|signed| (signed.signer, signed.signature))
                .collect();
            if signatures.len() < cluster.get_quorum_size() {
                self.candidates.remove(&sequence);
                continue;
            }

            signatures.sort_by_key(|(signer, _)| *signer != own_id);
            signatures.truncate(cluster.get_quorum_size());
            signatures.sort_by_key(|(signer, _)| *signer);
            self.is_verifying = true;
            return Some(Quorum { body, signatures });
        }
        None
    }

    /// Bans `invalid_signers`. If there are none, it keeps `quorum` for [`Self::take_verified`] and forgets the lower ones.
    pub fn finish_verification(&mut self, quorum: Quorum<T>, invalid_signers: ReplicaSet) {
        self.is_verifying = false;
        for signer in invalid_signers.iter() {
            self.statements.remove(&signer);
            self.banned.insert(signer);
        }

        let candidate = self
            .candidates
            .iter()
            .find(|(_, body)| **body == quorum.body);
        if invalid_signers.get_count() == 0
            && let Some((&sequence, _)) = candidate
        {
            remove_through(&mut self.candidates, sequence);
            self.verified = Some(quorum);
        }
    }

    pub fn take_verified(&mut self) -> Option<Quorum<T>> {
        self.verified.take()
    }

    /// Accepts the statements of every signer again.
    pub fn clear_bans(&mut self) {
        self.banned.clear();
    }

    pub fn discard_through(&mut self, sequence: Sequence) {
        self.discarded_through = self.discarded_through.max(sequence);
        remove_through(&mut self.candidates, sequence);
        for sent in self.statements.values_mut() {
            remove_through(sent, sequence);
        }
    }
}

fn insert_bounded<V>(
    map: &mut BTreeMap<Sequence, V>,
    sequence: Sequence,
    value: V,
    capacity: usize,
) {
    map.insert(sequence, value);
    if map.len() > capacity {
        map.pop_first();
    }
}

/// Removes the entries up to `sequence`.
pub(super) fn remove_through<V>(map: &mut BTreeMap<Sequence, V>, sequence: Sequence) {
    while let Some(entry) = map.first_entry().filter(|entry| *entry.key() <= sequence) {
        entry.remove();
    }
}
