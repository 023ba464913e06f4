//! A session of the async client, and the future of one request.

use std::future::{Future, poll_fn};
use std::pin::Pin;
use std::sync::{Arc, MutexGuard};
use std::task::{Context, Poll};
use std::time::Duration;

use kestrel_protocol::client::{Acknowledgement, RequestOptions};
use kestrel_protocol::ids::{RequestNumber, SessionId};
use kestrel_protocol::request::SessionError;

use crate::background::Task;
use crate::labels::{DeferredOperation, DeferredRequest};
use crate::results::{Claim, Ending, Results, SharedSession};
use crate::{Client, Error, Operation, RawOperation, Rejection, Response};

/// An ordered stream of requests, each of which executes at most once. Clones share the session.
///
/// ```no_run
/// use kestrel_book::{ClientOrderId, NewOrder, Operation, Quantity, Side};
/// use kestrel_client::{Error, Session};
///
/// # async fn trade(session: Session) -> anyhow::Result<()> {
/// let id = ClientOrderId(session.get_next_number().0);
/// let order = NewOrder::new(id, "ACME".parse()?, Side::Buy, Some("99.50".parse()?), Quantity(100));
/// let cancel = Operation::Cancel {
///     client_order_id: ClientOrderId(id.0 + 1),
///     original_client_order_id: id,
/// };
///
/// // Both are in flight at once, and execute in this order.
/// for pending in [session.submit(&Operation::New(order))?, session.submit(&cancel)?] {
///     match pending.await?.get_order_result() {
///         Ok(quantities) => println!("{quantities:?}"),
///         Err(Error::Rejected(reason)) => println!("rejected: {reason}"),
///         Err(error) => return Err(error.into()),
///     }
/// }
/// # Ok(())
/// # }
/// ```
#[derive(Clone)]
pub struct Session {
    pub(crate) client: Client,
    pub(crate) shared: Arc<SharedSession>,
    pub(crate) request_timeout: Duration,
}

impl Session {
    /// Returns the id with which it was opened.
    pub fn get_id(&self) -> SessionId {
        self.shared.key.id
    }

    /// Returns the results that an earlier process had not acknowledged, in order. Whatever it sent after the last of
    /// them has not executed and never will.
    pub fn get_recovered(&self) -> &[Response] {
        self.shared
            .recovered
            .get()
            .and_then(|result| result.as_deref().ok())
            .unwrap_or_default()
    }

    /// Counts the recovered results as received, which acknowledges them in an `Acknowledgement::OnDelivery` session.
    pub fn release_recovered(&self) {
        if let Some(last) = self.get_recovered().last()
            && self.shared.acknowledgement == Acknowledgement::OnDelivery
        {
            self.acknowledge(last.number);
        }
    }

    /// Returns the number that the next submitted request gets.
    pub fn get_next_number(&self) -> RequestNumber {
        self.shared.lock_results().get_next_number()
    }

    /// Submits `operation` and waits up to `Options::request_timeout`. After a timeout the client keeps retrying, and
    /// the result goes to [`Self::take_unclaimed`].
    pub async fn execute(&self, operation: &impl Operation) -> Result<Response, Error> {
        self.submit(operation)?.wait(self.request_timeout).await
    }

    /// Like [`Self::execute`], for a read: after a timeout, or if the future is dropped, its result is discarded.
    /// It needs no [`Self::acknowledge`].
    pub async fn execute_query(&self, operation: &impl Operation) -> Result<Response, Error> {
        let mut pending = self.submit(operation)?.into_internal();
        pending.wait(self.request_timeout).await
    }

    /// Queues `operation`. A session's requests execute in the order of these calls.
    pub fn submit(&self, operation: &impl Operation) -> Result<Pending, Error> {
        self.submit_with(operation, RequestOptions::default())
    }

    /// Like [`Self::submit`], with an expiry or a receipt.
    pub fn submit_with<T: Operation>(
        &self,
        operation: &T,
        mut options: RequestOptions,
    ) -> Result<Pending, Error> {
        options.is_administrative |= T::IS_ADMINISTRATIVE;
        let leases = self.client.get_leases();
        let protected_order = leases.encode_protected_order(self.get_id(), operation);
        let mut results = self.admit_submission(operation)?;
        match protected_order {
            Some(bytes) => self.queue_request(&mut results, &RawOperation(&bytes), options),
            None => self.queue_request(&mut results, operation, options),
        }
    }

    /// Queues the next request of a lease, even if the backlog is full. Its result is discarded on drop.
    pub(crate) fn submit_unlimited(&self, operation: &impl Operation) -> Result<Pending, Error> {
        let mut results = self.lock_open_results()?;
        let pending = self.queue_request(&mut results, operation, RequestOptions::default())?;
        drop(results);
        Ok(pending.into_internal())
    }

