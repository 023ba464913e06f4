//! The replica state machine.
//!
//! A request passes through `propose` (primary) or `order` (backup), then `vote`, `certify` and `finalize`.
//! `suspicion` and `watch` decide when to leave a view, and `view_change` does it. `fetch`, `transfer` and
//! `startup` bring a replica up to date. Rule numbers refer to `docs/protocol.md`.

mod certify;
mod chain;
mod checkpoint;
mod collector;
mod fetch;
mod finalize;
mod heartbeat;
mod order;
mod pacing;
mod peers;
mod propose;
mod queue;
mod rejection;
pub mod selection;
mod serve;
mod startup;
mod suspicion;
#[cfg(test)]
mod tests;
mod timestamps;
mod timing;
mod transfer;
mod view_change;
mod vote;
mod watch;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

pub use rejection::Rejection;
pub use startup::REJOIN_VIEW_DISTANCE;
pub use timing::Timing;

use crate::batch::HistoryPoint;
use crate::cluster::Cluster;
use crate::crypto::Signer;
use crate::directory::ClientDirectory;
use crate::replay::RecoveredState;

use crate::environment::{Environment, Recipient, Suspicion, Urgency};
use crate::gate::Gated;
use crate::ids::{Now, ReplicaId, Sequence, View, WritePosition};
use crate::message::consensus::{
    Certificate, CommitProof, LocalCommit, NewView, Timeout, ViewChange, Vote,
};
use crate::message::peer::PeerMessage;
use crate::record::{DurableState, Record};
use crate::signed::{Signable, Signed};
use crate::state_machine::StateMachine;
use crate::status::{ReplicaState, ReplicaStatus};

#[derive(Clone)]
pub struct ReplicaOptions {
    pub cluster: Arc<Cluster>,
    pub id: ReplicaId,
    pub key: Arc<dyn Signer>,
    pub timing: Timing,
    pub directory: ClientDirectory,
    /// Random, so that an answer to an earlier process's startup query is not taken for a fresh one.
    pub nonce: u64,
}

/// The volatile state of the current view. Entering a view replaces all of it.
#[derive(Default)]
struct ViewState {
    entered_at: Duration,
    /// The write that entered the view.
    position: WritePosition,
    /// False in the view that the process started in, where it may have proposed before (rule O2).
    may_propose: bool,
    /// Set once the primary has contradicted itself or this replica's chain (rule O7).
    is_halted: bool,
    suspicion: Option<Suspicion>,
    is_announced: bool,
    pacing: pacing::Pacing,
    orders: BTreeMap<Sequence, order::ReceivedOrder>,
    votes: collector::Collector<Vote>,
    local_commits: collector::Collector<LocalCommit>,
    /// Own votes that no own local commit covers yet.
    uncertified_votes: VecDeque<vote::CastVote>,
    /// A verified certificate whose history this replica does not hold yet.
    pending_certificate: Option<Certificate>,
    timeouts: BTreeMap<ReplicaId, Signed<Timeout>>,
    /// At the primary: the verified reports, and the message that it built from them.
    view_changes: BTreeMap<ReplicaId, Signed<ViewChange>>,
    new_view: Option<Arc<NewView>>,
    /// The start history without its last, empty batch.
    start_base: Option<HistoryPoint>,
}

/// One replica. The driver calls `start`, then the handlers.
pub struct Replica<S: StateMachine> {
    cluster: Arc<Cluster>,
    id: ReplicaId,
    key: Arc<dyn Signer>,
    timing: Timing,
    directory: ClientDirectory,
    now: Now,
    /// Includes the records that are appended and not yet synced.
    durable: DurableState,
    appended_position: WritePosition,
    /// The latest write that a vote, a local commit or a report depends on.
    promise_position: WritePosition,
    chain: chain::Chain<S>,
    /// A verified commit proof whose history this replica does not hold yet.
    pending_proof: Option<CommitProof>,
    current: ViewState,
    peers: peers::Peers,
    queue: queue::FairQueue,
    watcher: watch::Watcher,
    timers: suspicion::Timers,
    schedule: heartbeat::Schedule,
    fetcher: fetch::Fetcher,
    checkpoints: checkpoint::Checkpoints,
    transfer: Option<transfer::Transfer>,
    startup: startup::Startup,
    proposed_at: Duration,
    is_diverged: bool,
    replay_divergence: Option<Sequence>,
}

