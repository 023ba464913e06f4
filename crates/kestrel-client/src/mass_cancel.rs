//! A mass cancel, which takes one request of its session per page.
//!
//! Once its caller has stopped waiting, the session's later requests must follow the last page, and still get their
//! numbers at once. So the remaining pages reserve numbers, and the unused ones complete without an effect. If too
//! few are available, the session refuses new orders and replaces until the last page has completed.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use kestrel_book::{
    ClientOrderId, MASS_CANCEL_ORDERS_MAX, Operation, OperationResult, RejectReason, Side, Symbol,
};
use kestrel_protocol::codec;
use kestrel_protocol::ids::Timestamp;
use tokio::sync::watch;

use crate::labels::{DeferredOperation, DeferredRequest};
use crate::{Error, Pending, Rejection, RequestNumber, Session, UnknownCause};

/// Numbers are reserved only in the first of this many parts of the session's window, which bounds their sum.
const WINDOW_DIVISOR: u32 = 4;
/// Delay before a page that a limit has refused is sent again.
const RETRY_DELAY: Duration = Duration::from_millis(100);

struct MassCancel {
    session: Session,
    symbol: Option<Symbol>,
    side: Option<Side>,
    /// The requests of the reserved numbers. It is `None` once the mass cancel has ended.
    reserved: Mutex<Option<VecDeque<Pending>>>,
    /// It counts toward `Results::unreserved_mass_cancel_count`. The session's lock guards it.
    is_unreserved: AtomicBool,
}

/// Reserves the numbers when the caller stops waiting.
struct ReservationGuard(Arc<MassCancel>);

impl Drop for ReservationGuard {
    fn drop(&mut self) {
        self.0.reserve_numbers();
    }
}

impl MassCancel {
    fn lock_reserved(&self) -> MutexGuard<'_, Option<VecDeque<Pending>>> {
        self.reserved.lock().expect("no holder of the lock panics")
    }

    fn create_operation(&self, start: Option<ClientOrderId>) -> Operation {
        Operation::MassCancel {
            symbol: self.symbol,
            side: self.side,
            start,
        }
    }

    fn reserve_numbers(&self) {
        let session = &self.session;
        let limits = session.client.get_cluster().get_latest_membership().limits;
        let mut reserved = self.lock_reserved();
        let mut results = session.shared.lock_results();
        let Some(reserved) = reserved.as_mut().filter(|_| results.ending.is_none()) else {
            return;
        };

        // Each resting order has taken a number. Twice its pages leave room for a restart.
        let page_count = 2 * (results.get_next_number().0 / MASS_CANCEL_ORDERS_MAX as u64);
        let end = results.get_window_end(
            limits.session_window / WINDOW_DIVISOR,
            session.shared.acknowledgement,
        );
        let available_count = end.0.saturating_sub(results.get_next_number().0);
        if available_count < page_count {
            self.is_unreserved.store(true, Ordering::Relaxed);
            results.unreserved_mass_cancel_count += 1;
        }
        for _ in 0..page_count.min(available_count) {
            let request = DeferredRequest {
                number: results.get_next_number(),
                operation: DeferredOperation::Reserved,
                options: Default::default(),
            };
            results.deferred.push_back(request);
            reserved.push_back(session.add_pending(&mut results, None));
        }
    }

    fn submit_page(&self, start: Option<ClientOrderId>) -> Result<Pending, Error> {
        let (session, operation) = (&self.session, self.create_operation(start));
        let mut reserved = self.lock_reserved();
        let mut results = session.shared.lock_results();
        if let Some(ending) = results.ending {
            return Err(ending.to_not_sent());
        }
        let Some(pending) = reserved.as_mut().and_then(VecDeque::pop_front) else {
            return session.queue_request(&mut results, &operation, Default::default());
        };
        session.fill_reservation(
            &mut results,
            pending.get_number(),
            codec::encode(&operation),
            None,
        );
        Ok(pending)
    }

    /// Continues after `pending`, the first page, and sends the number of each later one to `progress`.
    async fn cancel_pages(
        &self,
        mut pending: Pending,
        progress: &watch::Sender<RequestNumber>,
        total_count: &mut u64,
    ) -> Result<(), Error> {
        let first_number = pending.get_number();
        let mut start = None;
        loop {
            let is_first = pending.get_number() == first_number;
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
            pending = self.submit_page(start)?;
            progress.send_replace(pending.get_number());
        }
    }

    /// Lets the session's later requests and its closing proceed.
    fn release_session(&self) {
        let session = &self.session;
        let unused = self.lock_reserved().take().unwrap_or_default();
        let mut results = session.shared.lock_results();
        for number in unused.iter().rev().map(Pending::get_number) {
            session.fill_reservation(
                &mut results,
                number,
                codec::encode(&self.create_operation(None)),
                Some(Timestamp(0)),
            );
        }
        results.mass_cancel_count -= 1;
        results.unreserved_mass_cancel_count -=
            usize::from(self.is_unreserved.load(Ordering::Relaxed));
        session.close_if_idle(&mut results);
        drop(results);

        unused
            .into_iter()
            .for_each(|pending| drop(pending.into_internal()));
        session
            .client
            .get_mailbox()
            .mass_cancel_count
            .send_modify(|count| *count -= 1);
    }

    async fn run_task(
        self: Arc<Self>,
        first_page: Pending,
        progress: watch::Sender<RequestNumber>,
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
            reserved: Mutex::new(Some(VecDeque::new())),
            is_unreserved: false.into(),
        });
        let first_page = self.begin_mass_cancel(&mass_cancel.create_operation(None))?;
        let _guard = ReservationGuard(mass_cancel.clone());
        let (progress, mut latest_number) = watch::channel(first_page.get_number());
        let task = self
            .client
            .get_tasks()
            .spawn_task(mass_cancel.run_task(first_page, progress));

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
        self.client
            .get_mailbox()
            .mass_cancel_count
            .send_modify(|count| *count += 1);
        Ok(pending)
    }
}
