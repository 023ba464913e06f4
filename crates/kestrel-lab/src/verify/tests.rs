//! Each test alters a correct history or final order in one way, and expects exactly that kind of violation.

use std::sync::Arc;

use kestrel_book::{BookConfiguration, ClientOrderId, NewOrder, Operation, Price, Quantity, Side};
use kestrel_protocol::batch::{
    Batch, BatchContent, BatchKind, FinalRun, HistoryPoint, RecoveryPoint,
};
use kestrel_protocol::cluster::{Cluster, Genesis, GenesisClient, Limits, Member};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{Digest, Ed25519Verifier, SecretKey, Signer};
use kestrel_protocol::envelope::{Envelope, EnvelopeHeader};
use kestrel_protocol::ids::{
    ClientId, Epoch, ReplicaId, RequestNumber, RulesVersion, SessionId, Timestamp, View,
};
use kestrel_protocol::message::consensus::{LocalCommit, Statement};
use kestrel_protocol::request::{Action, Request};
use kestrel_protocol::signed::{Quorum, Signed};

use super::final_order::Scan;
use super::*;
use crate::history::{Completion, HistoryWriter, Row, Status};

fn create_key(index: u8) -> SecretKey {
    SecretKey::from_seed(&[index; 32])
}

fn create_cluster() -> Cluster {
    let get_key = |index| create_key(index).get_public_key();
    let genesis = Genesis {
        name: "test".into(),
        members: (0..4)
            .map(|index| Member {
                replica_key: get_key(index),
                firm_key: get_key(10 + index),
            })
            .collect(),
        clients: vec![GenesisClient {
            id: ClientId(0),
            firm: ReplicaId(0),
            key: get_key(20),
        }],
        limits: Limits {
            session_window: 3,
            ..Limits::default()
        },
        application: Vec::new(),
        quotas: None,
    };
    Cluster::new(genesis, Arc::new(Ed25519Verifier)).unwrap()
}

fn encode_request(session: u32, epoch: u32, number: u64, action: Action<'_>) -> Vec<u8> {
    let (session, epoch, number) = (SessionId(session), Epoch(epoch), RequestNumber(number));
    codec::encode(&Request {
        session: session.into(),
        epoch,
        number,
        acknowledged_through: RequestNumber(0),
        expiry: None,
        action,
    })
}

fn encode_open(session: u32, epoch: u32) -> Vec<u8> {
    encode_request(session, epoch, 0, Action::Open { nonce: 0 })
}

/// Session 0 sells 10, and the other sessions buy 4.
fn encode_order(session: u32, epoch: u32, number: u64, id: u64) -> Vec<u8> {
    let (side, quantity) = if session == 0 {
        (Side::Sell, 10)
    } else {
        (Side::Buy, 4)
    };
    let order = NewOrder::new(
        ClientOrderId(id),
        "ACME".parse().unwrap(),
        side,
        Some(Price(1)),
        Quantity(quantity),
    );
    encode_request(
        session,
        epoch,
        number,
        Action::Execute(&codec::encode(&Operation::New(order))),
    )
}

fn create_batch(cluster: &Cluster, parent: HistoryPoint, requests: &[Vec<u8>]) -> Batch {
    let header = EnvelopeHeader {
        client: ClientId(0),
        nonce: 0,
        needs_receipt: false,
    };
    let envelopes = vec![Envelope::sign(
        header,
        requests.concat().into(),
        cluster,
        &create_key(20),
    )];
    Batch::from(BatchContent {
        parent,
        timestamp: Timestamp(1),
        kind: BatchKind::PROPOSED,
        envelopes,
    })
}

fn create_row(
    session: u32,
    client_order_id: u64,
    position: u64,
    (filled_quantity, open_quantity): (u64, u64),
) -> Row {
    let sent_ns = 1000 * (position + 1);
    let completion = Completion {
        completed_ns: sent_ns + 500,
        is_fast: true,
        position,
        is_accepted: true,
        filled_quantity,
        open_quantity,
    };
    Row {
        session,
        client_order_id,
        sent_ns,
        status: Status::Completed(completion),
    }
}

/// A correct run. The order holds a retransmission and a request that is out of order.
struct Scenario {
    requests: Vec<Vec<u8>>,
    files: Vec<Vec<Row>>,
    clock_error_ns: u64,
}

impl Scenario {
    fn new() -> Self {
        let requests = vec![
            encode_open(0, 1),
            encode_open(1, 1),
            encode_order(0, 1, 1, 10),
            encode_order(1, 1, 2, 21),
            encode_order(1, 1, 1, 20),
            encode_order(1, 1, 1, 20),
            encode_order(1, 1, 2, 21),
            encode_order(1, 1, 3, 22),
        ];
        let rows = vec![
            create_row(1, 20, 1, (4, 0)),
            create_row(0, 10, 0, (0, 10)),
            create_row(1, 21, 2, (4, 0)),
            create_row(1, 22, 3, (2, 2)),
        ];
        Self {
            requests,
            files: vec![rows],
            clock_error_ns: 0,
        }
    }

