//! A recovery whose files come from backups, from a rehearsal, or from a history that was abandoned.

use std::sync::Arc;
use std::time::Duration;

use kestrel_lab::simulator::disk::{DiskFailure, SimulatedDisk};
use kestrel_lab::simulator::signature::SimulatedKey;
use kestrel_node::effect::LedgerTask;
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind, FinalRun, HistoryPoint};
use kestrel_protocol::ids::{ReplicaId, RulesVersion, Sequence, Timestamp};
use kestrel_protocol::membership::{
    CONFIGURATION_NUMBER_MAX, ConfigurationProof, MEMBER_ADDRESSES_BYTES_MAX, Membership,
};
use kestrel_protocol::message::consensus::Vote;
use kestrel_protocol::record::Record;
use kestrel_protocol::status::ReplicaState;
use kestrel_storage::{
    Disk, PossibleLoss, RecoveryOptions, RecoveryPlan, SalvageReport, SequenceRange,
    StorageOptions, Store,
};

use super::venue::Venue;
use crate::fixture::{
    BATCH_COUNT, CLUSTER, Node, Promises, Recorder, check_final_runs, copy_disk, create_cluster,
    create_filled_disk, create_forked_run, create_options, create_run, create_store, get_point,
    list_paths, sign_quorum,
};

const REHEARSAL_TIME: Timestamp = Timestamp(100_000_000);
const PROGRESS_TIME: Timestamp = Timestamp(200_000_000);
const NOW: Timestamp = Timestamp(300_000_000);

fn create_peer_store(id: u16, disk: &SimulatedDisk) -> Store {
    Store::new(
        Arc::new(disk.clone()),
        CLUSTER.clone(),
        ReplicaId(id),
        create_options(0),
    )
}

fn write_salvage_file(
    directory: &SimulatedDisk,
    id: u16,
    disk: &SimulatedDisk,
    backups: &[Arc<dyn Disk>],
    time: Timestamp,
) {
    let store = create_peer_store(id, disk);
    store
        .write_salvage_file(
            Arc::new(directory.clone()),
            backups,
            &SimulatedKey::new(id.into()),
            time,
        )
        .unwrap();
}

fn create_recovery_options(directory: &SimulatedDisk) -> RecoveryOptions {
    RecoveryOptions {
        salvage_directory: Arc::new(directory.clone()),
        key: Arc::new(SimulatedKey::new(0)),
        now: NOW,
        last_progress_time: None,
        trusted_replica: None,
        ignores_intact_peers: false,
    }
}

fn plan_recovery(
    store: &Store,
    directory: &SimulatedDisk,
    last_progress_time: Option<Timestamp>,
) -> RecoveryPlan {
    let options = RecoveryOptions {
        last_progress_time,
        ..create_recovery_options(directory)
    };
    store.plan_recovery::<Recorder>(options).unwrap()
}

/// Recovers an empty disk from `backups`, without a reported loss.
fn recover_from_backups(backups: &[Arc<dyn Disk>]) -> Store {
    let [directory, disk] = [0, 1].map(SimulatedDisk::new);
    write_salvage_file(&directory, 0, &disk, backups, NOW);
    let store = create_store(&disk, 2);
    let plan = plan_recovery(&store, &directory, None);
    assert_eq!(plan.report.losses, []);
    plan.apply().unwrap();
    store
}

/// Returns a disk whose history leaves the fixed one after batch 6 and has 60 batches, and the end of that history.
fn create_forked_disk(has_recovery_batch: bool) -> (SimulatedDisk, HistoryPoint) {
    create_forked_peer_disk(0, has_recovery_batch)
}

