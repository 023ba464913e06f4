//! Checks the sender of each peer message, and routes it to the part of the node that it is for.

use std::sync::Arc;
use std::time::Duration;

use super::mempool::Task;
use super::outbox::Target;
use super::proposer::Forward;
use super::transfer::{Offer, Transfer};
use super::{Node, Rejection};
use kestrel_protocol::checkpoint::StableCheckpoint;
use kestrel_protocol::client::ReplicaSet;
use kestrel_protocol::ids::{ClientId, ReplicaId, View};
use kestrel_protocol::message::consensus::{LocalCommit, ProposalHeader, ViewChange, Vote};
use kestrel_protocol::message::peer::{
    History, INVALID_MAC_CLIENT_COUNT_MAX, LatestMessages, PeerMessage, Progress, StartupAnswer,
};
use kestrel_protocol::signed::Signed;

fn check_signer<T>(sender: ReplicaId, message: &Signed<T>) -> Result<(), Rejection> {
    if message.signer == sender {
        Ok(())
    } else {
        Err(Rejection::WrongSender)
    }
}

impl Node {
    /// Handles a message from the authenticated replica `sender`. The driver read it at the monotonic time
    /// `received_at`, which only traces use.
    pub fn handle_peer_message(
        &mut self,
        sender: ReplicaId,
        message: PeerMessage,
        received_at: Duration,
    ) -> Result<(), Rejection> {
        let now = self.outbox.now.monotonic;
        self.peers.admit_message(sender, now)?;

        let result = self.dispatch_message(sender, message, received_at);
        if result == Err(Rejection::InvalidSignature) {
            // No correct replica sends one, and each costs a verification.
            self.peers
                .mute_peer(sender, now + self.timing.mute_duration);
        }
        self.handle_notices();
        result
    }

    fn dispatch_message(
        &mut self,
        sender: ReplicaId,
        message: PeerMessage,
        received_at: Duration,
    ) -> Result<(), Rejection> {
        let outbox = &mut self.outbox;
        match message {
            PeerMessage::Heartbeat(heartbeat) => {
                (self.consensus).note_peer_clock(sender, heartbeat.wall_time, outbox.now.monotonic);
                self.peers.note_heartbeat(sender, heartbeat, outbox.now)
            }
            PeerMessage::StartupQuery { nonce } => self.handle_startup_query(sender, nonce)?,
            PeerMessage::StartupAnswer(answer) => self.handle_startup_answer(sender, *answer)?,
            PeerMessage::Configuration(proof) => self.handle_configuration_proof(&proof)?,
            // Rule R1: adopting a view or a certificate now would raise the marks that the answers are checked against.
            _ if !self.startup.is_answered() => return Err(Rejection::Starting),

            PeerMessage::Proposal(proposal) => {
                self.consensus
                    .handle_proposal(sender, proposal, received_at, outbox)?;
            }
            // Rule O11: the links handle these.
            PeerMessage::CompactProposal(_) | PeerMessage::MissingCopies(_) => {
                return Err(Rejection::Unsolicited);
            }
            PeerMessage::ProposalHeader(header) => self.handle_proposal_header(sender, header)?,
            PeerMessage::Vote(vote) => self.handle_vote(sender, vote)?,
            PeerMessage::Stored(stored) => {
                self.check_statement(sender, &stored, stored.body.view)?;
                self.peers.note_stored(stored);
                let notices = self.peers.iter_stored().flatten();
                self.consensus
                    .apply_stored_history(notices, &mut self.outbox);
            }
            PeerMessage::LocalCommit(local_commit) => {
                self.handle_local_commit(sender, local_commit)?
            }
            PeerMessage::Forward {
                submission,
                checked_sequence,
            } => self.handle_forward(Forward {
                sender,
                submission: *submission,
                checked_sequence,
                deferral_timeout: 2 * self.timing.progress_timeout,
            })?,

            PeerMessage::InvalidMacs(envelope_counts) => {
                self.handle_invalid_macs(sender, envelope_counts)?
            }

            PeerMessage::ConfigurationVote(vote) => {
                check_signer(sender, &vote)?;
                self.handle_configuration_vote(vote);
            }
            PeerMessage::Equivocation(evidence) => {
                self.consensus.handle_equivocation(*evidence, outbox)?
            }
            PeerMessage::Timeout { timeout, previous } => {
                check_signer(sender, &timeout)?;
                if let Some(certificate) = previous {
                    self.consensus
                        .handle_timeout_certificate(certificate, outbox)?;
                    self.handle_notices();
                }
                self.consensus.handle_timeout(timeout, &mut self.outbox)?;
            }
            PeerMessage::TimeoutCertificate(certificate) => self
                .consensus
                .handle_timeout_certificate(certificate, outbox)?,
            PeerMessage::ViewChange(view_change) => self.handle_report(sender, *view_change)?,
            PeerMessage::NewView(new_view) => {
                self.consensus.handle_new_view(sender, &new_view, outbox)?
            }

            message => self.dispatch_catch_up_message(sender, message)?,
        }
        Ok(())
    }

