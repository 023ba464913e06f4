//! The state that safety depends on, and the rules that change it.
//!
//! A batch passes through `proposal`, `vote`, `certify` and `finalize`, and `view_change` moves to the next view.
//! `startup` and `membership` decide whether the replica may sign at all. The rest of the node decides when to propose,
//! to sync, to fetch and to suspect a primary. It can read this state, and changes it only through methods that are safe
//! at any time. Rule numbers refer to `docs/protocol.md`.

mod catch_up;
mod certify;
mod chain;
mod claims;
mod collector;
mod configuration;
mod finalize;
mod log;
mod membership;
mod proposal;
mod replies;
pub mod selection;
mod signing;
mod startup;
mod timestamps;
mod view_change;
mod vote;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

pub(super) use self::chain::Chain;
use self::claims::FinalityClaims;
pub(super) use self::collector::Collector;
pub(super) use self::log::{PendingWrites, SyncTimes, WriteLog};
use self::replies::ReplyQueue;
pub(super) use self::signing::BatchTemplate;
pub use self::signing::{SigningResult, SigningTask};
pub use self::startup::REJOIN_VIEW_DISTANCE;
pub(super) use self::startup::Startup;
use self::timestamps::PeerClocks;
use super::outbox::{Outbox, Target};
use super::{Capacity, Rejection};
use crate::effect::{Suspicion, SyncedPosition};
use crate::quorum_check::{QuorumCheck, QuorumVerdict};
use crate::replay::RecoveredState;
use kestrel_engine::ConfigurationState;
use kestrel_protocol::batch::{Batch, HistoryPoint};
use kestrel_protocol::client::ReplicaSet;
use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::identity::Identity;
use kestrel_protocol::ids::{ReplicaId, Sequence, View, WritePosition};
use kestrel_protocol::message::consensus::{
    Certificate, CommitProof, LocalCommit, NewView, Statement, Timeout, ViewChange, Vote,
};
use kestrel_protocol::record::DurableState;
use kestrel_protocol::signed::Signed;
use kestrel_protocol::state_machine::StateMachine;

/// A change that the rest of the node reacts to.
pub(super) enum Notice {
    /// The batch is on this replica's chain.
    Ordered(Arc<Batch>),
    /// This replica has voted for the next batch.
    Voted,
    /// `voters` have sent a vote for the certified statement.
    Certified {
        statement: Statement,
        voters: ReplicaSet,
    },
    /// A commit proof of this view has extended the final history.
    Finalized(View),
    ViewEnded(EndedView),
    Activated,
}

#[derive(Clone, Copy)]
pub(super) struct EndedView {
    pub view: View,
    pub entered_at: Duration,
    pub suspicion: Option<Suspicion>,
    pub was_active: bool,
}

/// Whether this process may sign protocol messages, the fence aside.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Participation {
    /// It has not yet caught up with what its peers proved (rule R1).
    Starting,
    CaughtUp,
    /// Its results differ from a quorum's, or its key has been evicted.
    Stopped,
}

/// The volatile state of the current view. Entering a view replaces all of it.
#[derive(Default)]
struct ViewState {
    entered_at: Duration,
    /// The write that entered the view, or that lifted the fence in it.
    position: WritePosition,
    /// Set once the primary has contradicted itself or this replica's chain (rule O7).
    is_halted: bool,
    /// Two conflicting proposals of the view have been stored and broadcast.
    has_evidence: bool,
    /// Rule F4: this replica's clock has contradicted a clock check.
    has_refused_clock_check: bool,
    /// The sequence of the certificate with which this process became active in the view.
    activation_sequence: Sequence,
    activated_at: Option<Duration>,
    suspicion: Option<Suspicion>,
    suspected_at: Duration,
    proposals: BTreeMap<Sequence, proposal::ReceivedProposal>,
    votes: Collector<Vote>,
    local_commits: Collector<LocalCommit>,
    /// No commit proof is assembled before this time.
    next_proof_at: Duration,
    /// A verified certificate whose history this replica does not hold yet.
    pending_certificate: Option<Certificate>,
    /// At the primary: a batch has closed, and its signature has not returned.
    is_signing_batch: bool,
    /// Votes that are still to be signed.
    unsigned_votes: Vec<HistoryPoint>,
    /// The notice that follows the running sync and is not signed yet, with the write that it promises.
    unsigned_notice: Option<(HistoryPoint, WritePosition, Target)>,
    /// Certified histories whose local commit waits for their results, each with the write of its certificate.
    unsigned_commits: VecDeque<(HistoryPoint, WritePosition)>,
    /// Each with the time at which its sender last repeated it.
    timeouts: BTreeMap<ReplicaId, (Signed<Timeout>, Duration)>,
    /// At the primary: the verified reports, and the message that it built from them.
    reports: BTreeMap<ReplicaId, Signed<ViewChange>>,
    new_view: Option<Arc<NewView>>,
    /// The start history without its last, empty batch.
    start_base: Option<HistoryPoint>,
}

