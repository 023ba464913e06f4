//! The consensus thread: drives the replica state machine, and owns the links to the other replicas.

mod effects;
mod peers;
mod queue;

use std::mem;
use std::time::{Duration, Instant};

use kestrel_protocol::environment::{Environment, Recipient};
use kestrel_protocol::ids::{Now, ReplicaId};
use kestrel_protocol::replica::{Rejection, Replica};
use kestrel_protocol::state_machine::StateMachine;
use mio::{Events, Poll};
pub use queue::{ConsensusQueue, Input};

use self::effects::Effects;
use crate::error::ServerError;
use crate::filter::{MessageFilter, Traffic};
use crate::shared::Shared;

/// Messages and bytes that one peer may deliver per iteration, so that a flood cannot starve the other peers.
const MESSAGES_PER_ITERATION_MAX: usize = 64;
const BYTES_PER_ITERATION_MAX: usize = 256 << 10;
/// Longest wait for a quorum's votes before the next batch. On a slow network, several batches are in flight.
const BATCH_INTERVAL_MAX: Duration = Duration::from_millis(2);
/// Interval at which the status and the gauges are refreshed.
const STATUS_INTERVAL: Duration = Duration::from_millis(5);

struct Consensus<'a, S: StateMachine> {
    shared: &'a Shared,
    poll: Poll,
    replica: Replica<S>,
    effects: Effects<'a>,
    status_due_at: Duration,
    proposed_at: Duration,
}

pub fn run<S: StateMachine>(
    shared: &Shared,
    poll: Poll,
    replica: Replica<S>,
    filter: Option<Box<dyn MessageFilter>>,
) -> Result<(), ServerError> {
    let effects = Effects::new(shared, filter);
    let mut consensus = Consensus {
        shared,
        poll,
        replica,
        effects,
        status_due_at: Duration::ZERO,
        proposed_at: Duration::ZERO,
    };
    let mut events = Events::with_capacity(64);
    consensus
        .replica
        .start(shared.read_clocks(), &mut consensus.effects);
    while !shared.is_stopping() {
        consensus.run_iteration();
        let deadline = consensus.prepare_wait();
        shared
            .consensus
            .mailbox
            .wait(&mut consensus.poll, &mut events, Some(deadline))?;
        events
            .iter()
            .for_each(|event| consensus.effects.peers.handle_event(event));
    }
    Ok(())
}

