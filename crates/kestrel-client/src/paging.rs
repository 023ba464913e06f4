//! Reads of the book that take one request per page.

use kestrel_book::{ListedOrder, OrderLister};

use crate::{Error, Pending, Response, Session, SessionId};

/// Pages go to the reader once one part in this many of `session_window` is taken, and never take the last such part.
const WINDOW_DIVISOR: u64 = 16;
/// A page is sent to at most this many readers, each of which another process or a closing can end.
const READER_ATTEMPT_COUNT_MAX: usize = 8;

/// One read of any number of pages. They would stay in the window of `session` behind an unacknowledged result.
pub(crate) struct PagedRead<'a> {
    pub session: &'a Session,
    /// A page has completed in `session`, so the later ones follow its earlier requests too.
    has_started: bool,
    /// The session limit that has refused the reader.
    refusal: Option<Error>,
}

impl<'a> PagedRead<'a> {
    pub fn new(session: &'a Session) -> Self {
        Self {
            session,
            has_started: false,
            refusal: None,
        }
    }

    pub async fn execute_queries(
        &mut self,
        operations: &[impl crate::Operation],
    ) -> Result<Vec<Response>, Error> {
        let limits = self
            .session
            .client
            .get_cluster()
            .get_latest_membership()
            .limits;
        let window = u64::from(limits.session_window);
        let shared = &self.session.shared;
        let held_count = shared.lock_results().get_held_count(shared.acknowledgement);

        if std::mem::replace(&mut self.has_started, true) && held_count > window / WINDOW_DIVISOR {
            if self.refusal.is_none() {
                match self.execute_in_reader(operations).await {
                    Err(error) if error.is_session_limit() => self.refusal = Some(error),
                    result => return result,
                }
            }
            let is_full = held_count + operations.len() as u64 > window - window / WINDOW_DIVISOR;
            if let Some(error) = self.refusal.take_if(|_| is_full) {
                return Err(error);
            }
        }
        self.session.execute_queries(operations).await
    }

    async fn execute_in_reader(
        &self,
        operations: &[impl crate::Operation],
    ) -> Result<Vec<Response>, Error> {
        let mut attempt_count = 0;
        loop {
            let reader = self
                .session
                .open_reader(self.session.request_timeout)
                .await?;
            let result = reader.execute_queries(operations).await;
            attempt_count += 1;
            if result.is_ok()
                || reader.shared.lock_results().is_open()
                || attempt_count == READER_ATTEMPT_COUNT_MAX
            {
                return result;
            }
        }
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
