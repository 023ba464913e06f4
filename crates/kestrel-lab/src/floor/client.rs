//! The floor's load: open loop, timed from the scheduled send, and reported as `bench` does.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anyhow::Context;
use kestrel_config::Address;
use kestrel_protocol::trace::{Stage, Trace};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;

use super::arguments::{LoadArguments, Replies};
use super::connection::EventLoop;
use super::threads::ThreadGroup;
use super::upstream::{FrameWriter, ReplyReader, connect_source};
use super::wire::{FRAME_REQUESTS_MAX, Settings};
use crate::bench::{Control, Measurement, RunOutcome, START_DELAY_NS, join_thread, spawn_thread};

/// Where the clients connect.
#[derive(Clone, Copy)]
pub enum Route<'a> {
    Direct(&'a [Address]),
    Relayed(&'a [Address]),
}

impl<'a> Route<'a> {
    fn get_addresses(self, client_index: u32) -> &'a [Address] {
        match self {
            Self::Direct(replicas) => replicas,
            Self::Relayed(relays) => {
                std::slice::from_ref(&relays[client_index as usize % relays.len()])
            }
        }
    }
}

/// Unix nanoseconds.
#[derive(Clone, Copy)]
struct Schedule {
    warmup_start_ns: u64,
    start_ns: u64,
    end_ns: u64,
}

/// The requests of one client that are sent and not complete.
#[derive(Default)]
struct InFlight {
    scheduled_times_ns: VecDeque<u64>,
    /// The send time and the request count of each frame.
    frames: VecDeque<(u64, u32)>,
}

struct Client {
    writer: FrameWriter,
    reader: ReplyReader,
    next_scheduled_ns: u64,
    in_flight: InFlight,
}

/// Turns completed frames into a measurement.
struct Recorder<'a> {
    control: &'a Control,
    arguments: &'a LoadArguments,
    /// The stage that takes the part of a round trip that no server has measured.
    remainder_stage: Stage,
    start_ns: u64,
    completed_frame_count: u64,
    last_progress_ns: u64,
    measurement: Measurement,
}

/// One load thread.
struct Worker<'a> {
    clients: Vec<Client>,
    connections_per_client: usize,
    /// The time of each client's next write, and its index.
    send_times: BinaryHeap<Reverse<(u64, usize)>>,
    end_ns: u64,
    sent_frame_count: u64,
    random: SmallRng,
    buffer: Vec<u8>,
    recorder: Recorder<'a>,
}

/// Connects this shard's clients, and makes one run.
pub fn run_clients(
    arguments: &LoadArguments,
    route: Route<'_>,
    group: &ThreadGroup,
) -> anyhow::Result<RunOutcome> {
    let groups = connect_clients(arguments, route, group)?;
    let schedule = create_schedule(arguments, group.control);
    let outcomes = thread::scope(|scope| {
        let spawn_worker = |clients| {
            let worker = Worker::new(clients, arguments, route, schedule, group.control);
            spawn_thread(scope, "floor-load", move || {
                group.pin_thread();
                worker.run()
            })
        };
        let threads: Vec<_> = groups.into_iter().map(spawn_worker).collect();
        threads.into_iter().map(join_thread).collect()
    });
    Ok(RunOutcome::from_threads(
        &arguments.run,
        schedule.start_ns,
        outcomes,
    ))
}

/// Returns the clients of each load thread.
fn connect_clients(
    arguments: &LoadArguments,
    route: Route<'_>,
    group: &ThreadGroup,
) -> anyhow::Result<Vec<Vec<Client>>> {
    let indexes = arguments.run.list_shard_clients(arguments.clients)?;
    let thread_count = arguments.run.get_thread_count().min(indexes.len());
    let connect_client = |index: &u32| {
        let addresses = route.get_addresses(*index);
        let (writer, reader) = connect_source(addresses, group.connect_deadline, group.control)?;
        Ok(Client {
            writer,
            reader,
            next_scheduled_ns: 0,
            in_flight: InFlight::default(),
        })
    };
    thread::scope(|scope| {
        let spawn_connector = |offset| {
            let own_indexes = indexes.iter().skip(offset).step_by(thread_count);
            group.spawn_thread(scope, "floor-connect", move || {
                own_indexes.map(connect_client).collect()
            })
        };
        let threads: Vec<_> = (0..thread_count).map(spawn_connector).collect();
        threads.into_iter().map(join_thread).collect()
    })
}

