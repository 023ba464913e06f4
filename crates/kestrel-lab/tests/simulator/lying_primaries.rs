//! A primary that lies.

use std::time::Duration;

use kestrel_lab::byzantine::Misbehaviour;
use kestrel_lab::simulator::{
    Configuration, Counter, Crash, Endpoint, MessageKind, Payload, Verdict, Violation, World,
};
use kestrel_node::effect::Suspicion;
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion};
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::trace::Trace;

use crate::raw_client::{create_submission, encode_open};
use crate::support::*;

/// Longest time, in the simulation, for which an unfair primary may stay.
const REPLACEMENT_TIME_MAX: Duration = to_duration(1000);

/// Makes the primary lie under load, and returns the simulated time until the next view.
fn measure_replacement(
    world: &mut World,
    misbehaviour: Misbehaviour,
) -> Result<Duration, Violation> {
    run_load(world, to_duration(100))?;
    let (view, start) = (world.get_view(), world.get_time());
    world.make_node_lie(world.get_primary(), &[misbehaviour]);
    world.set_load(LOAD_INTERVAL);
    world.wait_until("the primary is replaced", |world| world.get_view() > view)?;
    Ok(world.get_time() - start)
}

fn check_replacement(misbehaviour: Misbehaviour, time_max: Duration, reasons: &[Suspicion]) {
    run_scenario(|world| {
        let replacement_time = measure_replacement(world, misbehaviour)?;
        assert!(replacement_time <= time_max, "{replacement_time:?}");
        assert!(
            reasons
                .iter()
                .any(|reason| world.get_count(Counter::Suspected(*reason)) > 0),
            "{:?}",
            world.get_coverage()
        );
        Ok(())
    });
}

#[test]
fn equivocating_primary_is_replaced_and_leaves_evidence() {
    run_scenario(|world| {
        assert!(measure_replacement(world, Misbehaviour::Equivocation)? <= to_duration(50));
        assert!(world.get_count(Counter::StoredEvidence) > 0);
        Ok(())
    });
}

#[test]
fn fork_across_the_whole_window_is_rolled_back_with_bounded_messages() {
    run_configured_scenario(
        |configuration| {
            configuration.limits.speculation_window = 256;
            // The forks omit envelopes, which would end the view before the window is full.
            configuration.timing.delay_evidence_duration = to_duration(2000);
            configuration.timing.progress_timeout = to_duration(2000);
            configuration.tuning.timeout_min = to_duration(2000);
        },
        |world| {
            let (backup, view) = (get_backup(world, 1), world.get_view());
            world.make_node_lie(world.get_primary(), &[Misbehaviour::ForkEveryBackup]);
            // No backup sees another's votes, so none notices the fork.
            drop_packets(world, |packet| {
                packet.payload.get_kind() == MessageKind::Vote
            });
            for index in 0..400 {
                world.submit_request(index % 2);
                world.run_for(to_duration(2))?;
            }
            assert_eq!(
                world.get_synced_state(backup).report.batch_digests.len(),
                256
            );
            let messages = record_packets(world, |packet| {
                matches!(packet.payload, Payload::Peer(PeerMessage::NewView(_)))
            });
            world.wait_until("the next view is active", |world| {
                world.get_view() > view && world.is_active(backup)
            })?;
            let Payload::Peer(new_view) = messages.take().pop().unwrap().payload else {
                unreachable!()
            };
            assert!((16 << 10..=128 << 10).contains(&codec::encode(&new_view).len()));
            assert!(world.get_count(Counter::RolledBack) > 0);
            Ok(())
        },
    );
}

#[test]
fn backup_that_the_primary_skips_keeps_up() {
    run_scenario(|world| {
        let (primary, skipped) = (Endpoint::Node(world.get_primary()), get_backup(world, 1));
        world.mark_faulty(world.get_primary());
        drop_packets(world, move |packet| {
            packet.source == primary && packet.target == Endpoint::Node(skipped)
        });
        assert!(run_load(world, to_duration(500))? > 250);
        wait_for_catch_up(world, skipped)?;
        assert!(world.get_count(Counter::FetchedBatches) > 0);
        world.heal_network();
        world.make_node_lie(world.get_primary(), &[Misbehaviour::SkippedBackup]);
        Ok(())
    });
}

#[test]
fn primary_that_censors_one_client_is_replaced() {
    check_replacement(
        Misbehaviour::Censorship,
        REPLACEMENT_TIME_MAX,
        &[Suspicion::Censorship, Suspicion::Delay],
    );
}

#[test]
fn primary_that_delays_one_client_is_replaced() {
    check_replacement(
        Misbehaviour::SelectiveDelay,
        REPLACEMENT_TIME_MAX,
        &[Suspicion::Delay],
    );
}

#[test]
fn primary_that_orders_just_under_the_timeout_is_replaced() {
    check_replacement(
        Misbehaviour::SlowOrdering,
        REPLACEMENT_TIME_MAX,
        &[Suspicion::Delay],
    );
}

#[test]
fn forged_request_never_executes() {
    check_replacement(
        Misbehaviour::ForgedRequest,
        to_duration(50),
        &[Suspicion::InvalidProposal],
    );
}

#[test]
fn altered_request_never_executes() {
    check_replacement(
        Misbehaviour::AlteredRequest,
        to_duration(50),
        &[Suspicion::InvalidProposal],
    );
}

