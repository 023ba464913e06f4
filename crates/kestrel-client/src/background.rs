//! The background thread of the async client, and the queue through which its handles reach it.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use kestrel_protocol::client::{
    Acknowledgement, ClientEnvironment, Command, Event, ReplicaSet, RequestOptions, SubmitError,
};
use kestrel_protocol::ids::{ReplicaId, RequestNumber};
use kestrel_protocol::message::client::{Overload, ToReplica};
use kestrel_protocol::request::OPERATION_BYTES_MAX;
use kestrel_protocol::session_key::{SessionKey, SessionSpace};
use tokio::sync::{mpsc, oneshot, watch};

use crate::decryption::decrypt_response;
use crate::results::{Ending, SharedSession};
use crate::{Driver, LabelCipher, NotSent, Operation, Response, Waker};

/// How long a closing client waits for its last acknowledgements. Losing them only repeats results at the next open.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// A refusal is reported for this long. A refused client retries more often, and completes some envelopes in between.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(2);

/// Longest time between two checks of the requested confirmations.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(10);

pub enum Task {
    /// The sender is dropped once the cluster has confirmed the session, or the session has ended.
    Confirm(Arc<SharedSession>, oneshot::Sender<()>),
    Open(Arc<SharedSession>),
    Abandon(Arc<SharedSession>),
    Close(Arc<SharedSession>),
    /// Opens this session of `SessionSpace::Continuation` for the application's session.
    Continue(Arc<SharedSession>, Arc<SharedSession>),
    /// Applies the function to the unsent requests from this number on.
    Rewrite(
        SessionKey,
        RequestNumber,
        fn(&mut [u8], &mut RequestOptions),
    ),
    /// The range indexes `Queue::operations`.
    Submit(Arc<SharedSession>, Range<usize>, RequestOptions),
    Void(Arc<SharedSession>, RequestNumber),
    Acknowledge(Arc<SharedSession>, RequestNumber),
    SubscribeStream(mpsc::Sender<(ReplicaId, Bytes, Instant)>),
    SendStreamRequest(ReplicaId, Bytes),
    ReportStreamStall,
}

#[derive(Default)]
struct Queue {
    tasks: Vec<Task>,
    operations: Vec<u8>,
    is_woken: bool,
    is_closed: bool,
}

pub struct Mailbox {
    queue: Mutex<Queue>,
    waker: Waker,
    pub labels: LabelCipher,
    /// Submitted requests that have not completed.
    backlog: AtomicUsize,
    backlog_max: usize,
    pub attached_count: AtomicUsize,
    pub is_key_refused: AtomicBool,
    pub is_configuration_outdated: AtomicBool,
    /// The tasks for which a closing client waits.
    pub task_count: watch::Sender<usize>,
    /// The primary's latest refusal, and when it was last seen without a later completion.
    refusal: Mutex<Option<(Overload, Instant)>>,
}

impl Mailbox {
    pub fn new(waker: Waker, backlog_max: usize, labels: LabelCipher) -> Self {
        Self {
            labels,
            queue: Mutex::default(),
            waker,
            backlog: 0.into(),
            backlog_max,
            attached_count: 0.into(),
            is_key_refused: false.into(),
            is_configuration_outdated: false.into(),
            task_count: watch::Sender::new(0),
            refusal: Mutex::default(),
        }
    }

