//! A replica whose statements are signed with its key, for another cluster with the same members.

use std::sync::Arc;

use kestrel_protocol::cluster::{Cluster, Genesis};
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::signed::{Signable, Signed};

use super::{ByzantineContext, ByzantineFilter, Outbound};

pub(super) struct ForeignSigner {
    foreign_cluster: Cluster,
}

impl ForeignSigner {
    pub fn new(context: &ByzantineContext) -> Self {
        let Cluster {
            genesis, verifier, ..
        } = &*context.cluster;
        let genesis = Genesis {
            name: format!("not {}", genesis.name),
            ..genesis.clone()
        };
        Self {
            foreign_cluster: Cluster::new(genesis, Arc::clone(verifier))
                .expect("only the name differs"),
        }
    }

    fn replace_signature<T: Signable>(&self, context: &ByzantineContext, signed: &mut Signed<T>) {
        signed.signature = context
            .key
            .sign(&signed.body.compute_signing_digest(&self.foreign_cluster));
    }
}

impl ByzantineFilter for ForeignSigner {
    fn filter_outbound(&mut self, context: &mut ByzantineContext, mut message: Outbound) {
        match &mut message {
            Outbound::Peer(_, PeerMessage::Vote(vote)) => {
                self.replace_signature(context, vote);
            }
            Outbound::Peer(_, PeerMessage::LocalCommit(local_commit)) => {
                self.replace_signature(context, local_commit)
            }
            Outbound::Peer(_, PeerMessage::Timeout { timeout, .. }) => {
                self.replace_signature(context, timeout)
            }
            Outbound::Peer(_, PeerMessage::ViewChange(view_change)) => {
                self.replace_signature(context, view_change)
            }
            Outbound::Peer(_, PeerMessage::CheckpointVote(vote)) => {
                self.replace_signature(context, vote)
            }
            _ => {}
        }
        context.send_message(message);
    }
}
