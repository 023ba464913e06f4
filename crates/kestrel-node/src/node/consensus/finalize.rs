//! Commit proofs (rule O5), and moving the engine onto certified, final or transferred histories.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use super::chain::BatchResult;
use super::collector::remove_through;
use super::{Consensus, Notice};
use crate::batch_tree::PathError;
use crate::effect::{Effect, Event, LedgerTask, Suspicion};
use crate::executor::ExecutionResult;
use crate::node::Rejection;
use crate::node::outbox::Outbox;
use crate::quorum_check::QuorumCheck;
use kestrel_protocol::batch::{Batch, HistoryPoint, is_within_run_limits};
use kestrel_protocol::checkpoint::StableCheckpoint;
use kestrel_protocol::ids::{Sequence, View};
use kestrel_protocol::message::client::ReplyHeader;
use kestrel_protocol::message::consensus::{CommitProof, LocalCommit, Stored};
use kestrel_protocol::message::peer::Progress;
use kestrel_protocol::record::Record;
use kestrel_protocol::signed::Signed;

/// No request or event waits for a commit proof, and each covers its prefix. So at most one is verified per interval.
const PROOF_INTERVAL_MIN: Duration = Duration::from_millis(2);

impl Consensus {
    /// Counts a local commit whose signer the link has authenticated.
    pub fn handle_local_commit(
        &mut self,
        local_commit: Signed<LocalCommit>,
    ) -> Result<(), Rejection> {
        let statement = local_commit.body.0;
        self.check_view(statement.view)?;
        self.current.local_commits.insert(
            &self.identity.cluster,
            statement.point.sequence,
            local_commit,
        );
        Ok(())
    }

    /// Verifies and applies a peer's proofs, other than that of its checkpoint.
    pub fn handle_progress(
        &mut self,
        progress: Progress,
        outbox: &mut Outbox,
    ) -> Result<(), Rejection> {
        if let Some(certificate) = progress.timeout_certificate {
            self.handle_timeout_certificate(certificate, outbox)?;
        }
        if let Some(certificate) = progress.certificate {
            self.handle_certificate(certificate)?;
        }

        if let Some(proof) = progress.commit_proof
            && proof.body.0.point.sequence > self.get_proven_sequence()
        {
            if !self.is_commit_proof_valid(&proof) {
                return Err(Rejection::InvalidSignature);
            }
            // Rule M5. A correct peer's latest proof can have an evicted signer until the new configuration has started.
            if proof.has_only_current_signers(&self.identity.cluster) {
                self.pending_proof = Some(proof);
            }
        }
        Ok(())
    }

    /// Verifies the proof of a history that is longer than the final one (rule M5).
    pub(super) fn is_commit_proof_valid(&self, proof: &CommitProof) -> bool {
        !self.is_proof_superseded(proof, proof.body.0.view.get_configuration_number())
            && proof.is_valid(&self.identity.cluster)
    }

    /// Returns the highest sequence that this replica knows to be final, whether or not it holds the batches.
    pub fn get_proven_sequence(&self) -> Sequence {
        let pending_sequence = self
            .pending_proof
            .as_ref()
            .map(|proof| proof.body.0.point.sequence);
        pending_sequence
            .unwrap_or_default()
            .max(self.get_final_sequence())
    }

    /// Returns when the next commit proof may be assembled, if a quorum of local commits waits for that time.
    pub fn get_proof_deadline(&self, now: Duration) -> Option<Duration> {
        self.current.local_commits.get_highest_candidate()?;
        Some(self.current.next_proof_at).filter(|deadline| *deadline > now)
    }

    /// Finalizes the highest proven history that is held. Returns whether the final sequence advanced.
    pub(super) fn advance_finality(&mut self, outbox: &mut Outbox) -> bool {
        let previous_sequence = self.get_final_sequence();
        let is_usable =
            |local_commit: &LocalCommit| self.chain.tree.contains(&local_commit.0.point);
        let local_commits = &mut self.current.local_commits;
        if outbox.now.monotonic >= self.current.next_proof_at
            && let Some(quorum) = local_commits.begin_verification(
                &self.identity.cluster,
                self.identity.id,
                is_usable,
            )
        {
            self.current.next_proof_at = outbox.now.monotonic + PROOF_INTERVAL_MIN;
            outbox
                .effects
                .push(Effect::VerifyQuorum(QuorumCheck::LocalCommits(quorum)));
        }
        let assembled = local_commits.take_verified();

        for proof in [self.pending_proof.take(), assembled].into_iter().flatten() {
            if let Some(unusable) = self.finalize_history(proof, outbox) {
                self.pending_proof = Some(unusable);
            }
        }
        self.get_final_sequence() > previous_sequence
    }

