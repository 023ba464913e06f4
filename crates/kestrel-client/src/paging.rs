//! Reads of the book that take one request per page.

use std::time::Duration;

use kestrel_book::{ListedOrder, OrderLister};
use kestrel_protocol::session_key::SessionSpace;

use crate::{Client, Error, Pending, Response, Session, SessionId};

/// One read of any number of pages. Only its first requests take numbers of `session`, so it cannot fill the window.
pub(crate) struct PagedRead<'a> {
    pub session: &'a Session,
    /// A page has completed in `session`, so the later ones follow its earlier requests too.
    has_started: bool,
}

impl<'a> PagedRead<'a> {
    pub fn new(session: &'a Session) -> Self {
        Self {
            session,
            has_started: false,
        }
    }

    pub async fn execute_queries(
        &mut self,
        operations: &[impl crate::Operation],
    ) -> Result<Vec<Response>, Error> {
        let session = self.session;
        if !std::mem::replace(&mut self.has_started, true) {
            return session.execute_queries(operations).await;
        }
        let reader = session.client.open_reader(session.request_timeout).await?;
        reader.execute_queries(operations).await
    }
}

impl Client {
    /// Returns the handle for reads that need no session. They count toward no quota of sessions or results, and are not
    /// ordered. An operation that reads a session must name it, and any other kind of operation fails the handle.
    #[doc(hidden)]
    pub async fn open_reader(&self, request_timeout: Duration) -> Result<Session, Error> {
        self.open_internal_session(SessionSpace::Read.to_key(SessionId(0)), request_timeout)
            .await
    }
}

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
        let mut read = PagedRead::new(self);
        let mut lister = OrderLister::new(session);
        loop {
            let responses = read.execute_queries(&lister.list_operations()).await?;
            let results = responses.iter().map(|response| response.decode());
            match lister.handle_results(results.collect::<Result<_, _>>()?) {
                Ok(Some(orders)) => return Ok(orders),
                Ok(None) => {}
                Err(unexpected) => return Err(responses[0].convert_to_error(&unexpected.0)),
            }
        }
    }
}
