//! When to leave a view: rotation, skipped primaries, silence and lack of progress (rules V1 and F1).

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use super::Timing;
use super::consensus::{Consensus, EndedView};
use super::health::SYNC_DURATION_MAX;
use super::peers::Peers;
use super::silence::SilenceTimer;
use crate::effect::Suspicion;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{ReplicaId, View};
use kestrel_protocol::token_bucket::TokenBucket;

/// The timeouts double at most this often.
const BACKOFF_MAX: u32 = 8;
/// Further doublings count only as far as the disks are slow now. Otherwise a long outage would leave the timers at
/// their maximum, and the first faulty primary after it would stall the service for that long.
const UNCONDITIONAL_BACKOFF_MAX: u32 = 3;
/// Syncs in a row from the entry into a view to its first commit proof, each of which can wait for an earlier one.
const VIEW_CHANGE_SYNC_COUNT: u32 = 8;
/// The longest sync that counts if a quorum reports shorter ones. Those can be liars that take no part in the view.
const UNCONFIRMED_SYNC_DURATION_MAX: Duration = Duration::from_millis(250);
/// A primary that keeps failing is skipped for at most `2^PENALTY_EXPONENT_MAX` cycles.
const PENALTY_EXPONENT_MAX: u32 = 8;
/// Extra view changes that a rejoining replica may ask for in a row. A fenced one needs two or three.
const REJOIN_BURST: u32 = 3;
/// The backoff shrinks after this many timeouts' worth of quick progress.
const QUICK_TIMEOUT_COUNT: u32 = 4;
/// The backups allow the primary this fraction of a term more. A view that lacks more of it is *short*.
const ROTATION_SLACK_DIVISOR: u32 = 8;

#[derive(Clone, Copy, Default)]
struct ReplicaRecord {
    /// Terms as primary that ended in a fault, less those that ended well.
    failure_count: u32,
    /// Its views before this one are skipped (rule F1).
    penalized_until: View,
    /// Its latest view that was not short.
    full_view: View,
    rejoin_budget: TokenBucket,
}

/// What the detector reads.
#[derive(Clone, Copy)]
pub(super) struct Observation<'a> {
    pub now: Duration,
    pub consensus: &'a Consensus,
    pub peers: &'a Peers,
}

impl Observation<'_> {
    fn get_view_age(&self) -> Duration {
        self.now - self.consensus.get_view_start()
    }
}

pub(super) struct FailureDetector {
    cluster: Arc<Cluster>,
    timing: Timing,
    records: Vec<ReplicaRecord>,
    backoff: u32,
    silence_timer: SilenceTimer,
    /// How long a sync takes at the replicas that a quorum needs, by their heartbeats.
    quorum_sync_duration: Duration,
    /// Since when there has been work without progress.
    waiting_since: Option<Duration>,
    /// When progress last took over a quarter of the timeout, or the backoff last changed.
    last_stall_at: Duration,
    /// The latest view that yielded a commit proof, or the one in which the process started.
    productive_view: View,
    /// The view in which the process started, or the one before it entered its configuration.
    start_view: View,
    /// Pays for the early resignations beyond `f` short views per cycle, whoever has asked for them.
    excess_budget: TokenBucket,
    /// Recent views that this replica timed out for delay, less those that ran their term.
    delay_suspicion_count: u32,
    /// Until then, a forwarded envelope can be in or behind a proposal whose copies were missing.
    missing_copies_until: Duration,
    polled_at: Duration,
    /// The executor had work at that poll.
    was_executing: bool,
    /// No timer expires before this, because the process has been paused and has not read its input yet.
    grace_until: Duration,
}

impl FailureDetector {
    pub fn new(cluster: Arc<Cluster>, timing: Timing, start_view: View) -> Self {
        Self {
            records: vec![ReplicaRecord::default(); cluster.get_replica_count()],
            cluster,
            timing,
            backoff: 0,
            silence_timer: SilenceTimer::default(),
            quorum_sync_duration: Duration::ZERO,
            waiting_since: None,
            last_stall_at: Duration::ZERO,
            productive_view: start_view,
            start_view,
            excess_budget: TokenBucket::default(),
            delay_suspicion_count: 0,
            missing_copies_until: Duration::ZERO,
            polled_at: Duration::ZERO,
            was_executing: false,
            grace_until: Duration::ZERO,
        }
    }

