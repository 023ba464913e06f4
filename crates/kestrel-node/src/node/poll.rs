//! The steps of [`Node::poll`]: each passes one part of the node what it reads, and applies what it decides.

use std::sync::Arc;
use std::time::Duration;

use super::Node;
use super::consensus::{EndedView, Notice};
use super::detector::Observation;
use super::fetch::FetchConditions;
use super::forward::ExclusionReason;
use super::pacing::{BACKLOG_BATCH_BYTES_MAX, UNEXECUTED_COUNT_MAX};
use super::proposer::Proposer;
use super::quota::{CHARGED_REPLY_BYTES_MIN, QuotaAuditor};
use super::watch::{WatchConditions, Watcher};
use crate::admission::LogAccount;

use crate::effect::{Effect, Suspicion};
use kestrel_engine::ClientReply;
use kestrel_protocol::ids::ClientId;

impl Node {
    /// Runs the consensus rules, and everything that reacts to them, until nothing changes.
    pub(super) fn advance_consensus(&mut self) {
        loop {
            self.handle_own_messages();
            if self.startup.is_answered() {
                self.consensus.advance(&mut self.outbox);
                self.poll_handover();
                self.advance_membership();
            }
            self.handle_notices();
            self.consensus.release_answers(&mut self.outbox);
            self.poll_proposal();
            self.consensus.sign_held_statements(&mut self.outbox);

            if self.outbox.loopback.is_empty() {
                return;
            }
        }
    }

    pub(super) fn handle_own_messages(&mut self) {
        while let Some(message) = self.outbox.loopback.pop_front() {
            // An own message is rejected only if its view has ended meanwhile.
            _ = self.handle_peer_message(self.identity.id, message, self.outbox.now.monotonic);
        }
    }

    fn advance_membership(&mut self) {
        if self.consensus.is_voting() {
            return;
        }
        self.startup
            .advance_membership(&mut self.consensus, &mut self.outbox);
        if self.consensus.is_voting() {
            self.schedule.heartbeat_at = self.outbox.now.monotonic;
            self.announce_view();
            self.consensus.retransmit_messages(&mut self.outbox);
        }
    }

    pub(super) fn handle_notices(&mut self) {
        let now = self.outbox.now.monotonic;
        while let Some(notice) = self.consensus.take_notice() {
            match notice {
                Notice::Ordered(batch) => {
                    // A replica that catches up also executes the batches of earlier views.
                    let is_of_current_view = self.consensus.is_active()
                        && batch.get_sequence() > self.consensus.get_certified().point.sequence;
                    self.unindexed_batches.push((batch, is_of_current_view));
                }
                Notice::Voted => {
                    self.outbox.deferral_end = self.pacer.note_vote(now, self.get_sync_duration())
                }
                Notice::Certified { statement, voters } => {
                    self.peers
                        .note_certificate(statement, voters, now, &self.timing);
                }
                Notice::Finalized(view) => self.detector.note_progress(view, now, &self.peers),
                Notice::ViewEnded(ended) => self.begin_view(ended),
                Notice::Activated => {
                    self.quota_auditor = QuotaAuditor::new(&self.identity.cluster);
                    self.announce_view();
                }
            }
        }
    }

    /// Does the work per envelope that neither the sync nor the vote has to wait for.
    pub(super) fn index_ordered_batches(&mut self) {
        for (batch, is_of_current_view) in std::mem::take(&mut self.unindexed_batches) {
            let envelopes = self.ordered.insert_batch(&batch);
            self.watcher
                .note_ordered_batch(&batch, &envelopes, &self.ordered);
            if is_of_current_view
                && !self.consensus.is_primary()
                && !self
                    .quota_auditor
                    .charge_batch(batch.timestamp, &envelopes, &self.directory)
            {
                self.consensus
                    .halt_view(Suspicion::InvalidProposal, &mut self.outbox);
            }
        }
    }

    /// Rule F5: charges the large replies of an executed batch to their clients.
    pub(super) fn charge_replies(&mut self, replies: &[ClientReply]) {
        for reply in replies {
            if reply.body.0.len() < CHARGED_REPLY_BYTES_MIN {
                continue;
            }
            self.index_ordered_batches();
            let replay_bytes = (reply.body.iter_envelopes())
                .filter(|(digest, _)| self.ordered.was_replay(digest))
                .map(|(digest, outcomes)| size_of_val(&digest) + size_of::<u32>() + outcomes.len())
                .sum();
            self.charge_reply(reply.client, reply.body.0.len() - replay_bytes, false);
            self.charge_reply(reply.client, replay_bytes, true);
        }
    }

