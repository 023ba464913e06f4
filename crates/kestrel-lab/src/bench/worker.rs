//! One load thread: it opens its sessions, preloads the book, follows the schedule and waits for the last answers.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::ensure;
use kestrel_client::{Driver, Topic};
use kestrel_protocol::client::{Acknowledgement, Command, Event, RequestOptions};
use kestrel_protocol::codec;
use kestrel_protocol::ids::SessionId;
use kestrel_protocol::trace::Stage;

use super::streams::Follower;
use super::tracker::Tracker;
use super::{BenchArguments, Control, SLEEP_MAX, ThreadOutcome};
use crate::history::{HistoryWriter, Status};
use crate::workload::ScheduledRequest;

/// Requests of one key between two polls, so that a thread that is behind its schedule still reads replies.
const SUBMISSIONS_PER_POLL_MAX: usize = 4096;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Worker<'a> {
    arguments: &'a BenchArguments,
    control: &'a Control,
    driver: Driver,
    tracker: Tracker<'a>,
    follower: Follower<'a>,
    /// Unfinished preload requests per key.
    preload_backlog: usize,
    /// The time of each lane's next request, from the start, and the lane's index.
    schedule: BinaryHeap<Reverse<(u64, usize)>>,
    due_lanes: Vec<usize>,
    last_progress_ns: u64,
    operation_bytes: Vec<u8>,
    /// Indexed by token. An entry outlives its request, whose trace follows its completion.
    scheduled_times_ns: Vec<u64>,
}

impl<'a> Worker<'a> {
    /// The lanes of `tracker` are in the order of the driver's clients.
    pub fn new(
        arguments: &'a BenchArguments,
        control: &'a Control,
        driver: Driver,
        tracker: Tracker<'a>,
        preload_backlog: usize,
    ) -> Self {
        Self {
            arguments,
            control,
            driver,
            tracker,
            follower: Follower::new(control, arguments.run.timeout),
            preload_backlog,
            schedule: BinaryHeap::new(),
            due_lanes: Vec::new(),
            last_progress_ns: 0,
            operation_bytes: Vec::new(),
            scheduled_times_ns: Vec::new(),
        }
    }

    pub fn set_history(&mut self, history: &HistoryWriter) {
        self.tracker.set_history(history);
    }

    pub fn run(mut self) -> ThreadOutcome {
        // SAFETY: the call takes only integers, and changes the timer slack of this thread from its default of 50 us.
        unsafe { libc::prctl(libc::PR_SET_TIMERSLACK, 1000 as libc::c_ulong) };
        let result = self.prepare_load().and_then(|()| self.offer_load());
        let is_complete = self.tracker.count_unfinished() == 0;
        self.tracker.abandon_requests();
        self.control.finished_thread_count.fetch_add(1, Relaxed);

        let result = result.and_then(|()| self.follower.finish_streams(&mut self.driver));
        self.control.has_failed.fetch_or(result.is_err(), Relaxed);
        if is_complete && result.is_ok() {
            self.driver.close(CLOSE_TIMEOUT);
        }
        ThreadOutcome {
            measurement: self.tracker.measurement,
            expected_events: self.tracker.expected_events.unwrap_or_default(),
            streams: self.follower.into_logs(),
            result,
        }
    }

    /// Opens the sessions, sends the preload, and subscribes.
    fn prepare_load(&mut self) -> anyhow::Result<()> {
        let lane_indexes = 0..self.tracker.lanes.len();
        for index in lane_indexes.clone() {
            let client = self.driver.get_client(index);
            for session in self.tracker.lanes[index].source.list_sessions() {
                client.open_session(SessionId(session), Acknowledgement::OnDelivery);
                self.tracker.unopened_count += 1;
            }
        }

        self.last_progress_ns = self.control.clock.get_unix_ns();
        while !self.control.should_stop() {
            let activity = if self.tracker.unopened_count > 0 {
                "opening the sessions"
            } else {
                lane_indexes
                    .clone()
                    .for_each(|index| self.submit_preload(index));
                if self.tracker.count_unfinished() == 0 {
                    break;
                }
                "preloading the book"
            };
            self.poll_driver(SLEEP_MAX)?;
            ensure!(
                !self.has_timed_out(),
                "no answer for {} s (--timeout) while {activity}; check the cluster with `kestrel status`",
                self.arguments.run.timeout,
            );
        }

        if self.arguments.subscribers.is_some() {
            self.follower
                .start_streams(&mut self.driver, lane_indexes.len(), &[Topic::Private])?;
        }
        self.control.ready_thread_count.fetch_add(1, Relaxed);
        Ok(())
    }

