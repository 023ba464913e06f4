//! Partitions.

use kestrel_lab::simulator::{Counter, Endpoint, Payload, World};
use kestrel_protocol::client::Path;
use kestrel_protocol::message::peer::PeerMessage;

use crate::support::*;

fn block_one_way(world: &mut World, node: usize, is_outbound: bool) {
    drop_packets(world, move |packet| {
        Endpoint::Node(node)
            == if is_outbound {
                packet.source
            } else {
                packet.target
            }
    });
}

#[test]
fn primary_behind_a_one_way_partition_is_replaced() {
    for is_outbound in [false, true] {
        run_scenario(|world| {
            let view = world.get_view();
            block_one_way(world, world.get_primary(), is_outbound);
            complete_requests(world, 5)?;
            assert!(world.get_view() > view);
            Ok(())
        });
    }
}

#[test]
fn backup_behind_a_one_way_partition_causes_no_view_change() {
    for is_outbound in [false, true] {
        run_scenario(|world| {
            let view = world.get_view();
            block_one_way(world, get_backup(world, 1), is_outbound);
            assert!(run_load(world, to_duration(1000))? > 500);
            assert_eq!(world.get_view(), view);
            Ok(())
        });
    }
}

#[test]
fn client_that_reaches_only_a_quorum_without_the_primary_completes() {
    run_scenario(|world| {
        let mut unreachable = list_last_backups(world);
        unreachable[0] = world.get_primary();
        for node in unreachable {
            world
                .get_link_faults(Endpoint::Client(0), Endpoint::Node(node))
                .is_severed = true;
        }
        world.run_for(to_duration(20))?;
        let (view, request) = (world.get_view(), world.submit_request(0));
        assert_eq!(world.wait_for_completion(request)?.path, Path::Commit);
        complete_requests(world, 10)?;
        assert!(world.get_count(Counter::ForwardedEnvelope) > 0 && world.get_view() == view);
        Ok(())
    });
}

#[test]
fn client_that_hears_less_than_a_quorum_completes_nothing() {
    run_scenario(|world| {
        for node in 0..=world.get_cluster().get_fault_limit() {
            world
                .get_link_faults(Endpoint::Node(node), Endpoint::Client(0))
                .is_blocked = true;
        }
        let request = world.submit_request(0);
        world.run_for(to_duration(1000))?;
        assert!(world.get_completion(request).is_none());
        Ok(())
    });
}

#[test]
fn fetched_certificate_completes_a_request_when_only_one_replica_hears_votes() {
    run_scenario(|world| {
        let view = world.get_view();
        let silent = Endpoint::Node(get_backup(world, 1));
        let collector = Endpoint::Node(get_backup(world, 2));
        drop_packets(world, move |packet| {
            let is_vote = matches!(packet.payload, Payload::Peer(PeerMessage::Vote(_)));
            packet.source == silent || (is_vote && packet.target != collector)
        });

        let request = world.submit_request(0);
        assert_eq!(world.wait_for_completion(request)?.path, Path::Commit);
        assert_eq!(world.get_view(), view);
        Ok(())
    });
}

#[test]
fn replica_that_hears_no_quorum_is_not_active() {
    run_scenario(|world| {
        drop_packets(world, |packet| {
            matches!(
                (packet.source, packet.target),
                (Endpoint::Node(_), Endpoint::Node(_))
            )
        });
        world.run_for(to_duration(2000))?;
        assert!((0..world.get_node_count()).all(|node| !world.is_active(node)));
        Ok(())
    });
}
