//! The fixed-size part of a session's state. Every record of the session holds it whole.

use kestrel_book::Date;
use kestrel_client::{ClientId, Cursor};
use kestrel_protocol::ids::{Position, Timestamp};
use kestrel_protocol::stream::HistoryId;
use serde::{Deserialize, Serialize};

use crate::schedule::SequenceDay;

/// What the gateway has decided without leaving an event in the cluster. The session's note has a copy.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decisions {
    /// Increases with each change of another field.
    pub revision: u64,
    /// How often the sequences have started again.
    pub reset_count: u32,
    /// The latest day on which the trader has used the current sequences.
    pub sequence_day: Option<SequenceDay>,
    /// When the sequences last started again for a new day.
    pub day_reset_time: Timestamp,
    /// When a request was last refused for a temporary cause. It increases with each such refusal.
    pub refusal_time: Timestamp,
    /// The [`kestrel_book::NameClaim::position`] under which the state has last served the session.
    pub claim_position: Option<Position>,
}

impl Decisions {
    pub fn record_refusal(&mut self, time: Timestamp) {
        self.revision += 1;
        self.refusal_time = Timestamp(self.refusal_time.max(time).0.saturating_add(1));
    }
}

/// What the session's note says, or what it must say before some output may leave.
#[derive(Clone, Copy, Default)]
pub struct Coverage {
    /// [`Decisions::revision`].
    pub revision: u64,
    /// The [`Decisions::reset_count`] of the sequence of `last_number`.
    pub reset_count: u32,
    pub last_number: u64,
}

impl Coverage {
    pub fn covers_output(self, required: Self) -> bool {
        self.revision >= required.revision
            && (self.last_number >= required.last_number || self.reset_count > required.reset_count)
    }
}

/// When the use of a ClOrdID ended.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UseTime {
    /// It is compared with the venue's opening, which has the cluster's clock too.
    pub time: Timestamp,
    /// It is compared with [`Counters::day_start_position`].
    pub position: Position,
}

