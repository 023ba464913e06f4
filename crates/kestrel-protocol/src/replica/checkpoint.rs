//! Making stored checkpoints stable (rule K2).

use std::sync::Arc;

use super::collector::Collector;
use super::{Rejection, Replica, send_now};
use crate::checkpoint::{CheckpointProof, CheckpointVote, Manifest, StableCheckpoint};
use crate::environment::{Environment, Event, LedgerTask, Recipient};
use crate::ids::{Now, ReplicaId, Sequence};
use crate::message::peer::PeerMessage;
use crate::signed::Signed;
use crate::state_machine::StateMachine;

pub(super) struct Checkpoints {
    pub stable: Option<Arc<StableCheckpoint>>,
    /// The newest stored checkpoint, while it is not stable.
    unstable: Option<Manifest>,
    votes: Collector<CheckpointVote>,
}

impl Checkpoints {
    pub fn new(stored: Option<Manifest>, stable: Option<Arc<StableCheckpoint>>) -> Self {
        let mut checkpoints = Self {
            stable,
            unstable: None,
            votes: Collector::default(),
        };
        checkpoints.unstable =
            stored.filter(|manifest| manifest.point.sequence > checkpoints.get_stable_sequence());
        checkpoints
    }

    pub fn get_stable_sequence(&self) -> Sequence {
        self.stable
            .as_ref()
            .map_or(Sequence(0), |stable| stable.manifest.point.sequence)
    }

    pub fn needs_proof_at(&self, sequence: Sequence) -> bool {
        self.unstable
            .as_ref()
            .is_some_and(|manifest| manifest.point.sequence == sequence)
    }

    pub fn set_stable(&mut self, stable: Arc<StableCheckpoint>) {
        self.votes.discard_through(stable.manifest.point.sequence);
        (self.stable, self.unstable) = (Some(stable), None);
    }
}

impl<S: StateMachine> Replica<S> {
    /// Handles the ledger's notice that the checkpoint of `manifest` is durable.
    pub fn handle_checkpoint_stored(
        &mut self,
        now: Now,
        manifest: Manifest,
        environment: &mut dyn Environment,
    ) {
        self.now = now;
        if manifest.point.sequence > self.checkpoints.get_stable_sequence() {
            self.checkpoints.unstable = Some(manifest);
            self.send_checkpoint_vote(environment);
        }
    }

    /// A checkpoint vote is about final state, so a fenced replica may sign one too.
    pub(super) fn send_checkpoint_vote(&self, environment: &mut dyn Environment) {
        if let Some(manifest) = &self.checkpoints.unstable {
            send_now(
                Recipient::All,
                PeerMessage::CheckpointVote(self.sign(manifest.to_vote())),
                environment,
            );
        }
    }

    pub(super) fn handle_checkpoint_vote(
        &mut self,
        sender: ReplicaId,
        vote: Signed<CheckpointVote>,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        if vote.signer != sender {
            return Err(Rejection::WrongSender);
        }
        let Checkpoints {
            unstable, votes, ..
        } = &mut self.checkpoints;
        votes.insert(&self.cluster, vote.body.point.sequence, vote);
        let is_stored = |vote: &CheckpointVote| {
            unstable
                .as_ref()
                .is_some_and(|manifest| manifest.point == vote.point)
        };
        if let Some(proof) = votes.take_quorum(&self.cluster, self.id, is_stored) {
            self.mark_checkpoint_stable(proof, environment);
        }
        Ok(())
    }

    pub(super) fn handle_checkpoint_proof(
        &mut self,
        proof: CheckpointProof,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        if self.checkpoints.needs_proof_at(proof.body.point.sequence) {
            if !proof.is_valid(&self.cluster) {
                return Err(Rejection::InvalidSignature);
            }
            self.mark_checkpoint_stable(proof, environment);
        }
        Ok(())
    }

    fn mark_checkpoint_stable(
        &mut self,
        proof: CheckpointProof,
        environment: &mut dyn Environment,
    ) {
        let Some(manifest) = self.checkpoints.unstable.take() else {
            return;
        };
        let sequence = manifest.point.sequence;
        if manifest.to_vote() != proof.body {
            return self.report_divergence(sequence, environment);
        }
        let stable = Arc::new(StableCheckpoint { manifest, proof });
        self.checkpoints.set_stable(Arc::clone(&stable));
        environment.submit_ledger_task(LedgerTask::MarkStable(stable));
        environment.report_event(Event::CheckpointStable(sequence));
    }
}
