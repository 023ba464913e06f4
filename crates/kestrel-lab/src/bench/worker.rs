//! One load thread: it opens its sessions, preloads the book, follows the schedule and waits for the last answers.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use kestrel_book::OperationResult;
use kestrel_client::Driver;
use kestrel_protocol::client::{Acknowledgement, Command, Event, Path, RequestOptions};
use kestrel_protocol::codec;
use kestrel_protocol::ids::SessionId;
use kestrel_protocol::request::Outcome;
use kestrel_protocol::trace::Stage;
use slab::Slab;

use super::measurement::Measurement;
use super::{BenchArguments, Control};
use crate::history::{Completion, HistoryRecorder, HistoryWriter, Row, Status};
use crate::workload::{RequestSource, ScheduledRequest};

/// Unfinished preload requests per key. Sixteen keys keep the pipeline full without a long queue at the primary.
const PRELOAD_BACKLOG: usize = 4096;
/// Requests of one key between two polls, so that a thread that is behind its schedule still reads replies.
const SUBMISSIONS_PER_POLL_MAX: usize = 4096;
/// Longest sleep. It bounds the reaction to the start time and to a stop.
const SLEEP_MAX: Duration = Duration::from_millis(5);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// The state of one client key.
struct Lane {
    source: Box<dyn RequestSource>,
    next_request: Option<ScheduledRequest>,
    last_sent_ns: u64,
    recorder: Option<HistoryRecorder>,
}

/// Everything that events update.
struct Tracker<'a> {
    control: &'a Control,
    lanes: Vec<Lane>,
    /// The lane and the row of each unfinished request, by token.
    unfinished: Slab<(usize, Row)>,
    unopened_count: usize,
    /// `None` during the preload.
    start_ns: Option<u64>,
    last_progress_ns: u64,
    measurement: Measurement,
    error: Option<anyhow::Error>,
}

pub(super) struct Worker<'a> {
    arguments: &'a BenchArguments,
    driver: Driver,
    tracker: Tracker<'a>,
    operation_bytes: Vec<u8>,
    /// Indexed by token. An entry outlives its request, whose trace follows its completion.
    scheduled_times_ns: Vec<u64>,
}

impl<'a> Worker<'a> {
    /// `sources` are in the order of the driver's clients.
    pub fn new(
        arguments: &'a BenchArguments,
        control: &'a Control,
        driver: Driver,
        sources: Vec<Box<dyn RequestSource>>,
        is_flooding: bool,
    ) -> Self {
        let create_lane = |source| Lane {
            source,
            next_request: None,
            last_sent_ns: 0,
            recorder: None,
        };
        let tracker = Tracker {
            control,
            lanes: sources.into_iter().map(create_lane).collect(),
            unfinished: Slab::with_capacity(1 << 16),
            unopened_count: 0,
            start_ns: None,
            last_progress_ns: 0,
            measurement: Measurement::new(&arguments.run, is_flooding),
            error: None,
        };
        Self {
            arguments,
            driver,
            tracker,
            operation_bytes: Vec::new(),
            scheduled_times_ns: Vec::new(),
        }
    }

    pub fn set_history(&mut self, history: &HistoryWriter) {
        self.tracker
            .lanes
            .iter_mut()
            .for_each(|lane| lane.recorder = Some(history.create_recorder()));
    }

    /// Returns the measurement, also after a failure.
    pub fn run(mut self) -> (Measurement, anyhow::Result<()>) {
        // SAFETY: the call takes only integers, and changes the timer slack of this thread from its default of 50 us.
        unsafe { libc::prctl(libc::PR_SET_TIMERSLACK, 1000 as libc::c_ulong) };
        let result = self.prepare_load().and_then(|()| self.offer_load());
        if result.is_err() {
            self.tracker.control.has_failed.store(true, Relaxed);
        }
        let tokens: Vec<usize> = self
            .tracker
            .unfinished
            .iter()
            .map(|(token, _)| token)
            .collect();
        tokens
            .iter()
            .for_each(|token| self.tracker.finish_request(*token, Status::Unanswered));
        if tokens.is_empty() && result.is_ok() {
            self.driver.close(CLOSE_TIMEOUT);
        }
        (self.tracker.measurement, result)
    }

