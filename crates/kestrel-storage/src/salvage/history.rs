//! Merges the batches of all salvage files in order of sequence, and finds the final history among them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use kestrel_engine::Engine;
use kestrel_protocol::batch::{Batch, FinalRun, HistoryPoint};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::{ReplicaId, Sequence, View};
use kestrel_protocol::message::consensus::{Certificate, CommitProof, Rank, Statement};
use kestrel_protocol::state_machine::{NoEvents, StateMachine};

use super::ancestry::Ancestry;
use super::copies::{COPY_COUNT_MAX, DamagedCopies};
use super::format::{HistoryItem, Holders, SalvageFile, list_history_entries};
use super::fragments::Fragments;
use super::lineage::Lineage;
use crate::error::Result;

/// Bytes of one replica's items after the final history that are kept. It is many times what a replica may vote for.
const HELD_BYTES_MAX: usize = 128 << 20;
/// What a batch takes in memory besides its encoding.
const BATCH_MEMORY_BYTES: usize = 256;

pub(super) struct HeldBatch {
    pub batch: Arc<Batch>,
    /// The replicas that claim to have stored the batch.
    pub intact_holders: Holders,
    /// Those, and the replicas that have carved it from damaged bytes.
    pub holders: Holders,
}

/// One batch of the final history.
#[derive(Clone, Copy)]
pub(super) struct FinalLink {
    pub parent: HistoryPoint,
    pub batch_digest: Digest,
}

pub(super) struct MergedHistory<'a> {
    cluster: &'a Cluster,
    ancestry: Ancestry,
    /// The ancestors of the base, and then the history of the latest final batch.
    lineage: &'a Lineage,
    fragments: Fragments,
    /// The end of the final history that continues the base.
    pub final_point: HistoryPoint,
    /// The statement of the commit proof of `final_point`, if one survives.
    pub final_statement: Option<Statement>,
    /// The last `speculation_window` batches of the runs so far, or fewer after a gap.
    pub final_links: VecDeque<FinalLink>,
    /// The batches after the runs so far, on all branches.
    pub batches: BTreeMap<HistoryPoint, HeldBatch>,
    pub certificates: BTreeMap<(Rank, HistoryPoint), Certificate>,
    /// The proven histories that `final_point` does not lead to, and that are not known to conflict with it.
    pub unreachable_proofs: BTreeSet<HistoryPoint>,
    /// The highest view of a commit proof or certificate.
    pub highest_view: View,
    /// The end of the last run. It precedes `final_point` while the runs are before the base.
    run_end: HistoryPoint,
    pending_proofs: BTreeMap<HistoryPoint, CommitProof>,
    /// Histories that are known not to continue `final_point`. A search ends at them, so each batch is visited once.
    unreachable_points: BTreeSet<HistoryPoint>,
    /// For each replica, the last sequence and the size of its items after `run_end`.
    held_items: BTreeMap<ReplicaId, Vec<(Sequence, usize)>>,
}

/// Merges the history that continues the state of `engine`, and executes its final batches.
pub(super) fn execute_history<'a, S: StateMachine>(
    cluster: &'a Cluster,
    files: &mut [SalvageFile],
    lineage: &'a Lineage,
    engine: &mut Engine<S>,
) -> Result<MergedHistory<'a>> {
    let base = engine.get_point();
    merge_history(cluster, files, base, lineage, |run| {
        for batch in run
            .batches
            .iter()
            .filter(|batch| batch.get_sequence() > base.sequence)
        {
            engine.execute(batch, &mut NoEvents);
        }
        Ok(())
    })
}

