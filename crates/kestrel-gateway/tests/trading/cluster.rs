//! The real book, with sessions and event streams that a test can delay.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use kestrel_book::{
    Book, BookConfiguration, Event, EventKind, ExtendedOperation, OperationResult, RejectReason,
    Request,
};
use kestrel_client::{Acknowledgement, ClientId, Command, Cursor, RequestNumber, SessionId, Start};
use kestrel_gateway::{Answer, ClusterLink, EncodedAnswer, GatewayError, LinkEvent};
use kestrel_protocol::batch::RecoveryPoint;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{Epoch, Now, Position, ReplicaId, RulesVersion, Sequence, Timestamp};
use kestrel_protocol::quota::{ReachedLimit, Resource};
use kestrel_protocol::request::SessionError;
use kestrel_protocol::state_machine::{
    Audience, Authority, BatchContext, Context, EventSink, Mode, StateMachine,
};
use kestrel_protocol::stream::HistoryId;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const CLOCK_SKEW_MAX_US: u64 = 2_000_000;

/// The chance in percent that one more item of a queue advances in a poll. 100 empties the queue, and 0 holds it.
#[derive(Clone, Copy)]
pub struct Pace {
    pub execution_percent: u32,
    pub result_percent: u32,
    pub event_percent: u32,
}

impl Pace {
    pub const IMMEDIATE: Self = Self {
        execution_percent: 100,
        result_percent: 100,
        event_percent: 100,
    };
}

enum Action {
    Open,
    Execute {
        operation: Vec<u8>,
        token: u64,
        expiry: Option<Timestamp>,
    },
}

struct Submission {
    link_index: usize,
    client: ClientId,
    session: SessionId,
    action: Action,
}

#[derive(Default)]
struct Session {
    link_index: usize,
    epoch: Epoch,
    request_count: u64,
    /// The length of the history after its latest opening or request.
    history_length: usize,
}

#[derive(Default)]
struct Events {
    private_events: Vec<(ClientId, Event)>,
    symbol_statuses: Vec<LinkEvent>,
}

impl EventSink for Events {
    fn emit_event(&mut self, audience: Audience, event: &[u8]) {
        let event: Event = codec::decode(event).unwrap();
        if let Audience::Client(client) = audience {
            self.private_events.push((client, event));
        } else if let EventKind::SymbolStatus { symbol, is_halted } = event.kind {
            self.symbol_statuses
                .push(LinkEvent::SymbolStatus { symbol, is_halted });
        }
    }
}

/// What the book has been given.
enum Step {
    Batch(BatchContext),
    Operation(Context, Vec<u8>),
}

pub struct Cluster {
    pub now: Now,
    /// How far the timestamps of operations are behind the clock of the gateways and the traders.
    pub clock_lag_us: u64,
    pub pace: Pace,
    pub rules_version: RulesVersion,
    /// Every request that has executed, with its result.
    pub executions: Vec<(ClientId, Request, OperationResult)>,
    /// The events before this index are no longer served.
    pub first_event_index: usize,
    /// The events with these indexes form one batch. Every other event has its own.
    pub joined_events: std::ops::Range<usize>,
    revoked_clients: BTreeSet<ClientId>,
    pub suspended_clients: BTreeSet<ClientId>,
    /// Opening one of these fails.
    pub refused_sessions: BTreeSet<SessionId>,
    /// The limit that `refusal_counts` names.
    pub refusal_limit: ReachedLimit,
    /// For a session, how many of its next requests are refused at a limit.
    pub refusal_counts: BTreeMap<SessionId, u32>,
    /// The tag quota rejects every `SetNote`.
    pub rejects_notes: bool,
    /// The requests of this session wait, while those of the others execute.
    pub delayed_session: Option<SessionId>,
    book: Book,
    history: Vec<Step>,
    history_id: HistoryId,
    /// The sessions whose next request fails with `HistoryLost`.
    rolled_back_sessions: BTreeSet<(ClientId, SessionId)>,
    events: Events,
    sessions: BTreeMap<(ClientId, SessionId), Session>,
    /// Those of ended processes stay here, and may still execute.
    submissions: VecDeque<Submission>,
    results: Vec<VecDeque<LinkEvent>>,
    random: StdRng,
}

