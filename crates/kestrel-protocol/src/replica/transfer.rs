//! State transfer: fetching a stable checkpoint from several peers, one verified chunk at a time (rule K3).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::{Rejection, Replica, send_now};
use crate::checkpoint::{StableCheckpoint, compute_chunk_digest};
use crate::engine::Engine;
use crate::environment::{Environment, Event, LedgerTask, Recipient};
use crate::ids::{ReplicaId, Sequence};
use crate::message::peer::PeerMessage;
use crate::state_machine::{Mode, StateMachine};

/// A chunk may take this many fetch timeouts.
const CHUNK_TIMEOUT_FACTOR: u32 = 10;

#[derive(Default)]
struct Source {
    requested_index: Option<u32>,
    /// When the request expires or, without one, when the peer may be asked again.
    ready_at: Duration,
}

pub(super) struct Transfer {
    checkpoint: Arc<StableCheckpoint>,
    snapshot: Vec<u8>,
    missing_indexes: BTreeSet<u32>,
    sources: BTreeMap<ReplicaId, Source>,
    progressed_at: Duration,
}

impl Transfer {
    fn get_sequence(&self) -> Sequence {
        self.checkpoint.manifest.point.sequence
    }

    /// Prefers a chunk that no peer has been asked for. The last ones are asked of several, so that a silent peer
    /// does not delay the end.
    fn choose_index(&self) -> Option<u32> {
        let is_requested = |index: &u32| {
            self.sources
                .values()
                .any(|source| source.requested_index == Some(*index))
        };
        self.missing_indexes
            .iter()
            .find(|index| !is_requested(index))
            .or(self.missing_indexes.first())
            .copied()
    }
}

impl<S: StateMachine> Replica<S> {
    pub(super) fn get_chunk_timeout(&self) -> Duration {
        CHUNK_TIMEOUT_FACTOR * (self.timing.fetch_timeout + 4 * self.peers.get_round_trip())
    }

    pub(super) fn handle_checkpoint_offer(
        &mut self,
        sender: ReplicaId,
        checkpoint: Arc<StableCheckpoint>,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        let (now, manifest) = (self.now.monotonic, &checkpoint.manifest);
        let sequence = manifest.point.sequence;
        // A transfer stalls if the peers have removed its checkpoint before the first request, or have restarted.
        let is_current_better = |current: &Transfer| {
            sequence == current.get_sequence()
                || now < current.progressed_at + self.get_chunk_timeout()
        };
        if sequence <= self.chain.get_final_point().sequence
            || now < self.fetcher.prefers_log_until
            || self.transfer.as_ref().is_some_and(is_current_better)
        {
            return Ok(());
        }
        self.peers.charge(sender, now, 0)?;
        if manifest.to_vote() != checkpoint.proof.body || !checkpoint.proof.is_valid(&self.cluster)
        {
            return Err(Rejection::InvalidSignature);
        }
        self.transfer = Some(Transfer {
            snapshot: vec![0; manifest.snapshot_bytes as usize],
            missing_indexes: (0..manifest.chunk_digests.len() as u32).collect(),
            sources: self
                .peers
                .iter_others()
                .map(|(id, _)| (id, Source::default()))
                .collect(),
            progressed_at: now,
            checkpoint,
        });
        environment.report_event(Event::StateTransferStarted(sequence));
        Ok(())
    }

    pub(super) fn poll_transfer(&mut self, environment: &mut dyn Environment) {
        let final_sequence = self.chain.get_final_point().sequence;
        let Some(mut transfer) = self
            .transfer
            .take()
            .filter(|it| it.get_sequence() > final_sequence)
        else {
            return;
        };
        let (now, sequence) = (self.now.monotonic, transfer.get_sequence());
        for (id, _) in self
            .peers
            .iter_others()
            .filter(|(_, peer)| peer.is_connected)
        {
            if now >= transfer.sources[&id].ready_at
                && let Some(index) = transfer.choose_index()
            {
                transfer.sources.insert(
                    id,
                    Source {
                        requested_index: Some(index),
                        ready_at: now + self.get_chunk_timeout(),
                    },
                );
                send_now(
                    Recipient::Replica(id),
                    PeerMessage::ChunkRequest { sequence, index },
                    environment,
                );
            }
        }
        self.transfer = Some(transfer);
    }

    pub(super) fn handle_chunk(
        &mut self,
        sender: ReplicaId,
        sequence: Sequence,
        index: u32,
        data: &[u8],
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        let now = self.now.monotonic;
        let Some(transfer) = self
            .transfer
            .as_mut()
            .filter(|it| it.get_sequence() == sequence)
        else {
            return Ok(());
        };
        let expected_digest = transfer
            .checkpoint
            .manifest
            .chunk_digests
            .get(index as usize);
        if expected_digest != Some(&compute_chunk_digest(data)) {
            transfer.sources.insert(
                sender,
                Source {
                    requested_index: None,
                    ready_at: now + self.timing.retransmit_interval,
                },
            );
            return if data.is_empty() {
                Ok(())
            } else {
                Err(Rejection::Malformed)
            };
        }
        transfer.sources.insert(sender, Source::default());
        if transfer.missing_indexes.remove(&index) {
            let offset = index as usize * self.cluster.get_limits().checkpoint_chunk_bytes;
            let range = transfer
                .snapshot
                .get_mut(offset..offset + data.len())
                .ok_or(Rejection::Malformed)?;
            range.copy_from_slice(data);
            transfer.progressed_at = now;
        }
        if let Some(complete) = self
            .transfer
            .take_if(|transfer| transfer.missing_indexes.is_empty())
        {
            self.install_checkpoint(complete, environment);
        }
        Ok(())
    }

    fn install_checkpoint(&mut self, transfer: Transfer, environment: &mut dyn Environment) {
        let sequence = transfer.get_sequence();
        if sequence <= self.chain.get_final_point().sequence {
            return;
        }
        let Transfer {
            checkpoint,
            snapshot,
            ..
        } = transfer;
        let restored = Engine::restore(Arc::clone(&self.cluster), &snapshot, Mode::Speculative);
        let Some(engine) = restored
            .ok()
            .filter(|engine| engine.get_point() == checkpoint.manifest.point)
        else {
            return self.report_divergence(sequence, environment);
        };
        self.publish_clients(engine.iter_clients());
        self.chain.install(engine);
        self.discard_final_messages();
        self.current.uncertified_votes.clear();
        self.watcher.reset_view();
        self.fetcher.prefers_log_until = self.now.monotonic + self.get_chunk_timeout();
        self.checkpoints.set_stable(Arc::clone(&checkpoint));
        environment.submit_ledger_task(LedgerTask::Install {
            checkpoint,
            snapshot,
        });
        environment.report_event(Event::StateTransferFinished(sequence));
    }

    pub(super) fn describe_transfer_wait(&self) -> Option<String> {
        let transfer = self.transfer.as_ref()?;
        let (missing_count, chunk_count) = (
            transfer.missing_indexes.len(),
            transfer.checkpoint.manifest.chunk_digests.len(),
        );
        Some(format!(
            "{missing_count} of {chunk_count} chunks of the checkpoint at sequence {}",
            transfer.get_sequence()
        ))
    }
}
