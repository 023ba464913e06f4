//! The steps of [`Node::poll`]: each passes one part of the node what it reads, and applies what it decides.

use std::sync::Arc;
use std::time::Duration;

use super::Node;
use super::consensus::{EndedView, Notice};
use super::detector::Observation;
use super::fetch::FetchConditions;
use super::forward::ExclusionReason;
use super::mempool::{Role, Task};
use super::pacing::{BACKLOG_BATCH_BYTES_MAX, UNEXECUTED_COUNT_MAX};
use super::watch::WatchConditions;
use crate::effect::{Effect, Suspicion};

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
                    let is_audited = is_of_current_view && !self.consensus.is_primary();
                    self.outbox
                        .submit_mempool_task(Task::IndexBatch { batch, is_audited });
                }
                Notice::Voted => {
                    self.outbox.deferral_end = self.pacer.note_vote(now, self.get_sync_duration())
                }
                Notice::Certified { statement, voters } => {
                    self.peers
                        .note_certificate(statement, voters, now, &self.timing);
                }
                Notice::Finalized(view) => {
                    // Liars can release withheld proofs of earlier views one by one. Those count only while this
                    // replica catches up with a view that a quorum has started.
                    let consensus = &self.consensus;
                    if view == consensus.get_view()
                        || (!consensus.is_active() && consensus.is_behind_quorum())
                    {
                        self.detector.note_progress(view, now, &self.peers);
                    }
                }
                Notice::ViewEnded(ended) => self.begin_view(ended),
                Notice::Activated => {
                    self.outbox.submit_mempool_task(Task::ResetAudit);
                    self.announce_view();
                }
            }
        }
        self.update_mempool_role();
    }

    fn update_mempool_role(&mut self) {
        let role = Role {
            view: self.consensus.get_view(),
            is_voting: self.consensus.is_voting(),
            approved_number: self.consensus.get_final_configuration().membership.number,
        };
        if std::mem::replace(&mut self.mempool_role, role) != role {
            self.outbox.submit_mempool_task(Task::SetRole(role));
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

        self.update_mempool_role();
        if should_skip_view {
            self.consensus
                .suspect_view(Suspicion::Skipped, &mut self.outbox);
        } else {
            self.announce_view();
        }
    }

    /// Tells the clients to resend to the new primary, which queues their envelopes during the view change.
    fn announce_view(&mut self) {
        let view = self.consensus.get_view();
        if self.consensus.is_voting() && self.announced_view.replace(view) != Some(view) {
            self.outbox.effects.push(Effect::AnnounceView(view));
        }
    }

    pub(super) fn get_batch_deadline(&self) -> Option<Duration> {
        let queued_bytes = self.mempool.queued_bytes;
        if !self
            .consensus
            .can_propose(self.mempool.batch_bytes_max, &self.outbox)
        {
            return None;
        }
        let deadline = self
            .pacer
            .get_batch_deadline(queued_bytes, self.observe())?;
        Some(deadline.max(self.headroom.get_next_batch_time()))
    }

    pub(super) fn poll_proposal(&mut self) {
        if self
            .get_batch_deadline()
            .is_some_and(|deadline| deadline <= self.outbox.now.monotonic)
        {
            let bytes_max = self.mempool.batch_bytes_max;
            let template = self.consensus.begin_proposal(bytes_max, &self.outbox);
            self.outbox.submit_mempool_task(Task::CloseBatch(template));
            self.headroom.note_batch(
                self.mempool.queued_bytes > bytes_max,
                self.detector.get_lateness_limit(&self.peers),
                self.outbox.now.monotonic,
            );
        }
    }

    pub(super) fn get_sync_deadline(&self) -> Option<Duration> {
        // The batch shares the next sync, instead of waiting for its end.
        if self.consensus.is_signing_batch() {
            return None;
        }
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
        let now = self.outbox.now.monotonic;
        let final_sequence = self.consensus.get_final_sequence();
        self.transfer
            .take_if(|transfer| transfer.download.get_sequence() <= final_sequence);
        if self.is_congested() {
            // The peers cannot supply runs that this replica does not fetch.
            if self.fetcher.prefers_log(now) {
                self.extend_log_preference();
            }
            return self.fetcher.suspend();
        }

        if let Some(complete) = self
            .transfer
            .take_if(|transfer| transfer.download.is_complete())
        {
            let (checkpoint, snapshot) = complete.download.into_parts();
            self.checkpoints.set_stable(Arc::clone(&checkpoint));
            self.consensus
                .install_checkpoint(checkpoint, snapshot, &mut self.outbox);
            self.outbox.submit_mempool_task(Task::ResetWatches);
            return self.fetcher.suspend();
        }
        let chunk_timeout = self.timing.get_chunk_timeout(&self.peers);
        if let Some(transfer) = &mut self.transfer {
            transfer.poll(&self.peers, final_sequence, chunk_timeout, &mut self.outbox);
        }

        let conditions = FetchConditions {
            silence_timeout: self.detector.get_silence_timeout(&self.peers),
            unstable_sequence: self.checkpoints.get_unstable_sequence(),
            is_transferring: self.transfer.is_some(),
            needs_log: (self.transfer.as_ref())
                .is_some_and(|transfer| transfer.needs_log(now, chunk_timeout)),
            fault_limit: self.identity.cluster.get_fault_limit() as u32,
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
        if !consensus.is_active() || consensus.get_suspicion().is_some() {
            return Some(ExclusionReason::Unobservable);
        }
        match lag {
            _ if !is_executing => lag,
            None => Some(ExclusionReason::Execution),
            Some(ExclusionReason::FullWindow) => Some(ExclusionReason::ExecutionInFullWindow),
            Some(_) => Some(ExclusionReason::Unobservable),
        }
    }

    pub(super) fn poll_suspicion(&mut self) {
        let now = self.outbox.now.monotonic;
        self.peers.poll_probe(now);
        let observation = Observation {
            now,
            consensus: &self.consensus,
            peers: &self.peers,
        };
        let is_client_waiting = !self.consensus.is_primary() && self.mempool.poll_at.is_some();
        let suspicion = self.detector.poll_suspicion(observation, is_client_waiting);

        if self
            .mempool
            .poll_at
            .take_if(|deadline| *deadline <= now)
            .is_some()
        {
            let consensus = &self.consensus;
            let conditions = WatchConditions {
                view: consensus.get_view(),
                checked_sequence: consensus.get_chain().get_issued_point().sequence,
                exclusion_reason: self.find_exclusion_reason(),
                forward_delay: self.get_forward_delay(),
                lateness_limit: self.detector.get_lateness_limit(&self.peers),
                censorship_timeout: self.detector.get_censorship_timeout(&self.peers),
                evidence_duration: self.timing.delay_evidence_duration,
            };
            self.outbox
                .submit_mempool_task(Task::PollWatches(conditions));
        }

        if let Some(reason) = suspicion {
            self.consensus.suspect_view(reason, &mut self.outbox);
        }
    }
}