    fn submit_preload(&mut self, index: usize) {
        if self.tracker.lanes[index].source.count_preload() == 0 {
            return;
        }
        for _ in self.driver.get_client(index).get_backlog()..self.preload_backlog {
            let Some(request) = self.tracker.lanes[index].source.take_preload() else {
                break;
            };
            self.submit_request(index, &request, self.control.clock.get_unix_ns());
        }
    }

    fn offer_load(&mut self) -> anyhow::Result<()> {
        let control = self.control;
        while control.start_ns.get().is_none() && !control.should_stop() {
            self.poll_driver(SLEEP_MAX)?;
        }
        let Some(&start_ns) = control.start_ns.get() else {
            return Ok(());
        };
        self.tracker.start_ns = Some(start_ns);
        for index in 0..self.tracker.lanes.len() {
            let lane = &mut self.tracker.lanes[index];
            lane.next_request = lane.source.take_timed();
            self.schedule_lane(index);
            self.driver
                .get_client(index)
                .set_trace_rate(self.arguments.run.trace_one_in);
        }

        let (initial_transmission_count, initial_envelope_count) = self.count_transmissions();
        let result = self.follow_schedule(start_ns);
        let (transmission_count, envelope_count) = self.count_transmissions();
        self.tracker.measurement.transmission_count =
            transmission_count - initial_transmission_count;
        self.tracker.measurement.envelope_count = envelope_count - initial_envelope_count;
        if self.tracker.count_unfinished() > 0 {
            self.tracker.record_gap(control.clock.get_unix_ns());
        }
        result
    }

    fn schedule_lane(&mut self, index: usize) {
        if let Some(request) = &self.tracker.lanes[index].next_request {
            self.schedule.push(Reverse((request.time_ns, index)));
        }
    }

    fn follow_schedule(&mut self, start_ns: u64) -> anyhow::Result<()> {
        let clock = self.control.clock;
        let send_interval_ns = self.arguments.send_interval_us * 1000;
        let mut last_scheduled_ns = start_ns;
        while !self.control.should_stop() {
            let now_ns = clock.get_unix_ns();
            let end_ns = self.control.end_ns.get().copied().unwrap_or(u64::MAX);
            self.submit_due(start_ns, now_ns, now_ns.min(end_ns));

            let next_due_ns = self
                .schedule
                .peek()
                .map(|Reverse((time_ns, _))| start_ns + time_ns);
            let sleep = match next_due_ns.filter(|due_ns| *due_ns <= end_ns) {
                Some(due_ns) => {
                    self.last_progress_ns = now_ns;
                    last_scheduled_ns = now_ns;
                    let wake_ns = if due_ns <= now_ns {
                        0
                    } else {
                        due_ns.max(now_ns + send_interval_ns)
                    };
                    Duration::from_nanos(wake_ns.saturating_sub(clock.get_unix_ns()))
                }
                None if self.tracker.count_unfinished() == 0 || self.has_timed_out() => break,
                // The backlog of a throttled flood would make progress for hours.
                None if self.tracker.measurement.is_flooding
                    && now_ns.saturating_sub(last_scheduled_ns) as f64
                        > self.arguments.run.timeout * 1e9 =>
                {
                    break;
                }
                None => SLEEP_MAX,
            };
            self.poll_driver(sleep.min(SLEEP_MAX))?;
        }
        Ok(())
    }

