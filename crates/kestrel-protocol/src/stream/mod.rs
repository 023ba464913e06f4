//! Event streams: their messages, and the subscriber that believes only what `f + 1` replicas agree on.
//!
//! A [`Page`] is a statement about final state: "these are all the topic's events between two cursors". It stays true
//! whenever it arrives, so lost, repeated and reordered messages cost only time.

mod cursor_encoding;
mod history_tag;
mod page;
mod selection;
mod source;
mod subscriber;
mod window;

use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

pub use self::history_tag::{HistoryId, HistoryStart, HistoryTag, list_history_starts};
pub use self::page::{Page, PageEvent, PageTrace, SEGMENT_EVENT_COUNT, Segment, SegmentContent};
pub use self::subscriber::{Start, StreamError, StreamEvent, Subscriber, Update};
use crate::codec;
use crate::ids::{ClientId, Sequence};
use crate::state_machine::Audience;

/// The largest window of a subscription. It allows 250 MB/s at a round trip of 2 ms.
pub const WINDOW_BYTES: usize = 512 << 10;
/// A replica ends a page after the segment that reaches this size, so that replies do not wait behind a long frame. A page
/// of stored events also ends at the size of the window.
pub const PAGE_BYTES: usize = 32 << 10;
/// Least time between two pages of a public topic, unless one is full. Private events are sent with each final batch.
pub const PUBLIC_PAGE_INTERVAL: Duration = Duration::from_millis(5);

/// A point between two events. All topics share one order of cursors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Cursor {
    pub sequence: Sequence,
    /// Number of the batch's events, of any audience, that precede the cursor.
    pub index: u32,
    /// The text form and the serde form keep it. Both store an unknown history as the initial one.
    pub history: HistoryTag,
}

impl Cursor {
    /// The cursor before the first event of a cluster.
    pub const GENESIS: Self = Self::from_sequence(Sequence(1));

    /// Returns the cursor before the first event of the batch with `sequence`.
    pub const fn from_sequence(sequence: Sequence) -> Self {
        Self {
            sequence,
            index: 0,
            history: HistoryTag(None),
        }
    }

    /// Returns the cursor before the first event of this cursor's batch.
    #[must_use]
    pub const fn to_batch_start(self) -> Self {
        Self { index: 0, ..self }
    }

    /// Returns the cursor after the event at this one.
    #[must_use]
    pub const fn next(self) -> Self {
        match self.index.checked_add(1) {
            Some(index) => Self { index, ..self },
            None => Self::from_sequence(self.sequence.next()).with_history(self.history.0),
        }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let history = self.get_later_history();
        let suffix = history.map(|id| format!(":{}", id.0)).unwrap_or_default();
        formatter.pad(&format!("{}:{}{suffix}", self.sequence, self.index))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid cursor {0:?}: expected SEQUENCE:INDEX, such as 1200:0")]
pub struct ParseCursorError(String);

impl FromStr for Cursor {
    type Err = ParseCursorError;

    fn from_str(text: &str) -> Result<Self, ParseCursorError> {
        let parse_parts = |(sequence, remainder): (&str, &str)| {
            let (index, history) = match remainder.split_once(':') {
                Some((index, id)) => (index, HistoryId(id.parse().ok()?)),
                None => (remainder, HistoryId::INITIAL),
            };
            Some(Self {
                sequence: Sequence(sequence.parse().ok()?),
                index: index.parse().ok()?,
                history: HistoryTag(Some(history)),
            })
        };
        text.trim()
            .split_once(':')
            .and_then(parse_parts)
            .ok_or_else(|| ParseCursorError(text.to_owned()))
    }
}

/// What a client can subscribe to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Topic {
    /// The events of the subscribing client: for the book, its executions and unrequested cancellations.
    Private,
    /// For the book, trades and symbol status.
    Public,
    /// For the book, depth updates.
    PublicState,
    /// The events of this revoked client. Only the successor that its firm has named may read them, and any other
    /// subscriber gets [`StreamError::Revoked`].
    Predecessor(ClientId),
}

impl Topic {
    /// Returns the audience that this topic names for `subscriber`.
    pub fn to_audience(self, subscriber: ClientId) -> Audience {
        match self {
            Self::Private => Audience::Client(subscriber),
            Self::Public => Audience::Public,
            Self::PublicState => Audience::PublicState,
            Self::Predecessor(client) => Audience::Client(client),
        }
    }
}

/// Distinguishes the subscriptions of one client, across its processes. The subscriber picks it at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SubscriptionId(pub u64);

impl SubscriptionId {
    /// Returns an id that differs for each topic. A page names only its id, which thereby binds it to the topic.
    fn bind_topic(self, topic: Topic) -> Self {
        let topic_code = match topic {
            Topic::Private => 0,
            Topic::Public => 1,
            Topic::PublicState => 2,
            Topic::Predecessor(client) => 3 + u64::from(client.0),
        };
        Self(self.0 ^ topic_code.reverse_bits())
    }

    /// Returns the id with which an encoded request or response begins.
    pub fn from_message(mut message: &[u8]) -> Option<Self> {
        codec::decode_prefix(&mut message).ok()
    }
}

/// How a replica sends the segments of a subscription.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Detail {
    Events,
    /// As [`Segment::summarize`] returns them.
    Digests,
}

/// The content of `ToReplica::Stream`, after a [`SubscriptionId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamRequest {
    /// Asks for [`StreamResponse::Range`].
    GetRange(Topic),
    /// Creates or renews the subscription, and acknowledges the pages before `cursor`. The replica sends from `cursor`
    /// if the subscription is new to it or `attempt` has increased, and always answers. It ignores a request whose
    /// `number` has not increased, so a relay cannot divert the subscription by repeating one.
    Subscribe {
        number: u64,
        topic: Topic,
        cursor: Cursor,
        attempt: u32,
        detail: Detail,
        /// The replica sends no further events while this many bytes of pages, or [`WINDOW_BYTES`], are unacknowledged.
        window_bytes: u32,
    },
    /// Ends the subscription, unless a request after `number` has renewed it.
    Unsubscribe { number: u64 },
    /// Asks for [`StreamResponse::Drained`].
    Drain { number: u64 },
}

/// The content of `ToClient::Stream`, after a [`SubscriptionId`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamResponse {
    /// The oldest cursor that the replica retains for the topic, and the end of its final events.
    Range {
        first: Cursor,
        end: Cursor,
    },
    Page(Page),
    /// The replica does not have the events from `start` to before `end`.
    Gap {
        start: Cursor,
        end: Cursor,
    },
    /// The client or its firm is at its limit of subscriptions.
    TooManySubscriptions,
    /// The client's firm has revoked its key, or the client may not read the events of [`Topic::Predecessor`].
    Revoked,
    /// It follows every page that the replica has sent before the request `number`.
    Drained {
        number: u64,
    },
}
