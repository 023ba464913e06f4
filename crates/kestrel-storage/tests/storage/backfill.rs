//! Filling the archive from peers that have pruned theirs, or that hold another history.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_lab::simulator::disk::SimulatedDisk;
use kestrel_node::effect::LedgerTask;
use kestrel_protocol::ids::{ReplicaId, Sequence};
use kestrel_protocol::message::peer::{PeerMessage, Progress};
use kestrel_storage::{Disk, StorageOptions};

use crate::fixture::{
    Node, Promises, check_final_runs, copy_disk, create_filled_disk, create_forked_run,
    create_options, create_store, create_store_with_options, get_point, list_paths,
};
use crate::peers::{
    LAST_SEQUENCE, answer_correctly, create_rebuilt_node, create_source, deliver_message,
    request_answer, run_backfill,
};

/// Returns a replica that has pruned about half of its history, and its base.
pub fn create_pruned_source() -> (Node, Sequence) {
    let mut source = Node::create(&SimulatedDisk::new(0));
    source
        .append_through(LAST_SEQUENCE / 2, &mut Promises::default())
        .unwrap();
    source.poll_until_idle();
    let report = source.store.prune(Sequence(u64::MAX)).unwrap().unwrap();
    source
        .append_through(LAST_SEQUENCE, &mut Promises::default())
        .unwrap();
    source.poll_until_idle();
    (source, report.base_sequence)
}

/// Lets `source` answer for every peer until `node` needs nothing more. Peer 1 sends wrong chunks.
fn fetch_from_source(node: &mut Node, source: &mut Node) {
    assert!(node.opened.background.get_status().is_fetching_archive);
    let deadline = node.now + Duration::from_secs(10);
    while node.opened.background.get_status().is_fetching_archive {
        assert!(node.now < deadline, "the backfill does not end");
        node.poll().unwrap();
        if let Some((peer, request)) = node.sent.pop() {
            let mut answer = request_answer(source, request);
            if let (ReplicaId(1), PeerMessage::BaseChunk { data, .. }) = (peer, &mut answer) {
                data.truncate(1);
            }
            deliver_message(node, peer, answer);
        }
    }
    node.opened.background.flush().unwrap();
}

/// Returns the batches of a signed log that needs no state.
pub fn list_exportable_sequences(node: &Node) -> Vec<u64> {
    let runs = node.store.read_runs_without_base().unwrap();
    let batches = runs.flat_map(|run| run.unwrap().batches);
    batches.map(|batch| batch.get_sequence().0).collect()
}

#[test]
fn new_disk_fetches_the_base_and_the_later_batches_of_pruned_peers() {
    let (mut source, base) = create_pruned_source();
    let disk = SimulatedDisk::new(1);
    create_rebuilt_node(&disk, &mut source).shut_down();
    disk.remove_file(&list_paths(&disk, ".runs")[0]).unwrap();

    let mut node = Node::open(create_store(&disk, 2)).unwrap();
    fetch_from_source(&mut node, &mut source);
    disk.lose_power();
    assert_eq!(
        check_final_runs(&create_store(&disk, 3)).unwrap(),
        (base.0, LAST_SEQUENCE)
    );
}

#[test]
fn fetched_base_does_not_hide_batches_that_the_peers_have_pruned() {
    let (mut source, base) = create_pruned_source();
    let mut node = create_rebuilt_node(&SimulatedDisk::new(1), &mut source);
    fetch_from_source(&mut node, &mut source);

    assert_eq!(node.store.find_base_sequence().unwrap(), None);
    node.store.pin_checkpoint(Sequence(0)).unwrap();
    let reader = node.store.read_from_pin(base).unwrap();
    assert_eq!(reader.get_point(), get_point(base.0));
    assert_eq!(
        reader
            .map(Result::unwrap)
            .last()
            .unwrap()
            .get_last_sequence()
            .0,
        LAST_SEQUENCE
    );
}

#[test]
fn backfill_refuses_a_proven_history_that_does_not_lead_to_its_own() {
    for (liar, batch_count) in [(1, 3), (2, 3), (1, 200), (3, 200)] {
        let mut node = create_rebuilt_node(&SimulatedDisk::new(0), &mut create_source().1);
        run_backfill(&mut node, 3, |peer, first| {
            if peer.0 == liar {
                Some(vec![create_forked_run(
                    get_point(first - 1),
                    batch_count,
                    1,
                )])
            } else {
                answer_correctly(first)
            }
        });
        node.opened.background.flush().unwrap();
        assert_eq!(check_final_runs(&node.store).unwrap(), (0, LAST_SEQUENCE));
    }
}

