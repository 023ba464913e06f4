//! The archive of a cluster that has evicted keys which signed its history.

use std::sync::Arc;

use kestrel_lab::simulator::disk::SimulatedDisk;
use kestrel_lab::simulator::signature::SimulatedKey;
use kestrel_node::effect::LedgerTask;
use kestrel_protocol::batch::FinalRun;
use kestrel_protocol::crypto::Signer;
use kestrel_protocol::ids::{ReplicaId, Sequence};
use kestrel_protocol::membership::{ConfigurationProof, Membership};
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::signed::{Quorum, Signed};
use kestrel_storage::{Disk, OpenMode, Store};

use crate::backfill::{create_pruned_source, list_exportable_sequences};
use crate::fixture::{
    Node, check_final_runs, create_batch, create_cluster, create_filled_disk, create_options,
    create_run, get_point, list_paths, sign_quorum,
};
use crate::peers::{
    LAST_SEQUENCE, create_rebuilt_node, create_source, deliver_message, request_answer,
    run_backfill,
};

/// Returns a store whose cluster has replaced the keys of the first `evicted_count` signers of every proof.
fn create_store(disk: &SimulatedDisk, evicted_count: u64) -> Store {
    const NEW_KEY_INDEX: u64 = 50;
    let cluster = create_cluster("storage");
    for replica_id in 0..evicted_count {
        let mut membership = Membership::clone(&cluster.get_latest_membership());
        membership.number += 1;
        membership.entries[replica_id as usize].member.replica_key =
            SimulatedKey::new(NEW_KEY_INDEX + replica_id).get_public_key();

        let body = membership.to_vote();
        let sign = |index: u64| {
            let key = SimulatedKey::new(index + NEW_KEY_INDEX * u64::from(index < replica_id));
            let id = ReplicaId(index as u16);
            (id, Signed::sign(body, &cluster, id, &key).signature)
        };
        let signatures = (0..3).map(sign).collect();
        let proof = ConfigurationProof {
            membership: Arc::new(membership),
            votes: Quorum { body, signatures },
        };
        cluster.add_configuration(&proof).unwrap();
    }
    Store::new(
        Arc::new(disk.clone()),
        cluster,
        ReplicaId(0),
        create_options(2),
    )
}

fn forge_run(sequence: u64) -> FinalRun {
    let batch = create_batch(get_point(sequence - 1), vec![1]);
    let mut body = create_run(sequence, sequence).proof.body;
    body.0.point = batch.get_point();
    FinalRun {
        batches: vec![batch],
        proof: sign_quorum(body),
    }
}

fn open_node_with_gap(evicted_count: u64) -> Node {
    let disk = SimulatedDisk::new(0);
    create_rebuilt_node(&disk, &mut create_source().1).shut_down();
    Node::open(create_store(&disk, evicted_count)).unwrap()
}

#[test]
fn backfill_stores_the_true_history_although_a_peer_forges_proofs_with_evicted_keys() {
    for (evicted_count, liar) in [(1, 1), (2, 1), (2, 2), (3, 3)] {
        let mut node = open_node_with_gap(evicted_count);
        run_backfill(&mut node, 2, |peer, first| {
            // Each peer has its own block boundaries.
            let true_run = create_run(first, first + u64::from(peer.0));
            Some(vec![if peer.0 == liar {
                forge_run(first)
            } else {
                true_run
            }])
        });
        node.opened.background.flush().unwrap();
        assert_eq!(check_final_runs(&node.store).unwrap(), (0, LAST_SEQUENCE));
    }
}

#[test]
fn backfill_from_one_peer_needs_proofs_that_a_correct_member_has_signed() {
    for (evicted_count, is_filled) in [(1, true), (2, false)] {
        let mut node = open_node_with_gap(evicted_count);
        let gap_length = node.opened.background.get_status().missing_batch_count;
        run_backfill(&mut node, 2, |peer, first| {
            Some(Vec::from_iter(
                (peer.0 == 2).then(|| create_run(first, first + 9)),
            ))
        });
        let missing_count = node.opened.background.get_status().missing_batch_count;
        assert_eq!(missing_count, if is_filled { 0 } else { gap_length });
    }
}

