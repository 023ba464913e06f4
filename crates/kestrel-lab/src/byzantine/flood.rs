//! A replica that follows each heartbeat with a burst of requests and of valid, useless statements.

use std::time::Duration;

use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::checkpoint::CheckpointVote;
use kestrel_protocol::ids::{Sequence, View};
use kestrel_protocol::message::consensus::{LocalCommit, ProposalHeader, Statement, Timeout, Vote};
use kestrel_protocol::message::peer::PeerMessage;
use rand::Rng;

use super::{ByzantineContext, ByzantineFilter, Inbound, Outbound, match_heartbeat};

/// A burst is charged about 38 ms on average, nearly twice the budget of one heartbeat interval.
const BURST_MESSAGE_COUNT: usize = 32;
const QUERY_NONCE: u64 = 0;

pub(super) struct Flooder;

fn generate_message(context: &mut ByzantineContext, view: View) -> PeerMessage {
    let sequence = Sequence(u64::MAX >> [0, 1, 32, 56, 58, 60, 63][context.random.gen_range(0..7)]);
    let point = HistoryPoint {
        sequence,
        digest: context.generate_digest(),
    };
    let statement = Statement {
        view,
        point,
        results_digest: point.digest,
    };
    match context.random.gen_range(0..10) {
        0 => PeerMessage::Vote(context.sign(Vote(statement))),
        1 => PeerMessage::LocalCommit(context.sign(LocalCommit(statement))),
        2 => PeerMessage::ProposalHeader(context.sign(ProposalHeader {
            view,
            parent: point,
            batch_digest: point.digest,
        })),
        3 => PeerMessage::Timeout {
            timeout: context.sign(Timeout(view)),
            previous: None,
        },
        4 => PeerMessage::CheckpointVote(context.sign(CheckpointVote {
            point,
            manifest_digest: point.digest,
        })),
        5 => PeerMessage::Fetch {
            final_sequence: sequence,
            target: Some(point),
            prefers_log: false,
        },
        6 => PeerMessage::Fetch {
            final_sequence: Sequence(0),
            target: None,
            prefers_log: context.random.r#gen(),
        },
        7 => PeerMessage::ChunkRequest {
            sequence,
            index: sequence.0 as u32,
        },
        8 => PeerMessage::BackfillRequest {
            first_sequence: sequence,
        },
        _ => PeerMessage::StartupQuery { nonce: QUERY_NONCE },
    }
}

impl ByzantineFilter for Flooder {
    /// Drops the answers to its own startup queries. They show its useless votes, which would fence its replica.
    fn filter_inbound(
        &mut self,
        _: &mut ByzantineContext,
        message: Inbound<'_>,
    ) -> Option<Duration> {
        let is_own_answer = matches!(message, Inbound::Peer(_, PeerMessage::StartupAnswer(it)) if it.nonce == QUERY_NONCE);
        (!is_own_answer).then_some(Duration::ZERO)
    }

    fn filter_outbound(&mut self, context: &mut ByzantineContext, message: Outbound) {
        let heartbeat = match_heartbeat(&message);
        context.send_message(message);
        if let Some((recipient, view)) = heartbeat {
            for _ in 0..BURST_MESSAGE_COUNT {
                let message = generate_message(context, view);
                context.send_to_peer(recipient, message);
            }
        }
    }
}
