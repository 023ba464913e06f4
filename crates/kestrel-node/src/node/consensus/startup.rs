//! The startup query, detecting an old disk, and finding the view in which a fenced replica rejoins (rules R1 to R3).

use std::collections::BTreeMap;
use std::time::Duration;

use super::Consensus;
use crate::node::Rejection;
use crate::node::outbox::{Outbox, Target};
use kestrel_protocol::identity::Identity;
use kestrel_protocol::ids::{ReplicaId, Sequence, View};
use kestrel_protocol::message::peer::{LatestMessages, PeerMessage, Progress, StartupAnswer};
use kestrel_protocol::signed::{Signable, Signed};

/// Before it lost its disk, a replica was at most one view past the highest that a quorum of its peers proves.
pub const REJOIN_VIEW_DISTANCE: u64 = 2;

enum Phase {
    /// Waiting for all peers' answers or, from `deadline`, for `2f`.
    Querying {
        deadline: Duration,
        answers: BTreeMap<ReplicaId, Progress>,
    },
    /// The answers have been applied. They proved this final sequence.
    Answered { catch_up_sequence: Sequence },
}

pub(in crate::node) struct Startup {
    identity: Identity,
    nonce: u64,
    phase: Phase,
    /// For a fenced replica: the view that each unfenced peer has proved since the fence was set.
    proven_views: BTreeMap<ReplicaId, View>,
    /// Every held answer is from a member of this configuration.
    configuration_number: u64,
    /// Forgotten messages of the views through this one set no fence (rule R2).
    waived_view: Option<View>,
    /// The query does not end without their answers, which expose a recovery from outdated salvage files.
    awaited_peers: Vec<ReplicaId>,
}

impl Startup {
    pub fn new(
        identity: Identity,
        nonce: u64,
        deadline: Duration,
        waived_view: Option<View>,
        awaited_peers: Vec<ReplicaId>,
    ) -> Self {
        Self {
            waived_view,
            awaited_peers,
            configuration_number: identity.cluster.get_configuration_number(),
            identity,
            nonce,
            phase: Phase::Querying {
                deadline,
                answers: BTreeMap::new(),
            },
            proven_views: BTreeMap::new(),
        }
    }

    pub fn is_answered(&self) -> bool {
        matches!(self.phase, Phase::Answered { .. })
    }

    /// An evicted key no longer counts against `f`, so its answer must not count toward a quorum.
    pub fn discard_evicted_answers(&mut self) {
        let cluster = &self.identity.cluster;
        let number = cluster.get_configuration_number();
        let previous_number = std::mem::replace(&mut self.configuration_number, number);
        if number == previous_number {
            return;
        }
        let is_member = |peer: &ReplicaId| !cluster.is_replaced_after(*peer, previous_number);
        self.proven_views.retain(|peer, _| is_member(peer));
        if let Phase::Querying { answers, .. } = &mut self.phase {
            answers.retain(|peer, _| is_member(peer));
        }
    }

    /// Asks `peer`, if its answer is still needed.
    pub fn send_query(&self, peer: ReplicaId, consensus: &Consensus, outbox: &mut Outbox) {
        let is_answer_needed = match &self.phase {
            Phase::Querying { answers, .. } => !answers.contains_key(&peer),
            Phase::Answered { .. } => {
                self.is_rejoin_view_unknown(consensus) && !self.proven_views.contains_key(&peer)
            }
        };
        if is_answer_needed {
            outbox.send(
                Target::One(peer),
                PeerMessage::StartupQuery { nonce: self.nonce },
            );
        }
    }

    /// Returns the answer's proofs if they are to be applied now.
    pub fn handle_answer(
        &mut self,
        sender: ReplicaId,
        answer: StartupAnswer,
        consensus: &mut Consensus,
        outbox: &mut Outbox,
    ) -> Result<Option<Progress>, Rejection> {
        let is_fresh = answer.nonce == self.nonce;
        self.check_own_messages(
            &answer.signed_by_requester,
            &answer.progress,
            consensus,
            outbox,
        );

        // A detection just now has changed the nonce: this answer then counts for the startup, but not for the rejoin.
        if answer.nonce == self.nonce && !answer.is_fenced && self.is_rejoin_view_unknown(consensus)
        {
            let certificate = answer.progress.timeout_certificate.as_ref();
            if certificate.is_some_and(|certificate| !certificate.is_proven(&self.identity.cluster))
            {
                return Err(Rejection::InvalidSignature);
            }
            self.proven_views.insert(
                sender,
                certificate.map_or(View(0), |certificate| certificate.body.0.next()),
            );
        }

        let Phase::Querying { answers, .. } = &mut self.phase else {
            return Ok(Some(answer.progress));
        };
        if is_fresh {
            answers.insert(sender, answer.progress);
        }
        Ok(None)
    }

    /// Returns the answers once there are enough. The caller applies them, and then calls [`Self::finish_query`].
    pub fn take_answers(&mut self, now: Duration) -> Option<BTreeMap<ReplicaId, Progress>> {
        let Phase::Querying { deadline, answers } = &mut self.phase else {
            return None;
        };
        let cluster = &self.identity.cluster;
        let needed_count = if now >= *deadline {
            2 * cluster.get_fault_limit()
        } else {
            cluster.get_replica_count() - 1
        };
        let is_complete = answers.len() >= needed_count
            && (self.awaited_peers.iter()).all(|peer| answers.contains_key(peer));
        is_complete.then(|| std::mem::take(answers))
    }

