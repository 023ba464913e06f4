//! Recovery, the startup query, fencing and rejoining (rules R1 to R3).

use std::collections::BTreeMap;

use std::time::Duration;

use super::{Rejection, Replica, send_now};
use crate::environment::{Environment, Event, Recipient, Urgency};
use crate::ids::{Now, ReplicaId, Sequence, View};
use crate::message::consensus::Rank;
use crate::message::peer::{LatestMessages, PeerMessage, Progress, StartupAnswer};
use crate::record::Record;
use crate::signed::{Signable, Signed};
use crate::state_machine::StateMachine;

/// Before it lost its disk, a replica was at most one view past the highest that a quorum of its peers proves.
pub const REJOIN_VIEW_DISTANCE: u64 = 2;

pub(super) struct Startup {
    nonce: u64,
    /// When `2f` answers suffice.
    deadline: Duration,
    /// The answers so far. `None` once they have been applied.
    answers: Option<BTreeMap<ReplicaId, Progress>>,
    /// The highest final sequence that the answers proved.
    catch_up_sequence: Sequence,
    pub is_caught_up: bool,
    /// For a fenced replica: the view that each unfenced peer has proved since the fence was set.
    proven_views: BTreeMap<ReplicaId, View>,
}

impl Startup {
    pub fn new(nonce: u64) -> Self {
        Self {
            nonce,
            deadline: Duration::MAX,
            answers: Some(BTreeMap::new()),
            catch_up_sequence: Sequence(0),
            is_caught_up: false,
            proven_views: BTreeMap::new(),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.answers.is_none()
    }
}

impl<S: StateMachine> Replica<S> {
    /// Ends the replay and asks the peers for their state.
    pub fn start(&mut self, now: Now, environment: &mut dyn Environment) {
        self.now = now;
        self.startup.deadline = now.monotonic + self.timing.startup_timeout;
        self.timers.productive_view = self.get_view();
        if let Some(sequence) = self.replay_divergence {
            return self.report_divergence(sequence, environment);
        }
        self.restore_voted_chain(environment);
        self.poll_heartbeat(environment);
    }

    pub(super) fn send_startup_query(&self, peer: ReplicaId, environment: &mut dyn Environment) {
        let is_answer_needed = match &self.startup.answers {
            Some(answers) => !answers.contains_key(&peer),
            None => self.is_rejoin_view_unknown() && !self.startup.proven_views.contains_key(&peer),
        };
        if is_answer_needed {
            send_now(
                Recipient::Replica(peer),
                PeerMessage::StartupQuery {
                    nonce: self.startup.nonce,
                },
                environment,
            );
        }
    }

    pub(super) fn handle_startup_query(
        &mut self,
        sender: ReplicaId,
        nonce: u64,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        self.peers.charge(sender, self.now.monotonic, 0)?;
        let signed_by_asker = self.peers.get(sender).latest.clone();
        let answer = StartupAnswer {
            nonce,
            is_fenced: self.durable.is_fenced,
            progress: self.get_progress(),
            signed_by_asker,
        };
        send_now(
            Recipient::Replica(sender),
            PeerMessage::StartupAnswer(Box::new(answer)),
            environment,
        );
        Ok(())
    }

    pub(super) fn handle_startup_answer(
        &mut self,
        sender: ReplicaId,
        answer: StartupAnswer,
        environment: &mut dyn Environment,
    ) -> Result<(), Rejection> {
        self.peers.charge(sender, self.now.monotonic, 0)?;
        let is_fresh = answer.nonce == self.startup.nonce;
        self.check_own_messages(&answer.signed_by_asker, &answer.progress, environment);
        // A detection just now has changed the nonce: this answer then counts for the startup, but not for the rejoin.
        if answer.nonce == self.startup.nonce && !answer.is_fenced && self.is_rejoin_view_unknown()
        {
            let certificate = answer.progress.timeout_certificate.as_ref();
            if certificate.is_some_and(|certificate| !certificate.is_valid(&self.cluster)) {
                return Err(Rejection::InvalidSignature);
            }
            self.startup
                .proven_views
                .insert(sender, certificate.map_or(View(0), |it| it.body.0.next()));
        }
        match &mut self.startup.answers {
            Some(answers) if is_fresh => {
                answers.insert(sender, answer.progress);
                Ok(())
            }
            Some(_) => Ok(()),
            None => self.handle_progress(answer.progress, environment),
        }
    }

    pub(super) fn poll_startup(&mut self, environment: &mut dyn Environment) {
        let is_late = self.now.monotonic >= self.startup.deadline;
        let needed_count = if is_late {
            2 * self.cluster.get_fault_limit()
        } else {
            self.cluster.get_replica_count() - 1
        };
        let Some(answers) = self
            .startup
            .answers
            .take_if(|answers| answers.len() >= needed_count)
        else {
            return;
        };
        self.current.entered_at = self.now.monotonic;
        for (sender, progress) in answers {
            if self.handle_progress(progress, environment).is_err() {
                self.peers
                    .mute(sender, self.now.monotonic + self.timing.mute_duration);
            }
        }
        self.startup.catch_up_sequence = self
            .pending_proof
            .as_ref()
            .map_or(Sequence(0), |proof| proof.body.0.point.sequence);
    }

