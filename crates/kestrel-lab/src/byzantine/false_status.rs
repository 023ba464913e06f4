//! A replica that misstates everything that it need not prove: heartbeats, startup answers and announced views.

use kestrel_protocol::ids::View;
use kestrel_protocol::message::client::ToClient;
use kestrel_protocol::message::consensus::Rank;
use kestrel_protocol::message::peer::{LatestMessages, PeerMessage, Progress};
use rand::Rng;

use super::{ByzantineContext, ByzantineFilter, Outbound};

pub(super) struct FalseStatus;

fn distort_number(context: &mut ByzantineContext, real: u64) -> u64 {
    [
        real,
        real,
        0,
        real.saturating_add(1),
        real.saturating_add(1000),
        u64::MAX,
    ][context.random.gen_range(0..6)]
}

impl ByzantineFilter for FalseStatus {
    fn filter_outbound(&mut self, context: &mut ByzantineContext, mut message: Outbound) {
        match &mut message {
            Outbound::Peer(_, PeerMessage::Heartbeat(heartbeat)) => {
                let Rank { view, sequence } = &mut heartbeat.certificate_rank;
                let numbers = [
                    &mut heartbeat.view.0,
                    &mut view.0,
                    &mut sequence.0,
                    &mut heartbeat.sent_us,
                    &mut heartbeat.wall_time.0,
                ];
                let sequences = [
                    &mut heartbeat.final_sequence.0,
                    &mut heartbeat.stable_sequence.0,
                ];
                for number in numbers
                    .into_iter()
                    .chain(sequences)
                    .chain(&mut heartbeat.echo_us)
                {
                    *number = distort_number(context, *number);
                }
            }
            Outbound::Peer(_, PeerMessage::StartupAnswer(answer)) => {
                match &mut answer.signed_by_requester.vote {
                    // A vote that the requester never signed must not fence it.
                    Some(vote) if context.random.r#gen() => vote.body.0.view = View(u64::MAX),
                    _ => {
                        (answer.progress, answer.signed_by_requester) =
                            (Progress::default(), LatestMessages::default())
                    }
                }
            }
            Outbound::Client(_, ToClient::View(view)) => {
                *view = View(distort_number(context, view.0))
            }
            _ => {}
        }
        context.send_message(message);
    }
}