/// Passes every final run in `files` to `visit_run`, in order. The runs after `base` continue it without a gap, and
/// the others are its ancestors in `lineage`.
pub(super) fn merge_history<'a>(
    cluster: &'a Cluster,
    files: &mut [SalvageFile],
    base: HistoryPoint,
    lineage: &'a Lineage,
    mut visit_run: impl FnMut(FinalRun) -> Result<()>,
) -> Result<MergedHistory<'a>> {
    let ancestry = Ancestry::trace_files(cluster, files, base);
    let fragments = Fragments::read_files(cluster, files);
    let mut history = MergedHistory::new(cluster, ancestry, lineage, fragments, base);
    for (first_sequence, file_index, entry) in list_history_entries(files) {
        history.apply_proofs_before(first_sequence, &mut visit_run)?;
        let file = &mut files[file_index];
        if let Some(item) = file.read_item(entry)
            && let Err(detail) = history.add_item(file.replica, item)
        {
            file.reject(detail);
        }
    }
    history.apply_proofs_before(Sequence(u64::MAX), &mut visit_run)?;
    history.drop_through(history.final_point.sequence);
    if history.run_end != history.final_point {
        history.final_links.clear();
    }
    Ok(history)
}

impl<'a> MergedHistory<'a> {
    fn new(
        cluster: &'a Cluster,
        ancestry: Ancestry,
        lineage: &'a Lineage,
        fragments: Fragments,
        base: HistoryPoint,
    ) -> Self {
        Self {
            cluster,
            ancestry,
            lineage,
            fragments,
            final_point: base,
            final_statement: None,
            final_links: VecDeque::new(),
            batches: BTreeMap::new(),
            certificates: BTreeMap::new(),
            unreachable_proofs: BTreeSet::new(),
            highest_view: View(0),
            run_end: cluster.get_genesis_point(),
            pending_proofs: BTreeMap::new(),
            unreachable_points: BTreeSet::new(),
            held_items: BTreeMap::new(),
        }
    }

    /// Fails if `item` holds an invalid signature.
    fn add_item(
        &mut self,
        replica: ReplicaId,
        item: HistoryItem,
    ) -> std::result::Result<(), &'static str> {
        let is_within_budget = self.charge_item(replica, &item);
        if is_within_budget {
            for batch in item.intact_batches {
                self.insert_batch(batch, replica)
                    .intact_holders
                    .insert(replica);
            }
            for batch in item.carved_batches {
                self.insert_batch(batch, replica);
            }
        }

        for proof in item.commit_proofs {
            let statement = proof.body.0;
            // Evicted keys can also sign a true history, with false results.
            let is_weaker = |held: &CommitProof| {
                held.count_current_signers(self.cluster) < proof.count_current_signers(self.cluster)
            };
            if statement.point.sequence > self.run_end.sequence
                && self
                    .pending_proofs
                    .get(&statement.point)
                    .is_none_or(is_weaker)
            {
                if !proof.is_valid(self.cluster) {
                    return Err("it holds an invalid commit proof");
                }
                if self.ancestry.is_proof_credible(self.cluster, &proof) {
                    self.highest_view = self.highest_view.max(statement.view);
                    self.pending_proofs.insert(statement.point, proof);
                }
            }
        }

