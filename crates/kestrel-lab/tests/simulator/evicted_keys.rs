//! A replica without a final history of its own must not take one from evicted keys (rule M5).

use std::sync::Arc;

use kestrel_lab::simulator::{
    CheckResult, Configuration, Counter, Endpoint, Payload, Verdict, World,
};
use kestrel_node::node::RejectionKind;
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind, FinalRun};
use kestrel_protocol::checkpoint::{Manifest, StableCheckpoint};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{ReplicaId, Sequence, Timestamp, View};
use kestrel_protocol::message::consensus::{LocalCommit, Vote};
use kestrel_protocol::message::peer::{History, PeerMessage};

use crate::support::*;

const REPLICA_COUNT: usize = 4;

/// Replaces every member. The last one's fetches get the result of `forge_answer`, until it has refused that.
fn join_after_forged_answer(forge_answer: fn(&Cluster) -> PeerMessage) -> CheckResult {
    let mut configuration = Configuration::new(REPLICA_COUNT);
    configuration.replacements = (0..REPLICA_COUNT as u16).map(ReplicaId).collect();
    let mut world = World::start(configuration)?;
    let victim = world.get_joining_node(REPLICA_COUNT as u64);
    let answer = forge_answer(world.get_cluster());
    world.set_interceptor(move |packet| {
        if let Payload::Peer(
            message @ (PeerMessage::History(_) | PeerMessage::CheckpointOffer { .. }),
        ) = &mut packet.payload
            && packet.target == Endpoint::Node(victim)
        {
            *message = answer.clone();
        }
        Verdict::Deliver
    });

    for number in 1..=REPLICA_COUNT as u64 {
        world.approve_replacement();
        let node = world.get_joining_node(number);
        if node == victim {
            let rejection = Counter::Rejected(RejectionKind::InvalidSignature);
            assert_eq!(world.get_count(rejection), 0);
            world.wait_until("the answer is refused", |world| {
                world.get_count(rejection) > 0
            })?;
            world.set_interceptor(|_| Verdict::Deliver);
        }
        world.wait_until("the new member is active", |world| world.is_active(node))?;
    }
    world.check_history()
}

/// Returns a first batch that is not the cluster's.
fn forge_run(cluster: &Cluster) -> FinalRun {
    let batch = Arc::new(Batch::from(BatchContent {
        parent: cluster.get_genesis_point(),
        timestamp: Timestamp(1),
        kind: BatchKind::PROPOSED,
        envelopes: Vec::new(),
    }));
    FinalRun {
        proof: forge_quorum(
            cluster,
            LocalCommit(Vote::new(View(0), batch.get_point()).0),
        ),
        batches: vec![batch],
    }
}

#[test]
fn new_member_refuses_a_history_of_evicted_keys() {
    join_after_forged_answer(|cluster| {
        PeerMessage::History(Box::new(History {
            runs: vec![Arc::new(forge_run(cluster))],
            ..History::default()
        }))
    })
    .unwrap();
}

/// Of the three signers one is evicted, one lies, and one stands for a correct replica's abandoned local commit.
#[test]
fn new_member_does_not_finalize_one_peers_history_whose_proof_needs_an_evicted_key() -> CheckResult
{
    for is_sent_as_run in [true, false] {
        let mut configuration = Configuration::new(REPLICA_COUNT);
        configuration.replacements = vec![ReplicaId(0)];
        configuration.limits.checkpoint_log_bytes = 1 << 30;
        let mut world = World::start(configuration)?;
        let (liar, victim) = (1, world.get_joining_node(1));
        let run = forge_run(world.get_cluster());
        let mut forged = History::default();
        if is_sent_as_run {
            forged.runs.push(Arc::new(run));
        } else {
            (forged.progress.commit_proof, forged.batches) = (Some(run.proof), run.batches);
        }

        // The liar is heard first, and no other peer has shown a proof.
        world.set_interceptor(move |packet| {
            match &mut packet.payload {
                _ if packet.target != Endpoint::Node(victim) => {}
                Payload::Peer(PeerMessage::StartupAnswer(answer)) => {
                    answer.progress.commit_proof = None
                }
                Payload::Peer(
                    message @ (PeerMessage::History(_) | PeerMessage::CheckpointOffer { .. }),
                ) => {
                    if packet.source != Endpoint::Node(liar) {
                        return Verdict::Drop;
                    }
                    *message = PeerMessage::History(Box::new(forged.clone()));
                }
                _ => {}
            }
            Verdict::Deliver
        });
        world.approve_replacement();
        world.run_for(to_duration(2000))?;
        assert_eq!(
            get_running_status(&world, victim).final_sequence,
            Sequence(0)
        );

        world.heal_and_check()?;
        assert_eq!(world.get_count(Counter::StateTransferStarted), 0);
        world.check_archive(victim)?;
    }
    Ok(())
}

#[test]
fn new_member_refuses_a_checkpoint_of_evicted_keys() {
    join_after_forged_answer(|cluster| {
        let mut point = cluster.get_genesis_point();
        point.sequence = Sequence(1 << 40);
        let manifest = Manifest::new(point, &[0], 16);
        let proof = forge_quorum(cluster, manifest.to_vote());
        PeerMessage::CheckpointOffer {
            checkpoint: Arc::new(StableCheckpoint { manifest, proof }),
            progress: Box::default(),
        }
    })
    .unwrap();
}