impl<S: StateMachine> Replica<S> {
    pub fn new(options: ReplicaOptions, recovered: RecoveredState<S>) -> Self {
        let ReplicaOptions {
            cluster,
            id,
            key,
            timing,
            directory,
            nonce,
        } = options;
        let replica = Self {
            durable: recovered.durable,
            chain: chain::Chain::new(
                recovered.engine,
                recovered.batches,
                recovered.recent_runs,
                cluster.get_limits(),
            ),
            peers: peers::Peers::new(&cluster, id),
            queue: queue::FairQueue::new(cluster.get_limits().batch_bytes_max),
            checkpoints: checkpoint::Checkpoints::new(
                recovered.stored_checkpoint,
                recovered.stable_checkpoint,
            ),
            startup: startup::Startup::new(nonce),
            now: Now::default(),
            appended_position: WritePosition(0),
            promise_position: WritePosition(0),
            pending_proof: None,
            current: ViewState::default(),
            watcher: watch::Watcher::default(),
            timers: suspicion::Timers::default(),
            schedule: heartbeat::Schedule::default(),
            fetcher: fetch::Fetcher::default(),
            transfer: None,
            proposed_at: Duration::ZERO,
            is_diverged: false,
            replay_divergence: recovered.diverged_sequence,
            cluster,
            id,
            key,
            timing,
            directory,
        };
        replica.publish_clients(replica.chain.get_engine().iter_clients());
        replica
    }

    /// Handles a message from the authenticated replica `sender`, which may be this replica.
    pub fn handle_peer_message(
        &mut self,
        now: Now,
        sender: ReplicaId,
        message: PeerMessage,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        self.now = now;
        self.peers.admit(sender, now.monotonic)?;
        let result = self.dispatch_message(sender, message, environment);
        if result == Err(Rejection::InvalidSignature) {
            // No correct replica sends one, and each costs a verification.
            self.peers
                .mute(sender, now.monotonic + self.timing.mute_duration);
        }
        result
    }

    fn dispatch_message(
        &mut self,
        sender: ReplicaId,
        message: PeerMessage,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        match message {
            PeerMessage::Heartbeat(heartbeat) => self.handle_heartbeat(sender, heartbeat),
            PeerMessage::StartupQuery { nonce } => {
                self.handle_startup_query(sender, nonce, environment)
            }
            PeerMessage::StartupAnswer(answer) => {
                self.handle_startup_answer(sender, *answer, environment)
            }
            // Rule R1: adopting a view or a certificate now would raise the marks that the answers are checked against.
            _ if !self.startup.is_complete() => Err(Rejection::Starting),
            PeerMessage::OrderRequest { order, batch, macs } => {
                self.handle_order(sender, order, Some(batch), macs, environment)
            }
            PeerMessage::OrderHeader(order) => self.handle_order_header(sender, order, environment),
            PeerMessage::Vote(vote) => self.handle_vote(sender, vote, environment),
            PeerMessage::LocalCommit(local_commit) => {
                self.handle_local_commit(sender, local_commit)
            }
            PeerMessage::Equivocation(evidence) => self.handle_equivocation(*evidence, environment),
            PeerMessage::Timeout { timeout, previous } => {
                self.handle_timeout(sender, timeout, previous, environment)
            }
            PeerMessage::TimeoutCertificate(certificate) => {
                self.handle_timeout_certificate(certificate, environment)
            }
            PeerMessage::ViewChange(view_change) => {
                self.handle_view_change(sender, *view_change, environment)
            }
            PeerMessage::NewView(new_view) => self.handle_new_view(sender, &new_view, environment),
            PeerMessage::Forward(submission) => self.handle_forward(sender, submission),
            PeerMessage::Fetch {
                final_sequence,
                target,
                prefers_log,
            } => self.handle_fetch(sender, final_sequence, target, prefers_log, environment),
            PeerMessage::History(history) => self.handle_history(sender, *history, environment),
            PeerMessage::CheckpointVote(vote) => {
                self.handle_checkpoint_vote(sender, vote, environment)
            }
            PeerMessage::CheckpointOffer(offer) => {
                self.handle_checkpoint_offer(sender, offer, environment)
            }
            PeerMessage::Chunk {
                sequence,
                index,
                data,
            } => self.handle_chunk(sender, sequence, index, &data, environment),
            PeerMessage::ChunkRequest { .. }
            | PeerMessage::BackfillRequest { .. }
            | PeerMessage::Backfill { .. } => self.pass_to_ledger(sender, message, environment),
        }
    }

    /// Does the work that is cheaper once per drain of input than once per message, and runs the timers.
    pub fn poll(&mut self, now: Now, environment: &mut dyn Environment) {
        self.now = now;
        self.poll_startup(environment);
        if self.startup.is_complete() {
            self.advance(environment);
            self.poll_transfer(environment);
            self.poll_fetch(environment);
            self.poll_watches(environment);
            self.poll_suspicion(environment);
        }
        self.poll_heartbeat(environment);
    }

