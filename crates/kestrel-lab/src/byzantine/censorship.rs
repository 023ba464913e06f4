//! A primary that drops or delays some envelopes. An envelope is signed, so the primary cannot split it.

use std::time::Duration;

use kestrel_book::Operation;
use kestrel_protocol::codec;
use kestrel_protocol::envelope::Envelope;
use kestrel_protocol::ids::SessionId;
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::request::{Action, Request};

use super::{ByzantineContext, ByzantineFilter, Inbound};

/// The smallest delay that must get a primary replaced.
const SELECTIVE_DELAY: Duration = Duration::from_millis(20);

pub(super) enum Victim {
    /// The first genesis client.
    Client,
    /// Session 0 of the first genesis client, which is busy in the generated workloads.
    Session,
    /// Cancels, from any client.
    Cancels,
}

pub(super) struct Censor {
    victim: Victim,
    /// `None` drops the envelopes.
    delay: Option<Duration>,
}

impl Censor {
    pub fn create_dropping(victim: Victim) -> Self {
        Self {
            victim,
            delay: None,
        }
    }

    pub fn create_delaying(victim: Victim) -> Self {
        Self {
            victim,
            delay: Some(SELECTIVE_DELAY),
        }
    }

    fn contains_victim(&self, context: &ByzantineContext, envelope: &Envelope) -> bool {
        let is_first_client = context
            .cluster
            .genesis
            .clients
            .first()
            .is_some_and(|victim| victim.id == envelope.get_client());
        match self.victim {
            Victim::Client => is_first_client,
            Victim::Session => {
                is_first_client
                    && envelope
                        .iter_requests()
                        .any(|request| request.session == SessionId(0).into())
            }
            Victim::Cancels => envelope.iter_requests().any(is_cancel),
        }
    }
}

fn is_cancel(request: Request<'_>) -> bool {
    matches!(request.action, Action::Execute(bytes) if matches!(codec::decode(bytes), Ok(Operation::Cancel { .. })))
}

impl ByzantineFilter for Censor {
    fn filter_inbound(
        &mut self,
        context: &mut ByzantineContext,
        message: Inbound<'_>,
    ) -> Option<Duration> {
        let submission = match message {
            Inbound::Submission(submission) => submission,
            Inbound::Peer(_, PeerMessage::Forward { submission, .. }) => submission,
            _ => return Some(Duration::ZERO),
        };
        if self.contains_victim(context, &submission.envelope) {
            self.delay
        } else {
            Some(Duration::ZERO)
        }
    }
}
