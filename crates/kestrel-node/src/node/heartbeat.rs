//! Heartbeats, retransmission and the status.

use std::time::Duration;

use super::Node;
use super::detector::Observation;
use super::mempool::Task;
use super::outbox::Target;
use super::peers::Peer;
use kestrel_protocol::ids::{Now, ReplicaId, View};
use kestrel_protocol::message::peer::{Heartbeat, PeerMessage};
use kestrel_protocol::status::{ReplicaState, ReplicaStatus};

/// The status counts a peer as unreachable after this long, or the failure detector's timeout if that is longer.
const STATUS_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Schedule {
    pub heartbeat_at: Duration,
    retransmit_at: Duration,
    /// How long the latest finished sync has taken.
    pub sync_duration: Duration,
}

impl Node {
    pub(super) fn poll_heartbeat(&mut self) {
        let now = self.outbox.now.monotonic;
        if now < self.schedule.heartbeat_at {
            return;
        }
        self.schedule.heartbeat_at = now + self.timing.heartbeat_interval;

        let observation = Observation {
            now,
            consensus: &self.consensus,
            peers: &self.peers,
        };
        self.headroom.poll_period(observation);
        self.detector
            .note_sync_durations(self.get_sync_duration(), observation);
        let is_ledger_full = self.outbox.get_ledger_bytes() >= self.capacity.ledger_bytes_max;
        self.health.poll(
            observation,
            &self.identity.cluster,
            is_ledger_full,
            &mut self.outbox,
        );
        for peer in self.identity.iter_peers() {
            self.send_heartbeat(peer);
            self.send_missing_configuration(peer);
        }
        self.outbox
            .submit_mempool_task(Task::SetForwardDelay(self.get_forward_delay()));

        let is_primary_available = self
            .detector
            .is_available(self.consensus.get_primary(), self.observe());
        let lifetime = 2 * self.detector.get_censorship_timeout(&self.peers);
        self.consensus
            .expire_timeouts(lifetime, is_primary_available, now);
        if now >= self.schedule.retransmit_at {
            self.retransmit_messages();
        }
    }

    pub(super) fn get_sync_duration(&self) -> Duration {
        let now = self.outbox.now.monotonic;
        let sync_start = self.consensus.get_log().get_sync_start().unwrap_or(now);
        self.schedule.sync_duration.max(now - sync_start)
    }

    fn retransmit_messages(&mut self) {
        let now = self.outbox.now.monotonic;
        let interval = self.timing.retransmit_interval + 2 * self.peers.get_round_trip();
        self.schedule.retransmit_at = now + interval;

        for peer in self.identity.iter_peers() {
            self.startup
                .send_query(peer, &self.consensus, &mut self.outbox);
        }
        self.checkpoints.send_vote(&mut self.outbox);
        self.send_configuration_vote();

        // Messages that wait for a hung sync must not accumulate.
        let sync_start = self.consensus.get_log().get_sync_start();
        if sync_start.is_some_and(|start| now - start > self.timing.progress_timeout) {
            return;
        }
        self.consensus.send_timeout(&mut self.outbox);
        if self.detector.get_stall_duration(now) >= interval {
            self.consensus.retransmit_messages(&mut self.outbox);
        }
    }

    pub(super) fn send_heartbeat(&mut self, id: ReplicaId) {
        let now = self.outbox.now;
        let peer = self.peers.get_peer(id);
        let compute_echo = |received_at: Now| {
            let held_us = (now.monotonic - received_at.monotonic).as_micros() as u64;
            peer.heartbeat.sent_us.saturating_add(held_us)
        };

        let heartbeat = Heartbeat {
            view: self.consensus.get_view(),
            configuration_number: self.identity.cluster.get_configuration_number(),
            certificate_rank: self.consensus.get_certified().get_rank(),
            final_sequence: self.consensus.get_final_sequence(),
            stable_sequence: self.checkpoints.get_stable_sequence(),
            is_voting: self.consensus.is_voting() && self.health.get_impairment().is_none(),
            rejoin_view: self.get_awaited_view(),
            sync_duration_us: self
                .get_sync_duration()
                .as_micros()
                .try_into()
                .unwrap_or(u32::MAX),
            wall_time: now.wall,
            sent_us: now.monotonic.as_micros() as u64,
            echo_us: peer.heartbeat_at.map(compute_echo),
        };
        self.outbox
            .send(Target::One(id), PeerMessage::Heartbeat(heartbeat));
    }

