//! The client side of one stream, without I/O.

use std::time::Duration;

use bytes::Bytes;
use serde::Deserialize;

use super::source::Source;
use super::{Cursor, StreamRequest, StreamResponse, SubscriptionId, Topic};
use crate::cluster::{Cluster, REPLICA_COUNT_MAX};
use crate::codec::{self, DecodeError};
use crate::ids::{ReplicaId, Timestamp};

/// When `f + 1` replicas cannot serve the cursor, the others have this long to do so before the stream fails.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(5);
/// Events in one [`Update`].
const UPDATE_EVENTS_MAX: usize = 4096;

/// Where a stream begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// At about the current end. It includes the events of every request that is sent after the start is known.
    Latest,
    /// At about the oldest event that the replicas retain.
    Earliest,
    /// At the cursor of an earlier [`Update`].
    At(Cursor),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamEvent {
    /// The cursor before this event. To resume after it, use `cursor.next()`.
    pub cursor: Cursor,
    /// The bytes that the state machine emitted.
    pub payload: Bytes,
}

impl StreamEvent {
    pub fn decode<'a, T: Deserialize<'a>>(&'a self) -> Result<T, DecodeError> {
        codec::decode(&self.payload)
    }
}

/// All of the topic's events between the previous update's cursor and this one's. Without events, it reports progress.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Update {
    pub events: Vec<StreamEvent>,
    /// Resume here with [`Start::At`].
    pub cursor: Cursor,
    /// Every event of a batch with an earlier timestamp has been delivered. It is 0 until the stream has caught up.
    pub timestamp: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StreamError {
    /// Events have been missed. Read the current state, and subscribe again at `resume` or later.
    #[error(
        "the replicas no longer retain the events from cursor {cursor}; they have those from about {resume}"
    )]
    Expired { cursor: Cursor, resume: Cursor },
    #[error("the client or its firm has too many subscriptions")]
    TooManySubscriptions,
    #[error("fewer than 2f + 1 replicas reported the start of the stream within {0:?}")]
    StartTimeout(Duration),
    /// The stream did not start, and a replica or relay has another wire version, cluster id or key.
    #[error("{0}")]
    Mismatch(String),
    #[error("the client's firm has revoked its key")]
    Revoked,
    #[error(
        "the replicas refuse the client's key: it is not registered for this client id, or has been revoked"
    )]
    UnknownKey,
    #[error("the client is closed")]
    Closed,
}

/// Merges the replicas' pages into one stream. An event, and the absence of events in a range, each need `f + 1`
/// replicas, so one correct replica vouches for both. Any `f + 1` correct replicas that retain the cursor suffice.
///
/// Pass it every stream message of its client with [`Self::handle_response`]. After that, and at
/// [`Self::get_next_deadline`], call [`Self::poll_update`] until it returns `None`, and then [`Self::send_requests`].
/// It acknowledges only what it has returned, so it buffers a bounded amount for a caller that stops polling.
pub struct Subscriber {
    id: SubscriptionId,
    topic: Topic,
    /// It becomes [`Start::At`] once the start is known, and then advances.
    position: Start,
    timestamp: Timestamp,
    fault_limit: usize,
    sources: Vec<Source>,
    /// Since when `f + 1` replicas have refused the current cursor.
    refusal_time: Option<Duration>,
}

impl Subscriber {
    /// `id` must be random.
    pub fn new(cluster: &Cluster, id: SubscriptionId, topic: Topic, start: Start) -> Self {
        Self {
            id,
            topic,
            position: if let Start::At(cursor) = start {
                Start::At(cursor.max(Cursor::GENESIS))
            } else {
                start
            },
            timestamp: Timestamp(0),
            fault_limit: cluster.get_fault_limit(),
            sources: cluster.iter_replicas().map(|_| Source::default()).collect(),
            refusal_time: None,
        }
    }

    /// Returns the cursor after the events that have been returned, once the start is known.
    pub fn get_cursor(&self) -> Option<Cursor> {
        if let Start::At(cursor) = self.position {
            Some(cursor)
        } else {
            None
        }
    }

    /// Handles the authenticated content of a `ToClient::Stream`. It ignores malformed ones, and those of other
    /// subscriptions.
    pub fn handle_response(&mut self, replica: ReplicaId, mut payload: &[u8]) {
        let cursor = self.get_cursor();
        let Some(source) = self.sources.get_mut(replica.to_index()) else {
            return;
        };
        if codec::decode_prefix(&mut payload) != Ok(self.id) {
            return;
        }
        match (codec::decode(payload), cursor) {
            (Ok(StreamResponse::Range { first, end }), None) => {
                source.range = Some(first..end);
                self.choose_start();
            }
            (Ok(StreamResponse::Page(page)), Some(cursor)) => source.add_page(page, cursor),
            (Ok(StreamResponse::Gap { start, end }), _) => source.gap = Some(start..end),
            (Ok(StreamResponse::TooManySubscriptions), _) => source.has_refused = true,
            (Ok(StreamResponse::Revoked), _) => source.has_reported_revocation = true,
            _ => {}
        }
    }

