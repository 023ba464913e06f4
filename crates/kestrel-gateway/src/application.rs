//! What sits behind the session layer.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_book::Date;
use kestrel_client::SessionId;
use kestrel_protocol::ids::Timestamp;
use kestrel_protocol::quota::ReachedLimit;
use kestrel_protocol::request::SessionError;

use crate::dictionary::{Section, get_section};
use crate::message::{Fields, Message};
use crate::notices::Notices;
use crate::store::{Header, SessionStore, Table};
use crate::{GatewayError, GatewayState, SessionConfig, Store, tag};

const BUSINESS_MESSAGE_REJECT: u8 = b'j';

/// Whether the application can serve a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readiness {
    Ready,
    /// The state is being compared with the cluster's events. Application messages wait in both directions.
    Unverified,
    /// The session's note has not been read, so the next MsgSeqNum is unknown. The Logon waits too.
    Unknown,
    /// Another gateway serves the session, so the Logon is refused.
    Standby,
    /// The cluster refuses the gateway, so the state cannot be verified. The trader gets a Logout with the reason.
    Refused(SessionError),
}

/// Receives the application messages of all sessions, each once and in order, and queues answers in the store.
pub trait Application {
    /// Whether the trader is asked to confirm the application's messages, so that a sequence reset loses none, and
    /// whether output waits for the session's note in the cluster.
    const TRACKS_DELIVERY: bool = false;

    fn handle_message(&mut self, session: &mut SessionStore, message: &Message<'_>, now: Timestamp);

    fn get_readiness(&self, _store: &Store, _session: SessionId) -> Readiness {
        Readiness::Ready
    }

    /// Fails with the readiness for a Logon if a standby may have taken over, and begun other sequences with the traders.
    fn check_lease(&self) -> Result<(), Readiness> {
        Ok(())
    }

    /// Returns how often a standby has read the lease, or `None` if no read can end [`Readiness::Standby`].
    fn count_lease_reads(&self) -> Option<u64> {
        None
    }

    fn get_state(&self) -> GatewayState {
        GatewayState::Active
    }

    /// Returns the venue's current trading date, or the next one while it is closed.
    fn get_trading_date(&self, _now: Timestamp) -> Option<Date> {
        None
    }

    /// Called after a round in which the trader of `session` may have logged on or off, or has been sent messages.
    fn handle_connection_change(&mut self, _session: SessionId) {}

    /// While the disk is stalled, the application serves no session, and lets another gateway take over.
    fn set_disk_stalled(&mut self, _is_stalled: bool) {}

    /// Gives up the reserved MsgSeqNums and the lease after the last connection. Returns false while that needs a further poll.
    fn release_numbers(&mut self, _store: &Store) -> bool {
        true
    }

    /// Replaces the configured sessions.
    fn set_sessions(&mut self, _sessions: &[SessionConfig], _store: &mut Store) {}

    /// Returns the state of the venue, which every trader is told.
    fn get_notices(&self) -> Option<&Notices> {
        None
    }

    /// Waits up to `timeout`, or for the waker, and handles the application's own input. `durable_header` is the latest
    /// header of `store` that a power loss keeps. After [`GatewayError::StaleState`] the store must be cleared.
    fn poll(
        &mut self,
        _store: &mut Store,
        _durable_header: &Header,
        timeout: Duration,
    ) -> Result<(), GatewayError> {
        std::thread::park_timeout(timeout);
        Ok(())
    }

    /// Returns a function that ends a [`Self::poll`] of the calling thread.
    fn get_waker(&self) -> Box<dyn Fn() + Send + Sync> {
        let thread = std::thread::current();
        Box::new(move || thread.unpark())
    }
}

/// Returns the header fields that route an answer back to the origin of `message`, and its RefSeqNum.
pub fn begin_rejection(message: &Message<'_>) -> Fields {
    let number = message.get_number(tag::MSG_SEQ_NUM).unwrap_or(0);
    Fields::default()
        .add_reverse_route(|tag| message.get_value(tag))
        .add_number(tag::REF_SEQ_NUM, number)
}

#[derive(Clone, Copy, thiserror::Error, Debug)]
pub enum BusinessRejection {
    #[error("Unsupported Message Type")]
    UnsupportedType,
    #[error("A drop copy session accepts no requests")]
    DropCopy,
    #[error("Too many requests or reports are waiting; this request was not sent")]
    NotAvailable,
    #[error("This request was not completed: {0}")]
    OverLimit(ReachedLimit),
    #[error("This request was not executed: {0}")]
    SessionRefused(SessionError),
    #[error(
        "This request was not executed, and is not sent again, because the gateway may have refused it before its restart"
    )]
    MaybeRefused,
    #[error(
        "This request was not sent, because its ClOrdID, Account and routing fields are too long to encrypt"
    )]
    LabelsTooLong,
    #[error(
        "The outcome of the original is unknown, so this resend was not entered. The original may have executed: check the venue's trade record before you repeat it"
    )]
    UnprovenResend,
    #[error("A mass cancel with this ClOrdID has been received before; this one was not sent")]
    RepeatedMassCancel,
    #[error(
        "The outcome of this request is unknown, because the gateway lacks some of the session's history. It may have executed: check the venue's trade record before you repeat it"
    )]
    UnknownOutcome,
    #[error(
        "This request was not sent, because the outcome of the order that it names is unknown. That order may have executed: check the venue's trade record"
    )]
    UnknownTarget,
    #[error(
        "This mass cancel was interrupted. The orders that it has canceled are reported, and the others still rest: send a new mass cancel"
    )]
    InterruptedMassCancel,
}

