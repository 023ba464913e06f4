//! Damage that one replica repairs by itself: a checkpoint from older data, and archive blocks from its peers.

use std::sync::Arc;

use kestrel_lab::simulator::disk::{DiskFailure, SimulatedDisk};
use kestrel_protocol::batch::FinalRun;
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_storage::Disk;

use crate::fixture::{
    Node, check_final_runs, copy_disk, create_filled_disk, create_store, list_paths,
};
use crate::peers::{
    LAST_SEQUENCE, answer_correctly, create_source, fetch_chunk, request_answer, run_backfill,
};

/// The most batches in one archive block of the fixture.
const BLOCK_BATCH_COUNT_MAX: u64 = 6;

/// Damages the byte at an offset of a file.
type Damage = fn(&SimulatedDisk, &str, usize);

const DAMAGES: [Damage; 2] = [
    |disk, path, offset| disk.flip_bit(path, 8 * offset).unwrap(),
    |disk, path, offset| disk.fail_reads(path, offset..offset + 1).unwrap(),
];

fn request_runs(node: &mut Node, first: u64) -> Vec<FinalRun> {
    let first_sequence = Sequence(first);
    match request_answer(node, PeerMessage::BackfillRequest { first_sequence }) {
        PeerMessage::Backfill { runs, .. } => runs.into_iter().map(Arc::unwrap_or_clone).collect(),
        other => panic!("expected runs, got {other:?}"),
    }
}

/// Returns the sequences whose batch `node` does not serve.
fn list_unserved_sequences(node: &mut Node) -> Vec<u64> {
    let is_unserved = |sequence: &u64| {
        let runs = request_runs(node, *sequence);
        runs.first()
            .is_none_or(|run| run.batches[0].get_sequence().0 != *sequence)
    };
    (1..=LAST_SEQUENCE).filter(is_unserved).collect()
}

/// Returns the offset of each block in the archive file at `path`.
fn list_block_offsets(disk: &SimulatedDisk, path: &str) -> Vec<usize> {
    let files = disk.read_files();
    let (_, contents) = files.iter().find(|(other, _)| other == path).unwrap();
    let offsets = (0..contents.len()).step_by(512);
    offsets
        .filter(|offset| contents[*offset..].starts_with(b"KSTLARCH"))
        .collect()
}

#[test]
fn damaged_checkpoints_are_rebuilt_from_the_archive_without_a_fence() {
    let original = create_filled_disk(LAST_SEQUENCE);
    let expected = create_store(&original, 2).inspect().unwrap();
    let newest_path = list_paths(&original, ".checkpoint").pop().unwrap();
    let mut all_paths = list_paths(&original, "");
    all_paths.retain(|path| path.starts_with("checkpoints/"));

    for damage in DAMAGES {
        for (paths, uses_older_checkpoint) in [
            (vec![newest_path.clone()], true),
            (all_paths.clone(), false),
        ] {
            let disk = copy_disk(&original, 0);
            paths.iter().for_each(|path| damage(&disk, path, 60));
            assert!(!create_store(&disk, 2).inspect().unwrap().is_fenced);

            let mut node = Node::open(create_store(&disk, 2)).unwrap();
            assert!(!node.is_fenced());
            assert_eq!(
                node.opened.report.checkpoint_sequence.0 > 0,
                uses_older_checkpoint
            );
            assert_eq!(node.get_voted_sequence(), LAST_SEQUENCE);
            assert_eq!(node.get_final_sequence(), LAST_SEQUENCE);
            assert_eq!(node.opened.state.get_final_sequence().0, LAST_SEQUENCE);

            node.poll_until_idle();
            assert!(
                node.warnings
                    .iter()
                    .any(|warning| warning.contains(&newest_path))
            );
            let inspection = node.store.inspect().unwrap();
            assert_eq!(inspection.stable_sequence, expected.stable_sequence);
            assert_eq!(inspection.problems, Vec::<String>::new());
            assert_eq!(check_final_runs(&node.store).unwrap(), (0, LAST_SEQUENCE));
        }
    }
}

