//! Executes a large batch on two threads, with the results of serial execution (journal/execution-pipeline.md).
//!
//! A batch is *regular* if the session rules pass each of its `Action::Execute` requests to the state machine, and need
//! nothing else from it. The calling thread assumes that, and executes all operations without the session rules. The
//! session thread follows it with an ordinary [`Engine`], whose state machine only returns those results. If that
//! engine does not take every one of them, the batch is rolled back and executed serially.

use std::collections::VecDeque;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{io, mem, thread};

use super::clients::ClientRegistry;
use super::encoding::decode_request;
use super::execution::{EMPTY_REQUEST, GROUP_SIZE};
use super::result_channel::{ResultReader, ResultWriter, create_result_channel, poll_receiver};
use super::{Approvals, Engine, Execution, State};
use kestrel_protocol::batch::{Batch, BatchKind, HistoryPoint};
use kestrel_protocol::ids::{ClientId, Position, ReplicaId, SessionId};
use kestrel_protocol::request::{Action, OPERATION_BYTES_MAX};
use kestrel_protocol::state_machine::{
    Authority, BatchContext, Context, EventSink, FREE_WORK_UNITS, Mode, NoEvents, STALL_WORK_UNITS,
    StateMachine, WorkClass,
};

/// About 1,200 requests: more than a batch of the reference load, and less than one that the primary closes for its size.
pub const PIPELINED_BYTES_MIN: usize = 48 << 10;
/// After a rollback, at least and at most this many large batches execute serially. So a client that causes
/// irregular batches reduces the rate to about that of serial execution, and no further.
const BACKOFF_BATCH_COUNT_MIN: u32 = 4;
const BACKOFF_BATCH_COUNT_MAX: u32 = 128;
/// The first stage does not know whom the session rules throttle, so it gives up after this much costly work, and before
/// a stalling operation.
const COSTLY_WORK_UNITS_MAX: u64 = 2 * STALL_WORK_UNITS;
/// It covers the batches of [`PIPELINED_BYTES_MIN`] that can wait for the ledger.
const REGULAR_BATCH_COUNT_MAX: usize = 4096;

/// The latest batches that the speculative engine has found regular. The final engine cannot roll back, so it uses its
/// pipeline only for these. A point covers the whole history, so an entry stays true after a rollback.
#[derive(Clone, Default)]
pub struct RegularBatches(Arc<Mutex<VecDeque<HistoryPoint>>>);

impl RegularBatches {
    fn lock_points(&self) -> MutexGuard<'_, VecDeque<HistoryPoint>> {
        self.0.lock().expect("no holder of the lock panics")
    }

    /// `point` must be that of a regular batch. A final engine panics at any other.
    pub fn add_point(&self, point: HistoryPoint) {
        let mut points = self.lock_points();
        points.truncate(REGULAR_BATCH_COUNT_MAX - 1);
        points.push_front(point);
    }

    pub fn contains_point(&self, point: HistoryPoint) -> bool {
        self.lock_points().contains(&point)
    }
}

type SessionEngine<S> = Box<Engine<ResultReader<S>>>;

/// The second thread of one engine. The thread ends when this is dropped.
pub struct ExecutionPipeline<S> {
    /// It is created for the first large batch, and holds the caller's sessions only during a batch.
    session_stage: Option<(SessionEngine<S>, ResultWriter)>,
    jobs: Sender<(SessionEngine<S>, Arc<Batch>)>,
    completions: Receiver<(SessionEngine<S>, Execution)>,
    regular_batches: RegularBatches,
    request_bytes_min: usize,
    backoff_batch_count: u32,
    remaining_serial_count: u32,
}

impl<S: StateMachine> ExecutionPipeline<S> {
    /// Starts the session thread. Batches with less than `request_bytes_min` will execute serially.
    pub fn start(
        thread_name: &str,
        regular_batches: RegularBatches,
        request_bytes_min: usize,
    ) -> io::Result<Self> {
        let (jobs, job_receiver) = mpsc::channel::<(SessionEngine<S>, Arc<Batch>)>();
        let (completion_sender, completions) = mpsc::channel();
        thread::Builder::new()
            .name(thread_name.into())
            .spawn(move || {
                for (mut engine, batch) in job_receiver {
                    let execution = engine.execute(&batch, &mut NoEvents);
                    _ = completion_sender.send((engine, execution));
                }
            })?;

        Ok(Self {
            session_stage: None,
            jobs,
            completions,
            regular_batches,
            request_bytes_min,
            backoff_batch_count: 0,
            remaining_serial_count: 0,
        })
    }

