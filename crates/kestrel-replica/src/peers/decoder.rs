//! The decoder thread: decodes the large answers to this replica's fetches.

use std::sync::Arc;
use std::time::Instant;

use kestrel_protocol::batch::{BATCH_OVERHEAD_BYTES, FinalRun};
use kestrel_protocol::cluster::{Cluster, Limits};
use kestrel_protocol::codec::{self, DecodeError};
use kestrel_protocol::message::peer::{HISTORY_BYTES_TARGET, PeerMessage};

use super::PeerLinks;
use crate::node_runner::{ClientWrites, NodeRunner};

pub struct DecoderThread {
    pub links: Arc<PeerLinks>,
    pub node: Arc<NodeRunner>,
    pub cluster: Arc<Cluster>,
    pub start_time: Instant,
}

impl DecoderThread {
    pub fn run(self) {
        while let Some((peer, frame)) = self.links.undecoded_answers.wait_for_item(None) {
            match decode_answer(&frame, self.cluster.get_limits()) {
                Ok(message) => {
                    // The copy shares the batches, so that the unused ones are freed outside the node's lock.
                    let copy = message.clone();
                    self.node.run_node(ClientWrites::Delegated, |access| {
                        access.handle_peer_message(peer, copy, self.start_time.elapsed());
                    });
                }
                Err(error) => self.links.close_link(peer, &error),
            }
            self.links.note_decoded(peer, frame.len());
        }
    }
}

/// Refuses an answer with more batches than a correct one holds, since each costs time under the node's lock.
fn decode_answer(frame: &[u8], limits: &Limits) -> Result<PeerMessage, DecodeError> {
    let message = codec::decode(frame)?;
    let count_batches = |runs: &[Arc<FinalRun>]| {
        runs.iter()
            .map(|run| run.batches.len().max(1))
            .sum::<usize>()
    };
    let batch_count = match &message {
        PeerMessage::History(history) => count_batches(&history.runs) + history.batches.len(),
        PeerMessage::Backfill { runs, .. } => count_batches(runs),
        _ => 0,
    };

    if batch_count
        > 2 * (HISTORY_BYTES_TARGET / BATCH_OVERHEAD_BYTES + limits.speculation_window as usize)
    {
        return Err(DecodeError::Invalid("an answer holds too many batches"));
    }
    Ok(message)
}
