//! A replica without a final history of its own must not take one from evicted keys (rule M5).

use std::sync::Arc;

use kestrel_lab::simulator::{
    CheckResult, Configuration, Counter, Endpoint, Payload, Verdict, World, create_replica_key,
};
use kestrel_node::node::RejectionKind;
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind, FinalRun};
use kestrel_protocol::checkpoint::{Manifest, StableCheckpoint};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::{ReplicaId, Sequence, Timestamp, View};
use kestrel_protocol::message::consensus::{LocalCommit, Vote};
use kestrel_protocol::message::peer::{History, PeerMessage};
use kestrel_protocol::signed::{Quorum, Signable, Signed};

const REPLICA_COUNT: usize = 4;

fn forge_quorum<T: Signable + Copy>(cluster: &Cluster, body: T) -> Quorum<T> {
    let sign = |id| {
        (
            id,
            Signed::sign(body, cluster, id, &create_replica_key(id)).signature,
        )
    };
    let signatures = (0..3).map(ReplicaId).map(sign).collect();
    Quorum { body, signatures }
}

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

#[test]
fn new_member_refuses_a_history_of_evicted_keys() {
    join_after_forged_answer(|cluster| {
        let batch = Arc::new(Batch::from(BatchContent {
            parent: cluster.get_genesis_point(),
            timestamp: Timestamp(1),
            kind: BatchKind::PROPOSED,
            envelopes: Vec::new(),
        }));
        let run = FinalRun {
            proof: forge_quorum(
                cluster,
                LocalCommit(Vote::new(View(0), batch.get_point()).0),
            ),
            batches: vec![batch],
        };
        PeerMessage::History(Box::new(History {
            runs: vec![Arc::new(run)],
            ..History::default()
        }))
    })
    .unwrap();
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
