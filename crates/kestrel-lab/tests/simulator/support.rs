//! Steps that many scenarios share.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use kestrel_lab::simulator::{
    CheckResult, Configuration, Counter, Crash, Endpoint, Packet, Payload, Verdict, Violation,
    World, create_replica_key,
};
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind, HistoryPoint};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::Mac;
use kestrel_protocol::envelope::Envelope;
use kestrel_protocol::ids::{Sequence, Timestamp};
use kestrel_protocol::message::client::ToReplica;
use kestrel_protocol::message::consensus::{CommitProof, ProposalHeader};
use kestrel_protocol::message::peer::{PeerMessage, Progress, Proposal, StartupAnswer};
use kestrel_protocol::signed::{Quorum, Signable, Signed};
use kestrel_protocol::status::ReplicaStatus;

/// Mean interval of a load that keeps several requests in flight.
pub const LOAD_INTERVAL: Option<Duration> = Some(Duration::from_millis(2));

pub const fn to_duration(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Runs `scenario` on a started cluster, then heals it and checks progress and the history. Setting the environment
/// variable `KESTREL_TRACE` prints every event.
pub fn run_scenario(scenario: impl Fn(&mut World) -> CheckResult) {
    run_configured_scenario(|_| {}, scenario);
}

pub fn run_configured_scenario(
    adjust: impl Fn(&mut Configuration),
    scenario: impl Fn(&mut World) -> CheckResult,
) {
    for replica_count in [4, 7] {
        let mut configuration = Configuration::new(replica_count);
        configuration.is_traced = std::env::var_os("KESTREL_TRACE").is_some();
        adjust(&mut configuration);
        let result = World::start(configuration).and_then(|mut world| {
            scenario(&mut world)?;
            world.heal_and_check()
        });
        result.unwrap_or_else(|violation| panic!("{replica_count} replicas: {violation}"));
    }
}

/// Returns the node that becomes primary `distance` views from now.
pub fn get_backup(world: &World, distance: usize) -> usize {
    (world.get_primary() + distance) % world.get_cluster().get_replica_count()
}

/// Returns the `f` backups that become primary last.
pub fn list_last_backups(world: &World) -> Vec<usize> {
    let cluster = world.get_cluster();
    (1..=cluster.get_fault_limit())
        .map(|offset| get_backup(world, cluster.get_replica_count() - offset))
        .collect()
}

pub fn get_running_status(world: &World, node: usize) -> ReplicaStatus {
    world.get_status(node).expect("the node is running")
}

pub fn count_completions(world: &World) -> usize {
    world
        .get_client_history()
        .requests
        .iter()
        .filter(|request| request.completion.is_some())
        .count()
}

/// Completes `request_count` requests of client 0, each in its own batch.
pub fn complete_requests(world: &mut World, request_count: usize) -> CheckResult {
    (0..request_count).try_for_each(|_| {
        let request = world.submit_request(0);
        world.wait_for_completion(request).map(|_| ())
    })
}

/// Runs the load for `duration`, and returns how many requests completed meanwhile.
pub fn run_load(world: &mut World, duration: Duration) -> Result<usize, Violation> {
    let previous_count = count_completions(world);
    world.set_load(LOAD_INTERVAL);
    world.run_for(duration)?;
    world.set_load(None);
    Ok(count_completions(world) - previous_count)
}

pub fn crash_all_nodes(world: &mut World) -> CheckResult {
    (0..world.get_node_count()).try_for_each(|node| world.crash_node(node, Crash::PowerLoss))
}

pub fn wait_for_catch_up(world: &mut World, node: usize) -> CheckResult {
    let statuses = (0..world.get_node_count()).filter_map(|other| world.get_status(other));
    let sequence = statuses
        .map(|status| status.final_sequence)
        .max()
        .unwrap_or(Sequence(0));
    world.wait_until("the node is active and has caught up", |world| {
        world.is_active(node) && get_running_status(world, node).final_sequence >= sequence
    })
}

pub fn drop_packets(world: &mut World, is_dropped: impl Fn(&Packet) -> bool + 'static) {
    world.set_interceptor(move |packet| {
        if is_dropped(packet) {
            Verdict::Drop
        } else {
            Verdict::Deliver
        }
    });
}

/// Delivers every packet, and returns the growing list of those that `is_recorded` selects.
pub fn record_packets(
    world: &mut World,
    is_recorded: impl Fn(&Packet) -> bool + 'static,
) -> Rc<RefCell<Vec<Packet>>> {
    let packets = Rc::new(RefCell::new(Vec::new()));
    let shared = Rc::clone(&packets);
    world.set_interceptor(move |packet| {
        shared
            .borrow_mut()
            .extend(is_recorded(packet).then(|| packet.clone()));
        Verdict::Deliver
    });
    packets
}

pub fn is_to_client(packet: &Packet) -> bool {
    matches!(packet.target, Endpoint::Client(_))
}

/// Returns an empty batch after the primary's synced chain.
pub fn create_next_batch(world: &World, timestamp: Timestamp) -> BatchContent {
    BatchContent {
        parent: world.get_synced_state(world.get_primary()).tip,
        timestamp,
        kind: BatchKind::PROPOSED,
        envelopes: Vec::new(),
    }
}

/// Sends `nodes` a proposal of the primary, which must be marked as faulty. Returns the proposed history.
pub fn inject_proposal(world: &mut World, nodes: &[usize], content: BatchContent) -> HistoryPoint {
    let proposal = create_proposal(world, content);
    for node in nodes {
        world.inject_message(
            world.get_primary(),
            *node,
            PeerMessage::Proposal(proposal.clone()),
        );
    }
    proposal.header.body.compute_point()
}

/// Returns a proposal of `content` that the current primary has signed.
pub fn create_proposal(world: &World, content: BatchContent) -> Proposal {
    let primary = world.get_primary();
    let batch = Arc::new(Batch::from(content));
    let header = ProposalHeader {
        view: world.get_view(),
        parent: batch.parent,
        batch_digest: batch.get_digest(),
    };
    Proposal {
        header: world.sign_as(primary, header),
        // The backups fall back on the signatures.
        macs: vec![Mac::default(); batch.envelopes.len()],
        batch,
        traces: Vec::new(),
        local: Default::default(),
    }
}

pub fn list_backups(world: &World) -> Vec<usize> {
    (1..world.get_cluster().get_replica_count())
        .map(|distance| get_backup(world, distance))
        .collect()
}

pub fn is_vote(packet: &Packet) -> bool {
    matches!(packet.payload, Payload::Peer(PeerMessage::Vote(_)))
}

/// Returns the envelope that a client submits in `packet`.
pub fn get_envelope(packet: &Packet) -> Option<&Envelope> {
    match &packet.payload {
        Payload::ToReplica(ToReplica::Submit { submission, .. }) => Some(&submission.envelope),
        _ => None,
    }
}

/// Returns how often correct replicas have timed a view out, by reason.
pub fn list_suspicions(world: &World) -> Vec<(Counter, u64)> {
    let counts = world.get_coverage().iter_counts();
    counts
        .filter(|(counter, _)| matches!(counter, Counter::Suspected(_)))
        .collect()
}

/// Signs `body` with the genesis keys of the first `2f + 1` replicas.
pub fn forge_quorum<T: Signable + Copy>(cluster: &Cluster, body: T) -> Quorum<T> {
    let sign = |id| {
        (
            id,
            Signed::sign(body, cluster, id, &create_replica_key(id)).signature,
        )
    };
    let signers = cluster.iter_replicas().take(cluster.get_quorum_size());
    let signatures = signers.map(sign).collect();
    Quorum { body, signatures }
}

/// Returns the commit proofs that the local commits in `packets` complete, shortest history first.
pub fn assemble_commit_proofs(cluster: &Cluster, packets: &[Packet]) -> Vec<CommitProof> {
    let mut statements = BTreeMap::new();
    for packet in packets {
        if let Payload::Peer(PeerMessage::LocalCommit(signed)) = &packet.payload {
            let (_, signatures) = statements
                .entry(signed.body.0.get_rank())
                .or_insert((signed.body, BTreeMap::new()));
            signatures.insert(signed.signer, signed.signature);
        }
    }
    let proofs = statements.into_values().map(|(body, signatures)| Quorum {
        body,
        signatures: signatures
            .into_iter()
            .take(cluster.get_quorum_size())
            .collect(),
    });
    proofs.filter(|proof| proof.is_valid(cluster)).collect()
}

/// Returns an unrequested startup answer, with which a liar can pass on any proof.
pub fn create_startup_answer(progress: Progress) -> PeerMessage {
    PeerMessage::StartupAnswer(Box::new(StartupAnswer {
        nonce: 0,
        is_fenced: false,
        progress,
        signed_by_requester: Default::default(),
    }))
}
