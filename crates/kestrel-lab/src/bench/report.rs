//! The report of the timed requests. `docs/benchmarking.md` defines its fields.

use std::fmt;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use anyhow::Context;
use serde::{Deserialize, Serialize};

use super::measurement::{LatencyHistogram, Measurement};
use super::{RunArguments, StageReport, StreamReport};

/// Microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Percentiles {
    pub p50: u64,
    pub p99: u64,
    pub p999: u64,
    #[serde(default)]
    pub max: u64,
}

impl Percentiles {
    /// Each of `miss_count` misses ranks above every sample, with at least `miss_latency_us`.
    pub(crate) fn compute(
        samples: &LatencyHistogram,
        miss_count: u64,
        miss_latency_us: u64,
    ) -> Self {
        let sample_count = samples.0.len() as f64;
        let get_value = |quantile: f64| {
            let rank = (quantile * (sample_count + miss_count as f64)).ceil();
            if rank > sample_count {
                return miss_latency_us.max(samples.0.max());
            }
            samples
                .0
                .value_at_quantile((rank - 0.5).max(0.0) / sample_count.max(1.0))
        };
        Self {
            p50: get_value(0.5),
            p99: get_value(0.99),
            p999: get_value(0.999),
            max: get_value(1.0),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    pub interval_ms: u64,
    /// Completions, by the interval of their completion.
    pub completed: Vec<u64>,
    /// The highest latency of a completed request, by the interval of its scheduled send.
    pub latency_max_us: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The sum of `completed`, `refused` and `unanswered`.
    pub sent: u64,
    pub completed: u64,
    pub refused: u64,
    pub unanswered: u64,
    pub completed_per_second: f64,
    pub fast_path_share: f64,
    /// Of all sent requests. A miss ranks above every completed request.
    pub latency_us: Percentiles,
    /// In a merged report, the maximum over the shards.
    pub longest_gap_us: u64,
    /// In a merged report, the median of the shards' longest gaps.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub median_shard_gap_us: Option<u64>,
    pub completed_latency_us: Percentiles,
    /// In a flood workload: `latency_us` without the flooding firm.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub other_clients_latency_us: Option<Percentiles>,
    /// The part of the latency that the generator caused by submitting late.
    pub generator_lag_us: Percentiles,
    /// From the scheduled send of a refused request to its refusal.
    pub refusal_latency_us: Percentiles,
    /// `completed_latency_us` by stage, if any request was traced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stages: Option<StageReport>,
    /// With `--subscribers`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub streams: Option<StreamReport>,
    /// Completed requests that the book rejected.
    pub rejected: u64,
    pub transmissions_per_request: f64,
    pub requests_per_envelope: f64,
    pub start_unix_ns: u64,
    pub shard_indexes: Vec<u32>,
    pub shard_count: u32,
    pub timeline: Timeline,
    /// The input of `kestrel-lab merge`.
    pub(super) measurement: Measurement,
}

fn divide(numerator: u64, denominator: u64) -> f64 {
    if denominator == 0 {
        0.0
    } else {
        numerator as f64 / denominator as f64
    }
}

fn compute_latency(measurement: &Measurement) -> Percentiles {
    let miss_count = measurement.refused_count + measurement.unanswered_count;
    Percentiles::compute(
        &measurement.latencies,
        miss_count,
        measurement.miss_latency_us,
    )
}

impl Report {
    pub(crate) fn from_threads(
        arguments: &RunArguments,
        start_unix_ns: u64,
        threads: Vec<Measurement>,
    ) -> Self {
        let (flooding, others): (Vec<_>, Vec<_>) =
            threads.into_iter().partition(|thread| thread.is_flooding);
        let mut total = Measurement::new(arguments, false);
        others.iter().for_each(|thread| total.merge(thread));
        let other_clients_latency_us = flooding.first().map(|_| compute_latency(&total));
        flooding.iter().for_each(|thread| total.merge(thread));
        let report = Self::from_measurement(
            total,
            start_unix_ns,
            vec![arguments.shard_index],
            arguments.shard_count,
        );
        Self {
            other_clients_latency_us,
            ..report
        }
    }

    pub(super) fn from_measurement(
        mut measurement: Measurement,
        start_unix_ns: u64,
        shard_indexes: Vec<u32>,
        shard_count: u32,
    ) -> Self {
        let completed = measurement.latencies.0.len();
        let completed_latency_us = Percentiles::compute(&measurement.latencies, 0, 0);
        let p50 = measurement
            .stages
            .compute_breakdown(completed_latency_us.p50);
        let p99 = measurement
            .stages
            .compute_breakdown(completed_latency_us.p99);
        let submitted_count = measurement
            .sent_count
            .saturating_sub(measurement.refused_count);
        measurement.shard_gaps_us.sort_unstable();
        let shard_gaps_us = &measurement.shard_gaps_us;
        let streams = measurement.streams.as_ref();
        Self {
            sent: measurement.sent_count,
            completed,
            refused: measurement.refused_count,
            unanswered: measurement.unanswered_count,
            completed_per_second: divide(completed, measurement.duration_ns) * 1e9,
            fast_path_share: divide(measurement.fast_count, completed),
            latency_us: compute_latency(&measurement),
            longest_gap_us: measurement.longest_gap_us,
            median_shard_gap_us: shard_gaps_us.get(shard_gaps_us.len() / 2).copied(),
            completed_latency_us,
            stages: p50.zip(p99).map(|(p50, p99)| StageReport { p50, p99 }),
            other_clients_latency_us: None,
            generator_lag_us: Percentiles::compute(&measurement.lags, 0, 0),
            refusal_latency_us: Percentiles::compute(&measurement.refusals, 0, 0),
            streams: streams.map(|streams| streams.to_report(measurement.miss_latency_us)),
            rejected: measurement.rejected_count,
            transmissions_per_request: divide(measurement.transmission_count, submitted_count),
            requests_per_envelope: divide(
                measurement.transmission_count,
                measurement.envelope_count,
            ),
            start_unix_ns,
            shard_indexes,
            shard_count,
            timeline: std::mem::take(&mut measurement.timeline),
            measurement,
        }
    }

    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let parse_file = || anyhow::Ok(serde_json::from_str(&kestrel_config::read_text(path)?)?);
        parse_file().with_context(|| format!("cannot read report {}", path.display()))
    }

    /// Writes one line.
    pub fn write_json(&self, output: impl Write) -> io::Result<()> {
        let mut output = BufWriter::new(output);
        serde_json::to_writer(&mut output, self)?;
        writeln!(output)?;
        output.flush()
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, p999, max] =
            [self.p50, self.p99, self.p999, self.max].map(|value| value as f64 / 1000.0);
        write!(
            formatter,
            "p50 {p50:.2}, p99 {p99:.2}, p99.9 {p999:.2}, max {max:.2} ms"
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            sent,
            completed,
            refused,
            unanswered,
            completed_per_second,
            ..
        } = self;
        let (fast_percent, gap_ms) = (
            self.fast_path_share * 100.0,
            self.longest_gap_us as f64 / 1000.0,
        );
        writeln!(
            formatter,
            "requests: {sent} sent, {completed} completed, {refused} refused, {unanswered} unanswered"
        )?;
        writeln!(
            formatter,
            "rate: {completed_per_second:.0}/s, {fast_percent:.1}% fast path, longest gap {gap_ms:.1} ms"
        )?;
        if let Some(gap_us) = self.median_shard_gap_us {
            let gap_ms = gap_us as f64 / 1000.0;
            writeln!(formatter, "longest gap of the median shard: {gap_ms:.1} ms")?;
        }
        writeln!(formatter, "generator lag: {}", self.generator_lag_us)?;
        if let Some(streams) = &self.streams {
            writeln!(formatter, "{streams}")?;
        }
        if let Some(latency) = self.other_clients_latency_us {
            writeln!(formatter, "latency without the flooding firm: {latency}")?;
        }
        write!(formatter, "latency: {}", self.latency_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn misses_rank_above_every_completed_request() {
        let mut samples = LatencyHistogram::default();
        (1..=990).for_each(|value_us| samples.record_nanoseconds(value_us * 1000));
        assert_eq!(
            Percentiles::compute(&samples, 10, 5000),
            Percentiles {
                p50: 500,
                p99: 990,
                p999: 5000,
                max: 5000
            }
        );
        assert_eq!(Percentiles::compute(&samples, 11, 10).p99, 990);
        assert_eq!(Percentiles::compute(&samples, 11, 5000).p99, 5000);
        assert_eq!(
            Percentiles::compute(&LatencyHistogram::default(), 1, 5000).p50,
            5000
        );
        assert_eq!(
            Percentiles::compute(&LatencyHistogram::default(), 0, 5000),
            Percentiles::default()
        );
    }
}
