//! A primary that answers no client, and keeps `f` backups from voting on its proposals. They are too few to time the
//! view out, and the clients need their replies.

use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::message::peer::PeerMessage;

use super::fork::Fork;
use super::{ByzantineContext, ByzantineFilter, Outbound};

pub(super) enum BackupExcluder {
    /// Their proposals are malformed, so they halt the view (rule O7).
    Halting,
    /// They get another chain.
    Forking(Fork),
}

fn is_victim(context: &ByzantineContext, recipient: ReplicaId) -> bool {
    let replica_count = context.cluster.get_replica_count();
    let distance = (recipient.to_index() + replica_count - context.id.to_index()) % replica_count;
    distance <= context.cluster.get_fault_limit()
}

impl ByzantineFilter for BackupExcluder {
    fn filter_outbound(&mut self, context: &mut ByzantineContext, message: Outbound) {
        let Outbound::Peer(recipient, mut message) = message else {
            return;
        };
        match self {
            _ if !is_victim(context, recipient) => {}
            Self::Halting => {
                if let PeerMessage::Proposal(proposal) = &mut message {
                    proposal.macs.push(Default::default());
                    proposal.local = Default::default();
                }
            }
            Self::Forking(fork) => {
                message = fork.rewrite_header(context, message, |_, content| {
                    content.timestamp = content.timestamp.next();
                });
            }
        }
        context.send_to_peer(recipient, message);
    }
}
