//! A replica makes no run final that it could not send to a peer.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use kestrel_lab::simulator::{Crash, Payload, Verdict, World, create_replica_key};
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind, FinalRun, RUN_BATCH_COUNT_MAX};
use kestrel_protocol::message::consensus::LocalCommit;
use kestrel_protocol::message::peer::{History, PeerMessage};
use kestrel_protocol::signed::{Quorum, Signed};

use crate::support::*;

/// Returns a run after the certified history of `node`. No replica has ordered it, so its finality is a violation.
fn create_oversized_run(world: &World, node: usize) -> FinalRun {
    let mut statement = *world.get_synced_state(node).get_certified();
    let mut batches = Vec::new();
    for _ in 0..=RUN_BATCH_COUNT_MAX {
        let batch = Batch::from(BatchContent {
            parent: statement.point,
            timestamp: world.get_wall_time(),
            kind: BatchKind::PROPOSED,
            envelopes: Vec::new(),
        });
        statement.point = batch.get_point();
        batches.push(Arc::new(batch));
    }
    let body = LocalCommit(statement);
    let cluster = world.get_cluster();
    let signers = cluster
        .iter_replicas()
        .filter(|id| id.to_index() != node)
        .take(cluster.get_quorum_size());
    let commits = signers.map(|id| Signed::sign(body, cluster, id, &create_replica_key(id)));
    let signatures = commits
        .map(|commit| (commit.signer, commit.signature))
        .collect();
    FinalRun {
        batches,
        proof: Quorum { body, signatures },
    }
}

#[test]
fn batches_that_exceed_one_run_wait_for_an_earlier_proof() {
    for is_sent_as_run in [true, false] {
        run_scenario(|world| {
            let node = get_backup(world, 2);
            complete_requests(world, 1)?;
            world.run_for(to_duration(20))?;
            world.crash_node(node, Crash::Kill)?;
            let run = create_oversized_run(world, node);
            let last_sequence = run.get_last_sequence();
            complete_requests(world, 1)?;

            let mut answer = History::default();
            if is_sent_as_run {
                answer.runs.push(Arc::new(run));
            } else {
                answer.progress.commit_proof = Some(run.proof);
                answer.batches = run.batches.into_iter().rev().collect();
            }
            let is_delivered = Rc::new(Cell::new(false));
            let flag = Rc::clone(&is_delivered);
            world.set_interceptor(move |packet| {
                // The true history would contradict the answer's proof.
                if flag.get() {
                    return Verdict::Drop;
                }
                if let Payload::Peer(PeerMessage::History(history)) = &mut packet.payload {
                    flag.set(true);
                    **history = std::mem::take(&mut answer);
                }
                Verdict::Deliver
            });
            world.start_node(node)?;
            world.wait_until("the answer is delivered", |_| is_delivered.get())?;
            world.run_for(to_duration(50))?;
            assert!(world.get_status(node).unwrap().final_sequence < last_sequence);
            world.crash_node(node, Crash::Kill)?;
            world.start_node(node)
        });
    }
}
