//! Entering a configuration, and which configurations' proofs still count (rules M3 to M5).

use super::{Consensus, Participation};
use crate::effect::Event;
use crate::node::Rejection;
use crate::node::outbox::{Outbox, Target};
use kestrel_engine::ConfigurationState;
use kestrel_protocol::ids::View;
use kestrel_protocol::message::consensus::TimeoutCertificate;
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::signed::{Quorum, Signable};

impl Consensus {
    /// Returns the configuration in the final, executed state.
    pub fn get_final_configuration(&self) -> &ConfigurationState {
        &self.final_configuration
    }

    /// Returns whether the chain holds every configuration that this replica's disk refers to.
    pub fn knows_own_configuration(&self) -> bool {
        let view_number = self.get_view().get_configuration_number();
        view_number.max(self.final_configuration.started_number)
            <= self.identity.cluster.get_configuration_number()
    }

    /// Refuses a `view` whose members are not known yet.
    pub fn check_configuration(&self, view: View) -> Result<(), Rejection> {
        if view.get_configuration_number() <= self.identity.cluster.get_configuration_number() {
            Ok(())
        } else {
            Err(Rejection::WrongView {
                actual: view,
                expected: self.get_view(),
            })
        }
    }

    /// Rule M5: returns whether `proof`, which configuration `number` has signed, no longer counts: a later
    /// configuration has started in the final history, or evicted keys can have forged it.
    pub fn is_proof_superseded(&self, proof: &Quorum<impl Signable>, number: u64) -> bool {
        number < self.final_configuration.started_number
            || !proof.has_correct_signer(&self.identity.cluster)
    }

    /// Rule M3: enters the first view of the latest known configuration, unless this replica is in that configuration.
    pub fn enter_latest_configuration(&mut self, outbox: &mut Outbox) {
        let number = self.identity.cluster.get_configuration_number();
        if number > self.get_view().get_configuration_number() {
            self.enter_view(TimeoutCertificate::from_configuration(number), outbox);
        }
    }

    /// Prepares the entry into a view of the later configuration `number`.
    pub(super) fn leave_configuration(&mut self, number: u64, outbox: &mut Outbox) {
        let cluster = &self.identity.cluster;
        // The peers need the proof before they can use this replica's next messages.
        if let Some(proof) = cluster.get_configuration_proof(number) {
            outbox.send(Target::Others, PeerMessage::Configuration(Box::new(proof)));
        }

        // Rule M5: a signer or a claimant may just have been evicted.
        self.pending_proof
            .take_if(|proof| !proof.has_only_current_signers(cluster));
        self.finality_claims = Default::default();

        // Rule M4: this disk lacks what another key has promised for the replica id.
        let previous_number = self.get_view().get_configuration_number();
        if cluster.is_replaced_after(self.identity.id, previous_number) && !self.is_fenced() {
            self.set_fence(outbox);
        }
        outbox.report_event(Event::EnteredConfiguration(number));
        self.check_own_key(outbox);
    }

    /// Stops this replica if the latest known configuration gives its replica id to another key.
    pub(super) fn check_own_key(&mut self, outbox: &mut Outbox) {
        let cluster = &self.identity.cluster;
        if cluster.get_replica_key(self.identity.id) != Some(self.identity.key.get_public_key()) {
            self.participation = Participation::Stopped;
            outbox.report_event(Event::Evicted(cluster.get_configuration_number()));
        }
    }

    /// Rule M4: returns whether this replica may have entered a later configuration before it lost its disk. The
    /// approval of that one was final then, so it is in the first certified history of the rejoin view.
    pub(super) fn may_have_left_configuration(&self) -> bool {
        let approved_number = self
            .chain
            .find_approved_number(self.current.activation_sequence);
        approved_number.is_none_or(|number| {
            number.max(self.final_configuration.membership.number)
                > self.get_view().get_configuration_number()
        })
    }
}
