//! When to fetch missing batches and proofs, and from which peer (rule O8). `serve` is the other side.

use std::time::Duration;

use super::detector::Observation;
use super::outbox::{Outbox, Target};
use super::peers::Peer;
use super::{Rejection, Timing};
use kestrel_protocol::client::ReplicaSet;
use kestrel_protocol::cluster::REPLICA_COUNT_MAX;
use kestrel_protocol::ids::{ReplicaId, Sequence};
use kestrel_protocol::message::consensus::Rank;
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::message::relay::PerReplica;

/// Unanswered fetches per peer whose answers are still accepted.
const UNANSWERED_COUNT_MAX: u8 = 4;
/// During a state transfer the fetches only look for a newer checkpoint, and are this many timeouts apart.
const TRANSFER_TIMEOUT_FACTOR: u32 = 4;

/// The timeout doubles with each timeout beyond `f`, at most this often. On a link that is too slow for it, each
/// further fetch would otherwise add a duplicate answer to the backlog.
const DOUBLING_COUNT_MAX: u32 = 3;

/// The longest that an answer in transit postpones the next fetch. A full one takes 4.2 s at 4 Mbit/s.
const TRANSIT_DURATION_MAX: Duration = Duration::from_secs(6);

/// The rest of the node's state that decides what is worth fetching.
pub(super) struct FetchConditions {
    pub silence_timeout: Duration,
    /// The sequence of the stored checkpoint that lacks a proof.
    pub unstable_sequence: Option<Sequence>,
    pub is_transferring: bool,
    /// No correct peer is known to hold the checkpoint of that transfer, so every second round asks for the log.
    pub needs_log: bool,
    pub fault_limit: u32,
}

#[derive(Default)]
pub(super) struct Fetcher {
    /// When to ask the next peer. `None` while nothing is missing.
    fetch_at: Option<Duration>,
    /// The voted sequence when `fetch_at` was set. Progress past it means that no fetch is needed yet.
    voted_sequence: Sequence,
    /// A certificate that `f + 1` peers have claimed, and when. It is replaced once this replica holds one as high.
    claimed_rank: Rank,
    claimed_at: Duration,
    /// Fetches since nothing was missing.
    fetch_count: usize,
    /// The peer that was asked last, and whether its answer is outstanding.
    peer: ReplicaId,
    is_outstanding: bool,
    /// Rises with each timeout, and falls with each answer that arrives in time.
    timeout_count: u32,
    unanswered_counts: [u8; REPLICA_COUNT_MAX],
    /// When each peer was last asked, unless it has answered since.
    asked_times: [Option<Duration>; REPLICA_COUNT_MAX],
    /// How long each peer's latest answer took. It is forgotten [`TRANSIT_DURATION_MAX`] after `answered_at`.
    answer_durations: [Duration; REPLICA_COUNT_MAX],
    /// When the latest answer of any peer arrived.
    answered_at: Duration,
    /// Set by a state transfer, and extended while runs keep arriving. Transferring each newer checkpoint in turn
    /// would never end if a transfer takes longer than the checkpoint interval.
    prefers_log_until: Duration,
    /// The peers that have supplied runs since then. Liars alone could supply them too slowly to ever catch up.
    log_sources: ReplicaSet,
}

/// Returns whether `peer` was, one heartbeat ago, ahead of where this replica is now.
fn is_peer_ahead(peer: &Peer, observation: Observation<'_>, conditions: &FetchConditions) -> bool {
    let consensus = observation.consensus;
    let claimed = &peer.previous_heartbeat;
    let can_use_certificate =
        claimed.certificate_rank.view == consensus.get_view() || consensus.is_fenced();

    claimed.view > consensus.get_view()
        || claimed.final_sequence > consensus.get_final_sequence()
        || (can_use_certificate && claimed.certificate_rank > consensus.get_certified().get_rank())
        || conditions.unstable_sequence == Some(claimed.stable_sequence)
}

