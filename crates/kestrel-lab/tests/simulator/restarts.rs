//! Restarts in and around view changes.

use kestrel_lab::simulator::{Counter, Crash, Endpoint, MessageKind, Payload, Verdict};
use kestrel_node::effect::Suspicion;
use kestrel_protocol::client::Path;
use kestrel_protocol::ids::View;
use kestrel_protocol::message::consensus::{LocalCommit, Statement, ViewChange, Vote};
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::status::ReplicaState;

use crate::support::*;

#[test]
fn requests_completed_on_the_fast_path_survive_a_restart_of_all_replicas() {
    run_scenario(|world| {
        drop_packets(world, |packet| {
            matches!(packet.payload, Payload::Peer(PeerMessage::Vote(_)))
        });
        let request = world.submit_request(0);
        assert_eq!(world.wait_for_completion(request)?.path, Path::Fast);
        assert!(
            !world.get_synced_state(0).report.batch_digests.is_empty(),
            "no certificate covers the request"
        );
        crash_all_nodes(world)
    });
}

#[test]
fn primary_that_starts_together_with_its_backups_is_not_blamed() {
    run_scenario(|world| {
        assert_eq!(
            world.get_count(Counter::Suspected(Suspicion::Unreachable)),
            0
        );
        Ok(())
    });
}

#[test]
fn bare_quorum_with_the_last_primary_finishes_an_interrupted_view_change() {
    run_scenario(|world| {
        complete_requests(world, 3)?;
        let (old_primary, view) = (world.get_primary(), world.get_view().next());
        drop_packets(world, |packet| {
            packet.payload.get_kind() == MessageKind::Vote
        });
        world.crash_node(old_primary, Crash::Kill)?;
        let mut survivors =
            Vec::from_iter((1..world.get_node_count()).map(|distance| get_backup(world, distance)));
        world.wait_until("every survivor has stored its confirm vote", |world| {
            survivors.iter().all(|node| {
                world
                    .get_synced_state(*node)
                    .confirmed
                    .is_some_and(|status| status.view == view)
            })
        })?;
        crash_all_nodes(world)?;
        world.heal_network();
        survivors.truncate(world.get_cluster().get_quorum_size());
        assert!(survivors.contains(&world.get_primary()));
        survivors
            .iter()
            .try_for_each(|node| world.start_node(*node))?;
        complete_requests(world, 3)
    });
}

/// Nobody sends `NewView` again, so the view can become active only from the stored confirm votes.
#[test]
fn restarted_replicas_count_their_own_stored_votes() {
    run_scenario(|world| {
        drop_packets(world, |packet| {
            matches!(
                packet.payload.get_kind(),
                MessageKind::Vote | MessageKind::Reply
            )
        });
        let (view, sequence) = (
            world.get_view(),
            world.get_synced_state(0).tip.sequence.next(),
        );
        world.submit_request(0);
        let nodes = 0..world.get_node_count();
        world.wait_until("all have voted", |world| {
            nodes
                .clone()
                .all(|node| world.get_synced_state(node).tip.sequence == sequence)
        })?;
        crash_all_nodes(world)?;
        drop_packets(world, |packet| {
            packet.payload.get_kind() == MessageKind::Timeout
        });
        (0..world.get_cluster().get_quorum_size()).try_for_each(|node| world.start_node(node))?;
        world.wait_until("the stored votes make the batch final", |world| {
            get_running_status(world, 0).final_sequence == sequence
        })?;
        assert_eq!(world.get_view(), view);
        Ok(())
    });
}

#[test]
fn primary_that_restarts_after_sending_an_unstored_batch_never_proposes_in_that_view() {
    run_scenario(|world| {
        let (primary, view) = (world.get_primary(), world.get_view());
        let image = world.get_disk(primary).copy_image();
        world.set_interceptor(|packet| {
            if packet.payload.get_kind() == MessageKind::Proposal {
                Verdict::Hold
            } else {
                Verdict::Deliver
            }
        });
        let request = world.submit_request(0);
        world.wait_until("the primary sends its order", |world| {
            !world.get_held_packets().is_empty()
        })?;
        // The power loss keeps nothing of the unsynced write, and the backups do not notice the restart.
        world.crash_node(primary, Crash::PowerLoss)?;
        world.get_disk(primary).restore_image(image);
        world.start_node(primary)?;
        drop_packets(world, |packet| {
            packet.payload.get_kind() == MessageKind::Timeout
        });
        world.run_for(to_duration(15))?;
        world
            .take_held_packets()
            .into_iter()
            .take(1)
            .for_each(|packet| world.inject_packet(packet));
        let stored_tip = world.get_synced_state(primary).tip;
        world.submit_request(1);
        world.run_for(to_duration(300))?;
        assert_eq!(
            get_running_status(world, primary).state,
            ReplicaState::ChangingView
        );
        assert_eq!(world.get_synced_state(primary).get_certified().view, view);
        assert_eq!(world.get_view(), view);
        assert_eq!(world.get_synced_state(primary).tip, stored_tip);
        world.heal_network();
        world.wait_for_completion(request).map(|_| ())
    });
}

