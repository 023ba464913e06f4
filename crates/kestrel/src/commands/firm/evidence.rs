//! Finds a client's invalid signature in the final history of the firm's own replica.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use anyhow::{Context, ensure};
use kestrel_book::Book;
use kestrel_engine::{Engine, RequestOutcome};
use kestrel_protocol::admin::SignatureEvidence;
use kestrel_protocol::batch::Batch;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::{Digest, PublicKey};
use kestrel_protocol::envelope::Envelope;
use kestrel_protocol::firm_keys::ConfigurationTracker;
use kestrel_protocol::ids::{ClientId, Sequence};
use kestrel_protocol::state_machine::{Mode, NoEvents};
use kestrel_storage::Store;

/// Envelopes with invalid signatures. Any primary can order one again, so each counts at its first occurrence.
#[derive(Default)]
struct InvalidEnvelopes(BTreeMap<Digest, SignatureEvidence>);

impl InvalidEnvelopes {
    /// Takes the occurrences in order of sequence.
    fn add_occurrence(&mut self, occurrence: SignatureEvidence) {
        self.0
            .entry(occurrence.envelope_digest)
            .or_insert(occurrence);
    }

    /// Takes an unverified envelope that precedes all added ones.
    fn add_earlier_occurrence(&mut self, occurrence: SignatureEvidence) {
        if let Some(evidence) = self.0.get_mut(&occurrence.envelope_digest)
            && evidence.signature == occurrence.signature
        {
            evidence.sequence = evidence.sequence.min(occurrence.sequence);
        }
    }

    fn get_latest(&self) -> Option<SignatureEvidence> {
        self.0
            .values()
            .copied()
            .max_by_key(|evidence| evidence.sequence)
    }
}

/// Dates the envelopes of a pruned archive, which may have lost their first occurrence.
struct PrunedHistory(Engine<Book>);

impl PrunedHistory {
    /// Executes `batch`, and returns the sequence at which each of its envelopes from `client` counts. A reinstatement
    /// ends all epochs, so an envelope is certainly later only if one of its requests executes.
    fn date_envelopes(&mut self, batch: &Batch, client: ClientId) -> Vec<Sequence> {
        let reinstated_sequence = self.0.get_reinstated_sequence(client);
        let mut executed = HashSet::new();
        let observer = |outcome: &RequestOutcome<'_>| {
            if outcome.client == client && outcome.applied.is_some() {
                let request = outcome.request;
                executed.insert((request.session, request.epoch, request.number));
            }
        };
        (self.0).replay_batch(batch, &mut NoEvents, false, Some(observer));

        let date_envelope = |envelope: &Envelope| {
            let mut requests = envelope.iter_requests();
            let has_executed = requests.any(|request| {
                executed.contains(&(request.session, request.epoch, request.number))
            });
            (reinstated_sequence.filter(|_| !has_executed)).unwrap_or(batch.get_sequence())
        };
        iter_envelopes(batch, client).map(date_envelope).collect()
    }
}

fn iter_envelopes(batch: &Batch, client: ClientId) -> impl Iterator<Item = &Envelope> {
    (batch.envelopes.iter()).filter(move |envelope| envelope.get_client() == client)
}

/// Returns the latest envelope of `client` that `key` has not signed, in the batch at `sequence` or in any batch.
/// For a firm's own id, it reads only the configurations in which `key` was that firm's (rule M7).
pub fn find_evidence(
    store: &Store,
    cluster: &Arc<Cluster>,
    client: ClientId,
    key: &PublicKey,
    sequence: Option<Sequence>,
) -> anyhow::Result<SignatureEvidence> {
    let reader = match sequence {
        Some(sequence) => store.read_from_pin(Sequence(sequence.0.saturating_sub(1))),
        None => store.read_final_runs(),
    };
    let reader =
        reader.context("a firm approves a suspension only on the history of its own replica")?;
    let mut pruned_history = match (&reader.base, store.find_base_sequence()?) {
        (Some(base), Some(_)) => {
            let engine = Engine::restore(cluster.clone(), &base.snapshot, Mode::Final)?;
            Some(PrunedHistory(engine))
        }
        _ => None,
    };
    let are_valid = |envelopes: &[(Sequence, &Envelope)]| {
        let checks = envelopes
            .iter()
            .map(|(_, envelope)| envelope.get_signature_check(cluster, key));
        envelopes.is_empty() || cluster.verifier.verify_all(&Vec::from_iter(checks))
    };

    let is_firm = cluster.find_firm_key(client, 0).is_some();
    let is_key_in_force = |number: Option<u64>| {
        // An unknown configuration is harmless if the firm has never had another key.
        let mut numbers = number.map_or(0..=cluster.get_configuration_number(), |number| {
            number..=number
        });
        !is_firm || numbers.all(|number| cluster.find_firm_key(client, number) == Some(*key))
    };

    let mut tracker = ConfigurationTracker::default();
    let mut invalid_envelopes = InvalidEnvelopes::default();
    for run in reader {
        let run = run?;
        let mut envelopes = Vec::new();
        for (batch, configuration_number) in tracker.list_batches(&run) {
            let dates = match &mut pruned_history {
                Some(history) => history.date_envelopes(batch, client),
                None => vec![batch.get_sequence(); batch.envelopes.len()],
            };
            if sequence.is_none_or(|sequence| sequence == batch.get_sequence())
                && is_key_in_force(configuration_number)
            {
                envelopes.extend(dates.into_iter().zip(iter_envelopes(batch, client)));
            }
        }

        if !are_valid(&envelopes) {
            ensure!(
                run.is_valid(cluster),
                "the commit proof at sequence {} is invalid",
                run.get_last_sequence()
            );
            for (sequence, envelope) in envelopes
                .into_iter()
                .filter(|envelope| !are_valid(&[*envelope]))
            {
                invalid_envelopes.add_occurrence(SignatureEvidence::new(sequence, envelope));
            }
        }
        if sequence.is_some_and(|sequence| run.get_last_sequence() >= sequence) {
            break;
        }
    }

    if let Some(sequence) = sequence {
        // A gap in the earlier history does not make the named envelope valid.
        let runs = store
            .read_final_runs()
            .into_iter()
            .flatten()
            .map_while(Result::ok);
        let batches = runs.flat_map(|run| run.batches);
        for batch in batches.take_while(|batch| batch.get_sequence() < sequence) {
            for envelope in &batch.envelopes {
                invalid_envelopes
                    .add_earlier_occurrence(SignatureEvidence::new(batch.get_sequence(), envelope));
            }
        }
    }

    invalid_envelopes.get_latest().with_context(|| {
        let scope = sequence.map_or(String::new(), |sequence| format!(" at sequence {sequence}"));
        format!("this firm's replica holds no final envelope of client {client} with an invalid signature{scope}")
    })
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::crypto::Signature;

    use super::*;

    #[test]
    fn replayed_envelope_counts_at_its_first_occurrence() {
        let create_occurrence = |sequence, digest_byte| SignatureEvidence {
            sequence: Sequence(sequence),
            envelope_digest: Digest([digest_byte; 32]),
            signature: Signature([7; 64]),
        };
        let mut envelopes = InvalidEnvelopes::default();
        for (sequence, digest_byte) in [(10, 1), (20, 2), (30, 1)] {
            envelopes.add_occurrence(create_occurrence(sequence, digest_byte));
        }
        assert_eq!(envelopes.get_latest(), Some(create_occurrence(20, 2)));

        envelopes.add_earlier_occurrence(create_occurrence(5, 2));
        assert_eq!(envelopes.get_latest(), Some(create_occurrence(10, 1)));
    }
}
