//! The session's note in the cluster: what a gateway must know if its directory is lost or lacks its latest records.
//!
//! No local test tells an intact directory from a copy that is a moment older. So every term reads the note, and no
//! output leaves before the cluster has a note that covers it. Only a clean stop leaves a note without unused MsgSeqNums.

use std::time::Duration;

use kestrel_book::{ClientTag, Date, ExtendedOperation};
use kestrel_client::{ClientId, Cursor};
use kestrel_protocol::batch::RecoveryPoint;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{Epoch, Position, Timestamp};
use kestrel_protocol::stream::HistoryId;
use serde::{Deserialize, Serialize};

use super::control::{ControlSession, RecoveryContext};
use crate::schedule::SequenceDay;
use crate::store::{Coverage, Decisions, SessionStore, Table};

/// MsgSeqNums that a note reserves beyond the known messages. A new note is written when half of them are used. The
/// rest lasts for an hour of heartbeats without a quorum at HeartBtInt 1.
const RESERVED_NUMBER_COUNT: u64 = 20_000;
/// How often the note of a session without new confirmations is advanced, to stay within what the replicas retain.
const IDLE_INTERVAL: Duration = Duration::from_secs(30);
/// Output waits at most this long for the cluster to store a reset or a new day, so that sessions survive an outage. A
/// refusal has no timeout, because a state without it could execute the request.
const DECISION_TIMEOUT: Duration = Duration::from_secs(1);
/// MsgSeqNums that a session without a note skips after a crash. The lease refuses a copy of the directory that is more
/// than a few seconds old, and no session uses this many in that time.
const UNNOTED_NUMBER_COUNT: u64 = 5_000_000;

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionNote {
    /// The trader has confirmed the reports of the events before it. A note of release 0.2.0 ends after it.
    pub cursor: Cursor,
    /// No higher MsgSeqNum has been sent.
    reserved_outgoing: u64,
    decisions: Decisions,
    /// The epoch of the control session in which the note was queued.
    control_epoch: Option<Epoch>,
    /// The trader has not confirmed a message that the key's events cannot produce again.
    pub has_irreplaceable_messages: bool,
    missed_report_time: Option<Timestamp>,
    /// A note of release 0.3.0 has only zeros after it.
    key_change_time: Option<Timestamp>,
    end_position: Position,
    day_start_position: Option<Position>,
    venue_opening: Option<(Date, Timestamp)>,
    first_cursor: Option<Cursor>,
    mass_cancel_end_position: Position,
    /// The key whose events from `cursor` on imply some of the irreplaceable messages.
    pub predecessor: Option<ClientId>,
    /// No trader has logged on.
    pub is_unused: bool,
    trader_hash: Option<u64>,
    trader_start_position: Position,
    pub is_drop_copy: bool,
    history_id: Option<HistoryId>,
}

impl SessionNote {
    pub fn from_tag(tag: &ClientTag) -> Option<Self> {
        // The fields that an earlier release lacks decode from zeros.
        let bytes = [tag.as_bytes(), &[0; ClientTag::BYTES_MAX]].concat();
        let note = codec::decode_prefix(&mut &bytes[..]).ok();
        note.filter(|_| !tag.as_bytes().is_empty())
    }

    /// Returns whether a gateway of release 0.3.0 or later has written it, and knew of no conversion or change of key.
    pub fn may_precede_conversion(&self) -> bool {
        self.control_epoch.is_some() && self.key_change_time.is_none()
    }

    /// Returns whether the control session has had another epoch between this note and `epoch`. A reinstatement and each
    /// refusal at a limit begin one, and in both cases requests may have been refused without a note.
    fn may_lack_refusals(&self, epoch: Option<Epoch>) -> bool {
        self.control_epoch
            .zip(epoch)
            .is_some_and(|(note_epoch, epoch)| {
                note_epoch < epoch && (epoch.0 - note_epoch.0) % RecoveryPoint::EPOCH_STRIDE != 1
            })
    }