    /// Checks `operation` against every limit. The caller holds the lock until it has queued the request, so that the
    /// order of the queue is the order of the numbers.
    pub(crate) fn admit_submission(
        &self,
        operation: &impl Operation,
    ) -> Result<MutexGuard<'_, Results>, Error> {
        operation.validate()?;
        self.client
            .get_leases()
            .check_submission(self.get_id(), operation)?;
        let results = self.lock_open_results()?;
        self.client
            .get_mailbox()
            .check_backlog(results.deferred.len())?;
        Ok(results)
    }

    fn lock_open_results(&self) -> Result<MutexGuard<'_, Results>, Error> {
        let limits = self.client.get_cluster().get_latest_membership().limits;
        let results = self.shared.lock_results();
        results.check_submission(limits.session_window, self.shared.acknowledgement)?;
        Ok(results)
    }

    pub(crate) fn queue_request(
        &self,
        results: &mut Results,
        operation: &impl Operation,
        options: RequestOptions,
    ) -> Result<Pending, Error> {
        if results.deferred.is_empty() {
            self.client
                .get_mailbox()
                .queue_submission(&self.shared, operation, options)?;
        } else {
            self.client
                .get_mailbox()
                .encode_operation(operation, &mut Vec::new())?;
            let mut bytes = Vec::new();
            operation.encode_into(&mut bytes);
            results.deferred.push_back(DeferredRequest {
                number: results.get_next_number(),
                operation: DeferredOperation::Encoded(bytes),
                options,
            });
        }
        Ok(self.add_pending(results, None))
    }

    pub(crate) fn add_pending(
        &self,
        results: &mut Results,
        rejection: Option<Rejection>,
    ) -> Pending {
        let number = results.get_next_number();
        results.add_request(rejection);
        self.create_pending(number)
    }

    fn create_pending(&self, number: RequestNumber) -> Pending {
        Pending {
            session: self.clone(),
            number,
            claim_on_drop: Some(Claim::Unclaimed),
        }
    }

    /// Withdraws an unfinished request. It then completes as `Rejection::Voided`, or, if it has executed, with its
    /// result and the receipt that it has asked for.
    pub fn void(&self, number: RequestNumber) {
        let mut results = self.shared.lock_results();
        if results
            .deferred
            .front()
            .is_some_and(|request| request.number <= number)
        {
            return results.set_rejection(number, Rejection::Voided);
        }
        self.client
            .get_mailbox()
            .queue_task(Task::Void(self.shared.clone(), number));
    }

    /// Lets the replicas discard the completed results up to `through`. An `Acknowledgement::Explicit` session accepts
    /// no request while `session_window` received results are unacknowledged.
    pub fn acknowledge(&self, mut through: RequestNumber) {
        if self.shared.acknowledgement == Acknowledgement::Explicit {
            let mut results = self.shared.lock_results();
            results.record_acknowledgement(through);
            through = results
                .acknowledge_internal_results()
                .unwrap_or(through)
                .max(through);
        }
        self.client
            .get_mailbox()
            .queue_task(Task::Acknowledge(self.shared.clone(), through));
    }

    /// Waits until the submitted requests have completed, and removes the session from the cluster, which frees its
    /// share of the quotas. Its unacknowledged results are discarded there, and its resting orders stay. Opening the id
    /// again creates a new session.
    ///
    /// After `Options::request_timeout` the client keeps trying, and this may be called again.
    pub async fn close(&self) -> Result<(), Error> {
        let ended = self.shared.ended.notified();
        let number = self.get_next_number();
        self.begin_closing();
        let ending = self.shared.lock_results().ending;
        let timeout = self.request_timeout;
        if ending.is_none() {
            _ = tokio::time::timeout(timeout, ended).await;
        }

        let ending = self.shared.lock_results().ending;
        match ending {
            Some(Ending::Failed(SessionError::Closed)) => {
                self.client.forget_session(&self.shared);
                Ok(())
            }
            Some(ending) => Err(ending.to_open_error()),
            None => Err(self.client.explain_timeout(number, timeout)),
        }
    }

    /// The session closes after its submitted requests, without any further call.
    pub(crate) fn begin_closing(&self) {
        let mut results = self.shared.lock_results();
        if !std::mem::replace(&mut results.is_closing, true) {
            self.close_if_idle(&mut results);
        }
    }

    /// Queues the `Close` of a closing session, unless the library has further requests to queue.
    pub(crate) fn close_if_idle(&self, results: &mut Results) {
        if !results.is_closing || !results.deferred.is_empty() || results.mass_cancel_count > 0 {
            return;
        }
        self.client
            .get_mailbox()
            .queue_task(Task::Close(self.shared.clone()));
    }

    /// Returns the results that have arrived for requests whose [`Pending`] was dropped or whose [`Self::execute`]
    /// timed out. They are not acknowledged before this call.
    pub fn take_unclaimed(&self) -> Vec<Response> {
        let release_response = |(response, pending): (Response, Pending)| {
            pending.discard();
            response
        };
        self.claim_unclaimed()
            .into_iter()
            .map(release_response)
            .collect()
    }

    /// Like [`Self::take_unclaimed`], but a result counts as received only after [`Pending::discard`]. Dropping its
    /// `Pending` makes it unclaimed again.
    pub fn claim_unclaimed(&self) -> Vec<(Response, Pending)> {
        let responses = self.shared.lock_results().claim_unclaimed();
        let attach_pending = |response: Response| {
            let pending = self.create_pending(response.number);
            (response, pending)
        };
        responses.into_iter().map(attach_pending).collect()
    }

    /// Applies `update`, and acknowledges the results that it has released.
    fn update_results<T>(&self, update: impl FnOnce(&mut Results) -> T) -> T {
        let mut results = self.shared.lock_results();
        let previous = results.get_released_through();
        let output = update(&mut results);
        let through = results.get_released_through();
        let acknowledgement = match self.shared.acknowledgement {
            Acknowledgement::OnDelivery => (through > previous).then_some(through),
            Acknowledgement::Explicit => results.acknowledge_internal_results(),
        };
        drop(results);
        if let Some(through) = acknowledgement {
            self.acknowledge(through);
        }
        output
    }
}

