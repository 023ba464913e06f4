//! A primary whose batch timestamps are far in the future or in the past, or just within the accepted skew.

use kestrel_protocol::ids::Timestamp;
use rand::Rng;

use super::fork::Fork;
use super::{ByzantineContext, ByzantineFilter, Outbound};

#[derive(Default)]
pub(super) struct WildClock {
    fork: Fork,
}

impl ByzantineFilter for WildClock {
    fn filter_outbound(&mut self, context: &mut ByzantineContext, message: Outbound) {
        let Outbound::Peer(recipient, message) = message else {
            return context.send_message(message);
        };
        let message = self
            .fork
            .rewrite_header(context, message, |context, content| {
                let (wall_us, skew_max_us) = (
                    context.now.wall.0,
                    context.cluster.get_limits().clock_skew_max_us,
                );
                let choices = [
                    0,
                    u64::MAX,
                    wall_us + 2 * skew_max_us,
                    wall_us + skew_max_us * 9 / 10,
                ];
                content.timestamp = Timestamp(choices[context.random.gen_range(0..choices.len())]);
            });
        context.send_to_peer(recipient, message);
    }
}
