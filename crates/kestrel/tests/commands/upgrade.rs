//! Starts this program on the directories that earlier releases wrote.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::time::SystemTime;

use kestrel_book::Book;
use kestrel_client::Acknowledgement;
use kestrel_engine::{Engine, RequestOutcome};
use kestrel_protocol::admin::{AdminOperation, AdminResult};
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Signature;
use kestrel_protocol::envelope::{Envelope, EnvelopeHeader};
use kestrel_protocol::ids::{ClientId, Epoch, ReplicaId, RequestNumber, SessionId, Timestamp};
use kestrel_protocol::record::Record;
use kestrel_protocol::request::{Action, Outcome, Request};
use kestrel_protocol::state_machine::{Authority, Mode, NoEvents};
use kestrel_storage::{RealDisk, StorageOptions, Store};

use crate::fixture::{Fixture, TIMEOUT, assert_contains};
use crate::upgrade_samples::{
    KILLED_SAMPLE, RECONFIGURED_SAMPLE, REPLICA_COUNT, STOPPED_SAMPLE, SUSPENDED_SAMPLE,
    extract_sample,
};

const STOPPED_CLUSTER_ID: &str = "3c50fad7a0ac86319abbca6bdf07ae8f54ca56dd80e279da23f516044cdfccff";

fn create_fixture(sample_name: &str) -> Fixture {
    let fixture = Fixture::create_empty();
    extract_sample(sample_name, fixture.get_root());
    fixture
}

pub fn open_store(fixture: &Fixture, replica: ReplicaId) -> Store {
    let disk = RealDisk::new(fixture.get_directory().get_data_directory(replica));
    let cluster = fixture.load_config().cluster;
    Store::new(Arc::new(disk), cluster, replica, StorageOptions::default())
}

