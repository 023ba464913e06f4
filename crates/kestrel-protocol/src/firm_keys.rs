//! Which key signs a firm's own envelopes (rule M7). No other client's key ever changes.
//!
//! The key is that of the configuration whose view orders the envelope. So it depends neither on how far a replica
//! has executed, nor on when a signature is checked.

use crate::admin::ClientProfile;
use crate::batch::{Batch, BatchKind, FinalRun};
use crate::cluster::Cluster;
use crate::crypto::PublicKey;
use crate::envelope::Envelope;
use crate::ids::{ClientId, View};
use crate::message::consensus::Statement;

impl Cluster {
    /// Returns the key of `client` in the known configuration `number`, if `client` is a firm's own id.
    pub fn find_firm_key(&self, client: ClientId, number: u64) -> Option<PublicKey> {
        let mut firms = self.iter_replicas();
        let firm = firms.find(|firm| ClientId::from_firm(*firm) == client)?;
        Some(
            self.get_membership(number)?.entries[firm.to_index()]
                .member
                .firm_key,
        )
    }

    /// Returns the key that signs the envelopes of `profile` in `view`.
    pub fn get_client_key(&self, profile: &ClientProfile, view: View) -> PublicKey {
        self.find_firm_key(profile.id, view.get_configuration_number())
            .unwrap_or(profile.key)
    }

    /// Returns whether a firm has signed `envelope` with its key of the configuration after `number`. Release 0.2.0
    /// ordered such an envelope once that key was approved, so it is no evidence of a fault.
    pub fn is_signed_by_next_firm_key(&self, envelope: &Envelope, number: u64) -> bool {
        self.find_firm_key(envelope.get_client(), number + 1)
            .is_some_and(|key| {
                self.verifier
                    .verify_all(&[envelope.get_signature_check(self, &key)])
            })
    }
}

/// Follows the configuration through consecutive final runs.
#[derive(Default)]
pub struct ConfigurationTracker {
    previous_run: Option<Statement>,
}

impl ConfigurationTracker {
    /// Returns each batch of `run` with the number of the configuration that ordered it. That is `None` for the
    /// batches before the run's first view start, unless the previous call had the preceding run.
    pub fn list_batches<'a>(&mut self, run: &'a FinalRun) -> Vec<(&'a Batch, Option<u64>)> {
        let statement = run.proof.body.0;
        let previous_run = self.previous_run.replace(statement);
        let get_started_view = |batch: &Batch| match batch.kind {
            BatchKind::ViewStart(view) => Some(view),
            _ => None,
        };
        let mut view = if run
            .batches
            .iter()
            .any(|batch| get_started_view(batch).is_some())
        {
            previous_run
                .filter(|previous| previous.point == run.batches[0].parent)
                .map(|previous| previous.view)
        } else {
            Some(statement.view)
        };

        let batches = run.batches.iter().map(|batch| {
            view = get_started_view(batch).or(view);
            (&**batch, view.map(View::get_configuration_number))
        });
        batches.collect()
    }
}
