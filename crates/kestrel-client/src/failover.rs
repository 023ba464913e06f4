//! Chooses the route of a client with relays.
//!
//! The client starts at its *home* relay. While its route has failed or stalls, it dials the other routes one after
//! another, as in RFC 8305, and switches to the first *candidate* that reaches a quorum. No candidate is abandoned for
//! being slow: under load its replacement would be slower still. Away from home, the client tries to return at
//! exponentially longer intervals.

use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use crate::route::{Route, TOKENS_PER_ROUTE};

/// The active route and the candidates of one client. A further candidate replaces the oldest relay among them.
pub const ROUTE_COUNT_MAX: usize = 8;
/// Unanswered probes after which a route counts as stalled. The third leaves after about 350 ms, which is longer than
/// the replacement of a failed primary.
const STALL_PROBE_COUNT: u32 = 3;
/// A stalled subscription reports that with each request, once a second. So a report counts for this long, and one on a
/// younger route may concern the previous route.
const STREAM_STALL_DURATION: Duration = Duration::from_secs(2);
/// The next candidate is dialed when the latest has failed, or has not reached a quorum within this time.
const CANDIDATE_DELAY: Duration = Duration::from_millis(500);
const RETURN_DELAY_MIN: Duration = Duration::from_secs(1);
const RETURN_DELAY_MAX: Duration = Duration::from_secs(64);

#[derive(Clone, Copy, PartialEq, Eq)]
enum RouteHealth {
    Working,
    /// Probes are unanswered, but too few of them were sent on this route. The candidates stay, in case it stalls too.
    Unconfirmed,
    Unusable,
}

/// What the failover reads of a [`Route`]. The simulation implements it without sockets.
pub trait RouteState {
    fn get_relay(&self) -> Option<usize>;
    fn get_first_token(&self) -> usize;
    fn has_failed(&self) -> bool;
    fn has_quorum(&self, quorum_size: usize) -> bool;
}

impl RouteState for Route {
    fn get_relay(&self) -> Option<usize> {
        self.relay
    }

    fn get_first_token(&self) -> usize {
        self.first_token
    }

    fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// A relay can forge refusals, so they count only on direct links.
    fn has_quorum(&self, quorum_size: usize) -> bool {
        let refused_count = self.relay.map_or(self.refused.get_count(), |_| 0);
        self.attached.get_count() + refused_count >= quorum_size
    }
}

pub struct Failover<R = Route> {
    /// Oldest first. No two have the same `relay`.
    pub candidates: Vec<R>,
    home_relay: usize,
    /// The first token of the client's [`ROUTE_COUNT_MAX`] routes.
    first_token: usize,
    health: RouteHealth,
    /// When the latest candidate was dialed.
    dial_time: Instant,
    /// No further route fits among the candidates, so a failed one no longer advances the next dial.
    has_dialed_all: bool,
    /// The client's unanswered probes that preceded the active route.
    earlier_probe_count: u32,
    route_start_time: Instant,
    /// The active route counts as stalled until then.
    stall_end: Instant,
    /// From then on, the home relay is a candidate also while the active route works. It is `None` at home.
    return_time: Option<Instant>,
    return_delay: Duration,
    random: StdRng,
}

impl<R: RouteState> Failover<R> {
    pub fn new(home_relay: usize, first_token: usize, seed: u64, now: Instant) -> Self {
        Self {
            candidates: Vec::new(),
            home_relay,
            first_token,
            health: RouteHealth::Working,
            dial_time: now,
            has_dialed_all: false,
            earlier_probe_count: 0,
            route_start_time: now,
            stall_end: now,
            return_time: None,
            return_delay: RETURN_DELAY_MIN,
            random: StdRng::seed_from_u64(seed),
        }
    }

    pub fn note_stream_stall(&mut self, now: Instant) {
        if now >= self.route_start_time + STREAM_STALL_DURATION {
            self.stall_end = now + STREAM_STALL_DURATION;
        }
    }

    /// Call it after the client has handled the candidates' input. A view that they announce resets its probe count,
    /// which is no evidence that the active route works.
    pub fn note_candidate_input(&mut self, probe_counts: [u32; 2], now: Instant) {
        let [previous_count, current_count] = probe_counts;
        if self.health == RouteHealth::Unusable && current_count < previous_count {
            self.stall_end = now + STREAM_STALL_DURATION;
        }
    }