    /// Has the effect of [`Engine::execute`].
    pub fn execute_batch<E: EventSink>(
        &mut self,
        engine: &mut Engine<S>,
        batch: &Arc<Batch>,
        events: &mut E,
    ) -> Execution {
        if !self.should_use_threads(engine, batch, E::IS_ENABLED) {
            return engine.execute(batch, events);
        }

        events.begin_batch(batch.get_sequence());
        if let Some(execution) = self.execute_stages(engine, batch, events) {
            events.end_batch(batch.timestamp, execution.is_checkpoint);
            if engine.mode == Mode::Speculative {
                self.regular_batches.add_point(batch.get_point());
            }
            self.backoff_batch_count = self.backoff_batch_count.saturating_sub(1);
            return execution;
        }

        self.backoff_batch_count =
            BACKOFF_BATCH_COUNT_MAX.min(2 * self.backoff_batch_count + BACKOFF_BATCH_COUNT_MIN);
        self.remaining_serial_count = self.backoff_batch_count;
        engine.roll_back(batch.parent.sequence);
        engine.execute(batch, events)
    }

    fn should_use_threads(&mut self, engine: &Engine<S>, batch: &Batch, has_events: bool) -> bool {
        let configuration = &engine.state.configuration;
        let body_lengths = batch
            .envelopes
            .iter()
            .map(|envelope| envelope.get_body().len());
        if body_lengths.sum::<usize>() < self.request_bytes_min
            || configuration.has_initial_rules()
            || batch.kind != BatchKind::Requests(configuration.rules_version)
            || batch.parent != engine.get_point()
        {
            return false;
        }

        match engine.mode {
            Mode::Final => self.regular_batches.contains_point(batch.get_point()),
            Mode::Speculative if self.remaining_serial_count > 0 => {
                self.remaining_serial_count -= 1;
                false
            }
            // A rollback cannot withdraw events, and discards what the state machine has cached about its pending work.
            Mode::Speculative => !has_events && !engine.state.state_machine.has_pending_work(),
        }
    }

    /// Returns `None` if `batch` is irregular. The engine's state is then wrong until it has been rolled back.
    fn execute_stages(
        &mut self,
        engine: &mut Engine<S>,
        batch: &Arc<Batch>,
        events: &mut impl EventSink,
    ) -> Option<Execution> {
        let clients = &engine.state.clients;
        let find_firm = |id| Some(clients[clients.find_index(id)?].registration.firm);
        let firms = Vec::from_iter(
            batch
                .envelopes
                .iter()
                .map(|envelope| find_firm(envelope.get_client())),
        );
        let context = engine.state.create_batch_context(batch.timestamp);

        let stage = self.session_stage.take();
        let (mut session_engine, mut results) =
            stage.unwrap_or_else(|| create_session_stage(engine));
        swap_sessions(engine, &mut session_engine);
        let undo_mark = engine.state.state_machine.get_undo_mark();
        session_engine.state.state_machine.reset_stream(undo_mark);
        let job = (session_engine, Arc::clone(batch));
        self.jobs.send(job).expect("the session thread is running");

        let mut stage = OperationStage {
            state_machine: &mut engine.state.state_machine,
            context,
            results: &mut results,
            events,
            is_known_regular: engine.mode == Mode::Final,
            costly_work_units: 0,
            calls: Vec::with_capacity(GROUP_SIZE),
            operations: std::array::from_fn(|_| S::Prepared::default()),
        };
        let end_position = stage.execute_operations(batch, &firms);
        results.end_stream();

        let completion = poll_receiver(&self.completions).or_else(|| self.completions.recv().ok());
        let (mut session_engine, mut execution) =
            completion.expect("the session thread is running");
        swap_sessions(engine, &mut session_engine);
        let has_answered_all_calls = session_engine.state.state_machine.finish_stream();
        self.session_stage = Some((session_engine, results));

        execution.has_pending_work = engine.state.state_machine.has_pending_work();
        let is_regular = has_answered_all_calls && end_position == Some(engine.get_next_position());
        is_regular.then_some(execution)
    }
}

fn create_session_stage<S: StateMachine>(engine: &Engine<S>) -> (SessionEngine<S>, ResultWriter) {
    let (writer, reader) = create_result_channel();
    let firm_count = engine.cluster.get_replica_count();
    let state = State {
        configuration: engine.state.configuration.clone(),
        counters: engine.state.counters,
        clients: ClientRegistry::new(firm_count),
        sessions: Default::default(),
        approvals: Approvals::new(firm_count),
        work_shares: Default::default(),
        state_machine: reader,
    };
    let session_engine = Engine::from_state(Arc::clone(&engine.cluster), state, engine.mode);
    (Box::new(session_engine), writer)
}

