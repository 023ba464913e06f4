//! `f` backups that lie. They must neither stop the service nor force view changes.

use kestrel_lab::liars::Misbehaviour;
use kestrel_lab::simulator::{
    CheckResult, Counter, Crash, Endpoint, MessageKind, Payload, Verdict, World,
};
use kestrel_protocol::client::Path;

use kestrel_protocol::message::peer::{History, PeerMessage};
use kestrel_protocol::node::RejectionKind;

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
            drop_packets(world, move |it| {
                if it.target >= Endpoint::Client(first_ignored_client) {
                    liars.contains(&it.source)
                } else {
                    // This leaves the client that they answer only the fast path.
                    is_to_client(it) && it.payload.get_kind() == MessageKind::LocalCommit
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
    run_with_lying_backups(Misbehaviour::FalseReport, |_| Ok(()));
}

#[test]
fn false_heartbeats_and_startup_answers_fence_nobody() {
    run_with_lying_backups(Misbehaviour::FalseStatus, |_| Ok(()));
}

#[test]
fn double_votes_are_tolerated() {
    run_with_lying_backups(Misbehaviour::DoubleVote, |_| Ok(()));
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
