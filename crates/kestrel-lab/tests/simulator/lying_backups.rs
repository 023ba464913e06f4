//! `f` backups that lie. They must neither stop the service nor force view changes.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use kestrel_lab::byzantine::Misbehaviour;
use kestrel_lab::simulator::{
    CheckResult, Counter, Crash, Endpoint, MessageKind, Packet, Payload, Verdict, Violation, World,
};
use kestrel_protocol::client::Path;

use kestrel_node::node::RejectionKind;
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::crypto::{Digest, Mac};
use kestrel_protocol::envelope::Submission;
use kestrel_protocol::ids::{ReplicaId, Sequence};
use kestrel_protocol::message::consensus::Vote;
use kestrel_protocol::message::peer::{History, PeerMessage};

use crate::support::*;

/// Runs the load with lying backups, calls `check`, and then adds a view change.
fn run_with_lying_backups(misbehaviour: Misbehaviour, check: impl Fn(&mut World) -> CheckResult) {
    run_scenario(|world| {
        let view = world.get_view();
        list_last_backups(world)
            .into_iter()
            .for_each(|liar| world.make_node_lie(liar, &[misbehaviour]));
        assert!(run_load(world, to_duration(600))? > 300);
        assert_eq!(world.get_view(), view);
        check(world)?;
        world.set_load(LOAD_INTERVAL);
        world.run_for(to_duration(10))?;
        world.crash_node(world.get_primary(), Crash::PowerLoss)?;
        world.run_for(to_duration(50))
    });
}

/// Returns the messages that the lying backups send until `run` ends.
fn record_lies(
    world: &mut World,
    run: impl FnOnce(&mut World) -> CheckResult,
) -> Result<Vec<Packet>, Violation> {
    let liars = Vec::from_iter(list_last_backups(world).into_iter().map(Endpoint::Node));
    let packets = record_packets(world, move |packet| liars.contains(&packet.source));
    run(world)?;
    world.heal_network();
    Ok(packets.take())
}

fn require_count(world: &World, counter: Counter) -> CheckResult {
    assert!(world.get_count(counter) > 0, "{counter:?} was not reached");
    Ok(())
}

#[test]
fn wrong_results_complete_nothing_on_the_fast_path() {
    run_with_lying_backups(Misbehaviour::WrongResults, |world| {
        assert_eq!(world.get_count(Counter::CompletedOnFastPath), 0);
        Ok(())
    });
}

#[test]
fn backups_that_answer_only_replicas_or_only_some_clients_leave_the_commit_path() {
    for first_ignored_client in [0, 1] {
        run_scenario(|world| {
            let liars = Vec::from_iter(list_last_backups(world).into_iter().map(Endpoint::Node));
            drop_packets(world, move |packet| {
                if packet.target >= Endpoint::Client(first_ignored_client) {
                    liars.contains(&packet.source)
                } else {
                    // This leaves the client that they answer only the fast path.
                    is_to_client(packet) && packet.payload.get_kind() == MessageKind::LocalCommit
                }
            });
            for client in 0..2 {
                let request = world.submit_request(client);
                let expected_path = if client < first_ignored_client {
                    Path::Fast
                } else {
                    Path::Commit
                };
                assert_eq!(world.wait_for_completion(request)?.path, expected_path);
            }
            Ok(())
        });
    }
    run_with_lying_backups(Misbehaviour::SelectiveSilence, |_| Ok(()));
}

/// One replica lies and one is silent, which leaves a quorum of valid votes only among seven.
#[test]
fn matching_vote_with_a_bad_signature_stays_out_of_the_certificate() {
    run_scenario(|world| {
        assert!(![0, 3].contains(&world.get_primary()));
        world.mark_faulty(0);
        world.set_interceptor(|packet| match (packet.source, &mut packet.payload) {
            (Endpoint::Node(3), _) => Verdict::Drop,
            (Endpoint::Node(0), Payload::Peer(PeerMessage::Vote(vote))) => {
                vote.signature.0[0] ^= 1;
                Verdict::Deliver
            }
            // The liar's own certificate holds its valid signature.
            (Endpoint::Node(0), Payload::Peer(PeerMessage::History(_))) => Verdict::Drop,
            _ => Verdict::Deliver,
        });
        let request = world.submit_request(0);
        world.run_for(to_duration(40))?;

        let has_quorum = world.get_cluster().get_fault_limit() >= 2;
        assert_eq!(world.get_completion(request).is_some(), has_quorum);
        for node in 1..world.get_node_count() {
            assert!(
                world
                    .get_synced_state(node)
                    .report
                    .certificate
                    .is_valid(world.get_cluster())
            );
        }
        Ok(())
    });
}

