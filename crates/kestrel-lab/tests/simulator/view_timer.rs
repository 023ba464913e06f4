//! The view timer grows as far as slow disks need, and an outage does not leave it longer than that (rule V1).

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use kestrel_lab::simulator::{Endpoint, MessageKind, Payload, Verdict, World};
use kestrel_protocol::message::peer::PeerMessage;

use crate::support::*;

fn silence_nodes(world: &mut World, nodes: &[usize], keeps_heartbeats: bool) {
    let sources = Vec::from_iter(nodes.iter().copied().map(Endpoint::Node));
    drop_packets(world, move |packet| {
        sources.contains(&packet.source)
            && !(keeps_heartbeats && packet.payload.get_kind() == MessageKind::Heartbeat)
    });
}

#[test]
fn service_returns_soon_after_a_long_period_with_too_many_faults() {
    for (keeps_heartbeats, delay_max) in [(false, to_duration(1200)), (true, to_duration(4000))] {
        run_scenario(|world| {
            let first_view = world.get_view();
            world.submit_request(0);
            drop_packets(world, is_vote);
            while world.get_view().0 < first_view.0 + 9 {
                world.run_for(to_duration(100))?;
            }

            // The primaries of this view and of the next remain faulty.
            let fault_limit = world.get_cluster().get_fault_limit();
            let faulty_nodes =
                Vec::from_iter((0..fault_limit).map(|index| get_backup(world, index)));
            silence_nodes(world, &faulty_nodes, keeps_heartbeats);
            let start = world.get_time();
            complete_requests(world, 1)?;
            let delay = world.get_time() - start;
            assert!(delay < delay_max, "{delay:?}");
            Ok(())
        });
    }
}

#[test]
fn view_change_finishes_although_the_quorum_needs_very_slow_disks() {
    for is_every_disk_slow in [false, true] {
        run_scenario(|world| {
            let fault_limit = world.get_cluster().get_fault_limit();
            let dead_nodes = Vec::from_iter((0..fault_limit).map(|index| get_backup(world, index)));
            let slow_node = get_backup(world, fault_limit);
            for node in
                (0..world.get_node_count()).filter(|node| is_every_disk_slow || *node == slow_node)
            {
                world.set_extra_sync_delay(node, to_duration(900));
            }
            silence_nodes(world, &dead_nodes, false);
            let request = world.submit_request(0);
            assert!(world.run_until(to_duration(60_000), |world| {
                world.get_completion(request).is_some()
            })?);
            Ok(())
        });
    }
}

#[test]
fn requests_complete_although_every_sync_counts_as_hung() {
    for sync_ms in [1200, 3000] {
        run_scenario(|world| {
            let view = world.get_view();
            for node in 0..world.get_node_count() {
                world.set_extra_sync_delay(node, to_duration(sync_ms));
            }
            world.wait_until("the view ends", |world| world.get_view() > view)?;
            let request = world.submit_request(0);
            assert!(world.run_until(to_duration(30 * sync_ms), |world| {
                world.get_completion(request).is_some()
            })?);
            Ok(())
        });
    }
}

#[test]
fn primary_orders_for_at_most_9_seconds_however_slow_the_disks_are() {
    for sync_ms in [900, 3000, 12_000] {
        run_scenario(|world| {
            // The first and the last timestamp that each view has proposed.
            let spans = Rc::new(RefCell::new(BTreeMap::new()));
            let observed_spans = Rc::clone(&spans);
            world.set_interceptor(move |packet| {
                if let Payload::Peer(PeerMessage::Proposal(proposal)) = &packet.payload {
                    let time_us = proposal.batch.timestamp.0;
                    let mut spans = observed_spans.borrow_mut();
                    if !proposal.batch.envelopes.is_empty() {
                        spans
                            .entry(proposal.header.body.view)
                            .or_insert((time_us, time_us))
                            .1 = time_us;
                    }
                }
                Verdict::Deliver
            });
            for node in 0..world.get_node_count() {
                world.set_extra_sync_delay(node, to_duration(sync_ms));
            }

            let first_view = world.get_view();
            while world.get_view().0 < first_view.0 + 3 {
                let request = world.submit_request(0);
                let is_complete = |world: &World| world.get_completion(request).is_some();
                assert!(
                    world.run_until(to_duration(30 * sync_ms), is_complete)?,
                    "syncs of {sync_ms} ms"
                );
            }
            for (view, (first_us, last_us)) in spans.borrow().iter() {
                assert!(
                    last_us - first_us <= 9_000_000,
                    "view {view} with syncs of {sync_ms} ms"
                );
            }
            Ok(())
        });
    }
}
