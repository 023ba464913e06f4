//! What the commit path costs (rule C3), and when an idle primary proposes.

use kestrel_book::{
    ClientOrderId, ExtendedOperation, MarketOperation, NewOrder, Operation, OperationResult, Price,
    Quantity, Request, Side,
};
use std::time::Duration;

use kestrel_lab::simulator::check::history::FinalOutcome;
use kestrel_lab::simulator::{Configuration, Endpoint, Verdict, Violation, World};
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::codec;

use crate::support::*;

/// Returns the mean latency of requests that are sent `interval` apart.
fn measure_latency(world: &mut World, interval: Duration) -> Result<Duration, Violation> {
    const REQUEST_COUNT: u32 = 100;
    const STEP: Duration = Duration::from_micros(50);

    let mut requests = Vec::new();
    let mut total = Duration::ZERO;
    for _ in 0..REQUEST_COUNT {
        requests.push(world.submit_request(0));
        for _ in 0..interval.as_micros() / STEP.as_micros() {
            world.run_for(STEP)?;
            requests.retain(|request| world.get_completion(*request).is_none());
            total += STEP * requests.len() as u32;
        }
    }
    Ok(total / REQUEST_COUNT)
}

/// Requires that `inject_fault` adds at most one hop and one sync to the mean latency.
fn check_added_latency(inject_fault: impl Fn(&mut World)) {
    const SYNC_DELAY: Duration = Duration::from_micros(500);

    let cases =
        [200, 1500].map(|delay_us| [500, 5000, 20_000].map(|interval_us| (delay_us, interval_us)));
    for (network_delay_us, interval_us) in cases.into_iter().flatten() {
        let [network_delay, interval] = [network_delay_us, interval_us].map(Duration::from_micros);
        run_configured_scenario(
            |configuration| {
                configuration.limits = Default::default();
                configuration.network_delay = network_delay;
                configuration.sync_delay = SYNC_DELAY;
            },
            |world| {
                // The replicas measure the round trip meanwhile.
                world.run_for(to_duration(600))?;
                let healthy = measure_latency(world, interval)?;
                inject_fault(world);
                let degraded = measure_latency(world, interval)?;
                assert!(
                    degraded <= healthy + network_delay + SYNC_DELAY,
                    "{network_delay:?} per hop, {interval:?} apart: {healthy:?} to {degraded:?}"
                );
                Ok(())
            },
        );
    }
}

#[test]
fn slow_disk_of_one_backup_adds_at_most_one_hop_and_one_sync() {
    check_added_latency(|world| world.set_extra_sync_delay(get_backup(world, 1), to_duration(50)));
}

#[test]
fn backup_that_ignores_its_clients_adds_at_most_one_hop_and_one_sync() {
    check_added_latency(|world| {
        let backup = Endpoint::Node(get_backup(world, 1));
        world.set_interceptor(move |packet| {
            if packet.source == backup && is_to_client(packet) {
                Verdict::Drop
            } else {
                Verdict::Deliver
            }
        });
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
