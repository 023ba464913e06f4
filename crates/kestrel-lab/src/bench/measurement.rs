//! The mergeable counts and histograms of the timed requests of one thread or process.

use hdrhistogram::Histogram;
use hdrhistogram::serialization::{
    Deserializer as HistogramDecoder, Serializer as _, V2DeflateSerializer,
};
use serde::{Deserialize, Serialize, de, ser};

use super::stages::StageSums;
use super::streams::StreamMeasurement;
use super::{RunArguments, Timeline};
use crate::history::{Row, Status};

/// Latencies are exact below 2,048 us, and within 0.1% above.
const SIGNIFICANT_DIGITS: u8 = 3;
/// Entries of a timeline. Later times fall into the last one.
const SERIES_LENGTH_MAX: u64 = 1 << 20;

/// Microseconds. The JSON form is HdrHistogram's compressed V2 encoding, in hexadecimal.
#[derive(Clone, Debug, PartialEq)]
pub struct LatencyHistogram(pub Histogram<u64>);

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self(Histogram::new(SIGNIFICANT_DIGITS).expect("the precision is valid"))
    }
}

impl LatencyHistogram {
    pub fn record_nanoseconds(&mut self, value_ns: u64) {
        self.record_repeatedly(value_ns, 1);
    }

    pub fn record_repeatedly(&mut self, value_ns: u64, count: u64) {
        self.0
            .record_n(value_ns / 1000, count)
            .expect("the histogram resizes itself");
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.auto(true);
        self.0.add(&other.0).expect("the histogram resizes itself");
    }
}

impl Serialize for LatencyHistogram {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        V2DeflateSerializer::new()
            .serialize(&self.0, &mut bytes)
            .map_err(ser::Error::custom)?;
        hex::serialize(bytes, serializer)
    }
}

impl<'de> Deserialize<'de> for LatencyHistogram {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: Vec<u8> = hex::deserialize(deserializer)?;
        HistogramDecoder::new()
            .deserialize(&mut &bytes[..])
            .map(Self)
            .map_err(de::Error::custom)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measurement {
    pub sent_count: u64,
    pub refused_count: u64,
    pub unanswered_count: u64,
    pub fast_count: u64,
    pub rejected_count: u64,
    pub transmission_count: u64,
    pub envelope_count: u64,
    /// From the start to the end of the schedule or the last completion, whichever is later.
    pub duration_ns: u64,
    pub longest_gap_us: u64,
    /// The lowest latency that a miss counts with.
    pub miss_latency_us: u64,
    /// Of the completed requests.
    pub latencies: LatencyHistogram,
    /// From the scheduled send to the submission to the client library.
    pub lags: LatencyHistogram,
    /// From the scheduled send to the refusal.
    pub refusals: LatencyHistogram,
    #[serde(default)]
    pub stages: StageSums,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub streams: Option<StreamMeasurement>,
    /// After a merge of reports: each shard's own `longest_gap_us`.
    #[serde(default)]
    pub shard_gaps_us: Vec<u64>,
    #[serde(skip)]
    pub timeline: Timeline,
    #[serde(skip)]
    pub is_flooding: bool,
}

/// Returns the entry at `index`, after extending `series` to hold it.
fn get_entry<T: Clone + Default>(series: &mut Vec<T>, index: u64) -> &mut T {
    let index = index.min(SERIES_LENGTH_MAX) as usize;
    if index >= series.len() {
        series.resize(index + 1, T::default());
    }
    &mut series[index]
}

fn merge_series<T: Copy + Default>(series: &mut Vec<T>, other: &[T], combine: impl Fn(T, T) -> T) {
    series.resize(series.len().max(other.len()), T::default());
    series
        .iter_mut()
        .zip(other)
        .for_each(|(entry, other)| *entry = combine(*entry, *other));
}

impl Measurement {
    pub fn new(arguments: &RunArguments, is_flooding: bool) -> Self {
        Self {
            miss_latency_us: (arguments.timeout * 1e6) as u64,
            timeline: Timeline {
                interval_ms: arguments.timeline_ms,
                ..Timeline::default()
            },
            is_flooding,
            ..Self::default()
        }
    }

    /// Counts a request that was scheduled at `time_ns` from the start, and submitted `lag_ns` later.
    pub fn record_send(&mut self, time_ns: u64, lag_ns: u64) {
        self.sent_count += 1;
        self.duration_ns = self.duration_ns.max(time_ns);
        self.lags.record_nanoseconds(lag_ns);
    }

    pub fn record_row(&mut self, row: &Row, start_ns: u64) {
        let completion = match row.status {
            Status::Completed(completion) => completion,
            Status::Refused => return self.refused_count += 1,
            Status::Unanswered => return self.unanswered_count += 1,
        };
        self.fast_count += u64::from(completion.is_fast);
        self.rejected_count += u64::from(!completion.is_accepted);
        self.record_completion(row.sent_ns - start_ns, completion.completed_ns - start_ns);
    }

    /// Both times count from the start.
    pub fn record_completion(&mut self, scheduled_ns: u64, completed_ns: u64) {
        let latency_ns = completed_ns.saturating_sub(scheduled_ns);
        self.duration_ns = self.duration_ns.max(completed_ns);
        self.latencies.record_nanoseconds(latency_ns);

        let interval_ns = self.timeline.interval_ms * 1_000_000;
        *get_entry(&mut self.timeline.completed, completed_ns / interval_ns) += 1;
        let latency_max_us = get_entry(
            &mut self.timeline.latency_max_us,
            scheduled_ns / interval_ns,
        );
        *latency_max_us = (latency_ns / 1000).max(*latency_max_us);
    }

    pub fn record_gap(&mut self, gap_us: u64) {
        self.longest_gap_us = self.longest_gap_us.max(gap_us);
    }

    /// Adds a measurement with the same start time and timeline interval.
    pub fn merge(&mut self, other: &Self) {
        self.sent_count += other.sent_count;
        self.refused_count += other.refused_count;
        self.unanswered_count += other.unanswered_count;
        self.fast_count += other.fast_count;
        self.rejected_count += other.rejected_count;
        self.transmission_count += other.transmission_count;
        self.envelope_count += other.envelope_count;
        self.duration_ns = self.duration_ns.max(other.duration_ns);
        self.record_gap(other.longest_gap_us);
        self.miss_latency_us = self.miss_latency_us.max(other.miss_latency_us);
        self.latencies.merge(&other.latencies);
        self.lags.merge(&other.lags);
        self.stages.merge(&other.stages);
        self.refusals.merge(&other.refusals);
        if let Some(streams) = &other.streams {
            self.streams.get_or_insert_default().merge(streams);
        }
        self.shard_gaps_us.extend(&other.shard_gaps_us);
        merge_series(
            &mut self.timeline.completed,
            &other.timeline.completed,
            u64::saturating_add,
        );
        merge_series(
            &mut self.timeline.latency_max_us,
            &other.timeline.latency_max_us,
            u64::max,
        );
    }
}
