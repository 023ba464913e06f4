//! The client side of one stream, without I/O.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::Deserialize;

use super::selection::Selection;
use super::source::{BUFFERED_BYTES_MAX, Refusal, Source};
use super::{Cursor, HistoryId, HistoryStart, PageEvent, SegmentContent, SubscriptionId, Topic};
use crate::cluster::{Cluster, REPLICA_COUNT_MAX};
use crate::codec::{self, DecodeError};
use crate::ids::{ClientId, ReplicaId, Timestamp};

/// How long the other replicas are awaited once `f + 1` refuse the cursor, where giving up misses no private or public
/// event that the subscriber has asked for.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the remaining replicas are awaited once `2f + 1` have said where their events begin.
const RANGE_TIMEOUT: Duration = Duration::from_millis(500);
/// Skips of [`Start::Earliest`] after which each one passes a correct replica's gap, so that liars cannot make all tiny.
const EXACT_SKIP_COUNT_MAX: usize = 64;
/// An [`Update`] ends after the segment that reaches this many events.
const UPDATE_EVENTS_MAX: usize = 4096;
/// A response with a longer list of [`HistoryStart`]s is malformed.
const HISTORY_STARTS_BYTES_MAX: usize = 1024;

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
    /// The events of a batch with this timestamp, and of all batches before it, have been delivered. It is 0 until the
    /// stream has caught up. It decreases when the cluster's time steps back after a clock fault.
    pub timestamp: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StreamError {
    /// Events have been missed. Read the current state, and subscribe again at `resume` or later.
    #[error(
        "the replicas no longer retain the events from cursor {cursor}; they have those from about {resume}"
    )]
    Expired { cursor: Cursor, resume: Cursor },
    /// The events before `cursor`, from about `resume`, were of a lost history. Reconcile, and subscribe at `resume`.
    #[error(
        "`kestrel data recover` has given up the history of cursor {cursor}; the new one begins at {resume}"
    )]
    HistoryLost { cursor: Cursor, resume: Cursor },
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
    /// The stream keeps the event, and continues once the key is there.
    #[error(
        "the next event has labels of client {0} for a new firm key; run `kestrel keys labels` with that key, and copy labels/ to this cluster directory"
    )]
    MissingLabelKey(ClientId),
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
    cluster: Arc<Cluster>,
    /// `sources` hold only the statements of this configuration's members.
    configuration_number: u64,
    id: SubscriptionId,
    topic: Topic,
    /// It becomes [`Start::At`] once the start is known, and then advances.
    position: Start,
    /// Only responses about this history count.
    history: HistoryId,
    /// See [`Self::set_consumed_cursor`].
    consumed_cursor: Cursor,
    /// For [`Start::Earliest`], the end of the history when the start was chosen. Evicted events before it are skipped,
    /// but only until the first update.
    skip_limit: Option<Cursor>,
    skip_count: usize,
    timestamp: Timestamp,
    /// The cursor at the latest change of `timestamp`.
    timestamp_cursor: Cursor,
    fault_limit: usize,
    sources: Vec<Source>,
    selection: Selection,
    /// When [`Start::Earliest`] stops waiting for further ranges.
    range_deadline: Option<Duration>,
    /// Since when `f + 1` replicas have refused the current cursor.
    refusal_time: Option<Duration>,
    /// The time of the latest [`Self::send_requests`].
    request_time: Duration,
}

fn decode_history_starts(suffix: &[u8]) -> Option<Vec<HistoryStart>> {
    match suffix.len() {
        0 => Some(Vec::new()),
        1..=HISTORY_STARTS_BYTES_MAX => codec::decode(suffix).ok(),
        _ => None,
    }
}

