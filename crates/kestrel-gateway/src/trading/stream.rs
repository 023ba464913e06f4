//! The subscription to the client's events, and the check that the cluster still has the history that was reported.
//!
//! `kestrel data recover` can remove the end of the history. So each term, and the end of each outage, subscribes at
//! the latest applied event, the anchor, and compares it.

use std::time::Duration;

use kestrel_book::ExtendedOperation;
use kestrel_client::{Cursor, Start};
use xxhash_rust::xxh3::xxh3_64;

use super::control::ControlSession;
use super::election::CONTROL_SESSION;
use crate::link::ClusterLink;
use crate::store::{Anchor, Header};
use crate::{EncodedEvents, Store};

/// After this time without an event, a marker becomes the anchor, so that the replicas retain it.
const ANCHOR_INTERVAL: Duration = Duration::from_secs(30);

/// The cluster no longer has an event that the gateway has applied.
pub struct HistoryLost;

/// The start of the recent events.
struct HistoryWindow {
    cursor: Option<Cursor>,
    /// It becomes `cursor` after `event_count_max` further events.
    next_cursor: Option<Cursor>,
    event_count: usize,
    event_count_max: usize,
}

impl HistoryWindow {
    fn new(cursor: Option<Cursor>, event_count_max: usize) -> Self {
        Self {
            cursor,
            next_cursor: None,
            event_count: 0,
            event_count_max,
        }
    }

    fn record_events(&mut self, event_count: usize, end_cursor: Cursor) {
        self.cursor.get_or_insert(end_cursor);
        self.event_count += event_count;
        if self.event_count >= self.event_count_max {
            self.cursor = self.next_cursor.replace(end_cursor).or(self.cursor);
            self.event_count = 0;
        }
    }
}

enum State {
    /// The cluster does not answer, and its next events may belong to another history.
    Paused,
    /// A new subscription is due. Events of the previous one are ignored.
    Unsubscribed,
    /// The stream has not passed `anchor`. The marker's batch must follow it, or the stream would wait for a batch
    /// that the cluster has not reached.
    Checking {
        anchor: Anchor,
        marker: u64,
    },
    Following,
}

pub struct EventStream {
    state: State,
    /// Set once the subscription's start is known.
    cursor: Option<Cursor>,
    /// The earliest cursor from which a session is rebuilt, until the subscription.
    rebuild_cursor: Option<Cursor>,
    window: HistoryWindow,
    anchor_time: Duration,
}

fn create_anchor((cursor, encoded_event): (Cursor, &[u8])) -> Anchor {
    Anchor {
        cursor,
        hash: xxh3_64(encoded_event),
    }
}

/// Records in each session how far the stream has been applied, before the header's cursor moves back.
pub fn advance_applied_cursors(store: &mut Store, includes_untracked: bool) {
    let Header { cursor, anchor, .. } = store.header;
    // The client has no event between the anchor and `cursor`, unless the history has changed.
    let applied_cursor = [cursor, anchor.map(|anchor| anchor.cursor.next())];
    let applied_cursor = applied_cursor
        .into_iter()
        .flatten()
        .min()
        .unwrap_or_default();
    for id in store.list_sessions() {
        let counters = &mut store.change_session(id).counters;
        if counters.is_tracked || includes_untracked {
            counters.applied_cursor = counters.applied_cursor.max(applied_cursor);
        }
    }
}

impl EventStream {
    pub fn new(history_cursor: Option<Cursor>, replayed_event_count: usize, now: Duration) -> Self {
        Self {
            state: State::Unsubscribed,
            cursor: None,
            rebuild_cursor: None,
            window: HistoryWindow::new(history_cursor, replayed_event_count),
            anchor_time: now,
        }
    }

    pub fn get_cursor(&self) -> Option<Cursor> {
        self.cursor
    }

    /// Returns the cursor from which a gateway without state learns the recent ClOrdIDs.
    pub fn get_history_cursor(&self) -> Option<Cursor> {
        self.window.cursor
    }

    pub fn accepts_events(&self) -> bool {
        matches!(self.state, State::Checking { .. } | State::Following)
    }

    pub fn is_following(&self) -> bool {
        matches!(self.state, State::Following)
    }

    pub fn is_paused(&self) -> bool {
        matches!(self.state, State::Paused)
    }

    pub fn needs_subscription(&self) -> bool {
        matches!(self.state, State::Unsubscribed)
    }