    /// Lets the replica vote once it has caught up and, if it is fenced, reached the rejoin view. Returns whether it
    /// has just begun to vote.
    pub(super) fn advance_membership(&mut self, environment: &mut dyn Environment) -> bool {
        if self.is_voting() {
            return false;
        }
        if !self.startup.is_caught_up
            && self.chain.get_final_point().sequence >= self.startup.catch_up_sequence
        {
            self.startup.is_caught_up = true;
            environment.report_event(Event::Started);
        }
        if self.is_active()
            && self
                .get_rejoin_view()
                .is_some_and(|rejoin_view| self.get_view() >= rejoin_view)
        {
            self.append_record(Record::Fenced(false), Urgency::Immediate, environment);
            self.current.position = self.appended_position;
            environment.report_event(Event::Rejoined(self.get_view()));
        }
        if self.is_voting() {
            self.schedule.heartbeat_at = self.now.monotonic;
            self.announce_view(environment);
            self.retransmit_messages(environment);
        }
        self.is_voting()
    }

    fn is_rejoin_view_unknown(&self) -> bool {
        self.durable.is_fenced && self.startup.proven_views.len() < self.cluster.get_quorum_size()
    }

    /// Rule R3: returns the first view in which this fenced replica cannot have signed anything.
    pub(super) fn get_rejoin_view(&self) -> Option<View> {
        let highest = self.startup.proven_views.values().max()?;
        (self.durable.is_fenced && !self.is_rejoin_view_unknown())
            .then(|| View(highest.0.saturating_add(REJOIN_VIEW_DISTANCE)))
    }

    /// Rule R2: looks for a message of this replica's that its disk does not know of.
    fn check_own_messages(
        &mut self,
        latest: &LatestMessages,
        progress: &Progress,
        environment: &mut dyn Environment,
    ) {
        let votes = [
            latest.vote,
            progress
                .certificate
                .as_ref()
                .and_then(|it| it.extract_signed(self.id)),
        ];
        let commits = [
            latest.local_commit,
            progress
                .commit_proof
                .as_ref()
                .and_then(|it| it.extract_signed(self.id)),
        ];
        let (vote_mark, commit_mark) = (
            self.durable.get_vote_mark(),
            self.durable.get_certified().get_rank(),
        );
        for vote in votes
            .iter()
            .flatten()
            .filter(|it| it.body.0.get_rank() > vote_mark)
        {
            self.fence_if_own(vote, vote.body.0.view, environment);
        }
        for commit in commits
            .iter()
            .flatten()
            .filter(|it| it.body.0.get_rank() > commit_mark)
        {
            self.fence_if_own(commit, commit.body.0.view, environment);
        }
        if let Some(report) = latest
            .view_change
            .as_ref()
            .filter(|it| it.body.view > self.get_view())
        {
            self.fence_if_own(report, report.body.view, environment);
        }
    }

    /// Sets the fence if this replica signed `message`, which is of `view` and above what its disk holds.
    ///
    /// An invalid signature does not void the answer: a correct peer keeps this replica's messages unverified.
    fn fence_if_own(
        &mut self,
        message: &Signed<impl Signable>,
        view: View,
        environment: &mut dyn Environment,
    ) {
        if message.signer == self.id && message.is_valid(&self.cluster) {
            self.fence_replica(view, environment);
        }
    }

    /// Handles a verified vote of this replica's at `rank`.
    pub(super) fn check_own_vote(&mut self, rank: Rank, environment: &mut dyn Environment) {
        if rank > self.durable.get_vote_mark() {
            self.fence_replica(rank.view, environment);
        }
    }

    /// Handles a verified local commit of this replica's at `rank`.
    pub(super) fn check_own_local_commit(&mut self, rank: Rank, environment: &mut dyn Environment) {
        if rank > self.durable.get_certified().get_rank() {
            self.fence_replica(rank.view, environment);
        }
    }

    /// Sets the fence, or restarts the rejoin, after a forgotten message of `view`.
    fn fence_replica(&mut self, view: View, environment: &mut dyn Environment) {
        // The rejoin in progress already allows for this message, so replaying it gains a liar nothing.
        if self.durable.is_fenced
            && self
                .get_rejoin_view()
                .is_none_or(|rejoin_view| view < rejoin_view)
        {
            return;
        }
        self.append_record(Record::Fenced(true), Urgency::Immediate, environment);
        self.startup.nonce = self.startup.nonce.wrapping_add(1);
        self.startup.proven_views.clear();
        self.queue.clear();
        environment.report_event(Event::Fenced);
    }

    pub(super) fn describe_startup_wait(&self) -> Option<String> {
        let fault_limit = self.cluster.get_fault_limit();
        if let Some(answers) = &self.startup.answers {
            Some(format!(
                "startup answers: {} peers have answered, at least {} are needed",
                answers.len(),
                2 * fault_limit
            ))
        } else if self.is_rejoin_view_unknown() {
            let answer_count = self.startup.proven_views.len();
            Some(format!(
                "answers from peers that are not fenced: {answer_count} have answered, {} are needed",
                2 * fault_limit + 1
            ))
        } else if !self.startup.is_caught_up {
            Some(format!(
                "the log up to sequence {}",
                self.startup.catch_up_sequence
            ))
        } else {
            self.get_rejoin_view()
                .map(|view| format!("a certificate of view {view} or later"))
        }
    }
}