impl Subscriber {
    /// `id` must be random.
    pub fn new(cluster: &Arc<Cluster>, id: SubscriptionId, topic: Topic, start: Start) -> Self {
        Self {
            cluster: Arc::clone(cluster),
            configuration_number: cluster.get_configuration_number(),
            id: id.bind_topic(topic),
            topic,
            position: if let Start::At(cursor) = start {
                Start::At(cursor.max(Cursor::GENESIS))
            } else {
                start
            },
            consumed_cursor: Cursor::default(),
            history: match start {
                Start::At(cursor) => cursor.history.0.unwrap_or(HistoryId::INITIAL),
                _ => HistoryId::INITIAL,
            },
            skip_limit: None,
            skip_count: 0,
            timestamp: Timestamp(0),
            timestamp_cursor: Cursor::GENESIS,
            fault_limit: cluster.get_fault_limit(),
            sources: cluster.iter_replicas().map(|_| Source::new()).collect(),
            selection: Selection::new(
                cluster.get_replica_count(),
                cluster.get_fault_limit(),
                topic,
                id.0,
            ),
            range_deadline: None,
            refusal_time: None,
            request_time: Duration::ZERO,
        }
    }

    /// Returns the id with which its requests and responses begin.
    pub fn get_id(&self) -> SubscriptionId {
        self.id
    }

    /// Returns the cursor after the events that have been returned, once the start is known.
    pub fn get_cursor(&self) -> Option<Cursor> {
        if let Start::At(cursor) = self.position {
            Some(cursor)
        } else {
            None
        }
    }

    /// Rule M6: an evicted key no longer counts against `f`, so nothing that it has stated may count toward `f + 1`.
    fn discard_evicted_sources(&mut self) {
        let number = self.cluster.get_configuration_number();
        let previous_number = std::mem::replace(&mut self.configuration_number, number);
        if number == previous_number {
            return;
        }
        for (replica, source) in self.cluster.iter_replicas().zip(&mut self.sources) {
            if self.cluster.is_replaced_after(replica, previous_number) {
                source.replace_key();
            }
        }
    }

    /// Handles the authenticated content of a `ToClient::Stream`. It ignores malformed ones, and those of other
    /// subscriptions.
    pub fn handle_response(&mut self, replica: ReplicaId, payload: &[u8]) {
        self.handle_queued_response(replica, payload, None);
    }

    /// Like [`Self::handle_response`]. `arrival_time` keeps a slow application from passing for a slow link.
    pub fn handle_queued_response(
        &mut self,
        replica: ReplicaId,
        mut payload: &[u8],
        arrival_time: Option<Duration>,
    ) {
        self.discard_evicted_sources();
        let cursor = self.get_cursor();
        if payload.len() <= BUFFERED_BYTES_MAX
            && codec::decode_prefix(&mut payload) == Ok(self.id)
            && let Some(source) = self.sources.get_mut(replica.to_index())
            && let Ok(response) = codec::decode_prefix(&mut payload)
            && let Some(starts) = decode_history_starts(payload)
        {
            if starts.last().map_or(HistoryId::INITIAL, |start| start.id) == self.history {
                source.other_history_count = 0;
                source.handle_response(response, cursor, arrival_time);
            } else {
                source.other_history_count = source.other_history_count.saturating_add(1);
            }
            source.history_starts = starts;
        }
    }

    /// For a caller that starts before `cursor` to read events again: the stream also fails if those are lost.
    pub fn set_consumed_cursor(&mut self, cursor: Cursor) {
        self.consumed_cursor = cursor;
    }

    /// Fails if a quorum keeps naming a history with a lower id, as after two recoveries with different clocks.
    fn check_unknown_history(&self) -> Result<(), StreamError> {
        let iter_starts = || {
            (self
                .sources
                .iter()
                .filter(|source| source.has_other_history()))
            .map(|source| &source.history_starts)
        };
        let attested = iter_starts().find(|starts| {
            iter_starts().filter(|other| other == starts).count() > 2 * self.fault_limit
        });
        let Some((starts, cursor)) = attested.zip(self.get_cursor()) else {
            return Ok(());
        };
        let resume = starts.last().map_or(Cursor::GENESIS, |start| {
            Cursor::from_sequence(start.sequence).with_history(Some(start.id))
        });
        Err(StreamError::HistoryLost { cursor, resume })
    }

