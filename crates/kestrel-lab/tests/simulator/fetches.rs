//! A fetch that needs many answers keeps its progress (rule O8).

use std::collections::VecDeque;

use kestrel_lab::simulator::{
    CheckResult, Crash, Endpoint, MessageKind, Packet, Payload, Verdict, World,
};
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::message::consensus::Vote;
use kestrel_protocol::message::peer::{PeerMessage, Progress};

use crate::support::*;

/// Batches that the victim lacks. The speculation window holds eight.
const MISSING_BATCH_COUNT: usize = 6;

/// Lets each batch fill a whole answer. Returns whether `packet` is an answer to `victim`.
fn truncate_answer(packet: &mut Packet, victim: usize) -> bool {
    let Payload::Peer(PeerMessage::History(history)) = &mut packet.payload else {
        return false;
    };
    history.batches.truncate(1);
    packet.target == Endpoint::Node(victim)
}

/// A lying primary keeps the commit proof of batches that a restarted backup lacks, and sends it to that backup
/// alone. `lie` may add to it, and runs once per millisecond. The backup must finalize the batches within the view.
fn check_catch_up(lie: impl Fn(&mut World, usize, &mut Progress)) {
    run_configured_scenario(
        |configuration| configuration.timing.progress_timeout = to_duration(3000),
        |world| {
            let (liar, victim) = (world.get_primary(), get_backup(world, 2));
            world.mark_faulty(liar);
            world.crash_node(victim, Crash::Kill)?;
            world.set_interceptor(move |packet| {
                truncate_answer(packet, victim);
                match packet.payload {
                    Payload::Peer(PeerMessage::LocalCommit(_)) => Verdict::Hold,
                    _ => Verdict::Deliver,
                }
            });
            complete_requests(world, MISSING_BATCH_COUNT)?;
            world.run_for(to_duration(20))?;
            let mut proofs = assemble_commit_proofs(world.get_cluster(), world.get_held_packets());
            let proof = proofs.pop().unwrap();
            let proven_sequence = proof.body.0.point.sequence;

            for peer in (0..world.get_node_count()).map(Endpoint::Node) {
                world.get_link_faults(Endpoint::Node(victim), peer).delay = to_duration(3);
            }
            world.start_node(victim)?;
            for _ in 0..600 {
                let mut progress = Progress {
                    commit_proof: Some(proof.clone()),
                    ..Progress::default()
                };
                lie(world, victim, &mut progress);
                world.inject_message(liar, victim, create_startup_answer(progress));
                world.run_for(to_duration(1))?;
            }
            assert_eq!(
                get_running_status(world, victim).final_sequence,
                proven_sequence
            );
            Ok(())
        },
    );
}

#[test]
fn certificate_of_a_batch_that_nobody_holds_does_not_block_other_fetches() {
    check_catch_up(|world, _, progress| {
        let proven = progress.commit_proof.as_ref().unwrap().body.0;
        let erased = Vote::new(proven.view, proven.point.extend(&Digest::default()));
        progress.certificate = Some(forge_quorum(world.get_cluster(), erased));
    });
}

#[test]
fn flood_of_proposals_does_not_discard_fetched_batches() {
    check_catch_up(|world, victim, _| {
        for index in 0..9 * world.get_cluster().get_limits().speculation_window {
            let mut content = create_next_batch(world, world.get_wall_time());
            content.parent.sequence = Sequence((1 << 40) + 4 * index);
            content.timestamp.0 = 0;
            inject_proposal(world, &[victim], content);
        }
    });
}

/// Delivers the latest held answer twice per second, so that the missing batches outlast the longest view timer.
fn run_slow_link(world: &mut World) -> CheckResult {
    for _ in 0..4 * MISSING_BATCH_COUNT {
        world.run_for(to_duration(500))?;
        if let Some(answer) = world.take_held_packets().pop() {
            world.inject_packet(answer);
        }
    }
    Ok(())
}

#[test]
fn view_change_ends_although_a_needed_replica_fetches_the_start_history_over_several_views() {
    run_scenario(|world| {
        let victim = get_backup(world, 2);
        for node in list_last_backups(world) {
            world.crash_node(node, Crash::Kill)?;
        }
        world.set_interceptor(move |packet| {
            if truncate_answer(packet, victim) {
                Verdict::Hold
            } else if packet.target == Endpoint::Node(victim)
                && packet.payload.get_kind() == MessageKind::Proposal
            {
                Verdict::Drop
            } else {
                Verdict::Deliver
            }
        });
        let sequence = get_running_status(world, victim).final_sequence;
        for _ in 0..MISSING_BATCH_COUNT {
            world.submit_request(0);
            world.run_for(to_duration(10))?;
        }
        run_slow_link(world)?;
        let final_sequence = get_running_status(world, victim).final_sequence;
        assert!(final_sequence.0 > sequence.0 + MISSING_BATCH_COUNT as u64);
        Ok(())
    });
}

/// The victim receives everything 2 s late, but still hears its peers' heartbeats. Calls `check` with the number of
/// answers that wait in its links, and the number of its peers.
fn check_waiting_answers(check: impl Fn(usize, usize)) {
    run_scenario(|world| {
        let victim = Endpoint::Node(get_backup(world, 2));
        world.set_interceptor(move |packet| match packet.payload.get_kind() {
            _ if packet.target != victim => Verdict::Deliver,
            MessageKind::Proposal => Verdict::Drop,
            _ => Verdict::Hold,
        });
        complete_requests(world, 1)?;
        let mut link = VecDeque::from(vec![Vec::new(); 200]);
        for _ in 0..390 {
            link.push_back(world.take_held_packets());
            for packet in link.pop_front().unwrap() {
                world.inject_packet(packet);
            }
            world.run_for(to_duration(10))?;
        }
        let packets = link.iter().flatten();
        let answers = packets
            .filter(|packet| matches!(packet.payload, Payload::Peer(PeerMessage::History(_))));
        check(answers.count(), world.get_node_count() - 1);
        Ok(())
    });
}

#[test]
fn peer_is_not_asked_again_while_its_answer_waits_in_a_slow_link() {
    check_waiting_answers(|answer_count, peer_count| {
        assert!((1..=peer_count).contains(&answer_count), "{answer_count}")
    });
}

#[test]
fn slow_link_carries_one_answer_at_a_time() {
    check_waiting_answers(|answer_count, _| assert_eq!(answer_count, 1));
}
