//! Fetching missing batches and proofs from peers (rule O8). `serve` is the other side.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::chain::PathError;
use super::peers::Peer;
use super::{Rejection, Replica, send_now};
use crate::batch::{FinalRun, HistoryPoint};
use crate::environment::{Environment, Event, Recipient};
use crate::ids::{ReplicaId, Sequence};
use crate::message::consensus::CommitProof;
use crate::message::peer::{HISTORY_BYTES_TARGET, History, PeerMessage, Progress};
use crate::state_machine::StateMachine;

#[derive(Default)]
pub(super) struct Fetcher {
    /// When to ask the next peer. `None` while nothing is missing.
    fetch_at: Option<Duration>,
    /// The executed sequence when `fetch_at` was set. Progress past it means that no fetch is needed yet.
    executed_sequence: Sequence,
    /// The peer that was asked last, and whether its answer is outstanding.
    peer: ReplicaId,
    is_outstanding: bool,
    /// Set by a state transfer, and extended while runs keep arriving. Transferring each newer checkpoint in turn
    /// would never end if a transfer takes longer than the checkpoint interval.
    pub prefers_log_until: Duration,
}

impl Fetcher {
    pub fn get_deadline(&self) -> Option<Duration> {
        self.fetch_at
    }
}

impl<S: StateMachine> Replica<S> {
    /// Returns the missing batches that a signature or this replica's own log names, most useful first.
    fn find_missing_points(&self) -> Vec<HistoryPoint> {
        let final_point = self.chain.get_final_point();
        // A lying primary could otherwise have this replica follow an invented chain without end.
        let order_limit = self.durable.tip.sequence.max(final_point.sequence).0
            + 2 * self.cluster.get_limits().speculation_window;
        let targets = [
            self.current
                .start_base
                .filter(|_| self.is_confirmation_pending()),
            self.current
                .pending_certificate
                .as_ref()
                .map(|certificate| certificate.body.0.point),
            self.pending_proof.as_ref().map(|proof| proof.body.0.point),
            self.is_voted_chain_unexecuted().then_some(self.durable.tip),
            self.find_next_order()
                .filter(|point| point.sequence.0 <= order_limit && self.can_vote(0)),
        ];
        let find_missing = |target| match self.chain.find_path(final_point, target) {
            Err(PathError::Missing(point)) => Some(point),
            _ => None,
        };
        targets
            .into_iter()
            .flatten()
            .filter_map(find_missing)
            .collect()
    }

    /// Returns whether `peer` was, one heartbeat ago, ahead of where this replica is now.
    fn is_peer_ahead(&self, peer: &Peer) -> bool {
        let (claimed, certified) = (
            &peer.previous_heartbeat,
            self.durable.get_certified().get_rank(),
        );
        let can_use_certificate = (claimed.certificate_rank.view == self.get_view()
            || self.durable.is_fenced)
            && !(self.current.is_halted && self.is_active());
        claimed.view > self.get_view()
            || claimed.final_sequence > self.chain.get_final_point().sequence
            || (can_use_certificate && claimed.certificate_rank > certified)
            || self.checkpoints.needs_proof_at(claimed.stable_sequence)
    }

    pub(super) fn poll_fetch(&mut self, environment: &mut dyn Environment) {
        let now = self.now.monotonic;
        let missing = self.find_missing_points();
        let has_unheld_quorum = self
            .current
            .votes
            .get_highest_candidate()
            .is_some_and(|vote| !self.chain.holds(&vote.0.point));
        let is_anyone_useful = !missing.is_empty() || has_unheld_quorum;
        let is_useful = |(id, peer): &(ReplicaId, &Peer)| {
            (is_anyone_useful || self.is_peer_ahead(peer))
                && self
                    .peers
                    .is_reachable(*id, now, self.get_silence_timeout())
        };
        let sources = self.peers.iter_others().filter(is_useful);
        // Taking the peers in turn limits a liar to one timeout per round.
        let Some((source, _)) = sources.min_by_key(|(id, _)| (*id <= self.fetcher.peer, *id))
        else {
            (self.fetcher.fetch_at, self.fetcher.is_outstanding) = (None, false);
            return;
        };
        let executed_sequence = self.chain.get_executed_point().sequence;
        let has_progressed =
            std::mem::replace(&mut self.fetcher.executed_sequence, executed_sequence)
                != executed_sequence;
        if self.fetcher.fetch_at.is_none() || (has_progressed && !self.fetcher.is_outstanding) {
            // In a running view the batch is usually still on its way from the primary.
            let delay = if self.is_active() {
                self.timing.fetch_delay + self.peers.get_round_trip()
            } else {
                Duration::ZERO
            };
            self.fetcher.fetch_at = Some(now + delay);
        }
        if self
            .fetcher
            .fetch_at
            .is_some_and(|fetch_at| now >= fetch_at)
        {
            let mut timeout = self.timing.fetch_timeout + 4 * self.peers.get_round_trip();
            if self.transfer.is_some() {
                timeout *= 4;
            }
            self.fetcher = Fetcher {
                fetch_at: Some(now + timeout),
                peer: source,
                is_outstanding: true,
                ..self.fetcher
            };
            let request = PeerMessage::Fetch {
                final_sequence: self.chain.get_final_point().sequence,
                target: missing.first().copied(),
                prefers_log: now < self.fetcher.prefers_log_until,
            };
            send_now(Recipient::Replica(source), request, environment);
        }
    }

