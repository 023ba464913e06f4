//! The loop over a batch's requests, in groups whose cache misses overlap.

use kestrel_memory::prefetch_value;

use super::clients::{ClientIndex, ClientState};
use super::encoding::{decode_request, encode_executed};
use super::reply::ReplyWriter;
use super::sessions::SessionHint;
use super::undo::{Change, UndoLog};
use super::work::BatchWork;
use super::{AdminResult, Applied, ClientProfile, Engine, Execution, RequestOutcome, State};
use kestrel_protocol::batch::{Batch, BatchKind};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;

use kestrel_protocol::ids::{ClientId, Epoch, RequestNumber, SessionId};
use kestrel_protocol::message::consensus::compute_results_digest;
use kestrel_protocol::request::{Action, Outcome, RESULT_BYTES_MAX, Request};
use kestrel_protocol::session_key::SessionSpace;
use kestrel_protocol::state_machine::{Authority, Context, EventSink, StateMachine};

/// Requests that are prefetched together. Each pass waits for its last load once per group. See `journal/session-table.md`.
pub(super) const GROUP_SIZE: usize = 128;
/// The start of each body that is prefetched. Bodies lie apart, and the processor follows only a long one by itself.
const PREFETCHED_BODY_BYTES: usize = 192;

/// A decoded request, with the lookups made before its group executes.
#[derive(Clone, Copy)]
pub(super) struct Step<'a> {
    envelope_index: usize,
    pub client_id: ClientId,
    /// `None` is only a hint: an earlier request of the group may register the client.
    pub client: Option<ClientIndex>,
    pub session: SessionHint,
    pub request: Request<'a>,
    /// The encoded expiry and action of `request`.
    pub content: &'a [u8],
    /// For `Action::Execute`, the index of the operation in its group.
    operation_index: usize,
}

pub(super) const EMPTY_REQUEST: Request<'_> = Request {
    session: SessionSpace::Application.to_key(SessionId(0)),
    epoch: Epoch(0),
    number: RequestNumber(0),
    acknowledged_through: RequestNumber(0),
    expiry: None,
    action: Action::Void,
};

const EMPTY_STEP: Step<'_> = Step {
    envelope_index: 0,
    client_id: ClientId(0),
    client: None,
    session: SessionHint::NONE,
    request: EMPTY_REQUEST,
    content: &[],
    operation_index: 0,
};

/// Executes the requests of one batch.
pub(super) struct BatchExecution<'a, S: StateMachine, E> {
    pub cluster: &'a Cluster,
    pub state: &'a mut State<S>,
    pub undo: &'a mut UndoLog,
    pub replies: &'a mut ReplyWriter,
    /// The result of the latest administrative operation of the state machine.
    pub result: Vec<u8>,
    pub changed_clients: Vec<ClientProfile>,
    pub work: BatchWork,
    /// The work of the administrative operation that is executing.
    pub admin_work_units: u64,

    /// The indexes of the envelopes for [`Execution::throttled_envelopes`].
    throttled_indexes: Vec<usize>,
    pub events: &'a mut E,
    /// The operations of the current group.
    operations: [S::Prepared; GROUP_SIZE],
    /// The state machine operation that the current request has executed.
    applied: Option<(Context, &'a [u8])>,
}