    fn charge_reply(&mut self, client: ClientId, reply_bytes: usize, is_replay: bool) {
        if reply_bytes > 0
            && let Some(entry) = self.directory.get_entry(client)
        {
            let account = LogAccount::from_profile(&entry.profile, is_replay);
            if self.consensus.is_primary() {
                self.proposer.charge_reply(
                    client,
                    &account,
                    reply_bytes,
                    self.outbox.now.monotonic,
                );
            } else if self.consensus.can_vote_on_proposals() {
                self.quota_auditor
                    .charge_reply(client, &account, reply_bytes);
            }
        }
    }

    fn begin_view(&mut self, ended: EndedView) {
        if self.consensus.get_view().get_configuration_number()
            > ended.view.get_configuration_number()
        {
            self.begin_configuration(ended.view);
        }

        let observation = Observation {
            now: self.outbox.now.monotonic,
            consensus: &self.consensus,
            peers: &self.peers,
        };
        self.detector.note_view_end(ended, observation);
        let should_skip_view = self.detector.should_skip_view(observation);

        self.reset_watches();
        if !self.consensus.is_primary() && self.proposer.get_view() <= self.consensus.get_view() {
            self.proposer = Proposer::new(&self.identity.cluster);
        }
        if should_skip_view {
            self.consensus
                .suspect_view(Suspicion::Skipped, &mut self.outbox);
        } else {
            self.announce_view();
        }
    }

    fn reset_watches(&mut self) {
        self.watcher = Watcher::new(Arc::clone(&self.identity.cluster), self.directory.clone());
        self.ordered.begin_view(self.consensus.get_view());
        self.unindexed_batches.clear();
    }

    /// Tells the clients to resend to the new primary, which queues their envelopes during the view change.
    fn announce_view(&mut self) {
        let view = self.consensus.get_view();
        if self.consensus.is_voting() && self.announced_view.replace(view) != Some(view) {
            self.outbox.effects.push(Effect::AnnounceView(view));
        }
    }

    fn get_batch_bytes_max(&self) -> usize {
        let cluster = &self.identity.cluster;
        let byte_count = self
            .proposer
            .compute_batch_bytes_max(cluster.get_fault_limit());
        byte_count.min(cluster.get_limits().batch_bytes_max)
    }

    pub(super) fn get_batch_deadline(&self) -> Option<Duration> {
        let queued_bytes = self.proposer.get_queued_bytes();
        if !self
            .consensus
            .can_propose(queued_bytes.min(self.get_batch_bytes_max()), &self.outbox)
        {
            return None;
        }
        let deadline = self
            .pacer
            .get_batch_deadline(queued_bytes, self.observe())?;
        Some(deadline.max(self.headroom.get_next_batch_time()))
    }

    pub(super) fn poll_proposal(&mut self) {
        self.proposer.resume_clients(self.outbox.now.monotonic);
        while self
            .get_batch_deadline()
            .is_some_and(|deadline| deadline <= self.outbox.now.monotonic)
        {
            self.proposer.close_batch(
                self.get_batch_bytes_max(),
                &self.identity.cluster,
                &mut self.consensus,
                &mut self.outbox,
            );
            self.headroom.note_batch(
                self.proposer.get_queued_bytes() > 0,
                self.detector.get_lateness_limit(&self.peers),
                self.outbox.now.monotonic,
            );
            self.handle_notices();
        }
    }

    pub(super) fn get_sync_deadline(&self) -> Option<Duration> {
        let pending = self.consensus.get_log().get_pending_writes()?;
        self.pacer.get_sync_deadline(pending, self.observe())
    }

    pub(super) fn poll_sync(&mut self) {
        if self
            .get_sync_deadline()
            .is_some_and(|deadline| deadline <= self.outbox.now.monotonic)
        {
            let is_pipelined = self.pacer.is_pipelined(&self.peers);
            self.consensus.request_sync(!is_pipelined, &mut self.outbox);
        }
    }