/// Exchanges everything but the state machines. The patterns name every field, so that a new one cannot be omitted.
fn swap_sessions<S>(engine: &mut Engine<S>, other: &mut Engine<ResultReader<S>>) {
    let Engine {
        cluster,
        mode,
        state,
        undo,
        reply_writer,
    } = engine;
    mem::swap(cluster, &mut other.cluster);
    mem::swap(mode, &mut other.mode);
    mem::swap(undo, &mut other.undo);
    mem::swap(reply_writer, &mut other.reply_writer);

    let State {
        configuration,
        counters,
        clients,
        sessions,
        approvals,
        work_shares,
        state_machine: _,
    } = state;
    mem::swap(configuration, &mut other.state.configuration);
    mem::swap(counters, &mut other.state.counters);
    mem::swap(clients, &mut other.state.clients);
    mem::swap(sessions, &mut other.state.sessions);
    mem::swap(approvals, &mut other.state.approvals);
    mem::swap(work_shares, &mut other.state.work_shares);
}

/// Executes the operations of one batch without the session rules.
struct OperationStage<'a, S: StateMachine, E> {
    state_machine: &'a mut S,
    /// Its position advances with each operation.
    context: BatchContext,
    results: &'a mut ResultWriter,
    events: &'a mut E,
    /// Then no request is throttled, whatever its class.
    is_known_regular: bool,
    costly_work_units: u64,
    /// The origin and the bytes of each of the current group's `operations`.
    calls: Vec<(ClientId, ReplicaId, SessionId, &'a [u8])>,
    operations: [S::Prepared; GROUP_SIZE],
}

impl<'a, S: StateMachine, E: EventSink> OperationStage<'a, S, E> {
    /// Returns the position after the last operation, or `None` at a request that makes `batch` irregular. `firms`
    /// has the firm of each envelope's client.
    fn execute_operations(
        &mut self,
        batch: &'a Batch,
        firms: &[Option<ReplicaId>],
    ) -> Option<Position> {
        self.state_machine.begin_batch(&self.context, self.events);

        let mut request = EMPTY_REQUEST;
        let mut later_bytes: usize = batch
            .envelopes
            .iter()
            .map(|envelope| envelope.get_body().len())
            .sum();
        for (envelope, firm) in batch.envelopes.iter().zip(firms) {
            let (client, mut remainder) = (envelope.get_client(), &envelope.get_body()[..]);
            later_bytes -= remainder.len();

            while let Some((_, rest)) =
                decode_request(remainder, self.context.rules_version, &mut request)
            {
                remainder = rest;
                let operation = match request.action {
                    Action::Execute(operation) => operation,
                    Action::Administer(_) => return None,
                    _ => continue,
                };
                if operation.len() > OPERATION_BYTES_MAX {
                    return None;
                }

                S::prepare(
                    client,
                    request.session.id,
                    operation,
                    &mut self.operations[self.calls.len()],
                );
                self.calls
                    .push((client, (*firm)?, request.session.id, operation));
                if self.calls.len() == GROUP_SIZE {
                    self.execute_group(later_bytes + remainder.len())?;
                }
            }
        }
        self.execute_group(0)?;
        Some(self.context.position)
    }

    fn execute_group(&mut self, remaining_request_bytes: usize) -> Option<()> {
        let operations = &self.operations[..self.calls.len()];
        self.state_machine.prefetch(operations);

        let mut chunk = self.results.take_chunk();
        for ((client, firm, session, operation), prepared) in self.calls.drain(..).zip(operations) {
            let context = Context {
                client,
                firm,
                session,
                authority: Authority::Client,
                position: self.context.position,
                timestamp: self.context.timestamp,
                rules_version: self.context.rules_version,
            };
            let class = if self.is_known_regular {
                WorkClass::Ordinary
            } else {
                (self.state_machine).classify_prepared(&context, operation, prepared)
            };
            if class == WorkClass::Stalling {
                return None;
            }

            self.context.position = context.position.next();
            self.state_machine.execute_prepared(
                &context,
                operation,
                prepared,
                &mut chunk.bytes,
                self.events,
            );
            let work_units = self.state_machine.get_work_units();
            chunk.end_result(class, work_units);

            if work_units > FREE_WORK_UNITS {
                self.costly_work_units += work_units;
                if self.costly_work_units > COSTLY_WORK_UNITS_MAX {
                    return None;
                }
            }
        }
        self.results.send_chunk(chunk, remaining_request_bytes);
        Some(())
    }
}
