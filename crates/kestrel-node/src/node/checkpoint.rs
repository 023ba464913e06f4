//! Making stored checkpoints stable (rule K2).

use std::sync::Arc;

use super::Rejection;
use super::consensus::{Collector, Consensus};
use super::outbox::{Outbox, Target};
use crate::effect::{Event, LedgerTask};
use kestrel_protocol::checkpoint::{CheckpointProof, CheckpointVote, Manifest, StableCheckpoint};
use kestrel_protocol::identity::Identity;
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::signed::Signed;

pub(super) struct Checkpoints {
    identity: Identity,
    stable: Option<Arc<StableCheckpoint>>,
    /// The newest stored checkpoint, while it is not stable.
    unstable: Option<Manifest>,
    votes: Collector<CheckpointVote>,
}

impl Checkpoints {
    pub fn new(
        identity: Identity,
        stored: Option<Manifest>,
        stable: Option<Arc<StableCheckpoint>>,
    ) -> Self {
        let mut checkpoints = Self {
            identity,
            stable,
            unstable: None,
            votes: Collector::default(),
        };
        checkpoints.unstable =
            stored.filter(|manifest| manifest.point.sequence > checkpoints.get_stable_sequence());
        checkpoints
    }

    pub fn get_stable(&self) -> Option<&Arc<StableCheckpoint>> {
        self.stable.as_ref()
    }

    pub fn get_stable_sequence(&self) -> Sequence {
        self.get_stable()
            .map_or(Sequence(0), |stable| stable.manifest.point.sequence)
    }

    pub fn get_unstable_sequence(&self) -> Option<Sequence> {
        self.unstable
            .as_ref()
            .map(|manifest| manifest.point.sequence)
    }

    pub fn set_stable(&mut self, stable: Arc<StableCheckpoint>) {
        self.votes.discard_through(stable.manifest.point.sequence);
        self.stable = Some(stable);
        self.unstable = None;
    }

    /// Forgets the votes, some of which an evicted key may have signed. Their senders repeat them.
    pub fn reset_votes(&mut self) {
        self.votes = Collector::default();
    }

    pub fn handle_stored(&mut self, manifest: Manifest, outbox: &mut Outbox) {
        if manifest.point.sequence > self.get_stable_sequence() {
            self.unstable = Some(manifest);
            // An evicted key may have caused the ban of its replica id.
            self.votes.clear_bans();
            self.send_vote(outbox);
        }
    }

    /// A checkpoint vote is about final state, so a fenced replica may sign one too.
    pub fn send_vote(&self, outbox: &mut Outbox) {
        if let Some(manifest) = &self.unstable {
            outbox.send(
                Target::All,
                PeerMessage::CheckpointVote(self.identity.sign(manifest.to_vote())),
            );
        }
    }

    /// Counts a vote whose signer the link has authenticated.
    pub fn handle_vote(
        &mut self,
        vote: Signed<CheckpointVote>,
        consensus: &mut Consensus,
        outbox: &mut Outbox,
    ) {
        let cluster = &self.identity.cluster;
        self.votes.insert(cluster, vote.body.point.sequence, vote);

        let stored_point = self.unstable.as_ref().map(|manifest| manifest.point);
        if let Some(proof) = self.votes.take_quorum(cluster, self.identity.id, |vote| {
            Some(vote.point) == stored_point
        }) {
            self.mark_stable(proof, consensus, outbox);
        }
    }

    pub fn handle_proof(
        &mut self,
        proof: CheckpointProof,
        consensus: &mut Consensus,
        outbox: &mut Outbox,
    ) -> Result<(), Rejection> {
        if self.get_unstable_sequence() == Some(proof.body.point.sequence) {
            let number = proof.find_configuration(&self.identity.cluster);
            // Rule M5. A correct peer can hold such a proof until the checkpoint of the new configuration is stable.
            if !consensus.is_proof_superseded(&proof, number.ok_or(Rejection::InvalidSignature)?) {
                self.mark_stable(proof, consensus, outbox);
            }
        }
        Ok(())
    }

    fn mark_stable(
        &mut self,
        proof: CheckpointProof,
        consensus: &mut Consensus,
        outbox: &mut Outbox,
    ) {
        let Some(manifest) = self.unstable.take() else {
            return;
        };
        let sequence = manifest.point.sequence;
        if manifest.to_vote() != proof.body {
            return consensus.report_divergence(sequence, outbox);
        }

        let stable = Arc::new(StableCheckpoint { manifest, proof });
        self.set_stable(Arc::clone(&stable));
        outbox.submit_ledger_task(LedgerTask::MarkStable(stable));
        outbox.report_event(Event::CheckpointStable(sequence));
    }
}
