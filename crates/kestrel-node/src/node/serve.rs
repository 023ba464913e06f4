//! Answering a lagging peer, within that peer's budget.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;

use super::consensus::Consensus;
use super::outbox::Target;
use super::{Node, Rejection};
use crate::effect::LedgerTask;
use kestrel_protocol::batch::{HistoryPoint, is_within_run_limits};
use kestrel_protocol::ids::{ReplicaId, Sequence, View};
use kestrel_protocol::message::peer::{HISTORY_BYTES_TARGET, History, PeerMessage, Progress};

impl Node {
    /// Returns this replica's highest proofs.
    pub(super) fn get_progress(&self) -> Progress {
        let durable = self.consensus.get_durable_state();
        let certificate = &durable.report.certificate;
        let latest_run = self.consensus.get_chain().get_recent_runs().get_latest();
        Progress {
            timeout_certificate: durable.timeout_certificate.clone(),
            certificate: (!certificate.signatures.is_empty()).then(|| certificate.clone()),
            commit_proof: latest_run.map(|run| run.proof.clone()),
            checkpoint_proof: self
                .checkpoints
                .get_stable()
                .map(|stable| stable.proof.clone()),
        }
    }

    pub(super) fn handle_fetch(
        &mut self,
        sender: ReplicaId,
        final_sequence: Sequence,
        target: Option<HistoryPoint>,
        prefers_log: bool,
    ) -> Result<(), Rejection> {
        let now = self.outbox.now.monotonic;
        self.peers.charge_request(sender, now)?;
        let progress = self.get_progress();
        let first_sequence = final_sequence.next();

        let recent_runs = self.consensus.get_chain().get_recent_runs();
        let oldest_held = recent_runs.get_first_sequence();
        // Rule M5: the sender would refuse such a run, so it needs the checkpoint.
        let cluster = &self.identity.cluster;
        let first_view = View::from_configuration(cluster.get_configuration_number());
        let has_superseded_run = (recent_runs.iter_after(final_sequence))
            .take_while(|run| run.proof.body.0.view < first_view)
            .any(|run| !run.proof.has_correct_signer(cluster));
        if first_sequence >= oldest_held.unwrap_or(self.consensus.get_final_sequence().next())
            && !has_superseded_run
        {
            let mut history = History {
                progress,
                ..History::default()
            };
            let byte_count = fill_history(&self.consensus, &mut history, final_sequence, target);
            self.peers.charge_answer(sender, now, byte_count);
            self.outbox
                .send(Target::One(sender), PeerMessage::History(Box::new(history)));
        } else if let Some(stable) = self.checkpoints.get_stable()
            && first_sequence <= stable.manifest.point.sequence
            && !prefers_log
        {
            let offer = PeerMessage::CheckpointOffer {
                checkpoint: Arc::clone(stable),
                progress: Box::new(progress),
            };
            self.outbox.send(Target::One(sender), offer);
        } else if self.has_capacity_for_peer_tasks() {
            self.peers.charge_answer(sender, now, HISTORY_BYTES_TARGET);
            let task = LedgerTask::SendHistory {
                peer: sender,
                first_sequence,
                progress: Box::new(progress),
            };
            self.outbox.submit_ledger_task(task);
        }
        Ok(())
    }

    /// Half of the ledger's queue is reserved for this replica's own work.
    fn has_capacity_for_peer_tasks(&self) -> bool {
        self.outbox.get_ledger_bytes() < self.capacity.ledger_bytes_max / 2
    }

    /// Passes on a message about checkpoint files or the archive.
    pub(super) fn pass_to_ledger(
        &mut self,
        peer: ReplicaId,
        message: PeerMessage,
    ) -> Result<(), Rejection> {
        let now = self.outbox.now.monotonic;
        let result = if self.has_capacity_for_peer_tasks() {
            self.peers.charge_request(peer, now)
        } else {
            Err(Rejection::QueueFull)
        };
        if result.is_err() {
            if let PeerMessage::ChunkRequest { sequence, index } = message {
                self.outbox.send(
                    Target::One(peer),
                    PeerMessage::Chunk {
                        sequence,
                        index,
                        data: Bytes::new(),
                    },
                );
            }
            return result;
        }

        let answer_bytes = match message {
            PeerMessage::ChunkRequest { .. } | PeerMessage::BaseChunkRequest { .. } => {
                self.identity.cluster.get_limits().checkpoint_chunk_bytes
            }
            PeerMessage::BackfillRequest { .. } => HISTORY_BYTES_TARGET,
            _ => 0,
        };
        self.peers.charge_answer(peer, now, answer_bytes);
        self.outbox.submit_ledger_task(LedgerTask::HandleMessage {
            peer,
            message: Box::new(message),
        });
        Ok(())
    }
}

/// Adds the runs after `final_sequence`, then the batches up to `target` and up to the own certificate, until the
/// message is full. Returns their size.
fn fill_history(
    consensus: &Consensus,
    history: &mut History,
    final_sequence: Sequence,
    target: Option<HistoryPoint>,
) -> usize {
    let mut byte_count = 0;
    let mut reserve_bytes = |size: usize| {
        let fits = byte_count == 0 || byte_count + size <= HISTORY_BYTES_TARGET;
        byte_count += size;
        fits
    };

    let chain = consensus.get_chain();
    let later_runs = chain.get_recent_runs().iter_after(final_sequence);
    history.runs.extend(
        later_runs
            .take_while(|run| reserve_bytes(run.get_size()) && is_within_run_limits(&run.batches))
            .cloned(),
    );

    let mut added_points = BTreeSet::new();
    for mut point in target.into_iter().chain([consensus.get_certified().point]) {
        while point.sequence > final_sequence
            && let Some(batch) = chain.get_tree().get_batch(&point)
            && added_points.insert(point)
            && reserve_bytes(batch.get_size())
        {
            history.batches.push(Arc::clone(batch));
            point = batch.parent;
        }
    }
    byte_count
}
