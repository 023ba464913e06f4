//! The state after a salvage that has lost the end of the history.

use kestrel_protocol::batch::RecoveryPoint;
use std::sync::Arc;

use kestrel_engine::Engine;
use kestrel_protocol::admin::{AdminResult, QuorumChange};
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::cluster::{Cluster, Limits};
use kestrel_protocol::crypto::{Ed25519Verifier, SecretKey, Signer};
use kestrel_protocol::ids::{Epoch, ReplicaId, RulesVersion, SessionId, View};
use kestrel_protocol::membership::{ConfigurationProof, Membership};
use kestrel_protocol::request::{Action, Outcome, Request, SessionError};
use kestrel_protocol::signed::{Quorum, Signed};
use kestrel_protocol::state_machine::Mode;

use crate::fixture::*;

fn create_secret_key(index: u16) -> SecretKey {
    SecretKey::from_seed(&[index as u8; 32])
}

fn execute_empty_batch(fixture: &mut Fixture, kind: BatchKind) {
    fixture.kind = kind;
    fixture.execute_envelopes(Vec::new());
    fixture.kind = BatchKind::PROPOSED;
}

/// Returns a cluster whose configuration 1 has replaced both keys of firm 0.
fn create_reconfigured_cluster() -> Arc<Cluster> {
    let mut genesis = create_cluster(Limits::default()).genesis.clone();
    for (index, member) in (0..).zip(&mut genesis.members) {
        member.replica_key = create_secret_key(index).get_public_key();
    }
    let cluster = Cluster::new(genesis, Arc::new(Ed25519Verifier)).unwrap();

    let mut membership = Membership::clone(&cluster.get_latest_membership());
    membership.number = 1;
    membership.entries[0].member.replica_key = create_secret_key(30).get_public_key();
    membership.entries[0].member.firm_key = create_secret_key(31).get_public_key();
    let body = membership.to_vote();
    let sign = |id: ReplicaId| {
        (
            id,
            Signed::sign(body, &cluster, id, &create_secret_key(id.0)).signature,
        )
    };
    let signatures = (1..4).map(ReplicaId).map(sign).collect();
    let proof = ConfigurationProof {
        membership: Arc::new(membership),
        votes: Quorum { body, signatures },
    };
    cluster.add_configuration(&proof).unwrap();
    Arc::new(cluster)
}

#[test]
fn state_takes_the_signed_members_whose_approval_was_lost() {
    for has_other_change in [false, true] {
        let cluster = create_reconfigured_cluster();
        let expected = cluster.get_latest_membership();
        let mut fixture = Fixture::create(cluster, BatchKind::PROPOSED);
        if has_other_change {
            let mut member_entry = expected.entries[1];
            member_entry.member.firm_key = create_secret_key(32).get_public_key();
            let change = QuorumChange::SetMember {
                firm: ReplicaId(1),
                member_entry,
            };
            assert_eq!(
                approve_as_quorum(&mut fixture, change, None),
                AdminResult::Applied
            );
        }

        execute_empty_batch(
            &mut fixture,
            BatchKind::ViewStart(View::from_configuration(1)),
        );
        let state = fixture.execution.changed_configuration.clone().unwrap();
        assert_eq!((&state.membership, state.started_number), (&expected, 1));
        for (firm, entry) in (0..).zip(&expected.entries) {
            assert_eq!(
                fixture.engine.get_client_key(get_firm_client(firm)),
                Some(entry.member.firm_key)
            );
        }
    }
}

#[test]
fn history_of_rules_version_3_keeps_its_own_members() {
    let mut fixture = Fixture::create(
        create_reconfigured_cluster(),
        BatchKind::Requests(RulesVersion::V3),
    );
    execute_empty_batch(
        &mut fixture,
        BatchKind::ViewStart(View::from_configuration(1)),
    );
    assert_eq!(fixture.engine.get_configuration().number, 0);
}

#[test]
fn session_of_a_lost_history_is_not_taken_for_a_closed_one() {
    let mut fixture = Fixture::new(Limits::default());
    execute_empty_batch(&mut fixture, BatchKind::Recovery(RulesVersion::CURRENT));
    let snapshot = create_snapshot(&fixture.engine);
    fixture.engine = Engine::restore(
        create_cluster(Limits::default()),
        &snapshot,
        Mode::Speculative,
    )
    .unwrap();

    let outcome = fixture.execute_requests(CLIENT, &[create_open_request(0, 1, 8)])[0];
    let Outcome::Refused(SessionError::WrongEpoch { current }) = outcome else {
        panic!("unexpected outcome {outcome:?}");
    };
    let close = Request {
        epoch: Epoch(current.0 + 1),
        ..create_request(0, Action::Close)
    };
    fixture.execute_requests(CLIENT, &[create_open_request(0, close.epoch.0, 8), close]);
    fixture.assert_outcome(close, Outcome::Refused(SessionError::Closed));

    let lost_request = Request {
        session: SessionId(2).into(),
        ..create_request(2, Action::Execute(b"order"))
    };
    fixture.assert_outcome(lost_request, Outcome::Refused(SessionError::HistoryLost));
}

