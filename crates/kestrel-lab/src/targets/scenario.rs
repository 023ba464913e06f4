//! Injects a case's faults into a cluster under load, and ends the load when there is nothing more to measure.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, ensure};

use super::cases::{Case, Scenario, Variant};
use super::logs::{Event, EventKind, EventLog};
use super::plan::Plan;
use super::slow_disk::enable_slow_sync;
use super::usage::Usage;
use crate::bench::Control;
use crate::chaos::Fault;
use crate::chaos::cluster::LocalCluster;

pub const REPLICA_COUNT: usize = 7;
const SLOW_REPLICA_DELAY: Duration = Duration::from_millis(20);
pub const OUTAGE_SECONDS: f64 = 5.0;
/// A primary fails at this age of its 8 s term, so that a rotation comes too late to meet any limit.
const TERM_AGE_NS: std::ops::Range<u64> = 500_000_000..5_000_000_000;
/// Load that continues after a recovery, and after the longer outages. It exceeds every limit on a drain time.
const SHORT_TAIL_SECONDS: f64 = 1.0;
const LONG_TAIL_SECONDS: f64 = 3.0;
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const SAMPLE_INTERVAL_NS: u64 = 500_000_000;

/// What a scenario did. Times are Unix nanoseconds.
#[derive(Default)]
pub struct Observation {
    pub start_ns: u64,
    pub fault_ns: u64,
    /// The view in which the fault began.
    pub fault_view: u64,
    /// When the quorum came back, another primary was active, or the replica voted again.
    pub recovery_ns: u64,
    pub end_ns: u64,
    /// The first and the last sample span the load.
    pub samples: Vec<Usage>,
}

/// Returns the replicas that need a message filter. The others run exactly as a deployed replica does.
pub fn list_filtered_replicas(scenario: Scenario) -> Vec<usize> {
    match scenario {
        Scenario::FaultyBackups(Fault::Kill | Fault::Pause, _)
        | Scenario::FaultyPrimary(Fault::Kill | Fault::Pause) => Vec::new(),
        Scenario::FaultyBackups(_, count) => list_faulty_backups(count),
        Scenario::FaultyPrimary(_) => (0..REPLICA_COUNT).collect(),
        _ => Vec::new(),
    }
}

/// The last replicas are backups in the first views.
fn list_faulty_backups(count: usize) -> Vec<usize> {
    (REPLICA_COUNT - count..REPLICA_COUNT).collect()
}

/// Injects the faults that last for the whole run.
pub fn prepare_cluster(cluster: &mut LocalCluster, case: &Case) -> anyhow::Result<()> {
    if case.variant == Variant::SlowSync {
        enable_slow_sync(cluster.get_path())?;
        cluster.kill_replicas(&Vec::from_iter(0..REPLICA_COUNT))?;
        cluster.heal()?;
        cluster.wait_until_active()?;
    }
    let Scenario::FaultyBackups(fault, count) = case.scenario else {
        return Ok(());
    };
    cluster.inject_fault(fault, &list_faulty_backups(count), SLOW_REPLICA_DELAY)
}

/// Runs the part of the scenario that begins with the timed load.
pub fn run_scenario(
    cluster: &mut LocalCluster,
    control: &Control,
    plan: &Plan,
    is_interrupted: &AtomicBool,
) -> anyhow::Result<Observation> {
    let start_ns = *control
        .start_ns
        .get()
        .context("the timed load has not begun")?;
    let mut runner = Runner {
        cluster,
        control,
        is_interrupted,
        observation: Observation {
            start_ns,
            ..Observation::default()
        },
    };
    runner.wait_until_time(start_ns + to_nanoseconds(plan.seconds))?;
    match plan.case.scenario {
        Scenario::Floor(_) | Scenario::Healthy => {}
        Scenario::FaultyBackups(..) if plan.seconds < plan.case.seconds => {}
        Scenario::FaultyBackups(..) => runner.complete_rotation_cycle()?,
        Scenario::FaultyPrimary(fault) => runner.fail_primary(fault)?,
        Scenario::NoQuorum => runner.suspend_quorum()?,
        Scenario::RestartAll => runner.restart_replicas()?,
        Scenario::Rejoin => runner.rejoin_replica()?,
    }
    let end_ns = if plan.is_open_ended() {
        runner.get_unix_ns()
    } else {
        start_ns + to_nanoseconds(plan.seconds)
    };
    runner.observation.end_ns = *control.end_ns.get_or_init(|| end_ns);
    runner.record_usage()?;
    Ok(runner.observation)
}

fn to_nanoseconds(seconds: f64) -> u64 {
    (seconds * 1e9) as u64
}

struct Runner<'a> {
    cluster: &'a mut LocalCluster,
    control: &'a Control,
    is_interrupted: &'a AtomicBool,
    observation: Observation,
}