    fn get_completion(&mut self, index: usize) -> &mut Completion {
        let Status::Completed(completion) = &mut self.files[0][index].status else {
            panic!("row {index} is incomplete")
        };
        completion
    }

    fn compute_verdict(&self) -> Verdict {
        let directory = tempfile::tempdir().unwrap();
        let paths: Vec<_> = (0..self.files.len())
            .map(|index| directory.path().join(format!("{index}.csv")))
            .collect();
        for (path, rows) in paths.iter().zip(&self.files) {
            let writer = HistoryWriter::create(path).unwrap();
            let mut recorder = writer.create_recorder();
            rows.iter().for_each(|row| recorder.record_row(*row));
            drop(recorder);
            writer.finish().unwrap();
        }
        let cluster = Arc::new(create_cluster());
        let mut checker = Checker::new(
            Histories::load(&paths, &mut Progress::new(true)).unwrap(),
            self.clock_error_ns,
        );
        let batch = create_batch(&cluster, cluster.get_genesis_point(), &self.requests);
        let mut engine = ReferenceEngine::new(&cluster, BookConfiguration::default());
        engine.execute_batch(&batch, &mut |execution| checker.check_execution(execution));
        checker.finish().unwrap()
    }
}

#[track_caller]
fn assert_violations(expected: &[Violation], alter: impl FnOnce(&mut Scenario)) -> Verdict {
    let mut scenario = Scenario::new();
    alter(&mut scenario);
    let verdict = scenario.compute_verdict();
    assert!(verdict.violations.keys().eq(expected), "{verdict}");
    verdict
}

#[test]
fn correct_history_passes() {
    let verdict = assert_violations(&[], |_| {});
    assert_eq!((verdict.executed_count, verdict.completed_count), (4, 4));
}

#[test]
fn sessions_that_open_after_a_recovery_execute() {
    let cluster = Arc::new(create_cluster());
    let parent = cluster.get_genesis_point();
    let recovery = Batch::from(BatchContent {
        parent,
        timestamp: Timestamp(1),
        kind: BatchKind::Recovery(RulesVersion::CURRENT),
        envelopes: Vec::new(),
    });
    let floor = 2 * RecoveryPoint::EPOCH_STRIDE;
    let requests = [(0, floor + 2), (1, floor + 1), (2, 1)].map(|(session, epoch)| {
        [
            encode_open(session, epoch),
            encode_order(session, epoch, 1, 1),
        ]
    });

    let mut engine = ReferenceEngine::new(&cluster, BookConfiguration::default());
    let mut sessions = Vec::new();
    for batch in [
        create_batch(&cluster, parent, &[encode_open(0, 1)]),
        recovery,
        create_batch(&cluster, parent, requests.as_flattened()),
    ] {
        engine.execute_batch(&batch, &mut |execution| sessions.push(execution.session.0));
    }
    assert_eq!(sessions, [0, 1]);
}

#[test]
fn wrong_results_are_caught() {
    assert_violations(&[Violation::WrongResult], |scenario| {
        scenario.get_completion(0).filled_quantity = 5
    });
    assert_violations(&[Violation::WrongResult], |scenario| {
        scenario.get_completion(3).open_quantity = 0
    });
    assert_violations(&[Violation::WrongResult], |scenario| {
        scenario.get_completion(1).is_accepted = false
    });
}

#[test]
fn reordered_request_is_caught() {
    assert_violations(&[Violation::WrongPosition], |scenario| {
        scenario.requests.swap(2, 4)
    });
    assert_violations(&[Violation::WrongPosition], |scenario| {
        scenario.files[0][3].client_order_id = 99
    });
}

#[test]
fn lost_request_is_caught() {
    assert_violations(&[Violation::MissingRequest], |scenario| {
        drop(scenario.requests.pop())
    });
}

#[test]
fn real_time_violation_is_exact_within_a_file() {
    assert_violations(&[], |scenario| scenario.files[0][1].sent_ns = 1500);
    let delay_first_send = |sent_ns| {
        move |scenario: &mut Scenario| {
            scenario.clock_error_ns = 1_000_000;
            scenario.files[0][1].sent_ns = sent_ns;
            scenario.get_completion(1).completed_ns = 9000;
        }
    };
    assert_violations(&[], delay_first_send(2500));
    assert_violations(&[Violation::RealTimeOrder], delay_first_send(2501));
    assert_violations(&[Violation::RealTimeOrder], |scenario| {
        scenario.get_completion(3).completed_ns = 3999
    });
}

#[test]
fn real_time_check_between_files_allows_the_clock_error() {
    for (clock_error_ns, expected) in [(100, &[][..]), (99, &[Violation::RealTimeOrder])] {
        assert_violations(expected, |scenario| {
            scenario.get_completion(1).completed_ns = 9000;
            let row = Row {
                sent_ns: 2600,
                ..scenario.files[0].remove(1)
            };
            scenario.files.push(vec![row]);
            scenario.clock_error_ns = clock_error_ns;
        });
    }
}