/// Returns a node that has lost its archive, and has asked peers of which only `offering_count` offer their base.
fn fetch_base_of_evicted_keys(source: &mut Node, offering_count: u16) -> Node {
    let disk = create_filled_disk(LAST_SEQUENCE);
    for path in list_paths(&disk, ".runs") {
        disk.remove_file(&path).unwrap();
    }
    let mut node = Node::open(create_store(&disk, 2)).unwrap();
    while node.opened.background.get_status().is_fetching_archive {
        assert!(node.now.as_secs() < 10, "the backfill does not end");
        node.poll().unwrap();
        if let Some((peer, request)) = node.sent.pop() {
            let answer = match request_answer(source, request) {
                PeerMessage::BaseOffer { first_sequence, .. } if peer.0 > offering_count => {
                    let runs = Vec::new();
                    PeerMessage::Backfill {
                        first_sequence,
                        runs,
                    }
                }
                answer => answer,
            };
            deliver_message(&mut node, peer, answer);
        }
    }
    node.opened.background.flush().unwrap();
    node
}

#[test]
fn batches_after_a_base_of_evicted_keys_stay_exportable_on_new_disks() {
    let (mut source, base) = create_pruned_source();
    let node = fetch_base_of_evicted_keys(&mut source, 2);
    assert_eq!(
        check_final_runs(&node.store).unwrap(),
        (base.0, LAST_SEQUENCE)
    );

    // One peer may be a liar with the evicted keys, so its state is not fetched. Each new disk serves the next.
    for _ in 0..2 {
        source = fetch_base_of_evicted_keys(&mut source, 1);
        assert!(source.store.check_base().is_err());
        assert_eq!(
            list_exportable_sequences(&source),
            Vec::from_iter(base.0 + 1..=LAST_SEQUENCE)
        );
    }
}

#[test]
fn repair_drops_a_block_of_evicted_keys_within_damaged_bytes() {
    let forged_disk = SimulatedDisk::new(0);
    let mut forger = Node::create(&forged_disk);
    forger.run_task(LedgerTask::Finalize(Arc::new(forge_run(1))));
    forger.shut_down();
    let mut files = forged_disk.read_files().into_iter();
    let (_, block) = files.find(|(path, _)| path.ends_with(".runs")).unwrap();

    for (evicted_count, is_kept) in [(0, true), (2, false)] {
        let disk = SimulatedDisk::new(0);
        let store = create_store(&disk, evicted_count);
        store.initialize().unwrap();
        let path = "archive/000000000001-000000000009.runs";
        let mut file = disk.open_file(path, OpenMode::Create).unwrap();
        file.write_at(0, &[&[7; 4096], &block[..]].concat())
            .unwrap();

        assert_eq!(store.repair_archive().unwrap().len(), 1);
        assert_eq!(
            store.find_final_point(Sequence(1)).unwrap().is_some(),
            is_kept
        );
    }
}

#[test]
fn restore_refuses_evicted_signers_whatever_happens_to_the_checkpoint_proof() {
    let changes: [fn(&SimulatedDisk, &str); 3] = [
        |_, _| (),
        |disk, path| disk.flip_bit(path, 8 * 60).unwrap(),
        |disk, path| disk.remove_file(path).unwrap(),
    ];
    for change_proof in changes {
        for (evicted_count, is_restored) in [(1, true), (2, false)] {
            let backup = create_filled_disk(LAST_SEQUENCE);
            change_proof(&backup, &list_paths(&backup, ".proof")[0]);
            let result =
                create_store(&SimulatedDisk::new(1), evicted_count).restore(Arc::new(backup));
            assert_eq!(result.is_ok(), is_restored, "{result:?}");
        }
    }
}

#[test]
fn inspection_names_a_damaged_configuration_or_pin() {
    for prefix in ["evidence/", "pinned/"] {
        let disk = create_filled_disk(LAST_SEQUENCE);
        let store = create_store(&disk, 1);
        Node::open(store.clone()).unwrap().shut_down();
        store.pin_checkpoint(Sequence(0)).unwrap();
        let path = list_paths(&disk, "")
            .into_iter()
            .find(|path| path.starts_with(prefix))
            .unwrap();
        disk.flip_bit(&path, 8 * 60).unwrap();
        let problems = store.inspect().unwrap().problems;
        assert!(
            problems.len() == 1 && problems[0].contains(&path),
            "{problems:?}"
        );
    }
}

#[test]
#[should_panic(expected = "known issue: a true backup is refused")]
fn known_issue_true_backup_is_refused_once_its_signers_are_replaced() {
    let backup = Arc::new(create_filled_disk(LAST_SEQUENCE));
    let result = create_store(&SimulatedDisk::new(1), 2).restore(backup);
    assert!(result.is_ok(), "known issue: a true backup is refused");
}