        for certificate in item.certificates {
            let statement = certificate.body.0;
            let key = (statement.get_rank(), statement.point);
            if self.is_near_final(statement.point) && !self.certificates.contains_key(&key) {
                if !certificate.is_valid(self.cluster) {
                    return Err("it holds an invalid certificate");
                }
                if certificate.has_correct_signer(self.cluster) {
                    self.highest_view = self.highest_view.max(statement.view);
                    self.certificates.insert(key, certificate);
                }
            }
        }
        Ok(())
    }

    /// Charges `replica` for the batches of `item`, and returns whether they may be kept.
    fn charge_item(&mut self, replica: ReplicaId, item: &HistoryItem) -> bool {
        let batches = || item.intact_batches.iter().chain(&item.carved_batches);
        let last_sequence = batches()
            .map(|batch| batch.get_sequence())
            .max()
            .unwrap_or_default();
        let is_new = |batch: &&Arc<Batch>| {
            let held = self.batches.get(&batch.get_point());
            held.is_none_or(|held| !held.holders.contains(replica))
        };
        let size = (batches().filter(is_new))
            .map(|batch| batch.get_size() + BATCH_MEMORY_BYTES)
            .sum::<usize>();

        if !self.is_within_budget(replica) {
            self.drop_unlinked_batches();
        }
        let is_within_budget = self.is_within_budget(replica);
        if is_within_budget && size > 0 {
            let held_items = self.held_items.entry(replica).or_default();
            held_items.push((last_sequence, size));
        }
        is_within_budget
    }

    fn is_within_budget(&mut self, replica: ReplicaId) -> bool {
        let held_items = self.held_items.entry(replica).or_default();
        held_items.retain(|(sequence, _)| *sequence > self.run_end.sequence);
        held_items.iter().map(|(_, size)| size).sum::<usize>() < HELD_BYTES_MAX
    }

    /// Drops the batches before the oldest known ancestor of the base, such as those of an old backup. No run ends
    /// among them, so they would otherwise stay charged, and displace the later history.
    fn drop_unlinked_batches(&mut self) {
        let first_linked = self.lineage.iter_sequences().next().unwrap_or_default();
        self.drop_through(Sequence(first_linked.0.saturating_sub(1)));
        for held_items in self.held_items.values_mut() {
            held_items.retain(|(sequence, _)| *sequence >= first_linked);
        }
    }

    fn insert_batch(&mut self, batch: Arc<Batch>, replica: ReplicaId) -> &mut HeldBatch {
        let held = self.batches.entry(batch.get_point()).or_insert(HeldBatch {
            batch,
            intact_holders: Holders::default(),
            holders: Holders::default(),
        });
        held.holders.insert(replica);
        held
    }

    /// Returns whether a report with a certificate of `point` could reach the final history.
    fn is_near_final(&self, point: HistoryPoint) -> bool {
        point
            .sequence
            .0
            .saturating_add(self.cluster.get_limits().speculation_window)
            >= self.final_point.sequence.0
    }

    /// Applies the proofs before `end`. Every batch before `end` has been added.
    fn apply_proofs_before(
        &mut self,
        end: Sequence,
        visit_run: &mut impl FnMut(FinalRun) -> Result<()>,
    ) -> Result<()> {
        while let Some(entry) = self.pending_proofs.first_entry()
            && entry.key().sequence < end
        {
            let proof = entry.remove();
            if let Some(run) = self.apply_proof(proof) {
                visit_run(run)?;
            }
        }
        Ok(())
    }

    fn apply_proof(&mut self, proof: CommitProof) -> Option<FinalRun> {
        let statement = proof.body.0;
        let is_later = statement.point.sequence > self.final_point.sequence;
        if !self
            .lineage
            .compare_point(statement.point)
            .unwrap_or(is_later)
        {
            return None;
        }
        let batches = self.find_batches_before(statement.point);
        if is_later {
            if !batches.iter().any(|batch| batch.parent == self.final_point) {
                self.unreachable_proofs.insert(statement.point);
                return None;
            }
            self.final_point = statement.point;
        }
        if statement.point == self.final_point {
            self.final_statement = Some(statement);
        }

        let first_parent = batches.first()?.parent;
        if first_parent != self.run_end {
            self.final_links.clear();
        }
        self.final_links
            .extend(batches.iter().map(|batch| FinalLink {
                parent: batch.parent,
                batch_digest: batch.get_digest(),
            }));
        let window = self.cluster.get_limits().speculation_window as usize;
        self.final_links
            .drain(..self.final_links.len().saturating_sub(window));

        self.run_end = statement.point;
        self.drop_through(statement.point.sequence);
        Some(FinalRun { batches, proof })
    }

    /// Drops the branches that leave the final history before its end or pass through `abandoned_checkpoints`, with their
    /// proofs and certificates.
    pub fn drop_abandoned_batches(&mut self, abandoned_checkpoints: &[HistoryPoint]) {
        let final_point = self.final_point;
        let mut abandoned_points = BTreeSet::new();
        for mut point in abandoned_checkpoints.iter().copied() {
            while point.sequence > final_point.sequence
                && self.lineage.compare_point(point) != Some(true)
                && abandoned_points.insert(point)
                && let Some(held) = self.batches.get(&point)
            {
                point = held.batch.parent;
            }
        }
        self.batches.retain(|point, held| {
            let parent = held.batch.parent;
            let is_abandoned = abandoned_points.contains(&parent)
                || (parent.sequence == final_point.sequence && parent != final_point);
            abandoned_points.extend(is_abandoned.then_some(*point));
            !is_abandoned
        });
        self.unreachable_proofs
            .retain(|point| !abandoned_points.contains(point));
        self.certificates
            .retain(|(_, point), _| !abandoned_points.contains(point));
    }

    fn drop_through(&mut self, sequence: Sequence) {
        while let Some(entry) = self.batches.first_entry()
            && entry.key().sequence <= sequence
        {
            entry.remove();
        }
        while let Some(((_, point), _)) = self.certificates.first_key_value()
            && !self.is_near_final(*point)
        {
            self.certificates.pop_first();
        }
    }

    /// Returns the batches that lead to `point`, oldest first, back to the last run or to a missing batch.
    pub fn find_batches_before(&mut self, target: HistoryPoint) -> Vec<Arc<Batch>> {
        let mut point = target;
        let mut batches = Vec::new();
        while point.sequence > self.run_end.sequence && !self.unreachable_points.contains(&point) {
            if !self.batches.contains_key(&point) {
                self.restore_batch(point.sequence, |batch| batch.get_point() == point);
            }
            let Some(held) = self.batches.get(&point) else {
                break;
            };
            batches.push(Arc::clone(&held.batch));
            point = held.batch.parent;
        }
        batches.reverse();

        if target.sequence > self.final_point.sequence
            && batches.iter().all(|batch| batch.parent != self.final_point)
        {
            self.unreachable_points
                .extend(batches.iter().map(|batch| batch.get_point()));
        }
        batches
    }

    /// Iterates over the held batches at `sequence`.
    pub fn iter_batches_at(&self, sequence: Sequence) -> impl Iterator<Item = &HeldBatch> {
        let first = HistoryPoint {
            sequence,
            digest: Digest::default(),
        };
        let later_batches = self.batches.range(first..);
        later_batches
            .take_while(move |(point, _)| point.sequence == sequence)
            .map(|(_, held)| held)
    }

    /// Adds a batch for which `is_acceptable` holds, if a majority of the damaged copies at `sequence` gives one.
    pub fn restore_batch(&mut self, sequence: Sequence, is_acceptable: impl Fn(&Batch) -> bool) {
        let mut copies_by_length = BTreeMap::<usize, DamagedCopies>::new();
        for replica in self.cluster.iter_replicas() {
            let is_carved = |held: &&HeldBatch| {
                held.holders.contains(replica) && !held.intact_holders.contains(replica)
            };
            let mut carved: Vec<_> = self.iter_batches_at(sequence).filter(is_carved).collect();
            carved.sort_by_key(|held| std::cmp::Reverse(held.batch.get_size()));
            for held in carved.into_iter().take(COPY_COUNT_MAX) {
                let copy = codec::encode(&held.batch);
                let copies = copies_by_length.entry(copy.len()).or_default();
                copies.add_copy(replica, copy);
            }
        }

        for copies in copies_by_length.into_values() {
            let decode = |merged: Vec<u8>| {
                codec::decode::<Arc<Batch>>(&merged)
                    .ok()
                    .filter(|batch| is_acceptable(batch))
            };
            if let Some(batch) = copies.merge_copies(decode) {
                for replica in copies.iter_replicas() {
                    self.insert_batch(Arc::clone(&batch), replica);
                }
                return;
            }
        }

        let parent_sequence = Sequence(sequence.0 - 1);
        let parents = self
            .iter_batches_at(parent_sequence)
            .map(|held| held.batch.get_point());
        let parent_digests: Vec<_> = [self.final_point, self.run_end]
            .into_iter()
            .chain(parents.take(COPY_COUNT_MAX))
            .filter(|point| point.sequence == parent_sequence)
            .map(|point| point.digest)
            .collect();
        if let Some((batch, holders)) =
            self.fragments
                .restore_batch(parent_sequence, &parent_digests, is_acceptable)
        {
            for replica in holders {
                self.insert_batch(Arc::clone(&batch), replica);
            }
        }
    }
}