/// The pending mass cancel of which a page has executed.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunningMassCancel {
    pub request_key: u64,
    /// The position of its latest page.
    pub page_position: Position,
    /// The trader has confirmed the reports of that page to an earlier gateway.
    pub is_page_confirmed: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// The last MsgSeqNum that was consumed.
    pub last_incoming: u64,
    /// The last MsgSeqNum that was sent.
    pub last_outgoing: u64,
    /// Messages may leave with numbers up to this one before their record is durable.
    pub reserved_outgoing: u64,
    /// `last_outgoing` has skipped reserved numbers since the latest accepted Logon.
    pub has_skipped_numbers: bool,
    /// The trader has used sequence numbers that the state does not know, so it must start again at 1.
    pub needs_reset: bool,
    pub has_logged_on: bool,
    /// The SendingTime of the first Logon of the current sequence.
    pub sequence_start_time: Option<Timestamp>,
    pub decisions: Decisions,
    /// The time of the latest request or update.
    pub activity_time: Timestamp,
    /// The session was last configured as a drop copy.
    pub is_drop_copy: bool,
    /// A ClOrdID may have executed, or have been refused, although the state does not know it.
    pub has_incomplete_history: bool,
    /// The state knows every use of a ClOrdID that follows both this time and a retained use. With a complete history,
    /// it is the SendingTime of the first Logon, before which a gateway with another key may have served the trader.
    pub history_start_time: Timestamp,
    /// The state lacks a refusal, which may have answered one of its pending requests.
    pub has_lost_refusals: bool,

    /// The index of the next message that is queued.
    pub next_message_index: u64,
    /// The messages from this index on have no MsgSeqNum yet.
    pub first_unsent_index: u64,
    /// The trader has confirmed the messages before this index.
    pub first_unconfirmed_index: u64,
    /// The trader may have received the unsent messages before this index under other numbers.
    pub resend_end_index: u64,
    /// The highest MsgSeqNum of an application message that is too old to resend, or 0.
    pub last_discarded_number: u64,
    /// The events of the current key cannot produce all the messages before this index again.
    pub irreplaceable_end_index: u64,

    /// The last number that was used as a client order id or in an ExecID.
    pub last_id: u64,
    /// The state has been compared with the session's note in the cluster.
    pub is_tracked: bool,
    /// The open orders must be read from the cluster.
    pub needs_listing: bool,
    /// Some of the session's events were not available, so their reports are missing.
    pub has_missed_events: bool,
    /// The state may lack orders that ended before this time.
    pub missed_report_time: Option<Timestamp>,
    /// When the session last came from another key, whose orders the current key's events lack.
    pub key_change_time: Option<Timestamp>,
    /// The end of the events of the keys from which the state has moved.
    pub move_cursor: Cursor,
    /// The cause of `has_missed_events` is that the cluster has lost the end of its history.
    pub has_lost_history: bool,
    /// The session's events before it have been applied, even if the header's cursor is earlier.
    pub applied_cursor: Cursor,
    /// The session's events before it only update the state, because the trader has confirmed their reports.
    pub reported_cursor: Cursor,

    /// The [`UseTime::position`] of a ClOrdID that is retired now.
    pub activity_position: Position,
    /// Every applied update precedes it, and no later request does.
    pub end_position: Position,
    /// The `end_position` at [`Decisions::day_reset_time`], unless a release before 0.4.0 has set that time.
    pub day_start_position: Option<Position>,
    /// The latest trading date that has opened, and its first opening. A change of the schedule does not move it.
    pub venue_opening: Option<(Date, Timestamp)>,
    /// The session has no event before it. `None` if that is unknown.
    pub first_cursor: Option<Cursor>,
    /// A rebuild has omitted events before the next update.
    pub is_replay_truncated: bool,
    /// No use of a ClOrdID that the state has removed, or that a rebuild has omitted, follows it.
    pub forgotten_use: Option<UseTime>,
    /// An earlier process may have handled the MsgSeqNums before it without leaving a record.
    pub redelivery_end_number: u64,
    /// No request after `last_incoming` has executed before it. `None` if the events cannot show their outcomes.
    pub recorded_position: Option<Position>,
    pub running_mass_cancel: Option<RunningMassCancel>,
    /// A mass cancel whose latest page precedes it has been answered.
    pub mass_cancel_end_position: Position,
    /// A hash of the `comp_id` of the trader that owns the session's orders and reports.
    pub trader_hash: Option<u64>,
    /// The orders before it were those of another trader.
    pub trader_start_position: Position,
    /// The cluster's latest history of which the trader needs no further announcement, unless that is the initial one.
    pub history_id: Option<HistoryId>,
    /// The [`Decisions::reset_count`] when the trader was last logged on to the recovered session.
    pub served_reset_count: Option<u32>,
    /// The `activity_time` of a state from before format version 5, until its pending orders have their expiries.
    pub undated_request_time: Option<Timestamp>,
    /// The key from which the session has last moved.
    pub predecessor: Option<ClientId>,
    /// A note has shown that a trader has logged on to another state directory.
    pub has_logged_on_elsewhere: bool,
    /// The cluster lacks the ClOrdID of an open order of release 0.1.0.
    pub has_untagged_orders: bool,
    /// Another state directory has served `predecessor` after this one.
    pub is_move_stale: bool,
}

impl Counters {
    /// Returns whether no trader is known to have logged on, so that a state which arrives later may replace this one.
    pub fn is_unused(&self) -> bool {
        !self.has_logged_on && !self.has_logged_on_elsewhere
    }

    /// Returns whether the session can have reports. A drop copy has them before its first Logon.
    pub fn may_have_reports(&self) -> bool {
        self.is_drop_copy || !self.is_unused()
    }

    /// Returns whether the trader has not confirmed a message that the key's events cannot produce again.
    pub fn has_irreplaceable_messages(&self) -> bool {
        self.first_unconfirmed_index < self.irreplaceable_end_index
    }
}

/// The counters in a record of format version 4.
#[derive(Default, Deserialize)]
pub(super) struct CountersV4 {
    last_incoming: u64,
    last_outgoing: u64,
    reserved_outgoing: u64,
    has_skipped_numbers: bool,
    needs_reset: bool,
    has_logged_on: bool,
    sequence_start_time: Option<Timestamp>,
    decisions: Decisions,
    activity_time: Timestamp,
    is_drop_copy: bool,
    has_incomplete_history: bool,
    history_start_time: Timestamp,
    has_lost_refusals: bool,
    next_message_index: u64,
    first_unsent_index: u64,
    first_unconfirmed_index: u64,
    resend_end_index: u64,
    irreplaceable_end_index: u64,
    last_id: u64,
    is_tracked: bool,
    needs_listing: bool,
    has_missed_events: bool,
    missed_report_time: Option<Timestamp>,
    key_change_time: Option<Timestamp>,
    move_cursor: Cursor,
    has_lost_history: bool,
    applied_cursor: Cursor,
    reported_cursor: Cursor,
}