    /// Makes the history of a verified proof final. Returns the proof if batches are missing, or if they exceed one
    /// run and need an earlier proof first.
    pub(super) fn finalize_history(
        &mut self,
        proof: CommitProof,
        outbox: &mut Outbox,
    ) -> Option<CommitProof> {
        let statement = proof.body.0;
        if statement.point.sequence <= self.get_final_sequence() {
            return None;
        }
        let path = match self.chain.find_path(statement.point) {
            Ok(path) if is_within_run_limits(&path) => path,
            Ok(_) | Err(PathError::Missing(_)) => return Some(proof),
            Err(PathError::Conflicting) => {
                self.report_divergence(statement.point.sequence, outbox);
                return None;
            }
        };

        self.adopt_path(&path, statement.view, outbox);
        self.log.append(Record::Committed(proof.clone()), outbox);
        let run = self.chain.finalize(path, proof, outbox);
        self.settle_batches(outbox);
        self.discard_final_messages();

        outbox.submit_ledger_task(LedgerTask::Finalize(run));
        self.chain.submit_complete_batches(outbox);
        self.notices.push_back(Notice::Finalized(statement.view));
        None
    }

    /// Rule O10, fast path: takes each replica's latest notice, and applies the history that all of them cover.
    pub fn apply_stored_history(
        &mut self,
        notices: impl Iterator<Item = Stored>,
        outbox: &mut Outbox,
    ) {
        let claims = notices.map(|notice| (notice.view, notice.point));
        self.apply_covered_history(claims, self.identity.cluster.get_replica_count(), outbox);
    }

    /// Rule O10, commit path: takes each replica's latest local commit, and applies the history that a quorum covers.
    /// The links have authenticated them, so this does not wait for the verification of a commit proof.
    pub fn apply_committed_history(
        &mut self,
        local_commits: impl Iterator<Item = LocalCommit>,
        outbox: &mut Outbox,
    ) {
        let claims = local_commits.map(|LocalCommit(statement)| (statement.view, statement.point));
        self.apply_covered_history(claims, self.identity.cluster.get_quorum_size(), outbox);
    }

    /// Marks the longest issued history as complete that `required_count` of `claims` cover in the current view.
    fn apply_covered_history(
        &mut self,
        claims: impl Iterator<Item = (View, HistoryPoint)>,
        required_count: usize,
        outbox: &mut Outbox,
    ) {
        let mut sequences: Vec<_> = claims
            .filter(|(view, point)| *view == self.get_view() && self.chain.is_issued(point))
            .map(|(_, point)| Reverse(point.sequence))
            .collect();
        sequences.sort_unstable();
        if let Some(&Reverse(sequence)) = sequences.get(required_count - 1) {
            self.chain.mark_complete(sequence);
            self.chain.submit_complete_batches(outbox);
        }
    }

    /// Publishes the clients of the batches that are final and executed, and compares their results with the proofs.
    fn settle_batches(&mut self, outbox: &mut Outbox) {
        while let Some(settled) = self.chain.take_settled_batch() {
            if settled.has_diverged {
                return self.report_divergence(settled.sequence, outbox);
            }
            self.directory
                .publish_clients(&self.identity, settled.changed_clients);
            if let Some(configuration) = settled.changed_configuration {
                self.final_configuration = configuration;
            }
        }
    }

    fn discard_final_messages(&mut self) {
        let final_sequence = self.get_final_sequence();
        self.current.local_commits.discard_through(final_sequence);
        self.finality_claims.discard_through(final_sequence);
        remove_through(&mut self.current.proposals, final_sequence);
    }

