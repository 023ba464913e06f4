//! Reads of the book that take one request per page.

use kestrel_book::{ListedOrder, OrderLister};

use crate::{Error, Pending, Response, Session, SessionId};

impl Session {
    /// Like [`Self::execute_query`], for `operations` that are sent together. It returns their responses in order.
    pub async fn execute_queries(
        &self,
        operations: &[impl crate::Operation],
    ) -> Result<Vec<Response>, Error> {
        let requests = operations
            .iter()
            .map(|operation| self.submit(operation).map(Pending::into_internal));
        let mut responses = Vec::new();
        for mut pending in requests.collect::<Result<Vec<_>, _>>()? {
            responses.push(pending.wait(self.request_timeout).await?);
        }
        Ok(responses)
    }

    /// Returns the resting orders of `session`, oldest first. It may be any session of this client, and is not opened.
    ///
    /// An order that rests throughout the call is listed once.
    pub async fn list_orders(&self, session: SessionId) -> Result<Vec<ListedOrder>, Error> {
        let reader = self.prepare_paged_read().await?;
        let mut lister = OrderLister::new(session);
        loop {
            let responses = reader.execute_queries(&lister.list_operations()).await?;
            let results = responses.iter().map(|response| response.decode());
            match lister.handle_results(results.collect::<Result<_, _>>()?) {
                Ok(Some(orders)) => return Ok(orders),
                Ok(None) => {}
                Err(unexpected) => return Err(responses[0].convert_to_error(&unexpected.0)),
            }
        }
    }
}