/// The certificate arrives as the answer to a fetch, which is the only way that a replica accepts one from a peer.
#[test]
fn forged_certificate_is_refused() {
    run_scenario(|world| {
        let liar = get_backup(world, 2);
        let victim = get_backup(world, 1);
        let certified = *world.get_synced_state(victim).get_certified();
        world.mark_faulty(liar);
        world.set_interceptor(move |packet| match &mut packet.payload {
            _ if packet.target != Endpoint::Node(victim) => Verdict::Deliver,
            Payload::Peer(PeerMessage::Vote(_)) => Verdict::Drop,
            Payload::Peer(PeerMessage::History(_)) if packet.source != Endpoint::Node(liar) => {
                Verdict::Drop
            }
            Payload::Peer(PeerMessage::History(history)) => {
                let History { progress, .. } = &mut **history;
                progress.certificate.as_mut().unwrap().signatures[0].1.0[0] ^= 1;
                Verdict::Deliver
            }
            _ => Verdict::Deliver,
        });
        world.submit_request(0);
        world.wait_until("the certificate is refused", |world| {
            world.get_count(Counter::Rejected(RejectionKind::InvalidSignature)) > 0
        })?;

        world.run_for(to_duration(10))?;
        assert_eq!(*world.get_synced_state(victim).get_certified(), certified);
        Ok(())
    });
}

#[test]
fn bad_signatures_are_tolerated() {
    run_with_lying_backups(Misbehaviour::BadSignature, |world| {
        require_count(world, Counter::CompletedWithReceipt)
    });
}

#[test]
fn replayed_certificates_and_votes_fence_nobody() {
    run_with_lying_backups(Misbehaviour::Replay, |world| {
        let node = get_backup(world, 1);
        world.crash_node(node, Crash::PowerLoss)?;
        world.start_node(node)?;
        wait_for_catch_up(world, node)
    });
}

#[test]
fn flooding_backups_are_rate_limited() {
    run_with_lying_backups(Misbehaviour::Flood, |world| {
        require_count(world, Counter::Rejected(RejectionKind::RateLimited))
    });
}

#[test]
fn false_reports_lose_nothing() {
    run_with_lying_backups(Misbehaviour::FalseReport, |world| {
        world.run_for(to_duration(20))?;
        let true_report = world
            .get_synced_state(list_last_backups(world)[0])
            .report
            .clone();
        let primary = world.get_primary();
        let view = world.get_view().next();
        let liars = Vec::from_iter(list_last_backups(world).into_iter().map(Endpoint::Node));
        let is_false = move |packet: &Packet| {
            matches!(&packet.payload, Payload::Peer(PeerMessage::ViewChange(signed))
                if signed.body.view == view && (signed.body.report.certificate.body != true_report.certificate.body || !signed.body.report.batch_digests.is_empty()))
        };

        // The correct reports are held until a false one has arrived.
        let has_lie = Rc::new(Cell::new(false));
        let shared_has_lie = Rc::clone(&has_lie);
        world.set_interceptor(move |packet| match packet.payload.get_kind() {
            MessageKind::ViewChange if !liars.contains(&packet.source) => Verdict::Hold,
            MessageKind::ViewChange if !is_false(packet) => Verdict::Drop,
            MessageKind::ViewChange => {
                shared_has_lie.set(true);
                Verdict::Deliver
            }
            _ => Verdict::Deliver,
        });
        world.crash_node(primary, Crash::Kill)?;
        world.start_node(primary)?;
        world.wait_until("a false report is sent", |_| has_lie.get())?;
        world.run_for(to_duration(1))?;

        world.heal_network();
        for packet in world.take_held_packets() {
            world.inject_packet(packet);
        }
        complete_requests(world, 1)
    });
}

#[test]
fn false_heartbeats_and_startup_answers_fence_nobody() {
    run_with_lying_backups(Misbehaviour::FalseStatus, |world| {
        let node = get_backup(world, 1);
        let lies = record_lies(world, |world| {
            for _ in 0..8 {
                world.crash_node(node, Crash::PowerLoss)?;
                world.start_node(node)?;
                world.run_for(to_duration(20))?;
            }
            Ok(())
        })?;

        let has_lie = |is_lie: fn(&PeerMessage) -> bool| {
            lies.iter()
                .any(|packet| matches!(&packet.payload, Payload::Peer(message) if is_lie(message)))
        };
        assert!(has_lie(
            |message| matches!(message, PeerMessage::Heartbeat(heartbeat) if heartbeat.view.0 == u64::MAX)
        ));
        assert!(has_lie(
            |message| matches!(message, PeerMessage::StartupAnswer(answer)
            if answer.signed_by_requester.vote.is_some_and(|vote| vote.body.0.view.0 == u64::MAX))
        ));
        assert_eq!(world.get_count(Counter::Fenced), 0);
        wait_for_catch_up(world, node)
    });
}

