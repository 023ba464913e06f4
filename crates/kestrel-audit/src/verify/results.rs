//! Replays proven batches, and compares their results with those that a quorum signed.

use std::path::PathBuf;
use std::sync::Arc;

use kestrel_config::ClusterDirectory;
use kestrel_engine::RequestOutcome;
use kestrel_protocol::admin::ClientProfile;
use kestrel_protocol::batch::Batch;
use kestrel_protocol::checkpoint::CheckpointProof;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::{ClientId, Position, Sequence};
use kestrel_protocol::message::consensus::CommitProof;

use super::envelopes::{EnvelopeFault, Registration, Registry, find_invalid_envelopes};
use super::local_history::is_proof_confirmed;
use super::log_files::LOG_KIND;
use super::receipt_search::ReceiptSearch;
use super::series::{ChainBreak, ProvenBatches, SeriesItem};
use super::{HistoryStart, LogInputs};
use crate::error::{AuditError, Defect, Result};
use crate::recording::Recording;
use crate::replay::{Observer, Replayer};
use crate::rows::RowDecoder;

/// Replayed batches, whose envelopes and rows other threads check.
pub(super) struct Replayed {
    /// The index of their log.
    pub file_index: usize,
    pub read_bytes: u64,
    pub registry: Arc<Registry>,
    pub recording: Recording,
}

pub(super) struct ResultChecker {
    cluster: Arc<Cluster>,
    pub replayer: Replayer,
    /// The first batch that this verification replays.
    pub start: HistoryStart,
    /// The first batch that has rows.
    pub row_start: HistoryStart,
    pub receipts: ReceiptSearch,
    pub proof_count: u64,
    /// Whether each log has an orders file of its own.
    has_orders_per_log: bool,
    pub decoder: Arc<RowDecoder>,
    /// The logs so far.
    paths: Vec<PathBuf>,
    registry: Arc<Registry>,
    /// The proof of the checkpoint at which the replay began.
    start_proof: Option<CheckpointProof>,
    /// The latest commit proof.
    end_proof: Option<CommitProof>,
    /// Whether the first log continues an earlier export.
    pub is_continued: bool,
    /// The batches of the latest item that its recording had no room for.
    remainder: Option<ProvenBatches>,
}

impl ResultChecker {
    pub fn new(
        decoder: RowDecoder,
        replayer: Replayer,
        receipts: ReceiptSearch,
        inputs: &LogInputs,
    ) -> Self {
        let mut checker = Self {
            cluster: decoder.cluster.clone(),
            replayer,
            start: HistoryStart::default(),
            row_start: HistoryStart::default(),
            receipts,
            proof_count: 0,
            has_orders_per_log: inputs.orders.len() > 1,
            decoder: Arc::new(decoder),
            paths: Vec::new(),
            registry: Arc::default(),
            start_proof: None,
            end_proof: None,
            is_continued: false,
            remainder: None,
        };
        checker.begin_history();
        checker
    }

    /// Makes the engine's state the start of this verification.
    fn begin_history(&mut self) {
        self.start = self.get_next_start();
        self.row_start = self.start;
        self.registry = Arc::default();
        let engine = &self.replayer.engine;
        let number = engine.get_configuration().started_number;
        // Rule M7: the state holds a firm's new key from its approval, while the previous one is still in force.
        let started_profiles = engine.iter_clients().filter_map(|profile| {
            let key = self.cluster.find_firm_key(profile.id, number)?;
            Some(ClientProfile { key, ..profile })
        });
        let profiles = started_profiles.chain(engine.iter_clients()).collect();
        self.register_clients(profiles, Sequence(0));
    }

    fn get_next_start(&self) -> HistoryStart {
        HistoryStart {
            sequence: self.replayer.engine.get_point().sequence.next(),
            position: self.replayer.engine.get_next_position(),
        }
    }