pub(super) struct Consensus {
    identity: Identity,
    directory: ClientDirectory,
    capacity: Capacity,
    log: WriteLog,
    chain: Chain,
    replies: ReplyQueue,
    participation: Participation,
    final_configuration: ConfigurationState,

    /// The view that this process started in. An earlier process may have sent proposals and votes in it that the log
    /// lacks (rules O2 and O3).
    start_view: View,
    current: ViewState,
    /// A verified commit proof whose history this replica does not hold yet.
    pending_proof: Option<CommitProof>,
    finality_claims: FinalityClaims,
    /// The latest `start_base` of any view. Its fetch continues in the next views, which usually start from it too.
    latest_start_base: Option<HistoryPoint>,
    peer_clocks: PeerClocks,
    notices: VecDeque<Notice>,
}

impl Consensus {
    /// Takes the parts of `recovered` other than its engine and its checkpoints, and returns the engine.
    pub fn new<S: StateMachine>(
        identity: Identity,
        directory: ClientDirectory,
        capacity: Capacity,
        recovered: RecoveredState<S>,
    ) -> (Self, kestrel_engine::Engine<S>) {
        let RecoveredState {
            engine,
            durable,
            batches,
            recent_runs,
            ..
        } = recovered;
        let consensus = Self {
            identity,
            directory,
            capacity,
            start_view: durable.get_view(),
            log: WriteLog::new(durable),
            chain: Chain::new(
                engine.get_point(),
                engine.get_timestamp(),
                batches,
                recent_runs,
            ),
            replies: ReplyQueue::default(),
            participation: Participation::Starting,
            final_configuration: engine.get_configuration().to_state(),

            current: ViewState::default(),
            pending_proof: None,
            finality_claims: FinalityClaims::default(),
            latest_start_base: None,
            peer_clocks: PeerClocks::default(),
            notices: VecDeque::new(),
        };
        (consensus, engine)
    }

    /// Votes, certifies and finalizes as far as the held batches allow. Each step can open the window for another.
    pub fn advance(&mut self, outbox: &mut Outbox) {
        while !self.is_congested(outbox) {
            self.restore_voted_chain(outbox);
            self.send_new_view(outbox);
            self.confirm_start_history(outbox);
            self.vote_on_held_batches(outbox);

            let has_certified = self.advance_certificate(outbox);
            let has_finalized = self.advance_finality(outbox);
            if !has_certified && !has_finalized {
                return;
            }
        }
    }

    /// Has the queued statements signed. That is best done while a sync runs.
    pub fn sign_held_statements(&mut self, outbox: &mut Outbox) {
        if self.is_voting() {
            self.sign_votes(outbox);
            self.sign_local_commits(outbox);
        }
    }

    /// Sends the replies and local commits whose execution has finished and whose writes are durable.
    pub fn release_answers(&mut self, outbox: &mut Outbox) {
        if self.is_voting() {
            let synced = self.log.get_synced_position();
            self.replies
                .release_messages(synced, self.get_view(), &self.identity, outbox);
        }
    }

