//! A mass cancel, which takes one request per page.
//!
//! While its caller waits, the pages are requests of its session, which gives an exact count. Afterwards the session's later
//! requests must follow the last page, and still get their numbers at once. So they wait behind a barrier, and the
//! remaining pages use `SessionSpace::Continuation`, which takes no number.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use kestrel_book::{ClientOrderId, Operation, OperationResult, RejectReason, Side, Symbol};
use kestrel_protocol::session_key::SessionSpace;
use tokio::sync::watch;

use crate::background::{Task, TaskGuard};
use crate::barrier::Barrier;
use crate::results::SharedSession;
use crate::{Acknowledgement, Error, Pending, Rejection, RequestNumber, Session, UnknownCause};

/// Delay before a page that a limit has refused is sent again.
const RETRY_DELAY: Duration = Duration::from_millis(100);

enum Phase {
    Awaited,
    /// The caller has stopped waiting.
    Detached(Arc<Barrier>),
    Finished,
}

struct MassCancel {
    session: Session,
    symbol: Option<Symbol>,
    side: Option<Side>,
    phase: Mutex<Phase>,
}

/// Detaches the mass cancel when the caller stops waiting.
struct WaitGuard(Arc<MassCancel>);

impl Drop for WaitGuard {
    fn drop(&mut self) {
        let mut phase = self.0.lock_phase();
        if matches!(*phase, Phase::Awaited) {
            *phase = Phase::Detached(Barrier::new(&self.0.session).into());
        }
    }
}

/// The handle for the pages after a barrier. It must be dropped before that barrier.
struct Continuation(Session);

impl Continuation {
    fn open(session: &Session) -> Self {
        let key = SessionSpace::Continuation.to_key(session.get_id());
        let shared = Arc::new(SharedSession::new(key, Acknowledgement::OnDelivery));
        let task = Task::Continue(shared.clone(), session.shared.clone());
        session.client.get_mailbox().queue_task(task);
        Self(Session {
            shared,
            ..session.clone()
        })
    }
}

impl Drop for Continuation {
    fn drop(&mut self) {
        let task = Task::Abandon(self.0.shared.clone());
        self.0.client.get_mailbox().queue_task(task);
    }
}

fn queue_page(session: &Session, operation: &Operation) -> Result<Pending, Error> {
    let mut results = session.shared.lock_results();
    if let Some(ending) = results.ending {
        return Err(ending.to_not_sent());
    }
    session.queue_request(&mut results, operation, Default::default())
}

impl MassCancel {
    fn lock_phase(&self) -> MutexGuard<'_, Phase> {
        self.phase.lock().expect("no holder of the lock panics")
    }

    fn create_operation(&self, start: Option<ClientOrderId>) -> Operation {
        Operation::MassCancel {
            symbol: self.symbol,
            side: self.side,
            start,
        }
    }

    async fn submit_page(
        &self,
        start: Option<ClientOrderId>,
        continuation: &mut Option<Continuation>,
    ) -> Result<Pending, Error> {
        let operation = self.create_operation(start);
        if let Some(continuation) = continuation {
            return queue_page(&continuation.0, &operation);
        }
        let barrier = match &*self.lock_phase() {
            Phase::Detached(barrier) => barrier.clone(),
            _ => return queue_page(&self.session, &operation),
        };
        barrier.wait_until_first().await;
        let continuation = continuation.insert(Continuation::open(&self.session));
        queue_page(&continuation.0, &operation)
    }

    /// Continues after `pending`, the first page, and sends the number of each later one to `progress`.
    async fn cancel_pages(
        &self,
        mut pending: Pending,
        progress: &watch::Sender<RequestNumber>,
        total_count: &mut u64,
    ) -> Result<(), Error> {
        let (mut start, mut continuation, mut is_first) = (None, None, true);
        loop {
            // The first page is the application's request, so an explicit session keeps its result.
            let page = if is_first {
                pending.discard_on_drop()
            } else {
                pending.into_internal()
            };
            match page.await {
                Ok(response) => match response.decode()? {
                    OperationResult::MassCanceled {
                        canceled_count,
                        next,
                    } => {
                        *total_count += u64::from(canceled_count);
                        if next.is_none() {
                            return Ok(());
                        }
                        start = next;
                    }
                    // The order at `start` has left the book since the previous page.
                    OperationResult::Rejected(RejectReason::UnknownOrder) if start.is_some() => {
                        start = None
                    }
                    result => return Err(response.convert_to_error(&result)),
                },
                Err(Error::Rejected(Rejection::OverLimit(_))) if !is_first => {
                    tokio::time::sleep(RETRY_DELAY).await
                }
                Err(error) => return Err(error),
            }
            is_first = false;
            pending = self.submit_page(start, &mut continuation).await?;
            progress.send_replace(pending.get_number());
        }
    }

    /// Lets the session's later requests and its closing proceed.
    fn release_session(&self) {
        *self.lock_phase() = Phase::Finished;
        let mut results = self.session.shared.lock_results();
        results.mass_cancel_count -= 1;
        self.session.close_if_idle(&mut results);
    }

    async fn run_task(
        self: Arc<Self>,
        first_page: Pending,
        progress: watch::Sender<RequestNumber>,
        _guard: TaskGuard,
    ) -> Result<u64, Error> {
        let number = first_page.get_number();
        let mut canceled_count = 0;
        let result = self
            .cancel_pages(first_page, &progress, &mut canceled_count)
            .await;
        self.release_session();
        match result {
            Ok(()) => Ok(canceled_count),
            Err(error) if canceled_count == 0 => Err(error),
            Err(error) => Err(Error::OutcomeUnknown {
                number,
                cause: UnknownCause::PartialMassCancel {
                    canceled_count,
                    error: error.into(),
                },
            }),
        }
    }
}

impl Session {
    /// Cancels the session's resting orders that match `symbol` and `side`, and returns their count.
    ///
    /// Each request cancels up to 1,024 orders, so an order that another task submits during the call may be canceled
    /// too. Once the future has been polled, the client sends all of the requests. After a timeout, or if the future is
    /// dropped, they precede the session's later requests.
    pub async fn cancel_orders(
        &self,
        symbol: Option<Symbol>,
        side: Option<Side>,
    ) -> Result<u64, Error> {
        let mass_cancel = Arc::new(MassCancel {
            session: self.clone(),
            symbol,
            side,
            phase: Mutex::new(Phase::Awaited),
        });
        let first_page = self.begin_mass_cancel(&mass_cancel.create_operation(None))?;
        let _guard = WaitGuard(mass_cancel.clone());
        let (progress, mut latest_number) = watch::channel(first_page.get_number());
        let guard = TaskGuard::new(self.client.get_mailbox());
        let task = self
            .client
            .get_tasks()
            .spawn_task(mass_cancel.run_task(first_page, progress, guard));

        loop {
            let number = *latest_number.borrow_and_update();
            match tokio::time::timeout(self.request_timeout, latest_number.changed()).await {
                Ok(Ok(())) => {}
                Ok(Err(_)) => {
                    let cause = UnknownCause::Closed;
                    return task
                        .await
                        .unwrap_or(Err(Error::OutcomeUnknown { number, cause }));
                }
                Err(_) => return Err(self.client.explain_timeout(number, self.request_timeout)),
            }
        }
    }

    fn begin_mass_cancel(&self, operation: &Operation) -> Result<Pending, Error> {
        let mut results = self.admit_submission(operation)?;
        let pending = self.queue_request(&mut results, operation, Default::default())?;
        results.mass_cancel_count += 1;
        Ok(pending)
    }
}
