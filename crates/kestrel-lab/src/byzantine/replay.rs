//! A replica that repeats old messages: its own, and the votes and certificates of others.

use std::time::Duration;

use kestrel_protocol::message::peer::PeerMessage;
use rand::Rng;
use rand::seq::SliceRandom;

use super::{ByzantineContext, ByzantineFilter, Inbound, Outbound, match_heartbeat};

const OLD_MESSAGE_COUNT_MAX: usize = 128;
/// One in this many votes, local commits, proposals and replies is kept. Every rarer message is.
const FREQUENT_SAMPLE_PERIOD: u32 = 32;

#[derive(Default)]
pub(super) struct Replayer {
    old_messages: Vec<Outbound>,
}

impl Replayer {
    fn remember_message(&mut self, context: &mut ByzantineContext, message: Outbound) {
        use PeerMessage::{Heartbeat, LocalCommit, Proposal, Vote};
        let is_frequent = matches!(
            message,
            Outbound::Client(..)
                | Outbound::Peer(_, Heartbeat(_) | Vote(_) | LocalCommit(_) | Proposal(_))
        );
        if !is_frequent || context.random.gen_ratio(1, FREQUENT_SAMPLE_PERIOD) {
            if self.old_messages.len() == OLD_MESSAGE_COUNT_MAX {
                self.old_messages
                    .swap_remove(context.random.gen_range(0..OLD_MESSAGE_COUNT_MAX));
            }
            self.old_messages.push(message);
        }
    }
}

impl ByzantineFilter for Replayer {
    fn filter_inbound(
        &mut self,
        context: &mut ByzantineContext,
        message: Inbound<'_>,
    ) -> Option<Duration> {
        if let Inbound::Peer(sender, message) = message {
            self.remember_message(context, Outbound::Peer(sender, message.clone()));
        }
        Some(Duration::ZERO)
    }

    fn filter_outbound(&mut self, context: &mut ByzantineContext, message: Outbound) {
        if let Some((recipient, _)) = match_heartbeat(&message) {
            match self.old_messages.choose(&mut context.random).cloned() {
                Some(Outbound::Peer(_, old)) => context.send_to_peer(recipient, old),
                Some(old) => context.send_message(old),
                None => {}
            }
        }
        self.remember_message(context, message.clone());
        context.send_message(message);
    }
}
