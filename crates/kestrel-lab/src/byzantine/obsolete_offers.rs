//! A replica that collects stable checkpoints, and offers the old ones, asked or not.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::checkpoint::StableCheckpoint;
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::message::peer::PeerMessage;
use rand::seq::IteratorRandom;

use super::{ByzantineContext, ByzantineFilter, Inbound, Outbound, match_heartbeat};

const CHECKPOINT_COUNT_MAX: usize = 4;

#[derive(Default)]
pub(super) struct ObsoleteOfferer {
    checkpoints: BTreeMap<Sequence, Arc<StableCheckpoint>>,
    /// The stable sequence for which a peer was last asked.
    requested_sequence: Sequence,
}

impl ObsoleteOfferer {
    fn choose_offer(&self, context: &mut ByzantineContext) -> Option<PeerMessage> {
        let obsolete = self.checkpoints.values().rev().skip(1);
        Some(PeerMessage::CheckpointOffer {
            checkpoint: Arc::clone(obsolete.choose(&mut context.random)?),
            progress: Box::default(),
        })
    }
}

impl ByzantineFilter for ObsoleteOfferer {
    fn filter_inbound(
        &mut self,
        context: &mut ByzantineContext,
        message: Inbound<'_>,
    ) -> Option<Duration> {
        match message {
            Inbound::Peer(sender, PeerMessage::Heartbeat(heartbeat))
                if heartbeat.stable_sequence > self.requested_sequence =>
            {
                self.requested_sequence = heartbeat.stable_sequence;
                let fetch = PeerMessage::Fetch {
                    final_sequence: Sequence(0),
                    target: None,
                    prefers_log: false,
                };
                context.send_to_peer(sender, fetch);
            }
            Inbound::Peer(_, PeerMessage::CheckpointOffer { checkpoint, .. }) => {
                self.checkpoints
                    .insert(checkpoint.manifest.point.sequence, Arc::clone(checkpoint));
                if self.checkpoints.len() > CHECKPOINT_COUNT_MAX {
                    self.checkpoints.pop_first();
                }
            }
            _ => {}
        }
        Some(Duration::ZERO)
    }

    fn filter_outbound(&mut self, context: &mut ByzantineContext, mut message: Outbound) {
        if let Some((recipient, _)) = match_heartbeat(&message)
            && let Some(offer) = self.choose_offer(context)
        {
            context.send_to_peer(recipient, offer);
        }
        if let Outbound::Peer(
            _,
            answer @ (PeerMessage::CheckpointOffer { .. } | PeerMessage::History(_)),
        ) = &mut message
            && let Some(offer) = self.choose_offer(context)
        {
            *answer = offer;
        }
        context.send_message(message);
    }
}
