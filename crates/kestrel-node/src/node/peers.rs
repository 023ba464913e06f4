//! What a replica knows about its peers: reachability, round trips, lateness, budgets and their latest messages.

use std::time::Duration;

use super::{Rejection, Timing};
use kestrel_protocol::client::ReplicaSet;
use kestrel_protocol::identity::Identity;
use kestrel_protocol::ids::{Now, ReplicaId};
use kestrel_protocol::message::consensus::{
    LocalCommit, Rank, Statement, Stored, ViewChange, Vote,
};
use kestrel_protocol::message::peer::{Heartbeat, LatestMessages};
use kestrel_protocol::message::relay::PerReplica;
use kestrel_protocol::signed::Signed;
use kestrel_protocol::token_bucket::{TokenBucket, compute_byte_cost};

/// A peer's requests are charged in time: this much each, plus their answers' bytes at `SERVED_BYTES_PER_SECOND`.
const REQUEST_COST: Duration = Duration::from_micros(250);
const SERVED_BYTES_PER_SECOND: u64 = 200_000_000;
const REQUEST_BURST: Duration = Duration::from_millis(50);
/// A peer is slow if more than this many of the last 32 probed votes were late or wrong.
const LATE_VOTE_COUNT_MAX: u32 = 8;
/// A liar's echo cannot raise a round trip sample above this.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);
/// One pause must not inflate the timeouts, so a sample counts as at most twice the estimate plus this.
const ROUND_TRIP_STEP_MAX: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Peer {
    pub is_connected: bool,
    heard_at: Duration,
    /// The latest heartbeat, when it arrived, and the one before it.
    pub heartbeat: Heartbeat,
    pub heartbeat_at: Option<Now>,
    pub previous_heartbeat: Heartbeat,
    pub latest: LatestMessages,
    round_trip: Duration,
    /// The latest sample, which is neither smoothed nor limited.
    pub latest_round_trip: Duration,
    /// One bit per probe, set if the vote was late or wrong.
    late_votes: u32,
    request_budget: TokenBucket,
    muted_until: Duration,
}

impl Peer {
    pub fn is_slow(&self) -> bool {
        self.late_votes.count_ones() > LATE_VOTE_COUNT_MAX
    }

    pub fn is_reachable(&self, now: Duration, silence_timeout: Duration) -> bool {
        self.is_connected && now <= self.heard_at + silence_timeout
    }

    pub fn get_heard_time(&self) -> Duration {
        self.heard_at
    }
}

/// One certified statement, for which each peer's vote is timed.
struct Probe {
    statement: Statement,
    deadline: Duration,
    voters: ReplicaSet,
}

pub(super) struct Peers {
    own_id: ReplicaId,
    /// Indexed by replica id. The own entry is not used for failure detection.
    entries: Vec<Peer>,
    quorum_size: usize,
    quorum_round_trip: Duration,
    probe: Option<Probe>,
}

/// Replaces `latest` unless its rank is higher than that of `message`.
fn keep_highest<T>(
    latest: &mut Option<Signed<T>>,
    message: Signed<T>,
    get_rank: impl Fn(&T) -> Rank,
) {
    if latest
        .as_ref()
        .is_none_or(|held| get_rank(&held.body) <= get_rank(&message.body))
    {
        *latest = Some(message);
    }
}

impl Peers {
    pub fn new(identity: &Identity) -> Self {
        Self {
            own_id: identity.id,
            entries: identity
                .cluster
                .iter_replicas()
                .map(|_| Peer::default())
                .collect(),
            quorum_size: identity.cluster.get_quorum_size(),
            quorum_round_trip: Duration::ZERO,
            probe: None,
        }
    }

    pub fn get_peer(&self, id: ReplicaId) -> &Peer {
        &self.entries[id.to_index()]
    }

    fn get_peer_mut(&mut self, id: ReplicaId) -> &mut Peer {
        &mut self.entries[id.to_index()]
    }

    pub fn iter_others(&self) -> impl Iterator<Item = (ReplicaId, &Peer)> {
        let entries = (0..).map(ReplicaId).zip(&self.entries);
        entries.filter(|(id, _)| *id != self.own_id)
    }

    /// Notes that a message from `sender` has arrived, unless the sender is unknown or muted.
    pub fn admit_message(&mut self, sender: ReplicaId, now: Duration) -> Result<(), Rejection> {
        let peer = self
            .entries
            .get(sender.to_index())
            .ok_or(Rejection::WrongSender)?;
        if now < peer.muted_until {
            return Err(Rejection::RateLimited);
        }
        self.note_link(sender, true, now);
        Ok(())
    }

    pub fn note_link(&mut self, id: ReplicaId, is_connected: bool, now: Duration) {
        let peer = self.get_peer_mut(id);
        peer.is_connected = is_connected;
        if is_connected {
            peer.heard_at = now;
        }
    }

    /// Forgets everything about the previous holder of `id`.
    pub fn reset_peer(&mut self, id: ReplicaId) {
        *self.get_peer_mut(id) = Peer::default();
    }

    pub fn mute_peer(&mut self, id: ReplicaId, until: Duration) {
        self.get_peer_mut(id).muted_until = until;
    }

