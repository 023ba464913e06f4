//! A session's application messages, from when they are queued until they are too old to resend.

use bytes::Bytes;
use kestrel_book::OrderUpdate;
use kestrel_client::Cursor;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{Position, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Row, SessionStore, Table};
use crate::message::Fields;
use crate::reports::format::format_update;
use crate::tag;

/// Sent application messages per session that a ResendRequest or a reset can repeat. Older ones are gap-filled.
const SENT_MESSAGES_MAX: u64 = 250_000;
/// Rejects per session that a ResendRequest can repeat. Older ones, and those with more bytes of fields, are gap-filled.
const SENT_REJECTS_MAX: usize = 4096;
const SENT_REJECT_BYTES_MAX: usize = 1024;
/// MsgSeqNums that a Logout skips if the gateway cannot check whether its directory is an older copy.
const UNVERIFIED_NUMBER_COUNT: u64 = 5_000_000;

#[derive(Serialize, Deserialize)]
pub enum Content {
    /// An update that is formatted when it is sent, because it is a third of the size of its report.
    Update(Position, Box<OrderUpdate>),
    /// A MsgType, and the fields after the standard ones of the header.
    Fields(u8, Bytes),
}

impl Content {
    pub fn from_fields(message_type: u8, fields: Fields) -> Self {
        Self::Fields(message_type, fields.0.into())
    }

    pub fn format_message(&self, is_resend: bool) -> (u8, Fields) {
        let (message_type, fields) = match self {
            Self::Update(position, update) => format_update(*position, update),
            Self::Fields(message_type, fields) => (*message_type, Fields(fields.to_vec())),
        };
        if is_resend {
            let flag = Fields::default().add_value(tag::POSS_RESEND, 'Y');
            return (message_type, flag.add_fields(&fields));
        }
        (message_type, fields)
    }
}

/// Keyed by the message's index, which no sequence reset changes.
#[derive(Serialize, Deserialize)]
pub struct QueuedMessage {
    /// Set if an event at or after this cursor implies the message, so that the cluster can replace a lost record of it.
    pub cursor: Option<Cursor>,
    pub content: Content,
}

impl QueuedMessage {
    /// Returns whether the encoded message `row` has a `cursor`, without decoding its content.
    pub fn has_cursor(mut row: &[u8]) -> bool {
        matches!(
            codec::decode_prefix::<Option<Cursor>>(&mut row),
            Ok(Some(_))
        )
    }
}

impl Row for QueuedMessage {
    const TABLE: Table = Table::Messages;
}

/// Messages that were sent together, with consecutive numbers. Keyed by the first MsgSeqNum.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SentRun {
    pub first_index: u64,
    pub message_count: u64,
    pub time: Timestamp,
    /// Whether the messages have PossResend.
    pub is_resend: bool,
}

impl Row for SentRun {
    const TABLE: Table = Table::SentRuns;
}

/// A Reject of the session layer. Keyed by its MsgSeqNum.
#[derive(Serialize, Deserialize)]
pub struct SentReject {
    pub time: Timestamp,
    pub fields: Vec<u8>,
}

impl Row for SentReject {
    const TABLE: Table = Table::SentRejects;
}

impl SessionStore {
    /// Queues an application message. It is sent as soon as the trader is logged on.
    pub(crate) fn queue_message(&mut self, message: &QueuedMessage) {
        self.put_row(self.counters.next_message_index, message);
        self.counters.next_message_index += 1;
    }

    /// Queues a message of which the cluster has no record.
    pub(crate) fn queue_fields(&mut self, message_type: u8, fields: Fields) {
        self.queue_message(&QueuedMessage {
            cursor: None,
            content: Content::from_fields(message_type, fields),
        });
    }

    /// Queues a News message. `cursor` is that of the event that implies it.
    pub(crate) fn queue_news(&mut self, cursor: Option<Cursor>, headline: &str, text: &str) {
        const NEWS: u8 = b'B';

        let fields = Fields::default()
            .add_value(tag::HEADLINE, headline)
            .add_number(tag::LINES_OF_TEXT, 1)
            .add_value(tag::TEXT, text);
        self.queue_message(&QueuedMessage {
            cursor,
            content: Content::from_fields(NEWS, fields),
        });
    }

    pub(crate) fn count_unsent_messages(&self) -> u64 {
        self.counters.next_message_index - self.counters.first_unsent_index
    }

    /// Returns the count of the unsent messages that the trader cannot have received before.
    pub(crate) fn count_new_messages(&self) -> u64 {
        let counters = &self.counters;
        let first_index = counters.first_unsent_index.max(counters.resend_end_index);
        counters.next_message_index.saturating_sub(first_index)
    }

