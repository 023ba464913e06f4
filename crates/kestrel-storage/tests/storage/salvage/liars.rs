//! Two firms lie about what they hold.

use std::sync::Arc;
use std::time::Duration;

use kestrel_book::Book;
use kestrel_lab::simulator::disk::SimulatedDisk;
use kestrel_lab::simulator::{MessageKind, Packet, Verdict, create_client_key, create_replica_key};
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind, HistoryPoint};
use kestrel_protocol::envelope::{Envelope, EnvelopeHeader};
use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion, Sequence, Timestamp, View};
use kestrel_protocol::message::consensus::{LocalCommit, Statement};
use kestrel_protocol::record::Record;
use kestrel_protocol::signed::{Quorum, Signed};
use kestrel_protocol::state_machine::NoEvents;
use kestrel_storage::{Disk, OpenMode, PossibleLoss, Store};

use super::venue::{REPLICA_COUNT, Venue};
use crate::fixture::create_options;

const LIARS: [usize; 2] = [5, 6];
const CORRECT_NODES: std::ops::Range<usize> = 0..5;

/// Returns a stopped cluster whose last batch has completed a request on the fast path, and has no certificate.
fn create_venue_with_uncertified_batch() -> (Venue, Arc<Batch>) {
    let mut venue = Venue::start(7);
    venue.world.run_for(Duration::from_millis(300)).unwrap();
    venue
        .world
        .set_interceptor(|packet: &mut Packet| match packet.payload.get_kind() {
            MessageKind::Vote => Verdict::Drop,
            _ => Verdict::Deliver,
        });
    let request = venue.world.submit_request(0);
    venue.world.wait_for_completion(request).unwrap();
    venue.cut_power();
    venue.world.heal_network();

    let state = venue
        .create_store(0)
        .open::<Book>(&mut NoEvents)
        .unwrap()
        .state;
    assert!(state.durable.get_certified().point.sequence < state.durable.tip.sequence);
    let batch = state.batches.get_batch(&state.durable.tip).unwrap().clone();
    assert!(!batch.envelopes.is_empty());
    (venue, batch)
}

/// Writes the liars' salvage files from new logs that hold only `records`.
fn write_false_files(venue: &mut Venue, records: &[Record]) {
    for node in LIARS {
        venue.world.mark_faulty(node);
        let id = ReplicaId(node as u16);
        let disk = Arc::new(SimulatedDisk::new(0));
        let store = Store::new(
            disk,
            venue.world.get_cluster().clone(),
            id,
            create_options(0),
        );
        let mut log = store.open::<Book>(&mut NoEvents).unwrap().log;
        records.iter().for_each(|record| log.append(record));
        log.mark_synced().unwrap();
        drop(log);

        let target = Arc::new(venue.salvage_disk.clone());
        store
            .write_salvage_file(
                target,
                &[],
                &create_replica_key(id),
                venue.world.get_wall_time(),
            )
            .unwrap();
    }
}

/// Returns a batch with one envelope of client 1, signed with the key of `signer`.
fn create_false_batch(
    venue: &Venue,
    parent: HistoryPoint,
    timestamp: Timestamp,
    signer: u32,
) -> Arc<Batch> {
    let header = EnvelopeHeader {
        client: ClientId(1),
        nonce: 1,
        needs_receipt: false,
    };
    let key = create_client_key(ClientId(signer));
    let content = BatchContent {
        parent,
        timestamp,
        kind: BatchKind::PROPOSED,
        envelopes: vec![Envelope::sign(
            header,
            Vec::new().into(),
            venue.world.get_cluster(),
            &key,
        )],
    };
    Arc::new(content.into())
}

/// Removes the logs of the correct replicas except the first `holder_count`, and writes their salvage files.
fn keep_logs(venue: &mut Venue, holder_count: usize) {
    for node in holder_count..CORRECT_NODES.end {
        venue.remove_files(node, "log/");
    }
    CORRECT_NODES.for_each(|node| venue.write_salvage_file(node));
}

#[test]
fn fast_path_request_survives_in_one_log_while_the_liars_withhold_it() {
    let (mut venue, batch) = create_venue_with_uncertified_batch();
    keep_logs(&mut venue, 1);
    write_false_files(&mut venue, &[]);

    let report = venue.recover_nodes(CORRECT_NODES).remove(0);
    assert_eq!(report.tip, batch.get_point());
    assert!(matches!(
        report.losses[..],
        [PossibleLoss::UnvouchedBatches { .. }]
    ));
    venue.check_restart();
}

#[test]
fn unvouched_batches_of_earlier_releases_are_kept_unless_their_rules_version_decreases() {
    let [version_2, current] = [RulesVersion::V2, RulesVersion::CURRENT].map(BatchKind::Requests);
    let mut venue = Venue::start(7);
    venue.cut_power();
    for node in CORRECT_NODES {
        for prefix in ["log/", "archive/", "checkpoints/"] {
            venue.remove_files(node, prefix);
        }
        venue.write_salvage_file(node);
    }

    let mut points = vec![venue.plan_recovery(0).unwrap().report.tip];
    let kinds = [
        BatchKind::InitialRequests,
        version_2,
        version_2,
        current,
        version_2,
    ];
    let records = kinds.map(|kind| {
        let batch = create_false_batch(&venue, *points.last().unwrap(), Timestamp(1), 1);
        let batch = Batch::from(BatchContent {
            kind,
            ..BatchContent::clone(&batch)
        });
        points.push(batch.get_point());
        Record::Batch(Arc::new(batch))
    });
    write_false_files(&mut venue, &records);
    assert_eq!(venue.plan_recovery(0).unwrap().report.tip, points[4]);
}

