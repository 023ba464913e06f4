//! A replica that cannot vote names the cause.

use kestrel_lab::simulator::{Counter, Crash, World};
use kestrel_node::effect::Suspicion;
use kestrel_protocol::status::{Impairment, ReplicaState};

use crate::support::*;

/// Returns the nodes that report `impairment`. No other node may report any.
fn list_impaired_nodes(world: &World, impairment: Impairment) -> Vec<usize> {
    let is_impaired = |node: &usize| {
        let status = get_running_status(world, *node);
        assert!(status.impairment.is_none_or(|actual| actual == impairment));
        assert_eq!(
            status.state == ReplicaState::Impaired,
            status.impairment.is_some()
        );
        status.impairment.is_some()
    };
    (0..world.get_node_count())
        .filter(|node| world.is_running(*node))
        .filter(is_impaired)
        .collect()
}

#[test]
fn replicas_with_wrong_clocks_say_so_before_and_during_the_outage_that_they_cause() {
    for offset_us in [-5_000_000, 5_000_000] {
        run_scenario(|world| {
            let mut nodes = list_last_backups(world);
            nodes.sort();
            for node in &nodes {
                world.set_clock_offset(*node, offset_us);
            }
            assert!(run_load(world, to_duration(700))? > 300);
            assert_eq!(list_impaired_nodes(world, Impairment::WrongClock), nodes);

            if world.get_cluster().get_fault_limit() > 1 {
                world.crash_node(get_backup(world, 1), Crash::Kill)?;
                run_load(world, to_duration(700))?;
                assert_eq!(list_impaired_nodes(world, Impairment::WrongClock), nodes);
                let witness = (0..world.get_node_count())
                    .find(|node| world.is_running(*node) && !nodes.contains(node));
                let status = get_running_status(world, witness.unwrap());
                assert!(
                    status
                        .waiting_for
                        .unwrap()
                        .contains("4 replicas are reachable and voting")
                );
            }

            for node in &nodes {
                world.set_clock_offset(*node, 0);
            }
            world.run_for(to_duration(100))?;
            assert!(list_impaired_nodes(world, Impairment::WrongClock).is_empty());
            Ok(())
        });
    }
}

#[test]
fn primary_with_a_hung_disk_says_so_and_is_replaced_without_blame() {
    run_scenario(|world| {
        let primary = world.get_primary();
        let view = world.get_view();
        world.set_extra_sync_delay(primary, to_duration(2000));
        assert!(run_load(world, to_duration(1300))? > 600);
        assert_eq!(list_impaired_nodes(world, Impairment::HungDisk), [primary]);
        assert!(world.get_view() > view);
        assert_eq!(
            world.get_count(Counter::Suspected(Suspicion::Unreachable)),
            0
        );

        world.set_extra_sync_delay(primary, to_duration(0));
        world.run_for(to_duration(1000))?;
        assert!(list_impaired_nodes(world, Impairment::HungDisk).is_empty());
        Ok(())
    });
}

#[test]
fn paused_replica_does_not_doubt_its_clock() {
    run_scenario(|world| {
        let node = get_backup(world, 1);
        world.pause_node(node);
        world.run_for(to_duration(4000))?;
        world.resume_node(node)?;
        world.run_for(to_duration(1000))?;
        assert_eq!(
            world.get_count(Counter::Impaired(Impairment::WrongClock)),
            0
        );
        Ok(())
    });
}
