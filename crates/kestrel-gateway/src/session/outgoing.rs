//! Numbers, formats and resends the gateway's messages.

use std::time::Duration;

use kestrel_protocol::ids::{Now, Timestamp};

use super::message_type::{HEARTBEAT, LOGOUT, REJECT, SEQUENCE_RESET, TEST_REQUEST};
use super::output_buffer::{OUTPUT_BYTES_MAX, UnformattedRun};
use super::{Phase, Session, SessionCall};
use crate::application::begin_rejection;
use crate::message::{Fields, Header, Message};
use crate::notices::Notices;
use crate::store::queue::{QueuedMessage, SentReject, SentRun};
use crate::store::{Coverage, SessionStore, Table};
use crate::tag::{self, Tag};
use crate::validation::Violation;

/// How long the gateway waits for the answer to its Logout.
const LOGOUT_TIMEOUT: Duration = Duration::from_secs(2);
/// A trader that still sends messages this long after a notice has received it.
const NOTICE_DELIVERY_TIME: Duration = Duration::from_secs(60);

impl SessionCall<'_> {
    /// Consumes `number_count` MsgSeqNums, and returns the last.
    fn take_outgoing_numbers(&mut self, number_count: u64) -> u64 {
        let counters = &mut self.store.counters;
        counters.last_outgoing += number_count;
        let required = Coverage {
            revision: counters.decisions.revision,
            reset_count: counters.decisions.reset_count,
            last_number: counters.last_outgoing,
        };
        if self.session.tracks_delivery && !self.store.coverage.covers_output(required) {
            self.session.output.missing_coverage = Some(required);
        }
        required.last_number
    }

    /// `fields` may begin with header fields.
    fn send_routed_message(&mut self, message_type: u8, fields: &Fields) {
        let number = self.take_outgoing_numbers(1);
        self.session.output.needs_sync |=
            ![HEARTBEAT, TEST_REQUEST, LOGOUT].contains(&message_type);
        // A copy of the directory can be older than the skipped numbers cover, and PossDupFlag permits a repeated number.
        let may_repeat_number = message_type == LOGOUT
            && self.store.has_unverified_numbers
            && self.store.coverage.last_number == 0;
        let original_time = may_repeat_number.then_some(self.now.wall);
        self.session
            .write_message(message_type, number, fields, self.now, original_time);
    }

    pub(super) fn send_session_message(&mut self, message_type: u8, fields: Fields) {
        let fields = self.session.logon_route.clone().add_fields(&fields);
        self.send_routed_message(message_type, &fields);
    }

    pub(super) fn send_reject(
        &mut self,
        message: &Message<'_>,
        violation: Violation,
        tag: Option<Tag>,
    ) {
        let fields = begin_rejection(message)
            .add_value(tag::TEXT, violation)
            .add_optional(tag::REF_TAG_ID, tag)
            .add_bytes(tag::REF_MSG_TYPE, message.get_type())
            .add_value(tag::SESSION_REJECT_REASON, violation as u8);
        self.send_routed_message(REJECT, &fields);
        self.store.add_sent_reject(&SentReject {
            time: self.now.wall,
            fields: fields.0,
        });
    }

    pub(super) fn begin_logout(&mut self, text: &str) {
        if !matches!(self.session.phase, Phase::AwaitingLogon | Phase::LoggedOn) {
            return;
        }

        tracing::info!(session = self.session.config.comp_id, text, "logging out");
        let refuses_logon = self.session.phase == Phase::AwaitingLogon;
        self.session.phase = Phase::LoggingOut {
            deadline: self.now.monotonic + LOGOUT_TIMEOUT,
            is_answered: false,
        };
        let fields = Fields::default().add_bytes(tag::TEXT, text.as_bytes());
        self.send_session_message(LOGOUT, fields);
        // An engine may count a Logout as the number that it expects, and then never asks for that number's report.
        if refuses_logon || self.session.is_resending() {
            self.store.requeue_unconfirmed_messages();
        }
        if refuses_logon {
            // The reason may be that the cluster refuses the gateway, which then cannot write a note.
            self.session.output.missing_coverage = None;
            self.session.output.needs_sync = true;
        }
    }

    /// Sends a Logout, and waits for the answer and for the confirmation of the reports.
    pub fn request_logout(&mut self, text: &str) {
        self.probe_delivery();
        self.begin_logout(text);
    }

    pub fn close_with_logout(&mut self, text: &str) {
        self.begin_logout(text);
        self.session.close_connection();
    }

    /// Sends the notices that the trader has not had on this connection.
    pub fn send_notices(&mut self, notices: &Notices) {
        if !self.session.is_logged_on() {
            return;
        }
        let known_version =
            std::mem::replace(&mut self.session.notice_version, notices.get_version());
        for notice in notices.iter_notices(known_version) {
            if self
                .store
                .record_notice(notice, self.session.has_gap_filled)
            {
                self.send_session_message(notice.message_type, notice.fields.clone());
                self.session.notice_time = Some(self.now.monotonic);
            }
        }

        let session = &mut *self.session;
        let is_delivered =
            |time: &mut Duration| session.last_received_time >= *time + NOTICE_DELIVERY_TIME;
        if session.notice_time.take_if(is_delivered).is_some() {
            self.store.forget_resumed_subjects();
        }
    }

    /// Numbers and sends up to `message_count_max` of the application's messages.
    pub fn send_queued_messages(&mut self, message_count_max: u64) {
        let counters = self.store.counters;
        let first_index = counters.first_unsent_index;
        let is_resend = first_index < counters.resend_end_index;
        let mut end_index = counters
            .next_message_index
            .min(first_index + message_count_max);
        if is_resend {
            end_index = end_index.min(counters.resend_end_index);
        }
        if !self.session.is_logged_on() || self.session.is_resending() || first_index == end_index {
            return;
        }

        let first_number = counters.last_outgoing + 1;
        let mut rows = Vec::new();
        for (_, row) in self
            .store
            .iter_encoded_rows(Table::Messages, first_index..end_index)
        {
            self.session.output.needs_sync |= !QueuedMessage::has_cursor(row);
            rows.extend_from_slice(row);
        }

        let run = SentRun {
            first_index,
            message_count: end_index - first_index,
            time: self.now.wall,
            is_resend,
        };
        let session = &mut *self.session;
        session.output.buffer.append_run(UnformattedRun {
            run,
            first_number,
            sender: session.local_comp_id.clone(),
            target: session.config.comp_id.clone(),
            rows,
        });
        if session.output.buffer.estimate_byte_count() > OUTPUT_BYTES_MAX {
            session.close_connection();
        }
        self.store.add_sent_run(first_number, &run);
        self.take_outgoing_numbers(run.message_count);

        if self.session.tracks_delivery {
            let probe = &mut self.session.probe;
            probe.oldest_report_time.get_or_insert(self.now.monotonic);
        } else {
            self.store.counters.first_unconfirmed_index = end_index;
        }
    }
}

