//! Bounds the memory of a drop copy session without discarding a copy.
//!
//! At `unsent_reports_max` the session stores a cursor and skips the following events, which the replicas retain. Once it
//! has sent half of its reports, the stream returns to that cursor. The stream itself never waits, because the markers
//! and the other sessions need it.

use kestrel_book::Event;
use kestrel_client::{Cursor, SessionId};
use serde::{Deserialize, Serialize};

use super::Leader;
use crate::Store;
use crate::store::{Row, SessionStore, Table};
use crate::trading::stream::advance_applied_cursors;

/// The table has at most this row.
const BACKLOG_KEY: u64 = 0;

#[derive(Serialize, Deserialize)]
struct CopyBacklog {
    /// The cursor of the first skipped event.
    cursor: Cursor,
    /// An earlier process may have sent some of the backlog's reports.
    may_repeat_reports: bool,
}

impl Row for CopyBacklog {
    const TABLE: Table = Table::CopyBacklog;
}

impl SessionStore {
    /// Returns the cursor from which the session skips events.
    pub(crate) fn find_backlog_cursor(&self) -> Option<Cursor> {
        Some(self.find_row::<CopyBacklog>(BACKLOG_KEY)?.cursor)
    }

    /// Ends the reports with PossResend at the last queued one. Those of a backlog get the flag later.
    pub(crate) fn end_possible_resends(&mut self) {
        if self.counters.resend_end_index <= self.counters.next_message_index {
            return;
        }
        self.counters.resend_end_index = self.counters.next_message_index;
        if let Some(cursor) = self.find_backlog_cursor() {
            self.put_row(
                BACKLOG_KEY,
                &CopyBacklog {
                    cursor,
                    may_repeat_reports: true,
                },
            );
        }
    }
}

impl Store {
    /// Ends the backlog of session `id`, and moves the header's cursor back to it. The other sessions apply no event twice.
    pub(crate) fn rewind_to_backlog(&mut self, id: SessionId) {
        let Some(backlog) = self.change_session(id).find_row::<CopyBacklog>(BACKLOG_KEY) else {
            return;
        };
        advance_applied_cursors(self, false);
        self.header.cursor = self.header.cursor.min(Some(backlog.cursor));

        let session = self.change_session(id);
        session.remove_row(Table::CopyBacklog, BACKLOG_KEY);
        session.counters.applied_cursor = backlog.cursor;
        if backlog.may_repeat_reports {
            session.counters.resend_end_index = u64::MAX;
        }
    }
}

impl Leader {
    pub(super) fn distribute_copy(&mut self, cursor: Cursor, event: &Event, store: &mut Store) {
        for id in &self.drop_copy_ids {
            let session = store.change_session(*id);
            let counters = &session.counters;
            let is_new = cursor >= counters.applied_cursor.max(counters.reported_cursor);
            let unsent_count = session.count_unsent_messages();

            if session.find_backlog_cursor().is_some() {
                continue;
            }
            if is_new && unsent_count >= self.channels[id].get_unsent_reports_max() {
                tracing::warn!(session = %id, unsent_count, %cursor, "too many copies are unread; the later ones wait in the cluster");
                session.put_row(
                    BACKLOG_KEY,
                    &CopyBacklog {
                        cursor,
                        may_repeat_reports: false,
                    },
                );
            } else {
                session.apply_copy(cursor, event);
            }
        }
    }

    /// Subscribes again for the sessions that have room for their backlog.
    pub(super) fn replay_copy_backlogs(&mut self, store: &mut Store) {
        // With several sessions each replay runs to the end, so that a long backlog does not starve the others.
        let may_interrupt = self.drop_copy_ids.len() == 1 && self.stream.accepts_events();
        if !may_interrupt && !self.stream.is_following() {
            return;
        }

        for &id in &self.drop_copy_ids {
            let channel = self
                .channels
                .get_mut(&id)
                .expect("the session has a channel");
            if let Some(session) = store.find_session(id)
                && session.find_backlog_cursor().is_some()
                && session.count_unsent_messages() <= channel.get_unsent_reports_max() / 2
            {
                store.rewind_to_backlog(id);
                self.stream.request_check();
                // The marker of the recovery ends the reports with PossResend.
                channel.restart_recovery();
                self.active_channels.insert(id);
            }
        }
    }
}
