//! The FIX session rules for one authenticated connection: sequence numbers, resends, heartbeats and logout.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_protocol::ids::{Now, Timestamp};

use crate::Application;
use crate::message::{BEGIN_STRING, Fields, Header, Message};
use crate::store::{Record, SessionIndex, Store};
use crate::tag::{self, Tag};
use crate::validation::{Violation, validate_message};

/// The customary tolerance of SendingTime.
const CLOCK_SKEW_MAX_US: u64 = 120_000_000;
/// How long the gateway waits for the answer to its Logout.
const LOGOUT_TIMEOUT: Duration = Duration::from_secs(2);
/// Messages that are kept behind a gap. Later ones are dropped, and arrive again in the answer to the ResendRequest.
const EARLY_MESSAGES_MAX: usize = 1024;
/// A connection whose output of one round exceeds this is closed. A resend of all kept messages fits.
pub const OUTPUT_BYTES_MAX: usize = 128 << 20;
/// A connection is closed after this many application messages past `unsent_reports_max`, whose answers cannot leave.
const EXCESS_MESSAGES_MAX: usize = 1024;
/// A longer HeartBtInt is treated as this one, which keeps deadlines from overflowing.
const HEARTBEAT_SECONDS_MAX: u64 = 86_400;
/// Each OnBehalfOf tag with its DeliverTo tag.
const ROUTING_TAGS: [(Tag, Tag); 3] = [(115, 128), (116, 129), (144, 145)];

pub fn is_sending_time_accurate(message: &Message<'_>, now: Now) -> bool {
    // The received time is cut to seconds, so the local one is too.
    let local_time = now.wall.0 - now.wall.0 % 1_000_000;
    message
        .get_time(tag::SENDING_TIME)
        .is_some_and(|time| time.0.abs_diff(local_time) <= CLOCK_SKEW_MAX_US)
}

/// Returns the header fields that route an answer back to the origin of `message`, and its RefSeqNum.
pub fn begin_rejection(message: &Message<'_>) -> Fields {
    let routes = ROUTING_TAGS
        .into_iter()
        .chain(ROUTING_TAGS.map(|(left, right)| (right, left)));
    let add_route = |fields: Fields, (to, from)| {
        fields.add_bytes(to, message.get_value(from).unwrap_or_default())
    };
    let fields = routes.fold(Fields::default(), add_route);
    fields.add_value(
        tag::REF_SEQ_NUM,
        message.get_number(tag::MSG_SEQ_NUM).unwrap_or(0),
    )
}

/// The state of a logged-on connection. The sequence numbers are in the [`Store`].
#[derive(Default)]
pub struct ActiveSession {
    pub index: SessionIndex,
    pub local_comp_id: String,
    pub remote_comp_id: String,
    pub ignores_unknown_tags: bool,
    pub unsent_reports_max: usize,
    /// The application messages that arrived while `unsent_reports_max` reports were waiting.
    pub excess_message_count: usize,
    pub output: Vec<u8>,
    pub is_closed: bool,
    pub has_logged_on: bool,
    pub heartbeat_interval: Duration,
    pub last_sent_time: Duration,
    pub last_received_time: Duration,
    pub has_test_request: bool,
    pub logout_deadline: Option<Duration>,
    /// Messages behind a gap. `None` stands for one that has been handled, and only consumes its number.
    pub early_messages: BTreeMap<u64, Option<Vec<u8>>>,
    /// The end of the gap that the last ResendRequest asked for.
    pub gap_end: u64,
}

/// A [`ActiveSession`] with what its rules need.
pub struct Session<'a> {
    pub state: &'a mut ActiveSession,
    pub store: &'a mut Store,
    pub now: Now,
}