    fn from_store(
        store: &SessionStore,
        stream_cursor: Cursor,
        control_epoch: Option<Epoch>,
    ) -> Self {
        let counters = &store.counters;
        let unconfirmed_cursor = store
            .find_unconfirmed_cursor()
            .or_else(|| store.find_backlog_cursor());
        Self {
            cursor: unconfirmed_cursor.unwrap_or(store.get_cursor(stream_cursor)),
            reserved_outgoing: counters.reserved_outgoing,
            decisions: counters.decisions,
            control_epoch,
            missed_report_time: counters.missed_report_time,
            key_change_time: counters.key_change_time,
            end_position: counters.end_position,
            day_start_position: counters.day_start_position,
            venue_opening: counters.venue_opening,
            first_cursor: counters.first_cursor,
            mass_cancel_end_position: counters.mass_cancel_end_position,
            trader_hash: counters.trader_hash,
            trader_start_position: counters.trader_start_position,
            history_id: counters.history_id,
            is_drop_copy: counters.is_drop_copy,
            has_irreplaceable_messages: counters.has_missed_events
                || counters.has_untagged_orders
                || counters.has_irreplaceable_messages(),
            predecessor: counters.predecessor,
            is_unused: counters.is_unused(),
        }
    }

    fn to_tag(mut self) -> ClientTag {
        // `history_id` has the history once.
        self.cursor = self.cursor.with_history(None);
        self.first_cursor = self.first_cursor.map(|cursor| cursor.with_history(None));
        ClientTag::new(&codec::encode(&self)).expect("the note is shorter than a tag's limit")
    }
}

impl SessionStore {
    /// Stands in for a note that a revocation has removed. A reset ends the reservation, and a power loss can take the
    /// record of the next one, although reports have used it.
    pub(crate) fn skip_unrecorded_reservation(&mut self) {
        let last_outgoing = self.counters.last_outgoing;
        if self.counters.reserved_outgoing < last_outgoing {
            self.skip_numbers(last_outgoing + self.count_unsent_messages() + RESERVED_NUMBER_COUNT);
        }
    }

    /// Adopts what `note` has and the state lacks. `control_epoch` is that of the control session, opened by this term.
    pub(crate) fn apply_note(
        &mut self,
        note: Option<&SessionNote>,
        control_epoch: Option<Epoch>,
        now: Timestamp,
    ) {
        let Some(note) = note else {
            // The firm has its limit of notes, so nothing shows that the state is the latest.
            if self.counters.has_logged_on && self.may_lack_records() {
                let counters = &self.counters;
                let last_number = counters.last_outgoing.max(counters.reserved_outgoing);
                self.skip_numbers(last_number + UNNOTED_NUMBER_COUNT);
            }
            if self.counters.has_logged_on && self.counters.reserved_outgoing > 0 {
                self.declare_refusals_lost(now);
            }
            return;
        };

        let counters = &mut self.counters;
        counters.missed_report_time = counters.missed_report_time.max(note.missed_report_time);
        counters.key_change_time = counters.key_change_time.max(note.key_change_time);
        counters.end_position = counters.end_position.max(note.end_position);
        counters.venue_opening = counters.venue_opening.max(note.venue_opening);
        counters.has_logged_on_elsewhere |= !note.is_unused;
        counters.history_id = counters.history_id.max(note.history_id);
        counters.first_cursor = note.first_cursor;
        counters.mass_cancel_end_position = counters
            .mass_cancel_end_position
            .max(note.mass_cancel_end_position);
        let known = counters.decisions;
        if note.decisions.revision > known.revision {
            if note.decisions.reset_count != known.reset_count {
                self.reset_sequences();
            }
            if note.decisions.refusal_time != known.refusal_time {
                self.declare_refusals_lost(note.decisions.refusal_time);
            }
            self.counters.decisions = note.decisions;
            self.counters.day_start_position = note.day_start_position;
            self.counters.trader_hash = note.trader_hash;
            self.counters.trader_start_position = note.trader_start_position;
            // An older copy must find out by itself that another holder has had the name since.
            if self.counters.is_tracked {
                self.counters.decisions.claim_position = known.claim_position;
            }
        }
        // The revisions of a moved state and of a standby that has started before it are unrelated.
        let counters = &mut self.counters;
        if (note.decisions.sequence_day.zip(known.sequence_day))
            .is_some_and(|(day, known_day)| day.is_after(known_day))
        {
            counters.decisions.sequence_day = note.decisions.sequence_day;
            counters.decisions.day_reset_time =
                known.day_reset_time.max(note.decisions.day_reset_time);
            counters.day_start_position = counters.day_start_position.max(note.day_start_position);
        }
        self.skip_numbers(note.reserved_outgoing);
        if !note.may_lack_refusals(control_epoch) {
            return;
        }
        // A gateway that the cluster refuses answers each Logon with a Logout, whose MsgSeqNum no note reserves.
        let last_outgoing = &mut self.counters.last_outgoing;
        *last_outgoing = (note.reserved_outgoing + RESERVED_NUMBER_COUNT).max(*last_outgoing);
        if self.counters.has_skipped_numbers {
            self.declare_refusals_lost(now);
        }
    }
}