impl<S: StateMachine> Engine<S> {
    pub(super) fn execute_batch(
        &mut self,
        batch: &Batch,
        events: &mut impl EventSink,
        needs_replies: bool,
        observer: Option<impl FnMut(&RequestOutcome<'_>)>,
    ) -> Execution {
        assert_eq!(
            batch.parent,
            self.get_point(),
            "batch.parent must be the engine's history point"
        );
        let get_numbers = |state: &State<S>| {
            (
                state.configuration.number,
                state.configuration.started_number,
            )
        };
        let previous_numbers = get_numbers(&self.state);
        self.undo.begin_batch(&self.state);
        self.reply_writer.begin_batch();
        events.begin_batch(batch.get_sequence());
        let mut executor = BatchExecution {
            cluster: &self.cluster,
            state: &mut self.state,
            undo: &mut self.undo,
            replies: &mut self.reply_writer,
            result: Vec::new(),
            changed_clients: Vec::new(),
            work: BatchWork::default(),
            admin_work_units: 0,
            throttled_indexes: Vec::new(),
            events,
            operations: std::array::from_fn(|_| S::Prepared::default()),
            applied: None,
        };
        let is_checkpoint = executor.begin_batch(batch);
        executor.advance_application_time();
        executor.execute_requests(batch, observer);
        let throttled = executor.throttled_indexes.iter();
        let throttled = throttled.map(|index| &batch.envelopes[*index]);
        let mut execution = Execution {
            throttled_envelopes: throttled.cloned().collect(),
            changed_clients: executor.changed_clients,
            has_pending_work: self.state.state_machine.has_pending_work(),
            is_checkpoint,
            ..Execution::default()
        };
        // An adopted membership can keep the numbers, and makes a checkpoint due.
        let may_have_adopted = is_checkpoint && matches!(batch.kind, BatchKind::ViewStart(_));
        if may_have_adopted || get_numbers(&self.state) != previous_numbers {
            execution.changed_configuration = Some(self.state.configuration.to_state());
        }
        self.undo.end_batch(&mut self.state.sessions.outcomes);
        events.end_batch(batch.timestamp, is_checkpoint);
        if needs_replies {
            execution.replies = self.reply_writer.build_replies(batch);
            let digests: Vec<_> = execution
                .replies
                .iter()
                .map(|reply| (reply.client, reply.digest))
                .collect();
            execution.results_digest = compute_results_digest(&digests);
        }
        execution
    }
}

impl<'a, S: StateMachine, E: EventSink> BatchExecution<'a, S, E> {
    fn advance_application_time(&mut self) {
        if !self.state.configuration.has_initial_rules() {
            let context = self
                .state
                .create_batch_context(self.state.counters.timestamp);
            self.state.state_machine.begin_batch(&context, self.events);
        }
    }

