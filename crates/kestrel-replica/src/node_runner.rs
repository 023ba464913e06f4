//! Runs the [`Node`] on whichever thread has input for it, and routes its effects to the other threads.
//!
//! Waking a sleeping thread costs as much as a signature verification, and a request would pass five such hand-offs if
//! the node had a thread of its own (journal/threads.md). So the node is behind a lock. Its effects are queued under
//! that lock, which keeps their order, and the system calls that they need are made after it has been released.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, SystemTime};

use kestrel_node::admission::AdmittedSubmission;
use kestrel_node::effect::{ClientMessages, Effect, Event};
use kestrel_node::executor::{ExecutionResult, ExecutionTask};
use kestrel_node::node::Node;
use kestrel_node::quorum_check::QuorumCheck;
use kestrel_protocol::identity::Identity;
use kestrel_protocol::ids::{Now, ReplicaId, Timestamp};
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::record::Record;
use parking_lot::{Mutex, MutexGuard};

use crate::clients::{ClientOutput, ClientQueues};
use crate::error::ServerError;
use crate::events::log_event;
use crate::filter::{MachineFaults, MessageFilter, Traffic};
use crate::ledger::LedgerQueue;
use crate::log_writer::LogWrite;
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;
use crate::peers::PeerLinks;
use crate::shutdown::Shutdown;
use crate::work_queue::WorkQueue;

/// What is behind the node's lock.
struct Core {
    node: Node,
    /// The records that no sync has been requested for.
    records: Vec<Record>,
    filter: Option<Box<dyn MessageFilter>>,
    filter_deadline: Option<Instant>,
    /// The deadline that the timer is set to.
    timer_deadline: Duration,
}

/// Input that waits for the next thread that runs the node.
#[derive(Default)]
struct Inbox {
    submissions: Vec<AdmittedSubmission>,
    results: Vec<ExecutionResult>,
    /// Up to this many more bytes of envelopes can wait, because the node will run before their batch closes.
    free_bytes: usize,
}

/// The threads and links that have new work.
#[derive(Default)]
struct Followup {
    has_log_write: bool,
    has_peer_messages: bool,
    has_proposals: bool,
    has_execution_tasks: bool,
    has_client_output: bool,
    has_ledger_tasks: bool,
}

/// Whether the calling thread has the time to write to the clients' links.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ClientWrites {
    Delegated,
    /// The log thread's choice, unless the next sync is waiting.
    InlineIfIdle,
}

/// The queues into the other threads. The node bounds the work in `log`, `executor` and `ledger`.
#[derive(Clone)]
pub struct ThreadQueues {
    pub log: Arc<WorkQueue<LogWrite>>,
    pub executor: Arc<WorkQueue<ExecutionTask>>,
    pub ledger: Arc<LedgerQueue>,
    pub peers: Arc<PeerLinks>,
    pub clients: Arc<ClientQueues>,
    pub connector: Arc<Mailbox<ReplicaId>>,
}

/// What the [`NodeRunner`] is given.
pub struct NodeContext {
    pub queues: ThreadQueues,
    pub identity: Identity,
    pub machine_faults: Arc<MachineFaults>,
    pub metrics: Arc<Metrics>,
    pub shutdown: Arc<Shutdown>,
    /// The origin of [`Now::monotonic`].
    pub start_time: Instant,
}

/// Reads the wall clock, and the monotonic clock whose origin is `start_time`.
pub fn read_clocks(start_time: Instant) -> Now {
    let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Now {
        monotonic: start_time.elapsed(),
        wall: Timestamp(wall.as_micros() as u64),
    }
}

pub struct NodeRunner {
    context: NodeContext,
    core: Mutex<Core>,
    inbox: Mutex<Inbox>,
}

/// A thread's access to the node, for one call of [`NodeRunner::run_node`].
pub struct NodeAccess<'a> {
    runner: &'a NodeRunner,
    core: MutexGuard<'a, Core>,
    followup: Followup,
    /// This thread verifies them after it has released the lock.
    quorum_checks: VecDeque<QuorumCheck>,
    /// The node's monotonic time.
    now: Duration,
}

