//! Replays batches, and records what they did.
//!
//! The replay is sequential and so the bottleneck. It only copies bytes into a [`Recording`], which other threads
//! decode. See `journal/audit-export.md`.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use kestrel_book::{Book, Date};
use kestrel_protocol::batch::Batch;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::engine::{Engine, Execution, RequestOutcome};
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::state_machine::{Audience, Authority, Context, EventSink, Mode};

use crate::error::Result;
use crate::filter::RowFilter;
use crate::notice::ClockStep;
use crate::rows::RowSource;

const DAY_US: u64 = 24 * 3600 * 1_000_000;

/// A request that consumed a position. The ranges index `Recording::bytes`.
pub(crate) struct RecordedRequest {
    pub context: Context,
    /// The batch's timestamp plus all earlier steps back, so that it never decreases.
    pub monotonic_us: u64,
    pub operation: Range<usize>,
    pub result: Range<usize>,
    /// Indexes `Recording::events`: those since the previous request, which include its own.
    pub events: Range<usize>,
}

/// The end of one batch in `Recording::requests` and `Recording::events`.
pub(crate) struct RecordedBatch {
    pub trading_date: Date,
    pub request_end: usize,
    pub event_end: usize,
}

/// The encoded operations, results and events of some batches.
#[derive(Default)]
pub(crate) struct Recording {
    pub bytes: Vec<u8>,
    pub requests: Vec<RecordedRequest>,
    pub events: Vec<(Audience, Range<usize>)>,
    pub batches: Vec<RecordedBatch>,
    pub clock_steps: Vec<ClockStep>,
    /// The `monotonic_us` of the first row of the orders file, from which its column `time_us` counts.
    pub origin_us: u64,
    /// The number of events at the previous outcome.
    event_start: usize,
}

impl Recording {
    fn append_bytes(&mut self, bytes: &[u8]) -> Range<usize> {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(bytes);
        start..self.bytes.len()
    }

    fn record_outcome(&mut self, outcome: &RequestOutcome<'_>, monotonic_us: u64) {
        let events = self.event_start..self.events.len();
        self.event_start = events.end;
        let Some(applied) = outcome.applied.filter(|_| has_position(outcome)) else {
            return;
        };
        let request = RecordedRequest {
            context: applied.context,
            monotonic_us,
            operation: self.append_bytes(applied.operation),
            result: self.append_bytes(applied.result),
            events,
        };
        self.requests.push(request);
    }

    fn discard_rows(&mut self) {
        self.bytes.clear();
        self.requests.clear();
        self.events.clear();
        self.event_start = 0;
    }
}

/// Returns whether the request consumed a position. A retry and an administrative request do not.
pub(crate) fn has_position(outcome: &RequestOutcome<'_>) -> bool {
    outcome
        .applied
        .is_some_and(|applied| applied.context.authority == Authority::Client)
}

struct Recorder<'a>(&'a RefCell<Recording>);

impl EventSink for Recorder<'_> {
    fn emit_event(&mut self, audience: Audience, event: &[u8]) {
        let mut recording = self.0.borrow_mut();
        let range = recording.append_bytes(event);
        recording.events.push((audience, range));
    }
}

pub(crate) struct Replayer {
    cluster: Arc<Cluster>,
    pub engine: Engine<Book>,
    /// The batches through this sequence only advance the state. Their rows are in an earlier export.
    pub rows_after: Sequence,
    recording: RefCell<Recording>,
    /// The sum of the steps back of batch time.
    stepped_back_us: u64,
    /// `None` until the orders file has a row.
    origin_us: Option<u64>,
}

impl Replayer {
    /// Starts from `snapshot`, or from the genesis state.
    pub fn create(cluster: &Arc<Cluster>, snapshot: Option<&[u8]>) -> Result<Self> {
        let engine = match snapshot {
            Some(snapshot) => Engine::restore(cluster.clone(), snapshot, Mode::Final)?,
            None => Engine::create(cluster.clone(), Mode::Final)?,
        };
        Ok(Self {
            cluster: cluster.clone(),
            rows_after: engine.get_point().sequence,
            engine,
            recording: RefCell::default(),
            stepped_back_us: 0,
            origin_us: None,
        })
    }

    /// Makes the next row the first of an orders file.
    pub fn reset_origin(&mut self) {
        self.origin_us = None;
    }

    /// Executes and records `batch`, which must extend the engine's history, and passes each request to `observer`.
    pub fn replay_batch(
        &mut self,
        batch: &Batch,
        needs_results_digest: bool,
        mut observer: impl FnMut(&RequestOutcome<'_>),
    ) -> Execution {
        let previous = self.engine.get_timestamp();
        if batch.timestamp < previous {
            self.stepped_back_us = self
                .stepped_back_us
                .saturating_add(previous.0 - batch.timestamp.0);
            self.recording.get_mut().clock_steps.push(ClockStep {
                sequence: batch.get_sequence(),
                position: self.engine.get_next_position(),
                previous,
                timestamp: batch.timestamp,
            });
        }

        let monotonic_us = batch.timestamp.0.saturating_add(self.stepped_back_us);
        let recording = &self.recording;
        let execution = self.engine.execute_observed(
            batch,
            &mut Recorder(recording),
            needs_results_digest,
            |outcome| {
                recording.borrow_mut().record_outcome(outcome, monotonic_us);
                observer(outcome);
            },
        );

        let trading_date = self.find_trading_date();
        let recording = self.recording.get_mut();
        if batch.get_sequence() <= self.rows_after {
            recording.discard_rows();
        } else {
            recording.batches.push(RecordedBatch {
                trading_date,
                request_end: recording.requests.len(),
                event_end: recording.events.len(),
            });
        }
        execution
    }

    /// The first rules have no trading day, and use the date in UTC.
    fn find_trading_date(&self) -> Date {
        let status = self.engine.get_state_machine().get_market_status();
        let day_count = self.engine.get_timestamp().0 / DAY_US;
        let utc_date = || u16::try_from(day_count).map_or(Date::MAX, Date);
        status.map_or_else(utc_date, |status| status.trading_date)
    }

    /// Returns what the batches since the last call did.
    pub fn take_recording(&mut self, filter: &RowFilter) -> Recording {
        let current = self.recording.get_mut();
        let next = Recording {
            bytes: Vec::with_capacity(current.bytes.len().next_power_of_two()),
            requests: Vec::with_capacity(current.requests.len().next_power_of_two()),
            events: Vec::with_capacity(current.events.len().next_power_of_two()),
            ..Recording::default()
        };
        let mut recording = std::mem::replace(current, next);

        if self.origin_us.is_none() {
            let source = RowSource {
                recording: &recording,
                cluster: &self.cluster,
                filter,
            };
            self.origin_us = source.iter_orders().next().map(|row| row.monotonic_us);
        }
        recording.origin_us = self.origin_us.unwrap_or(0);
        recording
    }
}
