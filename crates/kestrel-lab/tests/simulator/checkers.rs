//! Shows that each checker can fail.

use std::sync::Arc;

use kestrel_lab::simulator::check::agreement::AgreementChecker;
use kestrel_lab::simulator::check::history::{ClientHistory, ExecutedRequest, FinalOutcome};
use kestrel_lab::simulator::check::promises::PromiseChecker;
use kestrel_lab::simulator::{
    CheckResult, Configuration, Crash, DriverDefect, Endpoint, Property, World, create_replica_key,
    run_seed,
};
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind, HistoryPoint};
use kestrel_protocol::checkpoint::Manifest;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::{Position, ReplicaId, Timestamp, View, WritePosition};
use kestrel_protocol::message::consensus::{ProposalHeader, Statement, Timeout, ViewChange, Vote};
use kestrel_protocol::message::peer::{PeerMessage, Proposal};
use kestrel_protocol::record::{DurableState, Record};
use kestrel_protocol::signed::{Quorum, Signable, Signed};

use crate::support::*;

#[track_caller]
fn assert_violation(result: CheckResult, expected: Property) {
    assert_eq!(
        result.map_err(|violation| violation.property),
        Err(expected)
    );
}

/// Checks the history of five sequential requests after `tamper` has changed it.
fn check_tampered_history(
    tamper: impl FnOnce(&mut ClientHistory, &mut Vec<ExecutedRequest>),
) -> CheckResult {
    let mut world = World::start(Configuration::new(4))?;
    complete_requests(&mut world, 5)?;
    let (mut history, mut executed) = (world.get_client_history().clone(), world.replay_history());
    tamper(&mut history, &mut executed);
    history.check_against(&executed)
}

#[test]
fn history_checker_catches_each_broken_promise() {
    assert_eq!(check_tampered_history(|_, _| {}), Ok(()));
    assert_violation(
        check_tampered_history(|_, executed| executed.truncate(4)),
        Property::NothingLost,
    );
    let repeat_request = |_: &mut _, executed: &mut Vec<ExecutedRequest>| {
        executed.push(ExecutedRequest {
            position: Position(5),
            ..executed[2].clone()
        });
    };
    assert_violation(check_tampered_history(repeat_request), Property::AtMostOnce);
    assert_violation(
        check_tampered_history(|_, executed| executed[1].result.push(0)),
        Property::CorrectResults,
    );
    assert_violation(
        check_tampered_history(|_, executed| executed[1].operation.push(0)),
        Property::NoForgery,
    );
    let expire_request =
        |history: &mut ClientHistory, _: &mut _| history.requests[1].expiry = Some(Timestamp(1));
    assert_violation(check_tampered_history(expire_request), Property::NoForgery);
    let submit_late =
        |history: &mut ClientHistory, _: &mut _| history.requests[1].submitted_tick = u64::MAX - 1;
    assert_violation(check_tampered_history(submit_late), Property::RealTimeOrder);
    for outcome in [
        FinalOutcome::Voided,
        FinalOutcome::Executed {
            position: Position(1),
            result: vec![9],
        },
    ] {
        let replace_outcome = |history: &mut ClientHistory, _: &mut _| {
            history.requests[1].completion.as_mut().unwrap().outcome = outcome;
        };
        assert_violation(
            check_tampered_history(replace_outcome),
            Property::CorrectResults,
        );
    }
}

/// Two conflicting first batches, and checkers that know them.
struct Fixture {
    cluster: Arc<Cluster>,
    tree: AgreementChecker,
    promises: PromiseChecker,
    batches: [Arc<Batch>; 2],
}

impl Fixture {
    fn new() -> Self {
        let cluster = Arc::clone(World::new(Configuration::new(4)).get_cluster());
        let parent = cluster.get_genesis_point();
        let create_batch = |timestamp| BatchContent {
            parent,
            timestamp,
            kind: BatchKind::PROPOSED,
            envelopes: Vec::new(),
        };
        let batches =
            [1, 2].map(|timestamp| Arc::new(Batch::from(create_batch(Timestamp(timestamp)))));
        let mut tree = AgreementChecker::new(Arc::clone(&cluster));
        batches.iter().for_each(|batch| tree.record_batch(batch));
        Self {
            promises: PromiseChecker::new(&cluster),
            cluster,
            tree,
            batches,
        }
    }