    pub(crate) fn count_unconfirmed_messages(&self) -> u64 {
        self.counters.first_unsent_index - self.counters.first_unconfirmed_index
    }

    /// Returns the cursor before which the session has no event left to report, given that of the whole stream.
    pub(crate) fn get_cursor(&self, stream_cursor: Cursor) -> Cursor {
        stream_cursor
            .max(self.counters.applied_cursor)
            .max(self.counters.reported_cursor)
    }

    /// Returns the cursor of the oldest message of the cluster that the trader has not confirmed.
    pub(crate) fn find_unconfirmed_cursor(&self) -> Option<Cursor> {
        self.iter_rows::<QueuedMessage>(self.counters.first_unconfirmed_index..)
            .find_map(|(_, message)| message.cursor)
    }

    /// Records that the next `run.message_count` unsent messages have the numbers from `first_number`.
    pub(crate) fn add_sent_run(&mut self, first_number: u64, run: &SentRun) {
        self.put_row(first_number, run);
        self.counters.first_unsent_index += run.message_count;

        let counters = &mut self.counters;
        let first_kept_index = counters
            .first_unsent_index
            .saturating_sub(SENT_MESSAGES_MAX);
        counters.first_unconfirmed_index = counters.first_unconfirmed_index.max(first_kept_index);
        self.remove_rows_before(Table::Messages, first_kept_index);

        let (mut first_kept_number, mut last_discarded_number) = (first_number, 0);
        for (number, run) in self.iter_rows::<SentRun>(..) {
            let discarded_count = first_kept_index
                .saturating_sub(run.first_index)
                .min(run.message_count);
            if discarded_count > 0 {
                last_discarded_number = number + discarded_count - 1;
            }
            if discarded_count < run.message_count {
                first_kept_number = number;
                break;
            }
        }
        self.counters.last_discarded_number = self
            .counters
            .last_discarded_number
            .max(last_discarded_number);
        self.remove_rows_before(Table::SentRuns, first_kept_number);
    }

    /// Records that the last outgoing message is `reject`.
    pub(crate) fn add_sent_reject(&mut self, reject: &SentReject) {
        if reject.fields.len() <= SENT_REJECT_BYTES_MAX {
            self.put_row(self.counters.last_outgoing, reject);
        }
        if self.count_rows(Table::SentRejects) > SENT_REJECTS_MAX
            && let Some(number) = self.find_first_key(Table::SentRejects)
        {
            self.remove_row(Table::SentRejects, number);
        }
    }

    /// Returns whether an earlier process may have sent messages of which the state has no record.
    pub(crate) fn may_lack_records(&self) -> bool {
        let counters = &self.counters;
        counters.has_skipped_numbers || counters.reserved_outgoing > counters.last_outgoing
    }

    /// Continues after `reserved_number`. The skipped numbers may have carried any report that is unsent, or that the
    /// recovery finds.
    pub(crate) fn skip_numbers(&mut self, reserved_number: u64) {
        let counters = &mut self.counters;
        if reserved_number > counters.last_outgoing {
            counters.last_outgoing = reserved_number;
            counters.has_skipped_numbers = true;
            counters.resend_end_index = u64::MAX;
        }
    }

    /// Prepares a Logout that precedes the session's first note of this term. The state may be an older copy.
    pub(crate) fn skip_unverified_numbers(&mut self) {
        if self.coverage.last_number == 0
            && !std::mem::replace(&mut self.has_unverified_numbers, true)
        {
            self.counters.last_outgoing += UNVERIFIED_NUMBER_COUNT;
        }
    }

    /// Sends the unconfirmed messages again under new numbers, with PossResend.
    pub(crate) fn requeue_unconfirmed_messages(&mut self) {
        let counters = &mut self.counters;
        counters.resend_end_index = counters.resend_end_index.max(counters.first_unsent_index);
        counters.first_unsent_index = counters.first_unconfirmed_index;
    }

    /// Starts both sequences at 1. The unconfirmed messages are sent again, because no ResendRequest can name them now.
    pub(crate) fn reset_sequences(&mut self) {
        let counters = &mut self.counters;
        counters.last_incoming = 0;
        counters.last_outgoing = 0;
        counters.reserved_outgoing = 0;
        counters.needs_reset = false;
        counters.sequence_start_time = None;
        counters.redelivery_end_number = 0;
        counters.last_discarded_number = 0;
        counters.decisions.revision += 1;
        counters.decisions.reset_count = counters.decisions.reset_count.wrapping_add(1);
        self.requeue_unconfirmed_messages();

        self.remove_rows_before(Table::Messages, self.counters.first_unsent_index);
        self.remove_rows_before(Table::SentRuns, u64::MAX);
        self.remove_rows_before(Table::SentRejects, u64::MAX);
    }
}