#[test]
fn unanswered_request_takes_part_in_the_real_time_check() {
    assert_violations(&[Violation::RealTimeOrder], |scenario| {
        scenario.files[0][2] = Row {
            sent_ns: 4501,
            status: Status::Unanswered,
            ..scenario.files[0][2]
        }
    });
}

#[test]
fn session_order_violation_is_caught() {
    assert_violations(&[Violation::SessionOrder], |scenario| {
        scenario.files[0][2].sent_ns = 1999
    });
}

#[test]
fn position_claimed_twice_is_caught() {
    assert_violations(&[Violation::SharedPosition], |scenario| {
        scenario.files[0].extend_from_within(..1)
    });
}

#[test]
fn repeated_and_forged_executions_are_caught() {
    assert_violations(&[Violation::ExtraExecution], |scenario| {
        scenario.requests.push(encode_order(0, 1, 2, 10))
    });
    assert_violations(&[Violation::ExtraExecution], |scenario| {
        _ = scenario.files[0].remove(2)
    });
}

#[test]
fn refused_request_must_not_execute_and_unanswered_one_may() {
    assert_violations(&[Violation::RefusedButExecuted], |scenario| {
        scenario.files[0][3].status = Status::Refused
    });
    let verdict = assert_violations(&[], |scenario| {
        scenario.files[0][3].status = Status::Unanswered
    });
    assert_eq!(verdict.executed_unanswered_count, 1);
}

#[test]
fn refused_id_may_execute_in_a_later_run() {
    let verdict = assert_violations(&[], |scenario| {
        scenario.files[0].push(Row {
            session: 0,
            client_order_id: 11,
            sent_ns: 9000,
            status: Status::Refused,
        });
        scenario
            .requests
            .extend([encode_open(0, 2), encode_order(0, 2, 2, 11)]);
    });
    assert_eq!(verdict.executed_count, 5);
}

#[test]
fn stale_epoch_unopened_session_and_full_window_do_not_execute() {
    let verdict = assert_violations(&[], |scenario| {
        scenario
            .requests
            .extend([encode_order(1, 1, 4, 23), encode_order(2, 1, 1, 30)]);
        scenario
            .requests
            .extend([encode_open(0, 2), encode_order(0, 1, 2, 11)]);
    });
    assert_eq!(verdict.executed_count, 4);
}

/// Returns one run per session number. The keys from `first_key` on sign the proofs.
fn create_runs(cluster: &Cluster, sessions: &[u32], first_key: u8) -> Vec<FinalRun> {
    let mut point = cluster.get_genesis_point();
    let create_run = |session: &u32| {
        let batch = create_batch(cluster, point, &[encode_open(*session, 1)]);
        point = batch.get_point();
        let body = LocalCommit(Statement {
            view: View(1),
            point,
            results_digest: Digest::default(),
        });
        let sign = |index: u8| {
            Signed::sign(
                body,
                cluster,
                ReplicaId(index.into()),
                &create_key(first_key + index),
            )
        };
        let signatures = (0..3)
            .map(sign)
            .map(|signed| (signed.signer, signed.signature))
            .collect();
        FinalRun {
            batches: vec![Arc::new(batch)],
            proof: Quorum { body, signatures },
        }
    };
    sessions.iter().map(create_run).collect()
}

fn scan_runs(cluster: &Cluster, runs: &[FinalRun]) -> Scan {
    Scan::from_runs(
        cluster,
        cluster.get_genesis_point(),
        runs.iter().cloned().map(Ok),
    )
}

#[test]
fn conflicting_final_orders_are_caught_and_a_prefix_is_not() {
    let cluster = create_cluster();
    let [full, prefix, fork] = [&[1, 2, 3][..], &[1, 2], &[1, 9, 3]]
        .map(|batches| scan_runs(&cluster, &create_runs(&cluster, batches, 0)));
    assert_eq!(
        (full.find_conflict(&prefix), full.find_conflict(&fork)),
        (None, Some(2))
    );
}

#[test]
fn history_of_a_lying_replica_counts_only_up_to_its_last_valid_proof() {
    let cluster = create_cluster();
    let correct = create_runs(&cluster, &[1, 2, 3], 0);
    let forged = create_runs(&cluster, &[1, 9, 3, 4], 30);
    for runs in [
        [&correct[..1], &forged[1..]].concat(),
        vec![correct[0].clone(), correct[2].clone()],
    ] {
        let scan = scan_runs(&cluster, &runs);
        assert!(scan.error.is_some());
        assert_eq!(
            (
                scan.get_last_sequence(),
                scan.find_conflict(&scan_runs(&cluster, &correct))
            ),
            (1, None)
        );
    }
}