    /// Returns the monotonic time at which `poll` must run even without input.
    pub fn get_next_deadline(&self) -> Duration {
        let deadlines = [
            self.fetcher.get_deadline(),
            self.watcher.get_deadline(),
            self.schedule.congestion_retry_at,
            self.current.pacing.certificate_due_at,
        ];
        deadlines
            .into_iter()
            .flatten()
            .fold(self.schedule.heartbeat_at, Duration::min)
    }

    /// Votes, certifies and finalizes as far as the held batches allow. Each step can open the window for another.
    fn advance(&mut self, environment: &mut dyn Environment) {
        loop {
            let is_congested = environment.is_congested();
            self.schedule.congestion_retry_at =
                is_congested.then(|| self.now.monotonic + self.timing.fetch_delay);
            if is_congested {
                self.current.pacing.certificate_due_at = None;
                return;
            }
            self.restore_voted_chain(environment);
            self.confirm_start_history(environment);
            self.vote_on_held_batches(environment);
            let has_certified = self.advance_certificate(environment);
            let has_finalized = self.advance_finality(environment);
            let has_joined = self.advance_membership(environment);
            if !(has_certified || has_finalized || has_joined) {
                return;
            }
        }
    }

    pub fn get_status(&self) -> ReplicaStatus {
        let state = match (self.durable.is_fenced, self.is_voting(), self.is_active()) {
            (true, _, _) => ReplicaState::Fenced,
            (false, false, _) => ReplicaState::Starting,
            (false, true, false) => ReplicaState::ChangingView,
            (false, true, true) => ReplicaState::Active,
        };
        ReplicaStatus {
            id: self.id,
            state,
            waiting_for: self
                .describe_transfer_wait()
                .or_else(|| self.describe_startup_wait())
                .or_else(|| self.describe_view_wait()),
            view: self.get_view(),
            primary: self.get_primary(),
            executed_sequence: self.chain.get_executed_point().sequence,
            certified_sequence: self.durable.get_certified().point.sequence,
            final_sequence: self.chain.get_final_point().sequence,
            stable_sequence: self.checkpoints.get_stable_sequence(),
        }
    }

    /// Returns what this replica has promised, including records that are not synced yet.
    pub fn get_durable_state(&self) -> &DurableState {
        &self.durable
    }

    pub fn get_view(&self) -> View {
        self.durable.get_view()
    }

    fn get_primary(&self) -> ReplicaId {
        self.cluster.get_primary(self.get_view())
    }

    fn is_primary(&self) -> bool {
        self.get_primary() == self.id
    }

    /// Returns whether this replica may sign protocol messages (rules R1 and R3).
    fn is_voting(&self) -> bool {
        self.startup.is_caught_up && !self.durable.is_fenced && !self.is_diverged
    }

    /// Returns whether this replica holds a certificate of its current view (rule V5).
    fn is_active(&self) -> bool {
        self.durable.get_certified().view == self.get_view()
    }

    fn check_view(&self, view: View) -> Result<(), Rejection> {
        if view == self.get_view() {
            Ok(())
        } else {
            Err(Rejection::WrongView)
        }
    }

    /// Guards the messages that are kept for startup answers (rule R1). One of a view that may never begin would hide
    /// its signer's later messages, and would restart that replica's rejoin for ever once it is repaired.
    fn check_view_is_near(&self, view: View) -> Result<(), Rejection> {
        if view <= self.get_view().next() {
            Ok(())
        } else {
            Err(Rejection::WrongView)
        }
    }

    fn sign<T: Signable>(&self, body: T) -> Signed<T> {
        Signed::sign(body, &self.cluster, self.id, &*self.key)
    }

    fn append_record(
        &mut self,
        record: Record,
        urgency: Urgency,
        environment: &mut dyn Environment,
    ) {
        self.durable.apply(&record);
        self.appended_position = self.appended_position.next();
        if !matches!(record, Record::Batch(_) | Record::Committed(_)) {
            self.promise_position = self.appended_position;
        }
        environment.append_record(record, urgency);
    }

    /// Holds `value` until everything that this replica has promised so far is durable.
    fn gate_on_promises<T>(&self, value: T) -> Gated<T> {
        Gated::new(self.promise_position, value)
    }

    /// Holds `value` until the current view is durable.
    fn gate_on_view<T>(&self, value: T) -> Gated<T> {
        Gated::new(self.current.position, value)
    }
}

/// Sends a message that promises nothing about this replica's disk.
fn send_now(recipient: Recipient, message: PeerMessage, environment: &mut dyn Environment) {
    environment.send_to_replicas(recipient, Gated::new(WritePosition(0), message));
}