    /// Updates the health of the active `route`, and closes the candidates that are no longer needed.
    pub fn assess_route(&mut self, probe_count: u32, route: &R, now: Instant) {
        self.earlier_probe_count = self.earlier_probe_count.min(probe_count);
        self.health = if route.has_failed()
            || probe_count - self.earlier_probe_count >= STALL_PROBE_COUNT
            || now < self.stall_end
        {
            RouteHealth::Unusable
        } else if probe_count > 0 {
            RouteHealth::Unconfirmed
        } else {
            RouteHealth::Working
        };

        if self.health == RouteHealth::Working && !self.candidates.is_empty() {
            let is_returning = self.return_time.is_some_and(|time| time <= now);
            self.candidates.retain(|candidate| {
                is_returning
                    && candidate.get_relay() == Some(self.home_relay)
                    && !candidate.has_failed()
            });
            if self.candidates.is_empty() {
                self.schedule_return(route, now);
            }
        }
    }

    /// Returns when the next candidate is due.
    pub fn get_deadline(&self) -> Option<Instant> {
        match (self.health, self.candidates.last()) {
            (RouteHealth::Unusable, Some(latest))
                if !latest.has_failed() || self.has_dialed_all =>
            {
                Some(self.dial_time + CANDIDATE_DELAY)
            }
            (RouteHealth::Unusable, _) => Some(self.dial_time),
            (_, Some(_)) => None,
            (_, None) => self.return_time,
        }
    }

    /// Adds a candidate if one is due. `create_route` gets its relay and its first token.
    pub fn dial_candidate(
        &mut self,
        route: &R,
        relay_count: usize,
        now: Instant,
        create_route: impl FnOnce(Option<usize>, usize) -> R,
    ) {
        if self.get_deadline().is_none_or(|deadline| deadline > now) {
            return;
        }
        self.dial_time = now;
        let relay = match self.health {
            RouteHealth::Unusable => self.choose_route(route, relay_count),
            _ => Some(Some(self.home_relay)),
        };
        let is_full = self.candidates.len() + 1 == ROUTE_COUNT_MAX;
        self.has_dialed_all = is_full || relay.is_none();
        let Some(relay) = relay else {
            return;
        };

        if is_full {
            let is_oldest_direct = self.candidates[0].get_relay().is_none();
            self.candidates.remove(usize::from(is_oldest_direct));
        }
        let is_unused = |token: &usize| {
            let mut routes = self.candidates.iter().chain([route]);
            routes.all(|route| route.get_first_token() != *token)
        };
        let first_token = (self.first_token..)
            .step_by(TOKENS_PER_ROUTE)
            .find(is_unused);
        let first_token = first_token.expect("there are fewer than ROUTE_COUNT_MAX routes");
        self.candidates.push(create_route(relay, first_token));
    }

    /// Returns the `Route::relay` of a route that is not yet a candidate.
    ///
    /// Direct links cost the replicas most, so a client that leaves home tries one other relay first. They come next,
    /// because all relays may accept the client and drop its requests.
    fn choose_route(&mut self, route: &R, relay_count: usize) -> Option<Option<usize>> {
        let is_undialed = |relay: &Option<usize>| {
            self.candidates
                .iter()
                .all(|candidate| candidate.get_relay() != *relay)
        };
        let is_new = |relay: &Option<usize>| *relay != route.get_relay() && is_undialed(relay);
        let home = Some(self.home_relay);
        let relays = (0..relay_count).map(Some).filter(is_new);
        let random_relay = relays.choose(&mut self.random);
        let first_relay =
            random_relay.filter(|_| route.get_relay() == home && self.candidates.is_empty());
        // Only the link to the active relay may be broken.
        let active_relay = route.get_relay().map(Some).filter(is_undialed);

        first_relay
            .or([None, home].into_iter().find(is_new))
            .or(random_relay)
            .or(active_relay)
    }

    /// Removes and returns the candidate that must replace the active `route`, if there is one.
    pub fn take_replacement(
        &mut self,
        probe_count: u32,
        route: &R,
        quorum_size: usize,
        now: Instant,
    ) -> Option<R> {
        if self.health == RouteHealth::Unconfirmed {
            return None;
        }
        let index = self
            .candidates
            .iter()
            .position(|candidate| candidate.has_quorum(quorum_size))?;
        let replacement = self.candidates.remove(index);

        if route.get_relay() == Some(self.home_relay) {
            let was_stable = now > self.route_start_time + 4 * self.return_delay;
            self.return_delay = if was_stable {
                RETURN_DELAY_MIN
            } else {
                RETURN_DELAY_MAX.min(2 * self.return_delay)
            };
        }
        self.earlier_probe_count = probe_count;
        (self.route_start_time, self.stall_end) = (now, now);
        self.schedule_return(&replacement, now);
        self.assess_route(probe_count, &replacement, now);
        Some(replacement)
    }

    fn schedule_return(&mut self, route: &R, now: Instant) {
        let delay = self.return_delay.mul_f64(self.random.gen_range(0.5..1.5));
        self.return_time = (route.get_relay() != Some(self.home_relay)).then_some(now + delay);
    }
}

#[cfg(test)]
mod simulation;