fn create_cursor(event_index: usize) -> Cursor {
    Cursor::from_sequence(Sequence(event_index as u64 + 1))
}

fn is_note_write(operation: &[u8]) -> bool {
    let request = Request::decode(operation, RulesVersion::CURRENT);
    matches!(request, Some(Request::Extended(operation)) if matches!(*operation, ExtendedOperation::SetNote { .. }))
}

fn create_book() -> Book {
    Book::create(&BookConfiguration::default().encode(), Mode::Final).unwrap()
}

impl Cluster {
    pub fn new(now: Now, seed: u64) -> Self {
        Self {
            now,
            clock_lag_us: 0,
            pace: Pace::IMMEDIATE,
            rules_version: RulesVersion::CURRENT,
            executions: Vec::new(),
            first_event_index: 0,
            joined_events: 0..0,
            revoked_clients: BTreeSet::new(),
            suspended_clients: BTreeSet::new(),
            refused_sessions: BTreeSet::new(),
            refusal_limit: ReachedLimit::ResultCount(1),
            history: Vec::new(),
            history_id: HistoryId::INITIAL,
            rolled_back_sessions: BTreeSet::new(),
            refusal_counts: BTreeMap::new(),
            rejects_notes: false,
            delayed_session: None,
            book: create_book(),
            events: Events::default(),
            sessions: BTreeMap::new(),
            submissions: VecDeque::new(),
            results: Vec::new(),
            random: StdRng::seed_from_u64(seed),
        }
    }

    pub fn get_events(&self) -> &[(ClientId, Event)] {
        &self.events.private_events
    }

    fn get_event_cursor(&self, index: usize) -> Cursor {
        if !self.joined_events.contains(&index) {
            return create_cursor(index);
        }
        let events = self.get_events();
        let earlier_events = events[self.joined_events.start..index].iter();
        let own_events = earlier_events.filter(|(client, _)| *client == events[index].0);
        own_events.fold(create_cursor(self.joined_events.start), |cursor, _| {
            cursor.next()
        })
    }

    pub fn get_order_count(&self) -> usize {
        self.book.get_order_count()
    }

    pub fn execute_operation(
        &mut self,
        (client, session): (ClientId, SessionId),
        authority: Authority,
        operation: &[u8],
    ) -> Answer {
        let position = Position(self.history.len() as u64);
        let context = Context {
            client,
            firm: ReplicaId(0),
            session,
            authority,
            position,
            timestamp: Timestamp(self.now.wall.0 - self.clock_lag_us),
            rules_version: self.rules_version,
        };
        self.apply_operation(context, operation)
    }

    fn apply_operation(&mut self, context: Context, operation: &[u8]) -> Answer {
        let Context {
            client,
            authority,
            position,
            ..
        } = context;
        self.history
            .push(Step::Operation(context, operation.to_vec()));
        let mut output = Vec::new();
        self.book
            .execute(&context, operation, &mut output, &mut self.events);

        let result: OperationResult = codec::decode(&output).unwrap();
        if authority == Authority::Client {
            let request = Request::decode(operation, context.rules_version).unwrap();
            self.executions.push((client, request, result.clone()));
        }
        Answer { position, result }
    }

    /// Gives the book the current time, unless the cluster executes nothing.
    pub fn begin_batch(&mut self) {
        if self.pace.execution_percent > 0 {
            self.apply_batch(BatchContext {
                position: Position(self.history.len() as u64),
                timestamp: self.now.wall,
                rules_version: self.rules_version,
                clock_skew_max_us: CLOCK_SKEW_MAX_US,
            });
        }
    }