#[test]
fn replica_that_rejoins_an_idle_cluster_learns_the_view() {
    run_scenario(|world| {
        let node = world.get_primary();
        world.crash_node(node, Crash::PowerLoss)?;
        world.run_for(to_duration(300))?;
        let view = world.get_view();
        assert!(view > world.get_synced_state(node).get_view());
        world.start_node(node)?;
        world.run_for(to_duration(100))?;
        assert!(world.is_active(node));
        assert_eq!(get_running_status(world, node).view, view);
        Ok(())
    });
}

#[test]
fn replica_with_an_empty_disk_rejoins_an_idle_cluster_two_views_later() {
    run_scenario(|world| {
        let (node, view) = (get_backup(world, 3), world.get_view());
        world.wipe_disk(node)?;
        world.start_node(node)?;
        wait_for_catch_up(world, node)?;
        assert!(get_running_status(world, node).view.0 >= view.0 + 2);
        Ok(())
    });
}

#[test]
fn late_new_view_does_not_move_a_replica_back_behind_its_checkpoint() {
    run_scenario(|world| {
        let (old_primary, victim) = (world.get_primary(), get_backup(world, 2));
        // The victim gets the final history and its checkpoints, but no certificate of the new view.
        world.set_interceptor(move |packet| match &mut packet.payload {
            _ if packet.target != Endpoint::Node(victim) => Verdict::Deliver,
            Payload::Peer(PeerMessage::NewView(_)) => Verdict::Hold,
            Payload::Peer(PeerMessage::Vote(_)) | Payload::ToReplica(_) => Verdict::Drop,
            Payload::Peer(PeerMessage::History(history)) => {
                history.progress.certificate = None;
                Verdict::Deliver
            }
            _ => Verdict::Deliver,
        });
        world.crash_node(old_primary, Crash::Kill)?;
        world.start_node(old_primary)?;
        run_load(world, to_duration(300))?;
        let (before, certified) = (
            get_running_status(world, victim),
            *world.get_synced_state(victim).get_certified(),
        );
        assert!(
            !world.is_active(victim) && before.stable_sequence.0 > certified.point.sequence.0 + 8
        );
        let mut late_packets = world.take_held_packets();
        world.inject_packet(late_packets.pop().expect("a new-view message was held"));
        world.run_for(to_duration(10))?;
        assert!(get_running_status(world, victim).executed_sequence >= before.final_sequence);
        assert!(
            world
                .get_synced_state(victim)
                .confirmed
                .is_none_or(|confirmed| confirmed.view <= certified.view)
        );
        assert_eq!(world.get_count(Counter::RolledBack), 0);
        Ok(())
    });
}

/// Peers keep a replica's latest vote without verifying it, and show it in their startup answers.
#[test]
fn repaired_replica_starts_although_its_peers_hold_its_vote_with_a_bad_signature() {
    run_scenario(|world| {
        let node = get_backup(world, 2);
        world.mark_faulty(node);
        world.set_interceptor(move |packet| {
            if let (true, Payload::Peer(PeerMessage::Vote(vote))) =
                (packet.source == Endpoint::Node(node), &mut packet.payload)
            {
                vote.signature.0[0] ^= 1;
            }
            Verdict::Deliver
        });
        complete_requests(world, 3)?;
        world.wipe_disk(node)?;
        world.heal_network();
        world.start_node(node)?;
        wait_for_catch_up(world, node)
    });
}

/// If the peers kept these messages, each startup answer would restart the rejoin.
#[test]
fn repaired_replica_rejoins_although_it_once_signed_messages_of_a_distant_view() {
    run_scenario(|world| {
        let (node, view) = (get_backup(world, 2), View(1000));
        world.mark_faulty(node);
        let report = world.get_synced_state(node).report.clone();
        let statement = Statement {
            view,
            ..report.certificate.body.0
        };
        let messages = [
            PeerMessage::Vote(world.sign_as(node, Vote(statement))),
            PeerMessage::LocalCommit(world.sign_as(node, LocalCommit(statement))),
            PeerMessage::ViewChange(Box::new(world.sign_as(node, ViewChange { view, report }))),
        ];
        for peer in (0..world.get_node_count()).filter(|peer| *peer != node) {
            messages
                .iter()
                .for_each(|message| world.inject_message(node, peer, message.clone()));
        }
        complete_requests(world, 3)?;
        world.wipe_disk(node)?;
        world.start_node(node)?;
        wait_for_catch_up(world, node)
    });
}
