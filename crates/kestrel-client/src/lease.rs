//! Cancel on disconnect.

use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use foldhash::HashMap;
use kestrel_book::{MarketOperation, OperationResult, RejectReason};
use kestrel_protocol::session_key::{SessionKey, SessionSpace};
use tokio::sync::{SetOnce, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::background::TaskGuard;
use crate::barrier::Barrier;
use crate::protected_orders::{encode_with_lease_flag, is_order_entry};
use crate::{
    Client, Error, NotSent, Operation, Pending, Rejection, RequestNumber, Response, Session,
    SessionError, SessionId, UnknownCause,
};

/// The book's shortest lease allows for this interval.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// How long an ending that cancels the orders waits for the session's earlier requests. It then cancels the orders so far.
const CANCELLATION_DELAY_MAX: Duration = Duration::from_secs(1);

/// Why a [`SessionLease`] has not kept its session's orders, or no longer keeps them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LeaseLoss {
    /// The client arms it again. An order that was in flight is either refused or protected.
    #[error("the lease lapsed, or another process ended it")]
    Lapsed,
    /// A later call of this client has armed the same session.
    #[error("a later lease of this client has replaced it")]
    Replaced,
    /// `SessionError::WrongEpoch` means that another process has armed the same session. So can `Closed`.
    #[error("the session of its renewals has failed: {0}{cause}", cause = describe_closer(*.0))]
    SessionFailed(SessionError),
    /// The renewals continue.
    #[error("a renewal was rejected: {0}")]
    Rejected(Rejection),
    /// [`Client::close`] has been called.
    #[error("the client is closed")]
    Closed,
}

fn describe_closer(error: SessionError) -> &'static str {
    match error {
        SessionError::Closed => " by another process that has armed it since, or by the firm",
        _ => "",
    }
}

/// The state of one lease. Its address identifies that lease.
#[derive(Default)]
struct LeaseState {
    first_loss: SetOnce<LeaseLoss>,
    /// The application has received the lease, and has not ended it.
    is_held: AtomicBool,
    /// The protected session's requests from this number on were submitted under it.
    first_number: AtomicU64,
    /// It has been ended, or its arming was dropped, and its last request has not been submitted.
    is_ending: AtomicBool,
    /// Its ending keeps the orders, and waits only to remove what `BeginLeaseEnding` has left in the book.
    is_released: AtomicBool,
    /// Set when it leaves the table.
    removal: SetOnce<()>,
}

impl LeaseState {
    fn report_loss(&self, session: SessionId, loss: LeaseLoss) {
        if self.first_loss.set(loss).is_ok() {
            tracing::warn!(%session, %loss, "cancel on disconnect is lost");
        }
    }
}

/// For each protected session, the lease that the application holds, if any, followed by the unfinished armings.
type SessionLeases = HashMap<SessionId, Vec<Arc<LeaseState>>>;

/// The leases of one client that have not been replaced.
#[derive(Default)]
pub(crate) struct LeaseTable {
    leases: Mutex<SessionLeases>,
    /// Until it is set, a submission need not lock `leases`.
    has_armed: AtomicBool,
}

impl LeaseTable {
    fn lock_leases(&self) -> MutexGuard<'_, SessionLeases> {
        self.leases.lock().expect("no holder of the lock panics")
    }

    fn find_held_lease(&self, session: SessionId) -> Option<Arc<LeaseState>> {
        if !self.has_armed.load(Ordering::Relaxed) {
            return None;
        }
        let first = self.lock_leases().get(&session)?.first().cloned();
        first.filter(|state| state.is_held.load(Ordering::Relaxed))
    }

    pub fn has_lease(&self, session: SessionId) -> bool {
        self.find_held_lease(session).is_some()
    }

    /// Fails if `operation` is a new order or a replace, and the lease of `session` is lost.
    pub fn check_submission(
        &self,
        session: SessionId,
        operation: &impl Operation,
    ) -> Result<(), NotSent> {
        let lease = self.find_held_lease(session);
        let loss = lease.and_then(|state| state.first_loss.get().copied());
        match loss {
            Some(loss) if is_order_entry(&encode_book_operation(operation)) => {
                Err(NotSent::LeaseLost(session, loss))
            }
            _ => Ok(()),
        }
    }

    /// Records the loss that `response` shows, so that the application never sees the refusal before the loss.
    pub fn note_response(&self, key: SessionKey, response: &Response) {
        if key.space == SessionSpace::Application
            && let Some(state) = self.find_held_lease(key.id)
            && response.number.0 >= state.first_number.load(Ordering::Relaxed)
            && let Ok(result) = response.decode::<OperationResult>()
            && result.get_reject_reason() == Some(RejectReason::LeaseLapsed)
        {
            state.report_loss(key.id, LeaseLoss::Lapsed);
        }
    }

    /// Returns `operation` with `needs_lease` set, if it is a new order and `session` has a lease.
    pub fn encode_protected_order(
        &self,
        session: SessionId,
        operation: &impl Operation,
    ) -> Option<Vec<u8>> {
        self.find_held_lease(session)?;
        encode_with_lease_flag(&encode_book_operation(operation))
    }
}

