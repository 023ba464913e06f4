//! Everything that runs under the node's lock. The effects are queued here, which keeps their order.

use std::mem;
use std::time::{Duration, Instant};

use kestrel_node::effect::{ClientMessages, Effect, Event};
use kestrel_node::node::Node;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::record::Record;
use parking_lot::MutexGuard;

use super::followup::Followup;
use super::{NodeRunner, PendingSteps};
use crate::clients::ClientOutput;
use crate::filter::{MessageFilter, Traffic};
use crate::log_writer::LogWrite;

/// What is behind the node's lock.
pub struct Core {
    node: Node,
    /// The records that no sync has been requested for.
    pub records: Vec<Record>,
    filter: Option<Box<dyn MessageFilter>>,
    filter_deadline: Option<Instant>,
}

impl Core {
    pub fn new(node: Node, filter: Option<Box<dyn MessageFilter>>) -> Self {
        Self {
            node,
            records: Vec::new(),
            filter,
            filter_deadline: None,
        }
    }
}

/// A thread's access to the node, for one poll.
pub struct NodeAccess<'a> {
    runner: &'a NodeRunner,
    core: MutexGuard<'a, Core>,
    steps: &'a mut PendingSteps,
    followup: Followup,
    /// The node's monotonic time, which is when the lock was taken.
    now: Duration,
}

impl<'a> NodeAccess<'a> {
    /// Takes the lock, sets the node's time, and gives it the input that other threads have left.
    pub(super) fn lock(runner: &'a NodeRunner, steps: &'a mut PendingSteps) -> Self {
        let mut core = runner.core.lock();
        let mut exchange = runner.exchange.lock();
        let reports = mem::take(&mut exchange.reports);
        let results = mem::take(&mut exchange.results);
        drop(exchange);

        let now = runner.read_node_clocks();
        core.node.set_time(now);
        core.node
            .handle_ledger_progress(runner.context.queues.ledger.get_finished_bytes());
        for report in reports {
            core.node.handle_mempool_report(report);
        }
        for result in results {
            core.node.handle_executed(result);
        }
        Self {
            runner,
            core,
            steps,
            followup: Followup::default(),
            now: now.monotonic,
        }
    }

    pub fn get_node(&mut self) -> &mut Node {
        &mut self.core.node
    }

    /// Handles a message that was read at the monotonic time `received_at`.
    pub fn handle_peer_message(
        &mut self,
        peer: ReplicaId,
        message: PeerMessage,
        received_at: Duration,
    ) {
        if self.core.filter.is_some() {
            return self.filter_traffic(Traffic::FromPeer(peer, message));
        }
        let result = self
            .core
            .node
            .handle_peer_message(peer, message, received_at);
        self.runner.context.metrics.record_result("peer", result);
    }

    pub(super) fn poll_and_unlock(mut self) -> Followup {
        self.core.node.poll_urgent();
        self.route_effects();
        // Each signature is followed by another poll, which can do the rest.
        if self.steps.signing_tasks.is_empty() {
            self.poll_node();
        }

        let Self {
            runner,
            core,
            followup,
            now,
            ..
        } = self;
        drop(core);
        let context = &runner.context;
        let hold_time = context.start_time.elapsed() - now;
        context
            .metrics
            .consensus_iteration_seconds
            .observe(hold_time.as_secs_f64());
        followup
    }

    fn poll_node(&mut self) {
        self.release_filtered_traffic();
        self.core.node.poll();
        // A filter can turn an outgoing message into input.
        while self.route_effects() && self.core.filter.is_some() {
            self.core.node.poll();
        }

        let mut deadline = self.core.node.get_next_deadline();
        if let Some(filter_deadline) = self.core.filter_deadline {
            let start_time = self.runner.context.start_time;
            deadline = deadline.min(filter_deadline.saturating_duration_since(start_time));
        }
        let previous_deadline =
            mem::replace(&mut self.runner.exchange.lock().node_deadline, deadline);
        self.followup.has_new_deadline = previous_deadline != deadline;
    }