    fn lock_queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("no holder of the lock panics")
    }

    fn lock_refusal(&self) -> MutexGuard<'_, Option<(Overload, Instant)>> {
        self.refusal.lock().expect("no holder of the lock panics")
    }

    pub fn get_overload(&self) -> Option<Overload> {
        let (cause, seen_at) = (*self.lock_refusal())?;
        (seen_at.elapsed() < REFUSAL_LIFETIME).then_some(cause)
    }

    /// Wakes the thread, at most once per drain of the queue.
    fn wake(&self, mut queue: MutexGuard<'_, Queue>) {
        if !std::mem::replace(&mut queue.is_woken, true) {
            drop(queue);
            self.waker.wake();
        }
    }

    /// Returns whether the task was queued, which it is unless the client is closed.
    pub fn queue_task(&self, task: Task) -> bool {
        let mut queue = self.lock_queue();
        if queue.is_closed {
            return false;
        }
        queue.tasks.push(task);
        self.wake(queue);
        true
    }

    /// Fails if the unfinished requests and `deferred_count` reach `backlog_max`.
    pub fn check_backlog(&self, deferred_count: usize) -> Result<(), NotSent> {
        let backlog = self.backlog.load(Ordering::Relaxed) + deferred_count;
        if backlog >= self.backlog_max {
            return Err(SubmitError::BacklogFull(backlog).into());
        }
        Ok(())
    }

    /// Appends `operation` to `output` as it is sent. If this succeeds, only a closed client refuses to queue it.
    pub fn encode_operation(
        &self,
        operation: &impl Operation,
        output: &mut Vec<u8>,
    ) -> Result<(), NotSent> {
        let start = output.len();
        operation.encode_into(output);
        if let Some(encrypted) = self.labels.encrypt_operation(&output[start..])? {
            output.truncate(start);
            output.extend(encrypted);
        }
        match output.len() - start {
            ..=OPERATION_BYTES_MAX => Ok(()),
            length => Err(SubmitError::OperationTooLong(length).into()),
        }
    }

    pub fn queue_submission(
        &self,
        session: &Arc<SharedSession>,
        operation: &impl Operation,
        options: RequestOptions,
    ) -> Result<(), NotSent> {
        let mut queue = self.lock_queue();
        if queue.is_closed {
            return Err(NotSent::Closed);
        }
        let start = queue.operations.len();
        self.encode_operation(operation, &mut queue.operations)
            .inspect_err(|_| queue.operations.truncate(start))?;
        let range = start..queue.operations.len();
        self.backlog.fetch_add(1, Ordering::Relaxed);
        queue
            .tasks
            .push(Task::Submit(session.clone(), range, options));
        self.wake(queue);
        Ok(())
    }

    pub fn close(&self) {
        let mut queue = self.lock_queue();
        queue.is_closed = true;
        self.wake(queue);
    }
}

/// Counts toward [`Mailbox::task_count`] until it is dropped.
pub struct TaskGuard(Arc<Mailbox>);

impl TaskGuard {
    pub fn new(mailbox: &Arc<Mailbox>) -> Self {
        mailbox.task_count.send_modify(|count| *count += 1);
        Self(mailbox.clone())
    }
}

impl Drop for TaskGuard {
    fn drop(&mut self) {
        self.0.task_count.send_modify(|count| *count -= 1);
    }
}

struct NoEffects;

impl ClientEnvironment for NoEffects {
    fn send_to_replicas(&mut self, _: ReplicaSet, _: &ToReplica) {}

