//! The change from one configuration to the next (rules M2 and M3). `consensus` enters the new one by a view change.

use super::consensus::Collector;
use super::outbox::Target;
use super::{Node, Rejection};
use kestrel_protocol::ids::{ReplicaId, Sequence, View};
use kestrel_protocol::membership::{ChainError, ConfigurationProof, ConfigurationVote};
use kestrel_protocol::message::peer::{PeerMessage, Progress};
use kestrel_protocol::signed::Signed;

#[derive(Default)]
pub(super) struct Handover {
    /// Indexed by configuration number in place of a sequence.
    votes: Collector<ConfigurationVote>,
    /// This replica's vote for the configuration after the latest known one.
    own_vote: Option<Signed<ConfigurationVote>>,
}

impl Node {
    /// Votes for a configuration whose approval is final, assembles its proof, and enters the latest known one.
    pub(super) fn poll_handover(&mut self) {
        let cluster = &self.identity.cluster;
        let approved = &self.consensus.get_final_configuration().membership;
        if approved.number == cluster.get_configuration_number() + 1 {
            let membership = approved.clone();
            if self
                .handover
                .own_vote
                .is_none_or(|vote| vote.body.number != membership.number)
            {
                self.handover.own_vote = Some(self.identity.sign(membership.to_vote()));
                self.send_configuration_vote();
            }

            let expected = self.handover.own_vote.map(|vote| vote.body);
            let cluster = &self.identity.cluster;
            let is_expected = |vote: &ConfigurationVote| Some(*vote) == expected;
            let votes = &mut self.handover.votes;
            if let Some(votes) = votes.take_quorum(cluster, self.identity.id, is_expected) {
                // It fails only if this replica's own key is not the one in the configuration, and a peer then sends the proof.
                _ = cluster.add_configuration(&ConfigurationProof { membership, votes });
            }
        }

        self.consensus.enter_latest_configuration(&mut self.outbox);
        self.handle_notices();
    }

    pub(super) fn send_configuration_vote(&mut self) {
        let latest_number = self.identity.cluster.get_configuration_number();
        if let Some(vote) = self.handover.own_vote
            && vote.body.number > latest_number
        {
            self.outbox
                .send(Target::All, PeerMessage::ConfigurationVote(vote));
        }
    }

    /// Counts a vote whose signer the link has authenticated.
    pub(super) fn handle_configuration_vote(&mut self, vote: Signed<ConfigurationVote>) {
        let cluster = &self.identity.cluster;
        if vote.body.number == cluster.get_configuration_number() + 1 {
            self.handover
                .votes
                .insert(cluster, Sequence(vote.body.number), vote);
        }
    }

    pub(super) fn handle_configuration_proof(
        &mut self,
        proof: &ConfigurationProof,
    ) -> Result<(), Rejection> {
        match self.identity.cluster.add_configuration(proof) {
            Ok(_) | Err(ChainError::Gap { .. }) => {}
            Err(_) => return Err(Rejection::InvalidSignature),
        }
        if self.startup.is_answered() {
            self.consensus.enter_latest_configuration(&mut self.outbox);
        }
        Ok(())
    }

    /// Sends `peer` the first configuration that its latest heartbeat lacks.
    pub(super) fn send_missing_configuration(&mut self, peer: ReplicaId) {
        let entry = self.peers.get_peer(peer);
        let mut missing = self
            .identity
            .cluster
            .iter_configurations_after(entry.heartbeat.configuration_number);
        if entry.is_connected
            && let Some(proof) = missing.next()
        {
            self.outbox.send(
                Target::One(peer),
                PeerMessage::Configuration(Box::new(proof)),
            );
        }
    }

    /// Refuses proofs that cannot be verified yet, without holding them against their sender.
    pub(super) fn check_progress_configuration(
        &self,
        progress: &Progress,
    ) -> Result<(), Rejection> {
        self.consensus.check_configuration(progress.get_view())
    }

    /// Forgets what is known about the members that have left since `previous_view`.
    pub(super) fn begin_configuration(&mut self, previous_view: View) {
        let cluster = &self.identity.cluster;
        let previous_number = previous_view.get_configuration_number();
        self.detector.note_configuration(self.consensus.get_view());
        for peer in self.identity.iter_peers() {
            if cluster.is_replaced_after(peer, previous_number) {
                self.peers.reset_peer(peer);
                self.detector.reset_record(peer);
                self.fetcher.reset_peer(peer);
            }
        }

        self.handover = Handover::default();
        self.checkpoints.reset_votes();
    }
}