#[test]
fn three_logs_outweigh_the_liars_other_batch() {
    let (mut venue, batch) = create_venue_with_uncertified_batch();
    keep_logs(&mut venue, 3);
    let false_batch = create_false_batch(&venue, batch.parent, batch.timestamp, 1);
    let successor = create_false_batch(&venue, false_batch.get_point(), batch.timestamp, 1);
    write_false_files(
        &mut venue,
        &[Record::Batch(false_batch), Record::Batch(successor)],
    );

    assert_eq!(venue.recover_nodes(CORRECT_NODES)[0].tip, batch.get_point());
    venue.check_restart();
}

#[test]
fn fork_that_no_quorum_decides_is_named_and_trust_decides_it() {
    let (mut venue, batch) = create_venue_with_uncertified_batch();
    keep_logs(&mut venue, 1);
    let false_batch = create_false_batch(&venue, batch.parent, batch.timestamp, 1);
    write_false_files(&mut venue, &[Record::Batch(false_batch)]);

    let expected = PossibleLoss::Fork {
        sequence: batch.get_sequence(),
        selected_holders: vec![ReplicaId(5), ReplicaId(6)],
        other_holders: vec![ReplicaId(0)],
    };
    assert!(
        venue
            .plan_recovery(1)
            .unwrap()
            .report
            .losses
            .contains(&expected)
    );

    venue.trusted_replica = Some(ReplicaId(0));
    assert_eq!(venue.recover_nodes(CORRECT_NODES)[0].tip, batch.get_point());
    venue.check_restart();
}

#[test]
fn liars_cannot_add_a_forged_order_a_wrong_time_or_a_final_batch() {
    let (mut venue, batch) = create_venue_with_uncertified_batch();
    keep_logs(&mut venue, 1);
    let tip = batch.get_point();
    let forged = create_false_batch(&venue, tip, batch.timestamp, 0);

    let body = LocalCommit(Statement {
        view: View(1000),
        point: forged.get_point(),
        results_digest: Default::default(),
    });
    let sign = |index: usize| {
        let key = create_replica_key(ReplicaId(LIARS[index % 2] as u16));
        let signer = ReplicaId((REPLICA_COUNT - 5 + index) as u16);
        (
            signer,
            Signed::sign(body, venue.world.get_cluster(), signer, &key).signature,
        )
    };
    let false_proof = Quorum {
        body,
        signatures: (0..5).map(sign).collect(),
    };

    for records in [
        vec![Record::Batch(forged.clone())],
        vec![Record::Batch(create_false_batch(
            &venue,
            tip,
            Timestamp(u64::MAX),
            1,
        ))],
        vec![Record::Batch(create_false_batch(
            &venue,
            tip,
            Timestamp(1),
            1,
        ))],
        vec![Record::Batch(forged), Record::Committed(false_proof)],
    ] {
        write_false_files(&mut venue, &records);
        let report = venue.plan_recovery(1).unwrap().report;
        assert_eq!(report.tip, tip);
        assert_eq!(report.missing_replicas.is_empty(), records.len() == 1);
    }
    venue.recover_nodes(CORRECT_NODES);
    venue.check_restart();
}

#[test]
fn liars_checkpoint_without_a_proof_is_not_used() {
    let venue = Venue::create_idle(8);
    let expected = venue.read_final_batches(0).last().unwrap().get_point();
    // A checkpoint of another, longer history of the same cluster.
    let mut other = Venue::start(8);
    other.world.set_load(Some(Duration::from_millis(1)));
    other.world.run_for(Duration::from_millis(300)).unwrap();
    let files = other.read_files(0, "checkpoints/");
    let (path, contents) = files
        .iter()
        .rfind(|(path, _)| path.ends_with(".checkpoint"))
        .unwrap();
    for node in LIARS {
        venue
            .get_disk(node)
            .open_file(path, OpenMode::Create)
            .unwrap()
            .write_at(0, contents)
            .unwrap();
    }
    venue.write_salvage_files();

    let report = venue.plan_recovery(0).unwrap().report;
    assert_eq!(report.tip, expected);
    assert!(report.checkpoint_sequence > Sequence(0));
    assert!(
        matches!(
            report.losses[..],
            [PossibleLoss::UnvouchedCheckpoint { .. }]
        ),
        "{report:?}"
    );
}

#[test]
fn liar_cannot_sign_a_file_for_another_firm() {
    let venue = Venue::create_idle(9);
    let target = Arc::new(venue.salvage_disk.clone());
    let key = create_replica_key(ReplicaId(6));
    venue
        .create_store(1)
        .write_salvage_file(target, &[], &key, venue.world.get_wall_time())
        .unwrap();

    let report = venue.plan_recovery(0).unwrap().report;
    assert!(report.missing_replicas.contains(&ReplicaId(1)));
    assert!(report.file_problems[0].contains("replica 1 has not signed it"));
}