    fn apply_batch(&mut self, batch: BatchContext) {
        self.book.begin_batch(&batch, &mut self.events);
        self.history.push(Step::Batch(batch));
    }

    pub fn get_history_length(&self) -> usize {
        self.history.len()
    }

    /// Keeps only the first `history_length` operations, as `kestrel data recover` can.
    pub fn truncate_history(&mut self, history_length: usize) {
        self.history_id.0 = self.history_id.0.saturating_add(1);
        self.book = create_book();
        self.events.private_events.clear();
        self.executions.clear();
        for step in std::mem::take(&mut self.history)
            .into_iter()
            .take(history_length)
        {
            match step {
                Step::Batch(batch) => self.apply_batch(batch),
                Step::Operation(context, operation) => {
                    _ = self.apply_operation(context, &operation)
                }
            }
        }

        let sessions = self.sessions.iter();
        let sessions = sessions.filter(|(_, session)| session.history_length > history_length);
        self.rolled_back_sessions = sessions.map(|(key, _)| *key).collect();
    }

    /// Has the effect of a history that ends before every session's opening.
    pub fn forget_sessions(&mut self) {
        self.sessions.clear();
    }

    /// Skips as many epochs of every session as a recovery batch does.
    pub fn skip_epochs(&mut self) {
        for session in self.sessions.values_mut() {
            session.epoch.0 += 2 * RecoveryPoint::EPOCH_STRIDE;
        }
    }

    /// Refuses the gateway's reserved sessions that `client` has not opened, as a full `sessions` quota does.
    pub fn refuse_new_reserved_sessions(&mut self, client: ClientId) {
        let ids = (3_999_999_000..=3_999_999_064).map(SessionId);
        self.refused_sessions
            .extend(ids.filter(|id| !self.sessions.contains_key(&(client, *id))));
    }

    /// Has the effect of another program that opens the session.
    pub fn take_session(&mut self, client: ClientId, session: SessionId) {
        self.sessions
            .entry((client, session))
            .or_default()
            .link_index = usize::MAX;
    }

    /// As in the engine, the book forgets the client's lease and notes, and releases its session names.
    pub fn revoke_client(&mut self, client: ClientId) {
        self.revoked_clients.insert(client);
        self.book.release_client(ReplicaId(0), client);
    }

    /// Ends all suspensions. As in the engine, that shuts out the clients' earlier requests.
    pub fn reinstate_clients(&mut self) {
        for ((client, _), session) in &mut self.sessions {
            if self.suspended_clients.contains(client) {
                session.epoch = session.epoch.next();
                session.link_index = usize::MAX;
            }
        }
        self.suspended_clients.clear();
    }

    /// Loses the undelivered results of `session`.
    pub fn drop_results(&mut self, session: SessionId) {
        for results in &mut self.results {
            results.retain(|event| !matches!(event, LinkEvent::Completed { session: id, .. } if *id == session));
        }
    }

    /// Loses the requests that have not executed.
    pub fn drop_submissions(&mut self) {
        self.submissions.clear();
    }

    fn draw_progress(&mut self, percent: u32) -> bool {
        self.random.gen_ratio(percent, 100)
    }

    pub fn execute_submissions(&mut self) {
        while self.draw_progress(self.pace.execution_percent)
            && let Some(index) = self
                .submissions
                .iter()
                .position(|submission| Some(submission.session) != self.delayed_session)
            && let Some(submission) = self.submissions.remove(index)
        {
            let link_index = submission.link_index;
            let event = self.execute_submission(submission);
            self.results[link_index].push_back(event);
        }
    }

