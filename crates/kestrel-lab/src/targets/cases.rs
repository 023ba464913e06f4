//! The load, the scenario and the limits of each performance target.

use super::figures::*;
use crate::byzantine::Misbehaviour;
use crate::chaos::Fault;
use crate::workload::Workload;

pub const REFERENCE_RATE: f64 = 150_000.0;
pub const REFERENCE_SESSION_COUNT: f64 = 40_000.0;
pub const REFERENCE_ORDER_COUNT: f64 = 2_000_000.0;
/// The keys and the relays of [`Variant::ManyClients`].
pub const MANY_CLIENT_COUNT: f64 = 1000.0;
pub const RELAY_COUNT: u16 = 4;
/// The keys that follow trades and depth in [`Variant::Subscribers`].
pub const MARKET_SUBSCRIBER_COUNT: u32 = 7;
/// The cases that other cases' limits refer to.
pub const HEALTHY_CASE: &str = "healthy";
pub const PEAK_CASE: &str = "peak";
/// The p99 up to which a rate counts as held, and the latency above which a request counts as backlog.
pub const LATENCY_MAX_MS: f64 = 10.0;
/// Growth up to this percentage counts as flat.
const GROWTH_MAX: f64 = 10.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scenario {
    /// The floor with this send interval in microseconds, instead of a cluster.
    Floor(u32),
    Healthy,
    /// This many adjacent backups are faulty from before the load.
    FaultyBackups(Fault, usize),
    /// The primary becomes faulty in the middle of its term.
    FaultyPrimary(Fault),
    /// Three replicas are paused for 5 s.
    NoQuorum,
    RestartAll,
    /// One backup restarts with an empty disk, after the first stable checkpoint.
    Rejoin,
}

/// What differs from 16 direct client keys without subscribers, on the machine's own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Variant {
    Standard,
    ManyClients,
    Subscribers,
    /// Every sync of every replica takes 10 ms longer.
    SlowSync,
    /// The cluster has the quotas of `kestrel cluster assemble`, and firm 0 has at least this many keys.
    StandardQuotas(u32),
}

#[derive(Clone, Copy, Debug)]
pub enum Rate {
    Fixed(f64),
    /// A multiple of `--highest-rate`.
    Highest(f64),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Limit {
    /// The figure is only shown.
    None,
    Absolute(f64),
    /// A multiple of the lowest median of the floor with one client.
    Floor(f64),
    /// A multiple of the median of [`HEALTHY_CASE`].
    Healthy(f64),
    /// A multiple of the highest rate that [`PEAK_CASE`] held.
    Highest(f64),
    /// A multiple of the median p99 of the same case's requests.
    Request(f64),
}

#[derive(Clone, Copy, Debug)]
pub struct Case {
    pub name: &'static str,
    pub scenario: Scenario,
    pub variant: Variant,
    pub workload: Workload,
    pub rate: Rate,
    /// The duration of the load. With a fault during the run, it is the duration before the fault.
    pub seconds: f64,
    /// Multiplies the sessions and the resting orders.
    pub state_factor: f64,
    clauses: Clauses,
}

impl Case {
    const fn with_clauses(self, clauses: Clauses) -> Self {
        Self { clauses, ..self }
    }

    const fn with_rate(self, rate: Rate) -> Self {
        Self { rate, ..self }
    }

    const fn with_workload(self, workload: Workload) -> Self {
        Self { workload, ..self }
    }

    const fn with_variant(self, variant: Variant) -> Self {
        Self { variant, ..self }
    }

    /// Every cluster's clauses end with its view changes, of which one without a faulty replica may have none.
    pub fn iter_clauses(&self) -> impl Iterator<Item = (Figure, Limit)> {
        let limit = match self.scenario {
            Scenario::Floor(_) => None,
            Scenario::Healthy => Some(Limit::Absolute(0.0)),
            _ => Some(Limit::None),
        };
        let clauses = self.clauses.iter().copied();
        clauses.chain(limit.map(|limit| (VIEW_CHANGES, limit)))
    }