    pub fn get_silence_timeout(&self, peers: &Peers) -> Duration {
        (self.timing.silence_timeout + 4 * peers.get_round_trip())
            * (1 << self.backoff.min(UNCONDITIONAL_BACKOFF_MAX))
    }

    pub fn get_progress_timeout(&self, peers: &Peers) -> Duration {
        self.compute_progress_timeout(peers, self.backoff)
    }

    /// Rule F2. It ignores the first `f` doublings, which lying primaries can cause for their successors.
    pub fn get_censorship_timeout(&self, peers: &Peers) -> Duration {
        let backoff = self
            .backoff
            .saturating_sub(self.cluster.get_fault_limit() as u32);
        self.compute_progress_timeout(peers, backoff + 1)
    }

    fn compute_progress_timeout(&self, peers: &Peers, backoff: u32) -> Duration {
        let initial_timeout = self.timing.progress_timeout + 8 * peers.get_round_trip();
        let timeout_max = initial_timeout * (1 << UNCONDITIONAL_BACKOFF_MAX)
            + VIEW_CHANGE_SYNC_COUNT * self.quorum_sync_duration;
        timeout_max.min(initial_timeout * (1 << backoff))
    }

    pub fn note_sync_durations(&mut self, own_duration: Duration, observation: Observation<'_>) {
        let Observation { now, peers, .. } = observation;
        let mut durations: Vec<_> = peers
            .iter_others()
            .filter(|(_, peer)| peer.is_reachable(now, self.get_silence_timeout(peers)))
            .map(|(_, peer)| Duration::from_micros(peer.heartbeat.sync_duration_us.into()))
            .chain([own_duration])
            .collect();
        durations.sort_unstable();
        let quorum_duration = durations[durations.len().min(self.cluster.get_quorum_size()) - 1];
        let longest_duration = durations[durations.len() - 1];
        self.quorum_sync_duration =
            quorum_duration.max(longest_duration.min(UNCONFIRMED_SYNC_DURATION_MAX));
    }

    /// Returns the time after which a forwarded envelope is late (rule F3).
    pub fn get_lateness_limit(&self, peers: &Peers) -> Duration {
        // More than `f` slow primaries in a row mean that the limit is too low for this cluster.
        let backoff = self
            .delay_suspicion_count
            .saturating_sub(self.cluster.get_fault_limit() as u32);
        let round_trip_count = if self.polled_at < self.missing_copies_until {
            4
        } else {
            2
        };
        (self.timing.lateness_limit + round_trip_count * peers.get_round_trip()) * (1 << backoff)
    }

    /// Rule O11: any client can make a proposal wait one round trip for its copies, and one for the whole proposal.
    /// The lateness limit allows for both, until every forward that they can delay has been answered.
    pub fn note_missing_copies(&mut self, now: Duration, peers: &Peers) {
        self.missing_copies_until = now + self.get_silence_timeout(peers);
    }

    /// Returns for how long there has been work without progress.
    pub fn get_stall_duration(&self, now: Duration) -> Duration {
        self.waiting_since
            .map_or(Duration::ZERO, |since| now - since)
    }

    /// Returns when the primary's silence would end the view, if that is still to come.
    pub fn get_deadline(&self, observation: Observation<'_>) -> Option<Duration> {
        let Observation {
            now,
            consensus,
            peers,
        } = observation;
        let deadline = peers.get_peer(consensus.get_primary()).get_heard_time()
            + self.get_silence_timeout(peers)
            + Duration::from_micros(1);
        (deadline > now && !consensus.is_primary()).then_some(deadline)
    }

