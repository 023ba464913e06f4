//! What a replica knows about its peers: reachability, round trips, lateness, budgets and their latest messages.

use std::time::Duration;

use super::{Rejection, Timing};
use crate::cluster::Cluster;
use crate::ids::{ReplicaId, View};
use crate::message::consensus::{LocalCommit, Statement, ViewChange, Vote};
use crate::message::peer::{Heartbeat, LatestMessages};
use crate::signed::Signed;

/// A peer's requests are charged in time: this much each, plus this much per byte, which allows 200 MB/s.
const REQUEST_CHARGE: Duration = Duration::from_micros(250);
const BYTE_CHARGE_NS: u64 = 5;
/// How far a peer's charges may run ahead of the clock.
const CHARGE_BURST: Duration = Duration::from_millis(50);
/// A peer is slow if more than this many of the last 32 probed votes were late or wrong.
const LATE_VOTE_COUNT_MAX: u32 = 8;
/// A liar's echo cannot raise a round trip sample above this.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Peer {
    pub is_connected: bool,
    pub heard_at: Duration,
    /// The latest heartbeat, when it arrived, and the one before it.
    pub heartbeat: Heartbeat,
    pub heartbeat_at: Option<Duration>,
    pub previous_heartbeat: Heartbeat,
    pub latest: LatestMessages,
    /// Terms as primary that ended in a fault, less those that ended well.
    pub failure_count: u32,
    /// Its views before this one are skipped (rule F1).
    pub penalized_until: View,
    /// The time up to which it has used its allowance of rejoin views.
    pub rejoin_charged_until: Duration,
    round_trip: Duration,
    /// One bit per probe, set if the vote was late or wrong.
    late_votes: u32,
    charged_until: Duration,
    muted_until: Duration,
}

/// One certified statement, for which each peer's vote is timed.
struct Probe {
    statement: Statement,
    deadline: Duration,
    voters: u32,
}

pub(super) struct Peers {
    own_id: ReplicaId,
    /// Indexed by replica id. The own entry is not used for failure detection.
    entries: Vec<Peer>,
    quorum_size: usize,
    quorum_round_trip: Duration,
    probe: Option<Probe>,
}

impl Peers {
    pub fn new(cluster: &Cluster, own_id: ReplicaId) -> Self {
        let entries = cluster.iter_replicas().map(|_| Peer::default()).collect();
        Self {
            own_id,
            entries,
            quorum_size: cluster.get_quorum_size(),
            quorum_round_trip: Duration::ZERO,
            probe: None,
        }
    }

    pub fn get(&self, id: ReplicaId) -> &Peer {
        &self.entries[id.to_index()]
    }

    pub fn get_mut(&mut self, id: ReplicaId) -> &mut Peer {
        &mut self.entries[id.to_index()]
    }

    pub fn iter_others(&self) -> impl Iterator<Item = (ReplicaId, &Peer)> {
        (0..)
            .map(ReplicaId)
            .zip(&self.entries)
            .filter(|(id, _)| *id != self.own_id)
    }

    /// Notes that a message from `sender` has arrived, unless the sender is unknown or muted.
    pub fn admit(&mut self, sender: ReplicaId, now: Duration) -> Result<(), Rejection> {
        let peer = self
            .entries
            .get_mut(sender.to_index())
            .ok_or(Rejection::WrongSender)?;
        if now < peer.muted_until {
            return Err(Rejection::RateLimited);
        }
        (peer.is_connected, peer.heard_at) = (true, now);
        Ok(())
    }

    pub fn mute(&mut self, id: ReplicaId, until: Duration) {
        self.get_mut(id).muted_until = until;
    }

    /// Charges `id` for a request that costs work or bytes, or refuses it if its budget is used up.
    pub fn charge(
        &mut self,
        id: ReplicaId,
        now: Duration,
        byte_count: usize,
    ) -> Result<(), Rejection> {
        let peer = self.get_mut(id);
        if peer.charged_until > now + CHARGE_BURST {
            return Err(Rejection::RateLimited);
        }
        peer.charged_until = peer.charged_until.max(now) + REQUEST_CHARGE;
        self.charge_bytes(id, byte_count);
        Ok(())
    }

