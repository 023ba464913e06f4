//! A replica that answers each vote, local commit and timeout with its own signature of the same statement. It helps
//! every side of a fork toward a quorum, without storing anything.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::message::consensus::{LocalCommit, Rank, Timeout};
use kestrel_protocol::message::peer::PeerMessage;

use super::{ByzantineContext, ByzantineFilter, Inbound};

#[derive(Default)]
pub(super) struct DoubleVoter {
    /// The highest vote that was answered for each peer, so that two such liars do not answer each other for ever.
    answered_ranks: BTreeMap<ReplicaId, Rank>,
}

impl ByzantineFilter for DoubleVoter {
    fn filter_inbound(
        &mut self,
        context: &mut ByzantineContext,
        message: Inbound<'_>,
    ) -> Option<Duration> {
        match message {
            Inbound::Peer(sender, PeerMessage::Vote(vote)) => {
                let answered_rank = self.answered_ranks.entry(sender).or_default();
                if vote.body.0.get_rank() > *answered_rank {
                    *answered_rank = vote.body.0.get_rank();
                    context.send_to_peer(sender, PeerMessage::Vote(context.sign(vote.body)));
                    context.send_to_peer(
                        sender,
                        PeerMessage::LocalCommit(context.sign(LocalCommit(vote.body.0))),
                    );
                }
            }
            // The answer has no `previous`, and so is not answered again.
            Inbound::Peer(
                sender,
                PeerMessage::Timeout {
                    timeout,
                    previous: Some(_),
                },
            ) => {
                let timeout = context.sign(Timeout(timeout.body.0));
                context.send_to_peer(
                    sender,
                    PeerMessage::Timeout {
                        timeout,
                        previous: None,
                    },
                );
            }
            _ => {}
        }
        Some(Duration::ZERO)
    }
}
