//! Opens the sessions of the async client. An opening lasts only while a call waits for it.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use kestrel_protocol::session_key::SessionKey;
use tokio::sync::oneshot;

use crate::background::Task;
use crate::results::{Ending, SharedSession};
use crate::{
    Acknowledgement, Client, Error, NotSent, RequestNumber, Session, SessionId, UnknownCause,
};

/// An opening takes handshakes and several round trips, and starts again after a timeout. With a shorter timeout it
/// might never succeed.
const OPEN_TIMEOUT_MIN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Opener {
    Application,
    /// Its next request fails if the session has been taken over, so an open one needs no confirmation.
    Library,
}

/// One call that waits for a session to open. Dropping the last one abandons the opening, which could otherwise shut
/// another process out at any later time.
struct OpenWaiter<'a> {
    client: &'a Client,
    shared: Arc<SharedSession>,
}

impl Drop for OpenWaiter<'_> {
    fn drop(&mut self) {
        let mut sessions = self.client.lock_sessions();
        let mut results = self.shared.lock_results();
        results.waiter_count -= 1;
        if results.waiter_count == 0
            && results.ending.is_none()
            && self.shared.recovered.get().is_none()
        {
            results.is_abandoned = true;
            sessions.remove(&self.shared.key);
            self.client
                .get_mailbox()
                .queue_task(Task::Abandon(self.shared.clone()));
        }
    }
}

impl Client {
    /// Opens a session, or resumes it and shuts out the process that used it before. See [`Session::get_recovered`].
    /// If the cluster confirms that this client still has the session open, it returns another handle, provided that
    /// `acknowledgement` is the same.
    ///
    /// It waits up to `Options::request_timeout`, and at least one second.
    pub async fn open_session(
        &self,
        id: SessionId,
        acknowledgement: Acknowledgement,
    ) -> Result<Session, Error> {
        let session = self.resume_session(id, acknowledgement).await?;
        session.release_recovered();
        Ok(session)
    }

    /// Like [`Self::open_session`], but the recovered results count as received only after [`Session::release_recovered`].
    pub async fn resume_session(
        &self,
        id: SessionId,
        acknowledgement: Acknowledgement,
    ) -> Result<Session, Error> {
        let request_timeout = self.get_options().request_timeout;
        self.resume_with_timeout(
            id.into(),
            acknowledgement,
            request_timeout,
            Opener::Application,
        )
        .await
    }

    /// Opens a session that only the library uses.
    pub(crate) async fn open_internal_session(
        &self,
        key: SessionKey,
        request_timeout: Duration,
    ) -> Result<Session, Error> {
        self.resume_with_timeout(
            key,
            Acknowledgement::OnDelivery,
            request_timeout,
            Opener::Library,
        )
        .await
        .inspect(Session::release_recovered)
    }

    /// `request_timeout` applies to the opening, and to the requests of the returned handle.
    async fn resume_with_timeout(
        &self,
        key: SessionKey,
        acknowledgement: Acknowledgement,
        request_timeout: Duration,
        opener: Opener,
    ) -> Result<Session, Error> {
        let timeout = request_timeout.max(OPEN_TIMEOUT_MIN);
        let mut waiter = self.find_or_open(key, acknowledgement);
        let result = tokio::time::timeout(
            timeout,
            self.wait_until_open(&mut waiter, acknowledgement, opener),
        )
        .await;
        let shared = waiter.shared.clone();
        drop(waiter);

        match result {
            Ok(result) => result.map(|()| Session {
                client: self.clone(),
                shared,
                request_timeout,
            }),
            Err(_) => Err(self.explain_open_timeout(&shared, timeout).await),
        }
    }

    async fn wait_until_open<'a>(
        &'a self,
        waiter: &mut OpenWaiter<'a>,
        acknowledgement: Acknowledgement,
        opener: Opener,
    ) -> Result<(), Error> {
        loop {
            let shared = waiter.shared.clone();
            let opened = shared.opened.notified();
            if shared.recovered.get().is_none() {
                opened.await;
            } else if opener == Opener::Application {
                // An idle session does not learn that another process has opened it.
                let (sender, receiver) = oneshot::channel();
                self.get_mailbox()
                    .queue_task(Task::Confirm(shared.clone(), sender));
                _ = receiver.await;
            }
            if let Some(Err(error)) = shared.recovered.get() {
                return Err(error.clone());
            }
            if shared.lock_results().is_open() {
                if shared.acknowledgement != acknowledgement {
                    return Err(NotSent::AcknowledgementMismatch(shared.acknowledgement).into());
                }
                return Ok(());
            }
            // The id can be opened again once the session has ended.
            shared.wait_until_ended().await;
            *waiter = self.find_or_open(shared.key, acknowledgement);
        }
    }

    fn find_or_open(&self, key: SessionKey, acknowledgement: Acknowledgement) -> OpenWaiter<'_> {
        let mut sessions = self.lock_sessions();
        let existing = sessions
            .get(&key)
            .filter(|session| session.lock_results().ending.is_none());
        let shared = existing.cloned().unwrap_or_else(|| {
            let session = Arc::new(SharedSession::new(key, acknowledgement));
            if !self.get_mailbox().queue_task(Task::Open(session.clone())) {
                session.end(Ending::Closed);
            }
            sessions.insert(key, session.clone());
            session
        });

        shared.lock_results().waiter_count += 1;
        OpenWaiter {
            client: self,
            shared,
        }
    }

    /// Returns `Error::NotSent` only if no `Open` of `shared` has left the process, and none will.
    async fn explain_open_timeout(&self, shared: &SharedSession, timeout: Duration) -> Error {
        let attached_count = self.get_mailbox().attached_count.load(Ordering::Relaxed);
        let replica_count = self.get_cluster().get_replica_count();
        if shared.lock_results().is_abandoned {
            shared.wait_until_ended().await;
            if !shared.lock_results().may_have_sent_open {
                let timeout = NotSent::OpenTimeout {
                    timeout,
                    attached_count,
                    replica_count,
                };
                return self
                    .describe_mismatch()
                    .map_or(timeout, NotSent::Mismatch)
                    .into();
            }
        }

        let detail = self
            .describe_mismatch()
            .or_else(|| Some(self.get_overload()?.to_string()))
            .unwrap_or_else(|| {
                format!("{attached_count} of {replica_count} replicas are connected")
            });
        Error::OutcomeUnknown {
            number: RequestNumber(0),
            cause: UnknownCause::OpenTimeout { timeout, detail },
        }
    }
}