    /// Adds the size of the answer to the request that was charged last.
    pub fn charge_bytes(&mut self, id: ReplicaId, byte_count: usize) {
        self.get_mut(id).charged_until += Duration::from_nanos(BYTE_CHARGE_NS * byte_count as u64);
    }

    /// Returns the smoothed round trip to the farthest member of the nearest quorum.
    pub fn get_round_trip(&self) -> Duration {
        self.quorum_round_trip
    }

    pub fn note_round_trip(&mut self, id: ReplicaId, sample: Duration) {
        let peer = self.get_mut(id);
        // One pause must not inflate the timeouts, so a sample counts as at most twice the estimate plus 1 ms.
        let sample = sample
            .min(2 * peer.round_trip + Duration::from_millis(1))
            .min(ROUND_TRIP_MAX);
        peer.round_trip = (7 * peer.round_trip + sample) / 8;
        let mut round_trips: Vec<_> = self
            .iter_others()
            .map(|(_, peer)| peer.round_trip)
            .collect();
        self.quorum_round_trip = *round_trips.select_nth_unstable(self.quorum_size - 2).1;
    }

    pub fn is_reachable(&self, id: ReplicaId, now: Duration, silence_timeout: Duration) -> bool {
        self.get(id).is_connected && now <= self.get(id).heard_at + silence_timeout
    }

    /// Returns whether `id` is reachable, and neither starting nor fenced.
    pub fn is_available(&self, id: ReplicaId, now: Duration, silence_timeout: Duration) -> bool {
        self.is_reachable(id, now, silence_timeout) && self.get(id).heartbeat.is_voting
    }

    pub fn count_available(&self, now: Duration, silence_timeout: Duration) -> usize {
        self.iter_others()
            .filter(|(id, _)| self.is_available(*id, now, silence_timeout))
            .count()
    }

    pub fn is_slow(&self, id: ReplicaId) -> bool {
        self.get(id).late_votes.count_ones() > LATE_VOTE_COUNT_MAX
    }

    pub fn note_vote(&mut self, vote: Signed<Vote>) {
        if let Some(probe) = self
            .probe
            .as_mut()
            .filter(|probe| probe.statement == vote.body.0)
        {
            probe.voters |= 1 << vote.signer.0;
        }
        let latest = &mut self.get_mut(vote.signer).latest.vote;
        if latest.is_none_or(|held| held.body.0.get_rank() <= vote.body.0.get_rank()) {
            *latest = Some(vote);
        }
    }

    pub fn note_local_commit(&mut self, local_commit: Signed<LocalCommit>) {
        let latest = &mut self.get_mut(local_commit.signer).latest.local_commit;
        if latest.is_none_or(|held| held.body.0.get_rank() <= local_commit.body.0.get_rank()) {
            *latest = Some(local_commit);
        }
    }

    pub fn note_view_change(&mut self, view_change: &Signed<ViewChange>) {
        let latest = &mut self.get_mut(view_change.signer).latest.view_change;
        if latest
            .as_ref()
            .is_none_or(|held| held.body.view < view_change.body.view)
        {
            *latest = Some(view_change.clone());
        }
    }

    /// Starts a probe with an accepted certificate, unless one is running.
    pub fn note_certificate(
        &mut self,
        statement: Statement,
        voters: impl Iterator<Item = ReplicaId>,
        now: Duration,
        timing: &Timing,
    ) {
        if self.probe.is_none() {
            let voters: u32 = voters.map(|voter| 1 << voter.0).sum();
            let deadline = now + timing.lateness_limit + self.quorum_round_trip;
            // A certificate that was fetched says nothing about when the votes arrive.
            self.probe = (voters.count_ones() as usize >= self.quorum_size).then_some(Probe {
                statement,
                deadline,
                voters,
            });
        }
    }

    pub fn poll_probe(&mut self, now: Duration) {
        if let Some(probe) = self.probe.take_if(|probe| now >= probe.deadline) {
            for (index, peer) in self.entries.iter_mut().enumerate() {
                peer.late_votes = (peer.late_votes << 1) | (!probe.voters >> index & 1);
            }
        }
    }
}