    /// Returns whether there were any.
    fn route_effects(&mut self) -> bool {
        self.steps
            .signing_tasks
            .extend(self.core.node.drain_signing_tasks());
        for task in self.core.node.drain_mempool_tasks() {
            self.steps.has_mempool_input = true;
            self.steps.has_urgent_mempool_task |= task.is_urgent();
            self.runner.exchange.lock().mempool_tasks.push(task);
        }

        let effects = self.core.node.take_effects();
        let has_effects = !effects.is_empty();
        for effect in effects {
            self.route_effect(effect);
        }
        has_effects
    }

    fn route_effect(&mut self, effect: Effect) {
        let context = &self.runner.context;
        match effect {
            Effect::AppendRecord(record) => self.core.records.push(record),
            Effect::SyncLog(request) => {
                context.queues.log.push(LogWrite {
                    records: mem::take(&mut self.core.records),
                    request,
                });
                self.followup.has_log_write = true;
            }
            Effect::SendToPeers { recipient, message } => {
                let peers = context.identity.iter_peers();
                for peer in peers.filter(|peer| recipient.includes(context.identity.id, *peer)) {
                    self.filter_traffic(Traffic::ToPeer(peer, message.clone()));
                }
            }
            Effect::SendToClients(output)
                if self
                    .core
                    .filter
                    .as_ref()
                    .is_some_and(|filter| filter.affects_answers()) =>
            {
                for (client, message) in output.into_messages() {
                    self.filter_traffic(Traffic::ToClient(client, message));
                }
            }
            Effect::SendToClients(output) => {
                self.queue_client_output(ClientOutput::Messages(output))
            }
            Effect::AnnounceView(view) => self.queue_client_output(ClientOutput::View(view)),
            Effect::Execute(task) => {
                context.queues.executor.push(task);
                self.followup.has_execution_tasks = true;
            }
            Effect::VerifyQuorum(check) => self.steps.quorum_checks.push_back(check),
            Effect::SubmitLedgerTask(task) => {
                context.queues.ledger.tasks.push(task);
                self.followup.has_ledger_tasks = true;
            }
            Effect::Report(event) => {
                if matches!(event, Event::Started | Event::EnteredView(_)) {
                    context
                        .queues
                        .peers
                        .set_primary(self.core.node.get_primary());
                }
                self.followup.events.push(event);
            }
        }
    }

    fn queue_client_output(&mut self, output: ClientOutput) {
        self.runner.context.queues.clients.queue_output(output);
        self.followup.has_client_output = true;
    }

    /// Delivers `traffic` through the filter, if there is one.
    pub(super) fn filter_traffic(&mut self, traffic: Traffic) {
        let Some(filter) = &mut self.core.filter else {
            return self.deliver_traffic(traffic);
        };
        let mut output = Vec::new();
        filter.filter_traffic(Instant::now(), traffic, &mut output);
        // The filter may have held the message back, and names its deadline at the next release.
        self.core.filter_deadline = filter.release_traffic(Instant::now(), &mut output);
        for traffic in output {
            self.deliver_traffic(traffic);
        }
    }

    fn release_filtered_traffic(&mut self) {
        let Some(filter) = &mut self.core.filter else {
            return;
        };
        let mut output = Vec::new();
        self.core.filter_deadline = filter.release_traffic(Instant::now(), &mut output);
        for traffic in output {
            self.deliver_traffic(traffic);
        }
    }

    fn deliver_traffic(&mut self, traffic: Traffic) {
        let context = &self.runner.context;
        match traffic {
            Traffic::FromPeer(peer, message) => {
                let result =
                    self.core
                        .node
                        .handle_peer_message(peer, message, context.start_time.elapsed());
                context.metrics.record_result("peer", result);
            }
            Traffic::FromClient(submission) => {
                self.runner.exchange.lock().submissions.push(submission);
                self.steps.has_mempool_input = true;
            }
            Traffic::ToPeer(peer, message) => {
                self.followup.has_proposals |= matches!(message, PeerMessage::Proposal(_));
                context.queues.peers.queue_message(peer, message, self.now);
                self.followup.has_peer_messages = true;
            }
            Traffic::ToClient(client, message) => {
                let output = ClientMessages {
                    messages: vec![(client, message)],
                    ..ClientMessages::default()
                };
                self.queue_client_output(ClientOutput::Messages(output));
            }
        }
    }
}
