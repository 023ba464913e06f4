//! A primary that orders different chains at different backups.

use kestrel_protocol::ids::Timestamp;
use kestrel_protocol::message::peer::PeerMessage;
use rand::Rng;

use super::fork::Fork;
use super::{ByzantineContext, ByzantineFilter, Outbound};

/// Backup `N` follows fork `N mod forks.len()`. Fork 0 is the real chain.
pub(super) struct Equivocator {
    forks: Vec<Fork>,
}

impl Equivocator {
    pub fn new(fork_count: usize) -> Self {
        Self {
            forks: (0..fork_count).map(|_| Fork::default()).collect(),
        }
    }
}

impl ByzantineFilter for Equivocator {
    fn filter_outbound(&mut self, context: &mut ByzantineContext, message: Outbound) {
        let Outbound::Peer(recipient, message) = message else {
            return context.send_message(message);
        };
        let fork_index = recipient.to_index() % self.forks.len();
        let fork = &mut self.forks[fork_index];
        // The liar's own vote would expose the real chain.
        if matches!(&message, PeerMessage::Vote(vote) if fork.replaces_point(&vote.body.0.point)) {
            return;
        }
        let message = fork.rewrite_header(context, message, |context, content| {
            if fork_index > 0 && !content.envelopes.is_empty() {
                content.timestamp =
                    Timestamp(content.timestamp.0.saturating_add(fork_index as u64));
                content.envelopes.reverse();
                content.envelopes.retain(|_| context.random.gen_ratio(7, 8));
            }
        });
        context.send_to_peer(recipient, message);
    }
}