    /// Returns the view from which this replica will vote on proposals, if it waits for nothing else.
    fn get_awaited_view(&self) -> Option<View> {
        if !self.consensus.is_caught_up() || self.transfer.is_some() {
            return None;
        }
        let is_restarted = self.consensus.is_voting() && self.consensus.is_in_start_view();
        let next_view = is_restarted.then(|| self.consensus.get_view().next());
        next_view.or_else(|| self.startup.get_rejoin_view(&self.consensus))
    }

    pub fn get_status(&self) -> ReplicaStatus {
        let consensus = &self.consensus;
        let impairment = self.health.get_impairment();
        let state = if consensus.is_fenced() {
            ReplicaState::Fenced
        } else if impairment.is_some() {
            ReplicaState::Impaired
        } else if !consensus.is_voting() {
            ReplicaState::Starting
        } else if self.count_voting_replicas() < self.identity.cluster.get_quorum_size() {
            ReplicaState::NoQuorum
        } else if !consensus.is_active() || consensus.is_in_start_view() {
            ReplicaState::ChangingView
        } else {
            ReplicaState::Active
        };

        let waiting_for = impairment
            .map(|impairment| format!("a repair: {impairment}"))
            .or_else(|| {
                self.transfer
                    .as_ref()
                    .map(|transfer| transfer.download.describe_wait())
            })
            .or_else(|| self.startup.describe_wait(consensus))
            .or_else(|| self.describe_view_wait());
        ReplicaStatus {
            is_fetching_events: false,
            is_fetching_archive: false,
            id: self.identity.id,
            state,
            waiting_for,
            impairment,
            configuration_number: consensus.get_view().get_configuration_number(),
            view: consensus.get_view(),
            primary: consensus.get_primary(),
            executed_sequence: consensus.get_chain().get_issued_point().sequence,
            certified_sequence: consensus.get_certified().point.sequence,
            final_sequence: consensus.get_final_sequence(),
            stable_sequence: self.checkpoints.get_stable_sequence(),
        }
    }

    fn iter_reachable_peers(&self) -> impl Iterator<Item = &Peer> {
        let timeout = STATUS_SILENCE_TIMEOUT.max(self.detector.get_silence_timeout(&self.peers));
        let peers = self.peers.iter_others().map(|(_, peer)| peer);
        peers.filter(move |peer| peer.is_reachable(self.outbox.now.monotonic, timeout))
    }

    /// Counts the peers that are connected, and have sent a message recently.
    pub fn count_reachable_peers(&self) -> usize {
        self.iter_reachable_peers().count()
    }

    /// Counts this replica, and the reachable peers that vote.
    fn count_voting_replicas(&self) -> usize {
        1 + self
            .iter_reachable_peers()
            .filter(|peer| peer.heartbeat.is_voting)
            .count()
    }

    fn describe_view_wait(&self) -> Option<String> {
        let view = self.consensus.get_view();
        let quorum_size = self.identity.cluster.get_quorum_size();
        let available_count = self.count_voting_replicas();

        if available_count < quorum_size {
            Some(format!(
                "a quorum: {available_count} replicas are reachable and voting, {quorum_size} are needed"
            ))
        } else if !self.consensus.is_active() {
            Some(format!("a certificate of view {view}"))
        } else {
            self.consensus
                .is_in_start_view()
                .then(|| format!("view {}, the first after its start", view.next()))
        }
    }
}
