//! The subscribers of a run. They record what they receive, and after the run that is compared with the results of the
//! requests, by position.

mod comparison;
mod fill_trace;
mod follower;
mod records;

use std::fmt;

use serde::{Deserialize, Serialize};

pub(super) use self::comparison::compare_events;
use self::fill_trace::FillStages;
pub(super) use self::follower::{Follower, MarketSubscribers};
pub(super) use self::records::{ExpectedEvents, StreamLog};
use super::stages::StageSums;
use super::{LatencyHistogram, Percentiles};

/// Events are summed over all subscribers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamCounts {
    pub executions: u64,
    pub trades: u64,
    pub depth_updates: u64,
    /// Times that a stream expired, or did not reach the end of the run.
    pub gaps: u64,
    /// Pairs of a request and a stream in which the request's events are missing or repeated.
    pub misses: u64,
}

/// The mergeable form of a [`StreamReport`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StreamMeasurement {
    counts: StreamCounts,
    fill_latencies: LatencyHistogram,
    #[serde(default)]
    fill_stages: StageSums,
    /// Fills that the maker did not receive.
    lost_fill_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamReport {
    #[serde(flatten)]
    pub counts: StreamCounts,
    /// The fills in `fill_latency_us` that the maker received.
    pub timed_fills: u64,
    /// From the taker's scheduled send to the maker's receipt, per fill. A lost fill ranks above all others.
    pub fill_latency_us: Percentiles,
    pub fill_stages_us: Option<FillStages>,
}

impl StreamMeasurement {
    pub fn merge(&mut self, other: &Self) {
        self.counts.executions += other.counts.executions;
        self.counts.trades += other.counts.trades;
        self.counts.depth_updates += other.counts.depth_updates;
        self.counts.gaps += other.counts.gaps;
        self.counts.misses += other.counts.misses;
        self.fill_latencies.merge(&other.fill_latencies);
        self.fill_stages.merge(&other.fill_stages);
        self.lost_fill_count += other.lost_fill_count;
    }

    pub fn to_report(&self, miss_latency_us: u64) -> StreamReport {
        let latency_us =
            Percentiles::compute(&self.fill_latencies, self.lost_fill_count, miss_latency_us);
        StreamReport {
            counts: self.counts,
            timed_fills: self.fill_latencies.0.len(),
            fill_latency_us: latency_us,
            fill_stages_us: FillStages::from_sums(
                &self.fill_stages,
                latency_us.p50,
                latency_us.p99,
            ),
        }
    }
}

impl fmt::Display for StreamReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let StreamCounts {
            executions,
            trades,
            depth_updates,
            gaps,
            misses,
        } = self.counts;
        writeln!(
            formatter,
            "events: {executions} executions, {trades} trades, {depth_updates} depth updates; {gaps} gaps, {misses} misses"
        )?;
        write!(
            formatter,
            "{} fills at the maker: {}",
            self.timed_fills, self.fill_latency_us
        )?;
        if let Some(stages) = self.fill_stages_us {
            write!(formatter, "\n{}", stages.format_table())?;
        }
        Ok(())
    }
}
