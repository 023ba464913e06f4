//! A replica that catches up beside a load that the cluster cannot keep up with (rule R4).

use std::time::Duration;

use kestrel_lab::simulator::{CheckResult, Configuration, Counter, Endpoint, World};
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::nonce::NonceGenerator;

use crate::raw_client::*;
use crate::support::*;

/// Offers 2 MB/s, of which the executors finish 1.3.
fn run_overload(world: &mut World, duration: Duration) -> CheckResult {
    let end = world.get_time() + duration;
    while world.get_time() < end {
        send_envelope(world, ClientId(1), world.get_primary(), create_filler());
        world.run_for(to_duration(15))?;
    }
    Ok(())
}

#[test]
fn new_member_joins_a_saturated_cluster() -> CheckResult {
    let mut configuration = Configuration {
        limits: Limits::default(),
        replacements: vec![ReplicaId(3)],
        execution_delay_per_kib: Duration::from_micros(800),
        ..Configuration::new(4)
    };
    // Execution is 20 times slower than on a real machine, so these limits are scaled too.
    configuration.capacity.unexecuted_bytes_max /= 20;
    configuration.timing.lateness_limit *= 20;
    let world = &mut World::start(configuration)?;
    world.exempt_client(1);
    let new_node = world.get_joining_node(1);
    world.partition_network(&[Endpoint::Node(new_node)]);
    world.approve_replacement();
    run_overload(world, to_duration(4000))?;

    world.heal_network();
    let deadline = world.get_time() + to_duration(30_000);
    let count_missing_batches = |world: &World| {
        let get_sequence = |node| get_running_status(world, node).final_sequence.0;
        get_sequence(0).saturating_sub(get_sequence(new_node))
    };
    while !world.is_active(new_node) {
        assert!(
            world.get_time() < deadline,
            "{} batches behind",
            count_missing_batches(world)
        );
        run_overload(world, to_duration(100))?;
    }
    for (counter, _) in list_suspicions(world) {
        assert!(
            !matches!(counter, Counter::Suspected(reason) if reason.is_fault()),
            "{counter:?}"
        );
    }
    Ok(())
}

/// The window lets 60 KB through per sync of 20 ms, so a correct primary needs seconds for the queued 6 MiB.
#[test]
fn backlog_of_several_seconds_does_not_make_a_correct_primary_suspect() -> CheckResult {
    let mut configuration = Configuration {
        limits: Limits::default(),
        client_count: 3,
        ..Configuration::new(4)
    };
    configuration.limits.batch_bytes_max = 64 << 10;
    configuration.limits.speculation_window = 2;
    configuration.sync_delay = to_duration(20);
    configuration.timing.lateness_limit *= 40;
    let world = &mut World::start(configuration)?;
    let (view, suspicions) = (world.get_view(), list_suspicions(world));
    for client in 0..3 {
        world.exempt_client(client);
        let mut nonces = NonceGenerator::default();
        for index in 0..68 {
            let nonce = nonces.generate_nonce(view, 0);
            let submission =
                create_submission(world, ClientId(client as u32), nonce, create_filler());
            send_submission(world, world.get_primary(), submission.clone());
            if (client, index) == (1, 67) {
                for backup in list_backups(world) {
                    send_submission(world, backup, submission.clone());
                }
            }
        }
    }
    world.run_for(to_duration(1200))?;
    assert!(world.get_count(Counter::ForwardedEnvelope) >= 2 * 3);
    assert_eq!(list_suspicions(world), suspicions);
    Ok(())
}