    /// Moves to a later history that `f + 1` replicas name, if that continues the cursor's.
    fn follow_recovery(&mut self) -> Result<(), StreamError> {
        let attested = self.sources.iter().find_map(|source| {
            let starts = &source.history_starts;
            let id = starts
                .last()
                .map(|start| start.id)
                .filter(|id| *id > self.history)?;
            (self.count_sources(|other| other.history_starts == *starts) > self.fault_limit)
                .then_some((id, starts))
        });
        let Some((id, starts)) = attested else {
            return self.check_unknown_history();
        };
        if let Some(cursor) = self.get_cursor() {
            self.consumed_cursor.max(cursor).check_history(starts)?;
            self.consumed_cursor = self.consumed_cursor.with_history(Some(id));
            self.position = Start::At(cursor.with_history(Some(id)));
        }
        self.history = id;
        self.sources.iter_mut().for_each(Source::discard_pages);
        Ok(())
    }

    /// Returns the next events or progress, if there is any.
    pub fn poll_update(&mut self, now: Duration) -> Result<Option<Update>, StreamError> {
        self.discard_evicted_sources();
        if self.is_revoked() {
            return Err(StreamError::Revoked);
        }
        self.follow_recovery()?;
        let Some(start) = self.get_cursor() else {
            self.choose_start(now);
            return Ok(None);
        };

        let mut events = Vec::new();
        let cursor = self.take_attested_events(start, &mut events);
        let cursor = cursor.with_history(Some(self.history));
        let timestamp = self.find_attested_timestamp();
        if cursor > start || timestamp != self.timestamp {
            self.position = Start::At(cursor);
        }

        self.selection.count_events(events.len());
        if events.len() < UPDATE_EVENTS_MAX {
            self.selection
                .update_sources(&mut self.sources, cursor, timestamp, now);
        }

        if timestamp != self.timestamp {
            self.timestamp = timestamp;
            self.timestamp_cursor = cursor;
        } else if cursor == start {
            return self.check_refusals(now, cursor).map(|()| None);
        }
        self.refusal_time = None;
        // An update declares the stream complete up to its cursor, so no skip may follow it.
        if events.is_empty() && self.skip_limit.is_some_and(|limit| cursor < limit) {
            return Ok(None);
        }
        self.skip_limit = None;
        Ok(Some(Update {
            events,
            cursor,
            timestamp,
        }))
    }

    fn count_sources(&self, is_counted: impl Fn(&Source) -> bool) -> usize {
        self.sources
            .iter()
            .filter(|source| is_counted(source))
            .count()
    }

    /// One correct replica proves a revocation. But one that lags also refuses a valid successor, so for that topic
    /// too few replicas must remain to serve it.
    fn is_revoked(&self) -> bool {
        let count = self.count_sources(|source| source.get_refusal() == Some(Refusal::Revoked));
        match self.topic {
            Topic::Predecessor(_) => count >= self.sources.len() - self.fault_limit,
            _ => count > self.fault_limit,
        }
    }

    /// Chooses the start once `2f + 1` replicas have answered. `f + 1` of their answers are at or before it, and
    /// `f + 1` at or after it, so it lies between those of two correct replicas.
    fn choose_start(&mut self, now: Duration) {
        let is_latest = self.position == Start::Latest;
        let ranges = self
            .sources
            .iter()
            .filter_map(|source| source.range.as_ref());
        let mut answers: Vec<_> = ranges
            .map(|range| if is_latest { range.end } else { range.start })
            .collect();
        if answers.len() <= 2 * self.fault_limit {
            return;
        }

        answers.sort_unstable();
        let start = answers[if is_latest {
            answers.len() - 1 - self.fault_limit
        } else {
            self.fault_limit
        }];

        // The first answers may be those of replicas whose disks have been replaced.
        let may_be_earlier =
            !is_latest && start > Cursor::GENESIS && answers.len() < self.sources.len();
        if may_be_earlier && now < *self.range_deadline.get_or_insert(now + RANGE_TIMEOUT) {
            return;
        }
        self.range_deadline = None;
        if !is_latest {
            self.skip_limit = self.find_attested(|source| Some(source.range.as_ref()?.end));
        }
        self.move_start(start);
    }