    /// Returns the reason to time the current view out, if there is one.
    pub fn poll_suspicion(
        &mut self,
        observation: Observation<'_>,
        is_client_waiting: bool,
    ) -> Option<Suspicion> {
        let now = observation.now;
        let previous_poll = std::mem::replace(&mut self.polled_at, now);
        if now - previous_poll > 2 * self.timing.heartbeat_interval
            && previous_poll >= self.grace_until
        {
            self.grace_until = now + 2 * self.timing.heartbeat_interval;
        }

        // A local commit needs the results, so the time that a batch takes to execute is not the primary's fault.
        let is_executing = observation.consensus.get_chain().get_unexecuted_count() > 0;
        if std::mem::replace(&mut self.was_executing, is_executing) {
            self.waiting_since = self
                .waiting_since
                .map(|since| now.min(since + (now - previous_poll)));
        }

        let Observation {
            consensus, peers, ..
        } = observation;
        let heard_at = peers.get_peer(consensus.get_primary()).get_heard_time();
        self.silence_timer.update_silence(
            heard_at,
            is_client_waiting && consensus.is_active(),
            now,
        );

        let has_work = observation.consensus.has_unfinished_work();
        self.waiting_since = has_work.then(|| self.waiting_since.unwrap_or(now));
        if observation.consensus.get_suspicion().is_some() || now < self.grace_until {
            return None;
        }
        self.find_suspicion(observation)
    }

    /// Returns the view's age at which its term ends, and how much longer the backups wait. Slow disks extend the view
    /// change, but never the time in which the primary orders.
    fn get_term(&self, consensus: &Consensus) -> (Duration, Duration) {
        let interval = self.timing.rotation_interval;
        let term = interval.max(2 * VIEW_CHANGE_SYNC_COUNT * self.quorum_sync_duration);
        let term =
            (consensus.get_activation_delay()).map_or(term, |delay| term.min(delay + interval));
        (term, interval / ROTATION_SLACK_DIVISOR)
    }

    fn find_suspicion(&self, observation: Observation<'_>) -> Option<Suspicion> {
        let consensus = observation.consensus;
        let (term, slack) = self.get_term(consensus);
        let stall_duration = self.get_stall_duration(observation.now);
        let progress_timeout = self.get_progress_timeout(observation.peers);
        if consensus.is_primary() {
            let is_term_over =
                observation.get_view_age() >= term || self.is_rejoin_view_due(observation);
            if consensus.is_in_start_view() || (consensus.is_active() && is_term_over) {
                return Some(Suspicion::Rotation);
            }
        } else if observation.get_view_age() >= term + slack
            && (consensus.is_active() || observation.get_view_age() >= progress_timeout)
        {
            return Some(Suspicion::Rotation);
        } else if self.silence_timer.has_expired(
            self.timing.primary_silence_timeout_min * (1 << self.backoff),
            observation.peers.get_round_trip(),
        ) {
            return Some(Suspicion::Unreachable);
        } else if (self.may_skip_view(consensus.get_view())
            || stall_duration >= progress_timeout / 4)
            && !self.is_available(consensus.get_primary(), observation)
        {
            // A primary that says that it is starting, fenced or impaired is not at fault, and gets no penalty.
            let primary = observation.peers.get_peer(consensus.get_primary());
            let is_reachable =
                primary.is_reachable(observation.now, self.get_silence_timeout(observation.peers));
            return Some(if is_reachable {
                Suspicion::Skipped
            } else {
                Suspicion::Unreachable
            });
        }

        (stall_duration >= progress_timeout).then_some(Suspicion::NoProgress)
    }

    /// Returns whether `id` can lead a view. A sync that counts as hung does not prevent that if a quorum's take about
    /// as long, because no other primary would be faster.
    pub fn is_available(&self, id: ReplicaId, observation: Observation<'_>) -> bool {
        let peer = observation.peers.get_peer(id);
        let sync_duration = Duration::from_micros(peer.heartbeat.sync_duration_us.into());
        let is_as_slow_as_quorum =
            (SYNC_DURATION_MAX..2 * self.quorum_sync_duration).contains(&sync_duration);
        peer.is_reachable(observation.now, self.get_silence_timeout(observation.peers))
            && (peer.heartbeat.is_voting || is_as_slow_as_quorum)
    }