    /// Starts at the median of `2f + 1` answers, which lies between those of two correct replicas.
    fn choose_start(&mut self) {
        if self
            .sources
            .iter()
            .filter(|source| source.range.is_some())
            .count()
            > 2 * self.fault_limit
        {
            let is_latest = self.position == Start::Latest;
            let get_answer = |source: &Source| {
                source
                    .range
                    .as_ref()
                    .map(|it| if is_latest { it.end } else { it.start })
            };
            self.position = Start::At(
                self.find_attested(get_answer)
                    .expect("2f + 1 replicas have answered"),
            );
            self.sources.iter_mut().for_each(Source::expedite_request);
        }
    }

    /// Returns the highest value that `f + 1` replicas reach.
    fn find_attested<T: Ord + Copy + Default>(&self, get_value: impl Fn(&Source) -> T) -> T {
        let mut values = [T::default(); REPLICA_COUNT_MAX];
        for (value, source) in values.iter_mut().zip(&self.sources) {
            *value = get_value(source);
        }
        *values[..self.sources.len()]
            .select_nth_unstable_by(self.fault_limit, |left, right| right.cmp(left))
            .1
    }

    /// Returns the next events or progress, if there is any.
    pub fn poll_update(&mut self, now: Duration) -> Result<Option<Update>, StreamError> {
        if self.find_attested(|source| source.has_reported_revocation) {
            return Err(StreamError::Revoked);
        }
        let Some(previous) = self.get_cursor() else {
            return Ok(None);
        };
        let (mut cursor, mut events) = (previous, Vec::new());
        while events.len() < UPDATE_EVENTS_MAX {
            let empty_end = self.find_attested(Source::get_empty_end);
            if empty_end > cursor {
                cursor = empty_end;
            } else if let Some(event) = self.find_attested_event(cursor) {
                events.push(event.clone());
                cursor = cursor.next();
            } else {
                break;
            }
            self.sources
                .iter_mut()
                .for_each(|source| source.skip_to(cursor));
        }
        let timestamp = self
            .timestamp
            .max(self.find_attested(Source::get_complete_timestamp));
        if (cursor, timestamp) == (previous, self.timestamp) {
            return self.check_refusals(now, cursor).map(|()| None);
        }
        (self.position, self.timestamp, self.refusal_time) = (Start::At(cursor), timestamp, None);
        Ok(Some(Update {
            events,
            cursor,
            timestamp,
        }))
    }

    /// Returns the event at `cursor`, if `f + 1` replicas agree on it.
    fn find_attested_event(&self, cursor: Cursor) -> Option<&StreamEvent> {
        let events = self
            .sources
            .iter()
            .filter_map(Source::get_head)
            .filter(|event| event.cursor == cursor);
        events.clone().find(|event| {
            events
                .clone()
                .filter(|other| other == event)
                .nth(self.fault_limit)
                .is_some()
        })
    }

    /// Fails if too few replicas are left to serve `cursor`, or if `f + 1` refuse it and the others do not serve it.
    fn check_refusals(&mut self, now: Duration, cursor: Cursor) -> Result<(), StreamError> {
        let get_gap_end = |source: &Source| {
            source
                .gap
                .as_ref()
                .filter(|gap| gap.contains(&cursor))
                .map(|gap| gap.end)
        };
        let count = self
            .sources
            .iter()
            .filter(|source| source.has_refused || get_gap_end(source).is_some())
            .count();
        if count <= self.fault_limit {
            self.refusal_time = None;
            return Ok(());
        }
        let is_timed_out = now >= *self.refusal_time.get_or_insert(now) + REFUSAL_TIMEOUT;
        if count <= 2 * self.fault_limit && !is_timed_out {
            return Ok(());
        }
        match self.find_attested(get_gap_end) {
            Some(resume) => Err(StreamError::Expired { cursor, resume }),
            None if is_timed_out || self.find_attested(|it| it.has_refused) => {
                Err(StreamError::TooManySubscriptions)
            }
            None => Ok(()),
        }
    }

    /// Passes each request that is due to `send`, as the content of a `ToReplica::Stream`.
    pub fn send_requests(&mut self, now: Duration, mut send: impl FnMut(ReplicaId, Bytes)) {
        for (index, source) in self
            .sources
            .iter_mut()
            .enumerate()
            .filter(|(_, source)| source.get_deadline() <= now)
        {
            let attempt = source.begin_request(now);
            let request = match self.position {
                Start::At(cursor) => StreamRequest::Subscribe {
                    topic: self.topic,
                    cursor,
                    attempt,
                },
                Start::Latest | Start::Earliest => StreamRequest::GetRange(self.topic),
            };
            send(
                ReplicaId(index as u16),
                codec::encode(&(self.id, request)).into(),
            );
        }
    }

    pub fn get_next_deadline(&self) -> Duration {
        self.sources
            .iter()
            .map(Source::get_deadline)
            .min()
            .expect("a cluster has replicas")
    }

    /// Ends the subscription. Without this, the replicas drop it when it is not renewed.
    pub fn send_unsubscribe(&self, mut send: impl FnMut(ReplicaId, Bytes)) {
        let request = Bytes::from(codec::encode(&(self.id, StreamRequest::Unsubscribe)));
        for index in 0..self.sources.len() {
            send(ReplicaId(index as u16), request.clone());
        }
    }
}
