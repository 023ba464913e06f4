//! When to leave a view: rotation, skipped primaries, silence and lack of progress (rules V1 and F1).

use std::cmp::Reverse;
use std::time::Duration;

use super::Replica;
use crate::environment::{Environment, Suspicion};
use crate::ids::{ReplicaId, View};
use crate::state_machine::StateMachine;

/// The timeouts double at most this often.
const BACKOFF_MAX: u32 = 8;
/// A primary that keeps failing is skipped for at most `2^PENALTY_EXPONENT_MAX` cycles.
const PENALTY_EXPONENT_MAX: u32 = 8;
/// Extra view changes that a fenced replica may ask for in a row. A rejoin needs two or three.
const REJOIN_BURST: u32 = 3;
/// The backoff shrinks after this many timeouts' worth of quick progress.
const CALM_TIMEOUT_COUNT: u32 = 4;

#[derive(Default)]
pub(super) struct Timers {
    backoff: u32,
    /// Since when there has been work without progress.
    waiting_since: Option<Duration>,
    /// Since when progress has always taken less than a quarter of the timeout.
    calm_since: Duration,
    /// The latest view that yielded a commit proof, or the one in which the process started.
    pub productive_view: View,
    /// Recent views that this replica timed out for delay, less those that ran their term.
    pub delay_strike_count: u32,
    polled_at: Duration,
    /// No timer expires before this, because the process has been paused and has not read its input yet.
    grace_until: Duration,
}

impl<S: StateMachine> Replica<S> {
    pub(super) fn get_silence_timeout(&self) -> Duration {
        (self.timing.silence_timeout + 4 * self.peers.get_round_trip()) * (1 << self.timers.backoff)
    }

    pub(super) fn get_progress_timeout(&self) -> Duration {
        (self.timing.progress_timeout + 8 * self.peers.get_round_trip())
            * (1 << self.timers.backoff)
    }

    /// Returns for how long there has been work without progress.
    pub(super) fn get_stall_duration(&self) -> Duration {
        self.timers
            .waiting_since
            .map_or(Duration::ZERO, |since| self.now.monotonic - since)
    }

    fn get_view_age(&self) -> Duration {
        self.now.monotonic - self.current.entered_at
    }

    pub(super) fn poll_suspicion(&mut self, environment: &mut dyn Environment) {
        let now = self.now.monotonic;
        let previous_poll = std::mem::replace(&mut self.timers.polled_at, now);
        if now - previous_poll > 3 * self.timing.heartbeat_interval
            && previous_poll >= self.timers.grace_until
        {
            self.timers.grace_until = now + 2 * self.timing.heartbeat_interval;
        }
        self.peers.poll_probe(now);
        let has_work = !self.is_active()
            || self.durable.tip.sequence > self.chain.get_final_point().sequence
            || !self.current.orders.is_empty();
        self.timers.waiting_since = has_work.then(|| self.timers.waiting_since.unwrap_or(now));
        if self.current.suspicion.is_none()
            && now >= self.timers.grace_until
            && let Some(reason) = self.find_suspicion()
        {
            self.suspect_view(reason, environment);
        }
    }

    fn find_suspicion(&self) -> Option<Suspicion> {
        let rotation_interval = self.timing.rotation_interval;
        if self.is_primary() {
            let is_term_over = self.is_active()
                && (self.get_view_age() >= rotation_interval || self.is_rejoin_view_due());
            if is_term_over || !self.current.may_propose {
                return Some(Suspicion::Rotation);
            }
        } else if self.is_active()
            && self.get_view_age() >= rotation_interval + rotation_interval / 8
        {
            return Some(Suspicion::Rotation);
        } else if self.may_skip_views() && !self.is_peer_available(self.get_primary()) {
            return Some(Suspicion::Unreachable);
        }
        (self.get_stall_duration() >= self.get_progress_timeout()).then_some(Suspicion::NoProgress)
    }

    fn is_peer_available(&self, id: ReplicaId) -> bool {
        self.peers
            .is_available(id, self.now.monotonic, self.get_silence_timeout())
    }

    /// Replicas can disagree on who is down or slow, and so together skip every view. After a cycle without a commit
    /// proof only the progress timer ends a view.
    fn may_skip_views(&self) -> bool {
        self.get_view()
            .0
            .saturating_sub(self.timers.productive_view.0)
            <= self.cluster.get_replica_count() as u64
    }