    fn move_start(&mut self, cursor: Cursor) {
        self.position = Start::At(cursor.with_history(Some(self.history)));
        self.refusal_time = None;
        for source in &mut self.sources {
            source.restart_at(cursor);
        }
        self.request_progress();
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

    /// Appends the events from `cursor` that `f + 1` replicas agree on, and returns the cursor after them.
    fn take_attested_events(
        &mut self,
        mut cursor: Cursor,
        events: &mut Vec<StreamEvent>,
    ) -> Cursor {
        while events.len() < UPDATE_EVENTS_MAX {
            let empty_end = self.find_attested(Source::get_empty_end);
            if empty_end > cursor {
                cursor = empty_end;
            } else if let Some(encoded) = self.find_attested_segment(cursor) {
                let mut remainder = &encoded[..];
                while let Ok(event) = codec::decode_prefix::<PageEvent<'_>>(&mut remainder) {
                    events.push(StreamEvent {
                        cursor: event.cursor.with_history(Some(self.history)),
                        payload: encoded.slice_ref(event.payload),
                    });
                }
                cursor = cursor.get_segment_end();
            } else {
                break;
            }

            for source in &mut self.sources {
                source.skip_to(cursor);
            }
        }
        cursor
    }

    /// Returns the events of the segment at `cursor`, if `f + 1` replicas have sent them or their digest.
    fn find_attested_segment(&self, cursor: Cursor) -> Option<&Bytes> {
        let heads = self
            .sources
            .iter()
            .filter_map(Source::get_head)
            .filter(|segment| segment.first == cursor);
        heads.clone().nth(self.fault_limit)?;

        heads.clone().find_map(|segment| {
            let SegmentContent::Events(events) = &segment.content else {
                return None;
            };
            let summary = LazyCell::new(|| segment.summarize());
            let mut matching = heads
                .clone()
                .filter(|other| *other == segment || **other == *summary);
            matching.nth(self.fault_limit).map(|_| events)
        })
    }

    /// The timestamp changes only in a direction that `f + 1` replicas report from beyond its previous change.
    fn find_attested_timestamp(&self) -> Timestamp {
        let get_timestamp = |source: &Source| {
            let progress = source
                .get_progress()
                .filter(|progress| progress.end >= self.timestamp_cursor);
            progress.map(|progress| progress.timestamp)
        };
        let lower_bound = self.find_attested(get_timestamp);
        let upper_bound = self.find_attested(|source| get_timestamp(source).map(Reverse));

        match lower_bound.zip(upper_bound) {
            Some((lower, Reverse(upper))) => self.timestamp.min(upper).max(lower),
            None => self.timestamp,
        }
    }