    /// Adds the clients that are new. Only the key of a firm's own client can change.
    fn register_clients(&mut self, profiles: Vec<ClientProfile>, sequence: Sequence) {
        for profile in profiles {
            if !self.registry.contains_key(&profile.id) {
                Arc::make_mut(&mut self.registry)
                    .insert(profile.id, Registration::new(profile, sequence));
            } else if profile.id == ClientId::from_firm(profile.firm) {
                let registry = Arc::make_mut(&mut self.registry);
                let entry = registry.entry(profile.id);
                entry.and_modify(|registration| registration.update_key(profile, sequence));
            }
        }
    }

    /// Returns the next batches of the history, or `None` at the end of `items`.
    pub fn replay_next(
        &mut self,
        items: &mut impl Iterator<Item = Result<SeriesItem>>,
    ) -> Result<Option<Replayed>> {
        if let Some(proven) = self.remainder.take() {
            return self.replay_proven(proven).map(Some);
        }
        for item in items {
            if let Some(replayed) = self.handle_item(item?)? {
                return Ok(Some(replayed));
            }
        }
        Ok(None)
    }

    fn handle_item(&mut self, item: SeriesItem) -> Result<Option<Replayed>> {
        match item {
            SeriesItem::File { path } => {
                self.paths.push(path);
                if self.has_orders_per_log {
                    self.replayer.reset_origin();
                }
            }
            SeriesItem::Snapshot(snapshot, proof) => {
                self.start_proof = Some(proof);
                self.replayer = Replayer::create(&self.cluster, Some(&snapshot))?;
                self.begin_history();
            }
            SeriesItem::Continuation(sequence) => {
                self.replayer.rows_after = sequence;
                self.is_continued = true;
            }
            SeriesItem::Batches(proven) => return self.replay_proven(proven).map(Some),
            SeriesItem::Break(chain_break) => return Err(self.locate_break(chain_break)),
        }
        Ok(None)
    }

    fn replay_proven(&mut self, mut proven: ProvenBatches) -> Result<Replayed> {
        let read_bytes = proven.read_bytes;
        while !self.replayer.is_recording_full()
            && let Some(batch) = proven.batches.pop_front()
        {
            let proof = proven
                .proof
                .as_ref()
                .filter(|proof| proven.batches.is_empty() && self.is_proof_credible(proof));
            let signed_digest = proof.map(|proof| proof.body.0.results_digest);
            let start = self.get_next_start();
            let results_digest = self.replay_batch(batch, signed_digest.is_some());
            if signed_digest.is_some_and(|digest| digest != results_digest) {
                let reason =
                    "the replayed results differ from those that the quorum signed".to_owned();
                return Err(self.report_defect(start.position, start.sequence, reason));
            }
            self.proof_count += u64::from(signed_digest.is_some());
        }
        if proven.batches.is_empty() {
            self.end_proof = proven.proof;
        } else {
            self.remainder = Some(proven);
        }
        Ok(Replayed {
            file_index: self.paths.len() - 1,
            read_bytes,
            registry: self.registry.clone(),
            recording: self.replayer.take_recording(&self.decoder),
        })
    }

    /// Rule M5: returns whether a correct member has signed `proof`, for the replayed state. Otherwise only a later
    /// proof makes its batches final.
    fn is_proof_credible(&self, proof: &CommitProof) -> bool {
        let state = self.replayer.engine.get_configuration();
        // Evicted keys can also sign another chain of configurations. The state can be one approved member change ahead.
        let is_chain_replayed = || {
            self.cluster
                .get_membership(state.started_number)
                .is_some_and(|membership| {
                    let pairs = membership.entries.iter().zip(&state.firms);
                    let changed_count = pairs
                        .filter(|(member_entry, firm)| {
                            member_entry.member != firm.member_entry.member
                        })
                        .count();
                    changed_count as u64 <= state.number - state.started_number
                })
        };
        proof.body.0.view.get_configuration_number() >= state.started_number
            && proof.has_correct_signer(&self.cluster)
            && is_chain_replayed()
    }

