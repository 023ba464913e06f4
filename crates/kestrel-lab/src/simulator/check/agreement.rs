//! Checks that all binding histories form one chain.
//!
//! A history is binding once it is final anywhere, and already once the correct replicas have sent enough for the
//! faulty ones to complete it at a client. That catches a lost request even if no client happened to complete it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use kestrel_protocol::batch::{Batch, HistoryPoint};
use kestrel_protocol::checkpoint::Manifest;
use kestrel_protocol::client::ReplicaSet;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::{ReplicaId, Sequence, View};
use kestrel_protocol::message::consensus::Statement;

use super::{CheckResult, require};

/// The replicas that have voted for one statement while they were correct.
#[derive(Clone, Copy, Default)]
struct Senders {
    voters: ReplicaSet,
    /// The replicas whose vote is durable, and which can therefore have replied.
    stored_voters: ReplicaSet,
}

pub struct AgreementChecker {
    cluster: Arc<Cluster>,
    faulty: ReplicaSet,
    /// Every batch that a replica has stored, by history digest. It is never iterated.
    batches: HashMap<Digest, Arc<Batch>>,
    /// The longest binding history, indexed by sequence.
    binding_points: Vec<HistoryPoint>,
    senders: BTreeMap<(View, HistoryPoint), Senders>,
    /// For each view, the longest history for which each replica has sent a local commit while it was correct.
    committed_points: BTreeMap<View, BTreeMap<ReplicaId, HistoryPoint>>,
    /// The histories of each view that have been certified, or that the liars could certify.
    certified_points: BTreeMap<View, BTreeSet<HistoryPoint>>,
    manifests: BTreeMap<Sequence, Manifest>,
}