    pub fn finish_query(&mut self, catch_up_sequence: Sequence) {
        self.phase = Phase::Answered { catch_up_sequence };
    }

    /// Lets the replica vote once it has caught up and, if it is fenced, reached the rejoin view.
    pub fn advance_membership(&self, consensus: &mut Consensus, outbox: &mut Outbox) {
        if let Phase::Answered { catch_up_sequence } = self.phase {
            consensus.finish_catch_up(catch_up_sequence, outbox);
        }
        if let Some(rejoin_view) = self.get_rejoin_view(consensus) {
            consensus.lift_fence(rejoin_view, outbox);
        }
    }

    fn is_rejoin_view_unknown(&self, consensus: &Consensus) -> bool {
        consensus.is_fenced() && self.proven_views.len() < self.identity.cluster.get_quorum_size()
    }

    /// Rule R3: returns the first view in which this fenced replica cannot have signed anything.
    pub fn get_rejoin_view(&self, consensus: &Consensus) -> Option<View> {
        let highest = self.proven_views.values().max()?;
        let is_known = consensus.is_fenced() && !self.is_rejoin_view_unknown(consensus);
        is_known.then(|| View(highest.0.saturating_add(REJOIN_VIEW_DISTANCE)))
    }

    /// Rule R2: sets the fence if a peer shows a message of this replica's that its disk does not know of.
    ///
    /// A vote can leave before it is durable, so it proves only that the replica had entered its view.
    pub fn check_own_messages(
        &mut self,
        latest: &LatestMessages,
        progress: &Progress,
        consensus: &mut Consensus,
        outbox: &mut Outbox,
    ) {
        let own_id = self.identity.id;
        let view = consensus.get_view();
        let vote_mark = consensus.get_durable_state().get_vote_mark();
        let commit_mark = consensus.get_certified().get_rank();

        let certified_vote = progress
            .certificate
            .as_ref()
            .and_then(|certificate| certificate.extract_signed(own_id));
        for vote in [latest.vote, certified_vote]
            .iter()
            .flatten()
            .filter(|vote| vote.body.0.view > view)
        {
            self.fence_if_own(vote, vote.body.0.view, consensus, outbox);
        }
        if let Some(stored) = latest
            .stored
            .filter(|stored| stored.body.get_rank() > vote_mark)
        {
            self.fence_if_own(&stored, stored.body.view, consensus, outbox);
        }

        let proven_commit = progress
            .commit_proof
            .as_ref()
            .and_then(|proof| proof.extract_signed(own_id));
        for commit in [latest.local_commit, proven_commit]
            .iter()
            .flatten()
            .filter(|commit| commit.body.0.get_rank() > commit_mark)
        {
            self.fence_if_own(commit, commit.body.0.view, consensus, outbox);
        }
        if let Some(report) = latest
            .view_change
            .as_ref()
            .filter(|report| report.body.view > view)
        {
            self.fence_if_own(report, report.body.view, consensus, outbox);
        }
    }

    /// Sets the fence, or restarts the rejoin, if this replica signed the forgotten `message` of `view`.
    fn fence_if_own(
        &mut self,
        message: &Signed<impl Signable>,
        view: View,
        consensus: &mut Consensus,
        outbox: &mut Outbox,
    ) {
        if Some(view) <= self.waived_view {
            return;
        }
        // The rejoin in progress already allows for this message, so replaying it gains a liar nothing.
        if consensus.is_fenced()
            && self
                .get_rejoin_view(consensus)
                .is_none_or(|rejoin_view| view < rejoin_view)
        {
            return;
        }
        // An invalid signature does not void the answer: a correct peer keeps this replica's messages unverified.
        if message.signer == self.identity.id && message.is_valid(&self.identity.cluster) {
            consensus.set_fence(outbox);
            self.nonce = self.nonce.wrapping_add(1);
            self.proven_views.clear();
        }
    }

    pub fn describe_wait(&self, consensus: &Consensus) -> Option<String> {
        let cluster = &self.identity.cluster;
        if let Phase::Querying { answers, .. } = &self.phase
            && let Some(peer) = (self.awaited_peers.iter()).find(|peer| !answers.contains_key(peer))
        {
            return Some(format!(
                "replica {peer}, which took part in the recovery; `kestrel data recover --ignore-peers` ends this wait"
            ));
        }
        match &self.phase {
            Phase::Querying { answers, .. } => Some(format!(
                "startup answers: {} peers have answered, at least {} are needed",
                answers.len(),
                2 * cluster.get_fault_limit()
            )),
            _ if self.is_rejoin_view_unknown(consensus) => Some(format!(
                "answers from peers that are not fenced: {} have answered, {} are needed",
                self.proven_views.len(),
                cluster.get_quorum_size()
            )),
            Phase::Answered { catch_up_sequence } if !consensus.is_caught_up() => {
                Some(format!("the log up to sequence {catch_up_sequence}"))
            }
            Phase::Answered { .. } => self
                .get_rejoin_view(consensus)
                .map(|view| format!("a certificate of view {view} or later")),
        }
    }
}
