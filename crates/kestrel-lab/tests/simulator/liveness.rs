//! Liars that keep lying can neither stop the service nor lead it for most of the time (docs/protocol.md, "Progress").

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kestrel_lab::byzantine::Misbehaviour;
use kestrel_lab::simulator::{
    Configuration, Counter, Crash, Endpoint, MessageKind, Packet, Payload, Verdict, Violation,
    World,
};
use kestrel_node::effect::Suspicion;
use kestrel_protocol::ids::View;
use kestrel_protocol::message::peer::{PeerMessage, Progress};

use crate::support::*;

const WAIT_MAX: Duration = to_duration(1000);

/// Shortens the terms and the interval between rejoins to a quarter.
fn shorten_terms(configuration: &mut Configuration) {
    configuration.timing.rotation_interval /= 4;
    configuration.timing.rejoin_interval /= 4;
}

/// Returns the share of `duration` in which one of `nodes` is the primary.
fn measure_primary_share(
    world: &mut World,
    nodes: &[usize],
    duration: Duration,
) -> Result<f64, Violation> {
    const SAMPLE_COUNT: u32 = 1000;
    let mut leading_count = 0;
    for _ in 0..SAMPLE_COUNT {
        world.run_for(duration / SAMPLE_COUNT)?;
        leading_count += u32::from(nodes.contains(&world.get_primary()));
    }
    Ok(f64::from(leading_count) / f64::from(SAMPLE_COUNT))
}

/// Returns whether `packet` is one that a script, which speaks for `liar`, suppresses.
fn is_suppressed(packet: &Packet, liar: usize) -> bool {
    packet.source == Endpoint::Node(liar) && packet.payload.get_kind() != MessageKind::Heartbeat
}

/// Keeps the backups from comparing their headers, as a primary does that signs no two for adjacent sequences.
fn drop_evidence(world: &mut World) {
    drop_packets(world, |packet| {
        matches!(
            packet.payload,
            Payload::Peer(PeerMessage::ProposalHeader(_) | PeerMessage::Equivocation(_))
        )
    });
}

fn check_answers(misbehaviour: Misbehaviour) {
    run_scenario(|world| {
        world.make_node_lie(world.get_primary(), &[misbehaviour]);
        drop_evidence(world);
        for _ in 0..20 {
            let start = world.get_time();
            complete_requests(world, 1)?;
            assert!(
                world.get_time() - start < WAIT_MAX,
                "{:?}",
                world.get_time() - start
            );
        }
        assert!(world.get_count(Counter::Halted) > 0);
        Ok(())
    });
}

#[test]
fn backups_that_have_halted_the_view_answer_for_its_certified_batches() {
    check_answers(Misbehaviour::HaltedBackups);
}

#[test]
fn backups_that_have_voted_for_a_fork_answer_for_the_certified_batches() {
    check_answers(Misbehaviour::ForkedBackups);
}

#[test]
fn backup_that_has_left_a_longer_fork_answers_and_restarts_without_a_fence() {
    run_scenario(|world| {
        let victim = get_backup(world, 1);
        world.make_node_lie(world.get_primary(), &[Misbehaviour::HaltedBackups]);
        drop_evidence(world);
        let mut content = create_next_batch(world, world.get_wall_time());
        for _ in 0..6 {
            content.parent = inject_proposal(world, &[victim], content.clone());
            content.timestamp = content.timestamp.next();
        }
        world.run_for(to_duration(20))?;
        assert_eq!(world.get_synced_state(victim).tip, content.parent);

        let view = world.get_view();
        complete_requests(world, 1)?;
        world.run_for(to_duration(60))?;
        assert_eq!(world.get_view(), view);
        assert!(world.get_synced_state(victim).tip.sequence < content.parent.sequence);

        world.crash_node(victim, Crash::PowerLoss)?;
        world.start_node(victim)?;
        wait_for_catch_up(world, victim)?;
        assert_eq!(world.get_count(Counter::Fenced), 0);
        Ok(())
    });
}

/// A lying primary can make any replica's votes look late to any other, by delaying its proposals.
#[test]
fn replicas_that_see_different_peers_as_slow_do_not_skip_every_correct_primary() {
    run_configured_scenario(shorten_terms, |world| {
        let liars = list_last_backups(world);
        let correct_nodes = (0..world.get_node_count()).filter(|node| !liars.contains(node));
        let ring = Vec::from_iter(correct_nodes.map(Endpoint::Node));
        drop_packets(world, move |packet| {
            let index = ring.iter().position(|node| *node == packet.source);
            is_vote(packet)
                && index.is_some_and(|index| packet.target == ring[(index + 1) % ring.len()])
        });
        run_load(world, to_duration(500))?;
        for liar in &liars {
            world.make_node_lie(*liar, &[Misbehaviour::EagerTimeout]);
        }

        let share = measure_primary_share(world, &liars, to_duration(30_000))?;
        assert!(share < 0.5, "{share}");
        assert!(world.get_count(Counter::Suspected(Suspicion::Skipped)) > 0);
        Ok(())
    });
}

#[test]
fn rejoin_request_that_only_the_primary_sees_is_charged_by_every_replica() {
    run_configured_scenario(shorten_terms, |world| {
        let (liar, view) = (get_backup(world, 1), world.get_view());
        world.make_node_lie(liar, &[Misbehaviour::PrivateRejoin]);
        world.run_for(to_duration(20_000))?;
        // Ten terms, a burst of four resignations, and one more per 5 s.
        let view_count = world.get_view().0 - view.0;
        assert!((12..=18).contains(&view_count), "{view_count}");
        Ok(())
    });
}

