//! Changes of members (rules M1 to M6).

use std::time::Duration;

use kestrel_lab::byzantine::Misbehaviour;
use kestrel_lab::simulator::command::choose_replica_count;
use kestrel_lab::simulator::{
    CheckResult, Configuration, Counter, Coverage, Crash, Endpoint, Packet, Payload, Verdict,
    Violation, World, create_replica_key, run_seed,
};
use kestrel_node::node::RejectionKind;
use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::checkpoint::CheckpointVote;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::{ReplicaId, Sequence, View};
use kestrel_protocol::message::consensus::{LocalCommit, Statement};
use kestrel_protocol::message::peer::{PeerMessage, Progress, StartupAnswer};
use kestrel_protocol::signed::{Quorum, Signable, Signed};
use kestrel_protocol::status::ReplicaState;

use crate::support::*;

const SEED_COUNT: u64 = 60;
/// The longest time that a request may take during a change.
const GAP_MAX: Duration = to_duration(250);

fn replace_replicas(replica_ids: &[u16]) -> impl Fn(&mut Configuration) {
    move |configuration| {
        configuration.replacements = replica_ids.iter().copied().map(ReplicaId).collect()
    }
}

fn replace_every_replica(configuration: &mut Configuration) {
    configuration.replacements =
        Vec::from_iter((0..configuration.replica_count as u16).map(ReplicaId));
}

fn wait_for_member(world: &mut World, number: u64) -> CheckResult {
    let node = world.get_joining_node(number);
    world.wait_until("the new member is active", |world| world.is_active(node))
}

fn replace_members(world: &mut World, numbers: std::ops::RangeInclusive<u64>) -> CheckResult {
    numbers.into_iter().try_for_each(|number| {
        world.approve_replacement();
        wait_for_member(world, number)
    })
}

fn is_configuration_vote(packet: &Packet) -> bool {
    matches!(
        packet.payload,
        Payload::Peer(PeerMessage::ConfigurationVote(_))
    )
}

/// Makes the approval final at every replica, and keeps all of them in configuration 0.
fn approve_without_handover(world: &mut World) -> CheckResult {
    drop_packets(world, is_configuration_vote);
    world.approve_replacement();
    world.run_for(to_duration(100))?;
    assert_eq!(world.get_view().get_configuration_number(), 0);
    Ok(())
}

/// Signs `body` with the keys of a quorum of configuration 0.
fn forge_quorum<T: Signable + Copy>(cluster: &Cluster, body: T) -> Quorum<T> {
    let sign = |id| {
        (
            id,
            Signed::sign(body, cluster, id, &create_replica_key(id)).signature,
        )
    };
    let signers = cluster.iter_replicas().take(cluster.get_quorum_size());
    Quorum {
        body,
        signatures: signers.map(sign).collect(),
    }
}

#[test]
fn requests_keep_completing_while_a_member_is_replaced() {
    // The replica ids include the current primary's, and that of the primary of the new configuration's first view.
    for replica_id in 0..4 {
        run_configured_scenario(replace_replicas(&[replica_id]), |world| {
            assert!(world.get_primary() < 4);
            world.approve_replacement();
            while !world.is_active(world.get_joining_node(1)) {
                let start_time = world.get_time();
                complete_requests(world, 1)?;
                assert!(world.get_time() - start_time < GAP_MAX);
            }
            assert!(!world.is_running(replica_id.into()));
            assert_eq!(world.get_known_configuration(Endpoint::Client(0)), 1);
            Ok(())
        });
    }
}

#[test]
fn cluster_survives_f_further_failures_after_it_has_evicted_a_liar() {
    run_configured_scenario(replace_replicas(&[0]), |world| {
        world.make_node_lie(0, &[Misbehaviour::Equivocation, Misbehaviour::WrongResults]);
        world.set_load(LOAD_INTERVAL);
        replace_members(world, 1..=1)?;
        assert!(world.is_running(0), "the liar ignores its eviction");

        for node in 1..=world.get_cluster().get_fault_limit() {
            world.crash_node(node, Crash::PowerLoss)?;
        }
        complete_requests(world, 10)
    });
}

