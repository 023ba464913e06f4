//! State transfer under faults.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use kestrel_lab::byzantine::Misbehaviour;
use kestrel_lab::simulator::{
    Counter, Crash, Endpoint, MessageKind, Payload, Verdict, Violation, World,
};
use kestrel_node::node::RejectionKind;
use kestrel_protocol::checkpoint::{Manifest, StableCheckpoint};
use kestrel_protocol::message::peer::PeerMessage;

use crate::support::*;

/// Keeps a backup down until its peers no longer hold the runs that it lacks in memory. Returns the node.
pub fn create_lagging_node(world: &mut World) -> Result<usize, Violation> {
    let node = get_backup(world, 2);
    world.crash_node(node, Crash::PowerLoss)?;
    complete_requests(world, 150)?;
    world.run_for(to_duration(20))?;
    Ok(node)
}

#[test]
fn state_transfer_finishes_during_a_view_change() {
    run_scenario(|world| {
        let (node, view) = (create_lagging_node(world)?, world.get_view());
        drop_packets(world, |packet| {
            packet.payload.get_kind() == MessageKind::Chunk
        });
        world.start_node(node)?;
        world.wait_until("the transfer starts", |world| {
            world.get_count(Counter::StateTransferStarted) > 0
        })?;
        // With `f` others down, the view change needs the lagging replica.
        let mut victims = list_last_backups(world);
        victims[0] = world.get_primary();
        victims
            .into_iter()
            .try_for_each(|victim| world.crash_node(victim, Crash::Kill))?;
        let request = world.submit_request(0);
        world.run_for(to_duration(100))?;
        assert!(world.get_completion(request).is_none());
        world.heal_network();
        world.wait_for_completion(request)?;
        assert!(world.get_count(Counter::StateTransferFinished) == 1 && world.get_view() > view);
        Ok(())
    });
}

#[test]
fn state_transfer_survives_peers_that_send_wrong_or_no_chunks() {
    run_scenario(|world| {
        let node = create_lagging_node(world)?;
        list_last_backups(world)
            .into_iter()
            .for_each(|liar| world.make_node_lie(liar, &[Misbehaviour::WrongTransfer]));
        // All correct peers but one answer no chunk request either.
        let (source, liars) = (
            Endpoint::Node(world.get_primary()),
            list_last_backups(world),
        );
        drop_packets(world, move |packet| {
            let is_from_liar = liars
                .iter()
                .any(|liar| packet.source == Endpoint::Node(*liar));
            matches!(packet.payload, Payload::Peer(PeerMessage::Chunk { .. }))
                && packet.source != source
                && !is_from_liar
        });
        world.start_node(node)?;
        wait_for_catch_up(world, node)?;
        assert_eq!(world.get_count(Counter::StateTransferFinished), 1);
        Ok(())
    });
}

/// The liars offer another manifest under the real proof, and they are heard first.
#[test]
fn checkpoint_offers_that_disagree_with_their_proof_are_not_counted() {
    run_scenario(|world| {
        let node = create_lagging_node(world)?;
        let liars = Vec::from_iter(list_last_backups(world).into_iter().map(Endpoint::Node));
        list_last_backups(world)
            .into_iter()
            .for_each(|liar| world.mark_faulty(liar));
        world.set_interceptor(move |packet| match &mut packet.payload {
            Payload::Peer(PeerMessage::CheckpointOffer { .. })
                if !liars.contains(&packet.source) =>
            {
                Verdict::Drop
            }
            Payload::Peer(PeerMessage::CheckpointOffer {
                checkpoint: offer, ..
            }) => {
                Arc::make_mut(offer).manifest.chunk_digests.reverse();
                Verdict::Deliver
            }
            _ => Verdict::Deliver,
        });
        world.start_node(node)?;
        world.run_for(to_duration(500))?;
        assert!(world.get_count(Counter::Rejected(RejectionKind::InvalidSignature)) > 0);
        assert_eq!(world.get_count(Counter::StateTransferStarted), 0);
        Ok(())
    });
}

#[test]
fn state_transfer_that_outlasts_several_checkpoints_ends() {
    run_configured_scenario(
        |configuration| {
            (
                configuration.limits.speculation_window,
                configuration.limits.checkpoint_chunk_bytes,
            ) = (2, 16)
        },
        |world| {
            let node = create_lagging_node(world)?;
            for peer in (0..world.get_node_count()).map(Endpoint::Node) {
                world.get_link_faults(peer, Endpoint::Node(node)).delay = to_duration(30);
            }
            world.set_load(LOAD_INTERVAL);
            world.start_node(node)?;
            world.wait_until("the transfer starts", |world| {
                world.get_count(Counter::StateTransferStarted) > 0
            })?;
            let stable_count = world.get_count(Counter::CheckpointStable);
            world.wait_until("the transfer ends", |world| {
                world.get_count(Counter::StateTransferFinished) > 0
            })?;
            assert!(
                world.get_count(Counter::CheckpointStable)
                    > stable_count + 2 * world.get_node_count() as u64
            );
            wait_for_catch_up(world, node)?;
            assert_eq!(world.get_count(Counter::StateTransferFinished), 1);
            Ok(())
        },
    );
}

