//! Derives a run's figures from its report, its history and the replicas' logs, and checks that its fault took effect.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, ensure};

use super::cases::{Scenario, Variant};
use super::figures::*;
use super::logs::{EventKind, EventLog};
use super::plan::Plan;
use super::record::Record;
use super::scenario::{OUTAGE_SECONDS, Observation, REPLICA_COUNT};
use super::slow_disk::SYNC_DELAY;
use super::timeline::{extract_trace, find_gap_end, measure_drain_time, measure_recovery_time};
use super::usage::compute_growth;
use crate::bench::{LatencyHistogram, Percentiles, Report};
use crate::byzantine::Misbehaviour;
use crate::chaos::Fault;
use crate::chaos::cluster::LocalCluster;
use crate::history::{Status, read_history};
use crate::workload::{BURST_PERIOD_NS, Workload};

/// With a faulty backup, only a coincidence completes a request on the fast path.
const DEGRADED_FAST_SHARE_MAX: f64 = 0.5;
/// The shortest delay that a faulty replica adds.
const INJECTED_DELAY_US: u64 = 20_000;

struct Analysis<'a> {
    plan: &'a Plan,
    report: &'a Report,
    observation: &'a Observation,
    events: EventLog,
    record: Record,
}

fn to_milliseconds(microseconds: u64) -> f64 {
    microseconds as f64 / 1000.0
}

pub fn record_latency(record: &mut Record, latency_us: Percentiles) {
    for (figure, value) in [
        (P50, latency_us.p50),
        (P99, latency_us.p99),
        (P999, latency_us.p999),
    ] {
        record.set_value(figure, to_milliseconds(value));
    }
}

pub fn analyze_run(
    plan: &Plan,
    cluster: &LocalCluster,
    report: &Report,
    observation: &Observation,
) -> anyhow::Result<Record> {
    let (events, record) = (EventLog::read(cluster)?, Record::new(plan.case, &plan.name));
    let mut analysis = Analysis {
        plan,
        report,
        observation,
        events,
        record,
    };
    analysis.measure_load()?;
    analysis.measure_usage()?;
    analysis.measure_streams()?;
    ensure!(
        plan.case.variant != Variant::SlowSync
            || u128::from(report.latency_us.p50) >= SYNC_DELAY.as_micros(),
        "the slow sync had no effect: p50 is {} us",
        report.latency_us.p50
    );
    match plan.case.scenario {
        Scenario::Healthy if plan.case.workload == Workload::Bursts => analysis.measure_bursts()?,
        Scenario::Floor(_) | Scenario::Healthy | Scenario::RestartAll => {}
        // A slow backup is in time for the fast path if requests take longer than its delay anyway.
        Scenario::FaultyBackups(Fault::Delay, _) if report.latency_us.p50 >= INJECTED_DELAY_US => {}
        Scenario::FaultyBackups(..) => {
            let share = report.fast_path_share;
            ensure!(
                share < DEGRADED_FAST_SHARE_MAX,
                "the fault had no effect: the fast path's share is {share:.2}"
            );
        }
        Scenario::FaultyPrimary(fault) => analysis.measure_primary_failure(fault)?,
        Scenario::NoQuorum => analysis.measure_outage()?,
        Scenario::Rejoin => analysis.measure_rejoin(&cluster.get_path().join("history.khist"))?,
    }
    Ok(analysis.record)
}