impl Session<'_> {
    fn get_expected_number(&self) -> u64 {
        self.store
            .get_session(self.state.index)
            .counters
            .last_incoming
            + 1
    }

    fn set_expected_number(&mut self, number: u64) {
        self.store.change_counters(self.state.index).last_incoming = number - 1;
    }

    fn consume_if_expected(&mut self, message: &Message<'_>) {
        if let Some(number) = message
            .get_number(tag::MSG_SEQ_NUM)
            .filter(|&it| it == self.get_expected_number())
        {
            self.set_expected_number(number + 1);
        }
    }

    pub fn reset_sequences(&mut self) {
        let counters = self.store.change_counters(self.state.index);
        (counters.last_incoming, counters.last_outgoing) = (0, 0);
        self.store.add_record(Record::ClearSent(self.state.index));
        self.state.early_messages.clear();
        self.state.gap_end = 0;
    }

    /// Handles `message`, and then the early messages that it makes due.
    pub fn handle_message(&mut self, message: &Message<'_>, application: &mut impl Application) {
        (self.state.last_received_time, self.state.has_test_request) = (self.now.monotonic, false);
        if let Some(number) = self.check_message(message) {
            self.sequence_message(message, number, application);
        }
        while !self.state.is_closed
            && let expected_number = self.get_expected_number()
            && let Some(entry) = self
                .state
                .early_messages
                .first_entry()
                .filter(|it| *it.key() <= expected_number)
        {
            match entry.remove_entry() {
                (number, _) if number < expected_number => {}
                (number, None) => self.set_expected_number(number + 1),
                (_, Some(bytes)) => {
                    self.process_message(
                        &Message::parse(&bytes).expect("it was parsed before"),
                        application,
                    );
                }
            }
        }
    }

    /// Makes the checks that do not depend on the sequence. It returns the MsgSeqNum of a message that passes.
    fn check_message(&mut self, message: &Message<'_>) -> Option<u64> {
        if message.get_value(tag::BEGIN_STRING) != Some(BEGIN_STRING) {
            self.consume_if_expected(message);
            self.begin_logout("Incorrect BeginString");
            return None;
        }
        let Some(number) = message.get_number(tag::MSG_SEQ_NUM) else {
            self.close_with_logout("MsgSeqNum is missing or is not a number");
            return None;
        };
        if let Err((violation, tag)) = validate_message(message, self.state.ignores_unknown_tags) {
            self.reject_message(message, violation, tag);
            return None;
        }
        let comp_ids = [tag::SENDER_COMP_ID, tag::TARGET_COMP_ID].map(|tag| message.get_value(tag));
        let is_duplicate = message.is_flag_set(tag::POSS_DUP_FLAG) && message.get_type() != b"4";
        let original_time = message.get_time(tag::ORIG_SENDING_TIME);
        let violation = if comp_ids
            != [&self.state.remote_comp_id, &self.state.local_comp_id].map(|it| Some(it.as_bytes()))
        {
            Violation::CompId
        } else if !is_sending_time_accurate(message, self.now) {
            Violation::SendingTime
        } else if is_duplicate && original_time.is_none() && number <= self.get_expected_number() {
            self.reject_message(message, Violation::MissingTag, Some(tag::ORIG_SENDING_TIME));
            return None;
        } else if is_duplicate && original_time > message.get_time(tag::SENDING_TIME) {
            Violation::SendingTime
        } else {
            return Some(number);
        };
        self.reject_message(message, violation, None);
        self.begin_logout("");
        None
    }

    fn sequence_message(
        &mut self,
        message: &Message<'_>,
        number: u64,
        application: &mut impl Application,
    ) {
        match message.get_type() {
            b"A" => self.handle_logon(message, number),
            b"5" => {
                self.consume_if_expected(message);
                self.close_with_logout("");
            }
            // It is answered whatever its number, so that two sides with gaps do not wait for each other.
            b"2" => {
                let [first, last] = [tag::BEGIN_SEQ_NO, tag::END_SEQ_NO]
                    .map(|tag| message.get_number(tag).unwrap_or(0));
                self.resend_messages(first, last);
                self.consume_or_defer(message, number);
            }
            b"4" if !message.is_flag_set(tag::GAP_FILL_FLAG) => self.move_sequence(message),
            _ if number > self.get_expected_number() => {
                self.defer_message(number, Some(message.bytes))
            }
            _ if number == self.get_expected_number() => self.process_message(message, application),
            _ if message.is_flag_set(tag::POSS_DUP_FLAG) => {}
            _ => self.close_for_low_number(number),
        }
    }

    fn handle_logon(&mut self, message: &Message<'_>, number: u64) {
        let is_reset = message.is_flag_set(tag::RESET_SEQ_NUM_FLAG);
        if is_reset && number != 1 {
            return self.close_with_logout("MsgSeqNum must be 1 when ResetSeqNumFlag is Y");
        } else if is_reset {
            self.reset_sequences();
        } else if self.state.has_logged_on {
            return self.close_with_logout("The session is already logged on");
        } else if number < self.get_expected_number() {
            return self.close_for_low_number(number);
        }
        let logon_number = self
            .store
            .get_session(self.state.index)
            .counters
            .last_outgoing
            + 1;
        let remote_expected_number = message.get_number(tag::NEXT_EXPECTED_MSG_SEQ_NUM);
        if let Some(expected) = remote_expected_number.filter(|&expected| expected > logon_number) {
            return self.close_with_logout(&format!(
                "NextExpectedMsgSeqNum {expected} is above {logon_number}"
            ));
        }
        let seconds = message.get_number(tag::HEART_BT_INT).unwrap_or(0);
        self.state.heartbeat_interval = Duration::from_secs(seconds.min(HEARTBEAT_SECONDS_MAX));
        self.state.has_logged_on = true;
        let fields = Fields::default()
            .add_value(tag::ENCRYPT_METHOD, 0)
            .add_value(tag::HEART_BT_INT, seconds);
        let fields = fields.add_optional(tag::RESET_SEQ_NUM_FLAG, is_reset.then_some('Y'));
        let expected_number =
            self.get_expected_number() + u64::from(number == self.get_expected_number());
        let next_expected_number = remote_expected_number.map(|_| expected_number);
        self.send_session_message(
            b'A',
            fields.add_optional(tag::NEXT_EXPECTED_MSG_SEQ_NUM, next_expected_number),
        );
        // With NextExpectedMsgSeqNum, each side resends what the other lacks without a ResendRequest.
        if let Some(first) = remote_expected_number {
            self.state.gap_end = number - 1;
            if first < logon_number {
                self.resend_messages(first, 0);
            }
        }
        self.consume_or_defer(message, number);
    }

    fn consume_or_defer(&mut self, message: &Message<'_>, number: u64) {
        if number > self.get_expected_number() {
            self.defer_message(number, None);
        }
        self.consume_if_expected(message);
    }

    fn defer_message(&mut self, number: u64, bytes: Option<&[u8]>) {
        if self.state.early_messages.len() < EARLY_MESSAGES_MAX {
            self.state
                .early_messages
                .insert(number, bytes.map(<[u8]>::to_vec));
        }
        let expected_number = self.get_expected_number();
        if expected_number > self.state.gap_end {
            self.state.gap_end = number - 1;
            let fields = Fields::default()
                .add_value(tag::BEGIN_SEQ_NO, expected_number)
                .add_value(tag::END_SEQ_NO, 0);
            self.send_session_message(b'2', fields);
        }
    }

    /// Handles the message that has the expected number.
    fn process_message(&mut self, message: &Message<'_>, application: &mut impl Application) {
        self.consume_if_expected(message);
        match message.get_type() {
            b"0" | b"3" => {}
            b"1" => {
                let id = message.get_value(tag::TEST_REQ_ID).unwrap_or_default();
                self.send_session_message(b'0', Fields::default().add_bytes(tag::TEST_REQ_ID, id));
            }
            b"4" => self.move_sequence(message),
            _ => {
                application.handle_message(self.store, self.state.index, message, self.now.wall);
                self.send_queued_messages(1);
                let is_excess = self.store.get_session(self.state.index).unsent.len()
                    >= self.state.unsent_reports_max;
                self.state.excess_message_count += usize::from(is_excess);
                if self.state.excess_message_count > EXCESS_MESSAGES_MAX {
                    self.close_with_logout("Too many reports are unread");
                }
            }
        }
    }

    fn move_sequence(&mut self, message: &Message<'_>) {
        match message
            .get_number(tag::NEW_SEQ_NO)
            .filter(|&number| number >= self.get_expected_number())
        {
            Some(number) => self.set_expected_number(number),
            None => self.send_reject(message, Violation::IncorrectValue, None),
        }
    }

    /// Repeats the application messages of a range, and gap-fills the other numbers. A `last` of 0 means no end.
    fn resend_messages(&mut self, first: u64, last: u64) {
        let session = self.store.get_session(self.state.index);
        let mut next_number = first.max(1);
        let requested_end = if last == 0 { u64::MAX } else { last };
        let last_number = requested_end.min(session.counters.last_outgoing);
        let start_index = session
            .sent
            .partition_point(|sent| sent.number < next_number);
        for sent in session
            .sent
            .range(start_index..)
            .take_while(|sent| sent.number <= last_number)
        {
            self.state
                .write_gap_fill(next_number, sent.number, self.now);
            let message = &sent.message;
            self.state.write_message(
                message.message_type,
                sent.number,
                &message.fields,
                self.now,
                Some(sent.time),
            );
            next_number = sent.number + 1;
        }
        self.state
            .write_gap_fill(next_number, last_number + 1, self.now);
    }

    fn reject_message(&mut self, message: &Message<'_>, violation: Violation, tag: Option<Tag>) {
        self.consume_if_expected(message);
        self.send_reject(message, violation, tag);
    }

    fn send_reject(&mut self, message: &Message<'_>, violation: Violation, tag: Option<Tag>) {
        let fields = begin_rejection(message)
            .add_value(tag::TEXT, violation)
            .add_optional(tag::REF_TAG_ID, tag)
            .add_bytes(tag::REF_MSG_TYPE, message.get_type())
            .add_value(tag::SESSION_REJECT_REASON, violation as u8);
        self.send_session_message(b'3', fields);
    }

    fn begin_logout(&mut self, text: &str) {
        if self.state.logout_deadline.is_none() {
            tracing::info!(session = self.state.remote_comp_id, text, "logging out");
            self.state.logout_deadline = Some(self.now.monotonic + LOGOUT_TIMEOUT);
            self.send_session_message(
                b'5',
                Fields::default().add_bytes(tag::TEXT, text.as_bytes()),
            );
        }
    }

    fn close_with_logout(&mut self, text: &str) {
        self.begin_logout(text);
        self.state.is_closed = true;
    }

    fn close_for_low_number(&mut self, number: u64) {
        let expected_number = self.get_expected_number();
        self.close_with_logout(&format!(
            "MsgSeqNum too low, expecting {expected_number} but received {number}"
        ));
    }

    fn take_outgoing_number(&mut self) -> u64 {
        let counters = self.store.change_counters(self.state.index);
        counters.last_outgoing += 1;
        counters.last_outgoing
    }

    fn send_session_message(&mut self, message_type: u8, fields: Fields) {
        let number = self.take_outgoing_number();
        self.state
            .write_message(message_type, number, &fields.0, self.now, None);
    }

    /// Numbers and sends up to `message_count` of the application's messages.
    pub fn send_queued_messages(&mut self, message_count: usize) {
        let index = self.state.index;
        if self.state.is_closed || self.state.logout_deadline.is_some() {
            return;
        }
        for _ in 0..message_count.min(self.store.get_session(index).unsent.len()) {
            let number = self.take_outgoing_number();
            let message = &self.store.get_session(index).unsent[0];
            self.state.write_message(
                message.message_type,
                number,
                &message.fields,
                self.now,
                None,
            );
            self.store
                .add_record(Record::SendMessage(index, number, self.now.wall));
        }
    }

    /// Sends a TestRequest after 1.2 heartbeat intervals without input, and closes the connection after 2.4.
    pub fn handle_timeouts(&mut self) {
        let (now, interval) = (self.now.monotonic, self.state.heartbeat_interval);
        let input_idle_time = now - self.state.last_received_time;
        if let Some(deadline) = self.state.logout_deadline {
            self.state.is_closed |= now >= deadline;
        } else if interval.is_zero() || self.state.is_closed {
            // HeartBtInt 0 turns heartbeats off.
        } else if self.state.has_test_request {
            self.state.is_closed = input_idle_time >= interval * 12 / 5;
        } else if input_idle_time >= interval * 6 / 5 {
            self.state.has_test_request = true;
            self.send_session_message(b'1', Fields::default().add_value(tag::TEST_REQ_ID, "TEST"));
        } else if now - self.state.last_sent_time >= interval {
            self.send_session_message(b'0', Fields::default());
        }
    }
}

impl ActiveSession {
    fn write_message(
        &mut self,
        message_type: u8,
        number: u64,
        fields: &[u8],
        now: Now,
        original: Option<Timestamp>,
    ) {
        let (sender, target) = (&self.local_comp_id[..], &self.remote_comp_id[..]);
        // After the wall clock has stepped back, a later OrigSendingTime would make the trader log out.
        let original_time = original.map(|time| time.min(now.wall));
        Header {
            message_type,
            number,
            sender,
            target,
            time: now.wall,
            original_time,
        }
        .write_message(fields, &mut self.output);
        self.last_sent_time = now.monotonic;
        self.is_closed |= self.output.len() > OUTPUT_BYTES_MAX;
    }

    /// Skips the numbers from `start` to before `end`, if there are any.
    fn write_gap_fill(&mut self, start: u64, end: u64, now: Now) {
        if start < end {
            let fields = Fields::default()
                .add_value(tag::NEW_SEQ_NO, end)
                .add_value(tag::GAP_FILL_FLAG, 'Y');
            self.write_message(b'4', start, &fields.0, now, Some(now.wall));
        }
    }
}