/// Keeps the note of one session current, with at most one write in flight.
#[derive(Default)]
pub struct NoteWriter {
    latest_note: Option<SessionNote>,
    write_time: Duration,
    is_in_flight: bool,
    /// The session's `first_unconfirmed_index` at `write_time`.
    first_unconfirmed_index: u64,
    /// The [`Decisions::refusal_time`] of the latest note that the cluster has stored.
    stored_refusal_time: Timestamp,
    /// Its [`Decisions::sequence_day`].
    stored_sequence_day: Option<SequenceDay>,
    /// The gateway is stopping, and sends no further message.
    is_releasing: bool,
}

impl NoteWriter {
    pub fn has_written_note(&self) -> bool {
        self.latest_note.is_some()
    }

    /// Returns whether requests must wait for the note with their day. Without it, a takeover would begin that day again,
    /// and free their ClOrdIDs.
    pub fn delays_requests(&self, store: &SessionStore, control: &ControlSession) -> bool {
        self.stored_sequence_day != store.counters.decisions.sequence_day && !control.is_refused
    }

    /// Makes the next note reserve no unused MsgSeqNum. Returns whether the cluster has that note.
    pub fn release_numbers(&mut self, store: &SessionStore) -> bool {
        self.is_releasing = true;
        let is_exact = |note: SessionNote| note.reserved_outgoing == store.counters.last_outgoing;
        !self.is_in_flight && self.latest_note.is_none_or(is_exact)
    }

    /// Writes the note if output needs it. With `updates_cursor`, a confirmation or idleness is a reason too.
    pub fn write_note_if_due(
        &mut self,
        store: &mut SessionStore,
        recovery: &mut RecoveryContext<'_>,
        updates_cursor: bool,
        now: Duration,
    ) {
        let revision = store.counters.decisions.revision;
        if self.may_omit_note(&store.counters.decisions, recovery.control, now) {
            store.coverage.revision = revision;
        }
        if self.is_in_flight {
            return;
        }

        self.reserve_numbers(store);
        let counters = store.counters;
        let is_covered = self.latest_note.is_some_and(|note| {
            note.decisions.revision == revision
                && note.reserved_outgoing == counters.reserved_outgoing
                && note.venue_opening == counters.venue_opening
                && note.history_id == counters.history_id
        });
        let is_cursor_due = self.first_unconfirmed_index != counters.first_unconfirmed_index
            || now >= self.write_time + IDLE_INTERVAL;
        if is_covered && !(updates_cursor && is_cursor_due) {
            return;
        }

        let note = SessionNote::from_store(store, recovery.cursor, recovery.control.epoch);
        recovery
            .control
            .queue_operation(ExtendedOperation::SetNote {
                term: recovery.term,
                session: store.id,
                note: note.to_tag(),
            });
        // Until the result arrives, the cluster may have either note.
        store.coverage.last_number = store.coverage.last_number.min(note.reserved_outgoing);
        self.latest_note = Some(note);
        self.write_time = now;
        self.is_in_flight = true;
        self.first_unconfirmed_index = counters.first_unconfirmed_index;
    }

