//! Replays batches into a [`Recording`]. It is the one sequential stage, and so the bottleneck.

use std::sync::Arc;

use kestrel_book::{Book, Date, MarketStatus};
use kestrel_engine::{Engine, Execution, RequestOutcome};
use kestrel_protocol::batch::{Batch, BatchKind};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{ReplicaId, RulesVersion, Sequence};
use kestrel_protocol::state_machine::Mode;

use crate::coverage::{Boundary, get_trading_date};
use crate::error::Result;
use crate::notice::ClockStep;
use crate::recording::{RecordedBatch, Recording};
use crate::rows::RowDecoder;

/// Bytes at which a recording is passed on. A small batch can remove many orders, so the size of the batches is no bound.
const RECORDING_BYTES: usize = 1 << 20;

/// Sees each request with its outcome, at a cost to the replay.
pub(crate) type Observer<'a> = &'a mut dyn FnMut(&RequestOutcome<'_>);

pub(crate) struct Replayer {
    cluster: Arc<Cluster>,
    pub engine: Engine<Book>,
    /// The batches through this sequence only advance the state. Their rows are in an earlier export.
    pub rows_after: Sequence,
    /// The time at `rows_after`, once the replay has reached that.
    pub row_boundary: Boundary,
    recording: Recording,
    primary: Option<ReplicaId>,
    /// The sum of the steps back of batch time.
    stepped_back_us: u64,
    /// `None` until the orders file has a row.
    origin_us: Option<u64>,
    /// A trading day that has begun within this replay and has not opened. The state of earlier rules does not say so.
    unopened_date: Option<Date>,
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
            row_boundary: Boundary::from_engine(&engine),
            engine,
            recording: Recording::default(),
            primary: None,
            stepped_back_us: 0,
            origin_us: None,
            unopened_date: None,
        })
    }

    /// Makes the next row the first of an orders file.
    pub fn reset_origin(&mut self) {
        self.origin_us = None;
    }

    /// Executes and records `batch`, which must extend the engine's history.
    pub fn replay_batch(
        &mut self,
        batch: Arc<Batch>,
        needs_results_digest: bool,
        observer: Option<Observer<'_>>,
    ) -> Execution {
        self.record_clock_step(&batch);
        if let BatchKind::ViewStart(view) = batch.kind {
            self.primary = Some(self.cluster.get_primary(view));
        }

        let book = self.engine.get_state_machine();
        let (previous_status, closing_date) = (book.get_market_status(), book.find_closing_date());
        let previous_date = get_trading_date(&self.engine);
        let first_position = self.engine.get_next_position();
        let event_start = self.recording.bytes.len();
        let (execution, outcomes) =
            (self.engine).replay_batch(&batch, &mut self.recording, needs_results_digest, observer);
        let outcome_start = self.recording.bytes.len();
        self.recording.bytes.extend_from_slice(outcomes);

        let has_requests = self.engine.get_next_position() > first_position;
        self.update_unopened_date(previous_status, previous_date, has_requests);
        if batch.get_sequence() == self.rows_after {
            self.row_boundary = Boundary::from_engine(&self.engine);
            self.row_boundary.unopened_date = self.unopened_date;
        }

        let rules_version = self.engine.get_configuration().rules_version;
        let final_date = get_trading_date(&self.engine);
        let mut initial_date = previous_status.map_or(final_date, |status| status.trading_date);
        let mut date_changes = std::mem::take(&mut self.recording.date_changes);
        let mut expiry_dates = std::mem::take(&mut self.recording.expiry_dates);
        // The releases of these rules dated whole batches, and their files must still verify.
        if rules_version < RulesVersion::V4 {
            initial_date = final_date;
            date_changes.clear();
            expiry_dates.fill(closing_date.unwrap_or(previous_date).min(final_date));
        }
        self.recording.batches.push(RecordedBatch {
            primary: self.primary,
            has_rows: batch.get_sequence() > self.rows_after,
            rules_version,
            initial_date,
            date_changes,
            expiry_dates,
            monotonic_us: batch.timestamp.0.saturating_add(self.stepped_back_us),
            positions: first_position..self.engine.get_next_position(),
            events: event_start..outcome_start,
            outcomes: outcome_start..self.recording.bytes.len(),
            batch,
        });
        execution
    }

    /// Call it after each batch, with the status and the date before that batch.
    fn update_unopened_date(
        &mut self,
        previous_status: Option<MarketStatus>,
        previous_date: Date,
        has_requests: bool,
    ) {
        let status = self.engine.get_state_machine().get_market_status();
        // Earlier rules give a whole batch the later date, also its trades before a change of the hours.
        let may_have_traded = has_requests
            && previous_status.is_none_or(|previous| {
                previous.is_open && self.engine.get_timestamp() < previous.closes_at
            });
        let is_first_time = self.stepped_back_us == 0
            && self.engine.get_configuration().rules_version < RulesVersion::V4;
        let closed_date = (status.filter(|status| !status.is_open && !may_have_traded))
            .map(|status| status.trading_date);
        self.unopened_date = closed_date.filter(|date| {
            self.unopened_date == Some(*date) || (*date > previous_date && is_first_time)
        });
    }

    fn record_clock_step(&mut self, batch: &Batch) {
        let previous = self.engine.get_timestamp();
        if batch.timestamp < previous {
            self.stepped_back_us = self
                .stepped_back_us
                .saturating_add(previous.0 - batch.timestamp.0);
            self.recording.clock_steps.push(ClockStep {
                sequence: batch.get_sequence(),
                position: self.engine.get_next_position(),
                previous,
                timestamp: batch.timestamp,
            });
        }
    }

    /// Returns whether [`Self::take_recording`] must precede the next batch.
    pub fn is_recording_full(&self) -> bool {
        self.recording.bytes.len() >= RECORDING_BYTES
    }

    /// Returns what the batches since the last call did.
    pub fn take_recording(&mut self, decoder: &RowDecoder) -> Recording {
        let next = Recording {
            bytes: Vec::with_capacity(self.recording.bytes.len().next_power_of_two()),
            batches: Vec::with_capacity(self.recording.batches.len().next_power_of_two()),
            ..Recording::default()
        };
        let mut recording = std::mem::replace(&mut self.recording, next);

        if self.origin_us.is_none() {
            decoder.visit_orders(&recording, |row| {
                self.origin_us.get_or_insert(row.monotonic_us);
            });
        }
        recording.origin_us = self.origin_us.unwrap_or(0);
        recording
    }
}
