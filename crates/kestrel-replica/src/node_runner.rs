//! Runs the [`Node`] and the [`Mempool`] on whichever thread has input for them.
//!
//! Waking a sleeping thread costs as much as a signature verification, and a request would pass five such hand-offs if
//! the node had a thread of its own (journal/threads.md). So the thread that brings an input runs every step that follows
//! from it, in [`NodeRunner::run_node`].
//!
//! | Input | Thread | What usually follows |
//! |---|---|---|
//! | Envelopes | `clients-N` | They enter the mempool. The node runs only for a batch's first envelope, or a full batch |
//! | A proposal | `peers` | It wakes `log` and `executor`, signs and sends the vote, and then indexes the batch |
//! | Votes, local commits | `peers` | It verifies the quorum |
//! | `Stored` notices, a timer | `peers` | The primary takes the next batch from the mempool, and signs and sends it |
//! | A finished sync | `log` | It sends its notice, and the replies |
//! | An executed batch | `executor` | The replies, if the sync has finished first |
//! | A fetched history, a stored checkpoint | `decoder`, `background` | Catch-up, or a checkpoint's vote |
//!
//! The node's lock covers work per batch, and the mempool's lock work per envelope. No thread holds both. A batch's
//! signatures, all system calls and all logging happen outside them (journal/mempool.md).

mod access;
mod followup;

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, SystemTime};

use kestrel_node::admission::AdmittedSubmission;
use kestrel_node::executor::{ExecutionResult, ExecutionTask};
use kestrel_node::node::{Mempool, MempoolReport, MempoolTask, Node, SigningTask};
use kestrel_node::quorum_check::QuorumCheck;
use kestrel_protocol::identity::Identity;
use kestrel_protocol::ids::{Now, ReplicaId, Timestamp};
use kestrel_protocol::record::Record;
use parking_lot::{Mutex, MutexGuard};

use self::access::{Core, NodeAccess};
use crate::clients::ClientQueues;
use crate::filter::{MachineFaults, MessageFilter, Traffic};
use crate::ledger::LedgerQueue;
use crate::log_writer::LogWrite;
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;
use crate::peers::PeerLinks;
use crate::shutdown::Shutdown;
use crate::work_queue::WorkQueue;

/// Envelopes that may wait for the mempool. Past this, a client thread waits for its lock.
const WAITING_SUBMISSION_COUNT_MAX: usize = 1024;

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

/// What passes between the node, the mempool and the timer. Each producer appends under its own lock, which keeps the order.
#[derive(Default)]
struct Exchange {
    results: Vec<ExecutionResult>,
    reports: Vec<MempoolReport>,
    mempool_tasks: Vec<MempoolTask>,
    submissions: Vec<AdmittedSubmission>,
    node_deadline: Duration,
}

/// The steps that one thread has yet to run without the node's lock.
#[derive(Default)]
struct PendingSteps {
    has_urgent_mempool_task: bool,
    signing_tasks: VecDeque<SigningTask>,
    quorum_checks: VecDeque<QuorumCheck>,
    has_mempool_input: bool,
}

pub struct NodeRunner {
    context: NodeContext,
    core: Mutex<Core>,
    mempool: Mutex<Mempool>,
    exchange: Mutex<Exchange>,
    /// The deadline that the timer is set to.
    timer_deadline: Mutex<Duration>,
    has_filter: bool,
}

impl NodeRunner {
    pub fn new(
        node: Node,
        mempool: Mempool,
        filter: Option<Box<dyn MessageFilter>>,
        context: NodeContext,
    ) -> Self {
        Self {
            context,
            has_filter: filter.is_some(),
            core: Mutex::new(Core::new(node, filter)),
            mempool: Mutex::new(mempool),
            exchange: Mutex::default(),
            timer_deadline: Mutex::new(Duration::MAX),
        }
    }

