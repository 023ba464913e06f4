//! The unfinished requests of one load thread, and what their completions update.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::anyhow;
use kestrel_book::{Operation, OperationResult};
use kestrel_protocol::client::{Event, Path};
use kestrel_protocol::codec;
use kestrel_protocol::request::Outcome;
use slab::Slab;

use super::measurement::Measurement;
use super::streams::ExpectedEvents;
use super::{BenchArguments, Control};
use crate::history::{Completion, HistoryRecorder, HistoryWriter, Row, Status};
use crate::workload::{RequestSource, ScheduledRequest};

/// A history block compresses best with the rows of one key, but each recorder holds a block's memory.
const RECORDER_COUNT_MAX: usize = 4;

/// The state of one client key.
pub(super) struct Lane {
    pub source: Box<dyn RequestSource>,
    pub next_request: Option<ScheduledRequest>,
    last_sent_ns: u64,
}

/// It is smaller than a [`Row`], because a backlog makes each access a cache miss.
struct Unfinished {
    session: u32,
    client_order_id: u64,
    sent_ns: u64,
    recorder_index: u8,
    is_cancel: bool,
}

pub(super) struct Tracker<'a> {
    control: &'a Control,
    pub lanes: Vec<Lane>,
    /// By token.
    unfinished: Slab<Unfinished>,
    recorders: Vec<HistoryRecorder>,
    pub unopened_count: usize,
    /// `None` during the preload.
    pub start_ns: Option<u64>,
    pub measurement: Measurement,
    /// Present if the run has subscribers.
    pub expected_events: Option<ExpectedEvents>,
    pub error: Option<anyhow::Error>,
}

impl<'a> Tracker<'a> {
    pub fn new(
        arguments: &BenchArguments,
        control: &'a Control,
        sources: Vec<Box<dyn RequestSource>>,
        is_flooding: bool,
    ) -> Self {
        let create_lane = |source| Lane {
            source,
            next_request: None,
            last_sent_ns: 0,
        };
        Self {
            control,
            lanes: sources.into_iter().map(create_lane).collect(),
            unfinished: Slab::with_capacity(1 << 16),
            recorders: Vec::new(),
            unopened_count: 0,
            start_ns: None,
            measurement: Measurement::new(&arguments.run, is_flooding),
            expected_events: arguments.subscribers.map(|_| ExpectedEvents::default()),
            error: None,
        }
    }

    pub fn set_history(&mut self, history: &HistoryWriter) {
        let count = self.lanes.len().min(RECORDER_COUNT_MAX);
        self.recorders
            .resize_with(count, || history.create_recorder());
    }

    pub fn count_unfinished(&self) -> usize {
        self.unfinished.len()
    }

    /// Returns the request's token.
    pub fn begin_request(
        &mut self,
        lane_index: usize,
        request: &ScheduledRequest,
        scheduled_ns: u64,
    ) -> usize {
        // Equal times are moved 1 ns apart, so that the history shows the order of submission.
        let lane = &mut self.lanes[lane_index];
        lane.last_sent_ns = scheduled_ns.max(lane.last_sent_ns + 1);
        // Queries and mass cancels have no id.
        let client_order_id = request.operation.get_client_order_id();
        self.unfinished.insert(Unfinished {
            session: request.session,
            client_order_id: client_order_id.unwrap_or_default().0,
            sent_ns: lane.last_sent_ns,
            recorder_index: (lane_index % RECORDER_COUNT_MAX) as u8,
            is_cancel: matches!(request.operation, Operation::Cancel { .. }),
        })
    }

    pub fn handle_event(&mut self, lane_index: usize, event: Event<'_>, now_ns: u64) {
        match event {
            Event::Completed(completion) => {
                let status = self.decode_status(completion.outcome, completion.path, now_ns);
                self.finish_request(completion.token as usize, status);
            }
            Event::Abandoned {
                token, was_sent, ..
            } => {
                let status = if was_sent {
                    Status::Unanswered
                } else {
                    Status::Refused
                };
                self.finish_request(token as usize, status);
            }
            Event::Opened { session, epoch, .. } => {
                self.lanes[lane_index].source.set_epoch(session.0, epoch.0);
                self.unopened_count -= 1;
                self.control.opened_count.fetch_add(1, Relaxed);
            }
            Event::SessionFailed { session, error } => {
                self.error = Some(anyhow!("session {session} failed: {error}"))
            }
            _ => {}
        }
    }

    fn decode_status(&mut self, outcome: Outcome<'_>, path: Path, completed_ns: u64) -> Status {
        let Outcome::Executed { position, result } = outcome else {
            return Status::Refused;
        };
        let Ok(result) = codec::decode::<OperationResult>(result) else {
            self.error = Some(anyhow!("the result at position {position} is malformed"));
            return Status::Unanswered;
        };
        let quantities = result.get_quantities();
        Status::Completed(Completion {
            completed_ns,
            is_fast: path == Path::Fast,
            position: position.0,
            is_accepted: result.is_accepted(),
            filled_quantity: quantities.filled_quantity.0,
            open_quantity: quantities.open_quantity.0,
        })
    }

    pub fn finish_request(&mut self, token: usize, status: Status) {
        let request = self.unfinished.remove(token);
        let row = Row {
            session: request.session,
            client_order_id: request.client_order_id,
            sent_ns: request.sent_ns,
            status,
        };
        if let Some(recorder) = self.recorders.get_mut(usize::from(request.recorder_index)) {
            recorder.record_row(row);
        }

        let Some(start_ns) = self.start_ns else {
            return;
        };
        self.measurement.record_row(&row, start_ns);
        match (status, &mut self.expected_events) {
            (Status::Refused, _) => {
                let latency_ns = self.control.clock.get_unix_ns().saturating_sub(row.sent_ns);
                self.measurement.refusals.record_nanoseconds(latency_ns);
            }
            (Status::Completed(completion), Some(expected)) => {
                expected.record_request(&completion, row.sent_ns, request.is_cancel)
            }
            _ => {}
        }
    }

    /// Counts the unfinished requests as unanswered.
    pub fn abandon_requests(&mut self) {
        let tokens = Vec::from_iter(self.unfinished.iter().map(|(token, _)| token));
        for token in tokens {
            self.finish_request(token, Status::Unanswered);
        }
    }

    /// Measures the time since the latest completion in any thread.
    pub fn record_gap(&mut self, now_ns: u64) {
        if self.start_ns.is_some() {
            self.measurement
                .record_gap(self.control.measure_gap(now_ns));
        }
    }
}
