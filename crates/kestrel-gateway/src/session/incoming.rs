//! Checks received messages, and puts them into sequence.

use super::message_type::{
    HEARTBEAT, LOGON, LOGOUT, REJECT, RESEND_REQUEST, SEQUENCE_RESET, TEST_REQUEST,
};
use super::sending_time::get_seconds;
use super::{Gap, Phase, SessionCall};
use crate::Application;
use crate::message::{BEGIN_STRING, Fields, Message};
use crate::tag::{self, Tag};
use crate::validation::{Violation, find_oversized_tag, validate_message};

/// Messages that are kept behind a gap. Later ones are dropped, and arrive again in the answer to the ResendRequest.
const EARLY_MESSAGES_MAX: usize = 1024;
/// A connection is closed after this many application messages past `unsent_reports_max`, whose answers cannot leave.
const EXCESS_MESSAGES_MAX: usize = 1024;

impl SessionCall<'_> {
    pub(super) fn get_expected_number(&self) -> u64 {
        self.store.counters.last_incoming + 1
    }

    fn set_expected_number(&mut self, number: u64) {
        self.store.counters.last_incoming = number - 1;
    }

    fn consume_if_expected(&mut self, message: &Message<'_>) {
        if message.get_number(tag::MSG_SEQ_NUM) == Some(self.get_expected_number()) {
            self.store.counters.last_incoming += 1;
        }
    }

    /// Handles `message`, and then the early messages that it makes due.
    pub fn handle_message(&mut self, message: &Message<'_>, application: &mut impl Application) {
        self.record_input();
        let is_first = self.session.phase == Phase::AwaitingLogon;
        if let Some(number) = self.check_message(message) {
            self.sequence_message(message, number, application);
        }
        if is_first && !self.session.is_logged_on() {
            return self.session.close_connection();
        }

        while !self.session.is_closed()
            && let expected_number = self.get_expected_number()
            && let Some(entry) = self.session.early_messages.first_entry()
            && *entry.key() <= expected_number
        {
            match entry.remove_entry() {
                (number, _) if number < expected_number => {}
                (number, None) => self.set_expected_number(number + 1),
                (_, Some(bytes)) => {
                    let message = Message::parse(&bytes).expect("it was parsed before");
                    self.process_message(&message, application);
                }
            }
        }

        if self.get_expected_number() >= self.store.counters.redelivery_end_number {
            self.store.counters.recorded_position = Some(self.store.counters.end_position);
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
        let ignores_unknown_tags = self.session.config.ignore_unknown_tags;
        if let Err((violation, tag)) = validate_message(message, ignores_unknown_tags) {
            self.reject_message(message, violation, tag);
            return None;
        }

        let has_comp_ids = message.get_value(tag::SENDER_COMP_ID)
            == Some(self.session.config.comp_id.as_bytes())
            && message.get_value(tag::TARGET_COMP_ID)
                == Some(self.session.local_comp_id.as_bytes());
        let is_duplicate =
            message.is_flag_set(tag::POSS_DUP_FLAG) && message.get_type() != [SEQUENCE_RESET];
        let original_seconds = get_seconds(message, tag::ORIG_SENDING_TIME);
        let violation = if !has_comp_ids {
            Violation::CompId
        } else if !self.session.accepts_sending_time(message, self.now) {
            Violation::SendingTime
        } else if is_duplicate && original_seconds.is_none() && number <= self.get_expected_number()
        {
            self.reject_message(message, Violation::MissingTag, Some(tag::ORIG_SENDING_TIME));
            return None;
        } else if is_duplicate && original_seconds > get_seconds(message, tag::SENDING_TIME) {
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
        match *message.get_type() {
            [LOGON] => {
                self.handle_logon(message, number, application.get_trading_date(self.now.wall))
            }
            [LOGOUT] => {
                self.consume_if_expected(message);
                self.answer_logout();
            }
            // It is answered whatever its number, so that two sides with gaps do not wait for each other.
            [RESEND_REQUEST] => {
                let first_number = message.get_number(tag::BEGIN_SEQ_NO).unwrap_or(0);
                let last_number = message.get_number(tag::END_SEQ_NO).unwrap_or(0);
                self.resend_messages(first_number, last_number);
                self.consume_or_defer(message, number);
            }
            [SEQUENCE_RESET] if !message.is_flag_set(tag::GAP_FILL_FLAG) => {
                self.move_sequence(message);
            }
            _ if number > self.get_expected_number() => {
                self.defer_message(number, Some(message.bytes));
            }
            _ if number == self.get_expected_number() => self.process_message(message, application),
            _ if message.is_flag_set(tag::POSS_DUP_FLAG) => {}
            _ => self.close_for_low_number(number),
        }
    }

    pub(super) fn consume_or_defer(&mut self, message: &Message<'_>, number: u64) {
        if number > self.get_expected_number() {
            self.defer_message(number, None);
        }
        self.consume_if_expected(message);
    }

    fn defer_message(&mut self, number: u64, bytes: Option<&[u8]>) {
        if self.session.early_messages.len() < EARLY_MESSAGES_MAX {
            let bytes = bytes.map(<[u8]>::to_vec);
            self.session.early_messages.insert(number, bytes);
        }

        let expected_number = self.get_expected_number();
        match &mut self.session.gap {
            Some(gap) if expected_number <= gap.last_number => {
                gap.last_number = gap.last_number.max(number);
            }
            _ => {
                self.open_gap(number);
                self.request_resend();
            }
        }
    }

    /// Begins to wait for the messages from the expected number through `last_number`.
    pub(super) fn open_gap(&mut self, last_number: u64) {
        self.session.gap = Some(Gap {
            last_number,
            expected_number: self.get_expected_number(),
            deadline: self.compute_gap_deadline(),
            request_count: 0,
        });
    }

    /// Handles the message that has the expected number.
    fn process_message(&mut self, message: &Message<'_>, application: &mut impl Application) {
        self.consume_if_expected(message);
        let test_request_id = || message.get_value(tag::TEST_REQ_ID).unwrap_or_default();
        match *message.get_type() {
            [HEARTBEAT] => self.confirm_delivery(test_request_id()),
            [REJECT] => {}
            [TEST_REQUEST] => {
                let fields = Fields::default().add_bytes(tag::TEST_REQ_ID, test_request_id());
                self.send_session_message(HEARTBEAT, fields);
            }
            [SEQUENCE_RESET] => self.move_sequence(message),
            _ => self.process_application_message(message, application),
        }
    }

    fn process_application_message(
        &mut self,
        message: &Message<'_>,
        application: &mut impl Application,
    ) {
        if let Some(tag) = find_oversized_tag(message) {
            return self.send_reject(message, Violation::IncorrectValue, Some(tag));
        }
        self.record_request_day(message, application);
        let previous_count = self.store.count_unsent_messages();
        application.handle_message(self.store, message, self.now.wall);
        // An immediate answer precedes the answers to later session messages, unless it would overtake a backlog.
        if previous_count == 0 {
            self.send_queued_messages(1);
        }

        let unsent_reports_max = self.session.config.unsent_reports_max.get() as u64;
        if self.store.count_new_messages() >= unsent_reports_max {
            self.session.excess_message_count += 1;
            if self.session.excess_message_count > EXCESS_MESSAGES_MAX {
                self.close_with_logout("Too many reports are unread");
            }
        }
    }

    fn move_sequence(&mut self, message: &Message<'_>) {
        match message.get_number(tag::NEW_SEQ_NO) {
            Some(number) if number >= self.get_expected_number() => {
                self.set_expected_number(number);
            }
            _ => self.send_reject(message, Violation::IncorrectValue, None),
        }
    }

    fn reject_message(&mut self, message: &Message<'_>, violation: Violation, tag: Option<Tag>) {
        if self.session.phase == Phase::AwaitingLogon {
            let prefix = tag.map(|tag| format!("tag {tag}: ")).unwrap_or_default();
            return self.close_with_logout(&format!("{prefix}{violation}"));
        }
        self.consume_if_expected(message);
        self.send_reject(message, violation, tag);
    }

    fn answer_logout(&mut self) {
        self.probe_delivery();
        self.begin_logout("");
        match &mut self.session.phase {
            Phase::LoggingOut { is_answered, .. } if self.session.probe.is_pending => {
                *is_answered = true;
            }
            phase => *phase = Phase::Closed,
        }
    }

    pub(super) fn close_for_low_number(&mut self, number: u64) {
        let expected_number = self.get_expected_number();
        self.close_with_logout(&format!(
            "MsgSeqNum too low, expecting {expected_number} but received {number}"
        ));
    }
}