impl AgreementChecker {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self {
            faulty: ReplicaSet::default(),
            batches: HashMap::new(),
            binding_points: vec![cluster.get_genesis_point()],
            senders: BTreeMap::new(),
            committed_points: BTreeMap::new(),
            certified_points: BTreeMap::new(),
            manifests: BTreeMap::new(),
            cluster,
        }
    }

    pub fn mark_faulty(&mut self, replica: ReplicaId) {
        self.faulty.insert(replica);
    }

    pub fn get_faulty_replicas(&self) -> ReplicaSet {
        self.faulty
    }

    pub fn record_batch(&mut self, batch: &Arc<Batch>) {
        self.batches
            .entry(batch.get_point().digest)
            .or_insert_with(|| Arc::clone(batch));
    }

    pub fn get_binding_sequence(&self) -> Sequence {
        Sequence(self.binding_points.len() as u64 - 1)
    }

    /// Iterates over the batches of the longest binding history.
    pub fn iter_binding_batches(&self) -> impl Iterator<Item = &Arc<Batch>> {
        self.binding_points[1..]
            .iter()
            .map(|point| &self.batches[&point.digest])
    }

    /// Returns whether one of the histories is a prefix of the other.
    pub fn are_on_one_chain(&self, first: HistoryPoint, second: HistoryPoint) -> bool {
        let (shorter, mut longer) = (first.min(second), first.max(second));
        while longer.sequence > shorter.sequence {
            let Some(batch) = self.batches.get(&longer.digest) else {
                return false;
            };
            longer = batch.parent;
        }
        longer == shorter
    }

    pub fn record_vote(&mut self, signer: ReplicaId, statement: &Statement) -> CheckResult {
        let senders = self
            .senders
            .entry((statement.view, statement.point))
            .or_default();
        senders.voters.insert(signer);
        self.bind_if_completable(statement.view, statement.point)
    }

    pub fn record_stored_vote(
        &mut self,
        signer: ReplicaId,
        view: View,
        point: HistoryPoint,
    ) -> CheckResult {
        self.senders
            .entry((view, point))
            .or_default()
            .stored_voters
            .insert(signer);
        self.bind_if_completable(view, point)
    }

    /// Records a local commit to a peer or a client. It covers every prefix of its history.
    pub fn record_local_commit(&mut self, signer: ReplicaId, statement: &Statement) -> CheckResult {
        let points = self.committed_points.entry(statement.view).or_default();
        let point = points.entry(signer).or_insert(statement.point);
        *point = statement.point.max(*point);
        self.bind_committed_history(statement.view)
    }

    fn bind_committed_history(&mut self, view: View) -> CheckResult {
        let committers = self.committed_points[&view].iter();
        let correct_committers = committers.filter(|(signer, _)| !self.faulty.contains(**signer));
        let mut points: Vec<_> = correct_committers.map(|(_, point)| *point).collect();
        points.sort();

        let needed_count = self
            .cluster
            .get_quorum_size()
            .saturating_sub(self.faulty.get_count());
        match points.into_iter().nth_back(needed_count.saturating_sub(1)) {
            Some(point) => self.bind_history(point, "can complete on the commit path"),
            None => Ok(()),
        }
    }

    /// Counts every statement again, for replicas that have been marked as faulty since.
    pub fn recount_senders(&mut self) -> CheckResult {
        for view in Vec::from_iter(self.committed_points.keys().copied()) {
            self.bind_committed_history(view)?;
        }
        let keys = Vec::from_iter(self.senders.keys().copied());
        keys.into_iter()
            .try_for_each(|(view, point)| self.bind_if_completable(view, point))
    }

    fn bind_if_completable(&mut self, view: View, point: HistoryPoint) -> CheckResult {
        let Senders {
            voters,
            stored_voters,
        } = self.senders[&(view, point)];
        let count_with_liars = |senders: ReplicaSet| {
            senders.subtract(self.faulty).get_count() + self.faulty.get_count()
        };
        let is_certifiable = count_with_liars(voters) >= self.cluster.get_quorum_size();
        let is_stored_everywhere =
            count_with_liars(stored_voters) == self.cluster.get_replica_count();

        if is_certifiable {
            self.record_certificate(view, point)?;
        }
        if is_stored_everywhere {
            self.bind_history(point, "can complete on the fast path")?;
        }
        Ok(())
    }

    /// Returns whether a certificate of `view` conflicts with `point` and agrees with `successor`. It need not be the
    /// highest, because the primary can equivocate again after it.
    pub fn is_superseded(&self, view: View, point: HistoryPoint, successor: HistoryPoint) -> bool {
        let mut certified_points = self.certified_points.get(&view).into_iter().flatten();
        certified_points.any(|certified| {
            self.are_on_one_chain(*certified, successor)
                && !self.are_on_one_chain(*certified, point)
        })
    }

    /// Requires that the certificates of one view lie on one chain.
    pub fn record_certificate(&mut self, view: View, point: HistoryPoint) -> CheckResult {
        let points = self.certified_points.entry(view).or_default();
        let previous = points.last().copied().unwrap_or(point);
        points.insert(point);
        require!(
            self.are_on_one_chain(previous, point),
            Agreement,
            "view {view} certified {previous:?} and {point:?}"
        );
        Ok(())
    }

    pub fn record_checkpoint(&mut self, manifest: &Manifest) -> CheckResult {
        self.bind_history(manifest.point, "is a checkpoint")?;
        let first = self
            .manifests
            .entry(manifest.point.sequence)
            .or_insert_with(|| manifest.clone());
        require!(
            first == manifest,
            StateAgreement,
            "the checkpoints at {:?} differ",
            manifest.point
        );
        Ok(())
    }

    /// Requires that `point` is on one chain with every earlier binding history.
    pub fn bind_history(&mut self, point: HistoryPoint, reason: &str) -> CheckResult {
        let (mut ancestor, mut extension) = (point, Vec::new());
        while ancestor.sequence > self.get_binding_sequence() {
            require!(
                self.batches.contains_key(&ancestor.digest),
                Agreement,
                "no replica has stored {ancestor:?}"
            );
            extension.push(ancestor);
            ancestor = self.batches[&ancestor.digest].parent;
        }
        let binding = self.binding_points[ancestor.sequence.0 as usize];
        require!(
            binding == ancestor,
            Agreement,
            "{point:?} {reason}, and conflicts with {binding:?}"
        );
        self.binding_points.extend(extension.into_iter().rev());
        Ok(())
    }
}