fn create_schedule(arguments: &LoadArguments, control: &Control) -> Schedule {
    let ready_ns = control.clock.get_unix_ns() + START_DELAY_NS;
    let warmup_ns = arguments.warmup_ms * 1_000_000;
    let start_ns = arguments.run.get_start_ns().unwrap_or(ready_ns + warmup_ns);
    if start_ns < ready_ns {
        let delay = Duration::from_nanos(ready_ns - start_ns);
        eprintln!("warning: the clients were connected {delay:.1?} after --start-at");
    }
    Schedule {
        warmup_start_ns: ready_ns.clamp(start_ns.saturating_sub(warmup_ns), start_ns),
        start_ns,
        end_ns: start_ns + (arguments.seconds * 1e9) as u64,
    }
}

impl<'a> Worker<'a> {
    fn new(
        clients: Vec<Client>,
        arguments: &'a LoadArguments,
        route: Route<'_>,
        schedule: Schedule,
        control: &'a Control,
    ) -> Self {
        let recorder = Recorder {
            control,
            arguments,
            remainder_stage: match route {
                Route::Direct(_) => Stage::Network,
                Route::Relayed(_) => Stage::RelayNetwork,
            },
            start_ns: schedule.start_ns,
            completed_frame_count: 0,
            last_progress_ns: 0,
            measurement: Measurement::new(&arguments.run, false),
        };
        let mut worker = Self {
            clients,
            connections_per_client: route.get_addresses(0).len(),
            send_times: BinaryHeap::new(),
            end_ns: schedule.end_ns,
            sent_frame_count: 0,
            random: SmallRng::from_entropy(),
            buffer: Vec::new(),
            recorder,
        };
        for index in 0..worker.clients.len() {
            worker.clients[index].next_scheduled_ns =
                schedule.warmup_start_ns + worker.draw_gap_ns();
            worker.schedule_send(index, 0);
        }
        worker
    }

    /// Returns the measurement, also after a failure.
    fn run(mut self) -> (Measurement, anyhow::Result<()>) {
        let result = self
            .follow_schedule()
            .context("a connection to a replica or relay failed");
        let Recorder {
            control,
            mut measurement,
            ..
        } = self.recorder;
        control.has_failed.fetch_or(result.is_err(), Relaxed);
        measurement.transmission_count = measurement.sent_count;
        measurement.unanswered_count = measurement.sent_count - measurement.latencies.0.len();
        if measurement.unanswered_count > 0 {
            measurement.record_gap(control.measure_gap(control.clock.get_unix_ns()));
        }
        (measurement, result)
    }

    fn follow_schedule(&mut self) -> io::Result<()> {
        let control = self.recorder.control;
        let arguments = self.recorder.arguments;
        let mut event_loop = EventLoop::new()?;
        for (index, client) in self.clients.iter().enumerate() {
            let first_token = index * self.connections_per_client;
            client
                .reader
                .register_connections(&event_loop, first_token)?;
        }

        while !control.should_stop() {
            let now_ns = control.clock.get_unix_ns();
            while let Some(&Reverse((send_ns, index))) = self.send_times.peek()
                && send_ns <= now_ns
            {
                self.send_times.pop();
                self.send_frame(index)?;
            }

            let next_send_ns = self.send_times.peek().map(|Reverse((send_ns, _))| *send_ns);
            let is_complete = self.recorder.completed_frame_count == self.sent_frame_count;
            let idle_ns = now_ns.saturating_sub(self.recorder.last_progress_ns);
            if next_send_ns.is_none()
                && (is_complete || idle_ns as f64 > arguments.run.timeout * 1e9)
            {
                break;
            }

            let deadline = next_send_ns.map(|send_ns| control.clock.convert_unix_ns(send_ns));
            event_loop.poll(deadline, |token, readiness| {
                let client = &mut self.clients[token / self.connections_per_client];
                let index = token % self.connections_per_client;
                client
                    .reader
                    .read_replies(index, readiness, arguments.replies, |trace| {
                        self.recorder.complete_frame(&mut client.in_flight, trace)
                    })
            })?;
        }
        Ok(())
    }

