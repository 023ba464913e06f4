//! When the replicas expect the fast path (rule C3), when a batch counts as unanimous (rule O10), and when an idle
//! primary proposes.

use std::cell::Cell;
use std::rc::Rc;

use kestrel_book::{
    ClientOrderId, ExtendedOperation, MarketOperation, NewOrder, Operation, OperationResult, Price,
    Quantity, Request, Side,
};
use kestrel_lab::simulator::check::history::FinalOutcome;
use kestrel_lab::simulator::{
    Configuration, Counter, Endpoint, Packet, Payload, Verdict, Violation, World,
};
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::codec;
use kestrel_protocol::message::peer::PeerMessage;

use crate::support::*;

/// Runs a load for `milliseconds` in which `is_dropped` packets are lost, and returns what the last proposal expects.
fn find_expectation(
    world: &mut World,
    milliseconds: u64,
    is_dropped: impl Fn(&Packet) -> bool + 'static,
) -> Result<bool, Violation> {
    let expectation = Rc::new(Cell::new(None));
    let recorded = expectation.clone();
    world.set_interceptor(move |packet| {
        if let Payload::Peer(PeerMessage::Proposal(proposal)) = &packet.payload {
            recorded.set(Some(proposal.expects_fast_path));
        }
        if is_dropped(packet) {
            Verdict::Drop
        } else {
            Verdict::Deliver
        }
    });
    run_load(world, to_duration(milliseconds))?;
    Ok(expectation.get().expect("the load has caused a proposal"))
}

#[test]
fn fast_path_is_not_expected_while_a_disk_is_slow() {
    run_scenario(|world| {
        assert!(find_expectation(world, 400, |_| false)?);
        let backup = get_backup(world, 1);
        world.set_extra_sync_delay(backup, to_duration(20));
        assert!(!find_expectation(world, 100, |_| false)?);

        world.set_extra_sync_delay(backup, to_duration(0));
        assert!(find_expectation(world, 400, |_| false)?);
        Ok(())
    });
}

#[test]
fn fast_path_is_not_expected_once_a_backup_ignores_its_clients() {
    run_scenario(|world| {
        let backup = Endpoint::Node(get_backup(world, 1));
        let is_dropped = move |packet: &Packet| packet.source == backup && is_to_client(packet);
        assert!(!find_expectation(world, 600, is_dropped)?);
        Ok(())
    });
}

#[test]
fn fast_path_is_expected_again_after_a_backup_has_answered_its_clients_late() {
    run_scenario(|world| {
        let backup = Endpoint::Node(get_backup(world, 1));
        let is_dropped = move |packet: &Packet| packet.source == backup && is_to_client(packet);
        assert!(find_expectation(world, 300, |_| false)?);
        assert!(!find_expectation(world, 200, is_dropped)?);
        assert!(find_expectation(world, 400, |_| false)?);
        Ok(())
    });
}

#[test]
fn reports_count_for_nothing_while_execution_has_a_backlog() {
    run_configured_scenario(
        |configuration| configuration.execution_delay_per_kib = to_duration(20),
        |world| {
            let backup = Endpoint::Node(get_backup(world, 1));
            let is_dropped = move |packet: &Packet| packet.source == backup && is_to_client(packet);
            assert!(find_expectation(world, 1500, is_dropped)?);
            Ok(())
        },
    );
}

/// Orders one request that no certificate covers, and returns how many replicas take its batch for unanimous.
fn count_unanimous(world: &mut World, skipped: Option<usize>) -> Result<u64, Violation> {
    world.run_for(to_duration(20))?;
    let initial_count = world.get_count(Counter::UnanimousBatch);
    drop_packets(world, move |packet| {
        is_vote(packet) || skipped.map(Endpoint::Node) == Some(packet.target)
    });
    world.submit_request(0);
    world.run_for(to_duration(15))?;
    Ok(world.get_count(Counter::UnanimousBatch) - initial_count)
}

#[test]
fn batch_that_all_have_stored_is_applied_without_a_certificate() {
    run_scenario(|world| {
        assert_eq!(count_unanimous(world, None)?, world.get_node_count() as u64);
        Ok(())
    });
}

#[test]
fn batch_that_one_replica_lacks_is_not_unanimous() {
    run_scenario(|world| {
        let backup = get_backup(world, 1);
        assert_eq!(count_unanimous(world, Some(backup))?, 0);
        Ok(())
    });
}

#[test]
fn idle_cluster_removes_the_orders_of_a_kill_switch_without_further_requests()
-> Result<(), Violation> {
    let mut world = World::start(Configuration {
        limits: Limits::default(),
        ..Configuration::new(4)
    })?;
    for id in (0..6000).map(ClientOrderId) {
        let order = NewOrder::new(
            id,
            "KESTRELS".parse().unwrap(),
            Side::Buy,
            Some(Price(100)),
            Quantity(1),
        );
        let request = world.submit_operation(0, codec::encode(&Operation::New(order)));
        if id.0 % 500 == 0 {
            world.wait_for_completion(request)?;
        }
    }
    let execute_operation = |world: &mut World, operation| {
        let bytes = Request::Extended(ExtendedOperation::Market(operation).into()).encode();
        let request = world.submit_operation(0, bytes);
        match world.wait_for_completion(request).unwrap().outcome {
            FinalOutcome::Executed { result, .. } => {
                codec::decode::<OperationResult>(&result).unwrap()
            }
            outcome => panic!("unexpected outcome {outcome:?}"),
        }
    };
    let count_orders =
        |world: &mut World| match execute_operation(world, MarketOperation::GetClient) {
            OperationResult::Client(client) => client.order_count,
            result => panic!("unexpected result {result:?}"),
        };

    assert_eq!(count_orders(&mut world), 6000);
    execute_operation(
        &mut world,
        MarketOperation::SetKillSwitch {
            session: None,
            is_engaged: true,
        },
    );
    world.run_for(to_duration(200))?;
    assert_eq!(count_orders(&mut world), 0);
    Ok(())
}