    fn get_point(&self, index: usize) -> HistoryPoint {
        self.batches[index].get_point()
    }

    fn create_statement(&self, index: usize) -> Statement {
        Statement {
            view: View(0),
            point: self.get_point(index),
            results_digest: Digest::default(),
        }
    }

    fn sign<T: Signable>(&self, body: T) -> Signed<T> {
        Signed::sign(
            body,
            &self.cluster,
            ReplicaId(0),
            &create_replica_key(ReplicaId(0)),
        )
    }

    fn send_message(&mut self, message: PeerMessage) -> CheckResult {
        self.promises.check_peer_message(&message, &self.tree)
    }

    /// Returns a fixture whose replica has durably voted for the first batch, and has entered view 1.
    fn create_after_vote() -> Self {
        let mut fixture = Self::new();
        fixture
            .promises
            .record_append(&Record::Voted {
                batch_digest: fixture.batches[0].get_digest(),
            })
            .unwrap();
        fixture
            .promises
            .record_append(&Record::View(Quorum {
                body: Timeout(View(0)),
                signatures: vec![],
            }))
            .unwrap();
        fixture.promises.record_sync(WritePosition(2));
        fixture
            .send_message(PeerMessage::Vote(
                fixture.sign(Vote(fixture.create_statement(0))),
            ))
            .unwrap();
        fixture
    }
}

#[test]
fn agreement_checker_catches_conflicting_histories_certificates_and_checkpoints() {
    let mut fixture = Fixture::new();
    let [first, second] = [0, 1].map(|index| fixture.create_statement(index));
    fixture
        .tree
        .record_certificate(first.view, first.point)
        .unwrap();
    assert_violation(
        fixture.tree.record_certificate(second.view, second.point),
        Property::Agreement,
    );
    // With one liar, three durable votes can complete on the fast path, and two local commits on the commit path.
    fixture.tree.mark_faulty(ReplicaId(3));
    (0..3).for_each(|signer| {
        fixture
            .tree
            .record_stored_vote(ReplicaId(signer), first.view, first.point)
            .unwrap()
    });
    fixture
        .tree
        .record_local_commit(ReplicaId(0), &second)
        .unwrap();
    assert_violation(
        fixture.tree.record_local_commit(ReplicaId(1), &second),
        Property::Agreement,
    );
    assert_violation(
        fixture.tree.bind_history(second.point, "is final"),
        Property::Agreement,
    );
    fixture
        .tree
        .record_checkpoint(&Manifest::new(first.point, b"one", 16))
        .unwrap();
    assert_violation(
        fixture
            .tree
            .record_checkpoint(&Manifest::new(first.point, b"two", 16)),
        Property::StateAgreement,
    );
}

#[test]
fn promise_checker_catches_contradictions() {
    let mut fixture = Fixture::create_after_vote();
    let second_vote = PeerMessage::Vote(fixture.sign(Vote(fixture.create_statement(1))));
    assert_violation(fixture.send_message(second_vote), Property::NoEquivocation);

    let report = DurableState::new(&fixture.cluster, false).report;
    let empty_report = PeerMessage::ViewChange(Box::new(fixture.sign(ViewChange {
        view: View(1),
        report,
    })));
    assert_violation(fixture.send_message(empty_report), Property::NoEquivocation);

    let [first, second] = fixture.batches.clone().map(|batch| {
        let header = fixture.sign(ProposalHeader {
            view: View(0),
            parent: batch.parent,
            batch_digest: batch.get_digest(),
        });
        PeerMessage::Proposal(Proposal {
            header,
            batch,
            macs: Vec::new(),
            traces: Vec::new(),
            local: Default::default(),
        })
    });
    fixture.send_message(first).unwrap();
    assert_violation(fixture.send_message(second), Property::NoEquivocation);
}

