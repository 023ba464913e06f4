//! What a firm's or a replica's key can do around its eviction (rules M6 and M7).

use std::time::Duration;

use kestrel_lab::simulator::signature::SimulatedKey;
use kestrel_lab::simulator::{
    CheckResult, Configuration, Counter, Endpoint, MessageKind, Packet, Payload, World,
    create_client_key,
};
use kestrel_protocol::admin::{AdminOperation, QuorumChange};
use kestrel_protocol::batch::{BatchContent, BatchKind};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Signer;
use kestrel_protocol::envelope::Submission;
use kestrel_protocol::ids::{ClientId, ReplicaId, Sequence, Timestamp, View};
use kestrel_protocol::message::client::ToReplica;
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::request::Action;
use kestrel_protocol::stream::{
    Cursor, Page, PageEvent, Segment, SegmentContent, Start, StreamResponse, Subscriber,
    SubscriptionId, Topic,
};

use crate::raw_client::*;
use crate::support::*;

const FIRM: ReplicaId = ReplicaId(6);
const FIRM_CLIENT: ClientId = ClientId::from_firm(FIRM);
const FIRST_VIEW: View = View::from_configuration(1);

/// Approves a new firm key for [`FIRM`], whose replica stays.
fn approve_firm_key(world: &mut World) {
    let mut member_entry = world.get_cluster().get_latest_membership().entries[FIRM.to_index()];
    member_entry.member.firm_key = SimulatedKey::new(u64::MAX).get_public_key();
    let approval = codec::encode(&AdminOperation::ApproveChange {
        round: 0,
        change: QuorumChange::SetMember {
            firm: FIRM,
            member_entry,
        },
        evidence: None,
    });
    for firm in (0..5).map(ReplicaId) {
        let body = [
            encode_open(),
            encode_request(1, Action::Administer(&approval)),
        ];
        send_envelope(
            world,
            ClientId::from_firm(firm),
            world.get_primary(),
            body.concat(),
        );
    }
}

/// Returns the registration of a client, signed with the first key of [`FIRM`].
fn create_registration(world: &World) -> Submission {
    let client = FIRM_CLIENT.next();
    let key = create_client_key(client).get_public_key();
    let operation = codec::encode(&AdminOperation::RegisterClient { client, key });
    let body = [
        encode_open(),
        encode_request(1, Action::Administer(&operation)),
    ];
    create_submission(world, FIRM_CLIENT, 0, body.concat())
}

fn wait_for_new_configuration(world: &mut World) -> CheckResult {
    world.wait_until("configuration 1 begins", |world| {
        world.get_view() >= FIRST_VIEW
    })?;
    world.run_for(to_duration(30))
}

fn check_client_is_unregistered(world: &mut World) -> CheckResult {
    let client = FIRM_CLIENT.next();
    let body = [encode_open(), encode_request(1, Action::Execute(&[0]))];
    send_envelope(world, client, world.get_primary(), body.concat());
    world.run_for(to_duration(100))?;
    let requests = world.replay_history();
    assert!(requests.iter().all(|request| request.key.client != client));
    Ok(())
}

fn inject_registration(world: &mut World) -> CheckResult {
    world.mark_faulty(world.get_primary());
    let content = BatchContent {
        parent: world.get_synced_state(get_backup(world, 1)).tip,
        timestamp: world.get_wall_time(),
        kind: BatchKind::PROPOSED,
        envelopes: vec![create_registration(world).envelope],
    };
    inject_proposal(world, &list_backups(world), content);
    world.run_for(to_duration(20))
}

#[test]
fn primary_drops_the_queued_envelope_of_an_evicted_firm_key() -> CheckResult {
    let world = &mut World::start(Configuration::new(7))?;
    let next_primary = world.get_cluster().get_primary(FIRST_VIEW).to_index();
    world.wait_until("another replica is the primary", |world| {
        world.get_primary() != next_primary
    })?;
    world.run_for(to_duration(50))?;
    world.inject_packet(Packet {
        source: Endpoint::Client(1),
        target: Endpoint::Node(next_primary),
        payload: Payload::ToReplica(ToReplica::Submit {
            view: View(7 + next_primary as u64),
            hints: Default::default(),
            submission: create_registration(world),
        }),
    });
    world.run_for(to_duration(10))?;

    approve_firm_key(world);
    wait_for_new_configuration(world)?;
    assert_eq!(world.get_count(Counter::Halted), 0);
    check_client_is_unregistered(world)
}

#[test]
fn proposal_that_the_approval_has_overtaken_is_not_blamed_and_has_no_effect() -> CheckResult {
    let world = &mut World::start(Configuration::new(7))?;
    drop_packets(world, |packet| {
        matches!(
            packet.payload,
            Payload::Peer(PeerMessage::ConfigurationVote(_))
        )
    });
    approve_firm_key(world);
    world.run_for(to_duration(100))?;
    inject_registration(world)?;
    assert_eq!(world.get_count(Counter::Halted), 0);

    world.heal_network();
    wait_for_new_configuration(world)?;
    world.run_for(to_duration(1000))?;
    check_client_is_unregistered(world)
}

