//! Holds the peers' answers to a backfill until their batches are known to be final (rule M5).
//!
//! A commit proof alone does not show that: evicted keys can complete one, and a recovery can abandon its history.

use std::collections::BTreeMap;

use kestrel_protocol::batch::{FinalRun, HistoryPoint};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{ReplicaId, Sequence};

use super::file::trim_run;

#[derive(Default)]
pub(super) struct Answers {
    /// For each peer, a chain of runs with valid proofs. None is empty, and all begin at one sequence.
    runs: BTreeMap<ReplicaId, Vec<FinalRun>>,
    /// The end of an answered run, which this replica's own files show to be final.
    pub local_point: Option<HistoryPoint>,
}

/// Returns whether `runs` hold `point`, or `None` if they end before it.
fn compare_point(runs: &[FinalRun], point: HistoryPoint) -> Option<bool> {
    let run = runs.get(runs.partition_point(|run| run.get_last_sequence() < point.sequence))?;
    let index = run
        .batches
        .partition_point(|batch| batch.get_sequence() < point.sequence);
    Some(run.batches[index].get_point() == point)
}

impl Answers {
    pub fn get_first_sequence(&self) -> Option<Sequence> {
        Some(self.runs.values().next()?[0].batches[0].get_sequence())
    }

    pub fn get_longest_batch_count(&self) -> Option<u64> {
        let count_batches =
            |runs: &Vec<FinalRun>| runs.iter().map(|run| run.batches.len() as u64).sum();
        self.runs.values().map(count_batches).max()
    }

    pub fn has_answer(&self, peer: ReplicaId) -> bool {
        self.runs.contains_key(&peer)
    }

    pub fn add_answer(&mut self, peer: ReplicaId, runs: Vec<FinalRun>) {
        self.runs.insert(peer, runs);
    }

    fn count_answers(&self, run: &FinalRun, is_matching: bool) -> usize {
        let comparisons = self
            .runs
            .values()
            .map(|runs| compare_point(runs, run.proof.body.0.point));
        comparisons
            .filter(|comparison| *comparison == Some(is_matching))
            .count()
    }

    /// Removes and returns the longest prefix of an answer that is final, and drops the answers that contradict it.
    ///
    /// A run is final if `f + 1` peers hold it, or if it ends at `local_point`. If `is_complete`, no further peer has
    /// these batches. A proof by current members alone then suffices, unless an answer contradicts it.
    pub fn take_final_runs(
        &mut self,
        cluster: &Cluster,
        is_complete: bool,
    ) -> Option<Vec<FinalRun>> {
        let is_final = |run: &FinalRun| {
            self.count_answers(run, true) > cluster.get_fault_limit()
                || (self.local_point == Some(run.proof.body.0.point)
                    && run.proof.has_correct_signer(cluster))
                || (is_complete
                    && run.proof.has_only_current_signers(cluster)
                    && self.count_answers(run, false) == 0)
        };
        let final_runs = (self.runs.values())
            .filter_map(|runs| Some(&runs[..=runs.iter().rposition(is_final)?]))
            .max_by_key(|runs| runs.last().map(FinalRun::get_last_sequence))?
            .to_vec();

        let end = final_runs.last()?.proof.body.0.point;
        self.runs.retain(|_, runs| {
            let is_matching = compare_point(runs, end) == Some(true);
            let later_runs = runs
                .drain(..)
                .filter(|run| run.get_last_sequence() > end.sequence);
            *runs = later_runs
                .map(|run| trim_run(run, end.sequence.next()))
                .collect();
            is_matching && !runs.is_empty()
        });
        Some(final_runs)
    }
}