/// Returns no bytes for an administrative operation.
fn encode_book_operation<T: Operation>(operation: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    if !T::IS_ADMINISTRATIVE {
        operation.encode_into(&mut bytes);
    }
    bytes
}

/// Takes the result that [`SessionLease::end`] returns.
type Reply = oneshot::Sender<Result<Response, Error>>;

async fn wait_for_requests(session: &Session, end: RequestNumber) {
    poll_fn(|context| {
        session
            .shared
            .lock_results()
            .poll_completion(end, context.waker())
    })
    .await;
}

/// What a [`SessionLease`] shares with the task that renews it.
#[derive(Clone)]
struct Renewer {
    renewal_session: Session,
    protected_session: SessionId,
    timeout_us: u64,
    state: Arc<LeaseState>,
}

impl Renewer {
    fn get_table(&self) -> &LeaseTable {
        self.renewal_session.client.get_leases()
    }

    fn find_protected_session(&self) -> Option<Session> {
        let sessions = self.renewal_session.client.lock_sessions();
        Some(Session {
            shared: sessions.get(&self.protected_session.into())?.clone(),
            ..self.renewal_session.clone()
        })
    }

    fn create_replaced_error(&self) -> Error {
        NotSent::LeaseLost(self.protected_session, LeaseLoss::Replaced).into()
    }

    /// Calls `update` with the session's leases and the index of this one, unless it has been replaced. The table is
    /// locked meanwhile, so a submission in `update` precedes those of a later arming.
    fn update_leases<T>(
        &self,
        update: impl FnOnce(&mut Vec<Arc<LeaseState>>, usize) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut leases = self.get_table().lock_leases();
        let cells = leases.entry(self.protected_session).or_default();
        let result = match cells.iter().position(|cell| Arc::ptr_eq(cell, &self.state)) {
            Some(index) => update(cells, index),
            None => Err(self.create_replaced_error()),
        };
        if cells.is_empty() {
            leases.remove(&self.protected_session);
        }
        result
    }

    /// Removes this lease, and calls `finish` with the session's other leases while the table is still locked.
    fn remove_lease<T>(
        &self,
        finish: impl FnOnce(&[Arc<LeaseState>]) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.update_leases(|cells, index| {
            let state = cells.remove(index);
            let result = finish(cells);
            // The next arming must see whether the renewals' session is closing.
            _ = state.removal.set(());
            result
        })
    }

    /// Without `may_arm`, the request has no effect after a lapse, however long the network has delayed it.
    fn submit_renewal(&self, may_arm: bool) -> Result<Pending, Error> {
        let (session, timeout_us) = (self.protected_session, self.timeout_us);
        self.update_leases(|_, _| {
            // An arming would revert an ending that has been submitted.
            let operation = if may_arm && !self.state.is_ending.load(Ordering::Relaxed) {
                MarketOperation::ArmSessionLease {
                    session,
                    timeout_us,
                }
            } else {
                MarketOperation::ExtendSessionLease {
                    session,
                    timeout_us,
                }
            };
            self.renewal_session.submit_unlimited(&operation)
        })
    }