impl Runner<'_> {
    fn get_unix_ns(&self) -> u64 {
        self.control.clock.get_unix_ns()
    }

    fn record_usage(&mut self) -> anyhow::Result<()> {
        self.observation
            .samples
            .push(Usage::read(self.cluster, self.get_unix_ns())?);
        Ok(())
    }

    /// Samples the replicas' usage meanwhile.
    fn wait_until_time(&mut self, unix_ns: u64) -> anyhow::Result<()> {
        while let Some(remaining_ns) = unix_ns.checked_sub(self.get_unix_ns()) {
            ensure!(
                !self.control.should_stop() && !self.is_interrupted.load(Relaxed),
                "the load has stopped"
            );
            let sampled_ns = self
                .observation
                .samples
                .last()
                .map_or(0, |sample| sample.unix_ns);
            if self.get_unix_ns() >= sampled_ns + SAMPLE_INTERVAL_NS {
                self.record_usage()?;
            } else {
                sleep(POLL_INTERVAL.min(Duration::from_nanos(remaining_ns)));
            }
        }
        Ok(())
    }

    fn wait_for_seconds(&mut self, seconds: f64) -> anyhow::Result<()> {
        self.wait_until_time(self.get_unix_ns() + to_nanoseconds(seconds))
    }

    /// Polls `find_value` with the replicas' events and the time.
    fn wait_for_value<T>(
        &mut self,
        description: &str,
        find_value: impl Fn(&EventLog, u64) -> Option<T>,
    ) -> anyhow::Result<T> {
        let deadline_ns = self.get_unix_ns() + WAIT_TIMEOUT.as_nanos() as u64;
        loop {
            let events = EventLog::read(self.cluster)?;
            if let Some(value) = find_value(&events, self.get_unix_ns()) {
                return Ok(value);
            }
            ensure!(
                self.get_unix_ns() < deadline_ns,
                "timed out after {WAIT_TIMEOUT:?} waiting for {description}"
            );
            self.wait_for_seconds(POLL_INTERVAL.as_secs_f64())?;
        }
    }

    /// Extends the run until every replica's turn as primary has come.
    fn complete_rotation_cycle(&mut self) -> anyhow::Result<()> {
        let start_ns = self.observation.start_ns;
        self.wait_for_value("a rotation cycle", |events, now_ns| {
            (events.find_view(now_ns)?.value
                >= events.find_view(start_ns)?.value + REPLICA_COUNT as u64)
                .then_some(())
        })
    }

    /// Waits for the middle of a term, notes the time as that of the fault, and returns the primary.
    fn begin_fault(&mut self) -> anyhow::Result<usize> {
        self.record_usage()?;
        let view = self.wait_for_value("the middle of a term", |events, now_ns| {
            events
                .find_view(now_ns)
                .filter(|activation| TERM_AGE_NS.contains(&(now_ns - activation.unix_ns)))
        })?;
        (self.observation.fault_view, self.observation.fault_ns) = (view.value, self.get_unix_ns());
        Ok(view.value as usize % REPLICA_COUNT)
    }

    /// The primary is replaced once a quorum of the others is active in a later view.
    fn fail_primary(&mut self, fault: Fault) -> anyhow::Result<()> {
        let primary = self.begin_fault()?;
        self.cluster
            .inject_fault(fault, &[primary], SLOW_REPLICA_DELAY)?;
        let (view, quorum_size) = (
            self.observation.fault_view,
            REPLICA_COUNT - REPLICA_COUNT / 3,
        );
        self.observation.recovery_ns = self.wait_for_value("another primary", |events, _| {
            let is_successor = |event: &&Event| {
                event.value > view && event.value as usize % REPLICA_COUNT != primary
            };
            let find_activation = |index| {
                events
                    .iter_events(EventKind::Activated)
                    .filter(is_successor)
                    .find(|usage| usage.replica_index == index)
            };
            let others = (0..REPLICA_COUNT).filter(|index| *index != primary);
            let mut times: Vec<u64> = others
                .filter_map(find_activation)
                .map(|event| event.unix_ns)
                .collect();
            times.sort_unstable();
            times.get(quorum_size - 1).copied()
        })?;
        self.wait_until_time(self.observation.recovery_ns + to_nanoseconds(SHORT_TAIL_SECONDS))
    }

    /// The primary keeps running, so that it receives the retries.
    fn suspend_quorum(&mut self) -> anyhow::Result<()> {
        let primary = self.begin_fault()?;
        (1..=3).for_each(|offset| {
            self.cluster
                .set_paused((primary + offset) % REPLICA_COUNT, true)
        });
        self.wait_for_seconds(OUTAGE_SECONDS)?;
        self.record_usage()?;
        self.observation.recovery_ns = self.get_unix_ns();
        self.cluster.heal()?;
        self.wait_for_seconds(LONG_TAIL_SECONDS)
    }

    fn restart_replicas(&mut self) -> anyhow::Result<()> {
        self.observation.fault_ns = self.get_unix_ns();
        self.cluster
            .kill_replicas(&Vec::from_iter(0..REPLICA_COUNT))?;
        let restart_ns = self.get_unix_ns();
        self.cluster.heal()?;
        self.wait_for_value("an active replica", |events, _| {
            events
                .iter_events(EventKind::Activated)
                .any(|event| event.unix_ns > restart_ns)
                .then_some(())
        })?;
        let completed_count = self.control.completed_count.load(Relaxed);
        let control = self.control;
        self.wait_for_value("a completion", |_, _| {
            (control.completed_count.load(Relaxed) > completed_count).then_some(())
        })?;
        self.wait_for_seconds(SHORT_TAIL_SECONDS)
    }

    fn rejoin_replica(&mut self) -> anyhow::Result<()> {
        self.wait_for_value("a checkpoint", |events, _| {
            events
                .iter_events(EventKind::CheckpointStable)
                .next()
                .copied()
        })?;
        let index = (self.begin_fault()? + 1) % REPLICA_COUNT;
        self.cluster.wipe_disk(index)?;
        self.cluster.start_replica(index)?;
        self.observation.recovery_ns = self.wait_for_value("the rejoin", |events, _| {
            events
                .iter_events(EventKind::Rejoined)
                .find(|event| event.replica_index == index)
                .map(|event| event.unix_ns)
        })?;
        self.wait_for_seconds(SHORT_TAIL_SECONDS)
    }
}