/// Executes the final history of `replica`, and checks the results against each commit proof and the snapshots
/// against each checkpoint file. Returns the engine and the number of files that were compared.
fn replay_history(
    fixture: &Fixture,
    replica: ReplicaId,
    mut observer: impl FnMut(&RequestOutcome<'_>),
) -> (Engine<Book>, usize) {
    let cluster = fixture.load_config().cluster;
    let data_directory = fixture.get_directory().get_data_directory(replica);
    let mut engine = Engine::<Book>::create(cluster.clone(), Mode::Final).unwrap();
    let mut checkpoint_count = 0;

    for run in open_store(fixture, replica).read_final_runs().unwrap() {
        let run = run.unwrap();
        assert!(run.is_valid(&cluster));
        let mut results_digest = None;
        for batch in &run.batches {
            let execution = engine.execute_with_outcomes(batch, &mut NoEvents, &mut observer);
            results_digest = Some(execution.results_digest);

            let name = format!("checkpoints/{:012}.checkpoint", batch.get_sequence().0);
            if let Ok(file) = fs::read(data_directory.join(&name)) {
                let mut snapshot = Vec::new();
                engine.write_snapshot(&mut snapshot);
                let footer = (snapshot.len() as u64).to_le_bytes();
                assert!(
                    file.starts_with(&snapshot) && file.ends_with(&footer),
                    "{name}"
                );
                engine = Engine::restore(cluster.clone(), &snapshot, Mode::Final).unwrap();
                checkpoint_count += 1;
            }
        }
        assert_eq!(results_digest, Some(run.proof.body.0.results_digest));
    }
    (engine, checkpoint_count)
}

#[test]
fn released_history_replays_to_the_signed_results_and_checkpoint_bytes() {
    for sample_name in [
        STOPPED_SAMPLE,
        KILLED_SAMPLE,
        RECONFIGURED_SAMPLE,
        SUSPENDED_SAMPLE,
    ] {
        let fixture = create_fixture(sample_name);
        for replica in (0..REPLICA_COUNT).map(ReplicaId) {
            // The inspection checks the stable checkpoint's file against its quorum's signatures.
            let inspection = open_store(&fixture, replica).inspect().unwrap();
            assert!(inspection.stable_sequence.is_some() && inspection.problems.is_empty());

            let (_, checkpoint_count) = replay_history(&fixture, replica, |_| ());
            assert_eq!(checkpoint_count, inspection.checkpoint_sequences.len());
        }
    }
}

#[test]
fn released_exports_and_receipt_verify() {
    let fixture = create_fixture(STOPPED_SAMPLE);
    fixture.run(&format!("cluster digest --expect {STOPPED_CLUSTER_ID}"));
    let report = fixture
        .run("audit verify --log log --orders orders.csv --trades trades.csv --receipt receipt");
    assert_contains(&report, "buy 40 SAMPLE at 10.0000");
}

#[test]
fn released_exports_receipts_and_state_file_verify_across_a_change_of_members() {
    for (sample_name, sequence) in [(RECONFIGURED_SAMPLE, 77), (SUSPENDED_SAMPLE, 148)] {
        let fixture = create_fixture(sample_name);
        fs::remove_dir_all(fixture.get_path("configurations")).unwrap();
        let report = fixture.run("audit verify --receipt receipt");
        assert_contains(&report, "buy 40 SAMPLE at 10.0000");
        let report = fixture.run("audit verify --receipt reconfigured.receipt --evidence evidence");
        assert_contains(&report, "sell 5 SAMPLE at 12.0000");
        let both_receipts =
            "audit verify --receipt receipt reconfigured.receipt --evidence evidence";
        fixture.run(both_receipts);
        for logs in ["log", "second.log first.log"] {
            fixture.run(&format!(
            "audit verify --log {logs} --orders orders.csv --trades trades.csv --cancellations cancellations.csv \
             --positions positions.csv --receipt receipt reconfigured.receipt"
        ));
        }
        let report = fixture.run("audit verify --state verified.state --log second.log");
        assert_contains(
            &report,
            &format!("The state file covered the batches before {sequence}"),
        );

        // In that sample the evicted member has signed the earlier receipt, which therefore needs the history.
        if sample_name == SUSPENDED_SAMPLE {
            (0..REPLICA_COUNT).for_each(|id| fixture.remove_data(id.into()));
            fixture.expect_failure(both_receipts, "evicted");
        }
    }
}

/// Checks the orders, clients, limits and halts that `write-samples.sh` has entered.
fn check_sample_state(fixture: &Fixture) {
    assert_contains(&fixture.run("order list --client 1000001"), "SAMPLE");
    fixture.expect_failure(
        "order sell SAMPLE 501 --price 20 --client 1000001",
        "rejected",
    );
    fixture.expect_failure("order sell HALTED 1 --price 20", "halted");
    assert_contains(
        &fixture.run("order buy SAMPLE 100 --price 12 --client 2"),
        "filled 72, open 28",
    );
    fixture.expect_failure("firm register 1000001 --firm 0", "already registered");
    fixture.expect_failure("order list --client 1000002", "revoked");
}

/// Starts all replicas of [`RECONFIGURED_SAMPLE`] but the last, whose port is fixed by its signed configuration.
fn start_initial_members(fixture: &mut Fixture) {
    (0..REPLICA_COUNT - 1).for_each(|id| fixture.start_replica(id.into()));
    fixture.run(&format!("status --wait {}", TIMEOUT.as_secs()));
}

#[test]
fn upgrade_after_a_change_of_members_keeps_the_state_the_backup_and_the_series_of_exports() {
    for (sample_name, sequence) in [(RECONFIGURED_SAMPLE, 102), (SUSPENDED_SAMPLE, 173)] {
        let mut fixture = create_fixture(sample_name);
        fixture.remove_data(6);
        fixture.run("data restore --replica 6 --from backup-6");
        let (engine, checkpoint_count) = replay_history(&fixture, ReplicaId(6), |_| ());
        assert!(engine.get_configuration().started_number == 1 && checkpoint_count > 0);

        start_initial_members(&mut fixture);
        check_sample_state(&fixture);
        assert_contains(
            &fixture.run("audit prune --replica 0"),
            &format!("after batch {sequence}"),
        );
        fixture.run("audit export --replica 0 --new --log third.log");
        fixture.run("audit verify --state verified.state --log second.log third.log");
    }
}

#[test]
fn upgrade_keeps_a_suspension_and_the_removals_of_a_lapsed_lease() {
    let mut fixture = create_fixture(SUSPENDED_SAMPLE);
    start_initial_members(&mut fixture);
    for symbol in ["LEASED", "REVOKED"] {
        let report = fixture.run(&format!("order buy {symbol} 1 --price 10"));
        assert_contains(&report, "filled 0, open 1");
    }
    fixture.expect_failure("order list --client 6000001", "revoked");
    fixture.expect_failure("firm clients --firm 5", "suspended");

    for firm in 0..5 {
        fixture.run(&format!("firm approve reinstate-firm 5 --firm {firm}"));
    }
    assert_contains(&fixture.run("firm clients --firm 5"), "6000001");
}

#[test]
fn released_salvage_files_restore_a_cluster_that_has_lost_every_disk() {
    for sample_name in [RECONFIGURED_SAMPLE, SUSPENDED_SAMPLE] {
        let mut fixture = create_fixture(sample_name);
        fs::remove_dir_all(fixture.get_path("configurations")).unwrap();
        (0..REPLICA_COUNT).for_each(|id| fixture.remove_data(id.into()));
        // The new member now knows no configuration that names its key.
        fixture.run("data salvage --replica 6 --to salvage");
        // The other files claim intact logs, because they were written before the loss.
        for id in (0..REPLICA_COUNT).rev() {
            fixture.run(&format!(
                "data recover --replica {id} --salvage salvage --accept-data-loss --ignore-peers"
            ));
        }
        start_initial_members(&mut fixture);
        check_sample_state(&fixture);
    }
}

#[test]
fn upgrade_keeps_orders_clients_limits_and_halts_and_restores_a_released_backup() {
    let fixture = create_fixture(STOPPED_SAMPLE);
    fixture.remove_data(6);
    fixture.run("data restore --replica 6 --from backup-6");
    let fixture = fixture.start();

    check_sample_state(&fixture);

    assert_eq!(
        fixture.read_json("firm quotas --firm 0")["sessions"]["quota"],
        kestrel_protocol::quota::Quotas::DEVELOPMENT.sessions
    );
    for firm in 0..5 {
        fixture.run(&format!(
            "firm approve quotas sessions=1 --of-firms 0 --firm {firm}"
        ));
    }
    fixture.run("order mass-cancel --session 0");
    fixture.expect_failure("order mass-cancel --session 999", "quota sessions (1)");

    fixture.run("audit export --replica 0 --log upgraded-log");
    fixture.run("audit verify --log log upgraded-log --receipt receipt");
}

/// The position and the result of each unacknowledged request.
type CachedResults = BTreeMap<RequestNumber, (u64, Vec<u8>)>;

#[tokio::test]
async fn upgrade_keeps_unacknowledged_results() {
    let fixture = create_fixture(STOPPED_SAMPLE);
    let mut sessions = BTreeMap::<(ClientId, SessionId), CachedResults>::new();
    replay_history(&fixture, ReplicaId(0), |observed| {
        let request = observed.request;
        let results = sessions
            .entry((observed.client, request.session.id))
            .or_default();
        results.retain(|number, _| *number > request.acknowledged_through);
        if let Some(applied) = observed.applied
            && applied.context.authority == Authority::Client
        {
            let result = (applied.context.position.0, applied.result.to_vec());
            results.insert(request.number, result);
        }
    });
    sessions.retain(|(client, _), results| *client == ClientId(0) && !results.is_empty());
    assert!(sessions.len() >= 10, "{} sessions", sessions.len());

    let fixture = fixture.start();
    let client = fixture.connect_client(ClientId(0));
    for ((_, id), expected) in sessions {
        let session = client.open_session(id, Acknowledgement::Explicit).await;
        let recovered: CachedResults = (session.unwrap().get_recovered().iter())
            .map(|outcome| {
                (
                    outcome.number,
                    (outcome.position.unwrap().0, outcome.result.clone()),
                )
            })
            .collect();
        assert_eq!(recovered, expected, "session {id}");
    }
}

/// Returns the unsigned envelope in which `firm` opens a session and approves the halt of SAMPLE.
fn create_halt_approval(firm: ReplicaId) -> Envelope {
    let operation = &codec::encode(&kestrel_book::Operation::HaltSymbol(
        "SAMPLE".parse().unwrap(),
    ));
    let approval = codec::encode(&AdminOperation::Approve {
        round: 0,
        operation,
    });
    let requests =
        [Action::Open { nonce: 1 }, Action::Administer(&approval)].map(|action| Request {
            session: SessionId(1).into(),
            epoch: Epoch(1),
            number: RequestNumber(1),
            acknowledged_through: RequestNumber(0),
            expiry: None,
            action,
        });
    let header = EnvelopeHeader {
        client: ClientId::from_firm(firm),
        nonce: 0,
        needs_receipt: false,
    };
    Envelope::from((header, codec::encode(&requests).into(), Signature([0; 64])))
}

#[test]
fn approval_under_the_first_rules_is_listed_by_name() {
    let fixture = Fixture::create_cluster(4);
    let batch = Arc::new(Batch::from(BatchContent {
        parent: fixture.load_config().cluster.get_genesis_point(),
        timestamp: Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64),
        kind: BatchKind::InitialRequests,
        envelopes: vec![create_halt_approval(ReplicaId(3))],
    }));
    for replica in (0..4).map(ReplicaId) {
        let mut log = open_store(&fixture, replica)
            .open::<Book>(&mut NoEvents)
            .unwrap()
            .log;
        let batch_digest = batch.get_digest();
        log.append(&Record::Batch(batch.clone()));
        log.append(&Record::Voted { batch_digest });
        log.sync().unwrap();
    }

    let fixture = fixture.start();
    fixture.run("order buy SAMPLE 1 --price 1");
    assert_contains(
        &fixture.run("firm approvals --firm 0"),
        "halt SAMPLE: pending, 1 of 3 approvals, from firms [3]",
    );
}

