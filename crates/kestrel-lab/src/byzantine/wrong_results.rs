//! A replica that signs wrong results and wrong checkpoints, and sends wrong replies.

use kestrel_protocol::checkpoint::CheckpointVote;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::message::client::{Reply, ReplyBody, ToClient};
use kestrel_protocol::message::consensus::{LocalCommit, Rank, Statement, Vote};
use kestrel_protocol::message::peer::PeerMessage;
use rand::Rng;

use super::{ByzantineContext, ByzantineFilter, Outbound};

/// All such liars agree on the wrong values.
const WRONG_DIGEST: Digest = Digest([0xee; 32]);

pub(super) struct ResultCorrupter;

fn corrupt_statement(statement: Statement) -> Statement {
    Statement {
        results_digest: WRONG_DIGEST,
        ..statement
    }
}

impl ByzantineFilter for ResultCorrupter {
    fn filter_outbound(&mut self, context: &mut ByzantineContext, mut message: Outbound) {
        match &mut message {
            Outbound::Client(_, ToClient::Reply(reply)) => {
                let mut bytes = reply.body.0.to_vec();
                bytes.iter_mut().rev().take(1).for_each(|byte| *byte ^= 1);
                let mut header = reply.header;
                if context.random.r#gen() {
                    header.point.digest = WRONG_DIGEST;
                }
                *reply = Reply::new(header, ReplyBody(bytes.into()));
            }
            Outbound::Client(_, ToClient::LocalCommit(rank)) => {
                *rank = Rank {
                    sequence: Sequence(u64::MAX),
                    ..*rank
                }
            }
            Outbound::Peer(_, PeerMessage::Vote(vote)) => {
                *vote = context.sign(Vote(corrupt_statement(vote.body.0)))
            }
            Outbound::Peer(_, PeerMessage::LocalCommit(local_commit)) => {
                *local_commit = context.sign(LocalCommit(corrupt_statement(local_commit.body.0)));
            }
            Outbound::Peer(_, PeerMessage::CheckpointVote(vote)) => {
                *vote = context.sign(CheckpointVote {
                    manifest_digest: WRONG_DIGEST,
                    ..vote.body
                });
            }
            _ => {}
        }
        context.send_message(message);
    }
}
