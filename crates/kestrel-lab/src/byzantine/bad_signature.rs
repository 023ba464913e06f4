//! A replica whose statements match the others' and carry an invalid signature.

use std::sync::Arc;

use kestrel_protocol::message::client::ToClient;
use kestrel_protocol::message::peer::{PeerMessage, Proposal};
use rand::Rng;

use super::{ByzantineContext, ByzantineFilter, Outbound};

pub(super) struct SignatureCorrupter {
    /// Share of the messages to replicas that are corrupted. All messages to clients are.
    peer_probability: f64,
}

impl SignatureCorrupter {
    pub fn new(context: &mut ByzantineContext) -> Self {
        Self {
            peer_probability: [0.0, 0.1, 1.0][context.random.gen_range(0..3)],
        }
    }
}

impl ByzantineFilter for SignatureCorrupter {
    fn filter_outbound(&mut self, context: &mut ByzantineContext, mut message: Outbound) {
        let signature = match &mut message {
            Outbound::Client(_, ToClient::ReceiptPart(part)) => {
                Some(&mut Arc::make_mut(part).local_commit.signature)
            }
            Outbound::Peer(_, message) if context.random.gen_bool(self.peer_probability) => {
                match message {
                    PeerMessage::Proposal(Proposal { header, .. })
                    | PeerMessage::ProposalHeader(header) => Some(&mut header.signature),
                    PeerMessage::Vote(vote) => Some(&mut vote.signature),
                    PeerMessage::LocalCommit(local_commit) => Some(&mut local_commit.signature),
                    PeerMessage::Timeout { timeout, .. } => Some(&mut timeout.signature),
                    PeerMessage::ViewChange(view_change) => Some(&mut view_change.signature),
                    PeerMessage::CheckpointVote(vote) => Some(&mut vote.signature),
                    _ => None,
                }
            }
            _ => None,
        };
        if let Some(signature) = signature {
            signature.0[0] ^= 1;
        }
        context.send_message(message);
    }
}