fn create_forked_peer_disk(id: u16, has_recovery_batch: bool) -> (SimulatedDisk, HistoryPoint) {
    let disk = SimulatedDisk::new(0);
    create_peer_store(id, &disk).initialize().unwrap();
    let mut node = Node::open(create_peer_store(id, &disk)).unwrap();
    node.append_through(6, &mut Promises::default()).unwrap();
    let mut point = get_point(6);
    let mut recovery_batch = has_recovery_batch.then(|| {
        let batch = Batch::from(BatchContent {
            parent: point,
            timestamp: Timestamp(6),
            kind: BatchKind::Recovery(RulesVersion::CURRENT),
            envelopes: Vec::new(),
        });
        point = batch.get_point();
        Arc::new(batch)
    });
    while point.sequence.0 < 60 {
        let mut run = create_forked_run(point, 2, 500);
        run.batches.splice(..0, recovery_batch.take());
        point = run.proof.body.0.point;
        node.opened
            .log
            .append(&Record::Certificate(sign_quorum(Vote(run.proof.body.0))));
        node.run_task(LedgerTask::Finalize(Arc::new(run)));
        node.poll_until_idle();
    }
    node.shut_down();
    (disk, point)
}

#[test]
fn abandoned_history_is_neither_imported_nor_reported_as_lost() {
    for abandoned_count in [12, 63, 150] {
        let (current, expected_end) = create_forked_disk(false);
        let store = recover_from_backups(&[
            Arc::new(create_filled_disk(abandoned_count)),
            Arc::new(current),
        ]);
        let last_run = store.read_final_runs().unwrap().map(Result::unwrap).last();
        assert_eq!(last_run.unwrap().proof.body.0.point, expected_end);
    }
}

#[test]
fn recovery_from_a_backup_keeps_its_archive_and_its_base() {
    for is_pruned in [false, true] {
        let backup = create_filled_disk(90);
        let store = create_store(&backup, 2);
        let base = is_pruned.then(|| store.prune(Sequence(90)).unwrap().unwrap().base_sequence.0);
        let mut node = Node::open(store).unwrap();
        node.append_through(240, &mut Promises::default()).unwrap();
        node.shut_down();

        let store = recover_from_backups(&[Arc::new(backup)]);
        assert_eq!(check_final_runs(&store).unwrap(), (base.unwrap_or(0), 240));
    }
}

#[test]
fn files_of_a_rehearsal_are_outdated_although_no_file_holds_a_later_batch() {
    let [directory, erased_disk, intact_disk] = [0, 1, 2].map(SimulatedDisk::new);
    Store::new(
        Arc::new(intact_disk.clone()),
        CLUSTER.clone(),
        ReplicaId(3),
        create_options(0),
    )
    .initialize()
    .unwrap();
    for id in 0..3 {
        write_salvage_file(&directory, id, &erased_disk, &[], NOW);
    }

    for (file_time, progress_time, is_outdated) in [
        (REHEARSAL_TIME, Some(PROGRESS_TIME), true),
        (REHEARSAL_TIME, None, true),
        (PROGRESS_TIME, Some(PROGRESS_TIME), false),
        (NOW, None, false),
    ] {
        write_salvage_file(&directory, 3, &intact_disk, &[], file_time);
        let report =
            plan_recovery(&create_store(&erased_disk, 2), &directory, progress_time).report;
        assert_eq!(
            report.missing_replicas,
            Vec::from_iter(is_outdated.then_some(ReplicaId(3)))
        );
    }
}

#[test]
fn salvage_file_with_the_longest_chain_of_configurations_is_read() {
    let cluster = create_cluster("storage");
    let mut membership = Membership::clone(&cluster.get_latest_membership());
    for entry in &mut membership.entries {
        entry
            .addresses
            .push_str(&"a".repeat(MEMBER_ADDRESSES_BYTES_MAX));
    }
    for number in 1..=CONFIGURATION_NUMBER_MAX {
        membership.number = number;
        let proof = ConfigurationProof {
            votes: sign_quorum(membership.to_vote()),
            membership: Arc::new(membership.clone()),
        };
        cluster.add_configuration(&proof).unwrap();
    }

    let store = Store::new(
        Arc::new(SimulatedDisk::new(0)),
        cluster,
        ReplicaId(0),
        create_options(0),
    );
    let report = plan_recovery(&store, &SimulatedDisk::new(1), None).report;
    assert_eq!(report.missing_replicas, [1, 2, 3].map(ReplicaId));
}

