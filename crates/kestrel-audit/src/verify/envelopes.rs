//! Checks the envelopes of replayed batches: their clients, their signatures and their encoding.

use std::fmt;
use std::ops::{Range, RangeInclusive};

use foldhash::HashMap;
use kestrel_protocol::admin::{ClientProfile, ClientStatus};
use kestrel_protocol::batch::Batch;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::{PublicKey, SignatureCheck, Verifier};
use kestrel_protocol::envelope::Envelope;
use kestrel_protocol::ids::{ClientId, Position, ReplicaId, RulesVersion, Sequence};

use crate::recording::{RecordedBatch, Recording, take_request};

/// A batched verification that fails is repeated in this many parts. With every signature invalid, each is then
/// verified about four times.
const PART_COUNT: usize = 16;

/// What is wrong with an envelope in a final batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EnvelopeFault {
    /// The signature is not the client's. Correct replicas accept such an envelope only with the client's MACs, and
    /// only from a faulty primary. Its requests have executed, but the log does not prove who sent them.
    InvalidSignature,
    /// No such client was registered. Its requests were refused.
    UnknownClient,
    /// The client signed bytes that are no requests. The requests before those bytes have been handled as usual.
    Malformed,
}

/// An invalid envelope in a final batch. It is part of the history, and the remainder of the log is unaffected.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InvalidEnvelope {
    /// What is wrong with it.
    pub fault: EnvelopeFault,
    /// Its batch.
    pub sequence: Sequence,
    /// Its index in the batch, from 0.
    pub index: usize,
    /// The client that it names.
    pub client: ClientId,
    /// The client's firm, or `None` for an unknown client.
    pub firm: Option<ReplicaId>,
    /// The replica that proposed the batch, or `None` if the start of its view precedes the verified batches.
    pub primary: Option<ReplicaId>,
    /// The positions that its requests consumed.
    pub positions: Range<Position>,
}

impl fmt::Display for InvalidEnvelope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Invalid envelope: batch {}, index {}, client {}, ",
            self.sequence, self.index, self.client
        )?;
        match self.firm {
            Some(firm) => write!(formatter, "firm {firm}")?,
            None => write!(formatter, "no firm")?,
        }
        if let Some(primary) = self.primary {
            write!(formatter, ", proposed by replica {primary}")?;
        }

        let fault = match self.fault {
            EnvelopeFault::InvalidSignature => "its signature is invalid",
            EnvelopeFault::UnknownClient => "the client is not registered",
            EnvelopeFault::Malformed => "the client signed a malformed request",
        };
        let Range { start, end } = self.positions;
        match end.0 - start.0 {
            0 => write!(formatter, ": {fault}. It took no position."),
            1 => write!(formatter, ": {fault}. It took position {start}."),
            _ => write!(
                formatter,
                ": {fault}. It took positions {start} to {}.",
                end.0 - 1
            ),
        }
    }
}

/// A registered client, and the first batch in which it is.
#[derive(Clone)]
pub(super) struct Registration {
    profile: ClientProfile,
    sequence: Sequence,
    /// The first batch in which a correct primary can have ordered an envelope of the key in `profile`.
    key_start: Sequence,
    /// A firm's earlier keys, each with the batches in which a correct primary can have ordered its envelopes.
    previous_keys: Vec<(PublicKey, RangeInclusive<Sequence>)>,
}

impl Registration {
    const OPEN_END: Sequence = Sequence(u64::MAX);

    pub fn new(profile: ClientProfile, sequence: Sequence) -> Self {
        Self {
            profile,
            sequence,
            key_start: sequence,
            previous_keys: Vec::new(),
        }
    }

    /// Notes the `profile` after the batch at `sequence`. A replaced key ends when its successor becomes active.
    pub fn update_key(&mut self, profile: ClientProfile, sequence: Sequence) {
        if profile.key != self.profile.key {
            self.previous_keys
                .push((self.profile.key, self.key_start..=Self::OPEN_END));
            self.key_start = sequence.next();
            self.profile = profile;
        } else if profile.status == ClientStatus::Active
            && let Some((_, range)) = self.previous_keys.last_mut()
        {
            *range = *range.start()..=sequence.min(*range.end());
        }
    }

    fn is_signed_by_previous_key(
        &self,
        cluster: &Cluster,
        batch: &Batch,
        envelope: &Envelope,
    ) -> bool {
        let mut keys = self.previous_keys.iter();
        keys.any(|(key, range)| {
            range.contains(&batch.get_sequence())
                && cluster
                    .verifier
                    .verify_all(&[envelope.get_signature_check(cluster, key)])
        })
    }
}

pub(super) type Registry = HashMap<ClientId, Registration>;