#[test]
fn liars_that_keep_asking_to_rejoin_lead_less_than_half_of_the_time() {
    run_configured_scenario(shorten_terms, |world| {
        let liars = list_last_backups(world);
        for liar in &liars {
            world.mark_faulty(*liar);
        }
        let endpoints = Vec::from_iter(liars.iter().copied().map(Endpoint::Node));
        let cluster = Arc::clone(world.get_cluster());
        // Each asks as often as its allowance permits, and only in the term of a correct primary.
        let mut requests = vec![(View(0), 0); liars.len()];
        world.set_interceptor(move |packet| {
            if let Payload::Peer(PeerMessage::Heartbeat(heartbeat)) = &mut packet.payload
                && let Some(index) = endpoints.iter().position(|liar| *liar == packet.source)
                && !endpoints.contains(&Endpoint::Node(
                    cluster.get_primary(heartbeat.view).to_index(),
                ))
            {
                let (_, next_request_us) = requests[index];
                if heartbeat.sent_us >= next_request_us
                    && requests.iter().all(|(view, _)| *view != heartbeat.view)
                {
                    requests[index] = (heartbeat.view, next_request_us + 5_000_000);
                }
                heartbeat.rejoin_view = Some(requests[index].0.next());
            }
            // They never resign.
            match packet.payload {
                Payload::Peer(PeerMessage::Timeout { .. })
                    if endpoints.contains(&packet.source) =>
                {
                    Verdict::Drop
                }
                _ => Verdict::Deliver,
            }
        });
        // This exhausts the bursts.
        world.run_for(to_duration(100_000))?;
        let share = measure_primary_share(world, &liars, to_duration(60_000))?;
        assert!(share < 0.5, "{share}");
        Ok(())
    });
}

#[test]
fn commit_proofs_of_an_earlier_view_do_not_prolong_a_view_that_never_starts() {
    run_configured_scenario(
        |configuration| configuration.limits.speculation_window = 64,
        |world| {
            let (liar, view) = (get_backup(world, 1), world.get_view().next());
            world.mark_faulty(liar);
            world.set_interceptor(move |packet| match packet.payload {
                _ if is_suppressed(packet, liar) => Verdict::Drop,
                Payload::Peer(PeerMessage::LocalCommit(_)) => Verdict::Hold,
                _ => Verdict::Deliver,
            });
            complete_requests(world, 20)?;
            world.wait_until("the liar is the primary", |world| world.get_view() == view)?;

            let proofs = assemble_commit_proofs(world.get_cluster(), world.get_held_packets());
            for proof in &proofs[..10] {
                let answer = create_startup_answer(Progress {
                    commit_proof: Some(proof.clone()),
                    ..Progress::default()
                });
                for node in (0..world.get_node_count()).filter(|node| *node != liar) {
                    world.inject_message(liar, node, answer.clone());
                }
                world.run_for(WAIT_MAX / 10)?;
            }
            assert!(world.get_view() > view);
            Ok(())
        },
    );
}

#[test]
fn primary_that_censors_behind_a_full_window_and_busy_executors_is_replaced() {
    run_configured_scenario(
        // An empty batch executes in several milliseconds.
        |configuration| configuration.execution_delay_per_kib = to_duration(100),
        |world| {
            world.run_for(to_duration(200))?;
            let (liar, view, backups) =
                (world.get_primary(), world.get_view(), list_backups(world));
            world.mark_faulty(liar);
            drop_packets(world, move |packet| is_suppressed(packet, liar));
            let mut content = create_next_batch(world, world.get_wall_time());
            let unfinished_count = 2 * world.get_cluster().get_limits().speculation_window;
            for millisecond in 0..WAIT_MAX.as_millis() {
                let final_sequence = get_running_status(world, backups[0]).final_sequence;
                while world.get_view() == view
                    && content.parent.sequence.0 < final_sequence.0 + unfinished_count
                {
                    content.timestamp = content.timestamp.next();
                    content.parent = inject_proposal(world, &backups, content.clone());
                }
                if millisecond == 50 {
                    world.submit_request(0);
                }
                world.run_for(to_duration(1))?;
            }
            assert!(world.get_view() > view);
            assert!(world.get_count(Counter::Suspected(Suspicion::Censorship)) > 0);
            Ok(())
        },
    );
}

/// Each proposal arrives just before the backup would fetch, and the others advance about twice as fast.
#[test]
fn backup_fetches_although_the_primary_keeps_sending_it_old_proposals() {
    run_configured_scenario(
        |configuration| configuration.limits = Default::default(),
        |world| {
            let (liar, victim) = (world.get_primary(), get_backup(world, 1));
            world.mark_faulty(liar);
            world.set_interceptor(move |packet| match packet.payload {
                Payload::Peer(PeerMessage::Proposal(_))
                    if packet.target == Endpoint::Node(victim) =>
                {
                    Verdict::Hold
                }
                _ => Verdict::Deliver,
            });
            world.set_load(Some(Duration::from_micros(200)));
            let mut proposals = VecDeque::new();
            let mut certified_sequences = Vec::new();
            for _ in 0..600 {
                proposals.extend(world.take_held_packets());
                if let Some(proposal) = proposals.pop_front() {
                    world.inject_packet(proposal);
                }
                world.run_for(to_duration(2))?;
                certified_sequences.push(get_running_status(world, liar).certified_sequence);
            }
            // The backup is less than 300 ms behind.
            assert!(
                get_running_status(world, victim).certified_sequence > certified_sequences[450]
            );
            Ok(())
        },
    );
}