#[test]
fn checkpoint_is_used_although_an_unlinked_earlier_batch_has_a_later_timestamp() {
    // No file links the two histories, so they look like one whose clocks have stepped back in between.
    let [directory, stopped_disk] = [0, 1].map(SimulatedDisk::new);
    let mut stopped = Node::create(&stopped_disk);
    let mut run = create_run(1, 1);
    let batch = Batch::from(BatchContent {
        timestamp: REHEARSAL_TIME,
        ..BatchContent::clone(&run.batches[0])
    });
    run.proof.body.0.point = batch.get_point();
    stopped.run_task(LedgerTask::Finalize(Arc::new(FinalRun {
        batches: vec![Arc::new(batch)],
        proof: sign_quorum(run.proof.body),
    })));
    stopped.shut_down();
    write_salvage_file(&directory, 0, &stopped_disk, &[], NOW);

    // Its state has the current rules, under which every fork leaves a recovery batch.
    let (current, expected) = create_forked_disk(true);
    let report = plan_recovery(&create_store(&current, 2), &directory, None).report;
    assert_eq!((report.tip, report.losses), (expected, Vec::new()));
}

#[test]
fn old_files_are_outdated_however_many_claim_an_intact_log() {
    let [directory, erased_disk] = [0, 1].map(SimulatedDisk::new);
    for id in [2, 3] {
        let disk = SimulatedDisk::new(2);
        Store::new(
            Arc::new(disk.clone()),
            CLUSTER.clone(),
            ReplicaId(id),
            create_options(0),
        )
        .initialize()
        .unwrap();
        write_salvage_file(&directory, id, &disk, &[], PROGRESS_TIME);
        write_salvage_file(&directory, id - 2, &erased_disk, &[], NOW);
    }
    let report = plan_recovery(&create_store(&erased_disk, 2), &directory, None).report;
    assert_eq!(report.missing_replicas, [2, 3].map(ReplicaId));
}

#[test]
fn recovery_batch_follows_a_full_window_of_voted_batches() {
    let window = CLUSTER.get_limits().speculation_window;
    let disk = SimulatedDisk::new(0);
    let mut node = Node::create(&disk);
    for batch in create_run(1, window).batches {
        node.opened.log.append(&Record::Batch(batch));
    }
    node.shut_down();
    let store = create_store(&disk, 2);
    plan_recovery(&store, &SimulatedDisk::new(1), None)
        .apply()
        .unwrap();
    assert_eq!(
        store.inspect().unwrap().voted_sequence,
        Sequence(window + 1)
    );
}

#[test]
fn histories_of_earlier_releases_that_no_file_links_are_refused_until_one_is_trusted() {
    let directory = SimulatedDisk::new(0);
    let (shorter_disk, shorter_end) = create_forked_peer_disk(1, false);
    let longer_store = create_store(&create_filled_disk(600), 2);
    write_salvage_file(&directory, 1, &shorter_disk, &[], NOW);
    let plan_with_trust = |trusted_replica: Option<u16>| {
        longer_store.plan_recovery::<Recorder>(RecoveryOptions {
            trusted_replica: trusted_replica.map(ReplicaId),
            ..create_recovery_options(&directory)
        })
    };

    for trusted_replica in [None, Some(2)] {
        let error = plan_with_trust(trusted_replica).err().unwrap();
        assert!(error.to_string().contains("pass --trust"), "{error}");
    }
    let report = plan_with_trust(Some(0)).unwrap().report;
    assert_eq!((report.tip, report.fork_sequence), (get_point(600), None));
    let report = plan_with_trust(Some(1)).unwrap().report;
    assert_eq!(report.tip, shorter_end);
    assert!(report.fork_sequence.is_some_and(|sequence| sequence.0 <= 6));
}

/// Returns the report of a recovery from one archive file of 12 batches, to which `damage_file` has been applied.
fn recover_from_archive(damage_file: impl Fn(&SimulatedDisk, &str, &[u8])) -> SalvageReport {
    let [directory, disk, backup] = [0, 1, 2].map(SimulatedDisk::new);
    let mut node = Node::create(&backup);
    node.run_task(LedgerTask::Finalize(Arc::new(create_run(1, 6))));
    node.run_task(LedgerTask::Finalize(Arc::new(create_run(7, 12))));
    node.shut_down();
    // A start seals the file.
    drop(Node::open(create_store(&backup, 2)).unwrap());
    let mut files = backup.read_files().into_iter();
    let (path, contents) = files.find(|(path, _)| path.ends_with(".runs")).unwrap();
    damage_file(&backup, &path, &contents);

    write_salvage_file(&directory, 0, &disk, &[Arc::new(backup)], NOW);
    plan_recovery(&create_store(&disk, 2), &directory, None).report
}