    /// Replicas can disagree on who is down or slow, and so together skip every view. After a cycle without a commit
    /// proof, a view ends only once it has stalled.
    fn may_skip_view(&self, view: View) -> bool {
        view.0.saturating_sub(self.productive_view.0) <= self.cluster.get_replica_count() as u64
    }

    /// Rule F1: returns whether fewer than `f` available primaries have had a short view in the cycle before `view`.
    ///
    /// Liars can make any replica look slow to any other, and turn one correct timeout into a view change. So a
    /// replica counts the views that ended early, not those that it has skipped itself.
    fn may_shorten_view(&self, view: View, observation: Observation<'_>) -> bool {
        let cycle_length = self.cluster.get_replica_count() as u64;
        let first_view = view.0.saturating_sub(cycle_length).max(self.start_view.0) + 1;
        let short_views = (first_view..view.0).map(View).filter(|earlier| {
            let primary = self.cluster.get_primary(*earlier);
            let mut peers = observation.peers.iter_others();
            self.records[primary.to_index()].full_view != *earlier
                && peers.all(|(id, _)| id != primary || self.is_available(id, observation))
        });
        short_views.count() < self.cluster.get_fault_limit()
    }

    /// Rule F1: skips a primary that is down or fenced, and up to `f` that are slow or failed before.
    pub fn should_skip_view(&self, observation: Observation<'_>) -> bool {
        let Observation {
            consensus, peers, ..
        } = observation;
        let view = consensus.get_view();
        if consensus.is_primary() || !self.may_skip_view(view) {
            return false;
        }

        let get_severity = |id: &ReplicaId| {
            (
                peers.get_peer(*id).is_slow(),
                self.records[id.to_index()].penalized_until,
            )
        };
        let available = peers
            .iter_others()
            .map(|(id, _)| id)
            .filter(|id| self.is_available(*id, observation));
        let mut skipped_primaries: Vec<_> = available
            .filter(|id| {
                let (is_slow, penalized_until) = get_severity(id);
                is_slow || penalized_until > view
            })
            .collect();
        skipped_primaries.sort_by_key(|id| Reverse(get_severity(id)));
        skipped_primaries.truncate(self.cluster.get_fault_limit());

        let primary = consensus.get_primary();
        !self.is_available(primary, observation)
            || (skipped_primaries.contains(&primary) && self.may_shorten_view(view, observation))
    }

    fn has_rejoin_allowance(&self, id: ReplicaId, now: Duration) -> bool {
        self.records[id.to_index()].rejoin_budget.get_debt(now)
            < REJOIN_BURST * self.timing.rejoin_interval
    }

    fn get_excess_cost(&self) -> Duration {
        self.cluster.get_replica_count() as u32 * self.timing.rejoin_interval
    }

    /// The burst covers that of every replica.
    fn has_excess_allowance(&self, now: Duration) -> bool {
        let burst = REJOIN_BURST * self.cluster.get_replica_count() as u32;
        self.excess_budget.get_debt(now) < burst * self.get_excess_cost()
    }

    /// Iterates over the peers that ask for a view after `view`, within their allowance.
    fn iter_rejoining_peers(
        &self,
        view: View,
        observation: Observation<'_>,
    ) -> impl Iterator<Item = ReplicaId> {
        let Observation { now, peers, .. } = observation;
        let asking = peers.iter_others().filter(move |(id, peer)| {
            peer.heartbeat
                .rejoin_view
                .is_some_and(|needed| needed > view)
                && self.has_rejoin_allowance(*id, now)
                && peer.is_reachable(now, self.get_silence_timeout(peers))
        });
        asking.map(|(id, _)| id)
    }

    /// Rule R3: the primary resigns early for a fenced or restarted replica.
    fn is_rejoin_view_due(&self, observation: Observation<'_>) -> bool {
        let view = observation.consensus.get_view();
        observation.get_view_age() >= self.timing.progress_timeout
            && self
                .iter_rejoining_peers(view, observation)
                .next()
                .is_some()
            && (self.has_excess_allowance(observation.now)
                || self.may_shorten_view(view, observation))
    }