/// An envelope, by the index of its batch and its index in that batch.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Location {
    batch_index: usize,
    envelope_index: usize,
}

/// Returns the position before each envelope of `recorded`, and after the last.
fn list_positions(recording: &Recording, recorded: &RecordedBatch) -> Vec<Position> {
    let mut positions = Vec::new();
    recording.visit_requests(recorded, |request| {
        positions.resize(request.envelope_index + 1, request.position);
    });
    positions.resize(recorded.batch.envelopes.len() + 1, recorded.positions.end);
    positions
}

fn find_profile<'a>(
    registry: &'a Registry,
    batch: &Batch,
    envelope: &Envelope,
) -> Option<&'a ClientProfile> {
    let registration = registry.get(&envelope.get_client())?;
    (registration.sequence <= batch.get_sequence()).then_some(&registration.profile)
}

/// Returns whether the rules decode the whole body of `envelope`.
fn is_well_formed(envelope: &Envelope, rules_version: RulesVersion) -> bool {
    let mut body = &envelope.get_body()[..];
    while take_request(&mut body, rules_version).is_some() {}
    body.is_empty()
}

/// Appends `first_index` plus the index of each invalid one of `checks` to `output`, in increasing order.
fn find_invalid_signatures(
    verifier: &dyn Verifier,
    checks: &[SignatureCheck<'_>],
    first_index: usize,
    output: &mut Vec<usize>,
) {
    if checks.is_empty() || verifier.verify_all(checks) {
        return;
    }
    if checks.len() == 1 {
        return output.push(first_index);
    }
    let part_length = checks.len().div_ceil(PART_COUNT);
    for (index, part) in checks.chunks(part_length).enumerate() {
        find_invalid_signatures(verifier, part, first_index + index * part_length, output);
    }
}

/// Returns the fault of each invalid envelope, in order. An invalid signature takes precedence over a malformed body.
fn find_faults(
    cluster: &Cluster,
    registry: &Registry,
    batches: &[RecordedBatch],
) -> Vec<(Location, EnvelopeFault)> {
    let mut faults = std::collections::BTreeMap::new();
    let mut checks = Vec::new();
    let mut check_locations = Vec::new();
    // The envelopes that only an earlier key can have signed.
    let mut suspect_locations = Vec::new();
    for (batch_index, recorded) in batches.iter().enumerate() {
        let batch = &recorded.batch;
        for (envelope_index, envelope) in batch.envelopes.iter().enumerate() {
            let location = Location {
                batch_index,
                envelope_index,
            };
            let Some(profile) = find_profile(registry, batch, envelope) else {
                faults.insert(location, EnvelopeFault::UnknownClient);
                continue;
            };
            if !is_well_formed(envelope, recorded.rules_version) {
                faults.insert(location, EnvelopeFault::Malformed);
            }
            if batch.get_sequence() < registry[&envelope.get_client()].key_start {
                suspect_locations.push(location);
                continue;
            }
            checks.push(envelope.get_signature_check(cluster, &profile.key));
            check_locations.push(location);
        }
    }

    let mut invalid_indexes = Vec::new();
    find_invalid_signatures(&*cluster.verifier, &checks, 0, &mut invalid_indexes);
    suspect_locations.extend(invalid_indexes.iter().map(|&index| check_locations[index]));
    for location in suspect_locations {
        let batch = &batches[location.batch_index].batch;
        let envelope = &batch.envelopes[location.envelope_index];
        if !registry[&envelope.get_client()].is_signed_by_previous_key(cluster, batch, envelope) {
            faults.insert(location, EnvelopeFault::InvalidSignature);
        }
    }
    faults.into_iter().collect()
}

/// Returns the invalid envelopes of the batches of `recording`, in order.
pub(super) fn find_invalid_envelopes(
    cluster: &Cluster,
    registry: &Registry,
    recording: &Recording,
) -> Vec<InvalidEnvelope> {
    let batches = &recording.batches;
    let faults = find_faults(cluster, registry, batches);
    let mut envelopes = Vec::new();
    for batch_faults in
        faults.chunk_by(|(left, _), (right, _)| left.batch_index == right.batch_index)
    {
        let (first_location, _) = batch_faults[0];
        let replayed = &batches[first_location.batch_index];
        let positions = list_positions(recording, replayed);

        for &(location, fault) in batch_faults {
            let index = location.envelope_index;
            let envelope = &replayed.batch.envelopes[index];
            envelopes.push(InvalidEnvelope {
                fault,
                sequence: replayed.batch.get_sequence(),
                index,
                client: envelope.get_client(),
                firm: find_profile(registry, &replayed.batch, envelope).map(|profile| profile.firm),
                primary: replayed.primary,
                positions: positions[index]..positions[index + 1],
            });
        }
    }
    envelopes
}