#[test]
fn lost_first_file_does_not_hide_the_batches_up_to_the_base_of_the_peers() {
    let disk = create_filled_disk(LAST_SEQUENCE);
    disk.remove_file(&list_paths(&disk, ".runs")[0]).unwrap();
    let mut node = Node::open(create_store(&disk, 2)).unwrap();
    let first_held = node.store.inspect().unwrap().archived_ranges[0].first;
    fetch_from_source(&mut node, &mut create_pruned_source().0);
    assert_eq!(
        list_exportable_sequences(&node),
        Vec::from_iter(first_held.0..=LAST_SEQUENCE)
    );
}

#[test]
#[should_panic(expected = "known issue: the batches before an empty base are not fetched")]
fn known_issue_batches_before_an_empty_base_are_not_fetched_from_a_restored_peer() {
    let disk = create_filled_disk(LAST_SEQUENCE);
    disk.remove_file(&list_paths(&disk, ".runs")[0]).unwrap();
    let mut node = Node::open(create_store(&disk, 2)).unwrap();
    fetch_from_source(&mut node, &mut create_pruned_source().0);

    let (_, mut restored_source) = create_source();
    let deadline = node.now + 3 * create_options(0).backfill_retry_interval;
    while node.now < deadline {
        node.poll().unwrap();
        if let Some((peer, request)) = node.sent.pop() {
            let answer = request_answer(&mut restored_source, request);
            deliver_message(&mut node, peer, answer);
        }
    }
    node.opened.background.flush().unwrap();
    assert_eq!(
        node.store.inspect().unwrap().archived_ranges[0].first,
        Sequence(1),
        "known issue: the batches before an empty base are not fetched"
    );
}

#[test]
fn backfill_ends_although_every_answer_outlasts_the_first_timeout() {
    let (_, mut source) = create_source();
    let mut node = create_rebuilt_node(&SimulatedDisk::new(1), &mut source);
    let delay = 3 * create_options(0).backfill_timeout;
    let mut delayed_answers = VecDeque::new();
    while node.opened.background.get_status().missing_batch_count > 0 {
        assert!(
            node.now < Duration::from_secs(30),
            "the backfill does not end"
        );
        node.poll().unwrap();
        if let Some((peer, request)) = node.sent.pop() {
            delayed_answers.push_back((
                node.now + delay,
                peer,
                request_answer(&mut source, request),
            ));
        }
        if let Some((_, peer, answer)) =
            delayed_answers.pop_front_if(|(time, ..)| *time <= node.now)
        {
            deliver_message(&mut node, peer, answer);
        }
    }
}

#[test]
fn damaged_base_is_fetched_from_a_peer_with_the_same_base() {
    let disk = create_filled_disk(LAST_SEQUENCE);
    create_store(&disk, 2).prune(Sequence(u64::MAX)).unwrap();
    assert!(is_damaged_base_fetched(&disk, &copy_disk(&disk, 1)));
}

#[test]
#[should_panic(expected = "known issue: a damaged base stays")]
fn known_issue_damaged_base_that_no_peer_shares_stays_until_the_next_prune() {
    let disk = create_filled_disk(LAST_SEQUENCE);
    let peer_disk = copy_disk(&disk, 1);
    create_store(&disk, 2).prune(Sequence(u64::MAX)).unwrap();
    assert!(
        is_damaged_base_fetched(&disk, &peer_disk),
        "known issue: a damaged base stays"
    );
}

fn is_damaged_base_fetched(disk: &SimulatedDisk, peer_disk: &SimulatedDisk) -> bool {
    let mut source = Node::open(create_store(peer_disk, 3)).unwrap();
    disk.flip_bit(&list_paths(disk, ".checkpoint")[0], 8 * 500)
        .unwrap();

    let options = StorageOptions {
        scrub_delay: Duration::ZERO,
        ..create_options(3)
    };
    let mut node = Node::open(create_store_with_options(disk, options)).unwrap();
    assert!(node.store.check_base().is_err());
    while node.now < Duration::from_secs(20) {
        node.poll().unwrap();
        if let Some((peer, request)) = node.sent.pop() {
            deliver_message(&mut node, peer, request_answer(&mut source, request));
        }
    }
    node.store.check_base().is_ok()
}

#[test]
fn pruned_replica_offers_its_stored_checkpoint_if_it_lacks_the_newest_stable_one() {
    let (mut node, _) = create_pruned_source();
    let expected = node.stable.clone().unwrap();
    let mut later_proof = expected.proof.clone();
    later_proof.body.point = get_point(2 * LAST_SEQUENCE);
    node.run_task(LedgerTask::SendHistory {
        peer: ReplicaId(1),
        first_sequence: Sequence(1),
        progress: Box::new(Progress {
            checkpoint_proof: Some(later_proof),
            ..Progress::default()
        }),
    });
    node.poll().unwrap();
    let answer = node.sent.pop().unwrap().1;
    assert!(
        matches!(answer, PeerMessage::CheckpointOffer { checkpoint, .. } if checkpoint == expected)
    );
}
