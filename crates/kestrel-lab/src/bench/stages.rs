//! Breaks a latency percentile down by stage, from the sampled traces of the requests that took about that long.

use std::collections::BTreeMap;

use kestrel_protocol::trace::{Stage, Trace};
use serde::{Deserialize, Serialize};
use strum::{EnumCount, VariantArray};

/// The traces are summed in buckets of their total. Each bucket is 2% wider than the one before it.
const BUCKETS_PER_DOUBLING: f64 = 32.0;
/// A breakdown takes the buckets that are nearest to its percentile, until they hold this many traces.
const TRACE_COUNT_MIN: u64 = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Bucket {
    trace_count: u64,
    sums_us: [u64; Stage::COUNT],
}

impl Bucket {
    fn merge(&mut self, other: &Self) {
        self.trace_count += other.trace_count;
        for (sum_us, other_us) in self.sums_us.iter_mut().zip(other.sums_us) {
            *sum_us += other_us;
        }
    }
}

/// The mergeable sums of the traces of one thread or process.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StageSums(BTreeMap<u32, Bucket>);

fn compute_bucket_index(latency_us: u64) -> u32 {
    ((latency_us.max(1) as f64).log2() * BUCKETS_PER_DOUBLING) as u32
}

impl StageSums {
    pub fn record_trace(&mut self, trace: &Trace) {
        let sums_us = std::array::from_fn(|index| {
            trace.get_duration(Stage::VARIANTS[index]).as_micros() as u64
        });
        let index = compute_bucket_index(trace.get_total().as_micros() as u64);
        self.0.entry(index).or_default().merge(&Bucket {
            trace_count: 1,
            sums_us,
        });
    }

    pub fn merge(&mut self, other: &Self) {
        for (index, bucket) in &other.0 {
            self.0.entry(*index).or_default().merge(bucket);
        }
    }

    /// Returns the mean stages of the traces whose totals are nearest to `latency_us`, if there are any traces.
    pub fn compute_breakdown(&self, latency_us: u64) -> Option<Breakdown> {
        let center = compute_bucket_index(latency_us);
        let mut buckets: Vec<_> = self.0.iter().collect();
        buckets.sort_by_key(|(index, _)| index.abs_diff(center));

        let mut total = Bucket::default();
        for (_, bucket) in buckets {
            if total.trace_count < TRACE_COUNT_MIN {
                total.merge(bucket);
            }
        }
        let stages = Stage::VARIANTS.iter().zip(total.sums_us);
        let stages_us = stages.map(|(stage, sum_us)| {
            Some((
                <&str>::from(stage).to_owned(),
                sum_us.checked_div(total.trace_count)?,
            ))
        });
        Some(Breakdown {
            trace_count: total.trace_count,
            stages_us: stages_us.collect::<Option<_>>()?,
        })
    }
}

/// Mean microseconds by stage, in the order of the stages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Breakdown {
    pub trace_count: u64,
    pub stages_us: Vec<(String, u64)>,
}

impl Breakdown {
    /// Returns 0 for a stage that the breakdown lacks.
    pub fn get_stage_us(&self, name: &str) -> u64 {
        let stage = self.stages_us.iter().find(|(other, _)| other == name);
        stage.map_or(0, |(_, duration_us)| *duration_us)
    }

    pub fn get_total_us(&self) -> u64 {
        self.stages_us
            .iter()
            .map(|(_, duration_us)| duration_us)
            .sum()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageReport {
    pub p50: Breakdown,
    pub p99: Breakdown,
}

impl StageReport {
    /// Returns one line per stage, with the durations of `floor` beside those of this report.
    pub fn format_table(&self, floor: Option<&Self>) -> String {
        let columns = [
            ("p50 us", Some(&self.p50)),
            ("floor", floor.map(|floor| &floor.p50)),
            ("p99 us", Some(&self.p99)),
            ("floor", floor.map(|floor| &floor.p99)),
        ];
        let format_row = |label: &str, format_cell: &dyn Fn(&str, &Breakdown) -> String| {
            let cells = columns.iter().filter_map(|(title, breakdown)| {
                Some(format!("{:>9}", format_cell(title, (*breakdown)?)))
            });
            format!("{label:<16}{}", String::from_iter(cells))
        };

        let mut rows = vec![format_row("stage", &|title, _| title.to_owned())];
        for (name, _) in &self.p50.stages_us {
            rows.push(format_row(name, &|_, breakdown| {
                breakdown.get_stage_us(name).to_string()
            }));
        }
        rows.push(format_row("sum", &|_, breakdown| {
            breakdown.get_total_us().to_string()
        }));
        rows.join("\n")
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn breakdown_shows_the_stages_of_the_requests_near_its_latency() {
        let mut halves = [StageSums::default(), StageSums::default()];
        for index in 0..10_000 {
            let mut trace = Trace::new(index);
            trace.set_duration(Stage::Network, Duration::from_micros(1000));
            trace.set_duration(
                Stage::Sync,
                Duration::from_micros(if index % 50 < 2 { 9000 } else { 500 }),
            );
            halves[index as usize % 2].record_trace(&trace);
        }
        let [mut sums, other] = halves;
        sums.merge(&other);

        for (latency_us, sync_us, trace_count) in [(1500, 500, 9600), (10_000, 9000, 400)] {
            let breakdown = sums.compute_breakdown(latency_us).unwrap();
            assert_eq!(
                (breakdown.get_total_us(), breakdown.trace_count),
                (latency_us, trace_count)
            );
            assert!(breakdown.stages_us.contains(&("sync".to_owned(), sync_us)));
        }
        assert_eq!(StageSums::default().compute_breakdown(1000), None);
    }
}