    /// Charges the peers that have asked for the end of `view`. A liar can ask the primary alone, or withdraw its
    /// request, so an early resignation without a known requester is charged to every replica.
    fn charge_rejoin(&mut self, view: View, has_resigned: bool, observation: Observation<'_>) {
        let now = observation.now;
        let mut requesters: Vec<_> = self.iter_rejoining_peers(view, observation).collect();
        if has_resigned && requesters.is_empty() {
            let replicas = self.cluster.iter_replicas();
            requesters.extend(replicas.filter(|id| self.has_rejoin_allowance(*id, now)));
        }
        for id in requesters {
            self.records[id.to_index()]
                .rejoin_budget
                .charge(now, self.timing.rejoin_interval);
        }

        if has_resigned
            && self.has_excess_allowance(now)
            && !self.may_shorten_view(view, observation)
        {
            self.excess_budget.charge(now, self.get_excess_cost());
        }
    }

    /// Restarts the progress timer after a commit proof of `view`, and shrinks the backoff while progress is quick.
    pub fn note_progress(&mut self, view: View, now: Duration, peers: &Peers) {
        let timeout = self.get_progress_timeout(peers);
        if self.get_stall_duration(now) > timeout / 4 {
            self.last_stall_at = now;
        } else if now - self.last_stall_at
            > (QUICK_TIMEOUT_COUNT * timeout).min(self.timing.idle_batch_interval)
        {
            self.backoff = self.backoff.saturating_sub(1);
            self.last_stall_at = now;
        }

        self.productive_view = self.productive_view.max(view);
        self.waiting_since = None;
    }

    /// Notes the entry into `view` from an earlier configuration. The views in between were not skipped.
    pub fn note_configuration(&mut self, view: View) {
        self.productive_view = view;
        self.start_view = View(view.0.saturating_sub(1));
    }

    /// Forgets the failures of the previous holder of `id`.
    pub fn reset_record(&mut self, id: ReplicaId) {
        self.records[id.to_index()] = ReplicaRecord::default();
    }

    /// Updates the backoff, the primary's penalty and the rejoin allowances.
    pub fn note_view_end(&mut self, ended: EndedView, observation: Observation<'_>) {
        let now = observation.now;
        // A skipped view ends long before this, and does not double the timeouts.
        let has_stalled =
            self.get_stall_duration(now) >= self.get_progress_timeout(observation.peers) / 2;
        if has_stalled && observation.consensus.is_voting() {
            self.backoff = (self.backoff + 1).min(BACKOFF_MAX);
            self.last_stall_at = now;
        }
        self.waiting_since = Some(now);

        let term = self.timing.rotation_interval;
        let is_short = now - ended.entered_at < term - term / ROTATION_SLACK_DIVISOR;
        let cycle_length = self.cluster.get_replica_count() as u64;
        let primary = &mut self.records[self.cluster.get_primary(ended.view).to_index()];
        if !is_short {
            primary.full_view = ended.view;
        }
        if ended.suspicion.is_some_and(Suspicion::is_fault) {
            primary.penalized_until = View(
                ended
                    .view
                    .0
                    .saturating_add((cycle_length << primary.failure_count) + 1),
            );
            primary.failure_count = (primary.failure_count + 1).min(PENALTY_EXPONENT_MAX);
        } else if now - ended.entered_at >= self.timing.rotation_interval / 2 {
            primary.failure_count = primary.failure_count.saturating_sub(1);
            self.delay_suspicion_count = self.delay_suspicion_count.saturating_sub(1);
        }
        if ended.suspicion == Some(Suspicion::Delay) {
            self.delay_suspicion_count = (self.delay_suspicion_count + 1).min(BACKOFF_MAX);
        }

        if ended.was_active {
            let has_resigned = is_short
                && !has_stalled
                && ended.suspicion == Some(Suspicion::Rotation)
                && ended.view > self.start_view;
            self.charge_rejoin(ended.view, has_resigned, observation);
        }
    }
}