impl From<CountersV4> for Counters {
    fn from(old: CountersV4) -> Self {
        // The retired names of that version have position 0.
        let end_position = Position(1);
        Self {
            last_incoming: old.last_incoming,
            last_outgoing: old.last_outgoing,
            reserved_outgoing: old.reserved_outgoing,
            has_skipped_numbers: old.has_skipped_numbers,
            needs_reset: old.needs_reset,
            has_logged_on: old.has_logged_on,
            sequence_start_time: old.sequence_start_time,
            decisions: old.decisions,
            activity_time: old.activity_time,
            is_drop_copy: old.is_drop_copy,
            has_incomplete_history: old.has_incomplete_history,
            history_start_time: old.history_start_time,
            has_lost_refusals: old.has_lost_refusals,
            next_message_index: old.next_message_index,
            first_unsent_index: old.first_unsent_index,
            first_unconfirmed_index: old.first_unconfirmed_index,
            resend_end_index: old.resend_end_index,
            irreplaceable_end_index: old.irreplaceable_end_index,
            last_id: old.last_id,
            is_tracked: old.is_tracked,
            needs_listing: old.needs_listing,
            has_missed_events: old.has_missed_events,
            missed_report_time: old.missed_report_time,
            key_change_time: old.key_change_time,
            move_cursor: old.move_cursor,
            has_lost_history: old.has_lost_history,
            applied_cursor: old.applied_cursor,
            reported_cursor: old.reported_cursor,
            end_position,
            undated_request_time: Some(old.activity_time),
            recorded_position: old.sequence_start_time.and(Some(end_position)),
            forgotten_use: old.has_incomplete_history.then_some(UseTime {
                time: old.activity_time,
                position: Position(0),
            }),
            ..Self::default()
        }
    }
}

/// The counters in a record of format version 3.
#[derive(Deserialize)]
pub(super) struct CountersV3 {
    last_incoming: u64,
    last_outgoing: u64,
    reserved_outgoing: u64,
    needs_reset: bool,
    has_logged_on: bool,
    sequence_start_time: Option<Timestamp>,
    sequence_day: Option<SequenceDay>,
    reset_count: u32,
    day_reset_time: Timestamp,
    activity_time: Timestamp,
    is_drop_copy: bool,
    has_incomplete_history: bool,
    next_message_index: u64,
    first_unsent_index: u64,
    first_unconfirmed_index: u64,
    resend_end_index: u64,
    last_id: u64,
    is_tracked: bool,
    needs_listing: bool,
    has_missed_events: bool,
    has_lost_history: bool,
    applied_cursor: Cursor,
    reported_cursor: Cursor,
}

impl From<CountersV3> for Counters {
    fn from(old: CountersV3) -> Self {
        Self::from(CountersV4 {
            last_incoming: old.last_incoming,
            last_outgoing: old.last_outgoing,
            reserved_outgoing: old.reserved_outgoing,
            needs_reset: old.needs_reset,
            has_logged_on: old.has_logged_on,
            sequence_start_time: old.sequence_start_time,
            activity_time: old.activity_time,
            is_drop_copy: old.is_drop_copy,
            has_incomplete_history: old.has_incomplete_history,
            next_message_index: old.next_message_index,
            first_unsent_index: old.first_unsent_index,
            first_unconfirmed_index: old.first_unconfirmed_index,
            resend_end_index: old.resend_end_index,
            last_id: old.last_id,
            is_tracked: old.is_tracked,
            needs_listing: old.needs_listing,
            has_missed_events: old.has_missed_events,
            has_lost_history: old.has_lost_history,
            applied_cursor: old.applied_cursor,
            reported_cursor: old.reported_cursor,
            decisions: Decisions {
                sequence_day: old.sequence_day,
                reset_count: old.reset_count,
                day_reset_time: old.day_reset_time,
                ..Decisions::default()
            },
            history_start_time: if old.has_incomplete_history {
                old.activity_time
            } else {
                Timestamp(0)
            },
            ..CountersV4::default()
        })
    }
}
