//! One replica without I/O. The server and the simulator drive the same [`Node`].
//!
//! The driver passes in messages and the results of syncs and executions, calls [`Node::poll`], and carries out the
//! [`Effect`]s, the signing tasks and the mempool's tasks. It polls again at [`Node::get_next_deadline`].
//! Rule numbers refer to `docs/protocol.md`.
//!
//! | Part | Job |
//! |---|---|
//! | `consensus` | The state that safety depends on: votes, certificates, finality, the view change, the fence and the gate |
//! | `mempool` | Holds `proposer`, `watch` and all else that works per envelope. The driver runs it beside the node |
//! | `proposer`, `queue`, `quota`, `mac_reports` | Admits envelopes at the primary, and shares the log fairly |
//! | `pacing`, `headroom` | Decide when a batch closes and when the log syncs |
//! | `detector`, `watch`, `forward`, `evidence`, `health` | Decide when to leave a view, and notice this machine's own faults |
//! | `fetch`, `transfer`, `download`, `checkpoint` | Bring the replica up to date |
//! | `handover` | Moves to the next configuration once the firms' approval of it is final |
//! | `messages`, `poll`, `serve`, `heartbeat` | Route messages and timers to those parts, and answer peers |

mod checkpoint;
mod consensus;
mod detector;
mod download;
mod evidence;
mod fetch;
mod flood_limit;
mod forward;
mod handover;
mod headroom;
mod health;
mod heartbeat;
mod mac_reports;
mod mempool;
mod messages;
mod ordered;
mod outbox;
mod pacing;
mod peers;
mod poll;
mod proposer;
mod queue;
mod quota;
mod serve;
mod silence;
#[cfg(test)]
mod tests;
mod timing;
mod transfer;
mod watch;

use std::sync::Arc;
use std::time::Duration;

use self::checkpoint::Checkpoints;
use self::consensus::{Consensus, Startup};
pub use self::consensus::{REJOIN_VIEW_DISTANCE, SigningResult, SigningTask, selection};
use self::detector::{FailureDetector, Observation};
use self::fetch::Fetcher;
use self::handover::Handover;
use self::headroom::Headroom;
use self::health::Health;
pub use self::mempool::{Mempool, MempoolReport, MempoolTask};
use self::mempool::{MempoolSummary, Role, Task};
use self::outbox::{Outbox, Target};
use self::pacing::Pacer;
use self::peers::Peers;
pub use self::timing::Timing;
use self::transfer::Transfer;
use crate::effect::{Effect, Suspicion, SyncedPosition};
use crate::executor::{ExecutionResult, Executor};
use crate::quorum_check::QuorumVerdict;
use crate::replay::RecoveredState;
use kestrel_protocol::checkpoint::Manifest;
use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::identity::Identity;
use kestrel_protocol::ids::{Now, ReplicaId, View};
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::record::DurableState;
pub use kestrel_protocol::rejection::{Rejection, RejectionKind};
use kestrel_protocol::state_machine::StateMachine;

/// How much work may wait for the log, the executor and the ledger. At any of these limits the node adds no batches.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    pub unsynced_bytes_max: usize,
    pub unexecuted_bytes_max: usize,
    pub ledger_bytes_max: usize,
}

impl Default for Capacity {
    fn default() -> Self {
        Self {
            // About 30 ms of a fast disk.
            unsynced_bytes_max: 16 << 20,
            // About 100 ms of execution.
            unexecuted_bytes_max: 8 << 20,
            // About 1 s of the highest rate.
            ledger_bytes_max: 64 << 20,
        }
    }
}

#[derive(Clone)]
pub struct NodeOptions {
    pub identity: Identity,
    pub timing: Timing,
    pub capacity: Capacity,
    pub directory: ClientDirectory,
    /// Random, so that an answer to an earlier process's startup query is not taken for a fresh one.
    pub nonce: u64,
}

/// The bytes in a node's queues.
#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    pub queued_bytes: usize,
    pub unsynced_bytes: usize,
    pub unexecuted_bytes: usize,
    pub ledger_bytes: usize,
}

pub struct Node {
    identity: Identity,
    timing: Timing,
    capacity: Capacity,
    outbox: Outbox,
    consensus: Consensus,
    mempool: MempoolSummary,
    /// The latest role that the mempool has been given.
    mempool_role: Role,
    pacer: Pacer,
    headroom: Headroom,
    peers: Peers,
    detector: FailureDetector,
    health: Health,
    fetcher: Fetcher,
    transfer: Option<Transfer>,
    startup: Startup,
    checkpoints: Checkpoints,
    handover: Handover,
    schedule: heartbeat::Schedule,
    announced_view: Option<View>,
}