#[test]
fn invalid_proposal_is_reported_in_a_view_that_is_already_timed_out() {
    run_scenario(|world| {
        complete_requests(world, 1)?;
        let primary = world.get_primary();
        let backup = get_backup(world, 1);
        world.mark_faulty(primary);
        drop_packets(world, move |packet| {
            packet.source == Endpoint::Node(primary) && packet.target == Endpoint::Node(backup)
        });
        world.wait_until("the backup times the view out", |world| {
            world.get_count(Counter::Suspected(Suspicion::Unreachable)) > 0
        })?;
        world.set_interceptor(|_| Verdict::Deliver);

        let mut content = create_next_batch(world, world.get_wall_time());
        content.kind = BatchKind::Requests(RulesVersion::INITIAL);
        inject_proposal(world, &[backup], content);
        world.run_for(to_duration(20))?;
        assert_eq!(
            world.get_count(Counter::Suspected(Suspicion::InvalidProposal)),
            0
        );
        assert_eq!(world.get_count(Counter::Halted), 1);
        Ok(())
    });
}

#[test]
fn replayed_request_executes_once() {
    run_scenario(|world| {
        world.make_node_lie(world.get_primary(), &[Misbehaviour::ReplayedRequest]);
        complete_requests(world, 20)?;
        assert_eq!(world.replay_history().len(), 20);
        assert!(world.get_count(Counter::CachedOutcome) > 0);
        Ok(())
    });
}

#[test]
fn wild_timestamp_is_refused_and_does_not_halt_the_service() {
    run_scenario(|world| {
        assert!(measure_replacement(world, Misbehaviour::WildTimestamp)? <= REPLACEMENT_TIME_MAX);
        assert!(run_load(world, to_duration(500))? > 250);
        let limit = world.get_wall_time().0 + world.get_cluster().get_limits().clock_skew_max_us;
        assert!(
            world
                .replay_history()
                .iter()
                .all(|request| request.timestamp.0 <= limit)
        );
        Ok(())
    });
}

#[test]
fn new_primary_that_splits_the_start_history_loses_nothing() {
    run_scenario(|world| {
        let (primary, view) = (world.get_primary(), world.get_view());
        world.make_node_lie(
            get_backup(world, 1),
            &[Misbehaviour::SplitNewView, Misbehaviour::DoubleVote],
        );
        run_load(world, to_duration(50))?;
        world.crash_node(primary, Crash::Kill)?;
        world.start_node(primary)?;
        assert!(run_load(world, to_duration(1000))? > 250 && world.get_view() > view);
        Ok(())
    });
}

#[test]
fn twin_primaries_across_a_partition_complete_on_one_side_only() {
    run_configured_scenario(
        |configuration| {
            configuration.twins = vec![ReplicaId(3)];
            configuration.timing.rotation_interval = to_duration(300);
        },
        |world| {
            world.wait_until("the twins are the primary", |world| {
                world.get_primary() == 3
            })?;
            world.run_for(to_duration(10))?;
            let (twin, fault_limit) = (
                world.get_node_count() - 1,
                world.get_cluster().get_fault_limit(),
            );
            let mut minority = vec![Endpoint::Node(twin), Endpoint::Client(1)];
            minority.extend((1..=fault_limit).map(Endpoint::Node));
            world.partition_network(&minority);
            let requests = [0, 1].map(|client| world.submit_request(client));
            world.wait_for_completion(requests[0])?;
            world.run_for(to_duration(20))?;
            assert_ne!(world.get_synced_state(0).tip, world.get_synced_state(1).tip);
            assert_eq!(
                world.get_synced_state(0).tip.sequence,
                world.get_synced_state(1).tip.sequence
            );
            assert!(world.get_completion(requests[1]).is_none());
            Ok(())
        },
    );
}

#[test]
fn proposal_with_an_invalid_signature_gets_no_vote() {
    run_scenario(|world| {
        let view = world.get_view();
        world.mark_faulty(world.get_primary());
        world.set_interceptor(move |packet| {
            if let Payload::Peer(PeerMessage::Proposal(proposal)) = &mut packet.payload
                && proposal.header.body.view == view
            {
                proposal.header.signature.0[0] ^= 1;
            }
            Verdict::Deliver
        });
        complete_requests(world, 1)?;
        assert!(world.get_view() > view);
        assert!(world.get_count(Counter::Suspected(Suspicion::InvalidProposal)) > 0);
        Ok(())
    });
}

#[test]
fn backup_votes_for_no_proposal_with_a_trace_of_another_envelope() {
    let (client, nonce) = (ClientId(1), 1);
    for (traced_client, traced_nonce) in [(client, nonce), (ClientId(0), nonce), (client, 2)] {
        let mut world = World::start(Configuration::new(7)).unwrap();
        let (primary, backup) = (world.get_primary(), get_backup(&world, 1));
        world.mark_faulty(primary);
        let mut content = create_next_batch(&world, world.get_wall_time());
        (content.envelopes).push(create_submission(&world, client, nonce, encode_open()).envelope);
        let mut proposal = create_proposal(&world, content);
        proposal
            .traces
            .push((traced_client, Trace::new(traced_nonce)));
        let point = proposal.header.body.compute_point();

        world.inject_message(primary, backup, PeerMessage::Proposal(proposal));
        world.run_for(to_duration(20)).unwrap();
        assert_eq!(
            world.get_synced_state(backup).tip == point,
            (traced_client, traced_nonce) == (client, nonce)
        );
    }
}
