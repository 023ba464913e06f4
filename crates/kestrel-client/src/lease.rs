//! Cancel on disconnect.

use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Waker;
use std::time::Duration;

use foldhash::HashMap;
use kestrel_book::{MarketOperation, OperationResult, RejectReason};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep_until};

use crate::background::Task;
use crate::protected_orders::{encode_with_lease_flag, is_order_entry};
use crate::results::SharedSession;
use crate::{
    Client, Error, NotSent, Operation, Pending, Rejection, RequestNumber, Response, Session,
    SessionError, SessionId, UnknownCause,
};

/// The book's shortest lease allows for this interval.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// How long an ending that cancels the orders waits for the session's earlier requests. It then cancels the orders so far.
const CANCELLATION_DELAY_MAX: Duration = Duration::from_secs(1);
/// A session with unreceived results that completes no request during this many renewals waits for its application.
const STALLED_RENEWAL_COUNT: u64 = 3;
/// The renewals use the protected session's id plus this offset, modulo 2^32. They thus take no request number from the
/// orders and do not wait behind them, and only processes that protect the same session shut each other out.
/// It is 2^32 divided by the golden ratio, because the ids that applications choose often differ by round numbers.
pub(crate) const RENEWAL_SESSION_OFFSET: u32 = 2_654_435_769;

/// Why a [`SessionLease`] has not kept its session's orders, or no longer keeps them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LeaseLoss {
    /// The client arms it again. An order that was in flight is either refused or protected.
    #[error("the lease lapsed, or another process ended it")]
    Lapsed,
    /// A later call of this client has armed the same session.
    #[error("a later lease of this client has replaced it")]
    Replaced,
    /// `SessionError::WrongEpoch` means that another process has armed the same session.
    #[error("the session of its renewals has failed: {0}")]
    SessionFailed(SessionError),
    /// The renewals continue.
    #[error("a renewal was rejected: {0}")]
    Rejected(Rejection),
    /// [`Client::close`] has been called.
    #[error("the client is closed")]
    Closed,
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
    /// Its ending will cancel the orders again, which would include those that are submitted now.
    refuses_orders: AtomicBool,
    /// The number of renewals that the cluster has answered.
    renewal_count: AtomicU64,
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

    fn find_first_lease(&self, session: SessionId) -> Option<Arc<LeaseState>> {
        if !self.has_armed.load(Ordering::Relaxed) {
            return None;
        }
        self.lock_leases().get(&session)?.first().cloned()
    }

    fn find_held_lease(&self, session: SessionId) -> Option<Arc<LeaseState>> {
        self.find_first_lease(session)
            .filter(|state| state.is_held.load(Ordering::Relaxed))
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
        let loss = self.find_first_lease(session).and_then(|state| {
            if state.is_held.load(Ordering::Relaxed) {
                state.first_loss.get().copied()
            } else {
                state
                    .refuses_orders
                    .load(Ordering::Relaxed)
                    .then_some(LeaseLoss::Lapsed)
            }
        });
        match loss {
            Some(loss) if is_order_entry(&encode_book_operation(operation)) => {
                Err(NotSent::LeaseLost(session, loss))
            }
            _ => Ok(()),
        }
    }

    /// Records the loss that `response` shows, so that the application never sees the refusal before the loss.
    pub fn note_response(&self, session: SessionId, response: &Response) {
        if let Some(state) = self.find_held_lease(session)
            && response.number.0 >= state.first_number.load(Ordering::Relaxed)
            && let Ok(result) = response.decode::<OperationResult>()
            && result.get_reject_reason() == Some(RejectReason::LeaseLapsed)
        {
            state.report_loss(session, LeaseLoss::Lapsed);
        }
    }

    /// Returns `operation` with `needs_lease` set, if it is a new order and `session` has a lease.
    pub fn encode_protected_order(
        &self,
        session: SessionId,
        operation: &impl Operation,
    ) -> Option<Vec<u8>> {
        self.find_held_lease(session)?;
        encode_with_lease_flag(&encode_book_operation(operation), true)
    }
}