/// The result of a submitted request. Awaiting it has no timeout. Dropping it does not cancel the request.
#[must_use = "await the result, or call discard"]
pub struct Pending {
    session: Session,
    number: RequestNumber,
    /// `None` once it has returned the result.
    claim_on_drop: Option<Claim>,
}

impl Pending {
    /// Returns the request's number in its session.
    pub fn get_number(&self) -> RequestNumber {
        self.number
    }

    /// Waits up to `timeout`. After `UnknownCause::Timeout` or `UnknownCause::Overload` it may be called again.
    pub async fn wait(&mut self, timeout: Duration) -> Result<Response, Error> {
        let result = tokio::time::timeout(timeout, &mut *self).await;
        result.unwrap_or_else(|_| Err(self.session.client.explain_timeout(self.number, timeout)))
    }

    /// Like [`Self::wait`], but the result counts as received only after [`Self::discard`].
    pub async fn peek_result(&mut self, timeout: Duration) -> Result<Response, Error> {
        let result = poll_fn(|context| {
            let mut results = self.session.shared.lock_results();
            results.poll_response(self.number, Claim::Pending, context.waker())
        });
        let result = tokio::time::timeout(timeout, result).await;
        if let Ok(Ok(response)) = &result {
            self.note_response(response);
        }
        result.unwrap_or_else(|_| Err(self.session.client.explain_timeout(self.number, timeout)))
    }

    fn note_response(&self, response: &Response) {
        let leases = self.session.client.get_leases();
        leases.note_response(self.session.shared.key, response);
    }

    /// See [`Session::void`].
    pub fn void(&self) {
        self.session.void(self.number);
    }

    /// Gives up the result, so that it is acknowledged when it arrives.
    pub fn discard(mut self) {
        self.claim_on_drop = Some(Claim::Released);
    }

    /// Gives a drop the effect of [`Self::discard`].
    pub fn discard_on_drop(mut self) -> Self {
        self.claim_on_drop = Some(Claim::Released);
        self
    }

    /// Makes it a request of the library: its result is discarded on drop, and acknowledged with the earlier ones.
    pub(crate) fn into_internal(mut self) -> Self {
        self.claim_on_drop = Some(Claim::Released);
        if self.session.shared.acknowledgement == Acknowledgement::Explicit {
            self.session
                .shared
                .lock_results()
                .internal_numbers
                .insert(self.number.0);
            // The request may have completed already.
            self.session.acknowledge(RequestNumber(0));
        }
        self
    }
}

impl Future for Pending {
    type Output = Result<Response, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let output = self.session.update_results(|results| {
            results.poll_response(self.number, Claim::Released, context.waker())
        });
        if let Poll::Ready(Ok(response)) = &output {
            self.note_response(response);
        }
        if output.is_ready() {
            self.claim_on_drop = None;
        }
        output
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        if let Some(claim) = self.claim_on_drop {
            self.session
                .update_results(|results| results.set_claim(self.number, claim));
        }
    }
}