#[test]
fn backup_whose_final_state_lags_refuses_the_evicted_firm_key() -> CheckResult {
    let world = &mut World::start(Configuration::new(7))?;
    let lagging_node = 5;
    drop_packets(world, move |packet| {
        packet.target == Endpoint::Node(lagging_node)
            && (packet.payload.get_kind() == MessageKind::LocalCommit
                || matches!(
                    packet.payload,
                    Payload::Peer(PeerMessage::History(_) | PeerMessage::CheckpointOffer { .. })
                ))
    });
    let final_sequence = get_running_status(world, lagging_node).final_sequence;
    approve_firm_key(world);
    wait_for_new_configuration(world)?;
    assert!(world.is_active(lagging_node));
    assert_eq!(
        get_running_status(world, lagging_node).final_sequence,
        final_sequence
    );

    let view = world.get_view();
    let votes = record_packets(
        world,
        move |packet| matches!(packet.payload, Payload::Peer(PeerMessage::Vote(vote)) if vote.body.0.view == view),
    );
    let tip = world.get_synced_state(lagging_node).tip;
    inject_registration(world)?;
    for packet in votes.take() {
        assert!(
            matches!(packet.payload, Payload::Peer(PeerMessage::Vote(vote)) if vote.body.0.point == tip)
        );
    }
    Ok(())
}

const SUBSCRIPTION: SubscriptionId = SubscriptionId(0);

fn encode_page(end_sequence: u64, segments: &[Segment]) -> Vec<u8> {
    let page = Page {
        attempt: 0,
        start: Cursor::GENESIS,
        end: Cursor::from_sequence(Sequence(end_sequence)),
        timestamp: Timestamp(1),
        segments: segments.to_vec(),
        trace: None,
    };
    codec::encode(&(SUBSCRIPTION, StreamResponse::Page(page)))
}

#[test]
fn claims_of_an_evicted_replica_do_not_help_two_later_liars_to_hide_a_fill() -> CheckResult {
    let world = &mut World::start(Configuration {
        replacements: vec![ReplicaId(0)],
        ..Configuration::new(7)
    })?;
    let claims = [
        encode_page(u64::MAX, &[]),
        codec::encode(&(SUBSCRIPTION, StreamResponse::Revoked)),
    ];
    let start = Start::At(Cursor::GENESIS);
    let mut subscriber = Subscriber::new(world.get_cluster(), SUBSCRIPTION, Topic::Private, start);
    let send_claims = |subscriber: &mut Subscriber, replica| {
        for claim in &claims {
            subscriber.handle_response(ReplicaId(replica), claim);
        }
    };
    send_claims(&mut subscriber, 0);

    world.approve_replacement();
    let new_node = world.get_joining_node(1);
    world.wait_until("the new member is active", |world| {
        world.is_active(new_node)
    })?;
    // The claims of replica 0 had been queued before the eviction.
    (0..3).for_each(|replica| send_claims(&mut subscriber, replica));
    assert_eq!(subscriber.poll_update(Duration::ZERO), Ok(None));
    subscriber.send_requests(Duration::ZERO, |_, _| {});

    let cursor = Cursor::from_sequence(Sequence(50));
    let event = codec::encode(&PageEvent {
        cursor,
        payload: b"fill",
    });
    let fill = [Segment {
        first: cursor,
        content: SegmentContent::Events(event.into()),
    }];
    for replica in [0, 3, 4] {
        subscriber.handle_response(ReplicaId(replica), &encode_page(100, &fill));
    }
    let update = subscriber.poll_update(Duration::ZERO).unwrap().unwrap();
    assert_eq!(update.events.len(), 1);
    Ok(())
}

#[test]
fn evicted_firm_key_is_refused_by_every_queue_and_after_a_power_loss() -> CheckResult {
    for crash_ms in [None, Some(0), Some(200)] {
        let world = &mut World::start(Configuration::new(7))?;
        approve_firm_key(world);
        world.wait_until("configuration 1 begins", |world| {
            world.get_view() >= FIRST_VIEW
        })?;
        if let Some(crash_ms) = crash_ms {
            world.run_for(to_duration(crash_ms))?;
            crash_all_nodes(world)?;
            world.start_all_nodes()?;
        }
        for _ in 0..100 {
            for node in 0..7 {
                send_submission(world, node, create_registration(world));
            }
            world.run_for(to_duration(5))?;
        }
        complete_requests(world, 1)?;
        assert_eq!(world.get_count(Counter::Halted), 0, "{crash_ms:?}");
        check_client_is_unregistered(world)?;

        inject_registration(world)?;
        complete_requests(world, 1)?;
        check_client_is_unregistered(world)?;
    }
    Ok(())
}