/// Returns no bytes for an administrative operation.
pub(crate) fn encode_book_operation<T: Operation>(operation: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    if !T::IS_ADMINISTRATIVE {
        operation.encode_into(&mut bytes);
    }
    bytes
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
        let operation = if may_arm {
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
        self.update_leases(|_, _| self.renewal_session.submit_unlimited(&operation))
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
        self.remove_lease(|others| {
            match result {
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

    /// Waits until only the application can let `session` continue, because its unreceived results fill a quota.
    async fn wait_for_stall(&self, session: &SharedSession) {
        let get_renewal_count = || self.state.renewal_count.load(Ordering::Relaxed);
        let (mut last_completed, mut start_count) = (None, get_renewal_count());
        loop {
            let (completed, released) = {
                let results = session.lock_results();
                (
                    results.get_completed_through(),
                    results.get_released_through(),
                )
            };
            if last_completed != Some(completed) || released >= completed {
                (last_completed, start_count) = (Some(completed), get_renewal_count());
            } else if get_renewal_count() >= start_count + STALLED_RENEWAL_COUNT {
                return;
            }
            tokio::time::sleep(RENEWAL_INTERVAL / 2).await;
        }
    }

    /// Ends the lease after the requests of `session` before `end`.
    async fn end_after_requests(
        self,
        session: &SharedSession,
        end: RequestNumber,
        cancels_orders: bool,
    ) -> Result<Response, Error> {
        let mut completion =
            poll_fn(|context| session.lock_results().poll_completion(end, context.waker()));
        if !cancels_orders {
            tokio::select! {
                () = completion => {}
                () = self.wait_for_stall(session) => {}
            }
            return self.finish_ending(false)?.await;
        }
        if tokio::time::timeout(CANCELLATION_DELAY_MAX, &mut completion)
            .await
            .is_ok()
        {
            return self.finish_ending(true)?.await;
        }

        // After an ending, the book refuses the orders that need the lease. Those from before the arming need a second
        // cancellation, and until then the lease, in case the process dies.
        let first_number = RequestNumber(self.state.first_number.load(Ordering::Relaxed));
        let has_earlier_requests = session
            .lock_results()
            .poll_completion(first_number.min(end), Waker::noop())
            .is_pending();
        let cancellation = self.update_leases(|_, _| {
            self.state
                .refuses_orders
                .store(has_earlier_requests, Ordering::Relaxed);
            self.submit_end(true)
        })?;
        if has_earlier_requests {
            self.submit_renewal(true)?.discard();
        }
        let has_failed = cancellation
            .await
            .and_then(|response| response.get_book_result())
            .is_err();
        completion.await;
        self.finish_ending(has_earlier_requests || has_failed)?
            .await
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
                _ if has_lapsed && self.state.is_ending.load(Ordering::Relaxed) => return,
                _ if has_lapsed => self.report_loss(LeaseLoss::Lapsed),
                Ok(_) => _ = self.state.renewal_count.fetch_add(1, Ordering::Relaxed),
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
            if state.is_ending.load(Ordering::Relaxed) {
                let removal = tokio::time::timeout(request_timeout, state.removal.wait()).await;
                removal.map_err(|_| self.explain_timeout(RequestNumber(0), request_timeout))?;
            }
        }

        let renewal_id = SessionId(session.0.wrapping_add(RENEWAL_SESSION_OFFSET));
        let renewer = Renewer {
            renewal_session: self
                .open_internal_session(renewal_id, self.get_options().request_timeout)
                .await?,
            protected_session: session,
            timeout_us: timeout.as_micros().try_into().unwrap_or(u64::MAX),
            state: Arc::default(),
        };
        self.get_mailbox().queue_task(Task::Prioritize(renewal_id));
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
        let protected_session = self.lock_sessions().get(&session).cloned();
        let first_number =
            protected_session.map_or(0, |session| session.lock_results().get_next_number().0);
        renewer
            .state
            .first_number
            .store(first_number, Ordering::Relaxed);
        renewer.replace_earlier_leases()?;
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

    /// Disarms the lease after the requests that its session has submitted, even if the future is dropped. The session's
    /// orders stay, unless `cancels_orders` is set.
    pub fn end(self, cancels_orders: bool) -> impl Future<Output = Result<(), Error>> {
        let renewer = self.renewer.clone();
        renewer.state.is_held.store(false, Ordering::Relaxed);
        renewer.state.is_ending.store(true, Ordering::Relaxed);
        let client = renewer.renewal_session.client.clone();
        let number = renewer.renewal_session.get_next_number();

        let session = client
            .lock_sessions()
            .get(&renewer.protected_session)
            .cloned();
        // The requests of a replaced lease's session belong to its successor.
        let barrier = session
            .filter(|_| !renewer.state.removal.initialized())
            .and_then(|session| {
                let end = client.prepare_lease_ending(&session, cancels_orders);
                let completion = session.lock_results().poll_completion(end, Waker::noop());
                completion.is_pending().then_some((session, end))
            });
        let task = match barrier {
            None => {
                let pending = renewer.finish_ending(cancels_orders);
                client.get_tasks().spawn_task(async move { pending?.await })
            }
            Some((session, end)) => client.get_tasks().spawn_task(async move {
                renewer
                    .end_after_requests(&session, end, cancels_orders)
                    .await
            }),
        };

        let was_closed = client.is_closed();
        async move {
            let timeout = client.get_options().request_timeout;
            match tokio::time::timeout(timeout, task).await {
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