#[test]
fn crash_at_every_step_of_installing_a_checkpoint_is_recovered() {
    for success_count in 0..12 {
        run_scenario(|world| {
            let node = create_lagging_node(world)?;
            world.start_node(node)?;
            world.wait_until("the transfer ends", |world| {
                world.get_count(Counter::StateTransferFinished) > 0
            })?;
            world.schedule_crash(node, Crash::PowerLoss, success_count);
            world.set_load(LOAD_INTERVAL);
            world.wait_until("the node loses power", |world| !world.is_running(node))
        });
    }
}

/// The state machine keeps nothing per lagging peer, so what it sends a paused one is what it sends the others.
#[test]
fn replica_paused_for_a_minute_under_load_costs_its_peers_nothing_and_catches_up() {
    run_scenario(|world| {
        let (paused, running) = (get_backup(world, 2), get_backup(world, 1));
        let packet_counts = Rc::new(RefCell::new(vec![0usize; world.get_node_count()]));
        let shared_counts = Rc::clone(&packet_counts);
        world.set_interceptor(move |packet| {
            if let (Endpoint::Node(target), Payload::Peer(_)) = (packet.target, &packet.payload) {
                shared_counts.borrow_mut()[target] += 1;
            }
            Verdict::Deliver
        });
        world.pause_node(paused);
        world.set_load(Some(to_duration(25)));
        world.run_for(to_duration(60_000))?;
        assert!(count_completions(world) > 2500);
        // The paused replica has one more sender than a running one.
        assert!(packet_counts.borrow()[paused] < 2 * packet_counts.borrow()[running]);
        world.resume_node(paused)?;
        wait_for_catch_up(world, paused)?;
        assert!(world.get_count(Counter::StateTransferFinished) > 0);
        Ok(())
    });
}

/// With seven replicas the quorum needs both restarted ones, because the liars send nothing but their offers.
#[test]
fn obsolete_checkpoint_offers_cost_a_restarted_replica_one_retry() {
    run_scenario(|world| {
        let liar = get_backup(world, 1);
        let victims = list_last_backups(world);
        world.make_node_lie(liar, &[Misbehaviour::ObsoleteOffers]);
        for victim in &victims {
            world.crash_node(*victim, Crash::PowerLoss)?;
        }
        complete_requests(world, 300)?;
        world.run_for(to_duration(50))?;

        // The liar is heard first.
        drop_packets(world, move |packet| {
            packet.source != Endpoint::Node(liar)
                && packet.payload.get_kind() == MessageKind::Checkpoint
        });
        world.start_all_nodes()?;
        world.wait_until("each victim transfers an obsolete checkpoint", |world| {
            world.get_count(Counter::StateTransferStarted) >= victims.len() as u64
        })?;
        drop_packets(world, move |packet| {
            let kind = packet.payload.get_kind();
            packet.source == Endpoint::Node(liar)
                && kind != MessageKind::Checkpoint
                && kind != MessageKind::Heartbeat
        });

        let request = world.submit_request(0);
        world.run_for(to_duration(1000))?;
        assert!(world.get_completion(request).is_some());
        assert!(victims.iter().all(|victim| world.is_active(*victim)));
        assert_eq!(
            world.get_count(Counter::StateTransferFinished),
            victims.len() as u64
        );
        assert!(world.get_count(Counter::StateTransferStarted) > victims.len() as u64);
        assert!(world.get_count(Counter::Rejected(RejectionKind::Unsolicited)) > 0);
        Ok(())
    });
}

/// The correct peers have pruned the log after the first checkpoint, and the liar serves one run per fetch.
#[test]
fn liar_that_serves_the_log_slowly_does_not_keep_a_replica_from_a_newer_checkpoint() {
    run_scenario(|world| {
        let node = create_lagging_node(world)?;
        let liar = get_backup(world, 1);
        world.mark_faulty(liar);
        world.set_interceptor(move |packet| match &mut packet.payload {
            Payload::Peer(PeerMessage::History(history))
                if packet.source == Endpoint::Node(liar) =>
            {
                history.runs.truncate(1);
                history.batches.clear();
                Verdict::Deliver
            }
            Payload::Peer(PeerMessage::History(_)) if packet.target == Endpoint::Node(node) => {
                Verdict::Drop
            }
            _ => Verdict::Deliver,
        });

        world.start_node(node)?;
        run_load(world, to_duration(2000))?;
        assert!(world.get_count(Counter::StateTransferFinished) > 1);
        Ok(())
    });
}

