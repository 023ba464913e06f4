//! Reads the final order from the replicas' data directories. It trusts commit proofs, and no single replica.

use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::{bail, ensure};
use kestrel_config::ClusterDirectory;
use kestrel_protocol::batch::{Batch, FinalRun, HistoryPoint};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{ReplicaId, Sequence};
use kestrel_protocol::message::consensus::CommitProof;
use kestrel_storage::{RealDisk, StorageOptions, Store};

use super::{Verdict, Violation};

/// A proof covers the whole prefix, so one in this many is verified, and the others only after a failure.
const PROOF_INTERVAL: usize = 1024;
/// Runs between the reading thread and the replay.
const QUEUED_RUNS_MAX: usize = 64;

/// The part of one replica's history that is chained to a valid commit proof.
#[derive(Debug, Default)]
pub(super) struct Scan {
    /// The sequence before the first batch: 0, unless the archive was pruned.
    base_sequence: u64,
    /// The first 128 bits of the history digest at `base_sequence` and at each later sequence.
    digests: Vec<u128>,
    /// Why the scan ended early.
    pub error: Option<String>,
}

fn truncate_digest(point: &HistoryPoint) -> u128 {
    u128::from_le_bytes(*point.digest.0.first_chunk().expect("a digest has 32 bytes"))
}

impl Scan {
    /// Follows `runs` from `base` to the last valid commit proof before the first error.
    pub fn from_runs(
        cluster: &Cluster,
        base: HistoryPoint,
        runs: impl Iterator<Item = anyhow::Result<FinalRun>>,
    ) -> Self {
        let mut scan = Self {
            base_sequence: base.sequence.0,
            digests: vec![truncate_digest(&base)],
            error: None,
        };
        let (mut point, mut proofs, mut proven_count) = (base, Vec::new(), 0);
        let mut runs = runs.peekable();
        while scan.error.is_none() {
            match runs.next() {
                Some(Ok(run)) if run.is_chained() && run.batches[0].parent == point => {
                    scan.digests.extend(
                        run.batches
                            .iter()
                            .map(|batch| truncate_digest(&batch.get_point())),
                    );
                    point = run.proof.body.0.point;
                    proofs.push(run.proof);
                }
                Some(Ok(_)) => {
                    scan.error = Some(format!(
                        "the hash chain breaks after sequence {}",
                        point.sequence
                    ))
                }
                Some(Err(error)) => scan.error = Some(format!("{error:#}")),
                None => break,
            }
            if proofs.len() == PROOF_INTERVAL || scan.error.is_some() || runs.peek().is_none() {
                proven_count = scan
                    .verify_proofs(cluster, &std::mem::take(&mut proofs))
                    .unwrap_or(proven_count);
            }
        }
        scan.digests.truncate(proven_count);
        scan
    }

    /// Returns the number of digests that the last valid one of `proofs` covers.
    fn verify_proofs(&mut self, cluster: &Cluster, proofs: &[CommitProof]) -> Option<usize> {
        for proof in proofs.iter().rev() {
            let sequence = proof.body.0.point.sequence;
            if proof.is_valid(cluster) {
                return Some((sequence.0 - self.base_sequence) as usize + 1);
            }
            self.error = Some(format!(
                "the commit proof of sequence {sequence} is invalid"
            ));
        }
        None
    }

    pub fn get_last_sequence(&self) -> u64 {
        self.base_sequence + self.digests.len().saturating_sub(1) as u64
    }

    fn get_digest(&self, sequence: u64) -> Option<u128> {
        self.digests
            .get(sequence.checked_sub(self.base_sequence)? as usize)
            .copied()
    }

    /// Returns the first sequence at which both scans have a digest and the digests differ.
    pub fn find_conflict(&self, other: &Self) -> Option<u64> {
        let mut common = self.base_sequence.max(other.base_sequence)
            ..=self.get_last_sequence().min(other.get_last_sequence());
        common.find(|sequence| {
            self.get_digest(*sequence)
                .zip(other.get_digest(*sequence))
                .is_some_and(|(left, right)| left != right)
        })
    }
}

pub(super) struct FinalOrder {
    cluster: Arc<Cluster>,
    stores: Vec<Store>,
    scans: Vec<Scan>,
    /// The end of what has been replayed.
    point: HistoryPoint,
}

impl FinalOrder {
    pub fn new(directory: &ClusterDirectory, cluster: &Arc<Cluster>) -> Self {
        let stores = cluster
            .iter_replicas()
            .map(|replica| open_store(directory, cluster, replica))
            .collect();
        Self {
            cluster: cluster.clone(),
            stores,
            scans: Vec::new(),
            point: cluster.get_genesis_point(),
        }
    }

