//! A replica that answers fetches, chunk requests and backfill requests with wrong data or not at all.

use std::sync::Arc;

use kestrel_protocol::batch::{Batch, BatchContent, FinalRun};
use kestrel_protocol::message::peer::PeerMessage;
use rand::Rng;

use super::{ByzantineContext, ByzantineFilter, Outbound};

pub(super) struct TransferCorrupter;

fn corrupt_batch(batch: &mut Arc<Batch>) {
    *batch = Arc::new(
        BatchContent {
            timestamp: batch.timestamp.next(),
            ..BatchContent::clone(batch)
        }
        .into(),
    );
}

fn corrupt_runs(context: &mut ByzantineContext, runs: &mut [Arc<FinalRun>]) {
    let Some(run) = runs.last_mut().map(Arc::make_mut) else {
        return;
    };
    match context.random.gen_range(0..5) {
        0 => run.batches.iter_mut().take(1).for_each(corrupt_batch),
        // The run is still one chain, and only the signatures of the proof are wrong.
        1 => {
            run.batches.iter_mut().rev().take(1).for_each(corrupt_batch);
            run.proof.body.0.point = run
                .batches
                .last()
                .map_or(run.proof.body.0.point, |last| last.get_point());
        }
        2 => drop(run.batches.drain(..run.batches.len().min(1))),
        3 => run.proof.signatures.truncate(1),
        _ => runs.reverse(),
    }
}

impl ByzantineFilter for TransferCorrupter {
    fn filter_outbound(&mut self, context: &mut ByzantineContext, message: Outbound) {
        let Outbound::Peer(recipient, mut message) = message else {
            return context.send_message(message);
        };
        match &mut message {
            PeerMessage::Chunk { .. } | PeerMessage::History(_)
                if context.random.gen_ratio(1, 3) =>
            {
                return;
            }
            PeerMessage::Chunk { data, .. } => {
                let length = [0, data.len(), data.len() + 1][context.random.gen_range(0..3)];
                *data = vec![0xee; length].into();
            }
            PeerMessage::CheckpointOffer {
                checkpoint: offer, ..
            } => {
                let manifest = &mut Arc::make_mut(offer).manifest;
                if context.random.r#gen() {
                    manifest.snapshot_bytes = u64::MAX;
                } else {
                    manifest.chunk_digests.fill(context.generate_digest());
                }
            }
            PeerMessage::History(history) => {
                history.batches.iter_mut().for_each(corrupt_batch);
                corrupt_runs(context, &mut history.runs);
            }
            PeerMessage::Backfill { runs, .. } => corrupt_runs(context, runs),
            _ => {}
        }
        context.send_to_peer(recipient, message);
    }
}
