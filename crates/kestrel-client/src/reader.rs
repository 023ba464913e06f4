//! The reader: a client's one session for the reads that do not fit into an application's session.

use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::request::SessionError;

use crate::background::{Mailbox, Task};
use crate::lease::RENEWAL_SESSION_OFFSET;
use crate::results::SharedSession;
use crate::{Client, Error, Rejection, Session, SessionId};

/// A reader has the id of the session that has opened it plus this offset, modulo 2^32, so processes do not share one.
const READER_SESSION_OFFSET: u32 = RENEWAL_SESSION_OFFSET.wrapping_mul(2);
/// A reader closes after one whole interval without a request. Each closing restarts the openings of other processes.
const IDLE_INTERVAL: Duration = Duration::from_secs(5);

impl Error {
    /// Returns whether a new session was refused because of `sessions_per_client_max` or a `sessions` quota.
    pub fn is_session_limit(&self) -> bool {
        matches!(
            self,
            Self::Rejected(Rejection::Session(
                SessionError::TooManySessions | SessionError::OverQuota(_)
            ))
        )
    }
}

/// `reader` must have opened. It closes after its submitted requests.
fn begin_closing_reader(reader: &Arc<SharedSession>, mailbox: &Mailbox) {
    let mut results = reader.lock_results();
    if !std::mem::replace(&mut results.is_closing, true) {
        mailbox.queue_task(Task::Close(reader.clone()));
    }
}

async fn close_idle_reader(reader: Arc<SharedSession>, mailbox: Arc<Mailbox>) {
    while reader.lock_results().is_open() {
        let released_through = reader.lock_results().get_released_through();
        tokio::time::sleep(IDLE_INTERVAL).await;
        if reader.lock_results().get_next_number().0 == released_through.0 + 1 {
            begin_closing_reader(&reader, &mailbox);
        }
    }
}

impl Client {
    fn find_reader(&self) -> Option<Arc<SharedSession>> {
        let id = (*self.lock_reader_id())?;
        let reader = self.lock_sessions().get(&id).cloned();
        reader.filter(|reader| reader.lock_results().ending.is_none())
    }

    /// Frees the reader's share of the quotas. Returns whether there was a reader.
    pub(crate) async fn close_reader(&self) -> bool {
        let Some(reader) = self
            .find_reader()
            .filter(|reader| reader.lock_results().is_reader)
        else {
            return false;
        };
        begin_closing_reader(&reader, self.get_mailbox());
        reader.wait_until_ended().await;
        true
    }
}

impl Session {
    /// Returns the client's reader. It can end at any time, and the next call then opens another.
    pub(crate) async fn open_reader(&self, request_timeout: Duration) -> Result<Self, Error> {
        let client = &self.client;
        let own_id = SessionId(self.get_id().0.wrapping_add(READER_SESSION_OFFSET));
        let id = client.find_reader().map_or(own_id, |reader| reader.id);
        *client.lock_reader_id() = Some(id);

        let reader = client.open_internal_session(id, request_timeout).await?;
        if !std::mem::replace(&mut reader.shared.lock_results().is_reader, true) {
            let task = close_idle_reader(reader.shared.clone(), client.get_mailbox().clone());
            client.get_tasks().spawn_task(task);
        }
        if id == own_id {
            self.shared.lock_results().reader = Some(reader.shared.clone());
        }
        Ok(reader)
    }
}
