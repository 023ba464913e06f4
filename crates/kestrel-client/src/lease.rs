//! Cancel on disconnect.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

use kestrel_book::MarketOperation;

use crate::{Error, Session, SessionId};

/// The book's shortest lease allows for this interval.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// Keeps the orders of one session in the book for as long as this process reaches the cluster.
///
/// A thread renews the lease. When the process dies, is cut off or drops this value, the book cancels the session's
/// orders after the timeout. A renewal after that arms the lease again.
pub struct SessionLease {
    renewal_session: Session,
    protected_session: SessionId,
    /// Dropping it ends the thread.
    stop_sender: mpsc::Sender<()>,
    thread: JoinHandle<()>,
}

impl SessionLease {
    /// Arms the lease of `protected_session`, and returns once it is in effect. The book raises `timeout` to its
    /// minimum, 7 s by default.
    ///
    /// The renewals use `renewal_session`, which belongs to the same client and acknowledges on delivery. Give them a
    /// session of their own, so that they take no request number from the orders and do not wait behind them.
    ///
    /// # Panics
    /// If no thread can be started.
    pub async fn start(
        renewal_session: Session,
        protected_session: SessionId,
        timeout: Duration,
    ) -> Result<Self, Error> {
        let renewal = MarketOperation::RenewSessionLease {
            session: protected_session,
            timeout_us: timeout.as_micros().try_into().unwrap_or(u64::MAX),
        };
        renewal_session.execute(&renewal).await?.get_book_result()?;

        let (stop_sender, stop_receiver) = mpsc::channel();
        let session = renewal_session.clone();
        let thread = std::thread::spawn(move || {
            while stop_receiver.recv_timeout(RENEWAL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                // A full backlog may have room at the next interval. After any lasting error the lease lapses.
                if let Ok(pending) = session.submit(&renewal) {
                    pending.discard();
                }
            }
        });
        Ok(Self {
            renewal_session,
            protected_session,
            stop_sender,
            thread,
        })
    }

    /// Disarms the lease. The session's orders stay, unless `cancels_orders` is set.
    pub async fn end(self, cancels_orders: bool) -> Result<(), Error> {
        // The thread never blocks elsewhere, so this wait is short. It keeps a renewal from following the end.
        drop(self.stop_sender);
        self.thread.join().expect("a submission does not panic");

        let operation = MarketOperation::EndSessionLease {
            session: self.protected_session,
            cancels_orders,
        };
        let response = self.renewal_session.execute(&operation).await?;
        response.get_book_result().map(drop)
    }
}