impl Node {
    /// Starts a node at `now`, and returns it with the executor of its tasks.
    pub fn new<S: StateMachine>(
        options: NodeOptions,
        mut recovered: RecoveredState<S>,
        now: Now,
    ) -> (Self, Executor<S>) {
        let NodeOptions {
            identity,
            timing,
            capacity,
            directory,
            nonce,
        } = options;
        let cluster = Arc::clone(&identity.cluster);
        let checkpoints = Checkpoints::new(
            identity.clone(),
            recovered.stored_checkpoint.take(),
            recovered.stable_checkpoint.take(),
        );
        let diverged_sequence = recovered.diverged_sequence;
        let waived_view = recovered.waived_view;
        let awaited_peers = std::mem::take(&mut recovered.awaited_peers);
        let (consensus, engine) =
            Consensus::new(identity.clone(), directory.clone(), capacity, recovered);
        let executor = Executor::new(identity.clone(), directory, engine);

        let mut node = Self {
            outbox: Outbox::new(identity.clone()),
            mempool: MempoolSummary::default(),
            mempool_role: Role::default(),
            pacer: Pacer::new(timing, &cluster),
            peers: Peers::new(&identity),
            detector: FailureDetector::new(Arc::clone(&cluster), timing, consensus.get_view()),
            health: Health::default(),
            headroom: Headroom::default(),
            fetcher: Fetcher::default(),
            transfer: None,
            startup: Startup::new(
                identity.clone(),
                nonce,
                now.monotonic + timing.startup_timeout,
                waived_view,
                awaited_peers,
            ),
            schedule: heartbeat::Schedule::default(),
            announced_view: None,
            checkpoints,
            handover: Handover::default(),
            consensus,
            identity,
            timing,
            capacity,
        };
        node.outbox.now = now;
        if let Some(sequence) = diverged_sequence {
            node.consensus.report_divergence(sequence, &mut node.outbox);
        }
        (node, executor)
    }

    /// Sets the time of the calls that follow. Its monotonic part must not decrease.
    pub fn set_time(&mut self, now: Now) {
        assert!(
            now.monotonic >= self.outbox.now.monotonic,
            "the monotonic clock has gone back"
        );
        self.outbox.now = now;
    }

    /// Removes the tasks for the [`Mempool`], in order. The driver passes its reports to [`Self::handle_mempool_report`].
    pub fn drain_mempool_tasks(&mut self) -> impl Iterator<Item = MempoolTask> {
        self.outbox.mempool_tasks.drain(..)
    }

    /// Removes what is to be signed. The driver passes the results to [`Self::handle_signed`], in any order.
    pub fn drain_signing_tasks(&mut self) -> impl Iterator<Item = SigningTask> {
        self.outbox.signing_tasks.drain(..)
    }

