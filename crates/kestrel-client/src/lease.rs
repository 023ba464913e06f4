//! Cancel on disconnect.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use foldhash::HashMap;
use kestrel_book::{MarketOperation, OperationResult, Request};
use kestrel_protocol::ids::RulesVersion;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep_until};

use crate::{
    Client, Error, NotSent, Operation, Pending, Rejection, Session, SessionError, SessionId,
    UnknownCause,
};

/// The book's shortest lease allows for this interval.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// The renewals use the protected session's id plus this offset, modulo 2^32. They thus take no request number from the
/// orders and do not wait behind them, and only processes that protect the same session shut each other out.
/// It is 2^32 divided by the golden ratio, because the ids that applications choose often differ by round numbers.
pub(crate) const RENEWAL_SESSION_OFFSET: u32 = 2_654_435_769;

/// Why a [`SessionLease`] has not kept its session's orders, or no longer keeps them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LeaseLoss {
    /// The renewal that found this has armed the lease again, so orders that were in flight are protected.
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

/// The first loss of one lease. Its address identifies that lease.
type LossCell = Arc<SetOnce<LeaseLoss>>;

/// For each protected session, the lease that the application holds, if any, followed by the unfinished armings.
type SessionLeases = HashMap<SessionId, Vec<LossCell>>;

/// The leases of one client that have not been replaced.
#[derive(Default)]
pub(crate) struct LeaseTable {
    leases: Mutex<SessionLeases>,
    /// Until it is set, a submission need not lock `leases`.
    has_lost_lease: AtomicBool,
}

impl LeaseTable {
    fn lock_leases(&self) -> MutexGuard<'_, SessionLeases> {
        self.leases.lock().expect("no holder of the lock panics")
    }

    /// Fails if `operation` is a new order or a replace, and the lease of `session` is lost.
    pub fn check_submission(
        &self,
        session: SessionId,
        operation: &impl Operation,
    ) -> Result<(), NotSent> {
        if !self.has_lost_lease.load(Ordering::Relaxed) {
            return Ok(());
        }
        let loss = self
            .lock_leases()
            .get(&session)
            .and_then(|cells| cells.first()?.get().copied());
        match loss {
            Some(loss) if is_order_entry(operation) => Err(NotSent::LeaseLost(session, loss)),
            _ => Ok(()),
        }
    }
}

fn is_order_entry(operation: &impl Operation) -> bool {
    let mut bytes = Vec::new();
    operation.encode_into(&mut bytes);
    matches!(
        Request::decode(&bytes, RulesVersion::CURRENT).and_then(|request| request.get_operation()),
        Some(kestrel_book::Operation::New(_) | kestrel_book::Operation::Replace(_))
    )
}