impl<S: StateMachine> Consensus<'_, S> {
    fn run_iteration(&mut self) {
        let started_at = self.shared.read_clocks();
        self.effects.release_messages();
        for input in self.shared.consensus.take_inputs() {
            self.handle_input(started_at, input);
        }
        for (peer, is_connected) in mem::take(&mut self.effects.peers.changes) {
            self.replica
                .handle_link_change(started_at, peer, is_connected, &mut self.effects);
        }
        self.handle_incoming(started_at);
        // The primary needs the votes first, to close the next batch.
        self.effects
            .peers
            .flush(self.shared.cluster.get_primary(self.replica.get_view()));
        self.effects.peers.flush_all();
        for peer in self.shared.cluster.iter_replicas() {
            self.receive_from_peer(peer);
        }
        // Off the fast path the certificate comes first, so that it shares the next batch's sync.
        if self.replica.is_on_fast_path() {
            self.propose_if_due();
        }
        self.replica
            .poll(self.shared.read_clocks(), &mut self.effects);
        self.propose_if_due();
        self.effects.peers.flush_all();
        self.publish_status(started_at);
    }

    /// Asks the log thread for a wake-up, and returns when the next iteration is due without one.
    fn prepare_wait(&self) -> Instant {
        let awaited_position = self.effects.get_awaited_position();
        self.shared.consensus.await_position(awaited_position);
        let is_ready = awaited_position
            .is_some_and(|position| position <= self.shared.log.get_synced_position())
            || !self.effects.incoming.is_empty()
            || self.effects.peers.has_input()
            || self.is_batch_due(self.shared.read_clocks());
        let deadline = self.shared.start_time
            + if is_ready {
                Duration::ZERO
            } else {
                self.replica.get_next_deadline()
            };
        let batch_deadline = Some(self.shared.start_time + self.proposed_at + BATCH_INTERVAL_MAX)
            .filter(|it| self.replica.get_queued_bytes() > 0 && *it > Instant::now());
        self.effects
            .get_deadline()
            .into_iter()
            .chain(batch_deadline)
            .fold(deadline, Instant::min)
    }

    fn handle_input(&mut self, now: Now, input: Input) {
        match input {
            Input::Link(peer, link) => self.effects.peers.insert(peer, *link, self.poll.registry()),
            Input::Submission(view, submission) => {
                self.effects.route(Traffic::FromClient(view, submission))
            }
            Input::Certificate(client, certificate) => {
                let result = self.replica.handle_client_certificate(
                    now,
                    client,
                    certificate,
                    &mut self.effects,
                );
                self.shared.metrics.record_result("client", result);
            }
            Input::SendToPeer(peer, message) => {
                self.effects.dispatch(Recipient::Replica(peer), message)
            }
            Input::CheckpointStored(manifest) => {
                self.replica
                    .handle_checkpoint_stored(now, manifest, &mut self.effects)
            }
        }
    }

    fn receive_from_peer(&mut self, peer: ReplicaId) {
        let mut received_bytes = 0;
        for _ in 0..MESSAGES_PER_ITERATION_MAX {
            let Some((message, size)) = self.effects.peers.receive(peer) else {
                break;
            };
            self.effects.route(Traffic::FromPeer(peer, message));
            self.handle_incoming(self.shared.read_clocks());
            received_bytes += size;
            if received_bytes >= BYTES_PER_ITERATION_MAX {
                break;
            }
        }
    }

    fn handle_incoming(&mut self, now: Now) {
        while let Some(traffic) = self.effects.incoming.pop_front() {
            match traffic {
                Traffic::FromPeer(peer, message) => {
                    let result =
                        self.replica
                            .handle_peer_message(now, peer, message, &mut self.effects);
                    self.shared.metrics.record_result("peer", result);
                }
                Traffic::FromClient(view, submission) => {
                    let client = submission.envelope.get_client();
                    let result =
                        self.replica
                            .handle_submission(now, view, submission, &mut self.effects);
                    if result == Err(Rejection::QueueFull) {
                        self.shared.clients.throttle(client);
                    }
                    self.shared.metrics.record_result("client", result);
                }
                Traffic::ToPeer(..) | Traffic::ToClient(..) => {
                    unreachable!("outgoing traffic is never queued here")
                }
            }
        }
    }

    /// A batch closes when it is full, or when the previous one is durable here and at a quorum. The replicas then
    /// sync in step, and no batch waits for the sync of another (journal/batch-closing.md).
    fn is_batch_due(&self, now: Now) -> bool {
        let is_log_idle = self.shared.log.get_synced_position() >= self.effects.voted_position;
        let is_full = self.replica.has_full_batch();
        let is_quorum_ready = self.replica.is_tip_endorsed()
            || now.monotonic >= self.proposed_at + BATCH_INTERVAL_MAX;
        ((is_log_idle && is_quorum_ready) || is_full)
            && self.replica.can_propose(now)
            && !self.effects.is_congested()
    }

    fn propose_if_due(&mut self) {
        let now = self.shared.read_clocks();
        if self.is_batch_due(now) && self.replica.propose(now, &mut self.effects) {
            self.proposed_at = now.monotonic;
            let duration = self.shared.start_time.elapsed() - now.monotonic;
            self.shared
                .metrics
                .propose_seconds
                .observe(duration.as_secs_f64());
        }
    }

    fn publish_status(&mut self, started_at: Now) {
        let (metrics, now) = (&self.shared.metrics, self.shared.start_time.elapsed());
        metrics
            .consensus_iteration_seconds
            .observe((now - started_at.monotonic).as_secs_f64());
        if now < self.status_due_at {
            return;
        }
        self.status_due_at = now + STATUS_INTERVAL;
        let status = self.replica.get_status();
        metrics.record_status(&status);
        *self.shared.status.lock() = status;
        metrics
            .connected_peers
            .set(self.effects.peers.count_connected() as i64);
        metrics.record_queue_bytes([
            ("primary", self.replica.get_queued_bytes()),
            ("log", self.shared.log.get_unsynced_bytes()),
            ("ledger", self.shared.ledger.get_queued_bytes()),
            ("peers", self.effects.peers.get_unsent_bytes()),
        ]);
    }
}
