//! Heartbeats, link changes and retransmission.

use std::time::Duration;

use super::{Rejection, Replica, send_now};
use crate::environment::{Environment, Recipient};
use crate::ids::{Now, ReplicaId};
use crate::message::consensus::{LocalCommit, Statement, Vote};
use crate::message::peer::{Heartbeat, PeerMessage};
use crate::state_machine::StateMachine;

#[derive(Default)]
pub(super) struct Schedule {
    pub heartbeat_at: Duration,
    pub congestion_retry_at: Option<Duration>,
    retransmit_at: Duration,
}

impl<S: StateMachine> Replica<S> {
    pub fn handle_link_change(
        &mut self,
        now: Now,
        peer: ReplicaId,
        is_connected: bool,
        environment: &mut dyn Environment,
    ) {
        self.now = now;
        let entry = self.peers.get_mut(peer);
        entry.is_connected = is_connected;
        if is_connected {
            entry.heard_at = now.monotonic;
            self.send_heartbeat(peer, environment);
            self.send_startup_query(peer, environment);
        }
    }

    pub(super) fn handle_heartbeat(
        &mut self,
        sender: ReplicaId,
        heartbeat: Heartbeat,
    ) -> Result<(), Rejection> {
        let now = self.now.monotonic;
        let peer = self.peers.get_mut(sender);
        peer.previous_heartbeat = std::mem::replace(&mut peer.heartbeat, heartbeat);
        peer.heartbeat_at = Some(now);
        if let Some(sample) = heartbeat
            .echo_us
            .and_then(|echo_us| now.checked_sub(Duration::from_micros(echo_us)))
        {
            self.peers.note_round_trip(sender, sample);
        }
        Ok(())
    }

    pub(super) fn poll_heartbeat(&mut self, environment: &mut dyn Environment) {
        let now = self.now.monotonic;
        if now < self.schedule.heartbeat_at {
            return;
        }
        self.schedule.heartbeat_at = now + self.timing.heartbeat_interval;
        let interval = self.timing.retransmit_interval + 2 * self.peers.get_round_trip();
        let is_retransmission_due = now >= self.schedule.retransmit_at;
        for peer in self.cluster.iter_replicas().filter(|peer| *peer != self.id) {
            self.send_heartbeat(peer, environment);
            if is_retransmission_due {
                self.send_startup_query(peer, environment);
            }
        }
        if is_retransmission_due {
            self.schedule.retransmit_at = now + interval;
            self.send_checkpoint_vote(environment);
            if self.current.suspicion.is_some() && self.is_voting() {
                self.send_timeout(environment);
            }
            if self.get_stall_duration() >= interval {
                self.retransmit_messages(environment);
            }
        }
    }

    fn send_heartbeat(&self, id: ReplicaId, environment: &mut dyn Environment) {
        let (now, peer) = (self.now.monotonic, self.peers.get(id));
        let get_echo = |received_at: Duration| {
            peer.heartbeat
                .sent_us
                .saturating_add((now - received_at).as_micros() as u64)
        };
        let heartbeat = Heartbeat {
            view: self.get_view(),
            certificate_rank: self.durable.get_certified().get_rank(),
            final_sequence: self.chain.get_final_point().sequence,
            stable_sequence: self.checkpoints.get_stable_sequence(),
            is_voting: self.is_voting(),
            rejoin_view: self
                .get_rejoin_view()
                .filter(|_| self.startup.is_caught_up && self.transfer.is_none()),
            sent_us: now.as_micros() as u64,
            echo_us: peer.heartbeat_at.map(get_echo),
        };
        send_now(
            Recipient::Replica(id),
            PeerMessage::Heartbeat(heartbeat),
            environment,
        );
    }

    /// Repeats the latest message of each kind. This replica receives them too, and so counts its stored vote again
    /// after a restart.
    pub(super) fn retransmit_messages(&mut self, environment: &mut dyn Environment) {
        if !self.is_voting() {
            return;
        }
        let (view, tip) = (self.get_view(), self.durable.tip);
        self.send_view_change(environment);
        let mut primary_messages =
            Vec::from_iter(self.current.new_view.clone().map(PeerMessage::NewView));
        if self.is_primary() {
            primary_messages.extend(
                self.current
                    .orders
                    .get(&tip.sequence)
                    .map(|held| PeerMessage::OrderHeader(held.order)),
            );
        }
        for message in primary_messages {
            environment.send_to_replicas(Recipient::Others, self.gate_on_view(message));
        }
        let certified = *self.durable.get_certified();
        let voted = if !self.is_active() {
            self.durable
                .confirmed
                .filter(|confirmed| confirmed.view == view)
        } else if tip == certified.point {
            Some(certified)
        } else {
            self.chain
                .get_results_digest(&tip)
                .map(|results_digest| Statement {
                    view,
                    point: tip,
                    results_digest,
                })
        };
        let mut messages =
            Vec::from_iter(voted.map(|statement| PeerMessage::Vote(self.sign(Vote(statement)))));
        if self.is_active() {
            messages.push(PeerMessage::LocalCommit(self.sign(LocalCommit(certified))));
        }
        for message in messages {
            environment.send_to_replicas(Recipient::All, self.gate_on_promises(message));
        }
    }
}
