//! The load, the scenario and the limits of each performance target.

use super::figures::*;
use crate::liars::Misbehaviour;
use crate::workload::Workload;

pub const REFERENCE_RATE: f64 = 150_000.0;
pub const REFERENCE_SESSION_COUNT: f64 = 40_000.0;
pub const REFERENCE_ORDER_COUNT: f64 = 2_000_000.0;
/// The p99 up to which a rate counts as held, and the latency above which a request counts as backlog.
pub const LATENCY_MAX_MS: f64 = 10.0;
/// Growth up to this percentage counts as flat.
const GROWTH_MAX: f64 = 10.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaFault {
    Dead,
    Paused,
    /// Everything that the replica sends is 20 ms late.
    Slow,
    /// The replica's messages are dropped, as are the clients' messages to it. Its connections stay open.
    CutOff,
    Lying(Misbehaviour),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scenario {
    /// The floor program with this send interval in microseconds, instead of a cluster.
    Floor(u32),
    Healthy,
    /// This many adjacent backups are faulty from before the load.
    FaultyBackups(ReplicaFault, usize),
    /// The primary becomes faulty in the middle of its term.
    FaultyPrimary(ReplicaFault),
    /// Three replicas are paused for 5 s.
    NoQuorum,
    RestartAll,
    /// One backup restarts with an empty disk, after the first stable checkpoint.
    Rejoin,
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
    /// A multiple of the floor's lowest median.
    Floor(f64),
    /// A multiple of the median of T1.
    Healthy(f64),
    /// A multiple of the highest rate that T3 held.
    Highest(f64),
}

#[derive(Clone, Copy, Debug)]
pub struct Case {
    pub name: &'static str,
    pub scenario: Scenario,
    pub workload: Workload,
    pub rate: Rate,
    /// The duration of the load. With a fault during the run, it is the duration before the fault.
    pub seconds: f64,
    /// Multiplies the sessions and the resting orders.
    pub state_factor: f64,
    pub clauses: &'static [(Figure, Limit)],
}

impl Case {
    const fn with_clauses(self, clauses: &'static [(Figure, Limit)]) -> Self {
        Self { clauses, ..self }
    }

    const fn with_rate(self, rate: Rate) -> Self {
        Self { rate, ..self }
    }

    const fn with_workload(self, workload: Workload) -> Self {
        Self { workload, ..self }
    }

    /// Returns the figures that a run's line holds. Three percentiles are in every line.
    pub fn list_figures(&self) -> Vec<Figure> {
        let mut figures = vec![P50, P99, P999];
        for figure in self
            .clauses
            .iter()
            .map(|(figure, _)| *figure)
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
const T1: Clauses = &[
    (P50, Limit::Floor(1.25)),
    (P99, Limit::Floor(1.25)),
    (P999, Limit::Absolute(LATENCY_MAX_MS)),
    NO_MISSES,
    (SECONDS, Limit::Absolute(60.0)),
    (CHECKPOINTS, Limit::Absolute(2.0)),
    (FAST_SHARE, Limit::None),
    (GENERATOR_LAG, Limit::None),
    // The cost of T11 is that of these runs.
    (CORES, Limit::Absolute(1.5)),
    (MEMORY, Limit::Absolute(1024.0)),
];
/// Seven views are one rotation cycle.
const T2: Clauses = &[
    (P99, Limit::Healthy(1.5)),
    NO_MISSES,
    (VIEWS, Limit::Absolute(7.0)),
];
const T3: Clauses = &[
    (OFFERED_RATE, Limit::Absolute(1000.0)),
    (P99, Limit::Absolute(LATENCY_MAX_MS)),
    NO_MISSES,
    (SECONDS, Limit::Absolute(60.0)),
    (GENERATOR_LAG, Limit::None),
    (CORES, Limit::None),
];
const T3_DEAD: Clauses = &[
    (OFFERED_RATE, Limit::Highest(0.8)),
    (P99, Limit::Absolute(LATENCY_MAX_MS)),
    NO_MISSES,
    (SECONDS, Limit::Absolute(60.0)),
];
const T4_SIGNALLED: Clauses = &[
    (GAP, Limit::Absolute(50.0)),
    (DRAIN_TIME, Limit::Absolute(250.0)),
    NO_MISSES,
];
const T4_SILENT: Clauses = &[
    (GAP, Limit::Absolute(250.0)),
    (DRAIN_TIME, Limit::Absolute(250.0)),
    NO_MISSES,
];
const T5: Clauses = &[
    (REPLACEMENT_TIME, Limit::Absolute(1000.0)),
    (SUSPICIONS, Limit::Absolute(1.0)),
];
/// 256 batches are the default speculation window.
const T6: Clauses = &[
    (MESSAGE_SIZE, Limit::Absolute(128.0)),
    (ROLLBACK_DEPTH, Limit::Absolute(256.0)),
];
const T7: Clauses = &[
    (TRANSMISSIONS, Limit::Absolute(2.0)),
    (MEMORY_GROWTH, Limit::Absolute(GROWTH_MAX)),
    (RECOVERY_TIME, Limit::Absolute(1000.0)),
    (DRAIN_TIME, Limit::None),
    (MISSES, Limit::None),
];
const T8: Clauses = &[NO_MISSES, (DRAIN_TIME, Limit::Absolute(50.0))];
const T9_OVERLOAD: Clauses = &[
    (COMPLETED_RATE, Limit::Highest(0.8)),
    (REFUSAL_LATENCY, Limit::Absolute(LATENCY_MAX_MS)),
];
const T9_FLOOD: Clauses = &[(P99, Limit::Healthy(2.0)), (COMPLETED_RATE, Limit::None)];
const T10_RESTART: Clauses = &[(GAP, Limit::Absolute(5000.0)), (MISSES, Limit::None)];
const T10_REJOIN: Clauses = &[
    (VOTING_TIME, Limit::Absolute(30.0)),
    (P99, Limit::Healthy(1.5)),
    NO_MISSES,
];
const T11: Clauses = &[
    (CORES, Limit::Absolute(1.5)),
    (MEMORY, Limit::Absolute(1024.0)),
    (MEMORY_GROWTH, Limit::Absolute(GROWTH_MAX)),
    (DISK_GROWTH, Limit::Absolute(GROWTH_MAX)),
    (DISK, Limit::None),
    (SECONDS, Limit::Absolute(1800.0)),
];
const T12: Clauses = &[
    (P99, Limit::Healthy(1.5)),
    (MEMORY, Limit::Healthy(10.0)),
    NO_MISSES,
    (SECONDS, Limit::None),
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
    let (workload, rate) = (Workload::Reference, Rate::Fixed(REFERENCE_RATE));
    Case {
        name,
        scenario,
        workload,
        rate,
        seconds,
        state_factor: 1.0,
        clauses,
    }
}

const fn create_floor(name: &'static str, send_interval_us: u32) -> Case {
    create_case(name, Scenario::Floor(send_interval_us), 5.0, &[])
}

/// Each correct replica leads for 8 s, so the duration is one rotation cycle.
const fn create_t2(name: &'static str, fault: ReplicaFault, count: usize) -> Case {
    create_case(
        name,
        Scenario::FaultyBackups(fault, count),
        8.0 * (7 - count) as f64,
        T2,
    )
}

const fn create_failure(name: &'static str, fault: ReplicaFault, clauses: Clauses) -> Case {
    create_case(name, Scenario::FaultyPrimary(fault), 1.0, clauses)
}

const fn create_t5(name: &'static str, misbehaviour: Misbehaviour) -> Case {
    create_failure(name, ReplicaFault::Lying(misbehaviour), T5)
}

const fn create_healthy(name: &'static str, seconds: f64) -> Case {
    create_case(name, Scenario::Healthy, seconds, &[(MISSES, Limit::None)])
}

const WRONG_RESULTS: ReplicaFault = ReplicaFault::Lying(Misbehaviour::WrongResults);
const FORKING: ReplicaFault = ReplicaFault::Lying(Misbehaviour::ForkEveryBackup);
const TWO_DEAD: Scenario = Scenario::FaultyBackups(ReplicaFault::Dead, 2);

/// In the order of the table.
pub const CASES: &[Case] = &[
    create_floor("floor-10", 10),
    create_floor("floor-50", 50),
    create_floor("floor-200", 200),
    create_case("T1", Scenario::Healthy, 60.0, T1),
    create_healthy("T1-single", 9.0)
        .with_workload(Workload::Single)
        .with_rate(Rate::Fixed(100.0)),
    create_healthy("T1-deep-queue", 9.0).with_workload(Workload::DeepQueue),
    create_healthy("T1-sweeps", 9.0).with_workload(Workload::Sweeps),
    create_t2("T2-dead-1", ReplicaFault::Dead, 1),
    create_t2("T2-dead-2", ReplicaFault::Dead, 2),
    create_t2("T2-paused-1", ReplicaFault::Paused, 1),
    create_t2("T2-paused-2", ReplicaFault::Paused, 2),
    create_t2("T2-slow-1", ReplicaFault::Slow, 1),
    create_t2("T2-slow-2", ReplicaFault::Slow, 2),
    create_t2("T2-lying-1", WRONG_RESULTS, 1),
    create_t2("T2-lying-2", WRONG_RESULTS, 2),
    create_case("T3", Scenario::Healthy, 60.0, T3).with_rate(Rate::Highest(1.0)),
    create_case("T3-dead-2", TWO_DEAD, 60.0, T3_DEAD).with_rate(Rate::Highest(0.8)),
    create_failure("T4-killed", ReplicaFault::Dead, T4_SIGNALLED),
    create_failure(
        "T4-equivocating",
        ReplicaFault::Lying(Misbehaviour::Equivocation),
        T4_SIGNALLED,
    ),
    create_failure("T4-paused", ReplicaFault::Paused, T4_SILENT),
    create_failure("T4-cut-off", ReplicaFault::CutOff, T4_SILENT),
    create_t5("T5-censor-client", Misbehaviour::Censorship),
    create_t5("T5-censor-session", Misbehaviour::SessionCensorship),
    create_t5("T5-censor-cancels", Misbehaviour::CancelCensorship),
    create_t5("T5-delay-client", Misbehaviour::SelectiveDelay),
    create_t5("T5-delay-session", Misbehaviour::SessionDelay),
    create_t5("T5-delay-cancels", Misbehaviour::CancelDelay),
    create_failure("T5-slow", ReplicaFault::Slow, T5),
    create_t5("T5-stalling", Misbehaviour::SlowOrdering),
    create_failure("T6-reference", FORKING, T6),
    create_failure("T6-highest", FORKING, T6).with_rate(Rate::Highest(1.0)),
    create_case("T7", Scenario::NoQuorum, 3.0, T7),
    // The last burst ends at 10 s.
    create_healthy("T8", 10.5)
        .with_workload(Workload::Bursts)
        .with_clauses(T8),
    create_healthy("T9-overload", 9.0)
        .with_rate(Rate::Highest(2.0))
        .with_clauses(T9_OVERLOAD),
    create_healthy("T9-flood", 9.0)
        .with_workload(Workload::Flood)
        .with_clauses(T9_FLOOD),
    // Shortly before the first checkpoint, when the log to replay is longest.
    create_case("T10-restart", Scenario::RestartAll, 20.0, T10_RESTART),
    create_case("T10-rejoin", Scenario::Rejoin, 1.0, T10_REJOIN),
    create_case("T11", Scenario::Healthy, 1800.0, T11),
    Case {
        state_factor: 10.0,
        ..create_case("T12", Scenario::Healthy, 60.0, T12)
    },
    create_healthy("curve", 9.0).with_clauses(CURVE),
];

pub fn find_case(name: &str) -> Option<&'static Case> {
    CASES.iter().find(|case| case.name == name)
}