#[test]
fn lost_checkpoints_are_rebuilt_from_the_base_of_a_pruned_archive() {
    let (disk, mut node) = create_source();
    let base_sequence = node
        .store
        .prune(Sequence(LAST_SEQUENCE))
        .unwrap()
        .unwrap()
        .base_sequence;
    node.append_through(2 * LAST_SEQUENCE, &mut Default::default())
        .unwrap();
    node.shut_down();
    for path in list_paths(&disk, "") {
        if path.starts_with("checkpoints/") {
            disk.remove_file(&path).unwrap();
        }
    }

    let node = Node::open(create_store(&disk, 2)).unwrap();
    assert!(!node.is_fenced());
    assert_eq!(node.opened.report.checkpoint_sequence, base_sequence);
    assert_eq!(node.get_final_sequence(), 2 * LAST_SEQUENCE);
}

#[test]
fn replica_without_any_usable_state_keeps_its_votes_and_says_what_it_lacks() {
    let disk = create_filled_disk(LAST_SEQUENCE);
    for path in list_paths(&disk, "") {
        if !path.starts_with("log/") {
            disk.remove_file(&path).unwrap();
        }
    }
    assert!(create_store(&disk, 2).inspect().unwrap().problems[0].ends_with("holds batch 1"));
    let mut node = Node::open(create_store(&disk, 2)).unwrap();
    node.poll().unwrap();
    assert!(!node.is_fenced());
    assert_eq!(node.get_voted_sequence(), LAST_SEQUENCE);
    assert_eq!(node.get_final_sequence(), 0);
    assert!(
        node.warnings[0].contains("lacks batch 1,"),
        "{:?}",
        node.warnings
    );
}

#[test]
fn crash_at_every_operation_of_a_checkpoint_repair_loses_nothing() {
    let original = create_filled_disk(LAST_SEQUENCE);
    let path = list_paths(&original, ".checkpoint").pop().unwrap();
    for success_count in 0.. {
        let disk = copy_disk(&original, success_count);
        disk.flip_bit(&path, 100).unwrap();
        disk.schedule_failure(DiskFailure::Halt, success_count);
        let result = Node::open(create_store(&disk, 2))
            .and_then(|mut node| (0..20).try_for_each(|_| node.poll()));
        disk.cancel_failure();
        disk.lose_power();

        let node = Node::open(create_store(&disk, 3)).unwrap();
        assert!(!node.is_fenced());
        assert_eq!(node.get_final_sequence(), LAST_SEQUENCE);
        if result.is_ok() {
            return assert!(success_count > 20);
        }
    }
}

#[test]
fn damaged_chunk_costs_only_that_chunk() {
    for damage in DAMAGES {
        let (disk, mut node) = create_source();
        let sequence = node.stable.as_ref().unwrap().manifest.point.sequence;
        damage(&disk, &list_paths(&disk, ".checkpoint").pop().unwrap(), 9);
        for _ in 0..3 {
            assert!(fetch_chunk(&mut node, sequence, 0).is_empty());
            assert_eq!(fetch_chunk(&mut node, sequence, 1).len(), 200);
        }
        assert_eq!(node.warnings.len(), 1);
    }
}