    /// Returns whether output may leave although the cluster has no note with `decisions`.
    fn may_omit_note(
        &self,
        decisions: &Decisions,
        control: &ControlSession,
        now: Duration,
    ) -> bool {
        if decisions.refusal_time == self.stored_refusal_time {
            return control.is_refused
                || self.is_in_flight && now >= self.write_time + DECISION_TIMEOUT;
        }
        // No limit refuses the reopening of a session, so its epoch records the refusal: see `may_lack_refusals`.
        let has_later_epoch = self
            .latest_note
            .is_some_and(|note| note.control_epoch < control.epoch);
        control.is_suspended || control.is_refused && has_later_epoch
    }

    fn reserve_numbers(&self, store: &mut SessionStore) {
        let mut needed_number = store.counters.last_outgoing;
        if store.is_logged_on {
            needed_number +=
                store.count_unsent_messages() + store.count_rows(Table::Requests) as u64;
        }

        let counters = &mut store.counters;
        if self.is_releasing {
            counters.reserved_outgoing = counters.last_outgoing;
        } else if counters.reserved_outgoing < needed_number + RESERVED_NUMBER_COUNT / 2 {
            counters.reserved_outgoing = needed_number + RESERVED_NUMBER_COUNT;
        }
    }

    /// Handles the result of the write in flight.
    pub fn finish_write(&mut self, store: &mut SessionStore) {
        let note = self.latest_note.expect("a write is in flight");
        self.is_in_flight = false;
        self.stored_refusal_time = note.decisions.refusal_time;
        self.stored_sequence_day = note.decisions.sequence_day;
        store.coverage = Coverage {
            revision: store.coverage.revision.max(note.decisions.revision),
            reset_count: note.decisions.reset_count,
            last_number: note.reserved_outgoing,
        };
    }
}

#[cfg(test)]
mod tests {
    use kestrel_client::SessionId;

    use super::*;
    use crate::SessionConfig;
    use crate::schedule::find_session_hours;

    #[test]
    fn note_fits_a_tag_after_ten_years_at_a_million_requests_a_second() {
        let count = 10 * 366 * 86_400 * 1_000_000;
        let (position, time) = (Position(count), Timestamp(1 << 52));
        let mut cursor = Cursor::from_sequence(kestrel_protocol::ids::Sequence(count));
        cursor.index = u32::MAX;
        let config = SessionConfig::create_unauthenticated("A", SessionId(u32::MAX));
        let note = SessionNote {
            cursor,
            reserved_outgoing: u64::MAX,
            decisions: Decisions {
                revision: u32::MAX.into(),
                reset_count: 1_000_000,
                sequence_day: Some(
                    find_session_hours(&config, Some(Date::MAX), time)
                        .unwrap()
                        .day,
                ),
                day_reset_time: time,
                refusal_time: time,
                claim_position: Some(position),
            },
            control_epoch: Some(Epoch(u32::MAX)),
            missed_report_time: Some(time),
            key_change_time: Some(time),
            end_position: position,
            day_start_position: Some(position),
            venue_opening: Some((Date::MAX, time)),
            first_cursor: Some(cursor),
            mass_cancel_end_position: position,
            predecessor: Some(ClientId(u32::MAX)),
            trader_hash: Some(u64::MAX),
            trader_start_position: position,
            history_id: Some(HistoryId(std::num::NonZeroU32::MAX)),
            ..SessionNote::default()
        };
        assert!(SessionNote::from_tag(&note.to_tag()) == Some(note));
    }
}
