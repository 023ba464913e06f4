//! A replica that asks only the current primary for the next view, so that no backup sees its request (rule R3).

use kestrel_protocol::message::peer::PeerMessage;

use super::{ByzantineContext, ByzantineFilter, Outbound};

pub(super) struct PrivateRejoiner;

impl ByzantineFilter for PrivateRejoiner {
    fn filter_outbound(&mut self, context: &mut ByzantineContext, mut message: Outbound) {
        if let Outbound::Peer(recipient, PeerMessage::Heartbeat(heartbeat)) = &mut message
            && *recipient == context.cluster.get_primary(heartbeat.view)
        {
            heartbeat.rejoin_view = Some(heartbeat.view.next());
        }
        context.send_message(message);
    }
}