    /// Rule R1: applies the startup answers once there are enough.
    pub(super) fn poll_startup(&mut self) {
        let now = self.outbox.now.monotonic;
        self.startup.discard_evicted_answers();
        if !self.consensus.knows_own_configuration() {
            return;
        }
        let Some(answers) = self.startup.take_answers(now) else {
            return;
        };
        self.consensus.note_startup(&mut self.outbox);
        for (sender, progress) in answers {
            if self.apply_progress(progress).is_err() {
                self.peers
                    .mute_peer(sender, now + self.timing.mute_duration);
            }
        }
        self.startup
            .finish_query(self.consensus.get_proven_sequence());
    }

    pub(super) fn poll_catch_up(&mut self) {
        let final_sequence = self.consensus.get_final_sequence();
        self.transfer
            .take_if(|transfer| transfer.get_sequence() <= final_sequence);
        if self.is_congested() {
            return self.fetcher.suspend();
        }

        if let Some(complete) = self.transfer.take_if(|transfer| transfer.is_complete()) {
            let (checkpoint, snapshot) = complete.into_parts();
            self.checkpoints.set_stable(Arc::clone(&checkpoint));
            self.consensus
                .install_checkpoint(checkpoint, snapshot, &mut self.outbox);
            self.reset_watches();
            return self.fetcher.suspend();
        }
        if let Some(transfer) = &mut self.transfer {
            transfer.request_chunks(
                &self.peers,
                self.timing.get_chunk_timeout(&self.peers),
                &mut self.outbox,
            );
        }

        let conditions = FetchConditions {
            silence_timeout: self.detector.get_silence_timeout(&self.peers),
            unstable_sequence: self.checkpoints.get_unstable_sequence(),
            is_transferring: self.transfer.is_some(),
        };
        let observation = Observation {
            now: self.outbox.now.monotonic,
            consensus: &self.consensus,
            peers: &self.peers,
        };
        self.fetcher
            .poll(observation, &conditions, &self.timing, &mut self.outbox);
    }

    /// `f + 1` peers must supply runs within the timeout.
    pub(super) fn extend_log_preference(&mut self) {
        let fault_limit = self.identity.cluster.get_fault_limit() as u32;
        let timeout = (fault_limit + 1) * self.timing.get_chunk_timeout(&self.peers);
        self.fetcher
            .prefer_log_until(self.outbox.now.monotonic + timeout);
    }

    pub(super) fn get_forward_delay(&self) -> Duration {
        self.timing.forward_delay + self.peers.get_round_trip()
    }

    /// Only a quorum's votes show that this replica lags. The primary's own proposals would let a liar stop the watches.
    fn find_exclusion_reason(&self) -> Option<ExclusionReason> {
        let consensus = &self.consensus;
        let lag = if consensus.is_behind_quorum() {
            Some(ExclusionReason::BehindQuorum)
        } else {
            let batch_bytes =
                BACKLOG_BATCH_BYTES_MAX.min(self.identity.cluster.get_limits().batch_bytes_max);
            (!consensus.can_vote_on_batch(batch_bytes)).then_some(ExclusionReason::FullWindow)
        };
        let is_executing = consensus.get_chain().get_unexecuted_count() > UNEXECUTED_COUNT_MAX;
        if !consensus.is_active()
            || consensus.get_suspicion().is_some()
            || (is_executing && lag.is_some())
        {
            return Some(ExclusionReason::Unobservable);
        }
        lag.or(is_executing.then_some(ExclusionReason::Execution))
    }

    pub(super) fn poll_suspicion(&mut self) {
        let now = self.outbox.now.monotonic;
        self.peers.poll_probe(now);
        let observation = Observation {
            now,
            consensus: &self.consensus,
            peers: &self.peers,
        };
        let mut suspicion = self.detector.poll_suspicion(observation);

        if self
            .watcher
            .get_deadline()
            .is_some_and(|deadline| deadline <= now)
        {
            let consensus = &self.consensus;
            let conditions = WatchConditions {
                view: consensus.get_view(),
                checked_sequence: consensus.get_chain().get_issued_point().sequence,
                exclusion_reason: self.find_exclusion_reason(),
                quota_auditor: &self.quota_auditor,
                forward_delay: self.get_forward_delay(),
                lateness_limit: self.detector.get_lateness_limit(&self.peers),
                censorship_timeout: self.detector.get_censorship_timeout(&self.peers),
                evidence_duration: self.timing.delay_evidence_duration,
            };
            suspicion = suspicion.or(self.watcher.poll(&conditions, &mut self.outbox));
        }

        if let Some(reason) = suspicion {
            self.consensus.suspect_view(reason, &mut self.outbox);
        }
    }
}