impl Fetcher {
    pub fn get_deadline(&self) -> Option<Duration> {
        self.fetch_at
    }

    pub fn prefers_log(&self, now: Duration) -> bool {
        now < self.prefers_log_until
    }

    pub fn prefer_log_until(&mut self, time: Duration) {
        self.prefers_log_until = time;
        self.log_sources = ReplicaSet::default();
    }

    /// Returns how many peers have supplied runs since the preference was last extended.
    pub fn add_log_source(&mut self, peer: ReplicaId) -> usize {
        self.log_sources.insert(peer);
        self.log_sources.get_count()
    }

    /// Fetches nothing until the next [`Self::poll`].
    pub fn suspend(&mut self) {
        self.timeout_count = 0;
        self.fetch_at = None;
        self.is_outstanding = false;
    }

    /// Returns for how long this replica has lacked a certificate that a correct peer holds.
    fn update_lag(&mut self, observation: Observation<'_>, fault_limit: u32) -> Duration {
        if observation.consensus.get_certified().get_rank() >= self.claimed_rank {
            let peers = observation.peers.iter_others();
            let mut ranks: PerReplica<_> = peers
                .map(|(_, peer)| peer.heartbeat.certificate_rank)
                .collect();
            ranks.sort_unstable_by(|left, right| right.cmp(left));
            (self.claimed_rank, self.claimed_at) = (ranks[fault_limit as usize], observation.now);
        }
        observation.now - self.claimed_at
    }

    /// Returns whether `peer` has been asked after it sent its latest heartbeat, so that its answer may be waiting in a
    /// slow link. A further fetch would only add a duplicate to that backlog.
    fn is_answer_in_transit(&self, id: ReplicaId, peer: &Peer) -> bool {
        peer.heartbeat.echo_us.map(Duration::from_micros) < self.asked_times[id.to_index()]
    }

    /// Returns whether an answer is in transit for less than twice the time that `f + 1` peers' answers or heartbeats take.
    /// This replica's own link is then the bottleneck, which another peer's copy of the same batches would only share.
    fn is_downlink_busy(&self, observation: Observation<'_>, conditions: &FetchConditions) -> bool {
        let Observation { now, peers, .. } = observation;
        let compute_transit_time = |(id, peer): (ReplicaId, &Peer)| {
            // An answer from the archive can follow the heartbeat that echoes its request, and delays the later ones.
            let is_in_transit = self.is_answer_in_transit(id, peer)
                || !peer.is_reachable(now, conditions.silence_timeout);
            let asked_at = self.asked_times[id.to_index()]?;
            (peer.is_connected && is_in_transit).then(|| now - asked_at)
        };
        let mut durations: PerReplica<_> = (peers.iter_others())
            .map(|entry| {
                let transit_time = compute_transit_time(entry).unwrap_or_default();
                transit_time
                    .max(self.answer_durations[entry.0.to_index()])
                    .max(entry.1.latest_round_trip)
            })
            .collect();
        durations.sort_unstable_by(|left, right| right.cmp(left));
        let timeout = TRANSIT_DURATION_MAX.min(2 * durations[conditions.fault_limit as usize]);
        let mut transit_times = peers.iter_others().filter_map(compute_transit_time);
        transit_times.any(|transit_time| transit_time < timeout)
    }