    fn draw_gap_ns(&mut self) -> u64 {
        let arguments = self.recorder.arguments;
        let mean_ns = 1e9 * f64::from(arguments.clients) / arguments.rate;
        let gap_ns = self.random.sample::<f64, _>(Exp1) * mean_ns;
        (gap_ns.round() as u64).min(self.end_ns)
    }

    fn schedule_send(&mut self, index: usize, earliest_ns: u64) {
        let scheduled_ns = self.clients[index].next_scheduled_ns;
        if scheduled_ns < self.end_ns {
            self.send_times
                .push(Reverse((scheduled_ns.max(earliest_ns), index)));
        }
    }

    /// Sends the due requests of client `index`, of which it has at least one.
    fn send_frame(&mut self, index: usize) -> io::Result<()> {
        let arguments = self.recorder.arguments;
        let now_ns = self.recorder.control.clock.get_unix_ns();
        let mut request_count = 0;
        while self.clients[index].next_scheduled_ns < self.end_ns.min(now_ns + 1)
            && request_count < FRAME_REQUESTS_MAX
        {
            let gap_ns = self.draw_gap_ns();
            let client = &mut self.clients[index];
            let scheduled_ns = client.next_scheduled_ns;
            client.next_scheduled_ns += gap_ns;
            client.in_flight.scheduled_times_ns.push_back(scheduled_ns);
            request_count += 1;
            if let Some(time_ns) = scheduled_ns.checked_sub(self.recorder.start_ns) {
                self.recorder
                    .measurement
                    .record_send(time_ns, now_ns - scheduled_ns);
            }
        }
        self.recorder.measurement.envelope_count += u64::from(now_ns >= self.recorder.start_ns);
        self.recorder.last_progress_ns = now_ns;
        self.sent_frame_count += 1;

        let interval_ns = if request_count < FRAME_REQUESTS_MAX {
            u64::from(arguments.send_interval_us) * 1000
        } else {
            0
        };
        self.schedule_send(index, now_ns + interval_ns);

        let settings = Settings {
            replies: arguments.replies,
            relay_interval_us: arguments.relay_interval_us,
            batch_interval_us: arguments.batch_interval_us,
        };
        let client = &mut self.clients[index];
        client.in_flight.frames.push_back((now_ns, request_count));
        client
            .writer
            .write_frame(request_count, settings, &mut self.buffer)
    }
}

impl Recorder<'_> {
    /// Completes the oldest frame of `in_flight`, whose last necessary reply had the stages of `trace`.
    fn complete_frame(&mut self, in_flight: &mut InFlight, mut trace: Trace) -> io::Result<()> {
        let now_ns = self.control.clock.get_unix_ns();
        let frame = in_flight.frames.pop_front();
        let (sent_ns, request_count) =
            frame.ok_or_else(|| io::Error::other("a reply has no frame"))?;
        self.last_progress_ns = now_ns;
        self.completed_frame_count += 1;
        if now_ns >= self.start_ns {
            self.measurement
                .record_gap(self.control.measure_gap(now_ns));
        }

        let is_traced = self
            .completed_frame_count
            .is_multiple_of(self.arguments.run.trace_one_in.into());
        trace.set_remainder(self.remainder_stage, Duration::from_nanos(now_ns - sent_ns));
        let scheduled_times_ns = in_flight.scheduled_times_ns.drain(..request_count as usize);
        for scheduled_ns in scheduled_times_ns.filter(|time_ns| *time_ns >= self.start_ns) {
            self.measurement
                .record_completion(scheduled_ns - self.start_ns, now_ns - self.start_ns);
            self.measurement.fast_count += u64::from(self.arguments.replies == Replies::All);
            if is_traced {
                trace.set_duration(
                    Stage::ClientQueue,
                    Duration::from_nanos(sent_ns - scheduled_ns),
                );
                self.measurement.stages.record_trace(&trace);
            }
        }
        Ok(())
    }
}