    /// Returns the figures that a run's line holds. Three percentiles are in every line.
    pub fn list_figures(&self) -> Vec<Figure> {
        let mut figures = vec![P50, P99, P999];
        for figure in self
            .iter_clauses()
            .map(|(figure, _)| figure)
            .chain([LOAD_SCALE])
        {
            if !figures.contains(&figure) {
                figures.push(figure);
            }
        }
        figures
    }
}

type Clauses = &'static [(Figure, Limit)];

const NO_MISSES: (Figure, Limit) = (MISSES, Limit::Absolute(0.0));
const HELD_RATE: (Figure, Limit) = (P99, Limit::Absolute(LATENCY_MAX_MS));
const ONE_MINUTE: (Figure, Limit) = (SECONDS, Limit::Absolute(60.0));
const CORES_MAX: (Figure, Limit) = (CORES, Limit::Absolute(1.5));
const MEMORY_MAX: (Figure, Limit) = (MEMORY, Limit::Absolute(1024.0));

const HEALTHY: Clauses = &[
    (P50, Limit::Floor(1.25)),
    (P99, Limit::Floor(1.25)),
    (P999, Limit::Absolute(5.0)),
    NO_MISSES,
    ONE_MINUTE,
    (CHECKPOINTS, Limit::Absolute(2.0)),
    (FAST_SHARE, Limit::None),
    (GENERATOR_LAG, Limit::None),
    CORES_MAX,
    MEMORY_MAX,
];
/// Seven views are one rotation cycle.
const FAULTY_BACKUPS: Clauses = &[
    (P99, Limit::Healthy(1.25)),
    NO_MISSES,
    (VIEWS, Limit::Absolute(7.0)),
];
const PEAK: Clauses = &[
    (OFFERED_RATE, Limit::Absolute(2000.0)),
    HELD_RATE,
    NO_MISSES,
    ONE_MINUTE,
    (GENERATOR_LAG, Limit::None),
    (CORES, Limit::None),
];
const PEAK_DEAD: Clauses = &[
    (OFFERED_RATE, Limit::Highest(0.8)),
    HELD_RATE,
    NO_MISSES,
    ONE_MINUTE,
];
/// The rate that every flow must hold.
const FLOW_RATE: f64 = 1_000_000.0;
const FLOW: Clauses = &[
    (OFFERED_RATE, Limit::Absolute(FLOW_RATE / 1000.0)),
    HELD_RATE,
    NO_MISSES,
    ONE_MINUTE,
    (GENERATOR_LAG, Limit::None),
];
const SIGNALLED_FAILURE: Clauses = &[
    (GAP, Limit::Absolute(20.0)),
    (DRAIN_TIME, Limit::Absolute(250.0)),
    NO_MISSES,
];
const SILENT_FAILURE: Clauses = &[
    (GAP, Limit::Absolute(100.0)),
    (DRAIN_TIME, Limit::Absolute(250.0)),
    NO_MISSES,
];
/// At the highest rate, no capacity is left to drain a backlog.
const PEAK_FAILURE: Clauses = &[
    (GAP, Limit::Absolute(20.0)),
    (DRAIN_TIME, Limit::None),
    NO_MISSES,
];
const UNFAIR_PRIMARY: Clauses = &[
    (REPLACEMENT_TIME, Limit::Absolute(1000.0)),
    (SUSPICIONS, Limit::Absolute(1.0)),
];
/// 256 batches are the default speculation window.
const FORK: Clauses = &[
    (MESSAGE_SIZE, Limit::Absolute(128.0)),
    (ROLLBACK_DEPTH, Limit::Absolute(256.0)),
];
const RETRY_STORM: Clauses = &[
    (TRANSMISSIONS, Limit::Absolute(2.0)),
    (MEMORY_GROWTH, Limit::Absolute(GROWTH_MAX)),
    (RECOVERY_TIME, Limit::Absolute(1000.0)),
    (DRAIN_TIME, Limit::None),
    (MISSES, Limit::None),
];
const BURSTS: Clauses = &[NO_MISSES, (DRAIN_TIME, Limit::Absolute(10.0))];
const OVERLOAD: Clauses = &[
    (COMPLETED_RATE, Limit::Highest(0.8)),
    (REFUSAL_LATENCY, Limit::Absolute(LATENCY_MAX_MS)),
];
const FLOOD: Clauses = &[(P99, Limit::Healthy(2.0)), (COMPLETED_RATE, Limit::None)];
const RESTART: Clauses = &[(GAP, Limit::Absolute(3000.0)), (MISSES, Limit::None)];
const REJOIN: Clauses = &[
    (VOTING_TIME, Limit::Absolute(30.0)),
    (P99, Limit::Healthy(2.0)),
    NO_MISSES,
];
const ENDURANCE: Clauses = &[
    CORES_MAX,
    MEMORY_MAX,
    (MEMORY_GROWTH, Limit::Absolute(GROWTH_MAX)),
    (DISK_GROWTH, Limit::Absolute(GROWTH_MAX)),
    (DISK, Limit::None),
    (SECONDS, Limit::Absolute(1800.0)),
];
const LARGE_STATE: Clauses = &[
    (P99, Limit::Healthy(1.5)),
    (MEMORY, Limit::Healthy(10.0)),
    NO_MISSES,
    (SECONDS, Limit::None),
];
const MANY_CLIENTS: Clauses = &[
    (P99, Limit::Floor(4.0)),
    NO_MISSES,
    ONE_MINUTE,
    (GENERATOR_LAG, Limit::None),
    (CORES, Limit::None),
];
const TEN_MINUTES: Clauses = &[(SECONDS, Limit::Absolute(600.0)), (MISSES, Limit::None)];
const FEEDS: Clauses = &[
    (P99, Limit::Healthy(1.1)),
    (FILL_LATENCY, Limit::Request(1.5)),
    NO_MISSES,
    (EVENT_MISSES, Limit::Absolute(0.0)),
    ONE_MINUTE,
];
const CURVE: Clauses = &[
    (OFFERED_RATE, Limit::None),
    (MISSES, Limit::None),
    (GENERATOR_LAG, Limit::None),
];

const fn create_case(
    name: &'static str,
    scenario: Scenario,
    seconds: f64,
    clauses: Clauses,
) -> Case {
    Case {
        name,
        scenario,
        variant: Variant::Standard,
        workload: Workload::Reference,
        rate: Rate::Fixed(REFERENCE_RATE),
        seconds,
        state_factor: 1.0,
        clauses,
    }
}

const fn create_floor(name: &'static str, send_interval_us: u32) -> Case {
    create_case(name, Scenario::Floor(send_interval_us), 5.0, &[])
}

/// Each correct replica leads for 8 s, so the duration is one rotation cycle.
const fn create_faulty_backups(name: &'static str, fault: Fault, count: usize) -> Case {
    create_case(
        name,
        Scenario::FaultyBackups(fault, count),
        8.0 * (7 - count) as f64,
        FAULTY_BACKUPS,
    )
}

const fn create_failure(name: &'static str, fault: Fault, clauses: Clauses) -> Case {
    create_case(name, Scenario::FaultyPrimary(fault), 1.0, clauses)
}

const fn create_unfair_primary(name: &'static str, misbehaviour: Misbehaviour) -> Case {
    create_failure(name, Fault::Lie(misbehaviour), UNFAIR_PRIMARY)
}

const fn create_healthy(name: &'static str, seconds: f64) -> Case {
    create_case(name, Scenario::Healthy, seconds, &[(MISSES, Limit::None)])
}

const fn create_flow(name: &'static str, workload: Workload) -> Case {
    create_case(name, Scenario::Healthy, 60.0, FLOW)
        .with_workload(workload)
        .with_rate(Rate::Fixed(FLOW_RATE))
}

const fn create_flood(name: &'static str, workload: Workload) -> Case {
    create_case(name, Scenario::Healthy, 9.0, FLOOD)
        .with_workload(workload)
        .with_variant(Variant::StandardQuotas(1))
}

const WRONG_RESULTS: Fault = Fault::Lie(Misbehaviour::WrongResults);
const EQUIVOCATING: Fault = Fault::Lie(Misbehaviour::Equivocation);
const FORKING: Fault = Fault::Lie(Misbehaviour::ForkEveryBackup);
const TWO_DEAD: Scenario = Scenario::FaultyBackups(Fault::Kill, 2);

/// In the order of the table.
pub const CASES: &[Case] = &[
    create_floor("floor-10", 10),
    create_floor("floor-50", 50),
    create_floor("floor-200", 200),
    create_case(HEALTHY_CASE, Scenario::Healthy, 60.0, HEALTHY),
    create_healthy("healthy-single", 9.0)
        .with_workload(Workload::Single)
        .with_rate(Rate::Fixed(100.0)),
    create_healthy("healthy-deep-queue", 9.0).with_workload(Workload::DeepQueue),
    create_healthy("healthy-sweeps", 9.0).with_workload(Workload::Sweeps),
    create_case("feeds", Scenario::Healthy, 60.0, FEEDS).with_variant(Variant::Subscribers),
    create_floor("floor-many-clients", 50).with_variant(Variant::ManyClients),
    create_case("many-clients", Scenario::Healthy, 60.0, MANY_CLIENTS)
        .with_variant(Variant::ManyClients),
    create_case("many-clients-long", Scenario::Healthy, 600.0, TEN_MINUTES)
        .with_variant(Variant::ManyClients),
    create_healthy("slow-sync", 60.0).with_variant(Variant::SlowSync),
    create_faulty_backups("backups-dead-1", Fault::Kill, 1),
    create_faulty_backups("backups-dead-2", Fault::Kill, 2),
    create_faulty_backups("backups-paused-1", Fault::Pause, 1),
    create_faulty_backups("backups-paused-2", Fault::Pause, 2),
    create_faulty_backups("backups-slow-1", Fault::Delay, 1),
    create_faulty_backups("backups-slow-2", Fault::Delay, 2),
    create_faulty_backups("backups-lying-1", WRONG_RESULTS, 1),
    create_faulty_backups("backups-lying-2", WRONG_RESULTS, 2),
    create_case(PEAK_CASE, Scenario::Healthy, 60.0, PEAK).with_rate(Rate::Highest(1.0)),
    create_case("peak-dead-2", TWO_DEAD, 60.0, PEAK_DEAD).with_rate(Rate::Highest(0.8)),
    create_flow("flow-reference", Workload::Reference),
    create_flow("flow-uniform", Workload::Uniform),
    create_flow("flow-deep-queue", Workload::DeepQueue),
    create_flow("flow-sweeps", Workload::Sweeps),
    create_flow("flow-old-cancels", Workload::OldCancels),
    create_flow("flow-hot-symbol", Workload::HotSymbol),
    create_flow("flow-cancel-bursts", Workload::CancelBursts),
    create_flow("flow-long-lived", Workload::LongLived),
    create_failure("primary-killed", Fault::Kill, SIGNALLED_FAILURE),
    create_failure("primary-killed-peak", Fault::Kill, PEAK_FAILURE).with_rate(Rate::Highest(1.0)),
    create_failure("primary-equivocating", EQUIVOCATING, SIGNALLED_FAILURE),
    create_failure("primary-paused", Fault::Pause, SILENT_FAILURE),
    create_failure("primary-cut-off", Fault::Partition, SILENT_FAILURE),
    create_unfair_primary("unfair-censor-client", Misbehaviour::Censorship),
    create_unfair_primary("unfair-censor-session", Misbehaviour::SessionCensorship),
    create_unfair_primary("unfair-censor-cancels", Misbehaviour::CancelCensorship),
    create_unfair_primary("unfair-delay-client", Misbehaviour::SelectiveDelay),
    create_unfair_primary("unfair-delay-session", Misbehaviour::SessionDelay),
    create_unfair_primary("unfair-delay-cancels", Misbehaviour::CancelDelay),
    create_failure("unfair-slow", Fault::Delay, UNFAIR_PRIMARY),
    create_unfair_primary("unfair-stalling", Misbehaviour::SlowOrdering),
    create_failure("fork-reference", FORKING, FORK),
    create_failure("fork-peak", FORKING, FORK).with_rate(Rate::Highest(1.0)),
    create_case("retry-storm", Scenario::NoQuorum, 3.0, RETRY_STORM),
    // The last burst ends at 10 s.
    create_healthy("bursts", 10.5)
        .with_workload(Workload::Bursts)
        .with_clauses(BURSTS),
    create_healthy("overload", 9.0)
        .with_rate(Rate::Highest(2.0))
        .with_clauses(OVERLOAD),
    create_flood("flood-orders", Workload::Flood),
    create_flood("flood-mass-cancels", Workload::FloodMassCancels),
    create_flood("flood-fok", Workload::FloodFok),
    create_flood("flood-sweeps", Workload::FloodSweeps),
    create_flood("flood-queries", Workload::FloodQueries),
    create_flood("flood-many-keys", Workload::FloodFok).with_variant(Variant::StandardQuotas(32)),
    // The duration covers the debt of one sweep.
    create_case("flood-no-quotas", Scenario::Healthy, 30.0, FLOOD)
        .with_workload(Workload::FloodSweeps),
    // Shortly before the first checkpoint, when the log to replay is longest.
    create_case("restart-all", Scenario::RestartAll, 20.0, RESTART),
    create_case("rejoin", Scenario::Rejoin, 1.0, REJOIN),
    create_case("endurance", Scenario::Healthy, 1800.0, ENDURANCE),
    Case {
        state_factor: 10.0,
        ..create_case("large-state", Scenario::Healthy, 60.0, LARGE_STATE)
    },
    create_healthy("curve", 9.0).with_clauses(CURVE),
];

pub fn find_case(name: &str) -> Option<&'static Case> {
    CASES.iter().find(|case| case.name == name)
}
