//! Runs [`Failover`] on a simulated clock, with routes whose behaviour changes as a seed decides.

use super::*;

const STEP: Duration = Duration::from_millis(10);
const SEED_COUNT: u64 = 400;
const PHASE_COUNT: usize = 8;
const FIRST_TOKEN: usize = 3 * ROUTE_COUNT_MAX * TOKENS_PER_ROUTE;
const HOME: Option<usize> = Some(0);
/// Three probes, one other relay, and the dial of the direct links.
const DIRECT_DIAL_DELAY_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Behaviour {
    /// It reaches a quorum after this delay, and answers.
    Working(Duration),
    RefusesConnections,
    NeverConnects,
    /// It reaches a quorum at once, and drops every request.
    DropsRequests,
}

struct SimulatedRoute {
    relay: Option<usize>,
    first_token: usize,
    behaviour: Behaviour,
    /// The time since the dial, or since `behaviour` has changed.
    age: Duration,
}

impl SimulatedRoute {
    fn new(relay: Option<usize>, first_token: usize) -> Self {
        Self {
            relay,
            first_token,
            behaviour: Behaviour::NeverConnects,
            age: Duration::ZERO,
        }
    }

    fn is_answering(&self) -> bool {
        matches!(self.behaviour, Behaviour::Working(delay) if self.age >= delay)
    }
}

impl RouteState for SimulatedRoute {
    fn get_relay(&self) -> Option<usize> {
        self.relay
    }

    fn get_first_token(&self) -> usize {
        self.first_token
    }

    fn has_failed(&self) -> bool {
        self.behaviour == Behaviour::RefusesConnections
    }

    fn has_quorum(&self, _: usize) -> bool {
        self.is_answering() || self.behaviour == Behaviour::DropsRequests
    }
}

/// A client that always has a request in flight.
struct Simulation {
    seed: u64,
    random: StdRng,
    now: Instant,
    failover: Failover<SimulatedRoute>,
    route: SimulatedRoute,
    relays: Vec<Behaviour>,
    direct_links: Behaviour,
    probe_count: u32,
    probe_time: Instant,
    dial_count: usize,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let (mut random, now) = (StdRng::seed_from_u64(seed), Instant::now());
        Self {
            seed,
            now,
            failover: Failover::new(0, FIRST_TOKEN, random.r#gen(), now),
            route: SimulatedRoute::new(HOME, FIRST_TOKEN),
            relays: vec![Behaviour::NeverConnects; [1, 2, 3, 12][seed as usize % 4]],
            direct_links: Behaviour::NeverConnects,
            probe_count: 0,
            probe_time: now,
            dial_count: 0,
            random,
        }
    }

    fn generate_connect_delay(&mut self) -> Duration {
        Duration::from_millis([10, 10, 300, 3000][self.random.gen_range(0..4)])
    }

    fn generate_relay_behaviours(&mut self) {
        for index in 0..self.relays.len() {
            self.relays[index] = match self.random.gen_range(0..4) {
                0 => Behaviour::Working(self.generate_connect_delay()),
                1 => Behaviour::RefusesConnections,
                2 => Behaviour::NeverConnects,
                _ => Behaviour::DropsRequests,
            };
        }
    }

    fn advance_time(&mut self) {
        self.now += STEP;
        for route in self.failover.candidates.iter_mut().chain([&mut self.route]) {
            let behaviour = route
                .relay
                .map_or(self.direct_links, |index| self.relays[index]);
            if std::mem::replace(&mut route.behaviour, behaviour) != behaviour {
                route.age = Duration::ZERO;
            }
            route.age += STEP;
        }

        // The probe intervals of the default `Tuning`.
        let probe_interval = Duration::from_millis(50 << self.probe_count.min(3));
        if self.route.is_answering() {
            (self.probe_count, self.probe_time) = (0, self.now);
        } else if self.now >= self.probe_time + probe_interval {
            (self.probe_count, self.probe_time) = (self.probe_count + 1, self.now);
        }
    }