    pub fn poll(
        &mut self,
        observation: Observation<'_>,
        conditions: &FetchConditions,
        timing: &Timing,
        outbox: &mut Outbox,
    ) {
        let Observation {
            now,
            consensus,
            peers,
        } = observation;
        let lag = self.update_lag(observation, conditions.fault_limit);
        let missing_points = consensus.find_missing_points();
        let is_any_peer_useful = !missing_points.is_empty() || consensus.has_unheld_quorum();
        let sources = peers.iter_others().filter(|(id, peer)| {
            (is_any_peer_useful || is_peer_ahead(peer, observation, conditions))
                && peer.is_reachable(now, conditions.silence_timeout)
                && !self.is_answer_in_transit(*id, peer)
        });
        // Taking the peers in turn limits a liar to one timeout per round.
        let Some(source) = sources
            .map(|(id, _)| id)
            .min_by_key(|id| (*id <= self.peer, *id))
        else {
            if !is_any_peer_useful {
                self.fetch_count = 0;
            }
            return self.suspend();
        };

        let voted_sequence = consensus.get_tip().sequence;
        let has_progressed =
            std::mem::replace(&mut self.voted_sequence, voted_sequence) != voted_sequence;
        // A lying primary can pace that progress.
        let is_keeping_up = has_progressed && lag < timing.progress_timeout;
        if self.fetch_at.is_none() || (is_keeping_up && !self.is_outstanding) {
            // In a running view the batch is usually still on its way from the primary.
            let delay = if consensus.is_active() {
                timing.fetch_delay + peers.get_round_trip()
            } else {
                Duration::ZERO
            };
            self.fetch_at = Some(now + delay);
        }
        if self.fetch_at.is_some_and(|fetch_at| now < fetch_at) {
            return;
        }

        if now > self.answered_at + TRANSIT_DURATION_MAX {
            self.answer_durations = Default::default();
        }
        if self.is_downlink_busy(observation, conditions) {
            self.fetch_at = Some(now + timing.fetch_timeout);
            return;
        }

        self.timeout_count = (self.timeout_count + u32::from(self.is_outstanding))
            .min(conditions.fault_limit + DOUBLING_COUNT_MAX);
        let timeout_factor = if conditions.is_transferring {
            TRANSFER_TIMEOUT_FACTOR
        } else {
            1 << self.timeout_count.saturating_sub(conditions.fault_limit)
        };
        self.fetch_at = Some(now + timeout_factor * timing.get_fetch_timeout(peers));
        self.peer = source;
        self.asked_times[source.to_index()] = Some(now);
        self.is_outstanding = true;
        let unanswered_count = &mut self.unanswered_counts[source.to_index()];
        *unanswered_count = UNANSWERED_COUNT_MAX.min(*unanswered_count + 1);

        // A signature does not show that anyone holds the data, so each round over the peers has another target.
        let round = self.fetch_count / peers.iter_others().count();
        self.fetch_count += 1;
        let target = missing_points.get(round % missing_points.len().max(1));
        let request = PeerMessage::Fetch {
            final_sequence: consensus.get_final_sequence(),
            target: consensus
                .find_missing_report_point(source)
                .or(target.copied()),
            prefers_log: self.prefers_log(now) || (conditions.needs_log && round % 2 == 1),
        };
        outbox.send(Target::One(source), request);
    }

    /// Accepts a `History` or a `CheckpointOffer` only as the answer to a fetch.
    pub fn admit_answer(&mut self, sender: ReplicaId, now: Duration) -> Result<(), Rejection> {
        if let Some(asked_at) = self.asked_times[sender.to_index()].take() {
            self.answer_durations[sender.to_index()] = now - asked_at;
            self.answered_at = now;
        }
        let unanswered_count = &mut self.unanswered_counts[sender.to_index()];
        *unanswered_count = unanswered_count
            .checked_sub(1)
            .ok_or(Rejection::Unsolicited)?;
        Ok(())
    }

    /// Refuses the outstanding answers of the previous holder of `id`.
    pub fn reset_peer(&mut self, id: ReplicaId) {
        self.unanswered_counts[id.to_index()] = 0;
    }

    /// Lets the next fetch leave at `next_fetch_at`, if `sender`'s answer was the outstanding one.
    pub fn note_answer(
        &mut self,
        sender: ReplicaId,
        next_fetch_at: Duration,
        voted_sequence: Sequence,
    ) {
        if sender == self.peer && self.is_outstanding {
            self.timeout_count = self.timeout_count.saturating_sub(1);
            self.fetch_at = Some(next_fetch_at);
            self.voted_sequence = voted_sequence;
            self.is_outstanding = false;
        }
    }
}