/// A running cluster cannot show this, because the sample's approvals expired 24 hours after it was written.
#[test]
fn released_approvals_count_toward_a_quorum_under_the_current_rules() {
    let fixture = create_fixture(STOPPED_SAMPLE);
    let (mut engine, _) = replay_history(&fixture, ReplicaId(0), |_| ());

    let batch = Batch::from(BatchContent {
        parent: engine.get_point(),
        timestamp: engine.get_timestamp(),
        kind: BatchKind::PROPOSED,
        envelopes: vec![create_halt_approval(ReplicaId(6))],
    });

    let mut results = Vec::new();
    engine.execute_with_outcomes(&batch, &mut NoEvents, |observed| {
        if let Outcome::Administered(result) = observed.outcome {
            results.push(codec::decode::<AdminResult>(result).unwrap());
        }
    });
    assert!(
        matches!(results[..], [AdminResult::Executed { .. }]),
        "{results:?}"
    );
}

#[test]
fn upgrade_after_a_kill_finalizes_the_released_batches_and_verifies() {
    let fixture = create_fixture(KILLED_SAMPLE);
    let positions = fixture.read_columns("history.csv", "position");
    let last_position = positions
        .iter()
        .filter_map(|word| word.parse::<u64>().ok())
        .max();
    let count_executed = |fixture: &Fixture, replica| {
        let (engine, _) = replay_history(fixture, ReplicaId(replica), |_| ());
        engine.get_next_position().0
    };
    for replica in 0..REPLICA_COUNT {
        assert!(Some(count_executed(&fixture, replica)) <= last_position);
    }

    let mut fixture = fixture.start();
    fixture.run("order sell SAMPLE 1 --price 1 --receipt receipt");
    (0..REPLICA_COUNT).for_each(|id| fixture.stop_replica(id.into()));
    assert!(Some(count_executed(&fixture, 0)) > last_position);
    fixture.run("audit export --replica 0 --log log");
    fixture.run("audit verify --log log");
}