#[test]
fn archive_blocks_that_do_not_decompress_are_restored_from_their_parity() {
    let report = recover_from_archive(|disk, path, contents| {
        for offset in memchr::memmem::find_iter(contents, &0xFD2F_B528_u32.to_le_bytes()) {
            disk.flip_bit(path, 8 * offset).unwrap();
        }
    });
    assert_eq!((report.tip, report.losses), (get_point(12), Vec::new()));

    for sector_index in 0..8 {
        let report = recover_from_archive(|disk, path, _| {
            let offset = 512 * sector_index;
            disk.fail_reads(path, offset..offset + 512).unwrap();
        });
        assert_eq!((report.tip, report.losses), (get_point(12), Vec::new()));
    }
}

#[test]
fn backups_whose_first_archive_block_does_not_decompress_are_recovered() {
    let create_backup = |damage_offset: usize| {
        let disk = create_filled_disk(6);
        for path in list_paths(&disk, ".wal") {
            disk.remove_file(&path).unwrap();
        }
        let (path, contents) = disk.read_files().remove(0);
        let frame_offset = memchr::memmem::find(&contents, &0xFD2F_B528_u32.to_le_bytes()).unwrap();
        disk.flip_bit(&path, 8 * (frame_offset + damage_offset))
            .unwrap();
        Arc::new(disk) as Arc<dyn Disk>
    };
    let [directory, disk] = [0, 1].map(SimulatedDisk::new);
    write_salvage_file(&directory, 0, &disk, &[0, 1, 2].map(create_backup), NOW);
    let report = plan_recovery(&create_store(&disk, 2), &directory, None).report;
    assert_eq!(report.tip, get_point(6));
}

#[test]
fn archive_file_of_which_nothing_is_readable_is_named_as_a_loss() {
    let report = recover_from_archive(|disk, path, contents| {
        disk.fail_reads(path, 0..contents.len()).unwrap();
    });
    let expected = PossibleLoss::VotedBatches {
        last: Sequence(12),
        holders: vec![ReplicaId(0)],
    };
    assert_eq!((report.tip, report.losses), (get_point(0), vec![expected]));
}

#[test]
fn longer_history_that_lacks_a_recovery_is_abandoned() {
    let directory = SimulatedDisk::new(0);
    let (current, expected) = create_forked_disk(true);
    write_salvage_file(&directory, 0, &create_filled_disk(600), &[], NOW);
    let report = plan_recovery(&create_store(&current, 2), &directory, None).report;
    assert_eq!(
        (report.tip, report.get_certain_sequence()),
        (expected, expected.sequence)
    );
}

/// Recovers `disk` from `directory`, and checks that nothing remains of the fixed history after its sixth batch.
fn check_fork_is_removed(disk: &SimulatedDisk, directory: &SimulatedDisk, expected: HistoryPoint) {
    let store = create_store(disk, 2);
    let plan = plan_recovery(&store, directory, None);
    assert_eq!(plan.report.tip, expected);
    plan.apply().unwrap();

    let node = Node::open(create_store(disk, 3)).unwrap();
    assert!(!node.is_fenced());
    assert_eq!(
        store.find_final_point(expected.sequence).unwrap(),
        Some(expected)
    );
    for sequence in 7..=BATCH_COUNT {
        let point = store.find_final_point(Sequence(sequence)).unwrap();
        assert_ne!(point, Some(get_point(sequence)));
    }
    assert_eq!(store.check_archive(|_, _| ()).unwrap().problems, [""; 0]);
}