    pub fn pause_events(&mut self) {
        self.state = State::Paused;
    }

    pub fn request_check(&mut self) {
        self.state = State::Unsubscribed;
    }

    /// Moves the start of the next subscription back to the batch of `cursor`, for a session without state. A copy's
    /// report also needs the earlier events of its request.
    pub fn request_rebuild(&mut self, cursor: Cursor) {
        let cursor = Cursor::from_sequence(cursor.sequence);
        self.rebuild_cursor = Some(
            self.rebuild_cursor
                .map_or(cursor, |other| other.min(cursor)),
        );
    }

    /// Subscribes at the anchor, or earlier if a session is rebuilt. `marker_count` must differ from recent values.
    pub fn subscribe_to_events(
        &mut self,
        store: &mut Store,
        link: &mut impl ClusterLink,
        control: &mut ControlSession,
        marker_count: u32,
    ) {
        let Header { cursor, anchor, .. } = store.header;
        let rebuild_cursor = self.rebuild_cursor.take();
        advance_applied_cursors(store, rebuild_cursor.is_none());

        let start_cursors = [
            cursor,
            anchor.map(|anchor| anchor.cursor),
            rebuild_cursor,
            rebuild_cursor.and(self.window.cursor),
        ];
        store.header.cursor = start_cursors.into_iter().flatten().min();
        if let Some(cursor) = rebuild_cursor.and(store.header.cursor) {
            for id in store.list_sessions() {
                store.change_session(id).truncate_replay(cursor);
            }
        }
        self.window.cursor = self.window.cursor.or(store.header.cursor);
        self.cursor = self.cursor.and(store.header.cursor);
        link.set_subscription(Some(store.header.cursor.map_or(Start::Latest, Start::At)));

        self.state = match anchor {
            Some(anchor) => {
                let marker = control.queue_marker(CONTROL_SESSION, marker_count);
                State::Checking { anchor, marker }
            }
            None => State::Following,
        };
    }

    pub fn renew_anchor_if_due(&mut self, control: &mut ControlSession, now: Duration) {
        if now >= self.anchor_time + ANCHOR_INTERVAL && control.opener.is_open() {
            self.anchor_time = now;
            control.queue_operation(ExtendedOperation::Mark(CONTROL_SESSION.0.into()));
        }
    }

    /// Handles the result of the marker with `value`, whose batch precedes `reply_cursor`.
    pub fn check_marker_result(&self, value: u64, reply_cursor: Cursor) -> Result<(), HistoryLost> {
        match self.state {
            State::Checking { anchor, marker }
                if marker == value && reply_cursor <= anchor.cursor =>
            {
                Err(HistoryLost)
            }
            _ => Ok(()),
        }
    }

    /// Advances the stream past `events` to `end_cursor`. After an error the events must not be applied.
    pub fn record_events(
        &mut self,
        events: &EncodedEvents,
        end_cursor: Cursor,
        header: &mut Header,
        now: Duration,
    ) -> Result<(), HistoryLost> {
        if let State::Checking { anchor, .. } = self.state
            && end_cursor > anchor.cursor
        {
            let event = events
                .iter_encodings()
                .find(|(cursor, _)| *cursor == anchor.cursor);
            if event.map(create_anchor) != Some(anchor) {
                return Err(HistoryLost);
            }
            self.state = State::Following;
        }

        if matches!(self.state, State::Following)
            && let Some(event) = events.iter_encodings().last()
        {
            header.anchor = Some(create_anchor(event));
            self.anchor_time = now;
        }
        self.window
            .record_events(events.get_event_count(), end_cursor);
        self.cursor = Some(end_cursor);
        header.cursor = Some(end_cursor);
        Ok(())
    }

    /// Continues at `resume`, because no replica retains the earlier events.
    pub fn skip_events(&mut self, resume: Cursor, header: &mut Header) {
        if header.anchor.is_none_or(|anchor| anchor.cursor < resume) {
            header.anchor = None;
            self.state = State::Following;
        }
        self.cursor = Some(resume);
        header.cursor = Some(resume);
    }

    /// Forgets all cursors after [`HistoryLost`]. The next subscription starts at the cluster's current end.
    pub fn reset_cursors(&mut self, header: &mut Header) {
        *self = Self::new(None, self.window.event_count_max, self.anchor_time);
        header.cursor = None;
        header.anchor = None;
    }
}