    fn dispatch_catch_up_message(
        &mut self,
        sender: ReplicaId,
        message: PeerMessage,
    ) -> Result<(), Rejection> {
        match message {
            PeerMessage::Fetch {
                final_sequence,
                target,
                prefers_log,
            } => self.handle_fetch(sender, final_sequence, target, prefers_log),
            PeerMessage::History(history) => self.handle_history(sender, *history),
            PeerMessage::CheckpointVote(vote) => {
                check_signer(sender, &vote)?;
                self.checkpoints
                    .handle_vote(vote, &mut self.consensus, &mut self.outbox);
                Ok(())
            }
            PeerMessage::CheckpointOffer {
                checkpoint,
                progress,
            } => self.handle_checkpoint_offer(sender, checkpoint, *progress),
            PeerMessage::Chunk {
                sequence,
                index,
                data,
            } => {
                let (now, retry_interval) =
                    (self.outbox.now.monotonic, self.timing.retransmit_interval);
                let download = self
                    .transfer
                    .as_mut()
                    .map(|transfer| &mut transfer.download);
                download
                    .filter(|download| download.get_sequence() == sequence)
                    .ok_or(Rejection::Unsolicited)?
                    .handle_chunk(sender, index, &data, now, retry_interval)
            }
            message => self.pass_to_ledger(sender, message),
        }
    }

    /// Guards the messages that are kept for startup answers (rule R1). One of a view that may never begin would hide
    /// its signer's later messages, and would restart that replica's rejoin for ever once it is repaired.
    fn check_statement<T>(
        &self,
        sender: ReplicaId,
        message: &Signed<T>,
        view: View,
    ) -> Result<(), Rejection> {
        check_signer(sender, message)?;
        if view <= self.consensus.get_view().next() {
            Ok(())
        } else {
            self.consensus.check_view(view)
        }
    }

    fn handle_local_commit(
        &mut self,
        sender: ReplicaId,
        local_commit: Signed<LocalCommit>,
    ) -> Result<(), Rejection> {
        self.check_statement(sender, &local_commit, local_commit.body.0.view)?;
        self.peers.note_local_commit(local_commit);
        self.consensus.handle_local_commit(local_commit)?;

        let get_latest = |id| Some(self.peers.get_peer(id).latest.local_commit?.body);
        let latest = self.identity.cluster.iter_replicas().filter_map(get_latest);
        self.consensus
            .apply_committed_history(latest, &mut self.outbox);
        Ok(())
    }

    fn handle_vote(&mut self, sender: ReplicaId, vote: Signed<Vote>) -> Result<(), Rejection> {
        self.check_statement(sender, &vote, vote.body.0.view)?;
        self.peers.note_vote(vote);
        self.consensus.handle_vote(vote)?;

        // Rule O7: the voter compares this replica's header with its own.
        if let Some(header) = self.consensus.find_differing_header(&vote.body.0) {
            self.peers
                .charge_request(sender, self.outbox.now.monotonic)?;
            self.outbox
                .send(Target::One(sender), PeerMessage::ProposalHeader(header));
        }
        Ok(())
    }

    /// Handles the primary's repetition of its latest header, or a backup's answer to a vote that differs from its own.
    fn handle_proposal_header(
        &mut self,
        sender: ReplicaId,
        header: Signed<ProposalHeader>,
    ) -> Result<(), Rejection> {
        if sender == self.consensus.get_primary() {
            return self
                .consensus
                .handle_repeated_header(sender, header, &mut self.outbox);
        }

        self.consensus.check_view(header.body.view)?;
        let Some(held) = self.consensus.find_conflicting_header(&header.body) else {
            return Ok(());
        };
        self.peers
            .charge_request(sender, self.outbox.now.monotonic)?;
        self.consensus
            .handle_conflicting_header(held, header, &mut self.outbox)
    }

    fn handle_forward(&mut self, forward: Forward) -> Result<(), Rejection> {
        if !self.consensus.is_primary() {
            return Err(Rejection::WrongSender);
        }
        self.outbox
            .submit_mempool_task(Task::HandleForward(Box::new(forward)));
        Ok(())
    }

