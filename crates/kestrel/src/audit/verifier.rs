//! Checks signed logs with the public keys alone: the hash chain, commit proofs, client signatures and results.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use kestrel_book::Book;
use kestrel_protocol::batch::{Batch, HistoryPoint};
use kestrel_protocol::checkpoint::{CheckpointProof, Manifest, compute_chunk_digest};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::{Digest, PublicKey};
use kestrel_protocol::engine::Engine;
use kestrel_protocol::envelope::Envelope;
use kestrel_protocol::ids::{Position, Sequence};
use kestrel_protocol::message::consensus::CommitProof;
use kestrel_protocol::state_machine::Mode;
use rayon::prelude::*;

use super::rows::Recording;
use super::signed_file::{Entry, EntryReader};

/// Bytes of batches that may precede one commit proof. A replica's longest run is a quarter of it.
const RUN_BYTES_MAX: usize = 192 << 20;
/// Signatures in one batched verification, which costs half as much per signature as single ones.
const SIGNATURES_PER_TASK: usize = 32;

/// The first defect of a log.
#[derive(Debug, thiserror::Error)]
#[error("verification fails at position {position} (batch {sequence}): {reason}")]
pub struct Defect {
    position: Position,
    sequence: Sequence,
    reason: String,
}

/// An envelope of a replayed batch.
struct SignedEnvelope {
    envelope: Envelope,
    /// `None` if the client is not registered.
    key: Option<PublicKey>,
    sequence: Sequence,
    first_position: Position,
}

/// A run that has passed every check except that of its client signatures, which another thread can make during the
/// replay of the next run.
#[derive(Default)]
pub struct ReplayedRun {
    pub recording: Recording,
    envelopes: Vec<SignedEnvelope>,
}

impl ReplayedRun {
    pub fn check_signatures(&self, cluster: &Cluster) -> Result<(), Defect> {
        let Some(forged) = find_invalid_signature(cluster, &self.envelopes) else {
            return Ok(());
        };
        let client = forged.envelope.get_client();
        let reason =
            format!("a quorum committed an envelope without a valid signature of client {client}");
        Err(Defect {
            position: forged.first_position,
            sequence: forged.sequence,
            reason,
        })
    }
}

/// What the verified logs held.
#[derive(Default)]
pub struct Totals {
    pub first_position: Position,
    pub first_sequence: Sequence,
    pub proof_count: u64,
    pub signature_count: u64,
}

pub struct LogVerifier {
    cluster: Arc<Cluster>,
    engine: Engine<Book>,
    pub totals: Totals,
    /// The history digests that the caller asked for, by sequence, once the log has reached them.
    pub recorded_digests: BTreeMap<Sequence, Option<Digest>>,
}

impl LogVerifier {
    pub fn new(cluster: Arc<Cluster>) -> anyhow::Result<Self> {
        let engine = Engine::create(cluster.clone(), Mode::Final)?;
        let totals = Totals {
            first_sequence: Sequence(1),
            ..Totals::default()
        };
        Ok(Self {
            cluster,
            engine,
            totals,
            recorded_digests: BTreeMap::new(),
        })
    }

    pub fn get_point(&self) -> HistoryPoint {
        self.engine.get_point()
    }

    pub fn get_next_position(&self) -> Position {
        self.engine.get_next_position()
    }

    /// Verifies one file, which must begin at or before the end of the previous one. It passes `handle_run` each run,
    /// whose signatures the caller must check, and the file offset after it.
    pub fn verify_file(
        &mut self,
        reader: &mut EntryReader,
        mut handle_run: impl FnMut(ReplayedRun, u64) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (mut batches, mut run_bytes) = (Vec::new(), 0);
        // Batches that an earlier file has covered are only checked against their own chain and proof.
        let mut parent = self.cluster.get_genesis_point();
        loop {
            let entry = match reader.read_entry() {
                Ok(entry) => entry,
                Err(error) => {
                    return Err(self.locate_defect(&batches, batches.len(), format!("{error:#}")));
                }
            };
            match entry {
                Some(Entry::Checkpoint(manifest, proof))
                    if parent.sequence == Sequence(0) && batches.is_empty() =>
                {
                    self.start_from_checkpoint(reader, &manifest, proof)
                        .context("invalid initial checkpoint")?;
                    parent = manifest.point;
                    self.check_continuation(parent)?;
                }
                Some(Entry::Batch(batch)) if run_bytes < RUN_BYTES_MAX => {
                    run_bytes += batch.get_size();
                    batches.push(batch);
                }
                Some(Entry::Proof(proof)) => {
                    let run = self.verify_run(parent, &batches, &proof)?;
                    (parent, run_bytes) = (proof.body.0.point, 0);
                    batches.clear();
                    handle_run(run, reader.offset)?;
                }
                None if batches.is_empty() => break,
                _ => {
                    return Err(self.locate_defect(
                        &batches,
                        0,
                        "no commit proof covers the batch".to_owned(),
                    ));
                }
            }
        }
        ensure!(
            parent == self.get_point(),
            "it ends before the previous --log; give the files oldest first"
        );
        Ok(())
    }

