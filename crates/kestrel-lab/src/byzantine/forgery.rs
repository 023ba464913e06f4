//! A primary that forges, alters or replays requests, in the same way at every backup.

use std::collections::VecDeque;

use kestrel_protocol::batch::BatchContent;
use kestrel_protocol::codec;
use kestrel_protocol::envelope::Envelope;
use kestrel_protocol::request::{Action, Request};
use rand::Rng;

use super::fork::Fork;
use super::{ByzantineContext, ByzantineFilter, Outbound};

const OLD_ENVELOPE_COUNT_MAX: usize = 64;

#[derive(Clone, Copy)]
pub(super) enum Forgery {
    /// Adds the victim's next requests, signed with the primary's own key.
    Forge,
    /// Changes the operations under the client's signature.
    Alter,
    /// Adds an envelope that was ordered before.
    Replay,
    /// Fills the batch with copies of its first envelope.
    Pad,
}

pub(super) struct Forger {
    forgery: Forgery,
    fork: Fork,
    old_envelopes: VecDeque<Envelope>,
}

impl Forger {
    pub fn new(forgery: Forgery) -> Self {
        Self {
            forgery,
            fork: Fork::default(),
            old_envelopes: VecDeque::new(),
        }
    }
}

/// Returns the requests of `envelope` with a changed last byte in each operation.
fn alter_requests(envelope: &Envelope, is_renumbered: bool) -> Vec<u8> {
    let mut body = Vec::new();
    for request in envelope.iter_requests() {
        let mut operation = if let Action::Execute(operation) = request.action {
            operation.to_vec()
        } else {
            vec![0]
        };
        operation
            .iter_mut()
            .rev()
            .take(1)
            .for_each(|byte| *byte ^= 1);
        let number = if is_renumbered {
            request.number.next()
        } else {
            request.number
        };
        codec::encode_into(
            &Request {
                number,
                action: Action::Execute(&operation),
                ..request
            },
            &mut body,
        );
    }
    body
}

fn edit_batch(
    forgery: Forgery,
    old: &mut VecDeque<Envelope>,
    context: &mut ByzantineContext,
    content: &mut BatchContent,
) {
    let Some(victim) = content.envelopes.first().cloned() else {
        return;
    };
    let header = *victim.get_header();
    match forgery {
        Forgery::Forge => {
            let body = alter_requests(&victim, true).into();
            content.envelopes.push(Envelope::sign(
                header,
                body,
                &context.cluster,
                &*context.key,
            ));
        }
        Forgery::Alter => {
            content.envelopes[0] = (
                header,
                alter_requests(&victim, false).into(),
                *victim.get_signature(),
            )
                .into();
        }
        Forgery::Pad => {
            let used_bytes: usize = content.envelopes.iter().map(Envelope::get_size).sum();
            let free_bytes = context
                .cluster
                .get_limits()
                .batch_bytes_max
                .saturating_sub(used_bytes);
            content.envelopes.extend(std::iter::repeat_n(
                victim.clone(),
                free_bytes / victim.get_size(),
            ));
        }
        Forgery::Replay => {
            old.push_front(victim);
            old.truncate(OLD_ENVELOPE_COUNT_MAX);
            content
                .envelopes
                .push(old[context.random.gen_range(0..old.len())].clone());
        }
    }
}

impl ByzantineFilter for Forger {
    fn filter_outbound(&mut self, context: &mut ByzantineContext, message: Outbound) {
        let Outbound::Peer(recipient, message) = message else {
            return context.send_message(message);
        };
        let message = self
            .fork
            .rewrite_header(context, message, |context, content| {
                edit_batch(self.forgery, &mut self.old_envelopes, context, content);
            });
        context.send_to_peer(recipient, message);
    }
}