#[test]
fn promise_checker_accepts_a_late_vote_for_an_uncertified_history_only_as_the_first_confirm_vote() {
    for confirmed_indexes in [&[1][..], &[], &[0, 1]] {
        let mut fixture = Fixture::create_after_vote();
        fixture
            .tree
            .record_certificate(View(0), fixture.get_point(0))
            .unwrap();
        for index in confirmed_indexes {
            let record = Record::Confirmed(fixture.create_statement(*index));
            fixture.promises.record_append(&record).unwrap();
        }
        fixture
            .promises
            .record_sync(WritePosition(2 + confirmed_indexes.len() as u64));

        let late_vote = PeerMessage::Vote(fixture.sign(Vote(fixture.create_statement(1))));
        assert_eq!(
            fixture.send_message(late_vote).is_ok(),
            confirmed_indexes == [1]
        );
    }
}

#[test]
fn promise_checker_accepts_a_vote_that_follows_a_certificate_below_the_highest() {
    let mut fixture = Fixture::create_after_vote();
    let parent = fixture.get_point(1);
    let [voted_point, certified_point] = [3, 4].map(|timestamp| {
        let batch = Arc::new(Batch::from(BatchContent {
            parent,
            timestamp: Timestamp(timestamp),
            kind: BatchKind::PROPOSED,
            envelopes: Vec::new(),
        }));
        fixture.tree.record_batch(&batch);
        batch.get_point()
    });
    let vote = PeerMessage::Vote(fixture.sign(Vote::new(View(0), voted_point)));
    fixture
        .tree
        .record_certificate(View(0), certified_point)
        .unwrap();
    assert_violation(fixture.send_message(vote.clone()), Property::NoEquivocation);

    fixture.tree.record_certificate(View(0), parent).unwrap();
    assert_eq!(fixture.send_message(vote), Ok(()));
}

#[test]
fn promise_checker_catches_unbounded_speculation_and_reports() {
    let mut fixture = Fixture::create_after_vote();
    let window = fixture.cluster.get_limits().speculation_window as usize;
    let vote = Record::Voted {
        batch_digest: Digest::default(),
    };
    (1..window).for_each(|_| fixture.promises.record_append(&vote).unwrap());
    assert_violation(fixture.promises.record_append(&vote), Property::Bounds);

    let mut report = DurableState::new(&fixture.cluster, false).report;
    report.batch_digests.resize(window + 1, Digest::default());
    let long_report = PeerMessage::ViewChange(Box::new(fixture.sign(ViewChange {
        view: View(1),
        report,
    })));
    assert_violation(fixture.send_message(long_report), Property::Bounds);
}

#[test]
fn release_before_sync_is_caught() {
    let report = run_seed(0, 4, |configuration| {
        configuration.defect = Some(DriverDefect::ReleaseBeforeSync)
    });
    assert_violation(report.result, Property::DurableBeforeSend);
}

#[test]
fn write_without_a_flush_is_caught_at_power_loss() {
    let mut world = World::start(Configuration {
        defect: Some(DriverDefect::SkipSync),
        ..Configuration::new(7)
    })
    .unwrap();
    complete_requests(&mut world, 3).unwrap();
    crash_all_nodes(&mut world).unwrap();
    let property = world.start_all_nodes().unwrap_err().property;
    assert!(
        [Property::Recovery, Property::Fencing].contains(&property),
        "{property:?}"
    );
}

#[test]
fn fence_without_an_announced_disk_fault_is_caught() {
    let mut world = World::start(Configuration::new(4)).unwrap();
    world.crash_node(0, Crash::Kill).unwrap();
    world.get_disk(0).wipe();
    assert_violation(world.start_node(0), Property::Fencing);
}

#[test]
fn disk_error_without_an_announced_fault_is_caught() {
    let mut world = World::start(Configuration::new(4)).unwrap();
    world.get_disk(0).set_capacity(0);
    assert_violation(world.run_for(to_duration(500)), Property::NoCrash);
}

#[test]
fn stall_is_caught() {
    let mut world = World::start(Configuration::new(4)).unwrap();
    world.partition_network(&[Endpoint::Node(0), Endpoint::Node(1)]);
    assert_violation(world.check_progress(), Property::Progress);
}