    /// Opens the sessions and sends the preload.
    fn prepare_load(&mut self) -> anyhow::Result<()> {
        let control = self.tracker.control;
        for (index, lane) in self.tracker.lanes.iter().enumerate() {
            for session in lane.source.list_sessions() {
                self.driver
                    .get_client(index)
                    .open_session(SessionId(session), Acknowledgement::OnDelivery);
                self.tracker.unopened_count += 1;
            }
        }
        self.tracker.last_progress_ns = control.clock.get_unix_ns();
        while !control.should_stop() {
            if self.tracker.unopened_count == 0 {
                (0..self.tracker.lanes.len()).for_each(|index| self.submit_preload(index));
                if self.tracker.unfinished.is_empty() {
                    control.ready_thread_count.fetch_add(1, Relaxed);
                    break;
                }
            }
            self.poll_driver(SLEEP_MAX)?;
            ensure!(
                !self.has_timed_out(),
                "no answer for {} s (--timeout) while {}; check the cluster with `kestrel status`",
                self.arguments.run.timeout,
                if self.tracker.unopened_count > 0 {
                    "opening the sessions"
                } else {
                    "preloading the book"
                }
            );
        }
        Ok(())
    }

    fn submit_preload(&mut self, index: usize) {
        for _ in self.driver.get_client(index).get_backlog()..PRELOAD_BACKLOG {
            let Some(request) = self.tracker.lanes[index].source.take_preload() else {
                break;
            };
            self.submit_request(index, &request, self.tracker.control.clock.get_unix_ns());
        }
    }

    fn offer_load(&mut self) -> anyhow::Result<()> {
        let control = self.tracker.control;
        while control.start_ns.get().is_none() && !control.should_stop() {
            self.poll_driver(SLEEP_MAX)?;
        }
        let Some(&start_ns) = control.start_ns.get() else {
            return Ok(());
        };
        self.tracker.start_ns = Some(start_ns);
        self.tracker
            .lanes
            .iter_mut()
            .for_each(|lane| lane.next_request = lane.source.take_timed());
        for index in 0..self.tracker.lanes.len() {
            self.driver
                .get_client(index)
                .set_trace_rate(self.arguments.run.trace_one_in);
        }
        let initial_counts = self.count_transmissions();
        let result = self.follow_schedule(start_ns);
        let (counts, measurement) = (self.count_transmissions(), &mut self.tracker.measurement);
        measurement.transmission_count = counts.0 - initial_counts.0;
        measurement.envelope_count = counts.1 - initial_counts.1;
        if !self.tracker.unfinished.is_empty() {
            self.tracker.record_gap(control.clock.get_unix_ns());
        }
        result
    }

    fn follow_schedule(&mut self, start_ns: u64) -> anyhow::Result<()> {
        let control = self.tracker.control;
        let send_interval_ns = self.arguments.send_interval_us * 1000;
        while !control.should_stop() {
            let now_ns = control.clock.get_unix_ns();
            let lane_indexes = 0..self.tracker.lanes.len();
            let next_due_ns = lane_indexes
                .filter_map(|index| self.submit_due(index, start_ns, now_ns))
                .min();
            let sleep = match next_due_ns {
                Some(due_ns) => {
                    self.tracker.last_progress_ns = now_ns;
                    let wake_ns = if due_ns <= now_ns {
                        0
                    } else {
                        due_ns.max(now_ns + send_interval_ns)
                    };
                    Duration::from_nanos(wake_ns.saturating_sub(control.clock.get_unix_ns()))
                }
                None if self.tracker.unfinished.is_empty() || self.has_timed_out() => break,
                None => SLEEP_MAX,
            };
            self.poll_driver(sleep.min(SLEEP_MAX))?;
        }
        Ok(())
    }

    /// Submits the requests of one key that are due at `now_ns`, and returns the time of its next one.
    fn submit_due(&mut self, index: usize, start_ns: u64, now_ns: u64) -> Option<u64> {
        let mut count = 0;
        while let Some(request) = self.tracker.lanes[index].next_request {
            let due_ns = start_ns + request.time_ns;
            if due_ns > now_ns || count == SUBMISSIONS_PER_POLL_MAX {
                break;
            }
            count += 1;
            self.tracker
                .measurement
                .record_send(request.time_ns, now_ns - due_ns);
            self.submit_request(index, &request, due_ns);
            let lane = &mut self.tracker.lanes[index];
            lane.next_request = lane.source.take_timed();
        }
        if count > 0
            && self
                .tracker
                .control
                .sent_count
                .fetch_add(count as u64, Relaxed)
                == 0
        {
            self.tracker
                .control
                .last_completion_ns
                .fetch_max(now_ns, Relaxed);
        }
        let (next_request, end_ns) = (
            &mut self.tracker.lanes[index].next_request,
            self.tracker.control.end_ns.get(),
        );
        next_request
            .take_if(|request| end_ns.is_some_and(|end_ns| start_ns + request.time_ns > *end_ns));
        next_request.map(|request| start_ns + request.time_ns)
    }