    /// Verifies the checkpoint against its quorum proof and, for the first file, restores it.
    fn start_from_checkpoint(
        &mut self,
        reader: &mut EntryReader,
        manifest: &Manifest,
        proof: Option<CheckpointProof>,
    ) -> anyhow::Result<()> {
        let is_first_file = self.get_point().sequence == Sequence(0);
        ensure!(
            proof.is_some() || !is_first_file,
            "it has no proof; give the earlier logs first"
        );
        let is_valid = |proof: CheckpointProof| {
            proof.body == manifest.to_vote() && proof.is_valid(&self.cluster)
        };
        ensure!(proof.is_none_or(is_valid), "a quorum did not sign it");
        let mut snapshot = Vec::new();
        for (index, digest) in manifest.chunk_digests.iter().enumerate() {
            let Some(Entry::Chunk(chunk)) = reader.read_entry()? else {
                bail!("chunk {index} is missing")
            };
            ensure!(
                compute_chunk_digest(&chunk) == *digest,
                "chunk {index} does not match its signed digest"
            );
            if is_first_file {
                snapshot.extend(chunk);
            }
        }
        if is_first_file {
            self.engine = Engine::restore(self.cluster.clone(), &snapshot, Mode::Final)?;
            self.totals.first_position = self.get_next_position();
            self.totals.first_sequence = self.get_point().sequence.next();
        }
        Ok(())
    }

    /// Fails unless a file that has reached `point` can continue the verified history.
    fn check_continuation(&self, point: HistoryPoint) -> anyhow::Result<()> {
        let verified = self.get_point();
        let reason = match point.sequence.cmp(&verified.sequence) {
            std::cmp::Ordering::Greater => {
                format!("the file continues only after batch {}", point.sequence)
            }
            std::cmp::Ordering::Equal if point != verified => {
                "two files prove different histories".to_owned()
            }
            _ => return Ok(()),
        };
        Err(Defect {
            position: self.get_next_position(),
            sequence: verified.sequence.next(),
            reason,
        }
        .into())
    }

    fn verify_run(
        &mut self,
        parent: HistoryPoint,
        batches: &[Arc<Batch>],
        proof: &CommitProof,
    ) -> anyhow::Result<ReplayedRun> {
        if !proof.is_valid(&self.cluster) {
            let reason =
                "the commit proof that covers the batch lacks a quorum of valid signatures";
            return Err(self.locate_defect(batches, 0, reason.to_owned()));
        }
        let statement = &proof.body.0;
        if let Some((index, reason)) = find_broken_link(parent, batches, statement.point) {
            return Err(self.locate_defect(batches, index, reason.to_owned()));
        }
        let mut run = ReplayedRun::default();
        let mut last_results = None;
        for batch in batches {
            if batch.get_sequence() <= self.get_point().sequence {
                self.check_continuation(batch.get_point())?;
                continue;
            }
            let position = self.get_next_position();
            last_results = Some((position, self.replay_batch(batch, &mut run)));
        }
        if let Some((position, results_digest)) = last_results {
            if results_digest != statement.results_digest {
                run.check_signatures(&self.cluster)?;
                let reason =
                    "the replayed results differ from those that the quorum signed".to_owned();
                return Err(Defect {
                    position,
                    sequence: statement.point.sequence,
                    reason,
                }
                .into());
            }
            self.totals.proof_count += 1;
        }
        self.totals.signature_count += run.envelopes.len() as u64;
        Ok(run)
    }

