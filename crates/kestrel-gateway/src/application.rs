//! What sits behind the session layer.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_protocol::ids::Timestamp;

use crate::dictionary::{Section, get_section};
use crate::message::{Fields, Message};
use crate::session::begin_rejection;
use crate::store::SessionIndex;
use crate::{GatewayError, Store, tag};

/// Receives the application messages of all sessions, each once and in order, and queues answers in the store.
pub trait Application {
    fn handle_message(
        &mut self,
        store: &mut Store,
        session: SessionIndex,
        message: &Message<'_>,
        now: Timestamp,
    );

    /// Waits up to `timeout`, or for the waker, and handles the application's own input. When it is called, everything
    /// in `store` is durable, so this is where effects may leave the process.
    fn poll(&mut self, _store: &mut Store, timeout: Duration) -> Result<(), GatewayError> {
        std::thread::park_timeout(timeout);
        Ok(())
    }

    /// Returns a function that ends a [`Self::poll`] of the calling thread.
    fn get_waker(&self) -> Box<dyn Fn() + Send + Sync> {
        let thread = std::thread::current();
        Box::new(move || thread.unpark())
    }
}

/// A BusinessRejectReason.
#[derive(Clone, Copy, thiserror::Error, Debug)]
pub enum BusinessRejection {
    #[error("Unsupported Message Type")]
    UnsupportedType = 3,
    #[error("Too many requests or reports are waiting; this request was not sent")]
    NotAvailable = 4,
}

pub fn queue_business_reject(
    store: &mut Store,
    session: SessionIndex,
    message: &Message<'_>,
    reason: BusinessRejection,
) {
    let reference = message
        .get_value(tag::CL_ORD_ID)
        .filter(|_| matches!(reason, BusinessRejection::NotAvailable));
    let fields = begin_rejection(message)
        .add_value(tag::TEXT, reason)
        .add_bytes(tag::REF_MSG_TYPE, message.get_type())
        .add_bytes(tag::BUSINESS_REJECT_REF_ID, reference.unwrap_or_default())
        .add_value(tag::BUSINESS_REJECT_REASON, reason as u8);
    store.queue_message(session, b'j', fields);
}

/// Sends each NewOrderSingle and SecurityDefinition back, as the QuickFIX acceptance scripts expect.
#[derive(Default)]
pub struct Echo {
    seen_ids: BTreeSet<(SessionIndex, Vec<u8>)>,
}

impl Echo {
    /// The ids are forgotten at this count, and when a session's numbers start again.
    const SEEN_IDS_MAX: usize = 4096;
}

impl Application for Echo {
    fn handle_message(
        &mut self,
        store: &mut Store,
        session: SessionIndex,
        message: &Message<'_>,
        _: Timestamp,
    ) {
        let &[message_type @ (b'D' | b'd')] = message.get_type() else {
            return queue_business_reject(
                store,
                session,
                message,
                BusinessRejection::UnsupportedType,
            );
        };
        if store.get_session(session).sent.is_empty() || self.seen_ids.len() == Self::SEEN_IDS_MAX {
            self.seen_ids.clear();
        }
        let is_new = self.seen_ids.insert((
            session,
            message
                .get_value(tag::CL_ORD_ID)
                .unwrap_or_default()
                .to_vec(),
        ));
        let is_resent = message.is_flag_set(tag::POSS_RESEND);
        if is_new || !is_resent {
            let mut body: Vec<_> = message
                .fields
                .iter()
                .filter(|field| get_section(field.0) == Section::Body)
                .collect();
            body.sort_by_key(|field| field.0);
            let header = Fields::default().add_optional(tag::POSS_RESEND, is_resent.then_some('Y'));
            let fields = body
                .iter()
                .fold(header, |fields, (tag, value)| fields.add_bytes(*tag, value));
            store.queue_message(session, message_type, fields);
        }
    }
}