    fn execute_submission(&mut self, submission: Submission) -> LinkEvent {
        let Submission {
            link_index,
            client,
            session,
            action,
        } = submission;
        let state = self.sessions.entry((client, session)).or_default();
        let error = match action {
            _ if self.revoked_clients.contains(&client) => SessionError::Revoked,
            _ if self.suspended_clients.contains(&client) => SessionError::Suspended,
            Action::Open if self.refused_sessions.contains(&session) => {
                SessionError::OverQuota(ReachedLimit::FirmQuota(Resource::Sessions, 1))
            }
            Action::Execute { .. } if self.rolled_back_sessions.contains(&(client, session)) => {
                SessionError::HistoryLost
            }
            Action::Open => {
                self.rolled_back_sessions.remove(&(client, session));
                state.history_length = self.history.len();
                state.link_index = link_index;
                let next_number = RequestNumber(state.request_count + 1);
                state.epoch = state.epoch.next();
                return LinkEvent::Opened {
                    session,
                    epoch: state.epoch,
                    next_number,
                };
            }
            Action::Execute {
                operation,
                token,
                expiry,
            } if state.link_index == link_index => {
                state.request_count += 1;
                state.history_length = self.history.len() + 1;
                if expiry.is_some_and(|expiry| self.now.wall > expiry) {
                    return LinkEvent::Expired { session, token };
                }
                if let Some(count @ 1..) = self.refusal_counts.get_mut(&session) {
                    *count -= 1;
                    let limit = self.refusal_limit;
                    return LinkEvent::Refused {
                        session,
                        token,
                        limit,
                    };
                }
                let answer = if self.rejects_notes && is_note_write(&operation) {
                    Answer {
                        position: Position(self.history.len() as u64),
                        result: OperationResult::Rejected(RejectReason::FirmTagQuota),
                    }
                } else {
                    self.execute_operation((client, session), Authority::Client, &operation)
                };
                return LinkEvent::Completed {
                    session,
                    token,
                    answer: EncodedAnswer::from_answer(&answer),
                };
            }
            Action::Execute { .. } => SessionError::WrongEpoch {
                current: Default::default(),
            },
        };
        LinkEvent::Failed { session, error }
    }
}

/// The link of one process.
pub struct Link {
    cluster: Rc<RefCell<Cluster>>,
    index: usize,
    client: ClientId,
    /// The sessions that are open, or for `false`, opening.
    sessions: BTreeMap<SessionId, bool>,
    /// The client whose events the subscription has.
    subscribed_client: ClientId,
    start_cursor: Cursor,
    next_event_index: Option<usize>,
    next_status_index: Option<usize>,
}

impl Link {
    pub fn new(cluster: &Rc<RefCell<Cluster>>, client: ClientId) -> Self {
        cluster.borrow_mut().results.push(VecDeque::new());
        Self {
            cluster: cluster.clone(),
            index: cluster.borrow().results.len() - 1,
            client,
            sessions: BTreeMap::new(),
            subscribed_client: client,
            start_cursor: Cursor::default(),
            next_event_index: None,
            next_status_index: None,
        }
    }

    fn submit_action(&self, session: SessionId, action: Action) {
        self.cluster.borrow_mut().submissions.push_back(Submission {
            link_index: self.index,
            client: self.client,
            session,
            action,
        });
    }

    fn read_events(&mut self, cluster: &mut Cluster) -> Option<LinkEvent> {
        let client = self.subscribed_client;
        if client != self.client && !cluster.revoked_clients.contains(&client) {
            self.set_subscription(None);
            return Some(LinkEvent::PredecessorRefused {
                client,
                lacks_label_key: false,
            });
        }
        let index = self.next_event_index.as_mut()?;
        if *index < cluster.first_event_index {
            *index = cluster.first_event_index;
            let resume = create_cursor(*index);
            return Some(LinkEvent::Gap { resume });
        }

        let mut events = Vec::new();
        while *index < cluster.events.private_events.len()
            && cluster.draw_progress(cluster.pace.event_percent)
        {
            let (client, event) = &cluster.events.private_events[*index];
            let cursor = cluster.get_event_cursor(*index);
            if *client == self.subscribed_client && cursor >= self.start_cursor {
                events.push((cursor, event.clone()));
            }
            *index += 1;
        }
        let cursor = create_cursor(*index).with_history(Some(cluster.history_id));
        let events = events.into_iter().collect();
        Some(LinkEvent::Events { events, cursor })
    }
}