/// What a [`SessionLease`] shares with the task that renews it.
#[derive(Clone)]
struct Renewer {
    renewal_session: Session,
    protected_session: SessionId,
    timeout_us: u64,
    loss: LossCell,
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
        update: impl FnOnce(&mut Vec<LossCell>, usize) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut leases = self.get_table().lock_leases();
        let cells = leases.entry(self.protected_session).or_default();
        let result = match cells.iter().position(|cell| Arc::ptr_eq(cell, &self.loss)) {
            Some(index) => update(cells, index),
            None => Err(self.create_replaced_error()),
        };
        if cells.is_empty() {
            leases.remove(&self.protected_session);
        }
        result
    }

    fn submit_renewal(&self) -> Result<Pending, Error> {
        let operation = MarketOperation::RenewSessionLease {
            session: self.protected_session,
            timeout_us: self.timeout_us,
        };
        self.update_leases(|_, _| self.renewal_session.submit_unlimited(&operation))
    }

    fn replace_earlier_leases(&self) -> Result<(), Error> {
        self.update_leases(|cells, index| {
            for cell in cells.drain(..index) {
                _ = cell.set(LeaseLoss::Replaced);
            }
            Ok(())
        })
    }

    fn submit_end(&self, cancels_orders: bool) -> Result<Pending, Error> {
        let pending = self
            .renewal_session
            .submit_unlimited(&MarketOperation::EndSessionLease {
                session: self.protected_session,
                cancels_orders,
            });
        self.renewal_session.begin_closing();
        pending
    }

    async fn run_renewals(self) {
        let mut submitted_at = Instant::now();
        loop {
            sleep_until(submitted_at + RENEWAL_INTERVAL).await;
            submitted_at = Instant::now();
            let result = async { self.submit_renewal()?.await?.get_book_result() }.await;
            match result {
                Ok(OperationResult::SessionLeaseExtended) => {}
                Ok(_) => self.report_loss(LeaseLoss::Lapsed),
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
        self.get_table()
            .has_lost_lease
            .store(true, Ordering::Relaxed);
        if self.loss.set(loss).is_ok() {
            tracing::warn!(session = %self.protected_session, %loss, "cancel on disconnect is lost");
        }
    }
}

impl Client {
    /// Arms the lease of `session`, and returns once it is in effect. The book raises `timeout` to its minimum, 7 s by
    /// default. It replaces an earlier lease of that session, of this process or another.
    ///
    /// If it fails or is dropped, this client's earlier [`SessionLease`] stays as it is, with its loss. The client
    /// disarms the lease again unless that one still renews it.
    pub async fn arm_cancel_on_disconnect(
        &self,
        session: SessionId,
        timeout: Duration,
    ) -> Result<SessionLease, Error> {
        let renewal_id = SessionId(session.0.wrapping_add(RENEWAL_SESSION_OFFSET));
        let renewer = Renewer {
            renewal_session: self
                .open_internal_session(renewal_id, self.get_options().request_timeout)
                .await?,
            protected_session: session,
            timeout_us: timeout.as_micros().try_into().unwrap_or(u64::MAX),
            loss: LossCell::default(),
        };
        self.get_leases()
            .lock_leases()
            .entry(session)
            .or_default()
            .push(renewer.loss.clone());
        let mut lease = SessionLease {
            renewer: renewer.clone(),
            is_arming: true,
        };

        let request_timeout = self.get_options().request_timeout;
        renewer
            .submit_renewal()?
            .wait(request_timeout)
            .await?
            .get_book_result()?;
        renewer.replace_earlier_leases()?;
        self.get_tasks().spawn_task(renewer.run_renewals());
        lease.is_arming = false;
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
    /// The application has not received this value.
    is_arming: bool,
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
            .loss
            .get()
            .copied()
            .or(is_closed.then_some(LeaseLoss::Closed))
    }

    /// Waits until [`Self::get_loss`] has a value. It is cancel-safe.
    pub async fn wait_for_loss(&self) -> LeaseLoss {
        tokio::select! {
            biased;
            loss = self.renewer.loss.wait() => *loss,
            () = self.renewer.renewal_session.client.wait_until_closed() => LeaseLoss::Closed,
        }
    }

    /// Disarms the lease, even if the future is dropped. The session's orders stay, unless `cancels_orders` is set.
    pub fn end(self, cancels_orders: bool) -> impl Future<Output = Result<(), Error>> {
        let pending = self.renewer.update_leases(|cells, index| {
            cells.remove(index);
            if !cells.is_empty() {
                return Err(self.renewer.create_replaced_error());
            }
            self.renewer.submit_end(cancels_orders)
        });
        let client = &self.renewer.renewal_session.client;
        let timeout = client.get_options().request_timeout;
        async move { pending?.wait(timeout).await?.get_book_result().map(drop) }
    }
}

impl Drop for SessionLease {
    fn drop(&mut self) {
        let is_renewed = |cell: &LossCell| !matches!(cell.get(), Some(LeaseLoss::SessionFailed(_)));
        _ = self.renewer.update_leases(|cells, index| {
            cells.remove(index);
            if self.is_arming && !cells.iter().any(is_renewed) {
                self.renewer.submit_end(false)?.discard();
            }
            Ok(())
        });
    }
}