    fn handle_invalid_macs(
        &mut self,
        sender: ReplicaId,
        mut envelope_counts: Vec<(ClientId, u16)>,
    ) -> Result<(), Rejection> {
        if !self.consensus.is_primary() {
            return Err(Rejection::WrongSender);
        }
        let now = self.outbox.now.monotonic;
        self.peers.charge_request(sender, now)?;
        envelope_counts.truncate(INVALID_MAC_CLIENT_COUNT_MAX);

        let is_unavailable = |peer: &ReplicaId| !self.detector.is_available(*peer, self.observe());
        let unavailable: ReplicaSet = self.identity.iter_peers().filter(is_unavailable).collect();
        self.outbox.submit_mempool_task(Task::ChargeInvalidMacs {
            sender,
            envelope_counts,
            unavailable,
        });
        Ok(())
    }

    fn handle_report(
        &mut self,
        sender: ReplicaId,
        view_change: Signed<ViewChange>,
    ) -> Result<(), Rejection> {
        self.consensus.check_report_limits(&view_change.body)?;
        self.check_statement(sender, &view_change, view_change.body.view)?;
        self.peers.note_view_change(&view_change);
        self.consensus.handle_report(view_change)
    }

    fn handle_startup_query(&mut self, sender: ReplicaId, nonce: u64) -> Result<(), Rejection> {
        self.peers
            .charge_request(sender, self.outbox.now.monotonic)?;
        let answer = StartupAnswer {
            nonce,
            is_fenced: self.consensus.is_fenced(),
            progress: self.get_progress(),
            signed_by_requester: self.peers.get_peer(sender).latest.clone(),
        };
        self.outbox.send(
            Target::One(sender),
            PeerMessage::StartupAnswer(Box::new(answer)),
        );
        Ok(())
    }

    fn handle_startup_answer(
        &mut self,
        sender: ReplicaId,
        answer: StartupAnswer,
    ) -> Result<(), Rejection> {
        self.peers
            .charge_request(sender, self.outbox.now.monotonic)?;
        self.check_progress_configuration(&answer.progress)?;
        let progress =
            self.startup
                .handle_answer(sender, answer, &mut self.consensus, &mut self.outbox)?;
        progress.map_or(Ok(()), |progress| self.apply_progress(progress))
    }

    pub(super) fn apply_progress(&mut self, mut progress: Progress) -> Result<(), Rejection> {
        let checkpoint_proof = progress.checkpoint_proof.take();
        self.consensus.handle_progress(progress, &mut self.outbox)?;
        self.handle_notices();
        checkpoint_proof.map_or(Ok(()), |proof| {
            self.checkpoints
                .handle_proof(proof, &mut self.consensus, &mut self.outbox)
        })
    }

    /// Checks that `progress` answers a fetch, looks for this replica's forgotten messages in it, and applies it.
    fn handle_fetched_progress(
        &mut self,
        sender: ReplicaId,
        progress: Progress,
    ) -> Result<(), Rejection> {
        self.fetcher
            .admit_answer(sender, self.outbox.now.monotonic)?;
        self.check_progress_configuration(&progress)?;
        self.startup.check_own_messages(
            &LatestMessages::default(),
            &progress,
            &mut self.consensus,
            &mut self.outbox,
        );
        self.apply_progress(progress)
    }

    fn handle_history(&mut self, sender: ReplicaId, history: History) -> Result<(), Rejection> {
        self.handle_fetched_progress(sender, history.progress)?;
        if self.is_congested() {
            return Err(Rejection::QueueFull);
        }

        let now = self.outbox.now.monotonic;
        let is_useful = self.consensus.handle_fetched_batches(
            sender,
            &history.runs,
            history.batches,
            &mut self.outbox,
        )?;
        let has_supplied_runs = is_useful && !history.runs.is_empty();
        if has_supplied_runs
            && self.fetcher.prefers_log(now)
            && self.fetcher.add_log_source(sender) > self.identity.cluster.get_fault_limit()
        {
            self.extend_log_preference();
        }

        if self.transfer.is_none() || has_supplied_runs {
            let next_fetch_at = if is_useful {
                now
            } else {
                now + self.timing.fetch_delay
            };
            self.fetcher
                .note_answer(sender, next_fetch_at, self.consensus.get_tip().sequence);
        }
        Ok(())
    }

    fn handle_checkpoint_offer(
        &mut self,
        sender: ReplicaId,
        checkpoint: Arc<StableCheckpoint>,
        progress: Progress,
    ) -> Result<(), Rejection> {
        self.handle_fetched_progress(sender, progress)?;
        let now = self.outbox.now.monotonic;
        let cluster = &self.identity.cluster;
        if checkpoint.manifest.point.sequence <= self.consensus.get_final_sequence()
            || self.fetcher.prefers_log(now)
        {
            return Ok(());
        }

        let offer = Offer::verify(sender, checkpoint, cluster, &self.consensus)?;
        match &mut self.transfer {
            Some(transfer) => transfer.handle_offer(offer, &mut self.outbox),
            None => self.transfer = Some(Transfer::new(offer, cluster, &mut self.outbox)),
        }
        Ok(())
    }
}