    /// Removes the effects so far, in order.
    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.outbox.effects)
    }

    pub fn handle_mempool_report(&mut self, mut report: MempoolReport) {
        self.mempool = report.summary;
        self.outbox.effects.append(&mut report.effects);
        self.outbox.signing_tasks.append(&mut report.signing_tasks);
        for (view, reason) in report.suspicions {
            match reason {
                _ if view != self.consensus.get_view() => {}
                Suspicion::InvalidProposal => self.consensus.halt_view(reason, &mut self.outbox),
                _ => self.consensus.suspect_view(reason, &mut self.outbox),
            }
        }
    }

    pub fn handle_signed(&mut self, result: SigningResult) {
        self.consensus.handle_signed(result, &mut self.outbox);
    }

    pub fn handle_link_change(&mut self, peer: ReplicaId, is_connected: bool) {
        self.peers
            .note_link(peer, is_connected, self.outbox.now.monotonic);
        if is_connected {
            self.send_heartbeat(peer);
            self.startup
                .send_query(peer, &self.consensus, &mut self.outbox);
        }
    }

    pub fn handle_synced(&mut self, synced: SyncedPosition) {
        let times = self.consensus.handle_synced(synced, &mut self.outbox);
        self.schedule.sync_duration = times.finished_at - times.requested_at;
    }

    pub fn handle_quorum_verdict(&mut self, verdict: QuorumVerdict) {
        self.consensus.handle_quorum_verdict(verdict);
    }

    pub fn handle_executed(&mut self, mut result: ExecutionResult) {
        match &mut result {
            ExecutionResult::ExecutedBatch {
                execution,
                charged_replies,
                ..
            } => {
                self.pacer.set_pending_work(execution.has_pending_work);
                let is_primary = self.consensus.is_primary();
                let can_vote = self.consensus.can_vote_on_proposals();
                if (is_primary || can_vote) && !charged_replies.is_empty() {
                    let task = Task::ChargeReplies(std::mem::take(charged_replies));
                    self.outbox.submit_mempool_task(task);
                }
                if is_primary && can_vote && !execution.throttled_envelopes.is_empty() {
                    let task =
                        Task::PauseClients(std::mem::take(&mut execution.throttled_envelopes));
                    self.outbox.submit_mempool_task(task);
                }
            }
            ExecutionResult::InstalledCheckpoint { .. } => self.extend_log_preference(),
        }
        self.consensus.handle_executed(result, &mut self.outbox);
    }

    /// Handles the total [`crate::effect::LedgerTask::get_size`] of the tasks that the ledger has finished.
    pub fn handle_ledger_progress(&mut self, finished_bytes: u64) {
        if self.outbox.note_ledger_progress(finished_bytes) {
            self.health.note_ledger_progress();
        }
    }

    /// Handles the ledger's notice that the checkpoint of `manifest` is durable.
    pub fn handle_checkpoint_stored(&mut self, manifest: Manifest) {
        self.checkpoints.handle_stored(manifest, &mut self.outbox);
    }

    /// Sends a message of the ledger's, which promises nothing.
    pub fn send_ledger_message(&mut self, peer: ReplicaId, message: PeerMessage) {
        self.outbox.send(Target::One(peer), message);
    }

    /// Closes a batch if one is due, without the slower work of [`Self::poll`], which must still follow. A driver that
    /// carries out the effects in between gets the batch and the replies on their way sooner.
    pub fn poll_urgent(&mut self) {
        self.handle_notices();
        self.consensus.release_answers(&mut self.outbox);
        self.handle_own_messages();
        self.poll_proposal();
        self.poll_sync();
    }

    /// Does the work that is cheaper once per drain of input than once per message, and runs the timers.
    pub fn poll(&mut self) {
        self.poll_startup();
        self.poll_heartbeat();
        self.advance_consensus();

        if self.startup.is_answered() {
            self.poll_catch_up();
            self.poll_suspicion();
            self.advance_consensus();
        }
        self.poll_sync();
        self.consensus.sign_held_statements(&mut self.outbox);
        self.outbox.release_due_messages();
    }

    /// Returns the monotonic time at which [`Self::poll`] must run even without input.
    pub fn get_next_deadline(&self) -> Duration {
        let now = self.outbox.now.monotonic;
        let is_ledger_full = self.outbox.get_ledger_bytes() >= self.capacity.ledger_bytes_max;
        let deadlines = [
            self.get_batch_deadline(),
            self.get_sync_deadline(),
            self.consensus.get_proof_deadline(now),
            self.outbox.get_deadline(),
            self.fetcher.get_deadline(),
            self.mempool.poll_at,
            self.detector.get_deadline(self.observe()),
            is_ledger_full.then_some(now + self.timing.fetch_delay),
        ];
        deadlines
            .into_iter()
            .flatten()
            .fold(self.schedule.heartbeat_at, Duration::min)
    }

    /// Returns what this replica has promised, including records that are not synced yet.
    pub fn get_durable_state(&self) -> &DurableState {
        self.consensus.get_durable_state()
    }

    pub fn get_backlog(&self) -> Backlog {
        Backlog {
            queued_bytes: self.mempool.queued_bytes,
            unsynced_bytes: self.consensus.get_log().get_unsynced_bytes(),
            unexecuted_bytes: self.consensus.get_chain().get_unexecuted_bytes(),
            ledger_bytes: self.outbox.get_ledger_bytes(),
        }
    }

    /// Notes that the driver has asked the primary for a whole proposal (rule O11).
    pub fn note_missing_copies(&mut self) {
        self.detector
            .note_missing_copies(self.outbox.now.monotonic, &self.peers);
    }

    /// Returns the smoothed round trip to a quorum.
    pub fn get_round_trip(&self) -> Duration {
        self.peers.get_round_trip()
    }

    pub fn get_identity(&self) -> &Identity {
        &self.identity
    }

    pub fn get_primary(&self) -> ReplicaId {
        self.consensus.get_primary()
    }

    pub fn is_congested(&self) -> bool {
        self.consensus.is_congested(&self.outbox)
    }

    fn observe(&self) -> Observation<'_> {
        Observation {
            now: self.outbox.now.monotonic,
            consensus: &self.consensus,
            peers: &self.peers,
        }
    }
}
