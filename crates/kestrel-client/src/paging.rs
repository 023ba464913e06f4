//! Operations of the book that take one request per page.

use kestrel_book::{
    ListedOrder, Operation, OperationResult, OrderLister, RejectReason, Side, Symbol,
};

use crate::{Error, Session, SessionId};

impl Session {
    /// Cancels the session's resting orders that match `symbol` and `side`, and returns their count.
    ///
    /// Each request cancels up to 1,024 orders, so some may have been canceled after an error. It is safe to repeat.
    pub async fn cancel_orders(
        &self,
        symbol: Option<Symbol>,
        side: Option<Side>,
    ) -> Result<u64, Error> {
        let mut start = None;
        let mut total_count = 0;
        loop {
            let operation = Operation::MassCancel {
                symbol,
                side,
                start,
            };
            let response = self.execute(&operation).await?;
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
        }
    }

    /// Returns the resting orders of `session`, oldest first. It may be any session of this client, and is not opened.
    ///
    /// An order that rests throughout the call is listed once.
    pub async fn list_orders(&self, session: SessionId) -> Result<Vec<ListedOrder>, Error> {
        let timeout = self.client.get_options().request_timeout;
        let mut lister = OrderLister::new(session);
        loop {
            let operations = lister.list_operations();
            let requests = operations.iter().map(|operation| self.submit(operation));
            let mut responses = Vec::new();
            for mut pending in requests.collect::<Result<Vec<_>, _>>()? {
                responses.push(pending.wait(timeout).await?);
            }

            let results = responses.iter().map(|response| response.decode());
            match lister.handle_results(results.collect::<Result<_, _>>()?) {
                Ok(Some(orders)) => return Ok(orders),
                Ok(None) => {}
                Err(unexpected) => return Err(responses[0].convert_to_error(&unexpected.0)),
            }
        }
    }
}
