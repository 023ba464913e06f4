//! Operations of the book that take one request per page.

use kestrel_book::{
    ClientOrderId, ListedOrder, Operation, OperationResult, OrderLister, RejectReason, Side, Symbol,
};
use tokio::sync::watch;

use crate::{Error, Pending, RequestNumber, Response, Session, SessionId, UnknownCause};

impl Session {
    /// Cancels the session's resting orders that match `symbol` and `side`, and returns their count.
    ///
    /// Each request cancels up to 1,024 orders, so an order that is submitted meanwhile may be canceled too. Once the
    /// future has been polled, the client sends all of the requests, also after a timeout or if it is dropped.
    pub async fn cancel_orders(
        &self,
        symbol: Option<Symbol>,
        side: Option<Side>,
    ) -> Result<u64, Error> {
        let create_operation = move |start| Operation::MassCancel {
            symbol,
            side,
            start,
        };
        let first_page = self.submit(&create_operation(None))?;
        let (progress, mut latest_number) = watch::channel(first_page.get_number());
        let task = self
            .clone()
            .cancel_pages(first_page, create_operation, progress);
        let task = self.client.get_tasks().spawn_task(task);

        let timeout = self.client.get_options().request_timeout;
        loop {
            let number = *latest_number.borrow_and_update();
            let change = tokio::time::timeout(timeout, latest_number.changed()).await;
            if change
                .map_err(|_| self.client.explain_timeout(number, timeout))?
                .is_err()
            {
                let cause = UnknownCause::Closed;
                return task
                    .await
                    .unwrap_or(Err(Error::OutcomeUnknown { number, cause }));
            }
        }
    }

    /// Continues the mass cancel whose first page is `pending`, and sends the number of each later one to `progress`.
    async fn cancel_pages(
        self,
        mut pending: Pending,
        create_operation: impl Fn(Option<ClientOrderId>) -> Operation,
        progress: watch::Sender<RequestNumber>,
    ) -> Result<u64, Error> {
        let mut start = None;
        let mut total_count = 0;
        loop {
            let response = pending.await?;
            match response.decode()? {
                OperationResult::MassCanceled {
                    canceled_count,
                    next,
                } => {
                    total_count += u64::from(canceled_count);
                    if next.is_none() {
                        return Ok(total_count);
                    }
                    start = next;
                }
                // The order at `start` has left the book since the previous page.
                OperationResult::Rejected(RejectReason::UnknownOrder) if start.is_some() => {
                    start = None;
                }
                result => return Err(response.convert_to_error(&result)),
            }
            pending = self.submit_unlimited(&create_operation(start))?;
            progress.send_replace(pending.get_number());
        }
    }

    /// Like [`Self::execute_query`], for `operations` that are sent together. It returns their responses in order.
    pub async fn execute_queries(
        &self,
        operations: &[impl crate::Operation],
    ) -> Result<Vec<Response>, Error> {
        let options = self.client.get_options();
        let requests = operations
            .iter()
            .map(|operation| self.submit(operation).map(Pending::discard_on_drop));
        let mut responses = Vec::new();
        for mut pending in requests.collect::<Result<Vec<_>, _>>()? {
            responses.push(pending.wait(options.request_timeout).await?);
        }
        Ok(responses)
    }

    /// Returns the resting orders of `session`, oldest first. It may be any session of this client, and is not opened.
    ///
    /// An order that rests throughout the call is listed once.
    pub async fn list_orders(&self, session: SessionId) -> Result<Vec<ListedOrder>, Error> {
        let mut lister = OrderLister::new(session);
        loop {
            let responses = self.execute_queries(&lister.list_operations()).await?;
            let results = responses.iter().map(|response| response.decode());
            match lister.handle_results(results.collect::<Result<_, _>>()?) {
                Ok(Some(orders)) => return Ok(orders),
                Ok(None) => {}
                Err(unexpected) => return Err(responses[0].convert_to_error(&unexpected.0)),
            }
        }
    }
}
