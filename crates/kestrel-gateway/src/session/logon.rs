//! Answers an authenticated Logon.

use std::time::Duration;

use kestrel_book::Date;

use super::message_type::LOGON;
use super::sending_time::MICROSECONDS_PER_SECOND;
use super::{DeliveryProbe, Phase, SessionCall};
use crate::message::{Fields, Message};
use crate::schedule::{SequenceDay, SessionHours, find_session_hours};
use crate::{Application, tag};

/// A longer HeartBtInt is treated as this one, which keeps deadlines from overflowing.
const HEARTBEAT_SECONDS_MAX: u64 = 86_400;

impl SessionCall<'_> {
    pub(super) fn handle_logon(
        &mut self,
        message: &Message<'_>,
        number: u64,
        trading_date: Option<Date>,
    ) {
        let has_reset_flag = message.is_flag_set(tag::RESET_SEQ_NUM_FLAG);
        let is_first = self.session.phase == Phase::AwaitingLogon;
        if is_first {
            self.session.logon_route =
                Fields::default().add_party_route(|tag| message.get_value(tag));
        }
        if let Err(text) = self.check_logon(message, number) {
            return self.close_with_logout(text);
        }

        let hours = match find_session_hours(&self.session.config, trading_date, self.now.wall) {
            Ok(hours) => hours,
            Err(text) => return self.close_with_logout(&text),
        };

        let restart_number = self.find_restart_number(has_reset_flag, number, hours.day);
        if restart_number.is_none() && number < self.get_expected_number() {
            return self.close_for_low_number(number);
        }

        let logon_number = restart_number.unwrap_or(self.store.counters.last_outgoing + 1);
        let remote_expected_number = message.get_number(tag::NEXT_EXPECTED_MSG_SEQ_NUM);
        if let Some(expected) = remote_expected_number.filter(|&expected| expected > logon_number) {
            return self.close_with_logout(&format!(
                "NextExpectedMsgSeqNum {expected} is above {logon_number}"
            ));
        }

        if restart_number.is_some() {
            self.restart_sequences(logon_number, hours.day);
        }
        self.accept_logon(message, number, &hours);

        // With NextExpectedMsgSeqNum, each side resends what the other lacks without a ResendRequest.
        if let Some(first_number) = remote_expected_number {
            self.open_gap(number);
            if first_number < logon_number {
                self.resend_messages(first_number, 0);
            }
        }
        self.consume_or_defer(message, number);
    }

    /// Returns the MsgSeqNum of the answer, if the Logon with MsgSeqNum `number` starts the sequences again.
    fn find_restart_number(
        &self,
        has_reset_flag: bool,
        number: u64,
        day: SequenceDay,
    ) -> Option<u64> {
        let counters = &self.store.counters;
        let is_new_day = match counters.decisions.sequence_day {
            Some(sequence_day) => sequence_day.differs_from(day),
            None => counters.has_logged_on && !counters.needs_reset,
        };
        let is_certain = has_reset_flag
            || counters.needs_reset
            || self.session.config.reset_on_logon
            || counters.has_skipped_numbers && number == 1 && counters.last_incoming == 0;
        if is_certain {
            return Some(1);
        } else if !is_new_day || number >= self.get_expected_number() {
            return None;
        }

        // An engine numbers its refused Logons too, and may count each one's Logout. It never asks for a lower number
        // than it expects, so the answer skips one for each. The process that reserved skipped numbers may also have
        // accepted an earlier Logon of the day.
        if number > 1 && counters.has_skipped_numbers {
            return Some(number.max(counters.last_outgoing + 1));
        }
        Some(number.max(1))
    }

    fn restart_sequences(&mut self, first_outgoing_number: u64, day: SequenceDay) {
        self.store.reset_sequences();
        let counters = &mut self.store.counters;
        counters.last_outgoing = first_outgoing_number - 1;
        if counters
            .decisions
            .sequence_day
            .is_some_and(|sequence_day| day.is_after(sequence_day))
        {
            counters.decisions.day_reset_time = self.now.wall;
            counters.day_start_position = Some(counters.end_position);
        }
        self.session.early_messages.clear();
        self.session.gap = None;
        self.session.probe = DeliveryProbe::default();
    }

    /// Records that the trader uses its sequences on `day`. No later Logon of that day resets them by a low MsgSeqNum.
    fn set_sequence_day(&mut self, day: SequenceDay) {
        let decisions = &mut self.store.counters.decisions;
        decisions.revision += u64::from(decisions.sequence_day.replace(day) != Some(day));
    }

    /// Records the day of the application message `message`, whose connection may have begun on an earlier day.
    pub(super) fn record_request_day(
        &mut self,
        message: &Message<'_>,
        application: &impl Application,
    ) {
        // The day has begun for an engine only when its own clock says so.
        let sending_time = message.get_time(tag::SENDING_TIME);
        let time = sending_time.map_or(self.now.wall, |time| time.min(self.now.wall));
        let time = time.max(self.session.logon_time);
        // A day begins at a whole second, so the calendar is read once for each second.
        let second = time.0 / MICROSECONDS_PER_SECOND;
        if std::mem::replace(&mut self.session.dated_second, second) != second
            && let Ok(hours) = find_session_hours(
                &self.session.config,
                application.get_trading_date(time),
                time,
            )
        {
            self.set_sequence_day(hours.day);
        }
    }

    /// Returns the text of the Logout for a Logon that must change no sequence number of the trader.
    fn check_logon(&self, message: &Message<'_>, number: u64) -> Result<(), &'static str> {
        let has_reset_flag = message.is_flag_set(tag::RESET_SEQ_NUM_FLAG);
        let may_log_on = match self.session.phase {
            Phase::AwaitingLogon => true,
            phase => phase == Phase::LoggedOn && has_reset_flag,
        };

        if message.is_flag_set(tag::TEST_MESSAGE_INDICATOR) {
            Err("tag 464 (TestMessageIndicator) is Y, but orders in this session trade")
        } else if has_reset_flag && number != 1 {
            Err("MsgSeqNum must be 1 when ResetSeqNumFlag is Y")
        } else if !may_log_on {
            Err("The session is already logged on")
        } else if self.store.counters.needs_reset && number != 1 {
            Err(
                "The gateway has lost the sequence numbers; reset them with ResetSeqNumFlag (141=Y)",
            )
        } else {
            Ok(())
        }
    }

    fn accept_logon(&mut self, message: &Message<'_>, number: u64, hours: &SessionHours) {
        self.session.end_time = hours.end_time;
        self.store.logon_count += u64::from(self.session.phase == Phase::AwaitingLogon);
        self.store.is_logged_on = true;
        self.session.logon_time = self.now.wall;
        self.set_sequence_day(hours.day);

        let counters = &mut self.store.counters;
        if std::mem::take(&mut counters.has_skipped_numbers) || counters.recorded_position.is_none()
        {
            counters.redelivery_end_number = number;
        }
        // The trader has sent its earlier numbers elsewhere, perhaps to a gateway with another key.
        counters.has_incomplete_history |= !counters.has_logged_on && number != 1;
        if !counters.has_logged_on && !counters.has_incomplete_history {
            counters.history_start_time =
                message.get_time(tag::SENDING_TIME).unwrap_or(self.now.wall);
        }
        counters.has_logged_on = true;
        counters.sequence_start_time = counters
            .sequence_start_time
            .or(message.get_time(tag::SENDING_TIME));

        let seconds = message.get_number(tag::HEART_BT_INT).unwrap_or(0);
        self.session.heartbeat_interval = Duration::from_secs(seconds.min(HEARTBEAT_SECONDS_MAX));
        self.session.phase = Phase::LoggedOn;
        if self.store.count_unconfirmed_messages() > 0 {
            self.session.probe.oldest_report_time = Some(self.now.monotonic);
        }

        let expected_number = self.get_expected_number();
        let next_expected_number = message
            .get_value(tag::NEXT_EXPECTED_MSG_SEQ_NUM)
            .map(|_| expected_number + u64::from(number == expected_number));
        let reset_flag = message.is_flag_set(tag::RESET_SEQ_NUM_FLAG).then_some('Y');
        let fields = Fields::default()
            .add_value(tag::ENCRYPT_METHOD, 0)
            .add_value(tag::HEART_BT_INT, seconds)
            .add_optional(tag::RESET_SEQ_NUM_FLAG, reset_flag)
            .add_optional(tag::NEXT_EXPECTED_MSG_SEQ_NUM, next_expected_number);
        self.send_session_message(LOGON, fields);
    }
}