    /// Fails if evicted keys can have forged the last batches. Call it after all logs have added their configurations.
    pub fn check_end_proof(&self, directory: Option<&ClusterDirectory>) -> Result<()> {
        let is_final = |proof: &CommitProof| {
            proof.has_only_current_signers(&self.cluster)
                || directory.is_some_and(|root| is_proof_confirmed(&self.cluster, root, proof))
        };
        if self
            .end_proof
            .as_ref()
            .is_some_and(|proof| !(self.is_proof_credible(proof) && is_final(proof)))
        {
            let reason = format!(
                "its last batch {} is signed by a configuration that has ended, whose evicted keys can sign any \
                 history; add the later logs",
                self.replayer.engine.get_point().sequence
            );
            let path = self.paths.last().expect("a file precedes its batches");
            return Err(AuditError::from_invalid_file(LOG_KIND, path, reason));
        }
        Ok(())
    }

    /// Like [`Self::check_end_proof`], for the first state.
    pub fn check_start_proof(&self) -> Result<()> {
        if self
            .start_proof
            .as_ref()
            .is_some_and(|proof| !proof.has_correct_signer(&self.cluster))
        {
            let reason = format!(
                "evicted keys can have forged its checkpoint before batch {}; add the earlier logs, or --state",
                self.start.sequence
            );
            return Err(AuditError::from_invalid_file(
                LOG_KIND,
                &self.paths[0],
                reason,
            ));
        }
        Ok(())
    }

    /// Executes `batch`. The digest of its results is meaningful only if `needs_results_digest`.
    fn replay_batch(&mut self, batch: Arc<Batch>, needs_results_digest: bool) -> Digest {
        let sequence = batch.get_sequence();
        let has_receipt = self.receipts.has_receipt(sequence);
        let needs_requests = self.receipts.needs_requests();
        let mut observe = |outcome: &RequestOutcome<'_>| self.receipts.observe_request(outcome);
        let observer = needs_requests.then_some::<Observer<'_>>(&mut observe);
        let execution = self.replayer.replay_batch(
            batch.clone(),
            needs_results_digest || has_receipt,
            observer,
        );
        self.receipts
            .observe_batch(&batch, execution.results_digest);

        self.register_clients(execution.changed_clients, sequence);
        if sequence == self.replayer.rows_after {
            self.row_start = self.get_next_start();
        }
        execution.results_digest
    }

    /// Replays the unproven batches up to the break, to find its position. A client's signature may narrow it to one
    /// envelope. The engine is unusable afterwards.
    fn locate_break(&mut self, chain_break: ChainBreak) -> AuditError {
        let mut start = self.get_next_start();
        let proven_position = start.position;
        for (index, batch) in chain_break
            .batches
            .into_iter()
            .enumerate()
            .take(chain_break.index + 1)
        {
            if batch.parent == self.replayer.engine.get_point() {
                self.replay_batch(batch, false);
                if index < chain_break.index {
                    start = self.get_next_start();
                }
            }
        }

        let mut reason = chain_break.reason;
        let recording = self.replayer.take_recording(&self.decoder);
        let invalid_envelopes = find_invalid_envelopes(&self.cluster, &self.registry, &recording);
        // An earlier invalid envelope may be part of the true history, so the one nearest to the break is named.
        let unsigned = invalid_envelopes
            .iter()
            .rfind(|envelope| envelope.fault != EnvelopeFault::Malformed);
        if let Some(envelope) = unsigned {
            start.position = envelope.positions.start;
            start.sequence = envelope.sequence;
            reason = format!(
                "an envelope is altered: client {} did not sign it",
                envelope.client
            );
        }
        reason += &format!(". Commit proofs cover the positions below {proven_position}");
        self.report_defect(start.position, start.sequence, reason)
    }

    fn report_defect(&self, position: Position, sequence: Sequence, reason: String) -> AuditError {
        AuditError::Defect(Defect {
            path: self
                .paths
                .last()
                .expect("a file precedes its batches")
                .clone(),
            position,
            sequence,
            reason,
        })
    }
}
