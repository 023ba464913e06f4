//! The session in which the library reads the book for an application's session.

use std::time::Duration;

use kestrel_book::MarketOperation;

use crate::lease::RENEWAL_SESSION_OFFSET;
use crate::{Acknowledgement, Error, Session, SessionId};

/// A reader has its session's id plus this offset, modulo 2^32.
const READER_SESSION_OFFSET: u32 = RENEWAL_SESSION_OFFSET.wrapping_mul(2);

impl Session {
    /// Returns the reader, whose requests take neither numbers nor room in the window from this session. It stays open
    /// until this session or the client closes, because each closing makes the openings of other processes start again.
    pub(crate) async fn open_reader(&self, request_timeout: Duration) -> Result<Self, Error> {
        let id = SessionId(self.get_id().0.wrapping_add(READER_SESSION_OFFSET));
        let reader = self
            .client
            .open_internal_session(id, request_timeout)
            .await?;
        reader.shared.lock_results().is_reader = true;
        self.shared.lock_results().reader = Some(reader.shared.clone());
        Ok(reader)
    }

    /// Returns a session for any number of reads, which execute after the requests that this one has submitted.
    pub(crate) async fn prepare_paged_read(&self) -> Result<Self, Error> {
        if self.shared.acknowledgement == Acknowledgement::OnDelivery {
            return Ok(self.clone());
        }
        // One unacknowledged result would keep all later pages in the window. This read waits for the earlier requests.
        self.execute_query(&MarketOperation::GetMarket).await?;
        self.open_reader(self.request_timeout).await
    }
}