#[test]
fn request_that_completes_on_the_fast_path_after_the_approval_survives_the_change() {
    run_configured_scenario(replace_replicas(&[2]), |world| {
        approve_without_handover(world)?;
        drop_packets(world, |packet| {
            is_configuration_vote(packet) || is_vote(packet)
        });
        complete_requests(world, 1)?;
        let state = world.get_synced_state(0);
        assert!(state.tip.sequence > state.get_certified().point.sequence);

        crash_all_nodes(world)?;
        world.heal_network();
        world.start_all_nodes()?;
        wait_for_member(world, 1)
    });
}

#[test]
fn replica_and_client_that_missed_the_replacement_of_all_others_catch_up() {
    let replace_others = |configuration: &mut Configuration| {
        replace_every_replica(configuration);
        configuration.replacements.remove(0);
    };
    for replica_count in [7, 10] {
        let mut configuration = Configuration::new(replica_count);
        replace_others(&mut configuration);
        let mut world = World::start(configuration).unwrap();
        world.crash_node(0, Crash::PowerLoss).unwrap();
        world.partition_network(&[Endpoint::Client(0)]);
        replace_members(&mut world, 1..=replica_count as u64 - 1).unwrap();
        assert_eq!(world.get_known_configuration(Endpoint::Client(0)), 0);
        world.heal_and_check().unwrap();
        assert!(world.is_active(0));
    }
}

#[test]
fn replica_that_lost_its_disk_stays_fenced_until_the_approved_configuration_starts() {
    let mut configuration = Configuration::new(7);
    configuration.replacements = vec![ReplicaId(6)];
    let mut world = World::start(configuration).unwrap();
    approve_without_handover(&mut world).unwrap();
    let lost_view = world.get_view();
    world.wipe_disk(3).unwrap();
    world.start_node(3).unwrap();

    world.run_for(to_duration(20_000)).unwrap();
    let status = get_running_status(&world, 3);
    assert!(status.view.0 >= lost_view.0 + 2);
    assert_eq!(status.state, ReplicaState::Fenced);
    world.heal_and_check().unwrap();
    assert_eq!(get_running_status(&world, 3).configuration_number, 1);
}

#[test]
fn new_key_on_an_old_disk_of_its_replica_id_is_fenced() {
    run_configured_scenario(replace_replicas(&[2]), |world| {
        let image = world.get_disk(2).copy_image();
        world
            .get_disk(world.get_joining_node(1))
            .restore_image(image);
        complete_requests(world, 5)?;
        replace_members(world, 1..=1)?;
        assert_eq!(world.get_count(Counter::Rejoined), 1);
        Ok(())
    });
}

/// Returns the nodes of two new members: a faulty one and a correct one.
fn evict_initial_members(world: &mut World) -> Result<(usize, usize), Violation> {
    let replica_count = world.get_cluster().get_replica_count() as u64;
    replace_members(world, 1..=replica_count)?;
    let liar = world.get_joining_node(1);
    let victim = world.get_joining_node(2);
    world.mark_faulty(liar);
    Ok((liar, victim))
}

#[test]
fn commit_proof_of_evicted_keys_does_not_keep_a_restarted_replica_from_voting() {
    run_configured_scenario(replace_every_replica, |world| {
        let (liar, victim) = evict_initial_members(world)?;

        let statement = Statement {
            view: View(1),
            point: HistoryPoint {
                sequence: Sequence(1 << 40),
                digest: Digest::default(),
            },
            results_digest: Digest::default(),
        };
        let proof = forge_quorum(world.get_cluster(), LocalCommit(statement));
        assert!(proof.is_valid(world.get_cluster()));
        world.set_interceptor(move |packet| {
            if let Payload::Peer(PeerMessage::StartupAnswer(answer)) = &mut packet.payload
                && packet.source == Endpoint::Node(liar)
            {
                answer.progress.commit_proof = Some(proof.clone());
            }
            Verdict::Deliver
        });
        world.crash_node(victim, Crash::Kill)?;
        world.start_node(victim)?;
        wait_for_member(world, 2)
    });
}