    fn submit_request(&mut self, index: usize, request: &ScheduledRequest, scheduled_ns: u64) {
        // Equal times are moved 1 ns apart, so that the history shows the order of submission.
        let lane = &mut self.tracker.lanes[index];
        lane.last_sent_ns = scheduled_ns.max(lane.last_sent_ns + 1);
        let row = Row {
            session: request.session,
            client_order_id: request
                .operation
                .get_client_order_id()
                .unwrap_or_default()
                .0,
            sent_ns: lane.last_sent_ns,
            status: Status::Unanswered,
        };
        let token = self.tracker.unfinished.insert((index, row));
        if token >= self.scheduled_times_ns.len() {
            self.scheduled_times_ns.resize(token + 1, 0);
        }
        self.scheduled_times_ns[token] = scheduled_ns;
        self.operation_bytes.clear();
        codec::encode_into(&request.operation, &mut self.operation_bytes);
        let command = Command {
            operation: &self.operation_bytes,
            token: token as u64,
            options: RequestOptions::default(),
        };
        if self
            .driver
            .get_client(index)
            .submit(SessionId(request.session), command)
            .is_err()
        {
            self.tracker.finish_request(token, Status::Refused);
        }
    }

    fn poll_driver(&mut self, timeout: Duration) -> anyhow::Result<()> {
        let tracker = &mut self.tracker;
        let (initial_count, mut event_time_ns) = (tracker.unfinished.len(), None);
        self.driver.poll(timeout, |index, event| {
            // Each event gets its own reading, so that no completion is dated before its evidence arrived.
            let now_ns = tracker.control.clock.get_unix_ns();
            if event_time_ns.replace(now_ns).is_none() && matches!(event, Event::Completed(_)) {
                tracker.record_gap(now_ns);
            }
            tracker.handle_event(index, event, now_ns);
        })?;
        for (request, sent_at) in self.driver.iter_traces() {
            let queued_ns = tracker
                .control
                .clock
                .convert_instant(sent_at)
                .saturating_sub(self.scheduled_times_ns[request.token as usize]);
            let mut trace = request.trace.clone();
            trace.set_duration(Stage::ClientQueue, Duration::from_nanos(queued_ns));
            tracker.measurement.stages.record_trace(&trace);
        }
        if let Some(time_ns) = event_time_ns {
            tracker.last_progress_ns = time_ns;
            let control = tracker.control;
            let counter = if tracker.start_ns.is_some() {
                &control.completed_count
            } else {
                &control.preloaded_count
            };
            counter.fetch_add((initial_count - tracker.unfinished.len()) as u64, Relaxed);
        }
        tracker.error.take().map_or(Ok(()), Err)
    }

    fn has_timed_out(&self) -> bool {
        let idle_ns = self.tracker.control.clock.get_unix_ns() - self.tracker.last_progress_ns;
        idle_ns as f64 > self.arguments.run.timeout * 1e9
    }

    /// Returns the transmissions of requests and the envelopes so far.
    fn count_transmissions(&mut self) -> (u64, u64) {
        (0..self.tracker.lanes.len()).fold((0, 0), |sums, index| {
            let statistics = self.driver.get_client(index).get_statistics();
            (
                sums.0 + statistics.transmission_count,
                sums.1 + statistics.envelope_count,
            )
        })
    }
}

impl Tracker<'_> {
    fn handle_event(&mut self, index: usize, event: Event<'_>, now_ns: u64) {
        match event {
            Event::Completed(completion) => {
                let status = self.decode_status(completion.outcome, completion.path, now_ns);
                self.finish_request(completion.token as usize, status);
            }
            Event::Abandoned {
                token, was_sent, ..
            } => {
                self.finish_request(
                    token as usize,
                    if was_sent {
                        Status::Unanswered
                    } else {
                        Status::Refused
                    },
                );
            }
            Event::Opened { session, epoch, .. } => {
                self.lanes[index].source.set_epoch(session.0, epoch.0);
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

    fn finish_request(&mut self, token: usize, status: Status) {
        let (index, row) = self.unfinished.remove(token);
        let row = Row { status, ..row };
        if let Some(start_ns) = self.start_ns {
            self.measurement.record_row(&row, start_ns);
            if status == Status::Refused {
                self.measurement.refusals.record_nanoseconds(
                    self.control.clock.get_unix_ns().saturating_sub(row.sent_ns),
                );
            }
        }
        if let Some(recorder) = &mut self.lanes[index].recorder {
            recorder.record_row(row);
        }
    }

    /// Measures the time since the latest completion in any thread.
    fn record_gap(&mut self, now_ns: u64) {
        if self.start_ns.is_some() {
            self.measurement
                .record_gap(self.control.measure_gap(now_ns));
        }
    }
}