impl NodeRunner {
    pub fn new(node: Node, filter: Option<Box<dyn MessageFilter>>, context: NodeContext) -> Self {
        let core = Core {
            node,
            records: Vec::new(),
            filter,
            filter_deadline: None,
            timer_deadline: Duration::MAX,
        };
        Self {
            context,
            core: Mutex::new(core),
            inbox: Mutex::default(),
        }
    }

    /// Removes the records that the log thread has not been given, or has not taken, in order.
    pub fn take_unsynced_records(&self) -> Vec<Record> {
        let mut core = self.core.lock();
        let mut records: Vec<_> = self
            .context
            .queues
            .log
            .take_all()
            .into_iter()
            .flat_map(|write| write.records)
            .collect();
        records.append(&mut core.records);
        records
    }

    /// Leaves `result` to the next thread that runs the node.
    pub fn defer_result(&self, result: ExecutionResult) {
        self.inbox.lock().results.push(result);
    }

    /// Has the peers thread run the node.
    pub fn delegate_run(&self) {
        self.context.queues.peers.mailbox.wake();
    }

    /// Gives the node the input that `provide_input` has, and carries out everything that follows from it.
    pub fn run_node(
        &self,
        client_writes: ClientWrites,
        provide_input: impl FnOnce(&mut NodeAccess<'_>),
    ) {
        let mut access = NodeAccess::new(self, self.core.lock());
        access.refresh_inputs();
        let started_at = access.now;
        provide_input(&mut access);

        // The slower poll indexes the envelopes, for which proposals, votes and replies must not wait.
        access.core.node.poll_urgent();
        access.route_effects();
        if access.followup.is_urgent() {
            let followup = mem::take(&mut access.followup);
            MutexGuard::unlocked(&mut access.core, || {
                followup.carry_out(&self.context, client_writes)
            });
            access.refresh_inputs();
        }

        while !access.poll_node() || !access.quorum_checks.is_empty() {
            if let Some(check) = access.quorum_checks.pop_front() {
                let followup = mem::take(&mut access.followup);
                let verdict = MutexGuard::unlocked(&mut access.core, || {
                    followup.carry_out(&self.context, client_writes);
                    check.verify_signatures(&self.context.identity)
                });
                access.core.node.handle_quorum_verdict(verdict);
            }
            access.refresh_inputs();
        }
        let NodeAccess { core, followup, .. } = access;
        drop(core);
        followup.carry_out(&self.context, client_writes);
        self.context
            .metrics
            .consensus_iteration_seconds
            .observe((self.context.start_time.elapsed() - started_at).as_secs_f64());
    }

    /// Passes verified envelopes to the node, and has it run if that could close a batch. A caller that `has_backlog`, or
    /// that would wait for the lock, leaves that to the peers thread.
    pub fn submit_envelopes(&self, submissions: Vec<AdmittedSubmission>, has_backlog: bool) {
        let byte_count: usize = submissions.iter().map(AdmittedSubmission::get_size).sum();
        let mut inbox = self.inbox.lock();
        inbox.submissions.extend(submissions);
        inbox.free_bytes = inbox.free_bytes.saturating_sub(byte_count);
        let can_wait = inbox.free_bytes > 0;
        drop(inbox);
        if can_wait {
            // Queueing them now takes that work out of the time between the close of their batch and its proposal.
            if let Some(core) = self.core.try_lock().filter(|core| core.filter.is_none()) {
                NodeAccess::new(self, core).refresh_inputs();
            }
            return;
        }

        if has_backlog || self.core.is_locked() {
            self.delegate_run();
        } else {
            self.run_node(ClientWrites::Delegated, |_| ());
        }
    }
}

impl Followup {
    fn is_urgent(&self) -> bool {
        self.has_log_write
            || self.has_peer_messages
            || self.has_execution_tasks
            || self.has_client_output
    }