/// The script shows one liar a vote for another history, so that it signs two for one sequence.
#[test]
fn double_votes_are_tolerated() {
    run_with_lying_backups(Misbehaviour::DoubleVote, |world| {
        let liar = list_last_backups(world)[0];
        let witness = get_backup(world, 1);
        world.run_for(to_duration(20))?;
        let forged_point = world.get_synced_state(liar).tip.extend(&Digest::default());
        let lies = record_lies(world, |world| {
            let mut vote = world.sign_as(liar, Vote::new(world.get_view(), forged_point));
            vote.signer = ReplicaId(witness as u16);

            world.inject_packet(Packet {
                source: Endpoint::Node(witness),
                target: Endpoint::Node(liar),
                payload: Payload::Peer(PeerMessage::Vote(vote)),
            });
            complete_requests(world, 2)
        })?;

        let voted_points = lies.iter().filter_map(|packet| match &packet.payload {
            Payload::Peer(PeerMessage::Vote(vote))
                if packet.source == Endpoint::Node(liar)
                    && packet.target == Endpoint::Node(witness) =>
            {
                Some(vote.body.0.point)
            }
            _ => None,
        });
        let conflicting_points = BTreeSet::from_iter(
            voted_points.filter(|point| point.sequence == forged_point.sequence),
        );
        assert_eq!(conflicting_points.len(), 2);
        Ok(())
    });
}

#[test]
fn statements_signed_for_another_cluster_are_refused() {
    run_with_lying_backups(Misbehaviour::ForeignCluster, |world| {
        let liars = list_last_backups(world);
        let certificate = &world
            .get_synced_state(world.get_primary())
            .report
            .certificate;
        assert!(
            certificate
                .signatures
                .iter()
                .all(|(signer, _)| !liars.contains(&signer.to_index()))
        );
        Ok(())
    });
}

#[test]
fn backup_that_asks_to_rejoin_without_end_gets_few_view_changes() {
    run_scenario(|world| {
        let first_view = world.get_view();
        world.make_node_lie(list_last_backups(world)[0], &[Misbehaviour::EndlessRejoin]);
        world.run_for(to_duration(20_000))?;
        // Rotation gives 3, the burst allowance 4, and the liar's own views are skipped.
        let view_count = world.get_view().0 - first_view.0;
        assert!((3..=10).contains(&view_count), "{view_count}");
        Ok(())
    });
}

#[test]
fn large_histories_that_answer_no_fetch_are_refused() {
    run_with_lying_backups(Misbehaviour::LargeFrames, |world| {
        require_count(world, Counter::Rejected(RejectionKind::Unsolicited))
    });
}

#[test]
fn replayed_forwards_are_rate_limited_and_execute_nothing_twice() {
    run_with_lying_backups(Misbehaviour::ReplayedForwards, |world| {
        world.replay_history();
        require_count(world, Counter::CachedOutcome)?;
        require_count(world, Counter::Rejected(RejectionKind::RateLimited))
    });
}

/// Returns client 0's mean latency over 1.5 s, while a backup forwards one of `envelopes` every 420 µs.
fn measure_latency_beside_replays(
    world: &mut World,
    liar: usize,
    envelopes: &[Submission],
) -> Result<Duration, Violation> {
    let start = world.get_time();
    let mut request = world.submit_request(0);
    let mut request_count = 1;
    for index in 0..3500 {
        if !envelopes.is_empty() {
            let forward = PeerMessage::Forward {
                submission: Box::new(envelopes[index % envelopes.len()].clone()),
                checked_sequence: Sequence(u64::MAX),
            };
            world.inject_message(liar, world.get_primary(), forward);
        }
        if index % 3 == 0 {
            world.submit_request(1);
        }
        world.run_for(Duration::from_micros(420))?;

        if world.get_completion(request).is_some() {
            request = world.submit_request(0);
            request_count += 1;
        }
    }
    Ok((world.get_time() - start) / request_count)
}

#[test]
fn backup_that_replays_a_clients_large_envelopes_does_not_delay_that_client() {
    run_configured_scenario(
        |configuration| {
            configuration.limits = Limits::default();
            // As on a real machine, 1,200 requests take half a millisecond.
            configuration.execution_delay_per_kib = Duration::from_micros(15);
        },
        |world| {
            let liar = get_backup(world, 1);
            world.mark_faulty(liar);
            let packets = record_packets(world, |packet| get_envelope(packet).is_some());
            for _ in 0..8 {
                let requests = Vec::from_iter((0..1200).map(|_| world.submit_request(0)));
                world.wait_for_completion(requests[1199])?;
            }
            world.heal_network();

            let macs = vec![Mac::default(); world.get_node_count()];
            let packets = packets.take();
            let envelopes = packets.iter().filter_map(get_envelope);
            let submissions = Vec::from_iter(
                envelopes.map(|envelope| Submission::new(envelope.clone(), macs[..].into())),
            );
            let healthy_latency = measure_latency_beside_replays(world, liar, &[])?;
            let latency = measure_latency_beside_replays(world, liar, &submissions)?;
            assert!(
                latency < healthy_latency * 5 / 4,
                "{latency:?} against {healthy_latency:?}"
            );
            require_count(world, Counter::Rejected(RejectionKind::RateLimited))
        },
    );
}
