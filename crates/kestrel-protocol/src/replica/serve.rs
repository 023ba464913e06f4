//! Answering a lagging peer, within that peer's budget.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;

use super::{Rejection, Replica, send_now};
use crate::batch::HistoryPoint;
use crate::environment::{Environment, LedgerTask, Recipient};
use crate::ids::{ReplicaId, Sequence};
use crate::message::peer::{HISTORY_BYTES_TARGET, History, PeerMessage, Progress};
use crate::state_machine::StateMachine;

impl<S: StateMachine> Replica<S> {
    /// Returns this replica's highest proofs. They hold no signature of its own that is not durable.
    pub(super) fn get_progress(&self) -> Progress {
        let certificate = &self.durable.report.certificate;
        Progress {
            timeout_certificate: self.durable.timeout_certificate.clone(),
            certificate: (!certificate.signatures.is_empty()).then(|| certificate.clone()),
            commit_proof: self
                .chain
                .get_recent_runs()
                .get_latest()
                .map(|run| run.proof.clone()),
            checkpoint_proof: self
                .checkpoints
                .stable
                .as_ref()
                .map(|stable| stable.proof.clone()),
        }
    }

    pub(super) fn handle_fetch(
        &mut self,
        sender: ReplicaId,
        final_sequence: Sequence,
        target: Option<HistoryPoint>,
        prefers_log: bool,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        self.peers.charge(sender, self.now.monotonic, 0)?;
        let (progress, first_sequence) = (self.get_progress(), final_sequence.next());
        let oldest_held = self
            .chain
            .get_recent_runs()
            .get_first_sequence()
            .unwrap_or(self.chain.get_final_point().sequence.next());
        let mut history = History {
            progress,
            ..History::default()
        };
        if first_sequence >= oldest_held {
            let byte_count = self.fill_history(&mut history, final_sequence, target);
            self.peers.charge_bytes(sender, byte_count);
        } else if let Some(stable) = &self.checkpoints.stable
            && first_sequence <= stable.manifest.point.sequence
            && !prefers_log
        {
            send_now(
                Recipient::Replica(sender),
                PeerMessage::CheckpointOffer(Arc::clone(stable)),
                environment,
            );
        } else {
            self.peers.charge_bytes(sender, HISTORY_BYTES_TARGET);
            let progress = Box::new(history.progress);
            environment.submit_ledger_task(LedgerTask::SendHistory {
                peer: sender,
                first_sequence,
                progress,
            });
            return Ok(());
        }
        send_now(
            Recipient::Replica(sender),
            PeerMessage::History(Box::new(history)),
            environment,
        );
        Ok(())
    }

    /// Adds the runs after `final_sequence`, then the batches up to `target` and up to the own certificate, until the
    /// message is full. Returns their size.
    fn fill_history(
        &self,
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
        let later_runs = self.chain.get_recent_runs().iter_after(final_sequence);
        history.runs.extend(
            later_runs
                .take_while(|run| reserve_bytes(run.get_size()))
                .cloned(),
        );
        let mut added = BTreeSet::new();
        for mut point in target
            .into_iter()
            .chain([self.durable.get_certified().point])
        {
            while point.sequence > final_sequence
                && let Some(batch) = self.chain.get_batch(&point)
                && added.insert(point)
                && reserve_bytes(batch.get_size())
            {
                history.batches.push(Arc::clone(batch));
                point = batch.parent;
            }
        }
        byte_count
    }

    /// Passes on a message about checkpoint files or the archive.
    pub(super) fn pass_to_ledger(
        &mut self,
        peer: ReplicaId,
        message: PeerMessage,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        let byte_count = match message {
            PeerMessage::ChunkRequest { .. } => self.cluster.get_limits().checkpoint_chunk_bytes,
            PeerMessage::BackfillRequest { .. } => HISTORY_BYTES_TARGET,
            _ => 0,
        };
        let result = self.peers.charge(peer, self.now.monotonic, byte_count);
        if result.is_ok() {
            environment.submit_ledger_task(LedgerTask::HandleMessage {
                peer,
                message: Box::new(message),
            });
        } else if let PeerMessage::ChunkRequest { sequence, index } = message {
            send_now(
                Recipient::Replica(peer),
                PeerMessage::Chunk {
                    sequence,
                    index,
                    data: Bytes::new(),
                },
                environment,
            );
        }
        result
    }
}