    /// Charges `id` for a request that costs work or bytes, or refuses it if its budget is used up.
    pub fn charge_request(&mut self, id: ReplicaId, now: Duration) -> Result<(), Rejection> {
        let is_admitted =
            self.get_peer_mut(id)
                .request_budget
                .try_charge(now, REQUEST_COST, REQUEST_BURST);
        if is_admitted {
            Ok(())
        } else {
            Err(Rejection::RateLimited)
        }
    }

    /// Charges `id` for the size of the answer to its request.
    pub fn charge_answer(&mut self, id: ReplicaId, now: Duration, byte_count: usize) {
        let cost = compute_byte_cost(byte_count, SERVED_BYTES_PER_SECOND);
        self.get_peer_mut(id).request_budget.charge(now, cost);
    }

    /// Returns the smoothed round trip to the farthest member of the nearest reachable quorum.
    pub fn get_round_trip(&self) -> Duration {
        self.quorum_round_trip
    }

    pub fn note_heartbeat(&mut self, sender: ReplicaId, heartbeat: Heartbeat, now: Now) {
        let peer = self.get_peer_mut(sender);
        peer.previous_heartbeat = std::mem::replace(&mut peer.heartbeat, heartbeat);
        peer.heartbeat_at = Some(now);

        let echo = heartbeat.echo_us.map(Duration::from_micros);
        let Some(sample) = echo.and_then(|echo| now.monotonic.checked_sub(echo)) else {
            return;
        };
        peer.latest_round_trip = sample;
        let sample = sample
            .min(2 * peer.round_trip + ROUND_TRIP_STEP_MAX)
            .min(ROUND_TRIP_MAX);
        peer.round_trip = (7 * peer.round_trip + sample) / 8;

        let mut round_trips: Vec<_> = self
            .iter_others()
            .filter(|(_, peer)| peer.is_reachable(now.monotonic, ROUND_TRIP_MAX))
            .map(|(_, peer)| peer.round_trip)
            .collect();
        if round_trips.len() >= self.quorum_size - 1 {
            self.quorum_round_trip = *round_trips.select_nth_unstable(self.quorum_size - 2).1;
        }
    }

    pub fn note_vote(&mut self, vote: Signed<Vote>) {
        if let Some(probe) = self
            .probe
            .as_mut()
            .filter(|probe| probe.statement == vote.body.0)
        {
            probe.voters.insert(vote.signer);
        }
        keep_highest(
            &mut self.get_peer_mut(vote.signer).latest.vote,
            vote,
            |vote| vote.0.get_rank(),
        );
    }

    pub fn note_stored(&mut self, stored: Signed<Stored>) {
        keep_highest(
            &mut self.get_peer_mut(stored.signer).latest.stored,
            stored,
            Stored::get_rank,
        );
    }

    pub fn note_local_commit(&mut self, local_commit: Signed<LocalCommit>) {
        let latest = &mut self.get_peer_mut(local_commit.signer).latest.local_commit;
        keep_highest(latest, local_commit, |local_commit| {
            local_commit.0.get_rank()
        });
    }

    pub fn note_view_change(&mut self, view_change: &Signed<ViewChange>) {
        let latest = &mut self.get_peer_mut(view_change.signer).latest.view_change;
        if latest
            .as_ref()
            .is_none_or(|held| held.body.view < view_change.body.view)
        {
            *latest = Some(view_change.clone());
        }
    }

    /// Returns the highest rank up to which `replica_count` replicas, this one included, have reported their votes as durable.
    pub fn find_stored_rank(&self, replica_count: usize) -> Rank {
        let get_rank =
            |notice: Option<Stored>| notice.map(|notice| notice.get_rank()).unwrap_or_default();
        let mut ranks: PerReplica<_> = self.iter_stored().map(get_rank).collect();
        *ranks
            .select_nth_unstable(self.entries.len() - replica_count)
            .1
    }

    /// Iterates over each replica's latest notice of a durable vote, this one's included.
    pub fn iter_stored(&self) -> impl Iterator<Item = Option<Stored>> {
        self.entries
            .iter()
            .map(|peer| peer.latest.stored.map(|stored| stored.body))
    }

    /// Starts a probe with an accepted certificate, unless one is running.
    pub fn note_certificate(
        &mut self,
        statement: Statement,
        voters: ReplicaSet,
        now: Duration,
        timing: &Timing,
    ) {
        // A certificate that was fetched says nothing about when the votes arrive.
        if self.probe.is_none() && voters.get_count() >= self.quorum_size {
            let deadline = now + timing.lateness_limit + self.quorum_round_trip;
            self.probe = Some(Probe {
                statement,
                deadline,
                voters,
            });
        }
    }

    pub fn poll_probe(&mut self, now: Duration) {
        if let Some(probe) = self.probe.take_if(|probe| now >= probe.deadline) {
            for (id, peer) in (0..).map(ReplicaId).zip(&mut self.entries) {
                peer.late_votes = (peer.late_votes << 1) | u32::from(!probe.voters.contains(id));
            }
        }
    }
}