    fn handle_event(&mut self, _: Event<'_>) {}
}

/// Ends `session` in this process only. `sent_count` is the client's current count of sent envelopes.
fn end_locally(session: &SharedSession, sent_count: u64) {
    let mut results = session.lock_results();
    results.may_have_sent_open = sent_count > results.initial_sent_count;
    results.sent_through = u64::MAX;
    drop(results);
    session.end(Ending::Closed);
}

struct Confirmation {
    session: Arc<SharedSession>,
    /// The envelopes that had been sent when it was requested.
    envelope_count: u64,
    completion: oneshot::Sender<()>,
}

/// Turns the state machine's events into results.
struct Dispatcher {
    mailbox: Arc<Mailbox>,
    sessions: HashMap<SessionKey, Arc<SharedSession>>,
    recovered: HashMap<SessionKey, Vec<Response>>,
    stream_subscribers: Vec<mpsc::Sender<(ReplicaId, Bytes, Instant)>>,
    /// Acknowledgements of results that the application had discarded before they arrived.
    acknowledgements: Vec<(SessionKey, RequestNumber)>,
    confirmations: Vec<Confirmation>,
}

impl Dispatcher {
    fn handle_event(&mut self, space: SessionSpace, event: Event<'_>) {
        match event {
            Event::Recovered {
                session,
                number,
                outcome,
            } => {
                self.recovered
                    .entry(space.to_key(session))
                    .or_default()
                    .push(decrypt_response(
                        &self.mailbox.labels,
                        Response::from_outcome(number, outcome),
                    ));
            }
            Event::Opened {
                session,
                next_number,
                ..
            } => {
                let session = space.to_key(session);
                let recovered = self.recovered.remove(&session).unwrap_or_default();
                self.sessions[&session]
                    .lock_results()
                    .start_at(next_number, recovered.len());
                self.sessions[&session].finish_opening(Ok(recovered));
            }
            Event::Completed(completion) => {
                self.mailbox.backlog.fetch_sub(1, Ordering::Relaxed);
                let (path, receipt) = (Some(completion.path), completion.receipt);
                let response = Response {
                    path,
                    receipt,
                    ..Response::from_outcome(completion.number, completion.outcome)
                };
                let response = decrypt_response(&self.mailbox.labels, response);
                let session = &self.sessions[&space.to_key(completion.session)];
                let mut results = session.lock_results();
                let waker = results.complete(response);
                if results.get_released_through() == completion.number
                    && session.acknowledgement == Acknowledgement::OnDelivery
                {
                    self.acknowledgements.push((session.key, completion.number));
                }
                drop(results);
                waker.into_iter().for_each(std::task::Waker::wake);
            }
            Event::Abandoned {
                session,
                number,
                was_sent,
                ..
            } => {
                self.mailbox.backlog.fetch_sub(1, Ordering::Relaxed);
                if was_sent {
                    self.sessions[&space.to_key(session)]
                        .lock_results()
                        .sent_through = number.0;
                }
            }
            Event::SessionFailed { session, error } => {
                let session = space.to_key(session);
                self.recovered.remove(&session);
                self.sessions
                    .remove(&session)
                    .inspect(|session| session.end(Ending::Failed(error)));
            }
            Event::Stream { replica, payload } => self.stream_subscribers.retain(|subscriber| {
                _ = subscriber.try_send((replica, payload.clone(), Instant::now()));
                !subscriber.is_closed()
            }),
        }
    }

    /// Returns whether `session` has not been replaced by a later open of its id.
    fn is_current(&self, session: &Arc<SharedSession>) -> bool {
        self.sessions
            .get(&session.key)
            .is_some_and(|current| Arc::ptr_eq(current, session))
    }

    fn finish_confirmations(&mut self, driver: &mut Driver) {
        self.confirmations.retain(
            |Confirmation {
                 session,
                 envelope_count,
                 completion,
             }| {
                !completion.is_closed()
                    && session.lock_results().ending.is_none()
                    && !driver
                        .inspect_client(0)
                        .is_confirmed_after(session.key, *envelope_count)
            },
        );
    }

