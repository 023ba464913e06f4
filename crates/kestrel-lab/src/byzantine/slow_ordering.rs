//! A primary that orders every envelope just before the progress timeout.

use std::time::Duration;

use kestrel_protocol::message::peer::PeerMessage;

use super::{ByzantineContext, ByzantineFilter, Inbound};

pub(super) struct SlowPrimary;

impl ByzantineFilter for SlowPrimary {
    fn filter_inbound(
        &mut self,
        context: &mut ByzantineContext,
        message: Inbound<'_>,
    ) -> Option<Duration> {
        let is_envelope = matches!(
            message,
            Inbound::Submission(_) | Inbound::Peer(_, PeerMessage::Forward { .. })
        );
        Some(if is_envelope {
            context.timing.progress_timeout * 9 / 10
        } else {
            Duration::ZERO
        })
    }
}