    /// Requests a sync of all appended records. None may be running. If `is_notice_awaited`, the primary gets the notice
    /// of its end at once.
    pub fn request_sync(&mut self, is_notice_awaited: bool, outbox: &mut Outbox) {
        let has_votes = self
            .log
            .get_pending_writes()
            .is_some_and(|pending| pending.vote_since.is_some());
        self.log.request_sync(outbox);
        if has_votes && self.is_active() {
            let target = Target::AllDeferred {
                prompt: is_notice_awaited.then(|| self.get_primary()),
            };
            self.current.unsigned_notice =
                Some((self.get_tip(), self.log.get_promise_position(), target));
        }
    }

    pub fn handle_synced(&mut self, synced: SyncedPosition, outbox: &mut Outbox) -> SyncTimes {
        let times = self.log.handle_synced(synced, outbox);
        self.replies
            .note_sync(self.log.get_synced_position(), times);
        times
    }

    /// Keeps a valid quorum for the next [`Self::advance`], unless its view has ended.
    pub fn handle_quorum_verdict(&mut self, verdict: QuorumVerdict) {
        let view = self.get_view();
        let ViewState {
            votes,
            local_commits,
            ..
        } = &mut self.current;
        match verdict.quorum {
            QuorumCheck::Votes(quorum) if quorum.body.0.view == view => {
                votes.finish_verification(quorum, verdict.invalid_signers)
            }
            QuorumCheck::LocalCommits(quorum) if quorum.body.0.view == view => {
                local_commits.finish_verification(quorum, verdict.invalid_signers)
            }
            _ => {}
        }
    }

    pub fn take_notice(&mut self) -> Option<Notice> {
        self.notices.pop_front()
    }

    /// Returns whether the log, the executor or the ledger is at its limit. The replica then adds no batches.
    pub fn is_congested(&self, outbox: &Outbox) -> bool {
        self.log.get_unsynced_bytes() >= self.capacity.unsynced_bytes_max
            || self.chain.get_unexecuted_bytes() >= self.capacity.unexecuted_bytes_max
            || outbox.get_ledger_bytes() >= self.capacity.ledger_bytes_max
            || self.chain.is_installing()
    }

    pub fn get_log(&self) -> &WriteLog {
        &self.log
    }

    pub fn get_chain(&self) -> &Chain {
        &self.chain
    }

    /// Returns what this replica has promised, including records that are not synced yet.
    pub fn get_durable_state(&self) -> &DurableState {
        self.log.get_state()
    }

    pub fn get_view(&self) -> View {
        self.get_durable_state().get_view()
    }

    /// Returns the end of the voted chain.
    pub fn get_tip(&self) -> HistoryPoint {
        self.get_durable_state().tip
    }

    /// Returns the statement of the highest certificate.
    pub fn get_certified(&self) -> Statement {
        *self.get_durable_state().get_certified()
    }

    pub fn get_final_sequence(&self) -> Sequence {
        self.chain.get_final_point().sequence
    }

    pub fn get_primary(&self) -> ReplicaId {
        self.identity.cluster.get_primary(self.get_view())
    }

    pub fn is_primary(&self) -> bool {
        self.get_primary() == self.identity.id
    }

    /// Returns whether this replica holds a certificate of its current view (rule V5).
    pub fn is_active(&self) -> bool {
        self.get_certified().view == self.get_view()
    }

    pub fn is_in_start_view(&self) -> bool {
        self.get_view() == self.start_view
    }

    pub fn get_suspicion(&self) -> Option<Suspicion> {
        self.current.suspicion
    }

    pub fn get_view_start(&self) -> Duration {
        self.current.entered_at
    }

    /// Returns the time from the entry into the view until this process became active in it.
    pub fn get_activation_delay(&self) -> Option<Duration> {
        Some(self.current.activated_at? - self.current.entered_at)
    }

    /// Returns whether the view has yet to start, or has batches that are not final.
    pub fn has_unfinished_work(&self) -> bool {
        !self.is_active()
            || self.get_tip().sequence > self.get_final_sequence()
            || !self.current.proposals.is_empty()
    }

    pub fn check_view(&self, actual: View) -> Result<(), Rejection> {
        let expected = self.get_view();
        if actual == expected {
            Ok(())
        } else {
            Err(Rejection::WrongView { actual, expected })
        }
    }
}