    fn replace_earlier_leases(&self) -> Result<(), Error> {
        self.update_leases(|cells, index| {
            for cell in cells.drain(..index) {
                _ = cell.first_loss.set(LeaseLoss::Replaced);
                _ = cell.removal.set(());
            }
            self.state.is_held.store(true, Ordering::Relaxed);
            self.get_table().has_armed.store(true, Ordering::Relaxed);
            Ok(())
        })
    }

    fn finish_ending(&self, cancels_orders: bool) -> Result<Pending, Error> {
        self.remove_lease(|others| {
            if others
                .iter()
                .any(|other| !other.is_ending.load(Ordering::Relaxed))
            {
                return Err(self.create_replaced_error());
            }
            let pending = self.submit_end(cancels_orders);
            self.renewal_session.begin_closing();
            pending
        })
    }

    /// Reverts the request `arming` of a call that has failed or was dropped, unless another lease renews it.
    async fn revert_arming(self, arming: Pending) -> Result<(), Error> {
        let result = arming.await.and_then(|response| response.get_book_result());
        let is_renewed = |other: &Arc<LeaseState>| {
            !matches!(other.first_loss.get(), Some(LeaseLoss::SessionFailed(_)))
        };
        let is_released = |other: &Arc<LeaseState>| other.is_released.load(Ordering::Relaxed);
        self.remove_lease(|others| {
            match result {
                Ok(OperationResult::Applied) if others.iter().any(is_released) => {
                    return self.submit_early_end(false).map(Pending::discard);
                }
                _ if others.iter().any(is_renewed) => return Ok(()),
                Ok(OperationResult::Applied) => self.submit_end(false)?.discard(),
                // The request has failed, or has left the lease of an earlier holder as it was.
                _ => {}
            }
            self.renewal_session.begin_closing();
            Ok(())
        })
    }

    fn submit_end(&self, cancels_orders: bool) -> Result<Pending, Error> {
        self.renewal_session
            .submit_unlimited(&MarketOperation::EndSessionLease {
                session: self.protected_session,
                cancels_orders,
            })
    }

    /// Ends the lease ahead of orders in flight. [`Self::finish_ending`] follows once they have completed.
    fn submit_early_end(&self, cancels_orders: bool) -> Result<Pending, Error> {
        self.renewal_session
            .submit_unlimited(&MarketOperation::BeginLeaseEnding {
                session: self.protected_session,
                cancels_orders,
            })
    }

    /// Submits what it can at once, and leaves the rest to a task. That sends the first result of an ending to `reply`.
    fn begin_ending(self, cancels_orders: bool, reply: Reply) {
        let client = self.renewal_session.client.clone();
        let guard = TaskGuard::new(client.get_mailbox());
        // The requests of a replaced lease's session belong to its successor.
        let session = (self.find_protected_session()).filter(|_| !self.state.removal.initialized());
        // A cancellation must not reach the session's later orders.
        let barrier = session
            .as_ref()
            .filter(|_| cancels_orders)
            .map(Barrier::new);
        let earlier_requests = session.and_then(|session| {
            let end = match &barrier {
                Some(barrier) => session.expire_waiting_orders(barrier.first_number),
                None => session.get_next_number(),
            };
            let is_waiting = session.shared.lock_results().has_unfinished_requests(end);
            is_waiting.then_some((session, end))
        });

        let tasks = client.get_tasks();
        match earlier_requests {
            None => {
                let pending = self.finish_ending(cancels_orders);
                tasks.spawn_task(async move {
                    let result = async { pending?.await }.await;
                    drop((barrier, guard));
                    _ = reply.send(result);
                })
            }
            Some((session, end)) if cancels_orders => tasks.spawn_task(async move {
                self.cancel_after_requests(&session, end, reply).await;
                drop((barrier, guard));
            }),
            Some((session, end)) => {
                let pending = self.update_leases(|_, _| {
                    self.state.is_released.store(true, Ordering::Relaxed);
                    self.submit_early_end(false)
                });
                tasks.spawn_task(async move {
                    _ = reply.send(async { pending?.await }.await);
                    drop(guard);
                    wait_for_requests(&session, end).await;
                    _ = self.finish_ending(false).map(Pending::discard);
                })
            }
        };
    }