    fn execute_requests(
        &mut self,
        batch: &'a Batch,
        mut observer: Option<impl FnMut(&RequestOutcome<'_>)>,
    ) {
        let rules_version = self.state.configuration.rules_version;
        let mut group = [EMPTY_STEP; GROUP_SIZE];
        let mut step_count = 0;
        for body in batch.envelopes.iter().map(|envelope| envelope.get_body()) {
            prefetch_value(&body[..body.len().min(PREFETCHED_BODY_BYTES)]);
        }

        for (envelope_index, envelope) in batch.envelopes.iter().enumerate() {
            let (client_id, mut remainder) = (envelope.get_client(), &envelope.get_body()[..]);
            let client = self.state.clients.find_index(client_id);
            if let Some(client) = client {
                self.state.clients.prefetch_client(client);
            }

            while !remainder.is_empty() {
                let step = &mut group[step_count];
                let Some((content, rest)) =
                    decode_request(remainder, rules_version, &mut step.request)
                else {
                    break;
                };
                step.content = content;
                step.envelope_index = envelope_index;
                step.client_id = client_id;
                step.client = client;
                remainder = rest;
                step_count += 1;
                if step_count == GROUP_SIZE {
                    self.execute_group(
                        batch,
                        &mut group[..std::mem::take(&mut step_count)],
                        &mut observer,
                    );
                }
            }
        }
        self.execute_group(batch, &mut group[..step_count], &mut observer);
    }

    fn execute_group(
        &mut self,
        batch: &Batch,
        group: &mut [Step<'a>],
        observer: &mut Option<impl FnMut(&RequestOutcome<'_>)>,
    ) {
        self.prepare_group(group);
        group
            .iter()
            .for_each(|step| self.execute_step(batch, step, observer));
    }

    /// Each pass issues independent loads, whose addresses an earlier pass has fetched.
    fn prepare_group(&mut self, group: &mut [Step<'a>]) {
        let (sessions, mut operation_count) = (&self.state.sessions, 0);
        for step in group.iter_mut() {
            step.session =
                sessions.prefetch_bucket(step.client.unwrap_or_default(), step.request.session);
        }
        for step in group.iter_mut() {
            if let Action::Execute(operation) = step.request.action {
                S::prepare(
                    step.client_id,
                    step.request.session.id,
                    operation,
                    &mut self.operations[operation_count],
                );
                step.operation_index = operation_count;
                operation_count += 1;
            }
        }
        group
            .iter_mut()
            .for_each(|step| sessions.prefetch_session(&mut step.session));
        self.state
            .state_machine
            .prefetch(&self.operations[..operation_count]);
        group
            .iter()
            .for_each(|step| sessions.prefetch_cache(step.session));
        sessions.outcomes.prefetch_free_blocks(group.len());
    }

    #[inline(always)]
    fn execute_step(
        &mut self,
        batch: &Batch,
        step: &Step<'a>,
        observer: &mut Option<impl FnMut(&RequestOutcome<'_>)>,
    ) {
        self.replies.select_envelope(batch, step.envelope_index);
        let offset = self.replies.get_offset();
        self.execute_request(step);
        if let Some(observer) = observer {
            let outcome =
                codec::decode(self.replies.get_bytes_from(offset)).expect("the engine encoded it");
            let result = if let Outcome::Executed { result, .. } = outcome {
                result
            } else {
                &self.result
            };
            let applied = self.applied.take().map(|(context, operation)| Applied {
                context,
                operation,
                result,
            });
            observer(&RequestOutcome {
                client: step.client_id,
                request: step.request,
                outcome,
                applied,
            });
        }
    }

    #[cold]
    pub fn throttle_request(&mut self, step: &Step<'a>) {
        self.replies.write_outcome(&Outcome::Throttled);
        if self.work.is_contended && self.throttled_indexes.last() != Some(&step.envelope_index) {
            self.throttled_indexes.push(step.envelope_index);
        }
    }

    #[inline(always)]
    pub fn create_context(
        &self,
        client: ClientIndex,
        session: SessionId,
        authority: Authority,
    ) -> Context {
        let registration = &self.state.clients[client].registration;
        Context {
            client: registration.id,
            firm: registration.firm,
            rules_version: self.state.configuration.rules_version,
            session,
            authority,
            position: self.state.counters.next_position,
            timestamp: self.state.counters.timestamp,
        }
    }

    /// Executes the `operation` of `step` at the next position, consumes that position and writes the outcome.
    #[inline(always)]
    pub fn execute_operation(&mut self, step: &Step<'a>, client: ClientIndex, operation: &'a [u8]) {
        let context = self.create_context(client, step.request.session.id, Authority::Client);
        self.applied = Some((context, operation));
        self.state.counters.next_position = context.position.next();
        let prepared = &self.operations[step.operation_index];
        encode_executed(context.position, self.replies.get_output(), |result| {
            self.state.state_machine.execute_prepared(
                &context,
                operation,
                prepared,
                result,
                self.events,
            );
        });
        self.charge_work(client, self.state.state_machine.get_work_units());
    }

    pub fn update_client(&mut self, index: ClientIndex, update: impl FnOnce(&mut ClientState)) {
        let state = &mut self.state.clients[index].state;
        self.undo
            .record_change(Change::ClientUpdated(index, Box::new(*state)));
        update(state);
    }

    /// Adds the client's current profile to [`Execution::changed_clients`].
    pub fn publish_client(&mut self, index: ClientIndex) {
        let profile = self.state.clients[index].to_profile(&self.state.configuration);
        self.changed_clients.push(profile);
    }

    /// Executes `operation` at the next position, without consuming it, and stores the result in `self.result`.
    pub fn apply_operation(
        &mut self,
        client: ClientIndex,
        session: SessionId,
        authority: Authority,
        operation: &'a [u8],
    ) -> AdminResult {
        let context = self.create_context(client, session, authority);
        self.applied = Some((context, operation));
        self.result.clear();
        self.state
            .state_machine
            .execute(&context, operation, &mut self.result, self.events);
        self.admin_work_units += self.state.state_machine.get_work_units();
        debug_assert!(
            self.result.len() <= RESULT_BYTES_MAX,
            "the result exceeds RESULT_BYTES_MAX"
        );
        self.result.truncate(RESULT_BYTES_MAX);
        AdminResult::Executed {
            result: self.result.clone(),
        }
    }
}