#[test]
fn disk_that_missed_a_recovery_drops_its_abandoned_batches_in_the_next() {
    let directory = SimulatedDisk::new(0);
    let (current, expected) = create_forked_peer_disk(1, true);
    write_salvage_file(&directory, 1, &current, &[], NOW);
    for abandoned_count in [9, 21, 57, 63, 600] {
        let disk = create_filled_disk(abandoned_count);
        let report = plan_recovery(&create_store(&disk, 2), &directory, None).report;
        assert!(report.get_certain_sequence() <= Sequence(6));
        check_fork_is_removed(&disk, &directory, expected);
    }

    let report = plan_recovery(&create_store(&create_filled_disk(6), 2), &directory, None).report;
    assert_eq!((report.tip, report.fork_sequence), (expected, None));
}

#[test]
fn crash_at_every_operation_of_a_recovery_of_a_forked_disk_can_be_repeated() {
    let directory = SimulatedDisk::new(0);
    let (current, expected) = create_forked_peer_disk(1, true);
    write_salvage_file(&directory, 1, &current, &[], NOW);
    let original = create_filled_disk(57);
    for success_count in 0.. {
        let disk = copy_disk(&original, success_count);
        let plan = plan_recovery(&create_store(&disk, 4), &directory, None);
        disk.schedule_failure(DiskFailure::Halt, success_count);
        let is_finished = plan.apply().is_ok();
        disk.cancel_failure();
        disk.lose_power();
        check_fork_is_removed(&disk, &directory, expected);
        if is_finished {
            return;
        }
    }
}

#[test]
fn empty_disk_imports_no_batch_that_precedes_the_base_of_the_peers() {
    let [directory, peer_disk, disk] = [0, 1, 2].map(SimulatedDisk::new);
    create_peer_store(1, &peer_disk).initialize().unwrap();
    let options = StorageOptions {
        segment_bytes_min: 1 << 20,
        segment_bytes_max: 1 << 20,
        ..create_options(1)
    };
    let store = Store::new(
        Arc::new(peer_disk.clone()),
        CLUSTER.clone(),
        ReplicaId(1),
        options,
    );
    let mut peer = Node::open(store.clone()).unwrap();
    peer.append_through(90, &mut Promises::default()).unwrap();
    peer.shut_down();
    let base = store.prune(Sequence(90)).unwrap().unwrap().base_sequence;
    write_salvage_file(&directory, 1, &peer_disk, &[], NOW);

    let store = create_store(&disk, 2);
    plan_recovery(&store, &directory, None).apply().unwrap();
    let expected = SequenceRange {
        first: base.next(),
        last: Sequence(90),
    };
    assert_eq!(store.inspect().unwrap().archived_ranges, [expected]);
}

#[test]
fn earlier_file_is_accepted_once_its_firm_confirms_the_same_files_and_history() {
    let [directory, erased_disk] = [0, 1].map(SimulatedDisk::new);
    let intact_disk = SimulatedDisk::new(2);
    let intact_store = create_peer_store(3, &intact_disk);
    intact_store.initialize().unwrap();
    let write_erased_files = |time| {
        (0..3).for_each(|id| write_salvage_file(&directory, id, &erased_disk, &[], time));
    };
    let confirm = || {
        let options = RecoveryOptions {
            key: Arc::new(SimulatedKey::new(3)),
            ..create_recovery_options(&directory)
        };
        let plan = intact_store.plan_recovery::<Recorder>(options).unwrap();
        plan.write_confirmation().unwrap();
    };
    let list_missing_replicas = || {
        let report = plan_recovery(&create_store(&erased_disk, 2), &directory, None).report;
        report.missing_replicas
    };

    write_salvage_file(&directory, 3, &intact_disk, &[], REHEARSAL_TIME);
    write_erased_files(PROGRESS_TIME);
    assert_eq!(list_missing_replicas(), [ReplicaId(3)]);
    confirm();
    assert_eq!(list_missing_replicas(), []);

    // A later incident, before which replica 3 has stored further batches.
    let mut node = Node::open(intact_store.clone()).unwrap();
    node.append_through(6, &mut Promises::default()).unwrap();
    node.shut_down();
    write_erased_files(NOW);
    assert_eq!(list_missing_replicas(), [ReplicaId(3)]);
    confirm();
    assert_eq!(list_missing_replicas(), [ReplicaId(3)]);

    write_salvage_file(&directory, 3, &intact_disk, &[], PROGRESS_TIME);
    confirm();
    assert_eq!(list_missing_replicas(), []);
}

