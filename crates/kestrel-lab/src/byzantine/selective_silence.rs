//! A replica that answers only replicas, only some clients, or only some replicas.

use rand::Rng;

use super::{ByzantineContext, ByzantineFilter, Outbound};

/// Bit `N mod 32` of a mask is set if the party with id `N` gets messages.
pub(super) struct SelectiveSilence {
    client_mask: u32,
    replica_mask: u32,
}

impl SelectiveSilence {
    pub fn new(context: &mut ByzantineContext) -> Self {
        let (client_mask, replica_mask) = match context.random.gen_range(0..3) {
            0 => (0, u32::MAX),
            1 => (0x5555_5555, u32::MAX),
            _ => context.random.r#gen(),
        };
        Self {
            client_mask,
            replica_mask,
        }
    }
}

impl ByzantineFilter for SelectiveSilence {
    fn filter_outbound(&mut self, context: &mut ByzantineContext, message: Outbound) {
        let mask = match &message {
            Outbound::Peer(recipient, _) => self.replica_mask.rotate_right(recipient.0.into()),
            Outbound::Client(client, _) => self.client_mask.rotate_right(client.0),
        };
        if mask & 1 == 1 {
            context.send_message(message);
        }
    }
}
