//! Heartbeats, the timeout of a gap, and the probes that confirm the delivery of reports.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::message_type::{HEARTBEAT, RESEND_REQUEST, TEST_REQUEST};
use super::{Phase, SessionCall};
use crate::message::Fields;
use crate::tag;

/// A gap may stay without progress for one heartbeat interval, within these limits.
const GAP_TIMEOUTS: RangeInclusive<Duration> = Duration::from_secs(2)..=Duration::from_secs(5);
/// ResendRequests without progress before the Logout.
const RESEND_REQUESTS_MAX: u32 = 2;
/// How long a connection without heartbeats has to answer the TestRequest that a second Logon causes.
const CHALLENGE_TIMEOUT: Duration = Duration::from_secs(5);
/// A probe follows a report after this time, which bounds what a reset or a lost directory repeats.
const PROBE_DELAY: Duration = Duration::from_secs(5);
/// Replaces `PROBE_DELAY` for a trader that has asked for no heartbeats.
const QUIET_PROBE_DELAY: Duration = Duration::from_secs(60);
/// A probe also follows this many reports, so that they are confirmed long before they are too old to repeat.
const PROBE_MESSAGE_COUNT: u64 = 50_000;
const PROBE_ID_PREFIX: &str = "DELIVERY-";

impl SessionCall<'_> {
    /// Restarts the timeouts of the trader's input. Input that the gateway itself holds back counts too.
    pub fn record_input(&mut self) {
        self.session.last_received_time = self.now.monotonic;
        self.session.liveness_deadline = None;
    }

    /// Restarts the timeouts while the gateway does not read the trader's input.
    pub fn suspend_timeouts(&mut self) {
        self.record_input();
        let deadline = self.compute_gap_deadline();
        if let Some(gap) = &mut self.session.gap {
            gap.deadline = deadline;
        }
    }

    pub fn handle_timeouts(&mut self) {
        match self.session.phase {
            Phase::LoggingOut { deadline, .. } if self.now.monotonic >= deadline => {
                self.session.close_connection();
            }
            Phase::LoggedOn
                if self
                    .session
                    .end_time
                    .is_some_and(|time| self.now.wall >= time) =>
            {
                self.request_logout("The session's hours have ended");
            }
            Phase::LoggedOn => {
                self.probe_delivery_if_due();
                self.check_liveness();
                self.check_gap();
            }
            _ => {}
        }
    }

    /// Sends a TestRequest after 1.2 heartbeat intervals without input, and closes the connection after 2.4.
    fn check_liveness(&mut self) {
        let now = self.now.monotonic;
        let interval = self.session.heartbeat_interval;
        let input_timeout = interval * 6 / 5;
        if let Some(deadline) = self.session.liveness_deadline {
            if now >= deadline {
                self.session.close_connection();
            }
        } else if interval.is_zero() {
            // HeartBtInt 0 turns heartbeats off.
        } else if now >= self.session.last_received_time + input_timeout {
            self.send_test_request(self.session.last_received_time + 2 * input_timeout);
        } else if now >= self.session.last_sent_time + interval {
            self.send_session_message(HEARTBEAT, Fields::default());
        }
    }

    fn send_test_request(&mut self, deadline: Duration) {
        self.session.liveness_deadline = Some(deadline);
        let fields = Fields::default().add_value(tag::TEST_REQ_ID, "TEST");
        self.send_session_message(TEST_REQUEST, fields);
    }

    /// Tests a connection without heartbeats, which would otherwise keep its session for ever if the engine hangs.
    pub fn challenge_connection(&mut self) {
        let session = &self.session;
        if session.is_logged_on()
            && session.heartbeat_interval.is_zero()
            && session.liveness_deadline.is_none()
        {
            self.send_test_request(self.now.monotonic + CHALLENGE_TIMEOUT);
        }
    }

    pub(super) fn compute_gap_deadline(&self) -> Duration {
        let timeout = match self.session.heartbeat_interval {
            Duration::ZERO => *GAP_TIMEOUTS.end(),
            interval => interval.clamp(*GAP_TIMEOUTS.start(), *GAP_TIMEOUTS.end()),
        };
        self.now.monotonic + timeout
    }

    fn check_gap(&mut self) {
        let expected_number = self.get_expected_number();
        let Some(gap) = &self.session.gap else {
            return;
        };

        if expected_number > gap.last_number {
            self.session.gap = None;
        } else if expected_number != gap.expected_number {
            self.open_gap(gap.last_number);
        } else if self.now.monotonic < gap.deadline {
            // The retransmission may still be on its way.
        } else if gap.request_count < RESEND_REQUESTS_MAX {
            self.request_resend();
        } else {
            self.close_with_logout(&format!(
                "MsgSeqNum {expected_number} is missing after {RESEND_REQUESTS_MAX} ResendRequests"
            ));
        }
    }

    pub(super) fn request_resend(&mut self) {
        let deadline = self.compute_gap_deadline();
        let gap = self.session.gap.as_mut().expect("the caller has a gap");
        gap.deadline = deadline;
        gap.request_count += 1;

        let fields = Fields::default()
            .add_number(tag::BEGIN_SEQ_NO, self.get_expected_number())
            .add_number(tag::END_SEQ_NO, 0);
        self.send_session_message(RESEND_REQUEST, fields);
    }

    fn probe_delivery_if_due(&mut self) {
        let probe = &self.session.probe;
        let Some(oldest_report_time) = probe.oldest_report_time else {
            return;
        };
        let delay = if self.session.heartbeat_interval.is_zero() {
            QUIET_PROBE_DELAY
        } else {
            PROBE_DELAY
        };

        let counters = &self.store.counters;
        let probed_index = probe.probed_index.max(counters.first_unconfirmed_index);
        let has_many_reports = counters.first_unsent_index >= probed_index + PROBE_MESSAGE_COUNT;
        if self.now.monotonic >= oldest_report_time + delay || has_many_reports && !probe.is_pending
        {
            self.probe_delivery();
        }
    }

    /// Sends a TestRequest if a report is unconfirmed and no probe has followed it.
    pub(super) fn probe_delivery(&mut self) {
        if !self.session.is_logged_on()
            || self.session.is_resending()
            || self.session.probe.oldest_report_time.take().is_none()
        {
            return;
        }

        let index = self.store.counters.first_unsent_index;
        self.session.probe.probed_index = index;
        self.session.probe.is_pending = true;
        let id = format_args!("{PROBE_ID_PREFIX}{index}");
        let fields = Fields::default().add_value(tag::TEST_REQ_ID, id);
        self.send_session_message(TEST_REQUEST, fields);
    }

    /// Handles the TestReqID of a Heartbeat.
    pub(super) fn confirm_delivery(&mut self, test_request_id: &[u8]) {
        let probe = &mut self.session.probe;
        let expected_id = format!("{PROBE_ID_PREFIX}{}", probe.probed_index);
        if !probe.is_pending || test_request_id != expected_id.as_bytes() {
            return;
        }

        probe.is_pending = false;
        let counters = &mut self.store.counters;
        counters.first_unconfirmed_index = counters.first_unconfirmed_index.max(probe.probed_index);
        if self.session.has_ended() {
            self.session.close_connection();
        }
    }
}