    /// Rule F1: skips a primary that is down or fenced, and up to `f` that are slow or failed before.
    pub(super) fn should_skip_view(&self) -> bool {
        let (view, primary) = (self.get_view(), self.get_primary());
        if self.is_primary() || !self.may_skip_views() {
            return false;
        }
        let is_unfit =
            |id: &ReplicaId| self.peers.is_slow(*id) || self.peers.get(*id).penalized_until > view;
        let available = self
            .peers
            .iter_others()
            .map(|(id, _)| id)
            .filter(|id| self.is_peer_available(*id));
        let mut unfit: Vec<_> = available.filter(is_unfit).collect();
        unfit.sort_by_key(|id| {
            Reverse((self.peers.is_slow(*id), self.peers.get(*id).penalized_until))
        });
        unfit.truncate(self.cluster.get_fault_limit());
        !self.is_peer_available(primary) || unfit.contains(&primary)
    }

    fn iter_rejoining_peers(&self) -> impl Iterator<Item = ReplicaId> {
        let limit = self.now.monotonic + REJOIN_BURST * self.timing.rejoin_interval;
        let asking = self.peers.iter_others().filter(move |(id, peer)| {
            peer.heartbeat
                .rejoin_view
                .is_some_and(|needed| needed > self.get_view())
                && peer.rejoin_charged_until < limit
                && self
                    .peers
                    .is_reachable(*id, self.now.monotonic, self.get_silence_timeout())
        });
        asking.map(|(id, _)| id)
    }

    /// Rule R3: the primary resigns early for a fenced replica, within that replica's allowance.
    fn is_rejoin_view_due(&self) -> bool {
        self.get_view_age() >= self.timing.progress_timeout
            && self.iter_rejoining_peers().next().is_some()
    }

    /// Restarts the progress timer after a commit proof of `view`, and shrinks the backoff while progress is quick.
    pub(super) fn note_progress(&mut self, view: View) {
        let (now, timeout) = (self.now.monotonic, self.get_progress_timeout());
        if self.get_stall_duration() > timeout / 4 {
            self.timers.calm_since = now;
        } else if now - self.timers.calm_since
            > (CALM_TIMEOUT_COUNT * timeout).min(self.timing.idle_batch_interval)
        {
            self.timers.backoff = self.timers.backoff.saturating_sub(1);
            self.timers.calm_since = now;
        }
        self.timers.productive_view = self.timers.productive_view.max(view);
        self.timers.waiting_since = None;
    }

    /// Updates the backoff, the primary's penalty and the rejoin allowances when the current view ends.
    pub(super) fn note_view_end(&mut self) {
        let (now, view, reason) = (self.now.monotonic, self.get_view(), self.current.suspicion);
        // A skipped view ends long before this, and does not double the timeouts.
        if self.get_stall_duration() >= self.get_progress_timeout() / 2 && self.is_voting() {
            self.timers.backoff = (self.timers.backoff + 1).min(BACKOFF_MAX);
            self.timers.calm_since = now;
        }
        let has_run_its_term = self.get_view_age() >= self.timing.rotation_interval / 2;
        let is_fault = reason.is_some_and(|it| {
            !matches!(
                it,
                Suspicion::Rotation | Suspicion::Skipped | Suspicion::Joined
            )
        });
        let cycle_length = self.cluster.get_replica_count() as u64;
        let primary = self.peers.get_mut(self.cluster.get_primary(view));
        if is_fault {
            primary.penalized_until = View(
                view.0
                    .saturating_add((cycle_length << primary.failure_count) + 1),
            );
            primary.failure_count = (primary.failure_count + 1).min(PENALTY_EXPONENT_MAX);
        } else if has_run_its_term {
            primary.failure_count = primary.failure_count.saturating_sub(1);
            self.timers.delay_strike_count = self.timers.delay_strike_count.saturating_sub(1);
        }
        if reason == Some(Suspicion::Delay) {
            self.timers.delay_strike_count = (self.timers.delay_strike_count + 1).min(BACKOFF_MAX);
        }
        if self.is_active() {
            for id in self.iter_rejoining_peers().collect::<Vec<_>>() {
                let peer = self.peers.get_mut(id);
                peer.rejoin_charged_until =
                    peer.rejoin_charged_until.max(now) + self.timing.rejoin_interval;
            }
        }
        self.timers.waiting_since = Some(now);
    }
}
