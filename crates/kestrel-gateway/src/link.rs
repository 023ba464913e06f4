//! The gateway's connection to the cluster: its sessions and its private event stream.

use std::time::{Duration, SystemTime};

use kestrel_book::Symbol;
use kestrel_client::{
    Acknowledgement, ClientId, Command, Cursor, RequestNumber, RequestOptions, SessionId, Start,
};
use kestrel_protocol::ids::{Epoch, Timestamp};
use kestrel_protocol::quota::ReachedLimit;
use kestrel_protocol::request::SessionError;

use crate::GatewayError;
use crate::encoded::{Answer, EncodedAnswer, EncodedEvents};

#[derive(Clone, Debug)]
pub enum LinkEvent {
    /// A result that an earlier process did not acknowledge. These precede `Opened`.
    Recovered {
        session: SessionId,
        number: RequestNumber,
        answer: Option<Answer>,
    },
    Opened {
        session: SessionId,
        /// Each opening of the session adds 1, and so does each reinstatement of its client.
        epoch: Epoch,
        next_number: RequestNumber,
    },
    Completed {
        session: SessionId,
        token: u64,
        answer: EncodedAnswer,
    },
    /// Takes the place of `Completed` for a request that has had no effect. Later requests may still execute.
    Refused {
        session: SessionId,
        token: u64,
        limit: ReachedLimit,
    },
    /// Takes the place of `Completed` for a request whose expiry had passed, or that was voided. It has had no effect.
    Expired {
        session: SessionId,
        token: u64,
    },
    /// The session is closed, and its unanswered requests may have executed.
    Failed {
        session: SessionId,
        error: SessionError,
    },
    /// All of the client's events before `cursor` have now been delivered.
    Events {
        events: EncodedEvents,
        cursor: Cursor,
    },
    /// No replica retains the events before `resume`, where the stream continues.
    Gap {
        resume: Cursor,
    },
    /// The subscription to a predecessor has ended, because the key is not its successor or cannot read its labels.
    PredecessorRefused {
        client: ClientId,
        lacks_label_key: bool,
    },
    /// The public stream has started, or has skipped events. Every later halt and resumption follows as `SymbolStatus`.
    PublicStreamStarted,
    SymbolStatus {
        symbol: Symbol,
        is_halted: bool,
    },
}

/// What the trading application needs from the cluster. [`crate::DriverLink`] is the real one.
pub trait ClusterLink {
    /// Reads a monotonic clock.
    fn get_time(&self) -> Duration;

    fn get_wall_time(&self) -> Timestamp;

    /// `Opened` or `Failed` follows, also for a session that is open.
    fn open_session(&mut self, session: SessionId, acknowledgement: Acknowledgement);

    /// Returns false, and sends nothing, if the session is not open or too many requests are unfinished.
    fn submit_command(&mut self, session: SessionId, command: Command<'_>) -> bool;

    /// Like [`Self::submit_command`], without options.
    fn submit_operation(&mut self, session: SessionId, operation: &[u8], token: u64) -> bool {
        let options = RequestOptions::default();
        self.submit_command(
            session,
            Command {
                operation,
                token,
                options,
            },
        )
    }

    /// Withdraws the request that `later_count` submitted requests of `session` follow, unless it has executed.
    fn void_request(&mut self, session: SessionId, later_count: u64);

    /// Starts the public stream again at its current end, or with `is_enabled` false ends it.
    fn set_public_subscription(&mut self, is_enabled: bool);

    /// Returns a cursor after the batches that have answered in the latest poll with an answer.
    fn get_reply_cursor(&self) -> Cursor;

    /// Replaces the subscription. `Events` follows as soon as its start is known.
    fn set_subscription(&mut self, start: Option<Start>);

    /// Like [`Self::set_subscription`], for the events of a revoked client that this one succeeds.
    fn subscribe_to_predecessor(&mut self, predecessor: ClientId, cursor: Cursor);

    /// Sends what is due, and waits up to `timeout` or for the waker. Without `reads_events` the stream does not advance.
    fn poll_events(
        &mut self,
        timeout: Duration,
        reads_events: bool,
    ) -> Result<Vec<LinkEvent>, GatewayError>;

    /// Like [`Self::poll_events`], but a prefix of the events may go to `take_results` instead, which may remove
    /// them. Those are results of tagged operations, and [`Self::get_reply_cursor`] does not cover them yet.
    fn poll_events_in_parts(
        &mut self,
        timeout: Duration,
        reads_events: bool,
        _take_results: &mut dyn FnMut(&mut Vec<LinkEvent>),
    ) -> Result<Vec<LinkEvent>, GatewayError> {
        self.poll_events(timeout, reads_events)
    }

    fn get_waker(&self) -> Box<dyn Fn() + Send + Sync>;
}

pub(crate) fn read_wall_clock() -> Timestamp {
    let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Timestamp(time.as_micros() as u64)
}
