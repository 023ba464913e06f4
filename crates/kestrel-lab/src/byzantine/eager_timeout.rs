//! A replica that times out every other primary's view at once. With `f` of them, one correct timeout ends a view.

use kestrel_protocol::message::consensus::Timeout;
use kestrel_protocol::message::peer::PeerMessage;

use super::{ByzantineContext, ByzantineFilter, Outbound};

pub(super) struct EagerTimeoutSender;

impl ByzantineFilter for EagerTimeoutSender {
    fn filter_outbound(&mut self, context: &mut ByzantineContext, message: Outbound) {
        if let Outbound::Peer(recipient, PeerMessage::TimeoutCertificate(certificate)) = &message {
            let view = certificate.get_next_view();
            if context.cluster.get_primary(view) != context.id {
                let timeout = PeerMessage::Timeout {
                    timeout: context.sign(Timeout(view)),
                    previous: Some(certificate.clone()),
                };
                context.send_to_peer(*recipient, timeout);
            }
        }
        context.send_message(message);
    }
}
