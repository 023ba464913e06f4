//! A replica that claims to be fenced, and always asks for two more view changes.

use kestrel_protocol::message::peer::PeerMessage;

use super::{ByzantineContext, ByzantineFilter, Outbound};

pub(super) struct EndlessRejoiner;

impl ByzantineFilter for EndlessRejoiner {
    fn filter_outbound(&mut self, context: &mut ByzantineContext, mut message: Outbound) {
        if let Outbound::Peer(_, PeerMessage::Heartbeat(heartbeat)) = &mut message {
            heartbeat.is_voting = false;
            heartbeat.rejoin_view = Some(heartbeat.view.next().next());
        }
        context.send_message(message);
    }
}