impl Analysis<'_> {
    /// Returns the index of `unix_ns` in the timeline.
    fn to_index(&self, unix_ns: u64) -> usize {
        (unix_ns.saturating_sub(self.observation.start_ns)
            / 1_000_000
            / self.report.timeline.interval_ms) as usize
    }

    fn measure_load(&mut self) -> anyhow::Result<()> {
        let (
            report,
            &Observation {
                start_ns, end_ns, ..
            },
        ) = (self.report, self.observation);
        let seconds = (end_ns - start_ns) as f64 / 1e9;
        let completed_count: u64 = report
            .timeline
            .completed
            .iter()
            .take(self.to_index(end_ns))
            .sum();
        let find_view = |unix_ns| {
            self.events
                .find_view(unix_ns)
                .context("the replicas' logs name no view")
        };
        let checkpoints = self.events.iter_events(EventKind::CheckpointStable);
        let checkpoints = checkpoints.filter(|event| (start_ns..end_ns).contains(&event.unix_ns));
        let values = [
            (SECONDS, seconds),
            (MISSES, (report.refused + report.unanswered) as f64),
            (OFFERED_RATE, self.plan.rate / 1000.0),
            (COMPLETED_RATE, completed_count as f64 / seconds / 1000.0),
            (FAST_SHARE, 100.0 * report.fast_path_share),
            (GENERATOR_LAG, to_milliseconds(report.generator_lag_us.p99)),
            (
                REFUSAL_LATENCY,
                to_milliseconds(report.refusal_latency_us.p99),
            ),
            (
                VIEW_CHANGES,
                self.events.count_view_changes(start_ns..end_ns) as f64,
            ),
            (GAP, to_milliseconds(report.longest_gap_us)),
            (
                VIEWS,
                (find_view(end_ns)?.value - find_view(start_ns)?.value) as f64,
            ),
            (
                CHECKPOINTS,
                BTreeSet::from_iter(checkpoints.map(|event| event.value)).len() as f64,
            ),
        ];
        self.record.values.extend(values);
        record_latency(
            &mut self.record,
            report.other_clients_latency_us.unwrap_or(report.latency_us),
        );
        Ok(())
    }

    fn measure_streams(&mut self) -> anyhow::Result<()> {
        let Some(streams) = self.report.streams else {
            return Ok(());
        };
        ensure!(streams.timed_fills > 0, "no fill reached its maker");
        self.record.values.extend([
            (FILL_LATENCY, to_milliseconds(streams.fill_latency_us.p99)),
            (
                EVENT_MISSES,
                (streams.counts.gaps + streams.counts.misses) as f64,
            ),
        ]);
        Ok(())
    }

    /// Growth compares the last third of the run with the first.
    fn measure_usage(&mut self) -> anyhow::Result<()> {
        let samples = &self.observation.samples[..];
        let (first, last) = samples
            .first()
            .zip(samples.last())
            .context("no usage was sampled")?;
        let third_length = samples.len().div_ceil(3);
        let (earlier, later) = (
            &samples[..third_length],
            &samples[samples.len() - third_length..],
        );
        self.record.values.extend([
            (
                CORES,
                (last.processor_seconds - first.processor_seconds) * 1e9
                    / (last.unix_ns - first.unix_ns) as f64,
            ),
            (MEMORY, last.peak_resident_mib),
            (
                DISK,
                samples
                    .iter()
                    .map(|sample| sample.disk_mib)
                    .fold(0.0, f64::max),
            ),
            (
                MEMORY_GROWTH,
                compute_growth(earlier, later, |sample| sample.resident_mib),
            ),
            (
                DISK_GROWTH,
                compute_growth(earlier, later, |sample| sample.disk_mib),
            ),
        ]);
        Ok(())
    }

    /// Records the longest drain time of any burst, from the end of the burst.
    fn measure_bursts(&mut self) -> anyhow::Result<()> {
        let period_ms = (BURST_PERIOD_NS / 1_000_000) as usize;
        let burst_ends = (period_ms..self.to_index(self.observation.end_ns)).step_by(period_ms);
        let drain_times =
            burst_ends.map(|end_ms| measure_drain_time(&self.report.timeline, end_ms));
        self.record.set_value(
            DRAIN_TIME,
            drain_times
                .reduce(f64::max)
                .context("the run ended before a burst did")?,
        );
        Ok(())
    }

    fn measure_primary_failure(&mut self, fault: Fault) -> anyhow::Result<()> {
        let (
            timeline,
            &Observation {
                fault_ns,
                fault_view,
                recovery_ns,
                ..
            },
        ) = (&self.report.timeline, self.observation);
        let fault_ms = self.to_index(fault_ns);
        let iter_later_events = |kind| {
            self.events
                .iter_events(kind)
                .filter(|event| event.unix_ns >= fault_ns)
        };
        let suspicion_count = iter_later_events(EventKind::Suspected)
            .filter(|event| {
                event.value == fault_view
                    && event.replica_index != fault_view as usize % REPLICA_COUNT
            })
            .count();
        let is_equivocating = matches!(
            fault,
            Fault::Lie(Misbehaviour::Equivocation | Misbehaviour::ForkEveryBackup)
        );
        let latency_max_us = timeline
            .latency_max_us
            .iter()
            .skip(fault_ms)
            .copied()
            .max()
            .unwrap_or(0);
        let is_visible = !is_equivocating && latency_max_us >= INJECTED_DELAY_US;
        ensure!(
            suspicion_count > 0 || is_visible,
            "the fault had no effect: no suspicion and no delayed request"
        );

        let message_sizes = self
            .events
            .iter_events(EventKind::ViewChangeMessage)
            .map(|event| event.value);
        let rollback_depth = iter_later_events(EventKind::RolledBack)
            .map(|event| event.value)
            .max()
            .unwrap_or(0);
        self.record.values.extend(
            message_sizes
                .max()
                .map(|bytes| (MESSAGE_SIZE, bytes as f64 / 1024.0)),
        );
        self.record.values.extend([
            (
                DRAIN_TIME,
                measure_drain_time(timeline, find_gap_end(timeline, fault_ms)),
            ),
            (
                REPLACEMENT_TIME,
                recovery_ns.saturating_sub(fault_ns) as f64 / 1e6,
            ),
            (SUSPICIONS, suspicion_count as f64),
            (ROLLBACK_DEPTH, rollback_depth as f64),
        ]);
        if self.plan.case.list_figures().contains(&GAP) {
            self.record.trace_ms = extract_trace(timeline, fault_ms);
        }
        Ok(())
    }

    /// Charges every retransmission of the run to the requests of the outage, so that a longer run does not dilute them.
    fn measure_outage(&mut self) -> anyhow::Result<()> {
        let (
            report,
            &Observation {
                fault_ns,
                recovery_ns,
                ref samples,
                ..
            },
        ) = (self.report, self.observation);
        let gap_seconds = report.longest_gap_us as f64 / 1e6;
        ensure!(
            gap_seconds > 0.9 * OUTAGE_SECONDS,
            "the fault had no effect: the longest gap is {gap_seconds} s"
        );
        let retransmission_count =
            (report.transmissions_per_request - 1.0) * (report.sent - report.refused) as f64;
        let (earlier, later) =
            samples.split_at(samples.partition_point(|sample| sample.unix_ns <= fault_ns));
        let recovery_ms = self.to_index(recovery_ns);
        self.record.set_value(
            TRANSMISSIONS,
            1.0 + retransmission_count / (self.plan.rate * OUTAGE_SECONDS),
        );
        self.record.set_value(
            MEMORY_GROWTH,
            compute_growth(earlier, later, |sample| sample.resident_mib),
        );
        self.record.set_value(
            RECOVERY_TIME,
            measure_recovery_time(&report.timeline, recovery_ms, self.plan.rate),
        );
        self.record.set_value(
            DRAIN_TIME,
            measure_drain_time(&report.timeline, recovery_ms),
        );
        Ok(())
    }

    /// Takes the percentiles over the requests from the loss of the disk until the replica votes.
    fn measure_rejoin(&mut self, history: &Path) -> anyhow::Result<()> {
        let window = self.observation.fault_ns..self.observation.recovery_ns;
        let (mut latencies, mut miss_count) = (LatencyHistogram::default(), 0);
        read_history(history, |row| {
            match row.status {
                _ if !window.contains(&row.sent_ns) => {}
                Status::Completed(it) => {
                    latencies.record_nanoseconds(it.completed_ns.saturating_sub(row.sent_ns))
                }
                Status::Refused | Status::Unanswered => miss_count += 1,
            }
            Ok(())
        })?;
        record_latency(
            &mut self.record,
            Percentiles::compute(&latencies, miss_count, self.report.latency_us.max),
        );
        self.record
            .set_value(VOTING_TIME, (window.end - window.start) as f64 / 1e9);
        Ok(())
    }
}
