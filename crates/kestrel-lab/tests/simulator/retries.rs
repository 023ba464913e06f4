//! Retries return the original result. The history checker compares each with the reference book.

use kestrel_lab::simulator::check::history::FinalOutcome;
use kestrel_lab::simulator::{Counter, Crash, Endpoint, MessageKind, Payload, World};
use kestrel_protocol::client::RequestOptions;
use kestrel_protocol::ids::{Position, SessionId};
use kestrel_protocol::message::peer::PeerMessage;

use crate::state_transfer::create_lagging_node;
use crate::support::*;

fn get_position(outcome: &FinalOutcome) -> Position {
    let FinalOutcome::Executed { position, .. } = outcome else {
        panic!("{outcome:?} has no position")
    };
    *position
}

fn count_executions(world: &mut World) -> usize {
    world.replay_history().len()
}

#[test]
fn retry_after_rollback_executes_once() {
    run_scenario(|world| {
        // Only the primary executes the request, and is then cut off.
        let primary = world.get_primary();
        let tip = world.get_synced_state(primary).tip;
        drop_packets(world, move |packet| {
            packet.source == Endpoint::Node(primary)
        });
        let request = world.submit_request(0);
        world.wait_until("the primary has voted", |world| {
            world.get_synced_state(primary).tip != tip
        })?;
        world.wait_for_completion(request)?;
        world.heal_network();
        wait_for_catch_up(world, primary)?;
        assert!(world.get_count(Counter::RolledBack) > 0);
        assert_eq!(count_executions(world), 1);
        Ok(())
    });
}

#[test]
fn retry_after_a_view_change_returns_the_original_result() {
    run_scenario(|world| {
        drop_packets(world, |packet| packet.target == Endpoint::Client(1));
        let request = world.submit_request(1);
        world.run_for(to_duration(10))?;
        world.crash_node(world.get_primary(), Crash::PowerLoss)?;
        complete_requests(world, 2)?;
        world.heal_network();
        assert_eq!(
            get_position(&world.wait_for_completion(request)?.outcome),
            Position(0)
        );
        assert_eq!(count_executions(world), 3);
        Ok(())
    });
}

#[test]
fn retry_after_state_transfer_is_answered_from_the_transferred_cache() {
    run_scenario(|world| {
        world.crash_node(get_backup(world, 2), Crash::Kill)?;
        let request = world.submit_request(1);
        drop_packets(world, |packet| packet.target == Endpoint::Client(1));
        let node = create_lagging_node(world)?;
        world.start_node(node)?;
        wait_for_catch_up(world, node)?;
        assert_eq!(world.get_count(Counter::StateTransferFinished), 1);
        // The quorum now needs the reply of the replica that never executed the request.
        list_last_backups(world)
            .into_iter()
            .try_for_each(|other| world.crash_node(other, Crash::Kill))?;
        world.heal_network();
        assert!(get_position(&world.wait_for_completion(request)?.outcome) <= Position(1));
        assert_eq!(count_executions(world), 151);
        Ok(())
    });
}

#[test]
fn restarted_client_learns_what_executed_and_shuts_out_its_old_requests() {
    run_scenario(|world| {
        drop_packets(world, is_to_client);
        world.submit_request(0);
        world.run_for(to_duration(5))?;
        world.partition_network(&[Endpoint::Client(0)]);
        let submissions = record_packets(world, |packet| {
            packet.payload.get_kind() == MessageKind::Submission
        });
        world.submit_request(0);
        world.run_for(to_duration(5))?;
        world.heal_network();
        world.restart_client(0)?;
        world.wait_until("the sessions are resumed", World::are_sessions_open)?;
        let recovered = &world.get_client_history().recovered;
        assert_eq!(
            Vec::from_iter(recovered.iter().map(|(_, outcome)| get_position(outcome))),
            [Position(0)]
        );
        assert!(!submissions.borrow().is_empty());
        submissions
            .take()
            .into_iter()
            .for_each(|packet| world.inject_packet(packet));
        world.run_for(to_duration(20))?;
        assert_eq!(count_executions(world), 1);
        Ok(())
    });
}

/// Session 1 fills the client's cache, and the envelope with its acknowledgement is lost.
#[test]
fn receipt_request_that_must_retry_later_does_not_block_the_acknowledgement_that_frees_it() {
    run_configured_scenario(
        |configuration| {
            (
                configuration.limits.session_window,
                configuration.limits.results_per_client_max,
            ) = (2, 2);
            configuration.tuning.in_flight_bytes_max = 1;
        },
        |world| {
            let requests = [(); 2].map(|()| {
                world
                    .submit_in_session(0, SessionId(1), RequestOptions::default())
                    .unwrap()
            });
            world.wait_for_completion(requests[0])?;
            let options = RequestOptions {
                needs_receipt: true,
                ..RequestOptions::default()
            };
            let request = world.submit_in_session(0, SessionId(0), options).unwrap();
            drop_packets(world, |packet| {
                packet.payload.get_kind() == MessageKind::Submission
                    || matches!(packet.payload, Payload::Peer(PeerMessage::Forward { .. }))
            });
            world.run_for(to_duration(10))?;
            world.heal_network();
            world.wait_for_completion(request).map(|_| ())
        },
    );
}