    /// Submits the requests that are scheduled up to `due_ns`. It costs time only for the lanes that have one.
    fn submit_due(&mut self, start_ns: u64, now_ns: u64, due_ns: u64) {
        while let Some(&Reverse((time_ns, index))) = self.schedule.peek()
            && start_ns + time_ns <= due_ns
        {
            self.schedule.pop();
            self.due_lanes.push(index);
        }

        let initial_count = self.tracker.measurement.sent_count;
        while let Some(index) = self.due_lanes.pop() {
            for _ in 0..SUBMISSIONS_PER_POLL_MAX {
                let next_request = &mut self.tracker.lanes[index].next_request;
                let Some(request) =
                    next_request.take_if(|request| start_ns + request.time_ns <= due_ns)
                else {
                    break;
                };
                let scheduled_ns = start_ns + request.time_ns;
                self.tracker
                    .measurement
                    .record_send(request.time_ns, now_ns - scheduled_ns);
                self.submit_request(index, &request, scheduled_ns);
                let lane = &mut self.tracker.lanes[index];
                lane.next_request = lane.source.take_timed();
            }
            self.schedule_lane(index);
        }

        // The first gap counts from the first request of any thread.
        let count = self.tracker.measurement.sent_count - initial_count;
        if count > 0 && self.control.sent_count.fetch_add(count, Relaxed) == 0 {
            self.control.last_completion_ns.fetch_max(now_ns, Relaxed);
        }
    }

    fn submit_request(&mut self, index: usize, request: &ScheduledRequest, scheduled_ns: u64) {
        let token = self.tracker.begin_request(index, request, scheduled_ns);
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
        let client = self.driver.get_client(index);
        if client.submit(SessionId(request.session), command).is_err() {
            self.tracker.finish_request(token, Status::Refused);
            self.tracker.lanes[index].source.handle_refusal(request);
        }
    }

    fn poll_driver(&mut self, timeout: Duration) -> anyhow::Result<()> {
        let control = self.control;
        let tracker = &mut self.tracker;
        let initial_count = tracker.count_unfinished();
        let mut has_completion = false;
        self.follower
            .poll_driver(&mut self.driver, timeout, |index, event| {
                // Each event gets its own reading, so that no completion is dated before its evidence arrived.
                let now_ns = control.clock.get_unix_ns();
                self.last_progress_ns = now_ns;
                if !has_completion && matches!(event, Event::Completed(_)) {
                    has_completion = true;
                    tracker.record_gap(now_ns);
                }
                tracker.handle_event(index, event, now_ns);
            })?;

        for (request, sent_at) in self.driver.iter_traces() {
            let scheduled_ns = self.scheduled_times_ns[request.token as usize];
            let queued_ns = control
                .clock
                .convert_instant(sent_at)
                .saturating_sub(scheduled_ns);
            let mut trace = request.trace.clone();
            trace.set_duration(Stage::ClientQueue, Duration::from_nanos(queued_ns));
            tracker.measurement.stages.record_trace(&trace);
        }
        if has_completion {
            let counter = match tracker.start_ns {
                Some(_) => &control.completed_count,
                None => &control.preloaded_count,
            };
            counter.fetch_add((initial_count - tracker.count_unfinished()) as u64, Relaxed);
        }
        tracker.error.take().map_or(Ok(()), Err)
    }

    fn has_timed_out(&self) -> bool {
        let idle_start_ns = self
            .last_progress_ns
            .max(self.control.outage_end_ns.load(Relaxed));
        let idle_ns = self
            .control
            .clock
            .get_unix_ns()
            .saturating_sub(idle_start_ns);
        idle_ns as f64 > self.arguments.run.timeout * 1e9
    }

    /// Returns the transmissions of requests and the envelopes so far.
    fn count_transmissions(&mut self) -> (u64, u64) {
        (0..self.tracker.lanes.len()).fold((0, 0), |(transmission_count, envelope_count), index| {
            let statistics = self.driver.get_client(index).get_statistics();
            (
                transmission_count + statistics.transmission_count,
                envelope_count + statistics.envelope_count,
            )
        })
    }
}
