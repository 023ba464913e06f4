//! Serving history and chunks, installing a checkpoint, and filling the archive from peers that may lie.

use std::sync::Arc;
use std::time::Duration;

use kestrel_lab::simulator::disk::SimulatedDisk;
use kestrel_lab::simulator::signature::SimulatedKey;
use kestrel_node::effect::LedgerTask;
use kestrel_protocol::batch::FinalRun;
use kestrel_protocol::checkpoint::Manifest;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::{ReplicaId, Sequence, View};
use kestrel_protocol::message::consensus::{Equivocation, ProposalHeader};
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::signed::Signed;

use crate::fixture::{
    CLUSTER, Node, Promises, check_final_runs, create_batch, create_options, create_run,
    create_store, get_point,
};

pub const LAST_SEQUENCE: u64 = 90;

pub fn create_source() -> (SimulatedDisk, Node) {
    let disk = SimulatedDisk::new(0);
    let mut node = Node::create(&disk);
    node.append_through(LAST_SEQUENCE, &mut Promises::default())
        .unwrap();
    node.poll_until_idle();
    (disk, node)
}

pub fn deliver_message(node: &mut Node, peer: ReplicaId, message: PeerMessage) {
    node.run_task(LedgerTask::HandleMessage {
        peer,
        message: Box::new(message),
    });
    node.poll().unwrap();
}

pub fn request_answer(node: &mut Node, request: PeerMessage) -> PeerMessage {
    deliver_message(node, ReplicaId(1), request);
    let deadline = node.now + Duration::from_secs(1);
    loop {
        let is_answer = |(_, message): &(_, PeerMessage)| {
            !matches!(message, PeerMessage::BackfillRequest { .. })
        };
        if let Some(index) = node.sent.iter().position(is_answer) {
            return node.sent.remove(index).1;
        }
        assert!(node.now < deadline, "the request got no answer");
        node.poll().unwrap();
    }
}

pub fn fetch_chunk(node: &mut Node, sequence: Sequence, index: u32) -> Vec<u8> {
    match request_answer(node, PeerMessage::ChunkRequest { sequence, index }) {
        PeerMessage::Chunk { data, .. } => data.to_vec(),
        other => panic!("expected a chunk, got {other:?}"),
    }
}

/// Returns a replica that holds the first batches, the stable checkpoint of `source` and the batches after it.
pub fn create_rebuilt_node(disk: &SimulatedDisk, source: &mut Node) -> Node {
    let checkpoint = source.stable.clone().unwrap();
    let Manifest {
        point,
        chunk_digests,
        ..
    } = &checkpoint.manifest;
    let snapshot = (0..chunk_digests.len() as u32)
        .flat_map(|index| fetch_chunk(source, point.sequence, index))
        .collect();
    let mut node = Node::create(disk);
    node.append_through(6, &mut Promises::default()).unwrap();
    node.run_task(LedgerTask::Install {
        checkpoint: checkpoint.clone(),
        snapshot,
    });
    node.run_task(LedgerTask::Finalize(Arc::new(create_run(
        point.sequence.0,
        LAST_SEQUENCE,
    ))));
    node.poll_until_idle();
    assert_eq!(node.stable, Some(checkpoint));
    node
}

/// Answers the node's backfill requests for `seconds` of virtual time, and returns their count.
pub fn run_backfill(
    node: &mut Node,
    seconds: u64,
    mut answer: impl FnMut(ReplicaId, u64) -> Option<Vec<FinalRun>>,
) -> u64 {
    let (deadline, mut request_count) = (node.now + Duration::from_secs(seconds), 0);
    while node.now < deadline {
        node.poll().unwrap();
        if let Some((peer, PeerMessage::BackfillRequest { first_sequence })) = node.sent.pop() {
            request_count += 1;
            if let Some(runs) = answer(peer, first_sequence.0) {
                let runs = runs.into_iter().map(Arc::new).collect();
                deliver_message(
                    node,
                    peer,
                    PeerMessage::Backfill {
                        first_sequence,
                        runs,
                    },
                );
            }
        }
    }
    request_count
}

pub fn answer_correctly(first: u64) -> Option<Vec<FinalRun>> {
    Some(vec![
        create_run(first, first + 4),
        create_run(first + 5, first + 10),
    ])
}