    /// Cancels the orders after the requests of `session` before `end`, or else after [`CANCELLATION_DELAY_MAX`].
    async fn cancel_after_requests(self, session: &Session, end: RequestNumber, reply: Reply) {
        let completion = wait_for_requests(session, end);
        if tokio::time::timeout(CANCELLATION_DELAY_MAX, completion)
            .await
            .is_ok()
        {
            _ = reply.send(async { self.finish_ending(true)?.await }.await);
            return;
        }

        // Without a lease the book refuses the orders with `needs_lease`, which those from before the arming can lack.
        let first_number = RequestNumber(self.state.first_number.load(Ordering::Relaxed));
        let has_earlier_requests =
            (session.shared.lock_results()).has_unfinished_requests(first_number.min(end));
        let pending = self.update_leases(|_, _| {
            if has_earlier_requests {
                self.submit_early_end(true)
            } else {
                self.submit_end(true)
            }
        });
        let result = async { pending?.await }.await;
        let has_canceled =
            (result.as_ref()).is_ok_and(|response| response.get_book_result().is_ok());
        _ = reply.send(result);
        wait_for_requests(session, end).await;
        // A needless second cancellation could reach the orders of a process that has resumed the session since.
        let cancels_again = has_earlier_requests || !has_canceled;
        _ = async { self.finish_ending(cancels_again)?.await }.await;
    }

    async fn run_renewals(self) {
        let mut submitted_at = Instant::now();
        let mut has_lapsed = false;
        loop {
            if !has_lapsed {
                sleep_until(submitted_at + RENEWAL_INTERVAL).await;
            }
            submitted_at = Instant::now();
            let result = async { self.submit_renewal(has_lapsed)?.await?.get_book_result() }.await;
            has_lapsed = result == Err(Rejection::Book(RejectReason::LeaseLapsed).into());
            match result {
                _ if has_lapsed && self.state.is_ending.load(Ordering::Relaxed) => {
                    has_lapsed = false
                }
                _ if has_lapsed => self.report_loss(LeaseLoss::Lapsed),
                Ok(_) => {}
                Err(Error::Rejected(rejection)) => self.report_loss(LeaseLoss::Rejected(rejection)),
                Err(
                    Error::NotSent(NotSent::SessionFailed(error))
                    | Error::OutcomeUnknown {
                        cause: UnknownCause::SessionFailed(error),
                        ..
                    },
                ) => return self.report_loss(LeaseLoss::SessionFailed(error)),
                // The lease is no longer current, or the client is closed.
                Err(_) => return,
            }
        }
    }

    fn report_loss(&self, loss: LeaseLoss) {
        self.state.report_loss(self.protected_session, loss);
    }
}

impl Client {
    /// Arms the lease of `session`, and returns once it is in effect. The book raises `timeout` to its minimum, 7 s by
    /// default. It replaces an earlier lease of that session, of this process or another.
    ///
    /// If it fails or is dropped, this client's earlier [`SessionLease`] stays as it is, with its loss. Without one,
    /// the client disarms a lease that this call has armed, and lets the lease of an earlier holder lapse.
    pub async fn arm_cancel_on_disconnect(
        &self,
        session: SessionId,
        timeout: Duration,
    ) -> Result<SessionLease, Error> {
        let request_timeout = self.get_options().request_timeout;
        let earlier_leases = self.get_leases().lock_leases().get(&session).cloned();
        for state in earlier_leases.unwrap_or_default() {
            if state.is_ending.load(Ordering::Relaxed) && !state.is_released.load(Ordering::Relaxed)
            {
                let removal = tokio::time::timeout(request_timeout, state.removal.wait()).await;
                removal.map_err(|_| self.explain_timeout(RequestNumber(0), request_timeout))?;
            }
        }

        // The renewals take no request number from the orders and do not wait behind them, and only processes that protect
        // the same session shut each other out.
        let renewer = Renewer {
            renewal_session: self
                .open_internal_session(SessionSpace::Lease.to_key(session), request_timeout)
                .await?,
            protected_session: session,
            timeout_us: timeout.as_micros().try_into().unwrap_or(u64::MAX),
            state: Arc::default(),
        };
        self.get_leases()
            .lock_leases()
            .entry(session)
            .or_default()
            .push(renewer.state.clone());
        let mut lease = SessionLease {
            renewer: renewer.clone(),
            arming: None,
        };

        // The first request leaves an earlier holder's deadline as it is, in case this call is dropped.
        let mut may_arm = true;
        loop {
            let arming = lease.arming.insert(renewer.submit_renewal(may_arm)?);
            may_arm = match arming.peek_result(request_timeout).await?.get_book_result() {
                Ok(OperationResult::SessionLeaseExtended) if may_arm => false,
                Ok(_) => break,
                Err(Error::Rejected(Rejection::Book(RejectReason::LeaseLapsed))) => true,
                Err(error) => return Err(error),
            };
        }
        lease.arming = None;
        renewer.replace_earlier_leases()?;
        if let Some(session) = renewer.find_protected_session() {
            let first_number = session.protect_unsent_orders().0;
            (renewer.state.first_number).store(first_number, Ordering::Relaxed);
        }
        self.get_tasks().spawn_task(renewer.run_renewals());
        Ok(lease)
    }
}