#[test]
fn replica_whose_answers_are_late_fetches_less_often() {
    run_scenario(|world| {
        let victim = Endpoint::Node(get_backup(world, 1));
        world.set_interceptor(move |packet| match packet.payload.get_kind() {
            MessageKind::Proposal if packet.target == victim => Verdict::Drop,
            MessageKind::History if packet.target == victim => Verdict::Hold,
            _ => Verdict::Deliver,
        });
        complete_requests(world, 1)?;
        world.run_for(to_duration(1000))?;

        // A constant timeout causes 39 answers with four replicas.
        let answer_count = world.get_held_packets().len();
        assert!((4..=12).contains(&answer_count), "{answer_count}");
        Ok(())
    });
}

#[test]
fn replica_fetches_the_log_if_no_peer_holds_the_checkpoint_that_all_offer() {
    run_scenario(|world| {
        let node = create_lagging_node(world)?;
        world.set_interceptor(|packet| {
            if let Payload::Peer(PeerMessage::Chunk { data, .. }) = &mut packet.payload {
                data.clear();
            }
            Verdict::Deliver
        });
        world.start_node(node)?;
        wait_for_catch_up(world, node)?;
        assert!(world.get_count(Counter::StateTransferStarted) > 0);
        assert_eq!(world.get_count(Counter::StateTransferFinished), 0);
        Ok(())
    });
}

/// The liar alone holds the proofs of two newer checkpoints, and the correct peers have pruned the log before theirs.
#[test]
fn newer_checkpoints_that_nobody_serves_give_way_to_an_older_one() {
    run_scenario(|world| {
        let node = create_lagging_node(world)?;
        let liar = get_backup(world, 1);
        world.mark_faulty(liar);
        let stable_sequence = get_running_status(world, liar).stable_sequence;
        let mut offers = [1, 2].map(|distance| {
            let mut point = world.get_cluster().get_genesis_point();
            point.sequence.0 = stable_sequence.0 + distance;
            let manifest = Manifest::new(point, &[0], 16);
            let proof = forge_quorum(world.get_cluster(), manifest.to_vote());
            Arc::new(StableCheckpoint { manifest, proof })
        });
        let mut has_lied = false;
        world.set_interceptor(move |packet| {
            match &mut packet.payload {
                Payload::Peer(PeerMessage::CheckpointOffer { checkpoint, .. }) => {
                    if packet.source == Endpoint::Node(liar) {
                        offers.reverse();
                        (*checkpoint, has_lied) = (Arc::clone(&offers[0]), true);
                    } else if !has_lied {
                        return Verdict::Drop;
                    }
                }
                Payload::Peer(PeerMessage::History(history))
                    if history
                        .runs
                        .iter()
                        .any(|run| run.get_last_sequence() < stable_sequence) =>
                {
                    history.runs.clear()
                }
                _ => {}
            }
            Verdict::Deliver
        });
        world.start_node(node)?;
        world.run_for(to_duration(3000))?;
        assert!(world.is_active(node));
        assert_eq!(world.get_count(Counter::StateTransferFinished), 1);
        Ok(())
    });
}

/// After its transfer the replica cannot store the log for 2 s, while newer checkpoints become stable.
#[test]
fn replica_that_is_congested_after_a_state_transfer_needs_no_second_one() {
    run_configured_scenario(
        |configuration| configuration.capacity.unsynced_bytes_max = 600,
        |world| {
            let node = create_lagging_node(world)?;
            world.set_load(LOAD_INTERVAL);
            world.start_node(node)?;
            world.wait_until("the transfer ends", |world| {
                world.get_count(Counter::StateTransferFinished) > 0
            })?;
            world.set_extra_sync_delay(node, to_duration(2000));
            world.run_for(to_duration(1000))?;
            world.set_extra_sync_delay(node, to_duration(0));
            world.set_load(None);
            wait_for_catch_up(world, node)?;
            assert_eq!(world.get_count(Counter::StateTransferFinished), 1);
            Ok(())
        },
    );
}

/// On a slow link, everything that a peer sends waits behind its chunk.
#[test]
fn chunk_that_is_on_its_way_is_not_requested_again() {
    run_scenario(|world| {
        let node = create_lagging_node(world)?;
        let mut busy_sources = Vec::new();
        world.set_interceptor(move |packet| {
            if matches!(packet.payload, Payload::Peer(PeerMessage::Chunk { .. })) {
                busy_sources.push(packet.source);
            }
            if packet.target == Endpoint::Node(node) && busy_sources.contains(&packet.source) {
                Verdict::Hold
            } else {
                Verdict::Deliver
            }
        });
        world.start_node(node)?;
        world.run_for(to_duration(3000))?;
        let packets = world.get_held_packets().iter();
        let chunks = packets
            .filter(|packet| matches!(packet.payload, Payload::Peer(PeerMessage::Chunk { .. })));
        assert_eq!(chunks.count(), world.get_node_count() - 1);
        Ok(())
    });
}