    /// Fails once fewer than `f + 1` replicas can hold `cursor`. A replica that does not answer may hold it, so the
    /// subscriber waits for it, except where [`REFUSAL_TIMEOUT`] applies.
    fn check_refusals(&mut self, now: Duration, cursor: Cursor) -> Result<(), StreamError> {
        let gap_count = self.count_sources(|source| source.get_gap_end(cursor).is_some());
        let limit_count = self
            .count_sources(|source| source.get_refusal() == Some(Refusal::TooManySubscriptions));
        if gap_count.max(limit_count) <= self.fault_limit {
            self.refusal_time = None;
            return Ok(());
        }

        let refusal_time = *self.refusal_time.get_or_insert(now);
        let is_timed_out = now >= refusal_time + REFUSAL_TIMEOUT;
        let is_decided = |count: usize, may_time_out: bool| {
            count >= self.sources.len() - self.fault_limit
                || count > self.fault_limit && may_time_out && is_timed_out
        };
        if is_decided(limit_count, true) {
            return Err(StreamError::TooManySubscriptions);
        }

        // The public state can be read again, and the replicas retain little of it.
        let may_time_out = self.skip_limit.is_some() || self.topic == Topic::PublicState;
        let is_awaited = |source: &Source| {
            !source.is_silent() && !source.is_refusing(cursor) && source.get_end() <= cursor
        };
        if !is_decided(gap_count, may_time_out)
            || now < refusal_time + RANGE_TIMEOUT && self.sources.iter().any(is_awaited)
        {
            return Ok(());
        }

        let resume = self
            .find_resume_cursor(cursor)
            .with_history(Some(self.history));
        if self.skip_limit.is_none_or(|limit| resume > limit) {
            return Err(StreamError::Expired { cursor, resume });
        }
        self.skip_count += 1;
        self.move_start(resume);
        Ok(())
    }

    /// Returns the first cursor after `cursor` that `f + 1` replicas may hold. At least `f + 1` must have a gap there.
    fn find_resume_cursor(&self, cursor: Cursor) -> Cursor {
        let mut gap_ends = Vec::from_iter(
            self.sources
                .iter()
                .filter_map(|source| source.get_gap_end(cursor)),
        );
        gap_ends.sort_unstable();
        let holder_count = if self.skip_count < EXACT_SKIP_COUNT_MAX {
            self.count_sources(|source| source.is_serving(cursor) && source.get_end() > cursor)
        } else {
            0
        };
        gap_ends[self.fault_limit.saturating_sub(holder_count)]
    }

    /// Asks the replicas how far the stream has advanced without events. Otherwise they say so once a second.
    pub fn request_progress(&mut self) {
        for source in self
            .sources
            .iter_mut()
            .filter(|source| source.get_detail().is_some())
        {
            source.expedite_request();
        }
    }

    /// Passes each request that is due to `send`, as the content of a `ToReplica::Stream`. Returns whether it repeated one
    /// while more than `f` replicas are silent, which suggests that the route to them has stalled.
    pub fn send_requests(&mut self, now: Duration, mut send: impl FnMut(ReplicaId, Bytes)) -> bool {
        let cursor = self.get_cursor();
        let mut has_repeated = false;
        for (id, source) in (0..).zip(&mut self.sources) {
            while source.get_deadline() <= now {
                has_repeated |= source.is_silent();
                let request = source.create_request(self.topic, cursor, now);
                send(ReplicaId(id), codec::encode(&(self.id, request)).into());
            }
        }
        self.request_time = now;
        has_repeated && self.find_attested(Source::is_silent)
    }

    pub fn get_next_deadline(&self) -> Duration {
        // A deadline of `poll_update` that has passed is omitted, so a caller that has paused polling does not spin.
        let poll_deadlines = self
            .range_deadline
            .into_iter()
            .chain([self.selection.get_deadline()]);
        let poll_deadlines = poll_deadlines.filter(|deadline| *deadline > self.request_time);
        self.sources
            .iter()
            .map(Source::get_deadline)
            .chain(poll_deadlines)
            .min()
            .expect("a cluster has replicas")
    }

    /// Ends the subscription. Without this, the replicas drop it when it is not renewed.
    pub fn send_unsubscribe(&self, mut send: impl FnMut(ReplicaId, Bytes)) {
        for (id, source) in (0..).zip(&self.sources) {
            send(
                ReplicaId(id),
                codec::encode(&(self.id, source.create_unsubscribe())).into(),
            );
        }
    }
}
