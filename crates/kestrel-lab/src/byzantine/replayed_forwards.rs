//! A backup that forwards ordered envelopes to the primary again.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_protocol::crypto::Mac;
use kestrel_protocol::envelope::{Envelope, Submission};
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::message::peer::PeerMessage;

use super::{ByzantineContext, ByzantineFilter, Inbound};

const OLD_ENVELOPE_COUNT_MAX: usize = 256;
/// This exceeds a backup's budget of forwards while heartbeats alone arrive.
const FORWARDS_PER_HEARTBEAT: usize = 8;

#[derive(Default)]
pub(super) struct ForwardReplayer {
    old_envelopes: VecDeque<Envelope>,
}

impl ByzantineFilter for ForwardReplayer {
    fn filter_inbound(
        &mut self,
        context: &mut ByzantineContext,
        message: Inbound<'_>,
    ) -> Option<Duration> {
        match message {
            Inbound::Peer(_, PeerMessage::Proposal(proposal)) => {
                self.old_envelopes
                    .extend(proposal.batch.envelopes.iter().cloned());
                let excess_count = self
                    .old_envelopes
                    .len()
                    .saturating_sub(OLD_ENVELOPE_COUNT_MAX);
                self.old_envelopes.drain(..excess_count);
            }
            Inbound::Peer(_, PeerMessage::Heartbeat(heartbeat)) => {
                let primary = context.cluster.get_primary(heartbeat.view);
                let macs = vec![Mac::default(); context.cluster.get_replica_count()];
                let forward_count = self.old_envelopes.len().min(FORWARDS_PER_HEARTBEAT);
                for envelope in self
                    .old_envelopes
                    .drain(..forward_count)
                    .filter(|_| primary != context.id)
                    .collect::<Vec<_>>()
                {
                    let forward = PeerMessage::Forward {
                        submission: Box::new(Submission::new(envelope, macs[..].into())),
                        checked_sequence: Sequence(u64::MAX),
                    };
                    context.send_to_peer(primary, forward);
                }
            }
            _ => {}
        }
        Some(Duration::ZERO)
    }
}
