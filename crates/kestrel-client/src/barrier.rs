//! Defers a session's later requests behind work of the library that takes none of the session's numbers.

use std::sync::Arc;

use tokio::sync::Notify;

use crate::labels::{DeferredOperation, DeferredRequest};
use crate::results::Results;
use crate::{RequestNumber, Session};

/// Until it is dropped, the requests that its session accepts get their numbers and are not sent. Dropping it locks the
/// session's results.
pub(crate) struct Barrier {
    session: Session,
    /// The first request that it defers. Its holder must not wait for that request or a later one.
    pub first_number: RequestNumber,
    /// Its address identifies the entry in `Results::deferred`.
    signal: Arc<Notify>,
}

impl Barrier {
    pub fn new(session: &Session) -> Self {
        let signal = Arc::new(Notify::new());
        let mut results = session.shared.lock_results();
        let first_number = results.get_next_number();
        if results.ending.is_none() {
            let entry = DeferredRequest {
                number: first_number,
                operation: DeferredOperation::Barrier(signal.clone()),
                options: Default::default(),
            };
            results.deferred.push_back(entry);
            results.wake_tasks();
        } else {
            signal.notify_one();
        }
        Self {
            session: session.clone(),
            first_number,
            signal,
        }
    }

    /// Waits until the session's earlier requests have completed and its earlier barriers are gone, or it has ended.
    /// It may be called once.
    pub async fn wait_until_first(&self) {
        self.signal.notified().await;
    }

    fn find_index(&self, results: &Results) -> Option<usize> {
        results.deferred.iter().position(|entry| {
            matches!(&entry.operation, DeferredOperation::Barrier(signal) if Arc::ptr_eq(signal, &self.signal))
        })
    }
}

impl Drop for Barrier {
    fn drop(&mut self) {
        let mut results = self.session.shared.lock_results();
        if let Some(index) = self.find_index(&results) {
            results.deferred.remove(index);
            if index == 0 {
                self.session.resume_deferred(&mut results);
            }
        }
    }
}