/// Keeps the orders of one session in the book for as long as this process reaches the cluster.
///
/// A thread of the client renews the lease. When the process dies, is cut off or drops this value, the book cancels the
/// session's orders after the timeout. After a [`LeaseLoss`], the session's new orders and replaces fail with
/// [`NotSent::LeaseLost`] until this value is replaced, ended or dropped.
#[must_use = "dropping it lets the lease lapse"]
pub struct SessionLease {
    renewer: Renewer,
    /// The first renewal, until the application has received this value.
    arming: Option<Pending>,
}

impl SessionLease {
    /// Calls [`Client::arm_cancel_on_disconnect`] on the client of `any_session`, which it does not use otherwise.
    pub async fn start(
        any_session: Session,
        protected_session: SessionId,
        timeout: Duration,
    ) -> Result<Self, Error> {
        let client = any_session.client;
        client
            .arm_cancel_on_disconnect(protected_session, timeout)
            .await
    }

    /// Returns why the lease was first lost, if a renewal has found that.
    pub fn get_loss(&self) -> Option<LeaseLoss> {
        let is_closed = self.renewer.renewal_session.client.is_closed();
        self.renewer
            .state
            .first_loss
            .get()
            .copied()
            .or(is_closed.then_some(LeaseLoss::Closed))
    }

    /// Waits until [`Self::get_loss`] has a value. It is cancel-safe.
    pub async fn wait_for_loss(&self) -> LeaseLoss {
        tokio::select! {
            biased;
            loss = self.renewer.state.first_loss.wait() => *loss,
            () = self.renewer.renewal_session.client.wait_until_closed() => LeaseLoss::Closed,
        }
    }

    /// Disarms the lease, even if the future is dropped. The orders that its session has submitted stay, unless
    /// `cancels_orders` is set. Then those that are still in flight after one second are rejected.
    pub fn end(self, cancels_orders: bool) -> impl Future<Output = Result<(), Error>> {
        let renewer = self.renewer.clone();
        renewer.state.is_held.store(false, Ordering::Relaxed);
        renewer.state.is_ending.store(true, Ordering::Relaxed);
        let client = renewer.renewal_session.client.clone();
        let number = renewer.renewal_session.get_next_number();

        let (reply, result) = oneshot::channel();
        renewer.begin_ending(cancels_orders, reply);

        let was_closed = client.is_closed();
        async move {
            let timeout = client.get_options().request_timeout;
            match tokio::time::timeout(timeout, result).await {
                Ok(Ok(response)) => response?.get_book_result().map(drop),
                _ if was_closed => Err(NotSent::Closed.into()),
                Ok(Err(_)) => Err(Error::OutcomeUnknown {
                    number,
                    cause: UnknownCause::Closed,
                }),
                Err(_) => Err(client.explain_timeout(number, timeout)),
            }
        }
    }
}

impl Drop for SessionLease {
    fn drop(&mut self) {
        let renewer = &self.renewer;
        if let Some(arming) = self.arming.take() {
            renewer.state.is_ending.store(true, Ordering::Relaxed);
            let tasks = renewer.renewal_session.client.get_tasks();
            tasks.spawn_task(renewer.clone().revert_arming(arming));
        } else if !renewer.state.is_ending.load(Ordering::Relaxed) {
            _ = renewer.remove_lease(|_| Ok(()));
        }
    }
}
