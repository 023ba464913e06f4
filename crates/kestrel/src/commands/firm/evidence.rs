//! Finds a client's invalid signature in the final history of the firm's own replica.

use anyhow::{Context, ensure};
use kestrel_protocol::admin::SignatureEvidence;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::PublicKey;
use kestrel_protocol::envelope::Envelope;
use kestrel_protocol::firm_keys::ConfigurationTracker;
use kestrel_protocol::ids::{ClientId, Sequence};
use kestrel_storage::Store;

/// Returns the latest envelope of `client` that `key` has not signed, in the batch at `sequence` or in any batch.
/// For a firm's own id, it reads only the configurations in which `key` was that firm's (rule M7).
pub fn find_evidence(
    store: &Store,
    cluster: &Cluster,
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
    let mut evidence = None;
    for run in reader {
        let run = run?;
        let mut envelopes = Vec::new();
        for (batch, configuration_number) in tracker.list_batches(&run) {
            if sequence.is_none_or(|sequence| sequence == batch.get_sequence())
                && is_key_in_force(configuration_number)
            {
                let own_envelopes = batch
                    .envelopes
                    .iter()
                    .filter(|envelope| envelope.get_client() == client);
                envelopes.extend(own_envelopes.map(|envelope| (batch.get_sequence(), envelope)));
            }
        }

        if !are_valid(&envelopes) {
            ensure!(
                run.is_valid(cluster),
                "the commit proof at sequence {} is invalid",
                run.get_last_sequence()
            );
            let invalid = envelopes
                .into_iter()
                .rfind(|envelope| !are_valid(&[*envelope]));
            evidence =
                invalid.map(|(sequence, envelope)| SignatureEvidence::new(sequence, envelope));
        }
        if sequence.is_some_and(|sequence| run.get_last_sequence() >= sequence) {
            break;
        }
    }

    evidence.with_context(|| {
        let scope = sequence.map_or(String::new(), |sequence| format!(" at sequence {sequence}"));
        format!("this firm's replica holds no final envelope of client {client} with an invalid signature{scope}")
    })
}