impl BusinessRejection {
    /// Returns the BusinessRejectReason.
    fn get_code(self) -> u64 {
        match self {
            Self::UnsupportedType => 3,
            Self::DropCopy => 6,
            Self::NotAvailable
            | Self::OverLimit(_)
            | Self::SessionRefused(_)
            | Self::LabelsTooLong
            | Self::MaybeRefused => 4,
            Self::UnprovenResend
            | Self::RepeatedMassCancel
            | Self::UnknownOutcome
            | Self::UnknownTarget
            | Self::InterruptedMassCancel => 0,
        }
    }

    /// Queues the BusinessMessageReject. `fields` holds its routing fields and its RefSeqNum, if they are known.
    pub fn queue_reject(
        self,
        session: &mut SessionStore,
        fields: Fields,
        message_type: &[u8],
        reference_id: &[u8],
    ) {
        let fields = fields
            .add_value(tag::TEXT, self)
            .add_bytes(tag::REF_MSG_TYPE, message_type)
            .add_bytes(tag::BUSINESS_REJECT_REF_ID, reference_id)
            .add_number(tag::BUSINESS_REJECT_REASON, self.get_code());
        session.queue_fields(BUSINESS_MESSAGE_REJECT, fields);
    }

    /// Refuses `message`, unless it is a BusinessMessageReject itself: two engines would exchange those for ever.
    pub fn reject_message(self, session: &mut SessionStore, message: &Message<'_>) {
        if message.get_type() == [BUSINESS_MESSAGE_REJECT] {
            let text = message.get_value(tag::TEXT).unwrap_or_default();
            let number = message.get_number(tag::REF_SEQ_NUM);
            tracing::warn!(session = %session.id, number, text = %text.escape_ascii(), "the trader rejected a message");
            return;
        }

        let reference_id = match self {
            Self::UnsupportedType => None,
            _ => message.get_value(tag::CL_ORD_ID),
        };
        let reference_id = reference_id.unwrap_or_default();
        self.queue_reject(
            session,
            begin_rejection(message),
            message.get_type(),
            reference_id,
        );
    }
}

/// Sends each NewOrderSingle and SecurityDefinition back, as the QuickFIX acceptance scripts expect.
#[derive(Default)]
pub struct Echo {
    seen_ids: BTreeSet<(SessionId, Vec<u8>)>,
}

impl Echo {
    /// The ids are forgotten at this count, and when a session's numbers start again.
    const SEEN_IDS_MAX: usize = 4096;
}

impl Application for Echo {
    fn handle_message(&mut self, session: &mut SessionStore, message: &Message<'_>, _: Timestamp) {
        let &[message_type @ (b'D' | b'd')] = message.get_type() else {
            return BusinessRejection::UnsupportedType.reject_message(session, message);
        };
        if session.count_rows(Table::SentRuns) == 0 || self.seen_ids.len() == Self::SEEN_IDS_MAX {
            self.seen_ids.clear();
        }

        let id = message.get_value(tag::CL_ORD_ID).unwrap_or_default();
        let is_new = self.seen_ids.insert((session.id, id.to_vec()));
        let is_resent = message.is_flag_set(tag::POSS_RESEND);
        if is_resent && !is_new {
            return;
        }

        let mut body = message.fields.clone();
        body.retain(|(tag, _)| get_section(*tag) == Section::Body);
        body.sort_by_key(|(tag, _)| *tag);
        let mut fields = Fields::default().add_optional(tag::POSS_RESEND, is_resent.then_some('Y'));
        for (tag, value) in body {
            fields = fields.add_bytes(tag, value);
        }
        session.queue_fields(message_type, fields);
    }
}
