//! A replica that sends large histories of useless batches: unasked, and as its answer to every fetch.

use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::batch::{Batch, BatchContent, BatchKind};
use kestrel_protocol::ids::{Sequence, Timestamp};
use kestrel_protocol::message::peer::{HISTORY_BYTES_TARGET, History, PeerMessage};

use super::{ByzantineContext, ByzantineFilter, Inbound, Outbound};

/// The interval between two large messages to any peer. Encoding one occupies the liar's own node.
const SEND_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct LargeFrameSender {
    send_at: Duration,
}

/// Empty batches are the costliest to decode per byte.
fn create_history(context: &ByzantineContext) -> PeerMessage {
    let batch = Arc::new(Batch::from(BatchContent {
        parent: context.cluster.get_genesis_point(),
        timestamp: Timestamp(0),
        kind: BatchKind::PROPOSED,
        envelopes: Vec::new(),
    }));
    let byte_count = context
        .cluster
        .get_limits()
        .speculation_bytes_max
        .min(4 * HISTORY_BYTES_TARGET);
    PeerMessage::History(Box::new(History {
        batches: vec![Arc::clone(&batch); byte_count / batch.get_size()],
        ..History::default()
    }))
}

impl ByzantineFilter for LargeFrameSender {
    fn filter_inbound(
        &mut self,
        context: &mut ByzantineContext,
        message: Inbound<'_>,
    ) -> Option<Duration> {
        let Inbound::Peer(sender, PeerMessage::Fetch { .. }) = message else {
            return Some(Duration::ZERO);
        };
        if context.now.monotonic >= self.send_at {
            self.send_at = context.now.monotonic + SEND_INTERVAL;
            context.send_to_peer(sender, create_history(context));
        }
        None
    }

    fn filter_outbound(&mut self, context: &mut ByzantineContext, mut message: Outbound) {
        if let Outbound::Peer(recipient, PeerMessage::Heartbeat(heartbeat)) = &mut message {
            // This claim makes every second peer fetch.
            if recipient.0 % 2 == 0 {
                heartbeat.final_sequence = Sequence(u64::MAX);
            } else if context.now.monotonic >= self.send_at {
                self.send_at = context.now.monotonic + SEND_INTERVAL;
                context.send_to_peer(*recipient, create_history(context));
            }
        }
        context.send_message(message);
    }
}
