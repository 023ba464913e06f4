//! Tells the cluster's history from one that an earlier recovery has abandoned.
//!
//! An old salvage file or disk holds valid proofs of both. The proven batch with the latest timestamp names the current
//! one, and the hash chain decides what belongs to it.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::{Sequence, Timestamp};

use super::ancestry::{ProofUse, trace_final_digests};
use super::format::{HistoryItem, Holders, SalvageFile, list_history_entries};

/// One history, at the sequences of the files' proofs and checkpoints, as far back as their batches link it.
#[derive(Clone, Default)]
pub(super) struct Lineage(BTreeMap<Sequence, Digest>);

impl Lineage {
    pub fn trace_files(cluster: &Cluster, files: &[SalvageFile], end: HistoryPoint) -> Self {
        let mut sequences = BTreeSet::from([end.sequence]);
        for summary in files.iter().map(|file| &file.summary) {
            sequences.extend(
                summary
                    .manifests
                    .iter()
                    .map(|manifest| manifest.point.sequence),
            );
            sequences.extend(
                summary
                    .checkpoint_proofs
                    .iter()
                    .map(|proof| proof.body.point.sequence),
            );
        }
        Self(trace_final_digests(cluster, files, end, sequences, |_| {
            ProofUse::Check
        }))
    }

    /// Returns whether this history passes through `point`, if that is known.
    pub fn compare_point(&self, point: HistoryPoint) -> Option<bool> {
        self.0
            .get(&point.sequence)
            .map(|digest| *digest == point.digest)
    }

    /// Iterates over the sequences at which this history is known, in order.
    pub fn iter_sequences(&self) -> impl Iterator<Item = Sequence> {
        self.0.keys().copied()
    }

    /// Returns the ancestors of `base`, continued by the history of `latest`.
    pub fn from_base(
        cluster: &Cluster,
        files: &[SalvageFile],
        base: HistoryPoint,
        latest: &LatestBatch,
    ) -> Self {
        let mut lineage = Self::trace_files(cluster, files, base);
        lineage
            .0
            .extend(latest.lineage.0.range(base.sequence.next()..));
        lineage
    }
}

/// The final batch that was ordered last.
pub(super) struct LatestBatch {
    pub timestamp: Timestamp,
    pub point: HistoryPoint,
    pub lineage: Lineage,
    /// The replicas whose files hold its proof.
    pub holders: Holders,
}

impl LatestBatch {
    /// Batches after `now` are left out, because the clocks that accepted them were wrong.
    pub fn find_in_files(cluster: &Cluster, files: &[SalvageFile], now: Timestamp) -> Self {
        let timestamp_max = now.0.saturating_add(cluster.get_limits().clock_skew_max_us);
        let mut latest = (Timestamp(0), cluster.get_genesis_point());
        let mut holders = Holders::default();
        for (_, file_index, entry) in list_history_entries(files).into_iter().rev() {
            let item: HistoryItem = files[file_index].decode_item(entry).unwrap_or_default();
            let batches = item.intact_batches.iter().chain(&item.carved_batches);
            let timestamps =
                BTreeMap::from_iter(batches.map(|batch| (batch.get_point(), batch.timestamp)));
            for proof in item.commit_proofs.iter().rev() {
                let point = proof.body.0.point;
                if let Some(&timestamp) = timestamps.get(&point)
                    && (timestamp, point) > latest
                    && timestamp.0 <= timestamp_max
                    && proof.is_valid(cluster)
                    && proof.has_only_current_signers(cluster)
                {
                    latest = (timestamp, point);
                    holders = Holders::default();
                }
                if point == latest.1 {
                    holders.insert(files[file_index].replica);
                }
            }
        }
        let (timestamp, point) = latest;
        Self {
            timestamp,
            point,
            holders,
            lineage: Lineage::trace_files(cluster, files, point),
        }
    }
}