    /// Finds the proven history of each replica, in parallel.
    pub fn scan_replicas(&mut self) {
        let cluster = &self.cluster;
        let scan_store = |store: &Store| match store.read_runs_without_base() {
            Ok(reader) => Scan::from_runs(cluster, reader.get_point(), reader.map(|run| Ok(run?))),
            Err(error) => Scan {
                error: Some(error.to_string()),
                ..Scan::default()
            },
        };
        self.scans = thread::scope(|scope| {
            let threads: Vec<_> = self
                .stores
                .iter()
                .map(|store| scope.spawn(move || scan_store(store)))
                .collect();
            threads
                .into_iter()
                .map(|thread| thread.join().expect("a scan does not panic"))
                .collect()
        });
    }

    /// Passes the proven batches after the previous call's to `handle_batch`, from the longest history that has them.
    pub fn replay_batches(&mut self, mut handle_batch: impl FnMut(&Batch)) -> anyhow::Result<()> {
        loop {
            let (sequence, digest) = (self.point.sequence.0, truncate_digest(&self.point));
            let extends = |scan: &Scan| {
                scan.get_digest(sequence) == Some(digest) && scan.get_last_sequence() > sequence
            };
            let candidates = self
                .stores
                .iter()
                .zip(&self.scans)
                .filter(|(_, scan)| extends(scan));
            let Some((store, scan)) = candidates.max_by_key(|(_, scan)| scan.get_last_sequence())
            else {
                return Ok(());
            };
            let (reader, point) = (store.read_runs_without_base()?, &mut self.point);
            thread::scope(|scope| {
                let (sender, receiver) = mpsc::sync_channel(QUEUED_RUNS_MAX);
                scope.spawn(move || reader.into_iter().try_for_each(|run| sender.send(run).ok()));
                for run in receiver {
                    for batch in run?
                        .batches
                        .iter()
                        .filter(|batch| batch.get_sequence().0 > sequence)
                    {
                        let is_proven = scan.get_digest(batch.get_sequence().0)
                            == Some(truncate_digest(&batch.get_point()));
                        ensure!(
                            is_proven && batch.parent == *point,
                            "a replica's history changed while it was read"
                        );
                        handle_batch(batch);
                        *point = batch.get_point();
                        if point.sequence.0 == scan.get_last_sequence() {
                            return Ok(());
                        }
                    }
                }
                bail!("a replica's history became shorter while it was read")
            })?;
        }
    }

    /// Returns the last sequence that has been replayed.
    pub fn get_sequence(&self) -> Sequence {
        self.point.sequence
    }

    /// Adds a violation for each pair of replicas whose last scans conflict.
    pub fn report_conflicts(&self, verdict: &mut Verdict) {
        for (index, scan) in self.scans.iter().enumerate() {
            for (other_index, other) in self.scans[..index].iter().enumerate() {
                if let Some(sequence) = scan.find_conflict(other) {
                    let describe = || {
                        format!(
                            "replicas {other_index} and {index} differ from sequence {sequence}"
                        )
                    };
                    verdict.add_violation(Violation::ConflictingFinalOrders, describe);
                }
            }
        }
    }

    /// Adds the comparison of the replicas. It fails if the replicas' data does not allow a verdict.
    pub fn complete_verdict(&self, verdict: &mut Verdict) -> anyhow::Result<()> {
        verdict.final_sequence = self.point.sequence.0;
        verdict.compared_replica_count = self
            .scans
            .iter()
            .filter(|scan| !scan.digests.is_empty())
            .count();
        for (index, scan) in self.scans.iter().enumerate() {
            verdict.warnings.extend(
                scan.error
                    .iter()
                    .map(|error| format!("replica {index}: {error}")),
            );
        }
        self.report_conflicts(verdict);
        let is_unreadable = |scan: &Scan| scan.digests.is_empty() && scan.error.is_some();
        ensure!(
            !self.scans.iter().all(is_unreadable),
            "no replica has readable data: {}",
            verdict.warnings.join("; ")
        );
        let has_gap = self
            .scans
            .iter()
            .any(|scan| scan.base_sequence > verdict.final_sequence && !scan.digests.is_empty());
        ensure!(
            !has_gap || !verdict.violations.contains_key(&Violation::MissingRequest),
            "no replica holds the batches after sequence {}: verify before pruning, or leave one replica unpruned",
            verdict.final_sequence
        );
        Ok(())
    }
}

/// Returns the store of `replica`, without accessing it.
pub(crate) fn open_store(
    directory: &ClusterDirectory,
    cluster: &Arc<Cluster>,
    replica: ReplicaId,
) -> Store {
    let disk = Arc::new(RealDisk::new(directory.get_data_directory(replica)));
    Store::new(disk, cluster.clone(), replica, StorageOptions::default())
}