#[test]
fn session_that_has_survived_a_recovery_is_closed_like_any_other() {
    let mut fixture = Fixture::new(Limits::default());
    execute_empty_batch(&mut fixture, BatchKind::Recovery(RulesVersion::CURRENT));
    let snapshot = create_snapshot(&fixture.engine);
    fixture.engine = Engine::restore(
        create_cluster(Limits::default()),
        &snapshot,
        Mode::Speculative,
    )
    .unwrap();

    let close = create_request(0, Action::Close);
    fixture.assert_outcome(close, Outcome::Closed);
    fixture.assert_outcome(close, Outcome::Refused(SessionError::Closed));
}

#[test]
fn session_that_was_closed_before_a_recovery_is_reported_as_closed() {
    // The first case is among the recent closings, and the second is not.
    for (later_count, recovery_count) in [(0, 2), (kestrel_engine::RECENT_CLOSINGS_MAX as u32, 1)] {
        let mut fixture = Fixture::new(Limits::default());
        fixture.execute_requests(CLIENT, &[create_open_request(1, 1, 0)]);
        let create_close = |id, epoch| Request {
            action: Action::Close,
            ..create_open_request(id, epoch, 0)
        };
        fixture.assert_outcome(create_close(0, 1), Outcome::Closed);
        for epoch in 2..=2 + later_count {
            fixture.execute_requests(
                CLIENT,
                &[create_open_request(2, epoch, 0), create_close(2, epoch)],
            );
        }
        for _ in 0..recovery_count {
            execute_empty_batch(&mut fixture, BatchKind::Recovery(RulesVersion::CURRENT));
        }
        fixture.assert_outcome(create_close(0, 1), Outcome::Refused(SessionError::Closed));

        // The lost history has resumed session 1 and created session 3.
        fixture.assert_outcome(create_close(1, 1), Outcome::Closed);
        for lost in [create_close(1, 2), create_close(3, 3 + later_count)] {
            fixture.assert_outcome(lost, Outcome::Refused(SessionError::HistoryLost));
        }
    }
}

/// Returns the epoch that the next opening of session 0 must exceed.
fn read_current_epoch(fixture: &mut Fixture) -> u32 {
    match fixture.execute_requests(CLIENT, &[create_open_request(0, u32::MAX, 9)])[0] {
        Outcome::Refused(SessionError::WrongEpoch { current }) => current.0,
        outcome => panic!("unexpected outcome {outcome:?}"),
    }
}

#[test]
fn recoveries_skip_whole_strides_of_epochs_and_closing_lowers_none() {
    let mut fixture = Fixture::new(Limits::default());
    let mut epoch = read_current_epoch(&mut fixture);
    for is_opened in [false, true, false] {
        execute_empty_batch(&mut fixture, BatchKind::Recovery(RulesVersion::CURRENT));
        let previous_epoch = std::mem::replace(&mut epoch, read_current_epoch(&mut fixture));
        assert!(epoch > previous_epoch);
        assert_eq!((epoch - previous_epoch) % RecoveryPoint::EPOCH_STRIDE, 0);
        if is_opened {
            epoch += 1;
            fixture.execute_requests(CLIENT, &[create_open_request(0, epoch, 8)]);
            assert_eq!(read_current_epoch(&mut fixture), epoch);
        }
    }

    let close = Request {
        epoch: Epoch(epoch - 2 * RecoveryPoint::EPOCH_STRIDE),
        ..create_request(0, Action::Close)
    };
    fixture.assert_outcome(close, Outcome::Closed);
    assert_eq!(read_current_epoch(&mut fixture), epoch);
}

#[test]
#[should_panic(expected = "known issue: a closed session is reported as lost")]
fn known_issue_session_that_was_closed_long_before_two_recoveries_is_reported_as_lost() {
    let mut fixture = Fixture::new(Limits::default());
    let close = create_request(0, Action::Close);
    fixture.assert_outcome(close, Outcome::Closed);
    for epoch in 2..2 + kestrel_engine::RECENT_CLOSINGS_MAX as u32 {
        let open = create_open_request(1, epoch, 0);
        fixture.execute_requests(
            CLIENT,
            &[
                open,
                Request {
                    action: Action::Close,
                    ..open
                },
            ],
        );
    }
    for _ in 0..2 {
        execute_empty_batch(&mut fixture, BatchKind::Recovery(RulesVersion::CURRENT));
    }

    assert_ne!(
        fixture.execute_requests(CLIENT, &[close]),
        [Outcome::Refused(SessionError::HistoryLost)],
        "known issue: a closed session is reported as lost"
    );
}