#[test]
fn checkpoint_proof_of_evicted_keys_stops_no_replica() {
    run_configured_scenario(replace_every_replica, |world| {
        let (liar, victim) = evict_initial_members(world)?;

        let is_checkpoint_vote = |packet: &Packet| {
            matches!(
                packet.payload,
                Payload::Peer(PeerMessage::CheckpointVote(_))
            )
        };
        world.set_interceptor(move |packet| {
            if is_checkpoint_vote(packet) {
                Verdict::Hold
            } else {
                Verdict::Deliver
            }
        });
        world.set_load(LOAD_INTERVAL);
        let is_from_victim = |packet: &&Packet| packet.source == Endpoint::Node(victim);
        world.wait_until("the victim stores a checkpoint", |world| {
            world
                .get_held_packets()
                .iter()
                .any(|packet| is_from_victim(&packet))
        })?;
        world.set_load(None);

        let packets = world.take_held_packets();
        let Payload::Peer(PeerMessage::CheckpointVote(vote)) =
            packets.iter().find(is_from_victim).unwrap().payload
        else {
            unreachable!("only checkpoint votes are held");
        };
        let forged_vote = CheckpointVote {
            manifest_digest: Digest::default(),
            ..vote.body
        };
        let answer = StartupAnswer {
            nonce: 0,
            is_fenced: false,
            progress: Progress {
                checkpoint_proof: Some(forge_quorum(world.get_cluster(), forged_vote)),
                ..Progress::default()
            },
            signed_by_requester: Default::default(),
        };
        let rejection = Counter::Rejected(RejectionKind::InvalidSignature);
        let rejection_count = world.get_count(rejection);
        world.inject_message(liar, victim, PeerMessage::StartupAnswer(Box::new(answer)));
        world.run_for(to_duration(5))?;
        assert_eq!(
            world.get_count(rejection),
            rejection_count,
            "the proof is a quorum of configuration 0"
        );
        Ok(())
    });
}

#[test]
fn fixed_seeds_with_replacements_pass() {
    let mut coverage = Coverage::default();
    for seed in 0..SEED_COUNT {
        let report = run_seed(seed, choose_replica_count(seed), |configuration| {
            configuration.draws_replacements = true;
        });
        if let Err(violation) = report.result {
            panic!("kestrel-lab simulate --replace-members --seed {seed}: {violation}");
        }
        coverage.add_run(&report.coverage);
    }

    for counter in [
        Counter::EnteredConfiguration,
        Counter::Evicted,
        Counter::Rejoined,
    ] {
        assert!(coverage.get_count(counter) > SEED_COUNT / 2, "{counter:?}");
    }
    assert!(coverage.get_count(Counter::Twins) > 0);
}

#[test]
fn startup_answer_of_an_evicted_key_does_not_count_toward_a_rejoin() -> CheckResult {
    let mut configuration = Configuration::new(7);
    configuration.replacements = vec![ReplicaId(6)];
    let world = &mut World::start(configuration)?;
    let silent_peers = [5, world.get_joining_node(1)].map(Endpoint::Node);
    let is_withheld_answer = move |packet: &Packet| {
        matches!(packet.payload, Payload::Peer(PeerMessage::StartupAnswer(_)))
            && silent_peers.contains(&packet.source)
            && packet.target == Endpoint::Node(3)
    };
    approve_without_handover(world)?;
    drop_packets(world, move |packet| {
        is_configuration_vote(packet) || is_withheld_answer(packet)
    });
    world.wipe_disk(3)?;
    world.start_node(3)?;
    world.run_for(to_duration(2000))?;

    drop_packets(world, is_withheld_answer);
    wait_for_member(world, 1)?;
    world.run_for(to_duration(2000))?;
    assert_eq!(get_running_status(world, 3).state, ReplicaState::Fenced);
    world.heal_and_check()
}

#[test]
#[should_panic(expected = "known issue: the change of a member has stalled the cluster")]
fn known_issue_change_of_a_member_beside_fenced_replicas_stalls_the_cluster() {
    let mut configuration = Configuration::new(7);
    configuration.replacements = vec![ReplicaId(6)];
    let world = &mut World::start(configuration).unwrap();
    approve_without_handover(world).unwrap();
    for node in [4, 5] {
        world.wipe_disk(node).unwrap();
        world.start_node(node).unwrap();
    }
    complete_requests(world, 1).unwrap();

    world.heal_network();
    world.run_for(to_duration(1000)).unwrap();
    let request = world.submit_request(0);
    world.run_for(to_duration(5000)).unwrap();
    assert!(
        world.get_completion(request).is_some(),
        "known issue: the change of a member has stalled the cluster"
    );
}
