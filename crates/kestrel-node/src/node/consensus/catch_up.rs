//! Which batches are missing, and how fetched ones are checked (rule O8).

use std::collections::BTreeSet;
use std::sync::Arc;

use super::Consensus;
use super::claims::FinalityClaim;
use crate::batch_tree::PathError;
use crate::effect::Event;
use crate::node::Rejection;
use crate::node::outbox::Outbox;
use kestrel_protocol::batch::{Batch, FinalRun, HistoryPoint, is_within_run_limits};
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::message::consensus::CommitProof;
use kestrel_protocol::message::peer::HISTORY_BYTES_TARGET;

impl Consensus {
    /// Returns the missing batches that a signature or this replica's own log names, most useful first.
    pub fn find_missing_points(&self) -> Vec<HistoryPoint> {
        // A lying primary could otherwise have this replica follow an invented chain without end.
        let window = self.identity.cluster.get_limits().speculation_window;
        let order_limit = self.get_tip().sequence.max(self.get_final_sequence()).0 + 2 * window;
        let targets = [
            self.current
                .start_base
                .filter(|_| self.is_confirmation_pending()),
            self.current
                .pending_certificate
                .as_ref()
                .map(|certificate| certificate.body.0.point),
            self.pending_proof.as_ref().map(|proof| proof.body.0.point),
            self.is_voted_chain_unissued().then_some(self.get_tip()),
            self.find_next_header()
                .filter(|point| point.sequence.0 <= order_limit && self.can_vote_on_proposals()),
            self.latest_start_base.filter(|_| !self.is_active()),
        ];

        let own_points = targets
            .into_iter()
            .flatten()
            .filter_map(|target| self.find_missing_point(target));
        let reporters = self.current.reports.keys();
        own_points
            .chain(reporters.filter_map(|reporter| self.find_missing_report_point(*reporter)))
            .collect()
    }

    pub(super) fn find_missing_point(&self, target: HistoryPoint) -> Option<HistoryPoint> {
        match self.chain.find_path(target) {
            Err(PathError::Missing(point)) => Some(point),
            _ => None,
        }
    }

    /// Uses a peer's answer to a fetch (rule O8). Returns whether it held a batch that this replica lacked.
    pub fn handle_fetched_batches(
        &mut self,
        sender: ReplicaId,
        runs: &[Arc<FinalRun>],
        batches: Vec<Arc<Batch>>,
        outbox: &mut Outbox,
    ) -> Result<bool, Rejection> {
        self.limit_unstored_batches();
        let mut proofs = self.insert_final_runs(runs)?;
        let has_new_claim = self.select_final_proofs(sender, runs, &mut proofs);

        let mut missing_points = BTreeSet::from_iter(self.find_missing_points());
        let mut batch_count = 0;
        for batch in batches {
            if missing_points.contains(&batch.get_point()) && self.is_within_size_limit(&batch) {
                missing_points.insert(batch.parent);
                self.chain.tree.insert_fetched(batch);
                batch_count += 1;
            }
        }
        let is_useful = batch_count > 0 || has_new_claim || !proofs.is_empty();
        if is_useful {
            outbox.report_event(Event::FetchedBatches { batch_count });
        }

        self.vote_on_held_batches(outbox);
        for proof in proofs {
            self.finalize_history(proof, outbox);
        }
        Ok(is_useful)
    }

    /// Rule M5: replaces the verified `proofs` of `runs` with those that are known to be final. That takes a proof of
    /// current members at or after them, or `f + 1` peers. Returns whether `sender` has claimed a longer history than before.
    fn select_final_proofs(
        &mut self,
        sender: ReplicaId,
        runs: &[Arc<FinalRun>],
        proofs: &mut Vec<CommitProof>,
    ) -> bool {
        let cluster = &self.identity.cluster;
        let proven_count = (proofs.iter())
            .rposition(|proof| proof.has_only_current_signers(cluster))
            .map_or(0, |index| index + 1);
        if proven_count == proofs.len() {
            return false;
        }

        let batches = runs.iter().flat_map(|run| &run.batches);
        let claim = FinalityClaim {
            points: batches.map(|batch| batch.get_point()).collect(),
            proofs: proofs.split_off(proven_count),
        };
        let is_new = self.finality_claims.add_claim(sender, claim);
        proofs.extend(
            self.finality_claims
                .list_confirmed_proofs(cluster.get_fault_limit()),
        );
        is_new
    }

    /// Adds the runs that extend the final history to the tree, and returns their verified proofs.
    /// The hash chain links the runs, so only one proof per `HISTORY_BYTES_TARGET` is verified.
    fn insert_final_runs(&mut self, runs: &[Arc<FinalRun>]) -> Result<Vec<CommitProof>, Rejection> {
        const NOT_CHAINED: Rejection =
            Rejection::Malformed("fetched runs do not extend the final history");
        let final_sequence = self.get_final_sequence();
        let mut runs = runs
            .iter()
            .skip_while(|run| run.get_last_sequence() <= final_sequence)
            .peekable();
        let mut point = self.chain.get_final_point();
        let mut proofs = Vec::new();
        let mut group = Vec::new();
        let mut group_bytes = 0;

        while let Some(run) = runs.next() {
            for batch in run
                .batches
                .iter()
                .filter(|batch| batch.get_sequence() > final_sequence)
            {
                if batch.parent != point {
                    return Err(NOT_CHAINED);
                }
                point = batch.get_point();
                group.push(batch);
            }
            if !is_within_run_limits(group.iter().copied()) {
                return Err(Rejection::Malformed(
                    "a fetched run exceeds RUN_BYTES_MAX or RUN_BATCH_COUNT_MAX",
                ));
            }
            group_bytes += run.get_size();
            if runs
                .peek()
                .is_some_and(|next| group_bytes + next.get_size() <= HISTORY_BYTES_TARGET)
            {
                continue;
            }

            if run.proof.body.0.point != point || group.is_empty() {
                return Err(NOT_CHAINED);
            }
            if !self.is_commit_proof_valid(&run.proof) {
                return Err(Rejection::InvalidSignature);
            }
            for batch in group.drain(..) {
                self.chain.tree.insert(Arc::clone(batch));
            }
            group_bytes = 0;
            proofs.push(run.proof.clone());
        }
        Ok(proofs)
    }
}