#[test]
fn files_of_a_rehearsal_are_outdated_although_the_own_file_is_among_them() {
    let directory = SimulatedDisk::new(0);
    for id in 0..4 {
        let disk = SimulatedDisk::new(1);
        create_peer_store(id, &disk).initialize().unwrap();
        write_salvage_file(&directory, id, &disk, &[], REHEARSAL_TIME);
    }
    let report = plan_recovery(&create_store(&SimulatedDisk::new(2), 2), &directory, None).report;
    assert_eq!(report.missing_replicas, [1, 2, 3].map(ReplicaId));
}

#[test]
fn files_of_an_earlier_incident_are_outdated_although_they_claim_no_intact_log() {
    let [directory, disk] = [0, 1].map(SimulatedDisk::new);
    for (id, time) in (0..).zip([NOW, NOW, NOW, REHEARSAL_TIME]) {
        write_salvage_file(&directory, id, &disk, &[], time);
    }
    let report = plan_recovery(&create_store(&disk, 2), &directory, None).report;
    assert_eq!(report.missing_replicas, [ReplicaId(3)]);
}

/// Nothing dates the old files here, as after a rollback of `progress`.
#[test]
fn recovery_from_old_files_answers_nothing_and_loses_nothing() {
    let mut venue = Venue::create_crashed(1);
    venue.write_salvage_files();
    let erased_nodes = 0..5;
    let rehearsal_time = venue.world.get_wall_time();
    venue.check_restart();
    venue.cut_power();
    for node in erased_nodes.clone() {
        venue.world.wipe_disk(node).unwrap();
        venue.declare_damage(node);
        venue.write_salvage_file(node);
    }
    venue.progress_time = Some(rehearsal_time);
    for report in venue.recover_nodes(erased_nodes.clone()) {
        assert_eq!(report.missing_replicas, []);
        assert!(report.timestamp <= rehearsal_time);
    }

    for node in erased_nodes.clone() {
        venue.world.start_node(node).unwrap();
    }
    venue.world.submit_request(0);
    venue.world.run_for(Duration::from_secs(3)).unwrap();
    for node in erased_nodes {
        let state = venue.world.get_status(node).unwrap().state;
        assert_eq!(state, ReplicaState::Starting);
    }

    venue.world.start_all_nodes().unwrap();
    venue.world.run_for(Duration::from_secs(3)).unwrap();
    venue.cut_power();
    venue.recover_all_nodes();
    venue.check_restart();
}

#[test]
fn old_batches_of_a_large_backup_do_not_displace_the_later_history() {
    // Together they exceed what a recovery holds of one firm's batches.
    let backup = SimulatedDisk::new(0);
    let mut log = Node::create(&backup).opened.log;
    for batch in create_forked_run(get_point(0), 300, 460 << 10).batches {
        log.append(&Record::Batch(batch));
    }
    log.sync().unwrap();
    drop(log);

    let [directory, disk] = [1, 2].map(SimulatedDisk::new);
    let intact_disk = create_filled_disk(BATCH_COUNT);
    write_salvage_file(&directory, 0, &intact_disk, &[Arc::new(backup)], NOW);
    let report = plan_recovery(&create_store(&disk, 2), &directory, None).report;
    assert!(report.checkpoint_sequence.0 < BATCH_COUNT);
    assert_eq!(
        (report.tip, report.losses),
        (get_point(BATCH_COUNT), Vec::new())
    );
}

#[test]
#[should_panic(expected = "known issue: an old salvage file passes")]
fn known_issue_old_salvage_file_passes_if_the_progress_time_is_as_old() {
    let [directory, disk] = [0, 1].map(SimulatedDisk::new);
    for (id, time) in (0..).zip([NOW, NOW, NOW, REHEARSAL_TIME]) {
        write_salvage_file(&directory, id, &disk, &[], time);
    }
    let report = plan_recovery(&create_store(&disk, 2), &directory, Some(REHEARSAL_TIME)).report;
    assert_eq!(
        report.missing_replicas,
        [ReplicaId(3)],
        "known issue: an old salvage file passes"
    );
}