    fn run_task(&mut self, task: Task, operations: &[u8], driver: &mut Driver) {
        let sent_count = driver.get_sent_count(0);
        let client = driver.get_client(0);
        match task {
            Task::Open(session) => {
                // The application receives a result only when it polls for it, so acknowledgement is always explicit.
                client.open_session(session.key, Acknowledgement::Explicit);
                session.lock_results().initial_sent_count = sent_count;
                self.sessions.insert(session.key, session);
            }
            Task::Abandon(session) if self.is_current(&session) => {
                client.abandon_session(session.key, &mut NoEffects);
                self.sessions.remove(&session.key);
                self.recovered.remove(&session.key);
                end_locally(&session, sent_count);
            }
            Task::Submit(session, range, options) if self.is_current(&session) => {
                let command = Command {
                    operation: &operations[range],
                    token: 0,
                    options,
                };
                client
                    .submit(session.key, command)
                    .expect("the session is open and the mailbox checked the limits");
            }
            Task::Submit(..) => _ = self.mailbox.backlog.fetch_sub(1, Ordering::Relaxed),
            Task::Void(session, number) if self.is_current(&session) => {
                client.void(session.key, number)
            }
            Task::Acknowledge(session, through) if self.is_current(&session) => {
                client.acknowledge(session.key, through)
            }
            Task::Close(session) if self.is_current(&session) => {
                client
                    .close_session(session.key)
                    .expect("a handle exists only for a session that has opened");
            }
            Task::Abandon(_) | Task::Void(..) | Task::Acknowledge(..) | Task::Close(_) => {}
            Task::Confirm(session, completion) => {
                client.request_confirmation(session.key);
                self.confirmations.push(Confirmation {
                    session,
                    envelope_count: client.get_statistics().envelope_count,
                    completion,
                });
            }
            Task::SubscribeStream(subscriber) => self.stream_subscribers.push(subscriber),
            Task::Rewrite(key, first, rewrite) => {
                client.rewrite_unsent_requests(key, first, rewrite)
            }
            Task::Continue(continuation, session) if self.is_current(&session) => {
                client
                    .open_continuation(session.key.id)
                    .expect("a handle exists only for a session that has opened");
                self.sessions.insert(continuation.key, continuation);
            }
            Task::Continue(continuation, session) => {
                let ending = session.lock_results().ending;
                continuation.end(ending.unwrap_or(Ending::Closed));
            }
            Task::ReportStreamStall => driver.report_stream_stall(0),
            Task::SendStreamRequest(replica, request) => {
                driver.send_stream_request(0, replica, request)
            }
        }
    }
}

/// Drives client 0 of `driver` until the mailbox is closed. Dropping `_is_running` tells the handles that it has ended.
pub fn run_background(mut driver: Driver, mailbox: Arc<Mailbox>, _is_running: watch::Sender<()>) {
    let mut dispatcher = Dispatcher {
        mailbox: mailbox.clone(),
        sessions: HashMap::default(),
        recovered: HashMap::default(),
        stream_subscribers: Vec::new(),
        acknowledgements: Vec::new(),
        confirmations: Vec::new(),
    };
    let (mut tasks, mut operations) = (Vec::new(), Vec::new());
    loop {
        let mut queue = mailbox.lock_queue();
        std::mem::swap(&mut queue.tasks, &mut tasks);
        std::mem::swap(&mut queue.operations, &mut operations);
        queue.is_woken = false;
        let is_closed = queue.is_closed;
        drop(queue);
        for (session, through) in dispatcher.acknowledgements.drain(..) {
            driver.get_client(0).acknowledge(session, through);
        }
        tasks
            .drain(..)
            .for_each(|task| dispatcher.run_task(task, &operations, &mut driver));
        operations.clear();
        if is_closed {
            break;
        }
        dispatcher.finish_confirmations(&mut driver);
        let timeout = if dispatcher.confirmations.is_empty() {
            Duration::MAX
        } else {
            CONFIRMATION_INTERVAL
        };
        if let Err(error) = driver.poll_all_spaces(timeout, |_, space, event| {
            dispatcher.handle_event(space, event)
        }) {
            tracing::error!(%error, "the client's event loop failed");
            mailbox.close();
        }
        if let Some(cause) = driver.get_overload(0) {
            *mailbox.lock_refusal() = Some((cause, Instant::now()));
        }
        mailbox
            .is_key_refused
            .store(driver.is_key_refused(0), Ordering::Relaxed);
        let is_outdated = driver.inspect_client(0).is_configuration_outdated();
        mailbox
            .is_configuration_outdated
            .store(is_outdated, Ordering::Relaxed);
        mailbox.attached_count.store(
            driver.get_attached_replicas(0).get_count(),
            Ordering::Relaxed,
        );
    }
    for session in dispatcher.sessions.values() {
        if session.recovered.get().is_none() {
            // `Driver::close` would continue the opening.
            driver
                .get_client(0)
                .abandon_session(session.key, &mut NoEffects);
        }
        end_locally(session, driver.get_sent_count(0));
        if session.key.space == SessionSpace::Lease {
            _ = driver.get_client(0).close_session(session.key);
        }
    }
    driver.close(CLOSE_TIMEOUT);
}
