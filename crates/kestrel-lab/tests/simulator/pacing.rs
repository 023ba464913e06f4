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