    pub(super) fn handle_history(
        &mut self,
        sender: ReplicaId,
        history: History,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        if environment.is_congested() {
            return Err(Rejection::QueueFull);
        }
        let previous = (
            self.chain.get_final_point(),
            self.chain.get_unstored_bytes(),
        );
        self.limit_unstored_batches();
        self.handle_progress(history.progress, environment)?;
        let proofs = self.insert_final_runs(&history.runs, environment)?;
        let mut missing = BTreeSet::from_iter(self.find_missing_points());
        let mut batch_count = 0;
        for batch in history.batches {
            if missing.contains(&batch.get_point()) && self.is_within_size_limit(&batch) {
                missing.insert(batch.parent);
                self.chain.insert(batch);
                batch_count += 1;
            }
        }
        if batch_count > 0 || !proofs.is_empty() {
            environment.report_event(Event::FetchedBatches { batch_count });
        }
        if !proofs.is_empty() && self.now.monotonic < self.fetcher.prefers_log_until {
            self.fetcher.prefers_log_until = self.now.monotonic + self.get_chunk_timeout();
        }
        let is_useful = previous
            != (
                self.chain.get_final_point(),
                self.chain.get_unstored_bytes(),
            )
            || !proofs.is_empty();
        self.vote_on_held_batches(environment);
        for proof in proofs {
            self.finalize_history(proof, environment);
        }
        self.advance(environment);
        if sender == self.fetcher.peer && self.fetcher.is_outstanding && self.transfer.is_none() {
            let delay = if is_useful {
                Duration::ZERO
            } else {
                self.timing.fetch_delay
            };
            self.fetcher.fetch_at = Some(self.now.monotonic + delay);
            self.fetcher.executed_sequence = self.chain.get_executed_point().sequence;
            self.fetcher.is_outstanding = false;
        }
        Ok(())
    }

    pub(super) fn handle_progress(
        &mut self,
        progress: Progress,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        if let Some(certificate) = progress.timeout_certificate {
            self.handle_timeout_certificate(certificate, environment)?;
        }
        if let Some(certificate) = progress.certificate {
            self.handle_certificate(certificate, environment)?;
        }
        if let Some(proof) = progress.commit_proof {
            self.handle_commit_proof(proof, environment)?;
        }
        progress.checkpoint_proof.map_or(Ok(()), |proof| {
            self.handle_checkpoint_proof(proof, environment)
        })
    }

    /// Adds the runs that extend the final history to the tree, and returns the proofs to finalize them with.
    /// The hash chain links the runs, so only one proof per `HISTORY_BYTES_TARGET` is verified.
    fn insert_final_runs(
        &mut self,
        runs: &[Arc<FinalRun>],
        environment: &mut dyn Environment,
    ) -> Result<Vec<CommitProof>, Rejection> {
        let final_sequence = self.chain.get_final_point().sequence;
        let mut runs = runs
            .iter()
            .skip_while(|run| run.get_last_sequence() <= final_sequence)
            .peekable();
        let (mut point, mut proofs) = (self.chain.get_final_point(), Vec::new());
        let (mut group, mut group_bytes) = (Vec::new(), 0);
        while let Some(run) = runs.next() {
            for batch in run
                .batches
                .iter()
                .filter(|batch| batch.get_sequence() > final_sequence)
            {
                if batch.parent != point {
                    return Err(Rejection::Malformed);
                }
                point = batch.get_point();
                group.push(batch);
            }
            group_bytes += run.get_size();
            if runs
                .peek()
                .is_none_or(|next| group_bytes + next.get_size() > HISTORY_BYTES_TARGET)
            {
                if run.proof.body.0.point != point || group.is_empty() {
                    return Err(Rejection::Malformed);
                }
                self.verify_commit_proof(&run.proof, environment)?;
                group
                    .drain(..)
                    .for_each(|batch| self.chain.insert(Arc::clone(batch)));
                group_bytes = 0;
                proofs.push(run.proof.clone());
            }
        }
        Ok(proofs)
    }
}
