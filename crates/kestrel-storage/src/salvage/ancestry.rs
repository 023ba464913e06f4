//! Decides which commit proofs of earlier configurations count in a recovery (rule M5).
//!
//! Evicted keys can sign any history. The hash chain is therefore followed backwards from what the latest
//! configuration has proven.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_protocol::batch::{BATCH_OVERHEAD_BYTES, HistoryPoint};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::message::consensus::CommitProof;

use super::format::{HistoryItem, ITEM_BYTES_TARGET, SalvageFile, list_history_entries};

/// Upper bound of the sequences in one item of a correct replica.
const ITEM_SPAN_MAX: u64 = (ITEM_BYTES_TARGET / BATCH_OVERHEAD_BYTES) as u64 + 2;
/// Batches per replica whose parents are kept. Further ones are ignored.
const LINK_COUNT_MAX: usize = 8 * ITEM_SPAN_MAX as usize;

#[derive(Default)]
pub(super) struct Ancestry {
    /// The final history, at the sequences for which some file holds a proof of an earlier configuration.
    final_digests: BTreeMap<Sequence, Digest>,
    /// The lowest sequence that the latest configuration has proven.
    handover_sequence: Option<Sequence>,
}

/// The sequences that the unread items can still hold.
#[derive(Default)]
struct Window {
    /// For each replica, the parents of its batches.
    parents: Vec<BTreeMap<HistoryPoint, HistoryPoint>>,
    final_digests: BTreeMap<Sequence, Digest>,
    /// The sequences whose final digests are needed.
    proof_sequences: BTreeSet<Sequence>,
}

fn is_latest(cluster: &Cluster, proof: &CommitProof) -> bool {
    proof.body.0.view.get_configuration_number() == cluster.get_configuration_number()
}

impl Window {
    /// Marks `point` and its known ancestors as final.
    fn mark_final(&mut self, mut point: HistoryPoint) {
        self.final_digests.insert(point.sequence, point.digest);
        while let Some(parent) = self.parents.iter().find_map(|parents| parents.get(&point))
            && self
                .final_digests
                .insert(parent.sequence, parent.digest)
                .is_none()
        {
            point = *parent;
        }
    }

    /// Removes the sequences from `sequence` on, and returns their final digests that a proof needs.
    fn split_off(&mut self, sequence: Sequence) -> BTreeMap<Sequence, Digest> {
        let digest = Digest::default();
        for parents in &mut self.parents {
            parents.split_off(&HistoryPoint { sequence, digest });
        }
        let proof_sequences = self.proof_sequences.split_off(&sequence);
        let mut digests = self.final_digests.split_off(&sequence);
        digests.retain(|sequence, _| proof_sequences.contains(sequence));
        digests
    }
}

/// What [`trace_final_digests`] does with a commit proof.
pub(super) enum ProofUse {
    /// Returns the final digest at its sequence.
    Check,
    /// Takes its history as final.
    Trust,
    Skip,
}

/// Follows the hash chain backwards from the final `root`. Returns the digests that it finds at `sequences`, and at the
/// proofs that `classify_proof` selects.
pub(super) fn trace_final_digests(
    cluster: &Cluster,
    files: &[SalvageFile],
    root: HistoryPoint,
    sequences: BTreeSet<Sequence>,
    mut classify_proof: impl FnMut(&CommitProof) -> ProofUse,
) -> BTreeMap<Sequence, Digest> {
    let mut digests = BTreeMap::new();
    let mut window = Window {
        parents: vec![BTreeMap::new(); cluster.get_replica_count()],
        proof_sequences: sequences,
        ..Window::default()
    };
    window.mark_final(root);

    for (first_sequence, file_index, entry) in list_history_entries(files).into_iter().rev() {
        let span = first_sequence..Sequence(first_sequence.0.saturating_add(ITEM_SPAN_MAX));
        digests.extend(window.split_off(span.end));
        let file = &files[file_index];
        let item: HistoryItem = file.decode_item(entry).unwrap_or_default();

        for batch in item.intact_batches.iter().chain(&item.carved_batches) {
            let point = batch.get_point();
            let parents = &mut window.parents[file.replica.to_index()];
            if span.contains(&point.sequence) && parents.len() < LINK_COUNT_MAX {
                parents.insert(point, batch.parent);
            }
            if window.final_digests.get(&point.sequence) == Some(&point.digest) {
                window.mark_final(point);
            }
        }
        for proof in &item.commit_proofs {
            let point = proof.body.0.point;
            match classify_proof(proof) {
                ProofUse::Check if span.contains(&point.sequence) => {
                    _ = window.proof_sequences.insert(point.sequence)
                }
                ProofUse::Trust => window.mark_final(point),
                _ => {}
            }
        }
    }
    digests.extend(window.split_off(Sequence(0)));
    digests
}

impl Ancestry {
    /// Reads the items of `files` from the last to the first. `base` is final.
    pub fn trace_files(cluster: &Cluster, files: &mut [SalvageFile], base: HistoryPoint) -> Self {
        let mut ancestry = Self::default();
        if cluster.get_configuration_number() == 0 {
            return ancestry;
        }
        ancestry.final_digests =
            trace_final_digests(cluster, files, base, BTreeSet::new(), |proof| {
                let sequence = proof.body.0.point.sequence;
                if !is_latest(cluster, proof) {
                    ProofUse::Check
                } else if ancestry.precedes_handover(sequence) && proof.is_valid(cluster) {
                    ancestry.handover_sequence = Some(sequence);
                    ProofUse::Trust
                } else {
                    ProofUse::Skip
                }
            });
        ancestry
    }

    fn precedes_handover(&self, sequence: Sequence) -> bool {
        self.handover_sequence
            .is_none_or(|handover| sequence < handover)
    }

    /// Returns whether `proof`, whose signatures are valid, makes its history final.
    pub fn is_proof_credible(&self, cluster: &Cluster, proof: &CommitProof) -> bool {
        let point = proof.body.0.point;
        let is_confirmed = || match self.final_digests.get(&point.sequence) {
            Some(digest) => *digest == point.digest,
            None => proof.has_correct_signer(cluster),
        };
        is_latest(cluster, proof) || (self.precedes_handover(point.sequence) && is_confirmed())
    }
}