    /// Gives the node the input that `provide_input` has, and runs every step that follows from it, the most urgent first.
    pub fn run_node(
        &self,
        client_writes: ClientWrites,
        provide_input: impl FnOnce(&mut NodeAccess<'_>),
    ) {
        let identity = &self.context.identity;
        let steps = &mut PendingSteps::default();
        self.poll_node(steps, client_writes, provide_input);

        loop {
            if mem::take(&mut steps.has_urgent_mempool_task) {
                steps.has_mempool_input = true;
                if self.run_mempool(self.mempool.lock()) {
                    self.poll_node(steps, client_writes, |_| ());
                }
            } else if let Some(task) = steps.signing_tasks.pop_front_if(|task| task.is_urgent()) {
                let result = task.sign(identity);
                self.poll_node(steps, client_writes, |access| {
                    access.get_node().handle_signed(result)
                });
            } else if !steps.signing_tasks.is_empty() {
                let results = Vec::from_iter(
                    steps
                        .signing_tasks
                        .drain(..)
                        .map(|task| task.sign(identity)),
                );
                self.poll_node(steps, client_writes, |access| {
                    for result in results {
                        access.get_node().handle_signed(result);
                    }
                });
            } else if let Some(check) = steps.quorum_checks.pop_front() {
                let verdict = check.verify_signatures(identity);
                self.poll_node(steps, client_writes, |access| {
                    access.get_node().handle_quorum_verdict(verdict)
                });
            } else if mem::take(&mut steps.has_mempool_input) && self.try_run_mempool() {
                self.poll_node(steps, client_writes, |_| ());
            } else {
                return;
            }
        }
    }

    /// Passes verified envelopes to the mempool, and has the node run if they could close a batch. A caller that
    /// `has_backlog` leaves that to the peers thread.
    pub fn submit_envelopes(&self, submissions: Vec<AdmittedSubmission>, has_backlog: bool) {
        if self.has_filter {
            return self.run_node(ClientWrites::Delegated, |access| {
                for submission in submissions {
                    access.filter_traffic(Traffic::FromClient(submission));
                }
            });
        }

        let mut exchange = self.exchange.lock();
        exchange.submissions.extend(submissions);
        let is_full = exchange.submissions.len() > WAITING_SUBMISSION_COUNT_MAX;
        drop(exchange);
        let mut needs_poll = is_full && self.run_mempool(self.mempool.lock());
        needs_poll |= self.try_run_mempool();
        if !needs_poll {
            return;
        }
        if has_backlog {
            self.delegate_run();
        } else {
            self.run_node(ClientWrites::Delegated, |_| ());
        }
    }

    /// Leaves `result` to the next thread that runs the node.
    pub fn defer_result(&self, result: ExecutionResult) {
        self.exchange.lock().results.push(result);
    }

    /// Has the peers thread run the node.
    pub fn delegate_run(&self) {
        self.context.queues.peers.mailbox.wake();
    }

    /// Removes the records that the log thread has not been given, or has not taken, in order.
    pub fn take_unsynced_records(&self) -> Vec<Record> {
        let mut core = self.core.lock();
        let writes = self.context.queues.log.take_all().into_iter();
        let mut records = Vec::from_iter(writes.flat_map(|write| write.records));
        records.append(&mut core.records);
        records
    }

    /// The only step that holds the node's lock. It then wakes the other threads, and writes the messages.
    fn poll_node(
        &self,
        steps: &mut PendingSteps,
        client_writes: ClientWrites,
        provide_input: impl FnOnce(&mut NodeAccess<'_>),
    ) {
        let mut access = NodeAccess::lock(self, steps);
        provide_input(&mut access);
        let followup = access.poll_and_unlock();

        let has_new_deadline = followup.has_new_deadline;
        followup.carry_out(&self.context, client_writes);
        if has_new_deadline {
            self.update_timer();
        }
    }

    /// Like [`Self::run_mempool`], but leaves the input to a thread that holds the lock. Each holder calls this afterwards.
    fn try_run_mempool(&self) -> bool {
        let has_input = || {
            let exchange = self.exchange.lock();
            !exchange.mempool_tasks.is_empty() || !exchange.submissions.is_empty()
        };
        let mut needs_poll = false;
        while has_input()
            && let Some(mempool) = self.mempool.try_lock()
        {
            needs_poll |= self.run_mempool(mempool);
        }
        needs_poll
    }

    /// Runs the queued tasks, and then adds the queued envelopes. Returns whether the node must be polled.
    fn run_mempool(&self, mut mempool: MutexGuard<'_, Mempool>) -> bool {
        let metrics = &self.context.metrics;
        let mut exchange = self.exchange.lock();
        let tasks = mem::take(&mut exchange.mempool_tasks);
        let submissions = mem::take(&mut exchange.submissions);
        drop(exchange);

        mempool.set_time(self.read_node_clocks());
        for task in tasks {
            metrics.record_result("peer", mempool.run_task(task));
        }
        for submission in submissions {
            metrics.record_result("client", mempool.handle_submission(submission));
        }

        let Some(report) = mempool.take_report() else {
            return false;
        };
        let is_urgent = report.is_urgent();
        self.exchange.lock().reports.push(report);
        is_urgent
    }

    fn update_timer(&self) {
        let mut timer_deadline = self.timer_deadline.lock();
        let deadline = self.exchange.lock().node_deadline;
        if mem::replace(&mut *timer_deadline, deadline) != deadline {
            let timer = &self.context.queues.peers.timer;
            timer.set_deadline(self.context.start_time + deadline);
        }
    }

    fn read_node_clocks(&self) -> Now {
        let mut now = read_clocks(self.context.start_time);
        let offset_us = &self.context.machine_faults.clock_offset_us;
        now.wall.0 = now
            .wall
            .0
            .saturating_add_signed(offset_us.load(Ordering::Relaxed));
        now
    }
}