#[test]
fn history_is_served_from_every_sequence() {
    let (_, mut node) = create_source();
    for first in 0..=LAST_SEQUENCE + 1 {
        let (peer, first_sequence) = (ReplicaId(2), Sequence(first));
        node.run_task(LedgerTask::SendHistory {
            peer,
            first_sequence,
            progress: Box::default(),
        });
        while node.sent.is_empty() {
            node.poll().unwrap();
        }
        let Some((ReplicaId(2), PeerMessage::History(history))) = node.sent.pop() else {
            panic!("no history")
        };
        assert!(history.runs.iter().all(|run| run.is_valid(&CLUSTER)));
        let batches: Vec<_> = history
            .runs
            .iter()
            .flat_map(|run| run.batches.clone())
            .collect();
        let is_held = (1..=LAST_SEQUENCE).contains(&first);
        assert_eq!(
            batches,
            if is_held {
                create_run(first, LAST_SEQUENCE).batches
            } else {
                Vec::new()
            }
        );
    }
}

#[test]
fn missing_or_damaged_chunk_is_answered_with_no_data() {
    let (disk, mut node) = create_source();
    let sequence = node.stable.as_ref().unwrap().manifest.point.sequence;
    assert!(fetch_chunk(&mut node, sequence, u32::MAX).is_empty());
    assert!(fetch_chunk(&mut node, Sequence(u64::MAX), 0).is_empty());
    assert_eq!(fetch_chunk(&mut node, sequence, 0).len(), 200);
    disk.flip_bit(&format!("checkpoints/{:012}.checkpoint", sequence.0), 9)
        .unwrap();
    assert!(fetch_chunk(&mut node, sequence, 0).is_empty());
    assert!(node.warnings[0].contains("chunk 0 does not match"));
}

#[test]
fn flood_of_requests_from_one_peer_does_not_displace_another() {
    let (_, mut node) = create_source();
    for peer in std::iter::repeat_n(1, 1000).chain([2]).map(ReplicaId) {
        let message = Box::new(PeerMessage::BackfillRequest {
            first_sequence: Sequence(1),
        });
        node.run_task(LedgerTask::HandleMessage { peer, message });
    }
    node.poll_until_idle();
    let recipients: Vec<_> = node.sent.iter().map(|(peer, _)| peer.0).collect();
    assert_eq!(recipients, [1, 2]);
}

#[test]
fn each_peer_is_served_at_a_bounded_rate_and_does_not_delay_another() {
    let (_, mut node) = create_source();
    let request = PeerMessage::BackfillRequest {
        first_sequence: Sequence(1),
    };
    let mut served_bytes = 0;
    for poll_index in 0..1000 {
        deliver_message(&mut node, ReplicaId(1), request.clone());
        if poll_index % 100 == 0 {
            deliver_message(&mut node, ReplicaId(2), request.clone());
            assert_eq!(node.sent.last().unwrap().0, ReplicaId(2));
        }
        let answers = node
            .sent
            .drain(..)
            .filter(|(peer, _)| *peer == ReplicaId(1));
        served_bytes += answers
            .map(|(_, answer)| codec::encode(&answer).len())
            .sum::<usize>();
    }
    let expected = create_options(0).peer_bytes_per_second as usize;
    assert!(
        (expected / 2..expected * 11 / 10).contains(&served_bytes),
        "{served_bytes}"
    );
}

#[test]
fn unsolicited_backfill_answers_are_not_queued() {
    let (_, mut node) = create_source();
    let run = Arc::new(create_run(1, 9));
    let message = Box::new(PeerMessage::Backfill {
        first_sequence: Sequence(1),
        runs: vec![run.clone()],
    });
    node.run_task(LedgerTask::HandleMessage {
        peer: ReplicaId(1),
        message,
    });
    assert_eq!(Arc::strong_count(&run), 1);
}

#[test]
fn silent_or_lying_peer_costs_the_backfill_one_request() {
    let mut node = create_rebuilt_node(&SimulatedDisk::new(0), &mut create_source().1);
    let mut request_counts = [0; 4];
    run_backfill(&mut node, 1, |peer, first| {
        request_counts[peer.to_index()] += 1;
        match peer.0 {
            1 => None,
            2 => Some(vec![create_run(first + 200, first + 201)]),
            _ => Some(vec![create_run(first, first + 1)]),
        }
    });
    assert!(
        request_counts[1] <= 1 && request_counts[2] <= 1,
        "{request_counts:?}"
    );
    assert_eq!(node.opened.background.get_status().missing_batch_count, 0);
}

