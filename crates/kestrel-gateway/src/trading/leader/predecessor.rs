//! Rebuilds the ClOrdIDs and unconfirmed reports of the key from which the sessions have moved. It precedes the key's own stream.
//!
//! Only the successor of a revoked key can read its events. A trader with unconfirmed reports gets a News message in any case.

use std::collections::BTreeSet;

use kestrel_client::{ClientId, Cursor, SessionId};

use super::Leader;
use crate::link::ClusterLink;
use crate::store::SessionStore;
use crate::trading::note::SessionNote;
use crate::trading::updates::get_event_session;
use crate::{EncodedEvents, Store};

pub(super) struct PredecessorReplay {
    client: ClientId,
    session_ids: BTreeSet<SessionId>,
    start: Cursor,
    /// It is set by the subscription.
    end: Option<Cursor>,
}

impl PredecessorReplay {
    pub fn subscribe_if_due(&mut self, link: &mut impl ClusterLink) {
        if self.end.is_none() {
            self.end = Some(link.get_reply_cursor());
            link.subscribe_to_predecessor(self.client, self.start);
        }
    }
}

/// Returns the first event of the predecessor that a session without state needs, if it needs any.
pub(super) fn find_replay_start(note: &SessionNote, session: &SessionStore) -> Option<Cursor> {
    let counters = &session.counters;
    // The venue's opening frees the ClOrdIDs of finished orders, and a move leaves no other.
    let has_opened_since_move = (counters.key_change_time.zip(counters.venue_opening))
        .is_some_and(|(change_time, (_, opening_time))| change_time < opening_time);
    match has_opened_since_move {
        true => note.has_irreplaceable_messages.then_some(note.cursor),
        false => Some(Cursor::GENESIS),
    }
}

impl Leader {
    pub(super) fn request_predecessor_replay(
        &mut self,
        client: ClientId,
        id: SessionId,
        cursor: Cursor,
    ) {
        let replay = self.predecessor_replay.get_or_insert(PredecessorReplay {
            client,
            session_ids: BTreeSet::new(),
            start: cursor,
            end: None,
        });
        if replay.client == client {
            replay.session_ids.insert(id);
            replay.start = replay.start.min(cursor);
            replay.end = None;
        }
    }

    pub(super) fn reads_predecessor(&self) -> bool {
        (self.predecessor_replay.as_ref()).is_some_and(|replay| replay.end.is_some())
    }

    pub(super) fn apply_predecessor_events(
        &mut self,
        events: &EncodedEvents,
        end_cursor: Cursor,
        store: &mut Store,
    ) {
        let replay = self.predecessor_replay.as_ref().expect("it has subscribed");
        for (cursor, event) in events.iter_events() {
            if let Some(id) = get_event_session(&event).filter(|id| replay.session_ids.contains(id))
            {
                let channel = self.channels.get_mut(&id).expect("it has read the note");
                channel
                    .get_orders(store.change_session(id))
                    .apply_event(cursor, event);
            }
        }
        self.predecessor_replay
            .take_if(|replay| Some(end_cursor) >= replay.end);
    }
}