    /// Issues `path`, which is certified in `view`. Its clients may need this replica's replies although it has not
    /// voted, so those are queued too, unless the batch is a window behind (rule O4).
    pub(super) fn adopt_path(&mut self, path: &[Arc<Batch>], view: View, outbox: &mut Outbox) {
        let new_batches = self.issue_path(path, outbox);
        if !self.is_voting() || !self.is_active() || view != self.get_view() {
            return;
        }

        let window = self.identity.cluster.get_limits().speculation_window;
        let stale_sequence = Sequence(self.get_proven_sequence().0.saturating_sub(window))
            .max(self.get_certified().point.sequence);
        let latest_batches = &new_batches[new_batches.len().saturating_sub(window as usize)..];
        for point in latest_batches.iter().map(|batch| batch.get_point()) {
            if point.sequence > stale_sequence {
                self.replies.push_adopted(ReplyHeader { view, point });
            }
        }
    }

    /// Stores and issues `path`, which begins after the final history. Batches that conflict with it are rolled back.
    /// Returns the batches that were not issued before.
    fn issue_path<'a>(&mut self, path: &'a [Arc<Batch>], outbox: &mut Outbox) -> &'a [Arc<Batch>] {
        let issued_count = path.partition_point(|batch| self.chain.is_issued(&batch.get_point()));
        let Some(first_new) = path.get(issued_count) else {
            return &[];
        };

        let batch_count = self.chain.roll_back(first_new.parent.sequence, outbox);
        if batch_count > 0 {
            self.replies.discard_after(first_new.parent.sequence);
            outbox.report_event(Event::RolledBack { batch_count });
        }
        for batch in &path[issued_count..] {
            self.store_batch(batch, outbox);
            self.issue_batch(Arc::clone(batch), outbox);
        }
        &path[issued_count..]
    }

    /// Executes the voted chain again after a restart or a state transfer.
    pub(super) fn restore_voted_chain(&mut self, outbox: &mut Outbox) {
        if !self.is_voted_chain_unissued() {
            return;
        }
        match self.chain.find_path(self.get_tip()) {
            Ok(path) => _ = self.issue_path(&path, outbox),
            Err(PathError::Missing(_)) => {}
            Err(PathError::Conflicting) => self.halt_view(Suspicion::Equivocation, outbox),
        }
    }

    pub(super) fn is_voted_chain_unissued(&self) -> bool {
        self.is_active()
            && !self.current.is_halted
            && self.get_tip().sequence > self.get_final_sequence()
            && !self.chain.is_issued(&self.get_tip())
    }

    pub fn handle_executed(&mut self, result: ExecutionResult, outbox: &mut Outbox) {
        match result {
            ExecutionResult::ExecutedBatch {
                point, execution, ..
            } => {
                let results_digest = execution.results_digest;
                self.replies
                    .store_results(&point, results_digest, execution.replies);
                self.chain.store_result(
                    &point,
                    BatchResult {
                        results_digest,
                        changed_clients: execution.changed_clients,
                        changed_configuration: execution.changed_configuration,
                    },
                );
                self.settle_batches(outbox);
                self.chain.submit_complete_batches(outbox);
            }
            ExecutionResult::InstalledCheckpoint {
                checkpoint,
                snapshot,
                timestamp,
                configuration,
            } => {
                let sequence = checkpoint.manifest.point.sequence;
                let Some(timestamp) = timestamp else {
                    return self.report_divergence(sequence, outbox);
                };
                self.chain.finish_install(timestamp);
                self.final_configuration = configuration;
                outbox.submit_ledger_task(LedgerTask::Install {
                    checkpoint,
                    snapshot,
                });
                outbox.report_event(Event::StateTransferFinished(sequence));
            }
        }
    }

    /// Replaces the state with a checkpoint whose proof and chunks have been verified (rule K3).
    ///
    /// # Panics
    /// If the checkpoint is not past the final history, or another one is being installed.
    pub fn install_checkpoint(
        &mut self,
        checkpoint: Arc<StableCheckpoint>,
        snapshot: Vec<u8>,
        outbox: &mut Outbox,
    ) {
        assert!(
            checkpoint.manifest.point.sequence > self.get_final_sequence()
                && !self.chain.is_installing()
        );
        self.chain.begin_install(
            checkpoint,
            snapshot,
            self.identity.cluster.get_limits(),
            outbox,
        );
        self.replies = Default::default();
        self.discard_final_messages();
    }
}