#[test]
fn rebuilt_replica_backfills_past_a_liar_and_a_silent_peer() {
    let lies: [fn(&mut FinalRun, u64); 4] = [
        |run, first| run.batches[0] = create_batch(get_point(first - 1), vec![1]),
        |run, _| run.proof.signatures[0].1.0[0] ^= 1,
        |run, _| run.batches.clear(),
        |run, first| *run = create_run(first + 1, first + 2),
    ];
    lies.into_iter().for_each(backfill_past_liar);
}

fn backfill_past_liar(lie: fn(&mut FinalRun, u64)) {
    let disk = SimulatedDisk::new(0);
    let mut node = create_rebuilt_node(&disk, &mut create_source().1);
    node.opened.background.flush().unwrap();
    assert!(node.opened.background.get_status().missing_batch_count > 50);
    assert!(
        check_final_runs(&node.store)
            .unwrap_err()
            .to_string()
            .contains("lacks the batches from sequence 7")
    );
    let mut lie_count = 0;
    run_backfill(&mut node, 5, |peer, first| match peer.0 {
        1 => {
            let mut run = create_run(first, first + 1);
            lie_count += 1;
            lie(&mut run, first);
            Some(vec![run])
        }
        2 => None,
        _ => answer_correctly(first),
    });
    assert!(lie_count >= 1);
    assert_eq!(node.opened.background.get_status().missing_batch_count, 0);
    disk.lose_power();
    let node = Node::open(create_store(&disk, 2)).unwrap();
    assert!(!node.is_fenced() && node.get_final_sequence() > 50);
    assert_eq!(check_final_runs(&node.store).unwrap(), (0, LAST_SEQUENCE));
}

#[test]
fn backfill_slows_down_if_all_peers_have_pruned_and_a_prune_ends_it() {
    let disk = SimulatedDisk::new(0);
    let mut node = create_rebuilt_node(&disk, &mut create_source().1);
    assert!((12..=18).contains(&run_backfill(&mut node, 5, |_, _| Some(Vec::new()))));
    let base = node
        .store
        .prune(Sequence(LAST_SEQUENCE))
        .unwrap()
        .unwrap()
        .base_sequence;
    node.opened.background.flush().unwrap();
    assert_eq!(
        check_final_runs(&node.store).unwrap(),
        (base.0, LAST_SEQUENCE)
    );
    assert_eq!(run_backfill(&mut node, 5, |_, _| None), 0);
}

#[test]
fn evidence_is_durable_and_limited_per_replica() {
    let (disk, mut node) = create_source();
    for view in (0..100)
        .map(|cycle| 4 * cycle + 1)
        .chain([402, 402])
        .map(View)
    {
        let primary = CLUSTER.get_primary(view);
        let [first, second] = [1, 2].map(|byte| {
            let header = ProposalHeader {
                view,
                parent: get_point(0),
                batch_digest: Digest([byte; 32]),
            };
            Signed::sign(
                header,
                &CLUSTER,
                primary,
                &SimulatedKey::new(primary.0.into()),
            )
        });
        node.run_task(LedgerTask::StoreEvidence(Box::new(Equivocation {
            first,
            second,
        })));
    }
    node.poll().unwrap();
    disk.lose_power();
    let evidence = node.store.read_evidence().unwrap();
    assert!(evidence.iter().all(|evidence| evidence.is_valid(&CLUSTER)));
    assert_eq!(
        (evidence.len(), evidence[64].first.body.view),
        (65, View(402))
    );
}

#[test]
fn checkpoint_is_not_recycled_while_a_peer_fetches_it() {
    let (_, mut node) = create_source();
    let sequence = node.stable.as_ref().unwrap().manifest.point.sequence;
    let expected = fetch_chunk(&mut node, sequence, 0);
    node.append_through(2 * LAST_SEQUENCE, &mut Promises::default())
        .unwrap();
    assert!(
        !node
            .store
            .inspect()
            .unwrap()
            .checkpoint_sequences
            .contains(&sequence)
    );
    assert_eq!(
        (fetch_chunk(&mut node, sequence, 0), node.warnings),
        (expected, Vec::new())
    );
}
