//! Votes leave before their sync, so a power loss can erase votes that others hold.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lab::simulator::{
    Counter, Crash, Endpoint, MessageKind, Packet, Payload, Verdict, Violation, World,
};
use kestrel_protocol::client::Path;
use kestrel_protocol::message::consensus::{Certificate, Report, ViewChange, Vote};
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::status::ReplicaState;

use crate::support::*;

/// Longer than any of these scenarios waits.
const HUNG_SYNC_DELAY: Duration = to_duration(900);

/// The primary lies, and the view does not end. Every backup votes for one batch, and loses it with its power. Returns
/// the batch's certificate, which only the primary holds.
fn erase_certified_batch(world: &mut World) -> Result<Certificate, Violation> {
    let primary = world.get_primary();
    let backups = list_backups(world);
    world.mark_faulty(primary);
    world.set_interceptor(|packet| match packet.payload.get_kind() {
        MessageKind::Vote => Verdict::Hold,
        MessageKind::Timeout | MessageKind::Proposal => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    let images = Vec::from_iter(
        backups
            .iter()
            .map(|node| world.get_disk(*node).copy_image()),
    );
    for node in &backups {
        world.set_extra_sync_delay(*node, HUNG_SYNC_DELAY);
    }

    let point = inject_proposal(
        world,
        &backups,
        create_next_batch(world, world.get_wall_time()),
    );
    world.run_for(to_duration(5))?;
    let body = Vote::new(world.get_view(), point);
    let mut signatures = BTreeMap::new();
    for packet in world.take_held_packets() {
        if let Payload::Peer(PeerMessage::Vote(vote)) = packet.payload
            && vote.body == body
        {
            signatures.insert(vote.signer, vote.signature);
            // The primary's replica shows these votes in its startup answers.
            world.inject_packet(Packet {
                target: Endpoint::Node(primary),
                ..packet
            });
        }
    }
    world.run_for(to_duration(1))?;

    for (node, image) in backups.iter().zip(images) {
        world.crash_node(*node, Crash::PowerLoss)?;
        world.get_disk(*node).restore_image(image);
        world.set_extra_sync_delay(*node, Duration::ZERO);
    }
    world.start_all_nodes()?;
    world.wait_until("every backup has started", |world| {
        backups
            .iter()
            .all(|node| get_running_status(world, *node).state != ReplicaState::Starting)
    })?;

    let quorum_size = world.get_cluster().get_quorum_size();
    let certificate = Certificate {
        body,
        signatures: signatures.into_iter().take(quorum_size).collect(),
    };
    assert!(certificate.is_valid(world.get_cluster()));
    Ok(certificate)
}

#[test]
fn forgotten_vote_fences_nobody_and_is_not_contradicted_in_the_start_view() {
    run_scenario(|world| {
        let certificate = erase_certified_batch(world)?;
        assert_eq!(world.get_count(Counter::Fenced), 0);
        assert_eq!(world.get_view(), certificate.body.0.view);

        let content = create_next_batch(world, world.get_wall_time());
        let parent = content.parent;
        let backups = list_backups(world);
        let second_point = inject_proposal(world, &backups, content);
        assert_eq!(second_point.sequence, certificate.body.0.point.sequence);
        world.run_for(to_duration(20))?;
        for node in backups {
            assert_eq!(world.get_synced_state(node).tip, parent);
        }
        Ok(())
    });
}

#[test]
fn report_with_a_certificate_of_erased_batches_does_not_stall_the_next_view() {
    run_scenario(|world| {
        let certificate = erase_certified_batch(world)?;
        let liar = world.get_primary();
        let primary = get_backup(world, 1);
        let view = world.get_view().next();
        let last_reporters =
            Vec::from_iter(list_last_backups(world).into_iter().map(Endpoint::Node));
        world.set_interceptor(move |packet| match packet.payload.get_kind() {
            MessageKind::ViewChange if packet.source == Endpoint::Node(liar) => Verdict::Drop,
            MessageKind::ViewChange if last_reporters.contains(&packet.source) => Verdict::Hold,
            _ => Verdict::Deliver,
        });
        world.wait_until("the next view begins", |world| {
            world.get_synced_state(primary).get_view() == view
        })?;

        // The liar's report is the one that completes a quorum.
        let report = Report {
            certificate,
            batch_digests: Vec::new(),
        };
        let view_change = Box::new(world.sign_as(liar, ViewChange { view, report }));
        world.inject_message(liar, primary, PeerMessage::ViewChange(view_change));
        world.run_for(to_duration(10))?;
        assert!(!world.is_active(primary));

        for packet in world.take_held_packets() {
            world.inject_packet(packet);
        }
        complete_requests(world, 1)?;
        assert_eq!(world.get_view(), view);
        Ok(())
    });
}

#[test]
fn restarted_replica_answers_certified_batches_and_gets_a_new_view() {
    run_scenario(|world| {
        let node = get_backup(world, 2);
        let view = world.get_view();
        world.crash_node(node, Crash::PowerLoss)?;
        world.start_node(node)?;
        world.run_for(to_duration(30))?;
        assert_eq!(
            get_running_status(world, node).state,
            ReplicaState::ChangingView
        );

        drop_packets(world, |packet| {
            is_to_client(packet) && packet.payload.get_kind() == MessageKind::LocalCommit
        });
        let request = world.submit_request(0);
        assert_eq!(world.wait_for_completion(request)?.path, Path::Fast);
        assert_eq!(world.get_view(), view);

        assert!(world.run_until(to_duration(300), |world| world.is_active(node))?);
        assert_eq!(world.get_view(), view.next());
        Ok(())
    });
}

#[test]
fn batch_is_certified_during_its_sync_and_promised_only_after_it() {
    run_scenario(|world| {
        let sequence = world.get_synced_state(0).tip.sequence.next();
        for node in 0..world.get_node_count() {
            world.set_extra_sync_delay(node, to_duration(30));
        }
        let promises = record_packets(world, |packet| {
            matches!(
                packet.payload.get_kind(),
                MessageKind::Reply | MessageKind::LocalCommit
            ) || matches!(packet.payload, Payload::Peer(PeerMessage::Stored(_)))
        });

        let request = world.submit_request(0);
        world.run_for(to_duration(25))?;
        assert!(get_running_status(world, 0).certified_sequence >= sequence);
        assert!(promises.borrow().is_empty(), "{:?}", promises.borrow());
        world.wait_for_completion(request).map(|_| ())
    });
}

/// A vote of a view that the disk lacks would let the next process vote in it again, and would fence that process.
#[test]
fn replica_does_not_vote_in_a_view_before_its_entry_is_durable() {
    run_configured_scenario(
        |configuration| configuration.timing.rotation_interval = to_duration(100),
        |world| {
            let node = list_last_backups(world)[0];
            let view = world.get_view().next();
            world.set_extra_sync_delay(node, HUNG_SYNC_DELAY);
            let votes = record_packets(world, move |packet| {
                packet.source == Endpoint::Node(node)
                    && matches!(&packet.payload, Payload::Peer(PeerMessage::Vote(vote)) if vote.body.0.view == view)
            });
            world.wait_until("the next view is active", |world| {
                world.get_view() == view && world.is_active(node)
            })?;

            let sequence = get_running_status(world, node).executed_sequence;
            complete_requests(world, 3)?;
            assert!(get_running_status(world, node).executed_sequence > sequence);
            assert!(world.get_synced_state(node).get_view() < view);
            assert!(votes.borrow().is_empty());

            world.set_extra_sync_delay(node, Duration::ZERO);
            world.crash_node(node, Crash::PowerLoss)
        },
    );
}

/// No certificate forms, so the peers hold no local commit that the old disk lacks.
#[test]
fn old_disk_is_fenced_by_a_later_stored_notice_alone() {
    run_scenario(|world| {
        let node = get_backup(world, 1);
        let image = world.get_disk(node).copy_image();
        drop_packets(world, is_vote);
        let request = world.submit_request(0);
        assert_eq!(world.wait_for_completion(request)?.path, Path::Fast);
        world.run_for(to_duration(5))?;

        world.roll_back_disk(node, image)?;
        world.start_node(node)?;
        world.run_for(to_duration(30))?;
        assert_eq!(get_running_status(world, node).state, ReplicaState::Fenced);
        assert_eq!(world.get_count(Counter::OldDiskUndetected), 0);
        Ok(())
    });
}