#[test]
fn damaged_archive_block_costs_only_that_block_and_is_fetched_again() {
    let (original, _) = create_source();
    let paths = [".runs", ".open"].map(|suffix| list_paths(&original, suffix).remove(0));
    for (damage, path) in DAMAGES
        .into_iter()
        .flat_map(|damage| paths.iter().map(move |path| (damage, path)))
    {
        let block_offsets = list_block_offsets(&original, path);
        // One offset in the header, and one in the payload.
        for offset in block_offsets
            .iter()
            .flat_map(|offset| [offset + 20, offset + 200])
        {
            let (disk, mut node) = create_source();
            damage(&disk, path, offset);
            let unserved = list_unserved_sequences(&mut node);
            assert!(
                (1..=BLOCK_BATCH_COUNT_MAX).contains(&(unserved.len() as u64)),
                "{path}, offset {offset}: {unserved:?}"
            );
            assert_eq!(node.warnings.len(), 1);
            assert_eq!(node.store.inspect().unwrap().moved_files.len(), 1);

            run_backfill(&mut node, 3, |_, first| answer_correctly(first));
            assert!(list_unserved_sequences(&mut node).is_empty());
            assert_eq!(check_final_runs(&node.store).unwrap(), (0, LAST_SEQUENCE));
        }
    }
}

#[test]
fn crash_at_every_operation_of_an_archive_repair_keeps_the_intact_blocks() {
    let original = create_filled_disk(LAST_SEQUENCE);
    let path = list_paths(&original, ".runs").remove(0);
    let offset = list_block_offsets(&original, &path)[1];
    for success_count in 0.. {
        let disk = copy_disk(&original, success_count);
        disk.flip_bit(&path, 8 * (offset + 20)).unwrap();
        let mut node = Node::open(create_store(&disk, 2)).unwrap();
        node.poll_until_idle();
        disk.schedule_failure(DiskFailure::Halt, success_count);
        request_runs(&mut node, 1);
        let is_finished = !disk.is_halted();
        disk.cancel_failure();
        disk.lose_power();

        let unserved = list_unserved_sequences(&mut Node::open(create_store(&disk, 3)).unwrap());
        assert!(
            unserved.len() as u64 <= BLOCK_BATCH_COUNT_MAX,
            "{unserved:?}"
        );
        if is_finished {
            return assert!(success_count > 5);
        }
    }
}

#[test]
fn backfill_passes_batches_that_every_peer_has_lost() {
    let original = create_filled_disk(LAST_SEQUENCE);
    let path = list_paths(&original, ".runs").remove(0);
    let [disk, peer_disk] = [0, 1].map(|seed| copy_disk(&original, seed));
    disk.remove_file(&path).unwrap();
    peer_disk.flip_bit(&path, 8 * 200).unwrap();

    let mut node = Node::open(create_store(&disk, 2)).unwrap();
    let mut peer = Node::open(create_store(&peer_disk, 2)).unwrap();
    run_backfill(&mut node, 3, |_, first| {
        Some(request_runs(&mut peer, first))
    });
    let unserved = list_unserved_sequences(&mut peer);
    assert!(unserved.len() as u64 <= BLOCK_BATCH_COUNT_MAX);
    assert_eq!(list_unserved_sequences(&mut node), unserved);
}

#[test]
fn unreadable_log_fences_and_is_kept() {
    let original = create_filled_disk(LAST_SEQUENCE);
    for path in list_paths(&original, ".wal") {
        for offset in [0, 600] {
            let disk = copy_disk(&original, 0);
            disk.fail_reads(&path, offset..offset + 1).unwrap();
            assert!(create_store(&disk, 2).inspect().unwrap().is_fenced);
            assert!(Node::open(create_store(&disk, 2)).unwrap().is_fenced());
            assert!(list_paths(&disk, ".damaged-1").contains(&format!("{path}.damaged-1")));
        }
    }
}

#[test]
fn damaged_block_that_nobody_reads_is_found_and_fetched_again() {
    let (disk, mut node) = create_source();
    disk.flip_bit(&list_paths(&disk, ".runs")[1], 8 * 200)
        .unwrap();
    let error = check_final_runs(&node.store).unwrap_err();
    assert!(error.to_string().contains("kestrel data repair"), "{error}");

    run_backfill(&mut node, 12, |_, first| answer_correctly(first));
    assert_eq!(check_final_runs(&node.store).unwrap(), (0, LAST_SEQUENCE));
}
