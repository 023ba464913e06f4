//! Commit proofs, and moving the engine onto certified or final histories (rule O5).

use std::sync::Arc;

use super::chain::PathError;
use super::collector::remove_through;
use super::pacing::is_common_sequence;
use super::{Rejection, Replica};
use crate::batch::Batch;
use crate::directory::ClientEntry;
use crate::engine::ClientProfile;
use crate::environment::{Environment, Event, LedgerTask, Suspicion, Urgency};
use crate::ids::{ReplicaId, Sequence};
use crate::message::consensus::{CommitProof, LocalCommit, Statement};
use crate::record::Record;
use crate::signed::Signed;
use crate::state_machine::StateMachine;

impl<S: StateMachine> Replica<S> {
    pub(super) fn handle_local_commit(
        &mut self,
        sender: ReplicaId,
        local_commit: Signed<LocalCommit>,
    ) -> Result<(), Rejection> {
        if local_commit.signer != sender {
            return Err(Rejection::WrongSender);
        }
        let statement = local_commit.body.0;
        self.check_view_is_near(statement.view)?;
        self.peers.note_local_commit(local_commit);
        self.check_view(statement.view)?;
        self.current
            .local_commits
            .insert(&self.cluster, statement.point.sequence, local_commit);
        Ok(())
    }

    /// Verifies a commit proof of any view, and keeps it until its history is held.
    pub(super) fn handle_commit_proof(
        &mut self,
        proof: CommitProof,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        let highest = self
            .pending_proof
            .as_ref()
            .map_or(self.chain.get_final_point(), |pending| pending.body.0.point);
        if proof.body.0.point.sequence > highest.sequence {
            self.verify_commit_proof(&proof, environment)?;
            self.pending_proof = Some(proof);
        }
        Ok(())
    }

    pub(super) fn verify_commit_proof(
        &mut self,
        proof: &CommitProof,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        if !proof.is_valid(&self.cluster) {
            return Err(Rejection::InvalidSignature);
        }
        if proof.has_signer(self.id) {
            self.check_own_local_commit(proof.body.0.get_rank(), environment);
        }
        Ok(())
    }

    /// Finalizes the highest proven history that is held. Returns whether the final sequence advanced.
    pub(super) fn advance_finality(&mut self, environment: &mut dyn Environment) -> bool {
        let previous = self.chain.get_final_point();
        let (tip, is_blocked) = (self.durable.tip, !self.can_vote(0));
        let is_usable = |LocalCommit(Statement { point, .. }): &LocalCommit| {
            self.chain.holds(point)
                && (is_blocked
                    || point.sequence >= tip.sequence
                    || is_common_sequence(point.sequence))
        };
        let assembled = self
            .current
            .local_commits
            .take_quorum(&self.cluster, self.id, is_usable);
        for proof in [self.pending_proof.take(), assembled].into_iter().flatten() {
            if let Some(unusable) = self.finalize_history(proof, environment) {
                self.pending_proof = Some(unusable);
            }
        }
        self.chain.get_final_point() != previous
    }

    /// Makes the history of a verified proof final. Returns the proof if batches are missing.
    pub(super) fn finalize_history(
        &mut self,
        proof: CommitProof,
        environment: &mut dyn Environment,
    ) -> Option<CommitProof> {
        let statement = proof.body.0;
        if statement.point.sequence <= self.chain.get_final_point().sequence {
            return None;
        }
        match self
            .chain
            .find_path(self.chain.get_final_point(), statement.point)
        {
            Ok(path) => self.execute_path(&path, environment),
            Err(PathError::Missing(_)) => return Some(proof),
            Err(PathError::Conflicting) => {
                self.report_divergence(statement.point.sequence, environment);
                return None;
            }
        }
        if self.check_results(&statement, environment) {
            self.append_record(
                Record::Committed(proof.clone()),
                Urgency::Deferred,
                environment,
            );
            self.release_final_run(proof, environment);
            self.note_progress(statement.view);
        }
        None
    }

    /// Hands the executed batches that `proof` covers to the ledger.
    pub(super) fn release_final_run(
        &mut self,
        proof: CommitProof,
        environment: &mut dyn Environment,
    ) {
        let (run, registered) = self.chain.finalize(proof);
        self.publish_clients(registered.into_iter());
        self.discard_final_messages();
        environment.submit_ledger_task(LedgerTask::Finalize(run));
    }

    pub(super) fn discard_final_messages(&mut self) {
        let final_sequence = self.chain.get_final_point().sequence;
        self.current.local_commits.discard_through(final_sequence);
        remove_through(&mut self.current.orders, final_sequence);
    }

    /// Stores and executes `path`, which begins after the final history. Batches that conflict with it are rolled back.
    pub(super) fn execute_path(&mut self, path: &[Arc<Batch>], environment: &mut dyn Environment) {
        let executed_count = self.chain.count_executed(path);
        if executed_count == path.len() {
            return;
        }
        let batch_count = self.chain.roll_back(executed_count);
        if batch_count > 0 {
            environment.report_event(Event::RolledBack { batch_count });
            self.current.uncertified_votes.clear();
        }
        for batch in &path[executed_count..] {
            self.store_batch(batch, environment);
            self.note_ordered_batch(batch);
            self.chain.execute(Arc::clone(batch));
        }
    }

    /// Executes the voted chain again after a restart or a state transfer.
    pub(super) fn restore_voted_chain(&mut self, environment: &mut dyn Environment) {
        if !self.is_voted_chain_unexecuted() {
            return;
        }
        match self
            .chain
            .find_path(self.chain.get_final_point(), self.durable.tip)
        {
            Ok(path) => self.execute_path(&path, environment),
            Err(PathError::Missing(_)) => {}
            Err(PathError::Conflicting) => self.halt_view(Suspicion::Equivocation, environment),
        }
    }

    pub(super) fn is_voted_chain_unexecuted(&self) -> bool {
        self.is_active()
            && !self.current.is_halted
            && self.durable.tip.sequence > self.chain.get_final_point().sequence
            && self.chain.get_results_digest(&self.durable.tip).is_none()
    }

    /// Returns false, and stops this replica, if its results differ from those that a quorum signed.
    pub(super) fn check_results(
        &mut self,
        statement: &Statement,
        environment: &mut dyn Environment,
    ) -> bool {
        if self
            .chain
            .get_results_digest(&statement.point)
            .is_some_and(|own| own != statement.results_digest)
        {
            self.report_divergence(statement.point.sequence, environment);
        }
        !self.is_diverged
    }

    pub(super) fn report_divergence(
        &mut self,
        sequence: Sequence,
        environment: &mut dyn Environment,
    ) {
        self.is_diverged = true;
        environment.report_event(Event::Diverged(sequence));
    }

    /// Derives the MAC key of each client whose registration has become final.
    pub(super) fn publish_clients(&self, clients: impl Iterator<Item = ClientProfile>) {
        for profile in clients {
            if let Some(shared_secret) = self.key.derive_shared_secret(&profile.key) {
                let mac_key = self
                    .cluster
                    .derive_mac_key(&shared_secret, profile.id, self.id);
                self.directory.insert(ClientEntry { profile, mac_key });
            }
        }
    }
}