impl Session {
    pub(super) fn write_queued_message(
        &mut self,
        message: &QueuedMessage,
        number: u64,
        is_resend: bool,
        now: Now,
        original_time: Option<Timestamp>,
    ) {
        let (message_type, fields) = message.content.format_message(is_resend);
        self.write_message(message_type, number, &fields, now, original_time);
    }

    fn write_message(
        &mut self,
        message_type: u8,
        number: u64,
        fields: &Fields,
        now: Now,
        original_time: Option<Timestamp>,
    ) {
        if self.output.buffer.estimate_byte_count() > OUTPUT_BYTES_MAX {
            return self.close_connection();
        }

        let header = Header {
            message_type,
            number,
            sender: &self.local_comp_id,
            target: &self.config.comp_id,
            time: now.wall,
            // After the wall clock has stepped back, a later OrigSendingTime would make the trader log out.
            original_time: original_time.map(|time| time.min(now.wall)),
        };
        header.write_message(&fields.0, self.output.buffer.format_bytes());
        self.last_sent_time = now.monotonic;
    }

    /// Repeats the Rejects from `first_number` to before `end_number`, and gap-fills the other numbers.
    pub(super) fn resend_session_messages(
        &mut self,
        store: &SessionStore,
        mut first_number: u64,
        end_number: u64,
        now: Now,
    ) {
        for (number, reject) in store.iter_rows::<SentReject>(first_number..end_number) {
            self.write_gap_fill(first_number, number, now);
            self.write_message(
                REJECT,
                number,
                &Fields(reject.fields),
                now,
                Some(reject.time),
            );
            first_number = number + 1;
        }
        self.write_gap_fill(first_number, end_number, now);
    }

    /// Skips the numbers from `first_number` to before `end_number`, if there are any.
    fn write_gap_fill(&mut self, first_number: u64, end_number: u64, now: Now) {
        if first_number < end_number {
            let fields = self
                .logon_route
                .clone()
                .add_number(tag::NEW_SEQ_NO, end_number)
                .add_value(tag::GAP_FILL_FLAG, 'Y');
            self.write_message(SEQUENCE_RESET, first_number, &fields, now, Some(now.wall));
        }
    }
}