    fn carry_out(self, context: &NodeContext, client_writes: ClientWrites) {
        if self.has_log_write {
            context.queues.log.notify();
        }
        // The primary needs this replica's notice to close the next batch. The other peers can wait for the replies.
        let is_idle =
            || client_writes == ClientWrites::InlineIfIdle && context.queues.log.is_empty();
        if self.has_client_output && !self.has_proposals && is_idle() {
            context.queues.peers.flush_primary();
            context
                .queues
                .clients
                .send_output(is_idle, context.start_time);
        }
        if self.has_peer_messages {
            context.queues.peers.flush_all();
        }
        if self.has_execution_tasks {
            context.queues.executor.notify();
        }
        if self.has_client_output {
            context
                .queues
                .clients
                .send_output(is_idle, context.start_time);
        }
        if self.has_ledger_tasks {
            context.queues.ledger.tasks.notify();
        }
    }
}

impl<'a> NodeAccess<'a> {
    fn new(runner: &'a NodeRunner, core: MutexGuard<'a, Core>) -> Self {
        Self {
            runner,
            core,
            followup: Followup::default(),
            quorum_checks: VecDeque::new(),
            now: Duration::ZERO,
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

    /// Sets the node's time, and empties the inbox.
    fn refresh_inputs(&mut self) {
        let mut inbox = self.runner.inbox.lock();
        let submissions = mem::take(&mut inbox.submissions);
        let results = mem::take(&mut inbox.results);
        drop(inbox);

        let mut now = read_clocks(self.runner.context.start_time);
        let clock_offset_us = self
            .runner
            .context
            .machine_faults
            .clock_offset_us
            .load(Ordering::Relaxed);
        now.wall.0 = now.wall.0.saturating_add_signed(clock_offset_us);
        self.now = now.monotonic;
        self.core.node.set_time(now);
        self.core
            .node
            .handle_ledger_progress(self.runner.context.queues.ledger.get_finished_bytes());
        for result in results {
            self.core.node.handle_executed(result);
        }
        for submission in submissions {
            self.filter_traffic(Traffic::FromClient(submission));
        }
    }

    /// Returns false if envelopes have arrived meanwhile that no later run is certain to take.
    fn poll_node(&mut self) -> bool {
        self.release_filtered_traffic();
        self.core.node.poll();
        // A filter can turn an outgoing message into input.
        while self.route_effects() && self.core.filter.is_some() {
            self.core.node.poll();
        }

        let filter_deadline = self
            .core
            .filter_deadline
            .map(|deadline| deadline.saturating_duration_since(self.runner.context.start_time));
        let deadline = self
            .core
            .node
            .get_next_deadline()
            .min(filter_deadline.unwrap_or(Duration::MAX));
        if mem::replace(&mut self.core.timer_deadline, deadline) != deadline {
            self.runner
                .context
                .queues
                .peers
                .timer
                .set_deadline(self.runner.context.start_time + deadline);
        }

        let node = &self.core.node;
        let free_bytes = if node.is_batch_pending() {
            node.get_missing_batch_bytes()
        } else {
            0
        };
        let mut inbox = self.runner.inbox.lock();
        let was_waiting = mem::replace(&mut inbox.free_bytes, free_bytes) > 0;
        inbox.submissions.is_empty() || free_bytes > 0 || !was_waiting
    }

    /// Returns whether there were any.
    fn route_effects(&mut self) -> bool {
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
            Effect::VerifyQuorum(check) => self.quorum_checks.push_back(check),
            Effect::SubmitLedgerTask(task) => {
                context.queues.ledger.tasks.push(task);
                self.followup.has_ledger_tasks = true;
            }
            Effect::Report(event) => {
                log_event(&event);
                context.metrics.record_event(&event);
                match event {
                    Event::Diverged(sequence) => context
                        .shutdown
                        .stop_threads(Err(ServerError::Diverged(sequence))),
                    Event::Evicted(number) => context
                        .shutdown
                        .stop_threads(Err(ServerError::Evicted(number))),
                    Event::EnteredConfiguration(_) => context.queues.connector.wake(),
                    Event::Started | Event::EnteredView(_) => context
                        .queues
                        .peers
                        .set_primary(self.core.node.get_primary()),
                    _ => {}
                }
            }
        }
    }

    fn queue_client_output(&mut self, output: ClientOutput) {
        self.runner.context.queues.clients.queue_output(output);
        self.followup.has_client_output = true;
    }

    /// Delivers `traffic` through the filter, if there is one.
    fn filter_traffic(&mut self, traffic: Traffic) {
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
            Traffic::FromClient(submission) => context
                .metrics
                .record_result("client", self.core.node.handle_submission(submission)),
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
