//! A primary that never sends its proposals to one backup.

use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::message::peer::PeerMessage::{NewView, Proposal, ProposalHeader};

use super::{ByzantineContext, ByzantineFilter, Outbound};

pub(super) struct BackupSkipper {
    pub victim: ReplicaId,
}

impl ByzantineFilter for BackupSkipper {
    fn filter_outbound(&mut self, context: &mut ByzantineContext, message: Outbound) {
        match message {
            Outbound::Peer(recipient, Proposal(_) | ProposalHeader(_) | NewView(_))
                if recipient == self.victim => {}
            other => context.send_message(other),
        }
    }
}