impl ClusterLink for Link {
    fn get_time(&self) -> Duration {
        self.cluster.borrow().now.monotonic
    }

    fn get_wall_time(&self) -> Timestamp {
        self.cluster.borrow().now.wall
    }

    fn open_session(&mut self, session: SessionId, _: Acknowledgement) {
        self.sessions.insert(session, false);
        self.submit_action(session, Action::Open);
    }

    fn submit_command(&mut self, session: SessionId, command: Command<'_>) -> bool {
        let is_open = self.sessions.get(&session) == Some(&true);
        if is_open {
            let action = Action::Execute {
                operation: command.operation.to_vec(),
                token: command.token,
                expiry: command.options.expiry,
            };
            self.submit_action(session, action);
        }
        is_open
    }

    fn void_request(&mut self, session: SessionId, later_count: u64) {
        let submissions = &mut self.cluster.borrow_mut().submissions;
        let mut submissions = submissions
            .iter_mut()
            .filter(|other| (other.link_index, other.session) == (self.index, session));
        if let Some(Submission {
            action: Action::Execute { expiry, .. },
            ..
        }) = submissions.nth_back(later_count as usize)
        {
            *expiry = Some(Timestamp(0));
        }
    }

    fn set_public_subscription(&mut self, is_enabled: bool) {
        let cluster = &mut *self.cluster.borrow_mut();
        self.next_status_index = is_enabled.then_some(cluster.events.symbol_statuses.len());
        cluster.results[self.index].extend(is_enabled.then_some(LinkEvent::PublicStreamStarted));
    }

    fn get_reply_cursor(&self) -> Cursor {
        create_cursor(self.cluster.borrow().events.private_events.len())
    }

    fn subscribe_to_predecessor(&mut self, predecessor: ClientId, cursor: Cursor) {
        self.set_subscription(Some(Start::At(cursor)));
        self.subscribed_client = predecessor;
    }

    fn set_subscription(&mut self, start: Option<Start>) {
        self.subscribed_client = self.client;
        self.start_cursor = match start {
            Some(Start::At(cursor)) => cursor,
            _ => Cursor::default(),
        };
        self.next_event_index = start.map(|start| match start {
            Start::At(cursor) => (cursor.sequence.0 as usize).saturating_sub(1),
            _ => self.cluster.borrow().events.private_events.len(),
        });
    }

    fn poll_events(
        &mut self,
        _: Duration,
        reads_events: bool,
    ) -> Result<Vec<LinkEvent>, GatewayError> {
        let shared_cluster = self.cluster.clone();
        let cluster = &mut *shared_cluster.borrow_mut();
        cluster.execute_submissions();

        let mut events = Vec::new();
        while cluster.draw_progress(cluster.pace.result_percent)
            && let Some(event) = cluster.results[self.index].pop_front()
        {
            match event {
                LinkEvent::Opened { session, .. } => _ = self.sessions.insert(session, true),
                // As in the client library, a session fails once, and sends nothing after that.
                LinkEvent::Failed { session, .. } => {
                    self.sessions.remove(&session);
                    let key = (self.index, session);
                    cluster
                        .submissions
                        .retain(|other| (other.link_index, other.session) != key);
                    cluster.results[self.index].retain(
                        |other| !matches!(other, LinkEvent::Failed { session: id, .. } if *id == session),
                    );
                }
                _ => {}
            }
            events.push(event);
        }

        if reads_events {
            events.extend(self.read_events(cluster));
        }
        if let Some(index) = &mut self.next_status_index {
            events.extend(cluster.events.symbol_statuses.iter().skip(*index).cloned());
            *index = cluster.events.symbol_statuses.len();
        }
        Ok(events)
    }

    fn get_waker(&self) -> Box<dyn Fn() + Send + Sync> {
        Box::new(|| {})
    }
}
