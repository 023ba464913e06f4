//! Divides a fill's latency into stages, with the trace of the page that completed the agreement on it.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use kestrel_protocol::stream::{Cursor, Page, PageTrace};
use kestrel_protocol::trace::{Stage, Trace};
use serde::{Deserialize, Serialize};

use crate::bench::stages::{Breakdown, StageReport, StageSums};

/// The name of each stage of a fill, and the field of a [`Trace`] that stores it.
const STAGES: [(&str, Stage); 5] = [
    ("ordering", Stage::BatchWait),
    ("completion", Stage::Commit),
    ("ledger_wait", Stage::SyncWait),
    ("ledger_execution", Stage::Execution),
    ("delivery", Stage::Network),
];
/// Beyond this many undelivered pages of one stream, the oldest are forgotten and their fills are not traced.
const PAGE_COUNT_MAX: usize = 1024;

/// The range and the trace of each page of one stream that ends after the delivered events, in order of arrival.
#[derive(Default)]
pub(super) struct ReceivedPages(VecDeque<(Range<Cursor>, Option<PageTrace>)>);

impl ReceivedPages {
    pub fn add_page(&mut self, page: &Page) {
        if self.0.len() == PAGE_COUNT_MAX {
            self.0.pop_front();
        }
        self.0.push_back((page.start..page.end, page.trace));
    }

    /// Returns the trace of the `fault_limit + 1`th page that covers `cursor`.
    pub fn find_trace(&self, cursor: Cursor, fault_limit: usize) -> Option<PageTrace> {
        let mut pages = self.0.iter().filter(|(range, _)| range.contains(&cursor));
        pages.nth(fault_limit)?.1
    }

    pub fn discard_through(&mut self, cursor: Cursor) {
        self.0.retain(|(range, _)| range.end > cursor);
    }
}

/// `scheduled_ns` is the taker's scheduled send, and `latency_ns` the time from then until the maker has the fill.
pub(super) fn create_fill_trace(page: PageTrace, scheduled_ns: u64, latency_ns: u64) -> Trace {
    let durations_us = [
        page.batch_timestamp.0.saturating_sub(scheduled_ns / 1000),
        page.completion_us.into(),
        page.ledger_wait_us.into(),
        page.execution_us.into(),
    ];
    let mut trace = Trace::new(0);
    for ((_, stage), duration_us) in STAGES.into_iter().zip(durations_us) {
        trace.set_duration(stage, Duration::from_micros(duration_us));
    }
    trace.set_remainder(Stage::Network, Duration::from_nanos(latency_ns));
    trace
}

/// The mean microseconds of each stage, over the fills whose latencies are nearest to a percentile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FillStages {
    pub p50: [u64; STAGES.len()],
    pub p99: [u64; STAGES.len()],
}

impl FillStages {
    /// Returns `None` if no fill has been traced.
    pub(super) fn from_sums(sums: &StageSums, p50_us: u64, p99_us: u64) -> Option<Self> {
        let compute_durations = |latency_us| {
            let breakdown = sums.compute_breakdown(latency_us)?;
            Some(STAGES.map(|(_, stage)| breakdown.get_stage_us(stage.into())))
        };
        Some(Self {
            p50: compute_durations(p50_us)?,
            p99: compute_durations(p99_us)?,
        })
    }

    pub fn format_table(&self) -> String {
        let names = STAGES.map(|(name, _)| name.to_owned());
        let [p50, p99] = [self.p50, self.p99].map(|durations_us| Breakdown {
            trace_count: 0,
            stages_us: names.clone().into_iter().zip(durations_us).collect(),
        });
        StageReport { p50, p99 }.format_table(None)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::ids::{Sequence, Timestamp};

    use super::*;

    #[test]
    fn fill_has_the_stages_of_the_page_that_completes_the_agreement() {
        let create_cursor = |sequence| Cursor::from_sequence(Sequence(sequence));
        let mut pages = ReceivedPages::default();
        for (start, end, completion_us) in [
            (1, 3, 100),
            (3, 4, 200),
            (1, 2, 300),
            (2, 3, 400),
            (1, 3, 500),
        ] {
            pages.add_page(&Page {
                attempt: 0,
                start: create_cursor(start),
                end: create_cursor(end),
                timestamp: Timestamp(0),
                segments: Vec::new(),
                trace: Some(PageTrace {
                    batch_timestamp: Timestamp(1700),
                    completion_us,
                    ledger_wait_us: 20,
                    execution_us: 30,
                }),
            });
        }
        let page = pages.find_trace(create_cursor(2), 1).unwrap();
        let mut sums = StageSums::default();
        sums.record_trace(&create_fill_trace(page, 1_000_000, 2_000_000));
        let stages = FillStages::from_sums(&sums, 2000, 2000).unwrap();
        assert_eq!(stages.p50, [700, 400, 20, 30, 850]);
    }
}