    /// Executes `batch`, appends it to `run`, and returns its results digest.
    fn replay_batch(&mut self, batch: &Batch, run: &mut ReplayedRun) -> Digest {
        // The position that is next before each request, and after the last.
        let mut positions = vec![self.get_next_position()];
        let results_digest = run
            .recording
            .replay_batch(&mut self.engine, batch, |has_position| {
                positions.push(Position(
                    positions[positions.len() - 1].0 + u64::from(has_position),
                ));
            });
        let (sequence, mut request_index) = (batch.get_sequence(), 0);
        for envelope in &batch.envelopes {
            let key = self.engine.get_client_key(envelope.get_client());
            let first_position = positions[request_index];
            run.envelopes.push(SignedEnvelope {
                envelope: envelope.clone(),
                key,
                sequence,
                first_position,
            });
            request_index += envelope.iter_requests().count();
        }
        if let Some(digest) = self.recorded_digests.get_mut(&sequence) {
            *digest = Some(batch.get_point().digest);
        }
        results_digest
    }

    /// Returns the defect of the unproven run `batches`, whose batch `index` is invalid for `reason`. A client's
    /// signature may narrow it to one envelope. The replay leaves the engine unusable.
    fn locate_defect(
        &mut self,
        batches: &[Arc<Batch>],
        index: usize,
        reason: String,
    ) -> anyhow::Error {
        let proven_position = self.get_next_position();
        let mut defect = Defect {
            position: proven_position,
            sequence: self.get_point().sequence.next(),
            reason,
        };
        let mut run = ReplayedRun::default();
        for (batch_index, batch) in batches.iter().enumerate().take(index + 1) {
            if batch.parent == self.get_point() {
                self.replay_batch(batch, &mut run);
                if batch_index < index {
                    (defect.position, defect.sequence) =
                        (self.get_next_position(), batch.get_sequence().next());
                }
            }
        }
        if let Some(altered) = find_invalid_signature(&self.cluster, &run.envelopes) {
            let reason = format!(
                "an envelope is altered: client {} did not sign it",
                altered.envelope.get_client()
            );
            defect = Defect {
                position: altered.first_position,
                sequence: altered.sequence,
                reason,
            };
        }
        defect.reason += &format!(". Commit proofs cover the positions below {proven_position}");
        defect.into()
    }
}

/// Returns the index of the first batch that does not link `parent` to the proven history `end`, and the reason.
fn find_broken_link(
    parent: HistoryPoint,
    batches: &[Arc<Batch>],
    end: HistoryPoint,
) -> Option<(usize, &'static str)> {
    let get_actual = |index: usize| {
        index
            .checked_sub(1)
            .map_or(parent, |previous| batches[previous].get_point())
    };
    let get_expected = |index: usize| batches.get(index).map_or(end, |batch| batch.parent);
    let is_linked = |index: usize| get_actual(index) == get_expected(index);
    let index = (0..=batches.len()).find(|&index| !is_linked(index))?;
    // A batch whose successor does not name it either has itself been altered, in the field that names its parent.
    let is_next_intact = index == batches.len() || is_linked(index + 1);
    Some(match index.checked_sub(1) {
        _ if get_actual(index).sequence != get_expected(index).sequence && is_next_intact => {
            (index, "batches are missing or repeated here")
        }
        Some(previous) if is_next_intact => {
            (previous, "the batch is altered: it breaks the hash chain")
        }
        _ => (
            index,
            "the batch is altered or out of order: it does not extend the hash chain",
        ),
    })
}

/// Returns the first envelope that its client did not sign.
fn find_invalid_signature<'a>(
    cluster: &Cluster,
    envelopes: &'a [SignedEnvelope],
) -> Option<&'a SignedEnvelope> {
    let are_valid = |group: &[SignedEnvelope]| {
        let checks = group
            .iter()
            .map(|it| Some(it.envelope.get_signature_check(cluster, it.key.as_ref()?)));
        checks
            .collect::<Option<Vec<_>>>()
            .is_some_and(|checks| cluster.verifier.verify_all(&checks))
    };
    let group = envelopes
        .par_chunks(SIGNATURES_PER_TASK)
        .find_first(|group| !are_valid(group))?;
    group
        .iter()
        .find(|envelope| !are_valid(std::slice::from_ref(envelope)))
}