    /// Makes the calls of `Connection::fail_over`.
    fn run_step(&mut self) {
        self.advance_time();
        let failover = &mut self.failover;
        failover.assess_route(self.probe_count, &self.route, self.now);
        failover.dial_candidate(&self.route, self.relays.len(), self.now, |relay, token| {
            self.dial_count += 1;
            SimulatedRoute::new(relay, token)
        });
        if let Some(route) = failover.take_replacement(self.probe_count, &self.route, 5, self.now) {
            self.route = route;
        }
        self.assert_distinct_routes();
    }

    fn assert_distinct_routes(&self) {
        let (candidates, seed) = (&self.failover.candidates, self.seed);
        let tokens = FIRST_TOKEN..FIRST_TOKEN + ROUTE_COUNT_MAX * TOKENS_PER_ROUTE;
        for (index, candidate) in candidates.iter().enumerate() {
            assert!(tokens.contains(&candidate.first_token), "seed {seed}");
            assert_ne!(candidate.first_token, self.route.first_token, "seed {seed}");
            for earlier in &candidates[..index] {
                assert_ne!(earlier.first_token, candidate.first_token, "seed {seed}");
                assert_ne!(earlier.relay, candidate.relay, "seed {seed}");
            }
        }
    }

    /// Returns whether `condition` has held within `timeout`.
    fn run_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> bool {
        (0..timeout.as_millis() / STEP.as_millis()).any(|_| {
            self.run_step();
            condition(self)
        })
    }

    fn run_for_random_duration(&mut self) {
        let duration = Duration::from_millis(self.random.gen_range(0..5000));
        self.run_until(duration, |_| false);
    }
}

#[test]
fn client_is_answered_while_direct_links_work_whatever_the_relays_do() {
    for seed in 0..SEED_COUNT {
        let mut simulation = Simulation::new(seed);
        let connect_delay = simulation.generate_connect_delay();
        simulation.direct_links = Behaviour::Working(connect_delay);
        for _ in 0..PHASE_COUNT {
            simulation.generate_relay_behaviours();
            // A relay that drops requests may become active just before the direct links connect.
            let timeout = 2 * DIRECT_DIAL_DELAY_MAX + connect_delay;
            let is_answered =
                simulation.run_until(timeout, |simulation| simulation.route.is_answering());
            assert!(is_answered, "seed {seed}: {:?}", simulation.relays);
            simulation.run_for_random_duration();
        }
    }
}

#[test]
fn client_without_direct_links_finds_the_working_relay() {
    for seed in 0..SEED_COUNT {
        let mut simulation = Simulation::new(seed);
        for _ in 0..PHASE_COUNT {
            simulation.generate_relay_behaviours();
            let index = simulation.random.gen_range(0..simulation.relays.len());
            simulation.relays[index] = Behaviour::Working(STEP);
            let timeout = Duration::from_secs(300);
            let is_answered =
                simulation.run_until(timeout, |simulation| simulation.route.is_answering());
            assert!(is_answered, "seed {seed}: {:?}", simulation.relays);
            simulation.run_for_random_duration();
        }
    }
}

#[test]
fn client_returns_to_its_repaired_home_relay_and_stops_dialing() {
    for seed in 0..SEED_COUNT {
        let mut simulation = Simulation::new(seed);
        simulation.direct_links = Behaviour::Working(simulation.generate_connect_delay());
        for _ in 0..PHASE_COUNT {
            simulation.generate_relay_behaviours();
            simulation.run_for_random_duration();
        }

        simulation.relays[0] = Behaviour::Working(simulation.generate_connect_delay());
        let is_home = |simulation: &Simulation| {
            simulation.route.relay == HOME && simulation.route.is_answering()
        };
        assert!(
            simulation.run_until(2 * RETURN_DELAY_MAX, is_home),
            "seed {seed}"
        );
        simulation.run_step();
        assert!(simulation.failover.candidates.is_empty(), "seed {seed}");
        assert_eq!(simulation.failover.get_deadline(), None, "seed {seed}");
    }
}

#[test]
fn total_outage_costs_one_dial_per_candidate_delay() {
    for seed in 0..SEED_COUNT {
        let mut simulation = Simulation::new(seed);
        simulation.relays.fill(Behaviour::RefusesConnections);
        simulation.run_until(20 * CANDIDATE_DELAY, |_| false);
        assert!(
            (1..=20 + ROUTE_COUNT_MAX).contains(&simulation.dial_count),
            "seed {seed}"
        );
    }
}
