//! The FIX session rules for one authenticated connection: sequence numbers, resends, heartbeats and logout.

mod incoming;
mod logon;
mod outgoing;
mod output_buffer;
mod prepared_logout;
mod resend;
mod sending_time;
mod timers;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kestrel_protocol::ids::{Now, Timestamp};

pub use self::output_buffer::{OUTPUT_BYTES_MAX, Output, OutputBuffer};
pub use self::prepared_logout::{PreparedLogout, STALLED_DISK_TEXT};
pub use self::sending_time::is_sending_time_accurate;
use crate::SessionConfig;
use crate::message::{Fields, Message};
use crate::store::SessionStore;

/// The MsgTypes of the session layer.
mod message_type {
    pub const HEARTBEAT: u8 = b'0';
    pub const TEST_REQUEST: u8 = b'1';
    pub const RESEND_REQUEST: u8 = b'2';
    pub const REJECT: u8 = b'3';
    pub const SEQUENCE_RESET: u8 = b'4';
    pub const LOGOUT: u8 = b'5';
    pub const LOGON: u8 = b'A';

    pub fn is_session_message(message_type: &[u8]) -> bool {
        matches!(message_type, [HEARTBEAT..=LOGOUT | LOGON])
    }
}

pub use self::message_type::{LOGON, is_session_message};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    AwaitingLogon,
    LoggedOn,
    /// The gateway has sent its Logout. If `is_answered`, it waits only for the confirmation of its reports.
    LoggingOut {
        deadline: Duration,
        is_answered: bool,
    },
    Closed,
}

/// Incoming numbers that are missing.
struct Gap {
    /// The highest number that is known to have been sent.
    last_number: u64,
    /// The expected number at the latest request or progress.
    expected_number: u64,
    deadline: Duration,
    /// ResendRequests since the latest progress.
    request_count: u32,
}

/// Finds out which reports the trader's engine has processed. It answers a TestRequest only after the earlier messages.
#[derive(Default)]
struct DeliveryProbe {
    /// When a report was first sent that no probe has followed.
    oldest_report_time: Option<Duration>,
    /// The latest probe followed the messages before this index.
    probed_index: u64,
    /// Whether the answer to the latest probe would confirm those messages.
    is_pending: bool,
}

/// The part of a resend that has not been written.
struct Resend {
    numbers: Range<u64>,
    /// The session's count at the request. A later reset voids `numbers`.
    reset_count: u32,
}

/// The state of one connection. The sequence numbers are in the [`SessionStore`].
pub struct Session {
    pub config: SessionConfig,
    pub output: Output,
    local_comp_id: String,
    /// Whether reports need a confirmation. Otherwise sending one confirms it.
    tracks_delivery: bool,
    phase: Phase,
    /// The mirrored routing fields of the Logon, for the session layer's own messages.
    logon_route: Fields,
    logon_time: Timestamp,
    /// The time, in whole seconds, of the latest request whose day has been recorded.
    dated_second: u64,
    /// When the schedule ends this connection.
    end_time: Option<Timestamp>,
    /// The first and the last second of the wall clock in which the gateway has last held the input back.
    deferral_seconds: Option<(u64, u64)>,
    heartbeat_interval: Duration,
    last_sent_time: Duration,
    last_received_time: Duration,
    /// The connection is closed unless a message arrives by then.
    liveness_deadline: Option<Duration>,
    /// Messages behind a gap. `None` stands for one that has been handled, and only consumes its number.
    early_messages: BTreeMap<u64, Option<Vec<u8>>>,
    gap: Option<Gap>,
    probe: DeliveryProbe,
    /// The application messages that arrived while `unsent_reports_max` reports were waiting.
    excess_message_count: usize,
    /// The version of the notices that the trader has been sent.
    notice_version: u64,
    /// When the latest notice was sent, until it counts as delivered.
    notice_time: Option<Duration>,
    /// A resend on this connection may have skipped notices.
    has_gap_filled: bool,
    /// A resend on this connection has skipped application messages, and the trader has been told.
    has_announced_discard: bool,
    resend: Option<Resend>,
}

impl Session {
    pub fn new(config: SessionConfig, local_comp_id: String, tracks_delivery: bool) -> Self {
        Self {
            config,
            output: Output::default(),
            local_comp_id,
            tracks_delivery,
            phase: Phase::AwaitingLogon,
            logon_route: Fields::default(),
            logon_time: Timestamp(0),
            dated_second: 0,
            end_time: None,
            deferral_seconds: None,
            heartbeat_interval: Duration::ZERO,
            last_sent_time: Duration::ZERO,
            last_received_time: Duration::ZERO,
            liveness_deadline: None,
            early_messages: BTreeMap::new(),
            gap: None,
            probe: DeliveryProbe::default(),
            excess_message_count: 0,
            notice_version: 0,
            notice_time: None,
            has_gap_filled: false,
            has_announced_discard: false,
            resend: None,
        }
    }

    pub fn is_logged_on(&self) -> bool {
        self.phase == Phase::LoggedOn
    }

    /// New reports, notices and delivery probes wait for the end of a resend.
    pub fn is_resending(&self) -> bool {
        self.resend.is_some()
    }

    /// Returns whether an application message waits behind a gap.
    pub fn has_early_requests(&self) -> bool {
        self.early_messages.values().any(|bytes| {
            let message = bytes.as_deref().and_then(Message::parse);
            message.is_some_and(|message| !is_session_message(message.get_type()))
        })
    }

    pub fn is_closed(&self) -> bool {
        self.phase == Phase::Closed
    }

    /// Returns whether both sides have logged out, so that another connection may replace this one.
    pub fn has_ended(&self) -> bool {
        match self.phase {
            Phase::LoggingOut { is_answered, .. } => is_answered,
            phase => phase == Phase::Closed,
        }
    }

    pub fn close_connection(&mut self) {
        self.phase = Phase::Closed;
    }
}

/// A [`Session`] with what its rules need.
pub struct SessionCall<'a> {
    pub session: &'a mut Session,
    pub store: &'a mut SessionStore,
    pub now: Now,
}
