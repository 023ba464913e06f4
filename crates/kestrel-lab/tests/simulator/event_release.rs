//! When a replica emits the events of a batch that has no commit proof yet (rule O10).

use kestrel_lab::simulator::{Counter, Endpoint, Payload, Verdict, Violation, World};
use kestrel_protocol::admin::AdminOperation;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::request::Action;

use crate::raw_client::*;
use crate::support::*;

/// Orders one request that no certificate covers, and returns how many replicas take its batch for unanimous.
fn count_unanimous(world: &mut World, skipped: Option<usize>) -> Result<u64, Violation> {
    world.run_for(to_duration(20))?;
    let initial_count = world.get_count(Counter::CompleteBatch);
    drop_packets(world, move |packet| {
        is_vote(packet) || skipped.map(Endpoint::Node) == Some(packet.target)
    });
    world.submit_request(0);
    world.run_for(to_duration(15))?;
    Ok(world.get_count(Counter::CompleteBatch) - initial_count)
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

/// Orders one request without the last backup. Only `sender_count` replicas' local commits arrive, with signatures that
/// form no commit proof. Returns how many replicas apply the batch.
fn count_applications(world: &mut World, sender_count: usize) -> Result<u64, Violation> {
    world.run_for(to_duration(20))?;
    let initial_count = world.get_count(Counter::CompleteBatch);
    let get_endpoint = |distance| Endpoint::Node(get_backup(world, distance));
    let skipped = get_endpoint(world.get_node_count() - 1);
    let senders: Vec<_> = (0..sender_count).map(get_endpoint).collect();
    world.set_interceptor(move |packet| {
        let mut is_delivered = packet.target != skipped;
        if let Payload::Peer(PeerMessage::LocalCommit(local_commit)) = &mut packet.payload {
            local_commit.signature.0[0] ^= 1;
            is_delivered &= senders.contains(&packet.source);
        }
        if is_delivered {
            Verdict::Deliver
        } else {
            Verdict::Drop
        }
    });
    world.submit_request(0);
    world.run_for(to_duration(15))?;
    Ok(world.get_count(Counter::CompleteBatch) - initial_count)
}

#[test]
fn batch_that_a_quorum_has_committed_is_applied_without_a_commit_proof() {
    run_scenario(|world| {
        let quorum_size = world.get_cluster().get_quorum_size();
        let expected_count = world.get_node_count() as u64 - 1;
        assert_eq!(count_applications(world, quorum_size)?, expected_count);
        Ok(())
    });
}

#[test]
fn batch_with_one_local_commit_fewer_than_a_quorum_is_not_applied() {
    run_scenario(|world| {
        // Each replica also has its own local commit.
        let sender_count = world.get_cluster().get_quorum_size() - 2;
        assert_eq!(count_applications(world, sender_count)?, 0);
        Ok(())
    });
}

#[test]
fn batches_from_a_revocation_on_are_not_applied_before_it_is_final() {
    run_scenario(|world| {
        world.run_for(to_duration(20))?;
        let initial_count = world.get_count(Counter::CompleteBatch);
        drop_packets(world, is_vote);
        world.exempt_client(1);
        let revocation = codec::encode(&AdminOperation::RevokeClient {
            client: ClientId(1),
        });
        let body = [
            encode_open(),
            encode_request(1, Action::Administer(&revocation)),
        ];
        let firm_client = ClientId::from_firm(ReplicaId(1));
        send_envelope(world, firm_client, world.get_primary(), body.concat());
        world.run_for(to_duration(5))?;

        let request = world.submit_request(0);
        world.run_for(to_duration(15))?;
        assert!(world.get_completion(request).is_some());
        assert_eq!(world.get_count(Counter::CompleteBatch), initial_count);
        Ok(())
    });
}
